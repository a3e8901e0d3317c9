//! Watches the processes that keep a native task's standard output open after its program has succeeded.
//!
//! An output is complete only at its end of file, because no observation tells a sleeping monitor from a process
//! that will write a result. This module never accepts an output. It only makes a task fail before `--time`.

use std::{
    fs, io,
    os::{
        fd::AsRawFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
    path::Path,
    time::{Duration, Instant},
};

use super::{
    process_tree::{TreeUsage, list_children, measure_process_tree},
    tracer::kill_process_if,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// 10 s. Polls are counted instead of time, so that a paused node gives the task no less time.
const MIN_IDLE_POLLS: u32 = 100;
const SLEEP_PROGRAM_PATH: &str = "/bin/sleep";
/// The supervisor is a child of the sandbox's process 1, which is a child of bubblewrap.
const SUPERVISOR_DEPTH: usize = 2;

/// The device and the inode.
type PipeId = (u64, u64);

#[derive(Clone, Copy)]
pub(super) struct BackgroundMonitor {
    root_pid: u32,
    max_threads: usize,
    stdout: PipeId,
    exit_pipe: PipeId,
}

impl BackgroundMonitor {
    pub fn new(
        root_pid: u32,
        max_threads: usize,
        stdout: &impl AsRawFd,
        exit_pipe: &impl AsRawFd,
    ) -> io::Result<Self> {
        let get_id = |descriptor: i32| {
            fs::metadata(format!("/proc/self/fd/{descriptor}")).map(|pipe| (pipe.dev(), pipe.ino()))
        };
        Ok(Self {
            root_pid,
            max_threads,
            stdout: get_id(stdout.as_raw_fd())?,
            exit_pipe: get_id(exit_pipe.as_raw_fd())?,
        })
    }

    /// Returns once the task has neither run nor written output, since its program succeeded, in [`MIN_IDLE_POLLS`]
    /// more polls than the program took. An earlier failure would be followed by a retry that costs more than the wait.
    pub async fn wait_until_idle(self, get_output_length: impl Fn() -> usize) {
        let started_at = Instant::now();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            if tokio::task::spawn_blocking(move || self.has_program_succeeded()).await.unwrap_or(false) {
                break;
            }
        }
        let max_idle_polls = MIN_IDLE_POLLS + started_at.elapsed().div_duration_f64(POLL_INTERVAL) as u32;
        let (mut idle_poll_count, mut previous_counts) = (0, None);
        while idle_poll_count < max_idle_polls {
            tokio::time::sleep(POLL_INTERVAL).await;
            let poll = move || {
                let usage = self.measure_sleeping_processes()?;
                self.kill_leftover_sleeps(usage.pids);
                Some(usage.context_switch_count)
            };
            let switch_count = tokio::task::spawn_blocking(poll).await.unwrap_or(None);
            // A measurement is not atomic and can miss every running thread, so two must be equal.
            let counts = switch_count.map(|switch_count| (switch_count, get_output_length()));
            idle_poll_count += u32::from(counts.is_some() && counts == previous_counts);
            previous_counts = counts;
        }
    }

    /// The supervisor makes the exit pipe its standard input after the program has exited with 0.
    pub fn has_program_succeeded(self) -> bool {
        let is_waiting = |pid| find_pipe(Path::new(&format!("/proc/{pid}/fd/0"))) == Some(self.exit_pipe);
        list_processes(self.root_pid, SUPERVISOR_DEPTH).into_iter().any(is_waiting)
    }

    /// Returns the task's usage if its program has succeeded and all their threads sleep.
    fn measure_sleeping_processes(self) -> Option<TreeUsage> {
        let usage =
            self.has_program_succeeded().then(|| measure_process_tree(self.root_pid, self.max_threads))?;
        (!usage.has_active_thread).then_some(usage)
    }

    /// Kills the processes that have the output open if all of them run `sleep`, which writes nothing. A script that
    /// kills its monitor's subshell leaves such a process.
    fn kill_leftover_sleeps(self, mut pids: Vec<u32>) {
        pids.retain(|&pid| self.has_output_open(pid).unwrap_or(true));
        if pids.iter().all(|&pid| is_sleep_program(pid)) {
            for pid in pids {
                kill_process_if(pid, || self.has_output_open(pid).unwrap_or(false));
            }
        }
    }

    fn has_output_open(self, pid: u32) -> io::Result<bool> {
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd"))?.flatten();
        Ok(descriptors.any(|descriptor| find_pipe(&descriptor.path()) == Some(self.stdout)))
    }
}

/// The name is compared too, because one executable can provide many commands.
fn is_sleep_program(pid: u32) -> bool {
    let get_file_id = |path: &str| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
    fs::read(format!("/proc/{pid}/comm")).is_ok_and(|name| name == b"sleep\n")
        && get_file_id(&format!("/proc/{pid}/exe"))
            .is_some_and(|id| Some(id) == get_file_id(SLEEP_PROGRAM_PATH))
}

fn find_pipe(path: &Path) -> Option<PipeId> {
    fs::metadata(path).ok().filter(|file| file.file_type().is_fifo()).map(|pipe| (pipe.dev(), pipe.ino()))
}

/// Returns the descendants of `root_pid` at `depth` that main threads have started or adopted.
pub(super) fn list_processes(root_pid: u32, depth: usize) -> Vec<u32> {
    (0..depth).fold(vec![root_pid], |parents, _| {
        parents.iter().flat_map(|pid| list_children(Path::new(&format!("/proc/{pid}/task/{pid}")))).collect()
    })
}
