//! The writer: pipelines commits, collects receipts and answers clients with certificates. Its state
//! lives in memory only, so a term never outlives the process that started it.

use std::{collections::VecDeque, sync::Arc};

use jesper_store::{AppliedBatch, CommitError, ExpiryWalks, StagedCommit};
use jesper_types::{wire::*, *};

use super::{
    LocalShard,
    former_writers::LatestRemoval,
    handover::DeferredPrepare,
    read_barriers::ReadBarriers,
    receipt_confirmation::request_receipt_confirmations,
    receipt_set::{ReceiptKind, ReceiptSet},
    reconfiguration::Reconfiguration,
    retries::RecentRequests,
    role::Role,
};
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{CertificateNotice, ShardMessage},
    peer_latency::MAX_TIMED_COMMIT_BYTES,
    work_shares::CONTINUATION_DELAY,
};

const MAX_PIPELINE_LENGTH: usize = 16;
/// A replica that fills must complete all commits in flight from its reserve of 8 MiB, or they block reads and purges.
const MAX_PIPELINE_BYTES: usize = (8 << 20) - (512 << 10);
/// The largest commit of values up to the 1 MiB of a chunk.
const MAX_CHUNK_COMMIT_BYTES: usize = 3 << 20;
const RETRANSMIT_INTERVAL: u64 = 400 * MILLISECOND;
const CERTIFICATE_DELAY: u64 = SECOND;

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
    pipeline: VecDeque<PendingCommit>,
    /// The next commit with its tokens, while its expiries need further steps.
    unfinished_commit: Option<(CommitBody, Vec<u64>, ExpiryWalks)>,
    /// A certificate that no message has carried yet, with the time at which it formed.
    unsent_certificate: Option<(CertificateNotice, Timestamp)>,
    /// Per replica, the sequence up to which its waiting reads need certificates at once.
    awaited_sequences: [Option<u64>; REPLICA_COUNT],
    retransmitted_at: Timestamp,
    /// A write's timeout restarts at each earlier commit's certificate, because a slow link carries them in turn.
    pub certified_at: Timestamp,
}

/// A commit whose head awaits the node's batch signature.
pub(crate) struct UnsignedCommit {
    pub staged: StagedCommit,
    body: CommitBody,
    tokens: Vec<u64>,
}

struct PendingCommit {
    commit: Arc<Commit>,
    head_hash: Hash,
    batch: AppliedBatch,
    tokens: Vec<u64>,
    /// Unverified until there are enough of them.
    receipts: ReceiptSet,
    /// The replicas' comparison nonces that were known at `signed_at`.
    comparison_nonces: [Option<u64>; REPLICA_COUNT],
    required_count: usize,
    byte_count: usize,
    signed_at: Timestamp,
}

impl Writer {
    pub fn find_receipts(&mut self, counter: Counter) -> Option<&mut ReceiptSet> {
        self.find_pending_commit(counter).map(|pending| &mut pending.receipts)
    }

    /// Returns the number of receipts that the next certificate needs. A forced seal needs fewer than four.
    pub fn get_required_count(&self) -> usize {
        self.pipeline.front().map_or(QUORUM_SIZE, |pending| pending.required_count)
    }

    pub fn has_commits_in_flight(&self) -> bool {
        !self.pipeline.is_empty()
    }

    pub fn is_stalled(&self, context: &Context) -> bool {
        self.has_waited_for_certificate(context, RETRANSMIT_INTERVAL)
    }

    /// Returns whether the oldest commit in flight was signed at least `duration` ago.
    pub fn has_waited_for_certificate(&self, context: &Context, duration: u64) -> bool {
        self.pipeline.front().is_some_and(|pending| context.has_elapsed(pending.signed_at, duration))
    }

    /// Returns the index of the last commit that has enough receipts.
    fn find_certifiable(&self) -> Option<usize> {
        self.pipeline.iter().rposition(|pending| pending.find_quorum().is_some())
    }

    fn find_pending_commit(&mut self, counter: Counter) -> Option<&mut PendingCommit> {
        self.pipeline.iter_mut().find(|pending| pending.commit.head.counter == counter)
    }
}

impl PendingCommit {
    fn find_quorum(&self) -> Option<impl Iterator<Item = &Receipt>> {
        self.receipts.find_quorum(self.required_count)
    }

