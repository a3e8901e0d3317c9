//! Purges of chunked values, and the commands that meet a partly removed value.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, WriteOptions};
use jesper_types::{CHUNKS_NAMESPACE, Key, Operation, SNAPSHOTS_NAMESPACE};
use serde_json::json;

use crate::harness::TestPool;

/// The client stores every value in chunks.
async fn start_client() -> (TestPool, Client) {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    (pool, client.with_inline_limit(0))
}

async fn list_chunk_keys(client: &Client) -> Vec<Key> {
    let headers =
        client.list_headers(client.lab(), Key::get_namespace_range(CHUNKS_NAMESPACE), u64::MAX, false);
    headers.map_ok(|header| header.key).try_collect().await.unwrap()
}

/// For the key of a chunked value, this leaves the state of a purge that is interrupted after its write.
async fn purge_record(client: &Client, key: &Key) {
    client.records().write(key.clone(), Operation::Purge, WriteOptions::default()).await.unwrap();
}

#[tokio::test]
async fn a_purge_of_a_chunked_value_is_one_write() {
    let (pool, client) = start_client().await;
    let key = Key::new("raw", "a").unwrap();
    client.put(&key, "value").await.unwrap();
    assert_eq!(client.purge(&key).await.unwrap().header.version, 2);
    assert_eq!(pool.list_field("history lab-00:raw/a", "state"), json!(["purged", "purged"]));
    assert_eq!(list_chunk_keys(&client).await, []);
}

#[tokio::test]
async fn a_repeated_command_finishes_an_interrupted_purge() {
    let (pool, client) = start_client().await;
    let key = Key::new("raw", "run/a").unwrap();
    for command_line in ["rm --purge lab-00:raw/run/a", "rm -r --purge lab-00:raw/run"] {
        client.put(&key, "value").await.unwrap();
        purge_record(&client, &key).await;
        pool.run_line(0, command_line).assert_success();
        assert_eq!(list_chunk_keys(&client).await, []);
    }
    pool.run_line(0, "rm -r --purge lab-00:raw/run").assert_exit_code(3);

    let version = client.put(&key, "old").await.unwrap().header.version;
    purge_record(&client, &key).await;
    client.put(&key, "new").await.unwrap();
    pool.run_line(0, &format!("rm --purge --if-version {version} lab-00:raw/run/a")).assert_exit_code(5);
    assert_eq!(list_chunk_keys(&client).await.len(), 1);
    assert_eq!(pool.run_line(0, "get lab-00:raw/run/a").into_text(), "new");
}

#[tokio::test]
async fn a_dry_run_lists_an_interrupted_purge_and_gc_finishes_it() {
    let (pool, client) = start_client().await;
    let [replaced, purged] =
        [("raw", "a"), ("notes", "b")].map(|(namespace, name)| Key::new(namespace, name).unwrap());
    for key in [&replaced, &purged] {
        client.put(key, "old").await.unwrap();
        purge_record(&client, key).await;
    }
    client.put(&replaced, "new").await.unwrap();
    client.create_snapshot("first", None).await.unwrap();
    purge_record(&client, &Key::new(SNAPSHOTS_NAMESPACE, "first").unwrap()).await;
    let dry_run = "rm -r --purge --dry-run lab-00:notes";
    assert_eq!(pool.list_field(dry_run, "key"), json!(["b"]));
    client.delete_namespace("notes").await.unwrap();
    assert_eq!(list_chunk_keys(&client).await.len(), 4);

    pool.run_line(0, "gc").assert_success();
    assert_eq!(list_chunk_keys(&client).await.len(), 1);
    assert_eq!(pool.run_line(0, "get lab-00:raw/a").into_text(), "new");
    pool.run_line(0, dry_run).assert_exit_code(3);
}

#[tokio::test]
async fn a_sync_of_a_snapshot_reports_the_purge_of_a_replaced_version() {
    let (pool, client) = start_client().await;
    let key = Key::new("raw", "a").unwrap();
    client.put(&key, "old").await.unwrap();
    client.create_snapshot("first", None).await.unwrap();
    client.purge(&key).await.unwrap();
    client.put(&key, "new").await.unwrap();
    pool.run_line(0, "sync lab-00:raw copy --snapshot first").assert_failure(3, "is purged");
}

