//! Lists the evidence of several nodes in pages, under one deadline.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream::FuturesUnordered};
use jesper_types::{
    Evidence, Hash, LabId, NodeId, QUORUM_SIZE, Timestamp,
    wire::{EVIDENCE_PAGE_BYTES, Refusal, Request, Response},
};
use parking_lot::Mutex;

use super::control::{SAMPLED_LAB_COUNT, STRAGGLER_TIMEOUT_US};
use super::{Environment, RecordClient};
use crate::{NodeOutcome, Result, Verified, Violation};

/// A lab can sign any number of forks, so a node's listing ends once only offenders past this size remain.
const MAX_OFFENDER_BYTES: usize = 32 << 20;
/// A lying node can answer first and omit everything, so only this many labs' listings cut off the slower nodes.
const MIN_LAB_COUNT: usize = 2;

/// The verified items so far, by id.
type Listing = Mutex<BTreeMap<Hash, Evidence>>;

impl<E: Environment> RecordClient<E> {
    /// Returns the valid evidence that nodes of several labs hold, sorted by id. Of an offender with more than 32 MiB of
    /// evidence, the largest items may be missing.
    pub async fn list_evidence(&self) -> Result<Vec<Verified<Evidence>>> {
        self.refresh_membership().await?;
        let (membership, deadline) = (self.get_membership(), self.compute_deadline());
        let own_nodes = self.select_random_nodes(membership.list_directory_nodes(&self.lab()), 1);
        let nodes = BTreeSet::from_iter([own_nodes, self.select_pool_nodes(SAMPLED_LAB_COUNT)].concat());
        let listing = Listing::default();
        if let Err(failures) = self.fetch_listings(nodes.iter().copied(), &listing, deadline).await {
            let find_other_node = |lab: LabId| {
                membership.list_directory_nodes(&lab).into_iter().find(|node| !nodes.contains(node))
            };
            let other_nodes = membership.list_labs().filter_map(|lab| find_other_node(lab.id));
            if self.environment().get_time() >= deadline
                || self.fetch_listings(other_nodes, &listing, deadline).await.is_err()
            {
                return Err(self.create_error(failures));
            }
        }
        Ok(listing.into_inner().into_values().map(Verified::new).collect())
    }

    /// Adds the evidence of `nodes` to `listing`. It fails if none of them completes its listing.
    async fn fetch_listings(
        &self,
        nodes: impl Iterator<Item = NodeId>,
        listing: &Listing,
        deadline: Timestamp,
    ) -> Result<(), Vec<(NodeId, NodeOutcome)>> {
        let fetch_listing = async |node| (node, self.fetch_listing(node, listing, deadline).await);
        let mut calls = FuturesUnordered::from_iter(nodes.map(fetch_listing));
        let (mut labs, mut failures) = (BTreeSet::new(), Vec::new());
        while labs.len() < MIN_LAB_COUNT
            && let Some((node, result)) = calls.next().await
        {
            match result {
                Ok(()) => drop(labs.insert(node.lab)),
                Err(outcome) => failures.push((node, outcome)),
            }
        }
        let straggler_deadline = self.environment().get_time() + STRAGGLER_TIMEOUT_US;
        let mut calls = calls.take_until(self.environment().sleep_until(straggler_deadline));
        while labs.len() < QUORUM_SIZE
            && let Some((node, result)) = calls.next().await
        {
            labs.extend(result.ok().map(|()| node.lab));
        }
        if labs.is_empty() { Err(failures) } else { Ok(()) }
    }

    async fn fetch_listing(
        &self,
        node: NodeId,
        listing: &Listing,
        deadline: Timestamp,
    ) -> Result<(), NodeOutcome> {
        let (membership, mut offender_bytes) = (self.get_membership(), BTreeMap::<LabId, usize>::new());
        while self.environment().get_time() < deadline {
            let known_ids = Vec::from_iter(listing.lock().keys().copied());
            let request = Request::MissingEvidence(known_ids.clone());
            let (response, is_paged) = match self.call_until_admitted(node, &request, deadline).await {
                Err(NodeOutcome::Refused(Refusal::UnknownRequest { .. })) => {
                    (self.call_until_admitted(node, &Request::ListEvidence, deadline).await?, false)
                }
                result => (result?, true),
            };
            let Response::Evidence(items) = response else {
                return Err(Violation::UnexpectedResponse.into());
            };
            let (mut page_bytes, mut has_progress) = (0, false);
            for evidence in items {
                let (id, byte_count) = (evidence.compute_id(), borsh::object_length(&evidence).unwrap_or(0));
                page_bytes += byte_count;
                if known_ids.binary_search(&id).is_ok() {
                    continue;
                }
                // An invalid copy must not take the id of a valid item.
                if evidence.verify(&membership, self.verifier()).is_err() {
                    continue;
                }
                let total_bytes = offender_bytes.entry(evidence.offender()).or_default();
                *total_bytes += byte_count;
                has_progress |= *total_bytes < MAX_OFFENDER_BYTES;
                listing.lock().insert(id, evidence);
            }
            if !is_paged || page_bytes < EVIDENCE_PAGE_BYTES || !has_progress {
                return Ok(());
            }
        }
        Err(NodeOutcome::NoReply)
    }
}
