//! Selects the node from which a copy catches up, and replaces one that is too slow.
//!
//! Sources take turns, and each timeout quadruples the time that the next one gets. A liar therefore delays a transfer
//! by at most the first timeout or a constant multiple of an honest source's time, and a slow network still completes.

use std::collections::BTreeMap;

use jesper_types::*;
use rand::Rng;

use crate::{SECOND, import_credit::ImportCredit, timer::has_elapsed};

/// The first timeout for an index is this, plus the [`ImportCredit`] since the start of the turn.
const INDEX_TIMEOUT: u64 = SECOND / 2;
/// Covers dialing a distant source. A standby lacks too few records to get more.
const MIN_TIMEOUT: u64 = SECOND;
/// The same for values.
const VALUE_TIMEOUT: u64 = 10 * SECOND;
const TIMEOUT_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Sources {
    /// The number of each source's latest turn.
    turn_numbers: BTreeMap<NodeId, u64>,
    /// The time and the [`ImportCredit`] at the start of the current turn, which can consist of several fetches.
    turn_start: (Timestamp, u64),
    timeout_count: u32,
    /// The highest certified counter up to which a transfer has started.
    pub target: Option<Counter>,
}

impl Sources {
    /// Returns the one of `nodes` whose last turn is the oldest.
    pub fn select_next(&self, nodes: &[NodeId], rng: &mut impl Rng) -> Option<NodeId> {
        nodes.iter().copied().min_by_key(|node| (self.turn_numbers.get(node), rng.random::<u32>()))
    }

    pub fn start_turn(&mut self, now: Timestamp, source: NodeId, credit: &ImportCredit, is_index: bool) {
        let number = self.turn_numbers.values().max().map_or(0, |number| number + 1);
        self.turn_numbers.insert(source, number);
        self.turn_start = (now, credit.get_total(is_index));
    }

    /// Returns whether the current source has exceeded its timeout, and if so raises the next one's.
    pub fn poll_timeout(&mut self, now: Timestamp, credit: &ImportCredit, is_index: bool) -> bool {
        let credit = credit.get_total(is_index).wrapping_sub(self.turn_start.1);
        let timeout = if is_index { INDEX_TIMEOUT } else { VALUE_TIMEOUT }
            .saturating_add(credit)
            .max(MIN_TIMEOUT)
            .saturating_mul(TIMEOUT_FACTOR.saturating_pow(self.timeout_count));
        let is_exhausted = has_elapsed(now, self.turn_start.0, timeout);
        self.timeout_count += u32::from(is_exhausted);
        is_exhausted
    }

    /// Restores the first timeout once the log has reached the target of every abandoned transfer.
    pub fn finish_turn(&mut self, last_counter: Option<Counter>) {
        if last_counter >= self.target {
            self.timeout_count = 0;
        }
    }
}
