//! What a [`Node`](crate::Node) and its driver exchange. `R` is the driver's handle for answering one request.

use std::collections::BTreeMap;
use std::time::Duration;

use jesper_protocol::PeerMessage;
use jesper_store::{DiskRead, FinishedRead, WriteBatch, WriteResult};
use jesper_types::wire::{Request, Response};
use jesper_types::{LabId, NodeId, Principal, Timestamp};

use crate::Transmit;

/// Senders are authenticated, and `byte_count` is the length of the frame's payload.
pub enum Input<R> {
    Message { from: NodeId, message: PeerMessage, byte_count: usize },
    Request { principal: Principal, request: Request, responder: R, byte_count: usize },
    LinkDown(NodeId),
    RetiredNodeRejected(NodeId),
    WriteFinished(WriteResult),
    ReadFinished(FinishedRead, Duration),
    Tiers { tiers: BTreeMap<LabId, usize>, is_own_tier_unknown: bool },
    Shutdown,
}

pub enum Output<R> {
    Send(Transmit),
    Respond {
        responder: R,
        response: Response,
        /// When the core received the request.
        received_at: Timestamp,
    },
    /// Its result is an [`Input::WriteFinished`].
    WriteLog(WriteBatch),
    /// As [`Self::WriteLog`], for a checkpoint or a packed segment, which must not delay the log.
    WriteInBackground(WriteBatch),
    /// Its result is an [`Input::ReadFinished`].
    Read(DiskRead),
    /// Close every link that the node sends on.
    CloseLinks,
    MembershipChanged,
    PossibleLoss,
}

/// What the driver does once it has handled all output.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Pass the first write that finishes by `deadline` to [`Node::handle_awaited_write`](crate::Node::handle_awaited_write),
    /// and leave all other input queued. Then poll again.
    DiskWrite { deadline: Timestamp },
    /// Let input accumulate until `start_at`, and then run an iteration even if there is none.
    Backlog { start_at: Timestamp },
    /// Let input accumulate until `not_before`, and then run an iteration at the first input or at `deadline`.
    Input { not_before: Option<Timestamp>, deadline: Timestamp },
    /// The shutdown has finished. Send the queued frames, close the log and end the process.
    Exit,
}

/// Cumulative measurements of the machine. The node reads each of them at most ten times per second.
pub trait Meters {
    /// Returns the mean idle time of the usable cores, or `None` if the system does not report it.
    fn read_idle_time(&self) -> Option<Duration>;

    /// Returns the time for which the event loop has waited for a core.
    fn read_cpu_wait(&self) -> Duration;

    /// Returns the bytes that the node has sent and received.
    fn count_network_bytes(&self) -> u64;
}
