//! A value can be corrupt on every replica that remains at a forced seal. Transfers then carry zeros for it, so that the
//! rest of the range is repaired. A receiver accepts those only once each possible holder has sent them.

use std::collections::{BTreeMap, BTreeSet};

use jesper_store::{TransferItem, TransferPage};
use jesper_types::*;

use super::{LocalShard, log::ShardLog, validation::REPLICA_MAJORITY};
use crate::context::Context;

const MAX_REPORTS_PER_NODE: usize = 4096;

/// Per source, the hashes of the links for whose values it has sent zeros.
#[derive(Default)]
pub(super) struct LostValueReports(BTreeMap<NodeId, BTreeSet<Hash>>);

/// The only nodes that may hold the values of the commits below `end_sequence`.
struct LastHolders {
    nodes: Vec<NodeId>,
    end_sequence: u64,
}

impl LostValueReports {
    /// Records the hashes and sequences of `links`. Fails unless, for each, all nodes of one of `groups` have reported it.
    fn add_links(
        &mut self,
        source: NodeId,
        links: &[(Hash, u64)],
        groups: &[LastHolders],
    ) -> Result<(), String> {
        let reports = &mut self.0;
        if groups.iter().any(|holders| holders.nodes.len() > 1) {
            let hashes = reports.entry(source).or_default();
            let free_count = MAX_REPORTS_PER_NODE - hashes.len();
            hashes.extend(links.iter().take(free_count).map(|(hash, _)| *hash));
        }
        for &(hash, sequence) in links {
            let has_reported = |node: &NodeId| {
                *node == source || reports.get(node).is_some_and(|hashes| hashes.contains(&hash))
            };
            if !groups
                .iter()
                .any(|holders| sequence < holders.end_sequence && holders.nodes.iter().all(has_reported))
            {
                return Err(format!(
                    "the source lacks a value of sequence {sequence} that another node may hold"
                ));
            }
        }
        Ok(())
    }
}

impl LocalShard {
    /// Records the values for which `page` from `source` has zeros. Fails if another node may still hold one of them.
    pub(super) fn confirm_lost_values(
        &mut self,
        context: &mut Context,
        source: NodeId,
        page: &TransferPage,
    ) -> Result<(), String> {
        let lost_links = Vec::from_iter(page.items.iter().filter_map(TransferItem::find_lost_link));
        if lost_links.is_empty() {
            return Ok(());
        }
        let mut groups = Vec::from_iter(list_seal_holders(self.get_log(context), source));
        if self.is_only_later_copy(context, source) {
            groups.push(LastHolders { nodes: vec![source], end_sequence: u64::MAX });
        }
        let links =
            Vec::from_iter(lost_links.iter().map(|link| (link.compute_hash(), link.counter.commit.sequence)));
        self.catch_up.lost_value_reports.add_links(source, &links, &groups)?;
        context.ledger.allow_lost_values(&self.shard.id, u64::MAX);
        Ok(())
    }

    /// Returns whether this replica must catch up to receipt a forced seal, and only `source` can supply it.
    fn is_only_later_copy(&self, context: &Context, source: NodeId) -> bool {
        let later_nodes = self.reports.list_nodes_ahead_of(self.get_last_counter(context));
        self.get_replica_index(context).is_some()
            && is_last_replica(self.get_log(context), source)
            && self.get_donors(context).has_donor_reports()
            && later_nodes.iter().all(|node| *node == source || node.lab == self.descriptor().owner)
    }
}

fn is_last_replica(log: ShardLog, node: NodeId) -> bool {
    log.has_lost_replica_majority() && log.is_remaining_node(&node)
}

/// Lists the remaining replicas of each forced seal in the lineage that had fewer than three, `node` among them.
fn list_seal_holders(log: ShardLog, node: NodeId) -> impl Iterator<Item = LastHolders> {
    log.shard_registry.list_lineage_ids(log.shard.id).filter_map(move |id| {
        let succession = log.shard_registry.get_succession(&id)?;
        let promises = &succession.seal.forced.as_ref()?.promises;
        let nodes = Vec::from_iter(promises.iter().map(|cited| cited.promise.member.node));
        let end_sequence = succession.certificate.head().counter.sequence;
        (nodes.len() < REPLICA_MAJORITY && nodes.contains(&node))
            .then_some(LastHolders { nodes, end_sequence })
    })
}

/// Returns the sequence below which this node sends zeros for a corrupt value.
pub(super) fn find_lost_value_end(log: ShardLog) -> u64 {
    if is_last_replica(log, log.me.node) {
        return u64::MAX;
    }
    list_seal_holders(log, log.me.node).map(|holders| holders.end_sequence).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::build_members;

    #[test]
    fn a_value_is_lost_only_once_each_of_its_last_holders_lacks_it() {
        let [first, second] = build_members().map(|member| member.node);
        let groups = [LastHolders { nodes: vec![first, second], end_sequence: 10 }];
        let mut reports = LostValueReports::default();
        let [sealed, later] = [([1; 32], 9), ([2; 32], 10)];
        assert!(reports.add_links(first, &[sealed, later], &groups).is_err());
        assert_eq!(reports.add_links(second, &[sealed], &groups), Ok(()));
        assert!(reports.add_links(second, &[later], &groups).is_err());
    }
}
