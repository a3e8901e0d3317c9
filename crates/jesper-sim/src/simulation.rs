//! The state of one run and its event loop. A run uses one thread, and its seed determines everything.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use jesper_types::{
    GeneratedLab, GeneratedPool, Key, LabId, Membership, NodeId, PoolSettings, RecordCounter, Timestamp,
    Verifier,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    checkers::{AcceptanceRequest, CheckResult, Statements, ensure},
    client::{Call, Client},
    config::Config,
    connections::ConnectionId,
    faults::FaultState,
    machine::Machine,
    network::{Endpoint, Network, Packet, Payload, transcode_payload},
    node::Node,
    scheduler::Scheduler,
    statistics::Statistics,
};

const CLIENTS_PER_OWNER: usize = 2;
const READER_COUNT: usize = 2;

pub enum Event {
    Deliver(Box<Packet>),
    /// The next turn of a connection.
    Transmit(ConnectionId),
    StepNode(usize),
    RestartNode(usize),
    PollClient(usize),
}

pub struct Simulation {
    pub config: Config,
    pub rng: ChaCha8Rng,
    pub scheduler: Scheduler<Event>,
    /// Its `membership` stays that of the founding, from which clients start.
    pub pool: GeneratedPool,
    /// The membership with every update that a lab has signed.
    pub membership: Arc<Membership>,
    pub verifier: Arc<Verifier>,
    pub network: Network,
    pub machines: Vec<Machine>,
    pub nodes: Vec<Node>,
    pub node_indexes: BTreeMap<NodeId, usize>,
    pub clients: Vec<Client>,
    /// The wall clock offset of each new client.
    pub client_clock_offset: i64,
    pub session_count: usize,
    pub history: Vec<Call>,
    /// By the index in `history`.
    pub call_end_times: BTreeMap<usize, Timestamp>,
    /// The counter of each `(owner, key, version)` that a call has returned.
    pub version_counters: BTreeMap<(LabId, Key, u64), RecordCounter>,
    pub statements: Statements,
    pub acceptance_requests: Vec<AcceptanceRequest>,
    pub faults: FaultState,
    pub statistics: Statistics,
    pub is_tracing: bool,
}

impl Simulation {
    pub fn start(config: Config, is_tracing: bool) -> CheckResult<Self> {
        let settings = PoolSettings {
            limits: config.limits.clone(),
            tier_table: config.tier_table.clone(),
            ..PoolSettings::default()
        };
        let site_count = config.site_count.filter(|_| config.has_declared_sites).unwrap_or(0);
        let site_indexes = Vec::from_iter((0..site_count).cycle().take(config.node_counts.len()));
        let labs = (0..config.node_counts.len()).map(|index| generate_lab(&config, index)).collect();
        let pool = GeneratedPool::from_labs(labs, &site_indexes, settings).at_level(config.founding_level);
        let mut simulation = Self {
            rng: ChaCha8Rng::seed_from_u64(config.seed),
            scheduler: Scheduler::new(),
            membership: Arc::new(pool.membership.clone()),
            verifier: Arc::new(Verifier::new(pool.membership.pool_id())),
            network: Network::default(),
            machines: Vec::new(),
            nodes: Vec::new(),
            node_indexes: BTreeMap::new(),
            clients: Vec::new(),
            client_clock_offset: 0,
            session_count: 0,
            history: Vec::new(),
            call_end_times: BTreeMap::new(),
            version_counters: BTreeMap::new(),
            statements: Statements::default(),
            acceptance_requests: Vec::new(),
            faults: FaultState::default(),
            statistics: Statistics::default(),
            config: config.clone(),
            pool,
            is_tracing,
        };
        simulation.trace_event(|| format!("{config:?}"));
        for (lab, &node_count) in config.node_counts.iter().enumerate() {
            (0..node_count).try_for_each(|index| simulation.add_node(lab, index))?;
        }
        let owners = (0..config.owner_count).flat_map(|lab| [lab; CLIENTS_PER_OWNER]);
        for lab in owners.chain([config.node_counts.len() - 1; READER_COUNT]) {
            simulation.add_client(lab);
        }
        Ok(simulation)
    }

    /// Runs the random workload and the configured faults for `fault_phase_duration`.
    pub fn run_fault_phase(&mut self) -> CheckResult {
        let end = self.scheduler.now + self.config.fault_phase_duration;
        let mut call_at = self.scheduler.now;
        let mut fault_at = self.sample_next_time(self.config.mean_fault_interval);
        while call_at.min(fault_at) < end {
            self.run_for(call_at.min(fault_at).saturating_sub(self.scheduler.now))?;
            if call_at <= fault_at {
                self.start_random_call()?;
                call_at = self.sample_next_time(self.config.mean_call_interval);
            } else {
                self.inject_random_fault()?;
                fault_at = self.sample_next_time(self.config.mean_fault_interval);
            }
        }
        Ok(())
    }

    pub fn run_for(&mut self, duration: u64) -> CheckResult {
        let deadline = self.scheduler.now + duration;
        while let Some(event) = self.scheduler.pop_event(deadline) {
            let now = self.scheduler.now;
            let take_due = |wake_at: &mut Option<Timestamp>| wake_at.take_if(|time| *time <= now).is_some();
            match event {
                Event::Deliver(packet) => self.deliver_packet(*packet)?,
                Event::StepNode(index) if take_due(&mut self.nodes[index].wake_at) => {
                    self.step_node(index)?
                }
                Event::PollClient(index) if take_due(&mut self.clients[index].wake_at) => {
                    self.poll_client(index)?
                }
                Event::Transmit(id) => self.transmit_frames(id),
                Event::RestartNode(index) => self.start_node(index)?,
                Event::StepNode(_) | Event::PollClient(_) => {}
            }
        }
        Ok(())
    }

    /// Runs until `find_blocker` returns `None`. A blocker that lasts for `timeout` is a violation.
    pub fn wait_until<T: Display>(
        &mut self,
        interval: u64,
        timeout: u64,
        mut find_blocker: impl FnMut(&mut Self) -> CheckResult<Option<T>>,
    ) -> CheckResult {
        let deadline = self.scheduler.now + timeout;
        while let Some(blocker) = find_blocker(self)? {
            ensure!(self.scheduler.now < deadline, Convergence, "{blocker}");
            self.run_for(interval)?;
        }
        Ok(())
    }

    fn sample_next_time(&mut self, mean_interval: u64) -> Timestamp {
        self.scheduler.now + self.rng.random_range(0..=2 * mean_interval)
    }

    fn deliver_packet(&mut self, packet: Packet) -> CheckResult {
        self.trace_packet("deliver", &packet);
        match (packet.destination, packet.payload) {
            (Endpoint::Node(index), payload) => self.receive_packet(index, Packet { payload, ..packet }),
            (Endpoint::Client(index), Payload::Response(token, result)) => {
                let result = result.map(|response| transcode_payload(&response).0);
                self.clients[index].handle.environment().handle_response(token, result);
                self.poll_client(index)?;
            }
            (Endpoint::Client(_), _) => unreachable!("clients receive only responses"),
        }
        Ok(())
    }
}

/// The nodes of one machine have the host name of its first node.
fn generate_lab(config: &Config, index: usize) -> GeneratedLab {
    let mut lab = GeneratedLab::new(config.seed, index, config.node_counts[index]);
    for nodes in lab.list.nodes.chunks_mut(config.nodes_per_machine) {
        let host = nodes[0].address.rsplit_once(':').expect("an address has a port").0.to_owned();
        nodes.iter_mut().zip(7400..).for_each(|(node, port)| node.address = format!("{host}:{port}"));
    }
    lab
}
