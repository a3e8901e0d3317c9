//! Runs `jesper-bench` against pools of node processes. It needs the `jesper` binary in the same target
//! directory, which `cargo test --workspace` builds.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use jesper_admin::{DevLayout, DevPool};
use serde_json::{Value, json};
use tempfile::TempDir;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_jesper-bench");

fn run_bench(directory: &TempDir, arguments: &str) -> Output {
    Command::new(EXECUTABLE).current_dir(directory).args(arguments.split(' ')).output().unwrap()
}

#[track_caller]
fn run_for_json(directory: &TempDir, arguments: &str) -> Value {
    let output = run_bench(directory, &format!("{arguments} --json"));
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

#[track_caller]
fn assert_fails_with(directory: &TempDir, arguments: &str, expected: &str) {
    let output = run_bench(directory, arguments);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && stderr.contains(expected), "{arguments}: {stderr}");
}

fn start_pool(directory: &TempDir) -> DevPool {
    let executable = Path::new(EXECUTABLE).with_file_name("jesper");
    let pool = DevPool::create(&directory.path().join("pool"), &executable, &DevLayout::new(6, 1)).unwrap();
    pool.start_all().unwrap();
    pool
}

#[test]
fn replay_runs_every_operation_and_check_detects_a_changed_answer() {
    let directory = TempDir::new().unwrap();
    let _pool = start_pool(&directory);
    let steps = [
        (json!({"op": "get"}), json!({"status": "absent", "version": null})),
        (json!({"op": "put", "size": 3_000_000}), json!({"status": "ok", "version": 1})),
        (json!({"op": "get", "lab": 1}), json!({"status": "ok", "version": 1})),
        (json!({"op": "fault", "action": "pause", "target_lab": 5}), json!({"status": "ok"})),
        (json!({"op": "put", "key": "é", "size": 0}), json!({"status": "ok", "version": 1})),
        (json!({"op": "fault", "action": "resume", "target_lab": 5}), json!({"status": "ok"})),
        (json!({"op": "range", "start": "", "end": null, "limit": 9}), json!({"keys": ["k", "é"]})),
        (json!({"op": "delete"}), json!({"status": "ok", "version": 2})),
        (json!({"op": "get"}), json!({"status": "absent", "version": 2})),
        (json!({"op": "history"}), json!({"status": "ok", "versions": [2, 1]})),
        (json!({"op": "task", "task": "t", "worker": 1, "attempt": 0}), json!({"credited_worker": 1})),
        (json!({"op": "task", "task": "t", "worker": 2, "attempt": 1}), json!({"credited_worker": 1})),
        (json!({"op": "equivocate", "size": 10}), json!({"status": "ok"})),
        (json!({"op": "get"}), json!({"status": "forked"})),
    ];
    let lines = steps.iter().map(|(fields, _)| {
        let mut line =
            json!({"at_us": 0, "client": 0, "lab": 0, "owner": 0, "namespace": "raw", "key": "k", "seed": 1});
        line.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        format!("{line}\r\n\r\n")
    });
    fs::write(directory.path().join("trace"), format!("\u{feff}{}", String::from_iter(lines))).unwrap();

    let report =
        run_for_json(&directory, "replay trace --dir pool --concurrency 1 --history history --timeout 60s");
    assert_eq!(report["tasks"], json!({"accepted": 1, "recounted": 1, "unread_shards": 0}));
    assert_eq!(report["evidence"]["all_labs"]["counts"], json!({"ok": 1}));
    assert_eq!(Vec::from_iter(report["outage"].as_object().unwrap().keys()), ["put with quorum"]);
    assert!(report["nodes"]["network_sent_bytes"].as_u64().unwrap() > 3 * 3_000_000);
    assert!(report["nodes"]["background"]["checkpoints"].is_u64());
    let history = fs::read_to_string(directory.path().join("history")).unwrap();
    assert_eq!(history.lines().count(), steps.len());
    for (line, (_, expected)) in history.lines().zip(&steps) {
        let actual: Value = serde_json::from_str(line).unwrap();
        assert!(expected.as_object().unwrap().iter().all(|(name, value)| actual[name] == *value), "{line}");
    }

    assert_eq!(run_for_json(&directory, "check history --empty-start")["violation_count"], 0);
    fs::write(directory.path().join("history"), history.replace(r#"["k","é"]"#, r#"["k"]"#)).unwrap();
    assert_fails_with(&directory, "check history", "P3 violated on line 7");
    fs::write(directory.path().join("trace"), r#"{"at_us":0,"op":"fault","action":"kill","target_lab":6}"#)
        .unwrap();
    assert_fails_with(&directory, "replay trace --dir pool", "lab index 6 is out of range");
}

#[test]
fn run_keeps_every_promise_through_an_outage_forks_and_resubmissions() {
    let arguments = "run peak --labs 6 --rate 100 --duration 3s --preload 1200 --split-records 150 --fault kill --forks 2 --resubmissions 4 --timeout 30s";
    let report = run_for_json(&TempDir::new().unwrap(), arguments);
    assert_eq!(report["operations"]["fault"]["counts"], json!({"ok": 2}));
    assert_eq!(report["evidence"]["all_labs"]["counts"], json!({"ok": 2}));
    assert!(report["operations"]["put"]["counts"]["ok"].as_u64() > Some(0));
    assert!(report["tasks"]["accepted"].as_u64() > Some(0));
}

#[test]
fn the_parts_of_a_run_merge_into_one_report_and_one_valid_history() {
    let directory = TempDir::new().unwrap();
    let _pool = start_pool(&directory);
    let get_put_count = |report: Value| report["operations"]["put"]["counts"]["ok"].as_u64().unwrap();
    let put_counts = [0, 1].map(|part| {
        let options = format!("--part {part} --parts 2 --report report{part} --history history{part}");
        get_put_count(run_for_json(
            &directory,
            &format!("run uniform --dir pool --rate 100 --duration 1s {options}"),
        ))
    });
    assert_eq!(
        get_put_count(run_for_json(&directory, "merge report0 report1")),
        put_counts[0] + put_counts[1]
    );
    assert_eq!(run_for_json(&directory, "check history0 history1 --empty-start")["violation_count"], 0);
}

#[test]
fn overlapping_runs_report_no_violation_and_their_joint_history_is_complete() {
    let directory = TempDir::new().unwrap();
    let _pool = start_pool(&directory);
    let run_seed = |seed: u64, options: &str| {
        let arguments =
            format!("run peak --dir pool --rate 200 --duration 3s --seed {seed} --history history{seed}");
        run_for_json(&directory, &format!("{arguments} {options}"))
    };
    let report = std::thread::scope(|scope| {
        scope.spawn(|| run_seed(1, "--warmup 100ms --threads 2"));
        run_seed(2, "--burst 200")
    });
    for row in ["burst", "updates before burst", "updates in burst", "reads before burst", "reads in burst"] {
        assert!(report["burst"][row]["max_us"].as_u64() > Some(0), "{row}");
    }
    assert_eq!(run_for_json(&directory, "check history1 history2 --empty-start")["violation_count"], 0);
    assert_fails_with(&directory, "check history1", "P2 violated");
}

#[test]
fn phases_write_one_report_each_and_a_bad_plan_names_its_line() {
    let directory = TempDir::new().unwrap();
    let _pool = start_pool(&directory);
    // Phases start on time, so `a` would otherwise race with the creation of its namespaces.
    run_for_json(&directory, "run peak --dir pool --rate 10 --duration 100ms --seed 7");
    let plan = "load 0 preload uniform --preload 60\n\na 2 run peak --rate 50 --duration 1s\n\
        down 1 outage peak --down lab-00.n00 --duration 3s\n";
    fs::write(directory.path().join("plan"), plan).unwrap();
    let start_at = jesper_types::get_system_time() / 1_000_000;
    let command = format!("phases plan --dir pool --output reports --start-at {start_at}");
    assert!(run_bench(&directory, &command).status.success());
    assert_eq!(run_for_json(&directory, "merge reports/load.json")["operations"]["put"]["counts"]["ok"], 60);
    let report = run_for_json(&directory, "merge reports/a.json");
    assert!(report["saved_value_bytes"].as_u64() > Some(0), "{report}");
    assert!(report["outage"]["put with quorum"]["counts"]["ok"].as_u64() > Some(0));
    assert_eq!(run_for_json(&directory, "merge reports/down.json")["unwritable_shard_count"], 1);
    fs::write(directory.path().join("plan"), format!("{plan}b 1 walk peak")).unwrap();
    assert_fails_with(&directory, &command, "line 5 of the plan is invalid");
}

#[test]
fn growth_phases_in_two_sites_count_shards_and_pass_the_joint_check() {
    let directory = TempDir::new().unwrap();
    let _pool = start_pool(&directory);
    let plan = "create 0 preload growth\nload 3 run growth --rate 100 --duration 2s --clients-per-lab 2\n";
    fs::write(directory.path().join("plan"), plan).unwrap();
    let start_at = jesper_types::get_system_time() / 1_000_000;
    let run_part = |part: u64| {
        let options =
            format!("--part {part} --parts 2 --sites 0:0,1:2 --output out{part} --history out{part}");
        let output =
            run_bench(&directory, &format!("phases plan --dir pool --start-at {start_at} {options}"));
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    };
    std::thread::scope(|scope| {
        scope.spawn(|| run_part(0));
        run_part(1);
    });
    let report = run_for_json(&directory, "merge out0/load.json out1/load.json");
    assert_eq!((&report["shard_count"], &report["group_count"]), (&json!(6), &json!(6)));
    assert!(report["operations"]["put"]["counts"]["ok"].as_u64() > Some(0));
    let slowest = fs::read(directory.path().join("out0/load-slowest.json")).unwrap();
    assert!((2..10).contains(&serde_json::from_slice::<Vec<Value>>(&slowest).unwrap().len()));
    for partition in [0, 1] {
        let command = format!("check out0/{partition}.jsonl out1/{partition}.jsonl --empty-start");
        assert!(run_for_json(&directory, &command)["operation_count"].as_u64() > Some(50));
    }
}

#[test]
fn the_joint_check_detects_a_stale_read_that_a_clock_offset_hides() {
    let directory = TempDir::new().unwrap();
    for (op, status, version, started_us) in [("put", "ok", 1, 1000), ("get", "absent", 0, 900)] {
        let line = json!({
            "at_us": 0, "started_us": started_us, "finished_us": started_us + 10, "op": op, "status": status,
            "version": version, "owner": 0, "namespace": "raw", "key": "k", "size": 1, "seed": 1,
        });
        fs::write(directory.path().join(op), line.to_string()).unwrap();
    }
    for arguments in ["put", "get", "put get", "put get --clock-offsets-us=0:0,100:300"] {
        assert_eq!(run_for_json(&directory, &format!("check {arguments}"))["violation_count"], 0);
    }
    assert_fails_with(&directory, "check put get --clock-offsets-us=0:0,150:300", "P2 violated on line 2");
    assert_fails_with(&directory, "check put get --clock-offsets-us=-300:-150,0:0", "P2 violated on line 2");
    assert_fails_with(&directory, "check put get --clock-offsets-us=0:0", "1 offsets for 2 histories");
}
