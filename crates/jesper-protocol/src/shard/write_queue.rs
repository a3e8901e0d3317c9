//! Admits writes on a node of the owner, and selects the next commit's mutations: it applies each
//! request id once and checks conditions against the last head.

use std::collections::VecDeque;

use foldhash::{HashSet, HashSetExt};
use jesper_store::{PrefetchStep, ReadAccount, ReadError, ReadTicket, StoreError};
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    wire::*,
    *,
};

use super::{
    LocalShard,
    quota::measure_growth,
    retries::{ChainSearch, answer_retry_after_read_error},
};
use crate::{SECOND, context::Context, gossip::Gossip};

const MAX_QUEUE_LENGTH: usize = 8192;
/// The limit for a node's queued and uncertified writes.
const MAX_PENDING_WRITE_BYTES: usize = 128 << 20;
pub(crate) const MAX_COMMIT_MUTATIONS: usize = 1024;
const MAX_COMMIT_BYTES: usize = 2 << 20;
const MAX_TICK_BYTES: usize = 256 << 10;
/// A writer probes its replicas once a write has waited this long for the membership check.
const CHECK_PROBE_DELAY: u64 = 400 * crate::MILLISECOND;
const FAILOVER_TIMEOUT: u64 = 3 * SECOND;
const NO_QUORUM_TIMEOUT: u64 = SECOND / 2;
/// Refusing a write that is merely slow makes its client send the value again, which adds to an overload.
const SLOW_WRITE_TIMEOUT: u64 = 20 * SECOND;

#[derive(Default)]
pub(super) struct WriteQueue(VecDeque<QueuedWrite>);

struct QueuedWrite {
    token: u64,
    mutation: Mutation,
    condition: Condition,
    searched_counter: Option<RecordCounter>,
    /// The answer if the write turns out to raise its key's charge.
    growth_refusal: Option<Box<Refusal>>,
    received_at: Timestamp,
    /// The generation of the membership that has authorized the write.
    membership_generation: u64,
    /// The number of revoked keys of the own lab in that membership.
    revoked_key_count: usize,
    /// Loads the key's record.
    ticket: Option<ReadTicket>,
}

impl QueuedWrite {
    /// An answer to a request that followed the write covers it, however late that answer is.
    fn awaits_membership(&self, check_expiry: Timestamp) -> bool {
        self.received_at >= check_expiry
    }

    /// A cancellation needs an old request id, and is harmless even if that id has already been applied.
    fn is_exempt_from(&self, refusal: &Refusal) -> bool {
        matches!(refusal, Refusal::OutcomeUnknown(_))
            && self.condition.is_cancellation(&self.mutation.operation)
    }
}

impl WriteQueue {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether a write waits neither for the disk nor for the membership check.
    pub fn has_ready_write(&self, check_expiry: Timestamp) -> bool {
        let mut checked_writes = self.0.iter().take_while(|write| !write.awaits_membership(check_expiry));
        checked_writes.any(|write| !ReadTicket::is_pending(&write.ticket))
    }

    /// Returns whether the oldest write arrived at least `duration` ago.
    pub fn has_waited(&self, context: &Context, duration: u64) -> bool {
        self.0.front().is_some_and(|write| context.has_elapsed(write.received_at, duration))
    }

    pub fn list_request_ids(&self) -> impl Iterator<Item = RequestId> {
        self.0.iter().map(|write| write.mutation.request_id)
    }

    /// Returns whether the queue is so large that sharing a tick would save little.
    pub fn has_full_commit(&self) -> bool {
        self.0.len() >= MAX_COMMIT_MUTATIONS
            || self.0.iter().map(|write| write.mutation.count_bytes()).sum::<usize>() >= MAX_TICK_BYTES
    }

    pub fn refuse_all(&mut self, context: &mut Context, refusal: &Refusal) {
        while let Some(write) = self.pop_write(context) {
            context.send_refusal(write.token, refusal.clone());
        }
    }

    fn awaits_membership(&self, check_expiry: Timestamp) -> bool {
        self.0.iter().any(|write| write.awaits_membership(check_expiry))
    }

    fn find_pending_ticket(&self, key: &Key) -> Option<ReadTicket> {
        self.0
            .iter()
            .rfind(|write| ReadTicket::is_pending(&write.ticket) && write.mutation.key == *key)?
            .ticket
            .clone()
    }

