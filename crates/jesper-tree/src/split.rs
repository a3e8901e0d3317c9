//! Proves the root hashes of the two trees that result from splitting a tree before a key.
//!
//! The proof is the path to the leaf that the key's bits select. Each sibling on it lies wholly on one side.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hashing::{Commitment, commit_inner, commit_leaf, hash_root};
use crate::key_bits::{BitIndex, count_prefix_bytes, find_divergence, get_bit};
use crate::leaf::{PackedSummary, SUMMARY_BYTES};
use crate::{Forest, Hash, Leaf, MAX_DEPTH, MAX_KEY_BYTES, ProofError, Root, Summary, decoding};

/// Unverified until [`SplitProof::verify_halves`] accepts it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SplitProof {
    /// The leaf's key, digest and summary; `None` for the empty tree.
    #[borsh(deserialize_with = "decoding::decode_proof_part")]
    leaf: Option<(Vec<u8>, Hash, [u8; SUMMARY_BYTES])>,
    /// From the top down: each inner node's split bit, and the hash and summary of the child off the path.
    #[borsh(deserialize_with = "decoding::decode_proof_part")]
    siblings: Vec<(u16, Hash, [u8; SUMMARY_BYTES])>,
}

impl Forest {
    /// Returns the proof of the split of version `root` before `key`.
    pub fn prove_split(&self, root: Root, key: &[u8]) -> SplitProof {
        let Some(mut id) = root.0 else { return SplitProof::default() };
        let mut siblings = Vec::new();
        while let Some(inner) = self.nodes.get_inner(id) {
            let side = get_bit(key, inner.split_bit());
            let Commitment { hash, summary } = self.compute_commitment(inner.children[1 - side]);
            siblings.push((inner.split_bit() as u16, hash, summary.to_bytes()));
            id = inner.children[side];
        }
        let leaf = self.nodes.get_leaf(id);
        SplitProof {
            leaf: Some((
                self.nodes.get_key(id).to_vec(),
                leaf.digest,
                Summary::from(&leaf).pack().to_bytes(),
            )),
            siblings,
        }
    }
}

impl SplitProof {
    /// Returns the root hashes of the keys below `key` and of the other keys, in the tree with `root_hash`.
    pub fn verify_halves(&self, root_hash: &Hash, key: &[u8]) -> Result<[Hash; 2], ProofError> {
        let (top, halves) = self.compute_commitments(key)?;
        if hash_root(&top) != *root_hash {
            return Err(ProofError::RootMismatch);
        }
        Ok(halves.map(|half| hash_root(&half.unwrap_or_default())))
    }

    /// Returns the commitments of the whole tree and of its halves. An empty half is `None`.
    fn compute_commitments(&self, key: &[u8]) -> Result<(Commitment, [Option<Commitment>; 2]), ProofError> {
        if self.siblings.len() > self.leaf.as_ref().map_or(0, |_| MAX_DEPTH) {
            return Err(ProofError::TooDeep);
        }
        let Some((leaf_key, digest, summary)) = &self.leaf else { return Ok(Default::default()) };
        if leaf_key.len() > MAX_KEY_BYTES {
            return Err(ProofError::OutOfRange { field: "key_length" });
        }
        let leaf = Leaf::from_summary(*digest, &Summary::unpack(&PackedSummary::from_bytes(summary)));
        let (divergence, leaf_half) =
            (find_divergence(leaf_key, key), usize::from(leaf_key.as_slice() >= key));
        let mut top = commit_leaf(leaf_key, &leaf);
        let mut halves = [None; 2];
        halves[leaf_half] = Some(top);
        for &(split_bit, hash, summary) in self.siblings.iter().rev() {
            let (split_bit, sibling) = (
                BitIndex::from(split_bit),
                Commitment { hash, summary: PackedSummary::from_bytes(&summary) },
            );
            if split_bit == divergence || count_prefix_bytes(split_bit) > leaf_key.len() {
                return Err(ProofError::OutOfRange { field: "split_bit" });
            }
            let add_parent = |child| commit_inner(leaf_key, split_bit, child, sibling);
            // Below the divergence, the whole subtree compares with `key` as the leaf does.
            let half = if split_bit > divergence { leaf_half } else { 1 - get_bit(leaf_key, split_bit) };
            halves[half] = Some(halves[half].map_or(sibling, add_parent));
            top = add_parent(top);
        }
        Ok((top, halves))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_of_the_empty_tree_has_no_siblings() {
        let root_hash = Forest::new().get_root_hash(Root::EMPTY);
        assert!(SplitProof::default().verify_halves(&root_hash, b"key").is_ok());
        let padded = SplitProof { leaf: None, siblings: vec![Default::default()] };
        assert_eq!(padded.verify_halves(&root_hash, b"key"), Err(ProofError::TooDeep));
    }
}
