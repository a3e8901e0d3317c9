//! Starts and signals one node process.
//!
//! A node holds the lock on its `node.pid` file through its stdin. The kernel releases that lock when the
//! process ends, so a reused process id is never mistaken for the node.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use jesper_store::StoreError;
use jesper_types::NodeId;
use rustix::process::{Pid, Signal, kill_process};

use crate::{AdminError, NodeConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A node that has not ended this long after SIGTERM is killed.
pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Debug)]
pub struct DevNode {
    /// The pool-wide name, such as `lab-00.n01`.
    pub name: String,
    pub lab_name: String,
    pub id: NodeId,
    pub directory: PathBuf,
    pub data_directory: PathBuf,
    pub listen_address: SocketAddr,
    pub metrics_address: Option<SocketAddr>,
}

impl DevNode {
    pub fn load(directory: &Path) -> Result<Self, AdminError> {
        let config = NodeConfig::load(directory)?;
        Ok(Self {
            id: config.get_node_id(),
            lab_name: config.name.split('.').next().unwrap_or_default().into(),
            name: config.name,
            directory: directory.into(),
            data_directory: config.data_directory,
            listen_address: config.listen_address,
            metrics_address: config.metrics_address,
        })
    }

    pub fn get_log_path(&self) -> PathBuf {
        self.directory.join("node.log")
    }

    /// Returns the id of the node's process, if it is running or paused.
    pub fn find_pid(&self) -> Option<u32> {
        let file = File::open(self.get_pid_path()).ok()?;
        file.try_lock_shared().err()?;
        io::read_to_string(file).ok()?.trim().parse().ok()
    }

    /// Sends SIGKILL and waits until the process has ended.
    pub fn kill(&self) -> Result<(), AdminError> {
        self.send_signal(Signal::KILL)?;
        let has_ended = wait_until(Instant::now() + 4 * STOP_TIMEOUT, || self.find_pid().is_none());
        if has_ended { Ok(()) } else { Err(self.create_error("did not end after SIGKILL")) }
    }

    /// Sends SIGTERM and waits until the process has ended.
    pub fn stop(&self) -> Result<(), AdminError> {
        self.request_stop()?;
        self.finish_stop(Instant::now() + STOP_TIMEOUT)
    }

    pub fn pause(&self) -> Result<(), AdminError> {
        self.send_signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<(), AdminError> {
        self.send_signal(Signal::CONT)
    }

    /// Empties the data directory of a stopped node, like a replaced disk. [`super::DevPool::start_nodes`] formats it.
    pub fn wipe(&self) -> Result<(), AdminError> {
        if self.find_pid().is_some() {
            return Err(self.create_error("must be stopped before its data directory is emptied"));
        }
        let result =
            fs::remove_dir_all(&self.data_directory).and_then(|()| fs::create_dir(&self.data_directory));
        result.map_err(AdminError::wrap_io("empty", &self.data_directory))
    }

    /// Does what an operator must do before the node starts from an empty directory, or from an earlier store.
    pub(super) fn accept_data_directory(&self) -> Result<(), AdminError> {
        let config = NodeConfig::load(&self.directory)?;
        let store = config.get_store(&self.directory);
        match store.lock_disk() {
            Err(StoreError::NoStore { .. } | StoreError::OlderStore { .. }) => {
                config.replace_disk(&self.directory)
            }
            Err(StoreError::OtherStore { .. }) => store.remove_record().map_err(AdminError::Store),
            // The node's log reports any other error.
            _ => Ok(()),
        }
    }

    pub(super) fn request_stop(&self) -> Result<(), AdminError> {
        self.send_signal(Signal::TERM)?;
        self.resume()
    }

    pub(super) fn finish_stop(&self, deadline: Instant) -> Result<(), AdminError> {
        wait_until(deadline, || self.find_pid().is_none());
        self.kill()
    }

    pub(super) fn send_signal(&self, signal: Signal) -> Result<(), AdminError> {
        let Some(pid) = self.find_pid().and_then(|pid| Pid::from_raw(pid.try_into().ok()?)) else {
            return Ok(());
        };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(errno) => {
                Err(AdminError::wrap_io("signal the process in", &self.get_pid_path())(errno.into()))
            }
        }
    }

    /// Starts `executable node run`. Unless `is_detached`, Linux kills the node when this process ends.
    pub(super) fn spawn(&self, executable: &Path, is_detached: bool) -> Result<Child, AdminError> {
        let open_file = |path: PathBuf| {
            File::options().create(true).append(true).open(&path).map_err(AdminError::wrap_io("open", &path))
        };
        let (mut pid_file, log_file) = (open_file(self.get_pid_path())?, open_file(self.get_log_path())?);
        // A concurrent `find_pid` holds the lock briefly.
        if !wait_until(Instant::now() + Duration::from_secs(2), || pid_file.try_lock().is_ok()) {
            return Err(self.create_error("is already running"));
        }
        let start_process = || {
            pid_file.set_len(0)?;
            let mut command = Command::new(executable);
            command.args(["node", "run", "--dir"]).arg(&self.directory).process_group(0);
            command.stdin(pid_file.try_clone()?).stdout(log_file.try_clone()?).stderr(log_file);
            let child = if is_detached { command.spawn()? } else { spawn_attached(command)? };
            pid_file.write_all(format!("{}\n", child.id()).as_bytes())?;
            Ok(child)
        };
        start_process().map_err(AdminError::wrap_io("run", executable))
    }

    pub(super) fn create_error(&self, failure: &'static str) -> AdminError {
        const LOG_TAIL_LINE_COUNT: usize = 10;
        let log_path = self.get_log_path();
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let log_tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        AdminError::NodeProcess { node: self.name.clone(), failure, log_path, log_tail }
    }

    fn get_pid_path(&self) -> PathBuf {
        self.directory.join("node.pid")
    }
}

/// Polls `condition` and returns whether it became true before `deadline`.
pub(super) fn wait_until(deadline: Instant, mut condition: impl FnMut() -> bool) -> bool {
    while !condition() {
        if Instant::now() >= deadline {
            return false;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    true
}

/// Has Linux kill the calling process when its parent ends. Fails if that is no longer `parent_pid`.
pub fn attach_to_parent(parent_pid: u32) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if std::os::unix::process::parent_id() != parent_pid {
        return Err(io::Error::other(format!("process {parent_pid} is not the node's parent")));
    }
    Ok(())
}

/// The parent death signal is sent when the spawning thread ends, so one permanent thread spawns all nodes.
fn spawn_attached(mut command: Command) -> io::Result<Child> {
    type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
    static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        std::thread::spawn(move || {
            requests.into_iter().for_each(|(mut command, reply)| drop(reply.send(command.spawn())))
        });
        sender
    });
    // The node requests the signal itself. A `pre_exec` hook needs `fork`, which stalls a large parent for seconds.
    command.arg("--parent-pid").arg(std::process::id().to_string());
    let (reply, result) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never ends");
    result.recv().expect("the spawner thread always replies")
}
