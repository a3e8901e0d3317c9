//! The counts of a tally with the cursors at which they hold. A requester's entry is consistent in itself, so a
//! directory node can continue from that of another one in its lab.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::ChangeCursor;
use jesper_types::{LabId, Membership, ShardId};

use super::{TallyReport, UnreadShard, is_counted_requester};

/// Per requester, how far a tally has counted: the accepted losses that it knows, and then the records that it has read.
pub type TallyPositions = BTreeMap<LabId, (u64, u64)>;

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TallyState(pub(super) BTreeMap<LabId, RequesterTally>);

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct RequesterTally {
    pub cursor: ChangeCursor,
    pub counts_by_worker: BTreeMap<LabId, u64>,
    pub invalid_count: u64,
    /// The ids of the accepted losses that were known when `cursor` was last reset.
    pub forced_shards: BTreeSet<ShardId>,
    /// A forced seal can lose a counted receipt, which a retry then writes at a new sequence.
    pub needs_reset: bool,
    pub unread_shards: Vec<UnreadShard>,
    /// Whether the latest scan found a receipt or could not read a shard.
    pub is_active: bool,
}

impl TallyState {
    pub fn create_report(&self, membership: &Membership) -> TallyReport {
        let mut report = TallyReport::default();
        for (&requester, tally) in self.0.iter().filter(|(lab, _)| is_counted_requester(membership, lab)) {
            for (&worker, &count) in &tally.counts_by_worker {
                report.counts.entry(worker).or_default().insert(requester, count);
            }
            report.invalid_count += tally.invalid_count;
            report.unread_shards.extend_from_slice(&tally.unread_shards);
        }
        report
    }

    /// Omits the requesters without a record.
    pub fn list_positions(&self) -> TallyPositions {
        let positions = self.0.iter().map(|(requester, tally)| (*requester, tally.get_position()));
        positions.filter(|(_, position)| *position > (0, 0)).collect()
    }

    /// Returns the entries that are past `positions`.
    pub fn copy_later_entries(&self, positions: &TallyPositions) -> Self {
        let later = self.0.iter().filter(|(requester, tally)| {
            tally.get_position() > positions.get(requester).copied().unwrap_or_default()
        });
        Self(later.map(|(requester, tally)| (*requester, tally.clone())).collect())
    }

    /// Replaces the entry of `requester`, and returns true, if `other` is past it. A higher total can still lack a shard's
    /// receipts, so an entry that `is_reported` as complete yields only to one that has read as far in every range.
    pub(super) fn adopt_later_entry(
        &mut self,
        requester: LabId,
        other: RequesterTally,
        is_reported: bool,
    ) -> bool {
        let own = self.0.entry(requester).or_default();
        let is_later =
            other.get_position() > own.get_position() && (!is_reported || other.cursor.covers(&own.cursor));
        if is_later {
            // Unread shards describe this node's own connections.
            *own = RequesterTally { unread_shards: std::mem::take(&mut own.unread_shards), ..other };
        }
        is_later
    }
}

impl RequesterTally {
    fn get_position(&self) -> (u64, u64) {
        let record_count = self.counts_by_worker.values().sum::<u64>() + self.invalid_count;
        (self.forced_shards.len() as u64, if self.needs_reset { 0 } else { record_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state(loss_count: u8, receipt_count: u64, needs_reset: bool) -> TallyState {
        let tally = RequesterTally {
            counts_by_worker: [(LabId::default(), receipt_count)].into(),
            forced_shards: (0..loss_count).map(|index| ShardId([index; _])).collect(),
            needs_reset,
            ..RequesterTally::default()
        };
        TallyState([(LabId::default(), tally)].into())
    }

    #[test]
    fn copy_that_lacks_a_range_does_not_replace_a_reported_count() {
        // The cursors have read two ranges up to these sequences.
        let create_tally = |receipt_count, sequences: [u64; 2]| {
            let marks = BTreeMap::from([(vec![], Some(sequences[0])), (vec![1_u8], Some(sequences[1]))]);
            let cursor = jesper_types::decode(&jesper_types::encode(&marks)).unwrap();
            RequesterTally { cursor, ..create_state(0, receipt_count, false).0[&LabId::default()].clone() }
        };
        for (sequences, is_reported, expected) in
            [([9, 2], true, false), ([9, 2], false, true), ([9, 5], true, true)]
        {
            let mut own = TallyState([(LabId::default(), create_tally(10, [5, 5]))].into());
            let is_adopted =
                own.adopt_later_entry(LabId::default(), create_tally(11, sequences), is_reported);
            assert_eq!(is_adopted, expected, "{sequences:?}, {is_reported}");
        }
    }

    #[test]
    fn copy_replaces_fewer_receipts_or_a_count_from_before_an_accepted_loss() {
        let states = [(0, 5, false), (0, 9, false), (1, 9, true), (1, 2, false)].map(
            |(loss_count, receipt_count, needs_reset)| create_state(loss_count, receipt_count, needs_reset),
        );
        for (own_index, own) in states.iter().enumerate() {
            for (other_index, other) in states.iter().enumerate() {
                let copy = other.copy_later_entries(&own.list_positions());
                assert_eq!(copy.0.is_empty(), other_index <= own_index);
                let mut merged = own.clone();
                merged.adopt_later_entry(LabId::default(), other.0[&LabId::default()].clone(), false);
                assert!(merged == states[own_index.max(other_index)], "{own_index} and {other_index}");
            }
        }
    }
}
