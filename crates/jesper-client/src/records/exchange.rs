//! The outstanding requests of one operation on one shard.
//!
//! An exchange handles what all operations share: redirects, fork evidence, outdated membership, and
//! asking other nodes for routes when the shard's members do not answer.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use jesper_types::{
    Evidence, KeyRange, LabId, Membership, MembershipUpdate, NodeId, Succession, Timestamp,
    wire::{Refusal, Request, Response},
};

use super::membership::{CONFIRMING_LAB_COUNT, MembershipResponses};
use super::{Environment, LinkError, RecordClient, discovery_limits::DiscoveryCause, view::Route};
use crate::{NodeOutcome, NodeOutcomes, Violation};

const MIN_BACKOFF_US: u64 = 10_000;
const MAX_BACKOFF_US: u64 = 400_000;
/// In an outage, a read asks the running members again this rarely. It ends with the unreachable members' return.
const OUTAGE_BACKOFF_US: u64 = 4_000_000;
/// With an exhausted retry budget, a request that was refused for overload waits this much longer.
const UNBUDGETED_RETRY_DELAY_US: u64 = 2_000_000;
/// While transfers delay a request, the interval between its wake-ups doubles up to this time.
const MAX_TRANSFER_POLL_INTERVAL_US: u64 = 100_000;
/// Later requests do not postpone the deadline, or a node that answers every retry slowly could do so indefinitely.
const MAX_EXTENDING_CALLS: u64 = 12;
/// A timer that is later than this shows that the process has waited for a CPU.
const MAX_WAKE_DELAY_US: u64 = 50_000;

pub(super) struct Exchange<'a, E: Environment, P> {
    pub client: &'a RecordClient<E>,
    pub route: &'a Route,
    pub membership: Arc<Membership>,
    /// The time of the last event.
    pub now: Timestamp,
    /// It is postponed by the time that the requests wait for transfers in progress.
    pub deadline: Timestamp,
    pub calls: Vec<Call<P>>,
    /// Whether this process has handled an event late, so that the calls' latencies include its own delay.
    pub has_woken_late: bool,
    /// Parallel to `calls`.
    replies: Vec<E::Reply>,
    discovery_replies: Vec<E::Reply>,
    /// Parallel to `discovery_replies`.
    discovery_labs: Vec<LabId>,
    /// Confirms the membership updates that one node has reported.
    membership_refresh: Option<BoxFuture<'a, ()>>,
    /// The last node that answered a call, whose address is therefore current.
    responsive_node: Option<NodeId>,
    /// A member lacks the shard, so another seal of an ancestor may have replaced it.
    may_be_abandoned: bool,
    /// Successions that may verify once the membership is refreshed.
    unverified_successions: Vec<Arc<Succession>>,
    may_be_sealed: bool,
    timer: Option<(Timestamp, E::Timer)>,
    min_wake_at: Timestamp,
    call_count: u64,
    is_read: bool,
    /// The key for which discovery asks for routes.
    key: &'a [u8],
}

pub(super) struct Call<P> {
    pub node: NodeId,
    /// It is postponed like the deadline, so hedges, failovers and latencies exclude the time of transfers.
    pub sent_at: Timestamp,
    pub purpose: P,
    extends_deadline: bool,
}

pub(super) enum Event<P> {
    /// A refusal is an `Err`. The evidence in `Refusal::Forked` is verified and concerns this shard.
    Reply(Call<P>, Result<Response, NodeOutcome>),
    /// The wake time passed, or the membership changed.
    Wake,
    /// The shard has verified successors or is abandoned, so the operation must be routed again.
    Sealed,
    Deadline,
}

enum Input {
    Reply(usize, Result<Response, LinkError>),
    Discovery(usize, Result<Response, LinkError>),
    MembershipRefreshed,
    Timer,
}

impl<'a, E: Environment, P> Exchange<'a, E, P> {
    pub fn new(client: &'a RecordClient<E>, route: &'a Route, key: &'a [u8], deadline: Timestamp) -> Self {
        Self {
            client,
            route,
            membership: client.get_membership(),
            now: client.environment().get_time(),
            deadline,
            calls: Vec::new(),
            has_woken_late: false,
            replies: Vec::new(),
            discovery_replies: Vec::new(),
            discovery_labs: Vec::new(),
            membership_refresh: None,
            responsive_node: None,
            may_be_abandoned: false,
            unverified_successions: Vec::new(),
            may_be_sealed: false,
            timer: None,
            min_wake_at: 0,
            call_count: 0,
            is_read: false,
            key,
        }
    }

