//! The parameters of one run. A seed selects a pool shape, a threat and a subset of the faults, because
//! runs that differ widely reach more states than runs that all use every fault.

use jesper_store::StoreConfig;
use jesper_types::{Limits, TierTable};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use strum::VariantArray;

use crate::{
    faults::Fault,
    scheduler::{MILLISECOND, SECOND},
};

/// Who misbehaves. It determines the properties that the trust model promises for the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threat {
    None,
    /// The nodes of this lab lie to peers and clients.
    LyingLab(usize),
    /// The nodes of this lab restart from old disks, which can go undetected and then counts as lying.
    OldDisks(usize),
    /// Lab 0 signs forks and invalid term starts.
    LyingOwner,
    /// Every lab but lab 0 lies to clients. Reads stay authentic and monotonic, but not fresh.
    AllReplicasLie,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    pub founding_level: jesper_types::Level,
    /// The number of nodes in each lab.
    pub node_counts: Vec<usize>,
    /// The first `owner_count` labs own the workload's records.
    pub owner_count: usize,
    pub key_count: usize,
    pub limits: Limits,
    pub tier_table: TierTable,
    pub threat: Threat,
    pub faults: Vec<Fault>,
    /// Whether faults may destroy every copy of a saved write.
    pub has_mass_loss: bool,
    /// The probability that a lying node falsifies a message.
    pub lie_probability: f64,
    /// Whether a lying lab also passes off honest nodes' statements as its own state.
    pub replays_statements: bool,
    /// Whether lab 0 joins the lying lab: it lies to other labs' readers and forges term starts, but signs no fork.
    pub has_colluding_owner: bool,
    pub client_reset_probability: f64,
    /// Labs are assigned to this many sites in turn. Within a site, links between nodes are 30 times as fast.
    pub site_count: Option<usize>,
    /// Whether placement knows those sites, and each client is in its lab's site.
    pub has_declared_sites: bool,
    /// This many consecutive founding nodes of a lab share a machine. Each later node and each client has its own.
    pub nodes_per_machine: usize,
    /// The cores of each machine. With `None`, iterations take no time.
    pub core_count: Option<usize>,
    /// The bandwidth of each machine in each direction. `None` is unlimited.
    pub bytes_per_second: Option<u64>,
    pub store: StoreConfig,
    /// Whether a sample of the saved writes is recovered from copies of the disks, which is slow for large stores.
    pub recovers_sampled_writes: bool,
    /// The share of the random puts that have a large value.
    pub large_value_probability: f64,
    /// This and the following fields are in microseconds.
    pub network_latency: u64,
    pub fsync_latency: u64,
    pub mean_call_interval: u64,
    pub mean_fault_interval: u64,
    pub fault_phase_duration: u64,
    /// The time after which each node's page cache is emptied again.
    pub eviction_interval: Option<u64>,
}

impl Config {
    /// Returns a pool of seven labs without faults. Lab 0 has three nodes and owns the records.
    pub fn new_fault_free(seed: u64) -> Self {
        Self {
            seed,
            founding_level: jesper_types::RELEASE_LEVEL,
            node_counts: vec![3, 1, 1, 1, 1, 1, 1],
            owner_count: 1,
            key_count: 4,
            limits: Limits::default(),
            tier_table: TierTable::default(),
            threat: Threat::None,
            faults: Vec::new(),
            has_mass_loss: false,
            lie_probability: 0.0,
            replays_statements: false,
            has_colluding_owner: false,
            client_reset_probability: 0.0,
            site_count: None,
            has_declared_sites: false,
            nodes_per_machine: 1,
            core_count: None,
            bytes_per_second: None,
            store: StoreConfig::for_simulation(),
            recovers_sampled_writes: true,
            large_value_probability: 0.0,
            network_latency: MILLISECOND,
            fsync_latency: MILLISECOND,
            mean_call_interval: 50 * MILLISECOND,
            mean_fault_interval: SECOND,
            fault_phase_duration: 5 * SECOND,
            eviction_interval: None,
        }
    }

