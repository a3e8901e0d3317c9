//! A writer sends a tick's commits at once only to the replicas that their certificates need. The others get them in batches,
//! so they wake, sync and answer once per batch (journal/commit-packets.md). To a replica these are only delayed messages.

use std::collections::{BTreeMap, VecDeque};

use jesper_types::{Descriptor, NodeId, REPLICA_COUNT, ShardId, Timestamp};

use super::{Outbox, Output};
use crate::{
    MILLISECOND,
    context::Context,
    message::{PeerMessage, ShardMessage},
    sync_schedule::{REQUIRED_REPLICA_COUNT, ReceiptLatency, compute_quorum_latency},
};

const MAX_DEFERRAL: u64 = 500 * MILLISECOND;
/// A batch that is due within this time leaves with the next commit. It then needs no timer, and measures its replica.
const EARLY_RELEASE_MARGIN: u64 = 40 * MILLISECOND;
/// A replica that has been silent for this long is down or stalled, or its writer has too few commits for a batch.
const MAX_SILENCE: u64 = 2 * MAX_DEFERRAL;
/// A replica's lowest latency shows its distance only after this many receipts. The first ones wait for cold disks and caches.
const MIN_SAMPLE_COUNT: u64 = 16;
/// A batch of this size leaves at once, so that its replay does not delay the replica's other work.
const MAX_BATCH_BYTES: usize = 100 << 10;
/// Latencies count in these steps, so that jitter does not change the selection.
const LATENCY_STEP: u64 = 20 * MILLISECOND;

#[derive(Default)]
pub(crate) struct DeferredCommits {
    /// The expected delay on each node that has recently reported a busy machine.
    pub busy_nodes: BTreeMap<NodeId, u64>,
    batches: BTreeMap<NodeId, Batch>,
}

#[derive(Default)]
struct Batch {
    messages: Vec<PeerMessage>,
    byte_count: usize,
    deadline: Timestamp,
    uncertified_commits: Vec<UncertifiedCommit>,
}

struct UncertifiedCommit {
    shard: ShardId,
    sequence: u64,
    overdue_at: Timestamp,
}

impl Batch {
    fn get_due_time(&self) -> Timestamp {
        self.uncertified_commits.iter().map(|commit| commit.overdue_at).fold(self.deadline, u64::min)
    }

    fn prepend_to(self, outputs: &mut VecDeque<Output>, node: NodeId) {
        self.messages.into_iter().rev().for_each(|message| outputs.push_front(Output::Send(node, message)));
    }
}

impl DeferredCommits {
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.batches.values().map(Batch::get_due_time).min()
    }

    /// Records that the commits of `shard` up to `sequence` need no further receipt.
    pub fn record_certificate(&mut self, shard: ShardId, sequence: u64) {
        for batch in self.batches.values_mut() {
            batch.uncertified_commits.retain(|commit| commit.sequence > sequence || commit.shard != shard);
        }
    }
}

impl Outbox {
    /// Queues the batches that are due or full. A batch is older than every queued output to its node, so it precedes them.
    pub fn release_due_batches(&mut self, now: Timestamp) {
        let is_due = |_: &NodeId, batch: &mut Batch| {
            batch.get_due_time() <= now || batch.byte_count >= MAX_BATCH_BYTES
        };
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

    fn defer_message(&mut self, now: Timestamp, to: NodeId, message: PeerMessage, overdue_at: Timestamp) {
        // The node gets a packet anyway.
        if self.outputs.iter().any(|output| matches!(output, Output::Send(node, _) if *node == to)) {
            return self.outputs.push_back(Output::Send(to, message));
        }
        let empty_batch = Batch { deadline: now + MAX_DEFERRAL, ..Batch::default() };
        let batch = self.deferred.batches.entry(to).or_insert(empty_batch);
        if let PeerMessage::Shard(shard, ShardMessage::Append { commit, .. }) = &message {
            let sequence = commit.head.counter.sequence;
            batch.uncertified_commits.push(UncertifiedCommit { shard: *shard, sequence, overdue_at });
            batch.byte_count += commit.count_bytes();
        }
        batch.messages.push(message);
    }
}

impl Context {
    /// Returns, per replica of `descriptor`, whether to defer the next message to it. That requires that all others answer.
    pub fn select_deferred_replicas(&self, descriptor: &Descriptor) -> [bool; REPLICA_COUNT] {
        let (deferred, nodes) = (&self.outbox.deferred, descriptor.replicas.map(|replica| replica.node));
        let is_slowest = select_slowest_replicas(
            nodes.map(|node| deferred.busy_nodes.get(&node).copied()),
            nodes.map(|node| self.peers.latencies.get_receipt_latency(&node)),
            nodes.map(|node| self.peers.latencies.get_wait_time(&node, self.now)),
        );
        let is_responsive = |node| {
            let contact = self.peers.liveness.get_last_contact(node);
            contact.is_some_and(|time| !self.has_elapsed(time, MAX_SILENCE))
                && self.peers.latencies.get_sample_count(node) >= MIN_SAMPLE_COUNT
        };
        let has_quorum =
            nodes.iter().zip(is_slowest).all(|(node, is_slowest)| is_slowest || is_responsive(node));
        let is_nearly_due = |node| {
            deferred.batches.get(node).is_some_and(|batch| batch.deadline <= self.now + EARLY_RELEASE_MARGIN)
        };
        std::array::from_fn(|index| has_quorum && is_slowest[index] && !is_nearly_due(&nodes[index]))
    }

