//! Each iteration feeds the admitted input to the core, flushes it once, and decides when the next one starts.

use std::collections::VecDeque;

use jesper_net::NetError;
use jesper_protocol::{ClockReadings, Core, Output as CoreOutput, PeerMessage};
use jesper_store::{StoreError, WriteResult};
use jesper_types::wire::Response;
use jesper_types::{LabId, NodeId, Timestamp};

use crate::admission::{AdmissionControl, OVERLOAD_REFUSAL, estimate_response_cost};
use crate::batching::{BatchPacer, CONTENDED_ITERATION_INTERVAL, Totals, compute_commit_interval};
use crate::clones::CloneDetector;
use crate::cpu_monitor::CpuMonitor;
use crate::transmit::TransmitBuilder;
use crate::wake_delay::WakeDelayMonitor;
use crate::{Input, Interceptor, MILLISECOND, Meters, Output, SECOND, Wait};

/// A stopping node keeps redirecting clients and sending its last replies for at least this time.
const MIN_HANDOVER_DURATION: u64 = 200 * MILLISECOND;
const MAX_HANDOVER_DURATION: u64 = 5 * SECOND;

/// All state of a node process that decides what it does and when. `R` answers one request.
pub struct Node<R, I = ()> {
    pub core: Core,
    interceptor: I,
    admission: AdmissionControl<Input<R>>,
    pacer: BatchPacer,
    cpu_monitor: CpuMonitor,
    wake_delay: WakeDelayMonitor,
    clone_detector: CloneDetector,
    /// The unanswered requests by token, with their labs and arrival times. The core bounds their number.
    responders: foldhash::HashMap<u64, (R, LabId, Timestamp)>,
    last_token: u64,
    /// Precedes the core's output.
    outputs: VecDeque<Output<R>>,
    transmit_builder: TransmitBuilder,
    /// Reported in the next iteration that runs anyway, so that a resend cannot cause a busy loop.
    failed_sends: Vec<NodeId>,
    membership_generation: u64,
    iteration_started_at: Timestamp,
    /// The least time from there to the next iteration.
    iteration_interval: u64,
    has_awaited_write: bool,
    stopping_since: Option<Timestamp>,
    counters: LoopCounters,
}

/// Totals since the start of the process.
#[derive(Clone, Copy, Debug, Default)]
pub struct LoopCounters {
    /// The flushes of the core.
    pub iterations: u64,
    /// The requests refused and the messages dropped because their lab exceeded its share.
    pub admission_rejections: u64,
    /// The messages not sent because the peer is down or its queue is full.
    pub dropped_messages: u64,
}

impl<R, I: Interceptor> Node<R, I> {
    /// `core_count` is the number of CPU cores that the process may use.
    pub fn new(mut core: Core, interceptor: I, core_count: usize, now: Timestamp) -> Self {
        core.set_core_count(core_count);
        Self {
            membership_generation: core.membership().generation(),
            clone_detector: CloneDetector::new(core.member()),
            core,
            interceptor,
            admission: AdmissionControl::default(),
            pacer: BatchPacer::new(now, core_count),
            cpu_monitor: CpuMonitor::new(now),
            wake_delay: WakeDelayMonitor::new(now),
            responders: foldhash::HashMap::default(),
            last_token: 0,
            outputs: VecDeque::new(),
            transmit_builder: TransmitBuilder::default(),
            failed_sends: Vec::new(),
            iteration_started_at: now,
            iteration_interval: 0,
            has_awaited_write: false,
            stopping_since: None,
            counters: LoopCounters::default(),
        }
    }

