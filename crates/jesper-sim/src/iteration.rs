//! Drives each node's production event loop, as the node process does on tokio.
//!
//! An iteration runs when it gets a core, and its output leaves when its CPU time has passed.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::{Deref, DerefMut, Range},
    time::Duration,
};

use jesper_event_loop::{Input, Output, Transmit, Wait};
use jesper_net::Lane;
use jesper_protocol::{ClockReadings, Core, PeerMessage};
use jesper_store::{DiskRead, StoreError, WriteBatch};
use jesper_types::Timestamp;
use rand::Rng;

use crate::{
    checkers::{CheckResult, ensure},
    machine::{MachineMeters, Usage},
    network::{Endpoint, Packet, Payload},
    scheduler::MILLISECOND,
    simulation::Simulation,
};

const MAX_READ_LATENCY: u64 = 20 * MILLISECOND;
/// A node that asks for an immediate flush this many times in a row is spinning.
const MAX_IMMEDIATE_STEPS: u32 = 1000;

/// Identifies a request, and the connection on which it arrived.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Responder {
    pub client: usize,
    pub token: u64,
    pub lane: Lane,
}

pub struct Process {
    event_loop: jesper_event_loop::Node<Responder>,
    state: State,
    pub inbox: Vec<Input<Responder>>,
    /// Whether the core has input that did not pass through `inbox`.
    pub has_direct_input: bool,
    outputs: VecDeque<Output<Responder>>,
    /// The batches that the disk is writing, each with the time at which it ends.
    pub pending_batches: Vec<(Timestamp, WriteBatch)>,
    /// The same for reads, with their start and end times.
    pending_reads: Vec<(Range<Timestamp>, DiskRead)>,
    pub unanswered_requests: BTreeSet<Responder>,
    /// Set during a shutdown.
    pub max_restart_delay: Option<u64>,
    /// Since when the process has waited for a core, and the total of its earlier waits.
    runnable_since: Option<Timestamp>,
    cpu_wait: u64,
    immediate_step_count: u32,
}

#[derive(Clone, Copy)]
enum State {
    Running { until: Timestamp },
    Waiting(Wait),
}

impl Process {
    pub fn new(core: Core, core_count: usize, now: Timestamp) -> Self {
        Self {
            event_loop: jesper_event_loop::Node::new(core, (), core_count, now),
            state: State::Waiting(Wait::Backlog { start_at: 0 }),
            inbox: Vec::new(),
            has_direct_input: false,
            outputs: VecDeque::new(),
            pending_batches: Vec::new(),
            pending_reads: Vec::new(),
            unanswered_requests: BTreeSet::new(),
            max_restart_delay: None,
            runnable_since: None,
            cpu_wait: 0,
            immediate_step_count: 0,
        }
    }

    fn get_write_end(&self) -> Timestamp {
        self.pending_batches.iter().map(|(time, _)| *time).min().unwrap_or(Timestamp::MAX)
    }

    /// Returns the time before which no input starts a step.
    fn get_earliest_step_time(&self) -> Timestamp {
        match self.state {
            State::Running { until: time } | State::Waiting(Wait::Backlog { start_at: time }) => time,
            State::Waiting(Wait::DiskWrite { deadline }) => deadline.min(self.get_write_end()),
            State::Waiting(Wait::Input { not_before, .. }) => not_before.unwrap_or(0),
            State::Waiting(Wait::Exit) => 0,
        }
    }

    /// Returns the time of the next step if no further input arrives.
    fn get_next_step_time(&self) -> Timestamp {
        let due_at = match self.state {
            State::Waiting(Wait::Input { deadline, .. })
                if self.inbox.is_empty() && !self.has_direct_input =>
            {
                let read_ends = self.pending_reads.iter().map(|(times, _)| times.end);
                read_ends.fold(deadline.min(self.get_write_end()), u64::min)
            }
            _ => 0,
        };
        due_at.max(self.get_earliest_step_time())
    }

