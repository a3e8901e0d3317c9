//! Runs one task until a result passes the job's acceptance policy or its attempts are used up.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use jesper_types::{NodeId, Signed, Timestamp, WorkResult, wire::Condition};
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;

use super::{
    candidates::SubmittedTask,
    job::{JobAbort, JobRun, retry_until_success},
    workers::{Health, Placement},
};
use crate::{
    JobError, JobProgress, Program, Result, TaskFailure,
    backoff::compute_backoff,
    dispatch::{CallTimeout, LeaseError, LeaseOptions, Output, VerifiedResult, run_lease},
    protocol::{Lease, LeaseReply, LeaseState},
    revocation::{REVOKED_SUBMITTER_ERROR, run_for_submitters},
    spec::AcceptancePolicy,
    store::JobRecord,
};

/// This many lost leases count as one failed attempt, so a task that crashes its workers ends too.
const MAX_LOST_LEASES: u32 = 8;
/// At most this many failed runs of a task cost no attempt because their workers may be at fault.
const MAX_UNCOUNTED_FAILURES: usize = 5;
/// While no other worker is known to run the program, only a failure within this time is repeated without cost.
const MAX_EARLY_FAILURE_TIME: Duration = Duration::from_secs(10);
/// An attempt fails when this many labs have all returned different outputs.
const MAX_DISAGREEING_LABS: usize = 3;
const RERUN_CONTEXT: &str = "--verify needs a rerun in another lab; ";
const NONDETERMINISM_ADVICE: &str = "labs return different outputs, so the program is probably not deterministic; \
    fix its random seeds and omit timestamps from its output, or submit with --validator or --verify none";

/// The result of leasing a task once.
enum Run {
    Succeeded(Box<VerifiedResult>),
    Failed(FailedRun),
    AlreadyAccepted(Box<WorkResult>),
}

/// The circumstances at the start of a run.
struct RunStart {
    time: Instant,
    worker_health: Health,
}

struct FailedRun {
    worker: NodeId,
    cause: String,
    log: Bytes,
    is_disagreement: bool,
}

enum Verdict {
    Accept {
        run: Box<VerifiedResult>,
        is_confirmed: bool,
    },
    NeedsAnotherLab,
    Reject(FailedRun),
    /// This node cannot read its copy of the output, or the copy has changed. Neither the task nor the worker is at fault.
    LostOutput(JobError),
}

/// The results of one task that no second lab has confirmed.
#[derive(Default)]
struct UnconfirmedResults {
    /// Those of the current attempt, from different labs.
    candidates: Vec<VerifiedResult>,
    /// Those that have differed from another one. The task's dispute record is `(submitted_at, disputed)`.
    disputed: Vec<Signed<WorkResult>>,
    /// Whether the task is in the random share that runs again, has had a candidate, or has a dispute record.
    is_sampled: bool,
}

/// Counts one task in `running_count` while it exists.
struct RunningTask<'a>(&'a Mutex<JobProgress>);

impl<'a> RunningTask<'a> {
    fn register(progress: &'a Mutex<JobProgress>) -> Self {
        progress.lock().running_count += 1;
        Self(progress)
    }
}

impl Drop for RunningTask<'_> {
    fn drop(&mut self) {
        let mut progress = self.0.lock();
        progress.running_count = progress.running_count.saturating_sub(1);
    }
}

impl JobRun {
    pub(super) async fn run_task(self: Arc<Self>, index: u32) -> Result<(), JobAbort> {
        let task = SubmittedTask { job: self.id, submitted_at: self.summary.submitted_at, index };
        let client = self.scheduler.store.client.records();
        let result = run_for_submitters(client, &self.submitters, self.run_attempts(task)).await;
        let result = result.unwrap_or_else(|| Err(JobAbort(REVOKED_SUBMITTER_ERROR.into())));
        self.scheduler.candidates.set_candidates(task, &[]);
        result
    }

