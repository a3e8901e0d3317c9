//! A former writer's log still holds the values that it wrote, and it erases them only when it applies their removal.
//! It follows the shard only on request, so the writer probes it until it has applied the latest removal, or has dropped
//! its index and erased them all.
//! In a successor it asks only the signer of the base, so the other writers erase all their values at the seal.
//! Values that a node of the owner has only replayed need no request: the ledger erases them when they settle.

use std::collections::BTreeSet;

use jesper_types::*;

use super::LocalShard;
use crate::{SECOND, context::Context};

const REQUEST_INTERVAL: u64 = 5 * SECOND;

pub(super) struct LatestRemoval {
    counter: Option<Counter>,
    requested_at: Timestamp,
}

impl LatestRemoval {
    pub fn new(now: Timestamp) -> Self {
        Self { counter: None, requested_at: now }
    }

    /// A term start counts, because the previous writer may have ended directly after a removal.
    pub fn record_certified_commit(&mut self, commit: &Commit) {
        let is_removal =
            |mutation: &Mutation| matches!(mutation.operation, Operation::Purge | Operation::Expire { .. });
        if commit.head.kind == HeadKind::TermStart || commit.body.mutations().iter().any(is_removal) {
            self.counter = Some(commit.head.counter);
        }
    }
}

impl LocalShard {
    pub(super) fn tick_former_writers(&mut self, context: &mut Context) {
        let Some(writer) = self.role.as_writer_mut() else { return self.settle_tail_values(context) };
        let (started_at, removal) = (writer.started_at, &mut writer.latest_removal);
        let counter = removal.counter;
        if counter.is_none() || !context.poll_interval(&mut removal.requested_at, REQUEST_INTERVAL) {
            return;
        }
        for node in self.list_former_writers(context) {
            let is_erased = self.reports.get_entry(&node).is_some_and(|(report, received_at)| {
                report.get_certified_counter() >= counter
                    || report.is_without_copy() && received_at >= started_at
            });
            if !context.is_down(&node) && !is_erased {
                self.send_probe(context, node);
            }
        }
    }

    /// Makes a former writer that still has its index catch up.
    pub(super) fn handle_writer_probe(&mut self, context: &mut Context) {
        if self.is_owner(context) && self.get_last_counter(context).is_some() {
            self.handle_learn(context);
        }
    }

    /// Makes a node of the owner that does not follow the shard catch up until its tail has no values.
    /// Only a certificate or a later term ends them, because the tail may hold the last copy of a saved write.
    fn settle_tail_values(&mut self, context: &mut Context) {
        if self.is_owner(context)
            && !self.has_probed_within(context, REQUEST_INTERVAL)
            && !self.is_following(context)
            && !self.catch_up.is_fetching()
            && self.get_state(context).has_tail_values()
        {
            self.note_gap(context, self.find_reported_certified_counter(context));
            self.probe_members(context);
        }
    }

    /// Erases the values that this node has written, unless the successors of `succession` list it as a former writer.
    pub fn erase_values_at_seal(&self, context: &mut Context, succession: &Succession) {
        let base = succession.certificate.head();
        if base.signer != context.me || !may_follow_writes(base) {
            self.erase_written_values(context);
        }
    }

    /// Erases the values that an earlier release has only freed, unless the writer asks this node to apply removals.
    pub fn erase_values_at_start(&self, context: &mut Context) {
        if self.list_writer_heads(context).all(|head| head.signer.node != context.me.node) {
            context.ledger.scrub_freed_values(&self.shard.id);
        }
    }

    /// Erases the settled values if this node has written any, because no later removal will reach them.
    pub(super) fn erase_written_values(&self, context: &mut Context) {
        if self
            .list_writer_heads(context)
            .chain(self.shard.base())
            .any(|head| head.signer.node == context.me.node)
        {
            context.ledger.erase_freed_values(&self.shard.id);
        }
    }

    /// Includes nodes with a new incarnation, which may have kept their stores.
    fn list_former_writers(&self, context: &Context) -> BTreeSet<NodeId> {
        self.list_writer_heads(context)
            .map(|head| head.signer.node)
            .filter(|node| *node != context.me.node && !context.membership.is_retired(node))
            .collect()
    }

    /// Omits terms without writes, and those of ancestors: the writer of a lab's first shard would index all its keys.
    fn list_writer_heads<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = &'a Signed<Head>> {
        let heads = self.get_state(context).term_heads().iter().rev();
        heads
            .take_while(|head| !self.get_log(context).is_below_base(Some(head.counter)))
            .filter(|head| may_follow_writes(head))
    }
}

fn may_follow_writes(head: &Head) -> bool {
    head.kind != HeadKind::TermStart
}
