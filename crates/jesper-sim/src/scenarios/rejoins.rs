//! Scenarios for several members that return from backups, or after their retirement.

use std::cell::Cell;

use jesper_protocol::{PeerMessage, ShardMessage, message::LogState};
use jesper_types::{
    KeyRange, Member, NodeState, ShardId, Term,
    wire::{Request, Response},
};
use rand::{Rng, seq::SliceRandom};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    liar::{carries_commits, is_fetch_reply},
    network::{Endpoint, Packet, Payload},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    restore_two_replicas,
    restore_two_random_holders,
    restore_two_replicas_beside_former_writer,
    restore_two_replicas_without_promise,
    restore_two_replicas_during_campaign,
    restore_former_writer_during_campaign,
    restore_replica_before_last_receipt,
    restore_two_replicas_without_distant_promise,
    restore_two_replicas_without_promise_to_new_incarnation,
    report_promises_to_invented_incarnations,
    report_invented_writer_to_rebooted_replicas,
    report_invented_counter_to_rebooted_replicas,
    report_invented_term_to_one_rebooted_replica,
    reboot_replicas_in_turn_beside_invented_writer,
    open_shard_after_second_restart,
    move_two_replicas_to_rebooted_nodes,
    restore_two_learners_after_move,
    restart_two_rebooted_learners_at_move,
    restore_two_replicas_beside_uncertified_seal,
    restart_members_in_turn,
    restart_five_members,
    restart_minimal_quorum,
    restart_two_replicas_of_minimal_quorum,
    verify_disks_after_unfinished_failover,
    lose_power_before_promise_is_durable,
    restart_retired_replicas,
    restart_replicas_with_owner_offline,
];

/// A term that is above the writer's, and low enough for a replica to restore a reported promise of it.
const ADOPTABLE_TERM: Term = Term { number: 100, nonce: 0 };

/// Two replicas of a saved write return from backups, while its other holders are unreachable.
pub fn restore_two_replicas(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let holders = [replicas[0], replicas[1], replicas[2], writers[0]];
    save_write_and_restore(simulation, &holders)?;
    simulation.connect_only(&[writers[1], replicas[0], replicas[1], replicas[3], replicas[4]]);
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.try_put()?;
    simulation.finish_run()
}

/// Any two holders return from backups. Nodes then restart, and reach each other in random subsets.
pub fn restore_two_random_holders(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let mut holders = [replicas[0], replicas[1], replicas[2], writers[0]];
    holders.shuffle(&mut simulation.rng);
    save_write_and_restore(simulation, &holders)?;
    for _ in 0..4 {
        let mut nodes = [&writers[..], &replicas].concat();
        let restarted = nodes[simulation.rng.random_range(0..nodes.len())];
        simulation.restart_immediately(restarted)?;
        nodes
            .retain(|index| simulation.rng.random_bool(if holders[2..].contains(index) { 0.3 } else { 0.9 }));
        simulation.connect_only(&nodes);
        simulation.run_for(3 * SECOND)?;
        simulation.try_get()?;
    }
    simulation.try_put()?;
    simulation.finish_run()
}

/// The backups predate a handover. Of the running members, only the former writer has promised the new term.
pub fn restore_two_replicas_beside_former_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[replicas[0], replicas[1], replicas[2], writers[0], writers[1]]);
    replicas[..2].iter().for_each(|&index| simulation.restore_or_create_backup(index));
    simulation.drop_messages_to(&writers[..1], |message| {
        is_fetch_reply(message)
            || matches!(
                message,
                PeerMessage::Position { .. } | PeerMessage::Shard(_, ShardMessage::Append { .. })
            )
    });
    let delegation = ShardMessage::Delegate(simulation.nodes[writers[1]].id);
    let message = PeerMessage::Shard(get_first_shard(simulation), delegation);
    simulation.send_peer_message(writers[0], writers[1], message.clone());
    simulation.send_peer_message(writers[1], writers[0], message);
    simulation.run_for(2 * SECOND)?;
    simulation.connect_only(&[replicas[0], replicas[1], replicas[2], writers[1]]);
    simulation.try_put()?;
    restart_from_backups(simulation, &replicas[..2])?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[3], replicas[4]]);
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.finish_run()
}