    pub fn send_request(&mut self, node: NodeId, request: Request, purpose: P) {
        self.is_read |= matches!(request, Request::Read(_));
        self.replies.push(self.client.environment().send_request(&self.membership, node, request));
        self.call_count += 1;
        let extends_deadline = self.call_count <= MAX_EXTENDING_CALLS;
        self.calls.push(Call { node, sent_at: self.now, purpose, extends_deadline });
    }

    /// Returns whether the next event is [`Event::Sealed`], unless the deadline has passed.
    pub fn is_sealed(&self) -> bool {
        self.may_be_sealed && self.client.view().is_superseded(&self.route.shard)
    }

    /// Cancels the oldest open request if it is still queued.
    pub fn try_cancel_first_call(&mut self) -> bool {
        let is_cancelled =
            self.replies.first().is_some_and(|reply| self.client.environment().try_cancel_request(reply));
        if is_cancelled {
            drop((self.calls.remove(0), self.replies.remove(0)));
        }
        is_cancelled
    }

    /// Waits for a reply, for `wake_at` or for the deadline. It can return `Event::Wake` early.
    pub async fn wait_for_event(&mut self, wake_at: Timestamp) -> Event<P> {
        if self.now >= self.deadline {
            return Event::Deadline;
        }
        // Checked before waiting, so that the operation has seen the reply that revealed the seal.
        if self.is_sealed() {
            self.client.record_redirect(&self.route.shard, self.now);
            return Event::Sealed;
        }
        let wake_at = wake_at.max(self.min_wake_at).min(self.deadline);
        let input = self.wait_for_input(wake_at).await;
        let due_at = wake_at.max(self.now);
        self.now = self.client.environment().get_time();
        self.has_woken_late |= self.now.saturating_sub(due_at) > MAX_WAKE_DELAY_US;
        let is_reply = matches!(input, Input::Reply(..));
        let is_transferring = !is_reply && self.exclude_transfer_time();
        // A read finishes its transfer when another operation learns of a seal, because the page arrives anyway.
        self.may_be_sealed = !(is_reply || is_transferring && self.is_read);
        match input {
            Input::Timer => Event::Wake,
            Input::Discovery(index, result) => {
                drop(self.discovery_replies.remove(index));
                let lab = self.discovery_labs.remove(index);
                self.handle_discovery(lab, result);
                Event::Wake
            }
            Input::MembershipRefreshed => {
                self.reload_membership();
                Event::Wake
            }
            Input::Reply(index, result) => self.complete_call(index, result),
        }
    }

    /// Returns a reply that has already arrived.
    pub fn take_ready_reply(&mut self) -> Option<Event<P>> {
        let (index, result) = poll_replies(&mut self.replies, &mut Context::from_waker(Waker::noop()))?;
        Some(self.complete_call(index, result))
    }

    /// Asks for routes and membership updates if they can explain `answer`.
    pub fn refresh_routing_after_failure(&mut self, node: NodeId, answer: &NodeOutcome) {
        self.may_be_abandoned |= matches!(answer, NodeOutcome::Refused(Refusal::UnknownShard));
        match answer {
            NodeOutcome::Invalid(violation) if violation.needs_membership_refresh() => {
                self.request_membership(node);
                self.start_discovery();
            }
            NodeOutcome::Refused(Refusal::NotWriter { hint: Some(hint) })
                if !self.membership.is_known_node(hint) =>
            {
                self.request_membership(node);
            }
            NodeOutcome::Refused(Refusal::UnknownShard) => {
                self.discover_changes(DiscoveryCause::OutdatedRoute)
            }
            // Members that a partition cuts off do not know that the shard has moved or has another writer.
            NodeOutcome::Unreachable(_)
            | NodeOutcome::Refused(
                Refusal::Unavailable(_) | Refusal::OutcomeUnknown(_) | Refusal::CatchingUp,
            ) => self.discover_changes(DiscoveryCause::FailedMember),
            _ => {}
        }
    }

    /// Call it when the operation expects no reply that would complete it.
    pub fn start_discovery(&mut self) {
        self.discover_changes(DiscoveryCause::BlockedOperation);
    }

