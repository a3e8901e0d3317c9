//! Forced seals: how a shard continues when members are permanently removed. Every remaining replica must
//! promise and receipt, and the seal adopts the latest state whose values one of them still holds.
//! If none remains, all nodes of the owner promise instead, and the successor continues from the latest other copy.

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    status::SuspicionReason,
    *,
};

use super::{
    LocalShard,
    election::{Election, remove_contested_promises},
    log::ShardLog,
    placement::is_permanently_removed,
    report_table::ReportTable,
    term_opening::{cite_promises, describe_adoption, permits_forced_seal, validate_term_opening},
    validation::REPLICA_MAJORITY,
};
use crate::{SECOND, context::Context, gossip::Gossip, message::Report};

/// A writer abandons a forced seal that no replica has accepted within this time.
const SEAL_TIMEOUT: u64 = 10 * SECOND;
/// A node that has been down for `repair_grace_ms` gets this long to promise, in case the candidate itself was cut off.
const OVERDUE_PROMISE_TIMEOUT: u64 = 3 * SECOND;

impl LocalShard {
    pub(super) fn may_have_lost_values(&self, context: &Context) -> bool {
        may_have_lost_values(self.get_log(context), &self.reports)
    }

    /// Returns whether `member` is a node of the owner for which a forced seal with three replicas no longer waits.
    ///
    /// Only a lying one can hide a write that `member` would report, and clients derive a possible loss from that seal.
    /// A node that a replica still reaches may be serving.
    pub(super) fn is_overdue_writer(&self, context: &Context, member: &Member) -> bool {
        let confirms_failure = |replica: Member| {
            let nodes = self.reports.get(&replica).and_then(|report| report.reachable_writers.as_ref());
            nodes.is_some_and(|nodes| !nodes.contains(&member.node))
        };
        member.node.lab == self.descriptor().owner
            && context.get_suspicion(&member.node) == Some(SuspicionReason::Unreachable)
            && self.list_remaining_replicas(context).count() == REPLICA_MAJORITY
            && self.list_remaining_replicas(context).all(confirms_failure)
            && !may_have_lost_base(self.get_log(context), &self.reports)
    }

    /// Returns the value of [`Report::reachable_writers`].
    pub(super) fn list_reachable_writers(&self, context: &Context) -> Option<Vec<NodeId>> {
        if self.is_owner(context) || self.list_remaining_replicas(context).count() != REPLICA_MAJORITY {
            return None;
        }
        let signer = self.get_quorum_head(context).map(|head| head.signer.node);
        let nodes = self.promise_state.list_promises().map(|(writer, _)| writer.node).chain(signer);
        Some(nodes.filter(|node| context.membership.is_known_node(node) && !context.is_down(node)).collect())
    }

    /// Removes from this candidate's log what no remaining replica can replay. Returns whether there was any.
    pub(super) fn discard_lost_commits(&mut self, context: &mut Context) -> bool {
        let promises = self
            .role
            .as_candidate()
            .and_then(|election| list_remaining_promises(self.get_log(context), election));
        let Some(promises) =
            promises.filter(|promises| !promises.is_empty() && self.may_have_lost_values(context))
        else {
            return false;
        };
        let settled = self.get_state(context).settled();
        if settled.is_some_and(|settled| promises.iter().all(|promise| lacks_head(promise, &settled.head))) {
            self.discard_copy(context);
            return true;
        }
        // Replicas reject a forced seal if they have since copied a later state, or the placement has changed.
        let promised = promises.iter().filter_map(|promise| promise.get_last_counter()).max();
        let rejected =
            self.get_log(context).list_tail_seals().into_iter().find(|commit| {
                commit.body.get_forced_start().is_some() && promised < Some(commit.head.counter)
            });
        rejected.inspect(|seal| self.truncate_tail(context, seal.head.counter.sequence)).is_some()
    }

    /// Returns whether the reports show that no remaining replica can replay this writer's log.
    pub(super) fn has_unreplayable_log(&self, context: &Context) -> bool {
        let settled = self.get_state(context).settled().map(|settled| settled.head.counter);
        let overdue =
            self.role.as_writer().filter(|writer| context.has_elapsed(writer.started_at, SEAL_TIMEOUT));
        let overdue_seal =
            self.get_last_counter(context).filter(|_| overdue.is_some() && self.is_sealed(context));
        let cannot_replay = |report: &Report| {
            let base = self.shard.base().filter(|_| !self.get_log(context).are_base_holders_removed());
            report.last_head.as_ref().or(base).map(|head| head.counter) < settled.max(overdue_seal)
                || report.find_settled_head(self.shard.id).is_some_and(|head| !self.has_head(context, head))
        };
        let mut remaining = self.list_remaining_replicas(context).peekable();
        remaining.peek().is_some()
            && remaining.all(|member| self.reports.get(&member).is_some_and(cannot_replay))
            && self.may_have_lost_values(context)
    }

    /// Returns whether `commit` is a valid forced seal that supersedes this log and does not extend its settled head.
    pub(super) fn is_abandoned_by(
        &self,
        context: &mut Context,
        gossip: &mut Gossip,
        commit: &Commit,
    ) -> bool {
        let settled = self.get_state(context).settled().map(|settled| settled.head.counter);
        let may_lose_values = |forced: &&ForcedStart| {
            forced.promises.len() < REPLICA_MAJORITY
                || self.get_log(context).is_below_base(forced.get_adopted_counter())
        };
        let omits_settled_head = |forced: &ForcedStart| match forced.adopted.as_deref() {
            Some(Ancestor { head, .. }) if Some(head.counter) == settled => {
                self.get_state(context).settled().is_some_and(|own| own.head.payload != head.payload)
                    && self.may_hold_abandoned_ancestor(context, head.counter.term)
            }
            _ => forced.get_adopted_counter() < settled,
        };
        commit.body.get_forced_start().filter(may_lose_values).is_some_and(omits_settled_head)
            && self.get_last_counter(context).is_some_and(|last| last.term < commit.head.counter.term)
            && self.verify_head_signer(context, gossip, &commit.head).is_ok()
            && validate_term_opening(self.get_log(context), commit).is_ok()
    }

