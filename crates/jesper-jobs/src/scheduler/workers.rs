//! One job's view of the other labs' nodes: free slots, backoff, the cap per lab and exclusions.
//!
//! A node on which the program fails at once always has a free slot, so it would receive most leases. Retries
//! therefore wait for the nodes with the best [`Health`], and failing nodes get first runs only with backoff.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Instant,
};

use jesper_client::RecordClient;
use jesper_types::{JobId, LabId, NodeId};
use parking_lot::{Mutex, MutexGuard};
use rand::seq::SliceRandom;
use tokio::sync::Notify;

use super::candidates::CandidateTable;
use crate::{backoff::compute_backoff, dispatch::LeaseError, spec::SpecExtension};

/// One lab holds at most `max_parallel / LAB_SHARE_DIVISOR` of a job's leases.
const LAB_SHARE_DIVISOR: u32 = 3;
/// Limits the backoff of a task that waits for a slot to 1.6 s.
const MAX_WAIT_DOUBLINGS: u32 = 4;
/// First runs pause while this many reruns wait for a slot. A result that waits for its rerun uses its worker's
/// credit, and a worker without credit declines reruns too.
const MAX_WAITING_RERUNS: usize = 32;

pub(super) struct WorkerPool {
    client: RecordClient,
    max_leases_per_lab: u32,
    /// The only labs that may run tasks. It is empty if all may.
    selected_labs: Vec<LabId>,
    cpu_count: u32,
    state: Mutex<PoolState>,
    slot_released: Notify,
    /// Separate from `slot_released`, whose notification a paused first run would consume.
    rerun_slot_released: Notify,
    waiting_rerun_count: AtomicUsize,
}

/// Counts one task in `waiting_rerun_count` while it exists.
struct WaitingRerun<'a>(&'a WorkerPool);

impl<'a> WaitingRerun<'a> {
    fn register(pool: &'a WorkerPool) -> Self {
        pool.waiting_rerun_count.fetch_add(1, Ordering::Relaxed);
        Self(pool)
    }
}

impl Drop for WaitingRerun<'_> {
    fn drop(&mut self) {
        self.0.waiting_rerun_count.fetch_sub(1, Ordering::Relaxed);
        // More than one slot may have become free.
        self.0.notify_waiting_tasks();
    }
}

/// The right to send one lease to `node`.
pub(super) struct Slot<'a> {
    pool: &'a WorkerPool,
    pub node: NodeId,
    /// The node's health when the slot was reserved.
    pub health: Health,
    /// Whether the node's previous lease did not start or was lost. The node may be only slow, so this one gets the full timeout.
    pub follows_failure: bool,
}

/// The outcome of a node's latest run of this job, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Failing,
    Untested,
    Passing,
}

/// The labs that the next run of one task must not use, and those that it uses only as a last resort.
#[derive(Clone, Copy)]
pub(super) struct Placement<'a> {
    pub forbidden_labs: &'a [LabId],
    /// The labs in which the task has failed, or whose outputs all differed.
    pub avoided_labs: &'a [LabId],
}

#[derive(Default)]
struct PoolState {
    membership_generation: Option<u64>,
    /// The other labs' active nodes in random order.
    candidates: Vec<NodeId>,
    nodes: HashMap<NodeId, NodeState>,
    lease_counts: HashMap<LabId, u32>,
    excluded_labs: HashSet<LabId>,
    /// Present if a result of this job can need a rerun.
    candidate_table: Option<(Arc<CandidateTable>, JobId)>,
}

#[derive(Clone, Copy, Default)]
struct NodeState {
    lease_count: u32,
    /// Zero until the node has announced it.
    slot_count: u32,
    /// Consecutive leases that did not start or were lost.
    failure_count: u32,
    retry_at: Option<Instant>,
    /// Consecutive runs that failed. It is `None` before the first run ends.
    failed_run_count: Option<u32>,
    /// The earliest next lease while the node is [`Health::Failing`] and better nodes exist.
    probe_at: Option<Instant>,
    /// Whether the latest lease found all slots taken.
    is_busy: bool,
    /// Whether another lab has returned the same output as this node in this job.
    is_confirmed: bool,
}