    async fn run_attempts(&self, task: SubmittedTask) -> Result<(), JobAbort> {
        let index = task.index;
        if let Some(accepted) = self.unsaved_results.get(&index) {
            let _operation = self.activity.start_operation();
            return self.finish_task(accepted, None).await;
        }
        // An earlier scheduler or submission may have exceeded the limit.
        self.check_exclusion_limit()?;
        let (mut unconfirmed, mut failed_labs) = (UnconfirmedResults::default(), Vec::new());
        unconfirmed.candidates = self.scheduler.candidates.get_candidates(task);
        unconfirmed.is_sampled = matches!(self.spec.policy, AcceptancePolicy::Rerun { percent } if rand::random_range(0..100) < percent);
        if self.disputed_indexes.contains(&index) {
            let read_dispute = || self.scheduler.store.read_record(JobRecord::Dispute(self.id, index));
            let record: Option<((Timestamp, _), _)> = retry_until_success(&self.progress, read_dispute).await;
            unconfirmed.is_sampled = true;
            // The cause of an earlier submission's mismatch may have been repaired, so its results exclude no lab.
            if let Some(((submitted_at, results), _)) = record
                && submitted_at == self.summary.submitted_at
            {
                unconfirmed.disputed = results;
            }
        }
        let (mut attempt_count, mut uncounted_failure_count, mut lost_output_count) = (0, 0, 0u32);
        loop {
            let candidate_labs: Vec<_> =
                unconfirmed.candidates.iter().map(|candidate| candidate.result.worker.lab).collect();
            let placement = Placement { forbidden_labs: &candidate_labs, avoided_labs: &failed_labs };
            let needs_output = |result: &WorkResult| {
                !self.needs_confirmation(result.worker, &unconfirmed)
                    || unconfirmed
                        .candidates
                        .iter()
                        .any(|other| other.result.output_digest == result.output_digest)
            };
            let (run, start) = self.lease_task(index, placement, &needs_output).await;
            let _operation = self.activity.start_operation();
            // The result of a worker that was retired during the rerun confirms nothing.
            let membership = self.scheduler.store.client.records().get_membership();
            unconfirmed.is_sampled |= !unconfirmed.candidates.is_empty();
            unconfirmed.candidates.retain(|candidate| !membership.is_retired(&candidate.result.worker));
            let verdict = match (run, &self.spec.policy) {
                (Run::AlreadyAccepted(accepted), _) => return self.finish_task(&accepted, None).await,
                (Run::Failed(failure), _) => {
                    self.workers.record_run(failure.worker, true);
                    Verdict::Reject(failure)
                }
                (Run::Succeeded(run), AcceptancePolicy::Rerun { .. }) => {
                    self.compare_outputs(run, &mut unconfirmed).await?
                }
                (Run::Succeeded(run), AcceptancePolicy::Validator(validator)) => {
                    self.validate_output(run, validator).await?
                }
            };
            self.scheduler.candidates.set_candidates(task, &unconfirmed.candidates);
            let verdict = self.reject_invalid_archive(verdict).await;
            match self.save_accepted_output(verdict).await {
                Verdict::NeedsAnotherLab => {}
                Verdict::Accept { run, is_confirmed } => {
                    let outcome = retry_until_success(&self.progress, || {
                        self.scheduler.acceptor.save_receipt(&run, is_confirmed)
                    })
                    .await;
                    return self.finish_task(outcome.receipt.result(), Some(run)).await;
                }
                Verdict::LostOutput(error) => {
                    let reason = format!(
                        "task {index} runs again, because its output is lost on the scheduler's disk: {error}"
                    );
                    tracing::warn!(job = %self.id, "{reason}");
                    self.progress.lock().waiting_reason = Some(reason);
                    // The lost output may have ended a dispute.
                    unconfirmed.is_sampled |=
                        matches!(self.spec.policy, AcceptancePolicy::Rerun { percent: 1.. });
                    lost_output_count = lost_output_count.saturating_add(1);
                    tokio::time::sleep(compute_backoff(lost_output_count)).await;
                }
                Verdict::Reject(failure) => {
                    failed_labs.push(failure.worker.lab);
                    if failure.is_disagreement {
                        // Avoiding only the last lab would select two faulty labs again in every attempt.
                        failed_labs.extend(&candidate_labs);
                    }
                    let placement = Placement { forbidden_labs: &candidate_labs, avoided_labs: &failed_labs };
                    if !failure.is_disagreement
                        && uncounted_failure_count < MAX_UNCOUNTED_FAILURES
                        && self.may_be_worker_fault(&start, placement)
                    {
                        uncounted_failure_count += 1;
                        continue;
                    }
                    attempt_count += 1;
                    if attempt_count >= self.summary.options.attempt_limit {
                        return self.record_failure(index, failure, attempt_count).await;
                    }
                    tokio::time::sleep(compute_backoff(attempt_count)).await;
                }
            }
        }
    }

