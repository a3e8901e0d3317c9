//! Builds valid signed objects for lab 0's first shard, which the tests then alter.

use std::sync::Arc;

use jesper_tree::log::MerkleLog;
use jesper_types::*;

pub struct Fixture {
    pub pool: GeneratedPool,
    pub verifier: Verifier,
    pub shard: Arc<Shard>,
}

impl Fixture {
    pub fn new() -> Self {
        let pool = GeneratedPool::new(1, &[1; 7], PoolSettings::default());
        let shard = ShardRegistry::new(&pool.membership).find_shard(&pool.labs[0].id, b"").unwrap().clone();
        Self { verifier: Verifier::new(pool.config.id), pool, shard }
    }

    /// Returns the head that follows `earlier_heads` and writes `value`, with its record.
    pub fn create_write(&self, earlier_heads: &[&Head], value: &'static str) -> (Head, BatchedRecord) {
        let counter = Counter { term: Term { number: 1, nonce: 7 }, sequence: earlier_heads.len() as u64 };
        let mutation = Mutation {
            key: Key::new("data", "a").unwrap(),
            operation: Operation::Put { value: value.into(), metadata: Vec::new() },
            author: PublicKey::default(),
            request_id: RequestId::default(),
        };
        let header = mutation.derive_header(None, RecordCounter { commit: counter, index: 0 }, 0).unwrap();
        let head = Head {
            shard: self.shard.id,
            counter,
            kind: HeadKind::Write,
            signer: Member { node: self.pool.labs[0].get_node(0), incarnation: 0 },
            timestamp: 0,
            tree_root: [0; 32],
            batch_root: MerkleLog::from_iter([header.compute_hash()]).get_root(),
            log_root: MerkleLog::from_iter(earlier_heads.iter().map(|head| head.compute_hash())).get_root(),
        };
        (head, BatchedRecord { header, batch_size: 1, path: Vec::new() })
    }

    pub fn sign<T: Signable>(&self, member: Member, payload: T) -> Signed<T> {
        self.pool.get_node_key(&member.node).sign(&self.pool.config.id, payload)
    }

    pub fn certify(&self, head: &Head, member_indexes: &[u8]) -> Certificate {
        let receipts = member_indexes.iter().map(|&member_index| {
            let member =
                *self.shard.descriptor.replicas.get(usize::from(member_index)).unwrap_or(&head.signer);
            Receipt {
                member_index,
                signature: self
                    .sign(member, ReceiptPayload { head_hash: head.compute_hash(), member })
                    .signature,
            }
        });
        let certified =
            CertifiedHead { head: self.sign(head.signer, head.clone()), receipts: receipts.collect() };
        Certificate { certified, ancestor: None }
    }
}
