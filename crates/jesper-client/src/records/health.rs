//! Per-node latency estimates and failure counts, and the budget for extra requests.
//!
//! These values only order and time requests. Concurrent updates may overwrite each other.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use jesper_types::{REPLICA_COUNT, Timestamp};

use super::{liveness::Liveness, view::DISTANT_ROUND_TRIP_US};

/// A node that is not asked for this long is measured again.
const ESTIMATE_LIFETIME_US: u64 = 10_000_000;
/// The time between two probes of an avoided node is at most this value, doubled for each of its failures.
const BASE_PROBE_INTERVAL_US: u64 = 100_000;
const MAX_FAILURE_COUNT: u64 = 7;
/// The base round trip rises by at most this much per second, so that one low sample does not count forever.
const BASE_DRIFT_US: u64 = 500;
const SECOND_US: u64 = 1_000_000;
/// Each chunk that a replica is sending makes it rank as if it were this much further away.
const CHUNK_TRANSFER_US: u64 = 20_000;
/// Distant replicas whose round trips differ by much less than this get equal shares of the reads.
const DISTANT_SPREAD_US: u64 = 5_000;
/// A busy node ranks as if it were slower by this many quorum latencies: after ordinary nodes, but before a slow one.
/// It gets only this many chunks fewer, or one connection would carry a whole download.
const BUSY_PENALTY_FACTOR: u64 = 2;
/// One extra request is allowed per this many operations.
const OPERATIONS_PER_EXTRA_REQUEST: u64 = 10;
const MAX_EXTRA_REQUEST_BURST: u64 = 1000;

#[derive(Default)]
pub(super) struct NodeHealth {
    pub round_trip: LatencyEstimate,
    /// The round trip without queueing, or 0 before the first sample.
    base_round_trip: AtomicU64,
    measured_at: AtomicU64,
    /// Reads avoid the node while this is above 0. Only its replies lower it, never the passage of time.
    failure_count: AtomicU64,
    /// As in the node's last vote.
    is_busy: AtomicBool,
    /// The time of the last request or failure.
    used_at: AtomicU64,
    /// Covers the writes of all shards and their probes.
    pub write_liveness: Liveness,
    pub service_liveness: Liveness,
    /// Until this time, the node counts as overloaded, because it refused a write for that reason.
    pub overloaded_until: AtomicU64,
    pub upload_credit: Arc<super::submit::UploadCredit>,
    /// Each unanswered request for a chunk, or for a range from near replicas, holds a clone.
    pub large_reads: Arc<()>,
}

#[derive(Default)]
pub(super) struct LatencyEstimate {
    /// The smoothed latency in microseconds, or 0 before the first sample.
    latency: AtomicU64,
    deviation: AtomicU64,
    minimum: AtomicU64,
}

/// A token bucket that operations fill and that hedges or retries drain.
#[derive(Default)]
pub(super) struct RequestBudget {
    debt: AtomicU64,
}

/// Returns the indexes of `replicas` in the order in which to ask them. `random` spreads load over similar nodes.
pub(super) fn order_replicas(
    replicas: &[Arc<NodeHealth>; REPLICA_COUNT],
    is_chunk: bool,
    now: Timestamp,
    random: u64,
) -> [usize; REPLICA_COUNT] {
    let idle_index = find_only_idle_replica(replicas, now);
    let is_current = |index: usize| idle_index == Some(index) || !replicas[index].is_idle(now);
    let costs: [_; REPLICA_COUNT] =
        std::array::from_fn(|index| replicas[index].estimate_cost(is_current(index)));
    let mut latencies = costs.map(|(_, latency)| latency);
    latencies.sort_unstable();
    let [.., quorum_latency, max_latency] = latencies;
    let mut ranks: [_; REPLICA_COUNT] = std::array::from_fn(|index| {
        let (failure_count, mut latency) = costs[index];
        if !is_chunk && latency == 0 && idle_index == Some(index) {
            // It probably has no connection yet, so it ranks after all but a busy replica.
            return (failure_count, 256 * max_latency * 3 / 2, index);
        }
        if is_chunk {
            // Only votes measure a round trip, so an unmeasured replica would otherwise get every chunk.
            latency = if latency == 0 { max_latency } else { latency };
            latency += CHUNK_TRANSFER_US * Arc::strong_count(&replicas[index].large_reads) as u64;
        }
        if is_current(index) && replicas[index].is_busy.load(Relaxed) {
            latency += BUSY_PENALTY_FACTOR * if is_chunk { CHUNK_TRANSFER_US } else { quorum_latency };
        }
        // Only the time in queues is randomized, or a slow replica would often rank before a distant one.
        let spread = match replicas[index].round_trip.get_minimum() {
            _ if is_chunk => CHUNK_TRANSFER_US,
            Some(minimum @ DISTANT_ROUND_TRIP_US..) => latency.saturating_sub(minimum) + DISTANT_SPREAD_US,
            _ => latency + 1,
        };
        (failure_count, 256 * latency + spread * u64::from(random.to_le_bytes()[index]), index)
    });
    ranks.sort_unstable();
    ranks.map(|(.., index)| index)
}

