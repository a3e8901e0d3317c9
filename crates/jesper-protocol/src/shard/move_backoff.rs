//! Slows down repeated seals of one range. Every node that routes to a shard keeps its whole lineage, and both a
//! replica's lab and the owner can find new reasons for a seal: an incarnation, the lab's other node, or another group.
//!
//! The delay follows from the lineage, so all members agree on it. Each counts it from when it opened the shard.

use std::{collections::BTreeMap, sync::Arc};

use jesper_types::{LabId, Shard, ShardRegistry};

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

    pub(super) fn compute_move_delay(&self, context: &Context, lab: &LabId) -> u64 {
        let move_counts = self.move_counts.get_or_init(|| count_moves(&context.shard_registry, &self.shard));
        compute_delay(move_counts.get(lab).copied().unwrap_or(0))
    }

    /// Returns whether this shard is old enough for a seal that keeps its range and replicas. A lab's first shard
    /// has neither a loss to accept nor a group to divide.
    pub(super) fn is_reseal_due(&self, context: &Context) -> bool {
        let (mut shard, mut seal_count) = (self.shard.clone(), 0);
        while let Some(parent) =
            shard.descriptor.origin.and_then(|origin| context.shard_registry.get_shard(&origin.parent))
            && parent.descriptor.range == shard.descriptor.range
        {
            seal_count += usize::from(parent.descriptor.replicas == shard.descriptor.replicas);
            shard = parent;
        }
        self.shard.creation.is_some() && context.has_elapsed(self.opened_at, compute_delay(seal_count))
    }
}

/// Counts, per lab, the moves in the group or of the range of `shard` that added a member of that lab.
/// Only a split can therefore reset the delay, and splits are limited.
fn count_moves(directory: &ShardRegistry, shard: &Arc<Shard>) -> BTreeMap<LabId, usize> {
    let mut move_counts = BTreeMap::new();
    for (parent, successor) in list_counted_seals(directory, shard) {
        let members = successor.descriptor.replicas.iter();
        for member in members.filter(|member| !parent.descriptor.replicas.contains(member)) {
            *move_counts.entry(member.node.lab).or_default() += 1;
        }
    }
    move_counts
}

/// Returns each seal as its parent and successor, newest first. It skips those in the group that keep the placement,
/// because a lineage can have thousands of them.
fn list_counted_seals(
    directory: &ShardRegistry,
    shard: &Arc<Shard>,
) -> impl Iterator<Item = (Arc<Shard>, Arc<Shard>)> {
    let is_in_group = |other: &Shard| other.descriptor.slot.id == shard.descriptor.slot.id;
    let find_seal = move |newest: &Arc<Shard>| {
        let successor =
            if is_in_group(newest) { directory.find_placement_origin(&newest.id)? } else { newest.clone() };
        let parent = directory.get_shard(&successor.descriptor.origin?.parent)?;
        (is_in_group(&parent) || parent.descriptor.range == shard.descriptor.range)
            .then_some((parent, successor))
    };
    std::iter::successors(find_seal(shard), move |(parent, _)| find_seal(parent))
}

fn compute_delay(seal_count: usize) -> u64 {
    let doubling_count = seal_count.checked_sub(UNDELAYED_MOVE_COUNT);
    doubling_count.map_or(0, |count| MIN_MOVE_DELAY << count.min(MAX_DOUBLING_COUNT))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::test_values::TestLineage;

    #[test]
    fn moves_are_counted_without_reading_the_splits_between_them() {
        let mut lineage = TestLineage::new();
        let lab = lineage.shard.descriptor.replicas[0].node.lab;
        for _ in 0..3 {
            lineage.add_seal(|descriptor| descriptor.replicas[0].incarnation += 1);
            (0..1000).for_each(|_| lineage.add_split());
        }
        lineage.add_seal(|descriptor| descriptor.replicas[0].incarnation += 1);
        assert_eq!(count_moves(&lineage.directory, &lineage.shard), [(lab, 4)].into());
        assert_eq!(list_counted_seals(&lineage.directory, &lineage.shard).count(), 4);

        // In another group, only the moves of the same range count.
        lineage.add_seal(|descriptor| descriptor.slot.id += 1);
        assert_eq!(count_moves(&lineage.directory, &lineage.shard), [(lab, 1)].into());
        lineage.add_split();
        assert_eq!(count_moves(&lineage.directory, &lineage.shard), [].into());
    }
}
