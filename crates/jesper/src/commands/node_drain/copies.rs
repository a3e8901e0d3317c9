//! Finds the shards that still need a node's copies. A move's seal does not show that the new replicas have the
//! data, so a former replica or a learner is needed until other nodes report that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use jesper_client::RecordClient;
use jesper_types::status::ShardStatus;
use jesper_types::{Descriptor, KeyRange, LabId, Member, Membership, NodeId, QUORUM_SIZE, Shard, ShardId};

/// A node that is silent for this long counts as holding no copy, until the next check.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RECHECK_COUNT: usize = 4;
const RECHECK_DELAY: Duration = Duration::from_millis(500);

/// One node's copies, by owner and range start.
type NodeCopies = BTreeMap<LabId, BTreeMap<Vec<u8>, ShardStatus>>;
/// Several nodes' copies, by shard.
type ShardCopies = BTreeMap<ShardId, Vec<(Member, ShardStatus)>>;

/// Returns the shards that still need `node`.
pub async fn list_dependent_shards(client: &RecordClient, node: &NodeId) -> Result<Vec<Arc<Shard>>> {
    let mut shards = check_shards(client, node).await?;
    // A shard that splits or moves during a check lacks reports, which must not fail a retirement after a drain.
    for _ in 0..MAX_RECHECK_COUNT {
        if shards.is_empty() || shards.iter().any(|shard| shard.descriptor.has_replica_node(node)) {
            break;
        }
        tokio::time::sleep(RECHECK_DELAY).await;
        shards = check_shards(client, node).await?;
    }
    Ok(shards)
}

/// Counts the shards of which `lab` reports a copy or has a silent replica, while fewer than three replicas in other labs do.
pub async fn count_shards_dependent_on_lab(client: &RecordClient, lab: LabId) -> Result<usize> {
    client.refresh_membership().await?;
    let status_client = client.clone().with_timeout(client.timeout().min(STATUS_TIMEOUT));
    let membership = client.get_membership();
    let mut shards = list_other_labs_shards(client, lab).await?;
    let nodes = membership.list_lab_nodes(&lab);
    let own_copies = join_all(nodes.iter().map(|node| fetch_node_copies(&status_client, node))).await;
    let find_own_counter = |shard: &Shard| {
        let copies = own_copies.iter().flatten();
        copies.filter_map(|copies| find_overlapping_copy(copies, &shard.descriptor)?.certified_counter).max()
    };
    let has_silent_replica = |shard: &Shard| {
        nodes
            .iter()
            .zip(&own_copies)
            .any(|(node, copies)| copies.is_none() && shard.descriptor.has_replica_node(node))
    };
    shards.retain(|shard| find_own_counter(shard).is_some() || has_silent_replica(shard));
    let replicas = shards.iter().flat_map(|shard| shard.descriptor.replicas.map(|replica| replica.node));
    let holders = replicas.filter(|node| node.lab != lab && !membership.is_retired(node));
    let copies = fetch_shard_copies(&status_client, holders.collect()).await;
    let is_dependent = |shard: &&Arc<Shard>| {
        let required_counter = find_own_counter(shard).max(shard.base().map(|base| base.counter));
        let copies = copies.get(&shard.id).into_iter().flatten().filter(|(member, copy)| {
            shard.descriptor.replicas.contains(member) && copy.last_counter >= required_counter
        });
        copies.count() + 1 < QUORUM_SIZE
    };
    Ok(shards.iter().filter(is_dependent).count())
}

async fn list_other_labs_shards(client: &RecordClient, lab: LabId) -> Result<Vec<Arc<Shard>>> {
    let (membership, range) = (client.get_membership(), KeyRange::full());
    let owners = membership.list_labs().filter(|owner| owner.id != lab);
    Ok(try_join_all(owners.map(|owner| client.list_shards(owner.id, &range))).await?.concat())
}

