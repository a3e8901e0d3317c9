//! The writer's part of other labs' reads that only three replicas answer: it commits the readers' nonces, and proves
//! its vote at the certified head. This state lives in memory and ends with the term.
//!
//! A barrier changes no key and is not charged, but its head's hash stays in every member's log. Readers can therefore
//! cause only a bounded number of them, except while the writer itself finds a replica down.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use jesper_tree::log::MerkleLog;
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::{MILLISECOND, context::Context, timer::has_elapsed};

/// The unanswered requests of one lab in one shard.
const MAX_REQUESTS_PER_LAB: usize = 2048;
/// Leaves most of the writer's pipeline to writes.
const MAX_BARRIERS_IN_FLIGHT: usize = 4;
const MIN_INTERVAL: u64 = 10 * MILLISECOND;
/// While two replicas are down, every read of another lab needs a barrier, and a wait for the tick can take a round
/// trip. It then ends this long after the shard's previous barrier.
const MAX_OUTAGE_INTERVAL: u64 = 32 * MILLISECOND;
/// Applies to labs past their budgets, and while a member's disk is full: a commit takes space until the next checkpoint.
const SLOW_INTERVAL: u64 = 500 * MILLISECOND;
/// A lab's budget is this many barriers per term, and one more for each update, which the owner's quota pays for.
const BASE_BARRIER_COUNT: u64 = 1024;
/// The work of a request's two proofs, which is charged when it arrives.
const REQUEST_WORK_US: u64 = 20;

#[derive(Default)]
pub(super) struct ReadBarriers {
    waiting: Vec<BarrierRequest>,
    in_flight: VecDeque<StagedBarrier>,
    /// Per lab, the requests in `waiting` and `in_flight`.
    request_counts: BTreeMap<LabId, usize>,
    /// Per lab, the barriers that it has joined while four replicas were up.
    barrier_counts: BTreeMap<LabId, u64>,
    /// Whether a lab within its budget is among those in `waiting`.
    is_urgent: bool,
    staged_at: Timestamp,
    /// A write has taken the group's tick from the waiting requests, so they wait for no other.
    has_missed_tick: bool,
}

pub(crate) struct BarrierRequest {
    pub token: u64,
    pub lab: LabId,
    pub range: KeyRange,
    pub nonce: BarrierNonce,
    pub received_at: Timestamp,
}

struct StagedBarrier {
    sequence: u64,
    nonces: MerkleLog,
    /// Parallel to `nonces`, or empty once they have expired.
    requests: Vec<BarrierRequest>,
}

impl ReadBarriers {
    pub fn record_write_commit(&mut self) {
        self.has_missed_tick = !self.waiting.is_empty();
    }

    pub fn has_missed_tick(&self) -> bool {
        self.has_missed_tick
    }

    /// Refuses the requests of each barrier whose oldest request `is_selected` accepts.
    pub fn refuse_requests(
        &mut self,
        context: &mut Context,
        refusal: &Refusal,
        is_selected: impl Fn(&BarrierRequest) -> bool,
    ) {
        let lists = self.in_flight.iter_mut().map(|barrier| &mut barrier.requests).chain([&mut self.waiting]);
        let selected = lists.filter(|requests| requests.first().is_some_and(&is_selected));
        for request in Vec::from_iter(selected.flat_map(std::mem::take)) {
            self.send_response(context, &request, Response::Refused(refusal.clone()));
        }
    }

    fn send_response(&mut self, context: &mut Context, request: &BarrierRequest, response: Response) {
        self.request_counts.entry(request.lab).and_modify(|count| *count -= 1);
        context.send_reply(request.token, response);
    }
}

impl LocalShard {
    pub fn handle_read_barrier(
        &mut self,
        context: &mut Context,
        request: BarrierRequest,
    ) -> Result<(), Refusal> {
        if !self.descriptor().range.covers(&request.range) || request.range.is_empty() {
            return Err(Refusal::Invalid("range must be a non-empty part of the shard".into()));
        }
        if let Some(refusal) = self.get_stop_refusal(context) {
            return Err(refusal);
        }
        if !self.role.is_writer() {
            return Err(Refusal::NotWriter { hint: None });
        }
        self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
        self.check_barrier_members(context)?;
        let replica_count = self.count_available_replicas(context);
        let writer = self.role.as_writer_mut().expect("the role was checked");
        let (barriers, max_count) = (&mut writer.read_barriers, BASE_BARRIER_COUNT + writer.update_count);
        let is_over_budget = replica_count >= QUORUM_SIZE
            && barriers.barrier_counts.get(&request.lab) >= Some(&max_count)
            && is_enforced(Rule::LimitBarriers);
        // With four replicas up, one of them may refuse its vote to this lab only.
        if is_over_budget && replica_count == REPLICA_COUNT {
            return Err(Refusal::Unavailable(format!(
                "the lab has used its {max_count} read barriers, and the writer reaches all replicas"
            )));
        }
        let request_count = barriers.request_counts.entry(request.lab).or_default();
        if *request_count >= MAX_REQUESTS_PER_LAB {
            return Err(Refusal::Overloaded { retry_after_ms: 100 });
        }
        *request_count += 1;
        barriers.is_urgent = !is_over_budget || barriers.is_urgent && !barriers.waiting.is_empty();
        barriers.waiting.push(request);
        context.budgets.work_shares.add_work(REQUEST_WORK_US);
        Ok(())
    }