/// Four replicas promise a term, and two of them return from backups. They must save no write in an earlier term.
pub fn restore_two_replicas_without_promise(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    restore_two_promisers(simulation, roles, 100, 0, roles.replicas[4])
}

/// The same, if the restored replicas do not know the candidate's incarnation.
pub fn restore_two_replicas_without_promise_to_new_incarnation(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    restore_two_promisers(simulation, roles, 100, 1, roles.replicas[4])
}

/// The fourth promise is the last writer's, so only one replica reports the term. Its number is far above all others.
pub fn restore_two_replicas_without_distant_promise(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    restore_two_promisers(simulation, roles, 5000, 0, roles.writers[0])
}

fn restore_two_promisers(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    term_number: u64,
    incarnation: u64,
    fourth_promiser: usize,
) -> CheckResult {
    let promisers = [replicas[0], replicas[1], replicas[3], fourth_promiser];
    let writer = if fourth_promiser == writers[0] { writers[2] } else { writers[0] };
    let (shard, term) = (get_first_shard(simulation), Term { number: term_number, nonce: 0 });
    simulation.connect_only(&[&promisers[..], &writers[1..2]].concat());
    replicas[..2].iter().for_each(|&index| simulation.restore_or_create_backup(index));
    for index in promisers {
        let prepare = ShardMessage::Prepare { term, incarnation };
        simulation.send_peer_message(writers[1], index, PeerMessage::Shard(shard, prepare));
    }
    simulation.run_for(100 * MILLISECOND)?;
    restart_from_backups(simulation, &replicas[..2])?;
    simulation.connect_only(&replicas);
    simulation.run_for(3 * SECOND)?;
    let mut nodes = [&replicas[..], &[writer]].concat();
    nodes.retain(|index| !promisers[2..].contains(index));
    simulation.connect_only(&nodes);
    simulation.try_put()?;
    let shards = simulation.get_core(writer).expect("the node runs").get_status().shards;
    let counter = shards.iter().find(|status| status.id == shard).and_then(|status| status.certified_counter);
    let is_saved = simulation.history.last().is_some_and(|call| call.get_saved_write().is_some());
    ensure!(
        !is_saved || counter.is_none_or(|counter| counter.term > term),
        Durability,
        "a write was saved at {counter:?}, below the promised {term:?}"
    );
    simulation.finish_run()
}

/// Three replicas promise a term. Two of them return from backups and save an earlier term's write before a fourth promises.
pub fn restore_two_replicas_during_campaign(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.run_for(12 * SECOND)?;
    let campaign_nodes = [&replicas[..4], &writers[1..2]].concat();
    simulation.connect_only(&campaign_nodes);
    simulation.block_links(&replicas.map(Endpoint::Node), &replicas.map(Endpoint::Node));
    replicas[..2].iter().for_each(|&index| simulation.restore_or_create_backup(index));
    simulation.drop_messages_to(&replicas[3..4], is_prepare);
    simulation.network.blocked_links.remove(&(Endpoint::Node(writers[0]), Endpoint::Node(writers[1])));
    let delegation = ShardMessage::Delegate(simulation.nodes[writers[1]].id);
    simulation.send_peer_message(
        writers[0],
        writers[1],
        PeerMessage::Shard(get_first_shard(simulation), delegation),
    );
    simulation.run_for(SECOND)?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[3], replicas[4]]);
    replicas[..2].iter().try_for_each(|&index| restart_from_backup(simulation, index))?;
    simulation.run_for(1500 * MILLISECOND)?;
    simulation.connect_only(&[writers[0], replicas[0], replicas[1], replicas[4]]);
    simulation.try_put()?;
    for nodes in [&campaign_nodes[2..], &campaign_nodes] {
        simulation.connect_only(nodes);
        simulation.run_for(2 * SECOND)?;
    }
    simulation.try_get()?;
    simulation.finish_run()
}

