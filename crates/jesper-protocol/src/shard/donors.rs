//! Donors: nodes that join no quorum of a shard, but may hold saved writes that no remaining replica has.
//! The replicas copy from them, and a forced seal waits for that.

use std::collections::BTreeSet;

use jesper_types::*;

use super::{
    LocalShard, ancestor_state::find_predecessors, election::Election, placement::is_permanently_removed,
    validation::REPLICA_MAJORITY,
};
use crate::{SECOND, context::Context, message::Report};

/// A campaign waits this long for the donors' offers and reports, and longer only for a required donor.
const DONOR_TIMEOUT: u64 = 3 * SECOND;
const OFFER_INTERVAL: u64 = SECOND;

impl LocalShard {
    /// Returns the other nodes that may hold a copy, if the remaining replicas may lack a saved write.
    pub(super) fn list_recovery_sources(&self, context: &Context) -> BTreeSet<NodeId> {
        if !self.may_have_lost_values(context) {
            return BTreeSet::new();
        }
        let (membership, descriptor) = (&context.membership, self.descriptor());
        let is_excluded = |node: &NodeId| self.list_exclusions().iter().any(|(other, _)| other == node);
        // Learners were placed around the nodes that had failed at that time.
        let may_have_failed = |node: &NodeId| {
            is_excluded(node)
                || context.is_down(node)
                || descriptor.has_replica_node(node) && !self.is_remaining_node(context, node)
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
        let nodes = self.list_former_holders(context).into_iter().chain(learners).chain(draining);
        nodes.filter(|node| self.can_be_donor(context, node)).collect()
    }

    /// Returns whether a donor or a remaining replica may hold a later state than this candidate would adopt.
    pub(super) fn awaits_latest_copy(&self, context: &Context, election: &Election) -> bool {
        let adopted = match self.list_remaining_promises(context, election) {
            None => return self.may_have_lost_base(context),
            Some(promises) if promises.is_empty() => self.get_last_counter(context),
            Some(promises) => promises.iter().filter_map(|promise| promise.get_last_counter()).max(),
        };
        let is_later = |report: &Report| {
            self.find_settled_head(report).is_some_and(|head| {
                Some(head.counter) > adopted
                    && match &report.certified {
                        Some(certified) => {
                            self.shard.verify_head(certified, &context.membership, &context.verifier).is_ok()
                        }
                        None => self.is_ancestor_head(context, head),
                    }
            })
        };
        let is_forced = self.resume_requests.find_forced().is_some();
        let mut donors = self.list_recovery_sources(context);
        let mut offering = BTreeSet::new();
        if self.may_have_lost_values(context) {
            let others = context.membership.list_nodes().filter(|node| node.lab != self.descriptor().owner);
            offering.extend(others.filter(|node| !donors.contains(node) && self.can_be_donor(context, node)));
        }
        // Competing candidates restart their campaigns, so this wait starts with the first one.
        let started_at = self.anti_entropy.donor_search_started_at;
        if !offering.is_empty() && started_at.is_none_or(|time| !context.has_elapsed(time, DONOR_TIMEOUT)) {
            return true;
        }
        // Only the operator can give up a copy that may return.
        donors.retain(|donor| !(is_forced && context.is_down(donor)));
        offering.retain(|node| !(is_forced && context.is_down(node)));
        let mut offers = offering.iter().filter_map(|node| self.anti_entropy.reports.get(node));
        if offers.any(|(report, _)| is_later(report)) {
            return true;
        }
        donors.iter().any(|donor| {
            let report = self.anti_entropy.reports.get(donor);
            let is_silent = report.is_none_or(|(_, received_at)| *received_at < election.started_at());
            let may_answer =
                !context.is_down(donor) && !context.has_elapsed(election.started_at(), DONOR_TIMEOUT);
            report.is_some_and(|(report, _)| is_later(report))
                || is_silent && (may_answer || self.is_required_donor(context, donor))
        })
    }

    /// Returns whether the donors have had time to offer their copies, and each required one has reported.
    pub(super) fn has_donor_reports(&self, context: &Context) -> bool {
        let is_missing = |donor: &NodeId| {
            !self.anti_entropy.reports.contains_key(donor) && self.is_required_donor(context, donor)
        };
        self.anti_entropy.donor_search_started_at.is_some_and(|time| context.has_elapsed(time, DONOR_TIMEOUT))
            && !self.list_recovery_sources(context).iter().any(is_missing)
    }

    /// Reports this copy to the nodes that may need it. Placement changes, so they cannot derive every former learner.
    pub(super) fn offer_copy(&mut self, context: &mut Context) {
        if self.is_owner(context)
            || self.get_replica_index(context).is_some()
            || self.get_state(context).settled().is_none()
            || !context.poll_interval(&mut self.anti_entropy.offered_at, OFFER_INTERVAL)
            || !self.may_have_lost_values(context)
        {
            return;
        }
        let members = self.place_members(context, self.list_exclusions(), &[]).into_iter();
        let nodes = members.chain(self.list_remaining_replicas(context)).map(|member| member.node);
        for node in BTreeSet::from_iter(nodes.chain(context.membership.list_writers(self.descriptor()))) {
            if node != context.me.node {
                self.send_report(context, node);
            }
        }
    }

    /// Requests the reports that show which donors hold a later state.
    pub(super) fn probe_donors(&mut self, context: &mut Context) {
        let mut nodes = self.list_recovery_sources(context);
        if self.may_have_lost_values(context) {
            self.anti_entropy.donor_search_started_at.get_or_insert(context.now);
            // A node that has lost its copy sends no further offer, so only a probe replaces its last one.
            if self.is_owner(context) {
                let others = self.anti_entropy.reports.keys().filter(|node| node.lab != context.me.node.lab);
                nodes.extend(others.filter(|node| self.can_be_donor(context, node)));
            }
        }
        for node in nodes {
            context.probe_node(node);
            self.send_probe(context, node);
        }
    }

    /// Returns whether a forced seal needs the report of `donor` even while that is down.
    fn is_required_donor(&self, context: &Context, donor: &NodeId) -> bool {
        let has_replica = self.list_remaining_replicas(context).next().is_some();
        if has_replica && !self.may_have_lost_base(context) {
            return self.descriptor().has_replica_node(donor);
        }
        self.list_former_holders(context).contains(donor)
            || !has_replica
                && self
                    .place_members(context, self.list_exclusions(), &[])
                    .iter()
                    .any(|member| member.node == *donor)
    }

    /// Returns the nodes of the replicas of this shard and of its parent.
    fn list_former_holders(&self, context: &Context) -> Vec<NodeId> {
        let predecessors = find_predecessors(context, &self.shard).into_iter().flatten();
        predecessors.chain(self.descriptor().replicas).map(|member| member.node).collect()
    }

    fn can_be_donor(&self, context: &Context, node: &NodeId) -> bool {
        *node != context.me.node
            && !context.membership.is_retired(node)
            && !self.is_remaining_node(context, node)
    }

    pub(super) fn is_remaining_node(&self, context: &Context, node: &NodeId) -> bool {
        self.list_remaining_replicas(context).any(|member| member.node == *node)
    }
}

/// Returns whether so many replicas are permanently removed that a saved write can be on none of the others.
pub fn has_lost_replica_majority(context: &Context, descriptor: &Descriptor) -> bool {
    let remaining = descriptor.replicas.iter().filter(|member| !is_permanently_removed(context, member));
    remaining.count() < REPLICA_MAJORITY
}
