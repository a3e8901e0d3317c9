//! The callbacks through which a node receives traffic. They run on the connection's task and must not block.

use jesper_types::Level;
use tokio::runtime::Handle;

use crate::{Lane, NetError, PeerId, Rejection, Responder};

/// Decides who may connect, and observes link failures.
pub trait Handler: Send + Sync + 'static {
    /// Called once per connection, after TLS proved that the remote endpoint holds `peer.key`.
    fn authorize(&self, peer: &PeerId) -> Result<Box<dyn Session>, Rejection>;

    /// A dial to `peer` failed or a link to it broke. Messages sent earlier may be lost.
    fn handle_link_down(&self, peer: &PeerId, error: &NetError);
}

/// Receives the frames of one authorized connection, in order. An error closes the connection.
pub trait Session: Send + 'static {
    /// Called first, with the remote endpoint's highest level.
    fn set_remote_level(&mut self, _level: Level) {}

    /// Called next on an accepted connection. The connection moves to the returned runtime, although the frames
    /// that arrived with its hello are still handled on the accepting one.
    fn bind_lane(&mut self, _lane: Lane) -> Option<Handle> {
        None
    }

    fn handle_message(&mut self, payload: &[u8]) -> Result<(), Rejection>;

    fn handle_request(&mut self, payload: &[u8], responder: Responder) -> Result<(), Rejection>;
}
