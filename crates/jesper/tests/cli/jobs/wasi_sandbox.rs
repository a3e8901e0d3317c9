//! The WASI sandbox.

use std::{fs, pin::pin, time::Duration};

use jesper_jobs::sandbox::{Execution, Invocation, TaskError, TaskLimits, WasiSandbox};

use crate::harness::EXECUTABLE;

/// `$open` returns the error number and stores the descriptor at address 16. `$copy` copies up to
/// 100 bytes between two descriptors.
const PRELUDE: &str = r#"
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_read" (func $read (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "proc_exit" (func $exit (param i32)))
    (import "wasi_snapshot_preview1" "path_open"
        (func $path_open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 32) "../node.key")
    (func $open (param $path i32) (param $length i32) (param $flags i32) (result i32)
        (call $path_open (i32.const 3) (i32.const 1) (local.get $path) (local.get $length) (local.get $flags)
            (i64.const 2) (i64.const 0) (i32.const 0) (i32.const 16)))
    (func $copy (param $from i32) (param $to i32)
        (i32.store (i32.const 0) (i32.const 100))
        (i32.store (i32.const 4) (i32.const 100))
        (drop (call $read (local.get $from) (i32.const 0) (i32.const 1) (i32.const 4)))
        (drop (call $write (local.get $to) (i32.const 0) (i32.const 1) (i32.const 8))))"#;

pub fn create_module(body: &str) -> Vec<u8> {
    wat::parse_str(format!(r#"(module {PRELUDE} (func (export "_start") {body}))"#)).unwrap()
}

/// Returns a body that sleeps for `duration`.
pub fn format_sleep(duration: Duration) -> String {
    format!(
        "(i32.store (i32.const 1040) (i32.const 1)) (i64.store (i32.const 1048) (i64.const {}))
        (drop (call $poll (i32.const 1024) (i32.const 2048) (i32.const 1) (i32.const 8)))",
        duration.as_nanos()
    )
}

/// Runs `body` with a mount that holds the file `key`, beside which lies the file `node.key`.
async fn run_body(body: &str, customize: impl FnOnce(&mut Invocation)) -> Execution {
    let directory = tempfile::tempdir().unwrap();
    let input_directory = directory.path().join("input");
    fs::create_dir(&input_directory).unwrap();
    fs::write(input_directory.join("key"), "input").unwrap();
    fs::write(directory.path().join("node.key"), "secret").unwrap();
    let mut invocation = Invocation {
        mounts: vec![(input_directory, "/input")],
        stdin: "stdin".into(),
        ..Invocation::default()
    };
    customize(&mut invocation);
    WasiSandbox::new(EXECUTABLE).run_module(create_module(body).into(), invocation).await
}

#[tokio::test]
async fn module_reads_its_input_and_writes_output_and_log() {
    let body = "(drop (call $open (i32.const 40) (i32.const 3) (i32.const 0)))
        (call $copy (i32.load (i32.const 16)) (i32.const 1)) (call $copy (i32.const 0) (i32.const 2))";
    let execution = run_body(body, |run| run.limits.output_bytes = 5).await;
    assert_eq!((execution.output.unwrap(), execution.log), ("input".into(), "stdin".into()));
    assert_eq!(run_body(body, |run| run.limits.output_bytes = 4).await.output, Err(TaskError::OutputLimit));
}

#[tokio::test]
async fn module_cannot_leave_or_change_its_mount() {
    for (path, length, flags) in [(32, 11, 0), (35, 4, 1)] {
        let body =
            format!("(call $exit (call $open (i32.const {path}) (i32.const {length}) (i32.const {flags})))");
        let not_permitted = 63;
        assert_eq!(run_body(&body, |_| {}).await.output, Err(TaskError::Exit(not_permitted)));
    }
}

#[tokio::test]
async fn open_files_are_limited() {
    let body =
        "(loop $next (br_if $next (i32.and (i32.eqz (call $open (i32.const 40) (i32.const 3) (i32.const 0)))
        (i32.lt_u (i32.load (i32.const 16)) (i32.const 200)))))
        (call $exit (i32.lt_u (i32.load (i32.const 16)) (i32.const 200)))";
    assert!(run_body(body, |_| {}).await.output.is_err());
}

