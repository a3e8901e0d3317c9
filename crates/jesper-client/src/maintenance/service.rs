//! The background service that runs maintenance passes in one node of each lab.

use std::collections::HashMap;
use std::time::Duration;

use jesper_types::NodeId;
use tokio::time::Instant;

use super::{DEFAULT_UPLOAD_IDLE_TIMEOUT, RetentionReport};
use crate::{Client, ObjectResult};

/// How often the service reads the namespace settings.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(60 * 60);
const UPLOAD_PASS_INTERVAL: Duration = Duration::from_secs(60);
/// A pass is followed by a pause at least this many times as long.
const PAUSE_FACTOR: u32 = 10;

/// Applies retention and collects abandoned uploads for the lab of `node` until the future is dropped.
/// Every node runs it, but only the lab's first reachable directory node does any work.
pub async fn run_maintenance_service(client: Client, node: NodeId) {
    let mut schedule = Schedule::default();
    loop {
        tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.8..1.2))).await;
        if is_responsible(&client, node).await
            && let Err(error) = run_due_passes(&client, &mut schedule).await
        {
            tracing::debug!(%error, "cannot read the namespace settings for maintenance");
        }
    }
}

/// The end and the duration of the last pass of each task.
#[derive(Default)]
struct Schedule(HashMap<String, (Instant, Duration)>);

impl Schedule {
    /// Runs `pass`, which returns the bytes that it removed, unless the task `name` ran too recently.
    async fn run_if_due(
        &mut self,
        name: String,
        interval: Duration,
        pass: impl Future<Output = ObjectResult<u64>>,
    ) {
        if self
            .0
            .get(&name)
            .is_some_and(|(end, duration)| end.elapsed() < interval.max(*duration * PAUSE_FACTOR))
        {
            return;
        }
        let start = Instant::now();
        match pass.await {
            Ok(0) => {}
            Ok(byte_count) => tracing::info!(task = name, byte_count, "maintenance removed data"),
            Err(error) => tracing::warn!(task = name, %error, "maintenance failed"),
        }
        self.0.insert(name, (Instant::now(), start.elapsed()));
    }
}

async fn run_due_passes(client: &Client, schedule: &mut Schedule) -> ObjectResult<()> {
    for namespace in client.list_namespaces(client.lab()).await? {
        let Some(retention) = namespace.retention else { continue };
        let pass = async {
            let RetentionReport { byte_count, deferred_count, .. } =
                client.apply_retention(&namespace).await?;
            if deferred_count > 0 {
                tracing::warn!(
                    namespace = namespace.name,
                    deferred_count,
                    "expired versions stay until snapshots are deleted"
                );
            }
            Ok(byte_count)
        };
        schedule
            .run_if_due(
                format!("retention of {}", namespace.name),
                MAX_PASS_INTERVAL.min(retention / 10),
                pass,
            )
            .await;
    }
    let pass = client.collect_uploads(DEFAULT_UPLOAD_IDLE_TIMEOUT);
    schedule.run_if_due("upload collection".into(), UPLOAD_PASS_INTERVAL, pass).await;
    Ok(())
}

async fn is_responsible(client: &Client, node: NodeId) -> bool {
    let candidates = client.records().get_membership().list_directory_nodes(&node.lab);
    let Some(rank) = candidates.iter().position(|candidate| *candidate == node) else { return false };
    for &candidate in &candidates[..rank] {
        if client.records().get_node_status(candidate).await.is_ok() {
            return false;
        }
    }
    true
}