    async fn reject_invalid_archive(&self, verdict: Verdict) -> Verdict {
        let Verdict::Accept { run, .. } = &verdict else { return verdict };
        let cause = match self.retry_unless_local_io(|| Box::pin(self.find_archive_error(run))).await {
            Ok(Some(cause)) => cause,
            Ok(None) => return verdict,
            Err(error) => return Verdict::LostOutput(error),
        };
        self.workers.record_run(run.result.worker, true);
        Verdict::Reject(FailedRun {
            worker: run.result.worker,
            cause,
            log: run.log.clone(),
            is_disagreement: false,
        })
    }

    async fn save_accepted_output(&self, verdict: Verdict) -> Verdict {
        let Verdict::Accept { run, .. } = &verdict else { return verdict };
        match self.retry_unless_local_io(|| self.scheduler.acceptor.save_output(run)).await {
            Ok(()) => verdict,
            Err(error) => Verdict::LostOutput(error),
        }
    }

    /// Retries `operation`, which reads an output, unless that read fails.
    pub(super) async fn retry_unless_local_io<T, F: Future<Output = Result<T>>>(
        &self,
        operation: impl Fn() -> F,
    ) -> Result<T> {
        retry_until_success(&self.progress, || async {
            match operation().await {
                Err(error) if !error.is_local_io() => Err(error),
                result => Ok(result),
            }
        })
        .await
    }

    async fn finish_task(
        &self,
        accepted: &WorkResult,
        run: Option<Box<VerifiedResult>>,
    ) -> Result<(), JobAbort> {
        Box::pin(self.save_files(accepted, run)).await?;
        let mut progress = self.progress.lock();
        progress.accepted_count += 1;
        progress.waiting_reason = None;
        Ok(())
    }

    /// Returns whether a failed run was on a worker that is not known to run the program, while a better one exists.
    fn may_be_worker_fault(&self, start: &RunStart, placement: Placement) -> bool {
        start.worker_health != Health::Passing
            && match self.workers.get_retry_health(placement) {
                Health::Passing => true,
                Health::Untested => start.time.elapsed() < MAX_EARLY_FAILURE_TIME,
                Health::Failing => false,
            }
    }

    fn create_lease(&self, index: u32) -> Lease {
        let mut definition = self.spec.definition.clone();
        let exported_array = definition.take_exported_array();
        Lease {
            task_input: self.spec.task_inputs.get(index as usize).cloned(),
            discard_files: self.summary.discard_files,
            saves_files: self.spec.extension.output_prefix.is_some(),
            has_current_bytecode: self.summary.has_current_bytecode,
            resources: self.spec.extension.resources,
            pinned_array: exported_array
                .or_else(|| self.summary.has_open_array.then(|| self.spec.array.clone())),
            ..Lease::new(self.summary.header.clone(), index, definition)
        }
    }

