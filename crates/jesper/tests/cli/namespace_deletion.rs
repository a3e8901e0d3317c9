//! Deletions of a namespace that overlap writes and retention.

use std::time::Duration;

use futures::FutureExt;
use jesper_client::{Client, ObjectError, Visibility};
use jesper_types::Key;
use serde_json::json;

use crate::harness::{TestPool, wait_until};

#[tokio::test]
async fn a_write_that_overlaps_a_deletion_keeps_its_namespace() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    pool.run_line(0, "namespace retention raw 30d").assert_success();
    pool.run_line(0, "namespace delete raw").assert_success();
    // The record layer checks no namespace, like a put that was sent before the deletion.
    client.records().put(Key::new("raw", "a").unwrap(), "late").await.unwrap();
    assert_eq!(pool.list_field("namespace list", "name"), json!(["notes", "raw"]));
    assert_eq!(pool.list_field("namespace list", "retention")[1], "30days");
    pool.run_line(0, "namespace create raw --shared --retention 30d").assert_success();
    pool.run_line(0, "rm lab-00:raw/a").assert_success();
    assert_eq!(pool.list_field("namespace list", "name"), json!(["notes", "raw"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_client_notices_a_deletion() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    client.get_visibility("notes").await.unwrap();
    pool.run_line(0, "namespace delete notes").assert_success();
    tokio::task::block_in_place(|| {
        wait_until("the client notices the deletion", || {
            let result = tokio::runtime::Handle::current().block_on(client.get_visibility("notes"));
            matches!(result, Err(ObjectError::NamespaceNotFound(_)))
        })
    });
}

#[test]
fn retention_continues_after_a_user_without_purge_deletes_the_namespace() {
    let pool = TestPool::start_with_namespaces();
    pool.add_user("bob", "");
    pool.put_value("raw/a", "old");
    pool.run_line(0, "namespace retention raw 5s").assert_success();
    pool.run_line(0, "rm lab-00:raw/a").assert_success();
    pool.run_as_user("bob", "namespace delete raw").assert_success();
    wait_until("the value expires", || {
        pool.run_line(0, "history lab-00:raw/a --json").into_text().contains("purged")
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_after_a_recreation_ignores_an_earlier_existence_check() {
    let pool = TestPool::start_with_namespaces();
    let connect_client = || Client::connect(pool.get_client_config_path(0));
    let (client, other_client) = (connect_client().await.unwrap(), connect_client().await.unwrap());
    let names = Vec::from_iter((0..8).map(|index| format!("bucket-{index}")));
    for name in &names {
        client.create_namespace(name, Visibility::Shared).await.unwrap();
        other_client.delete_namespace(name).await.unwrap();
    }
    // The cached entries expire.
    tokio::time::sleep(Duration::from_secs(5)).await;
    // Each iteration suspends the earlier call at another step.
    for (poll_count, name) in (1..).zip(&names) {
        let mut earlier_call = Box::pin(futures::future::maybe_done(client.get_visibility(name)));
        for _ in 0..poll_count {
            earlier_call.as_mut().now_or_never();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        other_client.create_namespace(name, Visibility::Shared).await.unwrap();
        let (result, ()) = futures::future::join(client.get_visibility(name), earlier_call).await;
        assert!(result.is_ok(), "{result:?} after {poll_count} polls");
    }
}
