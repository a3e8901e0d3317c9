//! Slows down repeated seals of one range. Every node that routes to a shard keeps its whole lineage, and both a
//! replica's lab and the owner can find new reasons for a seal: an incarnation, the lab's other node, or another group.
//!
//! The delay follows from the lineage, so all members agree on it. Each counts it from when it opened the shard.

use jesper_types::LabId;

use super::LocalShard;
use crate::{SECOND, context::Context};

/// After this many moves, each doubles the delay of the next one.
const UNDELAYED_MOVE_COUNT: usize = 8;
const MIN_MOVE_DELAY: u64 = SECOND;
/// The greatest delay is 18 hours.
const MAX_DOUBLING_COUNT: usize = 16;

impl LocalShard {
    /// Returns whether this shard is old enough for a move that adds a member of `lab`.
    pub(super) fn is_move_due(&self, context: &Context, lab: &LabId) -> bool {
        context.has_elapsed(self.opened_at, self.compute_move_delay(context, lab))
    }

    /// Counts the moves in this group or of this range, so only a split can reset the delay. Splits are limited.
    pub(super) fn compute_move_delay(&self, context: &Context, lab: &LabId) -> u64 {
        let (mut shard, mut move_count) = (self.shard.clone(), 0);
        while let Some(parent) =
            shard.descriptor.origin.and_then(|origin| context.directory.get_shard(&origin.parent))
            && (parent.descriptor.slot.id == self.descriptor().slot.id
                || parent.descriptor.range == self.descriptor().range)
        {
            let member = shard.descriptor.replicas.iter().find(|member| member.node.lab == *lab);
            move_count +=
                usize::from(member.is_some_and(|member| !parent.descriptor.replicas.contains(member)));
            shard = parent;
        }
        compute_delay(move_count)
    }

    /// Returns whether this shard is old enough for a seal that keeps its range and replicas. A lab's first shard
    /// has neither a loss to accept nor a group to divide.
    pub(super) fn is_reseal_due(&self, context: &Context) -> bool {
        let (mut shard, mut seal_count) = (self.shard.clone(), 0);
        while let Some(parent) =
            shard.descriptor.origin.and_then(|origin| context.directory.get_shard(&origin.parent))
            && parent.descriptor.range == shard.descriptor.range
        {
            seal_count += usize::from(parent.descriptor.replicas == shard.descriptor.replicas);
            shard = parent;
        }
        self.shard.creation.is_some() && context.has_elapsed(self.opened_at, compute_delay(seal_count))
    }
}

fn compute_delay(seal_count: usize) -> u64 {
    let doubling_count = seal_count.checked_sub(UNDELAYED_MOVE_COUNT);
    doubling_count.map_or(0, |count| MIN_MOVE_DELAY << count.min(MAX_DOUBLING_COUNT))
}