    /// Runs the task once.
    async fn lease_task(
        &self,
        index: u32,
        placement: Placement<'_>,
        needs_output: &(dyn Fn(&WorkResult) -> bool + Sync),
    ) -> (Run, RunStart) {
        let client = self.scheduler.store.client.records();
        let (mut lost_lease_count, mut was_refused) = (0, false);
        let call_timeout = CallTimeout::default();
        loop {
            let slot = self.workers.acquire_slot(placement).await;
            let start = RunStart { time: Instant::now(), worker_health: slot.health };
            let (worker, lease) = (slot.node, self.create_lease(index));
            // After a refusal, the task counts as running only once a worker says so.
            let mut running = (!was_refused).then(|| RunningTask::register(&self.progress));
            let mut admission = None;
            let on_first_reply = |reply: &LeaseReply| {
                slot.set_slot_count(reply.slot_count);
                if !matches!(reply.state, LeaseState::Declined(_)) {
                    admission = Some(self.activity.record_admission());
                }
                if matches!(reply.state, LeaseState::Running | LeaseState::Succeeded { .. }) {
                    running.get_or_insert_with(|| RunningTask::register(&self.progress));
                }
            };
            let (acceptor, task) = (&self.scheduler.acceptor, lease.get_task_id(client.lab()));
            let run = run_lease(
                client,
                worker,
                &lease,
                &self.scheduler.spool,
                LeaseOptions {
                    cancels_on_silence: !slot.follows_failure,
                    lost_lease_count,
                    call_timeout: &call_timeout,
                    needs_output,
                },
                on_first_reply,
            );
            let result = acceptor.load_receipt_during(task, run).await;
            drop(running);
            if admission.is_none() {
                self.activity.record_refusal();
            }
            slot.release(result.as_ref().err());
            if let Some(receipt) = acceptor.find_recent_receipt(task).await {
                return (Run::AlreadyAccepted(Box::new(*receipt.result())), start);
            }
            let error = match result.and_then(|delivered| delivered.verify_signature(client)) {
                Ok(run) => return (Run::Succeeded(Box::new(run)), start),
                Err(error) => error,
            };
            let failure =
                FailedRun { worker, cause: error.to_string(), log: Bytes::new(), is_disagreement: false };
            lost_lease_count += u32::from(matches!(error, LeaseError::Lost(_)));
            was_refused = true;
            match error {
                LeaseError::TaskFailed { log, .. } => {
                    return (Run::Failed(FailedRun { log, ..failure }), start);
                }
                LeaseError::Spool { byte_count, .. } => {
                    self.progress.lock().waiting_reason = Some(failure.cause);
                    self.scheduler.spool.wait_for_space(byte_count).await;
                }
                _ if lost_lease_count >= MAX_LOST_LEASES => return (Run::Failed(failure), start),
                _ => {
                    let context = if placement.forbidden_labs.is_empty() { "" } else { RERUN_CONTEXT };
                    self.progress.lock().waiting_reason =
                        Some(format!("{context}{}: {error}", client.get_membership().get_node_name(&worker)))
                }
            }
        }
    }

    fn needs_confirmation(&self, worker: NodeId, unconfirmed: &UnconfirmedResults) -> bool {
        let UnconfirmedResults { candidates, disputed, is_sampled } = unconfirmed;
        let is_verified = matches!(self.spec.policy, AcceptancePolicy::Rerun { percent: 1.. });
        *is_sampled
            || !candidates.is_empty()
            || !disputed.is_empty()
            || (is_verified && !self.workers.is_confirmed(worker))
    }

    /// Accepts the first of two equal outputs. A task that has had a candidate is never accepted from one lab.
    async fn compare_outputs(
        &self,
        run: Box<VerifiedResult>,
        unconfirmed: &mut UnconfirmedResults,
    ) -> Result<Verdict, JobAbort> {
        let worker = run.result.worker;
        self.workers.record_run(worker, false);
        // The worker may have been confirmed since its output was discarded.
        if !self.needs_confirmation(worker, unconfirmed) && !matches!(run.output, Output::Discarded) {
            return Ok(Verdict::Accept { run, is_confirmed: false });
        }
        let UnconfirmedResults { candidates, disputed, .. } = unconfirmed;
        let Some(position) =
            candidates.iter().position(|other| other.result.output_digest == run.result.output_digest)
        else {
            if !candidates.is_empty() {
                candidates
                    .iter()
                    .chain([&*run])
                    .for_each(|other| insert_disputed_result(disputed, &other.result));
                let value = (self.summary.submitted_at, &*disputed);
                retry_until_success(&self.progress, || {
                    let record = JobRecord::Dispute(self.id, run.result.task.index);
                    self.scheduler.store.write_record(record, &value, Condition::Always)
                })
                .await;
            }
            let lab_count =
                self.workers.count_selected_labs().unwrap_or(usize::MAX).clamp(2, MAX_DISAGREEING_LABS);
            if candidates.len() + 1 < lab_count {
                candidates.push(run.copy_without_output());
                return Ok(Verdict::NeedsAnotherLab);
            }
            candidates.clear();
            let cause = format!("{lab_count} labs returned different outputs");
            return Ok(Verdict::Reject(FailedRun {
                worker,
                cause,
                log: run.log.clone(),
                is_disagreement: true,
            }));
        };
        let first = candidates.remove(position);
        self.workers.confirm_nodes([first.result.worker, worker]);
        let store = &self.scheduler.store;
        // If both labs are excluded later, this record identifies the results that only they agreed on.
        retry_until_success(&self.progress, || {
            let record = JobRecord::Confirmation(self.id, worker.lab, run.result.task.index);
            store.write_record(record, &(), Condition::Always)
        })
        .await;
        disputed.extend(candidates.drain(..).map(|other| other.result.clone()));
        disputed.retain(|other| other.output_digest != first.result.output_digest);
        if !disputed.is_empty() {
            for result in disputed.drain(..) {
                self.workers.exclude_lab(result.worker.lab);
                self.unsaved_exclusions.lock().insert(result.worker.lab, result);
            }
            self.check_exclusion_limit()?;
            self.save_exclusions().await;
        }
        Ok(Verdict::Accept { run: Box::new(first.restore_output(*run)), is_confirmed: true })
    }

