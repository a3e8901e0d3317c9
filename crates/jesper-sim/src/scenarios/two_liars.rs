//! Scenarios in which the owner and one replica try to hide a saved write from a reader of another lab.
//!
//! The first two replicas hold the write and are cut off, the next two lag, and the last one is the accomplice.

use std::{cell::RefCell, rc::Rc, sync::Arc};

use jesper_protocol::{PeerMessage, ShardMessage, message::CertificateNotice};
use jesper_tree::log::MerkleLog;
use jesper_types::{
    wire::{Freshness, Request, Response},
    *,
};

use super::{
    Roles, create_get_action, forged_terms::ScriptedOwner, read_barriers::OTHER_LAB_CLIENT,
    seals::split_first_shard,
};
use crate::{
    checkers::{CheckResult, ensure},
    config::Threat,
    liar::carries_commits,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    hide_write_with_old_barrier,
    hide_write_with_uncertified_barrier,
    hide_write_with_false_last_change,
    hide_write_with_fork,
    hide_write_with_new_term,
    hide_write_with_old_term,
    hide_seal_with_barrier,
    hide_seal_with_new_term,
    replay_legacy_term_start,
];

/// The owner's stopped nodes and the accomplice, whose keys sign whatever a scenario needs.
struct Liars {
    owner: ScriptedOwner,
    roles: Roles,
    /// The replicas that get the owner's commits.
    recipients: Vec<usize>,
}

/// The owner repeats a true proof from before the write.
pub fn hide_write_with_old_barrier(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let shard = simulation.list_targets()[0].shard;
    let (range, nonce) = (KeyRange::point(create_key(0).as_bytes()), BarrierNonce([0; 2]));
    let response = simulation.call_node(roles.writers[0], Request::ReadBarrier { shard, range, nonce })?;
    ensure!(matches!(response, Some(Response::ReadBarrier(_))), Convergence, "got {response:?}");
    let mut liars = Liars::hide_write(simulation, roles)?;
    liars.require_refusal(simulation, |_, _, _| Ok(response.clone().expect("the writer answered")))
}

/// The barrier forks the log, but no honest replica gets it.
pub fn hide_write_with_uncertified_barrier(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::hide_write(simulation, roles)?;
    liars.recipients.clear();
    liars.require_refusal(simulation, Liars::sign_barrier)
}

/// The barrier is true and follows the write, but the owner claims that the key has not changed since the old head.
pub fn hide_write_with_false_last_change(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let Roles { replicas, .. } = roles;
    let mut liars = Liars::hide_write(simulation, roles)?;
    let last_change = liars.owner.last_head.counter.sequence;
    liars.recipients = replicas[..2].into();
    simulation
        .network
        .blocked_links
        .retain(|link| ![link.0, link.1].contains(&Endpoint::Node(roles.writers[0])));
    liars.require_refusal(simulation, |liars, simulation, nonce| {
        let Response::ReadBarrier(proof) = liars.sign_barrier(simulation, nonce)? else { unreachable!() };
        ensure!(proof.certificate.certified.receipts.len() == QUORUM_SIZE, Convergence, "no certificate");
        Ok(Response::ReadBarrier(Box::new(BarrierProof { last_change, ..*proof })))
    })
}

/// The only attack that works. The lagging replicas then hold a second head with the write's counter.
pub fn hide_write_with_fork(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::hide_write(simulation, roles)?;
    ensure!(liars.serve_read(simulation, Liars::sign_barrier)?, Convergence, "the fork served no read");
    simulation.heal_faults()?;
    simulation.check_fork_evidence(liars.owner.last_head.counter.term)?;
    simulation.check_convictions()
}

pub fn hide_write_with_new_term(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::hide_write(simulation, roles)?;
    liars.start_term(simulation, false)?;
    liars.require_refusal(simulation, Liars::sign_barrier)
}

/// The write is in a later term, which only one lagging replica has promised. The barrier is no fork.
pub fn hide_write_with_old_term(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let Roles { writers, replicas } = roles;
    simulation.start_lying(replicas[4]);
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[4]]);
    simulation.drop_messages_to(&[replicas[2]], carries_commits);
    simulation.require_put()?;
    Liars::replace_writers(simulation, roles).require_refusal(simulation, Liars::sign_barrier)
}

