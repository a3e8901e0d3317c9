//! Point and range reads: routing, consistency levels and watermarks around single-page fetches.

use std::{
    future::poll_fn,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::Poll,
};

use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::maybe_done, stream};
use jesper_types::{
    Counter, Key, KeyRange, LabId, Query, Timestamp,
    wire::{Content, MAX_PAGE_ENTRIES},
};

use super::{Environment, ProvedPage, RecordClient, fetch::PageRequest, view::Route};
use crate::{Error, Result, Verified};

const MAX_PREFETCHED_SHARDS: usize = 3;
/// Applies while no shard size is known.
const DEFAULT_PREFETCHED_SHARDS: u64 = 2;
/// A scan rarely leaves a shard that holds more than this many times its limit, so it prefetches nothing there.
const MAX_PREFETCHED_SHARD_PAGES: u64 = 200;

/// How current a read must be. Every level is proved and never goes below the session's watermark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consistency {
    /// Four members confirm that nothing newer is saved.
    #[default]
    Fresh,
    /// As `Fresh`, but a forked shard answers too, with everything that it saved before it stopped.
    Saved,
    /// For records that are written once: one replica proves existence, and only absence needs a quorum.
    Immutable,
    /// One replica answers. The result can miss writes of other sessions, also lost ones.
    AllowStale,
}

/// The default is a fresh read of live records with their values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    pub consistency: Consistency,
    pub headers_only: bool,
    /// Makes a range return tombstones too. A point read always returns them.
    pub include_deleted: bool,
}

/// A read of the first page of `query`, whose range can span shards.
pub(super) struct Read {
    pub owner: LabId,
    pub query: Query,
    pub content: Content,
    pub consistency: Consistency,
    pub min_counter: Counter,
}

impl<E: Environment> RecordClient<E> {
    /// Reads the latest record of `key`: see [`ProvedPage::get_latest`] and [`ProvedPage::get_live`].
    pub async fn get(&self, owner: LabId, key: &Key, options: ReadOptions) -> Result<Verified<ProvedPage>> {
        self.read_query(owner, Query::point(key.as_bytes()), options).await
    }

    /// Reads the first page of `range`, with at most `limit` records. A page ends at its shard's end.
    pub async fn read_range(
        &self,
        owner: LabId,
        range: &KeyRange,
        limit: u32,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        let query = Query {
            range: range.clone(),
            changed_since: None,
            include_deleted: options.include_deleted,
            limit,
        };
        self.read_query(owner, query, options).await
    }

    /// Returns pages that tile `range` exactly from its start, until its end or `limit` records.
    pub fn scan_range(
        &self,
        owner: LabId,
        range: KeyRange,
        limit: u64,
        options: ReadOptions,
    ) -> impl Stream<Item = Result<Verified<ProvedPage>>> + Send + Unpin + use<E> {
        let batches = stream::try_unfold(
            (self.clone(), Some(range), limit),
            move |(client, range, limit)| async move {
                let Some(range) = range.filter(|range| limit > 0 && !range.is_empty()) else {
                    return Ok::<_, Error>(None);
                };
                let pages = client
                    .read_next_pages(owner, &range, limit.try_into().unwrap_or(u32::MAX), options)
                    .await?;
                let remainder =
                    pages[pages.len() - 1].next_start.clone().map(|start| KeyRange { start, end: range.end });
                let limit = limit - pages.iter().map(|page| page.records.len() as u64).sum::<u64>();
                Ok(Some((stream::iter(pages).map(Ok), (client, remainder, limit))))
            },
        );
        Box::pin(batches.try_flatten())
    }

    /// Returns consecutive pages, at least one, which are read concurrently.
    async fn read_next_pages(
        &self,
        owner: LabId,
        range: &KeyRange,
        limit: u32,
        options: ReadOptions,
    ) -> Result<Vec<Verified<ProvedPage>>> {
        let starts = self.list_prefetch_starts(self.find_route(owner, &range.start).await?, range, limit);
        if starts.is_empty() {
            return Ok(vec![self.read_range(owner, range, limit, options).await?]);
        }
        let mut reads = Vec::new();
        for start in [&range.start].into_iter().chain(&starts) {
            let range = KeyRange { start: start.clone(), end: range.end.clone() };
            let read = async move { self.read_range(owner, &range, limit, options).await };
            reads.push(Box::pin(maybe_done(read)));
        }
        let (mut pages, mut missing_count) = (Vec::new(), limit as usize);
        for index in 0..reads.len() {
            // `FuturesOrdered` would need wakers, which `ManualEnvironment` does not call.
            let next_page = poll_fn(|context| {
                reads[index..].iter_mut().for_each(|read| _ = read.poll_unpin(context));
                reads[index].as_mut().take_output().map_or(Poll::Pending, Poll::Ready)
            });
            let mut page = next_page.await?.into_inner();
            if page.records.len() > missing_count {
                page.truncate_at(missing_count);
            }
            missing_count -= page.records.len();
            let is_last = missing_count == 0 || page.next_start.as_ref() != starts.get(index);
            pages.push(Verified::new(page));
            if is_last {
                break;
            }
        }
        Ok(pages)
    }

