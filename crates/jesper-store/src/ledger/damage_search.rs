//! Finds out which link of which key a corrupt record was, so that another replica can supply it.
//!
//! A failed read knows only a location. A leaf or the link's successor names the key, and a walk of that key's chain
//! then yields the shard and the hash. Nothing here is durable: a later read or scrub pass finds the record again.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use jesper_types::{Hash, Key, ShardId};

use super::{Ledger, RecordLocation};
use crate::StoreError;

const MAX_DAMAGED_LINKS: usize = 1024;
const SUCCESSOR_SLOT_COUNT: u64 = 2039;
const LEAVES_PER_STEP: usize = 16_384;
const LINKS_PER_STEP: usize = 256;

/// A settled link of a held shard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainLink {
    pub shard_id: ShardId,
    pub key: Key,
    pub hash: Hash,
    pub(super) location: RecordLocation,
}

pub(super) struct DamageSearch {
    /// The links that await [`Ledger::restore_links`].
    pub damaged_links: VecDeque<ChainLink>,
    /// The next link of each chain that is being checked.
    pub walks: VecDeque<ChainLink>,
    pub failed_read_count: Cell<u64>,
    /// The locations of recently read records, indexed by a hash of their predecessors' locations.
    successors: Box<[Cell<RecordLocation>]>,
    /// The locations of failed reads, each with a possible successor.
    failed_reads: RefCell<BTreeMap<RecordLocation, RecordLocation>>,
    /// The intact links with corrupt values that have not joined `damaged_links` yet.
    reported_links: RefCell<Vec<ChainLink>>,
    unsearched_locations: BTreeSet<RecordLocation>,
    searched_locations: BTreeSet<RecordLocation>,
    /// The shards whose leaves are yet to be compared with `searched_locations`, each with its next key.
    remaining_shards: Vec<(ShardId, Vec<u8>)>,
}

impl Default for DamageSearch {
    fn default() -> Self {
        Self {
            damaged_links: VecDeque::new(),
            walks: VecDeque::new(),
            failed_read_count: Cell::new(0),
            successors: vec![Cell::new(0); SUCCESSOR_SLOT_COUNT as usize].into(),
            failed_reads: RefCell::default(),
            reported_links: RefCell::default(),
            unsearched_locations: BTreeSet::new(),
            searched_locations: BTreeSet::new(),
            remaining_shards: Vec::new(),
        }
    }
}

impl DamageSearch {
    pub fn get_successor_slot(&self, predecessor: RecordLocation) -> &Cell<RecordLocation> {
        &self.successors[(predecessor % SUCCESSOR_SLOT_COUNT) as usize]
    }

    #[cold]
    pub fn report_location(&self, location: RecordLocation) {
        self.failed_read_count.update(|count| count + 1);
        let mut failed_reads = self.failed_reads.borrow_mut();
        if failed_reads.len() + self.walks.len() + self.damaged_links.len() < MAX_DAMAGED_LINKS
            && self.damaged_links.iter().all(|link| link.location != location)
        {
            failed_reads.insert(location, self.get_successor_slot(location).get());
        }
    }

    pub fn report_link(&self, link: ChainLink) {
        let mut reported_links = self.reported_links.borrow_mut();
        if reported_links.len() + self.damaged_links.len() < MAX_DAMAGED_LINKS
            && !reported_links.contains(&link)
            && !self.damaged_links.contains(&link)
        {
            reported_links.push(link);
        }
    }

    /// Call it when the shard's chains may be about to be freed.
    pub fn forget_shard(&mut self, shard_id: &ShardId) {
        self.retain_links(|link| link.shard_id != *shard_id);
    }

    /// Call it when links of `key` are about to be freed. No other replica could supply those.
    pub fn forget_key(&mut self, key: &Key) {
        self.retain_links(|link| link.key != *key);
    }

    fn retain_links(&mut self, is_kept: impl Fn(&ChainLink) -> bool) {
        self.reported_links.get_mut().retain(&is_kept);
        self.walks.retain(&is_kept);
        self.damaged_links.retain(&is_kept);
    }
}

impl Ledger {
    /// Returns the links that must be fetched from another replica, one per call and in turn.
    pub fn select_damaged_link(&mut self) -> Option<ChainLink> {
        let links = &mut self.damage_search.damaged_links;
        links.extend(self.damage_search.reported_links.take());
        links.pop_front().inspect(|link| links.push_back(link.clone()))
    }

