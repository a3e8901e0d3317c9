//! Decides whether a version was saved before the time that a restoration names.
//!
//! A version's dates come from clients' clocks. Writers bound only how far those are ahead, so a date never shows
//! that a version is older than the time. The age that the shard's members attest does, but it can be too low.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use jesper_types::{Key, MAX_CLOCK_SKEW_US, RecordHeader};
use tokio::sync::OnceCell;

use super::{ObjectError, ObjectResult, RestoreTarget};
use crate::{AgeVerifier, Environment, RecordClient, Result};

/// Dates within this interval share one request to each shard.
const DATE_CHECK_INTERVAL_US: i128 = 60_000_000;

pub(super) struct RestoreTime {
    client: RecordClient,
    /// Microseconds since the epoch.
    time: i128,
    clock: Clock,
    bounds: OnceCell<Bounds>,
    /// By the instant before which each attests commits: see [`Self::is_date_disproved`].
    date_verifiers: parking_lot::Mutex<BTreeMap<i128, Arc<AgeVerifier<'static>>>>,
}

/// The clock on which a time was read.
#[derive(Clone, Copy, PartialEq)]
enum Clock {
    Local,
    /// This client's or the pool's. A version must be on the same side of both readings.
    Unknown,
    /// That of the versions' own dates.
    History,
}

/// The earliest and the latest instant that the time can mean.
struct Bounds {
    earliest: AgeVerifier<'static>,
    latest: AgeVerifier<'static>,
    /// The latest instant on the pool's clocks.
    latest_date: i128,
    /// A time on the pool's clocks minus this is the earliest instant that it can mean.
    pool_offset: i128,
}

impl RestoreTime {
    /// Returns `None` unless `target` names a time.
    pub fn from_target(client: &RecordClient, target: RestoreTarget) -> Option<Self> {
        let (time, clock) = match target {
            RestoreTarget::Before(time) => (time, Clock::Unknown),
            RestoreTarget::BeforeLocalTime(time) => (time, Clock::Local),
            RestoreTarget::DatedBefore(time) => (time, Clock::History),
            RestoreTarget::Previous | RestoreTarget::Undeleted | RestoreTarget::Version(_) => return None,
        };
        let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i128;
        Some(Self {
            client: client.clone(),
            time,
            clock,
            bounds: OnceCell::new(),
            date_verifiers: Default::default(),
        })
    }

    /// Returns whether `header`, which must not be an amendment, was saved before this time.
    pub async fn is_after(&self, header: &RecordHeader) -> ObjectResult<bool> {
        if self.clock == Clock::History {
            return Ok(i128::from(header.modified_at) < self.time);
        }
        let Bounds { earliest, latest, latest_date, pool_offset } =
            self.bounds.get_or_try_init(|| self.measure_bounds(&header.key)).await?;
        let is_older = earliest.determine_min_age(header).await?;
        if is_older == Some(true) {
            return Ok(true);
        }
        let lead = i128::from(header.request_id.created_at) - latest_date;
        // A clock can be fast by the skew, and members can learn of a commit late. So within it both must agree.
        if lead >= 0 && is_older == Some(false) && latest.determine_min_age(header).await? == Some(false)
            || lead >= MAX_CLOCK_SKEW_US.into() && !self.is_date_disproved(header, *pool_offset).await?
        {
            return Ok(false);
        }
        Err(ObjectError::AmbiguousDate { key: header.key.clone(), version: header.version })
    }

    /// Returns whether the date of `header` is more than the skew ahead of the present, or of the time since which
    /// members have held its commit. Several labs' clocks were then wrong, so that date bounds nothing.
    async fn is_date_disproved(&self, header: &RecordHeader, pool_offset: i128) -> Result<bool> {
        let instant = i128::from(header.request_id.created_at) - i128::from(MAX_CLOCK_SKEW_US) - pool_offset;
        let instant = instant - instant.rem_euclid(DATE_CHECK_INTERVAL_US);
        let create_verifier = || {
            let [verifier, _] = AgeVerifier::from_instants(&self.client, instant, instant);
            Arc::new(verifier)
        };
        let verifier = self.date_verifiers.lock().entry(instant).or_insert_with(create_verifier).clone();
        Box::pin(verifier.has_min_age(header)).await
    }

    async fn measure_bounds(&self, key: &Key) -> Result<Bounds> {
        let environment = self.client.environment();
        let sent_at = i128::from(environment.get_time());
        let local_instant = sent_at + self.time - i128::from(environment.get_wall_time());
        let pool_time = i128::from(Box::pin(self.client.read_pool_time(key)).await?);
        let (mut earliest, mut latest) = (local_instant, local_instant);
        if self.clock == Clock::Unknown {
            // The pool's clocks showed `pool_time` at some instant during the request.
            earliest = earliest.min(sent_at + self.time - pool_time);
            latest = latest.max(i128::from(environment.get_time()) + self.time - pool_time);
        }
        let latest_date = pool_time + latest - sent_at;
        let [earliest, latest] = AgeVerifier::from_instants(&self.client, earliest, latest);
        Ok(Bounds { earliest, latest, latest_date, pool_offset: pool_time - sent_at })
    }
}
