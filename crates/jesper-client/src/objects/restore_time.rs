//! Decides whether a version was written before the time that a restoration names.
//!
//! `modified_at` decides, because users see it. It has the fastest clock that has recently written to the shard, so
//! where the author's date in the request id contradicts it, the shard's members attest an age. That age omits
//! downtime: it can prove that a version is older than the time, but never that it is newer.

use std::time::{Duration, SystemTime};

use jesper_types::{Key, REQUEST_ID_RETENTION_US, RecordHeader, Timestamp};
use tokio::sync::OnceCell;

use super::{ObjectError, ObjectResult};
use crate::{AgeVerifier, Environment, RecordClient, Result};

/// Correct clocks and the latency of a request explain a smaller difference between two dates.
const CLOCK_TOLERANCE_US: u64 = 10_000_000;
/// A time that is copied from a history can lack the fraction of its second.
const DISPLAY_PRECISION_US: u64 = 1_000_000;
/// Members attest an age late by up to the age divided by this, plus [`ATTESTATION_DELAY_US`].
const ATTESTATION_DELAY_DIVISOR: u64 = 16;
const ATTESTATION_DELAY_US: u64 = 3_000_000;

pub(super) struct RestoreTime {
    client: RecordClient,
    time: Timestamp,
    /// Whether `time` is a reading of this client's clock.
    is_local: bool,
    ages: OnceCell<Ages>,
}

struct Ages {
    /// The restoration's time on the replicas' clocks.
    time: Timestamp,
    /// Whether the replicas' clocks have passed `time`. Otherwise it has no age to attest.
    is_past: bool,
    /// No correct clock has reached a later date.
    max_correct_date: Timestamp,
    /// Attests only versions from before the time.
    strict: AgeVerifier<'static>,
    /// Also attests the versions whose attestation is only late.
    lenient: AgeVerifier<'static>,
}

impl RestoreTime {
    pub fn new(client: &RecordClient, time: SystemTime, is_local: bool) -> Self {
        let micros = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
        let time = micros.try_into().unwrap_or(u64::MAX);
        Self { client: client.clone(), time, is_local, ages: OnceCell::new() }
    }

    /// Returns whether `header`, which must not be an amendment, was written before this time.
    pub async fn is_after(&self, header: &RecordHeader) -> ObjectResult<bool> {
        let (created_at, modified_at) = (header.request_id.created_at, header.modified_at);
        let time = if self.is_local { self.get_ages(&header.key).await?.time } else { self.time };
        let error = ObjectError::AmbiguousDate { key: header.key.clone(), version: header.version };
        if modified_at < time.min(self.time) {
            // A slow author's version gets the date of the shard's previous write, which can precede the time.
            if modified_at.saturating_sub(created_at) < CLOCK_TOLERANCE_US
                || time.saturating_sub(created_at) > REQUEST_ID_RETENTION_US
            {
                return Ok(true);
            }
            let ages = self.get_ages(&header.key).await?;
            let is_older = time > ages.max_correct_date || ages.lenient.has_min_age(header).await?;
            return if is_older { Ok(true) } else { Err(error) };
        }
        // This client's wrong clock and a correct one disagree about this date, and either can be its author's.
        if time != self.time && created_at < time.max(self.time) {
            let is_attested = self.get_ages(&header.key).await?.strict.has_min_age(header).await?;
            return if is_attested { Ok(true) } else { Err(error) };
        }
        // A slightly fast author wrote it before the time, unless the caller took the time from that author's dates.
        if (DISPLAY_PRECISION_US..CLOCK_TOLERANCE_US).contains(&created_at.saturating_sub(time)) {
            let ages = self.get_ages(&header.key).await?;
            let is_attested = ages.is_past && ages.strict.has_min_age(header).await?;
            return if is_attested { Err(error) } else { Ok(false) };
        }
        let is_dated_later = if created_at >= time {
            !(CLOCK_TOLERANCE_US..=REQUEST_ID_RETENTION_US).contains(&(created_at - time))
        } else {
            modified_at >= time && modified_at - created_at < CLOCK_TOLERANCE_US
        };
        if is_dated_later {
            return Ok(false);
        }
        let ages = self.get_ages(&header.key).await?;
        // Such a time comes from a fast clock, so its age is unknown.
        if time > ages.max_correct_date {
            return Err(error);
        }
        let is_attested = ages.strict.has_min_age(header).await?;
        if created_at >= time {
            return Ok(is_attested);
        }
        // The author's clock is slow, another client's is fast, or the request was delayed.
        if (time..time + DISPLAY_PRECISION_US).contains(&modified_at) {
            // The caller may mean to undo this very version.
            return if modified_at == time && !is_attested { Ok(false) } else { Err(error) };
        }
        if is_attested || (modified_at > ages.max_correct_date && ages.lenient.has_min_age(header).await?) {
            return Ok(true);
        }
        Err(error)
    }

    /// The age comes from the replicas' clocks, because this client's can be the wrong one.
    async fn get_ages(&self, key: &Key) -> Result<&Ages> {
        let create_ages = || async {
            let environment = self.client.environment();
            let (measured_at, sent_at) = (environment.get_time(), environment.get_wall_time());
            let pool_time = Box::pin(self.client.read_pool_time(key)).await?;
            // A correct clock has passed `pool_time` during the request.
            let local_time = pool_time.max(sent_at).min(environment.get_wall_time());
            let time = if self.is_local && local_time.abs_diff(pool_time) >= CLOCK_TOLERANCE_US {
                self.time.saturating_add(pool_time).saturating_sub(local_time)
            } else {
                self.time
            };
            let age = pool_time.saturating_sub(time);
            let delay = age / ATTESTATION_DELAY_DIVISOR + ATTESTATION_DELAY_US;
            let create_verifier = |age| {
                AgeVerifier::from_past_age(self.client.clone(), Duration::from_micros(age), measured_at)
            };
            Ok(Ages {
                time,
                is_past: age > 0,
                max_correct_date: pool_time.saturating_add(CLOCK_TOLERANCE_US),
                strict: create_verifier(age),
                lenient: create_verifier(age.saturating_sub(delay)),
            })
        };
        self.ages.get_or_try_init(create_ages).await
    }
}
