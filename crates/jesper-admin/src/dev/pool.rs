//! Runs the nodes of a development pool.

use std::fs;
use std::net::{Ipv4Addr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Child;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use super::layout::format_lab_name;
use super::process::{STOP_TIMEOUT, wait_until};
use super::{DevLayout, DevNode};
use crate::{AdminError, CLIENT_FILE_NAME, NODE_FILE_NAME, POOL_FILE_NAME};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// A pool directory. Dropping this value kills the nodes that it started, unless it is detached.
pub struct DevPool {
    directory: PathBuf,
    executable: PathBuf,
    nodes: Vec<DevNode>,
    children: Mutex<Vec<Child>>,
    is_detached: bool,
}

impl DevPool {
    /// Creates the pool of `layout` in `directory`, without starting it. `executable` is the `jesper` binary.
    pub fn create(directory: &Path, executable: &Path, layout: &DevLayout) -> Result<Self, AdminError> {
        layout.create_pool(directory)?;
        Self::open(directory, executable)
    }

    /// Opens an existing pool, running or not. Its nodes are the directories `LAB/nodes/NODE` in `directory`.
    pub fn open(directory: &Path, executable: &Path) -> Result<Self, AdminError> {
        if !directory.join(POOL_FILE_NAME).exists() {
            return Err(AdminError::NotDevPool(directory.into()));
        }
        let directory = std::path::absolute(directory).map_err(AdminError::wrap_io("resolve", directory))?;
        let list_children =
            |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
        let node_directories =
            list_children(directory.clone()).flat_map(|lab| list_children(lab.join("nodes")));
        let node_directories = node_directories.filter(|path| path.join(NODE_FILE_NAME).exists());
        let mut nodes = node_directories.map(|path| DevNode::load(&path)).collect::<Result<Vec<_>, _>>()?;
        nodes.sort_by(|first, second| first.name.cmp(&second.name));
        Ok(Self {
            directory,
            executable: executable.into(),
            nodes,
            children: Mutex::default(),
            is_detached: false,
        })
    }

    /// Makes the nodes outlive this value and this process. Call it before starting them.
    pub fn detach(mut self) -> Self {
        self.is_detached = true;
        self
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the nodes, sorted by name.
    pub fn nodes(&self) -> &[DevNode] {
        &self.nodes
    }

    pub fn get_pool_path(&self) -> PathBuf {
        self.directory.join(POOL_FILE_NAME)
    }

    pub fn get_lab_directory(&self, lab_index: usize) -> PathBuf {
        self.directory.join(format_lab_name(lab_index))
    }

    pub fn get_client_config_path(&self, lab_index: usize) -> PathBuf {
        self.get_lab_directory(lab_index).join(CLIENT_FILE_NAME)
    }

    pub fn list_lab_nodes(&self, lab_index: usize) -> impl Iterator<Item = &DevNode> {
        let lab_name = format_lab_name(lab_index);
        self.nodes.iter().filter(move |node| node.lab_name == lab_name)
    }

    pub fn find_node(&self, name: &str) -> Result<&DevNode, AdminError> {
        self.nodes
            .iter()
            .find(|node| node.name == name)
            .ok_or_else(|| AdminError::UnknownDevNode(name.into()))
    }

    /// Starts all stopped nodes. At the pool's first start, it also waits until every lab has a certified head.
    pub fn start_all(&self) -> Result<(), AdminError> {
        let is_first_start = !self.nodes.iter().any(|node| node.get_log_path().exists());
        self.start_nodes(&self.nodes)?;
        if is_first_start { self.wait_until_readable(START_TIMEOUT) } else { Ok(()) }
    }

    /// Starts those of `nodes` that are stopped, and waits until each accepts connections.
    pub fn start_nodes<'a>(&self, nodes: impl IntoIterator<Item = &'a DevNode>) -> Result<(), AdminError> {
        self.reap_children();
        let mut started_nodes = Vec::new();
        let mut children = self.children.lock().unwrap_or_else(PoisonError::into_inner);
        for node in nodes.into_iter().filter(|node| node.find_pid().is_none()) {
            node.accept_data_directory()?;
            children.push(node.spawn(&self.executable, self.is_detached)?);
            started_nodes.push(node);
        }
        drop(children);
        let deadline = Instant::now() + START_TIMEOUT;
        started_nodes.into_iter().try_for_each(|node| wait_until_listening(node, deadline))
    }

    /// Collects the exit status of the nodes that this value started and that have ended.
    pub fn reap_children(&self) {
        let mut children = self.children.lock().unwrap_or_else(PoisonError::into_inner);
        children.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
    }

    /// Sends SIGTERM to every running node, whoever started it, and waits until all have ended.
    pub fn stop_all(&self) -> Result<(), AdminError> {
        self.nodes.iter().try_for_each(DevNode::request_stop)?;
        let deadline = Instant::now() + STOP_TIMEOUT;
        self.nodes.iter().try_for_each(|node| node.finish_stop(deadline))
    }

    /// As [`Self::stop_all`], with SIGKILL.
    pub fn kill_all(&self) -> Result<(), AdminError> {
        self.nodes.iter().try_for_each(|node| node.send_signal(Signal::KILL))?;
        self.nodes.iter().try_for_each(DevNode::kill)
    }
}

impl Drop for DevPool {
    fn drop(&mut self) {
        if self.is_detached {
            return;
        }
        // Both calls fail only for a child that has already been reaped.
        let children = self.children.get_mut().unwrap_or_else(PoisonError::into_inner);
        children.iter_mut().for_each(|child| drop(child.kill()));
        children.iter_mut().for_each(|child| drop(child.wait()));
    }
}

fn wait_until_listening(node: &DevNode, deadline: Instant) -> Result<(), AdminError> {
    let mut address = node.listen_address;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let is_settled = wait_until(deadline, || {
        node.find_pid().is_none() || TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).is_ok()
    });
    match node.find_pid() {
        None => Err(node.create_error("exited during start-up")),
        Some(_) if !is_settled => Err(node.create_error("did not open its port before the timeout")),
        Some(_) => Ok(()),
    }
}
