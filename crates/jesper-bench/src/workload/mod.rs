//! Generates the traces of the `peak`, `growth`, `uniform` and `bulk` workloads, lazily and from a seed.

mod generator;
mod growth;
mod preload;
mod sites;
#[cfg(test)]
mod tests;

use std::time::Duration;

use anyhow::{Result, ensure};

use self::generator::Generator;
use self::growth::GrowthModel;
pub use self::sites::SiteStart;
use crate::trace::TraceLine;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum WorkloadKind {
    /// Zipf owners, hot keys and sequential appends, heavy-tailed values, reads and tasks
    Peak,
    /// The same operations with uniform owners and keys and one value size
    Uniform,
    /// New files with a 200 KB mean and up to 2 GiB
    Bulk,
    /// New objects under long prefixes, contended catalog keys, load surges and transient clients
    Growth,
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
    /// The first part and the first lab of each site. A part acts only for the labs of its site
    #[arg(long, value_name = "PART:LAB", value_delimiter = ',')]
    pub sites: Vec<SiteStart>,
    /// Consecutive phases with one seed draw different operations, and continue the same append streams.
    #[arg(skip)]
    pub phase: u64,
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
        self.validate_sites()
    }

    pub fn get_lab_count(&self) -> usize {
        self.labs.unwrap_or(8)
    }

    pub fn get_owner_count(&self) -> usize {
        self.owners.map_or(usize::MAX, usize::from).min(self.get_lab_count())
    }

    /// Returns this part's operations, sorted by `at_us`.
    pub fn generate_trace(&self) -> impl Iterator<Item = TraceLine> + use<> {
        let mut generator = Generator::new(self.clone());
        generator.schedule_forks();
        generator.schedule_outage();
        generator.advance_clock();
        let mut growth = (self.kind == WorkloadKind::Growth).then(|| GrowthModel::new(self.clone()));
        generator.filter_map(move |line| match &mut growth {
            Some(growth) => growth.transform_line(line),
            None => Some(line),
        })
    }

    /// Returns other operations of the same mix, without forks or faults. Their rate rises linearly during
    /// the first half of `duration`, and is the full rate during the second.
    pub fn generate_warmup(&self, duration: Duration) -> impl Iterator<Item = TraceLine> + use<> {
        let (seed, quarter_us) = (self.seed ^ (1 << 63), duration.as_micros() as u64 / 4);
        let steady = Self { seed, duration: duration * 3 / 4, forks: 0, fault: None, ..self.clone() };
        // The first third of the steady trace is stretched to twice its length.
        steady.generate_trace().map(move |line| match line.at_us {
            at_us if at_us < quarter_us => {
                TraceLine { at_us: (2.0 * (at_us as f64 * quarter_us as f64).sqrt()) as u64, ..line }
            }
            at_us => TraceLine { at_us: at_us + quarter_us, ..line },
        })
    }

    /// Returns the labs for which this part may write, some of them twice.
    pub fn list_writing_labs(&self) -> impl Iterator<Item = usize> {
        let generator = Generator::new(self.clone());
        let [first, last] = [0.0, 1.0].map(|fraction| generator.find_part_owner(fraction));
        (first..=last).chain(self.get_preload_slice().1.map(|owner| owner as usize))
    }

    fn get_rate(&self) -> f64 {
        self.rate.unwrap_or(if self.kind == WorkloadKind::Bulk { 200.0 } else { 2000.0 })
    }

    /// Returns the relative frequencies of updates, reads and tasks.
    fn get_operation_weights(&self) -> [f64; 3] {
        let [reads, tasks] = if self.kind == WorkloadKind::Bulk { [0.0, 0.0] } else { [0.5, 0.04] };
        let updates = if self.kind == WorkloadKind::Growth { growth::SURGE_FACTOR } else { 1.0 };
        [updates, self.reads_per_update.unwrap_or(reads), self.tasks_per_update.unwrap_or(tasks)]
    }

    fn get_preloaded_keys_per_owner(&self) -> u64 {
        self.preload.div_ceil(self.get_owner_count() as u64).max(1)
    }
}

/// Returns a key that scatters consecutive indexes, and so the hot keys, over the key space.
pub fn format_data_key(index: u64) -> String {
    format_key_position(compute_key_position(index))
}

fn compute_key_position(index: u64) -> u64 {
    index.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn format_key_position(position: u64) -> String {
    format!("data/{position:016x}")
}
