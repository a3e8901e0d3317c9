//! A lab's tally. Every node polls its lab's first working directory node for the tiers, and a
//! directory node scans when it is polled, so normally one node per lab verifies receipts. The other directory nodes
//! copy its counts, so that a failover or a restart continues from those.
//! The files are caches: without them the next scan starts from the beginning.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{FutureExt, StreamExt, future::join_all, stream};
use jesper_client::{Consistency, RecordClient};
use jesper_types::{FileMode, Hash, LabId, Membership, NodeId, decode, encode, hash_object, write_file};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::Notify,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    TallyPositions, TallyReport, Tiers, UnreadShard, check_job_size,
    earned_tiers::{EarnedTiers, compute_max_tier},
    fetch_tally,
    scan::{MAX_CONCURRENT_OWNERS, ScanMode, Scanner},
    state::TallyState,
};
use crate::{
    JobError, Result,
    protocol::{ServiceRequest, call_any_node, call_node},
};

/// The interval between two background passes over all owners, each of which is spread over that interval.
const SCAN_INTERVAL_PER_LAB: Duration = Duration::from_secs(1);
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(20);
/// A background pass reads an idle requester from one replica, but from a quorum in one of this many passes. A replica
/// that hides new receipts thus delays a tier by at most that many passes, and never affects a requested count.
const PASSES_PER_IDLE_QUORUM: usize = 6;
/// A shard counts as unread after this time.
const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// The time that one poll waits for a recount. The next poll continues it.
const RECOUNT_TIMEOUT: Duration = Duration::from_secs(5);
const PENALTY_CACHE_DURATION: Duration = Duration::from_secs(5);
const STATE_FILE_NAME: &str = "tally";
const TIERS_FILE_NAME: &str = "tiers";
const REMOVAL_COUNT_FILE_NAME: &str = "removal-count";
const CHECKSUM_DOMAIN: &str = "jesper.tally-cache";

pub(crate) struct TallyService {
    client: RecordClient,
    node: NodeId,
    state_directory: PathBuf,
    scanner: Scanner,
    scan_runtime: Handle,
    owner_scans: Mutex<BTreeMap<LabId, Arc<OwnerScans>>>,
    /// The start of the latest background pass, and the number of passes so far.
    last_pass: Mutex<(Instant, usize)>,
    /// The report of the state in the cache file. It is locked during a save.
    saved_report: tokio::sync::Mutex<TallyReport>,
    earned_tiers: Mutex<EarnedTiers>,
    /// The node has a new disk, so its own lab may have earned a higher tier than the one in `earned_tiers`.
    is_own_tier_unknown: AtomicBool,
    /// The same for any other disk, which may be an old copy. Its tiers were earned, so the node still answers polls.
    is_own_tier_outdated: AtomicBool,
    tiers_save_lock: tokio::sync::Mutex<()>,
    /// The penalized labs with the time at which the node reported them.
    penalties: Mutex<Option<(BTreeSet<LabId>, Instant)>>,
    on_tiers: Box<dyn Fn(Tiers, bool) + Send + Sync>,
}

/// Serializes the scans of one owner. No scan waits for that of another owner.
#[derive(Default)]
struct OwnerScans {
    /// The start of the latest finished scan for a request. It is locked during every scan.
    last_requested_start: tokio::sync::Mutex<Option<Instant>>,
    /// Ends a background scan, so that a requested one can start or a copy can replace its counts.
    report_requested: Notify,
}

impl TallyService {
    pub fn new(
        client: &RecordClient,
        node: NodeId,
        state_directory: PathBuf,
        has_new_disk: bool,
        on_tiers: Box<dyn Fn(Tiers, bool) + Send + Sync>,
        scan_runtime: Handle,
    ) -> Arc<Self> {
        let removal_count = load_cache(&state_directory.join(REMOVAL_COUNT_FILE_NAME));
        let is_own_tier_unknown = has_new_disk && removal_count.is_none();
        let earned_tiers = EarnedTiers {
            tiers: load_cache(&state_directory.join(TIERS_FILE_NAME)).unwrap_or_default(),
            removal_count: removal_count.unwrap_or_default(),
        };
        on_tiers(earned_tiers.tiers.clone(), true);
        let client = client.clone().with_timeout(READ_TIMEOUT);
        let state: TallyState = load_cache(&state_directory.join(STATE_FILE_NAME)).unwrap_or_default();
        Arc::new(Self {
            saved_report: state.create_report(&client.get_membership()).into(),
            scanner: Scanner::new(client.new_session(), state),
            scan_runtime,
            owner_scans: Mutex::default(),
            client,
            node,
            state_directory,
            last_pass: Mutex::new((Instant::now(), 0)),
            earned_tiers: Mutex::new(earned_tiers),
            is_own_tier_unknown: is_own_tier_unknown.into(),
            is_own_tier_outdated: (!is_own_tier_unknown).into(),
            tiers_save_lock: Default::default(),
            penalties: Mutex::default(),
            on_tiers,
        })
    }

