//! Durable state of one node. Nothing here starts a thread or reads a clock.

mod config;
mod disk;
mod error;
pub mod log;

pub use config::StoreConfig;
pub use disk::{Disk, DiskFile, FileDisk, FileInfo, MemoryDisk};
pub use error::StoreError;
pub use log::{WriteBatch, WriteResult};
