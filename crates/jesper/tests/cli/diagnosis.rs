//! What `status`, logs and metrics show about slow nodes and corrupt values.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use jesper_admin::{DevLayout, DevNode};
use jesper_client::RecordClient;
use jesper_types::{ClientConfig, Key, Operation};
use serde_json::Value;
use tokio::runtime::Runtime;

use crate::harness::wait_until;
use crate::status::{ADDRESS, get_status, start_pool_with_value};

/// Returns the value of the sample `name`, which includes its labels.
pub fn read_metric(node: &DevNode, name: &str) -> f64 {
    let mut connection = std::net::TcpStream::connect(node.metrics_address.unwrap()).unwrap();
    connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut text = String::new();
    connection.read_to_string(&mut text).unwrap();
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no sample {name} in {text}")).parse().unwrap()
}

fn list_problem_nodes(status: &Value, kind: &str) -> BTreeSet<String> {
    let problems = status["problems"].as_array().unwrap().iter().filter(|problem| problem["kind"] == kind);
    problems.map(|problem| problem["node"].as_str().unwrap().into()).collect()
}

fn has_log_entry(node: &DevNode, text: &str) -> bool {
    std::fs::read_to_string(node.get_log_path()).unwrap().contains(text)
}

#[test]
fn status_logs_and_metrics_name_three_replicas_that_stall() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    let (writer, replicas) = (&pool.nodes()[0], pool.locate_replicas(ADDRESS));
    let stalled = &replicas[..3];
    let expected = BTreeSet::from_iter(stalled.iter().map(|node| node.name.clone()));
    std::thread::scope(|scope| {
        let checks = scope.spawn(|| {
            wait_until("status names exactly the stalled replicas", || {
                let status = get_status(&pool);
                let report_count = status.to_string().matches("lab-00.n00 waits").count();
                status["health"] == "degraded"
                    && list_problem_nodes(&status, "slow_node") == expected
                    && report_count == 3
            })
        });
        let writes = scope.spawn(|| {
            // `jesper put` first reads its namespace's settings, so a stall would rarely meet a commit.
            let config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
            let (client, runtime) = (RecordClient::from_config(&config).unwrap(), Runtime::new().unwrap());
            while !checks.is_finished() {
                let operation = Operation::Put { value: "value".into(), metadata: Vec::new() };
                let write = client.write(Key::new("raw", "other").unwrap(), operation, Default::default());
                runtime.block_on(write).unwrap();
            }
            checks.join().unwrap();
        });
        while !writes.is_finished() {
            stalled.iter().for_each(|node| node.pause().unwrap());
            std::thread::sleep(Duration::from_millis(900));
            stalled.iter().for_each(|node| node.resume().unwrap());
            std::thread::sleep(Duration::from_millis(100));
        }
    });
    let read_latency_sum = |node: &DevNode| {
        read_metric(writer, &format!("jesper_peer_receipt_seconds_sum{{lab=\"{}\"}}", node.lab_name))
    };
    assert!(stalled.iter().all(|node| read_latency_sum(node) > read_latency_sum(replicas[4]).max(2.0)));
    assert!(has_log_entry(writer, "slow to send receipts"));
    wait_until("status has each node's version", || {
        let nodes = get_status(&pool)["nodes"].as_array().unwrap().clone();
        nodes.iter().filter(|node| node["version"] == env!("CARGO_PKG_VERSION")).count() == 6
    });
}

#[test]
fn an_operator_sees_the_failed_audits_of_their_own_node() {
    let mut layout = DevLayout::new(8, 2);
    layout.settings.limits.audit_interval_ms = 200;
    let pool = start_pool_with_value(&layout);
    let node = pool.locate_replicas(ADDRESS)[0];
    // The node can repair the value before an audit, so the test damages it until an audit fails.
    wait_until("the node logs its failed audit", || {
        for path in std::fs::read_dir(&node.data_directory).unwrap().map(|entry| entry.unwrap().path()) {
            let bytes = std::fs::read(&path).unwrap_or_default();
            if path.extension().is_some_and(|extension| extension == "parity") {
                let _ = std::fs::remove_file(path);
            } else if let Some(index) = bytes.chunks(2048).position(|chunk| chunk == [1; 2048]) {
                std::fs::File::options()
                    .write(true)
                    .open(path)
                    .unwrap()
                    .write_all_at(&[2], 2048 * index as u64)
                    .unwrap();
            }
        }
        has_log_entry(node, "this node failed a storage audit")
    });
    assert!(has_log_entry(node, "corrupt") && read_metric(node, "jesper_own_failed_audits_total") > 0.0);
    let status = pool.run(0, &["status", "--lab", &node.lab_name, "--json"]).parse_json();
    assert_eq!(list_problem_nodes(&status, "failed_audit"), [node.name.clone()].into());
}

#[test]
fn logs_show_terms_seals_peers_and_repairs_from_parity() {
    let mut layout = DevLayout::new(6, 1);
    layout.settings.limits.split_record_count = 4;
    let pool = start_pool_with_value(&layout);
    let (writer, replica) = (&pool.nodes()[0], pool.locate_replicas(ADDRESS)[0]);
    assert!(has_log_entry(writer, "starting a term as the writer"));
    (0..8).for_each(|index| drop(pool.put_value(&format!("raw/{index}"), "value")));
    wait_until("the writer and a replica log the split", || {
        [writer, replica].iter().all(|node| has_log_entry(node, "a shard is sealed owner=\"lab-00\" "))
    });

    let count_lines = |text: &str| {
        let log = std::fs::read_to_string(writer.get_log_path()).unwrap();
        log.lines().filter(|line| line.contains(text) && line.contains(&replica.name)).count()
    };
    wait_until("the writer considers the replica up", || {
        count_lines("is down") == count_lines("is up again")
    });
    let down_count = count_lines("is down");
    replica.stop().unwrap();
    wait_until("the writer logs the stop", || count_lines("is down") > down_count);
    let path = replica.data_directory.join("identity");
    std::fs::OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0x55; 20], 25).unwrap();
    pool.start_nodes([replica]).unwrap();
    assert!(has_log_entry(replica, "rebuilt damaged data from parity file=\"identity\""));
    wait_until("the writer logs the return", || count_lines("is up again") > down_count);
}
