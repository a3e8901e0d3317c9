//! Lies that pass every signature check, because they reuse what honest nodes have signed or sent.

use std::sync::Arc;

use jesper_protocol::{ShardMessage, message::FetchReply};
use jesper_types::{Commit, Member, Promise, ShardId, Term, wire::Request};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};

use crate::{config::choose_value, simulation::Simulation};

impl Simulation {
    /// Delivers a commit that a writer once signed, and may have abandoned, to a random node.
    pub fn deliver_old_commit(&mut self) {
        let index = self.choose_node(|_| true);
        let commits = self.statements.commits.values();
        let owned = commits.filter(|commit| commit.head.signer.node.lab == self.pool.labs[0].id);
        if let Some(commit) = owned.choose(&mut self.rng).cloned() {
            self.submit_request(index, Request::Deliver(commit));
        }
    }

    /// Makes `promise` report any head of a lower term, and possibly name an earlier writer that does not exist.
    pub fn exaggerate_promise(&mut self, promise: &mut Promise) {
        let commit =
            self.choose_commit(promise.shard).filter(|commit| commit.head.counter.term < promise.term);
        promise.last_head = commit.map(|commit| commit.head.clone());
        promise.branch.extend(promise.last_head.iter().map(|head| head.compute_hash()));
        let writer = Member { incarnation: 1, ..promise.candidate };
        promise.earlier_terms.extend(self.rng.random_bool(0.3).then_some((writer, promise.term)));
    }

    /// Fills a report or a fetch reply of `shard` with other nodes' statements.
    pub fn substitute_statements(&mut self, shard: ShardId, message: &mut ShardMessage) {
        match message {
            ShardMessage::Probe(report) | ShardMessage::Report(report) => {
                let report = Arc::make_mut(report);
                let number = choose_value(&mut self.rng, [0, report.promised_term.number + 1, u64::MAX]);
                report.promised_term = Term { number, nonce: 0 };
                report.last_head = self.choose_commit(shard).map(|commit| commit.head.clone());
                (report.is_forked, report.is_disk_full) = self.rng.random();
            }
            ShardMessage::Fetched { reply, .. } => {
                let Some(replies) = self.statements.fetch_replies.get(&shard) else { return };
                let mut other = replies.choose(&mut self.rng).expect("a list is never empty").clone();
                if let (FetchReply::Tail { anchor, .. }, FetchReply::Tail { anchor: own, .. }) =
                    (&mut other, &*reply)
                    && self.rng.random()
                {
                    anchor.clone_from(own);
                }
                *reply = other;
            }
            _ => {}
        }
    }

    fn choose_commit(&mut self, shard: ShardId) -> Option<Arc<Commit>> {
        self.statements
            .commits
            .values()
            .filter(|commit| commit.head.shard == shard)
            .choose(&mut self.rng)
            .cloned()
    }
}
