//! The queue of input for the core.
//!
//! Connections share the core's thread, and each reads a bounded quantum between two rounds of the core. That
//! bounds this queue. What the core cannot take in one round then waits in [`crate::admission`].

use std::collections::BTreeMap;

use jesper_net::Responder;
use jesper_protocol::PeerMessage;
use jesper_store::WriteResult;
use jesper_types::wire::Request;
use jesper_types::{LabId, NodeId, Principal};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

pub enum Event {
    Message { from: NodeId, message: PeerMessage, byte_count: usize },
    Request { principal: Principal, request: Request, responder: Responder, byte_count: usize },
    LinkDown(NodeId),
    WriteFinished(WriteResult),
    Tiers(BTreeMap<LabId, usize>),
    EncodeMetrics(oneshot::Sender<String>),
    Shutdown,
}

#[derive(Default)]
pub struct Inbox {
    events: Mutex<Vec<Event>>,
    notify: Notify,
}

impl Inbox {
    pub fn push_event(&self, event: Event) {
        let mut events = self.events.lock();
        let was_empty = events.is_empty();
        events.push(event);
        drop(events);
        if was_empty {
            self.notify.notify_one();
        }
    }

    /// May also return when there is no event.
    pub async fn wait_for_event(&self) {
        self.notify.notified().await;
    }

    /// Moves all events into the empty `buffer`, whose allocation the queue reuses.
    pub fn take_events(&self, buffer: &mut Vec<Event>) {
        std::mem::swap(&mut *self.events.lock(), buffer);
    }
}