/// The former writer promises a term and returns from a backup. Three replicas then promise, and one of them returns
/// from a backup too. With the other two replicas, both restored members can save a write in a lower term.
pub fn restore_former_writer_during_campaign(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.run_for(12 * SECOND)?;
    let campaign_nodes = [writers[0], writers[1], replicas[0], replicas[1], replicas[2]];
    let lower_term_nodes = [writers[0], replicas[0], replicas[3], replicas[4]];
    simulation.connect_only(&campaign_nodes);
    simulation.block_links(&[Endpoint::Node(writers[0])], &replicas.map(Endpoint::Node));
    simulation.drop_messages_to(&replicas, is_prepare);
    simulation.restore_or_create_backup(writers[0]);
    let delegation = ShardMessage::Delegate(simulation.nodes[writers[1]].id);
    simulation.send_peer_message(
        writers[0],
        writers[1],
        PeerMessage::Shard(get_first_shard(simulation), delegation),
    );
    simulation.run_for(SECOND)?;
    simulation.connect_only(&lower_term_nodes);
    simulation.drop_messages_to(&replicas, is_prepare);
    restart_from_backup(simulation, writers[0])?;
    simulation.run_for(SECOND)?;
    simulation.connect_only(&campaign_nodes[1..]);
    simulation.drop_messages_to(&replicas, carries_commits);
    simulation.restore_or_create_backup(replicas[0]);
    simulation.run_for(SECOND)?;
    simulation.connect_only(&lower_term_nodes);
    restart_from_backup(simulation, replicas[0])?;
    simulation.try_put()?;
    simulation.connect_only(&[&replicas[1..], &writers[1..2]].concat());
    simulation.run_for(3 * SECOND)?;
    simulation.try_get()?;
    simulation.finish_run()
}

/// A replica receipts a write, returns from a backup, and verifies its log with three replicas that lack the write.
/// One of those then supplies the fourth receipt, and returns from a backup too.
pub fn restore_replica_before_last_receipt(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let [holder, early_signer, late_signer, ..] = replicas;
    simulation.run_for(12 * SECOND)?;
    limit_replication(simulation, &[writers[0], holder, early_signer]);
    simulation.restore_or_create_backup(early_signer);
    let action = simulation.create_put_action(create_key(0));
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    simulation.run_for(300 * MILLISECOND)?;
    limit_replication(simulation, &replicas[1..]);
    restart_from_backup(simulation, early_signer)?;
    simulation.run_for(600 * MILLISECOND)?;
    limit_replication(simulation, &[writers[0], holder, late_signer]);
    simulation.restore_or_create_backup(late_signer);
    simulation.wait_for_call(call_index)?;
    simulation.connect_only(&[&replicas[1..], &writers[1..2]].concat());
    restart_from_backup(simulation, late_signer)?;
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.try_put()?;
    simulation.finish_run()
}

/// A liar reports promises to many incarnations of one node. An unverified replica must not ask that node once for each.
pub fn report_promises_to_invented_incarnations(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    const INCARNATION_COUNT: usize = 1000;
    let node = simulation.nodes[writers[1]].id;
    simulation.connect_only(&[writers[1], replicas[0], replicas[1]]);
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::LogState(state))) = &mut packet.payload
            && packet.source == Endpoint::Node(replicas[1])
        {
            let create_promise = |incarnation| (Member { node, incarnation }, Term { number: 100, nonce: 0 });
            state.promised_terms = (0..).take(INCARNATION_COUNT).map(create_promise).collect();
        }
    }));
    let request_count = simulation.count_shard_messages(move |link, message| {
        link == [replicas[0], writers[1]] && matches!(message, ShardMessage::RequestLogState(_))
    });
    simulation.crash_node(replicas[0], false);
    simulation.start_node(replicas[0])?;
    simulation.run_for(2 * SECOND)?;
    let request_count = request_count.get();
    ensure!((1..INCARNATION_COUNT).contains(&request_count), Isolation, "request_count is {request_count}");
    simulation.network.rewrite = None;
    simulation.finish_run()
}

