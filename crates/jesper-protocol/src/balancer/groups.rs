//! Assigns an owner's shards to replica groups. Message rates and peer counts follow the number of groups, so a
//! split keeps both halves in theirs. A writer divides a group only if it exceeds its capacity, or if the pool
//! has too few groups to use all its nodes. It reads all that from the lab's descriptors, so nodes need no agreement.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use jesper_types::{KeyRange, MAX_GROUP_COUNT, NodeId, REPLICA_COUNT, ReplicaGroupId, ShardId};
use rand::{Rng, seq::IndexedRandom};

use super::{Shards, read_load::ReadLoad};
use crate::{context::Context, shard::LocalShard};

/// A group holds this many times the bytes or records at which a shard splits.
const FULL_SHARDS_PER_GROUP: f64 = 8.0;
/// Each group costs its writer packets, so one without spare CPU time lets its groups grow by this factor.
const BUSY_CAPACITY_FACTOR: f64 = 4.0;
/// For its rate, a group grows only by this much per shard to move. Every node of the lab verifies each shard's two seals.
const BUSY_CAPACITY_PER_MOVED_SHARD: f64 = 0.25;
/// Beyond this many groups per node, dividing one for its rate only adds commits.
const MAX_BUSY_GROUPS_PER_NODE: usize = 2;
/// Each moved shard costs two seals, so a division omits the many light shards that would make its halves equal.
const MIN_SHARE_OF_HALF: f64 = 0.9;
/// A new group gets the one of this many ids whose replicas hold the fewest of the owner's other groups.
const CANDIDATE_ID_COUNT: usize = 64;

/// A group as the lab's descriptors show it.
struct Group {
    writer: Option<NodeId>,
    /// It differs from `writer` while the group avoids a slow machine.
    assigned_writer: Option<NodeId>,
    replicas: Vec<NodeId>,
    shard_count: usize,
}

/// What decides about a division, besides the shards' sizes and update rates.
pub(super) struct DivisionCauses<'a> {
    /// The labs of the pool that store data.
    pub owner_count: usize,
    pub requested_ids: BTreeSet<u64>,
    pub read_load: &'a ReadLoad,
    /// A further group would then only add commits and packets, also after the overload, because groups never merge.
    pub is_lab_saturated: bool,
}

impl DivisionCauses<'_> {
    /// Returns the higher of the shard's updates and of one replica's reads per second.
    fn get_rate(&self, local: &LocalShard) -> u64 {
        let replicas = local.descriptor().replicas.iter().map(|replica| replica.node);
        let update_rate = if self.is_lab_saturated { 0 } else { local.get_update_rate() };
        update_rate.max(self.read_load.get_read_rate(local.shard.id, replicas))
    }
}

/// Starts the group changes that the shards of this writer need.
/// Returns false if the lab is known to have no node that should get its first group.
pub(super) fn assign_groups(context: &mut Context, shards: &mut Shards, causes: &DivisionCauses) -> bool {
    let (mut written, mut ungrouped) = (BTreeMap::<u64, Vec<&LocalShard>>::new(), Vec::new());
    for local in shards.values().filter(|local| local.get_writer_term().is_some()) {
        match local.descriptor().slot {
            slot if slot.is_group() => written.entry(slot.id).or_default().push(local),
            _ => ungrouped.push(local.shard.id),
        }
    }
    let is_indivisible = ungrouped.is_empty() && written.values().all(|members| members.len() == 1);
    if is_indivisible || !context.membership.is_active(&context.me.node) {
        return true;
    }
    let (me, mut groups) = (context.me.node, list_groups(context));
    let mut changes: Vec<(ShardId, u64)> = Vec::new();
    // Shards of format version 1 join a group of their writer, one at a time.
    if let Some(&id) = ungrouped.first().filter(|_| !shards.values().any(|local| local.is_moving(context))) {
        let own_groups = groups.iter().filter(|(_, group)| group.writer == Some(me));
        let smallest = own_groups.min_by_key(|(_, group)| group.shard_count).map(|(id, _)| *id);
        changes.extend(smallest.or_else(|| create_group(context, &mut groups, me)).map(|group| (id, group)));
    }
    let idle_writers = assign_idle_writers(context, &groups, causes.owner_count);
    for (group_id, members) in written {
        let is_own = groups.contains_key(&group_id)
            && context.find_assigned_writer(members[0].descriptor()) == Some(me);
        if !is_own || members.len() == 1 || members.iter().any(|local| local.is_moving(context)) {
            continue;
        }
        let counts_rate = groups.len() < MAX_BUSY_GROUPS_PER_NODE * list_usable_nodes(context).len();
        let get_rate = |local: &&LocalShard| if counts_rate { causes.get_rate(local) } else { 0 };
        let is_too_busy =
            members.iter().map(get_rate).sum::<u64>() > context.membership.limits().split_updates_per_second;
        let loads = Vec::from_iter(
            members.iter().map(|local| (compute_load(context, local, get_rate(local)), local.shard.id)),
        );
        let (moved_ids, moved_load, total_load) = select_half(loads);
        let capacity = match (context.has_spare_cpu(), is_too_busy) {
            (true, _) => 1.0,
            (false, true) => {
                BUSY_CAPACITY_FACTOR.min(1.0 + BUSY_CAPACITY_PER_MOVED_SHARD * moved_ids.len() as f64)
            }
            (false, false) => BUSY_CAPACITY_FACTOR,
        };
        // Moving cold shards away from a single hot one would relieve nobody.
        let is_overloaded =
            total_load > capacity && moved_load > 0.25 || causes.requested_ids.contains(&group_id);
        let writer = idle_writers.get(&group_id).copied();
        if let Some(writer) = writer.or_else(|| is_overloaded.then(|| select_writer(context, &groups))?)
            && let Some(group) = create_group(context, &mut groups, writer)
        {
            changes.extend(moved_ids.into_iter().map(|id| (id, group)));
        }
    }
    for (id, group) in changes {
        shards
            .get_mut(&id)
            .expect("the shard was just listed")
            .request_group_change(ReplicaGroupId::from_group(group));
    }
    !idle_writers.is_empty()
}

