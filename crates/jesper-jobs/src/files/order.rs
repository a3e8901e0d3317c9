//! The order of jobs that can save the same keys. It depends on no clock.
//!
//! Each saved file names its job. A submission records, for each active job whose task directories overlap its own,
//! that it is the later one. The earlier job then fails instead of replacing a file that names the later one.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use jesper_types::{JobId, Key, wire::Condition};

use crate::{
    JobError, Result,
    spec::JobSpec,
    store::{JobRecord, JobStore},
};

const MAX_CONCURRENT_JOBS: usize = 16;

impl JobStore {
    /// Makes job `id` later than all active jobs. Returns whether it has become later than one that can save its keys.
    pub async fn supersede_active_jobs(&self, id: JobId, spec: &JobSpec) -> Result<bool> {
        let Some(prefix) = &spec.extension.output_prefix else { return Ok(false) };
        let (queue, later_ids) =
            tokio::try_join!(self.list_queue(), self.list_related_jobs(JobRecord::Later(id, id)))?;
        for later_id in later_ids {
            self.client.delete(&JobRecord::Later(id, later_id).to_key()).await?;
        }
        let other_ids = Vec::from_iter(
            queue.iter().filter(|entry| entry.id != id && entry.may_save_under(prefix)).map(|entry| entry.id),
        );
        let updates = stream::iter(other_ids).map(|other_id| self.supersede_job(id, spec, other_id));
        let updates: Vec<bool> = updates.buffer_unordered(MAX_CONCURRENT_JOBS).try_collect().await?;
        Ok(updates.contains(&true))
    }

    /// Returns whether `later_id` was last submitted after `id`, and can save the same keys.
    pub(super) async fn is_superseded_by(&self, id: JobId, later_id: JobId) -> Result<bool> {
        Ok(id != later_id && self.find_info(&JobRecord::Later(id, later_id).to_key()).await?.is_some())
    }

    /// Returns whether an earlier job can still save keys of job `id`.
    pub(super) async fn has_active_earlier_job(&self, id: JobId) -> Result<bool> {
        for earlier_id in self.list_related_jobs(JobRecord::Earlier(id, id)).await? {
            if self.read_queue_state(earlier_id).await?.is_queued {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns whether it has written the order.
    async fn supersede_job(&self, id: JobId, spec: &JobSpec, other_id: JobId) -> Result<bool> {
        let other_spec = match self.read_pinned_spec(other_id).await {
            Err(JobError::NotFound(_)) => return Ok(false),
            result => result?,
        };
        // `--after` fixes the order of two jobs, whichever was submitted last.
        if spec.waits_for(other_id)
            || other_spec.waits_for(id)
            || !have_overlap(&list_output_directories(spec), &list_output_directories(&other_spec))
            || self.is_superseded_by(other_id, id).await?
        {
            return Ok(false);
        }
        self.write_record(JobRecord::Earlier(id, other_id), &(), Condition::Always).await?;
        self.write_record(JobRecord::Later(other_id, id), &(), Condition::Always).await?;
        Ok(true)
    }
}

impl JobSpec {
    fn waits_for(&self, id: JobId) -> bool {
        self.extension.deferral.as_ref().is_some_and(|deferral| deferral.predecessors.contains(&id))
    }
}

/// Returns the directories of all tasks, or the whole prefix while the tasks' inputs are unknown.
fn list_output_directories(spec: &JobSpec) -> Vec<Key> {
    let Some(prefix) = &spec.extension.output_prefix else { return Vec::new() };
    let deferral = spec.extension.deferral.as_ref();
    if spec.task_inputs.is_empty() && deferral.is_some_and(|deferral| deferral.selection.each.is_some()) {
        return vec![prefix.clone()];
    }
    spec.array.list_indexes().filter_map(|index| spec.get_task_directory(prefix, index).ok()).collect()
}

/// Returns whether a directory of one list is, or lies in, a directory of the other.
fn have_overlap(first: &[Key], second: &[Key]) -> bool {
    let contains_any = |parents: &[Key], children: &[Key]| {
        let parents = HashSet::<_>::from_iter(parents.iter().map(|key| (key.namespace(), key.name())));
        children.iter().any(|child| {
            let name = child.name();
            let mut lengths = (0..=name.len()).filter(|&length| length == 0 || name[length - 1] == b'/');
            lengths.any(|length| parents.contains(&(child.namespace(), &name[..length])))
        })
    };
    contains_any(first, second) || contains_any(second, first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directories_overlap_only_at_whole_segments() {
        let create_keys = |name: &str| [Key::new("work", name).unwrap()];
        for (first, second, expected) in
            [("a/0/", "a/0/", true), ("a/", "a/0/", true), ("a/0/", "", true), ("a/1/", "a/10/", false)]
        {
            assert_eq!(have_overlap(&create_keys(first), &create_keys(second)), expected, "{first} {second}");
        }
        assert!(!have_overlap(&create_keys(""), &[Key::new("works", "").unwrap()]));
    }
}
