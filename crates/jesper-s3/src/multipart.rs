//! Multipart uploads. Their state is in the pool, so they survive a restart and can span gateways.

use std::collections::BTreeMap;

use futures::FutureExt;
use hyper::{HeaderMap, header};
use jesper_client::{Metadata, ObjectError, Part, PutOptions, StagedPart, Upload, UploadId};
use s3s::dto::{
    self, CompleteMultipartUploadInput, CompleteMultipartUploadOutput, CompletedPart, CopyPartResult,
    CreateMultipartUploadInput, CreateMultipartUploadOutput, ListPartsInput, ListPartsOutput,
    Part as ListedPart, UploadPartCopyInput, UploadPartCopyOutput, UploadPartInput, UploadPartOutput,
};
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use crate::attributes::{Attributes, ETAG, build_checksum_headers, collect_metadata, get_stored_etag};
use crate::body::HashedBody;
use crate::checksums::{
    Algorithm, CHECKSUM_TYPE, build_with_checksums, collect_upload_settings, combine_digests,
    combine_part_digests, get_upload_algorithm, list_checksums, list_requested_algorithms,
    verify_checksum_type, verify_checksums,
};
use crate::conditions::save_copy;
use crate::error::IntoS3Result;
use crate::gateway::Gateway;
use crate::keep_alive::{ResponseKind, allow_early_response};
use crate::listing::parse_page_limit;
use crate::read::stream_bytes;

const MAX_PART_NUMBER: u32 = 10_000;
/// The attribute of a part that was copied from the upload's own key. It holds the version of that key.
const SOURCE_VERSION: &str = "s3-source-version";

