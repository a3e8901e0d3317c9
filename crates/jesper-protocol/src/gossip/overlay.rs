//! Selects a node's few stable gossip neighbours.
//!
//! The nodes of a group are ordered on several rings by independent hashes, and a node's neighbours are the
//! adjacent nodes on each ring. That is a random regular graph: its diameter is logarithmic, and failures that
//! follow labs do not follow the rings. Past a silent neighbour, the next node on the ring is used as well.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{Lab, Membership, NodeId, Timestamp, hash_object};

/// The number of consecutive nodes per ring direction that can stand in for each other.
const CANDIDATE_COUNT: usize = 4;
/// A neighbour that has not answered a summary for this time is silent.
const SILENCE_TIMEOUT_US: u64 = 2_000_000;

/// The nodes among which one kind of information spreads.
#[derive(Clone, Copy)]
pub(super) enum Group {
    Pool,
    /// The directory nodes of all labs.
    Directory,
    /// The nodes of this node's lab.
    Lab,
}

#[derive(Default)]
pub(super) struct Overlay {
    /// Per group and ring direction, the nearest nodes, nearest first.
    candidates: [Vec<Vec<NodeId>>; 3],
    unanswered_since: BTreeMap<NodeId, Timestamp>,
    node_count: usize,
}

impl Overlay {
    /// Recomputes the neighbours of `local_node`. It need not be in a group to have neighbours there.
    pub fn rebuild(&mut self, membership: &Membership, local_node: NodeId) {
        self.node_count = membership.list_nodes().count();
        self.candidates = [
            find_candidates(local_node, membership.list_nodes(), 3),
            find_candidates(local_node, membership.list_labs().flat_map(Lab::list_directory_nodes), 2),
            find_candidates(local_node, membership.list_lab_nodes(&local_node.lab).into_iter(), 2),
        ];
        self.unanswered_since
            .retain(|node, _| self.candidates.iter().flatten().any(|nodes| nodes.contains(node)));
    }

    /// The number of nodes in the pool.
    pub fn node_count(&self) -> usize {
        self.node_count
    }

    pub fn list_neighbours(&self, groups: &[Group], now: Timestamp) -> BTreeSet<NodeId> {
        let is_silent = |node: &&NodeId| self.is_silent(node, now);
        let directions = groups.iter().flat_map(|&group| &self.candidates[group as usize]);
        directions
            .flat_map(|nodes| nodes.iter().take(1 + nodes.iter().take_while(is_silent).count()))
            .copied()
            .collect()
    }

    pub fn is_silent(&self, node: &NodeId, now: Timestamp) -> bool {
        self.unanswered_since.get(node).is_some_and(|since| now.abs_diff(*since) > SILENCE_TIMEOUT_US)
    }

    pub fn record_request(&mut self, node: NodeId, now: Timestamp) {
        self.unanswered_since.entry(node).or_insert(now);
    }

    pub fn record_answer(&mut self, node: &NodeId) {
        self.unanswered_since.remove(node);
    }
}

pub(super) fn is_directory_node(membership: &Membership, node: &NodeId) -> bool {
    membership.get_lab(&node.lab).is_some_and(|lab| lab.list_directory_nodes().any(|listed| listed == *node))
}

/// Returns a directory node of another lab than that of `local_node`. Consecutive indices select different labs.
pub(super) fn select_foreign_node(
    membership: &Membership,
    local_node: &NodeId,
    index: usize,
) -> Option<NodeId> {
    let labs = Vec::from_iter(membership.list_labs().filter(|lab| lab.id != local_node.lab));
    let index = index + usize::from(local_node.key.0[0]);
    let nodes = Vec::from_iter(labs[index.checked_rem(labs.len())?].list_directory_nodes());
    Some(nodes[(index / labs.len()).checked_rem(nodes.len())?])
}

