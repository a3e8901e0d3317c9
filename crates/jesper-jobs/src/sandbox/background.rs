//! Decides when to stop waiting for the background processes of a native task whose program has succeeded.
//!
//! A filter such as `tee` or `sort` holds output that the program has written, so it must finish. A sleeping monitor
//! or watchdog has only inherited standard output, and may never close it. It differs from a process that sleeps and
//! then writes a result only in what follows the sleep, so the node ends the sleeps to observe that.

use std::{
    fs, io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
    path::Path,
    time::Duration,
};

use super::{
    process_tree::{list_children, measure_process_tree},
    tracer::SleepInterrupter,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Polls are counted instead of time, so that a paused node gives the task no less time.
const IDLE_POLL_COUNT: u32 = 5;
/// A process that writes no output after this many sleeps counts as a monitor.
const MAX_SKIPPED_SLEEPS: u32 = 32;
const SKIP_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The supervisor is a child of the sandbox's process 1, which is a child of bubblewrap.
const SUPERVISOR_DEPTH: usize = 2;

/// The device and the inode.
type PipeId = (u64, u64);

#[derive(Clone, Copy)]
pub(super) struct BackgroundMonitor {
    root_pid: u32,
    max_threads: usize,
    stdin: PipeId,
    stdout: PipeId,
    exit_pipe: PipeId,
}

impl BackgroundMonitor {
    pub fn new(
        root_pid: u32,
        max_threads: usize,
        stdin: &impl AsRawFd,
        stdout: &impl AsRawFd,
        exit_pipe: &impl AsRawFd,
    ) -> io::Result<Self> {
        let get_id = |descriptor: i32| {
            fs::metadata(format!("/proc/self/fd/{descriptor}")).map(|pipe| (pipe.dev(), pipe.ino()))
        };
        Ok(Self {
            root_pid,
            max_threads,
            stdin: get_id(stdin.as_raw_fd())?,
            stdout: get_id(stdout.as_raw_fd())?,
            exit_pipe: get_id(exit_pipe.as_raw_fd())?,
        })
    }

    /// Returns once the program has succeeded, no filter remains, and the task neither runs nor writes output.
    pub async fn wait_until_idle(self, get_output_length: impl Fn() -> usize) {
        let (mut idle_poll_count, mut output_length) = (0, 0);
        while idle_poll_count < IDLE_POLL_COUNT {
            tokio::time::sleep(POLL_INTERVAL).await;
            let is_idle = tokio::task::spawn_blocking(move || self.is_idle()).await.unwrap_or(false);
            let previous_length = std::mem::replace(&mut output_length, get_output_length());
            idle_poll_count =
                if is_idle && output_length == previous_length { idle_poll_count + 1 } else { 0 };
        }
    }

    /// Lets the processes of an idle task run without their next sleeps, until it is idle again.
    pub async fn skip_sleeps(self, interrupter: &SleepInterrupter) {
        let mut skipped_count = 0;
        while skipped_count < MAX_SKIPPED_SLEEPS {
            let usage =
                crate::run_blocking(move || measure_process_tree(self.root_pid, self.max_threads)).await;
            if !usage.has_active_thread {
                usage.pids.into_iter().for_each(|pid| interrupter.interrupt_process(pid));
                skipped_count += 1;
            }
            tokio::time::sleep(SKIP_POLL_INTERVAL).await;
        }
        self.wait_until_idle(|| 0).await;
    }

    /// The supervisor makes the exit pipe its standard input after the program has exited with 0.
    pub fn has_program_succeeded(self) -> bool {
        let is_waiting = |pid| find_pipe(Path::new(&format!("/proc/{pid}/fd/0"))) == Some(self.exit_pipe);
        list_processes(self.root_pid, SUPERVISOR_DEPTH).into_iter().any(is_waiting)
    }

    fn is_idle(self) -> bool {
        self.has_program_succeeded() && {
            let usage = measure_process_tree(self.root_pid, self.max_threads);
            !usage.has_active_thread && !usage.pids.into_iter().any(|pid| self.is_filter(pid))
        }
    }

    /// Returns whether the process has the output open, and reads from a pipe of the task.
    fn is_filter(self, pid: u32) -> bool {
        let (mut has_output, mut has_input) = (false, false);
        for entry in fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten() {
            let Some(pipe) = find_pipe(&entry.path()) else { continue };
            // The permissions of the link show the descriptor's access mode.
            let is_readable = entry.metadata().is_ok_and(|link| link.mode() & libc::S_IRUSR != 0);
            has_output |= pipe == self.stdout;
            has_input |= is_readable && ![self.stdin, self.exit_pipe].contains(&pipe);
        }
        has_output && has_input
    }
}

fn find_pipe(path: &Path) -> Option<PipeId> {
    fs::metadata(path).ok().filter(|file| file.file_type().is_fifo()).map(|pipe| (pipe.dev(), pipe.ino()))
}

/// Returns the descendants of `root_pid` at `depth` that main threads have started or adopted.
fn list_processes(root_pid: u32, depth: usize) -> Vec<u32> {
    (0..depth).fold(vec![root_pid], |parents, _| {
        parents.iter().flat_map(|pid| list_children(Path::new(&format!("/proc/{pid}/task/{pid}")))).collect()
    })
}