    /// Adopts the lab's current tiers. It keeps the old ones if no directory node answers.
    pub async fn poll_tiers(self: &Arc<Self>) {
        let nodes = self.client.get_membership().list_directory_nodes(&self.node.lab);
        let is_directory_node = nodes.contains(&self.node);
        if is_directory_node {
            tokio::spawn(self.clone().copy_peer_counts());
            self.publish_counts().await;
            self.start_peer_queries();
        }
        match call_any_node::<Tiers>(&self.client, nodes, &ServiceRequest::GetTiers).await {
            Ok(tiers) => {
                let own_tier = tiers.get(&self.node.lab).copied().unwrap_or(0);
                self.adopt_polled_tiers(tiers).await;
                // A directory node may have answered its own poll.
                match is_directory_node && self.is_own_tier_outdated.load(SeqCst) {
                    true => self.recount_own_tier().await,
                    false => self.confirm_own_tier(own_tier).await,
                }
            }
            // A directory node that does not know its own lab's tier refuses polls, but still counts the other labs'.
            Err(_) if !is_directory_node => self.start_peer_queries(),
            Err(_) if self.is_own_tier_unknown.load(SeqCst) || self.is_own_tier_outdated.load(SeqCst) => {
                self.recount_own_tier().await
            }
            Err(_) => {}
        }
    }

    async fn recount_own_tier(self: &Arc<Self>) {
        self.clone().copy_peer_counts().await;
        // An outdated membership would omit the receipts of the labs that it lacks.
        if self.client.refresh_membership().await.is_ok()
            && let Ok(report) = self.create_current_report(RECOUNT_TIMEOUT).await
        {
            let max_tier =
                compute_max_tier(&report, self.client.get_membership().tier_table(), &self.node.lab);
            self.confirm_own_tier(max_tier).await;
        }
    }

    /// Clears `is_own_tier_unknown` and `is_own_tier_outdated` if the own lab's enforced tier has reached `max_tier`, its upper bound.
    async fn confirm_own_tier(&self, max_tier: usize) {
        let _guard = self.tiers_save_lock.lock().await;
        let earned = self.get_earned_tiers();
        if earned.tiers.get(&self.node.lab).copied().unwrap_or(0) >= max_tier
            && self.is_own_tier_unknown.swap(false, SeqCst) | self.is_own_tier_outdated.swap(false, SeqCst)
        {
            self.publish_tiers(earned).await;
        }
    }

    async fn adopt_polled_tiers(self: &Arc<Self>, tiers: Tiers) {
        let membership = self.client.get_membership();
        let removal_count = count_removals(&membership);
        let polled = EarnedTiers { tiers, removal_count };
        if removal_count == 0 {
            return self.update_tiers(|earned| earned.raise_tiers(&polled)).await;
        }
        // Tiers do not show which removals the directory node knows, so a change needs its counts per requester.
        let current = self.get_earned_tiers();
        let has_higher_tier = polled.tiers.iter().any(|(lab, tier)| Some(tier) > current.tiers.get(lab));
        if has_higher_tier {
            self.start_peer_queries();
        }
        if (has_higher_tier || current.removal_count < removal_count)
            && let Ok(report) = fetch_tally(&self.client).await
        {
            let table = membership.tier_table();
            self.update_tiers(|earned| earned.apply_current_report(&report, table, removal_count)).await;
        }
    }

    pub fn get_earned_tiers(&self) -> EarnedTiers {
        self.earned_tiers.lock().clone()
    }

