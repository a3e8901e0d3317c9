//! The record layer: saved writes and proved reads of single records and pages.
//!
//! Each operation is an `async fn` that reaches sockets, clocks and randomness only through an
//! [`Environment`]. The same code runs on tokio with [`NetEnvironment`], and as a deterministic state
//! machine without I/O with [`ManualEnvironment`].

mod ages;
mod base_latency;
mod bootstrap;
mod changes;
mod circuit_breaker;
mod control;
mod discovery_limits;
mod environment;
mod evidence_listing;
mod exchange;
mod fetch;
mod forks;
mod heads;
mod health;
mod history;
mod liveness;
mod manual;
mod membership;
mod network;
pub(crate) mod page;
mod pool_window;
mod possible_loss;
mod publisher;
mod quorum;
mod read;
mod route_refresh;
mod state_directory;
mod submit;
mod transfer_time;
mod view;
mod watermark;
mod window;
mod write;
mod write_hint;
mod write_window;

use std::{
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

use jesper_types::{
    ClientConfig, Key, LabId, Membership, NodeId, Shard, ShardId, ShardRegistry, Succession, Timestamp,
    Verifier,
};

pub(crate) use ages::AgeVerifier;
pub use changes::ChangeCursor;
pub use control::Location;
pub use environment::{Environment, LinkError};
pub use jesper_net::Routing;
pub use manual::{ManualEnvironment, PendingOperation};
pub use network::{NetEnvironment, create_routing, select_request_lane};
pub use page::ProvedPage;
pub use publisher::*;
pub use read::{Consistency, ReadOptions};
pub use window::Permit;
pub use write::{SaveProof, SavedWrite, WriteOptions};

use self::{health::RequestBudget, state_directory::StateDirectory, view::PoolView, watermark::Watermarks};
use crate::Result;

/// The time after which an operation is refused, unless [`RecordClient::with_timeout`] changes it.
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);

/// A handle to one logical client. Clones share its watermarks.
pub struct RecordClient<E: Environment = NetEnvironment> {
    shared: Arc<Shared<E>>,
    watermarks: Arc<Watermarks>,
    timeout: Duration,
}

/// The state that all sessions of one identity share.
struct Shared<E: Environment> {
    environment: E,
    lab: LabId,
    view: Arc<PoolView>,
    retry_budget: RequestBudget,
    route_refresh: route_refresh::RouteRefresh<E>,
    /// Locates the cache of membership updates.
    config: OnceLock<ClientConfig>,
    /// Until then, a listing of another lab's private records fetches no key ring in search of a grant.
    next_grant_check_time: std::sync::atomic::AtomicU64,
}

impl<E: Environment> RecordClient<E> {
    /// Creates a client of `lab` that has no watermarks and knows only each lab's first shard.
    /// Clients and nodes in one process can share `verifier` and its signature cache.
    pub fn from_environment(
        environment: E,
        membership: Membership,
        lab: LabId,
        verifier: Arc<Verifier>,
    ) -> Self {
        assert_eq!(*verifier.pool(), membership.pool_id(), "verifier belongs to another pool");
        Self::from_view(environment, lab, Arc::new(PoolView::new(membership, verifier)))
    }

    /// Returns a client of `lab` with the connections of `environment` and its own empty watermarks. It shares
    /// this client's membership and verified lineages. If `lab` is this client's, it also shares the caches of
    /// signatures, heads and latencies, and both environments must have the same clock.
    pub fn new_identity(&self, environment: E, lab: LabId) -> Self {
        let view = if lab == self.lab() {
            self.shared.view.clone()
        } else {
            Arc::new(self.view().with_empty_caches())
        };
        Self::from_view(environment, lab, view).with_timeout(self.timeout)
    }

    /// Returns a logical client with its own empty in-memory watermarks. It shares this client's
    /// connections, routes and verification caches.
    pub fn new_session(&self) -> Self {
        Self { watermarks: Arc::default(), ..self.clone() }
    }

    /// Sets the timeout of each write and of each page of a read.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Starts a session whose watermarks are stored under `path`. Processes can share the directory.
    pub fn with_state_directory(self, path: &Path) -> Result<Self> {
        let directory = StateDirectory::open(path, self.verifier().pool())?;
        Ok(Self { watermarks: Arc::new(Watermarks::Durable(Arc::new(directory))), ..self })
    }

    /// Returns a client that has forgotten all lineages, and keeps new ones in a temporary file in `path`.
    pub fn with_spill_directory(self, path: &Path) -> Self {
        self.view().replace_directory(ShardRegistry::with_spill_file(&self.get_membership(), path));
        self
    }

    /// Returns the lab that owns the records that this client writes.
    pub fn lab(&self) -> LabId {
        self.shared.lab
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn environment(&self) -> &E {
        &self.shared.environment
    }

    pub fn verifier(&self) -> &Verifier {
        &self.view().verifier
    }

    /// Returns the newest membership that this client has verified.
    pub fn get_membership(&self) -> Arc<Membership> {
        self.view().get_membership()
    }

    /// Returns the newest shard for `key` that this client knows, without a request.
    pub fn find_known_shard(&self, owner: LabId, key: &Key) -> Option<Arc<Shard>> {
        self.view().read_directory(|directory| directory.find_shard(&owner, key.as_bytes()))
    }

    /// Returns the number of replicas that share the downloads from the shard of `key`, if that is distant.
    pub(crate) fn count_distant_chunk_sources(&self, owner: LabId, key: &Key) -> Option<usize> {
        let route = self.view().find_route(&owner, key.as_bytes())?;
        route.is_distant()?.then(|| health::count_chunk_sources(&route.replica_health))
    }

    /// Returns the signer of the latest head that this client has verified in the shard of `key`.
    pub fn find_known_writer(&self, owner: LabId, key: &Key) -> Option<NodeId> {
        Some(self.view().find_route(&owner, key.as_bytes())?.heads.get_latest()?.signer.node)
    }

    /// Returns the successions from the owner's first shard to `shard`.
    pub fn get_lineage(&self, shard: &ShardId) -> Vec<Arc<Succession>> {
        self.view().read_directory(|directory| directory.get_lineage(shard))
    }

    fn from_view(environment: E, lab: LabId, view: Arc<PoolView>) -> Self {
        let (retry_budget, config) = Default::default();
        let route_refresh = route_refresh::RouteRefresh::new();
        let shared = Arc::new(Shared {
            environment,
            lab,
            view,
            route_refresh,
            retry_budget,
            config,
            next_grant_check_time: 0.into(),
        });
        Self { shared, watermarks: Arc::default(), timeout: DEFAULT_TIMEOUT }
    }

    fn view(&self) -> &PoolView {
        &self.shared.view
    }

    pub(crate) fn compute_deadline(&self) -> Timestamp {
        self.environment().get_time().saturating_add(self.get_timeout_us())
    }

    fn get_timeout_us(&self) -> u64 {
        u64::try_from(self.timeout.as_micros()).unwrap_or(u64::MAX)
    }
}

impl<E: Environment> Clone for RecordClient<E> {
    fn clone(&self) -> Self {
        Self { shared: self.shared.clone(), watermarks: self.watermarks.clone(), timeout: self.timeout }
    }
}
