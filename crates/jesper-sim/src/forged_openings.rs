//! A lying owner that collects real promises and signs a random term opening with them. Some of these openings are
//! valid. None may remove a saved write from a replica.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use jesper_protocol::{PeerMessage, ShardMessage, message::FetchReply};
use jesper_tree::log::MerkleLog;
use jesper_types::*;
use rand::{Rng, seq::IndexedRandom};

use crate::{
    checkers::CheckResult,
    config::choose_value,
    forgery::Target,
    network::{Endpoint, Payload},
    simulation::Simulation,
};

/// An opening abandons at most this many of the target's last heads.
const MAX_ABANDONED_COUNT: u64 = 3;
/// The round trips in which the owner answers the fetches that its opening causes.
const FETCH_ATTEMPT_COUNT: usize = 3;

/// The log prefix that an opening extends.
struct Prefix {
    shard: Arc<Shard>,
    log: MerkleLog,
    hashes: Vec<Hash>,
    last_head: Signed<Head>,
}

impl Simulation {
    pub fn inject_forged_opening(&mut self, target: &Target) -> CheckResult {
        let signer = target.last_head.signer;
        let term = Term { number: target.last_head.counter.term.number + 2, nonce: self.rng.random() };
        let (owner, id) = (self.node_indexes[&signer.node], target.shard);
        let replicas = Vec::from_iter(
            self.list_targets().iter().filter(|other| other.shard == id).map(|other| other.node),
        );
        let inbox = self.divert_answers(owner, id, term);
        let exchange_messages = |simulation: &mut Self, messages: Vec<(usize, ShardMessage)>| {
            messages.into_iter().for_each(|(to, message)| {
                simulation.send_peer_message(owner, to, PeerMessage::Shard(id, message))
            });
            simulation
                .run_for(4 * (simulation.config.network_latency + simulation.config.fsync_latency))
                .map(|()| inbox.take())
        };
        let address_to_replicas =
            |message: ShardMessage| Vec::from_iter(replicas.iter().map(|&to| (to, message.clone())));
        let answers = exchange_messages(
            self,
            address_to_replicas(ShardMessage::Prepare { term, incarnation: signer.incarnation }),
        )?;
        let promises = answers.into_iter().filter_map(|(_, message)| match message {
            ShardMessage::Promise(promise) => Some(*promise),
            _ => None,
        });
        if let Some(prefix) = self.choose_prefix(target) {
            let (commit, reply) = self.forge_branch(prefix, signer, term, promises.collect());
            self.statistics.increment("fault: ForgedOpening");
            self.trace_event(|| {
                format!("fault ForgedOpening {:?} {:?} of {id:?}", commit.head.kind, commit.head.counter)
            });
            let mut messages = address_to_replicas(ShardMessage::Append {
                commit: commit.clone(),
                certificate: None,
                sync_delays: Default::default(),
            });
            messages.retain(|_| self.rng.random_bool(0.8));
            for _ in 0..FETCH_ATTEMPT_COUNT {
                let requests = exchange_messages(self, messages)?.into_iter();
                messages = Vec::from_iter(requests.filter_map(|(from, message)| match message {
                    ShardMessage::Fetch(request) => {
                        Some((from, ShardMessage::Fetched { id: request.id, reply: reply.clone() }))
                    }
                    _ => None,
                }));
                self.check_receipted_heads(&id)?;
            }
            if self.list_targets().iter().any(|other| other.last_head == commit.head) {
                self.statistics.increment("forged openings that were valid");
            }
        }
        self.network.diversion = None;
        Ok(())
    }

    /// Returns the promises for `term` and the fetches of shard `id`, which node `owner` then does not receive.
    fn divert_answers(
        &mut self,
        owner: usize,
        id: ShardId,
        term: Term,
    ) -> Rc<RefCell<Vec<(usize, ShardMessage)>>> {
        let inbox = Rc::new(RefCell::new(Vec::new()));
        let captured = inbox.clone();
        self.network.diversion = Some(Box::new(move |packet| {
            let (Endpoint::Node(from), Payload::Peer(PeerMessage::Shard(shard, message))) =
                (packet.source, &packet.payload)
            else {
                return false;
            };
            let is_answer = matches!(message, ShardMessage::Fetch(_))
                || matches!(message, ShardMessage::Promise(promise) if promise.term == term);
            let is_diverted = is_answer && (packet.destination, *shard) == (Endpoint::Node(owner), id);
            captured.borrow_mut().extend(is_diverted.then(|| (from, message.clone())));
            is_diverted
        }));
        inbox
    }

