//! The conditions of the sponsors' decisions, and the application of their certificates.

use std::sync::Arc;

use super::{
    Admission, ConfirmedProposal, Decision, Lab, MAX_WEIGHT_CAP, MIN_LAB_COUNT, Membership, MembershipError,
    MembershipUpdate, PROPOSAL_LEVEL, SponsorCertificate, SponsorSignatures, validate_name,
};
use crate::{LabId, PublicKey, Signable, Signature, Verifier, VerifyError};

/// With more, a new lab's first shard continues only after a possible loss.
const MAX_LOST_FIRST_REPLICAS: usize = 2;

/// A decision with the proof by which it takes effect.
#[derive(Clone, Debug)]
pub(super) enum PoolCertificate {
    Level5(Arc<SponsorCertificate>),
    Level6(Arc<ConfirmedProposal>),
}

impl PoolCertificate {
    pub fn get_decision(&self) -> &Decision {
        match self {
            Self::Level5(certificate) => &certificate.decision,
            Self::Level6(confirmed) => &confirmed.sponsored.proposal.decision,
        }
    }

    pub fn to_update(&self) -> MembershipUpdate {
        match self.clone() {
            Self::Level5(certificate) => MembershipUpdate::Certificate(certificate),
            Self::Level6(confirmed) => MembershipUpdate::ConfirmedProposal(confirmed),
        }
    }
}

impl Membership {
    /// Fails unless `decision` can be the next one. Sponsors, publishers and voting nodes all check this.
    pub fn check_conditions(&self, decision: &Decision) -> Result<(), MembershipError> {
        match decision {
            Decision::Admit(admission)
            | Decision::AdmitInSite { admission, .. }
            | Decision::AdmitWithIncarnations { admission, .. } => self.check_admission(admission, decision),
            Decision::Remove(id) | Decision::RemoveAndErase { lab: id, .. } => {
                let lab = self.require_lab(id)?;
                if !lab.is_removed() {
                    return self.check_remaining_labs(id, |lab| lab.weight > 0);
                }
                match lab.get_erasure_period() {
                    period if decision.get_erasure_period() > period => Ok(()),
                    period_seconds => {
                        Err(MembershipError::AlreadyRemoved { name: lab.name.clone(), period_seconds })
                    }
                }
            }
            Decision::Amend(amendment) => self.check_next_amendment(amendment),
            Decision::Activate(level) if *level > self.get_active_level() => Ok(()),
            Decision::Activate(_) => Err(MembershipError::AlreadyActive(self.get_active_level())),
        }
    }

    /// Returns whether `decision` removes a lab that is not yet removed.
    pub fn removes_member(&self, decision: &Decision) -> bool {
        decision.get_removed_lab().and_then(|id| self.get_lab(&id)).is_some_and(|lab| !lab.is_removed())
    }

    /// Returns false for an activation and for the erasure period of a removed lab. The highest of those applies, so
    /// they have no position among the decisions, and do not raise [`Self::count_certificates`].
    pub fn needs_position(&self, decision: &Decision) -> bool {
        !matches!(decision, Decision::Activate(_))
            && (decision.get_removed_lab().is_none() || self.removes_member(decision))
    }

    /// Returns the certificate of `decision`, if that is in effect and no later one has replaced it.
    pub fn find_certificate(&self, decision: &Decision) -> Option<MembershipUpdate> {
        let lab_certificates = self.list_all_labs().flat_map(|lab| [&lab.admission, &lab.removal]);
        let mut certificates = lab_certificates.chain([&self.amendment, &self.activation]).flatten();
        certificates
            .find(|certificate| certificate.get_decision() == decision)
            .map(PoolCertificate::to_update)
    }

    /// Verifies each of `signatures`, under any past or present root key of its sponsor.
    /// A published certificate therefore stays valid through later rotations and removals.
    pub fn verify_sponsors(
        &self,
        signatures: &SponsorSignatures,
        payload: &impl Signable,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        for (sponsor, signature) in signatures {
            let mut root_keys = self.require_lab(sponsor)?.get_current_list().list_root_keys();
            if !root_keys.any(|key| verifier.verify_detached(&key, payload, signature).is_ok()) {
                return Err(VerifyError::InvalidSignature("sponsor certificate").into());
            }
        }
        Ok(())
    }

