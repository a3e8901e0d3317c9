//! Lets a busy writer send a commit through one nearby replica, the relay, which forwards it to the other four and
//! returns three receipts in one message. The writer then handles two messages per commit instead of ten.
//!
//! Commits, receipts and forwarded certificates are all verified, so a relay can only delay them. The writer sends
//! the commits itself when its relay refuses or is late. All state is soft (journal/scaling.md).

use std::{collections::VecDeque, sync::Arc};

use jesper_types::*;

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{CertificateNotice, ShardMessage},
};

/// From this CPU utilization on, a writer uses a relay.
const MIN_WRITER_CPU_PERCENT: u8 = 70;
/// A relay must be at least this much less busy than the writer.
const MIN_CPU_PERCENT_DIFFERENCE: u8 = 10;
/// Below this time for three receipts, the relay's two extra hops are not negligible.
const MIN_QUORUM_LATENCY: u64 = 30 * MILLISECOND;
/// A relay's receipts arrive within the quorum latency divided by this.
const NEAR_LATENCY_DIVISOR: u64 = 4;
/// A relay is late after this percentage of the quorum latency, so a slow one cannot double the latency of puts.
const TIMEOUT_PERCENT: u64 = 175;
/// A writer does not use a relay for this long after it refused, and five times as long after it was late or lied.
const RELAY_BACKOFF: u64 = 6 * SECOND;
const LATE_RELAY_BACKOFF: u64 = 5 * RELAY_BACKOFF;
const SAMPLE_INTERVAL: u64 = SECOND;
/// Larger commits use another connection, which a relayed commit could overtake.
const MAX_RELAYED_COMMIT_BYTES: usize = 256 << 10;
/// Limits what other labs can make a node forward. Each commit counts [`COMMIT_OVERHEAD_BYTES`] extra.
const MAX_FORWARDED_BYTES_PER_SECOND: usize = 4 << 20;
const COMMIT_OVERHEAD_BYTES: usize = 8 << 10;
/// The most commits of one shard whose receipts a replica collects or owes to a relay.
const MAX_TRACKED_COMMITS: usize = 16;

#[derive(Default)]
pub(super) struct Relaying {
    /// On the writer: the shortest time from a commit that it sent itself to each replica's receipt.
    latencies: [Option<u64>; REPLICA_COUNT],
    sampled_commit: Option<(Counter, Timestamp)>,
    /// On the writer: the start and length of each replica's backoff.
    backoffs: [(Timestamp, u64); REPLICA_COUNT],
    /// On the writer: the uncertified commits that only a relay has been sent.
    relayed_commits: VecDeque<RelayedCommit>,
    last_large_sequence: Option<u64>,
    /// On a relay: the hash and the verified receipts of each forwarded head.
    collections: VecDeque<(Counter, Hash, Vec<Receipt>)>,
    /// On the other replicas: the relay that awaits the receipt for each counter.
    return_paths: VecDeque<(Counter, NodeId)>,
}

/// The bytes that this node has forwarded in the current second.
#[derive(Default)]
pub(crate) struct ForwardingBudget {
    renewed_at: Timestamp,
    spent_bytes: usize,
}

struct RelayedCommit {
    commit: Arc<Commit>,
    relay_index: usize,
    sent_at: Timestamp,
}

impl LocalShard {
    /// Sends `append`, which carries the writer's new `commit`, to a relay or to all replicas.
    pub(super) fn send_commit(&mut self, context: &mut Context, commit: Arc<Commit>, append: &ShardMessage) {
        let counter = commit.head.counter;
        if commit.count_bytes() > MAX_RELAYED_COMMIT_BYTES {
            self.relaying.last_large_sequence = Some(counter.sequence);
        }
        let relay_index = self.select_relay(context).filter(|_| commit.head.kind == HeadKind::Write);
        let Some(relay_index) = relay_index else {
            let sampled_commit = &mut self.relaying.sampled_commit;
            if sampled_commit.is_none_or(|(_, sent_at)| context.has_elapsed(sent_at, SAMPLE_INTERVAL)) {
                *sampled_commit = Some((counter, context.now));
            }
            return self.send_to_peers(context, append);
        };
        let relay = self.descriptor().replicas[relay_index].node;
        self.send(context, relay, append.clone());
        self.send(context, relay, ShardMessage::Forward { counter, cpu_percent: context.cpu_percent });
        self.relaying.relayed_commits.push_back(RelayedCommit { commit, relay_index, sent_at: context.now });
    }

    /// Handles a relay's answer. One without receipts is a refusal.
    pub(super) fn handle_forwarded(
        &mut self,
        context: &mut Context,
        from: NodeId,
        notice: &CertificateNotice,
    ) {
        let Some(index) = self.find_node_index(&from) else { return };
        let is_answered =
            |sent: &RelayedCommit| (sent.relay_index, sent.commit.head.counter) == (index, notice.counter);
        let Some(sent) = self.relaying.relayed_commits.iter().find(|sent| is_answered(sent)) else { return };
        if notice.receipts.is_empty() {
            return self.bypass_relay(context, index, self.is_relay_late(context, sent));
        }
        // An invalid receipt would take the index of the replica's own.
        if !self.has_three_valid_receipts(context, &sent.commit.head, &notice.receipts) {
            return self.bypass_relay(context, index, true);
        }
        if self.is_relay_late(context, sent) {
            self.relaying.backoffs[index] = (context.now, LATE_RELAY_BACKOFF);
        }
        if let Some(writer) = &mut self.writer {
            notice.receipts.iter().for_each(|receipt| writer.add_receipt(notice.counter, receipt.clone()));
        }
    }

