//! The `job` command as a researcher uses it.

use super::JobPool;
use crate::harness::wait_until;

/// Prints the first 100 bytes of `a` in its second mount, which is `/input`.
const PRINT_INPUT_MODULE: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "path_open" (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\64\00\00\00\64\00\00\00a")
    (func (export "_start")
        (drop (call $open (i32.const 4) (i32.const 0) (i32.const 8) (i32.const 1) (i32.const 0)
            (i64.const 2) (i64.const 0) (i32.const 0) (i32.const 16)))
        (drop (call $read (i32.load (i32.const 16)) (i32.const 0) (i32.const 1) (i32.const 4)))
        (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 20)))))"#;

#[test]
fn wasi_job_needs_consent_pins_its_input_and_counts_once() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.allow_native = false);
    pool.write_file("print.wasm", wat::parse_str(PRINT_INPUT_MODULE).unwrap());
    pool.run_line("namespace create raw").assert_success();
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/a"], b"first ").assert_success();
    let submit = "job submit print.wasm --array 1-20 --input lab-00:raw/a --verify all --wait";
    pool.run_line(submit).assert_failure(8, "--reveal-private-inputs");
    let submit = format!("{submit} --reveal-private-inputs");
    let id = pool.run_line(&submit).into_text();
    assert_eq!(pool.run_line(&submit).into_text(), id);
    let counts = pool.get_accepted_counts();
    assert_eq!((counts[0], counts.iter().sum()), (0, 20));

    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/a"], b"second ").assert_success();
    assert_ne!(pool.run_line(&submit).into_text(), id);
    assert_eq!(pool.run_line(&format!("job results {id:.8}")).into_text(), "first ".repeat(20));
    assert_eq!(pool.run_line("job results print.wasm").into_text(), "second ".repeat(20));

    let result = pool.run_line("job results print.wasm --task 7 --json").parse_json();
    let get_output = ["get", result["address"].as_str().unwrap()];
    assert_eq!(pool.run(0, &get_output).into_text(), "second ");
    pool.run(1, &get_output).assert_exit_code(8);
}

#[test]
fn job_without_a_sandbox_stays_queued_until_it_is_cancelled() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.allow_native = false);
    pool.run_line("job submit --wrap true").assert_success();
    wait_until("the job names its obstacle", || {
        pool.get_job_status("wrap")["waiting_reason"].to_string().contains("allow_native")
    });
    pool.run_line("job results wrap").assert_failure(4, "0 of 1 tasks");
    pool.run_line("job cancel wrap").assert_success();
    assert_eq!(pool.run_line("job status --json").parse_json()["state"], "cancelled");
    pool.run_line("job status other").assert_failure(3, "no job");
}

#[test]
fn scoped_user_needs_the_jobs_permission() {
    let pool = JobPool::start(|_| {});
    for (name, permissions, expected_code) in [("ada", "read,jobs", 0), ("bob", "read,write", 8)] {
        let user = pool
            .run_line(&format!("user add {name} --lab-dir pool/lab-00 --allow {permissions} --json"))
            .parse_json();
        let config_path = user["config"].as_str().unwrap();
        pool.write_file(
            "large.sh",
            "# A program above the inline limit is saved in chunks.\n".repeat(30_000),
        );
        pool.run(0, &["job", "submit", "large.sh", "--name", name, "--wait", "--config", config_path])
            .assert_exit_code(expected_code);
    }
}

#[test]
fn failed_job_shows_the_error_of_the_task_first() {
    let pool = JobPool::start(|_| {});
    pool.write_file("divide.py", "import os\r\nprint(6 // (2 - int(os.environ['JESPER_TASK_INDEX'])))\r\n");
    for attempt_count in [2, 1] {
        let stderr = pool
            .run_line(&format!("job submit divide.py -a 0-3 --attempts {attempt_count} --wait"))
            .assert_exit_code(1)
            .stderr;
        let expected =
            format!("error: task 2 failed: the program exited with status 1 (attempt {attempt_count},");
        assert!(stderr.starts_with(&expected) && stderr.contains("ZeroDivisionError"), "{stderr}");
    }
    assert!(pool.run_line("job logs divide.py").into_text().contains("2: ZeroDivisionError"));
    pool.run_line("job results divide.py").assert_failure(3, "3 of 4 tasks");
    assert_eq!(pool.run_line("job results divide.py --partial").into_text(), "3\n6\n-6\n");
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 3);
    pool.run_line("job submit --wrap false -a 0-9999%4 --attempts 1 --max-failures 5 --wait")
        .assert_failure(1, "--max-failures");
}

