//! Collects the facts behind `jesper status`. Membership, shard lineages and evidence are verified; what a node
//! reports about itself is not.

mod node_queries;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use jesper_client::{RecordClient, Verified};
use jesper_types::status::{Counters, NodeStatus, ShardStatus};
use jesper_types::{Evidence, LabId, Member, Membership, NodeId, PossibleLoss, Shard, ShardId};
use serde::Serialize;

pub use self::node_queries::NodeQueries;
use self::node_queries::NodeStatuses;
use super::lag::list_lagging_replicas;
use super::quorum::list_missing_writers;
use super::shard_reports::{Capability, ShardReports};
use crate::context::Context;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RECHECK_COUNT: usize = 3;
pub const RECHECK_DELAY: Duration = Duration::from_millis(200);

pub struct Survey {
    pub membership: Arc<Membership>,
    /// The lab that the survey is limited to.
    pub lab: Option<LabId>,
    pub shards: Vec<Arc<Shard>>,
    /// The shards of other owners with a replica in `lab`.
    pub replicated_shards: Vec<Arc<Shard>>,
    /// The result of [`list_missing_writers`].
    pub missing_writers: BTreeMap<ShardId, Option<Member>>,
    /// Each node's report without its shards, or the reason why there is none.
    pub nodes: NodeStatuses,
    /// The reports of the other nodes that share a shard with a node of the selected lab, and so audit or time it.
    pub peers: BTreeMap<NodeId, NodeStatus>,
    /// The possible losses in the lineages of `shards`.
    pub losses: Vec<PossibleLoss>,
    pub evidence: Vec<Verified<Evidence>>,
    pub quota: Quota,
    pub shard_reports: ShardReports,
    lagging_replicas: BTreeSet<(NodeId, ShardId)>,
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
        client.refresh_membership().await?;
        let membership = client.get_membership();
        let lab = match lab_name {
            Some(name) => Some(client.resolve_lab(name).await?),
            None => None,
        };
        let quota_lab = lab.unwrap_or(client.lab());
        let owners = BTreeSet::from_iter(membership.list_labs().map(|lab| lab.id).chain(lab));
        let labs = owners.iter().filter(|owner| lab.is_none_or(|lab| lab == **owner));
        let lab_nodes = labs.flat_map(|lab| membership.list_lab_nodes(lab));
        let lab_nodes = lab_nodes.filter(|node| !membership.is_retired(node)).collect();
        let queries = &mut NodeQueries::new(context, membership.clone())?;
        let (shards, nodes, evidence, tier) = tokio::join!(
            sample_shards(&client, &owners),
            queries.query_nodes(lab_nodes),
            client.list_evidence(),
            fetch_tier(&client, quota_lab)
        );
        let (evidence, mut shards, mut nodes) = (evidence?, shards?, nodes?);
        let listed_ids = BTreeSet::from_iter(shards.iter().map(|shard| shard.id));
        shards.retain(|shard| is_surveyed(shard, lab));
        shards.sort_by_cached_key(|shard| membership.get_lab_name(&shard.descriptor.owner));
        let other_nodes = list_replica_nodes(&shards)
            .filter(|node| !nodes.contains_key(node) && !membership.is_retired(node));
        nodes.extend(queries.query_nodes(other_nodes.collect()).await?);
        // The node that has listed an owner's shards can lack a seal.
        let reports = nodes.values().flatten().flat_map(|status| &status.shards);
        let unlisted = reports.filter(|report| {
            !listed_ids.contains(&report.id)
                && owners.contains(&report.owner)
                && client.get_lineage(&report.id).is_empty()
        });
        let outdated_owners = unlisted.map(|report| report.owner).collect();
        let limit_bytes = tier.map(|tier| membership.get_storage_quota(tier));
        let quota = Quota { lab: membership.get_lab_name(&quota_lab), tier, used_bytes: 0, limit_bytes };
        let mut survey = Self {
            shard_reports: ShardReports::new(membership.clone()),
            membership,
            lab,
            shards,
            replicated_shards: Vec::new(),
            missing_writers: BTreeMap::new(),
            nodes: BTreeMap::new(),
            peers: BTreeMap::new(),
            losses: Vec::new(),
            evidence,
            quota,
            lagging_replicas: BTreeSet::new(),
        };
        survey.add_statuses(nodes, |_| true);
        survey.recheck_unreported_shards(queries, &client, outdated_owners).await?;
        survey.lagging_replicas = list_lagging_replicas(queries, &survey).await?;
        survey.peers = survey.query_peers(queries, quota_lab).await?;
        for (node, status) in &survey.peers {
            survey.shard_reports.add_status(*node, status, []);
        }
        survey.missing_writers = list_missing_writers(queries, &client, &survey).await?;
        lab.inspect(|lab| survey.separate_replicated_shards(*lab));
        survey.losses = client.list_possible_losses(&survey.shards);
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
        self.shard_reports.list_member_reports(shard)
    }

    /// Returns the reports about every shard that the surveyed nodes hold.
    pub fn list_all_reports(&self) -> impl Iterator<Item = &(Member, ShardStatus)> {
        self.shard_reports.list_all_reports()
    }

    /// Returns the replicas that report a current copy of `shard` and have `capability`.
    pub fn list_usable_replicas(&self, shard: &Shard, capability: Capability) -> BTreeSet<NodeId> {
        self.shard_reports.list_usable_members(shard, shard.descriptor.replicas, capability, |node, _| {
            !self.lagging_replicas.contains(&(*node, shard.id))
        })
    }

    /// Returns the replicas that do not report a current copy of `shard`.
    pub fn list_missing_replicas(&self, shard: &Shard) -> Vec<NodeId> {
        let holders = self.list_usable_replicas(shard, Capability::Store);
        let nodes = shard.descriptor.replicas.iter().map(|replica| replica.node);
        nodes.filter(|node| !holders.contains(node)).collect()
    }

    /// Returns the reports of `nodes` and `peers`.
    pub fn list_statuses(&self) -> impl Iterator<Item = (&NodeId, &NodeStatus)> {
        self.nodes.iter().filter_map(|(node, result)| Some((node, result.as_ref().ok()?))).chain(&self.peers)
    }

    pub fn count_copies(&self, shard: &Shard) -> usize {
        self.list_usable_replicas(shard, Capability::Store).len()
    }

    pub fn list_learners(&self, shard: &Shard) -> BTreeSet<NodeId> {
        self.list_member_reports(shard).flat_map(|(_, report)| report.learners.iter().copied()).collect()
    }

    pub fn sum_counters(&self, get_counter: impl Fn(&Counters) -> u64) -> u64 {
        self.nodes.values().flatten().map(|status| get_counter(&status.counters)).fold(0, u64::saturating_add)
    }

    pub fn get_median_size(&self, shard: &Shard) -> u64 {
        self.shard_reports.get_median_size(shard)
    }

    /// Leaves the shards of `lab` in `shards`, and its nodes and their replicas in `nodes`.
    fn separate_replicated_shards(&mut self, lab: LabId) {
        self.replicated_shards = self.shards.extract_if(.., |shard| shard.descriptor.owner != lab).collect();
        let replicas = BTreeSet::from_iter(list_replica_nodes(&self.shards));
        let others = self.nodes.extract_if(.., |node, _| node.lab != lab && !replicas.contains(node));
        self.peers.extend(others.filter_map(|(node, result)| Some((node, result.ok()?))));
    }

    async fn query_peers(
        &self,
        queries: &mut NodeQueries<'_>,
        lab: LabId,
    ) -> Result<BTreeMap<NodeId, NodeStatus>> {
        let statuses = self.nodes.iter().filter(|(node, _)| node.lab == lab).flat_map(|(_, result)| result);
        let mut peers = BTreeSet::from_iter(statuses.flat_map(|status| status.peers.iter().copied()));
        peers.retain(|peer| {
            !self.nodes.contains_key(peer)
                && self.membership.is_known_node(peer)
                && !self.membership.is_retired(peer)
        });
        let results = queries.query_nodes(peers).await?;
        Ok(results.into_iter().filter_map(|(node, result)| Some((node, result.ok()?))).collect())
    }

    fn add_statuses(&mut self, statuses: NodeStatuses, is_selected: impl Fn(&ShardId) -> bool) {
        for (node, mut result) in statuses {
            match &mut result {
                Ok(status) => {
                    let reports = std::mem::take(&mut status.shards).into_iter();
                    let reports = reports.filter(|report| is_selected(&report.id));
                    self.shard_reports.add_status(node, status, reports);
                }
                Err(_) => self.shard_reports.remove_status(&node),
            }
            self.nodes.insert(node, result);
        }
    }

    /// A shard that is sealed during the survey lacks reports, and so does a successor that its replicas have yet to open.
    /// The shards of `outdated_owners` are listed again in any case.
    async fn recheck_unreported_shards(
        &mut self,
        queries: &mut NodeQueries<'_>,
        client: &RecordClient,
        mut outdated_owners: BTreeSet<LabId>,
    ) -> Result<()> {
        for _ in 0..MAX_RECHECK_COUNT {
            let (unreported, reported): (Vec<_>, Vec<_>) =
                self.shards.iter().partition(|shard| self.is_unreported(shard));
            let mut owners = std::mem::take(&mut outdated_owners);
            owners.extend(unreported.iter().map(|shard| shard.descriptor.owner));
            let reported_ids = BTreeSet::from_iter(reported.iter().map(|shard| shard.id));
            if owners.is_empty() {
                break;
            }
            tokio::time::sleep(RECHECK_DELAY).await;
            self.shards.retain(|shard| !owners.contains(&shard.descriptor.owner));
            self.shards.extend(update_shards(client, &owners, self.lab).await?);
            self.shards.sort_by_cached_key(|shard| self.membership.get_lab_name(&shard.descriptor.owner));
            let pending = self.shards.iter().filter(|shard| !reported_ids.contains(&shard.id));
            let nodes = pending
                .flat_map(|shard| shard.descriptor.replicas.map(|replica| replica.node))
                .chain(self.nodes.keys().copied().filter(|node| owners.contains(&node.lab)))
                .filter(|node| {
                    !self.membership.is_retired(node) && self.nodes.get(node).is_none_or(Result::is_ok)
                });
            let statuses = queries.query_nodes(nodes.collect()).await?;
            self.shard_reports.retain_shards(|id| reported_ids.contains(id));
            self.add_statuses(statuses, |id| !reported_ids.contains(id));
        }
        Ok(())
    }

    /// Returns whether a replica of `shard` answered without mentioning it, although some node has written it.
    fn is_unreported(&self, shard: &Shard) -> bool {
        let missing_nodes = self.list_missing_replicas(shard);
        shard.descriptor.replicas.iter().any(|replica| {
            missing_nodes.contains(&replica.node)
                && self.shard_reports.has_answered(replica)
                && self.list_member_reports(shard).all(|(member, _)| member != replica)
        })
    }
}

