//! Limits how many whole shards a node copies from one source at once, and the pages that each copy has in transit.
//! Further pages would wait in the source's send queue until each fetch has timed out and been repeated.

use std::collections::{BTreeMap, VecDeque};

use jesper_types::{NodeId, ShardId, Timestamp};

use crate::{SECOND, timer::has_elapsed};

const MAX_COPIES_PER_SOURCE: usize = 2;
pub(crate) const PAGE_TIMEOUT: u64 = 10 * SECOND;
/// Each acknowledged page adds one, so an abandoned transfer wastes little more than it has delivered.
const INITIAL_WINDOW_PAGES: u64 = 4;
const MAX_WINDOW_PAGES: u64 = 64;
/// Two copies at the maximum fit in one connection's send queue.
const MIN_WINDOW_BYTES: usize = 4 << 20;
const MAX_WINDOW_BYTES: usize = 24 << 20;

/// The source of each running copy, and the time of its last request.
#[derive(Default)]
pub(crate) struct CopyWindow(BTreeMap<ShardId, (NodeId, Timestamp)>);

/// The pages of one transfer that are in transit: twice the bytes that it has delivered in its shortest round trip.
#[derive(Default)]
pub(crate) struct PageWindow {
    /// The send time and size of each page in transit, oldest first.
    unacknowledged: VecDeque<(Timestamp, usize)>,
    /// The acknowledgement time and size of the latest pages.
    acknowledged: VecDeque<(Timestamp, usize)>,
    acknowledged_count: u64,
    min_round_trip: Option<u64>,
}

impl PageWindow {
    pub fn has_room(&self) -> bool {
        let sum_bytes = |pages: &VecDeque<(Timestamp, usize)>| pages.iter().map(|page| page.1).sum::<usize>();
        (self.unacknowledged.len() as u64)
            < MAX_WINDOW_PAGES.min(INITIAL_WINDOW_PAGES + self.acknowledged_count)
            && sum_bytes(&self.unacknowledged)
                < sum_bytes(&self.acknowledged).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }

    pub fn record_page(&mut self, now: Timestamp, byte_count: usize) {
        self.unacknowledged.push_back((now, byte_count));
    }

    /// Records that the pages below `page_index` have arrived.
    pub fn acknowledge_pages(&mut self, now: Timestamp, page_index: u64) {
        while self.acknowledged_count < page_index
            && let Some((sent_at, byte_count)) = self.unacknowledged.pop_front()
        {
            let round_trip = self.min_round_trip.unwrap_or(u64::MAX).min(now - sent_at);
            (self.min_round_trip, self.acknowledged_count) = (Some(round_trip), self.acknowledged_count + 1);
            self.acknowledged.push_back((now, byte_count));
            while self.acknowledged.len() as u64 > MAX_WINDOW_PAGES
                || now - self.acknowledged[0].0 > 2 * round_trip
            {
                self.acknowledged.pop_front();
            }
        }
    }
}

impl CopyWindow {
    pub fn record_request(&mut self, now: Timestamp, shard: ShardId, source: NodeId) {
        self.0.insert(shard, (source, now));
    }

    pub fn end_copy(&mut self, shard: &ShardId) {
        self.0.remove(shard);
    }

    pub fn can_start_copy(&mut self, now: Timestamp, source: &NodeId) -> bool {
        // A shard can be closed during its copy.
        self.0.retain(|_, (_, requested_at)| !has_elapsed(now, *requested_at, PAGE_TIMEOUT));
        self.0.values().filter(|(node, _)| node == source).count() < MAX_COPIES_PER_SOURCE
    }
}

#[cfg(test)]
mod tests {
    use jesper_types::{LabId, PublicKey};

    use super::*;

    /// Returns the MiB in transit after 200 pages of 1 MiB, which the link carries one per `page_time`.
    fn measure_window(page_time: u64, round_trip: u64) -> usize {
        let (mut window, mut arrivals, mut now) = (PageWindow::default(), VecDeque::new(), 0);
        for page_index in 1..=200 {
            while window.has_room() {
                window.record_page(now, 1 << 20);
                arrivals.push_back(arrivals.back().map_or(0, |&last| last).max(now + round_trip) + page_time);
            }
            now = arrivals.pop_front().unwrap();
            window.acknowledge_pages(now, page_index);
        }
        arrivals.len() + 1
    }

    #[test]
    fn page_window_follows_bandwidth_and_delay_within_its_limits() {
        let links = [(SECOND, 80_000), (1000, 100), (10_000, 80_000), (1000, 80_000)];
        assert_eq!(
            links.map(|(page_time, round_trip)| measure_window(page_time, round_trip)),
            [4, 4, 19, 24]
        );
    }

    #[test]
    fn a_source_gets_a_third_copy_only_after_one_has_ended_or_timed_out() {
        let [source, other] = [1, 2].map(|byte| NodeId { lab: LabId::default(), key: PublicKey([byte; 32]) });
        let (shards, mut window) = ([1, 2].map(|byte| ShardId([byte; 32])), CopyWindow::default());
        shards.iter().for_each(|shard| window.record_request(0, *shard, source));
        assert!(!window.can_start_copy(1, &source) && window.can_start_copy(1, &other));
        window.end_copy(&shards[0]);
        assert!(window.can_start_copy(1, &source));
        window.record_request(SECOND, shards[0], source);
        assert!(!window.can_start_copy(PAGE_TIMEOUT - 1, &source));
        assert!(window.can_start_copy(PAGE_TIMEOUT, &source));
    }
}
