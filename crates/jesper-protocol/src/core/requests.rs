//! Authorizes client requests and routes them to their shards.

use std::{fmt::Display, sync::Arc};

use jesper_types::{wire::*, *};

use super::{Core, change_waiters::ChangeWaiter};
use crate::{
    context::Context,
    gossip::Gossip,
    liveness::Urgency,
    shard::{BarrierRequest, LocalShard},
    work_shares::{Account, WorkClass},
};

/// A redirect carries at most this many successions. It is repeated for every request of a client with old routes.
const MAX_REDIRECT_SUCCESSIONS: usize = 32;
/// Far exceeds every key. A shard holds thousands of waiting reads and barriers with their ranges.
const MAX_RANGE_BOUND_BYTES: usize = 8 << 10;
/// With its last item, such a list still fits into a frame.
const MAX_EVIDENCE_LIST_BYTES: usize = 31 << 20;

impl Core {
    /// Handles a request from an authenticated caller. Every `token` gets exactly one reply.
    pub fn handle_request(&mut self, now: Timestamp, token: u64, principal: &Principal, request: Request) {
        self.context.now = now;
        let account = Account { lab: principal.lab(), class: WorkClass::Request };
        let result = match request {
            // A shard charges for its reads. Votes and queued writes take constant time.
            Request::Read(_)
            | Request::Write(_)
            | Request::Freshness { .. }
            | Request::PageFreshness { .. }
            | Request::SavedFreshness { .. } => self.process_request(token, principal, request),
            _ if !self.context.has_work_share(account) => Err(Refusal::Overloaded { retry_after_ms: 100 }),
            _ => {
                let previous = self.context.switch_account(Some(account));
                let result = self.process_request(token, principal, request);
                self.context.switch_account(previous);
                result
            }
        };
        match result {
            Ok(Some(response)) => self.context.send_reply(token, response),
            Ok(None) => {}
            Err(refusal) => self.context.send_refusal(token, refusal),
        }
    }

