//! The `jesper` binary: parses the command line, runs one command and maps its error to an exit code.

mod commands;
mod connection;
mod context;
mod exit;
mod output;
mod progress;
mod rows;

use clap::Parser;
use jesper_local_files::{input_file, output_file};

use crate::commands::Command;
use crate::context::Context;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Verifiable shared storage and batch compute for labs that do not trust each other.
#[derive(Parser)]
#[command(name = "jesper", version, after_help = exit::EXIT_CODE_HELP)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    context: Context,
}

fn main() -> std::process::ExitCode {
    jesper_jobs::sandbox::run_compiler_if_requested();
    let CommandLine { command, context } = CommandLine::parse();
    match command.run(&context) {
        Ok(()) => std::process::ExitCode::SUCCESS,
        Err(error) => exit::report_error(&error, context.json),
    }
}
