//! The workload that all tree measurements share: random 32-byte keys and values, uniform
//! overwrites, and a new root hash after every batch.

use std::hint::black_box;
use std::time::{Duration, Instant};

use jesper_tree::{Forest, Hash, Leaf, Query, Root, verify_proof};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use serde_json::json;

pub const BATCH_SIZES: [usize; 3] = [1, 100, 10_000];
pub const LEAF_BYTE_COUNT: u64 = 2048;
/// Applies only to the tree with random sizes.
pub const TOMBSTONE_SHARE: f64 = 0.1;

pub type Key = [u8; 32];

#[derive(clap::Parser, Clone, Copy)]
pub struct Options {
    /// The number of leaves in each tree.
    #[arg(long, default_value_t = 30_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub leaves: u64,
    /// The number of timed runs per tree and case.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub runs: u32,
    /// The duration of one timed run.
    #[arg(long, default_value_t = 2.0)]
    pub seconds: f64,
    /// Print one JSON line per case.
    #[arg(long)]
    pub json: bool,
}

/// A tree under measurement. The methods are async because QMDB's are.
#[allow(async_fn_in_trait)]
pub trait Subject {
    /// Applies `updates`, of which the last per key wins, and returns the new root hash.
    async fn apply_batch(&mut self, updates: &[(Key, Hash)]) -> Hash;
    async fn read_value(&self, key: &Key) -> Hash;
}

pub struct JesperTree {
    pub forest: Forest,
    pub root: Root,
    sequence: u64,
}

/// Operations per second in one run. On a shared machine, the rate per CPU second is the steadier one.
#[derive(Clone, Copy)]
pub struct Rate {
    pub per_second: f64,
    pub per_cpu_second: f64,
}

impl JesperTree {
    pub fn build(sorted_keys: &[Key]) -> Self {
        // Realistic sequences matter for the size of proofs.
        let sequence = 1_000_000;
        let mut random = SmallRng::from_os_rng();
        let leaves = sorted_keys.iter().map(|key| (key, create_leaf(*key, random.random_range(0..sequence))));
        let mut forest = Forest::new();
        let root = forest.build(leaves).unwrap();
        Self { forest, root, sequence }
    }
}

impl Subject for JesperTree {
    async fn apply_batch(&mut self, updates: &[(Key, Hash)]) -> Hash {
        self.sequence += 1;
        let leaves: Vec<_> =
            updates.iter().map(|(key, value)| (key, create_leaf(*value, self.sequence))).collect();
        let new_root = self.forest.update(self.root, &leaves).unwrap();
        self.forest.release(std::mem::replace(&mut self.root, new_root));
        self.forest.get_root_hash(new_root)
    }

    async fn read_value(&self, key: &Key) -> Hash {
        let query = Query::point(key);
        let proof = self.forest.prove(self.root, &query);
        verify_proof(&self.forest.get_root_hash(self.root), &query, &proof).unwrap().entries()[0].digest
    }
}

pub fn derive_key(index: u64) -> Key {
    let mut key = Key::default();
    SmallRng::seed_from_u64(index).fill(&mut key);
    key
}

pub fn list_sorted_keys(leaf_count: u64) -> Vec<Key> {
    let mut keys: Vec<_> = (0..leaf_count).map(derive_key).collect();
    keys.sort_unstable_by_key(|key| u128::from_be_bytes(*key.first_chunk().unwrap()));
    keys
}

/// Confines this thread, and all threads that it starts later, to its current CPU.
pub fn pin_to_one_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu());
    sched_setaffinity(None, &cpus).unwrap();
}

pub fn get_cpu_seconds() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
}

pub fn compute_median(values: impl IntoIterator<Item = f64>) -> f64 {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Prints the mean CPU time of `call` over `inputs`, and returns its outputs.
pub fn measure_calls<I, O>(
    name: &str,
    inputs: impl IntoIterator<Item = I>,
    call: impl FnMut(I) -> O,
) -> Vec<O> {
    let start = get_cpu_seconds();
    let outputs: Vec<_> = black_box(inputs.into_iter().map(call).collect());
    println!("{name}: {:.2} µs", (get_cpu_seconds() - start) * 1e6 / outputs.len() as f64);
    outputs
}

/// Times batches of new random overwrites, then reads the last batch back.
pub async fn measure_updates(subject: &mut impl Subject, options: Options, batch_size: usize) -> Rate {
    let mut random = SmallRng::from_os_rng();
    let mut batch = vec![(Key::default(), Hash::default()); batch_size];
    let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    let mut update_count = 0.0;
    while update_count == 0.0 || start.elapsed().as_secs_f64() < options.seconds {
        for (key, value) in &mut batch {
            *key = derive_key(random.random_range(0..options.leaves));
            random.fill(value);
        }
        black_box(subject.apply_batch(&batch).await);
        update_count += batch_size as f64;
    }
    let per_second = (update_count / start.elapsed().as_secs_f64()).round();
    let per_cpu_second = (update_count / (get_cpu_seconds() - start_cpu_seconds)).round();
    for (key, expected) in std::collections::BTreeMap::from_iter(batch) {
        assert_eq!(subject.read_value(&key).await, expected);
    }
    Rate { per_second, per_cpu_second }
}

/// Runs both trees alternately and prints one line per batch size.
pub async fn compare_updates(
    jesper: &mut JesperTree,
    peer: &mut impl Subject,
    peer_name: &str,
    options: Options,
) {
    for batch_size in BATCH_SIZES {
        let mut rates = [Vec::new(), Vec::new()];
        for _ in 0..options.runs {
            rates[0].push(measure_updates(jesper, options, batch_size).await);
            rates[1].push(measure_updates(peer, options, batch_size).await);
        }
        let runs = rates.each_ref().map(|rates| rates.iter().map(|rate| rate.per_second).collect::<Vec<_>>());
        let [jesper_rate, peer_rate] = runs.clone().map(compute_median);
        let cpu_rates = rates.map(|rates| compute_median(rates.iter().map(|rate| rate.per_cpu_second)));
        let (ratio, cpu_ratio) = (jesper_rate / peer_rate, cpu_rates[0] / cpu_rates[1]);
        let [jesper_runs, peer_runs] = runs;
        if options.json {
            let line = json!({
                "case": format!("update_batch_{batch_size}"), "jesper": jesper_rate, "peer": peer_rate, "ratio": ratio,
                "unit": "updates/s", "cpu_ratio": cpu_ratio, "peer_name": peer_name, "leaves": options.leaves,
                "jesper_runs": jesper_runs, "peer_runs": peer_runs,
            });
            println!("{line}");
        } else {
            println!(
                "batch {batch_size}: jesper {jesper_rate} updates/s {jesper_runs:.0?}, {peer_name} {peer_rate} \
                 {peer_runs:.0?}, ratio {ratio:.2} ({cpu_ratio:.2} by CPU time)"
            );
        }
    }
}

fn create_leaf(digest: Hash, sequence: u64) -> Leaf {
    Leaf { digest, sequence, byte_count: LEAF_BYTE_COUNT, is_live: true, location: 0 }
}
