//! Outages under an open-loop load, in four sites with a round trip of 80 ms between them.
//! A failed machine is silent: no connection to it fails.

use std::ops::Range;

use jesper_client::DEFAULT_TIMEOUT;
use jesper_types::Timestamp;

use super::{Roles, balancing::split_at_every_key, create_get_action};
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
    faults::Fault,
    network::Endpoint,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    power_off_writer after create_four_sites,
    power_off_first_three_writers after create_four_sites,
    pause_two_replicas after create_four_sites,
    pause_writer_and_replica after create_four_sites,
    pause_three_replicas after create_four_sites,
    partition_remote_site after create_four_sites,
    partition_owner_site after create_four_sites,
    restart_pool_under_load after create_four_sites,
    get_from_new_process after create_four_sites,
];

const CALL_INTERVAL: u64 = 20 * MILLISECOND;
const KEY_COUNT: usize = 64;
const MAX_USUAL_LATENCY: u64 = 250 * MILLISECOND;
/// Applies to the slowest 1% of the calls, which overlap a move by the balancer.
const MAX_OUTLIER_LATENCY: u64 = 500 * MILLISECOND;

pub fn create_four_sites(config: &mut Config) {
    config.node_counts = [vec![5; 4], vec![1; 12]].concat();
    (config.site_count, config.has_declared_sites) = (Some(4), true);
    config.network_latency = 40 * MILLISECOND;
}

pub fn power_off_writer(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    power_off_machine(simulation, &roles.writers[..1])
}

/// The writer's machine also runs the next two nodes in failover order.
pub fn power_off_first_three_writers(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    power_off_machine(simulation, &roles.writers)
}

pub fn pause_two_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    pause_nodes(simulation, &roles.replicas[..2], true)
}

pub fn pause_writer_and_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    pause_nodes(simulation, &[roles.writers[0], roles.replicas[0]], true)
}

pub fn pause_three_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    pause_nodes(simulation, &roles.replicas[..3], false)
}

pub fn partition_remote_site(simulation: &mut Simulation, _: Roles) -> CheckResult {
    partition_site(simulation, 1)
}

pub fn partition_owner_site(simulation: &mut Simulation, _: Roles) -> CheckResult {
    partition_site(simulation, 0)
}

/// Every node is down for 4 s, and no call is refused.
pub fn restart_pool_under_load(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let mut load = Load::start(simulation)?;
    (0..simulation.nodes.len()).for_each(|index| simulation.crash_node(index, false));
    let outage = load.run_for(simulation, 4 * SECOND)?;
    simulation.heal_faults()?;
    load.require_recovery(simulation)?;
    load.require_answers(simulation, outage.clone(), outage.end + 5 * SECOND)?;
    simulation.finish_run()
}

/// A client without routes or connections needs three round trips between sites: TCP, TLS and the read.
pub fn get_from_new_process(simulation: &mut Simulation, _: Roles) -> CheckResult {
    split_at_every_key(simulation, &Vec::from_iter(0..simulation.config.node_counts[0]))?;
    simulation.run_for(60 * SECOND)?;
    simulation.network.has_exact_timing = true;
    for key_index in 0..simulation.config.key_count {
        let (client_index, started_at) = (simulation.add_client(1), simulation.scheduler.now);
        let call = simulation.run_call(
            client_index,
            simulation.pool.labs[0].id,
            create_get_action(create_key(key_index)),
        )?;
        ensure!(call.get_page().is_some(), Robustness, "the get of key {key_index} was refused");
        let round_trip_count =
            (simulation.scheduler.now - started_at) / (2 * simulation.config.network_latency);
        ensure!(
            round_trip_count <= 3,
            Robustness,
            "the get of key {key_index} took {round_trip_count} round trips"
        );
    }
    simulation.finish_run()
}

fn power_off_machine(simulation: &mut Simulation, nodes: &[usize]) -> CheckResult {
    let mut load = Load::start(simulation)?;
    let endpoints = Vec::from_iter(nodes.iter().copied().map(Endpoint::Node));
    simulation.network.diversion = Some(Box::new(move |packet| {
        endpoints.contains(&packet.source) || endpoints.contains(&packet.destination)
    }));
    // The processes end later, because a packet in flight to a stopped node would report a link failure.
    let outage = load.run_for(simulation, 5 * SECOND)?;
    nodes.iter().for_each(|&index| simulation.crash_node(index, true));
    load.run_for(simulation, SECOND)?;
    load.require_answers(simulation, 0..outage.end, outage.start + 2 * SECOND)?;
    simulation.finish_run()
}

fn pause_nodes(simulation: &mut Simulation, nodes: &[usize], has_quorum: bool) -> CheckResult {
    let load = Load::start(simulation)?;
    nodes.iter().try_for_each(|&index| simulation.inject_fault(Fault::Pause, index, 30 * SECOND))?;
    load.run_outage(simulation, has_quorum)
}

