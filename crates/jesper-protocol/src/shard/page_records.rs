//! Reads the records of one page. Finding the start of a history, or the value behind a run of amendments, can take
//! any number of links. Such a read returns [`ReadError::Unfinished`] after one step, and a later flush repeats it.

use bytes::Bytes;
use jesper_store::{Ledger, PrefetchStep, ReadError, RecordLocation, StoreError, StoredRecord};
use jesper_types::{wire::*, *};

use crate::context::Context;

/// A history read that misses the page cache loads this many links before it is repeated.
const PREFETCHED_LINK_COUNT: usize = 64;

/// What the earlier steps of one read have found.
#[derive(Default)]
pub(super) struct ReadProgress {
    /// An amendment, and an older link of the same version. It applies only while that amendment is the latest link.
    value_link: Option<(RecordLocation, RecordLocation)>,
}

pub(super) fn read_records(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
    progress: &mut ReadProgress,
) -> Result<Vec<Record>, ReadError> {
    let Content::History { start, range, with_value } = request.content else {
        return read_entries(context, locations, request, progress);
    };
    let Some(&latest) = locations.first() else { return Ok(Vec::new()) };
    let result = read_history(&context.ledger, &request.shard, latest, start, range, with_value);
    if let Err(ReadError::Store(StoreError::Deferred { position })) = result {
        let mut link_count = 0;
        context.ledger.prefetch_chain(position, move |link| {
            link_count += 1;
            let may_skip = !link.skip_hashes.is_empty()
                && range.allows_skip_to(link.version)
                && link_count == 1
                && (position == latest || link.count_skip_levels() > 0);
            let is_needed =
                link.version > range.min_version && link_count < PREFETCHED_LINK_COUNT && !may_skip;
            if is_needed { PrefetchStep::ReadPredecessor } else { PrefetchStep::Stop }
        });
    }
    result
}

fn read_history(
    ledger: &Ledger,
    shard_id: &ShardId,
    latest: RecordLocation,
    start: Option<LinkId>,
    range: HistoryRange,
    with_value: bool,
) -> Result<Vec<Record>, ReadError> {
    let latest = ledger.read_record(latest)?;
    let mut records = Vec::from_iter(start.map(|_| Record { header: latest.header.clone(), value: None }));
    let mut next = match start {
        Some(start)
            if latest.header.trim_point.is_some_and(|point| start.chain_bytes <= point.chain_bytes) =>
        {
            None
        }
        Some(start) => ledger
            .seek_link(shard_id, &latest, |link| link.chain_bytes > start.chain_bytes)?
            .filter(|link| link.header.compute_link_id() == start),
        None => Some(latest.clone()),
    };
    if let Some(first) = next.as_ref().filter(|first| {
        !first.header.skip_hashes.is_empty() && !range.is_last_link(&latest.header, &first.header)
    }) {
        // This adds the skip targets that the chain index lacks.
        ledger.seek_link(shard_id, first, |link| link.version > range.max_version.max(range.min_version))?;
    }
    while let Some(link) = next {
        let is_last = range.is_last_link(&latest.header, &link.header);
        let has_value = is_last
            && with_value
            && link.header.version <= range.min_version
            && link.header.is_live
            && !latest.header.is_removed(link.header.version);
        let value = has_value.then(|| ledger.read_value(&link).ok()).flatten();
        let has_next = !is_last && records.len() + 1 < MAX_PAGE_ENTRIES as usize;
        let location = has_next.then(|| ledger.find_next_proof_link(shard_id, &link, range)).flatten();
        next = location.map(|location| ledger.read_record(location)).transpose()?;
        records.push(Record { header: link.header, value });
    }
    Ok(records)
}

fn read_entries(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
    progress: &mut ReadProgress,
) -> Result<Vec<Record>, ReadError> {
    let ledger = &context.ledger;
    let (mut reader, mut byte_count) = (ledger.create_page_reader(locations.len()), 0);
    // A recount reads old receipts, which would fill the cache.
    let is_recount = request.query.range.start.starts_with(RECEIPTS_NAMESPACE.as_bytes());
    let uses_cache = request.query.changed_since.is_some() || locations.len() > 1 && !is_recount;
    let mut cache = uses_cache.then_some(&mut context.record_cache);
    let mut records = Vec::<Record>::with_capacity(locations.len());
    let mut has_values = request.content == Content::Values;
    let mut deferral = None;
    for &location in locations {
        let record = if !has_values || byte_count >= MAX_PAGE_VALUE_BYTES {
            ledger.read_record(location).map(|stored| Record { header: stored.header, value: None })
        } else if let Some(record) = cache.as_ref().and_then(|cache| cache.get_record(location)) {
            context.budgets.work_shares.add_cached_record(record.header.value_size);
            Ok(record.clone())
        } else {
            match reader.read_with_value(location) {
                // The client ends a page before its first missing value, so only the first record needs one.
                Err(ReadError::Unfinished { next }) => {
                    has_values = false;
                    let stored = ledger.read_record(location)?;
                    let value = (location == locations[0])
                        .then(|| continue_value_read(ledger, &stored, next, progress));
                    Ok(Record { value: value.transpose()?, header: stored.header })
                }
                result => result.map(|(stored, value)| {
                    let record = Record { header: stored.header, value };
                    cache.iter_mut().for_each(|cache| cache.insert_record(location, &record, context.now));
                    record
                }),
            }
        };
        match record {
            // The page's other misses are loaded in parallel with this one.
            Err(error) if error.is_deferred() => {
                byte_count +=
                    ledger.read_record(location).map_or(0, |stored| stored.header.value_size as usize);
                deferral = Some(error);
            }
            record => {
                let record = record?;
                byte_count += record.header.value_size as usize;
                records.push(record);
            }
        }
    }
    deferral.map_or(Ok(records), Err)
}

/// Continues to read the value of `amendment` at `next`, or where the previous step ended.
fn continue_value_read(
    ledger: &Ledger,
    amendment: &StoredRecord,
    next: RecordLocation,
    progress: &mut ReadProgress,
) -> Result<Bytes, ReadError> {
    let earlier = progress.value_link.filter(|(location, _)| *location == amendment.location());
    let result = ledger.read_value(&ledger.read_record(earlier.map_or(next, |(_, next)| next))?);
    if let Err(ReadError::Unfinished { next }) = result {
        progress.value_link = Some((amendment.location(), next));
    }
    result
}
