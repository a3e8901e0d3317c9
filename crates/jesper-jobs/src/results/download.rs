//! Downloads results into a directory, for the command line and for Python.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, Write},
    path::{Component, Path, PathBuf},
};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_local_files::output_file::PARTIAL_FILE_PREFIX;
use jesper_types::{JobId, WorkReceipt, test_hooks::reach_pause_point};
use tokio::sync::Semaphore;

use super::{
    TaskResult,
    directory::{ResultDirectory, describe_path_error, get_output_name},
};
use crate::{JobClient, JobError, JobHeader, Result, SavedFile, TaskArray, files::DigestCheck, run_blocking};

const MAX_CONCURRENT_DOWNLOADS: usize = 64;
const MAX_SMALL_FILE_BYTES: u64 = 4 << 20;
/// A large download prefetches its own chunks.
const MAX_LARGE_DOWNLOADS: usize = 1;

/// What one local file holds.
#[derive(Clone)]
enum Source {
    Output(Box<WorkReceipt>),
    File(SavedFile),
}

impl JobClient {
    /// Writes the results of [`Self::list_results`] to `path`, as `INDEX.out` or `TASK/FILE`, and returns them. It
    /// changes no file unless all are downloaded and have their digests, and no file of another job would remain.
    pub async fn download_results(
        &self,
        id: JobId,
        selection: Option<&TaskArray>,
        is_partial: bool,
        path: &Path,
    ) -> Result<Vec<TaskResult>> {
        let job = self.read_all_results(id).await?;
        let results = job.select_results(selection, is_partial)?;
        let sources = collect_sources(&results)?;
        let (header, root) = (self.get_header(id).await?, path.to_owned());
        let names = BTreeSet::from_iter(sources.keys().cloned());
        let (directory, obsolete_names) = run_blocking(move || {
            let remaining_names = ResultDirectory::list_remaining_files(&root, &names, job.saves_files)?;
            let mut own_files = BTreeMap::new();
            for result in job.results.iter().filter(|_| !remaining_names.is_empty()) {
                own_files.extend(list_sources(result).map(|(name, source)| (name, (result.index, source))));
            }
            let (mut obsolete_names, mut foreign_names) = (Vec::new(), Vec::new());
            for name in remaining_names {
                match own_files.get(&name).filter(|(_, source)| source.matches_file(&header, &root.join(&name))) {
                    Some((index, _)) => obsolete_names.extend(job.suspect_indexes.contains(index).then_some(name)),
                    // A concurrent command has removed the file.
                    None if root.join(&name).symlink_metadata().is_err() => {}
                    None => foreign_names.push(name),
                }
            }
            if let Some(name) = foreign_names.first() {
                return Err(JobError::Invalid(format!(
                    "{} is not an output of job {id:.12} and would not be replaced; remove all such files ({}), or use another directory",
                    root.join(name).display(),
                    foreign_names.len()
                )));
            }
            Ok((ResultDirectory::open(root)?, obsolete_names))
        })
        .await?;
        let names = Vec::from_iter(sources.keys().cloned());
        let large_downloads = Semaphore::new(MAX_LARGE_DOWNLOADS);
        stream::iter(sources)
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_DOWNLOADS, |(name, source)| {
                self.stage_source(&directory, name, source, &large_downloads)
            })
            .await?;
        run_blocking(move || directory.commit_files(&names, &obsolete_names)).await?;
        Ok(results)
    }

    async fn stage_source(
        &self,
        directory: &ResultDirectory,
        name: PathBuf,
        source: Source,
        large_downloads: &Semaphore,
    ) -> Result<()> {
        let _permit = match source.get_size() > MAX_SMALL_FILE_BYTES {
            true => Some(large_downloads.acquire().await),
            false => None,
        };
        let mut pieces = match &source {
            Source::Output(receipt) => self.open_output(receipt).await?,
            Source::File(file) => {
                let description = format!("the record {}", self.get_file_address(file));
                DigestCheck::for_file(file.hash).stream_object(&self.open_file(file).await?, description)
            }
        };
        let destination = directory.get_destination(&name);
        let describe_error = |error| describe_path_error("write", &destination, error);
        let mut file = directory.create_staged_file(&name).map_err(describe_error)?;
        while let Some(piece) = pieces.try_next().await? {
            file.write_all(&piece).map_err(describe_error)?;
        }
        let replaced_path = destination.clone();
        run_blocking(move || ResultDirectory::close_staged_file(file, &replaced_path))
            .await
            .map_err(describe_error)?;
        reach_pause_point("after-job-output-fetch");
        Ok(())
    }
}

impl Source {
    fn get_size(&self) -> u64 {
        match self {
            Self::Output(receipt) => receipt.result().output_size,
            Self::File(file) => file.size,
        }
    }

    fn matches_file(&self, header: &JobHeader, path: &Path) -> bool {
        let check = match self {
            Self::Output(receipt) => DigestCheck::for_output(header, receipt.result()),
            Self::File(file) => DigestCheck::for_file(file.hash),
        };
        path.is_file()
            && File::open(path)
                .and_then(|file| io::copy(&mut check.wrap_reader(file), &mut io::sink()))
                .is_ok()
    }
}

/// Returns the relative path and the source of each local file of `result`.
fn list_sources(result: &TaskResult) -> impl Iterator<Item = (PathBuf, Source)> {
    let receipt = result.receipt.clone().filter(|_| result.files.is_none());
    let output = receipt.map(|receipt| (get_output_name(result.index), Source::Output(Box::new(receipt))));
    let files = result.files.iter().flatten();
    files.map(|file| (Path::new(&result.name).join(&file.name), Source::File(file.clone()))).chain(output)
}

/// Fails unless each file has its own path inside the directory. A job of release 0.5.0 can lack that.
fn collect_sources(results: &[TaskResult]) -> Result<BTreeMap<PathBuf, Source>> {
    let mut sources = Vec::from_iter(results.iter().flat_map(list_sources));
    sources.sort_by(|first, second| first.0.cmp(&second.0));
    if let Some(pair) = sources.windows(2).find(|pair| pair[1].0.starts_with(&pair[0].0)) {
        return Err(JobError::Invalid(format!(
            "two files of the job need the path {:?}; download their tasks into separate directories with --task",
            pair[0].0
        )));
    }
    let is_safe = |part| matches!(part, Component::Normal(name) if !name.as_encoded_bytes().starts_with(PARTIAL_FILE_PREFIX.as_bytes()));
    if let Some((name, _)) = sources.iter().find(|(name, _)| !name.components().all(is_safe)) {
        return Err(JobError::Invalid(format!("the job's file {name:?} has an unsafe path segment")));
    }
    Ok(sources.into_iter().collect())
}
