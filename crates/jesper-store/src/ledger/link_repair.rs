//! Replaces a corrupt record by another replica's copy, which its hash authenticates.
//!
//! If the entry's local positions have survived, it is restored in place. Otherwise its predecessors are unreachable, so
//! they are copied too, and a durable relocation leads from the old location to the copy. No tree, head or promise
//! changes, and nothing is freed.

use std::collections::BTreeMap;

use jesper_types::wire::Record;
use jesper_types::{Hash, Key, RecordHeader, ShardId, decode, encode};

use super::encoding::{encode_record, salvage_links};
use super::export::TransferScope;
use super::record::{append_record, append_value};
use super::release::{Release, ReleaseWork, RemovedVersions};
use super::{ChainLink, Ledger, MAX_ITEMS_PER_PAGE, RecordLocation, StoredRecord};
use crate::log::frame::is_original_payload;
use crate::log::{EntryKind, FRAME_HEADER_BYTES};
use crate::{ReadError, StoreError};

const RELOCATION_PREFIX: &[u8] = b"relocation/";

pub(super) type Relocations = BTreeMap<RecordLocation, RecordLocation>;

impl Ledger {
    /// Does one step of the search for the link of `key` with `hash`, which `cursor` continues. Once it is found,
    /// returns it and a page of its predecessors.
    pub fn read_links(
        &self,
        shard_id: &ShardId,
        key: &Key,
        hash: &Hash,
        with_values: bool,
        cursor: &mut Option<RecordLocation>,
    ) -> Result<Vec<Record>, ReadError> {
        let Some(latest) = self.find_record(shard_id, key)? else { return Ok(Vec::new()) };
        let (scope, mut budget_bytes) = (TransferScope::new(0, with_values, 0), self.get_walk_budget());
        let (mut next, mut links) = (cursor.take().or(Some(latest.location())), Vec::new());
        while let Some(location) = next.filter(|_| budget_bytes > 0 && links.len() < MAX_ITEMS_PER_PAGE) {
            // The cursor's chain may have been freed, so a failure is no damage.
            let result = self.read_record_entry(location).map_err(ReadError::from).and_then(|link| {
                let is_requested = !links.is_empty() || link.header.compute_hash() == *hash;
                let has_value = is_requested && scope.includes_value(&latest.header, &link.header);
                let value = has_value.then(|| self.read_value(&link)).transpose()?;
                let byte_count =
                    link.header.count_link_bytes() + value.as_ref().map_or(0, |value| value.len() as u64);
                (next, budget_bytes) =
                    (link.get_previous(&latest.header), budget_bytes.saturating_sub(byte_count));
                Ok(is_requested.then_some(Record { header: link.header, value }))
            });
            match result {
                Ok(record) => {
                    *cursor = cursor.or(record.as_ref().map(|_| location));
                    links.extend(record);
                }
                Err(_) if !links.is_empty() => break,
                Err(error) => {
                    *cursor = error.is_deferred().then_some(location);
                    return Err(error);
                }
            }
        }
        *cursor = cursor.or(next);
        Ok(links)
    }

    /// Repairs the damaged link that is the first of the untrusted `links`. Returns whether it stored anything.
    pub fn restore_links(&mut self, shard_id: &ShardId, links: Vec<Record>) -> bool {
        let Some(header) = links.first().map(|first| first.header.clone()) else { return false };
        let (hash, damaged_links) = (header.compute_hash(), &mut self.damage_search.damaged_links);
        let index = damaged_links.iter().position(|link| (link.shard_id, link.hash) == (*shard_id, hash));
        let Some(damaged) = index.and_then(|index| damaged_links.remove(index)) else { return false };
        if let Ok(stored) = self.read_record_entry(damaged.location)
            && let Some(value_location) = stored.value_location
            && self.read_value(&stored).is_err()
        {
            return self.restore_value(damaged, value_location, &links[0]);
        }
        // The walk reports whatever is still missing.
        self.damage_search.walks.push_back(damaged.clone());
        let latest = match self.locate_settled_record(shard_id, damaged.key.as_bytes()) {
            Some(location) if location == damaged.location => Some(header.clone()),
            location => location.and_then(|location| Some(self.load_record(location).ok()?.header)),
        };
        let Some(latest) = latest else { return false };
        // A relocation hides the earlier versions from all purges, so an I/O error only postpones the repair.
        let Ok(is_restored) = self.restore_in_place(damaged.location, &header) else { return false };
        if !is_restored && !self.relocate_links(&damaged, &latest, links) {
            return false;
        }
        // A release stops at a corrupt link.
        if !latest.removed.is_empty() {
            let mut versions = RemovedVersions::from_header(&latest);
            versions.omit_trimmed(&latest);
            let work = ReleaseWork::Values { next: damaged.location, versions, is_purge: true };
            self.state.releases.push_back(Release {
                shard_id: *shard_id,
                sequence: latest.counter.commit.sequence,
                work,
            });
        }
        self.background.needs_checkpoint = true;
        true
    }

