//! Fetches what the log lacks: a state transfer up to the source's settled head, then its tail.
//! Lagging replicas, learners, standbys and candidates all catch up in this way.

use std::sync::Arc;

use jesper_types::*;
use rand::Rng;

use super::{
    LocalShard,
    ancestor_state::{store_ancestor_state, verify_transfer_target},
    catch_up::{GAP_DELAY, GapSource},
    export::MAX_TAIL_REPLY_BYTES,
    resumption::LogEntry,
    term_opening::validate_term_opening,
    validation::Rejection,
};
use crate::{
    MILLISECOND,
    context::Context,
    gossip::Gossip,
    message::{FetchMode, FetchReply, FetchRequest, ShardMessage, TransferTarget},
    unlogged_heads::HeadSource,
    work_shares::{Account, WorkClass},
};

/// Replaces [`GAP_DELAY`] while the writer's large commits keep arriving. Other messages overtake those, and a fetch
/// would only send the same values to a node that is already behind (journal/storage.md).
const BULK_GAP_DELAY: u64 = 1500 * MILLISECOND;
const LARGE_COMMIT_BYTES: usize = 64 << 10;
const BULK_IDLE_TIMEOUT: u64 = 700 * MILLISECOND;

impl LocalShard {
    pub(super) fn note_gap(&mut self, context: &Context, counter: Counter) {
        if Some(counter) > self.get_last_counter(context) {
            self.catch_up.open_gap(context.now, counter);
        }
    }

    /// Postpones a fetch while large commits arrive. A gap's delay restarts if `commit` is the next one.
    pub(super) fn note_commit_arrival(&mut self, context: &mut Context, commit: &Commit) {
        if commit.count_bytes() <= LARGE_COMMIT_BYTES {
            return;
        }
        context.peers.large_commit_times.insert(commit.head.signer.node, context.now);
        if commit.head.counter.sequence == self.get_state(context).next_sequence() {
            self.catch_up.restart_gap_delay(context.now);
        }
    }

    /// Replays as many of the buffered commits as the owner's work share allows.
    pub(super) fn replay_buffered_commits(&mut self, context: &mut Context, gossip: &mut Gossip) {
        let account = Account { lab: self.descriptor().owner, class: WorkClass::Replication };
        while self.has_replayable_commit(context)
            && context.has_work_share(account)
            && let Some(commit) = self.catch_up.pop_commit()
        {
            let previous = context.switch_account(Some(account));
            self.compare_head(context, gossip, &commit.head);
            if !self.has_head(context, &commit.head)
                && self
                    .replay_commit(context, gossip, &commit, None, &[])
                    .is_err_and(|error| !error.is_unfinished())
            {
                context.counters.rejected_commits += 1;
            }
            context.switch_account(previous);
        }
    }

    pub(super) fn has_replayable_commit(&self, context: &Context) -> bool {
        let Some(counter) = self.catch_up.get_first_buffered_counter() else { return false };
        self.has_usable_log(context)
            && self
                .get_last_counter(context)
                .is_some_and(|last| counter <= Counter { sequence: last.sequence + 1, ..last })
    }

    /// Starts a fetch if a gap has lasted long enough.
    pub(super) fn start_fetch(&mut self, context: &mut Context) {
        let Some(counter) = self.catch_up.get_missing_counter() else { return };
        let last_counter = self.get_last_counter(context);
        let importer = self.describe_importer(context);
        if Some(counter) <= last_counter
            || self.role.is_writer()
            || self.disk_space.has_stopped_fetching(context, importer)
        {
            return self.catch_up.close_gap();
        }
        if self.disk_space.awaits_size_poll(context, importer) {
            return;
        }
        let is_urgent = self.is_owner(context) || self.is_recovering() || !self.has_base(context);
        let delay = if is_urgent { 0 } else { self.get_gap_delay(context) };
        match self.catch_up.poll_gap(context.now, delay) {
            None => return,
            Some(GapSource::NewWriter(source)) => return self.send_fetch(context, source),
            Some(GapSource::Any) => {}
        }
        let mut sources = self.reports.list_nodes_ahead_of(last_counter);
        // The owner's nodes hold values only in their tails.
        let has_values = |node: &NodeId| {
            node.lab != self.descriptor().owner
                || self.reports.get_entry(node).and_then(|(report, _)| report.get_certified_counter())
                    <= last_counter
        };
        sources.retain(|node| !context.is_down(node) && (self.is_owner(context) || has_values(node)));
        if self.role.as_candidate().is_some_and(|election| election.ignores_owner_heads) {
            sources.retain(|node| node.lab != context.me.node.lab);
        }
        if sources.is_empty() {
            sources = self.list_peers(context);
            sources.retain(|node| !context.is_down(node));
        }
        if self.needs_whole_copy(context) && !sources.is_empty() {
            sources.retain(|node| context.budgets.copy_window.can_start_copy(context.now, node));
            if sources.is_empty() {
                return self.catch_up.open_gap(context.now, counter);
            }
        }
        if let Some(source) = self.select_source(context, &sources) {
            self.send_fetch(context, source);
        }
    }

