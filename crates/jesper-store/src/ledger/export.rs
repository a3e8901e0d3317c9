//! The sending side of a state transfer: everything that changed since the receiver's settled head.
//!
//! Head hashes come first. Then each "changed since" proof is followed by the version chains of its
//! entries, newest link first, so that the receiver can verify every item before it stores it. The last head
//! of each term comes last.

use std::collections::VecDeque;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_tree::{Hash, KeyRange, Proof, Query, Root};
use jesper_types::wire::Record;
use jesper_types::{Head, REQUEST_ID_RETENTION_US, RecordHeader, ShardId, Signed, Timestamp, bounds};

use super::{Ledger, PrefetchStep, RecordLocation, ResumePoint, StoredRecord};
use crate::log::EntryKind;
use crate::{ReadError, StoreError};

const MAX_ENTRIES_PER_PROOF: u32 = 1024;
/// A page of small records then takes each side about 2 ms, during which its commits wait.
pub const MAX_ITEMS_PER_PAGE: usize = 512;
/// After a page cache miss, this many of the next keys' records are loaded in parallel.
const PREFETCHED_RECORD_COUNT: usize = 32;
/// Beyond this many versions of a key, an index gets only the links of the following time, so that its transfer does not
/// grow with the key's updates. A client searches the replicas' chains for an older request id (journal/busy-owner.md).
const MIN_INDEXED_VERSIONS: u64 = 16;
const MAX_HOT_LINK_AGE_US: u64 = 10_000_000;

/// Untrusted until [`Ledger::import_page`] has verified it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransferPage {
    #[borsh(deserialize_with = "bounds::decode_inventory")]
    pub head_hashes: Vec<Hash>,
    #[borsh(deserialize_with = "jesper_types::decode_bounded_list::<MAX_ITEMS_PER_PAGE, TransferItem, _>")]
    pub items: Vec<TransferItem>,
    /// The importer checks their hashes but not their signatures.
    #[borsh(deserialize_with = "bounds::decode_batch")]
    pub term_heads: Vec<Signed<Head>>,
    pub is_last: bool,
    /// Answers [`Query::for_summary`] in the target's tree. It shows a full receiver whether the transfer frees space.
    pub summary_proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly all items are links")]
pub enum TransferItem {
    Proof(Proof),
    Link(Record),
}

impl TransferItem {
    /// Returns the header of a link that has zeros in place of its value.
    pub fn find_lost_link(&self) -> Option<&RecordHeader> {
        match self {
            Self::Link(Record { header, value: Some(value) }) if is_lost_value(header, value) => Some(header),
            _ => None,
        }
    }
}

pub(super) fn is_lost_value(header: &RecordHeader, value: &[u8]) -> bool {
    value.len() == header.value_size as usize
        && value.iter().all(|byte| *byte == 0)
        && !header.matches_value(value)
}

impl TransferPage {
    pub fn byte_count(&self) -> usize {
        get_encoded_length(self)
    }
}

/// Pins a shard's settled version until it is passed to [`Ledger::end_export`].
#[must_use]
pub struct Export {
    id: u64,
    root: Root,
    scope: TransferScope,
    remaining_sequences: Range<u64>,
    term_heads: VecDeque<Signed<Head>>,
    /// The proved entries whose chains have not been started.
    proved_locations: VecDeque<RecordLocation>,
    /// The latest header of the chain in progress, and the location of its next link.
    chain: Option<(RecordHeader, RecordLocation)>,
    /// The first of `proved_locations` that have been prefetched.
    prefetched_count: usize,
    /// The page that a deferred read has interrupted, and its size.
    page: TransferPage,
    page_bytes: usize,
}

/// What a transfer contains. The exporter and the importer derive it in the same way.
pub(super) struct TransferScope {
    next_sequence: u64,
    /// Those of [`ResumePoint::ranges`] that the transfer has not passed.
    pub resumed_ranges: VecDeque<(Vec<u8>, u64)>,
    with_values: bool,
    /// Zeros may stand for a lost value of a commit below this sequence.
    pub lost_value_end: u64,
    head_timestamp: Timestamp,
    /// Where the next proof starts.
    resume_key: Option<Vec<u8>>,
}

impl TransferScope {
    pub fn new(next_sequence: u64, with_values: bool, head_timestamp: Timestamp) -> Self {
        Self {
            next_sequence,
            resumed_ranges: VecDeque::new(),
            with_values,
            lost_value_end: 0,
            head_timestamp,
            resume_key: Some(Vec::new()),
        }
    }

