//! Scenarios in which three or more replicas are destroyed, so that a shard needs a forced seal.

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{NodeState, Term, list_possible_losses, wire::Request};

use super::{Roles, forks::select_target, seals::split_first_shard};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    liar::carries_commits,
    network::{Endpoint, Payload},
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    retire_three_replicas,
    withhold_witness,
    promise_later_term_during_forced_seal after set_short_grace_period,
    retire_four_replicas,
    replace_all_replicas_with_owner_offline,
    destroy_every_copy,
    retire_holders_of_split,
    retire_holders_of_split_and_index,
    refuse_after_loss_through_split_and_move,
    hide_write_of_three_removed_members,
    repair_without_last_writer after set_short_grace_period,
    disconnect_standby_from_writer_of_three_replicas after set_short_grace_period,
    hide_write_of_stopped_writer after set_short_grace_period,
    resume_fork_by_lossless_forced_seal,
    restart_while_forced_seal_certifies_split,
];

/// Only one of the remaining replicas holds the last saved write.
pub fn retire_three_replicas(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[1], replicas[2], replicas[3]]);
    simulation.require_put()?;
    simulation.retire_nodes(&replicas[2..])?;
    simulation.require_forced_seal()
}

/// One of the two remaining replicas promises a later term before it gets the forced seal, and that campaign then ends.
pub fn promise_later_term_during_forced_seal(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let shard = simulation.list_targets()[0].shard;
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.destination == Endpoint::Node(replicas[0])
            && matches!(&packet.payload, Payload::Peer(message) if carries_commits(message))
    }));
    simulation.retire_nodes(&replicas[2..])?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    let find_seal_term = |simulation: &Simulation| {
        let head = simulation.get_core(replicas[1])?.ledger().get_shard(&shard)?.last_head()?;
        head.is_sealed().then_some(head.counter.term)
    };
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok(find_seal_term(simulation).is_none().then_some("no forced seal is signed"))
    })?;
    let number = find_seal_term(simulation).expect("the wait has found it").number + 1;
    let prepare = ShardMessage::Prepare { term: Term { number, nonce: 0 }, incarnation: 0 };
    simulation.send_peer_message(writers[1], replicas[0], PeerMessage::Shard(shard, prepare));
    simulation.run_for(SECOND)?;
    simulation.heal_network();
    simulation.require_put()?;
    simulation.require_forced_seal()
}

/// One lab answers pings, but no request for a witness.
pub fn withhold_witness(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(replicas[0])
            && matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Witness(..))))
    }));
    simulation.retire_nodes(&replicas[2..])?;
    simulation.require_put()?;
    simulation.require_forced_seal()
}

/// Every copy of the last saved write is destroyed, so it is lost. The shard must resume and report that.
pub fn retire_four_replicas(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[1], replicas[2], replicas[3]]);
    save_losable_write(simulation)?;
    simulation.retire_nodes(&replicas[1..])?;
    simulation.require_forced_seal()
}

/// Learners restore the copies after each loss, but none of them is a replica when the owner returns without its index.
pub fn replace_all_replicas_with_owner_offline(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    writers.into_iter().for_each(|index| simulation.crash_node(index, true));
    for (index, fault) in replicas.into_iter().zip([Fault::RetiredNode, Fault::EmptyDisk].into_iter().cycle())
    {
        simulation.inject_fault(fault, index, SECOND)?;
        (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
        simulation.run_for(8 * SECOND)?;
    }
    writers.into_iter().try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.require_forced_seal()
}

/// The range must refuse reads, and not prove the saved key absent, until the operator accepts the loss.
pub fn destroy_every_copy(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    replicas.into_iter().try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.run_for(60 * SECOND)?;
    ensure!(
        matches!(simulation.try_get()?.get_error(), Some(jesper_client::Error::Unavailable(_))),
        Linearizability,
        "a range without a copy continued empty without the operator"
    );
    simulation.history.iter_mut().for_each(|call| call.outcome = None);
    simulation.allow_lost_writes();
    simulation.require_forced_seal()
}

/// Both halves must continue from the older state of the two replicas that missed the split.
pub fn retire_holders_of_split(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    destroy_split_base(simulation, roles)?;
    simulation.require_forced_seal()
}

/// No node of the owner has an index either, so only the remaining replicas' proofs show the older state.
pub fn retire_holders_of_split_and_index(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    destroy_split_base(simulation, roles)?;
    roles
        .writers
        .into_iter()
        .try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.require_forced_seal()
}

/// The checkers' calls reach only descendants of the forced seal's successor, which must still refuse them.
pub fn refuse_after_loss_through_split_and_move(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
    save_checked_losable_write(simulation)?;
    simulation.retire_nodes(&replicas[2..])?;
    simulation.heal_faults()?;
    let shard = simulation.require_put()?.get_saved_write().expect("the put succeeded").shard.id;
    let key = Some(create_key(2).as_bytes().to_vec());
    writers
        .into_iter()
        .for_each(|index| simulation.submit_request(index, Request::Split { shard, key: key.clone() }));
    simulation.run_for(2 * SECOND)?;
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.heal_faults()?;
    simulation.run_for(20 * SECOND)?;
    let directory = simulation.merge_directories()?;
    let current = directory.find_shard_id(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard");
    let lineage = directory.get_lineage(&current);
    let split = lineage.iter().rfind(|succession| succession.seal.successors.len() == 2);
    let is_split = split.is_some_and(|split| {
        lineage.iter().take_while(|earlier| earlier != &split).any(|earlier| earlier.is_forced())
    });
    let replica_sets =
        [split, lineage.last()].map(|succession| Some(succession?.seal.successors[0].replicas));
    let is_moved = replica_sets[0] != replica_sets[1];
    ensure!(is_split && is_moved, Convergence, "is_split is {is_split}, and is_moved is {is_moved}");
    simulation.require_forced_seal()
}

/// Three replicas remain and support the adopted head, but one of them hides the last saved write.
pub fn hide_write_of_three_removed_members(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[2]);
    simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
    save_checked_losable_write(simulation)?;
    simulation.retire_nodes(&[writers[0], replicas[3], replicas[4]])?;
    simulation.require_forced_seal()
}

pub fn set_short_grace_period(config: &mut Config) {
    config.limits.repair_grace_ms = 20_000;
}

/// Two replicas lose their disks while the last writer is down. One of the three others holds the last saved write.
pub fn repair_without_last_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    erase_replicas_beside_stopped_writer(simulation, writers[0], &replicas[3..])?;
    simulation.run_for(15 * SECOND)?;
    ensure!(!has_possible_loss(simulation)?, Durability, "the repair did not wait for repair_grace_ms");
    simulation.wait_until(SECOND, 120 * SECOND, |simulation| {
        Ok((!has_possible_loss(simulation)?).then_some("the repair waits for the last writer"))
    })?;
    simulation.require_forced_seal()
}

