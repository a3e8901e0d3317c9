//! Carries out trace lines against a pool through the client library, which verifies every answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{
    CHUNK_BYTES, Client, GetOptions, MAX_CHUNKS_IN_FLIGHT, ObjectError, ReadOptions, RecordClient, Saved,
    Visibility,
};
use jesper_jobs::Attempt;
use jesper_types::{Key, KeyRange, LabId, encode};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::forks::ForkInjector;
use crate::outage::Outage;
use crate::pool::Pool;
use crate::scheduler::Executor;
use crate::threads::get_thread_index;
use crate::trace::{Action, Outcome, Put, Range, Status, TRANSIENT_CLIENTS, TraceLine};
use crate::value::{ValueHasher, ValueReader};

/// Bounds the memory of open puts. A put that waits for it still counts its latency from `at_us`.
const MAX_OPEN_PUT_BYTES: usize = 512 << 20;
const NAMESPACE_CREATION_CONCURRENCY: usize = 64;

/// By lab and client. Each has its own watermarks; those of one lab share connections.
type Sessions = foldhash::HashMap<(usize, u64), Arc<Client>>;

pub struct PoolExecutor {
    pub pool: Arc<Pool>,
    pub forks: ForkInjector,
    /// By thread.
    sessions: Vec<Mutex<Sessions>>,
    put_bytes: Semaphore,
}

impl Executor for PoolExecutor {
    fn list_runtimes(&self) -> Vec<tokio::runtime::Handle> {
        self.pool.list_runtimes()
    }

    fn get_max_closed_loop_runtimes(&self) -> usize {
        self.pool.thread_counts.unpaced.max(1)
    }

    async fn execute_line(&self, line: &TraceLine) -> Outcome {
        let (mut outcome, had_quorum) = (Outcome::default(), self.query_outage(line, Outage::has_quorum));
        let needs_barrier = self.query_outage(line, Outage::needs_barrier);
        if let Err(error) = self.try_execute(line, &mut outcome).await {
            outcome = match (error.downcast_ref(), error.downcast_ref()) {
                (Some(ObjectError::Record(jesper_client::Error::Forked(_))), _)
                | (_, Some(jesper_client::Error::Forked(_))) => Outcome { status: Status::Forked, ..outcome },
                _ => Outcome { sha256: outcome.sha256, ..Outcome::from_refusal(&error) },
            };
        }
        outcome.has_quorum = had_quorum.into_iter().chain(self.query_outage(line, Outage::has_quorum)).min();
        Outcome { needs_barrier, ..outcome }
    }
}

impl PoolExecutor {
    pub fn new(pool: Arc<Pool>) -> Arc<Self> {
        let (forks, put_bytes) = (ForkInjector::new(pool.clone()), Semaphore::new(MAX_OPEN_PUT_BYTES));
        let sessions = pool.list_runtimes().iter().map(|_| Mutex::default()).collect();
        Arc::new(Self { pool, forks, sessions, put_bytes })
    }

    /// Creates each lab's namespace as shared, unless it exists.
    pub async fn create_namespaces(&self, namespaces: BTreeSet<(usize, &str)>) -> Result<()> {
        let create_namespace = async |(lab, name)| {
            let result = self.pool.get_client(lab)?.create_namespace(name, Visibility::Shared).await;
            result.map(drop).with_context(|| format!("cannot create namespace {name:?} of lab {lab}"))
        };
        stream::iter(namespaces)
            .map(Ok)
            .try_for_each_concurrent(NAMESPACE_CREATION_CONCURRENCY, create_namespace)
            .await
    }

