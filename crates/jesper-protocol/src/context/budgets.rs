//! The limits on work and memory that all shards of a node share. None of them is durable.

use std::collections::BTreeMap;

use jesper_types::{LabId, Timestamp};

use crate::{
    copy_window::CopyWindow, import_credit::ImportCredit, owner_loads::OwnerLoads,
    transfer_budget::TransferBudget, unsynced_commits::UnsyncedCommits, work_shares::WorkShares,
};

#[derive(Default)]
pub(crate) struct Budgets {
    pub work_shares: WorkShares,
    pub owner_loads: OwnerLoads,
    /// Per owner that is far above its quota, the growth that this replica has accepted nevertheless.
    pub excess_growth: BTreeMap<LabId, u64>,
    /// When this node, as a writer, last accepted a lab's request to move its replica of the range with a given start.
    pub move_request_times: BTreeMap<(Vec<u8>, LabId), Timestamp>,
    /// When this node last admitted a write. It moves small replicas only while it has none.
    pub written_at: Option<Timestamp>,
    /// The bytes of all writes that are queued or not yet certified.
    pub pending_write_bytes: usize,
    pub unsynced_commits: UnsyncedCommits,
    pub transfer: TransferBudget,
    pub import_credit: ImportCredit,
    pub copy_window: CopyWindow,
    /// The items of state transfers that the current flush has exported.
    pub exported_item_count: usize,
}
