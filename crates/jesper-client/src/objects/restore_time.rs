//! Decides whether a version was written before the time that a restoration names.
//!
//! A header has two dates. Its request id has the author's clock, and `modified_at` the fastest clock that has
//! recently written to the shard. Where a wrong clock can change the answer, the shard's members attest an age.

use std::time::{Duration, SystemTime};

use jesper_types::{Key, REQUEST_ID_RETENTION_US, RecordHeader, Timestamp};
use tokio::sync::OnceCell;

use crate::{AgeVerifier, Environment, RecordClient, Result};

/// Correct clocks and the latency of a request explain a smaller difference between two dates.
const CLOCK_TOLERANCE_US: u64 = 10_000_000;
/// Members attest an age late by up to the age divided by this, plus [`ATTESTATION_DELAY_US`].
const ATTESTATION_DELAY_DIVISOR: u64 = 16;
const ATTESTATION_DELAY_US: u64 = 3_000_000;

pub(super) struct RestoreTime {
    client: RecordClient,
    time: Timestamp,
    ages: OnceCell<Ages>,
}

struct Ages {
    /// Attests only versions from before the time.
    strict: AgeVerifier<'static>,
    /// Attests every version from before the time. `None` if it cannot exclude any version in question.
    lenient: Option<AgeVerifier<'static>>,
}

impl RestoreTime {
    pub fn new(client: &RecordClient, time: SystemTime) -> Self {
        let micros = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
        Self { client: client.clone(), time: micros.try_into().unwrap_or(u64::MAX), ages: OnceCell::new() }
    }

    /// Returns whether `header`, which must not be an amendment, was written before this time.
    pub async fn is_after(&self, header: &RecordHeader) -> Result<bool> {
        let created_at = header.request_id.created_at;
        if header.modified_at < self.time {
            return Ok(true);
        }
        if created_at >= self.time {
            let may_be_fast_author =
                (CLOCK_TOLERANCE_US..=REQUEST_ID_RETENTION_US).contains(&(created_at - self.time));
            return Ok(
                may_be_fast_author && self.get_ages(&header.key).await?.strict.has_min_age(header).await?
            );
        }
        if header.modified_at - created_at < CLOCK_TOLERANCE_US {
            return Ok(true);
        }
        // Either the author's clock is slow, or another client's is fast.
        match &self.get_ages(&header.key).await?.lenient {
            Some(lenient) => lenient.has_min_age(header).await,
            None => Ok(true),
        }
    }

    /// The age comes from the replicas' clocks, because this client's can be the wrong one.
    async fn get_ages(&self, key: &Key) -> Result<&Ages> {
        let create_ages = || async {
            let measured_at = self.client.environment().get_time();
            let age = Box::pin(self.client.read_pool_time(key)).await?.saturating_sub(self.time);
            let delay = age / ATTESTATION_DELAY_DIVISOR + ATTESTATION_DELAY_US;
            let create_verifier = |age| {
                AgeVerifier::from_past_age(self.client.clone(), Duration::from_micros(age), measured_at)
            };
            let lenient_age = age.checked_sub(delay).filter(|_| delay < REQUEST_ID_RETENTION_US);
            Ok(Ages { strict: create_verifier(age), lenient: lenient_age.map(create_verifier) })
        };
        self.ages.get_or_try_init(create_ages).await
    }
}