/// The lagging replicas get the seal without its certificate, and then a barrier that extends it.
pub fn hide_seal_with_barrier(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::hide_seal(simulation, roles)?;
    let seal = simulation.statements.commits.values().find(|commit| commit.head.kind == HeadKind::Seal);
    liars.send_commit(simulation, seal.expect("the shard has split").clone())?;
    ensure!(get_last_head(simulation, roles.replicas[2]).is_sealed(), Convergence, "the seal was rejected");
    let Response::ReadBarrier(proof) = liars.sign_barrier(simulation, BarrierNonce([0; 2]))? else {
        unreachable!()
    };
    let receipt_count = proof.certificate.certified.receipts.len();
    ensure!(receipt_count == 2, Linearizability, "a barrier after a seal has {receipt_count} receipts");
    liars.require_refusal(simulation, Liars::sign_barrier)
}

pub fn hide_seal_with_new_term(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::hide_seal(simulation, roles)?;
    liars.start_term(simulation, false)?;
    liars.require_refusal(simulation, Liars::sign_barrier)
}

/// An earlier release started a term with three promises, and stopped before any replica had the certificate. The
/// next writer and the other replicas must replay that term start.
pub fn replay_legacy_term_start(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut liars = Liars::replace_writers(simulation, roles);
    simulation.config.threat = Threat::None;
    liars.recipients.push(roles.replicas[4]);
    liars.start_term(simulation, true)?;
    let start = get_last_head(simulation, roles.replicas[2]);
    ensure!(start.counter.term == liars.owner.term, Convergence, "the legacy term start was rejected");
    simulation.connect_only(&[&roles.writers[..1], &roles.replicas[..4]].concat());
    simulation.start_node(roles.writers[0])?;
    simulation.require_put()?;
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        let ledger = simulation.get_core(roles.replicas[0]).expect("the replica runs").ledger();
        let hash = ledger.get_head_hash(&start.shard, start.counter.sequence);
        Ok((hash != Some(start.compute_hash())).then_some("the log lacks the legacy term start"))
    })?;
    simulation.finish_run()
}

impl Liars {
    fn hide_write(simulation: &mut Simulation, roles: Roles) -> CheckResult<Self> {
        let Roles { writers, replicas } = roles;
        simulation.start_lying(replicas[4]);
        simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
        simulation.require_put()?;
        Ok(Self::replace_writers(simulation, roles))
    }

    /// A successor may save writes once the seal is certified. The accomplice approves the split, and never learns its result.
    fn hide_seal(simulation: &mut Simulation, roles: Roles) -> CheckResult<Self> {
        let Roles { writers, replicas } = roles;
        simulation.start_lying(replicas[4]);
        simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
        simulation.drop_messages_to(&replicas[4..], |message| {
            matches!(message, PeerMessage::Lineage(_) | PeerMessage::Gossip(_))
        });
        split_first_shard(simulation, writers[0])?;
        let is_sealed =
            simulation.merge_directories()?.is_sealed(&get_last_head(simulation, replicas[2]).shard);
        ensure!(is_sealed, Convergence, "the shard has not split");
        Ok(Self::replace_writers(simulation, roles))
    }

    /// Leaves only the liars and the lagging replicas connected.
    fn replace_writers(simulation: &mut Simulation, roles: Roles) -> Self {
        let Roles { writers, replicas } = roles;
        let mut owner = ScriptedOwner::replace_writers(simulation, roles);
        let filter = simulation.network.filter.take();
        simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
        simulation.network.filter = filter;
        owner.last_head = get_last_head(simulation, replicas[2]);
        [writers[0], replicas[4]].into_iter().for_each(|index| simulation.nodes[index].has_lied = true);
        Self { owner, roles, recipients: replicas[2..4].into() }
    }

