//! Retention and upload collection on nodes and clients whose wall clocks libfaketime shifts.

mod purge;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use jesper_admin::DevPool;
use jesper_client::{Client, PutOptions};
use jesper_types::Key;
use serde_json::json;

use crate::harness::{EXECUTABLE, Output, TestPool, run_command, wait_until};

/// The nodes of a pool and its client, running with one wall clock offset.
struct ShiftedPool {
    pool: DevPool,
    executable: PathBuf,
}

impl ShiftedPool {
    /// Kills all nodes of `pool`, and starts them with `offset`, such as `+365d`.
    fn restart_nodes(pool: &TestPool, offset: &str) -> Self {
        let mut print_library = Command::new("faketime");
        print_library.args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]);
        // `faketime` fails if a killed process with the same process id left its semaphore behind.
        let library = (0..100)
            .map(|_| run_command(&mut print_library, &[]))
            .find(|output| !output.stderr.contains("File exists"))
            .expect("100 process ids have stale faketime semaphores in /dev/shm")
            .into_text();
        let variables =
            format!("LD_PRELOAD='{}' FAKETIME={offset} FAKETIME_DONT_FAKE_MONOTONIC=1", library.trim());
        let executable = pool.get_path(&format!("jesper{offset}"));
        // A child process writes the script, because a concurrent fork would inherit this one's open descriptor.
        let script = format!("#!/bin/sh\n{variables} exec '{EXECUTABLE}' \"$@\"\n");
        run_command(Command::new("tee").arg(&executable), script.as_bytes()).assert_success();
        fs::set_permissions(&executable, fs::Permissions::from_mode(0o755)).unwrap();
        pool.kill_all().unwrap();
        let pool = DevPool::open(pool.directory(), &executable).unwrap();
        pool.start_all().unwrap();
        Self { pool, executable }
    }

    fn run_line(&self, command_line: &str) -> Output {
        let mut command = Command::new(&self.executable);
        run_command(
            command.env("JESPER_CONFIG", self.pool.get_client_config_path(0)).args(command_line.split(' ')),
            &[],
        )
    }
}

#[test]
fn a_repeated_namespace_creation_never_changes_the_retention_period() {
    let pool = TestPool::start_with_namespaces();
    for _ in 0..2 {
        assert_eq!(pool.list_field("namespace create logs --retention 30d", "retention"), json!(["30days"]));
    }
    pool.run_line(0, "namespace retention logs 1y").assert_success();
    for arguments in ["logs --retention 30d", "logs --retention forever", "raw --shared --retention 1s"] {
        pool.run_line(0, &format!("namespace create {arguments}"))
            .assert_failure(5, "another retention period");
    }
    pool.run_line(0, "namespace create logs").assert_success();

    pool.add_user("bob", "");
    pool.run_as_user("bob", "namespace create refused --retention 1d").assert_failure(8, "purge permission");
    assert_eq!(pool.list_field("namespace list", "name"), json!(["logs", "notes", "raw"]));
    assert_eq!(pool.list_field("namespace list", "retention"), json!(["1year", "forever", "forever"]));
}

#[tokio::test]
async fn fast_clocks_on_all_machines_remove_no_version_and_no_upload() {
    let pool = TestPool::start_with_namespaces();
    pool.run_line(0, "namespace retention raw 30d").assert_success();
    pool.put_value("raw/a", "first");
    pool.put_value("raw/a", "second");
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let upload = client.create_upload(&Key::new("raw", "b").unwrap(), PutOptions::default()).await.unwrap();
    let part = upload.write_part(b"part".as_slice()).await.unwrap();

    let report = ShiftedPool::restart_nodes(&pool, "+365d").run_line("gc --json").parse_json();
    assert_eq!(
        report,
        json!({ "expired_count": 0, "expired_bytes": 0, "upload_bytes": 0, "trimmed_count": 0 })
    );

    pool.start_all().unwrap();
    assert_eq!(pool.run_line(1, "get lab-00:raw/a --version 1").into_text(), "first");
    upload.complete(&[part], PutOptions::default()).await.unwrap();
    assert_eq!(pool.run_line(1, "get lab-00:raw/b").into_text(), "part");
}

#[test]
fn a_version_expires_a_whole_period_after_a_backdated_delete() {
    const RETENTION: Duration = Duration::from_secs(8);
    let pool = TestPool::create_with(&jesper_admin::DevLayout::new(6, 1));
    let shifted = ShiftedPool::restart_nodes(&pool, "-365d");
    shifted.run_line(&format!("namespace create raw --shared --retention {RETENTION:?}")).assert_success();
    fs::write(pool.get_path("value"), "value").unwrap();
    shifted.run_line(&format!("put {} lab-00:raw/a", pool.get_path("value").display())).assert_success();
    let deleted_at = Instant::now();
    shifted.run_line("rm lab-00:raw/a").assert_success();
    drop(shifted);

    pool.start_all().unwrap();
    wait_until("version 1 expires", || {
        pool.run_line(0, "gc").assert_success();
        pool.run_line(1, "get lab-00:raw/a --version 1").exit_code == Some(3)
    });
    assert!(deleted_at.elapsed() >= RETENTION, "version 1 expired after {:?}", deleted_at.elapsed());
}

#[tokio::test]
async fn an_abort_removes_the_chunks_that_were_saved_after_the_collection() {
    let pool = TestPool::start_with_namespaces();
    let client = Client::connect(pool.get_client_config_path(0)).await.unwrap();
    let upload = client.create_upload(&Key::new("raw", "a").unwrap(), PutOptions::default()).await.unwrap();
    for _ in 0..2 {
        client.collect_uploads(Duration::ZERO).await.unwrap();
    }
    upload.write_part(b"part".as_slice()).await.unwrap();
    assert!(matches!(upload.abort().await, Err(jesper_client::ObjectError::UploadNotOpen(_))));
    assert_eq!(pool.list_field("ls lab-00:_chunks", "key"), json!([]));
}
