//! Retirements and removals that would leave shards without a writer or without five other labs.

use jesper_admin::{CertificateFile, DevLayout};
use jesper_client::Publisher;

use crate::harness::{TestPool, wait_until};
use crate::key_rotation::connect_admin;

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

/// Starts seven labs, and signs the removals `lab-05.toml` and `lab-06.toml`.
fn start_with_signed_removals() -> TestPool {
    let pool = TestPool::start_with(&DevLayout::new(7, 1));
    for lab in ["lab-05", "lab-06"] {
        sign_offline(&pool, &format!("remove {lab}"), &format!("{lab}.toml"));
    }
    pool
}

fn sign_offline(pool: &TestPool, proposal: &str, file_name: &str) {
    pool.run_line(0, &format!("pool {proposal} -o {file_name} --offline --lab-dir pool/lab-00"))
        .assert_success();
    for sponsor_index in 1..4 {
        pool.run_line(0, &format!("pool sign {file_name} --offline --lab-dir pool/lab-0{sponsor_index}"))
            .assert_success();
    }
}

#[test]
fn a_signed_removal_is_not_published_once_it_would_leave_five_labs() {
    let pool = start_with_signed_removals();
    pool.run_line(0, "pool publish lab-06.toml").assert_success();
    pool.run_line(0, "pool publish lab-05.toml").assert_failure(1, "admit another lab");
    pool.run_line(0, "pool publish lab-06.toml").assert_success();
}

#[test]
fn two_removals_that_reach_disjoint_nodes_leave_six_labs() {
    let pool = start_with_signed_removals();
    // A lab without replicas passes the check of the remaining copies.
    for command in ["drain n00 --wait", "set n00 --weight 1", "set n00 --active"] {
        pool.run_line(0, &format!("node {command} --lab-dir pool/lab-05")).assert_success();
    }
    let select_nodes = |indexes: &[usize]| Vec::from_iter(indexes.iter().map(|&index| &pool.nodes()[index]));
    let (minority, majority) = (select_nodes(&[0, 5]), select_nodes(&[1, 2, 3, 4, 6]));
    pool.nodes()[5].kill().unwrap();
    pool.nodes()[5].wipe().unwrap();
    pool.start_nodes(select_nodes(&[5])).unwrap();
    majority.iter().for_each(|node| node.kill().unwrap());
    let minority_output = pool.run_line(0, "pool publish lab-05.toml");
    minority.iter().for_each(|node| node.kill().unwrap());
    pool.start_nodes(majority).unwrap();
    pool.run_line(1, "pool publish lab-06.toml --force").assert_success();
    minority_output.assert_failure(4, "but 5 are required");
}

#[test]
fn two_labs_publish_a_removal_only_on_request() {
    let pool = start_with_signed_removals();
    pool.nodes()[2..].iter().for_each(|node| node.kill().unwrap());
    pool.run_line(0, "pool publish lab-06.toml --force").assert_failure(4, "but 5 are required");
    pool.run_line(0, "pool publish lab-06.toml --force --without-quorum")
        .assert_failure(4, "but 5 are required");
    sign_offline(&pool, "remove lab-06 --without-quorum", "forced.toml");
    pool.run_line(0, "pool publish forced.toml --force").assert_failure(4, "but 5 are required");
    pool.run_line(0, "pool publish forced.toml --force --without-quorum").assert_success();
    let labs = pool.run_line(0, "pool labs --json").assert_success();
    assert!(String::from_utf8_lossy(&labs.stdout).contains("removed"));
}

/// Reserves the removal of lab-06, as a command does that then stops.
async fn start_with_reserved_removal() -> TestPool {
    let pool = start_with_signed_removals();
    let client = connect_admin(&pool).await.records().clone();
    let file =
        CertificateFile::load(&pool.get_path("lab-06.toml"), client.get_membership().pool_id()).unwrap();
    let request = file.create_request(client.lab()).unwrap();
    assert!(Publisher::new(vec![client.clone()], client.lab()).collect_votes(&request).await.0.has_quorum());
    pool
}

#[tokio::test]
async fn a_reserved_removal_excludes_another_one_until_it_is_published() {
    let pool = start_with_reserved_removal().await;
    pool.run_line(0, "pool publish lab-05.toml --force")
        .assert_failure(4, "another change has a reservation");
    pool.run_line(0, "pool publish lab-06.toml --force").assert_success();
    pool.run_line(0, "pool publish lab-05.toml --force").assert_failure(1, "admit another lab");
}

#[tokio::test]
async fn a_certificate_is_published_on_request_although_a_lost_one_has_the_reservation() {
    let pool = start_with_reserved_removal().await;
    pool.run_line(0, "pool publish lab-05.toml --force").assert_failure(4, "add --without-quorum");
    pool.run_line(0, "pool publish lab-05.toml --force --without-quorum")
        .assert_failure(4, "has a reservation");
    sign_offline(&pool, "remove lab-05 --without-quorum", "forced.toml");
    pool.run_line(0, "pool publish forced.toml --force --without-quorum").assert_success();
    pool.run_line(0, "pool publish lab-06.toml --force").assert_failure(1, "admit another lab");
}

#[test]
fn status_shows_a_removed_labs_data_until_the_sponsors_have_it_erased() {
    const VALUE: &str = "a value that must be erased";
    let pool = start_with_signed_removals();
    pool.run_line(6, "namespace create raw --shared").assert_success();
    pool.run_with_stdin(6, &["put", "-", "lab-06:raw/a"], VALUE.as_bytes()).assert_success();
    let find_description = || {
        let status = pool.run_line(0, "status --json").parse_json();
        let mut problems = status["problems"].as_array().unwrap().iter();
        let problem = problems.find(|problem| problem["kind"] == "removed_lab_data")?;
        problem["description"].as_str().map(String::from)
    };
    let publish_period = |period: &str| {
        pool.run_line(
            0,
            &format!("pool remove lab-06 --erase-after {period} -o {period}.toml --lab-dir pool/lab-00"),
        )
        .assert_success();
        (1..4).for_each(|index| {
            drop(
                pool.run_line(0, &format!("pool sign {period}.toml --lab-dir pool/lab-0{index}"))
                    .assert_success(),
            )
        });
    };
    let is_stored = || {
        let files =
            pool.nodes()[..6].iter().flat_map(|node| std::fs::read_dir(&node.data_directory).unwrap());
        let mut contents = files.filter_map(|file| std::fs::read(file.ok()?.path()).ok());
        contents.any(|bytes| bytes.windows(VALUE.len()).any(|window| window == VALUE.as_bytes()))
    };
    assert_eq!(find_description(), None);
    pool.run_line(0, "pool publish lab-06.toml --force").assert_success();
    wait_until("status shows the data", || {
        find_description()
            .is_some_and(|text| text.contains("of the removed lab lab-06; its removal states no period"))
    });
    assert!(is_stored());
    let command = "pool remove lab-06 -o again.toml --lab-dir pool/lab-00";
    pool.run_line(0, command).assert_failure(1, "already removed");
    pool.run_line(0, &format!("{command} --erase-after 0s")).assert_failure(2, "between 1s and");

    publish_period("2s");
    wait_until("no disk holds the value", || find_description().is_none() && !is_stored());
    pool.run_line(0, "--timeout 2s get lab-06:raw/a --allow-stale").assert_exit_code(4);
}