#[tokio::test]
async fn a_repeated_snapshot_deletion_removes_the_remaining_chunks() {
    let (pool, client) = start_client().await;
    client.create_snapshot("first", None).await.unwrap();
    purge_record(&client, &Key::new(SNAPSHOTS_NAMESPACE, "first").unwrap()).await;
    pool.run_line(0, "snapshot delete first").assert_success();
    assert_eq!(list_chunk_keys(&client).await, []);
    pool.run_line(0, "snapshot delete first").assert_exit_code(3);
}

#[tokio::test]
async fn a_recursive_restore_continues_after_a_value_without_chunks() {
    let (pool, client) = start_client().await;
    client.put(&Key::new("raw", "run/a").unwrap(), "value").await.unwrap();
    purge_record(&client, &list_chunk_keys(&client).await[0]).await;
    pool.put_value("raw/run/b", "value");
    pool.run_line(0, "rm -r lab-00:raw/run").assert_success();
    pool.run_line(0, "restore -r lab-00:raw/run").assert_failure(3, "1 of 2 keys cannot be restored");
    assert_eq!(pool.list_field("ls lab-00:raw/run/", "key"), json!(["run/b"]));
}

#[tokio::test]
async fn a_snapshot_with_a_lost_chunk_stops_retention_only_for_the_keys_in_that_chunk() {
    let (pool, client) = start_client().await;
    let client = client.with_inline_limit(usize::MAX);
    // The headers of these keys fill several chunks of the snapshot.
    let keys = (0..2500).map(|index| Key::new("notes", format!("m{index:0900}")).unwrap());
    let client = &client;
    let puts = stream::iter(keys).map(|key| async move { client.put(&key, "").await.map(drop) });
    puts.buffer_unordered(256).try_collect::<()>().await.unwrap();
    let names = ["notes/a", "notes/z", "raw/a"];
    for value in ["expired", "pinned"] {
        names.iter().for_each(|name| drop(pool.put_value(name, value)));
    }
    client.create_snapshot("first", Some("notes")).await.unwrap();
    names.iter().for_each(|name| drop(pool.put_value(name, "current")));
    let chunk_keys = list_chunk_keys(client).await;
    purge_record(client, chunk_keys.iter().find(|key| key.name().ends_with(b"/00000000")).unwrap()).await;

    for namespace in ["notes", "raw"] {
        pool.run_line(0, &format!("namespace retention {namespace} 0s")).assert_success();
    }
    pool.run_line(0, "gc").assert_failure(6, "snapshot \"first\" has lost data");
    let states = names.map(|name| pool.list_field(&format!("history lab-00:{name}"), "state"));
    let expected = [["live", "live", "live"], ["purged", "live", "live"], ["purged", "purged", "live"]];
    assert_eq!(json!(states), json!(expected));
}

#[tokio::test]
async fn a_snapshot_deleted_during_a_retention_pass_is_no_error() {
    let (pool, owner) = start_client().await;
    let collector = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    for value in ["old", "new"] {
        pool.put_value("raw/a", value);
    }
    // The stored settings have no period, so the old version stays a candidate of each pass.
    let mut namespace = owner.get_namespace(owner.lab(), "raw").await.unwrap();
    namespace.retention = Some(Duration::ZERO);
    for max_poll_count in 1.. {
        let name = format!("snapshot-{max_poll_count}");
        owner.create_snapshot(&name, Some("raw")).await.unwrap();
        let (mut pass, mut poll_count) = (Box::pin(collector.apply_retention(&namespace)), 0);
        let early_result = poll_fn(|context| {
            poll_count += 1;
            match pass.as_mut().poll(context) {
                Poll::Pending if poll_count == max_poll_count => Poll::Ready(None),
                poll => poll.map(Some),
            }
        })
        .await;
        if let Some(result) = early_result {
            result.unwrap();
            break;
        }
        owner.delete_snapshot(&name).await.unwrap();
        pass.await.unwrap();
    }
}
