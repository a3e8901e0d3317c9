//! Selects membership updates by lab, so that one lab's updates cannot keep another's from a process.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Lab, MAX_MEMBERSHIP_RESPONSE_BYTES, MembershipUpdate};
use crate::{Hash, LabId};

/// A replica's answer lets a node of the owner accept writes until this long after the node's request.
pub const MEMBERSHIP_CHECK_PERIOD_US: u64 = 5_000_000;
/// The wait that outlasts [`MEMBERSHIP_CHECK_PERIOD_US`] on another machine's monotonic clock.
pub const MEMBERSHIP_CHECK_WAIT_US: u64 = MEMBERSHIP_CHECK_PERIOD_US / 10 * 11;
/// From this active level on, every running node checks the membership for each write, with messages that have an id.
pub const MEMBERSHIP_CHECK_LEVEL: crate::Level = 6;

/// In a truncated response, the labs whose updates exceed this size come last.
const MAX_SMALL_LAB_BYTES: usize = 16 << 10;

/// Identifies the node lists and key rings that a process holds of one lab.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LabRevision {
    /// The number of root key rotations, and the version.
    precedence: (u64, u64),
    list_hash: Hash,
    key_ring_hash: Option<Hash>,
}

impl Lab {
    pub fn compute_revision(&self) -> LabRevision {
        LabRevision {
            precedence: self.get_current_list().get_precedence(),
            list_hash: self.list_hash,
            key_ring_hash: self.key_rings.compute_hash(),
        }
    }

    /// Returns the node lists and key rings that the holder of `remote` may lack.
    pub fn list_updates_after(&self, remote: &LabRevision) -> Vec<MembershipUpdate> {
        let (local, mut updates) = (self.compute_revision(), Vec::new());
        if local.list_hash != remote.list_hash && local.precedence >= remote.precedence {
            updates.extend(self.lists.iter().rev().cloned().map(MembershipUpdate::NodeList));
        }
        // The holder of a later list can lack its key ring.
        if local.key_ring_hash != remote.key_ring_hash && local.precedence.0 >= remote.precedence.0 {
            updates.extend(self.key_rings.iter().cloned().map(MembershipUpdate::KeyRing));
        }
        updates
    }

    /// Returns a number that changes with each revocation.
    pub fn count_revoked_keys(&self) -> usize {
        self.key_rings.iter().map(|ring| ring.revoked_keys.len()).sum()
    }
}

impl MembershipUpdate {
    /// Returns the lab that can sign any number of such updates by itself.
    pub fn get_signing_lab(&self) -> Option<LabId> {
        match self {
            Self::NodeList(list) => Some(list.compute_lab_id()),
            Self::KeyRing(ring) => Some(ring.lab),
            Self::Incarnation(notice) => Some(notice.member.node.lab),
            _ => None,
        }
    }
}

/// Returns the encoded size of the `updates` of each signing lab.
pub fn measure_lab_updates(updates: &[MembershipUpdate]) -> BTreeMap<LabId, usize> {
    let mut byte_counts = BTreeMap::new();
    for update in updates {
        if let Some(lab) = update.get_signing_lab() {
            *byte_counts.entry(lab).or_default() += borsh::object_length(update).unwrap_or_default();
        }
    }
    byte_counts
}

/// If `updates` exceed one response, moves those of large labs to the end, the largest last. A lab can give each node
/// other updates, which then fill every response. A certificate that needs a moved list applies with the next response.
pub fn order_updates_for_response(updates: &mut [MembershipUpdate]) {
    if borsh::object_length(updates).is_ok_and(|size| size >= MAX_MEMBERSHIP_RESPONSE_BYTES) {
        let byte_counts = measure_lab_updates(updates);
        updates.sort_by_cached_key(|update| {
            let rank = update.get_signing_lab().map(|lab| (byte_counts[&lab], lab));
            rank.filter(|(byte_count, _)| *byte_count > MAX_SMALL_LAB_BYTES)
        });
    }
}