async fn check_shards(client: &RecordClient, node: &NodeId) -> Result<Vec<Arc<Shard>>> {
    client.refresh_membership().await?;
    let status_client = client.clone().with_timeout(client.timeout().min(STATUS_TIMEOUT));
    let membership = client.get_membership();
    let mut shards = list_other_labs_shards(client, node.lab).await?;
    // Copies match by range, so an outdated listing cannot hide a shard that has moved to `node`.
    let own_copies = fetch_node_copies(&status_client, node).await;
    let find_own_copy = |shard: &Shard| find_overlapping_copy(own_copies.as_ref()?, &shard.descriptor);
    shards.retain(|shard| match own_copies {
        Some(_) => shard.descriptor.has_replica_node(node) || find_own_copy(shard).is_some(),
        None => is_named_in_lineage(client, shard, node),
    });
    // An active node with a copy may be about to become a replica.
    if membership.is_active(node) {
        return Ok(shards);
    }
    let awaits_seal = |shard: &Shard| {
        shard.descriptor.has_replica_node(node) && find_own_copy(shard).is_some_and(|copy| !copy.is_forked)
    };
    let checked_shards = shards.iter().filter(|shard| !awaits_seal(shard));
    let holders = checked_shards.flat_map(|shard| list_possible_holders(&membership, shard));
    let copies = fetch_shard_copies(&status_client, holders.filter(|other| other != node).collect()).await;
    shards.retain(|shard| {
        let copies = copies.get(&shard.id).map_or(&[][..], Vec::as_slice);
        !has_enough_copies(&membership, shard, node, find_own_copy(shard), copies)
    });
    Ok(shards)
}

/// Returns whether four labs hold all of `shard` that `node` may hold, on nodes that will keep it.
/// Three could include a liar, and five would let one lab block every drain.
fn has_enough_copies(
    membership: &Membership,
    shard: &Shard,
    node: &NodeId,
    own_copy: Option<&ShardStatus>,
    copies: &[(Member, ShardStatus)],
) -> bool {
    let count_labs = |is_counted: &dyn Fn(&Member, &ShardStatus) -> bool| {
        let counted = copies.iter().filter(|(member, copy)| is_counted(member, copy));
        BTreeSet::from_iter(counted.map(|(member, _)| member.node.lab)).len()
    };
    // A forked shard cannot seal a move, so learners replace its replicas. One lab's report may be a lie.
    let is_forked = count_labs(&|_, copy| copy.is_forked) > 1;
    let is_holder = |member: &Member| match is_forked {
        true => membership.is_active(&member.node) && member.node.lab != shard.descriptor.owner,
        false => shard.descriptor.replicas.contains(member),
    };
    let own_counter = own_copy.and_then(|copy| copy.certified_counter);
    let required_counter = own_counter.max(shard.base().map(|base| base.counter));
    (is_forked || !shard.descriptor.has_replica_node(node))
        && count_labs(&|member, copy| is_holder(member) && copy.certified_counter >= required_counter)
            >= QUORUM_SIZE
}

fn find_overlapping_copy<'a>(copies: &'a NodeCopies, descriptor: &Descriptor) -> Option<&'a ShardStatus> {
    let end = descriptor.range.end.as_ref().map_or(Bound::Unbounded, Bound::Excluded);
    let (_, copy) =
        copies.get(&descriptor.owner)?.range::<Vec<u8>, _>((Bound::Unbounded, end)).next_back()?;
    copy.range.overlaps(&descriptor.range).then_some(copy)
}

fn is_named_in_lineage(client: &RecordClient, shard: &Shard, node: &NodeId) -> bool {
    let (membership, lineage) = (client.get_membership(), client.get_lineage(&shard.id));
    let first = membership.get_lab(&shard.descriptor.owner).map(|lab| &lab.first_descriptor);
    let successors = lineage.iter().flat_map(|succession| &succession.seal.successors);
    successors.chain(first).any(|descriptor| descriptor.has_replica_node(node))
}

/// Returns the replicas of `shard` and the nodes that placement selects for it.
fn list_possible_holders(membership: &Membership, shard: &Shard) -> impl Iterator<Item = NodeId> {
    let descriptor = &shard.descriptor;
    let excluded = shard.creation.as_ref().map_or(&[][..], |creation| &creation.seal.excluded);
    let is_excluded = |node: &NodeId| excluded.iter().any(|(other, _)| other == node);
    let candidates = membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &is_excluded);
    let replicas = descriptor.replicas.iter().map(|replica| replica.node);
    replicas.filter(|node| !membership.is_retired(node)).chain(candidates.into_iter().flatten())
}

