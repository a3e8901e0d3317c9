//! `jesper demo`: starts a temporary pool of real node processes and checks each promise on it.

mod forgery;
mod steps;

use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use jesper_admin::{DevLayout, DevNode, DevPool};
use jesper_client::{Client, ProofVerifier};
use jesper_types::{ClientConfig, Membership, NodeId};
use tokio::signal::unix::{SignalKind, signal};

use crate::context::{Context, block_on_io};

const LAB_COUNT: usize = 8;
/// Long enough for a slow or busy machine.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {}

struct Demo<'a> {
    context: &'a Context,
    pool: &'a DevPool,
    /// A client of lab-00, which owns the data.
    owner: Client,
    /// A client of lab-01.
    reader: Client,
    /// Knows only `pool.toml`, like someone outside the pool.
    offline_verifier: ProofVerifier,
}

pub fn run(Arguments {}: Arguments, context: &Context) -> Result<()> {
    block_on_io(async {
        // The handlers exist before the directory does, so that a signal cannot leave it behind.
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let directory = tempfile::Builder::new()
            .prefix("jesper-demo-")
            .tempdir()
            .context("cannot create a temporary directory")?;
        let pool = DevPool::create(
            &directory.path().join("pool"),
            &std::env::current_exe()?,
            &DevLayout::new(LAB_COUNT, 1),
        )?;
        pool.start_all()?;
        let demo = Demo::new(context, &pool)?;
        tokio::select! {
            result = demo.run_steps() => result?,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        }
        pool.kill_all()?;
        directory.close()?;
        let next_step = "Start a pool to work with: jesper dev up --dir pool --detach".into();
        demo.print_step(
            "Done",
            "All five promises held. The temporary pool is stopped and deleted.",
            vec![next_step],
        )
    })
}

impl<'a> Demo<'a> {
    fn new(context: &'a Context, pool: &'a DevPool) -> Result<Self> {
        let connect = |lab_index| -> Result<Client> {
            let config = ClientConfig::load(&pool.get_client_config_path(lab_index))?;
            Ok(Client::from_config(&ClientConfig {
                timeout: context.timeout.or(Some(REQUEST_TIMEOUT)),
                ..config
            })?)
        };
        let offline_verifier = ProofVerifier::new(Membership::load(&pool.get_pool_path())?);
        Ok(Self { context, pool, owner: connect(0)?, reader: connect(1)?, offline_verifier })
    }

    async fn run_steps(&self) -> Result<()> {
        self.print_step(
            "Pool",
            &format!("Started {LAB_COUNT} labs, each with its own keys and node process."),
            Vec::new(),
        )?;
        self.print_step(
            "P1",
            "A saved write has signed receipts from at least 3 of its 5 replicas.",
            self.show_saved_write().await?,
        )?;
        self.print_step(
            "P2",
            "A read is proved and current, or it is refused.",
            self.show_proved_read().await?,
        )?;
        self.print_step("P3", "A range read is proved complete.", self.show_proved_range().await?)?;
        self.print_step(
            "P4",
            "A forgery is rejected and never stored.",
            self.show_rejected_forgery().await?,
        )?;
        self.print_step("P4", "A resubmitted task is counted once.", self.show_single_count().await?)?;
        self.print_step(
            "P5",
            "Two values with one counter produce fork evidence.",
            self.show_fork_evidence().await?,
        )
    }

    fn print_step(&self, step: &str, title: &str, observations: Vec<String>) -> Result<()> {
        let details: String = observations.iter().map(|line| format!("      {line}\n")).collect();
        let result = serde_json::json!({ "step": step, "title": title, "observations": observations });
        self.context.print_result(&result, format!("{step:<5} {title}\n{details}"))
    }

    fn find_node(&self, id: &NodeId) -> Result<&DevNode> {
        self.pool
            .nodes()
            .iter()
            .find(|node| node.id == *id)
            .with_context(|| format!("node {id:?} is not in the demo pool"))
    }
}
