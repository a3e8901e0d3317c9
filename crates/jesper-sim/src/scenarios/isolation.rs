//! Scenarios in which one lab tries to crash or stall other labs' nodes, or to stop another owner's shards.

use jesper_client::ReadOptions;
use jesper_protocol::{PeerMessage, gossip::GossipMessage};
use jesper_types::{wire::*, *};
use rand::Rng;

use super::Roles;
use crate::{
    arbitrary::ArbitraryLab,
    checkers::{CheckResult, ensure},
    client::{Action, Read, Write},
    config::{Config, Threat},
    faults::Fault,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    send_arbitrary_messages after add_lying_lab,
    send_arbitrary_messages_during_faults after add_lying_lab,
    flood_with_expensive_reads,
    expire_oldest_versions,
    exhaust_gossip_requests after add_large_lab,
];

const LYING_LAB: usize = 1;
const STEP_COUNT: usize = 300;
const STEP_DURATION: u64 = 20 * MILLISECOND;
const PAYLOADS_PER_STEP: usize = 4;
const VERSION_COUNT: usize = 2500;

/// The lying lab is a replica of about five in seven shards.
pub fn add_lying_lab(config: &mut Config) {
    config.node_counts = vec![3, 2, 2, 1, 1, 1, 1, 1];
    config.threat = Threat::LyingLab(LYING_LAB);
    config.replays_statements = true;
    config.limits.audit_interval_ms = 1000;
}

pub fn add_large_lab(config: &mut Config) {
    config.node_counts[LYING_LAB] = 6;
}

/// Nothing else fails, so every call must succeed at its first attempt.
pub fn send_arbitrary_messages(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let lab = ArbitraryLab::new(simulation, LYING_LAB);
    run_arbitrary_lab(simulation, &lab, |_| Ok(()))?;
    if !lab.changes_membership {
        simulation.check_copy_count(LYING_LAB)?;
    }
    run_arbitrary_lab(simulation, &lab, |simulation| simulation.inject_fault(Fault::Split, 0, 0))?;
    simulation.check_honest_owner()?;
    simulation.check_successful_calls()?;
    simulation.check_isolated_nodes(LYING_LAB)
}

/// The faults make nodes fetch, campaign and recover, which opens further handlers to the lab.
pub fn send_arbitrary_messages_during_faults(simulation: &mut Simulation, _: Roles) -> CheckResult {
    use Fault::*;
    let lab = ArbitraryLab::new(simulation, LYING_LAB);
    simulation.config.faults = vec![Crash, PowerLoss, IsolatedNode, DroppedMessageType, DrainedNode, Split];
    run_arbitrary_lab(simulation, &lab, Simulation::inject_random_fault)?;
    simulation.heal_faults()?;
    run_arbitrary_lab(simulation, &lab, |_| Ok(()))?;
    simulation.check_honest_owner()?;
    simulation.check_isolated_nodes(LYING_LAB)
}

/// Another lab requests a large page, and long histories, from every replica at once.
pub fn flood_with_expensive_reads(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let shard = write_long_chain(simulation, roles)?;
    let operation = Operation::Put { value: vec![1; 1 << 20].into(), metadata: Vec::new() };
    let put = Write { operation, ..simulation.create_put(create_key(1)) };
    let owner = simulation.pool.labs[0].id;
    simulation.run_call(0, owner, Action::Write(put))?;
    simulation.run_for(2 * SECOND)?;
    let source = Endpoint::Client(simulation.add_client(LYING_LAB));
    simulation.network.diversion = Some(Box::new(move |packet| packet.destination == source));
    let history =
        Content::History { start: None, range: HistoryRange::from_min_version(1), with_value: false };
    for index in roles.replicas {
        simulation.inject_fault(Fault::Pause, index, 10 * MILLISECOND)?;
        for (key_index, content, request_count) in [(0, history, 40), (1, Content::Values, 200)] {
            let request = Request::Read(ReadRequest {
                shard,
                query: Query::point(create_key(key_index).as_bytes()),
                content,
                min_counter: Counter::default(),
                waits_for_pending: false,
                watermark_sequence: None,
                known_head: None,
            });
            let packet =
                Packet { source, destination: Endpoint::Node(index), payload: Payload::Request(0, request) };
            (0..request_count).for_each(|_| simulation.send_packet(packet.clone()));
        }
    }
    simulation.try_put()?;
    simulation.try_get()?;
    let action = Action::Read(Read::History(create_key(0)), ReadOptions::default());
    let link_count = simulation.run_call(0, owner, action)?.get_page().map(|page| page.records.len());
    simulation.check_successful_calls()?;
    ensure!(link_count == Some(VERSION_COUNT + 2), CompleteRanges, "link_count is {link_count:?}");
    simulation.check_isolated_nodes(LYING_LAB)
}

