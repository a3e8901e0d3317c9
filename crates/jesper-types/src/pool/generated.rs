//! Generates a whole pool in memory from a seed, for simulations and tests. Its keys are predictable.

use std::sync::Arc;

use super::{
    ConfirmedProposal, DEFAULT_NODE_WEIGHT, Decision, MAX_CONFIRMATION_COUNT, Membership, MembershipUpdate,
    NO_POOL, NodeEntry, NodeList, NodeState, PoolConfig, PoolSettings, Principal, Proposal, Scope,
    SponsoredProposal, UserEntry,
};
use crate::{LabId, Level, NodeId, PoolId, SecretKey, ShardId, Signed, Witness, hash_object};

#[derive(Clone, Debug)]
pub struct GeneratedPool {
    pub config: PoolConfig,
    pub membership: Membership,
    pub labs: Vec<GeneratedLab>,
}

/// A lab named `lab-INDEX` with nodes `n00`, `n01`, ... and one unrestricted user.
#[derive(Clone, Debug)]
pub struct GeneratedLab {
    pub id: LabId,
    pub list: NodeList,
    pub root_key: SecretKey,
    pub user_key: SecretKey,
    pub node_keys: Vec<SecretKey>,
}

impl GeneratedPool {
    /// Founds a pool with one lab per element of `node_counts`. Panics if that pool would be invalid.
    pub fn new(seed: u64, node_counts: &[usize], settings: PoolSettings) -> Self {
        Self::with_sites(seed, node_counts, &[], settings)
    }

    /// As [`Self::new`], with lab `i` in the site named `site-{site_indexes[i]}`. Further labs have no site.
    pub fn with_sites(
        seed: u64,
        node_counts: &[usize],
        site_indexes: &[usize],
        settings: PoolSettings,
    ) -> Self {
        let labs =
            node_counts.iter().enumerate().map(|(index, &count)| GeneratedLab::new(seed, index, count));
        Self::from_labs(labs.collect(), site_indexes, settings)
    }

    /// As [`Self::with_sites`], for labs whose lists the caller may have edited.
    pub fn from_labs(labs: Vec<GeneratedLab>, site_indexes: &[usize], settings: PoolSettings) -> Self {
        let lists = labs.iter().map(|lab| lab.list.clone()).collect();
        let lab_sites = labs
            .iter()
            .zip(site_indexes)
            .map(|(lab, index)| (lab.list.name.clone(), format!("site-{index}")));
        let config =
            PoolConfig::found(lists, lab_sites.collect(), settings).expect("labs and settings are valid");
        Self { membership: Membership::new(&config), config, labs }
    }

    /// Returns the pool of the same labs that is founded at `level`. It has another id.
    pub fn at_level(self, level: Level) -> Self {
        let config = self.config.found_again_at_level(level).expect("labs and settings are valid");
        Self { membership: Membership::new(&config), config, labs: self.labs }
    }

    /// Returns `decision` with the signatures of all labs. Its publication key is the root key of the first lab.
    /// An admission needs the `applicant`.
    pub fn sponsor_decision(
        &self,
        decision: Decision,
        applicant: Option<&GeneratedLab>,
    ) -> SponsoredProposal {
        self.sponsor_proposal(Proposal {
            decision,
            application: applicant.map(|lab| lab.root_key.sign(&NO_POOL, lab.list.clone()).signature),
            publication_key: self.labs[0].root_key.public_key(),
            forced_base: None,
        })
    }

    pub fn sponsor_proposal(&self, proposal: Proposal) -> SponsoredProposal {
        let sign_proposal =
            |lab: &GeneratedLab| (lab.id, lab.root_key.sign(&self.config.id, proposal.clone()).signature);
        SponsoredProposal { signatures: self.labs.iter().map(sign_proposal).collect(), proposal }
    }

    /// Returns the certificate of `sponsored`, with confirmations by the first labs.
    pub fn confirm_proposal(&self, sponsored: SponsoredProposal) -> MembershipUpdate {
        let confirmations = self.labs[..MAX_CONFIRMATION_COUNT].iter().map(|lab| {
            self.membership.sign_confirmation(&sponsored.proposal, lab.get_node(0), &lab.node_keys[0])
        });
        MembershipUpdate::ConfirmedProposal(Arc::new(ConfirmedProposal {
            confirmations: confirmations.collect(),
            sponsored,
        }))
    }

    /// Returns a witness of `shard` from each lab but the first.
    pub fn sign_witnesses(&self, shard: ShardId, remaining_count: u8) -> Vec<Signed<Witness>> {
        let sign_witness = |lab: &GeneratedLab| {
            lab.node_keys[0].sign(
                &self.config.id,
                Witness { node: lab.get_node(0), shard, remaining_count, signed_at: 0 },
            )
        };
        self.labs[1..].iter().map(sign_witness).collect()
    }

    /// Returns the secret key of `node`. Panics if it is not a node of this pool.
    pub fn get_node_key(&self, node: &NodeId) -> &SecretKey {
        let mut keys = self.labs.iter().filter(|lab| lab.id == node.lab).flat_map(|lab| &lab.node_keys);
        keys.find(|key| key.public_key() == node.key).expect("the node belongs to this pool")
    }
}

impl GeneratedLab {
    pub fn new(seed: u64, lab_index: usize, node_count: usize) -> Self {
        let derive_key = |role: &str, index: usize| {
            SecretKey::from_seed(hash_object("jesper.generated-key", &(seed, lab_index, role, index)))
        };
        let (root_key, user_key) = (derive_key("root", 0), derive_key("user", 0));
        let node_keys: Vec<_> = (0..node_count).map(|index| derive_key("node", index)).collect();
        let mut list = NodeList::new(format!("lab-{lab_index:02}"), root_key.public_key());
        list.users.push(UserEntry {
            name: "admin".into(),
            key: user_key.public_key(),
            scope: Scope::new_unrestricted(),
        });
        list.nodes.extend(node_keys.iter().enumerate().map(|(index, key)| NodeEntry {
            name: format!("n{index:02}"),
            key: key.public_key(),
            address: format!("n{index:02}.lab-{lab_index:02}.invalid:7400"),
            weight: DEFAULT_NODE_WEIGHT,
            state: NodeState::Active,
        }));
        Self { id: list.compute_lab_id(), list, root_key, user_key, node_keys }
    }

    pub fn get_node(&self, index: usize) -> NodeId {
        NodeId { lab: self.id, key: self.node_keys[index].public_key() }
    }

    pub fn get_user(&self) -> Principal {
        Principal::User { lab: self.id, key: self.user_key.public_key() }
    }

    /// Applies `edit` to the lab's node list and signs the result as its next version.
    pub fn update_list(&mut self, pool: &PoolId, edit: impl FnOnce(&mut NodeList)) -> MembershipUpdate {
        edit(&mut self.list);
        self.list.version += 1;
        MembershipUpdate::NodeList(Arc::new(self.root_key.sign(pool, self.list.clone())))
    }
}
