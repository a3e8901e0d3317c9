//! Balances load among the nodes of one lab, which trust each other. Loads arrive in the answers to pings. Nothing here is
//! durable, and safety does not depend on it.

mod groups;
mod read_load;
mod replica_bytes;
mod slow_replicas;
mod writers;

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{Descriptor, NodeId, ShardId, Timestamp};
use rand::{Rng, seq::IndexedRandom};

use self::{
    groups::DivisionCauses, read_load::ReadLoad, replica_bytes::ByteBalancer, slow_replicas::SlowReplicas,
    writers::WriterBalancer,
};
use crate::{
    SECOND,
    context::Context,
    gossip::Gossip,
    message::{MachineLoad, NodeLoad, PeerMessage},
    shard::LocalShard,
};

const BALANCING_PERIOD: u64 = 4 * SECOND;
/// A new process compares its writer assignments with those of this many nodes of its lab.
const INITIAL_PING_COUNT: usize = 3;
/// Outlasts the interval of a slow replica's notices and one of its stalls.
const LOAD_LIFETIME: u64 = 6 * SECOND;
/// An older load does not decide about a writer.
const MAX_RECENT_LOAD_AGE: u64 = 3 * SECOND / 2;
/// About twice the duration of a handover.
const QUIESCENCE_DURATION: u64 = SECOND / 2;

type Shards = BTreeMap<ShardId, LocalShard>;

#[derive(Default)]
pub(crate) struct Balancer {
    period_started_at: Timestamp,
    route_hash: u64,
    routes_changed_at: Timestamp,
    /// Until the lab has its minimum of groups, they are also assigned at each tick shortly after a split or move.
    has_min_group_count: bool,
    /// The groups that a client has asked to divide.
    requested_group_ids: BTreeSet<u64>,
    pub read_load: ReadLoad,
    peer_loads: PeerLoads,
    bytes: ByteBalancer,
    writers: WriterBalancer,
    slow_replicas: SlowReplicas,
}

/// The machine load that each node has last reported, and when.
#[derive(Default)]
struct PeerLoads(BTreeMap<NodeId, (MachineLoad, Timestamp)>);

/// The shards of one group of which this node is the writer.
struct WrittenGroup {
    /// Of the first of `shard_ids`.
    descriptor: Descriptor,
    shard_ids: Vec<ShardId>,
    update_rate: u32,
    has_recent_writes: bool,
    /// Whether a handover would probably delay no write.
    is_quiescent: bool,
}

impl Balancer {
    pub fn handle_tick(&mut self, context: &mut Context, gossip: &Gossip, shards: &mut Shards) {
        context.machine.handle_tick(context.now, context.cpu_percent);
        if self.period_started_at == 0 {
            // Nodes that start together would otherwise divide their groups at once, and select the same machine.
            let phase = context.rng.random_range(0..BALANCING_PERIOD);
            self.period_started_at = context.now.saturating_sub(phase).max(1);
            let mut nodes = context.membership.list_lab_nodes(&context.me.node.lab);
            nodes.retain(|node| *node != context.me.node);
            for &node in Vec::from_iter(nodes.choose_multiple(&mut context.rng, INITIAL_PING_COUNT)) {
                context.send_message(node, PeerMessage::Ping);
            }
        }
        let period_duration = context.now.abs_diff(self.period_started_at);
        let is_due = context.poll_interval(&mut self.period_started_at, BALANCING_PERIOD);
        if self.poll_route_change(context) && !self.has_min_group_count
            || is_due
            || !self.requested_group_ids.is_empty()
        {
            let owner_count = context
                .membership
                .list_labs()
                .filter(|lab| {
                    gossip.get_usage(&lab.id) > 0 || context.shard_registry.count_shards(&lab.id) > 1
                })
                .count();
            let causes = DivisionCauses {
                owner_count,
                requested_ids: std::mem::take(&mut self.requested_group_ids),
                read_load: &self.read_load,
                is_lab_saturated: self.writers.is_lab_saturated(context),
            };
            self.has_min_group_count = !groups::assign_groups(context, shards, &causes);
        }
        if is_due {
            self.bytes.start_period(context, shards);
            self.read_load.finish_period(context, shards, period_duration);
        }
        self.peer_loads.0.retain(|_, (_, time)| !context.has_elapsed(*time, LOAD_LIFETIME));
        context.outbox.deferred.busy_nodes = self.peer_loads.list_busy_nodes();
        if self.writers.is_due(context) {
            self.writers.balance_groups(context, list_written_groups(context, shards), &self.peer_loads);
        }
        if self.slow_replicas.poll_review(context) {
            let groups = list_written_groups(context, shards);
            self.slow_replicas.move_replicas(context, shards, &groups, &self.peer_loads);
        }
        for node in self.slow_replicas.poll_notices(context, shards) {
            let load = NodeLoad { machine: context.machine.get_unsolicited_load(), ..self.get_load(context) };
            context.send_message(node, PeerMessage::Pong(load));
        }
    }

    pub fn request_division(&mut self, group_id: u64) {
        self.requested_group_ids.insert(group_id);
    }

    pub fn get_load(&self, context: &Context) -> NodeLoad {
        NodeLoad {
            machine: context.machine.get_reported_load(),
            replica_bytes: self.bytes.reported_bytes(),
            assignment_hash: context.writer_assignments.hash(),
        }
    }

    pub fn handle_load(&mut self, context: &mut Context, shards: &Shards, from: NodeId, load: NodeLoad) {
        self.peer_loads.0.extend(load.machine.map(|machine| (from, (machine, context.now))));
        self.slow_replicas.handle_load(context.now, from, load.machine);
        self.bytes.handle_load(context, shards, from, load.replica_bytes);
        context.compare_assignments(from, load.assignment_hash);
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
}

impl PeerLoads {
    fn list_busy_nodes(&self) -> BTreeMap<NodeId, u64> {
        let busy = self.0.iter().filter(|(_, (load, _))| load.is_busy);
        busy.map(|(node, (load, _))| (*node, load.estimate_delay(0.0))).collect()
    }

    fn get_load(&self, node: &NodeId) -> Option<MachineLoad> {
        self.0.get(node).map(|(load, _)| *load)
    }

    fn get_recent_load(&self, context: &Context, node: &NodeId) -> Option<MachineLoad> {
        let (load, time) = self.0.get(node)?;
        (!context.has_elapsed(*time, MAX_RECENT_LOAD_AGE) && !context.is_down(node)).then_some(*load)
    }
}

fn list_written_groups(context: &Context, shards: &Shards) -> Vec<WrittenGroup> {
    let mut groups = BTreeMap::new();
    for local in shards.values().filter(|local| local.get_writer_term().is_some()) {
        let group = groups.entry(local.descriptor().slot.id).or_insert_with(|| WrittenGroup {
            descriptor: local.descriptor().clone(),
            shard_ids: Vec::new(),
            update_rate: 0,
            has_recent_writes: false,
            is_quiescent: true,
        });
        group.shard_ids.push(local.shard.id);
        group.update_rate = group.update_rate.saturating_add(local.get_update_rate() as u32);
        group.has_recent_writes |= local.has_recent_writes(context);
        group.is_quiescent &= !local.has_write_within(context, QUIESCENCE_DURATION);
    }
    groups.into_values().collect()
}
