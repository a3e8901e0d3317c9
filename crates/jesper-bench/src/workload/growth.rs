//! The keys, load surges and transient clients of `growth`. The generator supplies the arrivals, owners and sizes.

use std::collections::VecDeque;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use super::Workload;
use crate::trace::{Action, TRANSIENT_CLIENTS, TraceLine};

/// In a surge, an owner's update rate is this multiple of its mean. The generator draws updates at that rate.
pub(super) const SURGE_FACTOR: f64 = 1.5;
const SURGE_DURATION_US: u64 = 4_000_000;
/// In each period, a lab has one surge and starts one transient client.
const PERIOD_US: u64 = 20_000_000;
const CATALOG_PUT_SHARE: f64 = 0.2;
const CATALOG_READ_SHARE: f64 = 0.5;
const CATALOG_KEY_COUNT: f64 = 2000.0;
/// Each owner adds objects to this many directories.
const DIRECTORY_COUNT: f64 = 24.0;
const ZIPF_EXPONENT: f64 = 1.1;
/// Gets select among this many of a part's latest objects of each owner.
const RECENT_KEY_COUNT: usize = 1000;

pub(super) struct GrowthModel {
    workload: Workload,
    rng: ChaCha8Rng,
    labs: Vec<LabState>,
}

struct LabState {
    /// The prefix and the offset are the same in every part.
    key_prefix: String,
    period_offset_us: u64,
    recent_keys: VecDeque<String>,
}

impl GrowthModel {
    pub fn new(workload: Workload) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed ^ (1 << 61));
        let labs = Vec::from_iter((0..workload.get_lab_count()).map(|_| LabState {
            key_prefix: format!("projects/survey-{:08x}/releases/current/datasets", rng.random::<u32>()),
            period_offset_us: rng.random_range(0..PERIOD_US),
            recent_keys: VecDeque::new(),
        }));
        rng.set_stream(workload.phase << 32 | workload.part);
        Self { workload, rng, labs }
    }

    /// Replaces the key and the client of `line`. Returns `None` for the updates that only a surge would have.
    pub fn transform_line(&mut self, mut line: TraceLine) -> Option<TraceLine> {
        let (owner, at_us) = (line.get_owner(), line.at_us);
        let lab_time_us = at_us + self.labs[line.lab].period_offset_us;
        let surge_share = SURGE_DURATION_US as f64 / PERIOD_US as f64;
        if line.is_update()
            && lab_time_us % PERIOD_US >= SURGE_DURATION_US
            && !self.rng.random_bool((1.0 / SURGE_FACTOR - surge_share) / (1.0 - surge_share))
        {
            return None;
        }
        match &mut line.action {
            Action::Put(put) => put.key = self.generate_put_key(owner, at_us),
            Action::Delete { key, .. } => *key = self.sample_catalog_key(owner),
            Action::Get { key, .. } => *key = self.sample_get_key(owner),
            Action::Range(range) => range.start = self.sample_range_start(owner, at_us),
            _ => return Some(line),
        }
        if owner == line.lab && line.client.is_multiple_of(self.workload.clients_per_lab) {
            line.client += TRANSIENT_CLIENTS.start + ((lab_time_us / PERIOD_US) << 32);
        }
        Some(line)
    }

    fn generate_put_key(&mut self, owner: usize, at_us: u64) -> String {
        if self.rng.random_bool(CATALOG_PUT_SHARE) {
            return self.sample_catalog_key(owner);
        }
        let key = self.generate_object_key(owner, at_us);
        self.labs[owner].recent_keys.truncate(RECENT_KEY_COUNT - 1);
        self.labs[owner].recent_keys.push_front(key.clone());
        key
    }

    fn sample_get_key(&mut self, owner: usize) -> String {
        let recent_keys = &self.labs[owner].recent_keys;
        if recent_keys.is_empty() || self.rng.random_bool(CATALOG_READ_SHARE) {
            return self.sample_catalog_key(owner);
        }
        recent_keys[self.rng.random_range(0..recent_keys.len())].clone()
    }

    fn sample_range_start(&mut self, owner: usize, at_us: u64) -> String {
        if self.rng.random_bool(CATALOG_READ_SHARE) {
            return self.sample_catalog_key(owner);
        }
        // The cube puts many listings at the end of a directory, where objects are being added.
        let age_us = self.rng.random::<f64>().powi(3) * at_us as f64;
        self.generate_object_key(owner, at_us - age_us as u64)
    }

    fn sample_catalog_key(&mut self, owner: usize) -> String {
        let rank = self.sample_rank(CATALOG_KEY_COUNT);
        format!("{}/catalog/tables/metadata/table-{rank:05}.json", self.labs[owner].key_prefix)
    }

    /// Every third directory is content-addressed. The others are ordered by time.
    fn generate_object_key(&mut self, owner: usize, at_us: u64) -> String {
        let (rank, hash) = (self.sample_rank(DIRECTORY_COUNT), self.rng.random::<u64>());
        let directory = format!("{}/instrument-{rank:02}", self.labs[owner].key_prefix);
        if rank.is_multiple_of(3) {
            return format!("{directory}/derived/objects/{hash:016x}");
        }
        format!(
            "{directory}/raw/run-{:04}/frame-{at_us:012}-{:04x}.parquet",
            self.workload.phase, hash as u16
        )
    }

    fn sample_rank(&mut self, count: f64) -> u64 {
        self.rng.sample(Zipf::new(count, ZIPF_EXPONENT).expect("count is positive")) as u64
    }
}
