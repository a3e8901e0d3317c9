//! Scenarios in which the owner's writer misses the publication of a revocation.

use jesper_protocol::PeerMessage;
use jesper_types::{
    wire::{Request, WriteRequest},
    *,
};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    client::Action,
    config::Config,
    faults::Fault,
    network::Endpoint,
    scheduler::SECOND,
    simulation::Simulation,
    workload::create_key,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    restart_owner_after_revocation,
    isolate_owner_during_revocation,
    revoke_key_of_writer_with_one_neighbour,
    revoke_user_of_writer_with_three_replicas,
    revoke_user_during_delayed_answers,
    revoke_user_of_writer_at_level_5 after found_at_level_5,
    cut_off_writer_with_expired_check,
];

const OUTAGE_DURATION: u64 = 5 * SECOND;
const MAX_TAKEOVER_DURATION: u64 = 6 * SECOND;

pub fn restart_owner_after_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, true)
}

pub fn isolate_owner_during_revocation(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    miss_revocation(simulation, roles, false)
}

/// The owner keeps hearing from one replica. A put follows the confirmation, and the partition ends while it waits.
pub fn revoke_key_of_writer_with_one_neighbour(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    ensure!(
        put_private_value(simulation, None)?,
        Convergence,
        "a value under the first data keys is refused"
    );
    let site = [&roles.writers[..], &roles.replicas[..1]].concat();
    let (inside, outside): (Vec<_>, Vec<_>) = (0..simulation.nodes.len())
        .map(Endpoint::Node)
        .partition(|endpoint| site.iter().any(|index| *endpoint == Endpoint::Node(*index)));
    simulation.block_links(&inside, &outside);
    simulation.block_links(&outside, &inside);
    let generation = publish_revocation(simulation, &roles.replicas[1..]);
    for _ in 0..MEMBERSHIP_CHECK_WAIT_US.div_ceil(SECOND) {
        simulation.send_peer_message(roles.replicas[0], roles.writers[0], PeerMessage::Ping);
        simulation.run_for(SECOND)?;
    }
    let previous_header = find_writer_header(simulation, &roles)?;
    let action = create_private_put(simulation, None);
    let call_index = simulation.start_call(0, simulation.pool.labs[0].id, action)?;
    simulation.run_for(SECOND)?;
    // A signed commit takes effect after the partition, even if its client gets a refusal.
    let is_signed = find_writer_header(simulation, &roles)? != previous_header;
    ensure!(!is_signed, Authenticity, "a value under a replaced data key is signed");
    simulation.heal_network();
    let is_saved = simulation.wait_for_call(call_index)?.get_saved_write().is_some();
    ensure!(!is_saved, Convergence, "a value under a replaced data key is saved");
    simulation.require_put()?;
    ensure!(put_private_value(simulation, Some(generation))?, Convergence, "the current data key is refused");
    Ok(())
}

/// No gossip reaches the owner, and its three replicas include the one that has missed the revocation.
pub fn revoke_user_of_writer_with_three_replicas(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    add_revocable_user(simulation, &roles)?;
    simulation.connect_only(&[roles.writers[0], roles.replicas[0], roles.replicas[1], roles.replicas[2]]);
    drop_all_gossip(simulation);
    publish_revocation(simulation, &roles.replicas[1..]);
    simulation.run_for(MEMBERSHIP_CHECK_WAIT_US)?;
    require_revoked_user(simulation, &roles)?;
    // Three replicas and the running writer still make progress.
    simulation.require_put().map(drop)
}

