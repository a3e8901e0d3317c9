//! Trimming of expired history. Each invariant has a scenario that fails without its rule.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, SystemTime},
};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{
    Client, Consistency, Environment, Error, GetOptions, MissingState, ObjectError, ObjectResult, PageProof,
    ProofVerifier, PutOptions, RestoreOptions, RestoreTarget, Visibility, WriteOptions,
};
use jesper_types::{
    CHUNKS_NAMESPACE, JOBS_NAMESPACE, Key, KeyRange, Operation, RecordHeader, RequestId, TrimPoint,
    UPLOADS_NAMESPACE, VersionRange,
    wire::{Request, Response},
};
use parking_lot::Mutex;
use rand::Rng;

use super::{
    Roles,
    collection::{Model, YEAR, select_random_faults},
    forks::select_target,
};
use crate::{
    checkers::{CheckResult, ensure},
    config::choose_value,
    faults::Fault,
    network::Payload,
    objects::{NAMESPACE, Workload, create_object_key, get_time},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub(super) const SCENARIOS: &[super::Scenario] = list_scenarios![
    trim_under_random_faults after select_random_faults,
    trim_retained_versions,
    trim_with_false_point,
    trim_history_of_job_file,
    trim_purged_versions,
    trim_corrupt_links,
    retry_trimmed_request,
    write_after_trim_in_the_future,
    read_trimmed_history,
    restore_to_trimmed_time,
    repeat_completion_after_trim,
    trim_after_interrupted_expiry,
    fork_below_trim_point,
    remove_chunks_behind_long_history,
    expire_long_histories_in_turn,
];

const VERSION_COUNT: u64 = 6;
/// Makes every earlier link old enough for a trim.
const CLOCK_STEP: i64 = 700 * SECOND as i64;
/// Nodes learn other labs' clocks within this time.
const CLOCK_SAMPLE_DELAY: u64 = 40 * SECOND;
/// Such a history takes three windows.
const LONG_HISTORY_VERSIONS: u64 = 1000;
const PHASE_COUNT: i64 = 8;
/// With it, about 15 links have a skip target.
const LARGE_METADATA_BYTES: usize = 4000;

/// The request ids of one key's puts, and the versions that each has been reported to have written.
type Requests = Arc<Mutex<BTreeMap<RequestId, Vec<u64>>>>;

/// Writers, retries, collectors and readers run during random faults, while all clocks jump back and forth.
pub fn trim_under_random_faults(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let retention = choose_value(&mut simulation.rng, [0, 0, 3]) * SECOND;
    let model = simulation.start_retention(retention)?;
    let (requests, mut tasks) = (Requests::default(), Vec::new());
    for index in 0..8 {
        let (model, requests) = (model.clone(), requests.clone());
        tasks.push(simulation.spawn_task(async move |client| {
            let workload = Workload { client, model };
            match index {
                0 => workload.repeat_operation(Workload::run_random_operation).await,
                1 => {
                    workload
                        .repeat_operation(|workload| workload.put_value(create_object_key(0), false))
                        .await
                }
                2 | 3 => workload.repeat_operation(Workload::collect_garbage).await,
                4 => workload.repeat_operation(Workload::read_values).await,
                5 => repeat_puts_and_retries(workload, requests).await,
                _ => workload.repeat_operation(Workload::reuse_chunks).await,
            }
        })?);
    }
    for phase in 1..=PHASE_COUNT {
        for _ in 0..3 {
            simulation.inject_random_fault()?;
            let duration = simulation.rng.random_range(0..3 * SECOND);
            simulation.run_for(duration)?;
        }
        if simulation.rng.random() {
            simulation.heal_faults()?;
        }
        simulation.run_for(6 * SECOND)?;
        model.lock().check_removals()?;
        let step_count = phase - choose_value(&mut simulation.rng, [0, 0, 0, 2]);
        simulation.set_clock_offsets(|_| step_count * CLOCK_STEP);
    }
    model.lock().is_stopped = true;
    simulation.finish_run()?;
    tasks.into_iter().try_for_each(|task| simulation.join_task(task))?;
    simulation.resume_collectors(&model)?;
    let trimmed_count =
        simulation.list_latest_headers()?.iter().map(|header| header.get_first_version() - 1).sum();
    simulation.statistics.add_count("versions trimmed during faults", trimmed_count);
    simulation.set_clocks(YEAR)?;
    simulation.check_retained_values(&model)?;
    simulation.run_for(CLOCK_STEP as u64)?;
    simulation.require_collection(&model, 60 * SECOND)?;

    let latest = simulation.list_latest_headers()?;
    let requests = requests.lock();
    let version =
        latest.iter().find(|header| header.key == create_retried_key()).map_or(0, |header| header.version);
    ensure!(
        version <= requests.len() as u64
            && requests.values().all(|versions| versions.iter().all(|version| *version == versions[0])),
        Authenticity,
        "{} requests wrote {version} versions: {requests:?}",
        requests.len()
    );
    simulation.require_trimmed_copies()
}

/// An owner's admin names a true point above versions that are within their retention period.
pub fn trim_retained_versions(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let model = simulation.start_retention(3600 * SECOND)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    simulation.set_clocks(CLOCK_STEP)?;
    simulation.run_operation(&model, Workload::collect_garbage)?;
    let is_saved = simulation.try_trim(&headers[4], TrimPoint::from_last_link(&headers[4]))?;
    let is_trimmed = simulation.list_latest_headers()?[0].trim_point.is_some();
    ensure!(!is_saved && !is_trimmed, Retention, "retained versions are trimmed");
    Ok(())
}

/// The point claims more bytes than its links had, which would lower the lab's usage.
pub fn trim_with_false_point(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.start_retention(3600 * SECOND)?;
    let headers = simulation.put_and_purge_versions(create_object_key(0))?;
    let point = TrimPoint::from_last_link(&headers[2]);
    for false_point in
        [TrimPoint { chain_bytes: headers[4].chain_bytes, ..point }, TrimPoint { timestamp: 0, ..point }]
    {
        ensure!(!simulation.try_trim(&headers[2], false_point)?, Authenticity, "{false_point:?} is saved");
    }
    ensure!(simulation.try_trim(&headers[2], point)?, Convergence, "the true point is refused");
    Ok(())
}

/// The id of an old job is derived from its files' histories. Without them, its tasks would count again under a new id.
pub fn trim_history_of_job_file(simulation: &mut Simulation, _: Roles) -> CheckResult {
    let headers =
        simulation.put_and_purge_versions(Key::new(JOBS_NAMESPACE, "file").expect("the key is short"))?;
    let is_saved = simulation.try_trim(&headers[4], TrimPoint::from_last_link(&headers[4]))?;
    ensure!(!is_saved, Authenticity, "the history of a job's file is trimmed");
    Ok(())
}

/// Without a retention period, only a purge trims.
pub fn trim_purged_versions(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.retry_task(async |client| client.create_namespace(NAMESPACE, Visibility::Shared).await)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    simulation.set_clocks(CLOCK_STEP)?;
    simulation.retry_task(async |client| {
        client.apply_retention(&client.get_namespace(client.lab(), NAMESPACE).await?).await
    })?;
    ensure!(simulation.list_latest_headers()? == headers[5..], Retention, "a collector has changed the key");
    simulation.retry_task(async |client| client.purge(&create_object_key(0)).await)?;
    let latest = simulation.list_latest_headers()?.remove(0);
    ensure!(
        latest.get_trimmed_before() == Some(VERSION_COUNT + 1)
            && latest.compute_charge() < headers[0].compute_charge(),
        Convergence,
        "the purge has left {latest:?}"
    );
    simulation.require_trimmed_copies()
}

/// Two replicas each have one corrupt link, which the other replicas trim before a repair can copy it.
pub fn trim_corrupt_links(simulation: &mut Simulation, Roles { replicas, .. }: Roles) -> CheckResult {
    simulation.retry_task(async |client| client.create_namespace(NAMESPACE, Visibility::Shared).await)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    simulation.set_clocks(CLOCK_STEP)?;
    let corrupt_links = [(replicas[0], &headers[5]), (replicas[1], &headers[2])];
    for (index, header) in corrupt_links {
        simulation.crash_node(index, false);
        let node = &mut simulation.nodes[index];
        node.has_flipped_bits = node.disk.overwrite_bytes(&header.previous.unwrap_or_default(), 8);
        ensure!(node.has_flipped_bits, Durability, "Node({index}) lacks version {}", header.version);
    }
    simulation.retry_task(async |client| client.purge(&create_object_key(0)).await)?;
    let latest = simulation.list_latest_headers()?.remove(0);
    ensure!(latest.is_trimmed(VERSION_COUNT), Convergence, "the purge has left {latest:?}");
    corrupt_links.iter().try_for_each(|&(index, _)| simulation.start_node(index))?;
    simulation.finish_run()
}

/// All clocks go back after a trim, so writers accept the id of a trimmed put again.
pub fn retry_trimmed_request(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    simulation.require_trim(&model, roles)?;
    simulation.set_clocks(0)?;
    if simulation.rng.random() {
        simulation.crash_node(roles.writers[0], true);
        simulation.require_put()?;
    }
    let options = WriteOptions {
        request_id: Some(headers[1].request_id),
        is_retry: simulation.rng.random(),
        ..WriteOptions::default()
    };
    let task = simulation.spawn_task(async move |client| {
        client.records().write(create_object_key(0), create_put(0), options).await
    })?;
    let result = simulation.join_task(task)?.map(|saved| saved.header.version);
    let version = simulation.list_latest_headers()?[0].version;
    ensure!(
        version == VERSION_COUNT && matches!(result, Err(Error::OutcomeUnknown(_))),
        Authenticity,
        "the retry of version 2 returned {result:?}, and the latest version is {version}"
    );
    Ok(())
}

/// All clocks were a year ahead, so the trim point is later than every new request id.
pub fn write_after_trim_in_the_future(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    simulation.set_clocks(YEAR)?;
    simulation.put_versions(create_object_key(0))?;
    simulation.require_trim(&model, roles)?;
    simulation.set_clocks(0)?;
    simulation.run_operation(&model, |workload| workload.put_value(create_object_key(0), false))?;
    simulation.run_operation(&model, |workload| workload.delete_value(create_object_key(0)))
}

/// Proofs from before and after a trim, and a read of a trimmed version.
pub fn read_trimmed_history(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    simulation.put_versions(create_object_key(0))?;
    let old_proof = simulation.export_history()?;
    simulation.require_trim(&model, roles)?;
    simulation.put_versions(create_object_key(0))?;
    let (mut proof, verifier) =
        (simulation.export_history()?, ProofVerifier::new((*simulation.membership).clone()));
    let list_versions = |proof: &PageProof| {
        let page = verifier.verify_record(proof.clone()).ok()?;
        Some((page.get_trimmed_before(), page.records.last()?.header.version))
    };
    ensure!(
        list_versions(&old_proof) == Some((None, 1)),
        CompleteRanges,
        "a proof from before the trim is invalid"
    );
    ensure!(
        list_versions(&proof) == Some((Some(VERSION_COUNT), VERSION_COUNT)),
        CompleteRanges,
        "the history does not end at its trim point"
    );
    while proof.records.pop().is_some() {
        ensure!(list_versions(&proof).is_none(), CompleteRanges, "a history that ends early verifies");
    }

    let options = GetOptions { version: Some(2), ..GetOptions::default() };
    let task = simulation
        .spawn_task(async |client| client.get_with(client.lab(), &create_object_key(0), options).await)?;
    let result = simulation.join_task(task)?;
    let is_trimmed =
        matches!(result, Err(ObjectError::Missing { state: MissingState::Trimmed, version: 2, .. }));
    ensure!(is_trimmed, Linearizability, "the read of a trimmed version returned {result:?}");
    Ok(())
}

/// The key had a value at that time, so the restoration must not delete it as a newer key.
pub fn restore_to_trimmed_time(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    simulation.require_trim(&model, roles)?;
    let target =
        RestoreTarget::DatedBefore(SystemTime::UNIX_EPOCH + Duration::from_micros(headers[3].modified_at));
    let options = RestoreOptions { target, deletes_newer_keys: true, is_dry_run: false };
    let task =
        simulation.spawn_task(async move |client| client.restore(&create_object_key(0), options).await)?;
    let result = simulation.join_task(task)?.map(|restoration| restoration.outcome);
    let is_trimmed = matches!(result, Err(ObjectError::Missing { state: MissingState::Trimmed, .. }));
    ensure!(
        is_trimmed && simulation.list_latest_headers()?[0].is_live,
        Retention,
        "the restoration returned {result:?}"
    );
    Ok(())
}

/// An upload's marker outlives its version, which expires with its chunks.
pub fn repeat_completion_after_trim(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.start_retention(0)?;
    let key = create_object_key(0);
    simulation.drop_removals_in(UPLOADS_NAMESPACE);
    let (id, part) = simulation.retry_task(async |client| {
        let upload = client.create_upload(&create_object_key(0), PutOptions::default()).await?;
        let part = upload.write_part(&b"value"[..]).await?;
        upload.complete(std::slice::from_ref(&part), PutOptions::default()).await?;
        Ok((upload.id(), part))
    })?;
    simulation.heal_network();
    simulation.put_versions(key.clone())?;
    simulation.set_clocks(CLOCK_STEP)?;
    simulation.retry_task(async |client| {
        client.apply_retention(&client.get_namespace(client.lab(), NAMESPACE).await?).await
    })?;
    let task = simulation.spawn_task(async move |client| {
        client.resume_upload(&key, id).await?.complete(&[part], PutOptions::default()).await
    })?;
    let _ = simulation.join_task(task)?;
    let version = simulation.list_latest_headers()?[0].version;
    ensure!(
        version == VERSION_COUNT + 1,
        Retention,
        "version {version} repeats a manifest whose chunks are purged"
    );
    Ok(())
}

/// A pass expires chunked versions, but cannot purge their chunks.
pub fn trim_after_interrupted_expiry(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    for _ in 0..VERSION_COUNT {
        simulation.run_operation(&model, |workload| workload.put_value(create_object_key(0), true))?;
    }
    simulation.drop_removals_in(CHUNKS_NAMESPACE);
    ensure!(simulation.apply_retention()?.is_err(), Robustness, "a pass succeeded without its purges");
    simulation.heal_network();
    simulation.require_trim(&model, roles)?;
    simulation.require_collection(&model, 10 * SECOND)
}

/// The owner signs a second head for a commit whose records are trimmed.
pub fn fork_below_trim_point(simulation: &mut Simulation, roles: Roles) -> CheckResult {
    let model = simulation.start_retention(0)?;
    let headers = simulation.put_versions(create_object_key(0))?;
    let mut trimmed_commits = simulation.statements.commits.clone();
    trimmed_commits.retain(|_, commit| commit.head.counter == headers[1].counter.commit);
    simulation.require_trim(&model, roles)?;
    simulation.statements.commits = trimmed_commits;
    let target = select_target(simulation, roles.replicas[0]);
    simulation.fork_old_commit(&target)?;
    ensure!(
        simulation.statistics.get_count("fault: ForkOfOldCommit") == 1,
        Robustness,
        "no replica got the fork"
    );
    Ok(())
}

/// A completion reads no history, a client reads each link once to find chunks, and so does a purge.
pub fn remove_chunks_behind_long_history(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.retry_task(async |client| client.create_namespace(NAMESPACE, Visibility::Shared).await)?;
    let link_count = Arc::new(AtomicU64::new(0));
    let counter = link_count.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        if let Payload::Response(_, Ok(Response::Page(page))) = &packet.payload {
            let links = page.records.iter().filter(|record| record.header.key == create_object_key(0));
            counter.fetch_add(links.count() as u64, Ordering::Relaxed);
        }
        false
    }));
    let counter = link_count.clone();
    let task = simulation.spawn_task(async move |client| {
        let (key, records) = (&create_object_key(0), client.records());
        let write = |operation| records.write(key.clone(), operation, WriteOptions::default());
        let complete_upload = async || {
            let upload = client.create_upload(key, PutOptions::default()).await?;
            let part = upload.write_part(&b"value"[..]).await?;
            upload.complete(&[part], PutOptions::default()).await
        };
        let expire_version = async |header: &RecordHeader| {
            let versions = vec![VersionRange { first: header.version, last: header.version }];
            write(Operation::Expire { versions, byte_count: header.value_size.into() }).await?;
            client.finish_purge(key).await
        };
        let first = complete_upload().await?.into_inner().header;
        let manifest =
            records.get_value_of(client.lab(), &first).await?.expect("it is retained").into_inner();
        let puts = stream::iter(0..LONG_HISTORY_VERSIONS).map(|_| write(create_put(0)));
        puts.buffer_unordered(256).try_for_each(|_| async { Ok(()) }).await?;
        counter.store(0, Ordering::Relaxed);
        complete_upload().await?;
        let completion_link_count = counter.load(Ordering::Relaxed);

        client.finish_purge(key).await?;
        counter.store(0, Ordering::Relaxed);
        // This version follows the cached links, and refers to the chunks of the first.
        let copy = write(Operation::Put { value: manifest, metadata: first.metadata.clone() }).await?;
        complete_upload().await?;
        let byte_counts = [expire_version(&first).await?, expire_version(&copy.header).await?];
        ObjectResult::Ok((completion_link_count, byte_counts))
    })?;
    let result = simulation.join_task(task)?;
    ensure!(
        matches!(result, Ok((0, [0, 1..=u64::MAX]))),
        Retention,
        "the link count and removed bytes are {result:?}"
    );
    let expiry_link_count = link_count.load(Ordering::Relaxed);
    ensure!(expiry_link_count < 50, Robustness, "two expiries have read {expiry_link_count} links");

    simulation.set_clocks(CLOCK_STEP)?;
    link_count.store(0, Ordering::Relaxed);
    let purge = simulation.retry_task(async |client| client.purge(&create_object_key(0)).await)?;
    let purge_link_count = link_count.load(Ordering::Relaxed);
    ensure!(
        purge_link_count < 2 * LONG_HISTORY_VERSIONS,
        Robustness,
        "a purge has read {purge_link_count} links"
    );
    let latest = simulation.list_latest_headers()?.remove(0);
    ensure!(
        latest.get_trimmed_before() == Some(purge.header.version),
        Convergence,
        "the purge has left {latest:?}"
    );
    let chunks: Vec<_> = simulation.retry_task(async |client| {
        client
            .list_headers(client.lab(), Key::get_namespace_range(CHUNKS_NAMESPACE), u64::MAX, false)
            .try_collect()
            .await
    })?;
    ensure!(chunks.is_empty(), Convergence, "the purge has left the chunks {chunks:?}");
    Ok(())
}

