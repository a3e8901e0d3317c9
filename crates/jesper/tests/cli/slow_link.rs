//! Transfers through a rate-limiting proxy between one client and all nodes.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use jesper_admin::{DevLayout, LabDirectory};
use jesper_types::{ClientConfig, MembershipUpdate, Verifier};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::Instant;

use crate::harness::{TestPool, wait_until};

const MIB: usize = 1 << 20;
const TEN_MBIT: u64 = 1_250_000;
const UNLIMITED: u64 = u64::MAX;

/// One direction of a link that connections share.
struct RateLimit {
    bytes_per_second: u64,
    idle_at: Mutex<Instant>,
    byte_count: AtomicU64,
}

impl RateLimit {
    fn new(bytes_per_second: u64) -> Arc<Self> {
        Arc::new(Self { bytes_per_second, idle_at: Instant::now().into(), byte_count: 0.into() })
    }

    async fn forward_bytes(self: Arc<Self>, mut source: OwnedReadHalf, mut destination: OwnedWriteHalf) {
        let mut buffer = vec![0; (self.bytes_per_second / 100).min(1 << 16) as usize];
        while let Ok(length @ 1..) = source.read(&mut buffer).await {
            let send_at = {
                let mut idle_at = self.idle_at.lock().unwrap();
                let duration = Duration::from_secs_f64(length as f64 / self.bytes_per_second as f64);
                *idle_at = Instant::now().max(*idle_at + duration);
                *idle_at
            };
            tokio::time::sleep_until(send_at).await;
            if destination.write_all(&buffer[..length]).await.is_err() {
                return;
            }
            self.byte_count.fetch_add(length as u64, Relaxed);
        }
    }

    /// Asserts that `transfer` needs at most 1.1 times `size` bytes. A hedge is correct while a busy machine stalls
    /// a node, so one of three runs suffices.
    fn assert_little_overhead(&self, size: usize, transfer: impl Fn()) {
        let mut ratios = Vec::new();
        while ratios.last().is_none_or(|&ratio| ratio > 1.1) {
            assert!(ratios.len() < 3, "transferred {ratios:?} times the size");
            self.byte_count.store(0, Relaxed);
            transfer();
            ratios.push(self.byte_count.load(Relaxed) as f64 / size as f64);
        }
    }
}

#[test]
fn transfers_that_outlast_the_timeout_succeed_without_duplicates() {
    let pool = TestPool::start();
    pool.run(0, &["namespace", "create", "data"]).assert_success();
    let sizes = [10 * MIB, 900_000, 900_001, 900_002, 900_003];
    std::fs::create_dir(pool.get_path("source")).unwrap();
    for size in sizes {
        std::fs::write(pool.get_path(&format!("source/{size}")), build_value(size)).unwrap();
    }
    let (upload, download) = (RateLimit::new(TEN_MBIT), RateLimit::new(TEN_MBIT));
    let _proxies = start_proxies(&pool, |_| (upload.clone(), download.clone()));
    upload.assert_little_overhead(sizes.iter().sum(), || {
        pool.run(0, &["rm", "-r", "lab-00:data/files"]);
        pool.run(0, &["sync", "source", "lab-00:data/files"]).assert_success();
    });
    download.assert_little_overhead(sizes.iter().sum(), || {
        pool.run(0, &["sync", "lab-00:data/files", "copy"]).assert_success();
        for size in sizes {
            assert!(std::fs::read(pool.get_path(&format!("copy/{size}"))).unwrap() == build_value(size));
        }
        std::fs::remove_dir_all(pool.get_path("copy")).unwrap();
    });
}

