//! The subcommands. Each module has an `Arguments` type and `run(Arguments, &Context) -> anyhow::Result<()>`.

mod completions;
mod pool_settings;
mod dev;

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a pool for development on this machine
    Dev(dev::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Dev(arguments) => dev::run(arguments, context),
            Self::Completions(arguments) => completions::run(arguments, context),
        }
    }
}
