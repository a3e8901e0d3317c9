//! Walks of version chains. A chain can have any length, so one call reads about `step_bytes` of links and then
//! returns [`ReadError::Unfinished`]. The caller owns the progress, so no other lab's walk can evict it.

use foldhash::HashMap;
use jesper_types::{HistoryRange, RecordHeader, ShardId};

use super::chain_index::{ChainIndex, IndexedLink};
use super::release::RemovedVersions;
use super::{Ledger, RecordLocation, StoredRecord};
use crate::ReadError;

/// The progress in checking the `byte_count` of one commit's expiries. No log position is ever reused, so an entry
/// stays correct whatever happens to the shard.
#[derive(Default)]
pub struct ExpiryWalks {
    walks: HashMap<(RecordLocation, RemovedVersions), ExpiryWalk>,
    /// What the current step may still read.
    pub(super) budget_bytes: u64,
}

struct ExpiryWalk {
    next: Option<RecordLocation>,
    byte_count: u64,
    is_complete: bool,
}

impl Ledger {
    /// Returns the link bytes that one step of a walk may read.
    pub fn get_walk_budget(&self) -> u64 {
        self.log.config().step_bytes as u64
    }

    /// Lists the links from `latest` down to the first one that is not trimmed, or to one that is unreadable.
    pub fn iterate_links(&self, latest: StoredRecord) -> impl Iterator<Item = StoredRecord> {
        let header = latest.header.clone();
        std::iter::successors(Some(latest), move |link| self.read_record(link.get_previous(&header)?).ok())
    }

    /// Returns the newest link of the chain from `next` that satisfies `is_match`, and deducts the links read from
    /// `budget_bytes`.
    pub fn find_link_within(
        &self,
        mut next: Option<RecordLocation>,
        budget_bytes: &mut u64,
        mut is_match: impl FnMut(&StoredRecord) -> bool,
    ) -> Result<Option<StoredRecord>, ReadError> {
        while let Some(location) = next {
            if *budget_bytes == 0 {
                return Err(ReadError::Unfinished { next: location });
            }
            let link = self.load_record(location)?;
            *budget_bytes = budget_bytes.saturating_sub(link.header.count_link_bytes());
            if is_match(&link) {
                return Ok(Some(link));
            }
            next = link.previous;
        }
        Ok(None)
    }

    /// As [`Self::find_link_within`], for a link that a bounded walk has already reached.
    pub(super) fn find_link(
        &self,
        next: Option<RecordLocation>,
        mut is_match: impl FnMut(&RecordHeader) -> bool,
    ) -> Result<Option<StoredRecord>, ReadError> {
        let mut budget_bytes = u64::MAX;
        self.find_link_within(next, &mut budget_bytes, |link| is_match(&link.header))
    }

    /// Returns the newest link from `start` down that does not satisfy `is_above`, which must hold for all newer ones.
    /// `start` must be a link of the shard's current chain, and the walk ends at its trim point. The chain index holds
    /// the progress, so after [`ReadError::Unfinished`] the caller repeats the same call.
    pub fn seek_link(
        &self,
        shard_id: &ShardId,
        start: &StoredRecord,
        is_above: impl Fn(&IndexedLink) -> bool,
    ) -> Result<Option<StoredRecord>, ReadError> {
        let (index, mut budget_bytes) = (&self.state.shards[shard_id].chain_index, self.get_walk_budget());
        let mut link = start.clone();
        while is_above(&IndexedLink::new(&link.header, link.location())) {
            if start.header.is_first_link(&link.header) {
                return Ok(None);
            }
            let is_new_entry = index.add_link(&link.header, link.location());
            let Some(next) = index.find_next_location(&link, &is_above) else { return Ok(None) };
            if is_new_entry && budget_bytes == 0 {
                return Err(ReadError::Unfinished { next });
            }
            budget_bytes = budget_bytes.saturating_sub(link.header.count_link_bytes());
            link = self.load_record(next)?;
        }
        Ok(Some(link))
    }

    /// Returns the location of the link that follows `link` in the shortest proof of `range`, among the indexed ones.
    pub fn find_next_proof_link(
        &self,
        shard_id: &ShardId,
        link: &StoredRecord,
        range: HistoryRange,
    ) -> Option<RecordLocation> {
        let (index, header) = (&self.state.shards[shard_id].chain_index, &link.header);
        let find_target = |level| {
            let boundary = header.get_skip_boundary(level);
            let target = index.find_oldest_link(&header.key, |indexed| indexed.chain_bytes >= boundary)?;
            // If the index lacks the target, this is a later link.
            let is_target = target.chain_bytes < header.chain_bytes && target.is_first_link_from(boundary);
            (is_target && range.allows_skip_to(target.version)).then_some(target.location)
        };
        let level_count = if range.allows_skip_to(header.version) { header.skip_hashes.len() } else { 0 };
        (0..level_count).rev().find_map(find_target).or(link.previous)
    }

    /// Returns the total size of `versions` in the current chain from `start`, or `None` if an index lacks some of
    /// their links.
    pub(super) fn sum_stored_value_sizes(
        &self,
        index: &ChainIndex,
        start: RecordLocation,
        versions: &RemovedVersions,
        progress: &mut ExpiryWalks,
    ) -> Result<Option<u64>, ReadError> {
        let initial = ExpiryWalk { next: Some(start), byte_count: 0, is_complete: false };
        let walk = progress.walks.entry((start, versions.clone())).or_insert(initial);
        while let Some(link) = self.find_link_within(walk.next, &mut progress.budget_bytes, |_| true)? {
            index.add_link(&link.header, link.location());
            if versions.contains_link(&link.header) {
                walk.byte_count += u64::from(link.header.value_size);
            }
            walk.is_complete = versions.is_last_link(&link.header);
            walk.next = versions.find_next_location(Some(index), &link);
        }
        Ok(walk.is_complete.then_some(walk.byte_count))
    }
}
