//! Seeded comparisons of the tree with a `BTreeMap`, and mutation of valid proofs.

use jesper_tree::{Forest, KeyRange, Leaf, Proof, Query, Root, Summary, verify_proof};
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::RngSeed;

use crate::reference::Node;
use crate::support::*;

/// Short keys over few bytes collide and are prefixes of each other; the stems vary the hash input length.
fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    let stem_length = prop_oneof![6 => Just(0), 1 => select(&[7, 8, 21, 80, 150, 210, 300][..])];
    let tail =
        prop_oneof![4 => vec(select(&[0, 1, 0x7f, 0x80, 0xff][..]), 0..4), 1 => vec(any::<u8>(), 0..12)];
    (stem_length, tail).prop_map(|(stem_length, tail)| [vec![0x80; stem_length], tail].concat())
}

fn generate_entries(max_count: usize) -> impl Strategy<Value = Entries> {
    let leaf = (any::<u8>(), 0..20_u64, select(&[0, 1, 3, 200][..]), any::<bool>()).prop_map(
        |(digest, sequence, byte_count, is_live)| Leaf {
            digest: [digest; 32],
            sequence,
            byte_count,
            is_live,
            location: 0,
        },
    );
    vec((generate_key(), leaf), 0..max_count)
}

fn generate_model(max_count: usize) -> impl Strategy<Value = Model> {
    generate_entries(max_count).prop_map(Model::from_iter)
}

fn generate_range() -> impl Strategy<Value = KeyRange> {
    prop_oneof![
        4 => (generate_key(), option::weighted(0.7, generate_key())).prop_map(|(start, end)| KeyRange { start, end }),
        2 => generate_key().prop_map(KeyRange::point),
        2 => generate_key().prop_map(KeyRange::prefix),
        1 => Just(KeyRange::full()),
    ]
}

fn generate_query() -> impl Strategy<Value = Query> {
    (generate_range(), option::of(0..20_u64), any::<bool>(), select(&[1, 2, 7, u32::MAX][..])).prop_map(
        |(range, changed_since, include_deleted, limit)| Query {
            range,
            changed_since,
            include_deleted,
            limit,
        },
    )
}

/// Ignores the limit.
fn select_entries(model: &Model, query: &Query) -> Entries {
    let is_match = |(key, leaf): &(Vec<u8>, Leaf)| {
        query.range.contains(key)
            && (leaf.is_live || query.include_deleted)
            && Some(leaf.sequence) > query.changed_since
    };
    model.clone().into_iter().filter(is_match).collect()
}

fn assert_version_matches(forest: &Forest, root: Root, model: &Model) {
    assert_eq!(forest.get_root_hash(root), Node::from_model(model).compute_root_hash());
    let expected = Summary {
        leaf_count: model.len() as u64,
        live_count: model.values().filter(|leaf| leaf.is_live).count() as u64,
        byte_count: model.values().map(|leaf| leaf.byte_count).sum(),
        max_sequence: model.values().map(|leaf| leaf.sequence).max().unwrap_or(0),
    };
    assert_eq!(forest.get_summary(root), expected);
    for (key, leaf) in model {
        assert_eq!(forest.get(root, key), Some(*leaf));
    }
}

