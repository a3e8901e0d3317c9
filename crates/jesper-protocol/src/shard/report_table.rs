//! The latest report of each node that holds a copy of the shard. Nothing in a report is verified.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::*;

use super::promise_state::MAX_CANDIDATE_COUNT;
use crate::message::Report;

/// The promised candidates, the writer of the settled term and the signer of the last head.
const MAX_REACHABLE_WRITERS: usize = MAX_CANDIDATE_COUNT + 2;
/// Besides its replica's. Every node of the owner is a member, and a lab can list thousands.
const MAX_REPORTS_PER_LAB: usize = 2 * wire::MAX_PROBED_WRITERS;

/// Has the members' reports, on the writer also the learners', and before a forced seal the donors'.
#[derive(Default)]
pub(super) struct ReportTable(BTreeMap<NodeId, (Arc<Report>, Timestamp)>);

impl ReportTable {
    /// As [`Self::insert`], but bounds what another lab than `own_lab` can make this node keep.
    pub fn insert_bounded(
        &mut self,
        descriptor: &Descriptor,
        own_lab: LabId,
        node: NodeId,
        mut report: Arc<Report>,
        now: Timestamp,
    ) {
        // Only a replica's list counts, and without one it confirms no writer's failure.
        let is_usable =
            |nodes: &Vec<_>| descriptor.has_replica_node(&node) && nodes.len() <= MAX_REACHABLE_WRITERS;
        if !report.reachable_writers.as_ref().is_none_or(is_usable) {
            Arc::make_mut(&mut report).reachable_writers = None;
        }
        if node.lab != own_lab && !self.0.contains_key(&node) {
            let is_evictable = |other: &NodeId| other.lab == node.lab && !descriptor.has_replica_node(other);
            let entries = self.0.iter().filter(|(other, _)| is_evictable(other));
            if entries.clone().count() >= MAX_REPORTS_PER_LAB
                && let Some((&oldest, _)) = entries.min_by_key(|(_, (_, received_at))| *received_at)
            {
                self.0.remove(&oldest);
            }
        }
        self.insert(node, report, now);
    }

    pub fn insert(&mut self, node: NodeId, report: Arc<Report>, now: Timestamp) {
        self.0.insert(node, (report, now));
    }

    /// Returns the latest report of `member` under its own incarnation.
    pub fn get(&self, member: &Member) -> Option<&Report> {
        self.get_since(member, 0)
    }

    pub fn get_since(&self, member: &Member, time: Timestamp) -> Option<&Report> {
        let (report, received_at) = self.get_entry(&member.node)?;
        (report.incarnation == member.incarnation && received_at >= time).then_some(report)
    }

    /// Returns the latest report of any incarnation of `node`, with its arrival time.
    pub fn get_entry(&self, node: &NodeId) -> Option<(&Report, Timestamp)> {
        self.0.get(node).map(|(report, received_at)| (&**report, *received_at))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&NodeId, &Report)> {
        self.0.iter().map(|(node, (report, _))| (node, &**report))
    }

    pub fn list_nodes_ahead_of(&self, counter: Option<Counter>) -> Vec<NodeId> {
        self.iter().filter(|(_, report)| report.get_last_counter() > counter).map(|(node, _)| *node).collect()
    }

    pub fn find_highest_head(&self) -> Option<&Signed<Head>> {
        self.iter().filter_map(|(_, report)| report.last_head.as_ref()).max_by_key(|head| head.counter)
    }

    pub fn has_full_disk(&self, member: &Member) -> bool {
        self.get(member).is_some_and(|report| report.is_disk_full)
    }

    /// Returns the report of `node` if it is a replica of `descriptor` with a full disk.
    pub fn find_full_replica(&self, descriptor: &Descriptor, node: &NodeId) -> Option<&Report> {
        let replica = descriptor.replicas.iter().find(|replica| replica.node == *node)?;
        self.get(replica).filter(|report| report.is_disk_full)
    }
}