/// Returns the number of `replicas` among which [`order_replicas`] spreads concurrent chunks.
pub(super) fn count_chunk_sources(replicas: &[Arc<NodeHealth>; REPLICA_COUNT]) -> usize {
    let failure_counts = replicas.each_ref().map(|health| health.get_failure_count());
    failure_counts.iter().filter(|&count| Some(count) == failure_counts.iter().min()).count()
}

/// Returns the replica that has not been asked for a while, if the other four have. A probe measures it, so that no read
/// waits for a replica that was slow.
pub(super) fn find_only_idle_replica(
    replicas: &[Arc<NodeHealth>; REPLICA_COUNT],
    now: Timestamp,
) -> Option<usize> {
    let mut indexes = (0..REPLICA_COUNT).filter(|&index| replicas[index].is_idle(now));
    indexes.next().filter(|_| indexes.next().is_none())
}

/// Returns the time within which a quorum of `replicas` nearly always votes, or `None` before any is measured.
/// The slowest replica does not count, so it is hedged even if it is always slow. That also holds if one replica is
/// unmeasured: it ranks first, so the slowest one is not asked and keeps an old estimate.
pub(super) fn estimate_hedge_delay(replicas: &[Arc<NodeHealth>; REPLICA_COUNT]) -> Option<u64> {
    let mut bounds = replicas.each_ref().map(|health| health.round_trip.get_upper_bound());
    bounds.sort_unstable();
    let [_, second_lowest, .., second_highest, highest] = bounds;
    if second_lowest.is_some() { second_highest } else { highest }
}

impl NodeHealth {
    /// Returns the count of recent failures, and the round trip or 0 if it is unknown. Unless the estimate `is_current`,
    /// only the distance counts.
    fn estimate_cost(&self, is_current: bool) -> (u64, u64) {
        let LatencyEstimate { latency, minimum, .. } = &self.round_trip;
        (self.get_failure_count(), if is_current { latency } else { minimum }.load(Relaxed))
    }

    fn is_idle(&self, now: Timestamp) -> bool {
        self.used_at.load(Relaxed) == 0 || self.get_idle_time(now) >= ESTIMATE_LIFETIME_US
    }

    fn get_idle_time(&self, now: Timestamp) -> u64 {
        now.saturating_sub(self.used_at.load(Relaxed))
    }

    pub fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Relaxed)
    }

    pub fn needs_probe(&self, now: Timestamp) -> bool {
        let failure_count = self.get_failure_count();
        let interval = BASE_PROBE_INTERVAL_US << failure_count;
        // Without jitter, consecutive probes can all fall into the same phase of a periodic stall.
        let compute_jitter =
            || self.used_at.load(Relaxed).wrapping_mul(0x9e37_79b9_7f4a_7c15) % (interval / 2);
        failure_count > 0 && self.get_idle_time(now) >= interval - compute_jitter()
    }

    /// Records the `latency` of a vote, and returns the part of it that was spent in queues. Samples from
    /// before `reset_at` are ignored.
    pub fn record_round_trip(&self, now: Timestamp, latency: u64, reset_at: Timestamp) -> u64 {
        self.record_vote_latency(latency);
        let measured_at = self.measured_at.swap(now, Relaxed);
        let drift = now.saturating_sub(measured_at).min(SECOND_US) * BASE_DRIFT_US / SECOND_US;
        let base = match self.base_round_trip.load(Relaxed) {
            base @ 1.. if measured_at > reset_at => latency.min(base + drift),
            _ => latency,
        };
        self.base_round_trip.store(base.max(1), Relaxed);
        latency - base
    }

    /// Restarts the estimate if the earlier samples have included the handshakes of a connection to a distant node.
    pub fn record_vote_latency(&self, latency: u64) {
        if latency > DISTANT_ROUND_TRIP_US && self.round_trip.get_minimum() > Some(2 * latency) {
            self.round_trip.latency.store(0, Relaxed);
        }
        self.round_trip.record_latency(latency);
    }

    pub fn set_busy(&self, is_busy: bool) {
        self.is_busy.store(is_busy, Relaxed);
    }

    pub fn record_request(&self, now: Timestamp) {
        self.used_at.store(now.max(1), Relaxed);
    }

    pub fn record_success(&self) {
        // Halving keeps a node that votes but fails to serve data mostly avoided.
        let _ = self.failure_count.fetch_update(Relaxed, Relaxed, |count| (count > 0).then_some(count / 2));
    }

    pub fn record_failure(&self, now: Timestamp) {
        self.failure_count.store(MAX_FAILURE_COUNT.min(self.failure_count.load(Relaxed) + 1), Relaxed);
        self.record_request(now);
    }

    pub fn record_violation(&self, now: Timestamp) {
        self.failure_count.store(MAX_FAILURE_COUNT, Relaxed);
        self.record_request(now);
    }
}

