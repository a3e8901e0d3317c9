//! `phases`: one machine's part of a long run. Every phase starts at a fixed time, so that the machines need no
//! coordination, and all phases share one set of clients and one checked history.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::RecordClient;
use jesper_types::KeyRange;
use tokio::task::{JoinSet, block_in_place};

use crate::check::{CheckOptions, check_history};
use crate::executor::PoolExecutor;
use crate::outage::{Outage, predict_unwritable_share};
use crate::pool::{Pool, PoolOptions};
use crate::presplit::{divide_groups, split_key_spaces};
use crate::report::{Report, TaskCounts};
use crate::run::{read_back_ranges, run_until_answered};
use crate::scheduler::{get_time_us, run_open_loop};
use crate::slowest::sample_slowest_operations;
use crate::threads::ThreadAssignment;
use crate::trace::{Action, HistoryLine, Put, Range, write_lines};
use crate::workload::{SiteStart, Workload};

const RETRY_CONCURRENCY: usize = 256;
/// Low, because the next phase is running meanwhile.
const SHARD_COUNT_CONCURRENCY: usize = 4;
const KEYS_PER_READ_BACK_RANGE: usize = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file with one phase per line: NAME START_SECONDS split|preload|connect|run|outage WORKLOAD [OPTIONS]
    plan: PathBuf,
    /// The directory of a running dev pool
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// The Unix time in seconds from which the plan counts
    #[arg(long, value_name = "SECONDS")]
    start_at: u32,
    /// Run only this part of each phase, counted from 0
    #[arg(long, default_value_t = 0)]
    part: u64,
    /// The number of parts, normally one per machine
    #[arg(long, default_value_t = 1)]
    parts: u64,
    /// The first part and the first lab of each site. A part acts only for the labs of its site
    #[arg(long, value_name = "PART:LAB", value_delimiter = ',')]
    sites: Vec<SiteStart>,
    /// Write each phase's report to NAME.json in this directory, and its slowest operations to NAME-slowest.json
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Write the history to this directory. N.jsonl has the owners whose index modulo --parts is N
    #[arg(long = "history", value_name = "DIRECTORY")]
    history_directory: Option<PathBuf>,
    #[command(flatten)]
    pool: PoolOptions,
}

#[derive(Parser)]
#[command(no_binary_name = true)]
struct Phase {
    name: String,
    start_seconds: u32,
    step: Step,
    #[command(flatten)]
    workload: Workload,
    /// For `split` and `preload`: the number of shards in total
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    shards: u64,
    /// For `split`: the least number of replica groups in total
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    groups: Option<u64>,
    /// For `preload`: the open puts of each part
    #[arg(long, default_value = "1024")]
    concurrency: std::num::NonZeroU16,
    /// For `outage`: the names of the nodes that are down
    #[arg(long, value_delimiter = ',')]
    down: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Step {
    /// Create the namespaces and split the key spaces, for at most --duration
    Split,
    /// Create the namespaces and write the --preload records in a closed loop, for at most --duration
    Preload,
    /// Fetch all routes and connect to every node
    Connect,
    /// Run the workload in an open loop
    Run,
    /// Expect the --down nodes, which another program stops, to be down for --duration
    Outage,
}

/// Runs the plan, reads every written key back, and returns the violations in the whole history.
pub async fn run_phases(arguments: Arguments) -> Result<Report> {
    let pool = Arc::new(Pool::open(&arguments.directory, &arguments.pool)?);
    let phases = parse_plan(&arguments, pool.get_lab_count())?;
    let runs = phases.iter().filter(|phase| phase.step == Step::Run);
    let longest = runs.max_by_key(|phase| phase.workload.duration).context("the plan has no `run` phase")?;
    let assignment = ThreadAssignment::from_trace(longest.workload.generate_trace(), pool.thread_counts);
    std::fs::create_dir_all(&arguments.output_directory)?;
    arguments.history_directory.iter().try_for_each(std::fs::create_dir_all)?;
    // It has its own routes, so that counting the shards does not update those of the measured clients.
    let observer =
        (arguments.part + 1 == arguments.parts).then(|| pool.create_cold_client(pool.get_lab_count() - 1));
    let executor = PoolExecutor::new(pool);
    let mut tasks = JoinSet::new();
    for phase in phases {
        let (executor, assignment) = (executor.clone(), assignment.clone());
        let start_us = (u64::from(arguments.start_at) + u64::from(phase.start_seconds)) * 1_000_000;
        let (observer, output_directory) = (observer.clone(), arguments.output_directory.clone());
        tasks.spawn(async move {
            let result =
                run_phase(&executor, &assignment, observer.as_ref(), &phase, start_us, &output_directory)
                    .await;
            result.inspect_err(|error| eprintln!("phase {} failed: {error:#}", phase.name))
        });
    }
    let results = tasks.join_all().await;
    let failure_count = results.iter().filter(|result| result.is_err()).count();
    let mut history = Vec::from_iter(results.into_iter().flatten().flatten());
    let mut report = Report::default();
    // A resumption needs all five replicas, so an outage or an overload can outlast its phase's retries.
    complete_tasks(&executor, &mut history).await;
    let ranges = list_written_ranges(&history);
    report.add_violations(read_back_ranges(&executor, ranges, &mut history).await);
    let options = CheckOptions { partial: arguments.parts > 1, ..CheckOptions::default() };
    report.add_violations(check_history(&history, options));
    write_result(&arguments.output_directory, "check", &report)?;
    if let Some(directory) = &arguments.history_directory {
        for partition in 0..arguments.parts {
            let entries =
                history.iter().filter(|entry| entry.trace.get_owner() as u64 % arguments.parts == partition);
            write_lines(File::create(directory.join(format!("{partition}.jsonl")))?, entries)?;
        }
    }
    ensure!(failure_count == 0, "{failure_count} phases failed");
    Ok(report)
}

fn parse_plan(arguments: &Arguments, lab_count: usize) -> Result<Vec<Phase>> {
    let Arguments { ref plan, part, parts, .. } = *arguments;
    let text = std::fs::read_to_string(plan).with_context(|| format!("cannot read {}", plan.display()))?;
    let parse_phase = |line: &str, index| -> Result<Phase> {
        let mut phase = Phase::try_parse_from(line.split_whitespace())?;
        phase.workload = Workload {
            labs: Some(lab_count),
            part,
            parts,
            sites: arguments.sites.clone(),
            phase: index,
            ..phase.workload
        };
        phase.workload.validate_options()?;
        Ok(phase)
    };
    let lines = text.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty() && !line.starts_with('#'));
    lines
        .map(|(line, index)| {
            parse_phase(line, index).with_context(|| format!("line {index} of the plan is invalid"))
        })
        .collect()
}

