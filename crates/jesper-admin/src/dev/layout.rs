//! Creates the labs of a development pool and founds it, with the same steps as separate labs take.

use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};

use jesper_types::work::WorkerSettings;
use jesper_types::{
    LabSites, MAX_NODES_PER_LAB, MIN_LAB_COUNT, Membership, MembershipError, PoolSettings, SecretKey,
    hash_object, parse_address,
};

use crate::lab_members::{derive_listen_address, derive_metrics_address};
use crate::{AdminError, LabDirectory, NodeOptions, POOL_FILE_NAME, found_pool};

/// Each node has a peer port and a metrics port.
const PORTS_PER_NODE: usize = 2;
/// Below the ephemeral ports, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: std::ops::Range<usize> = 10_000..32_000;
const MAX_NODE_COUNT: usize = 10_000;
const MAX_LAB_COUNT: usize = 500;
const MAX_PORT_ATTEMPTS: usize = 32;

/// Describes a development pool. Its labs are `lab-00`, `lab-01`, ... and their nodes `n00`, `n01`, ...
#[derive(Clone, Debug)]
pub struct DevLayout {
    /// The number of nodes of each lab.
    pub node_counts: Vec<usize>,
    /// The index of the first lab of `site-0`, `site-1`, ... If it is empty, no lab has a site.
    pub site_starts: Vec<usize>,
    pub settings: PoolSettings,
    pub node_options: NodeOptions,
    /// `None` puts all nodes on free loopback ports.
    pub hosts: Option<DevHosts>,
    /// How many consecutive hosts each lab has. If it is empty, all hosts get equally many nodes.
    pub host_counts: Vec<usize>,
    /// Holds the data directories, which are otherwise inside the node directories.
    pub data_root: Option<PathBuf>,
    /// Derives all keys from this secret, so that each host can create the same pool by itself.
    pub seed: Option<String>,
}

/// The hosts over which the nodes are spread, in lab order.
#[derive(Clone, Debug)]
pub struct DevHosts {
    pub names: Vec<String>,
    pub base_port: u16,
    /// Creates node directories only for this host.
    pub local_host: Option<String>,
}

impl Default for DevLayout {
    fn default() -> Self {
        Self::new(8, 2)
    }
}

impl DevLayout {
    pub fn new(lab_count: usize, nodes_per_lab: usize) -> Self {
        let jobs = WorkerSettings { slots: Some(2), ..WorkerSettings::default() };
        Self {
            node_counts: vec![nodes_per_lab; lab_count],
            site_starts: Vec::new(),
            settings: PoolSettings::default(),
            node_options: NodeOptions { jobs, ..NodeOptions::default() },
            hosts: None,
            host_counts: Vec::new(),
            data_root: None,
            seed: None,
        }
    }

    /// Creates the pool in `directory`, without starting it. `pool.toml` is written last.
    pub fn create_pool(&self, directory: &Path) -> Result<(), AdminError> {
        self.validate()?;
        let pool_path = directory.join(POOL_FILE_NAME);
        AdminError::require_absent(&pool_path)?;
        let mut addresses = self.assign_addresses()?.into_iter();
        let lab_addresses = self.node_counts.iter().map(|&count| {
            // A lab's first nodes are its directory nodes, which belong on different hosts.
            let mut addresses = Vec::from_iter(addresses.by_ref().take(count));
            addresses.sort_by_key(|address| address.index_on_host);
            addresses
        });
        let labs = map_in_parallel(lab_addresses.enumerate(), |(index, addresses)| {
            self.create_lab(directory, index, &addresses)
        })?;
        let lab_paths: Vec<_> = labs.iter().map(LabDirectory::get_lab_file_path).collect();
        let config = found_pool(&lab_paths, self.assign_sites(), self.settings.clone())?;
        let membership = Membership::new(&config);
        map_in_parallel(labs.into_iter(), |mut lab| lab.join_parent_pool(&membership))?;
        Ok(config.save(&pool_path)?)
    }

    fn validate(&self) -> Result<(), AdminError> {
        let lab_count = self.node_counts.len();
        if lab_count < MIN_LAB_COUNT {
            return Err(MembershipError::TooFewLabs(lab_count).into());
        }
        let has_valid_labs = self.node_counts.iter().all(|count| (1..=MAX_NODES_PER_LAB).contains(count));
        if !has_valid_labs || lab_count > MAX_LAB_COUNT || self.count_nodes() > MAX_NODE_COUNT {
            return Err(AdminError::InvalidLayout(format!(
                "the limits are {MAX_LAB_COUNT} labs, 1 to {MAX_NODES_PER_LAB} nodes per lab and {MAX_NODE_COUNT} nodes in total"
            )));
        }
        let site_bounds = [&self.site_starts[..], &[lab_count]].concat();
        if self.site_starts.first().is_some_and(|&start| start != 0)
            || !site_bounds.is_sorted_by(|left, right| left < right)
        {
            return Err(AdminError::InvalidLayout(format!(
                "the sites start at labs {:?}; expected increasing indexes from 0 to at most {}",
                self.site_starts,
                lab_count - 1
            )));
        }
        Ok(self.settings.validate(lab_count)?)
    }

    fn assign_sites(&self) -> LabSites {
        let assign_site = |lab_index| {
            let site_index = self.site_starts.iter().rposition(|&start| start <= lab_index)?;
            Some((format_lab_name(lab_index), format!("site-{site_index}")))
        };
        (0..self.node_counts.len()).filter_map(assign_site).collect()
    }

    fn count_nodes(&self) -> usize {
        self.node_counts.iter().sum()
    }