    fn pop_write(&mut self, context: &mut Context) -> Option<QueuedWrite> {
        self.0
            .pop_front()
            .inspect(|write| context.budgets.pending_write_bytes -= write.mutation.count_bytes())
    }
}

impl LocalShard {
    pub fn handle_write(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        token: u64,
        author: PublicKey,
        request: WriteRequest,
    ) -> Result<(), Refusal> {
        let WriteRequest { key, operation, request_id, condition, searched_counter, .. } = request;
        let mutation = Mutation { key, operation, author, request_id };
        let byte_count = mutation.count_bytes();
        if !self.descriptor().range.contains(mutation.key.as_bytes()) {
            return Err(Refusal::Invalid("the key lies outside the shard".into()));
        }
        if let Some(refusal) = self.get_stop_refusal(context) {
            return Err(refusal);
        }
        // A refusal for this node's own disk would keep the client from the node that has taken over.
        if let Some(delegate) = self.get_takeover_delegate(context).filter(|_| !self.role.is_writer()) {
            return Err(Refusal::NotWriter { hint: Some(delegate) });
        }
        context.budgets.unsynced_commits.remove_durable_commits(context.ledger.durable_position());
        if self.queue.0.len() >= MAX_QUEUE_LENGTH
            || context.budgets.unsynced_commits.is_full()
            || context.budgets.pending_write_bytes + byte_count > MAX_PENDING_WRITE_BYTES
        {
            return Err(Refusal::Overloaded { retry_after_ms: 100 });
        }
        let growth_refusal = match self.check_growth(context, gossip, &mutation) {
            Err(refusal) if !mutation.value().is_empty() => return Err(refusal),
            result => result.err().map(Box::new),
        };
        context.budgets.pending_write_bytes += byte_count;
        context.commit_clock.record_write(context.now);
        self.write_load.record_write(context, mutation.key.as_bytes(), byte_count);
        // Sharing a ticket keeps the writes of one key in order.
        let ticket = context.ledger.is_cache_cold().then(|| {
            self.queue
                .find_pending_ticket(&mutation.key)
                .or_else(|| self.prefetch_replaced_records(context, std::slice::from_ref(&mutation)))
        });
        context.poll_membership_check(self.descriptor());
        gossip.send_membership_checks(context);
        self.queue.0.push_back(QueuedWrite {
            ticket: ticket.flatten(),
            token,
            mutation,
            condition,
            searched_counter,
            growth_refusal,
            received_at: context.now,
            membership_generation: context.membership.generation(),
            revoked_key_count: context.count_own_revoked_keys(),
        });
        Ok(())
    }

    /// A revocation also applies to the writes that are queued when it arrives.
    fn reauthorize_write(&self, context: &Context, write: &QueuedWrite) -> Result<(), Refusal> {
        let (membership, mutation) = (&context.membership, &write.mutation);
        if membership.generation() == write.membership_generation {
            return Ok(());
        }
        let deny_write = |error: AccessError| Refusal::PermissionDenied(error.to_string());
        let principal =
            membership.authenticate(self.descriptor().owner, mutation.author).map_err(deny_write)?;
        membership.authorize_write(&principal, &mutation.key, &mutation.operation).map_err(deny_write)?;
        // A node writes on behalf of a job's submitter, and repeats the write only if that key is still valid.
        if principal.node().is_some() && context.count_own_revoked_keys() != write.revoked_key_count {
            return Err(Refusal::CatchingUp);
        }
        Ok(())
    }

    /// Returns a ticket if a record that `mutations` replace is outside the page cache.
    pub fn prefetch_replaced_records(
        &self,
        context: &mut Context,
        mutations: &[Mutation],
    ) -> Option<ReadTicket> {
        context.ledger.begin_deferral();
        for mutation in mutations.iter().take(MAX_COMMIT_MUTATIONS) {
            context.ledger.prefetch_key(&self.shard.id, mutation.key.as_bytes(), |_| PrefetchStep::Stop);
        }
        context.ledger.end_deferral(ReadAccount::Commit(self.descriptor().owner), Some(self.shard.id))
    }

