//! Requests that are not reads or writes: membership, routes, status, services and shard control.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use futures::{
    StreamExt,
    future::{Either, ready, select, try_join_all},
    stream::FuturesUnordered,
};
use jesper_types::{
    Counter, KeyRange, LabId, MembershipUpdate, NodeId, QUORUM_SIZE, Query, Shard, ShardId, Succession,
    Timestamp, list_possible_losses,
    status::NodeStatus,
    wire::{MAX_NEW_ROUTE_SUCCESSIONS, MAX_ROUTE_SUCCESSIONS, Refusal, Request, Response, ResumePolicy},
};

use super::{Consistency, Environment, ReadOptions, RecordClient};
use crate::{Error, NodeOutcome, NodeOutcomes, Result, Violation};

/// Pool-wide questions go to one node in each of this many labs.
pub(super) const SAMPLED_LAB_COUNT: usize = 6;
/// After the first answer to a pool-wide question, slower nodes get this much time.
pub(super) const STRAGGLER_TIMEOUT_US: u64 = 500_000;
/// A lying node can fill every response, so an update ends with a whole listing after this many.
const MAX_UPDATE_ROUNDS: usize = 4;
/// A listing gains this much time for each full page of verified successions, which has about a megabyte.
const ROUTE_PAGE_US: u64 = 2_000_000;
const OWNER_RETRY_INTERVAL_US: u64 = 100_000;
/// A node of the owner gets this much time for a split or resumption before the next one is asked.
const OWNER_REQUEST_TIMEOUT_US: u64 = 3_000_000;

/// The members that are currently responsible for a key.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Location {
    pub shard: Arc<Shard>,
    /// The signer of the certified head with `counter`.
    pub writer: NodeId,
    pub counter: Counter,
}

impl<E: Environment> RecordClient<E> {
    /// Sends `request` to `node` once and returns its unverified response. A refusal is an error.
    pub async fn call_node(&self, node: NodeId, request: Request) -> Result<Response> {
        let result = self.call_until(node, request, self.compute_deadline()).await;
        result.map_err(|answer| self.create_error(vec![(node, answer)]))
    }

    /// Calls the service `name` in the process of `node` once.
    pub async fn call_service(&self, node: NodeId, name: &str, payload: impl Into<Bytes>) -> Result<Bytes> {
        let request = Request::Service { name: name.into(), payload: payload.into() };
        let result = self.call_until(node, request, self.compute_deadline()).await;
        if matches!(result, Ok(_) | Err(NodeOutcome::Refused(_))) {
            self.view().get_health(node).service_liveness.record_reply(self.environment().get_time());
        }
        match result.map_err(|answer| self.create_error(vec![(node, answer)]))? {
            Response::Service(payload) => Ok(payload),
            _ => Err(self.create_error(vec![(node, Violation::UnexpectedResponse.into())])),
        }
    }

    /// Returns the node's unverified report about itself.
    pub async fn get_node_status(&self, node: NodeId) -> Result<NodeStatus> {
        match self.call_node(node, Request::Status).await? {
            Response::Status(status) => Ok(*status),
            _ => Err(self.create_error(vec![(node, Violation::UnexpectedResponse.into())])),
        }
    }

    /// Applies the valid ones among `updates`. The caller trusts their source to use no replaced root key.
    pub fn apply_membership_updates(&self, updates: &[MembershipUpdate]) {
        if self.view().apply_membership_updates(updates)
            && let Some(config) = self.shared.config.get()
        {
            // The file is a cache: without it the next process fetches the updates again.
            let _ = config.save_membership(&self.get_membership());
        }
    }

    /// Returns the lab with the name or hexadecimal id `name`. An unknown name refreshes the membership.
    pub async fn resolve_lab(&self, name: &str) -> Result<LabId> {
        let find_lab = || self.get_membership().find_lab(name).map(|lab| lab.id);
        if find_lab().is_none() {
            self.refresh_membership().await?;
        }
        find_lab().ok_or_else(|| Error::InvalidArgument(format!("the pool has no lab named {name:?}")))
    }

