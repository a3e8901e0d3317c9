//! Spreads a pass's operations over time. Neighbouring keys share a shard, so with near replicas a full window of them
//! would stand in that shard's queues for the whole pass (journal/retention-cost.md).

use futures::{Stream, StreamExt, stream};

use crate::{Client, Environment};

/// This many operations start together, so that they share packets and commits.
const BURST_LENGTH: usize = 16;
const BURST_INTERVAL_US: u64 = 4000;

impl Client {
    /// Yields `items` in bursts. With distant replicas, the caller's window is the lower limit.
    pub(super) fn pace_items<T>(&self, items: impl IntoIterator<Item = T>) -> impl Stream<Item = T> {
        let environment = self.records().environment();
        stream::iter(items).enumerate().then(move |(index, item)| async move {
            if index > 0 && index.is_multiple_of(BURST_LENGTH) {
                environment.sleep_until(environment.get_time() + BURST_INTERVAL_US).await;
            }
            item
        })
    }
}
