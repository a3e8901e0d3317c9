//! Authors of versions, and `jesper restore`.

use std::time::{Duration, SystemTime};

use jesper_client::{CHUNK_BYTES, Client, WriteOptions};
use jesper_types::{Key, Operation};
use serde_json::{Value, json};

use crate::data::generate_bytes;
use crate::harness::{TestPool, wait_until};

fn put_value(pool: &TestPool, address: &str, value: &str) {
    pool.run_with_stdin(0, &["put", "-", address], value.as_bytes()).assert_success();
}

/// Returns `KEY=VALUE` for each live key of `raw`.
fn list_values(pool: &TestPool) -> Vec<String> {
    let rows = pool.run(0, &["ls", "lab-00:raw/", "--json"]).parse_json_lines();
    let keys = rows.iter().map(|row| row["key"].as_str().unwrap());
    keys.map(|key| format!("{key}={}", pool.run(0, &["get", &format!("lab-00:raw/{key}")]).into_text()))
        .collect()
}

#[test]
fn history_and_stat_name_authors_of_tombstones_and_revoked_keys() {
    let pool = TestPool::start_with_namespaces();
    let run_user_command =
        |verb, name| pool.run(0, &["user", verb, name, "--lab-dir", "pool/lab-00"]).assert_success();
    let as_alice = ["--config", "pool/lab-00/users/alice/client.toml"];
    run_user_command("add", "alice");
    put_value(&pool, "lab-00:raw/a", "1");
    pool.run(0, &[&as_alice[..], &["rm", "lab-00:raw/a"]].concat()).assert_success();
    run_user_command("rotate", "alice");
    pool.run(0, &[&as_alice[..], &["put", "-", "lab-00:raw/b"]].concat()).assert_success();
    run_user_command("revoke", "alice");
    run_user_command("add", "bob");

    let history = pool.run(1, &["history", "lab-00:raw/a", "--json"]).parse_json_lines();
    assert_eq!(
        Vec::from_iter(history.iter().map(|row| row["author_name"].as_str().unwrap())),
        ["admin", "alice"]
    );
    let row = pool.run(2, &["stat", "lab-00:raw/b", "--json"]).parse_json();
    assert!(row["author_name"] == "alice" && row["author"] != history[1]["author"], "{row}");
    pool.run(3, &["stat", "lab-00:raw/a"]).assert_failure(3, "by alice");
}

#[test]
fn restore_undoes_a_put_of_a_private_chunked_value_with_its_metadata() {
    let (pool, address) = (TestPool::start_with_namespaces(), "lab-00:notes/a");
    let value = generate_bytes(1, CHUNK_BYTES + 7);
    pool.run_with_stdin(0, &["put", "-", address, "--metadata", "unit=mg"], &value).assert_success();
    pool.run(0, &["restore", address]).assert_failure(3, "no such earlier value");
    put_value(&pool, address, "wrong");
    pool.run(1, &["restore", address]).assert_exit_code(8);
    assert_eq!(pool.run(0, &["restore", address, "--json"]).parse_json()["version"], 3);
    assert!(pool.run(0, &["get", address]).assert_success().stdout == value);
    assert_eq!(pool.run(0, &["stat", address, "--json"]).parse_json()["metadata"]["unit"], "mg");
    pool.run(1, &["get", address]).assert_exit_code(8);

    pool.run(0, &["restore", address, "--version", "2"]).assert_success();
    assert_eq!(pool.run(0, &["get", address]).into_text(), "wrong");
    pool.run(0, &["restore", address, "--version", "9"]).assert_exit_code(3);
    pool.run(0, &["restore", address, "--before", "2027-01-08 14:30:00"]).assert_failure(2, "offset");
    pool.run(0, &["rm", "--purge", address]).assert_success();
    pool.run(0, &["restore", address]).assert_failure(3, "purged");
}

