//! A copy that missed a seal holds an ancestor's state instead of the shard's base. This module keeps the
//! proof of that state in the ledger's metadata, so that a forced seal can continue from it if the base is lost.

use std::sync::Arc;

use jesper_types::*;

use super::{LocalShard, log::ShardLog};
use crate::{context::Context, message::TransferTarget};

impl LocalShard {
    /// Brings the log as close to the certified seal as possible before the successors are derived.
    pub fn settle_seal(&mut self, context: &mut Context, succession: &Succession) {
        let head = succession.certificate.head();
        self.cancel_fetch(context);
        if !self.has_head(context, head) {
            self.settle_tail(context);
            let is_lossless = !succession.may_lose_writes(self.shard.creation.as_deref());
            self.quarantine_abandoned_records(context, &succession.seal, is_lossless, 0);
            self.keep_tail_heads(context, 0);
            if (self.get_settled_length(context)..=self.get_state(context).next_sequence())
                .contains(&head.counter.sequence)
            {
                context.ledger.truncate_tail(&self.shard.id, head.counter.sequence);
                // If the seal does not extend this log, the successors fetch their base instead.
                let _ = context.ledger.append_commit(&Arc::new(Commit {
                    head: head.clone(),
                    body: CommitBody::Seal(succession.seal.clone()),
                }));
            }
        }
        let settled = self.get_state(context).settled();
        if !self.has_head(context, head)
            && settled.is_some_and(|settled| {
                // A forced seal can adopt a later term's head below an ancestor's uncertified one.
                succession.seal.may_abandon(settled.head.counter)
                    || !self.has_base(context) && settled.head.counter.sequence >= head.counter.sequence
            })
        {
            self.discard_copy(context);
        }
        // The seal certifies every earlier head of its term, so a log that lacks the seal still keeps those.
        let last = self.get_state(context).last_head().filter(|last| last.precedes_in_term(head));
        let last = last.or_else(|| find_possibly_saved_head(self.get_log(context), succession));
        if let Some(head) = Some(head).filter(|head| self.has_head(context, head)).or(last).cloned() {
            context.ledger.settle(&self.shard.id, Arc::new(CertifiedHead { head, receipts: Vec::new() }));
        }
    }

    /// Returns whether this copy holds an ancestor's head without a certificate, which `later_term` or the other
    /// branch of a fork may have abandoned.
    pub(super) fn may_hold_abandoned_ancestor(&self, context: &Context, later_term: Term) -> bool {
        find_uncertified_ancestor_term(self.get_log(context))
            .is_some_and(|term| term < later_term || self.forks.find_fork(term).is_some())
    }

    /// Stores, for each successor that the settled log does not reach, the proof of the state that it inherits.
    pub fn pass_on_ancestor_state(&self, context: &mut Context, succession: &Succession) {
        let is_before_seal =
            |target: &TransferTarget| target.certified.head != *succession.certificate.head();
        let Some(mut target) = get_transfer_target(self.get_log(context)).filter(is_before_seal) else {
            return;
        };
        if let [_, right] = succession.seal.successors.as_slice() {
            target.split_proofs.push(context.ledger.prove_split(&self.shard.id, &right.range.start));
        }
        for successor in &succession.seal.successors {
            store_ancestor_state(context, &successor.compute_id(), &target);
        }
    }
}

/// Returns whether the owner signed `head` in an ancestor of this shard, before the base.
pub(super) fn is_ancestor_head(log: ShardLog, head: &Signed<Head>) -> bool {
    log.is_below_base(Some(head.counter))
        && log.shard_registry.list_lineage_ids(log.shard.id).skip(1).any(|id| id == head.shard)
        && head.verify_signer(log.descriptor(), log.membership, log.verifier).is_ok()
}

fn find_uncertified_ancestor_term(log: ShardLog) -> Option<Term> {
    if log.has_base() || log.is_sealed() {
        return None;
    }
    let certified = get_transfer_target(log)?.certified;
    (certified.receipts.len() < QUORUM_SIZE).then_some(certified.head.counter.term)
}

