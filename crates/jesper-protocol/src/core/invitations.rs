//! Decides whether a `Learn` message makes this node copy a shard, or keep its copy. The copy counts against the
//! owner's limit on this node, so the word of one replica's lab must not cause it.

use std::collections::BTreeMap;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use crate::{SECOND, context::Context};

/// Exceeds the interval at which a replica repeats its invitation.
const INVITATION_LIFETIME: u64 = 5 * SECOND;

/// Per shard, the latest invitation that this node's own view does not support.
#[derive(Default)]
pub(super) struct Invitations(BTreeMap<ShardId, (LabId, Timestamp)>);

impl Invitations {
    /// Accepts the invitation of the owner, of two replicas, or of one replica if placement selects this node.
    pub fn admit_invitation(&mut self, context: &mut Context, from: NodeId, shard: &Shard) -> bool {
        let descriptor = &shard.descriptor;
        if !descriptor.has_replica_node(&from) {
            return from.lab == descriptor.owner;
        }
        descriptor.replicas.iter().for_each(|replica| context.probe_node(replica.node));
        is_placed_on_this_node(context, shard)
            || self.0.insert(shard.id, (from.lab, context.now)).is_some_and(|(lab, _)| lab != from.lab)
            || !is_enforced(Rule::VerifyInvitation)
    }

    pub fn remove_expired(&mut self, context: &Context) {
        self.0.retain(|_, (_, time)| !context.has_elapsed(*time, INVITATION_LIFETIME));
    }
}

/// Returns whether placement selects this node once it skips the replicas that this node cannot reach.
fn is_placed_on_this_node(context: &Context, shard: &Shard) -> bool {
    let descriptor = &shard.descriptor;
    let is_excluded = |node: &NodeId| {
        descriptor.has_replica_node(node) && context.is_down(node)
            || shard
                .creation
                .iter()
                .flat_map(|creation| &creation.seal.excluded)
                .any(|(other, _)| other == node)
    };
    let labs = context.membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &is_excluded);
    labs.into_iter().any(|nodes| {
        nodes.into_iter().min_by_key(|node| !descriptor.has_replica_node(node)) == Some(context.me.node)
    })
}