    /// Returns shards of `owner` that tile `range`, in key order. One may have split since; reads of
    /// its range then follow the split.
    pub async fn list_shards(&self, owner: LabId, range: &KeyRange) -> Result<Vec<Arc<Shard>>> {
        self.list_shards_from(&self.select_route_nodes(owner), owner, range).await
    }

    /// As [`Self::list_shards`] for all keys, but from only the first of two nodes to answer. The list is outdated if that
    /// node is.
    pub async fn sample_shards(&self, owner: LabId) -> Result<Vec<Arc<Shard>>> {
        let owner_nodes = self.select_random_nodes(self.get_membership().list_directory_nodes(&owner), 1);
        let mut other_nodes = self.select_pool_nodes(2);
        other_nodes.retain(|node| node.lab != owner);
        other_nodes.truncate(1);
        // A lineage takes megabytes, so an empty request selects the node.
        let probe_node =
            async |node| self.call_node(node, Request::NewRoutes(Vec::new())).await.map(|_| node);
        let probes = FuturesUnordered::from_iter(owner_nodes.into_iter().chain(other_nodes).map(probe_node));
        let first_node = probes.filter_map(|result| ready(result.ok())).next().await;
        if let Some(node) = first_node
            && let Ok(shards) = self.list_shards_from(&[node], owner, &KeyRange::full()).await
        {
            return Ok(shards);
        }
        self.list_shards(owner, &KeyRange::full()).await
    }

    /// As [`Self::list_shards`] for all keys, for an owner that this client has listed before. If the owner has
    /// new seals, only those are transferred.
    pub async fn update_shards(&self, owner: LabId) -> Result<Vec<Arc<Shard>>> {
        let (nodes, range) = (self.select_route_nodes(owner), KeyRange::full());
        let list_ids =
            || self.view().read_directory(|directory| Vec::from_iter(directory.list_shard_ids(&owner)));
        let mut ids = list_ids();
        for _ in 0..MAX_UPDATE_ROUNDS {
            let request_seals = |ids: &[_]| self.call_nodes(nodes.clone(), Request::NewRoutes(ids.to_vec()));
            let (mut is_valid, mut is_truncated) = (true, false);
            for response in try_join_all(ids.chunks(MAX_ROUTE_SUCCESSIONS).map(request_seals)).await?.concat()
            {
                let Response::Routes(successions) = response else { continue };
                is_valid &= self.view().add_successions(&successions).is_ok();
                is_truncated |= successions.len() >= MAX_NEW_ROUTE_SUCCESSIONS;
            }
            // Only a whole listing finds a seal that has replaced a known one, or that needs a later membership.
            if !is_valid || std::mem::replace(&mut ids, list_ids()) == ids {
                break;
            }
            if !is_truncated {
                return Ok(self.view().read_directory(|directory| directory.list_shards(&owner, &range)));
            }
        }
        self.list_shards_from(&nodes, owner, &range).await
    }

    async fn list_shards_from(
        &self,
        nodes: &[NodeId],
        owner: LabId,
        range: &KeyRange,
    ) -> Result<Vec<Arc<Shard>>> {
        let (mut remainder, mut deadline) = (range.clone(), self.compute_deadline());
        while let Some(start) = self.fetch_route_page(nodes, owner, &remainder, &mut deadline).await? {
            remainder.start = start;
            if remainder.is_empty() {
                break;
            }
        }
        Ok(self.view().read_directory(|directory| directory.list_shards(&owner, range)))
    }

    /// Adds the successions of `shard` and of its descendants. Unlike [`Self::list_shards`], it transfers no ancestor.
    pub(super) async fn fetch_descendants(&self, shard: &Shard) -> Result<()> {
        let (owner, range) = (shard.descriptor.owner, &shard.descriptor.range);
        // Another seal can replace a possible loss, and its successors do not descend from `shard`.
        let first_loss = list_possible_losses(&self.get_lineage(&shard.id)).into_iter().next();
        let request = Request::Routes {
            shard: first_loss.map_or(shard.id, |loss| loss.get_id()),
            range: range.clone(),
        };
        for response in self.call_nodes(self.select_route_nodes(owner), request).await? {
            if let Response::Routes(successions) = response
                && (self.view().add_successions(&successions).is_err()
                    || successions.len() >= MAX_ROUTE_SUCCESSIONS)
            {
                return self.list_shards(owner, range).await.map(drop);
            }
        }
        Ok(())
    }

