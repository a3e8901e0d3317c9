//! Compares every head that a node sees with its log at that sequence, and stops forked shards.

use std::{cmp::Reverse, collections::BTreeSet};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use super::LocalShard;
use crate::{context::Context, gossip::Gossip, message::PeerMessage, unlogged_heads::HeadSource};

/// An owner can sign forks of any number of terms.
const MAX_FORKS_PER_SHARD: usize = 64;

impl LocalShard {
    /// Publishes and returns evidence if `head`, of this shard or an ancestor, contradicts the log or an unlogged head.
    pub fn compare_head(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Option<Evidence> {
        if let Some(evidence) = compare_with_unlogged_heads(context, gossip, head) {
            self.add_evidence(context, &evidence);
            return Some(evidence);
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
        if !fork.stops_shard(self.descriptor(), fork.term())
            || self.find_fork(fork.term()).is_some()
            || self.has_retired_non_writer_signer(context, fork)
        {
            return;
        }
        if self.forks.len() == MAX_FORKS_PER_SHARD {
            // The last one is then of the highest term that the shard has not reached, or else of the oldest one.
            let get_term = |evidence: &Evidence| evidence.as_fork().map(Fork::term);
            self.forks.sort_by_key(|evidence| {
                (
                    get_term(evidence).filter(|term| *term > self.promise_state.term()),
                    Reverse(get_term(evidence)),
                )
            });
            self.forks.pop();
        }
        self.forks.push(evidence.clone());
        if let Some(refusal) = self.get_stop_refusal(context) {
            self.stop_writer(context, "the shard forked");
            self.refuse_waiting_requests(context, &refusal);
        }
    }

    pub(super) fn tick_forks(&mut self, context: &Context) {
        let mut forks = std::mem::take(&mut self.forks);
        forks.retain(|evidence| {
            evidence.as_fork().is_some_and(|fork| !self.has_retired_non_writer_signer(context, fork))
        });
        self.forks = forks;
    }

    /// Keeps the tail's heads from `first_sequence` on, which are about to leave the log.
    pub(super) fn keep_tail_heads(&self, context: &mut Context, first_sequence: u64) {
        let state = self.get_state(context);
        let sequences = first_sequence.max(self.get_settled_length(context))..state.next_sequence();
        for head in Vec::from_iter(sequences.filter_map(|sequence| state.get_tail_head(sequence).cloned())) {
            context.keep_head(&head, HeadSource::Log);
        }
    }

    /// Has the other replicas compare `head`, which is in this node's log, with theirs.
    pub(super) fn forward_head(&self, context: &mut Context, head: Signed<Head>) {
        // After a move, the other side of the fork may be known only to another replaced replica.
        let replicas = context
            .shard_registry
            .get_shard(&head.shard)
            .into_iter()
            .flat_map(|shard| shard.descriptor.replicas);
        for peer in BTreeSet::from_iter(replicas.map(|replica| replica.node).chain(self.list_peers(context)))
        {
            context.send_message(peer, PeerMessage::CompareHeads(vec![head.clone()]));
        }
    }

    /// Returns the `branch` of this member's promise.
    pub(super) fn list_branch_hashes(&self, context: &Context) -> Vec<Hash> {
        let last_term = self.get_quorum_head(context).map(|head| head.counter.term);
        if self.list_forked_terms().all(|term| Some(term) < last_term) {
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

    /// Returns the evidence of a fork after which the owner has not resumed the shard.
    pub(super) fn find_stopping_fork(&self, context: &Context) -> Option<&Evidence> {
        self.find_stopping_fork_since(context, self.get_quorum_head(context).map(|head| head.counter.term))
    }

    /// Returns the evidence of a reached fork in the era of `first_term` or in a later one.
    pub(super) fn find_stopping_fork_since(
        &self,
        context: &Context,
        first_term: Option<Term>,
    ) -> Option<&Evidence> {
        self.find_reached_fork(context, |term| Some(term.era()) >= first_term.map(Term::era))
    }

    /// Returns the evidence of a fork in a selected term up to the promised one. No resumption may ever pass a later
    /// term. The key of a retired node may be stolen, so it counts only in a term that this node wrote, and only until a
    /// later term is certified.
    pub(super) fn find_reached_fork(
        &self,
        context: &Context,
        is_selected: impl Fn(Term) -> bool,
    ) -> Option<&Evidence> {
        let is_reached = |fork: &Fork| {
            is_selected(fork.term())
                && fork.term() <= self.promise_state.term()
                && fork.list_retired_signers(&context.membership).all(|node| {
                    let certified = self
                        .get_state(context)
                        .settled()
                        .map(|settled| &settled.head)
                        .into_iter()
                        .chain(self.shard.base());
                    certified.map(|head| head.counter.term).max() <= Some(fork.term())
                        && self.find_term_writer(context, fork.term()) == Some(node)
                })
        };
        self.forks.iter().find(|evidence| evidence.as_fork().is_some_and(is_reached))
    }

    /// Returns whether a fork makes replicas refuse the commits of `term`.
    pub(super) fn is_stopped_term(&self, context: &Context, term: Term) -> bool {
        self.find_fork(term).is_some() || self.find_stopping_fork_since(context, Some(term)).is_some()
    }

    pub(super) fn list_forked_terms(&self) -> impl Iterator<Item = Term> {
        self.forks.iter().filter_map(Evidence::as_fork).map(Fork::term)
    }

    /// Returns why the shard serves neither writes nor current reads.
    pub(super) fn get_stop_refusal(&self, context: &Context) -> Option<Refusal> {
        self.find_stopping_fork(context)
            .cloned()
            .map(Refusal::Forked)
            .or_else(|| context.require_current_shard(self.shard.id).err())
    }

    /// Returns whether a retired node signed a head of `fork` in another writer's term. No log accepts such a head.
    fn has_retired_non_writer_signer(&self, context: &Context, fork: &Fork) -> bool {
        self.find_term_writer(context, fork.term())
            .is_some_and(|writer| fork.list_retired_signers(&context.membership).any(|node| node != writer))
    }

    fn find_term_writer(&self, context: &Context, term: Term) -> Option<NodeId> {
        let mut heads = self.get_state(context).term_heads().iter().rev().chain(self.shard.base());
        let writer = heads.find(|head| head.counter.term == term).map(|head| head.signer);
        writer.or_else(|| self.promise_state.find_writer(term)).map(|writer| writer.node)
    }
}

/// Publishes and returns evidence if an unlogged head has the counter of `head` and differs from it.
pub(crate) fn compare_with_unlogged_heads(
    context: &mut Context,
    gossip: &mut Gossip,
    head: &Signed<Head>,
) -> Option<Evidence> {
    let find_descriptor = |head: &Head| {
        let descriptor = context.shard_registry.get_shard(&head.shard)?.descriptor.clone();
        let signer = head.signer.node;
        (signer.lab == descriptor.owner && context.membership.is_known_node(&signer)).then_some(descriptor)
    };
    // Both halves of a split continue the same term, so their counters coincide.
    let (other, descriptor) = context.unlogged_heads.list_heads_at(head.counter).find_map(|other| {
        let (first, second) = (find_descriptor(head)?, find_descriptor(other)?);
        let is_fork = other.payload != head.payload
            && first.owner == second.owner
            && first.range.overlaps(&second.range);
        (is_fork && is_enforced(Rule::CompareHeads)).then_some((other, first))
    })?;
    // One item per pair of heads would displace the evidence of other terms from the bounded evidence set.
    if let Some(known) = gossip.find_fork(&descriptor, head.counter.term) {
        return Some(known.clone());
    }
    publish_fork(context, gossip, [other.clone(), head.clone()], Conflict::SameCounter)
}

fn publish_fork(
    context: &mut Context,
    gossip: &mut Gossip,
    heads: [Signed<Head>; 2],
    conflict: Conflict,
) -> Option<Evidence> {
    let [first, second] = heads.map(|head| {
        Some(Branch { descriptor: context.shard_registry.get_shard(&head.shard)?.descriptor.clone(), head })
    });
    let mut evidence = Evidence::new_fork([first?, second?], conflict);
    evidence.attach_signer_proofs(&context.membership);
    gossip.publish_evidence(context, evidence.clone()).ok().map(|_| evidence)
}
