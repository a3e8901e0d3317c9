//! The lease with which a replica votes: evidence that no forced seal has yet replaced it as a retired node.
//!
//! It lasts for one period after the requests that more than half of the directory nodes answered without knowing of the
//! retirement. A forced seal waits until half of them have known of it for longer than that.
//! Only directory nodes ask other labs. The other nodes get the remaining time from their own lab's directory nodes.

use std::collections::BTreeMap;

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{LeaseMessage, PeerMessage, RetirementAges},
};

/// An answer is renewed after this fraction of the period, and a lease from the own lab after twice as long.
const RENEWAL_DIVISOR: u64 = 8;
const RETRY_INTERVAL: u64 = SECOND;
/// The retry interval of a new process, whose peers may be starting too. It doubles up to [`RETRY_INTERVAL`].
const FIRST_RETRY_INTERVAL: u64 = 200 * MILLISECOND;
const MAX_RENEWALS_PER_TICK: usize = 2;
/// The limit for the first [`URGENT_DURATION`] of a process without a lease, whose replicas wait for the answers.
const MAX_URGENT_REQUESTS_PER_TICK: usize = 16;
const URGENT_DURATION: u64 = 10 * SECOND;
/// A node asks other labs itself once its own lab's directory nodes have been silent for this long.
const OWN_LAB_TIMEOUT: u64 = 3 * SECOND;

pub(crate) struct Lease {
    started_at: Timestamp,
    expires_at: Timestamp,
    /// A request's id is its time plus this random number, so an answer to an earlier process has no valid time.
    id_offset: u64,
    directory_nodes: BTreeMap<NodeId, Exchange>,
    own_lab_requested_at: Timestamp,
    /// The time of the first request since a directory node of the own lab last answered.
    own_lab_silent_since: Option<Timestamp>,
    /// When this process learned of each retirement. Since then it has renewed no lease of that node.
    retirement_times: BTreeMap<NodeId, Timestamp>,
    /// Per set of replicas: how many of them are retired, and when the last of their leases has ended.
    wait_deadlines: BTreeMap<[Member; REPLICA_COUNT], (usize, Timestamp)>,
    has_warned: bool,
}

#[derive(Default)]
struct Exchange {
    requested_at: Timestamp,
    /// When the latest answered request was sent.
    confirmed_at: Timestamp,
    /// The nodes of this node's lab that the directory node then knew to be retired.
    retired_keys: Vec<PublicKey>,
}

impl Lease {
    pub fn new(now: Timestamp, id_offset: u64) -> Self {
        Self {
            started_at: now,
            expires_at: 0,
            id_offset,
            directory_nodes: BTreeMap::new(),
            own_lab_requested_at: 0,
            own_lab_silent_since: None,
            retirement_times: BTreeMap::new(),
            wait_deadlines: BTreeMap::new(),
            has_warned: false,
        }
    }
}

impl Context {
    pub fn has_lease(&self) -> bool {
        self.now < self.lease.expires_at
    }

    /// Returns whether this node's replicas must stay out of quorums. Every process starts without a lease.
    pub fn lacks_lease(&self) -> bool {
        let rule = if self.lease.expires_at == 0 { Rule::ExcludeRetirement } else { Rule::ExpireLease };
        !self.has_lease() && is_enforced(rule)
    }

    /// Returns whether this process has had a whole period to learn the pool's state, and is not cut off from it.
    pub fn has_run_with_lease(&self) -> bool {
        self.has_lease() && self.has_elapsed(self.lease.started_at, self.membership.get_lease_period_us())
    }

    /// Call it after each change of a node list.
    pub fn record_retirements(&mut self) {
        let earlier_times = std::mem::take(&mut self.lease.retirement_times);
        for lab in self.membership.list_labs() {
            for entry in lab.nodes.iter().filter(|entry| entry.is_retired()) {
                let node = NodeId { lab: lab.id, key: entry.key };
                self.lease.retirement_times.insert(node, *earlier_times.get(&node).unwrap_or(&self.now));
            }
        }
    }

    pub fn get_retirement_ages(&self, descriptor: &Descriptor) -> RetirementAges {
        let get_time = |replica: Member| self.lease.retirement_times.get(&replica.node);
        descriptor.replicas.map(|replica| get_time(replica).map_or(0, |time| self.now.saturating_sub(*time)))
    }

