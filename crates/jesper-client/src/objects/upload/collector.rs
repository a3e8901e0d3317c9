//! Removes abandoned uploads. Ages decide only when that starts; writes make sure that no manifest follows.

use std::time::Duration;

use futures::TryStreamExt;
use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::wire::Condition;
use jesper_types::{Key, Operation, RequestId};

use super::{ChunkKeys, PendingUpload, State};
use crate::{AgeVerifier, Client, Environment, Error, ObjectResult, ProvedPage, WriteOptions};

/// How long the completion of an upload can be repeated, and chunks can be in flight.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// The ages at which the steps of a clean-up are due.
struct UploadAges<'a> {
    idle: AgeVerifier<'a>,
    closed_marker: AgeVerifier<'a>,
    aborted_marker: AgeVerifier<'a>,
}

impl Client {
    /// Removes the chunks of this lab's uploads that are aborted or have been idle for `idle_timeout`.
    /// Returns the bytes removed. An upload that fails does not stop the others.
    pub async fn collect_uploads(&self, idle_timeout: Duration) -> ObjectResult<u64> {
        let aborted_age = if idle_timeout.is_zero() { idle_timeout } else { IN_FLIGHT_TIMEOUT };
        let ages = UploadAges {
            idle: AgeVerifier::new(&self.records, idle_timeout),
            closed_marker: AgeVerifier::new(&self.records, IN_FLIGHT_TIMEOUT),
            aborted_marker: AgeVerifier::new(&self.records, aborted_age),
        };
        let mut results = Vec::new();
        for upload in self.list_uploads(None).await? {
            results.push(self.collect_upload(&upload, &ages).await);
        }
        results.into_iter().sum()
    }

    /// Advances the clean-up of `upload`. Returns the bytes removed.
    async fn collect_upload(&self, upload: &PendingUpload, ages: &UploadAges<'_>) -> ObjectResult<u64> {
        let PendingUpload { marker, header } = upload;
        let is_idle = ages.idle.has_min_age(header).await?;
        if !is_idle && marker.state != State::Aborted {
            return Ok(0);
        }
        if marker.state == State::Open
            && !(self.are_chunks_idle(&ChunkKeys::new(&marker.key, marker.id), &ages.idle).await?
                && self.leave_open_state(marker, State::Aborted).await?)
        {
            return Ok(0);
        }
        let mut history = self.read_saved_history(&marker.key).await?;
        while let State::Closed(request_id) = marker.state
            && history.records.iter().all(|link| link.header.request_id != request_id)
        {
            // Writers refuse an id from the future.
            let is_from_future = request_id.created_at > self.records.environment().get_wall_time();
            if is_from_future || !ages.closed_marker.has_min_age(header).await? {
                return Ok(0);
            }
            if !is_enforced(Rule::CancelManifest) {
                break;
            }
            self.cancel_request(&marker.key, request_id, &history).await?;
            history = self.read_saved_history(&marker.key).await?;
        }
        let byte_count = self.purge_unreferenced_chunks(&marker.key, marker.id, &history).await?;
        // A newly aborted marker stays for another period, which covers chunks that were still in flight.
        let is_marker_expired = match marker.state {
            State::Open => false,
            State::Closed(_) => true,
            State::Aborted => is_idle && ages.aborted_marker.has_min_age(header).await?,
        };
        if is_marker_expired {
            self.write_record(&marker.build_key(), Operation::Purge, Condition::Always).await?;
        }
        Ok(byte_count)
    }

    async fn are_chunks_idle(
        &self,
        chunk_keys: &ChunkKeys,
        idle_age: &AgeVerifier<'_>,
    ) -> ObjectResult<bool> {
        // The first listing can be older than the attestations, if this process was paused in between.
        for _ in 0..2 {
            let mut chunks = self.list_chunks(chunk_keys);
            while let Some(chunk) = chunks.try_next().await? {
                if !idle_age.has_min_age(&chunk).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Uses `request_id` for a write to `key` that changes no value. An id applies at most once, so a delayed
    /// manifest then never does. A concurrent write can prevent that, so the caller must read the history again.
    async fn cancel_request(
        &self,
        key: &Key,
        request_id: RequestId,
        history: &ProvedPage,
    ) -> ObjectResult<()> {
        let (operation, condition) = match history.get_latest() {
            Some(_) => (Operation::Expire { versions: Vec::new(), byte_count: 0 }, Condition::Always),
            None => (Operation::Delete, Condition::Version(0)),
        };
        debug_assert!(condition.is_cancellation(&operation));
        let options = WriteOptions { condition, request_id: Some(request_id), is_retry: true };
        match self.records.write(key.clone(), operation, options).await {
            Ok(_) => Ok(()),
            Err(Error::Conflict { version: 1.. }) if condition != Condition::Always => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
