//! `compare`: runs Jesper and a peer alternately, and prints a line per case.

mod etcd;
mod etcd_cases;

use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

#[derive(clap::Subcommand)]
pub enum Peer {
    /// Saved puts, fresh gets and ranges against a five-member etcd
    Etcd(etcd_cases::Arguments),
    /// Tree updates against commonware's QMDB, which is built on first use
    Tree(TreeArguments),
}

#[derive(clap::Args)]
pub struct TreeArguments {
    /// The Jesper source directory [default: the one from which this program was built]
    #[arg(long, hide_default_value = true, default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))]
    source: PathBuf,
    /// Passed to experiments/tree-peers: --leaves N, --runs N, --seconds S, --variant NAME
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    options: Vec<String>,
}

pub async fn compare_with_peer(peer: Peer, json: bool) -> Result<()> {
    match peer {
        Peer::Etcd(arguments) => etcd_cases::compare_with_etcd(&arguments, json).await,
        Peer::Tree(arguments) => compare_trees(arguments, json),
    }
}

/// The peer's dependencies are large, so it lives in a crate outside the workspace.
fn compare_trees(arguments: TreeArguments, json: bool) -> Result<()> {
    let manifest = arguments.source.join("experiments/tree-peers/Cargo.toml");
    ensure!(manifest.exists(), "{} does not exist; pass --source with a Jesper checkout", manifest.display());
    let mut command = Command::new("cargo");
    command
        .args(["run", "--release", "--locked", "--manifest-path"])
        .arg(manifest)
        .arg("--")
        .args(arguments.options);
    let status = command.args(json.then_some("--json")).status().context("cannot run cargo")?;
    ensure!(status.success(), "the tree comparison failed: {status}");
    Ok(())
}
