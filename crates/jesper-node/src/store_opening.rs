//! Opens a node's store, and creates its core.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use jesper_admin::NodeConfig;
use jesper_protocol::Core;
use jesper_store::{Ledger, StoreConfig, StoreError, quarantine_store};

use crate::clock::read_clocks;
use crate::services::JOBS_DIRECTORY;
use crate::{NodeError, store_origin};

/// Also returns a path of the opened data directory, which no later mount or rename redirects.
pub fn open_core(config: &NodeConfig, node_directory: &Path) -> Result<(Core, PathBuf), NodeError> {
    let (node, membership) = (config.get_node_id(), config.load_membership()?);
    let store = config.get_store(node_directory);
    let disk = Arc::new(store.open_disk()?);
    let store_config = StoreConfig {
        node: Some(node),
        min_log_position: store.read_min_log_position(&disk)?,
        disk_limit_bytes: config.disk_limit_bytes.unwrap_or(u64::MAX),
        ..StoreConfig::default()
    };
    let mut ledger = match Ledger::open(disk.clone(), store_config.clone()) {
        Err(StoreError::Damaged(cause)) => {
            let incarnation = config.select_new_incarnation(&membership);
            tracing::warn!(
                incarnation,
                "the data directory is damaged: {cause}; creating a new store, and rejoining as a learner"
            );
            quarantine_store(&*disk, &cause).map_err(StoreError::Io)?;
            Ledger::format(disk.clone(), store_config, incarnation)?
        }
        result => result?,
    };
    store_origin::check_origin(&mut ledger, node, &config.data_directory)?;
    store.record_store(&disk, ledger.durable_position())?;
    for entry in ledger.list_quarantined_data() {
        tracing::warn!(entry.directory, entry.cause, "data is quarantined");
    }
    disk.create_subdirectory(JOBS_DIRECTORY).map_err(StoreError::Io)?;
    let opened_directory = disk.create_descriptor_path().map_err(StoreError::Io)?;
    let mut core = Core::new(
        node,
        config.secret_key.clone(),
        Arc::new(membership),
        ledger,
        Some(&opened_directory),
        rand::random(),
        read_clocks(),
    );
    config.relay_bytes_per_second.inspect(|&byte_rate| core.set_relay_bytes_per_second(byte_rate));
    Ok((core, opened_directory))
}
