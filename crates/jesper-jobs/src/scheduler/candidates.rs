//! The results of all queued jobs that wait for a rerun in another lab.
//!
//! Each uses its worker's credit until its task has a receipt, and a worker without credit declines reruns too. So
//! their number per worker is limited, and they outlive the replacement of their job.

use std::collections::HashMap;

use jesper_types::{JobId, NodeId, Timestamp};
use parking_lot::Mutex;

use crate::dispatch::VerifiedResult;

/// A quarter of the default of `max_unaccepted_results`, which three schedulers share.
const MAX_CANDIDATES_PER_WORKER: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct SubmittedTask {
    pub job: JobId,
    pub submitted_at: Timestamp,
    pub index: u32,
}

#[derive(Default)]
pub(super) struct CandidateTable(Mutex<TableState>);

#[derive(Default)]
struct TableState {
    tasks: HashMap<SubmittedTask, Vec<VerifiedResult>>,
    worker_counts: HashMap<NodeId, CandidateCounts>,
}

#[derive(Default)]
struct CandidateCounts {
    total: usize,
    /// It has no entry with a count of 0.
    by_job: HashMap<JobId, usize>,
}

impl CandidateTable {
    pub fn get_candidates(&self, task: SubmittedTask) -> Vec<VerifiedResult> {
        self.0
            .lock()
            .tasks
            .get(&task)
            .into_iter()
            .flatten()
            .map(VerifiedResult::copy_without_output)
            .collect()
    }

    pub fn set_candidates(&self, task: SubmittedTask, candidates: &[VerifiedResult]) {
        let TableState { tasks, worker_counts } = &mut *self.0.lock();
        subtract_candidates(worker_counts, task.job, &tasks.remove(&task).unwrap_or_default());
        for candidate in candidates {
            let counts = worker_counts.entry(candidate.result.worker).or_default();
            counts.total += 1;
            *counts.by_job.entry(task.job).or_default() += 1;
            tasks.entry(task).or_default().push(candidate.copy_without_output());
        }
    }

    pub fn remove_tasks(&self, is_obsolete: impl Fn(&SubmittedTask) -> bool) {
        let TableState { tasks, worker_counts } = &mut *self.0.lock();
        for (task, candidates) in tasks.extract_if(|task, _| is_obsolete(task)) {
            subtract_candidates(worker_counts, task.job, &candidates);
        }
    }

    /// Returns whether `worker` must get no run of `job` whose result can become another candidate.
    /// A job without a candidate of `worker` is exempt, because the reruns of the other jobs may never start.
    pub fn is_at_limit(&self, worker: NodeId, job: JobId) -> bool {
        self.0.lock().worker_counts.get(&worker).is_some_and(|counts| {
            counts.total >= MAX_CANDIDATES_PER_WORKER && counts.by_job.contains_key(&job)
        })
    }
}

fn subtract_candidates(
    worker_counts: &mut HashMap<NodeId, CandidateCounts>,
    job: JobId,
    candidates: &[VerifiedResult],
) {
    for candidate in candidates {
        let counts = worker_counts.entry(candidate.result.worker).or_default();
        counts.total -= 1;
        if let Some(count @ 2..) = counts.by_job.remove(&job) {
            counts.by_job.insert(job, count - 1);
        }
    }
}
