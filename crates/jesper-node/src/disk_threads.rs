//! The threads that block on the disk: one syncs the log, one writes checkpoints and packed segments, and the readers
//! load what the page cache lacks.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use jesper_event_loop::Input;
use jesper_store::{DiskRead, WriteBatch};
use parking_lot::Mutex;
use prometheus_client::metrics::histogram::Histogram;

use crate::inbox::Inbox;
use crate::metrics::Metrics;

/// The background thread pauses for this multiple of a step's duration, so it backs off on a busy disk.
const BACKGROUND_PAUSE_FACTOR: u32 = 3;
const MAX_BACKGROUND_PAUSE: Duration = Duration::from_millis(100);

/// The ledger hands out one batch of each kind and a few reads at a time, which bounds the channels.
pub struct DiskThreads {
    log_batches: mpsc::Sender<WriteBatch>,
    background_batches: mpsc::Sender<WriteBatch>,
    reads: mpsc::Sender<DiskRead>,
    read_receiver: Arc<Mutex<mpsc::Receiver<DiskRead>>>,
    /// A reader starts only when none is idle.
    idle_reader_count: Arc<AtomicUsize>,
    read_seconds: Histogram,
    inbox: Arc<Inbox>,
}

impl DiskThreads {
    pub fn spawn(inbox: &Arc<Inbox>, metrics: Metrics) -> io::Result<Self> {
        let record_duration =
            move |duration: Duration| metrics.disk_write_seconds.observe(duration.as_secs_f64());
        let pause_thread = |duration: Duration| {
            thread::sleep((duration * BACKGROUND_PAUSE_FACTOR).min(MAX_BACKGROUND_PAUSE))
        };
        let (reads, read_receiver) = mpsc::channel();
        Ok(Self {
            reads,
            read_receiver: Arc::new(Mutex::new(read_receiver)),
            idle_reader_count: Arc::default(),
            read_seconds: metrics.disk_read_seconds,
            inbox: inbox.clone(),
            log_batches: spawn_thread("disk", inbox.clone(), record_duration)?,
            background_batches: spawn_thread("background", inbox.clone(), pause_thread)?,
        })
    }

    pub fn submit_log_batch(&self, batch: WriteBatch) {
        self.log_batches.send(batch).expect("a disk thread outlives its sender");
    }

    pub fn submit_background_batch(&self, batch: WriteBatch) {
        self.background_batches.send(batch).expect("a disk thread outlives its sender");
    }

    pub fn submit_read(&self, read: DiskRead) -> io::Result<()> {
        if self.idle_reader_count.try_update(SeqCst, SeqCst, |count| count.checked_sub(1)).is_err() {
            self.spawn_reader()?;
        }
        self.reads.send(read).expect("read_receiver is open");
        Ok(())
    }

    fn spawn_reader(&self) -> io::Result<()> {
        let (receiver, inbox) = (self.read_receiver.clone(), self.inbox.clone());
        let (idle_count, read_seconds) = (self.idle_reader_count.clone(), self.read_seconds.clone());
        let execute_reads = move || {
            for read in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                let started_at = Instant::now();
                let (finished, latency) = (read.execute(), started_at.elapsed());
                read_seconds.observe(latency.as_secs_f64());
                idle_count.fetch_add(1, SeqCst);
                inbox.push_input(Input::ReadFinished(finished, latency));
            }
        };
        thread::Builder::new().name("reader".into()).spawn(execute_reads).map(drop)
    }
}

/// `handle_duration` runs after each batch's result is delivered, unless that batch is urgent.
fn spawn_thread(
    name: &str,
    inbox: Arc<Inbox>,
    handle_duration: impl Fn(Duration) + Send + 'static,
) -> io::Result<mpsc::Sender<WriteBatch>> {
    let (sender, receiver) = mpsc::channel::<WriteBatch>();
    thread::Builder::new().name(name.into()).spawn(move || {
        for batch in receiver {
            let (started_at, is_urgent) = (Instant::now(), batch.is_urgent);
            inbox.push_input(Input::WriteFinished(batch.execute()));
            if !is_urgent {
                handle_duration(started_at.elapsed());
            }
        }
    })?;
    Ok(sender)
}
