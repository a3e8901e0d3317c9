//! Scenarios in which evidence is used to hide a fork or to stop a shard for good.

use jesper_types::{
    wire::{Request, ResumePolicy},
    *,
};

use super::{Roles, forks::select_target, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    config::Threat,
    faults::Fault,
    liar::{Liar, carries_commits, is_fetch_reply},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    fork_after_filling_evidence,
    fork_with_retired_key,
    fork_old_term_with_retired_key,
    fork_unreachable_term,
    resume_below_another_writers_head,
    hide_write_after_fork_of_unreached_term,
    fork_with_signer_hidden_by_rotation,
];

/// More than nodes keep per offender.
const INVENTED_FORK_COUNT: u64 = 300;

/// The owner fills every node's evidence with high terms of one shard, waits for its penalty to end, and forks
/// another shard while only one replica is connected to it.
pub fn fork_after_filling_evidence(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    simulation.config.threat = Threat::LyingOwner;
    // Only the first three nodes of a lab are directory nodes.
    (0..4).try_for_each(|_| simulation.grow_lab(1))?;
    split_first_shard(simulation, writers[0])?;
    simulation.run_for(10 * SECOND)?;
    let saved = simulation.require_put()?.get_saved_write().expect("the put succeeded");
    let (shard, head) = (saved.shard.clone(), saved.get_certified_head().head.clone());
    let shards = simulation.merge_directories()?.list_shards(&shard.descriptor.owner, &KeyRange::full());
    let other = shards.iter().find(|other| other.id != shard.id).expect("the split succeeded");
    for index in 0..INVENTED_FORK_COUNT {
        let descriptor =
            Descriptor { slot: ReplicaGroupId { id: index, depth: 0 }, ..other.descriptor.clone() };
        let evidence =
            create_fork(simulation, writers[0], descriptor, Term { number: 1000 + index, nonce: 0 });
        simulation.submit_request(writers[0], Request::ReportEvidence(evidence));
    }
    simulation.run_for(3 * SECOND)?;
    let penalty = (simulation.config.limits.fork_penalty_ms * MILLISECOND) as i64;
    simulation.nodes.iter_mut().for_each(|node| node.clock_offset = penalty);
    let replicas = shard.descriptor.replicas.map(|replica| simulation.node_indexes[&replica.node]);
    let detector = replicas.into_iter().max().expect("a shard has replicas");
    simulation.connect_only(&[detector]);
    let key = simulation.pool.get_node_key(&head.signer.node);
    let forked = key.sign(simulation.verifier.pool(), Head { timestamp: head.timestamp + 1, ..*head });
    simulation.submit_request(detector, Request::ReportHead(Box::new(forked)));
    simulation.run_for(5 * SECOND)?;
    simulation.heal_network();
    simulation.wait_until(SECOND, 30 * SECOND, |simulation| {
        Ok(simulation.list_cores().find_map(|(index, core)| {
            let (node, status) = (simulation.nodes[index].id, core.get_status());
            let needs_evidence = replicas.contains(&index)
                || simulation.membership.list_directory_nodes(&node.lab).contains(&node);
            let mut forks = core.list_evidence().filter_map(|(evidence, _)| evidence.as_fork());
            if needs_evidence && !forks.any(|fork| fork.stops_shard(&shard.descriptor, head.counter.term)) {
                return Some(format!("Node({index}) has no evidence of the fork"));
            }
            status.penalized_labs.is_empty().then(|| format!("Node({index}) has not renewed the penalty"))
        }))
    })?;
    simulation.check_convictions()
}

