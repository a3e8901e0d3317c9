//! A candidate's campaign: check that a quorum is reachable and copy the index (quorum check), collect
//! promises, catch up to the highest promised head, and open the term.

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};
use rand::Rng;

use super::{
    LocalShard,
    ancestor_state::is_ancestor_head,
    election::{Election, list_named_writers, remove_contested_promises, select_term_number},
    forced_seal::{list_required_writers, must_repeat_forced_seal},
    placement::is_permanently_removed,
    resumption::{LogEntry, refuse_requests},
    term_opening::{cite_promises, count_required_promises, describe_adoption, permits_term_start},
    validation::REPLICA_MAJORITY,
};
use crate::{SECOND, context::Context, gossip::Gossip, message::ShardMessage};

/// A term start cites up to five promises, and must fit in one message.
const MAX_PROMISE_BYTES: usize = 256 << 10;
/// An older report does not show that its sender is still reachable. The quorum check repeats its probes.
const MAX_REPORT_AGE: u64 = 2 * SECOND;

impl LocalShard {
    pub fn handle_promise(&mut self, context: &mut Context, gossip: &mut Gossip, promise: Signed<Promise>) {
        let is_expected = self.role.as_candidate().is_some_and(|election| election.expects_promise(&promise))
            && (promise.shard, promise.candidate) == (self.shard.id, context.me)
            && borsh::object_length(&promise).is_ok_and(|length| length <= MAX_PROMISE_BYTES)
            && (promise.member.node.lab == self.descriptor().owner
                || self.descriptor().replicas.contains(&promise.member))
            && context.membership.is_known_node(&promise.member.node)
            && context.verifier.verify(&promise.member.node.key, &promise).is_ok();
        if !is_expected {
            return;
        }
        if let Some(head) = &promise.last_head {
            if head.counter.term >= promise.term
                || (Some(head) != self.shard.base()
                    && !is_ancestor_head(self.get_log(context), head)
                    && self.verify_head_signer(context, gossip, head).is_err())
            {
                return;
            }
            self.compare_head(context, gossip, head);
        }
        self.send_prepares(context, list_named_writers(&promise));
        if let Some(election) = self.role.as_candidate_mut() {
            election.add_promise(context.now, promise);
        }
        self.request_confirmations(context);
    }

    fn request_confirmations(&self, context: &mut Context) {
        let Some(election) = self.role.as_candidate() else { return };
        let Some(request_id) = election.get_confirmation_id() else { return };
        let adopted = self.get_last_counter(context);
        for promise in
            election.promises().values().filter(|promise| election.lacks_confirmation(promise, adopted))
        {
            self.send_message(context, promise.member.node, ShardMessage::RequestLogState(request_id));
        }
    }

    /// Returns the commit that opens this node's term once it has won, and makes it the writer.
    pub(super) fn advance_candidate(&mut self, context: &mut Context) -> Option<CommitBody> {
        if self.catch_up.is_fetching() && self.has_log_of_quorum(context) {
            self.cancel_fetch(context);
        }
        let election = self.role.as_candidate()?;
        if self.catch_up.is_fetching() || !self.has_usable_log(context) || self.is_recovering() {
            return None;
        }
        let Some(term) = election.term() else {
            self.finish_quorum_check(context, election.started_at());
            return None;
        };
        // The term was selected before the evidence or the request to resume arrived.
        if self.forks.is_stopped_term(self.get_log(context), &self.promise_state, term) {
            self.abandon_campaign(context);
            return None;
        }
        // The candidate's own promise shows that it is durable.
        election.promises().get(&context.me)?;
        if self.get_donors(context).awaits_latest_copy(election, self.resume_requests.find_forced().is_some())
            || self.get_witness_search(context, election).awaits_witnesses(context)
        {
            return None;
        }
        if self.discard_lost_commits(context) {
            self.role.as_candidate_mut()?.ignores_owner_heads = true;
            self.probe_members(context);
            return None;
        }
        let election = self.role.as_candidate()?;
        match self.select_resumed_head(context, election) {
            Ok(Some(entry)) if self.get_last_entry(context) != Some(entry) => {
                self.switch_branch(context, entry);
                return None;
            }
            Ok(_) => {}
            Err(refusal) => {
                refuse_requests(context, self.resume_requests.take_confirmed(), &refusal);
                return None;
            }
        }
        let body = self
            .build_term_start(context, election)
            .filter(|_| !election.ignores_owner_heads && !must_repeat_forced_seal(self.get_log(context)))
            .or_else(|| self.build_forced_seal(context, election));
        if body.is_some() {
            tracing::info!(shard = ?self.shard.id, term = term.number, "starting a term as the writer");
            context.counters.started_terms += 1;
            self.witnesses = self.get_witness_search(context, election).select_witnesses(context);
            self.start_writer(context, term);
        } else {
            self.fetch_promised_head(context, None);
        }
        body
    }

