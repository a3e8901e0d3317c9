//! Scenarios for data that a node must keep, and for a copy that does not fit.

use jesper_protocol::{ShardMessage, message::FetchReply};
use jesper_store::{Disk, FileInfo};
use jesper_types::{
    NodeState, Operation,
    wire::{Request, ResumePolicy},
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    liar::carries_commits,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![abandon_write_on_intact_disks, drain_to_small_disk,
purge_value_in_unreadable_files after set_short_grace_period,
keep_store_while_replica_is_down after set_short_grace_period,
keep_store_after_brief_read_errors after set_short_grace_period,
keep_quarantine_without_third_copy after set_short_grace_period,
erase_quarantine_without_fifth_copy after set_short_grace_period,
keep_quarantine_while_owner_and_replica_are_offline after set_short_grace_period,
erase_quarantine_while_owner_is_offline after set_short_grace_period,
keep_quarantine_with_last_copies after set_short_grace_period,
];

pub(super) const PURGED_VALUE: &[u8] = &[0xa7; 20_000];

/// No lab is spare, so a replica that is down is not replaced.
fn set_short_grace_period(config: &mut Config) {
    (config.node_counts, config.limits.repair_grace_ms) = (vec![3, 1, 1, 1, 1, 1], 15_000);
}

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
    simulation.run_for(simulation.membership.get_lease_period_us() * 5 / 4)?;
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

/// The file with a purged value is unreadable on two replicas. They must be replaced one after the other.
pub fn purge_value_in_unreadable_files(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    purge_unreadable_value(simulation, &replicas[..2])?;
    wait_for_erasure(simulation, &replicas[..2])?;
    let directory = simulation.merge_directories()?;
    let successions = simulation.list_successions(&directory);
    let is_forced = successions.iter().any(|succession| succession.is_forced());
    let has_intermediate_shard = directory.list_all_shards(0).any(|shard| {
        shard.descriptor.owner == simulation.pool.labs[0].id
            && shard.descriptor.replicas.iter().filter(|replica| replica.incarnation > 0).count() == 1
    });
    ensure!(!is_forced && has_intermediate_shard, Durability, "two replicas gave up their copies together");
    simulation.finish_run()
}

/// A damaged store stays in use while its shard needs it.
pub fn keep_store_while_replica_is_down(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.crash_node(replicas[1], true);
    purge_unreadable_value(simulation, &replicas[..1])?;
    require_kept_store(simulation, replicas[0])?;
    simulation.start_node(replicas[1])?;
    wait_for_erasure(simulation, &replicas[..1])?;
    simulation.finish_run()
}

/// The file is readable again before `repair_grace_ms` has passed.
pub fn keep_store_after_brief_read_errors(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let files = purge_unreadable_value(simulation, &replicas[..1])?;
    let get_ledger = |simulation: &Simulation| {
        simulation.get_core(replicas[0]).map(|core| core.ledger().find_unreadable_file())
    };
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok(get_ledger(simulation).flatten().is_none().then_some("no read has failed"))
    })?;
    simulation.run_for(10 * SECOND)?;
    for (name, bytes) in files {
        let file = simulation.nodes[replicas[0]].disk.open_file(&name).expect("no compaction can read it");
        file.write_at(&bytes, 0).expect("the disk has space");
    }
    require_kept_store(simulation, replicas[0])?;
    wait_for_erasure(simulation, &replicas[..1])
}

/// Three other replicas are down after the repair. The quarantine is erased once one of them is back.
pub fn keep_quarantine_without_third_copy(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    quarantine_store(simulation, replicas[0])?;
    purge_value(simulation)?;
    simulation.run_for(12 * SECOND)?;
    replicas[1..4].iter().for_each(|&index| simulation.crash_node(index, true));
    require_kept_quarantine(simulation, replicas[0])?;
    simulation.start_node(replicas[1])?;
    wait_for_erasure(simulation, &replicas[..1])?;
    simulation.finish_run()
}

/// No seal replaces the damaged replica, and only three others can show that they have each saved write.
pub fn keep_quarantine_while_owner_and_replica_are_offline(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    writers.iter().chain(&replicas[1..2]).for_each(|&index| simulation.crash_node(index, true));
    quarantine_store(simulation, replicas[0])?;
    require_kept_quarantine(simulation, replicas[0])?;
    simulation.finish_run()?;
    wait_for_quarantine_erasure(simulation, replicas[0])
}

/// No seal replaces the damaged replica, but all four others report their copies.
pub fn erase_quarantine_while_owner_is_offline(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    writers.into_iter().for_each(|index| simulation.crash_node(index, true));
    quarantine_store(simulation, replicas[0])?;
    wait_for_quarantine_erasure(simulation, replicas[0])?;
    simulation.finish_run()
}

