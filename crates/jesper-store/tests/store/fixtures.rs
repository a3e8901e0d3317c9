//! Descriptors, commits and certificates with placeholder signatures, which the ledger never checks.

use std::sync::Arc;

use bytes::Bytes;
use jesper_store::{CommitError, Ledger};
use jesper_types::{
    CertifiedHead, Commit, CommitBody, Descriptor, Head, Key, KeyRange, LabId, Member, Mutation, NodeId,
    Operation, PublicKey, Receipt, ReplicaGroupId, ShardId, Signature, Signed, Term,
};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SIGNATURE: Signature = Signature { path: Vec::new(), bytes: [7; 64] };
const MEMBER: Member =
    Member { node: NodeId { lab: LabId([1; 16]), key: PublicKey([2; 32]) }, incarnation: 0 };

pub fn create_descriptor(slot_id: u64, range: KeyRange) -> Descriptor {
    let slot = ReplicaGroupId { id: slot_id, depth: 0 };
    Descriptor { owner: MEMBER.node.lab, range, slot, replicas: [MEMBER; 5], origin: None }
}

pub fn create_key(name: &str) -> Key {
    Key::new("data", name).unwrap()
}

pub fn generate_value(seed: u64, size: usize) -> Bytes {
    let mut value = vec![0; size];
    ChaCha8Rng::seed_from_u64(seed).fill_bytes(&mut value);
    value.into()
}

pub fn create_mutation(name: &str, operation: Operation) -> Mutation {
    Mutation { key: create_key(name), operation, author: MEMBER.node.key, request_id: Default::default() }
}

pub fn create_put(name: &str, value: impl Into<Bytes>) -> Mutation {
    create_mutation(name, Operation::Put { value: value.into(), metadata: Vec::new() })
}

/// Stages and appends a commit, as a writer does.
pub fn write_commit(
    ledger: &mut Ledger,
    shard_id: &ShardId,
    term: Term,
    now: u64,
    body: CommitBody,
) -> Result<Commit, CommitError> {
    let staged = ledger.stage_commit(shard_id, term, MEMBER, now, &body)?;
    let commit = Commit { head: Signed { payload: staged.head.clone(), signature: SIGNATURE }, body };
    ledger.append_staged(staged, &commit);
    Ok(commit)
}

pub fn certify_head(head: &Signed<Head>) -> Arc<CertifiedHead> {
    let receipts = (0..4).map(|member_index| Receipt { member_index, signature: SIGNATURE }).collect();
    Arc::new(CertifiedHead { head: head.clone(), receipts })
}
