//! Publishes a lab's signed node list and key ring, and confirms that the pool holds them.
//!
//! Nodes replace all key rings by the first one of a new root key, and cannot tell what it must contain. A rotation
//! is therefore published in two steps: the list alone, after which no node accepts a ring of the old key, and then
//! a ring that supersedes those that the nodes have kept. It starts only if all nodes of the lab respond, because
//! fewer labs than a quorum can hold a retirement, or a generation under which such a node has saved values.

use anyhow::{Context as _, Result, bail, ensure};
use jesper_admin::LabFile;
use jesper_client::{LabSurvey, Publisher, RecordClient, compute_lab_quorum};
use jesper_types::{Lab, Membership, MembershipError, MembershipUpdate, NodeList, SecretKey};

use super::membership_lock::MembershipLock;
use crate::exit::ExitCode;

/// Suffices for a change to nodes, so that a pool can recover from the loss of most of its labs.
const MIN_LAB_COUNT_FOR_NODE_CHANGE: usize = 2;

/// One attempt to publish `file`, which is not outdated by the membership `known`.
pub struct Publication<'a> {
    pub publisher: &'a Publisher,
    pub file: &'a LabFile,
    pub known: &'a Membership,
}

impl Publication<'_> {
    /// Returns the number of labs that must hold the change. Any later rotation hears from one that holds a revocation.
    pub fn count_required_labs(&self) -> Result<usize> {
        let has_same_users = self.get_published_lab()?.get_current_list().users == self.file.lab.users;
        Ok(match has_same_users && !self.is_rotation()? && !self.is_repeated_revocation()? {
            true => MIN_LAB_COUNT_FOR_NODE_CHANGE,
            false => compute_lab_quorum(self.known),
        })
    }

    /// Returns whether the file's key ring replaces those of an earlier root key.
    pub fn is_rotation(&self) -> Result<bool> {
        let lab = self.get_published_lab()?;
        Ok(lab.get_current_list().get_root_key() != self.file.lab.get_root_key()
            || lab.has_replaced_key_ring())
    }

    /// Publishes the list of a rotation alone, and returns what the nodes hold afterwards.
    pub async fn publish_rotation(&self) -> Result<LabSurvey> {
        if self.get_published_lab()?.get_current_list().get_root_key() != self.file.lab.get_root_key() {
            require_own_nodes(&self.publisher.survey_lab(self.known, true).await?, &self.file.lab)?;
        }
        self.publisher
            .publish_updates(vec![MembershipUpdate::NodeList(self.file.to_signed_list().into())])
            .await?;
        let survey = self.publisher.survey_lab(self.known, true).await?;
        require_lab_count(
            survey.count_holding_labs(&self.file.lab, None),
            compute_lab_quorum(self.known),
            "hold the new root key",
        )?;
        Ok(survey)
    }

    /// Publishes the list and the key ring, and returns what the nodes hold afterwards.
    pub async fn publish_file(&self, required_count: usize) -> Result<LabSurvey> {
        self.publisher.publish_updates(self.file.list_updates()).await?;
        let survey = self.publisher.survey_lab(self.known, false).await?;
        let ring = self.file.key_ring.as_ref().map(|ring| &ring.payload);
        require_lab_count(
            survey.count_holding_labs(&self.file.lab, ring),
            required_count,
            "hold the change",
        )?;
        Ok(survey)
    }

    /// Returns whether the file revokes a name again, or revokes a user and is already published, possibly at fewer
    /// labs than a quorum.
    fn is_repeated_revocation(&self) -> Result<bool> {
        let lab = self.get_published_lab()?;
        let mut revoked_keys = self.file.key_ring.iter().flat_map(|ring| ring.revoked_keys.keys());
        Ok(self.file.user_revocations.values().any(|id| !lab.key_rings.has_generation(*id))
            || *lab.get_current_list() == self.file.lab
                && revoked_keys.any(|key| lab.nodes.iter().all(|node| node.key != *key)))
    }

    fn get_published_lab(&self) -> Result<&Lab> {
        let id = self.file.lab.compute_lab_id();
        Ok(self.known.get_lab(&id).ok_or(MembershipError::UnknownLab(id))?)
    }
}

