//! The queue of input for the event loop.
//!
//! Connections share the loop's thread, and each reads a bounded quantum between two iterations. That bounds this
//! queue. What the core cannot take in one iteration then waits in the node's admission control.

use std::time::Duration;

use jesper_event_loop::Input;
use jesper_net::Responder;
use jesper_store::WriteResult;
use parking_lot::{Condvar, Mutex};
use tokio::sync::{Notify, oneshot};

#[derive(Default)]
pub struct Inbox {
    queues: Mutex<Queues>,
    notify: Notify,
    write_finished: Condvar,
}

#[derive(Default)]
struct Queues {
    inputs: Vec<Input<Responder>>,
    metrics_requests: Vec<oneshot::Sender<String>>,
}

impl Inbox {
    pub fn push_input(&self, input: Input<Responder>) {
        let mut queues = self.queues.lock();
        let (was_empty, is_disk_write) = (queues.inputs.is_empty(), matches!(input, Input::WriteFinished(_)));
        queues.inputs.push(input);
        drop(queues);
        if is_disk_write {
            self.write_finished.notify_one();
        }
        if was_empty {
            self.notify.notify_one();
        }
    }

    /// `reply` receives the encoded metrics.
    pub fn push_metrics_request(&self, reply: oneshot::Sender<String>) {
        self.queues.lock().metrics_requests.push(reply);
        self.notify.notify_one();
    }

    /// Blocks the thread until a disk write has finished, for at most `timeout`, and removes only that input.
    pub fn wait_for_disk_write(&self, timeout: Duration) -> Option<WriteResult> {
        let is_write = |input: &Input<Responder>| matches!(input, Input::WriteFinished(_));
        let mut queues = self.queues.lock();
        self.write_finished.wait_while_for(
            &mut queues,
            |queues| !queues.inputs.iter().any(is_write),
            timeout,
        );
        match queues.inputs.extract_if(.., |input| is_write(input)).next()? {
            Input::WriteFinished(result) => Some(result),
            _ => unreachable!("is_write selects only finished writes"),
        }
    }

    /// May also return when there is no input.
    pub async fn wait_for_input(&self) {
        self.notify.notified().await;
    }

    /// Moves all input into the empty `buffer`, whose allocation the queue reuses. Returns the requests for metrics.
    pub fn take_inputs(&self, buffer: &mut Vec<Input<Responder>>) -> Vec<oneshot::Sender<String>> {
        let mut queues = self.queues.lock();
        std::mem::swap(&mut queues.inputs, buffer);
        std::mem::take(&mut queues.metrics_requests)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_for_a_disk_write_times_out_and_keeps_other_input() {
        let (inbox, mut inputs) = (Inbox::default(), Vec::new());
        inbox.push_input(Input::Shutdown);
        assert!(inbox.wait_for_disk_write(Duration::from_millis(1)).is_none());
        inbox.take_inputs(&mut inputs);
        assert!(matches!(inputs[..], [Input::Shutdown]));
    }
}
