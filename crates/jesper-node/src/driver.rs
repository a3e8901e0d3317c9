//! The event loop. Each iteration feeds the admitted input to the core, flushes it once, and hands its output to the
//! connections and the disk threads.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, thread};

use jesper_net::{Endpoint, Lane, NetError, PeerId, Responder, Target};
use jesper_protocol::{Core, Output, PeerMessage};
use jesper_types::wire::{Request, Response};
use jesper_types::{LabId, NodeId, Principal, Timestamp};

use crate::admission::{AdmissionControl, estimate_response_cost};
use crate::batching::{
    BatchPacer, CONTENDED_ITERATION_INTERVAL, Totals, compute_commit_interval, read_cpu_wait,
};
use crate::clock::{read_clocks, read_monotonic_time};
use crate::clones::CloneDetector;
use crate::cpu_monitor::CpuMonitor;
use crate::disk_threads::DiskThreads;
use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;
use crate::services::Services;
use crate::sessions::Authenticator;
use crate::shared_commit::SharedCommit;
use crate::{Interceptor, NodeError};

/// A stopping node keeps redirecting clients and sending its last replies for at least this time.
const MIN_HANDOVER_DURATION: Duration = Duration::from_millis(200);
const MAX_HANDOVER_DURATION: Duration = Duration::from_secs(5);

pub struct Driver<I> {
    core: Core,
    endpoint: Endpoint,
    inbox: Arc<Inbox>,
    admission: AdmissionControl<Event>,
    authenticator: Authenticator,
    services: Services,
    interceptor: I,
    metrics: Metrics,
    pacer: BatchPacer,
    cpu_monitor: CpuMonitor,
    clone_detector: CloneDetector,
    disk_threads: DiskThreads,
    /// The unanswered requests by token, with their labs and arrival times. The core bounds their number.
    responders: foldhash::HashMap<u64, (Responder, LabId, Timestamp)>,
    next_token: u64,
    shared_commit: SharedCommit,
    /// Reported in the next iteration that runs anyway, so that a resend cannot cause a busy loop.
    failed_sends: Vec<NodeId>,
    membership_generation: u64,
    stopping_since: Option<Instant>,
}

impl<I: Interceptor> Driver<I> {
    pub fn new(
        core: Core,
        endpoint: Endpoint,
        inbox: Arc<Inbox>,
        authenticator: Authenticator,
        services: Services,
        interceptor: I,
    ) -> io::Result<Self> {
        let metrics = Metrics::new();
        Ok(Self {
            disk_threads: DiskThreads::spawn(&inbox, metrics.clone())?,
            membership_generation: core.membership().generation(),
            clone_detector: CloneDetector::new(core.member()),
            core,
            endpoint,
            inbox,
            admission: AdmissionControl::default(),
            authenticator,
            services,
            interceptor,
            metrics,
            pacer: BatchPacer::new(Instant::now()),
            cpu_monitor: CpuMonitor::new(Instant::now()),
            responders: foldhash::HashMap::default(),
            next_token: 0,
            shared_commit: SharedCommit::default(),
            failed_sends: Vec::new(),
            stopping_since: None,
        })
    }

