//! P5: a fork yields evidence everywhere. No evidence ever names an honest lab.

use jesper_protocol::Core;
use jesper_types::{Head, Term};

use super::{CheckResult, Statements, ensure};
use crate::{
    config::Threat,
    scheduler::{MILLISECOND, SECOND},
    simulation::Simulation,
};

const EVIDENCE_TIMEOUT: u64 = 30 * SECOND;

impl Simulation {
    /// If running nodes of honest labs hold both heads of a fork, heals all faults and requires evidence.
    pub fn check_stored_forks(&mut self) -> CheckResult {
        let Statements { commits, injected_heads, .. } = &self.statements;
        let is_stored = |head: &Head| {
            // Healing restarts a node with a failing disk, which can lose the head.
            self.list_cores()
                .filter(|(index, _)| self.nodes[*index].lab != 0 && !self.nodes[*index].has_failing_disk)
                .any(|(_, core)| {
                    core.ledger().get_head_hash(&head.shard, head.counter.sequence)
                        == Some(head.compute_hash())
                })
        };
        let is_forked = |head: &&Head| {
            let original = commits.get(&(head.counter, head.shard)).map(|commit| &commit.head.payload);
            let mut others = injected_heads.iter().chain(original).filter(|other| other != head);
            others.any(|other| (other.shard, other.counter) == (head.shard, head.counter) && is_stored(other))
                && is_stored(head)
        };
        let Some(term) = injected_heads.iter().find(is_forked).map(|head| head.counter.term) else {
            return Ok(());
        };
        self.statements.injected_heads.retain(|head| head.counter.term != term);
        self.heal_faults()?;
        self.check_fork_evidence(term)
    }

    /// Runs until every running node holds evidence of a fork in `term`.
    pub fn check_fork_evidence(&mut self, term: Term) -> CheckResult {
        self.trace_event(|| format!("require evidence of the fork in {term:?}"));
        self.statistics.increment("forks with evidence on every node");
        let deadline = self.scheduler.now + EVIDENCE_TIMEOUT;
        let lacks_evidence = |core: &Core| {
            core.list_evidence()
                .all(|(evidence, _)| evidence.as_fork().is_none_or(|fork| fork.term() != term))
        };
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
