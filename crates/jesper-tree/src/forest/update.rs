//! Batch updates by path copying: their order and limits. `merge` creates the nodes, and `writer` hashes them.

use std::cmp::Reverse;

use super::dirty::Change;
use super::merge::Merger;
use super::nodes::{Inner, NodeId};
use super::{Forest, Root};
use crate::key_bits::{NO_DIVERGENCE, count_whole_bytes, find_divergence};
use crate::leaf::decode_integer;
use crate::{Leaf, MAX_BYTE_COUNT, MAX_DEPTH, MAX_KEY_BYTES, MAX_SEQUENCE, UpdateError};

/// The number of leaves that `build` buffers.
const BUILD_BATCH_LEAVES: usize = 4096;
/// Exceeds the references that an update of a typical key creates, so freeing keeps up with allocation.
const RELEASE_BUDGET_PER_KEY: usize = 128;

impl Forest {
    /// Returns a new version with `updates` inserted or overwritten. `root` stays valid.
    ///
    /// `updates` may be in any order. Of several with one key, the last applies.
    pub fn update<K: AsRef<[u8]>>(&mut self, root: Root, updates: &[(K, Leaf)]) -> Result<Root, UpdateError> {
        self.apply_changes(root, &sort_updates(updates))
    }

    /// Builds a tree from a stream of leaves. Any order is correct; key order is fastest.
    pub fn build<K: AsRef<[u8]>>(
        &mut self,
        leaves: impl IntoIterator<Item = (K, Leaf)>,
    ) -> Result<Root, UpdateError> {
        let mut leaves = leaves.into_iter().peekable();
        let mut root = Root::EMPTY;
        while leaves.peek().is_some() {
            let batch: Vec<_> = leaves.by_ref().take(BUILD_BATCH_LEAVES).collect();
            let result = self.update(root, &batch);
            self.release(root);
            root = result?;
        }
        Ok(root)
    }

    fn apply_changes(&mut self, root: Root, changes: &[Change]) -> Result<Root, UpdateError> {
        if changes.is_empty() {
            return Ok(self.retain(root));
        }
        changes.iter().try_for_each(Change::check_limits)?;
        if !self.nodes.has_capacity(changes.iter().map(|change| change.key.len())) {
            return Err(UpdateError::ForestFull);
        }
        self.nodes.process_due_releases(changes.len() * RELEASE_BUDGET_PER_KEY);

        self.nodes.begin_update(root.0, changes.len());
        let mut merger =
            Merger { nodes: &mut self.nodes, writer: &mut self.writer, dirty: &mut self.dirty, changes };
        let top = merger.merge_batch(root.0);
        self.nodes.finish_update(root.0, top);
        if self.nodes.get_height(top) > MAX_DEPTH {
            let key = self.find_deepening_key(root, top, changes).to_vec();
            self.release(Root(Some(top)));
            return Err(UpdateError::TooDeep { key });
        }
        Ok(Root(Some(top)))
    }

    /// Returns the inserted key that adds the lowest node to the longest path under `id`. That tree must be higher
    /// than `old_root`.
    fn find_deepening_key<'a>(&'a self, old_root: Root, mut id: NodeId, changes: &[Change<'a>]) -> &'a [u8] {
        while let Some(&Inner { children: [left, right], .. }) = self.nodes.get_inner(id) {
            id = std::cmp::max_by_key(left, right, |&child| self.nodes.get_height(child));
        }
        let deepest_key = self.nodes.get_key(id);
        let Some(old_top) = old_root.0.filter(|_| self.get(old_root, deepest_key).is_some()) else {
            return deepest_key;
        };
        let old_path = std::iter::successors(self.nodes.get_inner(old_top), |inner| {
            self.nodes.get_inner(inner.select_child(deepest_key))
        });
        let old_split_bits: Vec<_> = old_path.map(Inner::split_bit).chain([NO_DIVERGENCE]).collect();
        let branches = changes.iter().map(|change| (find_divergence(change.key, deepest_key), change.key));
        let new_branches = branches.filter(|(split_bit, _)| old_split_bits.binary_search(split_bit).is_err());
        new_branches.max().expect("the path of deepest_key has a new node").1
    }
}

impl Change<'_> {
    fn check_limits(&self) -> Result<(), UpdateError> {
        let Leaf { sequence, byte_count, .. } = self.leaf;
        if self.key.len() > MAX_KEY_BYTES {
            return Err(UpdateError::KeyTooLong { key: self.key.to_vec() });
        }
        if sequence > MAX_SEQUENCE || byte_count > MAX_BYTE_COUNT {
            return Err(UpdateError::LeafOutOfRange { key: self.key.to_vec(), sequence, byte_count });
        }
        Ok(())
    }
}

/// Returns the last update of each key, in key order.
fn sort_updates<K: AsRef<[u8]>>(updates: &[(K, Leaf)]) -> Vec<Change<'_>> {
    if let [(key, leaf)] = updates {
        return vec![Change::new(key.as_ref(), *leaf)];
    }
    let get_key = |index: usize| updates[index].0.as_ref();
    let shared_bit_count = (1..updates.len()).map(|index| find_divergence(get_key(0), get_key(index))).min();
    let shared_byte_count = count_whole_bytes(shared_bit_count.unwrap_or(0));
    // The eight bytes after the shared prefix decide most comparisons without a memory access.
    let abbreviate_key = |index| {
        let suffix = get_key(index).get(shared_byte_count..).unwrap_or_default();
        suffix
            .first_chunk()
            .map_or_else(|| decode_integer(suffix).swap_bytes(), |&word| u64::from_be_bytes(word))
    };
    let mut order: Vec<_> = (0..updates.len()).map(|index| (abbreviate_key(index), index)).collect();
    order.sort_unstable_by_key(|&(abbreviation, _)| abbreviation);
    for ties in order.chunk_by_mut(|first, second| first.0 == second.0) {
        ties.sort_unstable_by_key(|&(_, index)| (get_key(index), Reverse(index)));
    }
    order.dedup_by(|first, second| first.0 == second.0 && get_key(first.1) == get_key(second.1));
    order.into_iter().map(|(_, index)| Change::new(get_key(index), updates[index].1)).collect()
}
