//! Estimates the CPU time that the ledger's callers cause. It counts operations and reads no clock, so it is
//! deterministic, and a preempted thread is not charged.

use std::cell::Cell;

use super::Ledger;

const READ_US: u64 = 2;
const MUTATION_US: u64 = 4;
const BYTES_PER_US: u64 = 1024;

#[derive(Default)]
pub(super) struct WorkMeter(Cell<u64>);

impl WorkMeter {
    pub fn add_read(&self, byte_count: usize) {
        self.0.update(|total| total + READ_US + byte_count as u64 / BYTES_PER_US);
    }

    pub fn add_mutations(&self, mutation_count: usize) {
        self.0.update(|total| total + MUTATION_US * mutation_count as u64);
    }
}

impl Ledger {
    /// Returns the estimated microseconds of all reads, staged mutations and appends. Only differences are meaningful.
    pub fn get_total_work_us(&self) -> u64 {
        self.work_meter.0.get() + self.appended_position() / BYTES_PER_US
    }
}
