//! Sites: sets of labs that can fail together, and the cap on a shard's members in each.
//!
//! The caps depend only on what the founders and sponsors approved: the sites, and the weights with which the labs
//! entered. No node list can therefore change a cap, which would move shards throughout the pool.

mod relaxation;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{MembershipError, NodeList, validate_name};
use crate::{QUORUM_SIZE, REPLICA_COUNT};

const SHARD_MEMBER_COUNT: usize = REPLICA_COUNT + 1;
/// With at most this many members in a site, the other sites hold a quorum.
pub const DEFAULT_SITE_CAP: usize = SHARD_MEMBER_COUNT - QUORUM_SIZE;

/// Maps the name of each lab that has a site to the site's name.
pub type LabSites = BTreeMap<String, String>;

/// The sites of a pool's founders. They are part of the pool id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct FounderSites {
    pub labs: LabSites,
    /// The caps under which the founders' first shards are placed.
    pub relaxed_caps: SiteCaps,
}

/// The maximum number of a shard's members per site. It stores only the caps above [`DEFAULT_SITE_CAP`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
pub struct SiteCaps(BTreeMap<String, u8>);

/// Counts the members of one shard per site.
pub(super) struct SiteCounter<'a> {
    caps: &'a SiteCaps,
    member_sites: Vec<&'a str>,
}

impl FounderSites {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn validate(&self, founders: &[NodeList]) -> Result<(), MembershipError> {
        for (lab, site) in &self.labs {
            validate_name("site", site)?;
            if founders.iter().all(|founder| founder.name != *lab) {
                let reason = format!("site {site} has lab {lab:?}, which is not a founder");
                return Err(MembershipError::InvalidSettings(reason));
            }
        }
        Ok(())
    }
}

impl SiteCaps {
    pub fn get_cap(&self, site: &str) -> usize {
        self.0.get(site).map_or(DEFAULT_SITE_CAP, |&cap| cap.into())
    }

    fn increment_cap(&mut self, site: &str) {
        *self.0.entry(site.into()).or_insert(DEFAULT_SITE_CAP as u8) += 1;
    }
}

impl<'a> SiteCounter<'a> {
    pub fn new(caps: &'a SiteCaps) -> Self {
        Self { caps, member_sites: Vec::new() }
    }

    /// Counts a member in `site`, or returns false if `site` is at its cap. Labs without a site have no cap.
    pub fn try_add_member(&mut self, site: Option<&'a str>) -> bool {
        let Some(site) = site else { return true };
        let member_count = self.member_sites.iter().filter(|&&other| other == site).count();
        let is_below_cap = member_count < self.caps.get_cap(site);
        self.member_sites.extend(is_below_cap.then_some(site));
        is_below_cap
    }
}
