//! The ledger: all durable shard state of one node.
//!
//! Every change is logged in call order, and recovery yields a prefix of the calls. A change is durable
//! once `durable_position()` reaches the `appended_position()` that followed it; `settle` alone is
//! logged later. The ledger checks structure and roots. Signatures, terms and quorums are the caller's.
//!
//! A `ShardId` argument must name a held shard, unless the method returns an `Option`.

mod abandoned;
mod archive;
mod background;
mod chain_index;
mod chain_walk;
mod checkpoint;
mod damage_search;
mod deferral;
mod encoding;
mod event;
mod export;
mod head_log;
mod header_cache;
mod import;
mod level;
mod lifecycle;
mod link_repair;
mod link_validation;
mod page_reader;
mod query;
mod read_queue;
mod record;
mod recovery;
mod release;
mod reservation;
mod resumption;
mod scrub;
mod shard;
mod space;
mod stage;
mod tail;
mod work_meter;

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;

pub use background::{LOG_BYTES_PER_CHECKPOINT_BYTE, StoreStatistics};
use borsh::{BorshDeserialize, BorshSerialize};
pub use chain_index::IndexedLink;
pub use chain_walk::ExpiryWalks;
pub use damage_search::ChainLink;
pub use deferral::{PrefetchStep, ReadTicket};
pub use export::{Export, MAX_ITEMS_PER_PAGE, TransferItem, TransferPage};
use jesper_tree::Forest;
use jesper_types::ShardId;
pub use page_reader::PageReader;
pub use read_queue::ReadAccount;
pub use record::{RecordLocation, StoredRecord};
pub use resumption::ResumePoint;
pub use shard::ShardState;
pub use stage::StagedCommit;
pub use tail::AppliedBatch;

use self::event::Event;
use crate::StoreError;
use crate::log::{Extent, SegmentLog};

pub struct Ledger {
    log: SegmentLog,
    forest: Forest,
    state: DurableState,
    /// Shards whose settled head is newer than the one in the log.
    unlogged_settles: BTreeSet<ShardId>,
    imports: BTreeMap<ShardId, import::Import>,
    /// The shard and the settled sequence that each export pins, by export id.
    exports: BTreeMap<u64, (ShardId, u64)>,
    next_export_id: u64,
    /// The part of the space for removals that an upgraded store does not set aside.
    unreserved_bytes: u64,
    reservations: reservation::Reservations,
    background: background::Background,
    scrubber: scrub::Scrubber,
    deferred_reads: deferral::DeferredReads,
    damage_search: damage_search::DamageSearch,
    header_cache: header_cache::HeaderCache,
    relocations: link_repair::Relocations,
    work_meter: work_meter::WorkMeter,
    /// The first error that no retry can remove. It ends the ledger's use.
    damage: OnceCell<StoreError>,
}

/// What a checkpoint stores besides the trees' leaves, and what events change.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct DurableState {
    incarnation: u64,
    metadata: BTreeMap<Vec<u8>, Vec<u8>>,
    archive: Vec<Extent>,
    /// Its iteration order is random, and must not affect any result.
    shards: foldhash::HashMap<ShardId, ShardState>,
    /// The predecessor of each record that was imported before its predecessor.
    deferred_links: BTreeMap<RecordLocation, RecordLocation>,
    /// What each unfinished import has written, to be freed if it is aborted.
    import_extents: BTreeMap<ShardId, Vec<Extent>>,
    releases: VecDeque<release::Release>,
}

impl Ledger {
    pub fn incarnation(&self) -> u64 {
        self.state.incarnation
    }

    pub fn appended_position(&self) -> u64 {
        self.log.appended_position()
    }

    /// Never decreases, even across restarts.
    pub fn durable_position(&self) -> u64 {
        self.log.durable_position()
    }

    pub fn put_metadata(&mut self, key: &[u8], mut value: Vec<u8>) {
        // `encode` reserves 1 KiB, and the value stays in memory.
        value.shrink_to_fit();
        self.record_event(Event::PutMetadata { key: key.to_vec(), value });
    }

    pub fn get_metadata(&self, key: &[u8]) -> Option<&[u8]> {
        self.state.metadata.get(key).map(Vec::as_slice)
    }

    pub fn delete_metadata(&mut self, key: &[u8]) {
        if self.state.metadata.contains_key(key) {
            self.record_event(Event::DeleteMetadata { key: key.to_vec() });
        }
    }

    /// Returns the entries whose key starts with `prefix`, in key order.
    pub fn list_metadata(&self, prefix: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
        self.iterate_metadata(prefix).map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    fn iterate_metadata(&self, prefix: &[u8]) -> impl Iterator<Item = (&Vec<u8>, &Vec<u8>)> {
        let entries = self.state.metadata.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        entries.take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// Remembers `error` if a retry cannot succeed, so that the next background batch stops the node.
    fn note_damage(&self, error: &StoreError) {
        let error = match error {
            StoreError::Damaged(cause) => StoreError::Damaged(cause.clone()),
            StoreError::Undecodable(entry) => StoreError::Undecodable(entry.clone()),
            _ => return,
        };
        self.damage.get_or_init(|| error);
    }
}

impl DurableState {
    fn get_shard_mut(&mut self, shard_id: &ShardId) -> &mut ShardState {
        self.shards.get_mut(shard_id).expect("the shard is held")
    }
}
