//! Counts the usable members of a shard, for `status`, `node ok-to-stop`, drains, retirements and a lab's removal.
//!
//! Reports are unverified. A node has at most one per shard, and every count is of labs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jesper_types::status::{NodeStatus, ShardRole, ShardStatus, SuspicionReason};
use jesper_types::{Counter, LabId, Member, Membership, NodeId, QUORUM_SIZE, Shard, ShardId};

/// Longer than the interval between two pings, so that one late answer does not count.
const MIN_UNREACHABLE_US: u64 = 5_000_000;

/// What a member must be able to do. Each variant includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Capability {
    /// It holds a current copy.
    Store,
    /// The other members reach it, so it joins reads and term starts.
    Vote,
    /// It has space for the owner's values.
    Receipt,
}

pub struct ShardReports {
    membership: Arc<Membership>,
    nodes: BTreeMap<NodeId, NodeReport>,
    shards: BTreeMap<ShardId, BTreeMap<NodeId, (Member, ShardStatus)>>,
    /// Per node, the nodes that report it as unreachable.
    unreachable_from: BTreeMap<NodeId, BTreeSet<NodeId>>,
}

struct NodeReport {
    member: Member,
    is_disk_full: bool,
    labs_past_limit: BTreeSet<LabId>,
    unreachable_nodes: BTreeSet<NodeId>,
}

impl ShardReports {
    pub fn new(membership: Arc<Membership>) -> Self {
        Self {
            membership,
            nodes: BTreeMap::new(),
            shards: BTreeMap::new(),
            unreachable_from: BTreeMap::new(),
        }
    }

    /// Replaces the earlier status of `node`, and its earlier reports about `shards`.
    pub fn add_status(
        &mut self,
        node: NodeId,
        status: &NodeStatus,
        shards: impl IntoIterator<Item = ShardStatus>,
    ) {
        self.remove_status(&node);
        let member = Member { node, ..status.member };
        let unreachable_nodes = BTreeSet::from_iter(list_unreachable_nodes(status));
        for unreachable_node in &unreachable_nodes {
            self.unreachable_from.entry(*unreachable_node).or_default().insert(node);
        }
        let labs_past_limit = status.labs_past_limit.iter().copied().collect();
        let report =
            NodeReport { member, is_disk_full: status.is_disk_full, labs_past_limit, unreachable_nodes };
        self.nodes.insert(node, report);
        for report in shards {
            self.shards.entry(report.id).or_default().insert(node, (member, report));
        }
    }

    /// From then on `node` is no usable member.
    pub fn remove_status(&mut self, node: &NodeId) {
        for unreachable_node in self.nodes.remove(node).into_iter().flat_map(|old| old.unreachable_nodes) {
            self.unreachable_from.entry(unreachable_node).or_default().remove(node);
        }
    }

    pub fn retain_shards(&mut self, is_retained: impl Fn(&ShardId) -> bool) {
        self.shards.retain(|id, _| is_retained(id));
    }

    /// Returns one node per lab among the `candidates` that have `capability` in `shard`, and a report that passes
    /// `is_current`.
    pub fn list_usable_members(
        &self,
        shard: &Shard,
        candidates: impl IntoIterator<Item = Member>,
        capability: Capability,
        is_current: impl Fn(&NodeId, &ShardStatus) -> bool,
    ) -> BTreeSet<NodeId> {
        // Nodes open a lab's first shard at its first write.
        let is_empty = shard.creation.is_none()
            && self.list_member_reports(shard).all(|(_, report)| report.certified_counter.is_none());
        let has_copy = |member: &Member| match self.get_report(shard, &member.node) {
            Some((reporter, report)) => {
                reporter == member
                    && !(report.is_catching_up && shard.descriptor.replicas.contains(member))
                    && is_current(&member.node, report)
            }
            None => is_empty,
        };
        let members = candidates.into_iter().filter(|member| {
            self.has_answered(member)
                && has_copy(member)
                && self.has_capability(shard, &member.node, capability)
        });
        BTreeMap::from_iter(members.map(|member| (member.node.lab, member.node))).into_values().collect()
    }

    /// Returns whether `node` is up, in the pool and has `capability` in `shard`, whatever it holds of that.
    pub fn has_capability(&self, shard: &Shard, node: &NodeId, capability: Capability) -> bool {
        let Some(report) = self.nodes.get(node) else { return false };
        let is_cut_off = || {
            let mut reporters = self.unreachable_from.get(node).into_iter().flatten();
            // Only the writer probes the replicas of an idle shard.
            self.is_isolated(node) || reporters.any(|reporter| self.is_writer(shard, reporter))
        };
        !self.membership.is_retired(node)
            && (capability < Capability::Vote || !is_cut_off())
            && (capability < Capability::Receipt || !report.is_full(&shard.descriptor.owner))
    }

    /// Returns whether `node` reports no space for the values of `owner`.
    pub fn is_full(&self, node: &NodeId, owner: &LabId) -> bool {
        self.nodes.get(node).is_some_and(|report| report.is_full(owner))
    }

