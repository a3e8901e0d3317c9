//! Before a forced seal that may lose values, the candidate asks the directory nodes whether they know a seal whose
//! holders are all permanently removed. Their signed answers are the seal's witnesses.
//! It then waits until the leases of retired replicas, which may still run elsewhere, have expired.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use super::{
    LocalShard,
    donors::has_lost_replica_majority,
    election::Election,
    placement::{is_permanently_removed, may_be_unknown_to_peers},
};
use crate::{
    SECOND,
    context::Context,
    message::{RetirementAges, ShardMessage},
};

const WITNESS_TIMEOUT: u64 = 3 * SECOND;

/// One campaign's search for witnesses.
pub(super) struct WitnessSearch<'a> {
    shard: &'a Shard,
    election: &'a Election,
    /// Empty unless the seal may lose values.
    directory_nodes: BTreeSet<NodeId>,
}

impl<'a> WitnessSearch<'a> {
    pub fn new(
        context: &Context,
        shard: &'a Shard,
        election: &'a Election,
        may_have_lost_values: bool,
    ) -> Self {
        let labs = context.membership.list_labs().take_while(|_| may_have_lost_values);
        let nodes = labs.flat_map(|lab| context.membership.list_directory_nodes(&lab.id));
        Self { shard, election, directory_nodes: nodes.filter(|node| *node != context.me.node).collect() }
    }

    pub fn request_witnesses(&self, context: &mut Context) {
        self.update_lease_wait(context);
        let is_waiting = context.get_remaining_lease_wait(&self.shard.descriptor) > Some(0);
        // Another shard may have started the wait, and a directory node may know this one's seal.
        if is_waiting && !self.election.witnesses().is_empty() {
            return;
        }
        let median_time = compute_median_time(context, self.election);
        for node in self.directory_nodes.iter().copied() {
            if !self.election.witnesses().get(&node).is_some_and(|witness| {
                is_usable_witness(context, &self.shard.descriptor, witness, median_time)
            }) {
                context.probe_node(node);
                context.send_shard_message(node, self.shard.id, ShardMessage::RequestWitness);
            }
        }
    }

    /// Returns whether a directory node may know a seal whose holders are all permanently removed. A second seal would contradict it.
    pub fn awaits_witnesses(&self, context: &Context) -> bool {
        let nodes = &self.directory_nodes;
        let silent =
            Vec::from_iter(nodes.iter().filter(|node| !self.election.witnesses().contains_key(node)));
        let reachable_labs =
            BTreeSet::from_iter(silent.iter().filter(|node| !context.is_down(node)).map(|node| node.lab));
        // A lab that answers pings but not this request must not block the repair.
        let tolerated_count = usize::from(context.has_elapsed(self.election.started_at(), WITNESS_TIMEOUT));
        !nodes.is_empty()
            && (2 * silent.len() > nodes.len()
                || reachable_labs.len() > tolerated_count
                || awaits_lease_expiry(context, &self.shard.descriptor)
                || self.select_witnesses(context).len() < context.membership.count_required_witnesses())
    }

    /// Returns usable witnesses of distinct other labs, at most as many as a forced seal needs.
    pub fn select_witnesses(&self, context: &Context) -> Vec<Signed<Witness>> {
        let mut labs = BTreeSet::from([self.shard.descriptor.owner]);
        let median_time = compute_median_time(context, self.election);
        let usable = self
            .election
            .witnesses()
            .values()
            .filter(|witness| is_usable_witness(context, &self.shard.descriptor, witness, median_time));
        let mut usable = Vec::from_iter(usable);
        usable.sort_by_key(|witness| may_be_unknown_to_peers(context, &witness.node));
        usable
            .into_iter()
            .filter(|witness| labs.insert(witness.node.lab))
            .take(context.membership.count_required_witnesses())
            .cloned()
            .collect()
    }