    /// Fails unless this node and three replicas can store a barrier. One that stays uncertified would block removals.
    fn check_barrier_members(&mut self, context: &mut Context) -> Result<(), Refusal> {
        if self.count_available_replicas(context) < REPLICA_MAJORITY {
            return Err(Refusal::Unavailable(self.describe_missing_quorum(context)));
        }
        let has_space = |replica: &Member| {
            !context.is_down(&replica.node)
                && self.reports.get(replica).is_none_or(|report| !report.lacks_barrier_space)
        };
        if context.ledger.has_barrier_space()
            && self.list_remaining_replicas(context).filter(has_space).count() >= REPLICA_MAJORITY
        {
            return Ok(());
        }
        if !self.has_probed_within(context, SLOW_INTERVAL) {
            self.probe_members(context);
        }
        Err(Refusal::DiskFull)
    }

    /// Returns when the waiting requests may be committed.
    pub(super) fn get_barrier_time(&self, context: &Context) -> Option<Timestamp> {
        let barriers = &self.role.as_writer()?.read_barriers;
        if barriers.waiting.is_empty() || barriers.in_flight.len() >= MAX_BARRIERS_IN_FLIGHT {
            return None;
        }
        let is_full =
            |replica: &Member| self.reports.has_full_disk(replica) && !context.is_down(&replica.node);
        let has_full_member = !context.ledger.has_space(1) || self.descriptor().replicas.iter().any(is_full);
        let interval = if has_full_member || !barriers.is_urgent { SLOW_INTERVAL } else { MIN_INTERVAL };
        let earliest = context.now.max(barriers.staged_at + interval);
        let mut due_at = if barriers.has_missed_tick { earliest } else { self.get_tick_time(context) };
        if self.count_available_replicas(context) < QUORUM_SIZE {
            due_at = due_at.min(barriers.staged_at + MAX_OUTAGE_INTERVAL);
        }
        Some(due_at.max(earliest))
    }

    /// Returns the body of a barrier for all waiting requests, which must be the shard's next commit.
    pub(super) fn build_read_barrier(&mut self, context: &Context) -> Option<CommitBody> {
        let sequence = self.get_state(context).next_sequence();
        let is_outage = self.count_available_replicas(context) < QUORUM_SIZE;
        let barriers = &mut self.role.as_writer_mut()?.read_barriers;
        let requests = std::mem::take(&mut barriers.waiting);
        for lab in BTreeSet::from_iter(requests.iter().map(|request| request.lab)) {
            *barriers.barrier_counts.entry(lab).or_default() += u64::from(!is_outage);
        }
        let nonces: MerkleLog = requests.iter().map(|request| request.nonce.compute_hash()).collect();
        let body = CommitBody::ReadBarrier(nonces.get_root());
        (barriers.staged_at, barriers.has_missed_tick) = (context.now, false);
        barriers.in_flight.push_back(StagedBarrier { sequence, nonces, requests });
        Some(body)
    }

    /// Answers the requests of the barrier that `certificate` shows to be saved. Its certified head is in the tail.
    pub(super) fn complete_read_barrier(&mut self, context: &mut Context, certificate: &Arc<Certificate>) {
        let Some(barriers) = self.role.as_writer_mut().map(|writer| &mut writer.read_barriers) else {
            return;
        };
        let is_saved = |barrier: &mut StagedBarrier| barrier.sequence == certificate.head().counter.sequence;
        let Some(StagedBarrier { nonces, requests, .. }) = barriers.in_flight.pop_front_if(is_saved) else {
            return;
        };
        let head = &certificate.certified.head;
        for (nonce_index, request) in (0..).zip(&requests) {
            if head.is_sealed() {
                let refusal = Refusal::Unavailable("a seal follows the read barrier".into());
                barriers.send_response(context, request, Response::Refused(refusal));
                continue;
            }
            let (ledger, sequence) = (&context.ledger, head.counter.sequence);
            let last_change =
                ledger.get_max_sequence(&self.shard.id, &request.range).unwrap_or(0).min(sequence);
            let query = build_change_query(&request.range, last_change);
            let proof = BarrierProof {
                certificate: certificate.clone(),
                nonce_index,
                nonce_count: requests.len() as u32,
                nonce_path: nonces.prove_inclusion(nonce_index.into(), nonces.len()),
                last_change,
                tree_proof: ledger.prove(&self.shard.id, sequence, &query).0,
            };
            barriers.send_response(context, request, Response::ReadBarrier(Box::new(proof)));
        }
    }

    /// Refuses the requests that have waited for their turn, and then as long as a write may.
    pub(super) fn expire_barrier_requests(&mut self, context: &mut Context) {
        let is_idle = |barriers: &ReadBarriers| barriers.waiting.is_empty() && barriers.in_flight.is_empty();
        if self.role.as_writer().is_none_or(|writer| is_idle(&writer.read_barriers)) {
            return;
        }
        let (now, timeout) = (context.now, self.get_write_timeout(context) + SLOW_INTERVAL);
        let refusal = Refusal::Unavailable(self.describe_missing_quorum(context));
        if let Some(writer) = self.role.as_writer_mut() {
            let has_expired = |request: &BarrierRequest| has_elapsed(now, request.received_at, timeout);
            writer.read_barriers.refuse_requests(context, &refusal, has_expired);
        }
    }
}
