//! `namespace`, `put`, `get`, `stat`, `ls`, `history` and `rm`.

use std::fs;

use jesper_client::CHUNK_BYTES;
use serde_json::{Value, json};

use crate::harness::{Output, TestPool};

impl TestPool {
    /// Starts a pool in which lab-00 has the shared namespace `raw` and the private namespace `notes`.
    pub fn start_with_namespaces() -> Self {
        let pool = Self::start();
        pool.run_line(0, "namespace create raw --shared").assert_success();
        pool.run_line(0, "namespace create notes").assert_success();
        pool
    }

    /// Runs `command_line`, split at spaces.
    pub fn run_line(&self, lab_index: usize, command_line: &str) -> Output {
        self.run(lab_index, &Vec::from_iter(command_line.split(' ')))
    }

    #[track_caller]
    pub fn put_value(&self, path: &str, value: impl AsRef<[u8]>) -> Value {
        self.run_with_stdin(0, &["put", "-", &format!("lab-00:{path}"), "--json"], value.as_ref())
            .parse_json()
    }

    /// Returns `field` of each object that `command_line` prints in lab-00.
    #[track_caller]
    pub fn list_field(&self, command_line: &str, field: &str) -> Value {
        self.run_line(0, &format!("{command_line} --json"))
            .parse_json_lines()
            .iter()
            .map(|row| row[field].clone())
            .collect()
    }
}

