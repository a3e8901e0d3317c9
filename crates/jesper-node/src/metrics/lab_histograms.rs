//! Encodes the core's receipt latencies as one Prometheus histogram per peer lab.

use jesper_types::status::LatencyHistogram;
use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet};
use prometheus_client::metrics::MetricType;

/// Lab names with their histograms.
#[derive(Debug)]
pub struct LabHistograms(pub Vec<(String, LatencyHistogram)>);

impl EncodeMetric for LabHistograms {
    fn encode(&self, mut encoder: MetricEncoder) -> std::fmt::Result {
        // The library prints `f64::MAX` as `+Inf`.
        let get_bound =
            |index| LatencyHistogram::get_upper_bound(index).map_or(f64::MAX, |bound| bound as f64 / 1e6);
        for (lab, LatencyHistogram { bucket_counts, sum_us }) in &self.0 {
            let buckets = Vec::from_iter((0..).map(get_bound).zip(*bucket_counts));
            let (labels, count) = ([("lab", lab.as_str())], bucket_counts.iter().sum());
            encoder.encode_family(&labels)?.encode_histogram::<NoLabelSet>(
                *sum_us as f64 / 1e6,
                count,
                &buckets,
                None,
            )?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
