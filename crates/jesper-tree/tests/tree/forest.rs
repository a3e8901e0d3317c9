//! Limits, reference counts and large trees.

use jesper_tree::{
    Forest, KeyRange, Leaf, MAX_BYTE_COUNT, MAX_DEPTH, MAX_KEY_BYTES, MAX_SEQUENCE, Query, Root, UpdateError,
};

use crate::reference::Node;
use crate::support::*;

/// Each key is a prefix of the next, so the depth is one less than `key_count`.
fn create_chain(key_count: usize) -> Model {
    create_model((1..=key_count).map(|length| "a".repeat(length)))
}

fn create_numbered_model(key_count: u32) -> Model {
    create_model((0..key_count).map(u32::to_be_bytes))
}

fn assert_full_range_matches(forest: &Forest, root: Root, model: &Model) {
    assert_eq!(
        read_pages(forest, root, &create_query(KeyRange::full())).concat(),
        Entries::from_iter(model.clone())
    );
}

#[test]
fn update_past_the_depth_limit_names_the_key_and_changes_nothing() {
    let model = create_chain(MAX_DEPTH + 1);
    let (mut forest, root) = build_forest(&model);
    let used_bytes = forest.get_used_bytes();
    assert_eq!([Root::EMPTY, root].map(|root| forest.get_height(root)), [0, MAX_DEPTH]);
    // These insert below, in the middle of and above the longest path.
    for key in ["a".repeat(MAX_DEPTH + 2), "aaab".into(), "A".into()] {
        let result =
            forest.update(root, &[("a", create_leaf(1)), (&key, create_leaf(2)), ("aaaa", create_leaf(3))]);
        assert_eq!(result, Err(UpdateError::TooDeep { key: key.into() }));
        assert_eq!(forest.get_used_bytes(), used_bytes);
    }
    assert_full_range_matches(&forest, root, &model);
    assert!(forest.update(root, &[("a".repeat(MAX_DEPTH + 1), create_leaf(9))]).is_ok());
    let restricted = forest.restrict(root, &create_range("aa", &"a".repeat(MAX_DEPTH + 1)));
    assert_eq!(forest.get_summary(restricted).leaf_count as usize, MAX_DEPTH - 1);
}

#[test]
fn build_past_the_depth_limit_leaks_nothing() {
    for key_count in [MAX_DEPTH + 2, MAX_KEY_BYTES] {
        let mut forest = Forest::new();
        assert!(matches!(forest.build(create_chain(key_count)), Err(UpdateError::TooDeep { .. })));
        assert_eq!(forest.get_used_bytes(), 0);
    }
}

#[test]
fn field_limits_are_inclusive() {
    let leaf = Leaf { sequence: MAX_SEQUENCE, byte_count: MAX_BYTE_COUNT, ..create_leaf(1) };
    let model =
        Model::from([0xfe, 0xff].map(|last| ([vec![0xff; MAX_KEY_BYTES - 1], vec![last]].concat(), leaf)));
    let (mut forest, root) = build_forest(&model);
    assert_eq!(forest.get_root_hash(root), Node::from_model(&model).compute_root_hash());
    assert_eq!(forest.get_summary(root).byte_count, MAX_BYTE_COUNT);
    assert_full_range_matches(&forest, root, &model);

    let key = vec![0; MAX_KEY_BYTES + 1];
    assert_eq!(read_pages(&forest, root, &Query::point(&key)), [[]]);
    assert_eq!(forest.update(root, &[(&key, leaf)]), Err(UpdateError::KeyTooLong { key: key.clone() }));
    for leaf in [Leaf { sequence: MAX_SEQUENCE + 1, ..leaf }, Leaf { byte_count: MAX_BYTE_COUNT + 1, ..leaf }]
    {
        assert!(matches!(forest.update(root, &[("a", leaf)]), Err(UpdateError::LeafOutOfRange { .. })));
    }
}

