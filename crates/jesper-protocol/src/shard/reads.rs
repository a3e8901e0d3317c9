//! Serves proofs from the certified head, and this member's vote in read quorums.

use jesper_store::{ReadError, RecordLocation};
use jesper_types::{
    sabotage::{Rule, is_enforced},
    wire::*,
    *,
};

use super::LocalShard;
use crate::{MILLISECOND, SECOND, context::Context, message::ShardMessage};

const MAX_WAITING_READS: usize = 8192;
/// After this long without the writer's certificate, replicas try to certify the head among themselves.
const CERTIFICATE_TIMEOUT: u64 = 300 * MILLISECOND;
const READ_TIMEOUT: u64 = SECOND;
/// From this CPU utilization on, a replica asks clients to prefer the other four.
const SATURATED_CPU_PERCENT: u8 = 80;
const MAX_HISTORY_CURSORS: usize = 64;

pub(super) struct WaitingRead {
    pub token: u64,
    request: ReadRequest,
    freshness: Option<Freshness>,
    received_at: Timestamp,
}

/// Where a full history page ended, so that a later page does not walk the chain again.
#[derive(Clone, Copy)]
pub(super) struct HistoryCursor {
    /// The key's latest link at the time. The cursor applies only to a walk that reaches it.
    latest: RecordLocation,
    next: RecordLocation,
    next_hash: Option<Hash>,
}

impl WaitingRead {
    fn get_awaited_counter(&self) -> Counter {
        let pending =
            self.freshness.filter(|_| self.request.waits_for_pending).map(|freshness| freshness.counter);
        self.request.min_counter.max(pending.unwrap_or_default())
    }
}

impl LocalShard {
    pub fn get_freshness(&self, context: &Context, range: &KeyRange) -> Result<Freshness, Refusal> {
        if let Some(refusal) = self.get_stop_refusal(context) {
            return Err(refusal);
        }
        self.get_saved_freshness(context, range)
    }

    /// Returns the vote for the first `limit` live records of `range`. It includes the next live record, before which
    /// the page ends. If no key up to that one has changed since the served head, then neither has the page.
    pub fn get_page_freshness(
        &self,
        context: &Context,
        range: &KeyRange,
        limit: u32,
    ) -> Result<Freshness, Refusal> {
        match context.ledger.find_live_key(&self.shard.id, &range.start, limit.into()) {
            Some(key) if range.contains(key) => self.get_freshness(
                context,
                &KeyRange { start: range.start.clone(), end: KeyRange::point(key).end },
            ),
            _ => self.get_freshness(context, range),
        }
    }

    /// Returns the vote even if the shard is stopped, because evidence never undoes a saved commit.
    pub fn get_saved_freshness(&self, context: &Context, range: &KeyRange) -> Result<Freshness, Refusal> {
        if !self.can_vote(context) {
            return Err(Refusal::CatchingUp);
        }
        let last_head = self.get_voting_head(context).filter(|head| !self.is_below_base(Some(head.counter)));
        let counter = match last_head.or(self.shard.base()) {
            Some(head) if head.is_sealed() && is_enforced(Rule::SealCoversKeys) => head.counter,
            _ => context.ledger.get_max_sequence(&self.shard.id, range).map_or_else(
                Counter::default,
                |sequence| {
                    let term_heads = self.get_state(context).term_heads();
                    let index = term_heads.partition_point(|head| head.counter.sequence < sequence);
                    Counter { term: term_heads[index].counter.term, sequence }
                },
            ),
        };
        Ok(Freshness {
            incarnation: context.me.incarnation,
            counter,
            promised_term: self.vote.term(),
            is_busy: context.cpu_percent >= SATURATED_CPU_PERCENT,
            epoch_ms: (context.epochs.duration / MILLISECOND).try_into().unwrap_or(u8::MAX),
        })
    }

    pub fn handle_read(
        &mut self,
        context: &mut Context,
        token: u64,
        request: ReadRequest,
    ) -> Result<(), Refusal> {
        if !self.descriptor().range.covers(&request.query.range) || request.query.limit > MAX_PAGE_ENTRIES {
            return Err(Refusal::Invalid(format!(
                "the query must lie inside the shard and have a limit of at most {MAX_PAGE_ENTRIES}"
            )));
        }
        if self.is_owner(context) {
            return Err(Refusal::UnknownShard);
        }
        if self.is_recovering() {
            return Err(Refusal::CatchingUp);
        }
        // A forked shard has no vote, so current reads fail, but saved data remains provable.
        let freshness = match request.query.get_live_limit() {
            Some(limit) => self.get_page_freshness(context, &request.query.range, limit).ok(),
            None => self.get_freshness(context, &request.query.range).ok(),
        };
        let read = WaitingRead { token, request, freshness, received_at: context.now };
        let certified_counter = self.get_certified_counter(context);
        let needed =
            read.request.min_counter.max(freshness.map(|freshness| freshness.counter).unwrap_or_default());
        if Some(needed) > certified_counter {
            self.request_certificate(context, needed.sequence);
        }
        self.tail.has_hot_reads |=
            needed.sequence == self.tail.requested_sequence && Some(needed) == self.get_last_counter(context);
        if Some(read.get_awaited_counter()) <= certified_counter {
            self.serve_read(context, &read);
        } else if self.waiting_reads.len() < MAX_WAITING_READS {
            self.waiting_reads.push(read);
        } else {
            return Err(Refusal::Overloaded { retry_after_ms: 100 });
        }
        Ok(())
    }

