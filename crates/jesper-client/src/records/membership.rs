//! Fetches membership updates.
//!
//! A replaced root key can still sign node lists, key rings and another rotation, and nothing in them shows that
//! it is replaced. A client therefore accepts them only under the root key that nodes of several labs report.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{Either, select, select_all};
use jesper_types::{
    LabId, MAX_MEMBERSHIP_RESPONSE_BYTES, Membership, MembershipUpdate, NodeId, PublicKey, QUORUM_SIZE,
    RecordHeader, RecordSalt, Timestamp, get_salt_generation, hash_object,
    wire::{Refusal, Request, Response},
};

use super::control::{SAMPLED_LAB_COUNT, STRAGGLER_TIMEOUT_US};
use super::{Environment, ProvedPage, RecordClient};
use crate::{Answer, Result, Violation};

/// The number of labs that confirm a root key while more responses can arrive.
pub(super) const CONFIRMING_LAB_COUNT: usize = 3;
/// The number that suffices once all other labs have failed to respond. One liar cannot reach it.
pub(super) const MIN_CONFIRMING_LAB_COUNT: usize = 2;
const OVERLOAD_RETRY_INTERVAL_US: u64 = 100_000;

/// The latest response of each lab to a membership request.
#[derive(Default)]
pub(super) struct MembershipResponses(BTreeMap<LabId, MembershipResponse>);

struct MembershipResponse {
    updates: Vec<MembershipUpdate>,
    /// The signer of each lab's newest node list in `updates`. A key ring can be older than the list.
    root_keys: BTreeMap<LabId, PublicKey>,
    is_truncated: bool,
}

impl MembershipResponses {
    pub fn insert(&mut self, sender: LabId, updates: Vec<MembershipUpdate>) {
        let is_truncated = is_truncated(&updates);
        self.insert_response(sender, updates, is_truncated);
    }

    pub fn insert_response(&mut self, sender: LabId, updates: Vec<MembershipUpdate>, is_truncated: bool) {
        let mut lists = Vec::from_iter(updates.iter().filter_map(|update| match update {
            MembershipUpdate::NodeList(list) => Some(list),
            _ => None,
        }));
        lists.sort_by_key(|list| list.get_precedence());
        let mut root_keys =
            BTreeMap::from_iter(lists.iter().map(|list| (list.compute_lab_id(), list.get_root_key())));
        if is_truncated && let Some(MembershipUpdate::NodeList(list)) = updates.last() {
            root_keys.remove(&list.compute_lab_id());
        }
        self.0.insert(sender, MembershipResponse { updates, root_keys, is_truncated });
    }

    /// Returns the updates to `known` that are safe to apply, and whether none still lacks a confirmation.
    pub fn list_confirmed_updates(
        &self,
        known: &Membership,
        required_count: usize,
    ) -> (Vec<MembershipUpdate>, bool) {
        let updates = self.0.values().flat_map(|response| &response.updates);
        let labs: BTreeSet<_> = updates.filter_map(get_root_signer).map(|(lab, _)| lab).collect();
        let root_keys: BTreeMap<_, _> = labs
            .into_iter()
            .map(|lab| (lab, self.find_confirmed_root_key(known, &lab, required_count)))
            .collect();
        // Nodes keep a list from before a rotation if it is the only proof of a node.
        let mut senders = BTreeMap::<_, BTreeSet<_>>::new();
        let mut confirmed = Vec::new();
        for (sender, response) in &self.0 {
            for update in &response.updates {
                let is_current =
                    get_root_signer(update).is_none_or(|(lab, key)| root_keys[&lab] == Some(key));
                let hash = (!is_current).then(|| hash_object("jesper.update", update));
                senders.entry(hash).or_default().insert(sender);
                confirmed.push((hash, update));
            }
        }
        confirmed.retain(|(hash, _)| hash.is_none() || self.is_majority(senders[hash].len(), required_count));
        (
            confirmed.into_iter().map(|(_, update)| update.clone()).collect(),
            root_keys.values().all(Option::is_some),
        )
    }