    /// Adopts the tiers of the lab's other directory nodes, which can rest on receipts that are unreadable now.
    fn start_peer_queries(self: &Arc<Self>) {
        let nodes = self.client.get_membership().list_directory_nodes(&self.node.lab);
        for node in nodes.into_iter().filter(|&node| node != self.node) {
            let service = self.clone();
            tokio::spawn(async move {
                if let Ok(other) = call_node(&service.client, node, &ServiceRequest::GetEarnedTiers).await {
                    service.update_tiers(|earned| earned.raise_tiers(&other)).await;
                }
            });
        }
    }

    /// Continues from the lab's other directory nodes wherever they have counted further.
    async fn copy_peer_counts(self: Arc<Self>) {
        let request = ServiceRequest::CopyTally(self.scanner.state.lock().list_positions());
        let copy_counts = async |node| {
            let state: TallyState = call_node(&self.client, node, &request).await.unwrap_or_default();
            for (requester, tally) in state.0 {
                let scans = self.get_owner_scans(requester);
                scans.report_requested.notify_waiters();
                let last_start = scans.last_requested_start.lock().await;
                self.scanner.adopt_later_entry(requester, tally, last_start.is_some());
            }
        };
        let nodes = self.client.get_membership().list_directory_nodes(&self.node.lab);
        join_all(nodes.into_iter().filter(|&node| node != self.node).map(copy_counts)).await;
    }

    pub fn copy_later_counts(&self, positions: &TallyPositions) -> TallyState {
        self.scanner.state.lock().copy_later_entries(positions)
    }

    /// Answers a poll without waiting for the scan that it may start. A node that cannot read half of the labs is
    /// probably cut off, so it passes the poll on. The last one answers, because the labs may be down instead.
    pub fn handle_poll(self: &Arc<Self>) -> Result<Tiers> {
        self.start_due_pass();
        let nodes = self.client.get_membership().list_directory_nodes(&self.node.lab);
        if nodes.last() != Some(&self.node) && self.scanner.has_failed_for_half_of_owners() {
            return Err(JobError::Unavailable("the directory node cannot read the labs' receipts".into()));
        }
        if self.is_own_tier_unknown.load(SeqCst) {
            return Err(JobError::Unavailable(
                "the directory node has a new disk, and has not recounted its lab's receipts".into(),
            ));
        }
        Ok(self.earned_tiers.lock().tiers.clone())
    }

    /// Returns the result of scans that started after this call. Concurrent calls share them.
    pub async fn create_current_report(self: &Arc<Self>, timeout: Duration) -> Result<TallyReport> {
        let (requested_at, service) = (Instant::now(), self.clone());
        let scan = self.scan_runtime.spawn(async move {
            let scans = stream::iter(service.scanner.list_owners())
                .map(|owner| service.scan_for_request(owner, requested_at, timeout));
            let results: Vec<_> = scans.buffer_unordered(MAX_CONCURRENT_OWNERS).collect().boxed().await;
            let mut report = service.publish_and_save_counts().await;
            report.unread_shards.extend(results.into_iter().filter_map(Result::err));
            report
        });
        scan.await.map_err(|error| JobError::Unavailable(error.to_string()))
    }

    /// Checks `task_count` against the job limit of `requester` as this lab has counted it.
    pub async fn check_job_size(&self, requester: LabId, task_count: u64) -> Result<()> {
        let membership = self.client.get_membership();
        let base_result = check_job_size(&membership, requester, 0, task_count);
        let tier = self.earned_tiers.lock().tiers.get(&requester).copied().unwrap_or(0);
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
        MAX_SCAN_INTERVAL.min(SCAN_INTERVAL_PER_LAB * self.client.get_membership().list_labs().count() as u32)
    }

    fn get_owner_scans(&self, owner: LabId) -> Arc<OwnerScans> {
        self.owner_scans.lock().entry(owner).or_default().clone()
    }

    /// A scan that exceeds `timeout` keeps its counts, and the next one continues from them.
    async fn scan_for_request(
        &self,
        owner: LabId,
        requested_at: Instant,
        timeout: Duration,
    ) -> Result<(), UnreadShard> {
        let scans = self.get_owner_scans(owner);
        let scan = async {
            scans.report_requested.notify_waiters();
            let mut last_start = scans.last_requested_start.lock().await;
            if *last_start < Some(requested_at) {
                let started_at = Instant::now();
                self.scanner.scan_owner(owner, ScanMode::Requested).await;
                *last_start = Some(started_at);
            }
        };
        timeout_at(requested_at + timeout, scan).await.map_err(|_| UnreadShard {
            owner,
            shard: None,
            cause: format!("the scan did not finish within {timeout:.1?}; the next one continues it"),
        })
    }

