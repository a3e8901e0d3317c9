//! Samples the slowest operations of a phase, for tracing their causes.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::report::compute_latency;
use crate::trace::{HistoryLine, Outcome};

const MAX_SAMPLES_PER_OPERATION: usize = 100;

/// Returns evenly spaced samples of the slowest 1% of each operation, slowest first, without hashes and listings.
pub fn sample_slowest_operations(history: &[HistoryLine], timeout_us: u64) -> Vec<HistoryLine> {
    let (mut groups, mut samples) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for entry in history {
        let group = groups.entry(entry.trace.get_operation_name()).or_default();
        group.push((Reverse(compute_latency(entry, timeout_us)), entry));
    }
    for mut group in groups.into_values() {
        group.sort_unstable_by_key(|&(latency_us, _)| latency_us);
        let count = group.len().div_ceil(100);
        for &(_, entry) in group[..count].iter().step_by(count.div_ceil(MAX_SAMPLES_PER_OPERATION)) {
            let entry = entry.clone();
            let outcome = Outcome { sha256: None, keys: None, versions: None, ..entry.outcome };
            samples.push(HistoryLine { outcome, ..entry });
        }
    }
    samples
}
