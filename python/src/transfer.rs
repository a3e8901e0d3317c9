//! Streams of large values, and transfers to and from local files.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use jesper_client::{Address, ExportSummary, Object, PutOptions, Snapshot, StagedValue};
use jesper_local_files::output_file::OutputFile;
use pyo3::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OnceCell, mpsc};
use tokio::task::spawn_blocking;
use tokio_util::io::StreamReader;

use crate::arguments::Value;
use crate::connection::Connection;
use crate::error::{ErrorClass, Failure, Result};
use crate::operation::Operation;
use crate::results::{Extended, ObjectInfo, Pieces, ReadInfo};
use crate::runtime::{ProcessLocal, lock_mutex, spawn_task};

/// One version of an object. Every read returns bytes of that version, whatever is written later.
#[pyclass(frozen, module = "jesper._native")]
pub struct Reader {
    object: ProcessLocal<Arc<Object>>,
    connection: ProcessLocal<Arc<Connection>>,
    is_stale: bool,
    info: ObjectInfo,
}

/// An upload that takes effect only through `commit`. Dropping it aborts the upload.
#[pyclass(frozen, module = "jesper._native")]
pub struct Writer(ProcessLocal<Arc<Upload>>);

struct Upload {
    connection: Arc<Connection>,
    address: Address,
    options: PutOptions,
    receipt_path: Option<PathBuf>,
    /// `None` marks the end of the value.
    pieces: mpsc::Sender<Option<Bytes>>,
    task: Mutex<Option<tokio::task::JoinHandle<Result<StagedValue>>>>,
    /// Set before the channel closes.
    failure: Arc<OnceCell<Failure>>,
}

impl Reader {
    pub async fn new(connection: Arc<Connection>, object: Object, snapshot: &Option<String>) -> Self {
        Self {
            info: connection.describe_object(object.info.clone()).await.with_address_snapshot(snapshot),
            is_stale: object.is_stale,
            connection: ProcessLocal::new(connection),
            object: ProcessLocal::new(object.into()),
        }
    }
}

#[pymethods]
impl Reader {
    #[getter]
    fn get_info(&self) -> Extended<ReadInfo> {
        Extended(self.info.clone(), ReadInfo { is_stale: self.is_stale })
    }

    #[getter]
    fn get_value_id(&self) -> Result<String> {
        Ok(self.connection.get()?.compute_value_id(&self.object.get()?.info))
    }

    fn read_range(&self, start: u64, end: u64) -> Result<Operation> {
        let object = self.object.get()?.clone();
        Ok(Operation::new(async move {
            let pieces = object.stream_range(start..end).try_collect().await;
            pieces.map(Pieces).map_err(|error| convert_open_file_error(error.into()))
        }))
    }

    /// Replaces the file at `path` once the whole value is verified.
    fn write_file(&self, path: PathBuf) -> Result<Operation> {
        let (object, info) = (self.object.get()?.clone(), self.get_info());
        let (connection, size) = (self.connection.get()?.clone(), object.info.size);
        let write_file = replace_file(path, 0o666, |mut file| async move {
            let mut pieces = object.stream_all();
            while let Some(piece) = pieces.try_next().await? {
                file.write_all(&piece).await?;
            }
            file.flush().await?;
            Ok(info)
        });
        Ok(Operation::new(async move {
            let _permit = connection.limiter.admit_transfer(size).await;
            write_file.await
        }))
    }
}

/// A layer over an open file, such as `zip://`, would take a `FileNotFoundError` for the absence of one of its members.
fn convert_open_file_error(failure: Failure) -> Failure {
    match failure.class {
        ErrorClass::NotFound { .. } => {
            Failure::new(ErrorClass::Other, format!("cannot read the open file: {}", failure.message))
        }
        _ => failure,
    }
}

impl Writer {
    pub fn new(
        py: Python,
        connection: Arc<Connection>,
        address: Address,
        options: PutOptions,
        receipt_path: Option<PathBuf>,
    ) -> PyResult<Self> {
        connection.require_writable(&address)?;
        let ((pieces, mut receiver), failure) = (mpsc::channel(1), Arc::new(OnceCell::new()));
        let (client, task_options, task_failure) =
            (connection.client.clone(), options.clone(), failure.clone());
        let key = address.key.clone();
        let stage_value = async move {
            let convert_message = |message: Option<Option<Bytes>>| {
                message.ok_or_else(|| io::Error::other("the upload was discarded")).transpose()
            };
            let pieces = stream::poll_fn(|context| receiver.poll_recv(context).map(convert_message));
            let reader = StreamReader::new(futures::StreamExt::fuse(pieces));
            let result = client.stage_stream(&key, reader, &task_options).await;
            result.map_err(Failure::from).inspect_err(|failure| _ = task_failure.set(failure.clone()))
        };
        // The task outlives a dropped writer, so that it removes the uploaded chunks.
        let task = Mutex::new(Some(spawn_task(py, Box::pin(stage_value))?.detach()));
        Ok(Self(ProcessLocal::new(Arc::new(Upload {
            connection,
            address,
            options,
            receipt_path,
            pieces,
            task,
            failure,
        }))))
    }
}

#[pymethods]
impl Writer {
    #[getter]
    fn get_address(&self) -> Result<String> {
        Ok(self.0.get()?.address.to_string())
    }

    fn write(&self, piece: Value) -> Result<Operation> {
        let upload = self.0.get()?.clone();
        Ok(Operation::new(async move { upload.send_piece(Some(piece.0)).await }))
    }

    fn commit(&self) -> Result<Operation> {
        let upload = self.0.get()?.clone();
        let task = lock_mutex(&upload.task).take().ok_or_else(create_committed_error)?;
        Ok(Operation::new(async move {
            upload.send_piece(None).await?;
            let saved = task.await??.commit(upload.options.clone()).await?;
            upload.connection.finish_write(saved.into_inner(), upload.receipt_path.clone()).await
        }))
    }
}

impl Upload {
    async fn send_piece(&self, piece: Option<Bytes>) -> Result<()> {
        let result = self.pieces.send(piece).await;
        result.map_err(|_| self.failure.get().cloned().unwrap_or_else(create_committed_error))
    }
}

pub async fn export_snapshot(
    snapshot: Snapshot,
    path: PathBuf,
    includes_keys: bool,
) -> Result<ExportSummary> {
    let mode = if includes_keys { 0o600 } else { 0o666 };
    replace_file(path, mode, |file| async move { Ok(snapshot.export(file, includes_keys).await?) }).await
}

/// Changes the file at `path` only if `write_contents`, which must flush, succeeds.
async fn replace_file<T, F: Future<Output = Result<T>>>(
    path: PathBuf,
    mode: u32,
    write_contents: impl FnOnce(tokio::fs::File) -> F,
) -> Result<T> {
    let destination = path.clone();
    let write_file = async {
        let output = spawn_blocking(move || OutputFile::create(&destination, mode)).await??;
        let result = write_contents(output.file.try_clone()?.into()).await?;
        spawn_blocking(move || output.commit()).await??;
        Ok::<_, Failure>(result)
    };
    write_file.await.map_err(|failure| failure.with_path(&path))
}

pub fn create_committed_error() -> Failure {
    Failure::from_invalid_argument("the upload is already committed")
}
