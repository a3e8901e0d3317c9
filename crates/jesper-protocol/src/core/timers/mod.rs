//! Runs the periodic work of the node and of its shards.
//!
//! A wake-up finds cold caches, and costs far more than the work. The node therefore ticks every [`TICK_INTERVAL`] only
//! while a state machine awaits that, and otherwise when the timers of all shards are due.

mod background_probes;
mod log_syncs;

use jesper_types::Timestamp;

use super::Core;
use crate::{MILLISECOND, SECOND, message::PeerMessage, shard::LocalShard};

const TICK_INTERVAL: u64 = 100 * MILLISECOND;
/// After this long without a write or message for any shard, the shards' timers run only once per [`IDLE_TICK_INTERVAL`].
const IDLE_TIMEOUT: u64 = 10 * SECOND;
const IDLE_TICK_INTERVAL: u64 = SECOND;
/// Most of a node's shards are quiescent replicas, whose timers are multiples of this interval.
const QUIESCENT_TICK_INTERVAL: u64 = 500 * MILLISECOND;
/// An idle node frees its caches and buffers this often.
const MEMORY_RELEASE_INTERVAL: u64 = 20 * SECOND;
/// The tails that become due within this time share one batch verification.
const SETTLE_POLL_INTERVAL: u64 = SECOND;

#[derive(Default)]
pub(super) struct Timers {
    pub active_at: Timestamp,
    ticked_at: Timestamp,
    deadline: Timestamp,
    /// The time of the next short tick, for as long as one is awaited.
    awaited_at: Option<Timestamp>,
    /// Whether the last tick has left work for the next one, or a shard has been active since then.
    has_unfinished_work: bool,
    shards_ticked_at: Timestamp,
    settled_at: Timestamp,
    memory_released_at: Timestamp,
    background_probes: background_probes::BackgroundProbes,
}

impl Timers {
    pub fn new(now: Timestamp) -> Self {
        Self { active_at: now, ..Self::default() }
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Makes the next flush run a tick.
    pub fn request_tick(&mut self) {
        self.deadline = 0;
    }
}

impl Core {
    /// Returns whether a tick was due. Call it after the input has been processed.
    pub(super) fn run_due_tick(&mut self) -> bool {
        let now = self.context.now;
        if !self.dirty.is_empty() {
            self.timers.active_at = now;
        }
        let is_due = now >= self.timers.deadline;
        if is_due {
            let interval =
                self.timers.deadline.saturating_sub(std::mem::replace(&mut self.timers.ticked_at, now));
            self.record_skipped_time(interval.saturating_sub(TICK_INTERVAL));
            self.timers.awaited_at = None;
            self.handle_tick();
        }
        is_due
    }

    /// Call it at the end of a flush, while `dirty` still lists the shards that it has advanced.
    pub(super) fn schedule_tick(&mut self) {
        let context = &self.context;
        let is_active = |id| self.shards.get(id).is_some_and(|local| !local.is_quiescent_replica(context));
        if !self.timers.has_unfinished_work && !self.is_idle() {
            self.timers.has_unfinished_work = self.dirty.iter().any(is_active);
        }
        let (is_awaited, shard_interval) = (self.is_tick_awaited(), self.get_shard_tick_interval());
        let timers = &mut self.timers;
        let next_tick_at =
            timers.ticked_at + (context.now - timers.ticked_at + 1).next_multiple_of(TICK_INTERVAL);
        timers.awaited_at = is_awaited.then(|| timers.awaited_at.unwrap_or(next_tick_at));
        timers.deadline =
            timers.awaited_at.unwrap_or(next_tick_at.max(timers.shards_ticked_at + shard_interval));
    }

    /// Returns whether some state needs a tick within [`TICK_INTERVAL`]. Any other waits at most [`IDLE_TICK_INTERVAL`].
    fn is_tick_awaited(&self) -> bool {
        let context = &self.context;
        self.timers.has_unfinished_work
            || context.is_stopping
            || !context.has_lease()
            || context.ledger.durable_position() < context.ledger.appended_position()
                && self.get_sync_deferral_end().is_none()
            || context.peers.liveness.has_pending_probe()
            || context.peers.latencies.has_recent_stall(&context.me.node)
            || context.budgets.transfer.has_debt()
            || context.unlogged_heads.iter().next().is_some()
            || self.is_review_due()
            || self.gossip.awaits_tick(context)
            || self.auditor.awaits_tick(context)
            || !self.change_waiters.is_empty()
    }

