//! Moves a replica to the other candidate node of its lab while a group has no quorum without a slow machine.
//! A replica on a busy machine tells its writers unasked, so a healthy pool sends nothing (journal/writer-placement.md).

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{NodeId, QUORUM_SIZE, REPLICA_COUNT, Timestamp};

use super::{LOAD_LIFETIME, PeerLoads, Shards, WrittenGroup};
use crate::{
    SECOND,
    context::Context,
    machine_load::MAX_TARGET_DELAY,
    message::{MachineLoad, PeerMessage},
};

/// With this many slow replicas, every certificate needs one of them. One lying lab can therefore cause no move.
const MIN_SLOW_REPLICA_COUNT: usize = REPLICA_COUNT + 2 - QUORUM_SIZE;
const NOTICE_INTERVAL: u64 = 2 * SECOND;
/// A writer that has sent nothing for this long has no use for a notice.
const MAX_WRITER_SILENCE: u64 = 10 * SECOND;
/// The first search for a group's other candidates is repeated after this time, and each further one after twice as long.
const MIN_SEARCH_INTERVAL: u64 = 2 * SECOND;
const MAX_SEARCH_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(super) struct SlowReplicas {
    notified_at: Timestamp,
    /// When each node has last reported that it is too slow for a replica.
    slow_nodes: BTreeMap<NodeId, Timestamp>,
    /// The groups of this writer that depend on a slow replica.
    slow_groups: BTreeMap<u64, SlowGroup>,
}

struct SlowGroup {
    since: Timestamp,
    searched_at: Timestamp,
    search_count: u32,
}

impl SlowReplicas {
    /// Returns the writers that must be told now that this replica is busy.
    pub fn poll_notices(&mut self, context: &Context, shards: &Shards) -> BTreeSet<NodeId> {
        if !context.machine.is_busy() || !context.poll_interval(&mut self.notified_at, NOTICE_INTERVAL) {
            return BTreeSet::new();
        }
        let held = shards.iter().filter(|(_, local)| local.get_replica_index(context).is_some());
        let writers = held.filter_map(|(id, _)| Some(context.ledger.get_shard(id)?.last_head()?.signer.node));
        let is_active = |node: &NodeId| {
            context
                .peers
                .liveness
                .get_last_contact(node)
                .is_some_and(|time| !context.has_elapsed(time, MAX_WRITER_SILENCE))
        };
        writers.filter(is_active).collect()
    }

    pub fn handle_load(&mut self, now: Timestamp, from: NodeId, load: Option<MachineLoad>) {
        self.slow_nodes.extend(load.filter(|load| load.is_slow_replica).map(|_| (from, now)));
    }

    /// Returns whether [`Self::move_replicas`] may have anything to do. A slow writer moves itself first.
    pub fn poll_review(&mut self, context: &Context) -> bool {
        self.slow_nodes.retain(|_, time| !context.has_elapsed(*time, LOAD_LIFETIME));
        context.machine.get_slow_since().is_none()
            && (self.slow_nodes.len() >= MIN_SLOW_REPLICA_COUNT || !self.slow_groups.is_empty())
    }

    pub fn move_replicas(
        &mut self,
        context: &mut Context,
        shards: &mut Shards,
        groups: &[WrittenGroup],
        loads: &PeerLoads,
    ) {
        let mut previous = std::mem::take(&mut self.slow_groups);
        for group in groups.iter().filter(|group| group.has_recent_writes) {
            let mut slow_nodes = Vec::from_iter(group.descriptor.replicas.map(|replica| replica.node));
            slow_nodes.retain(|node| self.slow_nodes.contains_key(node));
            if slow_nodes.len() >= MIN_SLOW_REPLICA_COUNT {
                let id = group.descriptor.slot.id;
                let mut state = previous.remove(&id).unwrap_or(SlowGroup {
                    since: context.now,
                    searched_at: 0,
                    search_count: 0,
                });
                state.move_replica(context, shards, group, &slow_nodes, loads);
                self.slow_groups.insert(id, state);
            }
        }
    }
}

impl SlowGroup {
    fn move_replica(
        &mut self,
        context: &mut Context,
        shards: &mut Shards,
        group: &WrittenGroup,
        slow_nodes: &[NodeId],
        loads: &PeerLoads,
    ) {
        let byte_count: u64 =
            group.shard_ids.iter().map(|id| context.ledger.get_summary(id).byte_count).sum();
        let copy_seconds = byte_count / context.membership.limits().repair_bytes_per_second;
        // A slowdown that has been shorter than the copy would take is likely to end first.
        if !context.has_elapsed(self.since, copy_seconds.saturating_mul(SECOND))
            || group.shard_ids.iter().any(|id| shards[id].is_moving(context))
        {
            return;
        }
        let first = &shards[&group.shard_ids[0]];
        let find_candidate = |node: &NodeId| {
            let other = first.find_other_candidate(context, *node)?;
            (context.get_host(&other) != context.get_host(node)
                && first.admits_move_request(context, &node.lab))
            .then_some(other)
        };
        let candidates = Vec::from_iter(slow_nodes.iter().filter_map(find_candidate));
        let is_healthy = |node: &&NodeId| {
            loads.get_load(node).is_some_and(|load| load.estimate_delay(0.0) <= MAX_TARGET_DELAY)
        };
        if let Some(&target) = candidates.iter().find(is_healthy) {
            for id in &group.shard_ids {
                shards.get_mut(id).expect("the shard was just listed").request_replica_move(context, target);
            }
        } else if context.poll_interval(&mut self.searched_at, MIN_SEARCH_INTERVAL << self.search_count) {
            self.search_count = MAX_SEARCH_DOUBLINGS.min(self.search_count + 1);
            candidates.into_iter().for_each(|node| context.send_message(node, PeerMessage::Ping));
        }
    }
}