/// The versions of three keys exceed the links that a pass may have in flight, and those of two do not.
pub fn expire_long_histories_in_turn(simulation: &mut Simulation, _: Roles) -> CheckResult {
    simulation.start_retention(0)?;
    simulation.retry_task(async |client| {
        let put_version = |index: u64| {
            client.records().write(create_object_key(index % 3), create_put(0), WriteOptions::default())
        };
        let puts = stream::iter(0..9000).map(put_version).buffer_unordered(512);
        Ok(puts.try_for_each(|_| async { Ok(()) }).await?)
    })?;
    let keys = Arc::new(Mutex::new(BTreeSet::new()));
    let expiring_keys = keys.clone();
    simulation.network.diversion = Some(Box::new(move |packet| {
        let Payload::Request(_, Request::Write(write)) = &packet.payload else { return false };
        let is_expiry = matches!(write.operation, Operation::Expire { .. });
        expiring_keys.lock().extend(is_expiry.then(|| write.key.clone()));
        is_expiry
    }));
    let task = simulation.spawn_task(async |client| {
        client.apply_retention(&client.get_namespace(client.lab(), NAMESPACE).await?).await
    })?;
    simulation.wait_until(MILLISECOND, 60 * SECOND, |_| {
        Ok(keys.lock().is_empty().then_some("no expiry was sent"))
    })?;
    simulation.run_for(SECOND)?;
    let key_count = keys.lock().len();
    ensure!(key_count <= 2, Robustness, "the expiries of {key_count} keys are in flight");
    simulation.heal_network();
    let _ = simulation.join_task(task)?;
    simulation.retry_task(async |client| {
        client.apply_retention(&client.get_namespace(client.lab(), NAMESPACE).await?).await
    })?;
    let is_expired = |latest: &RecordHeader| latest.find_retained_version(1) == latest.version;
    ensure!(simulation.list_latest_headers()?.iter().all(is_expired), Convergence, "a key has old versions");
    Ok(())
}