/// Returns `None` if `node` does not answer.
async fn fetch_node_copies(client: &RecordClient, node: &NodeId) -> Option<NodeCopies> {
    let mut copies = NodeCopies::new();
    for copy in client.get_node_status(*node).await.ok()?.shards {
        copies.entry(copy.owner).or_default().insert(copy.range.start.clone(), copy);
    }
    Some(copies)
}

async fn fetch_shard_copies(client: &RecordClient, nodes: BTreeSet<NodeId>) -> ShardCopies {
    let statuses = join_all(nodes.iter().map(|&node| client.get_node_status(node))).await;
    let mut copies = ShardCopies::new();
    for (node, result) in nodes.into_iter().zip(statuses) {
        let Ok(status) = result else { continue };
        for copy in status.shards {
            copies.entry(copy.id).or_default().push((Member { node, ..status.member }, copy));
        }
    }
    copies
}

#[cfg(test)]
mod tests {
    use jesper_types::status::ShardRole;
    use jesper_types::{Counter, GeneratedPool, PoolSettings, ShardRegistry};

    use super::*;

    struct Fixture {
        membership: Membership,
        shard: Arc<Shard>,
        /// The nodes of other labs than the owner's that are no replicas.
        learners: Vec<Member>,
    }

    impl Fixture {
        fn new() -> Self {
            let membership = GeneratedPool::new(1, &[2; 6], PoolSettings::default()).membership;
            let descriptor = membership.list_first_descriptors().next().unwrap().clone();
            let nodes = membership.list_nodes().filter(|node| node.lab != descriptor.owner);
            let learners = nodes.filter(|node| !descriptor.has_replica_node(node));
            let learners = learners.map(|node| membership.get_member(&node)).collect();
            let shard = ShardRegistry::new(&membership).get_shard(&descriptor.compute_id()).unwrap();
            Self { membership, shard, learners }
        }

        fn create_copy(&self, sequence: u64, is_forked: bool) -> ShardStatus {
            let counter = Some(Counter { sequence, ..Counter::default() });
            ShardStatus {
                id: self.shard.id,
                owner: self.shard.descriptor.owner,
                range: KeyRange::full(),
                role: ShardRole::Learner,
                last_counter: counter,
                certified_counter: counter,
                live_count: 0,
                byte_count: 0,
                is_catching_up: false,
                is_forked,
                is_divergent: false,
                learners: Vec::new(),
                full_learners: Vec::new(),
            }
        }

        /// `member` holds sequence 5, each of `holders` holds `sequence`, and the first `forked_count` report a fork.
        fn can_retire(&self, member: Member, holders: &[Member], sequence: u64, forked_count: usize) -> bool {
            let copies = holders.iter().enumerate();
            let copies =
                copies.map(|(index, holder)| (*holder, self.create_copy(sequence, index < forked_count)));
            let own_copy = self.create_copy(5, false);
            has_enough_copies(
                &self.membership,
                &self.shard,
                &member.node,
                Some(&own_copy),
                &Vec::from_iter(copies),
            )
        }
    }

    #[test]
    fn a_copy_is_needed_until_four_replicas_hold_all_of_it() {
        let fixture = Fixture::new();
        let (learner, mut replicas) = (fixture.learners[0], fixture.shard.descriptor.replicas);
        assert!(fixture.can_retire(learner, &replicas[..4], 5, 0));
        assert!(!fixture.can_retire(learner, &replicas[..3], 5, 0));
        assert!(!fixture.can_retire(learner, &replicas, 4, 0));
        assert!(!fixture.can_retire(learner, &fixture.learners[1..], 5, 0));
        assert!(!fixture.can_retire(replicas[0], &replicas[1..], 5, 0));
        replicas[0].incarnation += 1;
        assert!(!fixture.can_retire(learner, &replicas[..4], 5, 0));
    }

    #[test]
    fn learners_count_once_two_labs_report_a_fork() {
        let fixture = Fixture::new();
        let replica = fixture.shard.descriptor.replicas[0];
        assert!(fixture.can_retire(replica, &fixture.learners[..4], 5, 2));
        assert!(!fixture.can_retire(replica, &fixture.learners[..4], 5, 1));
        assert!(!fixture.can_retire(replica, &fixture.learners[..4], 4, 2));
        assert!(!fixture.can_retire(replica, &fixture.learners[..3], 5, 2));
    }
}
