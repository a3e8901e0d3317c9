//! Finds the shards that still need a node or a lab. A move's seal does not show that the new replicas have the
//! data, so a former replica or a learner is needed until other nodes report that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use jesper_client::RecordClient;
use jesper_types::status::{NodeStatus, ShardStatus};
use jesper_types::{Counter, KeyRange, LabId, Membership, NodeId, QUORUM_SIZE, Shard, ShardId};

use crate::commands::status::shard_reports::{Capability, ShardReports};

/// A node that is silent for this long counts as holding no copy, until the next check.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RECHECK_COUNT: usize = 4;
const RECHECK_DELAY: Duration = Duration::from_millis(500);
/// The replicas that hold each saved write.
const MIN_COPY_COUNT: usize = QUORUM_SIZE - 1;

/// Per shard, the counter that its copies must reach. Rechecks keep it, because a busy replica is always behind.
type RequiredCounters = BTreeMap<ShardId, Option<Counter>>;

/// Returns the shards that still need `node`, as a holder of a copy or as their writer.
pub async fn list_dependent_shards(client: &RecordClient, node: &NodeId) -> Result<Vec<Arc<Shard>>> {
    let required_counters = &mut RequiredCounters::new();
    let mut shards = check_node_shards(client, node, required_counters).await?;
    // A shard that splits or moves during a check lacks reports, which must not fail a retirement after a drain.
    for _ in 0..MAX_RECHECK_COUNT {
        if shards.is_empty() || shards.iter().any(|shard| shard.descriptor.has_replica_node(node)) {
            break;
        }
        tokio::time::sleep(RECHECK_DELAY).await;
        shards = check_node_shards(client, node, required_counters).await?;
    }
    Ok(shards)
}

/// Counts the shards of which `lab` may hold a copy, while fewer than three replicas in other labs hold a current one.
pub async fn count_shards_dependent_on_lab(client: &RecordClient, lab: LabId) -> Result<usize> {
    let required_counters = &mut RequiredCounters::new();
    let mut shard_count = check_lab_shards(client, lab, required_counters).await?;
    for _ in 0..MAX_RECHECK_COUNT {
        if shard_count == 0 {
            break;
        }
        tokio::time::sleep(RECHECK_DELAY).await;
        shard_count = check_lab_shards(client, lab, required_counters).await?;
    }
    Ok(shard_count)
}

async fn check_lab_shards(
    client: &RecordClient,
    lab: LabId,
    required_counters: &mut RequiredCounters,
) -> Result<usize> {
    let mut shards = list_current_shards(client, |owner| owner != lab).await?;
    let mut departure = Departure::query(client, client.get_membership().list_lab_nodes(&lab)).await;
    shards.retain(|shard| departure.has_silent_node() || departure.holds_commit(shard));
    departure.query_nodes(client, shards.iter().flat_map(|shard| list_replica_nodes(shard))).await;
    Ok(shards.iter().filter(|shard| !departure.leaves_three_copies(shard, required_counters)).count())
}

async fn check_node_shards(
    client: &RecordClient,
    node: &NodeId,
    required_counters: &mut RequiredCounters,
) -> Result<Vec<Arc<Shard>>> {
    let shards = list_current_shards(client, |_| true).await?;
    let (mut own_shards, shards): (Vec<_>, Vec<_>) =
        shards.into_iter().partition(|shard| shard.descriptor.owner == node.lab);
    let (membership, mut departure) = (client.get_membership(), Departure::query(client, vec![*node]).await);
    let (mut held_shards, other_shards): (Vec<_>, Vec<_>) =
        shards.into_iter().partition(|shard| match departure.has_silent_node() {
            true => is_named_in_lineage(client, shard, node),
            false => shard.descriptor.has_replica_node(node) || departure.list_copies(shard).next().is_some(),
        });
    // An active node with a copy may be about to become a replica.
    if !membership.is_active(node) {
        let awaits_seal = |shard: &Shard| {
            shard.descriptor.has_replica_node(node)
                && departure.list_copies(shard).any(|copy| !copy.is_forked)
        };
        let checked_shards = held_shards.iter().filter(|shard| !awaits_seal(shard));
        let holders =
            Vec::from_iter(checked_shards.flat_map(|shard| list_possible_holders(&membership, shard)));
        departure.query_nodes(client, holders).await;
        held_shards.retain(|shard| !departure.has_enough_copies(shard));
    }
    if !held_shards.is_empty() {
        return Ok(held_shards);
    }
    // No lineage names a learner, so a silent node may hold the last copy of any shard.
    let mut shards = if departure.has_silent_node() { other_shards } else { Vec::new() };
    let replicas = shards.iter().chain(&own_shards).flat_map(|shard| list_replica_nodes(shard));
    departure.query_nodes(client, replicas.chain(membership.list_lab_nodes(&node.lab))).await;
    shards.retain(|shard| !departure.leaves_three_copies(shard, required_counters));
    own_shards.retain(|shard| !departure.leaves_writer(shard, required_counters));
    Ok([own_shards, shards].concat())
}

