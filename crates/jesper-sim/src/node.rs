//! Drives one production [`Core`] per node, as the node process does, on a simulated disk and clock.

use std::{collections::BTreeMap, sync::Arc};

use jesper_protocol::{ClockReadings, Core, Output};
use jesper_store::{DiskRead, Ledger, MemoryDisk, StoreConfig, StoreError, WriteBatch};
use jesper_types::{
    NodeId, SecretKey, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::Request,
};
use rand::Rng;

use crate::{
    checkers::{CheckResult, ensure},
    liar::Liar,
    network::{Endpoint, Packet, Payload, create_link_error},
    scheduler::{MILLISECOND, SECOND},
    simulation::{Event, Simulation},
};

/// Input that arrives within this time is processed in one flush.
const MAX_SCHEDULING_DELAY: u64 = 300;
const MAX_READ_LATENCY: u64 = 20 * MILLISECOND;
const MAX_RESTART_DELAY: u64 = SECOND / 2;
/// A node that asks for an immediate flush this many times in a row is spinning.
const MAX_IMMEDIATE_STEPS: u32 = 1000;

pub struct Node {
    pub id: NodeId,
    pub lab: usize,
    pub key: SecretKey,
    pub disk: MemoryDisk,
    pub backup: Option<MemoryDisk>,
    pub process: Option<Box<Process>>,
    pub liar: Option<Liar>,
    /// The error of the wall clock. The monotonic clock is the scheduler's.
    pub clock_offset: i64,
    pub wake_at: Option<Timestamp>,
    pub paused_until: Timestamp,
    pub disk_stalled_until: Timestamp,
    pub reads_stalled_until: Timestamp,
    evicted_at: Timestamp,
    /// The node loses power once it has sent this many more shard messages.
    pub sends_until_power_loss: Option<u32>,
    pub has_failing_disk: bool,
    pub has_flipped_bits: bool,
    /// Whether a fault has ever removed or changed synced data.
    pub has_lost_data: bool,
    pub has_old_disk: bool,
    pub has_lied: bool,
    pub is_destroyed: bool,
    pub sent_message_count: u64,
    pub max_step_work_us: u64,
}

pub struct Process {
    pub core: Core,
    inbox: Vec<Packet>,
    /// The batches that the disk is writing, each with the time at which it ends.
    pending_batches: Vec<(Timestamp, WriteBatch)>,
    /// The same for reads, with their start and end times.
    pending_reads: Vec<(std::ops::Range<Timestamp>, DiskRead)>,
    /// Per unanswered request, the client and the client's token.
    requests: BTreeMap<u64, (usize, u64)>,
    last_token: u64,
    immediate_step_count: u32,
}

impl Simulation {
    /// Formats and starts the node with key `key_index` of lab `lab`.
    pub fn add_node(&mut self, lab: usize, key_index: usize) -> CheckResult {
        let (id, key) =
            (self.pool.labs[lab].get_node(key_index), self.pool.labs[lab].node_keys[key_index].clone());
        let (index, disk) = (self.nodes.len(), MemoryDisk::new(self.rng.random()));
        Ledger::format(Arc::new(disk.clone()), StoreConfig::for_simulation(), 0)
            .expect("a new disk has no faults");
        self.node_indexes.insert(id, index);
        self.nodes.push(Node {
            id,
            lab,
            key,
            disk,
            backup: None,
            process: None,
            liar: Liar::for_lab(&self.config, lab),
            clock_offset: 0,
            wake_at: None,
            paused_until: 0,
            disk_stalled_until: 0,
            reads_stalled_until: 0,
            evicted_at: 0,
            sends_until_power_loss: None,
            has_failing_disk: false,
            has_flipped_bits: false,
            has_lost_data: false,
            has_old_disk: false,
            has_lied: false,
            is_destroyed: false,
            sent_message_count: 0,
            max_step_work_us: 0,
        });
        self.start_node(index)
    }

