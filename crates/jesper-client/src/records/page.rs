//! Verification of records against a certified head. Live reads and proof files share it.

use std::sync::Arc;

use jesper_tree::{ProvedEntry, verify_proof};
use jesper_types::{
    CertifiedHead, Hash, KeyRange, LabId, PossibleLoss, Proof, Query, RecordHeader, Shard,
    fault_injection::{Rule, is_enforced},
    hash_values,
    wire::Record,
};

use crate::Violation;

/// The complete answer to a query within `covered`, at one certified head of one shard.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct ProvedPage {
    /// The matching records in key order. For a history: one key's links, newest first.
    pub records: Vec<Record>,
    /// The range in which no matching record is missing from `records`.
    pub covered: KeyRange,
    /// The `range.start` of the next page, or `None` if the requested range ends with this page.
    /// A page can have one although it has fewer records than the limit, or none.
    pub next_start: Option<Vec<u8>>,
    /// No quorum confirmed that `head` is current.
    pub is_stale: bool,
    /// For a history: `records` holds every link of this version and of all later ones.
    pub min_version: Option<u64>,
    pub shard: Arc<Shard>,
    pub head: Arc<CertifiedHead>,
    /// The query that `proof` answers.
    pub query: Query,
    pub proof: Proof,
    /// The records of proved leaves past `covered`.
    pub(crate) excess_records: Vec<Record>,
    /// The live records of the whole shard.
    pub(crate) shard_live_count: u64,
    /// Set only by a read from the pool.
    pub(crate) unaccepted_loss: Option<PossibleLoss>,
}

/// How a page's records relate to its proved leaves.
#[derive(Clone, Copy)]
pub(crate) enum Layout {
    /// One record per leaf.
    Entries,
    /// Consecutive links from `start`, or from the one proved leaf, that do not pass `min_version`.
    Chain { start: Option<Hash>, min_version: u64 },
}

impl ProvedPage {
    pub fn owner(&self) -> LabId {
        self.shard.descriptor.owner
    }

    /// For a point read or history: the key's latest record, which can be a tombstone. `None` proves
    /// that the key was never written.
    pub fn get_latest(&self) -> Option<&Record> {
        self.records.first()
    }

    /// For a point read or history: the key's latest record, unless it is absent or deleted.
    pub fn get_live(&self) -> Option<&Record> {
        self.get_latest().filter(|record| record.header.is_live)
    }

    /// For a history: the link that wrote `version`.
    pub fn find_version(&self, version: u64) -> Option<&Record> {
        self.records.iter().rfind(|record| record.header.version == version)
    }

    /// Verifies `proof` and `records`. The caller has verified that `head` belongs to `shard`.
    pub(crate) fn verify(
        shard: Arc<Shard>,
        head: Arc<CertifiedHead>,
        query: Query,
        proof: Proof,
        records: Vec<Record>,
        layout: Layout,
    ) -> Result<Self, Violation> {
        // A shard's tree proves the absence of every key outside its range.
        if !shard.descriptor.range.covers(&query.range) {
            return Err(jesper_types::VerifyError::WrongShard.into());
        }
        let proved =
            verify_proof(&shard.get_tree_root(&head.head), &query, &proof).map_err(Violation::Proof)?;
        let min_version = match layout {
            Layout::Entries => verify_entries(proved.entries(), &records).map(|()| None)?,
            Layout::Chain { start, min_version } => {
                verify_chain_start(&query, proved.entries(), start, &records)?;
                verify_chain(&records, min_version).map(|()| Some(min_version))?
            }
        };
        if records.iter().any(|record| record.header.counter.commit > head.head.counter) {
            return Err(Violation::HeaderMismatch);
        }
        verify_values(&records)?;
        let next_start = proved.resume_key().map(<[u8]>::to_vec);
        let end = next_start.clone().or_else(|| query.range.end.clone());
        let covered = KeyRange { start: query.range.start.clone(), end };
        Ok(Self {
            records,
            covered,
            next_start,
            is_stale: true,
            min_version,
            shard,
            head,
            query,
            proof,
            excess_records: Vec::new(),
            shard_live_count: proved.summary().live_count,
            unaccepted_loss: None,
        })
    }

