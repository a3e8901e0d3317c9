//! Publishes membership updates, and asks every directory node which node lists and key rings of a lab it holds.

mod lock;
mod proposal;
mod reservation;
mod revocation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{Either, join_all, select, select_ok};
use futures::{StreamExt, stream::FuturesUnordered};
use jesper_types::wire::{LockAction, ProposalStep, Refusal, Request, Response};
use jesper_types::{Generation, KeyRing, Lab, LabId, Membership, MembershipUpdate, NodeId, NodeList, Signed};

pub use self::proposal::ProposalRequest;
pub use self::reservation::ReservationOutcome;
use super::control::STRAGGLER_TIMEOUT_US;
use super::membership::{MIN_CONFIRMING_LAB_COUNT, MembershipResponses, is_truncated};
use super::{Environment, RecordClient};
use crate::{NodeOutcome, Result, Violation};

/// Bounds what a stolen node and a replaced root key can add to the next key ring.
const MAX_UNCONFIRMED_GENERATIONS: usize = 64;
/// Together these outlast the longest backoff of a connection.
const MAX_DENIAL_RETRIES: usize = 24;
const DENIAL_RETRY_INTERVAL_US: u64 = 50_000;

type NodeResult = (NodeId, Result<Response, NodeOutcome>);

/// Reaches the directory nodes of all labs, and all nodes of one lab, which enforce its revocations.
#[derive(Clone)]
pub struct Publisher {
    clients: Vec<RecordClient>,
    unpublished_address_client: Option<RecordClient>,
    /// Its labs form the quorums.
    voters: Arc<Membership>,
    lab: LabId,
    lock: Option<lock::LockGrants>,
    awaits_all_nodes: bool,
}

/// The node lists and key rings of one lab that the pool holds.
pub struct LabSurvey {
    /// It has the lab's changes only as far as the nodes confirm them.
    pub membership: Membership,
    lab: LabId,
    responses: BTreeMap<NodeId, Vec<MembershipUpdate>>,
}

impl Publisher {
    /// A node gets the request from the first of `clients` that it accepts, because a root key rotation reaches the
    /// nodes at different times. `clients` must not be empty, and their membership selects the nodes.
    pub fn new(clients: Vec<RecordClient>, lab: LabId) -> Self {
        Self {
            voters: clients[0].get_membership(),
            clients,
            unpublished_address_client: None,
            lab,
            lock: None,
            awaits_all_nodes: false,
        }
    }

    /// Counts quorums among the labs and nodes of `membership`, instead of those that the clients know.
    pub fn with_voters(self, membership: &Membership) -> Self {
        Self { voters: Arc::new(membership.clone()), ..self }
    }

    /// With `awaits_all_nodes`, a request waits for each node until the timeout, also once a quorum has responded.
    pub fn with_all_nodes_awaited(self, awaits_all_nodes: bool) -> Self {
        Self { awaits_all_nodes, ..self }
    }

    /// Also calls each node at its address in the membership of `client`. A node can move before or after a publication.
    pub fn with_unpublished_addresses(self, client: RecordClient) -> Self {
        Self { unpublished_address_client: Some(client), ..self }
    }

    /// Publishes `updates` without a reservation. Returns the number of labs that accept them, or fails if it is below
    /// two. A node also accepts an update that a newer one has replaced.
    pub async fn publish_updates(&self, updates: Vec<MembershipUpdate>) -> Result<usize> {
        let results = self.call_all_nodes(&Request::PublishMembership(updates)).await;
        let lab_count = count_labs(results.iter().filter(|(_, result)| result.is_ok()).map(|(node, _)| node));
        if lab_count >= MIN_CONFIRMING_LAB_COUNT {
            return Ok(lab_count);
        }
        let answers = results.into_iter().filter_map(|(node, result)| Some((node, result.err()?)));
        Err(self.clients[0].create_error(answers.collect()))
    }

