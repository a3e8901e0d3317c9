//! The results that a call can return by the million. Each attribute is converted only when it is read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use jesper_client::{Namespace, SnapshotInfo, VersionState, Visibility};
use jesper_types::{Key, Membership, decode, encode};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyString, PyTuple};
use pyo3::{PyClass, ffi};

use crate::error::{Failure, Result};
use crate::origins::Origin;

/// A larger value is copied without the GIL.
const MAX_ATTACHED_COPY_BYTES: usize = 4 << 20;
/// The end of year 9999. Another lab chooses its timestamps, so they can lie beyond the range of `datetime`.
const MAX_DATETIME: Duration = Duration::from_secs(253_402_300_799);

/// One proved version of an object, without its value.
#[pyclass(frozen, subclass, eq, hash, module = "jesper")]
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct ObjectInfo {
    pub origin: Arc<Origin>,
    key: Key,
    #[pyo3(get)]
    size: u64,
    #[pyo3(get)]
    pub version: u64,
    /// The snapshot that the call has read. `address` repeats it, so that it selects the same version.
    address_snapshot: Option<String>,
    #[pyo3(get)]
    counter: (u64, u64, u64),
    modified_at: u64,
    is_live: bool,
    is_purged: bool,
    #[pyo3(get)]
    metadata: BTreeMap<String, String>,
    #[pyo3(get)]
    trimmed_before: Option<u64>,
}

/// One proved version of an object, with its value.
#[pyclass(frozen, extends = ObjectInfo, get_all, module = "jesper")]
pub struct Object {
    value: Py<PyBytes>,
    is_stale: bool,
}

/// One proved version of an object whose value is read as a file.
#[pyclass(frozen, extends = ObjectInfo, get_all, module = "jesper")]
pub struct ReadInfo {
    pub is_stale: bool,
}

/// A write that is durable on a quorum.
#[pyclass(frozen, extends = ObjectInfo, get_all, module = "jesper")]
pub struct Saved {
    pub receipts: Vec<String>,
}

/// Becomes a subclass `T` of [`ObjectInfo`].
pub struct Extended<T>(pub ObjectInfo, pub T);

/// Becomes an [`Object`].
pub struct ObjectOutput {
    pub info: ObjectInfo,
    pub value: Pieces,
    pub is_stale: bool,
}

/// Becomes one `bytes` object.
pub struct Pieces(pub Vec<Bytes>);

