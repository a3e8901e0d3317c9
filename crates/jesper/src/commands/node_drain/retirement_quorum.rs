//! Keeps a minority of the pool from retiring a majority that still runs.
//!
//! Nodes that miss their retirements renew each other's leases while they are more than half of the directory nodes in
//! their own lists. No message tells them from destroyed nodes, so only their operators can.

use std::collections::BTreeSet;

use anyhow::Result;
use futures::stream::{FuturesUnordered, StreamExt};
use jesper_client::RecordClient;
use jesper_types::{Lab, Membership, NodeId, NodeList};

use crate::exit::ExitCode;

/// Returns the nodes that `list` retires, and that are still directory nodes in `membership`.
pub fn list_retired_directory_nodes(membership: &Membership, list: &NodeList) -> Vec<NodeId> {
    let mut nodes = membership.list_directory_nodes(&list.compute_lab_id());
    nodes.retain(|node| list.nodes.iter().any(|entry| entry.key == node.key && entry.is_retired()));
    nodes
}

/// Fails if `list` retires a directory node while too few directory nodes respond. Without such a retirement, a
/// minority cannot force a seal. The membership of `client` must be current.
pub async fn check_retirement_quorum(client: &RecordClient, list: &NodeList) -> Result<()> {
    let membership = client.get_membership();
    let retired_nodes = list_retired_directory_nodes(&membership, list);
    if retired_nodes.is_empty() {
        return Ok(());
    }
    let nodes = membership.list_labs().flat_map(Lab::list_directory_nodes);
    let mut probes =
        FuturesUnordered::from_iter(nodes.map(async |node| client.get_node_status(node).await.map(|_| node)));
    let (node_count, mut responding_nodes) = (probes.len(), BTreeSet::new());
    while let Some(result) = probes.next().await {
        responding_nodes.extend(result);
        if membership.can_end_leases(&responding_nodes) {
            return Ok(());
        }
    }
    if membership.is_only_unconfirmed_retirement(list, &responding_nodes) {
        return Ok(());
    }
    let names = Vec::from_iter(retired_nodes.iter().map(|node| membership.get_node_name(node))).join(", ");
    Err(ExitCode::Unavailable.with_message(format!(
        "only {} of the pool's {node_count} directory nodes respond, so {names} could keep serving old values as current after its retirement; nothing was published. Reconnect them, or make sure that it is switched off, and add --without-quorum to `jesper node retire --force` or `jesper pool publish`",
        responding_nodes.len()
    )))
}
