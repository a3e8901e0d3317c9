//! The source's side of catching up. State transfers share the node's repair bandwidth budget, and one flush
//! exports about one page, so that commits and reads never wait for more.

use std::{collections::BTreeMap, sync::Arc};

use jesper_store::{Export, MAX_ITEMS_PER_PAGE, ReadAccount, ReadTicket};
use jesper_types::*;

use super::{
    LocalShard, ancestor_state::get_transfer_target, log::ShardLog, lost_values::find_lost_value_end,
    placement::is_permanently_removed, validation::opens_term,
};
use crate::{
    SECOND,
    context::Context,
    copy_window::PageWindow,
    message::{FetchMode, FetchReply, FetchRequest, ShardMessage, TransferTarget},
};

const MAX_EXPORT_COUNT: usize = 12;
/// One lab must not occupy all of a shard's transfers, because failover and repair need them.
const MAX_EXPORTS_PER_LAB: usize = 4;
const EXPORT_TIMEOUT: u64 = 15 * SECOND;
/// After this time a transfer sends a page even if other shards' transfers fill every flush.
const MAX_PAGE_DELAY: u64 = SECOND / 10;
pub(super) const MAX_TAIL_REPLY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Exports(BTreeMap<NodeId, Transfer>);

struct Transfer {
    id: u64,
    export: Export,
    target: TransferTarget,
    next_index: u64,
    window: PageWindow,
    active_at: Timestamp,
    /// False for a writer's index, which is needed for failover and is not throttled.
    has_values: bool,
    /// The size of the commits since the transfer began. Their values are not freed before it ends.
    pinned_bytes: u64,
    /// The reads that the next page waits for.
    ticket: Option<ReadTicket>,
}

impl Exports {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn record_commit(&mut self, commit: &Commit) {
        self.0.values_mut().for_each(|transfer| transfer.pinned_bytes += commit.count_bytes() as u64);
    }

    pub fn get_pinned_bytes(&self) -> u64 {
        self.0.values().map(|transfer| transfer.pinned_bytes).max().unwrap_or(0)
    }

    pub fn cancel_pinning_transfers(&mut self, context: &mut Context, max_pinned_bytes: u64) {
        for (_, transfer) in self.0.extract_if(.., |_, transfer| transfer.pinned_bytes > max_pinned_bytes) {
            context.ledger.end_export(transfer.export);
        }
    }

    pub fn cancel_all(&mut self, context: &mut Context) {
        std::mem::take(&mut self.0)
            .into_values()
            .for_each(|transfer| context.ledger.end_export(transfer.export));
    }

    pub fn advance(&mut self, context: &mut Context, shard: &Shard) {
        let mut nodes = Vec::from_iter(self.0.iter().map(|(node, transfer)| (transfer.active_at, *node)));
        nodes.sort_unstable();
        for (active_at, node) in nodes {
            if context.has_elapsed(active_at, EXPORT_TIMEOUT) {
                self.cancel(context, &node);
            }
            self.send_pages(context, shard, node);
        }
    }

    pub fn handle_fetch_more(
        &mut self,
        context: &mut Context,
        shard: &Shard,
        from: NodeId,
        id: u64,
        page_index: u64,
    ) {
        if let Some(transfer) = self.0.get_mut(&from).filter(|transfer| transfer.id == id) {
            transfer.window.acknowledge_pages(context.now, page_index);
            self.send_pages(context, shard, from);
        }
    }

