//! The writer's part of a put. [`LocalShard::stage_commit`] takes it from the write queue, [`LocalShard::publish_commit`]
//! sends the signed commit and adds it to the [`CommitPipeline`], and [`LocalShard::certify_commits`] answers the client.
//! This state lives in memory only, so a term never outlives the process that started it.

use std::sync::Arc;

use jesper_store::{CommitError, ExpiryWalks, StagedCommit};
use jesper_types::{wire::*, *};

use super::{
    LocalShard,
    commit_pipeline::{CommitPipeline, PendingCommit},
    former_writers::LatestRemoval,
    handover::DeferredPrepare,
    read_barriers::ReadBarriers,
    receipt_confirmation::request_receipt_confirmations,
    receipt_set::ReceiptSet,
    reconfiguration::Reconfiguration,
    retries::RecentRequests,
    role::Role,
};
use crate::{
    MILLISECOND,
    context::Context,
    message::{CertificateNotice, PeerMessage, ShardMessage},
    peer_latency::MAX_TIMED_COMMIT_BYTES,
    work_shares::CONTINUATION_DELAY,
};

/// The first writes after a term start or a seal have already waited for that, so they wait for no tick.
const UNPACED_START_DURATION: u64 = 30 * MILLISECOND;

pub(super) struct Writer {
    pub term: Term,
    pub started_at: Timestamp,
    pub recent_requests: RecentRequests,
    pub reconfiguration: Reconfiguration,
    /// Updates since this writer started.
    pub update_count: u64,
    pub latest_removal: LatestRemoval,
    pub deferred_prepare: Option<DeferredPrepare>,
    pub read_barriers: ReadBarriers,
    pub pipeline: CommitPipeline,
    /// The next commit with its tokens, while its expiries need further steps.
    unfinished_commit: Option<(CommitBody, Vec<u64>, ExpiryWalks)>,
}

/// A commit whose head awaits the node's batch signature.
pub(crate) struct UnsignedCommit {
    pub staged: StagedCommit,
    body: CommitBody,
    tokens: Vec<u64>,
    is_in_tick: bool,
}

impl Writer {
    pub fn get_required_count(&self) -> usize {
        self.pipeline.get_required_count()
    }

    pub fn has_commits_in_flight(&self) -> bool {
        !self.pipeline.is_empty()
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        self.pipeline.is_stalled(context.now)
    }

    pub fn has_waited_for_certificate(&self, context: &Context, duration: u64) -> bool {
        self.pipeline.has_waited_for_certificate(context.now, duration)
    }
}

impl LocalShard {
    pub fn start_writer(&mut self, context: &mut Context, term: Term) {
        self.cancel_fetch(context);
        self.tail.reported_receipts = None;
        self.role = Role::Writer(Box::new(Writer {
            term,
            started_at: context.now,
            recent_requests: RecentRequests::new(
                self.get_state(context).last_head().map_or(0, |head| head.timestamp),
            ),
            reconfiguration: Reconfiguration::default(),
            update_count: 0,
            latest_removal: LatestRemoval::new(context.now),
            pipeline: CommitPipeline::new(context.now),
            unfinished_commit: None,
            deferred_prepare: None,
            read_barriers: ReadBarriers::default(),
        }));
    }

    pub fn get_writer_term(&self) -> Option<Term> {
        self.role.as_writer().map(|writer| writer.term)
    }

    /// Records that four replicas are far from full, so that the commits in flight need not fit in their reserves.
    pub fn record_ample_space(&mut self, now: Timestamp) {
        self.role.as_writer_mut().into_iter().for_each(|writer| writer.pipeline.record_ample_space(now));
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.queue.is_empty()
            || self.role.as_writer().is_some_and(|writer| {
                writer.unfinished_commit.is_some() || writer.pipeline.has_unanswered_writes()
            })
    }

    /// Returns when the writer must next send a commit or a certificate, or end a handover, without further input.
    pub fn get_commit_deadline(&self, context: &Context) -> Option<Timestamp> {
        let writer = self.role.as_writer()?;
        let commit_time = if let Some(prepare) = &writer.deferred_prepare {
            Some(prepare.get_deadline())
        } else if writer.unfinished_commit.is_some() {
            Some(context.now + CONTINUATION_DELAY)
        } else {
            let times = self.get_write_time(context).into_iter().chain(self.get_barrier_time(context));
            times.min().filter(|_| self.can_commit(context))
        };
        commit_time.into_iter().chain(writer.pipeline.get_certificate_deadline()).min()
    }

    pub(super) fn get_tick_time(&self, context: &Context) -> Timestamp {
        context.commit_clock.get_tick_time(context.now)
    }