fn create_retried_key() -> Key {
    create_object_key(9)
}

fn create_put(metadata_bytes: usize) -> Operation {
    Operation::Put { value: "value".into(), metadata: vec![0; metadata_bytes] }
}

/// Sends new puts, and repeats earlier ones of any age, whatever their outcome was.
async fn repeat_puts_and_retries(Workload { client, model }: Workload, requests: Requests) {
    let (records, environment) = (client.records(), client.records().environment());
    while !model.lock().is_stopped {
        let earlier = {
            let requests = requests.lock();
            requests.keys().nth(environment.generate_random() as usize % (2 * requests.len() + 1)).copied()
        };
        let id = earlier.unwrap_or_else(|| records.create_request_id());
        requests.lock().entry(id).or_default();
        let options =
            WriteOptions { request_id: Some(id), is_retry: earlier.is_some(), ..WriteOptions::default() };
        let write = records.clone().with_timeout(Duration::from_millis(500));
        if let Ok(saved) = write.write(create_retried_key(), create_put(LARGE_METADATA_BYTES), options).await
        {
            requests.lock().entry(id).or_default().push(saved.header.version);
        }
        environment.sleep_until(get_time(&client) + 50 * MILLISECOND).await;
    }
}

async fn list_latest_headers(client: Client) -> ObjectResult<Vec<RecordHeader>> {
    client.list_headers(client.lab(), Key::get_namespace_range(NAMESPACE), u64::MAX, true).try_collect().await
}

