//! Admission control: each lab gets an equal share of every iteration of the event loop and of every disk write.
//!
//! Input within its lab's share reaches the core at once. The rest waits here, in one bounded queue per lab and
//! class, and the next iteration starts without a sleep, so a lab can use all the capacity that others leave.
//! On a machine whose CPUs are contended, that capacity belongs to other processes, and the share is a hard limit.
//! A request that does not fit or waits too long is refused with a retry hint. A delayed commit delays its receipt,
//! which slows its owner's writers and clients; one that does not fit is dropped, and the replica fetches it later.

mod cost;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use jesper_types::wire::Refusal;
use jesper_types::{LabId, Timestamp};

use self::cost::estimate_input_cost;
pub use self::cost::estimate_response_cost;
use crate::{Input, MILLISECOND, SECOND};

/// The CPU time that one lab's input of one class may take in an iteration.
const MAX_SHARE_US: u64 = 8_000;
/// All shares in use together stay within this time, which bounds an iteration's length.
const MAX_TOTAL_SHARE_US: u64 = 32_000;
/// At full CPU contention, one lab's input of one class may take this fraction of the time.
const CONTENDED_TIME_FRACTION: f64 = 0.25;
/// The contended limit applies only while commits of more than one owner have arrived within this time.
const COMPETITION_TIMEOUT: u64 = SECOND;
/// The work in one queue, which is at most 100 MB.
const MAX_QUEUED_US: u64 = 256_000;
/// Above this work in all queues together, only a queue below an equal part of it accepts items.
const MAX_TOTAL_QUEUED_US: u64 = 640_000;
/// The bytes that one lab's commits may add to one disk write.
const DISK_SHARE_BYTES: u64 = 8 << 20;
/// Below the time after which a client probes a silent writer.
const MAX_REQUEST_DELAY: u64 = 400 * MILLISECOND;
pub const OVERLOAD_REFUSAL: Refusal = Refusal::Overloaded { retry_after_ms: 200 };

/// Decides when, and whether, the core gets each item of input.
pub struct AdmissionControl<T> {
    flows: foldhash::HashMap<(LabId, Class), Flow<T>>,
    share_us: u64,
    total_queued_us: u64,
    iteration_started_at: Option<Timestamp>,
    /// From 0 on an uncontended machine to 1.
    contention: f64,
    last_committing_lab: Option<LabId>,
    /// When a commit last followed one of another owner. `None` after `COMPETITION_TIMEOUT`.
    competed_at: Option<Timestamp>,
    /// The end of the log when the disk shares were last renewed.
    renewal_position: u64,
}

/// The estimated cost of one item, and the lab that caused it.
#[derive(Clone, Copy, Debug)]
struct Cost {
    lab: LabId,
    class: Class,
    /// Grows with the item's size, so a limit on queued CPU time limits memory too.
    cpu_us: u64,
    disk_bytes: u64,
}

/// Order is preserved within one lab and class only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Class {
    Request,
    /// Commits, and the messages that must not overtake them.
    Replication,
    /// Receipts, pings and gossip, on which other labs' writes and fork evidence depend.
    Control,
}

/// Where [`AdmissionControl`] puts the items that it does not hold back.
struct Decisions<T> {
    admitted: Vec<T>,
    rejected: Vec<T>,
}

struct Flow<T> {
    /// Includes what earlier iterations took beyond their shares.
    spent_us: u64,
    disk_bytes: u64,
    queue: VecDeque<(T, Cost, Timestamp)>,
    queued_us: u64,
}

impl<R> AdmissionControl<Input<R>> {
    /// Replaces the new `inputs` by those of this iteration. Returns the requests to refuse and the messages to drop.
    pub fn filter_inputs(&mut self, now: Timestamp, inputs: &mut Vec<Input<R>>) -> Vec<Input<R>> {
        let mut decisions = Decisions { admitted: Vec::with_capacity(inputs.len()), rejected: Vec::new() };
        self.start_iteration(now, &mut decisions);
        for input in inputs.drain(..) {
            match estimate_input_cost(&input) {
                Some(cost) => self.offer_item(now, input, cost, &mut decisions),
                None => decisions.admitted.push(input),
            }
        }
        *inputs = decisions.admitted;
        decisions.rejected
    }
}

impl<T> AdmissionControl<T> {
    /// Renews the shares of CPU time, and decides on the queued items that are due.
    fn start_iteration(&mut self, now: Timestamp, decisions: &mut Decisions<T>) {
        self.competed_at.take_if(|time| now - *time > COMPETITION_TIMEOUT);
        let elapsed = now - self.iteration_started_at.replace(now).unwrap_or(now);
        let mut share_us = self.compute_share();
        if self.is_throttling() {
            // The lower bound lets a lab within its fraction catch up after a long iteration.
            let earned_us = (elapsed as f64 * CONTENDED_TIME_FRACTION).clamp(1.0, MAX_TOTAL_SHARE_US as f64);
            share_us = share_us.clamp(earned_us as u64, (earned_us / self.contention.min(1.0)) as u64);
        }
        let previous_share_us = std::mem::replace(&mut self.share_us, share_us);
        self.flows.retain(|&(_, class), flow| {
            flow.spent_us = flow.spent_us.saturating_sub(previous_share_us);
            while let Some(&(_, cost, arrived_at)) = flow.queue.front() {
                if flow.try_charge(cost, share_us) {
                    decisions.admitted.extend(flow.pop_item());
                } else if class == Class::Request && now - arrived_at > MAX_REQUEST_DELAY {
                    decisions.rejected.extend(flow.pop_item());
                } else {
                    break;
                }
            }
            flow.spent_us > 0 || flow.disk_bytes > 0
        });
        self.total_queued_us = self.flows.values().map(|flow| flow.queued_us).sum();
    }