#[tokio::test]
async fn loops_and_sleeps_end_at_their_limits() {
    let spin = "(loop $next (br $next))";
    let write_logs = "(drop (memory.grow (i32.const 1000))) (i32.store (i32.const 4) (i32.const 60000000))
        (loop $next (drop (call $write (i32.const 2) (i32.const 0) (i32.const 1) (i32.const 8))) (br $next))";
    let fill_memory = "(drop (memory.grow (i32.const 1000)))
        (loop $next (memory.fill (i32.const 0) (i32.const 1) (i32.const 60000000)) (br $next))";
    let sleep = &format_sleep(Duration::from_secs(600));
    assert_eq!(run_body(spin, |run| run.limits.fuel = 1_000_000).await.output, Err(TaskError::FuelLimit));
    for body in [spin, sleep, write_logs, fill_memory] {
        assert_eq!(run_body(body, |run| run.limits.time_ms = 100).await.output, Err(TaskError::TimeLimit));
    }
}

#[tokio::test]
async fn unbounded_recursion_traps_and_leaves_a_usable_stack() {
    let call_start_function = "(call 7)";
    let error = run_body(call_start_function, |_| {}).await.output.unwrap_err();
    assert!(error.to_string().contains("call stack exhausted"), "{error}");
    assert!(run_body("", |_| {}).await.output.is_ok());
}

#[tokio::test]
async fn memory_is_limited() {
    let body = "(if (i32.lt_s (memory.grow (i32.const 100)) (i32.const 0)) (then unreachable))";
    assert!(run_body(body, |_| {}).await.output.is_ok());
    assert_eq!(
        run_body(body, |run| run.limits.memory_bytes = 1 << 20).await.output,
        Err(TaskError::MemoryLimit)
    );
}

/// Returns a module with one function whose `size` variables are all live in `size` nested loops.
/// The compiler's time and memory are at least quadratic in `size`.
fn create_expensive_module(size: usize) -> Vec<u8> {
    let increment = |index| format!("(local.set {index} (i32.add (local.get {index}) (i32.const 1)))");
    let (locals, increments) = (" i32".repeat(size), String::from_iter((0..size).map(increment)));
    let (loop_starts, loop_ends) =
        ("loop ".repeat(size), "(br_if 0 (i32.eqz (local.get 0))) end ".repeat(size));
    let function =
        format!(r#"(func (export "_start") (local{locals}) {loop_starts}{increments}{loop_ends})"#);
    wat::parse_str(format!("(module {function})")).unwrap()
}

#[tokio::test]
async fn compilation_ends_at_its_limits_and_delays_no_other_module() {
    let sandbox = WasiSandbox::new(EXECUTABLE);
    let run_module = async |size, time_ms, memory_bytes| {
        let limits = TaskLimits { time_ms, memory_bytes, ..TaskLimits::default() };
        let invocation = Invocation { limits, ..Invocation::default() };
        sandbox.run_module(create_expensive_module(size).into(), invocation).await.output
    };
    assert_eq!(run_module(8000, 600_000, 1 << 20).await, Err(TaskError::CompilerMemoryLimit));
    let mut slow_run = pin!(run_module(2000, 1, 4 << 30));
    tokio::select! {
        biased;
        output = &mut slow_run => panic!("the small module waited for the large one: {output:?}"),
        output = run_module(2, 600_000, 1 << 20) => assert_eq!(output, Ok("".into())),
    }
    assert_eq!(slow_run.await, Err(TaskError::CompilerTimeLimit));
}

#[tokio::test]
async fn invalid_module_is_a_start_error() {
    let execution = WasiSandbox::new(EXECUTABLE).run_module("print(1)".into(), Invocation::default()).await;
    assert!(matches!(execution.output, Err(TaskError::Start(_))));
}
