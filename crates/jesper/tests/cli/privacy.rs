//! Private namespaces, record keys and scoped users.

use std::fs;
use std::path::PathBuf;

use jesper_client::{CHUNK_BYTES, Client, GetOptions, ObjectError};
use jesper_types::{Key, KeyRange, wire::Request};

use crate::data::generate_bytes;
use crate::harness::{Output, TestPool};
use crate::sync::read_tree;

impl TestPool {
    /// Adds a user to lab-00 with the `user add` options in `flags`, and returns the path of its config.
    pub fn add_user(&self, name: &str, flags: &str) -> PathBuf {
        self.run_line(0, format!("user add {name} --lab-dir pool/lab-00 {flags}").trim()).assert_success();
        self.get_path(&format!("pool/lab-00/users/{name}/client.toml"))
    }

    pub fn run_as_user(&self, name: &str, command_line: &str) -> Output {
        self.run_line(0, &format!("--config pool/lab-00/users/{name}/client.toml {command_line}"))
    }
}

/// Returns the number of nodes whose data directory contains `pattern`.
pub fn count_nodes_storing(pool: &TestPool, pattern: &[u8]) -> usize {
    let has_pattern = |contents: &Vec<u8>| memchr::memmem::find(contents, pattern).is_some();
    pool.nodes().iter().filter(|node| read_tree(&node.data_directory).values().any(has_pattern)).count()
}

#[test]
fn private_values_metadata_and_checksums_are_on_no_disk() {
    let pool = TestPool::start_with_namespaces();
    let (small, large) = (generate_bytes(1, 64), generate_bytes(2, 2 * CHUNK_BYTES));
    fs::create_dir(pool.get_path("source")).unwrap();
    fs::write(pool.get_path("source/small"), &small).unwrap();
    fs::write(pool.get_path("source/large"), &large).unwrap();
    let checksum = blake3::hash(&small);
    let checksum_text = checksum.to_hex();
    let patterns =
        [&small, &large[CHUNK_BYTES..][..64], b"patient-name", checksum.as_bytes(), checksum_text.as_bytes()];
    // The shared namespace shows that the search can find each pattern.
    for (namespace, is_visible) in [("notes", false), ("raw", true)] {
        pool.run_line(0, &format!("sync source lab-00:{namespace}")).assert_success();
        pool.run_line(0, &format!("put source/large lab-00:{namespace}/x --metadata who=patient-name"))
            .assert_success();
        for (index, pattern) in patterns.iter().enumerate() {
            assert_eq!(count_nodes_storing(&pool, pattern) > 0, is_visible, "pattern {index} in {namespace}");
        }
    }
    for command in ["get lab-00:notes/small", "get lab-00:notes/large", "sync lab-00:notes copy"] {
        pool.run_line(1, command).assert_failure(8, "private namespace");
    }
    assert!(read_tree(&pool.get_path("copy")).is_empty());
}

#[tokio::test]
async fn a_record_key_decrypts_exactly_one_version() {
    let pool = TestPool::start_with_namespaces();
    let owner = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let worker = Client::connect(pool.get_client_config_path(1)).await.unwrap();
    let (key, value) = (Key::new("notes", "input").unwrap(), generate_bytes(1, CHUNK_BYTES + 1));
    owner.put(&key, value.clone()).await.unwrap();
    let record_key = owner.get_info(owner.lab(), &key).await.unwrap().get_record_key();
    owner.put(&key, "second").await.unwrap();
    let get_version = |version| {
        worker.get_with(
            owner.lab(),
            &key,
            GetOptions { version: Some(version), record_key: record_key.clone(), allow_stale: false },
        )
    };
    assert!(get_version(1).await.unwrap().read_all().await.unwrap() == value);
    assert!(matches!(get_version(2).await, Err(ObjectError::NoDataKey(_))));
}

