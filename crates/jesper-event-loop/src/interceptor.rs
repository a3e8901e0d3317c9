//! The hook through which an embedding program observes or rewrites the traffic of a node's core.

use jesper_protocol::PeerMessage;
use jesper_types::NodeId;
use jesper_types::wire::{Request, Response};

/// Each method returns what to pass on, or `None` to drop it. The defaults change nothing.
#[allow(unused_variables)]
pub trait Interceptor: Send + 'static {
    fn intercept_incoming_message(&mut self, from: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        Some(message)
    }

    fn intercept_outgoing_message(&mut self, to: NodeId, message: PeerMessage) -> Option<PeerMessage> {
        Some(message)
    }

    fn intercept_request(&mut self, token: u64, request: Request) -> Option<Request> {
        Some(request)
    }

    /// `token` is that of the request.
    fn intercept_response(&mut self, token: u64, response: Response) -> Option<Response> {
        Some(response)
    }
}

impl Interceptor for () {}
