//! The source's side of catching up. State transfers share the node's repair bandwidth budget.

use std::collections::BTreeMap;

use jesper_store::Export;
use jesper_types::*;

use super::{LocalShard, validation::opens_term};
use crate::{
    SECOND,
    context::Context,
    message::{FetchReply, FetchRequest, ShardMessage, TransferTarget, count_value_bytes},
};

const MAX_EXPORT_COUNT: usize = 12;
const EXPORT_TIMEOUT: u64 = 15 * SECOND;
/// Pages that may be in transit, so that a long round trip does not limit the transfer rate.
const PAGE_WINDOW: u64 = 4;
const MAX_TAIL_REPLY_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(super) struct Exports(BTreeMap<NodeId, Transfer>);

struct Transfer {
    id: u64,
    export: Export,
    target: TransferTarget,
    next_index: u64,
    acknowledged_count: u64,
    active_at: Timestamp,
    /// A writer's index is needed for failover and is not throttled.
    is_throttled: bool,
}

impl Exports {
    pub fn cancel_all(&mut self, context: &mut Context) {
        std::mem::take(&mut self.0)
            .into_values()
            .for_each(|transfer| context.ledger.end_export(transfer.export));
    }

    fn cancel(&mut self, context: &mut Context, node: &NodeId) {
        if let Some(transfer) = self.0.remove(node) {
            context.ledger.end_export(transfer.export);
        }
    }
}

impl LocalShard {
    pub(super) fn handle_fetch(&mut self, context: &mut Context, from: NodeId, request: FetchRequest) {
        self.exports.cancel(context, &from);
        let state = self.get_state(context);
        let start = match request.last_entry {
            Some((sequence, hash))
                if context.ledger.get_head_hash(&self.shard.id, sequence) == Some(hash) =>
            {
                sequence + 1
            }
            _ => request.settled_length,
        };
        let is_withheld =
            request.with_values && context.withheld_transfers.contains_key(&(self.shard.id, from.lab));
        let can_export = (state.keeps_values() || !request.with_values)
            && self.exports.0.len() < MAX_EXPORT_COUNT
            && !is_withheld;
        let settled_length = self.get_settled_length(context);
        let reply = match self.get_transfer_target(context) {
            _ if !self.has_usable_log(context) => FetchReply::Refused,
            _ if start >= settled_length => self.build_tail_reply(context, start),
            Some(target) if can_export && request.settled_length < settled_length => {
                let export =
                    context.ledger.begin_export(&self.shard.id, request.settled_length, request.with_values);
                let transfer = Transfer {
                    id: request.id,
                    export,
                    target,
                    next_index: 0,
                    acknowledged_count: 0,
                    active_at: context.now,
                    is_throttled: request.with_values,
                };
                self.exports.0.insert(from, transfer);
                return self.send_pages(context, from);
            }
            _ => FetchReply::Refused,
        };
        self.comparison.has_lost_receipted_head |= self.has_unrepairable_tail(context);
        self.send(context, from, ShardMessage::Fetched { id: request.id, reply });
    }

    pub(super) fn handle_fetch_more(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: u64,
        page_index: u64,
    ) {
        if let Some(transfer) = self.exports.0.get_mut(&from).filter(|transfer| transfer.id == id) {
            transfer.acknowledged_count = page_index.clamp(transfer.acknowledged_count, transfer.next_index);
            self.send_pages(context, from);
        }
    }

    pub(super) fn tick_exports(&mut self, context: &mut Context) {
        for (node, active_at) in
            self.exports.0.iter().map(|(node, transfer)| (*node, transfer.active_at)).collect::<Vec<_>>()
        {
            if context.has_elapsed(active_at, EXPORT_TIMEOUT) {
                self.exports.cancel(context, &node);
            }
            self.send_pages(context, node);
        }
    }

    /// Returns whether a stalled writer cannot read an uncertified commit, of which it may hold the only copy.
    pub(super) fn has_unrepairable_tail(&self, context: &Context) -> bool {
        let tail_length = self.get_state(context).next_sequence() - self.get_settled_length(context);
        self.writer.as_ref().is_some_and(|writer| writer.is_stalled(context))
            && (self.list_tail_commits(context).len() as u64) < tail_length
    }

    fn send_pages(&mut self, context: &mut Context, to: NodeId) {
        while let Some(transfer) = self.exports.0.get_mut(&to)
            && transfer.next_index < transfer.acknowledged_count + PAGE_WINDOW
            && (context.transfer_budget > 0 || !transfer.is_throttled || transfer.next_index == 0)
        {
            let (id, index) = (transfer.id, transfer.next_index);
            (transfer.next_index, transfer.active_at) = (index + 1, context.now);
            let (reply, is_last) = match context.ledger.export_page(&mut transfer.export) {
                Ok(page) => {
                    context.transfer_budget -=
                        if transfer.is_throttled { page.byte_count() as i64 } else { 0 };
                    let is_last = page.is_last;
                    (
                        FetchReply::Page { index, target: transfer.target.clone(), page: Box::new(page) },
                        is_last,
                    )
                }
                Err(_) => (FetchReply::Refused, true),
            };
            if is_last {
                self.exports.cancel(context, &to);
            }
            self.send(context, to, ShardMessage::Fetched { id, reply });
        }
    }

    fn build_tail_reply(&self, context: &Context, start: u64) -> FetchReply {
        let tail = self.list_tail_commits(context);
        let anchor = tail.iter().rev().find(|commit| opens_term(commit)).cloned();
        let log_size = anchor.as_ref().map_or(0, |anchor| anchor.head.counter.sequence);
        let mut commits = Vec::new();
        let mut byte_count = 0;
        // A forced seal can start before the requester's settled head.
        let is_needed = |commit: &Commit| {
            commit.head.counter.sequence >= start || commit.body.get_forced_start().is_some()
        };
        for commit in tail.into_iter().filter(|commit| is_needed(commit)) {
            let sequence = commit.head.counter.sequence;
            let path = if sequence < log_size {
                context.ledger.prove_head(&self.shard.id, sequence, log_size)
            } else {
                Vec::new()
            };
            byte_count += count_value_bytes(&commit);
            commits.push((commit, path));
            if byte_count > MAX_TAIL_REPLY_BYTES {
                break;
            }
        }
        FetchReply::Tail { commits, anchor, certified: self.get_certified(context).cloned() }
    }
}
