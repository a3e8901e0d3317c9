//! Commits that no honest writer signs: forgeries by outsiders, and a lying owner's forks and term starts.

use std::sync::Arc;

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{
    Ancestor, Commit, CommitBody, Counter, Descriptor, Head, Mutation, Origin, Seal, SecretKey, ShardId,
    Signed, Term, TermStart,
    wire::{Request, ResumePolicy},
};
use rand::{Rng, seq::IndexedRandom};

use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Call},
    config::Threat,
    simulation::Simulation,
    workload::create_key,
};

const FUTURE_SEQUENCE_OFFSET: u64 = 1 << 20;

/// A running replica of one of lab 0's shards.
#[derive(Clone)]
pub struct Target {
    pub node: usize,
    pub shard: ShardId,
    pub last_head: Signed<Head>,
}

impl Simulation {
    /// Delivers a commit that is correct except for its signature. The replica must not store it.
    pub fn inject_forged_commit(&mut self) -> CheckResult {
        let Some(target) = self.choose_target() else { return Ok(()) };
        let Some(body) = self.create_write_body(&target, false) else { return Ok(()) };
        let key = self.nodes[target.node].key.clone();
        let is_stored = self.deliver_commit(&target, target.last_head.counter.term, body, &key).is_some();
        ensure!(!is_stored, Authenticity, "Node({}) stored a commit with a forged signature", target.node);
        Ok(())
    }

    pub fn inject_owner_fault(&mut self) -> CheckResult {
        self.check_stored_forks()?;
        let Some(target) = self.choose_target() else { return Ok(()) };
        match self.rng.random_range(0..24) {
            0 => return self.inject_invalid_term_start(&target),
            1..=5 => self.fork_next_commit(&target, &[]),
            6 => {
                // The time limit for evidence applies only while honest nodes can reach each other.
                self.heal_faults()?;
                return self.fork_old_commit(&target);
            }
            7..=14 => self.resume_forked_shards(false),
            15 => {
                self.heal_faults()?;
                return self.fork_future_commit(&target);
            }
            16..=21 => return self.inject_forged_opening(&target),
            22 => return self.inject_unapproved_seal(&target),
            _ => {}
        }
        Ok(())
    }

    /// Delivers an owner-signed seal that no replica has approved. The replica must not store it.
    fn inject_unapproved_seal(&mut self, target: &Target) -> CheckResult {
        self.statistics.increment("fault: UnapprovedSeal");
        let directory = self.get_core(target.node).expect("a target is running").directory();
        let shard = directory.get_shard(&target.shard).expect("a target's shard is known");
        let Counter { term, sequence } = target.last_head.counter;
        let tree_root = shard.get_tree_root(&target.last_head);
        let origin =
            Some(Origin { parent: shard.id, counter: Counter { term, sequence: sequence + 1 }, tree_root });
        let successors = vec![Descriptor { origin, ..shard.descriptor.clone() }];
        let body =
            CommitBody::Seal(Seal { successors, excluded: Vec::new(), approvals: Vec::new(), forced: None });
        let is_stored =
            self.deliver_commit(target, term, body, &self.get_signer_key(&target.last_head)).is_some();
        ensure!(!is_stored, Authenticity, "Node({}) stored a seal without approvals", target.node);
        Ok(())
    }

    /// Delivers an owner-signed term start without promises. The replica must not store it.
    pub fn inject_invalid_term_start(&mut self, target: &Target) -> CheckResult {
        self.statistics.increment("fault: InvalidTermStart");
        let (head, counter) = (target.last_head.clone(), target.last_head.counter);
        let ledger = self.get_core(target.node).expect("a target is running").ledger();
        let path = ledger.prove_head(&target.shard, counter.sequence, counter.sequence + 1);
        let adopted = Some(Box::new(Ancestor { head, path }));
        let body = CommitBody::TermStart(TermStart {
            adopted,
            promises: Vec::new(),
            cited_evidence: Vec::new(),
            follows_seal: false,
        });
        let term = Term { number: counter.term.number + 1, nonce: self.rng.random() };
        let is_stored =
            self.deliver_commit(target, term, body, &self.get_signer_key(&target.last_head)).is_some();
        ensure!(!is_stored, Authenticity, "Node({}) stored a term start without promises", target.node);
        Ok(())
    }

