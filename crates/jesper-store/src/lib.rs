//! Durable state of one node: the [`Ledger`] of its shards, over a segment [`log`], over a [`Disk`].
//!
//! Nothing here starts a thread or reads a clock. `docs/internals/storage.md` describes the design.

mod config;
mod disk;
mod error;
mod ledger;
pub mod log;
mod node_store;

pub use config::StoreConfig;
pub use disk::{Disk, DiskFile, FileDisk, FileInfo, MemoryDisk, open_lock_file};
pub use error::{CommitError, ImportError, ReadError, StoreError};
pub use ledger::{
    AppliedBatch, ChainLink, ExpiryWalks, Export, IndexedLink, LOG_BYTES_PER_CHECKPOINT_BYTE, Ledger,
    MAX_ITEMS_PER_PAGE, PageReader, PrefetchStep, ReadAccount, ReadTicket, RecordLocation, ResumePoint,
    ShardState, StagedCommit, StoreStatistics, StoredRecord, TransferItem, TransferPage,
};
pub use log::{DiskRead, FinishedRead, WriteBatch, WriteResult, format_disk, quarantine_store};
pub use node_store::NodeStore;
