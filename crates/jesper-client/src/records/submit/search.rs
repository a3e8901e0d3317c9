//! Limits the attempts of the writes that have met a silent node or an outage.
//!
//! If each of them tried every node, a writer that is merely slow would get several times its load, and stay slow.
//! A few writes per replica group therefore search for a working writer, and the others follow the first that is saved.

use jesper_types::{NodeId, Timestamp};

use super::Submission;
use crate::records::Environment;

/// A write that waits for another one's search checks its result this often.
const SEARCH_POLL_INTERVAL_US: u64 = 40_000;
/// It still sends one attempt in this time, because the searches can concern other shards.
const MAX_ATTEMPT_INTERVAL_US: u64 = 3_000_000;

impl<E: Environment> Submission<'_, E> {
    /// Returns when to check again, unless this write may select a node and send an attempt now.
    pub(super) fn postpone_attempt(&mut self) -> Option<Timestamp> {
        if self.search_permit.is_some() || self.outage.is_none() && self.count_open_attempts() == 0 {
            return None;
        }
        let (route, now) = (self.exchange.route, self.exchange.now);
        self.search_permit = route.write_window.searches.try_acquire_permit();
        if self.search_permit.is_some() || now >= self.attempted_at + MAX_ATTEMPT_INTERVAL_US {
            return None;
        }
        let is_new_writer = |&(node, saved_at): &(NodeId, Timestamp)| {
            saved_at > self.attempted_at && self.get_attempt_time(node).is_none()
        };
        let Some((writer, _)) = route.last_writer.lock().filter(is_new_writer) else {
            return Some(now + SEARCH_POLL_INTERVAL_US);
        };
        self.target = Some(writer);
        None
    }
}
