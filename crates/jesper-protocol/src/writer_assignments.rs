//! Names the writers of this lab's replica groups that have left their first node in rendezvous order.
//!
//! Whoever changes a group's writer tells the whole lab, and nodes compare their tables in pings. The assignment with the
//! highest epoch wins. Nothing here is durable, and safety does not depend on it: terms fence writers.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{Descriptor, NodeId, Timestamp, hash_value};

use crate::{
    SECOND,
    context::Context,
    machine_load::estimate_writer_cores,
    message::{PeerMessage, WriterAssignment},
    timer::has_elapsed,
};

/// A group stays on a slow machine for this long after it has arrived. Each further recent change doubles it.
const MIN_DEPARTURE_DELAY: u64 = 2 * SECOND;
const MAX_DEPARTURE_DELAY: u64 = 60 * SECOND;
/// The same for the return to its first node.
const MIN_RETURN_DELAY: u64 = 60 * SECOND;
const MAX_RETURN_DELAY: u64 = 3600 * SECOND;
const MAX_DOUBLING_COUNT: u32 = 6;
/// After this time, the utilizations of both machines show a change.
const SETTLING_TIME: u64 = 5 * SECOND;

#[derive(Default)]
pub(crate) struct WriterAssignments {
    entries: BTreeMap<u64, Entry>,
    /// Equal tables have equal hashes.
    hash: u64,
    /// The groups whose shards the core has not yet reviewed.
    pub changed_group_ids: BTreeSet<u64>,
}

struct Entry {
    assignment: WriterAssignment,
    changed_at: Timestamp,
    /// The earlier changes in the current series.
    doubling_count: u32,
}

impl WriterAssignments {
    pub fn hash(&self) -> u64 {
        self.hash
    }

    fn get_assignment(&self, group_id: u64) -> Option<WriterAssignment> {
        self.entries.get(&group_id).map(|entry| entry.assignment)
    }

    fn list_assignments(&self) -> Vec<WriterAssignment> {
        self.entries.values().map(|entry| entry.assignment).collect()
    }

    /// Returns whether `assignment` has replaced an earlier one, or is the group's first.
    fn merge_assignment(&mut self, now: Timestamp, assignment: WriterAssignment) -> bool {
        let previous = self.entries.get(&assignment.group_id);
        if previous.is_some_and(|entry| entry.assignment >= assignment) {
            return false;
        }
        let recent =
            previous.filter(|entry| !has_elapsed(now, entry.changed_at, 2 * entry.get_return_delay()));
        let doubling_count = recent.map_or(0, |entry| MAX_DOUBLING_COUNT.min(entry.doubling_count + 1));
        self.hash ^= compute_hash(&assignment) ^ previous.map_or(0, |entry| compute_hash(&entry.assignment));
        self.entries.insert(assignment.group_id, Entry { assignment, changed_at: now, doubling_count });
        self.changed_group_ids.insert(assignment.group_id);
        true
    }

    /// Returns whether the group has stayed long enough to leave a slow machine, with the usual delay times `factor`.
    pub fn is_departure_due(&self, now: Timestamp, group_id: u64, factor: u64) -> bool {
        self.entries.get(&group_id).is_none_or(|entry| {
            let delay = factor * MAX_DEPARTURE_DELAY.min(MIN_DEPARTURE_DELAY << entry.doubling_count);
            has_elapsed(now, entry.changed_at, delay)
        })
    }

    /// Returns for how long the group's first node must have been healthy, once the group has stayed for `factor` times as long.
    pub fn find_due_return_delay(&self, now: Timestamp, group_id: u64, factor: u64) -> Option<u64> {
        let entry = self.entries.get(&group_id)?;
        Some(entry.get_return_delay()).filter(|delay| has_elapsed(now, entry.changed_at, factor * delay))
    }

