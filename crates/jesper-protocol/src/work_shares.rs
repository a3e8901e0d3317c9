//! Charges the work that input causes to its sender's lab, and gives each lab the same share of every flush.
//!
//! The node's admission control knows only the size of an input. This module measures what handling it took: ledger
//! operations, signature checks and replies. Work past a share is a debt that later flushes repay.

use jesper_types::{
    LabId,
    sabotage::{Rule, is_enforced},
    wire::{Refusal, Response},
};

use crate::{MILLISECOND, context::Context, message::PeerMessage};

/// Twice a share of the admission control, so input that costs what its size suggests rarely waits here.
const SHARE_US: u64 = 16 * MILLISECOND;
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
    current: Option<Account>,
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

    pub fn finish_flush(&mut self) {
        self.spent_us.retain(|_, spent_us| {
            *spent_us = spent_us.saturating_sub(SHARE_US);
            *spent_us > 0
        });
    }
}

impl Context {
    pub fn get_total_work_us(&self) -> u64 {
        self.ledger.get_total_work_us() + self.work_shares.protocol_total_us
    }

    /// Charges all further work to `account`. Returns the previous account, which the caller restores.
    pub fn switch_account(&mut self, account: Option<Account>) -> Option<Account> {
        let total_us = self.get_total_work_us();
        let shares = &mut self.work_shares;
        let work_us = total_us - std::mem::replace(&mut shares.start_total_us, total_us);
        if let Some(previous) = shares.current.filter(|_| work_us > 0) {
            *shares.spent_us.entry(previous).or_default() += work_us;
        }
        std::mem::replace(&mut shares.current, account)
    }

    /// Returns whether `account` may start another step in this flush. The last one may exceed the share.
    pub fn has_work_share(&self, account: Account) -> bool {
        let shares = &self.work_shares;
        let running_us = if shares.current == Some(account) {
            self.get_total_work_us() - shares.start_total_us
        } else {
            0
        };
        running_us + shares.spent_us.get(&account).unwrap_or(&0) < SHARE_US || !is_enforced(Rule::WorkShares)
    }
}

pub(crate) fn get_encoded_length(value: &impl borsh::BorshSerialize) -> u64 {
    borsh::object_length(value).expect("counting bytes cannot fail") as u64
}
