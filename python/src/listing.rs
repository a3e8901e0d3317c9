//! Listings of a prefix, in the current state or in a snapshot.

use std::path::PathBuf;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use jesper_client::{Address, DirectoryEntry, ObjectView, ProofClaim, RangeProof};
use jesper_types::{Key, KeyRange, LabId};

use crate::arguments::{KeyText, ReadArgument, create_exclusion_error, define_arguments};
use crate::connection::Connection;
use crate::error::{Failure, Result};
use crate::results::ObjectInfo;

const MAX_SNAPSHOT_BATCH_ENTRIES: usize = 1000;

type Batches = BoxStream<'static, Result<Vec<jesper_client::ObjectInfo>>>;

define_arguments! {
    Bounds { start: Option<KeyText>, end: Option<KeyText>, limit: Option<u64> }
}

impl Connection {
    /// The stream writes the proof file before it ends.
    pub async fn list_prefix(
        self: Arc<Self>,
        source: ReadArgument,
        Bounds(start, end, limit): Bounds,
        snapshot: Option<String>,
        proof_path: Option<PathBuf>,
    ) -> Result<BoxStream<'static, Result<Vec<ObjectInfo>>>> {
        let (Address { owner: owner_name, key: prefix }, snapshot) = source.resolve_snapshot(snapshot)?;
        let build_bound =
            |KeyText(name)| Key::new(prefix.namespace(), name).map(|key| key.as_bytes().to_vec());
        let (start, end) = (start.map(build_bound).transpose()?, end.map(build_bound).transpose()?);
        let range = KeyRange::prefix(prefix.as_bytes())
            .intersect(&KeyRange { start: start.unwrap_or_default(), end });
        let owner = self.resolve_owner(Some(&owner_name)).await?;
        let batches = match proof_path {
            None => self.list_range(owner, range, limit.unwrap_or(u64::MAX), snapshot.as_deref()).await?,
            Some(_) if snapshot.is_some() => return Err(create_exclusion_error("snapshot", "proof")),
            Some(_) if range.is_empty() || limit == Some(0) => {
                return Err(Failure::from_invalid_argument(
                    "proof needs a non-empty key range: check start, end and limit",
                ));
            }
            Some(path) => {
                self.clone().list_with_proof(owner, RangeProof { range, limit, pages: Vec::new() }, path)
            }
        };
        let describe_batch = move |infos| {
            let (connection, address_snapshot) = (self.clone(), snapshot.clone());
            async move { Ok(connection.describe_listing(infos, &address_snapshot).await) }
        };
        Ok(batches.and_then(describe_batch).boxed())
    }

    /// Returns the objects whose keys have no `/` after the prefix, and the other keys' distinct prefixes up to that
    /// `/`. It seeks past the keys of each such subdirectory.
    pub async fn list_directory(
        &self,
        source: ReadArgument,
        snapshot: Option<String>,
    ) -> Result<(Vec<ObjectInfo>, Vec<KeyText>)> {
        let (Address { owner, key: prefix }, snapshot) = source.resolve_snapshot(snapshot)?;
        let owner = self.resolve_owner(Some(&owner)).await?;
        let view = match &snapshot {
            Some(name) => ObjectView::Snapshot(self.open_snapshot(owner, name).await?),
            None => ObjectView::Current { client: Box::new(self.client.clone()), owner },
        };
        let mut entries = view.list_directory(&prefix, &KeyRange::prefix(prefix.as_bytes()), 1);
        let (mut objects, mut directories) = (Vec::new(), Vec::new());
        while let Some(entry) = entries.try_next().await? {
            match entry {
                DirectoryEntry::Object(info) => objects.push(*info),
                DirectoryEntry::Directory(key) => directories.push(KeyText(key.name().into())),
            }
        }
        Ok((self.describe_listing(objects, &snapshot).await, directories))
    }

    async fn describe_listing(
        &self,
        infos: Vec<jesper_client::ObjectInfo>,
        address_snapshot: &Option<String>,
    ) -> Vec<ObjectInfo> {
        self.describe_objects(infos)
            .await
            .into_iter()
            .map(|info| info.with_address_snapshot(address_snapshot))
            .collect()
    }

    async fn list_range(
        &self,
        owner: LabId,
        range: KeyRange,
        limit: u64,
        snapshot: Option<&str>,
    ) -> Result<Batches> {
        let Some(name) = snapshot else {
            let client = self.client.clone();
            let pages = self.client.scan_headers(owner, range, limit, false);
            return Ok(pages
                .map_ok(move |page| describe_page(&client, page.into_inner()))
                .err_into()
                .boxed());
        };
        let snapshot = self.open_snapshot(owner, name).await?;
        if range.is_empty() {
            return Ok(stream::empty().boxed());
        }
        let results = snapshot.list(range).take(limit as usize).ready_chunks(MAX_SNAPSHOT_BATCH_ENTRIES);
        Ok(results.map(|results| Ok(results.into_iter().collect::<Result<_, _>>()?)).boxed())
    }

    fn list_with_proof(self: Arc<Self>, owner: LabId, proof: RangeProof, path: PathBuf) -> Batches {
        let pages =
            self.client.scan_headers(owner, proof.range.clone(), proof.limit.unwrap_or(u64::MAX), false);
        let batches = stream::try_unfold(
            (self, pages, proof, path),
            async |(connection, mut pages, mut proof, path)| {
                let Some(page) = pages.try_next().await? else {
                    return connection.write_proof(path, ProofClaim::Range(proof)).await.map(|()| None);
                };
                proof.pages.push(connection.client.records().export_page(&page));
                Ok(Some((
                    describe_page(&connection.client, page.into_inner()),
                    (connection, pages, proof, path),
                )))
            },
        );
        batches.boxed()
    }
}

fn describe_page(
    client: &jesper_client::Client,
    page: jesper_client::ProvedPage,
) -> Vec<jesper_client::ObjectInfo> {
    let owner = page.owner();
    page.records.into_iter().map(|record| client.describe_header(owner, record.header)).collect()
}
