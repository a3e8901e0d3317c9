//! `jesper node`: adds, changes, drains, retires and lists nodes, and runs one.

use std::net::SocketAddr;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::NodeOptions;
use jesper_types::work::WorkerSettings;
use jesper_types::{MIN_LAB_COUNT, MembershipError, NodeId, NodeState, SecretKey};
use serde::Serialize;
use serde_json::json;

use super::lab_session::LabArguments;
use super::node_drain::{join_owner_names, list_dependent_shards, wait_for_drain};
use super::pool_settings::parse_byte_count;
use super::status::ok_to_stop::check_stop;
use crate::context::{Context, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: NodeCommand,
}

#[derive(clap::Subcommand)]
enum NodeCommand {
    /// Run a node in the foreground until SIGTERM or SIGINT
    Run(Box<super::node_run::Arguments>),
    /// Give a stopped node whose data is lost a new store in its empty data directory, or accept a backup there
    ReplaceDisk(super::node_replace_disk::Arguments),
    /// Create a node's directory and add the node to the lab
    Add(Box<AddArguments>),
    /// Change a node's advertised address or weight, or cancel its drain
    Set {
        #[command(flatten)]
        node: NodeArguments,
        #[command(flatten)]
        changes: NodeChanges,
    },
    /// Move a node's shards to other nodes; keep it running until they have moved
    Drain {
        #[command(flatten)]
        node: NodeArguments,
        /// Return only when other nodes hold all the node's shards
        #[arg(long, conflicts_with = "offline")]
        wait: bool,
    },
    /// Revoke a drained node for good
    Retire {
        #[command(flatten)]
        node: NodeArguments,
        /// Retire a node that still has shards, because it is destroyed or compromised
        #[arg(long)]
        force: bool,
        /// State that the node is switched off, and retire it although most of the pool does not respond; running nodes that miss their retirements can serve old values
        #[arg(long, requires = "force", conflicts_with = "offline")]
        without_quorum: bool,
    },
    /// Check that every shard of these nodes keeps five of its six members without them
    OkToStop {
        /// The nodes that stop together: NAME in this client's lab, or LAB.NAME
        #[arg(value_name = "NAME", required = true)]
        names: Vec<String>,
    },
    /// List the pool's nodes
    List,
}

#[derive(clap::Args)]
struct NodeArguments {
    /// The node's name within its lab: lowercase letters, digits and '-'
    name: String,
    #[command(flatten)]
    lab: LabArguments,
}

#[derive(clap::Args)]
struct AddArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// The address at which other labs reach the node
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
    /// The local address [default: the advertised port on all interfaces]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// The address of the Prometheus metrics [default: the port plus 2000, on loopback]
    #[arg(long, value_name = "IP:PORT")]
    metrics_listen: Option<SocketAddr>,
    /// The node's share of the shards is proportional to this [default: 100]
    #[arg(long)]
    weight: Option<u32>,
    /// The node refuses writes at this size, such as 700GB
    #[arg(long, value_name = "SIZE", value_parser = parse_byte_count)]
    disk_limit: Option<u64>,
    /// Run other labs' native commands in bubblewrap
    #[arg(long)]
    allow_native: bool,
}

#[derive(clap::Args)]
#[group(required = true)]
struct NodeChanges {
    /// The address at which other labs reach the node
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// The node's share of the shards is proportional to this
    #[arg(long)]
    weight: Option<u32>,
    /// Cancel a drain
    #[arg(long)]
    active: bool,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    match arguments.command {
        NodeCommand::Run(arguments) => super::node_run::run(*arguments, context),
        NodeCommand::ReplaceDisk(arguments) => super::node_replace_disk::run(arguments, context),
        NodeCommand::Add(arguments) => block_on(add_node(*arguments, context)),
        NodeCommand::Set { node, changes } => block_on(change_node(node, changes, context)),
        NodeCommand::Drain { node, wait } => block_on(drain_node(node, wait, context)),
        NodeCommand::Retire { node, force, without_quorum } => {
            block_on(retire_node(node, force, without_quorum, context))
        }
        NodeCommand::OkToStop { names } => block_on(check_stop(&names, context)),
        NodeCommand::List => block_on(list_nodes(context)),
    }
}

async fn add_node(arguments: AddArguments, context: &Context) -> Result<()> {
    let NodeArguments { name, lab } = arguments.node;
    let options = NodeOptions {
        weight: arguments.weight,
        listen_address: arguments.listen,
        metrics_address: arguments.metrics_listen,
        data_directory: None,
        disk_limit_bytes: arguments.disk_limit,
        jobs: WorkerSettings { allow_native: arguments.allow_native, ..WorkerSettings::default() },
    };
    let mut session = lab.open_setup_session(context).await?;
    session.lab.add_node(&name, &arguments.address, SecretKey::generate(), &options)?;
    let directory = session.lab.get_node_directory(&name);
    let next_step = match session.lab.get_membership() {
        Ok(_) => "Move it to the node's machine, and run `jesper node run --dir DIRECTORY` there.",
        Err(_) => "Leave it there until `jesper lab join` has added the pool config.",
    };
    let text = format!("Added node {name} with the directory {}.\n{next_step}", directory.display());
    session.commit_list(json!({ "node": name, "directory": directory }), text).await
}

