//! Reads and writes of single objects by address, with the rules of the command line.

use std::path::PathBuf;

use bytes::Bytes;
use futures::TryStreamExt;
use jesper_client::{
    Address, Client, Consistency, Error, GetOptions, MissingState, Object, ObjectError, ObjectView,
    ProofClaim, ProvedPage, PutOptions, ReadAddress, SavedWrite, Snapshot, SnapshotCache,
};
use jesper_local_files::output_file::write_proof_file;
use jesper_types::wire::Condition;
use jesper_types::{ClientConfig, LabId, RecordHeader, hash_object};

use crate::arguments::{ReadArgument, Slice, create_exclusion_error, define_arguments};
use crate::batch::{Limiter, StartOrder};
use crate::error::{ErrorClass, Failure, Result};
use crate::origins::OriginCache;
use crate::results::{Extended, ObjectInfo, ObjectOutput, Pieces, Saved};

pub struct Connection {
    pub client: Client,
    /// For `put_file`. Each of its puts keeps a file open, and a transaction can stage more values than a process has files.
    pub resuming_client: Client,
    pub lab_name: String,
    pub origins: OriginCache,
    pub limiter: Limiter,
    snapshots: SnapshotCache<Failure>,
}

define_arguments! {
    /// Selects the version to read.
    #[derive(Clone)]
    Selection { version: Option<u64>, snapshot: Option<String>, allow_stale: bool }
}

impl Selection {
    /// Moves the snapshot of `source` into the selection.
    pub fn with_source(self, source: ReadArgument) -> Result<(Address, Self)> {
        let (address, snapshot) = source.resolve_snapshot(self.1)?;
        Ok((address, Self(self.0, snapshot, self.2)))
    }

    pub fn get_snapshot(&self) -> &Option<String> {
        &self.1
    }

    pub fn get_start_order(&self) -> StartOrder {
        if self.1.is_some() { StartOrder::ByKey } else { StartOrder::AsGiven }
    }
}

impl Connection {
    pub fn new(config: &ClientConfig) -> Result<Self> {
        let client = Client::from_config(config)?;
        let lab_name = client.records().get_membership().get_lab_name(&client.lab());
        Ok(Self {
            resuming_client: client.clone().with_resumable_puts(config),
            client,
            lab_name,
            origins: Default::default(),
            limiter: Limiter::new(),
            snapshots: Default::default(),
        })
    }

    pub async fn put_value(
        &self,
        address: Address,
        value: Bytes,
        options: PutOptions,
        receipt_path: Option<PathBuf>,
    ) -> Result<Extended<Saved>> {
        self.require_writable(&address)?;
        let saved = self.client.put_with(&address.key, value, options).await?;
        self.finish_write(saved.into_inner(), receipt_path).await
    }

    /// A key without a value is reported as missing, and gets no tombstone.
    pub async fn delete_key(
        &self,
        address: Address,
        if_version: Option<u64>,
        receipt_path: Option<PathBuf>,
    ) -> Result<Extended<Saved>> {
        self.require_writable(&address)?;
        match self
            .client
            .delete_if(&address.key, if_version.map_or(Condition::Live, Condition::Version))
            .await
        {
            Err(ObjectError::Record(Error::Conflict { version })) if if_version.is_none() => {
                let state = if version == 0 { MissingState::Absent } else { MissingState::Deleted };
                Err(ObjectError::from_missing_state(address.key, state, version).into())
            }
            result => self.finish_write(result?.into_inner(), receipt_path).await,
        }
    }

    pub async fn finish_write(
        &self,
        saved: SavedWrite,
        receipt_path: Option<PathBuf>,
    ) -> Result<Extended<Saved>> {
        if let Some(path) = receipt_path {
            let result = self.write_proof(path, self.client.records().export_write(&saved)).await;
            result.map_err(|Failure { class, message }| {
                Failure::new(class, format!("version {} is saved, but {message}", saved.header.version))
            })?;
        }
        let membership = self.client.records().get_membership();
        let replicas = saved.list_receipt_replicas();
        let receipts = replicas.iter().map(|replica| membership.get_node_name(&replica.node)).collect();
        let info = self.client.describe_header(self.client.lab(), saved.header);
        Ok(Extended(self.describe_object(info).await, Saved { receipts }))
    }

    pub async fn get_value(
        &self,
        source: ReadAddress,
        selection: Selection,
        slice: Slice,
        proof_path: Option<PathBuf>,
    ) -> Result<ObjectOutput> {
        let (address, selection) = selection.with_source(ReadArgument(source))?;
        let object = self.open_object(&address, &selection, proof_path).await;
        self.limiter.record_read(object.as_ref().map_or(0, |object| object.info.size));
        let object = object?;
        let value = Pieces(match slice.resolve_range(object.info.size) {
            range if range == (0..object.info.size) && range.end < jesper_client::CHUNK_BYTES as u64 => {
                vec![object.read_all().await?]
            }
            range => object.stream_range(range).try_collect().await?,
        });
        let info = self.describe_object(object.info).await.with_address_snapshot(&selection.1);
        Ok(ObjectOutput { info, value, is_stale: object.is_stale })
    }

