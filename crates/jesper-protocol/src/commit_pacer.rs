//! Spaces the commits of all groups of a node that shares its cores with other busy nodes. Certificates form quickly
//! there, so the commit clocks alone would spend the shared CPU time on small commits (journal/one-machine.md).

use jesper_types::Timestamp;

#[derive(Default)]
pub(crate) struct CommitPacer {
    /// 0 unless the node waits for a CPU.
    pub min_interval: u64,
    pub committed_at: Timestamp,
}

impl CommitPacer {
    /// Returns the earliest time of the next commit, which is `now` during a flush that commits.
    pub fn get_commit_time(&self, now: Timestamp) -> Timestamp {
        if self.committed_at < now { now.max(self.committed_at + self.min_interval) } else { now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commit_waits_for_min_interval_except_within_one_flush() {
        let pacer = CommitPacer { min_interval: 80, committed_at: 1000 };
        assert_eq!([1000, 1010, 1090].map(|now| pacer.get_commit_time(now)), [1000, 1080, 1090]);
    }
}