async fn change_node(
    NodeArguments { name, lab }: NodeArguments,
    changes: NodeChanges,
    context: &Context,
) -> Result<()> {
    let mut session = lab.open_setup_session(context).await?;
    let entry = session.lab.get_node_mut(&name)?;
    entry.address = changes.address.unwrap_or(entry.address.clone());
    entry.weight = changes.weight.unwrap_or(entry.weight);
    if changes.active {
        entry.state = NodeState::Active;
    }
    let text = format!("Node {name} is {} at {} with weight {}.", entry.state, entry.address, entry.weight);
    session.commit_list(json!({ "node": name }), text).await
}

async fn drain_node(
    NodeArguments { name, lab }: NodeArguments,
    should_wait: bool,
    context: &Context,
) -> Result<()> {
    let mut session = lab.open_session(context).await?;
    let entry = session.lab.get_node_mut(&name)?;
    entry.state = NodeState::Draining;
    let node = NodeId { key: entry.key, lab: session.lab.id() };
    let other_lab_count =
        session.lab.get_membership()?.list_labs().filter(|lab| lab.id != node.lab && lab.weight > 0).count();
    if other_lab_count < MIN_LAB_COUNT && !session.lab.list().nodes.iter().any(|entry| entry.is_active()) {
        return Err(MembershipError::TooFewLabs(other_lab_count))
            .context("no node could take this node's shards; add one first");
    }
    let text = format!(
        "Node {name} is draining. Keep it running, and retire it after `jesper node drain {name} --wait`."
    );
    session.commit_list(json!({ "node": name, "state": NodeState::Draining }), text).await?;
    if !should_wait {
        return Ok(());
    }
    let client = session.connect(session.lab.get_membership()?).await?;
    // Releases the lock on the lab directory, because a drain can take hours.
    drop(session);
    wait_for_drain(&client, &node, &name).await
}

async fn retire_node(
    NodeArguments { name, lab }: NodeArguments,
    is_forced: bool,
    skips_quorum: bool,
    context: &Context,
) -> Result<()> {
    let mut session = lab.open_session(context).await?;
    session.skips_retirement_quorum = skips_quorum;
    let node = NodeId { lab: session.lab.id(), key: session.lab.retire_node(&name)? };
    if let Ok(membership) = session.lab.get_membership()
        && !is_forced
    {
        ensure!(
            session.is_online,
            "--offline cannot check that node {name} is drained; check `jesper status`, then add --force"
        );
        let client = session.connect(membership).await?;
        let shards = list_dependent_shards(&client, &node).await?;
        let own_shard_count = shards.iter().filter(|shard| shard.descriptor.owner == node.lab).count();
        ensure!(
            own_shard_count == 0,
            "{own_shard_count} shards of this lab need node {name} as their writer, because they have fewer than four usable replicas or no other node of the lab is up; wait until `jesper status` shows their repair, or add --force if it is destroyed"
        );
        let (shard_count, owners) = (shards.len(), join_owner_names(&client, &shards));
        ensure!(
            shard_count == 0,
            "node {name} is still a replica of {shard_count} shards, or holds a copy that they need (owners: {owners}); run `jesper node drain {name} --wait` first, or add --force if it is destroyed"
        );
        ensure!(
            session.lab.list().nodes.iter().any(|entry| !entry.is_retired()),
            "node {name} is the lab's last node, and only a node of the lab repairs the lab's shards; add one first, or add --force if it is destroyed"
        );
    }
    let text = format!("Node {name} is retired. Stop it and delete its directory.");
    session.commit_list(json!({ "node": name, "state": NodeState::Retired }), text).await
}

#[derive(Serialize)]
struct NodeRow<'a> {
    lab: &'a str,
    node: String,
    state: NodeState,
    address: &'a str,
    weight: u32,
}

async fn list_nodes(context: &Context) -> Result<()> {
    let client = context.connect()?.records().clone();
    client.refresh_membership().await?;
    let membership = client.get_membership();
    let entries = membership.list_all_labs().flat_map(|lab| lab.nodes.iter().map(move |entry| (lab, entry)));
    let rows = entries.map(|(lab, entry)| NodeRow {
        lab: &lab.name,
        node: membership.get_node_name(&NodeId { lab: lab.id, key: entry.key }),
        state: entry.state,
        address: &entry.address,
        weight: entry.weight,
    });
    context.print_list(&rows.collect::<Vec<_>>(), ["NODE", "STATE", "ADDRESS", "WEIGHT"], |row| {
        [row.node.clone(), row.state.to_string(), row.address.into(), row.weight.to_string()]
    })
}
