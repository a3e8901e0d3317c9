//! Delivers one write to one shard's writer: retries, redirects and on-demand failover.
//!
//! All attempts carry the same request id. An unanswered attempt stays open while the next node is tried.

mod admission;
mod failover;
mod large_values;
mod search;
mod upload_credit;

use std::sync::atomic::Ordering::Relaxed;

use jesper_types::{
    NodeId, Operation, RecordCounter, Timestamp,
    wire::{Refusal, Response, WriteRequest},
};

pub(super) use self::upload_credit::UploadCredit;
use self::{
    failover::{REPORT_INTERVAL_US, ReportSeries, SILENCE_TIMEOUT_US},
    large_values::Upload,
};
use super::{
    Environment, RecordClient, SaveProof, SavedWrite,
    circuit_breaker::OutageGuard,
    exchange::{Event, Exchange},
    view::Route,
    window::Permit,
    write::require_receipts,
    write_window::WritePermit,
};
use crate::{Error, NodeOutcome, NodeOutcomes, Result, Violation};

/// A node is not probed for this time after it refused a write for overload. Its silence then means a long iteration,
/// and a failover would add to the load.
const OVERLOAD_DURATION_US: u64 = 1_000_000;
/// Per earlier failure, a value is sent again at most at this rate.
const RESEND_BYTES_PER_US: u64 = 4;
/// A write follows this many redirects without a backoff: to the lab's first node, to its delegate, and back to a
/// writer that is still handing over.
const MAX_IMMEDIATE_REDIRECTS: u32 = 3;
/// A conflict is unconfirmed while its commit is in flight. After this many retries, the writer may be a deposed one.
const MAX_CONFLICT_RETRIES: u32 = 4;

/// What is known about a write's attempts, across shards.
pub(super) struct Attempts {
    /// An attempt whose result will never be known may have reached a writer, or may still reach one.
    has_lost_attempt: bool,
    failures: Vec<Failure>,
    searched_counter: Option<RecordCounter>,
    /// See [`Submission::record_wasted_upload`].
    wasted_upload_count: u32,
}

struct Failure {
    node: NodeId,
    answer: NodeOutcome,
    count: u32,
    retry_at: Timestamp,
}

pub(super) struct Submission<'a, E: Environment> {
    exchange: Exchange<'a, E, Purpose>,
    request: &'a WriteRequest,
    attempts: &'a mut Attempts,
    /// The node of the current or next attempt.
    target: Option<NodeId>,
    attempted_at: Timestamp,
    /// The node that was last probed for this write, possibly by another one, and when.
    last_probe: Option<(NodeId, Timestamp)>,
    /// The earliest time of the next attempt on any node.
    resend_at: Timestamp,
    redirect_count: u32,
    report_series: Vec<ReportSeries>,
    upload: Upload,
    outage: Option<OutageGuard>,
    /// Released before a response is verified, because that can need a read with a permit of its own.
    pool_permit: Option<Permit<'a>>,
    /// Both are released in an outage, in which the circuit breaker limits the writes.
    write_permit: Option<WritePermit<'a>>,
    search_permit: Option<Permit<'a>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Attempt,
    /// An attempt without its large value, which only locates the writer.
    Preflight,
    Probe,
}

impl Attempts {
    pub fn new(is_retry: bool) -> Self {
        Self {
            has_lost_attempt: is_retry,
            failures: Vec::new(),
            searched_counter: None,
            wasted_upload_count: 0,
        }
    }

    /// Returns `error`, or an unknown outcome if an earlier attempt may have taken effect.
    pub fn classify_error(&self, error: Error) -> Error {
        if self.has_lost_attempt { mark_outcome_unknown(error) } else { error }
    }

    fn find_failure(&self, node: NodeId) -> Option<&Failure> {
        self.failures.iter().find(|failure| failure.node == node)
    }
}

impl<'a, E: Environment> Submission<'a, E> {
    pub fn new(
        client: &'a RecordClient<E>,
        route: &'a Route,
        request: &'a WriteRequest,
        attempts: &'a mut Attempts,
        deadline: Timestamp,
    ) -> Self {
        let exchange = Exchange::new(client, route, request.key.as_bytes(), deadline);
        let last_writer = route.last_writer.lock().map(|(node, _)| node);
        let target = last_writer.or_else(|| {
            // The signer of a seal continues as the writer of the successors.
            let base_signer = route.shard.base().map(|base| base.signer.node);
            let signer = route
                .heads
                .get_latest()
                .map(|head| head.signer.node)
                .or(base_signer)
                .filter(|node| exchange.membership.is_active(node));
            signer.or_else(|| exchange.membership.list_writers(&route.shard.descriptor).first().copied())
        });
        Self {
            exchange,
            request,
            attempts,
            target,
            attempted_at: 0,
            last_probe: None,
            resend_at: 0,
            redirect_count: 0,
            report_series: Vec::new(),
            upload: Upload::default(),
            outage: None,
            pool_permit: None,
            write_permit: None,
            search_permit: None,
        }
    }

