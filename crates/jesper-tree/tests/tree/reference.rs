//! A second implementation of the hashes in `docs/reference/proofs.md`, which shares no code with the crate.
//! It checks nothing, so it can also build invalid trees.

use jesper_tree::{Hash, Leaf, Summary};

use crate::support::Model;

#[derive(Clone, Debug)]
pub enum Node {
    Leaf { key: Vec<u8>, leaf: Leaf },
    Inner { split_bit: usize, prefix: Vec<u8>, children: Box<[Node; 2]> },
    Pruned { hash: Hash, summary: Summary },
}

impl Node {
    pub fn from_model(model: &Model) -> Self {
        let Some((first_key, leaf)) = model.first_key_value() else {
            return Self::Pruned { hash: [0; 32], summary: Summary::default() };
        };
        let first_bits = encode_key(first_key);
        let last_bits = encode_key(model.keys().last().unwrap());
        let Some(split_bit) = first_bits.iter().zip(&last_bits).position(|(first, last)| first != last)
        else {
            return Self::Leaf { key: first_key.clone(), leaf: *leaf };
        };
        let decode_symbol =
            |symbol: &[u8]| symbol.iter().zip(0..).skip(1).map(|(bit, index)| bit << (8 - index)).sum();
        let prefix = first_bits[..split_bit].chunks(9).map(decode_symbol).collect();
        let (left, right) = model.clone().into_iter().partition(|(key, _)| encode_key(key)[split_bit] == 0);
        Self::Inner { split_bit, prefix, children: Box::new([&left, &right].map(Self::from_model)) }
    }

    /// `path` has an `L` or an `R` per level.
    pub fn get_descendant(&mut self, path: &str) -> &mut Self {
        path.chars().fold(self, |node, side| match node {
            Self::Inner { children, .. } => &mut children[usize::from(side == 'R')],
            _ => panic!("path {path} leads below a leaf"),
        })
    }

    pub fn prune_paths(&self, paths: &[&str]) -> Self {
        let mut tree = self.clone();
        for path in paths {
            let node = tree.get_descendant(path);
            let (hash, summary) = node.compute_commitment();
            *node = Self::Pruned { hash, summary };
        }
        tree
    }

    pub fn compute_root_hash(&self) -> Hash {
        let (hash, summary) = self.compute_commitment();
        hash_fields(&[&[2], &hash, &encode_summary(summary)])
    }

    pub fn compute_commitment(&self) -> (Hash, Summary) {
        match self {
            Self::Pruned { hash, summary } => (*hash, *summary),
            Self::Leaf { key, leaf } => {
                let hash = hash_fields(&[
                    &[0, leaf.is_live.into()],
                    &key.len().to_le_bytes()[..2],
                    &leaf.byte_count.to_le_bytes()[..6],
                    &leaf.sequence.to_le_bytes()[..6],
                    &leaf.digest,
                    key,
                ]);
                (hash, leaf.into())
            }
            Self::Inner { split_bit, prefix, children } => {
                let (left, right) = (children[0].compute_commitment(), children[1].compute_commitment());
                let summaries = [left.1, right.1].map(encode_summary).concat();
                let mut leading_blocks = [&[1], &split_bit.to_le_bytes()[..2], &summaries, prefix].concat();
                leading_blocks.resize(leading_blocks.len().next_multiple_of(64), 0);
                (hash_fields(&[&leading_blocks, &left.0, &right.0]), left.1.combine(right.1))
            }
        }
    }
}

pub fn compute_log_root(leaves: &[Hash]) -> Hash {
    let preimage = [&(leaves.len() as u64).to_le_bytes()[..], &compute_log_node(leaves)].concat();
    blake3::keyed_hash(b"jesper merkle log root, format 1", &preimage).into()
}

pub fn compute_log_node(leaves: &[Hash]) -> Hash {
    if leaves.len() < 2 {
        return leaves.first().copied().unwrap_or_default();
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    blake3::keyed_hash(b"jesper merkle log node, format 1", &[left, right].map(compute_log_node).concat())
        .into()
}

pub fn encode_key(key: &[u8]) -> Vec<u8> {
    let encode_byte = |&byte: &u8| [1].into_iter().chain((0..8).rev().map(move |shift| byte >> shift & 1));
    key.iter().flat_map(encode_byte).chain([0]).collect()
}

fn encode_summary(summary: Summary) -> Vec<u8> {
    let fields = [
        (summary.leaf_count, 4),
        (summary.live_count, 4),
        (summary.byte_count, 6),
        (summary.max_sequence, 6),
    ];
    fields.into_iter().flat_map(|(value, width)| value.to_le_bytes().into_iter().take(width)).collect()
}

fn hash_fields(fields: &[&[u8]]) -> Hash {
    let mut preimage = fields.concat();
    preimage.resize(preimage.len().max(128).next_multiple_of(64), 0);
    blake3::keyed_hash(b"jesper merkle tree node format 1", &preimage).into()
}
