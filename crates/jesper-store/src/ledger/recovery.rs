//! Opening a ledger: load the checkpoint, then replay the events after it.

use std::sync::Arc;

use jesper_tree::{Forest, Root};

use super::background::Background;
use super::checkpoint::load_checkpoint;
use super::event::Event;
use super::record::create_leaf;
use super::shard::TailCommit;
use super::{DurableState, Ledger, RecordLocation, StoredRecord};
use crate::log::identity::read_identity;
use crate::log::{ReplayCursor, SegmentLog, describe_corrupt_entry, format_disk};
use crate::{Disk, StoreConfig, StoreError};

const REBUILD_BATCH_RECORDS: usize = 4096;

impl Ledger {
    /// Deletes any earlier contents of `disk` and returns an empty ledger.
    pub fn format(disk: Arc<dyn Disk>, config: StoreConfig, incarnation: u64) -> Result<Self, StoreError> {
        format_disk(&*disk, incarnation)?;
        Self::open(disk, config)
    }

    /// Recovers the ledger on `disk`. All recovered state is durable.
    pub fn open(disk: Arc<dyn Disk>, config: StoreConfig) -> Result<Self, StoreError> {
        let initial_state =
            DurableState { incarnation: read_identity(&*disk)?.incarnation, ..Default::default() };
        let mut forest = Forest::new();
        let (checkpoint, state, garbage) = load_checkpoint(&*disk, &mut forest)?.unwrap_or((
            Default::default(),
            initial_state,
            Default::default(),
        ));
        let mut log = SegmentLog::open(disk, config, checkpoint.position)?;
        log.release_garbage(garbage);
        let mut ledger = Self {
            log,
            forest,
            state,
            unlogged_settles: Default::default(),
            imports: Default::default(),
            exports: Default::default(),
            next_export_id: 0,
            background: Background::new(checkpoint),
            scrubber: Default::default(),
            damage: Default::default(),
        };
        ledger.rebuild_tails()?;
        ledger.replay_events(checkpoint.position)?;
        ledger.list_shards().iter().for_each(|shard_id| ledger.abort_import(shard_id));
        Ok(ledger)
    }

    fn rebuild_tails(&mut self) -> Result<(), StoreError> {
        for shard_id in self.list_shards() {
            for mut commit in std::mem::take(&mut self.state.get_shard_mut(&shard_id).tail) {
                self.rebuild_commit_root(&mut commit)?;
                self.state.get_shard_mut(&shard_id).tail.push_back(commit);
            }
        }
        Ok(())
    }

    fn replay_events(&mut self, mut position: u64) -> Result<(), StoreError> {
        let mut cursor = ReplayCursor::new(position);
        while let Some((extent, payload)) = cursor.read_next(&mut self.log)? {
            let mut event = borsh::from_slice(payload).map_err(|_| describe_corrupt_entry(extent.start))?;
            match &mut event {
                Event::AppendCommit(commit) => self.rebuild_commit_root(commit)?,
                Event::FinishImport { shard_id, imported } => {
                    let base_root = self.state.shards[shard_id].settled_root;
                    imported.root = self.rebuild_imported_root(base_root, &imported.leaf_locations)?;
                }
                _ => {}
            }
            self.apply_event(event);
            position = extent.end;
        }
        if position < self.durable_position() {
            self.record_event(Event::Discard(position..self.durable_position()));
        }
        Ok(())
    }

    fn rebuild_commit_root(&mut self, commit: &mut TailCommit) -> Result<(), StoreError> {
        let records = self.load_records(&commit.records)?;
        commit.root = self.insert_records(self.state.shards[&commit.head.shard].get_last_root(), &records)?;
        if self.forest.get_root_hash(commit.root) != commit.head.tree_root {
            let (shard_id, sequence) = (commit.head.shard, commit.head.counter.sequence);
            return Err(StoreError::Damaged(format!(
                "shard {shard_id} has a wrong tree at sequence {sequence}"
            )));
        }
        Ok(())
    }

    fn rebuild_imported_root(
        &mut self,
        base_root: Root,
        locations: &[RecordLocation],
    ) -> Result<Root, StoreError> {
        let mut root = self.forest.retain(base_root);
        for batch in locations.chunks(REBUILD_BATCH_RECORDS) {
            let records: Result<Vec<_>, _> =
                batch.iter().map(|&location| self.load_record(location)).collect();
            let extended = self.insert_records(root, &records?)?;
            self.forest.release(std::mem::replace(&mut root, extended));
        }
        Ok(root)
    }

    fn insert_records(&mut self, root: Root, records: &[StoredRecord]) -> Result<Root, StoreError> {
        let updates = records.iter().map(|record @ StoredRecord { header, .. }| {
            (header.key.as_bytes(), create_leaf(header, header.compute_hash(), record.location()))
        });
        Ok(self.forest.update(root, &updates.collect::<Vec<_>>())?)
    }
}
