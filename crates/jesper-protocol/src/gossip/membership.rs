//! Applies, persists and forwards membership updates.
//!
//! A peer can have been misled by a replaced root key while it was down. An update that such a key can have signed is
//! therefore applied only once several labs report it, or if it is published here and passes this node's own checks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jesper_store::Ledger;
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{
    Evidence, Hash, Incarnation, LabId, LabRevision, MAX_MEMBERSHIP_RESPONSE_BYTES, MembershipDigest,
    MembershipError, MembershipUpdate, NodeId, decode, encode, get_own_level,
};

use super::message::{compute_checksum, count_fitting_items, send_message, send_updates};
use super::overlay::{Group, is_directory_node, select_foreign_node};
use super::{Gossip, GossipMessage, RequestKind};
use crate::context::Context;
use crate::message::{MembershipCheckMessage, PeerMessage};

/// Certificates and node lists, in one entry because they depend on each other's order. Incarnations change more
/// often, so each node's has its own entry, whose key extends this one and therefore sorts after it.
const METADATA_KEY: &[u8] = b"gossip/membership";

/// Bounds the requests for one update in a large pool.
const MAX_REPORTING_LABS: usize = 5;
const MAX_REPORTS_PER_LAB: usize = 1024;

/// The labs that hold updates which this node has not applied.
#[derive(Default)]
pub(super) struct UpdateReports {
    update_ids: BTreeMap<LabId, BTreeSet<Hash>>,
    /// They know of a new root key of this node's lab, and so possibly of new data keys.
    pub own_rotation_holders: BTreeSet<LabId>,
}

impl UpdateReports {
    /// Returns the number of labs that have reported `update_id`.
    fn add_report(&mut self, lab: LabId, update_id: Hash) -> usize {
        let ids = self.update_ids.entry(lab).or_default();
        if ids.len() >= MAX_REPORTS_PER_LAB {
            ids.clear();
        }
        ids.insert(update_id);
        self.update_ids.values().filter(|ids| ids.contains(&update_id)).count()
    }
}

impl Gossip {
    /// Applies the valid ones among a client's `updates`, and returns the first error. The next tick forwards them.
    pub(crate) fn publish_membership(
        &mut self,
        context: &mut Context,
        updates: Vec<MembershipUpdate>,
    ) -> Result<(), MembershipError> {
        self.apply_membership_updates(context, None, updates)
    }

