//! The comparison of logs that a started replica passes before it joins quorums, in addition to its recovery and its lease.
//!
//! Recovery needs only three other members. With the replica, they can all lack a saved write if two have an old disk.
//! A restored disk can equal one that never had the later writes, so
//! every process starts with unverified logs, also for the shards that its store lacks.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{LocalShard, election::select_term_number, validation::REPLICA_MAJORITY};
use crate::{
    MILLISECOND,
    context::Context,
    gossip::Gossip,
    message::{LogState, ShardMessage},
};

const REQUEST_INTERVAL: u64 = 400 * MILLISECOND;
/// The value of a shard's metadata entry while `is_copy_erased` holds. Format versions 3 and 4 also have empty ones.
const ERASED_COPY_MARK: &[u8] = &[1];

#[derive(Default)]
pub(crate) struct Rejoin {
    /// The log may lack commits that this member has receipted.
    is_log_unverified: bool,
    /// The log is unverified because this replica has erased it, so its receipts prove no rollback.
    pub(super) is_copy_erased: bool,
    /// The log is verified, but an earlier process may have signed in a successor, whose members can differ.
    may_have_joined_successor: bool,
    /// This node is neither a replica nor a node of the owner.
    is_learner: bool,
    log_states: BTreeMap<NodeId, LogState>,
    /// The lowest last counter that would verify the log, with the promise that it would restore. It stays valid,
    /// because an unverified replica signs no receipt.
    verification_target: Option<(Counter, Term)>,
    /// On a learner: per replica, the last counter in its first state as a verified member.
    verified_counters: BTreeMap<NodeId, Option<Counter>>,
    requested_at: Timestamp,
    /// The members that have got a request in return for their own.
    requested_in_return: BTreeSet<NodeId>,
    /// The node had no lease, so the replica may have skipped a receipt.
    has_lacked_lease: bool,
}

impl Rejoin {
    pub(super) fn load(context: &mut Context, id: &ShardId) -> Self {
        let mut rejoin = Self { has_lacked_lease: context.lacks_lease(), ..Self::default() };
        rejoin.is_learner = context.shard_registry.get_shard(id).is_some_and(|shard| {
            shard.descriptor.owner != context.me.node.lab
                && !shard.descriptor.has_replica_node(&context.me.node)
        });
        rejoin.is_copy_erased = context.ledger.get_metadata(&get_metadata_key(id)) == Some(ERASED_COPY_MARK);
        rejoin.set_log_unverified(context, id, is_enforced(Rule::VerifyOldLog));
        rejoin
    }

    /// Makes the successor shard `id` repeat only the checks that `parent` has not finished.
    pub fn inherit_checks(&mut self, context: &mut Context, id: &ShardId, parent: &Self) {
        let creation = context.shard_registry.get_shard(id).and_then(|shard| shard.creation.clone());
        let is_new_shard =
            creation.as_ref().is_some_and(|succession| parent.precedes_certificate(succession));
        // A learner's comparison assumes three holders, and a forced seal can have fewer.
        let is_unchecked_learner = parent.is_learner
            && creation.is_some_and(|succession| succession.is_forced())
            && is_enforced(Rule::VerifyOldLog);
        self.set_log_unverified(context, id, parent.is_marked() && !is_new_shard || is_unchecked_learner);
    }

    /// Returns whether this learner opened the shard before its seal was certified, so that no earlier process has signed
    /// anything in a successor. Three replicas hold a certified seal, and any three verified ones include one of them.
    fn precedes_certificate(&self, succession: &Succession) -> bool {
        let seal_counter = succession.seal.successors[0].origin.as_ref().map(|origin| origin.counter);
        let earlier_count =
            self.verified_counters.values().filter(|counter| **counter < seal_counter).count();
        !succession.is_forced() && earlier_count >= REPLICA_MAJORITY
    }

    /// Makes the replica verify its log like an old disk. Must run before the ledger erases the shard.
    pub(super) fn mark_copy_erased(&mut self, context: &mut Context, id: &ShardId) {
        *self = Self { is_copy_erased: true, is_learner: self.is_learner, ..Self::default() };
        self.set_log_unverified(context, id, true);
        context.ledger.put_metadata(&get_metadata_key(id), ERASED_COPY_MARK.to_vec());
    }

