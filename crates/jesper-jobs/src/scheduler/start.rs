//! What precedes a job's first task: the check of its submitter's permissions, the wait for its predecessors, and
//! the pinning of their outputs.

use std::time::Duration;

use jesper_types::{JobId, KeyRange, PublicKey};
use parking_lot::Mutex;

use super::Scheduler;
use crate::{
    JobClient, JobError, JobProgress, Result,
    files::{PredecessorFiles, authorize_outputs},
    spec::{Deferral, JobSpec},
    store::JobRecord,
};

/// A predecessor is read this often, in case the notification of its end was lost.
const PREDECESSOR_POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Scheduler {
    /// Returns the specification of job `id` with its inputs, once the job can start. An error that is not
    /// transient fails the job. `submitter` has written `spec`.
    pub(super) async fn prepare_spec(
        &self,
        id: JobId,
        mut spec: JobSpec,
        submitter: PublicKey,
        progress: &Mutex<JobProgress>,
    ) -> Result<JobSpec> {
        if let Some(deferral) = &spec.extension.deferral {
            let read_pins = || self.store.read_record(JobRecord::Inputs(id));
            if read_pins().await?.is_none() {
                self.wait_for_predecessors(&deferral.predecessors, progress).await?;
                self.pin_deferred_inputs(id, &spec, deferral, submitter).await?;
            }
            let pins = read_pins()
                .await?
                .ok_or_else(|| JobError::Unavailable("the pinned inputs are missing".into()))?;
            spec.add_inputs(pins.0);
        }
        spec.validate_task_directories()?;
        if let Some(prefix) = &spec.extension.output_prefix {
            self.store.client.records().refresh_membership().await?;
            authorize_outputs(&self.store.client, submitter, prefix)?;
        }
        Ok(spec)
    }

    async fn wait_for_predecessors(&self, ids: &[JobId], progress: &Mutex<JobProgress>) -> Result<()> {
        let (jobs, mut pending_ids) = (JobClient::new(self.store.client.clone()), ids.to_vec());
        loop {
            let notification = self.job_ended.notified();
            // Each is read, because the failure of any one fails this job.
            for id in std::mem::take(&mut pending_ids) {
                pending_ids.extend((!jobs.check_predecessor(id).await?).then_some(id));
            }
            progress.lock().waiting_reason =
                pending_ids.first().map(|id| format!("job {id:.12} has not completed (--after)"));
            if pending_ids.is_empty() {
                return Ok(());
            }
            let _ = tokio::time::timeout(PREDECESSOR_POLL_INTERVAL, notification).await;
        }
    }

    async fn pin_deferred_inputs(
        &self,
        id: JobId,
        spec: &JobSpec,
        deferral: &Deferral,
        submitter: PublicKey,
    ) -> Result<()> {
        let client = &self.store.client;
        client.records().refresh_membership().await?;
        // This node has the keys of all namespaces, and the submitter may not.
        for source in deferral.selection.list_sources() {
            let (owner, membership) = (
                client.records().resolve_lab(&source.address.owner).await?,
                client.records().get_membership(),
            );
            let range = KeyRange::prefix(source.address.key.as_bytes());
            let result = membership
                .authenticate(client.lab(), submitter)
                .and_then(|user| membership.authorize_read(&user, &owner, &range));
            result
                .map_err(|error| JobError::Denied(format!("the submitter cannot read {source}: {error}")))?;
        }
        let jobs = JobClient::new(client.clone());
        let files =
            Box::pin(PredecessorFiles::load(&jobs, &deferral.predecessors, &deferral.selection)).await?;
        let pins = Box::pin(deferral.selection.pin_inputs(client, &files)).await?;
        let (task_count, max_task_count) = (pins.array.count_tasks(), spec.array.count_tasks());
        if task_count > max_task_count {
            return Err(JobError::Invalid(format!(
                "--each selects {task_count} records, but a job that waits takes at most {max_task_count} without --array; submit it again without --after"
            )));
        }
        let mut definition = spec.definition.clone();
        definition.inputs.extend_from_slice(&pins.inputs);
        definition.validate()?;
        self.store.save_pins(id, &pins).await
    }
}
