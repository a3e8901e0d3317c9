//! Predicts from the placement and the last known writer which operations an outage makes impossible.
//! It uses no node's or client's verdict.

use std::collections::BTreeSet;
use std::sync::Arc;

use jesper_client::RecordClient;
use jesper_types::{Descriptor, Key, LabId, Membership, NodeId, QUORUM_SIZE, Shard};
use parking_lot::RwLock;

use crate::trace::TraceLine;

/// The nodes that the trace's faults have killed or paused, on any machine.
#[derive(Default)]
pub struct Outage(RwLock<BTreeSet<NodeId>>);

impl Outage {
    pub fn add_nodes(&self, nodes: &[NodeId]) {
        self.0.write().extend(nodes);
    }

    pub fn remove_nodes(&self, nodes: &[NodeId]) {
        self.0.write().retain(|node| !nodes.contains(node));
    }

    /// Returns whether the running members of a shard suffice for `line`, or `None` if all nodes run or it has no key.
    /// A range counts for the shard of its start.
    pub fn has_quorum(&self, client: &RecordClient, owner: LabId, line: &TraceLine) -> Option<bool> {
        let down_nodes = Some(self.0.read()).filter(|nodes| !nodes.is_empty())?;
        let (namespace, name) = line.get_key()?;
        let key = Key::new(namespace, name).ok()?;
        let (shard, writer) = (client.find_known_shard(owner, &key)?, client.find_known_writer(owner, &key));
        Some(has_quorum(&client.get_membership(), &shard.descriptor, writer, &down_nodes, line.is_update()))
    }

    /// Returns whether `line` has the votes of only three replicas, or `None` unless it reads another lab's key in an outage.
    pub fn needs_barrier(&self, client: &RecordClient, owner: LabId, line: &TraceLine) -> Option<bool> {
        let down_nodes = Some(self.0.read()).filter(|nodes| !nodes.is_empty())?;
        let (namespace, name) = line.get_key().filter(|_| owner != client.lab())?;
        let shard = client.find_known_shard(owner, &Key::new(namespace, name).ok()?)?;
        Some(count_running_replicas(&shard.descriptor, &down_nodes) + 1 == QUORUM_SIZE)
    }

    /// Returns how many of `shards` cannot save an update while `down_nodes` are down, if their preferred writers write them.
    pub fn count_unwritable_shards(
        membership: &Membership,
        shards: &[Arc<Shard>],
        down_nodes: &[NodeId],
    ) -> usize {
        let down_nodes = down_nodes.iter().copied().collect();
        shards
            .iter()
            .filter(|shard| !has_quorum(membership, &shard.descriptor, None, &down_nodes, true))
            .count()
    }
}

/// Returns the probability that three replicas are down, or two and the writer, if each node is down with `down_share`.
pub fn predict_unwritable_share(down_share: f64) -> f64 {
    let [down, up] = [down_share, 1.0 - down_share];
    1.0 - up.powi(5) - 5.0 * down * up.powi(4) - 10.0 * down.powi(2) * up.powi(3) * up
}

fn has_quorum(
    membership: &Membership,
    descriptor: &Descriptor,
    known_writer: Option<NodeId>,
    down_nodes: &BTreeSet<NodeId>,
    is_update: bool,
) -> bool {
    let is_up = |node: &NodeId| !down_nodes.contains(node);
    let replica_count = count_running_replicas(descriptor, down_nodes);
    if replica_count >= QUORUM_SIZE {
        return !is_update || membership.list_lab_nodes(&descriptor.owner).iter().any(is_up);
    }
    // Three replicas cannot replace a writer that is down.
    let writer = known_writer.or_else(|| membership.list_writers(descriptor).first().copied());
    replica_count + 1 == QUORUM_SIZE && writer.as_ref().is_some_and(is_up)
}

fn count_running_replicas(descriptor: &Descriptor, down_nodes: &BTreeSet<NodeId>) -> usize {
    descriptor.replicas.iter().filter(|replica| !down_nodes.contains(&replica.node)).count()
}

#[cfg(test)]
mod tests {
    use jesper_types::GeneratedPool;

    use super::*;

    #[test]
    fn a_tenth_of_the_nodes_stops_one_shard_in_63() {
        let per_100_000 = [0.0, 0.1, 1.0].map(|share| (1e5 * predict_unwritable_share(share)).round());
        assert_eq!(per_100_000, [0.0, 1585.0, 1e5]);
    }

    #[test]
    fn a_shard_needs_four_replicas_or_three_and_its_writer_and_an_update_needs_the_owner() {
        let membership = GeneratedPool::new(1, &[2; 7], Default::default()).membership;
        let descriptor = membership.list_first_descriptors().next().unwrap();
        for (down_replica_count, down_writer_count, expected) in [
            (2, 0, [true, true]),
            (1, 1, [true, true]),
            (1, 2, [true, false]),
            (2, 1, [false, false]),
            (3, 0, [false, false]),
        ] {
            let replicas = descriptor.replicas[..down_replica_count].iter().map(|replica| replica.node);
            let writers = membership.list_writers(descriptor).into_iter().take(down_writer_count);
            let down_nodes = replicas.chain(writers).collect();
            let actual = [false, true]
                .map(|is_update| has_quorum(&membership, descriptor, None, &down_nodes, is_update));
            assert_eq!(actual, expected);
        }
        let writers = membership.list_writers(descriptor);
        let down_nodes =
            BTreeSet::from([descriptor.replicas[0].node, descriptor.replicas[1].node, writers[1]]);
        let actual =
            [0, 1].map(|index| has_quorum(&membership, descriptor, Some(writers[index]), &down_nodes, true));
        assert_eq!(actual, [true, false]);
    }
}
