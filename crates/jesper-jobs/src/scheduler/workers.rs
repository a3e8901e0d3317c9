//! One job's view of the other labs' nodes: free slots, backoff, the cap per lab and exclusions.

use std::{
    collections::{HashMap, HashSet},
    time::Instant,
};

use jesper_client::RecordClient;
use jesper_types::{LabId, NodeId};
use parking_lot::{Mutex, MutexGuard};
use rand::seq::SliceRandom;
use tokio::sync::Notify;

use crate::backoff::compute_backoff;

/// One lab holds at most `max_parallel / LAB_SHARE_DIVISOR` of a job's leases.
const LAB_SHARE_DIVISOR: u32 = 3;
/// Limits the backoff of a task that waits for a slot to 1.6 s.
const MAX_WAIT_DOUBLINGS: u32 = 4;

pub(super) struct WorkerPool {
    client: RecordClient,
    max_leases_per_lab: u32,
    state: Mutex<PoolState>,
    slot_released: Notify,
}

/// The right to send one lease to `node`.
pub(super) struct Slot<'a> {
    pool: &'a WorkerPool,
    pub node: NodeId,
}

#[derive(Default)]
struct PoolState {
    membership_generation: Option<u64>,
    /// The other labs' active nodes in random order.
    candidates: Vec<NodeId>,
    nodes: HashMap<NodeId, NodeState>,
    lease_counts: HashMap<LabId, u32>,
    excluded_labs: HashSet<LabId>,
}

#[derive(Clone, Copy, Default)]
struct NodeState {
    lease_count: u32,
    /// Zero until the node has announced it.
    slot_count: u32,
    failure_count: u32,
    retry_at: Option<Instant>,
    /// Whether another lab has returned the same output as this node in this job.
    is_confirmed: bool,
}

impl WorkerPool {
    pub fn new(client: RecordClient, max_parallel: u32, excluded_labs: Vec<LabId>) -> Self {
        let state = Mutex::new(PoolState {
            excluded_labs: excluded_labs.into_iter().collect(),
            ..Default::default()
        });
        Self {
            client,
            max_leases_per_lab: max_parallel.div_ceil(LAB_SHARE_DIVISOR),
            state,
            slot_released: Notify::new(),
        }
    }

    /// Waits for a slot outside `forbidden_labs`. It uses `avoided_labs` only if all other nodes are failing.
    pub async fn acquire_slot(&self, forbidden_labs: &[LabId], avoided_labs: &[LabId]) -> Slot<'_> {
        let mut wait_count = 0;
        loop {
            if let Some(node) =
                self.lock_current_state().reserve_node(forbidden_labs, avoided_labs, self.max_leases_per_lab)
            {
                // More than one slot may have become free.
                self.slot_released.notify_one();
                return Slot { pool: self, node };
            }
            tokio::select! {
                () = self.slot_released.notified() => {}
                () = tokio::time::sleep(compute_backoff(wait_count)) => wait_count = MAX_WAIT_DOUBLINGS.min(wait_count + 1),
            }
        }
    }

    pub fn is_confirmed(&self, node: NodeId) -> bool {
        let state = self.state.lock();
        state.get_node(node).is_confirmed && !state.excluded_labs.contains(&node.lab)
    }

    pub fn confirm_nodes(&self, nodes: [NodeId; 2]) {
        let mut state = self.state.lock();
        nodes.into_iter().for_each(|node| state.nodes.entry(node).or_default().is_confirmed = true);
    }

    /// Gives `lab` no more tasks. Returns false if more than a third of the labs would then be excluded.
    pub fn exclude_lab(&self, lab: LabId) -> bool {
        let mut state = self.state.lock();
        state.excluded_labs.insert(lab);
        state.excluded_labs.len() <= self.client.get_membership().list_labs().count() / 3
    }

    fn lock_current_state(&self) -> MutexGuard<'_, PoolState> {
        let (membership, mut state) = (self.client.get_membership(), self.state.lock());
        if state.membership_generation.replace(membership.generation()) != Some(membership.generation()) {
            state.candidates = membership
                .list_nodes()
                .filter(|node| node.lab != self.client.lab() && membership.is_active(node))
                .collect();
            state.candidates.shuffle(&mut rand::rng());
        }
        state
    }
}

impl PoolState {
    fn get_node(&self, node: NodeId) -> NodeState {
        self.nodes.get(&node).copied().unwrap_or_default()
    }

    fn reserve_node(
        &mut self,
        forbidden_labs: &[LabId],
        avoided_labs: &[LabId],
        max_leases_per_lab: u32,
    ) -> Option<NodeId> {
        let (before, after) = self.candidates.split_at(rand::random_range(0..=self.candidates.len()));
        let mut allowed =
            after.iter().chain(before).copied().filter(|node| {
                !forbidden_labs.contains(&node.lab) && !self.excluded_labs.contains(&node.lab)
            });
        let can_avoid = allowed
            .clone()
            .any(|node| !avoided_labs.contains(&node.lab) && self.get_node(node).failure_count == 0);
        let now = Instant::now();
        let node = allowed.find(|&node| {
            let state = self.get_node(node);
            state.lease_count < state.slot_count.max(1)
                && state.retry_at.is_none_or(|retry_at| retry_at <= now)
                && self.lease_counts.get(&node.lab).is_none_or(|&count| count < max_leases_per_lab)
                && !(can_avoid && avoided_labs.contains(&node.lab))
        })?;
        self.nodes.entry(node).or_default().lease_count += 1;
        *self.lease_counts.entry(node.lab).or_default() += 1;
        Some(node)
    }
}

impl Slot<'_> {
    pub fn set_slot_count(&self, slot_count: u32) {
        let previous = std::mem::replace(
            &mut self.pool.state.lock().nodes.entry(self.node).or_default().slot_count,
            slot_count,
        );
        if slot_count > previous {
            self.pool.slot_released.notify_one();
        }
    }

    /// Frees the slot. If `has_node_failed`, the node gets one lease at a time, with backoff.
    pub fn release(self, has_node_failed: bool) {
        let mut state = self.pool.state.lock();
        let node = state.nodes.entry(self.node).or_default();
        node.failure_count = if has_node_failed { node.failure_count.saturating_add(1) } else { 0 };
        if has_node_failed {
            node.slot_count = 0;
            node.retry_at = Some(Instant::now() + compute_backoff(node.failure_count));
        }
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut state = self.pool.state.lock();
        state.nodes.entry(self.node).or_default().lease_count -= 1;
        *state.lease_counts.entry(self.node.lab).or_default() -= 1;
        self.pool.slot_released.notify_one();
    }
}
