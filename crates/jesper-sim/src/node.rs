//! The nodes: their disks and faults, and the start, input and end of their processes.

use std::sync::Arc;

use jesper_client::select_request_lane;
use jesper_event_loop::Input;
use jesper_protocol::{ClockReadings, Core};
use jesper_store::{Ledger, MemoryDisk, StoreConfig, StoreError};
use jesper_types::{
    NodeId, SecretKey, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::Request,
};
use rand::Rng;

use crate::{
    checkers::{CheckResult, ensure},
    iteration::{Process, Responder},
    liar::Liar,
    machine::Usage,
    network::{Endpoint, Packet, Payload, create_link_error, transcode_payload},
    scheduler::SECOND,
    simulation::{Event, Simulation},
};

/// Input that arrives within this time is processed in one flush.
const MAX_SCHEDULING_DELAY: u64 = 300;
const MAX_RESTART_DELAY: u64 = SECOND / 2;

pub struct Node {
    pub id: NodeId,
    pub lab: usize,
    pub machine: usize,
    pub key: SecretKey,
    pub disk: MemoryDisk,
    pub backup: Option<MemoryDisk>,
    pub process: Option<Box<Process>>,
    pub liar: Option<Liar>,
    /// The error of the wall clock.
    pub clock_offset: i64,
    pub wake_at: Option<Timestamp>,
    pub paused_until: Timestamp,
    pub disk_stalled_until: Timestamp,
    pub reads_stalled_until: Timestamp,
    pub evicted_at: Timestamp,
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
    pub usage: Usage,
    direct_request_count: u64,
}

impl Simulation {
    /// Formats and starts the node with key `key_index` of lab `lab`.
    pub fn add_node(&mut self, lab: usize, key_index: usize) -> CheckResult {
        let (id, key) =
            (self.pool.labs[lab].get_node(key_index), self.pool.labs[lab].node_keys[key_index].clone());
        let (index, disk) = (self.nodes.len(), MemoryDisk::new(self.rng.random()));
        Ledger::format(Arc::new(disk.clone()), self.config.store.clone(), 0)
            .expect("a new disk has no faults");
        self.node_indexes.insert(id, index);
        let shares_machine = key_index < self.config.node_counts[lab]
            && !key_index.is_multiple_of(self.config.nodes_per_machine);
        let machine = if shares_machine { self.nodes[index - 1].machine } else { self.add_machine() };
        self.nodes.push(Node {
            id,
            lab,
            machine,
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
            usage: Usage::default(),
            direct_request_count: 0,
        });
        self.start_node(index)
    }

    /// Starts the node's process unless it is running or destroyed.
    pub fn start_node(&mut self, index: usize) -> CheckResult {
        let (node, clocks) = (&self.nodes[index], self.read_clocks(index));
        if node.process.is_some() || node.is_destroyed {
            return Ok(());
        }
        let config = StoreConfig { node: Some(node.id), ..self.config.store.clone() };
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
        let process = Process::new(core, self.config.core_count.unwrap_or(1), clocks.monotonic);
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
        self.network.send_queues.remove(&Endpoint::Node(index));
        if is_power_loss {
            return;
        }
        for Responder { client, token, lane } in process.unanswered_requests {
            let (source, destination) = (Endpoint::Node(index), Endpoint::Client(client));
            let payload = Payload::Response(token, Err(create_link_error(false)));
            self.send_packet_on_lane(Packet { source, destination, payload }, lane);
        }
        self.close_peer_links(index);
    }

    /// Starts the node's handover. It restarts within `max_delay` after that.
    pub fn shut_down_node(&mut self, index: usize, max_delay: u64) {
        let Some(process) = &mut self.nodes[index].process else { return };
        if process.max_restart_delay.replace(max_delay).is_none() {
            process.inbox.push(Input::Shutdown);
            self.wake_node(index, self.scheduler.now);
        }
    }

    /// Ends a process that has finished its handover.
    pub(crate) fn exit_node(&mut self, index: usize) {
        let process = self.nodes[index].process.as_mut().expect("it has just finished its handover");
        // As in production, a failure only leaves unused space in the last segment.
        let _ = process.core.ledger_mut().close_log();
        let max_delay = process.max_restart_delay.expect("only shut_down_node starts a handover");
        self.statistics.increment("finished handovers");
        self.crash_node(index, self.nodes[index].has_failing_disk);
        self.schedule_restart(index, max_delay);
    }

    pub(crate) fn close_peer_links(&mut self, index: usize) {
        let source = Endpoint::Node(index);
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
        let input = self.decode_packet(&packet);
        let process = self.nodes[index].process.as_mut().expect("it was checked above");
        if let Input::Request { responder, .. } = &input {
            process.unanswered_requests.insert(*responder);
        }
        process.inbox.push(input);
        let time = self.scheduler.now + self.rng.random_range(0..MAX_SCHEDULING_DELAY);
        self.wake_node(index, time);
    }

    /// Passes `request` from the node's own lab directly to the node, if it runs, and discards the reply.
    pub fn submit_request(&mut self, index: usize, request: Request) {
        self.submit_request_as(index, self.pool.labs[self.nodes[index].lab].get_user(), request);
    }

    /// As [`Self::submit_request`], from `principal`.
    pub fn submit_request_as(&mut self, index: usize, principal: jesper_types::Principal, request: Request) {
        let clocks = self.read_clocks(index);
        // The event loop counts its tokens upwards, and ignores a reply to any other one.
        let token = u64::MAX - self.nodes[index].direct_request_count;
        self.nodes[index].direct_request_count += 1;
        let Some(process) = &mut self.nodes[index].process else { return };
        process.has_direct_input = true;
        process.core.set_wall_clock(clocks);
        process.core.handle_request(clocks.monotonic, token, &principal, request);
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

    pub(crate) fn read_clocks(&self, index: usize) -> ClockReadings {
        let (now, node) = (self.scheduler.now, &self.nodes[index]);
        ClockReadings {
            monotonic: now - self.machines[node.machine].clock_lag,
            wall: now.saturating_add_signed(node.clock_offset),
        }
    }

    fn decode_packet(&self, packet: &Packet) -> Input<Responder> {
        match (packet.source, &packet.payload) {
            (Endpoint::Node(peer), Payload::Peer(message)) => {
                let (message, byte_count) = transcode_payload(message);
                Input::Message { from: self.nodes[peer].id, message, byte_count }
            }
            (Endpoint::Node(peer), Payload::LinkDown) => Input::LinkDown(self.nodes[peer].id),
            (Endpoint::Client(client), &Payload::Request(token, ref request)) => {
                let (request, byte_count) = transcode_payload(request);
                let responder = Responder { client, token, lane: select_request_lane(&request) };
                Input::Request { principal: self.clients[client].principal, request, responder, byte_count }
            }
            packet => unreachable!("a node cannot receive {packet:?}"),
        }
    }

    pub(crate) fn handle_store_error(&mut self, index: usize, error: &StoreError) -> CheckResult {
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