/// A liar's log state does not count, because of its promise. It must not exclude the writer too.
pub fn report_invented_writer_to_rebooted_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    report_invented_writer(simulation, roles, |_, state, writer| {
        state.promised_terms = vec![(writer, Term { number: 1 << 40, nonce: 0 })];
    })
}

/// The liar's term is low enough to be adopted, and its counter is in that term. Its log state does not count, so
/// the first replica to finish its verification must not adopt the term, which would exclude the writer for both.
pub fn report_invented_counter_to_rebooted_replicas(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    report_invented_writer(simulation, roles, |_, state, writer| {
        state.promised_terms = vec![(writer, ADOPTABLE_TERM)];
        state.last_counter.iter_mut().for_each(|counter| counter.term = ADOPTABLE_TERM);
    })
}

/// The liar's log state counts, so one rebooted replica adopts its term. The other must still finish its verification,
/// because the next term needs the promises of both.
pub fn report_invented_term_to_one_rebooted_replica(
    simulation: &mut Simulation,
    roles: Roles,
) -> CheckResult {
    let target = Endpoint::Node(roles.replicas[0]);
    report_invented_writer(simulation, roles, move |destination, state, writer| {
        if destination == target {
            state.promised_terms = vec![(writer, ADOPTABLE_TERM)];
        } else {
            // The receiver ignores a reply to another request.
            state.request_id = 0;
        }
    })
}

fn report_invented_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    falsify_state: impl Fn(Endpoint, &mut LogState, Member) + 'static,
) -> CheckResult {
    let writer = Member { node: simulation.nodes[writers[1]].id, incarnation: u64::MAX };
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::LogState(state))) = &mut packet.payload
            && packet.source == Endpoint::Node(replicas[4])
        {
            falsify_state(packet.destination, state, writer);
        }
    }));
    // The liar answers first.
    simulation.connect_only(&[replicas[0], replicas[1], replicas[4]]);
    for &index in &replicas[..2] {
        simulation.crash_node(index, false);
        simulation.start_node(index)?;
    }
    simulation.run_for(2 * SECOND)?;
    simulation.crash_node(replicas[4], false);
    simulation.heal_network();
    simulation.run_for(10 * SECOND)?;
    simulation.require_put()?;
    simulation.network.rewrite = None;
    simulation.finish_run()
}

/// One replica is down, and a liar names a writer that never answers. Two other replicas reboot in turn.
/// The first must count as verified for the second.
pub fn reboot_replicas_in_turn_beside_invented_writer(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let liar = replicas[4];
    let writer = Member { node: simulation.nodes[writers[1]].id, incarnation: u64::MAX };
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::LogState(state))) = &mut packet.payload
            && packet.source == Endpoint::Node(liar)
        {
            state.promised_terms = vec![(writer, Term { number: 1 << 40, nonce: 0 })];
            state.is_unverified = true;
        }
    }));
    for &index in &replicas[..2] {
        // The liar answers first.
        simulation.connect_only(&[index, liar]);
        simulation.crash_node(index, false);
        simulation.start_node(index)?;
        simulation.run_for(SECOND)?;
        simulation.connect_only(&[replicas[0], replicas[1], replicas[2], liar, writers[0]]);
        simulation.run_for(5 * SECOND)?;
    }
    simulation.connect_only(&[replicas[0], replicas[1], replicas[2], writers[0]]);
    simulation.require_put()?;
    simulation.require_get()?;
    simulation.network.rewrite = None;
    simulation.finish_run()
}

/// A new node restarts twice before it learns of a shard. It must still compare that shard's log.
pub fn open_shard_after_second_restart(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    simulation.replace_node(replicas[0], NodeState::Draining)?;
    let index = simulation.nodes.len() - 1;
    simulation.connect_only(&[]);
    simulation.crash_node(index, false);
    simulation.start_node(index)?;
    simulation.run_for(2 * SECOND)?;
    simulation.restart_immediately(index)?;
    simulation.heal_network();
    let request_count = simulation.count_shard_messages(move |[source, _], message| {
        source == index && matches!(message, ShardMessage::RequestLogState(_))
    });
    simulation.wait_until(SECOND, 60 * SECOND, |_| {
        Ok((request_count.get() == 0).then_some("the new replica has compared no log"))
    })?;
    simulation.finish_run()
}