    pub(super) fn load_relocations(&mut self) -> Result<(), StoreError> {
        let entries = self.list_metadata(RELOCATION_PREFIX);
        let relocations: Result<_, _> =
            entries.iter().map(|(_, value)| decode::<(u64, u64)>(value)).collect();
        self.relocations = relocations.map_err(|_| StoreError::Undecodable("a relocation".into()))?;
        Ok(())
    }

    /// A source that has removed a value supplies only the header, which this node needs to replay that removal.
    pub(super) fn lacks_retained_value(&self, shard_id: &ShardId, link: &StoredRecord) -> bool {
        link.value_location.is_none()
            && self.find_record(shard_id, &link.header.key).ok().flatten().is_some_and(|latest| {
                self.get_repair_scope(shard_id).includes_value(&latest.header, &link.header)
            })
    }

    /// Overwrites the corrupt value of the intact link `damaged`, whose header `record` has.
    fn restore_value(&mut self, damaged: ChainLink, value_location: u64, record: &Record) -> bool {
        let latest = self.find_record(&damaged.shard_id, &damaged.key).ok().flatten();
        if latest.is_none_or(|latest| latest.header.is_removed(record.header.version)) {
            return false;
        }
        let value = record.value.as_ref().filter(|value| record.header.matches_value(value));
        let is_repaired = value.is_some_and(|value| {
            self.log.restore_entry(value_location, EntryKind::Value, value).unwrap_or(false)
        });
        self.background.statistics.repaired_value_count += u64::from(is_repaired);
        self.damage_search.damaged_links.extend((!is_repaired).then_some(damaged));
        is_repaired
    }

    fn get_repair_scope(&self, shard_id: &ShardId) -> TransferScope {
        let shard = &self.state.shards[shard_id];
        TransferScope::new(0, shard.keeps_values, shard.settled().map_or(0, |settled| settled.head.timestamp))
    }

    /// Returns false if the stored bytes do not permit it.
    fn restore_in_place(&self, location: RecordLocation, header: &RecordHeader) -> Result<bool, StoreError> {
        let ignore_damage = |error| if let StoreError::Damaged(_) = error { Ok(false) } else { Err(error) };
        let (mut frame, mut payload) = (Vec::new(), Vec::new());
        encode_record(&mut payload, location, header, [Some(0); 2]);
        if self.relocations.contains_key(&location) {
            return self.read_record_entry(location).map_or_else(ignore_damage, |_| Ok(false));
        }
        if let Err(error) = self.log.read_bytes(location, FRAME_HEADER_BYTES + payload.len(), &mut frame) {
            return ignore_damage(error);
        }
        let links = frame.get(FRAME_HEADER_BYTES..).and_then(|bytes| salvage_links(location, header, bytes));
        payload.clear();
        encode_record(&mut payload, location, header, links.unwrap_or_default());
        if !is_original_payload(&frame, location, &payload) {
            // This replaces an unreadable block, which would delay every read of a neighbouring entry.
            let _ = self.log.overwrite_bytes(location, &frame[..1]);
            return Ok(false);
        }
        Ok(self.log.restore_entry(location, EntryKind::Record, &payload)?)
    }

    fn relocate_links(&mut self, damaged: &ChainLink, latest: &RecordHeader, links: Vec<Record>) -> bool {
        let scope = self.get_repair_scope(&damaged.shard_id);
        let stored = self.read_record_entry(damaged.location).ok();
        let (mut next_hash, mut verified) = (Some(damaged.hash), Vec::new());
        for Record { header, value } in links {
            let needs_value = scope.includes_value(latest, &header);
            let value = value.filter(|value| needs_value && header.matches_value(value));
            let is_useful = match &stored {
                Some(stored) => verified.is_empty() && value.is_some() && stored.value_location.is_none(),
                None => verified.is_empty() || needs_value == value.is_some(),
            };
            if !is_useful || next_hash != Some(header.compute_hash()) {
                break;
            }
            next_hash = header.previous.filter(|_| !scope.omits_predecessors(latest, &header));
            verified.push((header, value));
        }
        if verified.is_empty()
            || !self.has_reserve_space(verified.iter().map(|(header, _)| u64::from(header.value_size)).sum())
        {
            return false;
        }
        // An empty entry reads as a corrupt record, so the next page is repaired in the same way.
        let mut previous = match stored {
            Some(stored) => stored.previous,
            None => next_hash.map(|_| self.log.append_entry(EntryKind::Record, |_| ()).start),
        };
        for (header, value) in verified.iter().rev() {
            let value_location = value.as_ref().and_then(|value| append_value(&mut self.log, value));
            previous = Some(append_record(&mut self.log, header, previous, value_location));
        }
        let relocation = (damaged.location, previous.expect("verified has a link"));
        self.put_metadata(
            &[RELOCATION_PREFIX, &damaged.location.to_be_bytes()].concat(),
            encode(&relocation),
        );
        self.relocations.extend([relocation]);
        self.state.get_shard_mut(&damaged.shard_id).chain_index.remove_chain(&damaged.key);
        true
    }
}