/// What the pool reports about the shards of some nodes that are about to leave it.
struct Departure {
    membership: Arc<Membership>,
    nodes: BTreeSet<NodeId>,
    /// The copies on `nodes`, by owner.
    copies: BTreeMap<LabId, Vec<ShardStatus>>,
    answered_count: usize,
    queried_nodes: BTreeSet<NodeId>,
    reports: ShardReports,
}

impl Departure {
    fn new(membership: Arc<Membership>, nodes: BTreeSet<NodeId>) -> Self {
        let (reports, queried_nodes) = (ShardReports::new(membership.clone()), BTreeSet::new());
        Self { membership, nodes, copies: BTreeMap::new(), answered_count: 0, queried_nodes, reports }
    }

    /// Asks the leaving `nodes` first, so that the others have had time to reach their counters.
    async fn query(client: &RecordClient, nodes: Vec<NodeId>) -> Self {
        let mut departure = Self::new(client.get_membership(), nodes.iter().copied().collect());
        departure.query_nodes(client, nodes).await;
        departure
    }

    async fn query_nodes(&mut self, client: &RecordClient, nodes: impl IntoIterator<Item = NodeId>) {
        let client = client.clone().with_timeout(client.timeout().min(STATUS_TIMEOUT));
        let nodes = nodes.into_iter().filter(|node| !self.membership.is_retired(node));
        let nodes = Vec::from_iter(nodes.filter(|node| self.queried_nodes.insert(*node)));
        let statuses = join_all(nodes.iter().map(|&node| client.get_node_status(node))).await;
        for (node, result) in nodes.into_iter().zip(statuses) {
            if let Ok(status) = result {
                self.add_status(node, status);
            }
        }
    }

    fn add_status(&mut self, node: NodeId, mut status: NodeStatus) {
        let copies = std::mem::take(&mut status.shards);
        if self.nodes.contains(&node) {
            self.answered_count += 1;
            copies.iter().for_each(|copy| self.copies.entry(copy.owner).or_default().push(copy.clone()));
        }
        self.reports.add_status(node, &status, copies);
    }

    fn has_silent_node(&self) -> bool {
        self.answered_count < self.nodes.len()
    }

    /// Copies match by range, so an outdated listing cannot hide a shard that has moved to a leaving node.
    fn list_copies<'a>(&'a self, shard: &'a Shard) -> impl Iterator<Item = &'a ShardStatus> {
        let copies = self.copies.get(&shard.descriptor.owner).into_iter().flatten();
        copies.filter(|copy| copy.range.overlaps(&shard.descriptor.range))
    }

    /// A commit can be saved before its holders know the certificate.
    fn holds_commit(&self, shard: &Shard) -> bool {
        self.list_copies(shard).any(|copy| copy.last_counter.is_some())
    }

    /// Returns the highest certified counter of `shard` that the leaving nodes may hold.
    fn find_held_counter(&self, shard: &Shard) -> Option<Counter> {
        let counters = self.list_copies(shard).filter_map(|copy| copy.certified_counter);
        counters.chain(shard.base().map(|base| base.counter)).max()
    }

    fn get_required_counter(
        &self,
        shard: &Shard,
        required_counters: &mut RequiredCounters,
    ) -> Option<Counter> {
        let find_counter = || self.find_held_counter(shard).max(self.reports.find_saved_counter(shard));
        *required_counters.entry(shard.id).or_insert_with(find_counter)
    }

    /// Counts the remaining replicas of `shard` that have `capability` and its saved writes.
    fn count_current_replicas(
        &self,
        shard: &Shard,
        capability: Capability,
        required_counters: &mut RequiredCounters,
    ) -> usize {
        let required_counter = self.get_required_counter(shard, required_counters);
        let replicas =
            shard.descriptor.replicas.into_iter().filter(|replica| !self.nodes.contains(&replica.node));
        let is_current = |_: &NodeId, copy: &ShardStatus| copy.last_counter >= required_counter;
        self.reports.list_usable_members(shard, replicas, capability, is_current).len()
    }

    fn leaves_three_copies(&self, shard: &Shard, required_counters: &mut RequiredCounters) -> bool {
        self.count_current_replicas(shard, Capability::Store, required_counters) >= MIN_COPY_COUNT
    }