    /// Returns the target's present log without up to [`MAX_ABANDONED_COUNT`] heads of its tail.
    fn choose_prefix(&mut self, target: &Target) -> Option<Prefix> {
        let abandoned_count = self.rng.random_range(0..=MAX_ABANDONED_COUNT);
        let core = self.get_core(target.node)?;
        let state = core.ledger().get_shard(&target.shard)?;
        let sequence = state.last_head()?.counter.sequence.saturating_sub(abandoned_count);
        let last_head =
            state.get_tail_head(sequence).or(state.settled().map(|settled| &settled.head))?.clone();
        let sequences = 0..=last_head.counter.sequence;
        let hashes: Vec<_> = sequences
            .map(|sequence| core.ledger().get_head_hash(&target.shard, sequence))
            .collect::<Option<_>>()?;
        let shard = core.directory().get_shard(&target.shard)?.clone();
        Some(Prefix { shard, log: hashes.iter().copied().collect(), hashes, last_head })
    }

    /// Returns an opening of `term` and the fetch reply that leads to it. Half of the openings adopt an invented head
    /// of the term before, which every promise supports.
    fn forge_branch(
        &mut self,
        mut prefix: Prefix,
        signer: Member,
        term: Term,
        promises: Vec<Signed<Promise>>,
    ) -> (Arc<Commit>, FetchReply) {
        let invented = self.rng.random_bool(0.5).then(|| {
            let invented_term = Term { number: term.number - 1, ..term };
            let body = match self.rng.random() {
                true => CommitBody::Write(Vec::new()),
                false => self.build_opening(&prefix, invented_term, &promises),
            };
            self.extend_prefix(&mut prefix, signer, invented_term, body)
        });
        let length = prefix.hashes.len() as u64;
        let mut commits =
            Vec::from_iter(invented.map(|commit| (commit, prefix.log.prove_inclusion(length - 1, length))));
        commits.retain(|_| self.rng.random_bool(0.75));
        let body = self.build_opening(&prefix, term, &promises);
        let opening = self.extend_prefix(&mut prefix, signer, term, body);
        commits.push((opening.clone(), Vec::new()));
        let anchor = self.rng.random_bool(0.75).then(|| opening.clone());
        (opening, FetchReply::Tail { commits, omitted: Vec::new(), anchor, certified: None })
    }

    /// Returns a term start or a forced seal that cites all `promises`, some of them, or one of them repeatedly.
    fn build_opening(&mut self, prefix: &Prefix, term: Term, promises: &[Signed<Promise>]) -> CommitBody {
        let Prefix { shard, log, hashes, last_head } = prefix;
        let prove_head = |head: &Signed<Head>| {
            let is_ancestor = hashes.get(head.counter.sequence as usize) == Some(&head.compute_hash());
            is_ancestor.then(|| log.prove_inclusion(head.counter.sequence, hashes.len() as u64))
        };
        let (count, repeat_count) =
            choose_value(&mut self.rng, [(5, 1), (4, 1), (3, 1), (3, 1), (2, 1), (1, 3)]);
        let selected = Vec::from_iter(promises.choose_multiple(&mut self.rng, count)).repeat(repeat_count);
        let cited = Vec::from_iter(selected.into_iter().map(|promise| CitedPromise {
            path: promise.last_head.as_ref().and_then(prove_head).unwrap_or_default(),
            promise: promise.clone(),
        }));
        let adopted = prove_head(last_head).map(|path| Box::new(Ancestor { head: last_head.clone(), path }));
        // After a fork and the loss of a replica, a forced seal may validly abandon a saved branch.
        if self.rng.random_bool(0.75) || promises.iter().any(|promise| !promise.branch.is_empty()) {
            let follows_seal = last_head.shard == shard.id && last_head.is_sealed();
            return CommitBody::TermStart(TermStart {
                adopted,
                promises: cited,
                cited_evidence: Vec::new(),
                follows_seal,
            });
        }
        let counter = Counter { term, sequence: hashes.len() as u64 };
        let origin = Some(Origin { parent: shard.id, counter, tree_root: shard.get_tree_root(last_head) });
        CommitBody::Seal(Seal {
            successors: vec![Descriptor { origin, ..shard.descriptor.clone() }],
            excluded: shard
                .creation
                .as_ref()
                .map(|creation| creation.seal.excluded.clone())
                .unwrap_or_default(),
            approvals: Vec::new(),
            forced: Some(ForcedStart { adopted, promises: cited, incarnations: Vec::new() }),
        })
    }

    fn extend_prefix(
        &self,
        prefix: &mut Prefix,
        signer: Member,
        term: Term,
        body: CommitBody,
    ) -> Arc<Commit> {
        let head = Head {
            shard: prefix.shard.id,
            counter: Counter { term, sequence: prefix.hashes.len() as u64 },
            kind: body.kind(),
            signer,
            timestamp: prefix.last_head.timestamp,
            tree_root: prefix.shard.get_tree_root(&prefix.last_head),
            batch_root: body.compute_control_root().unwrap_or_else(|| MerkleLog::new().get_root()),
            log_root: prefix.log.get_root(),
        };
        prefix.log.push(head.compute_hash());
        prefix.hashes.push(head.compute_hash());
        prefix.last_head = self.pool.get_node_key(&signer.node).sign(self.verifier.pool(), head);
        Arc::new(Commit { head: prefix.last_head.clone(), body })
    }
}
