//! A run on a large pool that reports what each node sends, to find costs that grow with the pool.
//! It counts messages and links in simulated time, and says nothing about CPU time or throughput.

use jesper_types::{KeyRange, Limits};
use rand::seq::index::sample;

use crate::{
    Options, Statistics,
    checkers::CheckResult,
    config::{Config, Threat},
    network::Endpoint,
    run_simulation,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

const LAB_COUNT: usize = 60;
const PHASE_DURATION: u64 = 10 * SECOND;

/// Runs 60 labs through start-up, load, idle time, an outage and a fork, and prints one row per phase.
/// The number of shards and the call rate are proportional to `nodes_per_lab`.
pub fn run_large_pool(seed: u64, nodes_per_lab: usize, options: Options) -> CheckResult<Statistics> {
    let config = Config {
        node_counts: vec![nodes_per_lab; LAB_COUNT],
        owner_count: LAB_COUNT,
        key_count: 4 * nodes_per_lab,
        limits: Limits {
            split_record_count: 2,
            max_shards_per_owner: nodes_per_lab as u64,
            ..Limits::default()
        },
        network_latency: 32 * MILLISECOND,
        mean_call_interval: 2 * SECOND / (LAB_COUNT * nodes_per_lab) as u64,
        fault_phase_duration: PHASE_DURATION,
        ..Config::new_fault_free(seed)
    };
    println!(
        "| Phase | Seconds | Shards | Messages/s per node: median | maximum | Peers per node: median | maximum |"
    );
    println!("|---|---|---|---|---|---|---|");
    run_simulation(config, options, |simulation| {
        let run_idle = |simulation: &mut Simulation| simulation.run_for(PHASE_DURATION);
        simulation.measure_phase("Start-up", run_idle)?;
        simulation.measure_phase("Load with splits and moves", |simulation| {
            (0..3).try_for_each(|_| simulation.run_fault_phase())
        })?;
        simulation.run_for(2 * PHASE_DURATION)?;
        simulation.measure_phase("Idle", run_idle)?;
        simulation.measure_phase("Load", Simulation::run_fault_phase)?;
        for index in sample(&mut simulation.rng, simulation.nodes.len(), simulation.nodes.len() / 10) {
            simulation.crash_node(index, true);
        }
        simulation.measure_phase("Load with 10% of nodes down", Simulation::run_fault_phase)?;
        simulation.config.threat = Threat::LyingOwner;
        simulation.measure_phase("Fork, until every running node has evidence", |simulation| {
            let target = simulation.list_targets().swap_remove(0);
            simulation.fork_old_commit(&target)
        })?;
        simulation.finish_run()
    })
}

impl Simulation {
    fn measure_phase(&mut self, name: &str, run_phase: impl FnOnce(&mut Self) -> CheckResult) -> CheckResult {
        let started_at = self.scheduler.now;
        self.nodes.iter_mut().for_each(|node| node.sent_message_count = 0);
        run_phase(self)?;
        let seconds = (self.scheduler.now - started_at) as f64 / SECOND as f64;
        let mut peer_counts = vec![0; self.nodes.len()];
        for (link, _) in self.network.last_arrivals.iter().filter(|(_, arrival)| **arrival > started_at) {
            if let (Endpoint::Node(source), Endpoint::Node(_)) = *link {
                peer_counts[source] += 1;
            }
        }
        let [median_peers, max_peers] = compute_median_and_maximum(peer_counts);
        let message_counts = self.nodes.iter().map(|node| node.sent_message_count).collect();
        let [median_rate, max_rate] =
            compute_median_and_maximum(message_counts).map(|count| count as f64 / seconds);
        let directory = self.merge_directories()?;
        let shard_count: usize =
            self.pool.labs.iter().map(|lab| directory.list_shards(&lab.id, &KeyRange::full()).len()).sum();
        println!(
            "| {name} | {seconds:.1} | {shard_count} | {median_rate:.1} | {max_rate:.1} | {median_peers} | {max_peers} |"
        );
        Ok(())
    }
}

fn compute_median_and_maximum(mut values: Vec<u64>) -> [u64; 2] {
    values.sort_unstable();
    [values[values.len() / 2], values[values.len() - 1]]
}
