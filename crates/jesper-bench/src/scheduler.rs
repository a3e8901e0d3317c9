//! Starts the operations of a trace, at their scheduled times or in a closed loop, and records the history.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jesper_types::{Timestamp, get_system_time};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::{JoinHandle, JoinSet};

use crate::trace::{Action, HistoryLine, Outcome, TraceLine};

/// Bounds the generator's memory under overload. A delayed operation's latency still counts from `at_us`.
const MAX_OPEN_OPERATIONS: usize = 100_000;
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Carries out trace lines against one system.
pub trait Executor: Send + Sync + 'static {
    fn execute_line(&self, line: &TraceLine) -> impl Future<Output = Outcome> + Send;
}

/// Unix time in microseconds that never goes backwards within the process.
pub fn get_time_us() -> Timestamp {
    static ORIGIN: std::sync::LazyLock<(Instant, Timestamp)> =
        std::sync::LazyLock::new(|| (Instant::now(), get_system_time()));
    ORIGIN.1 + ORIGIN.0.elapsed().as_micros() as u64
}

/// Starts each line at `start_us + at_us`, whether or not earlier ones have finished. Only faults wait for each
/// other. The history is in trace order, with Unix times.
pub async fn run_open_loop(
    executor: &Arc<impl Executor>,
    trace: impl Iterator<Item = TraceLine> + Send + 'static,
    start_us: Timestamp,
) -> Vec<HistoryLine> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let (executor, runtime) = (executor.clone(), tokio::runtime::Handle::current());
    // A thread of its own keeps the schedule while the runtime is busy, and sleeps more precisely.
    let dispatcher = tokio::task::spawn_blocking(move || {
        let permits = Arc::new(Semaphore::new(MAX_OPEN_OPERATIONS));
        let mut last_fault: Option<JoinHandle<()>> = None;
        for (index, mut line) in trace.enumerate() {
            line.at_us = line.at_us.saturating_add(start_us);
            while !sender.is_closed()
                && let Some(delay_us) = line.at_us.checked_sub(get_time_us())
            {
                std::thread::sleep(Duration::from_micros(delay_us).min(CANCELLATION_POLL_INTERVAL));
            }
            if sender.is_closed() {
                return;
            }
            let permit = runtime.block_on(permits.clone().acquire_owned());
            let is_fault = matches!(line.action, Action::Fault(_));
            let previous_fault = last_fault.take_if(|_| is_fault);
            let (executor, sender) = (executor.clone(), sender.clone());
            let task = runtime.spawn(async move {
                if let Some(previous_fault) = previous_fault {
                    let _ = previous_fault.await;
                }
                let _ = sender.send((index, record_operation(&*executor, line).await));
                drop(permit);
            });
            if is_fault {
                last_fault = Some(task);
            }
        }
    });
    dispatcher.await.expect("the dispatcher does not panic");
    let mut history = Vec::new();
    while let Some((index, entry)) = receiver.recv().await {
        history.resize_with(history.len().max(index + 1), || None);
        history[index] = Some(entry);
    }
    history.into_iter().map(|entry| entry.expect("every operation reports an outcome")).collect()
}

/// Keeps `concurrency` operations open until `trace` ends. Each line's `at_us` becomes its actual start.
pub async fn run_closed_loop(
    executor: &Arc<impl Executor>,
    trace: impl Iterator<Item = TraceLine> + Send + 'static,
    concurrency: usize,
) -> Vec<HistoryLine> {
    let trace = Arc::new(Mutex::new(trace.fuse()));
    let workers = JoinSet::from_iter((0..concurrency).map(|_| {
        let (executor, trace) = (executor.clone(), trace.clone());
        async move {
            let mut history = Vec::new();
            for line in std::iter::from_fn(|| trace.lock().next()) {
                history.push(record_operation(&*executor, TraceLine { at_us: get_time_us(), ..line }).await);
            }
            history
        }
    }));
    let mut history = Vec::from_iter(workers.join_all().await.into_iter().flatten());
    history.sort_by_cached_key(|entry| entry.trace.at_us);
    history
}

async fn record_operation(executor: &impl Executor, trace: TraceLine) -> HistoryLine {
    let started_us = get_time_us();
    let outcome = executor.execute_line(&trace).await;
    HistoryLine { trace, started_us, finished_us: get_time_us(), outcome }
}
