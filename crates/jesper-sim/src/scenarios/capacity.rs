//! Loads beyond the capacity, outages under load, and growth from one shard, in four sites that are 80 ms apart.

use std::{collections::BTreeSet, ops::Range};

use jesper_types::{KeyRange, LabId, Member, QUORUM_SIZE, REPLICA_COUNT, Timestamp};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::Call,
    config::{Config, use_production_store},
    load::{Latencies, Load},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    overload_one_lab after create_small_pool,
    overload_all_machines after create_small_pool,
    lose_quorum_under_load after create_pool_of_thirty_nodes,
    grow_from_one_shard after create_growing_pool,
];

const OVERLOAD_FACTOR: f64 = 5.0;
const OVERLOAD_DURATION: u64 = 12 * SECOND;
const RECOVERY_DURATION: u64 = 5 * SECOND;
/// The capacity is the highest rate at which the median put takes at most this long.
const MAX_MEDIAN_AT_CAPACITY: u64 = 500 * MILLISECOND;
const RAMP_STEP_DURATION: u64 = 2 * SECOND;
const LIGHT_UPDATES_PER_SECOND: f64 = 4.0;
/// As on the rented machines of journal/time-at-full-size.md.
const PACKET_US: u64 = 72;

fn create_sites(config: &mut Config, node_counts: Vec<usize>) {
    use_production_store(config);
    (config.owner_count, config.node_counts) = (node_counts.len(), node_counts);
    (config.site_count, config.has_declared_sites) = (Some(4), true);
    (config.core_count, config.network_latency) = (Some(1), 40 * MILLISECOND);
}

fn create_small_pool(config: &mut Config) {
    create_sites(config, vec![3, 1, 1, 1, 1, 1, 1]);
    (config.nodes_per_machine, config.key_count, config.limits.split_record_count) = (3, 128, 40);
}

fn create_pool_of_thirty_nodes(config: &mut Config) {
    create_sites(config, vec![3; 10]);
    (config.key_count, config.limits.split_record_count) = (128, 50);
}

/// The size limits are those of a real pool divided by 1,000.
fn create_growing_pool(config: &mut Config) {
    create_sites(config, vec![3; 8]);
    (config.owner_count, config.key_count) = (3, 100_000);
    config.limits.split_record_count /= 1000;
    config.limits.split_byte_count /= 1000;
}

/// Only the machine of lab 0's writers is saturated.
fn overload_one_lab(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    overload_machines(simulation, &writers, 26, 1, 4)
}

/// All labs but one offer too much, and every machine is saturated.
fn overload_all_machines(simulation: &mut Simulation, _: Roles) -> CheckResult {
    overload_machines(simulation, &Vec::from_iter(0..simulation.nodes.len()), 26, 6, 1)
}

/// The first `heavy_count` labs offer five times the capacity, with `client_count` processes each. They save nine tenths
/// of the capacity, the other labs have no refusal, and half the capacity is served as before within 5 s.
fn overload_machines(
    simulation: &mut Simulation,
    slow_nodes: &[usize],
    slowdown: u64,
    heavy_count: usize,
    client_count: usize,
) -> CheckResult {
    let mut load = start_load(simulation, 1);
    load.has_weighted_readers = true;
    for owner_index in (0..heavy_count).cycle().take(heavy_count * (client_count - 1)) {
        load.add_client(simulation, owner_index);
    }
    load.preload_keys(simulation)?;
    slow_nodes.iter().for_each(|&index| simulation.slow_down_machine(index, slowdown));
    load.updates_per_second.fill(LIGHT_UPDATES_PER_SECOND);
    let heavy_labs = Vec::from_iter(simulation.pool.labs[..heavy_count].iter().map(|lab| lab.id));
    let is_heavy_put = |call: &Call| call.get_write().is_some() && heavy_labs.contains(&call.owner);
    // Returns the period, and the updates per second that were saved in it.
    let run_at_rate = |simulation: &mut Simulation, load: &mut Load, rate: f64, duration| {
        load.updates_per_second[..heavy_count].fill(rate / heavy_count as f64);
        let period = run_period(simulation, load, duration)?;
        let puts =
            load.list_latencies(simulation, |call, times| is_heavy_put(call) && period.contains(&times.end));
        let saved_rate = (puts.count_successes() as u64 * SECOND) as f64 / duration as f64;
        CheckResult::Ok((period, saved_rate, puts))
    };

    let (mut rate, mut capacity) = (20.0, 0.0);
    while let (_, saved_rate, puts) = run_at_rate(simulation, &mut load, rate, RAMP_STEP_DURATION)?
        && (puts.get_percentile(50) <= MAX_MEDIAN_AT_CAPACITY || capacity == 0.0)
    {
        (rate, capacity) = (1.3 * rate, saved_rate.max(capacity));
    }
    let (_, saved_rate, _) =
        run_at_rate(simulation, &mut load, OVERLOAD_FACTOR * capacity, OVERLOAD_DURATION)?;
    run_at_rate(simulation, &mut load, capacity / 2.0, RECOVERY_DURATION)?;
    let (recovered, ..) = run_at_rate(simulation, &mut load, capacity / 2.0, 3 * SECOND)?;
    load.wait_for_calls(simulation)?;
    let calls = load.list_latencies(simulation, |_, times| recovered.contains(&times.start));
    let is_sustained = saved_rate >= 0.9 * capacity;
    ensure!(is_sustained, Robustness, "{saved_rate:.0} of {capacity} updates/s were saved");
    require_latency("the calls after the recovery", &calls, 50, MAX_MEDIAN_AT_CAPACITY)?;

    let light_clients =
        simulation.clients.iter().filter(|client| !heavy_labs.contains(&client.principal.lab()));
    let light_sessions = BTreeSet::from_iter(light_clients.map(|client| client.session));
    let calls = load.list_latencies(simulation, |call, _| light_sessions.contains(&call.session));
    require_latency("the light labs' calls", &calls, 50, SECOND)?;
    simulation.finish_run()
}

