//! Balances load among the nodes of one lab, which trust each other. A node on a busy machine delegates one of its
//! writers, and a node with too many replicated bytes moves a group to its other candidate node. Loads arrive
//! in the answers to pings. Nothing here is durable, and safety does not depend on it.

mod groups;

use std::{cmp::Reverse, collections::BTreeMap};

use jesper_types::{NodeId, ShardId, Timestamp};
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{
    SECOND,
    context::Context,
    gossip::Gossip,
    message::{NodeLoad, PeerMessage},
    shard::LocalShard,
};

/// A node delegates at most one writer per period.
const BALANCING_PERIOD: u64 = 4 * SECOND;
/// The time constant of the mean CPU utilization, in ticks. Single seconds vary by more than machines differ.
const CPU_AVERAGING_TICKS: f64 = 100.0;
/// Below this CPU utilization, queueing delays a write less than a handover does.
const BUSY_CPU_PERCENT: u8 = 75;
const MIN_CPU_PERCENT_DIFFERENCE: u8 = 15;
/// Fewer updates per second are a small part of a busy machine's load, so a handover would only delay them.
const MIN_DELEGATING_UPDATE_RATE: u64 = 30;
const WRITER_TARGETS_PER_PERIOD: usize = 4;
const REPLICA_OFFERS_PER_PERIOD: usize = 8;
/// After this many requests without a move, the other groups get their turn, because an owner can be down.
const REQUESTS_PER_TURN: u64 = 3;
/// A replica counts as at least `split_byte_count` divided by this, because it still costs messages and connections.
const MIN_REPLICA_SIZE_DIVISOR: u64 = 256;
/// A node keeps up to its lab's median bytes times this factor, plus [`SLACK_REPLICA_COUNT`] replicas of median size,
/// or of full size without spare CPU time.
const REPLICA_BYTES_TOLERANCE: f64 = 1.1;
const SLACK_REPLICA_COUNT: f64 = 2.0;

type Shards = BTreeMap<ShardId, LocalShard>;

#[derive(Default)]
pub(crate) struct Balancer {
    period_started_at: Timestamp,
    mean_cpu_percent: f64,
    may_delegate_writer: bool,
    route_hash: u64,
    routes_changed_at: Timestamp,
    /// Until the lab has its minimum of groups, they are also assigned at each tick shortly after a split or move.
    has_min_group_count: bool,
    /// The last reported bytes of each other node of this lab, scaled to this node's weight.
    peer_bytes: BTreeMap<NodeId, f64>,
    /// The size of each shard of which this node was a replica or learner when the period started.
    shard_bytes: BTreeMap<ShardId, u64>,
    reported_bytes: u64,
    /// The shards of the groups that this node would move in this period, by target node.
    offers: BTreeMap<NodeId, Vec<Vec<ShardId>>>,
    /// How often this node has asked to move a group that it still holds, by the group's first shard.
    request_counts: BTreeMap<ShardId, u64>,
    /// The bytes of the replicas that this node has held for two periods and has not asked to move in this one.
    kept_bytes: f64,
    max_kept_bytes: f64,
}

impl Balancer {
    pub fn handle_tick(&mut self, context: &mut Context, gossip: &Gossip, shards: &mut Shards) {
        context.machine.handle_tick(context.now, context.cpu_percent);
        self.mean_cpu_percent +=
            (f64::from(context.cpu_percent) - self.mean_cpu_percent) / CPU_AVERAGING_TICKS;
        let is_due = context.poll_interval(&mut self.period_started_at, BALANCING_PERIOD);
        if self.poll_route_change(context) && !self.has_min_group_count || is_due {
            let owner_count = context
                .membership
                .list_labs()
                .filter(|lab| {
                    gossip.get_usage(&lab.id) > 0 || context.shard_registry.count_shards(&lab.id) > 1
                })
                .count();
            self.has_min_group_count = !groups::assign_groups(context, shards, owner_count);
        }
        if !is_due {
            return;
        }
        self.select_offers(context, shards);
        self.may_delegate_writer = self.select_delegated_shard(context, shards, 0).is_some();
        let mut targets = Vec::from_iter(self.offers.keys().copied());
        if self.may_delegate_writer {
            let mut nodes = context.membership.list_lab_nodes(&context.me.node.lab);
            nodes.retain(|node| !context.is_on_same_host(node));
            targets.extend(nodes.choose_multiple(&mut context.rng, WRITER_TARGETS_PER_PERIOD));
        }
        targets.into_iter().for_each(|node| context.send_message(node, PeerMessage::Ping));
    }

