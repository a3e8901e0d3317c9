//! Votes for the sponsors' proposals, and confirms those that have the votes of a quorum.
//!
//! Two quorums of labs share an honest one, whose reservation excludes a second decision at the same position. Each
//! decision has therefore met its conditions in the state that all earlier decisions have produced.

use jesper_types::fault_injection::{Rule, is_enforced};
use jesper_types::wire::{ProposalStep, Refusal, Response, VersionReservation};
use jesper_types::{
    Decision, Hash, Proposal, Signature, SponsoredProposal, Vote, get_own_level, hash_object,
};

use super::LockHolder;
use crate::core::{Core, deferred_input::estimate_verification_us, removed_labs::vote_for_erasure_period};
use crate::gossip_message::{LockScope, StoredReservation};
use crate::reservation_table::Claim;

impl Core {
    /// The caller sends the response once the ledger is durable.
    pub(super) fn handle_proposal(
        &mut self,
        holder: LockHolder,
        sponsored: &SponsoredProposal,
        authorization: &Signature,
        step: ProposalStep,
    ) -> Result<Response, Refusal> {
        let (context, proposal) = (&mut self.context, &sponsored.proposal);
        context.budgets.work_shares.add_work(estimate_verification_us(&[(sponsored, &step)]));
        let (membership, verifier) = (&context.membership, &context.verifier);
        proposal.verify_publisher(holder.lab, authorization, verifier).map_err(refuse_as_invalid)?;
        if let ProposalStep::Vote { base } | ProposalStep::Confirm { base, .. } = step
            && base != membership.compute_decision_hash()
        {
            return Ok(Response::LockConflict);
        }
        membership.check_proposal(sponsored, verifier).map_err(refuse_as_invalid)?;
        match step {
            ProposalStep::Lock => {
                let is_acquired =
                    self.membership_locks.acquire_lock(LockScope::Pool, holder, context.now, false);
                Ok(if is_acquired { Response::Done } else { Response::LockConflict })
            }
            ProposalStep::Vote { base } => self.sign_vote(proposal, base),
            ProposalStep::Confirm { votes, .. } => {
                if membership.needs_votes(proposal) && is_enforced(Rule::VerifyProposalVotes) {
                    membership.verify_votes(proposal, &votes, verifier).map_err(refuse_as_invalid)?;
                }
                let confirmation = membership.sign_confirmation(proposal, context.me.node, &context.key);
                Ok(Response::Confirmation(confirmation.into()))
            }
        }
    }

    fn sign_vote(&mut self, proposal: &Proposal, base: Hash) -> Result<Response, Refusal> {
        self.require_recovered_reservations()?;
        let (context, decision) = (&mut self.context, &proposal.decision);
        if matches!(decision, Decision::Activate(level) if *level > get_own_level()) {
            return Err(Refusal::Invalid(format!("the node has level {}", get_own_level())));
        }
        if context.membership.needs_position(decision) {
            let (version, holder) =
                (context.membership.count_certificates() + 1, hash_object("jesper.update", decision));
            let reservation = VersionReservation { version, holder, root_keys: Vec::new() };
            let claim =
                Claim { scope: LockScope::Pool, reservation, is_signed: true, discards_rotation: false };
            if let Some(granted) =
                claim.find_conflict(context, false).filter(|_| proposal.forced_base.is_none())
            {
                return Ok(Response::VersionReserved(granted));
            }
            StoredReservation { reservation: claim.reservation, root_key: None }.save(context, claim.scope);
        } else if let Decision::RemoveAndErase { lab, period_seconds } = decision {
            vote_for_erasure_period(context, lab, *period_seconds)?;
        }
        let vote = Vote { proposal_id: proposal.compute_id(), base };
        Ok(Response::Vote(context.key.sign(&context.membership.pool_id(), vote).signature))
    }
}

fn refuse_as_invalid(error: impl ToString) -> Refusal {
    Refusal::Invalid(error.to_string())
}