    fn needs_whole_copy(&self, context: &Context) -> bool {
        !self.is_owner(context) && !self.has_base(context)
    }

    /// Returns whether a transfer starts from an empty state. The copy stays until that transfer is complete.
    fn is_replacing_copy(&self, context: &Context) -> bool {
        self.catch_up.needs_replacement && !self.has_base(context)
    }

    fn record_request(&mut self, context: &mut Context, id: u64, source: NodeId, page_index: u64) {
        self.catch_up.record_request(context.now, id, source, page_index);
        if self.needs_whole_copy(context) {
            context.budgets.copy_window.record_request(context.now, self.shard.id, source);
        }
    }

    fn get_gap_delay(&self, context: &Context) -> u64 {
        let writer = self.get_state(context).last_head().map(|head| head.signer.node);
        let arrived_at = writer.and_then(|writer| context.peers.large_commit_times.get(&writer));
        let is_in_transit = arrived_at.is_some_and(|&time| !context.has_elapsed(time, BULK_IDLE_TIMEOUT));
        if is_in_transit { BULK_GAP_DELAY } else { GAP_DELAY }
    }

    pub(super) fn select_source(&self, context: &mut Context, sources: &[NodeId]) -> Option<NodeId> {
        let (now, own_lab) = (context.now, context.me.node.lab);
        self.catch_up.select_source(now, sources, own_lab, self.role.is_candidate(), &mut context.rng)
    }

    pub(super) fn get_last_entry(&self, context: &Context) -> Option<LogEntry> {
        self.get_state(context).last_head().map(|head| (head.counter.sequence, head.compute_hash()))
    }

    pub(super) fn send_fetch(&mut self, context: &mut Context, source: NodeId) {
        self.catch_up.start_turn(context.now, source, &context.budgets.import_credit, self.is_owner(context));
        self.continue_fetch(context, source);
    }

    /// Sends a further request within the source's turn.
    fn continue_fetch(&mut self, context: &mut Context, source: NodeId) {
        self.suspend_fetch(context);
        self.settle_tail(context);
        let last_counter = self.get_last_counter(context);
        let (id, mode) = self.catch_up.open_requests.open_request(source, context.rng.random(), last_counter);
        let request = FetchRequest {
            id,
            mode,
            settled_length: if self.is_replacing_copy(context) {
                0
            } else {
                self.get_settled_length(context)
            },
            last_entry: self.get_last_entry(context),
            with_values: !self.is_owner(context),
            resume_point: context.ledger.get_resume_point(&self.shard.id).cloned(),
            byte_count_limit: self.disk_space.start_size_poll(
                context,
                self.describe_importer(context),
                &self.reports,
            ),
        };
        self.record_request(context, request.id, source, 0);
        context.probe_node(source);
        self.send_message(context, source, ShardMessage::Fetch(request));
    }