impl WorkerPool {
    pub fn new(
        client: RecordClient,
        max_parallel: u32,
        extension: &SpecExtension,
        excluded_labs: Vec<LabId>,
        candidate_table: Option<(Arc<CandidateTable>, JobId)>,
    ) -> Self {
        let state = Mutex::new(PoolState {
            excluded_labs: excluded_labs.into_iter().collect(),
            candidate_table,
            ..Default::default()
        });
        Self {
            client,
            max_leases_per_lab: max_parallel.div_ceil(match extension.labs.len() {
                0 => LAB_SHARE_DIVISOR,
                lab_count => LAB_SHARE_DIVISOR.min(lab_count as u32),
            }),
            selected_labs: extension.labs.clone(),
            cpu_count: extension.resources.cpu_count.max(1),
            state,
            slot_released: Notify::new(),
            rerun_slot_released: Notify::new(),
            waiting_rerun_count: AtomicUsize::new(0),
        }
    }

    /// Waits for a slot. It uses the avoided labs only if all other nodes are unreachable or decline.
    pub async fn acquire_slot(&self, placement: Placement<'_>) -> Slot<'_> {
        let mut wait_count = 0;
        let is_rerun = !placement.forbidden_labs.is_empty();
        let _waiting_rerun = is_rerun.then(|| WaitingRerun::register(self));
        let slot_released = if is_rerun { &self.rerun_slot_released } else { &self.slot_released };
        loop {
            if (is_rerun || self.waiting_rerun_count.load(Ordering::Relaxed) < MAX_WAITING_RERUNS)
                && let Some((node, state)) =
                    self.lock_current_state().reserve_node(&self.client, placement, self.max_leases_per_lab)
            {
                // More than one slot may have become free.
                self.slot_released.notify_one();
                return Slot {
                    pool: self,
                    node,
                    health: state.get_health(),
                    follows_failure: state.failure_count > 0,
                };
            }
            tokio::select! {
                () = slot_released.notified() => {}
                () = tokio::time::sleep(compute_backoff(wait_count)) => wait_count = MAX_WAIT_DOUBLINGS.min(wait_count + 1),
            }
        }
    }

    pub fn record_run(&self, node: NodeId, has_failed: bool) {
        let mut state = self.state.lock();
        let node = state.nodes.entry(node).or_default();
        node.failed_run_count =
            Some(if has_failed { node.failed_run_count.unwrap_or(0).saturating_add(1) } else { 0 });
        node.delay_next_probe();
    }

    /// Returns the health that a retry with `placement` waits for.
    pub fn get_retry_health(&self, placement: Placement) -> Health {
        self.lock_current_state().find_retry_health(&self.client, placement).unwrap_or(Health::Failing)
    }

    pub fn is_confirmed(&self, node: NodeId) -> bool {
        let state = self.state.lock();
        state.get_node(node).is_confirmed && !state.excluded_labs.contains(&node.lab)
    }

    pub fn confirm_nodes(&self, nodes: [NodeId; 2]) {
        let mut state = self.state.lock();
        nodes.into_iter().for_each(|node| state.nodes.entry(node).or_default().is_confirmed = true);
    }

    /// Gives `lab` no more tasks.
    pub fn exclude_lab(&self, lab: LabId) {
        self.state.lock().excluded_labs.insert(lab);
    }

    /// Returns whether more than a third of the labs are excluded.
    pub fn exceeds_exclusion_limit(&self) -> bool {
        let lab_count = match self.selected_labs.len() {
            0 => self.client.get_membership().list_labs().count(),
            lab_count => lab_count,
        };
        self.state.lock().excluded_labs.len() > lab_count / 3
    }

    /// Returns how many labs of `--labs` are not excluded.
    pub fn count_selected_labs(&self) -> Option<usize> {
        let state = self.state.lock();
        let labs = self.selected_labs.iter().filter(|lab| !state.excluded_labs.contains(lab));
        (!self.selected_labs.is_empty()).then(|| labs.count())
    }

    fn notify_waiting_tasks(&self) {
        self.rerun_slot_released.notify_one();
        self.slot_released.notify_one();
    }

    fn lock_current_state(&self) -> MutexGuard<'_, PoolState> {
        let (membership, mut state) = (self.client.get_membership(), self.state.lock());
        if state.membership_generation.replace(membership.generation()) != Some(membership.generation()) {
            state.candidates = membership
                .list_nodes()
                .filter(|node| node.lab != self.client.lab() && membership.is_active(node))
                .filter(|node| self.selected_labs.is_empty() || self.selected_labs.contains(&node.lab))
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

    fn is_allowed(&self, node: NodeId, placement: Placement) -> bool {
        let is_rerun = !placement.forbidden_labs.is_empty();
        !placement.forbidden_labs.contains(&node.lab)
            && !self.excluded_labs.contains(&node.lab)
            && (is_rerun
                || !self.candidate_table.as_ref().is_some_and(|(table, job)| table.is_at_limit(node, *job)))
    }

    /// Returns the best health that is worth waiting for, or `None` if only avoided labs have available nodes.
    fn find_retry_health(&self, client: &RecordClient, placement: Placement) -> Option<Health> {
        let (mut available_labs, mut untested_labs, mut can_avoid) = (HashSet::new(), HashSet::new(), false);
        for &node in self.candidates.iter().filter(|&&node| self.is_allowed(node, placement)) {
            let state = self.get_node(node);
            if state.failure_count > 0 || client.check_service_silence(node) {
                continue;
            }
            available_labs.insert(node.lab);
            if placement.avoided_labs.contains(&node.lab) {
                continue;
            }
            can_avoid = true;
            match state.get_health() {
                Health::Passing if !state.is_busy => return Some(Health::Passing),
                Health::Passing | Health::Untested => _ = untested_labs.insert(node.lab),
                Health::Failing => {}
            }
        }
        // A few labs that are always busy must not keep a program that fails everywhere else from failing.
        let has_untested_labs = untested_labs.len() > (available_labs.len() / 3).max(1);
        can_avoid.then_some(if has_untested_labs { Health::Untested } else { Health::Failing })
    }

    fn reserve_node(
        &mut self,
        client: &RecordClient,
        placement: Placement,
        max_leases_per_lab: u32,
    ) -> Option<(NodeId, NodeState)> {
        let (before, after) = self.candidates.split_at(rand::random_range(0..=self.candidates.len()));
        let (now, mut cached_retry_health) = (Instant::now(), None);
        let mut is_suitable = |node: NodeId, state: NodeState| {
            let is_first_run = placement.avoided_labs.is_empty();
            if is_first_run && state.probe_at.is_none_or(|probe_at| probe_at <= now) {
                return true;
            }
            cached_retry_health.get_or_insert_with(|| self.find_retry_health(client, placement)).is_none_or(
                |health| state.get_health() >= health && !placement.avoided_labs.contains(&node.lab),
            )
        };
        let node = after.iter().chain(before).copied().find(|&node| {
            let state = self.get_node(node);
            self.is_allowed(node, placement)
                && state.lease_count < state.slot_count.max(1)
                && state.retry_at.is_none_or(|retry_at| retry_at <= now)
                && self.lease_counts.get(&node.lab).is_none_or(|&count| count < max_leases_per_lab)
                && is_suitable(node, state)
                && !client.check_service_silence(node)
        })?;
        *self.lease_counts.entry(node.lab).or_default() += 1;
        let state = self.nodes.entry(node).or_default();
        state.lease_count += 1;
        state.delay_next_probe();
        Some((node, *state))
    }
}

impl NodeState {
    fn get_health(&self) -> Health {
        match self.failed_run_count {
            None => Health::Untested,
            Some(0) => Health::Passing,
            Some(_) => Health::Failing,
        }
    }

    fn delay_next_probe(&mut self) {
        let failed_run_count = self.failed_run_count.filter(|&count| count > 0);
        self.probe_at = failed_run_count.map(|count| Instant::now() + compute_backoff(count));
    }
}

impl Slot<'_> {
    pub fn set_slot_count(&self, slot_count: u32) {
        let slot_count = slot_count / self.pool.cpu_count;
        let previous = std::mem::replace(
            &mut self.pool.state.lock().nodes.entry(self.node).or_default().slot_count,
            slot_count,
        );
        if slot_count > previous {
            self.pool.notify_waiting_tasks();
        }
    }

    /// Frees the slot. If the lease did not start or was lost, the node gets one lease at a time, with backoff.
    pub fn release(self, error: Option<&LeaseError>) {
        let has_node_failed = matches!(error, Some(LeaseError::NotStarted(_) | LeaseError::Lost(_)));
        let mut state = self.pool.state.lock();
        let node = state.nodes.entry(self.node).or_default();
        node.is_busy = matches!(error, Some(LeaseError::Busy));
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
        self.pool.notify_waiting_tasks();
    }
}
