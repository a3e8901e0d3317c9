//! Selects and reads the records that audits ask for.

use jesper_store::StoredRecord;
use jesper_types::*;
use rand::Rng;

use crate::{context::Context, message::RecordAddress};

pub const MAX_SAMPLE_COUNT: usize = 64;
pub const MAX_SAMPLE_BYTES: u64 = 2 << 20;
/// Samples reach this far back along a version chain, and lookups further, because chains grow.
const MAX_SAMPLE_DEPTH: u64 = 32;
/// The same for the first sample of each audit. Every link on the way costs both sides a read.
const MAX_FIRST_SAMPLE_DEPTH: u64 = 1024;
const MAX_LOOKUP_DEPTH: usize = 1 << 16;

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
        let mut chain =
            std::iter::successors(Some(latest), |stored| context.ledger.read_record(stored.previous?).ok());
        let Some(header) = chain.nth(depth as usize).map(|stored| stored.header) else { continue };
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
    let value = context.ledger.read_value(&stored).ok().filter(|value| stored.header.matches_value(value));
    Some((stored, value))
}

pub fn find_retained_record(
    context: &Context,
    shard: &ShardId,
    address: &RecordAddress,
) -> Option<StoredRecord> {
    let latest = context.ledger.find_record(shard, &address.key).ok()??;
    let latest_header = latest.header.clone();
    let chain =
        std::iter::successors(Some(latest), |stored| context.ledger.read_record(stored.previous?).ok());
    let stored = chain.take(MAX_LOOKUP_DEPTH).find(|stored| stored.header.counter <= address.counter)?;
    let RecordHeader { counter, is_live, version, .. } = stored.header;
    (counter == address.counter && is_live && !latest_header.is_removed(version)).then_some(stored)
}
