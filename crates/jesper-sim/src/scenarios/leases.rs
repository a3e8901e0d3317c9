//! Scenarios for the lease without which a replica stops voting.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc};

use jesper_protocol::{PeerMessage, message::LeaseMessage};
use jesper_store::MemoryDisk;
use jesper_types::{
    Amendment, Decision, KeyRange, NodeState, Succession,
    wire::{Request, Response},
};

use super::{Roles, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    liar::carries_commits,
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    retire_running_replicas after use_twelve_labs,
    restart_retired_replicas_beside_owner after use_twelve_labs,
    retire_isolated_half after use_eight_or_nine_nodes,
    refuse_retirement_of_isolated_majority after use_eight_or_nine_nodes,
    shorten_grace_before_retirement after use_long_grace,
    resume_paused_retired_replicas after use_twelve_labs,
    await_leases_once_for_uncertified_split after use_long_grace,
    await_leases_once_for_two_candidates after use_long_grace,
    await_leases_once_for_uncertified_move after use_long_grace,
    cut_off_shard_from_most_labs after use_twelve_labs,
    renew_leases_through_own_lab after use_large_labs,
];

fn use_twelve_labs(config: &mut Config) {
    config.node_counts.resize(12, 1);
    config.limits.repair_grace_ms = [1000, 40_000][config.seed as usize % 2];
}

fn use_eight_or_nine_nodes(config: &mut Config) {
    config.node_counts.truncate(6 + config.seed as usize % 2);
    config.limits.repair_grace_ms = 1000;
}

fn use_long_grace(config: &mut Config) {
    config.node_counts.resize(12, 1);
    config.limits.repair_grace_ms = 60_000;
}

fn use_large_labs(config: &mut Config) {
    (config.node_counts, config.limits.repair_grace_ms) = (vec![5; 7], 20_000);
}

/// Four replicas keep running in a partition with a node of the owner, which answers them. They are retired meanwhile.
pub fn retire_running_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    partition_nodes(simulation, &[&replicas[1..], &writers[2..]].concat());
    retire_and_write(simulation, &replicas[1..])?;
    require_refused_votes(simulation, &replicas[1..])
}

/// As [`retire_running_replicas`], but the four then restart. The owner's node has missed the retirement and answers them.
pub fn restart_retired_replicas_beside_owner(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let retired = roles.replicas[1..].to_vec();
    retire_running_replicas(simulation, roles)?;
    for &index in &retired {
        simulation.nodes[index].is_destroyed = false;
        simulation.restart_immediately(index)?;
    }
    simulation.run_for(5 * SECOND)?;
    require_refused_votes(simulation, &retired)
}

/// Four replicas keep running in the largest partition for which `node retire` needs no statement of the operator.
pub fn retire_isolated_half(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    partition_nodes(simulation, &replicas[1..]);
    ensure!(
        can_retire(simulation, &replicas[1..]),
        Convergence,
        "half of the nodes cannot retire the others"
    );
    retire_and_write(simulation, &replicas[1..])?;
    require_refused_votes(simulation, &replicas[1..])
}

/// With one more node the four keep their leases, so `node retire` must refuse.
pub fn refuse_retirement_of_isolated_majority(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let isolated = [&replicas[1..], &writers[2..]].concat();
    partition_nodes(simulation, &isolated);
    simulation.run_for(3 * simulation.membership.get_lease_period_us())?;
    let have_leases =
        isolated.iter().all(|&index| simulation.get_core(index).is_some_and(|core| core.has_lease()));
    ensure!(have_leases, Convergence, "a majority of the directory nodes has lost its leases");
    ensure!(
        !can_retire(simulation, &isolated),
        Linearizability,
        "a minority can retire replicas that have leases"
    );
    simulation.heal_network();
    simulation.finish_run()
}

/// Applies the check of `node retire` on the other side of the partition.
fn can_retire(simulation: &Simulation, isolated: &[usize]) -> bool {
    let others = (0..simulation.nodes.len()).filter(|index| !isolated.contains(index));
    simulation.membership.can_end_leases(&others.map(|index| simulation.nodes[index].id).collect())
}

