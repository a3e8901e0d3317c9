//! Snapshots, exports, retention, and the disk space and quota that removal frees.

use std::fs;

use futures::{StreamExt, TryStreamExt};
use jesper_admin::DevLayout;
use jesper_client::{CHUNK_BYTES, Client, ExportReader};
use jesper_types::{Key, Membership};
use serde_json::json;

use crate::data::generate_bytes;
use crate::harness::{TestPool, wait_until};
use crate::privacy::count_nodes_storing;
use crate::sync::read_tree;

#[test]
fn reads_at_a_snapshot_ignore_later_writes() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/changed", "old");
    pool.put_value("raw/deleted", "old");
    let created = pool.run_line(0, "snapshot create paper --namespace raw --json").parse_json();
    pool.put_value("raw/changed", "newer");
    pool.put_value("raw/added", "newer");
    pool.run_line(0, "rm lab-00:raw/deleted").assert_success();

    assert_eq!(pool.run_line(1, "snapshot list lab-00 --json").parse_json_lines(), [created]);
    assert_eq!(pool.run_line(1, "get lab-00:raw/changed --snapshot paper").into_text(), "old");
    pool.run_line(1, "get lab-00:raw/added --snapshot paper").assert_failure(3, "absent");
    pool.run_line(0, "get lab-00:notes/a --snapshot paper").assert_failure(2, "covers only");
    assert_eq!(pool.list_field("ls lab-00:raw --snapshot paper --start d", "key"), json!(["deleted"]));
    pool.run_line(1, "sync lab-00:raw copy --snapshot paper").assert_success();
    assert_eq!(Vec::from_iter(read_tree(&pool.get_path("copy")).into_values()), [b"old", b"old"]);
    pool.run_line(0, "snapshot delete paper").assert_success();
    pool.run_line(0, "ls lab-00:raw --snapshot paper").assert_failure(3, "does not exist");
    pool.run_line(0, "snapshot create paper").assert_failure(5, "never reused");
}

#[test]
fn an_export_verifies_offline_and_no_modification_changes_its_contents() {
    let pool = TestPool::start_with_namespaces();
    let large = generate_bytes(1, CHUNK_BYTES + 1);
    pool.put_value("notes/large", &large);
    pool.put_value("raw/small", "small");
    pool.put_value("raw/withdrawn", "withdrawn");
    let root =
        pool.run_line(0, "snapshot create paper --json").parse_json()["root"].as_str().unwrap().to_owned();
    pool.run_line(0, "snapshot create small --namespace raw").assert_success();
    pool.run_line(0, "rm --purge lab-00:raw/withdrawn").assert_success();
    pool.run_line(0, "snapshot export paper -o readable --include-keys").assert_success();
    pool.run_line(0, "snapshot export paper -o encrypted").assert_success();
    pool.run_line(0, "snapshot export small -o small").assert_success();
    pool.run_line(1, "snapshot export paper --owner lab-00 -o denied --include-keys").assert_exit_code(8);
    pool.kill_all().unwrap();

    let verify = |arguments: &str| {
        pool.run_line(1, &format!("snapshot verify --pool pool/pool.toml --json {arguments}"))
    };
    let summary = verify(&format!("readable --root {root}")).parse_json();
    verify("readable --extract all").assert_failure(3, "1 of 3 objects were not extracted");
    assert_eq!([&summary["record_count"], &summary["purged_count"], &summary["encrypted_count"]], [3, 1, 0]);
    assert!(
        read_tree(&pool.get_path("all"))
            == [("notes/large".into(), large), ("raw/small".into(), b"small".to_vec())].into()
    );
    verify("encrypted --extract shared").assert_failure(8, "2 of 3 objects were not extracted");
    assert_eq!(verify("encrypted").parse_json()["encrypted_count"], 1);
    assert_eq!(read_tree(&pool.get_path("shared")).len(), 1);
    verify(&format!("small --root {root}")).assert_failure(6, "expected");
    let mut damaged = fs::read(pool.get_path("encrypted")).unwrap();
    damaged[CHUNK_BYTES / 2] ^= 1;
    fs::write(pool.get_path("damaged"), damaged).unwrap();
    verify("damaged").assert_failure(6, "a chunk does not match");

    let membership = Membership::load(&pool.get_pool_path()).unwrap();
    let read_contents = |export: &[u8]| {
        let (mut reader, mut contents) = (ExportReader::open(export, membership.clone()).ok()?, Vec::new());
        while let Some(object) = reader.read_object().ok()? {
            contents.extend(object.info.header.compute_hash());
            reader.copy_value(&mut contents).ok()?;
        }
        Some((reader.info().clone(), contents))
    };
    let export = fs::read(pool.get_path("small")).unwrap();
    let expected = read_contents(&export).unwrap();
    assert_eq!(read_contents(&[&export[..], &[0]].concat()), None);
    for index in (0..export.len()).step_by(5) {
        let mut damaged = export.clone();
        damaged[index] ^= 1;
        assert!(read_contents(&damaged).is_none_or(|contents| contents == expected), "byte {index}");
        assert_eq!(read_contents(&export[..index]), None, "length {index}");
    }
}