    /// Returns a forced seal if all remaining members have promised, and their promises permit one.
    pub(super) fn build_forced_seal(&self, context: &mut Context, election: &Election) -> Option<CommitBody> {
        let promises = list_remaining_promises(self.get_log(context), election)?;
        // An empty range proves its saved keys absent, so only the operator can choose that over refusing reads.
        if self.get_state(context).last_head().is_none()
            && self.may_have_lost_values(context)
            && is_enforced(Rule::RefuseLostRange)
        {
            self.resume_requests.find_forced()?;
        }
        let mut covered = self.list_covered_promises(context, election);
        let has_waited = context.has_elapsed(election.started_at(), OVERDUE_PROMISE_TIMEOUT);
        // A node that lost its disk can have a lower incarnation than before, if that one was never announced.
        let is_exempt_from_promise = |member: &Member| {
            is_permanently_removed(context, member)
                || has_waited && self.is_overdue_writer(context, member)
                || election.promises().keys().any(|other| other.node == member.node && other != member)
        };
        remove_contested_promises(&mut covered, self.get_last_term(context), is_exempt_from_promise);
        let signer = self
            .get_quorum_head(context)
            .map(|head| head.signer)
            .filter(|signer| !is_exempt_from_promise(signer));
        let writers = list_required_writers(self.get_log(context))
            .into_iter()
            .map(|node| context.membership.get_member(&node));
        let mut members = promises.iter().map(|promise| promise.member).chain(signer).chain(writers);
        if !members.all(|member| covered.iter().any(|promise| promise.member == member))
            || !permits_forced_seal(
                self.get_log(context),
                &describe_adoption(self.get_log(context), &promises),
            )
        {
            return None;
        }
        let (adopted, promises) = cite_promises(self.get_log(context), &promises);
        let replicas = self.descriptor().replicas.iter();
        let incarnations =
            replicas.filter_map(|replica| context.membership.get_incarnation(&replica.node).cloned());
        let forced = Some(ForcedStart { adopted, promises, incarnations: incarnations.collect() });
        let mut seal = Seal { successors: Vec::new(), excluded: Vec::new(), approvals: Vec::new(), forced };
        // An earlier seal's successors may already run, so this commit then only certifies that seal.
        if !self.is_sealed(context) {
            let plan = self.plan_forced_replacement(context)?;
            seal.successors = self.build_successors(context, election.term()?, &plan, None);
            seal.excluded = plan.excluded;
        }
        Some(CommitBody::Seal(seal))
    }
}

/// Returns whether the next term must open with a forced seal too. If a term start certified an earlier seal through
/// a forced one, the succession would not show the possible loss.
pub(super) fn must_repeat_forced_seal(log: ShardLog) -> bool {
    let certifies_earlier_seal =
        |body: &CommitBody| matches!(body, CommitBody::Seal(seal) if seal.successors.is_empty());
    log.list_remaining_replicas().count() < QUORUM_SIZE
        && log.list_tail_seals().iter().any(|commit| certifies_earlier_seal(&commit.body))
}

/// Returns the nodes of the owner if no replica remains. Only their promises then exclude a second seal.
pub(super) fn list_required_writers(log: ShardLog) -> Vec<NodeId> {
    let has_replica = log.list_remaining_replicas().next().is_some();
    if has_replica { Vec::new() } else { log.membership.list_writers(log.descriptor()) }
}

/// Returns the promises of the remaining replicas, once all have promised.
pub(super) fn list_remaining_promises<'a>(
    log: ShardLog,
    election: &'a Election,
) -> Option<Vec<&'a Signed<Promise>>> {
    log.list_remaining_replicas().map(|member| election.promises().get(&member)).collect()
}

/// Returns whether `promise` reports a log that ends before `head`, or is on another branch of a fork.
fn lacks_head(promise: &Promise, head: &Head) -> bool {
    let promised_hash = LogSuffix::from_promise(promise).and_then(|log| log.get_hash(head.counter.sequence));
    promise.get_last_counter() < Some(head.counter)
        || promised_hash.is_some_and(|hash| hash != head.compute_hash())
}

/// Returns whether the remaining replicas are too few for a quorum without the owner, or have lost the base.
pub(super) fn may_need_forced_seal(log: ShardLog, reports: &ReportTable) -> bool {
    log.list_remaining_replicas().count() < QUORUM_SIZE || may_have_lost_base(log, reports)
}

/// Returns whether every copy of a saved value may be lost.
pub(super) fn may_have_lost_values(log: ShardLog, reports: &ReportTable) -> bool {
    log.has_lost_replica_majority() || may_have_lost_base(log, reports)
}

/// Returns whether the certified copies of the base are lost, and no remaining replica is known to hold it.
pub(super) fn may_have_lost_base(log: ShardLog, reports: &ReportTable) -> bool {
    let holds_base = |member: Member| match reports.get(&member) {
        Some(report) => report.certified.is_some(),
        None => member == *log.me && log.has_base(),
    };
    log.are_base_holders_removed() && !log.list_remaining_replicas().any(holds_base)
}
