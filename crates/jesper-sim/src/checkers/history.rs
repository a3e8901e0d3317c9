//! Checks the calls that clients made against each key's final version chain.
//!
//! The chain fixes the order of a key's writes, so linearizability needs no search: each call observes
//! one position in the chain, and those positions must respect real time.

use std::collections::{BTreeMap, BTreeSet};

use jesper_client::{Consistency, Error, ProvedPage};
use jesper_types::{
    Key, LabId, Membership, Operation, RECEIPTS_NAMESPACE, RecordHeader, RequestId, Verifier,
    work::verify_receipt_record,
};

use super::{CheckResult, ensure};
use crate::{
    client::{Action, Call, Outcome, Read, Write},
    config::Threat,
};

/// Each written key's links, oldest first.
pub type Chains = BTreeMap<(LabId, Key), Vec<RecordHeader>>;
type ChainEntry<'a> = (&'a (LabId, Key), &'a Vec<RecordHeader>);
/// The calls with each request id, by their index in the history.
type WritesById<'a> = BTreeMap<RequestId, Vec<(usize, &'a Write)>>;

/// The fact that a call saw the first `length` links of one key's chain.
struct Observation {
    call_index: usize,
    end_index: usize,
    length: usize,
    /// Whether the call appended the last of those links, which no earlier call can then have seen.
    is_append: bool,
}

/// Checks `history` for the properties that hold under `threat`.
pub fn check_history(
    history: &[Call],
    chains: &Chains,
    threat: Threat,
    membership: &Membership,
    verifier: &Verifier,
) -> CheckResult {
    let chains = Vec::from_iter(chains);
    let (mut calls_by_key, mut writes_by_id) = (BTreeMap::<_, Vec<_>>::new(), WritesById::new());
    for (index, call) in history.iter().enumerate() {
        if let Some(write) = call.get_write() {
            calls_by_key.entry((call.owner, &write.key)).or_default().push(index);
            writes_by_id.entry(write.request_id).or_default().push((index, write));
        } else if let Some(page) = call.get_page() {
            for ((_, key), _) in list_covered_chains(&chains, call.owner, page) {
                calls_by_key.entry((call.owner, key)).or_default().push(index);
            }
        }
    }
    for &((owner, key), chain) in &chains {
        let call_indexes = calls_by_key.remove(&(*owner, key)).unwrap_or_default();
        let mut observations = list_observations(history, call_indexes, key, chain)?;
        let mut request_ids = BTreeSet::new();
        for (position, link) in chain.iter().enumerate() {
            ensure!(
                request_ids.insert(link.request_id),
                Authenticity,
                "one request wrote {key:?} twice, again at {}",
                link.counter
            );
            let call_index = check_link(history, &writes_by_id, link, chain[..position].last())?;
            observations.push(Observation {
                call_index,
                end_index: usize::MAX,
                length: position + 1,
                is_append: true,
            });
            if key.namespace() == RECEIPTS_NAMESPACE {
                let is_valid = matches!(history[call_index].get_write().map(|write| &write.operation),
                    Some(operation) if verify_receipt_record(owner, key, operation, membership, verifier).is_ok());
                ensure!(
                    is_valid && position == 0,
                    Authenticity,
                    "call {call_index} stored a forged or second work receipt"
                );
            }
        }
        check_order(history, key, &observations, threat != Threat::AllReplicasLie)?;
    }
    history.iter().enumerate().try_for_each(|(index, call)| {
        call.get_page().map_or(Ok(()), |page| check_page(index, call, page, &chains, threat))
    })
}

/// Checks that a client requested `link` and was not told that it failed. Returns that request's first call.
fn check_link(
    history: &[Call],
    writes_by_id: &WritesById,
    link: &RecordHeader,
    previous: Option<&RecordHeader>,
) -> CheckResult<usize> {
    let RecordHeader { key, counter, .. } = link;
    let attempts = writes_by_id.get(&link.request_id).map_or(&[][..], Vec::as_slice);
    ensure!(!attempts.is_empty(), Authenticity, "no client requested {key:?} at {counter}");
    let (index, write) = attempts[0];
    let has_requested_effect = match &write.operation {
        Operation::Put { value, .. } => link.is_live && link.matches_value(value),
        Operation::Delete | Operation::Purge => !link.is_live,
        Operation::Expire { .. } | Operation::Trim(_) => link.is_amendment,
    };
    ensure!(
        write.key == *key && has_requested_effect,
        Authenticity,
        "{key:?} at {counter} differs from call {index}"
    );
    ensure!(
        write.condition.is_met(previous),
        Linearizability,
        "call {index} applied although its condition failed"
    );
    let may_apply =
        |error: &Error| matches!(error, Error::OutcomeUnknown(_) | Error::Forked(_) | Error::Verification(_));
    let is_allowed = attempts.iter().any(|&(index, _)| history[index].get_error().is_none_or(may_apply));
    ensure!(is_allowed, Linearizability, "call {index} failed definitely, but wrote {key:?} at {counter}");
    Ok(index)
}