#[test]
fn job_file_with_an_environment_returns_large_outputs_until_it_is_deleted() {
    let pool = JobPool::start(|_| {});
    pool.write_file("study/packages/pattern.py", "TEXT = '0123456789'");
    pool.write_file(
        "study/main.py",
        "import os, sys, pattern\nprint(os.environ['LABEL'], pattern.TEXT * int(sys.argv[1]))",
    );
    let definition = "program = 'main.py'\narguments = [300000]\narray = '4,9'\nenvironment = 'packages'\nexport = { LABEL = 'ü' }";
    pool.write_file("study/job.toml", definition);
    pool.run_line("job submit study/job.toml --name study --wait").assert_success();
    pool.run_line("job results study -o results").assert_success();
    let output = std::fs::read_to_string(pool.get_path("results/9.out")).unwrap();
    assert!(output == format!("ü {}\n", "0123456789".repeat(300_000)));

    pool.run_line("job submit --wrap true --environment study/packages --wait").assert_success();
    let count_records =
        |prefix| pool.run_line(&format!("ls lab-00:_jobs/{prefix}/ --json")).parse_json_lines().len();
    assert_eq!(["output", "file"].map(count_records), [2, 2]);
    pool.run_line("job delete study").assert_success();
    assert_eq!(["output", "file"].map(count_records), [0, 1]);
    pool.run_line("job results study").assert_failure(3, "deleted");
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 3);
}

#[test]
fn nondeterministic_job_needs_a_validator() {
    let pool = JobPool::start(|_| {});
    pool.write_file("random.sh", "head -c 16 /dev/urandom");
    pool.write_file("valid.sh", "#!/bin/sh\ntest $(wc -c) = 16");
    pool.write_file("strict.sh", "echo out of range >&2; exit 1");
    pool.run_line("job submit random.sh --attempts 1 --wait").assert_failure(1, "--validator");
    pool.run_line("job submit random.sh --validator strict.sh --wait").assert_failure(1, "out of range");
    pool.run_line("job submit random.sh -a 0-4 --validator valid.sh --wait").assert_success();
    assert_eq!(pool.get_accepted_counts().iter().sum::<u64>(), 5);
}

#[test]
fn cancelled_job_frees_its_slots_for_a_queued_one() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.slots = Some(1));
    pool.write_file("sleep.sh", "sleep $1; echo done");
    pool.run_line("job submit sleep.sh 500 -a 0-4 -J long").assert_success();
    wait_until("all slots are taken", || pool.get_job_status("long")["running_count"] == 5);
    pool.run_line("job submit sleep.sh 4 --verify none -J short").assert_success();
    wait_until("the second job is queued", || {
        pool.get_job_status("short")["waiting_reason"].to_string().contains("busy")
    });
    pool.run_line("job cancel long").assert_success();
    pool.run_line("job status short --wait").assert_success();
    assert_eq!(pool.run_line("job results short").into_text(), "done\n");
}

#[test]
fn a_repeated_job_deletion_removes_the_chunks_of_a_purged_output() {
    use jesper_types::{Key, Operation};

    let pool = JobPool::start(|_| {});
    pool.write_file("large.sh", "head -c 2000000 /dev/zero");
    pool.run_line("job submit large.sh --name large --wait").assert_success();
    let output = pool.run_line("ls lab-00:_jobs/output/ --json").parse_json();
    let key = Key::new("_jobs", output["key"].as_str().unwrap()).unwrap();
    // This is the state of a deletion that is interrupted after the purge of the output's record.
    pool.runtime.block_on(async {
        let client = jesper_client::Client::connect(pool.get_client_config_path(0)).await.unwrap();
        client.records().write(key, Operation::Purge, Default::default()).await.unwrap();
    });
    let count_chunks = || pool.run_line("ls lab-00:_chunks --json").parse_json_lines().len();
    assert!(count_chunks() >= 2);
    pool.run_line("job delete large").assert_success();
    assert_eq!(count_chunks(), 0);
}

#[test]
fn resubmission_clears_a_log_without_a_failure_record() {
    let pool = JobPool::start(|layout| layout.node_options.jobs.allow_native = false);
    // No node runs the task, so the test writes the log that an interrupted scheduler leaves.
    let id = pool.run_line("job submit --wrap true").into_text();
    pool.run_line("job cancel wrap").assert_success();
    pool.runtime.block_on(async {
        let client = jesper_client::Client::connect(pool.get_client_config_path(0)).await.unwrap();
        let key =
            jesper_types::Key::new(jesper_types::JOBS_NAMESPACE, format!("log/{}/{:010}", id.trim(), 0));
        client.put(&key.unwrap(), "error").await.unwrap();
    });
    assert_eq!(pool.run_line("job logs wrap").into_text(), "0: error\n");
    pool.run_line("job submit --wrap true").assert_success();
    assert_eq!(pool.run_line("job logs wrap").into_text(), "");
}
