//! Donors: nodes that join no quorum of a shard, but may hold saved writes that no remaining replica has.
//! The replicas copy from them, and a forced seal waits for that.

use std::collections::BTreeSet;

use jesper_types::*;

use super::{
    LocalShard,
    ancestor_state::{find_predecessors, is_ancestor_head},
    election::Election,
    forced_seal::{list_remaining_promises, may_have_lost_base, may_have_lost_values},
    log::ShardLog,
    placement::{is_permanently_removed, list_exclusions, place_members},
    report_table::ReportTable,
    validation::REPLICA_MAJORITY,
};
use crate::{SECOND, context::Context, message::Report};

/// A campaign waits this long for the donors' offers and reports, and longer only for a required donor.
const DONOR_TIMEOUT: u64 = 3 * SECOND;
const OFFER_INTERVAL: u64 = SECOND;

#[derive(Default)]
pub(super) struct DonorSearch {
    offered_at: Timestamp,
    started_at: Option<Timestamp>,
}

/// What this node knows of a shard's donors.
pub(super) struct Donors<'a> {
    context: &'a Context,
    log: ShardLog<'a>,
    reports: &'a ReportTable,
    /// The start of the search.
    started_at: Option<Timestamp>,
}

impl Donors<'_> {
    /// Returns the other nodes that may hold a copy, if the remaining replicas may lack a saved write.
    pub fn list_recovery_sources(&self) -> BTreeSet<NodeId> {
        let Self { context, log, reports, .. } = *self;
        if !may_have_lost_values(log, reports) {
            return BTreeSet::new();
        }
        let (membership, descriptor) = (&context.membership, log.descriptor());
        let is_excluded = |node: &NodeId| list_exclusions(log.shard).iter().any(|(other, _)| other == node);
        // Learners were placed around the nodes that had failed at that time.
        let may_have_failed = |node: &NodeId| {
            is_excluded(node)
                || context.is_down(node)
                || descriptor.has_replica_node(node) && !log.is_remaining_node(node)
        };
        let learners = [&is_excluded as &dyn Fn(&NodeId) -> bool, &may_have_failed]
            .into_iter()
            .flat_map(|is_skipped| {
                membership.list_replica_candidates(&descriptor.owner, descriptor.slot, is_skipped)
            })
            .flatten();
        let draining = membership
            .list_nodes()
            .filter(|node| !membership.is_active(node) && node.lab != descriptor.owner);
        let nodes = list_former_holders(log).into_iter().chain(learners).chain(draining);
        nodes.filter(|node| can_be_donor(log, node)).collect()
    }

    /// Returns whether a donor or a remaining replica may hold a later state than this candidate would adopt.
    /// With `is_forced`, the operator has accepted the loss of the copies that are down.
    pub fn awaits_latest_copy(&self, election: &Election, is_forced: bool) -> bool {
        let Self { context, log, reports, .. } = *self;
        let adopted = match list_remaining_promises(log, election) {
            None => return may_have_lost_base(log, reports),
            Some(promises) if promises.is_empty() => log.get_last_counter(),
            Some(promises) => promises.iter().filter_map(|promise| promise.get_last_counter()).max(),
        };
        let is_later = |report: &Report| {
            report.find_settled_head(log.shard.id).is_some_and(|head| {
                Some(head.counter) > adopted
                    && match &report.certified {
                        Some(certified) => {
                            log.shard.verify_head(certified, &context.membership, &context.verifier).is_ok()
                        }
                        None => is_ancestor_head(log, head),
                    }
            })
        };
        let mut donors = self.list_recovery_sources();
        let mut offering = BTreeSet::new();
        if may_have_lost_values(log, reports) {
            let others = context.membership.list_nodes().filter(|node| node.lab != log.descriptor().owner);
            offering.extend(others.filter(|node| !donors.contains(node) && can_be_donor(log, node)));
        }
        // Competing candidates restart their campaigns, so this wait starts with the first one.
        if !offering.is_empty()
            && self.started_at.is_none_or(|time| !context.has_elapsed(time, DONOR_TIMEOUT))
        {
            return true;
        }
        // Only the operator can give up a copy that may return.
        donors.retain(|donor| !(is_forced && context.is_down(donor)));
        offering.retain(|node| !(is_forced && context.is_down(node)));
        let mut offers = offering.iter().filter_map(|node| reports.get_entry(node));
        if offers.any(|(report, _)| is_later(report)) {
            return true;
        }
        donors.iter().any(|donor| {
            let report = reports.get_entry(donor);
            let is_silent = report.is_none_or(|(_, received_at)| received_at < election.started_at());
            let may_answer =
                !context.is_down(donor) && !context.has_elapsed(election.started_at(), DONOR_TIMEOUT);
            report.is_some_and(|(report, _)| is_later(report))
                || is_silent && (may_answer || self.is_required_donor(donor))
        })
    }

    /// Returns whether the donors have had time to offer their copies, and each required one has reported.
    pub fn has_donor_reports(&self) -> bool {
        let Self { context, reports, .. } = *self;
        let is_missing = |donor: &NodeId| reports.get_entry(donor).is_none() && self.is_required_donor(donor);
        self.started_at.is_some_and(|time| context.has_elapsed(time, DONOR_TIMEOUT))
            && !self.list_recovery_sources().iter().any(is_missing)
    }

    /// Returns whether a forced seal needs the report of `donor` even while that is down.
    fn is_required_donor(&self, donor: &NodeId) -> bool {
        let Self { context, log, reports, .. } = *self;
        let has_replica = log.list_remaining_replicas().next().is_some();
        if has_replica && !may_have_lost_base(log, reports) {
            return log.descriptor().has_replica_node(donor);
        }
        list_former_holders(log).contains(donor)
            || !has_replica
                && place_members(&context.membership, log.descriptor(), list_exclusions(log.shard), &[])
                    .iter()
                    .any(|member| member.node == *donor)
    }
}

