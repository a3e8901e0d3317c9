//! The change feed.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use jesper_client::{ChangeBatch, Client, ObjectResult, WatchStart, WriteOptions};
use jesper_types::{Key, KeyRange, Operation, VersionRange};

use crate::harness::{Output, TestPool};

const WATCH_ONCE: [&str; 6] = ["watch", "lab-00:raw/run/", "--cursor", "cursor", "--once", "--json"];

/// Returns `KEY VERSION STATE` for each row.
fn list_changes(output: Output) -> Vec<String> {
    let rows = output.parse_json_lines();
    rows.iter()
        .map(|row| format!("{} {} {}", row["key"], row["version"], row["state"]).replace('"', ""))
        .collect()
}

fn put_key(pool: &TestPool, name: &str) {
    pool.run_with_stdin(0, &["put", "-", &format!("lab-00:raw/{name}")], b"value").assert_success();
}

async fn split_before(client: &Client, name: &str) {
    let key = Key::new("raw", name).unwrap();
    let location = client.records().locate(client.lab(), key.as_bytes()).await.unwrap();
    client.records().split_shard(&location.shard, Some(key.as_bytes())).await.unwrap();
}

#[tokio::test]
async fn a_cursor_reports_each_change_once_across_a_split_and_a_restart() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    for name in ["run/a", "run/a", "run/m", "run/z", "other"] {
        put_key(&pool, name);
    }
    assert_eq!(list_changes(pool.run(1, &WATCH_ONCE)), ["run/a 2 live", "run/m 1 live", "run/z 1 live"]);
    assert!(list_changes(pool.run(1, &WATCH_ONCE)).is_empty());

    put_key(&pool, "run/z");
    // An expiry changes no key, and must not hide the put before it.
    for name in ["run/a", "run/z"] {
        let expiry = Operation::Expire { versions: vec![VersionRange { first: 1, last: 1 }], byte_count: 5 };
        client
            .records()
            .write(Key::new("raw", name).unwrap(), expiry, WriteOptions::default())
            .await
            .unwrap();
    }
    split_before(&client, "run/n").await;
    pool.kill_all().unwrap();
    pool.start_all().unwrap();
    pool.run(0, &["rm", "lab-00:raw/run/m"]).assert_success();
    put_key(&pool, "other");
    assert_eq!(list_changes(pool.run(2, &WATCH_ONCE)), ["run/m 2 deleted", "run/z 2 live"]);
    assert!(list_changes(pool.run(3, &WATCH_ONCE)).is_empty());

    pool.run(1, &["watch", "lab-00:raw/", "--cursor", "cursor"])
        .assert_failure(2, "another pool, owner or prefix");
    std::fs::write(pool.get_path("cursor"), "notes").unwrap();
    pool.run(1, &WATCH_ONCE).assert_failure(2, "not a watch cursor");
}

#[tokio::test]
async fn a_running_feed_reports_several_pages_of_changes_across_a_split() {
    let pool = TestPool::start_with_namespaces();
    let writer = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let reader = Client::connect(pool.get_client_config_path(1)).await.unwrap();
    put_key(&pool, "existing");
    let mut feed = reader.watch(writer.lab(), KeyRange::prefix("raw\0"), WatchStart::Now);
    let first = feed.try_next().await.unwrap().unwrap();
    assert!(first.is_caught_up && first.changes.is_empty());

    for (version, key_count) in [(1, 1200), (2, 700)] {
        let keys = (0..key_count).map(|index| Key::new("raw", format!("{index:04}")).unwrap());
        let mut expected = BTreeSet::from_iter(keys);
        let puts = stream::iter(&expected).map(|key| writer.put(key, "value")).buffer_unordered(100);
        puts.try_collect::<Vec<_>>().await.unwrap();
        while !expected.is_empty() {
            let batch = tokio::time::timeout(Duration::from_secs(60), feed.try_next()).await.unwrap();
            for change in batch.unwrap().unwrap().changes {
                assert!(expected.remove(change.info.key()) && change.info.header.version == version);
            }
        }
        if version == 1 {
            split_before(&writer, "0600").await;
        }
    }
}

/// Starts a feed over three pages of keys, and returns it after its first page. It cannot have read the third.
async fn start_paged_feed(client: &Client) -> BoxStream<'static, ObjectResult<ChangeBatch>> {
    let keys = Vec::from_iter((0..2500).map(|index| Key::new("raw", format!("{index:04}")).unwrap()));
    let puts = stream::iter(&keys).map(|key| client.put(key, "value")).buffer_unordered(100);
    puts.try_collect::<Vec<_>>().await.unwrap();
    let mut feed = client.watch(client.lab(), KeyRange::prefix("raw\0"), WatchStart::Beginning);
    assert!(!feed.try_next().await.unwrap().unwrap().is_caught_up);
    feed
}

async fn wait_for_second_version(feed: &mut BoxStream<'static, ObjectResult<ChangeBatch>>) {
    let has_second_version = |batch: ChangeBatch| {
        std::future::ready(batch.changes.iter().any(|change| change.info.header.version == 2))
    };
    // Without a notice from the replicas, the next read would follow after 30 s.
    let wait = tokio::time::timeout(Duration::from_secs(25), feed.try_any(has_second_version));
    assert!(wait.await.unwrap().unwrap());
}

