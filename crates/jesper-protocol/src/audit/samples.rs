//! Selects and reads the records that audits ask for.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use jesper_store::{Ledger, PrefetchStep, ReadAccount, ReadError, ReadTicket, StoredRecord};
use jesper_types::*;
use rand::Rng;

use crate::{
    context::Context,
    message::{AuditMessage, RecordAddress, SpotCheckMessage},
    withheld_values::MAX_WITHHELD_VALUE_COUNT,
};

pub const MAX_SAMPLE_COUNT: usize = 64;
pub const MAX_SAMPLE_BYTES: u64 = 2 << 20;
/// Samples reach this far back along a version chain, and lookups further, because chains grow.
const MAX_SAMPLE_DEPTH: u64 = 32;
/// The same for the first sample of each audit. Every link on the way costs both sides a read.
const MAX_FIRST_SAMPLE_DEPTH: u64 = 1024;
/// The links that one lookup may read: about 15,000 with short keys.
const MAX_LOOKUP_BYTES: u64 = 4 << 20;

/// The selection for one audit, while its links are loaded.
pub struct Sampling {
    pub shard: ShardId,
    pub ticket: Option<ReadTicket>,
    samples: Vec<Sample>,
    /// For a spot check. Their values are loaded too.
    secret_samples: Vec<Sample>,
}

type Sample = (Vec<u8>, SampleDepth);

#[derive(Clone, Copy)]
struct SampleDepth {
    random: u64,
    max_depth: u64,
}

impl SampleDepth {
    fn resolve_depth(self, latest: &RecordHeader) -> u64 {
        self.random % latest.version.clamp(1, self.max_depth)
    }
}

/// Selects keys at the settled head, alternately by record count and by bytes.
pub fn start_sampling(context: &mut Context, shard: ShardId) -> Sampling {
    let (ledger, mut samples, mut secret_samples) = (&mut context.ledger, Vec::new(), Vec::new());
    ledger.begin_deferral();
    for index in 0..MAX_SAMPLE_COUNT + MAX_WITHHELD_VALUE_COUNT {
        let Some((key, location)) = ledger.select_record(&shard, context.rng.random(), index % 2 == 1) else {
            continue;
        };
        let max_depth = if index == 0 { MAX_FIRST_SAMPLE_DEPTH } else { MAX_SAMPLE_DEPTH };
        let depth = SampleDepth { random: context.rng.random(), max_depth };
        let (list, last_step) = match index < MAX_SAMPLE_COUNT {
            true => (&mut samples, PrefetchStep::Stop),
            false => (&mut secret_samples, PrefetchStep::ReadValue),
        };
        list.push((key.to_vec(), depth));
        let mut remaining_links = None;
        ledger.prefetch_chain(location, move |link| {
            let next = remaining_links.get_or_insert_with(|| 0..depth.resolve_depth(link)).next();
            next.map_or(last_step, |_| PrefetchStep::ReadPredecessor)
        });
    }
    Sampling { shard, ticket: ledger.end_deferral(ReadAccount::Verification, None), samples, secret_samples }
}

/// Returns the records for the challenge, and the secret ones. A replica that holds the former has reached the latter.
pub fn read_samples(context: &Context, sampling: Sampling) -> (Vec<RecordHeader>, Vec<RecordHeader>) {
    let [headers, mut secret_headers] = [sampling.samples, sampling.secret_samples]
        .map(|samples| read_retained_headers(context, &sampling.shard, samples));
    let max_counter = headers.iter().map(|header| header.counter.commit).max();
    secret_headers.retain(|header| Some(header.counter.commit) <= max_counter);
    (headers, secret_headers)
}

