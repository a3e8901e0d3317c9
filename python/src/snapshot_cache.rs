//! The open snapshots of one client.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use jesper_client::{Client, Snapshot};
use jesper_types::LabId;

use crate::error::{ErrorClass, Result};
use crate::runtime::lock_mutex;

const MAX_OPEN_SNAPSHOTS: usize = 8;

type SharedEntry = Arc<tokio::sync::Mutex<Entry>>;

/// Another process can delete a snapshot, so every call confirms that it exists. Concurrent calls share that read.
#[derive(Default)]
pub struct SnapshotCache(Mutex<HashMap<(LabId, String), SharedEntry>>);

#[derive(Default)]
struct Entry {
    snapshot: Option<Snapshot>,
    /// The result of the last read, which also answers the calls that started before that time.
    last_read: Option<(Instant, Result<Snapshot>)>,
}

impl SnapshotCache {
    pub async fn open_snapshot(&self, client: &Client, owner: LabId, name: &str) -> Result<Snapshot> {
        let (call_start, entry) = (Instant::now(), self.find_entry((owner, name.to_owned())));
        let mut entry = entry.lock().await;
        if let Some((_, result)) = entry.last_read.as_ref().filter(|(time, _)| call_start < *time) {
            return result.clone();
        }
        let read_start = Instant::now();
        let result: Result<_> = match &entry.snapshot {
            Some(snapshot) => snapshot.confirm_existence().await.map(|()| snapshot.clone()),
            None => client.open_snapshot(owner, name).await,
        }
        .map_err(Into::into);
        if let Ok(snapshot) = &result {
            entry.snapshot = Some(snapshot.clone());
        }
        // A refusal claims nothing about the snapshot, so every waiting call can share it.
        let is_refusal = matches!(&result, Err(failure) if matches!(failure.class, ErrorClass::Unavailable));
        entry.last_read = Some((if is_refusal { Instant::now() } else { read_start }, result.clone()));
        result
    }

    fn find_entry(&self, id: (LabId, String)) -> SharedEntry {
        let mut entries = lock_mutex(&self.0);
        if entries.len() == MAX_OPEN_SNAPSHOTS && !entries.contains_key(&id) {
            entries.clear();
        }
        entries.entry(id).or_default().clone()
    }
}
