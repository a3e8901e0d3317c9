//! Keeps an owner over its quota across a restart. Shard sizes are soft state, and take some rounds to return.

use std::collections::BTreeMap;

use jesper_types::{LabId, decode, encode};

use crate::context::Context;

const METADATA_KEY: &[u8] = b"over-quota";
/// Covers a directory node's longest refill, and the other nodes' next poll.
const RESTORED_ROUND_COUNT: usize = 15;

#[derive(Default)]
pub(super) struct StoredUsage {
    /// The owners at or over their quotas, with their usage when that set last changed.
    totals: BTreeMap<LabId, u64>,
    has_current_sizes: bool,
}

impl StoredUsage {
    pub fn load(context: &Context) -> Self {
        let totals = context.ledger.get_metadata(METADATA_KEY).and_then(|bytes| decode(bytes).ok());
        Self {
            has_current_sizes: totals.as_ref().is_none_or(BTreeMap::is_empty),
            totals: totals.unwrap_or_default(),
        }
    }

    /// Returns the usage to assume for `owner` while its shards' sizes may be incomplete.
    pub fn get_minimum(&self, owner: &LabId) -> Option<u64> {
        self.totals.get(owner).copied().filter(|_| !self.has_current_sizes)
    }

    pub fn update_totals(&mut self, context: &mut Context, round: usize, usage: &BTreeMap<LabId, u64>) {
        self.has_current_sizes |= round >= RESTORED_ROUND_COUNT;
        let mut totals = usage.clone();
        totals.retain(|owner, byte_count| *byte_count >= context.get_quota(owner));
        if self.has_current_sizes && !totals.keys().eq(self.totals.keys()) && context.ledger.has_space(1) {
            context.ledger.put_metadata(METADATA_KEY, encode(&totals));
            self.totals = totals;
        }
    }
}
