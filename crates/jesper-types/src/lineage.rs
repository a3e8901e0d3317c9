//! Shards and the certified seals that link them. A [`Shard`] comes only from a [`crate::Directory`], so holding one
//! proves its lineage.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, CertifiedHead, Claim, Descriptor, ForcedStart, Hash, Head, HeadKind, MAX_TREE_KEY_BYTES,
    Member, Membership, QUORUM_SIZE, SavedRecord, Seal, ShardId, Signed, Verifier, VerifyError, WRITER_INDEX,
    Witness, bounds,
    fault_injection::{Rule, is_enforced},
};

/// A certified seal: the link from a shard to its successors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Succession {
    #[borsh(deserialize_with = "bounds::decode_large")]
    pub seal: Seal,
    pub certificate: Certificate,
    /// Empty unless the certificate has fewer receipts than a quorum.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub witnesses: Vec<Signed<Witness>>,
}

/// A descriptor with a verified lineage.
#[derive(Debug)]
#[non_exhaustive]
pub struct Shard {
    pub id: ShardId,
    pub descriptor: Descriptor,
    /// The succession that created this shard; `None` for a lab's first shard.
    pub creation: Option<Arc<Succession>>,
}

impl Succession {
    /// Returns the id of the sealed shard.
    pub fn parent(&self) -> ShardId {
        self.certificate.certified.head.shard
    }
}

impl Seal {
    /// Verifies that the successors start at `head` and tile the range of `parent` with valid slots.
    pub fn verify_successors(&self, parent: &Descriptor, head: &Head) -> Result<(), VerifyError> {
        let tiles_parent = match self.successors.as_slice() {
            [only] => {
                let is_group_change =
                    only.slot.is_group() && only.replicas == parent.replicas && self.forced.is_none();
                only.range == parent.range && (only.slot == parent.slot || is_group_change)
            }
            [left, right] => {
                left.range.start == parent.range.start
                    && left.range.end.as_ref() == Some(&right.range.start)
                    && right.range.end == parent.range.end
                    && [[parent.slot; 2], parent.slot.split()].contains(&[left.slot, right.slot])
                    && [left, right]
                        .iter()
                        .all(|half| !half.range.is_empty() && half.replicas == parent.replicas)
            }
            _ => false,
        };
        let is_valid = |successor: &Descriptor| {
            successor.owner == parent.owner
                && successor.has_distinct_labs()
                && successor
                    .origin
                    .is_some_and(|origin| (origin.parent, origin.counter) == (head.shard, head.counter))
        };
        if !tiles_parent {
            return Err(VerifyError::InvalidSeal("the successors do not tile the parent"));
        }
        if self.successors.iter().any(|successor| successor.range.start.len() > MAX_TREE_KEY_BYTES) {
            return Err(VerifyError::InvalidSeal("the split key is longer than any tree key"));
        }
        if !self.successors.iter().all(is_valid) {
            return Err(VerifyError::InvalidSeal("a successor has a wrong owner, origin or replica set"));
        }
        Ok(())
    }
}

impl ForcedStart {
    /// Returns whether `member` provably never joins a quorum again.
    pub fn is_permanently_removed(
        &self,
        member: &Member,
        membership: &Membership,
        verifier: &Verifier,
    ) -> bool {
        membership.is_retired(&member.node)
            || membership.get_member(&member.node).incarnation > member.incarnation
            || self.incarnations.iter().any(|notice| {
                notice.member.node == member.node
                    && notice.member.incarnation > member.incarnation
                    && verifier.verify(&member.node.key, notice).is_ok()
            })
    }

    /// Returns the member indexes that must all receipt a forced seal.
    pub fn list_remaining(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Vec<u8> {
        let is_remaining = |index: &u8| {
            !self.is_permanently_removed(&descriptor.replicas[usize::from(*index)], membership, verifier)
        };
        (0..WRITER_INDEX).filter(is_remaining).chain([WRITER_INDEX]).collect()
    }
}

impl Shard {
    /// Returns the seal head from which this shard starts.
    pub fn base(&self) -> Option<&Signed<Head>> {
        self.creation.as_ref().map(|succession| succession.certificate.head())
    }

