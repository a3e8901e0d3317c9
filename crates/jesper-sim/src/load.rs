//! An open-loop load like the main job, and its latencies and costs.

use std::fmt;

use jesper_client::{DEFAULT_TIMEOUT, ReadOptions};
use jesper_types::LabId;
use rand::{Rng, distr::weighted::WeightedIndex};

use crate::{
    checkers::CheckResult,
    client::{Action, Read},
    machine::Usage,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

const VALUE_BYTES: usize = 2048;
const PUTS_PER_GET: u64 = 2;
/// Longer than the balancer's period.
const SETTLING_INTERVAL: u64 = 5 * SECOND;
const SETTLING_TIMEOUT: u64 = 600 * SECOND;

/// Owner `n` has a share of `1 / (n + 1)` in the puts and the gets. Any owner's client makes the gets.
pub struct Load {
    updates_per_second: u64,
    /// Each owner with its client's index.
    owners: Vec<(LabId, usize)>,
    /// The history index and start time of each call since the last report.
    calls: Vec<(usize, u64)>,
    initial_totals: Totals,
}

/// Covers the calls and the nodes' work since the previous report.
pub struct LoadReport {
    pub puts: Latencies,
    pub gets: Latencies,
    /// The highest p99 of one owner's puts.
    pub worst_owner_p99: u64,
    pub usage: Usage,
    pub term_count: u64,
    /// The CPU utilization of each machine with a node, in ascending order.
    pub cpu_percents: Vec<u64>,
}

/// In ascending order. A refused call has `u64::MAX`.
pub struct Latencies(Vec<u64>);

struct Totals {
    time: u64,
    usage: Usage,
    term_count: u64,
    busy_times: Vec<u64>,
}

impl Load {
    pub fn new(simulation: &mut Simulation, updates_per_second: u64) -> Self {
        let labs = 0..simulation.config.owner_count;
        let add_owner = |lab| {
            let index = simulation.add_client(lab);
            let client = &mut simulation.clients[index];
            client.handle = client.handle.clone().with_timeout(DEFAULT_TIMEOUT);
            (client.principal.lab(), index)
        };
        let owners = labs.map(add_owner).collect();
        Self { updates_per_second, owners, calls: Vec::new(), initial_totals: Totals::read(simulation) }
    }

    /// Writes every key once, and waits until the splits and moves that this causes have ended.
    pub fn preload_keys(&self, simulation: &mut Simulation) -> CheckResult {
        for key in (0..simulation.config.key_count).map(create_key) {
            for &(owner, client) in &self.owners {
                let action = simulation.create_put_action(key.clone());
                simulation.start_call(client, owner, action)?;
            }
            simulation.run_for(20 * MILLISECOND)?;
        }
        let mut seal_count = None;
        simulation.wait_until(SETTLING_INTERVAL, SETTLING_TIMEOUT, |simulation| {
            let counts = simulation.list_cores().map(|(_, core)| core.get_status().counters.certified_seals);
            let count = counts.sum::<u64>();
            Ok((seal_count.replace(count) != Some(count)).then_some("the shards keep splitting or moving"))
        })
    }

    /// Starts calls at random times for `duration`.
    pub fn run_for(&mut self, simulation: &mut Simulation, duration: u64) -> CheckResult {
        let end = simulation.scheduler.now + duration;
        let calls_per_second = self.updates_per_second * (PUTS_PER_GET + 1) / PUTS_PER_GET;
        let shares = WeightedIndex::new((1..=self.owners.len()).map(|rank| 1.0 / rank as f64))
            .expect("owner_count is positive");
        while simulation.scheduler.now < end {
            let (owner, owner_client) = self.owners[simulation.rng.sample(&shares)];
            let key = create_key(simulation.rng.random_range(0..simulation.config.key_count));
            let (client, action) = if simulation.rng.random_range(0..=PUTS_PER_GET) == 0 {
                let (_, client) = self.owners[simulation.rng.random_range(0..self.owners.len())];
                (client, Action::Read(Read::Get(key), ReadOptions::default()))
            } else {
                (owner_client, Action::Write(simulation.create_sized_put(key, VALUE_BYTES)))
            };
            self.calls.push((simulation.start_call(client, owner, action)?, simulation.scheduler.now));
            let interval = simulation.rng.random_range(0..=2 * SECOND / calls_per_second);
            simulation.run_for(interval.min(end - simulation.scheduler.now))?;
        }
        Ok(())
    }

    /// Waits for the unfinished calls. Their work counts for the next report.
    pub fn take_report(&mut self, simulation: &mut Simulation) -> CheckResult<LoadReport> {
        let first = std::mem::replace(&mut self.initial_totals, Totals::read(simulation));
        let calls = std::mem::take(&mut self.calls);
        let timeout = 2 * DEFAULT_TIMEOUT.as_micros() as u64;
        simulation.wait_until(10 * MILLISECOND, timeout, |simulation| {
            let is_pending =
                |(_, client): &(LabId, usize)| !simulation.clients[*client].pending_calls.is_empty();
            Ok(self.owners.iter().any(is_pending).then_some("a call outlived its timeout"))
        })?;
        let list_latencies = |is_put: bool, owner: Option<LabId>| {
            let mut latencies = Vec::from_iter(calls.iter().filter_map(|&(index, started_at)| {
                let call = &simulation.history[index];
                (call.get_write().is_some() == is_put && owner.is_none_or(|owner| owner == call.owner)).then(
                    || call.get_error().map_or(simulation.call_end_times[&index] - started_at, |_| u64::MAX),
                )
            }));
            latencies.sort_unstable();
            Latencies(latencies)
        };
        let last = &self.initial_totals;
        let busy_times = last.busy_times.iter().zip(&first.busy_times).map(|(last, first)| last - first);
        let mut cpu_percents =
            Vec::from_iter(busy_times.map(|busy| (100 * busy / (last.time - first.time)).min(100)));
        cpu_percents.sort_unstable();
        let owner_p99s =
            self.owners.iter().map(|(owner, _)| list_latencies(true, Some(*owner)).get_percentile(99));
        Ok(LoadReport {
            puts: list_latencies(true, None),
            gets: list_latencies(false, None),
            worst_owner_p99: owner_p99s.max().unwrap_or(0),
            usage: last.usage - first.usage,
            term_count: last.term_count - first.term_count,
            cpu_percents,
        })
    }
}

impl Latencies {
    /// Returns 0 without calls.
    pub fn get_percentile(&self, percent: usize) -> u64 {
        self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
    }

    pub fn count_refusals(&self) -> usize {
        self.0.iter().filter(|latency| **latency == u64::MAX).count()
    }
}

impl Totals {
    fn read(simulation: &Simulation) -> Self {
        let mut machines = Vec::from_iter(simulation.nodes.iter().map(|node| node.machine));
        machines.dedup();
        let running_terms = simulation.list_cores().map(|(_, core)| core.get_status().counters.started_terms);
        Self {
            time: simulation.scheduler.now,
            usage: simulation.nodes.iter().fold(Usage::default(), |total, node| total + node.usage),
            term_count: simulation.statistics.get_count("started terms") + running_terms.sum::<u64>(),
            busy_times: machines
                .iter()
                .filter_map(|&index| simulation.machines[index].get_busy_time())
                .collect(),
        }
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p90, p99, max] =
            [50, 90, 99, 100].map(|percent| format_latency(self.get_percentile(percent)));
        let (count, refusal_count) = (self.0.len(), self.count_refusals());
        write!(formatter, "{count}, {refusal_count} refused; p50 {p50}, p90 {p90}, p99 {p99}, maximum {max}")
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { puts, gets, usage, cpu_percents, .. } = self;
        writeln!(formatter, "Puts: {puts}; worst owner's p99 {}", format_latency(self.worst_owner_p99))?;
        writeln!(formatter, "Gets: {gets}")?;
        if let Some(max) = cpu_percents.last() {
            writeln!(
                formatter,
                "Machine CPU: median {}%, maximum {max}%",
                cpu_percents[cpu_percents.len() / 2]
            )?;
        }
        writeln!(formatter, "| Nodes' work | Total | Per saved update |\n|---|---|---|")?;
        let saved_count = (puts.0.len() - puts.count_refusals()) as f64;
        for (name, count) in [
            ("Packets sent or received, without bare ACKs", usage.packets),
            ("Frames sent or received", usage.frames),
            ("Iterations", usage.iterations),
            ("fsyncs", usage.fsyncs),
            ("Signatures", usage.signatures),
            ("Verifications", usage.verifications),
            ("CPU time, µs", usage.estimate_cpu_time()),
            ("Admission rejections", usage.admission_rejections),
            ("Terms", self.term_count),
        ] {
            writeln!(formatter, "| {name} | {count} | {:.3} |", count as f64 / saved_count)?;
        }
        Ok(())
    }
}

fn format_latency(latency: u64) -> String {
    if latency == u64::MAX { "refused".into() } else { format!("{} ms", latency / MILLISECOND) }
}