    fn flush_event_loop(
        &mut self,
        now: Timestamp,
        clocks: ClockReadings,
        meters: &MachineMeters,
    ) -> Result<(), StoreError> {
        let mut writes =
            self.pending_batches.extract_if(.., |(time, _)| *time <= now).map(|(_, batch)| batch.execute());
        if let State::Waiting(Wait::DiskWrite { .. }) = self.state {
            let result = writes.next().expect("a step before the deadline has a finished write");
            return self.event_loop.handle_awaited_write(clocks, result);
        }
        let reads = self.pending_reads.extract_if(.., |(times, _)| times.end <= now).map(|(times, read)| {
            Input::ReadFinished(read.execute(), Duration::from_micros(times.end - times.start))
        });
        self.inbox.splice(..0, writes.map(Input::WriteFinished).chain(reads));
        self.has_direct_input = false;
        self.event_loop.run_iteration(clocks, &mut self.inbox, meters)
    }
}

impl Deref for Process {
    type Target = jesper_event_loop::Node<Responder>;

    fn deref(&self) -> &Self::Target {
        &self.event_loop
    }
}

impl DerefMut for Process {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.event_loop
    }
}

impl Simulation {
    /// Advances the node's event loop by one state.
    pub fn step_node(&mut self, index: usize) -> CheckResult {
        let (now, node) = (self.scheduler.now, &self.nodes[index]);
        let Some(process) = &node.process else { return Ok(()) };
        if node.paused_until.max(process.get_earliest_step_time()) > now {
            self.wake_node(index, process.get_earliest_step_time());
            return Ok(());
        }
        match process.state {
            State::Running { .. } => self.finish_iteration(index),
            State::Waiting(Wait::DiskWrite { .. }) if process.get_write_end() > now => {
                self.finish_iteration(index)
            }
            State::Waiting(Wait::Exit) => {
                self.exit_node(index);
                Ok(())
            }
            State::Waiting(_) => self.start_iteration(index),
        }
    }

    fn start_iteration(&mut self, index: usize) -> CheckResult {
        let (now, clocks) = (self.scheduler.now, self.read_clocks(index));
        let node = &mut self.nodes[index];
        let machine = &mut self.machines[node.machine];
        let process = node.process.as_mut().expect("step_node has checked it");
        let (runnable_since, core_free_at) =
            (*process.runnable_since.get_or_insert(now), machine.get_core_free_time());
        if core_free_at > now {
            self.wake_node(index, core_free_at);
            return Ok(());
        }
        (process.runnable_since, process.cpu_wait) = (None, process.cpu_wait + now - runnable_since);
        let meters = machine.read_meters(now, process.cpu_wait, node.usage.network_bytes);
        let (start_work_us, rejection_count) =
            (process.core.get_total_work_us(), process.counters().admission_rejections);
        let input_count = process.inbox.len();
        let (mut usage, result) =
            Usage::measure_signatures(|| process.flush_event_loop(now, clocks, &meters));
        if let Err(error) = result {
            return self.handle_store_error(index, &error);
        }
        usage.work_us = process.core.get_total_work_us() - start_work_us;
        node.max_step_work_us = node.max_step_work_us.max(usage.work_us);
        let (output_usage, ()) = Usage::measure_signatures(|| {
            process.outputs.extend(std::iter::from_fn(|| process.event_loop.poll_output()))
        });
        usage = usage + output_usage;
        usage.iterations = 1;
        usage.frames = (input_count - process.inbox.len()) as u64;
        for output in &process.outputs {
            usage.frames += u64::from(matches!(output, Output::Send(_) | Output::Respond { .. }));
            usage.fsyncs += u64::from(matches!(output, Output::WriteLog(_)));
        }
        usage.admission_rejections = process.counters().admission_rejections - rejection_count;
        node.usage = node.usage + usage;
        let until = machine.occupy_core(now, usage.estimate_cpu_time());
        process.state = State::Running { until };
        let is_immediate = process.core.next_timeout() <= clocks.monotonic;
        process.immediate_step_count = if is_immediate { process.immediate_step_count + 1 } else { 0 };
        ensure!(process.immediate_step_count < MAX_IMMEDIATE_STEPS, Robustness, "Node({index}) is spinning");
        self.check_intact_store(index)?;
        if until > now {
            self.wake_node(index, until);
            return Ok(());
        }
        self.finish_iteration(index)
    }