/// As [`retire_running_replicas`], after an amendment that the four miss. The forced seal must still outwait their leases.
pub fn shorten_grace_before_retirement(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let isolated = [&replicas[1..], &writers[2..]].concat();
    partition_nodes(simulation, &isolated);
    let mut amendment = Amendment { number: 1, ..simulation.membership.settings().clone() };
    amendment.limits.repair_grace_ms = 1000;
    let update = simulation
        .pool
        .confirm_proposal(simulation.pool.sponsor_decision(Decision::Amend(amendment.into()), None));
    Arc::make_mut(&mut simulation.membership)
        .apply_update(&update, &simulation.verifier)
        .expect("the amendment is valid");
    simulation.publish_membership(writers[0]);
    simulation.run_for(20 * SECOND)?;
    for index in 0..simulation.nodes.len() {
        let number = simulation.get_core(index).map(|core| core.membership().settings().number);
        ensure!(
            number == Some(u32::from(!isolated.contains(&index))),
            Convergence,
            "node {index} is at amendment {number:?}"
        );
    }
    retire_and_write(simulation, &replicas[1..])?;
    require_refused_votes(simulation, &replicas[1..])
}

/// Four replicas are paused and retired. A request for a vote is the first thing that each handles afterwards.
pub fn resume_paused_retired_replicas(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    partition_nodes(simulation, &replicas[1..]);
    let paused_until = simulation.scheduler.now + 100 * SECOND;
    replicas[1..].iter().for_each(|&index| simulation.nodes[index].paused_until = paused_until);
    retire_and_write(simulation, &replicas[1..])?;
    simulation.run_for(paused_until.saturating_sub(simulation.scheduler.now + SECOND))?;
    require_refused_votes(simulation, &replicas[1..])
}

/// The first forced seal only certifies a split, whose halves have the same retired replicas and need their own.
pub fn await_leases_once_for_uncertified_split(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[2..], carries_commits);
    split_first_shard(simulation, writers[0])?;
    simulation.retire_nodes(&replicas[2..])?;
    simulation.heal_network();
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    require_forced_seals(simulation, 3, simulation.membership.get_lease_wait_us())
}

/// The candidate restarts shortly before its wait ends.
pub fn await_leases_once_for_two_candidates(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.retire_nodes(&replicas[2..])?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.run_for(simulation.membership.get_lease_wait_us() - SECOND)?;
    let forced_count = count_forced_seals(simulation)?;
    ensure!(forced_count == 0, Linearizability, "{forced_count} forced seals preceded the leases' end");
    simulation.restart_immediately(writers[0])?;
    require_forced_seals(simulation, 1, 0)
}

/// The first forced seal only certifies a move, whose successor has another set of replicas and needs its own.
pub fn await_leases_once_for_uncertified_move(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[2..], carries_commits);
    simulation.replace_node(replicas[1], NodeState::Draining)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.run_for(8 * SECOND)?;
    simulation.retire_nodes(&replicas[2..])?;
    simulation.heal_network();
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    require_forced_seals(simulation, 2, simulation.membership.get_lease_wait_us())
}

/// Counts only those of lab 0. Other labs' shards lose replicas too.
fn count_forced_seals(simulation: &Simulation) -> CheckResult<usize> {
    let successions = simulation.list_successions(&simulation.merge_directories()?);
    let is_own = |succession: &Succession| succession.seal.successors[0].owner == simulation.pool.labs[0].id;
    Ok(successions.iter().filter(|succession| succession.is_forced() && is_own(succession)).count())
}

/// Allows 30 s beyond `lease_wait`, which is less than a second wait, and finishes the run.
fn require_forced_seals(simulation: &mut Simulation, expected_count: usize, lease_wait: u64) -> CheckResult {
    simulation.wait_until(SECOND, lease_wait + 30 * SECOND, |simulation| {
        let count = count_forced_seals(simulation)?;
        Ok((count < expected_count).then(|| format!("{count} of {expected_count} shards have a forced seal")))
    })?;
    simulation.finish_run()
}

/// A shard's members serve for most of the period without the other labs, then stop, and resume once those return.
pub fn cut_off_shard_from_most_labs(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let period = simulation.membership.get_lease_period_us();
    simulation.run_for(period)?;
    simulation.connect_only(&[&replicas[..], &writers[..1]].concat());
    simulation.run_for(period * 2 / 3)?;
    require_service(simulation)?;
    simulation.run_for(period / 3)?;
    require_refused_votes(simulation, &replicas)?;
    ensure!(
        simulation.try_put()?.get_error().is_some(),
        Durability,
        "replicas without a lease saved a write"
    );
    simulation.heal_network();
    simulation.run_for(3 * SECOND)?;
    require_service(simulation)?;
    simulation.finish_run()
}

