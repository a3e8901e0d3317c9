//! State transfer between honest nodes, and from a lying one.

use std::sync::Arc;

use jesper_store::{
    ImportError, Ledger, MAX_ITEMS_PER_PAGE, ReadError, StoreConfig, TransferItem, TransferPage,
};
use jesper_tree::{Forest, Leaf};
use jesper_types::wire::Record;
use jesper_types::{
    KeyRange, Operation, Query, REQUEST_ID_RETENTION_US, RecordHeader, ShardId, VersionRange,
};

use crate::commits::create_expiry;
use crate::harness::*;

fn create_source() -> (TestNode, ShardId) {
    let (mut source, shard_id) = TestNode::with_shard(true);
    for index in 0..60 {
        source.term.number = index / 20;
        source.now = index * REQUEST_ID_RETENTION_US / 10;
        let hot = create_put("hot", generate_value(index, 500));
        let mut mutations = vec![hot, create_put(&format!("key-{index}"), generate_value(100 + index, 50))];
        mutations.iter_mut().for_each(|mutation| mutation.request_id.created_at = source.now);
        source.commit(&shard_id, mutations);
    }
    (source, shard_id)
}

fn list_links(pages: &mut [TransferPage]) -> Vec<&mut Record> {
    let items = pages.iter_mut().flat_map(|page| &mut page.items);
    items.filter_map(|item| if let TransferItem::Link(record) = item { Some(record) } else { None }).collect()
}

#[test]
fn a_second_transfer_sends_only_the_changes_and_replaces_the_tail() {
    let (mut source, shard_id) = create_source();
    source.commit(&shard_id, (0..2500).map(|index| create_put(&format!("many-{index}"), "x")).collect());
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = source.export_to(&learner, &shard_id);
    assert!(learner.import(&shard_id, &target, &pages).unwrap());
    assert_eq!(learner.verify_contents(), source.verify_contents());

    learner.append(&shard_id, vec![create_put("hot", "diverged")]).unwrap();
    source.commit(&shard_id, vec![create_put("hot", "new"), create_mutation("key-7", Operation::Purge)]);
    source.commit(&shard_id, vec![create_expiry("hot", 1, 10, 5000)]);
    let (target, mut pages) = source.export_to(&learner, &shard_id);
    assert_eq!(list_links(&mut pages).len(), 3);
    assert!(learner.import(&shard_id, &target, &pages).unwrap());
    learner.run_for_seconds(3);
    learner.restart_after_power_loss();
    assert_eq!(learner.verify_contents(), source.verify_contents());
    assert!(!learner.disk.contains_bytes(&generate_value(107, 50)));
    assert!(!learner.disk.contains_bytes(&generate_value(9, 500)));
}

#[test]
fn an_index_transfer_has_no_values_and_only_recent_links() {
    let (mut source, shard_id) = create_source();
    for _ in 0..2 {
        let (mut writer, _) = TestNode::with_shard(false);
        let (target, mut pages) = source.export_to(&writer, &shard_id);
        assert!(list_links(&mut pages).iter().all(|link| link.value.is_none()));
        assert!(writer.import(&shard_id, &target, &pages).unwrap());
        // Eleven links are within the retention period, and one more shows that the rest are older.
        assert_eq!(writer.verify_contents()[&shard_id].chains[0].len(), 12);
        source = writer;
    }
    let mut export = source.ledger.begin_export(&shard_id, 0, true);
    assert!(matches!(source.ledger.export_page(&mut export), Err(ReadError::ExportUnavailable)));
}

#[test]
fn an_index_transfer_has_only_the_last_seconds_of_a_hot_key() {
    // 101 links are within 10 s, and 16 versions are always kept. One more link shows that the rest are older.
    for (interval_us, expected_count) in [(100_000, 102), (2_000_000, 17)] {
        let (mut source, shard_id) = TestNode::with_shard(true);
        for index in 0..300 {
            source.now = index * interval_us;
            let mut put = create_put("hot", "value");
            put.request_id.created_at = source.now;
            source.commit(&shard_id, vec![put]);
        }
        let (mut writer, _) = TestNode::with_shard(false);
        let (target, pages) = source.export_to(&writer, &shard_id);
        assert!(writer.import(&shard_id, &target, &pages).unwrap());
        assert_eq!(writer.verify_contents()[&shard_id].chains[0].len(), expected_count);
    }
}

