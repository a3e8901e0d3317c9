//! The change feed: every key of a range that changed after a cursor, from "changed since" proofs.
//!
//! One task at a time reads or waits for each shard's part of the range. Only the stream owns the cursor, which
//! therefore never covers a change that the stream has not yielded.

mod cursor;

use std::{collections::BTreeSet, io};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use jesper_types::{KeyRange, LabId, RecordHeader};
use tokio::task::JoinSet;

use self::cursor::SeenHead;
pub use self::cursor::WatchCursor;
use super::{Client, ObjectError, ObjectResult, Version, VersionState};
use crate::{Consistency, Error, ProvedPage, range_marks::RangeMarks};

const MAX_HISTORY_READS_IN_FLIGHT: usize = 64;

/// Where a change feed starts.
#[derive(Clone, Debug, Default)]
pub enum WatchStart {
    /// The feed first reports every key and tombstone of the range.
    #[default]
    Beginning,
    /// The first batch is empty and has `is_caught_up`. The feed reports every write that starts after it.
    Now,
    Cursor(WatchCursor),
}

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ChangeBatch {
    /// The latest version of each changed key, in key order. It is empty if only the other fields are new.
    pub changes: Vec<Version>,
    /// Resumes after this batch. Store it once `changes` is processed.
    pub cursor: WatchCursor,
    /// Every change that was saved before the feed started is in this batch or an earlier one.
    pub is_caught_up: bool,
}

impl Client {
    /// Reports every key of `range` that changes or is deleted after `start`. Several writes of one key can appear
    /// as the last one. The stream ends only after an error, and the last batch's cursor then resumes it.
    pub fn watch(
        &self,
        owner: LabId,
        range: KeyRange,
        start: WatchStart,
    ) -> BoxStream<'static, ObjectResult<ChangeBatch>> {
        let client = self.clone();
        let read_batches = |feed| {
            stream::try_unfold(
                feed,
                |mut feed: Feed| async move { Ok(Some((feed.read_batch().await?, feed))) },
            )
        };
        stream::once(async move { Feed::new(client, owner, range, start) })
            .map_ok(read_batches)
            .try_flatten()
            .boxed()
    }
}

struct Feed {
    client: Client,
    cursor: WatchCursor,
    starts_now: bool,
    is_caught_up: bool,
    tasks: JoinSet<ObjectResult<ScannedPage>>,
}

/// The read of one page.
struct Scan {
    client: Client,
    owner: LabId,
    heads: RangeMarks<SeenHead>,
    skips_existing_keys: bool,
    /// The keys for which no other task exists.
    assigned_range: KeyRange,
    /// The first key of the page.
    start: Vec<u8>,
}

struct ScannedPage {
    assigned_range: KeyRange,
    page: ProvedPage,
    changes: Vec<Version>,
}

impl Feed {
    fn new(client: Client, owner: LabId, range: KeyRange, start: WatchStart) -> ObjectResult<Self> {
        let (pool, starts_now) = (*client.records.verifier().pool(), matches!(start, WatchStart::Now));
        let cursor = match start {
            WatchStart::Cursor(cursor) => cursor,
            _ => WatchCursor {
                pool,
                owner,
                range: range.clone(),
                skips_existing_keys: starts_now,
                heads: RangeMarks::default(),
            },
        };
        if (cursor.pool, cursor.owner, &cursor.range) != (pool, owner, &range) {
            return Err(ObjectError::InvalidArgument(
                "the cursor belongs to another pool, owner or prefix; use one cursor for each".into(),
            ));
        }
        let mut feed = Self { client, cursor, starts_now, is_caught_up: false, tasks: JoinSet::new() };
        feed.tasks.spawn(feed.create_scan(range.start.clone(), range).read_changes());
        Ok(feed)
    }

    async fn read_batch(&mut self) -> ObjectResult<ChangeBatch> {
        loop {
            let task = self.tasks.join_next().await.expect("each finished task has a successor");
            let ScannedPage { assigned_range, page, changes } = task.map_err(io::Error::from)??;
            let head = SeenHead { counter: page.head.head.counter, hash: page.head.head.compute_hash() };
            let has_advanced = self.cursor.heads.get_min_mark(&page.covered) < Some(head);
            self.cursor.heads.raise_mark(&page.covered, head);
            let was_caught_up = self.is_caught_up;
            // The first pass reads the shards in key order.
            self.is_caught_up |= page.covered.end == self.cursor.range.end;
            self.spawn_next_scans(assigned_range, page);
            // An earlier cursor would have parts without a head, whose start a resumption would move.
            if self.starts_now && !self.is_caught_up {
                continue;
            }
            if !changes.is_empty() || (self.is_caught_up && (has_advanced || !was_caught_up)) {
                return Ok(ChangeBatch {
                    changes,
                    cursor: self.cursor.clone(),
                    is_caught_up: self.is_caught_up,
                });
            }
        }
    }

