//! Applies, persists and forwards membership updates.

use std::sync::Arc;

use jesper_types::{
    Evidence, Incarnation, MAX_MEMBERSHIP_RESPONSE_BYTES, MembershipDigest, MembershipError,
    MembershipUpdate, NodeId, decode, encode,
};

use super::message::{compute_checksum, count_fitting_items, send_batches, send_message};
use super::overlay::{Group, is_directory_node};
use super::{Gossip, GossipMessage, RequestKind};
use crate::context::Context;

/// Certificates and node lists, in one entry because they depend on each other's order. Incarnations change more
/// often, so each node's has its own entry, whose key extends this one and therefore sorts after it.
const METADATA_KEY: &[u8] = b"gossip/membership";

impl Gossip {
    /// Applies the valid ones among `updates`, and returns the first error. The next tick forwards them.
    pub(crate) fn publish_membership(
        &mut self,
        context: &mut Context,
        updates: Vec<MembershipUpdate>,
    ) -> Result<(), MembershipError> {
        let mut membership = (*context.membership).clone();
        let (mut result, mut has_changed_nodes) = (Ok(()), false);
        for update in updates {
            match (membership.apply_update(&update, &context.verifier), &update) {
                (Ok(false), _) => {}
                (Ok(true), MembershipUpdate::Incarnation(notice)) => {
                    let key = [METADATA_KEY, &encode(&notice.member.node)].concat();
                    context.ledger.put_metadata(&key, encode(std::slice::from_ref(&update)));
                }
                (Ok(true), _) => has_changed_nodes = true,
                (Err(error), _) => {
                    if let MembershipUpdate::NodeList(list) = &update
                        && let Some(conflict) = membership.prove_root_conflict(list)
                    {
                        // This fails if `list` is forged.
                        let _ = self.publish_evidence(context, Evidence::RootConflict(conflict.into()));
                    }
                    result = result.and(Err(error));
                }
            }
        }
        if has_changed_nodes {
            let mut all_updates = membership.list_missing_updates(&MembershipDigest::default());
            all_updates.retain(|update| !matches!(update, MembershipUpdate::Incarnation(_)));
            context.ledger.put_metadata(METADATA_KEY, encode(&all_updates));
            context.directory.add_first_shards(&membership);
        }
        if membership.generation() != context.membership.generation() {
            context.membership = Arc::new(membership);
        }
        result
    }

    pub(crate) fn list_missing_updates(
        &self,
        context: &Context,
        digest: &MembershipDigest,
    ) -> Vec<MembershipUpdate> {
        let mut updates = context.membership.list_missing_updates(digest);
        updates.truncate(count_fitting_items(&updates, MAX_MEMBERSHIP_RESPONSE_BYTES));
        updates
    }

    /// Asks `from` for the updates that this node lacks, at a limited rate.
    pub(crate) fn request_membership(&mut self, context: &mut Context, from: NodeId) {
        if self.admit_request(from, RequestKind::Membership) {
            send_message(context, from, GossipMessage::MembershipRequest(self.forwarded.digest.clone()));
        }
    }

    /// Sends the due requests of the membership check. A request has no response if this node lacks nothing, so the
    /// reply to a summary marks its end.
    pub(crate) fn send_membership_checks(&self, context: &mut Context) {
        for node in context.membership_check.take_due_requests(context.now) {
            send_message(context, node, GossipMessage::MembershipRequest(self.forwarded.digest.clone()));
            self.send_summary(context, node);
        }
    }

    /// Applies the persisted updates and announces this node's incarnation.
    pub(super) fn restore_membership(&mut self, context: &mut Context) {
        for (_, value) in context.ledger.list_metadata(METADATA_KEY) {
            let updates: Vec<MembershipUpdate> =
                decode(&value).expect("the ledger returns the bytes that were stored");
            // An update fails only if it contradicts one from the node's config files, which then prevails.
            let _ =
                Arc::make_mut(&mut context.membership).apply_confirmed_updates(&updates, &context.verifier);
        }
        context.directory.add_first_shards(&context.membership);
        self.forwarded = ForwardedMembership::new(context);
        self.rebuild_overlay(context);
        if context.me.incarnation > 0 {
            let notice = context.key.sign(&context.membership.pool_id(), Incarnation { member: context.me });
            // This fails only for a node that its lab has not listed, and no peer accepts such a node.
            let _ = self.publish_membership(context, vec![MembershipUpdate::Incarnation(notice.into())]);
        }
    }

    /// Sends the changes since the last tick. Coalescing them bounds the traffic that one lab can cause.
    pub(super) fn forward_membership(&mut self, context: &mut Context) {
        if self.forwarded.generation == context.membership.generation() {
            return;
        }
        let updates = context.membership.list_missing_updates(&self.forwarded.digest);
        self.forwarded = ForwardedMembership::new(context);
        // The old neighbours are included, so that a retired node learns of its retirement.
        let mut recipients = self.overlay.list_neighbours(&[Group::Pool], context.now);
        if !updates.iter().all(|update| matches!(update, MembershipUpdate::Incarnation(_))) {
            self.rebuild_overlay(context);
            recipients.extend(self.overlay.list_neighbours(&[Group::Pool], context.now));
        }
        send_batches(context, recipients, &updates, GossipMessage::Membership);
    }

    fn rebuild_overlay(&mut self, context: &Context) {
        self.overlay.rebuild(&context.membership, context.me.node);
        self.is_directory_node = is_directory_node(&context.membership, &context.me.node);
    }
}

/// The state of the membership when its changes were last forwarded.
#[derive(Default)]
pub(super) struct ForwardedMembership {
    generation: u64,
    digest: MembershipDigest,
    pub checksum: u64,
}

impl ForwardedMembership {
    fn new(context: &Context) -> Self {
        let digest = context.membership.compute_digest();
        Self { generation: context.membership.generation(), checksum: compute_checksum(&digest), digest }
    }
}
