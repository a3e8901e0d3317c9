//! Serializes the commands that change one lab's node list, or the set of labs, by a lock that the nodes hold.
//!
//! A command acquires the lock, reads the membership, checks its change against it and publishes. The lock only lets
//! commands wait instead of failing. The reservation of a version orders them.

use std::time::{Duration, Instant};

use anyhow::Result;
use jesper_client::Publisher;
use jesper_types::MembershipUpdate;
use jesper_types::wire::{LockAction, MEMBERSHIP_LEASE_US};
use tokio::runtime::Handle;

use crate::exit::ExitCode;

const LEASE_DURATION: Duration = Duration::from_micros(MEMBERSHIP_LEASE_US);
const ACQUISITION_TIMEOUT: Duration = Duration::from_secs(60);
const WARNING_DELAY: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Dropping it releases the lock, which needs a multi-threaded runtime.
pub struct MembershipLock {
    token: u64,
    /// Authorizes a caller other than the lab's root key.
    action: Option<LockAction>,
    is_forced: bool,
    holder: Option<Publisher>,
}

impl MembershipLock {
    /// The lock of the lab whose root key the publisher has.
    pub fn for_root_key() -> Self {
        Self { token: rand::random(), action: None, is_forced: false, holder: None }
    }

    /// The lock that covers `update`. With `is_forced`, the command continues without it after the timeout.
    pub fn for_update(update: MembershipUpdate, is_forced: bool) -> Self {
        Self::for_action(LockAction::AcquireForUpdate(update), is_forced)
    }

    /// As [`Self::for_update`], for the lock that `action` acquires.
    pub fn for_action(action: LockAction, is_forced: bool) -> Self {
        Self { token: rand::random(), action: Some(action), is_forced, holder: None }
    }

    /// Acquires or extends the lock, and returns the publisher. Another command can have held
    /// it since an earlier call, so the caller must read the membership afterwards.
    pub async fn acquire(&mut self, mut publisher: Publisher) -> Result<Publisher> {
        let (start, mut has_warned) = (Instant::now(), false);
        loop {
            let action = match &self.action {
                Some(action) => action.clone(),
                None => LockAction::Acquire { is_preemptive: start.elapsed() >= LEASE_DURATION },
            };
            let attempt_start = Instant::now();
            if publisher.try_acquire_lock(self.token, action).await {
                self.holder = Some(publisher.clone());
                return Ok(publisher);
            }
            if start.elapsed() >= ACQUISITION_TIMEOUT {
                let message =
                    format!("other commands have held the membership lock for {ACQUISITION_TIMEOUT:?}");
                return if self.is_forced {
                    Ok(publisher)
                } else {
                    Err(ExitCode::Unavailable.with_message(message))
                };
            }
            if start.elapsed() >= WARNING_DELAY && !std::mem::replace(&mut has_warned, true) {
                eprintln!("waiting for another command to release the membership lock");
            }
            // Two commands that have divided the grants must not overlap again, however long an attempt takes.
            let backoff = start.elapsed().clamp(MIN_BACKOFF, MAX_BACKOFF).max(2 * attempt_start.elapsed());
            tokio::time::sleep(backoff.min(LEASE_DURATION).mul_f64(rand::random())).await;
        }
    }
}

impl Drop for MembershipLock {
    fn drop(&mut self) {
        if let Some(publisher) = &mut self.holder {
            tokio::task::block_in_place(|| Handle::current().block_on(publisher.release_lock()));
        }
    }
}