#[test]
fn location_is_stored_but_not_hashed() {
    let (mut forest, root) = build_forest(&create_model(["a", "b"]));
    let moved = forest.update(root, &[("a", Leaf { location: u64::MAX, ..create_leaf(1) })]).unwrap();
    assert!(forest.set_location(moved, b"b", 7));
    assert!(!forest.set_location(moved, b"c", 8));
    let list_locations =
        |root| forest.iter_from(root, b"", None).map(|(_, leaf)| leaf.location).collect::<Vec<_>>();
    assert_eq!(list_locations(moved), [u64::MAX, 7]);
    assert_eq!(forest.prove_with_locations(moved, &create_query(KeyRange::full())).1, [u64::MAX, 7]);
    assert_eq!(forest.prove_with_locations(moved, &create_query(create_range("aa", "c"))).1, [7]);
    assert_eq!(list_locations(root), [0, 7]);
    assert_eq!(forest.get_root_hash(moved), forest.get_root_hash(root));
    assert_eq!(forest.prove(moved, &Query::point("a")), forest.prove(root, &Query::point("a")));
}

#[test]
fn a_thousand_versions_can_share_one_node() {
    let mut model = create_model(["a", "b", "c", "x", "y"]);
    let (mut forest, base) = build_forest(&model);
    let roots: Vec<_> =
        (0..1000).map(|sequence| forest.update(base, &[("b", create_leaf(sequence))]).unwrap()).collect();
    forest.release(base);
    for (root, sequence) in roots.into_iter().zip(0..) {
        model.insert("b".into(), create_leaf(sequence));
        assert_full_range_matches(&forest, root, &model);
        assert!(forest.get_used_bytes() >= build_forest(&model).0.get_used_bytes());
        forest.release(root);
    }
    assert_eq!(forest.get_used_bytes(), 0);
}

#[test]
#[should_panic(expected = "released more often")]
fn double_release_panics() {
    let (mut forest, root) = build_forest(&create_model(["a", "b"]));
    forest.release(root);
    forest.release(root);
}

#[test]
fn large_tree_is_freed_in_steps() {
    let model = create_numbered_model(100_000);
    let (mut forest, root) = build_forest(&model);
    let survivor = forest.restrict(root, &KeyRange::prefix([0, 0, 0]));
    forest.release(root);
    let bytes_after_release = forest.get_used_bytes();
    forest.collect_garbage();
    assert!(forest.get_used_bytes() < bytes_after_release);

    let rebuilt = forest.build(model.into_iter().rev()).unwrap();
    assert_full_range_matches(&forest, survivor, &create_numbered_model(256));
    forest.release(survivor);
    forest.release(rebuilt);
    forest.collect_garbage();
    assert_eq!(forest.get_used_bytes(), 0);
}

#[test]
fn deferred_releases_keep_retained_versions_and_bound_memory() {
    let mut model = create_numbered_model(20_000);
    let (mut forest, mut root) = build_forest(&model);
    let (snapshot, snapshot_model, initial_bytes) =
        (forest.retain(root), model.clone(), forest.get_used_bytes());
    for sequence in 0..2000 {
        let update = ((sequence % 10 * 2000_u32).to_be_bytes().to_vec(), create_leaf(sequence.into()));
        let new_root = forest.update(root, std::slice::from_ref(&update)).unwrap();
        forest.release(std::mem::replace(&mut root, new_root));
        model.extend([update]);
        assert!(forest.get_used_bytes() < initial_bytes + (64 << 10));
    }
    assert_full_range_matches(&forest, snapshot, &snapshot_model);
    assert_full_range_matches(&forest, root, &model);

    // Releases alone, without any growth, also free a large tree.
    let small_root = forest.build(create_model(["a"])).unwrap();
    let small_roots: Vec<_> = (0..40).map(|_| forest.retain(small_root)).collect();
    for root in [snapshot, root, small_root].into_iter().chain(small_roots) {
        forest.release(root);
    }
    assert_eq!(forest.get_used_bytes(), 0);
}

#[test]
fn batch_that_is_hashed_in_several_steps_matches_the_reference() {
    // The preimages have two blocks, two or three, three, and too many for the lanes. Sparse updates create many nodes per key.
    for (prefix_length, step) in [(0, 1), (20, 32), (30, 32), (250, 32)] {
        let create_key = |index: u64| [&vec![0; prefix_length][..], &create_leaf(index).digest].concat();
        let old_model = create_model((0..4000).map(create_key));
        let updates = create_model((2000..6000).step_by(step).map(create_key));
        let (mut forest, old_root) = build_forest(&old_model);
        let root = forest.update(old_root, &Entries::from_iter(updates.clone())).unwrap();
        let model: Model = old_model.clone().into_iter().chain(updates).collect();
        assert_eq!(forest.get_root_hash(root), Node::from_model(&model).compute_root_hash());
        assert_full_range_matches(&forest, old_root, &old_model);
    }
}

