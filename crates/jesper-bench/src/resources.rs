//! Reads the CPU, memory, disk and network use of processes.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use crate::report::{Merge, ResourceUsage};

const METRICS_TIMEOUT: Duration = Duration::from_secs(2);
const SENT_BYTES_METRIC: &str = "jesper_network_sent_bytes_total ";

/// Totals since each process started, by process id.
#[derive(Clone, Default)]
pub struct UsageSamples(BTreeMap<u32, ResourceUsage>);

impl UsageSamples {
    pub fn from_processes(pids: impl IntoIterator<Item = u32>) -> Self {
        let mut samples = Self::default();
        pids.into_iter().for_each(|pid| samples.sample_process(pid, || None));
        samples
    }

    /// A process that has ended keeps its last sample.
    pub fn sample_process(&mut self, pid: u32, read_sent_bytes: impl FnOnce() -> Option<u64>) {
        let Ok(process) = procfs::process::Process::new(pid as i32) else { return };
        let (Ok(stat), Ok(status)) = (process.stat(), process.status()) else { return };
        let usage = self.0.entry(pid).or_default();
        usage.cpu_seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
        usage.peak_memory_bytes = status.vmhwm.map_or(usage.peak_memory_bytes, |kibibytes| kibibytes << 10);
        if let Ok(io) = process.io() {
            (usage.disk_read_bytes, usage.disk_written_bytes) = (io.read_bytes, io.write_bytes);
        }
        let is_paused = stat.state == 'T';
        if !is_paused && let Some(sent_bytes) = read_sent_bytes() {
            usage.network_sent_bytes = sent_bytes;
        }
    }

    /// Returns the use of all processes since `earlier`. Peak memory covers each process's whole life.
    pub fn compute_usage_since(&self, earlier: &Self) -> ResourceUsage {
        let mut total = ResourceUsage::default();
        for (pid, latest) in &self.0 {
            let first = earlier.0.get(pid).copied().unwrap_or_default();
            total.merge_part(ResourceUsage {
                cpu_seconds: latest.cpu_seconds - first.cpu_seconds,
                peak_memory_bytes: latest.peak_memory_bytes,
                disk_read_bytes: latest.disk_read_bytes.saturating_sub(first.disk_read_bytes),
                disk_written_bytes: latest.disk_written_bytes.saturating_sub(first.disk_written_bytes),
                network_sent_bytes: latest.network_sent_bytes.saturating_sub(first.network_sent_bytes),
            });
        }
        total
    }
}

/// Reads the bytes that a node has sent from its metrics.
pub fn fetch_sent_bytes(metrics_address: SocketAddr) -> Option<u64> {
    let mut socket = TcpStream::connect_timeout(&metrics_address, METRICS_TIMEOUT).ok()?;
    socket.set_read_timeout(Some(METRICS_TIMEOUT)).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut response = String::new();
    socket.read_to_string(&mut response).ok()?;
    response.lines().find_map(|line| line.strip_prefix(SENT_BYTES_METRIC)?.parse().ok())
}
