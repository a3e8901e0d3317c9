//! Reads one page from one shard: one replica serves the data while three more members vote.
//!
//! After every event, `send_requests` assumes that each outstanding request that is not overdue will
//! succeed, and sends only what is still missing. Hedging, retries and waiting for a newer head all
//! follow from that rule. A vote stays valid for the whole read, so a hot key cannot starve it.

use std::sync::Arc;

use jesper_types::{
    CHUNKS_NAMESPACE, Counter, Evidence, Head, HeadKind, Member, QUORUM_SIZE, Query, REPLICA_COUNT, Signed,
    Term, Timestamp, VerifyError,
    sabotage::{Rule, is_enforced},
    wire::{Content, Freshness, Page, ReadRequest, Refusal, Request, Response},
};

use super::{
    Environment, ProvedPage, RecordClient,
    exchange::{Call, Event, Exchange},
    heads::CachedHead,
    health::NodeHealth,
    page::Layout,
    quorum::compute_required_counter,
    view::Route,
};
use crate::{Answer, Error, Result, Violation};

const MIN_HEDGE_DELAY_US: u64 = 2_000;
/// The hedge delay before any latency is known, and the minimum for the transfer of a chunk.
const DEFAULT_HEDGE_DELAY_US: u64 = 250_000;
/// With an exhausted budget, a request is hedged after this many hedge delays.
const UNBUDGETED_DELAY_FACTOR: u64 = 8;
/// This many equal refusals include an honest member's.
const CREDIBLE_REFUSAL_COUNT: usize = 2;

/// What to read, and what the served head must satisfy.
#[derive(Clone, Copy)]
pub(super) struct PageRequest<'a> {
    pub query: &'a Query,
    pub content: Content,
    pub needs_quorum: bool,
    pub min_counter: Counter,
    pub watermark: Option<&'a Signed<Head>>,
}

impl<E: Environment> RecordClient<E> {
    /// Returns a verified page, or `None` if the shard has successors.
    pub(super) async fn fetch_page(
        &self,
        route: &Route,
        request: PageRequest<'_>,
        deadline: Timestamp,
    ) -> Result<Option<ProvedPage>> {
        self.view().hedge_budget.record_operation();
        let mut fetch = Fetch::new(Exchange::new(self, route, &request.query.range.start, deadline), request);
        let result = fetch.run().await;
        fetch.record_overdue_calls();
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
    /// Replica indexes, healthiest first.
    order: [usize; REPLICA_COUNT],
    /// `None` until a latency is known.
    hedge_delay: Option<u64>,
    known_head: Option<Arc<CachedHead>>,
    /// The verified page with the highest counter.
    page: Option<ProvedPage>,
    /// A certified head that was not shown to extend the watermark.
    divergent_head: Option<Arc<CachedHead>>,
}

struct Voter {
    member: Member,
    vote: Option<Freshness>,
    failure: Option<Answer>,
    failure_count: u32,
    /// `Timestamp::MAX` after a failure that a retry cannot cure.
    retry_at: Timestamp,
}

struct Purpose {
    voter_index: usize,
    /// The `min_counter` of a request for data; `None` for a vote.
    min_counter: Option<Counter>,
    state: CallState,
}

#[derive(Clone, Copy, PartialEq)]
enum CallState {
    Expected,
    /// The hedge delay passed while the hedge budget was exhausted.
    Late,
    Overdue,
}

impl<'a, E: Environment> Fetch<'a, E> {
    fn new(exchange: Exchange<'a, E, Purpose>, mut request: PageRequest<'a>) -> Self {
        let route = exchange.route;
        request.needs_quorum &= is_enforced(Rule::ReadQuorum);
        request.min_counter =
            request.min_counter.max(request.watermark.map(|head| head.counter).unwrap_or_default());
        let random = exchange.client.environment().generate_random().to_le_bytes();
        let mut ranks: [_; REPLICA_COUNT] = std::array::from_fn(|index| {
            (route.replica_health[index].compute_rank(exchange.now, random[index]), index)
        });
        ranks.sort_unstable();
        let mut reply_times = route.replica_health.each_ref().map(|health| health.estimate_reply_time());
        reply_times.sort_unstable();
        Self {
            request,
            voters: route.shard.descriptor.replicas.map(Voter::new).into(),
            order: ranks.map(|(_, index)| index),
            // The slowest replica does not set the delay, so it is hedged even if it is always slow.
            hedge_delay: reply_times.into_iter().flatten().take(QUORUM_SIZE).last(),
            known_head: route.heads.get_latest(),
            page: None,
            divergent_head: None,
            exchange,
        }
    }

