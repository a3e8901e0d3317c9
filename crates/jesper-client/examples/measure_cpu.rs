//! Measures the client's own CPU time and latency for 1 KiB puts, fresh gets and 100-key ranges.
//! It writes to the namespace `cpu`, so use a dev pool.
//!
//! `cargo run --release -p jesper-client --example measure_cpu -- CLIENT_TOML CONCURRENCY [put|get|range|mixed]...`

use std::time::{Duration, Instant};

use jesper_client::{ReadOptions, RecordClient, Result};
use jesper_types::{ClientConfig, Key, KeyRange};
use rustix::time::{ClockId, clock_gettime};

const KEY_COUNT: u32 = 20_000;
const RANGE_KEY_COUNT: u32 = 100;
const RUN_TIME: Duration = Duration::from_secs(3);

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<_> = std::env::args().collect();
    let [_, config_path, concurrency, cases @ ..] = &arguments[..] else {
        return Err("expected CLIENT_TOML CONCURRENCY CASE...".into());
    };
    let client = RecordClient::from_config(&ClientConfig::load(config_path.as_ref())?)?.new_session();
    if client.get(client.lab(), &create_key(KEY_COUNT - 1), ReadOptions::default()).await?.records.is_empty()
    {
        for first in (0..KEY_COUNT).step_by(500) {
            futures::future::try_join_all(
                (first..first + 500).map(|index| run_operation(&client, "put", index)),
            )
            .await?;
        }
    }
    let count_frames = || client.environment().endpoint().read_statistics().received_frames;
    for case in cases {
        let first_frame = count_frames();
        let cpu_start = clock_gettime(ClockId::ProcessCPUTime);
        let tasks = (0..concurrency.parse()?)
            .map(|_: u32| tokio::spawn(run_session(client.new_session(), case.clone())));
        let mut latencies =
            futures::future::try_join_all(tasks).await?.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - cpu_start)?;
        latencies.sort_unstable();
        let count = latencies.len();
        let replies = (count_frames() - first_frame) as f64 / count as f64;
        let (rate, p50, p99) =
            (count as u64 / RUN_TIME.as_secs(), latencies[count / 2], latencies[count * 99 / 100]);
        println!(
            "{case}: {rate}/s, client CPU {:.1?} and {replies:.2} replies each, p50 {p50:.2?}, p99 {p99:.2?}",
            cpu_time / count as u32
        );
    }
    Ok(())
}

async fn run_session(client: RecordClient, case: String) -> Result<Vec<Duration>> {
    let (deadline, mut latencies) = (Instant::now() + RUN_TIME, Vec::new());
    while let started_at = Instant::now()
        && started_at < deadline
    {
        run_operation(&client, &case, rand::random_range(0..KEY_COUNT - RANGE_KEY_COUNT)).await?;
        latencies.push(started_at.elapsed());
    }
    Ok(latencies)
}

async fn run_operation(client: &RecordClient, case: &str, index: u32) -> Result<()> {
    let (key, value) = (create_key(index), index.to_le_bytes().repeat(256));
    let page = match case {
        "range" => {
            let range = KeyRange { start: key.as_bytes().into(), ..Key::get_namespace_range("cpu") };
            client.read_range(client.lab(), &range, RANGE_KEY_COUNT, ReadOptions::default()).await?
        }
        _ if case == "get" || (case == "mixed" && rand::random_ratio(1, 3)) => {
            client.get(client.lab(), &key, ReadOptions::default()).await?
        }
        _ => return client.put(key, value).await.map(drop),
    };
    assert_eq!(page.records[0].value.as_deref(), Some(&value[..]));
    Ok(())
}

fn create_key(index: u32) -> Key {
    Key::new("cpu", format!("{index:08}")).expect("the key is valid")
}
