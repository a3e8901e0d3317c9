//! The shard of an upload's chunks fails before the upload is completed.

use std::{
    cell::Cell,
    sync::{Arc, OnceLock},
    time::Duration,
};

use jesper_client::{Client, Environment, ObjectError, ObjectResult, PutOptions, UploadId};
use jesper_protocol::PeerMessage;
use jesper_types::{
    KeyRange, REPLICA_COUNT, ShardId,
    wire::{Request, Response},
};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::task::JoinHandle;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    faults::Fault,
    network::{Endpoint, Payload},
    objects::{create_object_key, get_time},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    deliver_manifest_after_chunk_loss,
    hide_chunk_loss_from_uploader,
    resume_confirmed_upload_after_chunk_loss,
    complete_upload_with_minimal_quorum,
];

const OLD_VALUE: &[u8] = b"the old value, which has a chunk";
const NEW_VALUE: &[u8] = b"the new value";

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Uploading,
    Paused,
    Completing,
}

struct PausedUpload {
    id: Arc<OnceLock<UploadId>>,
    phase: Arc<Mutex<Phase>>,
    task: JoinHandle<ObjectResult<()>>,
}

/// All holders of a chunk are destroyed. No node that the uploader asks for routes reports the forced seal.
pub fn hide_chunk_loss_from_uploader(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (upload, holders) = start_losable_upload(simulation)?;
    destroy_holders(simulation, roles, &holders)?;
    simulation.network.rewrite = Some(Box::new(|packet| {
        if let Payload::Response(_, Ok(Response::Routes(successions))) = &mut packet.payload {
            successions.retain(|succession| !succession.seal.successors[0].range.start.is_empty());
        }
    }));
    let result = simulation.complete_paused_upload(upload)?;
    simulation.network.rewrite = None;
    ensure!(result.is_err(), Durability, "an upload was confirmed after the loss of its chunk");
    simulation.require_object_value(OLD_VALUE)
}

/// No attempt to write the manifest reaches its shard until its chunk is lost. The old value must then stay current.
pub fn deliver_manifest_after_chunk_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (upload, holders) = start_losable_upload(simulation)?;
    simulation.network.rewrite = Some(Box::new(|packet| {
        if let Payload::Request(_, Request::Write(write)) = &mut packet.payload
            && write.key == create_object_key(0)
        {
            write.shard = ShardId::default();
        }
    }));
    *upload.phase.lock() = Phase::Completing;
    simulation.run_for(5 * SECOND)?;
    destroy_holders(simulation, roles, &holders)?;
    simulation.network.rewrite = None;
    let result = simulation.complete_paused_upload(upload)?;
    let is_lost = matches!(result, Err(ObjectError::LostChunk { .. }));
    ensure!(is_lost, Durability, "expected a lost chunk; got {result:?}");
    simulation.require_object_value(OLD_VALUE)
}

/// Another client confirms the upload. The uploader gets no valid reply to its manifest until the chunk is lost.
pub fn resume_confirmed_upload_after_chunk_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (upload, holders) = start_losable_upload(simulation)?;
    let uploader = Cell::new(None);
    simulation.network.rewrite = Some(Box::new(move |packet| match &mut packet.payload {
        Payload::Request(_, Request::Write(write)) if write.key == create_object_key(0) => {
            uploader.set(uploader.get().or(Some(packet.source)));
        }
        Payload::Response(_, Ok(response)) if uploader.get() == Some(packet.destination) => {
            *response = Response::Done;
        }
        _ => {}
    }));
    *upload.phase.lock() = Phase::Completing;
    simulation.run_for(5 * SECOND)?;
    simulation.require_object_value(NEW_VALUE)?;
    let id = *upload.id.get().expect("the upload has started");
    let find_completed_upload =
        |client: Client| async move { client.find_completed_upload(&create_object_key(0), id).await };
    let expected = simulation.retry_task(find_completed_upload)?.map(|info| info.header.version);
    ensure!(expected.is_some(), Convergence, "the upload was not confirmed");
    destroy_holders(simulation, roles, &holders)?;
    simulation.network.rewrite = None;
    let result = simulation.complete_paused_upload(upload)?;
    let is_lost = matches!(result, Err(ObjectError::LostChunk { .. }));
    ensure!(is_lost, Durability, "expected a lost chunk; got {result:?}");
    let history = simulation
        .retry_task(async |client| client.get_history(client.lab(), &create_object_key(0)).await)?;
    let latest = history.iter().map(|version| version.info.header.version).max();
    ensure!(latest == expected, Durability, "version {latest:?} replaced the confirmed {expected:?}");
    Ok(())
}

