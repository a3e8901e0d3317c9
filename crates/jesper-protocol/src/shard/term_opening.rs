//! The rules for the head that a term start or forced seal adopts. Candidates and replicas apply the same ones.

use std::collections::BTreeSet;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::context::Context;

/// The head from which a term starts, with the promises of distinct replicas.
pub(super) struct Adoption<'a> {
    adopted: Option<&'a Head>,
    promises: Vec<&'a Signed<Promise>>,
    /// The replicas that report an ancestor of `adopted`, or a head of a lower term.
    supporters: Vec<Member>,
}

impl<'a> Adoption<'a> {
    /// `is_ancestor` receives the index of a promise and the head that it reports.
    fn new(
        adopted: Option<&'a Head>,
        promises: Vec<&'a Signed<Promise>>,
        is_ancestor: impl Fn(usize, &Head) -> bool,
    ) -> Self {
        let adopted_term = adopted.map(|head| head.counter.term);
        let supporters = promises.iter().enumerate().filter(|(index, promise)| {
            promise
                .last_head
                .as_ref()
                .is_none_or(|head| Some(head.counter.term) < adopted_term || is_ancestor(*index, head))
                || !is_enforced(Rule::AdoptHighestHead)
        });
        Self { adopted, supporters: supporters.map(|(_, promise)| promise.member).collect(), promises }
    }
}

