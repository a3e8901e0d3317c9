//! Starts the operations of a trace, at their scheduled times or in a closed loop, and records the history.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use jesper_types::{Timestamp, get_system_time};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;

use crate::threads::{ThreadAssignment, extend_pacing, record_latency};
use crate::trace::{Action, HistoryLine, Outcome, TraceLine};

/// Bounds the generator's memory under overload. A delayed operation's latency still counts from `at_us`.
const MAX_OPEN_OPERATIONS: usize = 1_000_000;
/// The dispatcher sleeps at least this long, so that each wake-up of a runtime starts several operations.
const MIN_DISPATCH_INTERVAL_US: u64 = 1000;
const MIN_OPEN_OPERATIONS_PER_RUNTIME: usize = 8;
/// A thread hands over its finished operations in chunks of this length. One growing list would be copied, and would
/// take page faults on every copy, during the measurement.
const HISTORY_CHUNK_LENGTH: usize = 1024;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Carries out trace lines against one system.
pub trait Executor: Send + Sync + 'static {
    fn execute_line(&self, line: &TraceLine) -> impl Future<Output = Outcome> + Send;

    /// Returns the runtimes over which the operations are spread.
    fn list_runtimes(&self) -> Vec<Handle> {
        vec![Handle::current()]
    }

    fn get_max_closed_loop_runtimes(&self) -> usize {
        usize::MAX
    }
}

/// Unix time minus `CLOCK_MONOTONIC`. Unless it is set, the first call of [`get_time_us`] measures it.
static CLOCK_OFFSET_US: OnceLock<u64> = OnceLock::new();

/// Processes with one `offset_us` share a clock, even while the system clock is stepped.
pub fn set_clock_offset(offset_us: u64) {
    CLOCK_OFFSET_US.set(offset_us).expect("the offset is set once, before the first call of get_time_us");
}

/// Unix time in microseconds that never goes backwards within the process.
pub fn get_time_us() -> Timestamp {
    let offset_us = CLOCK_OFFSET_US.get_or_init(|| get_system_time().saturating_sub(get_monotonic_time_us()));
    offset_us.saturating_add(get_monotonic_time_us())
}