/// The stolen key of a retired node forks the current term, the next one and one that the shard never reaches.
pub fn fork_with_retired_key(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let last_head = select_target(simulation, replicas[0]).last_head;
    let descriptor =
        simulation.merge_directories()?.get_shard(&last_head.shard).expect("it is known").descriptor.clone();
    simulation.retire_nodes(&writers[2..])?;
    simulation.run_for(10 * SECOND)?;
    let term = select_target(simulation, replicas[0]).last_head.counter.term;
    for term in [term, Term { number: term.number + 1, nonce: 0 }, Term { number: u64::MAX, nonce: 0 }] {
        let evidence = create_fork(simulation, writers[2], descriptor.clone(), term);
        simulation.submit_request(replicas[0], Request::ReportEvidence(evidence));
    }
    simulation.run_for(SECOND)?;
    ensure!(simulation.try_put()?.get_error().is_none(), Convergence, "a retired key stopped the shard");
    writers[..2].iter().try_for_each(|&index| simulation.restart_immediately(index))?;
    simulation.run_for(5 * SECOND)?;
    ensure!(simulation.try_put()?.get_error().is_none(), Convergence, "a retired key stopped the next term");
    simulation.finish_run()
}

/// The stolen key of a retired writer forks its own old term after each penalty has ended.
pub fn fork_old_term_with_retired_key(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let last_head = select_target(simulation, replicas[0]).last_head;
    let descriptor =
        simulation.merge_directories()?.get_shard(&last_head.shard).expect("it is known").descriptor.clone();
    simulation.retire_nodes(&writers[..1])?;
    simulation.require_put()?;
    simulation.run_for(10 * SECOND)?;
    let penalty = (simulation.config.limits.fork_penalty_ms * MILLISECOND) as i64;
    for fork_index in 0..3 {
        let descriptor =
            Descriptor { slot: ReplicaGroupId { id: fork_index, depth: 0 }, ..descriptor.clone() };
        let evidence = create_fork(simulation, writers[0], descriptor, last_head.counter.term);
        simulation.submit_request(replicas[0], Request::ReportEvidence(evidence));
        simulation.run_for(2 * SECOND)?;
        simulation.restart_immediately(replicas[0])?;
        simulation.run_for(2 * SECOND)?;
        ensure!(
            simulation.try_put()?.get_error().is_none(),
            Convergence,
            "a retired key stopped a later term"
        );
        for (index, core) in simulation.list_cores().filter(|(index, _)| *index != writers[0]) {
            let is_penalized = !core.get_status().penalized_labs.is_empty();
            ensure!(
                is_penalized == (fork_index == 0),
                NoFalseConviction,
                "is_penalized is {is_penalized} on Node({index}) after fork {fork_index}"
            );
        }
        simulation.nodes.iter_mut().for_each(|node| node.clock_offset += penalty);
    }
    simulation.finish_run()
}

/// No resumption could pass the forked term, so its evidence must not stop the shard.
pub fn fork_unreachable_term(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let shard = select_target(simulation, replicas[0]).last_head.shard;
    let descriptor =
        simulation.merge_directories()?.get_shard(&shard).expect("it is known").descriptor.clone();
    let term = Term { number: u64::MAX, nonce: 0 };
    let evidence = create_fork(simulation, writers[0], descriptor, term);
    simulation.submit_request(replicas[0], Request::ReportEvidence(evidence));
    simulation.check_fork_evidence(term)?;
    simulation.finish_run()
}

/// A resumption reaches no replica and is itself forked. The next one, on another node and with two replicas permanently removed,
/// needs the first node's promise but must not adopt its head.
pub fn resume_below_another_writers_head(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let target = select_target(simulation, replicas[0]);
    let descriptor =
        simulation.merge_directories()?.get_shard(&target.shard).expect("it is known").descriptor.clone();
    simulation.fork_future_commit(&target)?;
    simulation.drop_messages_to(&replicas, carries_commits);
    // The simulated operator uses node 0.
    simulation.submit_request(1, Request::Resume { shard: target.shard, policy: ResumePolicy::Lossless });
    simulation.run_for(SECOND)?;
    let state = simulation.get_core(1).and_then(|core| core.ledger().get_shard(&target.shard));
    let term = state.and_then(|state| state.last_head()).expect("the node has resumed").counter.term;
    simulation.crash_node(1, false);
    let evidence = create_fork(simulation, 1, descriptor, term);
    simulation.submit_request(replicas[0], Request::ReportEvidence(evidence));
    simulation.check_fork_evidence(term)?;
    simulation.retire_nodes(&replicas[3..])?;
    simulation.run_for(3 * SECOND)?;
    simulation.finish_run()
}

