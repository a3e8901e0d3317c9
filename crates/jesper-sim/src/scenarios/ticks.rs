//! When a writer commits, in three sites that are 80 ms apart. The clients are in the writer's site.

use jesper_protocol::{PeerMessage, ShardMessage};

use super::{Roles, sites::create_three_sites};
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    config::{Config, use_production_store},
    load::{Load, LoadReport},
    network::{Endpoint, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    sync_once_per_round_trip after create_distant_sites,
    save_sequential_puts_in_one_round_trip after create_distant_sites,
    pipeline_burst_on_idle_machine after create_distant_sites,
    share_syncs_in_writers_site after create_more_distant_sites,
    keep_short_ticks_at_half_load after create_distant_sites,
    defer_commits_to_spare_replicas after create_distant_sites,
    send_first_commits_to_all_replicas after create_distant_sites,
    hedge_commits_beside_invalid_receipts after create_distant_sites,
    defer_commits_to_busy_replica after create_distant_sites_without_repairs,
];

const ROUND_TRIP: u64 = 80 * MILLISECOND;
const MEASURED_DURATION: u64 = 4 * SECOND;
const TICK_INTERVAL: u64 = 32 * MILLISECOND;
const MEMBER_COUNT: u64 = 6;
/// Enough for the longest ticks. All of the owner's machines get it, so no writer moves.
const BUSY_CPU_PERCENT: u8 = 100;

fn create_distant_sites(config: &mut Config) {
    create_three_sites(config);
    use_production_store(config);
    (config.network_latency, config.key_count) = (ROUND_TRIP / 2, 16);
}

/// The set-up's round trips vary down to half of the later ones, and the delay of a sync follows the shortest.
fn create_more_distant_sites(config: &mut Config) {
    create_distant_sites(config);
    config.network_latency = ROUND_TRIP;
}

/// The seal that replaces a failed replica would pause the puts for a round trip.
fn create_distant_sites_without_repairs(config: &mut Config) {
    create_distant_sites(config);
    config.limits.repair_grace_ms = 60_000;
}

/// With a busy writer, each member syncs once per round trip. The timers of any node add at most two syncs a second.
fn sync_once_per_round_trip(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let idle_latency = measure_idle_latency(simulation)?;
    writers.iter().for_each(|&index| simulation.set_cpu_percent(index, BUSY_CPU_PERCENT));
    let mut load = Load::new(simulation, 200);
    let report = measure_steady_load(simulation, &mut load, 2 * idle_latency + ROUND_TRIP / 4)?;
    let max_fsync_count = MEMBER_COUNT * MEASURED_DURATION / ROUND_TRIP
        + 2 * simulation.nodes.len() as u64 * MEASURED_DURATION / SECOND;
    ensure!(
        report.usage.fsyncs <= max_fsync_count,
        Robustness,
        "more than {max_fsync_count} fsyncs: {report}"
    );
    simulation.finish_run()
}

/// Callers that wait for each answer before their next put share the ticks, so they wait for none.
fn save_sequential_puts_in_one_round_trip(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    const ROUND_COUNT: u64 = 40;
    let idle_latency = measure_idle_latency(simulation)?;
    writers.iter().for_each(|&index| simulation.set_cpu_percent(index, BUSY_CPU_PERCENT));
    for caller_count in [1, 8] {
        let (started_at, mut open_calls) = (simulation.scheduler.now, Vec::new());
        for index in 0..ROUND_COUNT * caller_count {
            while open_calls.len() as u64 == caller_count {
                simulation.run_for(100)?;
                open_calls.retain(|call: &usize| simulation.history[*call].outcome.is_none());
            }
            open_calls.push(start_put(simulation, index as usize)?);
        }
        let round_duration = (simulation.scheduler.now - started_at) / (ROUND_COUNT - 1);
        ensure!(
            round_duration <= idle_latency + ROUND_TRIP / 10,
            Robustness,
            "{caller_count} callers needed {round_duration} µs per put, and an idle writer {idle_latency} µs"
        );
    }
    simulation.finish_run()
}

