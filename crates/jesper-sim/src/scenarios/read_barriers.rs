//! Scenarios for other labs' reads through an honest writer's barrier, and for what those may cost.

use jesper_client::{ChangeCursor, Consistency, ReadOptions};
use jesper_types::{BarrierNonce, CommitBody, KeyRange, Operation, wire::Request};

use super::{
    Roles, create_get_action,
    quarantine::put_value,
    quotas::{set_small_quota, set_tier},
    seals::split_first_shard,
};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Call, Read, Write},
    config::Config,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    read_through_barriers,
    measure_barrier_latency after set_wide_area_latency,
    flood_with_barrier_requests,
    read_through_barriers_on_full_disks,
    read_through_barrier_above_quota after set_small_quota,
];

/// A client of the last lab, which owns no records.
pub(super) const OTHER_LAB_CLIENT: usize = 2;
const ROUND_TRIP: u64 = 80 * MILLISECOND;

fn set_wide_area_latency(config: &mut Config) {
    config.network_latency = ROUND_TRIP / 2;
}

/// Each kind of read works with three replicas and the writer, also at a successor's base. With four it needs no barrier.
pub fn read_through_barriers(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let (key, range) = (create_key(0), KeyRange::full());
    let reads = [
        (Read::Get(key.clone()), Consistency::Fresh),
        (Read::Get(key.clone()), Consistency::Saved),
        (Read::Get(create_key(1)), Consistency::Immutable),
        (Read::History(key), Consistency::Fresh),
        (Read::Range { range: range.clone(), limit: 10 }, Consistency::Fresh),
        (Read::Changes { range, cursor: ChangeCursor::default() }, Consistency::Fresh),
    ];
    let actions = reads
        .map(|(read, consistency)| Action::Read(read, ReadOptions { consistency, ..Default::default() }));
    actions.iter().try_for_each(|action| require_read(simulation, action.clone()).map(drop))?;
    ensure!(count_barriers(simulation) == 0, Robustness, "a read with five replicas caused a barrier");
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    for is_split in [false, true] {
        simulation.require_put()?;
        if is_split {
            split_first_shard(simulation, writers[0])?;
        }
        for action in &actions {
            let count = count_barriers(simulation);
            simulation.reset_client(OTHER_LAB_CLIENT);
            require_read(simulation, action.clone())?;
            ensure!(count_barriers(simulation) > count, Linearizability, "{action:?} needed no barrier");
        }
    }
    let count = count_barriers(simulation);
    simulation.require_get()?;
    ensure!(count_barriers(simulation) == count, Robustness, "the owner's own read caused a barrier");
    simulation.finish_run()
}

/// While other keys are written all the time, a read takes at most three round trips, and a put at most a tick more.
pub fn measure_barrier_latency(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.network.has_exact_timing = true;
    let (owner, get) = (simulation.pool.labs[0].id, create_get_action(create_key(0)));
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    simulation.measure_put()?;
    (0..5).try_for_each(|_| require_read(simulation, get.clone()).map(drop))?;
    let idle_duration = require_read(simulation, get.clone())?;
    ensure!(
        idle_duration < 2 * ROUND_TRIP + ROUND_TRIP / 10,
        Robustness,
        "an idle read took {idle_duration} µs"
    );
    let (first_count, mut calls) = (count_barriers(simulation), Vec::new());
    for step in 0..3000 {
        if step % 10 == 0 {
            let put = simulation.create_put_action(create_key(1));
            calls.push((simulation.start_call(0, owner, put)?, simulation.scheduler.now));
        }
        if step % 3 == 0 {
            calls.push((
                simulation.start_call(OTHER_LAB_CLIENT, owner, get.clone())?,
                simulation.scheduler.now,
            ));
        }
        simulation.run_for(MILLISECOND)?;
        calls.retain(|&(index, _)| simulation.history[index].get_certified_head().is_none());
        let duration = calls.first().map_or(0, |(_, started_at)| simulation.scheduler.now - started_at);
        ensure!(duration < 3 * ROUND_TRIP, Robustness, "call {} takes over {duration} µs", calls[0].0);
    }
    let count = count_barriers(simulation) - first_count;
    ensure!(count <= 120, Robustness, "1000 reads caused {count} barriers");
    simulation.finish_run()
}

