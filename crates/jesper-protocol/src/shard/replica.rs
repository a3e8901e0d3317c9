//! The replica's write path: replay commits, receipt them once they are durable, and track which
//! head is certified.

use std::sync::Arc;

use jesper_store::Ledger;
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{
    LocalShard,
    receipt_set::ReceiptKind,
    replica_certificate::ReportedReceipts,
    validation::{Rejection, opens_term, validate_branch},
};
use crate::{
    SECOND,
    context::{Context, Statement},
    gossip::Gossip,
    message::{CertificateNotice, ShardMessage},
    unlogged_heads::HeadSource,
};

/// Verifying a certificate costs more than replaying a small commit, so the tail settles in batches.
const SETTLE_INTERVAL: u64 = 10 * SECOND;
const SETTLE_COMMIT_COUNT: u64 = 64;
const SETTLE_BYTES: u64 = 2 << 20;
const SIZE_REPORT_INTERVAL: u64 = SECOND;

#[derive(Default)]
pub(super) struct Tail {
    /// The writer's latest certificate for a head in the tail. It is verified only when the tail
    /// settles; until then it only goes to clients, which verify it themselves.
    certified: Option<Arc<CertifiedHead>>,
    /// This node's latest receipt, with the counter of its head.
    pub last_receipt: Option<(Counter, Receipt)>,
    pub reported_receipts: Option<Box<ReportedReceipts>>,
    /// The highest sequence for which a certificate was requested from the writer.
    pub requested_sequence: u64,
    /// Whether a read needed the latest commit, so that one will probably need the next commit's certificate.
    pub has_hot_reads: bool,
    /// Until when the sync of the next receipt may be deferred.
    pub sync_due_at: Timestamp,
    /// The last commit that opens a term or removes values. It settles without waiting for [`SETTLE_INTERVAL`].
    urgent_sequence: Option<u64>,
    settled_at: Timestamp,
    size_reported_at: Timestamp,
}

impl LocalShard {
    /// Returns whether this is a replica whose only timers are those of its comparisons and size reports.
    pub fn is_quiescent_replica(&self, context: &Context) -> bool {
        self.catch_up.is_idle()
            && self.waiting_reads.is_empty()
            && self.exports.is_empty()
            && self.forks.is_empty()
            && !self.is_recovering()
            && self.get_replica_index(context).is_some()
    }

    /// Handles a commit that arrived alone. One that is ahead of the log is kept until the gap is filled.
    pub fn handle_commit(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        sender: LabId,
        commit: Arc<Commit>,
    ) -> Result<(), Rejection> {
        let result = self.verify_head_signer(context, gossip, &commit.head);
        // Another replica may know the signer.
        if let Err(VerifyError::UnknownSigner(signer)) = result
            && context.verifier.verify(&signer.key, &commit.head).is_ok()
        {
            context.keep_head(&commit.head, HeadSource::Direct(sender));
        }
        result?;
        self.compare_head(context, gossip, &commit.head);
        if self.has_head(context, &commit.head) {
            self.receipt_last_head(context);
            return Err(Rejection::Replayed);
        }
        let result = self.replay_or_buffer_commit(context, gossip, sender, &commit);
        if self.get_state(context).get_tail_head(commit.head.counter.sequence) != Some(&commit.head) {
            context.keep_head(&commit.head, HeadSource::Direct(sender));
        }
        result
    }

    fn replay_or_buffer_commit(
        &mut self,
        context: &mut Context,
        gossip: &mut Gossip,
        sender: LabId,
        commit: &Arc<Commit>,
    ) -> Result<(), Rejection> {
        if self.is_owner(context)
            || (commit.head.counter.term < self.promise_state.term() && is_enforced(Rule::HonorPromise))
        {
            return Err(Rejection::StaleTerm);
        }
        // Only a replay checks the body against the head, and another lab may have replaced it.
        let is_from_owner = sender == self.descriptor().owner;
        if is_from_owner {
            self.note_commit_arrival(context, commit);
        }
        let state = self.get_state(context);
        let continues_log = commit.head.counter.sequence <= state.next_sequence()
            && self.has_usable_log(context)
            && match commit.body.get_term_opening() {
                Some((adopted, _)) => adopted.is_none_or(|adopted| self.has_head(context, &adopted.head)),
                None => state.last_head().is_some_and(|last| last.counter.term == commit.head.counter.term),
            };
        if !continues_log {
            self.note_gap(context, commit.head.counter);
            if is_from_owner {
                self.catch_up.buffer_commit(commit.clone());
            }
            return Ok(());
        }
        match self.replay_commit(context, gossip, commit, None, &[]) {
            Err(error) if error.is_unfinished() => Ok(()),
            result => result.map(|()| self.replay_buffered_commits(context, gossip)),
        }
    }