    async fn run_attempts(&mut self) -> Result<Option<SavedWrite>> {
        loop {
            let wake_at = if self.exchange.is_sealed() {
                self.exchange.now
            } else {
                self.send_attempt().min(self.track_upload())
            };
            let event = self.exchange.wait_for_event(wake_at).await;
            if let Event::Reply(call, Ok(_) | Err(NodeOutcome::Refused(_))) = &event {
                let health = self.exchange.client.view().get_health(call.node);
                health.write_liveness.record_reply(self.exchange.now);
            }
            let (call, result) = match event {
                Event::Reply(call, Ok(Response::Conflict { .. })) if call.purpose == Purpose::Preflight => {
                    self.confirm_writer(call.node);
                    continue;
                }
                Event::Reply(call, result) if call.purpose != Purpose::Probe => (call, result),
                Event::Reply(call, Ok(Response::UploadStatus(status))) => {
                    self.record_upload_status(call.node, status);
                    continue;
                }
                Event::Reply(call, result) => {
                    if matches!(result, Err(NodeOutcome::Unreachable(_))) && self.target == Some(call.node) {
                        self.select_next_target();
                    }
                    continue;
                }
                Event::Wake => continue,
                Event::Deadline => {
                    if self.outage.is_some() && self.attempts.failures.len() > 1 {
                        *self.exchange.route.untested_writer.lock() = self.target;
                    }
                    return Err(self.create_error());
                }
                Event::Sealed => {
                    let Attempts { wasted_upload_count, .. } = *self.attempts;
                    *self.attempts =
                        Attempts { wasted_upload_count, ..Attempts::new(self.has_open_attempt()) };
                    return Ok(None);
                }
            };
            let result = match result {
                Ok(response) => self.handle_response(call.node, response).await?,
                Err(answer) => Err(answer),
            };
            match result.and_then(require_receipts) {
                Ok(saved) => {
                    self.record_saved_value(call.node);
                    return Ok(Some(saved));
                }
                Err(answer) => self.handle_failure(call.node, call.purpose, answer)?,
            }
        }
    }

    /// Sends the next attempt if it is due. Returns when to check again.
    fn send_attempt(&mut self) -> Timestamp {
        let now = self.exchange.now;
        // A retired node can still run, and be the last writer or the target of a redirect.
        self.target.take_if(|node| self.exchange.membership.is_retired(node));
        if let Some(node) = self.target.filter(|&node| self.upload.confirmed_writer == Some(node)) {
            self.send_write(node);
        }
        let has_timed_out = |submission: &Self| {
            submission
                .target
                .is_none_or(|node| submission.get_failover_time(node).is_some_and(|time| time <= now))
        };
        if has_timed_out(self)
            && let Some(time) = self.postpone_attempt()
        {
            return time;
        }
        if has_timed_out(self) {
            self.exchange.start_discovery();
            self.select_next_target();
        }
        let Some(node) = self.target else { return now + SILENCE_TIMEOUT_US };
        if self.get_failover_time(node) > Some(now) {
            let wake_times = [self.probe_if_silent(node), self.get_failover_time(node)];
            return wake_times.into_iter().flatten().fold(Timestamp::MAX, Ord::min);
        }
        let retry_at =
            self.attempts.find_failure(node).map_or(0, |failure| failure.retry_at).max(self.resend_at);
        if retry_at > now {
            return retry_at;
        }
        if let Some(time) = self.postpone_attempt() {
            return time;
        }
        self.attempted_at = now;
        self.send_write(self.target.unwrap_or(node));
        now + SILENCE_TIMEOUT_US
    }

