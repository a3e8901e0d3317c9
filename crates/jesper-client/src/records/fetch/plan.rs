//! Decides which requests a fetch sends, and when.
//!
//! After every event, `send_requests` assumes that each outstanding request that is not overdue will
//! succeed, and sends only what is still missing. Hedging, retries and waiting for a newer head all
//! follow from that rule. A vote stays valid for the whole read, so a hot key cannot starve it.

use std::sync::Arc;

use jesper_types::{
    Counter, Member, REPLICA_COUNT, Term, Timestamp,
    wire::{Freshness, ReadRequest, Request},
};

use super::{CallState, Fetch, Purpose, Voter};
use crate::records::{Environment, exchange::Call, health::NodeHealth, quorum::compute_required_counter};

const MIN_HEDGE_DELAY_US: u64 = 2_000;
/// The hedge delay before any latency is known.
const DEFAULT_HEDGE_DELAY_US: u64 = 250_000;
/// With an exhausted budget, a request is hedged after this many hedge delays.
const UNBUDGETED_DELAY_FACTOR: u64 = 8;

impl<'a, E: Environment> Fetch<'a, E> {
    pub(super) fn is_page_acceptable(&self) -> bool {
        let get_required = || self.compute_required_counter(|index| self.voters[index].vote);
        self.page
            .as_ref()
            .is_some_and(|page| get_required().is_some_and(|required| required <= page.head.head.counter))
    }

    fn compute_required_counter(&self, get_vote: impl Fn(usize) -> Option<Freshness>) -> Option<Counter> {
        if !self.request.needs_quorum {
            return Some(Counter::default());
        }
        compute_required_counter(&std::array::from_fn(&get_vote), self.find_signer_index().and_then(get_vote))
    }

    /// Returns the required counter if every expected reply reports no change.
    fn predict_required_counter(&self) -> Option<Counter> {
        let no_change =
            Freshness { incarnation: 0, counter: Counter::default(), promised_term: Term::default() };
        self.compute_required_counter(|index| {
            let is_expected = || self.list_expected_calls().any(|purpose| purpose.voter_index == index);
            self.voters[index].vote.or_else(|| is_expected().then_some(no_change))
        })
    }

    /// Returns the signer of the served head or, before any is served, of the last known head.
    fn get_signer(&self) -> Option<Member> {
        let served_signer = self.page.as_ref().map(|page| page.head.head.signer);
        served_signer.or(self.known_head.as_ref().map(|head| head.signer))
    }

    fn find_signer_index(&self) -> Option<usize> {
        (REPLICA_COUNT..self.voters.len()).find(|&index| Some(self.voters[index].member) == self.get_signer())
    }

    fn list_expected_calls(&self) -> impl Iterator<Item = &Purpose> {
        self.exchange
            .calls
            .iter()
            .map(|call| &call.purpose)
            .filter(|purpose| purpose.state != CallState::Overdue)
    }

    pub(super) fn list_calls_to(&self, index: usize) -> impl Iterator<Item = &Purpose> {
        self.exchange
            .calls
            .iter()
            .map(|call| &call.purpose)
            .filter(move |purpose| purpose.voter_index == index)
    }

    pub(super) fn send_requests(&mut self) {
        if self.page.is_none() {
            self.request_page(self.request.min_counter);
        }
        while self.needs_more_votes() {
            let Some(index) = self.select_voter() else { break };
            let (shard, range) = (self.exchange.route.shard.id, self.request.query.range.clone());
            let request = match self.request.ignores_fork {
                true => Request::SavedFreshness { shard, range },
                false => Request::Freshness { shard, range },
            };
            self.send_request(index, request, None);
        }
        if let Some(page) = &self.page
            && let Some(required) = self.predict_required_counter()
            && required > page.head.head.counter
        {
            self.request_page(required);
        }
    }

    /// More votes are needed for a quorum, or to bypass a newer commit that no replica serves in time.
    fn needs_more_votes(&self) -> bool {
        let Some(required) = self.predict_required_counter() else { return true };
        let is_stalled = || {
            self.voters.iter().any(|voter| voter.failure.is_some())
                || self.list_expected_calls().count() < self.exchange.calls.len()
        };
        self.page.as_ref().is_some_and(|page| required > page.head.head.counter && is_stalled())
    }

    fn select_voter(&mut self) -> Option<usize> {
        let can_vote = |fetch: &Self, index: usize| {
            let voter = &fetch.voters[index];
            voter.vote.is_none()
                && voter.retry_at <= fetch.exchange.now
                && fetch.list_calls_to(index).next().is_none()
        };
        if let Some(index) = self.order.into_iter().find(|&index| can_vote(self, index)) {
            return Some(index);
        }
        if self.find_signer_index().is_none() {
            self.voters.push(Voter::new(self.get_signer()?));
        }
        self.find_signer_index().filter(|&index| can_vote(self, index))
    }

