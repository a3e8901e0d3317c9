//! Verifies and merges membership updates, and finds those that another process lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::amendment::AmendmentRank;
use super::decisions::PoolCertificate;
use super::{
    Admission, ConfirmedProposal, Decision, KeyRing, Lab, MAX_NAME_BYTES, MIN_CONFIRMATION_COUNT,
    MIN_LAB_COUNT, Membership, NodeList, PROPOSAL_LEVEL, SponsorCertificate, compute_default_weight_cap,
    validate_name,
};
use crate::{Hash, Incarnation, LabId, Level, Signed, Verifier, VerifyError, bounds, hash_object};

/// A node ends its response to a membership request with the update that reaches this size.
pub const MAX_MEMBERSHIP_RESPONSE_BYTES: usize = 4 << 20;

/// A self-verifying change to the membership. Applying one twice has no effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MembershipUpdate {
    Certificate(#[borsh(deserialize_with = "bounds::decode_medium")] Arc<SponsorCertificate>),
    NodeList(#[borsh(deserialize_with = "bounds::decode_medium")] Arc<Signed<NodeList>>),
    Incarnation(Box<Signed<Incarnation>>),
    KeyRing(#[borsh(deserialize_with = "bounds::decode_medium")] Arc<Signed<KeyRing>>),
    ConfirmedProposal(#[borsh(deserialize_with = "bounds::decode_medium")] Arc<ConfirmedProposal>),
}

impl MembershipUpdate {
    /// Returns the lowest level that can decode the update.
    pub fn get_level(&self) -> Level {
        if matches!(self, Self::ConfirmedProposal(_)) { PROPOSAL_LEVEL } else { 5 }
    }

    /// Returns the sponsors' decision, if this is a certificate.
    pub fn get_decision(&self) -> Option<&Decision> {
        match self {
            Self::Certificate(certificate) => Some(&certificate.decision),
            Self::ConfirmedProposal(confirmed) => Some(&confirmed.sponsored.proposal.decision),
            _ => None,
        }
    }
}

/// A summary of a membership, with one entry per lab that changed since the founding.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipDigest {
    #[borsh(deserialize_with = "bounds::decode_medium")]
    labs: BTreeMap<LabId, LabDigest>,
    amendment: Option<AmendmentRank>,
    active_level: Level,
}

impl MembershipDigest {
    /// Makes this digest select no node list or key ring of `lab`.
    pub fn skip_lab(&mut self, lab: LabId) {
        self.labs.entry(lab).or_default().precedence = (u64::MAX, u64::MAX);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error(transparent)]
    Verification(#[from] VerifyError),
    #[error("lab {0} is not a member of the pool")]
    UnknownLab(LabId),
    #[error("the certificate has {actual} sponsors' signatures, but {required} are required")]
    MissingSponsors { actual: usize, required: usize },
    #[error("a sponsor has replaced its root key since it signed the certificate, and must sign it again")]
    ReplacedSponsorKey,
    #[error(
        "the certificate was signed for level 5, but level {PROPOSAL_LEVEL} is active; propose and sign it again"
    )]
    UnconfirmedCertificate,
    #[error("level {0} is not active")]
    InactiveLevel(Level),
    #[error("the pool's level is already {0}")]
    AlreadyActive(Level),
    #[error("{actual} labs have voted for the certificate, but {required} are required")]
    MissingVotes { actual: usize, required: usize },
    #[error("nodes of {0} labs have confirmed the certificate, but {MIN_CONFIRMATION_COUNT} are required")]
    MissingConfirmations(usize),
    #[error("the nodes that have confirmed the certificate are retired")]
    RetiredConfirmations,
    #[error(
        "the pool's labs or settings differ from those at which the certificate was proposed with --without-quorum; propose it again with a current pool.updates"
    )]
    OutdatedForcedBase,
    #[error(
        "the root key of lab {0} has not signed the node list in the admission; start again with `jesper pool admit` and a lab.toml from before `jesper lab join`"
    )]
    UnsignedApplication(String),
    #[error(
        "{lost_count} of the first replicas of lab {name} are retired or have a new disk; start again with `jesper pool admit`"
    )]
    LostFirstReplicas { name: String, lost_count: usize },
    #[error(
        "lab {name} is already removed, and its data is {}; --erase-after can only set its period or extend it",
        period_seconds.map_or("kept".into(), |seconds| format!("erased after {seconds} s"))
    )]
    AlreadyRemoved { name: String, period_seconds: Option<u64> },
    #[error(
        "a pool needs at least {MIN_LAB_COUNT} labs with an active node, but {0} would remain; admit another lab before this removal"
    )]
    TooFewRemainingLabs(usize),
    #[error("the root key rotation of lab {0} is not derived from its current node list")]
    OutdatedRotation(String),
    #[error("lab {0} has already been admitted with another certificate")]
    AlreadyAdmitted(String),
    #[error("the first replicas of lab {0} are not in five other labs")]
    InvalidFirstReplicas(String),
    #[error(
        "the first replicas differ from the pool's present placement; start again with `jesper pool admit`"
    )]
    OutdatedFirstReplicas,
    #[error("the root keys in the node list of lab {0} contradict those that it published before")]
    ConflictingRootKey(String),
    #[error(
        "{kind} name {name:?} must have 1 to {MAX_NAME_BYTES} lowercase ASCII letters, digits or '-', and not start with '-'"
    )]
    InvalidName { kind: &'static str, name: String },
    #[error(
        "address {0:?} must be a HOST:PORT that other labs can connect to, such as node1.example.org:7400"
    )]
    InvalidAddress(String),
    #[error("the name or key of {kind} {name} is already in use")]
    Duplicate { kind: &'static str, name: String },
    #[error("the key of {kind} {name} is not a valid Ed25519 public key")]
    WeakKey { kind: &'static str, name: String },
    #[error("the weight of node {0} must be at least 1")]
    ZeroWeight(String),
    #[error("lab {0} has no active node; add one with `jesper node add`")]
    NoActiveNode(String),
    #[error("the node list has {actual} {unit}, but the limit is {limit}")]
    ListTooLarge { unit: &'static str, actual: usize, limit: usize },
    #[error("a pool needs at least {MIN_LAB_COUNT} labs with an active node, but there are {0}")]
    TooFewLabs(usize),
    #[error("invalid pool settings: {0}")]
    InvalidSettings(String),
    #[error(
        "this is amendment {actual}, but the pool is at amendment {present}; start again with `jesper pool amend`"
    )]
    OutdatedAmendment { actual: u32, present: u32 },
    #[error("invalid key ring: {0}")]
    InvalidKeyRing(&'static str),
}

impl Membership {
    /// Verifies and applies `update`. Returns whether the membership changed.
    pub fn apply_update(
        &mut self,
        update: &MembershipUpdate,
        verifier: &Verifier,
    ) -> Result<bool, MembershipError> {
        let changed_lab = match update {
            MembershipUpdate::Certificate(certificate) => {
                return self.apply_certificate(PoolCertificate::Level5(certificate.clone()), verifier);
            }
            MembershipUpdate::ConfirmedProposal(confirmed) => {
                return self.apply_certificate(PoolCertificate::Level6(confirmed.clone()), verifier);
            }
            MembershipUpdate::NodeList(list) => self.merge_node_list(list, verifier)?,
            MembershipUpdate::Incarnation(notice) => self.merge_incarnation(notice, verifier)?,
            MembershipUpdate::KeyRing(ring) => self.merge_key_ring(ring, verifier)?,
        };
        Ok(changed_lab.map(|lab| self.store_lab(lab)).is_some())
    }

    /// Applies every valid update, in order. Returns the first error, or else whether the membership changed.
    pub fn apply_updates(
        &mut self,
        updates: &[MembershipUpdate],
        verifier: &Verifier,
    ) -> Result<bool, MembershipError> {
        combine_results(updates.iter().map(|update| self.apply_update(update, verifier)))
    }

    /// As [`Self::apply_updates`], for updates that this process has saved or that several labs hold. A key ring among
    /// them can precede a root key rotation, so it applies as long as no later root key has signed one.
    pub fn apply_confirmed_updates(
        &mut self,
        updates: &[MembershipUpdate],
        verifier: &Verifier,
    ) -> Result<bool, MembershipError> {
        combine_results(updates.iter().map(|update| match update {
            MembershipUpdate::KeyRing(ring) => {
                let lab = self.require_lab(&ring.lab)?;
                let ring_signer = lab.key_rings.iter().next().map(|known| known.root_key);
                let root_keys = lab.get_current_list().list_root_keys();
                let is_usable = root_keys
                    .skip_while(|key| ring_signer.is_some_and(|signer| signer != *key))
                    .any(|key| key == ring.root_key);
                let changed_lab = if is_usable { merge_signed_ring(lab, ring, verifier)? } else { None };
                Ok(changed_lab.map(|lab| self.store_lab(lab)).is_some())
            }
            // A pool that was founded at level 6 has published none, so a cache loses nothing by its omission.
            MembershipUpdate::Certificate(_) if self.founding_level >= PROPOSAL_LEVEL => Ok(false),
            _ => self.apply_update(update, verifier),
        }))
    }

    pub fn compute_digest(&self) -> MembershipDigest {
        let digests = self.list_all_labs().map(|lab| (lab.id, LabDigest::new(lab)));
        MembershipDigest {
            labs: digests.filter(|(_, digest)| *digest != LabDigest::default()).collect(),
            amendment: self.settings().compute_rank(),
            active_level: self.get_active_level(),
        }
    }

    /// As [`Self::compute_digest`], but it selects no node list or key ring of a known lab other than `selected`.
    pub fn compute_lab_digest(&self, selected: &LabId) -> MembershipDigest {
        let mut digest = self.compute_digest();
        for lab in self.list_all_labs().filter(|lab| lab.id != *selected) {
            digest.skip_lab(lab.id);
        }
        digest
    }

    /// Returns the updates that the holder of `digest` may lack, each after those that it depends on.
    /// The default digest selects every update since the founding.
    pub fn list_missing_updates(&self, digest: &MembershipDigest) -> Vec<MembershipUpdate> {
        let (mut updates, mut removals) = (Vec::new(), Vec::new());
        for lab in self.list_all_labs() {
            let (local, remote) =
                (LabDigest::new(lab), digest.labs.get(&lab.id).copied().unwrap_or_default());
            if !remote.has_admission {
                updates.extend(lab.admission.as_ref().map(PoolCertificate::to_update));
            }
            if local.list_hash != remote.list_hash && local.precedence.0 >= remote.precedence.0 {
                updates.extend(lab.lists.iter().rev().cloned().map(MembershipUpdate::NodeList));
            }
            if local.key_ring_hash != remote.key_ring_hash && local.precedence.0 >= remote.precedence.0 {
                updates.extend(lab.key_rings.iter().cloned().map(MembershipUpdate::KeyRing));
            }
            if local.incarnation_hash != remote.incarnation_hash {
                updates.extend(
                    lab.incarnations
                        .values()
                        .map(|notice| MembershipUpdate::Incarnation(notice.clone().into())),
                );
            }
            if !remote.has_removal || local.erasure_period > remote.erasure_period {
                removals.extend(lab.removal.as_ref().map(PoolCertificate::to_update));
            }
        }
        updates.append(&mut removals);
        if self.settings().compute_rank() > digest.amendment {
            updates.extend(self.amendment.as_ref().map(PoolCertificate::to_update));
        }
        if self.get_active_level() > digest.active_level {
            updates.extend(self.activation.as_ref().map(PoolCertificate::to_update));
        }
        updates
    }

    /// Returns this membership without the node lists and key rings that `labs` signed after they entered.
    pub fn without_lab_changes(&self, labs: &[LabId]) -> Self {
        let mut membership = self.clone();
        for mut lab in labs.iter().filter_map(|id| self.get_lab(id)).cloned() {
            (lab.lists, lab.key_rings, lab.incarnations) = Default::default();
            lab.rebuild_nodes();
            membership.store_lab(lab);
        }
        membership
    }

    /// Returns the decision that admits the lab of `list`, with its first shard placed on active nodes.
    pub fn propose_admission(
        &self,
        list: NodeList,
        weight_cap: Option<u64>,
        site: Option<&str>,
    ) -> Result<Decision, MembershipError> {
        self.check_applicant(&list, site)?;
        let labs = self.select_first_replicas((&list.compute_lab_id(), site));
        let replicas = Vec::from_iter(labs.iter().map(|nodes| nodes[0]));
        let first_replicas =
            replicas.try_into().map_err(|found: Vec<_>| MembershipError::TooFewLabs(found.len() + 1))?;
        let admission = Box::new(Admission {
            weight_cap: weight_cap.unwrap_or_else(|| compute_default_weight_cap(&list)),
            first_replicas,
            lab: list,
        });
        let incarnations = admission.first_replicas.map(|node| self.get_member(&node).incarnation);
        Ok(match site {
            _ if incarnations.iter().any(|&incarnation| incarnation > 0) => {
                Decision::AdmitWithIncarnations { site: site.map(String::from), incarnations, admission }
            }
            Some(site) => Decision::AdmitInSite { site: site.into(), admission },
            None => Decision::Admit(admission),
        })
    }

    pub(super) fn check_applicant(&self, list: &NodeList, site: Option<&str>) -> Result<(), MembershipError> {
        site.map_or(Ok(()), |site| validate_name("site", site))?;
        list.validate()?;
        let id = list.compute_lab_id();
        if self.list_all_labs().any(|lab| lab.id == id || lab.name == list.name) {
            return Err(MembershipError::Duplicate { kind: "lab", name: list.name.clone() });
        }
        if !list.nodes.iter().any(|node| node.is_active()) {
            return Err(MembershipError::NoActiveNode(list.name.clone()));
        }
        Ok(())
    }

    /// Fails unless the first replicas of `admission` are in the labs that [`Self::propose_admission`] selects, with their
    /// current disks. One disk may differ, or a node could block every admission by announcing new ones.
    pub fn check_first_replicas(
        &self,
        admission: &Admission,
        decision: &Decision,
    ) -> Result<(), MembershipError> {
        let labs = self.select_first_replicas((&admission.lab.compute_lab_id(), decision.get_site()));
        let replicas = admission.build_first_descriptor(decision.get_incarnations()).replicas;
        let is_valid =
            labs.iter().map(|nodes| nodes[0].lab).eq(replicas.iter().map(|replica| replica.node.lab))
                && replicas.iter().all(|replica| self.is_known_node(&replica.node))
                && replicas
                    .iter()
                    .filter(|replica| {
                        self.is_retired(&replica.node) || self.get_member(&replica.node) != **replica
                    })
                    .count()
                    <= 1;
        if is_valid { Ok(()) } else { Err(MembershipError::OutdatedFirstReplicas) }
    }

    fn merge_node_list(
        &self,
        list: &Arc<Signed<NodeList>>,
        verifier: &Verifier,
    ) -> Result<Option<Lab>, MembershipError> {
        let lab = self.require_lab(&list.compute_lab_id())?;
        if lab.lists.contains(list) {
            return Ok(None);
        }
        list.verify(verifier)?;
        lab.merge_list(list)
    }

    fn merge_key_ring(
        &self,
        ring: &Arc<Signed<KeyRing>>,
        verifier: &Verifier,
    ) -> Result<Option<Lab>, MembershipError> {
        let lab = self.require_lab(&ring.lab)?;
        if ring.root_key != lab.get_current_list().get_root_key() {
            return Ok(None);
        }
        merge_signed_ring(lab, ring, verifier)
    }

    fn merge_incarnation(
        &self,
        notice: &Signed<Incarnation>,
        verifier: &Verifier,
    ) -> Result<Option<Lab>, MembershipError> {
        let node = notice.member.node;
        if !self.is_known_node(&node) {
            return Err(VerifyError::UnknownSigner(node).into());
        }
        if notice.member.incarnation <= self.get_member(&node).incarnation {
            return Ok(None);
        }
        verifier.verify(&node.key, notice)?;
        let mut lab = self.require_lab(&node.lab)?.clone();
        lab.incarnations.insert(node.key, notice.clone());
        Ok(Some(lab))
    }

    pub(super) fn require_lab(&self, id: &LabId) -> Result<&Lab, MembershipError> {
        self.get_lab(id).ok_or(MembershipError::UnknownLab(*id))
    }
}

/// The caller has checked that `ring.root_key` may sign the key ring of `lab`.
fn merge_signed_ring(
    lab: &Lab,
    ring: &Arc<Signed<KeyRing>>,
    verifier: &Verifier,
) -> Result<Option<Lab>, MembershipError> {
    if lab.key_rings.iter().any(|known| known == ring) {
        return Ok(None);
    }
    verifier.verify(&ring.root_key, ring)?;
    let key_rings = lab.key_rings.merge_ring(ring)?;
    Ok((key_rings != lab.key_rings).then(|| {
        let mut merged = lab.clone();
        merged.key_rings = key_rings;
        merged
    }))
}

/// Consumes all of `results`. Returns the first error, or else whether any result is true.
fn combine_results(
    results: impl Iterator<Item = Result<bool, MembershipError>>,
) -> Result<bool, MembershipError> {
    Vec::from_iter(results).into_iter().try_fold(false, |has_changed, result| Ok(result? || has_changed))
}

impl MembershipError {
    /// Checks each `(unit, actual, limit)`.
    pub(super) fn check_list_sizes(sizes: &[(&'static str, usize, usize)]) -> Result<(), Self> {
        let exceeded = sizes.iter().find(|(_, actual, limit)| actual > limit);
        exceeded.map_or(Ok(()), |&(unit, actual, limit)| Err(Self::ListTooLarge { unit, actual, limit }))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct LabDigest {
    has_admission: bool,
    has_removal: bool,
    erasure_period: Option<u64>,
    precedence: (u64, u64),
    list_hash: Option<Hash>,
    incarnation_hash: Option<Hash>,
    key_ring_hash: Option<Hash>,
}

impl LabDigest {
    fn new(lab: &Lab) -> Self {
        let members: Vec<_> = lab.incarnations.values().map(|notice| notice.member).collect();
        Self {
            has_admission: lab.admission.is_some(),
            has_removal: lab.is_removed(),
            erasure_period: lab.get_erasure_period(),
            precedence: lab.lists.first().map(|list| list.get_precedence()).unwrap_or_default(),
            list_hash: (!lab.lists.is_empty()).then_some(lab.list_hash),
            incarnation_hash: (!members.is_empty()).then(|| hash_object("jesper.incarnations", &members)),
            key_ring_hash: lab.key_rings.compute_hash(),
        }
    }
}
