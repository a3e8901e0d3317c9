//! Measures the CPU utilization of the cores that this process may use, which other nodes and programs may share.

use std::time::Duration;

use jesper_types::Timestamp;

use crate::Meters;

const MEASUREMENT_WINDOW: Duration = Duration::from_secs(1);

/// The smoothed utilization is at most this far below the last window's, so that a saturation shows within two windows.
const MAX_LAG: f64 = 0.15;

pub struct CpuMonitor {
    window_started_at: Timestamp,
    idle_time: Option<Duration>,
    /// Smoothed over the windows.
    utilization: f64,
}

impl CpuMonitor {
    pub fn new(now: Timestamp) -> Self {
        Self { window_started_at: now, idle_time: None, utilization: 0.0 }
    }

    /// Returns 0 until the first measurement.
    pub fn cpu_percent(&self) -> u8 {
        (self.utilization * 100.0).round() as u8
    }

    /// Returns whether a window has ended with a new measurement.
    pub fn poll_measurement(&mut self, now: Timestamp, meters: &impl Meters) -> bool {
        let elapsed = Duration::from_micros(now - self.window_started_at);
        if elapsed < MEASUREMENT_WINDOW {
            return false;
        }
        self.window_started_at = now;
        let previous = std::mem::replace(&mut self.idle_time, meters.read_idle_time());
        let Some((first, last)) = previous.zip(self.idle_time) else { return false };
        let utilization = (1.0 - last.saturating_sub(first).div_duration_f64(elapsed)).max(0.0);
        self.utilization = self.utilization.midpoint(utilization).max(utilization - MAX_LAG);
        true
    }
}
