//! A writer's commits from their signature to their certificate. The pipeline collects their receipts, forms the
//! certificates, and tracks which replicas still need the latest one. It sends nothing itself, and ends with the term.

use std::{collections::VecDeque, sync::Arc};

use jesper_store::AppliedBatch;
use jesper_types::*;

use super::receipt_set::{ReceiptKind, ReceiptSet};
use crate::{
    MILLISECOND, SECOND,
    message::CertificateNotice,
    timer::{has_elapsed, poll_interval},
};

const MAX_PIPELINE_LENGTH: usize = 16;
/// A replica that fills must complete all commits in flight from its reserve of 8 MiB, or they block reads and purges.
const MAX_PIPELINE_BYTES: usize = (8 << 20) - (512 << 10);
/// These limits apply instead for this time after the replicas have reported ample space.
const WIDE_PIPELINE_LENGTH: usize = 64;
const WIDE_PIPELINE_BYTES: usize = 48 << 20;
const WIDE_PIPELINE_DURATION: u64 = SECOND;
/// The largest commit of values up to the 1 MiB of a chunk.
const MAX_CHUNK_COMMIT_BYTES: usize = 3 << 20;
const RETRANSMIT_INTERVAL: u64 = 400 * MILLISECOND;
/// The bound for waits that follow the latency.
const MAX_RETRANSMIT_INTERVAL: u64 = 2 * SECOND;
/// A certificate waits at most this long for a commit that carries it.
const MAX_CERTIFICATE_DELAY: u64 = SECOND;

pub(super) struct CommitPipeline {
    /// Oldest first.
    commits: VecDeque<PendingCommit>,
    /// The latest certificate, until a message carries it to all replicas.
    unsent_certificate: Option<CertificateNotice>,
    /// When the replicas with waiting reads get `unsent_certificate` alone, and which ones they are.
    awaited_certificate: Option<(Timestamp, [bool; REPLICA_COUNT])>,
    /// Per replica, the sequence up to which its waiting reads need certificates.
    awaited_sequences: [Option<u64>; REPLICA_COUNT],
    retransmitted_at: Timestamp,
    confirmations_reset_at: Timestamp,
    certified_at: Timestamp,
    /// The time that the last certified commit took.
    latency: u64,
    wide_until: Timestamp,
}

pub(super) struct PendingCommit {
    pub commit: Arc<Commit>,
    pub head_hash: Hash,
    pub batch: AppliedBatch,
    /// The unanswered requests: one per mutation, or none once they have timed out.
    pub tokens: Vec<u64>,
    /// Unverified until there are `required_count` of them.
    pub receipts: ReceiptSet,
    /// The replicas' comparison nonces that were known at `signed_at`.
    pub comparison_nonces: [Option<u64>; REPLICA_COUNT],
    pub required_count: usize,
    pub byte_count: usize,
    pub signed_at: Timestamp,
    /// Whether it belongs to a tick of the commit clock.
    pub is_in_tick: bool,
}

impl CommitPipeline {
    pub fn new(now: Timestamp) -> Self {
        Self {
            commits: VecDeque::new(),
            unsent_certificate: None,
            awaited_certificate: None,
            awaited_sequences: [None; REPLICA_COUNT],
            retransmitted_at: now,
            confirmations_reset_at: now,
            certified_at: now,
            latency: 0,
            wide_until: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.commits.is_empty()
    }

    /// Returns whether a further commit fits, if it is no larger than a commit of chunks or the largest one in flight.
    pub fn has_capacity(&self, now: Timestamp) -> bool {
        let (max_length, max_bytes) = match now < self.wide_until {
            true => (WIDE_PIPELINE_LENGTH, WIDE_PIPELINE_BYTES),
            false => (MAX_PIPELINE_LENGTH, MAX_PIPELINE_BYTES),
        };
        let byte_counts = self.commits.iter().map(|pending| pending.byte_count);
        let next_commit_bytes = byte_counts.clone().fold(MAX_CHUNK_COMMIT_BYTES, usize::max);
        self.commits.len() < max_length && byte_counts.sum::<usize>() + next_commit_bytes <= max_bytes
    }

    pub fn record_ample_space(&mut self, now: Timestamp) {
        self.wide_until = now + WIDE_PIPELINE_DURATION;
    }

    pub fn has_unanswered_writes(&self) -> bool {
        self.commits.iter().any(|pending| !pending.tokens.is_empty())
    }

    /// The time of the last certificate, or of the term's start. A write's timeout restarts then, because a slow link
    /// carries the commits in turn.
    pub fn certified_at(&self) -> Timestamp {
        self.certified_at
    }

    /// Returns the number of receipts that the next certificate needs. A forced seal needs fewer than four.
    pub fn get_required_count(&self) -> usize {
        self.commits.front().map_or(QUORUM_SIZE, |pending| pending.required_count)
    }

    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.has_waited_for_certificate(now, RETRANSMIT_INTERVAL)
    }

