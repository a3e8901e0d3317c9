//! Selects the receipts for one head that may form its certificate.
//!
//! A replica that returns from a backup regains a receipted commit only from a peer that holds it at their comparison.
//! A receipt is *late* if its signer may have answered a comparison after the head was signed. Another signer may then
//! have lost the commit, so all of them must confirm that they hold it, after the last receipt has arrived.

use jesper_types::{
    Receipt, WRITER_INDEX,
    fault_injection::{Rule, is_enforced},
};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReceiptKind {
    /// This process has signed the receipt, so it holds the commit.
    Own,
    Timely,
    Late,
}

/// Each mask has one bit per member index.
#[derive(Default)]
pub(super) struct ReceiptSet {
    entries: Vec<Entry>,
    /// The `signer_mask` of the last requests for confirmations.
    requested_mask: u8,
}

struct Entry {
    receipt: Receipt,
    kind: ReceiptKind,
    /// The signers whose receipts preceded this signer's confirmation.
    confirmed_mask: u8,
}

impl ReceiptSet {
    /// `receipt.member_index` must be at most [`WRITER_INDEX`].
    pub fn add_receipt(&mut self, receipt: Receipt, kind: ReceiptKind) {
        if self.has_signer(receipt.member_index) {
            return;
        }
        // The own receipt goes first, because it needs no verification.
        let (index, confirmed_mask) =
            if kind == ReceiptKind::Own { (0, u8::MAX) } else { (self.entries.len(), 0) };
        self.entries.insert(index, Entry { receipt, kind, confirmed_mask });
    }

    pub fn remove_receipt(&mut self, member_index: u8) {
        self.entries.retain(|entry| entry.receipt.member_index != member_index);
    }

    pub fn has_signer(&self, member_index: u8) -> bool {
        self.entries.iter().any(|entry| entry.receipt.member_index == member_index)
    }

    pub fn add_confirmation(&mut self, member_index: u8, signer_mask: u8) {
        for entry in self.entries.iter_mut().filter(|entry| entry.receipt.member_index == member_index) {
            entry.confirmed_mask |= signer_mask;
        }
    }

    /// Returns `required_count` receipts of which none is late, or whose signers have all confirmed them.
    pub fn find_quorum(&self, required_count: usize) -> Option<impl Iterator<Item = &Receipt>> {
        if self.entries.len() < required_count {
            return None;
        }
        let is_timely =
            |entry: &&Entry| entry.kind != ReceiptKind::Late || !is_enforced(Rule::ConfirmLateReceipts);
        let timely_mask = compute_mask(self.entries.iter().filter(is_timely).take(required_count));
        let confirmed_masks = (0..2 << WRITER_INDEX).filter(|&mask| {
            compute_mask(self.entries.iter().filter(|entry| entry.has_confirmed(mask))) & mask == mask
        });
        let mask = std::iter::once(timely_mask)
            .chain(confirmed_masks)
            .find(|mask| mask.count_ones() as usize == required_count)?;
        let receipts = self.entries.iter().map(|entry| &entry.receipt);
        Some(receipts.filter(move |receipt| mask >> receipt.member_index & 1 == 1))
    }

    /// If a quorum lacks only confirmations, returns the `signer_mask` to confirm and the member indexes to ask.
    /// It does so once per set of signers.
    pub fn poll_requests(&mut self, required_count: usize) -> Option<(u8, Vec<u8>)> {
        let mask = compute_mask(self.entries.iter());
        if self.entries.len() < required_count || std::mem::replace(&mut self.requested_mask, mask) == mask {
            return None;
        }
        let unconfirmed = self.entries.iter().filter(|entry| !entry.has_confirmed(mask));
        Some((mask, unconfirmed.map(|entry| entry.receipt.member_index).collect()))
    }

    /// Makes [`Self::poll_requests`] repeat the unanswered requests.
    pub fn reset_requests(&mut self) {
        self.requested_mask = 0;
    }
}

impl Entry {
    fn has_confirmed(&self, signer_mask: u8) -> bool {
        self.confirmed_mask & signer_mask == signer_mask
    }
}

fn compute_mask<'a>(entries: impl Iterator<Item = &'a Entry>) -> u8 {
    entries.fold(0, |mask, entry| mask | 1 << entry.receipt.member_index)
}

#[cfg(test)]
mod tests {
    use jesper_types::QUORUM_SIZE;

    use super::{ReceiptKind::*, *};
    use crate::shard::test_values::SIGNATURE;

    fn add_receipts(set: &mut ReceiptSet, kinds: &[(u8, ReceiptKind)]) {
        for &(member_index, kind) in kinds {
            set.add_receipt(Receipt { member_index, signature: SIGNATURE }, kind);
        }
    }

    fn create_set_with_late_receipt() -> ReceiptSet {
        let mut set = ReceiptSet::default();
        add_receipts(&mut set, &[(0, Timely), (1, Timely), (2, Late), (WRITER_INDEX, Own)]);
        set
    }

    fn find_signers(set: &ReceiptSet) -> Option<Vec<u8>> {
        Some(set.find_quorum(QUORUM_SIZE)?.map(|receipt| receipt.member_index).collect())
    }

    #[test]
    fn timely_receipts_need_no_confirmation() {
        let mut set = create_set_with_late_receipt();
        assert_eq!(find_signers(&set), None);
        add_receipts(&mut set, &[(3, Timely)]);
        assert_eq!(find_signers(&set), Some(vec![WRITER_INDEX, 0, 1, 3]));
    }

    #[test]
    fn confirmation_counts_only_for_the_receipts_that_preceded_it() {
        let mut set = create_set_with_late_receipt();
        assert_eq!(set.poll_requests(QUORUM_SIZE), Some((0b10_0111, vec![0, 1, 2])));
        assert_eq!(set.poll_requests(QUORUM_SIZE), None);
        (1..3).for_each(|index| set.add_confirmation(index, 0b10_0111));
        add_receipts(&mut set, &[(3, Late)]);
        assert_eq!(set.poll_requests(QUORUM_SIZE), Some((0b10_1111, vec![0, 1, 2, 3])));
        for index in [3, 2, 1] {
            assert_eq!(find_signers(&set), None);
            set.add_confirmation(index, 0b10_1111);
        }
        assert_eq!(find_signers(&set), Some(vec![WRITER_INDEX, 1, 2, 3]));
    }

    #[test]
    fn further_receipt_invalidates_no_confirmation() {
        let mut set = create_set_with_late_receipt();
        add_receipts(&mut set, &[(4, Late)]);
        (0..3).for_each(|index| set.add_confirmation(index, 0b10_0111));
        assert_eq!(find_signers(&set), Some(vec![WRITER_INDEX, 0, 1, 2]));
    }
}