    /// Returns whether this candidate holds the last heads of four replicas. It then needs nothing from the fifth, which
    /// could otherwise delay the campaign once for each unsaved commit that it holds or claims.
    pub(super) fn has_log_of_quorum(&self, context: &Context) -> bool {
        let Some(election) = self.role.as_candidate().filter(|_| !self.resume_requests.is_resuming()) else {
            return false;
        };
        let find_last_head = |replica: &Member| match election.term() {
            Some(_) => election.promises().get(replica)?.last_head.as_ref(),
            None => self.reports.get_since(replica, election.started_at())?.last_head.as_ref(),
        };
        let heads = self.descriptor().replicas.iter().filter_map(find_last_head);
        self.has_base(context) && heads.filter(|head| self.has_head(context, head)).count() >= QUORUM_SIZE
    }

    pub(super) fn tick_candidate(&mut self, context: &mut Context) {
        let Some(election) = self.role.as_candidate_mut() else { return };
        let Some(silent) = election.poll_resend(context.now) else { return };
        let term = election.term();
        if !self.catch_up.is_fetching() && self.has_campaign_ended(context) {
            // The delay separates two candidates, and a running one would have reached a second member by now.
            if term.is_some_and(|term| {
                self.list_promised_terms().filter(|(_, promised)| *promised > term).count() == 1
            }) {
                return self.role.end_election();
            }
            return self.abandon_campaign(context);
        }
        self.send_prepares(context, silent);
        self.request_confirmations(context);
        if term.is_none() {
            self.probe_members(context);
        }
        self.send_prepares(context, list_required_writers(self.get_log(context)));
        self.probe_donors(context);
        if let Some(election) = self.role.as_candidate() {
            self.get_witness_search(context, election).request_witnesses(context);
        }
        self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
    }

    fn finish_quorum_check(&mut self, context: &mut Context, started_at: Timestamp) {
        let signer = self.get_quorum_head(context).map(|head| head.signer);
        if !self.can_expect_promises(context, started_at, signer) || self.awaits_index(context) {
            return;
        }
        if signer.is_some_and(|signer| self.awaits_last_writer(context, signer.node)) {
            return;
        }
        // A candidate with a hung disk would depose the writer and never get its own promise.
        if signer.is_some_and(|signer| context.peers.liveness.has_answered(&signer.node))
            && let Some(election) = self.role.as_candidate_mut()
            && election.awaits_sync(context.ledger.appended_position(), context.ledger.durable_position())
        {
            return;
        }
        if self.start_deferral(context) {
            return self.role.end_election();
        }
        self.claim_group(context);
        let number = select_term_number(
            self.list_promised_terms().map(|(_, term)| term.number).collect(),
            self.promise_state.term().number,
            self.may_have_lost_values(context),
            |number| {
                if self.resume_requests.may_end_fork() { self.forks.skip_forked_eras(number) } else { number }
            },
        );
        let nonce = if is_enforced(Rule::FreshTermNonce) { context.rng.random() } else { 0 };
        let term = Term { number, nonce };
        self.role.start_election(Election::start_for_term(context.now, term));
        self.handle_prepare(context, context.me, term);
        let nodes = self.list_peers(context).into_iter().chain(signer.map(|member| member.node)).collect();
        self.send_prepares(context, nodes);
    }

