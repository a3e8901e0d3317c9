//! Turns the exit status 0 into 1 in a process that has lost a file. No exit handler in Python can see or change it.

use std::ffi::{c_int, c_void};
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

use pyo3::prelude::*;

/// A forked child inherits this, but has another process id.
static FAILED_PROCESS_ID: AtomicU32 = AtomicU32::new(0);

// Unlike `atexit`, this function of glibc passes the status to its handler.
unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
}

#[pyfunction]
pub fn set_exit_failure(has_failed: bool) {
    FAILED_PROCESS_ID.store(if has_failed { std::process::id() } else { 0 }, Ordering::SeqCst);
}

#[pyfunction]
pub fn has_exit_failure() -> bool {
    FAILED_PROCESS_ID.load(Ordering::SeqCst) == std::process::id()
}

pub fn register_exit_handler() -> io::Result<()> {
    // SAFETY: the handler ignores its argument, and Python never unloads this library.
    match unsafe { on_exit(replace_success_status, std::ptr::null_mut()) } {
        0 => Ok(()),
        _ => Err(io::Error::other("on_exit cannot register another exit handler")),
    }
}

extern "C" fn replace_success_status(status: c_int, _argument: *mut c_void) {
    if status & 0xff == 0 && has_exit_failure() {
        // SAFETY: glibc supports `exit` in a handler. It runs the remaining handlers, and uses the last status.
        unsafe { libc::exit(1) }
    }
}
