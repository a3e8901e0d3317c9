//! Batch calls, and the limit on a client's operations in flight.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

use foldhash::HashMap;
use jesper_client::Address;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;

use crate::connection::Connection;
use crate::error::{ErrorClass, Failure, Result};
use crate::runtime::lock_mutex;

const MAX_OPERATIONS_IN_FLIGHT: usize = 4096;
/// An operation takes one permit for each such part of its value, which limits values in flight to 64 MiB.
const BYTES_PER_PERMIT: u64 = 16 << 10;
/// A chunked value has at most this much in flight.
const MAX_TRANSFER_BYTES: u64 = (jesper_client::MAX_CHUNKS_IN_FLIGHT * jesper_client::CHUNK_BYTES) as u64;
/// A smaller file counts as this size, which limits the number of open files.
const MIN_FILE_TRANSFER_BYTES: u64 = 256 << 10;
/// Each smaller value lowers the estimated size of a read by the inverse of this.
const ESTIMATE_DECAY_DIVISOR: u64 = 32;
/// A run of [`StartOrder::ByKeyRuns`] ends after this many permits.
const PERMITS_PER_RUN: u64 = 256;

/// Becomes the value or the exception.
pub struct ItemResult<T>(pub Result<T>);

/// The order in which a batch starts its items.
pub enum StartOrder {
    AsGiven,
    /// Neighbouring keys share a block of a snapshot, which is then read only once.
    ByKey,
    /// Runs of neighbouring keys, which share a commit and a watermark. The runs in flight lie far apart, so that they
    /// use many writers.
    ByKeyRuns,
}

/// The bytes that an operation transfers.
pub enum ValueSize {
    Known(usize),
    /// Assumed to be that of the largest recent read.
    Unknown,
}

/// Queues operations before their timeouts start, so that a caller can submit any number at once.
pub struct Limiter {
    permits: Semaphore,
    /// Only the first waiter computes its permit count, so it uses the latest estimate.
    first_waiter: tokio::sync::Mutex<()>,
    estimated_read_bytes: AtomicU64,
}

struct Batch<I, F> {
    connection: Arc<Connection>,
    get_size: fn(&I) -> ValueSize,
    /// The items of each key, with their indexes.
    groups: Mutex<std::vec::IntoIter<Vec<(usize, Address, I)>>>,
    run_item: F,
    answered_count: AtomicUsize,
    /// Set once an item timed out while no other one was answered.
    outage: OnceLock<Failure>,
}

/// Runs `run_item` for all `items` concurrently, but in order for equal addresses. Returns one result per item,
/// and the index of the first failure other than a proved absence of the key.
pub async fn run_batch<I, T, F, R>(
    connection: Arc<Connection>,
    items: Vec<(Address, I)>,
    order: StartOrder,
    get_size: fn(&I) -> ValueSize,
    run_item: F,
) -> Result<(Vec<ItemResult<T>>, Option<usize>)>
where
    I: Send + 'static,
    T: Send + 'static,
    F: Fn(Arc<Connection>, Address, I) -> R + Send + Sync + 'static,
    R: Future<Output = Result<T>> + Send + 'static,
{
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    let mut groups = group_items(items);
    if !matches!(order, StartOrder::AsGiven) {
        groups.sort_unstable_by(|first, second| first[0].1.key.cmp(&second[0].1.key));
    }
    if matches!(order, StartOrder::ByKeyRuns) {
        groups = interleave_runs(groups, |group| connection.limiter.count_permits(&get_size(&group[0].2)));
    }
    let task_count = groups.len().min(MAX_OPERATIONS_IN_FLIGHT);
    let (groups, (answered_count, outage)) = (Mutex::new(groups.into_iter()), Default::default());
    let batch = Arc::new(Batch { connection, get_size, groups, run_item, answered_count, outage });
    let mut tasks = JoinSet::from_iter((0..task_count).map(|_| batch.clone().run_groups()));
    while let Some(task_results) = tasks.join_next().await {
        for (index, result) in task_results? {
            results[index] = Some(ItemResult(result));
        }
    }
    let results = Vec::from_iter(results.into_iter().map(|result| result.expect("every item has run")));
    let failure_index = results.iter().position(|ItemResult(result)| {
        result.as_ref().is_err_and(|failure| {
            !matches!(
                failure.class,
                ErrorClass::NotFound { state: "absent" | "deleted" | "purged" | "trimmed", .. }
            )
        })
    });
    Ok((results, failure_index))
}