fn get_monotonic_time_us() -> u64 {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Starts each line at `start_us + at_us`, whether or not earlier ones have finished. Only faults wait for each
/// other. The history is in trace order, with Unix times.
pub async fn run_open_loop(
    executor: &Arc<impl Executor>,
    assignment: &ThreadAssignment,
    trace: impl Iterator<Item = TraceLine> + Send + 'static,
    start_us: Timestamp,
) -> Vec<HistoryLine> {
    let (history_sender, mut history_receiver) = mpsc::unbounded_channel();
    let start_runner = |runtime: &Handle, mode| {
        let (sender, receiver) = mpsc::unbounded_channel();
        runtime.spawn(start_operations(executor.clone(), receiver, history_sender.clone(), mode));
        sender
    };
    let mode = if assignment.is_paced { StartMode::Paced } else { StartMode::Immediate };
    let senders = Vec::from_iter(executor.list_runtimes().iter().map(|runtime| start_runner(runtime, mode)));
    let (fault_sender, assignment) =
        (start_runner(&Handle::current(), StartMode::Sequential), assignment.clone());
    // A thread of its own keeps the schedule while the runtime is busy, and sleeps more precisely.
    let dispatcher = std::thread::spawn(move || {
        let permits = Arc::new(Semaphore::new(MAX_OPEN_OPERATIONS));
        let lines = trace.map(|line| TraceLine { at_us: line.at_us.saturating_add(start_us), ..line });
        let mut lines = lines.enumerate().peekable();
        while !history_sender.is_closed() {
            let now_us = get_time_us();
            while let Ok(permit) = permits.clone().try_acquire_owned()
                && let Some((index, line)) = lines.next_if(|(_, line)| line.at_us <= now_us)
            {
                let sender = match line.action {
                    Action::Fault(_) => &fault_sender,
                    _ => &senders[assignment.select_thread(&line)],
                };
                let _ = sender.send((index, line, permit));
            }
            let Some((_, next)) = lines.peek() else { return };
            let delay_us = next.at_us.max(now_us + MIN_DISPATCH_INTERVAL_US).saturating_sub(get_time_us());
            std::thread::sleep(Duration::from_micros(delay_us).min(CANCELLATION_POLL_INTERVAL));
        }
    });
    let mut chunks = Vec::new();
    while history_receiver.recv_many(&mut chunks, usize::MAX).await > 0 {}
    dispatcher.join().expect("the dispatcher does not panic");
    let mut history = vec![None; chunks.iter().map(Vec::len).sum()];
    chunks.into_iter().flatten().for_each(|(index, entry)| history[index] = Some(entry));
    history.into_iter().map(|entry| entry.expect("every operation reports an outcome")).collect()
}

/// Keeps `concurrency` operations open until `trace` ends. Each line's `at_us` becomes its actual start.
pub async fn run_closed_loop(
    executor: &Arc<impl Executor>,
    trace: impl Iterator<Item = TraceLine> + Send + 'static,
    concurrency: usize,
) -> Vec<HistoryLine> {
    let trace = Arc::new(Mutex::new(trace.fuse()));
    let (mut runtimes, mut workers) = (executor.list_runtimes(), JoinSet::new());
    runtimes.truncate(executor.get_max_closed_loop_runtimes());
    for index in 0..concurrency {
        let (executor, trace) = (executor.clone(), trace.clone());
        let worker = async move {
            let mut history = Vec::new();
            for line in std::iter::from_fn(|| trace.lock().next()) {
                history.push(record_operation(&*executor, TraceLine { at_us: get_time_us(), ..line }).await);
            }
            history
        };
        workers.spawn_on(worker, &runtimes[index / MIN_OPEN_OPERATIONS_PER_RUNTIME % runtimes.len()]);
    }
    let parts = workers.join_all().await;
    let mut history = Vec::with_capacity(parts.iter().map(Vec::len).sum());
    history.extend(parts.into_iter().flatten());
    history.sort_by_cached_key(|entry| entry.trace.at_us);
    history
}

#[derive(Clone, Copy)]
enum StartMode {
    Immediate,
    Paced,
    /// Each operation waits for the previous one.
    Sequential,
}

/// One thread's finished operations, with their indexes in the trace. Dropping it sends the last chunk.
struct HistoryWriter {
    chunk: Mutex<HistoryChunk>,
    sender: mpsc::UnboundedSender<HistoryChunk>,
}

type HistoryChunk = Vec<(usize, HistoryLine)>;

impl HistoryWriter {
    fn add_entry(&self, index: usize, entry: HistoryLine) {
        let mut chunk = self.chunk.lock();
        chunk.push((index, entry));
        if chunk.len() == HISTORY_CHUNK_LENGTH {
            let _ = self.sender.send(std::mem::replace(&mut chunk, Vec::with_capacity(HISTORY_CHUNK_LENGTH)));
        }
    }
}

impl Drop for HistoryWriter {
    fn drop(&mut self) {
        let _ = self.sender.send(std::mem::take(self.chunk.get_mut()));
    }
}

/// Starts each of the numbered `lines` on the current runtime, and sends its outcome to `history`.
async fn start_operations(
    executor: Arc<impl Executor>,
    mut lines: mpsc::UnboundedReceiver<(usize, TraceLine, OwnedSemaphorePermit)>,
    history: mpsc::UnboundedSender<HistoryChunk>,
    mode: StartMode,
) {
    // Only this thread changes the reference count.
    let shared = Arc::new((executor, HistoryWriter { chunk: Mutex::default(), sender: history }));
    while let Some((index, line, permit)) = lines.recv().await {
        let shared = shared.clone();
        let operation = tokio::spawn(async move {
            let (executor, history) = &*shared;
            history.add_entry(index, record_operation(&**executor, line).await);
            drop(permit);
        });
        match mode {
            StartMode::Immediate => {}
            StartMode::Paced => extend_pacing(),
            StartMode::Sequential => drop(operation.await),
        }
    }
}

async fn record_operation(executor: &impl Executor, trace: TraceLine) -> HistoryLine {
    let started_us = get_time_us();
    let outcome = executor.execute_line(&trace).await;
    let finished_us = get_time_us();
    record_latency(finished_us - started_us);
    HistoryLine { trace, started_us, finished_us, outcome }
}
