//! Divides a node's repair bandwidth among the labs that request state transfers.
//!
//! Each page adds to its lab's debt, and each tick repays one tick's budget in weighted max-min fair shares.
//! A lab that requests more therefore delays only itself, and a lab alone gets the whole budget.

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
    weight: u64,
}

impl TransferBudget {
    pub fn can_start_transfer(&self, lab: &LabId) -> bool {
        self.get_debt(lab) <= self.bytes_per_tick.saturating_mul(MAX_DEBT_TICKS)
    }

    pub fn can_send_page(&self, lab: &LabId) -> bool {
        self.get_debt(lab) < self.bytes_per_tick
    }

    pub fn has_debt(&self) -> bool {
        !self.debts.is_empty()
    }

    pub fn record_page(&mut self, lab: LabId, byte_count: usize, missing_copy_count: usize) {
        let debt = self.debts.entry(lab).or_default();
        debt.byte_count += byte_count as u64;
        debt.weight = WEIGHT_PER_MISSING_COPY.pow(missing_copy_count as u32);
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
            budget -= repaid_bytes;
            total_weight -= debt.weight;
        }
        self.debts.retain(|_, debt| debt.byte_count > 0);
    }

    fn get_debt(&self, lab: &LabId) -> u64 {
        self.debts.get(lab).map_or(0, |debt| debt.byte_count)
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
}