    /// Starts the node's process unless it is running or destroyed.
    pub fn start_node(&mut self, index: usize) -> CheckResult {
        let (node, clocks) = (&self.nodes[index], self.read_clocks(index));
        if node.process.is_some() || node.is_destroyed {
            return Ok(());
        }
        let config = StoreConfig { node: Some(node.id), ..StoreConfig::for_simulation() };
        let result = match Ledger::open(Arc::new(node.disk.clone()), config.clone()) {
            Err(error @ (StoreError::Empty | StoreError::Damaged(_))) => {
                ensure!(
                    node.has_lost_data,
                    Robustness,
                    "Node({index}) cannot recover its intact disk: {error}"
                );
                let incarnation = if is_enforced(Rule::NewIncarnation) { clocks.wall } else { 0 };
                Ledger::format(Arc::new(node.disk.clone()), config, incarnation)
            }
            result => result,
        };
        let ledger = match result {
            Ok(ledger) => ledger,
            Err(error) => return self.handle_store_error(index, &error),
        };
        self.trace_event(|| {
            format!("start Node({index}) {:?} with incarnation {}", node.id, ledger.incarnation())
        });
        // A founding node has only the pool config and its disk. A later one is given the current updates.
        let is_outdated = self.pool.membership.is_known_node(&node.id)
            && self.membership.generation() != self.pool.membership.generation();
        let membership =
            if is_outdated { Arc::new(self.pool.membership.clone()) } else { self.membership.clone() };
        // Spill files are real files, so most runs avoid their system calls.
        let spill_directory = (self.config.seed % 8 == 1).then(std::env::temp_dir);
        let core = Core::new(
            node.id,
            node.key.clone(),
            membership,
            ledger,
            spill_directory.as_deref(),
            self.rng.random(),
            clocks,
        );
        let process = Process {
            core,
            inbox: Vec::new(),
            pending_batches: Vec::new(),
            pending_reads: Vec::new(),
            requests: BTreeMap::new(),
            last_token: 0,
            immediate_step_count: 0,
        };
        self.nodes[index].process = Some(Box::new(process));
        self.wake_node(index, self.scheduler.now);
        Ok(())
    }

    /// Kills the node's process. A power loss also tears the write in progress and closes no connection.
    pub fn crash_node(&mut self, index: usize, is_power_loss: bool) {
        self.trace_event(|| format!("crash Node({index}), power loss: {is_power_loss}"));
        let node = &mut self.nodes[index];
        let mut process = node.process.take();
        if is_power_loss {
            for (_, batch) in process.iter_mut().flat_map(|process| process.pending_batches.drain(..)) {
                node.disk.fail_after(self.rng.random_range(0..6));
                drop(batch.execute());
            }
            node.disk.crash();
            node.has_failing_disk = false;
        }
        (node.paused_until, node.sends_until_power_loss) = (0, None);
        let Some(process) = process else { return };
        self.statistics.add_node_counters(process.core.get_status().counters);
        if is_power_loss {
            return;
        }
        let source = Endpoint::Node(index);
        for (client, token) in process.requests.into_values() {
            let payload = Payload::Response(token, Err(create_link_error(false)));
            self.send_packet(Packet { source, destination: Endpoint::Client(client), payload });
        }
        for destination in (0..self.nodes.len()).map(Endpoint::Node) {
            if self.network.last_arrivals.contains_key(&(destination, source)) {
                self.send_packet(Packet { source, destination, payload: Payload::LinkDown });
            }
        }
    }

    pub fn schedule_restart(&mut self, index: usize, max_delay: u64) {
        self.scheduler
            .schedule_at(self.scheduler.now + self.rng.random_range(0..max_delay), Event::RestartNode(index));
    }

    pub fn get_core(&self, index: usize) -> Option<&Core> {
        self.nodes[index].process.as_ref().map(|process| &process.core)
    }

    /// Lists the running nodes by index.
    pub fn list_cores(&self) -> impl Iterator<Item = (usize, &Core)> {
        (0..self.nodes.len()).filter_map(|index| Some((index, self.get_core(index)?)))
    }