    /// Gives the target and `other_nodes` a valid commit with the counter that the writer uses for its next one.
    pub fn fork_next_commit(&mut self, target: &Target, other_nodes: &[usize]) {
        let Some(body) = self.create_write_body(target, true) else { return };
        self.statistics.increment("fault: ForkOfNextCommit");
        let (term, key) = (target.last_head.counter.term, self.get_signer_key(&target.last_head));
        if let Some(commit) = self.deliver_commit(target, term, body, &key) {
            other_nodes
                .iter()
                .for_each(|&index| self.submit_request(index, Request::Deliver(commit.clone())));
        }
    }

    /// Gives the target a second version of a commit in its log, and checks that the evidence spreads.
    pub fn fork_old_commit(&mut self, target: &Target) -> CheckResult {
        let is_in_log = |commit: &&Arc<Commit>| self.has_stored_head(target, &commit.head);
        let commits = Vec::from_iter(self.statements.commits.values().filter(is_in_log).cloned());
        let Some(Commit { head, body }) = commits.choose(&mut self.rng).map(|commit| Commit::clone(commit))
        else {
            return Ok(());
        };
        self.statistics.increment("fault: ForkOfOldCommit");
        self.trace_event(|| format!("fault ForkOfOldCommit {:?} on Node({})", head.counter, target.node));
        let head = self
            .get_signer_key(&head)
            .sign(self.verifier.pool(), Head { timestamp: head.timestamp + 1, ..head.payload });
        let term = head.counter.term;
        self.submit_request(target.node, Request::Deliver(Arc::new(Commit { head, body })));
        self.check_fork_evidence(term)
    }

    /// Gives two replicas different heads with a counter that no log reaches, and checks that evidence spreads.
    pub fn fork_future_commit(&mut self, target: &Target) -> CheckResult {
        let replicas =
            Vec::from_iter(self.list_targets().into_iter().filter(|other| other.shard == target.shard));
        let Some(replicas) = replicas.choose_multiple_array::<_, 2>(&mut self.rng) else { return Ok(()) };
        self.statistics.increment("fault: ForkOfFutureCommit");
        for Target { node, .. } in replicas {
            self.trace_event(|| format!("fault ForkOfFutureCommit of {:?} on Node({node})", target.shard));
            let commit = self.create_future_commit(target, 0);
            if self.rng.random() {
                self.submit_request(node, Request::Deliver(commit));
            } else {
                self.send_as_writer(node, commit);
            }
        }
        self.check_fork_evidence(target.last_head.counter.term)
    }

    /// Returns an owner-signed commit with a random root, at a sequence that no log reaches plus `offset`.
    pub fn create_future_commit(&mut self, target: &Target, offset: u64) -> Arc<Commit> {
        let Counter { term, sequence } = target.last_head.counter;
        let counter = Counter { term, sequence: sequence + FUTURE_SEQUENCE_OFFSET + offset };
        let head = Head { shard: target.shard, counter, batch_root: self.rng.random(), ..*target.last_head };
        let head = self.get_signer_key(&head).sign(self.verifier.pool(), head);
        Arc::new(Commit { head, body: CommitBody::Write(Vec::new()) })
    }

    /// Sends `commit` to node `index` on the connection of its signer.
    pub fn send_as_writer(&mut self, index: usize, commit: Arc<Commit>) {
        let signer = self.node_indexes[&commit.head.signer.node];
        let message = PeerMessage::Shard(
            commit.head.shard,
            ShardMessage::Append { commit, certificate: None, sync_delays: Default::default() },
        );
        self.send_peer_message(signer, index, message);
    }

