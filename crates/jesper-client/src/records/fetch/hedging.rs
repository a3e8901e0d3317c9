//! Decides when a request of a fetch is overdue, and records each member's latency and failures.
//!
//! No read waits for a replica that has failed or was overdue. Such a replica gets probes, which are requests for a
//! vote in addition to the quorum's, until it answers them in time.

use jesper_types::{Counter, REPLICA_COUNT, Timestamp, wire::Response};

use super::{CallState, Fetch, Purpose};
use crate::{
    NodeOutcome,
    records::{Environment, exchange::Call, health::NodeHealth},
};

const MIN_HEDGE_DELAY_US: u64 = 2_000;
/// The hedge delay before any latency is known.
const DEFAULT_HEDGE_DELAY_US: u64 = 250_000;
/// With an exhausted budget, a request is hedged after this many hedge delays.
const UNBUDGETED_DELAY_FACTOR: u64 = 8;
/// A read barrier takes a vote's round trip, a wait for the group's tick, and a commit.
const BARRIER_DELAY_FACTOR: u64 = 3;

impl<E: Environment> Fetch<'_, E> {
    pub(super) fn get_health(&self, voter_index: usize) -> &NodeHealth {
        match voter_index.checked_sub(REPLICA_COUNT) {
            None => &self.exchange.route.replica_health[voter_index],
            Some(signer_index) => &self.signer_health[signer_index],
        }
    }

    pub(super) fn send_probes(&mut self, idle_index: Option<usize>) {
        for index in 0..REPLICA_COUNT {
            if self.get_health(index).needs_probe(self.exchange.now) {
                self.request_vote(index, CallState::Probe);
            } else if idle_index == Some(index)
                && self.request.needs_quorum
                && self.list_calls_to(index).next().is_none()
            {
                self.request_vote(index, CallState::Sample);
            }
        }
    }

    /// A probe's vote counts, but its failure does not affect the read.
    pub(super) fn handle_probe_reply(&mut self, call: &Call<Purpose>, result: Result<Response, NodeOutcome>) {
        let (index, now) = (call.purpose.voter_index, self.exchange.now);
        let has_voted =
            matches!(result, Ok(Response::Freshness(vote)) if self.voters[index].record_vote(vote).is_ok());
        if let Ok(Response::Freshness(vote)) = result.as_ref()
            && call.purpose.state == CallState::Sample
        {
            self.get_health(index).record_vote_latency(now.saturating_sub(call.sent_at));
            self.get_health(index).set_busy(vote.is_busy);
        }
        match has_voted && now <= call.sent_at + self.get_vote_timeout() {
            true => self.get_health(index).record_success(),
            false => self.get_health(index).record_failure(now),
        }
    }

    pub(super) fn compute_wake_time(&self) -> Timestamp {
        let hedge_times = self.exchange.calls.iter().map(|call| self.compute_hedge_time(call));
        let retry_times =
            self.voters.iter().map(|voter| voter.retry_at).filter(|&time| time > self.exchange.now);
        // Overdue calls have no hedge time, and a discovery needs a wake-up.
        let wake_time = hedge_times.chain(retry_times).min().filter(|&time| time != Timestamp::MAX);
        wake_time.unwrap_or(self.exchange.now + DEFAULT_HEDGE_DELAY_US)
    }

    pub(super) fn mark_overdue_calls(&mut self) {
        // No member is expected to reply, which is also what replaced members look like.
        if self.list_expected_calls().next().is_none() {
            self.exchange.start_discovery();
        }
        // If all members are late, the cause is load or the network, and one more request cannot help.
        let is_straggler = !self.request.needs_quorum || self.vote_latency.is_some();
        for index in 0..self.exchange.calls.len() {
            if self.compute_hedge_time(&self.exchange.calls[index]) <= self.exchange.now {
                let state = &mut self.exchange.calls[index].purpose.state;
                let is_hedged = *state == CallState::Late
                    || (is_straggler && self.exchange.client.view().hedge_budget.try_spend());
                *state = if is_hedged { CallState::Overdue } else { CallState::Late };
            }
        }
    }

    pub(super) fn record_latency(&mut self, call: &Call<Purpose>) {
        let latency = self.exchange.now.saturating_sub(call.sent_at);
        let health = self.get_health(call.purpose.voter_index);
        health.record_success();
        if call.purpose.min_counter.is_some() {
            let (page_delay, _) = self.request.get_page_delay(self.exchange.client.view());
            let round_trip =
                self.vote_latency.or(self.request.needs_quorum.then_some(latency)).or(self.hedge_delay);
            return page_delay.record_latency(latency.saturating_sub(round_trip.unwrap_or(0)));
        }
        let pool_window = &self.exchange.client.view().pool_window;
        let queueing_delay = match self.exchange.has_woken_late {
            true => latency.saturating_sub(health.round_trip.get_minimum().unwrap_or(latency)),
            false => health.record_round_trip(self.exchange.now, latency, pool_window.get_reset_time()),
        };
        pool_window.record_delay(self.exchange.now, queueing_delay, self.exchange.has_woken_late);
        if self.vote_latency.is_none() {
            self.hedge_delay = Some(self.hedge_delay.unwrap_or(2 * latency).max(latency + latency / 4));
            let late_calls =
                self.exchange.calls.iter_mut().filter(|call| call.purpose.state == CallState::Late);
            late_calls.for_each(|call| call.purpose.state = CallState::Expected);
        }
        self.vote_latency = self.vote_latency.max(Some(latency));
    }

    /// Counts a failure for each overdue request and each probe that is still open at the end of the read.
    pub(super) fn record_unanswered_calls(&self, served: Option<Counter>) {
        let is_unserved = |counter: Option<Counter>| served.is_some() && counter > served;
        let purposes = self.exchange.calls.iter().map(|call| &call.purpose);
        for purpose in
            purposes.filter(|purpose| matches!(purpose.state, CallState::Overdue | CallState::Probe))
        {
            // A wait for a commit that the quorum did not need is the fault of those who reported it.
            let is_at_fault = |&index: &usize| match is_unserved(purpose.min_counter) {
                true => is_unserved(self.voters[index].vote.map(|vote| vote.counter)),
                false => index == purpose.voter_index,
            };
            for index in (0..self.voters.len()).filter(is_at_fault) {
                self.get_health(index).record_failure(self.exchange.now);
            }
        }
    }

    fn get_vote_timeout(&self) -> u64 {
        self.hedge_delay.unwrap_or(DEFAULT_HEDGE_DELAY_US).max(MIN_HEDGE_DELAY_US)
    }

    fn compute_hedge_time(&self, call: &Call<Purpose>) -> Timestamp {
        let factor = if self.needs_barrier(call.purpose.voter_index) { BARRIER_DELAY_FACTOR } else { 1 };
        let delay =
            factor * self.get_vote_timeout() + call.purpose.min_counter.map_or(0, |_| self.page_delay);
        match call.purpose.state {
            CallState::Expected => call.sent_at + delay,
            CallState::Late => call.sent_at + delay * UNBUDGETED_DELAY_FACTOR,
            CallState::Overdue | CallState::Probe | CallState::Sample => Timestamp::MAX,
        }
    }
}
