//! Limits the connections of all client endpoints of a process by its limit on open files.
//!
//! At the limit, dials wait in order, and each closes the least recently used connection.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Lane;
use crate::link::Link;

/// For the program's own files, and at most half of the limit on open files.
const RESERVED_FILE_COUNT: u64 = 1024;
/// A control connection with unanswered requests is closed only if the latest one is this old. Otherwise long polls
/// and silent nodes could hold every socket.
const MIN_BUSY_EVICTION_AGE: Duration = Duration::from_secs(2);
/// How often the first waiting dial looks for a connection that has become idle.
const EVICTION_INTERVAL: Duration = Duration::from_millis(5);

static PROCESS_LIMIT: Mutex<Option<(u32, Arc<DialLimit>)>> = Mutex::new(None);

pub(crate) struct DialLimit {
    /// Is called for each dial, because a program can change its limit.
    get_max_open_files: fn() -> u64,
    /// The sockets that a forked process shares with its parent, and cannot close.
    inherited_count: u64,
    /// By the address of the link.
    links: Mutex<foldhash::HashMap<usize, (Arc<Link>, Lane)>>,
    dial_queue: tokio::sync::Mutex<()>,
    /// Each dial in `dial_queue` holds a clone.
    queued_dials: Arc<()>,
    release: Notify,
}

/// Counts one socket until it is dropped.
pub(crate) struct DialPermit {
    limit: Arc<DialLimit>,
    link_address: usize,
}

impl DialLimit {
    pub fn new(get_max_open_files: fn() -> u64, inherited_count: u64) -> Self {
        let (links, dial_queue, queued_dials, release) = Default::default();
        Self { get_max_open_files, inherited_count, links, dial_queue, queued_dials, release }
    }

    pub fn get_process_limit() -> Arc<Self> {
        let (mut current, process_id) = (PROCESS_LIMIT.lock(), std::process::id());
        let inherited_count = match &*current {
            Some((id, limit)) if *id == process_id => return limit.clone(),
            Some((_, limit)) => limit.inherited_count + limit.links.lock().len() as u64,
            None => 0,
        };
        let limit = Arc::new(Self::new(get_max_open_files, inherited_count));
        // The parent's links refer to a runtime whose threads do not exist after a fork.
        std::mem::forget(current.replace((process_id, limit.clone())));
        limit
    }

    /// Waits until `link` may open a socket. At the limit it instead closes `link` once no request waits for that.
    pub async fn acquire_permit(self: &Arc<Self>, link: &Arc<Link>, lane: Lane) -> Option<DialPermit> {
        let file_count = (self.get_max_open_files)().saturating_sub(self.inherited_count);
        let max_socket_count = (file_count - RESERVED_FILE_COUNT.min(file_count / 2)).max(1);
        let (link_address, mut has_evicted) = (Arc::as_ptr(link).addr(), false);
        // In the queue, each dial waits until the previous one's runtime polls it (journal/bugs/dial-convoy.md).
        if let mut links = self.links.lock()
            && (links.len() as u64) < max_socket_count
            && Arc::strong_count(&self.queued_dials) == 1
        {
            links.insert(link_address, (link.clone(), lane));
            return Some(DialPermit { limit: self.clone(), link_address });
        }
        let _queued_dial = self.queued_dials.clone();
        let _first_in_queue = self.dial_queue.lock().await;
        while self.links.lock().len() as u64 >= max_socket_count {
            if link.evict(None) {
                return None;
            }
            has_evicted = has_evicted || self.evict_link();
            // The evicted link's runtime can be stopped, so a timeout leads to a further eviction.
            has_evicted &= timeout(EVICTION_INTERVAL, self.release.notified()).await.is_ok();
        }
        self.links.lock().insert(link_address, (link.clone(), lane));
        Some(DialPermit { limit: self.clone(), link_address })
    }

    fn evict_link(&self) -> bool {
        let links = self.links.lock();
        let candidates = links.values().filter_map(|(link, lane)| {
            let min_busy_age = (*lane == Lane::Control).then_some(MIN_BUSY_EVICTION_AGE);
            Some((link.get_eviction_rank(min_busy_age)?, link, min_busy_age))
        });
        let first = candidates.min_by_key(|(rank, ..)| *rank);
        first.is_some_and(|(_, link, min_busy_age)| link.evict(min_busy_age))
    }
}

impl Drop for DialPermit {
    fn drop(&mut self) {
        self.limit.links.lock().remove(&self.link_address);
        self.limit.release.notify_one();
    }
}

/// Returns the process's soft limit.
pub fn get_max_open_files() -> u64 {
    rlimit::Resource::NOFILE.get_soft().unwrap_or(u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use tokio::time::Instant;

    use super::*;
    use crate::{NetError, PendingResponse};

    /// Opens a link with one request. A task holds its permit until it is closed, as a connection does.
    async fn open_link(limit: &Arc<DialLimit>, lane: Lane) -> (Arc<Link>, PendingResponse) {
        let link = Link::new(Arc::default());
        let response = link.clone().send_request(&()).unwrap();
        let (permit, task_link) = (limit.acquire_permit(&link, lane).await.unwrap(), link.clone());
        tokio::spawn(async move {
            task_link.wait_for_close().await;
            drop(permit);
        });
        tokio::time::sleep(Duration::from_millis(1)).await;
        (link, response)
    }

    #[test]
    fn concurrent_dials_below_the_limit_never_wait_for_each_other() {
        let limit = Arc::new(DialLimit::new(|| 1 << 20, 0));
        let acquire_permits = || {
            let link = Link::new(Arc::default());
            for _ in 0..50_000 {
                let mut acquisition = pin!(limit.acquire_permit(&link, Lane::Control));
                assert!(acquisition.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready());
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(acquire_permits))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_dial_replaces_the_oldest_idle_link_and_later_a_busy_control_link() {
        let limit = Arc::new(DialLimit::new(|| 8, 0));
        let _bulk = open_link(&limit, Lane::Bulk).await;
        let (start, (_, long_poll)) = (Instant::now(), open_link(&limit, Lane::Control).await);
        let (older, _) = open_link(&limit, Lane::Control).await;
        let (newer, _) = open_link(&limit, Lane::Control).await;

        let _first = open_link(&limit, Lane::Bulk).await;
        assert_eq!(older.send_request(&()).err(), Some(NetError::Evicted));
        let _busy = newer.send_request(&()).unwrap();
        assert!(start.elapsed() < MIN_BUSY_EVICTION_AGE);

        let _second = open_link(&limit, Lane::Bulk).await;
        assert!(start.elapsed() >= MIN_BUSY_EVICTION_AGE);
        assert_eq!(long_poll.await, Err(NetError::Evicted));
        assert_eq!(limit.links.lock().len(), 4);

        assert!(limit.acquire_permit(&Link::new(Arc::default()), Lane::Control).await.is_none());
    }
}
