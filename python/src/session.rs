//! The calls of one client in one process. `jesper/client.py` documents them.

use std::path::PathBuf;
use std::sync::Arc;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use jesper_client::{ReadAddress, Visibility};
use jesper_types::ClientConfig;
use pyo3::prelude::*;

use crate::arguments::{AddressArgument, PutArguments, ReadArgument, Slice, Value, parse_seconds};
use crate::batch::{StartOrder, ValueSize, run_batch};
use crate::connection::{Connection, Selection};
use crate::error::{Failure, Result};
use crate::jobs::Jobs;
use crate::listing::Bounds;
use crate::operation::{IntoOutput, Operation};
use crate::restore::RestoreArguments;
use crate::results::{Dataclass, Pieces, describe_namespace, describe_snapshot};
use crate::runtime::ProcessLocal;
use crate::stream::Stream;
use crate::transfer::{Reader, Writer, export_snapshot};
use crate::verify::describe_export;

#[pyclass(frozen, module = "jesper._native")]
pub struct Session(ProcessLocal<Arc<Connection>>);

/// Reads the client config. Connections open on first use.
#[pyfunction]
pub fn connect(config_path: PathBuf, timeout: Option<f64>) -> Result<Operation> {
    let timeout = timeout.map(|seconds| parse_seconds("timeout", seconds)).transpose()?;
    Ok(Operation::new(async move {
        let mut config = ClientConfig::load(&config_path)?;
        config.timeout = timeout.or(config.timeout);
        Ok(Session(ProcessLocal::new(Arc::new(Connection::new(&config)?))))
    }))
}

#[pymethods]
impl Session {
    #[getter]
    fn get_lab(&self) -> Result<&str> {
        Ok(&self.0.get()?.lab_name)
    }

    #[getter]
    fn get_jobs(&self) -> Result<Jobs> {
        Ok(Jobs(ProcessLocal::new(jesper_jobs::JobClient::new(self.0.get()?.client.clone()))))
    }

    fn put(
        &self,
        address: AddressArgument,
        value: Value,
        arguments: PutArguments,
        receipt: Option<PathBuf>,
    ) -> Result<Operation> {
        let options = arguments.into_options()?;
        self.create_limited_operation(ValueSize::Known(value.0.len()), async move |connection| {
            connection.put_value(address.0, value.0, options, receipt).await
        })
    }

    fn put_many(&self, items: &Bound<PyAny>, arguments: PutArguments) -> PyResult<Operation> {
        let options = arguments.into_options()?;
        let items = extract_items(items, |item| {
            let [address, value]: [Bound<PyAny>; 2] = item.extract()?;
            Ok((address.extract::<AddressArgument>()?.0, value.extract::<Value>()?.0))
        })?;
        let connection = self.0.get()?.clone();
        Ok(Operation::new(run_batch(
            connection,
            items,
            StartOrder::ByKeyRuns,
            |value| ValueSize::Known(value.len()),
            move |connection, address, value| {
                let options = options.clone();
                async move { connection.put_value(address, value, options, None).await }
            },
        )))
    }

    fn put_file(
        &self,
        address: AddressArgument,
        path: PathBuf,
        arguments: PutArguments,
        receipt: Option<PathBuf>,
    ) -> Result<Operation> {
        let options = arguments.into_options()?;
        self.create_operation(async move |connection| {
            connection.put_file(address.0, &path, options, receipt).await
        })
    }

    fn stage_file(
        &self,
        address: AddressArgument,
        path: PathBuf,
        arguments: PutArguments,
    ) -> Result<Operation> {
        let options = arguments.into_options()?;
        self.create_operation(|connection| connection.stage_file(address.0, path, options))
    }

    fn stage_copy(
        &self,
        source: ReadArgument,
        selection: Selection,
        destination: AddressArgument,
    ) -> Result<Operation> {
        let (source, selection) = selection.with_source(source)?;
        self.create_operation(|connection| connection.stage_copy(source, selection, destination.0))
    }

