//! Buckets: `NAMESPACE` is one of this lab's namespaces, and `OWNER.NAMESPACE` another lab's shared one.
//! With the suffix `@SNAPSHOT` a bucket is that snapshot. boto3 refuses an `@`, so `OWNER.NAMESPACE.SNAPSHOT` is one too.

use hyper::HeaderMap;
use jesper_client::{ObjectError, ObjectView, Snapshot, Visibility};
use jesper_types::{Key, LabId};
use s3s::dto::{self, ListBucketsInput, ListBucketsOutput};
use s3s::validation::NameValidation;
use s3s::{S3Result, s3_error};

use crate::attributes::get_header;
use crate::error::IntoS3Result;
use crate::gateway::Gateway;

pub(crate) struct BucketNames;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Bucket {
    pub owner: LabId,
    pub namespace: String,
    pub snapshot: Option<String>,
}

impl NameValidation for BucketNames {
    fn validate_bucket_name(&self, name: &str) -> bool {
        split_name(name).is_ok()
    }
}

impl Bucket {
    pub fn build_key(&self, name: impl AsRef<[u8]>) -> S3Result<Key> {
        Key::new(&self.namespace, name).map_s3_error()
    }
}

impl Gateway {
    /// Returns a bucket that exists and that this lab may read, with its objects.
    pub async fn open_view(&self, name: &str) -> S3Result<(Bucket, ObjectView)> {
        let bucket = self.resolve_bucket(name).await?;
        let view = match &bucket.snapshot {
            Some(snapshot_name) => ObjectView::Snapshot(self.open_snapshot(&bucket, snapshot_name).await?),
            None => {
                self.check_namespace(name, &bucket).await?;
                ObjectView::Current { client: Box::new(self.client.clone()), owner: bucket.owner }
            }
        };
        Ok((bucket, view))
    }

    async fn open_snapshot(&self, bucket: &Bucket, name: &str) -> S3Result<Snapshot> {
        let snapshot = Box::pin(self.snapshots.open_snapshot(&self.client, bucket.owner, name)).await?;
        match snapshot.has_namespace(&bucket.namespace).await.map_s3_error()? {
            true => Ok(snapshot),
            false => Err(match &snapshot.info().namespace {
                Some(namespace) => {
                    s3_error!(NoSuchBucket, "snapshot {name:?} covers only namespace {namespace}")
                }
                None => {
                    s3_error!(NoSuchBucket, "snapshot {name:?} has no key of namespace {}", bucket.namespace)
                }
            }),
        }
    }

    /// A visibility never changes, so it is cached.
    async fn check_namespace(&self, name: &str, bucket: &Bucket) -> S3Result<()> {
        if bucket.owner == self.client.lab() {
            self.client.get_visibility(&bucket.namespace).await.map_s3_error()?;
        } else if !self.shared_buckets.read().await.contains(bucket) {
            self.check_bucket(name).await?;
            self.shared_buckets.write().await.insert(bucket.clone());
        }
        Ok(())
    }

    pub async fn open_own_bucket(&self, name: &str) -> S3Result<Bucket> {
        self.require_ownership(self.open_view(name).await?.0)
    }

    pub async fn build_own_key(&self, bucket_name: &str, name: impl AsRef<[u8]>) -> S3Result<Key> {
        self.open_own_bucket(bucket_name).await?.build_key(name)
    }

    /// As [`Self::build_own_key`], for a request whose `headers` can name the ACL of a new object.
    pub async fn build_destination_key(
        &self,
        bucket_name: &str,
        name: &str,
        headers: &HeaderMap,
    ) -> S3Result<Key> {
        let key = self.build_own_key(bucket_name, name).await?;
        self.check_acl(key.namespace(), headers).await.map(|()| key)
    }

    /// Checks with a fresh read that the bucket exists and that this lab may read it.
    pub async fn check_bucket(&self, name: &str) -> S3Result<()> {
        let bucket = self.resolve_bucket(name).await?;
        if let Some(snapshot_name) = &bucket.snapshot {
            // A deleted snapshot refuses the reads of its keys, but the bucket itself is absent.
            return self.open_snapshot(&bucket, snapshot_name).await.map(drop).map_err(|error| {
                match error.code() {
                    s3s::S3ErrorCode::InvalidObjectState => {
                        s3_error!(NoSuchBucket, "snapshot {snapshot_name:?} is deleted")
                    }
                    _ => error,
                }
            });
        }
        let Bucket { owner, namespace, .. } = bucket;
        let visibility = self.client.read_visibility(owner, &namespace).await.map_s3_error()?;
        if owner != self.client.lab() && visibility == Visibility::Private {
            return Err(s3_error!(AccessDenied, "bucket {name} is another lab's private namespace"));
        }
        Ok(())
    }

