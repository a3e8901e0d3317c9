//! `jesper completions`: prints a shell completion script.

use anyhow::Result;
use clap::CommandFactory;

use crate::CommandLine;
use crate::context::Context;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut CommandLine::command(), "jesper", &mut script);
    let script = String::from_utf8(script)?;
    context.print_result(&serde_json::json!({ "script": script }), &script)
}
