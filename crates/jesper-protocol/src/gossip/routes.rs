//! Spreads successions to the owner's nodes and to all directory nodes, and repairs what they missed.

use std::sync::Arc;

use jesper_types::{Counter, KeyRange, LabId, NodeId, ShardId, Succession, VerifyError};

use super::message::{send_batches, send_message};
use super::overlay::{Group, is_directory_node};
use super::{Gossip, GossipMessage, RequestKind};
use crate::{
    context::Context,
    message::{LineageRequest, PeerMessage},
};

/// The most successions or sizes in the answer to one request. It bounds the receiver's verification time.
const MAX_ANSWER_ITEMS: usize = 256;
/// The most owners that one gossip round repairs.
const MAX_OWNERS_PER_ROUND: usize = 8;
const RECENT_SUCCESSION_COUNT: usize = 64;

impl Gossip {
    /// Spreads a succession that this node, its writer, has certified and added to its directory.
    pub(crate) fn publish_succession(&mut self, context: &mut Context, succession: Arc<Succession>) {
        let recipients = self.overlay.list_neighbours(&[Group::Directory, Group::Lab], context.now);
        send_batches(context, recipients, &[succession], GossipMessage::Successions);
    }

    /// Asks `from` for the successions and sizes of `owner` that this node lacks, at a limited rate.
    pub(crate) fn request_routes(&mut self, context: &mut Context, from: NodeId, owner: LabId) {
        if context.shard_registry.count_shards(&owner) > 0
            && self.admit_request(from, RequestKind::Routes(owner))
        {
            let shards = context.shard_registry.list_shard_ids(&owner);
            let shards = shards.map(|id| (id, self.sizes.get_counter(&id))).collect();
            send_message(context, from, GossipMessage::DirectoryRequest(shards));
        }
    }

    pub(super) fn handle_successions(
        &mut self,
        context: &mut Context,
        from: NodeId,
        successions: Vec<Arc<Succession>>,
    ) {
        let mut accepted = Vec::new();
        for succession in successions {
            let Some(owner) = get_owner(&succession) else { break };
            match context.add_succession(&succession) {
                Ok(is_new) => {
                    accepted.extend(self.mark_forwarded(context, &succession, is_new).then_some(succession))
                }
                Err(error) => {
                    match error {
                        VerifyError::UnknownShard(_) => self.request_routes(context, from, owner),
                        _ => self.request_membership(context, from),
                    }
                    break;
                }
            }
        }
        if self.is_directory_node {
            self.unsent_successions.extend(accepted.iter().map(|succession| (from, succession.clone())));
        }
        accepted.retain(|succession| get_owner(succession) == Some(context.me.node.lab));
        self.forward_items(context, Group::Lab, from, &accepted, GossipMessage::Successions);
    }

    /// Forwards the successions of one tick together, so that the message rate does not grow with the pool's seals.
    pub(super) fn flush_successions(&mut self, context: &mut Context) {
        if self.unsent_successions.is_empty() {
            return;
        }
        let unsent = std::mem::take(&mut self.unsent_successions);
        for neighbour in self.overlay.list_neighbours(&[Group::Directory], context.now) {
            let foreign = unsent.iter().filter(|(source, _)| *source != neighbour);
            let successions = Vec::from_iter(foreign.map(|(_, succession)| succession.clone()));
            send_batches(context, [neighbour], &successions, GossipMessage::Successions);
        }
    }

