//! Decides when a write leaves an unresponsive node, and which node it tries next.
//!
//! The first probe of a writer also goes to the next nodes in failover order, and starts their own probes. The timeouts of
//! the client and of the successor then run concurrently, also for several nodes of one failed machine.

use std::sync::atomic::Ordering::Relaxed;

use jesper_types::{
    KeyRange, NodeId, Timestamp,
    wire::{MAX_PROBED_WRITERS, Refusal, Request},
};

use super::{Purpose, Submission};
use crate::{
    NodeOutcome,
    records::{Environment, liveness::PROBE_TIMEOUT_US},
};

/// A node that has shown no activity for this time is probed with a small request.
pub(super) const SILENCE_TIMEOUT_US: u64 = 500_000;
/// The next node is tried after this time even if the current one is active.
const MAX_ATTEMPT_TIME_US: u64 = 4_000_000;
/// The probe and attempt timeouts grow by their own length per this many KiB of value.
const TIMEOUT_SCALE_KIB: u64 = 1024;
/// A node takes over after 2 s of reports. One that still redirects after reports for this time cannot take over.
const MAX_REPORT_DURATION_US: u64 = 2_250_000;
/// The pause between the preflights on a node that redirects them to an unreachable writer.
pub(super) const REPORT_INTERVAL_US: u64 = 250_000;

/// One write's reports to `node` that the writer is unreachable.
pub(super) struct ReportSeries {
    node: NodeId,
    started_at: Timestamp,
    reported_at: Timestamp,
    is_declined: bool,
}

