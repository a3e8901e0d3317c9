//! The node-wide state that every state machine reads, and the effects that they produce.

use std::{
    collections::{BTreeMap, VecDeque},
    path::PathBuf,
    sync::Arc,
};

use jesper_store::Ledger;
use jesper_types::{
    status::{Counters, Suspicion, SuspicionReason},
    wire::{Refusal, Response},
    *,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    clocks::PeerClocks,
    commit_clock::CommitClock,
    commit_pacer::CommitPacer,
    copy_window::CopyWindow,
    disk_stalls::DiskStalls,
    divergence::Divergences,
    import_credit::ImportCredit,
    lease::Lease,
    liveness::{Liveness, Urgency},
    membership_check::MembershipCheck,
    message::{PeerMessage, ShardMessage},
    owner_loads::OwnerLoads,
    peer_latency::PeerLatencies,
    receipt_cache::ReceiptCache,
    timer,
    transfer_budget::TransferBudget,
    unlogged_heads::UnloggedHeads,
    unsynced_commits::UnsyncedCommits,
    withheld_values::WithheldValues,
    work_shares::WorkShares,
};

const MAX_BALANCING_CPU_PERCENT: u8 = 50;
const TIERS_KEY: &[u8] = b"tiers";

/// An effect that the driver performs.
#[derive(Debug)]
pub enum Output {
    Send(NodeId, PeerMessage),
    Reply(u64, Response),
}

/// A statement that may be signed only after the ledger entries before it are durable.
pub(crate) enum Statement {
    Receipt { shard: ShardId, counter: Counter, head_hash: Hash },
    Promise(Box<Promise>),
}

pub(crate) struct Context {
    /// The monotonic clock, which includes suspension. Its origin is arbitrary, so never store or send a reading.
    pub now: Timestamp,
    /// The wall clock minus `now`.
    pub wall_clock_offset: i64,
    pub me: Member,
    pub key: SecretKey,
    pub rng: ChaCha8Rng,
    pub verifier: Arc<Verifier>,
    pub membership: Arc<Membership>,
    pub membership_check: MembershipCheck,
    /// Per writer, when its last large commit arrived.
    pub large_commit_times: foldhash::HashMap<NodeId, Timestamp>,
    pub directory: Directory,
    pub divergences: Divergences,
    /// Where lineages and certified sizes are kept instead of memory.
    pub spill_directory: Option<PathBuf>,
    pub ledger: Ledger,
    pub receipt_cache: ReceiptCache,
    pub unlogged_heads: UnloggedHeads,
    pub liveness: Liveness,
    pub disk_stalls: DiskStalls,
    pub peer_latencies: PeerLatencies,
    pub peer_clocks: PeerClocks,
    /// The peers that have told this process which of its node's log positions they remember.
    pub compared_peers: foldhash::HashSet<NodeId>,
    pub lease: Lease,
    pub has_unreadable_file: bool,
    pub counters: Counters,
    pub import_credit: ImportCredit,
    pub outputs: VecDeque<Output>,
    /// Statements with the ledger position that each one waits for.
    pub statements: VecDeque<(u64, Statement)>,
    /// Successions whose shards the core has not yet activated.
    pub new_successions: Vec<Arc<Succession>>,
    pub failed_audits: BTreeMap<NodeId, Suspicion>,
    /// The replicas that have left a challenge of this node unanswered.
    pub unanswered_audits: Vec<(ShardId, NodeId)>,
    pub withheld_values: WithheldValues,
    /// When this node, as a writer, last accepted a lab's request to move its replica of the range with a given start.
    pub move_request_times: BTreeMap<(Vec<u8>, LabId), Timestamp>,
    tiers: BTreeMap<LabId, usize>,
    /// The own lab's entry in `tiers` is only a lower bound.
    pub is_own_tier_unknown: bool,
    /// The labs that a recent fork limits to the base tier.
    pub penalized_labs: std::collections::BTreeSet<LabId>,
    /// The labs whose root key has signed two successors.
    pub root_conflict_labs: std::collections::BTreeSet<LabId>,
    pub owner_loads: OwnerLoads,
    /// Per owner that is far above its quota, the growth that this replica has accepted nevertheless.
    pub excess_growth: BTreeMap<LabId, u64>,
    pub transfer_budget: TransferBudget,
    pub work_shares: WorkShares,
    /// The items of state transfers that the current flush has exported.
    pub exported_item_count: usize,
    /// The bytes of all writes that are queued or not yet certified.
    pub pending_write_bytes: usize,
    pub unsynced_commits: UnsyncedCommits,
    /// The CPU utilization of this node's machine.
    pub cpu_percent: u8,
    /// By the id of this lab's replica group.
    pub commit_clocks: foldhash::HashMap<u64, CommitClock>,
    pub commit_pacer: CommitPacer,
    pub copy_window: CopyWindow,
    pub is_stopping: bool,
}