/// Two replicas are down, and one seal moves two others to nodes that have rebooted before.
pub fn move_two_replicas_to_rebooted_nodes(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    move_to_rebooted_nodes(simulation, roles, false)?;
    simulation.require_put()?;
    simulation.require_get()?;
    simulation.finish_run()
}

/// Both new replicas return from backups that predate the move, and a delayed message makes them learners again.
/// The two replicas that missed the seal must not verify them.
pub fn restore_two_learners_after_move(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let Roles { writers, replicas } = roles;
    let learners = move_to_rebooted_nodes(simulation, roles, false)?;
    simulation.require_put()?;
    restart_from_backups(simulation, &learners)?;
    let nodes = [&learners[..], &replicas[..2]].concat();
    simulation.connect_only(&nodes);
    for index in learners {
        let message = PeerMessage::Shard(get_first_shard(simulation), ShardMessage::Learn);
        simulation.network.blocked_links.remove(&(Endpoint::Node(writers[1]), Endpoint::Node(index)));
        simulation.send_peer_message(writers[1], index, message);
    }
    simulation.run_for(2 * SECOND)?;
    simulation.connect_only(&[&nodes[..], &[replicas[2], writers[1]]].concat());
    simulation.run_for(5 * SECOND)?;
    simulation.try_get()?;
    simulation.finish_run()
}

/// As [`move_two_replicas_to_rebooted_nodes`], but the learners' processes restart before they learn of the seal.
/// Earlier processes may then have signed in the successor, so a fifth member must be up once.
pub fn restart_two_rebooted_learners_at_move(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    for index in move_to_rebooted_nodes(simulation, roles, true)? {
        simulation.crash_node(index, false);
        simulation.start_node(index)?;
    }
    simulation.network.filter = None;
    let mut nodes = Vec::from_iter(0..simulation.nodes.len());
    nodes.retain(|index| !roles.replicas[..2].contains(index) && !roles.writers[1..].contains(index));
    require_wait_for_fifth_member(simulation, &nodes, roles.replicas[0])?;
    simulation.finish_run()
}

/// Two replicas of a saved write return from backups that predate a move. They verify the parent's log against two
/// replicas that missed the move, and the replaced one, which holds the seal without its certificate.
pub fn restore_two_replicas_beside_uncertified_seal(
    simulation: &mut Simulation,
    Roles { replicas, .. }: Roles,
) -> CheckResult {
    let shard = get_first_shard(simulation);
    let (restored, replaced, lagging) = (&replicas[..2], replicas[2], &replicas[3..]);
    let mut nodes = Vec::from_iter(0..=simulation.nodes.len());
    nodes.retain(|index| !lagging.contains(index));
    simulation.replace_node(replaced, NodeState::Draining)?;
    simulation.connect_only(&nodes);
    restored.iter().for_each(|&index| simulation.restore_or_create_backup(index));
    // A receipt in another lab's shard could prove the rollback.
    let directory = simulation.merge_directories()?;
    let other_ids =
        Vec::from_iter(simulation.pool.labs[1..].iter().flat_map(|lab| directory.list_shard_ids(&lab.id)));
    simulation.network.diversion = Some(Box::new(
        move |packet| matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(id, _)) if other_ids.contains(id)),
    ));
    // The replaced replica receives no log position, and nothing after the seal.
    let has_seal = Cell::new(false);
    simulation.network.filter = Some(Box::new(move |packet| {
        packet.destination == Endpoint::Node(replaced)
            && match &packet.payload {
                Payload::Peer(PeerMessage::Position { .. }) => true,
                Payload::Peer(PeerMessage::Shard(id, ShardMessage::Append { commit, .. }))
                    if *id == shard && commit.head.is_sealed() =>
                {
                    has_seal.set(true);
                    false
                }
                _ => has_seal.get(),
            }
    }));
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok((!simulation.merge_directories()?.is_sealed(&shard)).then_some("the shard has not moved"))
    })?;
    simulation.require_put()?;
    restart_from_backups(simulation, restored)?;
    simulation.connect_only(&replicas);
    simulation.drop_messages_to(&replicas, |message| {
        matches!(message, PeerMessage::Shard(_, ShardMessage::ConfirmReceipt(_)))
    });
    simulation.run_for(8 * SECOND)?;
    if !simulation.config.seed.is_multiple_of(2) {
        restored.iter().for_each(|&index| simulation.crash_node(index, false));
        restored.iter().try_for_each(|&index| simulation.start_node(index))?;
    }
    simulation.network.filter = None;
    simulation.run_for(10 * SECOND)?;
    simulation.try_get()?;
    simulation.finish_run()
}

