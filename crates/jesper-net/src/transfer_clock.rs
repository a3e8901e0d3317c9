//! Measures how long a client's network is busy with transfers, so that timeouts can exclude that time.
//!
//! Bytes count as progress if they leave a frame incomplete, so small frames never start the clock. Each byte counts
//! for at most its time at a minimum rate, and a timer stops after the bytes that the client itself expects. A
//! remote endpoint therefore cannot postpone a timeout indefinitely (journal/slow-links.md). Times are microseconds.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::PendingResponse;

/// 0.8 Mbit/s. The time of a slower transfer is excluded only in proportion to its rate.
const MIN_BYTES_PER_US: f64 = 0.1;
/// The same holds for a transfer below this share of the peak rate, because the network is not what limits it.
const MIN_SHARE_OF_PEAK_RATE: f64 = 0.25;
/// The time constants with which the rate and its peak decay.
const RATE_DECAY_US: f64 = 250_000.0;
const PEAK_DECAY_US: f64 = 2_000_000.0;
/// A retransmission waits in the network's queues. A transfer may therefore pause for the time of this many bytes at
/// its mean rate, within these bounds, but no longer than it has lasted.
const MAX_QUEUE_BYTES: u64 = 4 << 20;
const MIN_PAUSE_LIMIT_US: u64 = 500_000;
const MAX_PAUSE_LIMIT_US: u64 = 3_000_000;
/// One connection may pause for this time while others keep the network busy.
const MAX_CONNECTION_PAUSE_US: u64 = 5_000_000;
/// The limits of a timer beyond the expected bytes. They cover one value of unknown size at 10 Mbit/s.
const UNEXPECTED_BYTE_LIMIT: u64 = 2 << 20;
const UNEXPECTED_TIME_LIMIT_US: u64 = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    Upload,
    Download,
}

/// The transfers of all connections of one client endpoint. Arrays are indexed by [`Direction`].
#[derive(Default)]
pub struct TransferClock {
    meters: Mutex<[Meter; 2]>,
    expected_bytes: [AtomicU64; 2],
    /// The sum of the greatest possible sizes of the open [`UnsizedDownload`]s.
    unsized_bytes: AtomicU64,
    /// The sum of the sizes of the completed ones.
    verified_bytes: AtomicU64,
    /// Replaces the runtime's clock.
    manual_time: OnceLock<AtomicU64>,
}

/// Measures the transfer time during one wait.
pub struct TransferTimer {
    started_at: u64,
    readings: [Reading; 2],
    initial_verified_bytes: u64,
    max_unsized_bytes: u64,
}

/// The most time that one wait excludes, and the traffic during which it does.
pub struct TransferLimit {
    pub duration_us: u64,
    pub byte_count: u64,
}

/// A download whose size only the reply proves.
pub struct UnsizedDownload<'a> {
    clock: &'a TransferClock,
    max_byte_count: u64,
}

/// Raises the limits of all timers until it is dropped.
pub struct ExpectedTransfer {
    clock: Arc<TransferClock>,
    direction: Direction,
    byte_count: u64,
}

/// The progress of one connection in one direction.
#[derive(Default)]
pub struct ConnectionProgress {
    active_until: AtomicU64,
    is_incomplete: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Meter {
    byte_count: u64,
    bytes_per_us: f64,
    peak_bytes_per_us: f64,
    updated_at: u64,
    /// The latest busy period, whose end can lie in the future, and the total length of the earlier ones.
    busy_since: u64,
    busy_until: u64,
    earlier_busy_us: u64,
    busy_period_bytes: u64,
}

#[derive(Default)]
struct Reading {
    initial_byte_count: u64,
    /// The meter's values at the previous call.
    byte_count: u64,
    busy_us: u64,
    max_expected_bytes: u64,
    excluded_us: u64,
}

impl TransferClock {
    /// Sets the time, for a simulator. From the first call on, the clock ignores the runtime's time.
    pub fn set_time(&self, now: u64) {
        self.manual_time.get_or_init(AtomicU64::default).store(now, Relaxed);
    }

    /// Announces a transfer. `byte_count` must not be an unverified claim of a remote endpoint.
    pub fn expect_transfer(self: &Arc<Self>, direction: Direction, byte_count: u64) -> ExpectedTransfer {
        self.expected_bytes[direction as usize].fetch_add(byte_count, Relaxed);
        ExpectedTransfer { clock: self.clone(), direction, byte_count }
    }

    pub fn start_unsized_download(&self, max_byte_count: u64) -> UnsizedDownload<'_> {
        self.unsized_bytes.fetch_add(max_byte_count, Relaxed);
        UnsizedDownload { clock: self, max_byte_count }
    }

    pub fn get_expected_bytes(&self, direction: Direction) -> u64 {
        self.expected_bytes[direction as usize].load(Relaxed)
    }

