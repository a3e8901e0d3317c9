//! Shows which native code calls a file. A destructor in C or C++ has no Python frame.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyType;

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
#[pyfunction]
pub fn list_stack_functions() -> Vec<usize> {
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

/// Returns the addresses of the `tp_dealloc` and `tp_finalize` functions of `classes`.
#[pyfunction]
pub fn list_destructors(classes: Vec<Bound<PyType>>) -> Vec<usize> {
    let get_slots = |class: &Bound<PyType>| {
        // SAFETY: `class` is a live type, and this thread holds the GIL.
        [ffi::Py_tp_dealloc, ffi::Py_tp_finalize]
            .map(|slot| unsafe { ffi::PyType_GetSlot(class.as_type_ptr(), slot) })
    };
    classes
        .iter()
        .flat_map(get_slots)
        .filter(|function| !function.is_null())
        .map(|function| function.addr())
        .collect()
}

/// Returns the name under which a shared library exports the function at `address`.
#[pyfunction]
pub fn find_symbol_name(address: usize) -> Option<String> {
    find_address_field(address, |info| info.dli_sname)
}

/// Returns the path of the shared library or executable that contains `address`.
#[pyfunction]
pub fn find_library_path(address: usize) -> Option<String> {
    find_address_field(address, |info| info.dli_fname)
}

fn find_address_field(address: usize, select_field: fn(&libc::Dl_info) -> *const c_char) -> Option<String> {
    // SAFETY: `Dl_info` consists of nullable pointers, and `dladdr` only compares `address`.
    // Python never unloads the library that holds the string.
    unsafe {
        let mut info: libc::Dl_info = std::mem::zeroed();
        let is_found = libc::dladdr(std::ptr::without_provenance(address), &mut info) != 0;
        let field = select_field(&info);
        (is_found && !field.is_null()).then(|| CStr::from_ptr(field).to_string_lossy().into())
    }
}
