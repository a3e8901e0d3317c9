//! The bubblewrap sandbox for native commands. A task gets new user, network, process, IPC and
//! mount namespaces, the host's system programs read-only, and an empty `/output`, `/home` and `/tmp`.

use std::{
    fs::File,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    time::Duration,
};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

use super::{
    AppendFunction, Capture, Execution, FIXED_FILE_TIME_SECONDS, Invocation, TaskError, TaskLimits,
    background::BackgroundMonitor,
    kernel_memory::{SocketLock, measure_kernel_memory},
    process_tree::measure_process_tree,
    result_files::{
        HOME_DIRECTORY, WORKING_DIRECTORY, archive_working_directory, find_result_file, has_open_output_file,
    },
    scratch::SCRATCH_PATHS,
    seccomp::{create_filter_file, create_scratch_filter_file, create_tracing_filter_file},
    tracer::{TracedProcess, spawn_traced},
};
use crate::run_blocking;

pub(super) const MAX_THREADS: usize = 128;
/// Includes the shell that runs [`SUPERVISOR_SCRIPT`].
const MAX_SANDBOX_THREADS: usize = MAX_THREADS + 1;
const MAX_OPEN_FILES: usize = 256;
const USAGE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT_MS: u64 = 30_000;

/// `/usr/local` and most of `/etc` are omitted, because operators keep configuration there.
const SYSTEM_PATHS: [&str; 12] = [
    "/usr/bin",
    "/usr/sbin",
    "/usr/lib",
    "/usr/lib64",
    "/usr/libexec",
    "/usr/share",
    "/bin",
    "/sbin",
    "/lib",
    "/lib64",
    "/etc/alternatives",
    "/etc/ld.so.cache",
];
const WRITABLE_PATHS: [&str; 4] = [WORKING_DIRECTORY, HOME_DIRECTORY, "/tmp", "/dev/shm"];

const ISOLATION_ARGUMENTS: &str = "--unshare-all --unshare-user --disable-userns --uid 65534 --gid 65534 \
    --cap-drop ALL --die-with-parent --new-session --hostname task --proc /proc --dev /dev \
    --add-seccomp-fd 3 --add-seccomp-fd 4 --add-seccomp-fd 7";
/// Waits for the tracer, and opens the filters. Passing descriptors from here would need a fork of the whole node.
/// The output moves to descriptor 5, because bubblewrap's own processes keep descriptor 1 open.
const LAUNCH_SCRIPT: &str = r#"read -r pipe || exit; unset PWD; umask 022
    exec 3<"$0" 4<"$1" 7<"$2" 5>&1 >/dev/null 6<"$pipe"; shift 2; exec "$@""#;
/// The sandbox ends with this script. After the program succeeds, the script waits until the node has read the output
/// to its end, because a child such as `tee` may still write.
/// The traps keep it from ending at a task's `kill 0`.
const SUPERVISOR_SCRIPT: &str = r#"signals='HUP INT QUIT TERM USR1 USR2'; trap : $signals
    "$@" >&5 5>&- 6<&- || exit; trap '' $signals; exec 5>&-; read -r _ <&6; exit 0"#;
const OPEN_OUTPUT_MESSAGE: &str = "jesper: the program exited with 0, but a background process kept standard output \
    open; end that process, or redirect its output, as with `>/dev/null 2>&1`\n";

pub(crate) const DEFAULT_PATH: &str = "/env/bin:/usr/bin:/bin";

/// The hash seed and the thread count are fixed so that two labs compute the same output.
const DEFAULT_VARIABLES: [(&str, &str); 8] = [
    ("PATH", DEFAULT_PATH),
    ("HOME", HOME_DIRECTORY),
    ("SLURM_SUBMIT_DIR", WORKING_DIRECTORY),
    ("TMPDIR", "/tmp"),
    ("LANG", "C.UTF-8"),
    ("PYTHONPATH", "/env"),
    ("PYTHONHASHSEED", "0"),
    ("OMP_NUM_THREADS", "1"),
];