    pub fn take_query(&mut self) -> Option<Query> {
        let start = self.resume_key.take().or_else(|| Some(self.resumed_ranges.pop_front()?.0))?;
        let range = KeyRange { start, end: self.resumed_ranges.front().map(|(end, _)| end.clone()) };
        let changed_since = self.get_next_sequence().checked_sub(1);
        Some(Query { range, changed_since, include_deleted: true, limit: MAX_ENTRIES_PER_PROOF })
    }

    /// Returns the first sequence that the receiver lacks for the keys of the latest query.
    fn get_next_sequence(&self) -> u64 {
        self.resumed_ranges.front().map_or(self.next_sequence, |(_, sequence)| *sequence)
    }

    /// Requests a further proof. A transfer therefore ends with a proof that has no entry.
    pub fn resume_after(&mut self, last_key: &[u8]) {
        self.resume_key = Some([last_key, &[0]].concat());
    }

    pub fn includes_value(&self, latest: &RecordHeader, link: &RecordHeader) -> bool {
        self.with_values && link.value_size > 0 && !link.is_amendment && !latest.is_removed(link.version)
    }

    pub fn may_lack_value(&self, link: &RecordHeader) -> bool {
        link.counter.commit.sequence < self.lost_value_end
    }

    /// A chain ends where `latest` has trimmed it. An index needs links only to recognize retries, so its chain ends
    /// with the first link that is too old for that, which proves that no younger one was withheld.
    pub fn omits_predecessors(&self, latest: &RecordHeader, link: &RecordHeader) -> bool {
        let max_age = match latest.version.saturating_sub(link.version) {
            ..MIN_INDEXED_VERSIONS => REQUEST_ID_RETENTION_US,
            _ => MAX_HOT_LINK_AGE_US,
        };
        latest.is_first_link(link)
            || !self.with_values && link.timestamp < self.head_timestamp.saturating_sub(max_age)
    }
}

impl Export {
    /// Sends zeros for each corrupt value of a commit below `end_sequence`, instead of failing.
    pub fn allow_lost_values(&mut self, end_sequence: u64) {
        self.scope.lost_value_end = end_sequence;
    }

    /// Omits what the receiver has imported up to `point`, unless that is ahead. Call it before the first page.
    pub fn resume_from(&mut self, point: ResumePoint) {
        if point.is_usable(self.remaining_sequences.start, self.remaining_sequences.end) {
            self.remaining_sequences.start = point.sequence;
            self.scope.resumed_ranges = point.ranges.into();
        }
    }
}

impl Ledger {
    /// Starts to export the settled state to a receiver that has settled all heads before `next_sequence`.
    pub fn begin_export(&mut self, shard_id: &ShardId, next_sequence: u64, with_values: bool) -> Export {
        let shard = &self.state.shards[shard_id];
        let head = shard.settled().map(|settled| &settled.head);
        let (sequence, timestamp) = head.map_or((0, 0), |head| (head.counter.sequence, head.timestamp));
        self.next_export_id += 1;
        if head.is_some() && (shard.keeps_values || !with_values) {
            self.exports.insert(self.next_export_id, (*shard_id, sequence));
        }
        Export {
            id: self.next_export_id,
            root: self.forest.retain(shard.settled_root),
            scope: TransferScope::new(next_sequence, with_values, timestamp),
            remaining_sequences: next_sequence..sequence,
            term_heads: shard
                .term_heads
                .iter()
                .filter(|head| head.counter.sequence < sequence)
                .cloned()
                .collect(),
            proved_locations: VecDeque::new(),
            chain: None,
            prefetched_count: 0,
            page: TransferPage::default(),
            page_bytes: 0,
        }
    }

    /// Returns the next page. After an error other than a deferred read, the export can only be ended.
    pub fn export_page(&mut self, export: &mut Export) -> Result<TransferPage, ReadError> {
        if let Err(error) = self.fill_page(export) {
            if error.is_deferred() && export.prefetched_count == 0 {
                export.prefetched_count = PREFETCHED_RECORD_COUNT.min(export.proved_locations.len());
                for &location in export.proved_locations.range(..export.prefetched_count) {
                    self.prefetch_chain(location, |_| PrefetchStep::Stop);
                }
            }
            return Err(error);
        }
        export.page_bytes = 0;
        export.page.summary_proof = self.forest.prove(export.root, &Query::for_summary());
        Ok(std::mem::take(&mut export.page))
    }