    /// Returns the number of sponsors whose present root key has signed `payload`.
    pub fn count_current_sponsors(
        &self,
        signatures: &SponsorSignatures,
        payload: &impl Signable,
        verifier: &Verifier,
    ) -> usize {
        let is_current = |(sponsor, signature): &(&LabId, &Signature)| {
            self.get_lab(sponsor).is_some_and(|lab| {
                verifier.verify_detached(&lab.get_current_list().get_root_key(), payload, signature).is_ok()
            })
        };
        signatures.iter().filter(is_current).count()
    }

    /// Fails if this membership lacks the verified certificate `update`, although it holds a change that cannot precede
    /// that certificate: the replacement of a key that it needs, or the end of its format.
    pub fn check_certificate_keys(
        &self,
        update: &MembershipUpdate,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        let sponsor_count = match update {
            MembershipUpdate::Certificate(_) if self.get_active_level() >= PROPOSAL_LEVEL => {
                return Err(MembershipError::UnconfirmedCertificate);
            }
            MembershipUpdate::Certificate(certificate) => {
                self.count_unreplaced_sponsors(&certificate.signatures, &certificate.decision, verifier)
            }
            MembershipUpdate::ConfirmedProposal(confirmed) if !self.has_current_confirmations(confirmed) => {
                return Err(MembershipError::RetiredConfirmations);
            }
            MembershipUpdate::ConfirmedProposal(confirmed) => {
                let sponsored = &confirmed.sponsored;
                self.count_unreplaced_sponsors(&sponsored.signatures, &sponsored.proposal, verifier)
            }
            _ => return Ok(()),
        };
        if sponsor_count < self.sponsor_count() { Err(MembershipError::ReplacedSponsorKey) } else { Ok(()) }
    }

    pub(super) fn require_sponsors(
        &self,
        signatures: &SponsorSignatures,
        payload: &impl Signable,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        let (actual, required) = (signatures.len(), self.sponsor_count());
        if actual < required {
            return Err(MembershipError::MissingSponsors { actual, required });
        }
        self.verify_sponsors(signatures, payload, verifier)
    }

    /// Certificates can arrive in any order, so this checks only the conditions that hold in each of them, given that
    /// admissions precede removals. The confirming nodes have checked the others.
    pub(super) fn apply_certificate(
        &mut self,
        certificate: PoolCertificate,
        verifier: &Verifier,
    ) -> Result<bool, MembershipError> {
        let decision = certificate.get_decision();
        match &certificate {
            PoolCertificate::Level5(_) if self.founding_level >= PROPOSAL_LEVEL => {
                return Err(MembershipError::UnconfirmedCertificate);
            }
            PoolCertificate::Level5(signed) => {
                self.require_sponsors(&signed.signatures, decision, verifier)?
            }
            PoolCertificate::Level6(confirmed) => {
                self.verify_confirmed_proposal(confirmed, verifier)?;
                match (decision.get_admission(), decision.get_removed_lab()) {
                    (Some(admission), _) if self.get_lab(&admission.lab.compute_lab_id()).is_none() => {
                        self.check_applicant(&admission.lab, decision.get_site())?
                    }
                    (_, Some(id)) if self.removes_member(decision) => {
                        self.check_remaining_labs(&id, |_| true)?
                    }
                    _ => {}
                }
            }
        }
        let changed_lab = match decision {
            Decision::Admit(admission)
            | Decision::AdmitInSite { admission, .. }
            | Decision::AdmitWithIncarnations { admission, .. } => {
                let site = decision.get_site();
                site.map_or(Ok(()), |site| validate_name("site", site))?;
                admission.lab.validate()?;
                let lab = Lab::new(admission, site, Some(certificate.clone()));
                match self.get_lab(&lab.id).map(|known| &known.admission) {
                    Some(Some(known)) if known.get_decision() == decision => Ok(None),
                    Some(_) => Err(MembershipError::AlreadyAdmitted(lab.name)),
                    None if lab.first_descriptor.has_distinct_labs() => Ok(Some(lab)),
                    None => Err(MembershipError::InvalidFirstReplicas(lab.name)),
                }
            }
            Decision::Remove(id) | Decision::RemoveAndErase { lab: id, .. } => {
                let period = decision.get_erasure_period();
                let is_new = |lab: &&Lab| !lab.is_removed() || period > lab.get_erasure_period();
                Ok(Some(self.require_lab(id)?).filter(is_new).cloned().map(|mut lab| {
                    lab.removal = Some(certificate.clone());
                    lab.rebuild_nodes();
                    lab
                }))
            }
            Decision::Amend(amendment) => {
                amendment.validate()?;
                let is_higher = amendment.compute_rank() > self.settings().compute_rank();
                return Ok(is_higher.then(|| self.store_amendment(amendment, &certificate)).is_some());
            }
            Decision::Activate(level) => {
                let is_higher = *level > self.get_active_level();
                return Ok(is_higher.then(|| self.store_activation(&certificate)).is_some());
            }
        }?;
        Ok(changed_lab.map(|lab| self.store_lab(lab)).is_some())
    }