#[test]
fn the_heads_of_many_terms_are_divided_among_pages() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    for number in 0..500 {
        source.term.number = number;
        source.commit(&shard_id, vec![create_put("key", "value")]);
    }
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = source.export_to(&learner, &shard_id);
    let max_page_bytes = pages.iter().map(TransferPage::byte_count).max().unwrap();
    assert!(max_page_bytes < 5 << 10, "a page has {max_page_bytes} bytes");
    assert!(pages.iter().all(|page| !learner.ledger.is_short_page(page)));
    assert!(learner.import(&shard_id, &target, &pages).unwrap());
    assert_eq!(learner.verify_contents(), source.verify_contents());
}

#[test]
fn a_purge_waits_for_an_export_that_began_before_it() {
    let (mut source, shard_id) = create_source();
    let (learner, _) = TestNode::with_shard(true);
    let (_, expected_pages) = source.export_to(&learner, &shard_id);
    let mut export = source.ledger.begin_export(&shard_id, 0, true);
    source.commit(&shard_id, vec![create_mutation("hot", Operation::Purge)]);
    source.run_for_seconds(3);
    for expected in expected_pages {
        assert_eq!(source.ledger.export_page(&mut export).unwrap(), expected);
    }
    source.ledger.end_export(export);
    source.run_for_seconds(3);
    assert!(!source.disk.contains_bytes(&generate_value(59, 500)));
}

#[test]
fn an_export_reports_a_corrupt_value_and_ends_with_its_shard() {
    let (mut source, shard_id) = create_source();
    source.flush();
    assert!(source.disk.corrupt_bytes(&generate_value(59, 500)));
    let mut export = source.ledger.begin_export(&shard_id, 0, true);
    let error = (0..3).find_map(|_| source.ledger.export_page(&mut export).err());
    assert!(matches!(error, Some(ReadError::ValueUnavailable)));
    assert_eq!(source.ledger.take_corrupt_values()[0].1.version, 60);
    source.ledger.drop_shard(&shard_id);
    assert!(matches!(source.ledger.export_page(&mut export), Err(ReadError::ExportUnavailable)));
}

#[test]
fn each_forged_transfer_is_refused_and_leaves_nothing_behind() {
    let (mut source, shard_id) = create_source();
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = source.export_to(&learner, &shard_id);
    let (initial, last_index) = (learner.verify_contents(), pages.len() - 1);
    let mut assert_refused = |expected: ImportError, forge_pages: &dyn Fn(&mut Vec<TransferPage>)| {
        let mut forged = pages.clone();
        forge_pages(&mut forged);
        assert_eq!(
            learner.import(&shard_id, &target, &forged).unwrap_err().to_string(),
            expected.to_string()
        );
        assert!(matches!(
            learner.ledger.import_page(&shard_id, pages[0].clone()),
            Err(ImportError::NotStarted)
        ));
        assert_eq!(learner.verify_contents(), initial);
    };
    assert_refused(ImportError::LogMismatch, &|pages| pages[0].head_hashes[3][0] ^= 1);
    assert_refused(ImportError::LogMismatch, &|pages| pages[0].head_hashes.truncate(5));
    assert_refused(ImportError::LogMismatch, &|pages| pages[1].head_hashes.push([0; 32]));
    assert_refused(ImportError::InvalidProof(jesper_tree::ProofError::Truncated), &|pages| {
        pages[0].items[0] = TransferItem::Proof(Default::default());
    });
    assert_refused(ImportError::UnexpectedRecord, &|pages| list_links(pages)[30].header.version += 1);
    assert_refused(ImportError::UnexpectedRecord, &|pages| drop(pages.remove(2)));
    assert_refused(ImportError::ValueMismatch, &|pages| list_links(pages)[30].value = None);
    assert_refused(ImportError::ValueMismatch, &|pages| {
        list_links(pages)[0].value = Some(generate_value(0, 500))
    });
    assert_refused(ImportError::Incomplete, &|pages| pages[2].is_last = true);
    assert_refused(ImportError::Incomplete, &|pages| {
        pages[last_index - 1].is_last = pages[last_index - 1].items.pop().is_some()
    });
    assert_refused(ImportError::InvalidTermHeads, &|pages| pages[last_index].term_heads.reverse());
    assert_refused(ImportError::InvalidTermHeads, &|pages| {
        pages[last_index].term_heads[0].payload.timestamp += 1
    });
    assert_refused(ImportError::InvalidTermHeads, &|pages| {
        pages[last_index].term_heads[1].payload.counter.sequence = u64::MAX
    });

    learner.run_for_seconds(3);
    assert!(sum_data_bytes(&learner.disk) < 8 << 10);
    assert_eq!(learner.ledger.get_statistics().index_bytes, 0);
    assert!(learner.import(&shard_id, &target, &pages).unwrap());
}