    fn get_write_time(&self, context: &Context) -> Option<Timestamp> {
        let is_new_writer = !context.has_elapsed(self.role.as_writer()?.started_at, UNPACED_START_DURATION);
        let get_time = || {
            if is_new_writer || self.queue.has_full_commit() {
                context.now
            } else {
                self.get_tick_time(context)
            }
        };
        let is_ready = !self.queue.is_empty()
            && self.queue.has_ready_write(context.get_membership_check_expiry(self.descriptor()));
        is_ready.then(get_time)
    }

    /// Sends the latest certificate, unless a commit has carried it.
    pub fn send_unsent_certificate(&mut self, context: &mut Context) {
        if let Some(notice) =
            self.role.as_writer_mut().and_then(|writer| writer.pipeline.take_unsent_certificate())
        {
            let deferred = context.select_deferred_replicas(self.descriptor());
            let message = PeerMessage::Shard(self.shard.id, ShardMessage::Certificate(notice));
            context.send_to_replicas(self.descriptor(), &message, deferred);
        }
    }

    /// Sends the latest certificate to the replicas whose reads wait for it, unless the next tick will carry it.
    pub fn send_awaited_certificate(&mut self, context: &mut Context) {
        let Some(writer) = self.role.as_writer_mut() else { return };
        let Some((notice, recipients)) = writer.pipeline.poll_awaited_certificate(context.now) else {
            return;
        };
        for (replica, _) in
            self.descriptor().replicas.iter().zip(recipients).filter(|(_, is_recipient)| *is_recipient)
        {
            self.send_message(context, replica.node, ShardMessage::Certificate(notice.clone()));
        }
    }

    /// Returns the next commit of this node as candidate or writer, if one is due.
    pub fn stage_commit(&mut self, context: &mut Context) -> Option<UnsignedCommit> {
        if let Some(body) = self.advance_candidate(context) {
            return self.stage_body(context, body, Vec::new(), ExpiryWalks::default());
        }
        if !self.can_commit(context) {
            return None;
        }
        if let Some((body, tokens, walks)) = self.role.as_writer_mut()?.unfinished_commit.take() {
            return self.stage_body(context, body, tokens, walks);
        }
        if let Some(seal) = self.advance_reconfiguration(context) {
            return self.stage_body(context, CommitBody::Seal(seal), Vec::new(), ExpiryWalks::default());
        }
        let [is_write_due, is_barrier_due] = [self.get_write_time(context), self.get_barrier_time(context)]
            .map(|time| time.is_some_and(|time| time <= context.now));
        let is_tick = self.get_tick_time(context) == context.now;
        // A barrier follows the tick's write at once, so it costs the writes no tick.
        let barriers = &mut self.role.as_writer_mut()?.read_barriers;
        let (body, tokens, is_in_tick) = if is_barrier_due && (!is_write_due || barriers.has_missed_tick()) {
            (self.build_read_barrier(context)?, Vec::new(), is_tick)
        } else {
            is_write_due.then(|| barriers.record_write_commit())?;
            // A full commit takes longer, so the next tick must not wait for it.
            let is_in_tick = is_tick && !self.queue.has_full_commit();
            let (tokens, mutations) = self.select_mutations(context);
            (CommitBody::Write(mutations), tokens, is_in_tick)
        };
        Some(UnsignedCommit { is_in_tick, ..self.stage_body(context, body, tokens, ExpiryWalks::default())? })
    }

    /// Appends the signed commit and sends it to the replicas and learners.
    pub fn publish_commit(&mut self, context: &mut Context, unsigned: UnsignedCommit, signature: Signature) {
        let UnsignedCommit { staged, body, tokens, is_in_tick } = unsigned;
        if is_in_tick {
            context.commit_clock.record_tick_commit(self.descriptor().slot.id, context.now);
        }
        let commit = Arc::new(Commit { head: Signed { payload: staged.head.clone(), signature }, body });
        let sequence = commit.head.counter.sequence;
        let batch = context.ledger.append_staged(staged, &commit);
        let sync_delays = self.grant_sync_delays(context, is_in_tick);
        self.receipt_last_head(context);
        let required_count = match &commit.body {
            CommitBody::Seal(Seal { forced: Some(forced), .. }) => {
                forced.list_remaining(self.descriptor(), &context.membership, &context.verifier).len()
            }
            _ => get_required_receipt_count(),
        };
        let learners = self.list_learners();
        let deferred =
            context.select_deferred_replicas(self.descriptor()).map(|is_deferred| is_deferred && is_in_tick);
        let writer = self.role.as_writer_mut().expect("a staged commit is published before any other input");
        let certificate = writer.pipeline.take_unsent_certificate();
        let (byte_count, head_hash) = (commit.count_bytes(), commit.head.compute_hash());
        let message = ShardMessage::Append { commit: commit.clone(), certificate, sync_delays };
        writer.pipeline.push_commit(PendingCommit {
            commit,
            head_hash,
            batch,
            tokens,
            receipts: ReceiptSet::default(),
            comparison_nonces: self.comparison_nonces.replicas,
            required_count,
            byte_count,
            signed_at: context.now,
            is_in_tick,
        });
        context.budgets.pending_write_bytes += byte_count;
        context.budgets.unsynced_commits.remove_durable_commits(context.ledger.durable_position());
        context.budgets.unsynced_commits.record_commit(context.ledger.appended_position(), byte_count);
        context.counters.signed_commits += 1;
        for (replica, is_deferred) in self.descriptor().replicas.iter().zip(deferred) {
            if byte_count < MAX_TIMED_COMMIT_BYTES && !is_deferred {
                context.peers.latencies.record_commit(replica.node, self.shard.id, sequence, context.now);
            }
        }
        context.send_to_replicas(
            self.descriptor(),
            &PeerMessage::Shard(self.shard.id, message.clone()),
            deferred,
        );
        for learner in learners.into_iter().filter(|learner| !self.descriptor().has_replica_node(learner)) {
            self.send_message(context, learner, message.clone());
        }
    }