/// On an idle machine, the first put of a burst does not make the others wait for its certificate.
fn pipeline_burst_on_idle_machine(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let idle_latency = measure_idle_latency(simulation)?;
    let mut calls = Vec::new();
    for index in 0..15 {
        calls.push((start_put(simulation, index)?, simulation.scheduler.now));
        simulation.run_for(MILLISECOND)?;
    }
    simulation.run_for(SECOND)?;
    for (call, started_at) in calls {
        let latency = simulation.call_end_times[&call] - started_at;
        ensure!(
            simulation.history[call].get_error().is_none() && latency <= idle_latency + ROUND_TRIP / 2,
            Robustness,
            "a put took {latency} µs, and on an idle writer {idle_latency} µs"
        );
    }
    simulation.finish_run()
}

/// The writer and the replica in its site sync once per two ticks of an idle machine, and no certificate waits for them.
fn share_syncs_in_writers_site(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let idle_latency = measure_idle_latency(simulation)?;
    let mut load = Load::new(simulation, 200);
    load.run_for(simulation, 3 * SECOND)?;
    load.take_report(simulation)?;
    let members = [&writers[..1], &replicas].concat();
    let counts = count_fsyncs(simulation, &members, |simulation| load.run_for(simulation, 4 * SECOND))?;
    let max_count = counts.iter().max().expect("a shard has members") * 2 / 3;
    let get_site = |index: usize| simulation.get_site_index(Endpoint::Node(index));
    let near_members =
        members.iter().zip(&counts).filter(|(index, _)| get_site(**index) == get_site(writers[0]));
    ensure!(
        near_members.filter(|(_, count)| **count <= max_count).count() == 2,
        Robustness,
        "the writer and the replicas synced {counts:?} times"
    );
    let (report, max_latency) =
        (load.take_report(simulation)?, idle_latency + TICK_INTERVAL + 5 * MILLISECOND);
    ensure!(
        report.puts.get_percentile(100) <= max_latency,
        Robustness,
        "a put exceeded {max_latency} µs: {report}"
    );
    simulation.finish_run()
}

/// On a machine with spare CPU time, no put waits for the certificate of the tick before its own.
fn keep_short_ticks_at_half_load(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let idle_latency = measure_idle_latency(simulation)?;
    simulation.set_cpu_percent(writers[0], 60);
    let mut load = Load::new(simulation, 200);
    measure_steady_load(simulation, &mut load, idle_latency + ROUND_TRIP / 2)?;
    simulation.finish_run()
}

/// Two replicas sync rarely. A stall of another one then delays a put by one round trip and a margin, not until their batches.
fn defer_commits_to_spare_replicas(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let max_latency = measure_idle_latency(simulation)? + ROUND_TRIP / 2;
    let mut load = Load::new(simulation, 100);
    let run_load =
        |simulation: &mut Simulation| measure_steady_load(simulation, &mut load, max_latency).map(drop);
    let counts = count_fsyncs(simulation, &replicas, run_load)?;
    let (max_count, required) = counts.iter().copied().zip(replicas).max().expect("a shard has replicas");
    let rare_count = counts.iter().filter(|&&count| 3 * count < max_count).count();
    ensure!(rare_count == 2, Robustness, "the replicas synced {counts:?} times");
    for _ in 0..3 {
        simulation.stall_machine(required, 400 * MILLISECOND);
        load.run_for(simulation, 2100 * MILLISECOND)?;
    }
    let (report, max_latency) = (load.take_report(simulation)?, max_latency + ROUND_TRIP * 3 / 2);
    ensure!(
        report.puts.get_percentile(100) <= max_latency,
        Robustness,
        "a put exceeded {max_latency} µs: {report}"
    );
    simulation.finish_run()
}

/// A few latencies can stem from cold disks instead of distance, so all five replicas get a writer's first commits at once.
fn send_first_commits_to_all_replicas(simulation: &mut Simulation, _: Roles) -> CheckResult {
    const PUT_COUNT: usize = 8;
    simulation.network.has_exact_timing = true;
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Append { .. }));
    (0..PUT_COUNT).try_for_each(|_| simulation.require_put().map(drop))?;
    ensure!(count.get() == 5 * PUT_COUNT, Robustness, "{} appends for {PUT_COUNT} puts", count.get());
    simulation.finish_run()
}

