//! Compares every head that a node sees with its log at that sequence, and stops forked shards.

use std::collections::BTreeSet;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use super::{LocalShard, log::ShardLog};
use crate::{context::Context, gossip::Gossip, message::PeerMessage, unlogged_heads::HeadSource};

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
        if let Some(known) = self.forks.find_fork(term) {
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
        let log = ShardLog::new(context, &self.shard, self.base_holders.as_deref());
        if !self.forks.add_evidence(log, &self.promise_state, evidence) {
            return;
        }
        if let Some(refusal) = self.get_stop_refusal(context) {
            self.stop_writer(context, "the shard forked");
            self.refuse_waiting_requests(context, &refusal);
        }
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

    pub(super) fn tick_forks(&mut self, context: &Context) {
        let log = ShardLog::new(context, &self.shard, self.base_holders.as_deref());
        self.forks.remove_void_forks(log, &self.promise_state);
    }

    pub(super) fn find_stopping_fork(&self, context: &Context) -> Option<&Evidence> {
        self.forks.find_stopping_fork(self.get_log(context), &self.promise_state)
    }

    /// Returns whether a fork keeps this replica from replaying commits of `term`. An unverified log first replays the
    /// term start, as if that had arrived before the evidence. It could otherwise neither be verified nor be stopped.
    pub(super) fn refuses_commits(&self, context: &Context, term: Term) -> bool {
        self.forks.is_stopped_term(self.get_log(context), &self.promise_state, term)
            && (term <= self.promise_state.term() || !self.recovery.is_log_unverified())
    }

    /// Returns why the shard serves neither writes nor current reads.
    pub(super) fn get_stop_refusal(&self, context: &Context) -> Option<Refusal> {
        self.find_stopping_fork(context)
            .cloned()
            .map(Refusal::Forked)
            .or_else(|| context.require_current_shard(self.shard.id).err())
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
