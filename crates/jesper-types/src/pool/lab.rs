//! One lab's state, merged from its admission and the node lists that it signed.
//!
//! The list with the highest precedence decides users, addresses, weights and draining. The sets of known
//! and of retired nodes only grow: an older list is kept as long as it is the only proof of one of their
//! elements, so a lab can neither disown a signer nor reactivate a retired node. No list reinstates a user whose
//! key a key ring has revoked. A list that has lost a tie of versions is also kept, because it names the users of its ring.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{
    Admission, KeyRings, MAX_NODES_PER_LAB, MembershipError, NodeEntry, NodeList, NodeState, UserEntry,
    decisions::PoolCertificate, rank_cache::RankCache,
};
use crate::{Descriptor, Hash, Incarnation, LabId, NodeId, PublicKey, Signed, hash_object};

/// The number of nodes per lab that keep every owner's descriptors and shard sizes.
pub const DIRECTORY_NODE_COUNT: usize = 3;
/// An honest lab needs one list, and one more each time that it signs from an outdated backup.
const MAX_RETAINED_LISTS: usize = 8;
/// Of the lists with the highest precedence, this many are kept even if they prove nothing.
const MAX_TIED_LISTS: usize = 3;

#[derive(Clone, Debug)]
pub struct Lab {
    pub id: LabId,
    pub name: String,
    pub site: Option<String>,
    pub weight_cap: u64,
    /// The cap with which the lab entered.
    pub first_weight_cap: u64,
    pub first_descriptor: Descriptor,
    /// Every node that the lab ever listed. One that its newest list omits is draining.
    pub nodes: Vec<NodeEntry>,
    /// The capped sum of the active nodes' weights.
    pub weight: u64,
    pub key_rings: KeyRings,
    /// The listed keys that are invalid because one of two divergent key rings has removed their user, with its name.
    pub removed_users: BTreeMap<PublicKey, String>,
    /// `None` for a founder.
    pub(super) admission: Option<PoolCertificate>,
    pub(super) removal: Option<PoolCertificate>,
    /// The lists signed after the lab entered, highest precedence first.
    pub(super) lists: Vec<Arc<Signed<NodeList>>>,
    /// Covers everything that is derived from `lists`, because nodes with equal hashes exchange none.
    pub(super) list_hash: Hash,
    pub(super) incarnations: BTreeMap<PublicKey, Signed<Incarnation>>,
    pub(super) rank_cache: RankCache,
    first_list: Arc<NodeList>,
    node_indexes: foldhash::HashMap<PublicKey, u16>,
}

impl Lab {
    pub fn is_removed(&self) -> bool {
        self.removal.is_some()
    }

    /// Returns the seconds of uptime after which a node erases the data of this removed lab.
    pub fn get_erasure_period(&self) -> Option<u64> {
        self.removal.as_ref()?.get_decision().get_erasure_period()
    }

    pub fn is_founder(&self) -> bool {
        self.admission.is_none()
    }

    /// Returns the list with which the lab entered the pool.
    pub fn get_first_list(&self) -> &NodeList {
        &self.first_list
    }

    pub fn get_current_list(&self) -> &NodeList {
        self.lists.first().map_or(&self.first_list, |list| &list.payload)
    }

    /// Returns the current list, and then the others that copies of the lab directory signed with its version.
    pub(super) fn list_tied_lists(&self) -> impl Iterator<Item = &NodeList> {
        let precedence = self.get_current_list().get_precedence();
        self.lists
            .iter()
            .map(|list| &list.payload)
            .take_while(move |list| list.get_precedence() == precedence)
    }

    pub fn get_node(&self, key: &PublicKey) -> Option<&NodeEntry> {
        self.node_indexes.get(key).map(|&index| &self.nodes[usize::from(index)])
    }

    pub fn find_user(&self, key: &PublicKey) -> Option<&UserEntry> {
        self.get_current_list().users.iter().find(|user| user.key == *key).filter(|_| !self.is_revoked(key))
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.key_rings.is_revoked(key) || self.removed_users.contains_key(key)
    }

