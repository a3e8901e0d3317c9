//! Forged records and receipts are rejected with a specific error, and nothing of them is stored.

use std::sync::Arc;
use std::time::Duration;

use jesper_client::{ReadOptions, RecordClient, SaveProof};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::wire::{Condition, Page, Request, Response, WriteRequest};
use jesper_types::*;
use tokio::sync::mpsc;

use crate::harness::{TestPool, assert_error_contains, create_key, wait_until};

/// For operations that can only end at their timeout.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns a pool in which every replica holds lab 0's key `a`, and a client of lab 0.
async fn start_pool_with_record() -> (TestPool, RecordClient) {
    let pool = TestPool::start(1).await;
    let client = pool.connect_client(0);
    put_on_all_replicas(&pool, &client, "first").await;
    (pool, client)
}

async fn put_on_all_replicas(pool: &TestPool, client: &RecordClient, value: &'static str) {
    let counter = client.put(create_key("a"), value).await.unwrap().header.counter.commit;
    // Another lab's tally can add a read barrier at any time, above all while replicas are starting.
    for index in 1..6 {
        wait_until(async || get_last_counter(client, pool.get_node(index).id).await >= Some(counter)).await;
    }
}

async fn get_last_counter(client: &RecordClient, node: NodeId) -> Option<Counter> {
    let shards = client.get_node_status(node).await.unwrap().shards;
    shards.iter().find(|shard| shard.owner == client.lab())?.last_counter
}

/// Returns the writer's next write, which reaches no replica, once node 1 holds the commit before it.
async fn withhold_next_commit(pool: &TestPool, client: &RecordClient) -> Arc<Commit> {
    let (sender, mut withheld_commits) = mpsc::unbounded_channel();
    let mut is_withholding = false;
    pool.intercept_messages(0, move |message| {
        if let PeerMessage::Shard(_, ShardMessage::Append { commit, .. }) = &message
            && commit.body.mutations().iter().any(|mutation| mutation.key == create_key("b"))
        {
            is_withholding = true;
            let _ = sender.send(commit.clone());
        }
        (!is_withholding).then_some(message)
    });
    let commit = tokio::select! {
        commit = withheld_commits.recv() => commit.unwrap(),
        result = client.put(create_key("b"), "second") => panic!("a withheld write ended with {result:?}"),
    };
    let get_sequence = async || get_last_counter(client, pool.get_node(1).id).await.unwrap().sequence;
    wait_until(async || get_sequence().await + 1 == commit.head.counter.sequence).await;
    commit
}

#[tokio::test]
async fn a_replica_rejects_a_wrong_root_and_keeps_that_head_as_one_side_of_a_fork() {
    let (pool, client) = start_pool_with_record().await;
    let (valid, replica) = (withhold_next_commit(&pool, &client).await, pool.get_node(1).id);
    let head = Head { tree_root: [9; 32], ..valid.head.payload.clone() };
    let head = pool.load_node_config(0).secret_key.sign(client.verifier().pool(), head);
    let first_counter = get_last_counter(&client, replica).await;
    let forged = Arc::new(Commit { head, body: valid.body.clone() });
    assert_error_contains(client.call_node(replica, Request::Deliver(forged)).await, "tree_root differs");
    assert_eq!(get_last_counter(&client, replica).await, first_counter);
    assert!(client.get_node_status(replica).await.unwrap().evidence.is_empty());
    assert_error_contains(client.call_node(replica, Request::Deliver(valid)).await, "forked");
    assert_eq!(client.get_node_status(replica).await.unwrap().evidence.len(), 1);
}

#[tokio::test]
async fn a_replica_rejects_a_wrong_signer_pool_or_value_and_a_replay() {
    let (pool, client) = start_pool_with_record().await;
    let valid = withhold_next_commit(&pool, &client).await;
    let (replica, pool_id) = (pool.get_node(1).id, *client.verifier().pool());
    let [owner_key, other_key] = [0, 2].map(|index| pool.load_node_config(index).secret_key);
    let head = || valid.head.payload.clone();
    let with_head = |head| Commit { head, body: valid.body.clone() };
    let other_signer = Member { node: pool.get_node(2).id, incarnation: 0 };
    let operation = Operation::Put { value: "forged".into(), metadata: Vec::new() };
    let altered_body = CommitBody::Write(vec![Mutation { operation, ..valid.body.mutations()[0].clone() }]);
    let first_counter = get_last_counter(&client, replica).await;
    for (commit, expected) in [
        (
            with_head(other_key.sign(&pool_id, Head { signer: other_signer, ..head() })),
            "does not own the shard",
        ),
        (with_head(other_key.sign(&pool_id, head())), "invalid for this signer and pool"),
        (with_head(owner_key.sign(&PoolId([9; 32]), head())), "invalid for this signer and pool"),
        (Commit { head: valid.head.clone(), body: altered_body }, "root differs"),
    ] {
        assert_error_contains(client.call_node(replica, Request::Deliver(Arc::new(commit))).await, expected);
        assert_eq!(get_last_counter(&client, replica).await, first_counter);
    }

    client.call_node(replica, Request::Deliver(valid.clone())).await.unwrap();
    assert_error_contains(
        client.call_node(replica, Request::Deliver(valid.clone())).await,
        "replayed old head",
    );
    // The status shows a commit only once it is durable.
    wait_until(async || get_last_counter(&client, replica).await != first_counter).await;
    assert_eq!(get_last_counter(&client, replica).await, Some(valid.head.counter));
}

