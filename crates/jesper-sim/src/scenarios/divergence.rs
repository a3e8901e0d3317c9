//! Scenarios outside the trust model, in which a range gets two certified histories. Neither may pass for current.

use std::sync::Arc;

use jesper_client::{Consistency, ReadOptions};
use jesper_protocol::PeerMessage;
use jesper_types::{
    wire::{Refusal, Request, Response},
    *,
};

use super::{
    Roles, forged_terms::certify_by_writer, quorums::diverge_with_two_liars, seals::split_first_shard,
};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Read},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    find_second_seal_after_partition,
    fork_term_with_second_seal,
    reuse_witnesses_in_second_seal,
    restart_one_side_of_diverged_heads,
];

/// All members continue after a split, while a directory node that missed it holds a forced seal of the same shard.
pub fn find_second_seal_after_partition(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let members = [&writers[..], &replicas].concat();
    let outsider =
        (0..simulation.nodes.len()).find(|index| !members.contains(index)).expect("the pool has 7 labs");
    let second_seal = sign_forced_seal(simulation, build_term_start(1000));
    simulation.send_peer_message(writers[0], outsider, PeerMessage::Lineage(vec![second_seal]));
    simulation.drop_messages_to(&members, |_| true);
    simulation.run_for(SECOND / 10)?;
    simulation.network.filter = None;
    simulation.connect_only(&members);
    split_first_shard(simulation, writers[0])?;
    let is_split = simulation
        .require_put()?
        .get_saved_write()
        .is_some_and(|saved| saved.shard.descriptor.range != KeyRange::full());
    ensure!(is_split, Convergence, "the members did not split the shard");
    simulation.heal_faults()?;
    simulation.run_for(20 * SECOND)?;
    require_refusals(simulation)?;
    ensure!(simulation.try_put()?.get_error().is_some(), Durability, "the superseded lineage saved a write");
    simulation.connect_only(&members);
    restart_nodes(simulation, &members)?;
    require_refusals(simulation)
}

/// Both branches of a fork end in a seal, so only the second seal carries a head of the other branch to the members.
pub fn fork_term_with_second_seal(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.nodes[writers[0]].has_lied = true;
    let counter = simulation.list_targets().swap_remove(0).last_head.counter;
    let second_seal = sign_forced_seal(simulation, counter);
    split_first_shard(simulation, writers[0])?;
    simulation.run_for(5 * SECOND)?;
    simulation.send_peer_message(writers[0], replicas[0], PeerMessage::Lineage(vec![second_seal]));
    simulation.check_fork_evidence(counter.term)
}

/// The owner signs a forced seal again in a later term, with the same witnesses. That must not supersede the first.
pub fn reuse_witnesses_in_second_seal(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    // The seals carry the writer's forged receipt, for which it would rightly take a new incarnation.
    simulation.nodes[writers[0]].has_lied = true;
    let [first_seal, second_seal] =
        [1000, 2000].map(|term_number| sign_forced_seal(simulation, build_term_start(term_number)));
    let nodes = Vec::from_iter(0..simulation.nodes.len());
    for &index in nodes.iter().filter(|index| **index != writers[0]) {
        let seal = if replicas.contains(&index) { &second_seal } else { &first_seal };
        simulation.send_peer_message(writers[0], index, PeerMessage::Lineage(vec![seal.clone()]));
    }
    simulation.drop_messages_to(&nodes, |_| true);
    simulation.run_for(SECOND / 10)?;
    simulation.heal_faults()?;
    simulation.run_for(20 * SECOND)?;
    let shard = second_seal.seal.successors[0].compute_id();
    for index in replicas {
        let response = simulation.call_node(index, Request::Freshness { shard, range: KeyRange::full() })?;
        let is_stopped = matches!(response, Some(Response::Refused(Refusal::Unavailable(_))));
        ensure!(is_stopped, Durability, "a replica of the second seal's successor answered {response:?}");
    }
    Ok(())
}

/// After the restart, the members of one branch form a quorum and cannot reach the other branch.
pub fn restart_one_side_of_diverged_heads(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    diverge_with_two_liars(simulation, roles)?;
    let side = [&roles.writers[1..2], &roles.replicas[1..]].concat();
    simulation.connect_only(&side);
    restart_nodes(simulation, &side[1..3])?;
    let (shard, range) = (simulation.list_targets()[0].shard, KeyRange::full());
    for request in
        [Request::Freshness { shard, range: range.clone() }, Request::SavedFreshness { shard, range }]
    {
        let response = simulation.call_node(side[1], request)?;
        let is_refused = matches!(response, Some(Response::Refused(Refusal::Unavailable(_))));
        ensure!(is_refused, Linearizability, "a replica that saw diverging heads answered {response:?}");
    }
    Ok(())
}

fn restart_nodes(simulation: &mut Simulation, nodes: &[usize]) -> CheckResult {
    nodes.iter().try_for_each(|&index| simulation.restart_immediately(index))?;
    simulation.run_for(5 * SECOND)
}

fn require_refusals(simulation: &mut Simulation) -> CheckResult {
    for consistency in [Consistency::Fresh, Consistency::Saved] {
        simulation.reset_client(0);
        let action =
            Action::Read(Read::Get(create_key(0)), ReadOptions { consistency, ..ReadOptions::default() });
        let is_refused = simulation.run_call(0, simulation.pool.labs[0].id, action)?.get_error().is_some();
        ensure!(is_refused, Linearizability, "a range with two histories answered a {consistency:?} read");
    }
    Ok(())
}

fn build_term_start(number: u64) -> Counter {
    Counter { term: Term { number, nonce: 0 }, sequence: 0 }
}

/// Returns a valid forced seal of lab 0's first shard, as if all its replicas had lost their disks.
fn sign_forced_seal(simulation: &mut Simulation, counter: Counter) -> Arc<Succession> {
    let last_head = simulation.list_targets().swap_remove(0).last_head.payload;
    let (keys, pool_id) = (&simulation.pool, simulation.verifier.pool());
    let parent = &keys.membership.get_lab(&keys.labs[0].id).expect("lab 0 is a founder").first_descriptor;
    let replicas = parent.replicas.map(|replica| Member { incarnation: 1, ..replica });
    let incarnations =
        replicas.map(|member| keys.get_node_key(&member.node).sign(pool_id, Incarnation { member }));
    let origin = Some(Origin { parent: last_head.shard, counter, tree_root: [0; 32] });
    let seal = Seal {
        successors: vec![Descriptor { replicas, origin, ..parent.clone() }],
        excluded: Vec::new(),
        approvals: Vec::new(),
        forced: Some(ForcedStart { incarnations: incarnations.into(), ..ForcedStart::default() }),
    };
    let head = Head { counter, kind: HeadKind::Seal, batch_root: seal.compute_hash(), ..last_head };
    let witnesses = keys.sign_witnesses(head.shard, 0);
    Arc::new(Succession { seal, certificate: certify_by_writer(simulation, head), witnesses })
}
