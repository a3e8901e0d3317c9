//! Collects the facts behind `jesper status`. Membership, shard lineages and evidence are verified; what a node
//! reports about itself is not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use jesper_client::{RecordClient, Verified};
use jesper_types::status::{Counters, NodeStatus, ShardRole, ShardStatus};
use jesper_types::{
    Evidence, KeyRange, LabId, Member, Membership, NodeId, PossibleLoss, REPLICA_COUNT, Shard, ShardId,
};
use serde::Serialize;

use crate::context::Context;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the usual limit of 1,024 open files.
const MAX_OPEN_CONNECTIONS: usize = 500;

pub struct Survey {
    pub membership: Arc<Membership>,
    pub shards: Vec<Arc<Shard>>,
    /// Each node's report without its shards, or the reason why there is none.
    pub nodes: BTreeMap<NodeId, jesper_client::Result<NodeStatus>>,
    /// The possible losses in the lineages of `shards`.
    pub losses: Vec<PossibleLoss>,
    pub evidence: Vec<Verified<Evidence>>,
    pub quota: Quota,
    shard_reports: BTreeMap<ShardId, Vec<(Member, ShardStatus)>>,
}

#[derive(Serialize)]
pub struct Quota {
    pub lab: String,
    pub tier: Option<usize>,
    pub used_bytes: u64,
    pub limit_bytes: Option<u64>,
}

impl Survey {
    /// Surveys the nodes and shards of the lab named `lab_name`, or of all labs.
    pub async fn collect(context: &Context, lab_name: Option<&str>) -> Result<Self> {
        let client = connect(context)?;
        // Listing the evidence also refreshes the membership.
        let evidence = client.list_evidence().await?;
        let membership = client.get_membership();
        let (quota_lab, labs) = match lab_name {
            Some(name) => client.resolve_lab(name).await.map(|lab| (lab, vec![lab]))?,
            None => (client.lab(), membership.list_labs().map(|lab| lab.id).collect()),
        };
        let range = KeyRange::full();
        let shards = try_join_all(labs.iter().map(|&lab| client.list_shards(lab, &range))).await?.concat();
        let losses = client.list_possible_losses(&shards);
        let replicas = shards.iter().flat_map(|shard| shard.descriptor.replicas.map(|replica| replica.node));
        let nodes = labs.iter().flat_map(|lab| membership.list_lab_nodes(lab)).chain(replicas);
        let nodes = nodes.filter(|node| !membership.is_retired(node)).collect();
        let (nodes, tier) =
            tokio::join!(query_nodes(context, &membership, nodes), fetch_tier(&client, quota_lab));
        let mut nodes = nodes?;
        let mut shard_reports = BTreeMap::<_, Vec<_>>::new();
        for (&node, status) in
            nodes.iter_mut().filter_map(|(node, result)| Some((node, result.as_mut().ok()?)))
        {
            for report in std::mem::take(&mut status.shards) {
                shard_reports.entry(report.id).or_default().push((Member { node, ..status.member }, report));
            }
        }
        let limit_bytes = tier.map(|tier| membership.get_storage_quota(tier));
        let quota = Quota { lab: membership.get_lab_name(&quota_lab), tier, used_bytes: 0, limit_bytes };
        let mut survey = Self { membership, shards, nodes, losses, evidence, quota, shard_reports };
        let owned_shards = survey.shards.iter().filter(|shard| shard.descriptor.owner == quota_lab);
        survey.quota.used_bytes =
            owned_shards.map(|shard| survey.get_median_size(shard)).fold(0, u64::saturating_add);
        Ok(survey)
    }

    /// Returns the reports about `shard` from its replicas and its owner's nodes.
    pub fn list_member_reports<'a>(
        &'a self,
        shard: &'a Shard,
    ) -> impl Iterator<Item = &'a (Member, ShardStatus)> {
        let is_member = |member: &Member| {
            member.node.lab == shard.descriptor.owner || shard.descriptor.replicas.contains(member)
        };
        self.shard_reports.get(&shard.id).into_iter().flatten().filter(move |(member, _)| is_member(member))
    }

    /// Returns the replicas that do not report a current copy of `shard`.
    pub fn list_missing_replicas(&self, shard: &Shard) -> Vec<NodeId> {
        let is_empty = shard.creation.is_none()
            && self.list_member_reports(shard).all(|(_, report)| report.certified_counter.is_none());
        let has_copy = |replica: &Member| match self
            .list_member_reports(shard)
            .find(|(member, _)| member == replica)
        {
            Some((_, report)) => report.role == ShardRole::Replica && !report.is_catching_up,
            None => {
                is_empty
                    && matches!(self.nodes.get(&replica.node), Some(Ok(status)) if status.member == *replica)
            }
        };
        shard
            .descriptor
            .replicas
            .iter()
            .filter(|replica| !has_copy(replica))
            .map(|replica| replica.node)
            .collect()
    }

    pub fn count_copies(&self, shard: &Shard) -> usize {
        REPLICA_COUNT - self.list_missing_replicas(shard).len()
    }

    pub fn list_learners(&self, shard: &Shard) -> BTreeSet<NodeId> {
        self.list_member_reports(shard).flat_map(|(_, report)| report.learners.iter().copied()).collect()
    }

    pub fn sum_counters(&self, get_counter: impl Fn(&Counters) -> u64) -> u64 {
        self.nodes.values().flatten().map(|status| get_counter(&status.counters)).fold(0, u64::saturating_add)
    }

    /// The median keeps one lying member from distorting the size.
    pub fn get_median_size(&self, shard: &Shard) -> u64 {
        let reports = self
            .list_member_reports(shard)
            .filter(|(_, report)| report.role != ShardRole::Standby && !report.is_catching_up);
        let mut sizes: Vec<_> = reports.map(|(_, report)| report.byte_count).collect();
        sizes.sort_unstable();
        sizes.get(sizes.len() / 2).copied().unwrap_or(0)
    }
}

fn connect(context: &Context) -> Result<RecordClient> {
    Ok(context.connect()?.records().clone().with_timeout(context.timeout.unwrap_or(DEFAULT_TIMEOUT)))
}

async fn query_nodes(
    context: &Context,
    membership: &Membership,
    nodes: BTreeSet<NodeId>,
) -> Result<BTreeMap<NodeId, jesper_client::Result<NodeStatus>>> {
    let mut statuses = BTreeMap::new();
    for batch in Vec::from_iter(nodes).chunks(MAX_OPEN_CONNECTIONS) {
        // Dropping the batch's client closes its connections.
        let client = connect(context)?;
        client.apply_membership_updates(
            &membership.list_missing_updates(&client.get_membership().compute_digest()),
        );
        statuses.extend(
            batch.iter().copied().zip(join_all(batch.iter().map(|&node| client.get_node_status(node))).await),
        );
    }
    Ok(statuses)
}

/// Returns the tier of `lab` in the tally of the client's own lab.
async fn fetch_tier(client: &RecordClient, lab: LabId) -> Option<usize> {
    let (tiers, penalized_labs) =
        tokio::try_join!(jesper_jobs::fetch_tiers(client), jesper_jobs::fetch_penalized_labs(client)).ok()?;
    Some(tiers.get(&lab).copied().filter(|_| !penalized_labs.contains(&lab)).unwrap_or(0))
}
