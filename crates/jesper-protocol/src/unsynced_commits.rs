//! The commits that this node has signed and its own disk has not yet synced. They stay in memory even when the
//! replicas have certified them. Other labs' commits are not counted, so they cannot block this lab's writes.

use std::collections::VecDeque;

const MAX_UNSYNCED_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct UnsyncedCommits {
    /// The log position at which each commit ends, and its size. Oldest first.
    commits: VecDeque<(u64, usize)>,
    byte_count: usize,
}

impl UnsyncedCommits {
    pub fn record_commit(&mut self, end_position: u64, byte_count: usize) {
        self.commits.push_back((end_position, byte_count));
        self.byte_count += byte_count;
    }

    pub fn remove_durable_commits(&mut self, durable_position: u64) {
        while let Some(&(end_position, byte_count)) = self.commits.front()
            && end_position <= durable_position
        {
            self.commits.pop_front();
            self.byte_count -= byte_count;
        }
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_UNSYNCED_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sync_releases_a_commit() {
        let mut commits = UnsyncedCommits::default();
        commits.record_commit(10, MAX_UNSYNCED_BYTES / 2);
        commits.record_commit(20, MAX_UNSYNCED_BYTES / 2);
        commits.remove_durable_commits(9);
        assert!(commits.is_full());
        commits.remove_durable_commits(10);
        assert!(!commits.is_full());
    }
}