#[test]
fn a_page_of_small_records_ends_at_the_item_limit() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    source.commit(
        &shard_id,
        (0..MAX_ITEMS_PER_PAGE).map(|index| create_put(&index.to_string(), "x")).collect(),
    );
    source.run_for_seconds(2);
    source.ledger = Ledger::open(Arc::new(source.disk.clone()), StoreConfig::default()).unwrap();
    let (_, pages) = source.export_to(&TestNode::with_shard(true).0, &shard_id);
    assert_eq!((pages.len(), pages[0].items.len()), (2, MAX_ITEMS_PER_PAGE));
}

/// Changes the newer and the older header of a chain.
type ChainEdit = fn(&mut RecordHeader, &mut RecordHeader);

/// Imports two edited versions of one key into a shard of `range`, under a head that authenticates them.
/// Asserts that the receiver recovers the same contents afterwards.
fn import_edited_chain(range: KeyRange, edit_chain: ChainEdit) -> Result<bool, ImportError> {
    let (mut source, source_id) = TestNode::with_shard(true);
    let mut head = source.commit(&source_id, vec![create_put("key", "old"), create_put("key", "new")]).head;
    let (_, mut pages) = source.export_to(&TestNode::with_shard(true).0, &source_id);
    let [newer, older] = &mut list_links(&mut pages)[..] else { panic!("the chain has two links") };
    edit_chain(&mut newer.header, &mut older.header);
    newer.header.previous = Some(older.header.compute_hash());
    let leaf = Leaf {
        digest: newer.header.compute_hash(),
        sequence: newer.header.counter.commit.sequence,
        byte_count: newer.header.compute_charge(),
        is_live: true,
        location: 0,
    };
    let (mut forest, key) = (Forest::new(), create_key("key"));
    let root = forest.build([(key.as_bytes(), leaf)]).unwrap();
    for (index, start) in [(0, Vec::new()), (3, [key.as_bytes(), &[0]].concat())] {
        let range = KeyRange { start, end: None };
        let query = Query { range, changed_since: None, include_deleted: true, limit: 1024 };
        pages[0].items[index] = TransferItem::Proof(forest.prove_with_locations(root, &query).0);
    }

    let (mut receiver, descriptor) = (TestNode::new(1), create_descriptor(1, range));
    receiver.ledger.create_shard(&descriptor, true);
    (head.payload.shard, head.payload.tree_root) = (descriptor.compute_id(), forest.get_root_hash(root));
    let result = receiver.import(&head.shard, &certify_head(&head), &pages);
    let expected = receiver.verify_contents();
    receiver.flush();
    receiver.restart_after_power_loss();
    assert_eq!(receiver.verify_contents(), expected);
    result
}

#[test]
fn an_authenticated_header_that_no_mutation_yields_is_refused() {
    assert!(import_edited_chain(KeyRange::full(), |_, _| ()).unwrap());
    let outside_range = import_edited_chain(KeyRange::prefix(b"other"), |_, _| ());
    assert!(matches!(outside_range, Err(ImportError::InvalidHeader("key"))));
    let cases: [(&str, ChainEdit); 14] = [
        ("key", |newer, older| [newer.key, older.key] = ["other"; 2].map(create_key)),
        ("key", |_, older| older.key = create_key("other")),
        ("counter", |newer, _| newer.counter.commit.sequence = 1),
        ("counter", |newer, older| older.counter = newer.counter),
        ("version", |newer, older| (newer.version, older.version) = (u64::MAX, u64::MAX - 1)),
        ("version", |newer, _| newer.version = 3),
        ("metadata", |newer, _| newer.metadata = vec![0; 1 << 20]),
        ("removed", |newer, _| newer.removed = vec![VersionRange { first: 1, last: 0 }]),
        ("removed", |newer, _| newer.removed = vec![VersionRange { first: 0, last: 0 }; 2]),
        ("chain_bytes", |newer, older| newer.chain_bytes = older.chain_bytes),
        ("chain_bytes", |newer, older| {
            (newer.version, older.version) = (3, 2);
            newer.removed = vec![VersionRange { first: 1, last: 1 }];
            newer.chain_bytes = u64::MAX;
            older.chain_bytes = newer.get_previous_chain_bytes();
            let chain_bytes = older.get_previous_chain_bytes();
            newer.trim_point = Some(jesper_types::TrimPoint { first_version: 2, chain_bytes, timestamp: 0 });
        }),
        ("skip_hashes", |newer, _| newer.skip_hashes = vec![[1; 32]]),
        ("trim_point", |newer, older| {
            newer.trim_point = Some(jesper_types::TrimPoint::from_last_link(older))
        }),
        ("retained_bytes", |newer, _| newer.retained_bytes = 3),
    ];
    for (expected, edit_chain) in cases {
        let result = import_edited_chain(KeyRange::full(), edit_chain);
        assert!(
            matches!(result, Err(ImportError::InvalidHeader(field)) if field == expected),
            "{expected}: {result:?}"
        );
    }
}