    /// Drains `inputs` and runs the due timers. An error means that a disk write has failed, which stops the node.
    pub fn run_iteration(
        &mut self,
        clocks: ClockReadings,
        inputs: &mut Vec<Input<R>>,
        meters: &impl Meters,
    ) -> Result<(), StoreError> {
        let now = clocks.monotonic;
        (self.iteration_started_at, self.has_awaited_write) = (now, false);
        if self.cpu_monitor.poll_measurement(now, meters) {
            self.core.set_cpu_percent(self.cpu_monitor.cpu_percent());
        }
        self.core.set_wake_delay(self.wake_delay.measure_delay(now));
        for rejected in self.admission.filter_inputs(now, inputs) {
            self.counters.admission_rejections += 1;
            if let Input::Request { responder, .. } = rejected {
                let response = Response::Refused(OVERLOAD_REFUSAL);
                self.outputs.push_back(Output::Respond { responder, response, received_at: now });
            }
        }
        self.flush_core(clocks, inputs.drain(..))?;
        self.update_pacing(now, meters);
        Ok(())
    }

    /// Ends a [`Wait::DiskWrite`] early.
    pub fn handle_awaited_write(
        &mut self,
        clocks: ClockReadings,
        result: WriteResult,
    ) -> Result<(), StoreError> {
        self.flush_core(clocks, std::iter::once(Input::WriteFinished(result)))
    }

