//! Scenarios in which a client uploads large values beside small puts, over limited uplinks and through faulty relays.

use std::{cell::Cell, rc::Rc, time::Duration};

use jesper_client::{DEFAULT_TIMEOUT, Visibility};
use jesper_net::measure_payload;
use jesper_protocol::{DistributionMessage, PeerMessage, ShardMessage, message::AuditMessage};
use jesper_types::wire::Request;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    config::{Config, use_production_store},
    faults::Fault,
    network::{Endpoint, Packet, Payload},
    objects::{NAMESPACE, create_object_key, get_time},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    upload_through_relays after create_wide_area,
    upload_with_slow_relay after create_wide_area,
    upload_with_corrupting_relay after create_wide_area,
    upload_with_selective_relay after create_wide_area,
    upload_with_declining_relay after create_wide_area,
    upload_with_silent_replica after create_wide_area,
    upload_without_relays after create_wide_area,
    upload_over_one_megabit after create_wide_area,
    upload_through_crashes after create_wide_area,
    upload_through_split after create_wide_area,
    upload_through_split_and_moves after create_wide_area,
    audit_over_one_megabit after create_wide_area,
    small_puts_during_namespace_checks after create_wide_area,
];

const ROUND_TRIP: u64 = 80 * MILLISECOND;
/// A put takes two round trips on an idle network. Each of its messages also waits for one turn of the bulk connections.
const MAX_SMALL_PUT_LATENCY: u64 = 5 * ROUND_TRIP;
const SMALL_PUT_INTERVAL: u64 = 500 * MILLISECOND;
/// 20 Mbit/s.
const BYTES_PER_SECOND: u64 = 2_500_000;
const VALUE_BYTES: usize = 512 << 10;
/// An upload of this length reaches about 85% of the link, because it starts slowly.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = BYTES_PER_SECOND * 78 / 100;
/// They exceed the writer's credit, and take longer than the client's timeout.
const VALUE_COUNT: usize = 48;

/// The calls of one upload, and what the owner's nodes have sent to other nodes since its start.
struct Upload {
    call_indexes: Vec<usize>,
    byte_count: u64,
    started_at: u64,
    /// The timeout of the clients before the upload.
    previous_timeout: Duration,
    owner_bytes: Rc<Cell<u64>>,
}

#[derive(Debug)]
struct UploadReport {
    bytes_per_second: u64,
    /// Of the values' size.
    owner_byte_percent: u64,
    max_small_put_latency: u64,
}

fn create_wide_area(config: &mut Config) {
    use_production_store(config);
    config.network_latency = ROUND_TRIP / 2;
}

/// The owner sends one copy at the rate of its link, and small puts in the same shard do not wait for it.
fn upload_through_relays(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    let report = start_upload(simulation, roles, VALUE_COUNT)?.finish(simulation)?;
    let is_expected = report.bytes_per_second >= MIN_UPLOAD_BYTES_PER_SECOND
        && report.owner_byte_percent <= 105
        && report.max_small_put_latency <= MAX_SMALL_PUT_LATENCY;
    ensure!(is_expected, Robustness, "got {report:?}");
    simulation.finish_run()
}

fn upload_with_slow_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    simulation.get_machine(Endpoint::Node(roles.replicas[0])).uplink.bytes_per_second =
        Some(BYTES_PER_SECOND / 20);
    require_most_of_rate(simulation, roles)
}

fn upload_with_corrupting_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if packet.source == Endpoint::Node(roles.replicas[0])
            && let Payload::Peer(PeerMessage::Distribution(DistributionMessage::Piece { bytes, .. })) =
                &mut packet.payload
        {
            *bytes = vec![0; bytes.len()].into();
        }
    }));
    require_most_of_rate(simulation, roles)
}

/// The relay leaves out one replica, so its pieces still reach a quorum.
fn upload_with_selective_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    let link = (Endpoint::Node(roles.replicas[0]), Endpoint::Node(roles.replicas[1]));
    simulation.network.diversion = Some(Box::new(move |packet| {
        (packet.source, packet.destination) == link && get_distribution_message(packet).is_some()
    }));
    require_most_of_rate(simulation, roles)
}

fn upload_with_declining_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    disable_relay(simulation, roles.replicas[0]);
    require_most_of_rate(simulation, roles)
}

/// A replica that accepts pieces and confirms none cannot make the owner send them again.
fn upload_with_silent_replica(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.source == Endpoint::Node(roles.replicas[0])
            && matches!(get_distribution_message(packet), Some(DistributionMessage::Stored { .. }))
    }));
    require_most_of_rate(simulation, roles)
}

