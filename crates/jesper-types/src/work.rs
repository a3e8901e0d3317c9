//! Work receipts, the rule that turns them into tiers, and a node's worker settings.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Claim, Hash, Key, LabId, MAX_SIGNATURE_PATH_LENGTH, Membership, NodeId, NodeProof, Operation, PoolId,
    RECEIPTS_NAMESPACE, SecretKey, Signable, Signature, Signed, SignedDigest, TierTable, Verifier, decode,
    encode,
};

/// The hash of a job's immutable specification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct JobId(pub Hash);

/// A task. It names no attempt, worker or time, so all retries have the same receipt key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TaskId {
    pub requester: LabId,
    pub job: JobId,
    pub index: u32,
}

/// The payload that a worker signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkResult {
    pub task: TaskId,
    pub worker: NodeId,
    /// BLAKE3 of the output, keyed with a secret of the job, so that it reveals no private output.
    pub output_digest: Hash,
    pub output_size: u64,
}

/// The payload that a node of the requester signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acceptance {
    pub result: WorkResult,
    pub acceptor: NodeId,
    /// Whether a second lab or a validator confirmed the output.
    pub is_confirmed: bool,
}

/// The value of a `_receipts` record: one unit of credit for the worker's lab.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WorkReceipt {
    pub acceptance: Signed<Acceptance>,
    /// Covers `acceptance.result`.
    pub worker_signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WorkReceiptError {
    #[error("the value is not a work receipt with two signatures")]
    Malformed,
    #[error("the work receipt belongs to another requester or task than its key names")]
    WrongTask,
    #[error("the work receipt's acceptor is not a node of the requester")]
    WrongAcceptor,
    #[error("the work receipt credits the requester's own lab")]
    SelfAccepted,
    #[error("work receipt signer {0:?} is not in its lab's node list")]
    UnknownSigner(NodeId),
    #[error("the record's metadata does not prove that worker {0:?} is in a node list of its lab")]
    UnprovedWorker(NodeId),
    #[error("the worker's signature on the work receipt is invalid")]
    InvalidWorkerSignature,
    #[error("the requester's signature on the work receipt is invalid")]
    InvalidRequesterSignature,
}

/// What a node offers to other labs' jobs: the `[jobs]` table of `node.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerSettings {
    /// The number of tasks that run at once. By default a machine's nodes divide half of its cores; 0 takes no task.
    pub slots: Option<u32>,
    /// Whether native commands run, in bubblewrap.
    pub allow_native: bool,
    /// The highest memory limit that a task may request.
    pub max_memory_bytes: u64,
    /// The disk space for the inputs and environments of tasks.
    pub max_cache_bytes: u64,
    /// A requester is refused once this many of this node's results have no saved receipt.
    pub max_unaccepted_results: u32,
}

/// Verifies the put of `key` in the `_receipts` namespace of `owner`.
pub fn verify_receipt_record(
    owner: &LabId,
    key: &Key,
    operation: &Operation,
    membership: &Membership,
    verifier: &Verifier,
) -> Result<WorkReceipt, WorkReceiptError> {
    let Operation::Put { value, metadata } = operation else { return Err(WorkReceiptError::Malformed) };
    let receipt = WorkReceipt::parse_record(owner, key, value, metadata, membership, verifier)?;
    receipt.verify_signatures(verifier).map(|()| receipt)
}

/// As [`verify_receipt_record`], for a writer: the put must be valid whichever node lists a replica has merged.
pub fn verify_new_receipt_record(
    owner: &LabId,
    key: &Key,
    operation: &Operation,
    membership: &Membership,
    verifier: &Verifier,
) -> Result<WorkReceipt, WorkReceiptError> {
    let receipt = verify_receipt_record(owner, key, operation, membership, verifier)?;
    let worker = receipt.result().worker;
    let is_proved = membership.is_first_node(&worker)
        || matches!(operation, Operation::Put { metadata, .. } if proves_node(metadata, &worker, membership, verifier));
    if is_proved { Ok(receipt) } else { Err(WorkReceiptError::UnprovedWorker(worker)) }
}

