//! Decides how soon a writer starts its next commit.
//!
//! A commit costs ten messages whatever its size, and waiting delays every queued write. The interval therefore
//! grows with the machine's CPU utilization and shrinks with the queue (journal/scaling.md).

use jesper_types::Timestamp;

use crate::{MILLISECOND, SECOND, context::Context};

/// On an idle machine, the interval is the one nearest to this that allows [`COMMITS_IN_FLIGHT`].
const IDLE_INTERVAL: u64 = 10 * MILLISECOND;
const COMMITS_IN_FLIGHT: std::ops::RangeInclusive<u64> = 3..=12;
const MAX_INTERVAL: u64 = 55 * MILLISECOND;
/// Replaces [`MAX_INTERVAL`] from [`OVERLOAD_CPU_PERCENT`] on.
const MAX_OVERLOAD_INTERVAL: u64 = 90 * MILLISECOND;
const OVERLOAD_CPU_PERCENT: u8 = 95;
/// At this CPU utilization, a single write waits for one certification latency.
const REFERENCE_CPU_PERCENT: f64 = 83.0;
/// The interval doubles with each step of this size in CPU utilization.
const DOUBLING_CPU_PERCENT: f64 = 5.0;
/// This many writes outweigh a commit's fixed costs, so they do not wait for the next epoch.
const EFFICIENT_QUEUE_LENGTH: usize = 128;
/// A shard whose every commit takes this long has distant replicas, and does not wait for the next epoch.
const DISTANT_LATENCY: u64 = 50 * MILLISECOND;

/// The time from a commit to its certificate.
#[derive(Clone, Copy, Default)]
pub(super) struct CertificationLatency {
    pub mean: u64,
    minimum: Option<u64>,
}

impl CertificationLatency {
    pub fn record_sample(&mut self, latency: u64, gathering_time: u64) {
        self.mean = (3 * self.mean + latency.min(SECOND)) / 4;
        // Near replicas that gather commits are slow too.
        let latency = latency.saturating_sub(gathering_time);
        self.minimum = Some(self.minimum.map_or(latency, |minimum| minimum.min(latency)));
    }
}

/// Returns when to commit `queue_length` writes. `pending_since` is the start of the shard's last commit if that is
/// still in flight.
pub(super) fn compute_commit_deadline(
    context: &Context,
    pending_since: Option<Timestamp>,
    latency: CertificationLatency,
    queue_length: usize,
) -> Timestamp {
    let is_aligned = queue_length < EFFICIENT_QUEUE_LENGTH && latency.minimum < Some(DISTANT_LATENCY);
    let interval = compute_commit_interval(latency.mean, context.cpu_percent, queue_length);
    // An aligned shard joins the nearest epoch, not the next one.
    let (interval, earliest) = match is_aligned {
        true => (interval.saturating_sub(context.epochs.duration / 2), context.epochs.get_commit_time()),
        false => (interval, context.now),
    };
    let pending_since = pending_since.filter(|&start| !context.has_elapsed(start, interval));
    pending_since.map_or(earliest, |start| earliest.max(start + interval))
}

/// Returns the least time between two commits of one shard that are in flight together.
fn compute_commit_interval(latency: u64, cpu_percent: u8, queue_length: usize) -> u64 {
    let min_interval =
        IDLE_INTERVAL.clamp(latency / COMMITS_IN_FLIGHT.end(), latency / COMMITS_IN_FLIGHT.start());
    let factor = 2f64.powf((f64::from(cpu_percent) - REFERENCE_CPU_PERCENT) / DOUBLING_CPU_PERCENT);
    let max_interval = if cpu_percent < OVERLOAD_CPU_PERCENT { MAX_INTERVAL } else { MAX_OVERLOAD_INTERVAL };
    min_interval.max((latency as f64 * factor) as u64 / queue_length.max(1) as u64).min(max_interval)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_grows_with_cpu_utilization_and_shrinks_with_the_queue() {
        let cases = [
            (3, 0, 1, 1),
            (84, 0, 1, 10),
            (84, 78, 1, 42),
            (84, 93, 1, 55),
            (84, 98, 1, 90),
            (84, 93, 16, 21),
        ];
        for (latency_ms, cpu_percent, queue_length, expected_ms) in cases {
            let interval = compute_commit_interval(latency_ms * MILLISECOND, cpu_percent, queue_length);
            assert_eq!(interval, expected_ms * MILLISECOND);
        }
    }
}
