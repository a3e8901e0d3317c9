//! Excludes the time in which the network transfers this client's values from its timeouts.

use jesper_net::{Direction, ExpectedTransfer, TransferClock, TransferTimer};

use super::{Environment, RecordClient};

/// Measures how long the network is busy while an operation waits without a request of its own.
pub(super) struct BusyTimer<'a> {
    direction: Direction,
    state: Option<(&'a TransferClock, TransferTimer)>,
}

impl<'a> BusyTimer<'a> {
    pub fn start(environment: &'a impl Environment, direction: Direction) -> Self {
        Self { direction, state: environment.transfer_clock().map(|clock| (&**clock, clock.start_timer())) }
    }

    /// Returns the microseconds since the previous call in which the network was busy.
    pub fn take_busy_time(&mut self) -> u64 {
        self.state.as_mut().map_or(0, |(clock, timer)| clock.take_busy_time(timer, self.direction))
    }
}

impl<E: Environment> RecordClient<E> {
    /// Announces the download of a value whose `byte_count` is proved.
    pub(crate) fn expect_download(&self, byte_count: u64) -> Option<ExpectedTransfer> {
        Some(self.environment().transfer_clock()?.expect_transfer(Direction::Download, byte_count))
    }

    /// Waits until `duration_us` have passed in which the network was not busy with downloads.
    pub(crate) async fn sleep_excluding_downloads(&self, duration_us: u64) {
        let environment = self.environment();
        let mut timer = BusyTimer::start(environment, Direction::Download);
        let mut wake_at = environment.get_time() + duration_us;
        while environment.get_time() < wake_at {
            environment.sleep_until(wake_at).await;
            wake_at += timer.take_busy_time();
        }
    }
}
