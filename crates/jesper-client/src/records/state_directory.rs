//! Durable watermarks, shared by all processes that use one state directory.
//!
//! `SHARD.head` holds a shard's watermark, and `SHARD.seal` the succession that leads to the watermarks
//! of its successors. Each file is replaced atomically and is durable before an operation returns.
//! Changes hold an exclusive lock on `SHARD.lock`; reading a file needs none.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use jesper_types::{
    ConfigError, FileFormat, FileMode, Hash, PoolId, ShardId, Succession, decode, hash_object,
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};

use super::watermark::{Comparison, Watermark, compare_heads};
use crate::{Error, Result};

const CHECKSUM_DOMAIN: &str = "jesper.client-state";
/// Version 1 has no header.
const STATE_FORMAT: FileFormat = FileFormat { magic: b"jesper-watermark", version: 2 };
const MAX_CONCURRENT_WRITES: usize = 16;
/// The holder of a lock has up to three files open, and the connections can take half of the limit on open files.
const OPEN_FILES_PER_LOCK: u64 = 16;
const MAX_LOCK_COUNT: u64 = 4096;
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct StateDirectory {
    path: PathBuf,
    queues: Mutex<HashMap<ShardId, Arc<WriteQueue>>>,
    /// The shards whose `seal` files this process has found or made durable.
    durable_seals: Mutex<HashSet<ShardId>>,
    lock_permits: Semaphore,
}

type ShardLock<'a> = (File, SemaphorePermit<'a>);

/// Lets the concurrent operations of one process on one shard share an fsync.
#[derive(Default)]
struct WriteQueue {
    /// The highest head of the waiting operations.
    highest_head: Mutex<Option<Watermark>>,
    /// A fair mutex would deadlock here: it can pass to a waiter that its caller has stopped polling,
    /// such as a listing that feeds a full buffer of writes.
    state: watch::Sender<QueueState>,
}

#[derive(Default)]
struct QueueState {
    /// The head that this process last found or made durable.
    durable_head: Option<Watermark>,
    is_writing: bool,
}

impl StateDirectory {
    pub fn open(root: &Path, pool: &PoolId) -> Result<Self> {
        let path = std::path::absolute(root)
            .map_err(|error| create_error(root, error))?
            .join(format!("watermarks-{pool}"));
        jesper_types::create_directory(&path).map_err(|error| create_error(&path, error))?;
        let lock_count = (jesper_net::get_max_open_files() / OPEN_FILES_PER_LOCK).clamp(1, MAX_LOCK_COUNT);
        Ok(Self {
            path,
            queues: Mutex::default(),
            durable_seals: Mutex::default(),
            lock_permits: Semaphore::new(lock_count as usize),
        })
    }

    /// Returns the watermark of the first shard in `lineage_ids` that has one.
    pub fn load_watermark(&self, lineage_ids: &[ShardId]) -> Result<Option<Watermark>> {
        let stored = lineage_ids.iter().find_map(|id| read_file(&self.get_path(id, "head")).transpose());
        if stored.is_none()
            && let Some(queue) = lineage_ids.first().and_then(|id| self.queues.lock().get(id).cloned())
        {
            // The user has deleted the file, so no head is durable any more.
            queue.state.send_if_modified(|state| state.durable_head.take().is_some());
        }
        stored.transpose()
    }

    pub fn load_succession(&self, shard: &ShardId) -> Result<Option<Arc<Succession>>> {
        read_file(&self.get_path(shard, "seal"))
    }

    /// Makes `head` or a later head durable for the first shard in `lineage_ids`. Returns the stored
    /// watermark instead if it must first be linked with `head`. Fails if another process holds the shard's lock
    /// for `lock_timeout`, as a suspended one can.
    pub async fn advance_watermark(
        self: &Arc<Self>,
        lineage_ids: &[ShardId],
        get_lineage: impl FnOnce() -> Vec<Arc<Succession>>,
        head: Watermark,
        linked: Option<Watermark>,
        lock_timeout: Duration,
    ) -> Result<Option<Watermark>> {
        let started_at = Instant::now();
        let queue = self.queues.lock().entry(lineage_ids[0]).or_default().clone();
        queue.raise_highest_head(&head);
        let mut changes = queue.state.subscribe();
        let is_first_write = loop {
            let durable_head = changes.borrow_and_update().durable_head.clone();
            if compare_heads(durable_head.as_ref(), &head, None) == Comparison::Covered {
                return Ok(None);
            }
            let mut was_writing = false;
            queue.state.send_if_modified(|state| {
                was_writing = std::mem::replace(&mut state.is_writing, true);
                false
            });
            if !was_writing {
                break durable_head.is_none();
            }
            changes.changed().await.expect("the queue owns the sender");
        };
        // These grow with the shard's age, so only the operation that writes a file copies them.
        let (directory, lineage_ids, lineage) = (self.clone(), lineage_ids.to_vec(), get_lineage());
        let task = tokio::task::spawn_blocking(move || {
            let mut durable_head = None;
            let lock_shard = |shard: &ShardId| directory.lock_shard(shard, started_at, lock_timeout);
            let mut write_head = || {
                // The user can delete the directory while this process runs.
                if is_first_write || !directory.get_path(&lineage_ids[0], "head").exists() {
                    if !directory.path.exists() {
                        jesper_types::create_directory(&directory.path)
                            .map_err(|error| create_error(&directory.path, error))?;
                    }
                    directory.store_lineage(&lineage, &lock_shard)?;
                }
                let _lock = lock_shard(&lineage_ids[0])?;
                let stored = directory.load_watermark(&lineage_ids)?;
                durable_head = match compare_heads(stored.as_ref(), &head, linked.as_ref()) {
                    Comparison::Unlinked => return Ok(stored),
                    Comparison::Covered => stored,
                    Comparison::Newer => {
                        let highest = queue.raise_highest_head(&head);
                        let head = if highest.head.counter.term == head.head.counter.term {
                            highest
                        } else {
                            head.clone()
                        };
                        write_file(&directory.get_path(&lineage_ids[0], "head"), &head)
                            .map(|()| Some(head))?
                    }
                };
                Ok(None)
            };
            let result = loop {
                match write_head() {
                    // The user has deleted the directory during the write.
                    Err(Error::State { cause, .. })
                        if cause.kind() == io::ErrorKind::NotFound && started_at.elapsed() < lock_timeout =>
                    {
                        std::thread::sleep(LOCK_POLL_INTERVAL);
                    }
                    result => break result,
                }
            };
            queue.state.send_modify(|state| {
                *state = QueueState {
                    durable_head: durable_head.or(state.durable_head.take()),
                    is_writing: false,
                };
            });
            result
        });
        task.await.map_err(|error| create_error(&self.path, io::Error::other(error)))?
    }