    /// Adds the signatures that [`Self::certify_commits`] will verify.
    pub fn collect_receipt_claims(&self, context: &Context, claims: &mut Vec<Claim>) {
        if let Some(writer) = self.role.as_writer() {
            claims.extend(writer.pipeline.list_claims(self.descriptor(), &context.verifier));
        }
    }

    pub fn certify_commits(&mut self, context: &mut Context) {
        let Some(writer) = self.role.as_writer_mut() else { return };
        if let Some(certified) = writer.pipeline.build_certificate(&self.shard.descriptor, &context.verifier)
        {
            self.complete_commits(context, Arc::new(certified));
        }
        for pending in
            self.role.as_writer_mut().into_iter().flat_map(|writer| writer.pipeline.list_commits_mut())
        {
            let PendingCommit { commit, receipts, required_count, .. } = pending;
            request_receipt_confirmations(
                context,
                &self.shard,
                commit.head.counter,
                receipts,
                *required_count,
            );
        }
    }

    /// Uses a certificate that the replicas formed without the writer.
    pub(super) fn adopt_certificate(&mut self, context: &mut Context, certified: &Arc<CertifiedHead>) {
        if Some(certified.head.counter.term) == self.get_writer_term()
            && certified.head.counter.sequence >= self.get_settled_length(context)
            && certified.verify_quorum(self.descriptor(), &context.membership, &context.verifier).is_ok()
        {
            self.complete_commits(context, certified.clone());
        }
    }

    /// A receipt from a report has no `comparison_nonce`.
    pub(super) fn handle_receipt(
        &mut self,
        from: NodeId,
        counter: Counter,
        receipt: Receipt,
        comparison_nonce: Option<u64>,
    ) {
        if self.find_node_index(&from) == Some(usize::from(receipt.member_index))
            && let Some(writer) = self.role.as_writer_mut()
        {
            writer.pipeline.add_replica_receipt(counter, receipt, comparison_nonce);
        }
    }

    pub(super) fn handle_certificate_request(&mut self, context: &mut Context, from: NodeId, sequence: u64) {
        let Some(index) = self.find_node_index(&from) else {
            return;
        };
        if let Some(certified) =
            self.get_certified(context).filter(|certified| certified.head.counter.sequence >= sequence)
        {
            self.send_message(
                context,
                from,
                ShardMessage::Certificate(CertificateNotice::from(&**certified)),
            );
        } else if let Some(writer) = self.role.as_writer_mut() {
            writer.pipeline.add_certificate_request(index, sequence);
        }
    }

    pub(super) fn stop_writer(&mut self, context: &mut Context, reason: &str) {
        let Some(mut writer) = self.role.take_writer() else { return };
        writer.read_barriers.refuse_requests(context, &Refusal::NotWriter { hint: None }, |_| true);
        for token in writer.unfinished_commit.into_iter().flat_map(|(_, tokens, _)| tokens) {
            context.send_refusal(token, Refusal::NotWriter { hint: None });
        }
        for pending in writer.pipeline.into_commits() {
            context.budgets.pending_write_bytes -= pending.byte_count;
            pending
                .tokens
                .into_iter()
                .for_each(|token| context.send_refusal(token, Refusal::OutcomeUnknown(reason.into())));
        }
        self.delay_campaign(context);
    }