fn list_groups(context: &Context) -> BTreeMap<u64, Group> {
    let mut groups = BTreeMap::new();
    let shards = context.shard_registry.list_shards(&context.me.node.lab, &KeyRange::full());
    for descriptor in
        shards.iter().map(|shard| &shard.descriptor).filter(|descriptor| descriptor.slot.is_group())
    {
        let create_group = || Group {
            // A node that is down keeps its groups, because a failover moves no data.
            writer: context.membership.list_writers(descriptor).first().copied(),
            assigned_writer: context.find_assigned_writer(descriptor),
            replicas: descriptor.replicas.map(|replica| replica.node).into(),
            shard_count: 0,
        };
        groups.entry(descriptor.slot.id).or_insert_with(create_group).shard_count += 1;
    }
    groups
}

fn list_usable_nodes(context: &Context) -> Vec<NodeId> {
    let mut nodes = context.membership.list_lab_nodes(&context.me.node.lab);
    nodes.retain(|node| context.membership.is_active(node) && context.is_available(node));
    nodes
}

/// Pairs the groups that have the most shards with the nodes that write no group, until this lab has its share of
/// one replica per node of the pool. All nodes find the same pairs.
fn assign_idle_writers(
    context: &Context,
    groups: &BTreeMap<u64, Group>,
    owner_count: usize,
) -> BTreeMap<u64, NodeId> {
    let mut nodes = list_usable_nodes(context);
    nodes.retain(|node| groups.values().all(|group| group.writer != Some(*node)));
    // Directory nodes have other work.
    let directory_nodes = context.membership.list_directory_nodes(&context.me.node.lab);
    nodes.sort_by_key(|node| directory_nodes.contains(node));
    let mut host_counts = BTreeMap::new();
    let count_groups = |node: NodeId| {
        let count = host_counts
            .entry(context.get_host(&node))
            .or_insert_with(|| count_host_groups(context, groups, &node));
        *count += 1;
        (*count, node)
    };
    let mut nodes = Vec::from_iter(nodes.into_iter().map(count_groups));
    nodes.sort_by_key(|(count, _)| *count);
    let mut ids = Vec::from_iter(groups.keys().copied());
    ids.sort_by_key(|id| Reverse(groups[id].shard_count));
    let min_group_count =
        context.membership.list_nodes().count().div_ceil(REPLICA_COUNT * owner_count.max(1));
    ids.into_iter()
        .zip(nodes.into_iter().map(|(_, node)| node))
        .take(min_group_count.saturating_sub(groups.len()))
        .collect()
}

