//! Remembers the rendezvous orders of one lab's nodes. Each takes a hash per node, and the shards' timers need theirs
//! ten times a second.

use parking_lot::Mutex;

/// Above the number of groups of the largest lab.
const MAX_ORDER_COUNT: usize = 1024;

/// Indexes into the lab's nodes, by group id. A clone is empty, because a lab is cloned in order to change it.
#[derive(Debug, Default)]
pub(super) struct RankCache(Mutex<foldhash::HashMap<u64, Vec<u16>>>);

impl RankCache {
    pub fn get_or_compute(&self, group_id: u64, compute_order: impl FnOnce() -> Vec<u16>) -> Vec<u16> {
        let mut orders = self.0.lock();
        if orders.len() >= MAX_ORDER_COUNT {
            orders.clear();
        }
        orders.entry(group_id).or_insert_with(compute_order).clone()
    }
}

impl Clone for RankCache {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[cfg(test)]
mod tests {
    use crate::*;

    #[test]
    fn failover_order_follows_a_changed_node_list_and_agrees_with_the_test_for_its_first_node() {
        let mut pool = GeneratedPool::new(1, &[2; 7], PoolSettings::default());
        let nodes = [0, 1].map(|index| pool.labs[0].get_node(index));
        let count_first_ranks = |membership: &Membership| {
            let is_first = |slot_id: &u64| {
                let first = membership.rank_lab_nodes(&nodes[0].lab, *slot_id)[0];
                assert!(
                    nodes.iter().all(|node| membership.is_ranked_first(node, *slot_id) == (*node == first))
                );
                first == nodes[0]
            };
            (0..100).filter(is_first).count()
        };
        assert!((30..70).contains(&count_first_ranks(&pool.membership)));
        let update =
            pool.labs[0].update_list(&pool.config.id, |list| list.nodes[0].state = NodeState::Draining);
        pool.membership.apply_updates(&[update], &Verifier::new(pool.config.id)).unwrap();
        assert_eq!(count_first_ranks(&pool.membership), 0);
    }
}
