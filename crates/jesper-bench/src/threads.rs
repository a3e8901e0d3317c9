//! The threads that run the clients. Each has its own single-threaded runtime and, by default, its own connections.
//!
//! An operation then never crosses threads, and a busy thread writes all of its requests to a node at once. On a
//! shared work-stealing runtime, wake-ups and lock contention cost more than verification.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;
use tokio::sync::oneshot;

use crate::trace::TraceLine;

/// A runtime polls for I/O after this many tasks, or when it has none left.
const TASKS_PER_IO_POLL: u32 = 512;
/// A read exchanges four requests and replies, and a write one.
const READ_COST: f64 = 3.0;
/// The labs' loads are estimated from this many first lines of a trace.
const SAMPLE_LINE_COUNT: usize = 20_000;
/// A lab gets one more thread, with more connections, once it exceeds its threads' shares by this much of one share.
const TOLERATED_IMBALANCE: f64 = 0.25;
/// Above this many operations per second on each unpaced thread, the threads wake once per poll interval, and not once
/// per reply. The delay counts towards the measured latencies.
const MIN_PACED_RATE: f64 = 1000.0;
/// The poll interval is this fraction of the operations' mean latency, within the bounds.
const POLLS_PER_LATENCY: u64 = 12;
const MIN_POLL_INTERVAL_US: u64 = 1000;
const MAX_POLL_INTERVAL_US: u64 = 24_000;
/// The mean latency follows about this many recent operations.
const AVERAGED_OPERATION_COUNT: u64 = 256;
/// How long one call of [`extend_pacing`] stays in effect.
const PACING_DURATION: Duration = Duration::from_millis(20);

