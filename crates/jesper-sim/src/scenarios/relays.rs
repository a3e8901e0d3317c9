//! Scenarios in which a busy writer shares its site with one replica, and the other four are distant.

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

const PUT_COUNT: usize = 8;

/// The writer exchanges two messages per commit if it is busy and the relay is not, and otherwise at least ten.
pub fn send_commits_through_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (writer, relay) = create_sites(simulation, roles)?;
    let direct_count = PUT_COUNT * 2 * REPLICA_COUNT;
    // A busy relay refuses once.
    for (cpu_percents, expected) in
        [([70, 0], PUT_COUNT * 2), ([70, 70], direct_count + 1), ([0, 0], direct_count)]
    {
        simulation.set_cpu_percent(writer, cpu_percents[0]);
        simulation.set_cpu_percent(relay, cpu_percents[1]);
        let count = simulation.count_shard_messages(move |link, message| {
            link.contains(&writer)
                && matches!(
                    message,
                    ShardMessage::Append { .. } | ShardMessage::Receipt { .. } | ShardMessage::Forwarded(_)
                )
        });
        (0..PUT_COUNT).try_for_each(|_| require_put_within(simulation, 200 * MILLISECOND))?;
        simulation.run_for(10 * SECOND)?;
        ensure!(count.get() == expected, Robustness, "{} messages at {cpu_percents:?}% CPU", count.get());
    }
    simulation.finish_run()
}

/// A relay that returns nothing delays one put, even if its own receipt is needed.
pub fn bypass_silent_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (writer, relay) = create_sites(simulation, roles)?;
    let distant_replicas = roles.replicas.into_iter().filter(|&index| index != relay);
    distant_replicas.take(2).for_each(|index| simulation.crash_node(index, false));
    simulation.set_cpu_percent(writer, 70);
    simulation.network.diversion = Some(Box::new(is_relay_answer));
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Forward { .. }));
    require_put_within(simulation, 500 * MILLISECOND)?;
    (0..PUT_COUNT).try_for_each(|_| require_put_within(simulation, 200 * MILLISECOND))?;
    ensure!(count.get() == 1, Robustness, "the writer asked the relay {} times", count.get());
    simulation.finish_run()
}

/// A relay that takes almost twice as long as a quorum is used for one put only.
pub fn abandon_slow_relay(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let put_with_delayed_answers = |simulation: &mut Simulation, senders: &[usize], delay_ms: u64| {
        simulation.run_for(1030 * MILLISECOND)?;
        for &index in senders {
            let link = (Endpoint::Node(index), Endpoint::Node(writers[1]));
            simulation.network.last_arrivals.insert(link, simulation.scheduler.now + delay_ms * MILLISECOND);
        }
        simulation.measure_put().map(drop)
    };
    simulation.config.network_latency = 100 * MILLISECOND;
    simulation.crash_node(writers[0], false);
    simulation.run_for(20 * SECOND)?;
    simulation.config.network_latency = MILLISECOND;
    put_with_delayed_answers(simulation, &replicas[1..], 85)?;
    simulation.set_cpu_percent(writers[1], 70);
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Forward { .. }));
    (0..PUT_COUNT).try_for_each(|_| put_with_delayed_answers(simulation, &replicas[..1], 155))?;
    ensure!(count.get() == 1, Robustness, "the writer asked the relay {} times", count.get());
    simulation.finish_run()
}

/// Neither the writer nor another replica uses a relay's invalid receipts.
pub fn forge_receipts_as_relay(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (writer, relay) = create_sites(simulation, roles)?;
    simulation.set_cpu_percent(writer, 70);
    simulation.network.diversion = Some(Box::new(is_relay_answer));
    // The forged receipt of the writer then precedes its real one.
    simulation.config.fsync_latency = 40 * MILLISECOND;
    let count = simulation.count_shard_messages(|_, message| matches!(message, ShardMessage::Forward { .. }));
    let action = simulation.create_put_action(create_key(0));
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    simulation.wait_until(MILLISECOND, SECOND, |_| Ok((count.get() == 0).then_some("no relayed commit")))?;
    let mut commits = simulation.statements.commits.values();
    let commit = commits
        .rfind(|commit| commit.head.signer.node == simulation.nodes[writer].id)
        .expect("it was sent")
        .clone();
    let forge_receipt = |member_index| Receipt { member_index, signature: commit.head.signature.clone() };
    let receipts = Arc::new((0..=WRITER_INDEX).map(forge_receipt).collect());
    let notice = CertificateNotice { counter: commit.head.counter, receipts };
    let deliver_from_relay = |simulation: &mut Simulation, index: usize, message| {
        let payload = Payload::Peer(PeerMessage::Shard(commit.head.shard, message));
        simulation.receive_packet(
            index,
            Packet { source: Endpoint::Node(relay), destination: Endpoint::Node(index), payload },
        );
    };
    deliver_from_relay(simulation, writer, ShardMessage::Forwarded(notice.clone()));
    simulation.run_for(100 * MILLISECOND)?;
    for index in roles.replicas.into_iter().filter(|&index| index != relay) {
        deliver_from_relay(simulation, index, ShardMessage::Certificate(notice.clone()));
        simulation.run_for(5 * MILLISECOND)?;
        let shards = simulation.get_core(index).expect("the replica runs").get_status().shards;
        let status = shards.iter().find(|shard| shard.id == commit.head.shard).expect("the replica holds it");
        ensure!(
            status.certified_counter < status.last_counter,
            Robustness,
            "Node({index}) serves a forged certificate"
        );
    }
    simulation.wait_for_call(call_index)?;
    let proof = simulation.history[call_index].get_saved_write().map(|saved| &saved.proof);
    ensure!(
        matches!(proof, Some(jesper_client::SaveProof::Commit(_))),
        Robustness,
        "the first answer was invalid"
    );
    simulation.finish_run()
}

/// Lets the writer measure its replicas. Returns the node indexes of the writer and the relay.
fn create_sites(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult<(usize, usize)> {
    let relay =
        replicas.into_iter().max_by_key(|&index| simulation.nodes[index].lab).expect("there are five");
    simulation.config.site_count = Some(simulation.nodes[relay].lab);
    simulation.config.network_latency = 40 * MILLISECOND;
    simulation.restart_immediately(writers[0])?;
    for _ in 0..3 {
        simulation.run_for(2 * SECOND)?;
        simulation.require_put()?;
    }
    simulation.run_for(SECOND)?;
    // Latencies vary fourfold, which would make an honest relay late.
    simulation.config.network_latency = 10 * MILLISECOND;
    // `Forward` then arrives before the relay's receipt leaves.
    simulation.config.fsync_latency = 10 * MILLISECOND;
    Ok((writers[0], relay))
}

fn require_put_within(simulation: &mut Simulation, timeout: u64) -> CheckResult {
    let duration = simulation.measure_put()?;
    ensure!(duration < timeout, Robustness, "a put took {duration} µs of simulated time");
    Ok(())
}

fn is_relay_answer(packet: &Packet) -> bool {
    matches!(packet.payload, Payload::Peer(PeerMessage::Shard(_, ShardMessage::Forwarded(_))))
}
