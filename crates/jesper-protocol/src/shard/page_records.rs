//! Reads the records of one page. Finding the start of a history, or the value behind a run of amendments, can take
//! any number of links. Such a read returns [`ReadError::Unfinished`] after one step, and a later flush repeats it.

use bytes::Bytes;
use jesper_store::{Ledger, PrefetchStep, ReadError, RecordLocation, StoreError, StoredRecord};
use jesper_types::{wire::*, *};

use crate::context::Context;

const MAX_HISTORY_CURSORS: usize = 64;
/// A later step of a search may first pass this many walk budgets of links that were written since the previous one.
const NEW_LINKS_BUDGET_FACTOR: u64 = 8;
/// A history read that misses the page cache loads this many links before it is repeated.
const PREFETCHED_LINK_COUNT: usize = 64;

/// Where the shard's recent history pages ended, so that a later page does not walk the chain again.
#[derive(Default)]
pub(super) struct HistoryCursors(Vec<HistoryCursor>);

struct HistoryCursor {
    /// The key's latest link at the time. The cursor applies only to a walk that reaches it.
    latest: RecordLocation,
    next: RecordLocation,
    next_hash: Option<Hash>,
}

/// What the earlier steps of one read have found. Each part applies only if the current chain still reaches the
/// location from which it started, so it never refers to a freed record.
#[derive(Default)]
pub(super) struct ReadProgress {
    search: Option<StartSearch>,
    /// An amendment, and an older link of the same version.
    value_link: Option<(RecordLocation, RecordLocation)>,
}

#[derive(Clone, Copy)]
struct StartSearch {
    latest: RecordLocation,
    next: RecordLocation,
    /// The first link that a cursor skipped. If the start does not follow the cursor, the search continues here.
    skipped: Option<RecordLocation>,
}

pub(super) fn read_records(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
    cursors: &mut HistoryCursors,
    progress: &mut ReadProgress,
) -> Result<Vec<Record>, ReadError> {
    let result = read_cached_records(context, locations, request, cursors, progress);
    if let Content::History { min_version, .. } = request.content
        && let Err(ReadError::Store(StoreError::Deferred { position })) = result
    {
        let mut link_count = 0;
        context.ledger.prefetch_chain(position, move |link| {
            link_count += 1;
            let is_needed = link.version > min_version && link_count < PREFETCHED_LINK_COUNT;
            if is_needed { PrefetchStep::ReadPredecessor } else { PrefetchStep::Stop }
        });
    }
    result
}

fn read_cached_records(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
    cursors: &mut HistoryCursors,
    progress: &mut ReadProgress,
) -> Result<Vec<Record>, ReadError> {
    let Content::History { start, min_version, with_value } = request.content else {
        return read_entries(context, locations, request, progress);
    };
    let Some(&latest) = locations.first() else { return Ok(Vec::new()) };
    let (ledger, mut records) = (&context.ledger, Vec::<Record>::new());
    let is_last = |header: &RecordHeader| header.version <= min_version && !header.is_amendment;
    let mut next = match start {
        Some(hash) => find_start(ledger, latest, hash, is_last, cursors, &mut progress.search)?,
        None => Some(latest),
    };
    while let Some(location) = next.filter(|_| records.len() < MAX_PAGE_ENTRIES as usize) {
        let stored = ledger.read_record(location)?;
        next = stored.previous.filter(|_| !is_last(&stored.header));
        let has_value = is_last(&stored.header)
            && with_value
            && stored.header.is_live
            && !ledger.read_record(latest)?.header.is_removed(stored.header.version);
        let value = has_value.then(|| ledger.read_value(&stored).ok()).flatten();
        records.push(Record { header: stored.header, value });
    }
    if let Some(next) = next {
        if cursors.0.len() == MAX_HISTORY_CURSORS {
            cursors.0.remove(0);
        }
        let next_hash = records.last().and_then(|record| record.header.previous);
        cursors.0.push(HistoryCursor { latest, next, next_hash });
    }
    Ok(records)
}

/// Does one step of the search for the link with hash `start`, between `latest` and the link that satisfies `is_last`.
fn find_start(
    ledger: &Ledger,
    latest: RecordLocation,
    start: Hash,
    is_last: impl Fn(&RecordHeader) -> bool,
    cursors: &HistoryCursors,
    search: &mut Option<StartSearch>,
) -> Result<Option<RecordLocation>, ReadError> {
    let find_cursor = |location| {
        let candidates = cursors.0.iter().filter(|cursor| cursor.latest == location);
        candidates.max_by_key(|cursor| cursor.next_hash == Some(start))
    };
    let (mut next, mut skipped, mut has_jumped) = (Some(latest), None, false);
    let mut budget_bytes = ledger.get_walk_budget() * search.map_or(1, |_| NEW_LINKS_BUDGET_FACTOR);
    while let Some(location) = next.or_else(|| skipped.take()) {
        if let Some(earlier) = search.filter(|earlier| !has_jumped && earlier.latest == location) {
            (next, skipped, has_jumped) = (Some(earlier.next), earlier.skipped, true);
            budget_bytes = ledger.get_walk_budget();
            continue;
        }
        if budget_bytes == 0 {
            *search = Some(StartSearch { latest, next: location, skipped });
            return Err(ReadError::Unfinished { next: location });
        }
        let stored = ledger.read_record(location)?;
        if stored.header.compute_hash() == start {
            return Ok(Some(location));
        }
        budget_bytes = budget_bytes.saturating_sub(stored.header.count_link_bytes());
        next = stored.previous.filter(|_| !is_last(&stored.header));
        if !has_jumped
            && search.is_none()
            && let Some(cursor) = find_cursor(location)
        {
            (skipped, has_jumped) = (next.replace(cursor.next), true);
        }
    }
    Ok(None)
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
    let mut cache = request.query.changed_since.map(|_| &mut context.receipt_cache);
    let mut records = Vec::<Record>::with_capacity(locations.len());
    let mut has_values = request.content == Content::Values;
    let mut deferral = None;
    for &location in locations {
        let record = if !has_values || byte_count >= MAX_PAGE_VALUE_BYTES {
            ledger.read_record(location).map(|stored| Record { header: stored.header, value: None })
        } else if let Some(record) = cache.as_ref().and_then(|cache| cache.get_record(location)) {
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