/// Becomes the named dataclass of `jesper.results`, with a tuple of its fields.
pub struct Dataclass<T>(pub &'static str, pub T);

impl ObjectInfo {
    pub fn with_address_snapshot(self, snapshot: &Option<String>) -> Self {
        Self { address_snapshot: snapshot.clone(), ..self }
    }

    pub fn new(origin: Arc<Origin>, info: jesper_client::ObjectInfo) -> Self {
        let (counter, header) = (info.header.counter, info.header);
        Self {
            origin,
            address_snapshot: None,
            trimmed_before: header.get_trimmed_before(),
            key: header.key,
            size: info.size,
            version: header.version,
            counter: (counter.commit.term.number, counter.commit.sequence, counter.index.into()),
            modified_at: header.modified_at,
            is_live: header.is_live,
            is_purged: false,
            metadata: info.metadata.user,
        }
    }

    /// Adds what the key's latest header says about this version and about the older ones.
    pub fn with_history(self, is_purged: bool, trimmed_before: Option<u64>) -> Self {
        Self { is_purged, trimmed_before, ..self }
    }
}

#[pymethods]
impl ObjectInfo {
    /// Only `pickle` calls the constructors of this class and its subclasses.
    #[new]
    fn from_encoded(encoded: &[u8]) -> Result<Self> {
        decode(encoded).map_err(Failure::from_invalid_argument)
    }

    fn __getnewargs__(&self) -> (Vec<u8>,) {
        (encode(self),)
    }

    fn __repr__(this: &Bound<Self>) -> PyResult<String> {
        let (class, info @ Self { version, size, .. }) = (this.get_type().name()?, this.get());
        let (address, state) = (info.get_address(this.py())?.repr()?, info.get_state());
        Ok(format!("{class}(address={address}, version={version}, size={size}, state='{state}')"))
    }

    #[getter]
    fn get_owner(&self) -> &str {
        &self.origin.owner
    }

    #[getter]
    fn get_author(&self) -> String {
        self.origin.author.to_string()
    }

    #[getter]
    fn get_author_name(&self) -> &str {
        &self.origin.author_name
    }

    #[getter]
    fn get_namespace(&self) -> &str {
        self.key.namespace()
    }

    #[getter]
    fn get_key<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyString>> {
        decode_key_text(py, self.key.name())
    }

    #[getter]
    fn get_address<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyString>> {
        let snapshot = self.address_snapshot.as_ref().map(|name| format!("@{name}")).unwrap_or_default();
        let parts = [
            self.origin.owner.as_bytes(),
            b":",
            self.key.namespace().as_bytes(),
            snapshot.as_bytes(),
            b"/",
            self.key.name(),
        ];
        decode_key_text(py, &parts.concat())
    }

    #[getter]
    fn get_modified(&self) -> SystemTime {
        clamp_time(SystemTime::UNIX_EPOCH + Duration::from_micros(self.modified_at))
    }

    #[getter]
    fn get_state(&self) -> &'static str {
        match (self.is_purged, self.is_live) {
            (true, _) => VersionState::Purged.as_str(),
            (false, true) => VersionState::Live.as_str(),
            (false, false) => VersionState::Deleted.as_str(),
        }
    }
}

#[pymethods]
impl Object {
    #[new]
    fn from_encoded(encoded: &[u8], value: Py<PyBytes>, is_stale: bool) -> Result<PyClassInitializer<Self>> {
        Ok(PyClassInitializer::from(ObjectInfo::from_encoded(encoded)?)
            .add_subclass(Self { value, is_stale }))
    }

    fn __getnewargs__(this: &Bound<Self>) -> (Vec<u8>, Py<PyBytes>, bool) {
        (encode(this.as_super().get()), this.get().value.clone_ref(this.py()), this.get().is_stale)
    }
}

#[pymethods]
impl ReadInfo {
    #[new]
    fn from_encoded(encoded: &[u8], is_stale: bool) -> Result<PyClassInitializer<Self>> {
        Ok(PyClassInitializer::from(ObjectInfo::from_encoded(encoded)?).add_subclass(Self { is_stale }))
    }

    fn __getnewargs__(this: &Bound<Self>) -> (Vec<u8>, bool) {
        (encode(this.as_super().get()), this.get().is_stale)
    }
}

#[pymethods]
impl Saved {
    #[new]
    fn from_encoded(encoded: &[u8], receipts: Vec<String>) -> Result<PyClassInitializer<Self>> {
        Ok(PyClassInitializer::from(ObjectInfo::from_encoded(encoded)?).add_subclass(Self { receipts }))
    }

    fn __getnewargs__(this: &Bound<Self>) -> (Vec<u8>, Vec<String>) {
        (encode(this.as_super().get()), this.get().receipts.clone())
    }
}

/// Implements `IntoPyObject` with a body that returns `PyResult<Bound<PyAny>>`.
macro_rules! implement_conversion {
    ([$($generics:tt)*] $type:ty, |$value:ident, $py:ident| $body:expr) => {
        impl<'py, $($generics)*> IntoPyObject<'py> for $type {
            type Target = PyAny;
            type Output = Bound<'py, PyAny>;
            type Error = PyErr;

            fn into_pyobject(self, $py: Python<'py>) -> PyResult<Self::Output> {
                let $value = self;
                $body
            }
        }
    };
}

