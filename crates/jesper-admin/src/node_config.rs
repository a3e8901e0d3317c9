//! The node config, `node.toml`: a node's secret keys and local settings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use jesper_store::NodeStore;
use jesper_types::work::WorkerSettings;
use jesper_types::{
    ConfigError, DataKeys, FileMode, LabId, Membership, NodeId, SecretKey, get_system_time, read_toml,
    write_toml,
};
use serde::{Deserialize, Serialize};

use crate::{AdminError, NODE_FILE_NAME};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The pool-wide name, `LAB.NODE`.
    pub name: String,
    pub lab: LabId,
    #[serde(with = "jesper_types::secret_key_encoding")]
    pub secret_key: SecretKey,
    /// The path of `pool.toml`.
    pub pool: PathBuf,
    pub data_directory: PathBuf,
    /// The local address of the peer port. The advertised address is in the lab's node list.
    pub listen_address: SocketAddr,
    /// Where Prometheus metrics are served; `None` disables them.
    pub metrics_address: Option<SocketAddr>,
    /// The node refuses writes when its store has this size.
    pub disk_limit_bytes: Option<u64>,
    /// The most that the node sends as a relay of other labs' large values. The default is 400 MB a second.
    pub relay_bytes_per_second: Option<u64>,
    /// By another node's published `HOST:PORT`, the one to dial instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<String, String>,
    #[serde(default)]
    pub jobs: WorkerSettings,
    /// The scheduler and retention read the lab's private namespaces with these.
    #[serde(default)]
    pub data_keys: DataKeys,
}

impl NodeConfig {
    /// Reads `node.toml` in `node_directory`, and resolves its relative paths against that directory.
    pub fn load(node_directory: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml(&node_directory.join(NODE_FILE_NAME))?;
        Ok(Self {
            pool: node_directory.join(&config.pool),
            data_directory: node_directory.join(&config.data_directory),
            ..config
        })
    }

    pub fn save(&self, node_directory: &Path) -> Result<(), ConfigError> {
        let comment = "Jesper node config. Secret. Paths are relative to this file.";
        write_toml(&node_directory.join(NODE_FILE_NAME), comment, self, FileMode::Secret)
    }

    pub fn get_node_id(&self) -> NodeId {
        NodeId { lab: self.lab, key: self.secret_key.public_key() }
    }

    pub fn get_store<'a>(&'a self, node_directory: &'a Path) -> NodeStore<'a> {
        NodeStore { node_directory, data_directory: &self.data_directory }
    }

    /// Gives up the node's store, and replaces it by a new one or by the older copy in the data directory.
    pub fn replace_disk(&self, node_directory: &Path) -> Result<(), AdminError> {
        let incarnation = self.select_new_incarnation(&self.load_membership()?);
        self.get_store(node_directory).replace_disk(incarnation).map_err(AdminError::Store)
    }

    /// A node that has forgotten its receipts and promises must never join a quorum as the same member again.
    pub fn select_new_incarnation(&self, membership: &Membership) -> u64 {
        get_system_time().max(membership.get_member(&self.get_node_id()).incarnation + 1)
    }

    /// Reads the pool config and the updates beside it, which include the node list that names this node.
    pub fn load_membership(&self) -> Result<Membership, ConfigError> {
        if let Ok(false) = self.pool.try_exists() {
            let reason =
                "it does not exist; run `jesper lab join` while the node's directory is in the lab directory";
            return Err(ConfigError::new_invalid(&self.pool, reason));
        }
        let membership = Membership::load(&self.pool)?;
        if !membership.is_known_node(&self.get_node_id()) {
            let reason = format!("neither it nor the pool.updates file beside it lists node {}", self.name);
            return Err(ConfigError::new_invalid(&self.pool, reason));
        }
        Ok(membership)
    }
}
