//! The flags of `job submit`, and job files, whose keys are those flags.

use std::path::{Path, PathBuf};

use clap::{CommandFactory, FromArgMatches, Parser};
use jesper_client::{Address, ObjectError, ReadAddress};
use jesper_types::{get_parent_directory, read_toml};
use toml::{
    Spanned, Value,
    de::{DeTable, DeValue},
};

use super::directives::{Directives, parse_directives};
use crate::{
    JobError, JobInput, JobManifest, JobRequest, ProgramSource, Result, SchedulingOptions, TaskArray,
    Verification,
    program::read_script_header,
    sandbox::{TaskLimits, TaskResources},
    spec::MAX_OUTPUT_BYTES,
};

/// The keys of a job file whose values are relative to that file.
const PATH_KEYS: [&str; 5] = ["program", "file", "environment", "validator", "manifest"];
/// The flags that take no value.
const SWITCHES: [&str; 3] = ["--discard-files", "--reveal-private-inputs", "--skip-existing"];

#[derive(Parser, Debug)]
#[command(no_binary_name = true)]
pub struct JobDefinition {
    /// WASI module, script, executable, or a job file (.toml) whose keys are these flags
    #[arg(required_unless_present = "wrap")]
    program: Option<PathBuf>,
    /// Arguments of the program (after `--` if one starts with a dash)
    arguments: Vec<String>,
    /// Shell command to run instead of a program
    #[arg(long, value_name = "COMMAND", conflicts_with = "program")]
    wrap: Option<String>,
    /// Job name [default: the program's file name]
    #[arg(long, short = 'J', visible_alias = "job-name")]
    name: Option<String>,
    /// Task indexes, such as 0-99, 1,5,7 or 0-99:10; a suffix %N runs at most N at once [default: 0%256]
    #[arg(long, short, value_name = "INDEXES", value_parser = parse_array)]
    array: Option<(Option<TaskArray>, Option<u32>)>,
    /// Record, or prefix ending in `/`, that every task reads in /input or as /input/NAME (repeatable)
    #[arg(long, value_name = "[NAME=]ADDRESS")]
    input: Vec<JobInput>,
    /// Run one task per record in this directory, or matching PREFIX*; $JESPER_TASK_INPUT is the record's path
    #[arg(long, value_name = "PREFIX")]
    each: Option<ReadAddress>,
    /// Save the files of each task's working directory as ADDRESS/INDEX/FILE, or with --each as ADDRESS/INPUT/FILE
    #[arg(long, value_name = "ADDRESS")]
    output_prefix: Option<Address>,
    /// Run no task whose files an equal task has saved under --output-prefix, if they are unchanged
    #[arg(long)]
    skip_existing: bool,
    /// Start, and read the inputs, once this job has completed; fail if it does not (repeatable)
    #[arg(long, value_name = "JOB")]
    after: Vec<String>,
    /// Slurm's form of --after
    #[arg(long, short, value_name = "afterok:JOB[:JOB...]", value_parser = parse_dependency)]
    dependency: Option<std::vec::Vec<String>>,
    /// Run tasks only in these labs, which may then read the job's private inputs
    #[arg(long, value_name = "LAB,...", value_delimiter = ',')]
    labs: Vec<String>,
    /// Cores per task [default: 1]
    #[arg(long, short, value_name = "COUNT", visible_alias = "cpus-per-task")]
    cpus: Option<u32>,
    /// Disk space per task for /output, /tmp and /scratch, in the units of --mem [default: none; they count as memory]
    #[arg(long, value_name = "SIZE", visible_alias = "tmp", value_parser = parse_size)]
    scratch: Option<u64>,
    /// Local file that every task reads in /job (repeatable)
    #[arg(long, value_name = "FILE")]
    file: Vec<PathBuf>,
    /// Virtualenv, directory, .tar or .tar.gz that workers cache and mount at /env
    #[arg(long, value_name = "PATH")]
    environment: Option<PathBuf>,
    /// Environment variable of every task (repeatable)
    #[arg(long, value_name = "NAME=VALUE", value_parser = parse_variable)]
    export: Vec<(String, String)>,
    /// Memory per task, in MiB or with a suffix K, M or G [default: 512M]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    mem: Option<u64>,
    /// Time per task: minutes, [D-]HH:MM:SS, or a duration such as 30s [default: 10]
    #[arg(long, short, value_parser = parse_time_ms)]
    time: Option<u64>,
    /// Standard output or saved files per task, in the units of --mem [default: 16M, or 1G with --output-prefix]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_output: Option<u64>,
    /// WebAssembly instructions per task [default: unlimited]
    #[arg(long, value_name = "COUNT")]
    fuel: Option<u64>,
    /// Failed runs after which a task fails [default: 3]
    #[arg(long, value_name = "COUNT")]
    attempts: Option<u32>,
    /// Failed tasks after which the job stops [default: 100]
    #[arg(long, value_name = "COUNT")]
    max_failures: Option<u64>,
    /// Results to run again in another lab: all, none or a percentage [default: all]
    #[arg(long, value_name = "SHARE", value_parser = parse_percent)]
    verify: Option<u8>,
    /// Program that reads each output on stdin and accepts it with exit status 0, instead of reruns
    #[arg(long, value_name = "FILE", conflicts_with = "verify")]
    validator: Option<PathBuf>,
    /// Input versions and output hashes from `job export`; --wait compares the outputs with them
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// Accept a task that leaves files in its working directory or in $HOME, without saving them
    #[arg(long)]
    discard_files: bool,
    /// Consent that other labs' workers read this job's private inputs
    #[arg(long)]
    reveal_private_inputs: bool,
}

