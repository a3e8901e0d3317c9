//! A shard's Merkle log of head hashes, of which only the recent part is in memory.
//!
//! Each older block of 256 hashes is one segment log entry that also holds the block's upper nodes.
//! Memory keeps the blocks' roots, so the log root needs no disk read, and a path at most one.

use std::collections::VecDeque;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_tree::Hash;
use jesper_tree::log::{PerfectSubtrees, compute_root_with, prove_inclusion_with};

use crate::StoreError;
use crate::log::{EntryKind, Extent, FRAME_HEADER_BYTES, SegmentLog};

const BLOCK_HEIGHT: u32 = 8;
const BLOCK_LEAF_COUNT: u64 = 1 << BLOCK_HEIGHT;
/// Lower inner nodes are computed from the leaves when a path needs them, which nearly halves a block.
const MIN_STORED_HEIGHT: u32 = 4;
/// A block stores its leaves, and then its nodes level by level, without its root.
const BLOCK_BYTES: usize = find_level_start(BLOCK_HEIGHT) * size_of::<Hash>();

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct HeadLog {
    block_locations: Vec<u64>,
    /// Covers every full block, also those still in memory.
    #[borsh(serialize_with = "serialize_leaves", deserialize_with = "deserialize_leaves")]
    block_roots: PerfectSubtrees,
    /// The hashes after the last block on disk. No block is empty, and only the last is not full.
    recent: VecDeque<Block>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Block(
    #[borsh(serialize_with = "serialize_leaves", deserialize_with = "deserialize_leaves")] PerfectSubtrees,
);

impl HeadLog {
    pub fn get_length(&self) -> u64 {
        let partial_length = self.recent.back().map_or(0, |Block(last)| last.leaf_count() % BLOCK_LEAF_COUNT);
        self.block_roots.leaf_count() * BLOCK_LEAF_COUNT + partial_length
    }

    pub fn push(&mut self, head_hash: Hash) {
        if self.get_length().is_multiple_of(BLOCK_LEAF_COUNT) {
            self.recent.push_back(Block::default());
        }
        let Block(last) = self.recent.back_mut().expect("the last block has room");
        last.push(head_hash);
        if last.leaf_count() == BLOCK_LEAF_COUNT {
            self.block_roots.push(last.get_node(BLOCK_HEIGHT, 0));
        }
    }

    /// Keeps the first `length` hashes, which must include all settled ones.
    pub fn truncate(&mut self, length: u64) {
        let recent_length = length - self.get_recent_start();
        self.recent.truncate(recent_length.div_ceil(BLOCK_LEAF_COUNT) as usize);
        if let Some(Block(partial)) = self.recent.get_mut((recent_length / BLOCK_LEAF_COUNT) as usize) {
            partial.truncate(recent_length % BLOCK_LEAF_COUNT);
        }
        self.block_roots.truncate(length / BLOCK_LEAF_COUNT);
    }

    pub fn compute_root(&self) -> Hash {
        compute_root_with(self.get_length(), |height, start| {
            self.get_resident_node(height, start).expect("the root depends only on whole blocks")
        })
    }

    pub fn create_reader<'a>(&'a self, log: &'a SegmentLog) -> HeadLogReader<'a> {
        HeadLogReader { head_log: self, log, block: None }
    }

    /// Writes the oldest block in memory if another whole block has settled after it.
    /// Pass the returned location to `evict_block`.
    pub fn write_block(&self, log: &mut SegmentLog, settled_sequence: u64) -> Option<u64> {
        let write_nodes = |buffer: &mut Vec<u8>| {
            for height in std::iter::once(0).chain(MIN_STORED_HEIGHT..BLOCK_HEIGHT) {
                for index in 0..BLOCK_LEAF_COUNT >> height {
                    buffer.extend_from_slice(&self.recent[0].0.get_node(height, index));
                }
            }
        };
        let is_due = settled_sequence >= self.get_recent_start() + 2 * BLOCK_LEAF_COUNT;
        is_due.then(|| log.append_entry(EntryKind::HeadBlock, write_nodes).start)
    }

    pub fn evict_block(&mut self, location: u64) {
        self.block_locations.push(location);
        self.recent.pop_front();
    }

    /// Returns the extents of the blocks that none of `others` has inherited from a common parent.
    pub fn list_unshared_blocks<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Vec<Extent> {
        let count_shared_blocks = |other: &Self| {
            self.block_locations
                .iter()
                .zip(&other.block_locations)
                .take_while(|(own, other)| own == other)
                .count()
        };
        let unshared = &self.block_locations[others.map(count_shared_blocks).max().unwrap_or(0)..];
        unshared
            .iter()
            .map(|&location| location..location + (FRAME_HEADER_BYTES + BLOCK_BYTES) as u64)
            .collect()
    }

    fn get_recent_start(&self) -> u64 {
        self.block_locations.len() as u64 * BLOCK_LEAF_COUNT
    }

    /// Returns the hash of the `2^height` leaves from `start`, unless it lies inside a block.
    fn get_resident_node(&self, height: u32, start: u64) -> Option<Hash> {
        Some(match height.checked_sub(BLOCK_HEIGHT) {
            Some(upper_height) => self.block_roots.get_node(upper_height, start >> height),
            None => {
                let index = start.checked_sub(self.get_recent_start())?;
                let Block(block) = &self.recent[(index / BLOCK_LEAF_COUNT) as usize];
                block.get_node(height, (index % BLOCK_LEAF_COUNT) >> height)
            }
        })
    }
}

/// Reads any node of a [`HeadLog`], and caches the last block that it read.
pub(super) struct HeadLogReader<'a> {
    head_log: &'a HeadLog,
    log: &'a SegmentLog,
    block: Option<(u64, Bytes)>,
}

