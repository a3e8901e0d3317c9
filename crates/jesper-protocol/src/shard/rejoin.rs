//! Connects a shard's [`Recovery`](super::recovery::Recovery) to its log, its promises and the network.

use jesper_types::*;

use super::{
    LocalShard,
    anti_entropy::LEARNER_LEASE,
    recovery::{MemberKind, OwnLog, ReplicaStatus},
};
use crate::{
    MILLISECOND,
    context::Context,
    gossip::Gossip,
    message::{LogState, ShardMessage},
    request_pacing::PacedRequest,
};

const PROBE_INTERVAL: u64 = 400 * MILLISECOND;

impl LocalShard {
    pub(super) fn get_replica_status(&self, context: &Context) -> ReplicaStatus {
        let kind = self.get_member_kind(context);
        self.recovery.get_status(kind, context.lacks_lease(), || self.describe_log(context))
    }

    pub(super) fn advance_recovery(&mut self, context: &mut Context) {
        let mut may_have_skipped_receipt = self.recovery.record_lease(context.lacks_lease());
        if self.recovery.is_comparing() {
            may_have_skipped_receipt |= self.recovery.is_log_unverified();
            self.advance_comparison(context);
        }
        if self.recovery.is_catching_up() {
            self.advance_catching_up(context);
        } else if may_have_skipped_receipt
            && !self.is_owner(context)
            && self.get_replica_status(context).can_receipt()
        {
            self.receipt_last_head(context);
        }
    }

    /// Returns the head that a full replica reports in its promise of `term`. It covers all the replica's receipts.
    pub(super) fn prepare_early_promise(
        &mut self,
        context: &mut Context,
        term: Term,
        min_counter: Counter,
    ) -> Option<Signed<Head>> {
        if !self.forks.list_branch_hashes(self.get_log(context)).is_empty() {
            return None;
        }
        let own = self.get_quorum_head(context);
        let min_counter = min_counter.max(own.map(|head| head.counter).unwrap_or_default());
        let reports = self.descriptor().replicas.iter().filter_map(|replica| self.reports.get(replica));
        let reported = reports.filter_map(|report| report.last_head.as_ref()).filter(|head| {
            Some(*head) == self.shard.base()
                || head.shard == self.shard.id
                    && head.verify_signer(self.descriptor(), &context.membership, &context.verifier).is_ok()
        });
        let heads =
            reported.chain(own).filter(|head| head.counter >= min_counter && head.counter.term < term);
        let head = heads.min_by_key(|head| head.counter)?.clone();
        if self.recovery.is_log_unverified() {
            self.recovery.mark_early_promise(&mut context.ledger);
            if let Some((writer, term)) = self.recovery.find_lost_promise(&self.describe_log(context), true) {
                self.raise_promise(context, writer, term);
            }
        }
        Some(head)
    }

    pub(super) fn send_log_state(&mut self, context: &mut Context, to: NodeId, request_id: u64) {
        // A writer's receipt counts only in the process that signed it, so a restored writer has lost none.
        if self.descriptor().has_replica_node(&to) {
            self.comparison_nonces.own = self.comparison_nonces.own.wrapping_add(1);
        }
        let log = self.describe_log(context);
        let state = LogState {
            request_id,
            incarnation: context.me.incarnation,
            is_unverified: self.recovery.is_reported_unverified(&log),
            last_counter: log.last_counter,
            promised_terms: log.promises.clone(),
            comparison_nonce: self.comparison_nonces.own,
        };
        self.send_message(context, to, ShardMessage::LogState(Box::new(state)));
        if self.recovery.poll_request_in_return(&log, to) {
            self.send_message(context, to, ShardMessage::RequestLogState(self.opened_at));
        }
    }

    pub(super) fn handle_log_state(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        state: LogState,
    ) {
        self.record_comparison_nonce(from, state.comparison_nonce);
        if let Some(election) = self.role.as_candidate_mut() {
            election.add_confirmation(from, &state);
        }
        let has_unknown_writer =
            state.promised_terms.iter().any(|(writer, _)| !context.membership.is_known_node(&writer.node));
        if state.request_id == self.opened_at
            && self.recovery.add_log_state(&self.describe_log(context), from, state)
            && has_unknown_writer
        {
            gossip.request_membership(context, from);
        }
    }

    fn advance_comparison(&mut self, context: &mut Context) {
        let mut log = self.describe_log(context);
        if self.recovery.is_log_unverified() {
            // Resuming after a fork and forcing a seal have their own rules, and need this member's promise.
            let is_exempt = self.find_stopping_fork(context).is_some() || self.may_have_lost_values(context);
            if is_exempt || self.recovery.holds_saved_writes(&log) {
                if let Some((writer, term)) = self.recovery.find_lost_promise(&log, is_exempt) {
                    self.raise_promise(context, writer, term);
                }
                self.recovery.mark_log_verified(&mut context.ledger);
                log = self.describe_log(context);
            }
        }
        self.recovery.exclude_successor(&mut context.ledger, &log);
        if !log.is_compared_member() && !self.is_following(context) {
            return;
        }
        for node in self.recovery.poll_requests(context.now, &log, context.lacks_lease()) {
            if !context.peers.pacing.admit_request(node, self.shard.id, PacedRequest::LogState, context.now) {
                continue;
            }
            if log.is_compared_member() {
                context.probe_node(node);
            }
            if !context.is_down(&node) {
                self.send_message(context, node, ShardMessage::RequestLogState(self.opened_at));
            }
        }
    }

    fn advance_catching_up(&mut self, context: &mut Context) {
        // A node of the owner joins quorums with what it has; a forked log cannot catch up before the next term.
        // If every copy of a certified head may be lost, a forced seal adopts the latest remaining one.
        let is_exempt = self.is_owner(context)
            || self.find_stopping_fork(context).is_some()
            || self.may_have_lost_values(context);
        // A former learner never catches up. It needs reports only to find its copy surplus.
        let is_needed = self.is_owner(context) || self.is_following(context);
        let probe_interval = if is_needed { PROBE_INTERVAL } else { LEARNER_LEASE / 2 };
        let (log, last_counter) = (self.describe_log(context), self.get_last_counter(context));
        if self.recovery.finish_catching_up(&log, last_counter, is_exempt) {
            self.receipt_last_head(context);
        } else if !self.catch_up.is_fetching()
            && context.has_elapsed(self.anti_entropy.sent_at, probe_interval)
        {
            self.probe_members(context);
        }
    }

    fn get_member_kind(&self, context: &Context) -> MemberKind {
        match self.get_replica_index(context) {
            Some(_) => MemberKind::Replica,
            None if self.is_owner(context) => MemberKind::Owner,
            None => MemberKind::NonMember,
        }
    }

    fn describe_log(&self, context: &Context) -> OwnLog {
        let (last_head, me) = (self.get_quorum_head(context), context.me);
        OwnLog {
            me,
            kind: self.get_member_kind(context),
            is_writer_or_candidate: self.role.is_writer() || self.role.is_candidate(),
            shard: self.shard.clone(),
            membership: context.membership.clone(),
            remaining_peers: self
                .list_remaining_replicas(context)
                .filter(|peer| peer.node != me.node)
                .collect(),
            last_counter: last_head.map(|head| head.counter),
            last_signer: last_head.map(|head| head.signer),
            is_sealed: self.is_sealed(context),
            promises: self.promise_state.list_promises().collect(),
            has_early_promise: self.recovery.has_early_promise(&context.ledger),
            lacks_space: self.lacks_space(context),
        }
    }
}