    /// Returns the root of this shard's tree at `head`, which is its base or one of its own heads.
    pub fn get_tree_root(&self, head: &Head) -> Hash {
        self.descriptor
            .origin
            .filter(|_| head.shard != self.id)
            .map_or(head.tree_root, |origin| origin.tree_root)
    }

    /// Verifies that `certified` is this shard's base or one of its certified heads, and returns
    /// the tree root against which proofs verify.
    pub fn verify_head(
        &self,
        certified: &CertifiedHead,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<Hash, VerifyError> {
        if certified.head.shard == self.id {
            if certified.head.is_sealed() {
                return Err(VerifyError::InvalidSeal("a head at or after a seal serves no reads"));
            }
            certified.verify_quorum(&self.descriptor, membership, verifier)?;
        } else if self.base() != Some(&certified.head) || !certified.receipts.is_empty() {
            return Err(VerifyError::WrongShard);
        }
        Ok(self.get_tree_root(&certified.head))
    }

    /// Returns claims such that [`Self::verify_head`] succeeds if all of them hold, for verification in a
    /// larger batch. Returns `None` for the base and for a head that is invalid whatever its signatures.
    pub fn list_head_claims(
        &self,
        certified: &CertifiedHead,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Option<Vec<Claim>> {
        let can_serve = certified.head.shard == self.id
            && !certified.head.is_sealed()
            && certified.receipts.len() >= QUORUM_SIZE;
        can_serve.then(|| certified.list_claims(&self.descriptor, membership, verifier))?
    }

    /// Verifies that `saved.record` was saved in this shard.
    pub fn verify_saved(
        &self,
        saved: &SavedRecord,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let certificate = &saved.certificate;
        if certificate.certified.head.shard != self.id
            || !self.descriptor.range.contains(saved.record.header.key.as_bytes())
        {
            return Err(VerifyError::WrongShard);
        }
        certificate.certified.verify_quorum(&self.descriptor, membership, verifier)?;
        certificate.verify_ancestry(&self.descriptor, membership, verifier)?;
        certificate.head().verify_record(&saved.record)
    }

    /// Verifies that `succession`, whose parent is this shard, is a valid and certified seal.
    pub fn verify_succession(
        &self,
        succession: &Succession,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let Succession { seal, certificate, witnesses } = succession;
        let head = certificate.head();
        if head.shard != self.id {
            return Err(VerifyError::WrongShard);
        }
        if head.kind != HeadKind::Seal || head.batch_root != seal.compute_hash() {
            return Err(VerifyError::RootMismatch("seal"));
        }
        seal.verify_successors(&self.descriptor, head)?;
        certificate.verify_ancestry(&self.descriptor, membership, verifier)?;
        let certified = &certificate.certified;
        if !succession.is_forced() || certified.receipts.len() >= QUORUM_SIZE {
            if !witnesses.is_empty() {
                return Err(VerifyError::InvalidSeal("a seal with a quorum must have no witnesses"));
            }
            return certified.verify_quorum(&self.descriptor, membership, verifier);
        }
        // If a later forced seal certifies this one, only the membership shows who is permanently removed.
        let forced = seal.forced.clone().unwrap_or_default();
        let remaining = forced.list_remaining(&self.descriptor, membership, verifier);
        let has_receipt =
            |index: &u8| certified.receipts.iter().any(|receipt| receipt.member_index == *index);
        if remaining.len() > QUORUM_SIZE || !remaining.iter().all(has_receipt) {
            return Err(VerifyError::InvalidSeal(
                "a forced seal needs two permanently removed replicas and all remaining members",
            ));
        }
        if is_enforced(Rule::WitnessForcedSeal) {
            self.verify_witnesses(witnesses, certified.receipts.len() - 1, membership, verifier)?;
        }
        // Once all replicas are permanently removed, no replica keeps the owner from naming its own keys.
        let mut nodes = seal.successors[0].replicas.iter().map(|replica| replica.node);
        if let Some(node) =
            nodes.find(|node| !self.descriptor.has_replica_node(node) && !membership.is_known_node(node))
        {
            return Err(VerifyError::UnknownSigner(node));
        }
        certified.verify_signatures(&self.descriptor, membership, verifier)
    }
}
