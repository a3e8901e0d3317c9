//! Self-contained evidence that a lab signed contradictory or false statements.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchedRecord, Descriptor, Hash, Head, KeyRange, LabId, Membership, NodeEntry, NodeId, NodeProof,
    RecordHeader, RootConflict, Signable, Signed, Term, Verifier, VerifyError, bounds, hash_object,
};

/// One side of a fork. The descriptor needs no lineage, because the signed head names its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Branch {
    pub descriptor: Descriptor,
    pub head: Signed<Head>,
}

/// Why two heads of one term contradict each other.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Conflict {
    /// The heads differ and have the same counter.
    SameCounter,
    /// As `SameCounter`, with two different versions of one record under one record counter.
    Records(Box<[BatchedRecord; 2]>),
    /// The second head's log holds `head_hash`, not the first head, at the first head's sequence.
    Log { head_hash: Hash, path: Vec<Hash> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    pub branches: [Branch; 2],
    pub conflict: Conflict,
    /// Per branch, for verifiers whose membership lacks its signer.
    pub signer_proofs: [Option<NodeProof>; 2],
}

/// A node's signed answer to an audit: its stored value of a record has `value_hash`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditStatement {
    pub node: NodeId,
    pub nonce: u64,
    pub record_hash: Hash,
    pub value_hash: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FalseAudit {
    pub statement: Signed<AuditStatement>,
    pub header: RecordHeader,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    Fork(#[borsh(deserialize_with = "bounds::decode_evidence")] Box<Fork>),
    FalseAudit(#[borsh(deserialize_with = "bounds::decode_evidence")] Box<FalseAudit>),
    RootConflict(#[borsh(deserialize_with = "bounds::decode_evidence")] Box<RootConflict>),
}

impl Signable for AuditStatement {
    const DOMAIN: &'static str = "jesper.audit-statement";
}

impl Evidence {
    pub fn new_fork(branches: [Branch; 2], conflict: Conflict) -> Self {
        Self::Fork(Box::new(Fork { branches, conflict, signer_proofs: [None, None] }))
    }

    /// Makes a fork that verifies against `membership` also verify against any other that has its offender.
    pub fn attach_signer_proofs(&mut self, membership: &Membership) {
        let Self::Fork(fork) = self else { return };
        for (branch, proof) in fork.branches.iter().zip(&mut fork.signer_proofs) {
            if membership.is_known_node(&branch.head.signer.node) {
                *proof = membership.prove_node(&branch.head.signer.node);
            }
        }
    }

    /// Returns an id that depends only on the signed payloads, not on their order or signatures.
    pub fn compute_id(&self) -> Hash {
        match self {
            Self::Fork(fork) => {
                let mut hashes = fork.list_conflicting_hashes();
                hashes.sort_unstable();
                // Nodes keep one item per id, so items with one id must stop the same shards.
                hash_object("jesper.fork", &(hashes, fork.compute_stopped_range()))
            }
            Self::FalseAudit(audit) => hash_object("jesper.false-audit", &audit.statement.payload),
            // One item per lab suffices, and a root key can sign any number of them.
            Self::RootConflict(_) => hash_object("jesper.root-conflict", &self.offender()),
        }
    }

    pub fn offender(&self) -> LabId {
        match self {
            Self::Fork(fork) => fork.branches[0].descriptor.owner,
            Self::FalseAudit(audit) => audit.statement.node.lab,
            Self::RootConflict(conflict) => LabId::from_root_key(&conflict.first_root_key),
        }
    }

    pub fn as_fork(&self) -> Option<&Fork> {
        match self {
            Self::Fork(fork) => Some(fork),
            Self::FalseAudit(_) | Self::RootConflict(_) => None,
        }
    }

    pub fn verify(&self, membership: &Membership, verifier: &Verifier) -> Result<(), VerifyError> {
        match self {
            Self::Fork(fork) => fork.verify(membership, verifier),
            Self::FalseAudit(audit) => audit.verify(membership, verifier),
            Self::RootConflict(conflict) => conflict.verify(membership, verifier),
        }
    }
}

impl Fork {
    pub fn term(&self) -> Term {
        self.branches[0].head.counter.term
    }

    /// Returns whether this fork stops the shard of `descriptor` from `term` on, until the end of that era.
    pub fn stops_shard(&self, descriptor: &Descriptor, term: Term) -> bool {
        (term, descriptor.owner) == (self.term(), self.branches[0].descriptor.owner)
            && self.compute_stopped_range().overlaps(&descriptor.range)
    }

    /// Lists the signers whose keys may be stolen. One that only the evidence makes known counts as retired.
    pub fn list_retired_signers(&self, membership: &Membership) -> impl Iterator<Item = NodeId> {
        let signers = self.branches.iter().map(|branch| branch.head.signer.node);
        signers.filter(|node| membership.get_node(node).is_none_or(NodeEntry::is_retired))
    }

    /// Returns the union of the branches' overlapping ranges. One branch can be in an ancestor of the other's shard.
    pub fn compute_stopped_range(&self) -> KeyRange {
        let [first, second] = self.branches.each_ref().map(|branch| &branch.descriptor.range);
        KeyRange {
            start: first.start.clone().min(second.start.clone()),
            end: first.end.clone().zip(second.end.clone()).map(|(first, second)| first.max(second)),
        }
    }

    fn list_conflicting_hashes(&self) -> [Hash; 2] {
        let [first, second] = self.branches.each_ref().map(|branch| branch.head.compute_hash());
        match &self.conflict {
            Conflict::Log { head_hash, .. } => [first, *head_hash],
            _ => [first, second],
        }
    }

    fn verify(&self, membership: &Membership, verifier: &Verifier) -> Result<(), VerifyError> {
        for (Branch { descriptor, head }, proof) in self.branches.iter().zip(&self.signer_proofs) {
            if head.shard != descriptor.compute_id() {
                return Err(VerifyError::WrongShard);
            }
            match (head.verify_signer(descriptor, membership, verifier), proof) {
                (Err(VerifyError::UnknownSigner(signer)), Some(proof))
                    if membership.get_lab(&signer.lab).is_some() =>
                {
                    proof.verify(&signer, verifier)?;
                    verifier.verify(&signer.key, head)?;
                }
                (result, _) => result?,
            }
        }
        let [first, second] = &self.branches;
        let [first_hash, second_hash] = self.list_conflicting_hashes();
        require(first.descriptor.owner == second.descriptor.owner, "the heads have different owners")?;
        require(first.descriptor.range.overlaps(&second.descriptor.range), "the key ranges are disjoint")?;
        require(first.head.counter.term == second.head.counter.term, "the heads have different terms")?;
        require(first_hash != second_hash, "the heads agree")?;
        match &self.conflict {
            Conflict::SameCounter => {
                require(first.head.counter == second.head.counter, "the counters differ")
            }
            Conflict::Log { head_hash, path } => {
                second.head.verify_log_entry(head_hash, first.head.counter.sequence, path)
            }
            Conflict::Records(records) => {
                first.head.verify_record(&records[0])?;
                second.head.verify_record(&records[1])?;
                let [left, right] = [&records[0].header, &records[1].header];
                require(
                    left != right && (&left.key, left.counter) == (&right.key, right.counter),
                    "the records do not conflict",
                )
            }
        }
    }
}

impl FalseAudit {
    fn verify(&self, membership: &Membership, verifier: &Verifier) -> Result<(), VerifyError> {
        let statement = &self.statement;
        if !membership.is_known_node(&statement.node) {
            return Err(VerifyError::UnknownSigner(statement.node));
        }
        verifier.verify(&statement.node.key, statement)?;
        require(
            statement.record_hash == self.header.compute_hash(),
            "the statement is about another record",
        )?;
        require(statement.value_hash != self.header.value_hash, "the statement is true")
    }
}

fn require(condition: bool, reason: &'static str) -> Result<(), VerifyError> {
    if condition { Ok(()) } else { Err(VerifyError::InvalidEvidence(reason)) }
}
