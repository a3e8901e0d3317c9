//! A Merkle B+tree against the Patricia trie: `cargo run --release --bin btree`; see `journal/tree.md`.
//!
//! The B+tree gets every advantage: full nodes in flat arrays, fixed-size keys, updates in place with
//! no old versions, and no insertion. It commits to the same keys and summaries as the trie.

use clap::Parser;
use jesper_tree::Hash;
use tree_designs::*;

const FANOUTS: [usize; 4] = [4, 8, 16, 32];
/// A child's first key, hash and summary.
const ENTRY_BYTES: usize = 32 + 32 + 20;
/// An entry in a proof, given the trie's varint summaries and an ideal 2-byte separator.
const PROOF_ENTRY_BYTES: usize = 2 + 32 + 9;

struct Entry {
    first_key: Key,
    hash: Hash,
    leaf_count: u32,
    live_count: u32,
    byte_count: u64,
    max_sequence: u64,
}

/// `levels[0]` holds the leaves. Entry `i` of each other level commits to group `i` of the level below.
struct BPlusTree {
    levels: Vec<Vec<Entry>>,
    fanout: usize,
    sequence: u64,
}

fn main() {
    let options = Options::parse();
    let keys = list_sorted_keys(options.leaves);
    let mut jesper = JesperTree::build(&keys);
    for fanout in FANOUTS {
        let mut tree = BPlusTree::build(&keys, fanout);
        let name = format!("B+tree (fanout {fanout}, proof at least {} bytes)", tree.count_proof_bytes());
        pollster::block_on(compare_updates(&mut jesper, &mut tree, &name, options));
    }
}

impl BPlusTree {
    fn build(sorted_keys: &[Key], fanout: usize) -> Self {
        let mut levels: Vec<Vec<_>> =
            vec![sorted_keys.iter().map(|key| create_entry(*key, *key, 0)).collect()];
        while let Some(children) = levels.last().filter(|level| level.len() > 1) {
            levels.push(children.chunks(fanout).map(hash_node).collect());
        }
        Self { levels, fanout, sequence: 0 }
    }

    fn get_group(&self, level: usize, group_index: usize) -> &[Entry] {
        self.levels[level].chunks(self.fanout).nth(group_index).unwrap()
    }

    fn find_leaf_index(&self, key: &Key) -> usize {
        (0..self.levels.len() - 1).rev().fold(0, |index, level| {
            // A linear scan lets the cache misses of one node overlap.
            index * self.fanout
                + self.get_group(level, index)[1..].iter().filter(|entry| entry.first_key <= *key).count()
        })
    }

    fn count_proof_bytes(&self) -> usize {
        let sibling_count: usize = self.levels.iter().map(|level| level.len().min(self.fanout) - 1).sum();
        ENTRY_BYTES + sibling_count * PROOF_ENTRY_BYTES
    }
}

impl Subject for BPlusTree {
    async fn apply_batch(&mut self, updates: &[(Key, Hash)]) -> Hash {
        self.sequence += 1;
        let mut dirty_indices = Vec::with_capacity(updates.len());
        for (key, value) in updates {
            let index = self.find_leaf_index(key);
            self.levels[0][index] = create_entry(*key, *value, self.sequence);
            dirty_indices.push(index);
        }
        dirty_indices.sort_unstable();
        for level in 1..self.levels.len() {
            dirty_indices.iter_mut().for_each(|index| *index /= self.fanout);
            dirty_indices.dedup();
            for &index in &dirty_indices {
                self.levels[level][index] = hash_node(self.get_group(level - 1, index));
            }
        }
        self.levels.last().unwrap()[0].hash
    }

    async fn read_value(&self, key: &Key) -> Hash {
        self.levels[0][self.find_leaf_index(key)].hash
    }
}

fn create_entry(first_key: Key, hash: Hash, max_sequence: u64) -> Entry {
    Entry { first_key, hash, leaf_count: 1, live_count: 1, byte_count: LEAF_BYTE_COUNT, max_sequence }
}

/// Uses SHA-256, which is faster than BLAKE3 on one input of this size.
fn hash_node(children: &[Entry]) -> Entry {
    let mut preimage = Vec::with_capacity(children.len() * ENTRY_BYTES);
    for child in children {
        preimage.extend_from_slice(&child.first_key);
        preimage.extend_from_slice(&child.hash);
        preimage.extend_from_slice(&child.leaf_count.to_le_bytes());
        preimage.extend_from_slice(&child.live_count.to_le_bytes());
        preimage.extend_from_slice(&child.byte_count.to_le_bytes()[..6]);
        preimage.extend_from_slice(&child.max_sequence.to_le_bytes()[..6]);
    }
    Entry {
        first_key: children[0].first_key,
        hash: <sha2::Sha256 as sha2::Digest>::digest(preimage).into(),
        leaf_count: children.iter().map(|child| child.leaf_count).sum(),
        live_count: children.iter().map(|child| child.live_count).sum(),
        byte_count: children.iter().map(|child| child.byte_count).sum(),
        max_sequence: children.iter().map(|child| child.max_sequence).max().unwrap(),
    }
}