/// Exists only on a machine where bubblewrap has isolated a trial command.
#[derive(Debug)]
pub struct NativeSandbox {
    bubblewrap_path: PathBuf,
    /// The denials, then the traced calls of a task without mounted files, those of a task with them, and the denials
    /// of a task with a scratch directory.
    seccomp_filters: [File; 4],
}

impl NativeSandbox {
    /// Checks that the sandbox works and that it exposes none of `protected_paths`.
    pub async fn probe_host(protected_paths: &[PathBuf]) -> Result<Self, String> {
        let system_paths: Vec<_> =
            SYSTEM_PATHS.iter().filter_map(|path| Path::new(path).canonicalize().ok()).collect();
        for path in protected_paths {
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            if system_paths.iter().any(|system_path| path.starts_with(system_path)) {
                return Err(format!("{} lies in a system directory that tasks can read", path.display()));
            }
        }
        set_close_on_exec()
            .map_err(|error| format!("cannot hide the node's descriptors from tasks: {error}"))?;
        let bubblewrap_path = std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default())
            .map(|directory| directory.join("bwrap"))
            .find(|path| path.is_file())
            .ok_or("bubblewrap (bwrap) is not on PATH")?;
        let seccomp_filters = create_filter_file()
            .and_then(|first| {
                Ok([
                    first,
                    create_tracing_filter_file(false)?,
                    create_tracing_filter_file(true)?,
                    create_scratch_filter_file()?,
                ])
            })
            .map_err(|error| format!("cannot build the seccomp filter: {error}"))?;
        let sandbox = Self { bubblewrap_path, seccomp_filters };
        let limits = TaskLimits { time_ms: PROBE_TIMEOUT_MS, ..TaskLimits::default() };
        let trial = sandbox
            .run_command(Invocation { arguments: vec!["true".into()], limits, ..Invocation::default() })
            .await;
        match trial.output {
            Ok(_) => Ok(sandbox),
            Err(error) => Err(format!(
                "bubblewrap does not work ({error}): {}",
                String::from_utf8_lossy(&trial.log).trim()
            )),
        }
    }

    /// Runs `invocation.arguments`. Dropping the future kills all processes of the task.
    pub async fn run_command(&self, invocation: Invocation) -> Execution {
        let capture = Capture::new(&invocation.limits);
        capture.finish_execution(self.supervise_command(&invocation, &capture).await)
    }

    async fn supervise_command(
        &self,
        invocation: &Invocation,
        capture: &Arc<Capture>,
    ) -> Result<(), TaskError> {
        let socket_lock = SocketLock::default();
        let process = spawn_traced(
            self.build_command(invocation),
            invocation.limits.memory_bytes,
            invocation.mounted_files.clone(),
            socket_lock.clone(),
        )
        .await;
        let TracedProcess { pid, mut stdin, stdout, stderr, exit_pipe, exit_code, kill_guard: _kill_guard } =
            process.map_err(|error| TaskError::Start(error.to_string()))?;
        let monitor = BackgroundMonitor::new(pid, MAX_SANDBOX_THREADS, &stdout, &exit_pipe)
            .map_err(|error| TaskError::Start(error.to_string()))?;
        let write_stdin = async move {
            // A program may exit without reading its input.
            stdin.write_all(&invocation.stdin).await.or(Ok(()))
        };
        let run = async {
            let read_stdout = async {
                let append =
                    if invocation.saves_files { Capture::append_log } else { Capture::append_output };
                copy_pipe(stdout, capture, append).await?;
                // If the program has succeeded, the sandbox and its files exist until the exit pipe is closed.
                let files_status = collect_files(pid, invocation, capture).await;
                drop(exit_pipe);
                Ok(files_status)
            };
            let (_, files_status, _) =
                tokio::try_join!(write_stdin, read_stdout, copy_pipe(stderr, capture, Capture::append_log))?;
            match exit_code.await.ok() {
                Some(0) => files_status,
                status => Err(TaskError::Exit(status.unwrap_or(-1))),
            }
        };
        // The check must precede the drop of `run`, which closes the exit pipe and so ends the supervisor.
        let time_out = async {
            tokio::time::sleep(invocation.limits.get_timeout()).await;
            if monitor.has_program_succeeded() {
                capture.append_log(OPEN_OUTPUT_MESSAGE.as_bytes())?;
            }
            Err(TaskError::TimeLimit)
        };
        let watch_scratch = async {
            match &invocation.scratch {
                Some(scratch) => scratch.wait_for_excess(pid, MAX_SANDBOX_THREADS).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            error = watch_scratch => Err(error),
            status = run => status,
            () = monitor.wait_until_idle(|| capture.get_output_length()) => Err(TaskError::BackgroundOutput),
            error = wait_for_excess_usage(pid, invocation, socket_lock) => Err(error),
            status = time_out => status,
        }
    }

    fn build_command(&self, invocation: &Invocation) -> Command {
        let memory_bytes = invocation.limits.memory_bytes.to_string();
        let format_path = |filter: &File| format!("/proc/{}/fd/{}", std::process::id(), filter.as_raw_fd());
        let [denial_filter, listing_filter, status_filter, scratch_filter] = &self.seccomp_filters;
        let tracing_filter =
            if invocation.mounted_files.0.is_empty() { listing_filter } else { status_filter };
        // A repeated filter has no effect.
        let last_filter = if invocation.scratch.is_some() { scratch_filter } else { denial_filter };
        let mut command = Command::new("/bin/sh");
        command
            .args(["-c", LAUNCH_SCRIPT])
            .args([denial_filter, tracing_filter, last_filter].map(format_path))
            .arg(&self.bubblewrap_path);
        // Process 1 of the sandbox is a fork of bubblewrap, so it must not inherit the node's variables.
        command.env_clear().args(ISOLATION_ARGUMENTS.split_whitespace());
        for path in SYSTEM_PATHS {
            command.args(["--ro-bind-try", path, path]);
        }
        for (host_path, guest_path) in &invocation.mounts {
            command.arg("--ro-bind").arg(host_path).arg(guest_path);
        }
        for path in list_tmpfs_paths(invocation) {
            command.args(["--size", &memory_bytes, "--tmpfs", path]);
        }
        let mut max_file_bytes = invocation.limits.memory_bytes;
        if let Some(scratch) = &invocation.scratch {
            max_file_bytes = max_file_bytes.max(scratch.max_bytes);
            for path in SCRATCH_PATHS {
                command.arg("--bind").arg(scratch.get_host_path(path)).arg(path);
            }
        }
        command.args(["--remount-ro", "/dev", "--remount-ro", "/", "--chdir", WORKING_DIRECTORY]);
        command.args(["--", "/bin/sh", "-c", SUPERVISOR_SCRIPT, "sh", "/usr/bin/prlimit", "--core=0"]);
        command.args([
            format!("--data={memory_bytes}"),
            format!("--fsize={max_file_bytes}"),
            format!("--nproc={MAX_SANDBOX_THREADS}"),
            format!("--nofile={MAX_OPEN_FILES}"),
        ]);
        // The task's variables are set after the limits, or LD_PRELOAD would run code before them.
        command.args(["--", "/usr/bin/env", "--"]);
        command.args(DEFAULT_VARIABLES.map(|(name, value)| format!("{name}={value}")));
        // Archives and documents must not hold the time of the run.
        command.arg(format!("SOURCE_DATE_EPOCH={FIXED_FILE_TIME_SECONDS}"));
        command.arg(format!("TAR_OPTIONS=--format=gnu --numeric-owner --mtime=@{FIXED_FILE_TIME_SECONDS}"));
        command.args(invocation.variables.iter().map(|(name, value)| format!("{name}={value}")));
        command.arg("/usr/bin/nice").args(&invocation.arguments);
        command
    }
}

