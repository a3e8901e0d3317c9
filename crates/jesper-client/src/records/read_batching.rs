//! Starts a process's point reads together while the pool lacks CPU time, so that their requests share packets.
//!
//! A packet costs a node more than the votes in it. Reads therefore wait for up to one of the members' commit
//! epochs, as writes do (journal/main-job-performance.md).

use std::{pin::pin, sync::Arc};

use futures::future::select;
use jesper_types::Timestamp;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Environment;

/// With fewer reads per epoch, a batch saves too few packets.
const MIN_READS_PER_EPOCH: usize = 16;
/// Below these reads per epoch and node, requests rarely meet. Above them, they share packets without waiting.
const READS_PER_NODE: std::ops::RangeInclusive<f64> = 0.125..=2.0;
/// A batch starts early if no read joins it for this fraction of an epoch, because its callers then all wait for it.
const IDLE_DIVISOR: u64 = 4;

#[derive(Default)]
pub(super) struct ReadBatcher(Mutex<State>);

#[derive(Default)]
struct State {
    epoch_us: u64,
    counted_since: Timestamp,
    read_count: usize,
    is_batching: bool,
    /// Closing it starts the batch.
    barrier: Option<Arc<Semaphore>>,
    joined_at: Timestamp,
}

enum Role {
    Leader(BarrierGuard, u64),
    Follower(Arc<Semaphore>, Timestamp),
}

/// Starts the batch when it is dropped, so also if the leading read is cancelled.
struct BarrierGuard(Arc<Semaphore>);

impl ReadBatcher {
    /// Adopts the second longest of the epochs in one read's votes, which one liar cannot raise.
    pub fn record_epochs(&self, epochs_ms: impl Iterator<Item = u8>) {
        let [_, second] =
            epochs_ms.fold([0; 2], |[first, second], epoch| [first.max(epoch), second.max(first.min(epoch))]);
        let mut state = self.0.lock();
        state.epoch_us = u64::from(second) * 1000;
        state.is_batching &= second > 0;
    }

    pub fn is_batching(&self) -> bool {
        self.0.lock().is_batching
    }

    /// Returns when a read should start. `phase` selects a time in the second half of each epoch, after its commits.
    pub async fn wait_for_batch(
        &self,
        environment: &impl Environment,
        phase: u8,
        count_nodes: impl FnOnce() -> usize,
    ) {
        let role = self.0.lock().add_read(environment.get_time(), count_nodes);
        match role {
            None => {}
            Some(Role::Follower(barrier, deadline)) => {
                // The caller of the leading read may have stopped polling it.
                select(pin!(barrier.acquire()), environment.sleep_until(deadline)).await;
                barrier.close();
            }
            Some(Role::Leader(_guard, epoch_us)) => {
                let lead_us = epoch_us / 2 * u64::from(phase) / 256;
                let start_at =
                    environment.get_time() + epoch_us - (environment.get_wall_time() + lead_us) % epoch_us;
                loop {
                    let wake_at = start_at.min(self.0.lock().joined_at + epoch_us / IDLE_DIVISOR);
                    if wake_at <= environment.get_time() {
                        break;
                    }
                    environment.sleep_until(wake_at).await;
                }
            }
        }
    }
}

impl State {
    /// Returns `None` if the read starts at once.
    fn add_read(&mut self, now: Timestamp, count_nodes: impl FnOnce() -> usize) -> Option<Role> {
        let elapsed = now.saturating_sub(self.counted_since);
        if elapsed.checked_div(self.epoch_us)? > 0 {
            let read_count = std::mem::take(&mut self.read_count) * self.epoch_us as usize / elapsed as usize;
            self.is_batching = read_count >= MIN_READS_PER_EPOCH
                && READS_PER_NODE.contains(&(read_count as f64 / count_nodes() as f64));
            self.counted_since = now;
        }
        (self.read_count, self.joined_at) = (self.read_count + 1, now);
        self.is_batching.then(|| match &self.barrier {
            Some(barrier) if !barrier.is_closed() => Role::Follower(barrier.clone(), now + self.epoch_us),
            _ => Role::Leader(
                BarrierGuard(self.barrier.insert(Semaphore::new(0).into()).clone()),
                self.epoch_us,
            ),
        })
    }
}

impl Drop for BarrierGuard {
    fn drop(&mut self) {
        self.0.close();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::ManualEnvironment;

    /// Offers a read every `gap_ms` for 600 ms from `caller_count` callers. Returns the times in milliseconds at
    /// which delayed reads start.
    fn list_batch_times(epochs_ms: [u8; 4], gap_ms: u64, caller_count: usize, node_count: usize) -> Vec<u64> {
        let (batcher, environment) = (ReadBatcher::default(), ManualEnvironment::new(1, 0));
        batcher.record_epochs(epochs_ms.into_iter());
        let (mut reads, mut times) = (Vec::<futures::future::BoxFuture<()>>::new(), Vec::new());
        for time_ms in 0..600 {
            environment.set_time(time_ms * 1000);
            if reads.extract_if(.., |read| read.now_or_never().is_some()).count() > 0 {
                assert!(reads.is_empty(), "a batch starts as a whole");
                times.push(time_ms);
            }
            if time_ms % gap_ms == 0 && reads.len() < caller_count {
                let mut read = batcher.wait_for_batch(&environment, 0, move || node_count).boxed();
                reads.extend((&mut read).now_or_never().is_none().then_some(read));
            }
        }
        times
    }

    #[test]
    fn reads_wait_only_if_two_members_are_busy_and_batches_save_packets() {
        assert_eq!(list_batch_times([255, 0, 120, 60], 2, 1000, 120), [240, 360, 480]);
        for (epochs_ms, gap_ms, node_count) in
            [([0, 255, 0, 0], 2, 120), ([120; 4], 10, 12), ([120; 4], 2, 12), ([120; 4], 2, 3000)]
        {
            assert_eq!(list_batch_times(epochs_ms, gap_ms, 1000, node_count), [0u64; 0]);
        }
    }

    #[test]
    fn a_batch_starts_early_once_all_callers_wait() {
        assert_eq!(list_batch_times([120; 4], 1, 20, 120)[..2], [169, 218]);
    }

    #[test]
    fn a_batch_starts_although_its_leading_read_is_cancelled_or_not_polled() {
        for is_cancelled in [true, false] {
            let (batcher, environment) = (ReadBatcher::default(), ManualEnvironment::new(1, 0));
            *batcher.0.lock() = State { epoch_us: 120_000, is_batching: true, ..State::default() };
            let [mut leader, mut follower] =
                [0; 2].map(|_| batcher.wait_for_batch(&environment, 0, || 1).boxed());
            assert!((&mut leader).now_or_never().is_none() && (&mut follower).now_or_never().is_none());
            if is_cancelled {
                drop(leader)
            } else {
                environment.set_time(120_000)
            }
            assert!(follower.now_or_never().is_some());
        }
    }
}