implement_conversion!([T: PyClass<BaseType = ObjectInfo>] Extended<T>, |extended, py| {
    Ok(Bound::new(py, PyClassInitializer::from(extended.0).add_subclass(extended.1))?.into_any())
});

implement_conversion!([] ObjectOutput, |output, py| {
    let object = Object { value: output.value.concatenate(py)?.unbind(), is_stale: output.is_stale };
    Extended(output.info, object).into_pyobject(py)
});

implement_conversion!([] Pieces, |pieces, py| Ok(pieces.concatenate(py)?.into_any()));

implement_conversion!([] crate::arguments::KeyText, |text, py| Ok(decode_key_text(py, &text.0)?.into_any()));

implement_conversion!([T: for<'any> IntoPyObject<'any>] Dataclass<T>, |dataclass, py| {
    let fields = pyo3::IntoPyObjectExt::into_bound_py_any(dataclass.1, py)?.cast_into::<PyTuple>()?;
    py.import("jesper.results")?.call_method1(dataclass.0, fields)
});

implement_conversion!([T: for<'any> IntoPyObject<'any>] crate::batch::ItemResult<T>, |item, py| match item.0 {
    Ok(value) => pyo3::IntoPyObjectExt::into_bound_py_any(value, py),
    Err(failure) => Ok(PyErr::from(failure).into_value(py).into_bound(py).into_any()),
});

impl Pieces {
    fn concatenate(self, py: Python) -> PyResult<Bound<PyBytes>> {
        let byte_count: usize = self.0.iter().map(Bytes::len).sum();
        // SAFETY: a null pointer requests a new `bytes` object with `byte_count` uninitialized bytes. Nothing else
        // refers to it until this function has initialized all of them.
        let (bytes, mut buffer) = unsafe {
            let pointer = ffi::PyBytes_FromStringAndSize(std::ptr::null(), byte_count as ffi::Py_ssize_t);
            let bytes = Bound::from_owned_ptr_or_err(py, pointer)?.cast_into_unchecked();
            let start = ffi::PyBytes_AsString(pointer).cast::<std::mem::MaybeUninit<u8>>();
            (bytes, std::slice::from_raw_parts_mut(start, byte_count))
        };
        let copy_pieces = move || self.0.into_iter().for_each(|piece| bytes::BufMut::put(&mut buffer, piece));
        if byte_count > MAX_ATTACHED_COPY_BYTES {
            py.detach(copy_pieces)
        } else {
            copy_pieces()
        };
        Ok(bytes)
    }
}

pub fn describe_namespace(namespace: Namespace) -> Dataclass<(String, bool, Option<f64>, SystemTime)> {
    let Namespace { name, visibility, retention, created_at } = namespace;
    let retention_seconds = retention.map(|period| period.as_secs_f64());
    Dataclass(
        "Namespace",
        (name, visibility == Visibility::Shared, retention_seconds, clamp_time(created_at)),
    )
}

pub fn describe_snapshot(
    info: SnapshotInfo,
    membership: &Membership,
) -> impl crate::operation::IntoOutput + use<> {
    let SnapshotInfo { owner, name, root, namespace, prefix, record_count, byte_count, created_at, .. } =
        info;
    let (owner, root, created) = (membership.get_lab_name(&owner), hex::encode(root), clamp_time(created_at));
    Dataclass("SnapshotInfo", (owner, name, root, namespace, record_count, byte_count, created, prefix))
}

fn clamp_time(time: SystemTime) -> SystemTime {
    time.min(SystemTime::UNIX_EPOCH + MAX_DATETIME)
}

fn decode_key_text<'py>(py: Python<'py>, text: &[u8]) -> PyResult<Bound<'py, PyString>> {
    match std::str::from_utf8(text) {
        Ok(text) => Ok(PyString::new(py, text)),
        Err(_) => PyString::from_encoded_object(&PyBytes::new(py, text), None, Some(c"surrogateescape")),
    }
}