    /// The log orders the removal of [`ERASED_COPY_MARK`] after the commits that justify it.
    fn set_log_unverified(&mut self, context: &mut Context, id: &ShardId, is_unverified: bool) {
        self.is_log_unverified = is_unverified;
        self.is_copy_erased &= is_unverified;
        if !self.is_copy_erased {
            context.ledger.delete_metadata(&get_metadata_key(id));
        }
        if !is_unverified {
            context.ledger.delete_metadata(&get_early_promise_key(id));
        }
    }

    fn is_marked(&self) -> bool {
        self.is_log_unverified || self.may_have_joined_successor
    }
}

impl LocalShard {
    /// A node of the owner never waits, because each quorum also has three replicas.
    pub(super) fn is_rejoining(&self, context: &Context) -> bool {
        (self.rejoin.is_log_unverified || context.lacks_lease()) && self.get_replica_index(context).is_some()
    }

    /// Returns the lowest counter and promise for which this replica may vote in reads, if only a lack of space, or
    /// a promise made during it, keeps it from joining quorums. After catching up it would vote at most those, and a higher vote is always safe.
    pub(super) fn find_min_vote(&self, context: &Context) -> Option<(Counter, Term)> {
        if context.lacks_lease()
            || self.get_replica_index(context).is_none()
            || !self.lacks_space(context) && !self.has_early_promise(context)
        {
            return None;
        }
        let (mut counter, term) =
            if self.rejoin.is_log_unverified { self.rejoin.verification_target? } else { Default::default() };
        if self.is_recovering() {
            counter = counter.max(self.find_blocked_recovery_target(context)?);
        }
        Some((counter, term.max(counter.term)))
    }

    fn has_early_promise(&self, context: &Context) -> bool {
        context.ledger.get_metadata(&get_early_promise_key(&self.shard.id)).is_some()
    }

    /// Lets a replica with a [`Self::find_min_vote`] promise `term` as if it had caught up. Otherwise two full replicas
    /// would prevent the term that purges their values. Returns the head to report, which covers all its receipts.
    pub(super) fn prepare_early_promise(
        &mut self,
        context: &mut Context,
        term: Term,
    ) -> Option<Signed<Head>> {
        let (min_counter, _) = self
            .find_min_vote(context)
            .filter(|(_, min_term)| *min_term <= term && self.list_branch_hashes(context).is_empty())?;
        let own = self.get_quorum_head(context);
        let min_counter = min_counter.max(own.map(|head| head.counter).unwrap_or_default());
        let reports = self.descriptor().replicas.iter().filter_map(|replica| self.get_report(replica));
        let reported = reports.filter_map(|report| report.last_head.as_ref()).filter(|head| {
            Some(*head) == self.shard.base()
                || head.shard == self.shard.id
                    && head.verify_signer(self.descriptor(), &context.membership, &context.verifier).is_ok()
        });
        let heads =
            reported.chain(own).filter(|head| head.counter >= min_counter && head.counter.term < term);
        let head = heads.min_by_key(|head| head.counter)?.clone();
        if self.rejoin.is_log_unverified {
            context.ledger.put_metadata(&get_early_promise_key(&self.shard.id), Vec::new());
            self.restore_promise(context, self.find_highest_promise(context, |_| true));
        }
        Some(head)
    }

