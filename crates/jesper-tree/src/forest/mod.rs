//! All tree versions of one process, in one arena. Nothing here is durable: the store rebuilds
//! its trees after a restart.

mod arena;
pub(crate) mod descent;
mod dirty;
mod iter;
mod merge;
pub(crate) mod nodes;
mod rank;
mod update;
mod writer;

use std::fmt;

pub use iter::Iter;

use self::nodes::{NodeId, Nodes};
use crate::hashing::{Commitment, commit_leaf, hash_root};
use crate::{Hash, Leaf, Summary};

/// The number of references that one `release` subtracts, which takes about a millisecond.
const RELEASE_BUDGET: usize = 1 << 16;

/// The owner of the nodes of any number of trees and their versions.
#[derive(Default)]
pub struct Forest {
    pub(crate) nodes: Nodes,
    // Both are kept between calls only for their buffers.
    dirty: Vec<dirty::DirtyNode>,
    writer: writer::NodeWriter,
}

/// Totals over leaves of all versions. A leaf that versions share counts once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeafTotals {
    pub leaf_count: u64,
    pub key_bytes: u64,
}

/// A handle to one immutable tree version in a [`Forest`].
///
/// Every method that returns a `Root` gives the caller one reference, to be passed to
/// [`Forest::release`] exactly once. Copying the handle adds no reference; [`Forest::retain`] does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Root(pub(crate) Option<NodeId>);

impl Root {
    /// The empty tree. It is valid in every forest and needs no release.
    pub const EMPTY: Self = Self(None);

    /// Returns the root hash of the empty tree.
    pub fn get_empty_hash() -> Hash {
        hash_root(&Commitment::default())
    }
}

impl Forest {
    /// Creates an empty forest.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a reference to `root` and returns it.
    pub fn retain(&mut self, root: Root) -> Root {
        Root(root.0.map(|id| self.nodes.retain(id)))
    }

    /// Gives up one reference to `root`. In a large forest, later calls of this method and of [`Self::update`]
    /// free the nodes in steps.
    pub fn release(&mut self, root: Root) {
        if let Some(id) = root.0 {
            self.nodes.release_version(id);
        }
        self.nodes.process_due_releases(RELEASE_BUDGET);
    }

    /// Frees all released nodes at once.
    pub fn collect_garbage(&mut self) {
        self.nodes.process_releases(usize::MAX);
    }

    /// Returns the size of all nodes that are not freed.
    pub fn get_used_bytes(&self) -> usize {
        self.nodes.used_bytes()
    }

    /// Returns the totals of the live leaves, or of the tombstones, that are not freed.
    pub fn get_leaf_totals(&self, is_live: bool) -> LeafTotals {
        self.nodes.leaf_totals[usize::from(is_live)]
    }

    /// Returns the leaf of `key`, also if it is a tombstone.
    pub fn get(&self, root: Root, key: &[u8]) -> Option<Leaf> {
        self.find_leaf(root, key).map(|id| self.nodes.get_leaf(id))
    }

    /// Returns the result of [`Self::get`] for each key. In a large tree it is faster than separate calls.
    pub fn get_many<K: AsRef<[u8]>>(&self, root: Root, keys: &[K]) -> Vec<Option<Leaf>> {
        let Some(id) = root.0 else { return vec![None; keys.len()] };
        let mut leaves = Vec::with_capacity(keys.len());
        self.nodes.visit_nearest_leaves(id, keys, K::as_ref, |key, nearest| {
            leaves.push((self.nodes.get_key(nearest) == key.as_ref()).then(|| self.nodes.get_leaf(nearest)));
        });
        leaves
    }

    /// Overwrites the `location` of `key` in `root` and in all versions that share that leaf.
    /// No hash changes. Returns false if `key` is absent.
    pub fn set_location(&mut self, root: Root, key: &[u8], location: u64) -> bool {
        self.find_leaf(root, key).map(|id| self.nodes.set_location(id, location)).is_some()
    }

    /// Calls [`Self::set_location`] for each of `locations` in order. For many keys it is faster than separate calls.
    pub fn set_locations(&mut self, root: Root, locations: &[(&[u8], u64)]) {
        if let [(key, location)] = *locations {
            self.set_location(root, key, location);
        } else if let Some(id) = root.0 {
            let mut leaves = Vec::with_capacity(locations.len());
            self.nodes.visit_nearest_leaves(
                id,
                locations,
                |&(key, _)| key,
                |&(key, location), nearest| {
                    leaves.extend((self.nodes.get_key(nearest) == key).then_some((nearest, location)))
                },
            );
            leaves.into_iter().for_each(|(leaf, location)| self.nodes.set_location(leaf, location));
        }
    }

    /// Returns the hash that commits to all leaves and to the summary. It depends on the contents alone.
    pub fn get_root_hash(&self, root: Root) -> Hash {
        hash_root(&root.0.map_or_else(Commitment::default, |id| self.compute_commitment(id)))
    }

    pub fn get_summary(&self, root: Root) -> Summary {
        root.0.map_or_else(Summary::default, |id| self.nodes.get_summary(id))
    }

    /// Returns the number of inner nodes on the longest path of `root`, which is at most [`crate::MAX_DEPTH`].
    pub fn get_height(&self, root: Root) -> usize {
        root.0.map_or(0, |id| self.nodes.get_height(id))
    }

    pub(crate) fn compute_commitment(&self, id: NodeId) -> Commitment {
        match self.nodes.get_inner(id) {
            Some(inner) => inner.commitment,
            None => commit_leaf(self.nodes.get_key(id), &self.nodes.get_leaf(id)),
        }
    }

    fn find_leaf(&self, root: Root, key: &[u8]) -> Option<NodeId> {
        let mut id = root.0?;
        while let Some(inner) = self.nodes.get_inner(id) {
            id = inner.select_child(key);
        }
        (self.nodes.get_key(id) == key).then_some(id)
    }
}

impl fmt::Debug for Forest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Forest").field("used_bytes", &self.get_used_bytes()).finish_non_exhaustive()
    }
}
