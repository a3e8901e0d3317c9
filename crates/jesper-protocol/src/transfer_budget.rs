//! Divides a node's repair bandwidth among the labs that request state transfers.
//!
//! Each page adds to its lab's debt, and each tick repays one tick's budget in weighted max-min fair shares.
//! A lab that requests more therefore delays only itself, and a lab alone gets the whole budget.
//! A move that repairs nothing also adds a surcharge, which is repaid last and delays only such moves.

use std::collections::BTreeMap;

use jesper_types::LabId;

/// A first page cannot wait, because its request times out. It is refused above a debt of this many ticks' budget.
const MAX_DEBT_TICKS: u64 = 50;
/// Each unreachable copy of a shard multiplies the share of the lab that requests it by this.
const WEIGHT_PER_MISSING_COPY: u64 = 4;

#[derive(Default)]
pub(crate) struct TransferBudget {
    bytes_per_tick: u64,
    debts: BTreeMap<LabId, Debt>,
}

#[derive(Default)]
struct Debt {
    byte_count: u64,
    /// The part of `byte_count` that repairs ignore.
    surcharge: u64,
    weight: u64,
}

impl TransferBudget {
    pub fn can_start_transfer(&self, lab: &LabId) -> bool {
        self.get_debt(lab) <= self.bytes_per_tick.saturating_mul(MAX_DEBT_TICKS)
    }

    pub fn can_send_page(&self, lab: &LabId) -> bool {
        self.get_debt(lab) < self.bytes_per_tick
    }

    /// Returns whether a move that repairs nothing may start or send a page, if the other checks allow it.
    pub fn permits_move(&self, lab: &LabId, is_first_page: bool) -> bool {
        let tick_count = if is_first_page { MAX_DEBT_TICKS } else { 1 };
        self.debts.get(lab).is_none_or(|debt| debt.surcharge < self.bytes_per_tick.saturating_mul(tick_count))
    }

    pub fn has_debt(&self) -> bool {
        !self.debts.is_empty()
    }

    pub fn record_page(&mut self, lab: LabId, byte_count: usize, missing_copy_count: usize) {
        let debt = self.debts.entry(lab).or_default();
        debt.byte_count = debt.byte_count.saturating_add(byte_count as u64);
        debt.weight = WEIGHT_PER_MISSING_COPY.pow(missing_copy_count as u32);
    }

    /// Adds `byte_count` to the charge for the page that was just recorded for `lab`.
    pub fn add_surcharge(&mut self, lab: &LabId, byte_count: u64) {
        if let Some(debt) = self.debts.get_mut(lab) {
            debt.byte_count = debt.byte_count.saturating_add(byte_count);
            debt.surcharge = debt.surcharge.saturating_add(byte_count);
        }
    }

    pub fn handle_tick(&mut self, bytes_per_tick: u64) {
        self.bytes_per_tick = bytes_per_tick.max(1);
        let mut debts = Vec::from_iter(self.debts.values_mut());
        debts.sort_by_key(|debt| debt.byte_count / debt.weight);
        let (mut budget, mut total_weight) =
            (self.bytes_per_tick, debts.iter().map(|debt| debt.weight).sum());
        for debt in debts {
            let repaid_bytes = (budget.div_ceil(total_weight) * debt.weight).min(budget).min(debt.byte_count);
            debt.byte_count -= repaid_bytes;
            debt.surcharge = debt.surcharge.min(debt.byte_count);
            budget -= repaid_bytes;
            total_weight -= debt.weight;
        }
        self.debts.retain(|_, debt| debt.byte_count > 0);
    }

    fn get_debt(&self, lab: &LabId) -> u64 {
        self.debts.get(lab).map_or(0, |debt| debt.byte_count - debt.surcharge)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each lab's percentage of the budget, given its pages per tick and its shard's missing copies.
    fn measure_shares<const N: usize>(demands: [(usize, usize); N]) -> [usize; N] {
        let (mut budget, mut page_counts) = (TransferBudget::default(), [0; N]);
        for _ in 0..1000 {
            budget.handle_tick(100_000);
            for (index, (page_count, missing_copy_count)) in demands.into_iter().enumerate() {
                let lab = LabId([index as u8; 16]);
                for _ in 0..page_count {
                    if budget.can_send_page(&lab) {
                        budget.record_page(lab, 1000, missing_copy_count);
                        page_counts[index] += 1;
                    }
                }
            }
        }
        page_counts.map(|page_count| page_count / 1000)
    }

    #[test]
    fn labs_share_the_whole_budget_by_need_and_by_missing_copies() {
        assert_eq!(measure_shares([(500, 0)]), [100]);
        assert_eq!(measure_shares([(500, 0), (100, 0), (10, 0)]), [45, 45, 10]);
        assert_eq!(measure_shares([(500, 0), (100, 1)]), [20, 80]);
    }

    /// Returns the pages that a move and a repair for one lab send in 1,000 ticks of 20 pages. The move always asks first.
    fn count_move_and_repair_pages(repair_pages_per_tick: usize) -> [usize; 2] {
        let (mut budget, mut page_counts, lab) = (TransferBudget::default(), [0; 2], LabId([0; 16]));
        for _ in 0..1000 {
            budget.handle_tick(20_000);
            for (is_repair, page_count) in [(false, 4), (true, repair_pages_per_tick)] {
                for _ in 0..page_count {
                    if budget.can_send_page(&lab) && (is_repair || budget.permits_move(&lab, false)) {
                        budget.record_page(lab, 1000, 0);
                        budget.add_surcharge(&lab, if is_repair { 0 } else { 99_000 });
                        page_counts[usize::from(is_repair)] += 1;
                    }
                }
            }
        }
        page_counts
    }

    #[test]
    fn surcharge_of_a_move_does_not_delay_a_repair_for_the_same_lab() {
        assert_eq!(count_move_and_repair_pages(0), [200, 0]);
        assert_eq!(count_move_and_repair_pages(10), [101, 10_000]);
        // The repair stays within the budget.
        assert_eq!(count_move_and_repair_pages(100), [1, 19_999]);
    }
}
