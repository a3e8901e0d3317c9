//! The object layer and its collectors under wrong clocks. The checker uses the simulation's true time.

use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

use futures::TryStreamExt;
use jesper_client::{
    CHUNK_BYTES, Client, Environment, Error, GetOptions, ObjectError, ObjectResult, PutOptions,
    RetentionReport, WriteOptions,
};
use jesper_protocol::{AgeMessage, AgeSample, PeerMessage};
use jesper_types::{
    CHUNKS_NAMESPACE, Counter, Key, KeyRange, NodeState, Operation, Term, VersionRange,
    wire::{Request, Response},
};
use parking_lot::Mutex;
use rand::Rng;

pub use super::quotas::set_small_quota;
use super::{Roles, quotas::set_tier};
use crate::{
    checkers::{CheckResult, RetentionModel, ensure},
    config::{Config, Threat, choose_value},
    network::{Endpoint, Packet, Payload},
    objects::{Workload, create_object_key},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    collect_under_random_faults after select_random_faults,
    append_during_removals,
    advance_all_clocks_by_a_year,
    backdate_delete,
    replace_all_nodes_within_retention_period,
    report_false_ages,
    deliver_manifest_after_collection,
    repeat_completion_during_removal,
    expire_versions_far_above_quota after set_small_quota,
    expire_single_chunks_far_above_quota after set_small_quota,
    remove_short_manifests_far_above_quota after set_small_quota,
];

pub(super) const YEAR: i64 = 365 * 86_400 * SECOND as i64;
/// Longer than the time for which the marker of a closed or aborted upload stays.
const MARKER_EXPIRY_DELAY: u64 = 660 * SECOND;
const FAULT_PHASE_COUNT: usize = 8;
const FAULTS_PER_PHASE: usize = 4;

pub(super) type Model = Arc<Mutex<RetentionModel>>;

/// Selects the pool and faults of the seed, except for threats under which the owner's data has no guarantee.
pub fn select_random_faults(config: &mut Config) {
    *config = Config::from_seed(config.seed);
    config.node_counts[0] = 3;
    if matches!(config.threat, Threat::LyingOwner | Threat::AllReplicasLie) {
        config.threat = Threat::None;
    }
}

/// Five writers, two collectors and a reader run while the wall clocks of all machines jump.
pub fn collect_under_random_faults(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let retention = choose_value(&mut simulation.rng, [0, 3, 3, 8]) * SECOND;
    let model = simulation.start_retention(retention)?;
    let mut tasks = Vec::new();
    for index in 0..8 {
        let model = model.clone();
        tasks.push(simulation.spawn_task(async move |client| {
            let workload = Workload { client, model };
            match index {
                0..3 => workload.repeat_operation(Workload::run_random_operation).await,
                3..5 => workload.repeat_operation(Workload::collect_garbage).await,
                5 => workload.repeat_operation(Workload::read_values).await,
                _ => workload.repeat_operation(Workload::reuse_chunks).await,
            }
        })?);
    }
    for _ in 0..FAULT_PHASE_COUNT {
        for _ in 0..FAULTS_PER_PHASE {
            simulation.inject_random_fault()?;
            let duration = simulation.rng.random_range(0..2 * SECOND);
            simulation.run_for(duration)?;
        }
        model.lock().check_removals()?;
        if simulation.rng.random() {
            simulation.heal_faults()?;
        }
        let magnitude = choose_value(&mut simulation.rng, [20 * SECOND as i64, 100 * SECOND as i64, YEAR]);
        simulation.set_clock_offsets(|simulation| magnitude * simulation.rng.random_range(-1..=1));
    }
    model.lock().is_stopped = true;
    simulation.set_clock_offsets(|_| 0);
    simulation.finish_run()?;
    tasks.into_iter().try_for_each(|task| simulation.join_task(task))?;
    simulation.resume_collectors(&model)?;
    simulation.run_operation(&model, Workload::read_values)?;
    // An upload that was closed with a request id from the future is collected only after that time.
    simulation.set_clock_offsets(|_| YEAR);
    simulation.run_for(40 * SECOND)?;
    simulation.check_retained_values(&model)?;
    simulation.run_for(MARKER_EXPIRY_DELAY)?;
    simulation.require_collection(&model, 60 * SECOND)
}

