//! Schedules the reads that missed the page cache. Accounts take turns, so one lab's reads delay only its own.
//!
//! The number of reads in flight follows their latency, which keeps the device's queue short for the log's syncs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use jesper_types::LabId;

/// The limit for replication, and also for all other accounts together.
const MAX_DEPTH: usize = 8;
/// With one read in flight, the disk would idle until the core thread submits the next one (journal/disk-reads.md).
const MIN_DEPTH: usize = 2;
/// A slower read lowers the depth, and a faster one raises it.
const TARGET_LATENCY: Duration = Duration::from_millis(3);
/// The reads of [`ReadAccount::Verification`] per tick, without and with other use of the disk.
const IDLE_VERIFICATION_READS: usize = 100;
const BUSY_VERIFICATION_READS: usize = 10;

/// Whose share of the disk a read uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadAccount {
    /// The records that an owner's writes replace.
    Commit(LabId),
    /// A state transfer to this lab.
    Transfer(LabId),
    /// The reads of this lab's clients.
    Query(LabId),
    /// This lab's challenges and requests for values.
    Audit(LabId),
    Release,
    /// Scrubbing and the samples of this node's audits, for which nobody waits.
    Verification,
}

pub(super) struct ReadQueue<T> {
    /// A sync consists of several requests, so one read fewer is in flight meanwhile.
    pub is_log_writing: bool,
    /// No queue is empty.
    queues: BTreeMap<ReadAccount, VecDeque<T>>,
    /// This and `last_accounts` are indexed by [`ReadAccount::get_lane_index`].
    in_flight_counts: [usize; 2],
    last_accounts: [ReadAccount; 2],
    depth: usize,
    verification_budget: usize,
    has_other_reads: bool,
}

impl ReadAccount {
    /// Replication has its own reads in flight, so a commit never waits for a client's read to finish.
    fn get_lane_index(self) -> usize {
        usize::from(!matches!(self, Self::Commit(_) | Self::Transfer(_)))
    }
}

impl<T> Default for ReadQueue<T> {
    fn default() -> Self {
        Self {
            is_log_writing: false,
            queues: BTreeMap::new(),
            in_flight_counts: [0; 2],
            last_accounts: [ReadAccount::Verification; 2],
            depth: MAX_DEPTH,
            verification_budget: IDLE_VERIFICATION_READS,
            has_other_reads: false,
        }
    }
}

impl<T> ReadQueue<T> {
    pub fn push_read(&mut self, account: ReadAccount, read: T) {
        self.has_other_reads |= !matches!(account, ReadAccount::Verification | ReadAccount::Audit(_));
        self.queues.entry(account).or_default().push_back(read);
    }

    /// Keeps input that is dropped on arrival from growing the queue.
    pub fn remove_newest_reads(&mut self, account: ReadAccount, is_cancelled: impl Fn(&T) -> bool) {
        let Some(queue) = self.queues.get_mut(&account) else { return };
        while queue.pop_back_if(|read| is_cancelled(read)).is_some() {}
        if queue.is_empty() {
            self.queues.remove(&account);
        }
    }

    pub fn count_reads(&self, account: ReadAccount) -> usize {
        self.queues.get(&account).map_or(0, VecDeque::len)
    }

    /// Returns the next read that may start. Those for which `is_needed` is false are dropped.
    pub fn start_read(&mut self, is_needed: impl Fn(&T) -> bool) -> Option<(ReadAccount, T)> {
        while !self.queues.is_empty() {
            let account = (0..2).find_map(|lane_index| self.select_account(lane_index))?;
            let queue = self.queues.get_mut(&account)?;
            let read = queue.pop_front().filter(&is_needed);
            if queue.is_empty() {
                self.queues.remove(&account);
            }
            if let Some(read) = read {
                self.last_accounts[account.get_lane_index()] = account;
                self.in_flight_counts[account.get_lane_index()] += 1;
                self.verification_budget -= usize::from(account == ReadAccount::Verification);
                return Some((account, read));
            }
        }
        None
    }

    /// `latency` is `None` for a read that did not use the disk.
    pub fn finish_read(&mut self, account: ReadAccount, latency: Option<Duration>) {
        self.in_flight_counts[account.get_lane_index()] -= 1;
        if let Some(latency) = latency {
            let depth = if latency > TARGET_LATENCY { self.depth - 1 } else { self.depth + 1 };
            self.depth = depth.clamp(MIN_DEPTH, MAX_DEPTH);
        }
    }

    pub fn handle_tick(&mut self) {
        let is_busy = std::mem::take(&mut self.has_other_reads) || self.depth == MIN_DEPTH;
        self.verification_budget = if is_busy { BUSY_VERIFICATION_READS } else { IDLE_VERIFICATION_READS };
    }

    fn select_account(&self, lane_index: usize) -> Option<ReadAccount> {
        if self.in_flight_counts[lane_index] + usize::from(self.is_log_writing) >= self.depth {
            return None;
        }
        let last = self.last_accounts[lane_index];
        let later = self.queues.range((Bound::Excluded(last), Bound::Unbounded));
        later.chain(self.queues.range(..=last)).map(|(account, _)| *account).find(|account| {
            account.get_lane_index() == lane_index
                && (*account != ReadAccount::Verification || self.verification_budget > 0)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{ReadAccount::*, *};

    const LABS: [LabId; 2] = [LabId([1; 16]), LabId([2; 16])];

    fn create_queue(read_counts: &[(ReadAccount, usize)]) -> ReadQueue<()> {
        let mut queue = ReadQueue::default();
        for &(account, read_count) in read_counts {
            (0..read_count).for_each(|_| queue.push_read(account, ()));
        }
        queue
    }

    /// Starts as many reads as the depth allows, and finishes them after `latency`.
    fn run_reads(queue: &mut ReadQueue<()>, latency: Duration) -> Vec<ReadAccount> {
        let accounts = Vec::from_iter(std::iter::from_fn(|| Some(queue.start_read(|()| true)?.0)));
        accounts.iter().for_each(|account| queue.finish_read(*account, Some(latency)));
        accounts
    }

    #[test]
    fn one_labs_backlog_delays_neither_another_lab_nor_a_commit() {
        let mut queue = create_queue(&[(Query(LABS[0]), 1000), (Query(LABS[1]), 2), (Commit(LABS[0]), 1)]);
        let accounts = run_reads(&mut queue, Duration::ZERO);
        assert_eq!(accounts[0], Commit(LABS[0]));
        assert_eq!(accounts[1..], [0, 1, 0, 1, 0, 0, 0, 0].map(|index| Query(LABS[index])));
    }

    #[test]
    fn depth_follows_the_latency() {
        let mut queue = create_queue(&[(Query(LABS[0]), 1000)]);
        let depths = [2, 2, 0, 0, 0, 0].map(|factor| run_reads(&mut queue, TARGET_LATENCY * factor).len());
        assert_eq!(depths, [8, 2, 2, 4, 8, 8]);
        queue.is_log_writing = true;
        assert_eq!([(); 2].map(|()| run_reads(&mut queue, 2 * TARGET_LATENCY).len()), [7, 1]);
    }

    #[test]
    fn verification_slows_down_beside_other_reads() {
        let mut queue = create_queue(&[(Verification, 1000), (Release, 1)]);
        let read_counts = [(); 2].map(|()| {
            queue.handle_tick();
            (0..1000).map(|_| run_reads(&mut queue, Duration::ZERO).len()).sum::<usize>()
        });
        assert_eq!(read_counts, [1 + BUSY_VERIFICATION_READS, IDLE_VERIFICATION_READS]);
    }
}
