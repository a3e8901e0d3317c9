//! Reads one page from one shard: one replica serves the data while three more members vote.

mod barrier;
mod hedging;
mod plan;
mod reply;
mod request;

use std::sync::Arc;

use jesper_types::{
    BarrierNonce, Counter, Member, REPLICA_COUNT, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::{Freshness, Refusal},
};

pub(super) use request::PageRequest;

use super::{
    Environment, ProvedPage, RecordClient,
    circuit_breaker::OutageGuard,
    exchange::{Event, Exchange},
    heads::CachedHead,
    health::{NodeHealth, estimate_hedge_delay, find_only_idle_replica, order_replicas},
    view::Route,
    window::Permit,
};
use crate::{Error, NodeOutcome, Result};

impl<E: Environment> RecordClient<E> {
    /// Returns a verified page, or `None` if the shard has successors. Transfers postpone `deadline`.
    pub(super) async fn fetch_page(
        &self,
        route: &Route,
        request: PageRequest<'_>,
        deadline: &mut Timestamp,
    ) -> Result<Option<ProvedPage>> {
        if request.needs_quorum {
            route.read_breaker.wait_for_admission(self, *deadline).await?;
        }
        // Downloads limit their own chunks, by bytes.
        let permit = if request.is_chunk() { None } else { Some(self.acquire_pool_permit(deadline).await?) };
        self.view().hedge_budget.record_operation();
        self.shared.retry_budget.record_operation();
        let mut fetch =
            Fetch::new(Exchange::new(self, route, &request.query.range.start, *deadline), request);
        fetch.pool_permit = permit;
        let download = request.start_unsized_download(self.environment());
        let result = fetch.run().await;
        if let (Some(download), Ok(Some(page))) = (download, &result) {
            let byte_count = request.count_unsized_bytes(page);
            // The pages of hedged requests arrive too.
            let hedge_count =
                fetch.exchange.calls.iter().filter(|call| call.purpose.min_counter.is_some()).count();
            download.complete((byte_count * (1 + hedge_count)) as u64);
        }
        *deadline = fetch.exchange.deadline;
        fetch.pool_permit = None;
        if request.needs_quorum {
            route.read_breaker.record_result(&result);
        }
        fetch.record_unanswered_calls(result.iter().flatten().next().map(|page| page.head.head.counter));
        if let Some((served, watermark)) = fetch.divergent_head.take().zip(request.watermark) {
            Box::pin(self.check_for_fork(route, [watermark, &served.certified.head])).await?;
        }
        result
    }
}

struct Fetch<'a, E: Environment> {
    exchange: Exchange<'a, E, Purpose>,
    request: PageRequest<'a>,
    /// The replicas in descriptor order, then the signers of served heads.
    voters: Vec<Voter>,
    /// Parallel to the signers in `voters`.
    signer_health: Vec<Arc<NodeHealth>>,
    /// Replica indexes, healthiest first.
    order: [usize; REPLICA_COUNT],
    /// `None` until a latency is known.
    hedge_delay: Option<u64>,
    /// Added to `hedge_delay` for a request for data.
    page_delay: u64,
    /// The highest latency among the votes received.
    vote_latency: Option<u64>,
    known_head: Option<Arc<CachedHead>>,
    /// The verified page with the highest counter.
    page: Option<ProvedPage>,
    /// A certified head that was not shown to extend the watermark.
    divergent_head: Option<Arc<CachedHead>>,
    outage: Option<OutageGuard>,
    /// Released in an outage, so that the reads of one shard do not displace those of the others.
    pool_permit: Option<Permit<'a>>,
    barrier_nonce: Option<BarrierNonce>,
}

struct Voter {
    member: Member,
    vote: Option<Freshness>,
    failure: Option<NodeOutcome>,
    failure_count: u32,
    /// `Timestamp::MAX` after a failure that a retry cannot cure.
    retry_at: Timestamp,
}

struct Purpose {
    voter_index: usize,
    /// The `min_counter` of a request for data; `None` for a vote.
    min_counter: Option<Counter>,
    state: CallState,
    /// Counts a request for a chunk or a range in its replica's health.
    _large_read: Option<Arc<()>>,
}

