//! Stops requesting a lab's updates from a peer whose copy of them does not merge with this node's.
//!
//! A lab can give each node megabytes of other node lists and key rings. Honest nodes would exchange those in every
//! round, and use up the work share with which their other gossip is processed.

use std::collections::BTreeMap;

use jesper_types::{LabId, MAX_KEY_RING_BYTES, MembershipDigest, MembershipUpdate};

/// A flood delivers one key ring of any size without effect.
const MAX_INEFFECTIVE_BYTES: usize = 2 * MAX_KEY_RING_BYTES;
/// The counts start again after this many rounds, so that a later update of the lab still arrives.
const RESET_ROUNDS: usize = 30;

/// Per sending lab and signing lab, the bytes of the updates that have changed nothing.
#[derive(Default)]
pub(super) struct DivergentLabs(BTreeMap<(LabId, LabId), usize>);

impl DivergentLabs {
    /// `lab` has signed `update`, and must be a known lab.
    pub fn record_ineffective_update(&mut self, sender: LabId, lab: LabId, update: &MembershipUpdate) {
        *self.0.entry((sender, lab)).or_default() += borsh::object_length(update).unwrap_or_default();
    }

    /// Returns `digest` for a request to a node of the lab `peer`.
    pub fn restrict_digest(&self, peer: LabId, digest: &MembershipDigest) -> MembershipDigest {
        let mut digest = digest.clone();
        for (&(sender, lab), &byte_count) in &self.0 {
            if sender == peer && byte_count > MAX_INEFFECTIVE_BYTES {
                digest.skip_lab(lab);
            }
        }
        digest
    }

    pub fn handle_round(&mut self, round: usize) {
        if round % RESET_ROUNDS == RESET_ROUNDS - 1 {
            self.0.clear();
        }
    }
}
