//! The results of all queued jobs that wait for a rerun in another lab.
//!
//! Each uses its worker's credit until its task has a receipt, and a worker without credit declines reruns too. So
//! their number per worker is bounded, and they outlive the replacement of their job.

use std::collections::HashMap;

use jesper_types::{JobId, NodeId, Timestamp};
use parking_lot::Mutex;

use crate::dispatch::VerifiedResult;

/// Three schedulers together stay below the default of `max_unaccepted_results`.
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
    worker_counts: HashMap<NodeId, usize>,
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
        subtract_candidates(worker_counts, &tasks.remove(&task).unwrap_or_default());
        for candidate in candidates {
            *worker_counts.entry(candidate.result.worker).or_default() += 1;
            tasks.entry(task).or_default().push(candidate.copy_without_output());
        }
    }

    pub fn remove_tasks(&self, is_obsolete: impl Fn(&SubmittedTask) -> bool) {
        let TableState { tasks, worker_counts } = &mut *self.0.lock();
        for (_, candidates) in tasks.extract_if(|task, _| is_obsolete(task)) {
            subtract_candidates(worker_counts, &candidates);
        }
    }

    /// Returns whether `worker` must get no run whose result can become another candidate.
    pub fn is_at_limit(&self, worker: NodeId) -> bool {
        self.0.lock().worker_counts.get(&worker).is_some_and(|&count| count >= MAX_CANDIDATES_PER_WORKER)
    }
}

fn subtract_candidates(worker_counts: &mut HashMap<NodeId, usize>, candidates: &[VerifiedResult]) {
    for candidate in candidates {
        worker_counts.entry(candidate.result.worker).and_modify(|count| *count -= 1);
    }
}
