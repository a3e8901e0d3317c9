//! The default number of tasks that a node runs at once.

use jesper_types::{Membership, NodeId};

/// Divides half of a machine's cores among the nodes that its lab lists at that host. Each gets at least one.
pub fn count_slots(membership: &Membership, node: &NodeId, core_count: usize) -> u32 {
    let host = membership.get_node_host(node);
    let mut nodes = membership.list_lab_nodes(&node.lab);
    nodes.retain(|other| membership.get_node_host(other) == host);
    let index = nodes.iter().position(|other| other == node).unwrap_or(0);
    core_count.div_ceil(2).saturating_sub(index).div_ceil(nodes.len().max(1)).max(1) as u32
}
