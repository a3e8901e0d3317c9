//! Scenarios for data that a node must keep, and for a copy that does not fit.

use jesper_protocol::{ShardMessage, message::FetchReply};
use jesper_store::Disk;
use jesper_types::{
    NodeState, Operation,
    wire::{Request, ResumePolicy},
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    liar::carries_commits,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![abandon_write_on_intact_disks, drain_to_small_disk];

/// The three holders of a saved write take new incarnations with their data intact. The other two never get it,
/// and the operator forces the seal while the holders are cut off.
pub fn abandon_write_on_intact_disks(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let shard = simulation.list_targets()[0].shard;
    simulation.drop_messages_to(&replicas[3..], carries_commits);
    let (call_count, value) = (simulation.history.len(), vec![0xa7; 100]);
    put_value(simulation, value.clone())?;
    simulation.history[call_count..].iter_mut().for_each(|call| call.outcome = None);
    simulation.allow_lost_writes();
    // With an even seed, the write is still in the holders' tails.
    simulation.run_for(simulation.config.seed % 2 * 15 * SECOND)?;
    for &index in &replicas[..3] {
        simulation.crash_node(index, true);
        simulation.nodes[index].has_lost_data = true;
        simulation.nodes[index].disk.create_file("rollback").expect("the disk has no faults");
        simulation.start_node(index)?;
    }
    simulation.network.filter = None;
    let [holders, others, owner_nodes] = [&replicas[..3], &replicas[3..], &writers]
        .map(|indexes| Vec::from_iter(indexes.iter().copied().map(crate::network::Endpoint::Node)));
    simulation.block_links(&holders, &others);
    simulation.run_for(10 * SECOND)?;
    simulation.block_links(&holders, &owner_nodes);
    for _ in 0..20 {
        let policy = ResumePolicy::Forced { saved_head: None };
        simulation.submit_request(writers[0], Request::Resume { shard, policy });
        simulation.run_for(SECOND)?;
    }
    simulation.require_forced_seal()?;
    for &index in &replicas[..3] {
        let mut archive = [0; 3072];
        let file = simulation.nodes[index].disk.open_file("quarantine/1/records.tar");
        let is_kept = file.and_then(|file| file.read_at(&mut archive, 0)).is_ok()
            && archive.windows(value.len()).any(|window| window == value);
        ensure!(is_kept, Durability, "Node({index}) erased one of the last copies of a saved write");
    }
    Ok(())
}

/// The only other node of a draining replica's lab has space for half of the shard.
pub fn drain_to_small_disk(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    (0..50).try_for_each(|index| put_value(simulation, vec![index; 4000]))?;
    simulation.run_for(15 * SECOND)?;
    let small = simulation.nodes.len();
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    simulation.nodes[small].disk.set_capacity(150_000);
    let count_pages = |simulation: &mut Simulation| {
        let page_count = simulation.count_shard_messages(move |[_, destination], message| {
            destination == small
                && matches!(message, ShardMessage::Fetched { reply: FetchReply::Page { .. }, .. })
        });
        simulation.run_for(60 * SECOND).map(|()| page_count.get())
    };
    let page_counts = [count_pages(simulation)?, count_pages(simulation)?];
    ensure!(
        page_counts[0] > 0 && page_counts[1] == 0,
        Robustness,
        "a full learner got {page_counts:?} pages in two minutes"
    );

    simulation.grow_lab(simulation.nodes[small].lab)?;
    simulation.run_for(30 * SECOND)?;
    let shard = simulation
        .merge_directories()?
        .find_shard(&simulation.pool.labs[0].id, &[])
        .expect("lab 0 has a shard");
    let has_moved = shard.descriptor.has_replica_node(&simulation.nodes[small + 1].id);
    ensure!(has_moved, Convergence, "the drain does not use the node that has space");
    simulation.finish_run()
}

pub(super) fn put_value(simulation: &mut Simulation, value: Vec<u8>) -> CheckResult {
    let operation = Operation::Put { value: value.into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
    simulation.run_call(0, simulation.pool.labs[0].id, action).map(drop)
}
