//! Decides which requests a fetch sends, and when.
//!
//! After every event, `send_requests` assumes that each outstanding request that is not overdue will
//! succeed, and sends only what is still missing. Hedging, retries and waiting for a newer head all
//! follow from that rule. A vote stays valid for the whole read, so a hot key cannot starve it.

use std::sync::Arc;

use jesper_types::{
    Counter, Member, REPLICA_COUNT,
    wire::{Freshness, ReadRequest, Request},
};

use super::{CallState, Fetch, Purpose, Voter};
use crate::NodeOutcome;
use crate::records::{Environment, quorum::compute_required_counter, view::DISTANT_ROUND_TRIP_US};

/// The signer votes in place of a replica that has over this many failures more. It is the shard's busiest member.
const SIGNER_RANK_OFFSET: u64 = 1;
/// Among equally distant replicas, a writer sends its commits to the last two in batches, so their pages can be outdated.
const FIRST_DEFERRED_INDEX: usize = 3;

impl<E: Environment> Fetch<'_, E> {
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

    /// Returns the required counter if every expected reply of the voters that `is_counted` accepts reports no change.
    fn predict_required_counter(&self, is_counted: impl Fn(usize) -> bool) -> Option<Counter> {
        self.compute_required_counter(|index| {
            let is_expected = || {
                is_counted(index) && self.list_expected_calls().any(|purpose| purpose.voter_index == index)
            };
            self.voters[index].vote.or_else(|| is_expected().then(Freshness::default))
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

    pub(super) fn list_expected_calls(&self) -> impl Iterator<Item = &Purpose> {
        self.exchange
            .calls
            .iter()
            .map(|call| &call.purpose)
            .filter(|purpose| matches!(purpose.state, CallState::Expected | CallState::Late))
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
            self.request_vote(index, CallState::Expected);
            // A barrier takes two round trips, so a replica that was only slow can still answer first.
            if self.needs_barrier(index)
                && let Some(replica_index) = self.find_unasked_replica()
            {
                self.request_vote(replica_index, CallState::Probe);
            }
        }
        // Retries on two dead replicas overlap, so one of them would always be expected to make a newer page needless.
        let is_healthy = |index: usize| {
            self.voters[index].failure.is_none()
                && self.get_health(index).get_failure_count() <= SIGNER_RANK_OFFSET
        };
        if let Some(page) = &self.page
            && let Some(required) =
                self.predict_required_counter(is_healthy).or_else(|| self.predict_required_counter(|_| true))
            && required > page.head.head.counter
        {
            self.request_page(required);
        }
    }

    pub(super) fn request_vote(&mut self, voter_index: usize, state: CallState) {
        let (shard, range) = (self.exchange.route.shard.id, self.request.query.range.clone());
        let request = match self.request.query.get_live_limit() {
            _ if self.needs_barrier(voter_index) => self.build_barrier_request(),
            _ if self.request.ignores_fork => Request::SavedFreshness { shard, range },
            Some(limit) => Request::PageFreshness { shard, range, limit },
            _ => Request::Freshness { shard, range },
        };
        self.send_request(request, Purpose { voter_index, min_counter: None, state, _large_read: None });
    }

    /// More votes are needed for a quorum, or to bypass a newer commit that no replica serves in time.
    fn needs_more_votes(&self) -> bool {
        let Some(required) = self.predict_required_counter(|_| true) else { return true };
        let is_stalled = || {
            self.voters.iter().any(|voter| voter.failure.is_some())
                || self.exchange.calls.iter().any(|call| call.purpose.state == CallState::Overdue)
        };
        self.page.as_ref().is_some_and(|page| required > page.head.head.counter && is_stalled())
    }

    fn can_request_vote(&self, index: usize) -> bool {
        let voter = &self.voters[index];
        voter.vote.is_none()
            && voter.retry_at <= self.exchange.now
            && self.list_calls_to(index).next().is_none()
    }

    fn find_unasked_replica(&self) -> Option<usize> {
        self.order.into_iter().find(|&index| self.can_request_vote(index))
    }

    fn select_voter(&mut self) -> Option<usize> {
        let replica_index = self.find_unasked_replica();
        if replica_index.is_some_and(|index| self.get_health(index).get_failure_count() <= SIGNER_RANK_OFFSET)
        {
            return replica_index;
        }
        if let Some(signer) = self.get_signer().filter(|_| self.find_signer_index().is_none()) {
            self.voters.push(Voter::new(signer));
            self.signer_health.push(self.exchange.client.view().get_health(signer.node));
        }
        let signer_index = self.find_signer_index().filter(|&index| self.can_request_vote(index));
        // The signer's failures can be those of another shard, so a second try of an unreachable replica comes last.
        replica_index.into_iter().chain(signer_index).min_by_key(|&index| {
            let is_unreachable = matches!(self.voters[index].failure, Some(NodeOutcome::Unreachable(_)));
            let offset = SIGNER_RANK_OFFSET * u64::from(index >= REPLICA_COUNT);
            (is_unreachable, self.get_health(index).get_failure_count() + offset)
        })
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
        // any that voted, but among distant ones a reporter is nearer to the writer and its certificate.
        // There, a page that waits for its pending commits can return after two round trips and still be
        // below another vote, so the first page never waits.
        let is_near = self.exchange.route.is_distant() == Some(false);
        let lacks_commit = |&index: &usize| {
            let prefers_reporter =
                is_near || self.get_health(index).round_trip.get_minimum() > Some(DISTANT_ROUND_TRIP_US);
            self.voters[index]
                .vote
                .is_none_or(|vote| prefers_reporter && self.page.is_some() && vote.counter < min_counter)
        };
        // Latencies follow a queue too slowly: concurrent ranges would all go to one replica, and then all to the next.
        let is_near_range = is_near && self.request.query.limit > 1;
        // An unmeasured replica can be distant or slow, and only a vote measures it.
        let rank_replica = |index: &usize| {
            let health = self.get_health(*index);
            let is_unmeasured = self.request.needs_quorum && health.round_trip.get_minimum().is_none();
            let queue_length = is_near_range.then(|| Arc::strong_count(&health.large_reads));
            let may_lag = *index >= FIRST_DEFERRED_INDEX
                && !self.request.is_chunk()
                && health.round_trip.get_minimum() > Some(DISTANT_ROUND_TRIP_US);
            (lacks_commit(index), health.get_failure_count(), is_unmeasured, may_lag, queue_length)
        };
        let Some(index) = self.order.into_iter().filter(is_available).min_by_key(rank_replica) else {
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
        let purpose = Purpose {
            voter_index: index,
            min_counter: Some(min_counter),
            state: CallState::Expected,
            _large_read: (is_near_range || self.request.is_chunk())
                .then(|| self.get_health(index).large_reads.clone()),
        };
        self.send_request(Request::Read(request), purpose);
    }

    fn send_request(&mut self, request: Request, purpose: Purpose) {
        self.get_health(purpose.voter_index).record_request(self.exchange.now);
        self.exchange.send_request(self.voters[purpose.voter_index].member.node, request, purpose);
    }
}
