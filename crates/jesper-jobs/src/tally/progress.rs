//! The state of one scan of one owner. It bounds the time and the report space that the owner's
//! unreadable shards take, whatever their number.

use std::time::Duration;

use jesper_client::Error;
use jesper_types::{LabId, ShardId};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore},
    time::timeout,
};

use super::UnreadShard;

/// After a failed read, this many shards are read at once, so that their timeouts overlap.
pub(super) const MAX_CONCURRENT_SHARDS_AFTER_FAILURE: usize = 64;
/// After a failed read, a scan that reads no page for this time is stalled.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// One further entry stands for all other unread shards of the owner.
const MAX_NAMED_SHARDS: usize = 16;

pub(super) struct ScanProgress {
    pub owner: LabId,
    /// Each range that is being read holds one permit.
    pub shard_permits: Semaphore,
    initial_permit_count: usize,
    page_read: Notify,
    read_failed: Notify,
    failures: Mutex<Failures>,
}

#[derive(Default)]
struct Failures {
    named_shards: Vec<UnreadShard>,
    has_unnamed_shards: bool,
}

impl ScanProgress {
    pub fn new(owner: LabId, initial_permit_count: usize) -> Self {
        let (page_read, read_failed, failures) = Default::default();
        let shard_permits = Semaphore::new(initial_permit_count);
        Self { owner, shard_permits, initial_permit_count, page_read, read_failed, failures }
    }

    pub fn record_page(&self) {
        self.page_read.notify_waiters();
    }

    pub fn record_failure(&self, shard: Option<ShardId>, error: &Error) {
        let mut failures = self.failures.lock();
        if failures.named_shards.is_empty() {
            self.shard_permits.add_permits(MAX_CONCURRENT_SHARDS_AFTER_FAILURE - self.initial_permit_count);
            self.read_failed.notify_one();
        }
        if failures.named_shards.len() < MAX_NAMED_SHARDS {
            failures.named_shards.push(UnreadShard { owner: self.owner, shard, cause: error.to_string() });
        } else {
            failures.has_unnamed_shards = true;
        }
    }

    /// Returns once the scan is stalled, and records its remaining shards as unread.
    pub async fn wait_until_stalled(&self) {
        self.read_failed.notified().await;
        while timeout(STALL_TIMEOUT, self.page_read.notified()).await.is_ok() {}
        self.failures.lock().has_unnamed_shards = true;
    }

    pub fn into_unread_shards(self) -> Vec<UnreadShard> {
        let Failures { named_shards, has_unnamed_shards } = self.failures.into_inner();
        let remainder = has_unnamed_shards.then(|| UnreadShard {
            owner: self.owner,
            shard: None,
            cause: "their reads failed too, or had not finished".into(),
        });
        named_shards.into_iter().chain(remainder).collect()
    }
}
