//! Forged tree proofs, one test per mistake that other verifiers have shipped. `docs/reference/proofs.md` lists
//! the families; those of the log are in `log.rs`.

use jesper_tree::ProofError::*;
use jesper_tree::{
    KeyRange, Leaf, MAX_BYTE_COUNT, MAX_KEY_BYTES, MAX_PROOF_BYTES, Proof, ProofError, Query, Root, Summary,
    verify_proof,
};

use crate::reference::Node;
use crate::reference_encoder::Encoder;
use crate::support::*;

const KEYS: [&str; 8] = ["k0", "k1", "k2", "k3", "k4", "k5", "k6", "k7"];

/// A perfect tree: the path of `k5` is `RLR`, and its sequence is 6.
fn create_tree() -> Node {
    Node::from_model(&create_model(KEYS))
}

/// Verifies `tree` against its own root hash, so that only the structural rules can reject it.
fn verify_structure(tree: &Node, query: &Query) -> Result<String, ProofError> {
    let page = verify_proof(&tree.compute_root_hash(), query, &tree.encode_proof(query))?;
    let keys = page.into_entries().into_iter().map(|entry| String::from_utf8(entry.key).unwrap());
    Ok(keys.collect::<Vec<_>>().join(" "))
}

/// Verifies `bytes` as a proof of `k0` in the tree of `create_tree`.
fn get_point_error(bytes: &[u8]) -> ProofError {
    let proof = Proof::from_bytes(bytes.to_vec());
    verify_proof(&create_tree().compute_root_hash(), &Query::point("k0"), &proof).unwrap_err()
}

fn get_tree_error(tree: &Node) -> ProofError {
    get_point_error(tree.encode_proof(&Query::point("k0")).as_bytes())
}

/// Returns the error for a proof whose top node has `summary`, is opened and continues as `write_rest` says.
fn get_top_node_error(summary: Summary, write_rest: impl FnOnce(&mut Encoder)) -> ProofError {
    let mut encoder = Encoder::default();
    encoder.write_top_summary(summary);
    encoder.bits.push(true);
    write_rest(&mut encoder);
    get_point_error(encoder.to_proof().as_bytes())
}

fn create_point_proof() -> Node {
    let tree = create_tree().prune_paths(&["LLR", "LR", "R"]);
    assert_eq!(verify_structure(&tree, &Query::point("k0")).unwrap(), "k0");
    tree
}

fn get_leaf<'a>(tree: &'a mut Node, path: &str) -> &'a mut Leaf {
    let Node::Leaf { leaf, .. } = tree.get_descendant(path) else { panic!("{path} is not a leaf") };
    leaf
}

fn get_pruned_summary<'a>(tree: &'a mut Node, path: &str) -> &'a mut Summary {
    let Node::Pruned { summary, .. } = tree.get_descendant(path) else { panic!("{path} is not pruned") };
    summary
}

#[test]
fn inner_node_does_not_pass_as_leaf() {
    let mut tree = create_tree().prune_paths(&["L", "R"]);
    let Node::Pruned { hash: digest, summary } = *tree.get_descendant("L") else { unreachable!() };
    let leaf = Leaf { digest, byte_count: summary.byte_count, ..create_leaf(summary.max_sequence) };
    *tree.get_descendant("L") = Node::Leaf { key: "k1".into(), leaf };
    assert_eq!(get_tree_error(&tree), RootMismatch);
}

#[test]
fn leaf_does_not_pass_as_inner_node() {
    let subtree = Node::from_model(&create_model(["k0", "k1"]));
    let Node::Pruned { hash: digest, .. } = subtree.prune_paths(&[""]) else { unreachable!() };
    let leaf = Node::Leaf { key: "k0".into(), leaf: Leaf { digest, byte_count: 20, ..create_leaf(2) } };
    let query = create_query(KeyRange::full());
    for root_hash in [leaf.compute_root_hash(), digest] {
        let result = verify_proof(&root_hash, &query, &subtree.encode_proof(&query));
        assert_eq!(result, Err(RootMismatch));
    }
}

