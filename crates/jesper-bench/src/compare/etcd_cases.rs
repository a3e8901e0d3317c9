//! The cases of `compare etcd`. Both systems get the same closed-loop load from this process, on the same CPUs
//! and disk, each run on a new cluster, and each at the best of several concurrency levels.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use jesper_admin::DevLayout;
use serde::Serialize;
use tempfile::TempDir;

use super::etcd::EtcdCluster;
use crate::executor::PoolExecutor;
use crate::pool::{Pool, PoolOptions};
use crate::presplit::{split_key_spaces, wait_for_stable_shards};
use crate::report::Report;
use crate::resources::UsageSamples;
use crate::scheduler::{Executor, get_time_us, run_closed_loop};
use crate::trace::{Action, HistoryLine, Put, Range, Sha256, Status, TraceLine, write_lines};
use crate::workload::{Workload, format_data_key};

const NAMESPACE: &str = "bench";
/// One owner with its five replicas.
const LAB_COUNT: usize = 6;
/// Six labs' nodes and a quarter of the cores for the clients.
const CORES_PER_NODE_OF_EACH_LAB: usize = 8;
const PRELOADED_KEY_COUNT: u64 = 20_000;
const PRELOAD_CONCURRENCY: usize = 256;
const SMALL_VALUE_BYTES: u64 = 1 << 10;
const LARGE_VALUE_BYTES: u64 = 200 << 10;
const RANGE_KEY_COUNT: usize = 100;
/// This many of a run's puts are read back afterwards.
const READ_BACK_COUNT: usize = 200;

#[derive(clap::Args)]
pub struct Arguments {
    /// The etcd binary
    #[arg(long, default_value = "etcd", value_name = "FILE")]
    etcd: PathBuf,
    /// [default: all cases]
    #[arg(long = "case", value_name = "CASE")]
    cases: Vec<Case>,
    /// A node uses one core, while an etcd member uses all [default: an eighth of the cores]
    #[arg(long)]
    nodes_per_lab: Option<usize>,
    /// The owner's shards [default: the square of --nodes-per-lab]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1024))]
    shards: Option<u64>,
    /// Timed runs per system and case
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    runs: u8,
    /// The duration of one run
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Open operations; repeat it to try several levels [default: two or three levels per case]
    #[arg(long = "concurrency", value_name = "COUNT")]
    concurrency_levels: Vec<NonZeroUsize>,
    /// A run of puts ends early after this many MiB of values. Each system stores them five to ten times
    #[arg(long, default_value_t = 512, value_parser = clap::value_parser!(u32).range(1..))]
    max_put_mib: u32,
    #[command(flatten)]
    pool: PoolOptions,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Case {
    #[value(name = "put-1KiB")]
    SmallPut,
    #[value(name = "put-200KiB")]
    LargePut,
    #[value(name = "get-1KiB")]
    Get,
    #[value(name = "range-100x1KiB")]
    Range,
}

#[derive(Clone, Copy)]
enum System {
    Jesper,
    Etcd,
}

#[derive(Clone, Copy, Serialize)]
struct Run {
    concurrency: usize,
    operations_per_second: f64,
    /// Servers and clients together.
    cpu_us_per_operation: f64,
    p99_us: u64,
}

/// `jesper` and `peer` are medians.
#[derive(Serialize)]
struct Comparison<'a> {
    case: String,
    unit: &'static str,
    jesper: f64,
    peer: f64,
    ratio: f64,
    jesper_runs: &'a [Run],
    peer_runs: &'a [Run],
}

pub async fn compare_with_etcd(arguments: &Arguments, json: bool) -> Result<()> {
    for &case in if arguments.cases.is_empty() { Case::value_variants() } else { &arguments.cases } {
        let mut results = Vec::new();
        for system in [System::Etcd, System::Jesper] {
            results.push((system, select_concurrency(arguments, system, case).await?, Vec::new()));
        }
        for _ in 0..arguments.runs {
            for (system, concurrency, runs) in &mut results {
                runs.push(measure_system(arguments, *system, case, *concurrency).await?);
            }
        }
        print_comparisons(case, &results[1].2, &results[0].2, json)?;
    }
    Ok(())
}

