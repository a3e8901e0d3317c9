//! Limits how many whole shards a node copies from one source at once. A group's shards all move together, and their
//! pages would otherwise wait in the source's send queue until each fetch has timed out and been repeated.

use std::collections::BTreeMap;

use jesper_types::{NodeId, ShardId, Timestamp};

use crate::{SECOND, timer::has_elapsed};

const MAX_COPIES_PER_SOURCE: usize = 2;
pub(crate) const PAGE_TIMEOUT: u64 = 10 * SECOND;

/// The source of each running copy, and the time of its last request.
#[derive(Default)]
pub(crate) struct CopyWindow(BTreeMap<ShardId, (NodeId, Timestamp)>);

impl CopyWindow {
    pub fn record_request(&mut self, now: Timestamp, shard: ShardId, source: NodeId) {
        self.0.insert(shard, (source, now));
    }

    pub fn end_copy(&mut self, shard: &ShardId) {
        self.0.remove(shard);
    }

    pub fn can_start_copy(&mut self, now: Timestamp, source: &NodeId) -> bool {
        // A shard can be closed during its copy.
        self.0.retain(|_, (_, requested_at)| !has_elapsed(now, *requested_at, PAGE_TIMEOUT));
        self.0.values().filter(|(node, _)| node == source).count() < MAX_COPIES_PER_SOURCE
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    #[test]
    fn a_source_gets_a_third_copy_only_after_one_has_ended_or_timed_out() {
        let [source, other] = [1, 2].map(|byte| NodeId { lab: LabId::default(), key: PublicKey([byte; 32]) });
        let (shards, mut window) = ([1, 2].map(|byte| ShardId([byte; 32])), CopyWindow::default());
        shards.iter().for_each(|shard| window.record_request(0, *shard, source));
        assert!(!window.can_start_copy(1, &source) && window.can_start_copy(1, &other));
        window.end_copy(&shards[0]);
        assert!(window.can_start_copy(1, &source));
        window.record_request(SECOND, shards[0], source);
        assert!(!window.can_start_copy(PAGE_TIMEOUT - 1, &source));
        assert!(window.can_start_copy(PAGE_TIMEOUT, &source));
    }
}
