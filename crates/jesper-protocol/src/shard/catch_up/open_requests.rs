//! Remembers the last fetch request to each source, so that a slow link carries no reply twice.
//!
//! A timeout cannot withdraw a reply. The next request to that source therefore asks only for a barrier, which arrives
//! behind everything that the source has queued. Until then, the late reply remains valid.

use std::collections::BTreeMap;

use jesper_types::{Counter, NodeId};

use crate::message::{FetchMode, FetchReply};

#[derive(Default)]
pub(in crate::shard) struct OpenRequests(BTreeMap<NodeId, OpenRequest>);

#[derive(Clone, Copy)]
struct OpenRequest {
    id: u64,
    mode: FetchMode,
    /// The log's last counter when `id` was first sent.
    last_counter: Option<Counter>,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unanswered,
    /// Replies may be in transit, but none of them can start a fetch.
    Obsolete,
    /// The barrier has arrived.
    Drained,
}

impl OpenRequests {
    /// Returns the id and the mode of the next request to `source`.
    pub fn open_request(
        &mut self,
        source: NodeId,
        new_id: u64,
        last_counter: Option<Counter>,
    ) -> (u64, FetchMode) {
        let mode = match self.0.get(&source).map(|request| (request.state, request)) {
            Some((State::Unanswered, request)) => return (request.id, FetchMode::BarrierOnly),
            Some((State::Obsolete, _)) => FetchMode::BarrierOnly,
            Some((State::Drained, request)) if request.last_counter == last_counter => {
                FetchMode::AfterBarrier
            }
            _ => FetchMode::Direct,
        };
        self.0.insert(source, OpenRequest { id: new_id, mode, last_counter, state: State::Unanswered });
        (new_id, mode)
    }

    /// Returns the mode in which `id` was first sent, if `reply` is its first answer and is still valid.
    pub fn record_reply(&mut self, source: NodeId, id: u64, reply: &FetchReply) -> Option<FetchMode> {
        let request = self.0.get_mut(&source).filter(|request| request.id == id)?;
        let mode = (request.state == State::Unanswered).then_some(request.mode);
        match reply {
            FetchReply::Barrier => request.state = mode.map(|_| State::Drained)?,
            FetchReply::Page { page, .. } if !page.is_last => request.state = State::Obsolete,
            _ => drop(self.0.remove(&source)),
        }
        mode
    }

    /// Call it when the state from which the requests started has changed.
    pub fn invalidate_replies(&mut self) {
        for request in self.0.values_mut().filter(|request| request.state == State::Unanswered) {
            request.state = State::Obsolete;
        }
    }
}