    /// Spawns tasks whose assigned ranges tile `assigned_range`.
    fn spawn_next_scans(&mut self, mut assigned_range: KeyRange, page: ProvedPage) {
        let shard_part = assigned_range.intersect(&page.shard.descriptor.range);
        // A split between two pages moved the first keys to another shard.
        if assigned_range.start < shard_part.start {
            let start = std::mem::replace(&mut assigned_range.start, shard_part.start.clone());
            let sibling_part = KeyRange { start: start.clone(), end: Some(shard_part.start.clone()) };
            self.tasks.spawn(self.create_scan(start, sibling_part).read_changes());
        }
        if page.covered.end == shard_part.end {
            assigned_range.start = page.next_start.clone().unwrap_or_default();
            // The keys of an earlier page can have changed before the head of this one.
            let sequence = self.cursor.heads.get_min_mark(&shard_part).unwrap_or_default().counter.sequence;
            let (shard, scan) = (page.shard, self.create_scan(shard_part.start.clone(), shard_part));
            self.tasks.spawn(async move {
                scan.client.records.wait_for_change(&shard, &scan.assigned_range, sequence).await;
                scan.read_changes().await
            });
        }
        if let Some(start) = page.next_start {
            self.tasks.spawn(self.create_scan(start, assigned_range).read_changes());
        }
    }

    fn create_scan(&self, start: Vec<u8>, assigned_range: KeyRange) -> Scan {
        Scan {
            client: self.client.clone(),
            owner: self.cursor.owner,
            heads: self.cursor.heads.copy_range(&assigned_range),
            skips_existing_keys: self.cursor.skips_existing_keys,
            assigned_range,
            start,
        }
    }
}

impl Scan {
    async fn read_changes(self) -> ObjectResult<ScannedPage> {
        // The replicas that served a page may no longer hold its shard when they are asked for a log path.
        let mut page = self.read_page().await?;
        if self.verify_cursor(&page).await.is_err() {
            page = self.read_page().await?;
            self.verify_cursor(&page).await?;
        }
        let changes = stream::iter(std::mem::take(&mut page.records))
            .map(|record| self.find_change(record.header))
            .buffered(MAX_HISTORY_READS_IN_FLIGHT)
            .try_filter_map(future::ok)
            .try_collect()
            .await?;
        Ok(ScannedPage { assigned_range: self.assigned_range, page, changes })
    }

    async fn read_page(&self) -> crate::Result<ProvedPage> {
        let records = &self.client.records;
        let range = KeyRange { start: self.start.clone(), end: self.assigned_range.end.clone() };
        let shard_part = records.restrict_to_shard(self.owner, &range).await?;
        let changed_since =
            self.heads.list_marks(&shard_part).map(|mark| self.get_changed_since(mark)).min().flatten();
        // Later keys can be in a sibling that this client does not know yet, whose counters this shard may never reach.
        let min_counter = self.heads.get_mark(&self.start).unwrap_or_default().counter;
        let mut page = records.read_changed_headers(self.owner, range, changed_since, min_counter).await?;
        // A lagging replica's head can precede the mark of a later part, and a shard that replaces a lost split can
        // extend past `shard_part`. The next page then starts at that part, and so requires its mark.
        let is_unanswered = |mark: Option<SeenHead>| {
            mark.is_some_and(|head| head.counter > page.head.head.counter)
                || self.get_changed_since(mark) < changed_since
        };
        let unanswered_part = self.heads.list_parts(&page.covered).find(|(_, mark)| is_unanswered(*mark));
        if let Some(end) = unanswered_part.map(|(start, _)| start.clone()) {
            page.records.retain(|record| record.header.key.as_bytes() < &end[..]);
            (page.covered.end, page.next_start) = (Some(end.clone()), Some(end));
        }
        Ok(page)
    }

    /// Returns the sequence after which the feed reports the changes of a part with `mark`.
    fn get_changed_since(&self, mark: Option<SeenHead>) -> Option<u64> {
        mark.map(|head| head.counter.sequence).or(self.skips_existing_keys.then_some(u64::MAX))
    }

    /// Fails unless `page` holds every difference from the state that the cursor has reported. That relies on
    /// tombstones never leaving the tree: a cursor from before such a removal would have to fail here.
    async fn verify_cursor(&self, page: &ProvedPage) -> crate::Result<()> {
        for SeenHead { counter, hash } in BTreeSet::from_iter(self.heads.list_marks(&page.covered).flatten())
        {
            if !self.client.records.extends_head(page, counter, hash).await? {
                return Err(Error::CursorExpired { sequence: counter.sequence });
            }
        }
        Ok(())
    }

    /// Returns the version of a key's `latest` header, unless the cursor has reported it.
    async fn find_change(&self, latest: RecordHeader) -> ObjectResult<Option<Version>> {
        let seen_sequence = self.heads.get_mark(latest.key.as_bytes()).map(|head| head.counter.sequence);
        let is_new = |header: &RecordHeader| Some(header.counter.commit.sequence) > seen_sequence;
        let (trimmed_before, mut header) = (latest.get_trimmed_before(), latest);
        // Retention amends a header without changing the key, so only the version's first link describes it.
        if header.is_amendment && is_new(&header) {
            let records = &self.client.records;
            let read = records.get_history(self.owner, &header.key, header.version, Consistency::Immutable);
            let history = Box::pin(read).await?;
            // A later version has replaced this one, and the feed reports that next.
            if Some(header.version) < history.get_trimmed_before() {
                return Ok(None);
            }
            if let Some(link) = history.find_version(header.version) {
                header = link.header.clone();
            }
        }
        Ok(is_new(&header).then(|| Version {
            state: VersionState::from_headers(&header, &header),
            info: self.client.describe_header(self.owner, header),
            trimmed_before,
        }))
    }
}
