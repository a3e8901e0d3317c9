//! Runs the production object layer and its collectors as tasks of simulated clients.

mod workload;

use std::sync::Arc;

use futures::FutureExt;
use jesper_client::{Client, Environment, NetEnvironment, ObjectResult, RecordClient};
use jesper_types::{DataKeys, Key, Timestamp};
use tokio::{runtime::Runtime, sync::Notify, task::JoinHandle};

pub use self::workload::Workload;
use crate::{
    checkers::{CheckResult, Property},
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

pub const NAMESPACE: &str = "objects";
/// Longer values are stored in chunks.
const INLINE_LIMIT: usize = 16;
const TASK_TIMEOUT: u64 = 300 * SECOND;
const RETRY_TIMEOUT: u64 = 60 * SECOND;

/// A tokio runtime without timers, sockets or threads. Its tasks run in a deterministic order.
pub struct TaskRuntime {
    runtime: Runtime,
    idle_signal: Arc<Notify>,
}

impl TaskRuntime {
    fn new() -> Self {
        let idle_signal = Arc::new(Notify::new());
        let sender = idle_signal.clone();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .on_thread_park(move || sender.notify_waiters())
            .build();
        Self { runtime: runtime.expect("a runtime without drivers needs no system resource"), idle_signal }
    }

    pub fn run_until_idle(&self) {
        self.runtime.block_on(self.idle_signal.notified());
    }
}

impl Simulation {
    /// Starts the task that `create_task` returns for a new object client of lab 0.
    pub fn spawn_task<F>(
        &mut self,
        create_task: impl FnOnce(Client) -> F,
    ) -> CheckResult<JoinHandle<F::Output>>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let index = self.add_client(0);
        let handle = &self.clients[index].handle;
        let environment =
            NetEnvironment::from_manual(handle.environment().clone(), self.clients[index].principal.key());
        let records = RecordClient::from_environment(
            environment,
            (*self.membership).clone(),
            handle.lab(),
            self.verifier.clone(),
        );
        let client = Client::new(records.with_timeout(handle.timeout()), DataKeys::default());
        let task = create_task(client.with_inline_limit(INLINE_LIMIT));
        let task = self.clients[index].tasks.insert(TaskRuntime::new()).runtime.spawn(task);
        self.poll_client(index).map(|()| task)
    }

    pub fn join_task<T>(&mut self, task: JoinHandle<T>) -> CheckResult<T> {
        self.wait_until(MILLISECOND, TASK_TIMEOUT, |_| {
            Ok((!task.is_finished()).then_some("a task does not finish"))
        })?;
        let result = task.now_or_never().expect("the task has finished");
        result.map_err(|error| Property::Robustness.create_violation(error.to_string()))
    }

    /// Runs the task that `create_task` returns, with a new client each time, until it succeeds.
    pub fn retry_task<T: Send + 'static, F>(&mut self, create_task: impl Fn(Client) -> F) -> CheckResult<T>
    where
        F: Future<Output = ObjectResult<T>> + Send + 'static,
    {
        let mut output = None;
        self.wait_until(SECOND, RETRY_TIMEOUT, |simulation| {
            let task = simulation.spawn_task(&create_task)?;
            let result = simulation.join_task(task)?.map(|value| output = Some(value));
            Ok(result.err().map(|error| format!("a task still fails: {error}")))
        })?;
        Ok(output.expect("the task has succeeded"))
    }
}

pub fn create_object_key(index: u64) -> Key {
    Key::new(NAMESPACE, format!("o{index}")).expect("the key is short")
}

/// Returns the simulation's true time.
pub fn get_time(client: &Client) -> Timestamp {
    client.records().environment().get_time()
}