#[test]
fn an_interrupted_transfer_resumes_at_later_heads() {
    for page_count in 1..6 {
        let (mut source, shard_id) = TestNode::with_shard(true);
        let put_value = |source: &mut TestNode, index: u64| {
            source.commit(
                &shard_id,
                vec![create_put(&format!("key-{}", index * 7 % 40), generate_value(index, 300))],
            );
        };
        (0..120).for_each(|index| put_value(&mut source, index));
        let (mut learner, _) = TestNode::with_shard(true);
        let max_attempts = 3 * source.export_to(&learner, &shard_id).1.len() as u64 / page_count;
        let is_complete = (0..max_attempts).any(|attempt| {
            if attempt % 4 == 1 {
                put_value(&mut source, 120 + attempt);
                source.commit(
                    &shard_id,
                    vec![create_put("key-0", "x"), create_mutation("key-0", Operation::Purge)],
                );
            }
            let mut export = source.ledger.begin_export(&shard_id, 0, true);
            learner
                .ledger
                .get_resume_point(&shard_id)
                .into_iter()
                .for_each(|point| export.resume_from(point.clone()));
            let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap().clone();
            learner.import(&shard_id, &target, &[]).unwrap();
            let is_complete = (0..=page_count).any(|_| {
                learner
                    .ledger
                    .import_page(&shard_id, source.ledger.export_page(&mut export).unwrap())
                    .unwrap()
            });
            source.ledger.end_export(export);
            learner.ledger.suspend_import(&shard_id);
            learner.run_for_seconds(attempt % 2);
            is_complete
        });
        assert!(is_complete, "page_count is {page_count}");
        learner.flush();
        learner.restart_after_power_loss();
        assert_eq!(learner.verify_contents(), source.verify_contents());
        learner.commit(
            &shard_id,
            (1..40).map(|index| create_mutation(&format!("key-{index}"), Operation::Purge)).collect(),
        );
        learner.run_for_seconds(3);
        assert!(!(0..120).any(|index| learner.disk.contains_bytes(&generate_value(index, 300))));
    }
}

#[test]
fn a_transfer_resumes_after_any_page_of_term_heads() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    for number in 0..60 {
        source.term.number = number;
        source.commit(&shard_id, vec![create_put(&format!("key-{number}"), "value")]);
    }
    let (target, pages) = source.export_to(&TestNode::with_shard(true).0, &shard_id);
    let first_index = pages.iter().position(|page| !page.term_heads.is_empty()).unwrap();
    assert!(!pages[first_index].is_last);
    for page_count in first_index + 1..pages.len() {
        let (mut learner, _) = TestNode::with_shard(true);
        learner.import(&shard_id, &target, &pages[..page_count]).unwrap();
        learner.ledger.suspend_import(&shard_id);
        let mut export = source.ledger.begin_export(&shard_id, 0, true);
        export.resume_from(learner.ledger.get_resume_point(&shard_id).unwrap().clone());
        learner.import(&shard_id, &target, &[]).unwrap();
        while !learner.ledger.import_page(&shard_id, source.ledger.export_page(&mut export).unwrap()).unwrap()
        {
        }
        source.ledger.end_export(export);
        assert_eq!(learner.verify_contents(), source.verify_contents());
    }
}

