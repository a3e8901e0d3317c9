//! Opens the pools that earlier releases stored, from `tests/compatibility/`, and reads everything back.

use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use jesper_client::RecordClient;
use jesper_types::{ClientConfig, Timestamp, get_system_time};
use serde::Deserialize;
use serde_json::Value;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::harness::{Output, TestPool, run_command, wait_until};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/compatibility");
/// No node of a fixture uses this port.
const LOCK_PORT: u16 = 7399;

#[derive(Deserialize)]
struct Manifest {
    host: String,
    values: Vec<ExpectedValue>,
    commands: Vec<ExpectedRows>,
}

/// `command` prints the first `size` bytes of `pattern` repeated.
#[derive(Deserialize)]
struct ExpectedValue {
    user: String,
    command: String,
    pattern: String,
    size: usize,
}

/// With `--json`, `command` prints at least the fields of `rows`.
#[derive(Deserialize)]
struct ExpectedRows {
    user: String,
    command: String,
    exit_code: i32,
    rows: Value,
}

/// A running copy of a fixture.
struct FixturePool {
    pool: TestPool,
    manifest: Manifest,
    started_at: Timestamp,
    /// The node addresses are signed, so only one copy can run on a machine. This is dropped after `pool`.
    _address_lock: TcpListener,
}

impl FixturePool {
    fn start(name: &str) -> Self {
        let path = Path::new(FIXTURE_DIRECTORY).join(name);
        let manifest: Manifest =
            serde_json::from_slice(&std::fs::read(path.with_extension("json")).unwrap()).unwrap();
        let mut address_lock = None;
        wait_until("no other process runs this fixture", || {
            address_lock = TcpListener::bind((manifest.host.as_str(), LOCK_PORT)).ok();
            address_lock.is_some()
        });
        let directory = TempDir::new().unwrap();
        let archive_path = path.with_extension("tar.xz");
        run_command(Command::new("tar").arg("-xJf").arg(archive_path).current_dir(&directory), &[])
            .assert_success();
        // Without any log, the start would count as the first and wait for a read of the forked lab.
        std::fs::write(directory.path().join("pool/lab-00/nodes/n00/node.log"), "").unwrap();
        let started_at = get_system_time();
        let pool = TestPool::open_existing(directory);
        pool.start_all().unwrap();
        Self { pool, manifest, started_at, _address_lock: address_lock.unwrap() }
    }

    fn run_as(&self, user: &str, command_line: &str) -> Output {
        let command_line = format!("--timeout 60s --config pool/{user}/client.toml {command_line}");
        self.pool.run(0, &Vec::from_iter(command_line.split(' ')))
    }

    fn assert_manifest(&self) {
        for ExpectedValue { user, command, pattern, size } in &self.manifest.values {
            let value = self.run_as(user, command).assert_success().stdout;
            assert!(value.into_iter().eq(pattern.bytes().cycle().take(*size)), "{command}: wrong value");
        }
        for ExpectedRows { user, command, exit_code, rows } in &self.manifest.commands {
            let output = self.run_as(user, &format!("--json {command}")).assert_exit_code(*exit_code);
            let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
            let actual = Value::from_iter(lines.map(Result::unwrap));
            assert!(contains_fields(&actual, rows), "{command}\nexpected: {rows}\nactual: {actual}");
        }
    }

    /// Asserts the manifest before and after a collection and a restart, which opens what this release has stored.
    fn assert_manifest_across_restart(&self) {
        self.assert_manifest();
        self.run_as("lab-00", "gc").assert_success();
        self.pool.kill_all().unwrap();
        self.pool.start_all().unwrap();
        self.assert_manifest();
        // A node that cannot use its disk copies the data from its peers, which no read would reveal.
        let config = ClientConfig::load(&self.pool.get_client_config_path(0)).unwrap();
        let (client, runtime) = (RecordClient::from_config(&config).unwrap(), Runtime::new().unwrap());
        for node in self.pool.nodes() {
            let status = runtime.block_on(client.get_node_status(node.id)).unwrap();
            assert!(status.member.incarnation < self.started_at, "{} has a new incarnation", node.name);
        }
    }
}

#[test]
fn fixtures_are_unchanged() {
    for (format, expected) in [
        ("format-1", "fd502bc2d27bd6b12d0047e2302ac25cd8bbe086c8a4a2d3066683a4c67332e8"),
        ("format-2", "2768a262b1fd2fbe089a526d5b255e8e4019ae7a1b37da94a8faf87603e22e01"),
        ("format-3", "efbcbe0ddc43202712767aefbd23ac8242d3a8252f9f3dccb9136760138f1de9"),
        ("format-4", "fe378a8c9e0f55b7e4bef994c7736a0f646bb64d06188239b864445e7ce01312"),
        ("format-5", "85db0144f16c2a75f3dcda5f0f7e2d67f20ec58dfeef7e8e7c3605969c8bd580"),
    ] {
        let mut hasher = blake3::Hasher::new();
        for pool in ["main", "forced-seal"].into_iter().chain((format == "format-5").then_some("additions")) {
            for extension in ["tar.xz", "json"] {
                let path = format!("{FIXTURE_DIRECTORY}/{format}/{pool}.{extension}");
                hasher.update(&std::fs::read(path).unwrap());
            }
        }
        assert_eq!(hasher.finalize().to_hex().as_str(), expected, "a released fixture must never change");
    }
}

#[test]
fn format_1_pool_serves_all_of_its_contents_and_accepts_changes() {
    check_main_pool(&FixturePool::start("format-1/main"));
}

#[test]
fn format_2_pool_serves_all_of_its_contents_and_accepts_changes() {
    check_main_pool_with_cursor(&FixturePool::start("format-2/main"));
}

