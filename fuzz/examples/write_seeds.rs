//! Writes valid inputs to `corpus/TARGET`, because a fuzzer cannot guess hashes or signatures.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use jesper_client::{PageProof, ProofClaim, ProofFile, RangeProof, ReceiptProof};
use jesper_fuzz::*;
use jesper_types::wire::{Request, Response};
use jesper_types::*;

fn main() {
    let (forest, root) = &*TREE;
    for range in
        [KeyRange::full(), KeyRange::prefix([1]), KeyRange::point([1, 0x80]), KeyRange::point([1, 2])]
    {
        for (changed_since, include_deleted, limit) in
            [(None, true, 1), (None, false, 5), (Some(10), true, 100)]
        {
            let query = Query { range: range.clone(), changed_since, include_deleted, limit };
            write_seed("tree_proof", &[&encode(&query), forest.prove(*root, &query).as_bytes()].concat());
        }
    }
    for (index, size) in [(0, 1), (3, 8), (64, 65), (70, 100)] {
        write_seed(
            "log_proof",
            &encode(&(LOG.get_leaf(index).unwrap(), index, size, LOG.prove_inclusion(index, size))),
        );
    }
    write_seed(
        "work_receipt",
        &[encode(&WORK_RECEIPT.result().task.get_receipt_key()), encode(&*WORK_RECEIPT)].concat(),
    );
    write_record_seeds();
}

fn write_record_seeds() {
    let Write { commit, record, query, proof } = &*SAVED_WRITE;
    let receipts = get_descriptor().replicas.iter().zip(0..4).map(|(&member, member_index)| {
        let payload = ReceiptPayload { head_hash: commit.head.compute_hash(), member };
        Receipt { member_index, signature: sign_payload(&member, payload).signature }
    });
    let certified = CertifiedHead { head: commit.head.clone(), receipts: receipts.collect() };
    let saved = SavedRecord {
        record: BatchedRecord { header: record.header.clone(), batch_size: 1, path: Vec::new() },
        certificate: Arc::new(Certificate { certified: certified.clone(), ancestor: None }),
    };
    let page = PageProof {
        lineage: Vec::new(),
        shard: commit.head.shard,
        head: Arc::new(certified),
        query: query.clone(),
        proof: proof.clone(),
        records: vec![record.clone()],
        excess_records: Vec::new(),
        min_version: None,
    };
    let pool = POOL.membership.pool_id();
    let update = POOL.labs[1].clone().update_list(&pool, |_| {});

    write_seed("wire_message", &encode(&Request::Deliver(Arc::new(commit.clone()))));
    write_seed("wire_message", &encode(&Request::ReportEvidence(EVIDENCE.clone())));
    write_seed("wire_message", &encode(&Response::Saved(Box::new(saved.clone()))));
    write_seed("wire_message", &encode(&Response::Membership(vec![update.clone()])));
    for claim in [
        ProofClaim::Record(Box::new(page.clone())),
        ProofClaim::Record(Box::new(PageProof { min_version: Some(1), ..page.clone() })),
        ProofClaim::Range(RangeProof { range: query.range.clone(), limit: None, pages: vec![page] }),
        ProofClaim::StorageReceipt(Box::new(ReceiptProof { lineage: Vec::new(), saved })),
        ProofClaim::Evidence(EVIDENCE.clone()),
    ] {
        for membership_updates in [Vec::new(), vec![update.clone()]] {
            let bytes = ProofFile { pool, membership_updates, claim: claim.clone() }.to_bytes();
            check_proof_file(&bytes).expect("every seed must verify");
            write_seed("proof_file", &bytes);
        }
    }
}

fn write_seed(target: &str, bytes: &[u8]) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    let name = u64::from_le_bytes(*hash_value(bytes).first_chunk().unwrap());
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join(format!("seed-{name:016x}")), bytes).unwrap();
}
