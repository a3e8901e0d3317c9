//! What a client process knows about the pool: the membership, the verified lineages, and per-shard
//! caches. Locks here are never held during signature verification.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use foldhash::HashMap;
use jesper_types::{
    LabId, Membership, MembershipUpdate, NodeId, PossibleLoss, REPLICA_COUNT, Shard, ShardId, ShardRegistry,
    Succession, Timestamp, Verifier, VerifyError,
    fault_injection::{Rule, is_enforced},
    find_unaccepted_loss,
    wire::MAX_ROUTE_SUCCESSIONS,
};
use parking_lot::{Mutex, RwLock};

use super::{
    circuit_breaker::CircuitBreaker,
    discovery_limits::{DiscoveryBackoff, DiscoveryBudget},
    heads::{HeadCache, PendingClaims},
    health::{LatencyEstimate, NodeHealth, RequestBudget},
    pool_window::PoolWindow,
    write_window::{WriteWindow, WriteWindows},
};

/// Above this round trip, one more request is cheaper than one more round.
pub(super) const DISTANT_ROUND_TRIP_US: u64 = 20_000;
/// Larger batches of signatures gain little.
const SUCCESSIONS_PER_BATCH: usize = 64;

pub(super) struct PoolView {
    pub verifier: Arc<Verifier>,
    pub pending_claims: PendingClaims,
    pub hedge_budget: RequestBudget,
    pub discovery_budget: DiscoveryBudget,
    pub pool_window: PoolWindow,
    /// How much longer than a vote a page takes: for point reads, ranges and chunks.
    pub page_delays: [LatencyEstimate; 3],
    topology: Arc<Topology>,
    routes: RwLock<Routes>,
}

/// The part of a view that is the same for every lab.
struct Topology {
    membership: RwLock<Arc<Membership>>,
    /// Serializes changes of `membership`, so that readers never wait for verification.
    membership_update_lock: Mutex<()>,
    directory: RwLock<ShardRegistry>,
}

/// A shard with what this process has learned about it.
pub(super) struct Route {
    pub shard: Arc<Shard>,
    /// The shard's own id, then those of its ancestors, nearest first.
    pub lineage_ids: Vec<ShardId>,
    /// As `lineage_ids`, with the abandoned shards of the same keys before their ancestor. The first watermark applies.
    pub watermark_ids: Vec<ShardId>,
    /// The membership has been checked for the shard's replicas.
    pub has_checked_replicas: AtomicBool,
    pub unaccepted_loss: Option<PossibleLoss>,
    pub replica_health: [Arc<NodeHealth>; REPLICA_COUNT],
    pub heads: HeadCache,
    /// Shared by the shards of a group, which change their writer together.
    pub last_writer: Arc<LastWriter>,
    pub discovery: Mutex<DiscoveryBackoff>,
    /// The node that a write was trying at its deadline, after several others had no quorum. The next write starts there.
    pub untested_writer: Mutex<Option<NodeId>>,
    pub read_breaker: CircuitBreaker,
    pub write_breaker: CircuitBreaker,
    /// The shards of a replica group share it.
    pub write_window: Arc<WriteWindow>,
    /// `u64::MAX` before the first read.
    live_count: AtomicU64,
}

/// The node that last saved a write, and when.
type LastWriter = Mutex<Option<(NodeId, Timestamp)>>;

#[derive(Default)]
struct Routes {
    by_shard: HashMap<ShardId, Arc<Route>>,
    health: HashMap<NodeId, Arc<NodeHealth>>,
    /// By owner and group id.
    last_writers: HashMap<(LabId, u64), Arc<LastWriter>>,
    write_windows: HashMap<LabId, WriteWindows>,
}

impl PoolView {
    pub fn new(membership: Membership, verifier: Arc<Verifier>) -> Self {
        let topology = Topology {
            directory: RwLock::new(ShardRegistry::new(&membership)),
            membership: RwLock::new(Arc::new(membership)),
            membership_update_lock: Mutex::new(()),
        };
        Self::from_topology(Arc::new(topology), verifier)
    }

    /// Returns a view that shares only the membership and the lineages with this one.
    pub fn with_empty_caches(&self) -> Self {
        Self::from_topology(self.topology.clone(), Arc::new(Verifier::new(*self.verifier.pool())))
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.topology.membership.read().clone()
    }

    /// Applies the valid ones among `updates` and ignores the others. Returns whether any was new.
    pub fn apply_membership_updates(&self, updates: &[MembershipUpdate]) -> bool {
        let _guard = self.topology.membership_update_lock.lock();
        let mut membership = Membership::clone(&self.get_membership());
        let generation = membership.generation();
        let _ = membership.apply_confirmed_updates(updates, &self.verifier);
        if membership.generation() == generation {
            return false;
        }
        self.topology.directory.write().add_first_shards(&membership);
        *self.topology.membership.write() = Arc::new(membership);
        true
    }

    pub fn replace_directory(&self, directory: ShardRegistry) {
        *self.topology.directory.write() = directory;
    }

    pub fn read_directory<T>(&self, read: impl FnOnce(&ShardRegistry) -> T) -> T {
        read(&self.topology.directory.read())
    }

    pub fn get_shard(&self, id: &ShardId) -> Option<Arc<Shard>> {
        self.read_directory(|directory| directory.get_shard(id))
    }

    pub fn get_health(&self, node: NodeId) -> Arc<NodeHealth> {
        let known = self.routes.read().health.get(&node).cloned();
        known.unwrap_or_else(|| self.routes.write().health.entry(node).or_default().clone())
    }

    pub fn is_sealed(&self, shard: &ShardId) -> bool {
        self.read_directory(|directory| directory.is_sealed(shard))
    }