    pub(super) fn tick_relay(&mut self, context: &mut Context) {
        self.remove_finished_commits(context);
        if let Some(sent) = self.relaying.relayed_commits.front()
            && self.is_relay_late(context, sent)
        {
            self.bypass_relay(context, sent.relay_index, true);
        }
    }

    /// Forwards the commit at `counter`, which this replica has just replayed, or refuses.
    pub(super) fn handle_forward(
        &mut self,
        context: &mut Context,
        from: NodeId,
        counter: Counter,
        cpu_percent: u8,
    ) {
        let Some(commit) = self.admit_forwarding(context, from, counter, cpu_percent) else {
            let refusal = CertificateNotice { counter, receipts: Arc::default() };
            return self.send(context, from, ShardMessage::Forwarded(refusal));
        };
        context.counters.forwarded_commits += 1;
        let own_receipt = self.tail.last_receipt.clone().filter(|(receipted, _)| *receipted == counter);
        let receipts = Vec::from_iter(own_receipt.map(|(_, receipt)| receipt));
        push_bounded(&mut self.relaying.collections, (counter, commit.head.compute_hash(), receipts));
        let certificate = self.get_certified(context).map(|certified| CertificateNotice::from(&**certified));
        self.send_to_peers(context, &ShardMessage::Append { commit, certificate });
    }

    /// Notes that `relay` delivered the commit at `counter` first. A copy from the writer gets its own receipt.
    pub(super) fn add_return_path(&mut self, context: &Context, counter: Counter, relay: NodeId) {
        if self.get_last_counter(context) >= Some(counter) {
            push_bounded(&mut self.relaying.return_paths, (counter, relay));
        }
    }

    /// Sends this replica's receipt to the node that delivered the commit.
    pub(super) fn send_receipt(&mut self, context: &mut Context, counter: Counter, receipt: Receipt) {
        if self.collect_receipt(context, counter, &receipt) {
            return;
        }
        let paths = &mut self.relaying.return_paths;
        let path = paths.iter().position(|path| path.0 == counter).and_then(|index| paths.remove(index));
        if let Some(recipient) = path.map(|(_, relay)| relay).or_else(|| self.get_last_signer(context)) {
            self.send(context, recipient, ShardMessage::Receipt { counter, receipt });
        }
    }

    /// Measures the sender's latency on the writer, and collects its receipt on a relay.
    pub(super) fn observe_receipt(
        &mut self,
        context: &mut Context,
        from: NodeId,
        counter: Counter,
        receipt: &Receipt,
    ) {
        let index = usize::from(receipt.member_index);
        if self.find_node_index(&from) != Some(index) {
            return;
        }
        if let Some((_, sent_at)) = self.relaying.sampled_commit.filter(|(sampled, _)| *sampled == counter) {
            let (latency, sample) = (&mut self.relaying.latencies[index], context.now.abs_diff(sent_at));
            *latency = Some(latency.map_or(sample, |latency| latency.min(sample)));
        }
        self.collect_receipt(context, counter, receipt);
    }

    /// Returns whether this node has forwarded the commit at `counter` and `receipt` is not a repeated one.
    fn collect_receipt(&mut self, context: &mut Context, counter: Counter, receipt: &Receipt) -> bool {
        let collections = &mut self.relaying.collections;
        let Some((_, head_hash, receipts)) = collections.iter_mut().find(|entry| entry.0 == counter) else {
            return false;
        };
        let is_new = receipts.iter().all(|known| known.member_index != receipt.member_index);
        if is_new
            && receipts.len() < REPLICA_MAJORITY
            && are_replica_receipts(
                context,
                &self.shard.descriptor,
                *head_hash,
                std::slice::from_ref(receipt),
            )
        {
            receipts.push(receipt.clone());
            if receipts.len() == REPLICA_MAJORITY {
                receipts.sort_unstable_by_key(|receipt| receipt.member_index);
                let notice = CertificateNotice { counter, receipts: Arc::new(receipts.clone()) };
                if let Some(signer) = self.get_last_signer(context) {
                    self.send(context, signer, ShardMessage::Forwarded(notice));
                }
            }
        }
        is_new
    }

    fn is_relay_late(&self, context: &Context, sent: &RelayedCommit) -> bool {
        context.has_elapsed(sent.sent_at, self.get_quorum_latency().unwrap_or(0) * TIMEOUT_PERCENT / 100)
            || context.is_down(&self.descriptor().replicas[sent.relay_index].node)
    }