async fn run_phase(
    executor: &Arc<PoolExecutor>,
    assignment: &ThreadAssignment,
    observer: Option<&RecordClient>,
    phase: &Phase,
    start_us: u64,
    output_directory: &Path,
) -> Result<Vec<HistoryLine>> {
    let (pool, workload) = (&executor.pool, &phase.workload);
    tokio::time::sleep(Duration::from_micros(start_us.saturating_sub(get_time_us()))).await;
    let (mut history, mut shard_count, mut unwritable_count) = (Vec::new(), 0, 0);
    let mut predicted_share = 0.0;
    if matches!(phase.step, Step::Split | Step::Preload) {
        let namespaces = workload.list_writing_labs().map(|lab| (lab, &*workload.namespace));
        if let Err(error) = executor.create_namespaces(namespaces.collect()).await {
            // Another part or phase may create it. If none does, the report shows the refused puts.
            eprintln!("warning: {error:#}");
        }
    }
    match phase.step {
        Step::Split => {
            let split_and_divide = async {
                split_key_spaces(pool, workload, phase.shards).await?;
                let Some(group_count) = phase.groups else { return Ok(()) };
                divide_groups(pool, workload, group_count, phase.shards).await
            };
            tokio::time::timeout(workload.duration, split_and_divide)
                .await
                .context("some shards did not split or move within --duration")??;
        }
        Step::Preload => {
            let (lines, concurrency) =
                (workload.generate_preload(phase.shards), phase.concurrency.get().into());
            let deadline_us = start_us + workload.duration.as_micros() as u64;
            let lines = lines.take_while(move |_| get_time_us() < deadline_us);
            (history, _) = run_until_answered(executor, lines, concurrency).await;
        }
        Step::Connect => {
            shard_count = pool.fetch_routes().await.len();
            pool.connect_readers(assignment).await?;
        }
        Step::Outage => {
            let membership = pool.get_observer().get_membership();
            let is_down = |node: &_| phase.down.contains(&membership.get_node_name(node));
            let nodes = Vec::from_iter(membership.list_nodes().filter(is_down));
            predicted_share =
                predict_unwritable_share(nodes.len() as f64 / membership.list_nodes().count() as f64);
            pool.outage.add_nodes(&nodes);
            tokio::time::sleep(workload.duration).await;
            pool.outage.remove_nodes(&nodes);
            if workload.part == 0 {
                let shards = pool.fetch_routes().await;
                (shard_count, unwritable_count) =
                    (shards.len(), Outage::count_unwritable_shards(&membership, &shards, &nodes));
            }
        }
        Step::Run => {
            let load = run_open_loop(executor, assignment, workload.generate_trace(), start_us);
            history = executor.forks.measure_evidence(load).await;
        }
    }
    let finish_us = history.iter().map(|entry| entry.finished_us).max().unwrap_or_else(get_time_us);
    let timeout_us = pool.get_observer().timeout().as_micros() as u64;
    let mut report = block_in_place(|| Report::from_history(&history, start_us, timeout_us));
    (report.duration_seconds, report.shard_count) =
        (finish_us.saturating_sub(start_us) as f64 / 1e6, shard_count);
    (report.unwritable_shard_count, report.predicted_unwritable_share) = (unwritable_count, predicted_share);
    if phase.step == Step::Run {
        let slowest = block_in_place(|| sample_slowest_operations(&history, timeout_us));
        write_result(output_directory, &format!("{}-slowest", phase.name), &slowest)?;
    }
    report.tasks = Some(complete_tasks(executor, &mut history).await);
    write_result(output_directory, &phase.name, &report)?;
    if let Some(observer) = observer.filter(|_| matches!(phase.step, Step::Preload | Step::Run)) {
        match count_shards_and_groups(observer).await {
            Ok(counts) => (report.shard_count, report.group_count) = counts,
            Err(error) => eprintln!("warning: cannot count the shards after phase {}: {error:#}", phase.name),
        }
        write_result(output_directory, &phase.name, &report)?;
    }
    Ok(history)
}

