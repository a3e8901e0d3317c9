//! A node with too many replicated bytes asks writers to move a group to its other candidate node in the lab.

use std::{cmp::Reverse, collections::BTreeMap};

use jesper_types::{NodeId, ShardId, Timestamp};
use rand::seq::IteratorRandom;

use super::Shards;
use crate::{SECOND, context::Context, message::PeerMessage};

const REPLICA_OFFERS_PER_PERIOD: usize = 8;
/// After this many requests without a move, the other groups get their turn, because an owner can be down.
const REQUESTS_PER_TURN: u64 = 3;
/// A replica counts as at least `split_byte_count` divided by this, because it still costs messages and connections.
const MIN_REPLICA_SIZE_DIVISOR: u64 = 256;
/// A node keeps up to its lab's median bytes times this factor, plus [`SLACK_REPLICA_COUNT`] replicas of median size,
/// or of full size within [`MIN_SPARE_DURATION`] of a lack of CPU time or of a sign of an outage.
const REPLICA_BYTES_TOLERANCE: f64 = 1.1;
const SLACK_REPLICA_COUNT: f64 = 2.0;
/// The nodes of a pool leave an outage or an overload together, and their moves must not add to its recovery.
const MIN_SPARE_DURATION: u64 = 60 * SECOND;

#[derive(Default)]
pub(super) struct ByteBalancer {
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
    /// The last period that found a cause for the larger slack.
    busy_at: Option<Timestamp>,
    /// That of the failure detector in the previous period.
    lab_generation: Option<u64>,
}

impl ByteBalancer {
    pub fn reported_bytes(&self) -> u64 {
        self.reported_bytes
    }

    pub fn start_period(&mut self, context: &mut Context, shards: &Shards) {
        self.select_offers(context, shards);
        self.offers.keys().for_each(|node| context.send_message(*node, PeerMessage::Ping));
    }

    pub fn handle_load(&mut self, context: &mut Context, shards: &Shards, from: NodeId, replica_bytes: u64) {
        if from.lab != context.me.node.lab || !context.membership.is_active(&from) {
            return;
        }
        let get_weight = |node| context.membership.get_node(node).map_or(1.0, |entry| entry.weight.into());
        let scale = get_weight(&context.me.node) / get_weight(&from);
        let remote_bytes = replica_bytes as f64 * scale;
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
    }

    /// Returns whether this node has just restarted, a node of its lab has failed or returned, or a co-replica is down.
    fn poll_outage(&mut self, context: &Context, shards: &Shards) -> bool {
        let generation = context.peers.liveness.generation;
        let has_changed = match self.lab_generation.replace(generation) {
            None => self.shard_bytes.keys().any(|id| context.ledger.get_summary(id).byte_count > 0),
            Some(previous) => previous != generation,
        };
        let mut replicas = self.shard_bytes.keys().flat_map(|id| &shards[id].descriptor().replicas);
        has_changed || replicas.any(|replica| context.is_down(&replica.node))
    }

    fn select_offers(&mut self, context: &mut Context, shards: &Shards) {
        let min_bytes = context.membership.limits().split_byte_count.div_ceil(MIN_REPLICA_SIZE_DIVISOR);
        let held = shards.iter().filter(|(_, local)| local.descriptor().owner != context.me.node.lab);
        let sizes = held.map(|(id, _)| (*id, context.ledger.get_summary(id).byte_count.max(min_bytes)));
        let previous = std::mem::replace(&mut self.shard_bytes, sizes.collect());
        self.reported_bytes = self.shard_bytes.values().fold(0, |sum, bytes| sum.saturating_add(*bytes));
        if self.poll_outage(context, shards) || !context.has_spare_cpu() {
            self.busy_at = Some(context.now);
        }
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
        let has_spare_time = self.busy_at.is_none_or(|time| context.has_elapsed(time, MIN_SPARE_DURATION));
        let slack_size = if has_spare_time { compute_median(sizes) } else { full_size };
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
}

/// Returns the lower median, or 0 if there are no `values`.
fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}