fn list_observations(
    history: &[Call],
    call_indexes: Vec<usize>,
    key: &Key,
    chain: &[RecordHeader],
) -> CheckResult<Vec<Observation>> {
    let mut observations = Vec::new();
    for call_index in call_indexes {
        let call = &history[call_index];
        let mut end_index = call.end_index;
        let length = match &call.outcome {
            Some(Outcome::Saved(saved)) => {
                let length = chain.partition_point(|link| link.counter <= saved.header.counter);
                let is_kept = chain[..length].last() == Some(&saved.header);
                ensure!(
                    is_kept,
                    Durability,
                    "call {call_index} saved {key:?} at {}, which is lost",
                    saved.header.counter
                );
                length
            }
            Some(Outcome::Page(page)) => count_visible_links(chain, page),
            Some(Outcome::Failed(Error::Conflict { version })) => {
                let length = chain.partition_point(|link| link.version <= *version);
                let current = chain[..length].last();
                let is_met = call.get_write().is_some_and(|write| write.condition.is_met(current));
                let is_conflict = !is_met || key.namespace() == RECEIPTS_NAMESPACE && current.is_some();
                let exists = current.map_or(0, |link| link.version) == *version;
                ensure!(
                    exists && is_conflict,
                    Linearizability,
                    "call {call_index} reported a false conflict with version {version}"
                );
                // A version number does not tell which of its amendments the call saw.
                if current.is_some_and(|link| link.is_amendment) {
                    end_index = usize::MAX;
                }
                length
            }
            _ => continue,
        };
        observations.push(Observation { call_index, end_index, length, is_append: false });
    }
    Ok(observations)
}

fn check_order(
    history: &[Call],
    key: &Key,
    observations: &[Observation],
    is_linearizable: bool,
) -> CheckResult {
    for later in observations {
        let seen_length = later.length - usize::from(later.is_append);
        let call = &history[later.call_index];
        // A retry returns the link of its request, whose first call is checked as the append.
        if call.get_saved_write().is_some() && !later.is_append {
            continue;
        }
        for earlier in observations
            .iter()
            .filter(|earlier| earlier.end_index <= later.call_index && earlier.length > seen_length)
        {
            let description = format!(
                "call {} saw {seen_length} links of {key:?} after call {} had seen {}",
                later.call_index, earlier.call_index, earlier.length
            );
            ensure!(history[earlier.call_index].session != call.session, MonotonicReads, "{description}");
            ensure!(call.is_labelled_stale() || !is_linearizable, Linearizability, "{description}");
        }
    }
    Ok(())
}

/// `chains` is sorted by owner and key.
fn list_covered_chains<'a>(
    chains: &[ChainEntry<'a>],
    owner: LabId,
    page: &ProvedPage,
) -> impl Iterator<Item = ChainEntry<'a>> {
    let first_index =
        chains.partition_point(|((other, key), _)| (*other, key.as_bytes()) < (owner, &page.covered.start));
    let is_covered =
        move |((other, key), _): &ChainEntry| *other == owner && page.covered.contains(key.as_bytes());
    chains[first_index..].iter().copied().take_while(is_covered)
}

fn check_page(
    index: usize,
    call: &Call,
    page: &ProvedPage,
    chains: &[ChainEntry],
    threat: Threat,
) -> CheckResult {
    let Action::Read(read, options) = &call.action else { return Ok(()) };
    // The history of a forked shard stays readable, without a quorum.
    let may_be_stale = options.consistency == Consistency::AllowStale
        || matches!(
            (read, options.consistency, threat),
            (Read::History(_), Consistency::Fresh, Threat::LyingOwner)
        );
    ensure!(may_be_stale || !page.is_stale, Linearizability, "call {index} returned a page without a quorum");
    let (is_covered, includes_deleted) = match read {
        Read::Get(key) | Read::History(key) => (page.covered.contains(key.as_bytes()), true),
        Read::Range { range, .. } | Read::Changes { range, .. } => {
            let end = page.next_start.as_ref().or(range.end.as_ref());
            (page.covered.start == range.start && page.covered.end.as_ref() == end, options.include_deleted)
        }
    };
    ensure!(is_covered, CompleteRanges, "the page of call {index} covers only {:?}", page.covered);
    let link_limit = if matches!(read, Read::History(_)) { usize::MAX } else { 1 };
    let expected: Vec<_> = list_covered_chains(chains, call.owner, page)
        .flat_map(|(_, chain)| chain[..count_visible_links(chain, page)].iter().rev().take(link_limit))
        .filter(|link| {
            (link.is_live || includes_deleted)
                && Some(link.counter.commit.sequence) > page.query.changed_since
        })
        .collect();
    let actual: Vec<_> = page.records.iter().map(|record| &record.header).collect();
    let format_links = |links: &[&RecordHeader]| {
        Vec::from_iter(links.iter().map(|link| format!("{:?}@{}", link.key, link.counter)))
    };
    ensure!(
        actual == expected,
        CompleteRanges,
        "call {index} returned {:?}, expected {:?}",
        format_links(&actual),
        format_links(&expected)
    );
    for record in &page.records {
        let needs_value = record.header.is_live && !options.headers_only && link_limit == 1;
        let is_valid = record.value.as_ref().map_or(!needs_value, |value| record.header.matches_value(value));
        ensure!(
            is_valid,
            Authenticity,
            "call {index} returned a wrong or missing value for {:?}",
            record.header.key
        );
    }
    Ok(())
}

fn count_visible_links(chain: &[RecordHeader], page: &ProvedPage) -> usize {
    chain.partition_point(|link| link.counter.commit <= page.head.head.counter)
}
