//! One tokio runtime per process, and what makes `fork` safe while it runs.
//!
//! A child has none of its parent's threads. It starts its own runtime, whose new threads also seed new random
//! generators for nonces and request ids, and it never uses or drops what it inherited.

use std::mem::ManuallyDrop;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use pyo3::prelude::*;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Failure, Result};

const MAX_WORKER_COUNT: usize = 8;
/// A fork waits for the blocking threads to exit.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(20);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_micros(200);

/// Distinguishes a process from its ancestors, whose process ids the kernel can reuse.
static FORK_DEPTH: AtomicU32 = AtomicU32::new(0);
/// Locked only with the GIL, so never during a fork.
static RUNTIME: Mutex<Option<ProcessLocal<&'static Runtime>>> = Mutex::new(None);

/// A value that only the process that created it can use. A forked child leaks it, because dropping it could
/// deregister the parent's sockets from their shared epoll instance.
pub struct ProcessLocal<T> {
    value: ManuallyDrop<Option<T>>,
    fork_depth: u32,
}

struct Runtime {
    tokio: tokio::runtime::Runtime,
    pause: Arc<Pause>,
}

#[derive(Default)]
struct Pause {
    state: Mutex<PauseState>,
    resumed: Condvar,
}

#[derive(Default)]
struct PauseState {
    fork_count: usize,
    /// Threads that have started, and have neither paused nor exited.
    active_thread_count: usize,
}

/// Python's own fork handlers would run too late, after it has dropped the objects of the other threads.
pub fn register_fork_handler() -> std::io::Result<()> {
    extern "C" fn increment_fork_depth() {
        FORK_DEPTH.fetch_add(1, Relaxed);
    }
    // SAFETY: the handler is async-signal-safe, and Python never unloads an extension module.
    match unsafe { libc::pthread_atfork(None, None, Some(increment_fork_depth)) } {
        0 => Ok(()),
        errno => Err(std::io::Error::from_raw_os_error(errno)),
    }
}

#[pyfunction]
pub fn get_fork_depth() -> u32 {
    FORK_DEPTH.load(Relaxed)
}

/// Runs `future` on this process's runtime until the handle is dropped.
pub fn spawn_task<T: Send + 'static>(
    py: Python,
    future: impl Future<Output = T> + Send + 'static,
) -> PyResult<AbortOnDropHandle<T>> {
    let runtime = match find_runtime(py) {
        Some(runtime) => runtime,
        None => {
            let runtime = &*Box::leak(Box::new(Runtime::start()?));
            *lock_mutex(&RUNTIME) = Some(ProcessLocal::new(runtime));
            runtime
        }
    };
    Ok(AbortOnDropHandle::new(runtime.tokio.spawn(future)))
}

/// Stops every runtime thread between two tasks, before a fork. Otherwise the child could inherit a locked
/// watermark file, or entries of threads that it lacks in `parking_lot`'s global table of waiters.
#[pyfunction]
pub fn pause_runtime(py: Python) {
    let Some(Runtime { tokio, pause }) = find_runtime(py) else { return };
    lock_mutex(&pause.state).fork_count += 1;
    loop {
        let active_thread_count = lock_mutex(&pause.state).active_thread_count;
        if active_thread_count == 0 {
            return;
        }
        for _ in 0..active_thread_count.min(MAX_WORKER_COUNT) {
            tokio.spawn(async {
                pause.deactivate_thread();
                pause.activate_thread();
            });
        }
        std::thread::sleep(PAUSE_POLL_INTERVAL);
    }
}

/// Ends [`pause_runtime`] in the parent.
#[pyfunction]
pub fn resume_runtime(py: Python) {
    let Some(Runtime { pause, .. }) = find_runtime(py) else { return };
    let mut state = lock_mutex(&pause.state);
    // Another thread can have started the runtime after `pause_runtime`.
    state.fork_count = state.fork_count.saturating_sub(1);
    pause.resumed.notify_all();
}

/// This crate uses the standard library's mutexes, which have no global state.
pub fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> Self {
        Self { value: ManuallyDrop::new(Some(value)), fork_depth: get_fork_depth() }
    }

    pub fn get(&self) -> Result<&T> {
        self.value.as_ref().filter(|_| self.fork_depth == get_fork_depth()).ok_or_else(|| {
            Failure::from_invalid_argument(
                "this iterator or file belongs to a parent process; open it again after a fork",
            )
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.fork_depth == get_fork_depth() {
            self.value.take();
        }
    }
}

impl Runtime {
    fn start() -> std::io::Result<Self> {
        let pause = Arc::new(Pause::default());
        let (start_pause, stop_pause) = (pause.clone(), pause.clone());
        let tokio = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(std::thread::available_parallelism().map_or(1, usize::from).min(MAX_WORKER_COUNT))
            .thread_name("jesper")
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .on_thread_start(move || start_pause.activate_thread())
            .on_thread_stop(move || stop_pause.deactivate_thread())
            .enable_all()
            .build()?;
        Ok(Self { tokio, pause })
    }
}

impl Pause {
    /// Blocks while a fork is in progress.
    fn activate_thread(&self) {
        let state = self.resumed.wait_while(lock_mutex(&self.state), |state| state.fork_count > 0);
        state.unwrap_or_else(PoisonError::into_inner).active_thread_count += 1;
    }

    fn deactivate_thread(&self) {
        lock_mutex(&self.state).active_thread_count -= 1;
    }
}

fn find_runtime(_: Python) -> Option<&'static Runtime> {
    lock_mutex(&RUNTIME).as_ref()?.get().ok().copied()
}