fn create_config() -> ProptestConfig {
    let config = ProptestConfig::default();
    // PROPTEST_RNG_SEED and PROPTEST_CASES select other runs.
    let rng_seed = if config.rng_seed == RngSeed::Random { RngSeed::Fixed(1) } else { config.rng_seed };
    ProptestConfig { rng_seed, failure_persistence: None, ..config }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn versions_are_independent_and_leak_nothing(
        steps in vec((any::<Index>(), generate_entries(40), option::weighted(0.2, generate_range()), any::<bool>()), 1..10),
    ) {
        let mut forest = Forest::new();
        let mut versions = vec![(Root::EMPTY, Model::new())];
        for (parent, updates, restriction, releases_parent) in steps {
            let parent_index = parent.index(versions.len());
            let (parent_root, model) = versions[parent_index].clone();
            versions.push(match restriction {
                Some(range) => (
                    forest.restrict(parent_root, &range),
                    Model::from_iter(select_entries(&model, &create_query(range))),
                ),
                None => (forest.update(parent_root, &updates)?, model.into_iter().chain(updates).collect()),
            });
            if releases_parent {
                forest.release(versions.swap_remove(parent_index).0);
            }
        }
        for (root, model) in versions {
            assert_version_matches(&forest, root, &model);
            forest.release(root);
        }
        prop_assert_eq!(forest.get_used_bytes(), 0);
    }

    /// Large batches postpone their reference counts, so each other operation must also work between such an
    /// update and the release of either of its versions.
    #[test]
    fn versions_survive_any_order_of_updates_and_releases(
        steps in vec((any::<Index>(), 0..8, vec(any::<u8>(), 1..60)), 1..24),
    ) {
        let model = create_model((0..=u8::MAX).step_by(2).map(|key| [key]));
        let (mut forest, root) = build_forest(&model);
        let mut versions = vec![(root, model)];
        for ((index, operation, keys), sequence) in steps.into_iter().zip(1000..) {
            let index = index.index(versions.len());
            let (root, mut model) = versions[index].clone();
            match operation {
                0 => versions.push((forest.retain(root), model)),
                1 => {
                    let range = KeyRange { start: vec![keys[0]], end: None };
                    versions.push((forest.restrict(root, &range), model.split_off(&range.start)));
                }
                2..=5 if versions.len() > 1 => forest.release(versions.swap_remove(index).0),
                _ => {
                    let updates = Entries::from_iter(keys.iter().map(|&key| (vec![key], create_leaf(sequence))));
                    versions.push((forest.update(root, &updates)?, model.into_iter().chain(updates).collect()));
                }
            }
        }
        for (root, model) in versions {
            assert_version_matches(&forest, root, &model);
            forest.release(root);
        }
        prop_assert_eq!(forest.get_used_bytes(), 0);
    }

    #[test]
    fn split_proof_yields_only_the_restricted_roots(model in generate_model(30), key in generate_key(), other_key in generate_key()) {
        let (mut forest, root) = build_forest(&model);
        let ranges = [KeyRange { start: Vec::new(), end: Some(key.clone()) }, KeyRange { start: key.clone(), end: None }];
        let expected = ranges.map(|range| forest.restrict(root, &range)).map(|half| forest.get_root_hash(half));
        let (proof, root_hash) = (forest.prove_split(root, &key), forest.get_root_hash(root));
        prop_assert_eq!(proof.verify_halves(&root_hash, &key), Ok(expected));
        prop_assert!(proof.verify_halves(&[0; 32], &key).is_err());
        let other_result = forest.prove_split(root, &other_key).verify_halves(&root_hash, &key);
        prop_assert_eq!(other_result.unwrap_or(expected), expected);
    }

    #[test]
    fn large_batches_match_the_model(mut model in generate_model(200), updates in generate_entries(600)) {
        let (mut forest, root) = build_forest(&model);
        let keys: Vec<_> = updates.iter().map(|(key, _)| key).collect();
        prop_assert_eq!(forest.get_many(root, &keys), Vec::from_iter(keys.iter().map(|&key| model.get(key).copied())));
        let root = forest.update(root, &updates)?;
        model.extend(updates);
        assert_version_matches(&forest, root, &model);
    }

    #[test]
    fn proved_pages_match_the_model(model in generate_model(120), queries in vec(generate_query(), 20)) {
        let (forest, root) = build_forest(&model);
        for query in queries {
            let pages = read_pages(&forest, root, &query);
            prop_assert_eq!(pages.concat(), select_entries(&model, &query));
            prop_assert!(pages.iter().rev().skip(1).all(|page| page.len() == query.limit as usize));
        }
        for (key, leaf) in model {
            prop_assert_eq!(read_pages(&forest, root, &Query::point(&key)), [[(key, leaf)]]);
        }
    }

    #[test]
    fn proofs_match_the_reference_encoder(model in generate_model(40)) {
        let (forest, root) = build_forest(&model);
        for start in [Vec::new()].into_iter().chain(model.keys().next().cloned()) {
            let query = create_query(KeyRange { start, end: None });
            let (actual, expected) = (forest.prove(root, &query), Node::from_model(&model).encode_proof(&query));
            prop_assert_eq!(actual.as_bytes(), expected.as_bytes());
        }
    }

    #[test]
    fn local_reads_match_the_model(model in generate_model(80), queries in vec(generate_query(), 20)) {
        let (forest, root) = build_forest(&model);
        for Query { range, changed_since, .. } in queries {
            prop_assert_eq!(forest.get(root, &range.start), model.get(&range.start).copied());

            let entries = select_entries(&model, &create_query(range.clone()));
            let leaves = entries.iter().map(|(_, leaf)| leaf);
            let summary = leaves.clone().map(Summary::from).fold(Summary::default(), Summary::combine);
            prop_assert_eq!(forest.summarize_range(root, &range), summary);
            prop_assert_eq!(forest.get_max_sequence(root, &range), leaves.map(|leaf| leaf.sequence).max());

            let iterator = forest.iter_from(root, &range.start, changed_since);
            let actual: Entries = iterator.map(|(key, leaf)| (key.to_vec(), leaf)).collect();
            let query = Query { changed_since, ..create_query(KeyRange { end: None, ..range }) };
            prop_assert_eq!(actual, select_entries(&model, &query));
        }
    }

    #[test]
    fn selection_matches_the_model(model in generate_model(40)) {
        let (forest, root) = build_forest(&model);
        let mut preceding = Summary::default();
        for (key, &leaf) in &model {
            let key = key.as_slice();
            prop_assert_eq!(forest.select_by_index(root, preceding.leaf_count), Some((key, leaf)));
            let selected = forest.select_by_live_index(root, preceding.live_count);
            prop_assert_eq!(selected == Some((key, leaf)), leaf.is_live);
            for offset in 0..leaf.byte_count {
                let selected = forest.select_by_byte_offset(root, preceding.byte_count + offset);
                prop_assert_eq!(selected, Some((key, leaf, offset)));
            }
            preceding = preceding.combine(Summary::from(&leaf));
        }
        prop_assert_eq!(forest.select_by_index(root, preceding.leaf_count), None);
        prop_assert_eq!(forest.select_by_live_index(root, preceding.live_count), None);
        prop_assert_eq!(forest.select_by_byte_offset(root, preceding.byte_count), None);
        let median_key = model.keys().nth(model.len() / 2).filter(|_| model.len() > 1);
        prop_assert_eq!(forest.get_median_key(root), median_key.map(Vec::as_slice));
    }

    #[test]
    fn no_mutated_proof_verifies(model in generate_model(12), query in generate_query(), inserted_byte: u8) {
        let (forest, root) = build_forest(&model);
        let (root_hash, proof) = (forest.get_root_hash(root), forest.prove(root, &query));
        let bytes = proof.as_bytes();
        for (offset, &byte) in bytes.iter().enumerate() {
            let bit_flips = (0..8).map(|bit| vec![byte ^ 1 << bit]);
            for replacement in bit_flips.chain([vec![], vec![byte, inserted_byte], vec![byte | 0x80, 0]]) {
                let mutant = Proof::from_bytes([&bytes[..offset], &replacement, &bytes[offset + 1..]].concat());
                prop_assert!(verify_proof(&root_hash, &query, &mutant).is_err(), "offset {offset}: {replacement:?}");
            }
        }
    }

    #[test]
    fn only_the_canonical_proof_verifies(model in generate_model(30), queries in vec(generate_query(), 16)) {
        let (forest, root) = build_forest(&model);
        let proofs: Vec<_> = queries.iter().map(|query| forest.prove(root, query)).collect();
        for (query, expected) in queries.iter().zip(&proofs) {
            for proof in &proofs {
                prop_assert_eq!(verify_proof(&forest.get_root_hash(root), query, proof).is_ok(), proof == expected);
            }
        }
    }

    #[test]
    fn range_operations_match_set_operations(first in generate_range(), second in generate_range(), key in generate_key()) {
        // Membership changes only at a bound, so the bounds are the only witnesses needed.
        let keys: Vec<_> = [&first.start, &second.start, &key].into_iter().chain(&first.end).chain(&second.end).collect();
        let is_in_both = |key| first.contains(key) && second.contains(key);
        prop_assert_eq!(first.is_empty(), !keys.iter().any(|key| first.contains(key)));
        prop_assert_eq!(first.overlaps(&second), keys.iter().any(is_in_both));
        prop_assert_eq!(first.covers(&second), keys.iter().all(|key| is_in_both(key) == second.contains(key)));
        for other_key in &keys {
            prop_assert_eq!(first.intersect(&second).contains(other_key), is_in_both(other_key));
            prop_assert_eq!(KeyRange::prefix(&key).contains(other_key), other_key.starts_with(&key));
            prop_assert_eq!(KeyRange::point(&key).contains(other_key), **other_key == key);
        }
    }
}
