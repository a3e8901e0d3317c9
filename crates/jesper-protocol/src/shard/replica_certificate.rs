//! Certifies the last head from the receipts in the replicas' reports, when the writer sends no certificate.

use std::sync::Arc;

use jesper_types::{CertifiedHead, Counter, Head, QUORUM_SIZE, ReceiptPayload, Signed};

use super::{
    LocalShard,
    receipt_confirmation::request_receipt_confirmations,
    receipt_set::{ReceiptKind, ReceiptSet},
};
use crate::context::Context;

/// The verified receipts for `head` that await their confirmations.
pub(super) struct ReportedReceipts {
    pub head: Signed<Head>,
    receipts: ReceiptSet,
}

impl ReportedReceipts {
    pub fn find_receipts(&mut self, counter: Counter) -> Option<&mut ReceiptSet> {
        (self.head.counter == counter).then_some(&mut self.receipts)
    }
}

impl LocalShard {
    pub(super) fn certify_without_writer(&mut self, context: &mut Context) {
        let Some(head) = self.get_state(context).last_head().filter(|_| !self.role.is_writer()) else {
            return;
        };
        if Some(head.counter) <= self.get_certified_counter(context) {
            return;
        }
        let own_report = self.build_report(context);
        let reports = self.descriptor().replicas.iter().zip(0..).filter_map(|(member, index)| {
            let report = if *member == context.me { &own_report } else { self.reports.get(member)? };
            let receipt = report.last_receipt.as_ref().filter(|receipt| receipt.member_index == index)?;
            (report.last_head.as_ref() == Some(head)).then(|| (*member, receipt.clone()))
        });
        let receipts: Vec<_> = reports.collect();
        if receipts.len() < QUORUM_SIZE {
            return;
        }
        self.tail.reported_receipts.take_if(|reported| reported.head != *head);
        let reported = self.tail.reported_receipts.get_or_insert_with(|| {
            Box::new(ReportedReceipts { head: head.clone(), receipts: ReceiptSet::default() })
        });
        let head_hash = head.compute_hash();
        for (member, receipt) in receipts {
            let payload = ReceiptPayload { head_hash, member };
            if !reported.receipts.has_signer(receipt.member_index)
                && context.verifier.verify_detached(&member.node.key, &payload, &receipt.signature).is_ok()
            {
                let kind = if member == context.me { ReceiptKind::Own } else { ReceiptKind::Late };
                reported.receipts.add_receipt(receipt, kind);
            }
        }
        reported.receipts.reset_requests();
        self.certify_reported_receipts(context);
    }

    /// Accepts the certificate if the signers have confirmed their receipts, and otherwise asks them to.
    pub(super) fn certify_reported_receipts(&mut self, context: &mut Context) {
        let Some(ReportedReceipts { head, receipts }) = self.tail.reported_receipts.as_deref_mut() else {
            return;
        };
        let Some(mut quorum) =
            receipts.find_quorum(QUORUM_SIZE).map(|quorum| Vec::from_iter(quorum.cloned()))
        else {
            return request_receipt_confirmations(context, &self.shard, head.counter, receipts, QUORUM_SIZE);
        };
        quorum.sort_unstable_by_key(|receipt| receipt.member_index);
        let certified = Arc::new(CertifiedHead { head: head.clone(), receipts: quorum });
        self.tail.reported_receipts = None;
        self.accept_certificate(context, &certified);
    }
}
