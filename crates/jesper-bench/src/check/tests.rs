//! Each check accepts a correct history and rejects the same history with one answer changed.

use serde_json::{Value, json};

use super::Promise::*;
use super::*;

/// Returns an `ok` line from `started_us` to `started_us + 5` with `fields` overriding the defaults.
fn create_line(op: &str, started_us: u64, fields: Value) -> HistoryLine {
    let mut line = json!({
        "at_us": started_us, "started_us": started_us, "finished_us": started_us + 5, "op": op, "status": "ok",
        "owner": 0, "namespace": "raw", "key": "k", "size": 1, "seed": 1, "start": "", "task": "t", "worker": 1, "attempt": 0,
    });
    line.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    serde_json::from_value(line).unwrap()
}

fn create_access(op: &str, started_us: u64, version: u64, value: u8) -> HistoryLine {
    create_line(op, started_us, json!({"version": version, "sha256": hex::encode([value; 32])}))
}

fn create_refused_put(started_us: u64, value: u8) -> HistoryLine {
    create_line("put", started_us, json!({"status": "refused", "sha256": hex::encode([value; 32])}))
}

/// Requires that `prefix` followed by `correct` passes, and followed by `wrong` violates `expected`.
#[track_caller]
fn assert_detects(prefix: &[HistoryLine], correct: HistoryLine, wrong: HistoryLine, expected: Promise) {
    let list_promises = |last| {
        let violations = check_history(&[prefix, &[last]].concat(), CheckOptions::default());
        Vec::from_iter(violations.iter().map(|violation| violation.promise))
    };
    assert_eq!(list_promises(correct), []);
    assert_eq!(list_promises(wrong), [expected]);
}

fn create_two_puts() -> [HistoryLine; 2] {
    [create_access("put", 10, 1, 1), create_access("put", 30, 2, 2)]
}

#[test]
fn detects_missing_receipts_and_lost_writes() {
    let create_put = |count| create_line("put", 0, json!({"version": 1, "receipt_count": count}));
    assert_detects(&[], create_put(3), create_put(2), P1);
    assert_detects(&create_two_puts(), create_access("put", 50, 3, 3), create_access("put", 50, 2, 3), P1);
}

#[test]
fn detects_stale_future_and_wrong_reads() {
    let puts = create_two_puts();
    let create_absent = |started_us| create_line("get", started_us, json!({"status": "absent"}));
    assert_detects(&puts, create_access("get", 33, 1, 1), create_access("get", 40, 1, 1), P2);
    assert_detects(&puts, create_access("get", 27, 2, 2), create_access("get", 20, 2, 2), P2);
    assert_detects(&puts, create_access("get", 40, 2, 2), create_access("get", 40, 2, 9), P2);
    assert_detects(&puts, create_absent(12), create_absent(20), P2);
}

#[test]
fn a_refused_write_takes_effect_at_most_once_and_never_disappears() {
    let mut prefix = vec![create_access("put", 10, 1, 1), create_refused_put(30, 2)];
    assert_detects(&prefix, create_access("get", 90, 2, 2), create_access("get", 90, 2, 9), P2);
    assert_detects(&prefix, create_access("get", 90, 1, 1), create_access("get", 20, 2, 2), P2);
    assert_detects(&prefix, create_access("put", 90, 3, 3), create_access("put", 90, 4, 3), P2);
    prefix.push(create_access("get", 50, 2, 2));
    assert_detects(&prefix, create_access("get", 52, 1, 1), create_access("get", 60, 1, 1), P2);
}

#[test]
fn a_version_of_unknown_content_does_not_use_up_another_versions_write() {
    let listing = create_line("range", 50, json!({"keys": ["k"], "versions": [2]}));
    let prefix =
        [create_access("put", 10, 1, 1), create_refused_put(20, 2), create_refused_put(30, 3), listing];
    assert_detects(&prefix, create_access("get", 90, 3, 3), create_access("get", 90, 3, 9), P2);
}

#[test]
fn detects_an_incomplete_key_history() {
    let create_history =
        |versions: &[u64]| create_line("history", 50, json!({"version": 2, "versions": versions}));
    assert_detects(&create_two_puts(), create_history(&[2, 1]), create_history(&[2]), P2);
}

#[test]
fn detects_wrong_ranges() {
    let create_range = |started_us, keys: &[&str], limit| {
        create_line("range", started_us, json!({"keys": keys, "limit": limit, "end": "x"}))
    };
    let prefix = [create_access("put", 10, 1, 1), create_line("delete", 50, json!({"version": 2}))];
    assert_detects(&prefix, create_range(12, &[], 9), create_range(20, &[], 9), P3);
    assert_detects(&prefix, create_range(47, &[], 9), create_range(40, &[], 9), P3);
    assert_detects(&prefix, create_range(52, &["k"], 9), create_range(60, &["k"], 9), P3);
    assert_detects(&prefix, create_range(7, &["k"], 9), create_range(0, &["k"], 9), P3);
    assert_detects(&prefix, create_range(20, &["a"], 1), create_range(20, &["m"], 1), P3);
    assert_detects(&prefix, create_range(20, &["a", "k"], 9), create_range(20, &["k", "a"], 9), P3);
    assert_detects(&prefix, create_range(20, &["k", "w"], 9), create_range(20, &["k", "x"], 9), P3);
    let create_listing = |version| create_line("range", 50, json!({"keys": ["k"], "versions": [version]}));
    assert_detects(&create_two_puts(), create_listing(2), create_listing(1), P2);
}

#[test]
fn detects_a_task_that_is_credited_twice() {
    let create_task = |worker| create_line("task", 0, json!({"credited_worker": worker}));
    assert_detects(&[create_task(1)], create_task(1), create_task(2), P4);
}

#[test]
fn detects_late_missing_and_false_evidence() {
    let create_fork = |time: Option<u64>| {
        create_line("equivocate", 0, json!({"evidence": {"first_node_us": 9, "all_labs_us": time}}))
    };
    assert_detects(&[], create_fork(Some(30_000_000)), create_fork(Some(31_000_000)), P5);
    assert_detects(&[], create_fork(Some(9)), create_fork(None), P5);
    let create_get = |owner| create_line("get", 20, json!({"status": "forked", "owner": owner}));
    assert_detects(&[create_fork(Some(9))], create_get(0), create_get(1), P5);
}

#[test]
fn options_change_what_the_checker_assumes() {
    let passes = |history: &[HistoryLine], options| check_history(history, options).is_empty();
    let defaults = CheckOptions::default();
    let old_value = [create_access("get", 0, 7, 1)];
    assert!(
        passes(&old_value, defaults) && !passes(&old_value, CheckOptions { empty_start: true, ..defaults })
    );
    let gap = [create_access("put", 0, 1, 1), create_access("put", 10, 5, 2)];
    assert!(!passes(&gap, defaults) && passes(&gap, CheckOptions { partial: true, ..defaults }));
    let reordered = [create_access("put", 10, 1, 1), create_access("put", 0, 2, 2)];
    assert!(
        !passes(&reordered, defaults) && passes(&reordered, CheckOptions { clock_skew_us: 5, ..defaults })
    );
}