    pub async fn open_object(
        &self,
        Address { owner, key }: &Address,
        selection: &Selection,
        proof_path: Option<PathBuf>,
    ) -> Result<Object> {
        let owner = self.resolve_owner(Some(owner)).await?;
        match (selection, &proof_path) {
            (&Selection(version, None, allow_stale), _) => {
                let options = GetOptions { version, allow_stale, ..GetOptions::default() };
                let page = self.client.get_page(owner, key, &options).await?;
                self.write_record_proof(proof_path, &page).await?;
                Ok(self.client.open_page(key, page, options)?)
            }
            (Selection(None, Some(name), false), None) => {
                Box::pin(async { Ok(self.open_snapshot(owner, name).await?.get(key).await?) }).await
            }
            _ => Err(create_exclusion_error("snapshot", "version, allow_stale or proof")),
        }
    }

    /// As [`Self::open_object`], for a call whose result has no `is_stale` label.
    pub async fn open_confirmed_object(&self, address: &Address, selection: &Selection) -> Result<Object> {
        let (owner, key) = (self.resolve_owner(Some(&address.owner)).await?, &address.key);
        match selection {
            &Selection(version, None, false) => {
                let options = GetOptions { version, ..GetOptions::default() };
                Ok(self.client.clone().with_confirmed_versions().get_with(owner, key, options).await?)
            }
            Selection(None, Some(name), false) => {
                Ok(ObjectView::Snapshot(self.open_snapshot(owner, name).await?).get(key).await?)
            }
            _ => Err(create_exclusion_error("snapshot", "version or allow_stale")),
        }
    }

    pub async fn read_info(
        &self,
        address: Address,
        snapshot: Option<String>,
    ) -> Result<jesper_client::ObjectInfo> {
        let (owner, key) = (self.resolve_owner(Some(&address.owner)).await?, address.key);
        Ok(match snapshot {
            None => self.client.get_info(owner, &key).await?,
            Some(name) => self.open_snapshot(owner, &name).await?.get_info(&key).await?,
        })
    }

    /// Names one version in one pool. The header commits to the value, so the name never denotes other bytes.
    /// It covers only fields that an amendment repeats, so the expiry of an older version does not change it.
    pub fn compute_value_id(&self, info: &jesper_client::ObjectInfo) -> String {
        let pool_id = self.client.records().get_membership().pool_id();
        let RecordHeader { key, version, value_hash, metadata, modified_at, .. } = &info.header;
        let fields = (pool_id, info.owner, key, version, value_hash, metadata, modified_at);
        hex::encode(hash_object("jesper.python.value", &fields))
    }

    /// Returns the versions from `min_version` on, oldest first.
    pub async fn get_history(
        &self,
        Address { owner: owner_name, key }: Address,
        min_version: u64,
        proof_path: Option<PathBuf>,
    ) -> Result<Vec<ObjectInfo>> {
        let owner = self.resolve_owner(Some(&owner_name)).await?;
        let page = self.client.records().get_history(owner, &key, min_version, Consistency::Saved).await?;
        self.write_record_proof(proof_path, &page).await?;
        let mut versions = self.client.describe_history(page);
        if versions.is_empty() {
            return Err(ObjectError::from_missing_state(key, MissingState::Absent, 0).into());
        }
        versions.retain(|version| version.info.header.version >= min_version);
        versions.reverse();
        Ok(self.describe_versions(versions).await)
    }

    pub async fn open_snapshot(&self, owner: LabId, name: &str) -> Result<Snapshot> {
        self.snapshots.open_snapshot(&self.client, owner, name).await
    }

    /// Returns the lab called `name`, or the client's own lab.
    pub async fn resolve_owner(&self, name: Option<&str>) -> Result<LabId> {
        match name.filter(|name| **name != *self.lab_name) {
            Some(name) => Ok(Box::pin(self.client.records().resolve_lab(name)).await?),
            None => Ok(self.client.lab()),
        }
    }

    /// Fails unless `address` is in a user namespace of the client's own lab.
    pub fn require_writable(&self, address: &Address) -> Result<()> {
        let (Address { owner, key }, lab_name) = (address, &*self.lab_name);
        let message = if key.namespace().starts_with('_') {
            format!("namespace {:?} is reserved and read-only", key.namespace())
        } else if owner != lab_name {
            format!("only lab {owner} can write {address}, and this client config belongs to lab {lab_name}")
        } else {
            return Ok(());
        };
        Err(Failure::new(ErrorClass::PermissionDenied, message))
    }

    pub async fn write_proof(&self, path: PathBuf, claim: ProofClaim) -> Result<()> {
        let records = self.client.records().clone();
        Ok(tokio::task::spawn_blocking(move || write_proof_file(&path, &records, claim)).await??)
    }

    async fn write_record_proof(&self, path: Option<PathBuf>, page: &ProvedPage) -> Result<()> {
        let Some(path) = path else { return Ok(()) };
        self.write_proof(path, self.client.records().export_record(page)).await
    }
}
