//! Decides whether a version was written before the time that a restoration names.
//!
//! `modified_at` has the fastest clock that has recently written to the shard, and the request id has its author's.
//! Either can be wrong, so no date near the time decides against the age that the shard's members attest. That age
//! omits downtime: it can prove that a version is older than the time, but that it is newer only without an outage.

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
const MIN_LATENCY_MARGIN_US: u64 = 1_000_000;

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
    /// Allows twice that delay, because its answer can refuse a version whose dates agree.
    refuting: AgeVerifier<'static>,
}

impl RestoreTime {
    pub fn new(client: &RecordClient, time: SystemTime, is_local: bool) -> Self {
        let micros = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
        let time = micros.try_into().unwrap_or(u64::MAX);
        Self { client: client.clone(), time, is_local, ages: OnceCell::new() }
    }

    /// Returns whether `header`, which must not be an amendment, was written before this time.
    pub async fn is_after(&self, header: &RecordHeader) -> ObjectResult<bool> {
        let is_older = self.compare_with_attested_age(header).await?;
        is_older
            .ok_or_else(|| ObjectError::AmbiguousDate { key: header.key.clone(), version: header.version })
    }

    /// Returns whether `header` is older than this time, or `None` if its dates and its attested age leave that open.
    async fn compare_with_attested_age(&self, header: &RecordHeader) -> Result<Option<bool>> {
        let (created_at, modified_at) = (header.request_id.created_at, header.modified_at);
        let time = if self.is_local { self.get_ages(&header.key).await?.time } else { self.time };
        // This client's wrong clock and a correct one give two times, and either clock can be the author's.
        let (min_time, max_time) = (time.min(self.time), time.max(self.time));
        let is_dated_older = modified_at < min_time;
        // Writers accept no request id that is wrong by this much.
        if created_at.abs_diff(time) > REQUEST_ID_RETENTION_US && (is_dated_older || created_at >= max_time) {
            return Ok(Some(is_dated_older));
        }
        let ages = self.get_ages(&header.key).await?;
        let are_dates_consistent = modified_at.saturating_sub(created_at) < CLOCK_TOLERANCE_US;
        if is_dated_older {
            let is_older = match are_dates_consistent {
                true => ages.refuting.determine_min_age(header).await? != Some(false),
                false => ages.lenient.has_min_age(header).await?,
            };
            return Ok(is_older.then_some(true));
        }
        let is_dated_newer = created_at >= max_time || (are_dates_consistent && min_time == max_time);
        // The caller can have taken the time from the version's wrong date, and then means to undo it.
        let is_near = min_time == max_time
            && match created_at.checked_sub(time) {
                Some(difference) => difference < CLOCK_TOLERANCE_US,
                None => are_dates_consistent || modified_at - time < DISPLAY_PRECISION_US,
            };
        // Such a time comes from a fast clock, so its age is unknown.
        if time > ages.max_correct_date {
            return Ok((is_dated_newer && is_near).then_some(false));
        }
        // The time is what a history shows for this version, which has inherited that date from another client.
        let shown_dates = [modified_at, modified_at - modified_at % DISPLAY_PRECISION_US];
        if is_dated_newer && created_at < time && shown_dates.contains(&time) {
            return Ok(Some(false));
        }
        if (ages.is_past || !(is_dated_newer && is_near)) && ages.strict.has_min_age(header).await? {
            if is_dated_newer && is_near && !self.confirm_attestation(ages, header).await? {
                return Ok(Some(false));
            }
            return Ok((!is_near).then_some(true));
        }
        if is_dated_newer || (is_near && modified_at == time) {
            return Ok(Some(false));
        }
        // A date in the future is wrong, so the author's date needs only a late attestation.
        let is_inherited = min_time == max_time && !is_near && modified_at > ages.max_correct_date;
        Ok((is_inherited && ages.lenient.has_min_age(header).await?).then_some(true))
    }

    /// Returns whether `header` is older than this time by more than the latency of its attestation. A member measures
    /// an age when the request arrives, so a delayed request also attests a slightly newer version.
    async fn confirm_attestation(&self, ages: &Ages, header: &RecordHeader) -> Result<bool> {
        let (environment, mut max_latency) = (self.client.environment(), MIN_LATENCY_MARGIN_US);
        loop {
            let started_at = environment.get_time();
            let is_attested = ages.strict.with_margin(max_latency).has_min_age(header).await?;
            if !is_attested || environment.get_time() - started_at <= max_latency {
                return Ok(is_attested);
            }
            max_latency *= 2;
        }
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
                refuting: create_verifier(age.saturating_sub(2 * delay)),
            })
        };
        self.ages.get_or_try_init(create_ages).await
    }
}
