//! Decides when a copy fetches what its log lacks, from which node, and when that node has failed. It also buffers
//! the commits that arrive early. The state lives in memory only; `fetch` sends the requests and applies the replies.

mod open_requests;
mod sources;
#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::*;
use rand::Rng;

use self::{open_requests::OpenRequests, sources::Sources};
use super::lost_values::LostValueReports;
use super::validation::opens_term;
use crate::{
    MILLISECOND, SECOND, copy_window::PAGE_TIMEOUT, import_credit::ImportCredit, message::FetchReply,
    timer::has_elapsed,
};

/// A gap is usually a commit that is still in transit.
pub(super) const GAP_DELAY: u64 = 150 * MILLISECOND;
const FETCH_TIMEOUT: u64 = 2 * SECOND;
/// A fetch delays a campaign. After one has failed, a candidate waits this long for another source.
const FAILED_SOURCE_DELAY: u64 = 2 * SECOND;
/// An interrupted transfer's pages are freed after this time, because no purge reaches them.
const SUSPENSION_TIMEOUT: u64 = 600 * SECOND;
/// One timeout may be a liar's, whose late page must not end the next source's turn.
const MIN_TIMEOUTS_FOR_LATE_PAGE: u32 = 2;
const MAX_BUFFERED_BYTES: usize = 32 << 20;
const MAX_BUFFERED_COMMITS: usize = 1024;

#[derive(Default)]
pub(super) struct CatchUp {
    /// Commits with verified signatures that do not yet continue the log.
    buffer: BTreeMap<Counter, Arc<Commit>>,
    buffered_bytes: usize,
    /// A counter that a peer holds and this log lacks, with the time at which that was noticed.
    gap: Option<(Counter, Timestamp)>,
    fetch: Option<Fetch>,
    pub open_requests: OpenRequests,
    /// The fetches that have timed out since a turn last finished.
    timeout_count: u32,
    sources: Sources,
    failed_source: Option<NodeId>,
    failed_at: Timestamp,
    /// Doubles the timeout of each repeated fetch of values, because the late replies are still in the sources' queues.
    timeout_extension: u64,
    suspended_at: Option<Timestamp>,
    /// True during the replay of commits that another replica has accepted.
    pub is_replaying_replica_tail: bool,
    /// A later term's log did not extend the ancestor's state that this copy holds.
    pub needs_replacement: bool,
    pub lost_value_reports: LostValueReports,
}

/// The node from which to fetch a gap.
#[derive(Debug, PartialEq)]
pub(super) enum GapSource {
    /// The signer of the buffered commit that opens a term.
    NewWriter(NodeId),
    Any,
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

    /// Returns whether no commit is known to be missing or is buffered.
    pub fn is_idle(&self) -> bool {
        self.gap.is_none() && self.fetch.is_none() && self.buffer.is_empty()
    }