/// Returns a random one of the nodes whose machine, and then whose own process, writes the fewest groups.
/// Among those, directory nodes come last. A machine gets at most one writing node per core, because the groups of one
/// node share its ticks, its log syncs and its packets to each client.
fn select_writer(context: &mut Context, groups: &BTreeMap<u64, Group>) -> Option<NodeId> {
    let mut nodes_by_count = BTreeMap::<_, Vec<NodeId>>::new();
    let directory_nodes = context.membership.list_directory_nodes(&context.me.node.lab);
    let mut nodes = list_usable_nodes(context);
    let count_own_groups =
        |node: &NodeId| groups.values().filter(|group| group.writer == Some(*node)).count();
    let writers = Vec::from_iter(nodes.iter().copied().filter(|node| count_own_groups(node) > 0));
    nodes.retain(|node| {
        let host_writers = writers.iter().filter(|writer| context.get_host(writer) == context.get_host(node));
        writers.contains(node) || host_writers.count() < context.machine.core_count.into()
    });
    for node in nodes {
        nodes_by_count
            .entry((
                count_host_groups(context, groups, &node),
                count_own_groups(&node),
                directory_nodes.contains(&node),
            ))
            .or_default()
            .push(node);
    }
    nodes_by_count.pop_first()?.1.choose(&mut context.rng).copied()
}

/// A group that has left its machine counts for both, because that one had no room for it.
fn count_host_groups(context: &Context, groups: &BTreeMap<u64, Group>, node: &NodeId) -> usize {
    let host = context.get_host(node);
    let is_on_host = |writer: &NodeId| context.get_host(writer) == host;
    groups.values().filter(|group| group.writer.iter().chain(&group.assigned_writer).any(is_on_host)).count()
}

/// Adds a group whose preferred writer is `writer`, and returns its id.
fn create_group(context: &mut Context, groups: &mut BTreeMap<u64, Group>, writer: NodeId) -> Option<u64> {
    let (first_id, membership) = (context.rng.random_range(0..MAX_GROUP_COUNT), &context.membership);
    let count_shared = |replicas: &[NodeId]| {
        groups.values().flat_map(|group| &group.replicas).filter(|node| replicas.contains(node)).count()
    };
    let (id, replicas) = (first_id..MAX_GROUP_COUNT)
        .chain(0..first_id)
        .filter(|id| !groups.contains_key(id) && membership.is_ranked_first(&writer, *id))
        .map(|id| (id, membership.place_replicas(&writer.lab, ReplicaGroupId::from_group(id), &|_| false)))
        .take(CANDIDATE_ID_COUNT)
        .min_by_key(|(_, replicas)| count_shared(replicas))?;
    groups.insert(id, Group { writer: Some(writer), assigned_writer: None, replicas, shard_count: 0 });
    Some(id)
}

/// Returns the fraction of a group's capacity that the shard uses. It is never 0, so that empty shards divide evenly.
fn compute_load(context: &Context, local: &LocalShard, rate: u64) -> f64 {
    let (limits, summary) = (context.membership.limits(), context.ledger.get_summary(&local.shard.id));
    let record_share = summary.live_count.max(1) as f64 / limits.split_record_count as f64;
    let size_share = record_share.max(summary.byte_count as f64 / limits.split_byte_count as f64);
    size_share / FULL_SHARDS_PER_GROUP + rate as f64 / limits.split_updates_per_second as f64
}

/// Returns the fewest shards that have about half of the load, their load, and the total. The busiest shard stays.
fn select_half<T>(mut loads: Vec<(f64, T)>) -> (Vec<T>, f64, f64) {
    loads.sort_by(|first, second| second.0.total_cmp(&first.0));
    let total_load: f64 = loads.iter().map(|(load, _)| load).sum();
    let (mut moved, mut moved_load) = (Vec::new(), 0.0);
    let half_load = (total_load / 2.0).min(total_load - loads[0].0);
    for (load, id) in loads.into_iter().skip(1) {
        if moved_load < MIN_SHARE_OF_HALF * half_load && 2.0 * moved_load + load < total_load {
            moved_load += load;
            moved.push(id);
        }
    }
    (moved, moved_load, total_load)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busiest_shard_stays_and_the_parts_have_similar_loads() {
        let loads = vec![(1.0, 'a'), (4.0, 'b'), (2.0, 'c'), (3.0, 'd')];
        assert_eq!(select_half(loads), (vec!['d', 'c'], 5.0, 10.0));
        assert_eq!(select_half(vec![(9.0, 'a'), (1.0, 'b'), (1.0, 'c')]), (vec!['b', 'c'], 2.0, 11.0));
    }

    #[test]
    fn light_shards_stay_if_busy_ones_make_up_half_of_the_load() {
        let loads = [100.0; 4].into_iter().chain([1.0; 20]).zip(0..).collect();
        assert_eq!(select_half(loads), (vec![1, 2], 200.0, 420.0));
    }
}