    /// Asks all nodes. Once a quorum of labs has responded, it waits only briefly for the others, unless
    /// `awaits_own_nodes` is set and they belong to the lab. `known` supplies the state of the other labs.
    pub async fn query_lab_membership(
        &self,
        known: &Membership,
        awaits_own_nodes: bool,
    ) -> Result<LabSurvey> {
        let (client, mut membership) = (&self.clients[0], known.without_lab_changes(&[self.lab]));
        let request = Request::Membership(membership.compute_lab_digest(&self.lab));
        let (mut responses, mut answers) = (BTreeMap::new(), Vec::new());
        for (node, result) in self.call_quorum(&request, awaits_own_nodes).await {
            match result {
                Ok(Response::Membership(updates)) if !is_truncated(&updates) => {
                    responses.insert(node, updates);
                    answers.push((node, NodeOutcome::Voted));
                }
                result => answers.push((node, result.err().unwrap_or(Violation::UnexpectedResponse.into()))),
            }
        }

        let mut lab_responses = MembershipResponses::default();
        for sender in BTreeSet::from_iter(responses.keys().map(|node| node.lab)) {
            let updates =
                responses.iter().filter(|(node, _)| node.lab == sender).flat_map(|(_, updates)| updates);
            lab_responses.insert_response(sender, updates.cloned().collect(), false);
        }
        if lab_responses.find_confirmed_root_key(&membership, &self.lab, MIN_CONFIRMING_LAB_COUNT).is_none() {
            return Err(client.create_error(answers));
        }
        let (updates, _) = lab_responses.list_confirmed_updates(&membership, MIN_CONFIRMING_LAB_COUNT);
        // A lying node can add invalid updates.
        let _ = membership.apply_confirmed_updates(&updates, client.verifier());
        // A ring that has raced with a rotation can be at fewer labs than a majority.
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for (node, updates) in &responses {
            for ring in list_rings(updates, self.lab) {
                let labs = holders.entry(jesper_types::hash_object("jesper.update", ring)).or_default();
                if labs.insert(node.lab) && labs.len() == MIN_CONFIRMING_LAB_COUNT {
                    let update = MembershipUpdate::KeyRing(ring.clone());
                    let _ = membership.apply_confirmed_updates(&[update], client.verifier());
                }
            }
        }
        Ok(LabSurvey { membership, lab: self.lab, responses })
    }

    fn list_nodes(&self) -> BTreeSet<NodeId> {
        let membership = self.clients[0].get_membership();
        let directory_nodes = membership.list_labs().flat_map(Lab::list_directory_nodes);
        directory_nodes.chain(membership.list_lab_nodes(&self.lab)).collect()
    }

    async fn call_all_nodes(&self, request: &Request) -> Vec<NodeResult> {
        join_all(self.list_nodes().into_iter().map(|node| self.call_node(node, request))).await
    }

    /// Calls all nodes. Once a quorum of labs has responded, it waits as [`Self::query_lab_membership`] describes.
    async fn call_quorum(&self, request: &Request, awaits_own_nodes: bool) -> Vec<NodeResult> {
        let (client, mut pending_nodes) = (&self.clients[0], self.list_nodes());
        let mut calls =
            FuturesUnordered::from_iter(pending_nodes.iter().map(|&node| self.call_node(node, request)));
        let (mut results, mut responding_nodes) = (Vec::new(), BTreeSet::new());
        let mut wake_at = client.compute_deadline().saturating_add(STRAGGLER_TIMEOUT_US);
        while let Either::Left((Some((node, result)), _)) =
            select(calls.next(), client.environment().sleep_until(wake_at)).await
        {
            pending_nodes.remove(&node);
            let has_responded = match &result {
                Ok(Response::Membership(updates)) => !is_truncated(updates),
                // The remaining nodes can still vote.
                result if is_vote_request(request) => {
                    matches!(result, Ok(Response::Vote(_) | Response::Confirmation(_)))
                }
                // A node refuses a lock for an update that it already holds.
                Err(NodeOutcome::Refused(Refusal::Invalid(_))) => {
                    matches!(request, Request::LockMembership { .. })
                }
                // The remaining nodes can still grant the reservation.
                Ok(Response::LockConflict | Response::VersionReserved(_)) => {
                    !matches!(request, Request::LockMembership { action: LockAction::Reserve { .. }, .. })
                }
                result => result.is_ok(),
            };
            responding_nodes.extend(has_responded.then_some(node));
            results.push((node, result));
            if self.voters.count_voting_labs(&responding_nodes) >= self.voters.compute_lab_quorum()
                && !self.awaits_all_nodes
                && !(awaits_own_nodes && pending_nodes.iter().any(|node| node.lab == self.lab))
            {
                wake_at = wake_at.min(client.environment().get_time() + STRAGGLER_TIMEOUT_US);
            }
        }
        results
    }

    async fn call_node(&self, node: NodeId, request: &Request) -> NodeResult {
        let get_address = |client: &RecordClient| {
            client.get_membership().get_node(&node).map(|entry| entry.address.clone())
        };
        let other_client = self.unpublished_address_client.as_ref();
        let other_client = other_client.filter(|client| get_address(client) != get_address(&self.clients[0]));
        let client_lists = [&self.clients[..]].into_iter().chain(other_client.map(std::slice::from_ref));
        let calls =
            Vec::from_iter(client_lists.map(|clients| Box::pin(Self::call_address(clients, node, request))));
        (node, select_ok(calls).await.map(|(response, _)| response))
    }

