//! Deletions of a namespace that overlap writes and retention.

use jesper_client::{Client, ObjectError};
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