    /// The larger branches are boxed, so that each operation's task holds only the state that it uses.
    async fn try_execute(&self, line: &TraceLine, outcome: &mut Outcome) -> Result<()> {
        let client = &*self.get_session(line)?;
        let owner = self.pool.get_client(line.get_owner())?.lab();
        match &line.action {
            Action::Put(put) => Box::pin(self.put_value(client, put, outcome)).await?,
            Action::Delete { namespace, key } => {
                record_write(&Box::pin(client.delete(&Key::new(namespace, key)?)).await?, outcome)
            }
            Action::Get { namespace, key, .. } => {
                read_value(client, owner, &Key::new(namespace, key)?, None, outcome).await?
            }
            Action::GetVersion { namespace, key, requested_version, .. } => {
                read_value(client, owner, &Key::new(namespace, key)?, Some(*requested_version), outcome)
                    .await?
            }
            Action::History { namespace, key, .. } => {
                let history = Box::pin(client.get_history(owner, &Key::new(namespace, key)?)).await?;
                let versions = Vec::from_iter(history.iter().map(|version| version.info.header.version));
                outcome.status = if versions.is_empty() { Status::Absent } else { Status::Ok };
                (outcome.version, outcome.versions) = (versions.first().copied(), Some(versions));
            }
            Action::Range(range) => {
                let options = ReadOptions { headers_only: !range.values, ..ReadOptions::default() };
                let limit = range.limit.map_or(u64::MAX, |limit| limit as u64);
                let mut pages = client.records().scan_range(owner, build_key_range(range), limit, options);
                let mut listing = (Vec::new(), Vec::new());
                while let Some(page) = pages.try_next().await? {
                    let headers = page.records.iter().map(|record| &record.header);
                    listing.extend(headers.map(|header| {
                        (String::from_utf8_lossy(header.key.name()).into_owned(), header.version)
                    }));
                }
                (outcome.keys, outcome.versions) = Some(listing).unzip();
            }
            Action::Equivocate(put) => Box::pin(self.forks.inject_fork(client.records(), line, put)).await?,
            Action::Resume { namespace, key } => {
                Box::pin(self.forks.resume_shard(client.records(), &Key::new(namespace, key)?)).await?
            }
            Action::Task { task, worker, .. } => {
                let attempt = Attempt::new_trivial(task, self.pool.get_client(*worker)?.lab());
                let receipt = Box::pin(jesper_jobs::run_attempt(client.records(), attempt)).await?.receipt;
                outcome.credited_worker = self.pool.find_lab_index(receipt.result().worker.lab);
                outcome.sha256 = Some(ValueHasher::hash_bytes(&encode(&receipt)));
            }
            Action::Fault(fault) => Box::pin(self.pool.apply_fault(fault)).await?,
        }
        Ok(())
    }

    async fn put_value(&self, client: &Client, put: &Put, outcome: &mut Outcome) -> Result<()> {
        let (key, size, seed) = (Key::new(&put.namespace, &put.key)?, put.size, put.seed);
        let _permit =
            self.put_bytes.acquire_many(size.min((MAX_CHUNKS_IN_FLIGHT * CHUNK_BYTES) as u64) as u32).await;
        let mut reader = ValueReader::new(size, seed);
        let saved = if size < CHUNK_BYTES as u64 {
            let value = reader.read_bytes(size);
            outcome.sha256 = Some(ValueHasher::hash_bytes(&value));
            client.put(&key, value).await
        } else {
            let sha256 = tokio::task::spawn_blocking(move || ValueReader::new(size, seed).compute_sha256());
            let saved = Box::pin(client.put_stream(&key, reader, Default::default())).await;
            outcome.sha256 = Some(sha256.await?);
            saved
        };
        record_write(&saved?, outcome);
        Ok(())
    }

    fn query_outage(
        &self,
        line: &TraceLine,
        query: fn(&Outage, &RecordClient, LabId, &TraceLine) -> Option<bool>,
    ) -> Option<bool> {
        let owner = self.pool.get_client(line.get_owner()).ok()?.lab();
        query(&self.pool.outage, self.pool.get_thread_client(line.lab).ok()?.records(), owner, line)
    }

    fn get_session(&self, line: &TraceLine) -> Result<Arc<Client>> {
        let client = self.pool.get_thread_client(line.lab)?;
        let mut sessions = self.sessions[get_thread_index().unwrap_or(0)].lock();
        if TRANSIENT_CLIENTS.contains(&line.client) && !sessions.contains_key(&(line.lab, line.client)) {
            sessions.retain(|(lab, id), _| *lab != line.lab || !TRANSIENT_CLIENTS.contains(id));
            let transient = client.clone().with_records(self.pool.create_cold_client(line.lab));
            sessions.insert((line.lab, line.client), transient.into());
        }
        Ok(sessions.entry((line.lab, line.client)).or_insert_with(|| client.new_session().into()).clone())
    }
}

async fn read_value(
    client: &Client,
    owner: LabId,
    key: &Key,
    version: Option<u64>,
    outcome: &mut Outcome,
) -> Result<()> {
    let options = GetOptions { version, ..GetOptions::default() };
    let object = match Box::pin(client.get_with(owner, key, options)).await {
        Err(ObjectError::Missing { version, .. }) => {
            (outcome.status, outcome.version) = (Status::Absent, (version > 0).then_some(version));
            return Ok(());
        }
        result => result?,
    };
    let (mut pieces, mut hasher) = (object.stream_all(), ValueHasher::default());
    while let Some(piece) = pieces.try_next().await? {
        hasher.add_bytes(&piece);
    }
    (outcome.version, outcome.sha256) = (Some(object.info.header.version), Some(hasher.finish()));
    Ok(())
}

fn record_write(saved: &Saved, outcome: &mut Outcome) {
    outcome.version = Some(saved.header.version);
    outcome.receipt_count = Some(saved.list_receipt_replicas().len());
}

/// Bounds are not keys, so they may exceed the key length limit.
fn build_key_range(range: &Range) -> KeyRange {
    let namespace = Key::get_namespace_range(&range.namespace);
    let build_bound = |name: &String| [&namespace.start, name.as_bytes()].concat();
    KeyRange { start: build_bound(&range.start), end: range.end.as_ref().map(build_bound).or(namespace.end) }
}
