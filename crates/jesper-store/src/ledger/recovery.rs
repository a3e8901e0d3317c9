//! Opening a ledger: load the checkpoint, then replay the events after it.
//!
//! Replay builds no tree version per settled commit. It collects their leaves and inserts them in large
//! batches, and builds the versions of the remaining tails at the end.

mod damaged_shards;

use std::collections::BTreeMap;
use std::sync::Arc;

use jesper_tree::{Forest, Leaf, Root};
use jesper_types::{Hash, Head, RecordHeader, ShardId};

pub(super) use self::damaged_shards::DamagedShards;
use super::background::Background;
use super::checkpoint::load_checkpoint;
use super::event::Event;
use super::record::{RECORD_FRAME_HINT, create_leaf};
use super::{DurableState, Ledger, StoredRecord};
use crate::log::identity::{ROLLBACK_FILE, is_rollback_marked, mark_rollback, read_identity};
use crate::log::{EntryKind, ReplayCursor, SegmentLog, describe_undecodable_entry, format_disk};
use crate::{Disk, StoreConfig, StoreError};

const MAX_PENDING_LEAVES: usize = 1 << 17;
/// The first format version that sets space aside for removals.
const REMOVAL_SPACE_VERSION: u32 = 3;
const HASHED_BATCH_SIZE: usize = 256;
/// Incarnations are timestamps. The random step keeps a copy of a directory, or a slow clock, from repeating one.
const MAX_INCARNATION_STEP: u64 = 1_000_000;

/// The leaves that replayed events have settled and that the trees still lack.
#[derive(Default)]
struct PendingLeaves {
    by_shard: BTreeMap<ShardId, Vec<(Vec<u8>, Leaf)>>,
    /// Records that wait to be hashed together.
    unhashed: Vec<(ShardId, StoredRecord)>,
    leaf_count: usize,
}

impl PendingLeaves {
    fn hash_records(&mut self) {
        let digests = RecordHeader::compute_hashes(self.unhashed.iter().map(|(_, record)| &record.header));
        for ((shard_id, record), digest) in self.unhashed.drain(..).zip(digests) {
            self.by_shard.entry(shard_id).or_default().push(create_update(&record, digest));
        }
    }
}

impl Ledger {
    /// Moves any earlier store on `disk` to the quarantine, and returns an empty ledger.
    pub fn format(disk: Arc<dyn Disk>, config: StoreConfig, incarnation: u64) -> Result<Self, StoreError> {
        format_disk(&*disk, incarnation)?;
        Self::open(disk, StoreConfig { min_log_position: 0, ..config })
    }

