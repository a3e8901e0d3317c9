//! Detects other generators that use the same pool directory at any time during a run.
//!
//! Each run holds a shared lock on one file and appends a byte to it. An earlier run that is still going shows as
//! a lock, and a later one as a longer file.

use std::fs::{File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

const LOCK_FILE_NAME: &str = "bench.lock";

/// Announces a run until it is dropped.
pub struct OverlapDetector {
    file: File,
    /// `None` if another run was going at the start.
    expected_length: Option<u64>,
}

impl OverlapDetector {
    pub fn start(pool_directory: &Path) -> io::Result<Self> {
        let mut file = File::options().create(true).append(true).open(pool_directory.join(LOCK_FILE_NAME))?;
        let length = file.metadata()?.len();
        let expected_length = match file.try_lock() {
            Ok(()) => file.unlock().map(|()| Some(length + 1))?,
            Err(TryLockError::WouldBlock) => None,
            Err(TryLockError::Error(error)) => return Err(error),
        };
        file.lock_shared()?;
        file.write_all(b"\n")?;
        Ok(Self { file, expected_length })
    }

    pub fn has_overlap(&self) -> io::Result<bool> {
        Ok(self.expected_length != Some(self.file.metadata()?.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_of_two_overlapping_runs_notice_it_and_a_later_run_does_not() {
        let directory = tempfile::TempDir::new().unwrap();
        let start_run = || OverlapDetector::start(directory.path()).unwrap();
        let first = start_run();
        assert!(!first.has_overlap().unwrap());
        assert!(start_run().has_overlap().unwrap());
        assert!(first.has_overlap().unwrap());
        drop(first);
        assert!(!start_run().has_overlap().unwrap());
    }
}
