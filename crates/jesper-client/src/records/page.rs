//! Verification of records against a certified head. Live reads and proof files share it.

use std::sync::Arc;

use jesper_tree::{ProvedEntry, verify_proof};
use jesper_types::{
    CertifiedHead, HistoryRange, KeyRange, LabId, LinkId, PossibleLoss, Proof, Query, RecordHeader, Shard,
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
    /// For a history: `records` holds every link of this version and of all later ones up to `max_version`,
    /// except those below [`Self::get_trimmed_before`].
    pub min_version: Option<u64>,
    /// Of the links above this version's original one, `records` may hold only a few. `u64::MAX` omits none.
    pub max_version: u64,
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
    /// The one proved leaf's link, and then the links of `range` from its predecessor or from `start`.
    Chain { start: Option<LinkId>, range: HistoryRange },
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

    /// For a history: the link that wrote `version`. `None` proves no absence of a trimmed version.
    pub fn find_version(&self, version: u64) -> Option<&Record> {
        self.records.iter().rfind(|record| record.header.version == version)
    }

    /// For a point read or history: the owner has trimmed the links of all versions below the result.
    pub fn get_trimmed_before(&self) -> Option<u64> {
        self.get_latest()?.header.get_trimmed_before()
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
        let range = match layout {
            Layout::Entries => verify_entries(proved.entries(), &records).map(|()| None)?,
            Layout::Chain { start, range } => {
                if query != Query::point(&query.range.start) {
                    return Err(Violation::Malformed("a history needs a point query".into()));
                }
                verify_entries(proved.entries(), &records[..records.len().min(1)])?;
                verify_chain(&records, start, range).map(|()| Some(range))?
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
            min_version: range.map(|range| range.min_version),
            max_version: range.map_or(u64::MAX, |range| range.max_version),
            shard,
            head,
            query,
            proof,
            excess_records: Vec::new(),
            shard_live_count: proved.summary().live_count,
            unaccepted_loss: None,
        })
    }

    /// Returns whether this is a history that has not reached `min_version`.
    pub(crate) fn lacks_links(&self) -> bool {
        self.lacks_links_up_to(self.max_version)
    }

    /// Returns whether this page is a point read, or holds every link from the latest down to `min_version`.
    pub(crate) fn has_all_links(&self) -> bool {
        self.list_consecutive_links().len() == self.records.len() && !self.lacks_links_up_to(u64::MAX)
    }

    fn lacks_links_up_to(&self, max_version: u64) -> bool {
        let (Some(min_version), Some(latest), Some(last)) =
            (self.min_version, self.records.first(), self.records.last())
        else {
            return false;
        };
        !HistoryRange { min_version, max_version }.is_last_link(&latest.header, &last.header)
            && (latest.header.trim_point.is_none() || is_enforced(Rule::ReachTrimPoint))
    }

    /// For a history: returns the last links, between which none is skipped.
    pub(crate) fn list_consecutive_links(&self) -> &[Record] {
        let is_next = |newer: &Record, older: &Record| {
            newer.header.get_previous_chain_bytes() == older.header.chain_bytes
        };
        self.records.chunk_by(is_next).next_back().unwrap_or_default()
    }

    /// Ends the page before the record at `index`.
    pub(crate) fn truncate_at(&mut self, index: usize) {
        self.next_start = Some(self.records[index].header.key.as_bytes().to_vec());
        self.covered.end.clone_from(&self.next_start);
        self.excess_records.splice(..0, self.records.split_off(index));
    }
}

/// Verifies that `older` may follow `newer` in the history of `range` from `latest`.
fn verify_link(
    latest: &RecordHeader,
    newer: &RecordHeader,
    older: &RecordHeader,
    range: HistoryRange,
) -> Result<(), Violation> {
    let hash = older.compute_hash();
    let is_named = match newer.previous == Some(hash) {
        true => older.version.checked_add(u64::from(!newer.is_amendment)) == Some(newer.version),
        false => {
            newer.skip_hashes.contains(&hash)
                && older.version <= newer.version
                && range.allows_skip_to(older.version)
        }
    };
    let is_valid = is_named
        && !range.is_last_link(latest, newer)
        && older.key == newer.key
        && older.counter < newer.counter;
    if is_valid { Ok(()) } else { Err(Violation::BrokenHistory) }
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

fn verify_chain(records: &[Record], start: Option<LinkId>, range: HistoryRange) -> Result<(), Violation> {
    let Some(Record { header: latest, .. }) = records.first() else {
        return start.map_or(Ok(()), |_| Err(Violation::BrokenHistory));
    };
    let records = match (start, records) {
        (None, _) => records,
        (Some(start), [_])
            if latest.trim_point.is_some_and(|point| start.chain_bytes <= point.chain_bytes) =>
        {
            records
        }
        // A page with only the start would make no progress.
        (Some(start), [_, first, older @ ..])
            if first.header.compute_link_id() == start
                && (!older.is_empty() || range.is_last_link(latest, &first.header)) =>
        {
            &records[1..]
        }
        (Some(_), _) => return Err(Violation::BrokenHistory),
    };
    records.windows(2).try_for_each(|pair| verify_link(latest, &pair[0].header, &pair[1].header, range))?;
    let hides_versions =
        |header: &RecordHeader| header.previous.is_none() && (header.version != 1 || header.is_amendment);
    if records.last().is_some_and(|record| hides_versions(&record.header)) {
        return Err(Violation::IncompleteHistory);
    }
    Ok(())
}
