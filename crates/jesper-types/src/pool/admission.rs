//! The certificates by which sponsors admit or remove a lab, amend the settings or activate a level.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Amendment, NodeList};
use crate::{
    Descriptor, KeyRange, LabId, Level, Member, NodeId, PoolId, REPLICA_COUNT, ReplicaGroupId, SecretKey,
    Signable, Signature,
};

/// The terms on which a lab enters the pool, as a founder or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Admission {
    /// The lab's placement weight never exceeds this, however many nodes it lists.
    pub weight_cap: u64,
    /// The replicas of the lab's first shard.
    pub first_replicas: [NodeId; REPLICA_COUNT],
    pub lab: NodeList,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(rename_all = "lowercase")]
pub enum Decision {
    Admit(Box<Admission>),
    /// Retires all nodes of the lab and revokes all its keys. This is irreversible.
    Remove(LabId),
    /// As `Admit`, for a lab that has a site.
    #[serde(rename = "admit_in_site")]
    AdmitInSite {
        site: String,
        admission: Box<Admission>,
    },
    /// As the other admissions, in which every first replica has incarnation 0, if one of them has a later disk.
    #[serde(rename = "admit_with_incarnations")]
    AdmitWithIncarnations {
        site: Option<String>,
        #[serde(with = "super::hex_encoding")]
        incarnations: [u64; REPLICA_COUNT],
        admission: Box<Admission>,
    },
    Amend(Box<Amendment>),
    /// Lets nodes write the formats of this level. The highest one applies.
    Activate(Level),
    /// As `Remove`, and each node erases the lab's data after that much uptime. It can follow another removal of the
    /// lab, and the longest period applies.
    #[serde(rename = "remove_and_erase")]
    RemoveAndErase {
        lab: LabId,
        period_seconds: u64,
    },
}

pub type SponsorSignatures = BTreeMap<LabId, Signature>;

/// A decision with its sponsors' root key signatures. Before level 6, it takes effect with `sponsor_count` of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct SponsorCertificate {
    #[serde(with = "super::hex_encoding")]
    pub signatures: SponsorSignatures,
    pub decision: Decision,
}

impl Signable for Decision {
    const DOMAIN: &'static str = "jesper.decision";
}

impl Decision {
    pub fn get_admission(&self) -> Option<&Admission> {
        match self {
            Self::Admit(admission)
            | Self::AdmitInSite { admission, .. }
            | Self::AdmitWithIncarnations { admission, .. } => Some(admission),
            _ => None,
        }
    }

    /// Returns the site of the lab that this decision admits.
    pub fn get_site(&self) -> Option<&str> {
        match self {
            Self::AdmitInSite { site, .. } => Some(site),
            Self::AdmitWithIncarnations { site, .. } => site.as_deref(),
            _ => None,
        }
    }

    pub fn get_removed_lab(&self) -> Option<LabId> {
        match self {
            Self::Remove(lab) | Self::RemoveAndErase { lab, .. } => Some(*lab),
            _ => None,
        }
    }

    /// Returns the seconds after which the data of the lab that this decision removes is erased.
    pub fn get_erasure_period(&self) -> Option<u64> {
        if let Self::RemoveAndErase { period_seconds, .. } = self { Some(*period_seconds) } else { None }
    }

    /// Returns the incarnations of the first replicas of the lab that this decision admits.
    pub fn get_incarnations(&self) -> [u64; REPLICA_COUNT] {
        match self {
            Self::AdmitWithIncarnations { incarnations, .. } => *incarnations,
            _ => [0; REPLICA_COUNT],
        }
    }
}

impl Admission {
    pub fn build_first_descriptor(&self, incarnations: [u64; REPLICA_COUNT]) -> Descriptor {
        Descriptor {
            owner: self.lab.compute_lab_id(),
            range: KeyRange::full(),
            slot: ReplicaGroupId::default(),
            replicas: std::array::from_fn(|index| Member {
                node: self.first_replicas[index],
                incarnation: incarnations[index],
            }),
            origin: None,
        }
    }
}

impl SponsorCertificate {
    pub fn new(decision: Decision) -> Self {
        Self { signatures: BTreeMap::new(), decision }
    }

    pub fn add_signature(&mut self, pool: &PoolId, sponsor: LabId, root_key: &SecretKey) {
        self.signatures.insert(sponsor, root_key.sign(pool, self.decision.clone()).signature);
    }
}

/// Returns the weight cap of a lab that enters with `list`: it can double its share.
pub fn compute_default_weight_cap(list: &NodeList) -> u64 {
    2 * super::lab::sum_active_weights(&list.nodes)
}
