//! `jesper dev`.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use tempfile::TempDir;

use crate::harness::{TestPool, run_jesper, wait_until};

fn list_pids(pool: &TestPool) -> Vec<Option<u64>> {
    let nodes = pool.run(0, &["dev", "status", "--dir", "pool", "--json"]).parse_json_lines();
    nodes.iter().map(|node| node["pid"].as_u64()).collect()
}

#[test]
fn start_down_and_up_control_the_node_processes() {
    let pool = TestPool::start();
    let initial_pids = list_pids(&pool);
    assert_eq!(initial_pids.iter().flatten().count(), 6);

    pool.nodes()[0].kill().unwrap();
    assert_eq!(list_pids(&pool)[0], None);
    pool.run(0, &["dev", "start", "--dir", "pool", "lab-00.n00"]).assert_success();
    let pids = list_pids(&pool);
    assert!(pids[0].is_some() && pids[1..] == initial_pids[1..]);
    pool.run(0, &["dev", "start", "--dir", "pool", "n99"]).assert_failure(1, "no node named \"n99\"");

    pool.run(0, &["dev", "down", "--dir", "pool"]).assert_success();
    assert_eq!(list_pids(&pool), [None; 6]);
    pool.run(0, &["dev", "up", "--dir", "pool", "--detach"]).assert_success();
    assert_eq!(list_pids(&pool).iter().flatten().count(), 6);
}

#[test]
#[cfg(target_os = "linux")]
fn nodes_end_with_a_killed_foreground_command() {
    let pool = TestPool::start();
    pool.kill_all().unwrap();
    let mut command = pool.build_command(0);
    let mut child = command.args(["dev", "up", "--dir", "pool"]).stdout(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
    let running_count = list_pids(&pool).iter().flatten().count();
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(first_line.unwrap().unwrap().contains("ready"));
    assert_eq!(running_count, 6);
    wait_until("all nodes have ended", || list_pids(&pool) == [None; 6]);
}

#[test]
fn hosts_with_one_seed_create_the_same_pool_and_disjoint_nodes() {
    let directory = TempDir::new().unwrap();
    let create_pool = |host| {
        let layout =
            ["--labs", "6", "--nodes-per-lab", "1-3", "--hosts", "a.invalid,b.invalid", "--seed", "test"];
        let arguments =
            [&["dev", "up", "--no-start", "--dir", host, "--local-host", host], &layout[..]].concat();
        run_jesper(directory.path(), &arguments).assert_success();
        let nodes =
            run_jesper(directory.path(), &["dev", "status", "--dir", host, "--json"]).parse_json_lines();
        let names: Vec<_> = nodes.iter().map(|node| node["node"].to_string()).collect();
        (fs::read_to_string(directory.path().join(host).join("pool.toml")).unwrap(), names)
    };
    let ((first_config, first_names), (second_config, second_names)) =
        (create_pool("a.invalid"), create_pool("b.invalid"));
    assert_eq!(first_config, second_config);
    assert_eq!((first_names.len(), second_names.len()), (6, 6));
    assert!(first_names.iter().all(|name| !second_names.contains(name)));
}

#[test]
fn first_lab_nodes_sets_the_size_of_one_lab() {
    let directory = TempDir::new().unwrap();
    let arguments = ["dev", "up", "--no-start", "--dir=pool", "--labs=6", "--first-lab-nodes=5"];
    run_jesper(directory.path(), &arguments).assert_success();
    let nodes = run_jesper(directory.path(), &["dev", "status", "--dir=pool", "--json"]).parse_json_lines();
    let first_lab_count = nodes.iter().filter(|node| node["node"].to_string().contains("lab-00.")).count();
    assert_eq!((first_lab_count, nodes.len()), (5, 15));
}

#[test]
fn invalid_layouts_are_refused_and_create_nothing() {
    let directory = TempDir::new().unwrap();
    let cases = [
        ("--labs=5", 1, "at least 6 labs"),
        ("--nodes-per-lab=0", 1, "1 to 2048 nodes per lab"),
        ("--limit=split_records=9", 2, "split_record_count"),
        ("--limit=audit_interval_ms=0", 1, "audit_interval_ms is 0"),
        ("--tier=5,1GB,10", 1, "must start at 0"),
        ("--lab-sites=1,4", 1, "increasing indexes from 0 to at most 7"),
        ("--lab-sites=0,4,4", 1, "increasing indexes"),
        ("--lab-sites=0,8", 1, "increasing indexes"),
        ("--hosts=a b", 1, "HOST:PORT"),
    ];
    for (flag, exit_code, message) in cases {
        run_jesper(directory.path(), &["dev", "up", "--no-start", "--dir", "pool", flag])
            .assert_failure(exit_code, message);
        assert!(!directory.path().join("pool").exists(), "{flag}");
    }
}
