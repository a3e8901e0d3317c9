//! Requests to resume a shard, and the selection of the branch from which a forked one resumes.

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{LocalShard, election::Election, validation::REPLICA_MAJORITY};
use crate::{SECOND, context::Context};

const RESUME_TIMEOUT: u64 = 10 * SECOND;
const CONFIRMATION_PROBE_INTERVAL: u64 = SECOND / 4;

/// The requests to resume after a fork or the loss of every copy: their tokens, policies and arrival times.
#[derive(Default)]
pub(super) struct ResumeRequests(Vec<(u64, ResumePolicy, Timestamp)>);

/// A sequence with the hash of the head at it.
pub(super) type LogEntry = (u64, Hash);

impl ResumeRequests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// If a request accepts the loss of every copy, returns the `saved_head` of the latest such request.
    pub fn find_forced(&self) -> Option<Option<Hash>> {
        self.find_branch_choice().or_else(|| self.list_policies().any(is_repair).then_some(None))
    }

    /// If a request accepts the loss of a fork's branch, returns the `saved_head` of the latest such request.
    fn find_branch_choice(&self) -> Option<Option<Hash>> {
        self.list_policies().rev().find_map(|policy| match policy {
            ResumePolicy::Lossless | ResumePolicy::Repair => None,
            ResumePolicy::Forced { saved_head } => Some(saved_head),
        })
    }

    fn may_end_fork(&self) -> bool {
        !self.list_policies().all(is_repair)
    }

    fn list_policies(&self) -> impl DoubleEndedIterator<Item = ResumePolicy> {
        self.0.iter().map(|(_, policy, _)| *policy)
    }

    fn complete_all(&mut self, context: &mut Context) {
        self.0.drain(..).for_each(|(token, ..)| context.send_reply(token, Response::Done));
    }

    pub fn refuse_all(&mut self, context: &mut Context, refusal: &Refusal) {
        self.0.drain(..).for_each(|(token, ..)| context.send_refusal(token, refusal.clone()));
    }
}

impl LocalShard {
    pub fn handle_resume(&mut self, context: &mut Context, token: u64, policy: ResumePolicy) {
        self.unconfirmed_resume_requests.0.push((token, policy, context.now));
        self.confirm_resume_requests(context);
    }

    pub(super) fn tick_resume_requests(&mut self, context: &mut Context) {
        if self.resume_requests.0.is_empty() && self.unconfirmed_resume_requests.0.is_empty() {
            return;
        }
        self.confirm_resume_requests(context);
        let lists = [&mut self.resume_requests, &mut self.unconfirmed_resume_requests];
        let expired = lists
            .into_iter()
            .flat_map(|list| list.0.extract_if(.., |(.., time)| context.has_elapsed(*time, RESUME_TIMEOUT)));
        for (token, ..) in Vec::from_iter(expired) {
            context.send_refusal(token, Refusal::Unavailable(self.describe_missing_quorum(context)));
        }
    }

    /// Starts a resumption if one is needed. Evidence can reach this node after the request, so only the replicas'
    /// later reports show that none is.
    fn confirm_resume_requests(&mut self, context: &mut Context) {
        self.refuse_repairs_of_fork(context);
        let Some(&(.., received_at)) = self.unconfirmed_resume_requests.0.last() else { return };
        let is_running = |replica: &&Member| {
            self.anti_entropy
                .reports
                .get(&replica.node)
                .is_some_and(|(report, time)| *time > received_at && !report.is_forked)
        };
        // This node's last head may start a later term that no quorum ever accepted.
        let era = self.get_certified_counter(context).map_or(0, |counter| counter.term.era());
        let may_be_stopped = self.unconfirmed_resume_requests.may_end_fork()
            && !self.role.is_writer()
            && self.list_forked_terms().any(|term| term.era() >= era);
        if may_be_stopped || self.may_have_lost_values(context) {
            self.resume_requests.0.append(&mut self.unconfirmed_resume_requests.0);
        } else if self.descriptor().replicas.iter().filter(is_running).count() >= REPLICA_MAJORITY {
            self.unconfirmed_resume_requests.complete_all(context);
        } else if !self.has_probed_within(context, CONFIRMATION_PROBE_INTERVAL) {
            self.probe_members(context);
        }
    }