/// A tenth of the nodes are down, and one owner has no quorum. The running nodes handle at most a quarter more packets,
/// and the owners with four replicas have no refusal.
fn lose_quorum_under_load(simulation: &mut Simulation, _: Roles) -> CheckResult {
    const DURATION: u64 = 7 * SECOND;
    let mut load = start_load(simulation, 250);
    load.preload_keys(simulation)?;
    run_period(simulation, &mut load, 4 * SECOND)?;
    let measure_packets = |simulation: &mut Simulation, load: &mut Load| {
        let count_packets = |simulation: &Simulation| {
            simulation.list_cores().map(|(index, _)| simulation.nodes[index].usage.packets).sum::<u64>()
        };
        let initial_count = count_packets(simulation);
        run_period(simulation, load, DURATION)
            .map(|period| (period, count_packets(simulation) - initial_count))
    };
    let (_, usual_count) = measure_packets(simulation, &mut load)?;
    let registry = simulation.merge_directories()?;
    let list_replicas = |simulation: &Simulation, owner: &LabId| {
        let shards = registry.list_shards(owner, &KeyRange::full());
        let get_indexes = |replicas: [Member; REPLICA_COUNT]| {
            replicas.map(|replica| simulation.node_indexes[&replica.node])
        };
        Vec::from_iter(shards.iter().map(|shard| get_indexes(shard.descriptor.replicas)))
    };
    let owners = Vec::from_iter(simulation.pool.labs.iter().map(|lab| lab.id));
    let killed_nodes = list_replicas(simulation, &owners[owners.len() - 1])[0][..3].to_vec();
    killed_nodes.iter().for_each(|&index| simulation.crash_node(index, true));
    let (outage, packet_count) = measure_packets(simulation, &mut load)?;
    load.wait_for_calls(simulation)?;
    ensure!(
        4 * packet_count <= 5 * usual_count,
        Robustness,
        "{packet_count} packets instead of {usual_count}"
    );

    let has_quorum = |owner: &&LabId| {
        let count_running = |replicas: &[usize; REPLICA_COUNT]| {
            replicas.iter().filter(|index| !killed_nodes.contains(index)).count()
        };
        list_replicas(simulation, owner).iter().all(|replicas| count_running(replicas) >= QUORUM_SIZE)
    };
    let served_owners = Vec::from_iter(owners.iter().filter(has_quorum));
    let is_served = |call: &Call| served_owners.contains(&&call.owner);
    require_latency(
        "the calls with a quorum",
        &load.list_latencies(simulation, |call, _| is_served(call)),
        100,
        3 * SECOND,
    )?;
    let puts = load.list_latencies(simulation, |call, times| {
        is_served(call) && call.get_write().is_some() && times.start >= outage.start + 5 * SECOND
    });
    require_latency("the puts with a quorum", &puts, 99, 400 * MILLISECOND)?;
    let refusal_count = load.list_latencies(simulation, |call, _| !is_served(call)).count_refusals();
    ensure!(refusal_count > 0, Robustness, "no shard has lost its quorum");
    simulation.finish_run()
}

/// Every key is new, so the shards keep splitting. That causes no refusal, and each owner's p99 stays within 250 ms.
fn grow_from_one_shard(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = start_load(simulation, 20);
    run_period(simulation, &mut load, 2 * SECOND)?;
    load.take_report(simulation)?;
    load.updates_per_second.iter_mut().for_each(|rate| *rate *= 20.0);
    run_period(simulation, &mut load, 16 * SECOND)?;
    let report = load.take_report(simulation)?;
    let shard_count = simulation.merge_directories()?.count_shards(&simulation.pool.labs[0].id);
    ensure!(shard_count >= 4, Robustness, "the busiest owner has only {shard_count} shards");
    ensure!(
        report.puts.count_refusals() + report.gets.count_refusals() == 0
            && report.worst_owner_p99 <= 250 * MILLISECOND,
        Robustness,
        "{report}"
    );
    simulation.finish_run()
}

fn start_load(simulation: &mut Simulation, updates_per_second: u64) -> Load {
    simulation.network.has_exact_timing = true;
    simulation.machines.iter_mut().for_each(|machine| machine.packet_us = PACKET_US);
    Load::new(simulation, updates_per_second)
}

fn run_period(simulation: &mut Simulation, load: &mut Load, duration: u64) -> CheckResult<Range<Timestamp>> {
    let started_at = simulation.scheduler.now;
    load.run_for(simulation, duration).map(|()| started_at..simulation.scheduler.now)
}

/// Requires that there are `calls`, that none was refused, and that `percent` of them took at most `max_latency`.
pub(super) fn require_latency(
    name: &str,
    calls: &Latencies,
    percent: usize,
    max_latency: u64,
) -> CheckResult {
    ensure!(
        calls.count_successes() > 0
            && calls.count_refusals() == 0
            && calls.get_percentile(percent) <= max_latency,
        Robustness,
        "p{percent} exceeds {max_latency} µs, or a call was refused; {name}: {calls}"
    );
    Ok(())
}
