//! The node's event loop body. Inputs only record state; [`Core::flush`] then verifies, commits and
//! signs in batches across all shards.

mod change_waiters;
mod deferred_input;
mod head_exchange;
mod invitations;
mod large_values;
mod lifecycle;
mod membership_locks;
mod messages;
mod next_level;
mod prefetch;
mod removed_labs;
mod requests;
mod timers;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use jesper_store::Ledger;
use jesper_types::{
    status::{Counters, NodeStatus, Suspicion, SuspicionReason},
    *,
};

use self::lifecycle::Lifecycle;
use crate::{
    ages::AgeTracker,
    audit::Auditor,
    balancer::Balancer,
    context::{Context, Output, Statement},
    damaged_store::DamagedStore,
    gossip::Gossip,
    link_repair::LinkRepair,
    message::{PeerMessage, ShardMessage},
    rollback::RollbackDetector,
    shard::LocalShard,
    timer::ClockReadings,
    work_shares::CONTINUATION_DELAY,
};

/// All protocol state of one node process.
pub struct Core {
    context: Context,
    gossip: Gossip,
    ages: AgeTracker,
    auditor: Auditor,
    link_repair: LinkRepair,
    damaged_store: DamagedStore,
    balancer: Balancer,
    rollback: RollbackDetector,
    lifecycle: Lifecycle,
    large_values: large_values::LargeValues,
    change_waiters: change_waiters::ChangeWaiters,
    head_exchange: head_exchange::HeadExchange,
    shards: BTreeMap<ShardId, LocalShard>,
    inbox: Vec<(NodeId, PeerMessage)>,
    deferred_input: deferred_input::DeferredInput,
    membership_locks: membership_locks::MembershipLocks,
    erasures: removed_labs::PendingErasures,
    waiting_audits: prefetch::WaitingAudits,
    /// The shards that the next flush must advance.
    dirty: BTreeSet<ShardId>,
    /// The shards that have nothing to do before the commit clock's next tick.
    tick_waiters: BTreeSet<ShardId>,
    timers: timers::Timers,
    /// When the first of those shards can commit or export again.
    shard_deadline: Option<Timestamp>,
    has_background_work: bool,
    has_clone: bool,
}

impl Core {
    /// `seed` must be fresh for each process: it makes the process's terms unique. With a `spill_directory`,
    /// lineages and certified sizes are kept in temporary files there instead of memory.
    pub fn new(
        node: NodeId,
        key: SecretKey,
        membership: Arc<Membership>,
        ledger: Ledger,
        spill_directory: Option<&Path>,
        seed: [u8; 32],
        clocks: ClockReadings,
    ) -> Self {
        let now = clocks.monotonic;
        let mut context = Context::new(node, key, membership, ledger, seed, now);
        context.wall_clock_offset = clocks.get_wall_clock_offset();
        if let Some(path) = spill_directory {
            context.shard_registry = ShardRegistry::with_spill_file(&context.membership, path);
            context.spill_directory = Some(path.into());
        }
        let gossip = Gossip::new(&mut context);
        context.load_successions();
        let mut core = Self {
            ages: AgeTracker::load(&context.ledger),
            rollback: RollbackDetector::new(&mut context),
            context,
            gossip,
            auditor: Auditor::default(),
            link_repair: LinkRepair::default(),
            damaged_store: DamagedStore::default(),
            balancer: Balancer::default(),
            lifecycle: Lifecycle::default(),
            large_values: large_values::LargeValues::new(node, clocks.wall),
            change_waiters: Default::default(),
            head_exchange: Default::default(),
            erasures: Default::default(),
            shards: BTreeMap::new(),
            inbox: Vec::new(),
            deferred_input: Default::default(),
            membership_locks: Default::default(),
            waiting_audits: Default::default(),
            dirty: BTreeSet::new(),
            tick_waiters: BTreeSet::new(),
            timers: timers::Timers::new(now),
            shard_deadline: None,
            has_background_work: false,
            has_clone: false,
        };
        core.open_stored_shards();
        core
    }

    /// Queues a message from an authenticated node for the next flush.
    pub fn handle_message(&mut self, now: Timestamp, from: NodeId, message: PeerMessage) {
        self.context.peers.liveness.record_contact(from, now);
        let message = match message {
            PeerMessage::Distribution(message) => self.handle_distribution_message(now, from, message),
            message => Some(message),
        };
        self.inbox.extend(message.map(|message| (from, message)));
    }

