//! Acquires a membership lock at the nodes of a publisher, and releases it.

use std::collections::BTreeSet;

use futures::FutureExt;
use futures::future::{join_all, pending, select};
use jesper_types::NodeId;
use jesper_types::wire::{LockAction, Request, Response};

use super::{NodeResult, Publisher};

#[derive(Clone)]
pub(super) struct LockGrants {
    token: u64,
    nodes: BTreeSet<NodeId>,
}

impl Publisher {
    /// Makes one attempt to acquire or extend a lock. Returns false if another command holds it. An outage is no
    /// conflict: the caller's next request reports it.
    pub async fn try_acquire_lock(&mut self, token: u64, action: LockAction) -> bool {
        let (request, quorum) = (Request::LockMembership { token, action }, self.voters.compute_lab_quorum());
        let results = self.call_quorum(&request, false).await;
        self.lock = Some(LockGrants { token, nodes: list_accepting_nodes(&results).collect() });
        let is_acquired = !has_lock_conflict(&results, quorum);
        if !is_acquired {
            self.release_lock().await;
        }
        is_acquired
    }

    /// Waits only for the nodes that have granted the lock. The grant of another one can be in flight.
    pub async fn release_lock(&mut self) {
        let Some(LockGrants { token, nodes }) = self.lock.take() else { return };
        let request = Request::LockMembership { token, action: LockAction::Release };
        let call_node = |node: &NodeId| self.call_node(*node, &request);
        let other_calls = join_all(self.list_nodes().difference(&nodes).map(call_node));
        select(other_calls.then(|_| pending::<()>()), join_all(nodes.iter().map(call_node))).await;
    }
}

/// Of two commands that reach the same nodes, at most one has no conflict. One lying lab cannot cause a conflict.
fn has_lock_conflict(results: &[NodeResult], quorum: usize) -> bool {
    let refusing_labs =
        BTreeSet::from_iter(results.iter().filter(|result| is_conflict(result)).map(|(node, _)| node.lab));
    let accepting_labs = BTreeSet::from_iter(list_accepting_nodes(results).map(|node| node.lab));
    let accepting_count = accepting_labs.difference(&refusing_labs).count();
    match refusing_labs.len() {
        0 => false,
        1 => accepting_count == 1,
        _ => accepting_count < quorum,
    }
}

fn is_conflict((_, result): &NodeResult) -> bool {
    matches!(result, Ok(Response::LockConflict))
}

pub(super) fn list_accepting_nodes(results: &[NodeResult]) -> impl Iterator<Item = NodeId> {
    results.iter().filter(|(_, result)| matches!(result, Ok(Response::Done))).map(|(node, _)| *node)
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    const QUORUM: usize = 4;

    /// Bit `i` of `grant_mask` is the response of node `i`. Each lab has two nodes.
    fn is_acquired(lab_count: u8, grant_mask: u32) -> bool {
        let results = Vec::from_iter((0..2 * lab_count).map(|index| {
            let response = if grant_mask >> index & 1 == 1 { Response::Done } else { Response::LockConflict };
            (NodeId { lab: LabId([index / 2; 16]), key: PublicKey([index; 32]) }, Ok(response))
        }));
        !has_lock_conflict(&results, QUORUM)
    }

    #[test]
    fn no_division_of_the_grants_gives_two_commands_the_lock() {
        for lab_count in 2..=6 {
            // Lab 0 grants the lock to both commands if a quorum responds.
            let liar_mask = if usize::from(lab_count) >= QUORUM { 0b11 } else { 0 };
            for mask in 0..1 << (2 * lab_count) {
                let outcomes = [mask, !mask].map(|mask| is_acquired(lab_count, mask | liar_mask));
                assert_ne!(outcomes, [true; 2], "lab_count={lab_count}, mask={mask:b}");
            }
        }
    }

    #[test]
    fn one_lab_cannot_withhold_the_lock() {
        assert!((3..=6).all(|lab_count| is_acquired(lab_count, !0b11)));
    }
}