/// A replica that is not deferred answers every commit in time, with an invalid receipt. Each put then takes one further
/// round trip and a margin, however long that lasts.
fn hedge_commits_beside_invalid_receipts(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let max_latency = measure_idle_latency(simulation)? + ROUND_TRIP / 2;
    let mut load = Load::new(simulation, 100);
    let run_load =
        |simulation: &mut Simulation| measure_steady_load(simulation, &mut load, max_latency).map(drop);
    let counts = count_fsyncs(simulation, &replicas, run_load)?;
    let (_, liar) = counts.into_iter().zip(replicas).max().expect("a shard has replicas");
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Receipt { receipt, .. })) =
            &mut packet.payload
            && packet.source == Endpoint::Node(liar)
        {
            receipt.signature.bytes[0] ^= 1;
        }
    }));
    for index in 0..20 {
        let latency = simulation.measure_put()?;
        ensure!(latency <= max_latency + 2 * ROUND_TRIP, Robustness, "put {index} took {latency} µs");
    }
    simulation.network.rewrite = None;
    simulation.finish_run()
}

/// A busy replica syncs less than half as often as it did, and delays no put. While another replica is down it is not
/// deferred, so puts stay fast without any two others.
fn defer_commits_to_busy_replica(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let max_latency = measure_idle_latency(simulation)? + ROUND_TRIP / 2;
    let mut load = Load::new(simulation, 100);
    load.value_bytes = 100;
    let mut run_load =
        |simulation: &mut Simulation| measure_steady_load(simulation, &mut load, max_latency).map(drop);
    let counts = count_fsyncs(simulation, &replicas, &mut run_load)?;
    let (usual_count, busy) = counts.into_iter().zip(replicas).max().expect("a shard has replicas");
    simulation.set_cpu_percent(busy, 80);
    let busy_count = count_fsyncs(simulation, &[busy], &mut run_load)?[0];
    ensure!(
        2 * busy_count < usual_count,
        Robustness,
        "{busy_count} fsyncs when busy, and {usual_count} before"
    );
    let others = replicas.into_iter().filter(|&index| index != busy);
    others.take(2).for_each(|index| simulation.crash_node(index, false));
    run_load(simulation)?;
    simulation.finish_run()
}

/// Returns how often each of `nodes` syncs during `run`.
fn count_fsyncs(
    simulation: &mut Simulation,
    nodes: &[usize],
    run: impl FnOnce(&mut Simulation) -> CheckResult,
) -> CheckResult<Vec<u64>> {
    let initial_counts = Vec::from_iter(nodes.iter().map(|&index| simulation.nodes[index].usage.fsyncs));
    run(simulation)?;
    let counts = nodes.iter().zip(initial_counts);
    Ok(counts.map(|(&index, initial_count)| simulation.nodes[index].usage.fsyncs - initial_count).collect())
}

/// Runs `load` for 7 s, and requires that no put of the last 4 s exceeds `max_latency`.
fn measure_steady_load(
    simulation: &mut Simulation,
    load: &mut Load,
    max_latency: u64,
) -> CheckResult<LoadReport> {
    load.run_for(simulation, 3 * SECOND)?;
    load.take_report(simulation)?;
    load.run_for(simulation, MEASURED_DURATION)?;
    let report = load.take_report(simulation)?;
    ensure!(
        report.puts.get_percentile(100) <= max_latency,
        Robustness,
        "a put exceeded {max_latency} µs: {report}"
    );
    Ok(report)
}

/// Returns the latency of a single put, and leaves the writer idle.
fn measure_idle_latency(simulation: &mut Simulation) -> CheckResult<u64> {
    simulation.network.has_exact_timing = true;
    let mut latency = 0;
    for _ in 0..3 {
        latency = simulation.measure_put()?;
        simulation.run_for(SECOND)?;
    }
    let round_trip = 2 * simulation.config.network_latency;
    ensure!(latency < round_trip * 5 / 4, Robustness, "an idle writer needed {latency} µs");
    Ok(latency)
}

fn start_put(simulation: &mut Simulation, index: usize) -> CheckResult<usize> {
    let put = simulation.create_sized_put(create_key(index % simulation.config.key_count), 100);
    simulation.start_call(0, simulation.pool.labs[0].id, Action::Write(put))
}