    /// Returns `None` if the shard sends the reply.
    fn process_request(
        &mut self,
        token: u64,
        principal: &Principal,
        request: Request,
    ) -> Result<Option<Response>, Refusal> {
        let membership = &self.context.membership;
        Ok(match request {
            Request::Write(write) => {
                if let Err(error) = membership.authorize_write(principal, &write.key, &write.operation) {
                    return Err(self.refuse_unauthorized_write(principal, &write, error));
                }
                let Some(write) = self.hold_large_write(token, principal, write)? else { return Ok(None) };
                let (local, context, gossip) =
                    self.find_owned_shard(principal, &write.shard, Some(&write.key))?;
                local.handle_write(context, gossip, token, principal.key(), write)?;
                None
            }
            Request::Read(read) => {
                let (id, limit) = (read.shard, read.query.limit);
                let (local, context, _) = self.find_shard(&id, &read.query.range)?;
                context
                    .membership
                    .authorize_read(principal, &local.descriptor().owner, &read.query.range)
                    .map_err(deny_permission)?;
                local.handle_read(context, token, principal.lab(), read)?;
                if local.has_unfinished_work(context) {
                    self.dirty.insert(id);
                }
                self.balancer.read_load.record_read(&self.context, id, limit);
                None
            }
            Request::Freshness { shard, range } => {
                let (local, context) = self.find_voting_shard(principal, &shard, &range)?;
                Some(Response::Freshness(local.get_freshness(context, &range)?))
            }
            Request::PageFreshness { shard, range, limit } => {
                let (local, context) = self.find_voting_shard(principal, &shard, &range)?;
                Some(Response::Freshness(local.get_page_freshness(context, &range, limit)?))
            }
            Request::SavedFreshness { shard, range } => {
                let (local, context) = self.find_voting_shard(principal, &shard, &range)?;
                Some(Response::Freshness(local.get_saved_freshness(context, &range)?))
            }
            Request::ReadBarrier { shard, range, nonce } => {
                let (local, context, _) = self.find_shard(&shard, &range)?;
                context
                    .membership
                    .authorize_read(principal, &local.descriptor().owner, &range)
                    .map_err(deny_permission)?;
                let request =
                    BarrierRequest { token, lab: principal.lab(), range, nonce, received_at: context.now };
                local.handle_read_barrier(context, request)?;
                self.dirty.insert(shard);
                None
            }
            Request::WaitForChange { shard, range, sequence } => {
                let started_at = self.find_voting_shard(principal, &shard, &range)?.1.now;
                self.change_waiters.add_waiter(
                    principal.lab(),
                    ChangeWaiter { token, shard, range, sequence, started_at },
                )?;
                None
            }
            Request::LogPath { shard, sequence, later_sequence } => {
                self.shards.get(&shard).ok_or(Refusal::UnknownShard)?;
                Some(Response::LogPath(self.context.ledger.prove_head(&shard, sequence, later_sequence)))
            }
            Request::Age { shard, min_age } => {
                self.find_shard(&shard, &KeyRange::full())?;
                Some(Response::Age {
                    counter: self.ages.find_counter(&shard, min_age),
                    is_uninterrupted: self.ages.is_uninterrupted(&shard, min_age),
                })
            }
            Request::Routes { shard, range } => Some(Response::Routes(
                self.context.shard_registry.list_descendants(&shard, &range, MAX_ROUTE_SUCCESSIONS),
            )),
            Request::NewRoutes(shards) => {
                let mut successions = Vec::new();
                for id in shards.iter().take(MAX_ROUTE_SUCCESSIONS) {
                    let limit = MAX_NEW_ROUTE_SUCCESSIONS - successions.len();
                    successions.extend(self.context.shard_registry.list_descendants(
                        id,
                        &KeyRange::full(),
                        limit,
                    ));
                }
                Some(Response::Routes(successions))
            }
            Request::Membership(digest) => {
                Some(Response::Membership(self.gossip.list_missing_updates(&self.context, &digest)))
            }
            Request::PublishMembership(updates) => {
                self.schedule_publication(token, principal.lab(), updates)?;
                None
            }
            Request::LockMembership { token: lock_token, action } => {
                self.handle_lock_request(token, principal, lock_token, action)?
            }
            Request::ReportHead(head) => {
                let response = Response::Evidence(self.compare_head(&head).into_iter().collect());
                self.acknowledge_head(token, principal.lab(), &head, response);
                None
            }
            Request::ReportEvidence(evidence) => {
                self.gossip.publish_evidence(&mut self.context, evidence).map_err(refuse_as_invalid)?;
                Some(Response::Done)
            }
            Request::ListEvidence => Some(Response::Evidence(self.gossip.list_evidence_page(
                &mut self.context,
                &[],
                MAX_EVIDENCE_LIST_BYTES,
            ))),
            Request::MissingEvidence(ids) => Some(Response::Evidence(self.gossip.list_evidence_page(
                &mut self.context,
                &ids,
                wire::EVIDENCE_PAGE_BYTES,
            ))),
            Request::Deliver(commit) => {
                let response =
                    self.deliver_commit(principal.lab(), &commit).unwrap_or_else(Response::Refused);
                self.acknowledge_head(token, principal.lab(), &commit.head, response);
                None
            }
            Request::Split { shard, key } => {
                membership.authorize_admin(principal).map_err(deny_permission)?;
                let (local, context, _) = self.find_owned_shard(principal, &shard, None)?;
                local.request_split(context, key)?;
                self.wait_for_seal(shard, token, true);
                None
            }
            Request::DivideGroup { shard } => {
                membership.authorize_admin(principal).map_err(deny_permission)?;
                let (local, context, _) = self.find_owned_shard(principal, &shard, None)?;
                local.require_writer_role(context)?;
                let group_id = local.descriptor().slot.id;
                self.balancer.request_division(group_id);
                Some(Response::Done)
            }
            Request::AcceptLoss { shard } => {
                membership.authorize_admin(principal).map_err(deny_permission)?;
                let (local, context, _) = self.find_owned_shard(principal, &shard, None)?;
                require_membership_check(context, local.descriptor())?;
                local.request_acceptance(context)?;
                self.wait_for_seal(shard, token, false);
                None
            }
            Request::Resume { shard, policy } => {
                membership.authorize_admin(principal).map_err(deny_permission)?;
                let (local, context, _) = self.find_owned_shard(principal, &shard, None)?;
                // Only these policies can abandon a saved write.
                if !matches!(policy, ResumePolicy::Lossless) {
                    require_membership_check(context, local.descriptor())?;
                }
                local.handle_resume(context, token, policy);
                None
            }
            Request::ProbeMembers { shard, suspect } => {
                self.probe_members(principal, &shard, suspect)?;
                Some(Response::Done)
            }
            Request::ReportUnreachableWriter { shard, suspect } => {
                let (local, context, _) = self.find_owned_shard(principal, &shard, None)?;
                local.handle_unreachable_writer(context, suspect);
                Some(Response::Done)
            }
            Request::UploadStatus { uploader_id } => {
                Some(Response::UploadStatus(self.poll_upload_status(principal, uploader_id)?))
            }
            Request::Status => Some(Response::Status(Box::new(self.get_status()))),
            Request::Service { name, .. } => {
                return Err(Refusal::Invalid(format!("the node runs no service named {name:?}")));
            }
        })
    }

    /// A key ring that this node has missed can make the data key valid, so the client repeats the write until a
    /// membership check has ended.
    fn refuse_unauthorized_write(
        &mut self,
        principal: &Principal,
        write: &WriteRequest,
        error: AccessError,
    ) -> Refusal {
        if !matches!(error, AccessError::UnknownDataKey | AccessError::DivergentKeyRings) {
            return deny_permission(error);
        }
        match self.find_owned_shard(principal, &write.shard, Some(&write.key)) {
            Ok((local, context, gossip)) => {
                let is_current = context.poll_membership_check(local.descriptor());
                gossip.send_membership_checks(context);
                if is_current { deny_permission(error) } else { Refusal::CatchingUp }
            }
            Err(refusal) => refusal,
        }
    }

