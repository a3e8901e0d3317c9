//! Starting, stopping and monitoring a node.

use jesper_admin::NodeConfig;
use jesper_client::ReadOptions;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::{TestPool, create_key, wait_until};

#[tokio::test]
async fn a_replaced_disk_or_a_damaged_store_gets_a_higher_incarnation() {
    let mut pool = TestPool::start(1).await;
    let (client, node) = (pool.connect_client(0), pool.get_node(1).clone());
    client.put(create_key("k"), "value").await.unwrap();
    let mut restart_with = async |change_file: fn(std::path::PathBuf), replaces_disk: bool| {
        pool.stop_node(1);
        let paths = std::fs::read_dir(&node.data_directory).unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.is_file()).for_each(change_file);
        if replaces_disk {
            NodeConfig::load(&node.directory).unwrap().replace_disk(&node.directory).unwrap();
        }
        pool.start_node(1).await;
        pool.connect_client(0).get_node_status(node.id).await.unwrap().member.incarnation
    };
    let overwrite_file = |path| std::fs::write(path, [0x55; 4096]).unwrap();
    let overwrite_checkpoint =
        |path: std::path::PathBuf| std::fs::write(path.with_file_name("checkpoint"), [0x55; 4096]).unwrap();
    let incarnations = [
        restart_with(drop, false).await,
        restart_with(|path| std::fs::remove_file(path).unwrap(), true).await,
        restart_with(overwrite_checkpoint, false).await,
        restart_with(overwrite_file, true).await,
    ];
    assert!(
        incarnations[0] == 0 && incarnations.is_sorted_by(|earlier, later| earlier < later),
        "{incarnations:?}"
    );
    assert_eq!(restart_with(drop, false).await, incarnations[3]);
    let page = client.get(client.lab(), &create_key("k"), ReadOptions::default()).await.unwrap();
    assert_eq!(page.get_live().unwrap().value, Some("value".into()));
}

#[tokio::test]
async fn a_stopping_writer_hands_over_before_any_client_writes() {
    let mut pool = TestPool::start(2).await;
    let client = pool.connect_client(0);
    let saved = client.put(create_key("k"), "first").await.unwrap();
    let writer_index = usize::from(saved.get_certified_head().head.signer.node == pool.get_node(1).id);
    pool.stop_node(writer_index);
    let successor = pool.get_node(1 - writer_index).id;
    wait_until(async || {
        client.locate(client.lab(), create_key("k").as_bytes()).await.unwrap().writer == successor
    })
    .await;
    assert_eq!(client.put(create_key("k"), "second").await.unwrap().header.version, 2);
}

#[tokio::test]
async fn metrics_count_writes_and_match_the_alert_rules_and_the_manual() {
    let pool = TestPool::start(1).await;
    pool.connect_client(0).put(create_key("k"), "value").await.unwrap();
    let address = pool.get_node(0).metrics_address.unwrap();
    assert!(address.ip().is_loopback());
    let (mut socket, mut response) = (TcpStream::connect(address).await.unwrap(), String::new());
    socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n").await.unwrap();
    socket.read_to_string(&mut response).await.unwrap();
    assert!(
        response.contains("\njesper_saved_updates_total 1\n")
            && response.contains("\njesper_save_seconds_count 1\n"),
        "{response}"
    );

    // The test of `jesper status --serve` covers the other parts.
    let (rules, _) = include_str!("../../../../deploy/alerts.yml").split_once("name: jesper-pool").unwrap();
    let (_, manual) =
        include_str!("../../../../docs/operations/monitoring.md").split_once("## Shards and").unwrap();
    let documents = [rules, manual].concat();
    let words = documents.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for name in words.filter(|word| word.starts_with("jesper_")) {
        assert!(response.contains(name), "the node has no metric {name}");
    }
}
