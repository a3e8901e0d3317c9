//! Measures a shard's update rate, and finds the key that divides its updates evenly.

use jesper_types::Timestamp;
use rand::Rng;

use super::LocalShard;
use crate::{SECOND, context::Context};

const WINDOW_DURATION: u64 = 3 * SECOND;
/// Half of what one shard's pipeline carries at a round trip of 80 ms. Unlike the update rate, it divides no group.
const SPLIT_BYTES_PER_SECOND: u64 = 256 << 20;
const MAX_SAMPLE_COUNT: usize = 128;
/// A split is useful if each half gets at least one in this many updates.
const MAX_IMBALANCE: usize = 4;
/// A shard is idle after this long without a write.
const IDLE_TIMEOUT: u64 = 120 * SECOND;
/// The writer of a shard that is not idle probes a replica after this much silence. The next write then finds
/// an open connection, or knows that the replica is down.
const REPLICA_SILENCE_TIMEOUT: u64 = 20 * SECOND;

#[derive(Default)]
pub(super) struct WriteLoad {
    /// Updates per second in the last window.
    update_rate: u64,
    /// Set if the last window exceeded `split_updates_per_second` or [`SPLIT_BYTES_PER_SECOND`], and a split would spread its updates.
    pub split_key: Option<Vec<u8>>,
    written_at: Option<Timestamp>,
    window: Window,
}

#[derive(Default)]
struct Window {
    started_at: Timestamp,
    update_count: u64,
    byte_count: u64,
    /// A uniform sample of the written keys, oldest first.
    keys: Vec<Vec<u8>>,
    /// A key is sampled with probability `2^-thinning_count`.
    thinning_count: u32,
}

impl WriteLoad {
    pub fn record_write(&mut self, context: &mut Context, key: &[u8], byte_count: usize) {
        (self.written_at, context.budgets.written_at) = (Some(context.now), Some(context.now));
        let window = &mut self.window;
        if window.update_count == 0 {
            window.started_at = context.now;
        }
        window.update_count += 1;
        window.byte_count += byte_count as u64;
        if window.thinning_count == 0 || context.rng.random::<u32>().trailing_zeros() >= window.thinning_count
        {
            window.keys.push(key.to_vec());
        }
        if window.keys.len() >= MAX_SAMPLE_COUNT {
            window.keys.retain(|_| context.rng.random());
            window.thinning_count += 1;
        }
    }
}

impl LocalShard {
    /// Gives a successor `update_rate` until it has measured its own. A group whose shards keep splitting would
    /// otherwise seem idle, and not divide.
    pub fn inherit_update_rate(&mut self, context: &Context, update_rate: u64) {
        if update_rate > 0 {
            let window = Window { started_at: context.now, ..Window::default() };
            self.write_load =
                WriteLoad { update_rate, split_key: None, written_at: Some(context.now), window };
        }
    }

    /// Returns the updates per second that this node receives as the writer.
    pub fn get_update_rate(&self) -> u64 {
        if self.role.is_writer() { self.write_load.update_rate } else { 0 }
    }

    pub fn has_recent_writes(&self, context: &Context) -> bool {
        self.has_write_within(context, IDLE_TIMEOUT)
    }

    pub fn has_write_within(&self, context: &Context, duration: u64) -> bool {
        self.write_load.written_at.is_some_and(|time| !context.has_elapsed(time, duration))
    }

    pub(super) fn tick_write_load(&mut self, context: &mut Context) {
        let started_at = self.write_load.window.started_at;
        if !self.has_recent_writes(context) || !context.has_elapsed(started_at, WINDOW_DURATION) {
            return;
        }
        let load = &mut self.write_load;
        let window =
            std::mem::replace(&mut load.window, Window { started_at: context.now, ..Window::default() });
        load.update_rate = window.update_count * SECOND / context.now.abs_diff(started_at);
        let is_hot = load.update_rate > context.membership.limits().split_updates_per_second
            || window.byte_count * SECOND / context.now.abs_diff(started_at) > SPLIT_BYTES_PER_SECOND;
        load.split_key = is_hot.then(|| find_balancing_key(&window.keys)).flatten().cloned();
        for replica in self.descriptor().replicas.iter().filter(|_| self.role.is_writer()) {
            let contact = context.peers.liveness.get_last_contact(&replica.node);
            if contact.is_none_or(|time| context.has_elapsed(time, REPLICA_SILENCE_TIMEOUT)) {
                context.probe_node(replica.node);
            }
        }
    }
}

/// Returns the one of the older `keys` that divides the newer ones most evenly. There is none for a single hot key or
/// a single ascending sequence, whose later updates would all go to one half.
fn find_balancing_key<K: Ord>(keys: &[K]) -> Option<&K> {
    let (older, newer) = keys.split_at(keys.len() / 2);
    let count_smaller_half = |key: &&K| {
        let left_count = newer.iter().filter(|other| other < key).count();
        left_count.min(newer.len() - left_count)
    };
    older
        .iter()
        .max_by_key(count_smaller_half)
        .filter(|key| count_smaller_half(key) * MAX_IMBALANCE >= newer.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn balancing_key_exists_only_if_later_updates_reach_both_halves() {
        let find_key = |create_key: fn(u32) -> u32| {
            find_balancing_key(&Vec::from_iter((0..100).map(create_key))).copied()
        };
        assert_eq!(find_key(|index| index % 10), Some(5));
        assert_eq!(find_key(|index| index % 2), Some(1));
        assert!(find_key(|index| index % 2 * 1000 + index).is_some_and(|key| (1000..1050).contains(&key)));
        assert_eq!(find_key(|index| index), None);
        assert_eq!(find_key(|index| if index % 10 == 0 { index } else { 55 }), None);
    }
}
