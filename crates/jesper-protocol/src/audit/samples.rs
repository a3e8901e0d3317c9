//! Selects and reads the records that audits ask for.

use jesper_store::{ReadError, StoredRecord};
use jesper_types::*;
use rand::Rng;

use crate::{context::Context, message::RecordAddress};

pub const MAX_SAMPLE_COUNT: usize = 64;
pub const MAX_SAMPLE_BYTES: u64 = 2 << 20;
/// Samples reach this far back along a version chain, and lookups further, because chains grow.
const MAX_SAMPLE_DEPTH: u64 = 32;
/// The same for the first sample of each audit. Every link on the way costs both sides a read.
const MAX_FIRST_SAMPLE_DEPTH: u64 = 1024;
/// The links that one lookup may read: about 15,000 with short keys.
const MAX_LOOKUP_BYTES: u64 = 4 << 20;

/// Selects retained versions at the settled head, alternately by record count and by bytes.
pub fn sample_records(context: &mut Context, shard: &ShardId) -> Vec<RecordHeader> {
    let mut headers = Vec::new();
    let mut byte_count = 0;
    for index in 0..MAX_SAMPLE_COUNT {
        let location = context.ledger.select_record(shard, context.rng.random(), index % 2 == 1);
        let Some(latest) = location.and_then(|location| context.ledger.read_record(location).ok()) else {
            continue;
        };
        let max_depth = if index == 0 { MAX_FIRST_SAMPLE_DEPTH } else { MAX_SAMPLE_DEPTH };
        let depth = context.rng.random_range(0..latest.header.version.clamp(1, max_depth));
        let removed = latest.header.clone();
        let chain =
            std::iter::successors(Some(latest), |stored| context.ledger.read_record(stored.previous?).ok());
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
    let (is_reached, mut budget_bytes) =
        (|link: &StoredRecord| link.header.counter <= address.counter, MAX_LOOKUP_BYTES);
    let stored =
        context.ledger.find_link_within(Some(latest.location()), &mut budget_bytes, is_reached).ok()??;
    let RecordHeader { counter, is_live, version, .. } = stored.header;
    (counter == address.counter && is_live && !latest.header.is_removed(version)).then_some(stored)
}
