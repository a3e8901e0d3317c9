//! Writes a completed job as a job file. A directory next to it holds the programs, the environment and the manifest.

use std::{
    io,
    path::{Path, PathBuf},
};

use futures::TryStreamExt;
use jesper_client::GetOptions;
use jesper_types::{JobId, get_parent_directory};
use tokio::{fs, io::AsyncWriteExt};
use toml::{Table, Value};

use crate::{
    JobClient, JobError, PinnedFile, Result, Runtime,
    program::describe_file_error,
    request::is_job_file,
    spec::{AcceptancePolicy, JobSpec, validate_paths},
};

struct Exporter<'a> {
    jobs: &'a JobClient,
    /// Becomes the directory `directory_name` once it is complete.
    staging_directory: &'a Path,
    directory_name: &'a str,
    table: Table,
}

impl JobClient {
    /// Writes the job file `path`, which ends in `.toml`, and returns the directory with its files. It replaces neither.
    pub async fn export_job(&self, id: JobId, path: &Path) -> Result<PathBuf> {
        let directory = path.with_extension("files");
        let directory_name =
            directory.file_name().and_then(|name| name.to_str()).filter(|_| is_job_file(path));
        let directory_name = directory_name.ok_or_else(|| {
            JobError::Invalid(format!("the name of {} must be UTF-8 and end in .toml", path.display()))
        })?;
        if let Some(existing) = [path, &directory].into_iter().find(|path| path.symlink_metadata().is_ok()) {
            return Err(JobError::Invalid(format!(
                "{} exists; remove it, or choose another name",
                existing.display()
            )));
        }
        let (summary, spec) = (self.read_summary(id).await?, self.store.read_pinned_spec(id).await?);
        let manifest = self.create_manifest(id, &spec).await?;
        let staging_parent = tempfile::TempDir::new_in(get_parent_directory(path))
            .map_err(|error| describe_file_error(path, error))?;
        // Unlike the temporary directory, this one gets its mode from the umask.
        let staging_directory = staging_parent.path().join("files");
        fs::create_dir(&staging_directory).await?;
        let mut exporter = Exporter {
            jobs: self,
            staging_directory: &staging_directory,
            directory_name,
            table: Table::new(),
        };
        exporter.add_settings(&spec, summary.discard_files);
        exporter.add_files(&spec).await?;
        fs::write(
            staging_directory.join("manifest.json"),
            serde_json::to_vec_pretty(&manifest).map_err(io::Error::from)?,
        )
        .await?;
        exporter.set_value("manifest", format!("{directory_name}/manifest.json"));
        let lab = self.client().records().get_membership().get_lab_name(&self.client().lab());
        let text = format!(
            "# Job {id} of {lab}. `jesper job submit FILE --wait` repeats it and compares the outputs.\n{}",
            exporter.table
        );
        let staged_file = staging_parent.path().join("job");
        fs::write(&staged_file, text).await?;
        fs::rename(&staging_directory, &directory).await?;
        fs::rename(&staged_file, path).await?;
        Ok(directory)
    }
}

impl Exporter<'_> {
    fn set_value(&mut self, key: &str, value: impl Into<Value>) {
        self.table.insert(key.into(), value.into());
    }

    fn add_settings(&mut self, spec: &JobSpec, discard_files: bool) {
        let (limits, resources) = (spec.definition.limits, spec.extension.resources);
        let format_size = |byte_count: u64| format!("{}K", byte_count.div_ceil(1024));
        self.set_value("name", spec.name.clone());
        self.set_value("array", spec.array.to_string());
        self.set_value(
            "export",
            Vec::from_iter(spec.definition.variables.iter().map(|(name, value)| format!("{name}={value}"))),
        );
        self.set_value("time", format!("{}ms", limits.time_ms));
        self.set_value("mem", format_size(limits.memory_bytes));
        self.set_value("max_output", format_size(limits.output_bytes));
        self.set_value("cpus", resources.cpu_count);
        self.set_value("scratch", format_size(resources.scratch_bytes));
        self.set_value("discard_files", discard_files);
        if limits.fuel != u64::MAX {
            self.set_value("fuel", limits.fuel.to_string());
        }
        if let AcceptancePolicy::Rerun { percent } = spec.policy {
            self.set_value("verify", format!("{percent}%"));
        }
    }

    async fn add_files(&mut self, spec: &JobSpec) -> Result<()> {
        let program = &spec.definition.program;
        let mut paths = Vec::new();
        for file in &program.files {
            paths.push(self.download_file(file, "job", &file.path).await?);
        }
        match &program.arguments[..] {
            [shell, flag, command, _] if shell == "sh" && flag == "-c" => {
                self.set_value("wrap", command.clone())
            }
            arguments => {
                let guest_path = program
                    .files
                    .first()
                    .filter(|_| !matches!(program.runtime, Runtime::InlineWasi(_)))
                    .map(|file| format!("/job/{}", file.path));
                let index = arguments.iter().position(|argument| Some(argument) == guest_path.as_ref());
                let index = index.ok_or_else(|| {
                    JobError::Invalid("a job file cannot describe this job's command".into())
                })?;
                self.set_value("program", paths.remove(0));
                self.set_value("arguments", arguments[index + 1..].to_vec());
            }
        }
        self.set_value("file", paths);
        if let Some(archive) = &spec.definition.environment {
            let path = self.download_file(&archive.file, "environment", "archive").await?;
            self.set_value("environment", path);
        }
        if let AcceptancePolicy::Validator(validator) = &spec.policy
            && let Some(file) = validator.files.first()
        {
            let path = self.download_file(file, "validator", &file.path).await?;
            self.set_value("validator", path);
        }
        Ok(())
    }

    /// Returns the file's path relative to the job file.
    async fn download_file(&self, file: &PinnedFile, subdirectory: &str, name: &str) -> Result<String> {
        validate_paths(std::slice::from_ref(file))?;
        let options = GetOptions {
            version: Some(file.version),
            record_key: file.record_key.clone(),
            ..Default::default()
        };
        let mut pieces = self.jobs.client().get_with(file.owner, &file.key, options).await?.stream_all();
        let directory = self.staging_directory.join(subdirectory);
        fs::create_dir_all(&directory).await?;
        let mut output = fs::File::create(directory.join(name)).await?;
        while let Some(piece) = pieces.try_next().await? {
            output.write_all(&piece).await?;
        }
        output.flush().await?;
        Ok(format!("{}/{subdirectory}/{name}", self.directory_name))
    }
}
