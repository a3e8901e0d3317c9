//! Balances load among the nodes of one lab, which trust each other. A node on a busy machine delegates one of its
//! writers, and a node with too many replicas moves some to their other candidate node. Loads arrive in the answers
//! to pings. Nothing here is durable, and safety does not depend on it.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{NodeId, ShardId, Timestamp};
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::{
    SECOND,
    context::Context,
    message::{NodeLoad, PeerMessage},
    shard::LocalShard,
};

/// A node delegates at most one writer per round, so that it sees the effect before the next one.
const ROUND_INTERVAL: u64 = 4 * SECOND;
/// Below this CPU utilization, queueing delays a write less than a handover does.
const BUSY_CPU_PERCENT: u8 = 75;
const MIN_CPU_PERCENT_DIFFERENCE: u8 = 15;
/// Fewer updates per second are a small part of a busy machine's load, so a handover would only delay them.
const MIN_DELEGATING_UPDATE_RATE: u64 = 30;
const WRITER_TARGETS_PER_ROUND: usize = 4;
const REPLICA_OFFERS_PER_ROUND: usize = 8;
/// A node keeps up to its lab's median replica count times this factor, plus [`REPLICA_COUNT_SLACK`].
const REPLICA_COUNT_TOLERANCE: f64 = 1.1;
const REPLICA_COUNT_SLACK: f64 = 2.0;

type Shards = BTreeMap<ShardId, LocalShard>;

#[derive(Default)]
pub(crate) struct Balancer {
    round_started_at: Timestamp,
    may_delegate_writer: bool,
    /// The last reported replica count of each other node of this lab, scaled to this node's weight.
    replica_counts: BTreeMap<NodeId, f64>,
    /// The shards of which this node was a replica when the round started.
    held_shards: BTreeSet<ShardId>,
    /// The shards that this node would move in this round, by target node.
    offers: BTreeMap<NodeId, ShardId>,
    /// The replicas that this node has held for two rounds and has not asked to move in this one.
    replica_count: f64,
    replica_limit: f64,
}

impl Balancer {
    pub fn handle_tick(&mut self, context: &mut Context, shards: &Shards) {
        if !context.poll_interval(&mut self.round_started_at, ROUND_INTERVAL) {
            return;
        }
        self.select_offers(context, shards);
        self.may_delegate_writer =
            context.cpu_percent >= BUSY_CPU_PERCENT && select_delegated_shard(context, shards).is_some();
        let mut targets = Vec::from_iter(self.offers.keys().copied());
        if self.may_delegate_writer {
            let mut nodes = context.membership.list_lab_nodes(&context.me.node.lab);
            nodes.retain(|node| !is_on_same_host(context, node));
            targets.extend(nodes.choose_multiple(&mut context.rng, WRITER_TARGETS_PER_ROUND));
        }
        targets.into_iter().for_each(|node| context.send(node, PeerMessage::Ping));
    }

    pub fn handle_load(&mut self, context: &mut Context, shards: &mut Shards, from: NodeId, load: NodeLoad) {
        if from.lab != context.me.node.lab || !context.membership.is_active(&from) {
            return;
        }
        let get_weight = |node| context.membership.get_node(node).map_or(1.0, |entry| entry.weight.into());
        let scale = get_weight(&context.me.node) / get_weight(&from);
        let remote_count = f64::from(load.replica_count) * scale;
        self.replica_counts.insert(from, remote_count);
        if let Some(local) = self.offers.remove(&from).and_then(|id| shards.get(&id))
            && self.replica_count > self.replica_limit.max(remote_count + scale + 1.0)
        {
            self.replica_count -= 1.0;
            local.request_move(context, from);
        }
        if self.may_delegate_writer
            && context.cpu_percent.saturating_sub(load.cpu_percent) >= MIN_CPU_PERCENT_DIFFERENCE
            && !is_on_same_host(context, &from)
            && let Some(local) = select_delegated_shard(context, shards).and_then(|id| shards.get_mut(&id))
        {
            self.may_delegate_writer = false;
            local.delegate_writer(context, from);
        }
    }

    fn select_offers(&mut self, context: &mut Context, shards: &Shards) {
        let held = shards.iter().filter(|(_, local)| local.get_replica_index(context).is_some());
        let previous = std::mem::replace(&mut self.held_shards, held.map(|(id, _)| *id).collect());
        // The half of a split that is about to move to its own slot's replicas does not count.
        let stable_shards = self.held_shards.intersection(&previous);
        self.replica_count = stable_shards.clone().count() as f64;
        self.replica_counts.retain(|node, _| context.membership.is_active(node));
        let mut counts = Vec::from_iter(self.replica_counts.values().copied().chain([self.replica_count]));
        counts.sort_unstable_by(f64::total_cmp);
        self.replica_limit = counts[(counts.len() - 1) / 2] * REPLICA_COUNT_TOLERANCE + REPLICA_COUNT_SLACK;
        self.offers.clear();
        if self.replica_count > self.replica_limit {
            let ids = stable_shards.choose_multiple(&mut context.rng, REPLICA_OFFERS_PER_ROUND);
            self.offers
                .extend(ids.into_iter().filter_map(|id| Some((shards[id].find_move_target(context)?, *id))));
        }
    }
}

pub(crate) fn measure_load(context: &Context, shards: &Shards) -> NodeLoad {
    let replicas = shards.values().filter(|local| local.descriptor().owner != context.me.node.lab);
    NodeLoad { cpu_percent: context.cpu_percent, replica_count: replicas.count() as u32 }
}

/// Returns the busiest shard that is not hot and has at most half of this node's updates. Delegating a busier one
/// would only move the overload, so the others leave instead.
fn select_delegated_shard(context: &Context, shards: &Shards) -> Option<ShardId> {
    let rates = shards.iter().map(|(id, local)| (local.get_update_rate(), *id));
    let total_rate: u64 = rates.clone().map(|(rate, _)| rate).sum();
    if total_rate < MIN_DELEGATING_UPDATE_RATE {
        return None;
    }
    let max_rate = context.membership.limits().split_updates_per_second.min(total_rate / 2);
    rates.filter(|(rate, _)| (1..=max_rate).contains(rate)).max().map(|(_, id)| id)
}

fn is_on_same_host(context: &Context, node: &NodeId) -> bool {
    let get_host = |node| Some(context.membership.get_node_address(node)?.rsplit_once(':')?.0);
    get_host(node) == get_host(&context.me.node)
}
