//! A lab's tally. Every node polls its lab's first reachable directory node for the tiers, and a
//! directory node scans when it is polled, so normally one node per lab verifies receipts.
//! Both files are caches: without them the next scan starts from the beginning.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, future::select};
use jesper_client::RecordClient;
use jesper_types::{FileMode, Hash, LabId, NodeId, decode, encode, hash_object, write_file};
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Notify};

use super::{
    TallyReport, Tiers, check_job_size,
    scan::{Scanner, TallyState},
};
use crate::{
    JobError, Result,
    protocol::{ServiceRequest, call_any_node},
};

/// The interval between two scans that nobody waits for, each of which is spread over that interval.
const SCAN_INTERVAL_PER_LAB: Duration = Duration::from_secs(1);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(20);
/// A directory node that nobody polls still scans this often, which bounds its work after a failover.
const STANDBY_SCAN_INTERVAL: Duration = Duration::from_secs(3600);
/// An unavailable shard delays a scan by this much.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
const PENALTY_CACHE_DURATION: Duration = Duration::from_secs(5);
const STATE_FILE_NAME: &str = "tally";
const TIERS_FILE_NAME: &str = "tiers";
const CHECKSUM_DOMAIN: &str = "jesper.tally-cache";

pub(crate) struct TallyService {
    client: RecordClient,
    node: NodeId,
    state_directory: PathBuf,
    scanner: Scanner,
    scan_runtime: Handle,
    /// Ends a spread scan, so that a full-speed one can start.
    report_requested: Arc<Notify>,
    /// Held during a scan.
    last_scan_start: Arc<tokio::sync::Mutex<Instant>>,
    earned_tiers: Mutex<Tiers>,
    /// The penalized labs with the time at which the node reported them.
    penalties: Mutex<Option<(BTreeSet<LabId>, Instant)>>,
    on_tiers: Box<dyn Fn(Tiers) + Send + Sync>,
}

impl TallyService {
    pub fn new(
        client: &RecordClient,
        node: NodeId,
        state_directory: PathBuf,
        on_tiers: Box<dyn Fn(Tiers) + Send + Sync>,
        scan_runtime: Handle,
    ) -> Arc<Self> {
        let earned_tiers: Tiers = load_cache(&state_directory.join(TIERS_FILE_NAME)).unwrap_or_default();
        on_tiers(earned_tiers.clone());
        let client = client.clone().with_timeout(READ_TIMEOUT);
        let state: TallyState = load_cache(&state_directory.join(STATE_FILE_NAME)).unwrap_or_default();
        Arc::new(Self {
            scanner: Scanner::new(client.new_session(), state),
            scan_runtime,
            report_requested: Arc::default(),
            client,
            node,
            state_directory,
            last_scan_start: Arc::new(Instant::now().into()),
            earned_tiers: Mutex::new(earned_tiers),
            penalties: Mutex::default(),
            on_tiers,
        })
    }

    /// Adopts the lab's current tiers. It keeps the old ones if no directory node answers.
    pub async fn poll_tiers(self: &Arc<Self>) {
        let nodes = self.client.get_membership().list_directory_nodes(&self.node.lab);
        if nodes.contains(&self.node) {
            self.start_scan_if_older(STANDBY_SCAN_INTERVAL);
            self.publish_counts().await;
        }
        if let Ok(tiers) = call_any_node(&self.client, nodes, &ServiceRequest::GetTiers).await {
            self.raise_tiers(tiers).await;
        }
    }

    /// Answers a poll without waiting for the scan that it may start.
    pub fn handle_poll(self: &Arc<Self>) -> Tiers {
        self.start_scan_if_older(self.compute_scan_interval());
        self.earned_tiers.lock().clone()
    }

    /// Returns the result of a scan that started after this call. Concurrent calls share one scan.
    pub async fn create_current_report(self: &Arc<Self>) -> Result<TallyReport> {
        let (requested_at, service) = (Instant::now(), self.clone());
        let scan = self.scan_runtime.spawn(async move {
            service.report_requested.notify_waiters();
            let mut last_scan_start = service.last_scan_start.lock().await;
            if *last_scan_start < requested_at {
                *last_scan_start = Instant::now();
                service.scan_receipts(service.scanner.scan_pool(Duration::ZERO)).await;
            }
            service.scanner.state.lock().create_report()
        });
        scan.await.map_err(|error| JobError::Unavailable(error.to_string()))
    }