/// Three clients append to one value, and sometimes replace it, while two collectors remove each replaced version at once.
pub fn append_during_removals(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    simulation.replace_object(&model)?;
    simulation.separate_objects_from_chunks()?;
    let mut tasks = Vec::new();
    for index in 0..6 {
        let model = model.clone();
        tasks.push(simulation.spawn_task(async move |client| {
            let workload = Workload { client, model };
            match index {
                0..3 => workload.repeat_operation(Workload::append_or_replace_value).await,
                3..5 => workload.repeat_operation(Workload::collect_garbage).await,
                _ => workload.repeat_operation(Workload::read_values).await,
            }
        })?);
    }
    simulation.run_for(40 * SECOND)?;
    model.lock().is_stopped = true;
    tasks.into_iter().try_for_each(|task| simulation.join_task(task))?;
    // The last abandoned appends become idle, and are then aborted.
    simulation.run_for(10 * SECOND)?;
    simulation.check_retained_values(&model)?;
    simulation.run_for(MARKER_EXPIRY_DELAY)?;
    simulation.require_collection(&model, 60 * SECOND)
}

/// Every clock jumps ahead by a year, seconds after a version was replaced.
pub fn advance_all_clocks_by_a_year(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let model = simulation.start_retention(30 * 86_400 * SECOND)?;
    simulation.replace_object(&model)?;
    simulation.set_clock_offsets(|_| YEAR);
    simulation.run_for(40 * SECOND)?;
    simulation.check_retained_values(&model)
}

/// A delete gets a timestamp that lies a whole retention period in the past.
pub fn backdate_delete(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let model = simulation.start_retention(60 * SECOND)?;
    simulation.run_operation(&model, |workload| workload.put_value(create_object_key(0), true))?;
    simulation.run_for(100 * SECOND)?;
    simulation.set_clock_offsets(|_| -100 * SECOND as i64);
    simulation.run_operation(&model, |workload| workload.delete_value(create_object_key(0)))?;
    simulation.set_clock_offsets(|_| 0);
    simulation.run_for(55 * SECOND)?;
    simulation.check_retained_values(&model)?;
    simulation.require_collection(&model, 12 * SECOND)
}

/// Within one retention period the pool loses power, the shard splits, and every node is replaced.
pub fn replace_all_nodes_within_retention_period(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let retention = 400 * SECOND;
    let model = simulation.start_retention(retention)?;
    simulation.replace_object(&model)?;
    let (replaced_at, node_count) = (simulation.scheduler.now, simulation.nodes.len());
    simulation.run_for(100 * SECOND)?;
    (0..node_count).for_each(|index| simulation.crash_node(index, true));
    simulation.heal_faults()?;
    simulation.separate_objects_from_chunks()?;
    for index in 0..node_count {
        simulation.replace_node(index, NodeState::Draining)?;
    }
    simulation.run_for(100 * SECOND)?;
    simulation.finish_run()?;
    (0..node_count).for_each(|index| simulation.crash_node(index, false));
    simulation.run_for(replaced_at + retention - 10 * SECOND - simulation.scheduler.now)?;
    simulation.check_retained_values(&model)?;
    // The power loss costs up to a quarter of the uptime before it, and downsampling 1/32 of the period.
    simulation.require_collection(&model, 55 * SECOND)
}

