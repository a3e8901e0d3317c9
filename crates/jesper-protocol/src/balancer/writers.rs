//! Moves the writers of whole groups off a slow machine, and back to their first node once that has been healthy for long.
//! A node on a healthy machine that writes only its own groups sends nothing (journal/writer-placement.md).

use std::collections::BTreeMap;

use jesper_types::{Descriptor, NodeId, Timestamp};
use rand::seq::{IteratorRandom, SliceRandom};

use super::{PeerLoads, WrittenGroup};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    machine_load::{MAX_TARGET_DELAY, SLOW_DELAY, estimate_writer_cores},
    message::{MachineLoad, PeerMessage},
};

/// A handover delays writes by two round trips, which a shorter slowdown does not justify.
const MIN_SLOW_DURATION: u64 = 2 * SECOND;
/// The mean needs up to 8 s to show a utilization near 90%. After the time that 100% takes in all, no further 2 s pass.
const MAX_HIGH_DELAY_DURATION: u64 = 5500 * MILLISECOND;
/// A group leaves only once the slowdown has made as many of its puts late as a handover would (journal/needless-moves.md).
const HANDOVER_LATE_TIME: u64 = 100 * MILLISECOND;
/// From this late time on, waiting to see whether one departure suffices costs more than a needless handover.
const MAX_SETTLING_LATE_TIME: u64 = 5 * HANDOVER_LATE_TIME;
/// Rented machines take turns at delays below this one, so a group that has just moved stays much longer at those.
const SEVERE_DELAY: u64 = 4 * SLOW_DELAY;
const MILD_DEPARTURE_FACTOR: u64 = 15;
/// A group moves only if that divides its expected delay by this factor, so none moves among equally busy machines.
const MIN_SPEEDUP: u64 = 4;
/// A group makes no other machine slow, unless this one wakes late by this multiple of that machine's delay.
const MIN_SPEEDUP_FOR_SLOW_TARGET: u64 = 16;
const MAX_SEARCHED_HOSTS: usize = 6;
/// Each search that finds no better machine doubles the interval, because a saturated lab must not get further load.
const MIN_SEARCH_INTERVAL: u64 = 800 * MILLISECOND;
const MAX_SEARCH_DOUBLINGS: u32 = 3;
/// A machine that has been slow within this time is a target only if no other one is.
const MIN_TARGET_HEALTHY_DURATION: u64 = 30 * SECOND;
/// A return to another machine saves no late put, so a group with writes stays this many times as long.
const ACTIVE_RETURN_FACTOR: u64 = 10;
/// A node returns at most one group to each other node per interval.
const REVIEW_INTERVAL: u64 = 4 * SECOND;

#[derive(Default)]
pub(super) struct WriterBalancer {
    /// The nodes whose loads the last search has requested.
    targets: Vec<NodeId>,
    searched_at: Timestamp,
    failed_search_count: u32,
    /// Whether every one of `targets` that has answered is slow.
    are_targets_slow: bool,
    reviewed_at: Timestamp,
    /// Per first node that has been asked for its load: a group's id, and for how long the node must have been healthy.
    returns: BTreeMap<NodeId, (u64, u64)>,
}

impl WriterBalancer {
    /// Returns whether [`Self::balance_groups`] may have anything to do.
    pub fn is_due(&self, context: &Context) -> bool {
        context.machine.get_slow_since().is_some()
            || !self.returns.is_empty()
            || context.has_elapsed(self.reviewed_at, REVIEW_INTERVAL)
    }

    /// Returns whether this machine is slow, and so were all the others that it has last asked.
    pub fn is_lab_saturated(&self, context: &Context) -> bool {
        self.are_targets_slow
            && context.machine.get_slow_since().is_some_and(|since| since <= self.searched_at)
    }

    pub fn balance_groups(
        &mut self,
        context: &mut Context,
        mut groups: Vec<WrittenGroup>,
        loads: &PeerLoads,
    ) {
        let is_review_due = context.poll_interval(&mut self.reviewed_at, REVIEW_INTERVAL);
        groups.retain(|group| {
            let assigned =
                context.find_assigned_writer(&group.descriptor).filter(|node| *node != context.me.node);
            // The assignment may have been lost.
            if let Some(node) = assigned.filter(|_| is_review_due) {
                context.send_group_assignment(node, &group.descriptor);
            }
            assigned.is_none()
        });
        if is_review_due {
            self.select_returns(context, &mut groups);
        } else {
            self.return_groups(context, &groups, loads);
        }
        let Some(slow_since) = context.machine.get_slow_since() else { return };
        if self.searched_at < slow_since {
            self.failed_search_count = 0;
        }
        let delays = self.targets.iter().filter_map(|node| Some(loads.get_load(node)?.estimate_delay(0.0)));
        self.are_targets_slow = delays.min().map_or(self.are_targets_slow, |delay| delay >= SLOW_DELAY);
        let is_severe = context.machine.get_lasting_load().estimate_delay(0.0) >= SEVERE_DELAY;
        let factor = if is_severe { 1 } else { MILD_DEPARTURE_FACTOR };
        let mut movable = Vec::from_iter(groups.iter().filter(|group| {
            group.has_recent_writes
                && context.writer_assignments.is_departure_due(context.now, group.descriptor.slot.id, factor)
        }));
        movable.sort_by_key(|group| std::cmp::Reverse(group.update_rate));
        let has_long_delay = context.machine.get_high_delay_duration() >= MAX_HIGH_DELAY_DURATION;
        let is_lasting = (has_long_delay || context.has_elapsed(slow_since, MIN_SLOW_DURATION))
            && context.machine.late_time() >= HANDOVER_LATE_TIME;
        let is_urgent = is_severe || context.machine.late_time() >= MAX_SETTLING_LATE_TIME;
        movable.retain(|group| {
            // One move may be enough for a mild delay, and its copy of the index adds to that delay at first.
            let is_due = is_lasting && (is_urgent || !has_unsettled_change(context));
            let target = self.select_target(context, group, loads).filter(|_| is_due);
            if let Some(node) = target {
                tracing::info!(
                    group = group.descriptor.slot.id,
                    writer = context.membership.get_node_name(&node),
                    "this machine is slow, so another node becomes the group's writer"
                );
                context.assign_writer(&group.descriptor, node, group.update_rate);
                self.failed_search_count = 0;
            }
            target.is_none()
        });
        let interval = MIN_SEARCH_INTERVAL << self.failed_search_count.min(MAX_SEARCH_DOUBLINGS);
        if let Some(group) = movable.first()
            && context.poll_interval(&mut self.searched_at, interval)
        {
            self.failed_search_count = self.failed_search_count.saturating_add(is_lasting.into());
            self.targets = list_targets(context, &group.descriptor);
            self.targets.iter().for_each(|node| context.send_message(*node, PeerMessage::Ping));
        }
    }

