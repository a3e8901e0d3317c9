//! Erases this node's copies of a removed lab's shards, after the period that the sponsors have signed.
//!
//! The period counts this node's uptime since it learned of it. No wall clock and no other node can therefore shorten
//! it, and a crash or an old disk only lengthens it. An erasure is final: the node never opens that lab's shards again.
//!
//! A node that is cut off can have missed an extension, so it also needs the approvals of a quorum of labs. No node both
//! approves the end of a period and votes for its extension. A published extension therefore excludes an earlier erasure.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::{Lab, LabId, NodeId, PROPOSAL_LEVEL, Timestamp, decode, encode, wire::Refusal};

use super::Core;
use crate::{SECOND, context::Context, message::PeerMessage, shard::LocalShard};

const REQUEST_INTERVAL: u64 = 2 * SECOND;

#[derive(BorshSerialize, BorshDeserialize)]
enum Erasure {
    Pending {
        since_uptime: i64,
    },
    /// Only a crash leaves a shard, which the next tick erases.
    Due,
}

/// What this node has stated about a removed lab's period, in seconds.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct ErasureVotes {
    /// The longest period that it has voted for, which can still be published.
    min_period: u64,
    approved_period: Option<u64>,
}

#[derive(Default)]
pub(super) struct PendingErasures {
    approvals: BTreeMap<LabId, Approvals>,
    /// By recipient and removed lab: the approved period, and the ledger position that must be durable first.
    unsent_approvals: BTreeMap<(NodeId, LabId), (u64, u64)>,
}

#[derive(Default)]
struct Approvals {
    period_seconds: u64,
    nodes: BTreeSet<NodeId>,
    requested_at: Timestamp,
}

impl PendingErasures {
    pub fn add_approval(&mut self, from: NodeId, lab: LabId, period_seconds: u64) {
        let approvals = self.approvals.get_mut(&lab);
        if let Some(approvals) = approvals.filter(|approvals| approvals.period_seconds == period_seconds) {
            approvals.nodes.insert(from);
        }
    }
}

impl Core {
    pub(super) fn erase_removed_labs(&mut self) {
        self.send_erasure_approvals();
        let labs = self.context.membership.list_all_labs();
        for (lab, period_seconds) in
            Vec::from_iter(labs.filter_map(|lab| Some((lab.id, lab.get_erasure_period()?))))
        {
            match read_erasure(&self.context, &lab) {
                None => {
                    let since_uptime = self.ages.get_uptime();
                    write_erasure(&mut self.context, &lab, Erasure::Pending { since_uptime })
                }
                Some(Erasure::Pending { .. }) => {
                    if self.has_period_ended(&lab, period_seconds)
                        && (self.shards.values().any(|local| local.descriptor().owner == lab)
                            || self.damaged_store.removed_labs.quarantined.contains(&lab))
                        && self.poll_erasure_approvals(lab, period_seconds)
                    {
                        // This precedes the erasure in the log. A replica that opened an erased shard would take its own
                        // receipts for proof of an old disk.
                        write_erasure(&mut self.context, &lab, Erasure::Due);
                        self.erasures.approvals.remove(&lab);
                        self.erase_shards(&lab);
                    }
                }
                Some(Erasure::Due) => self.erase_shards(&lab),
            }
        }
    }

    pub(super) fn handle_erasure_request(&mut self, from: NodeId, lab: LabId, period_seconds: u64) {
        let (membership, votes) = (&self.context.membership, read_votes(&self.context, &lab));
        // The recovery fetches an extension that an old disk has lost.
        if membership.get_active_level() >= PROPOSAL_LEVEL
            && membership.get_lab(&lab).and_then(Lab::get_erasure_period) == Some(period_seconds)
            && self.has_period_ended(&lab, period_seconds.max(votes.min_period))
            && self.gossip.poll_reservation_recovery(&self.context)
        {
            write_votes(
                &mut self.context,
                &lab,
                ErasureVotes { approved_period: Some(period_seconds), ..votes },
            );
            let position = self.context.ledger.appended_position();
            self.erasures.unsent_approvals.entry((from, lab)).or_insert((period_seconds, position));
        }
    }

    fn send_erasure_approvals(&mut self) {
        let durable_position = self.context.ledger.durable_position();
        let approvals =
            self.erasures.unsent_approvals.extract_if(.., |_, (_, position)| *position <= durable_position);
        for ((node, lab), (period_seconds, _)) in Vec::from_iter(approvals) {
            match node == self.context.me.node {
                true => self.erasures.add_approval(node, lab, period_seconds),
                false => self.context.send_message(node, PeerMessage::ErasureApproval(lab, period_seconds)),
            }
        }
    }