impl LatencyEstimate {
    /// Returns the latency that nearly all samples stay below.
    pub fn get_upper_bound(&self) -> Option<u64> {
        let latency = self.latency.load(Relaxed);
        (latency > 0).then(|| latency + 4 * self.deviation.load(Relaxed))
    }

    /// Returns the lowest sample, which shows distance rather than load.
    pub fn get_minimum(&self) -> Option<u64> {
        Some(self.minimum.load(Relaxed)).filter(|&minimum| minimum > 0)
    }

    /// Smooths `sample` with the gains of TCP's retransmission timer.
    pub fn record_latency(&self, sample: u64) {
        let sample = sample.max(1);
        if self.get_minimum().is_none_or(|minimum| sample < minimum) {
            self.minimum.store(sample, Relaxed);
        }
        let (latency, deviation) = match self.latency.load(Relaxed) {
            0 => (sample, sample / 4),
            old => ((7 * old + sample) / 8, (3 * self.deviation.load(Relaxed) + old.abs_diff(sample)) / 4),
        };
        self.latency.store(latency, Relaxed);
        self.deviation.store(deviation, Relaxed);
    }
}

impl RequestBudget {
    pub fn record_operation(&self) {
        let _ = self.debt.fetch_update(Relaxed, Relaxed, |debt| debt.checked_sub(1));
    }

    /// Returns whether one extra request is allowed, and if so charges it.
    pub fn try_spend(&self) -> bool {
        let limit = MAX_EXTRA_REQUEST_BURST * OPERATIONS_PER_EXTRA_REQUEST;
        let charge = |debt| Some(debt + OPERATIONS_PER_EXTRA_REQUEST).filter(|&debt| debt <= limit);
        self.debt.fetch_update(Relaxed, Relaxed, charge).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_health(latency: u64) -> Arc<NodeHealth> {
        let round_trip =
            LatencyEstimate { latency: latency.into(), minimum: latency.into(), ..Default::default() };
        Arc::new(NodeHealth { round_trip, ..Default::default() })
    }

    #[test]
    fn the_slowest_replica_sets_the_hedge_delay_only_while_two_are_unmeasured() {
        for (latencies, expected) in [
            ([100, 200, 300, 400, 9000], Some(400)),
            ([0, 200, 300, 400, 9000], Some(400)),
            ([0, 0, 300, 400, 9000], Some(9000)),
            ([0; REPLICA_COUNT], None),
        ] {
            assert_eq!(estimate_hedge_delay(&latencies.map(create_health)), expected);
        }
    }

    #[test]
    fn chunks_are_spread_over_the_near_replicas() {
        let list_used_replicas = |latencies: [u64; REPLICA_COUNT]| {
            let replicas = latencies.map(create_health);
            let mut counts = [0; REPLICA_COUNT];
            for seed in 0..1000u64 {
                counts[order_replicas(&replicas, true, 0, seed.wrapping_mul(0x9e37_79b9_7f4a_7c15))[0]] += 1;
            }
            counts.map(|count| count > 100)
        };
        assert_eq!(list_used_replicas([0, 100, 300, 900, 2000]), [true; 5]);
        assert_eq!(list_used_replicas([0, 100, 900, 80_000, 80_000]), [false, true, true, false, false]);
    }

    #[test]
    fn concurrent_chunks_use_every_replica_despite_a_lucky_measurement() {
        let replicas = [80_000, 240_000, 240_000, 240_000, 0].map(create_health);
        let request_chunk =
            |random| replicas[order_replicas(&replicas, true, 0, random)[0]].large_reads.clone();
        let _requests = Vec::from_iter((0..58).map(request_chunk));
        let counts = replicas.each_ref().map(|health| Arc::strong_count(&health.large_reads) - 1);
        assert_eq!(counts, [18, 10, 10, 10, 10]);
    }

    #[test]
    fn busy_replicas_get_a_share_of_the_chunks_and_failed_ones_none() {
        let replicas = [240_000; REPLICA_COUNT].map(create_health);
        replicas.iter().for_each(|health| health.record_request(1));
        replicas[1..].iter().for_each(|health| health.set_busy(true));
        replicas[4].record_failure(1);
        let request_chunk = |_| replicas[order_replicas(&replicas, true, 1, 0)[0]].large_reads.clone();
        let _requests = Vec::from_iter((0..18).map(request_chunk));
        let counts = replicas.each_ref().map(|health| Arc::strong_count(&health.large_reads) - 1);
        assert_eq!((counts, count_chunk_sources(&replicas)), ([6, 4, 4, 4, 0], 4));
    }

    #[test]
    fn exhausted_budget_allows_one_extra_request_per_ten_operations() {
        let budget = RequestBudget::default();
        assert_eq!((0..2000).filter(|_| budget.try_spend()).count() as u64, MAX_EXTRA_REQUEST_BURST);
        let allowed = (0..100).inspect(|_| budget.record_operation()).filter(|_| budget.try_spend());
        assert_eq!(allowed.count(), 10);
    }
}