/// Two members of the chunk's shard fail, which leaves four replicas, or three and the owner.
pub fn complete_upload_with_minimal_quorum(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let mut members = simulation.create_chunk_shard()?.1.to_vec();
    members.push(roles.writers[0]);
    members.shuffle(&mut simulation.rng);
    let upload = simulation.start_paused_upload()?;
    members[..2].iter().for_each(|&index| simulation.crash_node(index, false));
    let result = simulation.complete_paused_upload(upload)?;
    ensure!(result.is_ok(), Convergence, "expected a completed upload; got {result:?}");
    simulation.require_object_value(NEW_VALUE)
}

/// Saves a chunk that two replicas miss. Returns the other three.
fn start_losable_upload(simulation: &mut Simulation) -> CheckResult<(PausedUpload, Vec<usize>)> {
    let (shard_id, replicas) = simulation.create_chunk_shard()?;
    let survivors = [replicas[0], replicas[1]].map(Endpoint::Node);
    simulation.network.diversion = Some(Box::new(move |packet| {
        survivors.contains(&packet.destination)
            && matches!(packet.payload, Payload::Peer(PeerMessage::Shard(id, _)) if id == shard_id)
    }));
    Ok((simulation.start_paused_upload()?, replicas[2..].to_vec()))
}

/// Causes a possible loss in both shards. The operator accepts only that of the objects.
fn destroy_holders(simulation: &mut Simulation, roles: Roles, holders: &[usize]) -> CheckResult {
    simulation.allow_lost_writes();
    simulation.retire_nodes(holders)?;
    // The writer holds the values of its recent commits.
    roles
        .writers
        .into_iter()
        .try_for_each(|index| simulation.inject_fault(Fault::EmptyDisk, index, SECOND))?;
    simulation.finish_run()
}

impl Simulation {
    /// Saves [`OLD_VALUE`], and separates `_chunks` from the markers and the objects. Returns its shard and replicas.
    fn create_chunk_shard(&mut self) -> CheckResult<(ShardId, [usize; REPLICA_COUNT])> {
        self.start_retention(3600 * SECOND)?;
        self.retry_task(async |client| {
            if let [shard] = &client.records().list_shards(client.lab(), &KeyRange::full()).await?[..] {
                client.records().split_shard(shard, Some(b"_d")).await?;
            }
            client.put(&create_object_key(0), OLD_VALUE).await
        })?;
        // A successor can move to other replicas.
        self.run_for(20 * SECOND)?;
        let shard =
            self.retry_task(async |client| Ok(client.records().locate(client.lab(), b"_c").await?.shard))?;
        Ok((shard.id, shard.descriptor.replicas.map(|replica| self.node_indexes[&replica.node])))
    }

    /// Saves the chunk of [`NEW_VALUE`].
    fn start_paused_upload(&mut self) -> CheckResult<PausedUpload> {
        let phase = Arc::new(Mutex::new(Phase::Uploading));
        let id = Arc::new(OnceLock::new());
        let (shared_id, shared_phase) = (id.clone(), phase.clone());
        let task = self.spawn_task(async move |client| {
            let records = client.records().clone().with_timeout(Duration::from_secs(3600));
            let client = client.with_records(records);
            let upload = client.create_upload(&create_object_key(0), PutOptions::default()).await?;
            shared_id.get_or_init(|| upload.id());
            let part = upload.write_part(NEW_VALUE).await?;
            *shared_phase.lock() = Phase::Paused;
            while *shared_phase.lock() != Phase::Completing {
                client.records().environment().sleep_until(get_time(&client) + 100 * MILLISECOND).await;
            }
            upload.complete(&[part], PutOptions::default()).await.map(drop)
        })?;
        self.wait_until(MILLISECOND, 60 * SECOND, |_| {
            Ok((*phase.lock() != Phase::Paused).then_some("the chunk is not saved"))
        })?;
        Ok(PausedUpload { id, phase, task })
    }

    fn complete_paused_upload(&mut self, upload: PausedUpload) -> CheckResult<ObjectResult<()>> {
        *upload.phase.lock() = Phase::Completing;
        self.join_task(upload.task)
    }

    fn require_object_value(&mut self, expected: &[u8]) -> CheckResult {
        let value = self.retry_task(async |client| {
            client.get(client.lab(), &create_object_key(0)).await?.read_all().await
        })?;
        ensure!(value == expected, Durability, "expected the value {expected:?}; got {value:?}");
        Ok(())
    }
}