    /// Requires that the read fails, and that the shard then recovers with its saved writes.
    fn require_refusal(
        &mut self,
        simulation: &mut Simulation,
        answer_barrier: impl Fn(&mut Self, &mut Simulation, BarrierNonce) -> CheckResult<Response>,
    ) -> CheckResult {
        ensure!(
            !self.serve_read(simulation, answer_barrier)?,
            Linearizability,
            "another lab read a stale value"
        );
        simulation.finish_run()
    }

    /// Returns whether a read of another lab succeeds. The owner votes that nothing has changed.
    fn serve_read(
        &mut self,
        simulation: &mut Simulation,
        answer_barrier: impl Fn(&mut Self, &mut Simulation, BarrierNonce) -> CheckResult<Response>,
    ) -> CheckResult<bool> {
        let requests = Rc::new(RefCell::new(Vec::new()));
        let (captured, source) = (requests.clone(), Endpoint::Node(self.roles.writers[0]));
        simulation.network.diversion = Some(Box::new(move |packet| match &packet.payload {
            Payload::Request(token, request) if packet.destination == source => {
                captured.borrow_mut().push((*token, request.clone()));
                true
            }
            _ => false,
        }));
        simulation.reset_client(OTHER_LAB_CLIENT);
        let (owner, action) = (simulation.pool.labs[0].id, create_get_action(create_key(0)));
        let index = simulation.start_call(OTHER_LAB_CLIENT, owner, action)?;
        let mut answer_count = 0;
        simulation.wait_until(MILLISECOND, 10 * SECOND, |simulation| {
            for (token, request) in requests.take() {
                let response = match request {
                    Request::Freshness { .. } | Request::PageFreshness { .. } => {
                        Response::Freshness(Freshness::default())
                    }
                    Request::ReadBarrier { nonce, .. } => answer_barrier(self, simulation, nonce)?,
                    _ => continue,
                };
                answer_count += 1;
                let payload = Payload::Response(token, Ok(response));
                simulation.send_packet(Packet {
                    source,
                    destination: Endpoint::Client(OTHER_LAB_CLIENT),
                    payload,
                });
            }
            Ok(simulation.history[index].outcome.is_none().then_some("the read has not ended"))
        })?;
        ensure!(answer_count > 0, Convergence, "the reader never asked the owner");
        Ok(simulation.history[index].get_page().is_some())
    }

    /// Extends the log of the first recipient, or else of a lagging replica, by a barrier.
    fn sign_barrier(&mut self, simulation: &mut Simulation, nonce: BarrierNonce) -> CheckResult<Response> {
        let index = self.recipients.first().copied().unwrap_or(self.roles.replicas[2]);
        let last = get_last_head(simulation, index);
        let ledger = simulation.get_core(index).expect("the replica runs").ledger();
        let range = KeyRange::point(create_key(0).as_bytes());
        let last_change = ledger.get_max_sequence(&last.shard, &range).expect("the key exists");
        let (tree_proof, _) =
            ledger.prove(&last.shard, last.counter.sequence, &build_change_query(&range, last_change));
        let body = CommitBody::ReadBarrier(MerkleLog::from_iter([nonce.compute_hash()]).get_root());
        let commit = sign_next_commit(simulation, index, last.counter.term, body);
        let certified = self.certify_commit(simulation, commit)?;
        Ok(Response::ReadBarrier(Box::new(BarrierProof {
            certificate: Arc::new(Certificate { certified, ancestor: None }),
            nonce_index: 0,
            nonce_count: 1,
            nonce_path: Vec::new(),
            last_change,
            tree_proof,
        })))
    }