    fn select_route_nodes(&self, owner: LabId) -> Vec<NodeId> {
        let owner_nodes = self.select_random_nodes(self.get_membership().list_directory_nodes(&owner), 2);
        [owner_nodes, self.select_pool_nodes(QUORUM_SIZE)].concat()
    }

    /// Adds one page of the successions that overlap `range`. Returns the key at which the next page starts.
    async fn fetch_route_page(
        &self,
        nodes: &[NodeId],
        owner: LabId,
        range: &KeyRange,
        deadline: &mut Timestamp,
    ) -> Result<Option<Vec<u8>>> {
        if self.environment().get_time() >= *deadline {
            return Err(self.create_error(nodes.iter().map(|node| (*node, NodeOutcome::NoReply)).collect()));
        }
        let route = self.find_route(owner, &range.start).await?;
        let ancestor_id = route.get_oldest_page_ancestor();
        let request = Request::Routes { shard: ancestor_id, range: range.clone() };
        let mut next_starts = Vec::new();
        for response in self.call_nodes_until(nodes.to_vec(), request, *deadline).await? {
            let Response::Routes(successions) = response else { continue };
            if self.view().add_successions(&successions).is_err() {
                self.refresh_membership().await?;
                if self.view().add_successions(&successions).is_err() {
                    continue;
                }
            }
            next_starts.extend(self.find_page_end(&successions, ancestor_id, range));
        }
        // Only a response that makes progress counts, so a lying node can neither stall the listing nor skip a part.
        next_starts.retain(|start| *start > range.start || self.view().is_superseded(&route.shard));
        if !next_starts.is_empty() {
            *deadline = deadline.saturating_add(ROUTE_PAGE_US);
        }
        let ancestor = self.view().read_directory(|directory| directory.get_shard(&ancestor_id));
        next_starts.extend(ancestor.and_then(|ancestor| ancestor.descriptor.range.end.clone()));
        Ok(next_starts.into_iter().min())
    }

    /// Returns the key at which a listing continues after `page`, or `None` unless the page is full of different sealed
    /// shards in `range` that descend from `ancestor_id`. The view skips known seals unverified, so only its own
    /// descriptors count. A lying node then cannot make a page cover fewer shards than an honest one does.
    fn find_page_end(
        &self,
        page: &[Arc<Succession>],
        ancestor_id: ShardId,
        range: &KeyRange,
    ) -> Option<Vec<u8>> {
        let (mut ids, mut end) = (BTreeSet::new(), range.start.clone());
        for succession in page.get(..MAX_ROUTE_SUCCESSIONS)? {
            let shard = self.view().get_shard(&succession.parent())?;
            let is_descendant = shard.id == ancestor_id
                || shard.descriptor.origin.is_some_and(|origin| ids.contains(&origin.parent));
            let is_in_range = shard.descriptor.range.overlaps(range);
            if !(is_descendant && is_in_range && self.view().is_sealed(&shard.id) && ids.insert(shard.id)) {
                return None;
            }
            // Successions arrive in key order, so the listing continues at the last shard.
            end = end.max(shard.descriptor.range.start.clone());
        }
        Some(end)
    }

    /// Returns the shard that holds the tree key `key`, confirmed by a quorum unless it is forked or may have lost writes.
    pub async fn locate(&self, owner: LabId, key: &[u8]) -> Result<Location> {
        let read_head = |consistency| {
            self.read_query(
                owner,
                Query::point(key),
                ReadOptions { consistency, headers_only: true, ..Default::default() },
            )
        };
        let page = match read_head(Consistency::Fresh).await {
            Err(Error::Forked(_) | Error::PossibleLoss { .. }) => read_head(Consistency::AllowStale).await?,
            result => result?,
        };
        Ok(Location {
            shard: page.shard.clone(),
            writer: page.head.head.signer.node,
            counter: page.head.head.counter,
        })
    }