#[test]
fn padding_with_an_empty_subtree_is_rejected() {
    let mut tree = create_point_proof();
    *tree.get_descendant("R") = Node::from_model(&Model::new());
    assert_eq!(verify_structure(&tree, &Query::point("k0")), Err(OutOfRange { field: "leaf_count" }));
}

#[test]
fn second_encodings_are_rejected() {
    let (mut tree, query) = (create_point_proof(), Query::point("k0"));
    // The bit section then has padding.
    get_leaf(&mut tree, "LLL").byte_count += 1;
    let get_error = |explicit_depth, mutate_encoder: fn(&mut Encoder)| {
        let mut encoder = Encoder::default();
        encoder.explicit_depth = explicit_depth;
        encoder = encoder.write_tree(&tree, &query);
        mutate_encoder(&mut encoder);
        get_point_error(encoder.to_proof().as_bytes())
    };
    assert_eq!(get_error(None, |encoder| encoder.bits.push(true)), NonCanonical { field: "padding" });
    assert_eq!(get_error(None, |encoder| encoder.bits.extend([false; 8])), TrailingBytes { byte_count: 1 });
    assert_eq!(get_error(None, |encoder| encoder.bytes.push(0)), TrailingBytes { byte_count: 1 });
    for (depth, field) in ["prefix", "prefix", "prefix", "key"].into_iter().enumerate() {
        assert_eq!(get_error(Some(depth), |_| ()), NonCanonical { field });
    }

    let mut tree = create_tree();
    let Node::Inner { prefix, .. } = &mut tree else { unreachable!() };
    prefix[1] |= 1;
    assert_eq!(
        verify_structure(&tree, &create_query(KeyRange::full())),
        Err(NonCanonical { field: "prefix" })
    );
}

#[test]
fn every_field_is_hashed() {
    let mutations: [fn(&mut Node); 8] = [
        |tree| get_leaf(tree, "LLL").digest[31] ^= 1,
        |tree| get_leaf(tree, "LLL").sequence += 1 << 47,
        |tree| get_leaf(tree, "LLL").byte_count += 1 << 47,
        |tree| get_leaf(tree, "LLL").is_live = false,
        |tree| get_pruned_summary(tree, "LR").leaf_count += 1 << 31,
        |tree| get_pruned_summary(tree, "LR").live_count -= 1,
        |tree| get_pruned_summary(tree, "LR").max_sequence -= 1,
        |tree| {
            // The totals of the whole tree stay the same.
            get_pruned_summary(tree, "LR").byte_count += 1;
            get_pruned_summary(tree, "R").byte_count -= 1;
        },
    ];
    for mutate_tree in mutations {
        let mut tree = create_point_proof();
        mutate_tree(&mut tree);
        assert_eq!(get_tree_error(&tree), RootMismatch);
    }
}

#[test]
fn bits_above_the_hashed_width_are_rejected() {
    let get_error = |mutate_tree: fn(&mut Node)| {
        let mut tree = create_point_proof();
        mutate_tree(&mut tree);
        assert_eq!(tree.compute_root_hash(), create_tree().compute_root_hash());
        get_tree_error(&tree)
    };
    assert_eq!(
        get_error(|tree| get_pruned_summary(tree, "R").leaf_count += 1 << 32),
        OutOfRange { field: "leaf_count" }
    );
    assert_eq!(
        get_error(|tree| get_pruned_summary(tree, "R").max_sequence += 1 << 48),
        OutOfRange { field: "sequence" }
    );
    let summary = Summary { byte_count: 1 << 48, ..Summary::from(&create_leaf(1)) };
    assert_eq!(get_top_node_error(summary, |_| ()), OutOfRange { field: "byte_count" });
    // One leaf with 2^32 tombstones would be hashed as one live leaf.
    let mut encoder = Encoder::default();
    encoder.write_number(1, 16);
    encoder.write_number(1 << 32, 0);
    assert_eq!(get_point_error(encoder.to_proof().as_bytes()), OutOfRange { field: "live_count" });

    let mut tree = create_point_proof();
    get_pruned_summary(&mut tree, "R").leaf_count = u32::MAX.into();
    assert_eq!(verify_structure(&tree, &Query::point("k0")), Err(OutOfRange { field: "leaf_count" }));
}

