//! The memory layout and allocation of nodes.
//!
//! An inner node is one cache line and stores no key prefix: any key below it supplies that. A leaf
//! is 56 bytes plus its key, and its hash is recomputed when needed.

mod references;
mod relocation;
mod transitions;

use std::ops::Range;

use super::LeafTotals;
use super::arena::{Arena, prefetch_address};
use crate::hashing::Commitment;
use crate::key_bits::{BitIndex, SYMBOL_BITS, get_bit};
use crate::leaf::{PackedSummary, decode_integer, encode_u48};
use crate::{Hash, Leaf, MAX_DEPTH, MAX_KEY_BYTES, Summary};

const LEAF_FLAG: u32 = 1 << 31;
const MAX_LEAF_WORDS: usize = LEAF_FLAG as usize;
const WORD_BYTES: usize = 8;
/// A prefetch that misses the TLB does not retire before its page walk ends. Misses therefore overlap only
/// if their prefetches are issued back to back; a fixed distance ahead of the work gains nothing.
const PREFETCH_BURST: usize = 64;
/// The inner nodes of one 4 KiB page. A virtual machine can have TLB entries of that size despite huge pages.
const INNERS_PER_PAGE: usize = 64;
/// A page holds about this many levels of a subtree, so that a path through them needs one TLB entry.
const LEVELS_PER_TIER: u32 = 5;
const TIER_COUNT: usize = (u32::BITS / LEVELS_PER_TIER + 1) as usize;
/// A node of an upper tier takes an unused slot while at most this many others are free.
const MAX_BYPASSED_SLOTS: usize = 1024;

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
    /// The slots of each tier's latest page that were never allocated.
    unused_inners: [Range<u32>; TIER_COUNT],
    /// Indexed by the leaf's size in words.
    free_leaves: Vec<Vec<NodeId>>,
    references: references::References,
    transitions: transitions::Transitions,
    used_bytes: usize,
    /// Indexed by `Leaf::is_live`.
    pub leaf_totals: [LeafTotals; 2],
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
    /// Returns a stand-in for the leaf with `commitment`.
    #[inline(always)]
    pub fn from_commitment(commitment: Commitment) -> Self {
        Self { commitment, ..Self::default() }
    }

    /// Returns the summary and the height of the parent of both nodes. The height saturates above [`MAX_DEPTH`].
    #[inline(always)]
    pub fn combine(&self, other: &Self) -> (PackedSummary, usize) {
        let height = 1 + self.height().max(other.height()).min(MAX_DEPTH);
        (self.commitment.summary.combine(other.commitment.summary), height)
    }

    /// The index of the first bit in which the keys under this node differ.
    #[inline(always)]
    pub fn split_bit(&self) -> BitIndex {
        decode_integer(&self.shape[..2]) as BitIndex & ((1 << HEIGHT_SHIFT) - 1)
    }

    #[inline(always)]
    pub fn height(&self) -> usize {
        decode_integer(&self.shape) as usize >> HEIGHT_SHIFT
    }

    #[inline(always)]
    fn replace_child(&mut self, old_child: NodeId, new_child: NodeId) {
        let replace = |child| std::hint::select_unpredictable(child == old_child, new_child, child);
        self.children = [replace(self.children[0]), replace(self.children[1])];
    }

    #[inline(always)]
    pub fn select_child(&self, key: &[u8]) -> NodeId {
        std::hint::select_unpredictable(
            get_bit(key, self.split_bit()) == 0,
            self.children[0],
            self.children[1],
        )
    }
}

impl Nodes {
    #[inline(always)]
    pub fn get_inner(&self, id: NodeId) -> Option<&Inner> {
        (!id.is_leaf()).then(|| &self.inners[id.index()])
    }

