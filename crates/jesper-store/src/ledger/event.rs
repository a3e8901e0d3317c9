//! Events: the logged state changes. A running ledger and recovery apply them with the same code.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::test_hooks::NextLevelValue;
use jesper_types::{CertifiedHead, Descriptor, Receipt, ShardId};

use super::chain_index::IndexedChains;
use super::encoding::{encode_put_commit, is_put_commit};
use super::import::ImportedState;
use super::shard::{ShardState, TailCommit};
use super::{Ledger, RecordLocation};
use crate::log::frame::append_encoded;
use crate::log::{EntryKind, Extent};

/// An event follows the records, values and head blocks that it refers to.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Event {
    SetIncarnation(u64),
    PutMetadata {
        key: Vec<u8>,
        value: Vec<u8>,
    },
    DeleteMetadata {
        key: Vec<u8>,
    },
    CreateShard {
        descriptor: Descriptor,
        keeps_values: bool,
    },
    /// Without successors, this drops the shard.
    ReplaceShard {
        parent_id: ShardId,
        successors: Vec<Descriptor>,
    },
    AppendCommit(TailCommit),
    TruncateTail {
        shard_id: ShardId,
        next_sequence: u64,
    },
    Settle {
        shard_id: ShardId,
        sequence: u64,
        receipts: Vec<Receipt>,
    },
    EvictHeadBlock {
        shard_id: ShardId,
        location: u64,
    },
    ExtendImport {
        shard_id: ShardId,
        extent: Extent,
    },
    AbortImport {
        shard_id: ShardId,
    },
    FinishImport {
        shard_id: ShardId,
        imported: ImportedState,
    },
    /// Frees entries whose event a crash cut off.
    Discard(Extent),
    AppendToArchive(Extent),
    /// Drops the shard, and erases its values as a purge does.
    EraseShard {
        shard_id: ShardId,
    },
    /// Erases the settled values of a shard that keeps none.
    EraseFreedValues {
        shard_id: ShardId,
    },
    /// Follows `FinishImport`, with the entries of the changed keys.
    IndexChains {
        shard_id: ShardId,
        chains: IndexedChains,
    },
    NextLevel(NextLevelValue),
}

impl Ledger {
    /// Logs and applies `event`.
    pub(super) fn record_event(&mut self, event: Event) {
        self.log_settles();
        self.log_event(&event);
        self.apply_event(event);
    }

    /// Logs and applies `commit`, directly after its records. It is independent of the settled head.
    pub(super) fn record_commit(&mut self, commit: TailCommit, only_record: Option<RecordLocation>) {
        let shard = self.state.get_shard_mut(&commit.head.shard);
        if let Some(previous) = shard.last_head().filter(|previous| is_put_commit(&commit, previous)) {
            self.log.append_entry(EntryKind::PutCommit, |buffer| {
                encode_put_commit(buffer, &commit, previous, only_record)
            });
            return shard.push_commit(commit);
        }
        let event = Event::AppendCommit(commit);
        self.log_event(&event);
        self.apply_event(event);
    }

    /// Logs the settled heads that have been applied but not logged, only the latest of each shard.
    pub(super) fn log_settles(&mut self) {
        for shard_id in std::mem::take(&mut self.unlogged_settles) {
            let settled = self.state.shards[&shard_id].settled().expect("the shard has settled");
            let sequence = settled.head.counter.sequence;
            self.log_event(&Event::Settle { shard_id, sequence, receipts: settled.receipts.clone() });
            while let Some(location) =
                self.state.shards[&shard_id].head_log.write_block(&mut self.log, sequence)
            {
                self.record_event(Event::EvictHeadBlock { shard_id, location });
            }
        }
    }

    /// Applies `event`, whose tree version, if it has one, must already be built.
    pub(super) fn apply_event(&mut self, event: Event) {
        match event {
            Event::SetIncarnation(incarnation) => self.state.incarnation = incarnation,
            Event::PutMetadata { key, value } => drop(self.state.metadata.insert(key, value)),
            Event::DeleteMetadata { key } => drop(self.state.metadata.remove(&key)),
            Event::CreateShard { descriptor, keeps_values } => {
                self.state.shards.insert(descriptor.compute_id(), ShardState::new(descriptor, keeps_values));
            }
            Event::ReplaceShard { parent_id, successors } => self.apply_replacement(&parent_id, successors),
            Event::AppendCommit(commit) => self.state.get_shard_mut(&commit.head.shard).push_commit(commit),
            Event::TruncateTail { shard_id, next_sequence } => {
                self.apply_truncation(&shard_id, next_sequence)
            }
            Event::Settle { shard_id, sequence, receipts } => {
                let head =
                    self.state.shards[&shard_id].get_tail_head(sequence).expect("a settled head is logged");
                self.apply_settle(&shard_id, Arc::new(CertifiedHead { head: head.clone(), receipts }));
            }
            Event::EvictHeadBlock { shard_id, location } => {
                self.state.get_shard_mut(&shard_id).head_log.evict_block(location);
            }
            Event::ExtendImport { shard_id, extent } => {
                self.state.import_extents.entry(shard_id).or_default().push(extent);
            }
            Event::AbortImport { shard_id } => {
                for extent in self.state.import_extents.remove(&shard_id).unwrap_or_default() {
                    // A page can start with a sync marker that a compaction has removed, but its last entry is stored.
                    self.log.erase_extent(extent.end - 1..extent.end);
                    self.log.erase_extent(extent);
                }
            }
            Event::FinishImport { shard_id, imported } => self.apply_import(&shard_id, imported),
            Event::AppendToArchive(extent) => self.state.archive.push(extent),
            Event::EraseShard { shard_id } => self.apply_erasure(&shard_id),
            Event::EraseFreedValues { shard_id } => self.queue_value_erasure(&shard_id),
            Event::IndexChains { shard_id, chains } => {
                self.state.get_shard_mut(&shard_id).chain_index.replace_chains(chains);
            }
            Event::Discard(extent) => self.log.erase_extent(extent),
            Event::NextLevel(_) => {}
        }
    }

    fn log_event(&mut self, event: &Event) {
        self.log.append_entry(EntryKind::Event, |buffer| append_encoded(buffer, event));
    }
}
