//! Uploads of local files and copies of objects, which an fsspec transaction can commit later.

use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use jesper_client::{Address, PutOptions, StagedValue};
use jesper_local_files::input_file::InputFile;
use pyo3::prelude::*;
use tokio::net::unix::pipe;
use tokio::sync::SemaphorePermit;
use tokio::task::spawn_blocking;

use crate::batch::ValueSize;
use crate::connection::{Connection, Selection};
use crate::error::{Failure, Result};
use crate::operation::Operation;
use crate::results::{Extended, Saved};
use crate::runtime::{ProcessLocal, lock_mutex};
use crate::transfer::create_committed_error;

/// An uploaded value that takes effect only through `commit`.
#[pyclass(frozen, module = "jesper._native")]
pub struct StagedWrite {
    connection: ProcessLocal<Arc<Connection>>,
    value: Mutex<Option<(StagedValue, PutOptions)>>,
}

enum Source {
    Pipe(pipe::Receiver),
    File(Box<InputFile>),
}

impl StagedWrite {
    fn new(connection: Arc<Connection>, value: StagedValue, options: PutOptions) -> Self {
        Self { connection: ProcessLocal::new(connection), value: Mutex::new(Some((value, options))) }
    }
}

#[pymethods]
impl StagedWrite {
    fn commit(&self) -> Result<Operation> {
        let connection = self.connection.get()?.clone();
        let (value, options) = lock_mutex(&self.value).take().ok_or_else(create_committed_error)?;
        Ok(Operation::new(async move {
            let _permit = connection.limiter.admit_operation(ValueSize::Known(0)).await;
            connection.finish_write(value.commit(options).await?.into_inner(), None).await
        }))
    }

    /// Removes the uploaded chunks.
    fn discard(&self) -> Result<Operation> {
        self.connection.get()?;
        let staged = lock_mutex(&self.value).take();
        Ok(Operation::new(async move {
            if let Some((value, _)) = staged {
                // The collector removes what remains after a failure.
                _ = value.discard().await;
            }
            Ok(())
        }))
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
        let (client, key) = (&self.resuming_client, &address.key);
        let save_value = async {
            let (source, _permit) = self.open_source(path).await?;
            Ok::<_, Failure>(match source {
                Source::Pipe(reader) => client.put_stream(key, reader, options).await?,
                Source::File(input) => input.save_value(client, key, options, |_| {}).await?,
            })
        };
        let saved = Box::pin(save_value).await.map_err(|failure| failure.with_path(path))?;
        self.finish_write(saved.into_inner(), receipt_path).await
    }

    pub async fn stage_file(
        self: Arc<Self>,
        address: Address,
        path: PathBuf,
        options: PutOptions,
    ) -> Result<StagedWrite> {
        self.require_writable(&address)?;
        let (client, key) = (&self.client, &address.key);
        let stage_value = async {
            let (source, _permit) = self.open_source(&path).await?;
            Ok::<_, Failure>(match source {
                Source::Pipe(reader) => client.stage_stream(key, reader, &options).await?,
                Source::File(input) => input.stage_value(client, key, &options, |_| {}).await?,
            })
        };
        let value = stage_value.await.map_err(|failure| failure.with_path(&path))?;
        Ok(StagedWrite::new(self, value, options))
    }

    /// Returns the copy, which has the user and system metadata of `source`, and the version that it holds.
    pub async fn stage_copy(
        self: Arc<Self>,
        source: Address,
        selection: Selection,
        destination: Address,
    ) -> Result<(StagedWrite, u64)> {
        self.require_writable(&destination)?;
        let permit = self.limiter.admit_operation(ValueSize::Unknown).await;
        let object = self.open_confirmed_object(&source, &selection).await?;
        drop(permit);
        let options = PutOptions { metadata: object.info.metadata.clone(), ..PutOptions::default() };
        let permit = self.limiter.admit_transfer(object.info.size).await;
        let value = Box::pin(object.stage_copy(&destination.key, &options)).await?;
        drop(permit);
        Ok((StagedWrite::new(self, value, options), object.info.header.version))
    }

    async fn open_source(&self, path: &Path) -> Result<(Source, SemaphorePermit<'_>)> {
        let metadata = tokio::fs::metadata(path).await?;
        let permit = self.limiter.admit_transfer(metadata.len()).await;
        // A fork waits for all blocking threads, and its child may be the pipe's writer.
        if metadata.file_type().is_fifo() {
            return Ok((Source::Pipe(pipe::OpenOptions::new().open_receiver(path)?), permit));
        }
        let path = path.to_owned();
        Ok((Source::File(spawn_blocking(move || InputFile::open(&path)).await??.into()), permit))
    }
}