/// Two replicas tell collectors and restarted members that every commit is a year old.
pub fn report_false_ages(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(60 * SECOND)?;
    simulation.replace_object(&model)?;
    let counter = Counter { term: Term { number: u64::MAX, nonce: 0 }, sequence: 0 };
    let liars = Vec::from_iter(roles.replicas[..2].iter().copied().map(Endpoint::Node));
    simulation.network.rewrite = Some(Box::new(move |packet| match &mut packet.payload {
        _ if !liars.contains(&packet.source) => {}
        Payload::Response(_, Ok(Response::Age { counter: attested, .. })) => *attested = Some(counter),
        Payload::Peer(PeerMessage::Age(_, AgeMessage::Report(samples))) => {
            *samples = vec![AgeSample { age: YEAR as u64, counter }];
        }
        _ => {}
    }));
    for index in roles.replicas.into_iter().chain(roles.writers) {
        simulation.restart_immediately(index)?;
        simulation.run_for(3 * SECOND)?;
    }
    simulation.check_retained_values(&model)?;
    simulation.require_collection(&model, 60 * SECOND)
}

/// The write of a manifest arrives after its upload was collected, and all clocks have gone back to its start.
pub fn deliver_manifest_after_collection(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let model = simulation.start_retention(3600 * SECOND)?;
    simulation.run_operation(&model, |workload| workload.put_value(create_object_key(0), true))?;
    simulation.separate_objects_from_chunks()?;
    let delayed = simulation.capture_manifests();
    // The second key has never been written.
    let keys = [0, 1].map(create_object_key);
    for key in keys.clone() {
        let model = model.clone();
        let task = simulation.spawn_task(|client| Workload { client, model }.put_value(key, true))?;
        ensure!(simulation.join_task(task)?.is_err(), Robustness, "a put succeeded without its manifest");
    }
    simulation.heal_network();
    simulation.run_for(MARKER_EXPIRY_DELAY)?;
    simulation.run_operation(&model, |workload| workload.put_value(create_object_key(2), false))?;
    simulation.require_collection(&model, 10 * SECOND)?;
    simulation.set_clock_offsets(|_| -(MARKER_EXPIRY_DELAY as i64));
    simulation.run_for(40 * SECOND)?;
    delayed.take().into_iter().for_each(|packet| simulation.send_packet(packet));
    simulation.run_for(2 * SECOND)?;
    for key in keys {
        let has_value = simulation.retry_task(|client| {
            let key = key.clone();
            async move {
                match client.get(client.lab(), &key).await {
                    Ok(object) => Ok(Some(object.read_all().await.is_ok())),
                    Err(ObjectError::Missing { .. }) => Ok(None),
                    Err(error) => Err(error),
                }
            }
        })?;
        ensure!(has_value != Some(false), Retention, "the current version of {key:?} lacks its chunks");
    }
    simulation.check_retained_values(&model)
}

