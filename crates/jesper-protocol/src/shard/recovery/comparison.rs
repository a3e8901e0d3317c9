//! The quorum rules by which a member verifies its log against the [`LogState`]s of the others.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::*;

use super::OwnLog;
use crate::{message::LogState, shard::election::select_term_number};

#[derive(Default)]
pub(super) struct LogComparison {
    states: BTreeMap<NodeId, LogState>,
    /// The lowest last counter that would verify the log, with the promise that it would restore. It stays valid,
    /// because an unverified replica signs no receipt.
    target: Option<(Counter, Term)>,
}

impl LogComparison {
    pub fn target(&self) -> Option<(Counter, Term)> {
        self.target
    }

    pub fn has_state(&self, node: &NodeId) -> bool {
        self.states.contains_key(node)
    }

    /// Returns whether `state` is kept.
    pub fn add_state(&mut self, log: &OwnLog, from: NodeId, state: LogState) -> bool {
        // A target that moves with every write might never be reached.
        let is_awaited = |known: &LogState| {
            !log.covers_state(log.last_counter, known) && known.last_counter < state.last_counter
        };
        let is_kept =
            self.list_compared_nodes(log).contains(&from) && !self.states.get(&from).is_some_and(is_awaited);
        if is_kept {
            self.states.insert(from, state);
            self.lower_target(log);
        }
        is_kept
    }

    /// The lowest sufficient counter leaves out that of a liar. The promise is not stored, because
    /// [`OwnLog::covers_state`] relies on the stored one being no later than the log.
    pub fn lower_target(&mut self, log: &OwnLog) {
        let counters = BTreeSet::from_iter(self.states.values().filter_map(|state| state.last_counter));
        let counter = counters.into_iter().find(|&counter| self.holds_saved_writes(log, Some(counter)));
        let term = self.find_highest_promise(log, |_| true).map(|(_, term)| term).unwrap_or_default();
        self.target = [self.target, counter.map(|counter| (counter, term))].into_iter().flatten().min();
    }

    /// Lists the other replicas and the possible writers. No other node of the owner need hold a saved write.
    pub fn list_compared_nodes(&self, log: &OwnLog) -> BTreeSet<NodeId> {
        let last_writer = self.find_last_writer(log);
        let mut writers = self.list_possible_writers(log, |_| true);
        // A liar can name any node, and the probe of one that does not exist would never end.
        writers.retain(|writer| Some(*writer) == last_writer || log.is_known_writer(writer));
        let members = log.shard.descriptor.replicas.into_iter().chain(writers);
        members.map(|member| member.node).filter(|node| *node != log.me.node).collect()
    }

    /// Skips a promise to an unknown writer, or far above all others. It may be a lie that would prevent later terms.
    pub fn find_highest_promise(
        &self,
        log: &OwnLog,
        is_included: impl Fn(&LogState) -> bool,
    ) -> Option<(Member, Term)> {
        let get_highest_number =
            |state: &LogState| state.promised_terms.iter().map(|(_, term)| term.number).max();
        let numbers = self.states.values().filter_map(get_highest_number).collect();
        let limit = select_term_number(numbers, log.get_promised_term().number, false, |number| number);
        let promises = self
            .list_known_promises(log, is_included)
            .filter(|(writer, term)| term.number <= limit && log.is_known_writer(writer));
        promises.max_by_key(|(_, term)| *term)
    }

    /// Returns whether a log up to `last_counter` covers that of a member which still holds each write that this one
    /// may have receipted.
    pub fn holds_saved_writes(&self, log: &OwnLog, last_counter: Option<Counter>) -> bool {
        let covers_state = |state: &LogState| log.covers_state(last_counter, state);
        let is_covered = self.filter_by_promises(log, covers_state);
        log.remaining_peers.iter().all(|replica| self.get_state(replica).is_some_and(is_covered))
            || self.covers_quorum(log, covers_state)
    }

    /// Returns whether the states that `covers_state` selects include that of a holder of each certified commit.
    ///
    /// Such a commit has three holders among the other five members. Three verified logs include one of them, and so do
    /// any four logs if only one more disk is old. Heads count without a certificate, which perhaps only a client has.
    pub fn covers_quorum(&self, log: &OwnLog, covers_state: impl Fn(&LogState) -> bool + Copy) -> bool {
        let is_covered = self.filter_by_promises(log, covers_state);
        let find_covered_state = |member: &Member| self.get_state(member).filter(|state| is_covered(state));
        let mut states = Vec::from_iter(log.shard.descriptor.replicas.iter().filter_map(find_covered_state));
        // A member that counts as silent names no writer either. Otherwise a liar could exclude two members.
        let writers = self.list_possible_writers(log, is_covered);
        if writers.is_empty() {
            // A lab's first term needs four replicas' promises, and at most one of these three has an old disk.
            return states.len() + 1 >= QUORUM_SIZE;
        }
        // Together they count as one member, which is verified only if each of them is.
        let writer_states: Option<Vec<_>> = writers.iter().map(find_covered_state).collect();
        states.extend(writer_states.into_iter().flatten().max_by_key(|state| state.is_unverified));
        states.len() >= QUORUM_SIZE
            || states.iter().filter(|state| !state.is_unverified).count() + 1 >= QUORUM_SIZE
    }

    /// Makes `is_selected` reject a state with a promise that cannot be restored. That promise may be true, so its
    /// sender counts as silent.
    fn filter_by_promises<F: Fn(&LogState) -> bool + Copy>(
        &self,
        log: &OwnLog,
        is_selected: F,
    ) -> impl Fn(&LogState) -> bool + Copy + use<F> {
        let restored_term =
            self.find_highest_promise(log, is_selected).map(|(_, term)| term).unwrap_or_default();
        let max_term = restored_term.max(log.get_promised_term());
        move |state| is_selected(state) && state.promised_terms.iter().all(|(_, term)| *term <= max_term)
    }

    /// Before a lab's first commit, that is the candidate with the highest promise.
    fn find_last_writer(&self, log: &OwnLog) -> Option<Member> {
        log.last_signer.or_else(|| self.find_highest_promise(log, |_| true).map(|(writer, _)| writer))
    }

    /// Lists the last writer, and each node with a later promise. Each knows only the writes of its own terms.
    fn list_possible_writers(
        &self,
        log: &OwnLog,
        is_included: impl Fn(&LogState) -> bool,
    ) -> BTreeSet<Member> {
        let last_term = log.last_counter.map(|counter| counter.term);
        let later_promises =
            self.list_known_promises(log, is_included).filter(|(_, term)| Some(*term) > last_term);
        later_promises.map(|(writer, _)| writer).chain(self.find_last_writer(log)).collect()
    }

    /// Lists the promises of this member and of the compared ones whose state `is_included` selects.
    fn list_known_promises(
        &self,
        log: &OwnLog,
        is_included: impl Fn(&LogState) -> bool,
    ) -> impl Iterator<Item = (Member, Term)> {
        let states = self.states.values().filter(move |state| is_included(state));
        states.flat_map(|state| state.promised_terms.iter().copied()).chain(log.promises.iter().copied())
    }

    fn get_state(&self, member: &Member) -> Option<&LogState> {
        self.states.get(&member.node).filter(|state| state.incarnation == member.incarnation)
    }
}
