//! A writer sends its commits to one busy replica per group in batches. The other four certify them, and the busy machine
//! wakes, syncs and answers once per batch (journal/put-tail.md). To the replica these are only delayed messages.

use std::collections::{BTreeMap, VecDeque};

use jesper_types::{Descriptor, NodeId, Timestamp};

use super::{Outbox, Output};
use crate::{MILLISECOND, context::Context, message::PeerMessage};

const MAX_DEFERRAL: u64 = 200 * MILLISECOND;
/// A replica that has been silent for this long is down or stalled, or its writer has too few commits for a batch.
const MAX_SILENCE: u64 = 2 * MAX_DEFERRAL;
/// A batch of this size leaves at once, so that it still fits in a datagram.
const MAX_BATCH_BYTES: usize = 24 << 10;

#[derive(Default)]
pub(crate) struct DeferredCommits {
    /// The expected delay on each node that has recently reported a busy machine.
    pub busy_nodes: BTreeMap<NodeId, u64>,
    batches: BTreeMap<NodeId, Batch>,
}

struct Batch {
    messages: Vec<PeerMessage>,
    byte_count: usize,
    deadline: Timestamp,
}

impl Batch {
    fn prepend_to(self, outputs: &mut VecDeque<Output>, node: NodeId) {
        self.messages.into_iter().rev().for_each(|message| outputs.push_front(Output::Send(node, message)));
    }
}

impl DeferredCommits {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.batches.values().map(|batch| batch.deadline).min()
    }
}

impl Outbox {
    /// Queues the batches that are due or full. A batch is older than every queued output to its node, so it precedes them.
    pub fn release_due_batches(&mut self, now: Timestamp) {
        let is_due =
            |_: &NodeId, batch: &mut Batch| batch.deadline <= now || batch.byte_count >= MAX_BATCH_BYTES;
        for (node, batch) in self.deferred.batches.extract_if(.., is_due) {
            batch.prepend_to(&mut self.outputs, node);
        }
    }

    /// Puts a node's batch before the next output if that goes to the same node, so that its messages stay in order.
    pub fn release_preceding_batch(&mut self) {
        if let Some(&Output::Send(node, _)) = self.outputs.front()
            && let Some(batch) = self.deferred.batches.remove(&node)
        {
            batch.prepend_to(&mut self.outputs, node);
        }
    }

    fn defer_message(&mut self, now: Timestamp, to: NodeId, message: PeerMessage, byte_count: usize) {
        // The node gets a packet anyway.
        if self.outputs.iter().any(|output| matches!(output, Output::Send(node, _) if *node == to)) {
            return self.outputs.push_back(Output::Send(to, message));
        }
        let empty_batch = Batch { messages: Vec::new(), byte_count: 0, deadline: now + MAX_DEFERRAL };
        let batch = self.deferred.batches.entry(to).or_insert(empty_batch);
        batch.messages.push(message);
        batch.byte_count += byte_count;
    }
}

impl Context {
    /// Returns the busiest replica of `descriptor`, if the other four answer. A certificate needs three of them.
    pub fn select_deferred_replica(&self, descriptor: &Descriptor) -> Option<NodeId> {
        let nodes = || descriptor.replicas.iter().map(|replica| &replica.node);
        let delays = nodes().filter_map(|node| Some((self.outbox.deferred.busy_nodes.get(node)?, *node)));
        let (_, busiest) = delays.max()?;
        let is_responsive = |node: &NodeId| {
            self.peers
                .liveness
                .get_last_contact(node)
                .is_some_and(|time| !self.has_elapsed(time, MAX_SILENCE))
        };
        nodes().filter(|node| **node != busiest).all(is_responsive).then_some(busiest)
    }

    /// Sends `message`, whose commit has `byte_count` bytes, within [`MAX_DEFERRAL`].
    pub fn defer_message(&mut self, to: NodeId, message: PeerMessage, byte_count: usize) {
        self.budgets.work_shares.add_message(&message);
        self.outbox.defer_message(self.now, to, message, byte_count);
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    const BUSY_NODE: NodeId = NodeId { lab: LabId([1; _]), key: PublicKey([1; _]) };
    const OTHER_NODE: NodeId = NodeId { lab: LabId([2; _]), key: PublicKey([2; _]) };

    /// Returns each message's destination, and whether it is a ping.
    fn take_messages(outbox: &mut Outbox, now: Timestamp) -> Vec<(NodeId, bool)> {
        outbox.release_due_batches(now);
        Vec::from_iter(std::iter::from_fn(|| {
            outbox.release_preceding_batch();
            let Output::Send(node, message) = outbox.outputs.pop_front()? else { return None };
            Some((node, matches!(message, PeerMessage::Ping)))
        }))
    }

    #[test]
    fn batch_leaves_at_the_deadline_of_its_first_message_or_when_it_is_full() {
        let mut outbox = Outbox::default();
        [0, 1].into_iter().for_each(|now| outbox.defer_message(now, BUSY_NODE, PeerMessage::Ping, 1));
        assert_eq!(outbox.deferred.get_deadline(), Some(MAX_DEFERRAL));
        assert_eq!([MAX_DEFERRAL - 1, MAX_DEFERRAL].map(|now| take_messages(&mut outbox, now).len()), [0, 2]);
        outbox.defer_message(0, BUSY_NODE, PeerMessage::Ping, MAX_BATCH_BYTES);
        assert_eq!(take_messages(&mut outbox, 0).len(), 1);
    }

    #[test]
    fn messages_to_one_node_stay_in_order() {
        for now in [0, MAX_DEFERRAL] {
            let mut outbox = Outbox::default();
            outbox.defer_message(0, BUSY_NODE, PeerMessage::Ping, 1);
            outbox.outputs.push_back(Output::Send(OTHER_NODE, PeerMessage::Leaving));
            assert_eq!(take_messages(&mut outbox, 0), [(OTHER_NODE, false)]);
            outbox.outputs.push_back(Output::Send(BUSY_NODE, PeerMessage::Leaving));
            outbox.defer_message(now, BUSY_NODE, PeerMessage::Ping, 1);
            let expected = [true, false, true].map(|is_ping| (BUSY_NODE, is_ping));
            assert_eq!(take_messages(&mut outbox, now), expected, "now {now}");
        }
    }
}
