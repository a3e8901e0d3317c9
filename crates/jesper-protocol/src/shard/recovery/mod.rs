//! Decides a member's [`ReplicaStatus`]. After it opens a shard, a member passes two checks:
//!
//! 1. *Catching up:* it reaches the certified heads in the first reports of three other labs.
//! 2. *Verification:* it covers the logs of a quorum. The three can all lack a saved write if two disks are old, and a
//!    restored disk can equal one that never had the later writes. So every process starts with unverified logs, also
//!    for the shards that its store lacks.
//!
//! Only the marks of an erased copy and of an early promise are durable. `rejoin` supplies the inputs and sends the messages.

mod comparison;
mod own_log;
mod status;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use jesper_store::Ledger;
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use self::comparison::LogComparison;
pub(super) use self::own_log::{MemberKind, OwnLog};
pub(crate) use self::status::ReplicaStatus;
use super::validation::REPLICA_MAJORITY;
use crate::{MILLISECOND, message::LogState, timer::poll_interval};

const REQUEST_INTERVAL: u64 = 400 * MILLISECOND;
const REQUIRED_REPORT_COUNT: usize = 3;
/// The value of a shard's metadata entry during [`Verification::Erased`]. Format versions 3 and 4 also have empty ones.
const ERASED_COPY_MARK: &[u8] = &[1];

#[derive(Default)]
pub(crate) struct Recovery {
    shard_id: ShardId,
    /// This node is neither a replica nor a node of the owner.
    is_learner: bool,
    /// While catching up: the certified counter in each member's first report.
    first_reports: Option<BTreeMap<NodeId, Option<Counter>>>,
    verification: Verification,
    exchange: Exchange,
    /// The node had no lease, so the replica may have skipped a receipt.
    has_lacked_lease: bool,
    /// This node's disk is older than its own receipts.
    has_rollback_proof: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Verification {
    /// The log may lack commits that this member has receipted.
    Unverified,
    /// The same, because this replica has erased it. Its receipts therefore prove no rollback.
    Erased,
    /// The log is verified, but an earlier process may have signed in a successor, whose members can differ.
    MayLackSeal,
    #[default]
    Complete,
}

/// The state of the requests for [`LogState`]s, which ends with the verification.
#[derive(Default)]
struct Exchange {
    comparison: LogComparison,
    /// On a learner: per replica, the last counter in its first state as a verified member.
    verified_counters: BTreeMap<NodeId, Option<Counter>>,
    requested_at: Timestamp,
    /// The members that have got a request in return for their own.
    requested_in_return: BTreeSet<NodeId>,
}

impl Recovery {
    pub(super) fn load(ledger: &mut Ledger, shard: &Shard, me: &NodeId) -> Self {
        let mut recovery = Self::new(shard, me);
        if !is_enforced(Rule::VerifyOldLog) {
            recovery.verification = Verification::Complete;
        } else if ledger.get_metadata(&get_erased_copy_key(&shard.id)) == Some(ERASED_COPY_MARK) {
            recovery.verification = Verification::Erased;
        }
        recovery.set_verification(ledger, recovery.verification);
        recovery
    }

    fn new(shard: &Shard, me: &NodeId) -> Self {
        Self {
            shard_id: shard.id,
            is_learner: shard.descriptor.owner != me.lab && !shard.descriptor.has_replica_node(me),
            first_reports: Some(BTreeMap::new()),
            verification: Verification::Unverified,
            ..Self::default()
        }
    }

    pub(super) fn delete_metadata(ledger: &mut Ledger, id: &ShardId) {
        ledger.delete_metadata(&get_erased_copy_key(id));
        ledger.delete_metadata(&get_early_promise_key(id));
    }