thread_local! {
    static THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
    static MEAN_LATENCY_US: Cell<u64> = const { Cell::new(0) };
    static WOKE_AT: Cell<Instant> = Cell::new(Instant::now());
    static PACED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// How many of the [`ClientThreads`] a load uses.
#[derive(Clone, Copy)]
pub struct ThreadCounts {
    pub unpaced: usize,
    /// A thread that needs most of a core starves beside many busy nodes, and at a higher priority it stalls those
    /// on its core. A paced load therefore gets enough threads that each is no busier than a node.
    pub paced: usize,
    /// The paced threads that do not make the labs' slices smaller. With them, two light labs need not share a thread.
    spare: usize,
    /// No thread is then paced, because its sleep would delay the other threads' requests and replies.
    pub shares_connections: bool,
}

/// Dropping it stops the threads.
pub struct ClientThreads {
    pub runtimes: Vec<Handle>,
    _stop_senders: Vec<oneshot::Sender<()>>,
}

/// Balances the labs of an open loop over the threads. A lab has one thread, and so one connection per node,
/// unless its load needs more.
#[derive(Clone)]
pub struct ThreadAssignment {
    threads_by_lab: BTreeMap<usize, Vec<usize>>,
    thread_count: usize,
    /// The labs that read, and so need connections to other labs' nodes.
    reading_labs: Vec<usize>,
    pub is_paced: bool,
}

/// Returns the index of the calling thread, if it is one of the [`ClientThreads`].
pub fn get_thread_index() -> Option<usize> {
    THREAD_INDEX.get()
}

/// Makes the calling thread sleep out its poll interval whenever it runs out of work, so that replies accumulate.
pub fn extend_pacing() {
    PACED_UNTIL.set(Some(Instant::now() + PACING_DURATION));
}

/// Adapts the calling thread's poll interval to an operation that took `latency_us`.
pub fn record_latency(latency_us: u64) {
    let sample = latency_us.min(POLLS_PER_LATENCY * MAX_POLL_INTERVAL_US);
    MEAN_LATENCY_US
        .set((MEAN_LATENCY_US.get() * (AVERAGED_OPERATION_COUNT - 1) + sample) / AVERAGED_OPERATION_COUNT);
}

impl ThreadCounts {
    pub fn new(requested_count: Option<usize>, core_count: usize) -> Self {
        let unpaced = requested_count.unwrap_or(core_count * 2 / 5);
        let spare = if requested_count.is_none() { 3 * unpaced } else { 0 };
        Self {
            unpaced,
            paced: requested_count.unwrap_or(5 * unpaced) + spare,
            spare,
            shares_connections: false,
        }
    }
}

impl ClientThreads {
    pub fn start(thread_count: usize) -> std::io::Result<Self> {
        let start_thread = |index| {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .event_interval(TASKS_PER_IO_POLL)
                .on_thread_park(sleep_if_paced)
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
    pub fn from_trace(trace: impl Iterator<Item = TraceLine>, counts: ThreadCounts) -> Self {
        let sample = Vec::from_iter(trace.take(SAMPLE_LINE_COUNT));
        let seconds = sample.last().map_or(0, |line| line.at_us) as f64 / 1e6;
        let is_paced = !counts.shares_connections
            && sample.len() as f64 > MIN_PACED_RATE * counts.unpaced.max(1) as f64 * seconds;
        let thread_count = if is_paced { counts.paced } else { counts.unpaced }.max(1);
        let mut labs = BTreeMap::<usize, (f64, bool)>::new();
        for line in &sample {
            let (cost, is_reader) = labs.entry(line.lab).or_default();
            *cost += if line.is_update() { 1.0 } else { READ_COST };
            *is_reader |= !line.is_update();
        }
        // A pool of few labs has few nodes to compete with, and fewer threads form larger batches.
        let share_count =
            labs.len().clamp(counts.unpaced.max(1), thread_count - if is_paced { counts.spare } else { 0 });
        let thread_share = labs.values().map(|(cost, _)| cost).sum::<f64>() / share_count as f64;
        let mut slices = Vec::from_iter(labs.iter().flat_map(|(&lab, (cost, _))| {
            let slice_count = (cost / thread_share - TOLERATED_IMBALANCE).ceil().max(1.0);
            std::iter::repeat_n((lab, cost / slice_count), slice_count as usize)
        }));
        slices.sort_by(|first, second| second.1.total_cmp(&first.1));
        let (mut threads_by_lab, mut loads) = (BTreeMap::<_, Vec<_>>::new(), vec![0f64; thread_count]);
        for (lab, cost) in slices {
            let index = (0..thread_count).min_by(|&first, &second| loads[first].total_cmp(&loads[second]));
            let index = index.expect("thread_count is positive");
            loads[index] += cost;
            threads_by_lab.entry(lab).or_default().push(index);
        }
        Self {
            threads_by_lab,
            thread_count,
            reading_labs: labs.iter().filter(|(_, (_, is_reader))| *is_reader).map(|(&lab, _)| lab).collect(),
            is_paced,
        }
    }

    /// All lines of one client go to one thread.
    pub fn select_thread(&self, line: &TraceLine) -> usize {
        let threads = self.threads_by_lab.get(&line.lab);
        threads.map_or(line.lab % self.thread_count, |threads| threads[line.client as usize % threads.len()])
    }

    /// Returns each lab that reads, with each of its threads.
    pub fn list_readers(&self) -> impl Iterator<Item = (usize, usize)> {
        self.reading_labs.iter().flat_map(|lab| self.threads_by_lab[lab].iter().map(|&index| (*lab, index)))
    }
}

fn sleep_if_paced() {
    if PACED_UNTIL.get().is_some_and(|deadline| Instant::now() < deadline) {
        let interval =
            Duration::from_micros((MEAN_LATENCY_US.get() / POLLS_PER_LATENCY).max(MIN_POLL_INTERVAL_US));
        std::thread::sleep(interval.saturating_sub(WOKE_AT.get().elapsed()));
        WOKE_AT.set(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;
    use crate::workload::Workload;

    #[test]
    fn a_lab_gets_several_threads_only_if_its_load_exceeds_one_share() {
        for (options, expected_slice_count) in
            [("--labs=60", 60), ("--labs=60 --owners=1 --reads-per-update=0", 66)]
        {
            let workload = Workload::parse_from(format!("run peak {options}").split(' '));
            let assignment =
                ThreadAssignment::from_trace(workload.generate_trace(), ThreadCounts::new(Some(8), 32));
            assert_eq!(assignment.threads_by_lab.values().map(Vec::len).sum::<usize>(), expected_slice_count);
            let mut line_counts = [0; 8];
            workload.generate_trace().for_each(|line| line_counts[assignment.select_thread(&line)] += 1);
            line_counts.sort_unstable();
            assert!(line_counts[7] < 2 * line_counts[4], "{options}: {line_counts:?}");
        }
    }
}
