//! The pool under test: a client per lab, and control of the nodes that run on this machine.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{FutureExt, StreamExt, stream};
use jesper_admin::{DevLayout, DevNode, DevPool, NodeConfig, POOL_FILE_NAME};
use jesper_client::{Client, NetEnvironment, RecordClient};
use jesper_types::wire::Request;
use jesper_types::{ClientConfig, KeyRange, LabId, Membership, NodeId, SecretKey, hash_object};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::outage::Outage;
use crate::resources::{SENT_BYTES_COUNTER, UsageSamples};
use crate::threads::{ClientThreads, ThreadAssignment, ThreadCounts, get_thread_index};
use crate::trace::{Fault, FaultAction, NodeSelection};

/// Over all labs of this process.
const CONNECT_CONCURRENCY: usize = 1024;
const ROUTE_FETCH_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, clap::Args)]
pub struct PoolOptions {
    /// The `jesper` binary that runs the nodes [default: the one beside this program, or in PATH]
    #[arg(long, env = "JESPER_BINARY", value_name = "FILE")]
    pub jesper: Option<PathBuf>,
    /// The time after which an operation is refused
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
    /// Threads that run the clients [default: two fifths of the cores, or about one per lab in a fast open loop]
    #[arg(long)]
    pub threads: Option<std::num::NonZeroU8>,
    /// A lab's threads share one connection per node, as clones of a client do. That saves the nodes packets, and costs
    /// this process CPU time, so use it when the nodes run on other machines
    // See journal/client-packets.md.
    #[arg(long, env = "JESPER_SHARE_CONNECTIONS")]
    pub share_connections: bool,
}

pub struct Pool {
    dev_pool: DevPool,
    /// By lab index. They share the membership and lineages, but each lab verifies its own signatures.
    clients: Vec<Client>,
    configs: Vec<ClientConfig>,
    /// Empty if the main runtime runs the clients.
    threads: ClientThreads,
    pub thread_counts: ThreadCounts,
    /// By thread and lab index, created on first use.
    thread_clients: Vec<Vec<OnceLock<Client>>>,
    node_usage: Mutex<UsageSamples>,
    pub outage: Outage,
    /// This process created the pool, so it had no records.
    pub is_new: bool,
    /// Declared after `dev_pool`, so that the nodes stop before their files are removed.
    _temporary_directory: Option<TempDir>,
}

impl Pool {
    /// Connects to the dev pool in `directory`. Nodes that a fault restarts outlive this process.
    pub fn open(directory: &Path, options: &PoolOptions) -> Result<Self> {
        Self::from_dev_pool(DevPool::open(directory, &options.find_executable()?)?.detach(), options)
    }

    /// Opens the pool in `directory` if there is one. Otherwise creates one from `layout`, in a temporary
    /// directory by default, and runs it until the result is dropped.
    pub fn open_or_create(
        directory: Option<&Path>,
        layout: &DevLayout,
        options: &PoolOptions,
    ) -> Result<Self> {
        let Some(directory) = directory else {
            let directory = TempDir::with_prefix("jesper-bench-")?;
            let pool = Self::open_or_create(Some(directory.path()), layout, options)?;
            return Ok(Self { _temporary_directory: Some(directory), ..pool });
        };
        if directory.join(POOL_FILE_NAME).exists() {
            return Self::open(directory, options);
        }
        let dev_pool = DevPool::create(directory, &options.find_executable()?, layout)?;
        dev_pool.start_all().context("cannot start the nodes; build `jesper` too, or pass --jesper")?;
        Ok(Self { is_new: true, ..Self::from_dev_pool(dev_pool, options)? })
    }

    pub fn directory(&self) -> &Path {
        self.dev_pool.directory()
    }

    pub fn get_lab_count(&self) -> usize {
        self.clients.len()
    }

    pub fn get_client(&self, lab: usize) -> Result<&Client> {
        self.clients.get(lab).with_context(|| {
            format!("lab index {lab} is out of range: the pool has {} labs", self.clients.len())
        })
    }

