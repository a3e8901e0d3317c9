//! The evidence of an owner's forks that overlap one shard, and the terms that it stops.

use std::cmp::Reverse;

use jesper_types::*;

use super::{log::ShardLog, promise_state::PromiseState};

/// An owner can sign forks of any number of terms.
const MAX_FORKS_PER_SHARD: usize = 64;

/// Has at most one item per term.
#[derive(Default)]
pub(super) struct ForkSet(Vec<Evidence>);

impl ForkSet {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `evidence` is the first of its term that concerns this shard.
    pub fn add_evidence(&mut self, log: ShardLog, promises: &PromiseState, evidence: &Evidence) -> bool {
        let is_new = evidence.as_fork().is_some_and(|fork| {
            fork.stops_shard(log.descriptor(), fork.term())
                && self.find_fork(fork.term()).is_none()
                && !has_retired_non_writer_signer(log, promises, fork)
        });
        if is_new {
            self.insert(evidence.clone(), promises.term());
        }
        is_new
    }

    /// Removes the forks that a retirement has since shown to be the work of a stolen key.
    pub fn remove_void_forks(&mut self, log: ShardLog, promises: &PromiseState) {
        self.0.retain(|evidence| {
            evidence.as_fork().is_some_and(|fork| !has_retired_non_writer_signer(log, promises, fork))
        });
    }

    pub fn find_fork(&self, term: Term) -> Option<&Evidence> {
        self.0.iter().find(|evidence| evidence.as_fork().is_some_and(|fork| fork.term() == term))
    }

    pub fn list_forked_terms(&self) -> impl Iterator<Item = Term> {
        self.0.iter().filter_map(Evidence::as_fork).map(Fork::term)
    }

    /// Returns the evidence of a fork after which the owner has not resumed the shard.
    pub fn find_stopping_fork(&self, log: ShardLog, promises: &PromiseState) -> Option<&Evidence> {
        self.find_stopping_fork_since(log, promises, log.get_quorum_head().map(|head| head.counter.term))
    }

    /// Returns the evidence of a reached fork in the era of `first_term` or in a later one.
    pub fn find_stopping_fork_since(
        &self,
        log: ShardLog,
        promises: &PromiseState,
        first_term: Option<Term>,
    ) -> Option<&Evidence> {
        self.find_reached_fork(log, promises, |term| Some(term.era()) >= first_term.map(Term::era))
    }

    /// Returns the evidence of a fork in a selected term up to the promised one. No resumption may ever pass a later
    /// term. The key of a retired node may be stolen, so it counts only in a term that this node wrote, and only until a
    /// later term is certified.
    pub fn find_reached_fork(
        &self,
        log: ShardLog,
        promises: &PromiseState,
        is_selected: impl Fn(Term) -> bool,
    ) -> Option<&Evidence> {
        let is_reached = |fork: &Fork| {
            is_selected(fork.term())
                && fork.term() <= promises.term()
                && fork.list_retired_signers(log.membership).all(|node| {
                    let certified = log
                        .get_state()
                        .settled()
                        .map(|settled| &settled.head)
                        .into_iter()
                        .chain(log.shard.base());
                    certified.map(|head| head.counter.term).max() <= Some(fork.term())
                        && find_term_writer(log, promises, fork.term()) == Some(node)
                })
        };
        self.0.iter().find(|evidence| evidence.as_fork().is_some_and(is_reached))
    }

    /// Returns whether a fork makes replicas refuse the commits of `term`.
    pub fn is_stopped_term(&self, log: ShardLog, promises: &PromiseState, term: Term) -> bool {
        self.find_fork(term).is_some() || self.find_stopping_fork_since(log, promises, Some(term)).is_some()
    }

    /// Returns the `branch` of this member's promise.
    pub fn list_branch_hashes(&self, log: ShardLog) -> Vec<Hash> {
        let last_term = log.get_quorum_head().map(|head| head.counter.term);
        if self.list_forked_terms().all(|term| Some(term) < last_term) {
            return Vec::new();
        }
        if !log.has_usable_log() {
            return Vec::from_iter(log.shard.base().map(|base| base.compute_hash()));
        }
        let first_sequence = log.get_settled_length().saturating_sub(1);
        (first_sequence..).map_while(|sequence| log.ledger.get_head_hash(&log.shard.id, sequence)).collect()
    }

    /// Returns the first term number from `number` on whose era has no fork.
    pub fn skip_forked_eras(&self, mut number: u64) -> u64 {
        while let era = (Term { number, nonce: 0 }).era()
            && self.list_forked_terms().any(|term| term.era() == era)
            && let Some(next) = (era + 1).checked_mul(Term::ERA_LENGTH)
        {
            number = next;
        }
        number
    }

    fn insert(&mut self, evidence: Evidence, promised_term: Term) {
        if self.0.len() == MAX_FORKS_PER_SHARD {
            // The last one is then of the highest term that the shard has not reached, or else of the oldest one.
            self.0.sort_by_key(|evidence| {
                let term = evidence.as_fork().map(Fork::term);
                (term.filter(|term| *term > promised_term), Reverse(term))
            });
            self.0.pop();
        }
        self.0.push(evidence);
    }
}

/// Returns whether a retired node signed a head of `fork` in another writer's term. No log accepts such a head.
fn has_retired_non_writer_signer(log: ShardLog, promises: &PromiseState, fork: &Fork) -> bool {
    find_term_writer(log, promises, fork.term())
        .is_some_and(|writer| fork.list_retired_signers(log.membership).any(|node| node != writer))
}

fn find_term_writer(log: ShardLog, promises: &PromiseState, term: Term) -> Option<NodeId> {
    let mut heads = log.get_state().term_heads().iter().rev().chain(log.shard.base());
    let writer = heads.find(|head| head.counter.term == term).map(|head| head.signer);
    writer.or_else(|| promises.find_writer(term)).map(|writer| writer.node)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::*;

    fn build_forks(term_numbers: impl IntoIterator<Item = u64>, promised_number: u64) -> ForkSet {
        let descriptor = TestLineage::new().shard.descriptor.clone();
        let mut forks = ForkSet::default();
        for number in term_numbers {
            let head = build_head(descriptor.replicas[0], build_counter(number, 0));
            let branch = Branch { descriptor: descriptor.clone(), head };
            forks.insert(
                Evidence::new_fork([branch.clone(), branch], Conflict::SameCounter),
                build_term(promised_number),
            );
        }
        forks
    }

    #[test]
    fn forks_of_unreached_terms_displace_no_fork_of_a_reached_one() {
        let forks = build_forks(1..200, 1);
        assert_eq!(forks.list_forked_terms().count(), MAX_FORKS_PER_SHARD);
        assert!(forks.find_fork(build_term(1)).is_some());
    }

    #[test]
    fn the_oldest_reached_fork_is_displaced_first() {
        let forks = build_forks(0..=MAX_FORKS_PER_SHARD as u64, 1000);
        assert_eq!(forks.list_forked_terms().min(), Some(build_term(1)));
    }

    #[test]
    fn a_resumption_skips_each_forked_era() {
        let forks = build_forks([5, Term::ERA_LENGTH + 5], 5);
        assert_eq!(forks.skip_forked_eras(6), 2 * Term::ERA_LENGTH);
        assert_eq!(forks.skip_forked_eras(2 * Term::ERA_LENGTH + 1), 2 * Term::ERA_LENGTH + 1);
    }
}
