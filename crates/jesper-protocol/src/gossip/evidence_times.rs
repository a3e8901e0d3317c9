//! Finds out when other labs first held a fork, so that a new node or disk does not restart an ended penalty.
//!
//! A node sends its own time to directory nodes of other labs, and those that held the item earlier answer with theirs.

use std::collections::BTreeMap;

use jesper_types::{Evidence, Hash, LabId, NodeId, Timestamp};

use super::{Gossip, GossipMessage, message::send_message, overlay, penalties::is_penalty_running};
use crate::context::Context;

/// The offender and one accomplice cannot shorten a penalty.
const CONFIRMING_LAB_COUNT: usize = 3;
const QUERIED_LAB_COUNT: usize = 5;
const MAX_QUERIED_ITEMS_PER_ROUND: usize = 4;

/// The state of the queries about one fork whose penalty still runs on this node.
#[derive(Default)]
pub(super) struct TimeQuery {
    attempt_count: u32,
    next_round: usize,
    earlier_times: BTreeMap<LabId, Timestamp>,
}

impl Gossip {
    /// Sends the due queries. The interval of each one doubles, because a recent fork gets no answer.
    pub(super) fn query_evidence_times(&mut self, context: &mut Context) {
        let mut previous_queries = std::mem::take(&mut self.time_queries);
        let mut item_count = 0;
        for (id, (evidence, first_held_at)) in self.evidence.iter_with_ids() {
            if evidence.as_fork().is_none() || !is_penalty_running(context, *first_held_at) {
                continue;
            }
            let query =
                self.time_queries.entry(*id).or_insert(previous_queries.remove(id).unwrap_or_default());
            if query.next_round > self.round || item_count == MAX_QUERIED_ITEMS_PER_ROUND {
                continue;
            }
            let first_index = query.attempt_count as usize * QUERIED_LAB_COUNT;
            for index in first_index..first_index + QUERIED_LAB_COUNT {
                if let Some(node) = overlay::select_foreign_node(&context.membership, &context.me.node, index)
                {
                    send_message(
                        context,
                        node,
                        GossipMessage::ExcessEvidence(evidence.clone(), *first_held_at),
                    );
                }
            }
            query.next_round = self.round.saturating_add(2usize.saturating_pow(query.attempt_count));
            query.attempt_count += 1;
            item_count += 1;
        }
    }

    /// Handles the `time` at which `from`, a node of another lab, first held the evidence `id`.
    pub(super) fn compare_evidence_time(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: Hash,
        time: Timestamp,
    ) {
        let Some((evidence, first_held_at)) = self.evidence.get_item(&id).cloned() else { return };
        if time > first_held_at {
            return send_message(context, from, GossipMessage::ExcessEvidence(evidence, first_held_at));
        }
        let query = self.time_queries.get_mut(&id);
        let Some(query) = query.filter(|_| overlay::is_directory_node(&context.membership, &from)) else {
            return;
        };
        query.earlier_times.entry(from.lab).and_modify(|known| *known = time.min(*known)).or_insert(time);
        let mut times = Vec::from_iter(query.earlier_times.values().copied());
        times.sort_unstable();
        if let Some(&time) = times.get(CONFIRMING_LAB_COUNT - 1).filter(|time| **time < first_held_at) {
            self.evidence.set_first_held_at(context, &id, time);
            let offender = evidence.offender();
            let is_fork = |item: &Evidence| item.as_fork().is_some() && item.offender() == offender;
            let times = self.evidence.iter().filter(|(item, _)| is_fork(item)).map(|(_, time)| time);
            self.penalties.correct_start(context, offender, first_held_at, times.fold(time, u64::max));
        }
    }
}