    /// Asks one replica for a page at `min_counter` or later, unless a page is already expected.
    fn request_page(&mut self, min_counter: Counter) {
        if self.list_expected_calls().any(|purpose| purpose.min_counter.is_some()) {
            return;
        }
        let is_available = |&index: &usize| {
            self.voters[index].retry_at <= self.exchange.now
                && self
                    .list_calls_to(index)
                    .all(|purpose| purpose.min_counter.is_none_or(|pending| pending > min_counter))
        };
        // A replica that reported the commit is alive and holds it. After a wide-area round trip, so does
        // any that voted. There, a page that waits for its pending commits can return after two round
        // trips and still be below another vote, so the first page never waits.
        let is_near = self.exchange.route.is_distant() == Some(false);
        let lacks_commit = |&index: &usize| {
            self.voters[index]
                .vote
                .is_none_or(|vote| is_near && self.page.is_some() && vote.counter < min_counter)
        };
        let Some(index) = self.order.into_iter().filter(is_available).min_by_key(lacks_commit) else {
            return;
        };
        let request = ReadRequest {
            shard: self.exchange.route.shard.id,
            query: self.request.query.clone(),
            content: self.request.content,
            min_counter,
            waits_for_pending: is_near
                && self.request.needs_quorum
                && self.page.is_none()
                && self.voters[index].vote.is_none(),
            watermark_sequence: self.request.watermark.map(|head| head.counter.sequence),
            known_head: self.known_head.as_ref().map(|head| head.hash),
        };
        self.send_request(index, Request::Read(request), Some(min_counter));
    }

    fn send_request(&mut self, voter_index: usize, request: Request, min_counter: Option<Counter>) {
        if let Some(health) = self.get_health(voter_index) {
            health.record_request(self.exchange.now);
        }
        let purpose = Purpose { voter_index, min_counter, state: CallState::Expected };
        self.exchange.send_request(self.voters[voter_index].member.node, request, purpose);
    }

    pub(super) fn get_health(&self, voter_index: usize) -> Option<&'a NodeHealth> {
        self.exchange.route.replica_health.get(voter_index).map(Arc::as_ref)
    }

    fn compute_hedge_time(&self, call: &Call<Purpose>) -> Timestamp {
        let delay = self.hedge_delay.unwrap_or(DEFAULT_HEDGE_DELAY_US).max(MIN_HEDGE_DELAY_US);
        let delay = delay + call.purpose.min_counter.map_or(0, |_| self.page_delay);
        match call.purpose.state {
            CallState::Expected => call.sent_at + delay,
            CallState::Late => call.sent_at + delay * UNBUDGETED_DELAY_FACTOR,
            CallState::Overdue => Timestamp::MAX,
        }
    }

    pub(super) fn compute_wake_time(&self) -> Timestamp {
        let hedge_times = self.exchange.calls.iter().map(|call| self.compute_hedge_time(call));
        let retry_times =
            self.voters.iter().map(|voter| voter.retry_at).filter(|&time| time > self.exchange.now);
        hedge_times.chain(retry_times).min().unwrap_or(self.exchange.now + DEFAULT_HEDGE_DELAY_US)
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
        let Some(health) = self.get_health(call.purpose.voter_index) else { return };
        health.record_success();
        if call.purpose.min_counter.is_some() {
            let (page_delay, _) = self.request.get_page_delay(self.exchange.client.view());
            let round_trip =
                self.vote_latency.or(self.request.needs_quorum.then_some(latency)).or(self.hedge_delay);
            return page_delay.record_latency(latency.saturating_sub(round_trip.unwrap_or(0)));
        }
        health.round_trip.record_latency(latency);
        if self.vote_latency.is_none() {
            self.hedge_delay = Some(self.hedge_delay.unwrap_or(2 * latency).max(latency + latency / 4));
            let late_calls =
                self.exchange.calls.iter_mut().filter(|call| call.purpose.state == CallState::Late);
            late_calls.for_each(|call| call.purpose.state = CallState::Expected);
        }
        self.vote_latency = self.vote_latency.max(Some(latency));
    }

    pub(super) fn record_overdue_calls(&self, served: Option<Counter>) {
        let is_unserved = |counter: Option<Counter>| served.is_some() && counter > served;
        for call in self.exchange.calls.iter().filter(|call| call.purpose.state == CallState::Overdue) {
            // A wait for a commit that the quorum did not need is the fault of those who reported it.
            let is_at_fault = |&index: &usize| match is_unserved(call.purpose.min_counter) {
                true => is_unserved(self.voters[index].vote.map(|vote| vote.counter)),
                false => index == call.purpose.voter_index,
            };
            for index in (0..REPLICA_COUNT).filter(is_at_fault) {
                let health = &self.exchange.route.replica_health[index];
                health.record_failure(self.exchange.now);
                if served.is_some() && !self.request.is_chunk() {
                    health.add_penalty(self.exchange.now.saturating_sub(call.sent_at));
                }
            }
        }
    }
}