fn has_possible_loss(simulation: &mut Simulation) -> CheckResult<bool> {
    let directory = simulation.merge_directories()?;
    let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard").id;
    Ok(!list_possible_losses(&directory.get_lineage(&shard)).is_empty())
}

/// The writer and three replicas serve, and no other node can replace the two removed ones. Only a standby misses the writer.
pub fn disconnect_standby_from_writer_of_three_replicas(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let [writer, standby] = [writers[0], writers[1]].map(|index| [Endpoint::Node(index)]);
    simulation.retire_nodes(&replicas[3..])?;
    simulation.connect_only(&[&replicas[..3], &writers[..2]].concat());
    simulation.block_links(&writer, &standby);
    simulation.block_links(&standby, &writer);
    for _ in 0..10 {
        simulation.require_put()?;
        simulation.run_for(5 * SECOND)?;
    }
    ensure!(!has_possible_loss(simulation)?, Durability, "a standby forced a seal beside the running writer");
    simulation.finish_run()
}

/// As [`repair_without_last_writer`], but that holder lies. No client may silently miss the write.
pub fn hide_write_of_stopped_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.start_lying(replicas[2]);
    simulation.connect_only(&[writers[0], replicas[2], replicas[3], replicas[4]]);
    save_checked_losable_write(simulation)?;
    erase_replicas_beside_stopped_writer(simulation, writers[0], &replicas[3..])?;
    // In some seeds the liar takes a new incarnation too, and the two remaining replicas wait for the writer.
    simulation.run_for(90 * SECOND)?;
    simulation.finish_run()
}

fn erase_replicas_beside_stopped_writer(
    simulation: &mut Simulation,
    writer: usize,
    erased: &[usize],
) -> CheckResult {
    simulation.crash_node(writer, false);
    erased.iter().try_for_each(|&index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.heal_network();
    Ok(())
}

/// The fork needs a forced seal, but its four promises exclude a certificate of every other branch.
pub fn resume_fork_by_lossless_forced_seal(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    for index in replicas {
        let target = select_target(simulation, index);
        simulation.fork_next_commit(&target, &[]);
    }
    simulation.retire_nodes(&replicas[4..])?;
    simulation.require_forced_seal()?;
    ensure!(simulation.acceptance_requests.is_empty(), Convergence, "a lossless seal needed an acceptance");
    Ok(())
}

/// A forced seal follows an uncertified split, and its signer restarts before any replica has it.
pub fn restart_while_forced_seal_certifies_split(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[2..], carries_commits);
    split_first_shard(simulation, writers[0])?;
    simulation.retire_nodes(&[writers[0], replicas[3], replicas[4]])?;
    simulation.drop_messages_to(&replicas, carries_commits);
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.run_for(8 * SECOND)?;
    let owner_nodes =
        simulation.list_cores().map(|(index, _)| index).filter(|&index| simulation.nodes[index].lab == 0);
    Vec::from_iter(owner_nodes).into_iter().try_for_each(|index| simulation.restart_immediately(index))?;
    simulation.run_for(3 * SECOND)?;
    simulation.finish_run()?;
    let successions = simulation.list_successions(&simulation.merge_directories()?);
    let split = successions.iter().find(|succession| succession.seal.successors.len() == 2);
    ensure!(
        split.is_some_and(|split| split.may_lose_writes(None)),
        Durability,
        "the split hides the possible loss"
    );
    Ok(())
}

/// Saves a write of a key that no later step overwrites, and enables the checkers of mass loss.
fn save_checked_losable_write(simulation: &mut Simulation) -> CheckResult {
    simulation.config.has_mass_loss = true;
    simulation
        .retry_calls(0, simulation.pool.labs[0].id, &[create_key(1)], Simulation::create_put_action)
        .map(drop)
}

fn destroy_split_base(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    simulation.drop_messages_to(&replicas[3..], carries_commits);
    save_losable_write(simulation)?;
    split_first_shard(simulation, writers[0])?;
    simulation.retire_nodes(&replicas[..3])
}

/// Saves a write whose loss the checkers accept. Every other saved write must survive.
pub(super) fn save_losable_write(simulation: &mut Simulation) -> CheckResult {
    let call_count = simulation.history.len();
    simulation.require_put()?;
    simulation.history[call_count..].iter_mut().for_each(|call| call.outcome = None);
    simulation.allow_lost_writes();
    Ok(())
}
