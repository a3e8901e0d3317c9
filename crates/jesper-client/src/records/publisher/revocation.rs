//! Ensures that no node of a lab can still act on a key that a published change has revoked.
//!
//! A node that holds the change refuses the key. Any other one needs recent answers of three of a shard's replicas for
//! each write, so it is bound one period after all but one replica of each shard hold the change.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use jesper_types::wire::{LockAction, Request, Response};
use jesper_types::{KeyRange, MEMBERSHIP_CHECK_WAIT_US, MembershipUpdate, NodeId, Shard};

use super::Publisher;
use crate::Result;
use crate::records::Environment;

/// Each further round follows a move of a shard to new replicas.
const MAX_ROUNDS: usize = 8;
const MAX_CONCURRENT_CALLS: usize = 128;
/// Any three replicas then include two that hold the change, and so an honest one.
const MAX_UNINFORMED_REPLICAS: usize = 1;

impl Publisher {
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