    pub fn find_confirmed_root_key(
        &self,
        known: &Membership,
        lab: &LabId,
        required_count: usize,
    ) -> Option<PublicKey> {
        let known_key = known.get_lab(lab).map(|lab| lab.get_current_list().get_root_key());
        // A complete response without a list of the lab confirms what the client knows.
        let keys = Vec::from_iter(self.0.values().filter_map(|response| {
            response
                .root_keys
                .get(lab)
                .copied()
                .or((!response.is_truncated).then(|| known_key.unwrap_or_default()))
        }));
        let count_reports = |key: &PublicKey| keys.iter().filter(|other| *other == key).count();
        keys.iter().copied().find(|key| self.is_majority(count_reports(key), required_count))
    }

    fn is_majority(&self, lab_count: usize, required_count: usize) -> bool {
        lab_count >= required_count && 2 * lab_count > self.0.len()
    }
}

impl<E: Environment> RecordClient<E> {
    /// Fetches membership updates from nodes of several labs.
    pub async fn refresh_membership(&self) -> Result<()> {
        let apply_updates = |_: &Membership, updates: &[MembershipUpdate]| {
            self.apply_membership_updates(updates);
            self.get_membership()
        };
        self.fetch_updates(self.get_membership(), apply_updates).await.map(drop)
    }

    /// Returns the membership with exactly those node lists and key rings of `labs` that the pool holds. This
    /// client's own can include unpublished ones, if its `pool.updates` is from release 0.2.0.
    pub async fn fetch_published_membership(&self, labs: &[LabId]) -> Result<Membership> {
        self.refresh_membership().await?;
        let apply_updates = |known: &Membership, updates: &[MembershipUpdate]| {
            let mut membership = known.clone();
            // A lying node can add invalid updates.
            let _ = membership.apply_confirmed_updates(updates, self.verifier());
            Arc::new(membership)
        };
        let known = Arc::new(self.get_membership().without_lab_changes(labs));
        let (membership, responses, answers) = self.fetch_updates(known, apply_updates).await?;
        if labs.iter().any(|lab| {
            responses.find_confirmed_root_key(&membership, lab, MIN_CONFIRMING_LAB_COUNT).is_none()
        }) {
            return Err(self.create_error(answers));
        }
        Ok(Arc::unwrap_or_clone(membership))
    }

    /// Repeats the request while truncated responses extend `known`. Also returns the last responses and answers.
    async fn fetch_updates(
        &self,
        mut known: Arc<Membership>,
        apply_updates: impl Fn(&Membership, &[MembershipUpdate]) -> Arc<Membership>,
    ) -> Result<(Arc<Membership>, MembershipResponses, Vec<(NodeId, Answer)>)> {
        loop {
            let (responses, answers) = self.collect_responses(&known).await?;
            let (updates, _) = responses.list_confirmed_updates(&known, MIN_CONFIRMING_LAB_COUNT);
            let membership = apply_updates(&known, &updates);
            let truncated_count = responses.0.values().filter(|response| response.is_truncated).count();
            if truncated_count < MIN_CONFIRMING_LAB_COUNT || membership.generation() == known.generation() {
                return Ok((membership, responses, answers));
            }
            known = membership;
        }
    }

    /// As [`Self::call_until`], but it repeats a request that an overloaded node refuses.
    pub(super) async fn call_until_admitted(
        &self,
        node: NodeId,
        request: &Request,
        deadline: Timestamp,
    ) -> Result<Response, Answer> {
        loop {
            let result = self.call_until(node, request.clone(), deadline).await;
            let retry_time = self.environment().get_time() + OVERLOAD_RETRY_INTERVAL_US;
            if retry_time >= deadline || !matches!(result, Err(Answer::Refused(Refusal::Overloaded { .. }))) {
                return result;
            }
            self.environment().sleep_until(retry_time).await;
        }
    }

