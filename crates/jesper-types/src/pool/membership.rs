//! The verified view of a pool's labs and nodes. Cloning it copies one pointer per lab.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use super::{
    Amendment, ConfigError, Decision, FileMode, Lab, Limits, MembershipDigest, MembershipUpdate, NodeEntry,
    PoolConfig, SiteCaps, TierTable, decisions::PoolCertificate, placement::Candidate, write_file,
};
use crate::{
    Descriptor, FileFormat, Incarnation, LabId, Level, Member, NodeId, PoolId, Signed, Verifier, decode,
};

/// Version 1 has no header. Only a file with an update of level 6 has version 4.
const UPDATES_FORMAT: FileFormat = FileFormat { magic: b"jesper-updates", version: 4 };

#[derive(Clone, Debug)]
pub struct Membership {
    pool_id: PoolId,
    founding_limits: Limits,
    pub(super) founding_level: Level,
    settings: Arc<Amendment>,
    /// The certificate of `settings`, unless they are those of the founding.
    pub(super) amendment: Option<PoolCertificate>,
    /// The certificate of the highest activated level.
    pub(super) activation: Option<PoolCertificate>,
    sponsor_count: usize,
    /// The founders by name, then the other labs in the order in which their admissions were applied.
    labs: Vec<Arc<Lab>>,
    lab_indexes: foldhash::HashMap<LabId, usize>,
    /// Computed on first use, and again after an admission or removal.
    site_caps: Arc<OnceLock<SiteCaps>>,
    generation: u64,
}

impl Membership {
    /// Returns the membership at the founding of the pool.
    pub fn new(config: &PoolConfig) -> Self {
        let majority = config.founders.len() / 2 + 1;
        let mut membership = Self {
            pool_id: config.id,
            founding_limits: config.settings.limits.clone(),
            founding_level: config.get_founding_level(),
            settings: Arc::new(Amendment {
                number: 0,
                limits: config.settings.limits.clone(),
                tier_table: config.settings.tier_table.clone(),
                weight_caps: Default::default(),
            }),
            amendment: None,
            activation: None,
            sponsor_count: config.settings.sponsor_count.map_or(majority, |count| count as usize),
            labs: Vec::new(),
            lab_indexes: foldhash::HashMap::default(),
            site_caps: Arc::default(),
            generation: 0,
        };
        for founder in &config.founders {
            let site = config.sites.labs.get(&founder.lab.name).map(String::as_str);
            membership.store_lab(Lab::new(founder, site, None));
        }
        membership
    }

    /// Reads the pool config at `pool_path`, and the updates saved at [`get_updates_path`] if there are any.
    pub fn load(pool_path: &Path) -> Result<Self, ConfigError> {
        let mut membership = Self::new(&PoolConfig::load(pool_path)?);
        membership.load_updates(&get_updates_path(pool_path))?;
        Ok(membership)
    }