    /// Returns whether [`Self::export_page`] would have added items to `page`, unless it is the last one.
    pub fn is_short_page(&self, page: &TransferPage) -> bool {
        !page.is_last
            && page.items.len() < MAX_ITEMS_PER_PAGE
            && get_encoded_length(&(&page.head_hashes, &page.items, &page.term_heads))
                < self.log.config().transfer_page_bytes
    }

    pub fn end_export(&mut self, export: Export) {
        self.exports.remove(&export.id);
        self.forest.release(export.root);
    }

    fn fill_page(&self, export: &mut Export) -> Result<(), ReadError> {
        let (shard_id, _) = self.exports.get(&export.id).ok_or(ReadError::ExportUnavailable)?;
        let mut reader = self.state.shards[shard_id].head_log.create_reader(&self.log);
        while export.page_bytes < self.log.config().transfer_page_bytes
            && export.page.items.len() < MAX_ITEMS_PER_PAGE
        {
            if !export.remaining_sequences.is_empty() {
                let hash = reader.read_hash(export.remaining_sequences.start);
                export.page.head_hashes.push(hash.inspect_err(|error| self.note_damage(error))?);
                export.remaining_sequences.start += 1;
                export.page_bytes += size_of::<Hash>();
            } else if let Some(item) = self.export_item(shard_id, export)? {
                export.page_bytes += get_encoded_length(&item);
                export.page.items.push(item);
            } else if let Some(head) = export.term_heads.pop_front() {
                export.page_bytes += get_encoded_length(&head);
                export.page.term_heads.push(head);
            } else {
                export.page.is_last = true;
                break;
            }
        }
        Ok(())
    }

    /// After an error, `export` is unchanged.
    fn export_item(
        &self,
        shard_id: &ShardId,
        export: &mut Export,
    ) -> Result<Option<TransferItem>, ReadError> {
        let older_link =
            export.chain.as_ref().map(|(latest, next)| self.read_record(*next).map(|link| (latest, link)));
        let (latest, link) = match older_link.transpose()? {
            Some((latest, link))
                if link.header.counter.commit.sequence >= export.scope.get_next_sequence() =>
            {
                (Some(latest), link)
            }
            _ => match export.proved_locations.front() {
                Some(&location) => (None, self.read_record(location)?),
                None => return Ok(self.export_proof(export).map(TransferItem::Proof)),
            },
        };
        let has_value = export.scope.includes_value(latest.unwrap_or(&link.header), &link.header);
        let value = has_value.then(|| self.export_value(shard_id, &export.scope, &link)).transpose()?;
        if latest.is_none() {
            export.chain = None;
            export.proved_locations.pop_front();
            export.prefetched_count = export.prefetched_count.saturating_sub(1);
            if export.proved_locations.is_empty() {
                export.scope.resume_after(link.header.key.as_bytes());
            }
        }
        let latest = export.chain.take().map(|(latest, _)| latest);
        let is_last = export.scope.omits_predecessors(latest.as_ref().unwrap_or(&link.header), &link.header);
        if let Some(next) = link.previous.filter(|_| !is_last) {
            export.chain = Some((latest.unwrap_or_else(|| link.header.clone()), next));
        }
        Ok(Some(TransferItem::Link(Record { header: link.header, value })))
    }

    fn export_value(
        &self,
        shard_id: &ShardId,
        scope: &TransferScope,
        link: &StoredRecord,
    ) -> Result<Bytes, ReadError> {
        let value_size = link.header.value_size as usize;
        // Any other error may be transient.
        let is_corrupt = |location| {
            let result = self.log.read_entry(location, EntryKind::Value, value_size);
            matches!(result, Err(StoreError::Damaged(_) | StoreError::Undecodable(_)))
        };
        match self.read_retained_value(shard_id, link) {
            Err(ReadError::ValueUnavailable)
                if scope.may_lack_value(&link.header) && link.value_location.is_some_and(is_corrupt) =>
            {
                Ok(vec![0; value_size].into())
            }
            result => result,
        }
    }

    fn export_proof(&self, export: &mut Export) -> Option<Proof> {
        let query = export.scope.take_query()?;
        let (proof, locations) = self.forest.prove_with_locations(export.root, &query);
        (export.proved_locations, export.chain) = (locations.into(), None);
        Some(proof)
    }
}

fn get_encoded_length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}