/// A completion whose first manifest is delayed is repeated with an expired request id, while the upload is aborted
/// or collected. The first manifest then arrives, after all clocks have gone back.
pub fn repeat_completion_during_removal(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(3600 * SECOND)?;
    let key = create_object_key(0);
    if simulation.rng.random() {
        simulation.run_operation(&model, |workload| workload.put_value(create_object_key(0), false))?;
    }
    simulation.separate_objects_from_chunks()?;
    let (id, part) = simulation.retry_task(async |client| {
        let upload = client.create_upload(&create_object_key(0), PutOptions::default()).await?;
        Ok((upload.id(), upload.write_part(&b"value"[..]).await?))
    })?;
    let complete_upload = |client: Client| {
        let (key, parts) = (key.clone(), [part.clone()]);
        async move { client.resume_upload(&key, id).await?.complete(&parts, PutOptions::default()).await }
    };
    let delayed = simulation.capture_manifests();
    let task = simulation.spawn_task(complete_upload)?;
    ensure!(simulation.join_task(task)?.is_err(), Robustness, "a completion succeeded without its manifest");
    simulation.heal_network();
    simulation.run_for(MARKER_EXPIRY_DELAY)?;
    simulation.run_operation(&model, |workload| workload.put_value(create_object_key(1), false))?;

    let is_abort: bool = simulation.rng.random();
    let max_delay = MILLISECOND << simulation.rng.random_range(4..13);
    let [completion_time, removal_time] =
        [(); 2].map(|()| simulation.scheduler.now + simulation.rng.random_range(0..max_delay));
    let completion = simulation.spawn_task(|client| {
        let complete = complete_upload(client.clone());
        async move {
            client.records().environment().sleep_until(completion_time).await;
            complete.await
        }
    })?;
    let removal = simulation.spawn_task(async move |client| {
        client.records().environment().sleep_until(removal_time).await;
        if is_abort {
            client.resume_upload(&create_object_key(0), id).await?.abort().await
        } else {
            client.collect_uploads(Duration::ZERO).await.map(drop)
        }
    })?;
    let is_completed = simulation.join_task(completion)?.is_ok();
    let is_aborted = simulation.join_task(removal)?.is_ok() && is_abort;
    ensure!(!(is_completed && is_aborted), Retention, "upload {id} was both completed and aborted");

    simulation.set_clock_offsets(|_| -(MARKER_EXPIRY_DELAY as i64));
    simulation.run_for(40 * SECOND)?;
    // The delayed write goes to each possible writer of the current shard, because all other nodes would refuse it.
    let shard = simulation.retry_task(async |client| {
        let range = KeyRange::point(create_object_key(0).as_bytes());
        Ok(client.records().list_shards(client.lab(), &range).await?[0].id)
    })?;
    for mut packet in delayed.take() {
        if let Payload::Request(_, Request::Write(write)) = &mut packet.payload {
            write.shard = shard;
        }
        for &index in &roles.writers {
            simulation.send_packet(Packet { destination: Endpoint::Node(index), ..packet.clone() });
        }
    }
    simulation.run_for(2 * SECOND)?;
    let is_readable = simulation.retry_task(|client| async move {
        let Some(info) = client.find_completed_upload(&create_object_key(0), id).await? else {
            return Ok(None);
        };
        let object = client.get(client.lab(), info.key()).await?;
        Ok(Some(object.info.header.version == info.header.version && object.read_all().await.is_ok()))
    })?;
    ensure!(is_readable != Some(false), Retention, "upload {id} was applied twice or lacks its chunks");
    let has_expected_state = if is_readable.is_some() { !is_aborted } else { !is_completed };
    ensure!(has_expected_state, Retention, "the history of {key:?} contradicts the result of upload {id}");
    Ok(())
}

/// A lab loses a tier. The writer refuses the expiries of its small values until the last key's chunks are removed.
pub fn expire_versions_far_above_quota(simulation: &mut Simulation, _: Roles) -> CheckResult {
    const SMALL_KEY_COUNT: u64 = 150;
    simulation.start_retention(3 * SECOND)?;
    set_tier(simulation, 1)?;
    let task = simulation.spawn_task(async |client| {
        for index in 0..2 * SMALL_KEY_COUNT {
            client.put(&create_object_key(index / 2), "small").await?;
        }
        for size in [6_000_000, 1] {
            client.put(&Key::new(crate::objects::NAMESPACE, "z")?, vec![0; size]).await?;
        }
        ObjectResult::Ok(())
    })?;
    let result = simulation.join_task(task)?;
    ensure!(result.is_ok(), Convergence, "expected saved values; got {result:?}");
    set_tier(simulation, 0)?;
    let result = simulation.apply_retention()?;
    let is_complete = result.as_ref().is_ok_and(|report| report.version_count == SMALL_KEY_COUNT + 1);
    ensure!(is_complete, Retention, "expected the expiry of every old version; got {result:?}");
    Ok(())
}

