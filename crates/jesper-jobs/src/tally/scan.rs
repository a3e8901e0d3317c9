//! The proved scan of `_receipts` namespaces. A receipt is written once, so its sequence never
//! changes, and a cursor of sequences per key range counts it exactly once.

use std::{collections::BTreeMap, num::NonZero, sync::Arc};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use jesper_client::{ChangeCursor, Consistency, Error, ProvedPage, ReadOptions, RecordClient, Verified};
use jesper_types::{
    Key, KeyRange, LabId, Membership, RECEIPTS_NAMESPACE, ShardId, Verifier, WorkReceipt, WorkReceiptError,
    list_possible_losses,
    wire::{MAX_PAGE_ENTRIES, Record},
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    TallyReport,
    progress::{MAX_CONCURRENT_SHARDS_AFTER_FAILURE, ScanProgress},
    state::{RequesterTally, TallyState},
};
use crate::Result;

pub(super) const MAX_CONCURRENT_OWNERS: usize = 32;
const MAX_CONCURRENT_SHARDS: usize = 4;
/// So small a page needs no bulk connection.
const IDLE_PAGE_ENTRIES: u32 = 16;

/// Advances `state`. Each owner's scan is independent of the others, and can be dropped at any point.
pub(super) struct Scanner {
    client: RecordClient,
    pub state: Mutex<TallyState>,
    /// Replaces `client` for each requester whose tally was reset.
    sessions: Mutex<BTreeMap<LabId, RecordClient>>,
    /// Whether every scan fetches its requester's shards and reads them concurrently.
    lists_shards: bool,
    thread_count: usize,
    threads: Arc<Semaphore>,
}

/// Reads every lab's receipts with proofs and verifies that both parties signed each, on all cores.
pub async fn recount_receipts(client: &RecordClient) -> Result<TallyReport> {
    client.refresh_membership().await?;
    let scanner = Scanner { lists_shards: true, ..Scanner::new(client.clone(), TallyState::default()) };
    let scan_owner = |owner| scanner.scan_owner(owner, ScanMode::Requested);
    stream::iter(scanner.list_owners()).for_each_concurrent(MAX_CONCURRENT_OWNERS, scan_owner).await;
    Ok(scanner.state.into_inner().create_report(&client.get_membership()))
}

/// Verifies records of the `_receipts` namespace of `owner`, with one batch for the ends of all signature chains.
pub fn verify_receipt_records(
    owner: LabId,
    records: &[Record],
    membership: &Membership,
    verifier: &Verifier,
) -> Vec<Result<WorkReceipt, WorkReceiptError>> {
    let parse_record = |record: &Record| {
        WorkReceipt::parse_record(
            &owner,
            &record.header.key,
            record.value.as_deref().unwrap_or_default(),
            &record.header.metadata,
            membership,
            verifier,
        )
    };
    let receipts: Vec<_> = records.iter().map(parse_record).collect();
    let signatures =
        receipts.iter().flatten().flat_map(|receipt| receipt.list_signed_digests(verifier.pool()));
    if verifier.verify_chained(&Vec::from_iter(signatures)) {
        return receipts;
    }
    let verify_singly = |receipt: WorkReceipt| receipt.verify_signatures(verifier).map(|()| receipt);
    receipts.into_iter().map(|receipt| receipt.and_then(verify_singly)).collect()
}

/// Reads the next page of unseen receipts. A fork stops fresh reads, but its saved receipts still count.
pub(super) async fn read_receipt_page(
    client: &RecordClient,
    owner: LabId,
    range: &KeyRange,
    cursor: &ChangeCursor,
    expectation: Expectation,
) -> Result<Verified<ProvedPage>, Error> {
    let (consistency, limit) = match expectation {
        Expectation::Receipts => (Consistency::Saved, MAX_PAGE_ENTRIES),
        Expectation::Idle(consistency) => (consistency, IDLE_PAGE_ENTRIES),
    };
    let options = ReadOptions { consistency, ..Default::default() };
    let page = client.read_changes(owner, range, cursor, limit, options).await?;
    client.require_no_loss(&page).map(|()| page)
}

#[derive(Clone, Copy)]
pub(super) enum ScanMode {
    /// A caller waits for the counts. Every read has a quorum, and a scan that stalls after a failed read ends.
    Requested,
    /// The scan tries every shard, and reads an idle requester with this consistency.
    Background(Consistency),
}

/// What a read will probably find.
#[derive(Clone, Copy)]
pub(super) enum Expectation {
    Receipts,
    Idle(Consistency),
}

