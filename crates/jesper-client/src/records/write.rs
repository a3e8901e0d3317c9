//! Saved writes: the public API, and the confirmation of a writer's claims by proved reads.

use std::sync::Arc;

use bytes::Bytes;
use jesper_types::{
    CertifiedHead, Counter, Key, MAX_VALUE_BYTES, Member, MutationError, Operation, RECEIPTS_NAMESPACE,
    RecordCounter, RecordHeader, RequestId, SNAPSHOTS_NAMESPACE, SavedRecord, Shard, Term, Timestamp,
    check_metadata_size,
    fault_injection::{Rule, is_enforced},
    get_required_receipt_count,
    wire::{Condition, Content, Refusal, WriteRequest},
};

use super::{
    Environment, ProvedPage, RecordClient,
    submit::{Attempts, Submission},
    view::Route,
    watermark::Watermark,
};
use crate::{Error, NodeOutcome, NodeOutcomes, Result, Verified, Violation};

/// The `searched_counter` of a pending request whose id no other call knows. Each attempt has its own instead.
const PRIVATE_ID: Option<RecordCounter> =
    Some(RecordCounter { commit: Counter { term: Term { number: 0, nonce: 0 }, sequence: 0 }, index: 0 });

#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    pub condition: Condition,
    /// An id from [`RecordClient::create_request_id`]. Calls with one id apply at most once.
    pub request_id: Option<RequestId>,
    /// An earlier call with this `request_id` was cancelled or ended in [`Error::OutcomeUnknown`].
    pub is_retry: bool,
}

/// A write without an outcome, which [`RecordClient::continue_write`] sends.
pub(crate) struct PendingWrite {
    request: WriteRequest,
    attempts: Attempts,
}

impl PendingWrite {
    /// Returns `error`, or an unknown outcome if an attempt of this write may have taken effect.
    pub fn classify_error(&self, error: Error) -> Error {
        self.attempts.classify_error(error)
    }
}

/// A write that is durable on a quorum of its shard's members.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct SavedWrite {
    pub header: RecordHeader,
    /// The shard whose members signed the receipts.
    pub shard: Arc<Shard>,
    pub proof: SaveProof,
}

#[derive(Clone, Debug)]
pub enum SaveProof {
    /// The writer returned the commit's certificate.
    Commit(Box<SavedRecord>),
    /// That reply was lost, and the key's history under a certified head holds the write.
    History(Box<ProvedPage>),
}

impl SavedWrite {
    /// Returns the certified head that covers the write.
    pub fn get_certified_head(&self) -> &CertifiedHead {
        match &self.proof {
            SaveProof::Commit(saved) => &saved.certificate.certified,
            SaveProof::History(page) => match &page.shard.creation {
                // A shard's base has its receipts in the seal's certificate.
                Some(creation) if page.head.head.shard != page.shard.id => &creation.certificate.certified,
                _ => &page.head,
            },
        }
    }

    /// Returns the replicas, at least three, whose storage receipts cover the write.
    pub fn list_receipt_replicas(&self) -> Vec<Member> {
        let receipts = self.get_certified_head().receipts.iter();
        receipts
            .filter_map(|receipt| self.shard.descriptor.replicas.get(usize::from(receipt.member_index)))
            .copied()
            .collect()
    }
}

impl<E: Environment> RecordClient<E> {
    pub fn create_request_id(&self) -> RequestId {
        RequestId {
            created_at: self.environment().get_wall_time(),
            nonce: self.environment().generate_random(),
        }
    }

    /// Saves `value` under `key` in this client's lab, unconditionally and without metadata.
    pub async fn put(&self, key: Key, value: impl Into<Bytes>) -> Result<Verified<SavedWrite>> {
        self.write(key, Operation::Put { value: value.into(), metadata: Vec::new() }, WriteOptions::default())
            .await
    }

    /// Applies `operation` to `key` in this client's lab, and returns once it is saved.
    pub async fn write(
        &self,
        key: Key,
        operation: Operation,
        options: WriteOptions,
    ) -> Result<Verified<SavedWrite>> {
        let mut write = self.prepare_write(key, operation, options)?;
        Ok(self.continue_write(&mut write, |_| true).await?.expect("every shard is permitted"))
    }

    /// As [`Self::write`], with a `request_id` that only the caller knows. After an unknown outcome, it sets `is_retry`.
    pub(crate) async fn write_with_private_id(
        &self,
        key: Key,
        operation: Operation,
        options: WriteOptions,
    ) -> Result<Verified<SavedWrite>> {
        let mut write = self.prepare_write(key, operation, options)?;
        write.request.searched_counter = PRIVATE_ID;
        Ok(self.continue_write(&mut write, |_| true).await?.expect("every shard is permitted"))
    }

