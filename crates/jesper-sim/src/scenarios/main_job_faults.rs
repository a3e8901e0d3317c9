//! The main job while machines slow down, stall, restart or are cut off. Each owner's put p99 must meet the event's limit.
//! The pool has four sites that are 80 ms apart, and twelve labs of four one-core machines with two nodes each.

use std::{collections::BTreeSet, ops::Range};

use jesper_types::{KeyRange, NodeId, Timestamp, status::ShardRole};
use rand::seq::SliceRandom;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::{Config, use_production_store},
    load::Load,
    network::Endpoint,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    stall_one_machine_per_lab after create_shared_machines,
    slow_down_one_machine_per_lab after create_shared_machines,
    saturate_every_machine after create_shared_machines,
    restart_lab_node_by_node after create_shared_machines,
    kill_tenth_of_nodes after create_shared_machines,
    cut_off_one_site after create_shared_machines,
    lose_packets_between_sites after create_shared_machines,
    stall_three_replicas after create_shared_machines,
];

const NODES_PER_LAB: usize = 8;
const OWNER_COUNT: usize = 4;
const UPDATES_PER_SECOND: u64 = 160;
const ALL_OWNERS: Range<usize> = 0..OWNER_COUNT;
const USUAL_P99: u64 = 250 * MILLISECOND;
const OUTAGE_P99: u64 = 400 * MILLISECOND;

fn create_shared_machines(config: &mut Config) {
    use_production_store(config);
    (config.node_counts, config.nodes_per_machine, config.core_count) = (vec![NODES_PER_LAB; 12], 2, Some(1));
    (config.site_count, config.has_declared_sites, config.network_latency) =
        (Some(4), true, 40 * MILLISECOND);
    (config.owner_count, config.key_count, config.limits.split_record_count) = (OWNER_COUNT, 24, 4);
}

/// The first machine of each lab stalls for 1.5 s of every 4 s. After 15 s no writer changes, and every owner meets the p99.
fn stall_one_machine_per_lab(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let (mut load, nodes) = (start_load(simulation)?, select_writer_machines(simulation));
    let started_at = simulation.scheduler.now;
    load.run_with_stalls(simulation, &nodes, 16 * SECOND)?;
    let term_count = count_terms(simulation);
    load.run_with_stalls(simulation, &nodes, 20 * SECOND)?;
    require_no_terms(simulation, term_count)?;
    require_p99(simulation, &load, ALL_OWNERS, started_at..started_at + 15 * SECOND, 5 * SECOND)?;
    require_p99(simulation, &load, ALL_OWNERS, started_at + 15 * SECOND..Timestamp::MAX, USUAL_P99)?;
    simulation.finish_run()
}

/// One machine of each lab runs at a third of its speed: with an even seed for 20 ms of every 60, and otherwise always.
/// Every writer leaves within 10 s and stays away, and every owner meets the p99 after 15 s.
fn slow_down_one_machine_per_lab(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let (mut load, nodes) = (start_load(simulation)?, select_writer_machines(simulation));
    let (started_at, is_intermittent) = (simulation.scheduler.now, simulation.config.seed.is_multiple_of(2));
    let mut run_slowly = |simulation: &mut Simulation, duration: u64| {
        (0..duration / (60 * MILLISECOND)).try_for_each(|_| {
            for &index in &nodes {
                match is_intermittent {
                    true => simulation.stall_machine(index, 40 * MILLISECOND),
                    false => simulation.slow_down_machine(index, 3),
                }
            }
            run_with_background_load(simulation, &mut load, 60 * MILLISECOND, 30)
        })
    };
    run_slowly(simulation, 10 * SECOND)?;
    for index in nodes.iter().flat_map(|&index| simulation.list_colocated_nodes(index)) {
        let is_owner = ALL_OWNERS.contains(&simulation.nodes[index].lab);
        ensure!(
            !is_owner || count_written_shards(simulation, index) == 0,
            Robustness,
            "the slow Node({index}) is a writer"
        );
    }
    let term_count = count_terms(simulation);
    run_slowly(simulation, 25 * SECOND)?;
    require_no_terms(simulation, term_count)?;
    require_p99(simulation, &load, ALL_OWNERS, started_at..started_at + 15 * SECOND, OUTAGE_P99)?;
    require_p99(simulation, &load, ALL_OWNERS, started_at + 15 * SECOND..Timestamp::MAX, USUAL_P99)?;
    simulation.finish_run()
}

/// No writer or replica moves among machines that are all saturated.
fn saturate_every_machine(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation)?;
    let term_count = count_terms(simulation);
    // Moves that only balance bytes end once the nodes have measured the load. No machine counts as slow before 3 s.
    run_with_background_load(simulation, &mut load, 3 * SECOND, 93)?;
    let shard_count = simulation.merge_directories()?.list_all_shards(0).count();
    run_with_background_load(simulation, &mut load, 17 * SECOND, 93)?;
    require_no_terms(simulation, term_count)?;
    let seal_count = simulation.merge_directories()?.list_all_shards(0).count() - shard_count;
    ensure!(seal_count == 0, Robustness, "{seal_count} shards moved");
    simulation.finish_run()
}

