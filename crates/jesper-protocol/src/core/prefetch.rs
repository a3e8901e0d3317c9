//! Loads the records that a message needs before it is handled, so that the handler does not block on the disk.

use std::{collections::BTreeMap, time::Duration};

use jesper_store::{FinishedRead, ReadTicket};
use jesper_types::*;

use super::Core;
use crate::{
    audit::prefetch_audited_records,
    message::{PeerMessage, ShardMessage},
};

/// A further audit message of the lab is dropped, and its sender repeats it.
const MAX_WAITING_AUDITS_PER_LAB: usize = 64;

/// The audit messages that wait for the disk. They need no order, so they delay no other message.
#[derive(Default)]
pub(super) struct WaitingAudits(BTreeMap<LabId, Vec<(NodeId, PeerMessage, Option<ReadTicket>)>>);

impl WaitingAudits {
    pub fn has_ready_audit(&self) -> bool {
        self.0.values().flatten().any(|(_, _, ticket)| !ReadTicket::is_pending(ticket))
    }
}

impl Core {
    /// Completes a read from [`jesper_store::Ledger::take_disk_read`] that took `latency`.
    pub fn finish_disk_read(&mut self, read: FinishedRead, latency: Duration) {
        self.dirty.extend(self.context.ledger.finish_disk_read(read, latency));
        self.has_background_work |= self.context.ledger.can_resume_background_work();
    }

    /// Returns a ticket if `message` is a commit that replaces records outside the page cache.
    pub(super) fn prefetch_commit(&mut self, from: NodeId, message: &PeerMessage) -> Option<ReadTicket> {
        let PeerMessage::Shard(id, ShardMessage::Append { commit, .. }) = message else { return None };
        let local = self.context.ledger.is_cache_cold().then(|| self.shards.get(id))??;
        (local.descriptor().owner == from.lab)
            .then(|| local.prefetch_replaced_records(&mut self.context, commit.body.mutations()))?
    }

    /// Returns `message`, unless it is an audit message that must wait for the disk.
    pub(super) fn defer_audit(&mut self, from: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        let PeerMessage::Audit(id, audit) = &message else { return Some(message) };
        if !self.shards.get(id).is_some_and(|local| local.descriptor().has_replica_node(&from)) {
            return Some(message);
        }
        let ticket = prefetch_audited_records(&mut self.context.ledger, id, from.lab, audit);
        if ticket.is_none() {
            return Some(message);
        }
        let waiting = self.waiting_audits.0.entry(from.lab).or_default();
        if waiting.len() < MAX_WAITING_AUDITS_PER_LAB {
            waiting.push((from, message, ticket));
        }
        None
    }

    /// Returns an audit message whose records are loaded, from a lab that satisfies `has_share`.
    pub(super) fn take_ready_audit(
        &mut self,
        has_share: impl Fn(&Self, LabId) -> bool,
    ) -> Option<(NodeId, PeerMessage)> {
        self.waiting_audits.0.retain(|_, waiting| !waiting.is_empty());
        let (lab, index) = self.waiting_audits.0.iter().find_map(|(&lab, waiting)| {
            let index = waiting.iter().position(|(_, _, ticket)| !ReadTicket::is_pending(ticket))?;
            has_share(self, lab).then_some((lab, index))
        })?;
        let (from, message, _) = self.waiting_audits.0.get_mut(&lab)?.remove(index);
        Some((from, message))
    }
}