    /// Returns whether the oldest commit was signed at least `duration` ago.
    pub fn has_waited_for_certificate(&self, now: Timestamp, duration: u64) -> bool {
        self.commits.front().is_some_and(|pending| has_elapsed(now, pending.signed_at, duration))
    }

    pub fn push_commit(&mut self, pending: PendingCommit) {
        self.commits.push_back(pending);
    }

    /// `receipt.member_index` must be the sender's replica index. A receipt from a report has no `comparison_nonce`.
    pub fn add_replica_receipt(&mut self, counter: Counter, receipt: Receipt, comparison_nonce: Option<u64>) {
        let Some(pending) = self.find_commit(counter) else { return };
        let known_nonce = pending.comparison_nonces[usize::from(receipt.member_index)];
        let is_timely = comparison_nonce.is_some() && comparison_nonce == known_nonce;
        pending
            .receipts
            .add_receipt(receipt, if is_timely { ReceiptKind::Timely } else { ReceiptKind::Late });
    }

    pub fn find_receipts(&mut self, counter: Counter) -> Option<&mut ReceiptSet> {
        self.find_commit(counter).map(|pending| &mut pending.receipts)
    }

    pub fn list_commits_mut(&mut self) -> impl Iterator<Item = &mut PendingCommit> {
        self.commits.iter_mut()
    }

    /// Returns the signatures that [`Self::build_certificate`] will verify.
    pub fn list_claims(&self, descriptor: &Descriptor, verifier: &Verifier) -> Vec<Claim> {
        let pending = self.commits.iter().rfind(|pending| pending.find_quorum().is_some());
        let signatures = pending.into_iter().flat_map(|pending| pending.list_signatures(descriptor));
        Vec::from_iter(signatures.map(|(payload, receipt)| {
            verifier.create_claim(&payload.member.node.key, &payload, &receipt.signature)
        }))
    }

    /// Returns the certificate of the last commit that has a quorum of valid receipts. Removes the invalid ones.
    pub fn build_certificate(
        &mut self,
        descriptor: &Descriptor,
        verifier: &Verifier,
    ) -> Option<CertifiedHead> {
        loop {
            let pending = self.commits.iter_mut().rfind(|pending| pending.find_quorum().is_some())?;
            let invalid = pending.list_signatures(descriptor).find(|(payload, receipt)| {
                verifier.verify_detached(&payload.member.node.key, payload, &receipt.signature).is_err()
            });
            if let Some(member_index) = invalid.map(|(_, receipt)| receipt.member_index) {
                pending.receipts.remove_receipt(member_index);
                continue;
            }
            let mut receipts = Vec::from_iter(pending.find_quorum()?.cloned());
            receipts.sort_unstable_by_key(|receipt| receipt.member_index);
            return Some(CertifiedHead { head: pending.commit.head.clone(), receipts });
        }
    }

    /// Removes and returns the commits that `notice` certifies, and keeps `notice` for the replicas.
    pub fn complete_commits(&mut self, notice: CertificateNotice, now: Timestamp) -> Vec<PendingCommit> {
        let count = self.commits.partition_point(|pending| pending.commit.head.counter <= notice.counter);
        (self.unsent_certificate, self.certified_at) = (Some(notice), now);
        if let Some(pending) = self.commits.iter().take(count).next_back() {
            self.latency = now.saturating_sub(pending.signed_at);
        }
        self.commits.drain(..count).collect()
    }

    /// Records that reads on the replica with `replica_index` wait for a certificate of `sequence`.
    pub fn add_certificate_request(&mut self, replica_index: usize, sequence: u64) {
        let awaited = &mut self.awaited_sequences[replica_index];
        *awaited = (*awaited).max(Some(sequence));
    }

