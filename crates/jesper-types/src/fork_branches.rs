//! The branches of a fork that may be saved. A saved head had three replicas as holders, so it is known from the
//! promises unless replicas are permanently removed: each permanently removed replica may have held any branch.

use crate::{Hash, Head, Promise, QUORUM_SIZE, REPLICA_COUNT, Signed, Term};

/// The hashes of consecutive heads of one log. It is never empty.
#[derive(Clone, Copy)]
pub struct LogSuffix<'a> {
    first_sequence: u64,
    hashes: &'a [Hash],
}

impl<'a> LogSuffix<'a> {
    /// Returns the branch of `promise`, if it has one.
    pub fn from_promise(promise: &'a Promise) -> Option<Self> {
        let earlier_count = promise.branch.len().checked_sub(1)? as u64;
        let first_sequence = promise.last_head.as_ref()?.counter.sequence.checked_sub(earlier_count)?;
        Some(Self { first_sequence, hashes: &promise.branch })
    }

    pub fn get_hash(&self, sequence: u64) -> Option<Hash> {
        self.hashes.get(usize::try_from(sequence.checked_sub(self.first_sequence)?).ok()?).copied()
    }

    pub fn find_sequence(&self, hash: &Hash) -> Option<u64> {
        Some(self.first_sequence + self.hashes.iter().position(|own| own == hash)? as u64)
    }

    fn contains_entry(&self, (sequence, hash): (u64, Hash)) -> bool {
        self.get_hash(sequence) == Some(hash)
    }

    /// Returns the sequence and the hash of the last head.
    pub fn get_last_entry(&self) -> (u64, Hash) {
        let index = self.hashes.len() - 1;
        (self.first_sequence + index as u64, self.hashes[index])
    }
}

/// Returns whether the promises of all remaining replicas permit resuming from `adopted`.
pub fn is_resumable_head(adopted: Option<&Head>, promises: &[&Signed<Promise>]) -> bool {
    adopted.is_some_and(|adopted| {
        let entry = (adopted.counter.sequence, adopted.compute_hash());
        promises.iter().all(|promise| get_last_term(promise) <= Some(adopted.counter.term))
            && list_possibly_saved(promises).iter().any(|branch| branch.get_last_entry() == entry)
    })
}

/// Lists the branches, each up to its last head that may be saved. None of them is a prefix of another.
/// A replica that is missing from `promises` is permanently removed.
pub fn list_possibly_saved<'a>(promises: &[&'a Signed<Promise>]) -> Vec<LogSuffix<'a>> {
    let required_count = (QUORUM_SIZE - 1).saturating_sub(REPLICA_COUNT.saturating_sub(promises.len()));
    let promises = Vec::from_iter(promises.iter().filter(|promise| promise.last_head.is_some()));
    let logs: Option<Vec<_>> = promises.iter().map(|promise| LogSuffix::from_promise(promise)).collect();
    let logs = logs.unwrap_or_default();
    // A branch starts at its member's last certified head, or at sequence 0 if it has none.
    let certified =
        logs.iter().map(|log| (log.first_sequence, log.hashes[0])).filter(|entry| entry.0 > 0).max();
    let may_be_saved = |prefix: &LogSuffix| {
        let last = prefix.get_last_entry();
        certified.is_none_or(|certified| prefix.contains_entry(certified))
            && (Some(last) == certified
                || logs.iter().filter(|log| log.contains_entry(last)).count() >= required_count)
    };
    let last_term = promises.iter().filter_map(|promise| get_last_term(promise)).max();
    let current = logs.iter().zip(&promises).filter(|(_, promise)| get_last_term(promise) == last_term);
    if current.clone().count() < required_count {
        // No head of the last term is saved, so the other promises support any of them.
        return Vec::new();
    }
    let mut prefixes = Vec::from_iter(current.filter_map(|(log, _)| {
        (1..=log.hashes.len())
            .map(|length| LogSuffix { hashes: &log.hashes[..length], ..*log })
            .rfind(may_be_saved)
    }));
    prefixes.sort_by_key(LogSuffix::get_last_entry);
    let mut branches: Vec<LogSuffix> = Vec::new();
    for prefix in prefixes.into_iter().rev() {
        if !branches.iter().any(|branch| branch.contains_entry(prefix.get_last_entry())) {
            branches.push(prefix);
        }
    }
    branches
}

fn get_last_term(promise: &Promise) -> Option<Term> {
    promise.get_last_counter().map(|counter| counter.term)
}
