//! Read-only questions about a shard's trees and head log.

use jesper_tree::{Hash, KeyRange, Proof, Query, Root, Summary};
use jesper_types::{Head, Key, ShardId};

use super::{Ledger, RecordLocation, StoredRecord};
use crate::ReadError;

impl Ledger {
    /// Proves `query` at `sequence`, which is the settled one or in the tail. Also returns the
    /// locations of the proved entries, in order.
    pub fn prove(&self, shard_id: &ShardId, sequence: u64, query: &Query) -> (Proof, Vec<RecordLocation>) {
        let shard = &self.state.shards[shard_id];
        let root = if sequence + 1 == shard.get_tail_start() {
            shard.settled_root
        } else {
            shard.get_tail_commit(sequence).expect("sequence is the settled one or in the tail").root
        };
        self.forest.prove_with_locations(root, query)
    }

    /// Returns the latest record of `key` at the last head, also if it is a tombstone.
    pub fn find_record(&self, shard_id: &ShardId, key: &Key) -> Result<Option<StoredRecord>, ReadError> {
        let leaf = self.forest.get(self.get_last_root(shard_id), key.as_bytes());
        leaf.map(|leaf| self.read_record(leaf.location)).transpose()
    }

    /// Returns the sequence of the last change to `range` at the last head.
    pub fn get_max_sequence(&self, shard_id: &ShardId, range: &KeyRange) -> Option<u64> {
        self.forest.get_max_sequence(self.get_shard(shard_id)?.get_last_root(), range)
    }

    /// Returns the live key at `index` among those from `start` on, at the last head.
    pub fn find_live_key(&self, shard_id: &ShardId, start: &[u8], index: u64) -> Option<&[u8]> {
        let root = self.get_last_root(shard_id);
        let skipped =
            self.forest.summarize_range(root, &KeyRange { start: Vec::new(), end: Some(start.into()) });
        self.forest.select_by_live_index(root, skipped.live_count + index).map(|(key, _)| key)
    }

    /// Returns the totals at the last head.
    pub fn get_summary(&self, shard_id: &ShardId) -> Summary {
        self.forest.get_summary(self.get_last_root(shard_id))
    }

    pub fn get_settled_summary(&self, shard_id: &ShardId) -> Summary {
        self.forest.get_summary(self.state.shards[shard_id].settled_root)
    }

    /// Returns a key that splits the last head's tree into two non-empty halves.
    pub fn find_median_key(&self, shard_id: &ShardId) -> Option<Vec<u8>> {
        self.forest.get_median_key(self.get_shard(shard_id)?.get_last_root()).map(<[u8]>::to_vec)
    }

    /// Returns the root hash of the last head's tree, restricted to `range`.
    pub fn compute_restricted_root(&mut self, shard_id: &ShardId, range: &KeyRange) -> Hash {
        let root = self.forest.restrict(self.get_last_root(shard_id), range);
        let root_hash = self.forest.get_root_hash(root);
        self.forest.release(root);
        root_hash
    }

    /// Proves the root hashes of both halves of the settled tree, split before `key`.
    pub fn prove_split(&self, shard_id: &ShardId, key: &[u8]) -> jesper_tree::SplitProof {
        self.forest.prove_split(self.state.shards[shard_id].settled_root, key)
    }

    /// Selects a key of the settled tree with its record, uniformly or weighted by its retained bytes.
    pub fn select_record(
        &self,
        shard_id: &ShardId,
        random: u64,
        by_bytes: bool,
    ) -> Option<(&[u8], RecordLocation)> {
        let root = self.get_shard(shard_id)?.settled_root;
        let summary = self.forest.get_summary(root);
        let (key, leaf) = if by_bytes {
            self.forest
                .select_by_byte_offset(root, random.checked_rem(summary.byte_count)?)
                .map(|(key, leaf, _)| (key, leaf))?
        } else {
            self.forest.select_by_index(root, random.checked_rem(summary.leaf_count)?)?
        };
        Some((key, leaf.location))
    }

    /// Returns the location of the latest record of `key` at the settled head.
    pub fn locate_settled_record(&self, shard_id: &ShardId, key: &[u8]) -> Option<RecordLocation> {
        Some(self.forest.get(self.get_shard(shard_id)?.settled_root, key)?.location)
    }

    /// Returns the hash of any head in the shard's log.
    pub fn get_head_hash(&self, shard_id: &ShardId, sequence: u64) -> Option<Hash> {
        let shard = self.get_shard(shard_id).filter(|shard| sequence < shard.next_sequence())?;
        let hash = shard.head_log.create_reader(&self.log).read_hash(sequence);
        hash.inspect_err(|error| self.note_damage(error)).ok()
    }

    /// Returns the path of the head at `sequence` in the log of the first `log_size` heads. Unless
    /// `sequence < log_size <= next_sequence`, the path is empty and proves nothing.
    pub fn prove_head(&self, shard_id: &ShardId, sequence: u64, log_size: u64) -> Vec<Hash> {
        let shard = &self.state.shards[shard_id];
        if sequence >= log_size || log_size > shard.next_sequence() {
            return Vec::new();
        }
        let path = shard.head_log.create_reader(&self.log).prove_inclusion(sequence, log_size);
        path.inspect_err(|error| self.note_damage(error)).unwrap_or_default()
    }

    /// Returns whether each of `heads` has the log root of its predecessors: the shard's log below the first one,
    /// which must not be settled, and the earlier `heads`.
    pub fn has_consistent_log_roots(&self, shard_id: &ShardId, heads: &[&Head]) -> bool {
        let mut head_log = self.state.shards[shard_id].head_log.clone();
        head_log.truncate(
            heads.first().map_or(u64::MAX, |head| head.counter.sequence).min(head_log.get_length()),
        );
        heads.iter().all(|head| {
            let is_next =
                (head.counter.sequence, head.log_root) == (head_log.get_length(), head_log.compute_root());
            head_log.push(head.compute_hash());
            is_next
        })
    }

    fn get_last_root(&self, shard_id: &ShardId) -> Root {
        self.state.shards[shard_id].get_last_root()
    }
}
