//! Turns two heads that a client could not reconcile into fork evidence, and reports it.

use jesper_types::{
    Branch, Conflict, Evidence, Head, QUORUM_SIZE, REPLICA_COUNT, Signed,
    wire::{Refusal, Request, Response},
};

use super::{
    Environment, RecordClient,
    exchange::{Event, Exchange},
    view::Route,
};
use crate::{Error, NodeOutcome, Result};

/// How long an operation waits for the replicas to answer a report, also past its own deadline.
const REPORT_TIMEOUT_US: u64 = 1_000_000;

impl<E: Environment> RecordClient<E> {
    /// Reports `heads` to the shard's replicas. Fails with the evidence if they form a fork.
    pub(super) async fn check_for_fork(&self, route: &Route, heads: [&Signed<Head>; 2]) -> Result<()> {
        let deadline = self.environment().get_time() + REPORT_TIMEOUT_US;
        let mut exchange = Exchange::new(self, route, &route.shard.descriptor.range.start, deadline);
        let mut evidence = self
            .create_same_counter_evidence(heads)
            .filter(|evidence| exchange.verify_fork(evidence).is_ok());
        let requests = match &evidence {
            Some(evidence) => vec![Request::ReportEvidence(evidence.clone())],
            None => heads.map(|head| Request::ReportHead(Box::new(head.clone()))).into(),
        };
        for replica in route.shard.descriptor.replicas {
            requests.iter().for_each(|request| exchange.send_request(replica.node, request.clone(), ()));
        }
        while exchange.calls.len() > (REPLICA_COUNT - QUORUM_SIZE) * requests.len() {
            let candidates = match exchange.wait_for_event(deadline).await {
                Event::Reply(_, Ok(Response::Evidence(candidates))) => candidates,
                Event::Reply(_, Err(NodeOutcome::Refused(Refusal::Forked(candidate)))) => vec![candidate],
                Event::Deadline | Event::Sealed => break,
                _ => continue,
            };
            let is_valid = |candidate: &Evidence| {
                route.is_stopped_by(candidate) && exchange.verify_fork(candidate).is_ok()
            };
            evidence = evidence.or_else(|| candidates.into_iter().find(is_valid));
        }
        evidence.map_or(Ok(()), |evidence| Err(Error::Forked(evidence)))
    }

    fn create_same_counter_evidence(&self, [first, second]: [&Signed<Head>; 2]) -> Option<Evidence> {
        let create_branch = |head: &Signed<Head>| {
            let shard = self.view().get_shard(&head.shard)?;
            Some(Branch { descriptor: shard.descriptor.clone(), head: head.clone() })
        };
        let branches = [create_branch(first)?, create_branch(second)?];
        Some(Evidence::new_fork(branches, Conflict::SameCounter))
    }
}

impl Route {
    /// Returns false if a certified head of a later era shows that the owner resumed after `evidence`.
    pub fn is_stopped_by(&self, evidence: &Evidence) -> bool {
        evidence.as_fork().is_some_and(|fork| {
            self.heads.get_latest().is_none_or(|head| head.counter.term.era() <= fork.term().era())
        })
    }
}