#[test]
fn children_cannot_exceed_their_parent() {
    let get_error = |parent, left, right| {
        get_top_node_error(parent, |encoder| {
            encoder.bits.push(true);
            encoder.write_number(1, 0);
            encoder.write_division(parent, left, right);
        })
    };
    let half = Summary { leaf_count: 4, live_count: 3, byte_count: 40, max_sequence: 8 };
    let parent = half.combine(half);
    let cases = [
        (parent, Summary { leaf_count: 0, ..half }, "leaf_count"),
        (parent, Summary { leaf_count: 8, ..half }, "leaf_count"),
        (parent, Summary { leaf_count: 4 + (1 << 32), ..half }, "leaf_count"),
        (parent, Summary { live_count: 1, ..half }, "live_count"),
        (parent, Summary { live_count: 5, ..half }, "live_count"),
        (parent, Summary { live_count: 3 + (1 << 32), ..half }, "live_count"),
        (Summary { live_count: 2, ..parent }, half, "live_count"),
        (parent, Summary { byte_count: 81, ..half }, "byte_count"),
        (Summary { byte_count: MAX_BYTE_COUNT, ..parent }, half, "byte_count"),
        (parent, Summary { max_sequence: 17, ..half }, "sequence"),
    ];
    for (parent, left, field) in cases {
        assert_eq!(get_error(parent, left, half), OutOfRange { field }, "{left:?}");
    }
    assert_eq!(
        get_error(parent, half, Summary { max_sequence: 17, ..half }),
        OutOfRange { field: "sequence" }
    );
}

#[test]
fn omitted_key_must_fit_the_start_and_the_key_limit() {
    let summary = Summary { leaf_count: 2, ..Summary::default() };
    let error = get_top_node_error(summary, |encoder| {
        encoder.bits.push(true);
        encoder.write_number(2 * 9 + 1, 0);
    });
    assert_eq!(error, OutOfRange { field: "split_bit" });
    let key = "k".repeat(MAX_KEY_BYTES + 1);
    let tree = Node::from_model(&create_model([&key]));
    assert_eq!(verify_structure(&tree, &Query::point(key)), Err(OutOfRange { field: "key_length" }));
}

#[test]
fn empty_or_truncated_proof_is_not_absence() {
    let proof = create_point_proof().encode_proof(&Query::point("k0"));
    for length in 0..proof.as_bytes().len() {
        assert_eq!(get_point_error(&proof.as_bytes()[..length]), Truncated);
    }
    assert_eq!(get_tree_error(&Node::from_model(&Model::new())), RootMismatch);
    for path in ["", "L", "LL", "LLL"] {
        assert_eq!(
            verify_structure(&create_point_proof().prune_paths(&[path]), &Query::point("k0")),
            Err(Incomplete)
        );
    }
}

#[test]
fn empty_or_deleted_value_is_not_absence() {
    for is_live in [true, false] {
        let mut tree = create_point_proof();
        *get_leaf(&mut tree, "LLL") = Leaf { is_live, ..Leaf::default() };
        assert_eq!(verify_structure(&tree, &Query::point("k0")).unwrap(), "k0");
        assert_eq!(verify_structure(&tree.prune_paths(&["LLL"]), &Query::point("k0")), Err(Incomplete));
    }
}

#[test]
fn valid_path_of_another_key_is_rejected() {
    for key in &KEYS[1..] {
        assert_eq!(verify_structure(&create_point_proof(), &Query::point(key)), Err(SurplusNode));
    }
    assert_eq!(get_tree_error(&create_tree().prune_paths(&["LLL", "LR", "R"])), Incomplete);
}

