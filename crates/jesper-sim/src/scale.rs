//! A run that reports what the nodes send to each other in each phase, to find costs that grow with the pool.
//! It counts in simulated time, and says nothing about throughput.

use std::{
    collections::BTreeMap,
    fmt,
    num::{NonZeroU64, NonZeroUsize},
};

use clap::builder::RangedU64ValueParser;
use jesper_types::{REPLICA_COUNT, status::ShardRole, wire::Request};
use rand::seq::index::sample;

use crate::{
    Options, Statistics,
    checkers::CheckResult,
    config::{Config, Threat, use_production_store},
    load::Load,
    run_simulation,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    traffic::{FrameCounts, Traffic},
};

const PHASE_DURATION: u64 = 10 * SECOND;
/// Lets the reports and requests that a phase has caused end before an idle one.
const SETTLING_DURATION: u64 = 30 * SECOND;
const SPLIT_TIMEOUT: u64 = 120 * SECOND;
const OUTAGE_DIVISOR: usize = 10;
const EVIDENCE_TIMEOUT: u64 = 5 * SECOND;

#[derive(Clone, Debug, clap::Args)]
pub struct ScaleRun {
    #[arg(long, default_value_t = 60, value_parser = RangedU64ValueParser::<usize>::new().range(REPLICA_COUNT as u64 + 1..))]
    pub labs: usize,
    #[arg(long, default_value = "5")]
    pub nodes_per_lab: NonZeroUsize,
    /// Every directory node verifies and keeps every seal, so this determines most of the time and memory.
    #[arg(long, default_value = "10")]
    pub shards_per_lab: NonZeroUsize,
    /// Updates per second and 100 nodes, with Zipf shares of the owners. Half as many gets come on top.
    #[arg(long, default_value = "20")]
    pub rate: NonZeroU64,
    /// The most shards of the first lab that it forks.
    #[arg(long, default_value = "60")]
    pub forks: NonZeroUsize,
}

pub struct PhaseReport {
    pub name: &'static str,
    /// Per node, in ascending order.
    pub packet_counts: Vec<u64>,
    pub peer_counts: Vec<u64>,
    seconds: f64,
    iteration_count: u64,
    kinds: BTreeMap<String, FrameCounts>,
}

impl ScaleRun {
    /// Passes the report of each phase to `handle_report`, and then checks every answer.
    pub fn run(
        &self,
        seed: u64,
        options: Options,
        mut handle_report: impl FnMut(PhaseReport),
    ) -> CheckResult<Statistics> {
        run_simulation(self.create_config(seed), options, |simulation| {
            simulation.network.has_exact_timing = true;
            let node_count = simulation.nodes.len();
            let mut load = Load::new(simulation, (self.rate.get() * node_count as u64).div_ceil(100));
            let mut measure = |simulation: &mut Simulation, name, run_phase: &mut Phase| {
                simulation.measure_phase(name, run_phase).map(&mut handle_report)
            };
            let run_idle = &mut |simulation: &mut Simulation| simulation.run_for(PHASE_DURATION);
            measure(simulation, "Start", run_idle)?;
            load.preload_keys(simulation)?;
            measure(simulation, "Splits and moves", &mut Simulation::split_shards)?;
            // Groups divide for some time after the splits.
            simulation.wait_for_last_seal(SETTLING_DURATION, SPLIT_TIMEOUT)?;
            measure(simulation, "Idle", run_idle)?;
            let run_load = &mut |simulation: &mut Simulation| load.run_for(simulation, PHASE_DURATION);
            run_load(simulation)?;
            measure(simulation, "Load", run_load)?;
            let failed_nodes = sample(&mut simulation.rng, node_count, node_count / OUTAGE_DIVISOR);
            failed_nodes.iter().for_each(|index| simulation.crash_node(index, false));
            measure(simulation, "Load with a tenth of the nodes down", run_load)?;
            failed_nodes.iter().try_for_each(|index| simulation.start_node(index))?;
            measure(simulation, "Load after their restart", run_load)?;
            simulation.run_for(SETTLING_DURATION)?;
            measure(simulation, "Forks", &mut |simulation| simulation.fork_shards(self.forks.get()))?;
            simulation.finish_run()
        })
    }

    fn create_config(&self, seed: u64) -> Config {
        let mut config = Config {
            node_counts: vec![self.nodes_per_lab.get(); self.labs],
            owner_count: self.labs,
            key_count: self.shards_per_lab.get(),
            site_count: Some(4),
            has_declared_sites: true,
            network_latency: 40 * MILLISECOND,
            ..Config::new_fault_free(seed)
        };
        use_production_store(&mut config);
        config
    }
}

type Phase<'a> = dyn FnMut(&mut Simulation) -> CheckResult + 'a;