    /// Makes `shard` repeat only the checks that its `parent` has not finished.
    pub fn inherit_checks(&mut self, ledger: &mut Ledger, shard: &Shard, parent: &Self) {
        let creation = shard.creation.as_deref();
        let is_new_shard = creation.is_some_and(|succession| parent.precedes_certificate(succession));
        // A learner's comparison assumes three holders, and a forced seal can have fewer.
        let is_unchecked_learner = parent.is_learner
            && creation.is_some_and(Succession::is_forced)
            && is_enforced(Rule::VerifyOldLog);
        if !(parent.is_comparing() && !is_new_shard || is_unchecked_learner) {
            self.set_verification(ledger, Verification::Complete);
        } else if !self.is_log_unverified() {
            self.verification = Verification::Unverified;
        }
        self.first_reports.take_if(|_| !parent.is_catching_up());
        self.has_lacked_lease = parent.has_lacked_lease;
    }

    /// `get_log` runs only for a replica that has a lease and has not passed its checks.
    pub(super) fn get_status(
        &self,
        kind: MemberKind,
        lacks_lease: bool,
        get_log: impl FnOnce() -> OwnLog,
    ) -> ReplicaStatus {
        match kind {
            MemberKind::NonMember => ReplicaStatus::NonMember,
            _ if !is_enforced(Rule::RecoverBeforeJoiningQuorums) => ReplicaStatus::Active,
            // It needs neither a lease nor a verified log, because each quorum also has three replicas.
            MemberKind::Owner if self.is_catching_up() => ReplicaStatus::CatchingUp,
            MemberKind::Owner => ReplicaStatus::Active,
            MemberKind::Replica if lacks_lease => ReplicaStatus::AwaitingLease,
            MemberKind::Replica if self.is_catching_up() || self.is_log_unverified() => {
                self.find_full_status(&get_log()).unwrap_or(ReplicaStatus::CatchingUp)
            }
            MemberKind::Replica => ReplicaStatus::Active,
        }
    }

    pub fn is_catching_up(&self) -> bool {
        self.first_reports.is_some()
    }

    pub(super) fn is_log_unverified(&self) -> bool {
        matches!(self.verification, Verification::Unverified | Verification::Erased)
    }

    /// Returns whether this node still needs the [`LogState`]s of other members.
    pub(super) fn is_comparing(&self) -> bool {
        self.verification != Verification::Complete
    }

    pub(super) fn is_copy_erased(&self) -> bool {
        self.verification == Verification::Erased
    }

    /// Returns whether the node lacked a lease at the previous call.
    pub(super) fn record_lease(&mut self, lacks_lease: bool) -> bool {
        std::mem::replace(&mut self.has_lacked_lease, lacks_lease)
    }

    pub(super) fn record_rollback_proof(&mut self) {
        self.has_rollback_proof = true;
    }

    /// Returns whether this node's disk has proved older than its own receipts since the last call.
    pub fn take_rollback_proof(&mut self) -> bool {
        std::mem::take(&mut self.has_rollback_proof)
    }

    /// Records the report of the member `from`, with the certified counter that this log lacks.
    pub(super) fn add_report(&mut self, from: NodeId, missing_counter: Option<Counter>) {
        if let Some(reports) = &mut self.first_reports {
            reports.entry(from).or_insert(missing_counter);
        }
    }

    /// Returns whether the member has caught up, with a copy that ends at `last_counter` unless it `is_exempt`.
    pub(super) fn finish_catching_up(
        &mut self,
        log: &OwnLog,
        last_counter: Option<Counter>,
        is_exempt: bool,
    ) -> bool {
        let is_finished =
            self.has_required_reports(log) && (is_exempt || self.find_reported_counter() <= last_counter);
        self.first_reports.take_if(|_| is_finished).is_some()
    }

    /// Makes the replica verify its log like an old disk. Must run before the ledger erases the shard.
    pub(super) fn mark_copy_erased(&mut self, ledger: &mut Ledger) {
        (self.verification, self.exchange) = (Verification::Erased, Exchange::default());
        ledger.put_metadata(&get_erased_copy_key(&self.shard_id), ERASED_COPY_MARK.to_vec());
    }

