//! Compares every head that a node sees with its log at that sequence, and stops forked shards.

use jesper_types::{
    sabotage::{Rule, is_enforced},
    wire::Refusal,
    *,
};

use super::LocalShard;
use crate::{context::Context, gossip::Gossip};

impl LocalShard {
    /// Publishes and returns evidence if `head`, of this shard or an ancestor, contradicts the log.
    pub fn compare_head(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Option<Evidence> {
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

    pub(super) fn find_fork(&self, term: Term) -> Option<&Evidence> {
        self.forks.iter().find(|evidence| evidence.as_fork().is_some_and(|fork| fork.term() == term))
    }

    /// Returns the evidence of a fork that no later term has resumed.
    pub(super) fn find_stopping_fork(&self, context: &Context) -> Option<&Evidence> {
        let is_current =
            |fork: &Fork| Some(fork.term()) >= self.get_voting_head(context).map(|head| head.counter.term);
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
