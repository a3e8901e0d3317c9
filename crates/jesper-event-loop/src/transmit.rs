//! Selects each message's lane, and encodes a large commit once for all its recipients.

use std::sync::Arc;

use jesper_net::{EncodedMessage, Lane, NetError};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Commit, NodeId, encode};

/// A message for the send queue of one link. Pass a failure to [`Node::handle_send_error`](crate::Node::handle_send_error).
pub struct Transmit {
    pub to: NodeId,
    pub lane: Lane,
    pub message: PeerMessage,
    /// The frame of `message`, if several links share it.
    pub shared_frame: Option<EncodedMessage>,
}

/// Holds the last large commit that was sent, with the encoding of its message's other fields, and the frame.
#[derive(Default)]
pub(crate) struct TransmitBuilder(Option<(Arc<Commit>, Vec<u8>, EncodedMessage)>);

pub fn select_lane(message: &PeerMessage) -> Lane {
    if message.is_bulk() { Lane::Bulk } else { Lane::Control }
}

impl TransmitBuilder {
    pub fn build_transmit(&mut self, to: NodeId, message: PeerMessage) -> Result<Transmit, NetError> {
        let lane = select_lane(&message);
        let shared_frame = if lane == Lane::Bulk { self.encode_commit(&message)? } else { None };
        Ok(Transmit { to, lane, message, shared_frame })
    }

    /// Returns `None` unless `message` is a commit.
    fn encode_commit(&mut self, message: &PeerMessage) -> Result<Option<EncodedMessage>, NetError> {
        let PeerMessage::Shard(id, ShardMessage::Append { commit, certificate, sync_delays }) = message
        else {
            return Ok(None);
        };
        let fields = encode(&(id, certificate, sync_delays));
        if !self
            .0
            .as_ref()
            .is_some_and(|(last, last_fields, _)| Arc::ptr_eq(last, commit) && *last_fields == fields)
        {
            self.0 = Some((commit.clone(), fields, EncodedMessage::new(message)?));
        }
        Ok(self.0.as_ref().map(|(.., frame)| frame.clone()))
    }
}
