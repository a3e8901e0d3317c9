//! Reads the machine's clocks.

use jesper_protocol::ClockReadings;
use jesper_types::{Timestamp, get_system_time};
use rustix::time::{ClockId, clock_gettime};

/// The monotonic time of the boot, about 35 years. The core represents "never" by time 0, so that must be long ago.
const BOOT_TIME: Timestamp = 1 << 50;

/// Unlike `Instant`, it includes the time for which the machine was suspended.
pub fn read_monotonic_time() -> Timestamp {
    let time = clock_gettime(ClockId::Boottime);
    BOOT_TIME + time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

pub fn read_clocks() -> ClockReadings {
    ClockReadings { monotonic: read_monotonic_time(), wall: get_system_time() }
}