    /// Splits `shard` of this client's lab before the tree key `key`, or at its median.
    pub async fn split_shard(&self, shard: &Shard, key: Option<&[u8]>) -> Result<()> {
        self.call_owner(shard, Request::Split { shard: shard.id, key: key.map(<[u8]>::to_vec) }).await
    }

    /// Asks the writer of `shard`, of this client's lab, to move half of its replica group to a new group. It returns before
    /// that has happened. A group with one shard, or with a shard that is moving, stays as it is.
    pub async fn divide_group(&self, shard: &Shard) -> Result<()> {
        self.call_owner(shard, Request::DivideGroup { shard: shard.id }).await
    }

    /// Lets the forked `shard` of this client's lab, or its successors, accept writes again, in a new era.
    /// It also succeeds, and changes nothing, if three replicas report that no fork stops the shard.
    pub async fn resume_shard(&self, shard: &Shard) -> Result<()> {
        self.resume_with_successors(shard, ResumePolicy::Lossless).await
    }

    /// As [`Self::resume_shard`], but also if a replica is permanently removed and several branches may hold saved writes.
    /// It then keeps the branch of this client's watermark, and reads fail with [`Error::PossibleLoss`].
    pub async fn force_resume_shard(&self, shard: &Shard) -> Result<()> {
        let route = self.find_route(shard.descriptor.owner, &shard.descriptor.range.start).await?;
        let saved_head =
            self.watermarks.get_watermark(&route)?.map(|watermark| watermark.head.compute_hash());
        self.resume_with_successors(shard, ResumePolicy::Forced { saved_head }).await
    }

    /// Lets `shard` of this client's lab continue empty if no copy of it remains, which is a possible loss.
    /// It fails with [`Error::Forked`] instead of ending a fork.
    pub async fn repair_shard(&self, shard: &Shard) -> Result<()> {
        self.resume_with_successors(shard, ResumePolicy::Repair).await
    }

    /// A fork also stops the successors of `shard`, unless the resumption itself has signed the seal.
    async fn resume_with_successors(&self, shard: &Shard, policy: ResumePolicy) -> Result<()> {
        let result = self.call_owner(shard, Request::Resume { shard: shard.id, policy }).await;
        if result.is_ok() || !self.view().is_sealed(&shard.id) {
            return result;
        }
        let (owner, range) = (&shard.descriptor.owner, &shard.descriptor.range);
        for successor in self.view().read_directory(|directory| directory.list_shards(owner, range)) {
            Box::pin(self.resume_with_successors(&successor, policy)).await?;
        }
        Ok(())
    }

    /// Returns one directory node in each of up to `count` random labs.
    pub(super) fn select_pool_nodes(&self, count: usize) -> Vec<NodeId> {
        let membership = self.get_membership();
        let select_node = |lab: LabId| self.select_random_nodes(membership.list_directory_nodes(&lab), 1);
        self.select_random_nodes(membership.list_labs().flat_map(|lab| select_node(lab.id)).collect(), count)
    }

    pub(super) fn select_random_nodes(&self, mut nodes: Vec<NodeId>, count: usize) -> Vec<NodeId> {
        nodes.sort_by_cached_key(|_| self.environment().generate_random());
        nodes.truncate(count);
        nodes
    }

    pub(super) fn name_answers(
        &self,
        answers: impl IntoIterator<Item = (NodeId, NodeOutcome)>,
    ) -> NodeOutcomes {
        let membership = self.get_membership();
        NodeOutcomes(
            answers.into_iter().map(|(node, answer)| (membership.get_node_name(&node), answer)).collect(),
        )
    }

    pub(super) async fn call_until(
        &self,
        node: NodeId,
        request: Request,
        deadline: Timestamp,
    ) -> Result<Response, NodeOutcome> {
        let reply = self.environment().send_request(&self.get_membership(), node, request);
        match select(reply, self.environment().sleep_until(deadline)).await {
            Either::Left((Ok(Response::Refused(refusal)), _)) => Err(NodeOutcome::Refused(refusal)),
            Either::Left((result, _)) => result.map_err(NodeOutcome::Unreachable),
            Either::Right(_) => Err(NodeOutcome::NoReply),
        }
    }