/// Marks the descriptors that this process has inherited, which bubblewrap would pass to every task.
/// Those that the process opens itself already have the mark.
fn set_close_on_exec() -> std::io::Result<()> {
    for entry in std::fs::read_dir("/proc/self/fd")? {
        let descriptor: i32 = entry?.file_name().to_string_lossy().parse().map_err(std::io::Error::other)?;
        if descriptor > libc::STDERR_FILENO {
            // SAFETY: the call takes no pointer. It fails only if another thread has closed the descriptor.
            unsafe { libc::fcntl(descriptor, libc::F_SETFD, libc::FD_CLOEXEC) };
        }
    }
    Ok(())
}

/// Returns whether native tasks see the host's own `path`.
pub(crate) fn is_system_path(path: &Path) -> bool {
    SYSTEM_PATHS.iter().any(|system_path| path.starts_with(system_path))
}

fn list_tmpfs_paths(invocation: &Invocation) -> Vec<&'static str> {
    WRITABLE_PATHS
        .into_iter()
        .filter(|path| invocation.scratch.is_none() || !SCRATCH_PATHS.contains(path))
        .collect()
}

/// Archives the files that the task saves, and fails if it leaves others without consent.
async fn collect_files(pid: u32, invocation: &Invocation, capture: &Arc<Capture>) -> Result<(), TaskError> {
    if invocation.saves_files {
        while run_blocking(move || has_open_output_file(pid, MAX_SANDBOX_THREADS)).await {
            tokio::time::sleep(USAGE_POLL_INTERVAL).await;
        }
        let capture = capture.clone();
        run_blocking(move || archive_working_directory(pid, &capture)).await?;
    }
    if let Some(scratch) = &invocation.scratch {
        scratch.check_usage(pid, MAX_SANDBOX_THREADS).await?;
    }
    match (invocation.discard_files, invocation.saves_files) {
        (true, _) => Ok(()),
        (false, true) => require_no_files(pid, &[HOME_DIRECTORY]).await,
        (false, false) => require_no_files(pid, &[WORKING_DIRECTORY, HOME_DIRECTORY]).await,
    }
}

