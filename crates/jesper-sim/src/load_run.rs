//! A run that measures the main job on a pool of a given size, in four sites that are 80 ms apart.

use std::num::{NonZeroU64, NonZeroUsize};

use clap::builder::RangedU64ValueParser;
use jesper_types::{Limits, REPLICA_COUNT};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    Options, Statistics,
    checkers::CheckResult,
    config::{Config, use_production_store},
    load::Load,
    run_simulation,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

const KEYS_PER_SHARD: usize = 8;
const WARMUP_DURATION: u64 = 5 * SECOND;
const STALL_PERIOD: u64 = 4 * SECOND;
const STALL_DURATION: u64 = 1500 * MILLISECOND;
const MAX_BACKGROUND_PERCENT: u64 = 90;
const MEAN_STEAL_INTERVAL_SECONDS: u32 = 60;

#[derive(Clone, Debug, clap::Args)]
pub struct LoadRun {
    /// Updates per second over all owners, with Zipf shares. Half as many gets come on top.
    #[arg(long, default_value = "1800")]
    pub rate: NonZeroU64,
    #[arg(long, default_value_t = 24, value_parser = RangedU64ValueParser::<usize>::new().range(REPLICA_COUNT as u64 + 1..))]
    pub labs: usize,
    #[arg(long, default_value = "3")]
    pub nodes_per_lab: NonZeroUsize,
    #[arg(long, default_value = "3")]
    pub nodes_per_machine: NonZeroUsize,
    /// The CPU cores of each machine.
    #[arg(long, default_value = "1")]
    pub cores: NonZeroUsize,
    /// The bandwidth of each machine in each direction, in Mbit/s.
    #[arg(long, default_value = "10000")]
    pub bandwidth: NonZeroU64,
    /// The CPU time of each packet outside the nodes, in µs. Rented machines with tunnels took 72.
    #[arg(long, default_value = "0")]
    pub packet_us: u64,
    /// The measured simulated time, after a preload and 5 s of warm-up.
    #[arg(long, default_value = "8")]
    pub seconds: NonZeroU64,
    /// The share of each machine's time that work outside the pool takes.
    #[arg(long, default_value = "0", value_parser = clap::value_parser!(u64).range(0..=MAX_BACKGROUND_PERCENT))]
    pub background_percent: u64,
    /// A fault of each lab's first machine during the measurement. By default, a lab has no other machine.
    #[arg(long)]
    pub fault: Option<MachineFault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MachineFault {
    /// It runs at a third of its speed.
    Slow,
    /// It stalls for 1.5 s of every 4 s.
    Stall,
    /// The host of any machine withholds 20 to 55% of its time now and then, for 3 s at the median.
    Steal,
}

impl LoadRun {
    /// Prints the latencies and costs, and then checks every answer.
    pub fn run(&self, seed: u64, options: Options) -> CheckResult<Statistics> {
        run_simulation(self.create_config(seed), options, |simulation| {
            simulation.network.has_exact_timing = true;
            let mut load = Load::new(simulation, self.rate.get());
            load.preload_keys(simulation)?;
            for machine in &mut simulation.machines {
                machine.packet_us = self.packet_us;
                machine.set_background_percent(simulation.scheduler.now, self.background_percent);
            }
            load.run_for(simulation, WARMUP_DURATION)?;
            load.take_report(simulation)?;
            let first_nodes = Vec::from_iter((0..simulation.nodes.len()).step_by(self.nodes_per_lab.get()));
            let duration = self.seconds.get() * SECOND;
            if self.fault == Some(MachineFault::Stall) {
                load.run_with_stalls(simulation, &first_nodes, duration)?;
            } else if self.fault == Some(MachineFault::Steal) {
                self.run_with_steal(simulation, &mut load)?;
            } else {
                let slowdown = if self.fault == Some(MachineFault::Slow) { 3 } else { 1 };
                first_nodes.iter().for_each(|&index| simulation.slow_down_machine(index, slowdown));
                load.run_for(simulation, duration)?;
            }
            println!("{}", load.take_report(simulation)?);
            simulation.finish_run()
        })
    }

    /// The episodes depend only on the seed. Their durations are fitted to rented machines (journal/needless-moves.md).
    fn run_with_steal(&self, simulation: &mut Simulation, load: &mut Load) -> CheckResult {
        let mut rng = StdRng::seed_from_u64(simulation.config.seed);
        let mut end_seconds =
            vec![0; simulation.nodes.iter().map(|node| node.machine + 1).max().unwrap_or(0)];
        for second in 0..self.seconds.get() {
            for (machine, end_second) in simulation.machines.iter_mut().zip(&mut end_seconds) {
                if second >= *end_second {
                    let mut percent = self.background_percent;
                    if rng.random_ratio(1, MEAN_STEAL_INTERVAL_SECONDS) {
                        *end_second = second + (2.0 / rng.random_range(0.01..1.0_f64).powf(0.8)) as u64;
                        percent = MAX_BACKGROUND_PERCENT.min(percent + rng.random_range(20..=55));
                    }
                    machine.set_background_percent(simulation.scheduler.now, percent);
                }
            }
            load.run_for(simulation, SECOND)?;
        }
        Ok(())
    }

    fn create_config(&self, seed: u64) -> Config {
        let nodes_per_lab = self.nodes_per_lab.get();
        let mut config = Config {
            node_counts: vec![nodes_per_lab; self.labs],
            owner_count: self.labs,
            key_count: KEYS_PER_SHARD * nodes_per_lab,
            limits: Limits { split_record_count: KEYS_PER_SHARD as u64, ..Limits::default() },
            site_count: Some(4),
            has_declared_sites: true,
            nodes_per_machine: self.nodes_per_machine.get(),
            core_count: Some(self.cores.get()),
            bytes_per_second: Some(self.bandwidth.get() * 125_000),
            network_latency: 40 * MILLISECOND,
            ..Config::new_fault_free(seed)
        };
        use_production_store(&mut config);
        config
    }
}

impl Load {
    /// Runs for `duration`, while the machines of `nodes` stall in turn for 1.5 s of every 4 s.
    pub fn run_with_stalls(
        &mut self,
        simulation: &mut Simulation,
        nodes: &[usize],
        duration: u64,
    ) -> CheckResult {
        let (end, interval) = (simulation.scheduler.now + duration, STALL_PERIOD / nodes.len() as u64);
        for &index in nodes.iter().cycle().take(duration.div_ceil(interval) as usize) {
            simulation.stall_machine(index, STALL_DURATION);
            self.run_for(simulation, interval.min(end - simulation.scheduler.now))?;
        }
        Ok(())
    }
}
