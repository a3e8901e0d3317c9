//! Certifies the last head from the receipts in the replicas' reports, when the writer sends no certificate.

use std::sync::Arc;

use jesper_types::{CertifiedHead, QUORUM_SIZE, ReceiptPayload};

use super::LocalShard;
use crate::context::Context;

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
            let report = if *member == context.me { &own_report } else { self.get_report(member)? };
            let receipt = report.last_receipt.as_ref().filter(|receipt| receipt.member_index == index)?;
            (report.last_head.as_ref() == Some(head)).then_some((*member, receipt))
        });
        let mut receipts: Vec<_> = reports.collect();
        if receipts.len() >= QUORUM_SIZE {
            let head_hash = head.compute_hash();
            receipts.retain(|&(member, receipt)| {
                context
                    .verifier
                    .verify_detached(
                        &member.node.key,
                        &ReceiptPayload { head_hash, member },
                        &receipt.signature,
                    )
                    .is_ok()
            });
            let receipts = receipts.into_iter().map(|(_, receipt)| receipt.clone()).collect();
            self.accept_certificate(context, &Arc::new(CertifiedHead { head: head.clone(), receipts }));
        }
    }
}