    /// Removes the next commit's mutations from the queue, and answers the writes that need no commit.
    pub(super) fn select_mutations(&mut self, context: &mut Context) -> (Vec<u64>, Vec<Mutation>) {
        let (mut tokens, mut mutations) = (Vec::new(), Vec::<Mutation>::new());
        let mut deferred = Vec::new();
        let mut byte_count = 0;
        let mut key_hashes = HashSet::with_capacity(self.queue.0.len().min(MAX_COMMIT_MUTATIONS));
        let mut request_ids = HashSet::with_capacity(key_hashes.capacity());
        let mut search = self
            .role
            .as_writer_mut()
            .map(|writer| std::mem::take(&mut writer.recent_requests.chain_search))
            .unwrap_or_default();
        let last_timestamp = self.get_state(context).last_head().map_or(0, |head| head.timestamp);
        // The queue can hold far more than the reserves of replicas that have filled since it admitted a write.
        let space_refusal = self.check_replica_space(context).err();
        let check_expiry = context.get_membership_check_expiry(self.descriptor());
        while mutations.len() < MAX_COMMIT_MUTATIONS
            && self.queue.0.front().is_some_and(|write| !write.awaits_membership(check_expiry))
            && byte_count < MAX_COMMIT_BYTES
            && let Some(mut write) = self.queue.pop_write(context)
        {
            if let Some(refusal) = &space_refusal {
                write.growth_refusal.get_or_insert_with(|| Box::new(refusal.clone()));
            }
            if ReadTicket::is_pending(&write.ticket) {
                deferred.push(write);
                continue;
            }
            let mutation = &write.mutation;
            let key_hash =
                std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::default(), &mutation.key);
            let may_be_retry = self
                .role
                .as_writer()
                .is_none_or(|writer| writer.recent_requests.may_contain(&mutation.request_id));
            let is_write_once = matches!(mutation.key.namespace(), RECEIPTS_NAMESPACE | SNAPSHOTS_NAMESPACE);
            let is_conditional =
                is_write_once || write.condition != Condition::Always || write.growth_refusal.is_some();
            let response = if let Err(refusal) = self.reauthorize_write(context, &write) {
                Some(Response::Refused(refusal))
            } else if let Err(refusal) = context.peers.clocks.check_request_id(
                mutation.request_id,
                context.get_wall_time(),
                last_timestamp,
            ) && !write.is_exempt_from(&refusal)
            {
                Some(Response::Refused(refusal))
            } else if !may_be_retry && !is_conditional {
                None
            } else if request_ids.contains(&mutation.request_id)
                || (is_conditional && key_hashes.contains(&key_hash))
            {
                // The check needs the result of an earlier mutation in this commit.
                deferred.push(write);
                continue;
            } else {
                self.check_write(context, &write, may_be_retry.then_some(&mut search), is_write_once)
                    .unwrap_or_else(|error| {
                        Some(Response::Refused(Refusal::Unavailable(format!(
                            "the writer cannot read its index: {error}"
                        ))))
                    })
            };
            if let Some(response) = response {
                context.send_reply(write.token, response);
                continue;
            }
            if let Some(writer) = self.role.as_writer_mut() {
                writer.recent_requests.insert(mutation.request_id);
            }
            key_hashes.insert(key_hash);
            request_ids.insert(mutation.request_id);
            byte_count += mutation.count_bytes();
            tokens.push(write.token);
            mutations.push(write.mutation);
        }
        if let Some(writer) = self.role.as_writer_mut() {
            writer.recent_requests.chain_search = search;
        }
        for write in deferred.into_iter().rev() {
            context.budgets.pending_write_bytes += write.mutation.count_bytes();
            self.queue.0.push_front(write);
        }
        (tokens, mutations)
    }

    pub(super) fn tick_queue(&mut self, context: &mut Context) {
        if !self.queue.is_empty()
            && self.queue.awaits_membership(context.get_membership_check_expiry(self.descriptor()))
        {
            context.poll_membership_check(self.descriptor());
            // No commit stalls meanwhile, so nothing else shows the writer that it must refuse or ask for a takeover.
            if self.role.is_writer() && self.queue.has_waited(context, CHECK_PROBE_DELAY) {
                self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
            }
        }
        while self.queue.0.front().is_some_and(|write| self.has_expired(context, write))
            && let Some(write) = self.queue.pop_write(context)
        {
            context.send_refusal(write.token, Refusal::Unavailable(self.describe_missing_quorum(context)));
        }
    }

    fn has_expired(&self, context: &Context, write: &QueuedWrite) -> bool {
        // Commits pass a write that waits for the disk, so their certificates are no progress for it.
        let writer = self.role.as_writer().filter(|_| !ReadTicket::is_pending(&write.ticket));
        let waiting_since = write.received_at.max(writer.map_or(0, |writer| writer.pipeline.certified_at()));
        context.has_elapsed(waiting_since, self.get_write_timeout(context))
    }

    /// Returns how long a write may stay queued, and how long it may stay uncertified.
    pub(super) fn get_write_timeout(&self, context: &Context) -> u64 {
        match (self.role.is_writer(), self.count_writable_replicas(context)) {
            (true, replica_count) if replica_count + 1 >= QUORUM_SIZE => SLOW_WRITE_TIMEOUT,
            (false, QUORUM_SIZE..) => FAILOVER_TIMEOUT,
            _ => NO_QUORUM_TIMEOUT,
        }
    }

    pub(super) fn describe_missing_quorum(&self, context: &Context) -> String {
        if let Some(wait) = context.get_remaining_lease_wait(self.descriptor()).filter(|wait| *wait > 0) {
            return format!(
                "the shard's repair starts in {} s, once its retired replicas cannot be serving any more",
                wait.div_ceil(crate::SECOND)
            );
        }
        let states = self.descriptor().replicas.map(|replica| {
            let state = match (context.is_down(&replica.node), self.reports.has_full_disk(&replica)) {
                (true, _) => "is unreachable",
                (false, true) => "has a full disk",
                (false, false) => "is reachable",
            };
            format!("{} {state}", context.membership.get_node_name(&replica.node))
        });
        format!("the shard has no quorum: {}", states.join(", "))
    }

    /// Returns the response if the chain whose latest header is `latest` may hold the request of `write`.
    fn search_for_request(
        &self,
        context: &Context,
        write: &QueuedWrite,
        search: &mut ChainSearch,
        latest: &RecordHeader,
    ) -> Result<Option<Response>, ReadError> {
        let (id, searched_counter) = (write.mutation.request_id, write.searched_counter);
        let result = context.ledger.find_record(&self.shard.id, &latest.key).and_then(|stored| {
            stored.map_or(Ok(None), |stored| search.answer_retry(context, stored, id, searched_counter))
        });
        match result {
            Err(ReadError::Store(StoreError::Io(_))) if self.can_read_history(context, &write.mutation) => {
                Ok(answer_retry_after_read_error(context, &self.shard.id, latest, id, searched_counter))
            }
            result => result,
        }
    }

    /// Returns whether the author of `mutation` may read its key. Otherwise a conflict would end the write.
    fn can_read_history(&self, context: &Context, mutation: &Mutation) -> bool {
        let (owner, range) = (self.descriptor().owner, KeyRange::point(mutation.key.as_bytes()));
        let principal = context.membership.authenticate(owner, mutation.author);
        principal.is_ok_and(|principal| context.membership.authorize_read(&principal, &owner, &range).is_ok())
    }

    /// Returns the response if `write` must not be applied.
    fn check_write(
        &self,
        context: &Context,
        write: &QueuedWrite,
        retry_search: Option<&mut ChainSearch>,
        is_write_once: bool,
    ) -> Result<Option<Response>, ReadError> {
        let mutation = &write.mutation;
        let current = context.ledger.find_header(&self.shard.id, &mutation.key)?;
        let header = current.as_ref();
        let is_occupied =
            is_write_once && header.is_some() && matches!(mutation.operation, Operation::Put { .. });
        let conflict = (is_occupied || !write.condition.is_met(header))
            .then(|| header.map_or(0, |header| header.version));
        if let Some(search) = retry_search
            && is_enforced(Rule::DeduplicateRequests)
            && let Some(latest) = header.filter(|header| header.timestamp >= mutation.request_id.created_at)
            && let Some(response) = self.search_for_request(context, write, search, latest)?
        {
            return Ok(Some(response));
        }
        if let Some(version) = conflict {
            return Ok(Some(Response::Conflict { version }));
        }
        if let Some(refusal) = &write.growth_refusal
            && measure_growth(self.get_log(context), std::slice::from_ref(mutation))? > 0
        {
            return Ok(Some(Response::Refused(Refusal::clone(refusal))));
        }
        Ok(self
            .validate_work_receipt(context, mutation)
            .err()
            .map(|error| Response::Refused(Refusal::Invalid(error.to_string()))))
    }
}
