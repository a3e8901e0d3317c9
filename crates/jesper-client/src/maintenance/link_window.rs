//! A shard's puts wait while its members check the links of an expiry or a trim, and a pass's neighbouring keys share
//! a shard. The writes that a pass has in flight therefore name a bounded number of links.

use tokio::sync::{Semaphore, SemaphorePermit};

/// Checking this many links takes a member about 10 ms.
const MAX_LINKS_IN_FLIGHT: usize = 8192;
/// Members skip all but about this many of the links that follow the removed ones.
const MAX_SEARCHED_LINKS: u64 = 256;

pub(super) struct LinkWindow(Semaphore);

impl LinkWindow {
    pub fn new() -> Self {
        Self(Semaphore::new(MAX_LINKS_IN_FLIGHT))
    }

    /// Admits a write for which members read `link_count` links, which `later_count` versions follow.
    pub async fn acquire_permit(&self, link_count: usize, later_count: u64) -> SemaphorePermit<'_> {
        let count = MAX_LINKS_IN_FLIGHT.min(link_count + later_count.min(MAX_SEARCHED_LINKS) as usize);
        self.0.acquire_many(count as u32).await.expect("the semaphore is never closed")
    }
}