impl LocalShard {
    pub(super) fn get_donors<'a>(&'a self, context: &'a Context) -> Donors<'a> {
        Donors {
            context,
            log: self.get_log(context),
            reports: &self.reports,
            started_at: self.donor_search.started_at,
        }
    }

    /// Reports this copy to the nodes that may need it. Placement changes, so they cannot derive every former learner.
    pub(super) fn offer_copy(&mut self, context: &mut Context) {
        if self.is_owner(context)
            || self.get_replica_index(context).is_some()
            || self.get_state(context).settled().is_none()
            || !context.poll_interval(&mut self.donor_search.offered_at, OFFER_INTERVAL)
            || !self.may_have_lost_values(context)
        {
            return;
        }
        let members =
            place_members(&context.membership, self.descriptor(), list_exclusions(&self.shard), &[])
                .into_iter();
        let nodes = members.chain(self.list_remaining_replicas(context)).map(|member| member.node);
        for node in BTreeSet::from_iter(nodes.chain(context.membership.list_writers(self.descriptor()))) {
            if node != context.me.node {
                self.send_report(context, node);
            }
        }
    }

    /// Requests the reports that show which donors hold a later state.
    pub(super) fn probe_donors(&mut self, context: &mut Context) {
        let mut nodes = self.get_donors(context).list_recovery_sources();
        if self.may_have_lost_values(context) {
            self.donor_search.started_at.get_or_insert(context.now);
            // A node that has lost its copy sends no further offer, so only a probe replaces its last one.
            if self.is_owner(context) {
                let others =
                    self.reports.iter().map(|(node, _)| node).filter(|node| node.lab != context.me.node.lab);
                nodes.extend(others.filter(|node| can_be_donor(self.get_log(context), node)));
            }
        }
        for node in nodes {
            context.probe_node(node);
            self.send_probe(context, node);
        }
    }
}

fn can_be_donor(log: ShardLog, node: &NodeId) -> bool {
    *node != log.me.node && !log.membership.is_retired(node) && !log.is_remaining_node(node)
}

/// Returns the nodes of the replicas of this shard and of its parent.
fn list_former_holders(log: ShardLog) -> Vec<NodeId> {
    let predecessors = find_predecessors(log.shard_registry, log.shard).into_iter().flatten();
    predecessors.chain(log.descriptor().replicas).map(|member| member.node).collect()
}

/// Returns whether so many replicas are permanently removed that a saved write can be on none of the others.
pub fn has_lost_replica_majority(context: &Context, descriptor: &Descriptor) -> bool {
    let remaining = descriptor.replicas.iter().filter(|member| !is_permanently_removed(context, member));
    remaining.count() < REPLICA_MAJORITY
}