/// The answers to the owner's last requests wait in the network until after the confirmation.
pub fn revoke_user_during_delayed_answers(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    add_revocable_user(simulation, &roles)?;
    simulation.require_put()?;
    drop_all_gossip(simulation);
    let packets = std::rc::Rc::new(std::cell::RefCell::new(Vec::new()));
    let delayed_packets = packets.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let is_delayed = packet.destination == Endpoint::Node(roles.writers[0])
            && matches!(packet.payload, crate::network::Payload::Peer(PeerMessage::MembershipCheck(_)));
        delayed_packets.borrow_mut().extend(is_delayed.then(|| packet.clone()));
        is_delayed
    }));
    simulation.run_for(MEMBERSHIP_CHECK_PERIOD_US)?;
    let old_answers = packets.take();
    ensure!(old_answers.len() >= REPLICA_COUNT, Robustness, "the writer does not renew its check");
    publish_revocation(simulation, &roles.replicas);
    simulation.run_for(MEMBERSHIP_CHECK_WAIT_US)?;
    let diversion = simulation.network.diversion.take();
    old_answers.into_iter().for_each(|packet| simulation.send_packet(packet));
    simulation.network.diversion = diversion;
    simulation.run_for(SECOND)?;
    require_revoked_user(simulation, &roles)?;
    simulation.heal_network();
    simulation.require_put().map(drop)
}

/// The writer cannot know whether it has missed the activation of level 6, and with that a confirmed revocation.
pub fn revoke_user_of_writer_at_level_5(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    add_revocable_user(simulation, &roles)?;
    simulation.require_put()?;
    simulation.connect_only(&[roles.writers[0]]);
    publish_revocation(simulation, &roles.replicas[1..]);
    simulation.run_for(MEMBERSHIP_CHECK_WAIT_US)?;
    require_revoked_user(simulation, &roles)?;
    simulation.connect_only(&[roles.writers[0], roles.replicas[0], roles.replicas[1], roles.replicas[2]]);
    simulation.run_for(OUTAGE_DURATION)?;
    simulation.require_put().map(drop)
}

/// The writer signs no commit that could stall, and no connection fails. It must still let another node take over.
pub fn cut_off_writer_with_expired_check(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    simulation.require_put()?;
    simulation.run_for(OUTAGE_DURATION)?;
    let (writer, replicas) = (Endpoint::Node(roles.writers[0]), roles.replicas.map(Endpoint::Node));
    simulation.network.diversion = Some(Box::new(move |packet| {
        packet.source == writer && replicas.contains(&packet.destination)
            || packet.destination == writer && replicas.contains(&packet.source)
    }));
    simulation.run_for(MEMBERSHIP_CHECK_WAIT_US)?;
    let start_time = simulation.scheduler.now;
    simulation.require_put()?;
    let duration = simulation.scheduler.now - start_time;
    ensure!(duration < MAX_TAKEOVER_DURATION, Convergence, "the put has taken {duration} us");
    Ok(())
}

fn found_at_level_5(config: &mut Config) {
    config.founding_level = 5;
}

fn get_revoked_key() -> PublicKey {
    SecretKey::from_seed([1; 32]).public_key()
}

fn drop_all_gossip(simulation: &mut Simulation) {
    let indexes = Vec::from_iter(0..simulation.nodes.len());
    simulation.drop_messages_to(&indexes, |message| matches!(message, PeerMessage::Gossip(_)));
}

fn add_revocable_user(simulation: &mut Simulation, roles: &Roles) -> CheckResult {
    let user = UserEntry { name: "eve".into(), key: get_revoked_key(), scope: Scope::new_unrestricted() };
    let pool_id = simulation.pool.config.id;
    let update = simulation.pool.labs[0].update_list(&pool_id, |list| list.users.push(user));
    simulation.submit_request(roles.writers[0], Request::PublishMembership(vec![update]));
    simulation.run_for(OUTAGE_DURATION)
}

/// Gives the nodes at `indexes` a key ring that revokes [`get_revoked_key`], and returns its generation.
fn publish_revocation(simulation: &mut Simulation, indexes: &[usize]) -> GenerationId {
    let lab = &simulation.pool.labs[0];
    let revoked_keys = [(get_revoked_key(), "eve".into())].into();
    let ring = KeyRing::build(&lab.list, revoked_keys, &[], &[], std::slice::from_ref(&lab.root_key), false);
    let ring = ring.ok().flatten().expect("a revocation needs a key ring");
    let generation = ring.generations()[0].id;
    let update = MembershipUpdate::KeyRing(lab.root_key.sign(simulation.verifier.pool(), ring).into());
    for &index in indexes {
        simulation.submit_request(index, Request::PublishMembership(vec![update.clone()]));
    }
    generation
}

