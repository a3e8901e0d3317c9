//! The input of an update, and the inner nodes that it has planned but not stored yet.

use std::cell::Cell;
use std::ops::Range;

use super::nodes::NodeId;
use crate::Leaf;
use crate::hashing::KeyHead;
use crate::key_bits::{BitIndex, NO_DIVERGENCE};

pub(super) const BOTH_SIDES: u8 = 2;

pub(super) struct Change<'a> {
    pub key: &'a [u8],
    pub key_head: KeyHead,
    pub leaf: Leaf,
    /// The first bit in which `key` differs from its nearest old key. The merge sets it.
    pub divergence: Cell<BitIndex>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct DirtyNode {
    /// A replacement has the id of the replaced node here until that is vacated.
    pub slot: NodeId,
    /// Each starts as the old subtree on its side, if `has_old_children` says that there is one.
    pub children: [NodeId; 2],
    pub has_old_children: [bool; 2],
    /// The old version's nearest node above this one.
    pub old_parent: Option<NodeId>,
    pub link: Link,
    pub split_bit: u16,
    /// The first bit in which the changed keys differ from each other or from the old keys. It saturates.
    pub path_end_bit: u16,
    /// The side that has changes, or [`BOTH_SIDES`].
    pub side: u8,
    /// The start and the end of the indices of the changes under this node.
    pub change_bounds: [u32; 2],
}

/// Identifies one child of one dirty node.
#[derive(Clone, Copy, Default)]
pub(super) struct Link(u32);

impl<'a> Change<'a> {
    #[inline(always)]
    pub fn new(key: &'a [u8], leaf: Leaf) -> Self {
        Self { key, key_head: KeyHead::new(key), leaf, divergence: Cell::new(NO_DIVERGENCE) }
    }
}

impl DirtyNode {
    /// Whether the old version has a node with the same prefix.
    #[inline(always)]
    pub fn is_replacement(&self) -> bool {
        self.has_old_children == [true; 2]
    }

    #[inline(always)]
    pub fn get_split_bit(&self) -> BitIndex {
        self.split_bit.into()
    }

    #[inline(always)]
    pub fn get_change_indices(&self) -> Range<usize> {
        self.change_bounds[0] as usize..self.change_bounds[1] as usize
    }

    /// Returns `None` if both sides have changes.
    #[inline(always)]
    pub fn get_only_changed_side(&self) -> Option<usize> {
        (self.side < BOTH_SIDES).then_some(self.side.into())
    }

    #[inline(always)]
    pub fn get_unchanged_child(&self) -> Option<NodeId> {
        self.get_only_changed_side().map(|side| self.children[1 - side])
    }
}

impl Link {
    #[inline(always)]
    pub fn new(parent_index: usize, side: usize) -> Self {
        Self((2 * parent_index + side) as u32)
    }

    #[inline(always)]
    pub fn get_parent_index(self) -> usize {
        self.0 as usize / 2
    }

    #[inline(always)]
    pub fn get_side(self) -> usize {
        self.0 as usize % 2
    }

    #[inline(always)]
    pub fn set_child(self, dirty: &mut [DirtyNode], id: NodeId) {
        dirty[self.get_parent_index()].children[self.get_side()] = id;
    }
}