    fn has_three_valid_receipts(&self, context: &Context, head: &Head, receipts: &[Receipt]) -> bool {
        receipts.len() == REPLICA_MAJORITY
            && receipts.is_sorted_by(|first, second| first.member_index < second.member_index)
            && are_replica_receipts(context, self.descriptor(), head.compute_hash(), receipts)
    }

    fn select_relay(&self, context: &Context) -> Option<usize> {
        if context.cpu_percent < MIN_WRITER_CPU_PERCENT {
            return None;
        }
        let Relaying { latencies, backoffs, last_large_sequence, .. } = &self.relaying;
        let quorum_latency = self.get_quorum_latency().filter(|latency| *latency >= MIN_QUORUM_LATENCY)?;
        let is_suitable = |&index: &usize| {
            let node = &self.descriptor().replicas[index].node;
            latencies[index].is_some_and(|latency| latency <= quorum_latency / NEAR_LATENCY_DIVISOR)
                && context.has_elapsed(backoffs[index].0, backoffs[index].1)
                && !context.is_down(node)
                && !context.is_on_same_host(node)
        };
        let settled_length = self.get_settled_length(context);
        // Commits that pass through different relays could overtake each other.
        let previous = self.relaying.relayed_commits.back();
        let previous = previous.filter(|sent| sent.commit.head.counter.sequence >= settled_length);
        let mut indexes = previous.map_or(0..REPLICA_COUNT, |sent| sent.relay_index..sent.relay_index + 1);
        indexes.find(is_suitable).filter(|_| *last_large_sequence < Some(settled_length))
    }

    /// Returns the shortest time in which three replicas can receipt a commit.
    fn get_quorum_latency(&self) -> Option<u64> {
        let mut latencies = self.relaying.latencies;
        latencies.sort_unstable_by_key(|latency| latency.unwrap_or(u64::MAX));
        latencies[REPLICA_MAJORITY - 1]
    }

    /// Sends the relayed commits directly. A late relay gets them again, because it holds its first receipts back.
    fn bypass_relay(&mut self, context: &mut Context, relay_index: usize, is_late: bool) {
        self.relaying.backoffs[relay_index] =
            (context.now, if is_late { LATE_RELAY_BACKOFF } else { RELAY_BACKOFF });
        self.remove_finished_commits(context);
        for RelayedCommit { commit, .. } in std::mem::take(&mut self.relaying.relayed_commits) {
            let append = ShardMessage::Append { commit, certificate: None };
            for (index, replica) in self.descriptor().replicas.iter().enumerate() {
                if index != relay_index || is_late {
                    self.send(context, replica.node, append.clone());
                }
            }
        }
    }

    fn remove_finished_commits(&mut self, context: &Context) {
        if !self.relaying.relayed_commits.is_empty() {
            let (term, settled_length) = (self.get_writer_term(), self.get_settled_length(context));
            self.relaying.relayed_commits.retain(|sent| {
                let counter = sent.commit.head.counter;
                Some(counter.term) == term && counter.sequence >= settled_length
            });
        }
    }

    fn admit_forwarding(
        &self,
        context: &mut Context,
        from: NodeId,
        counter: Counter,
        writer_cpu_percent: u8,
    ) -> Option<Arc<Commit>> {
        if context.has_elapsed(context.forwarding_budget.renewed_at, SECOND) {
            context.forwarding_budget = ForwardingBudget { renewed_at: context.now, spent_bytes: 0 };
        }
        let head = self.get_state(context).get_tail_head(counter.sequence)?;
        if (head.counter, head.signer.node) != (counter, from)
            || self.get_replica_index(context).is_none()
            || self.is_recovering()
            || writer_cpu_percent.saturating_sub(context.cpu_percent) < MIN_CPU_PERCENT_DIFFERENCE
            || context.forwarding_budget.spent_bytes >= MAX_FORWARDED_BYTES_PER_SECOND
        {
            return None;
        }
        let commit = context.ledger.read_commit(&self.shard.id, counter.sequence)?;
        context.forwarding_budget.spent_bytes += commit.count_bytes() + COMMIT_OVERHEAD_BYTES;
        (commit.count_bytes() <= MAX_RELAYED_COMMIT_BYTES).then_some(commit)
    }

    fn get_last_signer(&self, context: &Context) -> Option<NodeId> {
        self.get_state(context).last_head().map(|head| head.signer.node)
    }
}

fn are_replica_receipts(
    context: &Context,
    descriptor: &Descriptor,
    head_hash: Hash,
    receipts: &[Receipt],
) -> bool {
    let create_claim = |receipt: &Receipt| {
        let member = *descriptor.replicas.get(usize::from(receipt.member_index))?;
        let payload = ReceiptPayload { head_hash, member };
        (receipt.signature.path.len() <= MAX_SIGNATURE_PATH_LENGTH)
            .then(|| context.verifier.create_claim(&member.node.key, &payload, &receipt.signature))
    };
    receipts
        .iter()
        .map(create_claim)
        .collect::<Option<_>>()
        .is_some_and(|claims| context.verifier.verify_batch(claims))
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_TRACKED_COMMITS {
        queue.pop_front();
    }
    queue.push_back(item);
}
