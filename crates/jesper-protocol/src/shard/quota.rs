//! Decides which writes and commits a node has room for: in the tail, on its disk, and in the owner's quota.
//!
//! A mutation that does not raise its key's charge, such as the purge of a value, needs no quota, and its space is reserved.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashMapExt};
use jesper_store::{CommitError, ReadError};
use jesper_types::{wire::Refusal, *};

use super::{
    LocalShard,
    log::ShardLog,
    validation::{Rejection, opens_term},
};
use crate::{context::Context, gossip::Gossip, owner_loads::MEMORY_WEIGHT};

/// Bounds the memory that an owner who never sends certificates can occupy.
const MAX_TAIL_LENGTH: u64 = 1024;
const MAX_TAIL_BYTES: u64 = 128 << 20;
/// A failover must be possible with a full tail, so term openings may exceed its limits by this much.
const OPENING_RESERVE_BYTES: u64 = 64 << 20;
/// Bytes above its quota up to which an owner can still save work receipts.
const RECEIPT_RESERVE_BYTES: u64 = 1 << 30;
/// Replicas tolerate a usage above the quota by the quota divided by this, plus one shard.
const TOLERANCE_DIVISOR: u64 = 10;
/// A refused commit blocks all later ones, purges included. A replica therefore accepts `split_byte_count` divided
/// by this beyond the tolerance, for the commits that were in flight when the owner lost a tier.
const IN_FLIGHT_DIVISOR: u64 = 128;
const LEAF_MEMORY_BYTES: u64 = 160;

impl LocalShard {
    /// Measures what each other lab occupies on this node.
    pub fn measure_owner_loads(context: &mut Context, gossip: &Gossip, mut shards: Vec<&mut Self>) {
        shards.retain(|local| !local.is_owner(context));
        context.set_owner_loads(sum_loads(context, &shards));
        shards.retain(|local| context.budgets.owner_loads.is_past_limit(&local.descriptor().owner));
        // An honest owner does not control these parts of its load, so they must not block its writes.
        for local in &mut shards {
            local.settle_tail(context);
            local.catch_up.clear_buffer();
            local.exports.cancel_pinning_transfers(context, get_in_flight_bytes(context));
        }
        context.set_owner_loads(sum_loads(context, &shards));
        context
            .budgets
            .owner_loads
            .set_shard_counts(&Vec::from_iter(shards.iter().map(|local| local.descriptor().owner)));
        let mut excess_growth = std::mem::take(&mut context.budgets.excess_growth);
        excess_growth.retain(|owner, _| gossip.get_usage(owner) >= context.get_quota(owner));
        context.budgets.excess_growth = excess_growth;
    }

    /// On the writer: fails if `mutation` must not raise its key's charge.
    pub(super) fn check_growth(
        &mut self,
        context: &mut Context,
        gossip: &Gossip,
        mutation: &Mutation,
    ) -> Result<(), Refusal> {
        if !context.ledger.has_space((context.budgets.pending_write_bytes + mutation.count_bytes()) as u64) {
            return Err(Refusal::DiskFull);
        }
        self.check_replica_space(context)?;
        let owner = self.descriptor().owner;
        // A lab at its quota is cleaning up, and some of its removals find nothing left to remove.
        // It must also be able to set a retention period, or to extend one before that removes versions.
        let is_data_put = matches!(mutation.operation, Operation::Put { .. })
            && !mutation.key.is_in_namespace(NAMESPACES_NAMESPACE);
        let tolerance = if is_data_put { 0 } else { get_tolerance(context, &owner) / 2 };
        if !exceeds_quota(context, &owner, gossip, mutation, tolerance) {
            return Ok(());
        }
        let owner = &owner;
        let (usage, quota, tier) =
            (gossip.get_usage(owner), context.get_quota(owner), context.tiers.get_tier(owner));
        if context.tiers.is_own_tier_unknown && !context.tiers.penalized_labs.contains(owner) {
            return Err(Refusal::Unavailable(format!(
                "the node has a new or unverified disk, and cannot tell yet whether its lab has earned more than tier {tier}; `jesper tier` names any unread receipts"
            )));
        }
        Err(Refusal::QuotaExceeded(format!(
            "the lab stores {usage} bytes, and the storage quota of tier {tier} is {quota} bytes; purge values, set a retention period or earn the next tier"
        )))
    }

    /// Checks that this node has room to replay `commit`. Returns its growth beyond the quota's tolerance.
    pub(super) fn admit_commit(
        &mut self,
        context: &Context,
        gossip: &Gossip,
        commit: &Commit,
    ) -> Result<u64, Rejection> {
        check_tail_size(self.get_log(context), commit)?;
        let (owner, mutations) = (self.descriptor().owner, commit.body.mutations());
        if counts_as_term(context, &owner, commit)
            && !context.budgets.owner_loads.admits_term(&owner, context.now)
        {
            return Err(Rejection::DiskFull);
        }
        // The writer signs no further barrier once it has this replica's report.
        if matches!(commit.body, CommitBody::ReadBarrier(_))
            && !context.ledger.has_barrier_space()
            && !self.disk_space.may_use_reserve
            && !self.is_owner(context)
        {
            return Err(Rejection::DiskFull);
        }
        let has_space =
            mutations.is_empty() || self.disk_space.admit_commit(context, commit.count_bytes() as u64);
        // A commit that another replica has accepted may be saved.
        let is_over_quota = !self.is_owner(context)
            && !self.catch_up.is_replaying_replica_tail
            && gossip.get_usage(&owner) >= context.get_quota(&owner)
            && mutations.iter().any(|mutation| {
                exceeds_quota(context, &owner, gossip, mutation, get_tolerance(context, &owner))
            });
        if has_space && !is_over_quota {
            return Ok(0);
        }
        match measure_growth(self.get_log(context), mutations).map_err(CommitError::from)? {
            // A commit that cannot become durable would only block the reads of its keys.
            0 if context.ledger.can_become_durable(commit.count_bytes() as u64) => Ok(0),
            _ if !has_space => Err(Rejection::DiskFull),
            _ if context.budgets.excess_growth.get(&owner) > Some(&get_in_flight_bytes(context)) => {
                Err(Rejection::OverQuota)
            }
            growth => Ok(growth),
        }
    }

