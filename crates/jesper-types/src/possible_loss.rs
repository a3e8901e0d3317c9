//! Derives from a verified lineage which forced seals may have lost saved writes, and which of those losses the
//! owner has accepted. Every client verifies the lineage of each shard that it uses, so no node can hide a loss.

use std::sync::Arc;

use jesper_tree::{Forest, Root};

use crate::{
    CitedPromise, Counter, Descriptor, ForcedStart, Head, HeadKind, QUORUM_SIZE, RecordHeader, Shard,
    ShardId, Succession, Timestamp,
    fault_injection::{Rule, is_enforced},
    list_possibly_saved,
};

/// This many promises include an honest replica's.
const CREDIBLE_PROMISE_COUNT: usize = 2;

/// A certified seal whose log may lack saved writes.
#[derive(Clone, Debug)]
pub struct PossibleLoss {
    pub succession: Arc<Succession>,
    /// Whether an acceptance follows it in the lineage.
    pub is_accepted: bool,
}

/// Lists the possible losses in `lineage`, which starts at a lab's first shard, oldest first.
pub fn list_possible_losses(lineage: &[Arc<Succession>]) -> Vec<PossibleLoss> {
    let mut losses = Vec::<PossibleLoss>::new();
    let mut previous = None;
    for succession in lineage {
        if succession.is_acceptance(previous) {
            losses.iter_mut().for_each(|loss| loss.is_accepted = true);
        } else if succession.may_lose_writes(previous) {
            losses.push(PossibleLoss { succession: succession.clone(), is_accepted: false });
        }
        previous = Some(&**succession);
    }
    losses
}

/// Returns the latest possible loss in `lineage`, unless the owner has accepted it.
pub fn find_unaccepted_loss(lineage: &[Arc<Succession>]) -> Option<PossibleLoss> {
    list_possible_losses(lineage).pop().filter(|loss| !loss.is_accepted)
}

/// Returns whether `lineage` holds the seal of shard `loss_id`, and after it neither an acceptance nor a possible loss.
pub fn awaits_acceptance(lineage: &[Arc<Succession>], loss_id: ShardId) -> bool {
    let is_neutral = |pair: &[Arc<Succession>]| {
        !pair[1].is_acceptance(Some(&pair[0])) && !pair[1].may_lose_writes(Some(&pair[0]))
    };
    let index = lineage.iter().position(|succession| succession.parent() == loss_id);
    index.is_some_and(|index| lineage[index..].windows(2).all(is_neutral))
}

impl PossibleLoss {
    /// Returns the id of the loss, which is that of the sealed shard.
    pub fn get_id(&self) -> ShardId {
        self.succession.parent()
    }

    /// Returns whether the range continues without any record.
    pub fn leaves_range_empty(&self) -> bool {
        self.succession.certificate.head().tree_root == Forest::new().get_root_hash(Root::EMPTY)
    }

    /// Returns whether `header` holds a version that was written after the seal, so that no lost write replaced it.
    pub fn precedes_version(&self, header: &RecordHeader) -> bool {
        !header.is_amendment && header.counter.commit > self.succession.certificate.head().counter
    }
}

impl Succession {
    /// Returns whether this seal is the owner's acceptance of all earlier losses in its range: an ordinary seal that
    /// keeps the range, the slot and the replicas. `previous` created the sealed shard.
    pub fn is_acceptance(&self, previous: Option<&Self>) -> bool {
        let is_unchanged = |successor: &Descriptor| {
            previous.iter().flat_map(|previous| &previous.seal.successors).any(|parent| {
                (&parent.range, parent.slot, &parent.replicas)
                    == (&successor.range, successor.slot, &successor.replicas)
            })
        };
        self.seal.forced.is_none()
            && matches!(self.seal.successors.as_slice(), [only] if is_unchanged(only))
            && !self.is_certified_by_forced_seal()
    }

    /// Returns whether a head outside the sealed log may have a certificate. `previous` created the sealed shard.
    pub fn may_lose_writes(&self, previous: Option<&Self>) -> bool {
        let base = previous.map(|previous| previous.certificate.head().counter);
        // With a quorum of receipts, honest replicas have verified the promises' signatures.
        let is_lossless = |forced: &ForcedStart| {
            self.certificate.certified.receipts.len() >= QUORUM_SIZE
                && forced.get_adopted_counter() >= base
                && forced.excludes_other_certificates(self.certificate.head())
        };
        // A succession does not carry the promises of the later forced seal that certifies it.
        self.is_certified_by_forced_seal() || !self.seal.forced.as_ref().is_none_or(is_lossless)
    }

    /// Of two seals, at most the one with the higher precedence continues. The witnesses' clocks only select which.
    /// The counter of a seal with witnesses is ignored, because the owner can sign a higher one with the same witnesses.
    pub fn get_precedence(&self, parent: &Shard) -> Option<(Option<Timestamp>, Option<Counter>)> {
        let mut times = Vec::from_iter(self.witnesses.iter().map(|witness| witness.signed_at));
        times.sort_unstable();
        let counter = times.is_empty().then(|| self.certificate.head().counter);
        let precedence = (times.get(times.len() / 2).copied(), counter);
        self.may_lose_writes(parent.creation.as_deref()).then_some(precedence)
    }

    /// Returns whether this seal is forced, or certified by a forced one.
    pub fn is_forced(&self) -> bool {
        self.seal.forced.is_some() || self.is_certified_by_forced_seal()
    }

    /// Only a forced seal can follow a seal in one shard.
    fn is_certified_by_forced_seal(&self) -> bool {
        let certified = &self.certificate.certified.head;
        certified.kind == HeadKind::Seal && certified.counter > self.certificate.head().counter
    }
}

impl ForcedStart {
    /// Returns whether the promises leave fewer than four possible holders for every head outside the log of
    /// `seal_head`. Permanently removed members and one liar count as holders of every head.
    pub fn excludes_other_certificates(&self, seal_head: &Head) -> bool {
        let adopted = self.adopted.as_ref().map(|adopted| &adopted.head);
        let is_support = |cited: &&CitedPromise| {
            cited.promise.last_head.as_ref().is_none_or(|reported| {
                Some(reported.counter.term) < adopted.map(|head| head.counter.term)
                    || seal_head.verify_ancestor(reported, &cited.path).is_ok()
            })
        };
        let promises = Vec::from_iter(self.promises.iter().map(|cited| &cited.promise));
        // After a fork the liar is the writer, which already counts as a holder because no promise of it is cited.
        let is_forked =
            promises.iter().filter(|promise| !promise.branch.is_empty()).count() >= CREDIBLE_PROMISE_COUNT;
        // An honest writer's first term has four promises, so any three replicas include an honest one that reports it.
        let is_unused =
            promises.iter().all(|promise| promise.last_head.is_none() && promise.earlier_terms.is_empty());
        let lying_replica_count =
            usize::from(!is_forked && !is_unused && is_enforced(Rule::CountLiarAsHolder));
        if self.promises.iter().filter(is_support).count() >= QUORUM_SIZE - 1 + lying_replica_count {
            return true;
        }
        let adopted_entry = adopted.map(|head| (head.counter.sequence, head.compute_hash()));
        is_forked
            && promises.len() >= QUORUM_SIZE - 1
            && matches!(list_possibly_saved(&promises)[..], [only] if Some(only.get_last_entry()) == adopted_entry)
    }
}
