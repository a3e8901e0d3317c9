//! A collector reads a history from its old end, in growing windows, so its cost follows what it removes.

use jesper_types::{HistoryRange, RecordHeader};

use crate::{Client, ProvedPage, ReadOptions, Result, Verified};

pub(super) const MIN_WINDOW_VERSIONS: u64 = 128;
const MAX_WINDOW_VERSIONS: u64 = 16_384;

pub(super) fn grow_window(version_count: u64) -> u64 {
    MAX_WINDOW_VERSIONS.min(4 * version_count)
}

impl Client {
    /// Reads the headers of `range` of this lab's key of `latest`. On a forked shard the result is stale.
    pub(crate) async fn read_history_window(
        &self,
        latest: &RecordHeader,
        range: HistoryRange,
    ) -> Result<Verified<ProvedPage>> {
        let _permit = self.acquire_history_permit(latest, range.min_version).await;
        let options = ReadOptions { headers_only: true, ..ReadOptions::default() };
        self.records().get_versions(self.lab(), &latest.key, range, options).await
    }
}