async fn require_no_files(pid: u32, directories: &'static [&str]) -> Result<(), TaskError> {
    match run_blocking(move || find_result_file(pid, directories)).await {
        Ok(None) => Ok(()),
        Ok(Some(path)) => Err(TaskError::UnsavedFile(path.display().to_string())),
        Err(error) => {
            Err(TaskError::Start(format!("cannot list {WORKING_DIRECTORY} or {HOME_DIRECTORY}: {error}")))
        }
    }
}

async fn copy_pipe(
    mut pipe: impl AsyncRead + Unpin,
    capture: &Capture,
    append: AppendFunction,
) -> Result<(), TaskError> {
    let mut buffer = Vec::with_capacity(64 << 10);
    while pipe.read_buf(&mut buffer).await.map_err(|error| TaskError::Start(error.to_string()))? > 0 {
        append(capture, &buffer)?;
        buffer.clear();
    }
    Ok(())
}

async fn wait_for_excess_usage(pid: u32, invocation: &Invocation, socket_lock: SocketLock) -> TaskError {
    let mut previous_kernel_bytes = 0;
    loop {
        tokio::time::sleep(USAGE_POLL_INTERVAL).await;
        let (socket_lock, tmpfs_paths) = (socket_lock.clone(), list_tmpfs_paths(invocation));
        let measure_usage = move || {
            let usage = measure_process_tree(pid, MAX_SANDBOX_THREADS);
            (measure_kernel_memory(&usage.pids, &tmpfs_paths, &socket_lock), usage)
        };
        let (kernel_bytes, mut usage) = tokio::task::spawn_blocking(measure_usage).await.unwrap_or_default();
        // One measurement overestimates the sockets that are opened, closed or inherited during it.
        usage.memory_bytes += kernel_bytes.min(std::mem::replace(&mut previous_kernel_bytes, kernel_bytes));
        if usage.thread_count > MAX_SANDBOX_THREADS {
            return TaskError::ThreadLimit;
        }
        if usage.memory_bytes > invocation.limits.memory_bytes {
            return TaskError::MemoryLimit;
        }
    }
}
