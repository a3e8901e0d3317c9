//! Measures for how long each commit has been certified, so that collectors need no wall clock.
//!
//! The time base is the node's *uptime*: the monotonic time of all its processes. It is stored in the ledger's
//! metadata ahead of the logs that refer to it, so a crash or an old disk can only lower an age. A node that is
//! new to a shard, or was down, adopts the ages that three replicas report.

mod log;

use std::collections::{BTreeMap, BTreeSet};

use borsh::BorshDeserialize;
use jesper_store::Ledger;
use jesper_types::{
    fault_injection::{Rule, is_enforced},
    *,
};

use self::log::{AgeLog, Uptime, compute_age};
use crate::{
    SECOND,
    context::Context,
    message::{AgeMessage, AgeSample, PeerMessage},
    shard::LocalShard,
};

const UPTIME_KEY: &[u8] = b"uptime";
const SAMPLE_INTERVAL: u64 = SECOND;
/// A longer step of the monotonic clock counts as this long, because it can be a fault of a virtual machine.
const MAX_CLOCK_STEP: u64 = 5 * SECOND;
/// The state is stored at intervals of a quarter of the process's lifetime, within these bounds.
const MIN_STORE_INTERVAL: u64 = 2 * SECOND;
const MAX_STORE_INTERVAL: u64 = 600 * SECOND;
/// The interval between requests for reports grows by this factor until every replica has answered.
const REQUEST_BACKOFF_FACTOR: u64 = 4;
const MAX_REQUEST_INTERVAL: u64 = 24 * 3600 * SECOND;
/// One of this many reports is true, even with one liar and one fast monotonic clock.
const MIN_REPORT_COUNT: usize = 3;
/// A century of commits needs fewer than 1,400 samples.
const MAX_REPORT_SAMPLES: usize = 2048;

/// The ages of the commits of every open shard.
pub(crate) struct AgeTracker {
    now: Uptime,
    /// The last reading of the process's monotonic clock.
    monotonic_time: Option<u64>,
    started_at: Uptime,
    /// The start of the process, or the end of its last pause longer than [`MAX_CLOCK_STEP`].
    resumed_at: Uptime,
    sampled_at: Uptime,
    stored_at: Uptime,
    shards: BTreeMap<ShardId, ShardAges>,
}

#[derive(Default)]
struct ShardAges {
    log: AgeLog,
    /// The counters that this node has held for a whole [`SAMPLE_INTERVAL`] without their certificates. Such a commit
    /// can be saved earlier than `log` shows. It is not stored, because a restart is an interruption.
    uncertified_log: AgeLog,
    /// The counter of the last head at the previous sample.
    held_counter: Option<Counter>,
    /// When this process opened the shard or an ancestor. The ages that it has adopted omit `uncertified_log`.
    opened_at: Uptime,
    is_modified: bool,
    /// The answers to the last request, until every replica has answered.
    reports: Option<BTreeMap<NodeId, Vec<AgeSample>>>,
    requested_at: Uptime,
    request_interval: u64,
    /// A lab gets one report per [`SAMPLE_INTERVAL`].
    answered_labs: BTreeSet<LabId>,
}

impl AgeTracker {
    pub fn load(ledger: &Ledger) -> Self {
        let now = load_metadata(ledger, UPTIME_KEY);
        Self {
            now,
            monotonic_time: None,
            started_at: now,
            resumed_at: now,
            sampled_at: now,
            stored_at: now,
            shards: BTreeMap::new(),
        }
    }

    pub fn set_monotonic_time(&mut self, time: u64) {
        let step = time.saturating_sub(self.monotonic_time.unwrap_or(time));
        self.monotonic_time = self.monotonic_time.max(Some(time));
        self.now += step.min(MAX_CLOCK_STEP) as Uptime;
        if step > MAX_CLOCK_STEP {
            self.resumed_at = self.now;
        }
    }

    pub fn get_uptime(&self) -> i64 {
        self.now
    }

    /// Returns whether [`Self::find_counter`] is an upper bound too: this node has held the shard throughout
    /// `min_age`, and no later commit of that age was waiting for its certificate.
    pub fn is_uninterrupted(&self, id: &ShardId, min_age: u64) -> bool {
        self.shards.get(id).is_some_and(|ages| {
            compute_age(self.now, self.resumed_at.max(ages.opened_at)) >= min_age
                && ages.uncertified_log.find_counter(self.now, min_age)
                    <= ages.log.find_counter(self.now, min_age)
        })
    }

    /// Returns the highest counter of shard `id` that has been certified for at least `min_age`.
    pub fn find_counter(&self, id: &ShardId, min_age: u64) -> Option<Counter> {
        self.shards.get(id)?.log.find_counter(self.now, min_age)
    }

    /// Requests the reports at once, because the replicas drop the shard soon after a learner has copied it.
    pub fn open_shard(&mut self, context: &mut Context, shard: &Shard) {
        let log = load_metadata(&context.ledger, &get_metadata_key(&shard.id));
        let mut ages = ShardAges { log, opened_at: self.now, ..ShardAges::default() };
        ages.request_reports(context, shard, self.now);
        self.shards.insert(shard.id, ages);
    }

