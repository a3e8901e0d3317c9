//! The values that this node supplies to no node or client of a lab, because a spot check of that lab's replica runs.
//! The auditor may be lying, so each request covers few values, ends after a timeout, and cannot be renewed at once.

use std::collections::BTreeMap;

use jesper_types::{
    Hash, LabId, NodeId, ShardId, Timestamp,
    fault_injection::{Rule, is_enforced},
    wire::Record,
};

use crate::{SECOND, timer::has_elapsed};

pub(crate) const MAX_WITHHELD_VALUE_COUNT: usize = 3;
pub(crate) const WITHHOLDING_TIMEOUT: u64 = 4 * SECOND;
/// The least time between two accepted requests of one auditor for one shard and lab.
pub(crate) const MIN_WITHHOLDING_INTERVAL: u64 = 4 * WITHHOLDING_TIMEOUT;

/// By shard and audited lab, and then by auditor.
#[derive(Default)]
pub(crate) struct WithheldValues(BTreeMap<(ShardId, LabId), BTreeMap<NodeId, Request>>);

struct Request {
    /// Empty once the request has ended.
    value_hashes: Vec<Hash>,
    received_at: Timestamp,
}

impl WithheldValues {
    /// Returns whether the request is accepted.
    pub fn add_request(
        &mut self,
        now: Timestamp,
        (shard, lab): (ShardId, LabId),
        auditor: NodeId,
        value_hashes: Vec<Hash>,
    ) -> bool {
        let requests = self.0.entry((shard, lab)).or_default();
        let is_accepted = value_hashes.len() <= MAX_WITHHELD_VALUE_COUNT && !requests.contains_key(&auditor);
        if is_accepted {
            requests.insert(auditor, Request { value_hashes, received_at: now });
        }
        is_accepted
    }

    pub fn end_request(&mut self, key: (ShardId, LabId), auditor: &NodeId) {
        if let Some(request) = self.0.get_mut(&key).and_then(|requests| requests.get_mut(auditor)) {
            request.value_hashes.clear();
        }
    }

    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, requests| {
            requests.retain(|_, request| {
                if has_elapsed(now, request.received_at, WITHHOLDING_TIMEOUT) {
                    request.value_hashes.clear();
                }
                !has_elapsed(now, request.received_at, MIN_WITHHOLDING_INTERVAL)
            });
            !requests.is_empty()
        });
    }

    /// Returns whether one of `value_hashes` is withheld from the lab. It computes none unless a request exists.
    pub fn contains_any(&self, key: (ShardId, LabId), value_hashes: impl IntoIterator<Item = Hash>) -> bool {
        let is_withheld = |hash| self.0[&key].values().any(|request| request.value_hashes.contains(&hash));
        self.has_request(key) && value_hashes.into_iter().any(is_withheld)
    }

    /// Returns whether one of `records` carries a value that is withheld from the lab.
    pub fn contains_records(&self, key: (ShardId, LabId), records: &[Record]) -> bool {
        let records = records.iter().filter(|record| record.value.is_some());
        self.contains_any(key, records.map(|record| record.header.value_hash))
    }

    /// Returns whether any value of the shard is withheld from the lab.
    pub fn has_request(&self, key: (ShardId, LabId)) -> bool {
        let mut requests = self.0.get(&key).into_iter().flat_map(BTreeMap::values);
        requests.any(|request| !request.value_hashes.is_empty()) && is_enforced(Rule::WithholdValues)
    }
}
