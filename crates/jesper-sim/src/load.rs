//! An open-loop load like the main job, and its latencies and costs.

use std::{fmt, ops::Range};

use jesper_client::{DEFAULT_TIMEOUT, ReadOptions};
use jesper_types::{LabId, Timestamp};
use rand::{Rng, distr::weighted::WeightedIndex, seq::IndexedRandom};

use crate::{
    checkers::CheckResult,
    client::{Action, Call},
    key_mix::KeyMix,
    machine::Usage,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

const VALUE_BYTES: usize = 2048;
const PUTS_PER_GET: u64 = 2;
const TARGET_LATENCY: u64 = 250 * MILLISECOND;
/// Longer than the balancer's period.
const SETTLING_INTERVAL: u64 = 5 * SECOND;
const SETTLING_TIMEOUT: u64 = 600 * SECOND;

/// Initially, owner `n` has one client and a share of `1 / (n + 1)` in the puts and the gets. Any owner's clients make the gets.
pub struct Load {
    /// Per owner.
    pub updates_per_second: Vec<f64>,
    /// Whether each lab makes gets in proportion to its puts. Otherwise all make equally many.
    pub has_weighted_readers: bool,
    pub key_mix: KeyMix,
    pub value_bytes: usize,
    /// Each owner with its clients' indexes.
    owners: Vec<(LabId, Vec<usize>)>,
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
    /// The percentage of each owner's puts that missed the target of 250 ms.
    pub late_percents: Vec<f64>,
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
        let labs = &simulation.pool.labs[..simulation.config.owner_count];
        let weights = (1..=labs.len()).map(|rank| 1.0 / rank as f64);
        let scale = updates_per_second as f64 / weights.clone().sum::<f64>();
        let mut load = Self {
            updates_per_second: weights.map(|weight| weight * scale).collect(),
            has_weighted_readers: false,
            key_mix: KeyMix::Uniform,
            value_bytes: VALUE_BYTES,
            owners: labs.iter().map(|lab| (lab.id, Vec::new())).collect(),
            calls: Vec::new(),
            initial_totals: Totals::read(simulation),
        };
        (0..load.owners.len()).for_each(|owner_index| load.add_client(simulation, owner_index));
        load
    }

    /// Adds a client process, which takes an equal part of its lab's puts.
    pub fn add_client(&mut self, simulation: &mut Simulation, owner_index: usize) {
        let index = simulation.add_client(owner_index);
        let client = &mut simulation.clients[index];
        client.handle = client.handle.clone().with_timeout(DEFAULT_TIMEOUT);
        self.owners[owner_index].1.push(index);
    }

    /// Writes every key once, and waits until the splits and moves that this causes have ended.
    pub fn preload_keys(&self, simulation: &mut Simulation) -> CheckResult {
        for key in (0..simulation.config.key_count).map(create_key) {
            for (owner, clients) in &self.owners {
                let action = simulation.create_put_action(key.clone());
                simulation.start_call(clients[0], *owner, action)?;
            }
            simulation.run_for(20 * MILLISECOND)?;
        }
        simulation.wait_for_last_seal(SETTLING_INTERVAL, SETTLING_TIMEOUT)
    }

    /// Starts calls at random times for `duration`.
    pub fn run_for(&mut self, simulation: &mut Simulation, duration: u64) -> CheckResult {
        let end = simulation.scheduler.now + duration;
        let calls_per_second =
            self.updates_per_second.iter().sum::<f64>().round() as u64 * (PUTS_PER_GET + 1) / PUTS_PER_GET;
        let shares = WeightedIndex::new(&self.updates_per_second).expect("some owner has a positive rate");
        while simulation.scheduler.now < end {
            let (owner, owner_clients) = &self.owners[simulation.rng.sample(&shares)];
            let key = self.key_mix.sample_key(&mut simulation.rng, simulation.config.key_count);
            let (clients, action) = if simulation.rng.random_range(0..=PUTS_PER_GET) == 0 {
                let reader_index = match self.has_weighted_readers {
                    true => simulation.rng.sample(&shares),
                    false => simulation.rng.random_range(0..self.owners.len()),
                };
                let read = self.key_mix.sample_read(&mut simulation.rng, key);
                (&self.owners[reader_index].1, Action::Read(read, ReadOptions::default()))
            } else {
                let key = self.key_mix.sample_written_key(&mut simulation.rng, key);
                (owner_clients, Action::Write(simulation.create_sized_put(key, self.value_bytes)))
            };
            let client = *clients.choose(&mut simulation.rng).expect("each owner has a client");
            self.calls.push((simulation.start_call(client, *owner, action)?, simulation.scheduler.now));
            let interval = simulation.rng.random_range(0..=2 * SECOND / calls_per_second);
            simulation.run_for(interval.min(end - simulation.scheduler.now))?;
        }
        Ok(())
    }

    /// Waits for the unfinished calls. Their work counts for the next report.
    pub fn take_report(&mut self, simulation: &mut Simulation) -> CheckResult<LoadReport> {
        let first = std::mem::replace(&mut self.initial_totals, Totals::read(simulation));
        self.wait_for_calls(simulation)?;
        let list_latencies = |is_put: bool, owner: Option<LabId>| {
            self.list_latencies(simulation, |call, _| {
                call.get_write().is_some() == is_put && owner.is_none_or(|owner| owner == call.owner)
            })
        };
        let last = &self.initial_totals;
        let busy_times = last.busy_times.iter().zip(&first.busy_times).map(|(last, first)| last - first);
        let mut cpu_percents =
            Vec::from_iter(busy_times.map(|busy| (100 * busy / (last.time - first.time)).min(100)));
        cpu_percents.sort_unstable();
        let owner_puts =
            Vec::from_iter(self.owners.iter().map(|(owner, _)| list_latencies(true, Some(*owner))));
        let report = LoadReport {
            puts: list_latencies(true, None),
            gets: list_latencies(false, None),
            worst_owner_p99: owner_puts.iter().map(|puts| puts.get_percentile(99)).max().unwrap_or(0),
            late_percents: owner_puts.iter().map(Latencies::compute_late_percent).collect(),
            usage: last.usage - first.usage,
            term_count: last.term_count - first.term_count,
            cpu_percents,
        };
        self.calls.clear();
        Ok(report)
    }

    pub fn wait_for_calls(&self, simulation: &mut Simulation) -> CheckResult {
        simulation.wait_until(10 * MILLISECOND, 2 * DEFAULT_TIMEOUT.as_micros() as u64, |simulation| {
            let mut clients = self.owners.iter().flat_map(|(_, clients)| clients);
            let is_pending = clients.any(|&client| !simulation.clients[client].pending_calls.is_empty());
            Ok(is_pending.then_some("a call outlived its timeout"))
        })
    }

    /// Covers the finished calls since the last report that `is_selected` accepts, given their start and end times.
    pub fn list_latencies(
        &self,
        simulation: &Simulation,
        is_selected: impl Fn(&Call, Range<Timestamp>) -> bool,
    ) -> Latencies {
        let mut latencies = Vec::from_iter(self.calls.iter().filter_map(|&(index, started_at)| {
            let (call, ended_at) = (&simulation.history[index], *simulation.call_end_times.get(&index)?);
            is_selected(call, started_at..ended_at)
                .then(|| call.get_error().map_or(ended_at - started_at, |_| u64::MAX))
        }));
        latencies.sort_unstable();
        Latencies(latencies)
    }
}

