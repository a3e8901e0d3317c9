//! Two nodes of an owner that reach the replicas but not each other are both preferred in their own views. A node that
//! finds a new term of a node that it considers down therefore defers to that one, instead of deposing it again.
//!
//! It cannot tell when that node fails. The deferral ends when a redirected write returns, or after a backoff.

use std::collections::{BTreeMap, BTreeSet};

use jesper_types::{NodeId, RequestId, Term, Timestamp, wire::Refusal};

use crate::{SECOND, context::Context, shard::LocalShard};

/// Limits the rate of terms while each of the two nodes has clients that do not reach the other.
const MIN_DEFERRAL_DURATION: u64 = 3 * SECOND;
/// Without a returning write, the first deferral lasts this long, and each further one twice as long.
const FIRST_DEFERRAL_TIMEOUT: u64 = 10 * SECOND;
const MAX_DEFERRAL_TIMEOUT: u64 = 600 * SECOND;
const MAX_REDIRECTED_ID_COUNT: usize = 256;
/// A full set of redirected request ids is cleared this often.
const REDIRECTED_ID_LIFETIME: u64 = 10 * SECOND;

#[derive(Default)]
pub(in crate::shard) struct CompetingWriters {
    /// The writers that were down when this node campaigned against them.
    nodes: BTreeMap<NodeId, CompetingWriter>,
    deferral: Option<Deferral>,
}

#[derive(Clone, Copy)]
struct CompetingWriter {
    /// The entry applies only to the outage that started at this time.
    down_since: Timestamp,
    term: Term,
    /// The timeout of the latest deferral to this writer, or 0.
    deferral_timeout: u64,
}

struct Deferral {
    node: NodeId,
    started_at: Timestamp,
    redirected_ids: BTreeSet<RequestId>,
    ids_cleared_at: Timestamp,
}

impl CompetingWriters {
    /// Returns the node to which this one defers.
    pub fn get_active_writer(&self, context: &Context) -> Option<NodeId> {
        let deferral = self.deferral.as_ref()?;
        let timeout = self.get_entry(context, &deferral.node)?.deferral_timeout;
        (!context.has_elapsed(deferral.started_at, timeout)).then_some(deferral.node)
    }

    fn get_entry(&self, context: &Context, node: &NodeId) -> Option<CompetingWriter> {
        let is_current = |entry: &CompetingWriter| {
            context.peers.liveness.get_down_since(node) == Some(entry.down_since)
                && !context.membership.is_retired(node)
        };
        self.nodes.get(node).copied().filter(is_current)
    }
}

impl LocalShard {
    /// Called before a `Prepare`. Starts a deferral, and returns true, if the last head's signer has opened another
    /// term since this node's previous campaign, and has been down all that time.
    pub(in crate::shard) fn start_deferral(&mut self, context: &Context) -> bool {
        let Some(head) = self.get_quorum_head(context) else { return false };
        let (node, term) = (head.signer.node, head.counter.term);
        let Some(down_since) = context.peers.liveness.get_down_since(&node) else { return false };
        let state = &mut self.leadership.competing_writers;
        let previous = state.get_entry(context, &node);
        let is_active =
            previous.is_some_and(|entry| entry.term < term) && !self.resume_requests.is_resuming();
        let mut deferral_timeout = previous.map_or(0, |entry| entry.deferral_timeout);
        if is_active {
            deferral_timeout = (2 * deferral_timeout).clamp(FIRST_DEFERRAL_TIMEOUT, MAX_DEFERRAL_TIMEOUT);
        }
        state.nodes.insert(node, CompetingWriter { down_since, term, deferral_timeout });
        state.deferral = is_active.then(|| Deferral {
            node,
            started_at: context.now,
            redirected_ids: BTreeSet::new(),
            ids_cleared_at: context.now,
        });
        is_active
    }

    /// During a deferral, redirects the queued writes. One that returns ends the deferral, because the other node has
    /// not served its client. Returns whether the deferral continues.
    pub(in crate::shard) fn continue_deferral(&mut self, context: &mut Context) -> bool {
        let state = &mut self.leadership.competing_writers;
        let hint = state.get_active_writer(context);
        state.deferral.take_if(|deferral| {
            hint.is_none()
                || context.has_elapsed(deferral.started_at, MIN_DEFERRAL_DURATION)
                    && self.queue.list_request_ids().any(|id| deferral.redirected_ids.contains(&id))
        });
        let Some(Deferral { redirected_ids, ids_cleared_at, .. }) = &mut state.deferral else { return false };
        if redirected_ids.len() >= MAX_REDIRECTED_ID_COUNT
            && context.poll_interval(ids_cleared_at, REDIRECTED_ID_LIFETIME)
        {
            redirected_ids.clear();
        }
        redirected_ids
            .extend(self.queue.list_request_ids().take(MAX_REDIRECTED_ID_COUNT - redirected_ids.len()));
        self.queue.refuse_all(context, &Refusal::NotWriter { hint });
        true
    }
}
