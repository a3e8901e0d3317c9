//! Ends the copy of a shard to a learner that has no space for it.
//!
//! An aborted transfer frees its pages, so the learner would have space again and start the next one.

use jesper_types::{Member, NodeId, Timestamp};

use super::LocalShard;
use crate::{SECOND, context::Context};

/// Doubles with each failure, so that transfers which fit only one at a time stop colliding.
const MIN_RETRY_DELAY: u64 = SECOND;
/// After this long a learner tries again even without more space, because the shard may have shrunk.
const MAX_RETRY_DELAY: u64 = 3600 * SECOND;

/// The last state transfer that a learner aborted for lack of space.
pub(super) struct FailedImport {
    /// The space that a retry needs: at least the size of its pages, the refused one included.
    byte_count: u64,
    failed_at: Timestamp,
    retry_delay: u64,
}

impl LocalShard {
    /// Returns whether page `index` of a state transfer, with `byte_count` bytes, may be imported.
    pub(super) fn admit_page(&mut self, context: &Context, index: u64, byte_count: u64) -> bool {
        let is_learner = !self.is_owner(context) && self.get_replica_index(context).is_none();
        let space = &mut self.disk_space;
        space.imported_bytes = if index == 0 { byte_count } else { space.imported_bytes + byte_count };
        if is_learner && !context.ledger.has_space(byte_count) {
            let retry_delay = space
                .failed_import
                .as_ref()
                .map_or(MIN_RETRY_DELAY, |failed| MAX_RETRY_DELAY.min(2 * failed.retry_delay));
            // Stored pages are larger than transferred ones, so each repeated failure raises the estimate.
            let min_byte_count =
                space.failed_import.as_ref().map_or(0, |failed| failed.byte_count + failed.byte_count / 8);
            let byte_count = min_byte_count.clamp(space.imported_bytes, 2 * space.imported_bytes);
            space.failed_import = Some(FailedImport { byte_count, failed_at: context.now, retry_delay });
        }
        space.has_space(context, byte_count)
    }

    /// Returns whether this learner must not start another state transfer.
    pub(super) fn lacks_import_space(&self, context: &Context) -> bool {
        self.disk_space.failed_import.as_ref().is_some_and(|failed| {
            let delay = if context.ledger.has_space(failed.byte_count) {
                failed.retry_delay
            } else {
                MAX_RETRY_DELAY
            };
            !self.catch_up.is_importing() && !context.has_elapsed(failed.failed_at, delay)
        })
    }

    /// Returns the other node that placement allows in the lab of the first full one among `learners`.
    pub(super) fn find_substitute_learner(&self, context: &Context, learners: &[Member]) -> Option<NodeId> {
        let mut full_learners = learners.iter().filter(|learner| self.has_full_disk(learner));
        full_learners.find_map(|learner| self.find_other_candidate(context, learner.node))
    }
}
