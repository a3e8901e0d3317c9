//! Nodes with damaged, foreign, cloned and too small data directories.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use jesper_admin::{DevLayout, DevNode, NodeConfig};

use crate::harness::{EXECUTABLE, TestPool, wait_until};
use crate::status::{ADDRESS, find_problem, get_status, start_pool_with_value};
use crate::sync::read_tree;

/// A node process that the pool does not manage. Dropping it kills the process.
struct NodeProcess {
    child: Child,
    log_path: PathBuf,
}

impl NodeProcess {
    fn start(directory: &Path) -> Self {
        let log_path = directory.join("process.log");
        let mut command = Command::new(EXECUTABLE);
        command.args(["node", "run", "--dir"]).arg(directory).stderr(fs::File::create(&log_path).unwrap());
        Self { child: command.spawn().unwrap(), log_path }
    }

    fn has_logged(&self, text: &str) -> bool {
        fs::read_to_string(&self.log_path).unwrap().contains(text)
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

/// Copies the directory of the stopped `node` to `name`, with another listen address.
fn copy_node(pool: &TestPool, node: &DevNode, name: &str) -> PathBuf {
    let directory = pool.get_path(name);
    assert!(Command::new("cp").arg("-aL").args([&node.directory, &directory]).status().unwrap().success());
    let listen_address = SocketAddr::new(node.listen_address.ip(), 0);
    let config =
        NodeConfig { listen_address, metrics_address: None, ..NodeConfig::load(&directory).unwrap() };
    config.save(&directory).unwrap();
    directory
}

fn wait_until_healthy(pool: &TestPool) {
    wait_until("the pool is healthy", || get_status(pool)["health"] == "healthy");
}

#[test]
fn a_damaged_store_stays_quarantined_and_reported_until_the_operator_deletes_it() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    wait_until_healthy(&pool);
    let node = pool.locate_replicas(ADDRESS)[0];
    node.stop().unwrap();
    let segment_name = "0000000000000000.segment";
    let mut segment = fs::read(node.data_directory.join(segment_name)).unwrap();
    segment[30..40].fill(0x55);
    fs::write(node.data_directory.join(segment_name), &segment).unwrap();
    fs::remove_file(node.data_directory.join(format!("{segment_name}.parity"))).unwrap();
    pool.start_nodes([node]).unwrap();

    wait_until("the shard has five copies", || get_status(&pool)["copy_counts"]["5"] == 1);
    let status = get_status(&pool);
    let problem = find_problem(&status, "quarantined_data").unwrap();
    assert_eq!(problem["node"], *node.name);
    assert!(problem["description"].as_str().unwrap().contains("position 25 is corrupt"), "{problem}");
    let quarantine = node.data_directory.join("quarantine/1");
    assert!(fs::read(quarantine.join(segment_name)).unwrap() == segment);
    fs::remove_dir_all(quarantine).unwrap();
    wait_until_healthy(&pool);
}

#[test]
fn a_corrupt_record_header_is_fetched_again_without_a_quarantine() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    let node = pool.locate_replicas(ADDRESS)[0];
    let path = node.data_directory.join("0000000000000000.segment");
    let find_header = || {
        let value_hash = jesper_types::hash_value(&[1; 5000]);
        fs::read(&path).unwrap().windows(value_hash.len()).position(|window| window == value_hash)
    };
    // A purge settles the header and causes a checkpoint, after which a restart does not replay it.
    pool.run_with_stdin(0, &["put", "-", "lab-00:raw/purged"], b"").assert_success();
    pool.run(0, &["rm", "--purge", "lab-00:raw/purged"]).assert_success();
    wait_until("the node has a checkpoint", || node.data_directory.join("checkpoint").exists());
    node.stop().unwrap();
    let file = fs::OpenOptions::new().write(true).open(&path).unwrap();
    file.write_all_at(&[0x55; 20], find_header().unwrap() as u64).unwrap();
    fs::remove_file(path.with_extension("segment.parity")).unwrap();
    pool.start_nodes([node]).unwrap();