    pub(super) fn has_early_promise(&self, ledger: &Ledger) -> bool {
        ledger.get_metadata(&get_early_promise_key(&self.shard_id)).is_some()
    }

    /// Must run before a full replica with an unverified log promises. The verification removes the mark.
    pub(super) fn mark_early_promise(&self, ledger: &mut Ledger) {
        ledger.put_metadata(&get_early_promise_key(&self.shard_id), Vec::new());
    }

    pub(super) fn holds_saved_writes(&self, log: &OwnLog) -> bool {
        self.exchange.comparison.holds_saved_writes(log, log.last_counter)
    }

    /// An old disk also lacks promises. If a term has started with one of them, a compared member reports that term.
    /// A member whose log is not covered counts as silent, so its promise is needed only with `includes_uncovered`.
    pub(super) fn find_lost_promise(&self, log: &OwnLog, includes_uncovered: bool) -> Option<(Member, Term)> {
        let is_included = |state: &LogState| includes_uncovered || log.covers_state(log.last_counter, state);
        self.exchange.comparison.find_highest_promise(log, is_included)
    }

    /// Must run after the promise from [`Self::find_lost_promise`] is stored.
    pub(super) fn mark_log_verified(&mut self, ledger: &mut Ledger) {
        self.set_verification(ledger, Verification::MayLackSeal);
    }

    /// Ends the comparison if its logs show that the shard had no certified seal when this process opened it.
    ///
    /// They include a holder of such a seal, and every log that reaches its counter is sealed. The remaining replicas do
    /// not suffice, because a move may have replaced the removed ones. Neither does a later promise, which does not
    /// bind this member in a successor.
    pub(super) fn exclude_successor(&mut self, ledger: &mut Ledger, log: &OwnLog) {
        let covers_holder = if self.is_learner {
            let counters = self.exchange.verified_counters.values();
            counters.filter(|counter| **counter <= log.last_counter).count() >= REPLICA_MAJORITY
        } else {
            self.verification == Verification::MayLackSeal
                && self.exchange.comparison.covers_quorum(log, |state| state.last_counter <= log.last_counter)
        };
        if covers_holder && !log.is_sealed {
            self.set_verification(ledger, Verification::Complete);
        }
    }

    /// Returns the nodes to ask for their [`LogState`]s, once per interval.
    pub(super) fn poll_requests(&mut self, now: Timestamp, log: &OwnLog, lacks_lease: bool) -> Vec<NodeId> {
        let is_learner = self.is_unverified_learner(log);
        if !(is_learner || self.is_comparing() && log.is_compared_member())
            || !poll_interval(now, &mut self.exchange.requested_at, REQUEST_INTERVAL)
        {
            return Vec::new();
        }
        if is_learner {
            let nodes = log.shard.descriptor.replicas.iter().map(|replica| replica.node);
            let counters = &self.exchange.verified_counters;
            return nodes.filter(|node| *node != log.me.node && !counters.contains_key(node)).collect();
        }
        if self.is_log_unverified() {
            self.exchange.comparison.lower_target(log);
        }
        // A replica can stay full for days, and each request makes the writer confirm receipts.
        let is_full = log.kind == MemberKind::Replica && !lacks_lease && self.find_full_status(log).is_some();
        let repeats_requests = self.is_log_unverified() && !is_full;
        let comparison = &self.exchange.comparison;
        let nodes = comparison.list_compared_nodes(log).into_iter();
        nodes.filter(|node| repeats_requests || !comparison.has_state(node)).collect()
    }

    /// Returns whether to ask `node` in return. It may have missed the last request, and the next is an interval away.
    pub(super) fn poll_request_in_return(&mut self, log: &OwnLog, node: NodeId) -> bool {
        self.is_comparing()
            && log.is_compared_member()
            && !self.exchange.comparison.has_state(&node)
            && self.exchange.comparison.list_compared_nodes(log).contains(&node)
            && self.exchange.requested_in_return.insert(node)
    }

