//! Scenarios in which a lying owner collects real promises and then signs an invalid term opening.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, sync::Arc};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{FetchReply, Report},
};
use jesper_types::*;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Threat,
    faults::Fault,
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    truncate_saved_write,
    truncate_saved_write_with_anchor,
    force_seal_with_two_own_keys,
    force_seal_with_three_own_keys,
    seal_old_shard_again,
];

/// Sends and receives in place of the owner's stopped nodes.
pub(super) struct ScriptedOwner {
    node_index: usize,
    pub last_head: Signed<Head>,
    pub term: Term,
    pub inbox: Rc<RefCell<Vec<(usize, ShardMessage)>>>,
}

/// The term start adopts a head that no log holds, in a term above the saved write's, so every promise supports it.
pub fn truncate_saved_write(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    send_forged_term_start(simulation, roles, false)
}

/// The term start is only the anchor of the reply. The commit that it adopts replaces the saved write.
pub fn truncate_saved_write_with_anchor(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    send_forged_term_start(simulation, roles, true)
}

fn send_forged_term_start(simulation: &mut Simulation, roles: Roles, is_anchor: bool) -> CheckResult {
    let Roles { writers, replicas } = roles;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.drop_messages_to(&replicas, |message| {
        !matches!(message, PeerMessage::Shard(_, ShardMessage::Append { .. }))
    });
    simulation.require_put()?;
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    let promises = owner.collect_promises(simulation, &replicas)?;
    let (key, pool) = (simulation.nodes[writers[0]].key.clone(), *simulation.verifier.pool());
    let (last, sequence) = (&*owner.last_head, owner.last_head.counter.sequence + u64::from(is_anchor));
    let term = Term { number: owner.term.number - 1, nonce: 0 };
    let adopted = key.sign(&pool, Head { counter: Counter { term, sequence: sequence - 1 }, ..*last });
    let ledger = simulation.get_core(replicas[0]).expect("the replica runs").ledger();
    let mut log = jesper_tree::log::MerkleLog::new();
    (0..sequence - 1)
        .for_each(|index| log.push(ledger.get_head_hash(&last.shard, index).expect("in the log")));
    log.push(adopted.compute_hash());
    let adopted_commit = Arc::new(Commit { head: adopted.clone(), body: CommitBody::Write(Vec::new()) });
    let body = CommitBody::TermStart(TermStart {
        adopted: Some(Box::new(Ancestor {
            head: adopted,
            path: log.prove_inclusion(sequence - 1, sequence),
        })),
        promises: promises.into_iter().map(|promise| CitedPromise { promise, path: Vec::new() }).collect(),
        cited_evidence: Vec::new(),
        follows_seal: false,
    });
    let head = Head {
        counter: Counter { term: owner.term, sequence },
        kind: HeadKind::TermStart,
        batch_root: body.compute_control_root().expect("a term start has one"),
        log_root: log.get_root(),
        ..*last
    };
    let commit = Arc::new(Commit { head: key.sign(&pool, head), body });
    let report = Arc::new(Report { last_head: Some(commit.head.clone()), ..Report::default() });
    for _ in 0..200 {
        replicas
            .iter()
            .for_each(|&to| owner.send_message(simulation, to, ShardMessage::Report(report.clone())));
        simulation.run_for(5 * MILLISECOND)?;
        for (from, message) in owner.inbox.take() {
            if let ShardMessage::Fetch(request) = message {
                let commits = match is_anchor {
                    true => vec![(adopted_commit.clone(), log.prove_inclusion(sequence - 1, sequence))],
                    false => vec![(commit.clone(), Vec::new())],
                };
                let reply = FetchReply::Tail {
                    commits,
                    omitted: Vec::new(),
                    anchor: is_anchor.then(|| commit.clone()),
                    certified: None,
                };
                owner.send_message(simulation, from, ShardMessage::Fetched { id: request.id, reply });
            }
        }
    }
    writers.into_iter().try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.finish_run()
}

pub fn force_seal_with_two_own_keys(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    force_seal_with_own_keys(simulation, roles, 3)
}

pub fn force_seal_with_three_own_keys(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    force_seal_with_own_keys(simulation, roles, 2)
}

