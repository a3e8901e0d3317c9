//! Rates and latencies between consecutive surveys.

use std::collections::{BTreeMap, VecDeque};

use jesper_types::status::{LatencyHistogram, NodeStatus};
use jesper_types::{NodeId, Timestamp};

const MAX_SAMPLE_COUNT: usize = 180;

/// One node's totals since its process started.
#[derive(Clone, Default)]
pub struct NodeTotals {
    saved_update_count: u64,
    served_read_count: u64,
    receipt_latencies: LatencyHistogram,
}

pub struct ActivitySample {
    pub time: Timestamp,
    pub updates_per_second: f64,
    pub reads_per_second: f64,
    /// The upper bounds of the histogram's buckets, or `None` without a commit.
    pub receipt_p50_ms: Option<f64>,
    pub receipt_p99_ms: Option<f64>,
}

#[derive(Default)]
pub struct ActivityHistory {
    previous: Option<(Timestamp, BTreeMap<NodeId, NodeTotals>)>,
    pub samples: VecDeque<ActivitySample>,
}

impl From<&NodeStatus> for NodeTotals {
    fn from(status: &NodeStatus) -> Self {
        let mut receipt_latencies = LatencyHistogram::default();
        status.receipt_latencies.iter().for_each(|(_, histogram)| receipt_latencies.add_histogram(histogram));
        Self {
            saved_update_count: status.counters.saved_updates,
            served_read_count: status.counters.served_reads,
            receipt_latencies,
        }
    }
}

impl ActivityHistory {
    /// Only nodes that answered both surveys count. A restarted node, whose totals have decreased, adds nothing.
    pub fn add_survey(&mut self, time: Timestamp, nodes: BTreeMap<NodeId, NodeTotals>) {
        if let Some((start, previous_nodes)) = self.previous.take().filter(|(start, _)| *start < time) {
            let sum_increase = |get_total: &dyn Fn(&NodeTotals) -> u64| -> f64 {
                let pairs =
                    nodes.iter().filter_map(|(node, totals)| Some((previous_nodes.get(node)?, totals)));
                pairs
                    .map(|(previous, totals)| get_total(totals).saturating_sub(get_total(previous)) as f64)
                    .sum()
            };
            let seconds = (time - start) as f64 / 1e6;
            let indexes = 0..LatencyHistogram::default().bucket_counts.len();
            let bucket_counts = Vec::from_iter(
                indexes.map(|index| sum_increase(&|totals| totals.receipt_latencies.bucket_counts[index])),
            );
            self.samples.push_back(ActivitySample {
                time,
                updates_per_second: sum_increase(&|totals| totals.saved_update_count) / seconds,
                reads_per_second: sum_increase(&|totals| totals.served_read_count) / seconds,
                receipt_p50_ms: find_quantile_ms(&bucket_counts, 0.5),
                receipt_p99_ms: find_quantile_ms(&bucket_counts, 0.99),
            });
        }
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        self.previous = Some((time, nodes));
    }
}

fn find_quantile_ms(bucket_counts: &[f64], quantile: f64) -> Option<f64> {
    let rank = bucket_counts.iter().sum::<f64>() * quantile;
    let mut count = 0.0;
    let index = bucket_counts.iter().position(|added| {
        count += added;
        count >= rank && count > 0.0
    })?;
    // The last bucket has no upper bound, so its lower one stands for it.
    (0..=index).rev().find_map(LatencyHistogram::get_upper_bound).map(|bound_us| bound_us as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    fn create_totals(index: u8, update_count: u64, latencies_ms: &[u64]) -> (NodeId, NodeTotals) {
        let mut totals = NodeTotals { saved_update_count: update_count, ..NodeTotals::default() };
        latencies_ms.iter().for_each(|latency_ms| totals.receipt_latencies.add_sample(latency_ms * 1000));
        (NodeId { lab: LabId([0; 16]), key: PublicKey([index; 32]) }, totals)
    }

    #[test]
    fn a_sample_covers_its_interval_and_omits_restarted_and_returned_nodes() {
        let mut history = ActivityHistory::default();
        history.add_survey(0, [create_totals(0, 100, &[900]), create_totals(1, 5000, &[])].into());
        let nodes = [
            create_totals(0, 300, &[900, 3, 3, 100]),
            create_totals(1, 10, &[]),
            create_totals(2, 7000, &[900]),
        ];
        history.add_survey(2_000_000, nodes.clone().into());
        history.add_survey(3_000_000, nodes.into());
        let figures = history
            .samples
            .iter()
            .map(|sample| (sample.updates_per_second, sample.receipt_p50_ms, sample.receipt_p99_ms));
        assert_eq!(Vec::from_iter(figures), [(100.0, Some(4.0), Some(128.0)), (0.0, None, None)]);
    }
}