    fn select_target(&self, context: &Context, group: &WrittenGroup, loads: &PeerLoads) -> Option<NodeId> {
        let own_delay = estimate_delay(context, &context.me.node, context.machine.get_lasting_load(), 0);
        let max_delay = (own_delay / MIN_SPEEDUP)
            .min(SLOW_DELAY.max(context.machine.wake_delay / MIN_SPEEDUP_FOR_SLOW_TARGET));
        let candidates = self.targets.iter().filter_map(|node| {
            let load = loads.get_recent_load(context, node)?;
            let delay = estimate_delay(context, node, load, group.update_rate);
            let has_been_slow = load.healthy_duration < MIN_TARGET_HEALTHY_DURATION;
            (own_delay >= SLOW_DELAY && delay <= max_delay).then_some((has_been_slow, delay, *node))
        });
        candidates.min().map(|(_, _, node)| node)
    }

    /// Rendezvous order spreads the groups over all nodes, and is where a new client tries first.
    fn return_groups(&mut self, context: &mut Context, groups: &[WrittenGroup], loads: &PeerLoads) {
        let is_expired = context.has_elapsed(self.reviewed_at, SECOND);
        self.returns.retain(|first, (group_id, return_delay)| {
            let Some(load) = loads.get_recent_load(context, first) else { return !is_expired };
            if let Some(group) = groups.iter().find(|group| group.descriptor.slot.id == *group_id)
                && (context.is_on_same_host(first)
                    || load.healthy_duration >= *return_delay
                        && estimate_delay(context, first, load, group.update_rate) <= MAX_TARGET_DELAY)
            {
                context.assign_writer(&group.descriptor, *first, group.update_rate);
            }
            false
        });
    }

    fn select_returns(&mut self, context: &mut Context, groups: &mut [WrittenGroup]) {
        groups.shuffle(&mut context.rng);
        let find_return = |group: &WrittenGroup| {
            let group_id = group.descriptor.slot.id;
            let first = *context.membership.list_writers(&group.descriptor).first()?;
            // No delay shows that too many groups share one process of a machine with several cores.
            let factor =
                if group.is_quiescent || context.is_on_same_host(&first) { 1 } else { ACTIVE_RETURN_FACTOR };
            let delay = context.writer_assignments.find_due_return_delay(context.now, group_id, factor)?;
            (first != context.me.node && !context.is_down(&first)).then_some((first, (group_id, delay)))
        };
        self.returns = groups.iter().filter_map(find_return).collect();
        self.returns.keys().for_each(|first| context.send_message(*first, PeerMessage::Ping));
    }
}

/// Returns the delay on the machine of `node`, once the recent changes and a further group with `update_rate` have arrived.
fn estimate_delay(context: &Context, node: &NodeId, load: MachineLoad, update_rate: u32) -> u64 {
    let host = context.get_host(node);
    let added_cores =
        context.writer_assignments.estimate_added_cores(context.now, |other| context.get_host(other) == host);
    load.estimate_delay(added_cores + estimate_writer_cores(update_rate))
}

/// Returns whether a group has left or reached this machine so recently that its load does not show that yet.
fn has_unsettled_change(context: &Context) -> bool {
    context.writer_assignments.has_unsettled_change(context.now, |node| context.is_on_same_host(node))
}

/// Returns one node on each of a few other machines. The first in failover order is the likeliest to have the index.
fn list_targets(context: &mut Context, descriptor: &Descriptor) -> Vec<NodeId> {
    let mut nodes = context.membership.list_writers(descriptor);
    nodes.retain(|node| {
        context.membership.is_active(node) && !context.is_down(node) && !context.is_on_same_host(node)
    });
    let directory_nodes = context.membership.list_directory_nodes(&descriptor.owner);
    nodes.sort_by_key(|node| directory_nodes.contains(node));
    let by_host = BTreeMap::from_iter(nodes.into_iter().rev().map(|node| (context.get_host(&node), node)));
    Vec::from_iter(by_host.into_values()).into_iter().choose_multiple(&mut context.rng, MAX_SEARCHED_HOSTS)
}