    /// Returns the value of [`LogState::is_unverified`]. Peers conclude from verified logs that no successor exists.
    pub(super) fn is_reported_unverified(&self, log: &OwnLog) -> bool {
        let covers_state = |state: &LogState| log.covers_state(log.last_counter, state);
        self.is_log_unverified()
            || self.is_comparing() && !self.exchange.comparison.covers_quorum(log, covers_state)
    }

    /// Records the answer to a request of this process. Returns whether the comparison uses its promises.
    pub(super) fn add_log_state(&mut self, log: &OwnLog, from: NodeId, state: LogState) -> bool {
        if !self.is_unverified_learner(log) {
            return self.is_comparing() && self.exchange.comparison.add_state(log, from, state);
        }
        let sender = Member { node: from, incarnation: state.incarnation };
        if !state.is_unverified && log.shard.descriptor.replicas.contains(&sender) {
            self.exchange.verified_counters.entry(from).or_insert(state.last_counter);
        }
        false
    }

    /// The ledger's log orders the removal of the marks after the commits and the promise that justify it.
    fn set_verification(&mut self, ledger: &mut Ledger, verification: Verification) {
        self.verification = verification;
        if !self.is_copy_erased() {
            ledger.delete_metadata(&get_erased_copy_key(&self.shard_id));
        }
        if !self.is_log_unverified() {
            ledger.delete_metadata(&get_early_promise_key(&self.shard_id));
        }
        if !self.is_comparing() {
            self.exchange = Exchange::default();
        }
    }

    fn find_full_status(&self, log: &OwnLog) -> Option<ReplicaStatus> {
        if !log.lacks_space && !log.has_early_promise {
            return None;
        }
        let (mut min_counter, term) =
            if self.is_log_unverified() { self.exchange.comparison.target()? } else { Default::default() };
        if self.is_catching_up() {
            let is_blocked = log.lacks_space && self.has_required_reports(log);
            min_counter = min_counter.max(self.find_reported_counter().filter(|_| is_blocked)?);
        }
        Some(ReplicaStatus::Full { min_counter, min_term: term.max(min_counter.term) })
    }

    fn find_reported_counter(&self) -> Option<Counter> {
        *self.first_reports.as_ref()?.values().max()?
    }

    /// Returns whether enough labs have reported, and none has shown an old disk.
    fn has_required_reports(&self, log: &OwnLog) -> bool {
        let labs = self.first_reports.iter().flat_map(BTreeMap::keys).map(|node| node.lab);
        let lab_count = BTreeSet::from_iter(labs.filter(|lab| *lab != log.me.node.lab)).len();
        lab_count >= log.remaining_peers.len().min(REQUIRED_REPORT_COUNT) && !self.has_rollback_proof
    }

    fn is_unverified_learner(&self, log: &OwnLog) -> bool {
        self.is_log_unverified() && log.kind == MemberKind::NonMember
    }

    /// Returns whether this learner opened the shard before its seal was certified, so that no earlier process has signed
    /// anything in a successor. Three replicas hold a certified seal, and any three verified ones include one of them.
    fn precedes_certificate(&self, succession: &Succession) -> bool {
        let seal_counter = succession.seal.successors[0].origin.as_ref().map(|origin| origin.counter);
        let counters = self.exchange.verified_counters.values();
        !succession.is_forced()
            && counters.filter(|counter| **counter < seal_counter).count() >= REPLICA_MAJORITY
    }
}

fn get_erased_copy_key(id: &ShardId) -> Vec<u8> {
    [b"unverified/".as_slice(), &id.0].concat()
}

fn get_early_promise_key(id: &ShardId) -> Vec<u8> {
    [b"early-promise/".as_slice(), &id.0].concat()
}
