//! The threads that block on the disk: one syncs the log, one writes checkpoints and packed segments, and the readers
//! load what the page cache lacks.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use jesper_store::{DiskRead, Ledger, WriteBatch};
use parking_lot::Mutex;

use crate::inbox::{Event, Inbox};
use crate::metrics::Metrics;

/// After each step the background thread pauses for this multiple of its duration, so it backs off on a busy disk.
const BACKGROUND_PAUSE_FACTOR: u32 = 3;
const MAX_BACKGROUND_PAUSE: Duration = Duration::from_millis(100);

/// The ledger hands out one batch of each kind and a few reads at a time, which bounds the channels.
pub struct DiskThreads {
    log_batches: mpsc::Sender<WriteBatch>,
    background_batches: mpsc::Sender<WriteBatch>,
    reads: mpsc::Sender<DiskRead>,
    read_receiver: Arc<Mutex<mpsc::Receiver<DiskRead>>>,
    /// A reader starts only when none is idle.
    idle_reader_count: usize,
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
            idle_reader_count: 0,
            inbox: inbox.clone(),
            log_batches: spawn_thread("disk", inbox.clone(), record_duration)?,
            background_batches: spawn_thread("background", inbox.clone(), pause_thread)?,
        })
    }

    /// Starts the ledger's next batches. Each result arrives as `Event::WriteFinished`.
    pub fn submit_batches(&self, ledger: &mut Ledger) {
        let send_batch = |sender: &mpsc::Sender<_>, batch: Option<WriteBatch>| {
            if let Some(batch) = batch {
                sender.send(batch).expect("a disk thread outlives its sender");
            }
        };
        send_batch(&self.log_batches, ledger.take_write_batch());
        send_batch(&self.background_batches, ledger.take_background_batch());
    }

    /// Starts the ledger's next reads. Each result arrives as `Event::ReadFinished`.
    pub fn submit_reads(&mut self, ledger: &mut Ledger) -> io::Result<()> {
        while let Some(read) = ledger.take_disk_read() {
            match self.idle_reader_count.checked_sub(1) {
                Some(idle_count) => self.idle_reader_count = idle_count,
                None => self.spawn_reader()?,
            }
            self.reads.send(read).expect("read_receiver is open");
        }
        Ok(())
    }

    pub fn record_finished_read(&mut self) {
        self.idle_reader_count += 1;
    }

    fn spawn_reader(&self) -> io::Result<()> {
        let (receiver, inbox) = (self.read_receiver.clone(), self.inbox.clone());
        let execute_reads = move || {
            for read in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                let started_at = Instant::now();
                inbox.push_event(Event::ReadFinished(read.execute(), started_at.elapsed()));
            }
        };
        thread::Builder::new().name("reader".into()).spawn(execute_reads).map(drop)
    }
}

/// `handle_duration` runs after each batch's result is delivered.
fn spawn_thread(
    name: &str,
    inbox: Arc<Inbox>,
    handle_duration: impl Fn(Duration) + Send + 'static,
) -> io::Result<mpsc::Sender<WriteBatch>> {
    let (sender, receiver) = mpsc::channel::<WriteBatch>();
    thread::Builder::new().name(name.into()).spawn(move || {
        for batch in receiver {
            let started_at = Instant::now();
            inbox.push_event(Event::WriteFinished(batch.execute()));
            handle_duration(started_at.elapsed());
        }
    })?;
    Ok(sender)
}
