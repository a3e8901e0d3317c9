//! Measures concurrent puts and gets of one value size, with a chosen inline limit, and checks each value.
//!
//! Usage: measure_objects CLIENT_TOML NAMESPACE OPERATION_COUNT KEY_COUNT VALUE_BYTES INLINE_LIMIT CONCURRENCY

use std::error::Error;
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use jesper_client::{Client, ObjectResult};
use jesper_types::Key;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let numbers = arguments.iter().skip(2).map(|text| text.parse()).collect::<Result<Vec<usize>, _>>()?;
    let [operation_count, key_count, value_bytes, inline_limit, concurrency] = numbers[..] else {
        return Err(
            "expected CLIENT_TOML NAMESPACE OPERATION_COUNT KEY_COUNT VALUE_BYTES INLINE_LIMIT CONCURRENCY"
                .into(),
        );
    };
    let client = Client::connect(&arguments[0]).await?.new_session().with_inline_limit(inline_limit);
    let value = Bytes::from_iter(rand::random_iter().take(value_bytes));
    let keys = (0..key_count)
        .map(|index| Key::new(&arguments[1], format!("{index:08}")))
        .collect::<Result<Vec<_>, _>>()?;
    for operation in ["put", "get"] {
        let start = Instant::now();
        let tasks = stream::iter(keys.iter().cycle().take(operation_count)).map(|key| {
            let (client, key, value) = (client.clone(), key.clone(), value.clone());
            tokio::spawn(async move {
                if operation == "put" {
                    return client.put(&key, value).await.map(drop);
                }
                assert!(
                    client.get(client.lab(), &key).await?.read_all().await? == value,
                    "{key:?} has a wrong value"
                );
                ObjectResult::Ok(())
            })
        });
        let mut results = tasks.buffer_unordered(concurrency);
        while let Some(result) = results.try_next().await? {
            result?;
        }
        let rate = operation_count as f64 / start.elapsed().as_secs_f64();
        println!("{operation}: {rate:.0}/s, {:.0} MB/s", rate * value_bytes as f64 / 1e6);
    }
    Ok(())
}
