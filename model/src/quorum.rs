//! The three quorum rules: certificates, failover and reads.
//!
//! Each descriptor's liar receipts every head and reports any head, so it adds one to every count.

use crate::config::{Config, Mutation};
use crate::state::{Commit, Head, MAX_TERMS, Member, OWNER_NODE_COUNT, PARENT, Promise, State};

/// Honest members in a quorum of four that includes the liar.
pub const HONEST_QUORUM: usize = 3;

impl State {
    pub fn count_replicas(&self, shard: usize, predicate: impl Fn(&Member) -> bool) -> usize {
        self.nodes[OWNER_NODE_COUNT..].iter().filter(|node| predicate(&node.members[shard])).count()
    }

    /// Returns whether the candidate of `term` can still sign its `TermStart`.
    pub fn is_collecting_promises(&self, shard: usize, term: usize) -> bool {
        let log = &self.shards[shard];
        log.get_commit(Head::new(term, 0)).is_none()
            && log
                .get_writer(term)
                .is_some_and(|node| self.nodes[node].members[shard].get_promised_term() == term)
    }

    pub fn has_certificate(&self, shard: usize, head: Head) -> bool {
        let has_receipted = |member: &Member| member.receipts.contains(head);
        let signer = &self.nodes[self.shards[shard].get_signer(head)].members[shard];
        self.count_replicas(shard, has_receipted) + usize::from(has_receipted(signer)) >= HONEST_QUORUM
    }
}

impl Config {
    /// Returns whether some quorum of the promises for `term` reports nothing above `adopted`.
    pub(crate) fn can_adopt(&self, state: &State, shard: usize, term: usize, adopted: Head) -> bool {
        let log = &state.shards[shard];
        let is_at_seal = shard != PARENT && adopted == log.base;
        let get_promise =
            |member: &Member| member.promises[term].filter(|promise| promise.last_head <= adopted);
        if state.count_replicas(shard, |member| get_promise(member).is_some()) >= HONEST_QUORUM
            || is_at_seal && self.has_mutation(Mutation::SkipSuccessorFailover)
        {
            return true;
        }
        let is_any_node_allowed = is_at_seal && self.has_mutation(Mutation::AnyOwnerNodePromises);
        // The owner's promise is a bit set of its nodes: the signer, and each node that a counted promise names.
        (1..1usize << OWNER_NODE_COUNT).any(|participants| {
            let is_participant = |node: usize| participants >> node & 1 == 1;
            let names_only_participants = |promise: Promise| {
                (adopted.get_term() + 1..MAX_TERMS)
                    .filter(|later| promise.earlier_terms >> later & 1 == 1)
                    .all(|later| log.get_writer(later).is_some_and(is_participant))
            };
            let is_counted = |member: &Member| get_promise(member).is_some_and(names_only_participants);
            (is_any_node_allowed || is_participant(log.get_signer(adopted)))
                && (0..OWNER_NODE_COUNT)
                    .all(|node| !is_participant(node) || is_counted(&state.nodes[node].members[shard]))
                && state.count_replicas(shard, is_counted) >= HONEST_QUORUM - 1
        })
    }

    /// Returns whether a read of `key` that starts now can return the certified `head`.
    pub(crate) fn can_serve(&self, state: &State, shard: usize, head: Head, key: u8) -> bool {
        let log = &state.shards[shard];
        if log.find_last_commit(head, Commit::Seal).is_some() {
            return false;
        }
        let has_nothing_newer = |member: &Member| {
            let has_newer = |commit| log.find_last_commit(member.last_head, commit) > Some(head);
            member.is_active
                && !has_newer(Commit::Put { key })
                && (!has_newer(Commit::Seal) || self.has_mutation(Mutation::HideSealFromReads))
        };
        let is_in_term =
            |member: &Member| has_nothing_newer(member) && member.get_promised_term() <= head.get_term();
        let is_any_node_allowed =
            shard != PARENT && head == log.base && self.has_mutation(Mutation::AnyOwnerNodeAnswersReads);
        let has_owner_reply = (0..OWNER_NODE_COUNT).any(|node| {
            (is_any_node_allowed || node == log.get_signer(head))
                && is_in_term(&state.nodes[node].members[shard])
        });
        state.count_replicas(shard, has_nothing_newer) >= HONEST_QUORUM
            || has_owner_reply && state.count_replicas(shard, is_in_term) >= HONEST_QUORUM - 1
    }
}
