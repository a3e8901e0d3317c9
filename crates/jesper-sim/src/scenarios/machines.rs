//! Scenarios on machines with a CPU budget or a limited bandwidth.

use std::{cell::Cell, rc::Rc, sync::Arc};

use jesper_types::{
    Counter, Descriptor, Query, Shard,
    status::ShardRole,
    wire::{Content, ReadRequest, Refusal, Request, Response},
};

use super::{Roles, balancing::split_at_every_key, groups::list_groups};
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    config::{Config, use_production_store},
    load::{Load, LoadReport},
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    slow_down_writer_machine after create_one_core_machines,
    stall_writer_machine after create_one_core_machines,
    flood_replicas_with_reads after create_one_core_machines,
    pace_nodes_on_shared_cores after create_shared_machines,
    transfer_large_value_on_slow_link after use_production_store,
    divide_group_on_busy_replicas after create_distant_sites,
    fill_queue_to_slow_replica after use_production_store,
];

const MAX_USUAL_LATENCY: u64 = 250 * MILLISECOND;
const LARGE_VALUE_BYTES: usize = 2 << 20;
/// 2 Mbit/s, at which a large value takes 8 s, against the client's timeout of 3 s.
const SLOW_BYTES_PER_SECOND: u64 = 250_000;

pub(super) fn create_one_core_machines(config: &mut Config) {
    use_production_store(config);
    (config.core_count, config.network_latency, config.key_count) = (Some(1), 40 * MILLISECOND, 16);
}

fn create_distant_sites(config: &mut Config) {
    create_one_core_machines(config);
    (config.node_counts, config.site_count, config.has_declared_sites) = (vec![3; 12], Some(4), true);
}

fn create_shared_machines(config: &mut Config) {
    create_one_core_machines(config);
    (config.node_counts, config.nodes_per_machine, config.core_count) = (vec![3; 8], 3, Some(2));
    (config.owner_count, config.network_latency) = (8, MILLISECOND);
}

/// The machine of the busiest writer becomes so slow that its core is saturated. The node measures that and hands over its
/// groups within 10 s, and no call is refused.
fn slow_down_writer_machine(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let mut load = start_load(simulation, 120)?;
    let count_written_shards = |simulation: &Simulation, index| {
        let shards = simulation.get_core(index).expect("it runs").get_status().shards;
        shards.iter().filter(|shard| shard.role == ShardRole::Writer).count()
    };
    let counts = writers.map(|index| (count_written_shards(simulation, index), index));
    let (_, writer) = counts.into_iter().max().expect("the owner has three nodes");
    simulation.slow_down_machine(writer, 75);
    let deadline = simulation.scheduler.now + 10 * SECOND;
    let get_busy_time = |simulation: &Simulation| {
        let machine = &simulation.machines[simulation.nodes[writer].machine];
        machine.get_busy_time(simulation.scheduler.now).expect("the machine has a CPU budget")
    };
    let mut max_cpu_percent = 0;
    while count_written_shards(simulation, writer) > 0 {
        ensure!(simulation.scheduler.now < deadline, Robustness, "the slow node is still a writer");
        let initial_time = get_busy_time(simulation);
        load.run_for(simulation, SECOND)?;
        max_cpu_percent = max_cpu_percent.max(100 * (get_busy_time(simulation) - initial_time) / SECOND);
    }
    ensure!(max_cpu_percent >= 95, Robustness, "the machine was only {max_cpu_percent}% busy");
    let report = load.take_report(simulation)?;
    require_latency(&report, 100, 2 * SECOND)?;
    simulation.finish_run()
}

/// The writer's machine stalls for 1.5 s of every 4 s. That delays calls by less than that period, and refuses none.
fn stall_writer_machine(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let mut load = start_load(simulation, 40)?;
    load.run_with_stalls(simulation, &writers[..1], 20 * SECOND)?;
    let report = load.take_report(simulation)?;
    ensure!(report.term_count > 0, Robustness, "no other node replaced the stalled writer");
    require_latency(&report, 100, 4 * SECOND)?;
    load.run_for(simulation, 5 * SECOND)?;
    require_latency(&load.take_report(simulation)?, 90, MAX_USUAL_LATENCY)?;
    simulation.finish_run()
}

