//! Checks each head, receipt and promise that a production core signs, before any liar rewrites it.

use std::{collections::BTreeMap, sync::Arc};

use jesper_protocol::{PeerMessage, ShardMessage, message::FetchReply};
use jesper_types::{Commit, Counter, Head, Member, ShardId, Term};

use super::{CheckResult, ensure};
use crate::simulation::Simulation;

#[derive(Default)]
pub struct Statements {
    /// Every commit that a writer has sent.
    pub commits: BTreeMap<(Counter, ShardId), Arc<Commit>>,
    pub fetch_replies: BTreeMap<ShardId, Vec<FetchReply>>,
    /// The heads that the simulator itself has signed.
    pub injected_heads: Vec<Head>,
    promised_terms: BTreeMap<(ShardId, Member), Term>,
}

impl Simulation {
    pub fn check_statement(&mut self, index: usize, message: &PeerMessage) -> CheckResult {
        let (PeerMessage::Shard(shard, message), Some(core)) = (message, self.get_core(index)) else {
            return Ok(());
        };
        let member = Member { node: self.nodes[index].id, incarnation: core.ledger().incarnation() };
        let term = match message {
            ShardMessage::Append { commit, .. } if commit.head.signer.node == member.node => {
                let counter = commit.head.counter;
                let first =
                    self.statements.commits.entry((counter, *shard)).or_insert_with(|| commit.clone());
                ensure!(
                    first.head.payload == commit.head.payload,
                    NoFalseConviction,
                    "Node({index}) signed a second head for {counter:?}"
                );
                return Ok(());
            }
            ShardMessage::Fetched { reply, .. } if self.config.replays_statements => {
                self.statements.fetch_replies.entry(*shard).or_default().push(reply.clone());
                return Ok(());
            }
            ShardMessage::Receipt { counter, .. } => counter.term,
            ShardMessage::Promise(promise) => promise.term,
            _ => return Ok(()),
        };
        let promised = self.statements.promised_terms.insert((*shard, member), term);
        ensure!(
            promised <= Some(term) || self.nodes[index].has_old_disk,
            PromiseKeeping,
            "Node({index}) voted in {term:?} of {shard:?} after {promised:?}"
        );
        Ok(())
    }
}
