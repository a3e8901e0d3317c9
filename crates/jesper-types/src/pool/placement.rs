//! Weighted rendezvous hashing of `(pool, owner, slot)`, first over labs and then over a lab's nodes.
//!
//! A candidate's score is `-ln(u) / weight` for a hash `u` in (0, 1), and the lowest score wins. The logarithm
//! is libm's software implementation, so every platform computes the same order.

use super::{Lab, Membership, NodeEntry, SiteCaps, sites::SiteCounter};
use crate::{Descriptor, Hash, LabId, NodeId, PoolId, PublicKey, REPLICA_COUNT, ReplicaGroupId, hash_object};

/// A lab may hold a replica on any of this many nodes, which lets it balance them.
const CANDIDATES_PER_LAB: usize = 2;
/// A lab counts as failed if its first this many nodes are excluded. Other excluded nodes do not count, because an
/// owner could otherwise avoid any large lab by naming some of its nodes that are down.
const FAILED_LAB_NODE_COUNT: usize = CANDIDATES_PER_LAB + 1;

impl Membership {
    /// Returns one active node in each of the first five labs other than `owner` that have one for which
    /// `is_excluded` is false. Labs beyond their site's cap, and then failed labs, come last.
    /// The result is shorter if there are fewer such labs.
    pub fn place_replicas(
        &self,
        owner: &LabId,
        slot: ReplicaGroupId,
        is_excluded: &dyn Fn(&NodeId) -> bool,
    ) -> Vec<NodeId> {
        self.list_replica_candidates(owner, slot, is_excluded).iter().map(|nodes| nodes[0]).collect()
    }

    /// Returns, for each node of [`Self::place_replicas`], that node and the next one of its lab if there is one.
    pub fn list_replica_candidates(
        &self,
        owner: &LabId,
        slot: ReplicaGroupId,
        is_excluded: &dyn Fn(&NodeId) -> bool,
    ) -> Vec<Vec<NodeId>> {
        self.select_replicas((owner, self.get_site(owner)), slot, is_excluded)
    }

    /// Returns [`Self::list_replica_candidates`], and then the candidates of each lab that would replace one of those
    /// labs. That is one more lab, and another one for each site at its cap.
    pub fn list_repair_candidates(
        &self,
        owner: &LabId,
        slot: ReplicaGroupId,
        is_excluded: &dyn Fn(&NodeId) -> bool,
    ) -> Vec<Vec<NodeId>> {
        let mut labs = self.list_replica_candidates(owner, slot, is_excluded);
        for replaced in Vec::from_iter(labs.iter().map(|nodes| nodes[0].lab)) {
            let is_skipped = |node: &NodeId| node.lab == replaced || is_excluded(node);
            let mut replacements = self.list_replica_candidates(owner, slot, &is_skipped);
            replacements.retain(|nodes| !labs.contains(nodes));
            labs.append(&mut replacements);
        }
        labs
    }

    /// Places a new lab's first shard by the weights with which the labs entered, so that no drain or added node
    /// changes its labs while sponsors sign. The shard moves later if the present weights place it elsewhere.
    pub(super) fn select_first_replicas(&self, owner_with_site: (&LabId, Option<&str>)) -> Vec<Vec<NodeId>> {
        let candidates =
            self.list_labs().map(|lab| Candidate { weight: lab.get_first_weight(), ..lab.into() });
        select_replicas(
            &self.pool_id(),
            candidates,
            self.get_site_caps(),
            owner_with_site,
            ReplicaGroupId::default(),
            &|_| false,
        )
    }

    fn select_replicas(
        &self,
        owner_with_site: (&LabId, Option<&str>),
        slot: ReplicaGroupId,
        is_excluded: &dyn Fn(&NodeId) -> bool,
    ) -> Vec<Vec<NodeId>> {
        let candidates = self.list_labs().map(Candidate::from);
        select_replicas(&self.pool_id(), candidates, self.get_site_caps(), owner_with_site, slot, is_excluded)
    }

    /// Returns about the fraction of another lab's slots that placement assigns to `node`.
    pub fn estimate_replica_share(&self, node: &NodeId) -> f64 {
        let Some(lab) = self.get_lab(&node.lab) else { return 0.0 };
        let labs = self.list_labs().filter(|other| other.nodes.iter().any(NodeEntry::is_active));
        let pool_weight: f64 = labs.map(|other| other.weight as f64).sum();
        let sum_weights = |is_counted: &dyn Fn(&&NodeEntry) -> bool| -> f64 {
            lab.nodes.iter().filter(is_counted).map(|entry| f64::from(entry.weight)).sum()
        };
        let node_share =
            sum_weights(&|entry| entry.key == node.key) / sum_weights(&|entry| entry.is_active());
        (REPLICA_COUNT as f64 * lab.weight as f64 / pool_weight).min(1.0) * node_share.min(1.0)
    }

    /// Returns the owner's nodes in failover order: the active ones, then the draining ones.
    pub fn list_writers(&self, descriptor: &Descriptor) -> Vec<NodeId> {
        self.rank_lab_nodes(&descriptor.owner, descriptor.slot.id)
    }