/// The owner sends all five copies, and still ahead of the commits.
fn upload_without_relays(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    roles.replicas.iter().for_each(|&index| disable_relay(simulation, index));
    let report = start_upload(simulation, roles, VALUE_COUNT / 4)?.finish(simulation)?;
    let is_expected = (500..=525).contains(&report.owner_byte_percent)
        && report.max_small_put_latency <= MAX_SMALL_PUT_LATENCY;
    ensure!(is_expected, Robustness, "got {report:?}");
    simulation.finish_run()
}

/// The upload takes several timeouts of the client, and every other node's uplink is as slow as the owner's. No put fails.
fn upload_over_one_megabit(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, 125_000)?;
    start_upload(simulation, roles, VALUE_COUNT / 8)?.finish(simulation)?;
    simulation.finish_run()
}

/// A replica loses its pieces in a restart, and then the writer stops with values in every state.
fn upload_through_crashes(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    let upload = start_upload(simulation, roles, VALUE_COUNT / 2)?;
    simulation.run_for(2 * SECOND)?;
    simulation.inject_fault(Fault::Crash, roles.replicas[0], 100 * MILLISECOND)?;
    simulation.run_for(2 * SECOND)?;
    simulation.crash_node(roles.writers[0], false);
    upload.finish(simulation)?;
    simulation.finish_run()
}

/// The split repeats only the values in flight. No replica receives the proposals of the moves that would follow it.
fn upload_through_split(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.network.diversion = Some(Box::new(
        |packet| matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Propose(plan))) if !plan.is_split),
    ));
    split_during_upload(simulation, roles, 125)
}

/// The balancer then moves a replica and a writer. Each change repeats the values in flight, and the learner gets a
/// direct copy of each commit, but the owner still sends at most half of five copies.
fn upload_through_split_and_moves(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    split_during_upload(simulation, roles, 250)
}

/// An answer takes many retry intervals. Audits still pass, and few answers are sent twice.
fn audit_over_one_megabit(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    start_upload(simulation, roles, VALUE_COUNT / 8)?.finish(simulation)?;
    limit_uplinks(simulation, 125_000)?;
    let answer_count = Rc::new(Cell::new(0));
    let counter = answer_count.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        if let Payload::Peer(message @ PeerMessage::Audit(_, AuditMessage::Answer { .. })) = &packet.payload {
            counter.update(|count| count + u64::from(message.is_bulk()));
        }
        false
    }));
    let count_passed_audits = |simulation: &Simulation| -> u64 {
        simulation.list_cores().map(|(_, core)| core.get_status().counters.passed_audits).sum()
    };
    let initial_count = count_passed_audits(simulation);
    simulation.run_for(180 * SECOND)?;
    let (passed_count, answer_count) = (count_passed_audits(simulation) - initial_count, answer_count.get());
    simulation.statistics.add_count("passed audits", passed_count);
    simulation.statistics.add_count("audit answers", answer_count);
    ensure!(
        passed_count >= 10 && answer_count <= 3 * passed_count,
        Robustness,
        "passed_count is {passed_count}, and answer_count is {answer_count}"
    );
    Ok(())
}

/// A client checks every 5 s that a namespace still exists. No put waits for that read.
fn small_puts_during_namespace_checks(simulation: &mut Simulation, _: Roles) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    let latencies = simulation.retry_task(async |client| {
        client.create_namespace(NAMESPACE, Visibility::Shared).await?;
        let mut latencies = Vec::new();
        for index in 0..100 {
            let started_at = get_time(&client);
            client.put(&create_object_key(index), "value").await?;
            latencies.push(get_time(&client) - started_at);
        }
        Ok(latencies)
    })?;
    ensure!(latencies.iter().all(|&latency| latency < 3 * ROUND_TRIP), Robustness, "got {latencies:?}");
    Ok(())
}

fn split_during_upload(
    simulation: &mut Simulation,
    roles: Roles,
    max_owner_byte_percent: u64,
) -> CheckResult {
    limit_uplinks(simulation, BYTES_PER_SECOND)?;
    let shard = simulation.list_targets()[0].last_head.shard;
    let upload = start_upload(simulation, roles, VALUE_COUNT)?;
    simulation.run_for(3 * SECOND)?;
    simulation.submit_request(roles.writers[0], Request::Split { shard, key: None });
    let report = upload.finish(simulation)?;
    let is_split = simulation.require_put()?.get_saved_write().is_some_and(|saved| saved.shard.id != shard);
    ensure!(
        is_split && report.owner_byte_percent <= max_owner_byte_percent,
        Robustness,
        "is_split is {is_split}; got {report:?}"
    );
    simulation.finish_run()
}

