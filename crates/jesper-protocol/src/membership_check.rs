//! Decides whether this node may have missed a confirmed revocation, because it was down, paused or cut off.
//!
//! Replicas can check neither a value's data key nor when its author was revoked. The writer therefore signs a write
//! only if three of the shard's replicas have answered requests for its lab's updates that it sent at most one period
//! before the write arrived. A command that misses a node of the lab confirms a revocation one period after four
//! replicas of each shard hold it. Those include two of the three, and so an honest one.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    Descriptor, LabRevision, MEMBERSHIP_CHECK_LEVEL, MEMBERSHIP_CHECK_PERIOD_US, NodeId, QUORUM_SIZE,
    REPLICA_COUNT, Timestamp,
};

use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{MembershipCheckMessage, PeerMessage},
    timer::has_elapsed,
};

const RENEWAL_INTERVAL: u64 = MEMBERSHIP_CHECK_PERIOD_US / 2;
const RETRY_INTERVAL: u64 = 500 * MILLISECOND;
/// A replica's answer is renewed for this long after a write, so that the next write does not wait for it.
const RENEWAL_DURATION: u64 = 60 * SECOND;

type ReplicaNodes = [NodeId; REPLICA_COUNT];

pub(crate) struct MembershipCheck {
    /// A request's id is its time plus this random number, so an answer to an earlier process has no valid time.
    id_offset: u64,
    exchanges: BTreeMap<NodeId, Exchange>,
    /// Before level 6, gossip sends the requests to these nodes.
    unsent_requests: BTreeSet<NodeId>,
}

struct Exchange {
    created_at: Timestamp,
    needed_at: Timestamp,
    requested_at: Timestamp,
    /// One period after the latest answered request was sent.
    expires_at: Timestamp,
}

impl MembershipCheck {
    pub fn new(id_offset: u64) -> Self {
        Self { id_offset, exchanges: BTreeMap::new(), unsent_requests: BTreeSet::new() }
    }

    pub fn take_unsent_requests(&mut self) -> BTreeSet<NodeId> {
        std::mem::take(&mut self.unsent_requests)
    }

    pub fn record_answer(&mut self, from: NodeId, id: u64, now: Timestamp) {
        let sent_at = id.wrapping_sub(self.id_offset);
        if let Some(exchange) = self.exchanges.get_mut(&from)
            && (exchange.created_at..=now).contains(&sent_at)
        {
            exchange.expires_at = exchange.expires_at.max(sent_at + MEMBERSHIP_CHECK_PERIOD_US);
        }
    }

    /// Before level 6 an answer has no id, and counts for the latest request.
    pub fn record_answer_without_id(&mut self, from: NodeId) {
        if let Some(exchange) = self.exchanges.get_mut(&from) {
            exchange.expires_at = exchange.requested_at + MEMBERSHIP_CHECK_PERIOD_US;
        }
    }

    fn compute_expiry(&self, replicas: ReplicaNodes) -> Timestamp {
        let mut times =
            replicas.map(|node| self.exchanges.get(&node).map_or(0, |exchange| exchange.expires_at));
        times.sort_unstable();
        times[REPLICA_COUNT + 1 - QUORUM_SIZE]
    }

    /// Returns those of `replicas` that must get a request now.
    fn poll_replicas(&mut self, replicas: ReplicaNodes, now: Timestamp) -> Vec<NodeId> {
        let interval = if now < self.compute_expiry(replicas) { RENEWAL_INTERVAL } else { RETRY_INTERVAL };
        let is_due = |node: &NodeId| {
            let new_exchange = Exchange { created_at: now, needed_at: now, requested_at: 0, expires_at: 0 };
            let exchange = self.exchanges.entry(*node).or_insert(new_exchange);
            exchange.needed_at = now;
            crate::timer::poll_interval(now, &mut exchange.requested_at, interval)
        };
        replicas.into_iter().filter(is_due).collect()
    }

    /// Returns the replicas of recent writes that must get a request now.
    fn poll_renewals(&mut self, now: Timestamp) -> Vec<NodeId> {
        self.exchanges.retain(|_, exchange| !has_elapsed(now, exchange.needed_at, RENEWAL_DURATION));
        let poll_exchange = |(node, exchange): (&NodeId, &mut Exchange)| {
            crate::timer::poll_interval(now, &mut exchange.requested_at, RENEWAL_INTERVAL).then_some(*node)
        };
        self.exchanges.iter_mut().filter_map(poll_exchange).collect()
    }
}

