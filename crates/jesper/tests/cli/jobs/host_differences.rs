//! Differences between honest workers change no output, and broken workers fail no job.

use std::{fs, os::unix::fs::PermissionsExt, process::Command};

use super::JobPool;
use crate::harness::{EXECUTABLE, run_command};

/// Prints the entries of `/input`, the `filestat` of that directory and of its file `0`, the bits of 0/0, and a relaxed
/// truncation of four NaNs.
const PRINT_HOST_STATE_MODULE: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_readdir" (func $list (param i32 i32 i32 i64 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_filestat_get" (func $fstat (param i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "path_filestat_get" (func $stat (param i32 i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 0) "\00\01\00\00\94\01\00\000")
    (func (export "_start")
        (drop (call $list (i32.const 4) (i32.const 256) (i32.const 130) (i64.const 2) (i32.const 16)))
        (drop (call $list (i32.const 4) (i32.const 381) (i32.const 130) (i64.load (i32.const 356)) (i32.const 16)))
        (drop (call $fstat (i32.const 4) (i32.const 512)))
        (drop (call $stat (i32.const 4) (i32.const 0) (i32.const 8) (i32.const 1) (i32.const 576)))
        (f32.store (i32.const 640) (f32.div (f32.load (i32.const 32)) (f32.load (i32.const 36))))
        (v128.store (i32.const 644) (i32x4.relaxed_trunc_f32x4_s (v128.load32_splat (i32.const 640))))
        (drop (call $write (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 20)))))"#;

/// Starts a pool with the ten records `lab-00:raw/DIGIT`.
fn start_pool_with_inputs() -> JobPool {
    let pool = JobPool::start(|_| {});
    pool.run_line("namespace create raw --shared").assert_success();
    (0..10).for_each(|index| pool.write_file(&format!("inputs/{index}"), "x"));
    pool.run_line("sync inputs lab-00:raw").assert_success();
    pool
}

/// Restarts the node of each lab in `lab_indexes` after the shell command `setup`.
fn restart_nodes_after(pool: &JobPool, lab_indexes: &[usize], setup: &str) {
    for node in lab_indexes.iter().map(|&index| pool.list_lab_nodes(index).next().unwrap()) {
        node.kill().unwrap();
        let script = format!("{setup}; exec \"$0\" dev start --dir pool {}", node.name);
        let mut command = Command::new("sh");
        command.args(["-c", &script, EXECUTABLE]).current_dir(pool.get_path(""));
        run_command(&mut command, &[]).assert_success();
    }
}

/// Gives the tasks on one node of each lab in `lab_indexes` the variable `IS_BROKEN`, while `broken/marker` exists.
fn break_workers(pool: &JobPool, lab_indexes: &[usize]) {
    pool.write_file("broken/marker", "");
    pool.write_file(
        "broken/bwrap",
        "#!/bin/sh\ntest -e \"${0%/*}/marker\" && export IS_BROKEN=1\nexec bwrap \"$@\"",
    );
    fs::set_permissions(pool.get_path("broken/bwrap"), fs::Permissions::from_mode(0o755)).unwrap();
    restart_nodes_after(pool, lab_indexes, "PATH=$PWD/broken:$PATH");
}

#[test]
fn three_broken_workers_of_fourteen_fail_no_task() {
    let pool = JobPool::start(|layout| {
        layout.node_counts = vec![2; 8];
        layout.node_options.jobs.slots = Some(2);
    });
    break_workers(&pool, &[3, 4, 5]);
    pool.write_file("sweep.sh", "test -z \"$IS_BROKEN\" && sleep 1 && printf x");
    for attempt_limit in [3, 1] {
        assert_eq!(
            pool.run_job(&format!("sweep.sh {attempt_limit} -a 0-49 --attempts {attempt_limit}")),
            "x".repeat(50)
        );
    }
}

/// Task 0 runs only on the two broken workers, which agree. Later tasks expose both.
#[test]
fn result_that_only_excluded_labs_agreed_on_is_not_served() {
    let pool = JobPool::start(|_| {});
    break_workers(&pool, &[4, 5]);
    pool.write_file(
        "vote.sh",
        "case $JESPER_TASK_INDEX-$IS_BROKEN in 0-) false;; 0-1) printf wrong;; *-1) od -N16 /dev/urandom;; *) printf x;; esac",
    );
    pool.run_line("job submit vote.sh -a 0-40%1 --verify all --attempts 20 --wait").assert_success();
    pool.run_line("job results vote.sh").assert_failure(6, "task 0 has an unconfirmed result");
    assert_eq!(pool.run_line("job results vote.sh --partial").into_text(), "x".repeat(40));
}

#[test]
fn task_that_succeeds_after_resubmission_has_no_log_of_its_failure() {
    let pool = JobPool::start(|_| {});
    break_workers(&pool, &[1, 2, 3, 4, 5]);
    pool.write_file("check.sh", "test -z \"$IS_BROKEN\" || { echo broken >&2; exit 1; }");
    pool.run_line("job submit check.sh --wait").assert_failure(1, "broken");
    fs::remove_file(pool.get_path("broken/marker")).unwrap();
    pool.run_job("check.sh");
    assert_eq!(pool.run_line("job logs check.sh").into_text(), "");
}

#[test]
fn tar_output_is_sorted_and_equal_on_workers_with_different_umasks() {
    let pool = start_pool_with_inputs();
    restart_nodes_after(&pool, &[1, 2], "umask 077");
    pool.write_file("pack.sh", "sleep 1; for name in b c a; do echo 1 > $name; done; tar cz . -C / input");
    let status = pool
        .run_line("job submit pack.sh --input lab-00:raw/ -a 0-9 --discard-files --wait --json")
        .parse_json();
    assert!(status["excluded_labs"].is_null(), "{status}");
    let archive = pool.run_line("job results pack.sh --task 0").assert_success().stdout;
    let input_names = String::from_iter((0..10).map(|index| format!("input/{index}\n")));
    assert_eq!(
        run_command(Command::new("tar").arg("tz"), &archive).into_text(),
        format!("./\n./a\n./b\n./c\ninput/\n{input_names}")
    );

    pool.write_file("result.tar.gz", archive);
    pool.write_file("unpack.sh", "tar xf /job/result.tar.gz && cat a input/0");
    assert_eq!(pool.run_job("unpack.sh --file result.tar.gz --discard-files"), "1\nx");
}

#[test]
fn wasi_listings_metadata_and_floats_do_not_depend_on_the_host() {
    let pool = start_pool_with_inputs();
    pool.write_file("state.wasm", wat::parse_str(PRINT_HOST_STATE_MODULE).unwrap());
    pool.run_line("job submit state.wasm --input lab-00:raw/ --verify all --wait").assert_success();
    let output = pool.run_line("job results state.wasm").assert_success().stdout;
    assert_eq!(Vec::from_iter(output[..250].chunks(25).map(|entry| entry[24])), b"0123456789");
    let (listed_inode, file_inode, file_size) = (&output[8..16], &output[328..336], output[352]);
    assert_eq!((file_inode, file_size), (listed_inode, 1));
    assert_eq!(output[384..388], 0x7fc0_0000u32.to_le_bytes());
    assert_eq!(output[388..], [0; 16]);
}