#[test]
fn a_lost_value_is_transferred_only_if_both_sides_allow_it_and_stays_repairable() {
    let (mut source, shard_id) = create_source();
    let value = generate_value(107, 50);
    source.flush();
    assert!(source.disk.overwrite_bytes(&value, 2));
    let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap().clone();
    let (mut learner, _) = TestNode::with_shard(true);
    // The commit with sequence 7 holds `value`.
    let results = [(7, 8), (8, 7), (8, 8)].map(|(export_end, import_end)| {
        let mut export = source.ledger.begin_export(&shard_id, 0, true);
        export.allow_lost_values(export_end);
        learner.ledger.begin_import(&shard_id, target.clone(), target.head.tree_root);
        learner.ledger.allow_lost_values(&shard_id, import_end);
        let transfer_page =
            || learner.ledger.import_page(&shard_id, source.ledger.export_page(&mut export).ok()?).ok();
        let is_complete = std::iter::from_fn(transfer_page).any(|is_last| is_last);
        source.ledger.end_export(export);
        is_complete
    });
    assert_eq!(results, [false, false, true]);
    learner.flush();
    learner.restart_after_power_loss();
    assert_eq!(learner.read_latest_value(&shard_id, "key-7"), None);
    let (_, header) = source.ledger.take_corrupt_values().remove(0);
    for node in [&mut source, &mut learner] {
        assert!(node.ledger.repair_value(&shard_id, &header, &value));
    }
    assert_eq!(learner.verify_contents(), source.verify_contents());
}

#[test]
fn an_import_keeps_the_held_values_that_its_source_has_lost() {
    for is_replacing in [true, false] {
        let [(mut source, shard_id), (mut receiver, _)] = [true; 2].map(TestNode::with_shard);
        for index in 0..5 {
            let mutations = vec![create_put("key", generate_value(index, 50))];
            source.commit(&shard_id, mutations.clone());
            // An import that does not replace the settled state still drops the tail.
            if index < 4 && is_replacing {
                receiver.commit(&shard_id, mutations);
            } else if index < 4 {
                receiver.append(&shard_id, mutations).unwrap();
            }
        }
        source.flush();
        let expected = source.verify_contents();
        for index in [0, 2] {
            assert!(source.disk.overwrite_bytes(&generate_value(index, 50), 2));
        }
        let target = source.ledger.get_shard(&shard_id).unwrap().settled().unwrap().clone();
        let mut export = source.ledger.begin_export(&shard_id, 0, true);
        export.allow_lost_values(u64::MAX);
        match is_replacing {
            true => receiver.ledger.begin_replacing_import(&shard_id, target.clone(), target.head.tree_root),
            false => receiver.ledger.begin_import(&shard_id, target.clone(), target.head.tree_root),
        }
        receiver.ledger.allow_lost_values(&shard_id, u64::MAX);
        while !receiver
            .ledger
            .import_page(&shard_id, source.ledger.export_page(&mut export).unwrap())
            .unwrap()
        {}
        receiver.run_for_seconds(3);
        receiver.restart_after_power_loss();
        assert_eq!(receiver.verify_contents(), expected);
    }
}

#[test]
fn an_aborted_transfer_is_erased_after_a_compaction_of_its_segment() {
    let (mut source, shard_id) = TestNode::with_shard(true);
    let value = generate_value(1, 50);
    source.commit(&shard_id, vec![create_put("first", value.clone())]);
    (2..40).for_each(|index| {
        source.commit(&shard_id, vec![create_put(&format!("key-{index}"), generate_value(index, 300))]);
    });
    let (mut learner, _) = TestNode::with_shard(true);
    let (target, pages) = source.export_to(&learner, &shard_id);
    learner.import(&shard_id, &target, &[]).unwrap();
    for page in pages {
        learner.flush();
        assert!(!learner.ledger.import_page(&shard_id, page).unwrap());
        learner.flush();
        if learner.disk.contains_bytes(&value) {
            break;
        }
    }
    let other_id = learner.create_shard(1, true);
    learner
        .commit(&other_id, vec![create_put("live", generate_value(98, 20_000)), create_put("purged", "x")]);
    learner.commit(&other_id, vec![create_mutation("purged", Operation::Purge)]);
    learner.run_for_seconds(3);
    assert!(learner.ledger.get_statistics().compaction_count > 0 && learner.disk.contains_bytes(&value));
    learner.ledger.abort_import(&shard_id);
    learner.run_for_seconds(3);
    assert!(!learner.disk.contains_bytes(&value));
}