    /// The outer error ends the write. The inner one is this attempt's failure.
    async fn handle_response(
        &mut self,
        node: NodeId,
        response: Response,
    ) -> Result<Result<SavedWrite, NodeOutcome>> {
        let Exchange { client, route, deadline, .. } = self.exchange;
        self.pool_permit = None;
        let saved = match response {
            Response::Saved(saved) => saved,
            Response::AlreadyApplied { .. } | Response::Conflict { .. } => {
                if matches!(response, Response::AlreadyApplied { .. }) {
                    self.attempts.has_lost_attempt = true;
                    // Only a writer gives this answer, so the writes that wait for a search need not wait for its proof.
                    *route.last_writer.lock() = Some((node, self.exchange.now));
                }
                let result = Box::pin(client.confirm_outcome(
                    self.request,
                    self.has_open_attempt(),
                    &mut self.attempts.searched_counter,
                    deadline,
                ))
                .await;
                self.exchange.now = client.environment().get_time();
                // A user without `read` can still get the certificate in this node's reply to an earlier attempt.
                if let Err(Error::PermissionDenied(message)) = &result
                    && matches!(response, Response::AlreadyApplied { .. })
                    && self
                        .exchange
                        .calls
                        .iter()
                        .any(|call| (call.node, call.purpose) == (node, Purpose::Attempt))
                {
                    return Ok(Err(NodeOutcome::Refused(Refusal::OutcomeUnknown(message.clone()))));
                }
                return if self.has_open_attempt() { result.map_err(mark_outcome_unknown) } else { result };
            }
            _ => return Ok(Err(Violation::UnexpectedResponse.into())),
        };
        let head = match client.verify_saved(route, self.request, &saved).await.map_err(NodeOutcome::from) {
            Ok(head) => head,
            Err(answer) => {
                self.exchange.refresh_routing_after_failure(node, &answer);
                return Ok(Err(answer));
            }
        };
        self.record_save(node);
        client.shared.retry_budget.record_operation();
        client
            .advance_watermark(route, self.request.key.as_bytes(), &head, None, deadline)
            .await
            .map_err(mark_outcome_unknown)?;
        Ok(Ok(SavedWrite {
            header: saved.record.header.clone(),
            shard: route.shard.clone(),
            proof: SaveProof::Commit(saved),
        }))
    }

    /// Records `answer` and selects the next attempt, or fails if no retry can succeed.
    fn handle_failure(&mut self, node: NodeId, purpose: Purpose, answer: NodeOutcome) -> Result<()> {
        self.attempts.has_lost_attempt |= match &answer {
            NodeOutcome::Unreachable(error) => !error.is_unsent,
            NodeOutcome::Refused(refusal) => matches!(refusal, Refusal::OutcomeUnknown(_)),
            _ => matches!(answer, NodeOutcome::Invalid(_)),
        };
        if purpose == Purpose::Attempt {
            self.record_wasted_upload(&answer);
        }
        let count = self.attempts.find_failure(node).map_or(0, |failure| failure.count);
        let hint = match answer {
            NodeOutcome::Refused(Refusal::NotWriter { hint }) => {
                hint.filter(|hint| hint.lab == node.lab && *hint != node)
            }
            _ => None,
        };
        hint.inspect(|writer| self.report_unreachable_writer(node, *writer));
        if hint.is_some_and(|writer| self.try_skip_unreachable_writer(node, writer)) {
            return Ok(());
        }
        if hint.is_some() && self.target == Some(node) && self.redirect_count < MAX_IMMEDIATE_REDIRECTS {
            (self.target, self.redirect_count) = (hint, self.redirect_count + 1);
            self.publish_writer(hint);
            return Ok(());
        }
        let retry_at = self.exchange.compute_retry_time(count, &answer);
        let total_count: u64 = self.attempts.failures.iter().map(|failure| u64::from(failure.count)).sum();
        // A preflight carries no value, and a long pause would interrupt the reports of an unreachable writer.
        let max_delay = if purpose == Purpose::Preflight { REPORT_INTERVAL_US } else { u64::MAX };
        self.resend_at =
            self.exchange.now + max_delay.min(total_count * self.get_value_size() / RESEND_BYTES_PER_US);
        self.attempts.failures.retain(|failure| failure.node != node);
        self.attempts.failures.push(Failure { node, answer: answer.clone(), count: count + 1, retry_at });
        // One unreachable node only starts a failover.
        if matches!(
            (&answer, count),
            (NodeOutcome::Refused(Refusal::Unavailable(_) | Refusal::DiskFull), _)
                | (NodeOutcome::Unreachable(_), 1..)
        ) {
            (self.pool_permit, self.write_permit) = (None, None);
            let answers = self.list_answers(NodeOutcome::NoReply);
            self.outage = Some(self.exchange.route.write_breaker.record_failure(self.exchange.now, answers));
        }

        if let NodeOutcome::Refused(refusal) = &answer
            && let Some(error) = Error::from_final_refusal(refusal)
        {
            return Err(if self.has_open_attempt() { self.create_error() } else { error });
        }
        match answer {
            NodeOutcome::Refused(Refusal::Forked(evidence))
                if self.exchange.route.is_stopped_by(&evidence) =>
            {
                return Err(Error::Forked(evidence));
            }
            NodeOutcome::Refused(Refusal::Overloaded { .. }) => {
                let health = self.exchange.client.view().get_health(node);
                health.overloaded_until.store(self.exchange.now + OVERLOAD_DURATION_US, Relaxed);
                if !self.has_large_value() {
                    self.exchange.route.write_window.record_overload_refusal(self.exchange.now);
                }
                if retry_at.max(self.resend_at) >= self.exchange.deadline {
                    return Err(self.create_error());
                }
            }
            // A late failure of an earlier attempt does not end the current one.
            _ if self.target != Some(node) => {}
            NodeOutcome::UnconfirmedConflict if count < MAX_CONFLICT_RETRIES => {}
            _ if hint.is_some() => self.target = hint,
            // A writer is usually deposed by the first node in rendezvous order, or by that node's delegate.
            NodeOutcome::Refused(Refusal::OutcomeUnknown(_))
                if total_count == 0 && self.exchange.calls.is_empty() =>
            {
                let writers = self.exchange.membership.list_writers(&self.exchange.route.shard.descriptor);
                self.target = writers.into_iter().find(|&writer| writer != node);
            }
            _ => self.select_next_target(),
        }
        Ok(())
    }

