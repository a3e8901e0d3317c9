//! A pool of six labs whose nodes run on threads of the test process.

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use jesper_admin::{DevLayout, DevNode, DevPool, NodeConfig};
use jesper_client::RecordClient;
use jesper_node::{Interceptor, Node, NodeError};
use jesper_protocol::PeerMessage;
use jesper_types::wire::Response;
use jesper_types::{ClientConfig, Key, NodeId};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio::sync::oneshot;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct TestPool {
    pool: DevPool,
    hooks: Vec<SharedHooks>,
    running: Vec<Option<RunningNode>>,
    _directory: TempDir,
}

struct RunningNode {
    shutdown: oneshot::Sender<()>,
    thread: JoinHandle<Result<(), NodeError>>,
}

type Hook<T> = Option<Box<dyn FnMut(T) -> Option<T> + Send>>;

#[derive(Clone, Default)]
struct SharedHooks {
    message: Arc<Mutex<Hook<PeerMessage>>>,
    response: Arc<Mutex<Hook<Response>>>,
}

impl TestPool {
    /// Lab 0 has the first `owner_node_count` nodes, and each other lab has one.
    pub async fn start(owner_node_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let mut layout = DevLayout::new(6, 1);
        layout.node_counts[0] = owner_node_count;
        let pool = DevPool::create(directory.path(), Path::new(""), &layout).unwrap();
        let (hooks, running) = pool.nodes().iter().map(|_| Default::default()).unzip();
        let mut test_pool = Self { pool, hooks, running, _directory: directory };
        for index in 0..test_pool.running.len() {
            test_pool.start_node(index).await;
        }
        test_pool
    }

    pub async fn start_node(&mut self, index: usize) {
        let (node, hooks) = (Node::load(&self.get_node(index).directory).unwrap(), self.hooks[index].clone());
        let (shutdown, receiver) = oneshot::channel();
        let thread = std::thread::spawn(|| node.run_with_interceptor(async { drop(receiver.await) }, hooks));
        self.running[index] = Some(RunningNode { shutdown, thread });
        wait_until(async || TcpStream::connect(self.get_node(index).listen_address).await.is_ok()).await;
    }

    pub fn stop_node(&mut self, index: usize) {
        let RunningNode { shutdown, thread } = self.running[index].take().unwrap();
        drop(shutdown);
        thread.join().unwrap().unwrap();
    }

    pub fn get_node(&self, index: usize) -> &DevNode {
        &self.pool.nodes()[index]
    }

    pub fn load_node_config(&self, index: usize) -> NodeConfig {
        NodeConfig::load(&self.get_node(index).directory).unwrap()
    }

    pub fn connect_client(&self, lab_index: usize) -> RecordClient {
        let config = ClientConfig::load(&self.pool.get_client_config_path(lab_index)).unwrap();
        RecordClient::new(config.load_membership().unwrap(), config.lab, &config.secret_key)
            .with_timeout(WAIT_TIMEOUT)
    }

    pub fn intercept_messages(
        &self,
        index: usize,
        hook: impl FnMut(PeerMessage) -> Option<PeerMessage> + Send + 'static,
    ) {
        *self.hooks[index].message.lock() = Some(Box::new(hook));
    }

    pub fn rewrite_responses(&self, index: usize, mut rewrite: impl FnMut(&mut Response) + Send + 'static) {
        *self.hooks[index].response.lock() = Some(Box::new(move |mut response| {
            rewrite(&mut response);
            Some(response)
        }));
    }
}

impl Drop for TestPool {
    fn drop(&mut self) {
        // Dropping every shutdown sender first lets the nodes stop in parallel.
        let threads = Vec::from_iter(self.running.drain(..).flatten().map(|node| node.thread));
        let failure_count =
            threads.into_iter().map(JoinHandle::join).filter(|result| !matches!(result, Ok(Ok(())))).count();
        assert!(failure_count == 0 || std::thread::panicking(), "{failure_count} nodes failed");
    }
}

impl Interceptor for SharedHooks {
    fn intercept_outgoing_message(&mut self, _: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        apply_hook(&mut self.message.lock(), message)
    }

    fn intercept_response(&mut self, _: u64, response: Response) -> Option<Response> {
        apply_hook(&mut self.response.lock(), response)
    }
}

fn apply_hook<T>(hook: &mut Hook<T>, value: T) -> Option<T> {
    match hook {
        Some(hook) => hook(value),
        None => Some(value),
    }
}

pub fn create_key(name: &str) -> Key {
    Key::new("raw", name).unwrap()
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, poll).await.expect("the condition stayed false");
}

#[track_caller]
pub fn assert_error_contains<T: std::fmt::Debug>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let message = result.map_err(|error| error.to_string()).unwrap_err();
    assert!(message.contains(expected), "expected {expected:?} in {message:?}");
}