impl Report {
    /// Returns whether this is the default report, with which a node answers for a shard that it does not hold.
    pub(super) fn is_without_copy(&self) -> bool {
        self.sent_at == 0
    }

    pub(super) fn get_last_counter(&self) -> Option<Counter> {
        self.last_head.as_ref().map(|head| head.counter)
    }

    pub(super) fn get_certified_counter(&self) -> Option<Counter> {
        self.certified.as_ref().map(|certified| certified.head.counter)
    }

    /// Returns the certified head, or the head of an ancestor of `shard_id` that the node holds instead of the base.
    pub(super) fn find_settled_head(&self, shard_id: ShardId) -> Option<&Signed<Head>> {
        let ancestor = self.last_head.as_ref().filter(|head| head.shard != shard_id);
        self.certified.as_ref().map(|certified| &certified.head).or(ancestor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::*;

    #[test]
    fn only_a_replica_keeps_a_list_of_writers_and_only_a_short_one() {
        let descriptor = &TestLineage::new().shard.descriptor;
        let replica = descriptor.replicas[0].node;
        let writer = NodeId { lab: descriptor.owner, ..replica };
        for (node, length, is_kept) in [
            (replica, MAX_REACHABLE_WRITERS, true),
            (replica, MAX_REACHABLE_WRITERS + 1, false),
            (writer, 1, false),
        ] {
            let report = Report { reachable_writers: Some(vec![writer; length]), ..Report::default() };
            let mut reports = ReportTable::default();
            reports.insert_bounded(
                descriptor,
                descriptor.replicas[1].node.lab,
                node,
                report.into(),
                START_TIME,
            );
            assert_eq!(reports.get_entry(&node).unwrap().0.reachable_writers.is_some(), is_kept);
        }
    }

    #[test]
    fn another_lab_keeps_only_its_latest_reports_and_that_of_its_replica() {
        let descriptor = &TestLineage::new().shard.descriptor;
        let (replica, own_lab) = (descriptor.replicas[0].node, descriptor.owner);
        let mut reports = ReportTable::default();
        reports.insert_bounded(descriptor, own_lab, replica, Arc::default(), 0);
        let build_node = |lab, index| NodeId { lab, key: PublicKey([index; 32]) };
        for (index, lab) in (1..=100).flat_map(|index| [(index, own_lab), (index, replica.lab)]) {
            reports.insert_bounded(descriptor, own_lab, build_node(lab, index), Arc::default(), index.into());
        }
        let count_reports = |lab| reports.iter().filter(|(node, _)| node.lab == lab).count();
        assert_eq!([own_lab, replica.lab].map(count_reports), [100, MAX_REPORTS_PER_LAB + 1]);
        assert!([replica, build_node(replica.lab, 100)].iter().all(|node| reports.get_entry(node).is_some()));
    }

    #[test]
    fn a_report_counts_only_for_its_incarnation_and_from_its_arrival() {
        let [member] = build_members();
        let mut reports = ReportTable::default();
        reports.insert(member.node, Arc::new(Report { is_disk_full: true, ..Report::default() }), START_TIME);
        assert!(reports.has_full_disk(&member) && reports.get_since(&member, START_TIME).is_some());
        assert!(reports.get_since(&member, START_TIME + 1).is_none());
        assert!(!reports.has_full_disk(&Member { incarnation: 1, ..member }));
    }

    #[test]
    fn a_later_term_is_ahead_of_a_longer_log() {
        let [first, second] = build_members();
        let mut reports = ReportTable::default();
        for (member, counter) in [(first, build_counter(1, 9)), (second, build_counter(2, 3))] {
            let report = Report { last_head: Some(build_head(member, counter)), ..Report::default() };
            reports.insert(member.node, Arc::new(report), START_TIME);
        }
        assert_eq!(reports.list_nodes_ahead_of(Some(build_counter(1, 9))), [second.node]);
        assert_eq!(reports.find_highest_head().map(|head| head.signer), Some(second));
    }
}
