//! Requests to resume a shard, and the selection of the branch from which a forked one resumes.

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{
    LocalShard, election::Election, forced_seal::list_remaining_promises, validation::REPLICA_MAJORITY,
};
use crate::{SECOND, context::Context};

const CONFIRMATION_PROBE_INTERVAL: u64 = SECOND / 4;

/// A sequence with the hash of the head at it.
pub(super) type LogEntry = (u64, Hash);

impl LocalShard {
    pub fn handle_resume(&mut self, context: &mut Context, token: u64, policy: ResumePolicy) {
        self.resume_requests.add(token, policy, context.now);
        self.confirm_resume_requests(context);
    }

    pub(super) fn tick_resume_requests(&mut self, context: &mut Context) {
        if self.resume_requests.is_idle() {
            return;
        }
        self.confirm_resume_requests(context);
        for token in self.resume_requests.take_expired(context.now) {
            context.send_refusal(token, Refusal::Unavailable(self.describe_missing_quorum(context)));
        }
    }

    /// Starts a resumption if one is needed. Evidence can reach this node after the request, so only the replicas'
    /// later reports show that none is.
    fn confirm_resume_requests(&mut self, context: &mut Context) {
        // A repair stays in its era, so evidence that arrives after its seal stops the successor instead.
        if let Some(evidence) = self.find_stopping_fork(context).cloned() {
            refuse_requests(context, self.resume_requests.take_repairs(), &Refusal::Forked(evidence));
        }
        let Some(received_at) = self.resume_requests.get_last_unconfirmed_time() else { return };
        let is_running = |replica: &&Member| {
            self.reports
                .get_entry(&replica.node)
                .is_some_and(|(report, time)| time > received_at && !report.is_forked)
        };
        // This node's last head may start a later term that no quorum ever accepted.
        let era = self.get_certified_counter(context).map_or(0, |counter| counter.term.era());
        let may_be_stopped = self.resume_requests.may_unconfirmed_end_fork()
            && !self.role.is_writer()
            && self.forks.list_forked_terms().any(|term| term.era() >= era);
        if may_be_stopped || self.may_have_lost_values(context) {
            self.resume_requests.confirm_all();
        } else if self.descriptor().replicas.iter().filter(is_running).count() >= REPLICA_MAJORITY {
            complete_requests(context, self.resume_requests.take_unconfirmed());
        } else if !self.has_probed_within(context, CONFIRMATION_PROBE_INTERVAL) {
            self.probe_members(context);
        }
    }

    /// Answers the requests on a shard that closes. The successors of a seal in a forked era are still stopped.
    pub(super) fn close_resume_requests(&mut self, context: &mut Context, refusal: &Refusal) {
        let seal_term = context
            .shard_registry
            .get_succession(&self.shard.id)
            .map(|succession| succession.certificate.head().counter.term);
        if self
            .forks
            .find_stopping_fork_since(self.get_log(context), &self.promise_state, seal_term)
            .is_none()
        {
            complete_requests(context, self.resume_requests.take_confirmed());
        }
        refuse_requests(context, self.resume_requests.take_confirmed(), refusal);
        refuse_requests(context, self.resume_requests.take_unconfirmed(), refusal);
    }

    /// Answers the requests once the writer has certified a head, unless that one ends the shard.
    pub(super) fn complete_resume_requests(&mut self, context: &mut Context) {
        if self.resume_requests.is_resuming() && !self.is_sealed(context) {
            complete_requests(context, self.resume_requests.take_confirmed());
        }
    }

    /// Returns the head from which to resume, once every remaining replica has promised with its branch.
    /// Fails if several branches may hold saved writes and no request accepts the loss of one.
    pub(super) fn select_resumed_head(
        &self,
        context: &Context,
        election: &Election,
    ) -> Result<Option<LogEntry>, Refusal> {
        let Some(promises) = list_remaining_promises(self.get_log(context), election) else {
            return Ok(None);
        };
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
        if self
            .forks
            .find_reached_fork(self.get_log(context), &self.promise_state, |term| {
                Some(term) >= certified_term
            })
            .is_none()
        {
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

fn complete_requests(context: &mut Context, tokens: Vec<u64>) {
    tokens.into_iter().for_each(|token| context.send_reply(token, Response::Done));
}

pub(super) fn refuse_requests(context: &mut Context, tokens: Vec<u64>, refusal: &Refusal) {
    tokens.into_iter().for_each(|token| context.send_refusal(token, refusal.clone()));
}