    /// Sends `message` to the replicas of `descriptor`, and to the `deferred` ones within [`MAX_DEFERRAL`].
    pub fn send_to_replicas(
        &mut self,
        descriptor: &Descriptor,
        message: &PeerMessage,
        deferred: [bool; REPLICA_COUNT],
    ) {
        let mut overdue_at = None;
        for (replica, is_deferred) in descriptor.replicas.iter().zip(deferred) {
            if is_deferred {
                let time = *overdue_at.get_or_insert_with(|| self.compute_overdue_time(descriptor, deferred));
                self.budgets.work_shares.add_message(message);
                self.outbox.defer_message(self.now, replica.node, message.clone(), time);
            } else {
                self.send_message(replica.node, message.clone());
            }
        }
    }

    /// Sends `message` with the batch that waits for `to`, if there is one, so that it does not release that early.
    pub fn send_with_next_batch(&mut self, to: NodeId, message: PeerMessage) {
        match self.outbox.deferred.batches.get_mut(&to) {
            Some(batch) => batch.messages.push(message),
            None => self.send_message(to, message),
        }
    }

    /// Returns when a commit leaves for the `deferred` replicas, because its certificate takes longer than is usual.
    fn compute_overdue_time(&self, descriptor: &Descriptor, deferred: [bool; REPLICA_COUNT]) -> Timestamp {
        let required = descriptor.replicas.iter().zip(deferred).filter(|(_, is_deferred)| !is_deferred);
        let latencies =
            required.filter_map(|(replica, _)| self.peers.latencies.get_receipt_latency(&replica.node));
        let max_latency = latencies.map(|latency| latency.recent).max().unwrap_or(0) + LATENCY_STEP;
        // The group's mean includes earlier hedges, so invalid receipts would otherwise delay each hedge more than the last.
        let latency = self.commit_clock.get_latency(descriptor.slot.id).min(max_latency);
        self.now + latency + LATENCY_STEP.max(latency / 4)
    }
}

/// Selects the two replicas that a distant quorum needs least, or the busiest one of a near quorum. `delays` has the expected
/// delay on each busy replica, and `wait_times` the age of each one's missing receipt.
fn select_slowest_replicas(
    delays: [Option<u64>; REPLICA_COUNT],
    latencies: [Option<ReceiptLatency>; REPLICA_COUNT],
    wait_times: [u64; REPLICA_COUNT],
) -> [bool; REPLICA_COUNT] {
    let quorum_latency = compute_quorum_latency(latencies);
    // The boundaries avoid `quorum_latency`, around which most samples lie.
    let mut offset = LATENCY_STEP / 4 + LATENCY_STEP - quorum_latency % LATENCY_STEP;
    // One early sample can put that minimum far below the present ones, whose jitter must not cross a boundary either.
    let mut recent_latencies = latencies.map(|latency| latency.map_or(0, |latency| latency.recent));
    recent_latencies.sort_unstable();
    if (recent_latencies[REQUIRED_REPLICA_COUNT - 1] + offset + LATENCY_STEP / 8) % LATENCY_STEP
        < LATENCY_STEP / 4
    {
        offset += LATENCY_STEP / 2;
    }
    let count_steps = |latency: ReceiptLatency| (latency.recent + offset) / LATENCY_STEP;
    let is_distant = quorum_latency >= LATENCY_STEP;
    // Each further commit would otherwise wait for its hedge, until the stall ends.
    let is_stalled = |index: usize| is_distant && wait_times[index] > quorum_latency + 2 * LATENCY_STEP;
    let mut indexes: [_; REPLICA_COUNT] = std::array::from_fn(|index| index);
    // The sort is stable. Among equally slow replicas it selects the last ones, and readers ask the first ones for pages.
    indexes.sort_by_key(|&index| (is_stalled(index), delays[index], latencies[index].map(count_steps)));
    std::array::from_fn(|index| match is_distant {
        true => indexes[REQUIRED_REPLICA_COUNT..].contains(&index),
        false => indexes.last() == Some(&index) && delays[index].is_some(),
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jesper_types::{Commit, CommitBody, LabId, PublicKey};

    use super::*;
    use crate::test_values::{build_counter, build_head, build_members};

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

    fn build_append(sequence: u64) -> PeerMessage {
        let head = build_head(build_members::<1>()[0], build_counter(1, sequence));
        let commit = Arc::new(Commit { head, body: CommitBody::Write(Vec::new()) });
        let message = ShardMessage::Append { commit, certificate: None, sync_delays: Default::default() };
        PeerMessage::Shard(ShardId::default(), message)
    }

    #[test]
    fn batch_leaves_at_the_deadline_of_its_first_message_or_when_it_is_full() {
        let mut outbox = Outbox::default();
        [0, 1].into_iter().for_each(|now| outbox.defer_message(now, BUSY_NODE, PeerMessage::Ping, 0));
        assert_eq!(outbox.deferred.get_deadline(), Some(MAX_DEFERRAL));
        assert_eq!([MAX_DEFERRAL - 1, MAX_DEFERRAL].map(|now| take_messages(&mut outbox, now).len()), [0, 2]);
        outbox.defer_message(0, BUSY_NODE, PeerMessage::Ping, 0);
        outbox.deferred.batches.values_mut().for_each(|batch| batch.byte_count = MAX_BATCH_BYTES);
        assert_eq!(take_messages(&mut outbox, 0).len(), 1);
    }

    #[test]
    fn batch_leaves_when_one_of_its_certificates_is_overdue() {
        let mut outbox = Outbox::default();
        (0..2)
            .for_each(|sequence| outbox.defer_message(0, BUSY_NODE, build_append(sequence), 100 + sequence));
        for (shard, sequence, expected) in [(ShardId([1; _]), 1, 100), (ShardId::default(), 0, 101)] {
            outbox.deferred.record_certificate(shard, sequence);
            assert_eq!(outbox.deferred.get_deadline(), Some(expected));
        }
        assert_eq!([100, 101].map(|now| take_messages(&mut outbox, now).len()), [0, 2]);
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

    #[test]
    fn busy_replicas_are_selected_before_slow_ones_and_those_before_the_last_ones() {
        let create_latency = |(minimum, recent): (u64, u64)| {
            (recent > 0)
                .then_some(ReceiptLatency { minimum: minimum * MILLISECOND, recent: recent * MILLISECOND })
        };
        let [near, distant, jittery, slow, unmeasured] = [(1, 2), (80, 80), (79, 92), (80, 120), (0, 0)];
        for (latencies, busy_indexes, expected) in [
            ([jittery, distant, distant, distant, near], &[][..], &[2, 3][..]),
            ([slow, distant, distant, distant, near], &[], &[0, 3]),
            ([slow, near, distant, distant, distant], &[1], &[0, 1]),
            ([distant, distant, distant, distant, unmeasured], &[], &[2, 3]),
            ([near, near, near, distant, distant], &[], &[]),
            ([near; 5], &[1, 2], &[2]),
        ] {
            let delays = std::array::from_fn(|index| busy_indexes.contains(&index).then_some(index as u64));
            let is_selected = select_slowest_replicas(delays, latencies.map(create_latency), [0; _]);
            let selected = Vec::from_iter((0..REPLICA_COUNT).filter(|&index| is_selected[index]));
            assert_eq!(selected, expected, "{latencies:?} with busy_indexes {busy_indexes:?}");
        }
    }

    #[test]
    fn stalled_replica_is_selected_before_busy_ones() {
        let latency = ReceiptLatency { minimum: 80 * MILLISECOND, recent: 80 * MILLISECOND };
        let wait_times = [121, 120, 0, 0, 0].map(|time_ms| time_ms * MILLISECOND);
        let is_selected =
            select_slowest_replicas([None, None, Some(2), Some(1), None], [Some(latency); _], wait_times);
        assert_eq!(is_selected, [true, false, true, false, false]);
    }
}
