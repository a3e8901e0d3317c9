//! The messages by which the signers of a [`ReceiptSet`] with a late receipt confirm that they still hold the commit.

use jesper_types::*;

use super::{LocalShard, receipt_set::ReceiptSet};
use crate::{
    context::Context,
    message::{ReceiptConfirmation, ShardMessage},
};

/// A member's nonce changes when it opens the shard other than from its parent, and when it answers a replica's
/// comparison. A receipt is timely if the writer knew its nonce when it signed the head.
#[derive(Clone, Copy)]
pub(super) struct ComparisonNonces {
    pub own: u64,
    /// The last one received from each replica.
    pub replicas: [Option<u64>; REPLICA_COUNT],
}

/// The nonces of a sealed shard, with the replicas to which they belong.
pub(crate) struct ParentNonces(ComparisonNonces, [Member; REPLICA_COUNT]);

impl LocalShard {
    pub fn get_parent_nonces(&self) -> ParentNonces {
        ParentNonces(self.comparison_nonces, self.descriptor().replicas)
    }

    /// A seal is neither a restart nor a comparison, so the first commit after it needs no confirmation.
    pub fn inherit_nonces(&mut self, ParentNonces(nonces, members): &ParentNonces) {
        let find_nonce = |member| nonces.replicas[members.iter().position(|other| *other == member)?];
        self.comparison_nonces =
            ComparisonNonces { own: nonces.own, replicas: self.descriptor().replicas.map(find_nonce) };
    }

    pub(super) fn record_comparison_nonce(&mut self, from: NodeId, nonce: u64) {
        if let Some(index) = self.find_node_index(&from) {
            self.comparison_nonces.replicas[index] = Some(nonce);
        }
    }

    /// Only a receipt of this process shows that the commit is on its present disk.
    pub(super) fn handle_confirmation_request(
        &self,
        context: &mut Context,
        from: NodeId,
        request: ReceiptConfirmation,
    ) {
        if let Some((counter, _)) = self.tail.last_receipt
            && counter.term == request.counter.term
            && counter >= request.counter
        {
            self.send_message(context, from, ShardMessage::ConfirmReceipt(request));
        }
    }

    pub(super) fn handle_receipt_confirmation(
        &mut self,
        context: &mut Context,
        from: NodeId,
        ReceiptConfirmation { counter, signer_mask }: ReceiptConfirmation,
    ) {
        let Some(index) = self.find_node_index(&from) else { return };
        let receipts = match self.role.as_writer_mut() {
            Some(writer) => writer.pipeline.find_receipts(counter),
            None => self.tail.reported_receipts.as_mut().and_then(|reported| reported.find_receipts(counter)),
        };
        if let Some(receipts) = receipts {
            receipts.add_confirmation(index as u8, signer_mask);
            self.certify_reported_receipts(context);
        }
    }
}

pub(super) fn request_receipt_confirmations(
    context: &mut Context,
    shard: &Shard,
    counter: Counter,
    receipts: &mut ReceiptSet,
    required_count: usize,
) {
    let Some((signer_mask, member_indexes)) = receipts.poll_requests(required_count) else { return };
    let request = ShardMessage::RequestReceiptConfirmation(ReceiptConfirmation { counter, signer_mask });
    for index in member_indexes {
        let node = shard.descriptor.replicas[usize::from(index)].node;
        context.send_shard_message(node, shard.id, request.clone());
    }
}