impl Scanner {
    pub fn new(client: RecordClient, state: TallyState) -> Self {
        let thread_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let threads = Arc::new(Semaphore::new(thread_count));
        Self {
            client,
            state: Mutex::new(state),
            sessions: Mutex::default(),
            lists_shards: false,
            thread_count,
            threads,
        }
    }

    /// Returns the pool's labs, from the client's own, so that labs whose passes start together read different shards.
    pub fn list_owners(&self) -> Vec<LabId> {
        let mut owners: Vec<_> = self.client.get_membership().list_labs().map(|lab| lab.id).collect();
        let own_index = owners.iter().position(|&lab| lab == self.client.lab()).unwrap_or(0);
        owners.rotate_left(own_index);
        owners
    }

    /// Returns whether the latest scans of at least half of the owners have left shards unread.
    pub fn has_failed_for_half_of_owners(&self) -> bool {
        let (owners, state) = (self.list_owners(), self.state.lock());
        let tallies = owners.iter().filter_map(|owner| state.0.get(owner));
        2 * tallies.filter(|tally| !tally.unread_shards.is_empty()).count() >= owners.len()
    }

    /// Continues from another node's entry for `owner` if that is past the own one. No scan of `owner` may be running.
    pub fn adopt_later_entry(&self, owner: LabId, tally: RequesterTally, is_reported: bool) {
        let has_accepted_loss = !tally.forced_shards.is_empty();
        if self.state.lock().adopt_later_entry(owner, tally, is_reported) && has_accepted_loss {
            self.renew_session(owner);
        }
    }

    /// The watermarks can be heads that a forced seal has abandoned.
    fn renew_session(&self, owner: LabId) {
        self.sessions.lock().insert(owner, self.client.new_session());
    }

    /// Counts the new receipts of `owner`. Two scans of one owner must not overlap.
    pub async fn scan_owner(&self, owner: LabId, mode: ScanMode) {
        let (was_active, had_unread_shards) = {
            let mut state = self.state.lock();
            let tally = state.0.entry(owner).or_default();
            (std::mem::take(&mut tally.is_active), !tally.unread_shards.is_empty())
        };
        let expectation = match mode {
            ScanMode::Background(consistency) if !was_active => Expectation::Idle(consistency),
            _ => Expectation::Receipts,
        };
        let shard_concurrency = if had_unread_shards {
            MAX_CONCURRENT_SHARDS_AFTER_FAILURE
        } else if self.lists_shards {
            MAX_CONCURRENT_SHARDS.min(self.thread_count)
        } else {
            1
        };
        loop {
            let progress = ScanProgress::new(owner, shard_concurrency);
            let ranges = self.partition_receipts(owner, shard_concurrency).await;
            tokio::select! {
                biased;
                () = self.scan_ranges(&progress, ranges, expectation) => {}
                () = progress.wait_until_stalled(), if matches!(mode, ScanMode::Requested) => {}
            }
            let mut state = self.state.lock();
            let tally = state.0.entry(owner).or_default();
            if !tally.needs_reset {
                tally.unread_shards = progress.into_unread_shards();
                tally.is_active |= !tally.unread_shards.is_empty();
                return;
            }
            *tally = RequesterTally {
                forced_shards: std::mem::take(&mut tally.forced_shards),
                ..Default::default()
            };
            self.renew_session(owner);
        }
    }

    /// Returns ranges that tile the namespace: one per shard if `shard_concurrency` is above 1.
    async fn partition_receipts(&self, owner: LabId, shard_concurrency: usize) -> Vec<KeyRange> {
        let range = Key::get_namespace_range(RECEIPTS_NAMESPACE);
        if shard_concurrency > 1
            && let Ok(shards) = self.client.list_shards(owner, &range).await
        {
            return shards.iter().map(|shard| shard.descriptor.range.intersect(&range)).collect();
        }
        vec![range]
    }

