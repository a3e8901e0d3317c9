//! The locations of the skip targets of one shard's long version chains, about one per 230 links.
//!
//! It is only a cache: a walk without it is slower, and adds what it passes. But every entry must be a link of the
//! key's current chain, so whatever drops or replaces links also removes their entries. Those of trimmed links can stay
//! for longer, because no walk looks for a trimmed version.

use std::cell::RefCell;
use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::KeyRange;
use jesper_types::{Key, MIN_SKIP_BYTES, RecordHeader};

use super::{RecordLocation, StoredRecord};

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct IndexedLink {
    pub version: u64,
    pub chain_bytes: u64,
    pub(super) location: RecordLocation,
}

/// Each key's entries are sorted, oldest first.
pub(super) type IndexedChains = BTreeMap<Key, Vec<IndexedLink>>;

#[derive(Default)]
pub(super) struct ChainIndex(RefCell<IndexedChains>);

impl IndexedLink {
    pub(super) fn new(header: &RecordHeader, location: RecordLocation) -> Self {
        Self { version: header.version, chain_bytes: header.chain_bytes, location }
    }

    /// Returns whether this skip target is the oldest link whose `chain_bytes` is at least `boundary`.
    pub(super) fn is_first_link_from(&self, boundary: u64) -> bool {
        self.chain_bytes - boundary < MIN_SKIP_BYTES
    }
}

impl ChainIndex {
    pub fn copy_chains(&self) -> IndexedChains {
        self.0.borrow().clone()
    }

    /// Replaces the entries of each key in `chains`.
    pub fn replace_chains(&mut self, chains: IndexedChains) {
        for (key, links) in chains {
            match links.is_empty() {
                true => self.remove_chain(&key),
                false => drop(self.0.get_mut().insert(key, links)),
            }
        }
    }

    pub fn remove_chain(&mut self, key: &Key) {
        self.0.get_mut().remove(key);
    }

    pub fn trim_chain(&mut self, key: &Key, first_version: u64) {
        let mut links = self.list_links(key);
        links.retain(|link| link.version >= first_version);
        self.replace_chains([(key.clone(), links)].into());
    }

    pub fn list_links(&self, key: &Key) -> Vec<IndexedLink> {
        self.0.borrow().get(key).cloned().unwrap_or_default()
    }

    /// Adds the link with `header` if it is a skip target. Returns whether the entry is new.
    pub fn add_link(&self, header: &RecordHeader, location: RecordLocation) -> bool {
        if header.count_skip_levels() == 0 {
            return false;
        }
        let mut chains = self.0.borrow_mut();
        let links = chains.entry(header.key.clone()).or_default();
        let result = links.binary_search_by_key(&header.chain_bytes, |link| link.chain_bytes);
        result.inspect_err(|&index| links.insert(index, IndexedLink::new(header, location))).is_err()
    }

    /// Removes the links of the tail commits from `location` on, which follow all settled links in the log.
    pub fn truncate_chains(&mut self, location: RecordLocation) {
        self.0.get_mut().retain(|_, links| {
            while links.pop_if(|link| link.location >= location).is_some() {}
            !links.is_empty()
        });
    }

    /// Moves the keys of `range` to a new index.
    pub fn extract_range(&mut self, range: &KeyRange) -> Self {
        let (inside, outside) =
            std::mem::take(self.0.get_mut()).into_iter().partition(|(key, _)| range.contains(key.as_bytes()));
        *self.0.get_mut() = outside;
        Self(RefCell::new(inside))
    }

    /// Returns whether this stored copy of `link` is indexed, and so belongs to the key's current chain.
    pub fn contains_link(&self, link: &StoredRecord) -> bool {
        self.find_oldest_link(&link.header.key, |indexed| indexed.chain_bytes >= link.header.chain_bytes)
            .is_some_and(|indexed| indexed.location == link.location())
    }

    /// Returns the oldest entry of `key` that satisfies `is_match`, which must hold for all newer ones too.
    pub fn find_oldest_link(
        &self,
        key: &Key,
        is_match: impl Fn(&IndexedLink) -> bool,
    ) -> Option<IndexedLink> {
        let chains = self.0.borrow();
        let links = chains.get(key)?;
        links.get(links.partition_point(|link| !is_match(link))).copied()
    }

    /// Returns where a walk continues after `link` if it need not read the links that satisfy `is_above`.
    pub fn find_next_location(
        &self,
        link: &StoredRecord,
        is_above: impl Fn(&IndexedLink) -> bool,
    ) -> Option<RecordLocation> {
        self.find_oldest_link(&link.header.key, is_above)
            .filter(|indexed| indexed.chain_bytes < link.header.chain_bytes)
            .map_or(link.previous, |indexed| Some(indexed.location))
    }
}