    pub(super) fn handle_fetched(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        id: u64,
        reply: FetchReply,
    ) {
        let answered_mode = self.catch_up.open_requests.record_reply(from, id, &reply);
        if answered_mode.is_some()
            && self.catch_up.find_requested_page(id, from).is_none()
            && self.catch_up.accepts_late_reply(&reply, self.get_last_counter(context))
        {
            self.catch_up.start_turn(
                context.now,
                from,
                &context.budgets.import_credit,
                self.is_owner(context),
            );
            self.record_request(context, id, from, 0);
        }
        let Some(requested_index) = self.catch_up.find_requested_page(id, from) else { return };
        let progress = (self.get_last_counter(context), self.get_settled_length(context));
        let was_transfer = matches!(reply, FetchReply::Page { .. });
        let has_outdated_target =
            find_offered_counter(&reply).is_some_and(|counter| Some(counter) <= progress.0);
        let was_refused = matches!(reply, FetchReply::Refused | FetchReply::Barrier);
        let result = match reply {
            FetchReply::Refused => Err("the source refused the fetch".to_owned()),
            FetchReply::Barrier => match answered_mode {
                None => return,
                Some(FetchMode::AfterBarrier) => Err("the source sent only another barrier".to_owned()),
                Some(_) => return self.continue_fetch(context, from),
            },
            FetchReply::Page { index, .. } if index != requested_index => return,
            // Such a node keeps no settled values. It could serve only an ancestor's state that no replica has replayed.
            FetchReply::Page { .. }
                if from.lab == self.descriptor().owner
                    && !self.is_owner(context)
                    && fault_injection::is_enforced(fault_injection::Rule::ValidateTransfer) =>
            {
                Err("a node of the owner sent a state transfer with values".to_owned())
            }
            FetchReply::Page { index, target, page } => {
                match self.import_page(context, gossip, from, index, target, *page) {
                    Ok(false) => {
                        self.record_request(context, id, from, index + 1);
                        return self.send_message(
                            context,
                            from,
                            ShardMessage::FetchMore { id, page_index: index + 1 },
                        );
                    }
                    result => result.map(drop),
                }
            }
            FetchReply::Tail { commits, omitted, anchor, certified } => {
                // A replica gives up its copy only for one that another replica holds, in a term that it can receipt.
                let can_switch = self.is_owner(context)
                    || self.descriptor().has_replica_node(&from)
                        && anchor
                            .as_ref()
                            .is_some_and(|anchor| anchor.head.counter.term >= self.promise_state.term());
                if can_switch
                    && let Some((seal, _)) =
                        commits.iter().find(|(commit, _)| self.is_abandoned_by(context, gossip, commit))
                {
                    self.quarantine_replaced_records(context, [&**seal], 0);
                    self.discard_copy(context);
                    return self.send_fetch(context, from);
                }
                // Other replicas with space would have certified a commit that this log lacks.
                self.disk_space.may_use_reserve =
                    certified.as_ref().is_some_and(|certified| self.has_head(context, &certified.head));
                self.catch_up.is_replaying_replica_tail = self.descriptor().has_replica_node(&from);
                let result = self.replay_tail(context, gossip, &commits, &omitted, anchor.as_deref());
                (self.disk_space.may_use_reserve, self.catch_up.is_replaying_replica_tail) = (false, false);
                certified.inspect(|certified| self.accept_certificate(context, certified));
                result.map_err(|error| error.to_string())
            }
        };
        self.replay_buffered_commits(context, gossip);
        self.suspend_fetch(context);
        if progress == (self.get_last_counter(context), self.get_settled_length(context)) {
            tracing::debug!(shard = ?self.shard.id, source = ?from, ?result, "a fetch made no progress");
            // An ancestor's head that the base does not extend is one side of a fork.
            if was_transfer
                && let Some(head) =
                    self.get_state(context).last_head().filter(|_| !self.has_base(context)).cloned()
            {
                self.forward_head(context, head);
            }
            let reported = self.reports.get_entry(&from).and_then(|(report, _)| report.get_last_counter());
            self.catch_up.needs_replacement |= !was_refused
                && context.ledger.get_resume_point(&self.shard.id).is_none()
                && reported.is_some_and(|counter| self.may_hold_abandoned_ancestor(context, counter.term));
            // Only a forced seal in that source's tail can replace this copy, and a request for everything gets no tail.
            self.catch_up.needs_replacement &=
                !(has_outdated_target && self.get_log(context).are_base_holders_removed());
            self.catch_up.record_failure(context.now, from);
        } else if was_transfer && (!self.is_owner(context) || self.is_following(context)) {
            // Any other node of the owner omits the tail, whose values would need a further fetch to settle.
            return self.continue_fetch(context, from);
        }
        self.catch_up.finish_turn(self.get_last_counter(context));
    }

    pub(super) fn tick_catch_up(&mut self, context: &mut Context) {
        let (is_index, is_down) = (self.is_owner(context), |node: &NodeId| context.is_down(node));
        if self.catch_up.poll_timeout(context.now, &context.budgets.import_credit, is_index, is_down) {
            self.suspend_fetch(context);
        }
        if self.catch_up.poll_suspension_timeout(context.now) {
            self.cancel_fetch(context);
        }
    }

    pub(super) fn cancel_fetch(&mut self, context: &mut Context) {
        self.catch_up.cancel_fetch();
        context.budgets.copy_window.end_copy(&self.shard.id);
        context.ledger.abort_import(&self.shard.id);
    }

    /// Ends the fetch, and keeps what it has imported for the next one.
    fn suspend_fetch(&mut self, context: &mut Context) {
        context.budgets.copy_window.end_copy(&self.shard.id);
        context.ledger.suspend_import(&self.shard.id);
        self.catch_up.suspend_fetch(context.now, context.ledger.get_resume_point(&self.shard.id).is_some());
    }

    /// An import starts from the settled state, so it must end before the log changes.
    pub(super) fn cancel_import(&mut self, context: &mut Context) {
        if self.catch_up.is_importing() {
            self.cancel_fetch(context);
        }
    }

