//! The node-wide state that every state machine reads, and the effects that they produce.

mod budgets;
mod outbox;
mod peer_health;
mod tiers;

use std::{path::PathBuf, sync::Arc};

use jesper_store::Ledger;
use jesper_types::{
    status::{Counters, SuspicionReason},
    wire::{Refusal, Response},
    *,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::outbox::Output;
pub(crate) use self::{
    budgets::Budgets,
    outbox::{Outbox, Statement},
    peer_health::PeerHealth,
    tiers::Tiers,
};
use crate::{
    commit_clock::CommitClock,
    divergence::Divergences,
    lease::Lease,
    liveness::Urgency,
    machine_load::MachineMonitor,
    membership_check::MembershipCheck,
    message::{PeerMessage, ShardMessage},
    record_cache::RecordCache,
    sync_schedule::SyncSchedule,
    timer,
    unlogged_heads::UnloggedHeads,
    writer_assignments::WriterAssignments,
};

const MAX_BALANCING_CPU_PERCENT: u8 = 50;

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
    pub shard_registry: ShardRegistry,
    pub divergences: Divergences,
    /// Where lineages and certified sizes are kept instead of memory.
    pub spill_directory: Option<PathBuf>,
    pub ledger: Ledger,
    pub record_cache: RecordCache,
    pub unlogged_heads: UnloggedHeads,
    pub lease: Lease,
    pub has_unreadable_file: bool,
    pub counters: Counters,
    /// Successions whose shards the core has not yet activated.
    pub new_successions: Vec<Arc<Succession>>,
    /// The parent and the first successor of each succession that gossip has not yet announced.
    pub unannounced_seals: Vec<[ShardId; 2]>,
    /// The CPU utilization of this node's machine.
    pub cpu_percent: u8,
    pub machine: MachineMonitor,
    pub writer_assignments: WriterAssignments,
    pub commit_clock: CommitClock,
    pub sync_schedule: SyncSchedule,
    pub is_stopping: bool,
    pub outbox: Outbox,
    pub peers: PeerHealth,
    pub budgets: Budgets,
    pub tiers: Tiers,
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
        let id_offset = u64::from_le_bytes(hash_value(&seed).as_chunks().0[0]);
        Self {
            now,
            wall_clock_offset: 0,
            me: Member { node, incarnation: ledger.incarnation() },
            key,
            rng: ChaCha8Rng::from_seed(seed),
            verifier: Arc::new(Verifier::new(membership.pool_id())),
            shard_registry: ShardRegistry::new(&membership),
            divergences: Divergences::load(&ledger),
            spill_directory: None,
            unlogged_heads: UnloggedHeads::load(&ledger, now),
            has_unreadable_file: false,
            lease: Lease::new(now, id_offset),
            outbox: Outbox::default(),
            peers: PeerHealth::new(node.lab),
            budgets: Budgets::default(),
            tiers: Tiers::load(&ledger),
            membership,
            membership_check: MembershipCheck::new(id_offset),
            ledger,
            record_cache: RecordCache::default(),
            counters: Counters::default(),
            new_successions: Vec::new(),
            unannounced_seals: Vec::new(),
            cpu_percent: 0,
            machine: MachineMonitor::new(now),
            writer_assignments: WriterAssignments::default(),
            commit_clock: CommitClock::default(),
            sync_schedule: SyncSchedule::default(),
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

    pub fn send_message(&mut self, to: NodeId, message: PeerMessage) {
        if to != self.me.node {
            self.budgets.work_shares.add_message(&message);
            self.outbox.outputs.push_back(Output::Send(to, message));
        }
    }

    pub fn send_reply(&mut self, token: u64, response: Response) {
        self.counters.refused_requests += u64::from(matches!(response, Response::Refused(_)));
        self.budgets.work_shares.add_response(&response);
        self.outbox.outputs.push_back(Output::Reply(token, response));
    }

    pub fn send_refusal(&mut self, token: u64, refusal: Refusal) {
        self.send_reply(token, Response::Refused(refusal));
    }

    pub fn send_shard_message(&mut self, to: NodeId, shard: ShardId, message: ShardMessage) {
        self.send_message(to, PeerMessage::Shard(shard, message));
    }

    /// The sync may be deferred until `sync_due_at`.
    pub fn sign_when_durable(
        &mut self,
        statement: Statement,
        sync_due_at: Timestamp,
        rule: fault_injection::Rule,
    ) {
        self.sync_schedule.record_statement(self.ledger.appended_position(), sync_due_at);
        let position = if fault_injection::is_enforced(rule) { self.ledger.appended_position() } else { 0 };
        self.outbox.statements.push_back((position, statement));
    }

    pub fn add_clock_sample(&mut self, from: NodeId, time: Timestamp) {
        if from.lab != self.me.node.lab {
            self.peers.clocks.add_sample(from.lab, time);
        }
    }

    /// Returns whether this machine can afford the moves that only balance bytes.
    pub fn has_spare_cpu(&self) -> bool {
        self.cpu_percent < MAX_BALANCING_CPU_PERCENT
    }

    pub fn is_down(&self, node: &NodeId) -> bool {
        self.peers.liveness.get_down_since(node).is_some()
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
        if node != self.me.node && self.peers.liveness.start_probe(node, self.now, urgency) {
            self.send_message(node, PeerMessage::Ping);
        }
    }

    /// Returns why this node's own checks of `node` justify replacing it.
    pub fn get_suspicion(&self, node: &NodeId) -> Option<SuspicionReason> {
        if self.peers.failed_audits.contains_key(node) {
            return Some(SuspicionReason::FailedAudit);
        }
        let grace_period = self.membership.limits().repair_grace_ms * crate::MILLISECOND;
        self.has_elapsed(self.peers.get_failed_since(node)?, grace_period)
            .then_some(SuspicionReason::Unreachable)
    }

    pub fn get_quota(&self, lab: &LabId) -> u64 {
        self.membership.get_storage_quota(self.tiers.get_tier(lab))
    }

    /// Verifies and stores `succession`. Returns whether it is new.
    pub fn add_succession(&mut self, succession: &Arc<Succession>) -> Result<bool, VerifyError> {
        let result = self.shard_registry.add_succession(succession, &self.membership, &self.verifier);
        let is_new = result.inspect_err(|_| self.handle_second_seal(succession))?;
        if is_new {
            self.ledger.append_to_archive(&encode(succession));
            self.new_successions.push(succession.clone());
            self.unannounced_seals.push([succession.parent(), succession.seal.successors[0].compute_id()]);
        }
        Ok(is_new)
    }

    pub fn load_successions(&mut self) {
        for bytes in self.ledger.read_archive() {
            let succession = decode(&bytes.expect("opening the ledger has checked the archive"))
                .expect("the archive holds successions");
            self.shard_registry.add_trusted_succession(&succession);
            self.new_successions.push(succession);
        }
    }
}
