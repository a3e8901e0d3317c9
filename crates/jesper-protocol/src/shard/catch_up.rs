//! Fetches what the log lacks: a state transfer up to the source's settled head, then its tail.
//! Lagging replicas, learners, standbys and candidates all catch up in this way.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::*;
use rand::Rng;

use super::{
    LocalShard,
    ancestor_state::store_ancestor_state,
    export::MAX_TAIL_REPLY_BYTES,
    resumption::LogEntry,
    sources::Sources,
    unfinished_replays::UnfinishedReplays,
    validation::{Rejection, opens_term},
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    gossip::Gossip,
    message::{FetchReply, FetchRequest, ShardMessage, TransferTarget},
    work_shares::{Account, WorkClass},
};

/// A gap is usually a commit that is still in transit.
const GAP_DELAY: u64 = 150 * MILLISECOND;
/// The same while the writer's large commits keep arriving. Other messages overtake those, and a fetch
/// would only send the same values to a node that is already behind (journal/storage.md).
const BULK_GAP_DELAY: u64 = 1500 * MILLISECOND;
const LARGE_COMMIT_BYTES: usize = 64 << 10;
const BULK_IDLE_TIMEOUT: u64 = 700 * MILLISECOND;
const FETCH_TIMEOUT: u64 = 2 * SECOND;
/// A fetch delays a campaign. After one has failed, a candidate waits this long for another source.
const FAILED_SOURCE_DELAY: u64 = 2 * SECOND;
const PAGE_TIMEOUT: u64 = 10 * SECOND;
/// An interrupted transfer's pages are freed after this time, because no purge reaches them.
const SUSPENSION_TIMEOUT: u64 = 600 * SECOND;
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const MAX_BUFFERED_COMMITS: usize = 1024;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Commits with verified signatures that do not yet continue the log.
    buffer: BTreeMap<Counter, Arc<Commit>>,
    pub buffered_bytes: usize,
    /// A counter that a peer holds and this log lacks, with the time at which that was noticed.
    gap: Option<(Counter, Timestamp)>,
    fetch: Option<Fetch>,
    sources: Sources,
    failed_source: Option<NodeId>,
    failed_at: Timestamp,
    suspended_at: Option<Timestamp>,
    /// True during the replay of commits that another replica has accepted.
    pub is_replaying_replica_tail: bool,
    pub unfinished_replays: UnfinishedReplays,
}

struct Fetch {
    id: u64,
    source: NodeId,
    sent_at: Timestamp,
    next_page_index: u64,
}

impl CatchUp {
    pub fn is_fetching(&self) -> bool {
        self.fetch.is_some()
    }

    pub fn is_importing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.next_page_index > 0)
    }

    pub fn clear_buffer(&mut self) {
        while self.pop_commit().is_some() {}
    }

    fn pop_commit(&mut self) -> Option<Arc<Commit>> {
        let (_, commit) = self.buffer.pop_first()?;
        self.buffered_bytes -= commit.count_bytes();
        Some(commit)
    }
}

impl LocalShard {
    pub(super) fn note_gap(&mut self, context: &Context, counter: Counter) {
        if Some(counter) > self.get_last_counter(context) {
            self.catch_up.gap.get_or_insert((counter, context.now));
        }
    }

    /// Postpones a fetch while large commits arrive. A gap's delay restarts if `commit` is the next one.
    pub(super) fn note_commit_arrival(&mut self, context: &mut Context, commit: &Commit) {
        if commit.count_bytes() <= LARGE_COMMIT_BYTES {
            return;
        }
        context.large_commit_times.insert(commit.head.signer.node, context.now);
        if commit.head.counter.sequence == self.get_state(context).next_sequence()
            && let Some((_, noticed_at)) = &mut self.catch_up.gap
        {
            *noticed_at = context.now;
        }
    }

