//! A node process: drives [`jesper_event_loop::Node`] with real sockets, a disk and the system clock.
//!
//! The caller's thread runs the core and its sockets, so a message reaches the core
//! without a thread switch. The [`disk_threads`] do its I/O. The `services` thread runs jobs and maintenance,
//! with the sockets of their calls.

mod clock;
mod clone_check;
mod disk_threads;
mod driver;
pub mod http;
mod inbox;
mod log_limit;
mod meters;
mod metrics;
mod services;
mod sessions;
mod store_opening;
mod store_origin;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use jesper_admin::NodeConfig;
use jesper_event_loop::Input;
pub use jesper_event_loop::Interceptor;
use jesper_net::{Endpoint, Identity, Routing, RoutingError, bind_listener};
use jesper_store::StoreError;
use jesper_types::{ConfigError, Level, Membership, get_own_level};

use crate::driver::Driver;
use crate::inbox::Inbox;
pub use crate::log_limit::LogLimit;
use crate::services::Services;
use crate::sessions::Authenticator;
use crate::store_opening::open_core;

/// The runtime polls for I/O when it has no ready task, or after this many tasks. One iteration of the event loop
/// runs a task per active connection, and must fit.
const TASKS_PER_IO_POLL: u32 = 4096;

/// Why a node could not start or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("invalid node.toml: {0}")]
    Routing(#[from] RoutingError),
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(
        "a process with this node's key already runs at {0}; create a second node with `jesper node add`"
    )]
    Cloned(String),
    #[error(
        "data_directory {0} belongs to another node; set data_directory in node.toml to this node's own directory"
    )]
    ForeignStore(PathBuf),
    #[error(
        "the pool has activated level {active_level}, but this program has level {own_level}; upgrade it"
    )]
    OutdatedLevel { active_level: Level, own_level: Level },
    #[error("cannot start the node's threads and services: {0}")]
    Start(#[from] io::Error),
}

/// A node that lacks the pool's level would drop its commits and seals, and still count as a replica.
fn check_active_level(membership: &Membership) -> Result<(), NodeError> {
    let (active_level, own_level) = (membership.get_active_level(), get_own_level());
    if active_level > own_level { Err(NodeError::OutdatedLevel { active_level, own_level }) } else { Ok(()) }
}

/// A node that is ready to run.
pub struct Node {
    directory: PathBuf,
    config: NodeConfig,
}

impl Node {
    /// Reads `node.toml` in `directory`.
    pub fn load(directory: impl Into<PathBuf>) -> Result<Self, NodeError> {
        let directory = directory.into();
        Ok(Self { config: NodeConfig::load(&directory)?, directory })
    }

    /// Runs the node on the calling thread, which must be outside any async runtime. When `shutdown` completes,
    /// the node hands over its writers and returns.
    pub fn run(self, shutdown: impl Future<Output = ()> + Send + 'static) -> Result<(), NodeError> {
        self.run_with_interceptor(shutdown, ())
    }

    /// As [`Self::run`], with all of the core's traffic passing through `interceptor`.
    pub fn run_with_interceptor(
        self,
        shutdown: impl Future<Output = ()> + Send + 'static,
        interceptor: impl Interceptor,
    ) -> Result<(), NodeError> {
        let Self { directory, config } = self;
        if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
            tracing::warn!(%error, "cannot raise the limit on open files");
        }
        let routing = Routing::new(None, &[], config.addresses.clone())?;
        let (core, opened_directory) = open_core(&config, &directory)?;
        check_active_level(core.membership())?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .event_interval(TASKS_PER_IO_POLL)
            .build()?;
        let (node, pool_id) = (config.get_node_id(), core.membership().pool_id());
        let create_identity = || Identity::new(config.secret_key.seed(), pool_id.0, config.lab.0);
        let create_client = || Endpoint::new_client(create_identity()).with_routing(routing.clone());
        if let Some(address) = core.membership().get_node_address(&node)
            && runtime.block_on(clone_check::is_node_running(create_client(), node, address))
        {
            return Err(NodeError::Cloned(address.into()));
        }
        let inbox = Arc::new(Inbox::default());
        let (services, _services_runtime) =
            Services::start(&config, directory, &opened_directory, &core, inbox.clone(), create_client())?;
        let authenticator = Authenticator::new(core.membership().clone(), inbox.clone(), services.clone());
        let endpoint =
            Endpoint::new_node(create_identity(), Arc::new(authenticator.clone())).with_routing(routing);

        runtime.block_on(async {
            let bind = |address| bind_listener(address).map_err(|cause| NodeError::Listen { address, cause });
            if let Some(address) = config.metrics_address {
                tokio::spawn(metrics::serve_metrics(bind(address)?, inbox.clone()));
            }
            let shutdown_inbox = inbox.clone();
            tokio::spawn(async move {
                shutdown.await;
                shutdown_inbox.push_input(Input::Shutdown);
            });
            // `shutdown` installs its signal handlers before the open port announces that the node is ready.
            tokio::task::yield_now().await;
            tokio::spawn(endpoint.accept_connections(bind(config.listen_address)?));
            tracing::info!(node = config.name, address = %config.listen_address, "started");
            let driver = Driver::new(core, endpoint, inbox, authenticator, services, interceptor)?;
            // A spawned task queues behind all ready connections, so it sees their input as one batch.
            tokio::spawn(driver.run())
                .await
                .unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
        })
    }
}