    /// Advances the timers that count ticks by the `duration` for which the node has slept on purpose.
    fn record_skipped_time(&mut self, duration: u64) {
        let peers = &mut self.context.peers;
        peers.liveness.skip_ticks(duration / TICK_INTERVAL);
        peers.disk_stalls.add_idle_time(duration);
        peers.latencies.add_idle_time(duration);
    }

    fn is_idle(&self) -> bool {
        self.context.has_elapsed(self.timers.active_at, IDLE_TIMEOUT)
    }

    fn get_shard_tick_interval(&self) -> u64 {
        if self.is_idle() { IDLE_TICK_INTERVAL } else { QUIESCENT_TICK_INTERVAL }
    }

    fn handle_tick(&mut self) {
        // An old disk, or one that was formatted under a slow clock, has a lower incarnation than the announced one.
        if self.context.membership.get_member(&self.context.me.node) > self.context.me {
            self.take_new_incarnation(0);
        }
        let (is_idle, shard_interval) = (self.is_idle(), self.get_shard_tick_interval());
        let context = &mut self.context;
        for node in context.peers.liveness.handle_tick(context.now) {
            if !context.membership.is_retired(&node) {
                context.send_message(node, PeerMessage::Ping);
            }
        }
        let ledger = &context.ledger;
        context.peers.disk_stalls.measure_sync(
            TICK_INTERVAL,
            ledger.durable_position(),
            ledger.appended_position(),
        );
        context.peers.disk_stalls.remove_recovered_peers(&context.peers.liveness);
        let output_count = context.outbox.outputs.len();
        context.renew_lease();
        let is_renewing_lease = context.outbox.outputs.len() > output_count;
        let budget = context.membership.limits().repair_bytes_per_second / (SECOND / TICK_INTERVAL);
        context.budgets.transfer.handle_tick(budget);
        context.tiers.penalized_labs = self.gossip.list_penalized_labs(context);
        self.gossip.handle_tick(context);
        context.record_cache.remove_expired(context.now);
        self.rollback.handle_tick(context);
        let awaited_position = context.outbox.statements.front().map(|(position, _)| *position);
        context.peers.latencies.record_awaited_position(context.me.node, awaited_position, context.now);
        context.peers.latencies.handle_tick(context.me.node, &context.membership, context.now);
        self.change_waiters.handle_tick(context, &self.shards);
        self.ages.handle_tick(context, &self.shards);
        self.auditor.handle_tick(context, &self.shards);
        self.link_repair.handle_tick(context, &self.shards);
        self.damaged_store.handle_tick(context, &self.gossip, &mut self.shards);
        self.timers.has_unfinished_work = is_renewing_lease
            || self.link_repair.is_running()
            || !context.ledger.list_quarantined_data().is_empty();
        self.balancer.handle_tick(context, &self.gossip, &mut self.shards);
        if context.poll_interval(&mut self.timers.settled_at, SETTLE_POLL_INTERVAL) {
            LocalShard::settle_due_tails(context, self.shards.values_mut());
            LocalShard::measure_owner_loads(context, &self.gossip, self.shards.values_mut().collect());
        }
        if is_idle && context.poll_interval(&mut self.timers.memory_released_at, MEMORY_RELEASE_INTERVAL) {
            self.inbox.shrink_to_fit();
            context.outbox.outputs.shrink_to_fit();
            context.verifier.clear_caches();
            context.ledger.shrink_write_buffers();
        }
        let ticks_all_shards = context.poll_interval(&mut self.timers.shards_ticked_at, shard_interval);
        let is_due =
            |local: &&mut LocalShard| ticks_all_shards || !is_idle && !local.is_quiescent_replica(context);
        let mut shards = Vec::from_iter(self.shards.values_mut().filter(is_due));
        self.dirty.extend(shards.iter().map(|local| local.shard.id));
        // The shards with the fewest reachable copies use the transfer budget first.
        shards.sort_by_cached_key(|local| {
            local.descriptor().replicas.iter().filter(|replica| !context.is_down(&replica.node)).count()
        });
        shards.into_iter().for_each(|local| local.handle_tick(context, &mut self.gossip));
        self.review_shards();
        self.send_background_probes();
    }
}