/// Every member walks the whole chain to check an expiry of the oldest versions, and a get walks past its amendments.
pub fn expire_oldest_versions(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    write_long_chain(simulation, roles)?;
    let owner = simulation.pool.labs[0].id;
    for (version, byte_count) in [(2, 1), (2, 0)].into_iter().chain((2400..2450).map(|version| (version, 0)))
    {
        let operation =
            Operation::Expire { versions: vec![VersionRange { first: version, last: version }], byte_count };
        let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
        let error = simulation.run_call(0, owner, action)?.get_error();
        ensure!(
            error.is_none() == (byte_count == 0),
            Authenticity,
            "byte_count {byte_count} returned {error:?}"
        );
    }
    let has_value = simulation.try_get()?.get_page().is_some_and(|page| page.records[0].value.is_some());
    ensure!(has_value, Isolation, "a get after 51 amendments returned no value");
    Ok(())
}

/// Six nodes keep announcing other checksums for every owner, to a node that has missed a revocation.
pub fn exhaust_gossip_requests(simulation: &mut Simulation, Roles { writers, .. }: Roles) -> CheckResult {
    let (target, indexes) = (writers[0], 0..simulation.nodes.len());
    let liars = Vec::from_iter(indexes.clone().filter(|index| simulation.nodes[*index].lab == LYING_LAB));
    simulation.config.network_latency = 20 * MILLISECOND;
    simulation.connect_only(&Vec::from_iter(indexes.filter(|index| *index != target)));
    let update = simulation.pool.labs[0].update_list(simulation.verifier.pool(), |list| list.users.clear());
    simulation.submit_request(writers[1], Request::PublishMembership(vec![update]));
    simulation.run_for(2 * SECOND)?;
    let is_liar = |source: &Endpoint| matches!(source, Endpoint::Node(index) if liars.contains(index));
    simulation.network.blocked_links.retain(|(source, _)| !is_liar(source));
    let checksums =
        simulation.pool.labs.iter().map(|lab| lab.id).chain([LabId([0; 16])]).map(|owner| (owner, 1));
    let message = PeerMessage::Gossip(GossipMessage::OwnerChecksums(checksums.collect()));
    for step in 0..5000 {
        if step == 50 {
            simulation.heal_network();
            let destinations = Vec::from_iter(liars.iter().copied().map(Endpoint::Node));
            simulation.block_links(&[Endpoint::Node(target)], &destinations);
            // A membership check would also deliver the revocation, which gossip must do alone.
            simulation.network.diversion = Some(Box::new(move |packet| {
                packet.source == Endpoint::Node(target)
                    && matches!(
                        packet.payload,
                        crate::network::Payload::Peer(PeerMessage::MembershipCheck(_))
                    )
            }));
        }
        liars.iter().for_each(|liar| simulation.send_peer_message(*liar, target, message.clone()));
        simulation.run_for(4 * MILLISECOND)?;
    }
    let (core, user) =
        (simulation.get_core(target).expect("the node runs"), simulation.pool.labs[0].get_user());
    let is_revoked = core.membership().authenticate(user.lab(), user.key()).is_err();
    simulation.network.diversion = None;
    ensure!(is_revoked, Isolation, "Node({target}) accepts a revoked key 20 s after the partition ended");
    simulation.check_isolated_nodes(LYING_LAB)
}

/// Runs the honest workload, the lab's own writes and splits, and its arbitrary payloads.
fn run_arbitrary_lab(
    simulation: &mut Simulation,
    lab: &ArbitraryLab,
    inject_fault: fn(&mut Simulation) -> CheckResult,
) -> CheckResult {
    for _ in 0..STEP_COUNT {
        let (node, key) =
            (simulation.choose_node(|index| index == lab.lab), create_key(simulation.rng.random_range(0..4)));
        let owner = simulation.nodes[node].id.lab;
        let shard =
            simulation.get_core(node).and_then(|core| core.directory().find_shard_id(&owner, key.as_bytes()));
        match (simulation.rng.random_range(0..100), shard) {
            (0..20, _) => simulation.start_random_call()?,
            (20..23, _) => inject_fault(simulation)?,
            (23, Some(shard)) => simulation.submit_request(node, Request::Split { shard, key: None }),
            (24..40, Some(shard)) => {
                let put = simulation.create_put(key);
                submit_write(simulation, node, shard, put);
            }
            _ => {}
        }
        for _ in 0..PAYLOADS_PER_STEP {
            lab.send_payload(simulation);
            simulation.run_for(STEP_DURATION / PAYLOADS_PER_STEP as u64)?;
        }
    }
    Ok(())
}

/// Adds [`VERSION_COUNT`] versions to the scenario's key. Only the last one has a value.
fn write_long_chain(simulation: &mut Simulation, roles: Roles) -> CheckResult<ShardId> {
    let shard = simulation.list_targets()[0].shard;
    for _ in 1..VERSION_COUNT {
        let delete = Write { operation: Operation::Delete, ..simulation.create_put(create_key(0)) };
        submit_write(simulation, roles.writers[0], shard, delete);
    }
    simulation.require_put()?;
    simulation.run_for(2 * SECOND).map(|()| shard)
}

fn submit_write(simulation: &mut Simulation, node: usize, shard: ShardId, write: Write) {
    let Write { key, operation, condition, request_id, .. } = write;
    simulation.submit_request(
        node,
        Request::Write(WriteRequest { shard, key, operation, request_id, condition, searched_counter: None }),
    );
}
