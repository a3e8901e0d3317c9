//! The change feed and its cursor file, which has the format of `jesper watch --cursor`.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use jesper_client::{Address, WatchCursor, WatchStart};
use jesper_local_files::output_file::write_output_file;
use jesper_types::KeyRange;
use pyo3::prelude::*;

use crate::connection::Connection;
use crate::error::{Failure, Result};
use crate::operation::Operation;
use crate::results::ObjectInfo;

/// The changes, the cursor after them, and whether the feed has caught up.
type FeedBatch = (Vec<ObjectInfo>, Vec<u8>, bool);

impl Connection {
    pub async fn watch_prefix(
        self: Arc<Self>,
        prefix: Address,
        cursor_path: Option<PathBuf>,
        from_now: bool,
    ) -> Result<impl Stream<Item = Result<[FeedBatch; 1]>>> {
        let start = match cursor_path.as_deref().map(load_cursor).transpose()?.flatten() {
            Some(cursor) => WatchStart::Cursor(cursor),
            None if from_now => WatchStart::Now,
            None => WatchStart::Beginning,
        };
        let owner = self.resolve_owner(Some(&prefix.owner)).await?;
        let batches = self.client.watch(owner, KeyRange::prefix(prefix.key.as_bytes()), start);
        Ok(batches.err_into().and_then(move |batch| {
            let connection = self.clone();
            async move {
                Ok([(
                    connection.describe_versions(batch.changes).await,
                    batch.cursor.to_bytes(),
                    batch.is_caught_up,
                )])
            }
        }))
    }
}

#[pyfunction]
pub fn save_cursor(path: PathBuf, cursor: Vec<u8>) -> Operation {
    Operation::new(async {
        Ok(tokio::task::spawn_blocking(move || write_output_file(&path, &cursor)).await??)
    })
}

fn load_cursor(path: &Path) -> Result<Option<WatchCursor>> {
    match std::fs::read(path) {
        Ok(bytes) if !bytes.is_empty() => Ok(Some(WatchCursor::from_bytes(&bytes)?)),
        Err(error) if error.kind() != ErrorKind::NotFound => Err(Failure::from(error).with_path(path)),
        _ => Ok(None),
    }
}
