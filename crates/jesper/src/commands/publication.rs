//! Publishes a lab's signed node list and key ring under the reservation of its version, or a revocation without one.
//!
//! Nodes replace all key rings by the first one of a new root key, and cannot tell what it must contain. A rotation
//! is therefore published in two steps: the list alone, after which no node accepts a ring of the old key, and then
//! a ring that supersedes those that the nodes have kept.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result, bail, ensure};
use jesper_admin::LabFile;
use jesper_client::{LabSurvey, Publisher, RecordClient, ReservationOutcome};
use jesper_types::wire::VersionClaim;
use jesper_types::{Lab, Membership, MembershipError, NodeId, Verifier};

use super::membership_lock::MembershipLock;
use super::revocation::{check_grant_recipients, confirm_revocations};
use super::rotation_checks::check_rotation;
use crate::exit::ExitCode;

/// One attempt to publish `file`, which is not outdated by the membership `known`.
pub struct Publication<'a> {
    publisher: Publisher,
    file: &'a LabFile,
    known: &'a Membership,
    published: &'a Lab,
}

impl<'a> Publication<'a> {
    pub fn new(publisher: Publisher, file: &'a LabFile, known: &'a Membership) -> Result<Self> {
        let id = file.lab.compute_lab_id();
        let published = known.get_lab(&id).ok_or(MembershipError::UnknownLab(id))?;
        // A node that the file adds is not running yet, and one that it retires stops.
        let mut voters = known.clone();
        if file.lab.only_revokes(published.get_current_list()) {
            voters.apply_update(&file.to_list_update(), &Verifier::new(file.pool))?;
        }
        Ok(Self { publisher: publisher.with_voters(&voters), file, known, published })
    }

    /// Returns whether the file's key ring replaces those of an earlier root key.
    pub fn is_rotation(&self) -> bool {
        self.published.get_current_list().get_root_key() != self.file.lab.get_root_key()
            || self.published.has_replaced_key_ring()
    }

    /// Publishes the list of a rotation alone, and returns what the nodes hold afterwards.
    pub async fn publish_rotation(&self) -> Result<LabSurvey> {
        let (predicate, updates) = ("hold the new root key", vec![self.file.to_list_update()]);
        require_quorum(&self.publisher.publish_reserved_updates(updates).await, predicate)?;
        let survey = self.publisher.query_lab_membership(self.known, true).await?;
        require_lab_count(
            survey.count_rotated_labs(&self.file.lab),
            self.known.compute_lab_quorum(),
            predicate,
        )?;
        Ok(survey)
    }

    /// Publishes the list and the key ring, and fails unless a quorum of labs confirms them. Returns the nodes that do.
    pub async fn publish_file(&self) -> Result<BTreeSet<NodeId>> {
        let outcome = self.publisher.publish_reserved_updates(self.file.list_updates()).await;
        require_quorum(&outcome, "hold the change").map(|()| outcome.accepting_nodes)
    }

    /// Publishes the file, for which `quorum_error` has prevented a reservation, if it only revokes keys. That succeeds
    /// for a retirement, so that a pool can recover from the loss of most of its labs. A user's revocation fails,
    /// because the other labs can list a later key of that user.
    pub async fn publish_without_quorum(&self, quorum_error: anyhow::Error) -> Result<()> {
        let (list, current) = (&self.file.lab, self.published.get_current_list());
        if self.is_rotation() || !list.needs_no_reservation(current) {
            return Err(quorum_error);
        }
        self.publisher.publish_updates(self.file.list_updates()).await?;
        if list.users != current.users || list.nodes == current.nodes {
            return Err(quorum_error
                .context("the revocation applies where it has arrived, but is not confirmed; repeat it"));
        }
        eprintln!(
            "warning: {quorum_error:#}; the retirement spreads from the labs that hold it, and `jesper lab publish` confirms it once a quorum responds"
        );
        Ok(())
    }
}

