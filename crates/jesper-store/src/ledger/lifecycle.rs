//! Creating shards, dropping them, and replacing them with their successors.

use std::sync::Arc;

use jesper_tree::{KeyRange, Root};
use jesper_types::{CertifiedHead, Descriptor, ShardId};

use super::event::Event;
use super::release::{Release, ReleaseWork};
use super::{Ledger, ShardState};

impl Ledger {
    pub fn list_shards(&self) -> Vec<ShardId> {
        let mut shard_ids = Vec::from_iter(self.state.shards.keys().copied());
        shard_ids.sort_unstable();
        shard_ids
    }

    pub fn get_shard(&self, shard_id: &ShardId) -> Option<&ShardState> {
        self.state.shards.get(shard_id)
    }

    /// Creates a shard with an empty log and tree, unless it is already held.
    pub fn create_shard(&mut self, descriptor: &Descriptor, keeps_values: bool) {
        if self.get_shard(&descriptor.compute_id()).is_none() {
            self.record_event(Event::CreateShard { descriptor: descriptor.clone(), keeps_values });
        }
    }

    /// Removes a shard, if it is held. Background work frees its records and erases its values.
    pub fn drop_shard(&mut self, shard_id: &ShardId) {
        self.derive_successors(shard_id, &[]);
    }

    /// Removes a shard that is held. Background work erases its values, however little space that returns.
    /// The caller must create the shard again. Its space stays reserved until [`Self::release_reservation`].
    pub fn erase_shard(&mut self, shard_id: &ShardId) {
        self.abort_import(shard_id);
        self.reserve_shard_space(shard_id);
        self.record_event(Event::EraseShard { shard_id: *shard_id });
    }

    pub(super) fn apply_erasure(&mut self, shard_id: &ShardId) {
        self.apply_truncation(shard_id, 0);
        self.queue_value_erasure(shard_id);
        self.apply_replacement(shard_id, Vec::new());
    }

    /// Has background work erase the settled values, which a shard without `keeps_values` has only freed.
    /// Does nothing for any other shard.
    pub fn erase_freed_values(&mut self, shard_id: &ShardId) {
        if !self.state.shards[shard_id].keeps_values {
            self.record_event(Event::EraseFreedValues { shard_id: *shard_id });
        }
    }

    pub(super) fn queue_value_erasure(&mut self, shard_id: &ShardId) {
        let leaves = self.forest.iter_from(self.state.shards[shard_id].settled_root, &[], None);
        let mut locations = Vec::from_iter(leaves.map(|(_, leaf)| leaf.location));
        // The work starts at the last location, so it reads the log forwards.
        locations.sort_unstable_by_key(|&location| std::cmp::Reverse(location));
        let work = ReleaseWork::ChainValues(locations);
        self.state.releases.push_back(Release { shard_id: *shard_id, sequence: 0, work });
    }

    /// Replaces the parent with those `successors` that are not held yet, in O(tree depth). Each starts
    /// from the parent's settled state, restricted to its range. Their ranges must be disjoint.
    pub fn derive_successors(&mut self, parent_id: &ShardId, successors: &[Descriptor]) {
        if self.get_shard(parent_id).is_some() {
            self.abort_import(parent_id);
            self.record_event(Event::ReplaceShard { parent_id: *parent_id, successors: successors.to_vec() });
            self.divide_reservation(parent_id, successors);
        }
    }

    pub(super) fn apply_replacement(&mut self, parent_id: &ShardId, mut successors: Vec<Descriptor>) {
        self.apply_truncation(parent_id, 0);
        let mut parent = self.state.shards.remove(parent_id).expect("the shard is held");
        self.exports.retain(|_, (shard_id, _)| shard_id != parent_id);
        self.scrubber.forget_chain();
        self.damage_search.forget_shard(parent_id);

        successors.retain(|descriptor| self.get_shard(&descriptor.compute_id()).is_none());
        self.scrubber.move_erasure(parent_id, &successors);
        successors.sort_by(|first, second| first.range.start.cmp(&second.range.start));
        for range in list_uncovered_ranges(&successors) {
            let root = self.forest.restrict(parent.settled_root, &range);
            if root != Root::EMPTY {
                let work = ReleaseWork::Tree { root };
                self.state.releases.push_back(Release { shard_id: *parent_id, sequence: 0, work });
            }
        }
        let base = parent
            .settled()
            .map(|settled| CertifiedHead { head: settled.head.clone(), receipts: Vec::new() });
        let base = base.map(Arc::new);
        for descriptor in successors {
            let successor = ShardState {
                settled: base.clone(),
                settled_root: self.forest.restrict(parent.settled_root, &descriptor.range),
                head_log: parent.head_log.clone(),
                term_heads: parent.term_heads.clone(),
                chain_index: parent.chain_index.extract_range(&descriptor.range),
                ..ShardState::new(descriptor, parent.keeps_values)
            };
            self.state.shards.insert(successor.descriptor.compute_id(), successor);
        }
        self.forest.release(parent.settled_root);
        for extent in
            parent.head_log.list_unshared_blocks(self.state.shards.values().map(|shard| &shard.head_log))
        {
            self.log.free_extent(extent);
        }
    }
}

/// Returns the key ranges before, between and after the sorted `successors`. Some may be empty.
fn list_uncovered_ranges(successors: &[Descriptor]) -> Vec<KeyRange> {
    let starts = std::iter::once(Some(Vec::new()))
        .chain(successors.iter().map(|successor| successor.range.end.clone()));
    let ends = successors.iter().map(|successor| Some(successor.range.start.clone())).chain([None]);
    starts.zip(ends).filter_map(|(start, end)| Some(KeyRange { start: start?, end })).collect()
}
