//! What a writer has learned about each replica as a receiver and as a relay of pieces.

use std::collections::BTreeMap;

use jesper_types::{NodeId, REPLICA_COUNT, Timestamp};

use super::{ReplicaMask, Replicas, build_mask, list_indexes};
use crate::{MILLISECOND, SECOND};

const MIN_BACKOFF: u64 = 2 * SECOND;
const MAX_BACKOFF: u64 = 3600 * SECOND;
/// Each success shortens the next backoff by one part in this.
const FORGIVENESS_DIVISOR: u64 = 8;
/// An answer is late if its round trip exceeds the peer's lowest by this time and by this share.
const MAX_QUEUE_DELAY: u64 = 15 * MILLISECOND;
const MAX_QUEUE_DELAY_PERCENT: u64 = 15;
/// The lowest round trip rises by one part in this of the elapsed time, so that it follows a longer path.
const DRIFT_DIVISOR: u64 = 1000;

#[derive(Default)]
pub(super) struct Peers(BTreeMap<NodeId, Peer>);

#[derive(Default)]
pub(super) struct Peer {
    /// The size of the unfinished pieces that this peer relays.
    pub relayed_bytes: usize,
    /// While it lasts, the peer gets no pieces, and fetches the commits from other replicas.
    pub receiver_backoff: Backoff,
    pub relay_backoff: Backoff,
    /// As in its last answer.
    pub declines_relaying: bool,
    /// When it last confirmed a piece.
    stored_at: Timestamp,
    /// The lowest round trip, and the time of the last sample.
    base_round_trip: Option<(u64, Timestamp)>,
}

#[derive(Default)]
pub(super) struct Backoff {
    ends_at: Timestamp,
    duration: u64,
}

impl Peers {
    pub fn get_peer(&mut self, node: NodeId) -> &mut Peer {
        self.0.entry(node).or_default()
    }

    pub fn find_lagging_replicas(&self, now: Timestamp, replicas: &Replicas) -> ReplicaMask {
        build_mask(replicas, |node| self.0.get(node).is_some_and(|peer| now < peer.receiver_backoff.ends_at))
    }

    /// Returns the replicas that have confirmed no piece since `since`.
    pub fn find_inactive_replicas(&self, since: Timestamp, replicas: &Replicas) -> ReplicaMask {
        build_mask(replicas, |node| self.0.get(node).is_none_or(|peer| peer.stored_at < since))
    }

    /// Returns the willing one among `candidates` with the fewest unfinished bytes, so a slow relay gets few pieces.
    /// Equal ones take turns by `id`.
    pub fn select_relay(
        &self,
        now: Timestamp,
        replicas: &Replicas,
        candidates: ReplicaMask,
        id: u64,
    ) -> Option<usize> {
        let get_peer = |index: usize| self.0.get(&replicas[index]);
        let first_index = (id % REPLICA_COUNT as u64) as usize;
        list_indexes(candidates)
            .filter(|&index| {
                get_peer(index)
                    .is_none_or(|peer| !peer.declines_relaying && now >= peer.relay_backoff.ends_at)
            })
            .min_by_key(|&index| (get_peer(index).map_or(0, |peer| peer.relayed_bytes), index < first_index))
    }
}

impl Peer {
    pub fn record_copy(&mut self, now: Timestamp) {
        self.stored_at = now;
        // A replica that fails one piece in a hundred delays as many values.
        self.receiver_backoff.duration -= self.receiver_backoff.duration / FORGIVENESS_DIVISOR.pow(3);
    }

    /// Returns whether an answer after `round_trip` has waited in a queue.
    pub fn record_round_trip(&mut self, now: Timestamp, round_trip: u64) -> bool {
        let drifted =
            self.base_round_trip.map(|(base, sampled_at)| base + (now - sampled_at) / DRIFT_DIVISOR);
        let base = drifted.unwrap_or(round_trip).min(round_trip);
        self.base_round_trip = Some((base, now));
        round_trip > base + MAX_QUEUE_DELAY.max(base * MAX_QUEUE_DELAY_PERCENT / 100)
    }
}

impl Backoff {
    /// Failures during a backoff concern earlier pieces, and do not extend it.
    pub fn record_failure(&mut self, now: Timestamp) {
        if now >= self.ends_at {
            self.duration = (2 * self.duration).clamp(MIN_BACKOFF, MAX_BACKOFF);
            self.ends_at = now + self.duration;
        }
    }

    pub fn record_success(&mut self) {
        self.duration -= self.duration / FORGIVENESS_DIVISOR;
    }
}
