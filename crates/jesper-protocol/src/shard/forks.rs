//! Compares every head that a node sees with its log at that sequence, and stops forked shards.

use std::collections::BTreeSet;

use jesper_types::{
    sabotage::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use super::LocalShard;
use crate::{SECOND, context::Context, gossip::Gossip, message::PeerMessage};

const MAX_UNLOGGED_HEADS: usize = 32;
const UNLOGGED_HEAD_LIFETIME: u64 = 30 * SECOND;
const UNLOGGED_HEAD_INTERVAL: u64 = 2 * SECOND;
/// A commit that arrives ahead of the log usually enters it within this time.
const FIRST_COMPARISON_DELAY: u64 = SECOND / 2;

/// Owner-signed heads that recently left the log or could not enter it. Each may be one side of a fork.
#[derive(Clone, Default)]
pub(crate) struct UnloggedHeads(Vec<UnloggedHead>);

#[derive(Clone)]
struct UnloggedHead {
    head: Signed<Head>,
    source: HeadSource,
    added_at: Timestamp,
    compared_at: Option<Timestamp>,
}

/// Each source has its own limit, so that heads from other nodes cannot displace those from the log.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum HeadSource {
    /// Its sender also informs the other replicas.
    Report,
    /// Another replica may know the signer.
    UnknownSigner,
    Commit,
    Tail,
}

impl UnloggedHeads {
    pub(super) fn add_head(&mut self, head: &Signed<Head>, source: HeadSource, now: Timestamp) {
        if let Some(known) = self.0.iter_mut().find(|known| known.head == *head) {
            known.source = known.source.max(source);
        } else if self.0.iter().filter(|known| known.source == source).count() < MAX_UNLOGGED_HEADS {
            self.0.push(UnloggedHead { head: head.clone(), source, added_at: now, compared_at: None });
        }
    }
}