    pub fn start_timer(&self) -> TransferTimer {
        let (meters, now) = (*self.meters.lock(), self.get_time());
        let readings = meters.map(|meter| Reading {
            initial_byte_count: meter.byte_count,
            byte_count: meter.byte_count,
            busy_us: meter.get_busy_time(now),
            ..Reading::default()
        });
        TransferTimer {
            started_at: now,
            readings,
            initial_verified_bytes: self.verified_bytes.load(Relaxed),
            max_unsized_bytes: self.unsized_bytes.load(Relaxed),
        }
    }

    /// Returns the time since the previous call in which the network was busy in `direction`.
    pub fn take_busy_time(&self, timer: &mut TransferTimer, direction: Direction) -> u64 {
        self.advance_timer(timer, direction, true)
    }

    /// Returns the time since the previous call in which transfers delayed `response`.
    pub fn take_response_delay(&self, timer: &mut TransferTimer, response: &PendingResponse) -> u64 {
        response.get_connection_progress().map_or(0, |progress| self.take_connection_delay(timer, progress))
    }

    /// Records that a connection transferred `byte_count` bytes, and whether they ended within a frame.
    pub fn record_transfer(
        &self,
        connection: &[ConnectionProgress; 2],
        direction: Direction,
        byte_count: usize,
        is_incomplete: bool,
    ) {
        if byte_count == 0 {
            return;
        }
        let (progress, now) = (&connection[direction as usize], self.get_time());
        let is_progress = progress.is_incomplete.swap(is_incomplete, Relaxed) || is_incomplete;
        let meter = &mut self.meters.lock()[direction as usize];
        meter.update_rate(now, byte_count);
        if is_progress {
            progress.active_until.store(now + MAX_CONNECTION_PAUSE_US, Relaxed);
            meter.extend_busy_period(byte_count);
        }
    }

    /// Returns the time since the previous call in which transfers delayed a response on `connection`.
    pub fn take_connection_delay(
        &self,
        timer: &mut TransferTimer,
        connection: &[ConnectionProgress; 2],
    ) -> u64 {
        let now = self.get_time();
        let [upload, download] = [Direction::Upload, Direction::Download].map(|direction| {
            let index = direction as usize;
            let is_active = now < connection[index].active_until.load(Relaxed)
                && (connection[index].is_incomplete.load(Relaxed) || timer.readings[index].excluded_us > 0);
            // On a saturated network, a handshake or the first bytes can need a retransmission.
            let is_starting = now < timer.started_at + MAX_CONNECTION_PAUSE_US
                && self.get_expected_bytes(direction) > UNEXPECTED_BYTE_LIMIT;
            self.advance_timer(timer, direction, is_active || is_starting)
        });
        upload.max(download)
    }

    fn get_time(&self) -> u64 {
        self.manual_time.get().map_or_else(read_tokio_time, |time| time.load(Relaxed))
    }

    /// Returns what unsized downloads have delivered during `timer`, up to what they can have had in flight at once.
    fn count_verified_bytes(&self, timer: &mut TransferTimer) -> u64 {
        timer.max_unsized_bytes = timer.max_unsized_bytes.max(self.unsized_bytes.load(Relaxed));
        (self.verified_bytes.load(Relaxed) - timer.initial_verified_bytes).min(timer.max_unsized_bytes)
    }

    fn advance_timer(&self, timer: &mut TransferTimer, direction: Direction, is_delayed: bool) -> u64 {
        let index = direction as usize;
        let verified_bytes =
            if direction == Direction::Download { self.count_verified_bytes(timer) } else { 0 };
        let (meter, reading) = (self.meters.lock()[index], &mut timer.readings[index]);
        let expected_bytes =
            reading.max_expected_bytes.max(self.get_expected_bytes(direction) + verified_bytes);
        let limit = TransferLimit::from_expected_bytes(expected_bytes);
        let (byte_limit, time_limit) = (reading.initial_byte_count + limit.byte_count, limit.duration_us);
        let busy_us = meter.get_busy_time(self.get_time());
        let excluded_us = match is_delayed && reading.byte_count <= byte_limit {
            true => busy_us.saturating_sub(reading.busy_us).min(time_limit - reading.excluded_us),
            false => 0,
        };
        (reading.byte_count, reading.busy_us) = (meter.byte_count, busy_us);
        reading.max_expected_bytes = expected_bytes;
        reading.excluded_us += excluded_us;
        excluded_us
    }
}

impl Drop for ExpectedTransfer {
    fn drop(&mut self) {
        self.clock.expected_bytes[self.direction as usize].fetch_sub(self.byte_count, Relaxed);
    }
}

impl TransferLimit {
    pub fn from_expected_bytes(expected_bytes: u64) -> Self {
        Self {
            duration_us: (expected_bytes as f64 / MIN_BYTES_PER_US) as u64 + UNEXPECTED_TIME_LIMIT_US,
            // Connections share the network unequally, so later transfers can overtake this one.
            byte_count: 4 * expected_bytes + UNEXPECTED_BYTE_LIMIT,
        }
    }
}