/// Returns the header of the scenario's key in the writer's last signed commit.
fn find_writer_header(simulation: &Simulation, roles: &Roles) -> CheckResult<Option<RecordHeader>> {
    let (owner, key) = (simulation.pool.labs[0].id, create_key(0));
    let shard =
        simulation.merge_directories()?.find_shard(&owner, key.as_bytes()).expect("lab 0 has a shard").id;
    let ledger = simulation.get_core(roles.writers[0]).expect("the writer runs").ledger();
    Ok(ledger.find_header(&shard, &key).expect("the writer's disk has no fault"))
}

/// The revoked user deletes the scenario's key at the writer, which must not sign that.
fn require_revoked_user(simulation: &mut Simulation, roles: &Roles) -> CheckResult {
    let (index, owner, key) = (roles.writers[0], simulation.pool.labs[0].id, create_key(0));
    let shard =
        simulation.merge_directories()?.find_shard(&owner, key.as_bytes()).expect("lab 0 has a shard").id;
    let request = Request::Write(WriteRequest {
        shard,
        key,
        operation: Operation::Delete,
        request_id: RequestId { created_at: simulation.scheduler.now, nonce: 1 },
        condition: wire::Condition::Always,
        searched_counter: None,
    });
    simulation.submit_request_as(index, Principal::User { lab: owner, key: get_revoked_key() }, request);
    simulation.run_for(2 * SECOND)?;
    let author = find_writer_header(simulation, roles)?.map(|header| header.author);
    ensure!(
        author.is_some_and(|key| key != get_revoked_key()),
        Authenticity,
        "a revoked user has deleted a key"
    );
    Ok(())
}

fn miss_revocation(simulation: &mut Simulation, roles: Roles, is_restarted: bool) -> CheckResult {
    ensure!(
        put_private_value(simulation, None)?,
        Convergence,
        "a value under the first data keys is refused"
    );
    simulation.drop_messages_to(&roles.writers, |_| true);
    for index in roles.writers.into_iter().filter(|_| is_restarted) {
        simulation.inject_fault(Fault::Crash, index, OUTAGE_DURATION)?;
    }
    let generation = publish_revocation(simulation, &roles.replicas[..1]);
    simulation.run_for(OUTAGE_DURATION)?;
    // Replication can resume before any gossip arrives.
    simulation.drop_messages_to(&roles.writers, |message| matches!(message, PeerMessage::Gossip(_)));
    simulation.require_put()?;
    for _ in 0..2 {
        let is_saved = put_private_value(simulation, None)?;
        ensure!(!is_saved, Convergence, "a value under a replaced data key is saved");
        simulation.network.filter = None;
    }
    simulation.require_put()?;
    ensure!(
        put_private_value(simulation, Some(generation))?,
        Convergence,
        "a value under the current data key is refused"
    );
    Ok(())
}

/// Returns whether the value is saved.
fn put_private_value(simulation: &mut Simulation, generation: Option<GenerationId>) -> CheckResult<bool> {
    let (owner, action) = (simulation.pool.labs[0].id, create_private_put(simulation, generation));
    Ok(simulation.run_call(0, owner, action)?.get_saved_write().is_some())
}

fn create_private_put(simulation: &mut Simulation, generation: Option<GenerationId>) -> Action {
    let mut write = simulation.create_put(create_key(0));
    if let Operation::Put { metadata, .. } = &mut write.operation {
        *metadata = encode(&(ENVELOPE_TAG, 0_u64, None::<Salt>, Some(create_salt(generation, [0; 16]))));
    }
    Action::Write(write)
}