    pub(super) async fn fetch_missing_key_ring(&self, page: &ProvedPage) -> Result<()> {
        if self.lacks_key_ring(page.owner(), page.records.iter().map(|record| &record.header)) {
            Box::pin(self.refresh_membership()).await?;
        }
        Ok(())
    }

    /// Returns whether `owner` is this client's lab, and one of its `headers` names an unknown key generation.
    pub(crate) fn lacks_key_ring<'a>(
        &self,
        owner: LabId,
        headers: impl IntoIterator<Item = &'a RecordHeader>,
    ) -> bool {
        let salts = headers.into_iter().filter_map(|header| RecordSalt::find(&header.key, &header.metadata));
        let mut generations = salts.filter_map(|record_salt| get_salt_generation(&record_salt.salt));
        let is_known = |id| {
            self.get_membership().get_lab(&self.lab()).is_some_and(|lab| lab.key_rings.has_generation(id))
        };
        owner == self.lab() && !generations.all(is_known)
    }

    /// Asks a sample of labs for the updates to `known`, and another lab for each one that fails. Also returns each
    /// node's answer. Fails if no node responds.
    async fn collect_responses(
        &self,
        known: &Membership,
    ) -> Result<(MembershipResponses, Vec<(NodeId, Answer)>)> {
        let (request, deadline) = (Request::Membership(known.compute_digest()), self.compute_deadline());
        let request = &request;
        let call_node = |node: NodeId| {
            Box::pin(async move { (node, self.call_until_admitted(node, request, deadline).await) })
        };
        let mut unasked_nodes = self.select_pool_nodes(usize::MAX).into_iter();
        let mut calls = Vec::from_iter(unasked_nodes.by_ref().take(SAMPLED_LAB_COUNT).map(call_node));
        let (mut responses, mut answers) = (MembershipResponses::default(), Vec::new());
        let final_deadline = deadline.saturating_add(STRAGGLER_TIMEOUT_US);
        let (mut wake_at, mut straggler_deadline) = (final_deadline, None);
        while !calls.is_empty()
            && let Either::Left((((node, result), _, other_calls), _)) =
                select(select_all(calls), self.environment().sleep_until(wake_at)).await
        {
            calls = other_calls;
            let Ok(Response::Membership(updates)) = result else {
                answers.push((node, result.err().unwrap_or(Violation::UnexpectedResponse.into())));
                if let Some(node) = unasked_nodes.next().filter(|_| self.environment().get_time() < deadline)
                {
                    calls.push(call_node(node));
                }
                continue;
            };
            responses.insert(node.lab, updates);
            answers.push((node, Answer::Voted));
            let (_, is_confirmed) = responses.list_confirmed_updates(known, CONFIRMING_LAB_COUNT);
            let has_quorum = responses.0.len() >= QUORUM_SIZE;
            if is_confirmed && has_quorum {
                break;
            }
            let straggler_deadline =
                straggler_deadline.get_or_insert(self.environment().get_time() + STRAGGLER_TIMEOUT_US);
            wake_at = if is_confirmed || has_quorum { *straggler_deadline } else { final_deadline };
        }
        if responses.0.is_empty() { Err(self.create_error(answers)) } else { Ok((responses, answers)) }
    }
}

pub(super) fn is_truncated(updates: &[MembershipUpdate]) -> bool {
    borsh::object_length(updates).is_ok_and(|size| size >= MAX_MEMBERSHIP_RESPONSE_BYTES)
}

/// Returns the lab and the root key that claims to have signed `update`.
fn get_root_signer(update: &MembershipUpdate) -> Option<(LabId, PublicKey)> {
    match update {
        MembershipUpdate::NodeList(list) => Some((list.compute_lab_id(), list.get_root_key())),
        MembershipUpdate::KeyRing(ring) => Some((ring.lab, ring.root_key)),
        MembershipUpdate::Certificate(_) | MembershipUpdate::Incarnation(_) => None,
    }
}
