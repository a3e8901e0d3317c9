//! Measures one node's store on a real disk: CPU per update, disk use, restart and index transfer.

#[path = "../tests/store/fixtures.rs"]
mod fixtures;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use fixtures::*;
use jesper_store::{FileDisk, LOG_BYTES_PER_CHECKPOINT_BYTE, Ledger, StoreConfig};
use jesper_types::{CommitBody, KeyRange, ShardId, Term, get_system_time};
use rand::seq::SliceRandom;
use rustix::time::{ClockId, clock_gettime};

const CHECKED_RECORD_COUNT: u64 = 2000;

/// The same allocator as a node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 3_300_000)]
    record_count: u64,
    #[arg(long, default_value_t = 6)]
    shard_count: u64,
    #[arg(long, default_value_t = 1024)]
    value_bytes: usize,
    /// Updates per commit while the records are inserted.
    #[arg(long, default_value_t = 1000)]
    insert_commit_size: usize,
}

struct Benchmark {
    ledger: Ledger,
    value: Bytes,
    retained_bytes: f64,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir()?;
    let disk = Arc::new(FileDisk::open(directory.path())?);
    let config = StoreConfig::default();
    let mut ledger = Ledger::format(disk.clone(), config.clone(), 0)?;
    for slot_id in 0..arguments.shard_count {
        ledger.create_shard(&create_descriptor(slot_id, KeyRange::full()), true);
    }
    let mut benchmark =
        Benchmark { ledger, value: generate_value(0, arguments.value_bytes), retained_bytes: 0.0 };
    let mut keys: Vec<_> = (0..arguments.record_count / arguments.shard_count).collect();
    println!(
        "phase      updates/commit commits/sync  apply_us  total_cpu_us  updates/s  longest_step_ms  disk_ratio"
    );
    let mut bytes_per_update = 1;
    for (name, key_count, commit_size, commits_per_sync) in [
        (
            "insert",
            keys.len(),
            arguments.insert_commit_size,
            1000_usize.div_ceil(arguments.insert_commit_size),
        ),
        ("overwrite", 50_000, 1000, 1),
        ("overwrite", 20_000, 1, 100),
        ("overwrite", 1000, 1, 1),
    ] {
        keys.shuffle(&mut rand::rng());
        bytes_per_update =
            benchmark.run_phase(name, &keys[..key_count.min(keys.len())], commit_size, commits_per_sync)?;
    }

    // The worst case for a restart: the longest log that precedes a checkpoint, with one update per commit.
    drop(benchmark.ledger);
    let without_checkpoints = StoreConfig {
        checkpoint_interval_bytes: u64::MAX,
        reclaim_delay: Duration::from_secs(86_400),
        ..config.clone()
    };
    benchmark.ledger = Ledger::open(disk.clone(), without_checkpoints)?;
    let max_replay_bytes =
        std::fs::metadata(directory.path().join("checkpoint"))?.len() * LOG_BYTES_PER_CHECKPOINT_BYTE;
    let missing_bytes = max_replay_bytes.saturating_sub(benchmark.ledger.get_statistics().replay_bytes);
    let key_count = (missing_bytes / bytes_per_update / arguments.shard_count) as usize;
    benchmark.run_phase("fill log", &keys[..key_count.clamp(1, keys.len())], 1, 100)?;

    let mut ledger = benchmark.ledger;
    let shard_ids = ledger.list_shards();
    let list_summaries = |ledger: &Ledger| Vec::from_iter(shard_ids.iter().map(|id| ledger.get_summary(id)));
    let summaries = list_summaries(&ledger);
    println!("{:?}", ledger.get_statistics());
    for is_cold in [false, true] {
        drop(ledger);
        if is_cold {
            evict_page_cache(directory.path())?;
        }
        let started_at = Instant::now();
        ledger = Ledger::open(disk.clone(), config.clone())?;
        println!("restart, is_cold={is_cold}: {:.2?}", started_at.elapsed());
        ensure!(list_summaries(&ledger) == summaries, "the restart changed a shard");
        check_values(&ledger)?;
        if !is_cold {
            measure_index_transfer(&mut ledger, &shard_ids[0])?;
        }
    }
    Ok(())
}

