//! Cancels a job.
//!
//! The cancellation is the job's outcome. It and the scheduler's outcome are conditional writes of the same version
//! of the summary, so only one of them takes effect. A scheduler reads the summary between a task's receipt and its
//! files, and a cancellation reads the receipts after its write. So it sees each task whose files can be in flight.

use std::time::Instant;

use jesper_types::{JobId, wire::Condition};

use super::{JobClient, OUTAGE_TIMEOUT, POLL_INTERVAL};
use crate::{
    JobError, Result,
    store::{JobOutcome, JobRecord, JobSummary},
};

impl JobClient {
    /// Stops the job for good, unless it has ended. Its accepted results stay: the call returns once their files are saved.
    pub async fn cancel_job(&self, id: JobId) -> Result<()> {
        loop {
            match self.try_cancel_job(id).await {
                Ok(false) => {}
                Err(error) if error.is_conflict() => {}
                result => return result.map(drop),
            }
        }
    }

    /// Returns false if the queue must be read again.
    async fn try_cancel_job(&self, id: JobId) -> Result<bool> {
        let queue = self.store.read_queue_state(id).await?;
        if queue.is_deleted {
            return Ok(true);
        }
        // A lab that can put nothing can still delete, and must be able to stop a job that fills its space.
        let has_written = match self.save_cancellation(id).await {
            // The scheduler's outcome is refused too, and it reads the queue before each attempt.
            Err(error) if error.is_quota_exceeded() => {
                return if queue.is_queued {
                    self.dequeue_job(id, queue.version).await.map(|()| true)
                } else {
                    Ok(true)
                };
            }
            Err(error) if error.is_transient() && queue.is_queued => {
                self.dequeue_job(id, queue.version).await?;
                return Err(JobError::Unavailable(format!(
                    "the job has left the queue, but the cancellation is not final until you repeat it: {error}"
                )));
            }
            result => result?,
        };
        if !queue.is_queued {
            return Ok(!has_written);
        }
        jesper_types::test_hooks::reach_pause_point("after-job-cancellation");
        if self.store.has_unsaved_results(id).await? {
            match self.store.mark_as_stopping(id, queue.version).await {
                Err(error) if error.is_quota_exceeded() => {}
                result => {
                    let stopping_version = result?.version;
                    self.notify_schedulers().await;
                    return self.wait_for_saves(id, stopping_version).await.map(|()| true);
                }
            }
        }
        self.dequeue_job(id, queue.version).await.map(|()| true)
    }

    /// Returns false if the job has an outcome already.
    async fn save_cancellation(&self, id: JobId) -> Result<bool> {
        let summary = self.store.read_record::<JobSummary>(JobRecord::Summary(id)).await?;
        let open_summary = summary.filter(|(summary, _)| summary.outcome.is_none() && !summary.is_deleted);
        let Some((summary, version)) = open_summary else { return Ok(false) };
        let summary = JobSummary { outcome: Some(JobOutcome::create_cancellation()), ..summary };
        self.store.write_record(JobRecord::Summary(id), &summary, Condition::Version(version)).await?;
        Ok(true)
    }

    async fn dequeue_job(&self, id: JobId, queue_version: u64) -> Result<()> {
        self.client().delete_if(&JobRecord::Queue(id).to_key(), Condition::Version(queue_version)).await?;
        self.notify_schedulers().await;
        Ok(())
    }

    /// Waits until the job's queue record is deleted, or is that of a resubmission.
    async fn wait_for_saves(&self, id: JobId, stopping_version: u64) -> Result<()> {
        let started_at = Instant::now();
        while started_at.elapsed() < OUTAGE_TIMEOUT {
            let queue = self.store.read_queue_state(id).await?;
            let is_cancelled = async || {
                let outcome = self.read_summary(id).await?.outcome;
                Result::<_>::Ok(outcome.is_some_and(|outcome| outcome.is_cancellation()))
            };
            if !queue.is_queued || (queue.version != stopping_version && !is_cancelled().await?) {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Err(JobError::Unavailable(format!(
            "the job is cancelled, but its scheduler is still saving the files of accepted tasks after {OUTAGE_TIMEOUT:?}"
        )))
    }
}