/// Another replica stays down after the damage, so the shard has four copies.
pub fn erase_quarantine_without_fifth_copy(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    quarantine_store(simulation, replicas[0])?;
    simulation.crash_node(replicas[1], true);
    purge_value(simulation)?;
    wait_for_erasure(simulation, &replicas[..1])?;
    simulation.finish_run()
}

/// All five stores are damaged. The range has five copies again once the operator has emptied it.
pub fn keep_quarantine_with_last_copies(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    simulation.run_for(SECOND)?;
    simulation.history.iter_mut().for_each(|call| call.outcome = None);
    simulation.allow_lost_writes();
    replicas.iter().try_for_each(|&index| quarantine_store(simulation, index))?;
    for _ in 0..2 {
        require_kept_quarantine(simulation, replicas[0])?;
        simulation.require_put()?;
    }
    simulation.require_forced_seal()
}

/// Saves a value, makes its segment unreadable on the nodes `indexes`, and purges it. Returns those files' contents.
fn purge_unreadable_value(
    simulation: &mut Simulation,
    indexes: &[usize],
) -> CheckResult<Vec<(String, Vec<u8>)>> {
    put_value(simulation, PURGED_VALUE.to_vec())?;
    (0..20).try_for_each(|index| put_value(simulation, vec![index; 10_000]))?;
    simulation.run_for(15 * SECOND)?;
    let mut contents = Vec::new();
    for &index in indexes {
        let node = &mut simulation.nodes[index];
        (node.has_flipped_bits, node.has_lost_data) = (true, true);
        for FileInfo { name, length } in node.disk.list_files().expect("the disk has no faults") {
            let mut bytes = vec![0; length as usize];
            let result = node.disk.open_file(&name).and_then(|file| file.read_at(&mut bytes, 0));
            if result.is_ok() && bytes.windows(PURGED_VALUE.len()).any(|window| window == PURGED_VALUE) {
                (0..length)
                    .step_by(4096)
                    .for_each(|offset| node.disk.add_bad_block(&name, offset).expect("it exists"));
                contents.push((name, bytes));
            }
        }
    }
    ensure!(contents.len() == indexes.len(), Robustness, "{} files hold the value", contents.len());
    purge_value(simulation).map(|()| contents)
}

pub(super) fn purge_value(simulation: &mut Simulation) -> CheckResult {
    let create_purge = |simulation: &mut Simulation, key| {
        Action::Write(Write { operation: Operation::Purge, ..simulation.create_put(key) })
    };
    simulation.require_call(create_purge).map(drop)
}

pub(super) fn quarantine_store(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.crash_node(index, true);
    simulation.nodes[index].has_lost_data = true;
    simulation.nodes[index].disk.create_file("damaged").expect("the disk has no faults");
    simulation.start_node(index)
}

fn require_kept_store(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.run_for(120 * SECOND)?;
    let is_kept = simulation.get_core(index).is_some_and(|core| core.ledger().incarnation() == 0);
    ensure!(is_kept, Durability, "Node({index}) has given up its store");
    Ok(())
}

fn require_kept_quarantine(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.run_for(120 * SECOND)?;
    let is_kept = count_quarantined_bytes(simulation, index) > PURGED_VALUE.len() as u64;
    ensure!(is_kept, Durability, "Node({index}) has erased a copy that may be needed");
    Ok(())
}

pub(super) fn count_quarantined_bytes(simulation: &Simulation, index: usize) -> u64 {
    let files = simulation.nodes[index].disk.list_files_in("quarantine/1").expect("the disk has no faults");
    files.iter().map(|file| file.length).sum()
}

pub(super) fn wait_for_quarantine_erasure(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.wait_until(SECOND, 180 * SECOND, |simulation| {
        Ok((count_quarantined_bytes(simulation, index) > 0)
            .then(|| format!("Node({index}) keeps its quarantine")))
    })
}

pub(super) fn wait_for_erasure(simulation: &mut Simulation, indexes: &[usize]) -> CheckResult {
    simulation.wait_until(SECOND, 180 * SECOND, |simulation| {
        let keeps_data = |index: &&usize| {
            simulation.nodes[**index].disk.contains_bytes(PURGED_VALUE)
                || count_quarantined_bytes(simulation, **index) > 0
                || simulation.get_core(**index).is_none_or(|core| !core.get_status().quarantine.is_empty())
        };
        Ok(indexes.iter().find(keeps_data).map(|index| format!("Node({index}) keeps a purged value")))
    })
}

pub(super) fn put_value(simulation: &mut Simulation, value: Vec<u8>) -> CheckResult {
    let operation = Operation::Put { value: value.into(), metadata: Vec::new() };
    let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
    simulation.run_call(0, simulation.pool.labs[0].id, action).map(drop)
}
