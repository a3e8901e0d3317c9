//! Verifies each certified head once per process, and the signatures of concurrent operations together.

use std::{
    collections::VecDeque,
    ops::Deref,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use jesper_types::{CertifiedHead, Claim, Hash, Head, Verifier, VerifyError};
use parking_lot::Mutex;

use super::{Environment, RecordClient, view::Route};

/// Covers the pipelined commits of one shard whose replies arrive out of order.
const CACHED_HEADS_PER_SHARD: usize = 8;
/// Larger batches gain little per signature and delay their operations.
const MAX_BATCH_CLAIMS: usize = 64;

/// A certified head that was received for one shard.
pub(super) struct CachedHead {
    pub certified: Arc<CertifiedHead>,
    pub hash: Hash,
    is_verified: AtomicBool,
    batch: OnceLock<Arc<Batch>>,
}

#[derive(Default)]
pub(super) struct HeadCache {
    recent: Mutex<VecDeque<Arc<CachedHead>>>,
    latest_verified: Mutex<Option<Arc<CachedHead>>>,
}

#[derive(Default)]
pub(super) struct SignatureBatcher {
    open_batch: Mutex<Arc<Batch>>,
}

#[derive(Default)]
struct Batch {
    claims: Mutex<Vec<Claim>>,
    verification: tokio::sync::OnceCell<()>,
}

impl<E: Environment> RecordClient<E> {
    /// Verifies that `certified` is the base or a certified head of the route's shard.
    pub(super) async fn verify_head(
        &self,
        route: &Route,
        certified: &CertifiedHead,
    ) -> Result<Arc<CachedHead>, VerifyError> {
        let entry = route.heads.find_or_insert(certified);
        if entry.is_verified.load(Ordering::Acquire) {
            return Ok(entry);
        }
        let (batcher, verifier) = (&self.view().batcher, self.verifier());
        let batch = entry
            .batch
            .get_or_init(|| batcher.add_claims(certified.list_claims(&route.shard.descriptor, verifier)));
        self.environment().yield_now().await;
        batch.verification.get_or_init(|| async { batcher.verify_batch(batch, verifier) }).await;
        if !entry.is_verified.load(Ordering::Acquire) {
            // The batch only fills the verifier's cache. This call decides.
            route.shard.verify_head(certified, &self.get_membership(), verifier)?;
            route.heads.mark_verified(&entry);
        }
        Ok(entry)
    }
}

impl HeadCache {
    /// Returns the verified head with the highest counter.
    pub fn get_latest(&self) -> Option<Arc<CachedHead>> {
        self.latest_verified.lock().clone()
    }

    fn find_or_insert(&self, certified: &CertifiedHead) -> Arc<CachedHead> {
        let mut recent = self.recent.lock();
        if let Some(entry) = recent.iter().find(|entry| *entry.certified == *certified) {
            return entry.clone();
        }
        let entry = Arc::new(CachedHead {
            certified: Arc::new(certified.clone()),
            hash: certified.head.compute_hash(),
            is_verified: AtomicBool::new(false),
            batch: OnceLock::new(),
        });
        recent.truncate(CACHED_HEADS_PER_SHARD - 1);
        recent.push_front(entry.clone());
        entry
    }

    fn mark_verified(&self, entry: &Arc<CachedHead>) {
        entry.is_verified.store(true, Ordering::Release);
        let mut latest = self.latest_verified.lock();
        if latest.as_ref().is_none_or(|latest| latest.counter < entry.counter) {
            *latest = Some(entry.clone());
        }
    }
}

impl SignatureBatcher {
    fn add_claims(&self, claims: Vec<Claim>) -> Arc<Batch> {
        let mut batch = self.open_batch.lock();
        if batch.claims.lock().len() + claims.len() > MAX_BATCH_CLAIMS {
            *batch = Arc::default();
        }
        batch.claims.lock().extend(claims);
        batch.clone()
    }

    fn verify_batch(&self, batch: &Arc<Batch>, verifier: &Verifier) {
        let mut open_batch = self.open_batch.lock();
        if Arc::ptr_eq(&open_batch, batch) {
            *open_batch = Arc::default();
        }
        drop(open_batch);
        let claims = std::mem::take(&mut *batch.claims.lock());
        verifier.verify_batch(claims);
    }
}

impl Deref for CachedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.certified.head
    }
}
