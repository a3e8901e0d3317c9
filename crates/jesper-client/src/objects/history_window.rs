//! Reads a history from its old end in growing windows, and bounds the bytes that a bulk operation reads concurrently.

use jesper_types::{HistoryRange, RecordHeader};

use super::Client;
use crate::{ProvedPage, ReadOptions, Result, Verified};

pub(crate) const MIN_WINDOW_VERSIONS: u64 = 128;
const MAX_WINDOW_VERSIONS: u64 = 16_384;
pub(super) const MAX_HISTORY_BYTES_IN_FLIGHT: u64 = 4 << 20;

pub(crate) fn grow_window(version_count: u64) -> u64 {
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

    /// Waits until the history from `latest` down to `min_version` fits the window, and announces its download.
    /// The caller keeps the result while it reads that history, and must not hold two at once.
    pub async fn acquire_history_permit(
        &self,
        latest: &RecordHeader,
        min_version: u64,
    ) -> impl Send + use<'_> {
        let skipped_bytes =
            (latest.chain_bytes / latest.version.max(1)).saturating_mul(min_version.saturating_sub(1));
        let byte_count = latest.chain_bytes.saturating_sub(skipped_bytes).min(MAX_HISTORY_BYTES_IN_FLIGHT);
        let permit = self.history_permits.acquire_many(byte_count as u32).await;
        (permit.expect("the semaphore is never closed"), self.records.expect_download(byte_count))
    }
}
