//! PutObject, CopyObject and deletion.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use jesper_client::{Error, ObjectError, PutOptions, Saved};
use jesper_types::Key;
use jesper_types::wire::Condition;
use s3s::dto::{
    self, CopyObjectInput, CopyObjectOutput, CopyObjectResult, DeleteObjectsInput, DeleteObjectsOutput,
    DeletedObject, ETag, MetadataDirective, ObjectIdentifier, PutObjectInput, PutObjectOutput,
};
use s3s::{S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use crate::access::refuse_version_id;
use crate::attributes::{
    Attributes, CHECKSUM_PREFIX, ETAG, build_checksum_headers, collect_metadata, get_stored_etag,
};
use crate::body::HashedBody;
use crate::buckets::Bucket;
use crate::checksums::{build_with_checksums, list_requested_algorithms};
use crate::conditions::save_copy;
use crate::error::IntoS3Result;
use crate::gateway::Gateway;
use crate::read::stream_bytes;

const MAX_BULK_DELETE_KEYS: usize = 1000;
const MAX_DELETES_IN_FLIGHT: usize = 128;

impl Gateway {
    pub async fn write_object(
        &self,
        request: S3Request<PutObjectInput>,
    ) -> S3Result<S3Response<PutObjectOutput>> {
        let S3Request { input, headers, trailing_headers, .. } = request;
        let key = self.build_destination_key(&input.bucket, &input.key, &headers).await?;
        let condition = self.resolve_write_condition(&key, &headers).await?;
        let (metadata, algorithms) =
            (collect_metadata(&headers, input.metadata), list_requested_algorithms(&headers)?);
        let body = HashedBody::from_request(input.body, headers, trailing_headers, &algorithms);
        let (_, digests) =
            self.save_body(&key, body, PutOptions { condition, metadata, visibility: None }).await?;
        let output = PutObjectOutput { e_tag: get_stored_etag(&digests), ..Default::default() };
        Ok(S3Response::with_headers(output, build_checksum_headers(&digests)))
    }

    /// Keys never share chunks, so a copy to another key streams the value through the gateway.
    pub async fn write_copy(&self, request: S3Request<CopyObjectInput>) -> S3Result<CopyObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let key = self.build_destination_key(&input.bucket, &input.key, &headers).await?;
        let condition = self.resolve_write_condition(&key, &headers).await?;
        let source = self.open_copy_source(&input.copy_source, &headers).await?;
        let mut metadata = match input.metadata_directive.as_ref().map(MetadataDirective::as_str) {
            None | Some(MetadataDirective::COPY) => source.info.metadata.clone(),
            Some(MetadataDirective::REPLACE) => collect_metadata(&headers, input.metadata),
            Some(other) => {
                return Err(s3_error!(
                    InvalidArgument,
                    "the metadata directive is {other:?}; expected COPY or REPLACE"
                ));
            }
        };
        metadata.system.retain(|name, _| !name.starts_with(CHECKSUM_PREFIX));
        let mut algorithms = list_requested_algorithms(&headers)?;
        if algorithms.is_empty() {
            algorithms = list_requested_algorithms(&build_checksum_headers(&source.info.metadata.system))?;
        }
        let source_version = self.find_in_place_version(&input.copy_source, &source, &key);
        let mut stored_digests = source.info.metadata.system.clone();
        stored_digests.retain(|name, _| name == ETAG || name.starts_with(CHECKSUM_PREFIX));
        let keeps_digests = source_version.is_some()
            && stored_digests.contains_key(ETAG)
            && list_requested_algorithms(&headers)?
                .iter()
                .all(|algorithm| stored_digests.contains_key(*algorithm));
        let save = async |condition| {
            let mut options = PutOptions { condition, metadata, visibility: None };
            if keeps_digests && let Some(staged) = source.stage_append(&[][..]).await.map_s3_error()? {
                options.metadata.system.extend(stored_digests.clone());
                return Ok((staged.commit(options).await.map_s3_error()?, stored_digests));
            }
            self.save_body(
                &key,
                HashedBody::new(stream_bytes(&source, 0..source.info.size), &algorithms),
                options,
            )
            .await
        };
        let (saved, digests) = save_copy(condition, source_version, save).await?;
        let last_modified =
            Some((SystemTime::UNIX_EPOCH + Duration::from_micros(saved.header.modified_at)).into());
        let result = build_with_checksums!(
            &digests,
            CopyObjectResult { e_tag: get_stored_etag(&digests), last_modified, checksum_type: None }
        );
        Ok(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
    }

    /// As in S3, deleting an absent key succeeds. It writes no tombstone.
    pub async fn delete_key(&self, key: &Key, condition: Condition) -> S3Result<()> {
        let is_unconditional = condition == Condition::Always;
        match self.client.delete_if(key, if is_unconditional { Condition::Live } else { condition }).await {
            Err(ObjectError::Record(Error::Conflict { .. })) if is_unconditional => Ok(()),
            result => result.map(drop).map_s3_error(),
        }
    }

    pub async fn delete_keys(&self, input: DeleteObjectsInput) -> S3Result<DeleteObjectsOutput> {
        let key_count = input.delete.objects.len();
        if key_count > MAX_BULK_DELETE_KEYS {
            return Err(s3_error!(
                MalformedXML,
                "the request has {key_count} keys; the limit is {MAX_BULK_DELETE_KEYS}"
            ));
        }
        let bucket = &self.open_own_bucket(&input.bucket).await?;
        let mut results = stream::iter(input.delete.objects)
            .map(|object| async move { (self.delete_listed_object(bucket, &object).await, Some(object.key)) })
            .buffered(MAX_DELETES_IN_FLIGHT);
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        while let Some((result, key)) = results.next().await {
            match result {
                Ok(()) if input.delete.quiet == Some(true) => {}
                Ok(()) => deleted.push(DeletedObject { key, ..Default::default() }),
                // Clients retry a failed request, but many ignore the errors inside a successful one.
                Err(error) if *error.code() == S3ErrorCode::ServiceUnavailable => return Err(error),
                Err(error) => errors.push(dto::Error {
                    code: Some(error.code().as_str().into()),
                    message: error.message().map(String::from),
                    key,
                    version_id: None,
                }),
            }
        }
        Ok(DeleteObjectsOutput { deleted: Some(deleted), errors: Some(errors), ..Default::default() })
    }

    async fn delete_listed_object(&self, bucket: &Bucket, object: &ObjectIdentifier) -> S3Result<()> {
        refuse_version_id(object.version_id.as_deref())?;
        if object.size.is_some() || object.last_modified_time.is_some() {
            return Err(s3_error!(NotImplemented, "the only supported condition of a delete is the ETag"));
        }
        let key = bucket.build_key(&object.key)?;
        let condition = match &object.e_tag {
            Some(ETag::Strong(etag)) => self.resolve_etag_condition(&key, etag).await?,
            Some(ETag::Weak(etag)) => {
                return Err(s3_error!(PreconditionFailed, "the weak ETag W/{etag:?} matches no object"));
            }
            None => Condition::Always,
        };
        self.delete_key(&key, condition).await
    }

    /// Makes `body` visible under `key` only after its digests are verified. Returns those digests.
    async fn save_body(
        &self,
        key: &Key,
        mut body: HashedBody,
        mut options: PutOptions,
    ) -> S3Result<(Saved, Attributes)> {
        let staged = self.client.stage_stream(key, body.as_reader(), &options).await.map_s3_error()?;
        match body.verify_digests().await {
            Ok(digests) => {
                options.metadata.system.extend(digests.clone());
                Ok((staged.commit(options).await.map_s3_error()?, digests))
            }
            Err(error) => {
                // If this fails too, the upload expires.
                let _ = staged.discard().await;
                Err(error)
            }
        }
    }
}