/// Returns `length` incompressible bytes that depend on `seed`.
pub fn generate_bytes(seed: u8, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

#[test]
fn empty_deleted_purged_and_absent_are_distinct() {
    let pool = TestPool::start_with_namespaces();
    pool.run_line(1, "get lab-00:raw/a").assert_failure(3, "absent");
    pool.run_line(0, "rm lab-00:raw/a").assert_failure(3, "absent");
    let saved = pool.put_value("raw/a", "first");
    assert_eq!(saved["version"], 1);
    assert!(
        saved["receipts"].as_array().unwrap().iter().filter(|receipt| receipt["lab"] != "lab-00").count()
            >= 3
    );
    pool.put_value("raw/a", "");
    assert_eq!(pool.run_line(1, "get lab-00:raw/a").into_text(), "");
    pool.run_line(0, "rm lab-00:raw/a").assert_success();
    pool.run_line(1, "get lab-00:raw/a").assert_failure(3, "deleted");
    assert_eq!(pool.run_line(1, "get lab-00:raw/a --version 1").into_text(), "first");
    pool.run_line(1, "get lab-00:raw/a --version 9").assert_failure(3, "at version 9: raw/a is absent");
    assert_eq!(pool.list_field("history lab-00:raw/a", "state"), json!(["live", "live", "deleted"]));
    pool.run_line(0, "rm lab-00:raw/a --purge").assert_success();
    pool.run_line(1, "get lab-00:raw/a").assert_failure(3, "purged");
    pool.run_line(1, "get lab-00:raw/a --version 1").assert_failure(3, "purged");
    assert_eq!(
        pool.list_field("history lab-00:raw/a", "state"),
        json!(["purged", "purged", "deleted", "purged"])
    );
}

#[test]
fn conditions_and_bad_arguments_change_nothing() {
    let pool = TestPool::start_with_namespaces();
    fs::write(pool.get_path("file"), "kept").unwrap();
    pool.run_line(0, "put file lab-00:raw/a --if-version 0 --metadata unit=µg=l").assert_success();
    pool.run_line(0, "put file lab-00:raw/a --if-version 0").assert_failure(5, "current version is 1");
    pool.run_line(0, "put file lab-00:raw/a --if-absent").assert_exit_code(5);
    pool.run_line(0, "rm lab-00:raw/a --if-version 7").assert_exit_code(5);
    pool.run_line(0, "rm lab-00:raw/a --purge --if-version 7").assert_exit_code(5);
    pool.run_line(1, "put file lab-00:raw/a").assert_failure(8, "belongs to lab lab-01");
    pool.run_line(0, "rm -r lab-00:_namespaces").assert_failure(8, "reserved");
    pool.run_line(0, "put file lab-00:typo/a").assert_failure(3, "jesper namespace create typo");
    pool.run_line(0, "put file lab-00:raw").assert_failure(2, "empty");
    pool.run_line(0, &format!("put file lab-00:raw/{}", "k".repeat(1025))).assert_failure(2, "limit is 1024");
    pool.run_line(0, &format!("put file lab-00:raw/a --metadata a={}", "v".repeat(5000)))
        .assert_failure(2, "limit");
    pool.run_line(0, "put . lab-00:raw/a").assert_failure(1, "is a directory");
    pool.run_line(0, "namespace create notes --shared").assert_failure(5, "private");
    pool.run_line(0, "namespace delete raw").assert_failure(1, "not empty");
    pool.run_line(0, "get lab-00:raw/absent -o file").assert_exit_code(3);
    assert_eq!(fs::read(pool.get_path("file")).unwrap(), b"kept");
    let info = pool.run_line(1, "stat lab-00:raw/a --json").parse_json();
    assert_eq!((&info["version"], &info["metadata"]), (&json!(1), &json!({ "unit": "µg=l" })));
    pool.run_line(0, "namespace delete notes").assert_success();
    pool.run_line(0, "namespace create notes --shared").assert_failure(5, "private");
    assert_eq!(pool.list_field("namespace list", "name"), json!(["raw"]));
}

#[test]
fn listings_and_recursive_removal_select_the_right_keys() {
    let pool = TestPool::start_with_namespaces();
    for key in ["run1/a", "run1/ü\n", "run10/a", "s"] {
        pool.put_value(&format!("raw/{key}"), key);
    }
    assert_eq!(pool.list_field("ls lab-00:raw/run1", "key"), json!(["run1/a", "run1/ü\n", "run10/a"]));
    assert_eq!(
        pool.list_field("ls lab-00:raw --start run1/b --end s", "key"),
        json!(["run1/ü\n", "run10/a"])
    );
    assert_eq!(pool.list_field("ls lab-00:raw/ --limit 1", "size"), json!([6]));
    assert_eq!(pool.list_field("ls lab-00:raw/ --start s --end a", "key"), json!([]));
    assert_eq!(pool.list_field("rm -r --dry-run lab-00:raw/run1", "key"), json!(["run1/a", "run1/ü\n"]));
    assert_eq!(pool.run_line(1, "ls lab-00:raw").into_text().lines().count(), 4);
    pool.run_line(0, "rm -r lab-00:raw/run1").assert_success();
    assert_eq!(pool.list_field("ls lab-00:raw", "key"), json!(["run10/a", "s"]));
    pool.run_line(0, "rm -r lab-00:raw/run1").assert_failure(3, "no key matches");
    assert_eq!(pool.list_field("rm -r --purge lab-00:raw/run1", "version"), json!([3, 3]));
}

#[test]
fn values_around_the_chunk_size_round_trip_with_byte_ranges() {
    let pool = TestPool::start_with_namespaces();
    for (namespace, size) in
        [("raw", CHUNK_BYTES), ("notes", CHUNK_BYTES - 1), ("notes", 3 * CHUNK_BYTES + 1)]
    {
        let (path, value) = (format!("{namespace}/{size}"), generate_bytes(1, size));
        pool.put_value(&path, &value);
        assert_eq!(pool.list_field(&format!("ls lab-00:{path}"), "size"), json!([size]));
        pool.run_line(0, &format!("get lab-00:{path} -o copy")).assert_success();
        assert!(fs::read(pool.get_path("copy")).unwrap() == value);
        let start = CHUNK_BYTES - 10;
        let bytes = pool
            .run_line(0, &format!("get lab-00:{path} --offset {start} --length 20"))
            .assert_success()
            .stdout;
        assert_eq!(bytes, value[start..size.min(start + 20)]);
    }
    assert_eq!(pool.list_field("ls lab-00:_uploads", "key"), json!([]));
}

#[test]
fn an_unavailable_shard_is_never_reported_as_absence() {
    let pool = TestPool::start_with_namespaces();
    pool.put_value("raw/a", "value");
    let saved = pool.put_value("raw/b", "value");
    pool.run_line(1, "get lab-00:raw/a").assert_success();
    let replicas = pool.locate_replicas("lab-00:raw/a");
    let stopped = replicas.iter().filter(|node| saved["receipts"][0]["node"] != node.name).take(3);
    stopped.for_each(|node| node.kill().unwrap());
    for command in ["get lab-00:raw/absent", "ls lab-00:raw", "sync lab-00:raw copy", "rm lab-00:raw/absent"]
    {
        pool.run_line(0, &format!("{command} --timeout 300ms")).assert_exit_code(4);
    }
    let stale = pool.run_line(1, "get lab-00:raw/a --allow-stale");
    assert!(stale.stderr.contains("may be stale"), "{}", stale.stderr);
    assert_eq!(stale.into_text(), "value");
    assert_eq!(pool.run_line(1, "get lab-00:raw/a --version 1").into_text(), "value");
}