impl Simulation {
    fn measure_phase(&mut self, name: &'static str, run_phase: &mut Phase) -> CheckResult<PhaseReport> {
        let count_iterations =
            |simulation: &Self| simulation.nodes.iter().map(|node| node.usage.iterations).sum::<u64>();
        let (started_at, start_iteration_count) = (self.scheduler.now, count_iterations(self));
        self.network.traffic = Some(Traffic::default());
        run_phase(self)?;
        let traffic = self.network.traffic.take().expect("it was set above");
        Ok(PhaseReport {
            name,
            packet_counts: traffic.list_packet_counts(self.nodes.len()),
            peer_counts: traffic.list_peer_counts(self.nodes.len()),
            seconds: (self.scheduler.now - started_at) as f64 / SECOND as f64,
            iteration_count: count_iterations(self) - start_iteration_count,
            kinds: traffic.kinds,
        })
    }

    /// Splits until each key has its own shard.
    pub(crate) fn split_shards(&mut self) -> CheckResult {
        self.wait_until(SECOND, SPLIT_TIMEOUT, |simulation| {
            let mut requests = Vec::new();
            for (index, core) in simulation.list_cores() {
                let shards = core.get_status().shards.into_iter().filter(|shard| shard.live_count > 1);
                let written = shards.filter(|shard| shard.role == ShardRole::Writer);
                requests.extend(written.map(|shard| (index, Request::Split { shard: shard.id, key: None })));
            }
            let blocker = (!requests.is_empty()).then_some("a shard still has several keys");
            requests.into_iter().for_each(|(index, request)| simulation.submit_request(index, request));
            Ok(blocker)
        })
    }

    /// Runs until a whole `interval` has passed without a seal.
    pub(crate) fn wait_for_last_seal(&mut self, interval: u64, timeout: u64) -> CheckResult {
        let mut seal_count = None;
        self.wait_until(interval, timeout, |simulation| {
            let counts = simulation.list_cores().map(|(_, core)| core.get_status().counters.certified_seals);
            let count = counts.sum::<u64>();
            Ok((seal_count.replace(count) != Some(count)).then_some("the shards keep splitting or moving"))
        })
    }

    /// Gives one replica of each of up to `max_count` shards of lab 0 two heads with one counter. Requires that
    /// every node holds all evidence within [`EVIDENCE_TIMEOUT`].
    fn fork_shards(&mut self, max_count: usize) -> CheckResult {
        self.config.threat = Threat::LyingOwner;
        let end = self.scheduler.now + PHASE_DURATION;
        let targets =
            BTreeMap::from_iter(self.list_targets().into_iter().map(|target| (target.shard, target)));
        for target in targets.values().take(max_count) {
            for _ in 0..2 {
                let commit = self.create_future_commit(target, 0);
                self.submit_request(target.node, Request::Deliver(commit));
            }
            // A node refuses the requests of one flush that exceed their lab's share.
            self.run_for(MILLISECOND)?;
        }
        let fork_count = max_count.min(targets.len());
        self.wait_until(100 * MILLISECOND, EVIDENCE_TIMEOUT, |simulation| {
            let mut counts =
                simulation.list_cores().map(|(index, core)| (index, core.list_evidence().count()));
            let late_node = counts.find(|(_, count)| *count < fork_count);
            Ok(late_node
                .map(|(index, count)| format!("Node({index}) has evidence of {count} of {fork_count} forks")))
        })?;
        let delay_ms = (self.scheduler.now + PHASE_DURATION - end) / MILLISECOND;
        self.statistics.add_count("ms until every node held all evidence", delay_ms);
        self.run_for(end - self.scheduler.now)
    }
}

impl fmt::Display for PhaseReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let node_count = self.packet_counts.len();
        let get_rate = |count: u64| count as f64 / self.seconds;
        let get_node_rate = |count: u64| get_rate(count) / node_count as f64;
        let summarize =
            |counts: &[u64]| [counts[node_count / 2], counts[node_count - 1], counts.iter().sum()];
        let [median_packets, max_packets, packet_count] = summarize(&self.packet_counts);
        let [median_peers, max_peers, link_count] = summarize(&self.peer_counts);
        writeln!(formatter, "{}, {:.1} s", self.name, self.seconds)?;
        writeln!(
            formatter,
            "  Packets/s per node: mean {:.2}, median {:.1}, maximum {:.1}. Iterations/s per node: {:.1}",
            get_node_rate(packet_count),
            get_rate(median_packets),
            get_rate(max_packets),
            get_node_rate(self.iteration_count)
        )?;
        writeln!(
            formatter,
            "  Peers per node: median {median_peers}, maximum {max_peers}, total {link_count}"
        )?;
        let mut kinds = Vec::from_iter(&self.kinds);
        kinds.sort_by_key(|(_, counts)| std::cmp::Reverse(counts.packet_count));
        kinds.into_iter().try_for_each(|(kind, counts)| {
            let [packets, frames] = [counts.packet_count, counts.frame_count].map(get_node_rate);
            writeln!(formatter, "  {packets:8.3} packets {frames:8.3} frames  {kind}")
        })
    }
}
