//! Verifies each certified head once per lab and process, and the signatures of concurrent operations together.

use std::{
    borrow::Borrow,
    collections::VecDeque,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, ThreadId},
};

use foldhash::HashMap;
use jesper_types::{CertifiedHead, Claim, Hash, Head, VerifyError};
use parking_lot::Mutex;

use super::{Environment, RecordClient, view::Route};

/// The replies for one commit arrive together. An evicted head costs only hashes, because its signatures stay cached.
const CACHED_HEADS_PER_SHARD: usize = 2;
/// Larger batches gain little per signature and delay their operations.
const MAX_BATCH_CLAIMS: usize = 64;

/// Per thread, the claims of the operations that have yielded. Verifying them only fills the verifier's cache,
/// so an operation that resumes on another thread loses time, but skips no check.
#[derive(Default)]
pub(super) struct PendingClaims(Mutex<HashMap<ThreadId, Vec<Claim>>>);

/// A certified head that was received for one shard.
pub(super) struct CachedHead {
    pub certified: Arc<CertifiedHead>,
    pub hash: Hash,
    /// An operation has started to verify it.
    is_claimed: AtomicBool,
    is_verified: AtomicBool,
}

#[derive(Default)]
pub(super) struct HeadCache {
    /// Each entry has its head's sequence, so that a lookup does not load the other heads.
    recent: Mutex<VecDeque<(u64, Arc<CachedHead>)>>,
    latest_verified: Mutex<Option<Arc<CachedHead>>>,
}

impl<E: Environment> RecordClient<E> {
    /// Verifies that `received` is the base or a certified head of the route's shard.
    pub(super) async fn verify_head(
        &self,
        route: &Route,
        received: &(impl Borrow<CertifiedHead> + Clone + Into<Arc<CertifiedHead>>),
    ) -> Result<Arc<CachedHead>, VerifyError> {
        let certified = received.borrow();
        let entry = route.heads.find_or_insert(certified, || received.clone().into());
        if entry.is_verified.load(Ordering::Acquire) {
            return Ok(entry);
        }
        let (membership, verifier) = (self.get_membership(), self.verifier());
        let is_valid = if entry.is_claimed.swap(true, Ordering::Relaxed) {
            self.environment().yield_now().await;
            self.verify_pending_claims();
            entry.is_verified.load(Ordering::Acquire)
        } else {
            match route.shard.list_head_claims(certified, &membership, verifier) {
                Some(claims) => self.verify_claims(claims).await,
                None => false,
            }
        };
        if !is_valid {
            route.shard.verify_head(certified, &membership, verifier)?;
        }
        route.heads.mark_verified(&entry);
        Ok(entry)
    }

    /// Returns whether all `claims` hold. They are verified in one batch with those of concurrent operations.
    async fn verify_claims(&self, mut claims: Vec<Claim>) -> bool {
        claims.retain(|claim| !self.verifier().is_cached(claim));
        if claims.is_empty() {
            return true;
        }
        if self.view().pending_claims.add_claims(&claims) < MAX_BATCH_CLAIMS {
            self.environment().yield_now().await;
        }
        self.verify_pending_claims();
        self.verifier().verify_batch(claims)
    }

    fn verify_pending_claims(&self) {
        let claims = self.view().pending_claims.0.lock().remove(&thread::current().id());
        self.verifier().verify_batch(claims.unwrap_or_default());
    }
}

impl PendingClaims {
    /// Returns the number of claims that are now pending on this thread.
    fn add_claims(&self, claims: &[Claim]) -> usize {
        let mut threads = self.0.lock();
        let pending = threads.entry(thread::current().id()).or_default();
        pending.extend_from_slice(claims);
        pending.len()
    }
}

impl HeadCache {
    /// Returns the verified head with the highest counter.
    pub fn get_latest(&self) -> Option<Arc<CachedHead>> {
        self.latest_verified.lock().clone()
    }

    fn find_or_insert(
        &self,
        certified: &CertifiedHead,
        share: impl FnOnce() -> Arc<CertifiedHead>,
    ) -> Arc<CachedHead> {
        let (mut recent, sequence) = (self.recent.lock(), certified.head.counter.sequence);
        if let Some((_, entry)) =
            recent.iter().find(|entry| entry.0 == sequence && *entry.1.certified == *certified)
        {
            return entry.clone();
        }
        let entry = Arc::new(CachedHead {
            certified: share(),
            hash: certified.head.compute_hash(),
            is_claimed: AtomicBool::new(false),
            is_verified: AtomicBool::new(false),
        });
        recent.truncate(CACHED_HEADS_PER_SHARD - 1);
        recent.push_front((sequence, entry.clone()));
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

impl Deref for CachedHead {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.certified.head
    }
}