/// Each old version has the shortest possible list of chunks, and nothing else can make room for its expiry.
pub fn expire_single_chunks_far_above_quota(simulation: &mut Simulation, _: Roles) -> CheckResult {
    const KEY_COUNT: u64 = 6;
    simulation.start_retention(3 * SECOND)?;
    set_tier(simulation, 1)?;
    for (index, size) in (0..KEY_COUNT).flat_map(|index| [(index, CHUNK_BYTES), (index, 1)]) {
        simulation.retry_task(move |client| async move {
            client.put(&create_object_key(index), vec![0; size]).await
        })?;
    }
    set_tier(simulation, 0)?;
    let result = simulation.apply_retention()?;
    let is_complete = result.as_ref().is_ok_and(|report| {
        report.version_count == KEY_COUNT && report.byte_count > KEY_COUNT * CHUNK_BYTES as u64
    });
    ensure!(is_complete, Retention, "expected the removal of every old version; got {result:?}");
    Ok(())
}

/// Up to release 0.4.0, a manifest was shorter than its expiry. Such a version keeps its chunks, until a purge or the
/// expiry of a deleted key makes room.
pub fn remove_short_manifests_far_above_quota(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.start_retention(3 * SECOND)?;
    set_tier(simulation, 1)?;
    let keys = [0, 1].map(create_object_key);
    for (key, size) in keys.iter().zip([1000, 6_000_000]) {
        let task = simulation.spawn_task(|client| save_short_manifest(client, key.clone(), size))?;
        let result = simulation.join_task(task)?;
        ensure!(result.is_ok(), Convergence, "expected saved values; got {result:?}");
    }
    simulation.retry_task(async |client| client.put(&create_object_key(0), "small").await)?;
    set_tier(simulation, 0)?;
    let result = simulation.apply_retention()?;
    let is_refused = matches!(result, Err(ObjectError::Record(Error::QuotaExceeded(_))));
    ensure!(is_refused, Convergence, "expected a refused expiry; got {result:?}");
    let result = simulation.retry_task(async |client| {
        let options = GetOptions { version: Some(2), ..GetOptions::default() };
        Ok(client.get_with(client.lab(), &create_object_key(0), options).await?.read_all().await)
    })?;
    ensure!(result.is_ok(), Retention, "a listed version gave {result:?}");

    if simulation.rng.random() {
        simulation.retry_task(async |client| client.purge(&create_object_key(1)).await)?;
    } else {
        simulation.retry_task(async |client| client.delete(&create_object_key(1)).await)?;
    }
    simulation.run_for(10 * SECOND)?;
    let result = simulation.apply_retention()?;
    let chunks = simulation.retry_task(async |client| {
        let range = Key::get_namespace_range(CHUNKS_NAMESPACE);
        client.list_headers(client.lab(), range, u64::MAX, false).try_collect::<Vec<_>>().await
    })?;
    ensure!(
        result.is_ok() && chunks.is_empty(),
        Retention,
        "{} chunks remain after {result:?}",
        chunks.len()
    );
    Ok(())
}

/// Leaves version 2 of `key` as the only one, with `size` bytes and a manifest of format version 1.
async fn save_short_manifest(client: Client, key: Key, size: usize) -> ObjectResult<()> {
    const REFERENCE_BYTES: usize = 54;
    let (records, header) = (client.records(), client.put(&key, vec![1; size]).await?.header.clone());
    let manifest = records.get_value_of(client.lab(), &header).await?.expect("the value is retained");
    let value = manifest.slice(..size_of::<u32>() + size.div_ceil(CHUNK_BYTES) * REFERENCE_BYTES);
    let versions = vec![VersionRange { first: 1, last: 1 }];
    let expiry = Operation::Expire { versions, byte_count: header.value_size.into() };
    for operation in [Operation::Put { value, metadata: header.metadata }, expiry] {
        records.write(key.clone(), operation, WriteOptions::default()).await?;
    }
    Ok(())
}