/// One lab requests barriers without a need. They end at a bound, and neither writes nor another lab's reads suffer.
pub fn flood_with_barrier_requests(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let (shard, owner) = (simulation.list_targets()[0].shard, simulation.pool.labs[0].id);
    let (source, destination) = (Endpoint::Client(simulation.add_client(1)), Endpoint::Node(writers[0]));
    simulation.network.diversion = Some(Box::new(move |packet| packet.destination == source));
    let get_usage = |simulation: &Simulation| {
        let core = simulation.get_core(replicas[0]).expect("the replica runs");
        core.ledger().get_summary(&shard).byte_count
    };
    let usage = get_usage(simulation);
    for token in 0..4000 {
        let request =
            Request::ReadBarrier { shard, range: KeyRange::full(), nonce: BarrierNonce([token; 2]) };
        simulation.send_packet(Packet { source, destination, payload: Payload::Request(token, request) });
        simulation.run_for(5 * MILLISECOND)?;
        if token == 500 {
            ensure!(get_usage(simulation) == usage, Isolation, "barriers raised the owner's usage");
            let duration = simulation.measure_put()?;
            ensure!(duration < 50 * MILLISECOND, Isolation, "a put took {duration} µs");
        }
    }
    let count = count_barriers(simulation);
    ensure!((1000..1100).contains(&count), Isolation, "4000 requests caused {count} barriers");
    // The writer still reaches all five replicas.
    let unreachable = [replicas[3], replicas[4]].map(Endpoint::Node);
    simulation.block_links(&[Endpoint::Client(OTHER_LAB_CLIENT)], &unreachable);
    require_read(simulation, create_get_action(create_key(0)))?;
    // Once a replica is down, the lab that has used its barriers can read too.
    simulation.heal_network();
    let client = simulation.add_client(1);
    simulation.block_links(&[Endpoint::Client(client)], &unreachable);
    for &index in &replicas[3..] {
        simulation.crash_node(index, false);
        simulation.retry_calls(client, owner, &[create_key(0)], |_, key| create_get_action(key))?;
    }
    simulation.finish_run()
}

/// The three replicas refuse values. A read must work, and any number of them must leave the space that a purge needs.
pub fn read_through_barriers_on_full_disks(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    for disk in replicas[..3].iter().map(|&index| &simulation.nodes[index].disk) {
        disk.set_capacity(disk.get_used_bytes() + 150_000);
    }
    simulation.wait_until(0, 60 * SECOND, |simulation| {
        put_value(simulation, vec![0xa7; 4000])?;
        Ok(simulation.history.last().and_then(Call::get_saved_write).map(|_| "the disks are not full"))
    })?;
    let (owner, get) = (simulation.pool.labs[0].id, create_get_action(create_key(0)));
    require_read(simulation, get.clone())?;
    (0..400).try_for_each(|_| simulation.run_call(OTHER_LAB_CLIENT, owner, get.clone()).map(drop))?;
    let purge = Write { operation: Operation::Purge, ..simulation.create_put(create_key(0)) };
    let error = simulation.run_call(0, owner, Action::Write(purge))?.get_error();
    ensure!(error.is_none(), Isolation, "a purge failed after the barriers: {error:?}");
    simulation.finish_run()
}

pub fn read_through_barrier_above_quota(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    set_tier(simulation, 1)?;
    (0..4).try_for_each(|_| put_value(simulation, vec![0; 1_500_000]))?;
    set_tier(simulation, 0)?;
    ensure!(simulation.try_put()?.get_error().is_some(), Convergence, "the lab is within its quota");
    replicas[3..].iter().for_each(|&index| simulation.crash_node(index, false));
    (0..20).try_for_each(|_| require_read(simulation, create_get_action(create_key(0))).map(drop))
}

/// Requires the first attempt of a read of another lab to succeed with a quorum. Returns its duration.
fn require_read(simulation: &mut Simulation, action: Action) -> CheckResult<u64> {
    let started_at = simulation.scheduler.now;
    let call = simulation.run_call(OTHER_LAB_CLIENT, simulation.pool.labs[0].id, action)?;
    let is_fresh = call.get_page().is_some_and(|page| !page.is_stale);
    ensure!(is_fresh, Convergence, "another lab's {:?} failed: {:?}", call.action, call.get_error());
    Ok(simulation.scheduler.now - started_at)
}

fn count_barriers(simulation: &Simulation) -> usize {
    let commits = simulation.statements.commits.values();
    commits.filter(|commit| matches!(commit.body, CommitBody::ReadBarrier(_))).count()
}
