//! Restores the version reservations that this node's disk can have lost, and the lists that have ended others.
//!
//! A node cannot tell whether its disk is old. After each start it therefore votes on no membership change until a
//! bounded number of other labs have reported both. Reservations are unsigned, so it adopts those that two labs report.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{Hash, LabId, MembershipDigest, NodeId, Timestamp, hash_object};

use super::membership::{count_required_reports, select_reporting_nodes};
use super::message::{send_message, send_updates};
use super::overlay::is_directory_node;
use super::{Gossip, GossipMessage};
use crate::MILLISECOND;
use crate::context::Context;
use crate::gossip_message::{LockScope, StoredReservation};
use crate::reservation_table::Claim;

const REQUEST_INTERVAL: u64 = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct ReservationRecovery {
    /// Only a directory node's vote counts, so any other node starts when a command calls it.
    is_requested: bool,
    /// Stays set when a later change raises the quorum.
    is_complete: bool,
    requested_at: Timestamp,
    attempt_count: usize,
    responding_nodes: BTreeSet<NodeId>,
    responding_labs: BTreeSet<LabId>,
    /// The first lab that has reported each reservation.
    reporting_labs: BTreeMap<Hash, LabId>,
}

impl ReservationRecovery {
    fn poll_completion(&mut self, context: &Context) -> bool {
        self.is_complete |= self.responding_labs.len() >= count_required_reports(&context.membership);
        self.is_complete || !is_enforced(Rule::RecoverReservations)
    }
}

impl Gossip {
    /// Returns whether this node may vote on a membership change, and starts the recovery if not.
    pub(crate) fn poll_reservation_recovery(&mut self, context: &Context) -> bool {
        self.reservation_recovery.is_requested = true;
        self.reservation_recovery.poll_completion(context)
    }

    pub(super) fn is_recovering_reservations(&self) -> bool {
        let recovery = &self.reservation_recovery;
        (self.is_directory_node || recovery.is_requested) && !recovery.is_complete
    }

    pub(super) fn request_reservations(&mut self, context: &mut Context) {
        let is_recovering = self.is_recovering_reservations();
        let recovery = &mut self.reservation_recovery;
        if is_recovering
            && context.poll_interval(&mut recovery.requested_at, REQUEST_INTERVAL)
            && !recovery.poll_completion(context)
        {
            for node in select_reporting_nodes(context, recovery.attempt_count) {
                if !recovery.responding_nodes.contains(&node) {
                    let request = GossipMessage::ReservationRequest(self.forwarded.digest.clone());
                    send_message(context, node, request);
                }
            }
            recovery.attempt_count += 1;
        }
    }

    pub(super) fn answer_reservation_request(
        &self,
        context: &mut Context,
        from: NodeId,
        digest: &MembershipDigest,
    ) {
        let updates = self.list_missing_updates(context, digest);
        send_updates(context, [from], &updates);
        let scopes =
            context.membership.list_labs().map(|lab| LockScope::Lab(lab.id)).chain([LockScope::Pool]);
        let reservations = scopes
            .filter_map(|scope| Some((scope, StoredReservation::load(context, scope)?)))
            .filter(|(scope, stored)| stored.is_pending(&context.membership, *scope))
            .collect();
        send_message(context, from, GossipMessage::Reservations(reservations));
    }

    pub(super) fn handle_reservations(
        &mut self,
        context: &mut Context,
        from: NodeId,
        reservations: Vec<(LockScope, StoredReservation)>,
    ) {
        let recovery = &mut self.reservation_recovery;
        if from.lab == context.me.node.lab
            || !is_directory_node(&context.membership, &from)
            || !recovery.responding_nodes.insert(from)
        {
            return;
        }
        recovery.responding_labs.insert(from.lab);
        for (scope, stored) in BTreeMap::from_iter(reservations) {
            if !stored.is_pending(&context.membership, scope) {
                continue;
            }
            let id = hash_object("jesper.reservation", &(scope, &stored));
            let reservation = stored.reservation.clone();
            let claim = Claim { scope, reservation, is_signed: false, discards_rotation: false };
            if *recovery.reporting_labs.entry(id).or_insert(from.lab) != from.lab
                && claim.find_conflict(context, false).is_none()
            {
                stored.save(context, scope);
            }
        }
    }
}
