//! Runs futures on the runtime, and delivers their results to a blocked thread or an asyncio event loop.

use std::io::{Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::panic::AssertUnwindSafe;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, intern};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{ErrorClass, Failure, Result};
use crate::runtime::{ProcessLocal, lock_mutex, spawn_task};

/// The longest delay of a signal handler, such as that of Ctrl-C.
pub const SIGNAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A Rust value that the receiving Python thread converts.
pub type Output = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

pub trait IntoOutput: for<'py> IntoPyObject<'py> + Send + 'static {
    fn into_output(self) -> Output {
        Box::new(|py| self.into_py_any(py))
    }
}

impl<T: for<'py> IntoPyObject<'py> + Send + 'static> IntoOutput for T {}

/// A call that has not started yet.
#[pyclass(frozen, module = "jesper._native")]
pub struct Operation(ProcessLocal<Mutex<Option<BoxFuture<'static, Result<Output>>>>>);

/// A running call. Dropping it cancels the call.
#[pyclass(frozen, module = "jesper._native")]
pub struct Task(ProcessLocal<AbortOnDropHandle<()>>);

/// The finished calls of one event loop. One wake-up delivers all that finished since the last one.
#[pyclass(frozen, weakref, module = "jesper._native")]
pub struct CompletionQueue(ProcessLocal<Arc<Completions>>);

struct Completions {
    /// Each asyncio future with its result.
    results: Mutex<Vec<(Py<PyAny>, Result<Output>)>>,
    reader: UnixStream,
    writer: UnixStream,
}

impl Operation {
    pub fn new<T: IntoOutput>(future: impl Future<Output = Result<T>> + Send + 'static) -> Self {
        Self::from_output(future.map_ok(T::into_output))
    }

    pub fn from_output(future: impl Future<Output = Result<Output>> + Send + 'static) -> Self {
        Self(ProcessLocal::new(Mutex::new(Some(future.boxed()))))
    }

    fn take_future(&self) -> PyResult<BoxFuture<'static, Result<Output>>> {
        let future = lock_mutex(self.0.get()?).take();
        future.ok_or_else(|| PyRuntimeError::new_err("the operation has already started"))
    }

    fn start_task(
        &self,
        py: Python,
        deliver_result: impl FnOnce(Result<Output>) + Send + 'static,
    ) -> PyResult<Task> {
        let future = AssertUnwindSafe(self.take_future()?).catch_unwind().unwrap_or_else(|_| {
            Err(Failure::new(ErrorClass::Other, "the operation panicked; a write may have taken effect"))
        });
        Ok(Task(ProcessLocal::new(spawn_task(py, future.map(deliver_result))?)))
    }
}

#[pymethods]
impl Operation {
    /// Runs the call without the GIL. An exception from a signal handler cancels it.
    fn wait(&self, py: Python) -> PyResult<Py<PyAny>> {
        let (sender, mut receiver) = mpsc::sync_channel(1);
        let _task = self.start_task(py, move |result| _ = sender.send(result))?;
        loop {
            let receiver = &mut receiver;
            match py.detach(move || receiver.recv_timeout(SIGNAL_POLL_INTERVAL)) {
                Ok(result) => return result?(py),
                Err(RecvTimeoutError::Timeout) => py.check_signals()?,
                Err(RecvTimeoutError::Disconnected) => {
                    return Err(PyRuntimeError::new_err("the operation panicked"));
                }
            }
        }
    }
}

#[pymethods]
impl Task {
    fn cancel(&self) {
        if let Ok(handle) = self.0.get() {
            handle.abort();
        }
    }
}

#[pymethods]
impl CompletionQueue {
    #[new]
    fn new() -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        Ok(Self(ProcessLocal::new(Arc::new(Completions { results: Mutex::default(), reader, writer }))))
    }

    /// Returns the descriptor that becomes readable when `deliver_results` has work.
    fn fileno(&self) -> Result<RawFd> {
        Ok(self.0.get()?.reader.as_raw_fd())
    }

    fn start_operation(&self, py: Python, operation: &Operation, future: Py<PyAny>) -> PyResult<Task> {
        let completions = self.0.get()?.clone();
        operation.start_task(py, move |result| {
            let mut results = lock_mutex(&completions.results);
            results.push((future, result));
            if results.len() == 1 {
                drop(results);
                // This fails only if the socket is full, and therefore readable.
                _ = (&completions.writer).write(&[0]);
            }
        })
    }

    fn deliver_results(&self, py: Python) -> PyResult<()> {
        let completions = self.0.get()?;
        _ = (&completions.reader).read(&mut [0; 64]);
        let results = std::mem::take(&mut *lock_mutex(&completions.results));
        // The awaiting coroutine converts the result, so that a cancelled one consumes nothing from a stream.
        let resolve_future = |future: Py<PyAny>, result| {
            if !future.call_method0(py, intern!(py, "done"))?.is_truthy(py)? {
                let completion = Completion(ProcessLocal::new(Mutex::new(Some(result))));
                future.call_method1(py, intern!(py, "set_result"), (completion,))?;
            }
            Ok(())
        };
        // An exception from a signal handler must not leave the remaining futures pending.
        let mut outcome = Ok(());
        for (future, result) in results {
            outcome = outcome.and(resolve_future(future, result));
        }
        outcome
    }
}

/// The unconverted result of a call.
#[pyclass(frozen, module = "jesper._native")]
pub struct Completion(ProcessLocal<Mutex<Option<Result<Output>>>>);

#[pymethods]
impl Completion {
    fn take_result(&self, py: Python) -> PyResult<Py<PyAny>> {
        let result = lock_mutex(self.0.get()?).take();
        result.ok_or_else(|| PyRuntimeError::new_err("the result was already taken"))??(py)
    }
}