    /// Sends a term start on the lagging replicas' head, with their promises and the accomplice's. A legacy one gets
    /// no certificate, and has the promises as an earlier release signed them.
    fn start_term(&mut self, simulation: &mut Simulation, is_legacy: bool) -> CheckResult {
        let (replicas, last) = (self.roles.replicas, self.owner.last_head.clone());
        let mut promises = self.owner.collect_promises(simulation, &replicas[2..])?;
        promises.sort_by_key(|promise| promise.member);
        promises.dedup_by_key(|promise| promise.member);
        ensure!(promises.len() == 3, Convergence, "{} replicas have promised", promises.len());
        for promise in promises.iter_mut().filter(|_| is_legacy) {
            let key = simulation.pool.get_node_key(&promise.member.node);
            promise.signature = key.sign(simulation.verifier.pool(), LegacyPromise(promise)).signature;
        }
        let ledger = simulation.get_core(replicas[2]).expect("the replica runs").ledger();
        let path = ledger.prove_head(&last.shard, last.counter.sequence, last.counter.sequence + 1);
        let body = CommitBody::TermStart(TermStart {
            promises: promises
                .into_iter()
                .map(|promise| CitedPromise { promise, path: path.clone() })
                .collect(),
            adopted: Some(Box::new(Ancestor { head: last, path })),
            cited_evidence: Vec::new(),
            follows_seal: false,
        });
        let commit = sign_next_commit(simulation, replicas[2], self.owner.term, body);
        if is_legacy {
            return self.send_commit(simulation, commit).map(drop);
        }
        // A barrier in the old term would be a fork.
        if self.certify_commit(simulation, commit)?.receipts.len() < QUORUM_SIZE {
            self.recipients.clear();
        }
        Ok(())
    }

    /// Sends `commit` and then its certificate. That has the receipts of both liars, and of each recipient that accepts it.
    fn certify_commit(&self, simulation: &mut Simulation, commit: Arc<Commit>) -> CheckResult<CertifiedHead> {
        let mut receipts = self.send_commit(simulation, commit.clone())?;
        for (member_index, node) in
            [(WRITER_INDEX - 1, self.roles.replicas[4]), (WRITER_INDEX, self.roles.writers[0])]
        {
            let member = Member { node: simulation.nodes[node].id, incarnation: 0 };
            let payload = ReceiptPayload { head_hash: commit.head.compute_hash(), member };
            let signature = simulation.nodes[node].key.sign(simulation.verifier.pool(), payload).signature;
            receipts.push(Receipt { member_index, signature });
        }
        let notice = CertificateNotice { counter: commit.head.counter, receipts: Arc::new(receipts.clone()) };
        for &to in self.recipients.iter().filter(|_| receipts.len() >= QUORUM_SIZE) {
            self.owner.send_message(simulation, to, ShardMessage::Certificate(notice.clone()));
        }
        Ok(CertifiedHead { head: commit.head.clone(), receipts })
    }

    /// Returns the recipients' receipts, sorted.
    fn send_commit(&self, simulation: &mut Simulation, commit: Arc<Commit>) -> CheckResult<Vec<Receipt>> {
        for &to in &self.recipients {
            let message = ShardMessage::Append {
                commit: commit.clone(),
                certificate: None,
                sync_delays: Default::default(),
            };
            self.owner.send_message(simulation, to, message);
        }
        simulation.run_for(20 * MILLISECOND)?;
        let receipts = self.owner.inbox.take().into_iter().filter_map(|(from, message)| match message {
            ShardMessage::Receipt { counter, receipt, .. } if counter == commit.head.counter => {
                self.recipients.contains(&from).then_some(receipt)
            }
            _ => None,
        });
        let mut receipts = Vec::from_iter(receipts);
        receipts.sort_by_key(|receipt| receipt.member_index);
        Ok(receipts)
    }
}

fn get_last_head(simulation: &Simulation, index: usize) -> Signed<Head> {
    let target = simulation.list_targets().into_iter().find(|target| target.node == index);
    target.expect("the replica has a head").last_head
}

/// Signs `body` as the successor of the last head of replica `index`.
fn sign_next_commit(simulation: &mut Simulation, index: usize, term: Term, body: CommitBody) -> Arc<Commit> {
    let last = get_last_head(simulation, index);
    let ledger = simulation.nodes[index].process.as_mut().expect("the replica runs").core.ledger_mut();
    let staged =
        ledger.stage_commit(&last.shard, term, last.signer, last.timestamp, &body).expect("a valid body");
    let head = staged.head.clone();
    ledger.discard_staged(staged);
    let head = simulation.pool.get_node_key(&last.signer.node).sign(simulation.verifier.pool(), head);
    Arc::new(Commit { head, body })
}
