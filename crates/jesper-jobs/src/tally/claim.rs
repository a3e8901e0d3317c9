//! Tier claims: a proof file with one inclusion proof per work receipt that a lab's tier needs.

use std::{
    collections::{BTreeMap, HashSet},
    iter::repeat,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{
    ChangeCursor, Consistency, Error, PageProof, ProofClaim, ProofFile, ProofVerifier, ProvedPage,
    ReadOptions, RecordClient, Violation,
};
use jesper_types::{
    CertifiedHead, Key, LabId, Proof, Query, RECEIPTS_NAMESPACE, ShardId, Succession, WorkReceipt, decode,
    encode, wire::Record,
};

use super::{
    TallyReport, is_counted_requester,
    scan::{Expectation, read_receipt_page},
    verify_receipt_records,
};
use crate::{JobError, Result};

/// The `kind` of a [`ProofClaim::Extension`] that holds a tier claim.
pub const TIER_CLAIM_KIND: &str = "tier-claim";
const MAX_CONCURRENT_READS: usize = 64;
/// The encoding of a length has 32 bits.
const MAX_CLAIM_BYTES: usize = u32::MAX as usize;

/// What a tier claim proves. It says nothing about a fork penalty.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedTierClaim {
    pub lab: LabId,
    pub accepted_count: u64,
    pub tier: usize,
}

/// Exports the receipts behind the tier that `report` gives `lab`. For the base tier it exports
/// the progress towards tier 1. It omits requesters with unread shards, and fails if the tier needs them.
pub async fn export_tier_claim(client: &RecordClient, report: &TallyReport, lab: LabId) -> Result<ProofFile> {
    let membership = client.get_membership();
    let table = membership.tier_table();
    let earned_tier = table.compute_tier(&report.list_requester_counts(lab));
    let mut counts = report.counts.get(&lab).cloned().unwrap_or_default();
    counts.retain(|requester, _| report.unread_shards.iter().all(|unread| unread.owner != *requester));
    if table.compute_tier(&Vec::from_iter(counts.values().copied())) < earned_tier {
        return Err(JobError::Unavailable(format!(
            "a claim of tier {earned_tier} needs the receipts of a requester with unread shards"
        )));
    }
    let tier = earned_tier.max(1);
    let mut claim = TierClaim { lab, lineages: BTreeMap::new(), groups: Vec::new() };
    let mut exported_counts = Vec::new();
    // The scan has raised the session's watermarks, so a stale read cannot miss these receipts.
    let options = ReadOptions { consistency: Consistency::AllowStale, ..Default::default() };
    for (requester, count) in counts {
        let limit =
            count.min(table.get_requester_cap(tier)).min(table.count_missing_results(tier, &exported_counts));
        let keys = find_receipt_keys(client, requester, lab, limit as usize).await?;
        exported_counts.push(keys.len() as u64);
        let reads = stream::iter(keys).map(|key| async move { client.get(requester, &key, options).await });
        let mut pages = reads.buffered(MAX_CONCURRENT_READS);
        while let Some(page) = pages.try_next().await? {
            let ProvedPage { shard, head, proof, records, .. } = page.into_inner();
            claim.lineages.entry(shard.id).or_insert_with(|| client.get_lineage(&shard.id));
            let receipts = records.into_iter().zip([proof]);
            match claim.groups.last_mut() {
                Some(group) if (group.shard, &group.head.head) == (shard.id, &head.head) => {
                    group.receipts.extend(receipts)
                }
                _ => claim.groups.push(ReceiptGroup { shard: shard.id, head, receipts: receipts.collect() }),
            }
        }
    }
    let payload = encode(&claim);
    if payload.len() > MAX_CLAIM_BYTES {
        return Err(JobError::Invalid(format!(
            "the tier claim has {} bytes, but a proof file holds at most {MAX_CLAIM_BYTES}",
            payload.len()
        )));
    }
    Ok(client.create_proof_file(ProofClaim::Extension { kind: TIER_CLAIM_KIND.into(), payload }))
}

/// Verifies the payload of a tier claim offline, and computes the tier from its receipts.
pub fn verify_tier_claim(verifier: &ProofVerifier, payload: &[u8]) -> Result<VerifiedTierClaim, Error> {
    let reject = |cause: &dyn std::fmt::Display| Violation::Malformed(format!("invalid tier claim: {cause}"));
    let TierClaim { lab, lineages, groups } = decode(payload).map_err(|error| reject(&error))?;
    let (mut tasks, mut counts) = (HashSet::new(), BTreeMap::<LabId, u64>::new());
    let receipts = groups.into_iter().flat_map(|group| repeat((group.shard, group.head)).zip(group.receipts));
    for ((shard, head), (record, proof)) in receipts {
        let page = verifier.verify_record(PageProof {
            lineage: lineages.get(&shard).ok_or_else(|| reject(&"a shard has no lineage"))?.clone(),
            shard,
            head,
            query: Query::point(record.header.key.as_bytes()),
            proof,
            records: vec![record],
            excess_records: Vec::new(),
            min_version: None,
        })?;
        let receipt =
            verify_receipt_records(page.owner(), &page.records, verifier.membership(), verifier.verifier())
                .pop();
        let receipt =
            receipt.ok_or_else(|| reject(&"a receipt is absent"))?.map_err(|error| reject(&error))?;
        if receipt.result().worker.lab != lab {
            return Err(reject(&"a receipt credits another lab").into());
        }
        if !tasks.insert(receipt.result().task) {
            return Err(reject(&"a task is repeated").into());
        }
        *counts.entry(page.owner()).or_default() += 1;
    }
    counts.retain(|requester, _| is_counted_requester(verifier.membership(), requester));
    let counts = Vec::from_iter(counts.into_values());
    let tier = verifier.membership().tier_table().compute_tier(&counts);
    Ok(VerifiedTierClaim { lab, accepted_count: counts.iter().sum(), tier })
}

#[derive(BorshSerialize, BorshDeserialize)]
struct TierClaim {
    lab: LabId,
    lineages: BTreeMap<ShardId, Vec<Arc<Succession>>>,
    groups: Vec<ReceiptGroup>,
}

/// Receipts with their point proofs under one head.
#[derive(BorshSerialize, BorshDeserialize)]
struct ReceiptGroup {
    shard: ShardId,
    head: Arc<CertifiedHead>,
    receipts: Vec<(Record, Proof)>,
}

/// Returns the keys of the first `limit` receipts of `requester` that credit `lab`.
async fn find_receipt_keys(
    client: &RecordClient,
    requester: LabId,
    lab: LabId,
    limit: usize,
) -> Result<Vec<Key>> {
    let (mut range, mut keys) = (Key::get_namespace_range(RECEIPTS_NAMESPACE), Vec::new());
    while keys.len() < limit {
        let page =
            read_receipt_page(client, requester, &range, &ChangeCursor::default(), Expectation::Receipts)
                .await?
                .into_inner();
        let credits_lab = |value: &[u8]| {
            decode::<WorkReceipt>(value).is_ok_and(|receipt| receipt.result().worker.lab == lab)
        };
        let records =
            page.records.into_iter().filter(|record| record.value.as_deref().is_some_and(credits_lab));
        keys.extend(records.map(|record| record.header.key));
        let Some(next_start) = page.next_start else { break };
        range.start = next_start;
    }
    keys.truncate(limit);
    Ok(keys)
}
