//! A worker's account of the work for which one requester has saved no receipt. It is soft state.
//!
//! The worker does not ask the requester. It groups its results into batches and reads the receipt
//! of one random task per batch with a proof. That task decides for its batch.
//!
//! A worker cannot check that a program belongs to a task id. So it uses each receipt once, for the runs of one
//! definition and input that it has recorded by then.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::{Duration, Instant},
};

use jesper_types::{Hash, TaskId, Timestamp};

/// The limit on unaccepted results is divided into this many batches.
const BATCH_COUNT: u32 = 32;
/// Unaccepted results and failed runs may use this much slot time in total.
const MAX_UNACCEPTED_TIME: Duration = Duration::from_secs(8 * 3600);
/// Unaccepted work counts for this long.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// With the default batches of 32, this covers a requester's last two million results on one node.
const MAX_USED_RECEIPTS: usize = 1 << 16;

/// What a successful run has computed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct WorkId {
    pub task: TaskId,
    /// The hash of the lease's `definition` and `task_input`.
    pub definition_hash: Hash,
}

/// A replay window. It compares the requester's times only with each other, so a false time permits no replay.
#[derive(Default)]
struct UsedReceipts {
    definition_hashes: HashMap<TaskId, Hash>,
    eviction_order: BTreeSet<(Timestamp, TaskId)>,
    /// Every receipt that was created up to this time counts as used.
    max_evicted_time: Option<Timestamp>,
}

pub(super) struct CreditAccount {
    max_result_count: u32,
    /// Oldest first.
    batches: VecDeque<Batch>,
    last_check: Option<Instant>,
    used_receipts: UsedReceipts,
}

struct Batch {
    opened_at: Instant,
    result_count: u32,
    /// The slot time of the results and of the failed runs among them.
    run_time: Duration,
    /// Selected with a probability that is proportional to its run time.
    sample: Option<WorkId>,
}

impl UsedReceipts {
    fn contains(&self, work: &WorkId) -> bool {
        self.definition_hashes.get(&work.task) == Some(&work.definition_hash)
    }

    /// Returns false if the receipt of `work.task` is already used.
    fn insert(&mut self, work: WorkId, created_at: Timestamp) -> bool {
        if Some(created_at) <= self.max_evicted_time || self.definition_hashes.contains_key(&work.task) {
            return false;
        }
        self.definition_hashes.insert(work.task, work.definition_hash);
        self.eviction_order.insert((created_at, work.task));
        if self.eviction_order.len() > MAX_USED_RECEIPTS
            && let Some((evicted_time, task)) = self.eviction_order.pop_first()
        {
            self.definition_hashes.remove(&task);
            self.max_evicted_time = Some(evicted_time);
        }
        true
    }
}

impl CreditAccount {
    pub fn new(max_result_count: u32) -> Self {
        Self {
            max_result_count,
            batches: VecDeque::new(),
            last_check: None,
            used_receipts: UsedReceipts::default(),
        }
    }

    /// Records a run. `work` is `None` if it failed, so that no receipt is due.
    pub fn record_run(&mut self, work: Option<WorkId>, run_time: Duration, now: Instant) {
        let batch_size = self.max_result_count.div_ceil(BATCH_COUNT);
        let is_full = |batch: &Batch| {
            batch.result_count >= batch_size || batch.run_time >= MAX_UNACCEPTED_TIME / BATCH_COUNT
        };
        if self.batches.back().is_none_or(is_full) {
            self.batches.push_back(Batch {
                opened_at: now,
                result_count: 0,
                run_time: Duration::ZERO,
                sample: None,
            });
        }
        let batch = self.batches.back_mut().expect("a batch is open");
        batch.run_time += run_time;
        batch.result_count += u32::from(work.is_some());
        // An honest requester's late duplicate must not keep the other results of its batch unsettled.
        let work = work.filter(|work| !self.used_receipts.contains(work));
        if batch.sample.is_none() || batch.run_time.mul_f64(rand::random()) <= run_time {
            batch.sample = work.or(batch.sample);
        }
    }

    /// Returns the tasks whose receipts are due to be read: none while the account is far from its limit.
    pub fn select_samples(&mut self, now: Instant) -> Vec<WorkId> {
        self.batches.retain(|batch| now - batch.opened_at < RETENTION);
        let is_recent = self.last_check.is_some_and(|last_check| now - last_check < MIN_CHECK_INTERVAL);
        if is_recent || !self.exceeds_fraction(4) {
            return Vec::new();
        }
        self.last_check = Some(now);
        // Batches that are almost forgiven accumulate, so only the costliest ones are read.
        let mut batches: Vec<_> = self.batches.iter().collect();
        batches.sort_by_key(|batch| {
            batch.run_time.max(MAX_UNACCEPTED_TIME * batch.result_count / self.max_result_count.max(1))
        });
        batches.iter().rev().filter_map(|batch| batch.sample).take(BATCH_COUNT as usize).collect()
    }

