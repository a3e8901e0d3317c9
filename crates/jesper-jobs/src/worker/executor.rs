//! Runs one task on this node: it prepares the mounts and variables and selects the sandbox.

use std::{collections::HashSet, path::PathBuf};

use bytes::Bytes;
use jesper_client::Client;
use jesper_types::WorkerSettings;
use tokio::sync::OnceCell;

use super::cache::{Content, MountCache};
use crate::{
    JobError, Result, Runtime, TaskDefinition,
    environment::check_programs,
    protocol::Lease,
    run_blocking,
    sandbox::{Execution, Invocation, NativeSandbox, OWN_EXECUTABLE, TaskError, WasiSandbox},
};

pub(crate) struct Executor {
    settings: WorkerSettings,
    protected_paths: Vec<PathBuf>,
    cache: MountCache,
    wasi: WasiSandbox,
    native: OnceCell<Result<NativeSandbox, String>>,
}

impl Executor {
    pub fn new(
        client: Client,
        settings: WorkerSettings,
        scratch_directory: PathBuf,
        protected_paths: Vec<PathBuf>,
    ) -> Self {
        let cache = MountCache::new(client, scratch_directory, settings.max_cache_bytes);
        Self {
            settings,
            protected_paths,
            cache,
            wasi: WasiSandbox::new(OWN_EXECUTABLE),
            native: OnceCell::new(),
        }
    }

    /// Returns the reason why this node does not run `definition`, if there is one.
    pub async fn check_support(&self, definition: &TaskDefinition) -> Result<()> {
        let (requested, offered) = (definition.limits.memory_bytes, self.settings.max_memory_bytes);
        if requested > offered {
            return Err(JobError::Unavailable(format!(
                "--mem is {requested} bytes, but the node's max_memory_bytes is {offered}"
            )));
        }
        if definition.program.runtime == Runtime::Native {
            self.get_native_sandbox().await?;
        }
        definition.validate()
    }

    /// An error means that the task did not start and that another node or a later try may succeed.
    pub async fn execute_task(&self, lease: &Lease, stdin: Bytes) -> Result<Execution> {
        match self.run_in_sandbox(lease, stdin).await {
            Err(error) if !error.is_transient() && !matches!(error, JobError::Io(_)) => {
                Ok(Execution { output: Err(TaskError::Start(error.to_string())), log: Bytes::new() })
            }
            result => result,
        }
    }

    pub async fn get_native_sandbox(&self) -> Result<&NativeSandbox> {
        if !self.settings.allow_native {
            return Err(JobError::Unavailable(
                "the node does not run native commands (allow_native is false)".into(),
            ));
        }
        let sandbox = self.native.get_or_init(|| NativeSandbox::probe_host(&self.protected_paths)).await;
        sandbox
            .as_ref()
            .map_err(|cause| JobError::Unavailable(format!("the node has no native sandbox: {cause}")))
    }

    pub fn remove_expired_mounts(&self) {
        self.cache.remove_expired();
    }

    async fn run_in_sandbox(&self, lease: &Lease, stdin: Bytes) -> Result<Execution> {
        let TaskDefinition { program, variables, inputs, environment, limits } = &lease.definition;
        // The last value of a name applies. A WASI module would find the first.
        let (mut variables, mut names) = (
            [list_default_variables(lease), variables.clone(), list_task_variables(lease)].concat(),
            HashSet::new(),
        );
        variables.reverse();
        variables.retain(|(name, _)| names.insert(name.clone()));
        variables.reverse();
        let mut invocation = Invocation {
            arguments: program.arguments.clone(),
            variables,
            stdin,
            limits: *limits,
            discard_files: lease.discard_files,
            saves_files: lease.saves_files,
            ..Invocation::default()
        };
        let mut contents = Vec::new();
        for (guest_path, files) in
            [("/job", &program.files[..]), ("/input", inputs), ("/task", lease.task_input.as_slice())]
        {
            contents.extend((!files.is_empty()).then_some((guest_path, Content::Files(files))));
        }
        contents.extend(environment.as_ref().map(|archive| {
            ("/env", Content::Archive { archive, has_current_bytecode: lease.has_current_bytecode })
        }));
        let mut held_mounts = Vec::new();
        for (guest_path, content) in contents {
            let (host_path, mount) = self.cache.prepare_mount(content).await?;
            if matches!(content, Content::Archive { .. }) && program.runtime == Runtime::Native {
                let (host_path, variables) = (host_path.clone(), invocation.variables.clone());
                run_blocking(move || check_programs(&host_path, &variables)).await?;
            }
            if program.runtime == Runtime::Native {
                invocation.mounted_files.0.push(mount.load_index(host_path.clone()).await?);
            }
            invocation.mounts.push((host_path, guest_path));
            held_mounts.push(mount);
        }
        if program.runtime == Runtime::Native && lease.resources.scratch_bytes > 0 {
            let (scratch, reservation) = self.cache.create_scratch(lease.resources.scratch_bytes)?;
            invocation.scratch = Some(scratch.into());
            held_mounts.push(reservation);
        }
        let module = match &program.runtime {
            Runtime::Native => return Ok(self.get_native_sandbox().await?.run_command(invocation).await),
            Runtime::InlineWasi(module) => module.clone(),
            Runtime::Wasi => {
                tokio::fs::read(invocation.mounts[0].0.join(&program.files[0].path)).await?.into()
            }
        };
        Ok(self.wasi.run_module(module, invocation).await)
    }
}

/// The job's own variables override these.
fn list_default_variables(lease: &Lease) -> Vec<(String, String)> {
    let cpu_count = lease.resources.cpu_count;
    Vec::from_iter((cpu_count > 1).then(|| ("OMP_NUM_THREADS".into(), cpu_count.to_string())))
}

fn list_task_variables(lease: &Lease) -> Vec<(String, String)> {
    let array = lease.pinned_array.as_ref().unwrap_or(&lease.job.array);
    let (task_count, (min_index, max_index)) = (array.count_tasks(), array.get_bounds());
    let mut variables = vec![
        ("JESPER_TASK_INDEX".into(), lease.index.to_string()),
        ("SLURM_ARRAY_TASK_ID".into(), lease.index.to_string()),
        ("JESPER_TASK_COUNT".into(), task_count.to_string()),
        ("SLURM_ARRAY_TASK_COUNT".into(), task_count.to_string()),
        ("SLURM_ARRAY_TASK_MIN".into(), min_index.to_string()),
        ("SLURM_ARRAY_TASK_MAX".into(), max_index.to_string()),
        ("SLURM_ARRAY_TASK_STEP".into(), array.get_step().to_string()),
    ];
    let cpu_count = lease.resources.cpu_count;
    variables.extend((cpu_count > 1).then(|| ("SLURM_CPUS_PER_TASK".into(), cpu_count.to_string())));
    variables.extend(
        lease.task_input.iter().map(|input| ("JESPER_TASK_INPUT".into(), format!("/task/{}", input.path))),
    );
    variables
}
