//! Compiles WebAssembly in a child process. A small module can take the compiler any time and memory,
//! and only a process can be limited and killed.

use std::{
    io::{self, Read, Write},
    os::unix::process::CommandExt,
    path::Path,
    process::{self, Stdio},
    sync::Arc,
    time::Duration,
};

use rlimit::Resource;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    process::Command,
};
use wasmtime::{Config, Engine};

use super::{TaskError, TaskLimits, stacks::ReusingStackCreator};

/// Names the running program even after an upgrade has replaced its file.
pub(crate) const OWN_EXECUTABLE: &str = "/proc/self/exe";
pub(super) const MAX_ARTIFACT_BYTES: usize = 512 << 20;
/// The first argument of a compiler process, in place of the program's name.
const PROCESS_NAME: &str = "jesper-compiler";
/// The compiler's limits are those of the task, but at least these.
const MIN_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_MEMORY_BYTES: u64 = 256 << 20;
const MAX_MESSAGE_BYTES: usize = 4096;

/// If [`WasiSandbox`](super::WasiSandbox) started this process, compiles standard input to standard output
/// and exits. Every program that runs a node calls this first.
pub fn run_compiler_if_requested() {
    if std::env::args_os().next().is_some_and(|name| name == PROCESS_NAME) {
        let result = run_compiler().inspect_err(|error| eprintln!("{error:#}"));
        process::exit(result.is_err().into());
    }
}

pub(super) fn create_engine() -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    // The bits of a NaN and the results of relaxed SIMD instructions would depend on the host's CPU.
    config.cranelift_nan_canonicalization(true).relaxed_simd_deterministic(true);
    Engine::new(config.consume_fuel(true).with_host_stack(Arc::new(ReusingStackCreator)))
}

/// Returns the machine code of `module`. Dropping the future kills the compiler.
pub(super) async fn compile_module(
    executable: &Path,
    module: &[u8],
    limits: &TaskLimits,
) -> Result<Vec<u8>, TaskError> {
    let describe_error = |error: io::Error| TaskError::Start(format!("cannot run the compiler: {error}"));
    let mut child = Command::new(executable)
        .arg0(PROCESS_NAME)
        .arg(limits.memory_bytes.max(MIN_MEMORY_BYTES).to_string())
        .arg((limits.get_compiler_timeout().as_secs() + 2).to_string())
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .map_err(describe_error)?;
    let (Some(mut stdin), Some(stdout), Some(stderr)) =
        (child.stdin.take(), child.stdout.take(), child.stderr.take())
    else {
        unreachable!("a new child has three pipes");
    };
    // If the compiler exits early, its status has the cause.
    let write_module = async move { stdin.write_all(module).await.or(Ok(())) };
    let ((), artifact, message) = tokio::try_join!(
        write_module,
        read_pipe(stdout, MAX_ARTIFACT_BYTES + 1),
        read_pipe(stderr, MAX_MESSAGE_BYTES)
    )
    .map_err(describe_error)?;
    if artifact.len() > MAX_ARTIFACT_BYTES {
        return Err(TaskError::Start(format!("the compiled module exceeds {MAX_ARTIFACT_BYTES} bytes")));
    }
    let (status, message) = (child.wait().await.map_err(describe_error)?, String::from_utf8_lossy(&message));
    match status.code() {
        Some(0) => Ok(artifact),
        // These are the messages of the standard library and of wasmtime for a failed allocation.
        _ if message.contains("memory allocation of") || message.contains("out of memory") => {
            Err(TaskError::CompilerMemoryLimit)
        }
        Some(_) => Err(TaskError::Start(message.trim().into())),
        None => Err(TaskError::Start(format!("the compiler ended with {status}: {}", message.trim()))),
    }
}

impl TaskLimits {
    /// The time for compilation, which precedes the run's own [`Self::get_timeout`].
    pub fn get_compiler_timeout(&self) -> Duration {
        self.get_timeout().max(MIN_TIMEOUT)
    }
}

async fn read_pipe(pipe: impl AsyncRead + Unpin, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    pipe.take(max_bytes as u64).read_to_end(&mut bytes).await?;
    Ok(bytes)
}

fn run_compiler() -> wasmtime::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [memory_bytes, cpu_seconds] = &arguments[..] else {
        wasmtime::bail!("expected the arguments MEMORY_BYTES CPU_SECONDS");
    };
    // The CPU limit ends a compiler whose node was killed.
    lower_limit(Resource::CPU, cpu_seconds.parse()?)?;
    lower_limit(Resource::CORE, 0)?;
    if lower_limit(Resource::DATA, memory_bytes.parse()?)? {
        // The allocator has already mapped an arena that the limit would not cover.
        return Err(process::Command::new(OWN_EXECUTABLE).arg0(PROCESS_NAME).args(&arguments).exec().into());
    }
    let mut module = Vec::new();
    io::stdin().read_to_end(&mut module)?;
    io::stdout().write_all(&create_engine()?.precompile_module(&module)?)?;
    Ok(io::stdout().flush()?)
}

/// Returns whether this process had a higher limit on `resource` than `limit`.
fn lower_limit(resource: Resource, limit: u64) -> io::Result<bool> {
    let was_higher = resource.get_soft()? > limit;
    if was_higher {
        resource.set(limit, limit)?;
    }
    Ok(was_higher)
}