    /// Makes the latest certificate due at `send_at` for the replicas that wait for one, or with `is_for_all` for all.
    pub fn schedule_certificate(&mut self, send_at: Timestamp, is_for_all: bool) {
        let Some(notice) = &self.unsent_certificate else { return };
        let mut recipients =
            self.awaited_certificate.map_or([false; REPLICA_COUNT], |(_, recipients)| recipients);
        for (is_recipient, awaited) in recipients.iter_mut().zip(&mut self.awaited_sequences) {
            *is_recipient |= is_for_all || awaited.is_some();
            awaited.take_if(|sequence| *sequence <= notice.counter.sequence);
        }
        self.awaited_certificate = recipients.contains(&true).then_some((send_at, recipients));
    }

    pub fn get_certificate_deadline(&self) -> Option<Timestamp> {
        self.awaited_certificate.map(|(send_at, _)| send_at)
    }

    /// Returns the scheduled certificate once it is due and, per replica, whether it is a recipient.
    pub fn poll_awaited_certificate(
        &mut self,
        now: Timestamp,
    ) -> Option<(CertificateNotice, [bool; REPLICA_COUNT])> {
        let (_, recipients) = self.awaited_certificate.take_if(|(send_at, _)| *send_at <= now)?;
        Some((self.unsent_certificate.clone()?, recipients))
    }

    /// Returns the latest certificate once. The caller sends it to all replicas.
    pub fn take_unsent_certificate(&mut self) -> Option<CertificateNotice> {
        self.awaited_certificate = None;
        self.unsent_certificate.take()
    }

    pub fn is_certificate_overdue(&self, now: Timestamp) -> bool {
        has_elapsed(now, self.certified_at, MAX_CERTIFICATE_DELAY)
    }

    /// Returns whether the writer must ask for the missing receipts and confirmations again. It need not while
    /// certificates arrive, or while the commits are only as slow as the last one.
    pub fn poll_retransmission(&mut self, now: Timestamp) -> bool {
        let Some(oldest) = self.commits.front() else { return false };
        let limit_interval = |interval: u64| interval.clamp(RETRANSMIT_INTERVAL, MAX_RETRANSMIT_INTERVAL);
        let wait = now.abs_diff(oldest.signed_at.max(self.certified_at));
        let is_due = wait >= RETRANSMIT_INTERVAL
            && self.has_waited_for_certificate(now, limit_interval(2 * self.latency))
            && poll_interval(now, &mut self.retransmitted_at, RETRANSMIT_INTERVAL);
        if is_due && poll_interval(now, &mut self.confirmations_reset_at, limit_interval(wait)) {
            self.commits.iter_mut().for_each(|pending| pending.receipts.reset_requests());
        }
        is_due
    }

    /// Removes and returns the tokens that have waited for `timeout` without any certificate. Their commits stay.
    pub fn take_expired_tokens(&mut self, now: Timestamp, timeout: u64) -> Vec<u64> {
        let certified_at = self.certified_at;
        let is_expired =
            |pending: &&mut PendingCommit| has_elapsed(now, pending.signed_at.max(certified_at), timeout);
        let expired = self.commits.iter_mut().filter(is_expired);
        expired.flat_map(|pending| std::mem::take(&mut pending.tokens)).collect()
    }

    pub fn into_commits(self) -> impl Iterator<Item = PendingCommit> {
        self.commits.into_iter()
    }

