//! Authenticated connections, framing and backpressure.
//!
//! An [`Endpoint`] holds at most one link per remote key and [`Lane`], dialed on first use. A link is mutually
//! authenticated TLS 1.3 with Ed25519 raw public keys. It carries one-way messages and multiplexed requests.
//! Payloads are opaque here: they are sent as borsh values and received as bytes.
//!
//! Sending never blocks. It appends a frame to the link's bounded queue, and the link's task writes everything
//! that is queued in one system call. On the control lane, a small write goes into an authenticated datagram if the network
//! passes those, which saves TCP's acknowledgements. Frames still arrive once and in order.

mod background_send;
mod connection;
mod connection_limit;
mod datagram_cipher;
mod datagram_path;
mod datagram_socket;
mod dial_limit;
mod endpoint;
mod error;
mod frame;
mod handler;
mod lab_buffers;
mod link;
mod queue_limits;
mod queueing_delay;
mod records;
mod request_batching;
mod resolver;
mod routing;
mod sequencer;
mod statistics;
mod stream;
mod tls;
mod transfer_clock;

pub use dial_limit::get_max_open_files;
pub use endpoint::{Endpoint, Target, bind_listener};
pub use error::{NetError, Rejection};
pub use frame::{EncodedMessage, HEADER_BYTES, Lane, MAX_FRAME_BYTES, measure_payload};
pub use handler::{Handler, Session};
pub use link::{PendingResponse, Responder, SEGMENT_BYTES};
pub use queue_limits::QueueLimits;
pub use routing::{Routing, RoutingError};
pub use statistics::Statistics;
pub use tls::Identity;
pub use transfer_clock::{
    ConnectionProgress, Direction, ExpectedTransfer, TransferClock, TransferLimit, TransferTimer,
    UnsizedDownload,
};

/// An Ed25519 public key.
pub type KeyBytes = [u8; 32];
/// The id of a lab.
pub type LabBytes = [u8; 16];
/// A [`PeerId`] with this lab matches a node of any lab.
pub const ANY_LAB: LabBytes = [0; 16];

/// Identifies a remote endpoint. A key alone does not, because a lab can list another lab's key as its own node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PeerId {
    pub lab: LabBytes,
    pub key: KeyBytes,
}