impl Benchmark {
    /// Writes each of `keys` to every shard. Returns the log bytes per update.
    fn run_phase(
        &mut self,
        name: &str,
        keys: &[u64],
        commit_size: usize,
        commits_per_sync: usize,
    ) -> Result<u64> {
        let initial_position = self.ledger.appended_position();
        let shard_ids = self.ledger.list_shards();
        let (started_at, initial_cpu_time) = (Instant::now(), get_cpu_time());
        let (mut apply_time, mut longest_step) = (Duration::ZERO, Duration::ZERO);
        let commits = keys.chunks(commit_size).flat_map(|keys| shard_ids.iter().map(move |id| (keys, id)));
        for (commit_count, (keys, shard_id)) in (1..).zip(commits) {
            let mutations = keys.iter().map(|key| create_put(&format!("{key:027}"), self.value.clone()));
            let (body, now) = (CommitBody::Write(mutations.collect()), get_system_time());
            let applied_at = Instant::now();
            let commit = write_commit(&mut self.ledger, shard_id, Term::default(), now, body)?;
            self.ledger.settle(shard_id, certify_head(&commit.head));
            apply_time += applied_at.elapsed();
            if commit_count % commits_per_sync == 0 {
                self.ledger.run_background_step(now);
                longest_step = longest_step.max(flush_ledger(&mut self.ledger)?);
            }
        }
        flush_ledger(&mut self.ledger)?;
        let update_count = (keys.len() * shard_ids.len()) as f64;
        let [apply_us, cpu_us] = [apply_time, get_cpu_time() - initial_cpu_time]
            .map(|time| time.as_secs_f64() * 1e6 / update_count);
        let rate = update_count / started_at.elapsed().as_secs_f64();
        self.retained_bytes += update_count * self.value.len() as f64;
        let disk_ratio = self.ledger.disk_bytes() as f64 / self.retained_bytes;
        let step_ms = longest_step.as_secs_f64() * 1e3;
        print!("{name:10} {commit_size:14} {commits_per_sync:12} ");
        println!("{apply_us:9.2} {cpu_us:13.2} {rate:10.0} {step_ms:16.1} {disk_ratio:11.3}");
        Ok((self.ledger.appended_position() - initial_position) / update_count as u64)
    }
}

/// Returns the most CPU time that one checkpoint or compaction step took from the node's main thread.
fn flush_ledger(ledger: &mut Ledger) -> Result<Duration> {
    let mut longest_step = Duration::ZERO;
    loop {
        let initial_cpu_time = get_cpu_time();
        let Some(batch) = ledger.take_write_batch().or_else(|| ledger.take_background_batch()) else {
            return Ok(longest_step);
        };
        longest_step = longest_step.max(get_cpu_time() - initial_cpu_time);
        ledger.finish_write_batch(batch.execute())?;
    }
}

fn measure_index_transfer(source: &mut Ledger, shard_id: &ShardId) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut writer = Ledger::format(Arc::new(FileDisk::open(directory.path())?), StoreConfig::default(), 0)?;
    let shard = source.get_shard(shard_id).context("the shard is missing")?;
    let target = shard.settled().context("the shard has no settled head")?;
    writer.create_shard(shard.descriptor(), false);
    writer.begin_import(shard_id, target.clone(), target.head.tree_root);
    let mut export = source.begin_export(shard_id, 0, false);
    let (mut export_time, mut import_time, mut is_complete) = (Duration::ZERO, Duration::ZERO, false);
    while !is_complete {
        let started_at = get_cpu_time();
        let page = source.export_page(&mut export)?;
        let exported_at = get_cpu_time();
        is_complete = writer.import_page(shard_id, page)?;
        export_time += exported_at - started_at;
        import_time += get_cpu_time() - exported_at;
        flush_ledger(&mut writer)?;
    }
    source.end_export(export);
    let key_count = writer.get_summary(shard_id).leaf_count;
    println!("index transfer of {key_count} keys: export {export_time:.2?}, import {import_time:.2?} of CPU");
    Ok(())
}

fn check_values(ledger: &Ledger) -> Result<()> {
    for (_, shard_id) in (0..CHECKED_RECORD_COUNT).zip(ledger.list_shards().iter().cycle()) {
        let (_, location) =
            ledger.select_record(shard_id, rand::random(), false).context("the shard is empty")?;
        let record = ledger.read_record(location)?;
        ensure!(record.header.matches_value(&ledger.read_value(&record)?), "a value is wrong");
    }
    Ok(())
}

fn evict_page_cache(directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        rustix::fs::fadvise(std::fs::File::open(entry?.path())?, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}
