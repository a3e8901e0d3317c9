//! Publishes a certificate that has its sponsors' signatures.
//!
//! Every check precedes the first request that carries the certificate. From level 6 on, the nodes repeat the checks
//! when they vote, apart from those that `--force` overrides.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use jesper_admin::CertificateFile;
use jesper_client::{ProposalRequest, Publisher, RecordClient, ReservationOutcome};
use jesper_types::wire::{LockAction, ProposalStep, VersionClaim};
use jesper_types::{Decision, LabId, Membership, MembershipUpdate};

use super::membership_lock::MembershipLock;
use super::node_drain::count_shards_dependent_on_lab;
use super::pool_activation::check_activation;
use super::publication::{require_lab_count, require_quorum};
use crate::context::Context;

/// Nodes refuse a reservation until gossip has brought them the previous certificate.
const MAX_RESERVATION_ATTEMPTS: usize = 5;
const RESERVATION_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Overrides {
    /// Remove a lab even if that can lose other labs' saved writes, activate a level that nodes lack, replace a root key while other labs are down, publish users that 0.1.0 can have revoked, or ignore a lock after 60 s
    #[arg(long)]
    pub force: bool,
    /// Remove a lab although most labs are destroyed, if `pool remove` had this flag too; labs that are only down can hold a conflicting certificate. For a lab.toml, state that the nodes which it retires are switched off
    #[arg(long)]
    pub without_quorum: bool,
}

/// Returns the pool's membership, which continues `known`, with the decision of `file`.
pub async fn publish_certificate(
    context: &Context,
    client: &RecordClient,
    mut publisher: Publisher,
    mut known: Membership,
    file: &CertificateFile,
    overrides: Overrides,
) -> Result<Membership> {
    let (decision, request) = (&file.certificate.decision, file.create_request(client.lab()));
    let level_5_update = MembershipUpdate::Certificate(Arc::new(file.certificate.clone()));
    let skips_quorum = overrides.without_quorum
        && decision.get_removed_lab().is_some()
        && (request.is_none() || file.forced_base.is_some());
    let lock_action = match &request {
        Some(request) => request.create_action(ProposalStep::Lock),
        None => LockAction::AcquireForUpdate(level_5_update.clone()),
    };
    let mut lock = MembershipLock::for_action(lock_action, overrides.force);
    let (mut checked_labs, mut attempt_count) = (None, 0);
    let update = loop {
        if checked_labs.is_some() && known.needs_position(decision) {
            publisher = lock.acquire(publisher).await?;
        }
        let survey = publisher.query_lab_membership(&known, false).await?;
        known = survey.membership.clone();
        publisher = publisher.with_voters(&known);
        if !skips_quorum {
            require_lab_count(survey.count_responding_labs(), known.compute_lab_quorum(), "respond").context(
                "cannot exclude another admission or removal, or an amendment; if the other labs are destroyed, remove them with --without-quorum at both `jesper pool remove` and `jesper pool publish`",
            )?;
        }
        // Repeating a publication succeeds.
        if let Some(update) = known.find_certificate(decision) {
            break update;
        }
        file.check_conditions(&known)?;
        match &request {
            Some(request) => known.check_proposal(&request.proposal, client.verifier())?,
            None => {
                known.clone().apply_update(&level_5_update, client.verifier())?;
                known.check_new_update(&level_5_update, client.verifier())?;
            }
        }
        // These checks can outlast the lock's lease.
        let labs = Some(BTreeSet::from_iter(known.list_labs().map(|lab| lab.id)));
        if checked_labs != labs {
            match (decision, decision.get_removed_lab()) {
                (Decision::Activate(level), _) => {
                    check_activation(context, &known, *level, overrides.force).await?
                }
                (_, Some(id)) if known.removes_member(decision) && !overrides.force => {
                    check_remaining_copies(client, id).await?
                }
                _ => {}
            }
            checked_labs = labs;
            continue;
        }
        let (outcome, update) = match &request {
            Some(request) => confirm_proposal(&publisher, &known, request).await,
            None if overrides.without_quorum || !known.needs_position(decision) => break level_5_update,
            None => {
                let claim = VersionClaim::Signed(level_5_update.clone());
                (
                    publisher.reserve_version(known.count_certificates(), claim).await,
                    Some(level_5_update.clone()),
                )
            }
        };
        attempt_count += 1;
        if outcome.has_quorum() || !outcome.is_outdated || attempt_count == MAX_RESERVATION_ATTEMPTS {
            require_quorum(&outcome, "reserve the certificate").context(match outcome.conflicts.is_empty() {
                true => "nothing was published",
                false => "nothing was published; if the publication of another certificate was interrupted, repeat that first, or if that fails too, propose this one again and add --without-quorum to the proposal and its publication, while all nodes are up",
            })?;
            break update.expect("a quorum has produced the certificate");
        }
        tokio::time::sleep(RESERVATION_RETRY_DELAY).await;
    };
    let is_reserved = request.is_some() || !overrides.without_quorum && known.needs_position(decision);
    let mut voters = known.clone();
    known.apply_update(&update, client.verifier())?;
    // The nodes of a removed lab stop, and those of an admitted one are not running yet.
    if decision.get_removed_lab().is_some() {
        voters = known.clone();
    }
    let publisher = publisher.with_voters(&voters);
    if skips_quorum {
        publisher.publish_updates(vec![update]).await?;
    } else if is_reserved {
        let mut outcome = publisher.publish_reserved_updates(vec![update]).await;
        // A node that has already received the removal by gossip denies this client's request.
        if decision.get_removed_lab() == Some(client.lab()) {
            outcome.quorum = 1;
        }
        require_quorum(&outcome, "hold the certificate")?;
    } else {
        let lab_count = publisher.publish_updates(vec![update]).await?;
        require_lab_count(lab_count, voters.compute_lab_quorum(), "hold the certificate")?;
    }
    Ok(known)
}

/// Returns the outcome of the last step that has run, and the certificate if that is the confirmation.
async fn confirm_proposal(
    publisher: &Publisher,
    known: &Membership,
    request: &ProposalRequest,
) -> (ReservationOutcome, Option<MembershipUpdate>) {
    let mut votes = Default::default();
    if known.needs_votes(&request.proposal.proposal) {
        let outcome;
        (outcome, votes) = publisher.collect_votes(request).await;
        if !outcome.has_quorum() {
            return (outcome, None);
        }
    }
    let (outcome, update) = publisher.collect_confirmations(request, votes).await;
    (outcome, Some(update))
}

/// A removed lab's copies are lost to the pool, so its removal must wait for the repair of earlier losses.
async fn check_remaining_copies(client: &RecordClient, lab: LabId) -> Result<()> {
    let shard_count = count_shards_dependent_on_lab(client, lab).await?;
    ensure!(
        shard_count == 0,
        "this removal would leave {shard_count} shards with fewer than three copies; wait until `jesper status` shows their repair, or risk their saved writes with `jesper pool publish --force`"
    );
    Ok(())
}