    /// Asks a node of the owner, a node of any lab and a responsive member whether the shard or the membership has changed.
    fn discover_changes(&mut self, cause: DiscoveryCause) {
        if !self.route.discovery.lock().try_start(self.now, cause, &self.client.view().discovery_budget) {
            return;
        }
        let writers = self.membership.list_writers(&self.route.shard.descriptor);
        let nodes = [self.client.select_random_nodes(writers, 1), self.client.select_pool_nodes(1)];
        for node in nodes.into_iter().flatten() {
            self.request_membership(node);
            self.request_routes(node);
        }
        self.responsive_node.into_iter().for_each(|node| self.request_membership(node));
    }

    /// Asks a directory node of the client's lab for the shard's successors. That node is usually near, so it
    /// answers long before the members of an old shard can redirect a new process.
    pub fn prefetch_routes(&mut self) {
        let nodes = self.membership.list_directory_nodes(&self.client.lab());
        self.client.select_random_nodes(nodes, 1).into_iter().for_each(|node| self.request_routes(node));
    }

    /// Returns a time for the next attempt after `failure_count` failures, with jitter.
    /// An overload refusal is charged to the retry budget.
    pub fn compute_retry_time(&self, failure_count: u32, answer: &NodeOutcome) -> Timestamp {
        let is_unavailable = self.is_read && matches!(answer, NodeOutcome::Refused(Refusal::Unavailable(_)));
        let min_backoff =
            if is_unavailable && self.route.read_breaker.is_open() { OUTAGE_BACKOFF_US } else { 0 };
        let backoff = (MIN_BACKOFF_US << failure_count.min(16)).min(MAX_BACKOFF_US).max(min_backoff) / 2;
        let hint = match answer {
            NodeOutcome::Refused(Refusal::Overloaded { retry_after_ms }) => {
                let delay =
                    if self.client.shared.retry_budget.try_spend() { 0 } else { UNBUDGETED_RETRY_DELAY_US };
                u64::from(*retry_after_ms) * 1000 + delay
            }
            _ => 0,
        };
        self.now + backoff.max(hint) + self.client.environment().generate_random() % backoff
    }

    pub fn name_answers(&self, answers: impl IntoIterator<Item = (NodeId, NodeOutcome)>) -> NodeOutcomes {
        self.client.name_answers(answers)
    }

    async fn wait_for_input(&mut self, wake_at: Timestamp) -> Input {
        // Registering a timer costs more than an early wake-up, so an earlier timer stays.
        if self.timer.as_ref().is_none_or(|(time, _)| wake_at < *time) {
            self.timer = Some((wake_at, self.client.environment().sleep_until(wake_at)));
        }
        poll_fn(|context| {
            if let Some((index, result)) = poll_replies(&mut self.discovery_replies, context) {
                return Poll::Ready(Input::Discovery(index, result));
            }
            if self.membership_refresh.take_if(|refresh| refresh.poll_unpin(context).is_ready()).is_some() {
                return Poll::Ready(Input::MembershipRefreshed);
            }
            if let Some((index, result)) = poll_replies(&mut self.replies, context) {
                return Poll::Ready(Input::Reply(index, result));
            }
            let expired_timer = self.timer.take_if(|(_, timer)| timer.poll_unpin(context).is_ready());
            expired_timer.map_or(Poll::Pending, |_| Poll::Ready(Input::Timer))
        })
        .await
    }

    /// Returns whether transfers have delayed a request since the previous call.
    fn exclude_transfer_time(&mut self) -> bool {
        let (mut max_delay, mut extension) = (0, 0);
        for (call, reply) in self.calls.iter_mut().zip(&mut self.replies) {
            let delay = self.client.environment().take_transfer_time(reply);
            call.sent_at = self.now.min(call.sent_at + delay);
            max_delay = max_delay.max(delay);
            if call.extends_deadline {
                extension = extension.max(delay);
            }
        }
        self.deadline = self.deadline.saturating_add(extension);
        self.min_wake_at = self.now + MAX_TRANSFER_POLL_INTERVAL_US.min(2 * max_delay);
        max_delay > 0
    }

    fn complete_call(&mut self, index: usize, result: Result<Response, LinkError>) -> Event<P> {
        drop(self.replies.remove(index));
        let call = self.calls.remove(index);
        self.responsive_node = result.is_ok().then_some(call.node).or(self.responsive_node);
        let result = self.classify_result(call.node, result);
        self.may_be_sealed |= result.is_err();
        Event::Reply(call, result)
    }