    /// Verifies and applies the updates that [`Self::save_updates`] wrote to `path`, if that file exists.
    pub fn load_updates(&mut self, path: &Path) -> Result<(), ConfigError> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            result => result.map_err(|error| ConfigError::Read { path: path.into(), error })?,
        };
        let body = UPDATES_FORMAT
            .strip_header(&bytes)
            .map_err(|error| ConfigError::new_invalid(path, error.to_string()))?;
        let create_error = |reason: String| {
            ConfigError::new_invalid(path, format!("{reason}; it is a cache and can be deleted"))
        };
        let updates: Vec<MembershipUpdate> =
            decode(body.unwrap_or(&bytes)).map_err(|error| create_error(error.to_string()))?;
        if !updates.is_empty() {
            self.apply_confirmed_updates(&updates, &Verifier::new(self.pool_id))
                .map_err(|error| create_error(error.to_string()))?;
        }
        Ok(())
    }

    /// Writes every update since the founding to `path`.
    pub fn save_updates(&self, path: &Path) -> Result<(), ConfigError> {
        let updates = self.list_missing_updates(&MembershipDigest::default());
        let version =
            if updates.iter().all(|update| update.get_level() == 5) { 3 } else { UPDATES_FORMAT.version };
        write_file(path, &FileFormat { version, ..UPDATES_FORMAT }.encode_file(&updates), FileMode::Public)
    }

    pub fn pool_id(&self) -> PoolId {
        self.pool_id
    }

    /// Returns the latest amendment, or the founding settings as number 0.
    pub fn settings(&self) -> &Amendment {
        &self.settings
    }

    /// Returns the highest level whose stored and signed formats may be written or accepted. It never decreases.
    pub fn get_active_level(&self) -> Level {
        match self.activation.as_ref().map(PoolCertificate::get_decision) {
            Some(Decision::Activate(level)) => *level,
            _ => self.founding_level,
        }
    }

    /// No amendment changes this, because a forced seal must outwait the leases of nodes that have missed it.
    pub fn get_lease_period_us(&self) -> u64 {
        self.founding_limits.get_lease_period_us()
    }

    pub fn get_lease_wait_us(&self) -> u64 {
        self.founding_limits.get_lease_wait_us()
    }

    pub fn limits(&self) -> &Limits {
        &self.settings.limits
    }

    pub fn tier_table(&self) -> &TierTable {
        &self.settings.tier_table
    }

    /// The number of signatures that a [`super::Decision`] needs.
    pub fn sponsor_count(&self) -> usize {
        self.sponsor_count
    }

    /// Increases with every change to this value. It is not comparable between processes.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn get_storage_quota(&self, tier: usize) -> u64 {
        self.tier_table().get_tier(tier).quota_bytes
    }

    /// Returns the labs that are not removed: the founders by name, then the admitted ones.
    pub fn list_labs(&self) -> impl Iterator<Item = &Lab> + Clone {
        self.list_all_labs().filter(|lab| !lab.is_removed())
    }

    /// As [`Self::list_labs`], with the removed labs.
    pub fn list_all_labs(&self) -> impl Iterator<Item = &Lab> + Clone {
        self.labs.iter().map(Arc::as_ref)
    }

    pub fn get_lab(&self, id: &LabId) -> Option<&Lab> {
        self.lab_indexes.get(id).map(|&index| &*self.labs[index])
    }

    pub fn get_site(&self, lab: &LabId) -> Option<&str> {
        self.get_lab(lab)?.site.as_deref()
    }

    pub fn get_site_caps(&self) -> &SiteCaps {
        let create_candidate = |lab| Candidate { weight: Lab::get_first_weight(lab), ..Candidate::from(lab) };
        self.site_caps.get_or_init(|| SiteCaps::from_labs(self.list_labs().map(create_candidate)))
    }

    /// Finds a lab by its hexadecimal id or its name. A name that several labs have matches only a founder, or else the
    /// only one of them that is not removed.
    pub fn find_lab(&self, name: &str) -> Option<&Lab> {
        if let Some(lab) = name.parse().ok().and_then(|id| self.get_lab(&id)) {
            return Some(lab);
        }
        [true, false].into_iter().find_map(|includes_removed| {
            let mut matches = self
                .list_all_labs()
                .filter(|lab| lab.name == name && (includes_removed || !lab.is_removed()));
            matches.next().filter(|lab| lab.is_founder() || matches.next().is_none())
        })
    }

    /// Returns the lab's name, or its id if it is unknown.
    pub fn get_lab_name(&self, id: &LabId) -> String {
        self.get_lab(id).map_or_else(|| id.to_string(), |lab| lab.name.clone())
    }

    /// Returns the nodes of all labs that are not retired.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_labs().flat_map(Lab::list_nodes)
    }

    /// Returns the nodes of `lab` that are not retired.
    pub fn list_lab_nodes(&self, lab: &LabId) -> Vec<NodeId> {
        self.get_lab(lab).into_iter().flat_map(Lab::list_nodes).collect()
    }

    /// Returns the nodes of `lab` that keep every owner's descriptors and shard sizes.
    pub fn list_directory_nodes(&self, lab: &LabId) -> Vec<NodeId> {
        self.get_lab(lab).into_iter().flat_map(Lab::list_directory_nodes).collect()
    }

    pub fn get_node(&self, node: &NodeId) -> Option<&NodeEntry> {
        self.get_lab(&node.lab)?.get_node(&node.key)
    }

    /// Finds a node by its pool-wide name, `LAB.NODE`.
    pub fn find_node(&self, name: &str) -> Option<NodeId> {
        let (lab_name, node_name) = name.split_once('.')?;
        let lab = self.find_lab(lab_name)?;
        lab.nodes.iter().find(|node| node.name == node_name).map(|node| NodeId { lab: lab.id, key: node.key })
    }

    /// Returns the pool-wide name, `LAB.NODE`, with the key in place of an unknown node's name.
    pub fn get_node_name(&self, node: &NodeId) -> String {
        let name = self.get_node(node).map_or_else(|| format!("{:?}", node.key), |entry| entry.name.clone());
        format!("{}.{name}", self.get_lab_name(&node.lab))
    }

    pub fn get_node_address(&self, node: &NodeId) -> Option<&str> {
        self.get_node(node).map(|entry| entry.address.as_str())
    }

    pub fn get_node_host(&self, node: &NodeId) -> Option<&str> {
        Some(self.get_node_address(node)?.rsplit_once(':')?.0)
    }

    /// Returns whether the node's lab ever listed it. This never becomes false again.
    pub fn is_known_node(&self, node: &NodeId) -> bool {
        self.get_node(node).is_some()
    }

    /// Returns whether the node is retired or its lab is removed. This never becomes false again.
    pub fn is_retired(&self, node: &NodeId) -> bool {
        self.get_node(node).is_some_and(NodeEntry::is_retired)
    }

    pub fn is_active(&self, node: &NodeId) -> bool {
        self.get_node(node).is_some_and(NodeEntry::is_active)
    }

    /// Returns the node's announcement of its highest incarnation; `None` for incarnation 0.
    pub fn get_incarnation(&self, node: &NodeId) -> Option<&Signed<Incarnation>> {
        self.get_lab(&node.lab)?.incarnations.get(&node.key)
    }

    /// Returns `node` with its highest announced incarnation.
    pub fn get_member(&self, node: &NodeId) -> Member {
        self.get_incarnation(node).map_or(Member { node: *node, incarnation: 0 }, |notice| notice.member)
    }

    /// Returns the first shard of every lab. A removed lab's records stay readable.
    pub fn list_first_descriptors(&self) -> impl Iterator<Item = &Descriptor> {
        self.list_all_labs().map(|lab| &lab.first_descriptor)
    }

    pub(super) fn store_amendment(&mut self, amendment: &Amendment, certificate: &PoolCertificate) {
        (self.settings, self.amendment) = (Arc::new(amendment.clone()), Some(certificate.clone()));
        for lab in self.labs.clone() {
            self.store_lab(Lab::clone(&lab));
        }
    }

    pub(super) fn store_activation(&mut self, certificate: &PoolCertificate) {
        self.activation = Some(certificate.clone());
        self.generation += 1;
    }

    pub(super) fn store_lab(&mut self, mut lab: Lab) {
        lab.set_weight_cap(self.settings.weight_caps.get(&lab.id).copied());
        lab.removed_users = lab.find_removed_users();
        self.generation += 1;
        if self.get_lab(&lab.id).is_none_or(|stored| stored.is_removed() != lab.is_removed()) {
            self.site_caps = Arc::default();
        }
        let index = *self.lab_indexes.entry(lab.id).or_insert(self.labs.len());
        match self.labs.get_mut(index) {
            Some(stored) => *stored = Arc::new(lab),
            None => self.labs.push(Arc::new(lab)),
        }
    }
}

/// Returns the path of the optional file with the membership updates for the pool config at `pool_path`.
pub fn get_updates_path(pool_path: &Path) -> PathBuf {
    pool_path.with_extension("updates")
}
