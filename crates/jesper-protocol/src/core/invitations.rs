//! Decides whether a `Learn` message makes this node copy a shard, or keep its copy. The copy counts against the
//! owner's limit on this node, so the word of one replica's lab must not cause it.

use std::collections::BTreeMap;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use crate::{SECOND, context::Context, shard::has_lost_replica_majority};

/// Exceeds the interval at which a replica repeats its invitation.
const INVITATION_LIFETIME: u64 = 5 * SECOND;

/// Per shard, the latest invitation that this node's own view does not support.
#[derive(Default)]
pub(super) struct Invitations(BTreeMap<ShardId, (LabId, Timestamp)>);

impl Invitations {
    /// Accepts the invitation of the owner, of two replicas, or of one replica if placement selects this node.
    /// Once fewer than three replicas remain, any other holder's invitation counts as that one replica's.
    pub fn admit_invitation(&mut self, context: &mut Context, from: NodeId, shard: &Shard) -> bool {
        let descriptor = &shard.descriptor;
        if from.lab == descriptor.owner {
            return true;
        }
        if has_lost_replica_majority(context, descriptor) {
            // Learners fail too, and placement then skips them.
            let is_down = |node: &NodeId| context.is_down(node);
            let placed = list_placed_nodes(context, shard, is_down);
            placed.iter().for_each(|node| context.probe_node(*node));
            if placed.contains(&context.me.node) {
                return true;
            }
        }
        if !descriptor.has_replica_node(&from) {
            return false;
        }
        descriptor.replicas.iter().for_each(|replica| context.probe_node(replica.node));
        let is_down_replica = |node: &NodeId| descriptor.has_replica_node(node) && context.is_down(node);
        list_placed_nodes(context, shard, is_down_replica).contains(&context.me.node)
            || self.0.insert(shard.id, (from.lab, context.now)).is_some_and(|(lab, _)| lab != from.lab)
            || !is_enforced(Rule::VerifyInvitation)
    }

    pub fn remove_expired(&mut self, context: &Context) {
        self.0.retain(|_, (_, time)| !context.has_elapsed(*time, INVITATION_LIFETIME));
    }
}

/// Returns the nodes that placement selects if it also skips those for which `is_skipped` holds.
fn list_placed_nodes(context: &Context, shard: &Shard, is_skipped: impl Fn(&NodeId) -> bool) -> Vec<NodeId> {
    let descriptor = &shard.descriptor;
    let is_excluded = |node: &NodeId| {
        is_skipped(node)
            || shard
                .creation
                .iter()
                .flat_map(|creation| &creation.seal.excluded)
                .any(|(other, _)| other == node)
    };
    let labs = context.membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &is_excluded);
    let select_node =
        |nodes: Vec<NodeId>| nodes.into_iter().min_by_key(|node| !descriptor.has_replica_node(node));
    labs.into_iter().filter_map(select_node).collect()
}
