//! Finds the results that must not be delivered: those that only labs have computed which were outvoted since.
//! Every reader of results asks here: listings, downloads, `--after`, `--skip-existing` and resubmissions.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use futures::TryStreamExt;
use jesper_client::{ObjectInfo, PutOptions};
use jesper_types::{JobId, LabId, encode};

use super::JobClient;
use crate::{
    Result,
    files::TaskFiles,
    store::{JobRecord, JobStore, get_last_segment, parse_job_id},
};

/// The attribute of a [`JobRecord::Skipped`] with its [`SkipOrigin`]. Records of release 0.5.0 lack it.
const ORIGIN_ATTRIBUTE: &str = "origin";

/// The task that computed the files of a skipped one.
#[derive(Clone, Copy)]
pub(crate) struct SkipOrigin {
    pub job: JobId,
    pub index: u32,
    /// That of [`JobRecord::Outvoted`], which both jobs share.
    pub settings_hash: blake3::Hash,
}

impl JobClient {
    /// Returns each excluded lab with the indexes of its accepted results that were not confirmed, or only by
    /// another excluded lab. That includes skipped tasks whose files such a lab has computed for an earlier job.
    pub async fn list_suspect_tasks(&self, id: JobId) -> Result<BTreeMap<LabId, Vec<u32>>> {
        let range = JobRecord::Skipped(id, 0).get_sibling_range();
        let list_skips = async {
            Ok(self.client().list(self.client().lab(), range, u64::MAX).try_collect::<Vec<_>>().await?)
        };
        let (excluded_labs, skips) = tokio::try_join!(self.store.list_excluded_labs(id), list_skips)?;
        let mut suspect_tasks = self.store.list_unconfirmed_tasks(id, &excluded_labs).await?;
        let mut origins = BTreeMap::<_, Vec<_>>::new();
        for info in &skips {
            let Ok(index) = get_last_segment(info.key()).parse() else { continue };
            match (SkipOrigin::from_info(info), excluded_labs.first()) {
                (Some(origin), _) => origins.entry(origin.job).or_default().push((index, origin)),
                // Any lab can have computed it.
                (None, Some(&lab)) => suspect_tasks.entry(lab).or_default().push(index),
                (None, None) => {}
            }
        }
        for tasks in origins.values() {
            for (lab, origin_indexes) in self.store.list_suspect_origins(&tasks[0].1, &excluded_labs).await? {
                let suspects =
                    tasks.iter().filter(|(_, origin)| origin_indexes.binary_search(&origin.index).is_ok());
                for &(index, _) in suspects {
                    suspect_tasks.entry(lab).or_default().push(index);
                }
            }
        }
        suspect_tasks.values_mut().for_each(|indexes| indexes.sort_unstable());
        Ok(suspect_tasks)
    }

    pub(crate) async fn list_suspect_indexes(&self, id: JobId) -> Result<BTreeSet<u32>> {
        Ok(self.list_suspect_tasks(id).await?.into_values().flatten().collect())
    }
}

impl SkipOrigin {
    fn from_info(info: &ObjectInfo) -> Option<Self> {
        let mut fields = info.metadata.system.get(ORIGIN_ATTRIBUTE)?.split('/');
        let (job, index) = (parse_job_id(fields.next()?)?, fields.next()?.parse().ok()?);
        Some(Self { job, index, settings_hash: fields.next()?.parse().ok()? })
    }
}

impl JobStore {
    pub async fn save_skip(&self, job: JobId, files: &TaskFiles, origin: &SkipOrigin) -> Result<()> {
        let mut options = PutOptions::default();
        let text = format!("{}/{}/{}", origin.job, origin.index, origin.settings_hash);
        options.metadata.system.insert(ORIGIN_ATTRIBUTE.into(), text);
        self.client.put_with(&JobRecord::Skipped(job, files.index).to_key(), encode(files), options).await?;
        Ok(())
    }

    /// Returns the suspect tasks of the job of `origin`. It counts the labs that any job with the same settings has
    /// outvoted, and `other_labs`.
    pub async fn list_suspect_origins(
        &self,
        origin: &SkipOrigin,
        other_labs: &[LabId],
    ) -> Result<BTreeMap<LabId, Vec<u32>>> {
        let (excluded_labs, outvoted_labs) = tokio::try_join!(
            self.list_excluded_labs(origin.job),
            self.list_labs(JobRecord::Outvoted(origin.settings_hash, LabId::default()))
        )?;
        self.list_unconfirmed_tasks(origin.job, &[&excluded_labs, &outvoted_labs, other_labs].concat()).await
    }

    /// Returns each of `labs` with the ascending indexes of its results in `job` that no other lab has confirmed.
    async fn list_unconfirmed_tasks(&self, job: JobId, labs: &[LabId]) -> Result<BTreeMap<LabId, Vec<u32>>> {
        let mut tasks = BTreeMap::from_iter(labs.iter().map(|&lab| (lab, Vec::new())));
        let mut void_confirmations = HashSet::new();
        for lab in Vec::from_iter(tasks.keys().copied()) {
            void_confirmations.extend(self.list_indexes(JobRecord::Confirmation(job, lab, 0)).await?);
        }
        let mut receipts = self.list_receipts(job);
        while !tasks.is_empty()
            && let Some(receipt) = receipts.try_next().await?
        {
            let index = receipt.result().task.index;
            if let Some(indexes) = tasks.get_mut(&receipt.result().worker.lab)
                && (!receipt.acceptance.is_confirmed || void_confirmations.contains(&index))
            {
                indexes.push(index);
            }
        }
        Ok(tasks)
    }
}
