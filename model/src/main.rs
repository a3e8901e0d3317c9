//! Runs one model configuration and prints its result. Exits with 1 on a violation.

use std::process::ExitCode;

use clap::Parser;
use jesper_model::{Config, check_model};

fn main() -> ExitCode {
    let config = Config::parse();
    check_model(config, config.mutation.is_some()).print_result()
}