#[tokio::test]
async fn directory_markers_are_extracted_as_directories() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    for (name, value) in [("empty/", ""), ("table/", ""), ("table/a", "1")] {
        client.put(&Key::new("raw", name).unwrap(), value).await.unwrap();
    }
    pool.run_line(0, "snapshot create paper").assert_success();
    pool.run_line(0, "snapshot export paper -o export").assert_success();
    pool.run_line(1, "snapshot verify export --pool pool/pool.toml --extract copy").assert_success();
    assert!(pool.get_path("copy/raw/empty").is_dir());
    assert_eq!(read_tree(&pool.get_path("copy")), [("raw/table/a".into(), b"1".to_vec())].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_under_load_is_one_state_of_the_shard() {
    const KEY_COUNT: usize = 2500;
    let pool = TestPool::start_with_namespaces();
    let client = &Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let build_key = |index: usize| Key::new("raw", format!("{index:04}")).unwrap();
    let puts = futures::stream::iter(0..KEY_COUNT)
        .map(async |index| client.put(&build_key(index), "").await.map(drop));
    puts.buffer_unordered(200).try_collect::<()>().await.unwrap();
    // The first key is never behind the last, although they lie in different pages.
    let write_forever = async {
        for index in [0, KEY_COUNT - 1].into_iter().cycle() {
            client.put(&build_key(index), "").await.unwrap();
        }
    };
    let check_snapshots = async {
        for name in ["a", "b", "c", "d"] {
            client.create_snapshot(name, Some("raw")).await.unwrap();
            let snapshot = client.open_snapshot(client.lab(), name).await.unwrap();
            let entries = snapshot.list(Key::get_namespace_range("raw"));
            let versions: Vec<_> = entries.map_ok(|info| info.header.version).try_collect().await.unwrap();
            assert_eq!(versions.len(), KEY_COUNT);
            let (first, last) = (versions[0], versions[KEY_COUNT - 1]);
            assert!(first == last || first == last + 1, "versions {first} and {last} never coexisted");
        }
    };
    tokio::select! { () = write_forever => {}, () = check_snapshots => {} }
}

#[test]
fn retention_spares_current_and_pinned_versions() {
    let pool = TestPool::start_with_namespaces();
    let large = generate_bytes(1, CHUNK_BYTES);
    pool.put_value("raw/a", generate_bytes(2, CHUNK_BYTES));
    pool.put_value("raw/a", &large);
    pool.run_line(0, "snapshot create paper").assert_success();
    for path in ["raw/a", "raw/a", "notes/a", "notes/a"] {
        pool.put_value(path, "small");
    }
    pool.run_line(0, "namespace retention raw 1h").assert_success();
    assert_eq!(pool.list_field("gc", "expired_count"), json!([0]));
    pool.run_line(0, "sync lab-00:raw copy").assert_success();

    pool.run_line(0, "namespace retention raw 0s").assert_success();
    let list_states = |path: &str| pool.list_field(&format!("history lab-00:{path}"), "state");
    wait_until("a node applies retention", || {
        list_states("raw/a") == json!(["purged", "live", "purged", "live"])
    });
    assert!(pool.run_line(1, "get lab-00:raw/a --snapshot paper").assert_success().stdout == large);
    assert_eq!(pool.run_line(1, "get lab-00:raw/a").into_text(), "small");
    assert_eq!(pool.list_field("sync lab-00:raw copy", "unchanged_count"), json!([1]));
    assert_eq!(pool.list_field("sync lab-00:raw second-copy", "copied_bytes"), json!([5]));

    pool.run_line(0, "snapshot delete paper").assert_success();
    pool.run_line(0, "gc").assert_success();
    assert_eq!(list_states("raw/a"), json!(["purged", "purged", "purged", "live"]));
    assert_eq!(list_states("notes/a"), json!(["live", "live"]));
    assert_eq!(pool.list_field("ls lab-00:_chunks", "key"), json!([]));
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/a", "--if-version", "4"], b"").assert_success();
}

#[test]
fn a_purge_frees_quota_and_disk() {
    let mut layout = DevLayout::new(6, 1);
    layout.settings.tier_table.tiers[0].quota_bytes = 12 << 20;
    let pool = TestPool::start_with(&layout);
    pool.run_line(0, "namespace create raw --shared").assert_success();
    let value = generate_bytes(1, 10 * CHUNK_BYTES);
    pool.put_value("raw/large", &value);
    assert!(count_nodes_storing(&pool, &value[..64]) >= 3);
    fs::write(pool.get_path("file"), generate_bytes(2, CHUNK_BYTES / 2)).unwrap();
    let put_file = || pool.run_line(0, "put file lab-00:raw/file").exit_code;
    wait_until("the quota refuses a put", || put_file() == Some(8));
    pool.run_line(0, "rm -r --purge lab-00:raw").assert_success();
    wait_until("the quota admits a put", || put_file() == Some(0));
    wait_until("no disk holds the purged value", || count_nodes_storing(&pool, &value[..64]) == 0);
}

#[tokio::test]
async fn snapshots_and_chunks_span_shards() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let split_before = async |namespace, name| {
        let key = Key::new(namespace, name).unwrap();
        let shard = client.records().locate(client.lab(), key.as_bytes()).await.unwrap().shard;
        client.records().split_shard(&shard, Some(key.as_bytes())).await.unwrap();
    };
    let large = generate_bytes(1, 8 * CHUNK_BYTES);
    pool.put_value("raw/a", "a");
    split_before("raw", "m").await;
    split_before("_chunks", "8").await;
    pool.put_value("raw/z", &large);
    pool.run_line(0, "snapshot create paper").assert_success();
    split_before("raw", "b").await;
    pool.run_line(0, "rm -r lab-00:raw").assert_success();
    pool.run_line(1, "snapshot export paper --owner lab-00 -o export").assert_success();
    pool.run_line(1, "verify export --pool pool/pool.toml").assert_success();
    pool.run_line(1, "snapshot verify export --pool pool/pool.toml --extract copy").assert_success();
    assert!(Vec::from_iter(read_tree(&pool.get_path("copy")).into_values()) == [b"a".to_vec(), large]);
}
