//! The only interface between the record layer and the outside world.

use std::sync::Arc;

use jesper_net::TransferClock;
use jesper_types::{
    Membership, NodeId, Timestamp,
    wire::{Request, Response},
};

/// Supplies time, randomness and authenticated request delivery.
pub trait Environment: Send + Sync + 'static {
    /// Dropping a reply abandons its request.
    type Reply: Future<Output = Result<Response, LinkError>> + Send + Sync + Unpin;
    type Timer: Future<Output = ()> + Send + Sync + Unpin;

    /// Returns the clock for timeouts, in microseconds.
    fn get_time(&self) -> Timestamp;

    /// Returns the clock for request ids, in microseconds since the Unix epoch.
    fn get_wall_time(&self) -> Timestamp;

    fn generate_random(&self) -> u64;

    /// Sends `request` at once. The reply must come from `node` and answer this very request.
    fn send_request(&self, membership: &Membership, node: NodeId, request: Request) -> Self::Reply;

    fn sleep_until(&self, time: Timestamp) -> Self::Timer;

    /// Returns the microseconds since the previous call in which transfers in progress delayed `reply`.
    fn take_transfer_time(&self, _reply: &mut Self::Reply) -> u64 {
        0
    }

    /// Returns true if the request of `reply` was still queued, and is now never sent.
    fn try_cancel_request(&self, _reply: &Self::Reply) -> bool {
        false
    }

    /// Returns `None` if a transfer's duration does not depend on its size.
    fn transfer_clock(&self) -> Option<&Arc<TransferClock>> {
        None
    }

    /// Lets other operations run, so that they add their signatures to a batch.
    fn yield_now(&self) -> impl Future<Output = ()> + Send;
}

/// A request got no response.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct LinkError {
    pub cause: String,
    /// The request certainly never reached the node.
    pub is_unsent: bool,
}
