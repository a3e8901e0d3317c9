//! Short proofs of what a lab's node lists say. A lab can show the pool's members lists that they cannot merge, so
//! whatever all of them must judge alike carries such a proof: the signers of a fork, and the worker of a receipt.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_tree::log::{MerkleLog, compute_root};

use super::{MAX_ROOT_ROTATIONS, Membership, NodeList, RootRotation, node_list::verify_rotations};
use crate::{
    Hash, LabId, NodeId, PoolId, PublicKey, Signable, Signature, Signed, Verifier, VerifyError, hash_object,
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

/// Two node lists of one lab whose root key chains diverge. No node can merge both.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootConflict {
    pub first_root_key: PublicKey,
    pub lists: [ListSummary; 2],
}

/// A node list's signature, with only the fields that verify it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListSummary {
    pub rotations: Vec<RootRotation>,
    pub list_hash: Hash,
    pub node_root: Hash,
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

impl RootConflict {
    /// Returns the index of the root key that signed two successors; 0 is the first root key.
    pub fn find_divergence(&self) -> Option<usize> {
        let [first, second] = &self.lists;
        first
            .rotations
            .iter()
            .zip(&second.rotations)
            .position(|(left, right)| left.root_key != right.root_key)
    }

    pub(crate) fn verify(&self, membership: &Membership, verifier: &Verifier) -> Result<(), VerifyError> {
        let first_root_key = self.first_root_key;
        membership
            .get_lab(&LabId::from_root_key(&first_root_key))
            .ok_or(VerifyError::InvalidEvidence("the lab is not a member of the pool"))?;
        self.find_divergence().ok_or(VerifyError::InvalidEvidence("the root key chains agree"))?;
        self.lists.iter().try_for_each(|list| {
            if list.rotations.len() > MAX_ROOT_ROTATIONS {
                return Err(VerifyError::InvalidEvidence("a list has more than 64 root key rotations"));
            }
            let commitment =
                ListCommitment { first_root_key, list_hash: list.list_hash, node_root: list.node_root };
            verifier.verify_detached(
                &verify_rotations(first_root_key, &list.rotations)?,
                &commitment,
                &list.signature,
            )
        })
    }
}

impl Membership {
    /// Returns the conflict between `list` and its lab's current list, if their root key chains diverge.
    pub fn prove_root_conflict(&self, list: &Signed<NodeList>) -> Option<RootConflict> {
        let current = self.get_lab(&list.compute_lab_id())?.lists.first()?;
        let lists = [current, list].map(|list| ListSummary {
            rotations: list.rotations.clone(),
            list_hash: hash_object(NodeList::DOMAIN, &list.payload),
            node_root: build_node_log(list).get_root(),
            signature: list.signature.clone(),
        });
        Some(RootConflict { first_root_key: list.first_root_key, lists })
            .filter(|conflict| conflict.find_divergence().is_some())
    }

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
