//! Sends a lineage in pages, because a whole one can exceed a frame.
//!
//! An incomplete answer ends with the lineage's last succession. Its parent is unknown to the receiver, which therefore
//! asks again, and now knows the range whose shards it must name.

use jesper_types::{Descriptor, ShardId, ShardRegistry};

use crate::message::{LineageRequest, PeerMessage};

const PAGE_LENGTH: usize = 128;

impl LineageRequest {
    /// For a shard of which only the id is known.
    pub(crate) fn from_id(shard: ShardId) -> Self {
        Self { shard, known_ids: Vec::new() }
    }

    /// The ids are less than a page apart, so the answer also reaches a second seal of a known shard.
    pub(crate) fn from_descriptor(directory: &ShardRegistry, descriptor: &Descriptor) -> Self {
        let newest_id = directory.find_shard_id(&descriptor.owner, &descriptor.range.start);
        let ids = newest_id.into_iter().flat_map(|id| directory.list_lineage_ids(id));
        Self { shard: descriptor.compute_id(), known_ids: ids.step_by(PAGE_LENGTH / 2).collect() }
    }

    pub(crate) fn build_answers(&self, directory: &ShardRegistry) -> Vec<PeerMessage> {
        let known_ids = foldhash::HashSet::from_iter(&self.known_ids);
        let ids = directory.list_lineage_ids(self.shard).take_while(|id| !known_ids.contains(id));
        let missing_ids = Vec::from_iter(ids);
        let build_message = |ids: &[ShardId]| {
            let creations = ids.iter().rev().filter_map(|id| directory.get_shard(id)?.creation.clone());
            PeerMessage::Lineage(creations.take(PAGE_LENGTH).collect())
        };
        let is_complete = missing_ids.len() <= PAGE_LENGTH;
        // A requester that names no shard may lack only the last succession.
        let page = (is_complete || !known_ids.is_empty()).then(|| build_message(&missing_ids));
        page.into_iter().chain((!is_complete).then(|| build_message(&[self.shard]))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::TestLineage;

    /// Follows the answers as a node does. Returns the number of successions received.
    fn copy_lineage(source: &TestLineage, receiver: &mut ShardRegistry) -> usize {
        let (mut next_request, mut succession_count) = (Some(LineageRequest::from_id(source.shard.id)), 0);
        while let Some(request) = next_request.take() {
            for answer in request.build_answers(&source.directory) {
                let PeerMessage::Lineage(successions) = answer else { panic!("unexpected {answer:?}") };
                assert!(successions.len() <= PAGE_LENGTH);
                succession_count += successions.len();
                for succession in successions {
                    receiver.add_trusted_succession(&succession);
                    next_request = (!receiver.has_shard(&succession.parent()))
                        .then(|| LineageRequest::from_descriptor(receiver, &succession.seal.successors[0]));
                }
            }
        }
        assert!(receiver.has_shard(&source.shard.id));
        succession_count
    }

    #[test]
    fn long_lineage_arrives_in_pages_and_without_its_known_part() {
        let (mut source, mut receiver) = (TestLineage::new(), TestLineage::new().directory);
        for split_count in [3usize, 1000, 1, 5] {
            (0..split_count).for_each(|_| source.add_split());
            assert!(copy_lineage(&source, &mut receiver) <= split_count + split_count.div_ceil(PAGE_LENGTH));
        }
    }
}