/// Publishes the `lab.toml` of any lab. Without its root key, this cannot merge another published change into it.
pub async fn publish_lab_file(client: &RecordClient, file: &LabFile, is_forced: bool) -> Result<()> {
    let (id, name) = (file.lab.compute_lab_id(), &file.lab.name);
    client.refresh_membership().await?;
    let (mut unpublished, update) = ((*client.get_membership()).clone(), file.to_list_update());
    // An invalid list adds no address, and the following checks report it.
    let _ = unpublished.apply_update(&update, client.verifier());
    let address_client = client.with_other_membership(unpublished);
    let publisher = Publisher::new(vec![client.clone()], id).with_unpublished_addresses(address_client);
    // The request for the lock gives the list to every lab, and a lying one can spread it.
    survey_file(&publisher, client, file, is_forced).await?;
    let mut lock = MembershipLock::for_update(update, is_forced);
    let publisher = lock.acquire(publisher).await?;
    let survey = survey_file(&publisher, client, file, is_forced).await?;
    let publication = Publication::new(publisher.clone(), file, &survey.membership)?;
    // A key that the file revokes can send one request, and none after it.
    let key = client.environment().public_key();
    let is_self_revoking =
        id == client.lab() && file.key_ring.as_ref().is_some_and(|ring| ring.revoked_keys.contains_key(&key));
    ensure!(
        !(is_self_revoking && publication.is_rotation()),
        "the file replaces the root key and revokes this client's key, so nothing was published; use the config of another user of any lab"
    );
    if let Err(error) = reserve_file_version(&publisher, file, &survey, is_forced).await {
        return publication.publish_without_quorum(error).await;
    }

    let merge_step = format!("run `jesper lab publish` in the directory of lab {name}, without --offline");
    let is_outdated = |survey: &LabSurvey| survey.get_lab().is_some_and(|lab| file.is_outdated(lab));
    if publication.is_rotation() {
        let survey =
            publication.publish_rotation().await.context("the publication is incomplete; repeat it")?;
        if is_outdated(&survey) || !survey.list_unconfirmed_generations().is_empty() {
            bail!(
                "the root key is replaced, but the file's key ring lacks a concurrent revocation and is not published; {merge_step}"
            );
        }
    }
    let holders = publication.publish_file().await.context("the publication is incomplete; repeat it")?;
    let is_repetition = *publication.published.get_current_list() == file.lab;
    confirm_revocations(&publisher, file, &survey.membership, holders, is_repetition).await?;
    if !is_self_revoking {
        let survey = publisher.query_lab_membership(&survey.membership, false).await?;
        client.refresh_membership().await?;
        ensure!(
            !survey.get_lab().is_some_and(Lab::needs_new_key_ring),
            "the file is published, but lab {name} has another key ring from an unconfirmed change; {merge_step}"
        );
    }
    Ok(())
}

/// Returns the state of the lab of `file`. Fails if the file would undo a change, or needs a quorum that does not respond.
async fn survey_file(
    publisher: &Publisher,
    client: &RecordClient,
    file: &LabFile,
    is_forced: bool,
) -> Result<LabSurvey> {
    let survey = publisher.query_lab_membership(&client.get_membership(), false).await?;
    let published = survey.get_lab().ok_or(MembershipError::UnknownLab(file.lab.compute_lab_id()))?;
    ensure!(
        !file.is_outdated(published),
        "the pool has a newer node list of lab {} than the one that version {} was derived from; repeat the change without --offline, or after copying a current pool.updates into the lab directory",
        file.lab.name,
        file.lab.version
    );
    if !is_forced {
        file.check_unrecorded_changes(published)?;
    }
    check_grant_recipients(publisher, file, &survey.membership).await?;
    if !file.lab.needs_no_reservation(published.get_current_list()) {
        require_lab_count(survey.count_responding_labs(), survey.membership.compute_lab_quorum(), "respond")?;
    }
    Ok(survey)
}

async fn reserve_file_version(
    publisher: &Publisher,
    file: &LabFile,
    survey: &LabSurvey,
    is_forced: bool,
) -> Result<()> {
    require_lab_count(survey.count_responding_labs(), survey.membership.compute_lab_quorum(), "respond")?;
    check_rotation(publisher, &survey.membership, &file.lab, is_forced).await?;
    let base_version = survey.get_lab().map_or(0, |lab| lab.get_current_list().version);
    let outcome = publisher.reserve_version(base_version, VersionClaim::Signed(file.to_list_update())).await;
    let taken_version = outcome.find_taken_version(file.lab.version);
    require_quorum(&outcome, "reserve the file's version").map_err(|error| match taken_version {
        Some(version) => error.context(format!(
            "an interrupted command can have signed version {version}; sign the file again with `jesper lab publish`, or with `jesper lab publish --offline --after-version {version}`",
        )),
        None => error,
    })
}

/// Fails with the nodes' reason unless a quorum of labs has accepted a request.
pub fn require_quorum(outcome: &ReservationOutcome, predicate: &str) -> Result<()> {
    let result = require_lab_count(outcome.accepting_lab_count, outcome.quorum, predicate);
    match &outcome.refusal {
        _ if outcome.is_outdated => result.context("another change was published meanwhile"),
        _ if !outcome.conflicts.is_empty() => result.context("another change has a reservation"),
        Some(reason) => result.with_context(|| format!("a node refuses the change: {reason}")),
        None => result,
    }
}

pub fn require_lab_count(actual: usize, required: usize, predicate: &str) -> Result<()> {
    if actual < required {
        return Err(ExitCode::Unavailable
            .with_message(format!("{actual} labs {predicate}, but {required} are required")));
    }
    Ok(())
}