    /// Admits, queues or rejects an item that has just arrived.
    fn offer_item(&mut self, now: Timestamp, item: T, cost: Cost, decisions: &mut Decisions<T>) {
        if cost.disk_bytes > 0
            && self.last_committing_lab.replace(cost.lab).is_some_and(|lab| lab != cost.lab)
        {
            self.competed_at = Some(now);
        }
        let max_queued_us = match self.total_queued_us < MAX_TOTAL_QUEUED_US {
            true => MAX_QUEUED_US,
            false => MAX_QUEUED_US.min(MAX_TOTAL_QUEUED_US / self.flows.len() as u64),
        };
        // Commits cannot fill a queue completely, so they never displace the other messages of their class.
        let reserved_us = if cost.disk_bytes > 0 { max_queued_us / 8 } else { 0 };
        let flow = self.flows.entry((cost.lab, cost.class)).or_default();
        if flow.queue.is_empty() && flow.try_charge(cost, self.share_us) {
            decisions.admitted.push(item);
        } else if flow.queued_us + reserved_us < max_queued_us {
            flow.queued_us += cost.cpu_us;
            self.total_queued_us += cost.cpu_us;
            flow.queue.push_back((item, cost, now));
        } else {
            decisions.rejected.push(item);
        }
    }

    /// `contention` is 0 if the thread gets a CPU whenever it needs one, and at most 1.
    pub fn set_contention(&mut self, contention: f64) {
        self.contention = contention;
    }

    /// Returns whether the shares grow with the elapsed time, so that an early iteration admits no more.
    pub fn is_throttling(&self) -> bool {
        self.contention > 0.0 && self.competed_at.is_some()
    }

    /// Charges `lab` for the part of a request's cost that only its response reveals.
    pub fn charge_response(&mut self, lab: LabId, cpu_us: u64) {
        if cpu_us > 0 {
            self.flows.entry((lab, Class::Request)).or_default().spent_us += cpu_us;
        }
    }

    /// Renews the disk shares once everything before the last renewal is durable. A lab therefore has at most two
    /// shares in memory, however slow the disk is.
    pub fn record_log_positions(&mut self, appended_position: u64, durable_position: u64) {
        if durable_position >= self.renewal_position {
            self.renewal_position = appended_position;
            self.flows.values_mut().for_each(|flow| flow.disk_bytes = 0);
        }
    }

    /// Returns whether queued items wait for nothing but further iterations.
    pub fn has_backlog(&self) -> bool {
        self.flows.values().any(|flow| !flow.queue.is_empty() && flow.disk_bytes < DISK_SHARE_BYTES)
    }

    pub fn count_queued_items(&self) -> usize {
        self.flows.values().map(|flow| flow.queue.len()).sum()
    }

    /// Returns the largest share with which the last iteration's demands fit in an iteration: max-min fairness.
    fn compute_share(&self) -> u64 {
        let demands = self.flows.values().map(|flow| (flow.spent_us + flow.queued_us).min(MAX_SHARE_US));
        if demands.clone().sum::<u64>() <= MAX_TOTAL_SHARE_US {
            return MAX_SHARE_US;
        }
        let (mut demands, mut remaining_us) = (Vec::from_iter(demands), MAX_TOTAL_SHARE_US);
        demands.sort_unstable_by_key(|&demand| std::cmp::Reverse(demand));
        loop {
            let share_us = remaining_us / demands.len() as u64;
            let Some(demand) = demands.pop_if(|demand| *demand <= share_us) else { return share_us.max(1) };
            remaining_us -= demand;
        }
    }
}

impl<T> Flow<T> {
    /// The last item of an iteration may exceed the share, so that no item is too large.
    fn try_charge(&mut self, cost: Cost, share_us: u64) -> bool {
        let is_within_share = self.spent_us < share_us && self.disk_bytes < DISK_SHARE_BYTES;
        if is_within_share {
            self.spent_us += cost.cpu_us;
            self.disk_bytes += cost.disk_bytes;
        }
        is_within_share
    }

    fn pop_item(&mut self) -> Option<T> {
        let (item, cost, _) = self.queue.pop_front()?;
        self.queued_us -= cost.cpu_us;
        Some(item)
    }
}

impl<T> Default for AdmissionControl<T> {
    fn default() -> Self {
        Self {
            flows: Default::default(),
            share_us: MAX_SHARE_US,
            total_queued_us: 0,
            iteration_started_at: None,
            contention: 0.0,
            last_committing_lab: None,
            competed_at: None,
            renewal_position: 0,
        }
    }
}

impl<T> Default for Flow<T> {
    fn default() -> Self {
        Self { spent_us: 0, disk_bytes: 0, queue: VecDeque::new(), queued_us: 0 }
    }
}
