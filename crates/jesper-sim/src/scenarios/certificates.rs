//! Scenarios in which a commit's receipts do not reach its writer.

use std::sync::Arc;

use jesper_protocol::{PeerMessage, ShardMessage, message::CertificateNotice};
use jesper_types::{REPLICA_COUNT, Receipt, WRITER_INDEX};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![probe_replicas_after_lost_receipts, forge_certificate_as_replica,];

/// The writer probes all its replicas within a second, and the put succeeds.
pub fn probe_replicas_after_lost_receipts(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.run_for(10 * SECOND)?;
    let probe_count = simulation.count_shard_messages(move |[source, _], message| {
        source == writers[0] && matches!(message, ShardMessage::Probe(_))
    });
    let call_index = start_stalled_put(simulation, writers[0])?;
    simulation.run_for(SECOND)?;
    ensure!(probe_count.get() >= REPLICA_COUNT, Robustness, "probe_count is {}", probe_count.get());
    finish_stalled_put(simulation, call_index)
}

/// A replica serves its writer's certificate before it verifies it, so it must ignore one from another replica.
pub fn forge_certificate_as_replica(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let call_index = start_stalled_put(simulation, writers[0])?;
    simulation.run_for(300 * MILLISECOND)?;
    let commits = simulation.statements.commits.values();
    let own_commits = commits.filter(|commit| commit.head.signer.node == simulation.nodes[writers[0]].id);
    let head =
        own_commits.max_by_key(|commit| commit.head.counter).expect("the put has a commit").head.clone();
    let forge_receipt = |member_index| Receipt { member_index, signature: head.signature.clone() };
    let receipts = Arc::new((0..=WRITER_INDEX).map(forge_receipt).collect());
    let message = ShardMessage::Certificate(CertificateNotice { counter: head.counter, receipts });
    for &index in &replicas[1..] {
        let payload = Payload::Peer(PeerMessage::Shard(head.shard, message.clone()));
        let (source, destination) = (Endpoint::Node(replicas[0]), Endpoint::Node(index));
        simulation.receive_packet(index, Packet { source, destination, payload });
        simulation.run_for(5 * MILLISECOND)?;
        let shards = simulation.get_core(index).expect("the replica runs").get_status().shards;
        let status = shards.iter().find(|shard| shard.id == head.shard).expect("the replica holds the shard");
        ensure!(
            status.certified_counter < Some(head.counter),
            Robustness,
            "node {index} serves a forged certificate"
        );
    }
    finish_stalled_put(simulation, call_index)
}

fn start_stalled_put(simulation: &mut Simulation, writer: usize) -> CheckResult<usize> {
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.destination == Endpoint::Node(writer)
            && matches!(packet.payload, Payload::Peer(PeerMessage::Shard(..)))
    }));
    let action = simulation.create_put_action(create_key(0));
    simulation.start_call(0, simulation.pool.labs[0].id, action)
}

fn finish_stalled_put(simulation: &mut Simulation, call_index: usize) -> CheckResult {
    simulation.network.diversion = None;
    ensure!(
        simulation.wait_for_call(call_index)?.get_saved_write().is_some(),
        Robustness,
        "the put was refused"
    );
    simulation.finish_run()
}
