//! Retirements and removals that would leave shards without a writer or without five other labs.

use jesper_admin::DevLayout;

use crate::harness::{TestPool, wait_until};

#[test]
fn the_last_node_of_a_lab_is_retired_only_by_force_and_status_then_reports_the_lab() {
    let pool = TestPool::start_with(&DevLayout::new(7, 1));
    pool.run_line(0, "node drain n00 --wait --lab-dir pool/lab-06").assert_success();
    pool.run_line(0, "node retire n00 --lab-dir pool/lab-06").assert_failure(1, "the lab's last node");
    pool.run_line(0, "node retire n00 --force --lab-dir pool/lab-06").assert_success();
    wait_until("status reports the lab", || {
        let status = pool.run_line(0, "status --json").parse_json();
        let mut problems = status["problems"].as_array().unwrap().iter();
        problems.any(|problem| problem["kind"] == "no_writer" && problem["lab"] == "lab-06")
    });
}

#[test]
fn a_signed_removal_is_not_published_once_it_would_leave_five_labs() {
    let pool = TestPool::start_with(&DevLayout::new(7, 1));
    for lab in ["lab-05", "lab-06"] {
        pool.run_line(0, &format!("pool remove {lab} -o {lab}.toml --offline --lab-dir pool/lab-00"))
            .assert_success();
        for sponsor_index in 1..4 {
            pool.run_line(0, &format!("pool sign {lab}.toml --offline --lab-dir pool/lab-0{sponsor_index}"))
                .assert_success();
        }
    }
    pool.run_line(0, "pool publish lab-06.toml").assert_success();
    pool.run_line(0, "pool publish lab-05.toml").assert_failure(1, "admit another lab");
    pool.run_line(0, "pool publish lab-06.toml").assert_success();
}
