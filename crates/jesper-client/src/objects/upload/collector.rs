//! Removes abandoned uploads. Ages decide only when that starts; writes make sure that no manifest follows.

use std::time::Duration;

use futures::{TryStreamExt, future};
use jesper_types::wire::Condition;
use jesper_types::{Key, Operation, RecordHeader, UPLOADS_NAMESPACE};

use super::completion::has_request;
use super::{ChunkKeys, Marker, OPEN_VERSION, State};
use crate::{AgeVerifier, Client, Environment, ObjectResult};

/// How long a manifest or a chunk can be in flight.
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
        let range = Key::get_namespace_range(UPLOADS_NAMESPACE);
        let headers = self.list_headers(self.lab(), range, u64::MAX, true);
        let headers: Vec<_> =
            headers.try_filter(|header| future::ready(!header.is_purge())).try_collect().await?;
        let mut results = Vec::new();
        for header in headers {
            results.push(self.collect_upload(&header, &ages).await);
        }
        results.into_iter().sum()
    }

    /// Advances the clean-up of the upload whose marker has the latest `header`. Returns the bytes removed.
    async fn collect_upload(&self, header: &RecordHeader, ages: &UploadAges<'_>) -> ObjectResult<u64> {
        let latest = Marker::from_header(header);
        let has_ended =
            !header.is_live || latest.as_ref().is_some_and(|marker| marker.state == State::Aborted);
        let is_idle = ages.idle.has_min_age(header).await?;
        if !has_ended && (!is_idle || latest.is_none()) {
            return Ok(0);
        }
        let page = self.read_saved_history(&header.key).await?;
        let marker = page.records.iter().find_map(|link| Marker::from_header(&link.header));
        let is_unchanged = page.get_latest().is_some_and(|latest| latest.header.version == header.version);
        let Some(marker) = marker.filter(|_| is_unchanged) else { return Ok(0) };
        let is_open = header.version == OPEN_VERSION;
        if is_open
            && !(self.are_chunks_idle(&ChunkKeys::new(&marker.key, marker.id), &ages.idle).await?
                && self.replace_marker(&marker, OPEN_VERSION, State::Aborted).await?)
        {
            return Ok(0);
        }
        let mut history = self.read_saved_history(&marker.key).await?;
        if let State::Closed(request_id) = marker.state {
            // Writers refuse an id from the future.
            let is_from_future = request_id.created_at > self.records.environment().get_wall_time();
            if !has_request(&history, request_id)
                && (is_from_future || !(has_ended || ages.closed_marker.has_min_age(header).await?))
            {
                return Ok(0);
            }
            let Some(final_history) = self.end_closed_upload(&marker, &page).await? else { return Ok(0) };
            history = final_history;
        }
        let byte_count = self.purge_unreferenced_chunks(&marker.key, marker.id, &history).await?;
        // A newly aborted marker stays for another period, which covers chunks that were still in flight.
        let is_marker_expired =
            if has_ended { is_idle && ages.aborted_marker.has_min_age(header).await? } else { !is_open };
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
}
