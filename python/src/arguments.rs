//! Converts Python arguments to the client's types.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use jesper_client::{Address, AddressError, Metadata, PutOptions, ReadAddress};
use jesper_types::Key;
use jesper_types::wire::Condition;
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyMemoryView, PyString};

use crate::error::{Failure, Result};

/// A larger `bytes` object is referenced instead of copied.
const MAX_COPIED_VALUE_BYTES: usize = 16 << 10;

/// The bytes of a `str`. As in a file name, a lone surrogate stands for a byte that is not UTF-8.
pub struct KeyText(pub Vec<u8>);

/// `OWNER:NAMESPACE/KEY`.
pub struct AddressArgument(pub Address);

/// `OWNER:NAMESPACE[@SNAPSHOT]/KEY`.
pub struct ReadArgument(pub ReadAddress);

/// The contents of any object with the buffer protocol, at the time of the call.
pub struct Value(pub Bytes);

/// Defines a tuple struct that is extracted from a tuple of keyword arguments. An error names the keyword.
macro_rules! define_arguments {
    ($(#[$attribute:meta])* $name:ident { $($keyword:ident: $type:ty),* }) => {
        $(#[$attribute])*
        pub struct $name($($type),*);

        impl pyo3::FromPyObject<'_, '_> for $name {
            type Error = pyo3::PyErr;

            fn extract(object: pyo3::Borrowed<pyo3::PyAny>) -> pyo3::PyResult<Self> {
                let ($($keyword),*) = object.extract()?;
                Ok(Self($($crate::arguments::extract_argument($keyword, stringify!($keyword))?),*))
            }
        }
    };
}
pub(crate) use define_arguments;

define_arguments! {
    #[derive(Clone, Copy, Default)]
    Slice { start: Option<i64>, end: Option<i64> }
}

define_arguments! {
    PutArguments { if_version: Option<u64>, if_absent: bool, metadata: Option<BTreeMap<String, String>> }
}

impl FromPyObject<'_, '_> for KeyText {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        let text = object.cast::<PyString>()?;
        Ok(Self(match text.to_str() {
            Ok(text) => text.into(),
            Err(_) => text.call_method1("encode", ("utf-8", "surrogateescape"))?.extract()?,
        }))
    }
}

impl FromPyObject<'_, '_> for AddressArgument {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        let ReadArgument(ReadAddress { address, snapshot }) = object.extract()?;
        match snapshot {
            Some(name) => Err(Failure::from_invalid_argument(AddressError::UnexpectedSnapshot(name)).into()),
            None => Ok(Self(address)),
        }
    }
}

impl ReadArgument {
    /// Returns the address, and the snapshot that it or the keyword `snapshot` names.
    pub fn resolve_snapshot(self, snapshot: Option<String>) -> Result<(Address, Option<String>)> {
        let source = self.0.with_snapshot(snapshot).map_err(Failure::from_invalid_argument)?;
        Ok((source.address, source.snapshot))
    }
}

impl FromPyObject<'_, '_> for ReadArgument {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        let KeyText(text) = object.extract()?;
        let name_start = text.iter().position(|&byte| byte == b'/').map_or(text.len(), |index| index + 1);
        let address =
            String::from_utf8_lossy(&text[..name_start]).parse().and_then(|mut source: ReadAddress| {
                source.address.key = Key::new(source.address.key.namespace(), &text[name_start..])?;
                Ok(source)
            });
        Ok(Self(address.map_err(|error| {
            Failure::from_invalid_argument(format!("address {:?}: {error}", String::from_utf8_lossy(&text)))
        })?))
    }
}

impl FromPyObject<'_, '_> for Value {
    type Error = PyErr;

    fn extract(object: Borrowed<PyAny>) -> PyResult<Self> {
        let bytes = match object.cast::<PyBytes>() {
            Ok(bytes) => bytes.to_owned(),
            Err(_) => {
                let view = PyMemoryView::from(&object)?;
                if contains_pointers(
                    view.getattr(intern!(object.py(), "format"))?.cast::<PyString>()?.to_str()?,
                ) {
                    return Err(PyTypeError::new_err("value contains object pointers; serialize it first"));
                }
                view.call_method0(intern!(object.py(), "tobytes"))?.cast_into()?
            }
        };
        Ok(Self(match bytes.as_bytes() {
            contents if contents.len() <= MAX_COPIED_VALUE_BYTES => Bytes::copy_from_slice(contents),
            _ => Bytes::from_owner(PyBackedBytes::from(bytes)),
        }))
    }
}

impl Slice {
    pub fn resolve_range(self, size: u64) -> Range<u64> {
        let resolve_index = |index: i64| u64::try_from(index).unwrap_or(size.saturating_add_signed(index));
        self.0.map_or(0, resolve_index)..self.1.map_or(size, resolve_index)
    }
}

impl PutArguments {
    pub fn into_options(self) -> Result<PutOptions> {
        let Self(if_version, if_absent, metadata) = self;
        let condition = match (if_version, if_absent) {
            (Some(_), true) => return Err(create_exclusion_error("if_version", "if_absent")),
            (Some(version), false) => Condition::Version(version),
            (None, true) => Condition::NotLive,
            (None, false) => Condition::Always,
        };
        let metadata = Metadata { user: metadata.unwrap_or_default(), ..Metadata::default() };
        Ok(PutOptions { condition, metadata, ..PutOptions::default() })
    }
}

/// Returns whether a buffer `format` (PEP 3118, with the string pointers of ctypes) has a pointer at any depth.
fn contains_pointers(format: &str) -> bool {
    // Colons enclose field names, and `Z` before a floating-point type means a complex number.
    format.split(':').step_by(2).any(|types| {
        types.contains(['O', 'P', 'X', 'z', '&'])
            || types.split('Z').skip(1).any(|suffix| !suffix.starts_with(['e', 'f', 'd', 'g']))
    })
}

pub fn extract_argument<'py, T: FromPyObjectOwned<'py>>(
    object: Bound<'py, PyAny>,
    keyword: &str,
) -> PyResult<T> {
    let result: PyResult<T> = object.extract().map_err(Into::into);
    result.inspect_err(|error| _ = error.add_note(object.py(), format!("while processing '{keyword}'")))
}

pub fn parse_seconds(name: &str, seconds: f64) -> Result<Duration> {
    Duration::try_from_secs_f64(seconds).ok().filter(|duration| !duration.is_zero()).ok_or_else(|| {
        Failure::from_invalid_argument(format!("{name} is {seconds}; expected a positive number of seconds"))
    })
}

pub fn create_exclusion_error(first_name: &str, second_name: &str) -> Failure {
    Failure::from_invalid_argument(format!("{first_name} cannot be combined with {second_name}"))
}