#[test]
fn recursive_restore_undoes_a_mass_delete_and_returns_to_a_time() {
    let pool = TestPool::start_with_namespaces();
    for name in ["run/a", "run/b", "run/c", "run/old", "run2"] {
        put_value(&pool, &format!("lab-00:raw/{name}"), "1");
    }
    pool.run(0, &["rm", "lab-00:raw/run/old"]).assert_success();
    let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    for name in ["run/a"; 10].into_iter().chain(["run/new", "run2"]) {
        put_value(&pool, &format!("lab-00:raw/{name}"), "2");
    }
    pool.run(0, &["rm", "-r", "lab-00:raw/run"]).assert_success();
    put_value(&pool, "lab-00:raw/run/b", "3");
    let run_restore =
        |options: &[&str]| pool.run(0, &[&["restore", "-r", "lab-00:raw/run", "--json"], options].concat());

    assert_eq!(run_restore(&["--dry-run"]).parse_json_lines().len(), 4);
    assert_eq!(list_values(&pool), ["run/b=3", "run2=2"]);
    run_restore(&[]).assert_success();
    assert_eq!(list_values(&pool), ["run/a=2", "run/b=3", "run/c=1", "run/new=2", "run/old=1", "run2=2"]);
    assert_eq!(run_restore(&["--before", &time, "--trust-dates"]).parse_json_lines().len(), 2);
    assert_eq!(list_values(&pool), ["run/a=1", "run/b=1", "run/c=1", "run/new=2", "run/old=1", "run2=2"]);

    pool.run(0, &["rm", "--purge", "lab-00:raw/run/a"]).assert_success();
    run_restore(&["--before", &time, "--trust-dates", "--delete"])
        .assert_failure(3, "1 of 5 keys cannot be restored");
    assert_eq!(list_values(&pool), ["run/b=1", "run/c=1", "run2=2"]);
}

#[test]
fn restore_undoes_a_put_after_a_delete_and_its_own_restoration() {
    let (pool, address) = (TestPool::start_with_namespaces(), "lab-00:raw/a");
    put_value(&pool, address, "1");
    for _ in 0..2 {
        pool.run(0, &["rm", address]).assert_success();
        pool.run(0, &["restore", address]).assert_success();
        assert_eq!(list_values(&pool), ["a=1"]);
    }
    pool.run(0, &["restore", address]).assert_success();
    assert!(list_values(&pool).is_empty());
    pool.run(0, &["restore", address, "--before", "3m"]).assert_failure(2, "ambiguous");
    pool.run(0, &["restore", address, "--trust-dates"]).assert_failure(2, "--before");
}

#[tokio::test]
async fn restore_refuses_a_version_at_the_time_unless_dates_are_trusted() {
    let (pool, address) = (TestPool::start_with_namespaces(), "lab-00:raw/a");
    put_value(&pool, address, "1");
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let saved = client.put(&Key::new("raw", "a").unwrap(), "2").await.unwrap();
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(saved.header.modified_at);
    let command = format!("restore {address} --before {}", humantime::format_rfc3339_micros(time));
    pool.run_line(0, &command).assert_failure(1, "--trust-dates");
    assert_eq!(list_values(&pool), ["a=2"]);
    pool.run_line(0, &format!("{command} --trust-dates")).assert_success();
    assert_eq!(list_values(&pool), ["a=1"]);
}

#[tokio::test]
async fn restore_before_a_time_tolerates_fast_and_slow_clients() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let put_with_clock = async |name: &str, offset_seconds: i64| {
        let mut request_id = client.records().create_request_id();
        request_id.created_at = request_id.created_at.strict_add_signed(offset_seconds * 1_000_000);
        let operation = Operation::Put { value: "1".into(), metadata: Vec::new() };
        let options = WriteOptions { request_id: Some(request_id), ..WriteOptions::default() };
        client.records().write(Key::new("raw", name).unwrap(), operation, options).await.unwrap();
    };
    put_with_clock("fast", 280).await;
    put_with_clock("correct", 0).await;
    let list_deleted_keys = |time: SystemTime, options: &str| {
        let time = humantime::format_rfc3339_micros(time);
        let output =
            pool.run_line(0, &format!("restore -r lab-00:raw --before {time} --delete -n --json{options}"));
        (output.exit_code == Some(0))
            .then(|| Value::from_iter(output.parse_json_lines().iter().map(|row| row["key"].clone())))
    };
    // Members attest an age with a delay.
    wait_until("both keys count as written before now", || {
        list_deleted_keys(SystemTime::now(), "") == Some(json!([]))
    });
    tokio::time::sleep(Duration::from_secs(5)).await;
    let time = SystemTime::now();
    tokio::time::sleep(Duration::from_secs(10)).await;
    put_with_clock("new", 0).await;
    // Slow answers widen the interval in which a key is refused.
    wait_until("no key is refused", || {
        list_deleted_keys(time, "").inspect(|keys| assert_eq!(*keys, json!(["new"]))).is_some()
    });
    // Each version has inherited the fast client's date.
    assert_eq!(list_deleted_keys(time, " --trust-dates"), Some(json!(["correct", "fast", "new"])));
    // This version looks like one of a correct client whose age omits an outage.
    put_with_clock("delayed", -280).await;
    let time = humantime::format_rfc3339_micros(time);
    wait_until("only that key is refused", || {
        let output = pool.run_line(0, &format!("restore -r lab-00:raw --before {time} --delete"));
        output.assert_exit_code(1).stderr.contains("1 of 4 keys are not restored")
    });
    assert_eq!(list_values(&pool), ["correct=1", "delayed=1", "fast=1"]);
}
