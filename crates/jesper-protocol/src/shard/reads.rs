//! Serves proofs from the certified head, and this member's vote in read quorums.

use std::collections::BTreeMap;

use jesper_store::{ReadAccount, ReadError, ReadTicket};
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{
    LocalShard,
    page_records::{ReadProgress, read_records},
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::ShardMessage,
    work_shares::{Account, WorkClass},
};

const MAX_WAITING_READS: usize = 8192;
/// A lab may have this many waiting reads even if other labs have reached [`MAX_WAITING_READS`].
const RESERVED_READS_PER_LAB: usize = 1024;
/// After this long without the writer's certificate, replicas try to certify the head among themselves.
const CERTIFICATE_TIMEOUT: u64 = 300 * MILLISECOND;
const READ_TIMEOUT: u64 = SECOND;
/// The same for a step that waits for the disk, which can need a read for each record of a page.
const DISK_TIMEOUT: u64 = 8 * SECOND;
/// A read that needs the disk is refused while its lab has this many disk reads queued.
const MAX_QUEUED_DISK_READS: usize = 2 * MAX_PAGE_ENTRIES as usize;

/// The reads that wait for a certificate, for their lab's work share, for the disk, or for their next step.
#[derive(Default)]
pub(super) struct WaitingReads {
    reads: Vec<WaitingRead>,
    /// Caches the number of a lab's reads until the next flush.
    lab_counts: BTreeMap<LabId, usize>,
    has_ready_read: bool,
}

struct WaitingRead {
    token: u64,
    lab: LabId,
    request: ReadRequest,
    freshness: Option<Freshness>,
    /// The time of its arrival or of its last step.
    active_at: Timestamp,
    progress: ReadProgress,
    ticket: Option<ReadTicket>,
}

impl WaitingReads {
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    pub fn has_ready_read(&self) -> bool {
        self.has_ready_read
    }

    pub fn refuse_all(&mut self, context: &mut Context, refusal: &Refusal) {
        self.reads.drain(..).for_each(|read| context.send_refusal(read.token, refusal.clone()));
    }