    /// Returns all inner nodes, and the index of `id` among them unless it is a leaf.
    #[inline(always)]
    pub fn locate_inner(&self, id: NodeId) -> (&[Inner], usize) {
        (&self.inners, id.0 as usize)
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
        self.get_inner(id).map_or(0, Inner::height)
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    /// Whether leaves with `key_lengths` and their paths are certain to get valid ids.
    pub fn has_capacity(&self, key_lengths: impl Iterator<Item = usize>) -> bool {
        let word_count: usize = key_lengths.map(count_leaf_words).sum();
        // One version has fewer than 2^29 leaves, so it adds fewer than 2^29 inner nodes.
        self.leaf_words.len() + word_count <= MAX_LEAF_WORDS && self.inners.len() <= 1 << 30
    }

    /// Creates a leaf with one reference.
    pub fn create_leaf(&mut self, key: &[u8], leaf: &Leaf) -> NodeId {
        let word_count = count_leaf_words(key.len());
        self.prefetch_free_slots(self.free_leaves.get(word_count).map_or(&[], Vec::as_slice));
        let id = self.allocate_leaf(word_count);
        self.used_bytes += word_count * WORD_BYTES;
        let totals = &mut self.leaf_totals[usize::from(leaf.is_live)];
        totals.leaf_count += 1;
        totals.key_bytes += key.len() as u64;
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

    /// Returns a slot that the caller must pass to [`Self::write_inner`], for a node above about `leaf_count` leaves.
    ///
    /// Nodes of similar sizes share pages, so keys that are inserted in order fill each page with part of one subtree.
    #[inline(always)]
    pub fn allocate_inner(&mut self, leaf_count: u64) -> NodeId {
        self.prefetch_free_slots(&self.free_inners);
        self.used_bytes += size_of::<Inner>();
        let tier = (leaf_count.ilog2() / LEVELS_PER_TIER) as usize;
        let can_reuse = tier == 0 || self.free_inners.len() > MAX_BYPASSED_SLOTS;
        self.free_inners.pop_if(|_| can_reuse).unwrap_or_else(|| self.take_unused_inner(tier))
    }

    /// Fills `slot` with an unhashed inner node that has one reference. It takes over one reference to each child.
    #[inline(always)]
    pub fn write_inner(
        &mut self,
        slot: NodeId,
        split_bit: BitIndex,
        children: [NodeId; 2],
        summary: PackedSummary,
        height: usize,
    ) {
        let inner = &mut self.inners[slot.index()];
        let [shape @ .., _] = (split_bit | (height as u32) << HEIGHT_SHIFT).to_le_bytes();
        (inner.commitment.summary, inner.children) = (summary, children);
        (inner.shape, inner.reference_count) = (shape, 1);
    }

    #[inline(always)]
    pub fn set_hash(&mut self, id: NodeId, hash: &Hash) {
        self.inners[id.index()].commitment.hash = *hash;
    }

    pub fn set_location(&mut self, id: NodeId, location: u64) {
        self.get_leaf_bytes_mut(id)[LOCATION].copy_from_slice(&location.to_le_bytes());
    }

    #[inline(never)]
    fn take_unused_inner(&mut self, tier: usize) -> NodeId {
        NodeId(self.unused_inners[tier].next().unwrap_or_else(|| {
            let start = self.inners.allocate(INNERS_PER_PAGE) as u32;
            self.unused_inners[tier] = start + 1..start + INNERS_PER_PAGE as u32;
            start
        }))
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

    /// Prefetches the first cache line of `id`, without a branch on its kind.
    #[inline(always)]
    pub fn prefetch_header(&self, id: NodeId) {
        let addresses = (self.leaf_words.get_address(id.index()), self.inners.get_address(id.index()));
        prefetch_address(std::hint::select_unpredictable(id.is_leaf(), addresses.0, addresses.1));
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
        self.leaf_words[id.index()..].as_flattened()
    }

    #[inline(always)]
    fn get_leaf_bytes_mut(&mut self, id: NodeId) -> &mut [u8] {
        self.leaf_words[id.index()..].as_flattened_mut()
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
