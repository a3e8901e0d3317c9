//! The read quorum rule as a pure function of the members' votes.

use jesper_types::{
    Counter, QUORUM_SIZE, REPLICA_COUNT,
    fault_injection::{Rule, is_enforced},
    wire::Freshness,
};

/// Returns the lowest counter that a certified head needs to be fresh, or `None` without enough votes.
///
/// Four replicas must report nothing newer than the head. `signer_vote`, the vote of the node that
/// signed the head, replaces one of them only if none of the four has promised a later term. For a reader of another
/// lab, a read barrier has proved that vote.
pub(super) fn compute_required_counter(
    replica_votes: &[Option<Freshness>; REPLICA_COUNT],
    signer_vote: Option<Freshness>,
) -> Option<Counter> {
    let select_lowest = |count: usize, get_bound: fn(Freshness) -> Counter| {
        let mut bounds = replica_votes.map(|vote| vote.map(get_bound));
        bounds.sort_unstable();
        bounds.into_iter().flatten().nth(count - 1)
    };
    let without_signer = select_lowest(QUORUM_SIZE, |vote| vote.counter);
    let with_signer = signer_vote
        .and_then(|vote| Some(select_lowest(QUORUM_SIZE - 1, include_promise)?.max(include_promise(vote))));
    without_signer.into_iter().chain(with_signer).min()
}

fn include_promise(vote: Freshness) -> Counter {
    let term_start = Counter { term: vote.promised_term, sequence: 0 };
    if is_enforced(Rule::OwnerReadVote) { vote.counter.max(term_start) } else { vote.counter }
}

#[cfg(test)]
mod tests {
    use jesper_types::Term;

    use super::*;

    fn create_counter(term: u64, sequence: u64) -> Counter {
        Counter { term: Term { number: term, nonce: 0 }, sequence }
    }

    fn create_vote(sequence: u64, promised_term: u64) -> Option<Freshness> {
        let promised_term = create_counter(promised_term, 0).term;
        Some(Freshness { counter: create_counter(1, sequence), promised_term, ..Freshness::default() })
    }

    #[test]
    fn one_inflated_vote_of_five_is_ignored() {
        let votes = [3, u64::MAX, 5, 4, 1].map(|sequence| create_vote(sequence, 9));
        assert_eq!(compute_required_counter(&votes, None), Some(create_counter(1, 5)));
    }

    #[test]
    fn three_replicas_need_the_signer() {
        let votes = [create_vote(3, 1), None, create_vote(2, 1), None, create_vote(3, 1)];
        assert_eq!(compute_required_counter(&votes, None), None);
        assert_eq!(compute_required_counter(&votes, create_vote(4, 1)), Some(create_counter(1, 4)));
    }

    #[test]
    fn signer_does_not_count_once_any_of_the_four_promised_a_later_term() {
        for promising_index in 0..QUORUM_SIZE {
            let get_vote = |index| create_vote(3, 1 + u64::from(index == promising_index));
            let votes = [get_vote(0), get_vote(1), get_vote(2), None, None];
            assert_eq!(compute_required_counter(&votes, get_vote(3)), Some(create_counter(2, 0)));
        }
    }
}
