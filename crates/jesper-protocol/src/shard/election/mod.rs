//! The state of one campaign for a term: its promises, witnesses and timers. It lives in memory only.
//! `failover` verifies its inputs and sends its messages.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use crate::{
    MILLISECOND, SECOND,
    message::{LogState, RetirementAges},
    timer::{has_elapsed, poll_interval},
};

const RESEND_INTERVAL: u64 = 300 * MILLISECOND;
const FETCH_INTERVAL: u64 = 100 * MILLISECOND;
/// Limits how far one lying replica can raise the term number per campaign.
const MAX_TERM_STEP: u64 = 1000;
/// A campaign ends this long after its start or its latest promise.
const CAMPAIGN_TIMEOUT: u64 = 5 * SECOND;
/// The same while a reachable node has not promised yet. Its disk may be slow, and a new term would wait for it again.
const PROMISE_TIMEOUT: u64 = 30 * SECOND;
/// One replica's claim of a higher promise may be a lie, so it ends no campaign before this time.
const MIN_CAMPAIGN_DURATION: u64 = SECOND;
const OVERDUE_PROMISE_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Election {
    /// `None` during the quorum check.
    term: Option<Term>,
    promises: BTreeMap<Member, Signed<Promise>>,
    /// The last counter of each member that has confirmed its promise since `promised_at`.
    confirmations: BTreeMap<Member, Option<Counter>>,
    /// The nodes that have been sent a `Prepare`.
    prepared_nodes: BTreeSet<NodeId>,
    /// The latest answer of each directory node that knows no seal of the shard.
    witnesses: BTreeMap<NodeId, Signed<Witness>>,
    /// The ages that came with each of `witnesses`.
    retirement_ages: BTreeMap<NodeId, RetirementAges>,
    started_at: Timestamp,
    /// When the latest promise arrived, or else `started_at`.
    promised_at: Timestamp,
    sent_at: Timestamp,
    fetched_at: Timestamp,
    /// The last counter at `fetched_at`. A fetch that has raised it may be followed by another at once.
    fetched_after: Option<Counter>,
    /// The highest counter that two replicas had reported as certified when the quorum check first had a quorum.
    index_target: Option<Counter>,
    /// The candidate's log position when it first had the index.
    sync_target: Option<u64>,
    /// When the quorum check first asked the last writer for a report.
    pub signer_probed_at: Option<Timestamp>,
    /// The owner's nodes index commits whose values no remaining replica holds, so their heads do not count.
    pub ignores_owner_heads: bool,
}

impl Election {
    pub fn start_quorum_check(now: Timestamp) -> Self {
        Self { started_at: now, promised_at: now, sent_at: now, ..Self::default() }
    }

    /// Starts to collect promises for `term`.
    pub fn start_for_term(now: Timestamp, term: Term) -> Self {
        Self { term: Some(term), ..Self::start_quorum_check(now) }
    }

    pub fn term(&self) -> Option<Term> {
        self.term
    }

    pub fn started_at(&self) -> Timestamp {
        self.started_at
    }

    pub fn promises(&self) -> &BTreeMap<Member, Signed<Promise>> {
        &self.promises
    }

    pub fn witnesses(&self) -> &BTreeMap<NodeId, Signed<Witness>> {
        &self.witnesses
    }

    /// Returns whether `promise` is its member's first one for this term.
    pub fn expects_promise(&self, promise: &Promise) -> bool {
        self.term == Some(promise.term) && !self.promises.contains_key(&promise.member)
    }

    pub fn add_promise(&mut self, now: Timestamp, promise: Signed<Promise>) {
        self.promises.insert(promise.member, promise);
        self.promised_at = now;
        self.confirmations.clear();
    }

    /// Returns the request id of the confirmations, which changes with each promise. Until the last one, two members may
    /// have returned from backups, and have compared their logs only with members that had not promised yet.
    pub fn get_confirmation_id(&self) -> Option<u64> {
        self.term.map(|term| term.nonce.wrapping_add(self.promises.len() as u64))
    }

    pub fn add_confirmation(&mut self, node: NodeId, state: &LogState) {
        let member = Member { node, incarnation: state.incarnation };
        let is_kept =
            |promise: &Signed<Promise>| state.promised_terms.contains(&(promise.candidate, promise.term));
        if self.get_confirmation_id() == Some(state.request_id)
            && self.promises.get(&member).is_some_and(is_kept)
        {
            self.confirmations.insert(member, state.last_counter);
        }
    }

    /// Returns whether the member may have forgotten `promise`, and then have receipted a commit above `adopted`.
    pub fn lacks_confirmation(&self, promise: &Promise, adopted: Option<Counter>) -> bool {
        let covered = adopted.max(promise.get_last_counter());
        promise.member != promise.candidate
            && self.confirmations.get(&promise.member).is_none_or(|counter| *counter > covered)
    }

    pub fn get_retirement_ages(&self, witness: &Witness) -> RetirementAges {
        self.retirement_ages.get(&witness.node).copied().unwrap_or_default()
    }

    pub fn set_retirement_ages(&mut self, node: NodeId, ages: RetirementAges) {
        self.retirement_ages.insert(node, ages);
    }

    pub fn add_witness(&mut self, witness: Signed<Witness>) {
        self.witnesses.insert(witness.node, witness);
    }