    /// Fails unless `address` is in an existing namespace of the client's own lab.
    fn require_namespace(&self, address: AddressArgument) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Known(0), async move |connection| {
            connection.require_writable(&address.0)?;
            connection.client.get_visibility(address.0.key.namespace()).await?;
            Ok(())
        })
    }

    /// Returns whether a key or a tombstone starts with `prefix`.
    fn has_prefix_history(&self, prefix: AddressArgument) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let owner = connection.resolve_owner(Some(&prefix.0.owner)).await?;
            let range = jesper_types::KeyRange::prefix(prefix.0.key.as_bytes());
            Ok(connection.client.list_headers(owner, range, 1, true).try_next().await?.is_some())
        })
    }

    fn open_writer(
        &self,
        py: Python,
        address: AddressArgument,
        arguments: PutArguments,
        receipt: Option<PathBuf>,
    ) -> PyResult<Writer> {
        Writer::new(py, self.0.get()?.clone(), address.0, arguments.into_options()?, receipt)
    }

    fn delete(
        &self,
        address: AddressArgument,
        if_version: Option<u64>,
        receipt: Option<PathBuf>,
    ) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Known(0), async move |connection| {
            connection.delete_key(address.0, if_version, receipt).await
        })
    }

    fn delete_many(&self, addresses: &Bound<PyAny>) -> PyResult<Operation> {
        let connection = self.0.get()?.clone();
        Ok(Operation::new(run_batch(
            connection,
            extract_addresses(addresses)?,
            StartOrder::ByKeyRuns,
            |()| ValueSize::Known(0),
            |connection, address, ()| async move { connection.delete_key(address, None, None).await },
        )))
    }

    fn get(
        &self,
        address: ReadArgument,
        selection: Selection,
        slice: Slice,
        proof: Option<PathBuf>,
    ) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Unknown, async move |connection| {
            connection.get_value(address.0, selection, slice, proof).await
        })
    }

    fn get_many(&self, addresses: &Bound<PyAny>, selection: Selection) -> PyResult<Operation> {
        let connection = self.0.get()?.clone();
        let items = extract_items(addresses, |address| {
            let ReadArgument(ReadAddress { address, snapshot }) = address.extract()?;
            Ok((address, snapshot))
        })?;
        let has_snapshot = items.iter().any(|(_, snapshot)| snapshot.is_some());
        Ok(Operation::new(run_batch(
            connection,
            items,
            if has_snapshot { StartOrder::ByKey } else { selection.get_start_order() },
            |_| ValueSize::Unknown,
            move |connection, address, snapshot| {
                let selection = selection.clone();
                async move {
                    connection
                        .get_value(ReadAddress { address, snapshot }, selection, Slice::default(), None)
                        .await
                }
            },
        )))
    }

    fn get_stream(
        &self,
        py: Python,
        address: ReadArgument,
        selection: Selection,
        slice: Slice,
        proof: Option<PathBuf>,
    ) -> PyResult<Stream> {
        let connection = self.0.get()?.clone();
        let (address, selection) = selection.with_source(address)?;
        let open_stream = async move {
            let object = connection.open_object(&address, &selection, proof).await?;
            let pieces = object.stream_range(slice.resolve_range(object.info.size));
            let pieces = pieces.try_filter(|piece| std::future::ready(!piece.is_empty()));
            let is_stale = object.is_stale;
            // The first, empty piece carries the label of an empty range.
            let pieces = stream::iter([Ok(Default::default())]).chain(pieces);
            Ok(pieces.map_ok(move |piece| [(Pieces(vec![piece]), is_stale)]).err_into())
        };
        Stream::new(py, open_stream.try_flatten_stream())
    }

    fn open_reader(
        &self,
        address: ReadArgument,
        selection: Selection,
        proof: Option<PathBuf>,
    ) -> Result<Operation> {
        let (address, selection) = selection.with_source(address)?;
        self.create_limited_operation(ValueSize::Unknown, async move |connection| {
            let object = connection.open_object(&address, &selection, proof).await?;
            Ok(Reader::new(connection, object, selection.get_snapshot()).await)
        })
    }

    fn stat(&self, address: ReadArgument, snapshot: Option<String>) -> Result<Operation> {
        let (address, snapshot) = address.resolve_snapshot(snapshot)?;
        self.create_limited_operation(ValueSize::Known(0), async move |connection| {
            let info =
                connection.describe_object(connection.read_info(address, snapshot.clone()).await?).await;
            Ok(info.with_address_snapshot(&snapshot))
        })
    }

    /// Returns the `value_id` of the reader that `open_reader` would return, without reading the value.
    fn read_value_id(&self, address: AddressArgument, snapshot: Option<String>) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Known(0), async move |connection| {
            Ok(connection.compute_value_id(&connection.read_info(address.0, snapshot).await?))
        })
    }

    fn history(
        &self,
        address: AddressArgument,
        from_version: u64,
        proof: Option<PathBuf>,
    ) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Known(0), async move |connection| {
            connection.get_history(address.0, from_version, proof).await
        })
    }

    fn list_prefix(
        &self,
        py: Python,
        prefix: ReadArgument,
        bounds: Bounds,
        snapshot: Option<String>,
        proof: Option<PathBuf>,
    ) -> PyResult<Stream> {
        let batches = self.0.get()?.clone().list_prefix(prefix, bounds, snapshot, proof);
        Stream::new(py, batches.try_flatten_stream())
    }

    fn list_directory(&self, prefix: ReadArgument, snapshot: Option<String>) -> Result<Operation> {
        self.create_operation(async move |connection| {
            Ok(Dataclass("Directory", connection.list_directory(prefix, snapshot).await?))
        })
    }

    fn watch(
        &self,
        py: Python,
        prefix: AddressArgument,
        cursor: Option<PathBuf>,
        from_now: bool,
    ) -> PyResult<Stream> {
        Stream::new(py, self.0.get()?.clone().watch_prefix(prefix.0, cursor, from_now).try_flatten_stream())
    }

    fn restore(&self, address: AddressArgument, arguments: RestoreArguments) -> Result<Operation> {
        self.create_limited_operation(ValueSize::Unknown, async move |connection| {
            connection.restore_key(address.0, arguments).await
        })
    }

    fn restore_prefix(&self, prefix: AddressArgument, arguments: RestoreArguments) -> Result<Operation> {
        self.create_operation(async move |connection| connection.restore_prefix(prefix.0, arguments).await)
    }

    fn list_labs(&self) -> Result<Operation> {
        self.create_operation(async move |connection| {
            connection.client.records().refresh_membership().await?;
            let membership = connection.client.records().get_membership();
            let mut names = Vec::from_iter(membership.list_labs().map(|lab| lab.name.clone()));
            names.sort();
            Ok(names)
        })
    }

    fn create_namespace(&self, name: String, shared: bool) -> Result<Operation> {
        let visibility = if shared { Visibility::Shared } else { Visibility::Private };
        self.create_operation(async move |connection| {
            Ok(describe_namespace(connection.client.create_namespace(&name, visibility).await?))
        })
    }

    fn list_namespaces(&self, owner: Option<String>) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let owner = connection.resolve_owner(owner.as_deref()).await?;
            Ok(Vec::from_iter(
                connection.client.list_namespaces(owner).await?.into_iter().map(describe_namespace),
            ))
        })
    }

    fn delete_namespace(&self, name: String) -> Result<Operation> {
        self.create_operation(async move |connection| {
            jesper_types::Key::new(&name, "")?;
            Ok(connection.client.delete_namespace(&name).await?)
        })
    }

    fn create_snapshot(
        &self,
        name: String,
        namespace: Option<String>,
        prefix: Option<String>,
    ) -> Result<Operation> {
        let scope = match (namespace, prefix) {
            (None, Some(_)) => return Err(Failure::from_invalid_argument("prefix needs a namespace")),
            (Some(namespace), Some(prefix)) => Some(format!("{namespace}/{prefix}")),
            (namespace, None) => namespace,
        };
        self.create_operation(async move |connection| {
            let info = connection.client.create_snapshot(&name, scope.as_deref()).await?;
            Ok(describe_snapshot(info, &connection.client.records().get_membership()))
        })
    }

    fn list_snapshots(&self, owner: Option<String>) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let infos =
                connection.client.list_snapshots(connection.resolve_owner(owner.as_deref()).await?).await?;
            let membership = connection.client.records().get_membership();
            Ok(Vec::from_iter(infos.into_iter().map(|info| describe_snapshot(info, &membership))))
        })
    }

    fn list_snapshot_namespaces(&self, name: String, owner: String) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let owner = connection.resolve_owner(Some(&owner)).await?;
            Ok(connection.open_snapshot(owner, &name).await?.list_namespaces().await?)
        })
    }

    fn delete_snapshot(&self, name: String) -> Result<Operation> {
        self.create_operation(async move |connection| Ok(connection.client.delete_snapshot(&name).await?))
    }

    fn export_snapshot(
        &self,
        name: String,
        path: PathBuf,
        owner: Option<String>,
        include_keys: bool,
    ) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let snapshot =
                connection.open_snapshot(connection.resolve_owner(owner.as_deref()).await?, &name).await?;
            let summary = export_snapshot(snapshot.clone(), path, include_keys).await?;
            Ok(describe_export(
                snapshot.info().clone(),
                summary,
                &connection.client.records().get_membership(),
            ))
        })
    }
}