/// Verifies that `target` is a head of this shard or an ancestor, and returns this shard's tree root. An ancestor's
/// head needs no certificate if it is in the term of that ancestor's seal, or if the base may be lost.
pub(super) fn verify_transfer_target(
    log: ShardLog,
    TransferTarget { certified, split_proofs }: &TransferTarget,
) -> Result<Hash, VerifyError> {
    let (mut shard, mut splits, mut precedes_seal) = (log.shard.clone(), Vec::new(), false);
    while shard.id != certified.head.shard && shard.base() != Some(&certified.head) {
        let creation = shard.creation.as_ref().ok_or(VerifyError::WrongShard)?;
        if creation.seal.may_abandon(certified.head.counter) {
            return Err(VerifyError::InvalidSeal("a forced seal has abandoned the head"));
        }
        if let [_, right] = creation.seal.successors.as_slice() {
            splits.push((right.range.start.clone(), usize::from(shard.descriptor == *right)));
        }
        let seal_head = creation.certificate.head();
        precedes_seal = certified.head.precedes_in_term(seal_head)
            || precedes_across_terms(&certified.head, seal_head) && log.are_base_holders_removed();
        shard = log.shard_registry.get_shard(&creation.parent()).ok_or(VerifyError::WrongShard)?;
    }
    if precedes_seal {
        certified.head.verify_signer(log.descriptor(), log.membership, log.verifier)?;
    } else {
        shard.verify_head(certified, log.membership, log.verifier)?;
    }
    let mut tree_root = shard.get_tree_root(&certified.head);
    if split_proofs.len() != splits.len() {
        return Err(VerifyError::RootMismatch("split proof"));
    }
    for ((key, half_index), proof) in splits.iter().rev().zip(split_proofs) {
        let halves = proof.verify_halves(&tree_root, key);
        tree_root = halves.map_err(|_| VerifyError::RootMismatch("split proof"))?[*half_index];
    }
    Ok(tree_root)
}

/// Returns the settled head with the proof of this shard's tree root at that head.
pub(super) fn get_transfer_target(log: ShardLog) -> Option<TransferTarget> {
    let certified = log.get_state().settled()?.clone();
    if log.has_base() {
        return Some(TransferTarget { certified, split_proofs: Vec::new() });
    }
    let bytes = log.ledger.get_metadata(&get_metadata_key(&log.shard.id, &certified.head))?;
    // Format 1 could store a target that its source had padded past the decoder's limit.
    decode(bytes).ok()
}

/// Returns the last tail head of an earlier term that the seal may extend. Only another node's log can show whether
/// it does, and this tail may be the last copy of saved writes.
fn find_possibly_saved_head<'a>(log: ShardLog<'a>, succession: &Succession) -> Option<&'a Signed<Head>> {
    let may_be_saved = |head: &&Signed<Head>| {
        precedes_across_terms(head, succession.certificate.head())
            && !head.is_sealed()
            && !succession.seal.may_abandon(head.counter)
    };
    log.list_tail_heads().take_while(may_be_saved).last().filter(|_| !log.is_owner())
}

/// Returns the replicas whose receipts certify the base of `shard`, if it has one.
pub(super) fn list_base_holders(context: &Context, shard: &Shard) -> Option<Vec<Member>> {
    let (creation, predecessors) =
        shard.creation.as_ref().zip(find_predecessors(&context.shard_registry, shard))?;
    let receipts = creation.certificate.certified.receipts.iter();
    Some(
        receipts.filter_map(|receipt| predecessors.get(usize::from(receipt.member_index)).copied()).collect(),
    )
}

fn precedes_across_terms(head: &Head, later: &Head) -> bool {
    head.counter.term < later.counter.term && head.counter.sequence < later.counter.sequence
}

/// Returns the replicas of the parent of `shard`.
pub(super) fn find_predecessors(registry: &ShardRegistry, shard: &Shard) -> Option<[Member; REPLICA_COUNT]> {
    Some(registry.get_shard(&shard.descriptor.origin?.parent)?.descriptor.replicas)
}

pub(super) fn is_predecessor(context: &Context, shard: &Shard, node: &NodeId) -> bool {
    find_predecessors(&context.shard_registry, shard).iter().flatten().any(|member| member.node == *node)
}

/// Call it before the ledger adopts the state: a crash in between then leaves only an unused entry.
/// Of the earlier entries only the settled state's stays, so a shard has at most two.
pub(super) fn store_ancestor_state(context: &mut Context, id: &ShardId, target: &TransferTarget) {
    let settled = context.ledger.get_shard(id).and_then(|state| state.settled());
    let settled_key = settled.map(|settled| get_metadata_key(id, &settled.head));
    delete_other_ancestor_states(context, id, settled_key);
    context.ledger.put_metadata(&get_metadata_key(id, &target.certified.head), encode(target));
}

pub(super) fn delete_ancestor_states(context: &mut Context, id: &ShardId) {
    delete_other_ancestor_states(context, id, None);
}

fn delete_other_ancestor_states(context: &mut Context, id: &ShardId, kept_key: Option<Vec<u8>>) {
    for (key, _) in context.ledger.list_metadata(&get_metadata_prefix(id)) {
        if kept_key.as_ref() != Some(&key) {
            context.ledger.delete_metadata(&key);
        }
    }
}

fn get_metadata_key(id: &ShardId, head: &Head) -> Vec<u8> {
    [get_metadata_prefix(id), encode(&head.counter)].concat()
}

fn get_metadata_prefix(id: &ShardId) -> Vec<u8> {
    [b"ancestor/".as_slice(), &id.0].concat()
}
