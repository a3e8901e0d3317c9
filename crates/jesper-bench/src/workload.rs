//! Generates the traces of the `peak`, `uniform` and `bulk` workloads, lazily and from a seed.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal, Zipf};

use crate::trace::{Action, Fault, FaultAction, NodeSelection, Put, Range, TraceLine};

const BUSIEST_OWNER_SHARE: f64 = 0.25;
const HOT_KEY_EXPONENT: f64 = 0.99;
const APPEND_SHARE: f64 = 0.4;
const DELETE_SHARE: f64 = 0.02;
const RANGE_SHARE: f64 = 0.05;
const RANGE_LIMIT: usize = 100;
/// Each owner appends to this many sequences of keys.
const APPEND_STREAM_COUNT: u64 = 8;
/// The overwritten keys per owner when fewer are preloaded.
const MIN_KEYS_PER_OWNER: u64 = 1000;
const MAX_RESUBMISSION_DELAY_US: u64 = 3_000_000;
/// The time from a fork until its owner resumes the shard.
const FORK_DURATION_US: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadKind {
    /// Zipf owners, hot keys and sequential appends, heavy-tailed values, reads and tasks
    Peak,
    /// The same operations with uniform owners and keys and one value size
    Uniform,
    /// New files with a 200 KB mean and up to 2 GiB
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OutageKind {
    /// SIGKILL, then restart
    Kill,
    /// SIGSTOP, then SIGCONT
    Pause,
    /// SIGKILL, then restart with an empty data directory
    Wipe,
    /// SIGKILL whole labs, then restart them
    KillLabs,
}

#[derive(Clone, Debug, clap::Parser)]
pub struct Workload {
    #[arg(value_name = "WORKLOAD")]
    pub kind: WorkloadKind,
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
    /// Number of labs [default: 8, or all labs of an existing pool]
    #[arg(long)]
    pub labs: Option<usize>,
    /// Only the first N labs own records [default: all]
    #[arg(long, value_name = "N")]
    pub owners: Option<std::num::NonZeroUsize>,
    /// Updates per second over all parts; reads and tasks come on top [default: 2000; bulk: 200]
    #[arg(long)]
    pub rate: Option<f64>,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Mean value size in bytes [default: 2048; bulk: 200000]
    #[arg(long)]
    pub value_size: Option<u64>,
    /// Records written before the measurement, over all labs
    #[arg(long, default_value_t = 0)]
    pub preload: u64,
    /// [default: 0.5; bulk: 0]
    #[arg(long)]
    pub reads_per_update: Option<f64>,
    /// [default: 0.04; bulk: 0]
    #[arg(long)]
    pub tasks_per_update: Option<f64>,
    /// Submit each task again between N/2 and N times, to random workers, concurrently and late
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub resubmissions: u32,
    /// Forks injected at even intervals; each owner resumes its shard two seconds later
    #[arg(long, default_value_t = 0)]
    pub forks: u64,
    /// An outage during the middle third of the duration
    #[arg(long)]
    pub fault: Option<OutageKind>,
    /// The share of the nodes in the outage
    #[arg(long, default_value_t = 0.1)]
    pub fault_fraction: f64,
    /// Logical clients, each with its own watermarks
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(1..1 << 20))]
    pub clients_per_lab: u64,
    #[arg(long, default_value = "bench")]
    pub namespace: String,
    /// Generate only this part of the load, counted from 0
    #[arg(long, default_value_t = 0)]
    pub part: u64,
    /// The number of parts, normally one per machine
    #[arg(long, default_value_t = 1)]
    pub parts: u64,
}

impl Workload {
    pub fn validate_options(&self) -> Result<()> {
        ensure!((6..=10_000).contains(&self.get_lab_count()), "--labs must be between 6 and 10000");
        ensure!(self.part < self.parts, "--part {} must be below --parts {}", self.part, self.parts);
        ensure!((0.001..=1e9).contains(&self.get_rate()), "--rate must be between 0.001 and 1e9");
        ensure!((0.0..=1.0).contains(&self.fault_fraction), "--fault-fraction must be between 0 and 1");
        ensure!(
            self.get_operation_weights().iter().all(|weight| (0.0..=1e6).contains(weight)),
            "--reads-per-update and --tasks-per-update must be between 0 and 1e6"
        );
        Ok(())
    }