    /// A failover that follows needs no further timeout, and finds the connections to the replicas open.
    fn probe_members(&mut self, principal: &Principal, id: &ShardId, writer: NodeId) -> Result<(), Refusal> {
        let context = &mut self.context;
        let descriptor = &context.shard_registry.get_shard(id).ok_or(Refusal::UnknownShard)?.descriptor;
        if [principal.lab(), context.me.node.lab] != [descriptor.owner; 2] {
            return Err(deny_permission("only the owner's lab can request probes of a shard's members"));
        }
        let writers = context.membership.list_writers(descriptor).into_iter().enumerate();
        let writers = writers
            .filter_map(|(index, node)| (index < MAX_PROBED_WRITERS || node == writer).then_some(node));
        for node in writers.chain(descriptor.replicas.map(|replica| replica.node)) {
            context.probe_node_with_urgency(node, Urgency::Background);
        }
        Ok(())
    }

    fn find_shard(
        &mut self,
        id: &ShardId,
        range: &KeyRange,
    ) -> Result<(&mut LocalShard, &mut Context, &mut Gossip), Refusal> {
        if range.end.iter().chain([&range.start]).any(|bound| bound.len() > MAX_RANGE_BOUND_BYTES) {
            return Err(Refusal::Invalid(format!(
                "a bound of the range exceeds {MAX_RANGE_BOUND_BYTES} bytes"
            )));
        }
        if let Some(local) = self.shards.get_mut(id) {
            return Ok((local, &mut self.context, &mut self.gossip));
        }
        let successions = self.context.shard_registry.list_descendants(id, range, MAX_REDIRECT_SUCCESSIONS);
        Err(if successions.is_empty() { Refusal::UnknownShard } else { Refusal::Moved(successions) })
    }

    fn find_voting_shard(
        &mut self,
        principal: &Principal,
        id: &ShardId,
        range: &KeyRange,
    ) -> Result<(&LocalShard, &Context), Refusal> {
        let (local, context, _) = self.find_shard(id, range)?;
        context
            .membership
            .authorize_vote(principal, &local.descriptor().owner, range)
            .map_err(deny_permission)?;
        Ok((local, context))
    }

    /// Returns a shard of the caller's lab, which must be this node's lab, and opens it if necessary.
    /// The refusal for a sealed shard leads to the successor that holds `key`.
    fn find_owned_shard(
        &mut self,
        principal: &Principal,
        id: &ShardId,
        key: Option<&Key>,
    ) -> Result<(&mut LocalShard, &mut Context, &mut Gossip), Refusal> {
        let open_shard = self.shards.get(id).map(|local| local.shard.clone());
        let shard =
            open_shard.or_else(|| self.context.shard_registry.get_shard(id)).ok_or(Refusal::UnknownShard)?;
        if shard.descriptor.owner != principal.lab() {
            return Err(deny_permission("only the owner's lab can change a shard"));
        }
        if shard.descriptor.owner != self.context.me.node.lab {
            return Err(Refusal::NotWriter { hint: None });
        }
        if !self.context.shard_registry.is_sealed(id) {
            self.open_shard(&shard);
        } else if let Some(key) = key {
            return self.find_shard(id, &KeyRange::point(key.as_bytes()));
        }
        self.find_shard(id, &shard.descriptor.range)
    }

    fn deliver_commit(&mut self, sender: LabId, commit: &Arc<Commit>) -> Result<Response, Refusal> {
        if let Some(evidence) = self.compare_head(&commit.head) {
            return Err(Refusal::Forked(evidence));
        }
        self.dirty.insert(commit.head.shard);
        let (local, context, gossip) = self.find_shard(&commit.head.shard, &KeyRange::full())?;
        let result = local.handle_commit(context, gossip, sender, commit.clone());
        result.inspect_err(|_| context.counters.rejected_commits += 1).map_err(refuse_as_invalid)?;
        if local.has_head(context, &commit.head) { Ok(Response::Done) } else { Err(Refusal::CatchingUp) }
    }
}

/// Refuses a request that may come from a revoked key, unless too few replicas remain to tell. The client repeats it.
fn require_membership_check(context: &mut Context, descriptor: &Descriptor) -> Result<(), Refusal> {
    let is_possible = context.checks_all_writes()
        && REPLICA_COUNT - context.count_retired_replicas(descriptor) + 1 >= QUORUM_SIZE;
    if is_possible && !context.poll_membership_check(descriptor) { Err(Refusal::CatchingUp) } else { Ok(()) }
}

fn deny_permission(reason: impl Display) -> Refusal {
    Refusal::PermissionDenied(reason.to_string())
}

fn refuse_as_invalid(reason: impl Display) -> Refusal {
    Refusal::Invalid(reason.to_string())
}