    async fn run(&mut self) -> Result<Option<ProvedPage>> {
        loop {
            self.send_requests();
            match self.exchange.wait_for_event(self.compute_wake_time()).await {
                Event::Sealed => return Ok(None),
                Event::Deadline => return Err(self.create_error()),
                Event::Wake => self.mark_overdue_calls(),
                Event::Reply(call, result) => {
                    if let Err(answer) = self.handle_reply(&call, result).await {
                        self.handle_failure(call.purpose.voter_index, answer)?;
                    }
                }
            }
            if self.is_page_acceptable() {
                if let Some(evidence) = self.find_active_fork().filter(|_| self.request.needs_quorum) {
                    return Err(Error::Forked(evidence.clone()));
                }
                return Ok(self.page.take());
            }
        }
    }

    fn is_page_acceptable(&self) -> bool {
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

    fn list_calls_to(&self, index: usize) -> impl Iterator<Item = &Purpose> {
        self.exchange
            .calls
            .iter()
            .map(|call| &call.purpose)
            .filter(move |purpose| purpose.voter_index == index)
    }

    fn send_requests(&mut self) {
        if self.page.is_none() {
            self.request_page(self.request.min_counter);
        }
        while self.needs_more_votes() {
            let Some(index) = self.select_voter() else { break };
            let request = Request::Freshness {
                shard: self.exchange.route.shard.id,
                range: self.request.query.range.clone(),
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
        // A replica that reported the commit is alive and holds it.
        let lacks_commit = |&index: &usize| {
            self.voters[index].vote.is_none_or(|vote| self.page.is_some() && vote.counter < min_counter)
        };
        let Some(index) = self.order.into_iter().filter(is_available).min_by_key(lacks_commit) else {
            return;
        };
        let request = ReadRequest {
            shard: self.exchange.route.shard.id,
            query: self.request.query.clone(),
            content: self.request.content,
            min_counter,
            waits_for_pending: self.request.needs_quorum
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

    fn get_health(&self, voter_index: usize) -> Option<&'a NodeHealth> {
        self.exchange.route.replica_health.get(voter_index).map(Arc::as_ref)
    }

    fn compute_hedge_time(&self, call: &Call<Purpose>) -> Timestamp {
        let delay = self.hedge_delay.unwrap_or(DEFAULT_HEDGE_DELAY_US).max(MIN_HEDGE_DELAY_US);
        let delay = delay + call.purpose.min_counter.map_or(0, |_| self.request.estimate_transfer_time());
        match call.purpose.state {
            CallState::Expected => call.sent_at + delay,
            CallState::Late => call.sent_at + delay * UNBUDGETED_DELAY_FACTOR,
            CallState::Overdue => Timestamp::MAX,
        }
    }

    fn compute_wake_time(&self) -> Timestamp {
        let hedge_times = self.exchange.calls.iter().map(|call| self.compute_hedge_time(call));
        let retry_times =
            self.voters.iter().map(|voter| voter.retry_at).filter(|&time| time > self.exchange.now);
        hedge_times.chain(retry_times).min().unwrap_or(self.exchange.now + DEFAULT_HEDGE_DELAY_US)
    }

    fn mark_overdue_calls(&mut self) {
        // No member is expected to reply, which is also what replaced members look like.
        if self.list_expected_calls().next().is_none() {
            self.exchange.start_discovery();
        }
        for index in 0..self.exchange.calls.len() {
            if self.compute_hedge_time(&self.exchange.calls[index]) <= self.exchange.now {
                let state = &mut self.exchange.calls[index].purpose.state;
                let is_hedged =
                    *state == CallState::Late || self.exchange.client.view().hedge_budget.try_spend();
                *state = if is_hedged { CallState::Overdue } else { CallState::Late };
            }
        }
    }

    fn record_overdue_calls(&self) {
        for call in self.exchange.calls.iter().filter(|call| call.purpose.state == CallState::Overdue) {
            if let Some(health) = self.get_health(call.purpose.voter_index) {
                health.record_failure(self.exchange.now);
            }
        }
    }

    async fn handle_reply(
        &mut self,
        call: &Call<Purpose>,
        result: Result<Response, Answer>,
    ) -> Result<(), Answer> {
        let Purpose { voter_index, min_counter, .. } = call.purpose;
        let vote = match (result?, min_counter) {
            (Response::Freshness(vote), None) => Some(vote),
            (Response::Page(page), Some(min_counter)) => {
                let vote = page.freshness;
                let result = self.verify_page(*page, min_counter).await;
                let page =
                    result.inspect_err(|answer| self.exchange.investigate_answer(call.node, answer))?;
                if self.page.as_ref().is_none_or(|best| best.head.head.counter < page.head.head.counter) {
                    self.page = Some(page);
                }
                vote
            }
            _ => return Err(Violation::UnexpectedResponse.into()),
        };
        let latency = self.exchange.now.saturating_sub(call.sent_at);
        if let Some(health) = self.get_health(voter_index) {
            health.record_success();
            if min_counter.is_none()
                || (self.request.estimate_transfer_time() == 0 && !self.request.needs_quorum)
            {
                health.record_latency(latency);
                self.hedge_delay.get_or_insert(2 * latency);
            }
        }
        vote.map_or(Ok(()), |vote| self.voters[voter_index].record_vote(vote))
    }

    async fn verify_page(&mut self, page: Page, min_counter: Counter) -> Result<ProvedPage, Answer> {
        let Exchange { client, route, .. } = self.exchange;
        let head = match &page.head {
            Some(certified) => client.verify_head(route, certified).await?,
            None => self.known_head.clone().ok_or(Violation::UnexpectedResponse)?,
        };
        if head.kind == HeadKind::Seal && head.shard == route.shard.id {
            self.exchange.start_discovery();
            return Err(VerifyError::InvalidSeal("a seal head cannot serve reads of the sealed shard").into());
        }
        if head.counter < min_counter {
            return Err(Violation::StaleHead {
                served: head.counter.sequence,
                required: min_counter.sequence,
            }
            .into());
        }
        if let Some(watermark) = self.request.watermark
            && head.verify_ancestor(watermark, &page.watermark_path).is_err()
        {
            self.divergent_head = Some(head);
            return Err(Violation::DivergentHead { sequence: watermark.counter.sequence }.into());
        }
        let (query, layout) = (self.request.query.clone(), self.request.get_layout());
        let page = ProvedPage::verify(
            route.shard.clone(),
            head.certified.clone(),
            query,
            page.proof,
            page.records,
            layout,
        )?;
        self.request.require_values(page)
    }

    /// Records `answer`, and fails if the read can no longer succeed.
    fn handle_failure(&mut self, voter_index: usize, answer: Answer) -> Result<()> {
        let is_violation =
            matches!(&answer, Answer::Invalid(violation) if !violation.needs_membership_refresh());
        match self.get_health(voter_index) {
            Some(health) if is_violation => health.record_violation(self.exchange.now),
            Some(health) if !blames_caller_or_owner(&answer) => health.record_failure(self.exchange.now),
            _ => {}
        }
        let is_final = is_violation || blames_caller_or_owner(&answer);
        let voter = &mut self.voters[voter_index];
        voter.retry_at = if is_final {
            Timestamp::MAX
        } else {
            self.exchange.compute_retry_time(voter.failure_count, &answer)
        };
        voter.failure_count += 1;
        voter.failure = Some(answer);

        let failures = self.voters.iter().filter_map(|voter| voter.failure.as_ref());
        let is_credible =
            failures.filter(|answer| blames_caller_or_owner(answer)).count() >= CREDIBLE_REFUSAL_COUNT;
        let cannot_serve = |voter: &Voter| {
            voter.retry_at == Timestamp::MAX || matches!(voter.failure, Some(Answer::MissingValue))
        };
        if is_credible
            && self.find_active_fork().is_none()
            && let Some(Answer::Refused(refusal)) = &self.voters[voter_index].failure
            && let Some(error) = Error::from_final_refusal(refusal)
        {
            return Err(error);
        }
        if is_credible || self.voters[..REPLICA_COUNT].iter().all(cannot_serve) {
            Err(self.create_error())
        } else {
            Ok(())
        }
    }

    /// Returns evidence that a member sent, unless a certified head of a later term shows a resumption.
    fn find_active_fork(&self) -> Option<&Evidence> {
        self.voters.iter().find_map(|voter| {
            let Some(Answer::Refused(Refusal::Forked(evidence))) = &voter.failure else { return None };
            self.exchange.route.is_stopped_by(evidence).then_some(evidence)
        })
    }

    fn create_error(&self) -> Error {
        if let Some(evidence) = self.find_active_fork() {
            return Error::Forked(evidence.clone());
        }
        let is_newer =
            |vote: &Freshness| self.page.as_ref().is_some_and(|page| vote.counter > page.head.head.counter);
        let answers = self.voters.iter().enumerate().filter_map(|(index, voter)| {
            let answer = match (&voter.failure, voter.vote) {
                (Some(answer), _) => answer.clone(),
                (None, Some(vote)) if is_newer(&vote) => {
                    Answer::NewerCommit { sequence: vote.counter.sequence }
                }
                (None, Some(_)) => Answer::Voted,
                (None, None) => self.list_calls_to(index).next().map(|_| Answer::NoReply)?,
            };
            Some((voter.member.node, answer))
        });
        self.exchange.name_answers(answers).into_error()
    }
}

impl PageRequest<'_> {
    fn get_layout(&self) -> Layout {
        match self.content {
            Content::Headers | Content::Values => Layout::Entries,
            Content::History { start, min_version, .. } => Layout::Chain { start, min_version },
        }
    }

    /// Returns how much longer than a vote the page may take before it is hedged.
    fn estimate_transfer_time(&self) -> u64 {
        const TIME_PER_ENTRY_US: u64 = 50;
        let is_chunk = self.query.range.start.starts_with(CHUNKS_NAMESPACE.as_bytes());
        if is_chunk { DEFAULT_HEDGE_DELAY_US } else { u64::from(self.query.limit - 1) * TIME_PER_ENTRY_US }
    }

    /// Ends `page` before its first missing value. Fails if it would then make no progress.
    fn require_values(&self, mut page: ProvedPage) -> Result<ProvedPage, Answer> {
        let lacks_value =
            |record: &jesper_types::wire::Record| record.header.is_live && record.value.is_none();
        match self.content {
            Content::Values => match page.records.iter().position(lacks_value) {
                Some(0) => return Err(Answer::MissingValue),
                Some(index) => page.truncate_at(index),
                None => {}
            },
            Content::History { start, min_version, with_value: true } if page.get_next_link().is_none() => {
                let is_removed = start.is_none()
                    && page.get_latest().is_some_and(|latest| latest.header.is_removed(min_version));
                if !is_removed && page.find_version(min_version).is_some_and(lacks_value) {
                    return Err(Answer::MissingValue);
                }
            }
            _ => {}
        }
        Ok(page)
    }
}

impl Voter {
    fn new(member: Member) -> Self {
        Self { member, vote: None, failure: None, failure_count: 0, retry_at: 0 }
    }

    /// Keeps the member's lowest vote: each one was cast after the read started.
    fn record_vote(&mut self, vote: Freshness) -> Result<(), Answer> {
        if vote.incarnation != self.member.incarnation {
            return Err(Answer::Refused(Refusal::Unavailable("the node has replaced its disk".into())));
        }
        if self.vote.is_none_or(|earlier| vote.counter < earlier.counter) {
            self.vote = Some(vote);
        }
        Ok(())
    }
}

fn blames_caller_or_owner(answer: &Answer) -> bool {
    matches!(answer, Answer::Refused(Refusal::Forked(_) | Refusal::PermissionDenied(_) | Refusal::Invalid(_)))
}
