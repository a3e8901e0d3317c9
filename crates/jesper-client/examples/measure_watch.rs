//! Measures how soon a change feed reports 100 changes among many keys, and the bytes that it receives.
//!
//! Usage: `measure_watch WRITER_CONFIG WATCHER_CONFIG KEY_COUNT`

use std::collections::HashSet;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, Visibility, WatchStart};
use jesper_types::Key;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const CHANGE_COUNT: usize = 100;
const RUN_COUNT: usize = 5;
const IDLE_TIME: Duration = Duration::from_secs(35);

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let [_, writer_config, watcher_config, key_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: measure_watch WRITER_CONFIG WATCHER_CONFIG KEY_COUNT".into());
    };
    let (namespace, key_count) = (format!("watch-{}", rand::random::<u32>()), key_count.parse()?);
    let (writer, watcher) =
        (Client::connect(writer_config).await?.new_session(), Client::connect(watcher_config).await?);
    let create_key = |index: usize| Key::new(&namespace, format!("{index:09}")).expect("the key is valid");
    let count_bytes = || watcher.records().environment().endpoint().read_statistics().received_bytes;
    let start_feed = |start| watcher.watch(writer.lab(), Key::get_namespace_range(&namespace), start);
    writer.create_namespace(&namespace, Visibility::Shared).await?;
    put_keys(&writer, (0..key_count).map(create_key)).await?;

    let mut feed = start_feed(WatchStart::Now);
    let mut cursor = feed.try_next().await?.ok_or("the feed ended")?.cursor;
    for _ in 0..RUN_COUNT {
        let indexes = rand::seq::index::sample(&mut rand::rng(), key_count, CHANGE_COUNT);
        let mut missing_keys: HashSet<_> = indexes.iter().map(create_key).collect();
        let mut resumed_feed = start_feed(WatchStart::Cursor(cursor.clone()));
        let (started_at, byte_count) = (Instant::now(), count_bytes());
        put_keys(&writer, indexes.iter().map(create_key)).await?;
        let save_time = started_at.elapsed();
        while !missing_keys.is_empty() {
            let batch = feed.try_next().await?.ok_or("the feed ended")?;
            assert!(batch.changes.iter().all(|change| missing_keys.remove(change.info.key())));
            cursor = batch.cursor;
        }
        print!(
            "saved after {save_time:.0?}, seen after {:.0?}, {} bytes; ",
            started_at.elapsed(),
            count_bytes() - byte_count
        );

        let (started_at, byte_count, mut change_count) = (Instant::now(), count_bytes(), 0);
        while let Some(batch) = resumed_feed.try_next().await? {
            change_count += batch.changes.len();
            if batch.is_caught_up {
                break;
            }
        }
        assert_eq!(change_count, CHANGE_COUNT);
        println!("from a cursor {:.0?}, {} bytes", started_at.elapsed(), count_bytes() - byte_count);
    }
    let byte_count = count_bytes();
    let _ = tokio::time::timeout(IDLE_TIME, feed.count()).await;
    println!("idle for {IDLE_TIME:?}: {} bytes", count_bytes() - byte_count);
    let shards = watcher.records().list_shards(writer.lab(), &Key::get_namespace_range(&namespace)).await?;
    println!("{key_count} keys in {} shards", shards.len());
    Ok(())
}

async fn put_keys(client: &Client, keys: impl Iterator<Item = Key>) -> Result<()> {
    let mut puts = stream::iter(keys)
        .map(|key| {
            let client = client.clone();
            tokio::spawn(async move { client.put(&key, rand::random::<[u8; 16]>().to_vec()).await })
        })
        .buffer_unordered(2048);
    while let Some(result) = puts.next().await {
        result??;
    }
    Ok(())
}
