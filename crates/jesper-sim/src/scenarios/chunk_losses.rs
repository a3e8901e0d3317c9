//! The shard of an upload's chunks or of its marker fails before the upload is completed.

use std::{
    cell::Cell,
    future::poll_fn,
    sync::{Arc, OnceLock},
    task::Poll,
    time::Duration,
};

use futures::{FutureExt, TryFutureExt};
use jesper_client::{
    Client, Environment, Error, ObjectError, ObjectResult, PutOptions, UncertainUploads, UploadId,
    UploadReport,
};
use jesper_protocol::PeerMessage;
use jesper_types::{
    CHUNKS_NAMESPACE, Key, KeyRange, REPLICA_COUNT, ShardId,
    wire::{Request, Response, WriteRequest},
};
use parking_lot::Mutex;
use rand::{Rng, seq::SliceRandom};
use tokio::task::JoinHandle;

use super::Roles;
use crate::{
    checkers::{CheckResult, ensure},
    config::Config,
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
    remove_upload_after_marker_loss after set_many_labs,
    abandon_upload_after_marker_loss after set_many_labs,
    commit_append_after_key_loss after set_many_labs,
    append_during_undone_purge after set_many_labs,
];

pub(super) const OLD_VALUE: &[u8] = b"the old value, which has a chunk";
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
    simulation.delay_writes(|write| write.key == create_object_key(0));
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
    let upload = simulation.start_paused_upload(create_object_key(0))?;
    members[..2].iter().for_each(|&index| simulation.crash_node(index, false));
    let result = simulation.complete_paused_upload(upload)?;
    ensure!(result.is_ok(), Convergence, "expected a completed upload; got {result:?}");
    simulation.require_object_value(NEW_VALUE)
}

/// Two shards then rarely have the same replicas.
pub fn set_many_labs(config: &mut Config) {
    config.node_counts.resize(20, 1);
}

/// A collector or an abort finds the reopened marker. The manifest is confirmed before their purges can arrive.
pub fn remove_upload_after_marker_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (key, upload) = reopen_marker(simulation, roles)?;
    let (id, is_abort) = (*upload.id.get().expect("the upload has started"), simulation.rng.random());
    let delayed_key = key.clone();
    simulation
        .delay_writes(move |write| write.key == delayed_key || write.key.is_in_namespace(CHUNKS_NAMESPACE));
    let removed_key = key.clone();
    let removal = simulation.spawn_task(async move |client| {
        let client = remove_timeout(client);
        match is_abort {
            true => client.resume_upload(&removed_key, id).await?.abort().await,
            false => client.collect_uploads(Duration::ZERO).await.map(drop),
        }
    })?;
    simulation.run_for(5 * SECOND)?;
    // The uploader's own clean-up purges no chunk, because its manifest lists them all.
    simulation.delay_writes(|write| write.key.is_in_namespace(CHUNKS_NAMESPACE));
    let result = simulation.complete_paused_upload(upload)?;
    ensure!(result.is_ok(), Convergence, "expected a completed upload; got {result:?}");
    simulation.network.rewrite = None;
    let result = simulation.join_task(removal)?;
    ensure!(result.is_ok(), Convergence, "the removal failed with {result:?}");
    let report = simulation.collect_uploads(UncertainUploads::Keep)?;
    ensure!(report == UploadReport::default(), Durability, "a completed upload gave {report:?}");
    simulation.require_value(&key, NEW_VALUE)
}

/// The uploader ends without a manifest. Only the operator knows that, and can have its chunk removed.
pub fn abandon_upload_after_marker_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let (key, upload) = reopen_marker(simulation, roles)?;
    upload.task.abort();
    // This upload starts after the loss, so it is collected as usual.
    simulation.retry_task(|client| {
        let key = key.clone();
        async move { client.create_upload(&key, PutOptions::default()).await?.write_part(OLD_VALUE).await }
    })?;
    for (policy, value, uncertain_count) in
        [(UncertainUploads::Keep, OLD_VALUE, 1), (UncertainUploads::Remove, NEW_VALUE, 0)]
    {
        let expected = UploadReport { byte_count: value.len() as u64, uncertain_count };
        let report = simulation.collect_uploads(policy)?;
        ensure!(report == expected, Retention, "expected {expected:?} from {policy:?}; got {report:?}");
    }
    Ok(())
}