    pub(super) fn advance_rejoin(&mut self, context: &mut Context) {
        let has_lacked_lease = std::mem::replace(&mut self.rejoin.has_lacked_lease, context.lacks_lease());
        if has_lacked_lease && self.can_join_quorum(context) && !self.is_owner(context) {
            self.receipt_last_head(context);
        }
        if !self.rejoin.is_marked() {
            return;
        }
        let was_rejoining = self.is_rejoining(context);
        let last_counter = self.get_quorum_head(context).map(|head| head.counter);
        // Resuming after a fork and forcing a seal have their own rules, and need this member's promise.
        let skips_comparison = self.rejoin.is_log_unverified
            && (self.find_stopping_fork(context).is_some() || self.may_have_lost_values(context));
        if skips_comparison || self.rejoin.is_log_unverified && self.holds_saved_writes(context, last_counter)
        {
            // A member whose log is not covered counts as silent, so its promise is not needed either.
            let is_included =
                |state: &LogState| skips_comparison || self.covers_log(context, last_counter, state);
            let promise = self.find_highest_promise(context, is_included);
            self.restore_promise(context, promise);
            self.rejoin.may_have_joined_successor = true;
            self.rejoin.set_log_unverified(context, &self.shard.id, false);
        }
        if self.can_exclude_successor(context, last_counter) {
            self.rejoin.may_have_joined_successor = false;
            self.rejoin.set_log_unverified(context, &self.shard.id, false);
        }
        if !self.rejoin.is_log_unverified {
            if !self.rejoin.is_marked() {
                self.rejoin = Rejoin {
                    is_learner: self.rejoin.is_learner,
                    has_lacked_lease: self.rejoin.has_lacked_lease,
                    ..Rejoin::default()
                };
            } else if self.is_checked_member(context)
                && context.poll_interval(&mut self.rejoin.requested_at, REQUEST_INTERVAL)
            {
                self.request_log_states(context);
            }
            if was_rejoining && self.can_join_quorum(context) {
                self.receipt_last_head(context);
            }
        } else if self.is_checked_member(context)
            && context.poll_interval(&mut self.rejoin.requested_at, REQUEST_INTERVAL)
        {
            self.lower_verification_target(context);
            self.request_log_states(context);
        } else if self.is_unverified_learner(context)
            && self.is_following(context)
            && context.poll_interval(&mut self.rejoin.requested_at, REQUEST_INTERVAL)
        {
            for node in self.list_peers(context) {
                if !self.rejoin.verified_counters.contains_key(&node) && !context.is_down(&node) {
                    self.send_message(context, node, ShardMessage::RequestLogState(self.opened_at));
                }
            }
        }
    }

