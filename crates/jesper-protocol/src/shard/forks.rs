//! Compares every head that a node sees with its log at that sequence, and stops forked shards.

use std::collections::BTreeSet;

use jesper_types::{
    sabotage::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use super::LocalShard;
use crate::{SECOND, context::Context, gossip::Gossip, message::PeerMessage};

const MAX_DISCARDED_HEADS: usize = 32;
const DISCARDED_HEAD_LIFETIME: u64 = 30 * SECOND;
const DISCARDED_HEAD_INTERVAL: u64 = 2 * SECOND;

/// Uncertified heads that recently left the log. Each may be one side of a fork.
#[derive(Clone, Default)]
pub(crate) struct DiscardedHeads {
    heads: Vec<(Signed<Head>, Timestamp)>,
    compared_at: Timestamp,
}

impl LocalShard {
    /// Publishes and returns evidence if `head`, of this shard or an ancestor, contradicts the log.
    pub fn compare_head(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Option<Evidence> {
        for (discarded, _) in &self.discarded_heads.heads {
            if (discarded.shard, discarded.counter) == (head.shard, head.counter) {
                self.compare_head_pair(context, gossip, discarded, head);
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

    pub fn add_evidence(&mut self, context: &mut Context, evidence: &Evidence) {
        let Some(fork) = evidence.as_fork() else { return };
        if !fork.stops_shard(self.descriptor(), fork.term()) || self.find_fork(fork.term()).is_some() {
            return;
        }
        self.forks.push(evidence.clone());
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
        if first.payload != second.payload && is_enforced(Rule::CompareHeads) {
            publish_fork(context, gossip, [first.clone(), second.clone()], Conflict::SameCounter);
        }
    }

    /// Remembers the tail's heads from `first_sequence` on, which are about to leave the log.
    pub(super) fn remember_tail(&mut self, context: &Context, first_sequence: u64) {
        let state = self.get_state(context);
        let sequences = first_sequence.max(self.get_settled_length(context))..state.next_sequence();
        let heads = &mut self.discarded_heads.heads;
        for head in sequences.filter_map(|sequence| state.get_tail_head(sequence)) {
            if heads.len() < MAX_DISCARDED_HEADS && heads.iter().all(|(known, _)| known != head) {
                heads.push((head.clone(), context.now));
            }
        }
    }

    /// Compares the discarded heads with the log that replaced them, and has the co-replicas do the same.
    pub(super) fn tick_forks(&mut self, context: &mut Context, gossip: &mut Gossip) {
        if self.catch_up.is_importing()
            || !context.poll_interval(&mut self.discarded_heads.compared_at, DISCARDED_HEAD_INTERVAL)
        {
            return;
        }
        for (head, discarded_at) in std::mem::take(&mut self.discarded_heads.heads) {
            self.compare_head(context, gossip, &head);
            if self.has_head(context, &head) || self.find_fork(head.counter.term).is_some() {
                continue;
            }
            // After a move, the other side of the fork may be known only to another replaced replica.
            let replicas = context
                .directory
                .get_shard(&head.shard)
                .into_iter()
                .flat_map(|shard| shard.descriptor.replicas);
            let peers: BTreeSet<_> =
                replicas.map(|replica| replica.node).chain(self.list_peers(context)).collect();
            for peer in peers {
                context.send(peer, PeerMessage::CompareHead(Box::new(head.clone())));
            }
            if !context.has_elapsed(discarded_at, DISCARDED_HEAD_LIFETIME) {
                self.discarded_heads.heads.push((head, discarded_at));
            }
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
