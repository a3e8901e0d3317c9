//! The queue of input for the core.
//!
//! Connections share the core's thread, and each reads a bounded quantum between two iterations of the core. That
//! bounds this queue. What the core cannot take in one iteration then waits in [`crate::admission`].

use std::collections::BTreeMap;
use std::time::Duration;

use jesper_net::Responder;
use jesper_protocol::PeerMessage;
use jesper_store::{FinishedRead, WriteResult};
use jesper_types::wire::Request;
use jesper_types::{LabId, NodeId, Principal};
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, oneshot};

pub enum Event {
    Message { from: NodeId, message: PeerMessage, byte_count: usize },
    Request { principal: Principal, request: Request, responder: Responder, byte_count: usize },
    LinkDown(NodeId),
    RetiredNodeRejected(NodeId),
    WriteFinished(WriteResult),
    ReadFinished(FinishedRead, std::time::Duration),
    Tiers { tiers: BTreeMap<LabId, usize>, is_own_tier_unknown: bool },
    EncodeMetrics(oneshot::Sender<String>),
    Shutdown,
}

#[derive(Default)]
pub struct Inbox {
    events: Mutex<Vec<Event>>,
    notify: Notify,
    write_finished: Condvar,
}

impl Inbox {
    pub fn push_event(&self, event: Event) {
        let mut events = self.events.lock();
        let (was_empty, is_disk_write) = (events.is_empty(), matches!(event, Event::WriteFinished(_)));
        events.push(event);
        drop(events);
        if is_disk_write {
            self.write_finished.notify_one();
        }
        if was_empty {
            self.notify.notify_one();
        }
    }

    /// Blocks the thread until a disk write has finished, for at most `timeout`, and removes only that event.
    pub fn wait_for_disk_write(&self, timeout: Duration) -> Option<Event> {
        let find_index =
            |events: &[Event]| events.iter().position(|event| matches!(event, Event::WriteFinished(_)));
        let mut events = self.events.lock();
        self.write_finished.wait_while_for(&mut events, |events| find_index(events).is_none(), timeout);
        find_index(&events).map(|index| events.remove(index))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_disk_write_times_out_and_keeps_other_events() {
        let (inbox, mut events) = (Inbox::default(), Vec::new());
        inbox.push_event(Event::Shutdown);
        assert!(inbox.wait_for_disk_write(Duration::from_millis(1)).is_none());
        inbox.take_events(&mut events);
        assert!(matches!(events[..], [Event::Shutdown]));
    }
}
