//! Brings each owner's storage usage to every node.
//!
//! A shard's members send its certified size to a directory node of their own lab. Directory nodes flood sizes
//! among themselves, and the other nodes poll their own lab's directory nodes for the totals. In a large lab, a
//! node polls rarely while none of its shards' owners can reach its quota before the next poll.
//!
//! A change is sent at once if it exceeds the shard's share of 1/128 of the base quota, so an owner's total lags
//! by at most twice that plus a few seconds of writes. Smaller changes are sent at a rate that is fixed for the
//! whole pool, so a directory node's load depends on neither the update rate nor the pool's size.
//! A restarted node or a new member does not know the last reported size, so its directory node makes that comparison.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use jesper_types::{
    CertifiedHead, Counter, LabId, NodeId, Shard, ShardId, Term, VerifyError, decode, encode,
};

use super::message::{send_batches, send_message};
use super::overlay::is_directory_node;
use super::{Gossip, GossipMessage};
use crate::context::Context;
use crate::gossip_message::ShardSize;

/// Holds the totals of a node that has no size table.
const METADATA_KEY: &[u8] = b"usage";
const QUOTA_PRECISION_DIVISOR: u64 = 128;
/// The number of small size changes that all nodes of a pool together report per round.
const POOL_SMALL_REPORTS_PER_ROUND: usize = 4;
const REFILL_ROUNDS_PER_MISMATCH: usize = 3;
const MAX_REFILL_ROUNDS: usize = 10;
const MIN_POLL_ROUNDS: usize = 2;
const MAX_POLL_ROUNDS: usize = 30;
/// No owner's usage grows by more in one round.
const MAX_GROWTH_BYTES_PER_ROUND: u64 = 25_000_000_000;
/// A node polls at the shortest interval for this long after it has got a shard, because other owners may be new too.
const NEW_SHARD_ROUNDS: usize = 10;
/// The most sizes that wait for their shard's succession.
const MAX_EARLY_SIZES: usize = 1024;
/// Such a size is unverified. A valid proof holds one node of the tree.
const MAX_SIZE_PROOF_BYTES: usize = 2 << 10;

/// The sizes of the shards of which this node is a member.
#[derive(Default)]
pub(super) struct SizeReports {
    shards: BTreeMap<ShardId, ReportState>,
    /// The shards with a small unreported change, oldest first.
    queue: VecDeque<ShardId>,
    /// A small report costs the pool's node count.
    credit: usize,
    /// Sent at the next tick.
    outgoing: Vec<Arc<ShardSize>>,
    /// Sent at the next tick too. The directory node may drop them, so they are also in `queue`.
    first_sizes: Vec<Arc<ShardSize>>,
    /// The round in which `shards` last got an entry.
    new_shard_round: usize,
}

#[derive(Default)]
pub(super) struct UsagePoll {
    next_round: usize,
    /// The round of the last complete answer.
    answered_round: Option<usize>,
}

/// After its start, a directory node copies its neighbours' sizes, until their checksums stop differing.
#[derive(Default)]
pub(super) struct TableRefill {
    last_round: usize,
    is_finished: bool,
}

impl Gossip {
    /// Returns whether this is a directory node that has caught up with its neighbours since it started.
    pub(crate) fn has_whole_directory(&self) -> bool {
        self.is_directory_node && self.refill.is_finished
    }

    /// Records the size of `shard` at the certified `head`, whose tree the ledger holds.
    pub(crate) fn report_shard_size(&mut self, context: &Context, shard: &Shard, head: &Arc<CertifiedHead>) {
        let counter = head.head.counter;
        let state = self.reports.shards.entry(shard.id).or_insert_with(|| {
            self.reports.new_shard_round = self.round;
            ReportState { owner: Some(shard.descriptor.owner), ..ReportState::default() }
        });
        // Directory nodes need the shard's term to select the excess evidence that they keep.
        let has_new_term = self.evidence.saturated_labs.contains(&shard.descriptor.owner)
            && state.reported_term.replace(counter.term) != Some(counter.term);
        if state.counter.replace(counter) == Some(counter) && !has_new_term {
            return;
        }
        let (proof, _) =
            context.ledger.prove(&shard.id, counter.sequence, &jesper_types::Query::for_summary());
        let size = Arc::new(ShardSize { shard: shard.id, head: head.clone(), proof });
        let Ok(byte_count) = size.verify_byte_count(&shard.get_tree_root(&head.head)) else { return };
        let tolerance = self.compute_size_tolerance(context, &shard.descriptor.owner);
        let state = self.reports.shards.entry(shard.id).or_default();
        let is_first =
            state.reported_bytes.is_none() && (byte_count > 0 || shard.descriptor.origin.is_some());
        if has_new_term
            || state.reported_bytes.is_some_and(|reported| !tolerance.permits_change(reported, byte_count))
        {
            (state.reported_bytes, state.unreported) = (Some(byte_count), None);
            return self.reports.outgoing.push(size);
        }
        if is_first {
            state.reported_bytes = Some(byte_count);
            self.reports.first_sizes.push(size.clone());
        }
        if state.reported_bytes.unwrap_or(0) == byte_count && !is_first {
            state.unreported = None;
        } else if state.unreported.replace((byte_count, size)).is_none()
            && !self.reports.queue.contains(&shard.id)
        {
            self.reports.queue.push_back(shard.id);
        }
    }