    /// Returns the member index under which this node may now receipt the head, whose commit is durable.
    pub fn authorize_receipt(&self, context: &Context, counter: Counter, head_hash: &Hash) -> Option<u8> {
        let is_allowed = self.get_replica_status(context).can_receipt()
            && (counter.term >= self.promise_state.term() || !is_enforced(Rule::HonorPromise))
            && context.ledger.get_head_hash(&self.shard.id, counter.sequence) == Some(*head_hash);
        let writer_index =
            self.role.as_writer().filter(|writer| writer.term == counter.term).map(|_| WRITER_INDEX);
        writer_index.or(self.get_replica_index(context)).filter(|_| is_allowed)
    }

    pub fn handle_own_receipt(&mut self, context: &mut Context, counter: Counter, receipt: Receipt) {
        if let Some(writer) = self.role.as_writer_mut() {
            if let Some(receipts) = writer.pipeline.find_receipts(counter) {
                receipts.add_receipt(receipt, ReceiptKind::Own);
            }
            return;
        }
        self.tail.last_receipt = Some((counter, receipt.clone()));
        if let Some(signer) = self.get_state(context).last_head().map(|head| head.signer.node) {
            let comparison_nonce = self.comparison_nonces.own;
            self.send_message(context, signer, ShardMessage::Receipt { counter, receipt, comparison_nonce });
        }
        // The request then shares the receipt's packet.
        if std::mem::take(&mut self.tail.has_hot_reads) {
            self.request_certificate(context, counter.sequence);
        }
    }

    /// Appends `commit`, whose signature is verified. `anchor_term` is the term of a validated term
    /// opening that extends the commit, and `successors` lead to it. They can permit replacing the tail.
    pub(super) fn replay_commit(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        commit: &Arc<Commit>,
        anchor_term: Option<Term>,
        successors: &[&Commit],
    ) -> Result<(), Rejection> {
        let counter = commit.head.counter;
        let term = anchor_term.unwrap_or(counter.term);
        // A candidate adopts heads below its own promise. It never receipts them.
        if term < self.promise_state.term() && !self.is_owner(context) && is_enforced(Rule::HonorPromise) {
            return Err(Rejection::StaleTerm);
        }
        if self.refuses_commits(context, term) && !self.is_owner(context) {
            return Err(Rejection::Forked);
        }
        if context.unlogged_heads.is_log_share_full(self.descriptor().owner, context.now)
            && !self.is_owner(context)
        {
            return Err(Rejection::TooManyAbandonedCommits);
        }
        let excess_growth = self.admit_commit(context, gossip, commit)?;
        if counter.sequence < self.get_state(context).next_sequence() {
            if counter.sequence < self.get_settled_length(context) {
                return Err(Rejection::Conflict);
            }
            let opening = validate_branch(self.get_log(context), &[&[&**commit], successors].concat())?;
            // Otherwise this replica could receipt a second branch of the old term.
            self.raise_promise(context, opening.signer, opening.counter.term);
            self.quarantine_replaced_records(
                context,
                std::iter::once(&**commit).chain(successors.iter().copied()),
                counter.sequence,
            );
            self.truncate_tail(context, counter.sequence);
        }
        self.validate_commit(context, commit)?;
        self.append_commit(context, commit, anchor_term)?;
        // Not earlier: any lab can send the head with a false body.
        self.cancel_import(context);
        self.record_admission(context, commit, excess_growth);
        context.counters.replayed_commits += 1;
        let is_removal =
            |mutation: &Mutation| matches!(mutation.operation, Operation::Purge | Operation::Expire { .. });
        if opens_term(commit) || commit.body.mutations().iter().any(is_removal) {
            self.tail.urgent_sequence = Some(counter.sequence);
        }
        self.receipt_last_head(context);
        Ok(())
    }

