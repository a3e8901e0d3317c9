//! Removes abandoned uploads. Ages decide only when that starts; writes make sure that no manifest follows.
//!
//! A possible loss of a marker's shard can remove the only record of a manifest's request id. No write can then
//! cancel that manifest, so the upload is *uncertain*: only the operator knows that its uploader has ended.

use std::time::Duration;

use futures::{TryStreamExt, future};
use jesper_types::wire::Condition;
use jesper_types::{Key, Operation, RecordHeader, UPLOADS_NAMESPACE, list_possible_losses};

use super::completion::has_request;
use super::{ManifestIndex, Marker, OPEN_VERSION, State};
use crate::objects::manifest::ChunkName;
use crate::{AgeVerifier, Client, Environment, ObjectResult, ProvedPage};

/// How long a manifest or a chunk can be in flight.
const IN_FLIGHT_TIMEOUT: Duration = Duration::from_secs(10 * 60);

/// What one pass over the uploads did.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadReport {
    /// The stored bytes that it removed.
    pub byte_count: u64,
    /// The uploads that it kept, because their manifests can be in flight since before a possible loss.
    pub uncertain_count: u64,
}

/// Selects what happens to an upload that was unfinished during a possible loss of its marker's shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UncertainUploads {
    Keep,
    /// If its uploader still runs, that can save a version without chunks.
    Remove,
}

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
        Ok(self.collect_uploads_with(idle_timeout, UncertainUploads::Keep).await?.byte_count)
    }

    /// As [`Self::collect_uploads`], with a `policy` for the uploads that a possible loss has interrupted.
    pub async fn collect_uploads_with(
        &self,
        idle_timeout: Duration,
        policy: UncertainUploads,
    ) -> ObjectResult<UploadReport> {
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
            results.push(self.collect_upload(&header, &ages, policy).await);
        }
        let mut report = UploadReport::default();
        for result in results {
            match result? {
                Some(byte_count) => report.byte_count += byte_count,
                None => report.uncertain_count += 1,
            }
        }
        Ok(report)
    }

    /// Advances the clean-up of the upload whose marker has the latest `header`. Returns the bytes removed,
    /// or `None` if it keeps an uncertain upload.
    async fn collect_upload(
        &self,
        header: &RecordHeader,
        ages: &UploadAges<'_>,
        policy: UncertainUploads,
    ) -> ObjectResult<Option<u64>> {
        let latest = Marker::from_header(header);
        let has_ended =
            !header.is_live || latest.as_ref().is_some_and(|marker| marker.state == State::Aborted);
        let is_idle = ages.idle.has_min_age(header).await?;
        if !has_ended && (!is_idle || latest.is_none()) {
            return Ok(Some(0));
        }
        let page = self.read_saved_history(&header.key).await?;
        let marker = page.records.iter().find_map(|link| Marker::from_header(&link.header));
        let is_unchanged = page.get_latest().is_some_and(|latest| latest.header.version == header.version);
        let Some(marker) = marker.filter(|_| is_unchanged) else { return Ok(Some(0)) };
        let keeps_uncertain = policy == UncertainUploads::Keep;
        // Its marker stays too, because that of a snapshot suspends retention.
        if keeps_uncertain
            && self.has_loss_before_end(&page)
            && marker.find_manifest(&self.read_manifest_index(&marker.key).await?).is_none()
        {
            return Ok(None);
        }
        let is_open = header.version == OPEN_VERSION;
        if is_open
            && !(self.are_chunks_idle(&marker, &ages.idle).await?
                && self.replace_marker(&marker, OPEN_VERSION, State::Aborted).await?)
        {
            return Ok(Some(0));
        }
        let mut history = self.read_saved_history(&marker.key).await?;
        if let State::Closed(request_id) = marker.state {
            // Writers refuse an id from the future.
            let is_from_future = request_id.created_at > self.records.environment().get_wall_time();
            if !has_request(&history, request_id)
                && (is_from_future || !(has_ended || ages.closed_marker.has_min_age(header).await?))
            {
                return Ok(Some(0));
            }
            let Some(final_history) = self.end_closed_upload(&marker, &page).await? else {
                return Ok(Some(0));
            };
            history = final_history;
        }
        // The loss can follow the read of `page`, and precede the write that has ended the upload.
        if keeps_uncertain && self.is_upload_uncertain(&marker, &history).await? {
            return Ok(None);
        }
        let byte_count =
            self.purge_unreferenced_chunks(&marker, &ManifestIndex::from_history(&history)).await?;
        // A newly aborted marker stays for another period, which covers chunks that were still in flight.
        let is_marker_expired =
            if has_ended { is_idle && ages.aborted_marker.has_min_age(header).await? } else { !is_open };
        if is_marker_expired {
            self.write_record(&marker.build_key(), Operation::Purge, Condition::Always).await?;
        }
        Ok(Some(byte_count))
    }

    /// Returns whether a manifest can still follow `history`, which is that of the key of `marker`. This client
    /// must have written or read the version of the marker that ends the upload.
    pub(super) async fn is_upload_uncertain(
        &self,
        marker: &Marker,
        history: &ProvedPage,
    ) -> ObjectResult<bool> {
        let key = marker.build_key();
        if self.records.find_known_loss(&key).is_none() || marker.find_saved_manifest(history).is_some() {
            return Ok(false);
        }
        Ok(self.has_loss_before_end(&Box::pin(self.read_saved_history(&key)).await?))
    }

    /// Returns whether a possible loss follows the first version of the marker with the history `page`, and
    /// precedes its abort or deletion.
    fn has_loss_before_end(&self, page: &ProvedPage) -> bool {
        let mut headers = page.records.iter().rev().map(|link| &link.header);
        let first = headers.next();
        let end = headers
            .find(|header| Marker::from_header(header).is_none_or(|marker| marker.state == State::Aborted));
        list_possible_losses(&self.records.get_lineage(&page.shard.id)).iter().any(|loss| {
            first.is_none_or(|first| !loss.precedes_version(first))
                && end.is_none_or(|end| loss.precedes_version(end))
        })
    }

    async fn are_chunks_idle(&self, marker: &Marker, idle_age: &AgeVerifier<'_>) -> ObjectResult<bool> {
        let (chunk_keys, part_id) = (marker.build_chunk_keys(), marker.get_only_part_id());
        let is_foreign =
            |name: Option<ChunkName>| part_id.is_some_and(|id| name.is_none_or(|name| name.part_id != id));
        // The first listing can be older than the attestations, if this process was paused in between.
        for _ in 0..2 {
            let mut chunks = self.list_chunks_except(&chunk_keys, is_foreign);
            while let Some(chunk) = chunks.try_next().await? {
                if !idle_age.has_min_age(&chunk).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
