//! Runs one configuration of the possible loss model and prints its result. Exits with 1 on a violation.

use clap::Parser;
use jesper_model::{check_model, possible_loss::Config};

fn main() -> std::process::ExitCode {
    let config = Config::parse();
    check_model(config, config.mutation.is_some()).print_result()
}
