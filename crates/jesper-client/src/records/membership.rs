//! Fetches membership updates.
//!
//! A replaced root key can still sign node lists, key rings and another rotation, and nothing in them shows that
//! it is replaced. A client therefore accepts them only under the root key that nodes of several labs report.
//! It can also sign a certificate, so several labs must report each of those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::{Either, select, select_all};
use jesper_types::{
    LabId, MAX_MEMBERSHIP_RESPONSE_BYTES, Membership, MembershipUpdate, NamespaceGrant, NodeId, PublicKey,
    QUORUM_SIZE, RecordHeader, RecordSalt, Succession, Timestamp, get_salt_generation, hash_object,
    measure_lab_updates,
    wire::{Refusal, Request, Response},
};

use super::control::{SAMPLED_LAB_COUNT, STRAGGLER_TIMEOUT_US};
use super::{Environment, ProvedPage, RecordClient, view::Route};
use crate::{NodeOutcome, Result, Violation};

/// The number of labs that confirm a root key while more responses can arrive.
pub(super) const CONFIRMING_LAB_COUNT: usize = 3;
/// The number that suffices once all other labs have failed to respond. One liar cannot reach it.
pub(super) const MIN_CONFIRMING_LAB_COUNT: usize = 2;
/// While too few labs respond, the number of further nodes asked per interval doubles up to this.
const MAX_HEDGED_CALLS: usize = 96;
const GRANT_CHECK_INTERVAL_US: u64 = 1_000_000;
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
                let hash = match update.get_decision() {
                    Some(decision) => Some(hash_object("jesper.update", decision)),
                    None => get_root_signer(update)
                        .filter(|(lab, key)| root_keys[lab] != Some(*key))
                        .map(|_| hash_object("jesper.update", update)),
                };
                senders.entry(hash).or_default().insert(sender);
                confirmed.push((hash, update));
            }
        }
        let mut is_complete = root_keys.values().all(Option::is_some);
        confirmed.retain(|(hash, update)| {
            let is_confirmed = hash.is_none() || self.is_majority(senders[hash].len(), required_count);
            is_complete &= is_confirmed || update.get_decision().is_none();
            is_confirmed
        });
        (confirmed.into_iter().map(|(_, update)| update.clone()).collect(), is_complete)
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

    /// Returns the labs whose updates take most of several truncated responses.
    fn list_largest_labs(&self) -> Vec<LabId> {
        let truncated = self.0.values().filter(|response| response.is_truncated);
        let labs = Vec::from_iter(truncated.filter_map(|response| {
            let byte_counts = measure_lab_updates(&response.updates).into_iter();
            Some(byte_counts.max_by_key(|(_, byte_count)| *byte_count)?.0)
        }));
        let count_reports = |lab: &LabId| labs.iter().filter(|other| *other == lab).count();
        labs.iter().copied().filter(|lab| count_reports(lab) >= MIN_CONFIRMING_LAB_COUNT).collect()
    }

    fn is_majority(&self, lab_count: usize, required_count: usize) -> bool {
        lab_count >= required_count && 2 * lab_count > self.0.len()
    }
}