    pub(super) fn restore_usage(&mut self, context: &Context) {
        self.usage = match context.ledger.get_metadata(METADATA_KEY).filter(|_| !self.is_directory_node) {
            Some(bytes) => decode(bytes).expect("the ledger returns the metadata that was stored"),
            None => self.sizes.list_totals().collect(),
        };
    }

    pub(super) fn handle_sizes(&mut self, context: &mut Context, sizes: Vec<Arc<ShardSize>>) {
        if !self.is_directory_node {
            return;
        }
        self.sizes.verify_signatures(context, &sizes);
        let mut has_new_totals = false;
        for size in sizes {
            // The neighbours already hold what refills the table.
            let may_be_new = self.refill.is_finished || self.sizes.get_byte_count(&size.shard).is_some();
            match self.sizes.insert(context, &size) {
                Ok(has_changed) => {
                    has_new_totals |= has_changed;
                    self.changed_sizes.extend((has_changed && may_be_new).then_some(size));
                }
                Err(VerifyError::UnknownShard(_))
                    if self.early_sizes.len() < MAX_EARLY_SIZES
                        && size.proof.as_bytes().len() <= MAX_SIZE_PROOF_BYTES =>
                {
                    self.early_sizes.push((self.round, size))
                }
                Err(VerifyError::UnknownShard(_) | VerifyError::UnknownSigner(_)) => {}
                Err(_) => break,
            }
        }
        if has_new_totals {
            self.usage = self.sizes.list_totals().collect();
        }
    }

    pub(super) fn handle_first_sizes(&mut self, context: &Context, from: NodeId, sizes: Vec<Arc<ShardSize>>) {
        if self.is_directory_node && from.lab == context.me.node.lab {
            self.reports.first_sizes.extend(sizes);
        }
    }

    pub(super) fn handle_usage(
        &mut self,
        context: &mut Context,
        from: NodeId,
        totals: Vec<(LabId, u64)>,
        is_complete: bool,
    ) {
        if from.lab == context.me.node.lab
            && !self.is_directory_node
            && is_directory_node(&context.membership, &from)
        {
            for (owner, byte_count) in totals {
                if context.membership.get_lab(&owner).is_some()
                    && (is_complete || byte_count >= self.get_usage(&owner))
                {
                    self.usage.insert(owner, byte_count);
                }
            }
            self.usage_poll.answered_round = is_complete.then_some(self.round);
            let bytes = encode(&self.usage);
            if context.ledger.get_metadata(METADATA_KEY) != Some(&bytes) && context.ledger.has_space(1) {
                context.ledger.put_metadata(METADATA_KEY, bytes);
            }
        }
    }

    pub(super) fn answer_usage_request(&self, context: &mut Context, from: NodeId) {
        if from.lab == context.me.node.lab {
            let (totals, is_complete) = (self.list_usage(), self.refill.is_finished);
            send_message(context, from, GossipMessage::Usage { totals, is_complete });
        }
    }

    /// Sends this node's reports.
    pub(super) fn flush_sizes(&mut self, context: &mut Context) {
        let reports = std::mem::take(&mut self.reports.outgoing);
        let can_compare = self.refill.is_finished || !self.is_directory_node;
        let first_sizes =
            if can_compare { std::mem::take(&mut self.reports.first_sizes) } else { Vec::new() };
        if self.is_directory_node {
            self.handle_sizes(context, reports);
            self.add_first_sizes(context, first_sizes);
        } else if !reports.is_empty() || !first_sizes.is_empty() {
            let recipient = self.select_directory_node(context);
            send_batches(context, recipient, &reports, GossipMessage::Sizes);
            send_batches(context, recipient, &first_sizes, GossipMessage::FirstSizes);
        }
    }

    pub(super) fn run_usage_round(&mut self, context: &mut Context) {
        self.reports.shards.retain(|shard, _| !context.shard_registry.is_sealed(shard));
        self.refill.is_finished |= self.round > self.refill.last_round;
        self.reports.release_small_reports(self.overlay.node_count());
        self.retry_early_sizes(context);
        self.sizes.save_changes(context);
        if !self.is_directory_node
            && self.round >= self.usage_poll.next_round
            && self.is_usage_outdated(context)
            && let Some(node) = self.select_directory_node(context)
        {
            self.usage_poll.next_round = self.round + MIN_POLL_ROUNDS;
            send_message(context, node, GossipMessage::UsageRequest);
        }
    }

