//! Python hides a propagating exception from `__del__` and from weak references' callbacks, but not from `Drop`.

use pyo3::prelude::*;

/// When it is deallocated, it calls its callback with the exception that is propagating, or with `None`.
#[pyclass(frozen, module = "jesper._native")]
pub struct DeallocationHook(Py<PyAny>);

#[pymethods]
impl DeallocationHook {
    #[staticmethod]
    fn from_callback(callback: Py<PyAny>) -> Self {
        Self(callback)
    }
}

impl Drop for DeallocationHook {
    fn drop(&mut self) {
        Python::attach(|py| {
            let pending = PyErr::take(py);
            if let Err(error) = self.0.call1(py, (pending.as_ref().map(|error| error.value(py)),)) {
                error.write_unraisable(py, None);
            }
            if let Some(error) = pending {
                error.restore(py);
            }
        });
    }
}