    pub(super) fn receipt_last_head(&mut self, context: &mut Context) {
        let Some(head) = self.get_state(context).last_head().filter(|head| head.shard == self.shard.id)
        else {
            return;
        };
        let (signer, counter, head_hash) = (head.signer, head.counter, head.compute_hash());
        self.raise_promise(context, signer, counter.term);
        context.sign_when_durable(
            Statement::Receipt { shard: self.shard.id, counter, head_hash },
            std::mem::take(&mut self.tail.sync_due_at),
            Rule::FsyncBeforeReceipt,
        );
    }

    /// Replaces this node's copy by an empty one. Its promises stay.
    pub(super) fn discard_copy(&mut self, context: &mut Context) {
        self.erase_written_values(context);
        self.reset_copy(context, Ledger::drop_shard);
    }

    /// As [`Self::discard_copy`], with `remove_shard` to remove the copy from the ledger.
    pub(super) fn reset_copy(&mut self, context: &mut Context, remove_shard: fn(&mut Ledger, &ShardId)) {
        self.cancel_fetch(context);
        self.exports.cancel_all(context);
        self.keep_tail_heads(context, 0);
        self.tail = Tail::default();
        let keeps_values = !self.is_owner(context);
        remove_shard(&mut context.ledger, &self.shard.id);
        context.ledger.create_shard(self.descriptor(), keeps_values);
    }

    pub(super) fn truncate_tail(&mut self, context: &mut Context, next_sequence: u64) {
        self.cancel_import(context);
        self.stop_writer(context, "a later term replaced the commit");
        self.keep_tail_heads(context, next_sequence);
        context.ledger.truncate_tail(&self.shard.id, next_sequence);
        self.tail.certified.take_if(|certified| certified.head.counter.sequence >= next_sequence);
        self.tail.requested_sequence = 0;
    }

    pub(super) fn verify_head_signer(
        &self,
        context: &mut Context,
        gossip: &mut Gossip,
        head: &Signed<Head>,
    ) -> Result<(), VerifyError> {
        if head.shard != self.shard.id {
            return Err(VerifyError::WrongShard);
        }
        let result = head.verify_signer(self.descriptor(), &context.membership, &context.verifier);
        if let Err(VerifyError::UnknownSigner(_)) = result {
            self.list_peers(context).into_iter().for_each(|peer| gossip.request_membership(context, peer));
        }
        result
    }

    pub(super) fn handle_certificate_notice(
        &mut self,
        context: &mut Context,
        from: NodeId,
        notice: CertificateNotice,
    ) {
        if from.lab == self.descriptor().owner && notice.counter.term >= self.promise_state.term() {
            self.note_gap(context, notice.counter);
        }
        let Some(head) = self.get_state(context).get_tail_head(notice.counter.sequence) else { return };
        if head.counter != notice.counter
            || head.signer.node != from
            || Some(head.counter) <= self.get_certified_counter(context)
        {
            return;
        }
        let certified =
            Arc::new(CertifiedHead { head: head.clone(), receipts: Arc::unwrap_or_clone(notice.receipts) });
        if head.is_sealed() {
            return self.accept_certificate(context, &certified);
        }
        self.tail.certified = Some(certified);
        if self.get_state(context).tail_bytes() >= SETTLE_BYTES
            || notice.counter.sequence >= self.get_settled_length(context) + SETTLE_COMMIT_COUNT
        {
            self.settle_tail(context);
        }
    }

    /// Verifies a certificate for a head in the tail and makes the log permanent up to it.
    pub(super) fn accept_certificate(&mut self, context: &mut Context, certified: &Arc<CertifiedHead>) {
        let is_in_tail = self
            .get_state(context)
            .get_tail_head(certified.head.counter.sequence)
            .is_some_and(|head| head.payload == certified.head.payload);
        if is_in_tail
            && certified.verify_quorum(self.descriptor(), &context.membership, &context.verifier).is_ok()
        {
            self.apply_certificate(context, certified.clone());
        }
    }

