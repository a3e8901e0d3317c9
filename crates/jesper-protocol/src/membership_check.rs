//! Decides whether this node may have missed a revocation, because it was down, paused or cut off.
//!
//! Replicas cannot check a value's data key, so the writer saves no new private value until it has fetched the
//! membership from the replicas of three labs. Until then it also denies no write for a data key that it lacks.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{LabId, NodeId, QUORUM_SIZE, Timestamp};

use crate::{MILLISECOND, SECOND, timer::has_elapsed};

const MAX_SILENCE: u64 = 3 * SECOND;
const REQUEST_INTERVAL: u64 = 500 * MILLISECOND;

#[derive(Default)]
pub(crate) struct MembershipCheck {
    /// When the last message from another lab arrived.
    received_at: Timestamp,
    /// The nodes that the next call of `take_due_requests` considers.
    candidates: BTreeSet<NodeId>,
    request_times: BTreeMap<NodeId, Timestamp>,
    responding_labs: BTreeSet<LabId>,
}

impl MembershipCheck {
    pub fn is_current(&self, now: Timestamp) -> bool {
        self.responding_labs.len() + 1 >= QUORUM_SIZE && !has_elapsed(now, self.received_at, MAX_SILENCE)
    }

    /// Returns whether gossip should request a message from another lab, so that the next write needs no new check.
    pub fn needs_message(&self, now: Timestamp) -> bool {
        self.is_current(now) && has_elapsed(now, self.received_at, MAX_SILENCE / 2)
    }

    pub fn record_message(&mut self, now: Timestamp) {
        self.expire_responses(now);
        self.received_at = now;
    }

    pub fn add_candidates(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.candidates.extend(nodes);
    }

    /// Returns the nodes to ask now.
    pub fn take_due_requests(&mut self, now: Timestamp) -> BTreeSet<NodeId> {
        let mut nodes = std::mem::take(&mut self.candidates);
        if !nodes.is_empty() {
            // Otherwise the first response would end the silence, and discard its own request.
            self.record_message(now);
        }
        nodes.retain(|node| {
            !self.responding_labs.contains(&node.lab)
                && self.request_times.get(node).is_none_or(|time| has_elapsed(now, *time, REQUEST_INTERVAL))
        });
        self.request_times.extend(nodes.iter().map(|node| (*node, now)));
        nodes
    }

    pub fn record_response(&mut self, from: NodeId) {
        if self.request_times.remove(&from).is_some() {
            self.responding_labs.insert(from.lab);
        }
    }

    fn expire_responses(&mut self, now: Timestamp) {
        if has_elapsed(now, self.received_at, MAX_SILENCE) {
            self.request_times.clear();
            self.responding_labs.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    #[test]
    fn three_requested_responses_count_until_a_silence() {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let nodes = Vec::from_iter(pool.membership.list_nodes().take(3));
        let mut check = MembershipCheck::default();
        for now in [SECOND, 10 * SECOND] {
            assert!(!check.is_current(now));
            check.record_message(now);
            nodes.iter().for_each(|node| check.record_response(*node));
            for expected_count in [3, 0] {
                check.add_candidates(nodes.clone());
                assert_eq!(check.take_due_requests(now).len(), expected_count);
            }
            for node in &nodes {
                assert!(!check.is_current(now));
                check.record_response(*node);
            }
            assert!(check.is_current(now + SECOND));
        }
    }
}