    fn has_open_attempt(&self) -> bool {
        self.attempts.has_lost_attempt
            || self.exchange.calls.iter().any(|call| call.purpose == Purpose::Attempt)
    }

    fn get_value_size(&self) -> u64 {
        if let Operation::Put { value, .. } = &self.request.operation { value.len() as u64 } else { 0 }
    }

    fn create_error(&self) -> Error {
        self.create_error_with(NodeOutcome::NoReply)
    }

    fn create_error_with(&self, unsent_answer: NodeOutcome) -> Error {
        self.classify_error(self.list_answers(unsent_answer).into_error())
    }

    fn classify_error(&self, error: Error) -> Error {
        if self.has_open_attempt() { mark_outcome_unknown(error) } else { error }
    }

    /// `unsent_answer` explains a write that only waited for a permit.
    fn list_answers(&self, unsent_answer: NodeOutcome) -> NodeOutcomes {
        let mut answers: Vec<_> =
            self.attempts.failures.iter().map(|failure| (failure.node, failure.answer.clone())).collect();
        for call in &self.exchange.calls {
            if answers.iter().all(|(node, _)| *node != call.node) {
                answers.push((call.node, NodeOutcome::NoReply));
            }
        }
        if answers.is_empty() {
            answers.extend(self.target.map(|node| (node, unsent_answer)));
        }
        self.exchange.name_answers(answers)
    }
}

fn mark_outcome_unknown(error: Error) -> Error {
    let from_refusal = |refusal| {
        Error::OutcomeUnknown(NodeOutcomes(vec![("this client".into(), NodeOutcome::Refused(refusal))]))
    };
    match error {
        Error::Unavailable(answers) => Error::OutcomeUnknown(answers),
        // A user without the read permission cannot confirm a write whose reply was lost.
        Error::PermissionDenied(message) => from_refusal(Refusal::PermissionDenied(message)),
        Error::QuotaExceeded(message) => from_refusal(Refusal::QuotaExceeded(message)),
        Error::PossibleLoss { .. } | Error::CursorExpired { .. } | Error::Config(_) | Error::State { .. } => {
            from_refusal(Refusal::Unavailable(error.to_string()))
        }
        Error::Verification(mut answers) => {
            let refusal = Refusal::OutcomeUnknown("an attempt was sent".into());
            answers.0.push(("this client".into(), NodeOutcome::Refused(refusal)));
            Error::Verification(answers)
        }
        // The invalid argument is a proved reuse of the request id. The last three leave the outcome open.
        Error::Conflict { .. }
        | Error::InvalidArgument(_)
        | Error::OutcomeUnknown(_)
        | Error::InvalidProof(_)
        | Error::Forked(_) => error,
    }
}
