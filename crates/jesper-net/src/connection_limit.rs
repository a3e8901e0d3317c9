//! Limits accepted connections by the process's limit on open files, so that peers cannot take the file descriptors
//! that the store needs.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{LabBytes, NetError};

/// For files, jobs and dialed connections. The reserve is between a quarter and a half of the limit on open files.
const RESERVED_FILE_COUNT: usize = 1024;
/// Any key can complete a TLS handshake. Such connections may also hold at most a quarter of the sockets.
const MAX_UNAUTHENTICATED_COUNT: usize = 4096;

type EvictionSender = Mutex<Option<oneshot::Sender<()>>>;

pub(crate) struct ConnectionLimit {
    sockets: Arc<Semaphore>,
    /// A lab's nodes and clients have separate shares, so that its clients do not disconnect its nodes.
    /// Each connection holds a clone of its share.
    shares: Mutex<foldhash::HashMap<(LabBytes, bool), Arc<()>>>,
    /// Oldest first.
    unauthenticated: Mutex<VecDeque<Weak<EvictionSender>>>,
    max_unauthenticated_count: usize,
}

/// Counts one connection as unauthenticated until it is dropped.
pub(crate) struct UnauthenticatedPermit {
    _sender: Arc<EvictionSender>,
}

/// Counts one connection in its lab's share until it is dropped.
pub(crate) struct SharePermit {
    _share: Arc<()>,
}

impl ConnectionLimit {
    pub fn new(max_open_files: u64) -> Self {
        let file_count = max_open_files.min(Semaphore::MAX_PERMITS as u64) as usize;
        let reserved_count = RESERVED_FILE_COUNT.clamp(file_count / 4, file_count / 2);
        let socket_count = file_count - reserved_count;
        Self {
            sockets: Arc::new(Semaphore::new(socket_count)),
            shares: Mutex::default(),
            unauthenticated: Mutex::default(),
            max_unauthenticated_count: MAX_UNAUTHENTICATED_COUNT.min(socket_count / 4),
        }
    }

    /// The connection must close if the receiver gets a value. At the limit the oldest one does, because a member
    /// sends its hello at once.
    pub fn acquire_unauthenticated_permit(&self) -> (UnauthenticatedPermit, oneshot::Receiver<()>) {
        let mut senders = self.unauthenticated.lock();
        senders.retain(|sender| sender.strong_count() > 0);
        if senders.len() >= self.max_unauthenticated_count
            && let Some(oldest) = senders.pop_front().and_then(|sender| sender.upgrade()?.lock().take())
        {
            let _ = oldest.send(());
        }
        let (sender, receiver) = oneshot::channel();
        let sender = Arc::new(Mutex::new(Some(sender)));
        senders.push_back(Arc::downgrade(&sender));
        (UnauthenticatedPermit { _sender: sender }, receiver)
    }

    /// Waits until one more socket may be accepted.
    pub async fn acquire_socket_permit(&self) -> OwnedSemaphorePermit {
        self.sockets.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Fails if the share has more connections than remain free. `lab` must be authenticated.
    pub fn acquire_share_permit(&self, lab: LabBytes, is_node: bool) -> Result<SharePermit, NetError> {
        let mut shares = self.shares.lock();
        let share = shares.entry((lab, is_node)).or_default();
        let (connection_count, free_count) = (Arc::strong_count(share) - 1, self.sockets.available_permits());
        if connection_count > free_count {
            return Err(NetError::ConnectionLost(format!(
                "the peer's lab has {connection_count} connections, and the limit on open files leaves {free_count}"
            )));
        }
        Ok(SharePermit { _share: share.clone() })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::task::unconstrained;

    use super::*;

    #[test]
    fn one_share_leaves_sockets_for_the_others() {
        let limit = ConnectionLimit::new(4096);
        let open_connections = |lab, is_node| {
            Vec::from_iter(std::iter::from_fn(|| {
                let socket = unconstrained(limit.acquire_socket_permit()).now_or_never()?;
                Some((socket, limit.acquire_share_permit([lab; 16], is_node).ok()?))
            }))
        };
        let shares = [open_connections(1, false), open_connections(1, true), open_connections(2, false)];
        assert_eq!(shares.each_ref().map(Vec::len), [1536, 768, 384]);
        drop(shares);
        assert_eq!(open_connections(1, false).len(), 1536);
    }
}
