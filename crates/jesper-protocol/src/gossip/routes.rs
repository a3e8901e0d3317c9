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
/// An answer then has room for the descendants of each seal too.
const MAX_SEALS_PER_REQUEST: usize = MAX_ANSWER_ITEMS / 4;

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
                Ok(is_new) => accepted.extend((is_new && owner == context.me.node.lab).then_some(succession)),
                Err(error) => {
                    match error {
                        VerifyError::UnknownShard(_) => self.request_routes(context, from, owner),
                        _ => self.request_membership(context, from),
                    }
                    break;
                }
            }
        }
        self.forward_items(context, Group::Lab, from, &accepted, GossipMessage::Successions);
    }

    /// Until level 6 is active, a neighbour may drop an announcement, so it gets the successions themselves.
    pub(super) fn announce_seals(&mut self, context: &mut Context) {
        let (seals, me) = (std::mem::take(&mut context.unannounced_seals), context.me.node);
        if context.membership.get_active_level() >= 6 {
            return self.forward_items(context, Group::Directory, me, &seals, GossipMessage::Seals);
        }
        let successions = Vec::from_iter(
            seals.iter().filter_map(|[parent, _]| context.shard_registry.get_succession(parent)),
        );
        self.forward_items(context, Group::Directory, me, &successions, GossipMessage::Successions);
    }

    /// Asks `from` for those of its new `seals` that this node lacks. A succession is 35 times as large as its announcement,
    /// and a flood would deliver it three times.
    pub(super) fn request_successions(
        &self,
        context: &mut Context,
        from: NodeId,
        mut seals: Vec<[ShardId; 2]>,
    ) {
        let registry = &context.shard_registry;
        seals.retain(|[parent, successor]| {
            self.shares_directory(context, &from)
                && registry.has_shard(parent)
                && !registry.has_shard(successor)
        });
        for part in seals.chunks(MAX_SEALS_PER_REQUEST) {
            let shards = part.iter().map(|[parent, _]| (*parent, self.sizes.get_counter(parent))).collect();
            send_message(context, from, GossipMessage::DirectoryRequest(shards));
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