fn find_candidates(
    local_node: NodeId,
    nodes: impl Iterator<Item = NodeId>,
    ring_count: usize,
) -> Vec<Vec<NodeId>> {
    let origin = compute_positions(&local_node);
    let mut others: Vec<_> =
        nodes.filter(|node| *node != local_node).map(|node| (compute_positions(&node), node)).collect();
    let directions = (0..ring_count).flat_map(|ring| [(ring, 1), (ring, u64::MAX)]);
    let find_nearest = |(ring, sign): (usize, u64)| {
        let get_distance = |(positions, _): &([u64; 4], NodeId)| {
            positions[ring].wrapping_sub(origin[ring]).wrapping_mul(sign)
        };
        let nearest = match others.len() > CANDIDATE_COUNT {
            true => others.select_nth_unstable_by_key(CANDIDATE_COUNT, get_distance).0,
            false => &mut others,
        };
        nearest.sort_unstable_by_key(get_distance);
        nearest.iter().map(|(_, node)| *node).collect()
    };
    directions.map(find_nearest).collect()
}

/// Returns the node's position on each ring.
fn compute_positions(node: &NodeId) -> [u64; 4] {
    let hash = hash_object("jesper.gossip-ring", node);
    std::array::from_fn(|ring| u64::from_le_bytes(hash.as_chunks().0[ring]))
}

#[cfg(test)]
mod tests {
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    /// Floods from the first running node. Returns the number of hops and of running nodes not reached.
    fn flood_graph(
        graph: &BTreeMap<NodeId, BTreeSet<NodeId>>,
        is_down: impl Fn(&NodeId) -> bool,
    ) -> (usize, usize) {
        let mut unreached: BTreeSet<_> = graph.keys().copied().filter(|node| !is_down(node)).collect();
        let mut frontier = Vec::from_iter(unreached.pop_first());
        let mut hop_count = 0;
        while !frontier.is_empty() && !unreached.is_empty() {
            frontier = frontier
                .iter()
                .flat_map(|node| &graph[node])
                .copied()
                .filter(|node| unreached.remove(node))
                .collect();
            hop_count += 1;
        }
        (hop_count, unreached.len())
    }

    #[test]
    fn flood_reaches_3000_nodes_in_few_hops_with_a_tenth_or_six_labs_down() {
        let pool = GeneratedPool::new(1, &[50; 60], PoolSettings::default());
        let find_neighbours = |node| {
            let mut overlay = Overlay::default();
            overlay.rebuild(&pool.membership, node);
            (node, overlay.list_neighbours(&[Group::Pool], 0))
        };
        let graph: BTreeMap<_, _> = pool.membership.list_nodes().map(find_neighbours).collect();
        for (node, neighbours) in &graph {
            assert!(
                neighbours.len() <= 6 && neighbours.iter().all(|neighbour| graph[neighbour].contains(node))
            );
        }
        let random_outage = flood_graph(&graph, |node| node.key.0[0] < 26);
        let lab_outage = flood_graph(&graph, |node| pool.labs[..6].iter().any(|lab| lab.id == node.lab));
        for (hop_count, unreached_count) in [random_outage, lab_outage] {
            assert!(
                hop_count <= 8 && unreached_count == 0,
                "{hop_count} hops, {unreached_count} not reached"
            );
        }
        assert!(flood_graph(&graph, |node| node.key.0[0] < 200).1 > 0);
    }

    #[test]
    fn silent_neighbour_is_supplemented_until_it_answers() {
        let pool = GeneratedPool::new(2, &[50; 6], PoolSettings::default());
        let mut overlay = Overlay::default();
        overlay.rebuild(&pool.membership, pool.labs[0].get_node(0));
        let initial = overlay.list_neighbours(&[Group::Pool], 0);
        let silent_node = *initial.first().unwrap();
        overlay.record_request(silent_node, 0);
        assert_eq!(overlay.list_neighbours(&[Group::Pool], SILENCE_TIMEOUT_US), initial);
        assert_eq!(overlay.list_neighbours(&[Group::Pool], SILENCE_TIMEOUT_US + 1).len(), initial.len() + 1);
        overlay.record_answer(&silent_node);
        assert_eq!(overlay.list_neighbours(&[Group::Pool], SILENCE_TIMEOUT_US + 1), initial);
    }
}
