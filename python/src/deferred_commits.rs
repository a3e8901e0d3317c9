//! Tells a commit that waits for the exit whether this process has written its key in the meantime.
//!
//! Only runtime threads call this module, so the mutex is never locked during a fork.

use std::collections::BTreeMap;
use std::sync::Mutex;

use jesper_types::{Key, LabId};

use crate::runtime::lock_mutex;

/// Contains only the keys that have a [`WriteObserver`].
static WRITE_COUNTS: Mutex<BTreeMap<(LabId, Key), u64>> = Mutex::new(BTreeMap::new());

/// Observes this process's saved writes of one key.
pub struct WriteObserver {
    record: (LabId, Key),
    initial_count: u64,
}

impl WriteObserver {
    pub fn new(owner: LabId, key: Key) -> Self {
        let record = (owner, key);
        let initial_count = *lock_mutex(&WRITE_COUNTS).entry(record.clone()).or_default();
        Self { record, initial_count }
    }

    pub fn has_observed_write(&self) -> bool {
        lock_mutex(&WRITE_COUNTS)[&self.record] != self.initial_count
    }
}

pub fn record_write(owner: LabId, key: &Key) {
    if let Some(count) = lock_mutex(&WRITE_COUNTS).get_mut(&(owner, key.clone())) {
        *count += 1;
    }
}