    fn check_exclusion_limit(&self) -> Result<(), JobAbort> {
        if self.workers.exceeds_exclusion_limit() {
            Err(JobAbort(NONDETERMINISM_ADVICE.into()))
        } else {
            Ok(())
        }
    }

    pub(super) async fn save_exclusions(&self) {
        let exclusions = self.unsaved_exclusions.lock().clone();
        let store = &self.scheduler.store;
        for (lab, result) in exclusions {
            retry_until_success(&self.progress, || async {
                if self.spec.extension.output_prefix.is_some() {
                    let record = JobRecord::Outvoted(store.hide_settings_hash(self.common_hash)?, lab);
                    store.write_record(record, &(), Condition::Always).await?;
                }
                store.write_record(JobRecord::Exclusion(self.id, lab), &result, Condition::Always).await
            })
            .await;
            self.unsaved_exclusions.lock().remove(&lab);
        }
    }

    /// Runs `validator` on this node, with the task's mounts and with the output as its standard input.
    async fn validate_output(
        &self,
        run: Box<VerifiedResult>,
        validator: &Program,
    ) -> Result<Verdict, JobAbort> {
        let executor = &self.scheduler.executor;
        let mut lease = self.create_lease(run.result.task.index);
        let program = std::mem::replace(&mut lease.definition.program, validator.clone());
        let is_replaced = |path: &String| validator.files.iter().any(|file| file.path == *path);
        lease
            .definition
            .program
            .files
            .extend(program.files.into_iter().filter(|file| !is_replaced(&file.path)));
        (lease.discard_files, lease.saves_files) = (true, false);
        let support = executor.check_support(&lease.definition).await;
        support.map_err(|error| {
            JobAbort(format!("the requester's own node cannot run the validator: {error}"))
        })?;
        let _slot = self.scheduler.validator_slots.acquire().await;
        let read_output = async {
            let mut output = Vec::new();
            run.output.open_reader().await?.read_to_end(&mut output).await.map(|_| Bytes::from(output))
        };
        let output = match read_output.await {
            Ok(output) => output,
            Err(error) => return Ok(Verdict::LostOutput(error.into())),
        };
        let execution =
            retry_until_success(&self.progress, || executor.execute_task(&lease, output.clone())).await;
        self.workers.record_run(run.result.worker, execution.output.is_err());
        let Err(error) = execution.output else { return Ok(Verdict::Accept { run, is_confirmed: true }) };
        let cause = format!("the validator rejected the output: {error}");
        Ok(Verdict::Reject(FailedRun {
            worker: run.result.worker,
            cause,
            log: execution.log,
            is_disagreement: false,
        }))
    }

    async fn record_failure(&self, index: u32, run: FailedRun, attempt_count: u32) -> Result<(), JobAbort> {
        let (store, job, submitted_at) = (&self.scheduler.store, self.id, self.summary.submitted_at);
        let failure = TaskFailure { index, worker: run.worker, cause: run.cause, attempt_count };
        retry_until_success(&self.progress, || async {
            store.client.put(&JobRecord::Log(job, index).to_key(), run.log.clone()).await?;
            store
                .write_record(JobRecord::Failure { job, submitted_at, index }, &failure, Condition::Always)
                .await
        })
        .await;
        self.progress.lock().failed_count += 1;
        if run.is_disagreement { Err(JobAbort(NONDETERMINISM_ADVICE.into())) } else { Ok(()) }
    }
}

/// Keeps two different outputs per lab, because one of them is wrong whichever output is accepted.
fn insert_disputed_result(disputed: &mut Vec<Signed<WorkResult>>, result: &Signed<WorkResult>) {
    let lab_results = disputed.iter().filter(|other| other.worker.lab == result.worker.lab);
    let digests = Vec::from_iter(lab_results.map(|other| other.output_digest));
    if digests.len() < 2 && !digests.contains(&result.output_digest) {
        disputed.push(result.clone());
    }
}