    /// Returns the nodes of `lab` in the rendezvous order of `slot_id`: the active ones, then the draining ones.
    pub fn rank_lab_nodes(&self, lab: &LabId, slot_id: u64) -> Vec<NodeId> {
        let Some(Lab { nodes, rank_cache, .. }) = self.get_lab(lab) else { return Vec::new() };
        let indexes = rank_cache.get_or_compute(slot_id, || {
            let seed = compute_seed(&self.pool_id(), lab, slot_id);
            let usable = nodes.iter().zip(0..).filter(|(node, _)| !node.is_retired());
            let mut ranked = Vec::from_iter(usable.map(|(node, index)| (compute_rank(&seed, node), index)));
            ranked.sort_unstable();
            ranked.into_iter().map(|(_, index)| index).collect()
        });
        indexes.into_iter().map(|index| NodeId { lab: *lab, key: nodes[usize::from(index)].key }).collect()
    }

    /// Returns whether [`Self::rank_lab_nodes`] starts with `node`. If not, that takes only a few hashes.
    pub fn is_ranked_first(&self, node: &NodeId, slot_id: u64) -> bool {
        let Some(lab) = self.get_lab(&node.lab) else { return false };
        let seed = compute_seed(&self.pool_id(), &lab.id, slot_id);
        lab.get_node(&node.key).filter(|entry| !entry.is_retired()).is_some_and(|entry| {
            let rank = compute_rank(&seed, entry);
            lab.nodes.iter().all(|other| other.is_retired() || rank <= compute_rank(&seed, other))
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub lab: LabId,
    pub site: Option<&'a str>,
    pub weight: u64,
    pub nodes: &'a [NodeEntry],
}

impl<'a> From<&'a Lab> for Candidate<'a> {
    fn from(lab: &'a Lab) -> Self {
        Self { lab: lab.id, site: lab.site.as_deref(), weight: lab.weight, nodes: &lab.nodes }
    }
}

pub(super) fn select_replicas<'a>(
    pool: &PoolId,
    candidates: impl Iterator<Item = Candidate<'a>>,
    site_caps: &SiteCaps,
    (owner, owner_site): (&LabId, Option<&str>),
    slot: ReplicaGroupId,
    is_excluded: &dyn Fn(&NodeId) -> bool,
) -> Vec<Vec<NodeId>> {
    let seed = compute_seed(pool, owner, slot.id);
    let mut ranked: Vec<_> =
        candidates.filter(|candidate| candidate.lab != *owner && candidate.weight > 0).collect();
    ranked.sort_by_cached_key(|candidate| {
        (compute_score(&seed, &candidate.lab.0, candidate.weight), candidate.lab)
    });
    let select_nodes = |Candidate { lab, nodes, .. }| {
        let active = nodes.iter().filter(|node| node.is_active());
        let mut scored = Vec::from_iter(active.map(|node| (score_node(&seed, node), node.key)));
        scored.sort_unstable();
        let nodes = scored.iter().map(|&(_, key)| NodeId { lab, key });
        let has_failed = nodes.clone().take(FAILED_LAB_NODE_COUNT).all(|node| is_excluded(&node));
        let selected = Vec::from_iter(nodes.filter(|node| !is_excluded(node)).take(CANDIDATES_PER_LAB));
        (!selected.is_empty()).then_some((selected, has_failed))
    };
    let mut site_counter = SiteCounter::new(site_caps);
    site_counter.try_add_member(owner_site);
    let (mut selected, mut beyond_cap, mut failed) = (Vec::new(), Vec::new(), Vec::new());
    for candidate in ranked {
        let Some((nodes, has_failed)) = select_nodes(candidate) else { continue };
        if has_failed {
            failed.push(nodes);
        } else if site_counter.try_add_member(candidate.site) {
            selected.push(nodes);
        } else {
            beyond_cap.push(nodes);
        }
        if selected.len() == REPLICA_COUNT {
            break;
        }
    }
    selected.into_iter().chain(beyond_cap).chain(failed).take(REPLICA_COUNT).collect()
}

fn compute_seed(pool: &PoolId, owner: &LabId, slot_id: u64) -> Hash {
    hash_object("jesper.placement", &(pool, owner, slot_id))
}

fn compute_rank(seed: &Hash, node: &NodeEntry) -> (bool, u64, PublicKey) {
    (!node.is_active(), score_node(seed, node), node.key)
}

fn score_node(seed: &Hash, node: &NodeEntry) -> u64 {
    compute_score(seed, &node.key.0, node.weight.into())
}

/// Returns the bits of the positive score, which order like the score itself.
fn compute_score(seed: &Hash, candidate: &[u8], weight: u64) -> u64 {
    let hash = blake3::keyed_hash(seed, candidate);
    convert_to_score(std::array::from_fn(|index| hash.as_bytes()[index]), weight).to_bits()
}

pub(super) fn convert_to_score(random_bytes: [u8; 8], weight: u64) -> f64 {
    let mantissa = u64::from_le_bytes(random_bytes) >> 12;
    let uniform = (mantissa as f64 + 0.5) / (1u64 << 52) as f64;
    -libm::log(uniform) / weight as f64
}