#[derive(Clone, Copy, PartialEq)]
enum CallState {
    Expected,
    /// The hedge delay passed before any vote arrived, or while the hedge budget was exhausted.
    Late,
    Overdue,
    /// The request only tests whether an avoided replica answers in time again.
    Probe,
    /// The request only renews the latency estimate of a replica that the quorum has left out.
    Sample,
}

impl<'a, E: Environment> Fetch<'a, E> {
    fn new(exchange: Exchange<'a, E, Purpose>, mut request: PageRequest<'a>) -> Self {
        let route = exchange.route;
        request.needs_quorum &= is_enforced(Rule::ReadQuorum);
        request.min_counter =
            request.min_counter.max(request.watermark.map(|head| head.counter).unwrap_or_default());
        let random = match request.query.changed_since {
            // Every lab's tally then prefers the same replica, which has the new records in its cache.
            Some(_) => !(0xff << (8 * (usize::from(route.shard.id.0[8]) % REPLICA_COUNT))),
            None => exchange.client.environment().generate_random(),
        };
        let order = order_replicas(&route.replica_health, request.is_chunk(), exchange.now, random);
        let (page_delay, min_page_delay) = request.get_page_delay(exchange.client.view());
        let min_page_delay = min_page_delay.max(request.get_download_delay(exchange.client.environment()));
        // A client that never asks for votes measures whole page latencies.
        let includes_round_trip = !request.needs_quorum && page_delay.get_upper_bound().is_some();
        Self {
            request,
            voters: route.shard.descriptor.replicas.map(Voter::new).into(),
            signer_health: Vec::new(),
            order,
            hedge_delay: estimate_hedge_delay(&route.replica_health).or(includes_round_trip.then_some(0)),
            page_delay: page_delay.get_upper_bound().unwrap_or(0).max(min_page_delay),
            vote_latency: None,
            known_head: route.heads.get_latest(),
            page: None,
            divergent_head: None,
            outage: None,
            pool_permit: None,
            barrier_nonce: None,
            exchange,
        }
    }

    async fn run(&mut self) -> Result<Option<ProvedPage>> {
        if self.known_head.is_none() && self.request.query.limit == 1 {
            self.exchange.prefetch_routes();
        }
        let idle_index = find_only_idle_replica(&self.exchange.route.replica_health, self.exchange.now);
        self.send_requests();
        self.send_probes(idle_index);
        loop {
            let mut event = self.exchange.wait_for_event(self.compute_wake_time()).await;
            // Replies usually arrive together, and one round of planning then covers them all.
            loop {
                match event {
                    Event::Sealed => return Ok(None),
                    Event::Deadline => return Err(self.create_error()),
                    Event::Wake => self.mark_overdue_calls(),
                    Event::Reply(call, result)
                        if matches!(call.purpose.state, CallState::Probe | CallState::Sample) =>
                    {
                        self.handle_probe_reply(&call, result)
                    }
                    Event::Reply(call, result) => {
                        if let Err(answer) = self.handle_reply(&call, result).await {
                            self.handle_failure(call.purpose.voter_index, answer)?;
                        }
                    }
                }
                let Some(next) = self.exchange.take_ready_reply() else { break };
                event = next;
            }
            if self.is_page_acceptable() {
                if let Some(evidence) = self.find_overriding_fork().filter(|_| self.request.needs_quorum) {
                    return Err(Error::Forked(evidence.clone()));
                }
                return Ok(self.page.take());
            }
            self.send_requests();
        }
    }
}

impl Voter {
    fn new(member: Member) -> Self {
        Self { member, vote: None, failure: None, failure_count: 0, retry_at: 0 }
    }

    /// Keeps the member's lowest vote: each one was cast after the read started.
    fn record_vote(&mut self, vote: Freshness) -> Result<(), NodeOutcome> {
        if vote.incarnation != self.member.incarnation {
            return Err(NodeOutcome::Refused(Refusal::Unavailable("the node has replaced its disk".into())));
        }
        if self.vote.is_none_or(|earlier| vote.counter < earlier.counter) {
            self.vote = Some(vote);
        }
        Ok(())
    }
}