#[tokio::test]
async fn a_feed_follows_both_children_of_a_split_between_two_pages() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let mut feed = start_paged_feed(&client).await;
    split_before(&client, "0500").await;
    while !feed.try_next().await.unwrap().unwrap().is_caught_up {}
    for name in ["0000", "0500", "2499"] {
        put_key(&pool, name);
        wait_for_second_version(&mut feed).await;
    }
}

#[tokio::test]
async fn a_feed_wakes_for_a_change_to_an_earlier_page_of_its_pass() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let mut feed = start_paged_feed(&client).await;
    client.put(&Key::new("raw", "0000").unwrap(), "value").await.unwrap();
    while !feed.try_next().await.unwrap().unwrap().is_caught_up {}
    wait_for_second_version(&mut feed).await;
}

#[tokio::test]
async fn an_idle_feed_reads_nothing_and_wakes_with_a_replica_paused() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let [watched, other] = ["run/a", "other"].map(|name| Key::new("raw", name).unwrap());
    client.put(&other, "value").await.unwrap();
    let replicas = pool.locate_replicas("lab-00:raw/run/a");
    // The replicas' read counters would include the nodes' own background reads.
    let watcher = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let count_sent_bytes = || watcher.records().environment().endpoint().read_statistics().sent_bytes;
    let mut feed = watcher.watch(client.lab(), KeyRange::prefix("raw\0run/"), WatchStart::Beginning);
    feed.try_next().await.unwrap();
    let mut wait_for_batch =
        async |seconds| tokio::time::timeout(Duration::from_secs(seconds), feed.try_next()).await;
    // The watcher may still be connecting to some replicas.
    let (mut byte_count, mut attempt_count) = (0, 0);
    while std::mem::replace(&mut byte_count, count_sent_bytes()) != byte_count {
        attempt_count += 1;
        assert!(attempt_count <= 10, "the idle feed keeps sending requests");
        assert!(wait_for_batch(1).await.is_err());
    }
    assert!(byte_count > 0, "sent_bytes does not count the feed's requests");
    client.put(&other, "value").await.unwrap();
    assert!(wait_for_batch(2).await.is_err());
    assert_eq!(count_sent_bytes(), byte_count);

    replicas[0].pause().unwrap();
    client.put(&watched, "value").await.unwrap();
    // Without a notice from the replicas, the next read would follow after 30 s.
    assert_eq!(wait_for_batch(20).await.unwrap().unwrap().unwrap().changes[0].info.key(), &watched);
}

#[test]
fn a_pool_restored_from_backups_refuses_newer_cursors_and_watermarks_with_a_next_step() {
    let pool = TestPool::start_with_namespaces();
    let run_on_stopped_pool = |script: &str| {
        pool.run(0, &["dev", "down", "--dir", "pool"]).assert_success();
        let status =
            std::process::Command::new("sh").args(["-c", script]).current_dir(pool.get_path("")).status();
        assert!(status.unwrap().success());
        pool.start_all().unwrap();
    };
    put_key(&pool, "run/a");
    // With the node directories' records, no node can tell that its store is an older copy.
    run_on_stopped_pool("tar -cSf backup.tar pool/*/nodes/*/data pool/*/nodes/*/store-*");
    put_key(&pool, "run/lost");
    assert_eq!(list_changes(pool.run(1, &WATCH_ONCE)).len(), 2);
    run_on_stopped_pool("rm -r pool/*/nodes/*/data pool/lab-00/state && tar -xf backup.tar");

    let assert_next_step = || {
        let output = pool.run(1, &["get", "lab-00:raw/run/a"]);
        assert!(
            output.exit_code != Some(0) && output.stderr.contains("state_directory"),
            "{}",
            output.stderr
        );
    };
    pool.run(2, &["get", "lab-00:raw/run/a"]).assert_success();
    assert_next_step();
    // These writes reuse the sequence of the cursor.
    for name in ["run/b", "run/c", "run/d"] {
        put_key(&pool, name);
    }
    pool.run(3, &[&WATCH_ONCE[..], &["--timeout", "5s"]].concat()).assert_failure(4, "without the cursor");
    assert_next_step();
}

#[tokio::test]
async fn get_reports_an_amended_tombstone_as_watch_does() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    // Retention writes the first amendment, and the cancellation of an upload writes the second.
    let expiry = Operation::Expire { versions: vec![VersionRange { first: 1, last: 1 }], byte_count: 5 };
    let cancellation = Operation::Expire { versions: Vec::new(), byte_count: 0 };
    for (name, operations, expected) in [
        ("run/a", [Operation::Delete, expiry], "is deleted"),
        ("run/b", [Operation::Purge, cancellation], "is purged"),
    ] {
        put_key(&pool, name);
        let key = Key::new("raw", name).unwrap();
        for operation in operations {
            client.records().write(key.clone(), operation, WriteOptions::default()).await.unwrap();
        }
        pool.run(1, &["get", &format!("lab-00:raw/{name}")]).assert_failure(3, expected);
        let error = client.get(client.lab(), &key).await.err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
    assert_eq!(list_changes(pool.run(1, &WATCH_ONCE)), ["run/a 2 deleted", "run/b 2 purged"]);
}