    /// Returns the cores that recent changes add to the nodes for which `is_on_machine` holds, beyond its measured load.
    pub fn estimate_added_cores(&self, now: Timestamp, is_on_machine: impl Fn(&NodeId) -> bool) -> f64 {
        let estimate_change = |Entry { assignment, changed_at, .. }: &Entry| {
            let sign =
                f64::from(is_on_machine(&assignment.writer)) - f64::from(is_on_machine(&assignment.previous));
            let unmeasured_share = 1.0 - now.abs_diff(*changed_at) as f64 / SETTLING_TIME as f64;
            sign * unmeasured_share * estimate_writer_cores(assignment.update_rate)
        };
        self.list_unsettled_entries(now).map(estimate_change).sum()
    }

    /// Returns whether such a recent change concerns a node for which `is_on_machine` holds.
    pub fn has_unsettled_change(&self, now: Timestamp, is_on_machine: impl Fn(&NodeId) -> bool) -> bool {
        self.list_unsettled_entries(now).any(|Entry { assignment, .. }| {
            is_on_machine(&assignment.writer) || is_on_machine(&assignment.previous)
        })
    }

    fn list_unsettled_entries(&self, now: Timestamp) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(move |entry| !has_elapsed(now, entry.changed_at, SETTLING_TIME))
    }
}

impl Entry {
    fn get_return_delay(&self) -> u64 {
        MAX_RETURN_DELAY.min(MIN_RETURN_DELAY << self.doubling_count)
    }
}

impl Context {
    /// Returns the node that should write the group of `descriptor` while it is up: the assigned one, or else the first.
    pub fn find_assigned_writer(&self, descriptor: &Descriptor) -> Option<NodeId> {
        self.get_active_assignee(descriptor)
            .or_else(|| self.membership.list_writers(descriptor).first().copied())
    }

    /// Returns the node that should be the writer of `descriptor`: the assigned one, or else the first that is available.
    pub fn find_preferred_writer(&self, descriptor: &Descriptor) -> Option<NodeId> {
        let is_available = |node: &NodeId| self.is_available(node);
        let assignee = self.get_active_assignee(descriptor).filter(is_available);
        assignee.or_else(|| self.membership.list_writers(descriptor).into_iter().find(is_available))
    }

    /// Returns whether an assignment names another node for the group, which is active and not down.
    pub fn has_other_assigned_writer(&self, group_id: u64) -> bool {
        self.writer_assignments.get_assignment(group_id).is_some_and(|WriterAssignment { writer, .. }| {
            writer != self.me.node && self.membership.is_active(&writer) && !self.is_down(&writer)
        })
    }

    /// Makes `writer` the assigned writer of the group of `descriptor`, and tells this lab's other nodes.
    pub fn assign_writer(&mut self, descriptor: &Descriptor, writer: NodeId, update_rate: u32) {
        let Some(previous) = self.find_assigned_writer(descriptor).filter(|node| *node != writer) else {
            return;
        };
        let group_id = descriptor.slot.id;
        let epoch =
            self.writer_assignments.get_assignment(group_id).map_or(0, |last| last.epoch.saturating_add(1));
        let assignment = WriterAssignment { group_id, epoch, writer, previous, update_rate };
        if !self.writer_assignments.merge_assignment(self.now, assignment) {
            return;
        }
        for node in self.membership.list_writers(descriptor) {
            if node == previous || !self.is_down(&node) {
                self.send_assignments(node, vec![assignment]);
            }
        }
    }

    /// Tells `node` the assigned writer of `descriptor`, before it can mistake itself for that.
    pub fn send_group_assignment(&mut self, node: NodeId, descriptor: &Descriptor) {
        let assignment = self.writer_assignments.get_assignment(descriptor.slot.id);
        self.send_assignments(
            node,
            assignment.filter(|_| node.lab == self.me.node.lab).into_iter().collect(),
        );
    }

    /// Starts an exchange of all assignments if `hash`, from `node`, shows a different table.
    pub fn compare_assignments(&mut self, node: NodeId, hash: u64) {
        if node.lab == self.me.node.lab && hash != self.writer_assignments.hash {
            let assignments = self.writer_assignments.list_assignments();
            self.send_message(node, PeerMessage::WriterAssignments { assignments, is_complete: true });
        }
    }