impl Simulation {
    fn set_clocks(&mut self, offset: i64) -> CheckResult {
        self.set_clock_offsets(|_| offset);
        self.run_for(CLOCK_SAMPLE_DELAY)
    }

    fn list_latest_headers(&mut self) -> CheckResult<Vec<RecordHeader>> {
        self.retry_task(list_latest_headers)
    }

    fn write_record(&mut self, key: &Key, operation: &Operation) -> CheckResult<RecordHeader> {
        let saved = self.retry_task(|client| {
            let (key, operation) = (key.clone(), operation.clone());
            async move { Ok(client.records().write(key, operation, WriteOptions::default()).await?) }
        })?;
        Ok(saved.into_inner().header)
    }

    fn put_versions(&mut self, key: Key) -> CheckResult<Vec<RecordHeader>> {
        (0..VERSION_COUNT).map(|_| self.write_record(&key, &create_put(0))).collect()
    }

    /// Returns the purged versions, which are then old enough for a trim.
    fn put_and_purge_versions(&mut self, key: Key) -> CheckResult<Vec<RecordHeader>> {
        let headers = self.put_versions(key.clone())?;
        self.write_record(&key, &Operation::Purge)?;
        self.set_clocks(CLOCK_STEP).map(|()| headers)
    }

    /// Returns whether the trim of the key of `link` is saved.
    fn try_trim(&mut self, link: &RecordHeader, point: TrimPoint) -> CheckResult<bool> {
        self.retry_task(|client| {
            let key = link.key.clone();
            async move {
                match client.records().write(key, Operation::Trim(point), WriteOptions::default()).await {
                    Err(Error::InvalidArgument(_)) => Ok(false),
                    result => Ok(result.map(|_| true)?),
                }
            }
        })
    }