    /// Returns whether the reports since `started_at` show enough members that can promise. With fewer, a `Prepare` would
    /// stop the running writer and start no other.
    fn can_expect_promises(&self, context: &Context, started_at: Timestamp, signer: Option<Member>) -> bool {
        let min_time = started_at.max(context.now.saturating_sub(MAX_REPORT_AGE));
        let find_report = |member: &Member| self.reports.get_since(member, min_time);
        let can_promise =
            |replica: &Member| find_report(replica).is_some_and(|report| !report.is_catching_up);
        let remaining = Vec::from_iter(self.list_remaining_replicas(context));
        let is_exempt_from_promise = |signer: &Member| {
            *signer == context.me
                || is_permanently_removed(context, signer)
                || self.is_overdue_writer(context, signer)
        };
        remaining.iter().filter(|replica| can_promise(replica)).count()
            >= self.count_expected_promises(context)
            && (remaining.len() >= QUORUM_SIZE
                || signer
                    .is_none_or(|signer| is_exempt_from_promise(&signer) || find_report(&signer).is_some()))
    }

    /// Counts the replicas that must promise a term start, or else a forced seal.
    pub(super) fn count_expected_promises(&self, context: &Context) -> usize {
        count_required_promises(self.get_log(context)).min(self.list_remaining_replicas(context).count())
    }

    /// Returns whether a failed fetch has left this candidate without the index while the writer may still be serving.
    /// A `Prepare` would then stop all writes for the whole transfer.
    fn awaits_index(&mut self, context: &Context) -> bool {
        let reports = self.descriptor().replicas.iter().filter_map(|replica| self.reports.get(replica));
        let mut heads = Vec::from_iter(reports.filter_map(|report| Some(&report.certified.as_ref()?.head)));
        heads.sort_unstable_by_key(|head| head.counter);
        let Some(&&Signed { payload: Head { counter, signer, .. }, .. }) = heads.iter().nth_back(1) else {
            return false;
        };
        let (last_counter, may_have_lost_values) =
            (self.get_last_counter(context), self.may_have_lost_values(context));
        self.role.as_candidate_mut().is_some_and(|election| election.lacks_index(counter, last_counter))
            && (context.peers.liveness.has_answered(&signer.node) || self.lacks_index_space(context))
            && !self.resume_requests.is_resuming()
            && !may_have_lost_values
    }

    fn send_prepares(&mut self, context: &mut Context, mut nodes: Vec<NodeId>) {
        nodes.retain(|node| self.is_member_node(node) && context.membership.is_known_node(node));
        let Some(election) = self.role.as_candidate_mut() else { return };
        for node in nodes {
            if let Some(term) = election.poll_prepare(node) {
                let prepare = ShardMessage::Prepare { term, incarnation: context.me.incarnation };
                context.send_shard_message(node, self.shard.id, prepare);
            }
        }
    }