fn proves_node(metadata: &[u8], node: &NodeId, membership: &Membership, verifier: &Verifier) -> bool {
    membership.get_lab(&node.lab).is_some()
        && decode::<NodeProof>(metadata).is_ok_and(|proof| proof.verify(node, verifier).is_ok())
}

impl TaskId {
    /// Returns `_receipts/<job>/<index>`. The index has ten digits, so keys sort by index.
    pub fn get_receipt_key(&self) -> Key {
        // Every tally builds each receipt's key, and `format!` takes several times as long.
        let mut name = [b'/'; 75];
        hex::encode_to_slice(self.job.0, &mut name[..64]).expect("each byte has two digits");
        for (digit, exponent) in name[65..].iter_mut().rev().zip(0..) {
            *digit = b'0' + (self.index / 10u32.pow(exponent) % 10) as u8;
        }
        Key::new(RECEIPTS_NAMESPACE, name).expect("the key is short")
    }
}

impl WorkReceipt {
    /// Countersigns `result` with `acceptor_key`, a node key of the requester.
    pub fn countersign(
        result: Signed<WorkResult>,
        is_confirmed: bool,
        acceptor_key: &SecretKey,
        pool: &PoolId,
    ) -> Self {
        let acceptor = NodeId { lab: result.task.requester, key: acceptor_key.public_key() };
        let acceptance = Acceptance { result: result.payload, acceptor, is_confirmed };
        Self { acceptance: acceptor_key.sign(pool, acceptance), worker_signature: result.signature }
    }

    /// Returns the put that saves this receipt. Its metadata proves a worker that its lab added after entering the pool.
    pub fn create_put(&self, membership: &Membership) -> Operation {
        let proof = membership.prove_node(&self.result().worker);
        Operation::Put {
            value: encode(self).into(),
            metadata: proof.map_or_else(Vec::new, |proof| encode(&proof)),
        }
    }

    /// Decodes a record of `owner` and checks everything except the two signatures.
    pub fn parse_record(
        owner: &LabId,
        key: &Key,
        value: &[u8],
        metadata: &[u8],
        membership: &Membership,
        verifier: &Verifier,
    ) -> Result<Self, WorkReceiptError> {
        let receipt: Self = decode(value).map_err(|_| WorkReceiptError::Malformed)?;
        let Acceptance { result, acceptor, .. } = receipt.acceptance.payload;
        if receipt.worker_signature.path.len().max(receipt.acceptance.signature.path.len())
            > MAX_SIGNATURE_PATH_LENGTH
        {
            return Err(WorkReceiptError::Malformed);
        }
        if result.task.requester != *owner || result.task.get_receipt_key() != *key {
            return Err(WorkReceiptError::WrongTask);
        }
        if acceptor.lab != *owner {
            return Err(WorkReceiptError::WrongAcceptor);
        }
        if result.worker.lab == *owner {
            return Err(WorkReceiptError::SelfAccepted);
        }
        let is_listed = |node: &NodeId| {
            membership.is_known_node(node) || proves_node(metadata, node, membership, verifier)
        };
        match [result.worker, acceptor].into_iter().find(|node| !is_listed(node)) {
            Some(node) => Err(WorkReceiptError::UnknownSigner(node)),
            None => Ok(receipt),
        }
    }

    pub fn verify_signatures(&self, verifier: &Verifier) -> Result<(), WorkReceiptError> {
        let [worker_claim, requester_claim] = self.create_claims(verifier);
        if verifier.verify_batch(vec![worker_claim, requester_claim]) {
            Ok(())
        } else if verifier.verify_batch(vec![worker_claim]) {
            Err(WorkReceiptError::InvalidRequesterSignature)
        } else {
            Err(WorkReceiptError::InvalidWorkerSignature)
        }
    }