fn connect(context: &Context) -> Result<RecordClient> {
    Ok(context.connect()?.records().clone().with_timeout(context.timeout.unwrap_or(DEFAULT_TIMEOUT)))
}

fn list_replica_nodes(shards: &[Arc<Shard>]) -> impl Iterator<Item = NodeId> {
    shards.iter().flat_map(|shard| shard.descriptor.replicas.map(|replica| replica.node))
}

/// Returns the shards of `owners`, and if `lab` is given, only those that it owns or replicates.
async fn update_shards(
    client: &RecordClient,
    owners: &BTreeSet<LabId>,
    lab: Option<LabId>,
) -> Result<Vec<Arc<Shard>>> {
    let mut shards = try_join_all(owners.iter().map(|&owner| client.update_shards(owner))).await?.concat();
    shards.retain(|shard| is_surveyed(shard, lab));
    Ok(shards)
}

/// Lists the shards of `owners` from few nodes, and verifies their lineages on all cores.
async fn sample_shards(client: &RecordClient, owners: &BTreeSet<LabId>) -> Result<Vec<Arc<Shard>>> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let start_thread = |owners: &[LabId]| {
        let (client, owners) = (client.clone(), owners.to_vec());
        // On the runtime's own threads, the verification would delay the nodes' reports past their timeout.
        tokio::task::spawn_blocking(move || {
            let lists = try_join_all(owners.into_iter().map(|owner| client.sample_shards(owner)));
            tokio::runtime::Handle::current().block_on(lists)
        })
    };
    let owners = Vec::from_iter(owners.iter().copied());
    let results = try_join_all(owners.chunks(owners.len().div_ceil(thread_count)).map(start_thread)).await?;
    Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.concat().concat())
}

fn is_surveyed(shard: &Shard, lab: Option<LabId>) -> bool {
    let descriptor = &shard.descriptor;
    lab.is_none_or(|lab| {
        descriptor.owner == lab || descriptor.replicas.iter().any(|replica| replica.node.lab == lab)
    })
}

/// Returns the tier of `lab` in the tally of the client's own lab.
async fn fetch_tier(client: &RecordClient, lab: LabId) -> Option<usize> {
    let (tiers, penalized_labs) =
        tokio::try_join!(jesper_jobs::fetch_tiers(client), jesper_jobs::fetch_penalized_labs(client)).ok()?;
    Some(tiers.get(&lab).copied().filter(|_| !penalized_labs.contains(&lab)).unwrap_or(0))
}
