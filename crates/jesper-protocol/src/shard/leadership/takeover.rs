//! A node that should write a shard, but lacks the replicas or the disk for it, asks its lab's other nodes in turn to
//! become its delegate. It keeps its term or campaign until one accepts, because it may be part of the only quorum.

use jesper_types::{Descriptor, MAX_VALUE_BYTES, NodeId, Timestamp, wire::MAX_PROBED_WRITERS};

use crate::shard::term_opening::count_required_promises;
use crate::{
    MILLISECOND, SECOND,
    context::Context,
    message::{ShardMessage, TakeoverRequest},
    shard::{LocalShard, validation::REPLICA_MAJORITY},
};

/// The first request follows once its cause has lasted this long.
const TAKEOVER_DELAY: u64 = 2 * SECOND;
/// A log sync that has been pending for this long is a cause.
const SLOW_SYNC_DURATION: u64 = 3 * SECOND;
/// A delegate's syncs must be this many times as fast, or the nodes of a lab with slow disks would take turns.
const MIN_SYNC_SPEEDUP: u64 = 4;
const REQUEST_INTERVAL: u64 = 700 * MILLISECOND;
/// The first request makes a node probe the replicas, and it can accept the second.
const REQUESTS_PER_NODE: usize = 2;
/// A node that is asked counts the replicas that have sent it a message this recently.
const MAX_CONTACT_AGE: u64 = 3 * SECOND;
/// Less free space than this is a cause.
const MIN_WRITER_SPACE_BYTES: u64 = MAX_VALUE_BYTES as u64;
/// A delegate needs more, or two nearly full nodes would take turns.
const MIN_DELEGATE_SPACE_BYTES: u64 = 2 * MIN_WRITER_SPACE_BYTES;
/// A longer pause ends a series of clients' reports of an unreachable writer.
const MAX_REPORT_INTERVAL: u64 = 6 * SECOND;
/// A longer pause ends a series of failures to build a commit. A node with a delegate builds none, so it then tries again.
const MAX_FAILURE_INTERVAL: u64 = 60 * SECOND;

pub(super) struct Stall {
    started_at: Timestamp,
    requested_at: Timestamp,
    /// The requests since this node last had a delegate.
    request_count: usize,
}

impl LocalShard {
    /// Sends the next request if one is due. Requests to the current delegate renew its lease.
    pub(in crate::shard) fn tick_takeover(&mut self, context: &mut Context) {
        let is_responsible =
            self.role.is_writer() || self.leadership.is_preferred || self.is_selected_writer(context);
        let Some(request) = is_responsible.then(|| self.build_takeover_request(context)).flatten() else {
            self.leadership.stall = None;
            return;
        };
        let delegate = self.get_takeover_delegate(context);
        let stall = Stall { started_at: context.now, requested_at: 0, request_count: 0 };
        let stall = self.leadership.stall.get_or_insert(stall);
        if !context.has_elapsed(stall.started_at, TAKEOVER_DELAY)
            || !context.poll_interval(&mut stall.requested_at, REQUEST_INTERVAL)
        {
            return;
        }
        let index = stall.request_count / REQUESTS_PER_NODE;
        stall.request_count = if delegate.is_some() { 0 } else { stall.request_count + 1 };
        if let Some(node) = delegate.or_else(|| self.select_takeover_target(context, index)) {
            context.probe_node(node);
            self.send_message(context, node, ShardMessage::RequestTakeover(request));
        }
    }

    /// Returns the node that writes the shard while this one is stalled.
    pub(in crate::shard) fn get_takeover_delegate(&self, context: &Context) -> Option<NodeId> {
        self.get_delegate(context).filter(|node| *node != context.me.node && self.leadership.stall.is_some())
    }

    /// Tells this node's successors too if it accepts. Their redirects to the stalled `from` would get them no report
    /// from a client that cannot reach this node.
    pub fn handle_takeover_request(&mut self, context: &mut Context, from: NodeId, request: TakeoverRequest) {
        if self.try_take_over(context, from, request) {
            let me = context.me.node;
            let successors = Self::list_successor_writers(context, self.descriptor(), me)
                .filter(|node| *node != from && !context.is_down(node));
            for node in Vec::from_iter(successors.take(MAX_PROBED_WRITERS)) {
                self.send_message(context, node, ShardMessage::Delegate(me));
            }
        }
    }

    /// A predecessor's announcements are more frequent than a slow campaign ends, so they must not cancel this node's
    /// own takeover, unless it has stalled and asks for one itself.
    pub(in crate::shard) fn handle_delegate_message(&mut self, context: &Context, node: NodeId) {
        let me = context.me.node;
        let is_taking_over = self.role.is_candidate()
            && self.get_delegate(context) == Some(me)
            && self.leadership.stall.is_none()
            && Self::list_successor_writers(context, self.descriptor(), node)
                .any(|successor| successor == me);
        if !is_taking_over {
            self.handle_delegation(context, node);
        }
    }

    /// Returns the owner's nodes that follow `writer` in failover order.
    pub fn list_successor_writers(
        context: &Context,
        descriptor: &Descriptor,
        writer: NodeId,
    ) -> impl Iterator<Item = NodeId> + use<> {
        context
            .membership
            .list_writers(descriptor)
            .into_iter()
            .skip_while(move |node| *node != writer)
            .skip(1)
    }