    pub fn is_importing(&self) -> bool {
        self.fetch.as_ref().is_some_and(|fetch| fetch.next_page_index > 0)
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Adds `commit`, and evicts the lowest counters while the buffer exceeds its limits.
    pub fn buffer_commit(&mut self, commit: Arc<Commit>) {
        if self.buffer.contains_key(&commit.head.counter) {
            return;
        }
        self.buffered_bytes += commit.count_bytes();
        self.buffer.insert(commit.head.counter, commit);
        while self.buffered_bytes > MAX_BUFFERED_BYTES || self.buffer.len() > MAX_BUFFERED_COMMITS {
            self.pop_commit();
        }
    }

    pub fn get_first_buffered_counter(&self) -> Option<Counter> {
        self.buffer.keys().next().copied()
    }

    pub fn pop_commit(&mut self) -> Option<Arc<Commit>> {
        let (_, commit) = self.buffer.pop_first()?;
        self.buffered_bytes -= commit.count_bytes();
        Some(commit)
    }

    pub fn clear_buffer(&mut self) {
        while self.pop_commit().is_some() {}
    }

    pub fn get_missing_counter(&self) -> Option<Counter> {
        self.gap.map(|(counter, _)| counter)
    }

    /// Records that the log lacks `counter`, unless an earlier gap is still open.
    pub fn open_gap(&mut self, now: Timestamp, counter: Counter) {
        self.gap.get_or_insert((counter, now));
    }

    pub fn restart_gap_delay(&mut self, now: Timestamp) {
        if let Some((_, noticed_at)) = &mut self.gap {
            *noticed_at = now;
        }
    }

    pub fn close_gap(&mut self) {
        self.gap = None;
    }

    /// Returns where to fetch, if the gap has lasted for `delay` and no fetch is running.
    pub fn poll_gap(&mut self, now: Timestamp, delay: u64) -> Option<GapSource> {
        let (counter, noticed_at) = self.gap?;
        if self.is_fetching() || !has_elapsed(now, self.failed_at, GAP_DELAY) {
            return None;
        }
        // A replica rejects the previous term's commits once it has promised, so they are not in transit.
        if let Some(opening) = self.buffer.get(&counter).filter(|commit| opens_term(commit))
            && has_elapsed(now, self.failed_at, FETCH_TIMEOUT)
        {
            return Some(GapSource::NewWriter(opening.head.signer.node));
        }
        self.gap.take_if(|_| has_elapsed(now, noticed_at, delay)).map(|_| GapSource::Any)
    }

    /// Prefers a node of `own_lab`, which saves wide-area round trips, unless a fetch has just failed.
    pub fn select_source(
        &self,
        now: Timestamp,
        sources: &[NodeId],
        own_lab: LabId,
        is_candidate: bool,
        rng: &mut impl Rng,
    ) -> Option<NodeId> {
        if is_candidate
            && self.failed_source.is_some_and(|node| sources == [node])
            && !has_elapsed(now, self.failed_at, FAILED_SOURCE_DELAY)
        {
            return None;
        }
        let local = sources.iter().copied().find(|node| node.lab == own_lab);
        local
            .filter(|_| has_elapsed(now, self.failed_at, FETCH_TIMEOUT))
            .or_else(|| self.sources.select_next(sources, rng))
    }

    /// Starts the turn of `source`, which can consist of several fetches.
    pub fn start_turn(&mut self, now: Timestamp, source: NodeId, credit: &ImportCredit, is_index: bool) {
        self.sources.start_turn(now, source, credit, is_index);
    }

    /// Records that a state transfer up to `target` has started.
    pub fn record_transfer(&mut self, target: Counter) {
        self.open_requests.invalidate_replies();
        self.sources.target = self.sources.target.max(Some(target));
    }

    pub fn finish_turn(&mut self, last_counter: Option<Counter>) {
        self.timeout_extension /= 2;
        self.timeout_count = 0;
        self.sources.finish_turn(last_counter);
    }

    /// Records the request for page `page_index` of fetch `id`. Page 0 may be answered by a tail instead.
    pub fn record_request(&mut self, now: Timestamp, id: u64, source: NodeId, page_index: u64) {
        self.fetch = Some(Fetch { id, source, sent_at: now, next_page_index: page_index });
    }

    /// Returns the index of the requested page, if `id` and `source` are those of the running fetch.
    pub fn find_requested_page(&self, id: u64, source: NodeId) -> Option<u64> {
        let fetch = self.fetch.as_ref().filter(|fetch| (fetch.id, fetch.source) == (id, source))?;
        Some(fetch.next_page_index)
    }

    /// Returns whether the first `reply` of a fetch that has timed out replaces the running fetch.
    pub fn accepts_late_reply(&self, reply: &FetchReply, last_counter: Option<Counter>) -> bool {
        match reply {
            _ if self.is_importing() => false,
            FetchReply::Page { index: 0, .. } => self.timeout_count >= MIN_TIMEOUTS_FOR_LATE_PAGE,
            FetchReply::Tail { commits, .. } => {
                commits.last().map(|(commit, _)| commit.head.counter) > last_counter
            }
            _ => false,
        }
    }

    pub fn record_failure(&mut self, now: Timestamp, source: NodeId) {
        (self.failed_source, self.failed_at) = (Some(source), now);
    }

    /// Returns whether the running fetch must end, and if so records its source's failure.
    pub fn poll_timeout(
        &mut self,
        now: Timestamp,
        credit: &ImportCredit,
        is_index: bool,
        is_down: impl FnOnce(&NodeId) -> bool,
    ) -> bool {
        let Some(Fetch { source, sent_at, .. }) = self.fetch else { return false };
        let timeout = if self.is_importing() { PAGE_TIMEOUT } else { FETCH_TIMEOUT + self.timeout_extension };
        if !is_index && has_elapsed(now, sent_at, timeout) {
            self.timeout_extension = PAGE_TIMEOUT.min(2 * timeout) - FETCH_TIMEOUT;
        }
        let has_failed = has_elapsed(now, sent_at, timeout)
            || is_down(&source)
            || self.sources.poll_timeout(now, credit, is_index);
        if has_failed {
            self.timeout_count = self.timeout_count.saturating_add(1);
            self.record_failure(now, source);
        }
        has_failed
    }

    /// Ends the fetch. If the ledger `has_resume_point`, a later one can continue its transfer.
    pub fn suspend_fetch(&mut self, now: Timestamp, has_resume_point: bool) {
        self.suspended_at =
            self.is_importing().then_some(now).or(self.suspended_at).filter(|_| has_resume_point);
        self.fetch = None;
    }

    /// Returns whether the pages of a suspended transfer must be freed.
    pub fn poll_suspension_timeout(&mut self, now: Timestamp) -> bool {
        self.suspended_at.take_if(|time| has_elapsed(now, *time, SUSPENSION_TIMEOUT)).is_some()
            && !self.is_importing()
    }

    pub fn cancel_fetch(&mut self) {
        (self.fetch, self.suspended_at) = (None, None);
        self.open_requests.invalidate_replies();
    }
}
