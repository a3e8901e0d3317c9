//! Grants and accepts the delays of [`crate::sync_schedule`] for one shard's commits.

use super::LocalShard;
use crate::{context::Context, sync_schedule::SyncDelays};

impl LocalShard {
    /// Sets the delay of this writer's next receipt, and returns those of the replicas. Only a tick's commits have any.
    pub(super) fn grant_sync_delays(&mut self, context: &mut Context, is_in_tick: bool) -> SyncDelays {
        let (latencies, replicas) = (&mut context.peers.latencies, self.descriptor().replicas);
        let (own_delay, delays) = match is_in_tick {
            true => SyncDelays::plan(replicas.map(|replica| latencies.get_receipt_latency(&replica.node))),
            false => Default::default(),
        };
        for (index, replica) in replicas.iter().enumerate() {
            latencies.record_sync_delay(&replica.node, delays.get_delay(index));
        }
        self.tail.sync_due_at = context.now + own_delay;
        delays
    }

    /// Sets the delay of this replica's next receipt.
    pub(super) fn accept_sync_delay(&mut self, context: &Context, delays: SyncDelays) {
        let delay = self.get_replica_index(context).map_or(0, |index| delays.get_delay(index.into()));
        self.tail.sync_due_at = context.now + delay;
    }
}
