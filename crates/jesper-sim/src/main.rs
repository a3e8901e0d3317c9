//! The simulator's command line. Exits with 1 if any run violates a property.

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand, builder::PossibleValuesParser, error::ErrorKind};
use jesper_sim::{
    BusyOwnerRun, LoadRun, OPEN_BUG_SCENARIOS, Options, SCENARIOS, ScaleRun, Statistics, Violation, run_seed,
};
use jesper_types::fault_injection::{HAS_SWITCHES, Rule};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Runs seeded simulations of a Jesper pool. RAYON_NUM_THREADS limits the number of threads.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: usize,
    /// Prints every event of one run.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
    /// Disables one safety rule, such as four-receipts. Some runs are then expected to fail.
    #[arg(long, value_name = "RULE")]
    disable: Option<Rule>,
    /// Runs a scripted scenario instead of random faults.
    #[arg(long, value_parser = PossibleValuesParser::new(SCENARIOS.iter().chain(&*OPEN_BUG_SCENARIOS).map(|scenario| scenario.name).chain(["all"])))]
    scenario: Option<String>,
    /// Destroys any number of disks, and checks that each loss is unavoidable and reported.
    #[arg(long, conflicts_with = "scenario")]
    mass_loss: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(Subcommand)]
enum Command {
    /// Runs the main job on machines with a CPU budget, and reports the latencies and the costs per update.
    Load(LoadRun),
    /// Offers one owner a series of rates with hot keys and appends, and reports the latencies and its machines' load.
    BusyOwner(BusyOwnerRun),
    /// Runs a large pool through load, an outage and forks, and reports the messages and peers of its nodes.
    Scale(ScaleRun),
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if !HAS_SWITCHES {
        eprintln!(
            "error: the simulator does not work in the release profile; build it with --profile simulation"
        );
        return ExitCode::from(2);
    }
    if arguments.command.is_some() && (arguments.scenario.is_some() || arguments.mass_loss) {
        let message = "--scenario and --mass-loss cannot precede a subcommand";
        Arguments::command().error(ErrorKind::ArgumentConflict, message).exit();
    }
    let seeds = (0..arguments.count)
        .into_par_iter()
        .with_max_len(1)
        .map(|index| arguments.seed.wrapping_add(index as u64));
    let results: Vec<_> = seeds.flat_map_iter(|seed| run_selection(&arguments, seed)).collect();
    let mut totals = Statistics::default();
    results.iter().flatten().for_each(|statistics| totals.merge_counts(statistics));
    let passed_count = results.iter().flatten().count();
    println!("{totals}{passed_count} of {} runs passed", results.len());
    ExitCode::from(u8::from(passed_count != results.len()))
}

/// Performs the selected runs with `seed`. Prints each violation and returns `None` for it.
fn run_selection(arguments: &Arguments, seed: u64) -> Vec<Option<Statistics>> {
    let options = Options {
        disabled_rule: arguments.disable,
        has_mass_loss: arguments.mass_loss,
        is_tracing: arguments.trace,
    };
    let report_result = |name: &str, result: Result<Statistics, Violation>| {
        result.inspect_err(|violation| println!("{name} seed {seed}: {violation}")).ok()
    };
    match (&arguments.command, &arguments.scenario) {
        (Some(Command::Load(load_run)), _) => vec![report_result("load", load_run.run(seed, options))],
        (Some(Command::BusyOwner(run)), _) => vec![report_result("busy-owner", run.run(seed, options))],
        (Some(Command::Scale(scale_run)), _) => {
            vec![report_result("scale", scale_run.run(seed, options, |report| println!("{report}")))]
        }
        (None, Some(name)) => {
            let open_bugs = OPEN_BUG_SCENARIOS.iter().filter(|scenario| name == scenario.name);
            let scenarios =
                SCENARIOS.iter().filter(|scenario| name == "all" || name == scenario.name).chain(open_bugs);
            scenarios.map(|scenario| report_result(scenario.name, scenario.run(seed, options))).collect()
        }
        (None, None) => vec![report_result("random", run_seed(seed, options))],
    }
}
