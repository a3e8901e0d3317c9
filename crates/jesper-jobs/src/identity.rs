//! Finds the job that a request describes, so that a repeated request never earns receipts under a second id.
//!
//! An id covers the contents of the uploaded files. Up to 0.3.0 it also covered their record versions, which change
//! after a purge. A purge keeps the headers, so those ids can be computed from the files' histories.

use std::collections::{BTreeSet, HashSet};

use futures::future::try_join_all;
use jesper_client::ObjectInfo;
use jesper_types::Timestamp;

use crate::{
    JobHeader, Result,
    delete::list_uploaded_files,
    spec::JobSpec,
    store::{JobRecord, JobStore},
};

/// Bounds the combinations that are tried regardless of timestamps, and the header reads of one submission.
/// Only a purge gives a file a further version.
const MAX_VERSION_COMBINATIONS: usize = 64;

impl JobStore {
    /// Returns the header of the existing job that `spec` describes, or else that of a new one.
    /// The uploaded files of `spec` have no versions.
    pub async fn resolve_header(&self, spec: &JobSpec) -> Result<JobHeader> {
        let namespace_key = self.get_namespace_key()?;
        let (mut headers, mut pinned_spec) = (vec![spec.create_header(&namespace_key)], spec.clone());
        for versions in self.list_version_combinations(spec).await? {
            versions.iter().for_each(|info| pinned_spec.pin_uploaded_file(info));
            headers.extend((!versions.is_empty()).then(|| pinned_spec.create_header(&namespace_key)));
        }
        if headers.len() > MAX_VERSION_COMBINATIONS {
            let ids: HashSet<_> =
                self.list_job_ids(JobRecord::Summary).await?.into_iter().map(|(id, _)| id).collect();
            let index = headers.iter().position(|header| ids.contains(&header.compute_job_id()));
            return Ok(headers.swap_remove(index.unwrap_or(0)));
        }
        let keys =
            Vec::from_iter(headers.iter().map(|header| JobRecord::Summary(header.compute_job_id()).to_key()));
        let summaries = try_join_all(keys.iter().map(|key| self.read_header(key))).await?;
        Ok(headers.swap_remove(summaries.iter().position(Option::is_some).unwrap_or(0)))
    }

    /// Returns the combinations of one version per uploaded file, starting with that of the latest versions.
    async fn list_version_combinations(&self, spec: &JobSpec) -> Result<Vec<Vec<ObjectInfo>>> {
        let mut histories = Vec::new();
        for key in BTreeSet::from_iter(list_uploaded_files(spec).iter().map(|file| &file.key)) {
            let history = self.client.get_history(self.client.lab(), key).await?;
            let infos = history.into_iter().map(|version| version.info).filter(|info| info.header.is_live);
            histories.push(Vec::from_iter(infos));
        }
        Ok(combine_versions(&histories, |info| info.header.modified_at))
    }
}

/// Each of `histories` is newest first. If there are too many combinations, the result has the first ones and those
/// whose versions were the latest at one time, as a job's were at its submission.
fn combine_versions<T: Clone>(histories: &[Vec<T>], get_timestamp: fn(&T) -> Timestamp) -> Vec<Vec<T>> {
    let mut combinations = vec![Vec::new()];
    for history in histories {
        combinations = history
            .iter()
            .flat_map(|info| {
                combinations.iter().map(|others| [others.as_slice(), std::slice::from_ref(info)].concat())
            })
            .take(MAX_VERSION_COMBINATIONS)
            .collect();
    }
    if combinations.len() < MAX_VERSION_COMBINATIONS {
        return combinations;
    }
    let mut remainders = Vec::from_iter(histories.iter().map(Vec::as_slice));
    while let Some(newest) = (remainders.iter_mut().filter(|history| history.len() > 1))
        .max_by_key(|history| get_timestamp(&history[0]))
    {
        *newest = &newest[1..];
        combinations.push(remainders.iter().map(|history| history[0].clone()).collect());
    }
    combinations
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn combinations_include_every_submission_of_a_long_history() {
        let list_versions = |file: u64| Vec::from_iter((0..100u64).rev().map(|run| run * 10 + file));
        let combinations = combine_versions(&[2, 0, 3, 1].map(list_versions), |&timestamp| timestamp);
        for run in 0..100 {
            assert!(combinations.contains(&[2, 0, 3, 1].map(|file| run * 10 + file).into()), "run {run}");
        }
        assert!(combinations.len() <= MAX_VERSION_COMBINATIONS + 400);
    }
}