    pub(crate) fn prepare_write(
        &self,
        key: Key,
        operation: Operation,
        options: WriteOptions,
    ) -> Result<PendingWrite> {
        check_sizes(&key, &operation).map_err(|error| Error::InvalidArgument(error.to_string()))?;
        let request_id = options.request_id.unwrap_or_else(|| self.create_request_id());
        let request = WriteRequest {
            shard: Default::default(),
            key,
            operation,
            request_id,
            condition: options.condition,
            searched_counter: options.request_id.map_or(PRIVATE_ID, |_| None),
        };
        Ok(PendingWrite { request, attempts: Attempts::new(options.is_retry) })
    }

    /// Sends `write` until it is saved. Returns `None` instead of sending it to a shard that fails `is_permitted`.
    /// Each attempt names its shard, so none applies in such a shard.
    pub(crate) async fn continue_write(
        &self,
        write: &mut PendingWrite,
        is_permitted: impl Fn(&Shard) -> bool,
    ) -> Result<Option<Verified<SavedWrite>>> {
        let PendingWrite { request, attempts } = write;
        let mut deadline = self.compute_deadline();
        loop {
            let route = self.find_route(self.lab(), request.key.as_bytes()).await;
            let route = route.map_err(|error| attempts.classify_error(error))?;
            if !is_permitted(&route.shard) {
                return Ok(None);
            }
            request.shard = route.shard.id;
            if let Some(loss) = &route.unaccepted_loss {
                let result = Box::pin(self.check_write_after_loss(loss, request, deadline)).await;
                result.map_err(|error| attempts.classify_error(error))?;
            }
            if let Some(saved) =
                Submission::new(self, &route, request, attempts, deadline).run(&mut deadline).await?
            {
                return Ok(Some(Verified::new(saved)));
            }
        }
    }

    /// Returns the proof of `operation`, which the history of `key` has under `request_id`. It sends no write.
    pub(crate) async fn confirm_write(
        &self,
        key: Key,
        operation: Operation,
        request_id: RequestId,
    ) -> Result<Verified<SavedWrite>> {
        let (shard, condition) = Default::default();
        let request = WriteRequest { shard, key, operation, request_id, condition, searched_counter: None };
        let outcome = self.confirm_outcome(&request, true, &mut None, self.compute_deadline()).await?;
        let saved = outcome.and_then(require_receipts);
        saved
            .map(Verified::new)
            .map_err(|answer| Error::OutcomeUnknown(NodeOutcomes(vec![("this client".into(), answer)])))
    }

    /// Verifies that `saved` certifies `request`, and returns the head of its commit.
    pub(super) async fn verify_saved(
        &self,
        route: &Route,
        request: &WriteRequest,
        saved: &SavedRecord,
    ) -> Result<Watermark, Violation> {
        require_match(request, &saved.record.header)?;
        // The head cache holds only heads that serve reads, but a seal can certify an earlier write.
        if !saved.certificate.certified.head.is_sealed() {
            let certified = self.verify_head(route, &saved.certificate.certified).await?;
            if saved.certificate.ancestor.is_none() {
                certified.verify_record(&saved.record)?;
                return Ok(certified.certified.clone());
            }
        }
        route.shard.verify_saved(saved, &self.get_membership(), self.verifier())?;
        Ok(Arc::new(CertifiedHead { head: saved.certificate.head().clone(), receipts: Vec::new() }))
    }