impl<E: Environment> RecordClient<E> {
    /// Fetches membership updates from nodes of several labs.
    pub async fn refresh_membership(&self) -> Result<()> {
        let apply_updates = |_: &Membership, updates: &[MembershipUpdate]| self.extend_membership(updates);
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

    /// Repeats the request while truncated responses extend `known`, and then without a lab that fills them with updates
    /// that do not merge. Also returns the last responses and answers.
    pub(super) async fn fetch_updates(
        &self,
        mut known: Arc<Membership>,
        apply_updates: impl Fn(&Membership, &[MembershipUpdate]) -> Arc<Membership>,
    ) -> Result<(Arc<Membership>, MembershipResponses, Vec<(NodeId, NodeOutcome)>)> {
        let mut skipped_labs = BTreeSet::new();
        loop {
            let (responses, answers) = self.collect_responses(&known, &skipped_labs).await?;
            let (updates, _) = responses.list_confirmed_updates(&known, MIN_CONFIRMING_LAB_COUNT);
            let membership = apply_updates(&known, &updates);
            let truncated_count = responses.0.values().filter(|response| response.is_truncated).count();
            let (has_changed, skipped_count) =
                (membership.generation() != known.generation(), skipped_labs.len());
            if !has_changed {
                skipped_labs.extend(responses.list_largest_labs());
            }
            if truncated_count < MIN_CONFIRMING_LAB_COUNT
                || !has_changed && skipped_labs.len() == skipped_count
            {
                return Ok((membership, responses, answers));
            }
            known = membership;
        }
    }

    /// As [`Self::call_until`], but it repeats a request that a node refuses because it is overloaded or catching up.
    pub(super) async fn call_until_admitted(
        &self,
        node: NodeId,
        request: &Request,
        deadline: Timestamp,
    ) -> Result<Response, NodeOutcome> {
        loop {
            let result = self.call_until(node, request.clone(), deadline).await;
            let retry_time = self.environment().get_time() + OVERLOAD_RETRY_INTERVAL_US;
            if retry_time >= deadline
                || !matches!(
                    result,
                    Err(NodeOutcome::Refused(Refusal::Overloaded { .. } | Refusal::CatchingUp))
                )
            {
                return result;
            }
            self.environment().sleep_until(retry_time).await;
        }
    }

    pub(super) async fn fetch_missing_key_ring(&self, page: &ProvedPage) -> Result<()> {
        if self.lacks_key_ring(page.owner(), page.records.iter().map(|record| &record.header)) {
            Box::pin(self.refresh_membership()).await?;
            self.shared
                .next_grant_check_time
                .store(self.environment().get_time() + GRANT_CHECK_INTERVAL_US, Relaxed);
        }
        Ok(())
    }

    /// Returns whether a newer key ring of `owner` may let this client decrypt one of `headers`.
    pub(crate) fn lacks_key_ring<'a>(
        &self,
        owner: LabId,
        headers: impl IntoIterator<Item = &'a RecordHeader>,
    ) -> bool {
        let find_generation = |header: &'a RecordHeader| {
            let salt = RecordSalt::find(&header.key, &header.metadata)?.salt;
            Some((header.key.namespace(), get_salt_generation(&salt)))
        };
        let mut generations = Vec::from_iter(headers.into_iter().filter_map(find_generation));
        let is_listing = generations.len() > 1;
        generations.dedup();
        generations.into_iter().any(|(namespace, generation)| {
            let membership = self.get_membership();
            let Some(rings) = membership.get_lab(&owner).map(|lab| &lab.key_rings) else { return false };
            let is_unknown = generation.is_some_and(|id| !rings.has_generation(id));
            if owner == self.lab() {
                return is_unknown;
            }
            // Only users have a config and receive grants. A node gets the key of each input with its task.
            let Some(config) = self.shared.config.get() else { return false };
            let grant = NamespaceGrant { namespace: namespace.into(), lab: self.lab() };
            if rings.iter().any(|ring| ring.has_grant_recipient(&grant, &config.secret_key.public_key())) {
                return is_unknown;
            }
            !is_listing || self.environment().get_time() >= self.shared.next_grant_check_time.load(Relaxed)
        })
    }

    /// Verifies a seal from the state directory. The process that stored it can have had a later membership, which
    /// this client's proofs must then carry.
    pub(super) async fn add_stored_succession(&self, succession: Arc<Succession>) -> Result<()> {
        let successions = [succession];
        if self.view().add_successions(&successions).is_ok() {
            return Ok(());
        }
        let apply_updates = |_: &Membership, updates: &[MembershipUpdate]| self.extend_membership(updates);
        let (_, _, answers) = self.fetch_updates(self.get_membership(), apply_updates).await?;
        self.view().add_successions(&successions).map_err(|_| self.create_error(answers))
    }

    /// Refreshes the membership if `route` has a replica that it lacks. Writes succeed without that, so a client that
    /// only writes would outlive all the nodes that can confirm an update.
    pub(super) async fn fetch_unknown_replicas(&self, route: &Route) {
        let membership = self.get_membership();
        if !route.shard.descriptor.replicas.iter().all(|replica| membership.is_known_node(&replica.node)) {
            // An operation that needs the update asks again.
            let _ = self.clone().with_timeout(self.timeout / 4).refresh_membership().await;
        }
    }

    pub(super) fn extend_membership(&self, updates: &[MembershipUpdate]) -> Arc<Membership> {
        self.apply_membership_updates(updates);
        self.get_membership()
    }

    /// Asks a sample of labs for the updates to `known`, and further nodes if those fail or are late. Also returns each
    /// lab's last answer. Fails if no node responds.
    async fn collect_responses(
        &self,
        known: &Membership,
        skipped_labs: &BTreeSet<LabId>,
    ) -> Result<(MembershipResponses, Vec<(NodeId, NodeOutcome)>)> {
        let mut digest = known.compute_digest();
        skipped_labs.iter().for_each(|lab| digest.skip_lab(*lab));
        let (request, deadline) = (Request::Membership(digest), self.compute_deadline());
        let request = &request;
        let call_node = |node: NodeId| {
            Box::pin(async move { (node, self.call_until_admitted(node, request, deadline).await) })
        };
        let (mut unasked_nodes, mut calls) = (self.list_membership_sources().into_iter(), Vec::new());
        let (mut responses, mut answers) = (MembershipResponses::default(), BTreeMap::new());
        let final_deadline = deadline.saturating_add(STRAGGLER_TIMEOUT_US);
        let (mut end_time, mut straggler_deadline) = (final_deadline, None);
        let (mut hedged_call_count, mut hedge_time) =
            (SAMPLED_LAB_COUNT, self.environment().get_time() + STRAGGLER_TIMEOUT_US);
        let mut missing_call_count = hedged_call_count;
        loop {
            let has_answered = |node: &NodeId| {
                answers
                    .get(&node.lab)
                    .is_some_and(|(_, answer)| !matches!(answer, NodeOutcome::Unreachable(_)))
            };
            let nodes = unasked_nodes.by_ref().filter(|node| !has_answered(node));
            calls.extend(nodes.take(missing_call_count).map(call_node));
            if calls.is_empty() {
                break;
            }
            let timer = self.environment().sleep_until(end_time.min(hedge_time));
            let event = select(select_all(calls), timer).await;
            let now = self.environment().get_time();
            let (node, result) = match event {
                Either::Left(((reply, _, other_calls), _)) => {
                    calls = other_calls;
                    reply
                }
                Either::Right(_) if end_time <= hedge_time => break,
                Either::Right((_, open_calls)) => {
                    (calls, hedge_time) = (open_calls.into_inner(), now + STRAGGLER_TIMEOUT_US);
                    missing_call_count = if now < deadline { hedged_call_count } else { 0 };
                    hedged_call_count = MAX_HEDGED_CALLS.min(2 * hedged_call_count);
                    continue;
                }
            };
            let Ok(Response::Membership(updates)) = result else {
                if !responses.0.contains_key(&node.lab) {
                    let answer = result.err().unwrap_or(Violation::UnexpectedResponse.into());
                    answers.insert(node.lab, (node, answer));
                }
                missing_call_count = usize::from(now < deadline);
                continue;
            };
            missing_call_count = 0;
            responses.insert(node.lab, updates);
            answers.insert(node.lab, (node, NodeOutcome::Voted));
            let (_, is_confirmed) = responses.list_confirmed_updates(known, CONFIRMING_LAB_COUNT);
            let has_quorum = responses.0.len() >= QUORUM_SIZE;
            if is_confirmed && has_quorum {
                break;
            }
            let straggler_deadline = straggler_deadline.get_or_insert(now + STRAGGLER_TIMEOUT_US);
            end_time = if is_confirmed || has_quorum { *straggler_deadline } else { final_deadline };
        }
        let answers = Vec::from_iter(answers.into_values());
        if responses.0.is_empty() { Err(self.create_error(answers)) } else { Ok((responses, answers)) }
    }

    /// Returns one directory node of each lab, and then the other nodes, alternating between the labs. Any node can
    /// answer, and the directory nodes of an old membership may all be retired.
    fn list_membership_sources(&self) -> Vec<NodeId> {
        let (membership, first_nodes) = (self.get_membership(), self.select_pool_nodes(usize::MAX));
        let mut other_nodes = Vec::new();
        for first_node in &first_nodes {
            let nodes = membership.list_lab_nodes(&first_node.lab).into_iter().rev();
            other_nodes.extend(nodes.filter(|node| node != first_node).enumerate());
        }
        other_nodes.sort_by_key(|&(index, _)| index);
        first_nodes.into_iter().chain(other_nodes.into_iter().map(|(_, node)| node)).collect()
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
        MembershipUpdate::Certificate(_)
        | MembershipUpdate::ConfirmedProposal(_)
        | MembershipUpdate::Incarnation(_) => None,
    }
}
