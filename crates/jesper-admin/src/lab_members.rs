//! Adds and changes the nodes and users of a lab directory.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use jesper_store::{FileDisk, log::format_disk};
use jesper_types::work::WorkerSettings;
use jesper_types::{
    ClientConfig, DEFAULT_NODE_WEIGHT, NodeEntry, NodeList, NodeState, PublicKey, Scope, SecretKey,
    UserEntry, parse_address, read_toml,
};

use crate::{ADMIN_USER_NAME, AdminError, CLIENT_FILE_NAME, LabDirectory, NodeConfig, POOL_FILE_NAME};

/// Leaves the following ports to other nodes of the machine.
const METRICS_PORT_OFFSET: u16 = 2000;

/// The optional settings of a new node.
#[derive(Clone, Debug, Default)]
pub struct NodeOptions {
    pub weight: Option<u32>,
    /// The default is the advertised port on all interfaces, or on loopback if that is what is advertised.
    pub listen_address: Option<SocketAddr>,
    /// The default is the listen port plus one, on loopback.
    pub metrics_address: Option<SocketAddr>,
    /// The default is `data` in the node directory.
    pub data_directory: Option<PathBuf>,
    pub disk_limit_bytes: Option<u64>,
    pub jobs: WorkerSettings,
}

impl LabDirectory {
    pub fn get_node_directory(&self, name: &str) -> PathBuf {
        self.path.join("nodes").join(name)
    }

    /// Returns the directory of the user's `client.toml`.
    pub fn get_user_directory(&self, name: &str) -> PathBuf {
        if name == ADMIN_USER_NAME { self.path.clone() } else { self.path.join("users").join(name) }
    }

    /// Lists a node, and creates its directory with a data directory of incarnation 0.
    pub fn add_node(
        &mut self,
        name: &str,
        address: &str,
        secret_key: SecretKey,
        options: &NodeOptions,
    ) -> Result<(), AdminError> {
        let list = self.extend_node_list(name, address, &secret_key, options)?;
        let listen_address = options.listen_address.unwrap_or(derive_listen_address(address)?);
        let config = NodeConfig {
            name: format!("{}.{name}", list.name),
            lab: self.id(),
            secret_key,
            pool: POOL_FILE_NAME.into(),
            data_directory: options.data_directory.clone().unwrap_or("data".into()),
            listen_address,
            metrics_address: options
                .metrics_address
                .or(derive_metrics_address(listen_address, METRICS_PORT_OFFSET)),
            disk_limit_bytes: options.disk_limit_bytes,
            relay_bytes_per_second: None,
            addresses: self
                .read_user_config(ADMIN_USER_NAME)
                .map(|admin| admin.addresses)
                .unwrap_or_default(),
            jobs: options.jobs.clone(),
            data_keys: self.get_data_keys(),
        };
        let directory = self.get_node_directory(name);
        let data_directory = directory.join(&config.data_directory);
        AdminError::require_absent(&directory)?;
        AdminError::require_absent(&data_directory)?;
        self.pending_files.add_directory(&directory);
        config.save(&directory)?;
        let format_store = || format_disk(&FileDisk::open(&data_directory)?, 0);
        format_store().map_err(AdminError::Store)?;
        self.added_node_names.push(name.into());
        self.list = list;
        Ok(())
    }

    /// Returns the entry of a node that is not retired. `name` may have the `LAB.` prefix.
    pub fn get_node_mut(&mut self, name: &str) -> Result<&mut NodeEntry, AdminError> {
        self.add_omitted_node(name);
        let index = self.find_node_index(name)?;
        match &mut self.list.nodes[index] {
            node if node.is_retired() => Err(AdminError::NodeRetired(node.name.clone())),
            node => Ok(node),
        }
    }

    /// Retires a node and returns its key. It can be repeated until the retirement is published.
    pub fn retire_node(&mut self, name: &str) -> Result<PublicKey, AdminError> {
        self.add_omitted_node(name);
        let index = self.find_node_index(name)?;
        let key = self.list.nodes[index].key;
        let published = self.find_published_lab().and_then(|lab| lab.get_node(&key));
        if published.is_none_or(NodeEntry::is_retired) {
            self.get_node_mut(name)?;
        }
        self.list.nodes[index].state = NodeState::Retired;
        Ok(key)
    }