impl Session {
    fn create_operation<T: IntoOutput, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        run_call: impl FnOnce(Arc<Connection>) -> F,
    ) -> Result<Operation> {
        Ok(Operation::new(run_call(self.0.get()?.clone())))
    }

    /// The call's future, which is large, is allocated only when the limiter admits it.
    fn create_limited_operation<T: IntoOutput, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        size: ValueSize,
        run_call: impl FnOnce(Arc<Connection>) -> F + Send + 'static,
    ) -> Result<Operation> {
        self.create_operation(async move |connection| {
            let _permit = connection.limiter.admit_operation(size).await;
            Box::pin(run_call(connection.clone())).await
        })
    }
}

fn extract_addresses(addresses: &Bound<PyAny>) -> PyResult<Vec<(jesper_client::Address, ())>> {
    extract_items(addresses, |address| Ok((address.extract::<AddressArgument>()?.0, ())))
}

/// Converts every item before any is sent, so a malformed batch has no effect.
fn extract_items<T>(items: &Bound<PyAny>, extract_item: fn(Bound<PyAny>) -> PyResult<T>) -> PyResult<Vec<T>> {
    let add_index =
        |index, error: &PyErr| _ = error.add_note(items.py(), format!("in item {index} of the batch"));
    let results = items.try_iter()?.enumerate();
    results.map(|(index, item)| extract_item(item?).inspect_err(|error| add_index(index, error))).collect()
}