    fn find_commit(&mut self, counter: Counter) -> Option<&mut PendingCommit> {
        self.commits.iter_mut().find(|pending| pending.commit.head.counter == counter)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shard::test_values::*;

    const NONCE: u64 = 7;

    /// A pipeline with the commits 0 and 1 of a pool's first shard. Each has one token, its sequence.
    struct Fixture {
        pipeline: CommitPipeline,
        pool: GeneratedPool,
        descriptor: Descriptor,
        verifier: Verifier,
    }

    impl Fixture {
        fn new() -> Self {
            let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
            let descriptor = TestLineage::new().shard.descriptor.clone();
            let mut pipeline = CommitPipeline::new(START_TIME);
            for sequence in 0..2 {
                let head = build_head(build_members::<1>()[0], build_counter(1, sequence));
                pipeline.push_commit(PendingCommit {
                    head_hash: head.compute_hash(),
                    commit: Arc::new(Commit { head, body: CommitBody::Write(Vec::new()) }),
                    batch: AppliedBatch { headers: Vec::new(), log: Default::default() },
                    tokens: vec![sequence],
                    receipts: ReceiptSet::default(),
                    comparison_nonces: [Some(NONCE); REPLICA_COUNT],
                    required_count: QUORUM_SIZE,
                    byte_count: 0,
                    signed_at: START_TIME,
                    is_in_tick: true,
                });
            }
            Self { pipeline, descriptor, verifier: Verifier::new(pool.membership.pool_id()), pool }
        }

        /// Adds a receipt for commit 1 with the signature for commit `signed_sequence`. Returns the certificate's signers.
        fn add_receipt(&mut self, member_index: u8, signed_sequence: usize, nonce: u64) -> Option<Vec<u8>> {
            let member = self.descriptor.replicas[usize::from(member_index)];
            let lab = self.pool.labs.iter().find(|lab| lab.id == member.node.lab).unwrap();
            let payload =
                ReceiptPayload { head_hash: self.pipeline.commits[signed_sequence].head_hash, member };
            let signature = lab.node_keys[0].sign(self.verifier.pool(), payload).signature;
            self.pipeline.add_replica_receipt(
                build_counter(1, 1),
                Receipt { member_index, signature },
                Some(nonce),
            );
            let certified = self.pipeline.build_certificate(&self.descriptor, &self.verifier)?;
            Some(certified.receipts.iter().map(|receipt| receipt.member_index).collect())
        }
    }

    fn build_notice(sequence: u64) -> CertificateNotice {
        CertificateNotice { counter: build_counter(1, sequence), receipts: Arc::default() }
    }

    #[test]
    fn certificate_has_no_invalid_or_late_receipt() {
        let mut fixture = Fixture::new();
        for (member_index, signed_sequence, nonce) in
            [(4, 1, NONCE), (0, 0, NONCE), (1, 1, 0), (2, 1, NONCE), (3, 1, NONCE)]
        {
            assert_eq!(fixture.add_receipt(member_index, signed_sequence, nonce), None);
        }
        assert_eq!(fixture.add_receipt(0, 1, NONCE), Some(vec![0, 2, 3, 4]));
        assert_eq!(fixture.pipeline.complete_commits(build_notice(1), START_TIME).len(), 2);
    }

    #[test]
    fn certificate_restarts_the_timeout_of_later_commits() {
        let mut pipeline = Fixture::new().pipeline;
        pipeline.complete_commits(build_notice(0), START_TIME + 5);
        assert_eq!(
            [14, 15].map(|elapsed| pipeline.take_expired_tokens(START_TIME + elapsed, 10)),
            [vec![], vec![1]]
        );
        assert!(!pipeline.is_empty() && !pipeline.has_unanswered_writes());
    }

    #[test]
    fn retransmission_waits_for_twice_the_last_latency() {
        for (latency_ms, expected_ms) in [(0, 400), (300, 700), (700, 1400), (5000, 5400)] {
            let mut pipeline = Fixture::new().pipeline;
            pipeline.complete_commits(build_notice(0), START_TIME + latency_ms * MILLISECOND);
            let mut times_ms = (latency_ms..).step_by(100);
            let is_due = |time_ms: &u64| pipeline.poll_retransmission(START_TIME + time_ms * MILLISECOND);
            assert_eq!(times_ms.find(is_due), Some(expected_ms));
        }
    }

    #[test]
    fn replica_gets_every_certificate_up_to_the_requested_one() {
        let mut pipeline = CommitPipeline::new(START_TIME);
        pipeline.add_certificate_request(2, 1);
        let recipients = [0, 1, 2].map(|sequence| {
            pipeline.complete_commits(build_notice(sequence), START_TIME);
            pipeline.schedule_certificate(START_TIME + 1, false);
            assert!(pipeline.poll_awaited_certificate(START_TIME).is_none());
            pipeline.poll_awaited_certificate(START_TIME + 1).map(|(_, recipients)| recipients)
        });
        let expected = Some([false, false, true, false, false]);
        assert_eq!(recipients, [expected, expected, None]);
    }
}
