//! P5: a fork yields evidence everywhere. No evidence ever names an honest lab.

use jesper_protocol::Core;

use super::{CheckResult, ensure};
use crate::{
    config::Threat,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

const EVIDENCE_TIMEOUT: u64 = 30 * SECOND;

impl Simulation {
    /// Runs until every running node holds evidence of a fork.
    pub fn check_fork_evidence(&mut self) -> CheckResult {
        let deadline = self.scheduler.now + EVIDENCE_TIMEOUT;
        let lacks_evidence =
            |core: &Core| core.list_evidence().all(|(evidence, _)| evidence.as_fork().is_none());
        loop {
            let Some((index, _)) = self.list_cores().find(|(_, core)| lacks_evidence(core)) else {
                return Ok(());
            };
            ensure!(
                self.scheduler.now < deadline,
                ForkEvidence,
                "Node({index}) has no evidence 30 s after the fork"
            );
            self.run_for(100 * MILLISECOND)?;
        }
    }

    /// Checks that all stored evidence verifies offline and names a lab that lied.
    pub fn check_convictions(&self) -> CheckResult {
        let offender = match self.config.threat {
            Threat::LyingLab(lab) => Some(self.pool.labs[lab].id),
            Threat::LyingOwner => Some(self.pool.labs[0].id),
            _ => None,
        };
        for (index, core) in self.list_cores() {
            for (evidence, _) in core.list_evidence() {
                ensure!(
                    Some(evidence.offender()) == offender,
                    NoFalseConviction,
                    "Node({index}) holds {evidence:?}"
                );
                ensure!(
                    evidence.verify(&self.membership, &self.verifier).is_ok(),
                    ForkEvidence,
                    "Node({index}) holds invalid evidence"
                );
            }
        }
        Ok(())
    }
}
