//! The compact encodings of the two entries that every put adds to the log: its record and its commit.
//!
//! Integers are LEB128, and positions are distances back from the entry. With borsh, the two entries took more
//! than half as much as a 1 KiB value (journal/storage.md).

use jesper_tree::Root;
use jesper_tree::log::MerkleLog;
use jesper_types::{
    Counter, Head, HeadKind, Key, PublicKey, RecordCounter, RecordHeader, RequestId, ShardId, Signature,
    Signed, Term, TrimPoint, VersionRange,
};

use super::recovery::DamagedShards;
use super::shard::{StoredBody, TailCommit};
use super::{Ledger, RecordLocation, StoredRecord};
use crate::StoreError;
use crate::log::{FRAME_HEADER_BYTES, describe_undecodable_entry};

const IS_LIVE: u8 = 1;
const IS_AMENDMENT: u8 = 2;
const HAS_PREVIOUS: u8 = 4;
const HAS_SKIP_HASHES: u8 = 8;
const HAS_TRIM_POINT: u8 = 16;

/// `links` are the locations of the predecessor and of the value.
pub(super) fn encode_record(
    buffer: &mut Vec<u8>,
    location: RecordLocation,
    header: &RecordHeader,
    links: [Option<u64>; 2],
) {
    let RecordCounter { commit: Counter { term, sequence }, index } = header.counter;
    let RequestId { created_at, nonce } = header.request_id;
    buffer.push(
        u8::from(header.is_live) * IS_LIVE
            + u8::from(header.is_amendment) * IS_AMENDMENT
            + u8::from(header.previous.is_some()) * HAS_PREVIOUS
            + u8::from(!header.skip_hashes.is_empty()) * HAS_SKIP_HASHES
            + u8::from(header.trim_point.is_some()) * HAS_TRIM_POINT,
    );
    append_bytes(buffer, header.key.as_bytes());
    append_bytes(buffer, &header.metadata);
    buffer.extend_from_slice([term.nonce, created_at, nonce].map(u64::to_le_bytes).as_flattened());
    buffer.extend_from_slice([header.value_hash, header.author.0].as_flattened());
    buffer.extend_from_slice(header.previous.as_slice().as_flattened());
    append_integers(buffer, [term.number, sequence, index.into(), header.version, header.value_size.into()]);
    append_integers(buffer, [created_at, header.modified_at].map(|time| header.timestamp.wrapping_sub(time)));
    append_integers(buffer, links.map(|link| link.map_or(0, |position| location - position)));
    append_integers(buffer, [header.retained_bytes, header.chain_bytes, header.removed.len() as u64]);
    header.removed.iter().for_each(|range| append_integers(buffer, [range.first, range.last]));
    if !header.skip_hashes.is_empty() {
        append_bytes(buffer, header.skip_hashes.as_flattened());
    }
    if let Some(TrimPoint { first_version, chain_bytes, timestamp }) = header.trim_point {
        append_integers(buffer, [first_version, chain_bytes, header.timestamp.wrapping_sub(timestamp)]);
    }
}

pub(super) fn decode_record(location: RecordLocation, payload: &[u8]) -> Option<StoredRecord> {
    let mut reader = Reader(payload);
    let [flags] = reader.read_array()?;
    let (key, metadata) = (reader.read_bytes()?, reader.read_bytes()?);
    let (term_nonce, created_at, nonce) = (reader.read_word()?, reader.read_word()?, reader.read_word()?);
    let (value_hash, author) = (reader.read_array()?, PublicKey(reader.read_array()?));
    let previous_hash = if flags & HAS_PREVIOUS == 0 { None } else { Some(reader.read_array()?) };
    let [number, sequence, index, version, value_size] = reader.read_integers()?;
    let [request_age, version_age] = reader.read_integers()?;
    let [previous, value_location] = reader.read_integers()?.map(|distance| resolve_link(location, distance));
    let [retained_bytes, chain_bytes, range_count] = reader.read_integers()?;
    let removed =
        (0..range_count).map(|_| reader.read_integers().map(|[first, last]| VersionRange { first, last }));
    let commit = Counter { term: Term { number, nonce: term_nonce }, sequence };
    let timestamp = created_at.wrapping_add(request_age);
    let header = RecordHeader {
        key: Key::from_bytes(key.to_vec()).ok()?,
        counter: RecordCounter { commit, index: index.try_into().ok()? },
        version,
        previous: previous_hash,
        is_live: flags & IS_LIVE != 0,
        is_amendment: flags & IS_AMENDMENT != 0,
        value_hash,
        value_size: value_size.try_into().ok()?,
        metadata: metadata.to_vec(),
        author,
        request_id: RequestId { created_at, nonce },
        timestamp,
        modified_at: timestamp.wrapping_sub(version_age),
        removed: removed.collect::<Option<_>>()?,
        retained_bytes,
        chain_bytes,
        skip_hashes: match flags & HAS_SKIP_HASHES {
            0 => Vec::new(),
            _ => reader.read_bytes()?.as_chunks().0.to_vec(),
        },
        trim_point: match flags & HAS_TRIM_POINT {
            0 => None,
            _ => {
                let [first_version, chain_bytes, age] = reader.read_integers()?;
                Some(TrimPoint { first_version, chain_bytes, timestamp: timestamp.wrapping_sub(age) })
            }
        },
    };
    let extent = location..location + (FRAME_HEADER_BYTES + payload.len()) as u64;
    reader.0.is_empty().then_some(StoredRecord { header, previous, value_location, extent })
}