    pub(super) fn serve_waiting_reads(&mut self, context: &mut Context) {
        if self.waiting_reads.is_empty() {
            return;
        }
        let certified_counter = self.get_certified_counter(context);
        let ready: Vec<_> = self
            .waiting_reads
            .extract_if(.., |read| Some(read.get_awaited_counter()) <= certified_counter)
            .collect();
        ready.iter().for_each(|read| self.serve_read(context, read));
    }

    pub(super) fn tick_reads(&mut self, context: &mut Context) {
        let (mut is_late, timeout) = (false, context.extend_timeout(CERTIFICATE_TIMEOUT));
        for read in
            self.waiting_reads.iter_mut().filter(|read| context.has_elapsed(read.received_at, timeout))
        {
            // The pending commit may never be certified, and four other members may not hold it.
            read.request.waits_for_pending = false;
            is_late = true;
        }
        if is_late && !self.has_probed_within(context, timeout) {
            self.probe_members(context);
        }
        for read in self
            .waiting_reads
            .extract_if(.., |read| {
                context.has_elapsed(read.received_at, context.extend_timeout(READ_TIMEOUT))
            })
            .collect::<Vec<_>>()
        {
            let sequence = read.request.min_counter.sequence;
            context.refuse(
                read.token,
                Refusal::Unavailable(format!("the replica has no certificate for sequence {sequence}")),
            );
        }
    }

    pub(super) fn request_certificate(&mut self, context: &mut Context, sequence: u64) {
        if sequence > self.tail.requested_sequence
            && let Some(head) = self.get_voting_head(context)
        {
            let signer = head.signer.node;
            self.tail.requested_sequence = sequence.min(head.counter.sequence);
            self.send(context, signer, ShardMessage::RequestCertificate { sequence });
        }
    }

    fn serve_read(&mut self, context: &mut Context, read: &WaitingRead) {
        let request = &read.request;
        let certified =
            self.get_certified(context).expect("a read is served only from a certified head").clone();
        let sequence = certified.head.counter.sequence;
        let (proof, locations) = context.ledger.prove(&self.shard.id, sequence, &request.query);
        let watermark = request.watermark_sequence.filter(|&watermark| watermark < sequence);
        let response = match read_records(context, &locations, request, &mut self.history_cursors) {
            Ok(records) => Response::Page(Box::new(Page {
                head: request
                    .known_head
                    .is_none_or(|hash| hash != certified.head.compute_hash())
                    .then(|| certified.clone()),
                proof,
                records,
                watermark_path: watermark.map_or_else(Vec::new, |watermark| {
                    context.ledger.prove_head(&self.shard.id, watermark, sequence)
                }),
                freshness: read.freshness,
            })),
            Err(error) => {
                Response::Refused(Refusal::Unavailable(format!("the replica cannot read its copy: {error}")))
            }
        };
        context.counters.served_reads += 1;
        context.reply(read.token, response);
    }
}

fn read_records(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
    cursors: &mut Vec<HistoryCursor>,
) -> Result<Vec<Record>, ReadError> {
    let Content::History { mut start, min_version, with_value } = request.content else {
        return read_entries(context, locations, request);
    };
    let (ledger, mut records) = (&context.ledger, Vec::new());
    let mut next = locations.first().copied();
    let mut latest = None;
    let (mut has_jumped, mut skipped) = (false, None);
    while let Some(location) = next.filter(|_| records.len() < MAX_PAGE_ENTRIES as usize) {
        let stored = ledger.read_record(location)?;
        let is_removed =
            latest.get_or_insert_with(|| stored.header.clone()).is_removed(stored.header.version);
        let is_last = stored.header.version <= min_version && !stored.header.is_amendment;
        next = stored.previous.filter(|_| !is_last);
        start.take_if(|hash| *hash == stored.header.compute_hash());
        if start.is_none() {
            let has_value = is_last && with_value && stored.header.is_live && !is_removed;
            records.push(Record {
                value: has_value.then(|| ledger.read_value(&stored).ok()).flatten(),
                header: stored.header,
            });
        } else if !has_jumped
            && let Some(cursor) = cursors
                .iter()
                .filter(|cursor| cursor.latest == location)
                .max_by_key(|cursor| cursor.next_hash == start)
        {
            has_jumped = true;
            skipped = next.replace(cursor.next);
        } else {
            // If `start` does not follow the cursor, it is among the skipped links.
            next = next.or_else(|| skipped.take());
        }
    }
    if let Some(next) = next {
        if cursors.len() == MAX_HISTORY_CURSORS {
            cursors.remove(0);
        }
        let next_hash = records.last().and_then(|record| record.header.previous);
        cursors.push(HistoryCursor { latest: locations[0], next, next_hash });
    }
    Ok(records)
}

fn read_entries(
    context: &mut Context,
    locations: &[RecordLocation],
    request: &ReadRequest,
) -> Result<Vec<Record>, ReadError> {
    let (mut reader, mut byte_count) = (context.ledger.create_page_reader(locations.len()), 0);
    // A recount reads old receipts, which would fill the cache.
    let mut cache = request.query.changed_since.map(|_| &mut context.receipt_cache);
    let mut records = Vec::with_capacity(locations.len());
    for &location in locations {
        let record = if request.content != Content::Values || byte_count >= MAX_PAGE_VALUE_BYTES {
            Record { header: context.ledger.read_record(location)?.header, value: None }
        } else if let Some(record) = cache.as_ref().and_then(|cache| cache.get_record(location)) {
            record.clone()
        } else {
            let (stored, value) = reader.read_with_value(location)?;
            let record = Record { header: stored.header, value };
            cache.iter_mut().for_each(|cache| cache.insert_record(location, &record, context.now));
            record
        };
        byte_count += record.header.value_size as usize;
        records.push(record);
    }
    Ok(records)
}
