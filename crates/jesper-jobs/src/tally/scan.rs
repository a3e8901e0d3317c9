//! The proved scan of `_receipts` namespaces. A receipt is written once, so its sequence never
//! changes, and a cursor of sequences per key range counts it exactly once.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, StreamExt, stream};
use jesper_client::{ChangeCursor, Consistency, Error, ProvedPage, ReadOptions, RecordClient, Verified};
use jesper_types::{
    Key, KeyRange, LabId, Membership, RECEIPTS_NAMESPACE, ShardId, Verifier, WorkReceipt, WorkReceiptError,
    wire::{MAX_PAGE_ENTRIES, Record},
};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep_until},
};

use super::{TallyReport, UnreadShard};
use crate::Result;

const MAX_CONCURRENT_OWNERS: usize = 32;
const MAX_CONCURRENT_SHARDS: usize = 4;
/// A background pass reads an idle requester from one replica, but from a quorum in one of this many passes. A replica
/// that hides new receipts thus delays a tier by at most that many passes, and never affects a requested count.
const PASSES_PER_IDLE_QUORUM: usize = 6;
/// So small a page needs no bulk connection.
const IDLE_PAGE_ENTRIES: u32 = 16;

/// The counts of every requester with the cursors at which they hold.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct TallyState(BTreeMap<LabId, RequesterTally>);

/// Advances `state` by one pass over all labs' receipts at a time. A pass can be dropped at any point.
pub(super) struct Scanner {
    client: RecordClient,
    pub state: Mutex<TallyState>,
    /// Replaces `client` for each requester whose tally was reset.
    sessions: Mutex<BTreeMap<LabId, RecordClient>>,
    /// Whether a pass fetches each requester's shards and reads them concurrently.
    lists_shards: bool,
    pass_count: AtomicUsize,
    thread_count: usize,
    threads: Arc<Semaphore>,
}

/// Reads every lab's receipts with proofs and verifies that both parties signed each, on all cores.
pub async fn recount_receipts(client: &RecordClient) -> Result<TallyReport> {
    client.refresh_membership().await?;
    let scanner = Scanner { lists_shards: true, ..Scanner::new(client.clone(), TallyState::default()) };
    scanner.scan_pool(Duration::ZERO).await;
    Ok(scanner.state.into_inner().create_report())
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
            membership,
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
    client.read_changes(owner, range, cursor, limit, ReadOptions { consistency, ..Default::default() }).await
}