    /// Returns the term of the `Prepare` to send to `node`, unless it has been sent one.
    pub fn poll_prepare(&mut self, node: NodeId) -> Option<Term> {
        self.term.filter(|_| self.prepared_nodes.insert(node))
    }

    /// Once per [`RESEND_INTERVAL`], returns the nodes that have not answered their `Prepare`, and permits another.
    pub fn poll_resend(&mut self, now: Timestamp) -> Option<Vec<NodeId>> {
        let is_silent = |node: &NodeId| self.promises.keys().all(|member| member.node != *node);
        poll_interval(now, &mut self.sent_at, RESEND_INTERVAL)
            .then(|| self.prepared_nodes.extract_if(.., is_silent).collect())
    }

    /// Returns whether `last_counter` is below the first `certified` counter given. A moving target might never be reached.
    pub fn lacks_index(&mut self, certified: Counter, last_counter: Option<Counter>) -> bool {
        Some(*self.index_target.get_or_insert(certified)) > last_counter
    }

    /// Returns whether `durable_position` is below the first `appended_position` given.
    pub fn awaits_sync(&mut self, appended_position: u64, durable_position: u64) -> bool {
        *self.sync_target.get_or_insert(appended_position) > durable_position
    }

    pub fn is_fetch_due(&self, now: Timestamp, last_counter: Option<Counter>) -> bool {
        last_counter > self.fetched_after || has_elapsed(now, self.fetched_at, FETCH_INTERVAL)
    }

    pub fn record_fetch(&mut self, now: Timestamp, last_counter: Option<Counter>) {
        (self.fetched_at, self.fetched_after) = (now, last_counter);
    }

    /// `reachable_nodes` are the nodes that can promise and are not down.
    pub fn has_timed_out(&self, now: Timestamp, mut reachable_nodes: impl Iterator<Item = NodeId>) -> bool {
        let awaits_promise = self.term.is_some()
            && reachable_nodes.any(|node| self.promises.keys().all(|member| member.node != node));
        let awaits_disk = awaits_promise || self.sync_target.is_some();
        has_elapsed(now, self.promised_at, if awaits_disk { PROMISE_TIMEOUT } else { CAMPAIGN_TIMEOUT })
    }

    /// Returns whether the `promised_terms` that `replicas` report end this campaign.
    pub fn is_superseded(
        &self,
        now: Timestamp,
        replicas: &[Member],
        promised_terms: impl Iterator<Item = (NodeId, Term)>,
        has_quorum_without: impl FnOnce(NodeId) -> bool,
    ) -> bool {
        // The other promises show how slow disks are. A much later fourth one may never come.
        let promise_count = replicas.iter().filter(|replica| self.promises.contains_key(replica)).count();
        let promise_latency = self.promised_at.abs_diff(self.started_at);
        let is_overdue = promise_count + 1 == QUORUM_SIZE
            && has_elapsed(now, self.started_at, OVERDUE_PROMISE_FACTOR * promise_latency);
        let mut claims =
            promised_terms.filter(|(_, promised)| self.term.is_some_and(|term| *promised > term));
        claims.next().is_some_and(|(claimant, _)| {
            claims.next().is_some()
                || has_elapsed(now, self.started_at, MIN_CAMPAIGN_DURATION)
                    && (is_overdue || !has_quorum_without(claimant))
        })
    }
}

/// Returns the number of a new term, given the numbers that the replicas and this node have promised.
/// `skip_forked_eras` may raise the highest number that cannot be a lie.
pub(super) fn select_term_number(
    mut reported_numbers: Vec<u64>,
    own_number: u64,
    may_have_lost_values: bool,
    skip_forked_eras: impl FnOnce(u64) -> u64,
) -> u64 {
    reported_numbers.sort_unstable();
    let highest = reported_numbers.pop().unwrap_or(0);
    let credible = skip_forked_eras(reported_numbers.pop().unwrap_or(0).max(own_number));
    // If every member of a quorum may be permanently removed, nobody reports its terms, but clients may have seen them.
    let step = if may_have_lost_values { MAX_TERM_STEP } else { 1 };
    highest.clamp(credible, credible.saturating_add(MAX_TERM_STEP)).saturating_add(step)
}

/// Returns the earlier writers that `promise` names. The owner's promise needs their promises.
pub(super) fn list_named_writers(promise: &Promise) -> Vec<NodeId> {
    let last_term = promise.last_head.as_ref().map(|head| head.counter.term);
    let later_terms = promise.earlier_terms.iter().filter(|(_, term)| Some(*term) > last_term);
    let signer = promise.last_head.as_ref().map(|head| head.signer.node);
    later_terms.map(|(member, _)| member.node).chain(signer).collect()
}

/// Removes the promises that name a node with a term above `adopted_term`, unless that
/// node's own promise remains or `is_exempt_from_promise` holds for it. Such a node may hold a saved write.
pub(super) fn remove_contested_promises(
    promises: &mut Vec<&Signed<Promise>>,
    adopted_term: Option<Term>,
    is_exempt_from_promise: impl Fn(&Member) -> bool,
) {
    while is_enforced(Rule::OwnerPromise) {
        let members: Vec<_> = promises.iter().map(|promise| promise.member).collect();
        promises.retain(|promise| {
            promise.earlier_terms.iter().all(|(member, term)| {
                Some(*term) <= adopted_term || members.contains(member) || is_exempt_from_promise(member)
            })
        });
        if promises.len() == members.len() {
            return;
        }
    }
}