impl LocalShard {
    /// Publishes and returns evidence if `head`, of this shard or an ancestor, contradicts the log.
    pub fn compare_head(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Option<Evidence> {
        for UnloggedHead { head: known, .. } in &self.unlogged_heads.0 {
            if (known.shard, known.counter) == (head.shard, head.counter) {
                self.compare_head_pair(context, gossip, known, head);
            }
        }
        let Counter { term, sequence } = head.counter;
        let state = self.get_state(context);
        let head_hash = context
            .ledger
            .get_head_hash(&self.shard.id, sequence)
            .filter(|hash| *hash != head.compute_hash() && is_enforced(Rule::CompareHeads))?;
        let later = state
            .term_heads()
            .iter()
            .find(|own| own.counter.term == term && own.counter.sequence >= sequence)?;
        if let Some(known) = self.find_fork(term) {
            return Some(known.clone());
        }
        let conflict = if later.counter.sequence == sequence {
            Conflict::SameCounter
        } else {
            Conflict::Log {
                head_hash,
                path: context.ledger.prove_head(&self.shard.id, sequence, later.counter.sequence),
            }
        };
        let evidence = publish_fork(context, gossip, [head.clone(), later.clone()], conflict)?;
        self.add_evidence(context, &evidence);
        Some(evidence)
    }

    /// As [`Self::compare_head`], and remembers a head that is ahead of the log for later comparisons.
    pub fn compare_reported_head(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Option<Evidence> {
        if head.counter.sequence >= self.get_state(context).next_sequence()
            && head.verify_signer(self.descriptor(), &context.membership, &context.verifier).is_ok()
        {
            self.unlogged_heads.add_head(head, HeadSource::Report, context.now);
        }
        self.compare_head(context, gossip, head)
    }

    pub fn add_evidence(&mut self, context: &mut Context, evidence: &Evidence) {
        let Some(fork) = evidence.as_fork() else { return };
        if !fork.stops_shard(self.descriptor(), fork.term()) || self.find_fork(fork.term()).is_some() {
            return;
        }
        self.forks.push(evidence.clone());
        if self.may_hold_forked_ancestor(context, fork.term()) {
            self.discard_copy(context);
        }
        if let Some(refusal) = self.get_stop_refusal(context) {
            self.stop_writer(context, "the shard forked");
            self.refuse_waiting_requests(context, &refusal);
        }
    }

    /// Publishes evidence if two heads with one counter, neither of them in the log, differ.
    pub(super) fn compare_head_pair(
        &self,
        context: &mut Context,
        gossip: &mut Gossip,
        first: &Signed<Head>,
        second: &Signed<Head>,
    ) {
        // One item per pair of heads would displace the evidence of other terms from the bounded evidence set.
        let is_known = || {
            let mut forks = gossip.list_evidence().filter_map(|(evidence, _)| evidence.as_fork());
            forks.any(|fork| fork.stops_shard(self.descriptor(), first.counter.term))
        };
        if first.payload != second.payload && is_enforced(Rule::CompareHeads) && !is_known() {
            publish_fork(context, gossip, [first.clone(), second.clone()], Conflict::SameCounter);
        }
    }

    /// Remembers the tail's heads from `first_sequence` on, which are about to leave the log.
    pub(super) fn remember_tail(&mut self, context: &Context, first_sequence: u64) {
        let state = self.get_state(context);
        let sequences = first_sequence.max(self.get_settled_length(context))..state.next_sequence();
        for head in sequences.filter_map(|sequence| state.get_tail_head(sequence)) {
            self.unlogged_heads.add_head(head, HeadSource::Tail, context.now);
        }
    }

    /// Compares the unlogged heads with the log, and has the co-replicas do the same.
    pub(super) fn tick_forks(&mut self, context: &mut Context, gossip: &mut Gossip) {
        if self.catch_up.is_importing() {
            return;
        }
        let mut entries = std::mem::take(&mut self.unlogged_heads.0);
        entries.retain_mut(|UnloggedHead { head, source, added_at, compared_at }| {
            let (start, delay) = compared_at
                .map_or((*added_at, FIRST_COMPARISON_DELAY), |time| (time, UNLOGGED_HEAD_INTERVAL));
            if !context.has_elapsed(start, delay) {
                return true;
            }
            *compared_at = Some(context.now);
            self.compare_head(context, gossip, head);
            if self.has_head(context, head) || self.find_fork(head.counter.term).is_some() {
                return false;
            }
            if *source != HeadSource::Report {
                self.forward_head(context, head);
            }
            !context.has_elapsed(*added_at, UNLOGGED_HEAD_LIFETIME)
        });
        self.unlogged_heads.0 = entries;
    }

    pub fn forward_head(&self, context: &mut Context, head: &Signed<Head>) {
        // After a move, the other side of the fork may be known only to another replaced replica.
        let replicas =
            context.directory.get_shard(&head.shard).into_iter().flat_map(|shard| shard.descriptor.replicas);
        let peers: BTreeSet<_> =
            replicas.map(|replica| replica.node).chain(self.list_peers(context)).collect();
        for peer in peers {
            context.send(peer, PeerMessage::CompareHead(Box::new(head.clone())));
        }
    }

    /// Returns the `branch` of this member's promise.
    pub(super) fn list_branch_hashes(&self, context: &Context) -> Vec<Hash> {
        if self.find_stopping_fork(context).is_none() {
            return Vec::new();
        }
        if !self.has_usable_log(context) {
            return Vec::from_iter(self.shard.base().map(|base| base.compute_hash()));
        }
        let first_sequence = self.get_settled_length(context).saturating_sub(1);
        (first_sequence..)
            .map_while(|sequence| context.ledger.get_head_hash(&self.shard.id, sequence))
            .collect()
    }

    pub(super) fn find_fork(&self, term: Term) -> Option<&Evidence> {
        self.forks.iter().find(|evidence| evidence.as_fork().is_some_and(|fork| fork.term() == term))
    }

    /// Returns the evidence of a fork that no later term has resumed.
    pub(super) fn find_stopping_fork(&self, context: &Context) -> Option<&Evidence> {
        self.find_fork_since(self.get_voting_head(context).map(|head| head.counter))
    }

    /// Returns the evidence of a fork in the term of `counter` or in a later one.
    pub(super) fn find_fork_since(&self, counter: Option<Counter>) -> Option<&Evidence> {
        let is_current = |fork: &Fork| Some(fork.term()) >= counter.map(|counter| counter.term);
        self.forks.iter().find(|evidence| evidence.as_fork().is_some_and(is_current))
    }

    /// Returns why the shard serves neither writes nor current reads.
    pub(super) fn get_stop_refusal(&self, context: &Context) -> Option<Refusal> {
        let divergence = || {
            Refusal::Unavailable(
                "certified heads of different terms diverge, so at least two members lie".into(),
            )
        };
        self.find_stopping_fork(context)
            .cloned()
            .map(Refusal::Forked)
            .or_else(|| self.is_divergent.then(divergence))
    }
}

fn publish_fork(
    context: &mut Context,
    gossip: &mut Gossip,
    heads: [Signed<Head>; 2],
    conflict: Conflict,
) -> Option<Evidence> {
    let [first, second] = heads.map(|head| {
        Some(Branch { descriptor: context.directory.get_shard(&head.shard)?.descriptor.clone(), head })
    });
    let evidence = Evidence::Fork(Box::new(Fork { branches: [first?, second?], conflict }));
    gossip.publish_evidence(context, evidence.clone()).ok().map(|_| evidence)
}