    pub(super) fn answer_directory_request(
        &self,
        context: &mut Context,
        from: NodeId,
        shards: &[(ShardId, Option<Counter>)],
    ) {
        let (mut successions, mut sizes) = (Vec::new(), Vec::new());
        let needs_sizes = is_directory_node(&context.membership, &from);
        for (shard, counter) in shards {
            successions.extend(context.shard_registry.list_descendants(
                shard,
                &KeyRange::full(),
                MAX_ANSWER_ITEMS - successions.len(),
            ));
            if needs_sizes && sizes.len() < MAX_ANSWER_ITEMS {
                sizes.extend(self.sizes.find_newer_size(shard, *counter));
            }
        }
        send_batches(context, [from], &successions, GossipMessage::Successions);
        send_batches(context, [from], &sizes, GossipMessage::Sizes);
        // The lineage reveals it if `from` follows another seal of a shard than this node does.
        if let Some((unknown, _)) = shards.iter().find(|(shard, _)| !context.shard_registry.has_shard(shard))
        {
            context.send_message(from, PeerMessage::RequestLineage(LineageRequest::from_id(*unknown)));
        }
    }

    /// Returns the checksum of what both this node and `peer` track.
    pub(super) fn compute_directory_checksum(&self, context: &Context, peer: &NodeId) -> u64 {
        if self.shares_directory(context, peer) {
            return self.list_owner_checksums(context).fold(0, |total, (_, checksum)| total ^ checksum);
        }
        if peer.lab == context.me.node.lab { context.shard_registry.get_route_hash(&peer.lab) } else { 0 }
    }

    /// Starts the repair after a summary from `peer` showed a different directory checksum.
    pub(super) fn repair_directory(&mut self, context: &mut Context, peer: NodeId) {
        if self.shares_directory(context, &peer) {
            let checksums = self.list_owner_checksums(context).collect();
            send_message(context, peer, GossipMessage::OwnerChecksums(checksums));
        } else if peer.lab == context.me.node.lab {
            self.request_routes(context, peer, peer.lab);
        }
    }

    pub(super) fn handle_owner_checksums(
        &mut self,
        context: &mut Context,
        from: NodeId,
        mut checksums: Vec<(LabId, u64)>,
    ) {
        checksums.retain(|(owner, checksum)| *checksum != self.get_owner_checksum(context, owner));
        // Rotating the selection keeps owners for which `from` is behind from hiding the others.
        let offset = (self.round * MAX_OWNERS_PER_ROUND).checked_rem(checksums.len()).unwrap_or(0);
        checksums.rotate_left(offset);
        for (owner, _) in checksums.into_iter().take(MAX_OWNERS_PER_ROUND) {
            self.request_routes(context, from, owner);
        }
    }

    pub(super) fn trim_recent_successions(&mut self) {
        self.recent_successions
            .drain(..self.recent_successions.len().saturating_sub(RECENT_SUCCESSION_COUNT));
    }

    /// Returns whether to forward `succession`. A replica has already learned it from its writer, so it forwards
    /// the first copy that reaches it by gossip.
    fn mark_forwarded(&mut self, context: &Context, succession: &Arc<Succession>, is_new: bool) -> bool {
        let parent = succession.parent();
        if !succession.seal.successors.iter().any(|successor| successor.has_replica_node(&context.me.node)) {
            return is_new;
        }
        // The certificate of a copy that is not new has not been verified, unless it equals the stored one.
        let is_first_copy = !self.recent_successions.contains(&parent)
            && context.shard_registry.get_succession(&parent).as_ref() == Some(succession);
        self.recent_successions.extend(is_first_copy.then_some(parent));
        is_first_copy
    }

    pub(super) fn shares_directory(&self, context: &Context, peer: &NodeId) -> bool {
        self.is_directory_node && is_directory_node(&context.membership, peer)
    }

    fn get_owner_checksum(&self, context: &Context, owner: &LabId) -> u64 {
        context.shard_registry.get_route_hash(owner) ^ self.sizes.get_checksum(owner)
    }

    fn list_owner_checksums(&self, context: &Context) -> impl Iterator<Item = (LabId, u64)> {
        context.membership.list_all_labs().map(|lab| (lab.id, self.get_owner_checksum(context, &lab.id)))
    }
}

fn get_owner(succession: &Succession) -> Option<LabId> {
    succession.seal.successors.first().map(|successor| successor.owner)
}