/// Publishes the `lab.toml` of any lab. Without its root key, this cannot merge another published change into it.
pub async fn publish_lab_file(
    client: &RecordClient,
    secret_key: &SecretKey,
    file: &LabFile,
    is_forced: bool,
) -> Result<()> {
    let (id, name) = (file.lab.compute_lab_id(), &file.lab.name);
    let next_step =
        "repeat the change without --offline, or after copying a current pool.updates into the lab directory";
    client.refresh_membership().await?;
    let mut unpublished = (*client.get_membership()).clone();
    let update = MembershipUpdate::NodeList(file.to_signed_list().into());
    // An invalid list adds no address, and the following checks report it.
    let _ = unpublished.apply_update(&update, client.verifier());
    let address_client =
        RecordClient::new(unpublished, client.lab(), secret_key).with_timeout(client.timeout());
    let publisher = Publisher::new(vec![client.clone()], id).with_unpublished_addresses(address_client);
    let mut lock = MembershipLock::for_update(update, is_forced);
    let publisher = lock.acquire(publisher).await?;
    let survey = publisher.survey_lab(&client.get_membership(), false).await?;
    let is_outdated = |survey: &LabSurvey| survey.get_lab().is_some_and(|lab| file.is_outdated(lab));
    ensure!(
        !is_outdated(&survey),
        "the pool has a newer node list of lab {name} than the one that version {} was derived from; {next_step}",
        file.lab.version
    );
    if let Some(lab) = survey.get_lab().filter(|_| !is_forced) {
        check_unrecorded_revocations(file, lab)?;
    }
    let publication = Publication { publisher: &publisher, file, known: &survey.membership };
    let required_count = publication.count_required_labs()?;
    require_lab_count(survey.count_responding_labs(), required_count, "respond")
        .context("cannot check that the file lacks no published change")?;
    // A key that the file revokes can send one request, and none after it.
    let key = client.environment().public_key();
    if id == client.lab() && file.key_ring.as_ref().is_some_and(|ring| ring.revoked_keys.contains_key(&key)) {
        ensure!(
            !publication.is_rotation()?,
            "the file replaces the root key and revokes this client's key, so nothing was published; use the config of another user of any lab"
        );
        let lab_count = publisher.publish_updates(file.list_updates()).await?;
        return require_lab_count(lab_count, required_count, "accepted the change");
    }
    let merge_step = format!("run `jesper lab publish` in the directory of lab {name}, without --offline");
    if publication.is_rotation()? {
        let survey =
            publication.publish_rotation().await.context("the publication is incomplete; repeat it")?;
        if is_outdated(&survey) || !survey.list_unconfirmed_generations().is_empty() {
            bail!(
                "the root key is replaced, but the file's key ring lacks a concurrent revocation and is not published; {merge_step}"
            );
        }
    }
    let survey =
        publication.publish_file(required_count).await.context("the publication is incomplete; repeat it")?;
    client.refresh_membership().await?;
    ensure!(
        !is_outdated(&survey)
            && !survey
                .get_lab()
                .is_some_and(|lab| lab.needs_new_key_ring() || lab.list_tied_lists().count() > 1),
        "another change of lab {name} was published at the same time; {merge_step}"
    );
    Ok(())
}

/// Fails if `file` can undo a revocation by release 0.1.0 or a change to a node, or omits a user or node that its signer
/// may never have known.
pub fn check_unrecorded_revocations(file: &LabFile, published: &Lab) -> Result<()> {
    if !file.has_unknown_ancestry(published) {
        return Ok(());
    }
    let (own_users, published_users) = (&file.lab.users, &published.get_current_list().users);
    let is_revoked = |key| file.key_ring.as_ref().is_some_and(|ring| ring.revoked_keys.contains_key(key));
    let added_users = own_users.iter().filter(|user| !published_users.contains(user));
    let omitted_users =
        published_users.iter().filter(|user| !own_users.contains(user) && !is_revoked(&user.key));
    let added_names = Vec::from_iter(added_users.map(|user| user.name.as_str())).join(", ");
    let omitted_names = Vec::from_iter(omitted_users.map(|user| user.name.as_str())).join(", ");
    // `--force` confirms all differences, so one error names them all.
    let mut errors = Vec::new();
    if !added_names.is_empty() {
        errors.push(format!(
            "lab.toml lists users that the pool does not, and release 0.1.0 can have revoked them: {added_names}; remove each revoked one with `jesper user revoke NAME --offline`, then confirm the others with `jesper pool publish lab.toml --force`"
        ));
    }
    if !omitted_names.is_empty() {
        errors.push(format!(
            "lab.toml lacks users that the pool lists, and another copy of the lab directory can have added them: {omitted_names}; confirm their removal with `jesper pool publish lab.toml --force`, or move lab.toml away to discard its unpublished changes"
        ));
    }
    // No command deletes a node's entry, so a successor has them all.
    let nodes = published.get_current_list().nodes.iter();
    let omitted_nodes = nodes.filter(|node| file.lab.nodes.iter().all(|own| own.key != node.key));
    let node_names = Vec::from_iter(omitted_nodes.map(|node| node.name.as_str())).join(", ");
    if !node_names.is_empty() {
        errors.push(format!(
            "lab.toml lacks nodes that another copy of the lab directory has added: {node_names}; move lab.toml away to discard its unpublished changes, or drain those nodes with `jesper pool publish lab.toml --force`"
        ));
    }
    // A retirement is irreversible, so it neither undoes a change nor is undone.
    let changed_nodes = published.get_current_list().nodes.iter().filter(|node| {
        !node.is_retired()
            && file.lab.nodes.iter().any(|own| own.key == node.key && own != *node && !own.is_retired())
    });
    let changed_names = Vec::from_iter(changed_nodes.map(|node| node.name.as_str())).join(", ");
    if !changed_names.is_empty() {
        errors.push(format!(
            "lab.toml differs from the pool in the address, weight or state of nodes that another copy of the lab directory can have changed: {changed_names}; confirm its values with `jesper pool publish lab.toml --force`, or move lab.toml away to discard its unpublished changes"
        ));
    }
    ensure!(errors.is_empty(), errors.join("\n"));
    Ok(())
}

/// Fails unless every node of the lab has responded to `survey`, apart from those that `list` retires.
pub fn require_own_nodes(survey: &LabSurvey, list: &NodeList) -> Result<()> {
    let nodes = survey
        .list_unresponsive_nodes()
        .filter(|node| !list.nodes.iter().any(|entry| entry.key == node.key && entry.is_retired()));
    let names = Vec::from_iter(nodes.map(|node| survey.membership.get_node_name(&node)));
    if !names.is_empty() {
        return Err(ExitCode::Unavailable.with_message(format!(
            "a root key rotation needs all nodes of the lab, and these do not respond: {}; start them, or run `jesper node retire NAME --force`",
            names.join(", ")
        )));
    }
    Ok(())
}

pub fn require_lab_count(actual: usize, required: usize, predicate: &str) -> Result<()> {
    if actual < required {
        return Err(ExitCode::Unavailable
            .with_message(format!("{actual} labs {predicate}, but {required} are required")));
    }
    Ok(())
}
