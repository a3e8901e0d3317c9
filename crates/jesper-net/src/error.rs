//! Transport errors, typed by blame.

use borsh::{BorshDeserialize, BorshSerialize};
use jesper_types::bounds;

/// Why a message or request was not delivered or not answered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    /// No connection was established. Also returned at once during the backoff after such a failure.
    #[error("cannot connect to {address}: {cause}")]
    Unreachable { address: String, cause: String },
    /// The process at the address does not hold the expected key.
    #[error("the process at {address} does not hold the expected node key")]
    WrongKey { address: String },
    /// The remote endpoint rejected this endpoint's hello because the two have no common level.
    #[error(
        "the remote endpoint has level {remote}, but this process has level {local}; upgrade the older one"
    )]
    IncompatibleVersion { local: u16, remote: u16 },
    /// The remote endpoint closed the connection and gave this reason.
    #[error("the remote endpoint rejected the connection: {0}")]
    Rejected(Rejection),
    /// This endpoint closed the connection because of what the remote endpoint sent.
    #[error("the remote endpoint was disconnected: {0}")]
    Violation(Rejection),
    /// An established connection ended.
    #[error("connection lost: {0}")]
    ConnectionLost(String),
    /// The connection was closed because it carried no traffic.
    #[error("the connection was closed after the idle timeout")]
    Idle,
    /// A client's connection was closed to make room for another one.
    #[error("the connection was closed at the limit on open files; raise that with `ulimit -n`")]
    Evicted,
    /// The link's send queue is at its limit.
    #[error("the send queue is full")]
    QueueFull,
    /// The caller's payload exceeds [`crate::MAX_FRAME_BYTES`].
    #[error("a payload of {size} bytes exceeds the frame limit of {limit} bytes")]
    PayloadTooLarge { size: usize, limit: usize },
    /// The remote endpoint received the request and discarded it or its response.
    #[error("the remote endpoint dropped the request because it is overloaded or stopping")]
    Dropped,
}

impl NetError {
    /// Whether the request certainly never left this process, so that it cannot have taken effect.
    pub fn is_unsent(&self) -> bool {
        matches!(
            self,
            Self::Unreachable { .. } | Self::WrongKey { .. } | Self::QueueFull | Self::PayloadTooLarge { .. }
        )
    }
}

/// The reason for closing a connection, which is sent to the remote endpoint.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Rejection {
    #[error("level {received} does not work with level {expected}")]
    UnsupportedVersion { expected: u16, received: u16 },
    #[error("the two endpoints belong to different pools")]
    WrongPool,
    #[error("the key is not a member of the pool: {0}")]
    NotMember(#[borsh(deserialize_with = "bounds::decode_medium")] String),
    #[error("a frame of {size} bytes exceeds the limit of {limit} bytes")]
    FrameTooLarge { size: u64, limit: u64 },
    #[error("malformed frame: {0}")]
    Malformed(#[borsh(deserialize_with = "bounds::decode_medium")] String),
}

impl From<Rejection> for NetError {
    fn from(rejection: Rejection) -> Self {
        Self::Violation(rejection)
    }
}

impl From<std::io::Error> for NetError {
    fn from(error: std::io::Error) -> Self {
        Self::ConnectionLost(error.to_string())
    }
}

impl From<rustls::Error> for NetError {
    fn from(error: rustls::Error) -> Self {
        Self::ConnectionLost(error.to_string())
    }
}