    /// Creates a private namespace, unless the name exists with either visibility.
    pub async fn create_namespace(&self, name: &str, headers: &HeaderMap) -> S3Result<()> {
        let Bucket { owner, namespace, .. } = self.require_ownership(self.resolve_bucket(name).await?)?;
        let result = match self.client.get_namespace(owner, &namespace).await {
            Err(ObjectError::NamespaceNotFound(_)) => {
                self.client.create_namespace(&namespace, Visibility::Private).await
            }
            result => result,
        };
        result.map_s3_error()?;
        self.check_acl(&namespace, headers).await
    }

    pub async fn list_namespaces(&self, input: ListBucketsInput) -> S3Result<ListBucketsOutput> {
        let mut namespaces = self.client.list_namespaces(self.client.lab()).await.map_s3_error()?;
        let prefix = input.prefix.as_deref().unwrap_or_default();
        namespaces.retain(|namespace| {
            namespace.name.starts_with(prefix) && Some(&namespace.name) > input.continuation_token.as_ref()
        });
        let limit = input.max_buckets.map_or(usize::MAX, |limit| limit.max(1) as usize);
        let continuation_token = (namespaces.len() > limit).then(|| namespaces[limit - 1].name.clone());
        let buckets = namespaces.into_iter().take(limit).map(|namespace| dto::Bucket {
            name: Some(namespace.name),
            creation_date: Some(namespace.created_at.into()),
            bucket_region: None,
        });
        Ok(ListBucketsOutput {
            buckets: Some(buckets.collect()),
            continuation_token,
            prefix: input.prefix,
            owner: None,
        })
    }

    /// Fails if `headers` ask for privacy in a `namespace` of this lab that every lab can read.
    async fn check_acl(&self, namespace: &str, headers: &HeaderMap) -> S3Result<()> {
        if get_header(headers, "x-amz-acl").as_deref() == Some("private")
            && self.client.get_visibility(namespace).await.map_s3_error()? == Visibility::Shared
        {
            return Err(s3_error!(
                NotImplemented,
                "x-amz-acl is private, but every lab can read the shared namespace {namespace}; send no ACL, or \
                 bucket-owner-full-control (in rclone: --s3-acl bucket-owner-full-control)"
            ));
        }
        Ok(())
    }

    async fn resolve_bucket(&self, name: &str) -> S3Result<Bucket> {
        let (owner_name, namespace, snapshot) = split_name(name)?;
        let owner = match owner_name {
            Some(owner_name) => self.client.records().resolve_lab(owner_name).await.map_s3_error()?,
            None => self.client.lab(),
        };
        // A client takes two names for two buckets, so a move between them would delete the objects.
        if owner_name.is_some() && snapshot.is_none() && owner == self.client.lab() {
            return Err(s3_error!(
                AccessDenied,
                "bucket {name} belongs to this gateway's lab, so its name is {namespace}"
            ));
        }
        Ok(Bucket { owner, namespace: namespace.into(), snapshot: snapshot.map(String::from) })
    }

    fn require_ownership(&self, bucket: Bucket) -> S3Result<Bucket> {
        if let Some(name) = &bucket.snapshot {
            return Err(s3_error!(AccessDenied, "snapshot {name:?} is read-only"));
        }
        if bucket.owner != self.client.lab() {
            return Err(s3_error!(
                AccessDenied,
                "namespace {} belongs to another lab and is read-only",
                bucket.namespace
            ));
        }
        Ok(bucket)
    }
}

pub(crate) fn is_snapshot_name(bucket_name: &str) -> bool {
    matches!(split_name(bucket_name), Ok((_, _, Some(_))))
}

/// Returns the owner, the namespace and the snapshot.
fn split_name(name: &str) -> S3Result<(Option<&str>, &str, Option<&str>)> {
    let (owner, rest) = match name.split_once('.') {
        Some((owner, rest)) if !owner.contains('@') => (Some(owner), rest),
        _ => (None, name),
    };
    let (namespace, snapshot) =
        rest.split_once(['@', '.']).map_or((rest, None), |(namespace, snapshot)| (namespace, Some(snapshot)));
    if snapshot == Some("") || namespace.starts_with('_') || Key::new(namespace, "").is_err() {
        return Err(s3_error!(InvalidBucketName, "bucket {name:?} names a reserved or invalid namespace"));
    }
    Ok((owner, namespace, snapshot))
}