    /// As [`Self::publish_membership`], but the updates can also come from the node `sender`, which has applied them.
    pub(super) fn apply_membership_updates(
        &mut self,
        context: &mut Context,
        sender: Option<NodeId>,
        updates: Vec<MembershipUpdate>,
    ) -> Result<(), MembershipError> {
        let mut membership = (*context.membership).clone();
        let (mut result, mut has_changed_nodes) = (Ok(()), false);
        for update in updates {
            let generation = membership.generation();
            let signing_lab = update.get_signing_lab().filter(|lab| membership.get_lab(lab).is_some());
            let record_effect = |gossip: &mut Self, membership: &jesper_types::Membership| {
                if let Some((sender, lab)) = sender.zip(signing_lab)
                    && membership.generation() == generation
                {
                    gossip.divergent_labs.record_ineffective_update(sender.lab, lab, &update);
                }
            };
            let check = match sender {
                None => membership.check_new_update(&update, &context.verifier),
                Some(sender) => match membership.identify_undated_update(&update, &context.verifier) {
                    Some(id) if !self.confirm_update(context, sender.lab, id, &update) => {
                        record_effect(self, &membership);
                        continue;
                    }
                    _ => Ok(()),
                },
            };
            match (check.and_then(|()| membership.apply_update(&update, &context.verifier)), &update) {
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
            record_effect(self, &membership);
        }
        if has_changed_nodes {
            let count_rotations = |membership: &jesper_types::Membership| {
                membership.get_lab(&context.me.node.lab).map(|lab| lab.get_current_list().rotations.len())
            };
            if count_rotations(&membership) != count_rotations(&context.membership) {
                self.update_reports.own_rotation_holders.clear();
            }
            let mut all_updates = membership.list_missing_updates(&MembershipDigest::default());
            all_updates.retain(|update| !matches!(update, MembershipUpdate::Incarnation(_)));
            record_active_level(&mut context.ledger, &membership);
            context.ledger.put_metadata(METADATA_KEY, encode(&all_updates));
            context.shard_registry.add_first_shards(&membership);
        }
        if membership.generation() != context.membership.generation() {
            context.membership = Arc::new(membership);
        }
        if has_changed_nodes {
            context.record_retirements();
        }
        result
    }

    pub(crate) fn list_missing_updates(
        &self,
        context: &Context,
        digest: &MembershipDigest,
    ) -> Vec<MembershipUpdate> {
        let mut updates = context.membership.list_missing_updates(digest);
        jesper_types::order_updates_for_response(&mut updates);
        updates.truncate(count_fitting_items(&updates, MAX_MEMBERSHIP_RESPONSE_BYTES));
        updates
    }

    /// Asks `from` for the updates that this node lacks, at a limited rate.
    pub(crate) fn request_membership(&mut self, context: &mut Context, from: NodeId) {
        if self.admit_request(from, RequestKind::Membership) {
            let digest = self.divergent_labs.restrict_digest(from.lab, &self.forwarded.digest);
            send_message(context, from, GossipMessage::MembershipRequest(digest));
        }
    }

    pub(crate) fn answer_membership_check(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: u64,
        revision: &LabRevision,
    ) {
        let Some(lab) = context.membership.get_lab(&from.lab) else { return };
        let updates = lab.list_updates_after(revision);
        if updates.is_empty() || self.admit_answer(from.lab) {
            context.send_message(
                from,
                PeerMessage::MembershipCheck(MembershipCheckMessage::Answer { id, updates }),
            );
        }
    }

    /// The answer does not count while this node has not accepted the root key rotation that it reports.
    pub(crate) fn record_check_answer(&self, context: &mut Context, from: NodeId, id: u64) {
        if !self.update_reports.own_rotation_holders.contains(&from.lab) {
            context.membership_check.record_answer(from, id, context.now);
        }
    }

    /// Sends the membership check's requests before level 6. A request has no response if this node lacks nothing, so
    /// the reply to a summary marks its end.
    pub(crate) fn send_membership_checks(&self, context: &mut Context) {
        for node in context.membership_check.take_unsent_requests() {
            let digest = context.membership.compute_lab_digest(&context.me.node.lab);
            send_message(context, node, GossipMessage::MembershipRequest(digest));
            self.send_summary(context, node, false);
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
        record_active_level(&mut context.ledger, &context.membership);
        context.shard_registry.add_first_shards(&context.membership);
        context.record_retirements();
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
        send_updates(context, recipients, &updates);
    }

    /// Records that `lab` holds `update`. Returns whether enough labs do, and asks further ones if not.
    fn confirm_update(
        &mut self,
        context: &mut Context,
        lab: LabId,
        id: Hash,
        update: &MembershipUpdate,
    ) -> bool {
        if self.update_reports.add_report(lab, id) >= count_required_reports(&context.membership)
            || !is_enforced(Rule::RequireUpdateReports)
        {
            return true;
        }
        if matches!(update, MembershipUpdate::NodeList(list) if list.compute_lab_id() == context.me.node.lab)
        {
            self.update_reports.own_rotation_holders.insert(lab);
        }
        for node in select_reporting_nodes(context, self.round) {
            self.request_membership(context, node);
        }
        false
    }

    fn rebuild_overlay(&mut self, context: &Context) {
        self.overlay.rebuild(&context.membership, context.me.node);
        self.is_directory_node = is_directory_node(&context.membership, &context.me.node);
    }
}

/// A process that lacks the active level writes none of its formats.
fn record_active_level(ledger: &mut Ledger, membership: &jesper_types::Membership) {
    ledger.raise_level(membership.get_active_level().min(get_own_level()));
}

/// In a small pool, these labs and this node's form a quorum.
pub(super) fn count_required_reports(membership: &jesper_types::Membership) -> usize {
    MAX_REPORTING_LABS.min(membership.compute_lab_quorum() - 1)
}

/// Returns directory nodes of other labs. Consecutive values of `attempt` select each of them in turn.
pub(super) fn select_reporting_nodes(context: &Context, attempt: usize) -> BTreeSet<NodeId> {
    let indexes = attempt * MAX_REPORTING_LABS..(attempt + 1) * MAX_REPORTING_LABS;
    indexes.filter_map(|index| select_foreign_node(&context.membership, &context.me.node, index)).collect()
}

/// The state of the membership when its changes were last forwarded.
#[derive(Default)]
pub(super) struct ForwardedMembership {
    pub generation: u64,
    pub digest: MembershipDigest,
    pub checksum: u64,
}

impl ForwardedMembership {
    fn new(context: &Context) -> Self {
        let digest = context.membership.compute_digest();
        Self { generation: context.membership.generation(), checksum: compute_checksum(&digest), digest }
    }
}
