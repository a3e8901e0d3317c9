//! `status --check`, and the pages of `status --serve` during an outage.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};

use jesper_admin::DevLayout;

use crate::harness::{TestPool, wait_until};
use crate::status::{ADDRESS, start_pool_with_value};

struct StatusServer {
    process: Child,
    address: String,
}

impl StatusServer {
    fn start(pool: &TestPool) -> Self {
        let mut command = pool.build_command(0);
        let mut process =
            command.args(["status", "--serve", "127.0.0.1:0"]).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        Self { process, address: line.strip_prefix("Serving http://").unwrap().trim_end_matches('/').into() }
    }

    fn fetch(&self, path: &str) -> String {
        send_request(&self.address, &format!("GET {path} HTTP/1.1\r\nHost: {}", self.address))
    }
}

impl Drop for StatusServer {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

/// Returns the response without its protocol name, so that it starts with the status code.
fn send_request(address: &str, head: &str) -> String {
    let mut connection = TcpStream::connect(address).unwrap();
    connection.write_all(format!("{head}\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    connection.read_to_string(&mut response).unwrap();
    response.split_once(' ').unwrap().1.into()
}

#[test]
fn check_health_and_metrics_show_a_lost_quorum_and_its_return() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    wait_until("the check passes", || pool.run(0, &["status", "--check"]).exit_code == Some(0));
    let server = StatusServer::start(&pool);
    let no_quorum_sample =
        |count| format!("jesper_problems{{kind=\"no_quorum\",scope=\"own_lab\"}} {count}.0\n");
    wait_until("the pages show a healthy pool", || {
        server.fetch("/health").starts_with("200")
            && server.fetch("/metrics").contains(&no_quorum_sample(0))
            && server.fetch("/").contains("<title>Jesper: healthy</title>")
    });

    pool.locate_replicas(ADDRESS)[..3].iter().for_each(|replica| replica.kill().unwrap());
    pool.run(0, &["status", "--check"]).assert_exit_code(4);
    wait_until("the pages show the outage", || {
        let (health, page) = (server.fetch("/health"), server.fetch("/"));
        health.starts_with("503")
            && health.ends_with("1 of the 1 shards of lab lab-00 have no quorum\n")
            && server.fetch("/metrics").contains(&no_quorum_sample(1))
            && page.contains("2 of 5 copies and no quorum")
            && page.contains("Next step:")
    });

    pool.kill_all().unwrap();
    wait_until("the failed survey is shown", || {
        server.fetch("/metrics").contains("jesper_survey_succeeded 0\n")
    });
    assert!(server.fetch("/health").starts_with("503"));
    pool.start_all().unwrap();
    wait_until("the quorum is back", || server.fetch("/health").starts_with("200"));
}

#[test]
fn every_alert_uses_exported_metrics_and_the_server_only_reads() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    let server = StatusServer::start(&pool);
    wait_until("a survey has succeeded", || server.fetch("/metrics").contains("jesper_survey_succeeded 1\n"));
    let node_metrics =
        send_request(&pool.nodes()[0].metrics_address.unwrap().to_string(), "GET /metrics HTTP/1.0");
    let (manual, _) =
        include_str!("../../../../docs/operations/monitoring.md").split_once("## Shards and").unwrap();
    let documents = [include_str!("../../../../deploy/alerts.yml"), manual].concat();
    let words = documents.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("jesper_")));
    assert!(names.contains(&"jesper_problems"));
    wait_until("each metric of the rules has a sample", || {
        let metrics = server.fetch("/metrics") + &node_metrics;
        names.iter().all(|name| metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name)))
    });

    assert!(send_request(&server.address, "POST / HTTP/1.0").starts_with("405"));
    assert!(send_request(&server.address, "GET / HTTP/1.1\r\nHost: other.example:9399").starts_with("403"));
    assert!(server.fetch("/other").starts_with("404"));
    pool.run(0, &["status", "--serve", &server.address]).assert_failure(1, "cannot listen on");
    pool.run(0, &["status", "--serve", "127.0.0.1:0", "--lab", "absent"]).assert_exit_code(2);
}
