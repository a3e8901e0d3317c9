//! Python tells no finalizer the exit status of the process, but glibc passes it to the handlers of `on_exit`.

use std::ffi::{c_int, c_void};

use crate::runtime::ProcessLocal;

type Handler = ProcessLocal<Box<dyn Fn(c_int) + Send>>;
type OnExit = unsafe extern "C" fn(unsafe extern "C" fn(c_int, *mut c_void), *mut c_void) -> c_int;

/// Calls `handler` with the exit status, after the interpreter has ended, and not in a forked child.
/// Returns `false` if the C library cannot do so.
pub fn register_exit_handler(handler: impl Fn(c_int) + Send + 'static) -> bool {
    unsafe extern "C" fn call_handler(status: c_int, handler: *mut c_void) {
        // SAFETY: `handler` is the box that is leaked below.
        if let Ok(handler) = unsafe { &*handler.cast::<Handler>() }.get() {
            handler(status);
        }
    }
    // SAFETY: `OnExit` is the signature of `on_exit`, and a null pointer becomes `None`.
    let on_exit: Option<OnExit> =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_DEFAULT, c"on_exit".as_ptr())) };
    on_exit.is_some_and(|on_exit| {
        let handler: Box<Handler> = Box::new(ProcessLocal::new(Box::new(handler)));
        // SAFETY: the argument is never freed, and Python never unloads an extension module.
        unsafe { on_exit(call_handler, Box::into_raw(handler).cast()) == 0 }
    })
}