    /// Returns the client of `lab` for the calling thread.
    pub fn get_thread_client(&self, lab: usize) -> Result<&Client> {
        let main_client = self.get_client(lab)?;
        let thread_index = get_thread_index().filter(|_| !self.thread_counts.shares_connections);
        let Some(thread_index) = thread_index else { return Ok(main_client) };
        Ok(self.thread_clients[thread_index][lab].get_or_init(|| {
            main_client.clone().with_records(create_identity(main_client.records(), &self.configs[lab]))
        }))
    }

    /// Returns a client of `lab` that shares no connections, routes or caches with any other.
    pub fn create_cold_client(&self, lab: usize) -> RecordClient {
        let (observer, config) = (self.get_observer(), &self.configs[lab]);
        RecordClient::new(Membership::clone(&observer.get_membership()), config.lab, &config.secret_key)
            .with_timeout(observer.timeout())
    }

    pub fn list_runtimes(&self) -> Vec<Handle> {
        if self.threads.runtimes.is_empty() { vec![Handle::current()] } else { self.threads.runtimes.clone() }
    }

    /// Returns a client for requests that any lab may make.
    pub fn get_observer(&self) -> &RecordClient {
        self.clients[0].records()
    }

    pub fn find_lab_index(&self, lab: LabId) -> Option<usize> {
        self.clients.iter().position(|client| client.lab() == lab)
    }

    /// Returns the key of `node`, or else of another node of its lab whose directory is on this machine.
    pub fn load_node_key(&self, node: &NodeId) -> Result<SecretKey> {
        let local_nodes = self.dev_pool.nodes().iter().filter(|local| local.id.lab == node.lab);
        let local = local_nodes
            .max_by_key(|local| local.id == *node)
            .context("no node key of the lab is on this machine")?;
        Ok(NodeConfig::load(&local.directory)?.secret_key)
    }

    /// Fetches every owner's routes, and returns the shards.
    pub async fn fetch_routes(&self) -> Vec<Arc<jesper_types::Shard>> {
        let list_shards = async |owner: &Client| {
            self.get_observer().list_shards(owner.lab(), &KeyRange::full()).await.unwrap_or_default()
        };
        stream::iter(&self.clients).map(list_shards).buffer_unordered(ROUTE_FETCH_CONCURRENCY).concat().await
    }

    /// Has each lab that reads send one trivial request to every node, from each of its threads. Nodes may be down.
    pub async fn connect_readers(self: &Arc<Self>, assignment: &ThreadAssignment) -> Result<()> {
        let concurrency = CONNECT_CONCURRENCY.div_ceil(assignment.list_readers().count().max(1));
        let (runtimes, mut tasks) = (self.list_runtimes(), JoinSet::new());
        for (lab, thread_index) in assignment.list_readers() {
            let pool = self.clone();
            let connect_lab = async move {
                let client = pool.get_thread_client(lab)?.records();
                let nodes = Vec::from_iter(client.get_membership().list_nodes());
                let request = Request::Routes { shard: Default::default(), range: KeyRange::full() };
                let connect = |node| client.call_node(node, request.clone()).map(drop);
                stream::iter(nodes).for_each_concurrent(concurrency, connect).await;
                Ok(())
            };
            tasks.spawn_on(connect_lab, &runtimes[thread_index]);
        }
        tasks.join_all().await.into_iter().collect()
    }

    pub async fn apply_fault(self: &Arc<Self>, fault: &Fault) -> Result<()> {
        let (pool, Fault { action, selection }) = (self.clone(), fault.clone());
        let apply = move || {
            let selected = pool.select_nodes(selection)?;
            let nodes =
                Vec::from_iter(pool.dev_pool.nodes().iter().filter(|node| selected.contains(&node.id)));
            if action == FaultAction::Kill {
                pool.sample_nodes(nodes.iter().copied());
            }
            if matches!(action, FaultAction::Kill | FaultAction::Pause) {
                pool.outage.add_nodes(&selected);
            }
            match action {
                FaultAction::Kill => {
                    // Pausing returns at once, so the nodes fail together although each kill waits.
                    nodes.iter().copied().try_for_each(DevNode::pause)?;
                    nodes.into_iter().try_for_each(DevNode::kill)
                }
                FaultAction::Pause => nodes.into_iter().try_for_each(DevNode::pause),
                FaultAction::Resume => nodes.into_iter().try_for_each(DevNode::resume),
                FaultAction::Wipe => nodes.into_iter().try_for_each(DevNode::wipe),
                FaultAction::Restart => pool.dev_pool.start_nodes(nodes),
            }?;
            if matches!(action, FaultAction::Restart | FaultAction::Resume) {
                pool.outage.remove_nodes(&selected);
            }
            Ok(())
        };
        tokio::task::spawn_blocking(apply).await?
    }