/// Returns the concurrency level with the highest rate.
async fn select_concurrency(arguments: &Arguments, system: System, case: Case) -> Result<usize> {
    let levels = match &arguments.concurrency_levels[..] {
        [] => case.list_concurrency_levels().to_vec(),
        [level] => return Ok(level.get()),
        levels => levels.iter().map(|level| level.get()).collect(),
    };
    let mut best = (0.0, 0);
    for concurrency in levels {
        let rate = measure_system(arguments, system, case, concurrency).await?.operations_per_second;
        best = if rate >= best.0 { (rate, concurrency) } else { best };
    }
    Ok(best.1)
}

fn print_comparisons(case: Case, jesper_runs: &[Run], peer_runs: &[Run], json: bool) -> Result<()> {
    let name = case.to_possible_value().expect("no case is hidden");
    for (suffix, unit, is_rate) in [("", "operations/s", true), ("-cpu", "CPU µs/operation", false)] {
        let [jesper, peer] = [jesper_runs, peer_runs].map(|runs| {
            let mut values = Vec::from_iter(
                runs.iter()
                    .map(|run| if is_rate { run.operations_per_second } else { run.cpu_us_per_operation }),
            );
            values.sort_by(f64::total_cmp);
            values[values.len() / 2]
        });
        let (case, ratio) =
            (format!("{}{suffix}", name.get_name()), if is_rate { jesper / peer } else { peer / jesper });
        if json {
            write_lines(
                std::io::stdout(),
                [Comparison { case, unit, jesper, peer, ratio, jesper_runs, peer_runs }],
            )?;
        } else {
            println!("{case:20} jesper {jesper:9.0}  etcd {peer:9.0}  {unit:17} ratio {ratio:.2}");
        }
    }
    Ok(())
}

async fn measure_system(
    arguments: &Arguments,
    system: System,
    case: Case,
    concurrency: usize,
) -> Result<Run> {
    match system {
        System::Jesper => {
            let default_count =
                std::thread::available_parallelism()?.get().div_ceil(CORES_PER_NODE_OF_EACH_LAB);
            let nodes_per_lab = arguments.nodes_per_lab.unwrap_or(default_count);
            let pool = Arc::new(Pool::open_or_create(
                None,
                &DevLayout::new(LAB_COUNT, nodes_per_lab),
                &arguments.pool,
            )?);
            let executor = PoolExecutor::new(pool.clone());
            executor.create_namespaces([(0, NAMESPACE)].into()).await?;
            let workload = Workload::parse_from(["", "uniform", "--owners=1", "--namespace", NAMESPACE]);
            let shard_count = arguments.shards.unwrap_or(nodes_per_lab.pow(2) as u64);
            split_key_spaces(&pool, &workload, shard_count).await?;
            wait_for_stable_shards(&pool, 0, &workload, shard_count).await?;
            measure_case(&executor, pool.list_process_ids(), case, concurrency, arguments).await
        }
        System::Etcd => {
            let directory = TempDir::with_prefix("jesper-bench-")?;
            let cluster = Arc::new(EtcdCluster::start(&arguments.etcd, directory.path()).await?);
            measure_case(&cluster, cluster.list_process_ids(), case, concurrency, arguments).await
        }
    }
}

