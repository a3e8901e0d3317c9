//! The certificates of level 6. The sponsors' signatures alone change nothing.
//!
//! A node signs a [`Vote`] if the decision meets its conditions and no other decision has the node's vote for that
//! position. A node that sees the votes of a quorum of labs signs a [`Confirmation`]. The quorum changes with the labs'
//! node lists, so a later verifier checks the confirmations instead of the votes: of two labs, one is honest.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Decision, Membership, MembershipError, NO_POOL, NodeList, NodeProof, SponsorSignatures};
use crate::{
    Hash, LabId, Level, NodeId, PoolId, PublicKey, SecretKey, Signable, Signature, Signed, Verifier,
    VerifyError, hash_object,
};

/// From this level on, a decision takes effect only as a [`ConfirmedProposal`].
pub const PROPOSAL_LEVEL: Level = 6;
pub const MIN_CONFIRMATION_COUNT: usize = 2;
/// The further confirmations keep a certificate acceptable if a confirming node is retired during the publication.
pub const MAX_CONFIRMATION_COUNT: usize = 5;

/// What sponsors sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub decision: Decision,
    /// For an admission, the applicant's signature on its node list.
    pub application: Option<Signature>,
    /// Only the certificate's file holds its secret, so a node that has seen a request cannot publish the proposal.
    pub publication_key: PublicKey,
    /// If set, the proposal is valid only at this [`Membership::compute_decision_hash`]. It then overrides the
    /// reservation of another decision, and the removal of a member needs no votes.
    pub forced_base: Option<Hash>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SponsoredProposal {
    pub signatures: SponsorSignatures,
    pub proposal: Proposal,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConfirmedProposal {
    pub sponsored: SponsoredProposal,
    #[borsh(deserialize_with = "crate::decode_bounded_list::<MAX_CONFIRMATION_COUNT, Confirmation, _>")]
    pub confirmations: Vec<Confirmation>,
}

/// A node's statement that a proposal may follow the decisions with the hash `base`.
#[derive(BorshSerialize)]
pub struct Vote {
    pub proposal_id: Hash,
    pub base: Hash,
}

/// A node's statement that a proposal has met its conditions and has the votes of a quorum.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Confirmation {
    pub node: NodeId,
    /// `None` if the node entered the pool with its lab.
    pub proof: Option<NodeProof>,
    pub signature: Signature,
}

/// The id of the confirmed proposal.
#[derive(BorshSerialize)]
struct ConfirmationPayload(Hash);

/// The lab that may publish the proposal of the signing key.
#[derive(BorshSerialize)]
struct PublisherPayload(LabId);

impl Signable for Proposal {
    const DOMAIN: &'static str = "jesper.proposal";
}

impl Signable for Vote {
    const DOMAIN: &'static str = "jesper.proposal-vote";
}

impl Signable for ConfirmationPayload {
    const DOMAIN: &'static str = "jesper.proposal-confirmation";
}

impl Signable for PublisherPayload {
    const DOMAIN: &'static str = "jesper.proposal-publisher";
}

impl Proposal {
    pub fn compute_id(&self) -> Hash {
        hash_object(Self::DOMAIN, self)
    }

    /// Verifies the result of [`authorize_publisher`] for `lab`.
    pub fn verify_publisher(
        &self,
        lab: LabId,
        signature: &Signature,
        verifier: &Verifier,
    ) -> Result<(), VerifyError> {
        verifier.verify_detached(&self.publication_key, &PublisherPayload(lab), signature)
    }
}

/// Returns the signature with which `lab` publishes the proposal of `publication_key`.
pub fn authorize_publisher(pool: &PoolId, publication_key: &SecretKey, lab: LabId) -> Signature {
    publication_key.sign(pool, PublisherPayload(lab)).signature
}

/// Fails if `decision` admits a node list that the applicant's root key has not signed with `application`.
pub fn verify_application(
    decision: &Decision,
    application: Option<&Signature>,
) -> Result<(), MembershipError> {
    let Some(admission) = decision.get_admission() else { return Ok(()) };
    let create_error = || MembershipError::UnsignedApplication(admission.lab.name.clone());
    admission.lab.validate()?;
    let list: Signed<NodeList> =
        Signed { payload: admission.lab.clone(), signature: application.ok_or_else(create_error)?.clone() };
    list.verify(&Verifier::new(NO_POOL)).map_err(|error| match error {
        MembershipError::Verification(_) => create_error(),
        error => error,
    })
}

impl Membership {
    /// Identifies the admissions, removals and amendments that this membership holds.
    pub fn compute_decision_hash(&self) -> Hash {
        let labs = BTreeMap::from_iter(self.list_all_labs().map(|lab| (lab.id, lab.is_removed())));
        hash_object("jesper.decisions", &(labs, self.settings()))
    }