/// A purge removes a value and the chunk of a staged append. An accepted loss then undoes it in the key's shard alone.
pub fn commit_append_after_key_loss(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let key = separate_key_from_markers(simulation)?;
    let (shard, mut replicas) = simulation.locate_replicas(key.as_bytes())?;
    let marker_replicas = simulation.locate_replicas(b"_u")?.1;
    replicas.sort_by_key(|index| !marker_replicas.contains(index));
    let (phase, appended_key) = (Arc::new(Mutex::new(Phase::Uploading)), key.clone());
    let shared_phase = phase.clone();
    let task = simulation.spawn_task(async move |client| {
        client.put(&appended_key, OLD_VALUE).await?;
        let staged = client.get(client.lab(), &appended_key).await?.stage_append(NEW_VALUE).await?;
        pause_upload(&client, &shared_phase).await;
        // The uploader learns of the loss before it closes its marker.
        client.new_session().get_history(client.lab(), &appended_key).await?;
        client.accept_data_loss();
        staged.expect("the value has chunks").commit(PutOptions::default()).await.map(drop)
    })?;
    simulation.wait_for_pause(&phase)?;
    simulation.run_for(SECOND)?;
    simulation.hide_shard(shard, [replicas[0], replicas[1]]);
    simulation.retry_task(|client| {
        let key = key.clone();
        async move { client.purge(&key).await }
    })?;
    destroy_holders(simulation, roles, &replicas[2..])?;
    simulation.accept_all_losses()?;
    let result = simulation.complete_paused_upload(PausedUpload { id: Arc::default(), phase, task })?;
    let is_conflict = matches!(result, Err(ObjectError::Record(Error::Conflict { .. })));
    ensure!(is_conflict, Durability, "expected a conflict; got {result:?}");
    Ok(())
}

/// An accepted loss undoes a purge that has paused while it listed the chunks. The value is then saved again with a suffix.
pub fn append_during_undone_purge(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let key = separate_key_from_markers(simulation)?;
    let (shard, mut replicas) = simulation.locate_replicas(key.as_bytes())?;
    let (chunk_shard, chunk_replicas) = simulation.locate_replicas(b"_c")?;
    replicas.sort_by_key(|index| !chunk_replicas.contains(index));
    simulation.retry_task(|client| {
        let key = key.clone();
        async move { client.put(&key, OLD_VALUE).await }
    })?;
    simulation.run_for(SECOND)?;
    simulation.hide_shard(shard, [replicas[0], replicas[1]]);
    let phase = Arc::new(Mutex::new(Phase::Uploading));
    let (network_phase, task_phase, purged_key) = (phase.clone(), phase.clone(), key.clone());
    simulation.network.rewrite = Some(Box::new(move |packet| {
        if matches!(&packet.payload, Payload::Request(_, Request::Read(read)) if read.shard == chunk_shard) {
            *network_phase.lock() = Phase::Paused;
        }
    }));
    let task = simulation.spawn_task(async move |client| {
        let client = remove_timeout(client);
        let mut purge = client.purge(&purged_key).map_ok(drop).boxed();
        let poll_until_pause = poll_fn(|context| match *task_phase.lock() {
            Phase::Uploading => purge.poll_unpin(context).map(Some),
            _ => Poll::Ready(None),
        });
        assert!(poll_until_pause.await.is_none(), "the purge has ended before its pause");
        pause_upload(&client, &task_phase).await;
        purge.await
    })?;
    simulation.wait_for_pause(&phase)?;
    simulation.network.rewrite = None;
    destroy_holders(simulation, roles, &replicas[2..])?;
    simulation.accept_all_losses()?;
    // Returns whether the new version has reused the chunks.
    let append_value = |simulation: &mut Simulation| {
        simulation.retry_task(|client| {
            let key = key.clone();
            async move {
                let object = client.get(client.lab(), &key).await?;
                match object.stage_append(NEW_VALUE).await? {
                    Some(staged) => staged.commit(PutOptions::default()).await.map(|_| true),
                    None => {
                        let value = [&object.read_all().await?, NEW_VALUE].concat();
                        client.put(&key, value).await.map(|_| false)
                    }
                }
            }
        })
    };
    append_value(simulation)?;
    let result = simulation.complete_paused_upload(PausedUpload { id: Arc::default(), phase, task })?;
    ensure!(result.is_ok(), Convergence, "the purge has failed: {result:?}");
    // A lagging replica still serves a purged chunk.
    simulation.run_for(10 * SECOND)?;
    simulation.require_value(&key, &[OLD_VALUE, NEW_VALUE].concat())?;
    ensure!(append_value(simulation)?, Convergence, "a version from after the loss is not reused");
    simulation.require_value(&key, &[OLD_VALUE, NEW_VALUE, NEW_VALUE].concat())
}