/// Only directory nodes ask other labs, although one lab reports every node as retired. Another node does so only while
/// its lab's directory nodes are down, and keeps its lease.
pub fn renew_leases_through_own_lab(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let labs = Vec::from_iter(simulation.nodes.iter().map(|node| node.lab));
    let all_keys = Vec::from_iter(simulation.nodes.iter().map(|node| node.id.key));
    let (requesters, period) =
        (Rc::new(RefCell::new(BTreeSet::new())), simulation.membership.get_lease_period_us());
    let captured = requesters.clone();
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let (Endpoint::Node(from), Endpoint::Node(to), Payload::Peer(PeerMessage::Lease(message))) =
            (packet.source, packet.destination, &mut packet.payload)
            && labs[from] != labs[to]
        {
            match message {
                LeaseMessage::Request { .. } => drop(captured.borrow_mut().insert(from)),
                LeaseMessage::Answer { retired_keys, .. } if labs[from] == 1 => {
                    retired_keys.clone_from(&all_keys)
                }
                LeaseMessage::Answer { .. } => {}
            }
        }
    }));
    let list_directory_nodes = |simulation: &Simulation, lab: usize| {
        let nodes = simulation.membership.list_directory_nodes(&simulation.pool.labs[lab].id);
        Vec::from_iter(nodes.iter().map(|node| simulation.node_indexes[node]))
    };
    let mut expected = BTreeSet::from_iter((0..7).flat_map(|lab| list_directory_nodes(simulation, lab)));
    for _ in 0..2 {
        for _ in 0..3 * period / SECOND {
            simulation.run_for(SECOND)?;
            let is_expired = simulation.list_cores().any(|(_, core)| !core.has_lease());
            ensure!(!is_expired, Convergence, "a connected node has no lease");
        }
        let found = requesters.take();
        ensure!(found == expected, Isolation, "{found:?} asked other labs, expected {expected:?}");
        expected.extend((0..simulation.nodes.len()).filter(|&index| simulation.nodes[index].lab == 2));
        for index in list_directory_nodes(simulation, 2) {
            simulation.crash_node(index, true);
            expected.remove(&index);
        }
    }
    simulation.finish_run()
}

/// Cuts the links between `indexes` and all other nodes, including four that are added later.
fn partition_nodes(simulation: &mut Simulation, indexes: &[usize]) {
    let (inside, outside): (Vec<_>, Vec<_>) =
        (0..simulation.nodes.len() + 4).partition(|index| indexes.contains(index));
    let [inside, outside] =
        [inside, outside].map(|side| Vec::from_iter(side.into_iter().map(Endpoint::Node)));
    simulation.block_links(&inside, &outside);
    simulation.block_links(&outside, &inside);
}

/// Retires the nodes `indexes`, which never learn of it, and saves a write after the forced seal.
fn retire_and_write(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    let clients = Vec::from_iter((0..simulation.clients.len()).map(Endpoint::Client));
    let cut_off = Vec::from_iter(simulation.list_endpoints().into_iter().filter(|endpoint| {
        simulation.network.blocked_links.contains(&(*endpoint, Endpoint::Node(simulation.nodes.len())))
    }));
    simulation.block_links(&clients, &cut_off);
    for &index in indexes {
        // `replace_node` cuts the node's power, which must reach neither its process nor its disk.
        let node = &mut simulation.nodes[index];
        let state =
            (node.process.take(), std::mem::replace(&mut node.disk, MemoryDisk::new(0)), node.paused_until);
        simulation.replace_node(index, NodeState::Retired)?;
        let node = &mut simulation.nodes[index];
        (node.process, node.disk, node.paused_until) = state;
    }
    simulation.publish_membership(simulation.nodes.len() - 1);
    simulation.require_put()?;
    simulation.network.blocked_links.retain(|(source, _)| !clients.contains(source));
    Ok(())
}

fn require_refused_votes(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    let lab = simulation.membership.get_lab(&simulation.pool.labs[0].id).expect("lab 0 is a founder");
    let shard = lab.first_descriptor.compute_id();
    for &index in indexes {
        let response = simulation.call_node(index, Request::Freshness { shard, range: KeyRange::full() })?;
        let is_refused = matches!(response, Some(Response::Refused(_)));
        ensure!(is_refused, Linearizability, "a replica that may be retired answered {response:?}");
    }
    Ok(())
}

fn require_service(simulation: &mut Simulation) -> CheckResult {
    let has_failed =
        simulation.try_put()?.get_error().is_some() || simulation.try_get()?.get_error().is_some();
    ensure!(!has_failed, Convergence, "replicas that should have a lease refused a call");
    Ok(())
}