impl JobDefinition {
    /// Parses the arguments of `job submit`.
    pub fn parse_arguments(arguments: Vec<std::ffi::OsString>) -> Result<Self> {
        Self::try_parse_from(arguments).map_err(|error| JobError::Invalid(summarize_error(&error)))
    }

    /// Builds the request. Flags override the keys of a job file, which override `#SBATCH` lines. Lists are extended,
    /// except for `--after` and `--labs`.
    /// `warnings` receives a message for each line without an effect.
    pub fn into_request(self, warnings: &mut Vec<String>) -> Result<JobRequest> {
        let has_array_flag = matches!(self.array, Some((Some(_), _)));
        let (mut request, has_output_limit) = self.build_request(warnings)?;
        // Only the user who repeats a job can decide to omit some of its tasks.
        if let Some((manifest, array)) = request.manifest.as_ref().zip(request.array.as_ref())
            && !has_array_flag
            && !manifest.has_exact_tasks(array)
        {
            return Err(JobError::Invalid(format!(
                "the job's array is {array}, but its manifest has the tasks {}; pass --array to select the tasks to repeat",
                manifest.get_array()?
            )));
        }
        if request.output_prefix.is_some() && !has_output_limit {
            request.limits.output_bytes = MAX_OUTPUT_BYTES;
        }
        Ok(request)
    }

    /// Also returns whether a flag or a job file sets `--max-output`.
    fn build_request(self, warnings: &mut Vec<String>) -> Result<(JobRequest, bool)> {
        let mut has_output_limit = self.max_output.is_some();
        let mut base = match (&self.program, &self.wrap) {
            (Some(path), _) if is_job_file(path) => {
                let mut definition = read_job_file(path)?;
                definition.name.get_or_insert_with(|| get_file_name(path));
                has_output_limit |= definition.max_output.is_some();
                definition.build_request(warnings)?.0
            }
            (Some(path), _) => {
                create_script_request(get_file_name(path), ProgramSource::File(path.clone()), warnings)?
            }
            (None, command) => create_script_request(
                "wrap".into(),
                ProgramSource::Shell(command.clone().unwrap_or_default()),
                warnings,
            )?,
        };
        if let Some(path) = &self.manifest {
            let mut manifest = JobManifest::load(path)?;
            let array = self.array.as_ref().and_then(|(array, _)| array.clone());
            manifest.array =
                array.into_iter().chain(base.array.clone()).find(|array| manifest.has_exact_tasks(array));
            base.manifest = Some(manifest);
            // The script's `#SBATCH --dependency` names jobs of the lab that has exported it.
            base.predecessors.clear();
        }
        Ok((self.override_request(base), has_output_limit))
    }