/// Another lab ignores its client's windows, and sends every replica more than twice the reads that its core can
/// answer. Admission control refuses the excess with a retry hint, and the owner's calls are still served.
fn flood_replicas_with_reads(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    const BURST_COUNT: usize = 200;
    const READS_PER_BURST: usize = 30;
    let key = create_key(simulation.config.key_count);
    let put = Action::Write(simulation.create_sized_put(key.clone(), 64 << 10));
    let saved = simulation.run_call(0, simulation.pool.labs[0].id, put)?.get_saved_write();
    let read = Request::Read(ReadRequest {
        shard: saved.expect("the pool has no fault").shard.id,
        query: Query::point(key.as_bytes()),
        content: Content::Values,
        min_counter: Counter::default(),
        waits_for_pending: false,
        watermark_sequence: None,
        known_head: None,
    });
    replicas.iter().for_each(|&index| simulation.slow_down_machine(index, 5));
    let mut load = start_load(simulation, 40)?;
    let source = Endpoint::Client(simulation.add_client(simulation.pool.labs.len() - 1));
    let counts = Rc::new([Cell::new(0), Cell::new(0)]);
    let counters = counts.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        match &packet.payload {
            _ if packet.destination != source => return false,
            Payload::Response(_, Ok(Response::Page(_))) => counters[0].update(|count| count + 1),
            Payload::Response(_, Ok(Response::Refused(Refusal::Overloaded { .. }))) => {
                counters[1].update(|count| count + 1)
            }
            _ => {}
        }
        true
    }));
    for _ in 0..BURST_COUNT {
        for destination in replicas.map(Endpoint::Node).repeat(READS_PER_BURST) {
            simulation.send_packet(Packet {
                source,
                destination,
                payload: Payload::Request(0, read.clone()),
            });
        }
        load.run_for(simulation, 10 * MILLISECOND)?;
    }
    let report = load.take_report(simulation)?;
    simulation.run_for(SECOND)?;
    let [page_count, refusal_count] = counts.each_ref().map(Cell::get);
    ensure!(
        page_count + refusal_count == BURST_COUNT * READS_PER_BURST * replicas.len()
            && page_count > refusal_count / 2
            && report.usage.admission_rejections > 0,
        Robustness,
        "the replicas sent {page_count} pages and {refusal_count} refusals"
    );
    // Each step of a call waits for a replica's full iteration. Behind the flood in one queue, the median get takes 1.5 s.
    require_latency(&report, 90, 800 * MILLISECOND)?;
    require_latency(&report, 100, 1500 * MILLISECOND)?;
    simulation.finish_run()
}

/// Nodes that wait for their machine's cores space their iterations, and stop that when the load ends.
fn pace_nodes_on_shared_cores(simulation: &mut Simulation, _: Roles) -> CheckResult {
    (0..simulation.nodes.len()).for_each(|index| simulation.slow_down_machine(index, 8));
    let mut load = start_load(simulation, 800)?;
    load.run_for(simulation, 2 * SECOND)?;
    let report = load.take_report(simulation)?;
    require_latency(&report, 99, MAX_USUAL_LATENCY)?;
    let count_paced = |simulation: &Simulation| simulation.statistics.get_count("paced iterations");
    simulation.run_for(SECOND)?;
    let paced_count = count_paced(simulation);
    ensure!(paced_count > 0, Robustness, "no node paced its iterations");
    simulation.run_for(SECOND)?;
    ensure!(count_paced(simulation) == paced_count, Robustness, "an idle node paces its iterations");
    simulation.finish_run()
}

/// An upload outlasts its client's timeout and still succeeds. It crosses the link once, and small puts overtake it.
fn transfer_large_value_on_slow_link(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.get_machine(Endpoint::Client(0)).uplink.bytes_per_second = Some(SLOW_BYTES_PER_SECOND);
    let put = Action::Write(simulation.create_sized_put(create_key(1), LARGE_VALUE_BYTES));
    let (index, started_at) =
        (simulation.start_call(0, simulation.pool.labs[0].id, put)?, simulation.scheduler.now);
    let transfer_time = LARGE_VALUE_BYTES as u64 * SECOND / SLOW_BYTES_PER_SECOND;
    simulation.wait_until(500 * MILLISECOND, transfer_time * 5 / 4, |simulation| {
        let latency = simulation.measure_put()?;
        ensure!(latency < MAX_USUAL_LATENCY, Robustness, "a small put took {latency} µs");
        Ok(simulation.history[index].outcome.is_none().then_some("the upload is too slow"))
    })?;
    let (error, latency) =
        (simulation.history[index].get_error(), simulation.call_end_times[&index] - started_at);
    ensure!(
        error.is_none() && latency > transfer_time,
        Robustness,
        "the upload took {latency} µs: {error:?}"
    );
    simulation.finish_run()
}

