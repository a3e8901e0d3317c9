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
use crate::{NodeOutcome, Result, Violation};

/// After four answers, the other members get this much time, because they can attest a higher counter.
const STRAGGLER_TIMEOUT_US: u64 = 500_000;
/// The median of this many clocks tolerates one that is wrong.
const CLOCK_SAMPLE_COUNT: usize = 3;

/// Members sample their counters once a second, and downsampling lowers an age by up to the age divided by this.
const AGE_PRECISION_DIVISOR: u64 = 32;
/// Covers that second, and the delivery of a certificate.
const SAMPLING_DELAY_US: u64 = 3_000_000;
/// The first allowance for the latency of a request. A slower one is repeated with a larger allowance.
const MIN_LATENCY_MARGIN_US: u64 = 250_000;

/// A reading of [`Environment::get_time`], which can precede that clock's start.
type Instant = i128;

/// Selects the records that an [`AgeVerifier`] counts as old.
#[derive(Clone, Copy)]
enum AgeThreshold {
    /// Only records with this many microseconds of age when their shard is asked.
    MinAge(u64),
    /// Only records that were saved before this instant.
    OnlyBefore(Instant),
    /// Every record that running members had before this instant, and some later ones.
    AllBefore(Instant),
}

/// Determines which records of the client's lab have reached a threshold. It asks each shard once.
pub(crate) struct AgeVerifier<'a, E: Environment = super::NetEnvironment> {
    client: Cow<'a, RecordClient<E>>,
    threshold: AgeThreshold,
    /// By the start of their ranges.
    attestations: Mutex<BTreeMap<Vec<u8>, Attestation>>,
}

/// A quorum's statement that the commits to `range` up to `counter` have reached an age.
struct Attestation {
    range: KeyRange,
    counter: Option<Counter>,
    /// A quorum without downtime states that no later commit has reached that age. `None` without such a quorum.
    upper_bound: Option<Option<Counter>>,
    /// The time from the requests to the last answer.
    latency: u64,
}

impl AgeThreshold {
    /// Returns the age to request at `now`. Members measure it when the request arrives, within `latency_margin`.
    fn compute_min_age(self, now: Timestamp, latency_margin: u64) -> u64 {
        let compute_age = |instant: Instant| (Instant::from(now) - instant).clamp(0, u64::MAX.into()) as u64;
        match self {
            Self::MinAge(age) => age,
            Self::OnlyBefore(instant) => match compute_age(instant) {
                0 => 0,
                age => age.saturating_add(latency_margin),
            },
            Self::AllBefore(instant) => {
                let age = compute_age(instant);
                age.saturating_sub(age / AGE_PRECISION_DIVISOR + SAMPLING_DELAY_US)
            }
        }
    }
}

impl<'a, E: Environment> AgeVerifier<'a, E> {
    pub fn new(client: &'a RecordClient<E>, min_age: Duration) -> Self {
        let threshold = AgeThreshold::MinAge(min_age.as_micros().try_into().unwrap_or(u64::MAX));
        Self { client: Cow::Borrowed(client), threshold, attestations: Mutex::default() }
    }

    /// Returns verifiers for [`AgeThreshold::OnlyBefore`] `earliest`, and [`AgeThreshold::AllBefore`] `latest`.
    pub fn from_instants(client: &RecordClient<E>, earliest: Instant, latest: Instant) -> [Self; 2] {
        [AgeThreshold::OnlyBefore(earliest), AgeThreshold::AllBefore(latest)].map(|threshold| Self {
            client: Cow::Owned(client.clone()),
            threshold,
            attestations: Mutex::default(),
        })
    }

    /// Returns whether four members attest that the commit of `header` has reached the threshold.
    pub async fn has_min_age(&self, header: &RecordHeader) -> Result<bool> {
        Ok(self.determine_min_age(header).await? == Some(true))
    }

    /// As [`Self::has_min_age`], but false also needs four members, which have had no downtime within that age.
    pub async fn determine_min_age(&self, header: &RecordHeader) -> Result<Option<bool>> {
        let (environment, mut latency_margin) = (self.client.environment(), MIN_LATENCY_MARGIN_US);
        let min_age = self.threshold.compute_min_age(environment.get_time(), latency_margin);
        if min_age == 0 {
            return Ok(Some(true));
        }
        if !is_enforced(Rule::AttestAge) {
            return Ok(Some(header.timestamp.saturating_add(min_age) <= environment.get_wall_time()));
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
            match Box::pin(self.request_attestation(key, latency_margin)).await? {
                Some(Attestation { latency, .. })
                    if latency > latency_margin && matches!(self.threshold, AgeThreshold::OnlyBefore(_)) =>
                {
                    latency_margin = 2 * latency;
                }
                Some(attestation) => drop(attestations.insert(attestation.range.start.clone(), attestation)),
                None => {}
            }
        }
    }

    /// Returns `None` if the shard of `key` turns out to be sealed.
    async fn request_attestation(&self, key: &[u8], latency_margin: u64) -> Result<Option<Attestation>> {
        let client = &*self.client;
        let writer = client.locate(client.lab(), key).await?.writer;
        let route = client.find_route(client.lab(), key).await?;
        let descriptor = &route.shard.descriptor;
        let mut exchange = Exchange::new(client, &route, key, client.compute_deadline());
        let (sent_at, mut latency) = (client.environment().get_time(), 0);
        let min_age = self.threshold.compute_min_age(sent_at, latency_margin);
        for node in descriptor.replicas.iter().map(|replica| replica.node).chain([writer]) {
            exchange.send_request(node, Request::Age { shard: route.shard.id, min_age }, ());
        }
        let (mut counters, mut uninterrupted_counters, mut failures) = (Vec::new(), Vec::new(), Vec::new());
        while !exchange.calls.is_empty() {
            match exchange.wait_for_event(exchange.deadline).await {
                Event::Reply(_, Ok(Response::Age { counter, is_uninterrupted })) => {
                    latency = client.environment().get_time() - sent_at;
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
            failures.extend(exchange.calls.iter().map(|call| (call.node, NodeOutcome::NoReply)));
            return Err(exchange.name_answers(failures).into_error());
        }
        let member_count = if is_enforced(Rule::AgeQuorum) { QUORUM_SIZE } else { 1 };
        let counter = Counter::select_attested(&counters, member_count);
        uninterrupted_counters.sort_unstable();
        let upper_bound = uninterrupted_counters.get(QUORUM_SIZE - 1).copied();
        Ok(Some(Attestation { range: descriptor.range.clone(), counter, upper_bound, latency }))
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