    /// Asks one node of a lying owner to resume each shard, as its operator does after a fork.
    /// With `may_force`, the request for a shard that lost a replica names
    /// the last head that a client has seen, as `--force` does.
    pub fn resume_forked_shards(&mut self, may_force: bool) {
        let is_lying_owner =
            |(index, _): &(usize, _)| self.nodes[*index].lab == 0 && self.config.threat == Threat::LyingOwner;
        let Some((index, core)) = self.list_cores().find(is_lying_owner) else { return };
        for shard in core.directory().list_shards(&self.pool.labs[0].id, &jesper_types::KeyRange::full()) {
            let heads = self
                .history
                .iter()
                .filter_map(Call::get_certified_head)
                .filter(|head| head.shard == shard.id);
            let saved_head = heads.max_by_key(|head| head.counter).map(Head::compute_hash);
            let has_lost_replica = shard.descriptor.replicas.iter().any(|replica| {
                let index = self.node_indexes[&replica.node];
                self.nodes[index].is_destroyed
                    || self
                        .get_core(index)
                        .is_some_and(|core| core.ledger().incarnation() != replica.incarnation)
            });
            let policy = if may_force && has_lost_replica {
                ResumePolicy::Forced { saved_head }
            } else {
                ResumePolicy::Lossless
            };
            self.submit_request(index, Request::Resume { shard: shard.id, policy });
        }
    }

    pub fn list_targets(&self) -> Vec<Target> {
        let mut targets = Vec::new();
        for (node, core) in self.list_cores().filter(|(index, _)| !self.nodes[*index].has_flipped_bits) {
            for shard in core.directory().list_shards(&self.pool.labs[0].id, &jesper_types::KeyRange::full())
            {
                let state = core
                    .ledger()
                    .get_shard(&shard.id)
                    .filter(|_| shard.descriptor.has_replica_node(&self.nodes[node].id));
                targets.extend(state.and_then(|state| state.last_head()).map(|head| Target {
                    node,
                    shard: shard.id,
                    last_head: head.clone(),
                }));
            }
        }
        targets
    }

    pub fn choose_target(&mut self) -> Option<Target> {
        self.list_targets().choose(&mut self.rng).cloned()
    }

    fn get_signer_key(&self, head: &Head) -> SecretKey {
        self.pool.get_node_key(&head.signer.node).clone()
    }

    /// Returns a put in the target's shard. If the owner signs it, it enters the history without an outcome.
    fn create_write_body(&mut self, target: &Target, is_from_owner: bool) -> Option<CommitBody> {
        let range = &self.get_core(target.node)?.directory().get_shard(&target.shard)?.descriptor.range;
        let key = (0..self.config.key_count).map(create_key).find(|key| range.contains(key.as_bytes()))?;
        let write = self.create_put(key.clone());
        let (owner, author) = (self.pool.labs[0].id, self.pool.labs[0].user_key.public_key());
        let mutation =
            Mutation { key, operation: write.operation.clone(), author, request_id: write.request_id };
        if is_from_owner {
            self.history.push(Call {
                session: 0,
                owner,
                action: Action::Write(write),
                outcome: None,
                end_index: usize::MAX,
            });
        }
        Some(CommitBody::Write(vec![mutation]))
    }

    /// Delivers `body` as the successor of the target's last head. Returns the commit if the target stored it.
    fn deliver_commit(
        &mut self,
        target: &Target,
        term: Term,
        body: CommitBody,
        key: &SecretKey,
    ) -> Option<Arc<Commit>> {
        let ledger = self.nodes[target.node].process.as_mut().expect("a target is running").core.ledger_mut();
        let staged = ledger
            .stage_commit(&target.shard, term, target.last_head.signer, self.scheduler.now, &body)
            .ok()?;
        let commit = Arc::new(Commit { head: key.sign(self.verifier.pool(), staged.head.clone()), body });
        ledger.discard_staged(staged);
        self.trace_event(|| {
            format!(
                "fault: inject {:?} {:?} of {:?} on Node({})",
                commit.head.kind, commit.head.counter, target.shard, target.node
            )
        });
        self.submit_request(target.node, Request::Deliver(commit.clone()));
        self.statements.injected_heads.push(commit.head.payload.clone());
        self.has_stored_head(target, &commit.head).then_some(commit)
    }

    fn has_stored_head(&self, target: &Target, head: &Head) -> bool {
        self.get_core(target.node)
            .and_then(|core| core.ledger().get_head_hash(&target.shard, head.counter.sequence))
            == Some(head.compute_hash())
    }
}