impl Gateway {
    pub async fn start_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> S3Result<S3Response<CreateMultipartUploadOutput>> {
        let S3Request { input, headers, .. } = request;
        let key = self.build_destination_key(&input.bucket, &input.key, &headers).await?;
        let mut metadata = collect_metadata(&headers, input.metadata);
        metadata.system.extend(collect_upload_settings(&headers)?);
        let upload = self
            .client
            .create_upload(&key, PutOptions { metadata, ..Default::default() })
            .await
            .map_s3_error()?;
        let output = CreateMultipartUploadOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(upload.id().to_string()),
            ..Default::default()
        };
        Ok(S3Response::with_headers(output, build_checksum_headers(&upload.metadata().system)))
    }

    pub async fn write_part(
        &self,
        request: S3Request<UploadPartInput>,
    ) -> S3Result<S3Response<UploadPartOutput>> {
        let S3Request { input, headers, trailing_headers, extensions, .. } = request;
        let upload = self.open_upload(&input.bucket, &input.key, &input.upload_id).await?;
        let algorithms = list_part_algorithms(&upload, &headers)?;
        let body = HashedBody::from_request(input.body, headers, trailing_headers, &algorithms);
        let (part, digests) = stage_part(&upload, input.part_number, body).await?;
        let mut headers = build_checksum_headers(&digests);
        let etag = get_stored_etag(&digests).map(|etag| etag.to_http_header()).transpose();
        headers.extend(etag.map_err(S3Error::internal_error)?.map(|etag| (header::ETAG, etag)));
        // A completion lists only saved parts, so an early response cannot confirm an object that lacks this one.
        allow_early_response(&extensions, ResponseKind::Headers(headers.clone()));
        save_part(part, input.part_number, digests).await?;
        Ok(S3Response::with_headers(UploadPartOutput::default(), headers))
    }

    pub async fn copy_part(&self, request: S3Request<UploadPartCopyInput>) -> S3Result<UploadPartCopyOutput> {
        let S3Request { input, headers, .. } = request;
        let upload = self.open_upload(&input.bucket, &input.key, &input.upload_id).await?;
        let source = self.open_copy_source(&input.copy_source, &headers).await?;
        let size = source.info.size;
        let bytes = match input.copy_source_range.as_deref().map(dto::Range::parse) {
            None => 0..size,
            Some(Ok(dto::Range::Int { first, last: Some(last) })) if last < size => first..last + 1,
            Some(_) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "x-amz-copy-source-range must be bytes=FIRST-LAST within {size} bytes"
                ));
            }
        };
        let body = HashedBody::new(stream_bytes(&source, bytes), &list_part_algorithms(&upload, &headers)?);
        let source_version = self.find_in_place_version(&input.copy_source, &source, upload.key());
        let (part, mut digests) = stage_part(&upload, input.part_number, body).await?;
        digests.extend(source_version.map(|version| (SOURCE_VERSION.into(), version.to_string())));
        save_part(part, input.part_number, digests.clone()).await?;
        let last_modified = Some(std::time::SystemTime::now().into());
        let result = build_with_checksums!(
            &digests,
            CopyPartResult { e_tag: get_stored_etag(&digests), last_modified }
        );
        Ok(UploadPartCopyOutput { copy_part_result: Some(result), ..Default::default() })
    }

    pub async fn finish_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> S3Result<CompleteMultipartUploadOutput> {
        let S3Request { input, headers, .. } = request;
        let attributes = match self.commit_parts(&input, &headers).await {
            // An earlier or concurrent attempt can have ended the upload, removed its parts or changed the key.
            Err(error) if error.status_code().is_some_and(|status| status.is_client_error()) => {
                self.find_completed_upload(&input, &headers).await?.ok_or(error)?
            }
            result => result?,
        };
        Ok(build_with_checksums!(
            &attributes,
            CompleteMultipartUploadOutput {
                bucket: Some(input.bucket),
                key: Some(input.key),
                e_tag: get_stored_etag(&attributes),
                checksum_type: attributes.get(CHECKSUM_TYPE).cloned().map(Into::into),
                ..Default::default()
            }
        ))
    }

    pub async fn list_upload_parts(&self, input: ListPartsInput) -> S3Result<ListPartsOutput> {
        let limit = parse_page_limit(input.max_parts)?;
        let upload = self.open_upload(&input.bucket, &input.key, &input.upload_id).await?;
        let saved_parts = upload.list_parts().await.map_s3_error()?;
        let mut remaining =
            saved_parts.iter().filter(|&(&number, _)| Some(number as i32) > input.part_number_marker);
        let describe_part = |(&number, part): (&u32, &Part)| {
            let (part_number, size) = (Some(number as i32), Some(part.size() as i64));
            let e_tag = get_stored_etag(&part.metadata.system);
            build_with_checksums!(
                &part.metadata.system,
                ListedPart { part_number, size, e_tag, last_modified: None }
            )
        };
        let parts: Vec<_> = remaining.by_ref().take(limit).map(describe_part).collect();
        Ok(ListPartsOutput {
            bucket: Some(input.bucket),
            key: Some(input.key),
            upload_id: Some(input.upload_id),
            max_parts: Some(limit as i32),
            part_number_marker: input.part_number_marker,
            is_truncated: Some(limit > 0 && remaining.next().is_some()),
            next_part_number_marker: parts.last().and_then(|part| part.part_number),
            parts: Some(parts),
            ..Default::default()
        })
    }

    pub async fn open_upload(&self, bucket_name: &str, name: &str, upload_id: &str) -> S3Result<Upload> {
        let key = self.build_own_key(bucket_name, name).await?;
        self.client.resume_upload(&key, parse_upload_id(upload_id)?).await.map_s3_error()
    }

    async fn commit_parts(
        &self,
        input: &CompleteMultipartUploadInput,
        headers: &HeaderMap,
    ) -> S3Result<Attributes> {
        let upload = self.open_upload(&input.bucket, &input.key, &input.upload_id).await?;
        let parts = select_parts(get_requested_parts(input)?, upload.list_parts().await.map_s3_error()?)?;
        let Metadata { user, system } = upload.metadata().clone();
        let system = combine_part_digests(system, &parts)
            .ok_or_else(|| s3_error!(InvalidPart, "a part was not uploaded through a gateway"))?;
        verify_object(input, headers, parts.iter().map(Part::size).sum(), &system)?;
        let condition = self.resolve_write_condition(upload.key(), headers).await?;
        let source_versions =
            parts.iter().filter_map(|part| part.metadata.system.get(SOURCE_VERSION)?.parse().ok());
        let save = |condition| {
            let metadata = Metadata { user, system: system.clone() };
            upload
                .complete(&parts, PutOptions { condition, metadata, visibility: None })
                .map(IntoS3Result::map_s3_error)
        };
        save_copy(condition, source_versions.min(), save).await.map(|_| system)
    }

    /// Returns the attributes of the object that the upload has saved, and fails if `input` describes another one.
    async fn find_completed_upload(
        &self,
        input: &CompleteMultipartUploadInput,
        headers: &HeaderMap,
    ) -> S3Result<Option<Attributes>> {
        let (key, id) =
            (self.build_own_key(&input.bucket, &input.key).await?, parse_upload_id(&input.upload_id)?);
        let result = self.client.find_completed_upload(&key, id).await;
        if let Err(ObjectError::LostChunk { .. }) = result {
            return Err(s3_error!(InvalidPart, "a part of upload {id} has lost a chunk; start a new upload"));
        }
        let Some(info) = result.map_s3_error()? else { return Ok(None) };
        let decode_etag = |part: &CompletedPart| hex::decode(part.e_tag.as_ref()?.as_strong()?).ok();
        let digests: Option<Vec<_>> = get_requested_parts(input)?.iter().map(decode_etag).collect();
        let attributes = info.metadata.system;
        if digests.is_none_or(|digests| attributes.get(ETAG) != Some(&combine_digests(ETAG, &digests))) {
            return Err(s3_error!(NoSuchUpload, "upload {id} was already completed with other parts"));
        }
        verify_object(input, headers, info.size, &attributes).map(|()| Some(attributes))
    }
}