/// The busiest owner stops and starts each of its nodes in turn.
fn restart_lab_node_by_node(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation)?;
    let started_at = simulation.scheduler.now;
    for index in 0..NODES_PER_LAB {
        simulation.shut_down_node(index, SECOND);
        load.run_for(simulation, 3 * SECOND)?;
        ensure!(
            simulation.statistics.get_count("finished handovers") > index as u64,
            Robustness,
            "Node({index}) did not stop"
        );
    }
    require_p99(simulation, &load, 0..1, started_at..Timestamp::MAX, 500 * MILLISECOND)?;
    require_p99(simulation, &load, 1..OWNER_COUNT, started_at..Timestamp::MAX, USUAL_P99)?;
    simulation.finish_run()
}

/// A tenth of the nodes are down for 30 s, among them a writer of each owner. Their return starts no term, and their
/// groups come back a minute later.
fn kill_tenth_of_nodes(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let (mut load, victims) = (start_load(simulation)?, select_victims(simulation)?);
    let (killed_at, writers) = (simulation.scheduler.now, list_writers(simulation));
    victims.iter().for_each(|&index| simulation.crash_node(index, false));
    load.run_for(simulation, 30 * SECOND)?;
    let (returned_at, term_count) = (simulation.scheduler.now, count_terms(simulation));
    victims.iter().try_for_each(|&index| simulation.start_node(index))?;
    load.run_for(simulation, 25 * SECOND)?;
    require_no_terms(simulation, term_count)?;
    require_p99(simulation, &load, ALL_OWNERS, killed_at..killed_at + 5 * SECOND, 5 * SECOND)?;
    require_p99(
        simulation,
        &load,
        ALL_OWNERS,
        killed_at + 5 * SECOND..returned_at + 10 * SECOND,
        OUTAGE_P99,
    )?;
    require_p99(simulation, &load, ALL_OWNERS, returned_at + 10 * SECOND..Timestamp::MAX, USUAL_P99)?;
    simulation.wait_until(SECOND, 90 * SECOND, |simulation| {
        Ok((list_writers(simulation) != writers).then_some("a group has not returned to its first node"))
    })?;
    simulation.finish_run()
}

/// The second owner's site is cut off for 30 s. With an even seed the connections survive that, and with an odd one they fail.
fn cut_off_one_site(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation)?;
    let is_in_site = |&endpoint: &Endpoint| simulation.get_site_index(endpoint) == Some(1);
    let (inside, outside): (Vec<_>, Vec<_>) = simulation.list_endpoints().into_iter().partition(is_in_site);
    simulation.network.buffers_blocked_packets = simulation.config.seed.is_multiple_of(2);
    simulation.block_links(&inside, &outside);
    simulation.block_links(&outside, &inside);
    let cut_at = simulation.scheduler.now;
    load.run_for(simulation, 30 * SECOND)?;
    simulation.heal_network();
    let recovered_at = simulation.scheduler.now + 10 * SECOND;
    load.run_for(simulation, 25 * SECOND)?;
    for owners in [0..1, 2..OWNER_COUNT] {
        require_p99(simulation, &load, owners, cut_at..recovered_at, OUTAGE_P99)?;
    }
    require_p99(simulation, &load, ALL_OWNERS, recovered_at..Timestamp::MAX, USUAL_P99)?;
    simulation.finish_run()
}

/// TCP retransmits 0.5% of the frames between sites.
fn lose_packets_between_sites(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation)?;
    let term_count = count_terms(simulation);
    simulation.network.retransmission_probability = 0.005;
    load.run_for(simulation, 20 * SECOND)?;
    require_no_terms(simulation, term_count)?;
    require_p99(simulation, &load, ALL_OWNERS, 0..Timestamp::MAX, OUTAGE_P99)?;
    ensure!(
        simulation.statistics.get_count("retransmitted frames") > 100,
        Robustness,
        "few frames were lost"
    );
    simulation.finish_run()
}

/// The machines of three replicas of one group stall together. One of the replicas moves to another machine of its lab.
fn stall_three_replicas(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation)?;
    let (owner, directory) = (simulation.pool.labs[0].id, simulation.merge_directories()?);
    let descriptor =
        &directory.find_shard(&owner, create_key(0).as_bytes()).expect("lab 0 has a shard").descriptor;
    let mut pairs = simulation.membership.list_replica_candidates(&owner, descriptor.slot, &|_| false);
    let get_machine = |node: &NodeId| simulation.nodes[simulation.node_indexes[node]].machine;
    // A replica can move only to its lab's other candidate node.
    pairs.sort_by_key(|pair| get_machine(&pair[0]) == get_machine(&pair[1]));
    let nodes = pairs[..3].iter().flatten().filter(|node| descriptor.has_replica_node(node));
    let (indexes, started_at) =
        (Vec::from_iter(nodes.map(|node| simulation.node_indexes[node])), simulation.scheduler.now);
    for _ in 0..7 {
        indexes.iter().for_each(|&index| simulation.stall_machine(index, 1500 * MILLISECOND));
        load.run_for(simulation, 4 * SECOND)?;
    }
    require_p99(simulation, &load, 0..1, started_at + 15 * SECOND..Timestamp::MAX, USUAL_P99)?;
    simulation.finish_run()
}

