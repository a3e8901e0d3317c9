//! The rules that order the changes of a lab's node list, and of the set of labs.
//!
//! A list's version has three ranges of digits, so that a list with less authority never outranks one that is derived
//! from the same base with more. A quorum of labs reserves each version before its list is published.

use std::collections::BTreeSet;

use super::{Lab, Membership, MembershipError, MembershipUpdate, NodeList, NodeState};
use crate::{DIRECTORY_NODE_COUNT, Hash, NodeId, Verifier, hash_object};

/// A list that is signed under a reservation has a multiple of this as its version.
pub const RESERVED_VERSION_STEP: u64 = 100_000_000;
/// A list that is signed offline has the next multiple of this, unless it only revokes keys, which adds 1.
/// Releases before 0.5.0 added 1 for every change.
pub const OFFLINE_VERSION_STEP: u64 = 10_000;

impl NodeList {
    /// Returns whether this list differs from `base` only by omitted users and retired nodes. Nodes keep those
    /// changes whichever list wins.
    pub fn only_revokes(&self, base: &Self) -> bool {
        let mut expected = Self { version: self.version, ..base.clone() };
        expected.users.retain(|user| self.users.contains(user));
        for (node, own) in expected.nodes.iter_mut().zip(&self.nodes) {
            node.state = if own.is_retired() { NodeState::Retired } else { node.state };
        }
        // Only an older list has these nodes.
        let added_nodes = self.nodes.iter().skip(base.nodes.len());
        expected.nodes.extend(added_nodes.filter(|node| node.is_retired()).cloned());
        *self == expected
    }

    /// Returns whether this list can be published without a reservation: it outranks no list that has added or
    /// changed anything since `base`.
    pub fn needs_no_reservation(&self, base: &Self) -> bool {
        self.only_revokes(base) && self.version / OFFLINE_VERSION_STEP == base.version / OFFLINE_VERSION_STEP
    }
}

impl Membership {
    /// Returns the smallest number of labs of which any two sets share two labs, and so an honest one.
    pub fn compute_lab_quorum(&self) -> usize {
        (self.list_labs().filter(|lab| lab.list_nodes().next().is_some()).count() + 3) / 2
    }

    /// Returns whether `nodes` include half of the directory nodes, so that the others cannot renew a lease alone. The
    /// nodes that a lab has retired under [`Self::is_only_unconfirmed_retirement`] still count among the others.
    pub fn can_end_leases(&self, nodes: &BTreeSet<NodeId>) -> bool {
        let directory_nodes = || self.list_labs().flat_map(Lab::list_directory_nodes);
        let count_retired_nodes =
            |lab: &Lab| lab.nodes.len().min(DIRECTORY_NODE_COUNT) - lab.list_directory_nodes().count().max(1);
        let retired_count = self.list_unconfirmed_labs().map(count_retired_nodes).max().unwrap_or(0);
        2 * directory_nodes().filter(|node| nodes.contains(node)).count()
            >= directory_nodes().count() + retired_count
    }

    /// Returns whether the retirements in `list` are safe although only the minority `nodes` learns of them, so that a
    /// lab can revoke a stolen node during an outage. One lab's retired nodes form no quorum of a shard. The lab must
    /// keep a directory node and get no new one, and the lack of a quorum marks its list for later checks.
    pub fn is_only_unconfirmed_retirement(&self, list: &NodeList, nodes: &BTreeSet<NodeId>) -> bool {
        let lab = list.compute_lab_id();
        let directory_nodes = self.list_directory_nodes(&lab);
        let mut remaining = list.nodes.iter().filter(|entry| !entry.is_retired()).peekable();
        remaining.peek().is_some()
            && remaining.all(|entry| directory_nodes.contains(&NodeId { lab, key: entry.key }))
            && self.count_voting_labs(nodes) < self.compute_lab_quorum()
            && self.list_unconfirmed_labs().all(|other| other.id == lab)
    }

    /// Returns the labs that have a retired node, and whose last change can be a retirement without a quorum.
    fn list_unconfirmed_labs(&self) -> impl Iterator<Item = &Lab> {
        self.list_labs().filter(|lab| {
            !lab.get_current_list().version.is_multiple_of(OFFLINE_VERSION_STEP)
                && lab.nodes.iter().any(|entry| entry.is_retired())
        })
    }

    /// Counts the labs of which `nodes` include most directory nodes, or half of them with the first. No partition gives a
    /// lab to both sides.
    pub fn count_voting_labs(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let is_voting = |lab: &&Lab| {
            let votes = Vec::from_iter(lab.list_directory_nodes().map(|node| nodes.contains(&node)));
            2 * votes.iter().filter(|&&vote| vote).count() + usize::from(votes.first() == Some(&true))
                > votes.len()
        };
        self.list_labs().filter(is_voting).count()
    }

    /// Returns the number of admissions, removals and amendments since the founding.
    pub fn count_certificates(&self) -> u64 {
        let count_lab_certificates = |lab: &Lab| u64::from(!lab.is_founder()) + u64::from(lab.is_removed());
        self.list_all_labs().map(count_lab_certificates).sum::<u64>() + u64::from(self.settings().number)
    }

    /// Returns an id for the valid and unapplied `update`, if a replaced root key can have signed it: it is a root key
    /// rotation, or a certificate that fails [`Self::check_certificate_keys`]. Its bytes do not show when it was signed.
    pub fn identify_undated_update(&self, update: &MembershipUpdate, verifier: &Verifier) -> Option<Hash> {
        let id = match update {
            MembershipUpdate::NodeList(list) => {
                let current = self.get_lab(&list.compute_lab_id())?.get_current_list();
                let is_rotation = list.rotations.len() > current.rotations.len();
                is_rotation.then(|| hash_object("jesper.update", &(list.first_root_key, list.get_root_key())))
            }
            MembershipUpdate::Certificate(_) | MembershipUpdate::ConfirmedProposal(_) => {
                let is_current = self.check_certificate_keys(update, verifier).is_ok();
                update
                    .get_decision()
                    .filter(|_| !is_current)
                    .map(|decision| hash_object("jesper.update", decision))
            }
            MembershipUpdate::Incarnation(_) | MembershipUpdate::KeyRing(_) => None,
        };
        id.filter(|_| self.clone().apply_update(update, verifier) == Ok(true))
    }

    /// Fails if `update`, which no node has reported, relies on a replaced root key or would outrank a later list.
    pub fn check_new_update(
        &self,
        update: &MembershipUpdate,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        match (update, self.identify_undated_update(update, verifier)) {
            (_, Some(_)) if update.get_decision().is_some() => self.check_certificate_keys(update, verifier),
            (MembershipUpdate::NodeList(list), Some(_))
                if list.version <= self.require_lab(&list.compute_lab_id())?.get_current_list().version =>
            {
                Err(MembershipError::OutdatedRotation(list.name.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the lowest multiple of `step` above `version`.
pub fn compute_next_version(version: u64, step: u64) -> u64 {
    (version / step).saturating_add(1).saturating_mul(step)
}