    /// Determines the outcome of `request` from a fresh proved history. The inner error means that it
    /// is still open. `has_open_attempt` states that an earlier attempt may yet reach a writer.
    /// `searched_counter` receives the counter up to which the history lacks the request.
    pub(super) async fn confirm_outcome(
        &self,
        request: &WriteRequest,
        has_open_attempt: bool,
        searched_counter: &mut Option<RecordCounter>,
        deadline: Timestamp,
    ) -> Result<Result<SavedWrite, NodeOutcome>> {
        // A commit's timestamp is at least that of its request ids, so older links cannot be this write.
        let mut page = self
            .read_history_since(self.lab(), &request.key, request.request_id.created_at, deadline)
            .await?;
        if let Some(link) = page.records.iter().find(|link| link.header.request_id == request.request_id) {
            require_match(request, &link.header).map_err(|_| {
                Error::InvalidArgument("request_id was already used for a different write".into())
            })?;
            let shard =
                self.view().get_shard(&page.head.head.shard).expect("a verified head names a known shard");
            let header = link.header.clone();
            if !header.is_amendment {
                // An exported history is a statement about its `min_version`, so it must end at this write.
                page.records.retain(|link| link.header.counter >= header.counter);
                page.min_version = Some(header.version);
            }
            return Ok(Ok(SavedWrite { header, shard, proof: SaveProof::History(Box::new(page)) }));
        }
        // Wrong clocks can have left a trim point in the future, which must not stop new writes.
        let is_unused = request.searched_counter == PRIVATE_ID && !has_open_attempt;
        if !is_unused
            && may_be_trimmed(request, &page, *searched_counter)
            && is_enforced(Rule::RefuseTrimmedRetry)
        {
            let refusal = Refusal::OutcomeUnknown(
                "the owner has trimmed the history that can hold request_id; check the clocks".into(),
            );
            return Err(Error::OutcomeUnknown(NodeOutcomes(vec![(
                "this client".into(),
                NodeOutcome::Refused(refusal),
            )])));
        }
        // A loss cannot disprove a write that remains, but it can cause a false conflict with the latest version.
        page.records.truncate(1);
        page.min_version = None;
        self.check_read_after_loss(&page, Content::Headers)?;
        let current = page.get_latest().map(|latest| &latest.header);
        *searched_counter = current.map(|header| header.counter);
        let version = current.map_or(0, |header| header.version);
        let is_write_once = match request.key.namespace() {
            RECEIPTS_NAMESPACE => current.is_some() || !matches!(request.operation, Operation::Put { .. }),
            SNAPSHOTS_NAMESPACE => current.is_some() && matches!(request.operation, Operation::Put { .. }),
            _ => false,
        };
        // Any other failed condition can hold again by the time that an open attempt arrives.
        let never_applies = is_write_once
            || request.condition == Condition::NEVER
            || (matches!(request.condition, Condition::WrittenBy(_)) && !request.condition.is_met(current))
            || matches!(request.condition, Condition::Version(expected) if expected < version);
        if never_applies || (!has_open_attempt && !request.condition.is_met(current)) {
            return Err(Error::Conflict { version });
        }
        Ok(Err(NodeOutcome::UnconfirmedConflict))
    }
}

/// Returns whether a trimmed link of `history` can have applied `request`, which no link up to `searched_counter` has.
/// A cancellation changes no value, so it may apply again.
fn may_be_trimmed(
    request: &WriteRequest,
    history: &ProvedPage,
    searched_counter: Option<RecordCounter>,
) -> bool {
    let point = history.get_latest().and_then(|latest| latest.header.trim_point);
    point.is_some_and(|point| point.timestamp >= request.request_id.created_at)
        && history.records.last().map(|oldest| oldest.header.counter) > searched_counter
        && !request.condition.is_cancellation(&request.operation)
}

/// Fewer than three replicas can certify a forced seal. The successor's first commit saves the write.
pub(super) fn require_receipts(saved: SavedWrite) -> Result<SavedWrite, NodeOutcome> {
    if saved.list_receipt_replicas().len() < get_required_receipt_count() - 1 {
        return Err(NodeOutcome::Refused(Refusal::OutcomeUnknown(
            "fewer than three replicas have receipted it".into(),
        )));
    }
    Ok(saved)
}

fn check_sizes(key: &Key, operation: &Operation) -> Result<(), MutationError> {
    match operation {
        Operation::Put { value, .. } if value.len() > MAX_VALUE_BYTES => {
            Err(MutationError::ValueTooLarge(value.len()))
        }
        Operation::Put { metadata, .. } => check_metadata_size(key, metadata),
        _ => Ok(()),
    }
}

/// Verifies that `header` is the result of `request`.
fn require_match(request: &WriteRequest, header: &RecordHeader) -> Result<(), Violation> {
    let is_amendment = matches!(request.operation, Operation::Expire { .. } | Operation::Trim(_));
    let has_effect = match &request.operation {
        Operation::Put { value, metadata } => {
            header.is_live && header.metadata == *metadata && header.matches_value(value)
        }
        Operation::Delete => !header.is_live,
        Operation::Trim(point) => header.trim_point == Some(*point),
        Operation::Purge => !header.is_live && header.retained_bytes == 0,
        Operation::Expire { versions, .. } => {
            versions.iter().all(|range| header.is_removed(range.first) && header.is_removed(range.last))
        }
    };
    let has_version = match request.condition {
        Condition::Version(expected) => {
            expected.checked_add(u64::from(!is_amendment)) == Some(header.version)
        }
        _ => true,
    };
    let is_same_request = header.key == request.key
        && header.request_id == request.request_id
        && header.is_amendment == is_amendment;
    if is_same_request && has_effect && has_version { Ok(()) } else { Err(Violation::WrongRecord) }
}