    fn start_due_pass(self: &Arc<Self>) {
        let (started_at, pass_count) = &mut *self.last_pass.lock();
        if started_at.elapsed() > self.compute_scan_interval() {
            let needs_quorum = pass_count.is_multiple_of(PASSES_PER_IDLE_QUORUM);
            let consistency = if needs_quorum { Consistency::Saved } else { Consistency::AllowStale };
            (*started_at, *pass_count) = (Instant::now(), *pass_count + 1);
            self.scan_runtime.spawn(self.clone().run_background_pass(consistency));
        }
    }

    /// Starts the owners' scans at even intervals, and waits for none of them.
    async fn run_background_pass(self: Arc<Self>, idle_consistency: Consistency) {
        let owners = self.scanner.list_owners();
        let (started_at, interval) = (Instant::now(), self.compute_scan_interval() / owners.len() as u32);
        for (started_count, owner) in (1..).zip(owners) {
            tokio::spawn(self.clone().scan_in_background(owner, idle_consistency));
            sleep_until(started_at + interval * started_count).await;
        }
        self.publish_and_save_counts().await;
    }

    /// Does nothing if an earlier scan of `owner` is still running.
    async fn scan_in_background(self: Arc<Self>, owner: LabId, idle_consistency: Consistency) {
        let scans = self.get_owner_scans(owner);
        let report_requested = scans.report_requested.notified();
        let Ok(_guard) = scans.last_requested_start.try_lock() else { return };
        tokio::select! {
            () = self.scanner.scan_owner(owner, ScanMode::Background(idle_consistency)) => {}
            () = report_requested => {}
        }
    }

    async fn publish_and_save_counts(&self) -> TallyReport {
        let mut saved_report = self.saved_report.lock().await;
        let report = self.publish_counts().await;
        if report.counts != saved_report.counts {
            let state = self.scanner.state.lock().clone();
            save_cache(self.state_directory.join(STATE_FILE_NAME), state).await;
            saved_report.clone_from(&report);
        }
        report
    }

    /// Adopts the tiers of the scanner's current counts, which it returns.
    async fn publish_counts(&self) -> TallyReport {
        let membership = self.client.get_membership();
        let report = self.scanner.state.lock().create_report(&membership);
        let tiers = report.compute_tiers(membership.tier_table());
        let counted = EarnedTiers { tiers, removal_count: count_removals(&membership) };
        self.update_tiers(|earned| earned.raise_tiers(&counted)).await;
        report
    }

    async fn update_tiers(&self, update: impl FnOnce(&mut EarnedTiers)) {
        // An earlier change must not overwrite the files of a later one.
        let _guard = self.tiers_save_lock.lock().await;
        let mut merged = self.get_earned_tiers();
        update(&mut merged);
        if std::mem::replace(&mut *self.earned_tiers.lock(), merged.clone()) != merged {
            self.publish_tiers(merged).await;
        }
    }

    /// The caller must hold `tiers_save_lock`.
    async fn publish_tiers(&self, earned: EarnedTiers) {
        let is_own_tier_unknown = self.is_own_tier_unknown.load(SeqCst);
        (self.on_tiers)(earned.tiers.clone(), is_own_tier_unknown || self.is_own_tier_outdated.load(SeqCst));
        // A crash between the files only repeats the replacement.
        save_cache(self.state_directory.join(TIERS_FILE_NAME), earned.tiers).await;
        // Without this file, the tier is still unknown after a restart.
        if !is_own_tier_unknown {
            save_cache(self.state_directory.join(REMOVAL_COUNT_FILE_NAME), earned.removal_count).await;
        }
    }
}

/// An amendment counts as a removal, because it too can lower a tier.
fn count_removals(membership: &Membership) -> u64 {
    membership.list_all_labs().filter(|lab| lab.is_removed()).count() as u64
        + u64::from(membership.settings().number)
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
