//! A read-only view of one shard's log, with what is needed to verify heads against it. It has no role, clock, reports or
//! outbox, so a function of a [`ShardLog`] depends on none of those and changes nothing.

use std::sync::Arc;

use jesper_store::{Ledger, ShardState};
use jesper_types::*;

use super::{LocalShard, validation::REPLICA_MAJORITY};
use crate::context::Context;

#[derive(Clone, Copy)]
pub(super) struct ShardLog<'a> {
    pub shard: &'a Arc<Shard>,
    pub me: &'a Member,
    pub ledger: &'a Ledger,
    pub membership: &'a Membership,
    pub shard_registry: &'a ShardRegistry,
    pub verifier: &'a Verifier,
    /// The replicas whose receipts certify the shard's base, if it has one.
    base_holders: Option<&'a [Member]>,
}

impl<'a> ShardLog<'a> {
    pub fn new(context: &'a Context, shard: &'a Arc<Shard>, base_holders: Option<&'a [Member]>) -> Self {
        let Context { me, ledger, membership, shard_registry, verifier, .. } = context;
        Self { shard, me, ledger, membership, shard_registry, verifier, base_holders }
    }

    pub fn descriptor(self) -> &'a Descriptor {
        &self.shard.descriptor
    }

    pub fn is_owner(self) -> bool {
        self.descriptor().owner == self.me.node.lab
    }

    pub fn get_state(self) -> &'a ShardState {
        get_state(self.ledger, &self.shard.id)
    }

    pub fn get_last_counter(self) -> Option<Counter> {
        self.get_state().last_head().map(|head| head.counter)
    }

    /// Returns the head that this member reports in promises and votes: its last one, or the base while it lacks that.
    pub fn get_quorum_head(self) -> Option<&'a Signed<Head>> {
        if self.has_usable_log() { self.get_state().last_head() } else { self.shard.base() }
    }

    /// Returns whether the log holds this shard's own seal, which is not yet known to be certified.
    pub fn is_sealed(self) -> bool {
        self.get_state().last_head().is_some_and(|head| head.shard == self.shard.id && head.is_sealed())
    }

    pub fn has_base(self) -> bool {
        self.shard.base().is_none_or(|base| self.get_settled_length() > base.counter.sequence)
    }

    /// Returns whether the log has the base, or holds an ancestor's state that may have to replace a lost base.
    pub fn has_usable_log(self) -> bool {
        self.has_base() || self.are_base_holders_removed()
    }

    pub fn has_head(self, head: &Head) -> bool {
        self.ledger.get_head_hash(&self.shard.id, head.counter.sequence) == Some(head.compute_hash())
    }

    pub fn get_settled_length(self) -> u64 {
        self.get_state().settled().map_or(0, |settled| settled.head.counter.sequence + 1)
    }

    pub fn list_tail_heads(self) -> impl DoubleEndedIterator<Item = &'a Signed<Head>> {
        let state = self.get_state();
        (self.get_settled_length()..state.next_sequence())
            .filter_map(|sequence| state.get_tail_head(sequence))
    }

    pub fn read_tail_commit(self, head: &Head) -> Option<Arc<Commit>> {
        self.ledger.read_commit(&self.shard.id, head.counter.sequence)
    }

    pub fn list_tail_seals(self) -> Vec<Arc<Commit>> {
        let heads = self.list_tail_heads().filter(|head| head.kind == HeadKind::Seal);
        heads.filter_map(|head| self.read_tail_commit(head)).collect()
    }

    /// Returns whether every replica whose receipt certifies the base is permanently removed.
    pub fn are_base_holders_removed(self) -> bool {
        let holders = self.base_holders;
        holders.is_some_and(|holders| holders.iter().all(|holder| self.is_permanently_removed(holder)))
    }

    pub fn list_remaining_replicas(self) -> impl Iterator<Item = Member> {
        self.descriptor().replicas.into_iter().filter(move |member| !self.is_permanently_removed(member))
    }

    pub fn is_remaining_node(self, node: &NodeId) -> bool {
        self.list_remaining_replicas().any(|member| member.node == *node)
    }

    pub fn is_below_base(self, counter: Option<Counter>) -> bool {
        counter < self.shard.base().map(|base| base.counter)
    }

    /// Returns whether so many replicas are permanently removed that a saved write can be on none of the others.
    pub fn has_lost_replica_majority(self) -> bool {
        self.list_remaining_replicas().count() < REPLICA_MAJORITY
    }

    pub fn is_permanently_removed(self, member: &Member) -> bool {
        super::placement::is_removed_from(self.membership, member)
    }
}

/// Shorthands for the most frequent queries.
impl LocalShard {
    pub(super) fn get_log<'a>(&'a self, context: &'a Context) -> ShardLog<'a> {
        ShardLog::new(context, &self.shard, self.base_holders.as_deref())
    }

    pub(super) fn get_state<'a>(&self, context: &'a Context) -> &'a ShardState {
        get_state(&context.ledger, &self.shard.id)
    }

    pub fn get_last_counter(&self, context: &Context) -> Option<Counter> {
        self.get_log(context).get_last_counter()
    }

    pub(super) fn get_quorum_head<'a>(&'a self, context: &'a Context) -> Option<&'a Signed<Head>> {
        self.get_log(context).get_quorum_head()
    }

    pub(super) fn get_settled_length(&self, context: &Context) -> u64 {
        self.get_log(context).get_settled_length()
    }

    pub(super) fn is_sealed(&self, context: &Context) -> bool {
        self.get_log(context).is_sealed()
    }

    pub(super) fn has_base(&self, context: &Context) -> bool {
        self.get_log(context).has_base()
    }

    pub(super) fn has_usable_log(&self, context: &Context) -> bool {
        self.get_log(context).has_usable_log()
    }

    pub fn has_head(&self, context: &Context, head: &Head) -> bool {
        self.get_log(context).has_head(head)
    }

    pub(super) fn list_remaining_replicas<'a>(
        &'a self,
        context: &'a Context,
    ) -> impl Iterator<Item = Member> {
        self.get_log(context).list_remaining_replicas()
    }
}

fn get_state<'a>(ledger: &'a Ledger, id: &ShardId) -> &'a ShardState {
    ledger.get_shard(id).expect("the ledger holds every open shard")
}