    /// Returns the nodes that are not retired, in the order of the lab's list.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(|node| !node.is_retired()).map(|node| NodeId { lab: self.id, key: node.key })
    }

    pub fn list_directory_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.list_nodes().take(DIRECTORY_NODE_COUNT)
    }

    /// Returns the weight with which the lab entered the pool.
    pub(super) fn get_first_weight(&self) -> u64 {
        sum_active_weights(&self.first_list.nodes).min(self.first_weight_cap)
    }

    /// `None` restores the cap with which the lab entered.
    pub(super) fn set_weight_cap(&mut self, weight_cap: Option<u64>) {
        self.weight_cap = weight_cap.unwrap_or(self.first_weight_cap);
        self.weight = sum_active_weights(&self.nodes).min(self.weight_cap);
    }

    pub(super) fn new(
        admission: &Admission,
        site: Option<&str>,
        certificate: Option<PoolCertificate>,
    ) -> Self {
        let incarnations = certificate
            .as_ref()
            .map(|certificate| certificate.get_decision().get_incarnations())
            .unwrap_or_default();
        let mut lab = Self {
            id: admission.lab.compute_lab_id(),
            name: admission.lab.name.clone(),
            site: site.map(String::from),
            weight_cap: admission.weight_cap,
            first_weight_cap: admission.weight_cap,
            first_descriptor: admission.build_first_descriptor(incarnations),
            nodes: Vec::new(),
            weight: 0,
            key_rings: KeyRings::default(),
            removed_users: BTreeMap::new(),
            admission: certificate,
            removal: None,
            lists: Vec::new(),
            list_hash: Hash::default(),
            incarnations: BTreeMap::new(),
            first_list: Arc::new(admission.lab.clone()),
            node_indexes: foldhash::HashMap::default(),
            rank_cache: RankCache::default(),
        };
        lab.rebuild_nodes();
        lab
    }

    /// Returns this lab with the verified `list` merged in, or `None` if the list adds nothing.
    pub(super) fn merge_list(&self, list: &Arc<Signed<NodeList>>) -> Result<Option<Self>, MembershipError> {
        let current = self.get_current_list();
        if current.list_root_keys().zip(list.list_root_keys()).any(|(known, claimed)| known != claimed) {
            return Err(MembershipError::ConflictingRootKey(self.name.clone()));
        }
        let has_replaced_root_key = list.rotations.len() < current.rotations.len();
        if has_replaced_root_key || list.get_precedence() <= self.first_list.get_precedence() {
            return Ok(None);
        }
        let mut merged = self.clone();
        merged.lists.push(list.clone());
        merged.lists.sort_by_cached_key(|list| {
            std::cmp::Reverse((list.get_precedence(), crate::encode(&list.payload)))
        });
        merged.lists.dedup_by(|list, other| list.payload == other.payload);
        merged.rebuild_nodes();
        let sizes = [
            ("nodes", merged.nodes.len(), MAX_NODES_PER_LAB),
            ("divergent versions", merged.lists.len(), MAX_RETAINED_LISTS),
        ];
        MembershipError::check_list_sizes(&sizes)?;
        Ok((merged.list_hash != self.list_hash).then_some(merged))
    }

    /// Recomputes the derived fields, and drops the old lists that prove nothing.
    pub(super) fn rebuild_nodes(&mut self) {
        self.nodes.clear();
        self.node_indexes.clear();
        let mut is_current = true;
        for list in std::mem::take(&mut self.lists) {
            let is_tied = self.lists.len() < MAX_TIED_LISTS
                && list.get_precedence() == self.get_current_list().get_precedence();
            if self.merge_nodes(&list.nodes, is_current) || is_current || is_tied {
                self.lists.push(list);
            }
            is_current = false;
        }
        self.merge_nodes(&self.first_list.clone().nodes, is_current);
        let states: BTreeMap<_, _> = self.nodes.iter().map(|node| (node.key, node.state)).collect();
        let tied_lists = Vec::from_iter(self.list_tied_lists().skip(1));
        self.list_hash = hash_object("jesper.lab-state", &(self.get_current_list(), states, tied_lists));
        if self.is_removed() {
            self.nodes.iter_mut().for_each(|node| node.state = NodeState::Retired);
        }
        self.nodes.shrink_to_fit();
        self.weight = sum_active_weights(&self.nodes).min(self.weight_cap);
    }

    /// Returns whether `entries` hold a node or a retirement that no list merged before them holds.
    fn merge_nodes(&mut self, entries: &[NodeEntry], is_current: bool) -> bool {
        let mut has_contributed = false;
        for entry in entries {
            let Some(&index) = self.node_indexes.get(&entry.key) else {
                let state = if is_current || entry.is_retired() { entry.state } else { NodeState::Draining };
                let mut name = entry.name.clone();
                // Two copies of a lab directory can give one name to two keys, and commands select nodes by name.
                if !is_current && self.nodes.iter().any(|node| node.name == name) {
                    name = format!("{name:.31}-{}", hex::encode(&entry.key.0[..8]));
                }
                self.node_indexes.insert(entry.key, self.nodes.len() as u16);
                self.nodes.push(NodeEntry { name, state, ..entry.clone() });
                has_contributed = true;
                continue;
            };
            let node = &mut self.nodes[usize::from(index)];
            if entry.is_retired() && !node.is_retired() {
                node.state = NodeState::Retired;
                has_contributed = true;
            }
        }
        has_contributed
    }
}

pub(super) fn sum_active_weights(nodes: &[NodeEntry]) -> u64 {
    nodes.iter().filter(|node| node.is_active()).map(|node| u64::from(node.weight)).sum()
}