    /// Returns the responses of up to four of `nodes`. If all of them fail before the timeout, it calls one other
    /// directory node of each lab.
    async fn call_nodes(&self, nodes: Vec<NodeId>, request: Request) -> Result<Vec<Response>> {
        self.call_nodes_until(nodes, request, self.compute_deadline()).await
    }

    async fn call_nodes_until(
        &self,
        nodes: Vec<NodeId>,
        request: Request,
        deadline: Timestamp,
    ) -> Result<Vec<Response>> {
        let call_node = async |node| {
            self.call_until(node, request.clone(), deadline).await.map_err(|answer| (node, answer))
        };
        let mut calls = FuturesUnordered::new();
        for &node in &nodes {
            calls.push(call_node(node));
        }
        let (mut failures, mut has_called_all_labs) = (Vec::new(), false);
        let mut responses = loop {
            match calls.next().await {
                Some(Ok(response)) => break vec![response],
                Some(Err(_)) if has_called_all_labs => {}
                Some(Err(failure)) => failures.push(failure),
                None if !has_called_all_labs && self.environment().get_time() < deadline => {
                    has_called_all_labs = true;
                    let membership = self.get_membership();
                    for lab in membership.list_labs() {
                        let mut lab_nodes = membership.list_directory_nodes(&lab.id).into_iter();
                        if let Some(node) = lab_nodes.find(|node| !nodes.contains(node)) {
                            calls.push(call_node(node));
                        }
                    }
                }
                None => return Err(self.create_error(failures)),
            }
        };
        let straggler_deadline = self.environment().get_time() + STRAGGLER_TIMEOUT_US;
        let mut calls = calls.take_until(self.environment().sleep_until(straggler_deadline));
        while responses.len() < QUORUM_SIZE
            && let Some(result) = calls.next().await
        {
            responses.extend(result);
        }
        Ok(responses)
    }

    /// Sends `request` to the owner's nodes in turn until one has carried it out.
    pub(super) async fn call_owner(&self, shard: &Shard, request: Request) -> Result<()> {
        let deadline = self.compute_deadline();
        let writers = self.get_membership().list_writers(&shard.descriptor);
        let mut writers = writers.into_iter().cycle();
        let mut failures = BTreeMap::new();
        let mut target = writers.next();
        let is_repair = matches!(request, Request::Resume { policy: ResumePolicy::Repair, .. });
        while let Some(node) = target
            && let now = self.environment().get_time()
            && now < deadline
        {
            let attempt_deadline = deadline.min(now + OWNER_REQUEST_TIMEOUT_US);
            let Err(answer) = self.call_until(node, request.clone(), attempt_deadline).await else {
                return Ok(());
            };
            if let NodeOutcome::Refused(Refusal::Moved(successions)) = &answer {
                // An invalid succession leaves the shard unsealed, and the caller then returns the refusal.
                let _ = self.view().add_successions(successions);
            }
            target = match &answer {
                NodeOutcome::Refused(Refusal::NotWriter { hint: Some(hint) }) => Some(*hint),
                NodeOutcome::Refused(Refusal::Forked(evidence))
                    if is_repair && evidence.verify(&self.get_membership(), self.verifier()).is_ok() =>
                {
                    return Err(Error::Forked(evidence.clone()));
                }
                NodeOutcome::Refused(refusal)
                    if matches!(refusal, Refusal::Moved(_))
                        || Error::from_final_refusal(refusal).is_some() =>
                {
                    return Err(self.create_error(vec![(node, answer)]));
                }
                _ => writers.next(),
            };
            if failures.insert(node, answer).is_some() {
                self.environment().sleep_until(now + OWNER_RETRY_INTERVAL_US).await;
            }
        }
        Err(self.create_error(failures.into_iter().collect()))
    }

    /// Blames the caller if every node did.
    pub(super) fn create_error(&self, answers: Vec<(NodeId, NodeOutcome)>) -> Error {
        let final_errors = answers.iter().map(|(_, answer)| match answer {
            NodeOutcome::Refused(refusal) => Error::from_final_refusal(refusal),
            _ => None,
        });
        final_errors.reduce(Option::and).flatten().unwrap_or_else(|| self.name_answers(answers).into_error())
    }
}