fn parse_upload_id(text: &str) -> S3Result<UploadId> {
    text.parse().map_err(|_| s3_error!(NoSuchUpload, "{text:?} is not an upload id"))
}

/// Fails if the request expects another `size` or other checksums than the object's `attributes` have.
fn verify_object(
    input: &CompleteMultipartUploadInput,
    headers: &HeaderMap,
    size: u64,
    attributes: &Attributes,
) -> S3Result<()> {
    if let Some(expected) = input.mpu_object_size.filter(|&expected| expected != size as i64) {
        return Err(s3_error!(
            InvalidRequest,
            "x-amz-mp-object-size is {expected}, but the parts have {size} bytes"
        ));
    }
    verify_checksum_type(headers, attributes)?;
    verify_checksums(headers, attributes)
}

fn list_part_algorithms(upload: &Upload, headers: &HeaderMap) -> S3Result<Vec<Algorithm>> {
    Ok(list_requested_algorithms(headers)?
        .into_iter()
        .chain(get_upload_algorithm(&upload.metadata().system))
        .collect())
}

/// Returns the part with its verified digests.
async fn stage_part(
    upload: &Upload,
    number: i32,
    mut body: HashedBody,
) -> S3Result<(StagedPart, Attributes)> {
    if !(1..=MAX_PART_NUMBER).contains(&(number as u32)) {
        return Err(s3_error!(InvalidArgument, "partNumber is {number}; expected 1 to {MAX_PART_NUMBER}"));
    }
    let part = upload.stage_part(body.as_reader()).await.map_s3_error()?;
    Ok((part, body.verify_digests().await?))
}

async fn save_part(part: StagedPart, number: i32, system: Attributes) -> S3Result<()> {
    part.save(number as u32, &Metadata { system, ..Metadata::default() }).await.map(drop).map_s3_error()
}

fn get_requested_parts(input: &CompleteMultipartUploadInput) -> S3Result<&[CompletedPart]> {
    let requested =
        input.multipart_upload.as_ref().and_then(|list| list.parts.as_deref()).unwrap_or_default();
    if requested.is_empty() {
        return Err(s3_error!(MalformedXML, "the request lists no part"));
    }
    if !requested.is_sorted_by(|first, second| first.part_number < second.part_number) {
        return Err(s3_error!(InvalidPartOrder, "the part numbers are not strictly ascending"));
    }
    Ok(requested)
}

fn select_parts(requested: &[CompletedPart], mut saved_parts: BTreeMap<u32, Part>) -> S3Result<Vec<Part>> {
    let select_part = |expected: &CompletedPart| {
        let number = expected.part_number.unwrap_or_default();
        let part = saved_parts
            .remove(&(number as u32))
            .filter(|part| matches_digests(expected, &part.metadata.system));
        part.ok_or_else(|| {
            s3_error!(InvalidPart, "part {number} is not uploaded, or has another ETag or checksum")
        })
    };
    requested.iter().map(select_part).collect()
}

fn matches_digests(part: &CompletedPart, digests: &Attributes) -> bool {
    let checksums = [
        &part.checksum_crc32,
        &part.checksum_crc32c,
        &part.checksum_crc64nvme,
        &part.checksum_sha1,
        &part.checksum_sha256,
    ];
    part.e_tag == get_stored_etag(digests)
        && checksums
            .into_iter()
            .zip(list_checksums(digests))
            .all(|(expected, actual)| expected.is_none() || *expected == actual)
}
