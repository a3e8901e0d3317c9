//! Storage receipts and the certificates that four of them form.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchedRecord, Claim, Descriptor, Hash, Head, MAX_SIGNATURE_PATH_LENGTH, Member, Membership, QUORUM_SIZE,
    Signable, Signature, Signed, Verifier, VerifyError, WRITER_INDEX, bounds,
    fault_injection::{Rule, is_enforced},
};

/// What a storage receipt signs: `member` has the head and all its ancestors on disk.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub struct ReceiptPayload {
    pub head_hash: Hash,
    pub member: Member,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// An index into the descriptor's replicas, or [`WRITER_INDEX`].
    pub member_index: u8,
    pub signature: Signature,
}

/// A head with its receipts, sorted by member index. A shard's base has none: its lineage certifies it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedHead {
    pub head: Signed<Head>,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<{ crate::REPLICA_COUNT + 1 }, Receipt, _>")]
    pub receipts: Vec<Receipt>,
}

/// A head with its path in a later head's log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ancestor {
    pub head: Signed<Head>,
    #[borsh(deserialize_with = "bounds::decode_path")]
    pub path: Vec<Hash>,
}

/// Shows that a commit is saved: its head is certified or is the `ancestor` of a certified head.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub certified: CertifiedHead,
    pub ancestor: Option<Box<Ancestor>>,
}

/// The proof that a client gets for a saved write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedRecord {
    pub record: BatchedRecord,
    pub certificate: std::sync::Arc<Certificate>,
}

impl Signable for ReceiptPayload {
    const DOMAIN: &'static str = "jesper.storage-receipt";
}

impl Receipt {
    /// Returns the member that this receipt for `head` names.
    pub fn find_member(&self, descriptor: &Descriptor, head: &Head) -> Option<Member> {
        match self.member_index {
            WRITER_INDEX => Some(head.signer),
            index => descriptor.replicas.get(usize::from(index)).copied(),
        }
    }
}

impl Signed<Head> {
    /// Verifies that a node of the descriptor's owner signed this head. The caller matches `shard`.
    pub fn verify_signer(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let signer = self.signer.node;
        if signer.lab != descriptor.owner {
            return Err(VerifyError::WrongSigner(signer));
        }
        if !membership.is_known_node(&signer) {
            return Err(VerifyError::UnknownSigner(signer));
        }
        if is_enforced(Rule::VerifyHeadSignature) { verifier.verify(&signer.key, self) } else { Ok(()) }
    }
}

impl CertifiedHead {
    /// Verifies the owner's signature and a quorum of receipts. The caller matches `head.shard`.
    pub fn verify_quorum(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let required = get_required_receipt_count();
        if self.receipts.len() < required {
            return Err(VerifyError::MissingReceipts { actual: self.receipts.len(), required });
        }
        self.verify_signatures(descriptor, membership, verifier)
    }

    pub(crate) fn verify_signatures(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        if !self.has_distinct_receipts() {
            return Err(VerifyError::InvalidReceiptIndex);
        }
        if self
            .list_claims(descriptor, membership, verifier)
            .is_some_and(|claims| verifier.verify_batch(claims))
        {
            return Ok(());
        }
        // Single verification identifies the failure.
        self.head.verify_signer(descriptor, membership, verifier)?;
        let head_hash = self.head.compute_hash();
        self.receipts.iter().try_for_each(|receipt| {
            let member =
                receipt.find_member(descriptor, &self.head).ok_or(VerifyError::InvalidReceiptIndex)?;
            verifier.verify_detached(
                &member.node.key,
                &ReceiptPayload { head_hash, member },
                &receipt.signature,
            )
        })
    }

    /// Returns claims that, if all of them hold, establish the head's signature and every receipt.
    /// Returns `None` if a signer, a member index or the length of a signature's path is invalid.
    pub fn list_claims(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Option<Vec<Claim>> {
        let signer = self.head.signer.node;
        let mut signatures =
            self.receipts.iter().map(|receipt| &receipt.signature).chain([&self.head.signature]);
        let is_well_formed = signer.lab == descriptor.owner
            && membership.is_known_node(&signer)
            && self.has_distinct_receipts()
            && signatures.all(|signature| signature.path.len() <= MAX_SIGNATURE_PATH_LENGTH);
        let head_hash = is_well_formed.then(|| self.head.compute_hash())?;
        let mut claims = Vec::with_capacity(self.receipts.len() + 1);
        claims.push(verifier.create_claim(&signer.key, &*self.head, &self.head.signature));
        for receipt in &self.receipts {
            let member = receipt.find_member(descriptor, &self.head)?;
            let payload = ReceiptPayload { head_hash, member };
            claims.push(verifier.create_claim(&member.node.key, &payload, &receipt.signature));
        }
        Some(claims)
    }

    fn has_distinct_receipts(&self) -> bool {
        self.receipts.is_sorted_by(|first, second| first.member_index < second.member_index)
    }
}

impl Certificate {
    /// Returns the head that this certificate claims to be saved.
    pub fn head(&self) -> &Signed<Head> {
        self.ancestor.as_ref().map_or(&self.certified.head, |ancestor| &ancestor.head)
    }

    pub(crate) fn verify_ancestry(
        &self,
        descriptor: &Descriptor,
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        let Some(ancestor) = &self.ancestor else { return Ok(()) };
        if ancestor.head.shard != self.certified.head.shard {
            return Err(VerifyError::WrongShard);
        }
        self.certified.head.verify_ancestor(&ancestor.head, &ancestor.path)?;
        ancestor.head.verify_signer(descriptor, membership, verifier)
    }
}

pub fn get_required_receipt_count() -> usize {
    QUORUM_SIZE - usize::from(!is_enforced(Rule::FourReceipts))
}
