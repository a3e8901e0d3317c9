//! Holds the requests of idle change feeds until their range changes. An answer only prompts a proved read.
//! Waiters are checked once per tick, so a write does no work for them.

use std::collections::BTreeMap;

use jesper_types::{
    KeyRange, LabId, MAX_TREE_KEY_BYTES, ShardId, Timestamp,
    wire::{CHANGE_WAIT_US, Refusal, Response},
};

use crate::{context::Context, shard::LocalShard};

/// A refused change feed polls instead.
const MAX_WAITERS_PER_LAB: usize = 1024;

#[derive(Default)]
pub(super) struct ChangeWaiters(BTreeMap<LabId, Vec<ChangeWaiter>>);

pub(super) struct ChangeWaiter {
    pub token: u64,
    pub shard: ShardId,
    pub range: KeyRange,
    /// The caller knows every change of `range` up to this sequence.
    pub sequence: u64,
    pub started_at: Timestamp,
}

impl ChangeWaiters {
    pub fn add_waiter(&mut self, lab: LabId, waiter: ChangeWaiter) -> Result<(), Refusal> {
        // The end of a point range is one byte longer than its key.
        if waiter
            .range
            .end
            .iter()
            .chain([&waiter.range.start])
            .any(|bound| bound.len() > MAX_TREE_KEY_BYTES + 1)
        {
            return Err(Refusal::Invalid("a bound of the range is longer than any tree key".into()));
        }
        let waiters = self.0.entry(lab).or_default();
        if waiters.len() >= MAX_WAITERS_PER_LAB {
            return Err(Refusal::Overloaded { retry_after_ms: 1000 });
        }
        waiters.push(waiter);
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn handle_tick(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        self.0.retain(|_, waiters| {
            waiters.retain_mut(|waiter| {
                let is_finished = !shards.contains_key(&waiter.shard)
                    || context.has_elapsed(waiter.started_at, CHANGE_WAIT_US)
                    || waiter.poll_change(context);
                if is_finished {
                    context.send_reply(waiter.token, Response::Done);
                }
                !is_finished
            });
            !waiters.is_empty()
        });
    }
}

impl ChangeWaiter {
    /// Returns whether an accepted commit has changed the range or sealed the shard.
    fn poll_change(&mut self, context: &Context) -> bool {
        let Some(state) = context.ledger.get_shard(&self.shard) else { return false };
        let Some(head) = state.last_head().filter(|head| head.counter.sequence > self.sequence) else {
            return false;
        };
        let has_changed = (head.is_sealed() && head.shard == self.shard)
            || context.ledger.get_max_sequence(&self.shard, &self.range) > Some(self.sequence);
        // A failover can replace the commits after the settled head.
        self.sequence = self.sequence.max(state.settled().map_or(0, |settled| settled.head.counter.sequence));
        has_changed
    }
}
