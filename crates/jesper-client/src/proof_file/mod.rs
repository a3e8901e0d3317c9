//! Self-contained proofs and their file format. Verifying one needs only the pool config.

mod verify;

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{
    CertifiedHead, Evidence, FileFormat, KeyRange, MembershipDigest, MembershipUpdate, PoolId, Proof, Query,
    SavedRecord, ShardId, Succession, bounds, decode_bounded_list, wire::Record,
};

pub use verify::{ProofVerifier, ProvedRange};

use crate::{Environment, ProvedPage, RecordClient, SaveProof, SavedWrite, Violation};

/// Only a file with a membership update of level 6 has version 6.
pub const PROOF_FILE_FORMAT: FileFormat = FileFormat { magic: b"jesper-proof", version: 6 };
/// Exceeds the lists, certificates and new disks of a pool with 100,000 nodes.
const MAX_UPDATE_COUNT: usize = 1 << 17;

/// Unverified contents of a proof file. [`ProofVerifier`] checks them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProofFile {
    pub pool: PoolId,
    /// The changes since the founding, which show that the signers are members.
    #[borsh(deserialize_with = "decode_bounded_list::<MAX_UPDATE_COUNT, MembershipUpdate, _>")]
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
        #[borsh(deserialize_with = "bounds::decode_small")]
        kind: String,
        #[borsh(deserialize_with = "read_payload")]
        payload: Vec<u8>,
    },
    /// The version `min_version` of one key. Unlike a history, it omits links of later versions.
    Version(Box<PageProof>),
}

/// The unverified form of a [`ProvedPage`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageProof {
    #[borsh(deserialize_with = "bounds::decode_inventory")]
    pub lineage: Vec<Arc<Succession>>,
    pub shard: ShardId,
    pub head: Arc<CertifiedHead>,
    pub query: Query,
    pub proof: Proof,
    #[borsh(deserialize_with = "bounds::decode_file_items")]
    pub records: Vec<Record>,
    /// The records of the proof's last leaves, before which the page ends.
    #[borsh(deserialize_with = "bounds::decode_file_items")]
    pub excess_records: Vec<Record>,
    /// Present if `records` is a history.
    pub min_version: Option<u64>,
}

/// Claims that `pages` hold all records of `range`, or at least its first `limit` records.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub range: KeyRange,
    pub limit: Option<u64>,
    #[borsh(deserialize_with = "bounds::decode_file_items")]
    pub pages: Vec<PageProof>,
}

/// The unverified form of a [`SavedWrite`] with its storage receipts.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceiptProof {
    #[borsh(deserialize_with = "bounds::decode_inventory")]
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
        Self::from_reader(bytes).unwrap_or_else(|error| Err(Violation::Malformed(error.to_string())))
    }

    /// Reads no further than the first invalid or surplus byte. The outer error is a failed read or a lack of memory.
    pub fn from_reader(mut reader: impl Read) -> io::Result<Result<Self, Violation>> {
        let mut header = Vec::new();
        reader.by_ref().take(PROOF_FILE_FORMAT.encode_header().len() as u64).read_to_end(&mut header)?;
        let reason = match PROOF_FILE_FORMAT.strip_header(&header) {
            Ok(Some(_)) => match borsh::from_reader(&mut reader) {
                Ok(file) => return Ok(Ok(file)),
                Err(error)
                    if error.raw_os_error().is_some() || error.kind() == io::ErrorKind::OutOfMemory =>
                {
                    return Err(error);
                }
                Err(error) => format!("the proof file is truncated or corrupt: {error}"),
            },
            Err(error) => error.to_string(),
            Ok(None) => "the file is not a Jesper proof file".into(),
        };
        Ok(Err(Violation::Malformed(reason)))
    }
}

/// A tier claim can have 4 GiB, so the payload grows as it arrives, and a lack of memory is an error.
fn read_payload(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let (length, mut payload) = (u64::from(u32::deserialize_reader(reader)?), Vec::new());
    if reader.take(length).read_to_end(&mut payload)? as u64 != length {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the claim's payload is incomplete"));
    }
    Ok(payload)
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
