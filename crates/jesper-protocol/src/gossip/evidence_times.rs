//! Finds out when other labs first held a fork, so that a new node or disk does not restart an ended penalty.
//!
//! Each summary carries the sender's time of one fork, and so does each repeated excess item. Only a node that finds
//! its own time much later asks directory nodes of other labs for theirs.
//! A new fork reaches all nodes together, and therefore causes no request.

use std::collections::BTreeMap;

use jesper_types::{Evidence, Hash, LabId, NodeId, Timestamp};
use rand::{Rng, seq::IteratorRandom};

use super::{
    Gossip, GossipMessage,
    membership::select_reporting_nodes,
    message::{send_batches, send_message},
    overlay::is_directory_node,
    penalties::is_penalty_running,
};
use crate::{MILLISECOND, context::Context, gossip_message::ForkTime};

/// The offender and one accomplice cannot shorten a penalty.
const CONFIRMING_LAB_COUNT: usize = 3;
/// Two times of one fork agree if they differ by less than the penalty's duration divided by this.
const TOLERANCE_DIVISOR: u64 = 1000;
/// The interval between two queries doubles up to this, because a neighbour's time can be false.
const MAX_QUERY_INTERVAL_ROUNDS: usize = 32;

#[derive(Default)]
pub(super) struct TimeQueries {
    attempt_count: u32,
    next_round: usize,
    /// Per fork whose penalty still runs on this node, the labs that have held it earlier.
    earlier_times: BTreeMap<Hash, BTreeMap<LabId, Timestamp>>,
}

impl Gossip {
    /// Returns the time for a summary. Every other one is of the newest fork, which a peer most likely got late.
    pub(super) fn sample_fork_time(&self, context: &mut Context) -> Option<ForkTime> {
        let mut times = self.list_fork_times().peekable();
        times.peek()?;
        match context.rng.random() {
            true => times.max_by_key(|fork| fork.first_held_at),
            false => times.choose(&mut context.rng),
        }
    }

    /// Queries the times of all running penalties if a peer's `sample` shows that this node got one fork late.
    pub(super) fn compare_fork_time(&mut self, context: &mut Context, sample: ForkTime) {
        let is_late =
            |(_, time): &(Evidence, Timestamp)| extends_penalty(context, *time, sample.first_held_at);
        if self.round < self.time_queries.next_round
            || !self.evidence.get_item(&sample.id).is_some_and(is_late)
        {
            return;
        }
        let times = self.list_fork_times().filter(|fork| is_penalty_running(context, fork.first_held_at));
        let times = Vec::from_iter(times);
        let queries = &mut self.time_queries;
        let mut previous = std::mem::take(&mut queries.earlier_times);
        queries
            .earlier_times
            .extend(times.iter().map(|fork| (fork.id, previous.remove(&fork.id).unwrap_or_default())));
        let nodes = select_reporting_nodes(context, queries.attempt_count as usize);
        send_batches(context, nodes, &times, GossipMessage::ForkTimeRequest);
        queries.next_round =
            self.round + MAX_QUERY_INTERVAL_ROUNDS.min(2usize.saturating_pow(queries.attempt_count));
        queries.attempt_count += 1;
    }

    pub(super) fn answer_fork_time_request(&self, context: &mut Context, from: NodeId, times: &[ForkTime]) {
        let find_earlier_time = |fork: &ForkTime| {
            let &(_, first_held_at) = self.evidence.get_item(&fork.id)?;
            (first_held_at < fork.first_held_at).then_some(ForkTime { first_held_at, ..*fork })
        };
        let earlier_times = Vec::from_iter(times.iter().filter_map(find_earlier_time));
        if !earlier_times.is_empty() {
            send_message(context, from, GossipMessage::ForkTimes(earlier_times));
        }
    }

    pub(super) fn handle_fork_times(&mut self, context: &mut Context, from: NodeId, times: Vec<ForkTime>) {
        if from.lab == context.me.node.lab || !is_directory_node(&context.membership, &from) {
            return;
        }
        // Per offender, the latest time that has been corrected.
        let mut recorded_times = BTreeMap::<LabId, Timestamp>::new();
        for ForkTime { id, first_held_at } in times {
            let Some(confirmed_time) = self.time_queries.add_time(&id, from.lab, first_held_at) else {
                continue;
            };
            if let Some((evidence, time)) =
                self.evidence.get_item(&id).filter(|(_, time)| confirmed_time < *time)
            {
                let recorded_time = recorded_times.entry(evidence.offender()).or_default();
                *recorded_time = *time.max(recorded_time);
                self.evidence.set_first_held_at(context, &id, confirmed_time);
            }
        }
        for (offender, recorded_time) in recorded_times {
            let forks = self
                .evidence
                .iter()
                .filter(|(item, _)| item.as_fork().is_some() && item.offender() == offender);
            let corrected_time = forks.map(|(_, time)| time).fold(0, u64::max);
            self.penalties.correct_start(context, offender, recorded_time, corrected_time);
        }
    }

    fn list_fork_times(&self) -> impl Iterator<Item = ForkTime> {
        let forks = self.evidence.iter_with_ids().filter(|(_, (evidence, _))| evidence.as_fork().is_some());
        forks.map(|(&id, &(_, first_held_at))| ForkTime { id, first_held_at })
    }
}

/// Returns whether `time` is much later than `earlier_time` of the same fork, and its penalty still runs.
pub(super) fn extends_penalty(context: &Context, time: Timestamp, earlier_time: Timestamp) -> bool {
    let tolerance = context.membership.limits().fork_penalty_ms * MILLISECOND / TOLERANCE_DIVISOR;
    time.saturating_sub(earlier_time) > tolerance && is_penalty_running(context, time)
}

impl TimeQueries {
    /// Returns the time by which enough labs have held the queried fork `id`.
    fn add_time(&mut self, id: &Hash, lab: LabId, time: Timestamp) -> Option<Timestamp> {
        let lab_times = self.earlier_times.get_mut(id)?;
        lab_times.entry(lab).and_modify(|known| *known = time.min(*known)).or_insert(time);
        let mut times = Vec::from_iter(lab_times.values().copied());
        times.sort_unstable();
        times.get(CONFIRMING_LAB_COUNT - 1).copied()
    }
}
