//! Decides when a write leaves an unresponsive node, and which node it tries next.
//!
//! The first probe of a writer also goes to the next nodes in failover order, and starts their own probes. The timeouts of
//! the client and of the successor then run concurrently, also for several nodes of one failed machine.

use std::sync::atomic::Ordering::Relaxed;

use jesper_types::{
    KeyRange, NodeId, Timestamp,
    wire::{MAX_PROBED_WRITERS, Refusal, Request},
};

use super::{Purpose, Submission, admission::LARGE_VALUE_BYTES};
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
/// The pause between the attempts of a large write on a node that redirects it to an unreachable writer.
const REPORT_INTERVAL_US: u64 = MAX_REPORT_DURATION_US / 3;

/// One write's reports to `node` that the writer is unreachable.
pub(super) struct ReportSeries {
    node: NodeId,
    started_at: Timestamp,
    reported_at: Timestamp,
    is_declined: bool,
    /// The writer to report once more if no further redirect arrives: see [`Submission::repeat_due_reports`].
    pending_suspect: Option<NodeId>,
}

impl<E: Environment> Submission<'_, E> {
    /// Returns when `node` must be probed, or `None` if a probe is outstanding.
    pub(super) fn probe_if_silent(&mut self, node: NodeId) -> Option<Timestamp> {
        let (probe_at, now) = (self.get_probe_time(node)?, self.exchange.now);
        if probe_at > now {
            return Some(probe_at);
        }
        if self.get_send_time(node, Purpose::Probe).is_none_or(|time| time < probe_at) {
            self.send_probe(node);
            // The shared timeout does not grow with the value.
            if !self.is_large_transfer()
                && self.exchange.client.view().get_health(node).write_liveness.try_start_probe(now)
            {
                self.probe_successors(node);
            }
        }
        None
    }

    /// Returns when the latest open attempt on `node` times out.
    pub(super) fn get_failover_time(&self, node: NodeId) -> Option<Timestamp> {
        let (probe_at, sent_at) = (self.get_probe_time(node)?, self.get_send_time(node, Purpose::Attempt)?);
        let probed_at = self.get_send_time(node, Purpose::Probe).filter(|&time| time >= probe_at);
        // An attempt on a node that is already silent follows a redirect or has no alternative.
        let silent_at = self.exchange.client.view().get_health(node).write_liveness.get_silence_time();
        let timeouts = [
            Some(sent_at + self.scale_timeout(MAX_ATTEMPT_TIME_US)),
            probed_at.map(|time| time + self.scale_timeout(PROBE_TIMEOUT_US)),
            silent_at.filter(|&time| time > sent_at && !self.is_large_transfer()),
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
        let next_index =
            writers.iter().position(|&node| Some(node) == self.target).map_or(0, |index| index + 1);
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
        self.send_report(node, writer);
        let now = self.exchange.now;
        let pending_suspect = (self.get_value_size() >= LARGE_VALUE_BYTES).then_some(writer);
        // A writer that answers again must cancel the repetition.
        if pending_suspect.is_some() && self.get_send_time(writer, Purpose::Probe).is_none() {
            self.send_probe(writer);
        }
        if let Some(series) = self.report_series.iter_mut().find(|series| series.node == node) {
            // The redirect reflects only the earlier reports.
            series.is_declined = series.reported_at >= series.started_at + MAX_REPORT_DURATION_US;
            series.reported_at = now;
            series.pending_suspect = pending_suspect.filter(|_| !series.is_declined);
        } else {
            self.report_series.push(ReportSeries {
                node,
                started_at: now,
                reported_at: now,
                is_declined: false,
                pending_suspect,
            });
        }
    }

    /// Repeats each report once, unless its writer has replied since. The next redirect of a large value needs another
    /// upload, which can outlast the node's series of reports. Returns when the next repetition is due.
    pub(super) fn repeat_due_reports(&mut self) -> Timestamp {
        let mut next_due_at = Timestamp::MAX;
        for index in 0..self.report_series.len() {
            let series = &mut self.report_series[index];
            let (node, reported_at) = (series.node, series.reported_at);
            let due_at = reported_at + MAX_REPORT_DURATION_US;
            if due_at > self.exchange.now {
                next_due_at = next_due_at.min(series.pending_suspect.map_or(Timestamp::MAX, |_| due_at));
            } else if let Some(writer) = series.pending_suspect.take()
                && self.exchange.client.view().get_health(writer).write_liveness.get_reply_time()
                    < reported_at
            {
                self.send_report(node, writer);
            }
        }
        next_due_at
    }

    fn send_report(&mut self, node: NodeId, suspect: NodeId) {
        let request = Request::ReportUnreachableWriter { shard: self.request.shard, suspect };
        self.exchange.send_request(node, request, Purpose::Probe);
    }

    fn send_probe(&mut self, node: NodeId) {
        let range = KeyRange::point(self.request.key.as_bytes());
        self.exchange.send_request(
            node,
            Request::Freshness { shard: self.request.shard, range },
            Purpose::Probe,
        );
    }

    /// Selects `node` again, or the next node once `node` has declined, if a large value still has an open attempt on the
    /// unreachable `writer`. A second attempt there would delay each report by a timeout that grows with the value.
    /// Returns false, and changes nothing, otherwise or if no node may take over.
    pub(super) fn try_skip_unreachable_writer(&mut self, node: NodeId, writer: NodeId) -> bool {
        if !self.is_large_transfer()
            || self.target != Some(node)
            || !self.is_unreachable(writer)
            || self.get_send_time(writer, Purpose::Attempt).is_none()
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

    /// A large transfer never marks a node silent, so its own probe counts too. A probe uses another connection than
    /// the value, and its age excludes the time of transfers, so a slow upload does not expire it.
    fn is_unreachable(&self, node: NodeId) -> bool {
        let replied_at = self.exchange.client.view().get_health(node).write_liveness.get_reply_time();
        let probed_at = self.get_send_time(node, Purpose::Probe).filter(|&time| time > replied_at);
        let failure = self.attempts.find_failure(node);
        self.is_silent(node)
            || probed_at.is_some_and(|time| time + self.scale_timeout(PROBE_TIMEOUT_US) <= self.exchange.now)
            || failure.is_some_and(|failure| matches!(failure.answer, NodeOutcome::Unreachable(_)))
    }

    fn has_declined_takeover(&self, node: NodeId) -> bool {
        self.report_series.iter().any(|series| series.node == node && series.is_declined)
    }

    /// Returns whether `node` has not declined a takeover and has answered all its attempts, the last with a redirect.
    fn may_take_over(&self, node: NodeId) -> bool {
        let failure = self.attempts.find_failure(node);
        !self.has_declined_takeover(node)
            && !self.is_unreachable(node)
            && self.get_send_time(node, Purpose::Attempt).is_none()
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
        for node in writers.into_iter().take(probe_count).filter(|&node| node != writer) {
            self.exchange.client.view().get_health(node).write_liveness.try_start_probe(self.exchange.now);
            let request = Request::ProbeMembers { shard: self.request.shard, suspect: writer };
            self.exchange.send_request(node, request, Purpose::Probe);
        }
    }

    /// Returns when `node`, which has an open attempt, must be probed. Replies to any write of this lab delay that.
    fn get_probe_time(&self, node: NodeId) -> Option<Timestamp> {
        let sent_at = self.get_send_time(node, Purpose::Attempt)?;
        let health = self.exchange.client.view().get_health(node);
        let active_at = sent_at.max(health.write_liveness.get_reply_time());
        Some(health.overloaded_until.load(Relaxed).max(active_at + SILENCE_TIMEOUT_US))
    }

    fn get_send_time(&self, node: NodeId, purpose: Purpose) -> Option<Timestamp> {
        let call = self.exchange.calls.iter().rfind(|call| (call.node, call.purpose) == (node, purpose));
        call.map(|call| call.sent_at)
    }
}
