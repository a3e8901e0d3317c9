//! Draws the lines of one part's trace from its seed.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal, Zipf};

use super::sites::Site;
use super::{OutageKind, Workload, WorkloadKind, format_data_key};
use crate::trace::{Action, Fault, FaultAction, NodeSelection, Put, Range, TraceLine};

const BUSIEST_OWNER_SHARE: f64 = 0.25;
const HOT_KEY_EXPONENT: f64 = 0.99;
const APPEND_SHARE: f64 = 0.4;
const DELETE_SHARE: f64 = 0.02;
const RANGE_SHARE: f64 = 0.05;
const RANGE_LIMIT: usize = 100;
/// Each owner appends to this many sequences of keys.
const APPEND_STREAM_COUNT: u64 = 8;
/// Each phase numbers its appends and tasks from a multiple of this.
const INDEXES_PER_PHASE: u64 = 100_000_000;
/// The overwritten keys per owner when fewer are preloaded.
const MIN_KEYS_PER_OWNER: u64 = 1000;
const MAX_RESUBMISSION_DELAY_US: u64 = 3_000_000;
/// The time from a fork until its owner resumes the shard.
const FORK_DURATION_US: u64 = 2_000_000;

pub(super) struct Generator {
    workload: Workload,
    rng: ChaCha8Rng,
    site: Site,
    /// The cumulative share of the updates before the site's first owner, and after its last.
    site_quantiles: [f64; 2],
    /// The frequencies of this part's updates, reads and tasks, relative to the updates of an average part.
    operation_weights: [f64; 3],
    /// The time of the next Poisson arrival.
    clock_us: f64,
    duration_us: u64,
    cumulative_owner_shares: Vec<f64>,
    key_ranks: Zipf<f64>,
    append_counts: Vec<u64>,
    task_count: u64,
    /// Lines for later, by time and insertion order.
    scheduled: BTreeMap<(u64, u64), TraceLine>,
    scheduled_count: u64,
}

impl Iterator for Generator {
    type Item = TraceLine;

    fn next(&mut self) -> Option<TraceLine> {
        let at_us = self.clock_us as u64;
        if at_us >= self.duration_us || self.scheduled.keys().next().is_some_and(|&(time, _)| time <= at_us) {
            return self.scheduled.pop_first().map(|(_, line)| line);
        }
        self.advance_clock();
        let [updates, reads, tasks] = self.operation_weights;
        let (lab, action) = match self.rng.random_range(0.0..updates + reads + tasks) {
            choice if choice < updates => self.generate_update(),
            choice if choice < updates + reads => self.generate_read(),
            _ => self.generate_task(at_us),
        };
        Some(self.create_line(at_us, lab, action))
    }
}

impl Generator {
    pub fn new(workload: Workload) -> Self {
        let is_skewed = matches!(workload.kind, WorkloadKind::Peak | WorkloadKind::Growth);
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        rng.set_stream(workload.phase << 32 | workload.part);
        let key_count = workload.get_preloaded_keys_per_owner().max(MIN_KEYS_PER_OWNER);
        let [key_exponent, busiest_share] =
            if is_skewed { [HOT_KEY_EXPONENT, BUSIEST_OWNER_SHARE] } else { [0.0; 2] };
        let cumulative_owner_shares = compute_cumulative_shares(workload.get_owner_count(), busiest_share);
        let site = workload.get_site();
        let site_quantiles = [site.labs.start, site.labs.end]
            .map(|lab| cumulative_owner_shares.iter().take(lab).next_back().copied().unwrap_or(0.0));
        let part_ratio = workload.parts as f64 / site.part_count as f64;
        let lab_share = site.labs.len() as f64 / workload.get_lab_count() as f64;
        let [updates, reads, tasks] = workload.get_operation_weights().map(|weight| weight * part_ratio);
        Self {
            rng,
            site,
            site_quantiles,
            operation_weights: [
                updates * (site_quantiles[1] - site_quantiles[0]),
                reads * lab_share,
                tasks * lab_share,
            ],
            clock_us: 0.0,
            duration_us: workload.duration.as_micros() as u64,
            cumulative_owner_shares,
            key_ranks: Zipf::new(key_count as f64, key_exponent).expect("key_count is positive"),
            append_counts: vec![0; workload.get_lab_count()],
            task_count: workload.phase * INDEXES_PER_PHASE,
            scheduled: BTreeMap::new(),
            scheduled_count: 0,
            workload,
        }
    }