    pub(super) fn buffer_commit(&mut self, commit: Arc<Commit>) {
        if self.catch_up.buffer.contains_key(&commit.head.counter) {
            return;
        }
        let catch_up = &mut self.catch_up;
        catch_up.buffered_bytes += commit.count_bytes();
        catch_up.buffer.insert(commit.head.counter, commit);
        while catch_up.buffered_bytes > MAX_BUFFERED_BYTES || catch_up.buffer.len() > MAX_BUFFERED_COMMITS {
            catch_up.pop_commit();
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
        let Some((counter, _)) = self.catch_up.buffer.first_key_value() else { return false };
        self.has_usable_log(context)
            && self
                .get_last_counter(context)
                .is_some_and(|last| *counter <= Counter { sequence: last.sequence + 1, ..last })
    }

    /// Starts a fetch if a gap has lasted long enough.
    pub(super) fn start_fetch(&mut self, context: &mut Context) {
        let Some((counter, noticed_at)) = self.catch_up.gap else { return };
        let last_counter = self.get_last_counter(context);
        if Some(counter) <= last_counter || self.role.is_writer() || self.lacks_import_space(context) {
            self.catch_up.gap = None;
            return;
        }
        // A replica rejects the previous term's commits once it has promised, so they are not in transit.
        let opening = self.catch_up.buffer.get(&counter).filter(|commit| opens_term(commit));
        let new_writer = opening
            .map(|commit| commit.head.signer.node)
            .filter(|_| context.has_elapsed(self.catch_up.failed_at, FETCH_TIMEOUT));
        let is_urgent =
            new_writer.is_some() || self.is_owner(context) || self.is_recovering() || !self.has_base(context);
        let is_due = (is_urgent || context.has_elapsed(noticed_at, self.get_gap_delay(context)))
            && context.has_elapsed(self.catch_up.failed_at, GAP_DELAY);
        if !is_due || self.catch_up.is_fetching() {
            return;
        }
        if let Some(source) = new_writer {
            return self.send_fetch(context, source);
        }
        self.catch_up.gap = None;
        let mut sources = self.list_nodes_ahead_of(last_counter);
        // The owner's nodes hold values only in their tails.
        let has_values = |node: &NodeId| {
            node.lab != self.descriptor().owner
                || self.comparison.reports[node].0.get_certified_counter() <= last_counter
        };
        sources.retain(|node| !context.is_down(node) && (self.is_owner(context) || has_values(node)));
        if self.role.as_candidate().is_some_and(|election| election.ignores_owner_heads) {
            sources.retain(|node| node.lab != context.me.node.lab);
        }
        if sources.is_empty() {
            sources = self.list_peers(context);
            sources.retain(|node| !context.is_down(node));
        }
        if let Some(source) = self.select_source(context, &sources) {
            self.send_fetch(context, source);
        }
    }

    fn get_gap_delay(&self, context: &Context) -> u64 {
        let writer = self.get_state(context).last_head().map(|head| head.signer.node);
        let arrived_at = writer.and_then(|writer| context.large_commit_times.get(&writer));
        let is_in_transit = arrived_at.is_some_and(|&time| !context.has_elapsed(time, BULK_IDLE_TIMEOUT));
        if is_in_transit { BULK_GAP_DELAY } else { GAP_DELAY }
    }

    /// Prefers a node of this lab, which saves wide-area round trips, unless a fetch has just failed.
    pub(super) fn select_source(&self, context: &mut Context, sources: &[NodeId]) -> Option<NodeId> {
        if self.role.is_candidate()
            && self.catch_up.failed_source.is_some_and(|node| sources == [node])
            && !context.has_elapsed(self.catch_up.failed_at, FAILED_SOURCE_DELAY)
        {
            return None;
        }
        let local = sources.iter().find(|node| node.lab == context.me.node.lab);
        local
            .filter(|_| context.has_elapsed(self.catch_up.failed_at, FETCH_TIMEOUT))
            .copied()
            .or_else(|| self.catch_up.sources.select_next(context, sources))
    }

    pub(super) fn get_last_entry(&self, context: &Context) -> Option<LogEntry> {
        self.get_state(context).last_head().map(|head| (head.counter.sequence, head.compute_hash()))
    }

    pub(super) fn send_fetch(&mut self, context: &mut Context, source: NodeId) {
        self.catch_up.sources.start_turn(context, source, self.is_owner(context));
        self.continue_fetch(context, source);
    }

    /// Sends a further request within the source's turn.
    fn continue_fetch(&mut self, context: &mut Context, source: NodeId) {
        self.suspend_fetch(context);
        self.settle_tail(context);
        let request = FetchRequest {
            id: context.rng.random(),
            settled_length: self.get_settled_length(context),
            last_entry: self.get_last_entry(context),
            with_values: !self.is_owner(context),
            resume_point: context.ledger.get_resume_point(&self.shard.id).cloned(),
        };
        self.catch_up.fetch =
            Some(Fetch { id: request.id, source, sent_at: context.now, next_page_index: 0 });
        context.probe(source);
        self.send(context, source, ShardMessage::Fetch(request));
    }

    pub(super) fn handle_fetched(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        from: NodeId,
        id: u64,
        reply: FetchReply,
    ) {
        let Some(fetch) = self.catch_up.fetch.as_ref().filter(|fetch| (fetch.id, fetch.source) == (id, from))
        else {
            return;
        };
        let progress = (self.get_last_counter(context), self.get_settled_length(context));
        let was_transfer = matches!(reply, FetchReply::Page { .. });
        let result = match reply {
            FetchReply::Refused => Err("the source refused".to_owned()),
            FetchReply::Page { index, .. } if index != fetch.next_page_index => return,
            // Such a node keeps no settled values. It could serve only an ancestor's state that no replica has replayed.
            FetchReply::Page { .. }
                if from.lab == self.descriptor().owner
                    && !self.is_owner(context)
                    && sabotage::is_enforced(sabotage::Rule::ValidateTransfer) =>
            {
                Err("a node of the owner sent a state transfer with values".to_owned())
            }
            FetchReply::Page { index, target, page } => match self
                .import_page(context, gossip, index, target, *page)
            {
                Ok(false) => {
                    self.catch_up.fetch =
                        Some(Fetch { id, source: from, sent_at: context.now, next_page_index: index + 1 });
                    return self.send(context, from, ShardMessage::FetchMore { id, page_index: index + 1 });
                }
                result => result.map(drop),
            },
            FetchReply::Tail { commits, omitted, anchor, certified } => {
                // A replica gives up its copy only for one that another replica holds, in a term that it can receipt.
                let can_switch = self.is_owner(context)
                    || self.descriptor().has_replica_node(&from)
                        && anchor.as_ref().is_some_and(|anchor| anchor.head.counter.term >= self.vote.term());
                if can_switch
                    && let Some((seal, _)) =
                        commits.iter().find(|(commit, _)| self.is_abandoned_by(context, gossip, commit))
                {
                    self.quarantine_replaced_records(context, [&**seal]);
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
            (self.catch_up.failed_source, self.catch_up.failed_at) = (Some(from), context.now);
        } else if was_transfer {
            return self.continue_fetch(context, from);
        }
        self.catch_up.sources.finish_turn(self.get_last_counter(context));
    }

    pub(super) fn tick_catch_up(&mut self, context: &mut Context) {
        let timeout = if self.catch_up.is_importing() { PAGE_TIMEOUT } else { FETCH_TIMEOUT };
        if let Some(Fetch { source, sent_at, .. }) = self.catch_up.fetch
            && (context.has_elapsed(sent_at, timeout)
                || context.is_down(&source)
                || self.catch_up.sources.poll_timeout(context, self.is_owner(context)))
        {
            (self.catch_up.failed_source, self.catch_up.failed_at) = (Some(source), context.now);
            self.suspend_fetch(context);
        }
        if self.catch_up.suspended_at.take_if(|time| context.has_elapsed(*time, SUSPENSION_TIMEOUT)).is_some()
            && !self.catch_up.is_importing()
        {
            self.cancel_fetch(context);
        }
    }

    pub(super) fn cancel_fetch(&mut self, context: &mut Context) {
        (self.catch_up.fetch, self.catch_up.suspended_at) = (None, None);
        context.ledger.abort_import(&self.shard.id);
    }

    /// Ends the fetch, and keeps what it has imported for the next one.
    fn suspend_fetch(&mut self, context: &mut Context) {
        context.ledger.suspend_import(&self.shard.id);
        let suspended_at = self.catch_up.is_importing().then_some(context.now).or(self.catch_up.suspended_at);
        self.catch_up.suspended_at = context.ledger.get_resume_point(&self.shard.id).and(suspended_at);
        self.catch_up.fetch = None;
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
        index: u64,
        target: TransferTarget,
        page: jesper_store::TransferPage,
    ) -> Result<bool, String> {
        if !self.admit_page(context, index, page.byte_count() as u64) {
            self.cancel_fetch(context);
            return Err(Rejection::DiskFull.to_string());
        }
        // Each page restarts the timeout, so empty ones would keep the fetch, and with it a failover, open forever.
        if context.ledger.is_short_page(&page) {
            return Err(format!("page {index} is neither full nor the last one"));
        }
        if index == 0 {
            let tree_root =
                self.verify_transfer_target(context, &target).map_err(|error| error.to_string())?;
            let (head, counter) = (&target.certified.head, target.certified.head.counter);
            if self.has_head(context, head) {
                self.accept_certificate(context, &target.certified);
                return Ok(true);
            }
            self.compare_head(context, gossip, head);
            // Within one term, a certified head replaces even a longer tail: that tail is a branch of a fork.
            if self.get_last_counter(context).is_some_and(|last| last.term > counter.term)
                || counter.sequence < self.get_settled_length(context)
            {
                return Err(Rejection::Conflict.to_string());
            }
            if self.is_below_base(Some(counter)) {
                store_ancestor_state(context, &self.shard.id, &target);
            }
            self.catch_up.sources.target = self.catch_up.sources.target.max(Some(counter));
            context.ledger.begin_import(&self.shard.id, target.certified, tree_root);
        }
        context.import_credit.add_page(&page, self.is_owner(context), context.membership.limits());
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
            self.disk_space.failed_import = None;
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
            self.validate_term_opening(context, anchor)?;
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