    fn has_period_ended(&self, lab: &LabId, period_seconds: u64) -> bool {
        match read_erasure(&self.context, lab) {
            Some(Erasure::Pending { since_uptime }) => u64::try_from(self.ages.get_uptime() - since_uptime)
                .is_ok_and(|age| age / SECOND >= period_seconds),
            erasure => erasure.is_some(),
        }
    }

    /// Returns whether a quorum of labs has approved the end of the period, and asks the other directory nodes if not.
    fn poll_erasure_approvals(&mut self, lab: LabId, period_seconds: u64) -> bool {
        let (membership, approvals) =
            (self.context.membership.clone(), self.erasures.approvals.entry(lab).or_default());
        if approvals.period_seconds != period_seconds {
            *approvals = Approvals { period_seconds, ..Default::default() };
        }
        if membership.count_voting_labs(&approvals.nodes) >= membership.compute_lab_quorum()
            || !is_enforced(Rule::ApproveErasure)
        {
            return true;
        }
        if membership.get_active_level() >= PROPOSAL_LEVEL
            && self.context.poll_interval(&mut approvals.requested_at, REQUEST_INTERVAL)
        {
            let nodes = membership.list_labs().flat_map(Lab::list_directory_nodes);
            for node in Vec::from_iter(nodes.filter(|node| !approvals.nodes.contains(node))) {
                match node == self.context.me.node {
                    true => self.handle_erasure_request(node, lab, period_seconds),
                    false => {
                        self.context.send_message(node, PeerMessage::ErasureRequest(lab, period_seconds))
                    }
                }
            }
        }
        false
    }

    fn erase_shards(&mut self, lab: &LabId) {
        self.damaged_store.removed_labs.erased.insert(*lab);
        let (context, mut shard_count) = (&mut self.context, 0);
        for (id, local) in self.shards.extract_if(.., |_, local| local.descriptor().owner == *lab) {
            local.close(context, &Refusal::UnknownShard);
            if context.ledger.get_shard(&id).is_some() {
                context.ledger.erase_shard(&id);
                context.ledger.release_reservation(&id);
                shard_count += 1;
            }
            LocalShard::delete_metadata(context, &id);
            self.ages.replace_shard(&mut context.ledger, &id, &[]);
        }
        if shard_count > 0 {
            tracing::info!(
                lab = context.membership.get_lab_name(lab),
                shard_count,
                "erased the data of a removed lab"
            );
        }
    }
}

/// Returns whether this node has begun to erase the shards of `owner`. Opening one would copy it from a later replica.
pub(super) fn is_erased(context: &Context, owner: &LabId) -> bool {
    context.membership.get_lab(owner).is_some_and(|lab| lab.is_removed())
        && matches!(read_erasure(context, owner), Some(Erasure::Due))
}

/// Records that this node approves no erasure before `period_seconds`. Fails if it has approved the present period's end.
pub(super) fn vote_for_erasure_period(
    context: &mut Context,
    lab: &LabId,
    period_seconds: u64,
) -> Result<(), Refusal> {
    let (votes, present_period) =
        (read_votes(context, lab), context.membership.get_lab(lab).and_then(Lab::get_erasure_period));
    // The votes for a later period show that an earlier approval has found no quorum.
    if is_erased(context, lab) || votes.approved_period.is_some_and(|period| Some(period) >= present_period) {
        let name = context.membership.get_lab_name(lab);
        return Err(Refusal::Invalid(format!(
            "the period of lab {name} has ended, and the erasure of its data has begun"
        )));
    }
    write_votes(context, lab, ErasureVotes { min_period: votes.min_period.max(period_seconds), ..votes });
    Ok(())
}

fn read_votes(context: &Context, lab: &LabId) -> ErasureVotes {
    let bytes = context.ledger.get_metadata(&get_votes_key(lab));
    bytes
        .map(|bytes| decode(bytes).expect("the ledger returns the metadata that was stored"))
        .unwrap_or_default()
}

fn write_votes(context: &mut Context, lab: &LabId, votes: ErasureVotes) {
    if votes != read_votes(context, lab) {
        context.ledger.put_metadata(&get_votes_key(lab), encode(&votes));
    }
}

fn get_votes_key(lab: &LabId) -> Vec<u8> {
    [b"erasure-votes/".as_slice(), &lab.0].concat()
}

fn read_erasure(context: &Context, lab: &LabId) -> Option<Erasure> {
    let bytes = context.ledger.get_metadata(&get_metadata_key(lab))?;
    Some(decode(bytes).expect("the ledger returns the metadata that was stored"))
}

fn write_erasure(context: &mut Context, lab: &LabId, erasure: Erasure) {
    context.ledger.put_metadata(&get_metadata_key(lab), encode(&erasure));
}

fn get_metadata_key(lab: &LabId) -> Vec<u8> {
    [b"erasure/".as_slice(), &lab.0].concat()
}
