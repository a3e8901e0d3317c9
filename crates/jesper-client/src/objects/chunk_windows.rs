//! Limits the chunks that transfers hold in memory, and the chunk bytes that a client requests from one shard.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use jesper_types::{ShardId, Timestamp};
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use super::{Client, MAX_CHUNKS_IN_FLIGHT};
use crate::{Environment, RecordClient, Result};

/// The chunks that every transfer may hold, so that stalled transfers stop no other one.
const OWN_CHUNK_COUNT: usize = 2;
/// The further chunks that all transfers of one client share.
const SHARED_CHUNK_COUNT: usize = 512;
/// A transfer exceeds [`MAX_CHUNKS_IN_FLIGHT`] only while fewer shared chunks than this are in use.
const MAX_FAST_CHUNK_COUNT: usize = 160;
/// The most chunks of one transfer.
pub(super) const MAX_TRANSFER_CHUNKS: usize = OWN_CHUNK_COUNT + MAX_FAST_CHUNK_COUNT;
/// Each chunk that a transfer has finished within this time lets it hold [`CHUNKS_PER_FINISH`] more.
const RATE_INTERVAL_US: u64 = 500_000;
/// The window then grows at least as fast as those of TCP and of the writer.
const CHUNKS_PER_FINISH: usize = 2;
/// It fits in the send queue of one replica's connection.
const SHARD_WINDOW_BYTES: usize = 60 << 20;

pub(super) struct ChunkWindows {
    shared_chunks: Arc<Semaphore>,
    /// The shard is `None` for an owner whose routes are not known yet.
    shard_windows: Mutex<HashMap<Option<ShardId>, Arc<Semaphore>>>,
}

/// The chunks of one upload or download. It exceeds [`MAX_CHUNKS_IN_FLIGHT`] only if it is fast enough to need more.
pub(super) struct TransferWindow {
    records: RecordClient,
    shared_chunks: Arc<Semaphore>,
    state: Mutex<TransferState>,
    change: Notify,
}

#[derive(Default)]
struct TransferState {
    chunk_count: usize,
    shared_permits: Vec<OwnedSemaphorePermit>,
    finish_times: VecDeque<Timestamp>,
}

/// Counts a chunk as held until it is dropped.
pub(super) struct ChunkPermit(Arc<TransferWindow>);

impl Client {
    pub(super) fn create_transfer_window(&self) -> Arc<TransferWindow> {
        let (records, shared_chunks) =
            (self.upload_records.clone(), self.chunk_windows.shared_chunks.clone());
        Arc::new(TransferWindow { records, shared_chunks, state: Mutex::default(), change: Notify::new() })
    }
}

impl ChunkWindows {
    /// Runs `download` once `shard` has room for `byte_count`, its share of one replica's queue. A gateway can have
    /// hundreds of downloads, and the nodes drop the responses past their queue limits. The wait is no part of a timeout.
    pub async fn run_download<T>(
        &self,
        shard: Option<ShardId>,
        byte_count: usize,
        download: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let create_window = || Arc::new(Semaphore::new(SHARD_WINDOW_BYTES));
        let window = self.shard_windows.lock().entry(shard).or_insert_with(create_window).clone();
        let _permit = window.acquire_many(byte_count as u32).await;
        download.await.inspect_err(|_| {
            // Closing starts all waiting downloads, so that an unavailable shard fails them after one more timeout.
            if let Some(window) = self.shard_windows.lock().remove(&shard) {
                window.close();
            }
        })
    }
}

impl Default for ChunkWindows {
    fn default() -> Self {
        Self { shared_chunks: Arc::new(Semaphore::new(SHARED_CHUNK_COUNT)), shard_windows: Mutex::default() }
    }
}

impl TransferWindow {
    pub async fn acquire_permit(self: &Arc<Self>) -> ChunkPermit {
        while !self.state.lock().try_add_chunk(self.records.environment().get_time(), &self.shared_chunks) {
            self.change.notified().await;
        }
        ChunkPermit(self.clone())
    }
}

impl TransferState {
    fn try_add_chunk(&mut self, now: Timestamp, shared_chunks: &Arc<Semaphore>) -> bool {
        while self.finish_times.pop_front_if(|time| *time + RATE_INTERVAL_US < now).is_some() {}
        if self.chunk_count >= OWN_CHUNK_COUNT {
            let may_grow = self.chunk_count < MAX_CHUNKS_IN_FLIGHT
                || (CHUNKS_PER_FINISH * self.finish_times.len()
                    > self.chunk_count - MAX_CHUNKS_IN_FLIGHT / 2
                    && SHARED_CHUNK_COUNT - shared_chunks.available_permits() < MAX_FAST_CHUNK_COUNT);
            let Some(permit) = may_grow.then(|| shared_chunks.clone().try_acquire_owned().ok()).flatten()
            else {
                return false;
            };
            self.shared_permits.push(permit);
        }
        self.chunk_count += 1;
        true
    }

    fn remove_chunk(&mut self, now: Timestamp) {
        self.chunk_count -= 1;
        self.shared_permits.pop();
        self.finish_times.push_back(now);
    }
}

impl Drop for ChunkPermit {
    fn drop(&mut self) {
        self.0.state.lock().remove_chunk(self.0.records.environment().get_time());
        self.0.change.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;
    use crate::Error;

    #[test]
    fn a_full_window_delays_only_its_own_downloads_until_one_fails() {
        let windows = ChunkWindows::default();
        let (sender, receiver) = tokio::sync::oneshot::channel::<Result<()>>();
        let mut stalled =
            windows.run_download(None, SHARD_WINDOW_BYTES - 1, future::pending::<Result<()>>()).boxed();
        let mut failing = windows.run_download(None, 1, receiver.map(Result::unwrap)).boxed();
        let mut waiting = windows.run_download(None, 2, future::ok(())).boxed();
        for download in [&mut stalled, &mut failing, &mut waiting] {
            assert!(download.now_or_never().is_none());
        }
        assert!(windows.run_download(Some(ShardId::default()), 2, future::ok(())).now_or_never().is_some());
        sender.send(Err(Error::InvalidArgument("failed".into()))).unwrap();
        assert!(matches!(failing.now_or_never(), Some(Err(_))));
        assert!(matches!(waiting.now_or_never(), Some(Ok(()))));
    }

    #[test]
    fn only_fast_transfers_grow_and_all_together_stay_within_the_limit() {
        let shared_chunks = Arc::new(Semaphore::new(SHARED_CHUNK_COUNT));
        let run_transfer = |chunk_interval_us: u64| {
            let mut state = TransferState::default();
            for now in (0..500).map(|index| index * chunk_interval_us) {
                (state.chunk_count > 0).then(|| state.remove_chunk(now));
                while state.try_add_chunk(now, &shared_chunks) {}
            }
            state
        };
        let states = [200_000, 25_000, 1000, 1000].map(run_transfer);
        assert_eq!(states.each_ref().map(|state| state.chunk_count), [16, 50, 100, 16]);
        let further_states = [200_000; 100].map(run_transfer);
        let chunk_counts = states.iter().chain(&further_states).map(|state| state.chunk_count);
        assert_eq!(chunk_counts.clone().min(), Some(OWN_CHUNK_COUNT));
        assert_eq!(chunk_counts.sum::<usize>(), SHARED_CHUNK_COUNT + 104 * OWN_CHUNK_COUNT);
        drop((states, further_states));
        assert_eq!(shared_chunks.available_permits(), SHARED_CHUNK_COUNT);
    }
}