#[test]
fn unsorted_tree_cannot_prove_a_key_both_present_and_absent() {
    // The author moves the leaf of k0 to the path of k7.
    let mut tree = Node::from_model(&create_model(&KEYS[1..]));
    *tree.get_descendant("RRR") = Node::Leaf { key: "k0".into(), leaf: create_leaf(1) };
    assert_eq!(verify_structure(&tree.prune_paths(&["LR", "R"]), &Query::point("k0")).unwrap(), "");
    assert_eq!(
        verify_structure(&tree.prune_paths(&["L", "RL", "RRL"]), &Query::point("k0")),
        Err(Incomplete)
    );
    assert_eq!(verify_structure(&tree, &create_query(KeyRange::full())), Err(OutsideParent));
}

#[test]
fn swapped_or_duplicated_subtrees_are_rejected() {
    for (source, destination) in [("LLL", "LLR"), ("LLR", "LLL"), ("LL", "LR"), ("LL", "RL"), ("R", "L")] {
        let mut tree = create_tree();
        *tree.get_descendant(destination) = tree.get_descendant(source).clone();
        assert_eq!(verify_structure(&tree, &create_query(KeyRange::full())), Err(OutsideParent));
    }
}

#[test]
fn entries_cannot_be_dropped_at_the_start_middle_or_end() {
    let query = create_query(create_range("k1", "k6!"));
    let tree = create_tree().prune_paths(&["LLL", "RRR"]);
    assert_eq!(verify_structure(&tree, &query).unwrap(), "k1 k2 k3 k4 k5 k6");
    let straddling_paths = ["L", "LL", "R", "RR"];
    for path in straddling_paths.into_iter().chain(["LLR", "LR", "LRR", "RLL", "RRL"]) {
        assert_eq!(verify_structure(&tree.prune_paths(&[path]), &query), Err(Incomplete), "{path}");
    }
}

#[test]
fn filters_cannot_hide_a_matching_entry() {
    let mut tree = create_tree();
    for path in ["LLL", "LLR", "LRL"] {
        get_leaf(&mut tree, path).is_live = false;
    }
    let tree = tree.prune_paths(&["LL", "LRL"]);
    let query = create_query(KeyRange::full());
    for query in
        [Query { changed_since: Some(3), ..query.clone() }, Query { include_deleted: false, ..query }]
    {
        assert_eq!(verify_structure(&tree, &query).unwrap(), "k3 k4 k5 k6 k7");
        let mut forgery = tree.prune_paths(&["L"]);
        assert_eq!(verify_structure(&forgery, &query), Err(Incomplete));
        let summary = get_pruned_summary(&mut forgery, "L");
        *summary = Summary { live_count: 0, max_sequence: 3, ..*summary };
        assert_eq!(
            verify_proof(&tree.compute_root_hash(), &query, &forgery.encode_proof(&query)),
            Err(RootMismatch)
        );
    }
}

#[test]
fn partial_page_does_not_pass_as_the_whole_range() {
    let tree = create_tree().prune_paths(&["R"]);
    let verify_page = |limit| {
        let query = Query { limit, ..create_query(KeyRange::full()) };
        verify_proof(&tree.compute_root_hash(), &query, &tree.encode_proof(&query))
    };
    assert_eq!(verify_page(4).unwrap().resume_key(), Some(&b"k4"[..]));
    assert_eq!(verify_page(5), Err(Incomplete));
    assert_eq!(verify_page(3), Err(SurplusNode));
    assert_eq!(verify_page(0), Err(ZeroLimit));
}

#[test]
fn keys_that_extend_another_key_cannot_be_skipped() {
    let tree = Node::from_model(&create_model(["a", "a/x", "a/y", "b"])).prune_paths(&["LR"]);
    let query = create_query(KeyRange::full());
    assert_eq!(verify_structure(&tree, &query), Err(Incomplete));
    let proof = tree.prune_paths(&["R"]).encode_proof(&query);
    let page = verify_proof(&tree.compute_root_hash(), &Query { limit: 1, ..query }, &proof).unwrap();
    assert_eq!(page.resume_key(), Some(&b"a\0"[..]));
}