/// The forced seal replaces the retired replicas by keys that the owner holds, in labs that do not exist.
fn force_seal_with_own_keys(
    simulation: &mut Simulation,
    roles: Roles,
    remaining_count: usize,
) -> CheckResult {
    let Roles { writers, replicas } = roles;
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    simulation.retire_nodes(&replicas[remaining_count..])?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    let promises = owner.collect_promises(simulation, &replicas[..remaining_count])?;
    let (key, pool) = (simulation.nodes[writers[0]].key.clone(), *simulation.verifier.pool());
    let (last, now) = (owner.last_head.clone(), simulation.scheduler.now);
    let counter = Counter { term: owner.term, sequence: last.counter.sequence + 1 };
    let mut directory = simulation.merge_directories()?;
    let mut successor = directory.get_shard(&last.shard).expect("the first shard").descriptor.clone();
    successor.origin = Some(Origin { parent: last.shard, counter, tree_root: last.tree_root });
    for index in remaining_count as u8..WRITER_INDEX {
        let node = NodeId { lab: LabId([index; 16]), key: SecretKey::from_seed([index; 32]).public_key() };
        successor.replicas[usize::from(index)] = Member { node, incarnation: 0 };
    }
    let ledger = simulation.nodes[replicas[0]].process.as_mut().expect("the replica runs").core.ledger_mut();
    let path = ledger.prove_head(&last.shard, last.counter.sequence, counter.sequence);
    let forced = Some(ForcedStart {
        adopted: Some(Box::new(Ancestor { head: last.clone(), path: path.clone() })),
        promises: promises.into_iter().map(|promise| CitedPromise { promise, path: path.clone() }).collect(),
        incarnations: Vec::new(),
    });
    let seal = Seal { successors: vec![successor], excluded: Vec::new(), approvals: Vec::new(), forced };
    let body = CommitBody::Seal(seal.clone());
    let staged = ledger.stage_commit(&last.shard, owner.term, last.signer, now, &body).expect("a valid body");
    let head = key.sign(&pool, staged.head.clone());
    ledger.discard_staged(staged);
    let commit = Arc::new(Commit { head: head.clone(), body });
    for &to in &replicas[..remaining_count] {
        owner.send_message(
            simulation,
            to,
            ShardMessage::Append {
                commit: commit.clone(),
                certificate: None,
                sync_delays: Default::default(),
            },
        );
    }
    simulation.run_for(50 * MILLISECOND)?;
    let payload = ReceiptPayload { head_hash: head.compute_hash(), member: last.signer };
    let mut receipts =
        vec![Receipt { member_index: WRITER_INDEX, signature: key.sign(&pool, payload).signature }];
    receipts.extend(owner.inbox.take().into_iter().filter_map(|(_, message)| match message {
        ShardMessage::Receipt { counter: receipted, receipt, .. } if receipted == counter => Some(receipt),
        _ => None,
    }));
    ensure!(
        receipts.len() == 1,
        Authenticity,
        "a replica receipted a forced seal that violates the placement"
    );
    receipts.sort_by_key(|receipt| receipt.member_index);
    let certificate = Certificate { certified: CertifiedHead { head, receipts }, ancestor: None };
    let witnesses = collect_witnesses(simulation, writers[0], last.shard)?;
    let succession = Arc::new(Succession { seal, certificate, witnesses });
    let result = directory.add_succession(&succession, &simulation.membership, &simulation.verifier);
    ensure!(result.is_err(), Authenticity, "a forced seal made keys of the owner replicas");
    Ok(())
}

