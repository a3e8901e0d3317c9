//! A former writer's log still holds the values that it wrote, and it erases them only when it applies their removal.
//! It follows the shard only on request, so the writer repeats that request until it has applied the latest removal.

use std::collections::BTreeSet;

use jesper_types::*;

use super::{LocalShard, placement::is_permanently_removed};
use crate::{SECOND, context::Context, message::ShardMessage};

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
        let Some(removal) = self.role.as_writer_mut().map(|writer| &mut writer.latest_removal) else {
            return;
        };
        let counter = removal.counter;
        if counter.is_none() || !context.poll_interval(&mut removal.requested_at, REQUEST_INTERVAL) {
            return;
        }
        for member in self.list_former_writers(context) {
            if !context.is_down(&member.node)
                && self.get_report(&member).is_none_or(|report| report.get_certified_counter() < counter)
            {
                self.send_message(context, member.node, ShardMessage::Learn);
                self.send_probe(context, member.node);
            }
        }
    }

    /// Omits terms without writes, and those of ancestors: the writer of a lab's first shard would index all its keys.
    fn list_former_writers(&self, context: &Context) -> BTreeSet<Member> {
        let heads = self.get_state(context).term_heads().iter().rev();
        heads
            .take_while(|head| !self.is_below_base(Some(head.counter)))
            .filter(|head| head.kind != HeadKind::TermStart)
            .map(|head| head.signer)
            .filter(|signer| signer.node != context.me.node && !is_permanently_removed(context, signer))
            .collect()
    }
}