    /// Forgets shard `id`, and passes its ages on to `successors`.
    pub fn replace_shard(&mut self, ledger: &mut Ledger, id: &ShardId, successors: &[std::sync::Arc<Shard>]) {
        let parent = self.shards.remove(id).unwrap_or_default();
        for (successor_id, base) in successors.iter().filter_map(|shard| Some((shard.id, shard.base()?))) {
            let samples = parent.log.derive_successor(base.counter).list_samples(self.now);
            let ages = self.shards.entry(successor_id).or_default();
            ages.log.merge_reports(self.now, &[&samples], 1);
            let samples = parent.uncertified_log.derive_successor(base.counter).list_samples(self.now);
            ages.uncertified_log.merge_reports(self.now, &[&samples], 1);
            ages.opened_at = ages.opened_at.max(parent.opened_at);
            if parent.reports.is_none() {
                (ages.requested_at, ages.request_interval) = (parent.requested_at, parent.request_interval);
            }
            ledger.put_metadata(UPTIME_KEY, encode(&self.now));
            ledger.put_metadata(&get_metadata_key(&successor_id), encode(&ages.log));
        }
        ledger.delete_metadata(&get_metadata_key(id));
    }

    pub fn handle_tick(&mut self, context: &mut Context, shards: &BTreeMap<ShardId, LocalShard>) {
        if compute_age(self.now, self.sampled_at) < SAMPLE_INTERVAL {
            return;
        }
        self.sampled_at = self.now;
        for (id, local) in shards {
            let ages = self.shards.entry(*id).or_default();
            ages.answered_labs.clear();
            ages.record_counters(
                self.now,
                local.get_certified_counter(context),
                local.get_last_counter(context),
            );
            if compute_age(self.now, ages.requested_at) >= ages.request_interval {
                ages.request_reports(context, &local.shard, self.now);
            }
        }
        let interval =
            (compute_age(self.now, self.started_at) / 4).clamp(MIN_STORE_INTERVAL, MAX_STORE_INTERVAL);
        if compute_age(self.now, self.stored_at) >= interval {
            self.store_state(&mut context.ledger);
        }
    }

    pub fn handle_message(
        &mut self,
        context: &mut Context,
        shard: &Shard,
        from: NodeId,
        message: AgeMessage,
    ) {
        let Some(ages) = self.shards.get_mut(&shard.id) else { return };
        match message {
            AgeMessage::Request if ages.answered_labs.insert(from.lab) => {
                let report = AgeMessage::Report(ages.log.list_samples(self.now));
                context.send_message(from, PeerMessage::Age(shard.id, report));
            }
            AgeMessage::Report(samples)
                if shard.descriptor.has_replica_node(&from) && samples.len() <= MAX_REPORT_SAMPLES =>
            {
                let peer_count =
                    REPLICA_COUNT - usize::from(shard.descriptor.has_replica_node(&context.me.node));
                ages.add_report(self.now, from, samples, peer_count);
            }
            _ => {}
        }
    }

    /// Does nothing on a full disk, whose reserve is for commits. Ages then continue to grow in memory.
    pub fn store_state(&mut self, ledger: &mut Ledger) {
        if !ledger.has_space(1) {
            return;
        }
        self.stored_at = self.now;
        ledger.put_metadata(UPTIME_KEY, encode(&self.now));
        for (id, ages) in self.shards.iter_mut().filter(|(_, ages)| ages.is_modified) {
            let encoded = encode(&ages.log);
            if ledger.has_space(encoded.len() as u64) {
                ledger.put_metadata(&get_metadata_key(id), encoded);
                ages.is_modified = false;
            }
        }
    }
}

impl ShardAges {
    fn record_counters(&mut self, now: Uptime, certified: Option<Counter>, held: Option<Counter>) {
        if let Some(counter) = certified {
            self.is_modified |= self.log.record_counter(now, counter);
        }
        let previously_held = std::mem::replace(&mut self.held_counter, held);
        if let Some(counter) = previously_held.filter(|_| previously_held > certified) {
            self.uncertified_log.record_counter(now, counter);
        }
    }

    fn request_reports(&mut self, context: &mut Context, shard: &Shard, now: Uptime) {
        self.reports = Some(BTreeMap::new());
        self.requested_at = now;
        self.request_interval =
            (REQUEST_BACKOFF_FACTOR * self.request_interval).clamp(SAMPLE_INTERVAL, MAX_REQUEST_INTERVAL);
        for replica in &shard.descriptor.replicas {
            if !context.is_down(&replica.node) {
                context.send_message(replica.node, PeerMessage::Age(shard.id, AgeMessage::Request));
            }
        }
    }

    /// Counts only the first report of `from` after each request.
    fn add_report(&mut self, now: Uptime, from: NodeId, samples: Vec<AgeSample>, peer_count: usize) {
        let Some(reports) = self.reports.as_mut().filter(|reports| !reports.contains_key(&from)) else {
            return;
        };
        reports.insert(from, samples);
        let min_report_count = if is_enforced(Rule::AgeQuorum) { MIN_REPORT_COUNT } else { 1 };
        if reports.len() >= min_report_count && is_enforced(Rule::AdoptAges) {
            self.log.merge_reports(
                now,
                &Vec::from_iter(reports.values().map(Vec::as_slice)),
                min_report_count,
            );
            self.is_modified = true;
        }
        if reports.len() == peer_count {
            (self.reports, self.request_interval) = (None, MAX_REQUEST_INTERVAL);
        }
    }
}

fn load_metadata<T: BorshDeserialize + Default>(ledger: &Ledger, key: &[u8]) -> T {
    let bytes = ledger.get_metadata(key);
    bytes.map_or_else(T::default, |bytes| {
        decode(bytes).expect("the ledger returns the metadata that was stored")
    })
}

fn get_metadata_key(id: &ShardId) -> Vec<u8> {
    [b"ages/".as_slice(), &id.0].concat()
}