    /// Counts an appended commit against the owner's limits. Any member can send one that fails to append.
    pub(super) fn record_admission(&mut self, context: &mut Context, commit: &Commit, excess_growth: u64) {
        let owner = self.descriptor().owner;
        if counts_as_term(context, &owner, commit) {
            context.budgets.owner_loads.record_term(owner, context.now);
        }
        if excess_growth > 0 {
            *context.budgets.excess_growth.entry(owner).or_default() += excess_growth;
        }
        self.exports.record_commit(commit);
        self.disk_space.import.failed_import = None;
    }

    fn measure_load(&self, context: &Context) -> u64 {
        let (state, summary) = (self.get_state(context), context.ledger.get_summary(&self.shard.id));
        let buffered_bytes = state.tail_bytes() + self.catch_up.buffered_bytes() as u64;
        measure_tree_load(summary)
            + measure_inherited_load(self.get_log(context))
            + self.exports.get_pinned_bytes()
            + buffered_bytes * MEMORY_WEIGHT
    }
}

fn check_tail_size(log: ShardLog, commit: &Commit) -> Result<(), VerifyError> {
    let state = log.get_state();
    let has_room = if opens_term(commit) {
        state.tail_bytes() < MAX_TAIL_BYTES + OPENING_RESERVE_BYTES
    } else {
        state.tail_bytes() < MAX_TAIL_BYTES
            && state.next_sequence() - log.get_settled_length() < MAX_TAIL_LENGTH
    };
    has_room.then_some(()).ok_or(VerifyError::InvalidRecord("too many commits lack a certificate"))
}

/// Each successor holds its ancestors' whole head log and term heads, which the charges count only once.
pub(super) fn measure_inherited_load(log: ShardLog) -> u64 {
    let state = log.get_state();
    state.next_sequence() * 2 * size_of::<Hash>() as u64
        + (state.term_heads().len() * MAX_HEAD_BYTES) as u64 * MEMORY_WEIGHT
}

/// Returns the sum of the amounts by which each of `mutations` would raise its key's charge after the last head.
pub(super) fn measure_growth(log: ShardLog, mutations: &[Mutation]) -> Result<u64, ReadError> {
    let mut headers = HashMap::new();
    let mut growth = 0;
    for mutation in mutations {
        let current = match headers.remove(&mutation.key) {
            None => log.ledger.find_header(&log.shard.id, &mutation.key)?,
            header => header,
        };
        // No hash, counter or timestamp affects a charge, and staging rejects an invalid mutation.
        let (hash, counter) = Default::default();
        let link = current.as_ref().map(|header| (header, hash));
        let Ok(header) = mutation.derive_header_with_hash(hash, link, counter, 0) else { continue };
        growth += header.compute_charge().saturating_sub(current.map_or(0, |old| old.compute_charge()));
        headers.insert(&mutation.key, header);
    }
    Ok(growth)
}

pub(super) fn measure_tree_load(summary: jesper_tree::Summary) -> u64 {
    summary.byte_count + summary.leaf_count * LEAF_MEMORY_BYTES * MEMORY_WEIGHT
}

fn sum_loads(context: &Context, shards: &[&mut LocalShard]) -> BTreeMap<LabId, u64> {
    let mut loads = BTreeMap::<_, u64>::new();
    for local in shards {
        let load = loads.entry(local.descriptor().owner).or_default();
        *load = load.saturating_add(local.measure_load(context));
    }
    loads
}

fn get_in_flight_bytes(context: &Context) -> u64 {
    context.membership.limits().split_byte_count / IN_FLIGHT_DIVISOR
}

/// No key's charge covers a read barrier either, so an owner that has used up its reserve gets them as rarely as terms.
fn counts_as_term(context: &Context, owner: &LabId, commit: &Commit) -> bool {
    opens_term(commit)
        || matches!(commit.body, CommitBody::ReadBarrier(_))
            && !context.budgets.owner_loads.has_reserve(owner)
}

/// Returns whether the owner's usage is at least `tolerance` above the quota that applies to `mutation`.
fn exceeds_quota(
    context: &Context,
    owner: &LabId,
    gossip: &Gossip,
    mutation: &Mutation,
    tolerance: u64,
) -> bool {
    let reserve_bytes =
        if mutation.key.is_in_namespace(RECEIPTS_NAMESPACE) { RECEIPT_RESERVE_BYTES } else { 0 };
    gossip.get_usage(owner)
        >= context.get_quota(owner).saturating_add(tolerance).saturating_add(reserve_bytes)
}

/// An honest writer stops at the quota. The tolerance covers the differences between nodes' views.
fn get_tolerance(context: &Context, owner: &LabId) -> u64 {
    let quota = context.get_quota(owner);
    context.membership.limits().split_byte_count.saturating_add(quota / TOLERANCE_DIVISOR)
}
