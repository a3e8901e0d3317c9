//! The Merkle log against its recursive definition, and forged inclusion proofs.

use jesper_tree::log::{MerkleLog, verify_inclusion};
use jesper_tree::{Hash, ProofError};

use crate::reference::{compute_log_node, compute_log_root};
use crate::support::create_leaf;

fn create_log(size: u64) -> (MerkleLog, Vec<Hash>) {
    let leaves: Vec<_> = (0..size).map(|index| create_leaf(index).digest).collect();
    (leaves.iter().copied().collect(), leaves)
}

#[test]
fn roots_and_proofs_match_the_definition_at_every_size() {
    let (log, leaves) = create_log(1100);
    let mut growing_log = MerkleLog::new();
    for (leaf, size) in leaves.iter().zip(0..) {
        let root = compute_log_root(&leaves[..size as usize]);
        assert_eq!((log.get_root_at(size), growing_log.get_root(), growing_log.len()), (root, root, size));
        assert_eq!((log.get_leaf(size), growing_log.get_leaf(size)), (Some(*leaf), None));
        for index in (0..size).rev().step_by(1 + size as usize / 40) {
            let path = log.prove_inclusion(index, size);
            assert_eq!(path, growing_log.prove_inclusion(index, size));
            assert_eq!(verify_inclusion(&leaves[index as usize], index, size, &path, &root), Ok(()));
        }
        growing_log.push(*leaf);
    }
}

#[test]
fn truncation_equals_a_shorter_log_and_spares_clones() {
    let (original, leaves) = create_log(1100);
    for size in [0, 1, 255, 256, 257, 511, 512, 513, 1024, 1025, 1099, 1100] {
        let mut log = original.clone();
        log.truncate(size);
        log.truncate(size + 1);
        assert_eq!(log, create_log(size).0);
        (0..300).for_each(|_| log.push([9; 32]));
        assert_eq!(log.get_root(), compute_log_root(&[&leaves[..size as usize], &[[9; 32]; 300]].concat()));
    }
    assert_eq!(original, create_log(1100).0);
}

#[test]
fn proof_verifies_only_for_its_index_and_size() {
    let (log, leaves) = create_log(18);
    let claims: Vec<_> = (0..=18).flat_map(|size| (0..size).map(move |index| (index, size))).collect();
    for &(index, size) in &claims {
        let (path, root) = (log.prove_inclusion(index, size), log.get_root_at(size));
        for &claim in &claims {
            let result = verify_inclusion(&leaves[index as usize], claim.0, claim.1, &path, &root);
            assert_eq!(result.is_ok(), claim == (index, size));
        }
    }
}

#[test]
fn inner_node_does_not_pass_as_leaf() {
    let (log, leaves) = create_log(4);
    let (left, right) = (compute_log_node(&leaves[..2]), compute_log_node(&leaves[2..]));
    let verify_at_size = |size| verify_inclusion(&left, 0, size, &[right], &log.get_root());
    assert_eq!(verify_at_size(2), Err(ProofError::RootMismatch));
    assert_eq!(verify_at_size(4), Err(ProofError::WrongPathLength { expected: 2, actual: 1 }));
}

#[test]
fn leaf_does_not_pass_as_inner_node() {
    let (log, leaves) = create_log(4);
    let root = MerkleLog::from_iter(leaves.chunks(2).map(compute_log_node)).get_root();
    let verify_at_size = |size| verify_inclusion(&leaves[0], 0, size, &log.prove_inclusion(0, 4), &root);
    assert_eq!(verify_at_size(4), Err(ProofError::RootMismatch));
    assert_eq!(verify_at_size(2), Err(ProofError::WrongPathLength { expected: 1, actual: 2 }));
}

#[test]
fn padding_changes_the_root() {
    let (log, leaves) = create_log(3);
    for padding in [leaves[2], [0; 32]] {
        let mut padded = log.clone();
        padded.push(padding);
        let result = verify_inclusion(&padding, 3, 4, &padded.prove_inclusion(3, 4), &log.get_root());
        assert_eq!(result, Err(ProofError::RootMismatch));
    }
}

#[test]
fn rewriting_the_middle_of_a_log_invalidates_every_proof() {
    let (log, mut leaves) = create_log(9);
    leaves[4] = [1; 32];
    let rewritten = MerkleLog::from_iter(leaves.clone());
    for (leaf, index) in leaves.iter().zip(0..) {
        let result = verify_inclusion(leaf, index, 9, &rewritten.prove_inclusion(index, 9), &log.get_root());
        assert_eq!(result, Err(ProofError::RootMismatch));
    }
}

#[test]
fn empty_log_includes_nothing() {
    let root = MerkleLog::new().get_root();
    assert_eq!(
        verify_inclusion(&[0; 32], 0, 0, &[], &root),
        Err(ProofError::IndexOutOfRange { index: 0, size: 0 })
    );
    assert_eq!(verify_inclusion(&[0; 32], 0, 1, &[], &root), Err(ProofError::RootMismatch));
    assert_eq!(verify_inclusion(&root, 0, 1, &[], &root), Err(ProofError::RootMismatch));
}

#[test]
fn extreme_indices_and_sizes_do_not_panic() {
    let (log, leaves) = create_log(5);
    for index in [0, 1 << 63, u64::MAX - 2, u64::MAX - 1, u64::MAX] {
        assert!(log.prove_inclusion(index, u64::MAX).is_empty());
        for path_length in [0, 63, 64, 65] {
            assert!(
                verify_inclusion(&leaves[0], index, u64::MAX, &vec![[0; 32]; path_length], &log.get_root())
                    .is_err()
            );
        }
    }
}