    /// Becomes the delegate, or renews the lease, and returns true, if this node has what `from` lacks.
    fn try_take_over(&mut self, context: &mut Context, from: NodeId, request: TakeoverRequest) -> bool {
        self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
        let contacts = self
            .list_remaining_replicas(context)
            .filter(|replica| !context.is_down(&replica.node))
            .filter_map(|replica| context.peers.liveness.get_last_contact(&replica.node));
        let replica_count = contacts.filter(|time| !context.has_elapsed(*time, MAX_CONTACT_AGE)).count();
        let has_replicas = replica_count >= self.count_required_replicas(context);
        let has_disk = !context.peers.disk_stalls.is_own_disk_stalled()
            && context.peers.disk_stalls.longest_sync_duration() <= request.max_sync_duration
            && (!request.needs_space || context.ledger.has_space(MIN_DELEGATE_SPACE_BYTES))
            && !self.lacks_index_space(context)
            && !self.has_repeated_commit_failures(context);
        let is_accepted = has_replicas
            && has_disk
            && !context.is_stopping
            && context.membership.is_active(&context.me.node);
        if is_accepted {
            let me = context.me.node;
            self.handle_delegation(context, me);
            // A client that cannot reach `from` tries the next nodes, which must not redirect it there.
            let writers = context.membership.list_writers(self.descriptor()).into_iter();
            let predecessors =
                writers.take_while(|node| *node != me).filter(|node| *node != from && !context.is_down(node));
            for node in Vec::from_iter(predecessors.take(MAX_PROBED_WRITERS).chain([from])) {
                self.send_message(context, node, ShardMessage::Delegate(me));
            }
        }
        is_accepted
    }

    /// Takes over from `writer` once clients have failed to reach it for [`TAKEOVER_DELAY`], which `writer` itself cannot
    /// detect. A report counts only after a redirected write, so a client without write permission starts no term alone.
    pub fn handle_unreachable_writer(&mut self, context: &mut Context, writer: NodeId) {
        if self.role.is_writer()
            || context.has_elapsed(self.leadership.redirected_at, MAX_REPORT_INTERVAL)
            || self.select_writer(context) != Some(writer)
        {
            return;
        }
        self.list_peers(context).into_iter().for_each(|peer| context.probe_node(peer));
        let times = self.leadership.unreachable_report_times.take();
        let times = times.filter(|(_, latest)| !context.has_elapsed(*latest, MAX_REPORT_INTERVAL));
        let started_at = times.map_or(context.now, |(first, _)| first);
        if context.has_elapsed(started_at, TAKEOVER_DELAY) {
            let request = TakeoverRequest { max_sync_duration: u64::MAX, needs_space: true };
            self.try_take_over(context, writer, request);
        } else {
            self.leadership.unreachable_report_times = Some((started_at, context.now));
        }
    }

    /// Records that the writer's store could not supply what a commit needs, as after a read error.
    pub(in crate::shard) fn record_commit_failure(&mut self, context: &Context) {
        let started_at = self.get_commit_failure_times(context).map_or(context.now, |(first, _)| first);
        self.leadership.commit_failure_times = Some((started_at, context.now));
    }

    fn get_commit_failure_times(&self, context: &Context) -> Option<(Timestamp, Timestamp)> {
        self.leadership
            .commit_failure_times
            .filter(|(_, latest)| !context.has_elapsed(*latest, MAX_FAILURE_INTERVAL))
    }

    fn has_repeated_commit_failures(&self, context: &Context) -> bool {
        self.get_commit_failure_times(context)
            .is_some_and(|(first, latest)| latest.abs_diff(first) >= TAKEOVER_DELAY)
    }

    /// Returns what another node must have to do better than this one, if this one cannot make progress.
    fn build_takeover_request(&self, context: &Context) -> Option<TakeoverRequest> {
        let sync_duration = context.peers.disk_stalls.pending_sync_duration();
        let (max_sync_duration, needs_space) = if sync_duration >= SLOW_SYNC_DURATION {
            (sync_duration / MIN_SYNC_SPEEDUP, false)
        } else if self.lacks_index_space(context)
            || self.count_available_replicas(context) < self.count_required_replicas(context)
        {
            (u64::MAX, false)
        } else if !context.ledger.has_space(MIN_WRITER_SPACE_BYTES)
            || self.has_repeated_commit_failures(context)
        {
            (u64::MAX, true)
        } else {
            return None;
        };
        Some(TakeoverRequest { max_sync_duration, needs_space })
    }

    /// Returns the number of replicas that this node must reach to continue its term, or else to start one.
    fn count_required_replicas(&self, context: &Context) -> usize {
        let count = if self.role.is_writer() {
            REPLICA_MAJORITY
        } else {
            count_required_promises(self.get_log(context))
        };
        count.min(self.list_remaining_replicas(context).count())
    }

    /// Returns whether this node's disk is full, and more than one member reports commits that it lacks.
    pub(in crate::shard) fn lacks_index_space(&self, context: &Context) -> bool {
        let failed_import = self.disk_space.import.failed_import.as_ref();
        !self.role.is_writer()
            && (self.disk_space.is_full(context)
                || failed_import.is_some_and(|failed| !context.ledger.has_space(failed.byte_count)))
            && self.reports.list_nodes_ahead_of(self.get_last_counter(context)).len() > 1
    }

    /// Cycles through the last writer, which needs no handover if it still writes, and the nodes after this one.
    fn select_takeover_target(&self, context: &Context, index: usize) -> Option<NodeId> {
        let (mut nodes, me) = (context.membership.list_writers(self.descriptor()), context.me.node);
        let own_index = nodes.iter().position(|node| *node == me).unwrap_or(0);
        nodes.rotate_left(own_index);
        nodes.retain(|node| *node != me && !context.is_down(node));
        let signer = self.reports.find_highest_head().map(|head| head.signer.node);
        nodes.sort_by_key(|node| Some(*node) != signer);
        nodes.get(index.checked_rem(nodes.len())?).copied()
    }
}
