//! Asks a shard's members which of its commits have reached an age. No wall clock or timestamp takes part.

use std::{borrow::Cow, collections::BTreeMap, time::Duration};

use futures::{StreamExt, lock::Mutex, stream::FuturesUnordered};
use jesper_types::{
    Counter, Key, KeyRange, QUORUM_SIZE, RecordHeader, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::{Request, Response},
};

use super::{
    Environment, RecordClient,
    exchange::{Event, Exchange},
};
use crate::{Answer, Result, Violation};

/// After four answers, the other members get this much time, because they can attest a higher counter.
const STRAGGLER_TIMEOUT_US: u64 = 500_000;
/// The median of this many clocks tolerates one that is wrong.
const CLOCK_SAMPLE_COUNT: usize = 3;

/// Determines which records of the client's lab were saved at least `min_age` ago. It asks each shard once.
pub(crate) struct AgeVerifier<'a, E: Environment = super::NetEnvironment> {
    client: Cow<'a, RecordClient<E>>,
    min_age: u64,
    /// If set, `min_age` applies to this time of [`Environment::get_time`], and grows from then on.
    measured_at: Option<Timestamp>,
    /// By the start of their ranges.
    attestations: Mutex<BTreeMap<Vec<u8>, Attestation>>,
}

/// A quorum's statement that the commits to `range` up to `counter` have reached an age.
struct Attestation {
    range: KeyRange,
    counter: Option<Counter>,
    /// A quorum without downtime states that no later commit has reached that age. `None` without such a quorum.
    upper_bound: Option<Option<Counter>>,
}

impl<'a, E: Environment> AgeVerifier<'a, E> {
    pub fn new(client: &'a RecordClient<E>, min_age: Duration) -> Self {
        Self::from_parts(Cow::Borrowed(client), min_age, None)
    }

    /// Selects the records that had `min_age` at `measured_at`, however much later their shard is asked.
    pub fn from_past_age(client: RecordClient<E>, min_age: Duration, measured_at: Timestamp) -> Self {
        Self::from_parts(Cow::Owned(client), min_age, Some(measured_at))
    }

    /// Returns a verifier whose `min_age` is higher by `margin_us`.
    pub fn with_margin(&self, margin_us: u64) -> Self {
        let min_age = Duration::from_micros(self.min_age.saturating_add(margin_us));
        Self::from_parts(self.client.clone(), min_age, self.measured_at)
    }

    fn from_parts(
        client: Cow<'a, RecordClient<E>>,
        min_age: Duration,
        measured_at: Option<Timestamp>,
    ) -> Self {
        let min_age = min_age.as_micros().try_into().unwrap_or(u64::MAX);
        Self { client, min_age, measured_at, attestations: Mutex::default() }
    }

    /// Returns whether four members attest that the commit of `header` has been certified for `min_age`.
    pub async fn has_min_age(&self, header: &RecordHeader) -> Result<bool> {
        Ok(self.determine_min_age(header).await? == Some(true))
    }

    /// As [`Self::has_min_age`], but false also needs four members, which have had no downtime within `min_age`.
    pub async fn determine_min_age(&self, header: &RecordHeader) -> Result<Option<bool>> {
        if self.min_age == 0 {
            return Ok(Some(true));
        }
        if !is_enforced(Rule::AttestAge) {
            return Ok(Some(
                header.timestamp.saturating_add(self.min_age) <= self.client.environment().get_wall_time(),
            ));
        }
        let key = header.key.as_bytes();
        let mut attestations = self.attestations.lock().await;
        loop {
            if let Some((_, attestation)) = attestations.range(..=key.to_vec()).next_back()
                && attestation.range.contains(key)
            {
                let counter = Some(header.counter.commit);
                let is_older = counter <= attestation.counter;
                let is_younger = attestation.upper_bound.is_some_and(|bound| counter > bound);
                return Ok((is_older || is_younger).then_some(is_older));
            }
            if let Some(attestation) = Box::pin(self.request_attestation(key)).await? {
                attestations.insert(attestation.range.start.clone(), attestation);
            }
        }
    }

    /// Returns `None` if the shard of `key` turns out to be sealed.
    async fn request_attestation(&self, key: &[u8]) -> Result<Option<Attestation>> {
        let client = &*self.client;
        let writer = client.locate(client.lab(), key).await?.writer;
        let route = client.find_route(client.lab(), key).await?;
        let descriptor = &route.shard.descriptor;
        let mut exchange = Exchange::new(client, &route, key, client.compute_deadline());
        let elapsed = self.measured_at.map_or(0, |time| client.environment().get_time().saturating_sub(time));
        let min_age = self.min_age.saturating_add(elapsed);
        for node in descriptor.replicas.iter().map(|replica| replica.node).chain([writer]) {
            exchange.send_request(node, Request::Age { shard: route.shard.id, min_age }, ());
        }
        let (mut counters, mut uninterrupted_counters, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        while !exchange.calls.is_empty() {
            match exchange.wait_for_event(exchange.deadline).await {
                Event::Reply(_, Ok(Response::Age { counter, is_uninterrupted })) => {
                    counters.push(counter);
                    uninterrupted_counters.extend(is_uninterrupted.then_some(counter));
                }
                Event::Reply(call, Ok(_)) => failures.push((call.node, Violation::UnexpectedResponse.into())),
                Event::Reply(call, Err(answer)) => failures.push((call.node, answer)),
                Event::Wake => {}
                Event::Sealed => return Ok(None),
                Event::Deadline => break,
            }
            if counters.len() >= QUORUM_SIZE {
                exchange.deadline = exchange.deadline.min(exchange.now + STRAGGLER_TIMEOUT_US);
            }
        }
        if counters.len() < QUORUM_SIZE {
            failures.extend(exchange.calls.iter().map(|call| (call.node, Answer::NoReply)));
            return Err(exchange.name_answers(failures).into_error());
        }
        let member_count = if is_enforced(Rule::AgeQuorum) { QUORUM_SIZE } else { 1 };
        let counter = Counter::select_attested(&counters, member_count);
        uninterrupted_counters.sort_unstable();
        let upper_bound = uninterrupted_counters.get(QUORUM_SIZE - 1).copied();
        Ok(Some(Attestation { range: descriptor.range.clone(), counter, upper_bound }))
    }
}

impl<E: Environment> RecordClient<E> {
    /// Returns the median wall time of the first replicas to answer, among those of `key` in this client's lab.
    pub(crate) async fn read_pool_time(&self, key: &Key) -> Result<Timestamp> {
        let route = self.find_route(self.lab(), key.as_bytes()).await?;
        let replicas = route.shard.descriptor.replicas.iter();
        let mut replies =
            FuturesUnordered::from_iter(replicas.map(|replica| self.get_node_status(replica.node)));
        let (mut times, mut last_error) = (Vec::new(), None);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(status) => times.push(status.wall_time),
                Err(error) => last_error = Some(error),
            }
            if times.len() == CLOCK_SAMPLE_COUNT {
                times.sort_unstable();
                return Ok(times[CLOCK_SAMPLE_COUNT / 2]);
            }
        }
        Err(last_error.expect("a shard has more than CLOCK_SAMPLE_COUNT replicas"))
    }
}