impl Context {
    /// Returns whether every replica understands a [`MembershipCheckMessage`]. Otherwise the check uses gossip.
    pub fn uses_check_messages(&self) -> bool {
        self.membership.get_active_level() >= MEMBERSHIP_CHECK_LEVEL
    }

    /// This node holds every revocation that was confirmed before the returned time, as far as the shard of
    /// `descriptor` is concerned.
    pub fn get_membership_check_expiry(&self, descriptor: &Descriptor) -> Timestamp {
        self.membership_check.compute_expiry(descriptor.replicas.map(|replica| replica.node))
    }

    /// Returns whether the check of `descriptor` is current, and starts or renews it if that is due.
    pub fn poll_membership_check(&mut self, descriptor: &Descriptor) -> bool {
        let nodes =
            self.membership_check.poll_replicas(descriptor.replicas.map(|replica| replica.node), self.now);
        let is_current = self.now < self.get_membership_check_expiry(descriptor);
        self.send_check_requests(nodes, !is_current);
        is_current
    }

    pub fn renew_membership_checks(&mut self) {
        let nodes = self.membership_check.poll_renewals(self.now);
        self.send_check_requests(nodes, false);
    }

    /// Returns whether this node holds exactly `revision` of the lab of `node`.
    pub fn has_lab_revision(&self, node: &NodeId, revision: &LabRevision) -> bool {
        self.membership.get_lab(&node.lab).is_some_and(|lab| lab.compute_revision() == *revision)
    }

    pub fn count_own_revoked_keys(&self) -> usize {
        self.membership.get_lab(&self.me.node.lab).map_or(0, jesper_types::Lab::count_revoked_keys)
    }

    fn send_check_requests(&mut self, nodes: Vec<NodeId>, is_urgent: bool) {
        if !self.uses_check_messages() {
            return self.membership_check.unsent_requests.extend(nodes);
        }
        let lab = self.membership.get_lab(&self.me.node.lab).filter(|_| !nodes.is_empty());
        let Some(revision) = lab.map(jesper_types::Lab::compute_revision) else { return };
        let id = self.now.wrapping_add(self.membership_check.id_offset);
        for node in nodes {
            let request = PeerMessage::MembershipCheck(MembershipCheckMessage::Request { id, revision });
            if is_urgent {
                self.send_message(node, request)
            } else {
                self.send_with_next_batch(node, request)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    const START_TIME: Timestamp = 100 * SECOND;
    const ID_OFFSET: u64 = 1 << 40;

    fn start_check() -> (MembershipCheck, ReplicaNodes) {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let replicas = std::array::from_fn(|index| pool.labs[index + 1].get_node(0));
        let mut check = MembershipCheck::new(ID_OFFSET);
        assert_eq!(check.poll_replicas(replicas, START_TIME), replicas);
        assert_eq!(check.poll_replicas(replicas, START_TIME), []);
        (check, replicas)
    }

    #[test]
    fn check_expires_one_period_after_the_requests_that_three_replicas_answered() {
        let (mut check, replicas) = start_check();
        for node in &replicas[..3] {
            assert_eq!(check.compute_expiry(replicas), 0);
            check.record_answer(*node, START_TIME + ID_OFFSET, START_TIME + 4 * SECOND);
        }
        let later_time = START_TIME + 30 * SECOND;
        assert_eq!(check.poll_renewals(later_time).len(), REPLICA_COUNT);
        for node in &replicas[..2] {
            check.record_answer(*node, later_time + ID_OFFSET, later_time);
        }
        assert_eq!(check.compute_expiry(replicas), START_TIME + MEMBERSHIP_CHECK_PERIOD_US);
        assert_eq!(check.poll_renewals(START_TIME + RENEWAL_DURATION), []);
    }

    #[test]
    fn answers_to_another_process_and_future_ids_do_not_count() {
        let (mut check, replicas) = start_check();
        for id in [START_TIME, START_TIME + ID_OFFSET + SECOND] {
            replicas.iter().for_each(|node| check.record_answer(*node, id, START_TIME));
        }
        assert_eq!(check.compute_expiry(replicas), 0);
    }
}