/// Returns what the corrupt `payload` of the record with `header` has in the place of its links.
pub(super) fn salvage_links(
    location: RecordLocation,
    header: &RecordHeader,
    payload: &[u8],
) -> Option<[Option<u64>; 2]> {
    let [unlinked, linked] = [None, Some(0)].map(|link| {
        let mut buffer = Vec::new();
        encode_record(&mut buffer, 1, header, [link; 2]);
        buffer
    });
    let offset = unlinked.iter().zip(&linked).position(|(first, second)| first != second)?;
    Some(Reader(payload.get(offset..)?).read_integers()?.map(|distance| resolve_link(location, distance)))
}

/// Returns whether `commit` has only puts and continues the term of `previous`, as [`encode_put_commit`] requires.
pub(super) fn is_put_commit(commit: &TailCommit, previous: &Head) -> bool {
    matches!(&commit.body, StoredBody::Write(others) if others.is_empty())
        && (commit.head.counter.term, commit.head.signer) == (previous.counter.term, previous.signer)
}

/// Omits what the shard's log determines. The location of a commit's `only_record` replaces its batch root.
pub(super) fn encode_put_commit(
    buffer: &mut Vec<u8>,
    TailCommit { head, values, records, byte_count, .. }: &TailCommit,
    previous: &Head,
    only_record: Option<RecordLocation>,
) {
    buffer.extend_from_slice([head.shard.0, head.tree_root].as_flattened());
    buffer.extend_from_slice(&head.signature.bytes);
    append_bytes(buffer, head.signature.path.as_flattened());
    append_integers(buffer, [head.timestamp.wrapping_sub(previous.timestamp), *byte_count]);
    let positions = [values.start, values.end, records.start, only_record.unwrap_or(records.end)];
    append_integers(buffer, positions.map(|position| records.end - position));
    if only_record.is_none() {
        buffer.extend_from_slice(&head.batch_root);
    }
}

impl Ledger {
    /// Decodes the entry at `location` as the next commit of its shard.
    pub(super) fn decode_put_commit(
        &self,
        location: u64,
        payload: &[u8],
        damaged: &mut DamagedShards,
    ) -> Result<TailCommit, StoreError> {
        let (mut commit, only_record) =
            self.parse_put_commit(location, payload).ok_or_else(|| describe_undecodable_entry(location))?;
        if let Some(location) = only_record
            && let Some(record) =
                damaged.filter_damage(&commit.head.shard, &commit, self.read_record_entry(location))?
        {
            let digest = record.header.compute_hash();
            commit.head.payload.batch_root = MerkleLog::from_iter([digest]).get_root();
        }
        Ok(commit)
    }

    fn parse_put_commit(
        &self,
        location: u64,
        payload: &[u8],
    ) -> Option<(TailCommit, Option<RecordLocation>)> {
        let mut reader = Reader(payload);
        let (shard_id, tree_root, bytes) =
            (ShardId(reader.read_array()?), reader.read_array()?, reader.read_array()?);
        let signature = Signature { path: reader.read_bytes()?.as_chunks().0.to_vec(), bytes };
        let [elapsed, byte_count] = reader.read_integers()?;
        let [values_start, values_end, records_start] =
            reader.read_integers()?.map(|distance| location.checked_sub(distance));
        let [only_record] = reader.read_integers()?.map(|distance| resolve_link(location, distance));
        let shard = self.get_shard(&shard_id)?;
        let previous = shard.last_head()?;
        let head = Head {
            shard: shard_id,
            counter: Counter { term: previous.counter.term, sequence: shard.next_sequence() },
            kind: HeadKind::Write,
            signer: previous.signer,
            timestamp: previous.timestamp.wrapping_add(elapsed),
            tree_root,
            batch_root: if only_record.is_some() { Default::default() } else { reader.read_array()? },
            log_root: shard.head_log.compute_root(),
        };
        let commit = TailCommit {
            head: Signed { payload: head, signature },
            body: StoredBody::Write(Default::default()),
            values: values_start?..values_end?,
            records: records_start?..location,
            removal_locations: Vec::new(),
            byte_count,
            root: Root::EMPTY,
        };
        reader.0.is_empty().then_some((commit, only_record))
    }
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn read_word(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let [length] = self.read_integers()?;
        self.0.split_off(..usize::try_from(length).ok()?)
    }

    fn read_integers<const N: usize>(&mut self) -> Option<[u64; N]> {
        let mut integers = [0; N];
        for integer in &mut integers {
            *integer = leb128::read::unsigned(&mut self.0).ok()?;
        }
        Some(integers)
    }
}

fn resolve_link(location: u64, distance: u64) -> Option<u64> {
    location.checked_sub(distance).filter(|_| distance > 0)
}

fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    append_integers(buffer, [bytes.len() as u64]);
    buffer.extend_from_slice(bytes);
}

fn append_integers<const N: usize>(buffer: &mut Vec<u8>, integers: [u64; N]) {
    for integer in integers {
        leb128::write::unsigned(buffer, integer).expect("writing to a Vec cannot fail");
    }
}