    /// Settles the batches of `sample`, whose receipt is saved and was created at `created_at`. It also cancels one
    /// old result, because an honest requester loses a few to cancelled jobs and crashes.
    pub fn settle_sample(&mut self, sample: WorkId, created_at: Timestamp) {
        let has_sample = |batch: &Batch| batch.sample == Some(sample);
        if !self.batches.iter().any(has_sample) || !self.used_receipts.insert(sample, created_at) {
            return;
        }
        self.batches.retain(|batch| !has_sample(batch));
        // A fast requester must not reach the limit within MIN_CHECK_INTERVAL.
        if !self.exceeds_fraction(8) {
            self.last_check = None;
        }
        if let Some(oldest) = self.batches.iter_mut().find(|batch| batch.result_count > 1) {
            oldest.result_count -= 1;
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.exceeds_fraction(1)
    }

    fn exceeds_fraction(&self, divisor: u32) -> bool {
        self.batches.iter().map(|batch| batch.result_count).sum::<u32>() >= self.max_result_count / divisor
            || self.batches.iter().map(|batch| batch.run_time).sum::<Duration>()
                >= MAX_UNACCEPTED_TIME / divisor
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{JobId, LabId};

    use super::*;

    fn create_work(index: u32, definition_index: u32) -> WorkId {
        let task = TaskId { requester: LabId::default(), job: JobId([0; 32]), index };
        WorkId { task, definition_hash: jesper_types::hash_value(&definition_index.to_le_bytes()) }
    }

    /// Returns how many of 100,000 tasks are served if the requester saves receipts as `is_saved` says.
    fn count_served_tasks(is_saved: impl Fn(u32) -> bool) -> u32 {
        count_served_runs(|index| create_work(index, 0), is_saved)
    }

    fn count_served_runs(select_work: impl Fn(u32) -> WorkId, is_saved: impl Fn(u32) -> bool) -> u32 {
        let (mut account, start) = (CreditAccount::new(1024), Instant::now());
        let is_refused = |&index: &u32| {
            let now = start + Duration::from_millis(10) * index;
            for sample in account.select_samples(now).into_iter().filter(|sample| is_saved(sample.task.index))
            {
                account.settle_sample(sample, sample.task.index.into());
            }
            let is_exhausted = account.is_exhausted();
            account.record_run(Some(select_work(index)), Duration::from_millis(10), now);
            is_exhausted
        };
        (0..100_000).find(is_refused).unwrap_or(100_000)
    }

    #[test]
    fn only_a_requester_that_saves_receipts_stays_served() {
        assert_eq!(count_served_tasks(|_| false), 1024);
        assert!(count_served_tasks(|index| index % 2 == 0) < 6000);
        assert_eq!(count_served_tasks(|index| index % 100 != 0), 100_000);
    }

    #[test]
    fn reused_task_id_gets_bounded_credit() {
        assert!(count_served_runs(|index| create_work(0, index), |_| true) <= 1024 + 33);
        assert!(count_served_runs(|_| create_work(0, 0), |_| true) <= 2 * 1024);
    }

    #[test]
    fn repeated_runs_of_accepted_tasks_stay_served() {
        for run_count in [2, 10] {
            assert_eq!(count_served_runs(|index| create_work(index / run_count, 0), |_| true), 100_000);
        }
        // Each group of 1,000 tasks runs five times, mostly after the worker has read its receipts.
        assert_eq!(
            count_served_runs(|index| create_work(index / 5000 * 1000 + index % 1000, 0), |_| true),
            100_000
        );
    }

    #[test]
    fn receipt_settles_every_earlier_attempt_of_its_task() {
        let (mut account, work) = (CreditAccount::new(1024), create_work(0, 0));
        (0..100).for_each(|_| account.record_run(Some(work), MAX_UNACCEPTED_TIME, Instant::now()));
        assert!(account.is_exhausted());
        account.settle_sample(work, 0);
        assert!(!account.is_exhausted());
    }

    #[test]
    fn evicted_receipt_stays_used() {
        let mut receipts = UsedReceipts::default();
        assert!(receipts.insert(create_work(u32::MAX, 0), Timestamp::MAX));
        for is_new in [true, false] {
            for index in 0..MAX_USED_RECEIPTS as u32 + 10 {
                assert_eq!(receipts.insert(create_work(index, 0), index.into()), is_new);
            }
        }
        assert_eq!(receipts.definition_hashes.len(), MAX_USED_RECEIPTS);
    }

    #[test]
    fn failed_runs_count_by_time_until_they_expire() {
        let (mut account, now) = (CreditAccount::new(1024), Instant::now());
        (0..5000).for_each(|_| account.record_run(None, Duration::from_secs(1), now));
        assert!(!account.is_exhausted());
        account.record_run(None, MAX_UNACCEPTED_TIME, now);
        assert!(account.is_exhausted());
        account.select_samples(now + RETENTION);
        assert!(!account.is_exhausted());
    }
}
