//! Verifies the replies of a fetch, and decides when and with which error it fails.

use jesper_types::{
    Counter, Evidence, QUORUM_SIZE, REPLICA_COUNT, Timestamp,
    wire::{Freshness, Page, Refusal, Response},
};

use super::{Fetch, Purpose, Voter};
use crate::{
    Environment, Error, NodeOutcome, NodeOutcomes, ProvedPage, Result, Violation,
    records::exchange::{Call, Exchange},
};

/// This many refusals include an honest member's.
const CREDIBLE_REFUSAL_COUNT: usize = 2;
/// Two replicas can lag a certified resumption, so it takes this many to show that a fork still stops the shard.
const STOPPED_REPLICA_COUNT: usize = 3;

impl<E: Environment> Fetch<'_, E> {
    pub(super) async fn handle_reply(
        &mut self,
        call: &Call<Purpose>,
        result: Result<Response, NodeOutcome>,
    ) -> Result<(), NodeOutcome> {
        let Purpose { voter_index, min_counter, .. } = call.purpose;
        let vote = match (result?, min_counter) {
            (Response::Freshness(vote), None) if !self.needs_barrier(voter_index) => Some(vote),
            (Response::ReadBarrier(proof), None) if self.needs_barrier(voter_index) => {
                let result = Box::pin(self.verify_barrier(voter_index, &proof)).await;
                let vote = result
                    .inspect_err(|answer| self.exchange.refresh_routing_after_failure(call.node, answer))?;
                // Its latency is no round trip, and its vote has no hint of the load.
                self.get_health(voter_index).record_success();
                return self.voters[voter_index].record_vote(vote);
            }
            (Response::Page(page), Some(min_counter)) => {
                let vote = page.freshness;
                let result = self.verify_page(*page, min_counter).await;
                let page = result
                    .inspect_err(|answer| self.exchange.refresh_routing_after_failure(call.node, answer))?;
                if self.page.as_ref().is_none_or(|best| best.head.head.counter < page.head.head.counter) {
                    self.page = Some(page);
                }
                vote
            }
            _ => return Err(Violation::UnexpectedResponse.into()),
        };
        self.record_latency(call);
        vote.inspect(|vote| self.get_health(voter_index).set_busy(vote.is_busy));
        vote.map_or(Ok(()), |vote| self.voters[voter_index].record_vote(vote))
    }

    async fn verify_page(&mut self, page: Page, min_counter: Counter) -> Result<ProvedPage, NodeOutcome> {
        let Exchange { client, route, .. } = self.exchange;
        let head = match &page.head {
            Some(certified) => client.verify_head(route, certified).await?,
            None => self.known_head.clone().ok_or(Violation::UnexpectedResponse)?,
        };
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
    pub(super) fn handle_failure(&mut self, voter_index: usize, answer: NodeOutcome) -> Result<()> {
        let is_violation =
            matches!(&answer, NodeOutcome::Invalid(violation) if !violation.needs_membership_refresh());
        if is_violation {
            self.get_health(voter_index).record_violation(self.exchange.now);
        } else if !blames_caller_or_owner(&answer) {
            self.get_health(voter_index).record_failure(self.exchange.now);
        }
        // A member that reports a fork votes again once the term that resumes the shard reaches it.
        let is_final = is_violation || blames_caller(&answer);
        let voter = &mut self.voters[voter_index];
        voter.retry_at = if is_final {
            Timestamp::MAX
        } else {
            self.exchange.compute_retry_time(voter.failure_count, &answer)
        };
        voter.failure_count += 1;
        voter.failure = Some(answer);
        self.detect_outage();
        if !self.request.needs_quorum {
            self.select_learner(voter_index);
        }

        let is_fork = |voter: &&Voter| self.get_active_fork(voter).is_some();
        let is_denial = |voter: &&Voter| voter.failure.as_ref().is_some_and(blames_caller);
        let is_credible = self.voters.iter().filter(is_denial).count() >= CREDIBLE_REFUSAL_COUNT
            || self.voters[..REPLICA_COUNT].iter().filter(is_fork).count() >= STOPPED_REPLICA_COUNT;
        let cannot_serve = |voter: &Voter| {
            voter.retry_at == Timestamp::MAX || matches!(voter.failure, Some(NodeOutcome::MissingValue))
        };
        if is_credible
            && self.find_active_fork().is_none()
            && let Some(NodeOutcome::Refused(refusal)) = &self.voters[voter_index].failure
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

    /// Directs the next request for a retired replica to a node that placement selects. A shard that cannot seal a
    /// move keeps its retired replicas, and learners hold its copies.
    fn select_learner(&mut self, voter_index: usize) {
        let (membership, descriptor) = (&self.exchange.membership, &self.exchange.route.shard.descriptor);
        if !descriptor.replicas.get(voter_index).is_some_and(|replica| membership.is_retired(&replica.node)) {
            return;
        }
        let labs = membership.list_replica_candidates(&descriptor.owner, descriptor.slot, &|_| false);
        let learners =
            Vec::from_iter(labs.into_iter().flatten().filter(|node| !descriptor.has_replica_node(node)));
        let voter = &mut self.voters[voter_index];
        let attempt_index = 2 * voter_index + voter.failure_count as usize;
        if let Some(index) = attempt_index.checked_rem(learners.len()) {
            voter.member = membership.get_member(&learners[index]);
        }
    }

    fn detect_outage(&mut self) {
        let is_down = |voter: &&Voter| {
            voter.vote.is_none() && matches!(voter.failure, Some(NodeOutcome::Unreachable(_)))
        };
        if self.request.needs_quorum
            && self.voters.iter().filter(is_down).count() > REPLICA_COUNT + 1 - QUORUM_SIZE
        {
            self.pool_permit = None;
            self.outage =
                Some(self.exchange.route.read_breaker.record_failure(self.exchange.now, self.list_answers()));
        }
    }

    /// Returns evidence that a member sent, unless a certified head of a later era shows a resumption.
    pub(super) fn find_active_fork(&self) -> Option<&Evidence> {
        self.voters.iter().find_map(|voter| self.get_active_fork(voter))
    }

    /// Returns the evidence that overrides a quorum's acceptance of the page. If an honest voter has left the
    /// forked term, the page and the evidence can both be from a replica that lags a resumption. If none has reached
    /// that term, the fork does not stop this shard.
    pub(super) fn find_overriding_fork(&self) -> Option<&Evidence> {
        self.find_active_fork().filter(|evidence| {
            let votes = self.voters.iter().filter_map(|voter| voter.vote);
            let fork_term = evidence.as_fork().map(|fork| fork.term());
            votes.clone().filter(|vote| Some(vote.promised_term) >= fork_term).count()
                >= CREDIBLE_REFUSAL_COUNT
                && votes.filter(|vote| Some(vote.promised_term) > fork_term).count() < CREDIBLE_REFUSAL_COUNT
        })
    }

    fn get_active_fork<'a>(&self, voter: &'a Voter) -> Option<&'a Evidence> {
        let Some(NodeOutcome::Refused(Refusal::Forked(evidence))) = &voter.failure else { return None };
        // A replica refuses all its waiting reads when it learns of a fork, also those that a retry serves.
        (!self.request.ignores_fork && self.exchange.route.is_stopped_by(evidence)).then_some(evidence)
    }

    pub(super) fn create_error(&self) -> Error {
        match self.find_active_fork() {
            Some(evidence) => Error::Forked(evidence.clone()),
            None => self.list_answers().into_error(),
        }
    }

    fn list_answers(&self) -> NodeOutcomes {
        let is_newer =
            |vote: &Freshness| self.page.as_ref().is_some_and(|page| vote.counter > page.head.head.counter);
        let answers = self.voters.iter().enumerate().filter_map(|(index, voter)| {
            let answer = match (&voter.failure, voter.vote) {
                (Some(answer), _) => answer.clone(),
                (None, Some(vote)) if is_newer(&vote) => {
                    NodeOutcome::NewerCommit { sequence: vote.counter.sequence }
                }
                (None, Some(_)) => NodeOutcome::Voted,
                (None, None) => self.list_calls_to(index).next().map(|_| NodeOutcome::NoReply)?,
            };
            Some((voter.member.node, answer))
        });
        self.exchange.name_answers(answers)
    }
}

fn blames_caller(answer: &NodeOutcome) -> bool {
    matches!(answer, NodeOutcome::Refused(Refusal::PermissionDenied(_) | Refusal::Invalid(_)))
}

fn blames_caller_or_owner(answer: &NodeOutcome) -> bool {
    blames_caller(answer) || matches!(answer, NodeOutcome::Refused(Refusal::Forked(_)))
}