    pub fn get_load(&self, context: &Context) -> NodeLoad {
        NodeLoad {
            machine: context.machine.get_reported_load(),
            replica_bytes: self.reported_bytes,
            assignment_hash: context.writer_assignments.hash(),
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, shards: &mut Shards, from: NodeId, load: NodeLoad) {
        if from.lab != context.me.node.lab || !context.membership.is_active(&from) {
            return;
        }
        let get_weight = |node| context.membership.get_node(node).map_or(1.0, |entry| entry.weight.into());
        let scale = get_weight(&context.me.node) / get_weight(&from);
        let remote_bytes = load.replica_bytes as f64 * scale;
        self.peer_bytes.insert(from, remote_bytes);
        let groups = self.offers.remove(&from).into_iter().flatten();
        let movable_groups = groups
            .map(|ids| (ids.iter().map(|id| self.shard_bytes[id] as f64).sum::<f64>(), ids))
            .filter(|(bytes, _)| {
                self.kept_bytes
                    > self.max_kept_bytes.max((remote_bytes + bytes * scale) * REPLICA_BYTES_TOLERANCE)
            });
        // A group moves at most once a day, so the small ones stay available to even out the remainder.
        let count_turns = |id| self.request_counts.get(&id).unwrap_or(&0) / REQUESTS_PER_TURN;
        let selected =
            movable_groups.min_by_key(|(bytes, ids)| (count_turns(ids[0]), Reverse(*bytes as u64)));
        if let Some((moved_bytes, ids)) = selected {
            *self.request_counts.entry(ids[0]).or_default() += 1;
            self.kept_bytes -= moved_bytes;
            ids.iter().filter_map(|id| shards.get(id)).for_each(|local| local.request_move(context, from));
        }
        if self.may_delegate_writer
            && !context.is_on_same_host(&from)
            && let Some(id) = self.select_delegated_shard(
                context,
                shards,
                load.machine.map_or(0, |machine| machine.cpu_percent),
            )
            && let Some(local) = shards.get_mut(&id)
        {
            self.may_delegate_writer = false;
            local.delegate_writer(context, from);
        }
    }

    /// Returns whether this lab has more shards than nodes, and a new succession from the last second but none since
    /// the previous tick.
    fn poll_route_change(&mut self, context: &Context) -> bool {
        let lab = &context.me.node.lab;
        let route_hash = context.shard_registry.get_route_hash(lab);
        if std::mem::replace(&mut self.route_hash, route_hash) != route_hash {
            self.routes_changed_at = context.now;
        }
        self.routes_changed_at != context.now
            && !context.has_elapsed(self.routes_changed_at, SECOND)
            && context.shard_registry.count_shards(lab) > context.membership.list_lab_nodes(lab).len()
    }

    fn select_offers(&mut self, context: &mut Context, shards: &Shards) {
        let min_bytes = context.membership.limits().split_byte_count.div_ceil(MIN_REPLICA_SIZE_DIVISOR);
        let held = shards.iter().filter(|(_, local)| local.descriptor().owner != context.me.node.lab);
        let sizes = held.map(|(id, _)| (*id, context.ledger.get_summary(id).byte_count.max(min_bytes)));
        let previous = std::mem::replace(&mut self.shard_bytes, sizes.collect());
        self.reported_bytes = self.shard_bytes.values().fold(0, |sum, bytes| sum.saturating_add(*bytes));
        // A shard that has just changed its group is about to move, and does not count.
        let is_stable =
            |id: &&ShardId| previous.contains_key(id) && shards[id].get_replica_index(context).is_some();
        let stable_shards = Vec::from_iter(self.shard_bytes.keys().filter(is_stable));
        let sizes = Vec::from_iter(stable_shards.iter().map(|id| self.shard_bytes[id] as f64));
        self.kept_bytes = sizes.iter().sum();
        self.peer_bytes.retain(|node, _| context.membership.is_active(node));
        let median_bytes =
            compute_median(self.peer_bytes.values().copied().chain([self.kept_bytes]).collect());
        let full_size = context.membership.limits().split_byte_count as f64;
        let slack_size = if context.has_spare_cpu() { compute_median(sizes) } else { full_size };
        self.max_kept_bytes = median_bytes * REPLICA_BYTES_TOLERANCE + SLACK_REPLICA_COUNT * slack_size;
        self.offers.clear();
        self.request_counts.retain(|id, _| self.shard_bytes.contains_key(id));
        if self.kept_bytes > self.max_kept_bytes {
            let mut groups = BTreeMap::<_, Vec<ShardId>>::new();
            for id in stable_shards {
                let descriptor = shards[id].descriptor();
                groups.entry((descriptor.owner, descriptor.slot.id)).or_default().push(*id);
            }
            let mut offers = BTreeMap::<_, Vec<_>>::new();
            for ids in groups.into_values() {
                if let Some(target) = shards[&ids[0]].find_move_target(context) {
                    offers.entry(target).or_default().push(ids);
                }
            }
            self.offers
                .extend(offers.into_iter().choose_multiple(&mut context.rng, REPLICA_OFFERS_PER_PERIOD));
        }
    }

    /// Returns the busiest shard that is not hot and causes at most half of the difference to a machine at
    /// `remote_cpu_percent`. Delegating a busier one would only move the overload, so the others leave instead.
    fn select_delegated_shard(
        &self,
        context: &Context,
        shards: &Shards,
        remote_cpu_percent: u8,
    ) -> Option<ShardId> {
        let cpu_percent = context.cpu_percent.min(self.mean_cpu_percent as u8);
        let difference = cpu_percent.saturating_sub(remote_cpu_percent);
        let rates = shards.iter().map(|(id, local)| (local.get_update_rate(), *id));
        let total_rate: u64 = rates.clone().map(|(rate, _)| rate).sum();
        if cpu_percent < BUSY_CPU_PERCENT
            || difference < MIN_CPU_PERCENT_DIFFERENCE
            || total_rate < MIN_DELEGATING_UPDATE_RATE
        {
            return None;
        }
        let excess_rate = total_rate * u64::from(difference) / u64::from(cpu_percent) / 2;
        let max_rate = context.membership.limits().split_updates_per_second.min(excess_rate);
        rates.filter(|(rate, _)| (1..=max_rate).contains(rate)).max().map(|(_, id)| id)
    }
}

/// Returns the lower median, or 0 if there are no `values`.
fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
