//! A client process's failure detector. It only selects whom to ask first; safety never depends on it.
//!
//! A node is silent once a probe has timed out, and until its next reply. All operations share that state, so only the
//! first ones after a failure wait for a timeout.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use jesper_types::{NodeId, Timestamp};

use super::{DEFAULT_TIMEOUT, Environment, RecordClient};

/// A service is probed when a call has waited this long without any reply from its node.
const SERVICE_PROBE_DELAY_US: u64 = 300_000;
pub(super) const PROBE_TIMEOUT_US: u64 = 600_000;
const PROBE_INTERVAL_US: u64 = 500_000;
/// A latency is forgotten gradually, within this multiple of itself.
const LATENCY_DECAY_FACTOR: u64 = 4;
const MAX_SLOW_REPLY_US: u64 = 1_000_000;
/// No service has this name, so a node's service thread refuses the call at once.
const PROBE_SERVICE_NAME: &str = "";

/// The state of one lane to one node. Concurrent updates may overwrite each other.
#[derive(Default)]
pub(super) struct Liveness {
    replied_at: AtomicU64,
    /// The timeout of the first probe since `replied_at`, or 0 if there is none.
    silent_at: AtomicU64,
    next_probe_at: AtomicU64,
    /// The time at which [`Self::get_slow_reply_latency`] will have fallen to 0.
    slow_until: AtomicU64,
}

impl Liveness {
    pub fn get_reply_time(&self) -> Timestamp {
        self.replied_at.load(Relaxed)
    }

    /// Returns the time from which the node is silent unless it replies, or `None` without an unanswered probe.
    pub fn get_silence_time(&self) -> Option<Timestamp> {
        Some(self.silent_at.load(Relaxed)).filter(|&time| time > 0)
    }

    pub fn is_silent(&self, now: Timestamp) -> bool {
        self.get_silence_time().is_some_and(|time| time <= now)
    }

    pub fn record_reply(&self, now: Timestamp) {
        self.replied_at.store(now, Relaxed);
        self.silent_at.store(0, Relaxed);
    }

    /// Records the time that a successful request took.
    pub fn record_latency(&self, now: Timestamp, latency_us: u64) {
        self.slow_until.fetch_max(now + LATENCY_DECAY_FACTOR * latency_us.min(MAX_SLOW_REPLY_US), Relaxed);
    }

    /// Returns the highest recent latency. Only a longer silence is unusual for the node.
    pub fn get_slow_reply_latency(&self, now: Timestamp) -> u64 {
        self.slow_until.load(Relaxed).saturating_sub(now) / LATENCY_DECAY_FACTOR
    }

    /// Returns whether the caller must send a probe, which it need not while a recent one is unanswered.
    pub fn try_start_probe(&self, now: Timestamp) -> bool {
        let is_first = self.silent_at.compare_exchange(0, now + PROBE_TIMEOUT_US, Relaxed, Relaxed).is_ok();
        let is_due = is_first || self.next_probe_at.load(Relaxed) <= now;
        if is_due {
            self.next_probe_at.store(now + PROBE_INTERVAL_US, Relaxed);
        }
        is_due
    }
}

impl RecordClient {
    /// Returns whether the services of `node` are silent. If so, it probes them again in the background.
    pub fn check_service_silence(&self, node: NodeId) -> bool {
        let health = self.view().get_health(node);
        let is_silent = health.service_liveness.is_silent(self.environment().get_time());
        if is_silent {
            self.probe_service(node, &health.service_liveness);
        }
        is_silent
    }

    /// Returns once the services of `node` are silent. It is meant to run concurrently with a call to `node`.
    pub async fn wait_for_service_silence(&self, node: NodeId) {
        let (health, started_at) = (self.view().get_health(node), self.environment().get_time());
        let (liveness, mut now) = (&health.service_liveness, started_at);
        while !liveness.is_silent(now) {
            let probe_at = started_at.max(liveness.get_reply_time()) + SERVICE_PROBE_DELAY_US;
            if probe_at <= now {
                self.probe_service(node, liveness);
            }
            self.environment().sleep_until(liveness.get_silence_time().unwrap_or(probe_at)).await;
            now = self.environment().get_time();
        }
    }

    fn probe_service(&self, node: NodeId, liveness: &Liveness) {
        if liveness.try_start_probe(self.environment().get_time()) {
            let client = self.clone().with_timeout(DEFAULT_TIMEOUT);
            tokio::spawn(async move { client.call_service(node, PROBE_SERVICE_NAME, Vec::new()).await });
        }
    }
}
