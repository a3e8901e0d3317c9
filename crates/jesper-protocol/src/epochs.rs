//! Commit epochs, which let the nodes of a machine without spare CPU time work in step.
//!
//! Epochs divide the wall clock evenly. Every writer commits at the start of one, and every member holds back the
//! commits until they have probably all arrived. One batch verification, one sync and one signature then cover an
//! epoch (journal/main-job-performance.md). Clocks that differ only make the batches smaller.

use jesper_types::Timestamp;

/// Commits are gathered during the first of this many equal parts of an epoch.
const GATHERING_DIVISOR: u64 = 5;

#[derive(Default)]
pub(crate) struct Epochs {
    /// In microseconds. With 0, every flush commits and nothing is held back.
    pub duration: u64,
    flushed_at: Timestamp,
    is_first_flush: bool,
}

impl Epochs {
    pub fn start_flush(&mut self, now: Timestamp) {
        let previous = std::mem::replace(&mut self.flushed_at, now);
        self.is_first_flush = self.duration == 0 || now / self.duration != previous / self.duration;
    }

    /// Returns the time of the current flush if it commits, or else the start of the next epoch.
    pub fn get_commit_time(&self) -> Timestamp {
        if self.is_first_flush { self.flushed_at } else { self.get_start() + self.duration }
    }

    /// Returns the time until which commits are held back, unless it has passed.
    pub fn get_gathering_end(&self) -> Option<Timestamp> {
        Some(self.get_start() + self.get_gathering_time()).filter(|&end| end > self.flushed_at)
    }

    pub fn get_gathering_time(&self) -> u64 {
        self.duration / GATHERING_DIVISOR
    }

    fn get_start(&self) -> Timestamp {
        self.flushed_at - self.flushed_at % self.duration.max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_flush_of_an_epoch_commits_also_after_the_clock_jumps_back() {
        let mut epochs = Epochs::default();
        for (duration, now, expected) in [
            (120, 1205, (1205, Some(1224))),
            (120, 1210, (1320, Some(1224))),
            (120, 1224, (1320, None)),
            (120, 1400, (1400, None)),
            (120, 700, (700, None)),
            (0, 700, (700, None)),
        ] {
            epochs.duration = duration;
            epochs.start_flush(now);
            assert_eq!((epochs.get_commit_time(), epochs.get_gathering_end()), expected, "at {now}");
        }
    }
}
