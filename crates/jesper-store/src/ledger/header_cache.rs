//! Other replicas' copies of the latest headers that this node's disk fails to read.
//!
//! A mutation needs only the header of the record that it replaces, and the tree's leaf authenticates that. The error
//! may be transient, so the copy stays in memory, and the new record still refers to the stored one.
//!
//! A failed commit or transfer starts again, and can need any number of headers. No header is therefore evicted while
//! it is its key's latest one.

use std::cell::RefCell;
use std::collections::VecDeque;

use foldhash::HashMap;
use jesper_tree::Leaf;
use jesper_types::{Hash, Key, RecordHeader, ShardId};

use super::{ChainLink, Ledger};
use crate::{ReadError, StoreError};

const MAX_REQUESTS: usize = 1024;
/// Each selection leads to at most one fetch, so eviction is faster than insertion.
const EVICTION_CHECKS_PER_SELECTION: usize = 4;

#[derive(Default)]
pub(super) struct HeaderCache {
    headers: HashMap<Hash, RecordHeader>,
    /// The links of `headers`, in the order of their next eviction check.
    cached_links: VecDeque<ChainLink>,
    /// The links that await [`Ledger::cache_header`].
    requests: RefCell<VecDeque<ChainLink>>,
    /// Alternates, so that a request without an answer does not starve the damaged links, nor the reverse.
    prefers_request: bool,
}

impl Ledger {
    /// As [`Self::find_record`]. After an I/O error, it succeeds once another replica has supplied the header.
    pub fn find_header(&self, shard_id: &ShardId, key: &Key) -> Result<Option<RecordHeader>, ReadError> {
        let leaf = self.forest.get(self.state.shards[shard_id].get_last_root(), key.as_bytes());
        leaf.map(|leaf| self.read_leaf_header(shard_id, key, &leaf)).transpose()
    }

    /// Returns the unreadable and the damaged links that another replica must supply, one per call and in turn.
    pub fn select_missing_link(&mut self) -> Option<ChainLink> {
        self.evict_replaced_headers();
        self.header_cache.prefers_request ^= true;
        match self.header_cache.prefers_request {
            true => self.select_unreadable_link().or_else(|| self.select_damaged_link()),
            false => self.select_damaged_link().or_else(|| self.select_unreadable_link()),
        }
    }

    /// Keeps the untrusted `header` if its hash was requested. Returns whether it was.
    pub fn cache_header(&mut self, header: &RecordHeader) -> bool {
        let HeaderCache { headers, cached_links, requests, .. } = &mut self.header_cache;
        let (hash, requests) = (header.compute_hash(), requests.get_mut());
        let Some(index) = requests.iter().position(|link| link.hash == hash) else { return false };
        cached_links.extend(requests.remove(index));
        headers.insert(hash, header.clone());
        true
    }

    pub fn count_cached_headers(&self) -> usize {
        self.header_cache.headers.len()
    }

    /// Returns the header of `leaf`, which is that of `key` at the shard's settled or last head.
    pub(super) fn read_leaf_header(
        &self,
        shard_id: &ShardId,
        key: &Key,
        leaf: &Leaf,
    ) -> Result<RecordHeader, ReadError> {
        let (HeaderCache { headers, requests, .. }, hash) = (&self.header_cache, leaf.digest);
        if let Some(header) = headers.get(&hash) {
            return Ok(header.clone());
        }
        let result = self.load_record(leaf.location);
        if let Err(StoreError::Io(_)) = result {
            let mut requests = requests.borrow_mut();
            if requests.len() < MAX_REQUESTS && requests.iter().all(|link| link.hash != hash) {
                requests.push_back(ChainLink {
                    shard_id: *shard_id,
                    key: key.clone(),
                    hash,
                    location: leaf.location,
                });
            }
        }
        Ok(result?.header)
    }

    /// Also drops the requests for links that are no longer their key's latest one.
    fn select_unreadable_link(&self) -> Option<ChainLink> {
        let mut requests = self.header_cache.requests.borrow_mut();
        let link = std::iter::from_fn(|| requests.pop_front()).find(|link| self.is_latest_link(link))?;
        requests.push_back(link.clone());
        Some(link)
    }

    /// Checks the next cached headers, and evicts those that are no longer their key's latest one.
    fn evict_replaced_headers(&mut self) {
        for _ in 0..EVICTION_CHECKS_PER_SELECTION {
            let Some(link) = self.header_cache.cached_links.pop_front() else { return };
            if self.is_latest_link(&link) {
                self.header_cache.cached_links.push_back(link);
            } else {
                self.header_cache.headers.remove(&link.hash);
            }
        }
    }

    /// Returns whether `link` is its key's leaf at the shard's settled or last head.
    fn is_latest_link(&self, link: &ChainLink) -> bool {
        let shard = self.get_shard(&link.shard_id);
        let mut roots = shard.into_iter().flat_map(|shard| [shard.settled_root, shard.get_last_root()]);
        roots.any(|root| {
            self.forest.get(root, link.key.as_bytes()).is_some_and(|leaf| leaf.digest == link.hash)
        })
    }
}