impl<E: Environment> Submission<'_, E> {
    /// Returns when `node` must be probed, or `None` if a probe is outstanding.
    pub(super) fn probe_if_silent(&mut self, node: NodeId) -> Option<Timestamp> {
        let (probe_at, now) = (self.get_probe_time(node)?, self.exchange.now);
        if probe_at > now {
            return Some(probe_at);
        }
        if self.find_first_probe_time(node, probe_at).is_none() {
            self.last_probe = Some((node, now));
            // Small writes share a probe. Its timeout does not grow with the value.
            if self.has_large_value() {
                self.send_probe(node);
            } else if self.exchange.client.view().get_health(node).write_liveness.try_start_probe(now) {
                self.send_probe(node);
                self.probe_successors(node);
            }
        }
        None
    }

    /// Returns when the latest open attempt on `node` times out.
    pub(super) fn get_failover_time(&self, node: NodeId) -> Option<Timestamp> {
        let (probe_at, sent_at) = (self.get_probe_time(node)?, self.get_attempt_time(node)?);
        let probed_at = self.find_first_probe_time(node, probe_at);
        // An attempt on a node that is already silent follows a redirect or has no alternative.
        let silent_at = self.exchange.client.view().get_health(node).write_liveness.get_silence_time();
        let timeouts = [
            Some(sent_at + self.scale_timeout(MAX_ATTEMPT_TIME_US)),
            probed_at.map(|time| time + self.scale_timeout(PROBE_TIMEOUT_US)),
            silent_at.filter(|&time| time > sent_at && !self.has_large_value()),
        ];
        timeouts.into_iter().flatten().min()
    }

    /// If the silent node is still the writer, the selected node redirects to it.
    pub(super) fn skip_silent_target(&mut self) {
        if self.target.is_some_and(|node| self.is_silent(node)) {
            let writers = self.exchange.membership.list_writers(&self.exchange.route.shard.descriptor);
            self.target = writers.into_iter().find(|&node| !self.is_silent(node)).or(self.target);
        }
    }

    /// Selects the next node in failover order. It skips silent nodes while another one has not failed this write.
    /// It skips nodes that have declined a takeover while another one may accept it.
    pub(super) fn select_next_target(&mut self) {
        let mut writers = self.exchange.membership.list_writers(&self.exchange.route.shard.descriptor);
        let index = writers.iter().position(|&node| Some(node) == self.target);
        // Only the first nodes have been asked to probe a silent writer.
        let is_first_choice = self.attempts.failures.len() + self.count_open_attempts() <= 1;
        let index = index.filter(|&index| index < MAX_PROBED_WRITERS || !is_first_choice);
        let next_index = index.map_or(0, |index| index + 1);
        writers.rotate_left(next_index);
        let is_alternative = |&&node: &&NodeId| {
            Some(node) != self.target && !self.is_silent(node) && self.attempts.find_failure(node).is_none()
        };
        self.target = match writers.first() {
            Some(&next) if self.has_declined_takeover(next) => {
                writers.iter().copied().find(|&node| self.may_take_over(node)).or(Some(next))
            }
            Some(&next) if self.is_silent(next) => {
                writers.iter().find(is_alternative).copied().or(Some(next))
            }
            next => next.copied(),
        };
    }

    /// Tells `node`, which has redirected the write to `writer`, if this client cannot reach `writer`.
    pub(super) fn report_unreachable_writer(&mut self, node: NodeId, writer: NodeId) {
        if !self.is_unreachable(writer) {
            self.report_series.retain(|series| series.node != node);
            return;
        }
        let request = Request::ReportUnreachableWriter { shard: self.request.shard, suspect: writer };
        self.exchange.send_request(node, request, Purpose::Probe);
        let now = self.exchange.now;
        if let Some(series) = self.report_series.iter_mut().find(|series| series.node == node) {
            // The redirect reflects only the earlier reports.
            series.is_declined = series.reported_at >= series.started_at + MAX_REPORT_DURATION_US;
            series.reported_at = now;
        } else {
            self.report_series.push(ReportSeries {
                node,
                started_at: now,
                reported_at: now,
                is_declined: false,
            });
        }
    }

    /// Selects `node` again, or the next node once `node` has declined, if a large value still has an open attempt on the
    /// unreachable `writer`. A second attempt there would delay each report by a timeout that grows with the value.
    /// Returns false, and changes nothing, otherwise or if no node may take over.
    pub(super) fn try_skip_unreachable_writer(&mut self, node: NodeId, writer: NodeId) -> bool {
        if !self.has_large_value()
            || self.target != Some(node)
            || !self.is_unreachable(writer)
            || self.get_attempt_time(writer).is_none()
        {
            return false;
        }
        if !self.has_declined_takeover(node) {
            self.resend_at = self.exchange.now + REPORT_INTERVAL_US;
            return true;
        }
        let writers = self.exchange.membership.list_writers(&self.exchange.route.shard.descriptor);
        let next = writers.into_iter().find(|&other| self.may_take_over(other));
        self.target = next.or(self.target);
        next.is_some()
    }

    fn send_probe(&mut self, node: NodeId) {
        let range = KeyRange::point(self.request.key.as_bytes());
        self.exchange.send_request(
            node,
            Request::Freshness { shard: self.request.shard, range },
            Purpose::Probe,
        );
    }

    /// A large transfer never marks a node silent, so its own probe counts too. A probe uses another connection than
    /// the value, and its age excludes the time of transfers, so a slow upload does not expire it.
    fn is_unreachable(&self, node: NodeId) -> bool {
        let replied_at = self.exchange.client.view().get_health(node).write_liveness.get_reply_time();
        let probed_at = self.list_open_probe_times(node).filter(|&time| time > replied_at).min();
        let failure = self.attempts.find_failure(node);
        self.is_silent(node)
            || probed_at.is_some_and(|time| time + self.scale_timeout(PROBE_TIMEOUT_US) <= self.exchange.now)
            || failure.is_some_and(|failure| matches!(failure.answer, NodeOutcome::Unreachable(_)))
    }

    pub(super) fn count_open_attempts(&self) -> usize {
        self.exchange.calls.iter().filter(|call| call.purpose != Purpose::Probe).count()
    }

    fn has_declined_takeover(&self, node: NodeId) -> bool {
        self.report_series.iter().any(|series| series.node == node && series.is_declined)
    }

    /// Returns whether `node` has not declined a takeover and has answered all its attempts, the last with a redirect.
    fn may_take_over(&self, node: NodeId) -> bool {
        let failure = self.attempts.find_failure(node);
        !self.has_declined_takeover(node)
            && !self.is_unreachable(node)
            && self.get_attempt_time(node).is_none()
            && failure.is_none_or(|failure| {
                matches!(failure.answer, NodeOutcome::Refused(Refusal::NotWriter { .. }))
            })
    }

    fn scale_timeout(&self, timeout: u64) -> u64 {
        timeout + timeout * (self.get_value_size() / 1024) / TIMEOUT_SCALE_KIB
    }

    fn is_silent(&self, node: NodeId) -> bool {
        self.exchange.client.view().get_health(node).write_liveness.is_silent(self.exchange.now)
    }

    fn probe_successors(&mut self, writer: NodeId) {
        let writers = self.exchange.membership.list_writers(&self.exchange.route.shard.descriptor);
        // Once the first nodes are all silent, one round of probes finds the live ones among all others.
        let are_first_silent = writers.iter().take(MAX_PROBED_WRITERS).all(|&node| self.is_silent(node));
        let probe_count = if are_first_silent { writers.len() } else { MAX_PROBED_WRITERS };
        let successor = writers.iter().copied().find(|&node| node != writer && !self.is_silent(node));
        for node in writers.into_iter().take(probe_count).filter(|&node| node != writer) {
            let liveness = &self.exchange.client.view().get_health(node).write_liveness;
            // In an overload every writer is silent at times, and each would cause a probe of all the others.
            if liveness.try_start_probe(self.exchange.now) || Some(node) == successor {
                let request = Request::ProbeMembers { shard: self.request.shard, suspect: writer };
                self.exchange.send_request(node, request, Purpose::Probe);
            }
        }
    }

    /// Returns when `node`, which has an open attempt, must be probed. Replies to any write of this lab delay that.
    fn get_probe_time(&self, node: NodeId) -> Option<Timestamp> {
        let sent_at = self.get_attempt_time(node)?;
        let health = self.exchange.client.view().get_health(node);
        let active_at = sent_at.max(health.write_liveness.get_reply_time());
        let timeout = SILENCE_TIMEOUT_US.max(2 * health.write_liveness.get_slow_reply_latency(active_at));
        Some(health.overloaded_until.load(Relaxed).max(active_at + timeout))
    }

    /// The first probe counts, because the polls of an upload are probes too, and continue while `node` is silent.
    fn find_first_probe_time(&self, node: NodeId, since: Timestamp) -> Option<Timestamp> {
        let shared_time = self.last_probe.filter(|(probed, _)| *probed == node).map(|(_, time)| time);
        self.list_open_probe_times(node).chain(shared_time).filter(|&time| time >= since).min()
    }

    fn list_open_probe_times(&self, node: NodeId) -> impl Iterator<Item = Timestamp> {
        let calls = self.exchange.calls.iter();
        calls.filter(move |call| (call.node, call.purpose) == (node, Purpose::Probe)).map(|call| call.sent_at)
    }

    /// Returns when the latest open attempt or preflight on `node` was sent.
    pub(super) fn get_attempt_time(&self, node: NodeId) -> Option<Timestamp> {
        let call =
            self.exchange.calls.iter().rfind(|call| call.node == node && call.purpose != Purpose::Probe);
        // A node that never answers an attempt may still be the writer, so it eventually gets another one.
        let is_lost = |sent_at| self.attempted_at > sent_at + self.scale_timeout(2 * MAX_ATTEMPT_TIME_US);
        call.map(|call| call.sent_at).filter(|&sent_at| !is_lost(sent_at))
    }
}