    fn update_lease_wait(&self, context: &mut Context) {
        let descriptor = &self.shard.descriptor;
        if !awaits_lease_expiry(context, descriptor) {
            return;
        }
        let witnesses = self.directory_nodes.iter().filter_map(|node| self.election.witnesses().get(node));
        let covering = witnesses.filter(|witness| covers_removals(context, descriptor, witness));
        let ages = covering.map(|witness| self.election.get_retirement_ages(witness)).collect();
        let is_first = context.get_remaining_lease_wait(descriptor).is_none();
        context.update_lease_wait(descriptor, ages);
        if let Some(wait) = context.get_remaining_lease_wait(descriptor).filter(|wait| is_first && *wait > 0)
        {
            let wait_seconds = wait.div_ceil(SECOND);
            tracing::warn!(shard = ?self.shard.id, wait_seconds, "a forced seal waits for the leases of retired replicas");
        }
    }
}

/// Answers a request for a witness of `shard`, of which this node knows no seal.
pub(crate) fn send_witness(context: &mut Context, to: NodeId, shard: &Shard) {
    let node = context.me.node;
    if to.lab != shard.descriptor.owner || !context.membership.list_directory_nodes(&node.lab).contains(&node)
    {
        return;
    }
    let remaining_count = count_remaining_replicas(context, &shard.descriptor) as u8;
    let witness = Witness { node, shard: shard.id, remaining_count, signed_at: context.get_wall_time() };
    let witness = Box::new(context.key.sign(context.verifier.pool(), witness));
    let ages = context.get_retirement_ages(&shard.descriptor);
    context.send_shard_message(to, shard.id, ShardMessage::RetirementAges(ages));
    context.send_shard_message(to, shard.id, ShardMessage::Witness(witness));
}

impl LocalShard {
    pub(super) fn get_witness_search<'a>(
        &'a self,
        context: &Context,
        election: &'a Election,
    ) -> WitnessSearch<'a> {
        WitnessSearch::new(context, &self.shard, election, self.may_have_lost_values(context))
    }

    pub(super) fn handle_retirement_ages(&mut self, from: NodeId, ages: RetirementAges) {
        if let Some(election) = self.role.as_candidate_mut() {
            election.set_retirement_ages(from, ages);
        }
    }

    pub(super) fn handle_witness(&mut self, context: &Context, from: NodeId, witness: Signed<Witness>) {
        if let Some(election) = self.role.as_candidate_mut()
            && (witness.node, witness.shard) == (from, self.shard.id)
            && context.verifier.verify(&from.key, &witness).is_ok()
        {
            election.add_witness(witness);
        }
    }
}

/// Returns whether retired replicas could still form a read quorum with a former writer and a liar. A replica with a
/// new incarnation has ended its earlier one itself.
fn awaits_lease_expiry(context: &Context, descriptor: &Descriptor) -> bool {
    has_lost_replica_majority(context, descriptor)
        && context.count_retired_replicas(descriptor) + 2 >= QUORUM_SIZE
        && context.get_remaining_lease_wait(descriptor) != Some(0)
        && is_enforced(Rule::AwaitLeaseExpiry)
}

fn count_remaining_replicas(context: &Context, descriptor: &Descriptor) -> usize {
    descriptor.replicas.iter().filter(|member| !is_permanently_removed(context, member)).count()
}

fn covers_removals(context: &Context, descriptor: &Descriptor, witness: &Witness) -> bool {
    usize::from(witness.remaining_count) <= count_remaining_replicas(context, descriptor)
}

fn is_usable_witness(
    context: &Context,
    descriptor: &Descriptor,
    witness: &Witness,
    median_time: Timestamp,
) -> bool {
    covers_removals(context, descriptor, witness)
        && witness.signed_at.abs_diff(median_time) < MAX_WITNESS_SPREAD_US / 2
}

/// Returns the median of one time per lab: that of a witness, or this node's clock for its own lab.
fn compute_median_time(context: &Context, election: &Election) -> Timestamp {
    let samples = election.witnesses().values().map(|witness| (witness.node.lab, witness.signed_at));
    let lab_times = BTreeMap::from_iter(samples.chain([(context.me.node.lab, context.get_wall_time())]));
    let mut times = Vec::from_iter(lab_times.into_values());
    times.sort_unstable();
    times[times.len() / 2]
}