fn read_retained_headers(context: &Context, shard: &ShardId, samples: Vec<Sample>) -> Vec<RecordHeader> {
    let mut headers = Vec::new();
    let mut byte_count = 0;
    for (key, depth) in samples {
        let location = context.ledger.locate_settled_record(shard, &key);
        let Some(latest) = location.and_then(|location| context.ledger.read_record(location).ok()) else {
            continue;
        };
        let depth = depth.resolve_depth(&latest.header);
        let removed = latest.header.clone();
        let chain = context.ledger.iterate_links(latest);
        // Any number of amendments can precede the link that stores their value, so a sample names that link.
        let mut candidates =
            chain.skip(depth as usize).take(MAX_SAMPLE_DEPTH as usize).map(|stored| stored.header);
        let Some(header) = candidates.find(|header| !header.is_amendment) else { continue };
        if header.value_size > 0 && !removed.is_removed(header.version) && !headers.contains(&header) {
            byte_count += u64::from(header.value_size);
            headers.push(header);
        }
        if byte_count > MAX_SAMPLE_BYTES {
            break;
        }
    }
    headers
}

/// Returns a ticket if [`read_value`] would need the disk for a record that `message` from `lab` names.
pub fn prefetch_audited_records(
    ledger: &mut Ledger,
    shard: &ShardId,
    lab: LabId,
    message: &AuditMessage,
) -> Option<ReadTicket> {
    let addresses = match message {
        AuditMessage::Challenge { records, .. }
        | AuditMessage::SpotCheck(SpotCheckMessage::Challenge { records, .. })
            if records.len() <= MAX_SAMPLE_COUNT =>
        {
            records
        }
        AuditMessage::Recheck { record, .. }
        | AuditMessage::RequestValue(record)
        | AuditMessage::Value(record, _) => std::slice::from_ref(record),
        _ => return None,
    };
    let value_bytes = Arc::new(AtomicU64::new(0));
    ledger.begin_deferral();
    for address in addresses {
        let (counter, value_bytes, mut link_bytes) = (address.counter, value_bytes.clone(), 0);
        ledger.prefetch_key(shard, address.key.as_bytes(), move |link| {
            link_bytes += link.count_link_bytes();
            if link.counter > counter && link_bytes < MAX_LOOKUP_BYTES {
                PrefetchStep::ReadPredecessor
            } else if link.counter == counter
                && value_bytes.fetch_add(link.value_size.into(), Relaxed) <= MAX_SAMPLE_BYTES
            {
                PrefetchStep::ReadValue
            } else {
                PrefetchStep::Stop
            }
        });
    }
    ledger.end_deferral(ReadAccount::Audit(lab), None)
}

/// Returns a retained record with its verified value, or without one if the value is lost.
pub fn read_value(
    context: &Context,
    shard: &ShardId,
    address: &RecordAddress,
) -> Option<(StoredRecord, Option<bytes::Bytes>)> {
    let stored = find_retained_record(context, shard, address)?;
    let value = match context.ledger.read_value(&stored) {
        Err(ReadError::Unfinished { .. }) => return None,
        result => result.ok().filter(|value| stored.header.matches_value(value)),
    };
    Some((stored, value))
}

/// Predicts [`find_retained_record`] without a walk. It is wrong only if a forced seal has abandoned `header`.
pub fn may_be_retained(context: &Context, shard: &ShardId, header: &RecordHeader) -> bool {
    context.ledger.find_record(shard, &header.key).ok().flatten().is_some_and(|latest| {
        let distance_bytes = latest.header.chain_bytes.checked_sub(header.chain_bytes);
        distance_bytes.is_some_and(|bytes| bytes < MAX_LOOKUP_BYTES)
            && !latest.header.is_removed(header.version)
    })
}

pub fn find_retained_record(
    context: &Context,
    shard: &ShardId,
    address: &RecordAddress,
) -> Option<StoredRecord> {
    let latest = context.ledger.find_record(shard, &address.key).ok()??;
    let (is_reached, mut budget_bytes) = (
        |link: &StoredRecord| {
            link.header.counter <= address.counter || latest.header.is_first_link(&link.header)
        },
        MAX_LOOKUP_BYTES,
    );
    let stored =
        context.ledger.find_link_within(Some(latest.location()), &mut budget_bytes, is_reached).ok()??;
    let RecordHeader { counter, is_live, version, .. } = stored.header;
    (counter == address.counter && is_live && !latest.header.is_removed(version)).then_some(stored)
}
