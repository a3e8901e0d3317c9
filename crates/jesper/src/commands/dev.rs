//! `jesper dev`: runs a pool for development, with a process per node.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::{DevHosts, DevLayout, DevNode, DevPool, POOL_FILE_NAME, compute_uneven_node_counts};
use serde::Serialize;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::pool_settings::{SettingsArguments, parse_byte_count};
use crate::context::{Context, block_on};

const RESTART_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: DevCommand,
}

#[derive(clap::Subcommand)]
enum DevCommand {
    /// Create or restart a pool, and report when it is ready
    Up {
        #[command(flatten)]
        pool: PoolDirectory,
        /// Leave the nodes running and exit
        #[arg(long)]
        detach: bool,
        /// Only create the pool's files
        #[arg(long, conflicts_with = "detach")]
        no_start: bool,
        #[command(flatten)]
        layout: Box<LayoutArguments>,
    },
    /// List the nodes and their processes
    Status(PoolDirectory),
    /// Restart stopped nodes
    Start {
        #[command(flatten)]
        pool: PoolDirectory,
        /// Node names, such as lab-00.n01 [default: all]
        #[arg(value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Stop all nodes; their data is kept
    Down(PoolDirectory),
}

#[derive(clap::Args)]
struct PoolDirectory {
    /// Directory of the pool
    #[arg(long = "dir", value_name = "DIRECTORY")]
    directory: PathBuf,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Layout of a new pool")]
struct LayoutArguments {
    /// Number of labs, at least 6 [default: 8]
    #[arg(long, value_name = "N")]
    labs: Option<u16>,
    /// Nodes in each lab, or a range such as 20-80 for uneven labs [default: 2]
    #[arg(long, value_name = "N", value_parser = parse_count_range)]
    nodes_per_lab: Option<(usize, usize)>,
    /// Nodes in lab-00, if it differs from the others
    #[arg(long, value_name = "N")]
    first_lab_nodes: Option<usize>,
    /// Divide the labs into sites that start at these lab indexes, such as 0,3,6
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    lab_sites: Vec<usize>,
    /// Let the nodes run native commands in bubblewrap
    #[arg(long)]
    allow_native: bool,
    /// Tasks that each node runs at once [default: 2]
    #[arg(long, value_name = "N")]
    job_slots: Option<u32>,
    /// Disk limit of each node, such as 10GB
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_count)]
    disk_limit: Option<u64>,
    /// Create the data directories under this directory
    #[arg(long, value_name = "DIRECTORY")]
    data_root: Option<PathBuf>,
    /// Spread the nodes over these hosts instead of loopback
    #[arg(long, value_name = "HOST,...", value_delimiter = ',')]
    hosts: Vec<String>,
    /// How many of the hosts each lab has, in order [default: equally many nodes on each host]
    #[arg(long, value_name = "COUNT,...", value_delimiter = ',', requires = "hosts")]
    hosts_per_lab: Vec<usize>,
    /// Create and start only the nodes of this host
    #[arg(long, value_name = "HOST", requires_all = ["hosts", "seed"])]
    local_host: Option<String>,
    /// First port on each host; a node uses two [default: 7400]
    #[arg(long, value_name = "PORT", requires = "hosts")]
    base_port: Option<u16>,
    /// Derive all keys from this secret, so that every host creates the same pool
    #[arg(long, value_name = "SECRET")]
    seed: Option<String>,
    #[command(flatten)]
    settings: SettingsArguments,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    match arguments.command {
        DevCommand::Up { pool, detach, no_start, layout } => {
            if !pool.directory.join(POOL_FILE_NAME).exists() {
                layout.build_layout()?.create_pool(&pool.directory)?;
            } else if *layout != LayoutArguments::default() {
                eprintln!(
                    "warning: {} already holds a pool, which keeps its layout and settings",
                    pool.directory.display()
                );
            }
            match (no_start, detach) {
                (true, _) => report_pool(&pool.open()?, "created", context),
                (false, true) => start_pool(&pool.open()?.detach(), context),
                (false, false) => block_on(run_in_foreground(pool.open()?, context)),
            }
        }
        DevCommand::Status(pool) => print_nodes(pool.open()?.nodes(), context),
        DevCommand::Start { pool, nodes } => {
            let pool = pool.open()?.detach();
            let mut selected =
                nodes.iter().map(|name| pool.find_node(name)).collect::<Result<Vec<_>, _>>()?;
            if selected.is_empty() {
                selected.extend(pool.nodes());
            }
            pool.start_nodes(selected.iter().copied())?;
            print_nodes(selected, context)
        }
        DevCommand::Down(pool) => {
            let pool = pool.open()?;
            let stopped_count = pool.nodes().iter().filter_map(DevNode::find_pid).count();
            pool.stop_all()?;
            context.print_result(
                &json!({ "stopped_count": stopped_count }),
                format!("Stopped {stopped_count} nodes."),
            )
        }
    }
}