    fn add_read(&mut self, read: WaitingRead) -> Result<(), Refusal> {
        if self.reads.len() >= MAX_WAITING_READS {
            let count_reads = || self.reads.iter().filter(|other| other.lab == read.lab).count();
            let read_count = self.lab_counts.entry(read.lab).or_insert_with(count_reads);
            if *read_count >= RESERVED_READS_PER_LAB {
                return Err(Refusal::Overloaded { retry_after_ms: 100 });
            }
            *read_count += 1;
        }
        self.reads.push(read);
        Ok(())
    }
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
        if let Some(evidence) = self.find_stopping_fork(context) {
            return Err(Refusal::Forked(evidence.clone()));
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

    /// Returns the vote even if a fork stops the shard, because evidence never undoes a saved commit.
    pub fn get_saved_freshness(&self, context: &Context, range: &KeyRange) -> Result<Freshness, Refusal> {
        context.require_current_shard(self.shard.id)?;
        let (min_counter, min_term) =
            self.get_replica_status(context).get_min_vote().ok_or(Refusal::CatchingUp)?;
        let last_head = self
            .get_quorum_head(context)
            .filter(|head| !self.get_log(context).is_below_base(Some(head.counter)));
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
            counter: counter.max(min_counter),
            promised_term: self.promise_state.term().max(min_term),
            is_busy: context.machine.is_busy(),
        })
    }

    pub fn handle_read(
        &mut self,
        context: &mut Context,
        token: u64,
        lab: LabId,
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
        let mut read = WaitingRead {
            token,
            lab,
            request,
            freshness,
            active_at: context.now,
            progress: Default::default(),
            ticket: None,
        };
        let certified_counter = self.get_certified_counter(context);
        let needed =
            read.request.min_counter.max(freshness.map(|freshness| freshness.counter).unwrap_or_default());
        if Some(needed) > certified_counter {
            self.request_certificate(context, needed.sequence);
        }
        self.tail.has_hot_reads |=
            needed.sequence == self.tail.requested_sequence && Some(needed) == self.get_last_counter(context);
        if Some(read.get_awaited_counter()) <= certified_counter && self.advance_read(context, &mut read) {
            return Ok(());
        }
        self.waiting_reads.add_read(read)
    }

    pub(super) fn serve_waiting_reads(&mut self, context: &mut Context) {
        self.waiting_reads.has_ready_read = false;
        if self.waiting_reads.reads.is_empty() {
            return;
        }
        let certified_counter = self.get_certified_counter(context);
        let mut reads = std::mem::take(&mut self.waiting_reads.reads);
        reads.retain_mut(|read| {
            Some(read.get_awaited_counter()) > certified_counter || !self.advance_read(context, read)
        });
        self.waiting_reads.reads = reads;
        self.waiting_reads.lab_counts.clear();
    }

    pub(super) fn tick_reads(&mut self, context: &mut Context) {
        let certified_counter = self.get_certified_counter(context);
        let mut is_late = false;
        for read in self.waiting_reads.reads.iter_mut().filter(|read| {
            context.has_elapsed(read.active_at, CERTIFICATE_TIMEOUT)
                && Some(read.get_awaited_counter()) > certified_counter
        }) {
            // The pending commit may never be certified, and four other members may not hold it.
            read.request.waits_for_pending = false;
            is_late = true;
        }
        if is_late && !self.has_probed_within(context, CERTIFICATE_TIMEOUT) {
            self.probe_members(context);
        }
        for read in self
            .waiting_reads
            .reads
            .extract_if(.., |read| {
                context
                    .has_elapsed(read.active_at, read.ticket.as_ref().map_or(READ_TIMEOUT, |_| DISK_TIMEOUT))
            })
            .collect::<Vec<_>>()
        {
            let sequence = read.request.min_counter.sequence;
            let refusal = match Some(read.get_awaited_counter()) > certified_counter {
                true => {
                    Refusal::Unavailable(format!("the replica has no certificate for sequence {sequence}"))
                }
                false => Refusal::Overloaded { retry_after_ms: 100 },
            };
            context.send_refusal(read.token, refusal);
        }
    }

    pub(super) fn request_certificate(&mut self, context: &mut Context, sequence: u64) {
        if sequence > self.tail.requested_sequence
            && let Some(head) = self.get_quorum_head(context)
        {
            let signer = head.signer.node;
            self.tail.requested_sequence = sequence.min(head.counter.sequence);
            self.send_message(context, signer, ShardMessage::RequestCertificate { sequence });
        }
    }

    /// Does one step of `read`, whose head is certified, if its lab has a share left. Returns whether it is answered.
    fn advance_read(&mut self, context: &mut Context, read: &mut WaitingRead) -> bool {
        if ReadTicket::is_pending(&read.ticket) {
            return false;
        }
        let account = Account { lab: read.lab, class: WorkClass::Read };
        let previous = context.switch_account(Some(account));
        let is_answered = context.has_work_share(account) && self.serve_read(context, read);
        context.switch_account(previous);
        self.waiting_reads.has_ready_read |= !is_answered && !ReadTicket::is_pending(&read.ticket);
        is_answered
    }

    fn serve_read(&mut self, context: &mut Context, read: &mut WaitingRead) -> bool {
        let request = &read.request;
        let certified =
            self.get_certified(context).expect("a read is served only from a certified head").clone();
        let sequence = certified.head.counter.sequence;
        let (proof, locations) = context.ledger.prove(&self.shard.id, sequence, &request.query);
        let watermark = request.watermark_sequence.filter(|&watermark| watermark < sequence);
        context.ledger.begin_deferral();
        let records = read_records(context, &locations, request, &mut read.progress);
        let watermark_path = watermark.map_or_else(Vec::new, |watermark| {
            context.ledger.prove_head(&self.shard.id, watermark, sequence)
        });
        let account = ReadAccount::Query(read.lab);
        if context.ledger.count_queued_reads(account) >= MAX_QUEUED_DISK_READS
            && context.ledger.cancel_deferral()
        {
            context.send_refusal(read.token, Refusal::Overloaded { retry_after_ms: 100 });
            return true;
        }
        read.ticket = context.ledger.end_deferral(account, Some(self.shard.id));
        if read.ticket.is_some() || matches!(records, Err(ReadError::Unfinished { .. })) {
            read.active_at = context.now;
            return false;
        }
        let response = match records {
            Ok(records)
                if context.peers.withheld_values.contains_records((self.shard.id, read.lab), &records) =>
            {
                Response::Refused(Refusal::Unavailable(
                    "a spot check of the caller's lab covers this value".into(),
                ))
            }
            Ok(records) => Response::Page(Box::new(Page {
                head: request
                    .known_head
                    .is_none_or(|hash| hash != certified.head.compute_hash())
                    .then(|| certified.clone()),
                proof,
                records,
                watermark_path,
                freshness: read.freshness,
            })),
            Err(error) => {
                Response::Refused(Refusal::Unavailable(format!("the replica cannot read its copy: {error}")))
            }
        };
        context.counters.served_reads += 1;
        context.send_reply(read.token, response);
        true
    }
}
