//! A second implementation of the proof encoding in `docs/reference/proofs.md`, which shares no code with the crate.
//! It checks nothing, so it can also build forged proofs.

use jesper_tree::{Proof, Query, Summary};

use crate::reference::{Node, encode_key};

#[derive(Clone, Default)]
pub struct Encoder {
    pub bytes: Vec<u8>,
    pub bits: Vec<bool>,
    /// From this depth on, keys and prefixes are written even if they match the start.
    pub explicit_depth: Option<usize>,
    top_sequence: u64,
}

impl Node {
    pub fn encode_proof(&self, query: &Query) -> Proof {
        Encoder::default().write_tree(self, query).to_proof()
    }
}

impl Encoder {
    pub fn write_tree(mut self, tree: &Node, query: &Query) -> Self {
        self.write_top_summary(tree.compute_commitment().1);
        self.write_node(tree, &encode_key(&query.range.start), &[], 0);
        self
    }

    pub fn write_top_summary(&mut self, summary: Summary) {
        self.write_number(summary.leaf_count, 16);
        self.write_number(summary.leaf_count - summary.live_count, 0);
        self.write_number(summary.byte_count, 28);
        self.write_number(summary.max_sequence, 20);
        self.top_sequence = summary.max_sequence;
    }

    pub fn write_number(&mut self, mut value: u64, mut order: u32) {
        while value >= 1 << order {
            self.bits.push(false);
            value -= 1 << order;
            order += 1;
        }
        self.bits.push(true);
        self.write_bits(value, order);
    }

    pub fn write_division(&mut self, parent: Summary, left: Summary, right: Summary) {
        let encode_difference = |value: u64, base: u64| 2 * value.abs_diff(base) - u64::from(value < base);
        let (spread, mean) = (parent.leaf_count.ilog2() / 2, parent.byte_count / parent.leaf_count);
        if parent.leaf_count != 2 {
            self.write_number(encode_difference(left.leaf_count, parent.leaf_count / 2), spread);
        }
        if parent.live_count != 0 && parent.live_count != parent.leaf_count {
            let expected = parent.live_count * left.leaf_count / parent.leaf_count;
            self.write_number(encode_difference(left.live_count, expected), spread);
        }
        match encode_difference(left.byte_count, mean * left.leaf_count) {
            _ if parent.byte_count == (1 << 48) - 1 => {
                self.write_bits(left.byte_count, 48);
                self.write_bits(right.byte_count, 48);
            }
            0 => self.bits.push(false),
            difference => {
                self.bits.push(true);
                self.write_number(difference - 1, spread + (mean + 1).ilog2());
            }
        }
        let order = (2 * (self.top_sequence - parent.max_sequence) + 1).ilog2();
        self.write_number(encode_difference(left.max_sequence, right.max_sequence), order);
    }

    pub fn to_proof(&self) -> Proof {
        let pack_byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| 2 * byte + u8::from(bit));
        let bit_section: Vec<_> = self.bits.chunks(8).map(pack_byte).collect();
        Proof::from_bytes([&self.bytes.len().to_le_bytes()[..3], &self.bytes, &bit_section].concat())
    }

    fn write_bits(&mut self, value: u64, width: u32) {
        self.bits.extend((0..width).map(|index| value >> index & 1 == 1));
    }

    /// `start` and `branch` have one element per bit.
    fn write_node(&mut self, node: &Node, start: &[u8], branch: &[u8], depth: usize) {
        let begins_start =
            |bits: &[u8]| bits.iter().enumerate().all(|(index, bit)| bit == start.get(index).unwrap_or(&0));
        let bits = match node {
            Node::Pruned { hash, .. } => {
                self.bits.push(false);
                return self.bytes.extend(hash);
            }
            Node::Leaf { key, .. } => encode_key(key),
            Node::Inner { split_bit, prefix, .. } => encode_key(prefix)[..*split_bit].to_vec(),
        };
        let is_omitted = begins_start(branch)
            && begins_start(&bits)
            && self.explicit_depth.is_none_or(|limit| depth < limit);
        self.bits.push(true);
        self.bits.extend(begins_start(branch).then_some(is_omitted));
        let shared_byte_count = branch.len().saturating_sub(1) / 9;
        if let Node::Leaf { key, leaf } = node {
            if !is_omitted {
                self.write_number((key.len() - shared_byte_count) as u64, 5);
                self.bytes.extend(&key[shared_byte_count..]);
            }
            self.bytes.extend(leaf.digest);
        }
        if let Node::Inner { split_bit, prefix, children } = node {
            self.write_number((split_bit - branch.len()) as u64, 0);
            if !is_omitted {
                self.bytes.extend(&prefix[shared_byte_count..]);
            }
            let [left, right] = children.each_ref().map(|child| child.compute_commitment().1);
            self.write_division(left.combine(right), left, right);
            for (child, side) in children.iter().zip(0..) {
                self.write_node(child, start, &[&bits[..], &[side]].concat(), depth + 1);
            }
        }
    }
}