fn require_most_of_rate(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let report = start_upload(simulation, roles, VALUE_COUNT)?.finish(simulation)?;
    ensure!(report.bytes_per_second >= MIN_UPLOAD_BYTES_PER_SECOND * 3 / 4, Robustness, "got {report:?}");
    for index in roles.replicas.into_iter().skip(1) {
        let counters = simulation.get_core(index).expect("the replica runs").get_status().counters;
        let failure_count = counters.rejected_commits + counters.transferred_bytes;
        ensure!(failure_count == 0, Robustness, "the honest Node({index}) lacked pieces: {counters:?}");
    }
    simulation.network.rewrite = None;
    simulation.finish_run()
}

/// Also starts a term, and lets client 0 find its writer.
fn limit_uplinks(simulation: &mut Simulation, bytes_per_second: u64) -> CheckResult {
    simulation.network.has_exact_timing = true;
    simulation.require_put()?;
    for index in 0..simulation.nodes.len() {
        simulation.get_machine(Endpoint::Node(index)).uplink.bytes_per_second = Some(bytes_per_second);
    }
    Ok(())
}

fn disable_relay(simulation: &mut Simulation, index: usize) {
    simulation.nodes[index].process.as_mut().expect("the replica runs").core.set_relay_bytes_per_second(0);
}

fn get_distribution_message(packet: &Packet) -> Option<&DistributionMessage> {
    if let Payload::Peer(PeerMessage::Distribution(message)) = &packet.payload { Some(message) } else { None }
}

/// Starts all puts at once, on a new client.
fn start_upload(simulation: &mut Simulation, roles: Roles, value_count: usize) -> CheckResult<Upload> {
    let owner_bytes = Rc::new(Cell::new(0));
    let counter = owner_bytes.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        if let Payload::Peer(message) = &packet.payload
            && roles.writers.map(Endpoint::Node).contains(&packet.source)
        {
            counter.update(|count| count + measure_payload(message).unwrap_or(0) as u64);
        }
        false
    }));
    let (client, started_at) = (simulation.add_client(0), simulation.scheduler.now);
    let previous_timeout = simulation.clients[0].handle.timeout();
    for index in [0, client] {
        let handle = &mut simulation.clients[index].handle;
        *handle = handle.clone().with_timeout(DEFAULT_TIMEOUT);
    }
    let start_put = |index| {
        let put = Action::Write(simulation.create_sized_put(create_key(1 + index), VALUE_BYTES));
        simulation.start_call(client, simulation.pool.labs[0].id, put)
    };
    let call_indexes = (0..value_count).map(start_put).collect::<CheckResult<_>>()?;
    Ok(Upload {
        call_indexes,
        byte_count: (value_count * VALUE_BYTES) as u64,
        started_at,
        previous_timeout,
        owner_bytes,
    })
}

impl Upload {
    /// Requires that every value is saved, and every small put of another client meanwhile.
    fn finish(self, simulation: &mut Simulation) -> CheckResult<UploadReport> {
        let mut small_puts = Vec::new();
        simulation.wait_until(SMALL_PUT_INTERVAL, 300 * SECOND, |simulation| {
            let is_open = |index: &usize| simulation.history[*index].outcome.is_none();
            if !self.call_indexes.iter().any(is_open) {
                return Ok(small_puts
                    .iter()
                    .any(|(index, _)| is_open(index))
                    .then_some("a small put does not end"));
            }
            let put = simulation.create_put_action(create_key(0));
            small_puts
                .push((simulation.start_call(0, simulation.pool.labs[0].id, put)?, simulation.scheduler.now));
            Ok(Some("the upload does not end"))
        })?;
        let mut indexes = self.call_indexes.iter().chain(small_puts.iter().map(|(index, _)| index));
        let failure = indexes.find_map(|&index| Some((index, simulation.history[index].get_error()?)));
        ensure!(failure.is_none(), Robustness, "a put failed: {failure:?}");
        let latencies =
            small_puts.iter().map(|(index, started_at)| simulation.call_end_times[index] - started_at);
        let max_small_put_latency = latencies.max().unwrap_or(0);
        let finished_at = self.call_indexes.iter().map(|index| simulation.call_end_times[index]).max();
        let duration = finished_at.expect("an upload has a value") - self.started_at;
        let report = UploadReport {
            bytes_per_second: self.byte_count * SECOND / duration,
            owner_byte_percent: 100 * self.owner_bytes.get() / self.byte_count,
            max_small_put_latency,
        };
        simulation.statistics.add_count("uploaded kB per second", report.bytes_per_second / 1000);
        simulation.statistics.add_count("owner bytes in percent", report.owner_byte_percent);
        simulation.statistics.add_count("longest small put in ms", max_small_put_latency / MILLISECOND);
        for client in &mut simulation.clients {
            client.handle = client.handle.clone().with_timeout(self.previous_timeout);
        }
        Ok(report)
    }
}