    fn override_request(self, base: JobRequest) -> JobRequest {
        let (array, max_parallel) = self.array.unwrap_or_default();
        let rerun = self.verify.map(|percent| Verification::Rerun { percent });
        JobRequest {
            name: self.name.unwrap_or(base.name),
            program: base.program,
            arguments: [base.arguments, self.arguments].concat(),
            array: array.or(base.array),
            inputs: [base.inputs, self.input].concat(),
            each: self.each.or(base.each),
            files: [base.files, self.file].concat(),
            environment: self.environment.or(base.environment),
            variables: [base.variables, self.export].concat(),
            limits: TaskLimits {
                time_ms: self.time.unwrap_or(base.limits.time_ms),
                memory_bytes: self.mem.unwrap_or(base.limits.memory_bytes),
                output_bytes: self.max_output.unwrap_or(base.limits.output_bytes),
                fuel: self.fuel.unwrap_or(base.limits.fuel),
            },
            verification: self.validator.map(Verification::Validator).or(rerun).unwrap_or(base.verification),
            options: SchedulingOptions {
                max_parallel: max_parallel.unwrap_or(base.options.max_parallel),
                attempt_limit: self.attempts.unwrap_or(base.options.attempt_limit),
                max_failures: self.max_failures.unwrap_or(base.options.max_failures),
            },
            discard_files: self.discard_files || base.discard_files,
            reveal_private_inputs: self.reveal_private_inputs || base.reveal_private_inputs,
            output_prefix: self.output_prefix.or(base.output_prefix),
            predecessors: match self.after.is_empty() && self.dependency.is_none() {
                true => base.predecessors,
                false => [self.after, self.dependency.unwrap_or_default()].concat(),
            },
            manifest: base.manifest,
            skip_existing: self.skip_existing || base.skip_existing,
            labs: if self.labs.is_empty() { base.labs } else { self.labs },
            resources: TaskResources {
                cpu_count: self.cpus.unwrap_or(base.resources.cpu_count),
                scratch_bytes: self.scratch.unwrap_or(base.resources.scratch_bytes),
            },
        }
    }
}

/// Returns the default request for `program`, with its `#SBATCH` lines applied.
fn create_script_request(
    name: String,
    program: ProgramSource,
    all_warnings: &mut Vec<String>,
) -> Result<JobRequest> {
    let create_error = |cause| JobError::Invalid(format!("cannot use {name}: {cause}"));
    let Directives { flags, warnings, is_memory_per_cpu } =
        parse_directives(&read_script_header(&program)?).map_err(create_error)?;
    // As in Slurm, the last of two values applies. `--wrap` stands for the required program.
    let matches = JobDefinition::command()
        .args_override_self(true)
        .try_get_matches_from([flags, vec!["--wrap=".into()]].concat());
    let definition = matches
        .and_then(|matches| JobDefinition::from_arg_matches(&matches))
        .map_err(|error| create_error(format!("#SBATCH: {}", summarize_error(&error))))?;
    all_warnings.extend(warnings.iter().map(|warning| format!("{name}: {warning}")));
    let mut request = definition.override_request(JobRequest::new(name, program));
    if is_memory_per_cpu {
        request.limits.memory_bytes =
            request.limits.memory_bytes.saturating_mul(request.resources.cpu_count.into());
    }
    Ok(request)
}

fn summarize_error(error: &clap::Error) -> String {
    error.to_string().lines().next().unwrap_or_default().trim_start_matches("error: ").into()
}

pub(crate) fn is_job_file(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("toml"))
}

fn get_file_name(path: &Path) -> String {
    path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned()
}

/// Parses the file's keys as flags, so that both have one syntax and one validation.
fn read_job_file(path: &Path) -> Result<JobDefinition> {
    let (mut flags, mut programs, mut arguments) = (Vec::new(), Vec::new(), Vec::new());
    let (table, source) =
        (read_toml::<toml::Table>(path).map_err(ObjectError::from)?, std::fs::read_to_string(path)?);
    let document = DeValue::Table(
        DeTable::parse(&source).map_err(|error| JobError::Invalid(error.to_string()))?.into_inner(),
    );
    for (key, value) in table {
        let flag = format!("--{}", key.replace('_', "-"));
        let format_value = |value: &Value, syntax| match value.as_str() {
            Some(text) if PATH_KEYS.contains(&key.as_str()) => {
                get_parent_directory(path).join(text).display().to_string()
            }
            Some(text) => text.to_owned(),
            // The TOML time `01:30` is 01:30:00, whereas `--time` parses that text as MM:SS.
            None if key == "time" => value.to_string(),
            None => format_literal(value, syntax, &source),
        };
        let syntax = document.get(&key);
        let texts = match &value {
            Value::Array(items) => (items.iter().enumerate())
                .map(|(index, item)| format_value(item, syntax.and_then(|array| array.get_ref().get(index))))
                .collect(),
            Value::Table(table) => (table.iter())
                .map(|(name, item)| {
                    let text = format_value(item, syntax.and_then(|table| table.get_ref().get(name)));
                    format!("{name}={text}")
                })
                .collect(),
            single => vec![format_value(single, syntax)],
        };
        match (flag.as_str(), value.as_bool()) {
            ("--program", _) => programs = texts,
            ("--arguments", _) => arguments = texts,
            (name, Some(is_set)) if SWITCHES.contains(&name) => flags.extend(is_set.then_some(flag)),
            _ => flags.extend(texts.iter().map(|text| format!("{flag}={text}"))),
        }
    }
    let create_error =
        |cause: &str| JobError::Invalid(format!("invalid job file {}: {cause}", path.display()));
    let has_wrap = flags.iter().any(|flag| flag.starts_with("--wrap="));
    if programs.len() + usize::from(has_wrap) != 1
        || programs.iter().any(|program| is_job_file(program.as_ref()))
    {
        return Err(create_error("it needs either `wrap` or one `program` that is not a job file"));
    }
    JobDefinition::try_parse_from([flags, vec!["--".into()], programs, arguments].concat())
        .map_err(|error| create_error(&summarize_error(&error)))
}