    /// Recovers the ledger on `disk`. All recovered state is durable. If the last batch is damaged, or a record that
    /// it must replay, the ledger keeps the rest under a new incarnation. A store that is damaged elsewhere or undecodable stays unchanged.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Self, StoreError> {
        let identity = read_identity(&*disk)?;
        let initial_state = DurableState { incarnation: identity.incarnation, ..Default::default() };
        let mut forest = Forest::new();
        let (checkpoint, state, garbage) = load_checkpoint(&*disk, &mut forest)?.unwrap_or((
            Default::default(),
            initial_state,
            Default::default(),
        ));
        let (mut log, recovery) = SegmentLog::load(disk.clone(), config, checkpoint.position)?;
        garbage.into_iter().for_each(|garbage| log.release_garbage(garbage));
        let mut ledger = Self {
            log,
            forest,
            state,
            unlogged_settles: Default::default(),
            imports: Default::default(),
            exports: Default::default(),
            next_export_id: 0,
            unreserved_bytes: 0,
            reservations: Default::default(),
            background: Background::new(checkpoint, identity.salt),
            scrubber: Default::default(),
            deferred_reads: Default::default(),
            damage_search: Default::default(),
            header_cache: Default::default(),
            relocations: Default::default(),
            work_meter: Default::default(),
            damage: Default::default(),
        };
        let mut damaged = DamagedShards::default();
        ledger.check_level()?;
        ledger.load_relocations()?;
        let checkpoint_relocations = std::mem::take(&mut ledger.relocations);
        // The level explains an entry that does not decode.
        let replay_result = ledger.replay_events(checkpoint.position, &mut damaged);
        ledger.check_level().and(replay_result)?;
        ledger.rebuild_tails(&mut damaged)?;
        ledger.load_relocations()?;
        if ledger.relocations != checkpoint_relocations {
            // Entries can name the unreachable copies behind a corrupt record.
            ledger.state.shards.values_mut().for_each(|shard| shard.chain_index = Default::default());
        }
        ledger.load_reservations()?;
        ledger.read_archive().try_for_each(|entry| entry.map(drop))?;
        ledger.log.finish_recovery(recovery)?;
        let (position, min_position) = (ledger.durable_position(), ledger.log.config().min_log_position);
        if position < min_position {
            tracing::warn!(
                position,
                min_position,
                "the log has lost synced entries; taking a new incarnation"
            );
            mark_rollback(&*disk)?;
        }
        let importing_ids = Vec::from_iter(ledger.state.import_extents.keys().copied());
        importing_ids.iter().for_each(|shard_id| ledger.abort_import(shard_id));
        ledger.release_orphaned_reservations();
        if !damaged.is_empty() {
            ledger.quarantine_damaged_shards(&damaged)?;
            mark_rollback(&*disk)?;
            ledger.drop_damaged_shards(damaged);
        }
        if is_rollback_marked(&*disk)? {
            ledger.replace_incarnation(&*disk)?;
        }
        if ledger.update_unreserved_bytes(identity.version < REMOVAL_SPACE_VERSION)
            && let Some(batch) = ledger.take_write_batch()
        {
            ledger.finish_write_batch(batch.execute())?;
        }
        Ok(ledger)
    }

    /// Takes and returns a new incarnation above both the current one and `lower_bound`. The data stays.
    pub fn raise_incarnation(&mut self, lower_bound: u64) -> u64 {
        let step = 1 + self.log.generate_salt() % MAX_INCARNATION_STEP;
        self.record_event(Event::SetIncarnation(self.incarnation().max(lower_bound).saturating_add(step)));
        self.incarnation()
    }

    /// The node may have signed for entries that the log has lost, so it must not join a quorum under its incarnation again.
    fn replace_incarnation(&mut self, disk: &dyn Disk) -> Result<(), StoreError> {
        self.raise_incarnation(0);
        let batch = self.take_write_batch().expect("no batch is in flight");
        self.finish_write_batch(batch.execute())?;
        // On a full disk the file stays, and the next start repeats this.
        if self.durable_position() == self.appended_position() {
            disk.remove_file(ROLLBACK_FILE)?;
            disk.sync_directory()?;
        }
        Ok(())
    }

    fn replay_events(&mut self, mut position: u64, damaged: &mut DamagedShards) -> Result<(), StoreError> {
        let mut cursor = ReplayCursor::new(position);
        let mut pending = PendingLeaves::default();
        while let Some((extent, kind, payload)) = cursor.read_next(&mut self.log)? {
            let mut event = match kind {
                EntryKind::PutCommit => {
                    Event::AppendCommit(self.decode_put_commit(extent.start, payload, damaged)?)
                }
                _ => borsh::from_slice(payload).map_err(|_| describe_undecodable_entry(extent.start))?,
            };
            self.collect_leaves(&mut event, &mut pending, damaged)?;
            self.apply_event(event);
            position = extent.end;
        }
        if position < self.appended_position() {
            self.record_event(Event::Discard(position..self.appended_position()));
        }
        self.insert_leaves(pending)
    }

    /// Collects the leaves that `event` settles, and makes it keep the shard's current tree.
    fn collect_leaves(
        &mut self,
        event: &mut Event,
        pending: &mut PendingLeaves,
        damaged: &mut DamagedShards,
    ) -> Result<(), StoreError> {
        match event {
            Event::Settle { shard_id, sequence, .. } => {
                let last_index = (*sequence - self.state.shards[shard_id].get_tail_start()) as usize;
                for index in 0..=last_index {
                    let commit = &self.state.shards[shard_id].tail[index];
                    for record in self.load_intact_records(shard_id, commit, damaged)? {
                        self.state.shards[shard_id].chain_index.add_link(&record.header, record.location());
                        self.collect_leaf(shard_id, record, pending)?;
                    }
                }
                let shard = self.state.get_shard_mut(shard_id);
                shard.tail[last_index].root = self.forest.retain(shard.settled_root);
            }
            Event::FinishImport { shard_id, imported } => {
                for &location in &imported.leaf_locations {
                    let extent = location..location + RECORD_FRAME_HINT as u64;
                    if let Some(record) =
                        damaged.filter_damage_in(shard_id, extent, self.read_record_entry(location))?
                    {
                        self.state.get_shard_mut(shard_id).chain_index.remove_chain(&record.header.key);
                        self.collect_leaf(shard_id, record, pending)?;
                    }
                }
                imported.root = self.forest.retain(self.state.shards[shard_id].settled_root);
            }
            Event::ReplaceShard { parent_id, successors } => {
                damaged.replace_shard(parent_id, successors);
                self.insert_leaves(std::mem::take(pending))?;
            }
            Event::EraseFreedValues { .. } => self.insert_leaves(std::mem::take(pending))?,
            Event::EraseShard { shard_id } => {
                damaged.replace_shard(shard_id, &[]);
                self.insert_leaves(std::mem::take(pending))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn collect_leaf(
        &mut self,
        shard_id: &ShardId,
        record: StoredRecord,
        pending: &mut PendingLeaves,
    ) -> Result<(), StoreError> {
        if pending.leaf_count == MAX_PENDING_LEAVES {
            self.insert_leaves(std::mem::take(pending))?;
        }
        pending.unhashed.push((*shard_id, record));
        if pending.unhashed.len() == HASHED_BATCH_SIZE {
            pending.hash_records();
        }
        pending.leaf_count += 1;
        Ok(())
    }

    fn insert_leaves(&mut self, mut pending: PendingLeaves) -> Result<(), StoreError> {
        pending.hash_records();
        for (shard_id, updates) in pending.by_shard {
            let root = &mut self.state.get_shard_mut(&shard_id).settled_root;
            let extended = self.forest.update(*root, &updates)?;
            self.forest.release(std::mem::replace(root, extended));
        }
        Ok(())
    }

    fn rebuild_tails(&mut self, damaged: &mut DamagedShards) -> Result<(), StoreError> {
        for shard_id in self.list_shards() {
            let shard = &self.state.shards[&shard_id];
            let mut root = shard.settled_root;
            // A head that is inherited from the parent covers a wider range.
            if let Some(settled) = shard.settled().filter(|settled| settled.head.shard == shard_id)
                && !damaged.contains(&shard_id)
            {
                self.verify_root(root, &settled.head)?;
            }
            for index in 0..shard.tail.len() {
                let commit = &self.state.shards[&shard_id].tail[index];
                let records = self.load_intact_records(&shard_id, commit, damaged)?;
                for record in &records {
                    self.state.shards[&shard_id].chain_index.add_link(&record.header, record.location());
                }
                let updates = Vec::from_iter(
                    records.iter().map(|record| create_update(record, record.header.compute_hash())),
                );
                root = self.forest.update(root, &updates)?;
                if !damaged.contains(&shard_id) {
                    self.verify_root(root, &commit.head)?;
                }
                self.state.get_shard_mut(&shard_id).tail[index].root = root;
            }
        }
        Ok(())
    }

    fn verify_root(&self, root: Root, head: &Head) -> Result<(), StoreError> {
        if self.forest.get_root_hash(root) == head.tree_root {
            return Ok(());
        }
        let (shard_id, sequence) = (head.shard, head.counter.sequence);
        Err(StoreError::Undecodable(format!(
            "shard {shard_id}, whose records do not produce the tree_root of sequence {sequence}"
        )))
    }
}

fn create_update(record: &StoredRecord, digest: Hash) -> (Vec<u8>, Leaf) {
    let header = &record.header;
    (header.key.as_bytes().to_vec(), create_leaf(header, digest, record.location()))
}