impl LocalShard {
    /// Returns the adoption of this node's last head under `promises`.
    pub(super) fn describe_adoption<'a>(
        &self,
        context: &'a Context,
        promises: &[&'a Signed<Promise>],
    ) -> Adoption<'a> {
        let adopted = self.get_state(context).last_head().map(|head| &head.payload);
        Adoption::new(adopted, promises.to_vec(), |_, head| self.has_head(context, head))
    }

    /// Returns this node's last head and `promises`, with their log paths to the next head.
    pub(super) fn cite_promises(
        &self,
        context: &Context,
        promises: &[&Signed<Promise>],
    ) -> (Option<Box<Ancestor>>, Vec<CitedPromise>) {
        let state = self.get_state(context);
        let prove_head = |head: &Signed<Head>| {
            context.ledger.prove_head(&self.shard.id, head.counter.sequence, state.next_sequence())
        };
        let cite_promise = |&promise: &&Signed<Promise>| CitedPromise {
            path: promise
                .last_head
                .as_ref()
                .filter(|head| self.has_head(context, head))
                .map_or_else(Vec::new, prove_head),
            promise: promise.clone(),
        };
        let adopted =
            state.last_head().map(|head| Box::new(Ancestor { head: head.clone(), path: prove_head(head) }));
        (adopted, promises.iter().map(cite_promise).collect())
    }

    /// Returns the number of replicas that a term start needs: four, or all three if two are permanently removed.
    ///
    /// Three of five can share only the owner's accomplice with the holders of a saved write.
    pub(super) fn count_required_promises(&self, context: &Context) -> usize {
        let max_count = if is_enforced(Rule::FourPromises) { QUORUM_SIZE } else { REPLICA_MAJORITY };
        self.list_remaining_replicas(context).count().clamp(REPLICA_MAJORITY, max_count)
    }

    /// With `has_legacy_promises`, the term start is from a release in which any three replicas sufficed.
    pub(super) fn permits_term_start(
        &self,
        context: &Context,
        Adoption { adopted, promises, supporters }: &Adoption,
        has_legacy_promises: bool,
    ) -> bool {
        let suffices_with_three = has_legacy_promises
            || self.list_remaining_replicas(context).all(|replica| supporters.contains(&replica))
            || !is_enforced(Rule::FourSupporters)
            || !is_enforced(Rule::FourPromises);
        let required_count = if suffices_with_three { REPLICA_MAJORITY } else { QUORUM_SIZE };
        !self.is_below_base(adopted.map(|head| head.counter))
            && (supporters.len() >= required_count
                || promises.len() == REPLICA_COUNT && is_resumable_head(*adopted, promises))
    }

    /// The adoption must hold the promises of all remaining replicas.
    pub(super) fn permits_forced_seal(
        &self,
        context: &Context,
        Adoption { adopted, promises, supporters }: &Adoption,
    ) -> bool {
        let is_below_base = self.is_below_base(adopted.map(|head| head.counter));
        let extends_all =
            supporters.len() == promises.len() && (promises.len() < QUORUM_SIZE || is_below_base);
        (!is_below_base || self.are_base_holders_removed(context))
            && (extends_all || promises.len() < REPLICA_COUNT && is_resumable_head(*adopted, promises))
    }

    /// Checks the promises of a term start or forced seal. The log need not reach its adopted head.
    pub(super) fn validate_term_opening(
        &self,
        context: &Context,
        commit: &Commit,
    ) -> Result<(), VerifyError> {
        if !is_enforced(Rule::ValidateTermStart) {
            return Ok(());
        }
        let head = &commit.head;
        let opening = commit.body.get_term_opening().filter(|(_, promises)| promises.len() <= REPLICA_COUNT);
        let (adopted, cited) = opening.ok_or(VerifyError::InvalidTermStart("the commit opens no term"))?;
        let promises = Vec::from_iter(cited.iter().map(|cited| &cited.promise));
        let has_legacy_promises = promises
            .first()
            .is_some_and(|promise| context.verifier.verify(&promise.member.node.key, promise).is_err());
        let indexes: BTreeSet<_> = promises
            .iter()
            .map(|promise| self.verify_promise(context, head, promise, has_legacy_promises))
            .collect::<Result<_, _>>()?;
        match adopted {
            Some(adopted) if adopted.head.counter.sequence.checked_add(1) == Some(head.counter.sequence) => {
                head.verify_ancestor(&adopted.head, &adopted.path)?;
            }
            None if head.counter.sequence == 0 => {}
            _ => return Err(VerifyError::InvalidTermStart("the adopted head is not the commit's parent")),
        }
        let is_ancestor = |index: usize, reported: &Head| {
            Some(reported.counter) <= adopted.map(|adopted| adopted.head.counter)
                && head.verify_ancestor(reported, &cited[index].path).is_ok()
        };
        let adoption = Adoption::new(adopted.map(|adopted| &*adopted.head), promises, is_ancestor);
        if self.is_superseded_adoption(context, &adoption) {
            return Err(VerifyError::InvalidTermStart(
                "only replicas that a forced seal omits support the adopted head",
            ));
        }
        let is_permitted = match commit.body.get_forced_start() {
            None => self.permits_term_start(context, &adoption, has_legacy_promises),
            Some(forced) => {
                let remaining =
                    forced.list_remaining(self.descriptor(), &context.membership, &context.verifier);
                if !remaining.iter().all(|index| *index == WRITER_INDEX || indexes.contains(index)) {
                    return Err(VerifyError::InvalidSeal(
                        "a forced seal needs the promises of all remaining members",
                    ));
                }
                self.permits_forced_seal(context, &adoption)
            }
        };
        (is_permitted && indexes.len() == cited.len())
            .then_some(())
            .ok_or(VerifyError::InvalidTermStart("too few promises support the adopted head"))
    }

    /// Returns whether the log holds a forced seal that shares no replica with the supporters of `adoption`.
    /// Those promised before they were permanently removed, so they cannot show that the seal is uncertified.
    fn is_superseded_adoption(&self, context: &Context, adoption: &Adoption) -> bool {
        let is_disjoint = |forced: &ForcedStart| {
            !forced.promises.is_empty()
                && forced.promises.iter().all(|cited| !adoption.supporters.contains(&cited.promise.member))
        };
        self.is_sealed(context)
            && self
                .list_tail_seals(context)
                .iter()
                .filter_map(|commit| commit.body.get_forced_start())
                .any(is_disjoint)
    }

    /// Returns the index of the replica that signed `promise` for the term of `head`.
    fn verify_promise(
        &self,
        context: &Context,
        head: &Head,
        promise: &Signed<Promise>,
        is_legacy: bool,
    ) -> Result<u8, VerifyError> {
        if (promise.shard, promise.term, promise.candidate) != (self.shard.id, head.counter.term, head.signer)
        {
            return Err(VerifyError::InvalidTermStart("a promise is for another shard, term or candidate"));
        }
        match is_legacy {
            true => verify_legacy_promise(context, promise)?,
            false => context.verifier.verify(&promise.member.node.key, promise)?,
        }
        self.descriptor()
            .find_replica_index(&promise.member)
            .ok_or(VerifyError::InvalidTermStart("a promise is not from a replica"))
    }
}

fn verify_legacy_promise(context: &Context, promise: &Signed<Promise>) -> Result<(), VerifyError> {
    context.verifier.verify_detached(&promise.member.node.key, &LegacyPromise(promise), &promise.signature)
}