impl HeadLogReader<'_> {
    pub fn read_hash(&mut self, sequence: u64) -> Result<Hash, StoreError> {
        self.read_node(0, sequence)
    }

    pub fn prove_inclusion(&mut self, sequence: u64, log_size: u64) -> Result<Vec<Hash>, StoreError> {
        let mut status = Ok(());
        let path = prove_inclusion_with(sequence, log_size, |height, start| {
            self.read_node(height, start).map_err(|error| status = Err(error)).unwrap_or_default()
        });
        status.map(|()| path)
    }

    fn read_node(&mut self, height: u32, start: u64) -> Result<Hash, StoreError> {
        if let Some(hash) = self.head_log.get_resident_node(height, start) {
            return Ok(hash);
        }
        let location = self.head_log.block_locations[(start / BLOCK_LEAF_COUNT) as usize];
        let block = match self.block.take() {
            Some((cached_location, block)) if cached_location == location => block,
            _ => self.log.read_entry(location, EntryKind::HeadBlock, BLOCK_BYTES)?,
        };
        let (hashes, leaf_index) = (block.as_chunks().0, (start % BLOCK_LEAF_COUNT) as usize);
        let hash = if height < MIN_STORED_HEIGHT {
            PerfectSubtrees::from_iter(hashes[leaf_index..][..1 << height].iter().copied())
                .get_node(height, 0)
        } else {
            hashes[find_level_start(height) + (leaf_index >> height)]
        };
        self.block = Some((location, block));
        Ok(hash)
    }
}

/// Returns the index in a block of the first node of `height`, which is at least [`MIN_STORED_HEIGHT`].
const fn find_level_start(height: u32) -> usize {
    (BLOCK_LEAF_COUNT + 2 * ((BLOCK_LEAF_COUNT >> MIN_STORED_HEIGHT) - (BLOCK_LEAF_COUNT >> height))) as usize
}

fn serialize_leaves(subtrees: &PerfectSubtrees, writer: &mut impl io::Write) -> io::Result<()> {
    subtrees.list_nodes(0).collect::<Vec<_>>().serialize(writer)
}

fn deserialize_leaves(reader: &mut impl io::Read) -> io::Result<PerfectSubtrees> {
    Ok(Vec::<Hash>::deserialize_reader(reader)?.into_iter().collect())
}
