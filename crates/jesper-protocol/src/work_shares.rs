//! Charges the work that input causes to its sender's lab, and gives each lab the same share of every flush.
//!
//! The node's admission control knows only the size of an input. This module measures what handling it took: ledger
//! operations, signature checks, replies and log bytes.
//! Work past a share is a debt that later flushes repay.

use jesper_store::Ledger;
use jesper_types::{
    LabId,
    fault_injection::{Rule, is_enforced},
    wire::{Refusal, Response},
};

use crate::{MILLISECOND, context::Context, message::PeerMessage};

/// Twice a share of the admission control, so input that costs what its size suggests rarely waits here.
const SHARE_US: u64 = 16 * MILLISECOND;
/// The log bytes that one account may add to a disk write. A stored header can be 200 times as large as its mutation.
const SHARE_BYTES: u64 = 64 << 20;
const ENCODED_BYTES_PER_US: u64 = 400;
/// The delay of the next flush while work is unfinished.
pub(crate) const CONTINUATION_DELAY: u64 = MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Account {
    pub lab: LabId,
    pub class: WorkClass,
}

/// Each class has its own share, so a lab's reads do not delay the receipts that other owners need from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum WorkClass {
    Read,
    /// Requests other than reads, votes and writes.
    Request,
    /// Commits, and the messages that must not overtake them.
    Replication,
    Gossip,
}

#[derive(Default)]
pub(crate) struct WorkShares {
    spent_us: foldhash::HashMap<Account, u64>,
    appended_bytes: foldhash::HashMap<Account, u64>,
    /// The end of the log when `appended_bytes` was last cleared.
    renewal_position: u64,
    current: Option<Account>,
    /// The end of the log when `current` was set.
    start_position: u64,
    /// The total work when `current` was set.
    start_total_us: u64,
    /// The total work outside the ledger.
    protocol_total_us: u64,
}

impl WorkShares {
    pub fn get_charged_lab(&self) -> Option<LabId> {
        self.current.map(|account| account.lab)
    }

    pub fn add_work(&mut self, work_us: u64) {
        self.protocol_total_us += work_us;
    }

    pub fn add_cached_record(&mut self, value_size: u32) {
        self.add_work(1 + u64::from(value_size) / ENCODED_BYTES_PER_US);
    }

    /// Charges for a message whose size depends on the node's state. The ledger measures those with records.
    pub fn add_message(&mut self, message: &PeerMessage) {
        if matches!(message, PeerMessage::Gossip(_) | PeerMessage::Lineage(_)) {
            self.add_work(get_encoded_length(message) / ENCODED_BYTES_PER_US);
        }
    }

    /// As [`Self::add_message`].
    pub fn add_response(&mut self, response: &Response) {
        use Response::*;
        if matches!(
            response,
            Routes(_) | Membership(_) | Evidence(_) | Status(_) | Refused(Refusal::Moved(_))
        ) {
            self.add_work(get_encoded_length(response) / ENCODED_BYTES_PER_US);
        }
    }

    /// An account has at most two shares of log bytes in memory, however slow the disk is.
    pub fn finish_flush(&mut self, ledger: &Ledger) {
        if ledger.durable_position() >= self.renewal_position {
            self.renewal_position = ledger.appended_position();
            self.appended_bytes.clear();
        }
        self.spent_us.retain(|_, spent_us| {
            *spent_us = spent_us.saturating_sub(SHARE_US);
            *spent_us > 0
        });
    }
}

impl Context {
    pub fn get_total_work_us(&self) -> u64 {
        self.ledger.get_total_work_us() + self.budgets.work_shares.protocol_total_us
    }

    /// Charges all further work to `account`. Returns the previous account, which the caller restores.
    pub fn switch_account(&mut self, account: Option<Account>) -> Option<Account> {
        let total_us = self.get_total_work_us();
        let shares = &mut self.budgets.work_shares;
        let work_us = total_us - std::mem::replace(&mut shares.start_total_us, total_us);
        if let Some(previous) = shares.current.filter(|_| work_us > 0) {
            *shares.spent_us.entry(previous).or_default() += work_us;
        }
        let position = self.ledger.appended_position();
        let byte_count = position - std::mem::replace(&mut shares.start_position, position);
        if let Some(previous) = shares.current.filter(|_| byte_count > 0) {
            *shares.appended_bytes.entry(previous).or_default() += byte_count;
        }
        std::mem::replace(&mut shares.current, account)
    }

    /// Returns whether `account` may start another step in this flush. The last one may exceed the share.
    pub fn has_work_share(&self, account: Account) -> bool {
        let shares = &self.budgets.work_shares;
        let running_us = if shares.current == Some(account) {
            self.get_total_work_us() - shares.start_total_us
        } else {
            0
        };
        running_us + shares.spent_us.get(&account).unwrap_or(&0) < SHARE_US
            && shares.appended_bytes.get(&account) < Some(&SHARE_BYTES)
            || !is_enforced(Rule::WorkShares)
    }
}

pub(crate) fn get_encoded_length(value: &impl borsh::BorshSerialize) -> u64 {
    borsh::object_length(value).expect("counting bytes cannot fail") as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use jesper_store::{MemoryDisk, StoreConfig};
    use jesper_types::{GeneratedPool, PoolSettings};

    use super::*;

    #[test]
    fn account_past_its_log_bytes_waits_for_the_disk_and_delays_no_other_lab() {
        let GeneratedPool { labs, membership, .. } = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let ledger = Ledger::format(Arc::new(MemoryDisk::new(1)), StoreConfig::default(), 0).unwrap();
        let mut context = Context::new(
            labs[0].get_node(0),
            labs[0].node_keys[0].clone(),
            Arc::new(membership),
            ledger,
            [0; 32],
            0,
        );
        let [sender, other] =
            [1, 2].map(|index| Account { lab: labs[index].id, class: WorkClass::Replication });
        for byte_count in [1, SHARE_BYTES as usize] {
            context.switch_account(Some(sender));
            context.ledger.append_to_archive(&vec![0; byte_count]);
            context.switch_account(None);
            (0..10).for_each(|_| context.budgets.work_shares.finish_flush(&context.ledger));
        }
        assert_eq!([sender, other].map(|account| context.has_work_share(account)), [false, true]);

        let batch = context.ledger.take_write_batch().unwrap();
        context.ledger.finish_write_batch(batch.execute()).unwrap();
        context.budgets.work_shares.finish_flush(&context.ledger);
        assert!(context.has_work_share(sender));
    }
}
