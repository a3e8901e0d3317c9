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
use crate::{SECOND, context::Context, message::ShardMessage};

const WITNESS_TIMEOUT: u64 = 3 * SECOND;

impl LocalShard {
    /// Answers a request for a witness of `shard`, of which this node knows no seal.
    pub fn send_witness(context: &mut Context, to: NodeId, shard: &Shard) {
        let node = context.me.node;
        if to.lab != shard.descriptor.owner
            || !context.membership.list_directory_nodes(&node.lab).contains(&node)
        {
            return;
        }
        let remaining_count = count_remaining_replicas(context, &shard.descriptor) as u8;
        let witness = Witness { node, shard: shard.id, remaining_count, signed_at: context.get_wall_time() };
        let witness = Box::new(context.key.sign(context.verifier.pool(), witness));
        context.send_shard_message(to, shard.id, ShardMessage::Witness(witness));
    }

    pub(super) fn handle_witness(&mut self, context: &Context, from: NodeId, witness: Signed<Witness>) {
        if let Some(election) = self.role.as_candidate_mut()
            && (witness.node, witness.shard) == (from, self.shard.id)
            && context.verifier.verify(&from.key, &witness).is_ok()
        {
            election.add_witness(witness);
        }
    }

    pub(super) fn request_witnesses(&mut self, context: &mut Context) {
        self.start_lease_wait(context);
        let is_waiting = self.get_remaining_lease_wait(context) > Some(0);
        // Another shard may have started the wait, and a directory node may know this one's seal.
        let is_due = |election: &&Election| !is_waiting || election.witnesses().is_empty();
        let Some(election) = self.role.as_candidate().filter(is_due) else { return };
        let median_time = compute_median_time(context, election);
        for node in self.list_consulted_directories(context) {
            if !election
                .witnesses()
                .get(&node)
                .is_some_and(|witness| is_usable_witness(context, self.descriptor(), witness, median_time))
            {
                context.probe_node(node);
                self.send_message(context, node, ShardMessage::RequestWitness);
            }
        }
    }

    /// Returns whether a directory node may know a seal whose holders are all permanently removed. A second seal would contradict it.
    pub(super) fn awaits_witnesses(&self, context: &Context, election: &Election) -> bool {
        let nodes = self.list_consulted_directories(context);
        let silent = Vec::from_iter(nodes.iter().filter(|node| !election.witnesses().contains_key(node)));
        let reachable_labs =
            BTreeSet::from_iter(silent.iter().filter(|node| !context.is_down(node)).map(|node| node.lab));
        // A lab that answers pings but not this request must not block the repair.
        let tolerated_count = usize::from(context.has_elapsed(election.started_at(), WITNESS_TIMEOUT));
        !nodes.is_empty()
            && (2 * silent.len() > nodes.len()
                || reachable_labs.len() > tolerated_count
                || awaits_lease_expiry(context, self.descriptor())
                || self.select_witnesses(context, election).len()
                    < context.membership.count_required_witnesses())
    }

    /// Returns usable witnesses of distinct other labs, at most as many as a forced seal needs.
    pub(super) fn select_witnesses(&self, context: &Context, election: &Election) -> Vec<Signed<Witness>> {
        let mut labs = BTreeSet::from([self.descriptor().owner]);
        let median_time = compute_median_time(context, election);
        let usable = election
            .witnesses()
            .values()
            .filter(|witness| is_usable_witness(context, self.descriptor(), witness, median_time));
        let mut usable = Vec::from_iter(usable);
        usable.sort_by_key(|witness| may_be_unknown_to_peers(context, &witness.node));
        usable
            .into_iter()
            .filter(|witness| labs.insert(witness.node.lab))
            .take(context.membership.count_required_witnesses())
            .cloned()
            .collect()
    }

    pub(super) fn get_remaining_lease_wait(&self, context: &Context) -> Option<u64> {
        context.get_remaining_lease_wait(self.descriptor())
    }

    fn start_lease_wait(&self, context: &mut Context) {
        let Some(election) = self.role.as_candidate() else { return };
        let descriptor = self.descriptor();
        if !awaits_lease_expiry(context, descriptor) || self.get_remaining_lease_wait(context).is_some() {
            return;
        }
        let nodes = self.list_consulted_directories(context);
        let witnesses = nodes.iter().filter_map(|node| election.witnesses().get(node));
        if 2 * witnesses.filter(|witness| covers_removals(context, descriptor, witness)).count()
            >= nodes.len()
        {
            context.start_lease_wait(descriptor);
            let wait_seconds = context.membership.get_lease_wait_us() / SECOND;
            tracing::warn!(shard = ?self.shard.id, wait_seconds, "a forced seal waits for the leases of retired replicas");
        }
    }

    fn list_consulted_directories(&self, context: &Context) -> BTreeSet<NodeId> {
        if !self.may_have_lost_values(context) {
            return BTreeSet::new();
        }
        let nodes =
            context.membership.list_labs().flat_map(|lab| context.membership.list_directory_nodes(&lab.id));
        nodes.filter(|node| *node != context.me.node).collect()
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