/// Floats and dates keep their text in `source`, because parsing loses digits: `3.10` and `3.1` are one float.
fn format_literal(value: &Value, syntax: Option<&Spanned<DeValue>>, source: &str) -> String {
    match (value, syntax) {
        (Value::Float(_) | Value::Datetime(_), Some(syntax)) => source[syntax.span()].replace('_', ""),
        (Value::Array(items), Some(syntax)) => {
            let format_item = |(index, item)| format_literal(item, syntax.get_ref().get(index), source);
            format!("[{}]", Vec::from_iter(items.iter().enumerate().map(format_item)).join(", "))
        }
        _ => value.to_string(),
    }
}

fn parse_array(text: &str) -> Result<(Option<TaskArray>, Option<u32>), String> {
    let Some((indexes, max_parallel)) = text.split_once('%') else { return Ok((Some(text.parse()?), None)) };
    let max_parallel =
        max_parallel.parse().map_err(|_| format!("{max_parallel:?} after % is not a task count"))?;
    Ok(((!indexes.is_empty()).then(|| indexes.parse()).transpose()?, Some(max_parallel)))
}

fn parse_dependency(text: &str) -> Result<Vec<String>, &'static str> {
    let lists = text.split(',').map(|list| list.strip_prefix("afterok:").filter(|list| !list.contains('?')));
    let lists: Vec<_> = lists.collect::<Option<_>>().ok_or("only afterok:JOB[:JOB...] is supported")?;
    Ok(lists.iter().flat_map(|list| list.split(':')).map(String::from).collect())
}

fn parse_variable(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

fn parse_percent(text: &str) -> Result<u8, &'static str> {
    match text {
        "all" => Ok(100),
        "none" => Ok(0),
        _ => text
            .trim_end_matches('%')
            .parse()
            .ok()
            .filter(|&percent| percent <= 100)
            .ok_or("expected all, none or a whole percentage"),
    }
}

/// Units are binary and the default unit is MiB, as in Slurm.
fn parse_size(text: &str) -> Result<u64, &'static str> {
    let error = "expected a whole number with an optional suffix K, M, G or T";
    let (number, unit) =
        text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let shift = match unit.trim().to_ascii_uppercase().as_str() {
        "K" | "KB" | "KIB" => 10,
        "" | "M" | "MB" | "MIB" => 20,
        "G" | "GB" | "GIB" => 30,
        "T" | "TB" | "TIB" => 40,
        _ => return Err(error),
    };
    number.parse::<u64>().ok().and_then(|count| count.checked_mul(1 << shift)).ok_or(error)
}

fn parse_time_ms(text: &str) -> Result<u64, &'static str> {
    let parse_duration = || humantime::parse_duration(text).ok()?.as_millis().try_into().ok();
    let time_ms = parse_slurm_seconds(text).map(|seconds| seconds * 1000).or_else(parse_duration);
    time_ms.ok_or("expected minutes, MM:SS, HH:MM:SS, D-HH[:MM[:SS]] or a duration such as 30s")
}