    fn send_pages(&mut self, context: &mut Context, shard: &Shard, to: NodeId) {
        let missing_copy_count =
            shard.descriptor.replicas.iter().filter(|replica| context.is_down(&replica.node)).count();
        while let Some(transfer) = self.0.get_mut(&to)
            && transfer.can_send_page(context, shard, &to)
            && (context.budgets.exported_item_count < MAX_ITEMS_PER_PAGE
                || context.has_elapsed(transfer.active_at, MAX_PAGE_DELAY))
        {
            context.ledger.begin_deferral();
            let page = context.ledger.export_page(&mut transfer.export);
            transfer.ticket = context.ledger.end_deferral(ReadAccount::Transfer(to.lab), Some(shard.id));
            if page.as_ref().is_err_and(|error| error.is_deferred()) {
                return;
            }
            let (id, index) = (transfer.id, transfer.next_index);
            (transfer.next_index, transfer.active_at) = (index + 1, context.now);
            let (reply, is_last) = match page {
                Ok(page) => {
                    let byte_count = page.byte_count();
                    transfer.window.record_page(context.now, byte_count);
                    context.budgets.exported_item_count += page.items.len();
                    if transfer.has_values {
                        context.budgets.transfer.record_page(to.lab, byte_count, missing_copy_count);
                        if !is_repair(context, shard, &to) {
                            let surcharge = compute_surcharge(context, byte_count);
                            context.budgets.transfer.add_surcharge(&to.lab, surcharge);
                        }
                    }
                    let is_last = page.is_last;
                    (
                        FetchReply::Page { index, target: transfer.target.clone(), page: Box::new(page) },
                        is_last,
                    )
                }
                Err(_) => (FetchReply::Refused, true),
            };
            if is_last {
                self.cancel(context, &to);
            }
            context.send_shard_message(to, shard.id, ShardMessage::Fetched { id, reply });
        }
    }

    fn cancel(&mut self, context: &mut Context, node: &NodeId) {
        if let Some(transfer) = self.0.remove(node) {
            context.ledger.end_export(transfer.export);
        }
    }
}

impl Transfer {
    fn can_send_page(&self, context: &Context, shard: &Shard, to: &NodeId) -> bool {
        self.window.has_room()
            && !ReadTicket::is_pending(&self.ticket)
            && !(self.has_values && context.peers.withheld_values.has_request((shard.id, to.lab)))
            && (!self.has_values
                || self.next_index == 0
                || context.budgets.transfer.can_send_page(&to.lab)
                    && (context.budgets.transfer.permits_move(&to.lab, false)
                        || is_repair(context, shard, to)))
    }
}

impl LocalShard {
    /// Returns whether a page waits for nothing but the next flush.
    pub fn has_pending_page(&self, context: &Context) -> bool {
        self.exports.0.iter().any(|(node, transfer)| transfer.can_send_page(context, &self.shard, node))
    }

    pub(super) fn handle_fetch(&mut self, context: &mut Context, from: NodeId, request: FetchRequest) {
        if request.mode == FetchMode::BarrierOnly {
            let reply = FetchReply::Barrier;
            return self.send_message(context, from, ShardMessage::Fetched { id: request.id, reply });
        }
        self.exports.cancel(context, &from);
        if request
            .resume_point
            .as_ref()
            .is_some_and(|point| point.sequence >= self.get_settled_length(context))
            && !self.catch_up.is_fetching()
        {
            self.settle_tail(context);
        }
        let state = self.get_state(context);
        let start = match request.last_entry {
            Some((sequence, hash))
                if context.ledger.get_head_hash(&self.shard.id, sequence) == Some(hash) =>
            {
                sequence + 1
            }
            _ => request.settled_length,
        };
        let can_export = (state.keeps_values() || !request.with_values)
            && self.exports.0.len() < MAX_EXPORT_COUNT
            && self.exports.0.keys().filter(|node| node.lab == from.lab).count() < MAX_EXPORTS_PER_LAB
            && (!request.with_values
                || context.budgets.transfer.can_start_transfer(&from.lab)
                    && (context.budgets.transfer.permits_move(&from.lab, true)
                        || is_repair(context, &self.shard, &from)))
            && request
                .byte_count_limit
                .is_none_or(|limit| context.ledger.get_settled_summary(&self.shard.id).byte_count < limit);
        let settled_length = self.get_settled_length(context);
        let reply = match get_transfer_target(self.get_log(context)) {
            _ if !self.has_usable_log(context) => FetchReply::Refused,
            _ if start >= settled_length => {
                build_tail_reply(self.get_log(context), start, self.get_certified(context))
            }
            Some(target) if can_export && request.settled_length < settled_length => {
                let mut export =
                    context.ledger.begin_export(&self.shard.id, request.settled_length, request.with_values);
                request.resume_point.into_iter().for_each(|point| export.resume_from(point));
                if request.with_values {
                    export.allow_lost_values(find_lost_value_end(self.get_log(context)));
                }
                let transfer = Transfer {
                    id: request.id,
                    export,
                    target,
                    next_index: 0,
                    window: PageWindow::default(),
                    active_at: context.now,
                    has_values: request.with_values,
                    pinned_bytes: 0,
                    ticket: None,
                };
                self.exports.0.insert(from, transfer);
                return self.exports.send_pages(context, &self.shard, from);
            }
            _ => FetchReply::Refused,
        };
        let reply = if has_withheld_value(context, self.shard.id, from.lab, &reply) {
            FetchReply::Refused
        } else {
            reply
        };
        if self.has_unrepairable_tail(context) {
            self.recovery.record_rollback_proof();
        }
        let may_be_in_transit = request.mode == FetchMode::Direct && self.role.is_writer() && reply.is_bulk();
        let reply = if may_be_in_transit { FetchReply::Barrier } else { reply };
        self.send_message(context, from, ShardMessage::Fetched { id: request.id, reply });
    }