    /// Has a collector trim all replaced versions of the first key while one replica is down.
    fn require_trim(&mut self, model: &Model, Roles { replicas, .. }: Roles) -> CheckResult {
        self.set_clocks(self.client_clock_offset + CLOCK_STEP)?;
        self.crash_node(replicas[4], true);
        self.run_operation(model, Workload::collect_garbage)?;
        self.start_node(replicas[4])?;
        let latest = self.list_latest_headers()?.remove(0);
        ensure!(
            latest.get_trimmed_before() == Some(latest.version),
            Convergence,
            "the collector has left {latest:?}"
        );
        self.require_trimmed_copies()
    }

    fn export_history(&mut self) -> CheckResult<PageProof> {
        self.retry_task(async |client| {
            let page = client
                .records()
                .get_history(client.lab(), &create_object_key(0), 1, Consistency::Fresh)
                .await?;
            Ok(client.records().export_page(&page))
        })
    }

    fn drop_removals_in(&mut self, namespace: &'static str) {
        self.network.diversion = Some(Box::new(move |packet| {
            matches!(&packet.payload, Payload::Request(_, Request::Write(write))
                if write.key.namespace() == namespace && matches!(write.operation, Operation::Purge | Operation::Delete))
        }));
    }

    /// Requires every replica to hold each key's links down to its trim point, and to have read no freed link.
    fn require_trimmed_copies(&mut self) -> CheckResult {
        let (headers, owner) = (self.list_latest_headers()?, self.pool.labs[0].id);
        self.wait_until(SECOND, 60 * SECOND, |simulation| {
            for shard in simulation.merge_directories()?.list_shards(&owner, &KeyRange::full()) {
                let ledgers = shard.descriptor.replicas.map(|replica| {
                    Some(simulation.get_core(simulation.node_indexes[&replica.node])?.ledger())
                });
                for latest in
                    headers.iter().filter(|latest| shard.descriptor.range.contains(latest.key.as_bytes()))
                {
                    let has_chain = |ledger: &jesper_store::Ledger| {
                        ledger.get_shard(&shard.id)?;
                        let stored = ledger
                            .find_record(&shard.id, &latest.key)
                            .ok()?
                            .filter(|stored| stored.header == *latest)?;
                        let first = ledger.iterate_links(stored).last()?.header;
                        Some(first.version == latest.get_first_version() && !first.is_amendment)
                    };
                    if !ledgers.iter().all(|ledger| ledger.and_then(has_chain) == Some(true)) {
                        return Ok(Some(format!("a replica lacks links of {:?}", latest.key)));
                    }
                }
            }
            Ok(None)
        })?;
        self.run_for(10 * SECOND)?;
        for (index, core) in self.list_cores().filter(|_| !self.config.faults.contains(&Fault::BitFlip)) {
            let read_count = core.ledger().get_statistics().failed_record_read_count;
            ensure!(read_count == 0, Robustness, "Node({index}) has read {read_count} freed links");
        }
        Ok(())
    }
}