/// All replicas of a sealed shard have retired, so a forced seal of it needs no receipt but the owner's.
pub fn seal_old_shard_again(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let old_id = simulation.list_targets()[0].last_head.shard;
    let early_witnesses = collect_witnesses(simulation, roles.writers[0], old_id)?;
    for index in roles.replicas {
        simulation.retire_nodes(&[index])?;
        simulation.run_for(10 * SECOND)?;
    }
    let directory = simulation.merge_directories()?;
    let mut forged = Succession::clone(&directory.get_succession(&old_id).expect("the shard has moved"));
    forged.seal.forced = Some(ForcedStart::default());
    forged.seal.successors[0].origin.iter_mut().for_each(|origin| origin.tree_root = [1; 32]);
    let head = Head { batch_root: forged.seal.compute_hash(), ..**forged.certificate.head() };
    forged.certificate = certify_by_writer(simulation, head);
    for witnesses in [early_witnesses, collect_witnesses(simulation, roles.writers[0], old_id)?] {
        let succession = Arc::new(Succession { witnesses, ..forged.clone() });
        let result = ShardRegistry::new(&simulation.membership).add_succession(
            &succession,
            &simulation.membership,
            &simulation.verifier,
        );
        ensure!(
            result.is_err(),
            Authenticity,
            "a client without routes accepts a second seal of an old shard"
        );
    }
    simulation.finish_run()
}

/// Signs `head`, and returns a certificate that has only its signer's receipt.
pub(super) fn certify_by_writer(simulation: &Simulation, head: Head) -> Certificate {
    let (key, pool) = (simulation.pool.get_node_key(&head.signer.node), simulation.verifier.pool());
    let payload = ReceiptPayload { head_hash: head.compute_hash(), member: head.signer };
    let receipts = vec![Receipt { member_index: WRITER_INDEX, signature: key.sign(pool, payload).signature }];
    Certificate { certified: CertifiedHead { head: key.sign(pool, head), receipts }, ancestor: None }
}

/// Asks every node for a witness of `shard`, in place of node `owner`. Returns at most one per other lab.
fn collect_witnesses(
    simulation: &mut Simulation,
    owner: usize,
    shard: ShardId,
) -> CheckResult<Vec<Signed<Witness>>> {
    let witnesses = Rc::new(RefCell::new(BTreeMap::new()));
    let captured = witnesses.clone();
    simulation.network.diversion = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::Shard(_, ShardMessage::Witness(witness))) => {
            captured.borrow_mut().insert(witness.node.lab, Signed::clone(witness));
            true
        }
        _ => false,
    }));
    for index in 0..simulation.nodes.len() {
        simulation.send_peer_message(owner, index, PeerMessage::Shard(shard, ShardMessage::RequestWitness));
    }
    simulation.run_for(50 * MILLISECOND)?;
    simulation.network.diversion = None;
    witnesses.borrow_mut().remove(&simulation.nodes[owner].id.lab);
    Ok(witnesses.take().into_values().collect())
}

impl ScriptedOwner {
    pub fn replace_writers(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> Self {
        simulation.config.threat = Threat::LyingOwner;
        writers.into_iter().for_each(|index| simulation.crash_node(index, true));
        simulation.heal_network();
        let inbox = Rc::new(RefCell::new(Vec::new()));
        let captured = inbox.clone();
        simulation.network.filter = Some(Box::new(move |packet| {
            let is_for_owner = packet.destination == Endpoint::Node(writers[0]);
            if let (true, Endpoint::Node(from), Payload::Peer(PeerMessage::Shard(_, message))) =
                (is_for_owner, packet.source, &packet.payload)
            {
                captured.borrow_mut().push((from, message.clone()));
            }
            is_for_owner
        }));
        let target = simulation.list_targets().into_iter().find(|target| target.node == replicas[0]);
        let last_head = target.expect("the replica has a head").last_head;
        let term = Term { number: last_head.counter.term.number + 2, nonce: 0 };
        Self { node_index: writers[0], last_head, term, inbox }
    }

    pub fn send_message(&self, simulation: &mut Simulation, to: usize, message: ShardMessage) {
        simulation.send_peer_message(self.node_index, to, PeerMessage::Shard(self.last_head.shard, message));
    }

    pub fn collect_promises(
        &self,
        simulation: &mut Simulation,
        replicas: &[usize],
    ) -> CheckResult<Vec<Signed<Promise>>> {
        for &to in replicas {
            self.send_message(simulation, to, ShardMessage::Prepare { term: self.term, incarnation: 0 });
        }
        simulation.run_for(50 * MILLISECOND)?;
        let promises = self.inbox.take().into_iter().filter_map(|(_, message)| match message {
            ShardMessage::Promise(promise) => Some(*promise),
            _ => None,
        });
        Ok(promises.collect())
    }
}
