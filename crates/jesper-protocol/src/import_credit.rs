//! The time that all pages which this node has imported add to the timeouts of its sources. Transfers of other shards
//! count too, because they compete for this node's CPU and links.

use jesper_store::TransferPage;
use jesper_types::Limits;

use crate::SECOND;

/// The credit for each record or head of an index.
const TIME_PER_INDEX_ITEM: u64 = 25;
/// The credit for values is their time at `repair_bytes_per_second` over this.
const VALUE_RATE_DIVISOR: u64 = 64;

#[derive(Default)]
pub(crate) struct ImportCredit {
    pub index: u64,
    pub values: u64,
}

impl ImportCredit {
    pub fn add_page(&mut self, page: &TransferPage, is_index: bool, limits: &Limits) {
        if is_index {
            self.index += (page.items.len() + page.head_hashes.len() + page.term_heads.len()) as u64
                * TIME_PER_INDEX_ITEM;
        } else {
            let time =
                page.byte_count() as u64 * VALUE_RATE_DIVISOR * SECOND / limits.repair_bytes_per_second;
            self.values = self.values.wrapping_add(time);
        }
    }

    pub fn get_total(&self, is_index: bool) -> u64 {
        if is_index { self.index } else { self.values }
    }
}