    /// Counts the signatures that are not by a root key whose replacement this membership holds.
    fn count_unreplaced_sponsors(
        &self,
        signatures: &SponsorSignatures,
        payload: &impl Signable,
        verifier: &Verifier,
    ) -> usize {
        let is_replaced = |(sponsor, signature): &(&LabId, &Signature)| {
            let Some(list) = self.get_lab(sponsor).map(Lab::get_current_list) else { return false };
            let has_signed = |key: PublicKey| verifier.verify_detached(&key, payload, signature).is_ok();
            list.list_root_keys().filter(|key| *key != list.get_root_key()).any(has_signed)
        };
        signatures.len() - signatures.iter().filter(is_replaced).count()
    }

    fn check_remaining_labs(
        &self,
        removed: &LabId,
        is_counted: fn(&Lab) -> bool,
    ) -> Result<(), MembershipError> {
        match self.list_labs().filter(|lab| lab.id != *removed && is_counted(lab)).count() {
            MIN_LAB_COUNT.. => Ok(()),
            remaining_count => Err(MembershipError::TooFewRemainingLabs(remaining_count)),
        }
    }

    /// Another placement of the first replicas than the present one is harmless.
    fn check_admission(&self, admission: &Admission, decision: &Decision) -> Result<(), MembershipError> {
        let name = admission.lab.name.clone();
        let known = self.get_lab(&admission.lab.compute_lab_id());
        if known.is_some_and(|lab| !lab.is_founder() && lab.name == name) {
            return Err(MembershipError::AlreadyAdmitted(name));
        }
        self.check_applicant(&admission.lab, decision.get_site())?;
        if !(1..=MAX_WEIGHT_CAP).contains(&admission.weight_cap) {
            let reason =
                format!("weight_cap is {}, outside the range 1..={MAX_WEIGHT_CAP}", admission.weight_cap);
            return Err(MembershipError::InvalidSettings(reason));
        }
        let descriptor = admission.build_first_descriptor(decision.get_incarnations());
        if !descriptor.has_distinct_labs()
            || !admission.first_replicas.iter().all(|node| self.is_known_node(node))
        {
            return Err(MembershipError::InvalidFirstReplicas(name));
        }
        let lost_replicas = descriptor.replicas.iter().filter(|replica| {
            self.is_retired(&replica.node) || self.get_member(&replica.node).incarnation > replica.incarnation
        });
        match lost_replicas.count() {
            0..=MAX_LOST_FIRST_REPLICAS => Ok(()),
            lost_count => Err(MembershipError::LostFirstReplicas { name, lost_count }),
        }
    }
}
