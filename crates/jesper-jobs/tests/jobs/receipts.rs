//! The verification that a recount applies even to records that replicas should never have stored.

use jesper_jobs::verify_receipt_records;
use jesper_types::{
    GeneratedPool, JobId, Mutation, NodeId, Operation, PoolId, PoolSettings, SecretKey, TaskId, Verifier,
    WorkReceipt, WorkReceiptError, WorkResult, encode, wire::Record,
};

struct Fixture {
    pool: GeneratedPool,
    task: TaskId,
}

impl Fixture {
    fn new() -> Self {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        Self { task: TaskId { requester: pool.labs[0].id, job: JobId([1; 32]), index: 2 }, pool }
    }

    fn sign_receipt(&self, worker_key: &SecretKey, pool_id: &PoolId) -> Vec<u8> {
        let worker = NodeId { lab: self.pool.labs[1].id, key: worker_key.public_key() };
        let result = worker_key
            .sign(pool_id, WorkResult { task: self.task, worker, output_digest: [3; 32], output_size: 4 });
        encode(&WorkReceipt::countersign(result, true, &self.pool.labs[0].node_keys[0], pool_id))
    }

    fn sign_valid_receipt(&self) -> Vec<u8> {
        self.sign_receipt(&self.pool.labs[1].node_keys[0], &self.pool.membership.pool_id())
    }

    /// Verifies all of `values` in one batch.
    fn list_errors(&self, values: impl IntoIterator<Item = Vec<u8>>) -> Vec<Option<WorkReceiptError>> {
        let create_record = |value: Vec<u8>| {
            let operation = Operation::Put { value: value.clone().into(), metadata: Vec::new() };
            let mutation = Mutation {
                key: self.task.get_receipt_key(),
                operation,
                author: Default::default(),
                request_id: Default::default(),
            };
            Record {
                header: mutation.derive_header(None, Default::default(), 0).unwrap(),
                value: Some(value.into()),
            }
        };
        let (records, membership) =
            (Vec::from_iter(values.into_iter().map(create_record)), &self.pool.membership);
        let results = verify_receipt_records(
            self.task.requester,
            &records,
            membership,
            &Verifier::new(membership.pool_id()),
        );
        results.into_iter().map(Result::err).collect()
    }
}

#[test]
fn every_changed_byte_invalidates_only_its_own_receipt() {
    let fixture = Fixture::new();
    let valid = fixture.sign_valid_receipt();
    assert_eq!(valid.len(), 325);
    let mut values = vec![valid.clone(); valid.len() + 1];
    values[1..].iter_mut().enumerate().for_each(|(offset, value)| value[offset] ^= 1);
    let errors = fixture.list_errors(values);
    assert!(errors[0].is_none() && errors[1..].iter().all(Option::is_some));
}

#[test]
fn receipts_of_another_pool_or_an_unlisted_key_are_rejected() {
    let fixture = Fixture::new();
    let errors = fixture.list_errors([
        fixture.sign_receipt(&fixture.pool.labs[1].node_keys[0], &PoolId([9; 32])),
        fixture.sign_receipt(&SecretKey::generate(), &fixture.pool.membership.pool_id()),
    ]);
    assert!(matches!(
        errors[..],
        [Some(WorkReceiptError::InvalidWorkerSignature), Some(WorkReceiptError::UnknownSigner(_))]
    ));
}
