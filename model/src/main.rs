//! Runs one model configuration and prints its result. Exits with 1 on a violation.

use std::process::ExitCode;

use clap::Parser;
use jesper_model::{Config, check_model};

fn main() -> ExitCode {
    let outcome = check_model(Config::parse());
    let Some((invariant, actions)) = outcome.violation else {
        println!("no violation in {} states", outcome.state_count);
        return ExitCode::SUCCESS;
    };
    println!("violated after {} states: {invariant}", outcome.state_count);
    for action in actions {
        println!("  {action:?}");
    }
    ExitCode::FAILURE
}
