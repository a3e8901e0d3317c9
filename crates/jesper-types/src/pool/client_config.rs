//! The client config, `client.toml`: one user's secret keys and the location of the pool config.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    ConfigError, FileMode, Membership, PoolConfig, get_parent_directory, get_updates_path, read_toml,
    write_toml,
};
use crate::{DataKeys, LabId, SecretKey};

const UPDATES_FILE_NAME: &str = "pool.updates";
const CACHE_FILE_NAME: &str = "pool.cache";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The path of `pool.toml`.
    pub pool: PathBuf,
    pub lab: LabId,
    #[serde(with = "super::secret_key_encoding")]
    pub secret_key: SecretKey,
    /// Holds watermarks and caches. Without it, a client forgets what it has seen when it exits.
    pub state_directory: Option<PathBuf>,
    /// The default of `--timeout`.
    #[serde(default, with = "humantime_serde", skip_serializing_if = "Option::is_none")]
    pub timeout: Option<Duration>,
    /// The URL of a SOCKS5 or HTTP proxy through which nodes are reached.
    pub proxy: Option<String>,
    /// The domains, IP addresses and networks that are dialed without `proxy`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub no_proxy: Vec<String>,
    /// By a node's published `HOST:PORT`, the one to dial instead.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<String, String>,
    #[serde(default)]
    pub data_keys: DataKeys,
}

impl ClientConfig {
    /// Reads `path`. Relative paths in the file are resolved against its directory.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml(path)?;
        let directory = get_parent_directory(path);
        let state_directory =
            config.state_directory.as_ref().map(|state_directory| directory.join(state_directory));
        Ok(Self { pool: directory.join(&config.pool), state_directory, ..config })
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(
            path,
            "Jesper client config. Secret. Paths are relative to this file.",
            self,
            FileMode::Secret,
        )
    }

    /// Reads the pool config with the updates beside it and those in the state directory.
    pub fn load_membership(&self) -> Result<Membership, ConfigError> {
        let mut membership = match &self.state_directory {
            None => Membership::load(&self.pool)?,
            Some(directory) => {
                let config =
                    PoolConfig::load_cached(&self.pool, &directory.join(CACHE_FILE_NAME), &self.secret_key)?;
                let mut membership = Membership::new(&config);
                membership.load_updates(&get_updates_path(&self.pool))?;
                membership.load_updates(&directory.join(UPDATES_FILE_NAME))?;
                membership
            }
        };
        membership.remove_key_rings_before_user(&self.lab, &self.secret_key.public_key());
        Ok(membership)
    }

    /// Saves `membership` for [`Self::load_membership`], if there is a state directory.
    pub fn save_membership(&self, membership: &Membership) -> Result<(), ConfigError> {
        self.state_directory
            .as_ref()
            .map_or(Ok(()), |directory| membership.save_updates(&directory.join(UPDATES_FILE_NAME)))
    }
}