    fn finish_iteration(&mut self, index: usize) -> CheckResult {
        while let Some(output) =
            self.nodes[index].process.as_mut().and_then(|process| process.outputs.pop_front())
        {
            self.perform_output(index, output)?;
        }
        let (now, monotonic_time) = (self.scheduler.now, self.read_clocks(index).monotonic);
        let node = &mut self.nodes[index];
        if self.config.eviction_interval.is_some_and(|interval| now >= node.evicted_at + interval) {
            node.evicted_at = now;
            node.disk.evict_page_cache();
        }
        let Some(process) = &mut node.process else { return Ok(()) };
        let to_scheduler_time = |time: Timestamp| now + time.saturating_sub(monotonic_time);
        process.state = State::Waiting(match process.poll_wait(monotonic_time) {
            Wait::DiskWrite { deadline } => Wait::DiskWrite { deadline: to_scheduler_time(deadline) },
            Wait::Backlog { start_at } => Wait::Backlog { start_at: to_scheduler_time(start_at) },
            Wait::Input { not_before, deadline } => {
                if not_before.is_some() {
                    self.statistics.increment("paced iterations");
                }
                Wait::Input {
                    not_before: not_before.map(to_scheduler_time),
                    deadline: to_scheduler_time(deadline),
                }
            }
            Wait::Exit => Wait::Exit,
        });
        let time = process.get_next_step_time();
        self.wake_node(index, time);
        Ok(())
    }

    fn perform_output(&mut self, index: usize, output: Output<Responder>) -> CheckResult {
        let (now, fsync_latency, node) =
            (self.scheduler.now, self.config.fsync_latency, &mut self.nodes[index]);
        let process = node.process.as_mut().expect("the output is from this process");
        match output {
            Output::Send(transmit) => self.send_transmit(index, transmit)?,
            Output::Respond { responder, response, .. } => {
                process.unanswered_requests.remove(&responder);
                let payload = Payload::Response(responder.token, Ok(response));
                if let Some(payload) = self.falsify_payload(index, payload) {
                    let (source, destination) = (Endpoint::Node(index), Endpoint::Client(responder.client));
                    self.send_packet_on_lane(Packet { source, destination, payload }, responder.lane);
                }
            }
            Output::WriteLog(batch) | Output::WriteInBackground(batch) => {
                let latency = self.rng.random_range(fsync_latency / 2..=2 * fsync_latency);
                process.pending_batches.push(((now + latency).max(node.disk_stalled_until), batch));
            }
            Output::Read(read) => {
                let latency = self.rng.random_range(1..=fsync_latency.min(MAX_READ_LATENCY));
                let finished_at = (now + latency).max(node.disk_stalled_until).max(node.reads_stalled_until);
                process.pending_reads.push((now..finished_at, read));
                self.statistics.increment("deferred reads");
            }
            Output::CloseLinks => self.close_peer_links(index),
            // The simulator has neither authentication nor services.
            Output::MembershipChanged | Output::PossibleLoss => {}
        }
        Ok(())
    }

    /// Liars and scripts can change the message, so its shared frame is not used.
    fn send_transmit(&mut self, index: usize, Transmit { to, lane, message, .. }: Transmit) -> CheckResult {
        let is_shard_message = matches!(message, PeerMessage::Shard(..));
        self.check_statement(index, &message)?;
        self.nodes[index].sent_message_count += 1;
        // A liar can make a node address a peer that does not exist.
        let Some(&peer) = self.node_indexes.get(&to) else { return Ok(()) };
        if let Some(payload) = self.falsify_payload(index, Payload::Peer(message)) {
            let (source, destination) = (Endpoint::Node(index), Endpoint::Node(peer));
            self.send_packet_on_lane(Packet { source, destination, payload }, lane);
        }
        match &mut self.nodes[index].sends_until_power_loss {
            Some(0) if is_shard_message => {
                self.crash_node(index, true);
                self.schedule_restart(index, 50 * MILLISECOND);
            }
            Some(count) if is_shard_message => *count -= 1,
            _ => {}
        }
        Ok(())
    }

    fn check_intact_store(&self, index: usize) -> CheckResult {
        let (node, ledger) = (&self.nodes[index], self.get_core(index).expect("the node runs").ledger());
        // A liar receipts commits that its disk lacks, which its own core takes for a rollback.
        let is_faulty = node.has_lost_data || node.has_lied;
        ensure!(
            ledger.incarnation() == 0 || is_faulty,
            Robustness,
            "Node({index}) took a new incarnation on an intact disk"
        );
        let has_corrupt_record = ledger.get_statistics().failed_record_read_count > 0;
        ensure!(
            !has_corrupt_record || node.has_flipped_bits,
            Robustness,
            "Node({index}) read a freed record"
        );
        Ok(())
    }
}