impl UnsizedDownload<'_> {
    /// Adds the verified `byte_count` to the expected bytes of the running timers.
    pub fn complete(self, byte_count: u64) {
        self.clock.verified_bytes.fetch_add(byte_count, Relaxed);
    }
}

impl Drop for UnsizedDownload<'_> {
    fn drop(&mut self) {
        self.clock.unsized_bytes.fetch_sub(self.max_byte_count, Relaxed);
    }
}

impl Meter {
    fn get_busy_time(&self, now: u64) -> u64 {
        self.earlier_busy_us + now.min(self.busy_until).saturating_sub(self.busy_since)
    }

    fn update_rate(&mut self, now: u64, byte_count: usize) {
        let elapsed_us = now.saturating_sub(self.updated_at);
        let compute_decay = |time_constant: f64| (-(elapsed_us as f64) / time_constant).exp();
        self.bytes_per_us =
            self.bytes_per_us * compute_decay(RATE_DECAY_US) + byte_count as f64 / RATE_DECAY_US;
        self.peak_bytes_per_us = self.bytes_per_us.max(self.peak_bytes_per_us * compute_decay(PEAK_DECAY_US));
        self.byte_count += byte_count as u64;
        self.updated_at += elapsed_us;
    }

    fn extend_busy_period(&mut self, byte_count: usize) {
        let now = self.updated_at;
        if now > self.busy_until {
            self.earlier_busy_us += self.busy_until - self.busy_since;
            (self.busy_since, self.busy_until, self.busy_period_bytes) = (now, now, 0);
        }
        self.busy_period_bytes += byte_count as u64;
        let min_bytes_per_us = MIN_BYTES_PER_US.max(self.peak_bytes_per_us * MIN_SHARE_OF_PEAK_RATE);
        let duration = (byte_count as f64 / min_bytes_per_us) as u64;
        let busy_us = now - self.busy_since;
        let queue_us = busy_us.saturating_mul(MAX_QUEUE_BYTES) / self.busy_period_bytes;
        let max_pause = duration.max(busy_us).min(queue_us.clamp(MIN_PAUSE_LIMIT_US, MAX_PAUSE_LIMIT_US));
        self.busy_until = (self.busy_until + duration).min(now + max_pause);
    }
}

fn read_tokio_time() -> u64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const MIB: u64 = 1 << 20;
    const STEP_MS: u64 = 10;

    #[derive(Default)]
    struct Network {
        clock: Arc<TransferClock>,
        connections: [[ConnectionProgress; 2]; 2],
    }

    impl Network {
        /// Downloads on each connection at its rate in kB/s. Returns the milliseconds excluded on the first.
        async fn run_download(&self, rates: [u64; 2], duration_ms: u64) -> u64 {
            // A paused clock can start before the origin that another test has set.
            while read_tokio_time() == 0 {
                tokio::time::advance(Duration::from_millis(STEP_MS)).await;
            }
            let (mut timer, mut excluded_us) = (self.clock.start_timer(), 0);
            for _ in 0..duration_ms / STEP_MS {
                for (connection, rate) in self.connections.iter().zip(rates) {
                    self.clock.record_transfer(
                        connection,
                        Direction::Download,
                        (rate * STEP_MS) as usize,
                        true,
                    );
                }
                tokio::time::advance(Duration::from_millis(STEP_MS)).await;
                excluded_us += self.clock.take_connection_delay(&mut timer, &self.connections[0]);
            }
            excluded_us / 1000
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_whole_time_of_an_expected_transfer_is_excluded() {
        let network = Network::default();
        let _expected = network.clock.expect_transfer(Direction::Download, 64 * MIB);
        assert_eq!(network.run_download([50, 1200], 50_000).await, 50_000);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_sender_gains_time_only_in_proportion_to_its_rate() {
        let network = Network::default();
        let _expected = network.clock.expect_transfer(Direction::Download, 64 * MIB);
        assert_eq!(network.run_download([1, 0], 10_000).await, 100);
        network.run_download([0, 100_000], 100).await;
        assert!(network.run_download([500, 0], 1000).await < 250);
    }

    #[tokio::test(start_paused = true)]
    async fn an_endless_transfer_is_limited_by_the_expected_bytes() {
        let network = Network::default();
        assert_eq!(network.run_download([100, 0], 60_000).await, 1000);
        let _expected = network.clock.expect_transfer(Direction::Download, 1_000_000);
        assert_eq!(network.run_download([100, 0], 60_000).await, 11_000);
        assert!(network.run_download([10_000, 0], 60_000).await < 700);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_connection_gains_at_most_one_pause_from_other_transfers() {
        let network = Network::default();
        assert_eq!(network.run_download([0, 1200], 10_000).await, 0);
        let _expected = network.clock.expect_transfer(Direction::Download, 64 * MIB);
        assert!(network.run_download([0, 1200], 10_000).await <= MAX_CONNECTION_PAUSE_US / 1000);
    }
}
