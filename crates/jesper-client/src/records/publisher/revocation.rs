//! Ensures that no node of a lab can still act on a key that a published change has revoked, and that no grant goes to one.
//!
//! A node that holds the change refuses the key. Any other one needs recent answers of three of a shard's replicas for
//! each write, so it is bound one period after all but one replica of each shard hold the change.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use jesper_types::wire::{LockAction, Request, Response};
use jesper_types::{
    KeyRange, LabId, MEMBERSHIP_CHECK_WAIT_US, Membership, MembershipUpdate, NodeId, NodeList, Shard,
};

use super::Publisher;
use crate::Result;
use crate::records::Environment;
use crate::records::membership::{MIN_CONFIRMING_LAB_COUNT, MembershipResponses};

/// Each further round follows a move of a shard to new replicas.
const MAX_ROUNDS: usize = 8;
const MAX_CONCURRENT_CALLS: usize = 128;
const MAX_CONCURRENT_GRANTEES: usize = 16;
/// Any three replicas then include two that hold the change, and so an honest one.
const MAX_UNINFORMED_REPLICAS: usize = 1;

impl Publisher {
    /// Returns the node lists and key rings that `known` lacks of the labs to which `list` grants a namespace. It asks a
    /// quorum of labs, which includes an honest holder of each confirmed revocation. A grantee whose own updates fill
    /// the responses hides only its own revocations.
    pub async fn fetch_grantee_updates(&self, known: &Membership, list: &NodeList) -> Vec<MembershipUpdate> {
        let fetch_updates = async |lab: LabId| {
            let request = Request::Membership(known.compute_lab_digest(&lab));
            let mut updates_by_lab = BTreeMap::<_, Vec<_>>::new();
            for (node, result) in self.call_quorum(&request, false).await {
                if let Ok(Response::Membership(updates)) = result {
                    updates_by_lab.entry(node.lab).or_default().extend(updates);
                }
            }
            let mut responses = MembershipResponses::default();
            for (sender, mut updates) in updates_by_lab {
                updates.retain(|update| update.get_signing_lab() == Some(lab));
                responses.insert_response(sender, updates, false);
            }
            responses.list_confirmed_updates(known, MIN_CONFIRMING_LAB_COUNT).0
        };
        let labs =
            BTreeSet::from_iter(list.list_grants().map(|grant| grant.lab).filter(|lab| *lab != self.lab));
        stream::iter(labs).map(fetch_updates).buffer_unordered(MAX_CONCURRENT_GRANTEES).concat().await
    }

    /// Gives the published `updates` to the replicas of all shards of the lab, and waits until the answers that they
    /// gave before have expired. `holders` have them already. Returns the replicas that prevent this, if any.
    pub async fn inform_replicas(
        &self,
        updates: Vec<MembershipUpdate>,
        mut holders: BTreeSet<NodeId>,
    ) -> Result<BTreeSet<NodeId>> {
        let request = Request::LockMembership { token: 0, action: LockAction::Publish(updates) };
        let mut called_nodes = self.list_nodes();
        let list_replicas = |shard: &Shard| shard.descriptor.replicas.map(|replica| replica.node);
        // A shard can move during the wait. A later move needs the answers of its present replicas.
        for round in 0.. {
            let shards = self.clients[0].list_shards(self.lab, &KeyRange::full()).await?;
            let groups = BTreeSet::from_iter(shards.iter().map(|shard| list_replicas(shard)));
            let find_obstacles = |holders: &BTreeSet<NodeId>| {
                let uninformed = groups
                    .iter()
                    .map(|group| Vec::from_iter(group.iter().filter(|node| !holders.contains(node))));
                let obstacles = uninformed.filter(|nodes| nodes.len() > MAX_UNINFORMED_REPLICAS);
                BTreeSet::from_iter(obstacles.flatten().copied())
            };
            let obstacles = find_obstacles(&holders);
            if round > 0 && obstacles.is_empty() || round == MAX_ROUNDS {
                return Ok(obstacles);
            }
            let nodes =
                Vec::from_iter(groups.iter().flatten().copied().filter(|node| called_nodes.insert(*node)));
            let calls = stream::iter(nodes).map(|node| self.call_node(node, &request));
            let results: Vec<_> = calls.buffer_unordered(MAX_CONCURRENT_CALLS).collect().await;
            // A node answers with a conflict if it has applied `updates`, and also holds a later list.
            let new_holders = results
                .into_iter()
                .filter(|(_, result)| matches!(result, Ok(Response::Done | Response::LockConflict)));
            holders.extend(new_holders.map(|(node, _)| node));
            let obstacles = find_obstacles(&holders);
            if !obstacles.is_empty() {
                return Ok(obstacles);
            }
            let environment = self.clients[0].environment();
            environment.sleep_until(environment.get_time() + MEMBERSHIP_CHECK_WAIT_US).await;
        }
        unreachable!("the last round returns")
    }
}
