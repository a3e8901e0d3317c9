//! The order in which many nodes of a tree are hashed.
//!
//! A node's level is above that of its pending children, so the nodes of one level fill SIMD lanes together. A
//! single path has too few nodes per level for that. Its leading blocks depend on no other hash, so they are
//! compressed together in advance, which leaves one serial compression per node.

use std::num::NonZeroU32;

use blake3::BLOCK_LEN;

use super::compression::{Block, LANE_COUNT, MAX_LANE_BLOCKS, compress_lanes, finish_hash, hash_blocks};
use super::{HASH_KEY, MIN_BLOCK_COUNT};
use crate::Hash;

/// Up to this many serial compressions take less time than a SIMD pass over two blocks.
const MAX_NARROW_LEVEL_NODES: usize = 2;
const HASHES_PER_BLOCK: u32 = 2;

/// Identifies a node of a [`NodeHasher`]. It is the node's index plus one.
#[derive(Clone, Copy)]
pub(crate) struct PendingHash(NonZeroU32);

/// Collects the preimages of nodes, children first, and hashes them together. A pending hash can be the child of
/// at most one node.
#[derive(Default)]
pub(crate) struct NodeHasher {
    blocks: Vec<Block>,
    preimages: Vec<Preimage>,
    /// The number of nodes per level, and after sorting the end of each level in `sorted`.
    levels: Vec<u32>,
    sorted: Vec<Preimage>,
    narrow: Vec<Preimage>,
}

#[derive(Clone, Copy, Default)]
struct Preimage {
    first_block: u32,
    /// Where in `blocks` the hash goes, in hashes: into the parent's preimage, or else over the node's own.
    destination: u32,
    block_count: u16,
    level: u16,
}

impl NodeHasher {
    pub fn with_capacity(node_count: usize) -> Self {
        Self {
            blocks: Vec::with_capacity(node_count * MIN_BLOCK_COUNT),
            preimages: Vec::with_capacity(node_count),
            levels: Vec::with_capacity(node_count),
            ..Self::default()
        }
    }

    /// Computes the hashes of all nodes. Call [`Self::clear`] before adding more.
    pub fn hash_nodes(&mut self) {
        self.sort_by_level();
        if self.levels.len() == 1 {
            return compress_preimages(&mut self.blocks, &mut self.sorted, true);
        }
        let levels = self
            .levels
            .iter()
            .scan(0, |start, &end| Some(std::mem::replace(start, end as usize)..end as usize));
        self.narrow.reserve(self.levels.len() * MAX_NARROW_LEVEL_NODES);
        for level in levels.clone().filter(|level| level.len() <= MAX_NARROW_LEVEL_NODES) {
            self.narrow.extend(self.sorted[level].iter().filter(|preimage| preimage.fits_lane()));
        }
        compress_preimages(&mut self.blocks, &mut self.narrow, false);
        for level in levels {
            if level.len() > MAX_NARROW_LEVEL_NODES {
                compress_preimages(&mut self.blocks, &mut self.sorted[level], true);
            } else {
                self.sorted[level].iter().for_each(|preimage| preimage.finish_hash(&mut self.blocks));
            }
        }
    }

    /// Valid after [`Self::hash_nodes`].
    #[inline(always)]
    pub fn get_hash(&self, pending_hash: PendingHash) -> &Hash {
        &self.blocks.as_flattened().as_chunks().0[self.preimages[pending_hash.index()].destination as usize]
    }