#[test]
fn large_batch_can_leave_the_old_tree_at_any_level() {
    let create_keys = |prefix: &str| Vec::from_iter((0..300).map(|index| format!("{prefix}{index}")));
    let old_model = create_model([create_keys("data/a/"), create_keys("data/b/")].concat());
    let long_prefix = "data/b/1".repeat(4);
    for prefixes in
        [&["a"][..], &["z"], &["data/a"], &["data/a/1"], &["a", "data/c", "data/b/", &long_prefix]]
    {
        let updates = create_model(prefixes.iter().flat_map(|prefix| create_keys(prefix)));
        let (mut forest, old_root) = build_forest(&old_model);
        let root = forest.update(old_root, &Entries::from_iter(updates.clone())).unwrap();
        assert_full_range_matches(&forest, old_root, &old_model);
        forest.release(old_root);
        let model: Model = old_model.clone().into_iter().chain(updates).collect();
        assert_eq!(forest.get_root_hash(root), Node::from_model(&model).compute_root_hash());
        assert_eq!(forest.get_used_bytes(), build_forest(&model).0.get_used_bytes());
    }
}

#[test]
fn leaf_that_a_large_batch_overwrites_survives_in_a_restricted_version() {
    let model = create_numbered_model(100);
    let (mut forest, old_root) = build_forest(&model);
    let restricted = forest.restrict(old_root, &KeyRange::point([0; 4]));
    let updates = Vec::from_iter(model.keys().map(|key| (key, create_leaf(1000))));
    let root = forest.update(old_root, &updates).unwrap();
    forest.release(old_root);
    forest.release(root);
    let expected = create_numbered_model(1);
    assert_eq!(forest.get_used_bytes(), build_forest(&expected).0.get_used_bytes());
    assert_full_range_matches(&forest, restricted, &expected);
}

#[test]
fn long_keys_survive_arena_growth_and_span_pages() {
    let model = create_model((0..55_000_u32).map(|index| index.to_be_bytes().repeat(MAX_KEY_BYTES / 4)));
    let (forest, root) = build_forest(&model);
    assert!(forest.get_used_bytes() > 64 << 20);
    let pages = read_pages(&forest, root, &create_query(KeyRange::full()));
    assert!(pages.len() > 60);
    assert!(pages.into_iter().flatten().eq(model));
}

#[test]
fn page_without_matches_is_bounded_and_advances() {
    // Every inner node has an old live leaf and a new tombstone, so neither filter prunes it.
    let mut model = create_numbered_model(70_000);
    for (leaf, index) in model.values_mut().zip(0..) {
        (leaf.is_live, leaf.sequence) = (index % 2 == 0, index % 2);
    }
    let (forest, root) = build_forest(&model);
    let query = Query { range: KeyRange::full(), changed_since: Some(0), include_deleted: false, limit: 1 };
    assert_eq!(read_pages(&forest, root, &query), [[], [], []]);
}

#[test]
fn proof_after_mass_deletion_is_small() {
    let mut model = create_numbered_model(50_000);
    model.values_mut().for_each(|leaf| leaf.is_live = leaf.sequence == 40_000);
    let (forest, root) = build_forest(&model);
    let query = Query { include_deleted: false, ..create_query(KeyRange::full()) };
    assert_eq!(read_pages(&forest, root, &query).concat().len(), 1);
    assert!(forest.prove(root, &query).as_bytes().len() < 1000);
}

#[test]
fn set_locations_keeps_the_last_location_of_each_key_and_skips_absent_keys() {
    let keys = Vec::from_iter((0..300).map(|index| format!("{index:03}")));
    let (mut forest, root) = build_forest(&create_model(keys.iter().map(String::as_str)));
    let mut locations = Vec::from_iter(keys.iter().chain(&keys).map(String::as_bytes).zip(0..));
    locations.push((b"absent", 1000));
    forest.set_locations(root, &locations);
    forest.set_locations(root, &[(b"299", 7)]);
    let actual = Vec::from_iter(forest.iter_from(root, b"", None).map(|(_, leaf)| leaf.location));
    assert_eq!(actual, Vec::from_iter((300..599).chain([7])));
}
