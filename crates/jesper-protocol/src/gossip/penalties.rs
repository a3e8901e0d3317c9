//! When each lab's latest fork penalty began, persisted in the ledger's metadata.
//!
//! Every fork of a current node renews the penalty. A retired key may be stolen, so it starts only one. All signers that
//! no accepted node list names share one, because a replaced root key can create any number of them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::{Evidence, LabId, PublicKey, Timestamp, decode, encode};

use crate::{MILLISECOND, context::Context};

const METADATA_PREFIX: &[u8] = b"gossip/penalty/";

#[derive(Default)]
pub(super) struct Penalties(BTreeMap<LabId, Penalty>);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Penalty {
    started_at: Timestamp,
    /// The retired keys that have started a penalty. `None` stands for all unlisted ones.
    retired_signers: BTreeSet<Option<PublicKey>>,
}

impl Penalties {
    /// A disk of format version 1 has no penalty entries, so they are derived from the stored `evidence`.
    pub fn load<'a>(
        context: &mut Context,
        evidence: impl Iterator<Item = (&'a Evidence, Timestamp)>,
    ) -> Self {
        let entries = context.ledger.list_metadata(METADATA_PREFIX).into_iter();
        let mut penalties = Self(BTreeMap::from_iter(entries.map(|(_, value)| {
            decode::<(LabId, Penalty)>(&value).expect("the ledger returns the bytes that were stored")
        })));
        evidence.for_each(|(evidence, time)| penalties.record_fork(context, evidence, time));
        penalties
    }

    /// Records verified `evidence` that this lab first held at `time`.
    pub fn record_fork(&mut self, context: &mut Context, evidence: &Evidence, time: Timestamp) {
        let Some(fork) = evidence.as_fork() else { return };
        let (lab, membership) = (evidence.offender(), &context.membership);
        let penalty = self.0.entry(lab).or_default();
        // A start in the future stems from a wrong clock, and must not hide later forks.
        let started_at = if penalty.started_at > context.get_wall_time() { 0 } else { penalty.started_at };
        let retired_signer = fork.list_retired_signers(membership).next();
        let is_renewed = match retired_signer {
            Some(node) => penalty.retired_signers.insert(membership.is_known_node(&node).then_some(node.key)),
            None => time > started_at,
        };
        if is_renewed {
            penalty.started_at = started_at.max(time);
            penalty.store(context, lab);
        }
    }

    /// Moves the start of the penalty of `lab` back to `corrected_time`, unless it is after `recorded_time`.
    pub fn correct_start(
        &mut self,
        context: &mut Context,
        lab: LabId,
        recorded_time: Timestamp,
        corrected_time: Timestamp,
    ) {
        if let Some(penalty) = self.0.get_mut(&lab).filter(|penalty| penalty.started_at <= recorded_time) {
            penalty.started_at = penalty.started_at.min(corrected_time);
            penalty.store(context, lab);
        }
    }

    pub fn list_penalized_labs(&self, context: &Context) -> BTreeSet<LabId> {
        let penalties = self.0.iter().filter(|(_, penalty)| is_penalty_running(context, penalty.started_at));
        penalties.map(|(lab, _)| *lab).collect()
    }
}

impl Penalty {
    fn store(&self, context: &mut Context, lab: LabId) {
        context.ledger.put_metadata(&[METADATA_PREFIX, &lab.0].concat(), encode(&(lab, self)));
    }
}

/// `started_at` is a wall time. One in the distant future stems from a wrong clock, and starts no penalty.
pub(super) fn is_penalty_running(context: &Context, started_at: Timestamp) -> bool {
    context.get_wall_time().abs_diff(started_at) < context.membership.limits().fork_penalty_ms * MILLISECOND
}
