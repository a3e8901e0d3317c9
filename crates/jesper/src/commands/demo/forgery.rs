//! Builds the demo's false commits from the public types, with the keys of its own temporary pool.

use std::sync::Arc;

use anyhow::Result;
use jesper_admin::{DevNode, NodeConfig};
use jesper_client::{ProvedPage, RecordClient};
use jesper_tree::log::MerkleLog;
use jesper_types::wire::Request;
use jesper_types::{Commit, CommitBody, Counter, Head, HeadKind, Key, Mutation, Operation, RecordCounter};

/// Returns the delivery of a commit at `counter` that puts `value` under `key`, whose current state is `page`.
/// The head names the shard's real writer, and `signer` signs it.
pub fn forge_delivery(
    records: &RecordClient,
    signer: &DevNode,
    page: &ProvedPage,
    counter: Counter,
    key: &Key,
    value: &'static str,
) -> Result<Request> {
    let operation = Operation::Put { value: value.into(), metadata: Vec::new() };
    let mutation = Mutation {
        key: key.clone(),
        operation,
        author: signer.id.key,
        request_id: records.create_request_id(),
    };
    let timestamp = page.head.head.timestamp.max(mutation.request_id.created_at);
    let current = page.get_latest().map(|record| (&record.header, record.header.compute_hash()));
    let header = mutation.derive_header(current, RecordCounter { commit: counter, index: 0 }, timestamp)?;
    let batch_root = MerkleLog::from_iter([header.compute_hash()]).get_root();
    let head =
        Head { kind: HeadKind::Write, counter, timestamp, batch_root, ..page.head.head.payload.clone() };
    let head = NodeConfig::load(&signer.directory)?.secret_key.sign(records.verifier().pool(), head);
    Ok(Request::Deliver(Arc::new(Commit { head, body: CommitBody::Write(vec![mutation]) })))
}