/// Replaces `name`.json atomically, because another program may copy it at any time.
fn write_result(directory: &Path, name: &str, value: &impl serde::Serialize) -> Result<()> {
    let temporary_path = directory.join(format!("{name}.tmp"));
    write_lines(File::create(&temporary_path)?, [value])?;
    Ok(std::fs::rename(temporary_path, directory.join(format!("{name}.json")))?)
}

async fn count_shards_and_groups(observer: &RecordClient) -> Result<(usize, usize)> {
    let (membership, range) = (observer.get_membership(), KeyRange::full());
    let listings = Vec::from_iter(membership.list_labs().map(|lab| observer.list_shards(lab.id, &range)));
    let shards = stream::iter(listings).buffer_unordered(SHARD_COUNT_CONCURRENCY).try_concat().await?;
    let groups =
        BTreeSet::from_iter(shards.iter().map(|shard| (shard.descriptor.owner, shard.descriptor.slot.id)));
    Ok((shards.len(), groups.len()))
}

/// Repeats the tasks without an accepted attempt, so that the true count is known, and the resumptions, which
/// may have preceded their evidence.
async fn complete_tasks(executor: &Arc<PoolExecutor>, history: &mut Vec<HistoryLine>) -> TaskCounts {
    let mut known_tasks = list_accepted_tasks(history);
    let mut known_keys = BTreeSet::new();
    let pending = history.iter().map(|entry| &entry.trace).filter(|line| match &line.action {
        Action::Task { task, .. } => known_tasks.insert(task),
        Action::Resume { namespace, key } => known_keys.insert((line.lab, namespace, key)),
        _ => false,
    });
    let pending = Vec::from_iter(pending.cloned());
    let (retries, failed) = run_until_answered(executor, pending.into_iter(), RETRY_CONCURRENCY).await;
    if let Some(entry) = failed.first() {
        eprintln!(
            "{} tasks or resumptions stayed refused: {}",
            failed.len(),
            entry.outcome.describe_failure()
        );
    }
    history.extend(retries);
    TaskCounts { accepted: list_accepted_tasks(history).len() as u64, ..TaskCounts::default() }
}

fn list_accepted_tasks(history: &[HistoryLine]) -> BTreeSet<&String> {
    let accepted = history.iter().filter(|entry| entry.outcome.status.is_answered());
    let actions = accepted.map(|entry| &entry.trace.action);
    actions
        .filter_map(|action| if let Action::Task { task, .. } = action { Some(task) } else { None })
        .collect()
}

/// Returns ranges that cover the keys that `history` puts. None spans two prefixes up to the last slash.
fn list_written_ranges(history: &[HistoryLine]) -> Vec<Range> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for entry in history {
        if let Action::Put(Put { namespace, key, .. }) = &entry.trace.action {
            let prefix = key.rsplit_once('/').map(|(prefix, _)| prefix);
            groups.entry((entry.trace.lab, namespace, prefix)).or_default().insert(key);
        }
    }
    let mut ranges = Vec::new();
    for ((owner, namespace, _), keys) in groups {
        ranges.extend(Vec::from_iter(keys).chunks(KEYS_PER_READ_BACK_RANGE).map(|keys| {
            let (start, end) = (keys[0].clone(), Some(format!("{}\0", keys[keys.len() - 1])));
            Range { owner, namespace: namespace.clone(), start, end, limit: None, values: false }
        }));
    }
    ranges
}
