//! Stores record versions in fjall or in the segment log, with one fdatasync per batch.
//! See `journal/storage.md`.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use fjall::config::CompressionPolicy;
use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode};
use jesper_store::log::{EntryKind, SegmentLog, format_disk};
use jesper_store::{FileDisk, StoreConfig};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::RngCore;

const READ_COUNT: usize = 20_000;

type VersionKey = [u8; 32];

trait Engine {
    fn write_batch(&mut self, records: &[(VersionKey, &[u8])]) -> Result<()>;
    fn has_value(&self, key: &VersionKey, expected: &[u8]) -> Result<bool>;
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [engine_name, value_bytes, batch_size, record_count] = &arguments[..] else {
        bail!("usage: embedded-store log|fjall|fjall-blobs VALUE_BYTES BATCH_SIZE RECORD_COUNT");
    };
    let (value_bytes, record_count): (usize, usize) = (value_bytes.parse()?, record_count.parse()?);
    let directory = tempfile::tempdir()?;
    let mut engine: Box<dyn Engine> = match engine_name.as_str() {
        "log" => Box::new(LogEngine::open(directory.path())?),
        "fjall" => Box::new(FjallEngine::open(directory.path(), false)?),
        "fjall-blobs" => Box::new(FjallEngine::open(directory.path(), true)?),
        _ => bail!("unknown engine {engine_name}"),
    };
    let mut random_bytes = vec![0; value_bytes + record_count - 1];
    rand::rng().fill_bytes(&mut random_bytes);
    let records: Vec<(VersionKey, _)> =
        random_bytes.windows(value_bytes).map(|value| (rand::random(), value)).collect();

    let started_at = Instant::now();
    records.chunks(batch_size.parse()?).try_for_each(|batch| engine.write_batch(batch))?;
    let write_rate = record_count as f64 / started_at.elapsed().as_secs_f64();
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    let cpu_us = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / record_count as f64;
    let amplification = usage.block_writes() as f64 * 512.0 / (value_bytes * record_count) as f64;

    let started_at = Instant::now();
    for _ in 0..READ_COUNT {
        let (key, expected) = &records[rand::random_range(0..record_count)];
        ensure!(engine.has_value(key, expected)?, "a value is wrong");
    }
    let read_us = started_at.elapsed().as_secs_f64() * 1e6 / READ_COUNT as f64;
    println!(
        "{engine_name:11} {write_rate:7.0} puts/s {cpu_us:7.1} us CPU/put {amplification:4.1}x written {read_us:6.1} us/get {:4} MiB peak",
        usage.max_rss() / 1024
    );
    Ok(())
}

/// `locations` stands in for the Merkle tree, which a node keeps in memory with either engine.
struct LogEngine {
    log: SegmentLog,
    locations: HashMap<VersionKey, u64>,
}

impl LogEngine {
    fn open(path: &Path) -> Result<Self> {
        let disk = Arc::new(FileDisk::open(path)?);
        format_disk(&*disk, 0)?;
        Ok(Self { log: SegmentLog::open(disk, StoreConfig::default(), 0)?, locations: HashMap::new() })
    }
}

impl Engine for LogEngine {
    fn write_batch(&mut self, records: &[(VersionKey, &[u8])]) -> Result<()> {
        for (key, value) in records {
            let extent = self.log.append_entry(EntryKind::Value, |buffer| buffer.extend_from_slice(value));
            self.locations.insert(*key, extent.start);
        }
        let batch = self.log.take_write_batch().context("the batch is empty")?;
        Ok(self.log.finish_write_batch(batch.execute())?)
    }

    fn has_value(&self, key: &VersionKey, expected: &[u8]) -> Result<bool> {
        Ok(self.log.read_entry(self.locations[key], EntryKind::Value, expected.len())? == expected)
    }
}

struct FjallEngine {
    database: Database,
    keyspace: Keyspace,
}

impl FjallEngine {
    /// Compression is off because the values are incompressible, as encrypted ones are.
    fn open(path: &Path, separates_values: bool) -> Result<Self> {
        let database = Database::builder(path).journal_compression(CompressionType::None).open()?;
        let separation = KvSeparationOptions::default().compression(CompressionType::None);
        let keyspace = database.keyspace("records", || {
            KeyspaceCreateOptions::default()
                .data_block_compression_policy(CompressionPolicy::disabled())
                .with_kv_separation(separates_values.then_some(separation))
        })?;
        Ok(Self { database, keyspace })
    }
}

impl Engine for FjallEngine {
    fn write_batch(&mut self, records: &[(VersionKey, &[u8])]) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncData));
        for (key, value) in records {
            batch.insert(&self.keyspace, key, *value);
        }
        Ok(batch.commit()?)
    }

    fn has_value(&self, key: &VersionKey, expected: &[u8]) -> Result<bool> {
        Ok(self.keyspace.get(key)?.is_some_and(|value| *value == *expected))
    }
}
