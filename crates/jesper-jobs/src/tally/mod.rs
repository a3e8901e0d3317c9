//! Counting work receipts. A recount and a lab's incremental tally are the same proved scan, from an
//! empty cursor or from a saved one. Neither keeps receipts in memory.

mod claim;
mod earned_tiers;
mod progress;
mod scan;
mod service;
mod state;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::RecordClient;
use jesper_types::{Lab, LabId, Membership, ShardId, TierTable, bounds};

pub use claim::{TIER_CLAIM_KIND, VerifiedTierClaim, export_tier_claim, verify_tier_claim};
pub use scan::{recount_receipts, verify_receipt_records};
pub(crate) use service::TallyService;
pub use state::TallyPositions;

use crate::{
    JobError, Result,
    protocol::{ServiceRequest, call_any_node},
};

/// The index in the tier table of each lab above the base tier.
pub type Tiers = BTreeMap<LabId, usize>;

/// Counts of verified, saved work receipts. They are lower bounds while `unread_shards` is not empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TallyReport {
    /// Accepted results by the worker's lab, then by requester.
    #[borsh(deserialize_with = "bounds::decode_large")]
    pub counts: BTreeMap<LabId, BTreeMap<LabId, u64>>,
    #[borsh(deserialize_with = "bounds::decode_large")]
    pub unread_shards: Vec<UnreadShard>,
    /// The number of `_receipts` records that failed verification and count nothing.
    pub invalid_count: u64,
}

/// A shard whose receipts could not be read with a proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnreadShard {
    pub owner: LabId,
    /// `None` stands for all of the owner's unread shards that no other entry names.
    pub shard: Option<ShardId>,
    pub cause: String,
}

/// Returns the tally of the client's own lab, after that lab has brought it up to date. An owner whose scan
/// exceeds two thirds of the client's timeout is reported in `unread_shards`.
pub async fn fetch_tally(client: &RecordClient) -> Result<TallyReport> {
    let timeout_ms = (client.timeout().as_millis() * 2 / 3).try_into().unwrap_or(u32::MAX);
    let mut report: TallyReport =
        call_directory_node(client, ServiceRequest::GetTally { timeout_ms }).await?;
    // The directory node may not know of a removal yet.
    let membership = client.get_membership();
    for counts in report.counts.values_mut() {
        counts.retain(|requester, _| is_counted_requester(&membership, requester));
    }
    report.unread_shards.retain(|unread| is_counted_requester(&membership, &unread.owner));
    Ok(report)
}

/// Returns the earned tiers as of the last scan of the client's own lab, without waiting for a scan.
pub async fn fetch_tiers(client: &RecordClient) -> Result<Tiers> {
    call_directory_node(client, ServiceRequest::GetTiers).await
}

/// Returns the labs that the client's own lab holds in the base tier because of a fork.
pub async fn fetch_penalized_labs(client: &RecordClient) -> Result<BTreeSet<LabId>> {
    call_directory_node(client, ServiceRequest::ListPenalizedLabs).await
}

impl TallyReport {
    pub fn get_accepted_count(&self, lab: LabId) -> u64 {
        self.list_requester_counts(lab).iter().sum()
    }

    pub fn get_total_count(&self) -> u64 {
        self.counts.values().flat_map(BTreeMap::values).sum()
    }

    /// Returns the accepted results of `lab` per requester, which is the input of the tier rule.
    pub fn list_requester_counts(&self, lab: LabId) -> Vec<u64> {
        self.counts.get(&lab).into_iter().flat_map(BTreeMap::values).copied().collect()
    }

    pub fn compute_tiers(&self, table: &TierTable) -> Tiers {
        let tiers =
            self.counts.keys().map(|&lab| (lab, table.compute_tier(&self.list_requester_counts(lab))));
        tiers.filter(|&(_, tier)| tier > 0).collect()
    }
}

/// Checks that `lab`, which is in `tier`, may run a job of `task_count` tasks.
pub(crate) fn check_job_size(
    membership: &Membership,
    lab: LabId,
    tier: usize,
    task_count: u64,
) -> Result<()> {
    let limit = membership.tier_table().get_tier(tier).max_job_tasks;
    if task_count <= limit {
        return Ok(());
    }
    let name = membership.get_lab_name(&lab);
    Err(JobError::Denied(format!(
        "the job has {task_count} tasks, but the job limit of {name} in tier {tier} is {limit} tasks; \
         `jesper tier {name}` shows what the next tier needs"
    )))
}

/// A removed lab's shards have no writer to replace their replicas. If its receipts counted, a tier would depend on
/// whether a node had read them before they became unreadable.
fn is_counted_requester(membership: &Membership, requester: &LabId) -> bool {
    !membership.get_lab(requester).is_some_and(Lab::is_removed)
}

async fn call_directory_node<T: BorshDeserialize>(
    client: &RecordClient,
    request: ServiceRequest,
) -> Result<T> {
    call_any_node(client, client.get_membership().list_directory_nodes(&client.lab()), &request).await
}