    /// Does a bounded amount of work. Returns whether more is ready.
    pub(super) fn run_damage_search_step(&mut self) -> Result<bool, StoreError> {
        while let Some((&location, &successor)) = self.damage_search.failed_reads.get_mut().first_key_value()
        {
            match self.read_record_entry(successor) {
                Err(error @ StoreError::Deferred { .. }) => return Err(error),
                Ok(link) if link.previous == Some(location) => {
                    self.list_shards()
                        .into_iter()
                        .for_each(|shard_id| self.start_walk(shard_id, &link.header.key));
                }
                _ => drop(self.damage_search.unsearched_locations.insert(location)),
            }
            self.damage_search.failed_reads.get_mut().remove(&location);
        }
        self.search_leaves();
        for _ in 0..LINKS_PER_STEP {
            let Some(link) = self.damage_search.walks.pop_front() else { break };
            self.check_link(link)?;
        }
        Ok(!self.damage_search.walks.is_empty() || !self.damage_search.remaining_shards.is_empty())
    }

    fn search_leaves(&mut self) {
        if self.damage_search.remaining_shards.is_empty()
            && !self.damage_search.unsearched_locations.is_empty()
        {
            self.damage_search.searched_locations =
                std::mem::take(&mut self.damage_search.unsearched_locations);
            self.damage_search.remaining_shards =
                self.list_shards().into_iter().map(|shard_id| (shard_id, Vec::new())).collect();
        }
        let search = &mut self.damage_search;
        let Some((shard_id, next_key)) = search.remaining_shards.pop() else { return };
        let root = self.state.shards.get(&shard_id).map(|shard| shard.settled_root).unwrap_or_default();
        let mut leaves = self.forest.iter_from(root, &next_key, None);
        let found = leaves
            .by_ref()
            .take(LEAVES_PER_STEP)
            .filter(|(_, leaf)| search.searched_locations.contains(&leaf.location));
        let keys = Vec::from_iter(found.filter_map(|(key, _)| Key::from_bytes(key.to_vec()).ok()));
        search.remaining_shards.extend(leaves.next().map(|(key, _)| (shard_id, key.to_vec())));
        keys.iter().for_each(|key| self.start_walk(shard_id, key));
    }

    fn start_walk(&mut self, shard_id: ShardId, key: &Key) {
        let walks = &mut self.damage_search.walks;
        if let Some(leaf) = self.forest.get(self.state.shards[&shard_id].settled_root, key.as_bytes())
            && walks.iter().all(|walk| (walk.shard_id, &walk.key) != (shard_id, key))
        {
            walks.push_back(ChainLink {
                shard_id,
                key: key.clone(),
                hash: leaf.digest,
                location: leaf.location,
            });
        }
    }

    fn check_link(&mut self, link: ChainLink) -> Result<(), StoreError> {
        let read_link = |location| match self.read_record_entry(location) {
            Err(StoreError::Damaged(_)) => Ok(None),
            result => result.map(Some),
        };
        let latest_location = self.locate_settled_record(&link.shard_id, link.key.as_bytes());
        let (stored, latest) = match (read_link(link.location), latest_location.map_or(Ok(None), read_link)) {
            (Ok(stored), Ok(latest)) => (stored, latest),
            (Err(error), _) | (_, Err(error)) => {
                self.note_damage(&error);
                self.damage_search.walks.push_front(link);
                return Err(error);
            }
        };
        let is_relocated = stored.as_ref().is_some_and(|stored| stored.location() != link.location);
        let is_damaged = stored
            .as_ref()
            .is_none_or(|stored| is_relocated && self.lacks_retained_value(&link.shard_id, stored));
        if is_damaged && !self.damage_search.damaged_links.contains(&link) {
            // After a checkpoint, a restart no longer replays the record.
            self.background.needs_checkpoint = true;
            self.damage_search.damaged_links.push_front(link.clone());
        }
        let next = stored
            .zip(latest)
            .and_then(|(stored, latest)| stored.header.previous.zip(stored.get_previous(&latest.header)));
        self.damage_search.walks.extend(next.map(|(hash, location)| ChainLink { hash, location, ..link }));
        Ok(())
    }
}
