//! The checks before a node stops, and several nodes on one machine.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use jesper_admin::{DevLayout, NodeConfig};

use crate::harness::{run_jesper, wait_until};
use crate::status::{ADDRESS, start_pool_with_value};

#[test]
fn ok_to_stop_counts_remaining_members_and_names_the_missing_one() {
    let pool =
        start_pool_with_value(&DevLayout { node_counts: vec![2, 1, 1, 1, 1, 1], ..DevLayout::default() });
    let check_stop = |names: &[&str]| pool.run(1, &[&["node", "ok-to-stop"], names].concat());
    wait_until("one node can stop", || check_stop(&["n00"]).exit_code == Some(0));
    check_stop(&["n00", "lab-02.n00"]).assert_exit_code(4);
    check_stop(&["n09"]).assert_failure(2, "no node named \"lab-01.n09\"");

    pool.find_node("lab-03.n00").unwrap().kill().unwrap();
    check_stop(&["n00"]).assert_failure(4, "lab-03.n00");
    wait_until("the stopped node counts only once", || check_stop(&["lab-03.n00"]).exit_code == Some(0));
}

#[test]
fn a_blocked_drain_names_the_absent_owner() {
    let pool = start_pool_with_value(&DevLayout::new(8, 1));
    let replica = pool.locate_replicas(ADDRESS)[0];
    let (lab, node) = replica.name.split_once('.').unwrap();
    pool.find_node("lab-00.n00").unwrap().kill().unwrap();
    let lab_directory = pool.directory().join(lab).display().to_string();
    let mut command = pool.build_command(0);
    command.args(["node", "drain", node, "--wait", "--lab-dir", &lab_directory]);
    let mut drain = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(drain.stderr.take().unwrap()).lines().map(Result::unwrap);
    let is_named = lines.any(|line| line.contains("shards of lab lab-00: none of its nodes answers"));
    drain.kill().and_then(|()| drain.wait()).unwrap();
    assert!(is_named);
}

#[test]
fn nodes_on_consecutive_ports_get_distinct_addresses() {
    let directory = tempfile::tempdir().unwrap();
    run_jesper(directory.path(), &["lab", "create", "ada", "--lab-dir", "ada"]).assert_success();
    let ports = (7400..7404).flat_map(|port| {
        let (name, address) = (format!("n{port}"), format!("host.example:{port}"));
        run_jesper(directory.path(), &["node", "add", &name, "--address", &address, "--lab-dir", "ada"])
            .assert_success();
        let config = NodeConfig::load(&directory.path().join("ada/nodes").join(name)).unwrap();
        [config.listen_address.port(), config.metrics_address.unwrap().port()]
    });
    assert_eq!(Vec::from_iter(ports), [7400, 9400, 7401, 9401, 7402, 9402, 7403, 9403]);
}
