//! Reads the CPU, memory, disk and network use of processes.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use crate::report::{BACKGROUND_COUNTERS, Merge, ResourceUsage};

const MAX_SAMPLING_THREADS: usize = 64;
const METRICS_TIMEOUT: Duration = Duration::from_secs(2);
pub const SENT_BYTES_COUNTER: &str = "network_sent_bytes";

/// Counter values by their metric's name, without its prefix and suffix.
pub type Counters = BTreeMap<String, u64>;

/// Totals since each process started, by process id.
#[derive(Clone, Default)]
pub struct UsageSamples(BTreeMap<u32, ResourceUsage>);

impl UsageSamples {
    pub fn from_processes(pids: impl IntoIterator<Item = u32>) -> Self {
        let mut samples = Self::default();
        pids.into_iter().for_each(|pid| samples.sample_process(pid, || None));
        samples
    }

    /// Samples each process with its metrics address. A busy node answers slowly, so they are asked in parallel.
    pub fn sample_nodes(&mut self, nodes: &[(u32, Option<SocketAddr>)]) {
        let sample_chunk = |chunk: &[(u32, Option<SocketAddr>)]| {
            let mut samples = Self::default();
            for &(pid, address) in chunk {
                samples.0.extend(self.0.get(&pid).map(|usage| (pid, usage.clone())));
                samples.sample_process(pid, || fetch_counters(address?));
            }
            samples.0
        };
        let samples = std::thread::scope(|scope| {
            let chunks = nodes.chunks(nodes.len() / MAX_SAMPLING_THREADS + 1);
            let threads = Vec::from_iter(chunks.map(|chunk| scope.spawn(move || sample_chunk(chunk))));
            Vec::from_iter(
                threads.into_iter().flat_map(|thread| thread.join().expect("sampling does not panic")),
            )
        });
        self.0.extend(samples);
    }

    /// A process that has ended keeps its last sample.
    pub fn sample_process(&mut self, pid: u32, read_counters: impl FnOnce() -> Option<Counters>) {
        let Ok(process) = procfs::process::Process::new(pid as i32) else { return };
        let (Ok(stat), Ok(status)) = (process.stat(), process.status()) else { return };
        let usage = self.0.entry(pid).or_default();
        usage.cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        usage.peak_memory_bytes = status.vmhwm.map_or(usage.peak_memory_bytes, |kibibytes| kibibytes << 10);
        if let Ok(io) = process.io() {
            (usage.disk_read_bytes, usage.disk_written_bytes) = (io.read_bytes, io.write_bytes);
        }
        let is_paused = stat.state == 'T';
        if !is_paused && let Some(mut counters) = read_counters() {
            usage.network_sent_bytes = counters[SENT_BYTES_COUNTER];
            counters.retain(|name, _| BACKGROUND_COUNTERS.contains(&name.as_str()));
            usage.background = counters;
        }
    }

    /// Returns the use of all processes since `earlier`. Peak memory covers each process's whole life.
    pub fn compute_usage_since(&self, earlier: &Self) -> ResourceUsage {
        let mut total = ResourceUsage::default();
        for (pid, latest) in &self.0 {
            let first = earlier.0.get(pid).cloned().unwrap_or_default();
            let compute_increase = |(name, count): (&String, &u64)| {
                (name.clone(), count.saturating_sub(*first.background.get(name).unwrap_or(&0)))
            };
            total.merge_part(ResourceUsage {
                cpu_seconds: latest.cpu_seconds - first.cpu_seconds,
                peak_memory_bytes: latest.peak_memory_bytes,
                disk_read_bytes: latest.disk_read_bytes.saturating_sub(first.disk_read_bytes),
                disk_written_bytes: latest.disk_written_bytes.saturating_sub(first.disk_written_bytes),
                network_sent_bytes: latest.network_sent_bytes.saturating_sub(first.network_sent_bytes),
                background: latest.background.iter().map(compute_increase).collect(),
            });
        }
        total
    }
}

/// Reads a node's counters from its metrics.
fn fetch_counters(metrics_address: SocketAddr) -> Option<Counters> {
    let mut socket = TcpStream::connect_timeout(&metrics_address, METRICS_TIMEOUT).ok()?;
    socket.set_read_timeout(Some(METRICS_TIMEOUT)).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    socket.read_to_string(&mut response).ok()?;
    let parse_counter = |line: &str| {
        let (name, value) = line.strip_prefix("jesper_")?.split_once("_total ")?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    let counters: Counters = response.lines().filter_map(parse_counter).collect();
    counters.contains_key(SENT_BYTES_COUNTER).then_some(counters)
}
