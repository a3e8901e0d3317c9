//! The shards and records that exist before the measurement.
//!
//! The preload is ordered for large commits: each stream fills one shard after another, and the streams take turns
//! in blocks. Within a shard the keys stay in scattered order, so its tree has no better locality than a grown one.

use std::ops::Range;

use super::generator::Generator;
use super::sites::Site;
use super::{Workload, compute_key_position, format_data_key, format_key_position};
use crate::trace::{Action, TraceLine};

/// About this many shards are loaded at a time, if there are as many.
const STREAM_COUNT: u64 = 120;
/// The consecutive records of one stream.
const BLOCK_LENGTH: usize = 64;

impl Workload {
    /// Returns this part's share of the preloaded records, all scheduled at time 0, for a pool that
    /// [`Self::list_shard_boundaries`] has split into `shard_count` shards.
    pub fn generate_preload(&self, shard_count: u64) -> impl Iterator<Item = TraceLine> + use<> {
        let mut generator = Generator::new(Self { seed: !self.seed, ..self.clone() });
        let streams = self.list_preload_streams(self.get_shards_per_owner(shard_count));
        let max_length = streams.iter().map(|(_, key_indexes)| key_indexes.len()).max().unwrap_or(0);
        (0..max_length)
            .step_by(BLOCK_LENGTH)
            .flat_map(move |offset| {
                let mut records = Vec::new();
                for (owner, key_indexes) in &streams {
                    records.extend(
                        key_indexes.iter().skip(offset).take(BLOCK_LENGTH).map(|&index| (*owner, index)),
                    );
                }
                records
            })
            .map(move |(owner, key_index)| {
                let put = generator.generate_put(format_data_key(key_index));
                generator.create_line(0, owner, Action::Put(put))
            })
    }

    /// Returns the first key of each of an owner's shards, if the pool has about `shard_count` equal ones.
    pub fn list_shard_boundaries(&self, shard_count: u64) -> impl Iterator<Item = String> {
        let count = self.get_shards_per_owner(shard_count);
        (0..count).map(move |index| format_key_position(u64::MAX / count * index))
    }

    /// Returns this part's indexes among all preloaded records, and their owners.
    pub(super) fn get_preload_slice(&self) -> (Range<u64>, Range<u64>) {
        let keys_per_owner = self.get_preloaded_keys_per_owner();
        let Site { labs, part_count, part_index } = self.get_site();
        let [site_start, site_end] =
            [labs.start, labs.end].map(|lab| self.preload.min(lab as u64 * keys_per_owner));
        let [start, end] = [part_index, part_index + 1]
            .map(|index| site_start + (site_end - site_start) * index / part_count);
        (start..end, start / keys_per_owner..end.div_ceil(keys_per_owner))
    }

    /// Returns each stream's owner and key indexes.
    fn list_preload_streams(&self, shards_per_owner: u64) -> Vec<(usize, Vec<u64>)> {
        let (keys_per_owner, (indexes, owners)) =
            (self.get_preloaded_keys_per_owner(), self.get_preload_slice());
        let streams_per_owner =
            STREAM_COUNT.div_ceil(owners.clone().count().max(1) as u64).min(shards_per_owner);
        let mut streams = Vec::new();
        for owner in owners {
            let mut shards = vec![Vec::new(); shards_per_owner as usize];
            for key_index in
                (0..keys_per_owner).filter(|index| indexes.contains(&(owner * keys_per_owner + index)))
            {
                let shard_index = compute_key_position(key_index) / (u64::MAX / shards_per_owner);
                shards[shard_index.min(shards_per_owner - 1) as usize].push(key_index);
            }
            let groups = shards.chunks(shards_per_owner.div_ceil(streams_per_owner) as usize);
            streams.extend(groups.map(|group| (owner as usize, group.concat())));
        }
        streams
    }

    fn get_shards_per_owner(&self, shard_count: u64) -> u64 {
        shard_count.div_ceil(self.get_owner_count() as u64).max(1)
    }
}
