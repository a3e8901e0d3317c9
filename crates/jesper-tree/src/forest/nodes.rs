//! The memory layout, allocation and reference counts of nodes.
//!
//! An inner node is one cache line and stores no key prefix: any key below it supplies that. A leaf
//! is 56 bytes plus its key, and its hash is recomputed when needed.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use super::arena::Arena;
use crate::hashing::Commitment;
use crate::key_bits::{BitIndex, SYMBOL_BITS, get_bit};
use crate::leaf::{decode_integer, encode_u48};
use crate::{Hash, Leaf, MAX_KEY_BYTES, Summary};

const LEAF_FLAG: u32 = 1 << 31;
/// Leaves room for the unused ends of chunks below the 31-bit limit of a leaf index.
const MAX_LEAF_WORDS: usize = (1 << 31) - (1 << 20);
const WORD_BYTES: usize = 8;
/// A prefetch that misses the TLB does not retire before its page walk ends. Misses therefore overlap only
/// if their prefetches are issued back to back; a fixed distance ahead of the work gains nothing.
const PREFETCH_BURST: usize = 64;

// Byte offsets within a leaf.
const KEY_LENGTH: Range<usize> = 0..2;
const REFERENCE_COUNT: usize = 2;
const IS_LIVE: usize = 3;
const BYTE_COUNT: Range<usize> = 4..10;
const SEQUENCE: Range<usize> = 10..16;
const DIGEST: Range<usize> = 16..48;
const LOCATION: Range<usize> = 48..56;
const KEY_OFFSET: usize = 56;