    pub fn get_lab_count(&self) -> usize {
        self.labs.unwrap_or(8)
    }

    pub fn get_owner_count(&self) -> usize {
        self.owners.map_or(usize::MAX, usize::from).min(self.get_lab_count())
    }

    /// Returns this part's share of the preloaded records, all scheduled at time 0.
    pub fn generate_preload(&self) -> impl Iterator<Item = TraceLine> + use<> {
        let mut generator = Generator::new(Self { seed: !self.seed, ..self.clone() });
        let keys_per_owner = self.get_preloaded_keys_per_owner();
        let (indexes, owners) = self.get_preload_slice();
        (0..keys_per_owner)
            .flat_map(move |key_index| owners.clone().map(move |owner| (owner, key_index)))
            .filter(move |(owner, key_index)| indexes.contains(&(owner * keys_per_owner + key_index)))
            .map(move |(owner, key_index)| {
                let put = generator.generate_put(format_data_key(key_index));
                generator.create_line(0, owner as usize, Action::Put(put))
            })
    }

    /// Returns this part's operations, sorted by `at_us`.
    pub fn generate_trace(&self) -> impl Iterator<Item = TraceLine> + use<> {
        let mut generator = Generator::new(self.clone());
        generator.schedule_forks();
        generator.schedule_outage();
        generator.advance_clock();
        generator
    }

    /// Returns other operations of the same mix, at a third of the rate and without forks or faults.
    pub fn generate_warmup(&self, duration: Duration) -> impl Iterator<Item = TraceLine> + use<> {
        let (seed, rate) = (self.seed ^ (1 << 63), Some(self.get_rate() / 3.0));
        Self { seed, rate, duration, forks: 0, fault: None, ..self.clone() }.generate_trace()
    }

    /// Returns the first key of each of an owner's shards, if the pool has about `shard_count` equal ones.
    pub fn list_shard_boundaries(&self, shard_count: u64) -> impl Iterator<Item = String> {
        let count = shard_count.div_ceil(self.get_owner_count() as u64).max(1);
        (0..count).map(move |index| format!("data/{:016x}", u64::MAX / count * index))
    }

    /// Returns the labs for which this part may write, some of them twice.
    pub fn list_writing_labs(&self) -> impl Iterator<Item = usize> {
        let generator = Generator::new(self.clone());
        let [first, last] =
            [self.part, self.part + 1].map(|part| generator.find_owner(part as f64 / self.parts as f64));
        (first..=last).chain(self.get_preload_slice().1.map(|owner| owner as usize))
    }

    /// Returns this part's indexes among all preloaded records, and their owners.
    fn get_preload_slice(&self) -> (std::ops::Range<u64>, std::ops::Range<u64>) {
        let keys_per_owner = self.get_preloaded_keys_per_owner();
        let [start, end] = [self.part, self.part + 1].map(|part| self.preload * part / self.parts);
        (start..end, start / keys_per_owner..end.div_ceil(keys_per_owner))
    }

    fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(if self.kind == WorkloadKind::Bulk { 200.0 } else { 2000.0 })
    }

    /// Returns the relative frequencies of updates, reads and tasks.
    fn get_operation_weights(&self) -> [f64; 3] {
        let [reads, tasks] = if self.kind == WorkloadKind::Bulk { [0.0, 0.0] } else { [0.5, 0.04] };
        [1.0, self.reads_per_update.unwrap_or(reads), self.tasks_per_update.unwrap_or(tasks)]
    }

    fn get_preloaded_keys_per_owner(&self) -> u64 {
        self.preload.div_ceil(self.get_owner_count() as u64).max(1)
    }
}