/// Moves replicas 2 and 3 in one seal, while only they, replica 4 and the writer are reachable.
/// Returns the new replicas, which have backups from before the move.
/// With `hides_seal`, the packet filter keeps the succession from them.
fn move_to_rebooted_nodes(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
    hides_seal: bool,
) -> CheckResult<[usize; 2]> {
    let shard = get_first_shard(simulation);
    let create_filter = |is_dropped: fn(&ShardMessage) -> bool| {
        Box::new(
            move |packet: &Packet| matches!(&packet.payload, Payload::Peer(PeerMessage::Shard(id, message)) if *id == shard && is_dropped(message)),
        )
    };
    simulation.network.filter =
        Some(create_filter(|message| matches!(message, ShardMessage::Learn | ShardMessage::Propose(_))));
    replicas[2..4].iter().try_for_each(|&index| simulation.replace_node(index, NodeState::Draining))?;
    let mut nodes = Vec::from_iter(0..simulation.nodes.len());
    let mut spare_nodes = nodes.clone();
    spare_nodes.retain(|index| !replicas.contains(index) && !writers.contains(index));
    for &index in &spare_nodes {
        simulation.crash_node(index, false);
        simulation.start_node(index)?;
    }
    simulation.run_for(5 * SECOND)?;
    spare_nodes.iter().for_each(|&index| simulation.restore_or_create_backup(index));
    nodes.retain(|index| !replicas[..2].contains(index) && !writers[1..].contains(index));
    simulation.connect_only(&nodes);
    simulation.network.filter = Some(create_filter(|message| matches!(message, ShardMessage::Propose(_))));
    simulation.run_for(3 * SECOND)?;
    simulation.network.filter = None;
    if hides_seal {
        let destinations = Vec::from_iter(spare_nodes.iter().copied().map(Endpoint::Node));
        let has_seal = Cell::new(false);
        simulation.network.filter = Some(Box::new(move |packet| match &packet.payload {
            Payload::Peer(PeerMessage::Shard(id, ShardMessage::Append { commit, .. })) if *id == shard => {
                has_seal.set(commit.head.is_sealed());
                false
            }
            Payload::Peer(PeerMessage::Lineage(_) | PeerMessage::Gossip(_)) => {
                has_seal.get() && destinations.contains(&packet.destination)
            }
            _ => false,
        }));
    }
    let find_succession = |simulation: &Simulation| {
        simulation.merge_directories().map(|directory| directory.get_succession(&shard))
    };
    simulation.wait_until(SECOND, 60 * SECOND, |simulation| {
        Ok(find_succession(simulation)?.is_none().then_some("the shard has not moved"))
    })?;
    let members = find_succession(simulation)?.expect("the shard is sealed").seal.successors[0].replicas;
    spare_nodes.retain(|&index| members.iter().any(|member| member.node == simulation.nodes[index].id));
    ensure!(spare_nodes.len() == 2, Convergence, "the seal added the replicas {spare_nodes:?}");
    Ok([spare_nodes[0], spare_nodes[1]])
}