    /// Returns after a shutdown, or with the disk error that stops the node.
    pub async fn run(mut self) -> Result<(), NodeError> {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        let mut events = Vec::new();
        loop {
            let iteration_started_at = Instant::now();
            let cpu_percent = self.cpu_monitor.measure_cpu_percent(iteration_started_at);
            self.core.set_cpu_percent(cpu_percent);
            self.inbox.take_events(&mut events);
            let rejected_count = self.admission.filter_events(iteration_started_at, &mut events);
            self.metrics.admission_rejections.inc_by(rejected_count as u64);
            self.run_iteration(events.drain(..))?;
            let iteration_interval =
                self.pacer.compute_iteration_interval(iteration_started_at, cpu_percent, || Totals {
                    cpu_wait: read_cpu_wait(),
                    network_bytes: count_network_bytes(&self.endpoint),
                });
            self.core.set_min_commit_interval(compute_commit_interval(iteration_interval));
            self.admission
                .set_contention(iteration_interval.div_duration_f64(CONTENDED_ITERATION_INTERVAL).min(1.0));
            // The receipts then leave with this iteration's other messages, and not a whole interval later.
            if !iteration_interval.is_zero()
                && self.core.ledger().is_writing()
                && let Some(event) = self
                    .inbox
                    .wait_for_disk_write(iteration_interval.saturating_sub(iteration_started_at.elapsed()))
            {
                self.run_iteration([event].into_iter())?;
            }
            if self.is_handover_finished() {
                run_ready_tasks().await;
                if let Err(error) = self.core.ledger_mut().close_log() {
                    tracing::warn!(%error, "cannot truncate the last segment");
                }
                return Ok(());
            }
            if self.admission.has_backlog() {
                let interval =
                    if self.admission.is_throttling() { iteration_interval } else { Duration::ZERO };
                gather_input(&self.endpoint, iteration_started_at + interval).await;
                continue;
            }
            if !iteration_interval.is_zero() {
                gather_input(&self.endpoint, iteration_started_at + iteration_interval).await;
            }

            let delay = Duration::from_micros(self.core.next_timeout().saturating_sub(read_monotonic_time()));
            let deadline = tokio::time::Instant::now() + delay;
            if timer.is_elapsed() || deadline + Duration::from_millis(1) < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = self.inbox.wait_for_event() => {}
                () = &mut timer => {}
            }
        }
    }

    fn run_iteration(&mut self, events: impl Iterator<Item = Event>) -> Result<(), NodeError> {
        let clocks = read_clocks();
        let now = clocks.monotonic;
        self.core.set_wall_clock(clocks);
        for node in self.failed_sends.drain(..) {
            self.core.handle_link_down(now, node);
        }
        self.core.set_has_clone(self.clone_detector.has_recent_clone());
        for event in events {
            self.clone_detector.record_event(&event);
            self.handle_event(now, event)?;
        }
        self.core.flush(now);
        if self.clone_detector.record_incarnation(self.core.member().incarnation) {
            self.endpoint.close_links();
        }
        self.disk_threads.submit_batches(self.core.ledger_mut());
        self.disk_threads.submit_reads(self.core.ledger_mut())?;
        // A full disk has no write to wait for, and the core rejects the commits.
        let ledger = self.core.ledger();
        let durable_position = if ledger.is_writing() { ledger.durable_position() } else { u64::MAX };
        self.admission.record_log_positions(ledger.appended_position(), durable_position);
        if self.core.take_possible_loss() {
            self.services.handle_possible_loss();
        }
        let membership = self.core.membership();
        if membership.generation() != self.membership_generation {
            self.membership_generation = membership.generation();
            self.authenticator.set_membership(membership.clone());
            self.services.set_membership(membership.clone());
        }
        let flushed_at = read_monotonic_time();
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Send(node, message) => self.send_message(node, message),
                Output::Reply(token, response) => self.send_response(flushed_at, token, response),
            }
        }
        self.shared_commit = SharedCommit::default();
        self.metrics.record_iteration(flushed_at.saturating_sub(now));
        Ok(())
    }

    fn handle_event(&mut self, now: Timestamp, event: Event) -> Result<(), NodeError> {
        match event {
            Event::Message { from, message, .. } => {
                self.pacer.record_event(&from.key);
                if let Some(message) = self.interceptor.intercept_incoming_message(from, message) {
                    self.core.handle_message(now, from, message);
                }
            }
            Event::Request { principal, request, responder, .. } => {
                self.handle_request(now, principal, request, responder)
            }
            Event::RetiredNodeRejected(node) => self.core.notify_retired_node(node),
            Event::LinkDown(node) => self.core.handle_link_down(now, node),
            Event::WriteFinished(result) => self.core.ledger_mut().finish_write_batch(result)?,
            Event::ReadFinished(read, latency) => {
                self.disk_threads.record_finished_read();
                self.metrics.disk_read_seconds.observe(latency.as_secs_f64());
                self.core.finish_disk_read(read, latency);
            }
            Event::Tiers { tiers, is_own_tier_unknown } => {
                self.core.set_tiers(tiers);
                self.core.set_own_tier_unknown(is_own_tier_unknown);
            }
            Event::EncodeMetrics(reply) => {
                self.metrics.admission_queue_length.set(self.admission.count_queued_items() as i64);
                let endpoints = [&self.endpoint, self.services.client.environment().endpoint()];
                let _ = reply.send(self.metrics.encode_text(
                    &self.core.get_status(),
                    &self.core.ledger().get_statistics(),
                    endpoints.map(Endpoint::read_statistics),
                ));
            }
            Event::Shutdown => {
                tracing::info!("handing over writers and stopping");
                self.stopping_since = Some(Instant::now());
                self.core.begin_shutdown(now);
            }
        }
        Ok(())
    }

    fn handle_request(
        &mut self,
        now: Timestamp,
        principal: Principal,
        request: Request,
        responder: Responder,
    ) {
        self.pacer.record_event(&principal.key());
        self.next_token += 1;
        if let Some(request) = self.interceptor.intercept_request(self.next_token, request) {
            self.responders.insert(self.next_token, (responder, principal.lab(), now));
            self.core.handle_request(now, self.next_token, &principal, request);
        }
    }

    fn send_message(&mut self, node: NodeId, message: PeerMessage) {
        if self.clone_detector.is_passive() {
            return;
        }
        let Some(message) = self.interceptor.intercept_outgoing_message(node, message) else { return };
        let address = std::fmt::from_fn(|formatter| {
            formatter.write_str(self.core.membership().get_node_address(&node).unwrap_or_default())
        });
        let lane = if message.is_bulk() { Lane::Bulk } else { Lane::Control };
        let target = Target { peer: PeerId { lab: node.lab.0, key: node.key.0 }, address };
        let result = self.shared_commit.encode_message(&message).and_then(|encoded| match encoded {
            Some(encoded) => self.endpoint.send_encoded_message(target, lane, encoded),
            None => self.endpoint.send_message(target, lane, &message),
        });
        match result {
            Ok(()) => return,
            Err(error @ NetError::PayloadTooLarge { .. }) => {
                tracing::error!(?node, %error, "cannot send a message")
            }
            // The peer is slow, not down. It fetches what it misses.
            Err(NetError::QueueFull) => {}
            Err(_) => self.failed_sends.push(node),
        }
        self.metrics.dropped_messages.inc();
    }

    fn send_response(&mut self, now: Timestamp, token: u64, response: Response) {
        let Some((responder, lab, arrived_at)) = self.responders.remove(&token) else { return };
        self.admission.charge_response(lab, estimate_response_cost(&response));
        self.metrics.record_response(&response, now.saturating_sub(arrived_at));
        if let Some(response) = self.interceptor.intercept_response(token, response) {
            responder.send_response(&response);
        }
    }

    fn is_handover_finished(&self) -> bool {
        self.stopping_since.is_some_and(|since| {
            let is_drained = self.core.is_shutdown_complete() && !self.core.ledger().is_writing();
            since.elapsed() >= if is_drained { MIN_HANDOVER_DURATION } else { MAX_HANDOVER_DURATION }
        })
    }
}

/// Sleeps until `deadline` and then reads the sockets. Large transfers continue in the meantime.
async fn gather_input(endpoint: &Endpoint, deadline: Instant) {
    run_ready_tasks().await;
    while endpoint.take_has_backlog() && Instant::now() < deadline {
        tokio::task::yield_now().await;
        run_ready_tasks().await;
    }
    // Blocking the whole thread is the purpose: arriving packets must not wake it.
    thread::sleep(deadline.saturating_duration_since(Instant::now()));
    tokio::task::yield_now().await;
}

fn count_network_bytes(endpoint: &Endpoint) -> u64 {
    let statistics = endpoint.read_statistics();
    statistics.sent_bytes + statistics.received_bytes
}

/// Lets the connections write their queues. Unlike `yield_now`, it does not poll for new input first.
async fn run_ready_tasks() {
    let _ = tokio::spawn(async {}).await;
}