    /// Applies a verified certificate for a head in the tail. One at or after a seal ends the shard.
    pub(super) fn apply_certificate(&mut self, context: &mut Context, certified: Arc<CertifiedHead>) {
        let sequence = certified.head.counter.sequence;
        if !certified.head.is_sealed() {
            self.cancel_import(context);
            self.tail.certified.take_if(|known| known.head.counter.sequence <= sequence);
            self.tail.reported_receipts.take_if(|reported| reported.head.counter.sequence <= sequence);
            self.tail.settled_at = context.now;
            return context.ledger.settle(&self.shard.id, certified);
        }
        for commit in self
            .get_log(context)
            .list_tail_seals()
            .iter()
            .filter(|commit| commit.head.counter.sequence <= sequence)
        {
            if let CommitBody::Seal(seal) = &commit.body {
                let certificate = self.build_certificate(context, &certified, &commit.head);
                let witnesses =
                    if certified.receipts.len() < QUORUM_SIZE { self.witnesses.clone() } else { Vec::new() };
                if let Err(error) = context.add_succession(&Arc::new(Succession {
                    seal: seal.clone(),
                    certificate,
                    witnesses,
                })) {
                    tracing::warn!(shard = ?self.shard.id, %error, "a certified seal is invalid");
                }
                return;
            }
        }
    }

    /// Returns the certificate of `head`, which is `certified.head` or one of its ancestors.
    pub(super) fn build_certificate(
        &self,
        context: &Context,
        certified: &CertifiedHead,
        head: &Signed<Head>,
    ) -> Certificate {
        let (sequence, log_size) = (head.counter.sequence, certified.head.counter.sequence);
        let prove_ancestor = || {
            Box::new(Ancestor {
                head: head.clone(),
                path: context.ledger.prove_head(&self.shard.id, sequence, log_size),
            })
        };
        Certificate { certified: certified.clone(), ancestor: (sequence < log_size).then(prove_ancestor) }
    }

    /// Settles the tails that are due, with one batch verification for all their certificates.
    pub fn settle_due_tails<'a>(context: &mut Context, shards: impl Iterator<Item = &'a mut Self>) {
        let (mut due_shards, mut claims) = (Vec::new(), Vec::new());
        for local in shards {
            if let Some(certified) = &local.tail.certified
                && (local.tail.urgent_sequence >= Some(local.get_settled_length(context))
                    || context.has_elapsed(local.tail.settled_at, SETTLE_INTERVAL))
                && !local.catch_up.is_importing()
            {
                let new_claims =
                    certified.list_claims(local.descriptor(), &context.membership, &context.verifier);
                claims.extend(new_claims.unwrap_or_default());
                due_shards.push(local);
            }
        }
        context.verifier.verify_batch(claims);
        due_shards.into_iter().for_each(|local| local.settle_tail(context));
    }

    pub(super) fn settle_tail(&mut self, context: &mut Context) {
        if let Some(certified) = self.tail.certified.take() {
            self.accept_certificate(context, &certified);
        }
    }

    pub(super) fn tick_tail(&mut self, context: &mut Context, gossip: &mut Gossip) {
        let is_member = self.role.is_writer() || self.get_replica_index(context).is_some();
        if is_member
            && context.poll_interval(&mut self.tail.size_reported_at, SIZE_REPORT_INTERVAL)
            // With an unverified certificate, the owner could make directory nodes reject every size.
            && let Some(settled) = self.get_state(context).settled().filter(|_| self.has_base(context))
        {
            gossip.report_shard_size(context, &self.shard, settled);
        }
    }

    /// Returns the head from which this node serves reads.
    pub(super) fn get_certified<'a>(&'a self, context: &'a Context) -> Option<&'a Arc<CertifiedHead>> {
        self.tail.certified.as_ref().or(self.get_state(context).settled()).filter(|_| self.has_base(context))
    }

    pub fn get_certified_counter(&self, context: &Context) -> Option<Counter> {
        self.get_certified(context).map(|certified| certified.head.counter)
    }
}