    /// Lists a user and writes its client config, with only the data keys that `scope` covers. It keeps the
    /// settings of the config that it replaces, and a new one has the admin's network settings. Returns the path to
    /// which [`Self::save_list`] moves that config.
    pub fn issue_user(
        &mut self,
        name: &str,
        scope: Scope,
        secret_key: SecretKey,
    ) -> Result<PathBuf, AdminError> {
        let data_keys = match &scope.namespaces {
            Some(names) => self.get_data_keys().restrict_to(names.iter().map(String::as_str)),
            None => self.get_data_keys(),
        };
        let mut list = self.list.clone();
        list.users.push(UserEntry { name: name.into(), key: secret_key.public_key(), scope });
        list.validate()?;
        let path = self.get_user_directory(name).join(CLIENT_FILE_NAME);
        let mut config = ClientConfig {
            pool: POOL_FILE_NAME.into(),
            lab: self.id(),
            secret_key,
            state_directory: Some("state".into()),
            timeout: None,
            proxy: None,
            no_proxy: Vec::new(),
            addresses: Default::default(),
            data_keys,
        };
        if let Some(previous) = self.read_user_config(name) {
            // The state directory holds the user's watermarks.
            let ClientConfig { pool, lab, secret_key, data_keys, .. } = config;
            config = ClientConfig { pool, lab, secret_key, data_keys, ..previous };
        } else if let Some(ClientConfig { proxy, no_proxy, addresses, .. }) =
            self.read_user_config(ADMIN_USER_NAME)
        {
            config = ClientConfig { proxy, no_proxy, addresses, ..config };
        }
        self.pending_files.stage_config(&config, &path)?;
        self.list = list;
        Ok(path)
    }

    /// Revokes every key of the user `name`, also one that another copy has issued since an earlier revocation.
    pub fn revoke_user(&mut self, name: &str) -> Result<(), AdminError> {
        let published_users = self.find_published_lab().map(|lab| &lab.get_current_list().users);
        let is_published = published_users.into_iter().flatten().any(|user| user.name == name);
        if !is_published && !self.has_revoked_user(name) {
            self.get_user(name)?;
        }
        self.list.users.retain(|user| user.name != name);
        self.revoked_user_names.push(name.into());
        Ok(())
    }

    pub fn get_user(&self, name: &str) -> Result<&UserEntry, AdminError> {
        let user = self.list.users.iter().find(|user| user.name == name);
        user.ok_or_else(|| AdminError::NotFound {
            lab: self.list.name.clone(),
            kind: "user",
            name: name.into(),
        })
    }

    /// Returns the config of the user `name` with its paths as written. A rotation also replaces a lost or damaged one.
    fn read_user_config(&self, name: &str) -> Option<ClientConfig> {
        read_toml(&self.get_user_directory(name).join(CLIENT_FILE_NAME)).ok()
    }

    /// Returns whether the key ring in `lab.toml` revokes a user `name`, and no present user has that name.
    fn has_revoked_user(&self, name: &str) -> bool {
        let rings = self.file.iter().flat_map(|file| &file.key_ring);
        let is_in_key_ring = rings.flat_map(|ring| &ring.revoked_keys).any(|(key, revoked_name)| {
            revoked_name == name && self.list.nodes.iter().all(|node| node.key != *key)
        });
        // `LAB.NODE` is the name of a node that was retired before its publication.
        is_in_key_ring && !name.contains('.') && self.list.users.iter().all(|user| user.name != name)
    }

    /// Adds the node `name` if only an earlier published list has it. The pool trusts it until a list retires it.
    fn add_omitted_node(&mut self, name: &str) {
        let name = self.strip_lab_prefix(name);
        let published =
            self.find_published_lab().and_then(|lab| lab.nodes.iter().find(|node| node.name == name));
        let omitted = published.filter(|_| self.find_node_index(name).is_err()).cloned();
        self.list.nodes.extend(omitted);
    }

    fn strip_lab_prefix<'a>(&self, name: &'a str) -> &'a str {
        name.strip_prefix(&format!("{}.", self.list.name)).unwrap_or(name)
    }

    fn find_node_index(&self, name: &str) -> Result<usize, AdminError> {
        let (lab, name) = (self.list.name.clone(), self.strip_lab_prefix(name));
        let index = self.list.nodes.iter().position(|node| node.name == name);
        index.ok_or_else(|| AdminError::NotFound { lab, kind: "node", name: name.into() })
    }

    /// Returns the validated node list with one more node.
    pub(crate) fn extend_node_list(
        &self,
        name: &str,
        address: &str,
        key: &SecretKey,
        options: &NodeOptions,
    ) -> Result<NodeList, AdminError> {
        let mut list = self.list.clone();
        list.nodes.push(NodeEntry {
            name: name.into(),
            key: key.public_key(),
            address: address.into(),
            weight: options.weight.unwrap_or(DEFAULT_NODE_WEIGHT),
            state: NodeState::Active,
        });
        list.validate()?;
        Ok(list)
    }
}

pub(crate) fn derive_listen_address(advertised_address: &str) -> Result<SocketAddr, AdminError> {
    let (host, port) = parse_address(advertised_address)?;
    let ip: IpAddr = match advertised_address.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address.ip(),
        Ok(SocketAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        // A host name can have addresses of either family, and this listener accepts both.
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
}

pub(crate) fn derive_metrics_address(listen_address: SocketAddr, port_offset: u16) -> Option<SocketAddr> {
    let ip = Some(listen_address.ip()).filter(IpAddr::is_loopback).unwrap_or(Ipv4Addr::LOCALHOST.into());
    Some(SocketAddr::new(ip, listen_address.port().checked_add(port_offset)?))
}
