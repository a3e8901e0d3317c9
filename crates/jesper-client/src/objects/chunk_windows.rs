//! Limits the chunk bytes that one client has in flight to each shard, over all its uploads and downloads.
//!
//! A gateway can have hundreds of those. Past the queue limits of the nodes, their chunks would be dropped
//! and sent again. A chunk that waits here has not started its timeout.

use std::collections::HashMap;
use std::sync::Arc;

pub(super) use jesper_net::Direction;
use jesper_types::ShardId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Result;

const WINDOW_BYTES: usize = 48 << 20;

/// The shard is `None` for an owner whose routes are not known yet.
type WindowId = (Direction, Option<ShardId>);

#[derive(Default)]
pub(super) struct ChunkWindows(Mutex<HashMap<WindowId, Arc<Semaphore>>>);

impl ChunkWindows {
    /// Runs `transfer` once its window has room for `byte_count`, which is at most a chunk's size.
    pub async fn run_transfer<T>(
        &self,
        id: WindowId,
        byte_count: usize,
        transfer: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let window =
            self.0.lock().entry(id).or_insert_with(|| Arc::new(Semaphore::new(WINDOW_BYTES))).clone();
        let _permit = window.acquire_many(byte_count as u32).await;
        transfer.await.inspect_err(|_| {
            // Closing starts all waiting transfers, so that an unavailable shard fails them after one more timeout.
            if let Some(window) = self.0.lock().remove(&id) {
                window.close();
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;
    use crate::Error;

    #[test]
    fn a_full_window_delays_only_its_own_transfers_until_one_fails() {
        let windows = ChunkWindows::default();
        let (sender, receiver) = tokio::sync::oneshot::channel::<Result<()>>();
        let id = (Direction::Upload, None);
        let mut stalled = windows.run_transfer(id, WINDOW_BYTES - 1, future::pending::<Result<()>>()).boxed();
        let mut failing = windows.run_transfer(id, 1, receiver.map(Result::unwrap)).boxed();
        let mut waiting = windows.run_transfer(id, 2, future::ok(())).boxed();
        for transfer in [&mut stalled, &mut failing, &mut waiting] {
            assert!(transfer.now_or_never().is_none());
        }
        assert!(
            windows.run_transfer((Direction::Download, None), 2, future::ok(())).now_or_never().is_some()
        );
        sender.send(Err(Error::InvalidArgument("failed".into()))).unwrap();
        assert!(matches!(failing.now_or_never(), Some(Err(_))));
        assert!(matches!(waiting.now_or_never(), Some(Ok(()))));
    }
}