    fn create_lab(
        &self,
        directory: &Path,
        index: usize,
        addresses: &[NodeAddress],
    ) -> Result<LabDirectory, AdminError> {
        let name = format_lab_name(index);
        let create_key = |role: &str| match &self.seed {
            Some(seed) => SecretKey::from_seed(hash_object("jesper.dev-key", &(seed, &name, role))),
            None => SecretKey::generate(),
        };
        let mut lab =
            LabDirectory::create(&directory.join(&name), &name, create_key("root"), create_key("admin"))?;
        for (node_index, NodeAddress { address, is_local, .. }) in addresses.iter().enumerate() {
            let node_name = format!("n{node_index:02}");
            let data_directory = self.data_root.as_ref().map(|root| root.join(format!("{name}.{node_name}")));
            let metrics_address = derive_metrics_address(derive_listen_address(address)?, 1);
            let options = NodeOptions { data_directory, metrics_address, ..self.node_options.clone() };
            if *is_local {
                lab.add_node(&node_name, address, create_key(&node_name), &options)?;
            } else {
                lab.list = lab.extend_node_list(&node_name, address, &create_key(&node_name), &options)?;
            }
        }
        lab.save_list()?;
        Ok(lab)
    }

    fn assign_addresses(&self) -> Result<Vec<NodeAddress>, AdminError> {
        let node_count = self.count_nodes();
        let hosts = self.hosts.clone().map_or_else(|| find_free_loopback_ports(node_count), Ok)?;
        if hosts.names.is_empty() || hosts.local_host.as_ref().is_some_and(|host| !hosts.names.contains(host))
        {
            return Err(AdminError::InvalidLayout(
                "the host list is empty or does not contain the local host".into(),
            ));
        }
        let host_sum = self.host_counts.iter().sum::<usize>();
        let partitions = match &self.host_counts[..] {
            [] => vec![(node_count, hosts.names.len())],
            counts
                if counts.len() == self.node_counts.len()
                    && host_sum == hosts.names.len()
                    && !counts.contains(&0) =>
            {
                Vec::from_iter(self.node_counts.iter().copied().zip(counts.iter().copied()))
            }
            counts => {
                return Err(AdminError::InvalidLayout(format!(
                    "{} labs have {host_sum} hosts; expected {} positive counts with the sum {}",
                    counts.len(),
                    self.node_counts.len(),
                    hosts.names.len()
                )));
            }
        };
        let assign_address = |(host_index, index_on_host): (usize, usize)| {
            let host = &hosts.names[host_index];
            let address = format!("{host}:{}", usize::from(hosts.base_port) + PORTS_PER_NODE * index_on_host);
            parse_address(&address)?;
            Ok(NodeAddress {
                address,
                index_on_host,
                is_local: hosts.local_host.as_ref().is_none_or(|local| local == host),
            })
        };
        spread_nodes(&partitions).into_iter().map(assign_address).collect()
    }
}

/// Spreads the nodes of each `(node_count, host_count)` evenly over its own hosts. Returns each node's host, and its index there.
fn spread_nodes(partitions: &[(usize, usize)]) -> Vec<(usize, usize)> {
    let (mut positions, mut first_host) = (Vec::new(), 0);
    for &(node_count, host_count) in partitions {
        positions.extend((0..node_count).map(|node_index| {
            let host_index = node_index * host_count / node_count;
            (first_host + host_index, node_index - (host_index * node_count).div_ceil(host_count))
        }));
        first_host += host_count;
    }
    positions
}

/// Returns `lab_count` sizes, spread evenly from `max_nodes` down to `min_nodes`.
pub fn compute_uneven_node_counts(lab_count: usize, min_nodes: usize, max_nodes: usize) -> Vec<usize> {
    let step = (max_nodes as f64 - min_nodes as f64) / lab_count.saturating_sub(1).max(1) as f64;
    (0..lab_count).map(|index| (max_nodes as f64 - step * index as f64).round() as usize).collect()
}

pub(super) fn format_lab_name(index: usize) -> String {
    format!("lab-{index:02}")
}

struct NodeAddress {
    address: String,
    index_on_host: usize,
    is_local: bool,
}

/// Linux routes all of 127.0.0.0/8 to loopback. A random address there keeps concurrent pools from taking
/// each other's ports, also while nodes are stopped.
pub fn find_free_loopback_ports(node_count: usize) -> Result<DevHosts, AdminError> {
    let port_count = node_count * PORTS_PER_NODE;
    for _ in 0..MAX_PORT_ATTEMPTS {
        let random_ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), 1);
        let ip = if cfg!(target_os = "linux") { random_ip } else { Ipv4Addr::LOCALHOST };
        let base_port = rand::random_range(PORT_RANGE.start..PORT_RANGE.end - port_count) as u16;
        if (base_port..).take(port_count).all(|port| TcpListener::bind((ip, port)).is_ok()) {
            return Ok(DevHosts { names: vec![ip.to_string()], base_port, local_host: None });
        }
    }
    Err(AdminError::InvalidLayout(format!("found no {port_count} consecutive free loopback ports")))
}

/// Runs a thread per item, so that the labs' fsync calls overlap.
fn map_in_parallel<T: Send, R: Send>(
    items: impl Iterator<Item = T>,
    function: impl Fn(T) -> Result<R, AdminError> + Sync,
) -> Result<Vec<R>, AdminError> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| function(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("the thread does not panic")).collect()
    })
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_partition_keeps_to_its_own_hosts() {
        assert_eq!(super::spread_nodes(&[(3, 2), (2, 1)]), [(0, 0), (0, 1), (1, 0), (2, 0), (2, 1)]);
    }
}