    /// Returns whether a stalled writer has a corrupt uncertified commit, of which it may hold the only copy.
    pub(super) fn has_unrepairable_tail(&self, context: &Context) -> bool {
        self.role.as_writer().is_some_and(|writer| writer.is_stalled(context))
            && self
                .get_log(context)
                .list_tail_heads()
                .any(|head| context.ledger.is_commit_corrupt(&self.shard.id, head.counter.sequence))
    }
}

/// Returns the surcharge for a page of `byte_count`. A move that repairs nothing gets only spare CPU time:
/// a group divides when its replicas are busiest, and each of them then sends a copy (journal/needless-moves.md).
fn compute_surcharge(context: &Context, byte_count: usize) -> u64 {
    let factor =
        context.membership.limits().repair_bytes_per_second / context.machine.compute_spare_transfer_rate();
    factor.saturating_sub(1).saturating_mul(byte_count as u64)
}

/// Returns whether `to` is a replica that catches up, or a replica may have to be replaced.
fn is_repair(context: &Context, shard: &Shard, to: &NodeId) -> bool {
    shard.descriptor.replicas.iter().any(|replica| {
        replica.node == *to
            || context.is_down(&replica.node)
            || context.get_suspicion(&replica.node).is_some()
            || !context.membership.is_active(&replica.node)
            || is_permanently_removed(context, replica)
    })
}

/// Reads only the commits that the reply holds, because a tail can be 24 times as large.
fn build_tail_reply(log: ShardLog, start: u64, certified: Option<&Arc<CertifiedHead>>) -> FetchReply {
    let read_opening = |head: &Signed<Head>| {
        let commit = (head.kind != HeadKind::Write).then(|| log.read_tail_commit(head))?;
        commit.filter(|commit| opens_term(commit))
    };
    let anchor = log.list_tail_heads().rev().find_map(read_opening);
    let log_size = anchor.as_ref().map_or(0, |anchor| anchor.head.counter.sequence);
    let (mut commits, mut omitted) = (Vec::new(), Vec::new());
    let mut byte_count = 0;
    // A forced seal can start before the requester's settled head.
    let is_needed = |head: &&Signed<Head>| {
        head.counter.sequence >= start || head.kind == HeadKind::Seal && read_opening(head).is_some()
    };
    for head in log.list_tail_heads().filter(is_needed) {
        let (sequence, has_room) =
            (head.counter.sequence, byte_count <= MAX_TAIL_REPLY_BYTES && omitted.is_empty());
        let Some(commit) = has_room.then(|| log.read_tail_commit(head)).flatten() else {
            if sequence >= log_size || byte_count > 3 * MAX_TAIL_REPLY_BYTES {
                break;
            }
            let body = read_opening(head).map_or(CommitBody::Write(Vec::new()), |commit| commit.body.clone());
            let commit = Commit { head: head.clone(), body };
            byte_count += commit.count_bytes();
            omitted.push(commit);
            continue;
        };
        let path = if sequence < log_size {
            log.ledger.prove_head(&log.shard.id, sequence, log_size)
        } else {
            Vec::new()
        };
        byte_count += commit.count_bytes();
        commits.push((commit, path));
    }
    FetchReply::Tail { commits, omitted, anchor, certified: certified.cloned() }
}

fn has_withheld_value(context: &Context, shard: ShardId, lab: LabId, reply: &FetchReply) -> bool {
    let FetchReply::Tail { commits, .. } = reply else { return false };
    let mutations = commits.iter().flat_map(|(commit, _)| commit.body.mutations());
    context
        .peers
        .withheld_values
        .contains_any((shard, lab), mutations.map(|mutation| hash_value(mutation.value())))
}
