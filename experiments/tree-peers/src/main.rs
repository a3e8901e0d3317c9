//! Runs Jesper's tree and commonware's QMDB alternately on one CPU; `jesper-bench compare tree` calls it.
//!
//! QMDB gets its fastest settings: no fsync or pruning in a timed run, every Merkle node resident, and
//! a page cache that holds its whole log. 30 million leaves need about 16 GB of memory and 5 GB in `$TMPDIR`.

use std::num::NonZeroUsize;

use clap::{Parser, ValueEnum};
use commonware_cryptography::Sha256;
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::{self, Context};
use commonware_runtime::{BLOB_PAGE_SIZE, Runner};
use commonware_storage::journal::authenticated::{self, ResidentHeight};
use commonware_storage::journal::contiguous::fixed;
use commonware_storage::merkle::mmr::Family;
use commonware_storage::qmdb::{any, current};
use commonware_storage::translator::EightCap;
use commonware_utils::{NZU64, NZUsize};
use tree_designs::{JesperTree, Key, Options, Subject, compare_updates, list_sorted_keys, pin_to_one_cpu};

const LOAD_BATCH_LEAVES: usize = 1_000_000;
const BUFFER_BYTES: NonZeroUsize = NZUsize!(2 << 20);
const CACHE_BYTES_PER_LEAF: u64 = 200;
const MIN_CACHE_BYTES: u64 = 2 << 30;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: Options,
    #[arg(long, value_enum, default_value_t = Variant::CurrentOrdered)]
    variant: Variant,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Variant {
    /// Proves current values and absence, as Jesper does.
    CurrentOrdered,
    /// Proves only that a key once had a value.
    AnyUnordered,
}

type CurrentOrdered =
    current::ordered::fixed::Db<Family, Context, Digest, Digest, Sha256, EightCap, 32, Sequential>;
type AnyUnordered = any::unordered::fixed::Db<Family, Context, Digest, Digest, Sha256, EightCap, Sequential>;

/// `apply_batch` takes the database by value, so it is `None` during that call.
struct Qmdb<D>(Option<D>);

// The variants have the same inherent methods but no public trait for them.
macro_rules! implement_subject {
    ($database:ty) => {
        impl Subject for Qmdb<$database> {
            async fn apply_batch(&mut self, updates: &[(Key, [u8; 32])]) -> [u8; 32] {
                let database = self.0.take().unwrap();
                let mut batch = database.new_batch();
                for &(key, value) in updates {
                    batch = batch.write(Digest(key), Some(Digest(value)));
                }
                let batch = batch.merkleize(&database).await.unwrap();
                self.0.insert(database.apply_batch(batch).await.unwrap()).root().0
            }

            async fn read_value(&self, key: &Key) -> [u8; 32] {
                self.0.as_ref().unwrap().get(&Digest(*key)).await.unwrap().unwrap().0
            }
        }
    };
}

implement_subject!(CurrentOrdered);
implement_subject!(AnyUnordered);

fn main() {
    let Arguments { options, variant } = Arguments::parse();
    pin_to_one_cpu();
    let directory = tempfile::tempdir().unwrap();
    let config =
        tokio::Config::default().with_worker_threads(NZUsize!(1)).with_storage_directory(directory.path());
    tokio::Runner::new(config).start(async |context| {
        let name = format!("QMDB {variant:?}");
        let config = create_config(options.leaves);
        match variant {
            Variant::AnyUnordered => {
                let database = AnyUnordered::init(context, config, None).await.unwrap();
                run_comparison(Qmdb(Some(database)), &name, options).await;
            }
            Variant::CurrentOrdered => {
                let any::Config { merkle, log, translator, init_buffer, init_concurrency } = config;
                let grafted_metadata_partition = "grafted".into();
                let config = current::Config {
                    merkle,
                    log,
                    translator,
                    init_buffer,
                    init_concurrency,
                    grafted_metadata_partition,
                };
                let database = CurrentOrdered::init(context, config, None).await.unwrap();
                run_comparison(Qmdb(Some(database)), &name, options).await;
            }
        }
    });
}

fn create_config(leaf_count: u64) -> any::Config<EightCap, fixed::Config, Sequential> {
    let page_count =
        (leaf_count * CACHE_BYTES_PER_LEAF).max(MIN_CACHE_BYTES) as usize / BLOB_PAGE_SIZE as usize;
    any::Config {
        merkle: authenticated::Config {
            partition: "merkle".into(),
            resident_height: ResidentHeight::new(0).unwrap(),
            replay_buffer: BUFFER_BYTES,
            strategy: Sequential,
        },
        log: fixed::Config {
            partition: "log".into(),
            items_per_blob: NZU64!(1_000_000_000),
            page_cache: CacheRef::new(page_size(BLOB_PAGE_SIZE), NonZeroUsize::new(page_count).unwrap()),
            write_buffer: BUFFER_BYTES,
            replay_buffer: BUFFER_BYTES,
        },
        translator: EightCap,
        init_buffer: BUFFER_BYTES,
        init_concurrency: NZUsize!(1),
    }
}

async fn run_comparison(mut peer: impl Subject, peer_name: &str, options: Options) {
    eprintln!("Loading {} leaves into Jesper's tree and {peer_name}", options.leaves);
    let keys = list_sorted_keys(options.leaves);
    let mut jesper = JesperTree::build(&keys);
    for batch in keys.chunks(LOAD_BATCH_LEAVES) {
        peer.apply_batch(&batch.iter().map(|&key| (key, key)).collect::<Vec<_>>()).await;
    }
    drop(keys);
    compare_updates(&mut jesper, &mut peer, peer_name, options).await;
}
