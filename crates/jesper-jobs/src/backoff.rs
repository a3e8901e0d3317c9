//! Exponential backoff with jitter.

use std::time::Duration;

const INITIAL_DELAY: Duration = Duration::from_millis(100);
const MAX_DELAY: Duration = Duration::from_secs(5);

/// Returns the delay after `failure_count` consecutive failures: a random point in the upper half
/// of an interval that doubles with each failure.
pub(crate) fn compute_backoff(failure_count: u32) -> Duration {
    let interval = INITIAL_DELAY.saturating_mul(2u32.saturating_pow(failure_count)).min(MAX_DELAY);
    interval.mul_f64(rand::random_range(0.5..1.0))
}