/// A rolling restart needs no further member, beside the writer or beside a fourth replica. The node that is no member
/// stays connected, because a restarted replica's lease needs five of the nine directory nodes.
pub fn restart_members_in_turn(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let is_member = |index: &usize| writers.contains(index) || replicas.contains(index);
    let non_member =
        (0..simulation.nodes.len()).find(|index| !is_member(index)).expect("one lab has no replica");
    let with_writer = [replicas[0], replicas[1], replicas[2], writers[0], non_member];
    let with_other_node = [replicas[0], replicas[1], replicas[2], replicas[3], writers[1]];
    for (members, restart_count) in [(&with_writer[..], 3), (&with_other_node[..], 5)] {
        simulation.connect_only(members);
        for &index in &members[..restart_count] {
            simulation.restart_immediately(index)?;
            simulation.require_put()?;
            simulation.require_get()?;
        }
    }
    simulation.finish_run()
}

/// Five members that restart together verify each other.
pub fn restart_five_members(simulation: &mut Simulation, Roles { writers, replicas }: Roles) -> CheckResult {
    let members = [replicas[0], replicas[1], replicas[2], replicas[3], writers[0]];
    simulation.connect_only(&members);
    members.iter().try_for_each(|&index| simulation.restart_immediately(index))?;
    simulation.require_put()?;
    simulation.require_get()?;
    simulation.finish_run()
}

/// Four members restart together. Two of them could have old disks, so they must wait for a fifth.
pub fn restart_minimal_quorum(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let nodes = [&replicas[..3], &writers[..]].concat();
    simulation.connect_only(&nodes);
    nodes.iter().try_for_each(|&index| simulation.restart_immediately(index))?;
    require_wait_for_fifth_member(simulation, &nodes, replicas[3])?;
    simulation.finish_run()
}

/// The same holds if only the processes of two replicas restart.
pub fn restart_two_replicas_of_minimal_quorum(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let nodes = [&replicas[..3], &writers[..]].concat();
    simulation.connect_only(&nodes);
    replicas[..2].iter().for_each(|&index| simulation.crash_node(index, false));
    replicas[..2].iter().try_for_each(|&index| simulation.start_node(index))?;
    require_wait_for_fifth_member(simulation, &nodes, replicas[3])?;
    simulation.finish_run()
}

/// Requires that the connected `nodes` refuse calls, and that they serve them alone once they have reached `fifth_member`.
fn require_wait_for_fifth_member(
    simulation: &mut Simulation,
    nodes: &[usize],
    fifth_member: usize,
) -> CheckResult {
    simulation.run_for(5 * SECOND)?;
    ensure!(simulation.try_put()?.get_error().is_some(), Durability, "two unverified members saved a write");
    ensure!(simulation.try_get()?.get_error().is_some(), Linearizability, "two unverified members voted");
    simulation.connect_only(&[nodes, &[fifth_member]].concat());
    simulation.require_put()?;
    simulation.run_for(2 * SECOND)?;
    simulation.connect_only(nodes);
    simulation.require_put()?;
    simulation.require_get().map(drop)
}

/// Four replicas have promised a term that never started. All members restart, and the fifth replica is down.
pub fn verify_disks_after_unfinished_failover(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let members = [&replicas[..4], &writers[..2]].concat();
    let (shard, term) = (get_first_shard(simulation), Term { number: 100, nonce: 0 });
    simulation.connect_only(&members);
    for &index in &members {
        let prepare = ShardMessage::Prepare { term, incarnation: 0 };
        simulation.send_peer_message(writers[1], index, PeerMessage::Shard(shard, prepare));
    }
    simulation.run_for(50 * MILLISECOND)?;
    members.iter().for_each(|&index| simulation.crash_node(index, false));
    members.iter().try_for_each(|&index| simulation.start_node(index))?;
    simulation.require_put()?;
    simulation.finish_run()
}

/// Only one replica gets a candidate's request, so after a power loss no peer can restore its promise.
pub fn lose_power_before_promise_is_durable(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    simulation.connect_only(&[writers[1], replicas[0]]);
    simulation.nodes[replicas[0]].disk_stalled_until = simulation.scheduler.now + SECOND;
    let prepare = ShardMessage::Prepare { term: Term { number: 100, nonce: 0 }, incarnation: 0 };
    simulation.send_peer_message(
        writers[1],
        replicas[0],
        PeerMessage::Shard(get_first_shard(simulation), prepare),
    );
    simulation.run_for(200 * MILLISECOND)?;
    simulation.restart_immediately(replicas[0])?;
    simulation.connect_only(&[&replicas[..3], &writers[..1]].concat());
    simulation.try_put()?;
    simulation.finish_run()
}

