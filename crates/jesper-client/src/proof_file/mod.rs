//! Self-contained proofs and their file format. Verifying one needs only the pool config.

mod verify;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{
    CertifiedHead, Evidence, FileFormat, KeyRange, MembershipDigest, MembershipUpdate, PoolId, Proof, Query,
    SavedRecord, ShardId, Succession, decode, wire::Record,
};

pub use verify::{ProofVerifier, ProvedRange};

use crate::{Environment, ProvedPage, RecordClient, SaveProof, SavedWrite, Violation};

/// Only a file with a membership update of level 6 has version 6.
pub const PROOF_FILE_FORMAT: FileFormat = FileFormat { magic: b"jesper-proof", version: 6 };

/// Unverified contents of a proof file. [`ProofVerifier`] checks them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProofFile {
    pub pool: PoolId,
    /// The changes since the founding, which show that the signers are members.
    pub membership_updates: Vec<MembershipUpdate>,
    pub claim: ProofClaim,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ProofClaim {
    /// One key's latest record, absence, history or version.
    Record(Box<PageProof>),
    Range(RangeProof),
    StorageReceipt(Box<ReceiptProof>),
    Evidence(Evidence),
    /// A claim that a higher layer defines and verifies, such as a tier claim or a snapshot.
    Extension {
        kind: String,
        payload: Vec<u8>,
    },
    /// The version `min_version` of one key. Unlike a history, it omits links of later versions.
    Version(Box<PageProof>),
}

/// The unverified form of a [`ProvedPage`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageProof {
    pub lineage: Vec<Arc<Succession>>,
    pub shard: ShardId,
    pub head: Arc<CertifiedHead>,
    pub query: Query,
    pub proof: Proof,
    pub records: Vec<Record>,
    /// The records of the proof's last leaves, before which the page ends.
    pub excess_records: Vec<Record>,
    /// Present if `records` is a history.
    pub min_version: Option<u64>,
}

/// Claims that `pages` hold all records of `range`, or at least its first `limit` records.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub range: KeyRange,
    pub limit: Option<u64>,
    pub pages: Vec<PageProof>,
}

/// The unverified form of a [`SavedWrite`] with its storage receipts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    pub lineage: Vec<Arc<Succession>>,
    pub saved: SavedRecord,
}

impl ProofFile {
    pub fn to_bytes(&self) -> Vec<u8> {
        let is_level_5 = self.membership_updates.iter().all(|update| update.get_level() == 5);
        let version = if is_level_5 { 5 } else { PROOF_FILE_FORMAT.version };
        FileFormat { version, ..PROOF_FILE_FORMAT }.encode_file(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Violation> {
        let result = match PROOF_FILE_FORMAT.strip_header(bytes) {
            Ok(Some(body)) => {
                decode(body).map_err(|error| format!("the proof file is truncated or corrupt: {error}"))
            }
            Err(error) => Err(error.to_string()),
            Ok(None) => Err("the file is not a Jesper proof file".into()),
        };
        result.map_err(Violation::Malformed)
    }
}

impl<E: Environment> RecordClient<E> {
    /// Combines `claim` with the membership updates that its verification needs.
    pub fn create_proof_file(&self, claim: ProofClaim) -> ProofFile {
        let membership = self.get_membership();
        let mut membership_updates = membership.list_missing_updates(&MembershipDigest::default());
        membership_updates.retain(|update| !matches!(update, MembershipUpdate::KeyRing(_)));
        ProofFile { pool: membership.pool_id(), membership_updates, claim }
    }

    /// Exports `page`, which this client or one of its sessions read.
    pub fn export_page(&self, page: &ProvedPage) -> PageProof {
        let ProvedPage { shard, head, query, proof, records, excess_records, min_version, .. } = page.clone();
        PageProof {
            lineage: self.get_lineage(&shard.id),
            shard: shard.id,
            head,
            query,
            proof,
            records,
            excess_records,
            min_version,
        }
    }

    /// Exports the `page` of a point read, a history or one version.
    pub fn export_record(&self, page: &ProvedPage) -> ProofClaim {
        let proof = Box::new(self.export_page(page));
        if page.has_all_links() { ProofClaim::Record(proof) } else { ProofClaim::Version(proof) }
    }

    /// Exports `write`, which this client or one of its sessions saved.
    pub fn export_write(&self, write: &SavedWrite) -> ProofClaim {
        match &write.proof {
            SaveProof::Commit(saved) => ProofClaim::StorageReceipt(Box::new(ReceiptProof {
                lineage: self.get_lineage(&write.shard.id),
                saved: *saved.clone(),
            })),
            SaveProof::History(page) => self.export_record(page),
        }
    }
}