/// Returns a load whose owners have several groups, and whose clients have their routes and connections.
fn start_load(simulation: &mut Simulation) -> CheckResult<Load> {
    simulation.network.has_exact_timing = true;
    let mut load = Load::new(simulation, UPDATES_PER_SECOND);
    load.preload_keys(simulation)?;
    load.run_for(simulation, 3 * SECOND)?;
    load.take_report(simulation).map(|_| load)
}

/// Other programs use `cpu_percent` of each machine, at its full speed.
fn run_with_background_load(
    simulation: &mut Simulation,
    load: &mut Load,
    duration: u64,
    cpu_percent: u64,
) -> CheckResult {
    const SLICE: u64 = 12 * MILLISECOND;
    let end = simulation.scheduler.now + duration;
    while simulation.scheduler.now < end {
        let now = simulation.scheduler.now;
        for machine in
            simulation.machines.iter_mut().filter(|machine| machine.get_core_free_time() < now + SLICE)
        {
            machine.occupy_core(now, SLICE * cpu_percent / 100);
        }
        load.run_for(simulation, SLICE)?;
    }
    Ok(())
}

/// Returns one node of each lab: a writer if the lab has one.
fn select_writer_machines(simulation: &Simulation) -> Vec<usize> {
    let select_node =
        |first| (first..first + NODES_PER_LAB).max_by_key(|&index| count_written_shards(simulation, index));
    (0..simulation.nodes.len()).step_by(NODES_PER_LAB).filter_map(select_node).collect()
}

/// Returns a tenth of the nodes. Every shard keeps its quorum: it loses two replicas, or one and its writer.
fn select_victims(simulation: &mut Simulation) -> CheckResult<BTreeSet<usize>> {
    let directory = simulation.merge_directories()?;
    let shards =
        simulation.pool.labs.iter().flat_map(|lab| directory.list_shards(&lab.id, &KeyRange::full()));
    let member_sets = Vec::from_iter(shards.map(|shard| {
        let writer = simulation.membership.list_writers(&shard.descriptor)[0];
        let nodes = shard.descriptor.replicas.iter().map(|replica| replica.node).chain([writer]);
        BTreeSet::from_iter(nodes.map(|node| simulation.node_indexes[&node]))
    }));
    let mut candidates = Vec::from_iter(0..simulation.nodes.len());
    candidates.shuffle(&mut simulation.rng);
    let mut victims = BTreeSet::new();
    for index in select_writer_machines(simulation).into_iter().take(OWNER_COUNT).chain(candidates) {
        let keeps_quorum =
            |members: &BTreeSet<usize>| !members.contains(&index) || (members & &victims).len() < 2;
        if victims.len() * 10 < simulation.nodes.len() && member_sets.iter().all(keeps_quorum) {
            victims.insert(index);
        }
    }
    Ok(victims)
}

fn count_written_shards(simulation: &Simulation, index: usize) -> usize {
    super::balancing::count_shards(simulation, index, ShardRole::Writer)
}

/// Returns the number of shards that each node writes.
fn list_writers(simulation: &Simulation) -> Vec<usize> {
    (0..simulation.nodes.len()).map(|index| count_written_shards(simulation, index)).collect()
}

/// Counts the terms that the owners' running processes have started. The other labs' shards have no writes.
fn count_terms(simulation: &Simulation) -> u64 {
    let cores =
        simulation.list_cores().filter(|(index, _)| ALL_OWNERS.contains(&simulation.nodes[*index].lab));
    cores.map(|(_, core)| core.get_status().counters.started_terms).sum()
}

fn require_no_terms(simulation: &Simulation, earlier_count: u64) -> CheckResult {
    let term_count = count_terms(simulation) - earlier_count;
    ensure!(term_count == 0, Robustness, "the nodes started {term_count} needless terms");
    Ok(())
}

/// Requires of each of `owners` that no put which started in `period` was refused, and that their p99 is at most `limit`.
fn require_p99(
    simulation: &mut Simulation,
    load: &Load,
    owners: Range<usize>,
    period: Range<Timestamp>,
    limit: u64,
) -> CheckResult {
    load.wait_for_calls(simulation)?;
    for lab in owners {
        let owner = simulation.pool.labs[lab].id;
        let puts = load.list_latencies(simulation, |call, times| {
            call.owner == owner && call.get_write().is_some() && period.contains(&times.start)
        });
        ensure!(
            puts.count_successes() > 0 && puts.count_refusals() == 0 && puts.get_percentile(99) <= limit,
            Robustness,
            "a put of lab {lab} was refused, or their p99 exceeds {limit} µs: {puts}"
        );
    }
    Ok(())
}
