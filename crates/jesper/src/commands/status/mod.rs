//! `jesper status`: the pool's health, with a next step for each problem.

mod labs;
mod lag;
mod node_reports;
pub mod ok_to_stop;
mod peer_reports;
mod problems;
mod quorum;
mod removed_labs;
mod report;
mod serve;
pub mod shard_reports;
mod survey;
mod versions;

use std::net::SocketAddr;

use anyhow::Result;

use self::report::Report;
pub use self::survey::NodeQueries;
use self::survey::Survey;
use crate::context::{Context, block_on};
use crate::exit::ExitCode;
use crate::rows::ignore_closed_stdout;

#[derive(clap::Args)]
pub struct Arguments {
    /// Check only this lab's nodes, their copies and its shards [default: the whole pool]
    #[arg(long, value_name = "LAB")]
    lab: Option<String>,
    /// Exit with 4 unless the health is `healthy`
    #[arg(long)]
    check: bool,
    /// Keep checking, and serve a read-only page, /metrics and /health [default: 127.0.0.1:9399]
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "127.0.0.1:9399", conflicts_with = "check")]
    serve: Option<SocketAddr>,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    if let Some(address) = arguments.serve {
        return block_on(serve::serve_status(context, arguments.lab.as_deref(), address));
    }
    let survey = block_on(Survey::collect(context, arguments.lab.as_deref()))?;
    let report = Report::new(&survey);
    context.print_result(&report, &report).or_else(ignore_closed_stdout)?;
    if arguments.check && report.health != "healthy" {
        return Err(ExitCode::Unavailable.with_message(format!("the health is {}", report.health)));
    }
    Ok(())
}