    /// Returns the hash of the next link if this history has not reached `min_version`.
    pub(crate) fn get_next_link(&self) -> Option<Hash> {
        get_next_link(&self.records.last()?.header, self.min_version?)
    }

    /// Ends the page before the record at `index`.
    pub(crate) fn truncate_at(&mut self, index: usize) {
        self.next_start = Some(self.records[index].header.key.as_bytes().to_vec());
        self.covered.end.clone_from(&self.next_start);
        self.excess_records.splice(..0, self.records.split_off(index));
    }
}

/// Verifies that `older` is the link that `newer` replaced.
pub(super) fn verify_link(
    newer: &RecordHeader,
    older: &RecordHeader,
    min_version: u64,
) -> Result<(), Violation> {
    let is_predecessor = get_next_link(newer, min_version) == Some(older.compute_hash())
        && older.key == newer.key
        && older.counter < newer.counter
        && older.version.checked_add(u64::from(!newer.is_amendment)) == Some(newer.version);
    if is_predecessor { Ok(()) } else { Err(Violation::BrokenHistory) }
}

fn get_next_link(header: &RecordHeader, min_version: u64) -> Option<Hash> {
    header.previous.filter(|_| header.version > min_version || header.is_amendment)
}

fn verify_entries(entries: &[ProvedEntry], records: &[Record]) -> Result<(), Violation> {
    if !is_enforced(Rule::MatchProvedEntries) {
        return Ok(());
    }
    if entries.len() != records.len() {
        return Err(Violation::RecordCount { actual: records.len(), expected: entries.len() });
    }
    let is_match = |(entry, Record { header, .. }): (&ProvedEntry, &Record)| {
        entry.key == header.key.as_bytes()
            && (entry.is_live, entry.sequence) == (header.is_live, header.counter.commit.sequence)
    };
    let hashes = RecordHeader::compute_hashes(records.iter().map(|record| &record.header));
    let has_digests = entries.iter().map(|entry| &entry.digest).eq(&hashes);
    if has_digests && entries.iter().zip(records).all(is_match) {
        Ok(())
    } else {
        Err(Violation::HeaderMismatch)
    }
}

fn verify_values(records: &[Record]) -> Result<(), Violation> {
    let pairs = records.iter().filter_map(|record| Some((&record.header, record.value.as_deref()?)));
    let hashes = hash_values(&pairs.clone().map(|(_, value)| value).collect::<Vec<_>>());
    let is_valid = pairs.zip(hashes).all(|((header, value), hash)| {
        header.value_hash == hash && header.value_size as usize == value.len()
    });
    if is_valid { Ok(()) } else { Err(Violation::ValueMismatch) }
}

fn verify_chain_start(
    query: &Query,
    entries: &[ProvedEntry],
    start: Option<Hash>,
    records: &[Record],
) -> Result<(), Violation> {
    if *query != Query::point(&query.range.start) {
        return Err(Violation::Malformed("a history needs a point query".into()));
    }
    match start {
        None => verify_entries(entries, &records[..records.len().min(1)]),
        Some(_) if records.first().map(|record| record.header.compute_hash()) == start => Ok(()),
        Some(_) => Err(Violation::BrokenHistory),
    }
}

fn verify_chain(records: &[Record], min_version: u64) -> Result<(), Violation> {
    records.windows(2).try_for_each(|pair| verify_link(&pair[0].header, &pair[1].header, min_version))?;
    let hides_versions =
        |header: &RecordHeader| header.previous.is_none() && (header.version != 1 || header.is_amendment);
    if records.last().is_some_and(|record| hides_versions(&record.header)) {
        return Err(Violation::IncompleteHistory);
    }
    Ok(())
}
