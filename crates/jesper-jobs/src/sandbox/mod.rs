//! The two sandboxes. A task sees its read-only mounts and nothing else of the node: no network,
//! no keys and no data. Its result is its standard output or its files, and its standard error is the log.

mod background;
mod compiler;
mod file_status;
mod kernel_memory;
mod listing;
mod module_cache;
mod native;
mod process_tree;
mod result_files;
mod scratch;
mod seccomp;
mod stacks;
mod tracer;
pub(crate) mod tree_removal;
mod wasi;
mod wasi_files;

use std::{path::PathBuf, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_types::bounds;
use parking_lot::Mutex;

pub(crate) use compiler::OWN_EXECUTABLE;
pub use compiler::run_compiler_if_requested;
pub use file_status::{MountIndex, MountedFiles};
pub use native::NativeSandbox;
pub(crate) use native::{DEFAULT_PATH, is_system_path};
pub(crate) use result_files::MAX_OUTPUT_FILES;
pub use scratch::ScratchDirectory;
pub use wasi::WasiSandbox;

/// A log keeps this many of its last bytes.
pub const MAX_LOG_BYTES: usize = 32 << 10;
/// The time of mounted files, so that it is the same on every node: 2000-01-01, which a zip file can also hold.
pub(crate) const FIXED_FILE_TIME_SECONDS: u32 = 946_684_800;

/// The limits of one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskLimits {
    pub time_ms: u64,
    pub memory_bytes: u64,
    pub output_bytes: u64,
    /// About one unit per WebAssembly instruction. Native commands ignore it.
    pub fuel: u64,
}

/// What a native task reserves on its worker, in addition to its [`TaskLimits`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskResources {
    /// The number of the worker's slots that the task takes.
    pub cpu_count: u32,
    /// The disk space of `/output`, `/tmp` and `/scratch` together. With 0, the first two are in memory.
    pub scratch_bytes: u64,
}

/// Everything that a run can observe.
#[derive(Clone, Debug, Default)]
pub struct Invocation {
    /// The program's name, then its arguments.
    pub arguments: Vec<String>,
    pub variables: Vec<(String, String)>,
    /// Read-only directories: the host path and the path in the sandbox.
    pub mounts: Vec<(PathBuf, &'static str)>,
    /// The files whose status is the same on every worker. Only native commands need it.
    pub mounted_files: MountedFiles,
    pub stdin: Bytes,
    pub limits: TaskLimits,
    /// Whether a native command succeeds although it leaves files in its working directory or home directory.
    pub discard_files: bool,
    /// Whether the output of a native command is an archive of its working directory. Standard output is then logged.
    pub saves_files: bool,
    pub scratch: Option<Arc<ScratchDirectory>>,
}

#[derive(Debug)]
pub struct Execution {
    pub output: Result<Bytes, TaskError>,
    pub log: Bytes,
}

/// Why a run produced no output.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum TaskError {
    #[error("the program exited with status {0}")]
    Exit(i32),
    #[error("the program trapped: {0}")]
    Trap(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the program could not start: {0}")]
    Start(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the time limit (--time) was exceeded")]
    TimeLimit,
    #[error("the memory limit (--mem) was exceeded")]
    MemoryLimit,
    #[error("the output limit (--max-output) was exceeded")]
    OutputLimit,
    #[error("the fuel limit (--fuel) was exceeded")]
    FuelLimit,
    #[error("the limit of {} processes and threads was exceeded", native::MAX_THREADS)]
    ThreadLimit,
    #[error("compiling the module exceeded the time limit (--time)")]
    CompilerTimeLimit,
    #[error("compiling the module exceeded the memory limit (--mem)")]
    CompilerMemoryLimit,
    #[error(
        "the program exited, but an idle background process kept standard output open, or a file in /output, so the output may be incomplete; \
        `wait` for that process, kill it, or start it as `(COMMAND) >/dev/null 2>&1 &`"
    )]
    BackgroundOutput,
    #[error(
        "the program left the file {0:?}, which is not saved; pass --output-prefix to save the files of /output, \
        keep temporary files in /tmp, or pass --discard-files"
    )]
    UnsavedFile(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the files of /output cannot be saved: {0}")]
    OutputFiles(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("the disk limit (--scratch) was exceeded: {0}")]
    ScratchLimit(#[borsh(deserialize_with = "bounds::decode_medium")] String),
}

impl TaskLimits {
    pub fn get_timeout(&self) -> Duration {
        Duration::from_millis(self.time_ms)
    }
}

impl Default for TaskResources {
    fn default() -> Self {
        Self { cpu_count: 1, scratch_bytes: 0 }
    }
}

impl Default for TaskLimits {
    fn default() -> Self {
        Self { time_ms: 600_000, memory_bytes: 512 << 20, output_bytes: 16 << 20, fuel: u64::MAX }
    }
}

/// Collects a run's standard output and standard error in bounded memory.
struct Capture {
    output_limit: u64,
    /// `None` once `output_limit` has been exceeded.
    output: Mutex<Option<Vec<u8>>>,
    log: Mutex<Vec<u8>>,
}

/// Either [`Capture::append_output`] or [`Capture::append_log`].
type AppendFunction = fn(&Capture, &[u8]) -> Result<(), TaskError>;

impl Capture {
    fn new(limits: &TaskLimits) -> Arc<Self> {
        Arc::new(Self {
            output_limit: limits.output_bytes,
            output: Mutex::new(Some(Vec::new())),
            log: Mutex::default(),
        })
    }

    fn append_output(&self, bytes: &[u8]) -> Result<(), TaskError> {
        let mut output = self.output.lock();
        output.take_if(|output| (output.len() + bytes.len()) as u64 > self.output_limit);
        output.as_mut().map(|output| output.extend_from_slice(bytes)).ok_or(TaskError::OutputLimit)
    }

    fn get_output_length(&self) -> usize {
        self.output.lock().as_ref().map_or(0, Vec::len)
    }

    fn append_log(&self, bytes: &[u8]) -> Result<(), TaskError> {
        let mut log = self.log.lock();
        log.extend_from_slice(bytes);
        let excess = log.len().saturating_sub(MAX_LOG_BYTES);
        log.drain(..excess);
        Ok(())
    }

    fn finish_execution(&self, status: Result<(), TaskError>) -> Execution {
        let output = self.output.lock().take().ok_or(TaskError::OutputLimit);
        let log = std::mem::take(&mut *self.log.lock());
        Execution { output: output.and_then(|output| status.map(|()| output.into())), log: log.into() }
    }
}