// `Inner::shape` holds the split bit below the height.
const HEIGHT_SHIFT: u32 = 14;
const MAX_STORED_HEIGHT: usize = (1 << 10) - 1;
const _: () = assert!(MAX_KEY_BYTES as u32 * SYMBOL_BITS < 1 << HEIGHT_SHIFT && size_of::<Inner>() == 64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct NodeId(u32);

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
pub(crate) struct Inner {
    pub commitment: Commitment,
    pub children: [NodeId; 2],
    shape: [u8; 3],
    reference_count: u8,
}

#[derive(Default)]
pub(crate) struct Nodes {
    inners: Arena<Inner>,
    leaf_words: Arena<[u8; WORD_BYTES]>,
    free_inners: Vec<NodeId>,
    /// Indexed by the leaf's size in words.
    free_leaves: Vec<Vec<NodeId>>,
    /// References beyond the 255 that a node counts itself.
    overflow_references: HashMap<NodeId, u64>,
    /// References that were given up and are not subtracted yet.
    pending_releases: VecDeque<NodeId>,
    used_bytes: usize,
}

impl NodeId {
    #[inline(always)]
    pub fn is_leaf(self) -> bool {
        self.0 & LEAF_FLAG != 0
    }

    #[inline(always)]
    fn index(self) -> usize {
        (self.0 & !LEAF_FLAG) as usize
    }
}

impl Inner {
    /// The index of the first bit in which the keys under this node differ.
    #[inline(always)]
    pub fn split_bit(&self) -> BitIndex {
        decode_integer(&self.shape[..2]) as BitIndex & ((1 << HEIGHT_SHIFT) - 1)
    }

    #[inline(always)]
    pub fn select_child(&self, key: &[u8]) -> NodeId {
        self.children[get_bit(key, self.split_bit())]
    }
}

impl Nodes {
    #[inline(always)]
    pub fn get_inner(&self, id: NodeId) -> Option<&Inner> {
        (!id.is_leaf()).then(|| &self.inners[id.index()])
    }

    #[inline(always)]
    pub fn get_key(&self, id: NodeId) -> &[u8] {
        let bytes = self.get_leaf_bytes(id);
        &bytes[KEY_OFFSET..][..decode_integer(&bytes[KEY_LENGTH]) as usize]
    }

    #[inline(always)]
    pub fn get_leaf(&self, id: NodeId) -> Leaf {
        let bytes = &self.get_leaf_bytes(id)[..KEY_OFFSET];
        Leaf {
            digest: bytes[DIGEST].try_into().expect("DIGEST spans 32 bytes"),
            sequence: decode_integer(&bytes[SEQUENCE]),
            byte_count: decode_integer(&bytes[BYTE_COUNT]),
            is_live: bytes[IS_LIVE] != 0,
            location: decode_integer(&bytes[LOCATION]),
        }
    }

    #[inline(always)]
    pub fn get_summary(&self, id: NodeId) -> Summary {
        match self.get_inner(id) {
            Some(inner) => Summary::unpack(&inner.commitment.summary),
            None => Summary::from(&self.get_leaf(id)),
        }
    }

    /// Returns the number of inner nodes on the longest path from `id` to a leaf.
    #[inline(always)]
    pub fn get_height(&self, id: NodeId) -> usize {
        self.get_inner(id).map_or(0, |inner| decode_integer(&inner.shape) as usize >> HEIGHT_SHIFT)
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Whether leaves with `key_lengths` and their paths are certain to get valid ids.
    pub fn has_capacity(&self, key_lengths: impl Iterator<Item = usize>) -> bool {
        let word_count: usize = key_lengths.map(count_leaf_words).sum();
        // One version has fewer than 2^29 leaves, so it adds fewer than 2^29 inner nodes.
        self.leaf_words.get_end_index() + word_count <= MAX_LEAF_WORDS
            && self.inners.get_end_index() <= 1 << 30
    }

    /// Creates a leaf with one reference.
    pub fn create_leaf(&mut self, key: &[u8], leaf: &Leaf) -> NodeId {
        let word_count = count_leaf_words(key.len());
        self.prefetch_free_slots(self.free_leaves.get(word_count).map_or(&[], Vec::as_slice));
        let id = self.allocate_leaf(word_count);
        self.used_bytes += word_count * WORD_BYTES;
        let bytes = &mut self.get_leaf_bytes_mut(id)[..KEY_OFFSET + key.len()];
        bytes[KEY_OFFSET..].copy_from_slice(key);
        bytes[KEY_LENGTH].copy_from_slice(&(key.len() as u16).to_le_bytes());
        bytes[REFERENCE_COUNT] = 1;
        bytes[IS_LIVE] = leaf.is_live.into();
        bytes[BYTE_COUNT].copy_from_slice(&encode_u48(leaf.byte_count));
        bytes[SEQUENCE].copy_from_slice(&encode_u48(leaf.sequence));
        bytes[DIGEST].copy_from_slice(&leaf.digest);
        bytes[LOCATION].copy_from_slice(&leaf.location.to_le_bytes());
        id
    }

    /// Creates an unhashed inner node with one reference. It takes over one reference to each child.
    pub fn create_inner(&mut self, split_bit: BitIndex, children: [NodeId; 2]) -> NodeId {
        let [left, right] = children;
        let summary = self.get_summary(left).combine(self.get_summary(right));
        let height = (1 + self.get_height(left).max(self.get_height(right))).min(MAX_STORED_HEIGHT);
        let [shape @ .., _] = (split_bit | (height as u32) << HEIGHT_SHIFT).to_le_bytes();
        self.prefetch_free_slots(&self.free_inners);
        let id = self.allocate_inner();
        self.used_bytes += size_of::<Inner>();
        let commitment = Commitment::new(Hash::default(), summary);
        self.inners[id.index()] = Inner { commitment, children, shape, reference_count: 1 };
        id
    }

    /// Moves `child` to a free slot if only `parent` refers to it. The next node of its size takes its slot.
    ///
    /// A replacement then lies where its predecessor did, so updates keep the tree's memory locality, and the
    /// nodes that the next release frees occupy the same few slots every time.
    #[inline(always)]
    pub fn vacate_slot(&mut self, parent: Option<NodeId>, child: NodeId) {
        let Some(parent) = parent.filter(|_| *self.get_reference_count_mut(child) == 1) else { return };
        let moved = if child.is_leaf() {
            let word_count = count_leaf_words(self.get_key(child).len());
            let moved = self.allocate_leaf(word_count);
            (0..word_count).for_each(|word| {
                self.leaf_words[moved.index() + word] = self.leaf_words[child.index() + word]
            });
            self.get_free_leaves(word_count).push(child);
            moved
        } else {
            let moved = self.allocate_inner();
            self.inners[moved.index()] = self.inners[child.index()];
            self.free_inners.push(child);
            moved
        };
        let children = &mut self.inners[parent.index()].children;
        children[usize::from(children[1] == child)] = moved;
    }

    pub fn set_hash(&mut self, id: NodeId, hash: &Hash) {
        self.inners[id.index()].commitment.hash = *hash;
    }

    pub fn set_location(&mut self, id: NodeId, location: u64) {
        self.get_leaf_bytes_mut(id)[LOCATION].copy_from_slice(&location.to_le_bytes());
    }

    #[inline]
    pub fn retain(&mut self, id: NodeId) -> NodeId {
        match self.get_reference_count_mut(id) {
            0 => panic!("{id:?} is retained after its last release"),
            &mut u8::MAX => *self.overflow_references.entry(id).or_default() += 1,
            count => *count += 1,
        }
        id
    }

    /// Gives up one reference. It takes effect in [`Self::process_releases`].
    pub fn queue_release(&mut self, id: NodeId) {
        self.pending_releases.push_back(id);
    }

    /// Subtracts at most `budget` queued references. The breadth-first order lets cache misses overlap.
    pub fn process_releases(&mut self, mut budget: usize) {
        while let burst @ 1.. = self.pending_releases.len().min(PREFETCH_BURST).min(budget) {
            budget -= burst;
            self.pending_releases.range(..burst).for_each(|&id| self.prefetch_node(id));
            for _ in 0..burst {
                let id = self.pending_releases.pop_front().expect("burst is at most the queue length");
                if self.subtract_reference(id) {
                    self.free_node(id);
                }
            }
        }
    }

    #[inline(always)]
    fn allocate_inner(&mut self) -> NodeId {
        self.free_inners.pop().unwrap_or_else(|| NodeId(self.inners.allocate(1) as u32))
    }

    #[inline(always)]
    fn allocate_leaf(&mut self, word_count: usize) -> NodeId {
        let reused = self.get_free_leaves(word_count).pop();
        reused.unwrap_or_else(|| NodeId(self.leaf_words.allocate(word_count) as u32 | LEAF_FLAG))
    }

    #[inline(always)]
    fn get_free_leaves(&mut self, word_count: usize) -> &mut Vec<NodeId> {
        if self.free_leaves.len() <= word_count {
            self.free_leaves.resize(word_count + 1, Vec::new());
        }
        &mut self.free_leaves[word_count]
    }

    #[inline(always)]
    fn prefetch_free_slots(&self, free_list: &[NodeId]) {
        if free_list.len().is_multiple_of(PREFETCH_BURST) {
            free_list.iter().rev().take(PREFETCH_BURST).for_each(|&id| self.prefetch_node(id));
        }
    }

    /// Returns whether that was the last reference.
    #[inline(always)]
    fn subtract_reference(&mut self, id: NodeId) -> bool {
        let count = self.get_reference_count_mut(id);
        assert!(*count > 0, "{id:?} is released more often than it was retained");
        if *count < u8::MAX {
            *count -= 1;
            return *count == 0;
        }
        match self.overflow_references.entry(id) {
            Entry::Vacant(_) => *self.get_reference_count_mut(id) -= 1,
            Entry::Occupied(entry) if *entry.get() == 1 => drop(entry.remove()),
            Entry::Occupied(entry) => *entry.into_mut() -= 1,
        }
        false
    }

    #[inline(always)]
    fn free_node(&mut self, id: NodeId) {
        if let Some(&Inner { children: [left, right], .. }) = self.get_inner(id) {
            self.pending_releases.push_back(left);
            self.pending_releases.push_back(right);
            self.free_inners.push(id);
            self.used_bytes -= size_of::<Inner>();
            return;
        }
        let word_count = count_leaf_words(self.get_key(id).len());
        self.get_free_leaves(word_count).push(id);
        self.used_bytes -= word_count * WORD_BYTES;
    }

    #[inline(always)]
    pub fn prefetch_node(&self, id: NodeId) {
        if id.is_leaf() {
            self.leaf_words.prefetch(id.index(), 0);
            self.leaf_words.prefetch(id.index(), 64);
            self.leaf_words.prefetch(id.index(), KEY_OFFSET + 31);
        } else {
            self.inners.prefetch(id.index(), 0);
        }
    }

    #[inline(always)]
    fn get_reference_count_mut(&mut self, id: NodeId) -> &mut u8 {
        if id.is_leaf() {
            &mut self.leaf_words[id.index()][REFERENCE_COUNT]
        } else {
            &mut self.inners[id.index()].reference_count
        }
    }

    #[inline(always)]
    fn get_leaf_bytes(&self, id: NodeId) -> &[u8] {
        self.leaf_words.get_tail(id.index()).as_flattened()
    }

    #[inline(always)]
    fn get_leaf_bytes_mut(&mut self, id: NodeId) -> &mut [u8] {
        self.leaf_words.get_tail_mut(id.index()).as_flattened_mut()
    }
}

fn count_leaf_words(key_length: usize) -> usize {
    (KEY_OFFSET + key_length).div_ceil(WORD_BYTES)
}

#[cfg(test)]
mod tests {
    use crate::{Forest, Leaf};

    #[test]
    fn overwrite_keeps_the_slot_of_a_leaf_and_the_contents_of_the_old_version() {
        let mut forest = Forest::new();
        let old = forest.build((0..=u8::MAX).map(|key| ([key], Leaf::default()))).unwrap();
        let slot = forest.find_leaf(old, &[7]);
        let leaf = Leaf { sequence: 1, ..Leaf::default() };
        let new = forest.update(old, &[([7], Leaf::default()), ([7], leaf)]).unwrap();
        assert_eq!(forest.find_leaf(new, &[7]), slot);
        assert_eq!([old, new].map(|root| forest.get(root, &[7])), [Leaf::default(), leaf].map(Some));
    }
}