impl Latencies {
    /// Returns 0 without calls.
    pub fn get_percentile(&self, percent: usize) -> u64 {
        self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)).copied().unwrap_or(0)
    }

    pub fn compute_late_percent(&self) -> f64 {
        let late_count = self.0.iter().filter(|latency| **latency > TARGET_LATENCY).count();
        100.0 * late_count as f64 / self.0.len().max(1) as f64
    }

    pub fn count_successes(&self) -> usize {
        self.0.len() - self.count_refusals()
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
                .filter_map(|&index| simulation.machines[index].get_busy_time(simulation.scheduler.now))
                .collect(),
        }
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p90, p99, max] =
            [50, 90, 99, 100].map(|percent| format_latency(self.get_percentile(percent)));
        let (count, refusal_count) = (self.0.len(), self.count_refusals());
        write!(formatter, "{count}, {refusal_count} refused, {:.2}% late; ", self.compute_late_percent())?;
        write!(formatter, "p50 {p50}, p90 {p90}, p99 {p99}, maximum {max}")
    }
}

impl fmt::Display for LoadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { puts, gets, usage, cpu_percents, .. } = self;
        writeln!(formatter, "Puts: {puts}; worst owner's p99 {}", format_latency(self.worst_owner_p99))?;
        writeln!(formatter, "Late puts per owner, %: {:.1?}", self.late_percents)?;
        writeln!(formatter, "Gets: {gets}")?;
        if let Some(max) = cpu_percents.last() {
            writeln!(
                formatter,
                "Machine CPU: median {}%, maximum {max}%",
                cpu_percents[cpu_percents.len() / 2]
            )?;
        }
        writeln!(formatter, "| Nodes' work | Total | Per saved update |\n|---|---|---|")?;
        let saved_count = puts.count_successes() as f64;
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
