//! `jesper locate`.

use jesper_admin::DevLayout;
use serde_json::json;

use crate::harness::{TestPool, wait_until};
use crate::status::{ADDRESS, save_first_value};

#[test]
fn locate_names_lagging_replicas_and_the_preferred_writer() {
    let pool =
        TestPool::start_with(&DevLayout { node_counts: vec![2, 1, 1, 1, 1, 1], ..DevLayout::default() });
    // A node that starts before the preferred one would keep the shard for a minute after a write.
    wait_until("the preferred node is the writer", || {
        let location = pool.run(0, &["locate", ADDRESS, "--json"]).parse_json();
        location["writer"] == location["preferred_writer"]
    });
    save_first_value(&pool);
    let locate = || pool.run(0, &["locate", "--lag", ADDRESS, "--json"]).parse_json();
    wait_until("the preferred node writes, and no replica lags", || {
        let location = locate();
        location["writer"] == location["preferred_writer"] && location["lagging_replicas"] == json!([])
    });
    let preferred_writer = locate()["writer"].as_str().unwrap().to_owned();
    let replica = pool.locate_replicas(ADDRESS)[0];
    pool.find_node(&preferred_writer).unwrap().kill().unwrap();
    replica.kill().unwrap();
    pool.run_with_stdin(0, &["--timeout=60s", "put", "-", ADDRESS], b"new").assert_success();

    let expected = format!("({preferred_writer} is preferred)");
    assert!(pool.run(0, &["locate", ADDRESS]).into_text().contains(&expected));
    wait_until("only the stopped replica lags", || locate()["lagging_replicas"] == json!([replica.name]));
}
