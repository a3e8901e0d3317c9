//! Progress with the fewest members that the trust model promises it for, from the state that the faults left.

use jesper_types::NodeId;
use rand::{Rng, seq::IteratorRandom};

use super::CheckResult;
use crate::{config::Threat, simulation::Simulation};

impl Simulation {
    /// Requires lab 0's writes and reads to succeed with four replicas and one of its nodes, or with three replicas and
    /// all of its nodes.
    pub fn check_minimal_quorums(&mut self) -> CheckResult {
        if self.config.threat != Threat::None || self.nodes.iter().any(|node| node.has_lost_data) {
            return Ok(());
        }
        let owner = self.pool.labs[0].id;
        // A lab's first term needs four replicas, because no node has the owner's promise yet.
        let has_term =
            self.history.iter().any(|call| call.owner == owner && call.get_certified_head().is_some());
        let lab_count = self.rng.random_range(1..=1 + usize::from(has_term));
        let isolated_labs = (1..self.pool.labs.len()).choose_multiple(&mut self.rng, lab_count);
        let is_active = |node: &NodeId| node.lab == owner && self.membership.is_active(node);
        let writers = (0..self.nodes.len()).filter(|&index| is_active(&self.nodes[index].id));
        let writer = writers.choose(&mut self.rng).expect("a drained node is replaced in its lab");
        let connected = Vec::from_iter((0..self.nodes.len()).filter(|&index| match self.nodes[index].lab {
            0 => index == writer || lab_count == 2,
            lab => !isolated_labs.contains(&lab),
        }));
        self.heal_faults()?;
        self.connect_only(&connected);
        self.publish_membership(writer);
        self.statistics.increment("runs with minimal quorums");
        self.write_to_each_shard(0, &self.merge_directories()?)?;
        self.read_chains(owner).map(drop)
    }
}