    pub fn receive_packet(&mut self, index: usize, packet: Packet) {
        if self.nodes[index].process.is_none() {
            let delay = self.sample_latency();
            return self.report_lost_packet(packet, delay, true);
        }
        self.send_false_statement(index, &packet);
        if self.nodes[index].liar.as_mut().is_some_and(|liar| !liar.filter_packet(&packet)) {
            return;
        }
        if let Some(process) = &mut self.nodes[index].process {
            process.inbox.push(packet);
        }
        let time = self.scheduler.now + self.rng.random_range(0..MAX_SCHEDULING_DELAY);
        self.wake_node(index, time);
    }

    /// Passes `request` from the node's own lab directly to the node, if it runs, and discards the reply.
    pub fn submit_request(&mut self, index: usize, request: Request) {
        let (clocks, principal) = (self.read_clocks(index), self.pool.labs[self.nodes[index].lab].get_user());
        let Some(process) = &mut self.nodes[index].process else { return };
        process.last_token += 1;
        process.core.set_wall_clock(clocks);
        process.core.handle_request(clocks.monotonic, process.last_token, &principal, request);
        self.wake_node(index, self.scheduler.now);
    }

    pub fn wake_node(&mut self, index: usize, time: Timestamp) {
        let node = &mut self.nodes[index];
        let time = time.max(node.paused_until).max(self.scheduler.now);
        if node.wake_at.is_none_or(|scheduled| time < scheduled) {
            node.wake_at = Some(time);
            self.scheduler.schedule_at(time, Event::StepNode(index));
        }
    }

    /// Runs one iteration of the node's event loop.
    pub fn step_node(&mut self, index: usize) -> CheckResult {
        let (now, clocks) = (self.scheduler.now, self.read_clocks(index));
        if self.nodes[index].paused_until > now {
            self.wake_node(index, now);
            return Ok(());
        }
        let Some(mut process) = self.nodes[index].process.take() else { return Ok(()) };
        let start_work_us = process.core.get_total_work_us();
        process.core.set_wall_clock(clocks);
        let result = self.feed_input(&mut process, now);
        let node = &mut self.nodes[index];
        let process = node.process.insert(process);
        if let Err(error) = result {
            return self.handle_store_error(index, &error);
        }
        process.core.flush(now);
        node.max_step_work_us = node.max_step_work_us.max(process.core.get_total_work_us() - start_work_us);
        // A liar receipts commits that its disk lacks, which its own core takes for a rollback.
        let is_faulty = node.has_lost_data || node.has_lied;
        let is_first_incarnation = process.core.ledger().incarnation() == 0;
        ensure!(
            is_first_incarnation || is_faulty,
            Robustness,
            "Node({index}) took a new incarnation on an intact disk"
        );
        let ledger = process.core.ledger_mut();
        let has_corrupt_record = ledger.get_statistics().failed_record_read_count > 0;
        ensure!(
            !has_corrupt_record || node.has_flipped_bits,
            Robustness,
            "Node({index}) read a freed record"
        );
        for batch in [ledger.take_write_batch(), ledger.take_background_batch()].into_iter().flatten() {
            let latency =
                self.rng.random_range(self.config.fsync_latency / 2..=2 * self.config.fsync_latency);
            process.pending_batches.push(((now + latency).max(node.disk_stalled_until), batch));
        }
        while let Some(read) = ledger.take_disk_read() {
            let latency = self.rng.random_range(1..=self.config.fsync_latency.min(MAX_READ_LATENCY));
            let finished_at = (now + latency).max(node.disk_stalled_until).max(node.reads_stalled_until);
            process.pending_reads.push((now..finished_at, read));
            self.statistics.increment("deferred reads");
        }
        if self.config.eviction_interval.is_some_and(|interval| now >= node.evicted_at + interval) {
            node.evicted_at = now;
            node.disk.evict_page_cache();
        }
        let delay = process.core.next_timeout().saturating_sub(now);
        process.immediate_step_count = if delay == 0 { process.immediate_step_count + 1 } else { 0 };
        ensure!(process.immediate_step_count < MAX_IMMEDIATE_STEPS, Robustness, "Node({index}) is spinning");
        let synced_at = process.pending_batches.iter().map(|(time, _)| *time).min().unwrap_or(Timestamp::MAX);
        let wake_at = process.pending_reads.iter().map(|(times, _)| times.end).fold(synced_at, u64::min);
        self.wake_node(index, wake_at.min(now + delay));
        self.send_outputs(index)
    }

