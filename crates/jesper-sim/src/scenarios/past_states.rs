//! Clients decide from members' unsigned answers what a shard held earlier: for a restoration, and for a cursor.

use std::time::{Duration, SystemTime};

use futures::TryStreamExt;
use jesper_client::{
    ChangeBatch, Client, Error, ObjectError, ObjectResult, RestoreOptions, RestoreOutcome, RestoreTarget,
    Visibility, WatchStart,
};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Key, wire::Response};

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    network::{Endpoint, Payload},
    objects::{NAMESPACE, create_object_key},
    scheduler::SECOND,
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] =
    list_scenarios![restore_after_late_certificate, resume_cursor_despite_wrong_log_paths];

/// A client that is two minutes fast saves version 2, whose certificate reaches the replicas only after the time.
pub fn restore_after_late_certificate(
    simulation: &mut Simulation,
    Roles { writers, .. }: Roles,
) -> CheckResult {
    create_namespace(simulation)?;
    save_version(simulation)?;
    simulation.run_for(20 * SECOND)?;
    simulation.network.filter = Some(Box::new(move |packet| match &packet.payload {
        Payload::Peer(PeerMessage::Shard(_, ShardMessage::Append { .. })) => false,
        Payload::Peer(PeerMessage::Shard(_, ShardMessage::Receipt { .. })) => {
            packet.destination != Endpoint::Node(writers[0])
        }
        payload => matches!(payload, Payload::Peer(PeerMessage::Shard(..))),
    }));
    simulation.client_clock_offset = 120 * SECOND as i64;
    save_version(simulation)?;
    simulation.client_clock_offset = 0;
    simulation.network.filter = Some(Box::new(|packet| matches!(packet.payload, Payload::Peer(_))));
    simulation.run_for(6 * SECOND)?;
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(simulation.scheduler.now);
    simulation.run_for(14 * SECOND)?;
    simulation.network.filter = None;
    simulation.run_for(10 * SECOND)?;
    let outcome = restore_before(simulation, time)?;
    let keeps_version = matches!(outcome, None | Some(RestoreOutcome::Unchanged));
    ensure!(keeps_version, Retention, "version 2 was saved before the time, but the outcome is {outcome:?}");

    // The late certificate causes no refusal for a later time.
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(simulation.scheduler.now);
    simulation.run_for(10 * SECOND)?;
    save_version(simulation)?;
    let outcome = restore_before(simulation, time)?;
    let is_restored = outcome == Some(RestoreOutcome::Restored { version: 2 });
    ensure!(is_restored, Convergence, "expected version 2; the outcome is {outcome:?}");
    Ok(())
}

/// Three replicas give wrong paths, as one liar and two honest ones with an abandoned tail do.
pub fn resume_cursor_despite_wrong_log_paths(
    simulation: &mut Simulation,
    Roles { writers, replicas }: Roles,
) -> CheckResult {
    create_namespace(simulation)?;
    save_version(simulation)?;
    let cursor = simulation.retry_task(|client| read_batch(client, WatchStart::Now))?.cursor;
    simulation.crash_node(writers[0], false);
    save_version(simulation)?;
    simulation.run_for(2 * SECOND)?;
    let has_wrong_path = move |source| replicas[..3].iter().any(|&index| source == Endpoint::Node(index));
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if let Payload::Response(_, Ok(Response::LogPath(path))) = &mut packet.payload
            && has_wrong_path(packet.source)
        {
            path.push(Default::default());
        }
    }));
    simulation.network.filter = Some(Box::new(move |packet| {
        matches!(packet.payload, Payload::Response(_, Ok(Response::LogPath(_))))
            && !has_wrong_path(packet.source)
    }));
    let task = simulation.spawn_task(|client| read_batch(client, WatchStart::Cursor(cursor.clone())))?;
    let result = simulation.join_task(task)?;
    let is_retryable = matches!(&result, Err(ObjectError::Record(Error::Unavailable(_))));
    ensure!(is_retryable, Robustness, "expected a retryable refusal; got {result:?}");
    simulation.network.filter = None;
    let batch = simulation.retry_task(|client| read_batch(client, WatchStart::Cursor(cursor.clone())))?;
    ensure!(batch.changes.len() == 1, Convergence, "expected one change; got {:?}", batch.changes);
    Ok(())
}

fn create_namespace(simulation: &mut Simulation) -> CheckResult {
    simulation
        .retry_task(async |client| client.create_namespace(NAMESPACE, Visibility::Shared).await)
        .map(drop)
}

fn save_version(simulation: &mut Simulation) -> CheckResult {
    let value = simulation.scheduler.now.to_le_bytes();
    simulation
        .retry_task(|client| async move { client.put(&create_object_key(0), value.to_vec()).await.map(drop) })
}

/// Returns `None` if the key is refused as ambiguous.
fn restore_before(simulation: &mut Simulation, time: SystemTime) -> CheckResult<Option<RestoreOutcome>> {
    let options =
        RestoreOptions { target: RestoreTarget::Before(time), is_dry_run: true, ..Default::default() };
    simulation.retry_task(|client| async move {
        match client.restore(&create_object_key(0), options).await {
            Err(ObjectError::AmbiguousDate { .. }) => Ok(None),
            result => Ok(Some(result?.outcome)),
        }
    })
}

async fn read_batch(client: Client, start: WatchStart) -> ObjectResult<ChangeBatch> {
    let mut batches = client.watch(client.lab(), Key::get_namespace_range(NAMESPACE), start);
    Ok(batches.try_next().await?.expect("a feed ends only after an error"))
}
