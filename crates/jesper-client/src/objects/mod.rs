//! The object layer: namespaces, encryption, metadata and values of any size, built on [`RecordClient`].
//!
//! It keeps no durable state of its own. Nodes see its chunks, manifests and markers as ordinary records.

mod address;
mod chunk_cipher;
mod chunk_losses;
mod chunk_windows;
mod cipher;
mod comparison;
mod data_key_check;
mod envelope;
mod error;
pub(crate) mod history_window;
mod interrupted_purges;
mod key_generations;
mod lost_generations;
mod manifest;
mod manifest_index;
mod namespace;
mod part;
pub(crate) mod planned_removal;
mod read;
mod references;
mod remove;
mod restore;
mod restore_time;
mod saved_parts;
mod upload;
mod usage;
mod value;
mod watch;
mod write;

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

pub use address::{Address, AddressError, format_key};
pub(crate) use chunk_cipher::ChunkCiphers;
pub(crate) use cipher::{ENCRYPTION_OVERHEAD, Purpose};
pub use comparison::compare_value_offline;
pub use data_key_check::{DATA_KEY_SERVICE_NAME, compare_data_key};
pub(crate) use envelope::Envelope;
pub use envelope::{MAX_OBJECT_METADATA_BYTES, Metadata, ObjectInfo};
pub use error::{MissingState, ObjectError, ObjectResult};
use jesper_types::{ClientConfig, DataKeys, LabId, SecretKey};
pub use manifest::{CHUNK_BYTES, UploadId};
pub(crate) use manifest::{ManifestCursor, ManifestStep};
pub use namespace::{Namespace, Visibility};
pub use part::{Part, StagedPart};
pub use read::{GetOptions, Version, VersionState};
pub use restore::{Restoration, RestoreOptions, RestoreOutcome, RestoreTarget};
use tokio::sync::Semaphore;
pub use upload::{PendingUpload, UncertainUploads, Upload, UploadReport};
pub use usage::Usage;
pub use value::Object;
pub use watch::{ChangeBatch, WatchCursor, WatchStart};
pub use write::{PutOptions, Saved, StagedValue};

use crate::RecordClient;

/// The largest value that is stored in its own record instead of in chunks.
pub const DEFAULT_INLINE_LIMIT: usize = CHUNK_BYTES - 1;
/// The chunks that each upload or download may hold in memory and transfer concurrently. The fast transfers of one
/// client share 160 more.
pub const MAX_CHUNKS_IN_FLIGHT: usize = 16;

/// A verifying client of a pool. Clones share connections, caches and watermarks.
#[derive(Clone)]
pub struct Client {
    records: RecordClient,
    /// The session for chunks, parts and upload markers. Callers see them only through a manifest, which
    /// `records` reads and which fixes their hashes, so their watermarks stay in memory and cost no fsync.
    upload_records: RecordClient,
    data_keys: Arc<DataKeys>,
    confirmed_namespaces: Arc<data_key_check::ConfirmedNamespaces>,
    secret_key: Option<Arc<SecretKey>>,
    namespace_keys: Arc<key_generations::NamespaceKeyCache>,
    /// The own lab's namespaces that this client has seen.
    visibilities: Arc<parking_lot::RwLock<HashMap<String, Arc<namespace::CachedVisibility>>>>,
    chunk_windows: Arc<chunk_windows::ChunkWindows>,
    /// Bounds the chunk purges of any number of concurrent removals.
    upload_purge_permits: Arc<Semaphore>,
    /// One permit per byte: see [`Self::acquire_history_permit`].
    history_permits: Arc<Semaphore>,
    manifest_cache: Arc<manifest_index::ManifestCache>,
    inline_limit: usize,
    resume_directory: Option<Arc<Path>>,
    /// See [`Self::with_confirmed_versions`].
    confirms_versions: bool,
}

impl Client {
    /// Creates a client from a client config file. Connections open on first use.
    pub async fn connect(config_path: impl AsRef<Path>) -> ObjectResult<Self> {
        Self::from_config(&ClientConfig::load(config_path.as_ref())?)
    }

    pub fn from_config(config: &ClientConfig) -> ObjectResult<Self> {
        Ok(Self::new(RecordClient::from_config(config)?, config.data_keys.clone())
            .with_secret_key(&config.secret_key))
    }

    pub fn new(records: RecordClient, data_keys: DataKeys) -> Self {
        Self {
            upload_records: records.new_session(),
            records,
            data_keys: Arc::new(data_keys),
            confirmed_namespaces: Arc::default(),
            secret_key: None,
            namespace_keys: Arc::default(),
            visibilities: Arc::default(),
            chunk_windows: Arc::default(),
            upload_purge_permits: Arc::new(Semaphore::new(remove::MAX_UPLOAD_PURGES_IN_FLIGHT)),
            history_permits: Arc::new(Semaphore::new(history_window::MAX_HISTORY_BYTES_IN_FLIGHT as usize)),
            manifest_cache: Arc::default(),
            inline_limit: DEFAULT_INLINE_LIMIT,
            resume_directory: None,
            confirms_versions: false,
        }
    }

    /// Sets the user or node key that decrypts the lab's key ring. Without it, a client from [`Self::new`] has
    /// only the first data keys, which a revocation replaces.
    pub fn with_secret_key(self, secret_key: &SecretKey) -> Self {
        Self { secret_key: Some(Arc::new(secret_key.clone())), namespace_keys: Arc::default(), ..self }
    }

    /// Returns a client with its own empty watermarks: see [`RecordClient::new_session`].
    pub fn new_session(&self) -> Self {
        self.clone().with_records(self.records.new_session())
    }

    /// Makes this client and its clones accept the older state of their own lab that a forced seal has left.
    /// Their reads can then go back once. Watermarks in a state directory stay.
    pub fn accept_data_loss(&self) {
        self.records.clear_own_watermarks();
        self.upload_records.clear_own_watermarks();
        self.visibilities.write().clear();
    }

    /// Replaces the record layer by another one of the same lab, such as one with its own connections.
    pub fn with_records(self, records: RecordClient) -> Self {
        assert_eq!(records.lab(), self.lab(), "records belongs to another lab");
        Self { upload_records: records.new_session(), records, ..self }
    }

    /// Lowers the inline limit from [`DEFAULT_INLINE_LIMIT`]. That spreads smaller values over shards, at
    /// the cost of four more writes each (journal/inline-limit.md). Use it if one key range is a bottleneck.
    pub fn with_inline_limit(self, byte_count: usize) -> Self {
        Self { inline_limit: byte_count.min(DEFAULT_INLINE_LIMIT), ..self }
    }

    /// Returns the record layer, which gives access to proofs, evidence and the membership.
    pub fn records(&self) -> &RecordClient {
        &self.records
    }

    /// Returns the first data keys. Later generations are in the lab's key ring.
    pub fn data_keys(&self) -> &DataKeys {
        &self.data_keys
    }

    /// Returns the lab that owns what this client writes.
    pub fn lab(&self) -> LabId {
        self.records.lab()
    }
}

#[cfg(doctest)]
#[doc = include_str!("../../../../docs/guide/library.md")]
struct LibraryManual;
