//! Opens a node's store, and creates its core.

use std::sync::Arc;

use jesper_admin::NodeConfig;
use jesper_protocol::Core;
use jesper_store::{FileDisk, Ledger, StoreConfig, StoreError, quarantine_store};
use jesper_types::get_system_time;

use crate::clock::read_clocks;
use crate::services::JOBS_DIRECTORY;
use crate::{NodeError, store_mount, store_origin};

pub fn open_core(config: &NodeConfig) -> Result<Core, NodeError> {
    let (node, membership) = (config.get_node_id(), config.load_membership()?);
    let disk = Arc::new(FileDisk::open(&config.data_directory)?);
    let store_config = StoreConfig {
        node: Some(node),
        disk_limit_bytes: config.disk_limit_bytes.unwrap_or(u64::MAX),
        ..StoreConfig::default()
    };
    let file_times = store_origin::FileTimes::read(&config.data_directory).map_err(StoreError::Io)?;
    if file_times.predates_boot {
        // Opening changes the segment's time, so a start that is then killed would lose this sign. After an error,
        // `Ledger::open` reports the damage, or `check_mount` sets the mark in memory.
        let _ = jesper_store::mark_older_store_unverified(&*disk, store_mount::FIRST_FORMAT_VERSION);
    }
    let mut ledger = match Ledger::open(disk.clone(), store_config.clone()) {
        Err(error @ (StoreError::Empty | StoreError::Damaged(_))) => {
            // The node has forgotten its receipts and promises, so it must never join a quorum as the same member again.
            let incarnation = get_system_time().max(membership.get_member(&node).incarnation + 1);
            tracing::warn!(%error, incarnation, "creating a new store; the node rejoins as a learner");
            if let StoreError::Damaged(cause) = error {
                quarantine_store(&*disk, &cause).map_err(StoreError::Io)?;
            }
            Ledger::format(disk.clone(), store_config, incarnation)?
        }
        result => result?,
    };
    store_origin::check_origin(&mut ledger, node, &config.data_directory, &file_times)?;
    let mount = store_mount::MountIdentity::read(&config.data_directory).map_err(StoreError::Io)?;
    store_mount::check_mount(&mut ledger, &mount, file_times.predates_boot);
    if ledger.is_unverified() {
        tracing::info!(
            "the store is a copy, is on a new mount or had a torn write; comparing its shards with more members"
        );
    }
    for entry in ledger.list_quarantined_data() {
        tracing::warn!(entry.directory, entry.cause, "data is quarantined until an operator deletes it");
    }
    disk.create_subdirectory(JOBS_DIRECTORY).map_err(StoreError::Io)?;
    Ok(Core::new(
        node,
        config.secret_key.clone(),
        Arc::new(membership),
        ledger,
        Some(&config.data_directory),
        rand::random(),
        read_clocks(),
    ))
}
