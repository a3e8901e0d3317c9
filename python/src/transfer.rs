//! Streams of large values, and transfers to and from local files.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use jesper_client::{Address, ExportSummary, Object, PutOptions, Snapshot, StagedValue};
use jesper_local_files::input_file::InputFile;
use jesper_local_files::output_file::OutputFile;
use pyo3::prelude::*;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OnceCell, mpsc};
use tokio::task::spawn_blocking;
use tokio_util::io::StreamReader;

use crate::arguments::Value;
use crate::batch::ValueSize;
use crate::connection::Connection;
use crate::error::{Failure, Result};
use crate::operation::Operation;
use crate::results::{Extended, ObjectInfo, Pieces, Saved};
use crate::runtime::{ProcessLocal, lock_mutex, spawn_task};

/// A smaller file counts as this size, which limits the number of open files.
const MIN_FILE_TRANSFER_BYTES: usize = 256 << 10;

/// One version of an object. Every read returns bytes of that version, whatever is written later.
#[pyclass(frozen, module = "jesper._native")]
pub struct Reader {
    object: ProcessLocal<Arc<Object>>,
    #[pyo3(get)]
    info: ObjectInfo,
}

/// An upload that takes effect only through `commit`. Dropping it aborts the upload.
#[pyclass(frozen, module = "jesper._native")]
pub struct Writer(ProcessLocal<Arc<Upload>>);

struct Upload {
    connection: Arc<Connection>,
    options: PutOptions,
    receipt_path: Option<PathBuf>,
    /// `None` marks the end of the value.
    pieces: mpsc::Sender<Option<Bytes>>,
    task: Mutex<Option<tokio::task::JoinHandle<Result<StagedValue>>>>,
    /// Set before the channel closes.
    failure: Arc<OnceCell<Failure>>,
}

impl Reader {
    pub fn new(info: ObjectInfo, object: Object) -> Self {
        Self { info, object: ProcessLocal::new(object.into()) }
    }
}

#[pymethods]
impl Reader {
    fn read_range(&self, start: u64, end: u64) -> Result<Operation> {
        let object = self.object.get()?.clone();
        Ok(Operation::new(async move { Ok(Pieces(object.stream_range(start..end).try_collect().await?)) }))
    }

    /// Replaces the file at `path` once the whole value is verified.
    fn write_file(&self, path: PathBuf) -> Result<Operation> {
        let (object, info) = (self.object.get()?.clone(), self.info.clone());
        Ok(Operation::new(replace_file(path, 0o666, |mut file| async move {
            let mut pieces = object.stream_all();
            while let Some(piece) = pieces.try_next().await? {
                file.write_all(&piece).await?;
            }
            file.flush().await?;
            Ok(info)
        })))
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
        let stage_value = async move {
            let convert_message = |message: Option<Option<Bytes>>| {
                message.ok_or_else(|| io::Error::other("the upload was discarded")).transpose()
            };
            let pieces = stream::poll_fn(|context| receiver.poll_recv(context).map(convert_message));
            let reader = StreamReader::new(futures::StreamExt::fuse(pieces));
            let result = client.stage_stream(&address.key, reader, &task_options).await;
            result.map_err(Failure::from).inspect_err(|failure| _ = task_failure.set(failure.clone()))
        };
        // The task outlives a dropped writer, so that it removes the uploaded chunks.
        let task = Mutex::new(Some(spawn_task(py, Box::pin(stage_value))?.detach()));
        Ok(Self(ProcessLocal::new(Arc::new(Upload {
            connection,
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

impl Connection {
    /// Saves the file at `path`, unless it changes while it is read.
    pub async fn put_file(
        &self,
        address: Address,
        path: &Path,
        options: PutOptions,
        receipt_path: Option<PathBuf>,
    ) -> Result<Extended<Saved>> {
        self.require_writable(&address)?;
        let stage_value = async {
            let size = tokio::fs::metadata(path).await?.len() as usize;
            let _permit =
                self.limiter.admit_operation(ValueSize::Known(size.max(MIN_FILE_TRANSFER_BYTES))).await;
            let path = path.to_owned();
            let input = spawn_blocking(move || InputFile::open(&path)).await??;
            let staged = input.stage_value(&self.client, &address.key, &options, |_| {}).await?;
            Ok::<_, Failure>(staged.commit(options).await?)
        };
        let saved = stage_value.await.map_err(|failure| failure.with_path(path))?;
        self.finish_write(saved.into_inner(), receipt_path).await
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

fn create_committed_error() -> Failure {
    Failure::from_invalid_argument("the upload is already committed")
}
