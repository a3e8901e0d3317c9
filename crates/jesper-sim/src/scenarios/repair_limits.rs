//! Scenarios in which one lab tries to use up the repair bandwidth, or to cause seals without end.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use jesper_protocol::{
    PeerMessage, ShardMessage,
    message::{FetchReply, FetchRequest},
};
use jesper_types::*;

use super::{Roles, forged_terms::ScriptedOwner};
use crate::{
    checkers::{CheckResult, ensure},
    client::{Action, Write},
    config::Config,
    faults::Fault,
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    drain_repair_budget after set_small_repair_budget,
    take_incarnations_repeatedly,
    propose_move_without_change,
];

const REPAIR_BYTES_PER_SECOND: u64 = 50_000;
const TRANSFER_SECONDS: u64 = 40;
const INCARNATION_COUNT: usize = 40;

pub fn set_small_repair_budget(config: &mut Config) {
    config.limits.repair_bytes_per_second = REPAIR_BYTES_PER_SECOND;
}

/// A lab that is no member requests the first page of a transfer from every replica, 50 times a second.
pub fn drain_repair_budget(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    for index in 0..100 {
        let operation = Operation::Put { value: vec![index; 4000].into(), metadata: Vec::new() };
        let action = Action::Write(Write { operation, ..simulation.create_put(create_key(0)) });
        simulation.run_call(0, simulation.pool.labs[0].id, action)?;
    }
    simulation.run_for(15 * SECOND)?;
    let is_outside = |index: &usize| !writers.contains(index) && !replicas.contains(index);
    let liar = Endpoint::Node((0..).find(is_outside).expect("the pool has seven labs"));
    let head = simulation.list_targets().swap_remove(0).last_head;
    let sent_bytes = Rc::new(RefCell::new(BTreeMap::<_, u64>::new()));
    let counted_bytes = sent_bytes.clone();
    simulation.network.filter = Some(Box::new(move |packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::Fetched { reply, .. })) = &packet.payload
            && let FetchReply::Page { page, .. } = reply
        {
            *counted_bytes.borrow_mut().entry(packet.source).or_default() += page.byte_count() as u64;
        }
        false
    }));
    simulation.inject_fault(Fault::EmptyDisk, replicas[0], SECOND)?;
    let request = FetchRequest { with_values: true, ..FetchRequest::default() };
    let payload = Payload::Peer(PeerMessage::Shard(head.shard, ShardMessage::Fetch(request)));
    for _ in 0..TRANSFER_SECONDS * 50 {
        for destination in replicas.map(Endpoint::Node) {
            simulation.send_packet(Packet { source: liar, destination, payload: payload.clone() });
        }
        simulation.run_for(20 * MILLISECOND)?;
    }
    let ledger = simulation.get_core(replicas[0]).expect("the replica runs").ledger();
    let has_copy = ledger.list_shards().iter().any(|id| ledger.get_summary(id).byte_count > 400_000);
    ensure!(has_copy, Convergence, "one lab blocks the repair");
    let max_bytes = sent_bytes.take().into_values().max().unwrap_or(0);
    ensure!(
        max_bytes < 2 * TRANSFER_SECONDS * REPAIR_BYTES_PER_SECOND,
        Robustness,
        "a replica sent {max_bytes} bytes of pages in {TRANSFER_SECONDS} s"
    );
    simulation.finish_run()
}

/// Each new incarnation of a replica needs a seal, which the whole pool keeps.
pub fn take_incarnations_repeatedly(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    for _ in 0..INCARNATION_COUNT {
        simulation.inject_fault(Fault::EmptyDisk, replicas[0], SECOND)?;
        simulation.run_for(5 * SECOND)?;
    }
    let directory = simulation.merge_directories()?;
    let shard = directory.find_shard(&simulation.pool.labs[0].id, &[]).expect("lab 0 has a shard");
    let seal_count = directory.get_lineage(&shard.id).len();
    ensure!(seal_count < INCARNATION_COUNT / 2, Robustness, "one replica caused {seal_count} seals");
    simulation.run_for(200 * SECOND)?;
    simulation.finish_run()
}

pub fn propose_move_without_change(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let owner = ScriptedOwner::replace_writers(simulation, roles);
    let shard = owner.last_head.shard;
    let replicas =
        simulation.merge_directories()?.get_shard(&shard).expect("a first shard").descriptor.replicas;
    for is_split in [true, false] {
        let plan = SealPlan { shard, is_split, replicas, excluded: Vec::new() };
        owner.send_message(simulation, roles.replicas[0], ShardMessage::Propose(Box::new(plan)));
        simulation.run_for(SECOND)?;
        let is_approved =
            owner.inbox.take().iter().any(|(_, reply)| matches!(reply, ShardMessage::Approve(_)));
        ensure!(
            is_approved == is_split,
            Robustness,
            "is_split is {is_split}, but is_approved is {is_approved}"
        );
    }
    Ok(())
}