    pub fn handle_link_down(&mut self, now: Timestamp, node: NodeId) {
        self.context.peers.liveness.record_failure(node, now);
        self.context.peers.latencies.record_link_down(node);
    }

    /// Processes all input, timers and finished writes. Call it before polling for output.
    pub fn flush(&mut self, now: Timestamp) {
        (self.context.now, self.context.budgets.exported_item_count) = (now, 0);
        self.ages.set_monotonic_time(now);
        self.process_inbox();
        let is_tick = self.run_due_tick();
        self.exchange_heads(is_tick);
        for evidence in self.gossip.take_new_evidence() {
            self.shards.values_mut().for_each(|local| local.add_evidence(&mut self.context, &evidence));
        }
        self.certify_commits();
        if self.context.commit_clock.get_tick_time(now) == now {
            self.dirty.extend(std::mem::take(&mut self.tick_waiters));
        }
        self.advance_large_values();
        self.for_each_dirty(|local, context| local.advance_protocols(context));
        self.sign_statements();
        // The writer's own receipts may have completed certificates.
        self.certify_commits();
        self.for_each_dirty(|local, context| local.send_awaited_certificate(context));
        self.context.outbox.release_due_batches(now);
        self.schedule_tick();
        self.schedule_dirty_shards();
        self.context.budgets.work_shares.finish_flush(&self.context.ledger);
        if is_tick || self.has_background_work {
            self.has_background_work = self.context.ledger.run_background_step(now);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outbox.release_preceding_batch();
        if let Output::Send(to, _) = self.context.outbox.outputs.front()?
            && self.context.peers.disk_stalls.poll_notice(*to)
        {
            return Some(Output::Send(*to, PeerMessage::DiskStalled));
        }
        // A log position precedes each report, so a recovering node learns of an old disk before it counts the reply.
        if let Output::Send(to, PeerMessage::Shard(_, ShardMessage::Probe(_) | ShardMessage::Report(_))) =
            self.context.outbox.outputs.front()?
            && let Some(announcement) = self.rollback.poll_announcement(&self.context, *to)
        {
            return Some(Output::Send(*to, announcement));
        }
        self.context.outbox.outputs.pop_front().map(|output| self.filter_output(output))
    }

    /// Returns the time at which [`Self::flush`] must run even without input.
    pub fn next_timeout(&self) -> Timestamp {
        (self.has_background_work
            || self.deferred_input.has_ready_input()
            || self.waiting_audits.has_ready_audit())
        .then_some(self.context.now + CONTINUATION_DELAY)
        .into_iter()
        .chain(self.shard_deadline)
        .chain(self.context.outbox.deferred.get_deadline())
        .chain(self.large_values.get_deadline(self.context.now))
        .chain(self.get_forwarding_deadline())
        .fold(self.timers.get_deadline(), u64::min)
    }

    /// Returns whether `ledger` stores a log position that `node` has announced as a peer.
    pub fn has_peer_position(ledger: &Ledger, node: &NodeId) -> bool {
        ledger.get_metadata(&crate::rollback::get_metadata_key(node)).is_some()
    }

    pub fn member(&self) -> Member {
        self.context.me
    }

    /// Returns whether most directory nodes have recently confirmed that this node is not retired.
    pub fn has_lease(&self) -> bool {
        self.context.has_lease()
    }

    pub fn ledger(&self) -> &Ledger {
        &self.context.ledger
    }

    pub fn ledger_mut(&mut self) -> &mut Ledger {
        &mut self.context.ledger
    }

    pub fn membership(&self) -> &Arc<Membership> {
        &self.context.membership
    }

    pub fn directory(&self) -> &ShardRegistry {
        &self.context.shard_registry
    }

    pub fn verifier(&self) -> &Arc<Verifier> {
        &self.context.verifier
    }

    pub fn list_evidence(&self) -> impl Iterator<Item = (&Evidence, Timestamp)> {
        self.gossip.list_evidence()
    }

    /// Sets the tiers that determine each lab's storage quota.
    pub fn set_tiers(&mut self, tiers: BTreeMap<LabId, usize>) {
        self.context.tiers.set_earned(&mut self.context.ledger, tiers);
    }

    /// Sets whether the tier of this node's lab is only a lower bound, so that a write above its quota may be retried.
    pub fn set_own_tier_unknown(&mut self, is_unknown: bool) {
        self.context.tiers.is_own_tier_unknown = is_unknown;
    }

    /// Sets the wall clock. Every `now` parameter is a reading of the monotonic clock.
    pub fn set_wall_clock(&mut self, clocks: ClockReadings) {
        self.context.wall_clock_offset = clocks.get_wall_clock_offset();
    }

    /// Sets the machine's CPU utilization. A busy node delegates writers, and commits less often.
    pub fn set_cpu_percent(&mut self, cpu_percent: u8) {
        (self.context.cpu_percent, self.context.commit_clock.cpu_percent) = (cpu_percent, cpu_percent);
    }

    /// Sets the least time between two flushes that commit. A full commit does not wait.
    pub fn set_min_commit_interval(&mut self, interval: std::time::Duration) {
        self.context.commit_clock.min_interval = interval.as_micros() as u64;
    }

    /// Sets whether the status reports another process with this node's key.
    pub fn set_has_clone(&mut self, has_clone: bool) {
        self.has_clone = has_clone;
    }

    /// Asks the lab's other nodes to take over this node's shards, and redirects new writes after at most a second.
    pub fn begin_shutdown(&mut self, now: Timestamp) {
        (self.context.now, self.context.is_stopping) = (now, true);
        self.timers.request_tick();
        self.ages.store_state(&mut self.context.ledger);
        self.shards.values_mut().for_each(|local| local.begin_shutdown(&self.context));
        self.list_lab_nodes()
            .into_iter()
            .for_each(|node| self.context.send_message(node, PeerMessage::Leaving));
    }

    /// Returns whether every accepted write has been answered, and no new one is accepted.
    pub fn is_shutdown_complete(&self) -> bool {
        !self.large_values.held_writes.has_writes()
            && !self
                .shards
                .values()
                .any(|local| local.has_pending_writes() || local.is_handing_over(&self.context))
    }

    pub fn get_status(&self) -> NodeStatus {
        let context = &self.context;
        let mut suspicions = context.peers.failed_audits.clone();
        for (&shard, local) in &self.shards {
            for node in local.list_peers(context) {
                if let Some(since) = context.peers.liveness.get_down_since(&node) {
                    suspicions.entry(node).or_insert(Suspicion {
                        node,
                        shard,
                        reason: SuspicionReason::Unreachable,
                        since,
                    });
                }
            }
        }
        let mut suspicions: Vec<_> = suspicions.into_values().collect();
        suspicions.sort_by_key(|suspicion| suspicion.since);
        for suspicion in &mut suspicions {
            suspicion.since = suspicion.since.saturating_add_signed(context.wall_clock_offset);
        }
        let statistics = context.ledger.get_statistics();
        let last_heads = self.shards.keys().filter_map(|id| context.ledger.get_shard(id)?.last_head());
        let mut peers = BTreeSet::from_iter(last_heads.map(|head| head.signer.node));
        peers.extend(self.shards.values().flat_map(|local| local.list_peers(context)));
        peers.remove(&context.me.node);
        let unsynced_shards = BTreeSet::from_iter(context.outbox.statements.iter().filter_map(
            |(_, statement)| match statement {
                Statement::Receipt { shard, .. } => Some(*shard),
                Statement::Promise(_) => None,
            },
        ));
        NodeStatus {
            version: env!("CARGO_PKG_VERSION").into(),
            level: get_own_level(),
            peers: peers.into_iter().collect(),
            slow_nodes: context.peers.latencies.list_slow_nodes(),
            receipt_latencies: context.peers.latencies.list_lab_histograms(&context.membership),
            member: context.me,
            wall_time: context.get_wall_time(),
            disk_bytes: context.ledger.disk_bytes(),
            free_bytes: context.ledger.count_free_bytes(),
            is_disk_full: !context.ledger.has_space(1)
                || self.shards.values().any(|local| local.is_blocked_by_disk(context)),
            labs_past_limit: context.budgets.owner_loads.list_owners_past_limit(),
            quarantine: context.ledger.list_quarantined_data(),
            has_clone: self.has_clone,
            shards: self
                .shards
                .values()
                .map(|local| local.get_status(context, unsynced_shards.contains(&local.shard.id)))
                .collect(),
            usage: self.gossip.list_usage(),
            evidence: self.list_evidence().map(|(evidence, time)| (evidence.compute_id(), time)).collect(),
            suspicions,
            penalized_labs: context.tiers.penalized_labs.iter().copied().collect(),
            counters: Counters {
                checkpoints: statistics.checkpoint_count,
                compactions: statistics.compaction_count,
                disk_read_errors: statistics.read_error_count,
                ..context.counters
            },
        }
    }

    /// Keeps in `dirty` only the shards with work that is due before the commit clock's next tick.
    fn schedule_dirty_shards(&mut self) {
        let (context, mut earliest) = (&self.context, None);
        let (now, tick_time) = (context.now, context.commit_clock.get_tick_time(context.now));
        self.dirty.retain(|id| {
            let Some(local) = self.shards.get(id) else { return false };
            let deadline = if local.has_pending_page(context) {
                Some(now)
            } else {
                let continuation = local.has_unfinished_work(context).then_some(now + CONTINUATION_DELAY);
                local.get_commit_deadline(context).into_iter().chain(continuation).min()
            };
            if deadline == Some(tick_time) && tick_time > now + CONTINUATION_DELAY {
                self.tick_waiters.insert(*id);
                return false;
            }
            earliest = earliest.into_iter().chain(deadline).min();
            deadline.is_some()
        });
        let awaited_tick_time = (!self.tick_waiters.is_empty()).then_some(tick_time);
        self.shard_deadline = earliest.into_iter().chain(awaited_tick_time).min();
    }

    fn for_each_dirty(&mut self, mut action: impl FnMut(&mut LocalShard, &mut Context)) {
        for id in &self.dirty {
            if let Some(local) = self.shards.get_mut(id) {
                action(local, &mut self.context);
            }
        }
    }

    fn certify_commits(&mut self) {
        let mut claims = Vec::new();
        self.for_each_dirty(|local, context| local.collect_receipt_claims(context, &mut claims));
        if !claims.is_empty() {
            self.context.verifier.verify_batch(claims);
        }
        // A forced seal can need only the writer's own receipt, which makes no claim.
        self.for_each_dirty(|local, context| local.certify_commits(context));
        self.activate_successions();
    }

    /// Signs the durable receipts and the new heads of all shards under one signature.
    fn sign_statements(&mut self) {
        let pool = *self.context.verifier.pool();
        let durable_position = self.context.ledger.durable_position();
        let (mut receipts, mut digests) = (Vec::new(), Vec::new());
        while let Some((_, statement)) =
            self.context.outbox.statements.pop_front_if(|(position, _)| *position <= durable_position)
        {
            match statement {
                Statement::Receipt { shard, counter, head_hash } => {
                    if let Some(index) = self
                        .shards
                        .get(&shard)
                        .and_then(|local| local.authorize_receipt(&self.context, counter, &head_hash))
                    {
                        receipts.push((shard, counter, index));
                        digests.push(
                            ReceiptPayload { head_hash, member: self.context.me }.compute_digest(&pool),
                        );
                    }
                }
                Statement::Promise(promise) => self.send_promise(*promise),
            }
        }
        let mut commits = Vec::new();
        self.for_each_dirty(|local, context| commits.extend(local.stage_commit(context)));
        let context = &mut self.context;
        digests.extend(commits.iter().map(|commit| commit.staged.head.compute_digest(&pool)));
        let mut signatures = context.verifier.sign_digests(&context.key, &digests).into_iter();
        for ((shard, counter, member_index), signature) in receipts.into_iter().zip(&mut signatures) {
            let local = self.shards.get_mut(&shard).expect("no shard closes while statements are signed");
            local.handle_own_receipt(&mut self.context, counter, Receipt { member_index, signature });
            if member_index == WRITER_INDEX {
                self.dirty.insert(shard);
            }
        }
        let mut certified_shards = Vec::new();
        for (commit, signature) in commits.into_iter().zip(signatures) {
            let local = self
                .shards
                .get_mut(&commit.staged.head.shard)
                .expect("no shard closes while statements are signed");
            local.publish_commit(&mut self.context, commit, signature);
            certified_shards
                .extend(self.context.commit_clock.take_certified_shards(local.descriptor().slot.id));
        }
        for id in certified_shards {
            if let Some(local) = self.shards.get_mut(&id) {
                local.send_unsent_certificate(&mut self.context);
            }
        }
    }

    fn send_promise(&mut self, promise: Promise) {
        let (shard, candidate) = (promise.shard, promise.candidate.node);
        let Some(local) = self.shards.get_mut(&shard).filter(|_| promise.member == self.context.me) else {
            return;
        };
        let signed = self.context.key.sign(self.context.verifier.pool(), promise);
        if candidate == self.context.me.node {
            local.handle_promise(&mut self.context, &mut self.gossip, signed);
            self.dirty.insert(shard);
        } else {
            self.context.send_shard_message(candidate, shard, ShardMessage::Promise(Box::new(signed)));
        }
    }
}
