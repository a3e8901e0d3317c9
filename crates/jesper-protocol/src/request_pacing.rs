//! Paces a shard's repeated requests to a peer by that peer's round trip.
//!
//! Shards repeat them every few hundred milliseconds while they wait. Behind a queue of seconds, those repetitions would
//! outnumber the commits and keep the queue full (journal/congestion-collapse.md).

use jesper_types::{NodeId, ShardId, Timestamp};

use crate::{MILLISECOND, SECOND, timer::has_elapsed};

/// The shards' own intervals suffice for a shorter round trip.
const MIN_PACED_ROUND_TRIP: u64 = 300 * MILLISECOND;
const ROUND_TRIPS_PER_REQUEST: u64 = 3;
const MAX_INTERVAL: u64 = 4 * SECOND;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum PacedRequest {
    Probe,
    LogState,
}

/// It holds only the peers whose last round trip was long.
#[derive(Default)]
pub(crate) struct RequestPacing(foldhash::HashMap<NodeId, SlowPeer>);

#[derive(Default)]
struct SlowPeer {
    interval: u64,
    send_times: foldhash::HashMap<(ShardId, PacedRequest), Timestamp>,
}

impl RequestPacing {
    /// A false `round_trip` affects only the requests to `node`.
    pub fn record_round_trip(&mut self, node: NodeId, round_trip: u64, now: Timestamp) {
        if round_trip < MIN_PACED_ROUND_TRIP {
            self.0.remove(&node);
            return;
        }
        let peer = self.0.entry(node).or_default();
        peer.interval = MAX_INTERVAL.min(round_trip.saturating_mul(ROUND_TRIPS_PER_REQUEST));
        peer.send_times.retain(|_, sent_at| !has_elapsed(now, *sent_at, MAX_INTERVAL));
    }

    /// Returns whether `shard` may send `request` to `node` now.
    pub fn admit_request(
        &mut self,
        node: NodeId,
        shard: ShardId,
        request: PacedRequest,
        now: Timestamp,
    ) -> bool {
        let Some(peer) = self.0.get_mut(&node) else { return true };
        let is_due =
            peer.send_times.get(&(shard, request)).is_none_or(|&time| has_elapsed(now, time, peer.interval));
        if is_due {
            peer.send_times.insert((shard, request), now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_values::{START_TIME, build_members};

    #[test]
    fn only_a_slow_peer_gets_fewer_requests_and_only_until_a_timely_answer() {
        let (nodes, mut pacing) = (build_members::<2>().map(|member| member.node), RequestPacing::default());
        let mut now = START_TIME;
        let counts = [299, 1000, u64::MAX / MILLISECOND, 80].map(|round_trip_ms| {
            now += MAX_INTERVAL;
            pacing.record_round_trip(nodes[0], round_trip_ms * MILLISECOND, now);
            let times = Vec::from_iter((0..24).map(|index| now + index * SECOND / 2));
            now += 12 * SECOND;
            nodes.map(|node| {
                let is_admitted =
                    |&&time: &&u64| pacing.admit_request(node, ShardId([0; 32]), PacedRequest::Probe, time);
                times.iter().filter(is_admitted).count()
            })
        });
        assert_eq!(counts, [[24, 24], [4, 24], [3, 24], [24, 24]]);
    }
}