    /// Removes all nodes and keeps the buffers.
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.preimages.clear();
        self.levels.clear();
        self.narrow.clear();
    }

    /// Returns `block_count` zeroed blocks to fill. The hash of `first` will be written to half `first_side` of
    /// the last block, and that of `second` to the other half.
    #[inline(always)]
    pub(super) fn add_preimage(
        &mut self,
        block_count: usize,
        [first, second]: [Option<PendingHash>; 2],
        first_side: usize,
    ) -> (PendingHash, &mut [Block]) {
        let first_block = self.blocks.len();
        // The usual length is a constant, which is zeroed without a call of `memset`.
        self.blocks.extend_from_slice(&[[0; BLOCK_LEN]; MIN_BLOCK_COUNT]);
        (MIN_BLOCK_COUNT..block_count).for_each(|_| self.blocks.push([0; BLOCK_LEN]));

        let mut link_child = |child: Option<PendingHash>, side: usize| {
            let child = &mut self.preimages[child?.index()];
            child.destination = (first_block + block_count - 1) as u32 * HASHES_PER_BLOCK + side as u32;
            Some(child.level + 1)
        };
        let level =
            link_child(first, first_side).unwrap_or(0).max(link_child(second, 1 - first_side).unwrap_or(0));
        match self.levels.get_mut(usize::from(level)) {
            Some(node_count) => *node_count += 1,
            None => self.levels.push(1),
        }
        let pending_hash = PendingHash(NonZeroU32::MIN.saturating_add(self.preimages.len() as u32));
        self.preimages.push(Preimage {
            first_block: first_block as u32,
            destination: first_block as u32 * HASHES_PER_BLOCK,
            block_count: block_count as u16,
            level,
        });
        (pending_hash, &mut self.blocks[first_block..])
    }

    /// A counting sort.
    fn sort_by_level(&mut self) {
        self.levels.iter_mut().fold(0, |start, node_count| start + std::mem::replace(node_count, start));
        self.sorted.resize(self.preimages.len(), Preimage::default());
        for preimage in &self.preimages {
            let end = &mut self.levels[usize::from(preimage.level)];
            self.sorted[*end as usize] = *preimage;
            *end += 1;
        }
    }
}

impl PendingHash {
    #[inline(always)]
    fn index(self) -> usize {
        self.0.get() as usize - 1
    }
}

impl Preimage {
    fn fits_lane(&self) -> bool {
        usize::from(self.block_count) <= MAX_LANE_BLOCKS
    }

    /// If the preimage fits a lane, the chaining value of its leading blocks must have replaced its first bytes.
    fn finish_hash(&self, blocks: &mut [Block]) {
        let hash = match &blocks[self.first_block as usize..][..self.block_count.into()] {
            [first, .., last] if self.fits_lane() => finish_hash(&first.as_chunks().0[0], last),
            preimage => hash_blocks(HASH_KEY, preimage),
        };
        write_hash(blocks, self.destination, &hash);
    }
}

/// Hashes `preimages` if `is_whole_input`, and otherwise prepares them for [`Preimage::finish_hash`].
#[inline(always)]
fn compress_preimages(blocks: &mut [Block], preimages: &mut [Preimage], is_whole_input: bool) {
    preimages.sort_unstable_by_key(|preimage| preimage.block_count);
    for group in preimages.chunk_by(|first, second| first.block_count == second.block_count) {
        if !group[0].fits_lane() {
            group.iter().for_each(|preimage| preimage.finish_hash(blocks));
            continue;
        }
        let block_count = usize::from(group[0].block_count) - usize::from(!is_whole_input);
        for lanes in group.chunks(LANE_COUNT) {
            let offsets = lanes.iter().map(|preimage| preimage.first_block as usize);
            let outputs = compress_lanes(HASH_KEY, blocks, offsets, block_count, is_whole_input);
            for (preimage, output) in lanes.iter().zip(&outputs) {
                let index = if is_whole_input {
                    preimage.destination
                } else {
                    preimage.first_block * HASHES_PER_BLOCK
                };
                write_hash(blocks, index, output);
            }
        }
    }
}

#[inline(always)]
fn write_hash(blocks: &mut [Block], index: u32, hash: &Hash) {
    blocks.as_flattened_mut().as_chunks_mut().0[index as usize] = *hash;
}
