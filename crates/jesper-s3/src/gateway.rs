//! The supported S3 operations. `allowlist.rs` lists the parameters of each, and refuses all other requests.

use std::collections::HashSet;

use jesper_client::{Client, SnapshotCache};
use s3s::dto::*;
use s3s::{S3, S3Request, S3Response, S3Result};
use tokio::sync::RwLock;

use crate::allowlist::{BUCKET_ELEMENTS, COMPLETION_ELEMENTS, DELETE_ELEMENTS};
use crate::binary_keys::get_key_name;
use crate::buckets::Bucket;
use crate::checksums::{list_requested_algorithms, verify_checksums};
use crate::error::{IntoS3Result, SharedError};
use crate::keep_alive::{ResponseKind, allow_early_response};
use crate::xml_body::verify_xml_body;

pub(crate) struct Gateway {
    pub client: Client,
    /// The other labs' buckets that were proved to be shared.
    pub shared_buckets: RwLock<HashSet<Bucket>>,
    pub snapshots: SnapshotCache<SharedError>,
}

type Response<T> = S3Result<S3Response<T>>;

impl Gateway {
    pub fn new(client: Client) -> Self {
        Self { client, shared_buckets: RwLock::default(), snapshots: SnapshotCache::default() }
    }
}

#[async_trait::async_trait]
impl S3 for Gateway {
    async fn create_bucket(&self, request: S3Request<CreateBucketInput>) -> Response<CreateBucketOutput> {
        verify_xml_body(&request, BUCKET_ELEMENTS, &[])?;
        self.create_namespace(&request.input.bucket, &request.headers).await.map(build_empty_response)
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Response<HeadBucketOutput> {
        self.check_bucket(&request.input.bucket).await.map(build_empty_response)
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Response<GetBucketLocationOutput> {
        self.check_bucket(&request.input.bucket).await.map(build_empty_response)
    }

    async fn get_bucket_versioning(
        &self,
        request: S3Request<GetBucketVersioningInput>,
    ) -> Response<GetBucketVersioningOutput> {
        self.check_bucket(&request.input.bucket).await.map(build_empty_response)
    }

    async fn delete_bucket(&self, request: S3Request<DeleteBucketInput>) -> Response<DeleteBucketOutput> {
        let bucket = self.open_own_bucket(&request.input.bucket).await?;
        self.client.delete_namespace(&bucket.namespace).await.map(build_empty_response).map_s3_error()
    }

    async fn list_buckets(&self, request: S3Request<ListBucketsInput>) -> Response<ListBucketsOutput> {
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.list_namespaces(request.input).await.map(S3Response::new)
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Response<ListObjectsOutput> {
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.list_keys(request.input, &request.headers).await.map(S3Response::new)
    }

    async fn list_objects_v2(&self, request: S3Request<ListObjectsV2Input>) -> Response<ListObjectsV2Output> {
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.list_keys_v2(request.input, &request.headers).await.map(S3Response::new)
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Response<GetObjectOutput> {
        self.read_object(request).await
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Response<HeadObjectOutput> {
        self.describe_object(request).await
    }

    async fn get_object_tagging(
        &self,
        request: S3Request<GetObjectTaggingInput>,
    ) -> Response<GetObjectTaggingOutput> {
        self.get_object_info(&request.input.bucket, get_key_name(&request.extensions, &request.input.key))
            .await
            .map(drop)
            .map(build_empty_response)
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Response<PutObjectOutput> {
        self.write_object(request).await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Response<CopyObjectOutput> {
        allow_early_response(&request.extensions, ResponseKind::DocumentOrError);
        self.write_copy(request).await.map(S3Response::new)
    }

    async fn delete_object(&self, request: S3Request<DeleteObjectInput>) -> Response<DeleteObjectOutput> {
        let key = self
            .build_own_key(&request.input.bucket, get_key_name(&request.extensions, &request.input.key))
            .await?;
        let condition = self.resolve_write_condition(&key, &request.headers).await?;
        self.delete_key(&key, condition).await.map(build_empty_response)
    }

    async fn delete_objects(&self, request: S3Request<DeleteObjectsInput>) -> Response<DeleteObjectsOutput> {
        let digests =
            verify_xml_body(&request, DELETE_ELEMENTS, &list_requested_algorithms(&request.headers)?)?;
        verify_checksums(&request.headers, &digests)?;
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.delete_keys(request.input).await.map(S3Response::new)
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Response<CreateMultipartUploadOutput> {
        self.start_upload(request).await
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Response<UploadPartOutput> {
        self.write_part(request).await
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<UploadPartCopyInput>,
    ) -> Response<UploadPartCopyOutput> {
        allow_early_response(&request.extensions, ResponseKind::DocumentOrError);
        self.copy_part(request).await.map(S3Response::new)
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Response<CompleteMultipartUploadOutput> {
        verify_xml_body(&request, COMPLETION_ELEMENTS, &[])?;
        allow_early_response(&request.extensions, ResponseKind::DocumentOrError);
        self.finish_upload(request).await.map(S3Response::new)
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Response<AbortMultipartUploadOutput> {
        let upload =
            self.open_upload(&request.input.bucket, &request.input.key, &request.input.upload_id).await?;
        upload.abort().await.map(build_empty_response).map_s3_error()
    }

    async fn list_parts(&self, request: S3Request<ListPartsInput>) -> Response<ListPartsOutput> {
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.list_upload_parts(request.input).await.map(S3Response::new)
    }

    async fn list_multipart_uploads(
        &self,
        request: S3Request<ListMultipartUploadsInput>,
    ) -> Response<ListMultipartUploadsOutput> {
        allow_early_response(&request.extensions, ResponseKind::Document);
        self.list_uploads(request.input).await.map(S3Response::new)
    }
}

fn build_empty_response<T: Default>((): ()) -> S3Response<T> {
    S3Response::new(T::default())
}
