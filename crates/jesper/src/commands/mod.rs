//! The subcommands. Each module has an `Arguments` type and `run(Arguments, &Context) -> anyhow::Result<()>`.

mod completions;

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Completions(arguments) => completions::run(arguments, context),
        }
    }
}