    /// Starts or shortens the wait for the retired replicas of `descriptor`, if at least half of the directory nodes know of
    /// them. `witness_ages` has one item for each such node other than this one.
    pub fn update_lease_wait(&mut self, descriptor: &Descriptor, mut witness_ages: Vec<RetirementAges>) {
        if self.list_all_directory_nodes().any(|node| node == self.me.node) {
            witness_ages.push(self.get_retirement_ages(descriptor));
        }
        let find_lowest_age = |ages: RetirementAges| {
            let pairs = descriptor.replicas.iter().zip(ages);
            pairs.filter(|(replica, _)| self.membership.is_retired(&replica.node)).map(|(_, age)| age).min()
        };
        let mut ages = Vec::from_iter(witness_ages.into_iter().filter_map(find_lowest_age));
        ages.sort_unstable_by_key(|age| std::cmp::Reverse(*age));
        let Some(age) = ages.get(self.list_all_directory_nodes().count().saturating_sub(1) / 2) else {
            return;
        };
        let wait = self.membership.get_lease_wait_us().saturating_sub(*age);
        let wait = wait.min(self.get_remaining_lease_wait(descriptor).unwrap_or(wait));
        let retired_count = self.count_retired_replicas(descriptor);
        self.lease.wait_deadlines.insert(descriptor.replicas, (retired_count, self.now + wait));
    }

    /// Returns the time until no retired replica of `descriptor` has a lease, or `None` if that wait has not started.
    pub fn get_remaining_lease_wait(&self, descriptor: &Descriptor) -> Option<u64> {
        let &(retired_count, deadline) = self.lease.wait_deadlines.get(&descriptor.replicas)?;
        (retired_count == self.count_retired_replicas(descriptor)).then(|| deadline.saturating_sub(self.now))
    }

    pub fn count_retired_replicas(&self, descriptor: &Descriptor) -> usize {
        descriptor.replicas.iter().filter(|replica| self.membership.is_retired(&replica.node)).count()
    }

    pub fn renew_lease(&mut self) {
        let is_overdue = !self.has_lease() && self.has_elapsed(self.lease.started_at, URGENT_DURATION);
        if !std::mem::replace(&mut self.lease.has_warned, is_overdue) && is_overdue {
            tracing::warn!(
                "this node's replicas join no quorums until more than half of the directory nodes answer"
            );
        }
        let renewal_interval = self.membership.get_lease_period_us() / RENEWAL_DIVISOR;
        let own_nodes = self.membership.list_directory_nodes(&self.me.node.lab);
        if own_nodes.contains(&self.me.node) {
            return self.request_pool_answers(renewal_interval);
        }
        if self.now + (RENEWAL_DIVISOR - 2) * renewal_interval < self.lease.expires_at {
            return;
        }
        if self.has_elapsed(self.lease.own_lab_requested_at, self.get_lease_retry_interval()) {
            self.lease.own_lab_requested_at = self.now;
            self.lease.own_lab_silent_since.get_or_insert(self.now);
            own_nodes.into_iter().for_each(|node| self.send_lease_request(node));
        }
        // The delay keeps a pool's start from connecting every node to other labs' directory nodes.
        if self.lease.own_lab_silent_since.is_some_and(|time| self.has_elapsed(time, OWN_LAB_TIMEOUT)) {
            self.request_pool_answers(renewal_interval);
        }
    }

    pub fn handle_lease_message(&mut self, from: NodeId, message: LeaseMessage) {
        let is_own_lab = from.lab == self.me.node.lab;
        match message {
            LeaseMessage::Request { id } => {
                let lab = self.membership.get_lab(&from.lab);
                let Some(lab) = lab.filter(|_| !self.membership.is_retired(&from)) else { return };
                let retired_keys =
                    lab.nodes.iter().filter(|node| node.is_retired()).map(|node| node.key).collect();
                let expires_at = if is_own_lab { self.compute_lease_end(&from.key) } else { 0 };
                let answer =
                    LeaseMessage::Answer { id, retired_keys, duration: expires_at.saturating_sub(self.now) };
                self.send_message(from, PeerMessage::Lease(answer));
            }
            LeaseMessage::Answer { id, retired_keys, duration } => {
                let sent_at = id.wrapping_sub(self.lease.id_offset);
                if !(self.lease.started_at..=self.now).contains(&sent_at) {
                    return;
                }
                if let Some(exchange) = self.lease.directory_nodes.get_mut(&from)
                    && exchange.confirmed_at < sent_at
                {
                    (exchange.confirmed_at, exchange.retired_keys) = (sent_at, retired_keys);
                    self.lease.expires_at =
                        self.lease.expires_at.max(self.compute_lease_end(&self.me.node.key));
                }
                if is_own_lab {
                    let duration = duration.min(self.membership.get_lease_period_us());
                    self.lease.expires_at = self.lease.expires_at.max(sent_at + duration);
                    self.lease.own_lab_silent_since = None;
                }
            }
        }
    }

