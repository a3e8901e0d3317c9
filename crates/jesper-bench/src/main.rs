//! The load generator, history checker and peer comparisons. `docs/internals/benchmarks.md` is its manual.

mod burst;
mod check;
mod compare;
mod executor;
mod forks;
mod liar;
mod measurement;
mod outage;
mod overlap;
mod phases;
mod pool;
mod presplit;
mod relay;
mod report;
mod resources;
mod run;
mod scheduler;
mod slowest;
mod threads;
mod trace;
mod value;
mod workload;

use std::io::{ErrorKind, Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, bail, ensure};
use clap::Parser;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::check::{CheckOptions, ClockOffset, Violation, check_history};
use crate::report::{Merge, Report};
use crate::trace::{read_lines, write_lines};

const MAX_PRINTED_VIOLATIONS: usize = 20;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// The history grows by 60 MB a second, and huge pages save its page faults.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; 11] = b"thp:always\0";

/// Generates load for a Jesper pool, checks every answer against the promises, and compares with peers.
#[derive(Parser)]
#[command(name = "jesper-bench", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    /// Print results as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print a workload's trace
    Generate(workload::Workload),
    /// Generate a workload and replay it, on a new pool by default
    Run(Box<run::RunArguments>),
    /// Run a plan of consecutive workloads on a running dev pool
    Phases(phases::Arguments),
    /// Replay a trace against a running dev pool
    Replay(run::ReplayArguments),
    /// Check a history against the promises; several files are joined in order
    Check {
        #[arg(required = true, value_name = "HISTORY")]
        histories: Vec<PathBuf>,
        /// For each history, the bounds of a common reference clock minus its machine's clock
        #[arg(long, value_name = "MIN:MAX", value_delimiter = ',', allow_hyphen_values = true)]
        clock_offsets_us: Vec<ClockOffset>,
        #[command(flatten)]
        options: CheckOptions,
    },
    /// Run a node that lies, instead of `jesper node run`
    Lie(liar::Arguments),
    /// Relay packets between emulated machines, for benchmarks/wide_area.py
    #[command(hide = true)]
    Relay(relay::Arguments),
    /// Merge the reports of the parts of one run
    Merge {
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
    },
    /// Run Jesper and a peer alternately
    #[command(subcommand)]
    Compare(compare::Peer),
}

fn main() -> ExitCode {
    // With RUST_BACKTRACE set, each refused operation would capture a backtrace under one global lock.
    // SAFETY: no other thread exists yet.
    unsafe { std::env::set_var("RUST_LIB_BACKTRACE", "0") };
    jesper_jobs::sandbox::run_compiler_if_requested();
    let Err(error) = run_until_signal(CommandLine::parse()) else { return ExitCode::SUCCESS };
    if error.downcast_ref::<std::io::Error>().is_none_or(|error| error.kind() != ErrorKind::BrokenPipe) {
        eprintln!("error: {error:#}");
    }
    ExitCode::FAILURE
}

/// A signal drops the command instead of ending the process, so that its nodes stop and its files are removed.
fn run_until_signal(CommandLine { command, json }: CommandLine) -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        if !matches!(command, Command::Run(_) | Command::Compare(compare::Peer::Etcd(_))) {
            return run_command(command, json).await;
        }
        let (mut terminate, mut interrupt) =
            (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        tokio::select! {
            result = run_command(command, json) => result,
            _ = terminate.recv() => bail!("stopped by SIGTERM"),
            _ = interrupt.recv() => bail!("stopped by SIGINT"),
        }
    })
}

async fn run_command(command: Command, json: bool) -> Result<()> {
    match command {
        Command::Generate(workload) => {
            workload.validate_options()?;
            Ok(write_lines(stdout().lock(), workload.generate_preload(1).chain(workload.generate_trace()))?)
        }
        Command::Run(arguments) => print_report(&run::run_workload(*arguments).await?, json),
        Command::Phases(arguments) => require_no_violations(&phases::run_phases(arguments).await?.violations),
        Command::Replay(arguments) => print_report(&run::replay_trace(arguments).await?, json),
        Command::Check { histories, clock_offsets_us: offsets, options } => {
            ensure!(
                offsets.is_empty() || offsets.len() == histories.len(),
                "--clock-offsets-us has {} offsets for {} histories",
                offsets.len(),
                histories.len()
            );
            let mut history = Vec::new();
            for (index, path) in histories.iter().enumerate() {
                let offset = offsets.get(index).copied().unwrap_or_default();
                history.extend(read_lines(path)?.into_iter().map(|entry| offset.convert_times(entry)));
            }
            let violations = check_history(&history, options);
            if json {
                let result = json!({"operation_count": history.len(), "violation_count": violations.len(), "violations": violations});
                write_lines(stdout(), [result])?;
            } else {
                writeln!(stdout(), "operations: {}\nviolations: {}", history.len(), violations.len())?;
            }
            require_no_violations(&violations)
        }
        Command::Lie(arguments) => liar::run_lying_node(arguments),
        Command::Relay(arguments) => relay::run_relay(arguments),
        Command::Merge { reports } => {
            let mut merged = Report::default();
            for path in reports {
                let parts = read_lines(&path)?;
                ensure!(!parts.is_empty(), "{} is empty: its part did not finish", path.display());
                parts.into_iter().for_each(|part| merged.merge_part(part));
            }
            print_report(&merged, json)
        }
        Command::Compare(peer) => compare::compare_with_peer(peer, json).await,
    }
}

fn print_report(report: &Report, json: bool) -> Result<()> {
    if json { write_lines(stdout(), [report]) } else { writeln!(stdout(), "{report}") }?;
    require_no_violations(&report.violations)
}

fn require_no_violations(violations: &[Violation]) -> Result<()> {
    for Violation { promise, line, message } in violations.iter().take(MAX_PRINTED_VIOLATIONS) {
        let location = line.map(|line| format!(" on line {line}")).unwrap_or_default();
        eprintln!("{promise:?} violated{location}: {message}");
    }
    ensure!(violations.is_empty(), "the promises were violated");
    Ok(())
}