#[test]
fn a_refused_purge_leaves_a_large_value_readable() {
    let pool = TestPool::start_with_namespaces();
    let value = generate_bytes(1, CHUNK_BYTES);
    pool.put_value("notes/large", &value);
    pool.run_line(0, "user add alice --namespace notes --lab-dir pool/lab-00").assert_success();
    let run_as_alice =
        |command: &str| pool.run_line(0, &format!("--config pool/lab-00/users/alice/client.toml {command}"));
    run_as_alice("rm --purge lab-00:notes/large").assert_failure(8, "purge permission");
    assert!(run_as_alice("get lab-00:notes/large").assert_success().stdout == value);
}

#[test]
fn retention_and_snapshot_deletion_need_the_purge_permission() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "cited");
    pool.add_user("bob", "");
    pool.run_as_user("bob", "snapshot create paper --namespace raw").assert_success();
    pool.run_line(0, "namespace retention notes 30d").assert_success();
    for command in ["snapshot delete paper", "namespace retention raw 1s", "namespace retention notes 1s"] {
        pool.run_as_user("bob", command).assert_failure(8, "purge permission");
    }
    pool.run_as_user("bob", "rm lab-00:raw/a").assert_success();
    assert_eq!(pool.run_line(1, "get lab-00:raw/a --snapshot paper").into_text(), "cited");
    pool.run_as_user("bob", "namespace delete notes").assert_success();

    for period in ["6m", "1y6m"] {
        pool.run_line(0, &format!("namespace retention raw {period}")).assert_failure(2, "ambiguous");
    }
    assert_eq!(pool.list_field("namespace retention raw 6months", "retention")[0], "6months");
    pool.run_as_user("bob", "namespace retention raw forever").assert_success();
}

#[test]
fn a_scoped_user_reads_no_other_namespace_through_reserved_ones() {
    let pool = TestPool::start_with_namespaces();
    let value = generate_bytes(1, CHUNK_BYTES);
    for namespace in ["raw", "notes"] {
        pool.put_value(&format!("{namespace}/large"), &value);
        pool.run_line(0, &format!("snapshot create of-{namespace} --namespace {namespace}")).assert_success();
    }
    pool.run_line(0, "snapshot create of-all").assert_success();
    pool.add_user("alice", "--namespace notes --allow read");
    let chunk_keys = pool.list_field("ls lab-00:_chunks", "key");
    let mut chunk_keys = chunk_keys.as_array().unwrap().iter().map(|key| key.as_str().unwrap());
    let get_chunk = format!("get lab-00:_chunks/{}", chunk_keys.find(|key| key.contains("/raw/")).unwrap());
    for command in [
        &get_chunk,
        "ls lab-00:_chunks",
        "ls lab-00:_chunks --start 0/notes/",
        "ls lab-00:_uploads/to/raw/",
        "ls lab-00:_jobs",
        "ls lab-00:raw --snapshot of-raw",
        "ls lab-00:raw --snapshot of-all",
        "get lab-00:_snapshots/of-raw",
    ] {
        pool.run_as_user("alice", command).assert_failure(8, "outside the scope of user alice");
    }
    let output = pool.run_as_user("alice", "get lab-00:notes/large --snapshot of-notes");
    assert!(output.assert_success().stdout == value);
}

#[tokio::test]
async fn a_vote_reveals_no_key_outside_a_scope() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.add_user("alice", "--namespace notes --allow write")).await.unwrap();
    let shard = client.put(&Key::new("notes", "a").unwrap(), "").await.unwrap().shard.clone();
    let (node, shard) = (shard.descriptor.replicas[0].node, shard.id);
    let build_point = |namespace| KeyRange::point(Key::new(namespace, "a").unwrap().as_bytes());
    for (range, is_denied) in
        [(build_point("notes"), false), (build_point("raw"), true), (Key::get_namespace_range("notes"), true)]
    {
        for request in [
            Request::Freshness { shard, range: range.clone() },
            Request::SavedFreshness { shard, range: range.clone() },
            Request::PageFreshness { shard, range: range.clone(), limit: 1 },
        ] {
            let result = client.records().call_node(node, request).await;
            assert_eq!(
                matches!(result, Err(jesper_client::Error::PermissionDenied(_))),
                is_denied,
                "{range:?}: {result:?}"
            );
        }
    }
}