/// What a read will probably find.
#[derive(Clone, Copy)]
pub(super) enum Expectation {
    Receipts,
    Idle(Consistency),
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct RequesterTally {
    cursor: ChangeCursor,
    counts_by_worker: BTreeMap<LabId, u64>,
    invalid_count: u64,
    /// The shards with a forced seal that were known when `cursor` was last reset.
    forced_shards: BTreeSet<ShardId>,
    /// A forced seal can lose a counted receipt, which a retry then writes at a new sequence.
    needs_reset: bool,
    unread_shards: Vec<UnreadShard>,
    /// Whether the latest pass found a receipt or could not read a shard.
    is_active: bool,
}

impl TallyState {
    pub fn create_report(&self) -> TallyReport {
        let mut report = TallyReport::default();
        for (&requester, tally) in &self.0 {
            for (&worker, &count) in &tally.counts_by_worker {
                report.counts.entry(worker).or_default().insert(requester, count);
            }
            report.invalid_count += tally.invalid_count;
            report.unread_shards.extend_from_slice(&tally.unread_shards);
        }
        report
    }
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
            pass_count: AtomicUsize::new(0),
            thread_count,
            threads,
        }
    }

    /// Starts the labs' scans at even intervals over `duration`. If that is zero, every read has a quorum.
    pub async fn scan_pool(&self, duration: Duration) {
        let mut owners: Vec<_> = self.client.get_membership().list_all_labs().map(|lab| lab.id).collect();
        // Labs whose passes start together then read different shards.
        let own_index = owners.iter().position(|&lab| lab == self.client.lab()).unwrap_or(0);
        owners.rotate_left(own_index);
        let (started_at, interval) = (Instant::now(), duration / owners.len() as u32);
        let idle_expectation = match self.pass_count.fetch_add(1, Ordering::Relaxed) % PASSES_PER_IDLE_QUORUM
        {
            _ if duration.is_zero() => Expectation::Receipts,
            0 => Expectation::Idle(Consistency::Saved),
            _ => Expectation::Idle(Consistency::AllowStale),
        };
        let scan_when_due = |(index, owner)| async move {
            sleep_until(started_at + interval * index).await;
            self.scan_owner(owner, idle_expectation).await;
        };
        stream::iter((0..).zip(owners)).for_each_concurrent(MAX_CONCURRENT_OWNERS, scan_when_due).await;
    }

    async fn scan_owner(&self, owner: LabId, idle_expectation: Expectation) {
        let was_active = std::mem::take(&mut self.state.lock().0.entry(owner).or_default().is_active);
        let expectation = if was_active { Expectation::Receipts } else { idle_expectation };
        loop {
            let scans = stream::iter(self.partition_receipts(owner).await)
                .map(|range| self.scan_range(owner, range, expectation));
            let unread_shards =
                scans.buffer_unordered(MAX_CONCURRENT_SHARDS.min(self.thread_count)).concat().boxed().await;
            let mut state = self.state.lock();
            let tally = state.0.entry(owner).or_default();
            if !tally.needs_reset {
                tally.is_active |= !unread_shards.is_empty();
                tally.unread_shards = unread_shards;
                return;
            }
            *tally = RequesterTally {
                forced_shards: std::mem::take(&mut tally.forced_shards),
                ..Default::default()
            };
            // The watermarks can be heads that the seal has abandoned.
            self.sessions.lock().insert(owner, self.client.new_session());
        }
    }

    /// Returns ranges that tile the namespace: one per shard if several threads can use them.
    async fn partition_receipts(&self, owner: LabId) -> Vec<KeyRange> {
        let range = Key::get_namespace_range(RECEIPTS_NAMESPACE);
        if self.lists_shards
            && self.thread_count > 1
            && let Ok(shards) = self.client.list_shards(owner, &range).await
        {
            return shards.iter().map(|shard| shard.descriptor.range.intersect(&range)).collect();
        }
        vec![range]
    }

    /// Reads the pages of `range` in order while earlier ones are verified.
    async fn scan_range(&self, owner: LabId, range: KeyRange, expectation: Expectation) -> Vec<UnreadShard> {
        let cursor = &self.state.lock().0.entry(owner).or_default().cursor.clone();
        let session = &self.sessions.lock().get(&owner).unwrap_or(&self.client).clone();
        let pages = stream::unfold((Some(range), expectation), |(range, mut expectation)| async move {
            let range = range.filter(|range| !range.is_empty())?;
            let (next_start, page) =
                match read_receipt_page(session, owner, &range, cursor, expectation).await {
                    Ok(page) => (page.next_start.clone(), Ok(page)),
                    Err(error) => {
                        let shard = self
                            .client
                            .list_shards(owner, &KeyRange::point(&range.start))
                            .await
                            .unwrap_or_default()
                            .pop();
                        shard.iter().for_each(|shard| self.record_forced_seals(owner, &shard.id));
                        let unread = UnreadShard {
                            owner,
                            shard: shard.as_ref().map(|shard| shard.id),
                            cause: error.to_string(),
                        };
                        (shard.and_then(|shard| shard.descriptor.range.end.clone()), Err(unread))
                    }
                };
            if page.as_ref().is_ok_and(|page| !page.records.is_empty()) {
                expectation = Expectation::Receipts;
            }
            // Waiting here, before the next read, bounds the number of pages in memory.
            let thread = self.threads.clone().acquire_owned().await;
            Some(((page, thread), (next_start.map(|start| KeyRange { start, end: range.end }), expectation)))
        });
        let counted_pages = pages.map(|(page, thread)| async move {
            let _thread = thread;
            self.count_page(page?).await
        });
        counted_pages
            .buffer_unordered(self.thread_count + 1)
            .filter_map(|result| std::future::ready(result.err()))
            .boxed()
            .collect()
            .await
    }

    async fn count_page(&self, page: Verified<ProvedPage>) -> Result<(), UnreadShard> {
        let (owner, shard) = (page.owner(), page.shard.id);
        let (mut page, mut workers) = self.verify_page(page).await;
        if workers.iter().any(|worker| matches!(worker, Err(WorkReceiptError::UnknownSigner(_)))) {
            let refresh = self.client.refresh_membership().await;
            refresh.map_err(|error| UnreadShard { owner, shard: Some(shard), cause: error.to_string() })?;
            (page, workers) = self.verify_page(page).await;
        }
        self.record_forced_seals(owner, &shard);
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

    /// Requests a reset if the lineage of `shard` has a forced seal that the tally of `owner` has not seen.
    fn record_forced_seals(&self, owner: LabId, shard: &ShardId) {
        let mut state = self.state.lock();
        let tally = state.0.entry(owner).or_default();
        for succession in
            self.client.get_lineage(shard).iter().filter(|succession| succession.seal.forced.is_some())
        {
            tally.needs_reset |= tally.forced_shards.insert(succession.certificate.certified.head.shard);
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
