//! Scenarios for splits and moves.

use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{NodeState, wire::Request};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    liar::carries_commits,
    network::Payload,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    fail_over_after_uncertified_seal,
    restart_signer_in_successor,
    certify_seal_in_two_terms,
    read_from_replaced_replicas,
    write_in_one_round_trip_after_split,
];

/// The next term adopts the seal, and certifying its term start certifies the seal.
pub fn fail_over_after_uncertified_seal(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[2..], carries_commits);
    split_first_shard(simulation, writers[0])?;
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[3]]);
    simulation.drop_messages_to(&replicas[3..], carries_commits);
    let saved = simulation.require_put()?.get_saved_write().expect("the put succeeded");
    ensure!(saved.shard.base().is_some(), Durability, "a write followed the seal in the parent");
    simulation.finish_run()
}

/// A new process must not continue the seal's term, whose next counter is already signed.
pub fn restart_signer_in_successor(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    split_first_shard(simulation, writers[0])?;
    simulation.connect_only(&[writers[0], replicas[0]]);
    simulation.nodes[writers[0]].disk_stalled_until = u64::MAX;
    simulation.try_put()?;
    simulation.nodes[writers[0]].disk_stalled_until = 0;
    simulation.restart_immediately(writers[0])?;
    simulation.connect_only(&[writers[0], replicas[1], replicas[2], replicas[3], replicas[4]]);
    simulation.require_put()?;
    simulation.finish_run()
}

/// The signer writes in a successor while another node, unaware of that, certifies the seal again.
pub fn certify_seal_in_two_terms(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[2]]);
    simulation.drop_messages_to(&replicas, |message| {
        matches!(message, PeerMessage::Lineage(_) | PeerMessage::Gossip(_))
    });
    split_first_shard(simulation, writers[0])?;
    simulation.try_put()?;
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[2], replicas[3]]);
    simulation.drop_messages_to(&replicas[3..], carries_commits);
    simulation.require_put()?;
    simulation.finish_run()
}

/// Four old replicas hold the seal without its certificate while the successor overwrites the key.
pub fn read_from_replaced_replicas(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.drop_messages_to(&replicas[1..], |message| {
        !matches!(
            message,
            PeerMessage::Ping
                | PeerMessage::Shard(
                    _,
                    ShardMessage::Append { .. }
                        | ShardMessage::Propose(_)
                        | ShardMessage::Fetch(_)
                        | ShardMessage::RequestLogState(_)
                )
        )
    });
    replicas[2..4].iter().try_for_each(|&index| simulation.replace_node(index, NodeState::Draining))?;
    (0..simulation.nodes.len()).for_each(|index| simulation.publish_membership(index));
    simulation.wait_until(SECOND, 30 * SECOND, |simulation| {
        let is_moved =
            simulation.try_put()?.get_saved_write().is_some_and(|saved| saved.shard.base().is_some());
        Ok((!is_moved).then_some("the shard has not moved"))
    })?;
    simulation.connect_only(&replicas[1..]);
    simulation.drop_messages_to(&replicas, |_| true);
    simulation.try_get()?;
    simulation.finish_run()
}

/// The successors inherit their parent's comparison nonces, so their first receipts need no confirmation.
fn write_in_one_round_trip_after_split(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    simulation.require_put()?;
    let request_count = simulation
        .count_shard_messages(|_, message| matches!(message, ShardMessage::RequestReceiptConfirmation(_)));
    split_first_shard(simulation, writers[0])?;
    let is_in_successor =
        simulation.require_put()?.get_saved_write().is_some_and(|saved| saved.shard.base().is_some());
    let request_count = request_count.get();
    ensure!(is_in_successor, Robustness, "the shard has not split");
    ensure!(request_count == 0, Robustness, "the writer requested {request_count} confirmations");
    simulation.finish_run()
}

/// Drops the proposals to seal either half for 2 s, because the balancer could otherwise give it other members than the [`Roles`].
pub(super) fn split_first_shard(simulation: &mut Simulation, writer: usize) -> CheckResult {
    let shard = simulation
        .history
        .iter()
        .find_map(|call| call.get_saved_write())
        .expect("a scenario starts with a put")
        .shard
        .id;
    simulation.submit_request(writer, Request::Split { shard, key: Some(create_key(2).as_bytes().to_vec()) });
    let earlier = simulation.network.diversion.replace(Box::new(move |packet| {
        matches!(packet.payload, Payload::Peer(PeerMessage::Shard(id, ShardMessage::Propose(_))) if id != shard)
    }));
    assert!(earlier.is_none(), "split_first_shard needs network.diversion");
    simulation.run_for(2 * SECOND)?;
    simulation.network.diversion = None;
    Ok(())
}