    fn read_clocks(&self, index: usize) -> ClockReadings {
        let monotonic = self.scheduler.now;
        ClockReadings { monotonic, wall: monotonic.saturating_add_signed(self.nodes[index].clock_offset) }
    }

    fn feed_input(&self, process: &mut Process, now: Timestamp) -> Result<(), StoreError> {
        for (_, batch) in process.pending_batches.extract_if(.., |(time, _)| *time <= self.scheduler.now) {
            process.core.ledger_mut().finish_write_batch(batch.execute())?;
        }
        for (times, read) in
            process.pending_reads.extract_if(.., |(times, _)| times.end <= self.scheduler.now)
        {
            process
                .core
                .finish_disk_read(read.execute(), std::time::Duration::from_micros(times.end - times.start));
        }
        for packet in process.inbox.drain(..) {
            match (packet.source, packet.payload) {
                (Endpoint::Node(peer), Payload::Peer(message)) => {
                    process.core.handle_message(now, self.nodes[peer].id, message)
                }
                (Endpoint::Node(peer), Payload::LinkDown) => {
                    process.core.handle_link_down(now, self.nodes[peer].id)
                }
                (Endpoint::Client(client), Payload::Request(token, request)) => {
                    process.last_token += 1;
                    process.requests.insert(process.last_token, (client, token));
                    process.core.handle_request(
                        now,
                        process.last_token,
                        &self.clients[client].principal,
                        request,
                    );
                }
                packet => unreachable!("a node cannot receive {packet:?}"),
            }
        }
        Ok(())
    }

    fn send_outputs(&mut self, index: usize) -> CheckResult {
        while let Some(process) = &mut self.nodes[index].process
            && let Some(output) = process.core.poll_output()
        {
            let is_shard_message = matches!(output, Output::Send(_, jesper_protocol::PeerMessage::Shard(..)));
            let (destination, payload) = match output {
                Output::Send(peer, message) => {
                    self.check_statement(index, &message)?;
                    self.nodes[index].sent_message_count += 1;
                    // A liar can make a node address a peer that does not exist.
                    let Some(&peer) = self.node_indexes.get(&peer) else { continue };
                    (Endpoint::Node(peer), Payload::Peer(message))
                }
                Output::Reply(token, response) => {
                    let Some((client, token)) = process.requests.remove(&token) else { continue };
                    (Endpoint::Client(client), Payload::Response(token, Ok(response)))
                }
            };
            if let Some(payload) = self.falsify_payload(index, payload) {
                self.send_packet(Packet { source: Endpoint::Node(index), destination, payload });
            }
            match &mut self.nodes[index].sends_until_power_loss {
                Some(0) if is_shard_message => {
                    self.crash_node(index, true);
                    self.schedule_restart(index, 50 * MILLISECOND);
                }
                Some(count) if is_shard_message => *count -= 1,
                _ => {}
            }
        }
        Ok(())
    }

    fn handle_store_error(&mut self, index: usize, error: &StoreError) -> CheckResult {
        let node = &self.nodes[index];
        let is_injected = match error {
            StoreError::Damaged(_) => node.has_flipped_bits,
            StoreError::Io(error) => node.has_failing_disk || error.kind() == std::io::ErrorKind::StorageFull,
            _ => false,
        };
        ensure!(is_injected, Robustness, "Node({index}) stopped: {error}");
        self.trace_event(|| format!("Node({index}) stops: {error}"));
        self.crash_node(index, node.has_failing_disk);
        self.schedule_restart(index, MAX_RESTART_DELAY);
        Ok(())
    }
}

pub fn open_ledger(disk: MemoryDisk) -> Result<Ledger, StoreError> {
    Ledger::open(Arc::new(disk), StoreConfig::for_simulation())
}