    pub fn advance_clock(&mut self) {
        let total_rate = self.workload.get_rate() * self.operation_weights.iter().sum::<f64>();
        self.clock_us += self.rng.sample::<f64, _>(Exp1) * 1e6 * self.workload.parts as f64 / total_rate;
    }

    /// Each part draws the acting lab from its own slice of its site's distribution. Like a real machine it then
    /// acts for only a few labs, while all parts together follow the distribution.
    fn compute_site_fraction(&self, part_fraction: f64) -> f64 {
        (self.site.part_index as f64 + part_fraction) / self.site.part_count as f64
    }

    fn sample_acting_lab(&mut self) -> usize {
        let (part_fraction, lab_count) = (self.rng.random(), self.site.labs.len());
        self.site.labs.start
            + ((self.compute_site_fraction(part_fraction) * lab_count as f64) as usize).min(lab_count - 1)
    }

    /// Returns the owner at `part_fraction`, from 0 to 1, of this part's updates.
    pub fn find_part_owner(&self, part_fraction: f64) -> usize {
        let [start, end] = self.site_quantiles;
        let owner = self.find_owner(start + (end - start) * self.compute_site_fraction(part_fraction));
        owner.clamp(self.site.labs.start, self.site.labs.end - 1)
    }

    fn find_owner(&self, quantile: f64) -> usize {
        self.cumulative_owner_shares.partition_point(|&share| share < quantile)
    }

    fn sample_data_key(&mut self) -> String {
        format_data_key(self.rng.sample(self.key_ranks) as u64 - 1)
    }

    fn sample_is_append(&mut self) -> bool {
        match self.workload.kind {
            WorkloadKind::Peak => self.rng.random_bool(APPEND_SHARE),
            WorkloadKind::Uniform | WorkloadKind::Growth => false,
            WorkloadKind::Bulk => true,
        }
    }

    fn format_append_key(&self, index: u64) -> String {
        let Workload { seed, part, phase, .. } = self.workload;
        let index = phase * INDEXES_PER_PHASE + index;
        format!("log/{seed}-{part}-{}/{:010}", index % APPEND_STREAM_COUNT, index / APPEND_STREAM_COUNT)
    }

    pub fn generate_put(&mut self, key: String) -> Put {
        let (default_mean, sigma, max_size): (u64, f64, u64) = match self.workload.kind {
            WorkloadKind::Peak => (2048, 1.2, 4 << 20),
            WorkloadKind::Growth => (2048, 1.6, 16 << 20),
            WorkloadKind::Uniform => (2048, 0.0, u64::MAX),
            WorkloadKind::Bulk => (200_000, 2.5, 2 << 30),
        };
        // A log-normal factor with mean 1.
        let factor = (sigma * self.rng.sample::<f64, _>(StandardNormal) - sigma * sigma / 2.0).exp();
        let size = (self.workload.value_size.unwrap_or(default_mean) as f64 * factor).round() as u64;
        // Seeds stay below 2^53, where every JSON parser is exact.
        let seed = self.rng.random_range(0..1 << 53);
        Put { namespace: self.workload.namespace.clone(), key, size: size.min(max_size), seed }
    }

    fn generate_update(&mut self) -> (usize, Action) {
        let part_fraction = self.rng.random();
        let owner = self.find_part_owner(part_fraction);
        if self.sample_is_append() {
            let key = self.format_append_key(self.append_counts[owner]);
            self.append_counts[owner] += 1;
            return (owner, Action::Put(self.generate_put(key)));
        }
        let key = self.sample_data_key();
        if self.rng.random_bool(DELETE_SHARE) {
            return (owner, Action::Delete { namespace: self.workload.namespace.clone(), key });
        }
        (owner, Action::Put(self.generate_put(key)))
    }

    fn generate_read(&mut self) -> (usize, Action) {
        let quantile = self.rng.random();
        let owner = self.find_owner(quantile);
        let key = if self.sample_is_append() && self.append_counts[owner] > 0 {
            let age = self.rng.sample(self.key_ranks) as u64;
            self.format_append_key(self.append_counts[owner].saturating_sub(age))
        } else {
            self.sample_data_key()
        };
        let namespace = self.workload.namespace.clone();
        let action = if self.rng.random_bool(RANGE_SHARE) {
            Action::Range(Range {
                owner,
                namespace,
                start: key,
                end: None,
                limit: Some(RANGE_LIMIT),
                values: false,
            })
        } else {
            Action::Get { owner, namespace, key }
        };
        (self.sample_acting_lab(), action)
    }