    /// Fails unless the sponsors' current root keys have signed `sponsored`, and it can be the next decision.
    pub fn check_proposal(
        &self,
        sponsored: &SponsoredProposal,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        let SponsoredProposal { signatures, proposal } = sponsored;
        if self.get_active_level() < PROPOSAL_LEVEL {
            return Err(MembershipError::InactiveLevel(PROPOSAL_LEVEL));
        }
        self.require_sponsors(signatures, proposal, verifier)?;
        if self.count_current_sponsors(signatures, proposal, verifier) < self.sponsor_count() {
            return Err(MembershipError::ReplacedSponsorKey);
        }
        verify_application(&proposal.decision, proposal.application.as_ref())?;
        self.check_conditions(&proposal.decision)?;
        match proposal.forced_base {
            Some(base) if base != self.compute_decision_hash() => Err(MembershipError::OutdatedForcedBase),
            _ => Ok(()),
        }
    }

    pub fn needs_votes(&self, proposal: &Proposal) -> bool {
        proposal.forced_base.is_none() || !self.removes_member(&proposal.decision)
    }

    /// Fails unless `votes` has a quorum's valid votes for `proposal` as the next decision of this membership.
    pub fn verify_votes(
        &self,
        proposal: &Proposal,
        votes: &BTreeMap<NodeId, Signature>,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        let vote = Vote { proposal_id: proposal.compute_id(), base: self.compute_decision_hash() };
        let has_voted = |node: &NodeId| {
            votes
                .get(node)
                .is_some_and(|signature| verifier.verify_detached(&node.key, &vote, signature).is_ok())
        };
        let voters = self.list_labs().flat_map(|lab| lab.list_directory_nodes()).filter(has_voted).collect();
        let (actual, required) = (self.count_voting_labs(&voters), self.compute_lab_quorum());
        if actual < required { Err(MembershipError::MissingVotes { actual, required }) } else { Ok(()) }
    }

    /// `node_key` is the secret key of `node`.
    pub fn sign_confirmation(&self, proposal: &Proposal, node: NodeId, node_key: &SecretKey) -> Confirmation {
        let signature = node_key.sign(&self.pool_id(), ConfirmationPayload(proposal.compute_id())).signature;
        Confirmation { node, proof: self.prove_node(&node), signature }
    }

    /// Accepts any past or present node of a member, so that all memberships judge a confirmation alike.
    pub fn verify_confirmation(
        &self,
        proposal: &Proposal,
        Confirmation { node, proof, signature }: &Confirmation,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        self.require_lab(&node.lab)?;
        match proof {
            Some(proof) => proof.verify(node, verifier)?,
            None if self.is_first_node(node) => {}
            None => return Err(VerifyError::UnknownSigner(*node).into()),
        }
        Ok(verifier.verify_detached(&node.key, &ConfirmationPayload(proposal.compute_id()), signature)?)
    }

    /// Verifies everything that stays true of `confirmed` through later changes of the membership.
    pub(super) fn verify_confirmed_proposal(
        &self,
        confirmed: &ConfirmedProposal,
        verifier: &Verifier,
    ) -> Result<(), MembershipError> {
        let SponsoredProposal { signatures, proposal } = &confirmed.sponsored;
        let actual = count_labs(confirmed.confirmations.iter());
        if actual < MIN_CONFIRMATION_COUNT {
            return Err(MembershipError::MissingConfirmations(actual));
        }
        self.require_sponsors(signatures, proposal, verifier)?;
        for confirmation in &confirmed.confirmations {
            self.verify_confirmation(proposal, confirmation, verifier)?;
        }
        verify_application(&proposal.decision, proposal.application.as_ref())
    }

    /// Returns whether enough of the verified confirmations are by nodes that this membership does not know to be
    /// retired, or to be listed only under a replaced root key.
    pub(super) fn has_current_confirmations(&self, confirmed: &ConfirmedProposal) -> bool {
        let is_current = |Confirmation { node, proof, .. }: &&Confirmation| {
            let Some(lab) = self.get_lab(&node.lab) else { return true };
            let list = lab.get_current_list();
            let has_current_root = |proof: &NodeProof| proof.rotations.starts_with(&list.rotations);
            match lab.get_node(&node.key) {
                Some(entry) => !entry.is_retired(),
                None => !lab.is_removed() && proof.as_ref().is_some_and(has_current_root),
            }
        };
        count_labs(confirmed.confirmations.iter().filter(is_current)) >= MIN_CONFIRMATION_COUNT
    }
}

fn count_labs<'a>(confirmations: impl Iterator<Item = &'a Confirmation>) -> usize {
    BTreeSet::from_iter(confirmations.map(|confirmation| confirmation.node.lab)).len()
}