impl Context {
    pub fn new(
        node: NodeId,
        key: SecretKey,
        membership: Arc<Membership>,
        ledger: Ledger,
        seed: [u8; 32],
        now: Timestamp,
    ) -> Self {
        Self {
            now,
            wall_clock_offset: 0,
            me: Member { node, incarnation: ledger.incarnation() },
            key,
            rng: ChaCha8Rng::from_seed(seed),
            verifier: Arc::new(Verifier::new(membership.pool_id())),
            directory: Directory::new(&membership),
            divergences: Divergences::load(&ledger),
            spill_directory: None,
            large_commit_times: Default::default(),
            is_own_tier_unknown: false,
            tiers: ledger.get_metadata(TIERS_KEY).and_then(|bytes| decode(bytes).ok()).unwrap_or_default(),
            unlogged_heads: UnloggedHeads::load(&ledger, now),
            has_unreadable_file: false,
            lease: Lease::new(now, u64::from_le_bytes(hash_value(&seed).as_chunks().0[0])),
            membership,
            membership_check: MembershipCheck::default(),
            ledger,
            receipt_cache: ReceiptCache::default(),
            liveness: Liveness::new(node.lab),
            disk_stalls: DiskStalls::default(),
            peer_latencies: PeerLatencies::default(),
            peer_clocks: PeerClocks::default(),
            compared_peers: Default::default(),
            counters: Counters::default(),
            import_credit: ImportCredit::default(),
            outputs: VecDeque::new(),
            statements: VecDeque::new(),
            new_successions: Vec::new(),
            failed_audits: BTreeMap::new(),
            unanswered_audits: Vec::new(),
            withheld_values: WithheldValues::default(),
            move_request_times: BTreeMap::new(),
            penalized_labs: Default::default(),
            root_conflict_labs: Default::default(),
            owner_loads: OwnerLoads::default(),
            excess_growth: BTreeMap::new(),
            transfer_budget: TransferBudget::default(),
            work_shares: WorkShares::default(),
            exported_item_count: 0,
            pending_write_bytes: 0,
            unsynced_commits: UnsyncedCommits::default(),
            cpu_percent: 0,
            commit_clocks: Default::default(),
            commit_pacer: Default::default(),
            copy_window: CopyWindow::default(),
            is_stopping: false,
        }
    }

    /// Returns the wall clock, which can jump. Use it only for times that are stored or sent.
    pub fn get_wall_time(&self) -> Timestamp {
        self.now.saturating_add_signed(self.wall_clock_offset)
    }

    /// Returns whether `duration` has passed since `start`.
    pub fn has_elapsed(&self, start: Timestamp, duration: u64) -> bool {
        timer::has_elapsed(self.now, start, duration)
    }

    /// Returns whether `interval` has passed since `last_run`, and if so restarts the interval.
    pub fn poll_interval(&self, last_run: &mut Timestamp, interval: u64) -> bool {
        timer::poll_interval(self.now, last_run, interval)
    }

    pub fn get_commit_clock(&mut self, descriptor: &Descriptor) -> &mut CommitClock {
        self.commit_clocks.entry(descriptor.slot.id).or_default()
    }

    pub fn send_message(&mut self, to: NodeId, message: PeerMessage) {
        if to != self.me.node {
            self.work_shares.add_message(&message);
            self.outputs.push_back(Output::Send(to, message));
        }
    }

    pub fn send_reply(&mut self, token: u64, response: Response) {
        self.counters.refused_requests += u64::from(matches!(response, Response::Refused(_)));
        self.work_shares.add_response(&response);
        self.outputs.push_back(Output::Reply(token, response));
    }

