//! Encodes a large commit once for all its recipients.

use std::sync::Arc;

use jesper_net::{EncodedMessage, NetError};
use jesper_protocol::{PeerMessage, ShardMessage};
use jesper_types::{Commit, encode};

/// The last commit that was sent, with the encoding of its message's other fields, and the frame.
#[derive(Default)]
pub struct SharedCommit(Option<(Arc<Commit>, Vec<u8>, EncodedMessage)>);

impl SharedCommit {
    /// Returns `None` unless `message` is a large commit.
    pub fn encode_message(&mut self, message: &PeerMessage) -> Result<Option<&EncodedMessage>, NetError> {
        let (commit, fields) = match message {
            PeerMessage::Shard(id, ShardMessage::Append { commit, certificate }) if message.is_bulk() => {
                (commit, encode(&(id, certificate)))
            }
            _ => return Ok(None),
        };
        if !self
            .0
            .as_ref()
            .is_some_and(|(last, last_fields, _)| Arc::ptr_eq(last, commit) && *last_fields == fields)
        {
            self.0 = Some((commit.clone(), fields, EncodedMessage::new(message)?));
        }
        Ok(self.0.as_ref().map(|(.., frame)| frame))
    }
}