#[test]
fn format_3_pool_serves_all_of_its_contents_and_accepts_changes() {
    check_main_pool_with_cursor(&FixturePool::start("format-3/main"));
}

#[test]
fn format_4_pool_serves_all_of_its_contents_and_accepts_changes() {
    check_main_pool_with_cursor(&FixturePool::start("format-4/main"));
}

#[test]
fn format_5_pool_serves_all_of_its_contents_and_accepts_changes() {
    check_main_pool_with_cursor(&FixturePool::start("format-5/main"));
}

#[test]
fn format_5_pool_keeps_its_grants_amendment_appends_trims_and_job_files() {
    FixturePool::start("format-5/additions").assert_manifest_across_restart();
}

#[test]
fn format_2_pool_with_sites_keeps_its_accepted_and_unaccepted_losses() {
    check_pool_with_losses(&FixturePool::start("format-2/forced-seal"));
}

#[test]
fn format_3_pool_with_sites_keeps_its_accepted_and_unaccepted_losses() {
    check_pool_with_losses(&FixturePool::start("format-3/forced-seal"));
}

#[test]
fn format_4_pool_with_sites_keeps_its_accepted_and_unaccepted_losses() {
    check_pool_with_losses(&FixturePool::start("format-4/forced-seal"));
}

#[test]
fn format_5_pool_with_sites_keeps_its_accepted_and_unaccepted_losses() {
    check_pool_with_losses(&FixturePool::start("format-5/forced-seal"));
}

fn check_main_pool_with_cursor(fixture: &FixturePool) {
    check_main_pool(fixture);
    let change = fixture.run_as("lab-00", "--json watch lab-00:raw/samples/ --once --cursor files/cursor");
    assert_eq!(change.parse_json()["key"], "samples/after-cursor");
}

fn check_pool_with_losses(fixture: &FixturePool) {
    fixture.assert_manifest_across_restart();
    fixture.run_as("lab-00", "get lab-01:raw/key").assert_failure(4, "accept-loss");
}

fn check_main_pool(fixture: &FixturePool) {
    fixture.assert_manifest_across_restart();
    assert_eq!(fixture.run_as("lab-03", "--json history lab-00:raw/counter").parse_json_lines().len(), 600);

    let run_as_owner = |command_line| fixture.run_as("lab-00", command_line).assert_success().stdout;
    let read_file = |name| std::fs::read(fixture.pool.get_path(name)).unwrap();
    run_as_owner("sync lab-00:private/tree downloaded");
    assert_eq!(read_file("downloaded/bin/run"), read_file("files/tree/bin/run"));
    // Two values of the export are purged, so only the files show what was extracted.
    fixture.run_as("lab-03", "snapshot verify files/paper.snapshot --pool pool/pool.toml --extract export");
    assert!(read_file("export/private/chunked") == run_as_owner("get lab-00:private/chunked"));
    assert!(read_file("export/raw/cited") == run_as_owner("get lab-00:raw/cited --version 1"));

    run_as_owner("user add carol --namespace private --lab-dir pool/lab-00");
    for user in ["lab-00/users/alice", "lab-00/users/carol"] {
        fixture.run_as(user, "put files/tree/bin/run lab-00:private/history").assert_success();
    }
    assert_eq!(run_as_owner("get lab-00:private/history --version 5"), read_file("files/tree/bin/run"));
    wait_until("only the forks are reported", || {
        let status = fixture.run_as("lab-00", "--json status").parse_json();
        let problems = status["problems"].as_array().unwrap();
        problems.iter().all(|problem| problem["kind"] == "evidence" || problem["kind"] == "forked_shard")
    });
    check_trimming(fixture);
}

/// Trims a history that the earlier release wrote.
fn check_trimming(fixture: &FixturePool) {
    let run_as_owner = |command_line| fixture.run_as("lab-00", command_line).assert_success();
    let list_versions = || fixture.run_as("lab-03", "--json history lab-00:raw/counter").parse_json_lines();
    run_as_owner("namespace retention raw 1s");
    wait_until("the replaced versions are trimmed", || {
        fixture.run_as("lab-00", "gc");
        // Up to three expired versions are too few for a further trim.
        list_versions().len() <= 4
    });
    fixture.pool.kill_all().unwrap();
    fixture.pool.start_all().unwrap();
    let versions = list_versions();
    assert_eq!(versions[0]["trimmed_before"], 601 - versions.len());
    run_as_owner("get lab-00:raw/counter --version 600");
    fixture.run_as("lab-03", "get lab-00:raw/counter --version 151").assert_failure(3, "is trimmed");
    run_as_owner("verify files/history.proof --pool pool/pool.toml");
    run_as_owner("verify files/paper.snapshot --pool pool/pool.toml");
    run_as_owner("get lab-00:raw/cited --snapshot paper");
}

#[test]
fn format_1_pool_with_a_forced_seal_serves_all_of_its_contents() {
    let fixture = FixturePool::start("format-1/forced-seal");
    wait_until("the forced seal is reported", || {
        fixture.run_as("lab-00", "--json status").into_text().contains("possible_loss")
    });
    fixture.run_as("lab-01", "get lab-00:raw/before").assert_failure(4, "accept-loss");
    fixture.run_as("lab-00", "accept-loss").assert_success();
    fixture.assert_manifest_across_restart();
}

/// Returns whether `actual` equals `expected`, except for additional fields and the wording of descriptions.
fn contains_fields(actual: &Value, expected: &Value) -> bool {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, value)| name == "description" || contains_fields(&actual[name], value))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual.iter().zip(expected).all(|(actual, expected)| contains_fields(actual, expected))
        }
        _ => actual == expected,
    }
}
