//! Limits the rate of each log statement, so that an outage or another lab can neither fill a disk nor slow a node.
//!
//! The limit applies before a statement's fields are evaluated. `debug` statements have none.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use tracing::callsite::Identifier;
use tracing::subscriber::Interest;
use tracing::{Level, Metadata, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const MAX_BURST_COUNT: u32 = 100;
/// After a burst, a statement logs one line per interval.
const LINE_INTERVAL: Duration = Duration::from_secs(1);

/// Add it before the filter, which then keeps the statements that it disables from reaching this layer.
#[derive(Default)]
pub struct LogLimit(Mutex<HashMap<Identifier, TokenBucket>>);

struct TokenBucket {
    full_at: Instant,
    omitted_count: u64,
}

impl TokenBucket {
    /// Returns the number of lines that were omitted since the last admitted one, or `None` to omit this one.
    fn admit_line(&mut self, now: Instant) -> Option<u64> {
        let full_at = self.full_at.max(now) + LINE_INTERVAL;
        if full_at > now + MAX_BURST_COUNT * LINE_INTERVAL {
            self.omitted_count += 1;
            return None;
        }
        self.full_at = full_at;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

impl<S: Subscriber> Layer<S> for LogLimit {
    fn register_callsite(&self, metadata: &'static Metadata<'static>) -> Interest {
        if is_limited(metadata) { Interest::sometimes() } else { Interest::always() }
    }

    fn enabled(&self, metadata: &Metadata<'_>, _: Context<'_, S>) -> bool {
        if !is_limited(metadata) {
            return true;
        }
        let now = Instant::now();
        let mut buckets = self.0.lock().expect("nothing panics under this lock");
        let bucket =
            buckets.entry(metadata.callsite()).or_insert(TokenBucket { full_at: now, omitted_count: 0 });
        let result = bucket.admit_line(now);
        drop(buckets);
        if let Some(omitted_count @ 1..) = result {
            tracing::warn!(omitted_count, "omitted earlier lines like the next one");
        }
        result.is_some()
    }
}

fn is_limited(metadata: &Metadata<'_>) -> bool {
    metadata.is_event() && *metadata.level() <= Level::INFO && metadata.target() != module_path!()
}

#[cfg(test)]
mod tests {
    use tracing_subscriber::prelude::*;

    use super::*;

    #[test]
    fn a_bucket_admits_a_burst_and_then_counts_what_it_omits() {
        let now = Instant::now();
        let mut bucket = TokenBucket { full_at: now, omitted_count: 0 };
        assert_eq!((0..1000).filter_map(|_| bucket.admit_line(now)).count(), 100);
        assert_eq!(
            [1, 1, 2].map(|count| bucket.admit_line(now + count * LINE_INTERVAL)),
            [Some(900), None, Some(1)]
        );
    }

    #[test]
    fn an_omitted_line_evaluates_no_field_and_limits_no_other_statement() {
        const ATTEMPT_COUNT: u32 = 100_000;
        let filter = tracing_subscriber::filter::Targets::new().with_default(Level::DEBUG);
        let _guard = tracing_subscriber::registry().with(LogLimit::default()).with(filter).set_default();
        let mut counts = [0; 3];
        let mut count_line = |index: usize| {
            counts[index] += 1;
            counts[index]
        };
        for _ in 0..ATTEMPT_COUNT {
            tracing::info!(target: "test", count = count_line(0));
            tracing::debug!(target: "test", count = count_line(1));
        }
        tracing::info!(target: "test", count = count_line(2));
        assert!((MAX_BURST_COUNT..1000).contains(&counts[0]), "{counts:?}");
        assert_eq!(counts[1..], [ATTEMPT_COUNT, 1]);
    }
}
