//! The file that sponsors sign in turn. Any member that holds it with enough signatures can publish it.

use std::path::Path;
use std::sync::Arc;

use jesper_client::ProposalRequest;
use jesper_types::{
    ConfigError, Decision, FileMode, Hash, LabId, Membership, MembershipError, PROPOSAL_LEVEL, PoolId,
    Proposal, SecretKey, Signature, SponsorCertificate, SponsoredProposal, Verifier, authorize_publisher,
    hex_encoding, read_toml, verify_application, write_toml,
};
use serde::{Deserialize, Serialize};

use crate::public_files::check_pool;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFile {
    pub pool: PoolId,
    /// See [`Proposal::application`].
    #[serde(default, with = "hex_encoding", skip_serializing_if = "Option::is_none")]
    pub application: Option<Signature>,
    /// The seed of [`Proposal::publication_key`]. It is absent before level 6.
    #[serde(default, with = "hex_encoding", skip_serializing_if = "Option::is_none")]
    pub publication_seed: Option<[u8; 32]>,
    /// See [`Proposal::forced_base`].
    #[serde(default, with = "hex_encoding", skip_serializing_if = "Option::is_none")]
    pub forced_base: Option<Hash>,
    /// With `publication_seed`, its signatures cover the [`Proposal`] instead of the decision.
    pub certificate: SponsorCertificate,
}

impl CertificateFile {
    /// Returns an unsigned file for the active level of `membership`.
    pub fn new(membership: &Membership, decision: Decision) -> Self {
        let is_proposal = membership.get_active_level() >= PROPOSAL_LEVEL;
        Self {
            pool: membership.pool_id(),
            application: None,
            publication_seed: is_proposal.then(|| *SecretKey::generate().seed()),
            forced_base: None,
            certificate: SponsorCertificate::new(decision),
        }
    }

    /// Reads `path`, which must hold a certificate for `pool`.
    pub fn load(path: &Path, pool: PoolId) -> Result<Self, ConfigError> {
        let file: Self = read_toml(path)?;
        check_pool(path, file.pool, pool)?;
        Ok(file)
    }

    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        let comment = "Jesper sponsor certificate. Sign it with `jesper pool sign`. Any member can publish a complete one.";
        write_toml(path, comment, self, FileMode::Public)
    }

    /// Returns whether the sponsors of both files sign the same bytes.
    pub fn has_same_proposal(&self, other: &Self) -> bool {
        self.certificate.decision == other.certificate.decision
            && self.build_proposal() == other.build_proposal()
    }

    /// Fails unless the file has the format of the active level, and its decision can be the next one.
    pub fn check_conditions(&self, membership: &Membership) -> Result<(), MembershipError> {
        membership.check_conditions(&self.certificate.decision)?;
        // A sponsor that is offline can lack the activation, so a proposal needs no such check.
        if self.publication_seed.is_none() && membership.get_active_level() >= PROPOSAL_LEVEL {
            return Err(MembershipError::UnconfirmedCertificate);
        }
        verify_application(&self.certificate.decision, self.application.as_ref())
    }

    pub fn add_signature(&mut self, sponsor: LabId, root_key: &SecretKey) {
        match self.build_proposal() {
            Some(proposal) => {
                self.certificate.signatures.insert(sponsor, root_key.sign(&self.pool, proposal).signature);
            }
            None => self.certificate.add_signature(&self.pool, sponsor, root_key),
        }
    }

    /// Verifies the signatures that the file has, and returns the number of those by current root keys.
    pub fn verify_sponsors(&self, membership: &Membership) -> Result<usize, MembershipError> {
        let (SponsorCertificate { signatures, decision }, verifier) =
            (&self.certificate, Verifier::new(self.pool));
        Ok(match self.build_proposal() {
            Some(proposal) => {
                membership.verify_sponsors(signatures, &proposal, &verifier)?;
                membership.count_current_sponsors(signatures, &proposal, &verifier)
            }
            None => {
                membership.verify_sponsors(signatures, decision, &verifier)?;
                membership.count_current_sponsors(signatures, decision, &verifier)
            }
        })
    }

    /// Returns the request with which a key of `lab` publishes the file, or `None` for a certificate of level 5.
    pub fn create_request(&self, lab: LabId) -> Option<ProposalRequest> {
        let signatures = self.certificate.signatures.clone();
        Some(ProposalRequest {
            proposal: Arc::new(SponsoredProposal { signatures, proposal: self.build_proposal()? }),
            authorization: authorize_publisher(
                &self.pool,
                &SecretKey::from_seed(self.publication_seed?),
                lab,
            ),
        })
    }

    fn build_proposal(&self) -> Option<Proposal> {
        Some(Proposal {
            decision: self.certificate.decision.clone(),
            application: self.application.clone(),
            publication_key: SecretKey::from_seed(self.publication_seed?).public_key(),
            forced_base: self.forced_base,
        })
    }
}
