//! Whatever one lab sends, the other labs' nodes stay within their resource limits and keep their data, and their
//! calls succeed. A panic or a new incarnation on an intact disk ends any run before this check.

use jesper_types::{NodeId, Operation, RECEIPTS_NAMESPACE, wire::Condition};

use super::{CheckResult, ensure, history::check_history};
use crate::{network::Endpoint, node::open_ledger, scheduler::MILLISECOND, simulation::Simulation};

/// The four work shares of one lab, and as much again for their last steps and for honest input.
const MAX_STEP_WORK_US: u64 = 128 * MILLISECOND;
/// Metadata stays in memory, and in the first frame of every checkpoint.
const MAX_METADATA_BYTES: usize = 2 << 20;

impl Simulation {
    /// Checks the nodes of all labs but `lying_lab`.
    pub fn check_isolated_nodes(&self, lying_lab: usize) -> CheckResult {
        for (index, core) in self.list_cores().filter(|(index, _)| self.nodes[*index].lab != lying_lab) {
            let node = &self.nodes[index];
            let work_us = node.max_step_work_us;
            ensure!(
                work_us <= MAX_STEP_WORK_US,
                Isolation,
                "one step of Node({index}) did {work_us} µs of work"
            );
            let byte_count: usize =
                core.ledger().list_metadata(&[]).iter().map(|(_, value)| value.len()).sum();
            ensure!(
                byte_count <= MAX_METADATA_BYTES,
                Isolation,
                "Node({index}) keeps {byte_count} bytes of metadata"
            );
            let error = open_ledger(node.disk.copy_disk()).err().map(|error| error.to_string());
            ensure!(
                error.is_none(),
                Isolation,
                "Node({index}) cannot recover its disk: {:.200}",
                error.unwrap_or_default()
            );
        }
        self.check_convictions()
    }

    /// Checks that no call has failed, except for the conditional writes, expiries and receipts that can be invalid.
    pub fn check_successful_calls(&self) -> CheckResult {
        for (index, call) in self.history.iter().enumerate() {
            let may_fail = call.get_write().is_some_and(|write| {
                write.condition != Condition::Always
                    || matches!(write.operation, Operation::Expire { .. })
                    || write.key.is_in_namespace(RECEIPTS_NAMESPACE)
            });
            let error = call.get_error().filter(|_| !may_fail);
            ensure!(error.is_none(), Isolation, "call {index} failed: {:?}", error.map(ToString::to_string));
        }
        Ok(())
    }

    /// Checks that lab 0's one shard has copies only on its first members, and on the substitute for the lying lab.
    pub fn check_copy_count(&self, lying_lab: usize) -> CheckResult {
        let descriptor =
            &self.membership.get_lab(&self.pool.labs[0].id).expect("lab 0 is a founder").first_descriptor;
        let is_lying = |node: &NodeId| node.lab == self.pool.labs[lying_lab].id;
        let mut placed = self.membership.place_replicas(&descriptor.owner, descriptor.slot, &is_lying);
        // Only a placed node's own request justifies a copy on another node of its lab.
        let sources = Vec::from_iter(placed.iter().map(|node| Endpoint::Node(self.node_indexes[node])));
        let requests = self.network.move_requests.iter().filter(|(source, _)| sources.contains(source));
        let candidates =
            self.membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &is_lying).concat();
        placed.extend(requests.map(|(_, target)| target).filter(|target| candidates.contains(target)));
        for (index, core) in self.list_cores() {
            let node = &self.nodes[index];
            let may_hold_copy = [0, lying_lab].contains(&node.lab) || placed.contains(&node.id);
            ensure!(
                may_hold_copy || core.get_status().shards.iter().all(|shard| shard.owner != descriptor.owner),
                Isolation,
                "Node({index}) charges lab 0 for a copy that placement does not select"
            );
        }
        Ok(())
    }

    /// Heals all faults, requires lab 0's shards to serve calls, and checks the history. The lying lab's shards can
    /// stay stopped.
    pub fn check_honest_owner(&mut self) -> CheckResult {
        self.heal_faults()?;
        (0..self.history.len()).try_for_each(|index| self.wait_for_call(index).map(drop))?;
        self.write_to_each_shard(0, &self.merge_directories()?)?;
        let chains = self.read_chains(self.pool.labs[0].id)?;
        check_history(&self.history, &chains, self.config.threat, &self.membership, &self.verifier)
    }
}