async fn pause_upload(client: &Client, phase: &Mutex<Phase>) {
    *phase.lock() = Phase::Paused;
    while *phase.lock() != Phase::Completing {
        client.records().environment().sleep_until(get_time(client) + 100 * MILLISECOND).await;
    }
}

/// An accepted loss undoes the closing of an upload's marker, while its manifest is delayed. The shard of the
/// returned key has no loss.
fn reopen_marker(simulation: &mut Simulation, roles: Roles) -> CheckResult<(Key, PausedUpload)> {
    let key = separate_key_from_markers(simulation)?;
    let (marker_shard, mut replicas) = simulation.locate_replicas(b"_u")?;
    let key_replicas = simulation.locate_replicas(key.as_bytes())?.1;
    replicas.sort_by_key(|index| !key_replicas.contains(index));

    let upload = simulation.start_paused_upload(key.clone())?;
    simulation.run_for(SECOND)?;
    simulation.hide_shard(marker_shard, [replicas[0], replicas[1]]);
    let delayed_key = key.clone();
    simulation.delay_writes(move |write| write.key == delayed_key);
    *upload.phase.lock() = Phase::Completing;
    simulation.run_for(5 * SECOND)?;
    destroy_holders(simulation, roles, &replicas[2..])?;
    simulation.retry_task(async |client| {
        for id in client.list_chunk_losses().await? {
            client.records().accept_loss(id).await?;
        }
        client.list_uploads(None).await
    })?;
    Ok((key, upload))
}

/// Returns a key whose shard shares at most three replicas with that of the markers and chunks.
pub(super) fn separate_key_from_markers(simulation: &mut Simulation) -> CheckResult<Key> {
    simulation.start_retention(3600 * SECOND)?;
    let keys = Vec::from_iter((0..8).map(create_object_key));
    for start in [b"a".to_vec()].into_iter().chain(keys.iter().map(|key| key.as_bytes().to_vec())) {
        simulation.retry_task(|client| {
            let start = start.clone();
            async move {
                let shard = client.records().locate(client.lab(), &start).await?.shard;
                if shard.descriptor.range.start != start {
                    client.records().split_shard(&shard, Some(&start)).await?;
                }
                Ok(())
            }
        })?;
    }
    // The successors move to the replicas of their groups.
    simulation.run_for(60 * SECOND)?;
    let (_, replicas) = simulation.locate_replicas(b"_u")?;
    let mut candidates = Vec::new();
    for key in keys {
        let key_replicas = simulation.locate_replicas(key.as_bytes())?.1;
        candidates.push((replicas.iter().filter(|index| key_replicas.contains(index)).count(), key));
    }
    let (shared_count, key) = candidates.into_iter().min().expect("there are keys");
    ensure!(shared_count <= 3, Convergence, "each key shares {shared_count} replicas with the markers");
    Ok(key)
}

pub(super) fn remove_timeout(client: Client) -> Client {
    let records = client.records().clone().with_timeout(Duration::from_secs(3600));
    client.with_records(records)
}

/// Saves a chunk that two replicas miss. Returns the other three.
fn start_losable_upload(simulation: &mut Simulation) -> CheckResult<(PausedUpload, Vec<usize>)> {
    let (shard_id, replicas) = simulation.create_chunk_shard()?;
    simulation.hide_shard(shard_id, [replicas[0], replicas[1]]);
    Ok((simulation.start_paused_upload(create_object_key(0))?, replicas[2..].to_vec()))
}