    /// Returns whether several labs cannot reach `node`. A single lab may lie, or be the one that is cut off.
    pub fn is_isolated(&self, node: &NodeId) -> bool {
        self.unreachable_from.get(node).is_some_and(|reporters| count_labs(reporters) > 1)
    }

    /// Returns the isolated nodes, each with the nodes that cannot reach it.
    pub fn list_isolated_nodes(&self) -> impl Iterator<Item = (&NodeId, &BTreeSet<NodeId>)> {
        self.unreachable_from.iter().filter(|(node, _)| self.is_isolated(node))
    }

    pub fn has_answered(&self, member: &Member) -> bool {
        self.nodes.get(&member.node).is_some_and(|report| report.member == *member)
    }

    pub fn is_writer(&self, shard: &Shard, node: &NodeId) -> bool {
        node.lab == shard.descriptor.owner
            && self.get_report(shard, node).is_some_and(|(_, report)| report.role == ShardRole::Writer)
    }

    /// Returns the reports about `shard` from any node.
    pub fn list_shard_reports(
        &self,
        shard: &Shard,
    ) -> impl Iterator<Item = &(Member, ShardStatus)> + use<'_> {
        self.shards.get(&shard.id).into_iter().flat_map(BTreeMap::values)
    }

    /// Returns the reports about `shard` from its replicas and its owner's nodes.
    pub fn list_member_reports<'a>(
        &'a self,
        shard: &'a Shard,
    ) -> impl Iterator<Item = &'a (Member, ShardStatus)> {
        self.list_shard_reports(shard).filter(|(member, _)| {
            member.node.lab == shard.descriptor.owner || shard.descriptor.replicas.contains(member)
        })
    }

    pub fn list_all_reports(&self) -> impl Iterator<Item = &(Member, ShardStatus)> {
        self.shards.values().flat_map(BTreeMap::values)
    }

    /// Learners' reports count, because learners replace the replicas of a forked shard.
    pub fn is_forked(&self, shard: &Shard) -> bool {
        is_fork_confirmed(self.list_shard_reports(shard))
    }

    /// Returns the counter that a current copy of `shard` must have reached: the highest certified one that two labs
    /// report, because one may lie. Of three replicas only one need hold a saved write, and each is indispensable
    /// anyway, so then one report suffices.
    pub fn find_saved_counter(&self, shard: &Shard) -> Option<Counter> {
        let replicas =
            self.list_member_reports(shard).filter(|(member, _)| member.node.lab != shard.descriptor.owner);
        let skipped_count = usize::from(replicas.count() >= QUORUM_SIZE);
        let counters = self.list_lab_maximums(shard, |report| report.certified_counter);
        counters.into_iter().nth_back(skipped_count)
    }

    /// The median of the labs keeps a lying one from distorting the size.
    pub fn get_median_size(&self, shard: &Shard) -> u64 {
        let sizes = self.list_lab_maximums(shard, |report| {
            (report.role != ShardRole::Standby && !report.is_catching_up).then_some(report.byte_count)
        });
        sizes.get(sizes.len() / 2).copied().unwrap_or(0)
    }

    /// Returns the highest value of each member's lab, in ascending order.
    fn list_lab_maximums<T: Copy + Ord>(
        &self,
        shard: &Shard,
        get_value: impl Fn(&ShardStatus) -> Option<T>,
    ) -> Vec<T> {
        let mut maximums = BTreeMap::<LabId, Option<T>>::new();
        for (member, report) in self.list_member_reports(shard) {
            let maximum = maximums.entry(member.node.lab).or_default();
            *maximum = get_value(report).max(*maximum);
        }
        let mut values = Vec::from_iter(maximums.into_values().flatten());
        values.sort_unstable();
        values
    }

    fn get_report(&self, shard: &Shard, node: &NodeId) -> Option<&(Member, ShardStatus)> {
        self.shards.get(&shard.id)?.get(node)
    }
}

impl NodeReport {
    fn is_full(&self, owner: &LabId) -> bool {
        self.is_disk_full || self.labs_past_limit.contains(owner)
    }
}

/// Returns the replicas that the node with `status` cannot reach.
pub fn list_unreachable_nodes(status: &NodeStatus) -> impl Iterator<Item = NodeId> {
    let suspicions = status.suspicions.iter().filter(|suspicion| {
        suspicion.reason == SuspicionReason::Unreachable
            && status.wall_time.saturating_sub(suspicion.since) >= MIN_UNREACHABLE_US
    });
    suspicions.map(|suspicion| suspicion.node)
}

/// Returns whether two labs report a fork, because one may lie.
pub fn is_fork_confirmed<'a>(reports: impl Iterator<Item = &'a (Member, ShardStatus)>) -> bool {
    count_labs(reports.filter(|(_, report)| report.is_forked).map(|(member, _)| &member.node)) > 1
}

fn count_labs<'a>(nodes: impl IntoIterator<Item = &'a NodeId>) -> usize {
    BTreeSet::from_iter(nodes.into_iter().map(|node| node.lab)).len()
}

#[cfg(test)]
pub mod tests;
