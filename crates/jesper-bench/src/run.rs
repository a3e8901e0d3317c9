//! `run` and `replay`: put load on a pool, check every answer, and write the report and the history.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use futures::FutureExt;
use futures::future::OptionFuture;
use jesper_admin::DevLayout;

use crate::burst::{Burst, summarize_burst};
use crate::check::{CheckOptions, Promise, Violation, check_history};
use crate::executor::PoolExecutor;
use crate::measurement::{
    Measurement, Pacing, RECOVERY_POLL_INTERVAL, RECOVERY_TIMEOUT, TaskAudit, measure_trace,
};
use crate::overlap::OverlapDetector;
use crate::pool::{Pool, PoolOptions};
use crate::presplit::split_key_spaces;
use crate::report::Report;
use crate::scheduler::{get_time_us, run_closed_loop, run_open_loop, set_clock_offset};
use crate::threads::ThreadAssignment;
use crate::trace::{Action, HistoryLine, Range, TraceLine, read_lines, write_lines};
use crate::workload::Workload;

const PRELOAD_CONCURRENCY: usize = 8192;
/// Each lab that reads opens a connection to every node.
const READ_BACK_LAB_COUNT: usize = 4;
const READ_BACK_CONCURRENCY: usize = 64;

#[derive(clap::Args)]
pub struct RunArguments {
    #[command(flatten)]
    workload: Workload,
    /// Use the running dev pool in this directory, or create the pool there [default: a temporary pool]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
    /// First split the owners' key spaces into this many shards in total
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    shards: Option<u64>,
    /// Do not write the --preload records, because an earlier run on this pool has
    #[arg(long, requires = "directory")]
    skip_preload: bool,
    /// First connect to every node and ramp the load up for this time, checked but not reported
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    warmup: Option<std::time::Duration>,
    /// The first lab is offered this many more updates per second during the second half of the load
    #[arg(long, value_name = "RATE")]
    burst: Option<f64>,
    /// For a new pool
    #[arg(long, default_value_t = 2)]
    nodes_per_lab: usize,
    /// For a new pool: a shard splits at this many records
    #[arg(long)]
    split_records: Option<u64>,
    /// For a new pool: a shard splits at this many bytes
    #[arg(long)]
    split_bytes: Option<u64>,
    /// For a new pool: a shard splits at this many updates per second
    #[arg(long)]
    split_rate: Option<u64>,
    #[command(flatten)]
    pacing: Pacing,
    #[command(flatten)]
    pool: PoolOptions,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
pub struct ReplayArguments {
    trace: PathBuf,
    /// The directory of a running dev pool
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// Use CLOCK_MONOTONIC plus this offset as Unix time, to share a clock with another recording process
    #[arg(long, env = "JESPER_BENCH_MONOTONIC_OFFSET_US", value_name = "MICROSECONDS")]
    monotonic_offset_us: Option<u64>,
    #[command(flatten)]
    pacing: Pacing,
    #[command(flatten)]
    pool: PoolOptions,
    #[command(flatten)]
    output: OutputOptions,
}

#[derive(clap::Args)]
struct OutputOptions {
    /// Write the full report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the history as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Other clients write the same keys, run tasks or fork meanwhile. Other generators with this --dir are detected
    #[arg(long)]
    partial: bool,
}

/// Preloads the pool, measures the workload, and lists every namespace again to show that nothing is lost.
pub async fn run_workload(arguments: RunArguments) -> Result<Report> {
    let mut workload = arguments.workload.clone();
    workload.validate_options()?;
    let is_whole = workload.parts == 1;
    ensure!(is_whole || arguments.directory.is_some(), "--parts needs --dir with a running pool");
    let files = arguments.output.create_files()?;
    let pool = Arc::new(Pool::open_or_create(
        arguments.directory.as_deref(),
        &arguments.build_layout(),
        &arguments.pool,
    )?);
    let detector = OverlapDetector::start(pool.directory())?;
    let lab_count = *workload.labs.get_or_insert(pool.get_lab_count());
    pool.get_client(lab_count - 1)?;
    let executor = PoolExecutor::new(pool.clone());
    executor
        .create_namespaces(workload.list_writing_labs().map(|lab| (lab, &*workload.namespace)).collect())
        .await?;

    if let Some(shard_count) = arguments.shards {
        let started_at = Instant::now();
        split_key_spaces(&pool, &workload, shard_count).await?;
        eprintln!("split the key spaces in {:.1?}", started_at.elapsed());
    }
    let mut history = Vec::new();
    if !arguments.skip_preload {
        history = preload_records(&executor, &workload, arguments.shards.unwrap_or(1)).await?;
    }
    pool.fetch_routes().await;
    let assignment = ThreadAssignment::from_trace(workload.generate_trace(), pool.thread_counts);
    let audit = if is_whole { TaskAudit::start(&pool).await } else { None };
    let burst =
        arguments.burst.map(|rate| Burst::new(&pool, &arguments.pool, &workload, rate)).transpose()?;
    if arguments.warmup.is_some() {
        pool.connect_readers(&assignment).await?;
    }
    let warmup = arguments.warmup.unwrap_or_default();
    let ready_us = get_time_us() + warmup.as_micros() as u64;
    let pacing = Pacing { warmup_end_us: arguments.warmup.and(Some(ready_us)), ..arguments.pacing };
    let start_us = pacing.get_requested_start_us().unwrap_or(ready_us);
    ensure!(start_us >= ready_us, "--start-at {} passed before this part was ready", start_us / 1_000_000);
    // The measurement follows the warm-up without a pause, in which the nodes would stop batching.
    let (warmup_history, Measurement { history: measured, mut report, .. }, burst_history) = tokio::join!(
        run_open_loop(
            &executor,
            &assignment,
            workload.generate_warmup(warmup),
            start_us - warmup.as_micros() as u64
        ),
        measure_trace(&executor, &assignment, workload.generate_trace(), pacing),
        OptionFuture::from(burst.as_ref().map(|burst| burst.run(start_us))).map(Option::unwrap_or_default),
    );
    report.burst = summarize_burst(&measured, &burst_history, arguments.pool.timeout.as_micros() as u64);
    history.extend(warmup_history.into_iter().chain(measured).chain(burst_history));
    if is_whole {
        let ranges = list_shard_ranges(&workload, arguments.shards.unwrap_or(1));
        report.add_violations(read_back_ranges(&executor, ranges, &mut history).await);
    }
    let partial = !is_whole || arguments.output.is_partial(&detector)?;
    if let Some(audit) = audit {
        audit.finish(&pool, &history, partial, &mut report).await;
    }
    let options = CheckOptions { empty_start: pool.is_new && !partial, partial, clock_skew_us: 0 };
    files.check_and_write(&history, options, report)
}

pub async fn replay_trace(arguments: ReplayArguments) -> Result<Report> {
    if let Some(offset_us) = arguments.monotonic_offset_us {
        set_clock_offset(offset_us);
    }
    let trace: Vec<TraceLine> = read_lines(&arguments.trace)?;
    let pool = Arc::new(Pool::open(&arguments.directory, &arguments.pool)?);
    for (index, line) in trace.iter().enumerate() {
        let previous_at_us = trace[index.saturating_sub(1)].at_us;
        line.validate_fields(pool.get_lab_count(), previous_at_us)
            .with_context(|| format!("operation {} of the trace is invalid", index + 1))?;
    }
    let files = arguments.output.create_files()?;
    let executor = PoolExecutor::new(pool.clone());
    executor
        .create_namespaces(
            trace.iter().filter_map(|line| Some((line.get_owner(), line.get_namespace()?))).collect(),
        )
        .await?;
    let detector = OverlapDetector::start(pool.directory())?;
    let has_tasks = trace.iter().any(|line| matches!(line.action, Action::Task { .. }));
    let audit = if has_tasks { TaskAudit::start(&pool).await } else { None };
    let assignment = ThreadAssignment::from_trace(trace.iter().cloned(), pool.thread_counts);
    let Measurement { start_us, mut history, mut report } =
        measure_trace(&executor, &assignment, trace.into_iter(), arguments.pacing).await;
    let partial = arguments.output.is_partial(&detector)?;
    if let Some(audit) = audit {
        audit.finish(&pool, &history, partial, &mut report).await;
    }
    history.iter_mut().for_each(|entry| entry.subtract_origin(start_us));
    files.check_and_write(&history, CheckOptions { partial, ..CheckOptions::default() }, report)
}

impl RunArguments {
    fn build_layout(&self) -> DevLayout {
        let mut layout = DevLayout::new(self.workload.get_lab_count(), self.nodes_per_lab);
        let limits = &mut layout.settings.limits;
        limits.split_record_count = self.split_records.unwrap_or(limits.split_record_count);
        limits.split_byte_count = self.split_bytes.unwrap_or(limits.split_byte_count);
        limits.split_updates_per_second = self.split_rate.unwrap_or(limits.split_updates_per_second);
        layout
    }
}

async fn preload_records(
    executor: &Arc<PoolExecutor>,
    workload: &Workload,
    shard_count: u64,
) -> Result<Vec<HistoryLine>> {
    let started_at = Instant::now();
    let (history, failed) =
        run_until_answered(executor, workload.generate_preload(shard_count), PRELOAD_CONCURRENCY).await;
    if let Some(entry) = failed.first() {
        bail!("a preloaded record was not saved: {}", entry.outcome.describe_failure());
    }
    if !history.is_empty() {
        eprintln!("preloaded {} records in {:.1?}", history.len(), started_at.elapsed());
    }
    Ok(history)
}

/// Divides each lab's namespace like its initial shards, so that a large one is listed in parallel.
fn list_shard_ranges(workload: &Workload, shard_count: u64) -> Vec<Range> {
    let (mut ranges, mut start) = (Vec::new(), String::new());
    for end in workload.list_shard_boundaries(shard_count).skip(1).map(Some).chain([None]) {
        ranges.extend((0..workload.get_lab_count()).map(|owner| {
            let namespace = workload.namespace.clone();
            Range { owner, namespace, start: start.clone(), end: end.clone(), limit: None, values: false }
        }));
        start = end.unwrap_or_default();
    }
    ranges
}

/// Adds a complete listing of each range to `history`, where the checker compares it with every write.
pub async fn read_back_ranges(
    executor: &Arc<PoolExecutor>,
    ranges: impl IntoIterator<Item = Range>,
    history: &mut Vec<HistoryLine>,
) -> Vec<Violation> {
    let pending = Vec::from_iter(ranges.into_iter().map(|range| TraceLine {
        at_us: 0,
        client: u32::MAX.into(),
        lab: (range.owner + 1) % READ_BACK_LAB_COUNT,
        action: Action::Range(range),
    }));
    let (listings, failed) = run_until_answered(executor, pending.into_iter(), READ_BACK_CONCURRENCY).await;
    history.extend(listings.into_iter().filter(|entry| entry.outcome.status.is_answered()));
    Vec::from_iter(failed.into_iter().map(|entry| {
        let (owner, cause) = (entry.trace.get_owner(), entry.outcome.describe_failure());
        let message = format!("the records of lab {owner} are unreadable after the run: {cause}");
        Violation { promise: Promise::P1, line: None, message }
    }))
}

/// Runs `lines` in a closed loop, and then repeats the unanswered ones for up to `RECOVERY_TIMEOUT`.
/// Returns the history of all attempts, and the last attempt of each line that stayed unanswered.
pub async fn run_until_answered(
    executor: &Arc<PoolExecutor>,
    lines: impl Iterator<Item = TraceLine> + Send + 'static,
    concurrency: usize,
) -> (Vec<HistoryLine>, Vec<HistoryLine>) {
    let mut history = run_closed_loop(executor, lines, concurrency).await;
    let (deadline, mut first_index) = (Instant::now() + RECOVERY_TIMEOUT, 0);
    loop {
        let failed = history[first_index..].iter().filter(|entry| !entry.outcome.status.is_answered());
        let failed = Vec::from_iter(failed.cloned());
        if failed.is_empty() || Instant::now() > deadline {
            return (history, failed);
        }
        tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
        first_index = history.len();
        history.extend(
            run_closed_loop(executor, failed.into_iter().map(|entry| entry.trace), concurrency).await,
        );
    }
}

/// Created before the load, so that a wrong path does not waste a run.
struct OutputFiles {
    report: Option<File>,
    history: Option<File>,
}

impl OutputOptions {
    /// Returns whether the checks must allow for operations outside the history.
    fn is_partial(&self, detector: &OverlapDetector) -> Result<bool> {
        let has_overlap = detector.has_overlap()?;
        if has_overlap {
            eprintln!("another generator used the pool, so the history is checked with --partial");
        }
        Ok(self.partial || has_overlap)
    }

    fn create_files(&self) -> Result<OutputFiles> {
        let create_file =
            |path: &PathBuf| File::create(path).with_context(|| format!("cannot create {}", path.display()));
        let [report, history] =
            [&self.report, &self.history].map(|path| path.as_ref().map(create_file).transpose());
        Ok(OutputFiles { report: report?, history: history? })
    }
}

impl OutputFiles {
    fn check_and_write(
        self,
        history: &[HistoryLine],
        options: CheckOptions,
        mut report: Report,
    ) -> Result<Report> {
        report.add_violations(check_history(history, options));
        if let Some(file) = self.history {
            write_lines(file, history).context("cannot write the history")?;
        }
        if let Some(file) = self.report {
            write_lines(file, [&report]).context("cannot write the report")?;
        }
        Ok(report)
    }
}
