//! The value of a snapshot and its verification, which pool reads and exports share.
//!
//! The value is a sequence of blocks and then the index. The index fixes one certified head per shard, its
//! cut. Replicas prove only against recent heads, so a block holds a page proved at a later head, and for
//! each record that changed after the cut, the history that leads back to it.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{
    Hash, Key, KeyRange, LabId, Membership, PossibleLoss, RecordHeader, Succession, decode, encode,
    hash_object, hash_value,
};

use super::{ExportSummary, SnapshotInfo};
use crate::{Error, PageProof, ProofClaim, ProofFile, ProofVerifier, ProvedPage, RecordClient, Violation};

/// The most bytes in an index, a block or a frame of an export.
pub(super) const MAX_FRAME_BYTES: u64 = 256 << 20;
pub(super) const MAX_SNAPSHOT_NAME_BYTES: usize = 255;
/// The payload is an [`Index`], and the successions that the lineages of its pages omit.
const INDEX_KIND: &str = "snapshot-index-with-successions";
/// Up to format version 3, the payload is only an [`Index`].
const LEGACY_INDEX_KIND: &str = "snapshot-index";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Index {
    pub owner: LabId,
    /// That of [`SnapshotInfo::get_scope`].
    pub scope: Option<String>,
    /// Per shard, a page whose head is the cut and whose query has the range to which the cut applies.
    pub cuts: Vec<PageProof>,
    pub blocks: Vec<BlockReference>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BlockReference {
    pub keys: KeyRange,
    pub cut_index: u32,
    pub offset: u64,
    pub length: u32,
    pub hash: Hash,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Block {
    /// All records of the block's keys, tombstones included.
    pub page: PageProof,
    /// One for each record of `page` that is newer than the cut, in key order.
    pub histories: Vec<PageProof>,
}

/// An index that matches its snapshot's root and whose blocks tile the snapshot's scope.
pub(super) struct SnapshotIndex {
    index: Index,
    verifier: ProofVerifier,
}

impl Index {
    /// Returns the stored form, which includes the pool id and the membership that the proofs need.
    pub fn encode(&self, records: &RecordClient, successions: &[Arc<Succession>]) -> Vec<u8> {
        records
            .create_proof_file(ProofClaim::Extension {
                kind: INDEX_KIND.into(),
                payload: encode(&(self, successions)),
            })
            .to_bytes()
    }
}

impl SnapshotIndex {
    pub fn verify(encoded: &[u8], info: &SnapshotInfo, membership: Membership) -> Result<Self, Error> {
        require(compute_root(encoded) == info.root, "the index does not match the root")?;
        let file = ProofFile::from_bytes(encoded)?;
        let (index, successions): (Index, Vec<Arc<Succession>>) = match &file.claim {
            ProofClaim::Extension { kind, payload } if kind == INDEX_KIND => decode_frame(payload)?,
            ProofClaim::Extension { kind, payload } if kind == LEGACY_INDEX_KIND => {
                (decode_frame(payload)?, Vec::new())
            }
            _ => return Err(create_violation("the index has the wrong type")),
        };
        require(
            (index.owner, &index.scope) == (info.owner, &info.get_scope()),
            "the index has another owner, namespace or prefix",
        )?;
        require(
            info.namespace
                .as_ref()
                .map_or(info.prefix.is_empty(), |name| Key::new(name, &info.prefix).is_ok()),
            "its namespace is invalid",
        )?;
        let mut merged: Vec<KeyRange> = Vec::new();
        for block in &index.blocks {
            require(
                !block.keys.is_empty() && u64::from(block.length) <= MAX_FRAME_BYTES,
                "a block is empty or too large",
            )?;
            match merged.last_mut() {
                Some(last) if last.end.as_ref() == Some(&block.keys.start) => {
                    last.end.clone_from(&block.keys.end)
                }
                _ => merged.push(block.keys.clone()),
            }
        }
        require(merged == list_scope_ranges(index.scope.as_deref()), "the blocks do not tile the key range")?;
        let mut verifier = ProofVerifier::for_file(membership, &file)?;
        verifier.add_shared_successions(&successions)?;
        Ok(Self { index, verifier })
    }

    pub fn membership(&self) -> &Membership {
        self.verifier.membership()
    }

    pub fn block_count(&self) -> usize {
        self.index.blocks.len()
    }

    /// Returns the indexes of the blocks that overlap `range`.
    pub fn find_blocks(&self, range: &KeyRange) -> Range<usize> {
        let blocks = &self.index.blocks;
        let start =
            blocks.partition_point(|block| block.keys.end.as_ref().is_some_and(|end| *end <= range.start));
        start..start + blocks[start..].partition_point(|block| block.keys.overlaps(range))
    }

    pub fn get_block_bytes(&self, block_index: usize) -> Range<u64> {
        let BlockReference { offset, length, .. } = self.index.blocks[block_index];
        offset..offset.saturating_add(length.into())
    }

    /// Returns the headers of the records that were live at the cut, in key order.
    pub fn verify_block(&self, block_index: usize, encoded: &[u8]) -> Result<Vec<RecordHeader>, Error> {
        let reference = &self.index.blocks[block_index];
        require(hash_value(encoded) == reference.hash, "a block does not match the index")?;
        let Block { page, histories } = decode_frame(encoded)?;
        let (cut, cut_losses) = self.verify_cut(reference)?;
        let sequence = cut.head.head.counter.sequence;
        let verify_later_page = |page| {
            let (page, losses) = self.verify_page(page)?;
            // Sequences order two heads only if no possible loss lies between them.
            let get_seal_hash = |loss: &PossibleLoss| loss.succession.certificate.head().batch_root;
            let follows_cut = page.head.head.counter.sequence >= sequence
                && losses.iter().map(get_seal_hash).eq(cut_losses.iter().map(get_seal_hash));
            require(follows_cut, "the head of a page or history does not follow the cut").map(|()| page)
        };
        let page = verify_later_page(page)?;
        let is_complete = page.covered == reference.keys
            && page.query.include_deleted
            && page.query.changed_since.is_none()
            && page.min_version.is_none();
        require(
            is_complete && cut.query.range.covers(&page.covered),
            "a block does not prove its key range at the cut",
        )?;

        let mut histories = histories.into_iter();
        let mut headers = Vec::with_capacity(page.records.len());
        for record in page.records {
            if record.header.counter.commit.sequence <= sequence {
                headers.push(record.header);
                continue;
            }
            let history =
                verify_later_page(histories.next().ok_or_else(|| create_violation("a history is missing"))?)?;
            let is_same_key =
                history.min_version.is_some() && history.query.range.start == record.header.key.as_bytes();
            let header = find_header_at(&history, sequence).filter(|_| is_same_key);
            headers
                .extend(header.ok_or_else(|| create_violation("a history does not reach the cut"))?.cloned());
        }
        require(histories.next().is_none(), "a block has a surplus history")?;
        headers.retain(|header| header.is_live);
        Ok(headers)
    }

    /// Returns the cuts that the blocks use, in key order, each with the possible losses before it.
    pub fn verify_cuts(&self) -> Result<Vec<(ProvedPage, Vec<PossibleLoss>)>, Error> {
        let runs = self.index.blocks.chunk_by(|first, second| first.cut_index == second.cut_index);
        runs.map(|blocks| self.verify_cut(&blocks[0])).collect()
    }

    /// Returns a summary with the properties of the cuts, and no object counted.
    pub fn summarize_cuts(&self) -> Result<ExportSummary, Error> {
        let cuts = self.verify_cuts()?;
        let are_two_states = |first: &ProvedPage, second: &ProvedPage| {
            first.shard.descriptor.range.overlaps(&second.shard.descriptor.range)
                && first.head.head.payload != second.head.head.payload
        };
        Ok(ExportSummary {
            follows_possible_loss: cuts.iter().any(|(_, losses)| !losses.is_empty()),
            has_two_shard_states: cuts.windows(2).any(|pair| are_two_states(&pair[0].0, &pair[1].0)),
            ..Default::default()
        })
    }

    /// Verifies the cut of `block`, and that all blocks of its shard in the same scope range use it.
    fn verify_cut(&self, block: &BlockReference) -> Result<(ProvedPage, Vec<PossibleLoss>), Error> {
        let Index { cuts, blocks, scope, .. } = &self.index;
        let cut = cuts.get(block.cut_index as usize).ok_or_else(|| create_violation("a block has no cut"))?;
        let (cut, losses) = self.verify_page(cut.clone())?;
        // Releases up to 0.2.0 read one cut per shard and scope range, which `summarize_cuts` reports.
        for scope in list_scope_ranges(scope.as_deref()).iter().filter(|scope| scope.covers(&block.keys)) {
            let shard_blocks = &blocks[self.find_blocks(&cut.shard.descriptor.range.intersect(scope))];
            require(
                shard_blocks.iter().all(|other| other.cut_index == block.cut_index),
                "one shard has several cuts",
            )?;
        }
        Ok((cut, losses))
    }

    fn verify_page(&self, page: PageProof) -> Result<(ProvedPage, Vec<PossibleLoss>), Error> {
        let (page, losses) = self.verifier.verify_page_with_losses(page)?;
        require(page.owner() == self.index.owner, "a proof is for another owner").map(|()| (page, losses))
    }
}

pub(super) fn is_valid_name(name: &str) -> bool {
    (1..=MAX_SNAPSHOT_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control)
}

pub(super) fn compute_root(encoded_index: &[u8]) -> Hash {
    hash_object("jesper.snapshot", &hash_value(encoded_index))
}

/// Returns the namespace and the key prefix of a `scope` of the form `NAMESPACE[/PREFIX]`.
pub(super) fn split_scope(scope: &str) -> (&str, &str) {
    scope.split_once('/').unwrap_or((scope, ""))
}

/// Returns the key range of `scope`, or those of all namespaces whose names do not start with `_`.
pub(super) fn list_scope_ranges(scope: Option<&str>) -> Vec<KeyRange> {
    match scope.map(split_scope) {
        Some((namespace, prefix)) => {
            vec![KeyRange::prefix([&Key::get_namespace_range(namespace).start, prefix.as_bytes()].concat())]
        }
        None => vec![
            KeyRange { start: Vec::new(), end: Some(vec![b'_']) },
            KeyRange { start: vec![b'_' + 1], end: None },
        ],
    }
}

/// Returns the key's header at `sequence`: `Some(None)` if it had none, and `None` if `history` is too short.
pub(super) fn find_header_at(history: &ProvedPage, sequence: u64) -> Option<Option<&RecordHeader>> {
    let header = history
        .records
        .iter()
        .map(|link| &link.header)
        .find(|header| header.counter.commit.sequence <= sequence);
    (header.is_some() || history.records.last()?.header.previous.is_none()).then_some(header)
}

pub(super) fn decode_frame<T: BorshDeserialize>(encoded: &[u8]) -> Result<T, Error> {
    decode(encoded).map_err(|error| create_violation(&error.to_string()))
}

pub(super) fn require(condition: bool, reason: &str) -> Result<(), Error> {
    if condition { Ok(()) } else { Err(create_violation(reason)) }
}

pub(super) fn create_violation(reason: &str) -> Error {
    Violation::Malformed(format!("invalid snapshot: {reason}")).into()
}