    /// Returns the first keys of the shards after `route` that a short scan over wide-area links may reach.
    fn list_prefetch_starts(&self, mut route: Arc<Route>, range: &KeyRange, limit: u32) -> Vec<Vec<u8>> {
        let mut starts = Vec::new();
        let mut missing_count = u64::from(limit);
        let mut live_count =
            route.get_live_count().unwrap_or(missing_count.div_ceil(DEFAULT_PREFETCHED_SHARDS));
        if limit > MAX_PAGE_ENTRIES
            || live_count > missing_count * MAX_PREFETCHED_SHARD_PAGES
            || route.is_distant() != Some(true)
        {
            return starts;
        }
        while missing_count > 0
            && starts.len() < MAX_PREFETCHED_SHARDS
            && let Some(start) = route.shard.descriptor.range.end.clone().filter(|end| range.contains(end))
            && let Some(next) = self.view().find_route(&route.shard.descriptor.owner, &start)
        {
            // A shard that was never read is assumed to be as large as the one before it.
            live_count = next.get_live_count().unwrap_or(live_count);
            missing_count = missing_count.saturating_sub(live_count);
            starts.push(start);
            route = next;
        }
        starts
    }

    pub(super) async fn read_query(
        &self,
        owner: LabId,
        query: Query,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        let content = if options.headers_only { Content::Headers } else { Content::Values };
        let read =
            Read { owner, query, content, consistency: options.consistency, min_counter: Counter::default() };
        self.read_page(&read, self.compute_deadline()).await.map(Verified::new)
    }

    pub(super) async fn read_page(&self, read: &Read, deadline: Timestamp) -> Result<ProvedPage> {
        let page = self.read_page_despite_loss(read, deadline).await?;
        self.check_read_after_loss(&page, read.content).map(|()| page)
    }

    pub(super) async fn read_page_despite_loss(
        &self,
        read: &Read,
        mut deadline: Timestamp,
    ) -> Result<ProvedPage> {
        let Read { owner, query: Query { ref range, limit, .. }, content, consistency, min_counter } = *read;
        if limit == 0 || range.is_empty() {
            return Err(Error::InvalidArgument(
                "a read needs a limit above 0 and a start below its end".into(),
            ));
        }
        let mut needs_quorum = matches!(consistency, Consistency::Fresh | Consistency::Saved)
            || (consistency == Consistency::Immutable && *range != KeyRange::point(&range.start));
        loop {
            let route = self.find_route(owner, &range.start).await?;
            let shard_range = range.intersect(&route.shard.descriptor.range);
            let query = Query { range: shard_range, limit: limit.min(MAX_PAGE_ENTRIES), ..read.query };
            let watermark = self.watermarks.get_watermark(&route)?;
            let watermark_head = watermark.as_ref().map(|certified| &certified.head);
            let request = PageRequest {
                query: &query,
                content,
                needs_quorum,
                ignores_fork: consistency == Consistency::Saved,
                min_counter,
                watermark: watermark_head,
            };
            let result = self.fetch_page(&route, request, &mut deadline).await;
            let Some(mut page) = result.map_err(|error| self.attribute_to_loss(&route, error))? else {
                continue;
            };
            if consistency == Consistency::Immutable && !needs_quorum && !proves_existence(&page) {
                needs_quorum = true;
                continue;
            }
            page.unaccepted_loss.clone_from(&route.unaccepted_loss);
            self.advance_watermark(&route, &range.start, &page.head, watermark, deadline).await?;
            self.fetch_missing_key_ring(&page).await?;
            route.set_live_count(page.shard_live_count);
            page.is_stale = !needs_quorum;
            page.next_start = page.covered.end.as_ref().filter(|end| range.contains(end)).cloned();
            return Ok(page);
        }
    }

    /// Returns the route to the newest shard for `key` that this session knows.
    pub(super) async fn find_route(&self, owner: LabId, key: &[u8]) -> Result<Arc<Route>> {
        self.advance_route_refresh();
        let mut is_refreshed = false;
        loop {
            match self.view().find_route(&owner, key) {
                Some(route) => match self.watermarks.load_succession(&route)? {
                    Some(succession) => Box::pin(self.add_stored_succession(succession)).await?,
                    None => {
                        if !route.has_checked_replicas.swap(true, Relaxed) {
                            Box::pin(self.fetch_unknown_replicas(&route)).await;
                        }
                        return Ok(route);
                    }
                },
                None if is_refreshed => {
                    return Err(Error::InvalidArgument(format!("the pool has no lab with id {owner}")));
                }
                None => {
                    Box::pin(self.refresh_membership()).await?;
                    is_refreshed = true;
                }
            }
        }
    }
}

fn proves_existence(page: &ProvedPage) -> bool {
    page.min_version.map_or(page.get_live(), |version| page.find_version(version)).is_some()
}