    /// Returns the run of `seed` without a liar, in which any number of disks can be destroyed.
    /// It has no bit flips: one in the last copy of a value would leave the shard without a complete copy.
    pub fn from_mass_loss_seed(seed: u64) -> Self {
        let mut config = Self {
            threat: Threat::None,
            has_colluding_owner: false,
            has_mass_loss: true,
            ..Self::from_seed(seed)
        };
        config.faults.retain(|fault| *fault != Fault::BitFlip);
        config.faults.extend([Fault::EmptyDisk, Fault::Split, Fault::DroppedMessageType]);
        config
    }

    pub fn from_seed(seed: u64) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
        let lab_count = rng.random_range(6..=8);
        let threat = match rng.random_range(0..10) {
            0..=2 => Threat::None,
            3..=6 => Threat::LyingLab(rng.random_range(2..lab_count)),
            7 => Threat::OldDisks(rng.random_range(0..4)),
            8 => Threat::LyingOwner,
            _ => Threat::AllReplicasLie,
        };
        let owner_count = if threat == Threat::AllReplicasLie { 1 } else { choose_value(rng, [1, 1, 1, 2]) };
        let count_nodes =
            |lab| choose_value(rng, if lab < owner_count { [1, 2, 2, 3, 3] } else { [1, 1, 1, 1, 2] });
        let node_counts = (0..lab_count).map(count_nodes).collect();
        let fault_share = choose_value(rng, [0.25, 0.5, 1.0]);
        let fault_phase_duration = choose_value(rng, [2, 2, 4, 4, 4, 8, 8, 20]) * SECOND;
        Self {
            seed,
            node_counts,
            owner_count,
            key_count: choose_value(rng, [2, 6, 12]),
            limits: Limits {
                split_record_count: choose_value(rng, [2, 4, 1000]),
                max_shards_per_owner: choose_value(rng, [2, 4, 6]),
                repair_grace_ms: choose_value(rng, [500, 3000, 600_000]),
                audit_interval_ms: choose_value(rng, [1000, 5000, 5000]),
                ..Limits::default()
            },
            tier_table: TierTable::default(),
            threat,
            faults: Fault::VARIANTS.iter().copied().filter(|_| rng.random_bool(fault_share)).collect(),
            has_mass_loss: false,
            lie_probability: choose_value(rng, [0.1, 0.5, 0.9]),
            client_reset_probability: choose_value(rng, [0.01, 0.2]),
            network_latency: choose_value(rng, [200, 5 * MILLISECOND, 30 * MILLISECOND]),
            fsync_latency: choose_value(rng, [200, 5 * MILLISECOND, 40 * MILLISECOND]),
            mean_call_interval: fault_phase_duration / choose_value(rng, [50, 120]),
            mean_fault_interval: choose_value(rng, [150, 400, 1000]) * MILLISECOND,
            fault_phase_duration,
            site_count: choose_value(rng, [None, Some(3)]),
            has_declared_sites: false,
            replays_statements: matches!(threat, Threat::LyingLab(_)) && rng.random(),
            eviction_interval: choose_value(rng, [None, None, None, Some(50 * MILLISECOND), Some(SECOND)]),
            nodes_per_machine: choose_value(rng, [1, 1, 3]),
            core_count: choose_value(rng, [None, None, Some(1), Some(2)]),
            bytes_per_second: choose_value(rng, [None, None, Some(125_000_000), Some(2_500_000)]),
            large_value_probability: if rng.random_bool(0.125) { 0.05 } else { 0.0 },
            // In a second owner's shards, the colluding one would be a second lying replica.
            has_colluding_owner: matches!(threat, Threat::LyingLab(_))
                && rng.random_bool(0.4)
                && owner_count == 1,
            ..Self::new_fault_free(seed)
        }
    }
}

/// Selects the production thresholds, except for the reserve file, which would take most of a large pool's memory.
pub fn use_production_store(config: &mut Config) {
    config.store = StoreConfig { reserve_bytes: config.store.reserve_bytes, ..StoreConfig::default() };
    config.recovers_sampled_writes = false;
}

pub(crate) fn choose_value<T: Copy, const N: usize>(rng: &mut impl Rng, values: [T; N]) -> T {
    values[rng.random_range(0..N)]
}
