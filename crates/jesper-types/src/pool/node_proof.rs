//! A short proof that a lab has listed a node. Evidence carries it, because a lab can show the pool's members
//! node lists that they cannot merge, and so keep some of them from ever knowing a signer.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::log::{MerkleLog, compute_root};

use super::{MAX_ROOT_ROTATIONS, Membership, NodeList, RootRotation, node_list::verify_rotations};
use crate::{
    Hash, LabId, NodeId, PoolId, PublicKey, Signable, Signature, Verifier, VerifyError, hash_object,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeProof {
    pub first_root_key: PublicKey,
    pub rotations: Vec<RootRotation>,
    pub list_hash: Hash,
    pub node_index: u32,
    pub node_count: u32,
    pub path: Vec<Hash>,
    /// The node list's signature.
    pub signature: Signature,
}

/// What the signature of a node list covers.
#[derive(BorshSerialize)]
struct ListCommitment {
    first_root_key: PublicKey,
    list_hash: Hash,
    /// The Merkle log root of the nodes' keys.
    node_root: Hash,
}

impl Signable for ListCommitment {
    const DOMAIN: &'static str = "jesper.node-list";
}

impl Signable for NodeList {
    const DOMAIN: &'static str = ListCommitment::DOMAIN;

    fn compute_digest(&self, pool: &PoolId) -> Hash {
        let (list_hash, node_root) = (hash_object(Self::DOMAIN, self), build_node_log(self).get_root());
        ListCommitment { first_root_key: self.first_root_key, list_hash, node_root }.compute_digest(pool)
    }
}

impl NodeProof {
    /// Verifies that a past or present root key of the lab of `node` has signed a list with that node.
    pub fn verify(&self, node: &NodeId, verifier: &Verifier) -> Result<(), VerifyError> {
        let Self { first_root_key, list_hash, .. } = *self;
        if LabId::from_root_key(&first_root_key) != node.lab || self.rotations.len() > MAX_ROOT_ROTATIONS {
            return Err(VerifyError::UnknownSigner(*node));
        }
        let node_root = compute_root(&node.key.0, self.node_index.into(), self.node_count.into(), &self.path)
            .map_err(|_| VerifyError::RootMismatch("node path"))?;
        let root_key = verify_rotations(first_root_key, &self.rotations)?;
        verifier.verify_detached(
            &root_key,
            &ListCommitment { first_root_key, list_hash, node_root },
            &self.signature,
        )
    }
}

impl Membership {
    /// Returns whether `node` entered the pool with its lab, so that every membership with that lab knows it.
    pub fn is_first_node(&self, node: &NodeId) -> bool {
        self.get_lab(&node.lab)
            .is_some_and(|lab| lab.get_first_list().nodes.iter().any(|entry| entry.key == node.key))
    }

    /// Returns `None` if `node` is unknown, or needs no proof because its lab entered the pool with it.
    pub fn prove_node(&self, node: &NodeId) -> Option<NodeProof> {
        let find_index = |list: &NodeList| list.nodes.iter().position(|entry| entry.key == node.key);
        let lab = self.get_lab(&node.lab).filter(|_| !self.is_first_node(node))?;
        let (list, index) = lab.lists.iter().find_map(|list| Some((list, find_index(list)?)))?;
        Some(NodeProof {
            first_root_key: list.first_root_key,
            rotations: list.rotations.clone(),
            list_hash: hash_object(NodeList::DOMAIN, &list.payload),
            node_index: index as u32,
            node_count: list.nodes.len() as u32,
            path: build_node_log(list).prove_inclusion(index as u64, list.nodes.len() as u64),
            signature: list.signature.clone(),
        })
    }
}

fn build_node_log(list: &NodeList) -> MerkleLog {
    list.nodes.iter().map(|entry| entry.key.0).collect()
}
