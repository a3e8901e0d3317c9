//! The background service that runs maintenance passes in one node of each lab.

use std::collections::HashMap;
use std::time::Duration;

use jesper_types::NodeId;
use tokio::time::Instant;

use super::{DEFAULT_UPLOAD_IDLE_TIMEOUT, RetentionReport};
use crate::{Client, ObjectResult, UncertainUploads, UploadReport};

/// How often the service reads the namespace settings.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(60 * 60);
const UPLOAD_PASS_INTERVAL: Duration = Duration::from_secs(60);
const PURGE_PASS_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const PURGE_TASK: &str = "interrupted purges";
/// A pass is followed by a pause at least this many times as long.
const PAUSE_FACTOR: u32 = 10;
/// Each removed version exempts this much of a pass from that rule. A pause only postpones such work, so under steady
/// overwrites each pass would otherwise be longer than the last.
const TIME_PER_VERSION: Duration = Duration::from_micros(200);
/// The intervals of a standby directory node are this many times as long.
const STANDBY_INTERVAL_FACTOR: u32 = 10;
const MIN_STANDBY_INTERVAL: Duration = Duration::from_secs(15);

/// Applies retention and collects abandoned uploads for the lab of `node` until the future is dropped.
/// Every node runs it, but only directory nodes do any work. The first reachable one does most of it. The others
/// run rare passes, because a node that answers can have a wrong clock or no route to other labs.
pub async fn run_maintenance_service(client: Client, node: NodeId) {
    // That task lists every chunk, so a start does not make it due.
    let mut schedule = Schedule([(PURGE_TASK.into(), (Instant::now(), Duration::ZERO))].into());
    loop {
        tokio::time::sleep(POLL_INTERVAL.mul_f64(rand::random_range(0.8..1.2))).await;
        if let Some(role) = determine_role(&client, node).await
            && let Err(error) = run_due_passes(&client, &mut schedule, role).await
        {
            tracing::debug!(%error, "cannot read the namespace settings for maintenance");
        }
    }
}

#[derive(Clone, Copy)]
enum Role {
    Primary,
    Standby,
}

impl Role {
    fn scale_interval(self, interval: Duration) -> Duration {
        match self {
            Self::Primary => interval,
            Self::Standby => MIN_STANDBY_INTERVAL.max(interval * STANDBY_INTERVAL_FACTOR),
        }
    }
}

/// The end and the duration of the last pass of each task.
struct Schedule(HashMap<String, (Instant, Duration)>);

impl Schedule {
    /// Runs `pass`, which returns the bytes and the versions that it removed, unless the task `name` ran too recently.
    async fn run_if_due(
        &mut self,
        name: String,
        interval: Duration,
        pass: impl Future<Output = ObjectResult<(u64, u64)>>,
    ) {
        if self
            .0
            .get(&name)
            .is_some_and(|(end, duration)| end.elapsed() < interval.max(*duration * PAUSE_FACTOR))
        {
            return;
        }
        let start = Instant::now();
        let result =
            pass.await.inspect_err(|error| tracing::warn!(task = name, %error, "maintenance failed"));
        let (byte_count, version_count) = result.unwrap_or_default();
        if byte_count > 0 {
            tracing::info!(task = name, byte_count, "maintenance removed data");
        }
        let duration = start.elapsed().saturating_sub(TIME_PER_VERSION.mul_f64(version_count as f64));
        self.0.insert(name, (Instant::now(), duration));
    }
}

async fn run_due_passes(client: &Client, schedule: &mut Schedule, role: Role) -> ObjectResult<()> {
    for namespace in client.list_retention_namespaces().await? {
        let Some(retention) = namespace.retention else { continue };
        let pass = async {
            let RetentionReport { byte_count, version_count, trimmed_count, deferred_count, .. } =
                client.apply_retention(&namespace).await?;
            if deferred_count > 0 {
                tracing::warn!(
                    namespace = namespace.name,
                    deferred_count,
                    "expired versions stay until snapshots are deleted"
                );
            }
            Ok((byte_count, version_count + trimmed_count))
        };
        schedule
            .run_if_due(
                format!("retention of {}", namespace.name),
                role.scale_interval(MAX_PASS_INTERVAL.min(retention / 10)),
                pass,
            )
            .await;
    }
    let pass = async {
        let UploadReport { byte_count, uncertain_count } =
            client.collect_uploads_with(DEFAULT_UPLOAD_IDLE_TIMEOUT, UncertainUploads::Keep).await?;
        if uncertain_count > 0 {
            tracing::warn!(
                uncertain_count,
                "uploads from before a possible loss stay until `jesper gc --force`"
            );
        }
        Ok((byte_count, 0))
    };
    schedule.run_if_due("upload collection".into(), role.scale_interval(UPLOAD_PASS_INTERVAL), pass).await;
    let pass = async { Ok((client.finish_purges().await?, 0)) };
    schedule.run_if_due(PURGE_TASK.into(), role.scale_interval(PURGE_PASS_INTERVAL), pass).await;
    Ok(())
}

/// Returns `None` if `node` is no directory node.
async fn determine_role(client: &Client, node: NodeId) -> Option<Role> {
    let candidates = client.records().get_membership().list_directory_nodes(&node.lab);
    let rank = candidates.iter().position(|candidate| *candidate == node)?;
    for &candidate in &candidates[..rank] {
        if client.records().get_node_status(candidate).await.is_ok() {
            return Some(Role::Standby);
        }
    }
    Some(Role::Primary)
}
