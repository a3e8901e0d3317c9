//! One lab pads its messages and its own fork evidence.

use std::sync::Arc;

use jesper_net::{Endpoint, Identity, Lane, PeerId, Target};
use jesper_protocol::message::Report;
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::wire::{EVIDENCE_PAGE_BYTES, Request, Response};
use jesper_types::*;

use crate::harness::{TestPool, assert_error_contains, wait_until};

#[tokio::test]
async fn a_node_rejects_padded_reports_and_lists_of_unsigned_certificates() {
    let pool = TestPool::start(1).await;
    let (node, liar) = (pool.get_node(0), pool.load_node_config(1));
    let membership = liar.load_membership().unwrap();
    let target = Target {
        peer: PeerId { lab: node.id.lab.0, key: node.id.key.0 },
        address: membership.get_node_address(&node.id).unwrap(),
    };
    let endpoint =
        Endpoint::new_client(Identity::new(liar.secret_key.seed(), membership.pool_id().0, liar.lab.0));

    let shard = membership.get_lab(&liar.lab).unwrap().first_descriptor.compute_id();
    let report = Report { reachable_writers: Some(vec![node.id; 650_000]), ..Report::default() };
    let message = encode(&PeerMessage::Shard(shard, ShardMessage::Report(Arc::new(report))));
    assert_error_contains(decode::<PeerMessage>(&message), "more than 65536 bytes");

    let update = MembershipUpdate::Certificate(SponsorCertificate::new(Decision::Activate(0)).into());
    let request = Request::PublishMembership(vec![update; 20_000]);
    assert_error_contains(
        endpoint.send_request(target, Lane::Bulk, &request).await,
        "a list has 20000 items",
    );
    assert!(pool.connect_client(0).get_node_status(node.id).await.is_ok());
}

#[tokio::test]
async fn a_long_bound_of_a_range_is_refused_and_closes_no_connection() {
    let pool = TestPool::start(1).await;
    let (client, node) = (pool.connect_client(0), pool.get_node(0).id);
    let shard = client.get_membership().get_lab(&client.lab()).unwrap().first_descriptor.compute_id();
    let range = KeyRange::prefix([b"raw\0".as_slice(), &[b'x'; 500_000]].concat());
    for request in [
        Request::ReadBarrier { shard, range: range.clone(), nonce: BarrierNonce([0; 2]) },
        Request::Freshness { shard, range },
    ] {
        wait_until(async || {
            let error = client.call_node(node, request.clone()).await.unwrap_err();
            error.to_string().contains("a bound of the range exceeds 8192 bytes")
        })
        .await;
    }
}

#[tokio::test]
async fn another_lab_lists_padded_forks_in_pages() {
    const FORK_COUNT: u8 = 40;
    let pool = TestPool::start(1).await;
    let (liar, client) = (pool.load_node_config(1), pool.connect_client(0));
    let (membership, node) = (client.get_membership(), pool.get_node(0).id);
    for index in 0..FORK_COUNT {
        let range = KeyRange { start: vec![index], end: Some(vec![u8::MAX; 31_500]) };
        let descriptor =
            Descriptor { range, ..membership.get_lab(&liar.lab).unwrap().first_descriptor.clone() };
        let branches = [0, 1].map(|timestamp| {
            let head = Head {
                shard: descriptor.compute_id(),
                counter: Counter { term: Term { number: u64::MAX, nonce: 0 }, sequence: 1 },
                kind: HeadKind::Write,
                signer: membership.get_member(&liar.get_node_id()),
                timestamp,
                tree_root: [0; 32],
                batch_root: [0; 32],
                log_root: [0; 32],
            };
            Branch { descriptor: descriptor.clone(), head: liar.secret_key.sign(&membership.pool_id(), head) }
        });
        let request = Request::ReportEvidence(Evidence::new_fork(branches, Conflict::SameCounter));
        wait_until(async || client.call_node(node, request.clone()).await.is_ok()).await;
    }
    wait_until(async || {
        let response = client.call_node(node, Request::MissingEvidence(Vec::new())).await;
        let Ok(Response::Evidence(page)) = response else { return false };
        assert!((EVIDENCE_PAGE_BYTES..EVIDENCE_PAGE_BYTES + (65 << 10)).contains(&encode(&page).len()));
        true
    })
    .await;
    wait_until(async || {
        client.list_evidence().await.is_ok_and(|items| items.len() == usize::from(FORK_COUNT))
    })
    .await;
}