#[tokio::test]
async fn a_client_rejects_a_certificate_with_a_missing_or_forged_receipt() {
    let (pool, client) = start_pool_with_record().await;
    for (is_missing, expected) in
        [(true, "has 3 receipts, but 4 are required"), (false, "invalid for this signer and pool")]
    {
        pool.rewrite_responses(0, move |response| {
            let Response::Saved(saved) = response else { return };
            let receipts = &mut Arc::make_mut(&mut saved.certificate).certified.receipts;
            if is_missing { receipts.truncate(3) } else { receipts[0].signature.bytes[0] ^= 1 }
        });
        let saved = client.put(create_key("b"), "second").await.unwrap();
        assert!(matches!(saved.proof, SaveProof::History(_)), "only a proved read may confirm this write");
        let (shard, request_id) = (saved.shard.id, client.create_request_id());
        let write = WriteRequest {
            searched_counter: None,
            shard,
            key: create_key("b"),
            operation: Operation::Delete,
            request_id,
            condition: Condition::Always,
        };
        let response = client.call_node(pool.get_node(0).id, Request::Write(write)).await;
        let Ok(Response::Saved(forged)) = response else { panic!("the writer answered {response:?}") };
        assert_error_contains(
            saved.shard.verify_saved(&forged, &client.get_membership(), client.verifier()),
            expected,
        );
    }
}

#[tokio::test]
async fn a_writer_does_not_count_forged_storage_receipts() {
    let (pool, client) = start_pool_with_record().await;
    for index in 1..4 {
        pool.intercept_messages(index, |mut message| {
            match &mut message {
                PeerMessage::Shard(_, ShardMessage::Receipt { receipt, .. }) => {
                    receipt.signature.bytes[0] ^= 1
                }
                PeerMessage::Shard(..) => return None,
                _ => {}
            }
            Some(message)
        });
    }
    let result = client.clone().with_timeout(FAILURE_TIMEOUT).put(create_key("b"), "second").await;
    assert_error_contains(result, "may still take effect");
    assert_eq!(client.get_node_status(pool.get_node(0).id).await.unwrap().counters.saved_updates, 1);
}

#[tokio::test]
async fn a_work_receipt_needs_both_valid_signatures() {
    let (pool, client) = start_pool_with_record().await;
    let pool_id = *client.verifier().pool();
    let [requester_key, worker_key] = [0, 1].map(|index| pool.load_node_config(index).secret_key);
    let task = TaskId { requester: client.lab(), job: JobId([1; 32]), index: 0 };
    let result = WorkResult { task, worker: pool.get_node(1).id, output_digest: [2; 32], output_size: 0 };
    let countersign = |signer: &SecretKey| {
        WorkReceipt::countersign(signer.sign(&pool_id, result), false, &requester_key, &pool_id)
    };
    let valid = countersign(&worker_key);
    let self_accepted =
        WorkReceipt { acceptance: worker_key.sign(&pool_id, valid.acceptance.payload), ..valid.clone() };
    for (value, expected) in [
        (encode(&valid.acceptance), "not a work receipt with two signatures"),
        (encode(&countersign(&requester_key)), "the worker's signature"),
        (encode(&self_accepted), "the requester's signature"),
    ] {
        assert_error_contains(client.put(task.get_receipt_key(), value).await, expected);
    }
    assert_eq!(client.put(task.get_receipt_key(), encode(&valid)).await.unwrap().header.version, 1);
}

#[tokio::test]
async fn lying_replicas_never_cause_a_wrong_answer() {
    let (pool, writer) = start_pool_with_record().await;
    let (reader, key) = (pool.connect_client(1), create_key("a"));
    let (sender, mut old_pages) = mpsc::unbounded_channel();
    for (index, sender) in (1..6).zip(std::iter::repeat(sender)) {
        pool.rewrite_responses(index, move |response| {
            if let Response::Page(page) = response
                && !page.records.is_empty()
            {
                let _ = sender.send(Page::clone(page));
            }
        });
    }
    let old_head = reader.get(writer.lab(), &key, ReadOptions::default()).await.unwrap().head.clone();
    let old_page = Page { head: Some(old_head), ..old_pages.recv().await.unwrap() };
    put_on_all_replicas(&pool, &writer, "second").await;

    let lies: [fn(&mut Page, &Page); 3] = [
        |page, old_page| *page = old_page.clone(),
        |page, _| page.records.clear(),
        |page, _| page.records.iter_mut().for_each(|record| record.value = Some("forged".into())),
    ];
    for (lie, liar_count) in lies.into_iter().flat_map(|lie| [(lie, 1), (lie, 5)]) {
        for (index, old_page) in (1..6).zip(std::iter::repeat(old_page.clone())) {
            pool.rewrite_responses(index, move |response| {
                if let Response::Page(page) = response
                    && index <= liar_count
                {
                    lie(page, &old_page);
                }
            });
        }
        if liar_count == 5 {
            let session = reader.new_session().with_timeout(FAILURE_TIMEOUT);
            session.get(writer.lab(), &key, ReadOptions::default()).await.unwrap_err();
            continue;
        }
        for _ in 0..20 {
            let page = pool.connect_client(1).get(writer.lab(), &key, ReadOptions::default()).await.unwrap();
            assert_eq!(page.get_live().unwrap().value, Some("second".into()));
        }
    }
}

#[tokio::test]
async fn resuming_a_running_shard_succeeds_and_starts_no_term() {
    let (pool, client) = start_pool_with_record().await;
    let shard = client.locate(client.lab(), create_key("a").as_bytes()).await.unwrap().shard;
    let get_term = async || get_last_counter(&client, pool.get_node(1).id).await.unwrap().term;
    let expected = get_term().await;
    client.resume_shard(&shard).await.unwrap();
    assert_eq!(get_term().await, expected);
}