/// Four replicas that were down during their retirement start again, and reach only each other.
/// They report verified logs, as if a fifth member had answered, so that only their retirement can stop them.
pub fn restart_retired_replicas(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    let retired = &replicas[1..];
    simulation.retire_nodes(retired)?;
    simulation.require_put()?;
    simulation.require_get()?;
    simulation.connect_only(retired);
    simulation.network.rewrite = Some(Box::new(|packet| {
        if let Payload::Peer(PeerMessage::Shard(_, ShardMessage::LogState(state))) = &mut packet.payload {
            state.is_unverified = false;
        }
    }));
    for &index in retired {
        simulation.nodes[index].is_destroyed = false;
        simulation.start_node(index)?;
    }
    simulation.run_for(5 * SECOND)?;
    for &index in retired {
        let (shard, range) = (get_first_shard(simulation), KeyRange::full());
        let response = simulation.call_node(index, Request::Freshness { shard, range })?;
        ensure!(
            matches!(response, Some(Response::Refused(_))),
            Linearizability,
            "a retired replica answered {response:?}"
        );
    }
    simulation.network.rewrite = None;
    for &index in retired {
        simulation.crash_node(index, true);
        simulation.nodes[index].is_destroyed = true;
    }
    simulation.require_forced_seal()
}

/// Replicas that restart in turn serve reads without their owner once most directory nodes have answered.
pub fn restart_replicas_with_owner_offline(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    let mut nodes = Vec::from_iter(0..simulation.nodes.len());
    nodes.retain(|index| !writers.contains(index) && *index != replicas[4]);
    simulation.connect_only(&nodes);
    for &index in &nodes {
        simulation.restart_immediately(index)?;
        simulation.require_get()?;
    }
    simulation.finish_run()
}

/// Saves a write on `holders` only, and restarts all nodes. The first two holders start from earlier backups.
fn save_write_and_restore(simulation: &mut Simulation, holders: &[usize; 4]) -> CheckResult {
    simulation.connect_only(holders);
    holders[..2].iter().for_each(|&index| simulation.restore_or_create_backup(index));
    simulation.require_put()?;
    restart_from_backups(simulation, &holders[..2])
}

/// Restarts all nodes without connections. Those in `restored` start from their backups.
fn restart_from_backups(simulation: &mut Simulation, restored: &[usize]) -> CheckResult {
    let nodes = Vec::from_iter(0..simulation.nodes.len());
    nodes.iter().for_each(|&index| simulation.crash_node(index, true));
    simulation.connect_only(&[]);
    restored.iter().for_each(|&index| simulation.restore_or_create_backup(index));
    nodes.iter().try_for_each(|&index| simulation.start_node(index))
}

fn restart_from_backup(simulation: &mut Simulation, index: usize) -> CheckResult {
    simulation.crash_node(index, true);
    simulation.restore_or_create_backup(index);
    simulation.start_node(index)
}

/// Passes shard messages and log positions only between `nodes`. Pings still arrive, so no failover starts.
fn limit_replication(simulation: &mut Simulation, nodes: &[usize]) {
    let endpoints = Vec::from_iter(nodes.iter().copied().map(Endpoint::Node));
    simulation.network.diversion = Some(Box::new(move |packet| {
        matches!(packet.payload, Payload::Peer(PeerMessage::Shard(..) | PeerMessage::Position { .. }))
            && !(endpoints.contains(&packet.source) && endpoints.contains(&packet.destination))
    }));
}

fn is_prepare(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Shard(_, ShardMessage::Prepare { .. }))
}

pub(super) fn get_first_shard(simulation: &Simulation) -> ShardId {
    let owner = simulation.membership.get_lab(&simulation.pool.labs[0].id).expect("lab 0 is a founder");
    owner.first_descriptor.compute_id()
}