    /// Returns the replicas' signatures in the quorum.
    fn list_signatures<'a>(
        &'a self,
        descriptor: &'a Descriptor,
    ) -> impl Iterator<Item = (ReceiptPayload, &'a Receipt)> {
        self.find_quorum().into_iter().flatten().filter_map(|receipt| {
            let member = *descriptor.replicas.get(usize::from(receipt.member_index))?;
            Some((ReceiptPayload { head_hash: self.head_hash, member }, receipt))
        })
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
            pipeline: VecDeque::new(),
            unfinished_commit: None,
            unsent_certificate: None,
            awaited_sequences: [None; REPLICA_COUNT],
            deferred_prepare: None,
            read_barriers: ReadBarriers::default(),
            retransmitted_at: context.now,
            certified_at: context.now,
        }));
    }

    pub fn get_writer_term(&self) -> Option<Term> {
        self.role.as_writer().map(|writer| writer.term)
    }

    pub fn has_pending_writes(&self) -> bool {
        !self.queue.is_empty()
            || self.role.as_writer().is_some_and(|writer| {
                writer.unfinished_commit.is_some()
                    || writer.pipeline.iter().any(|pending| !pending.tokens.is_empty())
            })
    }

    /// Returns when the queued writes or read barriers may be committed, unless they wait for a certificate, or when a handover ends.
    pub fn get_commit_deadline(&self, context: &Context) -> Option<Timestamp> {
        if let Some(prepare) = &self.role.as_writer()?.deferred_prepare {
            return Some(prepare.get_deadline());
        }
        if self.role.as_writer()?.unfinished_commit.is_some() {
            return Some(context.now + CONTINUATION_DELAY);
        }
        let times = self.get_write_time(context).into_iter().chain(self.get_barrier_time(context));
        times.min().filter(|_| self.can_commit(context))
    }

    /// Returns when the group's clock allows the next commit.
    pub(super) fn get_tick_time(&self, context: &Context) -> Timestamp {
        let paced_time = context.commit_pacer.get_commit_time(context.now);
        let clock = context.commit_clocks.get(&self.descriptor().slot.id);
        clock.map_or(context.now, |clock| clock.get_tick_time(context.now).max(paced_time))
    }

    fn get_write_time(&self, context: &Context) -> Option<Timestamp> {
        let get_time =
            || if self.queue.has_full_commit() { context.now } else { self.get_tick_time(context) };
        self.queue.has_ready_write(context).then(get_time)
    }

    /// Sends the latest certificate, unless a commit has carried it.
    pub fn send_unsent_certificate(&mut self, context: &mut Context) {
        if let Some((notice, _)) =
            self.role.as_writer_mut().and_then(|writer| writer.unsent_certificate.take())
        {
            self.send_to_peers(context, &ShardMessage::Certificate(notice));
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
        // A barrier follows the tick's write at once, so it costs the writes no tick.
        let barriers = &mut self.role.as_writer_mut()?.read_barriers;
        if is_barrier_due && (!is_write_due || barriers.has_missed_tick()) {
            let body = self.build_read_barrier(context)?;
            return self.stage_body(context, body, Vec::new(), ExpiryWalks::default());
        }
        is_write_due.then(|| barriers.record_write_commit())?;
        let (tokens, mutations) = self.select_mutations(context);
        self.stage_body(context, CommitBody::Write(mutations), tokens, ExpiryWalks::default())
    }

    /// Appends the signed commit and sends it to the replicas and learners.
    pub fn publish_commit(&mut self, context: &mut Context, unsigned: UnsignedCommit, signature: Signature) {
        let UnsignedCommit { staged, body, tokens } = unsigned;
        let commit = Arc::new(Commit { head: Signed { payload: staged.head.clone(), signature }, body });
        let sequence = commit.head.counter.sequence;
        let batch = context.ledger.append_staged(staged, &commit);
        self.receipt_last_head(context);
        let required_count = match &commit.body {
            CommitBody::Seal(Seal { forced: Some(forced), .. }) => {
                forced.list_remaining(self.descriptor(), &context.membership, &context.verifier).len()
            }
            _ => get_required_receipt_count(),
        };
        let learners = self.list_learners();
        let writer = self.role.as_writer_mut().expect("a staged commit is published before any other input");
        let certificate = writer.unsent_certificate.take().map(|(notice, _)| notice);
        let (byte_count, head_hash) = (commit.count_bytes(), commit.head.compute_hash());
        let message = ShardMessage::Append { commit: commit.clone(), certificate };
        writer.pipeline.push_back(PendingCommit {
            commit,
            head_hash,
            batch,
            tokens,
            receipts: ReceiptSet::default(),
            comparison_nonces: self.comparison_nonces.replicas,
            required_count,
            byte_count,
            signed_at: context.now,
        });
        context.budgets.pending_write_bytes += byte_count;
        context.budgets.unsynced_commits.remove_durable_commits(context.ledger.durable_position());
        context.budgets.unsynced_commits.record_commit(context.ledger.appended_position(), byte_count);
        context.counters.signed_commits += 1;
        for replica in self.descriptor().replicas.iter().filter(|_| byte_count < MAX_TIMED_COMMIT_BYTES) {
            context.peers.latencies.record_commit(replica.node, self.shard.id, sequence, context.now);
        }
        self.send_to_peers(context, &message);
        for learner in learners.into_iter().filter(|learner| !self.descriptor().has_replica_node(learner)) {
            self.send_message(context, learner, message.clone());
        }
    }

    /// Adds the signatures that [`Self::certify_commits`] will verify.
    pub fn collect_receipt_claims(&self, context: &Context, claims: &mut Vec<Claim>) {
        if let Some(writer) = self.role.as_writer()
            && let Some(index) = writer.find_certifiable()
        {
            let signatures = writer.pipeline[index].list_signatures(self.descriptor());
            claims.extend(signatures.map(|(payload, receipt)| {
                context.verifier.create_claim(&payload.member.node.key, &payload, &receipt.signature)
            }));
        }
    }

    pub fn certify_commits(&mut self, context: &mut Context) {
        while let Some(writer) = self.role.as_writer_mut()
            && let Some(index) = writer.find_certifiable()
        {
            let pending = &mut writer.pipeline[index];
            let invalid = pending.list_signatures(&self.shard.descriptor).find(|(payload, receipt)| {
                context
                    .verifier
                    .verify_detached(&payload.member.node.key, payload, &receipt.signature)
                    .is_err()
            });
            if let Some(member_index) = invalid.map(|(_, receipt)| receipt.member_index) {
                pending.receipts.remove_receipt(member_index);
                continue;
            }
            let mut receipts = Vec::from_iter(pending.find_quorum().into_iter().flatten().cloned());
            receipts.sort_unstable_by_key(|receipt| receipt.member_index);
            let certified = Arc::new(CertifiedHead { head: pending.commit.head.clone(), receipts });
            self.complete_commits(context, certified);
        }
        for pending in self.role.as_writer_mut().into_iter().flat_map(|writer| &mut writer.pipeline) {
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
        let index = usize::from(receipt.member_index);
        if self.find_node_index(&from) == Some(index)
            && let Some(pending) =
                self.role.as_writer_mut().and_then(|writer| writer.find_pending_commit(counter))
        {
            let is_timely =
                comparison_nonce.is_some() && comparison_nonce == pending.comparison_nonces[index];
            pending
                .receipts
                .add_receipt(receipt, if is_timely { ReceiptKind::Timely } else { ReceiptKind::Late });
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
            writer.awaited_sequences[index] = writer.awaited_sequences[index].max(Some(sequence));
        }
    }

    pub(super) fn stop_writer(&mut self, context: &mut Context, reason: &str) {
        let Some(mut writer) = self.role.take_writer() else { return };
        writer.read_barriers.refuse_requests(context, &Refusal::NotWriter { hint: None }, |_| true);
        for token in writer.unfinished_commit.into_iter().flat_map(|(_, tokens, _)| tokens) {
            context.send_refusal(token, Refusal::NotWriter { hint: None });
        }
        for pending in writer.pipeline {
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
        let is_certificate_due = writer.unsent_certificate.as_ref().is_some_and(|(_, certified_at)| {
            context.has_elapsed(*certified_at, CERTIFICATE_DELAY) || context.is_stopping
        });
        if writer.is_stalled(context)
            && context.poll_interval(&mut writer.retransmitted_at, RETRANSMIT_INTERVAL)
        {
            writer.pipeline.iter_mut().for_each(|pending| pending.receipts.reset_requests());
            let expired = writer
                .pipeline
                .iter_mut()
                .filter(|pending| context.has_elapsed(pending.signed_at.max(writer.certified_at), timeout));
            for token in expired.flat_map(|pending| std::mem::take(&mut pending.tokens)).collect::<Vec<_>>() {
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
            let byte_counts = writer.pipeline.iter().map(|pending| pending.byte_count);
            let next_commit_bytes = byte_counts.clone().fold(MAX_CHUNK_COMMIT_BYTES, usize::max);
            writer.pipeline.len() < MAX_PIPELINE_LENGTH
                && byte_counts.sum::<usize>() + next_commit_bytes <= MAX_PIPELINE_BYTES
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
                (Ok(staged), _) => return Some(UnsignedCommit { staged, body, tokens }),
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
        let counter = certified.head.counter;
        let notice = CertificateNotice::from(&*certified);
        let is_term_start = certified.head.kind == HeadKind::TermStart;
        for (awaited, replica) in writer.awaited_sequences.iter_mut().zip(&self.shard.descriptor.replicas) {
            if awaited.is_some() || is_term_start {
                awaited.take_if(|sequence| *sequence <= counter.sequence);
                context.send_shard_message(
                    replica.node,
                    self.shard.id,
                    ShardMessage::Certificate(notice.clone()),
                );
            }
        }
        (writer.unsent_certificate, writer.certified_at) = (Some((notice, context.now)), context.now);
        let count = writer.pipeline.partition_point(|pending| pending.commit.head.counter <= counter);
        let completed: Vec<_> = writer.pipeline.drain(..count).collect();
        let update_count: u64 = completed.iter().map(|pending| pending.batch.headers.len() as u64).sum();
        writer.update_count += update_count;
        completed.iter().for_each(|pending| writer.latest_removal.record_certified_commit(&pending.commit));
        context.counters.saved_updates += update_count;
        if let Some(last) = completed.last() {
            let now = context.now;
            context.get_commit_clock(&self.shard.descriptor).record_certificate(
                self.shard.id,
                last.signed_at,
                now,
            );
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