#[test]
fn queued_chunks_follow_a_change_of_the_writer() {
    let pool =
        TestPool::start_with(&DevLayout { node_counts: vec![2, 1, 1, 1, 1, 1], ..DevLayout::default() });
    pool.run(0, &["namespace", "create", "data"]).assert_success();
    let locate_writer = || {
        let location = pool.run(1, &["--timeout", "60s", "--json", "locate", "lab-00:data/large"]);
        location.parse_json()["writer"].as_str().unwrap().to_owned()
    };
    let first_writer = locate_writer();
    let (upload, value) = (RateLimit::new(TEN_MBIT), build_value(16 * MIB));
    let _proxies = start_proxies(&pool, |_| (upload.clone(), RateLimit::new(UNLIMITED)));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("a chunk is sent", || upload.byte_count.load(Relaxed) > MIB as u64);
            // The node keeps running. The uploader keeps its own node list, whose version is higher.
            let lab_directory = pool.directory().join("lab-00");
            pool.run(1, &["node", "drain", &first_writer, "--lab-dir", lab_directory.to_str().unwrap()])
                .assert_success();
            wait_until("the writer changes", || locate_writer() != first_writer);
        });
        pool.run_with_stdin(0, &["put", "-", "lab-00:data/large"], &value).assert_success();
    });
    let sent_mib = upload.byte_count.load(Relaxed) as usize / MIB;
    assert!(sent_mib < 24, "sent {sent_mib} MiB for a value of 16 MiB");
}

#[test]
fn replicas_that_trickle_bytes_are_hedged_or_time_out() {
    let pool = TestPool::start();
    pool.run(0, &["namespace", "create", "data"]).assert_success();
    let value = build_value(16 * MIB);
    pool.run_with_stdin(0, &["put", "-", "lab-00:data/large"], &value).assert_success();
    let fast_replica = pool.locate_replicas("lab-00:data/large")[0].listen_address;
    // One chunk would take nearly two minutes.
    let create_limits =
        |is_fast| (RateLimit::new(UNLIMITED), RateLimit::new(if is_fast { UNLIMITED } else { 10_000 }));
    let (fast_limits, slow_limits) = (create_limits(true), create_limits(false));
    let _proxies = start_proxies(&pool, |address| match address == fast_replica {
        true => fast_limits.clone(),
        false => slow_limits.clone(),
    });
    assert!(pool.run(0, &["--timeout", "60s", "get", "lab-00:data/large"]).assert_success().stdout == value);
    assert!(fast_limits.1.byte_count.load(Relaxed) > (value.len() - MIB) as u64, "a chunk was not hedged");

    let _proxies = start_proxies(&pool, |_| slow_limits.clone());
    pool.run(0, &["get", "lab-00:data/large"]).assert_failure(4, "no reply before the timeout");
}

/// Makes the client of lab 0 reach each node through a proxy with the upload and download limits for its address.
fn start_proxies(
    pool: &TestPool,
    select_limits: impl Fn(SocketAddr) -> (Arc<RateLimit>, Arc<RateLimit>),
) -> Runtime {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let config = ClientConfig::load(&pool.get_client_config_path(0)).unwrap();
    let mut membership = config.load_membership().unwrap();
    for node in pool.nodes() {
        let lab = LabDirectory::open(&pool.directory().join(&node.lab_name)).unwrap();
        let mut list = membership.get_lab(&lab.id()).unwrap().get_current_list().clone();
        let (upload, download) = select_limits(node.listen_address);
        list.nodes.iter_mut().find(|entry| entry.key == node.id.key).unwrap().address =
            runtime.block_on(start_proxy(node.listen_address, upload, download)).to_string();
        list.version += 1;
        // Only this client learns of the list, so the nodes still connect to each other directly.
        let signed = lab.list_root_keys().next().unwrap().sign(&membership.pool_id(), list);
        let verifier = Verifier::new(membership.pool_id());
        membership.apply_update(&MembershipUpdate::NodeList(Arc::new(signed)), &verifier).unwrap();
    }
    config.save_membership(&membership).unwrap();
    runtime
}

async fn start_proxy(
    node_address: SocketAddr,
    upload: Arc<RateLimit>,
    download: Arc<RateLimit>,
) -> SocketAddr {
    let socket = TcpSocket::new_v4().unwrap();
    // Like a router's queue, this holds a fraction of a second.
    socket.set_recv_buffer_size(128 << 10).unwrap();
    socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let listener = socket.listen(16).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            client.set_nodelay(true).unwrap();
            let (client_reader, client_writer) = client.into_split();
            let Ok(node) = TcpStream::connect(node_address).await else { continue };
            let (node_reader, node_writer) = node.into_split();
            tokio::spawn(upload.clone().forward_bytes(client_reader, node_writer));
            tokio::spawn(download.clone().forward_bytes(node_reader, client_writer));
        }
    });
    address
}

fn build_value(size: usize) -> Vec<u8> {
    (0..size).map(|index| (index % 251) as u8).collect()
}