/// Returns a key that scatters consecutive indexes, and so the hot keys, over the key space.
pub fn format_data_key(index: u64) -> String {
    format!("data/{:016x}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

struct Generator {
    workload: Workload,
    rng: ChaCha8Rng,
    /// The time of the next Poisson arrival.
    clock_us: f64,
    duration_us: u64,
    cumulative_owner_shares: Vec<f64>,
    key_ranks: Zipf<f64>,
    append_counts: Vec<u64>,
    task_count: u64,
    /// Lines for later, by time and insertion order.
    scheduled: BTreeMap<(u64, u64), TraceLine>,
    scheduled_count: u64,
}

impl Iterator for Generator {
    type Item = TraceLine;

    fn next(&mut self) -> Option<TraceLine> {
        let at_us = self.clock_us as u64;
        if at_us >= self.duration_us || self.scheduled.keys().next().is_some_and(|&(time, _)| time <= at_us) {
            return self.scheduled.pop_first().map(|(_, line)| line);
        }
        self.advance_clock();
        let [updates, reads, tasks] = self.workload.get_operation_weights();
        let (lab, action) = match self.rng.random_range(0.0..updates + reads + tasks) {
            choice if choice < updates => self.generate_update(),
            choice if choice < updates + reads => self.generate_read(),
            _ => self.generate_task(at_us),
        };
        Some(self.create_line(at_us, lab, action))
    }
}

impl Generator {
    fn new(workload: Workload) -> Self {
        let is_skewed = workload.kind == WorkloadKind::Peak;
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        rng.set_stream(workload.part);
        let key_count = workload.get_preloaded_keys_per_owner().max(MIN_KEYS_PER_OWNER);
        let [key_exponent, busiest_share] =
            if is_skewed { [HOT_KEY_EXPONENT, BUSIEST_OWNER_SHARE] } else { [0.0; 2] };
        Self {
            rng,
            clock_us: 0.0,
            duration_us: workload.duration.as_micros() as u64,
            cumulative_owner_shares: compute_cumulative_shares(workload.get_owner_count(), busiest_share),
            key_ranks: Zipf::new(key_count as f64, key_exponent).expect("key_count is positive"),
            append_counts: vec![0; workload.get_lab_count()],
            task_count: 0,
            scheduled: BTreeMap::new(),
            scheduled_count: 0,
            workload,
        }
    }

    fn advance_clock(&mut self) {
        let total_rate = self.workload.get_rate() * self.workload.get_operation_weights().iter().sum::<f64>();
        self.clock_us += self.rng.sample::<f64, _>(Exp1) * 1e6 * self.workload.parts as f64 / total_rate;
    }

    /// Each part draws the acting lab from its own slice of the distribution. Like a real machine it then acts
    /// for only a few labs, while all parts together follow the distribution.
    fn sample_part_quantile(&mut self) -> f64 {
        (self.workload.part as f64 + self.rng.random::<f64>()) / self.workload.parts as f64
    }

    fn sample_acting_lab(&mut self) -> usize {
        let lab_count = self.workload.get_lab_count();
        ((self.sample_part_quantile() * lab_count as f64) as usize).min(lab_count - 1)
    }

    fn find_owner(&self, quantile: f64) -> usize {
        self.cumulative_owner_shares.partition_point(|&share| share < quantile)
    }

    fn sample_data_key(&mut self) -> String {
        format_data_key(self.rng.sample(self.key_ranks) as u64 - 1)
    }

    fn sample_is_append(&mut self) -> bool {
        match self.workload.kind {
            WorkloadKind::Peak => self.rng.random_bool(APPEND_SHARE),
            WorkloadKind::Uniform => false,
            WorkloadKind::Bulk => true,
        }
    }

    fn format_append_key(&self, index: u64) -> String {
        let Workload { seed, part, .. } = self.workload;
        format!("log/{seed}-{part}-{}/{:010}", index % APPEND_STREAM_COUNT, index / APPEND_STREAM_COUNT)
    }

    fn generate_put(&mut self, key: String) -> Put {
        let (default_mean, sigma, max_size): (u64, f64, u64) = match self.workload.kind {
            WorkloadKind::Peak => (2048, 1.2, 4 << 20),
            WorkloadKind::Uniform => (2048, 0.0, u64::MAX),
            WorkloadKind::Bulk => (200_000, 2.5, 2 << 30),
        };
        // A log-normal factor with mean 1.
        let factor = (sigma * self.rng.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp();
        let size = (self.workload.value_size.unwrap_or(default_mean) as f64 * factor).round() as u64;
        // Seeds stay below 2^53, where every JSON parser is exact.
        let seed = self.rng.random_range(0..1 << 53);
        Put { namespace: self.workload.namespace.clone(), key, size: size.min(max_size), seed }
    }

    fn generate_update(&mut self) -> (usize, Action) {
        let quantile = self.sample_part_quantile();
        let owner = self.find_owner(quantile);
        if self.sample_is_append() {
            let key = self.format_append_key(self.append_counts[owner]);
            self.append_counts[owner] += 1;
            return (owner, Action::Put(self.generate_put(key)));
        }
        let key = self.sample_data_key();
        if self.rng.random_bool(DELETE_SHARE) {
            return (owner, Action::Delete { namespace: self.workload.namespace.clone(), key });
        }
        (owner, Action::Put(self.generate_put(key)))
    }

    fn generate_read(&mut self) -> (usize, Action) {
        let quantile = self.rng.random();
        let owner = self.find_owner(quantile);
        let key = if self.sample_is_append() && self.append_counts[owner] > 0 {
            let age = self.rng.sample(self.key_ranks) as u64;
            self.format_append_key(self.append_counts[owner].saturating_sub(age))
        } else {
            self.sample_data_key()
        };
        let namespace = self.workload.namespace.clone();
        let action = if self.rng.random_bool(RANGE_SHARE) {
            Action::Range(Range {
                owner,
                namespace,
                start: key,
                end: None,
                limit: Some(RANGE_LIMIT),
                values: false,
            })
        } else {
            Action::Get { owner, namespace, key }
        };
        (self.sample_acting_lab(), action)
    }

    fn generate_task(&mut self, at_us: u64) -> (usize, Action) {
        let requester = self.sample_acting_lab();
        self.task_count += 1;
        let resubmissions = self.workload.resubmissions;
        for attempt in 1..=self.rng.random_range(resubmissions.div_ceil(2)..=resubmissions) {
            // The cube puts many attempts within the first one's lifetime.
            let delay_us = self.rng.random::<f64>().powi(3) * MAX_RESUBMISSION_DELAY_US as f64;
            let action = self.generate_attempt(requester, attempt);
            self.schedule_line(at_us + delay_us as u64, requester, action);
        }
        (requester, self.generate_attempt(requester, 0))
    }

    fn generate_attempt(&mut self, requester: usize, attempt: u32) -> Action {
        let lab_count = self.workload.get_lab_count();
        let task = format!("task-{}-{}-{}", self.workload.seed, self.workload.part, self.task_count);
        Action::Task { task, worker: (requester + self.rng.random_range(1..lab_count)) % lab_count, attempt }
    }

    fn schedule_forks(&mut self) {
        let Workload { forks, part, parts, .. } = self.workload;
        for index in (0..forks).filter(|index| index * parts / forks == part) {
            let at_us = self.duration_us * (index + 1) / (forks + 1);
            let (owner, key) = (self.sample_acting_lab(), format_data_key(self.rng.random()));
            let put = self.generate_put(key.clone());
            let resume = Action::Resume { namespace: put.namespace.clone(), key };
            self.schedule_line(at_us, owner, Action::Equivocate(Put { size: put.size.min(4096), ..put }));
            self.schedule_line(at_us + FORK_DURATION_US, owner, resume);
        }
    }

    /// Every part gets the same faults, and applies them to the nodes on its own machine.
    fn schedule_outage(&mut self) {
        let Workload { fault: Some(kind), fault_fraction: fraction, seed, .. } = self.workload else {
            return;
        };
        let lab_count = self.workload.get_lab_count();
        let selections = if kind == OutageKind::KillLabs {
            let labs = rand::seq::index::sample(
                &mut ChaCha8Rng::seed_from_u64(seed),
                lab_count,
                (fraction * lab_count as f64).round() as usize,
            );
            labs.into_iter().map(|target_lab| NodeSelection::Lab { target_lab }).collect()
        } else {
            vec![NodeSelection::Random { fraction, seed }]
        };
        let steps: &[_] = match kind {
            OutageKind::Kill | OutageKind::KillLabs => &[(1, FaultAction::Kill), (2, FaultAction::Restart)],
            OutageKind::Pause => &[(1, FaultAction::Pause), (2, FaultAction::Resume)],
            OutageKind::Wipe => &[(1, FaultAction::Kill), (1, FaultAction::Wipe), (2, FaultAction::Restart)],
        };
        for &(thirds, action) in steps {
            for &selection in &selections {
                self.schedule_line(
                    self.duration_us * thirds / 3,
                    0,
                    Action::Fault(Fault { action, selection }),
                );
            }
        }
    }

    fn schedule_line(&mut self, at_us: u64, lab: usize, action: Action) {
        let line = self.create_line(at_us, lab, action);
        self.scheduled_count += 1;
        self.scheduled.insert((at_us, self.scheduled_count), line);
    }

    fn create_line(&mut self, at_us: u64, lab: usize, action: Action) -> TraceLine {
        let Workload { part, clients_per_lab, .. } = self.workload;
        let group = part * self.workload.get_lab_count() as u64 + lab as u64;
        TraceLine {
            at_us,
            client: group * clients_per_lab + self.rng.random_range(0..clients_per_lab),
            lab,
            action,
        }
    }
}

/// Returns the flattest Zipf distribution in which the first lab has at least `busiest_share`.
fn compute_cumulative_shares(lab_count: usize, busiest_share: f64) -> Vec<f64> {
    let mut exponent = 0.0;
    loop {
        let mut total = 0.0;
        let sums = Vec::from_iter((1..=lab_count).map(|rank| {
            total += (rank as f64).powf(-exponent);
            total
        }));
        if sums[0] / total >= busiest_share {
            return sums.iter().map(|sum| sum / total).collect();
        }
        exponent += 0.01;
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    fn parse_workload(arguments: &str) -> Workload {
        Workload::parse_from(format!("generate {arguments}").split(' '))
    }

    #[test]
    fn the_parts_of_peak_together_have_the_specified_mix() {
        let generate_part = |part| {
            parse_workload(&format!("peak --labs 60 --rate 5000 --parts 7 --part {part}")).generate_trace()
        };
        let trace: Vec<_> = (0..7).flat_map(generate_part).collect();
        let count_lines = |name| trace.iter().filter(|line| line.get_operation_name() == name).count() as f64;
        let busiest_count = trace.iter().filter(|line| line.is_update() && line.lab == 0).count() as f64;
        let sizes =
            trace.iter().map(|line| if let Action::Put(put) = &line.action { put.size as f64 } else { 0.0 });
        for (actual, expected) in [
            (count_lines("put") + count_lines("delete"), 50_000.0),
            (count_lines("get") + count_lines("range"), 25_000.0),
            (count_lines("range"), 1250.0),
            (count_lines("task"), 2000.0),
            (busiest_count, 12_500.0),
            (sizes.sum::<f64>() / count_lines("put"), 2048.0),
        ] {
            assert!((actual / expected - 1.0).abs() < 0.08, "{actual} is not near {expected}");
        }
    }

    #[test]
    fn a_trace_is_sorted_reproducible_and_survives_json() {
        let workload = parse_workload("peak --rate 100 --forks 3 --resubmissions 10 --fault wipe");
        let trace: Vec<_> = workload.generate_trace().collect();
        assert!(trace.is_sorted_by_key(|line| line.at_us));
        let decoded: Vec<TraceLine> = serde_json::from_str(&serde_json::to_string(&trace).unwrap()).unwrap();
        assert!(workload.generate_trace().eq(decoded));
        assert!(Workload { seed: 1, ..workload }.generate_trace().ne(trace));
    }

    #[test]
    fn the_parts_preload_each_key_once() {
        let generate_part =
            |part| parse_workload(&format!("peak --preload 1001 --parts 3 --part {part}")).generate_preload();
        let mut keys = std::collections::BTreeSet::new();
        for line in (0..3).flat_map(generate_part) {
            assert!(matches!(line.action, Action::Put(put) if keys.insert((line.lab, put.key.clone()))));
        }
        assert_eq!(keys.len(), 1001);
    }
}