    /// Returns until when the answers that this node holds give a lease to the node of its lab with `key`.
    fn compute_lease_end(&self, key: &PublicKey) -> Timestamp {
        let get_confirmation_time = |node: NodeId| match self.lease.directory_nodes.get(&node) {
            _ if node == self.me.node => self.now,
            Some(exchange) if !exchange.retired_keys.contains(key) => exchange.confirmed_at,
            _ => 0,
        };
        let mut times = Vec::from_iter(self.list_all_directory_nodes().map(get_confirmation_time));
        times.sort_unstable_by_key(|time| std::cmp::Reverse(*time));
        let majority_time = times.get(times.len() / 2).filter(|time| **time > 0);
        majority_time.map_or(0, |time| time + self.membership.get_lease_period_us())
    }

    /// Keeps fresh answers from a majority of the directory nodes, and from as many more as one lying lab has. It
    /// prefers the nodes that answered last time, so that it needs no further connections.
    fn request_pool_answers(&mut self, renewal_interval: u64) {
        let nodes = Vec::from_iter(self.list_all_directory_nodes());
        let (now, me) = (self.now, self.me.node);
        let answer_timeout = self.get_lease_retry_interval();
        let has_fresh_lease = now + (RENEWAL_DIVISOR - 2) * renewal_interval < self.lease.expires_at;
        let retry_interval = if has_fresh_lease { renewal_interval } else { answer_timeout };
        let (mut missing_count, mut candidates) = (nodes.len() / 2 + 1 + DIRECTORY_NODE_COUNT, Vec::new());
        for node in nodes {
            let (requested_at, confirmed_at) = self
                .lease
                .directory_nodes
                .get(&node)
                .map_or((0, 0), |exchange| (exchange.requested_at, exchange.confirmed_at));
            if node == me
                || !self.has_elapsed(confirmed_at, renewal_interval)
                || !self.has_elapsed(requested_at, answer_timeout)
            {
                missing_count = missing_count.saturating_sub(1);
            } else if confirmed_at >= requested_at || self.has_elapsed(requested_at, retry_interval) {
                let unanswered_at = if confirmed_at < requested_at { requested_at } else { 0 };
                let distance: [u8; 8] = std::array::from_fn(|index| node.key.0[index] ^ me.key.0[index]);
                candidates.push((unanswered_at, requested_at == 0, distance, node));
            }
        }
        if missing_count == 0 {
            return;
        }
        candidates.sort_unstable();
        // A node that stays cut off returns to the lower rate.
        let is_urgent = !self.has_lease() && !self.has_elapsed(self.lease.started_at, URGENT_DURATION);
        let max_count = if is_urgent { MAX_URGENT_REQUESTS_PER_TICK } else { MAX_RENEWALS_PER_TICK };
        for (.., node) in candidates.into_iter().take(missing_count.min(max_count)) {
            self.lease.directory_nodes.entry(node).or_default().requested_at = now;
            self.send_lease_request(node);
        }
    }

    fn get_lease_retry_interval(&self) -> u64 {
        ((self.now - self.lease.started_at) / 2).clamp(FIRST_RETRY_INTERVAL, RETRY_INTERVAL)
    }

    fn send_lease_request(&mut self, to: NodeId) {
        let id = self.now.wrapping_add(self.lease.id_offset);
        self.send_message(to, PeerMessage::Lease(LeaseMessage::Request { id }));
    }

    fn list_all_directory_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.membership.list_labs().flat_map(Lab::list_directory_nodes)
    }
}
