//! Scenarios in which a lab shows the owner's nodes one node list, and all other nodes a conflicting one.

use jesper_types::{wire::Request, *};

use super::{Roles, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    faults::Fault,
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    save_receipt_of_hidden_worker,
    repair_beside_lab_that_drains_for_owner,
    split_and_repair_beside_unapproved_move,
];

/// Only the owner knows the worker. Its receipt is saved with a proof of that node, and refused without one.
pub fn save_receipt_of_hidden_worker(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (lab, worker_key) = (simulation.nodes[roles.replicas[0]].lab, SecretKey::from_seed([1; 32]));
    let worker = NodeId { lab: simulation.pool.labs[lab].id, key: worker_key.public_key() };
    publish_conflicting_lists(simulation, roles, lab, |[_, list]| {
        let entry = list.nodes[0].clone();
        list.nodes.push(NodeEntry {
            name: "hidden".into(),
            key: worker.key,
            state: NodeState::Draining,
            ..entry
        });
    })?;
    let (pool, requester) = (*simulation.verifier.pool(), simulation.pool.labs[0].id);
    let task = TaskId { requester, job: JobId([7; 32]), index: 0 };
    let result = worker_key.sign(&pool, WorkResult { task, worker, output_digest: [0; 32], output_size: 0 });
    let receipt = WorkReceipt::countersign(result, false, &simulation.nodes[roles.writers[0]].key, &pool);
    let owner_view = simulation.get_core(roles.writers[0]).expect("the writer runs").membership().clone();
    for (membership, has_proof) in [(simulation.membership.clone(), false), (owner_view, true)] {
        let write = Write {
            operation: receipt.create_put(&membership),
            ..simulation.create_put(task.get_receipt_key())
        };
        let is_saved = simulation.run_call(0, requester, Action::Write(write))?.get_saved_write().is_some();
        ensure!(is_saved == has_proof, Convergence, "is_saved is {is_saved}, and has_proof is {has_proof}");
        simulation.measure_put()?;
    }
    Ok(())
}

/// A replica's lab is draining only for the owner.
pub fn repair_beside_lab_that_drains_for_owner(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let lab = simulation.nodes[roles.replicas[0]].lab;
    publish_conflicting_lists(simulation, roles, lab, |[_, list]| list.nodes[0].state = NodeState::Draining)?;
    simulation.inject_fault(Fault::EmptyDisk, roles.replicas[1], SECOND)?;
    wait_for_replacement(simulation, roles.replicas[1])
}

/// A replica's lab has a low weight only for the owner, which therefore proposes a move that nobody approves.
pub fn split_and_repair_beside_unapproved_move(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let lab = simulation.nodes[roles.replicas[0]].lab;
    publish_conflicting_lists(simulation, roles, lab, |[_, list]| list.nodes[0].weight = 1)?;
    simulation.run_for(20 * SECOND)?;
    split_first_shard(simulation, roles.writers[0])?;
    let shard_count = simulation.merge_directories()?.count_shards(&simulation.pool.labs[0].id);
    ensure!(shard_count == 2, Convergence, "shard_count is {shard_count} after a split");
    simulation.inject_fault(Fault::EmptyDisk, roles.replicas[1], SECOND)?;
    wait_for_replacement(simulation, roles.replicas[1])
}

fn wait_for_replacement(simulation: &mut Simulation, index: usize) -> CheckResult {
    let removed_member = Member { node: simulation.nodes[index].id, incarnation: 0 };
    simulation.wait_until(SECOND, 120 * SECOND, |simulation| {
        let shards =
            simulation.merge_directories()?.list_shards(&simulation.pool.labs[0].id, &KeyRange::full());
        Ok(shards
            .iter()
            .any(|shard| shard.descriptor.replicas.contains(&removed_member))
            .then_some("the permanently removed member is a replica"))
    })?;
    simulation.require_put().map(drop)
}

/// Publishes two lists of `lab` under different root keys, the second to the owner's nodes, and requires evidence.
fn publish_conflicting_lists(
    simulation: &mut Simulation,
    roles: Roles,
    lab: usize,
    edit_lists: impl FnOnce(&mut [NodeList; 2]),
) -> CheckResult {
    let lab = &simulation.pool.labs[lab];
    let (offender, mut lists) = (lab.id, [lab.list.clone(), lab.list.clone()]);
    edit_lists(&mut lists);
    let updates = Vec::from_iter(lists.into_iter().zip(2..).map(|(mut list, seed)| {
        let root_key = SecretKey::from_seed([seed; 32]);
        list.version += 1;
        list.rotate_root_key(&lab.root_key, root_key.public_key());
        MembershipUpdate::NodeList(root_key.sign(simulation.verifier.pool(), list).into())
    }));
    for index in 0..simulation.nodes.len() {
        let update = updates[usize::from(roles.writers.contains(&index))].clone();
        simulation.submit_request(index, Request::PublishMembership(vec![update]));
    }
    simulation.wait_until(SECOND, 30 * SECOND, |simulation| {
        let is_conflict = |evidence: &Evidence| {
            matches!(evidence, Evidence::RootConflict(_)) && evidence.offender() == offender
        };
        let mut cores = simulation.list_cores();
        let uninformed =
            cores.find(|(_, core)| !core.list_evidence().any(|(evidence, _)| is_conflict(evidence)));
        Ok(uninformed.map(|(index, _)| format!("Node({index}) has no evidence of the conflicting lists")))
    })
}