    /// Writes the missing files concurrently, so that their fsyncs overlap. An existing one is durable once its lock is free.
    fn store_lineage<'a>(
        &self,
        lineage: &[Arc<Succession>],
        lock_shard: &(impl Fn(&ShardId) -> Result<ShardLock<'a>> + Sync),
    ) -> Result<()> {
        let get_path = |succession: &Succession| self.get_path(&succession.parent(), "seal");
        let store_succession = |succession: &Succession| {
            let (_lock, path) = (lock_shard(&succession.parent())?, get_path(succession));
            if !path.exists() {
                write_file(&path, succession)?;
            }
            self.durable_seals.lock().insert(succession.parent());
            Ok(())
        };
        let (stored, missing): (Vec<_>, Vec<_>) =
            lineage.iter().partition(|succession| get_path(succession).exists());
        // All shards of an owner would otherwise queue for the locks of their common ancestors.
        let needs_lock =
            |succession: &&Arc<Succession>| !self.durable_seals.lock().contains(&succession.parent());
        stored.into_iter().filter(needs_lock).try_for_each(|succession| store_succession(succession))?;
        missing.chunks(MAX_CONCURRENT_WRITES).try_for_each(|successions| {
            std::thread::scope(|scope| {
                let threads = Vec::from_iter(
                    successions.iter().map(|succession| scope.spawn(|| store_succession(succession))),
                );
                threads
                    .into_iter()
                    .try_for_each(|thread| thread.join().expect("writing a file does not panic"))
            })
        })
    }

    fn lock_shard(&self, shard: &ShardId, started_at: Instant, timeout: Duration) -> Result<ShardLock<'_>> {
        let path = self.get_path(shard, "lock");
        loop {
            let permit =
                futures::executor::block_on(self.lock_permits.acquire()).expect("it is never closed");
            // Truncating the empty file would cost a journal entry.
            let file = File::options()
                .create(true)
                .append(true)
                .open(&path)
                .map_err(|error| create_error(&path, error))?;
            let error = match file.try_lock() {
                Ok(()) => return Ok((file, permit)),
                Err(TryLockError::WouldBlock) if started_at.elapsed() < timeout => {
                    drop((file, permit));
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                    continue;
                }
                Err(TryLockError::WouldBlock) => io::Error::new(
                    io::ErrorKind::TimedOut,
                    format!(
                        "another process held the lock for {timeout:?}; if it is suspended, continue or end it"
                    ),
                ),
                Err(TryLockError::Error(error)) => error,
            };
            return Err(create_error(&path, error));
        }
    }

    fn get_path(&self, shard: &ShardId, extension: &str) -> PathBuf {
        self.path.join(format!("{shard}.{extension}"))
    }
}

impl WriteQueue {
    /// Returns the highest head, which is `head` itself unless another has a higher counter.
    fn raise_highest_head(&self, head: &Watermark) -> Watermark {
        let mut highest = self.highest_head.lock();
        highest.take_if(|highest| highest.head.counter <= head.head.counter);
        highest.get_or_insert_with(|| head.clone()).clone()
    }
}

fn read_file<T: BorshSerialize + BorshDeserialize>(path: &Path) -> Result<Option<T>> {
    let bytes = match fs::read(path) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(create_error(path, error)),
    };
    let body =
        STATE_FORMAT.strip_header(&bytes).map_err(|error| create_error(path, io::Error::other(error)))?;
    match decode::<(Hash, T)>(body.unwrap_or(&bytes)) {
        Ok((checksum, value)) if checksum == hash_object(CHECKSUM_DOMAIN, &value) => Ok(Some(value)),
        _ => Err(create_error(
            path,
            io::Error::other("the file is corrupt; deleting it resets this shard's watermark"),
        )),
    }
}

fn write_file(path: &Path, value: &impl BorshSerialize) -> Result<()> {
    let contents = STATE_FORMAT.encode_file(&(hash_object(CHECKSUM_DOMAIN, value), value));
    jesper_types::write_file(path, &contents, FileMode::Public).map_err(|error| match error {
        ConfigError::Write { error, .. } => create_error(path, error),
        error => create_error(path, io::Error::other(error)),
    })
}

fn create_error(path: &Path, error: io::Error) -> Error {
    Error::State { path: path.to_owned(), cause: Arc::new(error) }
}
