//! Streams of batches behind Python's iterators.

use std::sync::{Arc, Mutex};

use futures::StreamExt;
use pyo3::prelude::*;
use pyo3::{IntoPyObjectExt, intern};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Failure, Result};
use crate::operation::{IntoOutput, Operation, Output};
use crate::runtime::{ProcessLocal, lock_mutex, spawn_task};

/// A task reads one batch ahead. A cancelled or interrupted read loses no batch, and every read after an error repeats that
/// error, so a stream never appears complete when it is not.
#[pyclass(frozen, module = "jesper._native")]
pub struct Stream(ProcessLocal<Arc<StreamState>>);

struct StreamState {
    receiver: tokio::sync::Mutex<mpsc::Receiver<Event>>,
    /// Holds a batch until a Python thread converts it, and the last event for ever.
    next_event: Mutex<Option<Event>>,
    _task: AbortOnDropHandle<()>,
}

enum Event {
    Batch(Output),
    Error(Failure),
    End,
}

impl Stream {
    pub fn new<T: IntoOutput>(
        py: Python,
        batches: impl futures::Stream<Item = Result<T>> + Send + 'static,
    ) -> PyResult<Self> {
        let (sender, receiver) = mpsc::channel(1);
        let mut batches = batches.boxed();
        let task = spawn_task(py, async move {
            while let Ok(permit) = sender.reserve().await {
                match batches.next().await {
                    Some(Ok(batch)) => permit.send(Event::Batch(batch.into_output())),
                    Some(Err(failure)) => return permit.send(Event::Error(failure)),
                    None => return permit.send(Event::End),
                }
            }
        })?;
        let state = StreamState { receiver: receiver.into(), next_event: Mutex::default(), _task: task };
        Ok(Self(ProcessLocal::new(Arc::new(state))))
    }
}

#[pymethods]
impl Stream {
    /// Appends the next batch to the deque `items`. The result is `False` at the end.
    ///
    /// A returned batch would be lost if a signal handler raised before the caller stored it.
    fn read_batch(&self, items: Py<PyAny>) -> Result<Operation> {
        let state = self.0.get()?.clone();
        Ok(Operation::from_output(async move {
            let mut receiver = state.receiver.lock().await;
            if lock_mutex(&state.next_event).is_none() {
                let event = receiver.recv().await;
                *lock_mutex(&state.next_event) = event;
            }
            drop(receiver);
            Ok(Box::new(move |py: Python| state.move_batch(items.bind(py))?.into_py_any(py)) as Output)
        }))
    }
}

impl StreamState {
    fn move_batch(&self, items: &Bound<PyAny>) -> PyResult<bool> {
        let batch = match &mut *lock_mutex(&self.next_event) {
            Some(Event::End) => return Ok(false),
            Some(Event::Error(failure)) => Err(failure.clone()),
            event => match event.take() {
                Some(Event::Batch(batch)) => Ok(batch),
                _ => Err(Failure::from_invalid_argument("another thread or task is reading this iterator")),
            },
        };
        items.call_method1(intern!(items.py(), "extend"), (batch?(items.py())?,))?;
        Ok(true)
    }
}