/// The writer's queue to a replica with a slow link overflows. That neither delays the writes nor marks the replica
/// as down, and the replica later fetches what it missed.
fn fill_queue_to_slow_replica(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.get_machine(Endpoint::Node(writers[0])).queue_limits.link_bytes = 512 << 10;
    let slow = Endpoint::Node(replicas[0]);
    simulation.get_machine(slow).downlink.bytes_per_second = Some(SLOW_BYTES_PER_SECOND);
    for index in 0..20 {
        let started_at = simulation.scheduler.now;
        let put = Action::Write(simulation.create_sized_put(create_key(index % 4), 200 << 10));
        let error =
            simulation.run_call(0, simulation.pool.labs[0].id, put)?.get_error().map(ToString::to_string);
        let latency = simulation.scheduler.now - started_at;
        ensure!(
            error.is_none() && latency < MAX_USUAL_LATENCY,
            Robustness,
            "a put took {latency} µs: {error:?}"
        );
        simulation.run_for(100 * MILLISECOND)?;
        let suspicions = simulation.get_core(writers[0]).expect("the writer runs").get_status().suspicions;
        ensure!(suspicions.is_empty(), Robustness, "the writer has {suspicions:?}");
    }
    let writer = simulation.nodes[writers[0]].process.as_ref().expect("the writer runs");
    ensure!(writer.counters().dropped_messages > 0, Robustness, "the writer's queue did not overflow");
    simulation.finish_run()
}

/// A group with 60 MB divides while other work takes 65% of every machine, and each byte costs as much as on rented
/// machines. The copies saturate no replica, and complete.
fn divide_group_on_busy_replicas(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    split_at_every_key(simulation, &writers)?;
    let shards = list_groups(simulation)?.into_values().max_by_key(Vec::len).expect("lab 0 has a group");
    let mut keys = Vec::from_iter((0..simulation.config.key_count).map(create_key));
    keys.retain(|key| shards.iter().any(|shard| shard.descriptor.range.contains(key.as_bytes())));
    for key in keys.iter().cycle().take(600) {
        let put = Action::Write(simulation.create_sized_put(key.clone(), 100_000));
        simulation.run_call(0, simulation.pool.labs[0].id, put)?;
    }
    for machine in &mut simulation.machines {
        (machine.packet_us, machine.byte_ns) = (72, 20);
        machine.set_background_percent(simulation.scheduler.now, 65);
    }
    let mut load = start_load(simulation, 60)?;
    let writer = simulation.node_indexes[&simulation.membership.list_writers(&shards[0].descriptor)[0]];
    simulation.submit_request(writer, Request::DivideGroup { shard: shards[0].id });
    load.run_for(simulation, 15 * SECOND)?;
    let report = load.take_report(simulation)?;
    require_latency(&report, 90, MAX_USUAL_LATENCY)?;
    require_latency(&report, 100, 700 * MILLISECOND)?;
    simulation.wait_until(SECOND, 30 * SECOND, |simulation| {
        let groups = list_groups(simulation)?;
        let is_placed = |shard: &Arc<Shard>| {
            let Descriptor { owner, slot, .. } = &shard.descriptor;
            let labs = simulation.membership.list_replica_candidates(owner, *slot, &|_| false);
            labs.iter().all(|nodes| nodes.iter().any(|node| shard.descriptor.has_replica_node(node)))
        };
        let has_divided = groups[&shards[0].descriptor.slot.id].len() < shards.len();
        Ok((!has_divided || !groups.values().flatten().all(is_placed))
            .then_some("the division is incomplete"))
    })?;
    simulation.finish_run()
}

/// Returns a load that has run for 3 s, so that its clients have their routes and connections.
fn start_load(simulation: &mut Simulation, updates_per_second: u64) -> CheckResult<Load> {
    simulation.network.has_exact_timing = true;
    let mut load = Load::new(simulation, updates_per_second);
    load.run_for(simulation, 3 * SECOND)?;
    load.take_report(simulation).map(|_| load)
}

/// Requires that no call was refused, and that `percent` of the puts and of the gets took at most `max_latency`.
fn require_latency(report: &LoadReport, percent: usize, max_latency: u64) -> CheckResult {
    for (name, latencies) in [("puts", &report.puts), ("gets", &report.gets)] {
        ensure!(
            latencies.count_refusals() == 0 && latencies.get_percentile(percent) <= max_latency,
            Robustness,
            "p{percent} exceeds {max_latency} µs, or a call was refused; {name}: {latencies}"
        );
    }
    Ok(())
}