    /// Returns whether the owner's other nodes can continue `shard` without a possible loss. A new term needs four
    /// replicas. With three, only the running writer serves the shard, and only its promise makes a repair lossless.
    fn leaves_writer(&self, shard: &Shard, required_counters: &mut RequiredCounters) -> bool {
        let mut other_nodes = self.membership.list_lab_nodes(&shard.descriptor.owner);
        other_nodes.retain(|node| !self.nodes.contains(node));
        let is_usable = |node: &NodeId| self.reports.has_capability(shard, node, Capability::Vote);
        // `retire` refuses a lab's last node separately, which can still drain.
        if self.nodes.iter().any(is_usable) && !other_nodes.is_empty() && !other_nodes.iter().any(is_usable) {
            return false;
        }
        // A former writer drops its index only once all five replicas hold a later writer's head.
        if !self.has_silent_node() && !self.holds_commit(shard) {
            return true;
        }
        // The branches of a forked shard are not ordered, and its replicas cannot catch up.
        if self.reports.is_forked(shard) {
            required_counters.insert(shard.id, None);
        }
        let saved_counter = self.get_required_counter(shard, required_counters);
        let has_other_writer = self.reports.list_member_reports(shard).any(|(member, report)| {
            other_nodes.contains(&member.node)
                && self.reports.is_writer(shard, &member.node)
                && report.last_counter >= saved_counter
                && self.list_copies(shard).all(|copy| {
                    copy.last_counter.map(|own| own.term) <= report.last_counter.map(|other| other.term)
                })
        });
        self.count_current_replicas(shard, Capability::Vote, required_counters)
            + usize::from(has_other_writer)
            >= QUORUM_SIZE
    }

    /// Returns whether four labs hold all of `shard` that the leaving node may hold, on nodes that will keep it.
    /// Three could include a liar, and five would let one lab block every drain.
    fn has_enough_copies(&self, shard: &Shard) -> bool {
        let descriptor = &shard.descriptor;
        // A forked shard cannot seal a move, so learners replace its replicas.
        let holders = if self.reports.is_forked(shard) {
            let members = self.reports.list_shard_reports(shard).map(|(member, _)| *member);
            let is_kept = |node: &NodeId| {
                self.membership.is_active(node) && node.lab != descriptor.owner && !self.nodes.contains(node)
            };
            members.filter(|member| is_kept(&member.node)).collect()
        } else if self.nodes.iter().any(|node| descriptor.has_replica_node(node)) {
            return false;
        } else {
            descriptor.replicas.to_vec()
        };
        let required_counter = self.find_held_counter(shard);
        let is_current = |_: &NodeId, copy: &ShardStatus| copy.certified_counter >= required_counter;
        self.reports.list_usable_members(shard, holders, Capability::Store, is_current).len() >= QUORUM_SIZE
    }
}

/// Refreshes the membership, and returns the shards of the labs that pass `is_selected`.
async fn list_current_shards(
    client: &RecordClient,
    is_selected: impl Fn(LabId) -> bool,
) -> Result<Vec<Arc<Shard>>> {
    client.refresh_membership().await?;
    let (membership, range) = (client.get_membership(), KeyRange::full());
    let owners = membership.list_labs().filter(|owner| is_selected(owner.id));
    Ok(try_join_all(owners.map(|owner| client.list_shards(owner.id, &range))).await?.concat())
}

fn is_named_in_lineage(client: &RecordClient, shard: &Shard, node: &NodeId) -> bool {
    let (membership, lineage) = (client.get_membership(), client.get_lineage(&shard.id));
    let first = membership.get_lab(&shard.descriptor.owner).map(|lab| &lab.first_descriptor);
    let successors = lineage.iter().flat_map(|succession| &succession.seal.successors);
    successors.chain(first).any(|descriptor| descriptor.has_replica_node(node))
}

fn list_replica_nodes(shard: &Shard) -> impl Iterator<Item = NodeId> + use<> {
    shard.descriptor.replicas.map(|replica| replica.node).into_iter()
}

/// Returns the replicas of `shard` and the nodes that placement selects for it.
fn list_possible_holders(membership: &Membership, shard: &Shard) -> impl Iterator<Item = NodeId> {
    let descriptor = &shard.descriptor;
    let excluded = shard.creation.as_ref().map_or(&[][..], |creation| &creation.seal.excluded);
    let is_excluded = |node: &NodeId| excluded.iter().any(|(other, _)| other == node);
    let candidates = membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &is_excluded);
    list_replica_nodes(shard).chain(candidates.into_iter().flatten())
}

#[cfg(test)]
mod tests;
