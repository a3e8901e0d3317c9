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

/// Shows that half of the directory nodes knew of `retired_count` retired replicas at `time`.
pub(super) struct WitnessedRetirements {
    retired_count: usize,
    time: Timestamp,
}

impl LocalShard {
    /// Answers a request for a witness of `shard`, of which this node knows no seal.
    pub fn send_witness(context: &mut Context, to: NodeId, shard: &Shard) {
        let node = context.me.node;
        if to.lab != shard.descriptor.owner
            || !context.membership.list_directory_nodes(&node.lab).contains(&node)
        {
            return;
        }
        let remaining_count = shard
            .descriptor
            .replicas
            .iter()
            .filter(|member| !is_permanently_removed(context, member))
            .count() as u8;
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
        let Some(election) = self.role.as_candidate().filter(|_| !is_waiting) else { return };
        let median_time = compute_median_time(context, election);
        for node in self.list_consulted_directories(context) {
            if !election
                .witnesses()
                .get(&node)
                .is_some_and(|witness| self.is_usable_witness(context, witness, median_time))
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
                || self.awaits_lease_expiry(context)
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
            .filter(|witness| self.is_usable_witness(context, witness, median_time));
        let mut usable = Vec::from_iter(usable);
        usable.sort_by_key(|witness| may_be_unknown_to_peers(context, &witness.node));
        usable
            .into_iter()
            .filter(|witness| labs.insert(witness.node.lab))
            .take(context.membership.count_required_witnesses())
            .cloned()
            .collect()
    }

    /// Returns the time until no retired replica has a lease, or `None` if that wait has not started.
    pub(super) fn get_remaining_lease_wait(&self, context: &Context) -> Option<u64> {
        let witnessed = self.witnessed_retirements.as_ref()?;
        let end = witnessed.time + context.membership.get_lease_wait_us();
        (witnessed.retired_count == self.count_retired_replicas(context))
            .then(|| end.saturating_sub(context.now))
    }

    /// Returns whether retired replicas could still form a read quorum with a former writer and a liar. A replica with a
    /// new incarnation has ended its earlier one itself.
    fn awaits_lease_expiry(&self, context: &Context) -> bool {
        has_lost_replica_majority(context, self.descriptor())
            && self.count_retired_replicas(context) + 2 >= QUORUM_SIZE
            && self.get_remaining_lease_wait(context) != Some(0)
            && is_enforced(Rule::AwaitLeaseExpiry)
    }

    /// A lease needs more than half of the directory nodes, so none is renewed once half know of the retirements.
    fn start_lease_wait(&mut self, context: &Context) {
        let Some(election) = self.role.as_candidate() else { return };
        if !self.awaits_lease_expiry(context) || self.get_remaining_lease_wait(context).is_some() {
            return;
        }
        let nodes = self.list_consulted_directories(context);
        let witnesses = nodes.iter().filter_map(|node| election.witnesses().get(node));
        if 2 * witnesses.filter(|witness| self.covers_removals(context, witness)).count() >= nodes.len() {
            let retired_count = self.count_retired_replicas(context);
            self.witnessed_retirements = Some(WitnessedRetirements { retired_count, time: context.now });
            let wait_seconds = context.membership.get_lease_wait_us() / SECOND;
            tracing::warn!(shard = ?self.shard.id, wait_seconds, "a forced seal waits for the leases of retired replicas");
        }
    }

    fn count_retired_replicas(&self, context: &Context) -> usize {
        self.descriptor()
            .replicas
            .iter()
            .filter(|replica| context.membership.is_retired(&replica.node))
            .count()
    }

    fn covers_removals(&self, context: &Context, witness: &Witness) -> bool {
        usize::from(witness.remaining_count) <= self.list_remaining_replicas(context).count()
    }

    fn is_usable_witness(&self, context: &Context, witness: &Witness, median_time: Timestamp) -> bool {
        self.covers_removals(context, witness)
            && witness.signed_at.abs_diff(median_time) < MAX_WITNESS_SPREAD_US / 2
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

/// Returns the median of one time per lab: that of a witness, or this node's clock for its own lab.
fn compute_median_time(context: &Context, election: &Election) -> Timestamp {
    let samples = election.witnesses().values().map(|witness| (witness.node.lab, witness.signed_at));
    let lab_times = BTreeMap::from_iter(samples.chain([(context.me.node.lab, context.get_wall_time())]));
    let mut times = Vec::from_iter(lab_times.into_values());
    times.sort_unstable();
    times[times.len() / 2]
}
