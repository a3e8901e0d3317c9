//! Tells a finalizer why it runs.
//!
//! Python hides a propagating exception from `__del__` and from weak references' callbacks, but not from `Drop`.

use std::cell::Cell;
use std::ffi::{c_int, c_void};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyType;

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

thread_local! {
    static IS_COLLECTING: Cell<bool> = const { Cell::new(false) };
}

/// For `gc.callbacks`. A callback in Python would run signal handlers, and the collector would drop their exceptions.
#[pyfunction]
pub fn record_collection_phase(phase: &str, _info: &Bound<PyAny>) {
    IS_COLLECTING.set(phase == "start");
}

/// Returns whether the cycle collector is running on this thread.
#[pyfunction]
pub fn is_collecting_cycles() -> bool {
    IS_COLLECTING.get()
}

// The unwinder that the standard library links. It needs no symbol table.
unsafe extern "C" {
    fn _Unwind_Backtrace(
        callback: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        argument: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetRegionStart(context: *mut c_void) -> usize;
}

/// Returns the addresses of the functions on this thread's native stack.
fn list_stack_functions() -> Vec<usize> {
    unsafe extern "C" fn record_function(context: *mut c_void, functions: *mut c_void) -> c_int {
        // SAFETY: the unwinder passes a valid context, and the vector below, which nothing else borrows.
        unsafe { (*functions.cast::<Vec<usize>>()).push(_Unwind_GetRegionStart(context)) };
        0
    }
    let mut functions = Vec::<usize>::new();
    // SAFETY: `functions` outlives the call, and has the type that `record_function` expects.
    unsafe { _Unwind_Backtrace(record_function, (&raw mut functions).cast()) };
    functions
}

/// Returns whether CPython is running a deallocation that it has postponed because of its nesting depth.
/// The containers of that object are no longer on the stack. A build that inlines these functions yields `false`.
#[pyfunction]
pub fn is_deallocation_postponed() -> bool {
    let functions = list_stack_functions();
    [c"_PyTrash_end", c"_PyTrash_thread_destroy_chain"].iter().any(|name| {
        // SAFETY: `name` is a C string, and the address is only compared.
        let function = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
        !function.is_null() && functions.contains(&function.addr())
    })
}

/// Returns whether the `tp_dealloc` function of one of `classes` is on this thread's native stack.
#[pyfunction]
pub fn is_deallocating(classes: Vec<Bound<PyType>>) -> bool {
    let functions = list_stack_functions();
    classes.iter().any(|class| {
        // SAFETY: `class` is a live type, and this thread holds the GIL.
        let deallocator = unsafe { ffi::PyType_GetSlot(class.as_type_ptr(), ffi::Py_tp_dealloc) };
        functions.contains(&deallocator.addr())
    })
}
