//! Bounds the bytes of the histories that a bulk operation reads concurrently.

use jesper_types::RecordHeader;

use super::Client;

pub(super) const MAX_HISTORY_BYTES_IN_FLIGHT: u64 = 4 << 20;

impl Client {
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