    pub fn handle_assignments(&mut self, from: NodeId, assignments: &[WriterAssignment], is_complete: bool) {
        if from.lab != self.me.node.lab {
            return;
        }
        for assignment in assignments {
            self.writer_assignments.merge_assignment(self.now, *assignment);
        }
        if is_complete {
            let (known, mut later) =
                (BTreeSet::from_iter(assignments), self.writer_assignments.list_assignments());
            later.retain(|assignment| !known.contains(assignment));
            self.send_assignments(from, later);
        }
    }

    fn get_active_assignee(&self, descriptor: &Descriptor) -> Option<NodeId> {
        let writer = self.writer_assignments.get_assignment(descriptor.slot.id)?.writer;
        (writer.lab == descriptor.owner && self.membership.is_active(&writer)).then_some(writer)
    }

    fn send_assignments(&mut self, node: NodeId, assignments: Vec<WriterAssignment>) {
        if !assignments.is_empty() {
            self.send_message(node, PeerMessage::WriterAssignments { assignments, is_complete: false });
        }
    }
}

fn compute_hash(assignment: &WriterAssignment) -> u64 {
    u64::from_le_bytes(hash_value(&jesper_types::encode(assignment)).as_chunks().0[0])
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    fn create_assignment(group_id: u64, epoch: u64, [previous, writer]: [u8; 2]) -> WriterAssignment {
        let [previous, writer] =
            [previous, writer].map(|byte| NodeId { lab: LabId::default(), key: PublicKey([byte; 32]) });
        WriterAssignment { group_id, epoch, writer, previous, update_rate: 1000 }
    }

    #[test]
    fn tables_converge_in_any_order() {
        let mut assignments = [(1, 0, [1, 9]), (1, 1, [9, 2]), (1, 1, [9, 3]), (2, 0, [1, 2])]
            .map(|(group_id, epoch, nodes)| create_assignment(group_id, epoch, nodes));
        let expected = assignments[2..].to_vec();
        let hashes = [(); 2].map(|()| {
            let mut table = WriterAssignments::default();
            assignments.reverse();
            assignments.iter().for_each(|assignment| _ = table.merge_assignment(0, *assignment));
            assert_eq!(table.list_assignments(), expected);
            table.hash()
        });
        assert!(hashes[0] == hashes[1] && hashes[0] != WriterAssignments::default().hash());
    }

    #[test]
    fn each_change_in_a_series_doubles_both_delays() {
        let mut table = WriterAssignments::default();
        for (epoch, seconds, expected_factor) in [(0, 0, 1), (1, 100, 2), (2, 300, 4), (3, 1000, 1)] {
            let now = seconds * SECOND;
            table.merge_assignment(now, create_assignment(1, epoch, [1, 2]));
            let (departure_time, return_delay) =
                (now + expected_factor * MIN_DEPARTURE_DELAY, expected_factor * MIN_RETURN_DELAY);
            assert!(
                !table.is_departure_due(departure_time - 1, 1, 1)
                    && table.is_departure_due(departure_time, 1, 1)
            );
            let delays = [return_delay - 1, return_delay]
                .map(|elapsed| table.find_due_return_delay(now + elapsed, 1, 1));
            assert_eq!(delays, [None, Some(return_delay)]);
        }
    }

    #[test]
    fn a_recent_change_counts_for_both_machines_until_they_have_measured_it() {
        let (mut table, assignment) = (WriterAssignments::default(), create_assignment(1, 0, [1, 2]));
        table.merge_assignment(0, assignment);
        let estimate = |now, node| table.estimate_added_cores(now, |other| *other == node);
        let cores = estimate_writer_cores(assignment.update_rate);
        assert_eq!([estimate(0, assignment.writer), estimate(0, assignment.previous)], [cores, -cores]);
        assert_eq!(estimate(SETTLING_TIME, assignment.writer), 0.0);
        for node in [assignment.writer, assignment.previous] {
            let is_unsettled = |now| table.has_unsettled_change(now, |other| *other == node);
            assert_eq!([SETTLING_TIME - 1, SETTLING_TIME].map(is_unsettled), [true, false]);
        }
        assert!(!table.has_unsettled_change(0, |_| false));
    }
}