impl<I, T, F: Fn(Arc<Connection>, Address, I) -> R, R: Future<Output = Result<T>>> Batch<I, F> {
    async fn run_groups(self: Arc<Self>) -> Vec<(usize, Result<T>)> {
        let mut results = Vec::new();
        loop {
            let Some(group) = lock_mutex(&self.groups).next() else { return results };
            for (index, address, item) in group {
                results.push((index, self.run_unless_unavailable(address, item).await));
            }
        }
    }

    /// Without the check, a large batch would take many timeouts to fail during an outage.
    async fn run_unless_unavailable(&self, address: Address, item: I) -> Result<T> {
        let _permit = self.connection.limiter.admit_operation((self.get_size)(&item)).await;
        if let Some(failure) = self.outage.get() {
            return Err(failure.clone());
        }
        let answered_count = self.answered_count.load(Relaxed);
        let result = (self.run_item)(self.connection.clone(), address, item).await;
        match &result {
            Err(Failure { class: ErrorClass::Unavailable | ErrorClass::OutcomeUnknown, message }) => {
                if self.answered_count.load(Relaxed) == answered_count {
                    let message = format!("not sent, because an earlier item of the batch failed: {message}");
                    _ = self.outage.set(Failure::new(ErrorClass::Unavailable, message));
                }
            }
            _ => _ = self.answered_count.fetch_add(1, Relaxed),
        }
        result
    }
}

impl Limiter {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_OPERATIONS_IN_FLIGHT),
            first_waiter: Default::default(),
            estimated_read_bytes: AtomicU64::new(jesper_client::CHUNK_BYTES as u64 / 4),
        }
    }

    pub fn record_read(&self, byte_count: u64) {
        let estimate = self.estimated_read_bytes.load(Relaxed);
        let new_estimate = byte_count.max(estimate - estimate / ESTIMATE_DECAY_DIVISOR);
        let new_estimate = new_estimate.clamp(BYTES_PER_PERMIT, MAX_TRANSFER_BYTES);
        if new_estimate != estimate {
            self.estimated_read_bytes.store(new_estimate, Relaxed);
        }
    }

    /// Admits an upload, download or copy of a file of `byte_count` bytes.
    pub async fn admit_transfer(&self, byte_count: u64) -> SemaphorePermit<'_> {
        self.admit_operation(ValueSize::Known(byte_count.max(MIN_FILE_TRANSFER_BYTES) as usize)).await
    }

    pub async fn admit_operation(&self, size: ValueSize) -> SemaphorePermit<'_> {
        if let Ok(permit) = self.permits.try_acquire_many(self.count_permits(&size)) {
            return permit;
        }
        let _first_waiter = self.first_waiter.lock().await;
        self.permits.acquire_many(self.count_permits(&size)).await.expect("the semaphore is never closed")
    }

    fn count_permits(&self, size: &ValueSize) -> u32 {
        let byte_count = match size {
            ValueSize::Known(byte_count) => *byte_count as u64,
            ValueSize::Unknown => self.estimated_read_bytes.load(Relaxed),
        };
        byte_count.clamp(1, MAX_TRANSFER_BYTES).div_ceil(BYTES_PER_PERMIT) as u32
    }
}

fn group_items<I>(items: Vec<(Address, I)>) -> Vec<Vec<(usize, Address, I)>> {
    let mut first_indexes = HashMap::with_capacity_and_hasher(items.len(), Default::default());
    let group_indexes = Vec::from_iter(items.iter().map(|(address, _)| {
        let group_count = first_indexes.len();
        *first_indexes.entry((&address.owner, &address.key)).or_insert(group_count)
    }));
    let mut groups = Vec::from_iter((0..first_indexes.len()).map(|_| Vec::with_capacity(1)));
    for (index, (address, item)) in items.into_iter().enumerate() {
        groups[group_indexes[index]].push((index, address, item));
    }
    groups
}

/// Divides `items` into runs of [`PERMITS_PER_RUN`], and orders the runs by their bit-reversed indexes.
fn interleave_runs<T>(items: Vec<T>, count_permits: impl Fn(&T) -> u32) -> Vec<T> {
    let mut permit_count = 0;
    let mut ranked = Vec::from_iter(items.into_iter().map(|item| {
        let run_index = permit_count / PERMITS_PER_RUN;
        permit_count += u64::from(count_permits(&item));
        (run_index.reverse_bits(), item)
    }));
    ranked.sort_by_key(|(rank, _)| *rank);
    ranked.into_iter().map(|(_, item)| item).collect()
}