#[test]
fn surplus_leaves_never_reach_the_caller() {
    assert_eq!(
        verify_structure(&create_tree().prune_paths(&["LR", "R"]), &Query::point("k0")),
        Err(SurplusNode)
    );
    let filtered_query = Query { changed_since: Some(1), ..Query::point("k0") };
    assert_eq!(verify_structure(&create_point_proof(), &filtered_query), Err(SurplusNode));
    // This absence proof has to open k0.
    assert_eq!(verify_structure(&create_point_proof(), &Query::point("k0x")).unwrap(), "");
}

#[test]
fn unbounded_end_differs_from_the_empty_key() {
    let tree = Node::from_model(&create_model(["", "a"]));
    let (empty_query, full_query) = (create_query(create_range("", "")), create_query(KeyRange::full()));
    assert_eq!(verify_structure(&tree, &full_query).unwrap(), " a");
    assert_eq!(verify_structure(&tree, &empty_query), Err(SurplusNode));
    assert_eq!(verify_structure(&tree.prune_paths(&[""]), &empty_query).unwrap(), "");
    assert_eq!(verify_structure(&tree.prune_paths(&[""]), &full_query), Err(Incomplete));
}

#[test]
fn empty_and_single_leaf_trees_have_proofs() {
    let empty_tree = Node::from_model(&Model::new());
    assert_eq!(empty_tree.compute_root_hash(), Root::get_empty_hash());
    assert_eq!(verify_structure(&empty_tree, &Query::point("b")).unwrap(), "");
    assert_eq!(
        verify_proof(&[0; 32], &Query::point("b"), &empty_tree.encode_proof(&Query::point("b"))),
        Err(RootMismatch)
    );
    let tree = Node::from_model(&create_model(["b"]));
    for (key, expected) in [("a", ""), ("b", "b"), ("c", "")] {
        assert_eq!(verify_structure(&tree, &Query::point(key)).unwrap(), expected);
        assert_eq!(verify_structure(&tree.prune_paths(&[""]), &Query::point(key)), Err(Incomplete));
    }
}

#[test]
fn proof_for_another_root_is_rejected() {
    let (mut forest, root) = build_forest(&create_model(KEYS));
    let updated = forest.update(root, &[("k7", create_leaf(9))]).unwrap();
    let restricted = forest.restrict(root, &create_range("", "k4"));
    for other_root in [updated, restricted] {
        assert_eq!(get_point_error(forest.prove(other_root, &Query::point("k0")).as_bytes()), RootMismatch);
    }
}

#[test]
fn huge_lengths_are_rejected_without_allocation() {
    for (leaf_count, order, field) in [(2, 0, "split_bit"), (1, 5, "key_length")] {
        let error = get_top_node_error(Summary { leaf_count, ..Summary::default() }, |encoder| {
            encoder.bits.push(false);
            encoder.write_number(1 << 47, order);
        });
        assert_eq!(error, OutOfRange { field });
    }
    assert_eq!(get_point_error(&[0; 100]), OutOfRange { field: "leaf_count" });
    assert_eq!(get_point_error(&[0xff; 100]), Truncated);
    let byte_count = MAX_PROOF_BYTES + 1;
    assert_eq!(get_point_error(&vec![0; byte_count]), TooLarge { byte_count });
}

#[test]
fn deep_nesting_is_rejected_on_a_small_stack() {
    // Each inner node is the left child of the previous one and splits one symbol later.
    let create_summary = |leaf_count| Summary { leaf_count, ..Summary::default() };
    let mut encoder = Encoder::default();
    encoder.write_top_summary(create_summary(1201));
    for leaf_count in (2..=1201).rev() {
        encoder.bits.extend([true, true]);
        encoder.write_number(8, 0);
        encoder.write_division(create_summary(leaf_count), create_summary(leaf_count - 1), create_summary(1));
    }
    let verify_nested = move || verify_proof(&[0; 32], &Query::point([0; 1200]), &encoder.to_proof());
    let thread = std::thread::Builder::new().stack_size(512 << 10).spawn(verify_nested).unwrap();
    assert_eq!(thread.join().unwrap(), Err(TooDeep));
}