/// With an even seed the connections survive the partition, and with an odd one they fail.
fn partition_site(simulation: &mut Simulation, site_index: usize) -> CheckResult {
    let load = Load::start(simulation)?;
    let is_in_site = |&endpoint: &Endpoint| simulation.get_site_index(endpoint) == Some(site_index);
    let (inside, outside): (Vec<_>, Vec<_>) = simulation.list_endpoints().into_iter().partition(is_in_site);
    simulation.network.buffers_blocked_packets = simulation.config.seed.is_multiple_of(2);
    simulation.block_links(&inside, &outside);
    simulation.block_links(&outside, &inside);
    load.run_outage(simulation, site_index != 0)
}

/// Client 0 alternates between puts and gets.
#[derive(Default)]
struct Load {
    calls: Vec<TimedCall>,
}

struct TimedCall {
    history_index: usize,
    started_at: Timestamp,
    /// Rounded up to a multiple of [`CALL_INTERVAL`].
    finished_at: Option<Timestamp>,
}

impl Load {
    fn start(simulation: &mut Simulation) -> CheckResult<Self> {
        simulation.network.has_exact_timing = true;
        simulation.clients[0].handle = simulation.clients[0].handle.clone().with_timeout(DEFAULT_TIMEOUT);
        let mut load = Self::default();
        load.run_for(simulation, 3 * SECOND).map(|_| load)
    }

    /// Returns the start times of the new calls.
    fn run_for(&mut self, simulation: &mut Simulation, duration: u64) -> CheckResult<Range<Timestamp>> {
        let period = simulation.scheduler.now..simulation.scheduler.now + duration;
        for started_at in period.clone().step_by(CALL_INTERVAL as usize) {
            let action = match (self.calls.len() / 2, self.calls.len() % 2) {
                (put_count, 0) => simulation.create_put_action(create_key(put_count % KEY_COUNT)),
                (get_count, _) => create_get_action(create_key(get_count * 7 % KEY_COUNT)),
            };
            let history_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
            self.calls.push(TimedCall { history_index, started_at, finished_at: None });
            simulation.run_for(CALL_INTERVAL)?;
            for call in self.calls.iter_mut().filter(|call| call.finished_at.is_none()) {
                let is_finished = simulation.history[call.history_index].outcome.is_some();
                call.finished_at = is_finished.then_some(simulation.scheduler.now);
            }
        }
        Ok(period)
    }

    /// Heals the faults after 30 s. With `has_quorum`, no call is refused and the latency is as usual after 3 s.
    fn run_outage(mut self, simulation: &mut Simulation, has_quorum: bool) -> CheckResult {
        let outage = self.run_for(simulation, 30 * SECOND)?;
        simulation.heal_faults()?;
        self.require_recovery(simulation)?;
        if has_quorum {
            self.require_answers(simulation, 0..outage.end - MAX_USUAL_LATENCY, outage.start + 3 * SECOND)?;
            self.require_answers(simulation, outage.clone(), outage.end + 5 * SECOND)?;
        }
        simulation.finish_run()
    }

    /// Requires that no new call is refused, and that the latency is as usual after 5 s.
    fn require_recovery(&mut self, simulation: &mut Simulation) -> CheckResult {
        let period = self.run_for(simulation, 12 * SECOND)?;
        self.run_for(simulation, SECOND)?;
        self.require_answers(simulation, period.clone(), period.start + 5 * SECOND)
    }

    /// Requires each call that started in `period` to succeed, within the usual latency or by `deadline`.
    fn require_answers(
        &self,
        simulation: &Simulation,
        period: Range<Timestamp>,
        deadline: Timestamp,
    ) -> CheckResult {
        let calls = Vec::from_iter(self.calls.iter().filter(|call| period.contains(&call.started_at)));
        let mut outlier_count = 0;
        for call in &calls {
            let (index, finished_at) =
                (call.history_index, call.finished_at.unwrap_or(simulation.scheduler.now));
            let error = simulation.history[index].get_error().map(ToString::to_string);
            ensure!(error.is_none(), Robustness, "call {index} was refused: {error:?}");
            let latency = finished_at - call.started_at;
            outlier_count += usize::from(latency > MAX_USUAL_LATENCY && finished_at > deadline);
            ensure!(
                finished_at <= deadline
                    || latency <= MAX_OUTLIER_LATENCY && outlier_count <= calls.len() / 100,
                Robustness,
                "call {index} took {} ms, and finished {} ms after the deadline; outlier_count is {outlier_count}",
                latency / MILLISECOND,
                (finished_at - deadline) / MILLISECOND
            );
        }
        Ok(())
    }
}