    pub(super) fn send_log_state(&mut self, context: &mut Context, to: NodeId, request_id: u64) {
        // A writer's receipt counts only in the process that signed it, so a restored writer has lost none.
        if self.descriptor().has_replica_node(&to) {
            self.comparison_nonces.own = self.comparison_nonces.own.wrapping_add(1);
        }
        let last_counter = self.get_quorum_head(context).map(|head| head.counter);
        // Peers conclude from verified logs that no successor exists.
        let may_lack_seal = self.rejoin.may_have_joined_successor
            && !self.covers_quorum(context, |state| self.covers_log(context, last_counter, state));
        let state = LogState {
            request_id,
            incarnation: context.me.incarnation,
            is_unverified: self.rejoin.is_log_unverified || may_lack_seal,
            last_counter,
            promised_terms: self.promise_state.list_promises().collect(),
            comparison_nonce: self.comparison_nonces.own,
        };
        self.send_message(context, to, ShardMessage::LogState(Box::new(state)));
        // A member that has started later missed the last request, and the next one is up to an interval away.
        if self.rejoin.is_marked()
            && self.is_checked_member(context)
            && !self.rejoin.log_states.contains_key(&to)
            && self.list_compared_nodes(context).contains(&to)
            && self.rejoin.requested_in_return.insert(to)
        {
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
        if self.is_unverified_learner(context) {
            let sender = Member { node: from, incarnation: state.incarnation };
            if state.request_id == self.opened_at
                && !state.is_unverified
                && self.descriptor().replicas.contains(&sender)
            {
                self.rejoin.verified_counters.entry(from).or_insert(state.last_counter);
            }
            return;
        }
        // A target that moves with every write might never be reached.
        let last_counter = self.get_quorum_head(context).map(|head| head.counter);
        let is_awaited = |known: &LogState| {
            !self.covers_log(context, last_counter, known) && known.last_counter < state.last_counter
        };
        if self.rejoin.is_marked()
            && state.request_id == self.opened_at
            && self.list_compared_nodes(context).contains(&from)
            && !self.rejoin.log_states.get(&from).is_some_and(is_awaited)
        {
            if state.promised_terms.iter().any(|(writer, _)| !context.membership.is_known_node(&writer.node))
            {
                gossip.request_membership(context, from);
            }
            self.rejoin.log_states.insert(from, state);
            self.lower_verification_target(context);
        }
    }

    /// The lowest sufficient counter leaves out that of a liar. The promise is not stored, because
    /// [`Self::covers_log`] relies on the stored one being no later than the log.
    fn lower_verification_target(&mut self, context: &Context) {
        let counters =
            BTreeSet::from_iter(self.rejoin.log_states.values().filter_map(|state| state.last_counter));
        let counter = counters.into_iter().find(|&counter| self.holds_saved_writes(context, Some(counter)));
        let term = self.find_highest_promise(context, |_| true).map(|(_, term)| term).unwrap_or_default();
        let targets = [self.rejoin.verification_target, counter.map(|counter| (counter, term))];
        self.rejoin.verification_target = targets.into_iter().flatten().min();
    }

    fn is_unverified_learner(&self, context: &Context) -> bool {
        self.rejoin.is_log_unverified && !self.is_owner(context) && self.get_replica_index(context).is_none()
    }

    fn is_checked_member(&self, context: &Context) -> bool {
        self.get_replica_index(context).is_some() || self.role.is_writer() || self.role.is_candidate()
    }

    /// Lists the other remaining replicas and the possible writers. No other node of the owner need hold a saved write.
    fn list_compared_nodes(&self, context: &Context) -> BTreeSet<NodeId> {
        let replicas = self.descriptor().replicas.into_iter();
        let last_writer = self.find_last_writer(context);
        let mut writers = self.list_possible_writers(context, |_| true);
        // A liar can name any node, and the probe of one that does not exist would never end.
        writers.retain(|writer| Some(*writer) == last_writer || self.is_known_writer(context, writer));
        replicas.chain(writers).map(|member| member.node).filter(|node| *node != context.me.node).collect()
    }

    /// Before a lab's first commit, that is the candidate with the highest promise.
    fn find_last_writer(&self, context: &Context) -> Option<Member> {
        let signer = self.get_quorum_head(context).map(|head| head.signer);
        signer.or_else(|| self.find_highest_promise(context, |_| true).map(|(writer, _)| writer))
    }

    /// Lists the last writer, and each node with a later promise. Each knows only the writes of its own terms.
    fn list_possible_writers(
        &self,
        context: &Context,
        is_included: impl Fn(&LogState) -> bool,
    ) -> BTreeSet<Member> {
        let last_term = self.get_quorum_head(context).map(|head| head.counter.term);
        let later_promises =
            self.list_known_promises(is_included).filter(|(_, term)| Some(*term) > last_term);
        later_promises.map(|(writer, _)| writer).chain(self.find_last_writer(context)).collect()
    }

    /// Accepts any incarnation: a term start outlives its signer's disk, and an old disk lacks the later incarnations.
    fn is_known_writer(&self, context: &Context, writer: &Member) -> bool {
        writer.node.lab == self.descriptor().owner && context.membership.is_known_node(&writer.node)
    }

    /// Lists the promises of this member and of the compared ones whose state `is_included` selects.
    fn list_known_promises(
        &self,
        is_included: impl Fn(&LogState) -> bool,
    ) -> impl Iterator<Item = (Member, Term)> {
        let states = self.rejoin.log_states.values().filter(move |state| is_included(state));
        let reported = states.flat_map(|state| state.promised_terms.iter().copied());
        reported.chain(self.promise_state.list_promises())
    }

    /// Skips a promise to an unknown writer, or far above all others. It may be a lie that would prevent later terms.
    fn find_highest_promise(
        &self,
        context: &Context,
        is_included: impl Fn(&LogState) -> bool,
    ) -> Option<(Member, Term)> {
        let get_highest_number =
            |state: &LogState| state.promised_terms.iter().map(|(_, term)| term.number).max();
        let numbers = self.rejoin.log_states.values().filter_map(get_highest_number).collect();
        let limit = select_term_number(numbers, self.promise_state.term().number, false, |number| number);
        let promises = self
            .list_known_promises(is_included)
            .filter(|(writer, term)| term.number <= limit && self.is_known_writer(context, writer));
        promises.max_by_key(|(_, term)| *term)
    }

    /// An old disk also lacks promises. If a term has started with one of them, a compared member reports that term.
    fn restore_promise(&mut self, context: &mut Context, promise: Option<(Member, Term)>) {
        if let Some((writer, term)) = promise {
            self.raise_promise(context, writer, term);
        }
    }

    fn request_log_states(&self, context: &mut Context) {
        let mut nodes = self.list_compared_nodes(context);
        // A replica can stay full for days, and each request makes the writer confirm receipts.
        if !self.rejoin.is_log_unverified || self.find_min_vote(context).is_some() {
            nodes.retain(|node| !self.rejoin.log_states.contains_key(node));
        }
        for node in nodes {
            context.probe_node(node);
            if !context.is_down(&node) {
                self.send_message(context, node, ShardMessage::RequestLogState(self.opened_at));
            }
        }
    }

    /// A replica has receipted no commit of an earlier term since the promise that its disk holds. A node of the owner
    /// also promises while it is unverified, and so does a full replica.
    fn covers_log(&self, context: &Context, last_counter: Option<Counter>, state: &LogState) -> bool {
        state.last_counter <= last_counter
            || !self.is_owner(context)
                && state.last_counter.is_some_and(|counter| counter.term < self.promise_state.term())
                && !self.has_early_promise(context)
    }

    /// Returns whether a log up to `last_counter` covers that of a member which still holds each write that this one
    /// may have receipted.
    fn holds_saved_writes(&self, context: &Context, last_counter: Option<Counter>) -> bool {
        let covers_log = |state: &LogState| self.covers_log(context, last_counter, state);
        let is_covered = self.filter_by_promises(context, covers_log);
        self.list_remaining_replicas(context).all(|replica| {
            replica.node == context.me.node || self.get_log_state(&replica).is_some_and(is_covered)
        }) || self.covers_quorum(context, covers_log)
    }

    /// Makes `is_selected` reject a state with a promise that cannot be restored. That promise may be true, so its
    /// sender counts as silent.
    fn filter_by_promises<F: Fn(&LogState) -> bool + Copy>(
        &self,
        context: &Context,
        is_selected: F,
    ) -> impl Fn(&LogState) -> bool + Copy + use<F> {
        let restored_term =
            self.find_highest_promise(context, is_selected).map(|(_, term)| term).unwrap_or_default();
        let max_term = restored_term.max(self.promise_state.term());
        move |state| is_selected(state) && state.promised_terms.iter().all(|(_, term)| *term <= max_term)
    }

    /// Returns whether the compared logs show that the shard had no certified seal when this process opened it.
    ///
    /// They include a holder of such a seal, and every log that reaches its counter is sealed. The remaining replicas do
    /// not suffice, because a move may have replaced the removed ones. Neither does a later promise, which does not
    /// bind this member in a successor.
    fn can_exclude_successor(&self, context: &Context, last_counter: Option<Counter>) -> bool {
        let covers_holder = if self.rejoin.is_learner {
            let counters = self.rejoin.verified_counters.values();
            counters.filter(|counter| **counter <= last_counter).count() >= REPLICA_MAJORITY
        } else {
            self.rejoin.may_have_joined_successor
                && self.covers_quorum(context, |state| state.last_counter <= last_counter)
        };
        self.rejoin.is_marked() && covers_holder && !self.is_sealed(context)
    }

    fn get_log_state(&self, member: &Member) -> Option<&LogState> {
        self.rejoin.log_states.get(&member.node).filter(|state| state.incarnation == member.incarnation)
    }

    /// Returns whether the states that `covers_log` selects include that of a holder of each certified commit.
    ///
    /// Such a commit has three holders among the other five members. Three verified logs include one of them, and so do
    /// any four logs if only one more disk is old. Heads count without a certificate, which perhaps only a client has.
    fn covers_quorum(&self, context: &Context, covers_log: impl Fn(&LogState) -> bool + Copy) -> bool {
        let is_covered = self.filter_by_promises(context, covers_log);
        let find_covered_state =
            |member: &Member| self.get_log_state(member).filter(|state| is_covered(state));
        let mut states = Vec::from_iter(self.descriptor().replicas.iter().filter_map(find_covered_state));
        // A member that counts as silent names no writer either. Otherwise a liar could exclude two members.
        let writers = self.list_possible_writers(context, is_covered);
        if writers.is_empty() {
            // A lab's first term needs four replicas' promises, and at most one of these three has an old disk.
            return states.len() + 1 >= QUORUM_SIZE;
        }
        // Together they count as one member, which is verified only if each of them is.
        let writer_states: Option<Vec<_>> = writers.iter().map(find_covered_state).collect();
        states.extend(writer_states.into_iter().flatten().max_by_key(|state| state.is_unverified));
        states.len() >= QUORUM_SIZE
            || states.iter().filter(|state| !state.is_unverified).count() + 1 >= QUORUM_SIZE
    }
}

pub(super) fn get_metadata_key(id: &ShardId) -> Vec<u8> {
    [b"unverified/".as_slice(), &id.0].concat()
}

/// The entry exists while the stored promise may be later than the verification of the log.
pub(super) fn get_early_promise_key(id: &ShardId) -> Vec<u8> {
    [b"early-promise/".as_slice(), &id.0].concat()
}
