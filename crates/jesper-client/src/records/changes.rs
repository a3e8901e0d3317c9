//! "Changed since" scans with a cursor that survives paging, splits and restarts.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::select_all;
use jesper_types::{
    Counter, Hash, KeyRange, LabId, Member, Query, REPLICA_COUNT, Shard,
    wire::{CHANGE_WAIT_US, Content, MAX_PAGE_ENTRIES, Record, Refusal, Request, Response},
};

use super::{Consistency, Environment, ProvedPage, ReadOptions, RecordClient, read::Read};
use crate::{NodeOutcome, Result, Verified, Violation, range_marks::RangeMarks};

/// This many replicas include an honest one.
const MIN_AGREEING_REPLICA_COUNT: usize = 2;
/// Three replicas hold a certified head, and two of those are honest. The other two can hold an abandoned tail, so
/// three paths can mismatch although the log holds the head.
const MIN_MISMATCH_COUNT: usize = REPLICA_COUNT - 1;
/// Bounds a change feed's read rate per shard, whatever replicas answer.
const MIN_WAIT_US: u64 = 50_000;
/// A change feed reads this often while two replicas do not hold its requests.
const POLL_INTERVAL_US: u64 = 500_000;

/// For each key range of one owner, the sequence up to which the caller has seen every change.
/// Sequences continue across splits, so a cursor stays valid when shards change.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangeCursor {
    sequences: RangeMarks<u64>,
}

impl<E: Environment> RecordClient<E> {
    /// Reads the first page of the records in `range` that may have changed since `cursor`.
    /// Pass it to [`ChangeCursor::advance`], and continue at its `next_start`.
    pub async fn read_changes(
        &self,
        owner: LabId,
        range: &KeyRange,
        cursor: &ChangeCursor,
        limit: u32,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        let changed_since = cursor.sequences.get_min_mark(&self.restrict_to_shard(owner, range).await?);
        let query =
            Query { range: range.clone(), changed_since, include_deleted: options.include_deleted, limit };
        self.read_query(owner, query, options).await
    }

    /// Returns the part of `range` in its first known shard. Shards only shrink, so no page extends past it.
    pub(crate) async fn restrict_to_shard(&self, owner: LabId, range: &KeyRange) -> Result<KeyRange> {
        Ok(range.intersect(&self.find_route(owner, &range.start).await?.shard.descriptor.range))
    }

    /// Reads the first page of changed headers and tombstones, at a fresh head with at least `min_counter`.
    pub(crate) async fn read_changed_headers(
        &self,
        owner: LabId,
        range: KeyRange,
        changed_since: Option<u64>,
        min_counter: Counter,
    ) -> Result<ProvedPage> {
        let query = Query { range, changed_since, include_deleted: true, limit: MAX_PAGE_ENTRIES };
        let read =
            Read { owner, query, content: Content::Headers, consistency: Consistency::Fresh, min_counter };
        self.read_page(&read, self.compute_deadline()).await
    }

    /// Returns whether the head of `page` is, or extends, the head with `counter` and `head_hash`.
    pub(crate) async fn extends_head(
        &self,
        page: &ProvedPage,
        counter: Counter,
        head_hash: Hash,
    ) -> Result<bool> {
        let (head, sequence) = (&page.head.head, counter.sequence);
        if sequence >= head.counter.sequence {
            return Ok(head.compute_hash() == head_hash);
        }
        if counter.term == head.counter.term {
            return Ok(true);
        }
        let (shard, later_sequence, deadline) =
            (page.shard.id, head.counter.sequence, self.compute_deadline());
        let mut calls = Vec::from(page.shard.descriptor.replicas.map(|replica| {
            let request = Request::LogPath { shard, sequence, later_sequence };
            Box::pin(async move { (replica.node, self.call_until(replica.node, request, deadline).await) })
        }));
        let (mut answers, mut mismatch_count) = (Vec::new(), 0);
        while mismatch_count < MIN_MISMATCH_COUNT {
            if calls.is_empty() {
                return Err(crate::Error::Unavailable(self.name_answers(answers)));
            }
            let (node, result);
            ((node, result), _, calls) = select_all(calls).await;
            let answer = match result {
                Ok(Response::LogPath(path)) if head.verify_log_entry(&head_hash, sequence, &path).is_ok() => {
                    return Ok(true);
                }
                Ok(Response::LogPath(path)) if path.is_empty() && later_sequence > 1 => {
                    NodeOutcome::Refused(Refusal::CatchingUp)
                }
                Ok(_) => {
                    mismatch_count += 1;
                    Violation::DivergentHead { sequence }.into()
                }
                Err(answer) => answer,
            };
            answers.push((node, answer));
        }
        Ok(false)
    }

    /// Returns when `range` of `shard` may have changed after `sequence`. Three replicas hold each saved write, so
    /// one liar can neither delay nor cause a return.
    pub(crate) async fn wait_for_change(&self, shard: &Shard, range: &KeyRange, sequence: u64) {
        let started_at = self.environment().get_time();
        let request = Request::WaitForChange { shard: shard.id, range: range.clone(), sequence };
        let call_replica = |replica: Member| {
            Box::pin(self.call_until(replica.node, request.clone(), started_at + CHANGE_WAIT_US))
        };
        let mut calls = Vec::from(shard.descriptor.replicas.map(call_replica));
        let (mut change_count, mut failure_count) = (0, 0);
        while change_count.max(failure_count) < MIN_AGREEING_REPLICA_COUNT {
            let result;
            (result, _, calls) = select_all(calls).await;
            match result {
                Ok(_) | Err(NodeOutcome::Refused(Refusal::Moved(_))) => change_count += 1,
                Err(_) => failure_count += 1,
            }
        }
        let interval = if change_count > failure_count { MIN_WAIT_US } else { POLL_INTERVAL_US };
        self.environment().sleep_until(started_at + interval).await;
    }
}

impl ChangeCursor {
    /// Returns whether this cursor has seen every change that `other` has seen.
    pub fn covers(&self, other: &Self) -> bool {
        self.sequences.covers(&other.sequences)
    }

    /// Marks the range that `page` covers as seen, and returns its records that were not seen before.
    ///
    /// # Panics
    /// If `page` omits changes that this cursor has not seen, because it was read with another cursor.
    pub fn advance<'a>(&mut self, page: &'a Verified<ProvedPage>) -> Vec<&'a Record> {
        assert!(
            page.query.changed_since <= self.sequences.get_min_mark(&page.covered),
            "the page was read with a later cursor"
        );
        let is_new = |record: &&Record| {
            Some(record.header.counter.commit.sequence)
                > self.sequences.get_mark(record.header.key.as_bytes())
        };
        let records = page.records.iter().filter(is_new).collect();
        self.sequences.raise_mark(&page.covered, page.head.head.counter.sequence);
        records
    }
}
