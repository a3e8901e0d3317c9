//! Connects the distribution of large values to the core's requests, messages and output.

use std::sync::Arc;

use jesper_types::{
    wire::{LARGE_VALUE_BYTES, Refusal, UploadStatus, WriteRequest},
    *,
};

use super::Core;
use crate::{
    context::Output,
    distribution::{HeldWrites, PieceStore},
    distribution_message::DistributionMessage,
    message::{PeerMessage, ShardMessage},
};

const TICK_INTERVAL: u64 = 100 * crate::MILLISECOND;

pub(super) struct LargeValues {
    pub held_writes: HeldWrites,
    piece_store: PieceStore,
    ticked_at: Timestamp,
}

impl LargeValues {
    pub fn new(me: NodeId, wall_time: Timestamp) -> Self {
        // A later process then starts with higher ids, and so frees the pieces of this one.
        Self {
            held_writes: HeldWrites::new(me, wall_time / 2),
            piece_store: PieceStore::new(me),
            ticked_at: 0,
        }
    }

    pub fn get_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        let deadline =
            self.held_writes.get_deadline(now).unwrap_or(Timestamp::MAX).min(self.ticked_at + TICK_INTERVAL);
        self.held_writes.has_writes().then_some(deadline)
    }
}

impl Core {
    /// Limits what this node sends as a relay of other labs' values.
    pub fn set_relay_bytes_per_second(&mut self, byte_rate: u64) {
        self.large_values.piece_store.relay_bytes_per_second = byte_rate;
    }

    /// Returns the bytes that this node has sent as a relay.
    pub fn count_relayed_bytes(&self) -> u64 {
        self.large_values.piece_store.relayed_byte_count
    }

    /// Returns the authorized `write`, unless its value is distributed first.
    pub(super) fn hold_large_write(
        &mut self,
        token: u64,
        principal: &Principal,
        write: WriteRequest,
    ) -> Result<Option<WriteRequest>, Refusal> {
        let held_writes = &mut self.large_values.held_writes;
        if let Operation::Put { value, .. } = &write.operation
            && value.len() >= LARGE_VALUE_BYTES
            && !held_writes.contains_token(token)
            && !self.context.is_stopping
            && let Some(local) =
                self.shards.get(&write.shard).filter(|local| local.get_writer_term().is_some())
            && local.descriptor().owner == principal.lab()
        {
            let (value, replicas) = (value.clone(), local.descriptor().replicas.map(|replica| replica.node));
            return held_writes.hold_write(self.context.now, (token, *principal, write), value, replicas);
        }
        Ok(Some(write))
    }

    pub(super) fn poll_upload_status(
        &mut self,
        principal: &Principal,
        uploader_id: u64,
    ) -> Result<UploadStatus, Refusal> {
        if principal.lab() != self.context.me.node.lab {
            return Err(Refusal::PermissionDenied("only the node's own lab can upload to it".into()));
        }
        Ok(self.large_values.held_writes.poll_upload_status(self.context.now, uploader_id))
    }

    /// Returns the ordinary message of a commit whose values it has restored. It must see each message before any
    /// is deferred, because a later announcement frees the commit's pieces.
    pub(super) fn handle_distribution_message(
        &mut self,
        now: Timestamp,
        from: NodeId,
        message: DistributionMessage,
    ) -> Option<PeerMessage> {
        let LargeValues { held_writes, piece_store, .. } = &mut self.large_values;
        self.context.now = now;
        match message {
            DistributionMessage::Append { shard, commit, certificate, references } => {
                let Some(commit) =
                    piece_store.restore_values(from, Arc::unwrap_or_clone(commit), &references)
                else {
                    return certificate
                        .map(|notice| PeerMessage::Shard(shard, ShardMessage::Certificate(notice)));
                };
                return Some(PeerMessage::Shard(
                    shard,
                    ShardMessage::Append {
                        commit: commit.into(),
                        certificate,
                        sync_delays: Default::default(),
                    },
                ));
            }
            _ if message.is_reply() => held_writes.sender.handle_reply(now, from, &message),
            _ => piece_store.handle_message(&self.context, from, message),
        }
        None
    }

    /// Sends what is due, and passes the distributed writes to their shards.
    pub(super) fn advance_large_values(&mut self) {
        let (LargeValues { held_writes, piece_store, ticked_at }, context) =
            (&mut self.large_values, &mut self.context);
        let (mut released, mut is_stalled) = (Vec::new(), false);
        let elapsed = (context.now - *ticked_at).min(2 * TICK_INTERVAL);
        if context.poll_interval(ticked_at, TICK_INTERVAL) {
            piece_store.handle_tick(context.now, elapsed);
            is_stalled = held_writes.sender.handle_tick(context.now, |node| context.is_down(node));
        }
        if held_writes.has_writes() {
            released = held_writes.release_orphaned_writes(|id| {
                !(context.is_stopping || is_stalled)
                    && self.shards.get(id).is_some_and(|local| local.get_writer_term().is_some())
            });
            released.extend(held_writes.advance_writes(context.now, |node| context.is_down(node)));
        }
        held_writes.sender.finished.clear();
        held_writes.sender.suspects.drain(..).for_each(|node| context.probe_node(node));
        for (node, message) in held_writes.sender.outbox.drain(..).chain(piece_store.outbox.drain(..)) {
            context.send_message(node, PeerMessage::Distribution(message));
        }
        for (token, principal, write) in released {
            if self.large_values.held_writes.has_ample_space(token)
                && let Some(local) = self.shards.get_mut(&write.shard)
            {
                local.record_ample_space(self.context.now);
            }
            self.handle_request(self.context.now, token, &principal, wire::Request::Write(write));
        }
    }

    /// Removes the distributed values from a commit, and notes the replies to large writes.
    pub(super) fn filter_output(&mut self, output: Output) -> Output {
        let held_writes = &mut self.large_values.held_writes;
        match &output {
            _ if !held_writes.has_writes() => {}
            Output::Reply(token, _) => held_writes.record_reply(*token),
            Output::Send(
                node,
                PeerMessage::Shard(shard, ShardMessage::Append { commit, certificate, .. }),
            ) => {
                if let Some((commit, references)) = held_writes.remove_values(*node, commit) {
                    let (shard, commit, certificate) = (*shard, Arc::new(commit), certificate.clone());
                    let message = DistributionMessage::Append { shard, commit, certificate, references };
                    return Output::Send(*node, PeerMessage::Distribution(message));
                }
            }
            Output::Send(..) => {}
        }
        output
    }
}
