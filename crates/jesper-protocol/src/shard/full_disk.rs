//! Full disks refuse writes and keep serving reads. A commit that only some members hold blocks the reads
//! of its keys, so the writer stops admitting values, and full replicas complete its commits from their reserves.

use jesper_types::{status::SuspicionReason, *};

use super::{LocalShard, full_learner::ImportSpace, validation::REPLICA_MAJORITY};
use crate::{MILLISECOND, context::Context};

const PROBE_INTERVAL: u64 = 400 * MILLISECOND;

pub(super) struct DiskSpace {
    pub shard_id: ShardId,
    pub owner: LabId,
    /// The size of the last commit that this replica tried to replay.
    needed_bytes: u64,
    /// True while this replica replays commits that the shard cannot certify without it.
    pub may_use_reserve: bool,
    pub import: ImportSpace,
    /// What this replica has last announced to the writer.
    is_announced_full: bool,
    probed_at: Timestamp,
}

impl DiskSpace {
    pub fn new(shard: &Shard) -> Self {
        Self {
            shard_id: shard.id,
            owner: shard.descriptor.owner,
            needed_bytes: 0,
            may_use_reserve: false,
            import: ImportSpace::default(),
            is_announced_full: false,
            probed_at: 0,
        }
    }

    /// Returns whether a commit of `byte_count` bytes may be replayed.
    pub fn admit_commit(&mut self, context: &Context, byte_count: u64) -> bool {
        self.needed_bytes = byte_count;
        !self.is_full(context)
            || self.may_use_reserve
                && context.ledger.has_reserve_space(byte_count)
                && context.budgets.owner_loads.has_reserve(&self.owner)
    }

    pub fn is_full(&self, context: &Context) -> bool {
        !self.has_space(context, self.needed_bytes)
    }

    /// Returns whether `byte_count` bytes fit on the disk, and the owner is within its limit on this node.
    pub fn has_space(&self, context: &Context, byte_count: u64) -> bool {
        context.ledger.has_shard_space(&self.shard_id, byte_count)
            && !context.budgets.owner_loads.is_past_limit(&self.owner)
    }
}

impl LocalShard {
    /// Returns whether this is a replica whose disk cannot take the shard's last commit or state transfer.
    pub fn is_blocked_by_disk(&self, context: &Context) -> bool {
        let import_bytes =
            self.disk_space.import.failed_import.as_ref().map_or(0, |failed| failed.byte_count);
        self.get_replica_index(context).is_some()
            && !self.catch_up.is_importing()
            && !context.ledger.has_shard_space(&self.shard.id, self.disk_space.needed_bytes.max(import_bytes))
    }

    /// Returns whether this node reports a full disk to the shard's members.
    pub fn lacks_space(&self, context: &Context) -> bool {
        self.disk_space.is_full(context)
            || self.disk_space.lacks_import_space(context, self.describe_importer(context))
    }

    /// Tells the writer of a change. Otherwise each idle shard's next commits would take a part of the reserve.
    pub(super) fn announce_disk_space(&mut self, context: &mut Context) {
        let is_full = self.lacks_space(context) && self.get_replica_index(context).is_some();
        if std::mem::replace(&mut self.disk_space.is_announced_full, is_full) != is_full
            && let Some(writer) = self.get_quorum_head(context).map(|head| head.signer.node)
        {
            self.send_report(context, writer);
        }
    }

    /// Fails if full disks leave too few replicas for a value. It then requests new reports.
    pub(super) fn check_replica_space(&mut self, context: &mut Context) -> Result<(), wire::Refusal> {
        if !self.lacks_replica_space(context) {
            return Ok(());
        }
        if context.poll_interval(&mut self.disk_space.probed_at, PROBE_INTERVAL) {
            self.probe_members(context);
        }
        Err(wire::Refusal::Unavailable(self.describe_missing_quorum(context)))
    }

    pub(super) fn lacks_replica_space(&self, context: &Context) -> bool {
        self.reports.iter().any(|(_, report)| report.is_disk_full)
            && self.count_writable_replicas(context) < REPLICA_MAJORITY
    }

    pub(super) fn count_writable_replicas(&self, context: &Context) -> usize {
        let replicas = self.descriptor().replicas.iter();
        replicas
            .filter(|replica| !context.is_down(&replica.node) && !self.reports.has_full_disk(replica))
            .count()
    }

    /// Returns whether the replica `node` reports a full disk, and a log that ends before `counter`.
    pub fn is_full_before(&self, node: &NodeId, counter: Counter) -> bool {
        self.reports
            .find_full_replica(self.descriptor(), node)
            .is_some_and(|report| report.get_last_counter() < Some(counter))
    }

    /// Returns why this node's own checks of `node` justify replacing it in this shard.
    pub(super) fn get_suspicion(&self, context: &Context, node: &NodeId) -> Option<SuspicionReason> {
        let is_full = context.peers.liveness.full_replicas.contains(&(self.shard.id, *node));
        context.get_suspicion(node).or(is_full.then_some(SuspicionReason::Unreachable))
    }
}