    async fn call_address(
        clients: &[RecordClient],
        node: NodeId,
        request: &Request,
    ) -> Result<Response, NodeOutcome> {
        let (first_client, older_clients) = clients.split_first().expect("a publisher has a client");
        let (deadline, mut retry_count) = (first_client.compute_deadline(), 0);
        loop {
            let result = first_client.call_until_admitted(node, request, deadline).await;
            if older_clients.is_empty() || !is_denied(&result) || retry_count == MAX_DENIAL_RETRIES {
                return result;
            }
            for client in older_clients {
                let result = client.call_until_admitted(node, request, deadline).await;
                if !is_denied(&result) && !matches!(result, Err(NodeOutcome::Unreachable(_))) {
                    return result;
                }
            }
            // The rotation can arrive between the attempts, and a client repeats a rejection until it dials again.
            retry_count += 1;
            let environment = first_client.environment();
            environment.sleep_until(environment.get_time() + DENIAL_RETRY_INTERVAL_US).await;
        }
    }
}

impl LabSurvey {
    /// Returns `None` if the pool has not admitted the lab.
    pub fn get_lab(&self) -> Option<&Lab> {
        self.membership.get_lab(&self.lab)
    }

    pub fn count_responding_labs(&self) -> usize {
        self.membership.count_voting_labs(&self.responses.keys().copied().collect())
    }

    /// Returns the nodes of the lab that are not retired and have not responded.
    pub fn list_unresponsive_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.membership
            .list_lab_nodes(&self.lab)
            .into_iter()
            .filter(|node| !self.responses.contains_key(node))
    }

    /// Returns the directory nodes of the other labs that have not responded.
    pub fn list_unresponsive_foreign_nodes(&self) -> impl Iterator<Item = NodeId> {
        let labs = self.membership.list_labs().filter(|lab| lab.id != self.lab);
        labs.flat_map(Lab::list_directory_nodes).filter(|node| !self.responses.contains_key(node))
    }

    /// Returns the number of labs that hold the root key of `list`.
    pub fn count_rotated_labs(&self, list: &NodeList) -> usize {
        let has_root_key = |update: &MembershipUpdate| matches!(update, MembershipUpdate::NodeList(held) if held.continues_root_keys(list));
        let holders = self.responses.iter().filter(|(_, updates)| updates.iter().any(has_root_key));
        self.membership.count_voting_labs(&holders.map(|(node, _)| *node).collect())
    }

    /// Returns the generations under which a node of the lab can have saved values, although the confirmed key rings
    /// lack them: that node received their ring before a root key rotation, and the other nodes after it.
    pub fn list_unconfirmed_generations(&self) -> Vec<Generation> {
        let Some(lab) = self.get_lab() else { return Vec::new() };
        let (root_key, rotation_count) =
            (lab.get_current_list().get_root_key(), lab.get_current_list().rotations.len());
        // Otherwise a stolen node could extend every later ring.
        if lab.key_rings.iter().any(|ring| ring.root_key == root_key) {
            return Vec::new();
        }
        let own_responses = self.responses.iter().filter(|(node, _)| node.lab == self.lab);
        let mut generations = BTreeSet::from_iter(
            own_responses
                .flat_map(|(_, updates)| list_rings(updates, self.lab))
                .flat_map(|ring| ring.generations().iter().copied())
                .filter(|generation| usize::from(generation.root_index) < rotation_count),
        );
        for generation in lab.key_rings.iter().flat_map(|ring| ring.generations()) {
            generations.remove(generation);
        }
        generations.into_iter().take(MAX_UNCONFIRMED_GENERATIONS).collect()
    }
}

fn is_vote_request(request: &Request) -> bool {
    let Request::LockMembership { action: LockAction::Propose { step, .. }, .. } = request else {
        return false;
    };
    !matches!(step, ProposalStep::Lock)
}

fn is_denied(result: &Result<Response, NodeOutcome>) -> bool {
    matches!(result, Err(NodeOutcome::Refused(Refusal::PermissionDenied(_))))
}

fn list_rings(updates: &[MembershipUpdate], lab: LabId) -> impl Iterator<Item = &Arc<Signed<KeyRing>>> {
    updates.iter().filter_map(move |update| match update {
        MembershipUpdate::KeyRing(ring) if ring.lab == lab => Some(ring),
        _ => None,
    })
}

fn count_labs<'a>(nodes: impl Iterator<Item = &'a NodeId>) -> usize {
    BTreeSet::from_iter(nodes.map(|node| node.lab)).len()
}