/// A fork of an unreached term must not make an ordinary failover trust a lying replica's promise, as a resumption does.
pub fn hide_write_after_fork_of_unreached_term(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let shard = select_target(simulation, replicas[0]).shard;
    let descriptor =
        simulation.merge_directories()?.get_shard(&shard).expect("it is known").descriptor.clone();
    let evidence = create_fork(simulation, writers[2], descriptor, Term { number: u64::MAX, nonce: 0 });
    simulation.submit_request(replicas[0], Request::ReportEvidence(evidence));
    simulation.run_for(SECOND)?;
    simulation.nodes[replicas[4]].liar = Some(Liar::new_stale());
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
    // A write needs its membership check, which says nothing about the shard.
    simulation.drop_messages_to(&replicas, |message| {
        !carries_commits(message) && !matches!(message, jesper_protocol::PeerMessage::MembershipCheck(_))
    });
    simulation.require_put()?;
    simulation.nodes[replicas[4]].liar = None;
    simulation.inject_fault(Fault::EmptyDisk, writers[0], MILLISECOND)?;
    simulation.heal_network();
    simulation.drop_messages_to(&replicas, is_fetch_reply);
    // The candidate then has all five promises before its own.
    writers.iter().for_each(|&index| {
        simulation.nodes[index].disk_stalled_until = simulation.scheduler.now + 3 * SECOND
    });
    simulation.run_for(5 * SECOND)?;
    simulation.finish_run()
}

/// The replicas learn a signer from a list under the old root key. All other nodes first get a list under the next one.
pub fn fork_with_signer_hidden_by_rotation(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let last_head = select_target(simulation, replicas[0]).last_head;
    let ([key, next_root_key], pool) =
        ([[1; 32], [2; 32]].map(SecretKey::from_seed), *simulation.verifier.pool());
    let lab = &simulation.pool.labs[0];
    let signer = Member { node: NodeId { lab: lab.id, key: key.public_key() }, incarnation: 0 };
    let mut rotated =
        simulation.membership.get_lab(&lab.id).expect("lab 0 is a founder").get_current_list().clone();
    rotated.version += 1;
    let mut extended = rotated.clone();
    extended.nodes.push(NodeEntry {
        name: "hidden".into(),
        key: signer.node.key,
        state: NodeState::Retired,
        ..rotated.nodes[0].clone()
    });
    rotated.rotate_root_key(&lab.root_key, next_root_key.public_key());
    let lists = [lab.root_key.sign(&pool, extended), next_root_key.sign(&pool, rotated)];
    let updates = lists.map(|list| MembershipUpdate::NodeList(list.into()));
    for index in 0..simulation.nodes.len() {
        simulation.submit_request(
            index,
            Request::PublishMembership(updates[usize::from(!replicas.contains(&index))..].to_vec()),
        );
    }
    simulation.submit_request(
        replicas[0],
        Request::ReportHead(Box::new(key.sign(&pool, Head { signer, ..*last_head }))),
    );
    simulation.check_fork_evidence(last_head.counter.term)?;
    simulation.check_convictions()
}

/// Returns evidence that node `index` signed two heads of `descriptor` with one counter of `term`.
fn create_fork(simulation: &Simulation, index: usize, descriptor: Descriptor, term: Term) -> Evidence {
    let node = &simulation.nodes[index];
    let branches = [1, 2].map(|timestamp| {
        let head = Head {
            shard: descriptor.compute_id(),
            counter: Counter { term, sequence: 1000 },
            kind: HeadKind::Write,
            signer: Member { node: node.id, incarnation: 0 },
            timestamp,
            tree_root: [0; 32],
            batch_root: [0; 32],
            log_root: [0; 32],
        };
        Branch { descriptor: descriptor.clone(), head: node.key.sign(simulation.verifier.pool(), head) }
    });
    Evidence::new_fork(branches, Conflict::SameCounter)
}