    /// Checks `task_count` against the job limit of `requester` as this lab has counted it.
    pub async fn check_job_size(&self, requester: LabId, task_count: u64) -> Result<()> {
        let membership = self.client.get_membership();
        let base_result = check_job_size(&membership, requester, 0, task_count);
        let tier = self.earned_tiers.lock().get(&requester).copied().unwrap_or(0);
        if base_result.is_ok() || tier == 0 || self.is_penalized(requester).await? {
            return base_result;
        }
        check_job_size(&membership, requester, tier, task_count)
    }

    pub async fn list_penalized_labs(&self) -> Result<BTreeSet<LabId>> {
        Ok(self.client.get_node_status(self.node).await?.penalized_labs.into_iter().collect())
    }

    /// Caches the answer, because every lease of a large job asks.
    async fn is_penalized(&self, lab: LabId) -> Result<bool> {
        if let Some((labs, reported_at)) = &*self.penalties.lock()
            && reported_at.elapsed() < PENALTY_CACHE_DURATION
        {
            return Ok(labs.contains(&lab));
        }
        let labs = self.list_penalized_labs().await?;
        Ok(self.penalties.lock().insert((labs, Instant::now())).0.contains(&lab))
    }

    fn compute_scan_interval(&self) -> Duration {
        MAX_SCAN_INTERVAL
            .min(SCAN_INTERVAL_PER_LAB * self.client.get_membership().list_all_labs().count() as u32)
    }

    fn start_scan_if_older(self: &Arc<Self>, max_age: Duration) {
        if let Ok(mut last_scan_start) = self.last_scan_start.clone().try_lock_owned()
            && last_scan_start.elapsed() > max_age
        {
            *last_scan_start = Instant::now();
            let (service, report_requested) = (self.clone(), self.report_requested.clone().notified_owned());
            self.scan_runtime.spawn(async move {
                let pass = service.scanner.scan_pool(service.compute_scan_interval());
                service.scan_receipts(select(pin!(pass), pin!(report_requested)).map(drop)).await;
                drop(last_scan_start);
            });
        }
    }

    /// Awaits `pass` of the scanner, then publishes and saves its counts.
    async fn scan_receipts(&self, pass: impl Future<Output = ()>) {
        let previous_counts = self.scanner.state.lock().create_report().counts;
        pass.await;
        if self.publish_counts().await.counts != previous_counts {
            let state = self.scanner.state.lock().clone();
            save_cache(self.state_directory.join(STATE_FILE_NAME), state).await;
        }
    }

    /// Raises the tiers to those of the scanner's current counts, which it returns.
    async fn publish_counts(&self) -> TallyReport {
        let report = self.scanner.state.lock().create_report();
        self.raise_tiers(report.compute_tiers(self.client.get_membership().tier_table())).await;
        report
    }

    /// Earned tiers never fall, so a directory node that is still catching up cannot lower them.
    async fn raise_tiers(&self, mut tiers: Tiers) {
        {
            let mut earned_tiers = self.earned_tiers.lock();
            tiers.retain(|lab, tier| Some(&*tier) > earned_tiers.get(lab));
            if tiers.is_empty() {
                return;
            }
            earned_tiers.append(&mut tiers);
            tiers.clone_from(&earned_tiers);
            (self.on_tiers)(tiers.clone());
        }
        save_cache(self.state_directory.join(TIERS_FILE_NAME), tiers).await;
    }
}

fn load_cache<T: BorshSerialize + BorshDeserialize>(path: &Path) -> Option<T> {
    let (checksum, value): (Hash, T) = decode(&std::fs::read(path).ok()?).ok()?;
    (checksum == hash_object(CHECKSUM_DOMAIN, &value)).then_some(value)
}

async fn save_cache(path: PathBuf, value: impl BorshSerialize) {
    let contents = encode(&(hash_object(CHECKSUM_DOMAIN, &value), value));
    if let Err(error) = crate::run_blocking(move || write_file(&path, &contents, FileMode::Public)).await {
        tracing::warn!("cannot save the tally cache: {error}");
    }
}