    /// Returns whether `shard` is sealed, or abandoned by a second seal of an ancestor.
    pub fn is_superseded(&self, shard: &Shard) -> bool {
        let (owner, start) = (&shard.descriptor.owner, &shard.descriptor.range.start);
        self.read_directory(|directory| directory.find_shard_id(owner, start)) != Some(shard.id)
    }

    /// Verifies and adds `successions`, parents first, up to the first invalid one. Of two seals of a shard, it
    /// follows the one that nodes follow.
    pub fn add_successions(&self, successions: &[Arc<Succession>]) -> Result<(), VerifyError> {
        let membership = self.get_membership();
        for batch in successions.chunks(SUCCESSIONS_PER_BATCH) {
            self.cache_seal_signatures(batch, &membership);
            for succession in batch.iter().filter(|succession| self.is_preferred(succession)) {
                let parent = self.get_shard(&succession.parent());
                let parent = parent.ok_or(VerifyError::UnknownShard(succession.parent()))?;
                parent.verify_succession(succession, &membership, &self.verifier)?;
                self.topology.directory.write().follow_succession(succession);
            }
        }
        Ok(())
    }

    /// Returns the route to the newest known shard of `owner` that holds `key`.
    pub fn find_route(&self, owner: &LabId, key: &[u8]) -> Option<Arc<Route>> {
        let directory = self.topology.directory.read();
        let id = directory.find_shard_id(owner, key)?;
        let known = self.routes.read().by_shard.get(&id).cloned();
        known.or_else(|| Some(self.routes.write().create_route(directory.get_shard(&id)?, &directory)))
    }

    fn is_preferred(&self, succession: &Succession) -> bool {
        self.read_directory(|directory| directory.is_preferred(succession))
    }

    /// Verifies the signatures of the new `successions` in one batch. It only fills the verifier's cache, so a parent's
    /// descriptor can come from a succession that is not verified yet.
    fn cache_seal_signatures(&self, successions: &[Arc<Succession>], membership: &Membership) {
        let (mut descriptors, mut claims) = (HashMap::default(), Vec::new());
        for succession in successions.iter().filter(|succession| self.is_preferred(succession)) {
            let known_parent = self.get_shard(&succession.parent());
            let parent = known_parent.as_ref().map(|parent| &parent.descriptor);
            let Some(parent) = parent.or(descriptors.get(&succession.parent()).copied()) else { break };
            let certified = &succession.certificate.certified;
            claims.extend(certified.list_claims(parent, membership, &self.verifier).unwrap_or_default());
            descriptors.extend(succession.seal.successors.iter().map(|child| (child.compute_id(), child)));
        }
        self.verifier.verify_batch(claims);
    }

    fn from_topology(topology: Arc<Topology>, verifier: Arc<Verifier>) -> Self {
        let (pending_claims, hedge_budget, pool_window, page_delays, routes) = Default::default();
        Self {
            discovery_budget: DiscoveryBudget::default(),
            verifier,
            pending_claims,
            hedge_budget,
            pool_window,
            page_delays,
            topology,
            routes,
        }
    }
}

impl Route {
    /// Returns the ancestor from which to request routes. A page repeats the known successions since it, and needs
    /// room for new ones.
    pub fn get_oldest_page_ancestor(&self) -> ShardId {
        self.lineage_ids[(self.lineage_ids.len() - 1).min(MAX_ROUTE_SUCCESSIONS / 2)]
    }

    /// Returns the shard's number of live records at its last read.
    pub fn get_live_count(&self) -> Option<u64> {
        Some(self.live_count.load(Relaxed)).filter(|&count| count != u64::MAX)
    }

    pub fn set_live_count(&self, count: u64) {
        self.live_count.store(count, Relaxed);
    }

    /// Returns whether a replica is across a wide-area link, or `None` before any has been measured.
    pub fn is_distant(&self) -> Option<bool> {
        let round_trips = self.replica_health.iter().filter_map(|health| health.round_trip.get_minimum());
        round_trips.max().map(|round_trip| round_trip > DISTANT_ROUND_TRIP_US)
    }
}

impl Routes {
    fn create_route(&mut self, shard: Arc<Shard>, directory: &ShardRegistry) -> Arc<Route> {
        let lineage_ids: Vec<_> = directory.list_lineage_ids(shard.id).collect();
        let write_windows = self.write_windows.entry(shard.descriptor.owner).or_default();
        let parent_window = lineage_ids.iter().find_map(|id| Some(&*self.by_shard.get(id)?.write_window));
        let route = Route {
            write_window: write_windows.get_or_create(shard.descriptor.slot.id, parent_window),
            watermark_ids: Vec::from_iter(
                lineage_ids
                    .iter()
                    .flat_map(|id| directory.list_abandoned_ids(id, &shard.descriptor.range).chain([*id])),
            ),
            lineage_ids,
            has_checked_replicas: AtomicBool::default(),
            unaccepted_loss: find_unaccepted_loss(&directory.get_lineage(&shard.id))
                .filter(|_| is_enforced(Rule::RefuseAfterLoss)),
            replica_health: shard
                .descriptor
                .replicas
                .map(|replica| self.health.entry(replica.node).or_default().clone()),
            heads: HeadCache::default(),
            last_writer: self
                .last_writers
                .entry((shard.descriptor.owner, shard.descriptor.slot.id))
                .or_default()
                .clone(),
            discovery: Mutex::default(),
            untested_writer: Mutex::default(),
            read_breaker: CircuitBreaker::default(),
            write_breaker: CircuitBreaker::default(),
            live_count: AtomicU64::new(u64::MAX),
            shard,
        };
        self.by_shard.entry(route.shard.id).or_insert_with(|| Arc::new(route)).clone()
    }
}