    fn generate_task(&mut self, at_us: u64) -> (usize, Action) {
        let requester = self.sample_acting_lab();
        self.task_count += 1;
        let resubmissions = self.workload.resubmissions;
        for attempt in 1..=self.rng.random_range(resubmissions.div_ceil(2)..=resubmissions) {
            // The cube puts many attempts within the first one's lifetime.
            let delay_us = self.rng.random::<f64>().powi(3) * MAX_RESUBMISSION_DELAY_US as f64;
            let action = self.generate_attempt(requester, attempt);
            self.schedule_line(at_us + delay_us as u64, requester, action);
        }
        (requester, self.generate_attempt(requester, 0))
    }

    fn generate_attempt(&mut self, requester: usize, attempt: u32) -> Action {
        let lab_count = self.workload.get_lab_count();
        let task = format!("task-{}-{}-{}", self.workload.seed, self.workload.part, self.task_count);
        Action::Task { task, worker: (requester + self.rng.random_range(1..lab_count)) % lab_count, attempt }
    }

    pub fn schedule_forks(&mut self) {
        let (forks, Site { labs, part_count, part_index }) = (self.workload.forks, self.workload.get_site());
        let [start, end] =
            [labs.start, labs.end].map(|lab| forks * lab as u64 / self.workload.get_lab_count() as u64);
        for index in (start..end).filter(|index| (index - start) * part_count / (end - start) == part_index) {
            let at_us = self.duration_us * (index + 1) / (forks + 1);
            let (owner, key) = (self.sample_acting_lab(), format_data_key(self.rng.random()));
            let put = self.generate_put(key.clone());
            let resume = Action::Resume { namespace: put.namespace.clone(), key };
            self.schedule_line(at_us, owner, Action::Equivocate(Put { size: put.size.min(4096), ..put }));
            self.schedule_line(at_us + FORK_DURATION_US, owner, resume);
        }
    }

    /// Every part gets the same faults, and applies them to the nodes on its own machine.
    pub fn schedule_outage(&mut self) {
        let Workload { fault: Some(kind), fault_fraction: fraction, seed, .. } = self.workload else {
            return;
        };
        let lab_count = self.workload.get_lab_count();
        let selections = if kind == OutageKind::KillLabs {
            let labs = rand::seq::index::sample(
                &mut ChaCha8Rng::seed_from_u64(seed),
                lab_count,
                (fraction * lab_count as f64).round() as usize,
            );
            labs.into_iter().map(|target_lab| NodeSelection::Lab { target_lab }).collect()
        } else {
            vec![NodeSelection::Random { fraction, seed }]
        };
        let steps: &[_] = match kind {
            OutageKind::Kill | OutageKind::KillLabs => &[(1, FaultAction::Kill), (2, FaultAction::Restart)],
            OutageKind::Pause => &[(1, FaultAction::Pause), (2, FaultAction::Resume)],
            OutageKind::Wipe => &[(1, FaultAction::Kill), (1, FaultAction::Wipe), (2, FaultAction::Restart)],
        };
        for &(thirds, action) in steps {
            for &selection in &selections {
                self.schedule_line(
                    self.duration_us * thirds / 3,
                    0,
                    Action::Fault(Fault { action, selection }),
                );
            }
        }
    }

    fn schedule_line(&mut self, at_us: u64, lab: usize, action: Action) {
        let line = self.create_line(at_us, lab, action);
        self.scheduled_count += 1;
        self.scheduled.insert((at_us, self.scheduled_count), line);
    }

    pub fn create_line(&mut self, at_us: u64, lab: usize, action: Action) -> TraceLine {
        let Workload { part, clients_per_lab, .. } = self.workload;
        let group = part * self.workload.get_lab_count() as u64 + lab as u64;
        TraceLine {
            at_us,
            client: group * clients_per_lab + self.rng.random_range(0..clients_per_lab),
            lab,
            action,
        }
    }
}

/// Returns the flattest Zipf distribution in which the first lab has at least `busiest_share`.
fn compute_cumulative_shares(lab_count: usize, busiest_share: f64) -> Vec<f64> {
    let mut exponent = 0.0;
    loop {
        let mut total = 0.0;
        let sums = Vec::from_iter((1..=lab_count).map(|rank| {
            total += (rank as f64).powf(-exponent);
            total
        }));
        if sums[0] / total >= busiest_share {
            return sums.iter().map(|sum| sum / total).collect();
        }
        exponent += 0.01;
    }
}