    /// Returns the promises whose heads are not above this node's last head, and that lack no confirmation.
    pub(super) fn list_covered_promises<'a>(
        &self,
        context: &Context,
        election: &'a Election,
    ) -> Vec<&'a Signed<Promise>> {
        let adopted = self.get_last_counter(context);
        // No saved head lies above the one that a resumption has selected.
        if matches!(self.select_resumed_head(context, election), Ok(Some(_))) {
            return election.promises().values().collect();
        }
        let is_covered = |promise: &&Signed<Promise>| {
            let counter = promise.last_head.as_ref().map(|head| head.counter);
            // Branches of a fork are not ordered; `select_resumed_head` selects among them.
            let is_forked = counter.is_some_and(|counter| {
                Some(counter.term) == adopted.map(|last| last.term)
                    && self.forks.find_fork(counter.term).is_some()
            });
            let is_ignored =
                election.ignores_owner_heads && promise.member.node.lab == self.descriptor().owner;
            counter <= adopted || is_forked || is_ignored || !is_enforced(Rule::AdoptHighestHead)
        };
        let promises = election.promises().values().filter(is_covered);
        promises.filter(|promise| !election.lacks_confirmation(promise, adopted)).collect()
    }

    pub(super) fn get_last_term(&self, context: &Context) -> Option<Term> {
        self.get_last_counter(context).map(|counter| counter.term)
    }

    fn build_term_start(&self, context: &Context, election: &Election) -> Option<CommitBody> {
        let is_replica =
            |promise: &&Signed<Promise>| self.descriptor().find_replica_index(&promise.member).is_some();
        let mut promises = self.list_covered_promises(context, election);
        let required_count = if is_enforced(Rule::FourPromises) { QUORUM_SIZE } else { REPLICA_MAJORITY };
        // Three remaining replicas can share only a liar with the holders of a saved write, but its writer holds it too.
        if promises.iter().copied().filter(is_replica).count() < required_count {
            remove_contested_promises(&mut promises, self.get_last_term(context), |_| false);
            let signer = self.get_state(context).last_head()?.signer;
            promises.iter().find(|promise| promise.member == signer || !is_enforced(Rule::OwnerPromise))?;
        }
        promises.retain(is_replica);
        let log = self.get_log(context);
        if !permits_term_start(log, &describe_adoption(log, &promises), false) {
            return None;
        }
        let (adopted, promises) = cite_promises(log, &promises);
        Some(CommitBody::TermStart(TermStart {
            adopted,
            promises,
            cited_evidence: self.find_stopping_fork(context).map(Evidence::compute_id).into_iter().collect(),
            follows_seal: self.is_sealed(context),
        }))
    }

    /// Makes `entry` the last one of the log, or starts to fetch its branch.
    fn switch_branch(&mut self, context: &mut Context, (sequence, hash): LogEntry) {
        if context.ledger.get_head_hash(&self.shard.id, sequence) == Some(hash) {
            self.truncate_tail(context, sequence + 1);
        } else {
            // An ancestor's state is settled without a certificate, so this index can be on another branch.
            if !self.has_base(context) && sequence < self.get_settled_length(context) {
                self.discard_copy(context);
            }
            self.fetch_promised_head(context, Some(hash));
        }
    }

    /// Fetches from a member whose promise reports a needed head, on a branch with `branch_hash` if that is given.
    fn fetch_promised_head(&mut self, context: &mut Context, branch_hash: Option<Hash>) {
        let last_counter = self.get_last_counter(context);
        let Some(election) =
            self.role.as_candidate().filter(|election| election.is_fetch_due(context.now, last_counter))
        else {
            return;
        };
        let is_resuming = self.resume_requests.is_resuming();
        let is_needed = |head: &Signed<Head>| {
            Some(head.counter) > last_counter || (is_resuming && !self.has_head(context, head))
        };
        let sources = election.promises().values().filter(|promise| {
            let is_ignored = election.ignores_owner_heads && promise.member.node.lab == context.me.node.lab;
            promise.member != context.me
                && !is_ignored
                && promise.last_head.as_ref().is_some_and(is_needed)
                && branch_hash.is_none_or(|hash| promise.branch.contains(&hash))
        });
        let sources: Vec<_> = sources.map(|promise| promise.member.node).collect();
        let Some(source) = self.select_source(context, &sources) else { return };
        if let Some(election) = self.role.as_candidate_mut() {
            election.record_fetch(context.now, last_counter);
        }
        if is_resuming {
            // This node may hold the branch that the replicas do not support.
            self.truncate_tail(context, self.get_settled_length(context));
        }
        self.send_fetch(context, source);
    }
}