    pool.run_with_stdin(0, &["put", "-", ADDRESS], b"second").assert_success();
    wait_until("the header is restored", || find_header().is_some());
    wait_until_healthy(&pool);
    assert!(!node.data_directory.join("quarantine").exists());
}

#[test]
fn a_node_refuses_a_data_directory_of_foreign_files() {
    let pool = TestPool::start();
    let node = &pool.nodes()[0];
    node.stop().and_then(|()| node.wipe()).unwrap();
    fs::create_dir_all(node.data_directory.join("jobs/scratch")).unwrap();
    for name in ["checkpoint", "jobs/scratch/result.csv"] {
        fs::write(node.data_directory.join(name), name).unwrap();
    }
    let expected = read_tree(&node.data_directory);
    pool.run(0, &["node", "run", "--dir", node.directory.to_str().unwrap()])
        .assert_failure(1, "data/checkpoint");
    assert_eq!(read_tree(&node.data_directory), expected);
}

#[test]
fn a_clone_of_a_running_node_does_not_start_and_is_reported() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    let node = pool.locate_replicas(ADDRESS)[0];
    node.stop().unwrap();
    let directory = copy_node(&pool, node, "clone");
    pool.start_nodes([node]).unwrap();
    pool.run(0, &["node", "run", "--dir", directory.to_str().unwrap()]).assert_failure(1, "already runs at");
    assert_eq!(find_problem(&get_status(&pool), "cloned_node").unwrap()["node"], *node.name);
}

/// The clones start while their node is down, so their check of its address finds nothing.
#[test]
fn running_clones_of_a_writer_and_a_replica_block_no_write() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    let mut clones = Vec::new();
    for node in &pool.nodes()[..2] {
        node.stop().unwrap();
        for _ in 0..3 {
            let clone = NodeProcess::start(&copy_node(&pool, node, &format!("clone-{}", clones.len())));
            wait_until("the clone has started", || clone.has_logged("started"));
            clones.push(clone);
        }
        pool.start_nodes([node]).unwrap();
        pool.run_with_stdin(0, &["put", "-", ADDRESS], b"first").assert_success();
        wait_until_healthy(&pool);
    }
    wait_until("every clone is passive", || {
        pool.run_with_stdin(0, &["put", "-", ADDRESS], b"second").assert_success();
        clones.iter().all(|clone| clone.has_logged("another process uses this node's key"))
    });
    wait_until_healthy(&pool);
    drop(clones);
    assert_eq!(pool.run(3, &["get", ADDRESS]).into_text(), "second");
}

#[test]
fn a_drain_to_a_node_without_space_names_it_and_continues_once_it_has_space() {
    let pool = start_pool_with_value(&DevLayout::new(6, 1));
    pool.run_with_stdin(0, &["put", "-", ADDRESS], &vec![1; 12 << 20]).assert_success();
    let node = pool.locate_replicas(ADDRESS)[0];
    let lab_directory = format!("pool/{}", node.lab_name);
    let run_node_command =
        |arguments: &[&str]| pool.run(0, &[&["node"], arguments, &["--lab-dir", &lab_directory]].concat());
    let address = SocketAddr::new(node.listen_address.ip(), 9000).to_string();
    run_node_command(&["add", "small", "--address", &address, "--listen", &address, "--disk-limit", "6MB"])
        .assert_success();
    let directory = pool.get_path(&format!("{lab_directory}/nodes/small"));
    let process = NodeProcess::start(&directory);

    let small_name = format!("{}.small", node.lab_name);
    run_node_command(&["drain", &node.name, "--wait"])
        .assert_failure(1, &format!("{small_name} has no space"));
    assert_eq!(find_problem(&get_status(&pool), "disk_full").unwrap()["node"], small_name);

    drop(process);
    NodeConfig { disk_limit_bytes: None, ..NodeConfig::load(&directory).unwrap() }.save(&directory).unwrap();
    let _process = NodeProcess::start(&directory);
    wait_until("the shard has moved", || pool.run(0, &["locate", ADDRESS]).into_text().contains(&small_name));
}