    /// Returns the totals of the nodes, killed ones included, and of this process.
    pub fn sample_usage(&self) -> [UsageSamples; 2] {
        let clients = self.thread_clients.iter().flatten().filter_map(OnceLock::get).chain(&self.clients);
        let endpoints = clients.map(|client| client.records().environment().endpoint());
        let mut clients = UsageSamples::default();
        clients.sample_process(std::process::id(), || {
            let sent_bytes = endpoints.map(|endpoint| endpoint.read_statistics().sent_bytes).sum();
            Some([(SENT_BYTES_COUNTER.into(), sent_bytes)].into())
        });
        [self.sample_nodes(self.dev_pool.nodes()), clients]
    }

    pub fn list_process_ids(&self) -> Vec<u32> {
        self.dev_pool.nodes().iter().filter_map(DevNode::find_pid).collect()
    }

    fn from_dev_pool(dev_pool: DevPool, options: &PoolOptions) -> Result<Self> {
        let membership = Membership::load(&dev_pool.get_pool_path())?;
        let lab_indexes =
            (0..).take_while(|&index| index == 0 || dev_pool.get_client_config_path(index).exists());
        let configs = lab_indexes.map(|index| ClientConfig::load(&dev_pool.get_client_config_path(index)));
        let configs = configs.collect::<Result<Vec<_>, _>>()?;
        let core_count = std::thread::available_parallelism()?.get();
        let mut thread_counts =
            ThreadCounts::new(options.threads.map(|count| count.get().into()), core_count);
        thread_counts.shares_connections = options.share_connections;
        let first = RecordClient::new(membership, configs[0].lab, &configs[0].secret_key)
            .with_timeout(options.timeout);
        let create_client = |config| {
            Client::new(create_identity(&first, config), config.data_keys.clone())
                .with_secret_key(&config.secret_key)
        };
        Ok(Self {
            dev_pool,
            clients: configs.iter().map(create_client).collect(),
            threads: ClientThreads::start(thread_counts.paced)?,
            thread_counts,
            thread_clients: vec![vec![OnceLock::new(); configs.len()]; thread_counts.paced],
            configs,
            node_usage: Mutex::default(),
            outage: Outage::default(),
            is_new: false,
            _temporary_directory: None,
        })
    }

    fn sample_nodes<'a>(&self, nodes: impl IntoIterator<Item = &'a DevNode>) -> UsageSamples {
        let mut samples = self.node_usage.lock();
        let running = nodes.into_iter().filter_map(|node| Some((node.find_pid()?, node.metrics_address)));
        samples.sample_nodes(&Vec::from_iter(running));
        samples.clone()
    }

    /// Selects among all nodes of the pool, so that every machine agrees.
    fn select_nodes(&self, selection: NodeSelection) -> Result<Vec<NodeId>> {
        let membership = self.get_observer().get_membership();
        Ok(match selection {
            NodeSelection::Lab { target_lab } => {
                membership.list_lab_nodes(&self.get_client(target_lab)?.lab())
            }
            NodeSelection::Random { fraction, seed } => {
                let mut nodes = Vec::from_iter(membership.list_nodes());
                nodes.sort_by_cached_key(|node| {
                    hash_object("jesper.bench-fault", &(seed, membership.get_node_name(node)))
                });
                nodes.truncate(
                    ((fraction * nodes.len() as f64).round() as usize).max(usize::from(fraction > 0.0)),
                );
                nodes
            }
        })
    }
}

fn create_identity(source: &RecordClient, config: &ClientConfig) -> RecordClient {
    source.new_identity(
        NetEnvironment::new(&source.get_membership(), config.lab, &config.secret_key),
        config.lab,
    )
}

impl PoolOptions {
    fn find_executable(&self) -> Result<PathBuf> {
        let sibling = std::env::current_exe()?.with_file_name("jesper");
        Ok(self.jesper.clone().unwrap_or(if sibling.exists() { sibling } else { "jesper".into() }))
    }
}
