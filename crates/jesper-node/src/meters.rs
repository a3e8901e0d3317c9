//! Reads the machine's CPU figures from procfs.

use std::fs::read_to_string;
use std::time::Duration;

use jesper_event_loop::Meters;
use jesper_net::Endpoint;
use rustix::thread::{CpuSet, sched_getaffinity};

/// `/proc/stat` counts in units of `1 / USER_HZ` seconds.
const USER_HZ: f64 = 100.0;

/// Use it on the event loop's thread.
pub struct SystemMeters<'a>(pub &'a Endpoint);

impl Meters for SystemMeters<'_> {
    fn read_idle_time(&self) -> Option<Duration> {
        let cores = sched_getaffinity(None).ok()?;
        let is_usable = |index| index < CpuSet::MAX_CPU && cores.is_set(index);
        parse_idle_seconds(&read_to_string("/proc/stat").ok()?, is_usable).map(Duration::from_secs_f64)
    }

    /// Returns zero if the system does not report it.
    fn read_cpu_wait(&self) -> Duration {
        let text = read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
        Duration::from_nanos(text.split(' ').nth(1).and_then(|field| field.parse().ok()).unwrap_or(0))
    }

    fn count_network_bytes(&self) -> u64 {
        let statistics = self.0.read_statistics();
        statistics.sent_bytes + statistics.received_bytes
    }
}

/// Returns the mean idle and I/O wait time of the usable cores in `text`, the contents of `/proc/stat`.
fn parse_idle_seconds(text: &str, is_usable: impl Fn(usize) -> bool) -> Option<f64> {
    let (mut tick_count, mut core_count) = (0.0, 0.0);
    for line in text.lines().skip(1).map_while(|line| line.strip_prefix("cpu")) {
        let mut fields = line.split_whitespace();
        if is_usable(fields.next()?.parse().ok()?) {
            tick_count +=
                fields.skip(3).take(2).map(|field| field.parse::<f64>().ok()).sum::<Option<f64>>()?;
            core_count += 1.0;
        }
    }
    (core_count > 0.0).then(|| tick_count / USER_HZ / core_count)
}

#[cfg(test)]
mod tests {
    #[test]
    fn idle_time_includes_io_wait_and_is_per_usable_core() {
        let text =
            "cpu  9 9 9 500 100 9\ncpu0 4 4 4 250 50 4\ncpu1 5 5 5 250 50 5\ncpu2 0 0 0 900 0 0\nintr 7\n";
        assert_eq!(
            [text, ""].map(|text| super::parse_idle_seconds(text, |index| index < 2)),
            [Some(3.0), None]
        );
    }
}