    pub(super) fn tick_writer(&mut self, context: &mut Context) {
        let timeout = self.role.is_writer().then(|| self.get_write_timeout(context));
        let Some((writer, timeout)) = self.role.as_writer_mut().zip(timeout) else { return };
        writer.recent_requests.handle_tick(context);
        let is_certificate_due = writer.pipeline.is_certificate_overdue(context.now) || context.is_stopping;
        if writer.pipeline.poll_retransmission(context.now) {
            for token in writer.pipeline.take_expired_tokens(context.now, timeout) {
                context.send_refusal(token, Refusal::OutcomeUnknown(self.describe_missing_quorum(context)));
            }
            // A probe makes a replica fetch what it lacks and repeat its last receipt.
            self.probe_members(context);
            self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
        }
        if is_certificate_due {
            self.send_unsent_certificate(context);
        }
        self.expire_barrier_requests(context);
        self.check_writer_term(context);
    }

    fn can_commit(&self, context: &Context) -> bool {
        self.role.as_writer().is_some_and(|writer| {
            writer.pipeline.has_capacity(context.now)
                && writer.deferred_prepare.is_none()
                && !self.is_sealed(context)
        })
    }

    /// Stages `body`, without the mutations that the ledger rejects.
    fn stage_body(
        &mut self,
        context: &mut Context,
        mut body: CommitBody,
        mut tokens: Vec<u64>,
        mut walks: ExpiryWalks,
    ) -> Option<UnsignedCommit> {
        let term = self.get_writer_term()?;
        // Only clients' clocks advance the timestamp, so a writer's wrong clock cannot expire their request ids.
        let previous = self.get_state(context).last_head().map_or(0, |head| head.timestamp);
        let timestamp =
            body.mutations().iter().map(|mutation| mutation.request_id.created_at).fold(previous, u64::max);
        while !matches!(body, CommitBody::Write(_)) || !tokens.is_empty() {
            let result = context.ledger.stage_commit_stepwise(
                &self.shard.id,
                term,
                context.me,
                timestamp,
                &body,
                &mut walks,
            );
            match (result, &mut body) {
                (Ok(staged), _) => return Some(UnsignedCommit { staged, body, tokens, is_in_tick: false }),
                (Err(CommitError::Mutation { index, reason }), CommitBody::Write(mutations)) => {
                    mutations.remove(index);
                    context.send_refusal(tokens.remove(index), Refusal::Invalid(reason));
                }
                (Err(error), _) if error.is_unfinished() => {
                    self.role.as_writer_mut()?.unfinished_commit = Some((body, tokens, walks));
                    break;
                }
                (Err(error), _) => {
                    tracing::warn!(shard = ?self.shard.id, %error, "the writer cannot build a commit");
                    tokens.into_iter().for_each(|token| {
                        context.send_refusal(token, Refusal::Unavailable(error.to_string()))
                    });
                    self.record_commit_failure(context);
                    self.stop_writer(context, "the writer cannot build a commit");
                    break;
                }
            }
        }
        None
    }

    fn complete_commits(&mut self, context: &mut Context, certified: Arc<CertifiedHead>) {
        let Some(writer) = self.role.as_writer_mut() else { return };
        context.outbox.deferred.record_certificate(self.shard.id, certified.head.counter.sequence);
        let (now, clock) = (context.now, &mut context.commit_clock);
        let completed = writer.pipeline.complete_commits(CertificateNotice::from(&*certified), now);
        for pending in completed.iter().filter(|pending| pending.is_in_tick) {
            clock.record_tick_certificate(pending.signed_at, pending.tokens.len(), now);
        }
        if let Some(last) = completed.last() {
            clock.record_certificate(self.shard.descriptor.slot.id, self.shard.id, now - last.signed_at);
        }
        let tick_time = clock.get_imminent_tick_time(now).filter(|_| certified.head.kind == HeadKind::Write);
        writer
            .pipeline
            .schedule_certificate(tick_time.unwrap_or(now), certified.head.kind == HeadKind::TermStart);
        let update_count: u64 = completed.iter().map(|pending| pending.batch.headers.len() as u64).sum();
        writer.update_count += update_count;
        completed.iter().for_each(|pending| writer.latest_removal.record_certified_commit(&pending.commit));
        context.counters.saved_updates += update_count;
        // A seal ends the writer, so its certificate cannot wait for the end of the flush.
        if certified.head.is_sealed() {
            self.send_awaited_certificate(context);
        }
        for PendingCommit { commit, batch, tokens, byte_count, .. } in completed {
            context.budgets.pending_write_bytes -= byte_count;
            let certificate = Arc::new(self.build_certificate(context, &certified, &commit.head));
            self.complete_read_barrier(context, &certificate);
            let batch_size = batch.headers.len() as u32;
            for (token, header) in tokens.into_iter().zip(batch.headers) {
                let path = batch.log.prove_inclusion(header.counter.index.into(), batch_size.into());
                let saved = SavedRecord {
                    record: BatchedRecord { header, batch_size, path },
                    certificate: certificate.clone(),
                };
                context.send_reply(token, Response::Saved(Box::new(saved)));
            }
        }
        self.apply_certificate(context, certified);
        self.complete_resume_requests(context);
    }
}