    fn scan_ranges<'a>(
        &'a self,
        progress: &'a ScanProgress,
        mut ranges: Vec<KeyRange>,
        expectation: Expectation,
    ) -> BoxFuture<'a, ()> {
        // Scans that end early must not always omit the same shards.
        ranges.shuffle(&mut rand::rng());
        let scan_range = move |range| async move {
            if let Some((remainder, error)) = self.scan_until_failure(progress, range, expectation).await {
                let later_ranges = self.skip_first_shard(progress, &remainder, &error).await;
                self.scan_ranges(progress, later_ranges, expectation).await;
            }
        };
        stream::iter(ranges).for_each_concurrent(MAX_CONCURRENT_SHARDS_AFTER_FAILURE, scan_range).boxed()
    }

    /// Records the first shard of `range` as unread, and returns the part of `range` in each later shard.
    async fn skip_first_shard(
        &self,
        progress: &ScanProgress,
        range: &KeyRange,
        error: &Error,
    ) -> Vec<KeyRange> {
        let shards = self.client.list_shards(progress.owner, range).await.unwrap_or_default();
        let unread_shard = shards.first().map(|shard| shard.id);
        unread_shard.iter().for_each(|shard| self.record_accepted_losses(progress.owner, shard));
        progress.record_failure(unread_shard, error);
        shards.iter().skip(1).map(|shard| shard.descriptor.range.intersect(range)).collect()
    }

    /// Reads the pages of `range` in order while earlier ones are verified. After a failed read it returns
    /// the unread remainder of `range`.
    async fn scan_until_failure(
        &self,
        progress: &ScanProgress,
        range: KeyRange,
        expectation: Expectation,
    ) -> Option<(KeyRange, Error)> {
        let (_permit, owner) = (progress.shard_permits.acquire().await, progress.owner);
        let cursor = &self.state.lock().0.entry(owner).or_default().cursor.clone();
        let session = &self.sessions.lock().get(&owner).unwrap_or(&self.client).clone();
        let failure = &Mutex::new(None);
        let pages = stream::unfold((Some(range), expectation), |(range, expectation)| async move {
            let range = range.filter(|range| !range.is_empty())?;
            let page = match read_receipt_page(session, owner, &range, cursor, expectation).await {
                Ok(page) => page,
                Err(error) => {
                    *failure.lock() = Some((range, error));
                    return None;
                }
            };
            progress.record_page();
            let expectation = if page.records.is_empty() { expectation } else { Expectation::Receipts };
            let remainder = page.next_start.clone().map(|start| KeyRange { start, end: range.end });
            // Waiting here, before the next read, bounds the number of pages in memory.
            let thread = self.threads.clone().acquire_owned().await.expect("the semaphore is never closed");
            Some(((page, thread), (remainder, expectation)))
        });
        let count_page = |(page, thread): (Verified<ProvedPage>, _)| async move {
            let shard = page.shard.id;
            if let Err(error) = self.count_page(page, thread).await {
                progress.record_failure(Some(shard), &error);
            }
        };
        pages.for_each_concurrent(self.thread_count + 1, count_page).boxed().await;
        failure.lock().take()
    }

    async fn count_page(
        &self,
        page: Verified<ProvedPage>,
        thread: OwnedSemaphorePermit,
    ) -> Result<(), Error> {
        let (owner, shard) = (page.owner(), page.shard.id);
        let (mut page, mut workers) = self.verify_page(page).await;
        // All owners share the threads, so no permit is held during a request.
        drop(thread);
        if workers.iter().any(|worker| matches!(worker, Err(WorkReceiptError::UnknownSigner(_)))) {
            self.client.refresh_membership().await?;
            let _thread = self.threads.acquire().await;
            (page, workers) = self.verify_page(page).await;
        }
        self.record_accepted_losses(owner, &shard);
        let mut state = self.state.lock();
        let tally = state.0.entry(owner).or_default();
        if tally.needs_reset {
            return Ok(());
        }
        for record in tally.cursor.advance(&page) {
            tally.is_active = true;
            match &workers[page.records.partition_point(|other| other.header.key < record.header.key)] {
                Ok(worker) => *tally.counts_by_worker.entry(*worker).or_default() += 1,
                Err(_) => tally.invalid_count += 1,
            }
        }
        Ok(())
    }

    /// Requests a reset if the lineage of `shard` has an accepted loss that the tally of `owner` has not seen.
    /// Until the acceptance the shard is unread, and the receipts that were counted in it stay counted.
    fn record_accepted_losses(&self, owner: LabId, shard: &ShardId) {
        let losses = list_possible_losses(&self.client.get_lineage(shard));
        let mut state = self.state.lock();
        let tally = state.0.entry(owner).or_default();
        for loss in losses.iter().filter(|loss| loss.is_accepted) {
            tally.needs_reset |= tally.forced_shards.insert(loss.get_id());
        }
    }

    /// Returns `page` with the lab that each of its records credits.
    async fn verify_page(
        &self,
        page: Verified<ProvedPage>,
    ) -> (Verified<ProvedPage>, Vec<Result<LabId, WorkReceiptError>>) {
        if page.records.is_empty() {
            return (page, Vec::new());
        }
        let client = self.client.clone();
        crate::run_blocking(move || {
            let receipts = verify_receipt_records(
                page.owner(),
                &page.records,
                &client.get_membership(),
                client.verifier(),
            );
            (page, receipts.into_iter().map(|receipt| Ok(receipt?.result().worker.lab)).collect())
        })
        .await
    }
}
