//! `jesper node run`: runs one node in the foreground.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use jesper_node::{LogLimit, Node};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::context::Context;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node directory, which holds node.toml
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
    /// What to log to stderr, such as `debug` or `warn,jesper_net=debug`
    #[arg(long, env = "JESPER_LOG", default_value = "info", value_name = "FILTER")]
    log: Targets,
    /// End together with this process, which started the node as part of a dev pool
    #[arg(long, hide = true)]
    parent_pid: Option<u32>,
}

pub fn run(arguments: Arguments, _: &Context) -> Result<()> {
    arguments.parent_pid.map(jesper_admin::attach_to_parent).transpose()?;
    start_logging(arguments.log);
    Node::load(arguments.directory)?.run(wait_for_stop_signal()).context("the node stopped")
}

pub(super) fn start_logging(filter: Targets) {
    let format = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal());
    // A full disk fails writes to a log file, and reporting that on stderr would panic.
    tracing_subscriber::registry()
        .with(format.log_internal_errors(false))
        .with(LogLimit::default())
        .with(filter)
        .init();
}

pub(super) async fn wait_for_stop_signal() {
    let [mut terminate, mut interrupt] = [SignalKind::terminate(), SignalKind::interrupt()]
        .map(|kind| signal(kind).expect("the signal can be handled"));
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
}