    /// Returns whether the transfer is complete.
    fn import_page(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        source: NodeId,
        index: u64,
        target: TransferTarget,
        page: jesper_store::TransferPage,
    ) -> Result<bool, String> {
        let tree_root = (index == 0).then(|| verify_transfer_target(self.get_log(context), &target));
        let tree_root = tree_root.transpose().map_err(|error| error.to_string())?;
        if !self.disk_space.admit_page(
            context,
            self.describe_importer(context),
            &self.reports,
            &page,
            tree_root.as_ref().map(|root| (root, target.certified.head.counter)),
        ) {
            self.cancel_fetch(context);
            return Err(Rejection::DiskFull.to_string());
        }
        // Each page restarts the timeout, so empty ones would keep the fetch, and with it a failover, open forever.
        if context.ledger.is_short_page(&page) {
            return Err(format!("page {index} is neither full nor the last one"));
        }
        if let Some(tree_root) = tree_root {
            let (head, counter) = (&target.certified.head, target.certified.head.counter);
            if self.has_head(context, head) {
                self.accept_certificate(context, &target.certified);
                return Ok(true);
            }
            self.compare_head(context, gossip, head);
            // Within one term, a certified head replaces even a longer tail: that tail is a branch of a fork.
            let (last_counter, is_replacing) =
                (self.get_last_counter(context), self.is_replacing_copy(context));
            if last_counter.is_some_and(|last| last.term > counter.term)
                || counter.sequence < self.get_settled_length(context)
                    && !(is_replacing && last_counter < Some(counter))
            {
                return Err(Rejection::Conflict.to_string());
            }
            if self.get_log(context).is_below_base(Some(counter)) {
                store_ancestor_state(context, &self.shard.id, &target);
            }
            self.catch_up.record_transfer(counter);
            if is_replacing {
                // The replaced head may be one side of a fork.
                if let Some(last) = self.get_state(context).last_head().cloned() {
                    context.keep_head(&last, HeadSource::Log);
                }
                context.ledger.begin_replacing_import(&self.shard.id, target.certified, tree_root);
            } else {
                context.ledger.begin_import(&self.shard.id, target.certified, tree_root);
            }
        }
        self.confirm_lost_values(context, source, &page)?;
        context.budgets.import_credit.add_page(&page, self.is_owner(context), context.membership.limits());
        context.counters.transferred_bytes += page.byte_count() as u64;
        if page.is_last {
            self.keep_tail_heads(context, 0);
        }
        let had_base = self.has_base(context);
        let is_complete =
            context.ledger.import_page(&self.shard.id, page).map_err(|error| error.to_string())?;
        if !had_base {
            self.base_position = context.ledger.appended_position();
        }
        if is_complete {
            self.disk_space.import.failed_import = None;
            self.catch_up.needs_replacement = false;
            self.tail = Default::default();
            self.receipt_last_head(context);
        }
        Ok(is_complete)
    }

    fn replay_tail(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        commits: &[(Arc<Commit>, Vec<Hash>)],
        omitted: &[Commit],
        anchor: Option<&Commit>,
    ) -> Result<(), Rejection> {
        if !self.has_usable_log(context) {
            return Err(Rejection::Conflict);
        }
        if let Some(anchor) = anchor {
            self.verify_head_signer(context, gossip, &anchor.head)?;
            validate_term_opening(self.get_log(context), anchor)?;
        }
        let branch = Vec::from_iter(commits.iter().map(|(commit, _)| &**commit).chain(omitted).chain(anchor));
        let mut byte_count = 0;
        for (index, (commit, path)) in commits.iter().enumerate() {
            if byte_count > MAX_TAIL_REPLY_BYTES {
                break;
            }
            byte_count += commit.count_bytes();
            if self.has_head(context, &commit.head) {
                continue;
            }
            self.verify_head_signer(context, gossip, &commit.head)?;
            self.compare_head(context, gossip, &commit.head);
            let anchor = anchor.filter(|anchor| anchor.head.counter.sequence > commit.head.counter.sequence);
            if let Some(anchor) = anchor {
                anchor.head.verify_ancestor(&commit.head, path)?;
            }
            self.replay_commit(
                context,
                gossip,
                commit,
                anchor.map(|anchor| anchor.head.counter.term),
                &branch[index + 1..],
            )?;
        }
        Ok(())
    }
}

/// Returns the counter of the state that `reply` transfers, or that a forced seal at the start of its tail adopts.
fn find_offered_counter(reply: &FetchReply) -> Option<Counter> {
    match reply {
        FetchReply::Page { target, .. } => Some(target.certified.head.counter),
        FetchReply::Tail { commits, .. } => commits.first()?.0.body.get_forced_start()?.get_adopted_counter(),
        FetchReply::Refused | FetchReply::Barrier => None,
    }
}