fn parse_slurm_seconds(text: &str) -> Option<u64> {
    let (days, clock) = text.split_once('-').map_or((None, text), |(days, clock)| (Some(days), clock));
    let fields: Vec<u32> =
        days.into_iter().chain(clock.split(':')).map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let units: &[u64] = match (days, fields.len()) {
        (Some(_), 2..=4) => &[86_400, 3600, 60, 1],
        (None, 3) => &[3600, 60, 1],
        (None, 1..=2) => &[60, 1],
        _ => return None,
    };
    Some(fields.into_iter().zip(units).map(|(field, unit)| u64::from(field) * unit).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_and_sizes_follow_slurm() {
        for (text, seconds) in
            [("5", 300), ("1:30", 90), ("2:00:01", 7201), ("1-2", 93_600), ("1-0:0:5", 86_405), ("45s", 45)]
        {
            assert_eq!(parse_time_ms(text), Ok(seconds * 1000), "{text}");
        }
        assert_eq!(["512", "2g", "4KB"].map(parse_size), [Ok(512 << 20), Ok(2 << 30), Ok(4096)]);
        for text in ["", "-1", "1:2:3:4", "many", "99999999999999999999T"] {
            assert!(parse_time_ms(text).is_err() && parse_size(text).is_err(), "{text}");
        }
    }

    #[test]
    fn directives_set_dependencies_and_resources() {
        let load_request = |options: &str| {
            let arguments = vec![format!("--wrap=#SBATCH {options}\ntrue").into()];
            JobDefinition::parse_arguments(arguments).unwrap().into_request(&mut Vec::new())
        };
        let request = load_request("--mem-per-cpu=1G -c 4 --tmp=2G -d afterok:a:b,afterok:c").unwrap();
        assert_eq!(request.predecessors, ["a", "b", "c"]);
        assert_eq!(request.resources, TaskResources { cpu_count: 4, scratch_bytes: 2 << 30 });
        assert_eq!(request.limits.memory_bytes, 4 << 30);
        for options in ["-d afterany:a", "-d afterok:a?afterok:b", "-d singleton", "-c many"] {
            assert!(load_request(options).is_err(), "{options}");
        }
    }

    #[test]
    fn floats_in_a_job_file_keep_their_digits() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("job.toml");
        let load_definition = |value: &str| {
            let contents = format!("\u{feff}program = 'a'\r\narguments = [{value}]\r\nexport.A = {value}");
            std::fs::write(&path, contents).unwrap();
            read_job_file(&path).unwrap()
        };
        for text in ["3.10", "1e-7", "0.12345678901234567890", "[3.9, 3.10]", "2027-01-09 10:00:00.50"] {
            let definition = load_definition(text);
            assert_eq!(definition.arguments, [text]);
            assert_eq!(definition.export, [("A".into(), text.into())]);
        }
        // These have the text, and therefore the job id, of release 0.3.0.
        for text in ["0.5", "1.0", "1_000.5", "1_000", "0x10", "true", "[1,'a',0.5]", "[]", "{ a = 1 }"] {
            assert_eq!(load_definition(text).arguments, [text.parse::<Value>().unwrap().to_string()]);
        }
    }

    #[test]
    fn unquoted_time_in_a_job_file_starts_with_hours() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("job.toml");
        for (text, expected_ms) in [("01:30", 5_400_000), ("00:30:00.0", 1_800_000), ("'01:30'", 90_000)] {
            std::fs::write(&path, format!("program = 'a'\ntime = {text}")).unwrap();
            assert_eq!(read_job_file(&path).unwrap().time, Some(expected_ms), "time = {text}");
        }
    }

    #[test]
    fn flags_override_a_job_file_and_unknown_keys_are_errors() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("job.toml");
        std::fs::write(directory.path().join("a.py"), "#SBATCH --time=9 --mem=9").unwrap();
        let load_request = |contents: &str| {
            std::fs::write(&path, contents).unwrap();
            JobDefinition::parse_from([path.to_str().unwrap(), "--mem", "1G"]).into_request(&mut Vec::new())
        };
        let contents = "\u{feff}program = 'a.py'\r\narguments = ['-n', 3]\r\nmem = 64\r\ntime = 2\r\n[export]\r\nA = 'b=c'\r\n";
        let request = load_request(contents).unwrap();
        assert!(
            matches!(&request.program, ProgramSource::File(program) if *program == directory.path().join("a.py"))
        );
        assert_eq!(request.arguments, ["-n", "3"]);
        assert_eq!(request.variables, [("A".into(), "b=c".into())]);
        assert_eq!((request.limits.memory_bytes, request.limits.time_ms), (1 << 30, 120_000));
        assert!(load_request("wrap = 'true'\nmemory = 1").unwrap_err().to_string().contains("memory"));
        assert!(load_request("program = 'job.toml'").is_err());
    }
}