impl PoolDirectory {
    fn open(&self) -> Result<DevPool> {
        let executable = std::env::current_exe().context("cannot find the jesper executable")?;
        Ok(DevPool::open(&self.directory, &executable)?)
    }
}

impl LayoutArguments {
    fn build_layout(&self) -> Result<DevLayout> {
        let mut layout = DevLayout::default();
        let lab_count = self.labs.map_or(layout.node_counts.len(), usize::from);
        let (min_nodes, max_nodes) =
            self.nodes_per_lab.unwrap_or((layout.node_counts[0], layout.node_counts[0]));
        layout.node_counts = compute_uneven_node_counts(lab_count, min_nodes, max_nodes);
        if let Some((count, first_count)) = layout.node_counts.first_mut().zip(self.first_lab_nodes) {
            *count = first_count;
        }
        layout.site_starts.clone_from(&self.lab_sites);
        layout.settings = self.settings.build_settings()?;
        layout.node_options.jobs.allow_native = self.allow_native;
        layout.node_options.jobs.slots = self.job_slots.or(layout.node_options.jobs.slots);
        layout.node_options.disk_limit_bytes = self.disk_limit;
        layout.data_root = self.data_root.as_deref().map(std::path::absolute).transpose()?;
        layout.host_counts.clone_from(&self.hosts_per_lab);
        layout.seed.clone_from(&self.seed);
        layout.hosts = (!self.hosts.is_empty()).then(|| DevHosts {
            names: self.hosts.clone(),
            base_port: self.base_port.unwrap_or(7400),
            local_host: self.local_host.clone(),
        });
        Ok(layout)
    }
}

async fn run_in_foreground(pool: DevPool, context: &Context) -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let mut child_exit = signal(SignalKind::child())?;
    start_pool(&pool, context)?;
    eprintln!("Press Ctrl-C to stop the pool.");
    loop {
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            _ = child_exit.recv() => pool.reap_children(),
        }
        if pool.nodes().iter().all(|node| node.find_pid().is_none()) {
            return Ok(());
        }
    }
    Ok(pool.stop_all()?)
}

fn start_pool(pool: &DevPool, context: &Context) -> Result<()> {
    pool.start_all()?;
    // A restarted pool can have lost shards or revoked the admin key, and must keep running regardless.
    let readiness = pool.wait_until_readable(context.timeout.unwrap_or(RESTART_TIMEOUT));
    let readiness = readiness.map_err(|error| eprintln!("warning: {:#}", anyhow::Error::new(error)));
    report_pool(pool, if readiness.is_ok() { "ready" } else { "running" }, context)
}

fn report_pool(pool: &DevPool, state: &str, context: &Context) -> Result<()> {
    let (node_count, client_config) = (pool.nodes().len(), pool.get_client_config_path(0));
    let quoted_path = shlex::try_quote(&client_config.to_string_lossy())?.into_owned();
    context.print_result(
        &json!({ "state": state, "node_count": node_count, "pool": pool.get_pool_path(), "client_config": client_config }),
        format!("The pool is {state}, with {node_count} nodes here. To use it as lab-00:\n  export JESPER_CONFIG={quoted_path}"),
    )
}

#[derive(Serialize)]
struct NodeRow<'a> {
    lab: &'a str,
    node: &'a str,
    pid: Option<u32>,
    address: std::net::SocketAddr,
    metrics_address: Option<std::net::SocketAddr>,
    data_directory: &'a Path,
    log: PathBuf,
}

fn print_nodes<'a>(nodes: impl IntoIterator<Item = &'a DevNode>, context: &Context) -> Result<()> {
    let create_row = |node: &'a DevNode| NodeRow {
        lab: &node.lab_name,
        node: &node.name,
        pid: node.find_pid(),
        address: node.listen_address,
        metrics_address: node.metrics_address,
        data_directory: &node.data_directory,
        log: node.get_log_path(),
    };
    let rows: Vec<_> = nodes.into_iter().map(create_row).collect();
    context.print_list(&rows, ["NODE", "PID", "ADDRESS", "DATA DIRECTORY"], |row| {
        let pid = row.pid.map_or("stopped".into(), |pid| pid.to_string());
        [row.node.into(), pid, row.address.to_string(), row.data_directory.display().to_string()]
    })
}

fn parse_count_range(text: &str) -> Result<(usize, usize)> {
    let (min_text, max_text) = text.split_once('-').unwrap_or((text, text));
    let (min_count, max_count) = (min_text.parse()?, max_text.parse()?);
    ensure!(min_count <= max_count, "expected N or MIN-MAX with MIN at most MAX");
    Ok((min_count, max_count))
}
