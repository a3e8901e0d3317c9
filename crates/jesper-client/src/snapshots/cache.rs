//! The open snapshots of a long-running client.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use jesper_types::LabId;
use parking_lot::Mutex;

use crate::{Client, ObjectError, Snapshot};

/// The exit code of an error that claims nothing about the snapshot.
const REFUSAL_EXIT_CODE: u8 = 4;
const MAX_OPEN_SNAPSHOTS: usize = 8;

type SharedEntry<E> = Arc<tokio::sync::Mutex<Entry<E>>>;

/// Another process can delete a snapshot, so every call confirms that it exists. Concurrent calls share that read,
/// and so its error, which has the type `E`.
pub struct SnapshotCache<E>(Mutex<HashMap<(LabId, String), SharedEntry<E>>>);

struct Entry<E> {
    snapshot: Option<Snapshot>,
    /// The result of the last read, which also answers the calls that started before that time.
    last_read: Option<(Instant, Result<Snapshot, E>)>,
}

impl<E> Default for SnapshotCache<E> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<E: Clone + From<ObjectError>> SnapshotCache<E> {
    pub async fn open_snapshot(&self, client: &Client, owner: LabId, name: &str) -> Result<Snapshot, E> {
        let (call_start, entry) = (Instant::now(), self.find_entry((owner, name.to_owned())));
        let mut entry = entry.lock().await;
        if let Some((_, result)) = entry.last_read.as_ref().filter(|(time, _)| call_start < *time) {
            return result.clone();
        }
        let read_start = Instant::now();
        let mut result = Err(ObjectError::SnapshotNotFound(name.into()));
        if let Some(snapshot) = &entry.snapshot {
            result = snapshot.confirm_existence().await.map(|()| snapshot.clone());
        }
        if matches!(result, Err(ObjectError::SnapshotNotFound(_) | ObjectError::SnapshotDeleted(_))) {
            entry.snapshot = None;
            result = client.open_snapshot(owner, name).await;
        }
        if let Ok(snapshot) = &result {
            entry.snapshot = Some(snapshot.clone());
        }
        // A refusal claims nothing about the snapshot, so every waiting call can share it.
        let is_refusal = result.as_ref().is_err_and(|error| error.get_exit_code() == REFUSAL_EXIT_CODE);
        let result = result.map_err(E::from);
        entry.last_read = Some((if is_refusal { Instant::now() } else { read_start }, result.clone()));
        result
    }

    fn find_entry(&self, id: (LabId, String)) -> SharedEntry<E> {
        let mut entries = self.0.lock();
        if entries.len() == MAX_OPEN_SNAPSHOTS && !entries.contains_key(&id) {
            entries.clear();
        }
        entries
            .entry(id)
            .or_insert_with(|| Arc::new(Entry { snapshot: None, last_read: None }.into()))
            .clone()
    }
}