    fn classify_result(
        &mut self,
        node: NodeId,
        result: Result<Response, LinkError>,
    ) -> Result<Response, NodeOutcome> {
        let answer = match result {
            Ok(Response::Refused(refusal)) => match self.verify_refusal(&refusal) {
                Ok(()) => NodeOutcome::Refused(refusal),
                Err(violation) => NodeOutcome::Invalid(violation),
            },
            Ok(response) => return Ok(response),
            Err(error) => NodeOutcome::Unreachable(error),
        };
        self.membership = self.client.get_membership();
        self.refresh_routing_after_failure(node, &answer);
        Err(answer)
    }

    fn verify_refusal(&mut self, refusal: &Refusal) -> Result<(), Violation> {
        match refusal {
            Refusal::Moved(successions) => self.add_successions(successions),
            Refusal::Forked(evidence) => self.verify_fork(evidence),
            _ => Ok(()),
        }
    }

    /// Verifies that `evidence` shows a fork that overlaps this shard.
    pub fn verify_fork(&self, evidence: &Evidence) -> Result<(), Violation> {
        evidence.verify(&self.client.get_membership(), self.client.verifier())?;
        let descriptor = &self.route.shard.descriptor;
        let is_related = evidence.as_fork().is_some_and(|fork| fork.stops_shard(descriptor, fork.term()));
        if is_related { Ok(()) } else { Err(Violation::UnrelatedEvidence) }
    }

    fn add_successions(&mut self, successions: &[Arc<Succession>]) -> Result<(), Violation> {
        let result = self.client.view().add_successions(successions).map_err(Violation::from);
        if result.as_ref().is_err_and(Violation::needs_membership_refresh) {
            self.unverified_successions = successions.to_vec();
        }
        result
    }

    fn request_routes(&mut self, node: NodeId) {
        let shard =
            if self.may_be_abandoned { self.route.get_oldest_page_ancestor() } else { self.route.shard.id };
        self.send_discovery(node, Request::Routes { shard, range: KeyRange::point(self.key) });
    }

    fn request_membership(&mut self, node: NodeId) {
        self.send_discovery(node, Request::Membership(self.membership.compute_digest()));
    }

    fn send_discovery(&mut self, node: NodeId, request: Request) {
        self.discovery_labs.push(node.lab);
        self.discovery_replies.push(self.client.environment().send_request(&self.membership, node, request));
    }

    /// Applies the confirmed ones among `updates`, and asks more labs if there are others.
    fn handle_membership(&mut self, sender: LabId, updates: Vec<MembershipUpdate>) {
        let mut responses = MembershipResponses::default();
        responses.insert(sender, updates);
        let (updates, is_confirmed) =
            responses.list_confirmed_updates(&self.membership, CONFIRMING_LAB_COUNT);
        self.client.apply_membership_updates(&updates);
        self.reload_membership();
        if !is_confirmed && self.membership_refresh.is_none() {
            // The refresh can wait for silent labs until its timeout, and the operation needs time after that.
            let timeout = Duration::from_micros(self.deadline.saturating_sub(self.now) / 2);
            let client = self.client.clone().with_timeout(timeout);
            self.membership_refresh = Some(Box::pin(async move { drop(client.refresh_membership().await) }));
        }
    }

    fn reload_membership(&mut self) {
        self.membership = self.client.get_membership();
        let successions = std::mem::take(&mut self.unverified_successions);
        let _ = self.add_successions(&successions);
    }

    /// A failed discovery changes nothing: the members' own answers explain a refusal.
    fn handle_discovery(&mut self, sender: LabId, result: Result<Response, LinkError>) {
        match result {
            Ok(Response::Routes(successions)) => {
                let _ = self.add_successions(&successions);
                if self.client.view().is_sealed(&self.route.shard.id) {
                    self.client.view().discovery_budget.refill();
                }
            }
            Ok(Response::Membership(updates)) => self.handle_membership(sender, updates),
            _ => {}
        }
    }
}

fn poll_replies<R: Future + Unpin>(replies: &mut [R], context: &mut Context) -> Option<(usize, R::Output)> {
    replies.iter_mut().enumerate().find_map(|(index, reply)| match reply.poll_unpin(context) {
        Poll::Ready(result) => Some((index, result)),
        Poll::Pending => None,
    })
}
