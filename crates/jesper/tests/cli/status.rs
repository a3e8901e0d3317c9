//! `jesper status`, and what it shows while nodes stop, restart and are destroyed.

use std::sync::atomic::{AtomicBool, Ordering};

use jesper_admin::DevLayout;
use serde_json::{Value, json};

use crate::harness::{TestPool, wait_until};

pub const ADDRESS: &str = "lab-00:raw/key";

pub fn start_pool_with_value(layout: &DevLayout) -> TestPool {
    let pool = TestPool::start_with(layout);
    save_first_value(&pool);
    pool
}

pub fn save_first_value(pool: &TestPool) {
    pool.run(0, &["namespace", "create", "raw", "--shared"]).assert_success();
    pool.run_with_stdin(0, &["put", "-", ADDRESS], &[1; 5000]).assert_success();
}

pub fn get_status(pool: &TestPool) -> Value {
    pool.run(0, &["status", "--lab", "lab-00", "--json"]).parse_json()
}

pub fn find_problem<'a>(status: &'a Value, kind: &str) -> Option<&'a Value> {
    status["problems"].as_array().unwrap().iter().find(|problem| problem["kind"] == kind)
}

#[test]
fn status_names_stopped_replicas_and_the_loss_of_a_quorum() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    wait_until("the pool is healthy", || {
        pool.run(1, &["status", "--json"]).parse_json()["copy_counts"] == json!({ "5": 6 })
    });
    let status = get_status(&pool);
    assert_eq!((&status["health"], &status["problems"]), (&json!("healthy"), &json!([])));
    // The value and the namespace's record each add about 1,300 bytes of headers and index.
    assert!((7000..8000).contains(&status["quota"]["used_bytes"].as_u64().unwrap()));
    assert_eq!(status["quota"]["limit_bytes"], 10_000_000_000_000u64);

    let replicas = pool.locate_replicas(ADDRESS);
    replicas[0].kill().unwrap();
    let status = get_status(&pool);
    assert_eq!((&status["health"], &status["copy_counts"]), (&json!("degraded"), &json!({ "4": 1 })));
    assert_eq!(find_problem(&status, "unreachable_node").unwrap()["node"], *replicas[0].name);

    replicas[1..3].iter().for_each(|replica| replica.kill().unwrap());
    let text = pool.run(0, &["status"]).into_text();
    assert!(
        text.contains("critical")
            && text.contains("2 of 5 copies and no quorum")
            && text.contains("Next step:"),
        "{text}"
    );
    pool.start_all().unwrap();
    wait_until("the pool has recovered", || get_status(&pool)["health"] == "healthy");
}

#[test]
fn three_replicas_have_a_quorum_only_with_the_running_writer() {
    let pool =
        start_pool_with_value(&DevLayout { node_counts: vec![2, 1, 1, 1, 1, 1], ..DevLayout::default() });
    wait_until("the shard has five copies", || get_status(&pool)["copy_counts"] == json!({ "5": 1 }));
    let writer_name = pool.run(0, &["locate", ADDRESS, "--json"]).parse_json()["writer"].clone();
    let writer = pool.nodes().iter().find(|node| writer_name == *node.name).unwrap();
    let replicas = pool.locate_replicas(ADDRESS);
    replicas[..2].iter().for_each(|replica| replica.kill().unwrap());
    wait_until("the shard has three copies and a quorum", || get_status(&pool)["health"] == "degraded");
    let reports_writer = || {
        find_problem(&get_status(&pool), "no_quorum")
            .is_some_and(|problem| problem["description"].as_str().unwrap().contains("its last writer"))
    };
    writer.kill().unwrap();
    wait_until("status reports the last writer", reports_writer);
    pool.start_nodes([writer]).unwrap();
    wait_until("status reports the restarted writer's term", reports_writer);
    pool.start_nodes([replicas[0]]).unwrap();
    wait_until("the shard has a quorum again", || get_status(&pool)["health"] == "degraded");
}

#[test]
fn status_of_a_lab_reports_its_missing_copies_of_other_labs_shards() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    pool.nodes()[0].kill().unwrap();
    wait_until("status lists the five shards that the node replicates", || {
        let status = pool.run(1, &["status", "--lab", "lab-00", "--json"]).parse_json();
        let problems = status["problems"].as_array().unwrap().iter();
        let is_foreign_copy = |problem: &&Value| {
            problem["owner"] != "lab-00"
                && problem["description"].as_str().unwrap().contains("missing: lab-00.n00")
        };
        status["shard_count"] == 1 && problems.filter(is_foreign_copy).count() == 5
    });
}

#[test]
fn status_reports_possible_loss_by_key_range_after_three_replicas_are_destroyed() {
    let mut layout = DevLayout::new(9, 1);
    layout.settings.limits.repair_grace_ms = 15_000;
    let pool = start_pool_with_value(&layout);
    let destroyed = &pool.locate_replicas(ADDRESS)[..3];
    destroyed.iter().for_each(|node| node.kill().unwrap());
    for node in destroyed {
        let lab_directory = format!("pool/{}", node.lab_name);
        pool.run(0, &["node", "retire", &node.name, "--force", "--lab-dir", &lab_directory]).assert_success();
    }
    wait_until("the shard has five copies again", || get_status(&pool)["copy_counts"] == json!({ "5": 1 }));
    let status = get_status(&pool);
    let loss = find_problem(&status, "possible_loss").unwrap();
    assert_eq!((&loss["owner"], &loss["start"], &loss["end"]), (&json!("lab-00"), &json!(""), &Value::Null));
    pool.run(0, &["get", ADDRESS]).assert_failure(4, "jesper accept-loss");
    pool.run(0, &["accept-loss"]).assert_success();
    assert_eq!(pool.run(0, &["get", ADDRESS]).assert_success().stdout, [1; 5000]);
}

#[test]
fn rolling_restart_that_waits_for_health_fails_no_request() {
    let pool =
        start_pool_with_value(&DevLayout { node_counts: vec![2, 1, 1, 1, 1, 1], ..DevLayout::default() });
    let has_started_requests = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let restarts = scope.spawn(|| {
            wait_until("requests have started", || has_started_requests.load(Ordering::Relaxed));
            for node in pool.nodes() {
                node.stop().unwrap();
                pool.start_nodes([node]).unwrap();
                wait_until("the node has caught up", || get_status(&pool)["health"] == "healthy");
            }
        });
        for index in (0..).take_while(|_| !restarts.is_finished()) {
            pool.run_with_stdin(0, &["put", "-", ADDRESS], format!("{index}").as_bytes()).assert_success();
            assert_eq!(pool.run(3, &["get", ADDRESS]).into_text(), format!("{index}"));
            has_started_requests.store(true, Ordering::Relaxed);
        }
    });
}
