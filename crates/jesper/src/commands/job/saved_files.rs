//! `job results` for a job with `--output-prefix`.

use std::{
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context as _, Result};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_jobs::{JobClient, SavedFile, TaskResult};
use jesper_types::create_directory;

use super::results::describe_result;
use crate::{
    context::Context,
    output::{escape_control_characters, print_json, print_line},
    output_file::OutputFile,
};

const MAX_CONCURRENT_DOWNLOADS: usize = 8;

/// Lists the files of `results`, after it has downloaded them if there is an `output_directory`.
pub async fn write_saved_files(
    jobs: &JobClient,
    results: &[TaskResult],
    output_directory: Option<PathBuf>,
    context: &Context,
) -> Result<()> {
    let mut files =
        results.iter().flat_map(|result| result.files.iter().flatten().map(move |file| (result, file)));
    if let Some(directory) = &output_directory {
        let download = async |(result, file): (&TaskResult, &SavedFile)| {
            let path = directory.join(&result.name).join(&file.name);
            download_file(jobs, file, &path).await.with_context(|| format!("cannot write {}", path.display()))
        };
        stream::iter(files.clone())
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_DOWNLOADS, &download)
            .await?;
    }
    if context.json {
        results.iter().try_for_each(|result| print_json(&describe_result(jobs, result)))
    } else if output_directory.is_none() {
        files.try_for_each(|(_, file)| {
            print_line(escape_control_characters(&jobs.get_file_address(file).to_string()))
        })
    } else {
        Ok(())
    }
}

async fn download_file(jobs: &JobClient, file: &SavedFile, path: &Path) -> Result<()> {
    let mut pieces = jobs.open_file(file).await?.stream_all();
    path.parent().map(create_directory).transpose()?;
    let mut output = OutputFile::create_replacement(path.into(), 0o666)?;
    while let Some(piece) = pieces.try_next().await? {
        output.file.write_all(&piece)?;
    }
    Ok(tokio::task::spawn_blocking(|| output.commit()).await??)
}