impl Simulation {
    pub(super) fn apply_retention(&mut self) -> CheckResult<ObjectResult<RetentionReport>> {
        let task = self.spawn_task(async |client| {
            client.apply_retention(&client.list_retention_namespaces().await?[0]).await
        })?;
        self.join_task(task)
    }

    /// Diverts every put of an object into the returned list.
    fn capture_manifests(&mut self) -> Rc<RefCell<Vec<Packet>>> {
        let delayed = Rc::new(RefCell::new(Vec::<Packet>::new()));
        let captured = delayed.clone();
        self.network.diversion = Some(Box::new(move |packet| {
            let is_manifest = matches!(&packet.payload, Payload::Request(_, Request::Write(write))
            if write.key.namespace() == crate::objects::NAMESPACE && matches!(write.operation, Operation::Put { .. }));
            captured.borrow_mut().extend(is_manifest.then(|| packet.clone()));
            is_manifest
        }));
        delayed
    }

    pub(super) fn start_retention(&mut self, retention: u64) -> CheckResult<Model> {
        let model = Arc::new(Mutex::new(RetentionModel::new(retention, 4000 * MILLISECOND)));
        self.run_operation(&model, Workload::create_namespace).map(|()| model)
    }

    /// Does what an operator does after a possible loss. All uploaders must have ended.
    pub(super) fn resume_collectors(&mut self, model: &Model) -> CheckResult {
        let loss_count = self.accept_all_losses()?;
        if loss_count == 0 {
            return Ok(());
        }
        self.statistics.add_count("possible losses before the final collection", loss_count as u64);
        model.lock().removes_uncertain_uploads = true;
        self.run_operation(model, Workload::create_namespace)
    }

    pub(super) fn run_operation<T: Send + 'static, F>(
        &mut self,
        model: &Model,
        operation: fn(Workload) -> F,
    ) -> CheckResult<T>
    where
        F: Future<Output = ObjectResult<T>> + Send + 'static,
    {
        self.retry_task(|client| operation(Workload { client, model: model.clone() }))
    }

    /// Saves two chunked versions of one key.
    fn replace_object(&mut self, model: &Model) -> CheckResult {
        (0..2).try_for_each(|_| {
            self.run_operation(model, |workload| workload.put_value(create_object_key(0), true))
        })
    }

    /// Splits lab 0's shard between the reserved namespaces and the others.
    fn separate_objects_from_chunks(&mut self) -> CheckResult {
        self.retry_task(async |client| {
            let shards = client.records().list_shards(client.lab(), &KeyRange::full()).await?;
            let [shard] = &shards[..] else { return Ok(()) };
            Ok(client.records().split_shard(shard, Some(b"a")).await?)
        })
    }

    /// Sets the wall clock offset of every node and client, and of the clients that are added later.
    pub(super) fn set_clock_offsets(&mut self, select_offset: impl Fn(&mut Self) -> i64) {
        for index in 0..self.nodes.len() {
            self.nodes[index].clock_offset = select_offset(self);
            self.wake_node(index, self.scheduler.now);
        }
        for index in 0..self.clients.len() {
            let offset = select_offset(self);
            self.clients[index].handle.environment().set_clock_offset(offset);
        }
        self.client_clock_offset = select_offset(self);
    }

    /// Runs the collectors once, and checks that every retained value is readable.
    pub(super) fn check_retained_values(&mut self, model: &Model) -> CheckResult {
        self.run_operation(model, Workload::collect_garbage)?;
        self.run_operation(model, Workload::read_values)?;
        model.lock().check_removals()
    }

    /// Runs the collectors until no garbage remains, for at most `timeout`.
    pub(super) fn require_collection(&mut self, model: &Model, timeout: u64) -> CheckResult {
        self.wait_until(2 * SECOND, timeout, |simulation| {
            simulation.check_retained_values(model)?;
            simulation.run_operation(model, Workload::find_garbage)
        })?;
        model.lock().add_statistics(&mut self.statistics);
        Ok(())
    }
}
