//! Deterministic valid objects. They seed the corpora, and the targets compare accepted inputs with them.

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_client::{PageProof, ProofClaim, ProofFile, ProofVerifier, Violation};
use jesper_tree::log::MerkleLog;
use jesper_tree::{Forest, Leaf, Root};
use jesper_types::wire::Record;
use jesper_types::work::{JobId, TaskId, WorkReceipt, WorkResult};
use jesper_types::*;

pub static POOL: LazyLock<GeneratedPool> =
    LazyLock::new(|| GeneratedPool::new(1, &[1; 6], PoolSettings::default()));

/// Its 85 keys are all strings of up to three bytes from a four-byte alphabet.
pub static TREE: LazyLock<(Forest, Root)> = LazyLock::new(|| {
    let mut keys = vec![Vec::new()];
    for index in 0..21 {
        keys.extend([0, 1, 0x80, 0xff].map(|byte| [&keys[index][..], &[byte]].concat()));
    }
    build_tree(keys.into_iter().zip(0..).map(|(key, index)| {
        let digest = [index as u8; 32];
        (
            key,
            Leaf { digest, sequence: index % 13, byte_count: 7 * index, is_live: index % 3 > 0, location: 0 },
        )
    }))
});

pub static LOG: LazyLock<MerkleLog> = LazyLock::new(|| (0..100).map(|index| [index; 32]).collect());

/// The only commit that has storage receipts.
pub static SAVED_WRITE: LazyLock<Write> = LazyLock::new(|| Write::create("saved value"));

pub static EVIDENCE: LazyLock<Evidence> = LazyLock::new(|| {
    let heads = [SAVED_WRITE.commit.head.clone(), Write::create("forked value").commit.head];
    let branches = heads.map(|head| Branch { descriptor: get_descriptor().clone(), head });
    Evidence::new_fork(branches, Conflict::SameCounter)
});

pub static WORK_RECEIPT: LazyLock<WorkReceipt> = LazyLock::new(|| {
    let (requester, worker, pool_id) = (&POOL.labs[0], &POOL.labs[1], POOL.membership.pool_id());
    let task = TaskId { requester: requester.id, job: JobId([1; 32]), index: 2 };
    let result = WorkResult { task, worker: worker.get_node(0), output_digest: [3; 32], output_size: 4 };
    WorkReceipt::countersign(
        worker.node_keys[0].sign(&pool_id, result),
        true,
        &requester.node_keys[0],
        &pool_id,
    )
});

/// A commit of one put to an empty shard, with its results.
pub struct Write {
    pub commit: Commit,
    pub record: Record,
    pub query: Query,
    pub proof: Proof,
}

impl Write {
    fn create(value: &'static str) -> Self {
        let descriptor = get_descriptor();
        let signer = POOL.membership.get_member(&POOL.membership.list_writers(descriptor)[0]);
        let key = Key::new("raw", "a/b").unwrap();
        let operation = Operation::Put { value: value.into(), metadata: vec![1, 2] };
        let mutation = Mutation {
            key: key.clone(),
            operation,
            author: signer.node.key,
            request_id: RequestId::default(),
        };
        let counter = Counter { term: Term { number: 1, nonce: 2 }, sequence: LOG.len() };
        let header = mutation.derive_header(None, RecordCounter { commit: counter, index: 0 }, 0).unwrap();
        let (digest, byte_count) = (header.compute_hash(), header.compute_charge());
        let leaf = Leaf { digest, sequence: counter.sequence, byte_count, is_live: true, location: 0 };
        let (forest, root) = build_tree([(key.as_bytes().to_vec(), leaf)]);
        let head = Head {
            shard: descriptor.compute_id(),
            counter,
            kind: HeadKind::Write,
            signer,
            timestamp: 0,
            tree_root: forest.get_root_hash(root),
            batch_root: MerkleLog::from_iter([digest]).get_root(),
            log_root: LOG.get_root(),
        };
        let query = Query::point(key.as_bytes());
        Self {
            commit: Commit { head: sign_payload(&signer, head), body: CommitBody::Write(vec![mutation]) },
            record: Record { header, value: Some(value.into()) },
            proof: forest.prove(root, &query),
            query,
        }
    }
}

pub fn get_descriptor() -> &'static Descriptor {
    POOL.membership.list_first_descriptors().find(|descriptor| descriptor.owner == POOL.labs[0].id).unwrap()
}

pub fn sign_payload<T: Signable>(signer: &Member, payload: T) -> Signed<T> {
    POOL.get_node_key(&signer.node).sign(&POOL.membership.pool_id(), payload)
}

/// Decodes `bytes`, and asserts that they are the only encoding of the result.
pub fn decode_canonical<T: BorshSerialize + BorshDeserialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

/// Verifies a proof file, and asserts that an accepted claim is one that the pool's keys signed.
pub fn check_proof_file(bytes: &[u8]) -> Result<(), Violation> {
    let file = ProofFile::from_bytes(bytes)?;
    assert_eq!(file.to_bytes(), bytes);
    let verifier = ProofVerifier::for_file(POOL.membership.clone(), &file)?;
    match file.claim {
        ProofClaim::Record(page) => {
            let _ = verifier.verify_record(*page.clone())?;
            assert_page_is_authentic(&page);
        }
        ProofClaim::Version(page) => {
            let _ = verifier.verify_version(*page.clone())?;
            assert_page_is_authentic(&page);
        }
        ProofClaim::Range(range) => {
            let _ = verifier.verify_range(range.clone())?;
            range.pages.iter().for_each(assert_page_is_authentic);
            let is_selected = range.range.contains(&SAVED_WRITE.query.range.start) && range.limit != Some(0);
            assert!(!is_selected || range.pages.iter().any(|page| !page.records.is_empty()));
        }
        ProofClaim::StorageReceipt(receipt) => {
            let _ = verifier.verify_receipt(*receipt.clone())?;
            assert_eq!(receipt.saved.record.header, SAVED_WRITE.record.header);
        }
        ProofClaim::Evidence(evidence) => {
            assert_eq!(verifier.verify_evidence(evidence)?.compute_id(), EVIDENCE.compute_id());
        }
        ProofClaim::Extension { .. } => {}
    }
    Ok(())
}

fn assert_page_is_authentic(page: &PageProof) {
    let Write { commit, record: expected, query, .. } = &*SAVED_WRITE;
    assert_eq!(page.head.head.payload, commit.head.payload);
    let expected_count =
        usize::from(page.query.range.covers(&query.range) && page.query.changed_since < Some(LOG.len()));
    assert_eq!(page.records.len() + page.excess_records.len(), expected_count);
    for record in &page.records {
        assert_eq!(record.header, expected.header);
        assert!(record.value.is_none() || record.value == expected.value);
    }
}

fn build_tree(leaves: impl IntoIterator<Item = (Vec<u8>, Leaf)>) -> (Forest, Root) {
    let mut forest = Forest::new();
    let root = forest.build(leaves).unwrap();
    (forest, root)
}
