//! The pool config, `pool.toml`: the static trust root. Its hash is the pool id.

use std::collections::BTreeSet;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::files::{parse_toml, read_text};
use super::lab::sum_active_weights;
use super::placement::{Candidate, select_replicas};
use super::{
    Admission, ConfigError, FileMode, FounderSites, LabSites, Limits, MembershipError, NodeList, SiteCaps,
    TierTable, compute_default_weight_cap, write_toml,
};
use crate::{FOUNDING_LEVEL, Level, PoolId, REPLICA_COUNT, ReplicaGroupId, hash_object};

/// A shard needs its owner and five other labs.
pub const MIN_LAB_COUNT: usize = REPLICA_COUNT + 1;

/// The version of a pool config of level 5 with sites. One without sites has version 1.
const SITES_FORMAT_VERSION: u8 = 2;
/// The version of a pool that is founded at level 6.
const LEVEL_6_FORMAT_VERSION: u8 = 3;

/// The choices that the founders make.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolSettings {
    /// The signatures that admit or remove a lab. The default is a majority of the founders.
    pub sponsor_count: Option<u32>,
    /// Each founder's weight cap. The default is twice the weight with which it founds the pool.
    pub weight_cap: Option<u64>,
    pub limits: Limits,
    pub tier_table: TierTable,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
#[non_exhaustive]
pub struct PoolConfig {
    pub format_version: u8,
    pub id: PoolId,
    pub settings: PoolSettings,
    #[serde(default, skip_serializing_if = "FounderSites::is_empty")]
    pub sites: FounderSites,
    /// Sorted by name.
    pub founders: Vec<Admission>,
}

impl PoolConfig {
    /// Founds a pool. The result does not depend on the order of `labs`, so each founder can reproduce it.
    pub fn found(
        labs: Vec<NodeList>,
        lab_sites: LabSites,
        settings: PoolSettings,
    ) -> Result<Self, MembershipError> {
        let relaxed_caps =
            SiteCaps::from_labs(labs.iter().map(|list| settings.create_candidate(list, &lab_sites)));
        Self::from_founders(labs, FounderSites { labs: lab_sites, relaxed_caps }, settings, 6)
    }

    /// Returns the level that is active until the sponsors activate a higher one. The pool id covers it.
    pub fn get_founding_level(&self) -> Level {
        if self.format_version == LEVEL_6_FORMAT_VERSION { 6 } else { FOUNDING_LEVEL }
    }

    /// Returns the pool that the same founders would have founded at `level`, which is 5 or 6.
    pub(super) fn found_again_at_level(&self, level: Level) -> Result<Self, MembershipError> {
        let labs = self.founders.iter().map(|founder| founder.lab.clone()).collect();
        Self::from_founders(labs, self.sites.clone(), self.settings.clone(), level)
    }

    fn from_founders(
        mut labs: Vec<NodeList>,
        sites: FounderSites,
        settings: PoolSettings,
        level: Level,
    ) -> Result<Self, MembershipError> {
        labs.sort_by(|first, second| first.name.cmp(&second.name));
        validate_founders(&labs)?;
        sites.validate(&labs)?;
        settings.validate(labs.len())?;
        let (format_version, id) = if level > FOUNDING_LEVEL {
            let contents = (level, &settings, &labs, &sites);
            (LEVEL_6_FORMAT_VERSION, PoolId(hash_object("jesper.pool-at-level", &contents)))
        } else if sites.is_empty() {
            (1, PoolId(hash_object("jesper.pool", &(&settings, &labs))))
        } else {
            (SITES_FORMAT_VERSION, PoolId(hash_object("jesper.pool-with-sites", &(&settings, &labs, &sites))))
        };
        let candidates = Vec::from_iter(labs.iter().map(|list| settings.create_candidate(list, &sites.labs)));
        let founders = (labs.iter().zip(&candidates))
            .map(|(list, owner)| {
                let replicas = select_replicas(
                    &id,
                    candidates.iter().copied(),
                    &sites.relaxed_caps,
                    (&owner.lab, owner.site),
                    ReplicaGroupId::default(),
                    &|_| false,
                );
                let first_replicas = Vec::from_iter(replicas.iter().map(|nodes| nodes[0]))
                    .try_into()
                    .expect("five other founders have an active node");
                Admission { weight_cap: settings.get_weight_cap(list), first_replicas, lab: list.clone() }
            })
            .collect();
        Ok(Self { format_version, id, settings, sites, founders })
    }

    /// Reads `path` and checks that its id and first replicas follow from its contents.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        Self::parse(&read_text(path)?, path)
    }

    pub(super) fn parse(text: &str, path: &Path) -> Result<Self, ConfigError> {
        let config: Self = parse_toml(text, path)?;
        if !(1..=LEVEL_6_FORMAT_VERSION).contains(&config.format_version) {
            let reason = format!(
                "format_version is {}, but this build reads versions 1 to {LEVEL_6_FORMAT_VERSION}",
                config.format_version
            );
            return Err(ConfigError::new_invalid(path, reason));
        }
        if config
            .found_again_at_level(config.get_founding_level())
            .map_err(|error| ConfigError::new_invalid(path, error))?
            != config
        {
            return Err(ConfigError::new_invalid(
                path,
                "its contents do not match its pool id; restore the unedited file",
            ));
        }
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        write_toml(
            path,
            "Jesper pool config. Public. Do not edit: the pool id is its hash.",
            self,
            FileMode::Public,
        )
    }
}

impl PoolSettings {
    pub fn validate(&self, founder_count: usize) -> Result<(), MembershipError> {
        self.check_ranges(founder_count).map_err(MembershipError::InvalidSettings)
    }

    fn get_weight_cap(&self, founder: &NodeList) -> u64 {
        self.weight_cap.unwrap_or_else(|| compute_default_weight_cap(founder))
    }

    fn create_candidate<'a>(&self, founder: &'a NodeList, lab_sites: &'a LabSites) -> Candidate<'a> {
        Candidate {
            lab: founder.compute_lab_id(),
            site: lab_sites.get(&founder.name).map(String::as_str),
            weight: sum_active_weights(&founder.nodes).min(self.get_weight_cap(founder)),
            nodes: &founder.nodes,
        }
    }

    fn check_ranges(&self, founder_count: usize) -> Result<(), String> {
        if let Some(count) =
            self.sponsor_count.filter(|&count| !(1..=founder_count).contains(&(count as usize)))
        {
            return Err(format!(
                "sponsor_count is {count}, but must be between 1 and the {founder_count} founders"
            ));
        }
        if self.weight_cap == Some(0) {
            return Err("weight_cap must be at least 1".into());
        }
        self.limits.validate()?;
        self.tier_table.validate()
    }
}

fn validate_founders(labs: &[NodeList]) -> Result<(), MembershipError> {
    let (mut names, mut root_keys) = (BTreeSet::new(), BTreeSet::new());
    for list in labs {
        list.validate()?;
        if !names.insert(&list.name) || !root_keys.insert(list.first_root_key) {
            return Err(MembershipError::Duplicate { kind: "lab", name: list.name.clone() });
        }
        if sum_active_weights(&list.nodes) == 0 {
            return Err(MembershipError::NoActiveNode(list.name.clone()));
        }
    }
    if labs.len() < MIN_LAB_COUNT { Err(MembershipError::TooFewLabs(labs.len())) } else { Ok(()) }
}
