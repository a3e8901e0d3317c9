//! A worker's account of the work for which one requester has saved no receipt. It is soft state.
//!
//! The worker does not ask the requester. It groups its results into batches and reads the receipt
//! of one random task per batch with a proof. That task decides for its batch.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use jesper_types::TaskId;

/// The limit on unaccepted results is divided into this many batches.
const BATCH_COUNT: u32 = 32;
/// Unaccepted results and failed runs may use this much slot time in total.
const MAX_UNACCEPTED_TIME: Duration = Duration::from_secs(8 * 3600);
/// Unaccepted work counts for this long.
const RETENTION: Duration = Duration::from_secs(24 * 3600);
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct CreditAccount {
    max_result_count: u32,
    /// Oldest first.
    batches: VecDeque<Batch>,
    last_check: Option<Instant>,
}

struct Batch {
    opened_at: Instant,
    result_count: u32,
    /// The slot time of the results and of the failed runs among them.
    run_time: Duration,
    /// Selected with a probability that is proportional to its run time.
    sample: Option<TaskId>,
}

impl CreditAccount {
    pub fn new(max_result_count: u32) -> Self {
        Self { max_result_count, batches: VecDeque::new(), last_check: None }
    }

    /// Records a run. `task` is `None` if it failed, so that no receipt is due.
    pub fn record_run(&mut self, task: Option<TaskId>, run_time: Duration, now: Instant) {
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
        batch.result_count += u32::from(task.is_some());
        if batch.sample.is_none() || batch.run_time.mul_f64(rand::random()) <= run_time {
            batch.sample = task.or(batch.sample);
        }
    }

    /// Returns the tasks whose receipts are due to be read: none while the account is far from its limit.
    pub fn select_samples(&mut self, now: Instant) -> Vec<TaskId> {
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

    /// Settles the batch of `sample`, whose receipt is saved. It also cancels one old result,
    /// because an honest requester loses a few to cancelled jobs and crashes.
    pub fn settle_sample(&mut self, sample: TaskId) {
        let Some(position) = self.batches.iter().position(|batch| batch.sample == Some(sample)) else {
            return;
        };
        self.batches.remove(position);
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

    /// Returns how many of 100,000 tasks are served if the requester saves receipts as `is_saved` says.
    fn count_served_tasks(is_saved: impl Fn(u32) -> bool) -> u32 {
        let (mut account, start) = (CreditAccount::new(1024), Instant::now());
        let is_refused = |&index: &u32| {
            let now = start + Duration::from_millis(10) * index;
            for sample in account.select_samples(now).into_iter().filter(|sample| is_saved(sample.index)) {
                account.settle_sample(sample);
            }
            let is_exhausted = account.is_exhausted();
            let task = TaskId { requester: LabId::default(), job: JobId([0; 32]), index };
            account.record_run(Some(task), Duration::from_millis(10), now);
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
