//! Long version chains on real node processes.

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, Consistency, PageProof, ProofClaim, ProofVerifier, Violation};
use jesper_types::wire::{Content, ReadRequest, Request};
use jesper_types::{HistoryRange, Key, LinkId, Operation, Query, VersionRange};

use crate::harness::TestPool;

const VERSION_COUNT: usize = 50_000;
const READS_PER_REPLICA: usize = 800;

#[tokio::test(flavor = "multi_thread")]
async fn walks_of_a_long_version_chain_block_no_other_lab() {
    let pool = TestPool::start();
    let connect_lab =
        async |lab| Client::connect(pool.get_client_config_path(lab)).await.unwrap().records().new_session();
    let (owner, other, key) = (connect_lab(0).await, connect_lab(1).await, Key::new("raw", "key").unwrap());
    let first = owner.put(key.clone(), "first").await.unwrap();
    let puts = stream::iter(1..VERSION_COUNT).map(|_| owner.put(key.clone(), "")).buffer_unordered(256);
    puts.try_for_each(async |_| Ok(())).await.unwrap();

    let shard = owner.locate(owner.lab(), key.as_bytes()).await.unwrap().shard;
    let unknown_start = Request::Read(ReadRequest {
        shard: shard.id,
        query: Query::point(key.as_bytes()),
        content: Content::History {
            start: Some(LinkId { hash: [0; 32], chain_bytes: 0 }),
            range: HistoryRange::from_min_version(1),
            with_value: false,
        },
        min_counter: Default::default(),
        waits_for_pending: false,
        watermark_sequence: None,
        known_head: None,
    });
    let mut reads = tokio::task::JoinSet::new();
    for replica in shard.descriptor.replicas.repeat(READS_PER_REPLICA) {
        let (client, request) = (owner.clone(), unknown_start.clone());
        reads.spawn(async move { client.call_node(replica.node, request).await });
    }
    while !reads.is_empty() {
        other.put(key.clone(), "value").await.unwrap();
        while reads.try_join_next().is_some() {}
    }

    let value = owner.get_value_of(owner.lab(), &first.header).await.unwrap();
    assert_eq!(value.unwrap().into_inner(), "first");
    let expiry = Operation::Expire { versions: vec![VersionRange { first: 1, last: 1 }], byte_count: 5 };
    owner.write(key.clone(), expiry, Default::default()).await.unwrap();
    let history = owner.get_history(owner.lab(), &key, 1, Consistency::Fresh).await.unwrap();
    assert_eq!(history.records.len(), VERSION_COUNT + 1);
    assert!(history.records[0].header.is_removed(1));

    let range = HistoryRange::from_version(5);
    let page = owner.get_versions(owner.lab(), &key, range, Default::default()).await.unwrap();
    assert!(page.records.len() < 400);
    assert_eq!(page.find_version(5).unwrap().header, history.find_version(5).unwrap().header);
    let ProofClaim::Version(proof) = owner.export_record(&page) else { panic!("the page skips no link") };
    let verifier = ProofVerifier::new((*owner.get_membership()).clone());
    assert_eq!(verifier.verify_version(*proof.clone()).unwrap().max_version, 5);
    assert_eq!(verifier.verify_record(*proof.clone()).err(), Some(Violation::BrokenHistory));
    let passed_version = PageProof { min_version: Some(30_000), ..*proof.clone() };
    assert_eq!(verifier.verify_version(passed_version).err(), Some(Violation::BrokenHistory));
    let mut unnamed_link = *proof;
    unnamed_link.records[1].header = history.records[20_000].header.clone();
    assert_eq!(verifier.verify_version(unnamed_link).err(), Some(Violation::BrokenHistory));
}