    fn is_usage_outdated(&self, context: &Context) -> bool {
        let Some(answered_round) = self.usage_poll.answered_round else { return true };
        let (age, lab) = (self.round + 1 - answered_round, context.me.node.lab);
        let can_reach_quota = |owner: LabId| {
            context.get_quota(&owner).saturating_sub(self.get_usage(&owner))
                <= age as u64 * MAX_GROWTH_BYTES_PER_ROUND
        };
        // The lab's directory nodes together then get about two polls per round.
        let node_count = context.membership.get_lab(&lab).map_or(0, |lab| lab.list_nodes().count());
        age >= MAX_POLL_ROUNDS.min(node_count / 2)
            || !self.reports.shards.is_empty() && self.round < self.reports.new_shard_round + NEW_SHARD_ROUNDS
            || self.reports.shards.values().filter_map(|state| state.owner).chain([lab]).any(can_reach_quota)
    }

    /// Ignores the sizes that are close to the known ones. Every directory node would otherwise verify a new size
    /// for each shard of each restarted node (journal/outages.md).
    fn add_first_sizes(&mut self, context: &mut Context, mut sizes: Vec<Arc<ShardSize>>) {
        let is_close = |size: &ShardSize| {
            let shard = context.shard_registry.get_shard(&size.shard)?;
            let known_bytes = self.sizes.get_byte_count(&shard.id)?;
            let byte_count = size.verify_byte_count(&shard.get_tree_root(&size.head.head)).ok()?;
            Some(
                self.compute_size_tolerance(context, &shard.descriptor.owner)
                    .permits_change(known_bytes, byte_count),
            )
        };
        sizes.retain(|size| is_close(size) != Some(true));
        self.handle_sizes(context, sizes);
    }

    fn compute_size_tolerance(&self, context: &Context, owner: &LabId) -> SizeTolerance {
        let base_quota = context.membership.get_storage_quota(0);
        let increase =
            base_quota / QUOTA_PRECISION_DIVISOR / context.shard_registry.count_shards(owner).max(1) as u64;
        SizeTolerance { increase, decrease: if self.get_usage(owner) >= base_quota { 0 } else { increase } }
    }

    /// A size can overtake the succession that creates its shard, because the two take different paths.
    fn retry_early_sizes(&mut self, context: &mut Context) {
        const MAX_WAIT_ROUNDS: usize = 30;
        self.early_sizes.retain(|(round, _)| self.round < round + MAX_WAIT_ROUNDS);
        let ready =
            self.early_sizes.extract_if(.., |(_, size)| context.shard_registry.has_shard(&size.shard));
        let sizes = ready.map(|(_, size)| size).collect();
        self.handle_sizes(context, sizes);
    }

    /// Returns this lab's directory nodes in rotation, preferring those that are not known to be down.
    fn select_directory_node(&self, context: &Context) -> Option<NodeId> {
        let mut nodes = context.membership.list_directory_nodes(&context.me.node.lab);
        let offset = (self.round / MIN_POLL_ROUNDS).checked_rem(nodes.len())?;
        nodes.rotate_left(offset);
        nodes.into_iter().min_by_key(|node| context.is_down(node))
    }
}

#[derive(Default)]
struct ReportState {
    owner: Option<LabId>,
    reported_term: Option<Term>,
    counter: Option<Counter>,
    reported_bytes: Option<u64>,
    unreported: Option<(u64, Arc<ShardSize>)>,
}

/// The changes of a shard's size, in bytes, that need no immediate report.
struct SizeTolerance {
    increase: u64,
    /// 0 if the owner may be over its quota.
    decrease: u64,
}

impl SizeTolerance {
    fn permits_change(&self, old_bytes: u64, new_bytes: u64) -> bool {
        new_bytes.abs_diff(old_bytes) <= if new_bytes < old_bytes { self.decrease } else { self.increase }
    }
}

impl TableRefill {
    pub fn record_mismatch(&mut self, round: usize) {
        self.last_round = MAX_REFILL_ROUNDS.min(round + REFILL_ROUNDS_PER_MISMATCH);
    }
}

impl SizeReports {
    pub fn has_unsent_sizes(&self) -> bool {
        !self.outgoing.is_empty() || !self.first_sizes.is_empty()
    }

    fn release_small_reports(&mut self, node_count: usize) {
        self.credit = self.credit.min(node_count) + POOL_SMALL_REPORTS_PER_ROUND;
        while self.credit >= node_count
            && let Some(shard) = self.queue.pop_front()
        {
            let Some(state) = self.shards.get_mut(&shard) else { continue };
            let Some((byte_count, size)) = state.unreported.take() else { continue };
            state.reported_bytes = Some(byte_count);
            self.outgoing.push(size);
            self.credit -= node_count;
        }
    }
}