/// Causes a possible loss in both shards. The operator accepts only that of the objects.
pub(super) fn destroy_holders(simulation: &mut Simulation, roles: Roles, holders: &[usize]) -> CheckResult {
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
        self.locate_replicas(b"_c")
    }

    pub(super) fn locate_replicas(&mut self, key: &[u8]) -> CheckResult<(ShardId, [usize; REPLICA_COUNT])> {
        let shard = self.retry_task(|client| {
            let key = key.to_vec();
            async move { Ok(client.records().locate(client.lab(), &key).await?.shard) }
        })?;
        Ok((shard.id, shard.descriptor.replicas.map(|replica| self.node_indexes[&replica.node])))
    }

    /// From now on, no message of shard `shard_id` reaches the nodes `indexes`.
    pub(super) fn hide_shard(&mut self, shard_id: ShardId, indexes: [usize; 2]) {
        let destinations = indexes.map(Endpoint::Node);
        self.network.diversion = Some(Box::new(move |packet| {
            destinations.contains(&packet.destination)
                && matches!(packet.payload, Payload::Peer(PeerMessage::Shard(id, _)) if id == shard_id)
        }));
    }

    /// Addresses the selected writes to no shard, so their clients repeat them.
    fn delay_writes(&mut self, is_selected: impl Fn(&WriteRequest) -> bool + 'static) {
        self.network.rewrite = Some(Box::new(move |packet| {
            if let Payload::Request(_, Request::Write(write)) = &mut packet.payload
                && is_selected(write)
            {
                write.shard = ShardId::default();
            }
        }));
    }

    /// Returns the number of lab 0's possible losses, including those that were already accepted.
    pub(super) fn accept_all_losses(&mut self) -> CheckResult<usize> {
        self.retry_task(async |client| {
            let records = client.records();
            let shards = records.list_shards(client.lab(), &KeyRange::full()).await?;
            let losses = records.list_possible_losses(&shards);
            for loss in &losses {
                records.accept_loss(loss.get_id()).await?;
            }
            Ok(losses.len())
        })
    }

    fn collect_uploads(&mut self, policy: UncertainUploads) -> CheckResult<UploadReport> {
        self.retry_task(
            move |client| async move { client.collect_uploads_with(Duration::ZERO, policy).await },
        )
    }

    /// Saves the chunk of [`NEW_VALUE`].
    fn start_paused_upload(&mut self, key: Key) -> CheckResult<PausedUpload> {
        let phase = Arc::new(Mutex::new(Phase::Uploading));
        let id = Arc::new(OnceLock::new());
        let (shared_id, shared_phase) = (id.clone(), phase.clone());
        let task = self.spawn_task(async move |client| {
            let client = remove_timeout(client);
            let upload = client.create_upload(&key, PutOptions::default()).await?;
            shared_id.get_or_init(|| upload.id());
            let part = upload.write_part(NEW_VALUE).await?;
            pause_upload(&client, &shared_phase).await;
            upload.complete(&[part], PutOptions::default()).await.map(drop)
        })?;
        self.wait_for_pause(&phase).map(|()| PausedUpload { id, phase, task })
    }

    fn wait_for_pause(&mut self, phase: &Mutex<Phase>) -> CheckResult {
        self.wait_until(MILLISECOND, 60 * SECOND, |_| {
            Ok((*phase.lock() != Phase::Paused).then_some("the chunk is not saved"))
        })
    }

    fn complete_paused_upload(&mut self, upload: PausedUpload) -> CheckResult<ObjectResult<()>> {
        *upload.phase.lock() = Phase::Completing;
        self.join_task(upload.task)
    }

    fn require_object_value(&mut self, expected: &[u8]) -> CheckResult {
        self.require_value(&create_object_key(0), expected)
    }

    pub(super) fn require_value(&mut self, key: &Key, expected: &[u8]) -> CheckResult {
        let value = self.retry_task(|client| {
            let key = key.clone();
            async move { client.get(client.lab(), &key).await?.read_all().await }
        })?;
        ensure!(value == expected, Durability, "expected the value {expected:?}; got {value:?}");
        Ok(())
    }
}