    pub fn send_refusal(&mut self, token: u64, refusal: Refusal) {
        self.send_reply(token, Response::Refused(refusal));
    }

    pub fn send_shard_message(&mut self, to: NodeId, shard: ShardId, message: ShardMessage) {
        self.send_message(to, PeerMessage::Shard(shard, message));
    }

    pub fn sign_when_durable(&mut self, statement: Statement, rule: fault_injection::Rule) {
        let position = if fault_injection::is_enforced(rule) { self.ledger.appended_position() } else { 0 };
        self.statements.push_back((position, statement));
    }

    pub fn add_clock_sample(&mut self, from: NodeId, time: Timestamp) {
        if from.lab != self.me.node.lab {
            self.peer_clocks.add_sample(from.lab, time);
        }
    }

    /// Returns whether this machine can afford the moves that only balance bytes.
    pub fn has_spare_cpu(&self) -> bool {
        self.cpu_percent < MAX_BALANCING_CPU_PERCENT
    }

    pub fn is_down(&self, node: &NodeId) -> bool {
        self.liveness.get_down_since(node).is_some()
    }

    /// Returns since when `node` has been unable to store a copy, because it is down or its disk is stalled.
    pub fn get_failed_since(&self, node: &NodeId) -> Option<Timestamp> {
        self.disk_stalls.get_stalled_since(node).or(self.liveness.get_down_since(node))
    }

    /// Returns whether `node`, which may be this one, is neither down nor stopping.
    pub fn is_available(&self, node: &NodeId) -> bool {
        if *node == self.me.node { !self.is_stopping } else { !self.is_down(node) }
    }

    pub fn is_on_same_host(&self, node: &NodeId) -> bool {
        self.get_host(node) == self.get_host(&self.me.node)
    }

    pub fn get_host(&self, node: &NodeId) -> Option<&str> {
        Some(self.membership.get_node_address(node)?.rsplit_once(':')?.0)
    }

    /// Checks whether `node` answers, unless it just did.
    pub fn probe_node(&mut self, node: NodeId) {
        self.probe_node_with_urgency(node, Urgency::Awaited);
    }

    pub fn probe_node_with_urgency(&mut self, node: NodeId, urgency: Urgency) {
        if node != self.me.node && self.liveness.start_probe(node, self.now, urgency) {
            self.send_message(node, PeerMessage::Ping);
        }
    }

    /// Returns why this node's own checks of `node` justify replacing it.
    pub fn get_suspicion(&self, node: &NodeId) -> Option<SuspicionReason> {
        if self.failed_audits.contains_key(node) {
            return Some(SuspicionReason::FailedAudit);
        }
        let grace_period = self.membership.limits().repair_grace_ms * crate::MILLISECOND;
        self.has_elapsed(self.get_failed_since(node)?, grace_period).then_some(SuspicionReason::Unreachable)
    }

    /// Stores `tiers`, so that a restarted node does not apply the base tier's quota to every lab.
    pub fn set_tiers(&mut self, tiers: BTreeMap<LabId, usize>) {
        if tiers != self.tiers {
            self.ledger.put_metadata(TIERS_KEY, encode(&tiers));
            self.tiers = tiers;
        }
    }

    pub fn get_tier(&self, lab: &LabId) -> usize {
        self.tiers.get(lab).filter(|_| !self.penalized_labs.contains(lab)).copied().unwrap_or(0)
    }

    pub fn get_quota(&self, lab: &LabId) -> u64 {
        self.membership.get_storage_quota(self.get_tier(lab))
    }

    /// Verifies and stores `succession`. Returns whether it is new.
    pub fn add_succession(&mut self, succession: &Arc<Succession>) -> Result<bool, VerifyError> {
        let result = self.directory.add_succession(succession, &self.membership, &self.verifier);
        let is_new = result.inspect_err(|_| self.handle_second_seal(succession))?;
        if is_new {
            self.ledger.append_to_archive(&encode(succession));
            self.new_successions.push(succession.clone());
        }
        Ok(is_new)
    }

    pub fn load_successions(&mut self) {
        for bytes in self.ledger.read_archive() {
            let succession = decode(&bytes.expect("opening the ledger has checked the archive"))
                .expect("the archive holds successions");
            self.directory.add_trusted_succession(&succession);
            self.new_successions.push(succession);
        }
    }
}
