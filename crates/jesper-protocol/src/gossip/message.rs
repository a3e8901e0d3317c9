//! Sends gossip messages, in batches of bounded size.

use borsh::BorshSerialize;
use jesper_types::{MembershipUpdate, NodeId, hash_object};

use crate::{context::Context, gossip_message::GossipMessage, message::PeerMessage};

/// A list is split into messages of about this size.
const MAX_BATCH_BYTES: usize = 512 << 10;

pub(super) fn compute_checksum(value: &impl BorshSerialize) -> u64 {
    u64::from_le_bytes(hash_object("jesper.gossip-checksum", value).as_chunks().0[0])
}

pub(super) fn send_message(context: &mut Context, to: NodeId, message: GossipMessage) {
    context.send_message(to, PeerMessage::Gossip(message));
}

/// Sends `items` to each of `recipients` in messages of bounded size, and nothing if there is no item.
pub(super) fn send_batches<T: BorshSerialize + Clone>(
    context: &mut Context,
    recipients: impl IntoIterator<Item = NodeId> + Clone,
    mut items: &[T],
    create_message: fn(Vec<T>) -> GossipMessage,
) {
    while !items.is_empty() {
        let (batch, remainder) = items.split_at(count_fitting_items(items, MAX_BATCH_BYTES));
        for recipient in recipients.clone() {
            send_message(context, recipient, create_message(batch.to_vec()));
        }
        items = remainder;
    }
}

/// Sends `updates` in order. No message mixes levels, so a node of an earlier one still learns of an activation.
pub(crate) fn send_updates(
    context: &mut Context,
    recipients: impl IntoIterator<Item = NodeId> + Clone,
    updates: &[MembershipUpdate],
) {
    for updates in updates.chunk_by(|first, second| first.get_level() == second.get_level()) {
        send_batches(context, recipients.clone(), updates, GossipMessage::Membership);
    }
}

/// Returns the length of the shortest prefix of `items` whose encoding reaches `max_bytes`, or of all items.
pub(super) fn count_fitting_items<T: BorshSerialize>(items: &[T], max_bytes: usize) -> usize {
    let mut byte_count = 0;
    let last_index = items.iter().position(|item| {
        byte_count += borsh::object_length(item).unwrap_or(max_bytes);
        byte_count >= max_bytes
    });
    last_index.map_or(items.len(), |index| index + 1)
}