async fn measure_case(
    executor: &Arc<impl Executor>,
    mut pids: Vec<u32>,
    case: Case,
    concurrency: usize,
    &Arguments { duration, max_put_mib, .. }: &Arguments,
) -> Result<Run> {
    let mut hashes = BTreeMap::new();
    let preload = (0..PRELOADED_KEY_COUNT).map(|index| create_put(index, SMALL_VALUE_BYTES));
    verify_answers(&run_closed_loop(executor, preload, PRELOAD_CONCURRENCY).await, &mut hashes)?;
    let keys = Vec::from_iter(hashes.keys().cloned());

    pids.push(std::process::id());
    let first_usage = UsageSamples::from_processes(pids.clone());
    let (started_at, start_us) = (Instant::now(), get_time_us());
    let lines = (0..)
        .map_while(move |index| case.create_line(index, &keys, u64::from(max_put_mib) << 20))
        .take_while(move |_| started_at.elapsed() < duration);
    let history = run_closed_loop(executor, lines, concurrency).await;
    let cpu_seconds = UsageSamples::from_processes(pids).compute_usage_since(&first_usage).cpu_seconds;
    let elapsed_us = history.iter().map(|entry| entry.finished_us - start_us).max().unwrap_or(1);

    verify_answers(&history, &mut hashes)?;
    let gets =
        Vec::from_iter(history.iter().rev().take(READ_BACK_COUNT).filter_map(
            |entry| match &entry.trace.action {
                Action::Put(put) => Some(create_get(&put.key)),
                _ => None,
            },
        ));
    verify_answers(&run_closed_loop(executor, gets.into_iter(), 16).await, &mut hashes)?;
    Ok(Run {
        concurrency,
        operations_per_second: history.len() as f64 * 1e6 / elapsed_us as f64,
        cpu_us_per_operation: cpu_seconds * 1e6 / history.len() as f64,
        p99_us: Report::from_history(&history, start_us, 0)
            .operations
            .values()
            .map(|distribution| distribution.p99_us)
            .sum(),
    })
}

/// Records the puts in `hashes`, and compares the reads with it. No key is written twice.
fn verify_answers(history: &[HistoryLine], hashes: &mut BTreeMap<String, Option<Sha256>>) -> Result<()> {
    for HistoryLine { trace, outcome, .. } in history {
        let is_correct = match &trace.action {
            Action::Put(put) => hashes.insert(put.key.clone(), outcome.sha256).is_none(),
            Action::Get { key, .. } => hashes.get(key) == Some(&outcome.sha256),
            Action::Range(range) => {
                let expected = hashes.range(range.start.clone()..).map(|(key, _)| key).take(RANGE_KEY_COUNT);
                outcome.keys.iter().flatten().eq(expected)
            }
            _ => false,
        };
        ensure!(is_correct && outcome.status == Status::Ok, "{trace:?} had the outcome {outcome:?}");
    }
    Ok(())
}

impl Case {
    fn list_concurrency_levels(self) -> &'static [usize] {
        match self {
            Self::SmallPut => &[1024, 4096],
            Self::Get => &[512, 2048],
            Self::LargePut => &[64, 256],
            Self::Range => &[64, 256, 1024],
        }
    }

    /// `keys` are the preloaded keys in order.
    fn create_line(self, index: u64, keys: &[String], max_put_bytes: u64) -> Option<TraceLine> {
        let create_new_put =
            |size| (index * size < max_put_bytes).then(|| create_put(PRELOADED_KEY_COUNT + index, size));
        let keys = &keys[rand::random_range(0..keys.len() - RANGE_KEY_COUNT)..];
        match self {
            Self::SmallPut => create_new_put(SMALL_VALUE_BYTES),
            Self::LargePut => create_new_put(LARGE_VALUE_BYTES),
            Self::Get => Some(create_get(&keys[0])),
            // etcd visits every key up to `end` whatever the limit, so a tight bound is its best case.
            Self::Range => Some(wrap_action(Action::Range(Range {
                owner: 0,
                namespace: NAMESPACE.into(),
                start: keys[0].clone(),
                end: Some(keys[RANGE_KEY_COUNT].clone()),
                limit: Some(RANGE_KEY_COUNT),
                values: true,
            }))),
        }
    }
}

fn create_put(index: u64, size: u64) -> TraceLine {
    wrap_action(Action::Put(Put {
        namespace: NAMESPACE.into(),
        key: format_data_key(index),
        size,
        seed: rand::random(),
    }))
}

fn create_get(key: &str) -> TraceLine {
    wrap_action(Action::Get { owner: 0, namespace: NAMESPACE.into(), key: key.into() })
}

fn wrap_action(action: Action) -> TraceLine {
    TraceLine { at_us: 0, client: 0, lab: 0, action }
}
