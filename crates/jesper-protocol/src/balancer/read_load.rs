//! Tells a group's writer, which sees no reads, that they load its replicas as much as too many updates would.

use std::collections::BTreeMap;

use jesper_types::{NodeId, ShardId, Timestamp};

use super::{BALANCING_PERIOD, Shards};
use crate::{SECOND, context::Context, message::PeerMessage};

/// A page of this many records costs a replica as much as one more read.
const RECORDS_PER_READ: u64 = 16;
const MAX_COUNTED_RECORDS: u64 = 1024;
const REPORT_LIFETIME: u64 = 2 * BALANCING_PERIOD;

#[derive(Default)]
pub(crate) struct ReadLoad {
    /// The reads that this node has served in the current period.
    read_counts: BTreeMap<ShardId, u64>,
    /// Per shard of this writer, each replica's last reported reads per second.
    reports: BTreeMap<(ShardId, NodeId), (u64, Timestamp)>,
}

impl ReadLoad {
    /// `limit` is the query's.
    pub fn record_read(&mut self, context: &Context, id: ShardId, limit: u32) {
        let record_count = match u64::from(limit) {
            ..RECORDS_PER_READ => 0,
            limit => limit.min(MAX_COUNTED_RECORDS).min(context.ledger.get_summary(&id).live_count),
        };
        *self.read_counts.entry(id).or_default() += 1 + record_count / RECORDS_PER_READ;
    }

    /// Reports the groups that exceeded `split_updates_per_second` in the period of `duration` that has just ended.
    pub(super) fn finish_period(&mut self, context: &mut Context, shards: &Shards, duration: u64) {
        self.reports.retain(|_, (_, time)| !context.has_elapsed(*time, REPORT_LIFETIME));
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (id, read_count) in std::mem::take(&mut self.read_counts) {
            if let Some(local) = shards.get(&id)
                && let Some(head) = context.ledger.get_shard(&id).and_then(|state| state.last_head())
            {
                let rate = read_count * SECOND / duration;
                groups.entry((head.signer.node, local.descriptor().slot.id)).or_default().push((id, rate));
            }
        }
        for ((writer, _), rates) in groups {
            if rates.iter().map(|(_, rate)| rate).sum::<u64>()
                > context.membership.limits().split_updates_per_second
            {
                context.send_message(writer, PeerMessage::ReadRates(rates));
            }
        }
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        shards: &Shards,
        from: NodeId,
        rates: &[(ShardId, u64)],
    ) {
        for &(id, rate) in rates {
            if shards.get(&id).is_some_and(|local| {
                local.get_writer_term().is_some() && local.descriptor().has_replica_node(&from)
            }) {
                self.reports.insert((id, from), (rate.min(u32::MAX.into()), context.now));
            }
        }
    }

    /// Returns the second highest reported rate, because one replica may lie.
    pub(super) fn get_read_rate(&self, id: ShardId, replicas: impl Iterator<Item = NodeId>) -> u64 {
        let mut rates = Vec::from_iter(replicas.filter_map(|node| Some(self.reports.get(&(id, node))?.0)));
        rates.sort_unstable();
        rates.into_iter().nth_back(1).unwrap_or(0)
    }
}
