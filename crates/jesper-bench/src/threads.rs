//! The threads that run the clients. Each has its own single-threaded runtime and its own connections.
//!
//! An operation then never crosses threads, and a busy thread writes all of its requests to a node at once. On a
//! shared work-stealing runtime, wake-ups and lock contention cost more than verification.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::trace::TraceLine;

/// A runtime polls for I/O after this many tasks, or when it has none left.
const TASKS_PER_IO_POLL: u32 = 512;
/// A read exchanges four requests and replies, and a write one.
const READ_COST: f64 = 3.0;

thread_local!(static THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) });

/// Dropping it stops the threads.
pub struct ClientThreads {
    pub runtimes: Vec<Handle>,
    _stop_senders: Vec<oneshot::Sender<()>>,
}

/// Gives each lab an interval of the threads in proportion to its load, so that few labs need several.
pub struct ThreadAssignment {
    intervals: BTreeMap<usize, Range<f64>>,
    thread_count: usize,
}

/// Returns the index of the calling thread, if it is one of the [`ClientThreads`].
pub fn get_thread_index() -> Option<usize> {
    THREAD_INDEX.get()
}

impl ClientThreads {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let start_thread = |index| {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .event_interval(TASKS_PER_IO_POLL)
                .build()?;
            let (handle, (sender, receiver)) = (runtime.handle().clone(), oneshot::channel());
            std::thread::Builder::new().name("clients".into()).spawn(move || {
                THREAD_INDEX.set(Some(index));
                runtime.block_on(receiver)
            })?;
            Ok((handle, sender))
        };
        let (runtimes, _stop_senders) =
            (0..thread_count).map(start_thread).collect::<std::io::Result<_>>()?;
        Ok(Self { runtimes, _stop_senders })
    }
}

impl ThreadAssignment {
    pub fn from_sample(sample: &[TraceLine], thread_count: usize) -> Self {
        let mut costs = BTreeMap::<usize, f64>::new();
        for line in sample {
            *costs.entry(line.lab).or_default() += if line.is_update() { 1.0 } else { READ_COST };
        }
        let (scale, mut end) = (thread_count as f64 / costs.values().sum::<f64>(), 0.0);
        let intervals = costs.into_iter().map(|(lab, cost)| {
            let start = end;
            end += cost * scale;
            (lab, start..end)
        });
        Self { intervals: intervals.collect(), thread_count }
    }

    /// All lines of one client go to one thread.
    pub fn select_thread(&self, line: &TraceLine) -> usize {
        let Some(interval) = self.intervals.get(&line.lab) else { return line.lab % self.thread_count };
        let fraction = (line.client as f64 * std::f64::consts::GOLDEN_RATIO).fract();
        ((interval.start + (interval.end - interval.start) * fraction) as usize).min(self.thread_count - 1)
    }
}
