//! The rules for the head that a term start or forced seal adopts. Candidates and replicas apply the same ones.

use std::collections::BTreeSet;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{log::ShardLog, validation::REPLICA_MAJORITY};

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

/// Returns the index of the replica that signed `promise` for the term of `head`.
fn verify_promise(
    log: ShardLog,
    head: &Head,
    promise: &Signed<Promise>,
    is_legacy: bool,
) -> Result<u8, VerifyError> {
    if (promise.shard, promise.term, promise.candidate) != (log.shard.id, head.counter.term, head.signer) {
        return Err(VerifyError::InvalidTermStart("a promise is for another shard, term or candidate"));
    }
    match is_legacy {
        true => verify_legacy_promise(log.verifier, promise)?,
        false => log.verifier.verify(&promise.member.node.key, promise)?,
    }
    log.descriptor()
        .find_replica_index(&promise.member)
        .ok_or(VerifyError::InvalidTermStart("a promise is not from a replica"))
}

/// Returns whether the log holds a forced seal that shares no replica with the supporters of `adoption`.
/// Those promised before they were permanently removed, so they cannot show that the seal is uncertified.
fn is_superseded_adoption(log: ShardLog, adoption: &Adoption) -> bool {
    let is_disjoint = |forced: &ForcedStart| {
        !forced.promises.is_empty()
            && forced.promises.iter().all(|cited| !adoption.supporters.contains(&cited.promise.member))
    };
    log.is_sealed()
        && log.list_tail_seals().iter().filter_map(|commit| commit.body.get_forced_start()).any(is_disjoint)
}

/// Checks the promises of a term start or forced seal. The log need not reach its adopted head.
pub(super) fn validate_term_opening(log: ShardLog, commit: &Commit) -> Result<(), VerifyError> {
    if !is_enforced(Rule::ValidateTermStart) {
        return Ok(());
    }
    let head = &commit.head;
    let opening = commit.body.get_term_opening().filter(|(_, promises)| promises.len() <= REPLICA_COUNT);
    let (adopted, cited) = opening.ok_or(VerifyError::InvalidTermStart("the commit opens no term"))?;
    let promises = Vec::from_iter(cited.iter().map(|cited| &cited.promise));
    let has_legacy_promises = promises
        .first()
        .is_some_and(|promise| log.verifier.verify(&promise.member.node.key, promise).is_err());
    let indexes: BTreeSet<_> = promises
        .iter()
        .map(|promise| verify_promise(log, head, promise, has_legacy_promises))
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
    if is_superseded_adoption(log, &adoption) {
        return Err(VerifyError::InvalidTermStart(
            "only replicas that a forced seal omits support the adopted head",
        ));
    }
    let is_permitted = match commit.body.get_forced_start() {
        None => permits_term_start(log, &adoption, has_legacy_promises),
        Some(forced) => {
            let remaining = forced.list_remaining(log.descriptor(), log.membership, log.verifier);
            if !remaining.iter().all(|index| *index == WRITER_INDEX || indexes.contains(index)) {
                return Err(VerifyError::InvalidSeal(
                    "a forced seal needs the promises of all remaining members",
                ));
            }
            permits_forced_seal(log, &adoption)
        }
    };
    (is_permitted && indexes.len() == cited.len())
        .then_some(())
        .ok_or(VerifyError::InvalidTermStart("too few promises support the adopted head"))
}

/// The adoption must hold the promises of all remaining replicas.
pub(super) fn permits_forced_seal(
    log: ShardLog,
    Adoption { adopted, promises, supporters }: &Adoption,
) -> bool {
    let is_below_base = log.is_below_base(adopted.map(|head| head.counter));
    let extends_all = supporters.len() == promises.len() && (promises.len() < QUORUM_SIZE || is_below_base);
    (!is_below_base || log.are_base_holders_removed())
        && (extends_all || promises.len() < REPLICA_COUNT && is_resumable_head(*adopted, promises))
}

/// With `has_legacy_promises`, the term start is from a release in which any three replicas sufficed.
pub(super) fn permits_term_start(
    log: ShardLog,
    Adoption { adopted, promises, supporters }: &Adoption,
    has_legacy_promises: bool,
) -> bool {
    let suffices_with_three = has_legacy_promises
        || log.list_remaining_replicas().all(|replica| supporters.contains(&replica))
        || !is_enforced(Rule::FourSupporters)
        || !is_enforced(Rule::FourPromises);
    let required_count = if suffices_with_three { REPLICA_MAJORITY } else { QUORUM_SIZE };
    !log.is_below_base(adopted.map(|head| head.counter))
        && (supporters.len() >= required_count
            || promises.len() == REPLICA_COUNT && is_resumable_head(*adopted, promises))
}

/// Returns the number of replicas that a term start needs: four, or all three if two are permanently removed.
///
/// Three of five can share only the owner's accomplice with the holders of a saved write.
pub(super) fn count_required_promises(log: ShardLog) -> usize {
    let max_count = if is_enforced(Rule::FourPromises) { QUORUM_SIZE } else { REPLICA_MAJORITY };
    log.list_remaining_replicas().count().clamp(REPLICA_MAJORITY, max_count)
}

/// Returns this node's last head and `promises`, with their log paths to the next head.
pub(super) fn cite_promises(
    log: ShardLog,
    promises: &[&Signed<Promise>],
) -> (Option<Box<Ancestor>>, Vec<CitedPromise>) {
    let state = log.get_state();
    let prove_head = |head: &Signed<Head>| {
        log.ledger.prove_head(&log.shard.id, head.counter.sequence, state.next_sequence())
    };
    let cite_promise = |&promise: &&Signed<Promise>| CitedPromise {
        path: promise.last_head.as_ref().filter(|head| log.has_head(head)).map_or_else(Vec::new, prove_head),
        promise: promise.clone(),
    };
    let adopted =
        state.last_head().map(|head| Box::new(Ancestor { head: head.clone(), path: prove_head(head) }));
    (adopted, promises.iter().map(cite_promise).collect())
}

/// Returns the adoption of this node's last head under `promises`.
pub(super) fn describe_adoption<'a>(log: ShardLog<'a>, promises: &[&'a Signed<Promise>]) -> Adoption<'a> {
    let adopted = log.get_state().last_head().map(|head| &head.payload);
    Adoption::new(adopted, promises.to_vec(), |_, head| log.has_head(head))
}

fn verify_legacy_promise(verifier: &Verifier, promise: &Signed<Promise>) -> Result<(), VerifyError> {
    verifier.verify_detached(&promise.member.node.key, &LegacyPromise(promise), &promise.signature)
}
