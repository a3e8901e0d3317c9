//! Measures the CPU utilization of the cores that this process may use, which other nodes and programs may share.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};

const MEASUREMENT_WINDOW: Duration = Duration::from_secs(1);
/// `/proc/stat` counts in units of `1 / USER_HZ` seconds.
const USER_HZ: f64 = 100.0;

pub struct CpuMonitor {
    window_started_at: Instant,
    idle_seconds: Option<f64>,
    utilization: f64,
}

impl CpuMonitor {
    pub fn new(now: Instant) -> Self {
        Self { window_started_at: now, idle_seconds: None, utilization: 0.0 }
    }

    /// Returns the smoothed utilization, or 0 if the system does not report it.
    pub fn measure_cpu_percent(&mut self, now: Instant) -> u8 {
        let elapsed = now - self.window_started_at;
        if elapsed >= MEASUREMENT_WINDOW {
            let cores = sched_getaffinity(None).ok();
            let is_usable = |index| cores.is_some_and(|cores| index < CpuSet::MAX_CPU && cores.is_set(index));
            let idle_seconds =
                parse_idle_seconds(&std::fs::read_to_string("/proc/stat").unwrap_or_default(), is_usable);
            if let Some((first, last)) = self.idle_seconds.zip(idle_seconds) {
                let utilization = (1.0 - (last - first) / elapsed.as_secs_f64()).clamp(0.0, 1.0);
                self.utilization = self.utilization.midpoint(utilization);
            }
            (self.window_started_at, self.idle_seconds) = (now, idle_seconds);
        }
        (self.utilization * 100.0).round() as u8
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