    /// Handles the failure to queue an [`Output::Send`] for `node`.
    pub fn handle_send_error(&mut self, node: NodeId, error: &NetError) {
        self.counters.dropped_messages += 1;
        match error {
            NetError::PayloadTooLarge { .. } => tracing::error!(?node, %error, "cannot send a message"),
            // The peer is slow, not down. It fetches what it misses.
            NetError::QueueFull => {}
            _ => self.failed_sends.push(node),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<R>> {
        let mut output = self.outputs.pop_front();
        while output.is_none() {
            output = match self.core.poll_output() {
                Some(CoreOutput::Send(node, message)) => self.prepare_message(node, message),
                Some(CoreOutput::Reply(token, response)) => self.prepare_response(token, response),
                None => {
                    self.transmit_builder = TransmitBuilder::default();
                    return None;
                }
            };
        }
        output
    }

    /// Call it after [`Self::poll_output`] has returned `None`.
    pub fn poll_wait(&mut self, now: Timestamp) -> Wait {
        let wait = self.select_wait(now);
        self.wake_delay.record_wait(now, wait);
        wait
    }

    fn select_wait(&mut self, now: Timestamp) -> Wait {
        let (is_paced, next_iteration_at) =
            (self.iteration_interval > 0, self.iteration_started_at + self.iteration_interval);
        // The receipts then leave with this iteration's other messages, and not a whole interval later.
        if is_paced && self.core.ledger().is_writing() && !self.has_awaited_write {
            self.has_awaited_write = true;
            Wait::DiskWrite { deadline: next_iteration_at }
        } else if self.is_handover_finished(now) {
            Wait::Exit
        } else if self.admission.has_backlog() {
            Wait::Backlog { start_at: if self.admission.is_throttling() { next_iteration_at } else { now } }
        } else {
            Wait::Input {
                not_before: is_paced.then_some(next_iteration_at),
                deadline: self
                    .core
                    .get_sync_deferral_end()
                    .into_iter()
                    .fold(self.core.next_timeout(), u64::min),
            }
        }
    }

    pub fn counters(&self) -> LoopCounters {
        self.counters
    }

    /// Returns the number of requests and messages that wait for their lab's share.
    pub fn count_queued_inputs(&self) -> usize {
        self.admission.count_queued_items()
    }

    fn flush_core(
        &mut self,
        clocks: ClockReadings,
        inputs: impl Iterator<Item = Input<R>>,
    ) -> Result<(), StoreError> {
        let now = clocks.monotonic;
        self.counters.iterations += 1;
        self.core.set_wall_clock(clocks);
        for node in self.failed_sends.drain(..) {
            self.core.handle_link_down(now, node);
        }
        self.core.set_has_clone(self.clone_detector.has_recent_clone(now));
        for input in inputs {
            self.clone_detector.record_input(now, &input);
            self.handle_input(now, input)?;
        }
        self.core.flush(now);
        if self.clone_detector.record_incarnation(now, self.core.member().incarnation) {
            self.outputs.push_back(Output::CloseLinks);
        }
        self.start_disk_operations();
        if self.core.take_possible_loss() {
            self.outputs.push_back(Output::PossibleLoss);
        }
        let generation = self.core.membership().generation();
        if std::mem::replace(&mut self.membership_generation, generation) != generation {
            self.outputs.push_back(Output::MembershipChanged);
        }
        Ok(())
    }

    fn handle_input(&mut self, now: Timestamp, input: Input<R>) -> Result<(), StoreError> {
        match input {
            Input::Message { from, message, .. } => {
                self.pacer.record_event(&from.key);
                if let Some(message) = self.interceptor.intercept_incoming_message(from, message) {
                    self.core.handle_message(now, from, message);
                }
            }
            Input::Request { principal, request, responder, .. } => {
                self.pacer.record_event(&principal.key());
                self.last_token += 1;
                if let Some(request) = self.interceptor.intercept_request(self.last_token, request) {
                    self.responders.insert(self.last_token, (responder, principal.lab(), now));
                    self.core.handle_request(now, self.last_token, &principal, request);
                }
            }
            Input::RetiredNodeRejected(node) => self.core.notify_retired_node(node),
            Input::LinkDown(node) => self.core.handle_link_down(now, node),
            Input::WriteFinished(result) => self.core.ledger_mut().finish_write_batch(result)?,
            Input::ReadFinished(read, latency) => self.core.finish_disk_read(read, latency),
            Input::Tiers { tiers, is_own_tier_unknown } => {
                self.core.set_tiers(tiers);
                self.core.set_own_tier_unknown(is_own_tier_unknown);
            }
            Input::Shutdown => {
                tracing::info!("handing over writers and stopping");
                self.stopping_since = Some(now);
                self.core.begin_shutdown(now);
            }
        }
        Ok(())
    }

    fn start_disk_operations(&mut self) {
        self.outputs.extend(self.core.take_write_batch().map(Output::WriteLog));
        let ledger = self.core.ledger_mut();
        self.outputs.extend(ledger.take_background_batch().map(Output::WriteInBackground));
        self.outputs.extend(std::iter::from_fn(|| ledger.take_disk_read()).map(Output::Read));
        // A full disk has no write to wait for, and the core rejects the commits.
        let durable_position = if ledger.is_writing() { ledger.durable_position() } else { u64::MAX };
        self.admission.record_log_positions(ledger.appended_position(), durable_position);
    }

    fn update_pacing(&mut self, now: Timestamp, meters: &impl Meters) {
        let read_totals =
            || Totals { cpu_wait: meters.read_cpu_wait(), network_bytes: meters.count_network_bytes() };
        let interval =
            self.pacer.compute_iteration_interval(now, self.cpu_monitor.cpu_percent(), read_totals);
        self.core.set_min_commit_interval(compute_commit_interval(interval));
        self.admission.set_contention(interval.div_duration_f64(CONTENDED_ITERATION_INTERVAL).min(1.0));
        self.iteration_interval = interval.as_micros() as u64;
    }

    fn prepare_message(&mut self, node: NodeId, message: PeerMessage) -> Option<Output<R>> {
        if self.clone_detector.is_passive() {
            return None;
        }
        let message = self.interceptor.intercept_outgoing_message(node, message)?;
        let result = self.transmit_builder.build_transmit(node, message);
        result.inspect_err(|error| self.handle_send_error(node, error)).ok().map(Output::Send)
    }

    fn prepare_response(&mut self, token: u64, response: Response) -> Option<Output<R>> {
        let (responder, lab, received_at) = self.responders.remove(&token)?;
        self.admission.charge_response(lab, estimate_response_cost(&response));
        let response = self.interceptor.intercept_response(token, response)?;
        Some(Output::Respond { responder, response, received_at })
    }

    fn is_handover_finished(&self, now: Timestamp) -> bool {
        self.stopping_since.is_some_and(|since| {
            let is_drained = self.core.is_shutdown_complete() && !self.core.ledger().is_writing();
            now - since >= if is_drained { MIN_HANDOVER_DURATION } else { MAX_HANDOVER_DURATION }
        })
    }
}
