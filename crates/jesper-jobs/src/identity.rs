//! Finds the job that a request describes, so that a repeated request never earns receipts under a second id.
//!
//! An id covers the contents of the uploaded files. Up to 0.3.0 it also covered their record versions, which change
//! after a purge. A purge keeps the headers, so those ids can be computed from the files' histories.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use jesper_client::ObjectInfo;

use crate::{
    JobHeader, Result,
    delete::list_uploaded_files,
    spec::JobSpec,
    store::{JobRecord, JobStore},
};

/// Bounds the reads of one submission. Only a purge gives a file a further version.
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
        let keys =
            Vec::from_iter(headers.iter().map(|header| JobRecord::Summary(header.compute_job_id()).to_key()));
        let summaries = try_join_all(keys.iter().map(|key| self.read_header(key))).await?;
        Ok(headers.swap_remove(summaries.iter().position(Option::is_some).unwrap_or(0)))
    }

    /// Returns the combinations of one version per uploaded file, starting with that of the latest versions.
    async fn list_version_combinations(&self, spec: &JobSpec) -> Result<Vec<Vec<ObjectInfo>>> {
        let mut combinations = vec![Vec::new()];
        for key in BTreeSet::from_iter(list_uploaded_files(spec).iter().map(|file| &file.key)) {
            let history = self.client.get_history(self.client.lab(), key).await?;
            let infos = history.iter().map(|version| &version.info).filter(|info| info.header.is_live);
            combinations = infos
                .flat_map(|info| {
                    combinations.iter().map(|others| [others.as_slice(), std::slice::from_ref(info)].concat())
                })
                .take(MAX_VERSION_COMBINATIONS)
                .collect();
        }
        Ok(combinations)
    }
}