    /// Returns the worker's and the requester's claim, for [`Verifier::verify_batch`].
    pub fn create_claims(&self, verifier: &Verifier) -> [Claim; 2] {
        self.list_signed_digests(verifier.pool()).map(|item| item.create_claim())
    }

    /// Returns the worker's and the requester's signature, for [`Verifier::verify_chained`].
    pub fn list_signed_digests(&self, pool: &PoolId) -> [SignedDigest<'_>; 2] {
        let Signed { payload: acceptance @ Acceptance { result, acceptor, .. }, signature } =
            &self.acceptance;
        [
            SignedDigest {
                key: &result.worker.key,
                digest: result.compute_digest(pool),
                signature: &self.worker_signature,
            },
            SignedDigest { key: &acceptor.key, digest: acceptance.compute_digest(pool), signature },
        ]
    }

    pub fn result(&self) -> &WorkResult {
        &self.acceptance.payload.result
    }
}

impl TierTable {
    /// Returns the highest tier that `counts`, a lab's accepted results per requester, earn.
    pub fn compute_tier(&self, counts: &[u64]) -> usize {
        (0..self.tiers.len()).rfind(|&tier| self.count_missing_results(tier, counts) == 0).unwrap_or(0)
    }

    /// Returns how many more results `tier` needs from requesters that are below their cap.
    pub fn count_missing_results(&self, tier: usize, counts: &[u64]) -> u64 {
        // Scaling by min_requesters keeps the cap exact when it does not divide the threshold.
        let scale = u128::from(self.min_requesters);
        let threshold = u128::from(self.get_tier(tier).threshold);
        let credit: u128 = counts.iter().map(|&count| (u128::from(count) * scale).min(threshold)).sum();
        (threshold * scale).saturating_sub(credit).div_ceil(scale) as u64
    }

    /// Returns the number of one requester's results beyond which none counts towards `tier`.
    pub fn get_requester_cap(&self, tier: usize) -> u64 {
        self.get_tier(tier).threshold.div_ceil(self.min_requesters)
    }
}

impl Default for WorkerSettings {
    fn default() -> Self {
        Self {
            slots: None,
            allow_native: false,
            max_memory_bytes: 4 << 30,
            max_cache_bytes: 16 << 30,
            max_unaccepted_results: 1024,
        }
    }
}

impl Signable for WorkResult {
    const DOMAIN: &'static str = "jesper.work-result";
}

impl Signable for Acceptance {
    const DOMAIN: &'static str = "jesper.work-acceptance";
}

impl fmt::Display for JobId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipt_key_has_the_job_in_hexadecimal_and_ten_index_digits() {
        for index in [0, 907, u32::MAX] {
            let task = TaskId { requester: LabId::default(), job: JobId([0xa7; 32]), index };
            assert_eq!(task.get_receipt_key().name(), format!("{}/{index:010}", task.job).as_bytes());
        }
    }

    #[test]
    fn ring_of_min_requesters_labs_earns_no_tier() {
        let table = TierTable::default();
        assert_eq!(table.compute_tier(&[u64::MAX]), 0);
        assert_eq!(table.compute_tier(&[u64::MAX; 4]), 0);
        assert_eq!(table.count_missing_results(1, &[u64::MAX; 4]), 20_000);
    }

    #[test]
    fn tier_starts_exactly_at_its_threshold() {
        let table = TierTable::default();
        assert_eq!(table.compute_tier(&[20_000, 20_000, 20_000, 20_000, 19_999]), 0);
        assert_eq!(table.compute_tier(&[20_000, 20_000, 20_000, 20_000, 19_999, 1]), 1);
        assert_eq!(table.compute_tier(&[200_000; 5]), 2);
    }

    #[test]
    fn min_requesters_suffice_when_they_do_not_divide_the_threshold() {
        let mut table = TierTable::default();
        table.tiers[1].threshold = 7;
        assert_eq!(table.compute_tier(&[100; 4]), 0);
        assert_eq!(table.compute_tier(&[2; 5]), 1);
    }
}