    /// A repair stays in its era, so evidence that arrives after its seal stops the successor instead.
    fn refuse_repairs_of_fork(&mut self, context: &mut Context) {
        let Some(evidence) = self.find_stopping_fork(context).cloned() else { return };
        for list in [&mut self.resume_requests, &mut self.unconfirmed_resume_requests] {
            for (token, ..) in list.0.extract_if(.., |(_, policy, _)| is_repair(*policy)) {
                context.send_refusal(token, Refusal::Forked(evidence.clone()));
            }
        }
    }

    /// Returns `number`, or during a resumption the first term number from `number` on whose era has no fork.
    pub(super) fn skip_forked_eras(&self, mut number: u64) -> u64 {
        while self.resume_requests.may_end_fork()
            && let era = (Term { number, nonce: 0 }).era()
            && self.list_forked_terms().any(|term| term.era() == era)
            && let Some(next) = (era + 1).checked_mul(Term::ERA_LENGTH)
        {
            number = next;
        }
        number
    }

    /// Answers the requests on a shard that closes. The successors of a seal in a forked era are still stopped.
    pub(super) fn close_resume_requests(&mut self, context: &mut Context, refusal: &Refusal) {
        let seal_term = context
            .shard_registry
            .get_succession(&self.shard.id)
            .map(|succession| succession.certificate.head().counter.term);
        if self.find_stopping_fork_since(context, seal_term).is_none() {
            self.resume_requests.complete_all(context);
        }
        self.resume_requests.refuse_all(context, refusal);
        self.unconfirmed_resume_requests.refuse_all(context, refusal);
    }

    /// Answers the requests once the writer has certified a head, unless that one ends the shard.
    pub(super) fn complete_resume_requests(&mut self, context: &mut Context) {
        if !self.resume_requests.is_empty() && !self.is_sealed(context) {
            self.resume_requests.complete_all(context);
        }
    }

    /// Returns the head from which to resume, once every remaining replica has promised with its branch.
    /// Fails if several branches may hold saved writes and no request accepts the loss of one.
    pub(super) fn select_resumed_head(
        &self,
        context: &Context,
        election: &Election,
    ) -> Result<Option<LogEntry>, Refusal> {
        let Some(promises) = self.list_remaining_promises(context, election) else { return Ok(None) };
        let branches = list_possibly_saved(&promises);
        let forced = self.resume_requests.find_branch_choice();
        if branches.len() > 1 && forced.is_none() && is_enforced(Rule::ResumeWithoutLoss) {
            return Err(Refusal::Invalid(format!(
                "{} branches of the fork may hold saved writes, because a replica is permanently removed; resume with --force to keep one",
                branches.len()
            )));
        }
        // The selection trusts every promise, which an ordinary failover must not do.
        let certified_term = self.get_certified_counter(context).map(|counter| counter.term);
        if self.find_reached_fork(context, |term| Some(term) >= certified_term).is_none() {
            return Ok(None);
        }
        let certified = election.promises().values().filter_map(|promise| promise.branch.first().copied());
        let saved_hashes = Vec::from_iter(certified.chain(forced.flatten()));
        let get_priority = |branch: &LogSuffix| {
            let (_, hash) = branch.get_last_entry();
            let promises = election.promises().values();
            let mut heads = promises.clone().filter_map(|promise| promise.last_head.as_ref());
            (
                saved_hashes.iter().filter_map(|saved| branch.find_sequence(saved)).max(),
                // The successors of a seal may already run.
                heads.any(|head| head.is_sealed() && head.compute_hash() == hash),
                promises.filter(|promise| promise.branch.contains(&hash)).count(),
            )
        };
        Ok(branches.into_iter().max_by_key(get_priority).map(|branch| branch.get_last_entry()))
    }
}

fn is_repair(policy: ResumePolicy) -> bool {
    matches!(policy, ResumePolicy::Repair)
}
