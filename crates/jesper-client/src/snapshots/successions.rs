//! The successions that a snapshot stores once, in its index, instead of in the lineage of each page.

use std::collections::HashMap;
use std::sync::Arc;

use jesper_types::{ShardId, Succession};

use crate::PageProof;

#[derive(Default)]
pub(super) struct SharedSuccessions {
    /// Parents first.
    pub successions: Vec<Arc<Succession>>,
    indexes_by_parent: HashMap<ShardId, usize>,
}

impl SharedSuccessions {
    /// Takes the whole lineage of `page`, except that a second seal of a shard stays there with its descendants.
    pub fn take_lineage(&mut self, page: &mut PageProof) {
        let shared = page.lineage.iter().take_while(|&succession| {
            let index = *self.indexes_by_parent.entry(succession.parent()).or_insert_with(|| {
                self.successions.push(succession.clone());
                self.successions.len() - 1
            });
            self.successions[index] == *succession
        });
        let shared_count = shared.count();
        page.lineage = page.lineage.split_off(shared_count);
    }
}
