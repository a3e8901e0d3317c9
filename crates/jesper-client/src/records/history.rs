//! Proved version chains, and reads of old versions.

use bytes::Bytes;
use jesper_types::{
    Counter, HistoryRange, Key, LabId, LinkId, Query, RecordHeader, Timestamp,
    wire::{Content, Record},
};

use super::{Consistency, Environment, ProvedPage, ReadOptions, RecordClient, read::Read};
use crate::{Error, Result, Verified, Violation};

impl<E: Environment> RecordClient<E> {
    /// Reads the headers of all links of `key` from the latest down to `min_version`, newest first. They end
    /// earlier if the owner has trimmed that version: see [`ProvedPage::get_trimmed_before`].
    /// On a forked shard the result comes from one replica and has `is_stale` set.
    pub async fn get_history(
        &self,
        owner: LabId,
        key: &Key,
        min_version: u64,
        consistency: Consistency,
    ) -> Result<Verified<ProvedPage>> {
        self.get_version(
            owner,
            key,
            min_version.max(1),
            ReadOptions { consistency, headers_only: true, include_deleted: true },
        )
        .await
    }

    /// As [`Self::get_history`], with the value of `version`: see [`ProvedPage::find_version`].
    /// A live version lacks its value only if the latest header lists it as removed.
    pub async fn get_version(
        &self,
        owner: LabId,
        key: &Key,
        version: u64,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        self.get_versions(owner, key, HistoryRange::from_min_version(version), options).await
    }

    /// As [`Self::get_version`] of `range.min_version`, but with only a few hundred links above `range.max_version`.
    pub async fn get_versions(
        &self,
        owner: LabId,
        key: &Key,
        range: HistoryRange,
        options: ReadOptions,
    ) -> Result<Verified<ProvedPage>> {
        let chain = Chain { owner, key, range, with_value: !options.headers_only };
        let result = match self.read_chain(chain, options.consistency).await {
            Err(error @ Error::Forked(_)) if options.consistency != Consistency::Saved => {
                // One replica can prove that a version exists, but not that it is absent.
                let page = self.read_chain(chain, Consistency::AllowStale).await?;
                if page.find_version(range.min_version).is_some() { Ok(page) } else { Err(error) }
            }
            result => result,
        };
        result.map(Verified::new)
    }

    /// Reads the value of `header`, which the caller took from a verified page, from any replica.
    /// Returns `None` if a fresh read proves that the owner has removed that value.
    pub async fn get_value_of(&self, owner: LabId, header: &RecordHeader) -> Result<Option<Verified<Bytes>>> {
        let range = HistoryRange::from_version(header.version);
        let chain = Chain { owner, key: &header.key, range, with_value: true };
        let read =
            chain.create_read(Some(header.compute_link_id()), Consistency::AllowStale, header.counter.commit);
        let mut page = self.read_page(&read, self.compute_deadline()).await?;
        let is_removed = |page: &ProvedPage| {
            page.get_latest().is_some_and(|latest| latest.header.is_removed(header.version))
        };
        if !is_removed(&page) && self.complete_chain(chain, &mut page, &[]).await?.is_none() {
            return Ok(Some(Verified::new(
                page.records.pop().and_then(|link| link.value).unwrap_or_default(),
            )));
        }
        let latest = self.get_history(owner, &header.key, u64::MAX, Consistency::Fresh).await?;
        if is_removed(&latest) { Ok(None) } else { Err(Violation::BrokenHistory.into()) }
    }

    /// Reads the fresh history of `key` back to a link that is older than `timestamp`, or to its trim point. It may
    /// lack lost writes.
    pub(super) async fn read_history_since(
        &self,
        owner: LabId,
        key: &Key,
        timestamp: Timestamp,
        deadline: Timestamp,
    ) -> Result<ProvedPage> {
        let mut chain =
            Chain { owner, key, range: HistoryRange::from_min_version(u64::MAX), with_value: false };
        let mut page = self
            .read_page_despite_loss(
                &chain.create_read(None, Consistency::Fresh, Counter::default()),
                deadline,
            )
            .await?;
        while let Some(oldest) = page.records.last().map(|link| &link.header)
            && oldest.timestamp >= timestamp
            && oldest.previous.is_some()
            && !page.records[0].header.is_first_link(oldest)
        {
            chain.range.min_version = oldest.version.saturating_sub(4 * page.records.len() as u64);
            page.min_version = Some(chain.range.min_version);
            if !page.lacks_links() {
                return Err(Violation::BrokenHistory.into());
            }
            if self.complete_chain(chain, &mut page, &[]).await?.is_some() {
                return Box::pin(self.read_history_since(owner, key, timestamp, deadline)).await;
            }
        }
        Ok(page)
    }

    async fn read_chain(&self, chain: Chain<'_>, consistency: Consistency) -> Result<ProvedPage> {
        let (mut min_counter, mut known_links) = (Counter::default(), Vec::new());
        loop {
            let read = chain.create_read(None, consistency, min_counter);
            let mut page = self.read_page(&read, self.compute_deadline()).await?;
            match self.complete_chain(chain, &mut page, &known_links).await? {
                Some(counter) => (min_counter, known_links) = (counter, page.records),
                None => return Ok(page),
            }
        }
    }

    /// Appends the links that `page` lacks, from `known_links` where those continue it. Their hashes are known, so one
    /// replica suffices. If the owner has removed what `page` needs, returns the counter of a head that shows that.
    async fn complete_chain(
        &self,
        chain: Chain<'_>,
        page: &mut ProvedPage,
        known_links: &[Record],
    ) -> Result<Option<Counter>> {
        while page.lacks_links() {
            let last = &page.records[page.records.len() - 1].header;
            let known_index = known_links.partition_point(|link| link.header.counter > last.counter);
            if let [known, next, ..] = &known_links[known_index..]
                && known.header == *last
            {
                page.records.push(next.clone());
                continue;
            }
            let read = chain.create_read(
                Some(last.compute_link_id()),
                Consistency::AllowStale,
                page.head.head.counter,
            );
            let older = self.read_page(&read, self.compute_deadline()).await?;
            let [is_removed, was_removed] =
                [&older, &*page].map(|page| page.records[0].header.is_removed(chain.range.min_version));
            // Only a later trim lets a verified page end before a further link.
            if older.records.len() <= 2 || chain.with_value && is_removed && !was_removed {
                return Ok(Some(older.head.head.counter));
            }
            page.records.extend(older.records.into_iter().skip(2));
        }
        Ok(None)
    }
}

#[derive(Clone, Copy)]
struct Chain<'a> {
    owner: LabId,
    key: &'a Key,
    range: HistoryRange,
    with_value: bool,
}

impl Chain<'_> {
    fn create_read(self, start: Option<LinkId>, consistency: Consistency, min_counter: Counter) -> Read {
        let Self { owner, key, range, with_value } = self;
        let content = Content::History { start, range, with_value };
        Read { owner, query: Query::point(key.as_bytes()), content, consistency, min_counter }
    }
}
