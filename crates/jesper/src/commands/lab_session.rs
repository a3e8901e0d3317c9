//! What the commands that use a lab's root key share: they lock the lab, fetch the membership, reserve a version, sign the
//! change and publish it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use jesper_admin::{CLIENT_FILE_NAME, LabDirectory};
use jesper_client::{Client, LabSurvey, Publisher, RecordClient, Routing, create_routing};
use jesper_types::wire::{VersionClaim, VersionReservation};
use jesper_types::{
    ClientConfig, DataKeys, Lab, Membership, NodeId, RESERVED_VERSION_STEP, compute_next_version,
};
use serde_json::Value;

use super::membership_lock::MembershipLock;
use super::node_drain::retirement_quorum::{check_retirement_quorum, list_retired_directory_nodes};
use super::publication::{Publication, require_lab_count, require_quorum};
use super::revocation::confirm_revocations;
use super::rotation_checks::{check_rotation, survey_for_rotation};
use crate::context::Context;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// A further list is needed only for a key ring that arrives during the command.
const MAX_SIGNED_LISTS: usize = 3;
const MAX_RESERVATION_ATTEMPTS: usize = 4;

#[derive(clap::Args)]
pub struct LabArguments {
    /// The lab's directory, which holds its root key
    #[arg(long = "lab-dir", env = "JESPER_LAB_DIR", value_name = "DIRECTORY")]
    pub lab_directory: PathBuf,
    /// Do not contact the pool; publish the result later with `jesper pool publish`
    #[arg(long)]
    pub offline: bool,
    /// The address of any current node, if those in the pool files no longer work
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "offline")]
    pub bootstrap: Option<String>,
}

/// An open, locked lab directory.
pub struct LabSession<'a> {
    /// Declared before `lab`, so that it is released before the next command in the directory starts.
    lock: MembershipLock,
    pub lab: LabDirectory,
    /// False with `--offline` and before the lab has joined a pool.
    pub is_online: bool,
    /// Overrides the reservation of an interrupted root key rotation.
    pub discards_rotation: bool,
    /// The operator states that the nodes which the list retires are switched off.
    pub skips_retirement_quorum: bool,
    /// Lets a root key rotation start although nodes of other labs do not respond.
    pub forces_rotation: bool,
    /// Also confirms the revocations that earlier commands have published.
    pub is_repetition: bool,
    /// The number of labs from which the session has fetched the membership.
    responding_lab_count: usize,
    /// The pool of a directory whose `lab.toml` is from before `lab join`.
    unjoined_pool: Option<Membership>,
    routing: Routing,
    bootstrap: Option<String>,
    context: &'a Context,
}

impl LabArguments {
    /// Opens the lab directory and brings its membership up to date.
    pub async fn open_session<'a>(&self, context: &'a Context) -> Result<LabSession<'a>> {
        self.open_refreshed_session(context, false).await
    }

    /// As [`Self::open_session`], for a change that revokes no key. Before `lab join` it continues offline if the pool
    /// does not run yet or has not admitted the lab.
    pub async fn open_setup_session<'a>(&self, context: &'a Context) -> Result<LabSession<'a>> {
        self.open_refreshed_session(context, true).await
    }

    async fn open_refreshed_session<'a>(
        &self,
        context: &'a Context,
        is_setup: bool,
    ) -> Result<LabSession<'a>> {
        let mut session = self.open_unrefreshed_session(context)?;
        match session.refresh_membership(true).await {
            Err(_) if is_setup && session.unjoined_pool.is_some() => session.is_online = false,
            result => {
                result.context("cannot reach the pool, so nothing was changed; --offline works without it")?
            }
        }
        session.lab.require_list()?;
        if session.is_online
            && let (Some(file), Some(published)) = (session.lab.file(), session.lab.find_published_lab())
        {
            file.check_unrecorded_changes(published)?;
        }
        session.lab.check_inferred_revocations()?;
        if session.lab.has_outdated_file() {
            eprintln!(
                "warning: lab.toml lacks a published change, so the published node list replaces it; repeat any unpublished change other than a revocation or retirement"
            );
        } else if session.is_online && session.lab.has_unpublished_change() {
            eprintln!(
                "warning: lab.toml has an unpublished change, which the lab's next change without --offline also publishes"
            );
        }
        Ok(session)
    }

    pub fn open_unrefreshed_session<'a>(&self, context: &'a Context) -> Result<LabSession<'a>> {
        let open_directory = if self.offline { LabDirectory::open } else { LabDirectory::open_unchecked };
        let lab = open_directory(&self.lab_directory)?;
        let unjoined_pool = if self.offline { None } else { lab.load_unjoined_pool()? };
        let is_online = !self.offline && (lab.get_membership().is_ok() || unjoined_pool.is_some());
        let lock = MembershipLock::for_root_key();
        Ok(LabSession {
            lock,
            is_online,
            lab,
            discards_rotation: false,
            skips_retirement_quorum: false,
            forces_rotation: false,
            is_repetition: false,
            responding_lab_count: 0,
            unjoined_pool,
            routing: self.load_routing(context)?,
            bootstrap: self.bootstrap.clone(),
            context,
        })
    }

    /// Uses the selected client config, or else that of the lab directory. These commands need neither.
    fn load_routing(&self, context: &Context) -> Result<Routing> {
        let config =
            context.load_config().or_else(|_| ClientConfig::load(&self.lab_directory.join(CLIENT_FILE_NAME)));
        Ok(config.ok().as_ref().map(create_routing).transpose()?.unwrap_or_default())
    }

    /// Adds the generations that saved values use, but that the published key ring has lost, and publishes it again.
    /// The scan can take long, so it releases the lock on the lab directory.
    pub async fn recover_generations(&self, session: LabSession<'_>) -> Result<()> {
        let has_key_ring =
            session.lab.find_published_lab().is_some_and(|lab| lab.key_rings.iter().next().is_some());
        if !session.is_online || !has_key_ring {
            return Ok(());
        }
        let client = Client::new(session.connect(session.lab.get_membership()?).await?, DataKeys::default());
        let (root_keys, context) = (Vec::from_iter(session.lab.list_root_keys().cloned()), session.context);
        drop(session);
        let mut generations = Vec::new();
        if let Err(error) = client.find_lost_generations(&root_keys, &mut generations).await {
            eprintln!(
                "warning: cannot check that the key ring has the data keys of all values; `jesper lab publish` checks again: {error}"
            );
        }
        if generations.is_empty() {
            return Ok(());
        }
        let (generation_count, mut session) = (generations.len(), self.open_session(context).await?);
        session.lab.recover_generations(generations);
        session.save_and_publish_list().await?;
        eprintln!(
            "Restored {generation_count} lost generations of data keys, whose values are readable again."
        );
        Ok(())
    }
}

impl LabSession<'_> {
    /// Stores the pool's membership in the lab directory, unless the session is offline. With `should_lock`, it first
    /// waits for the commands of other copies of the directory.
    pub async fn refresh_membership(&mut self, should_lock: bool) -> Result<()> {
        if self.is_online {
            let known = self.unjoined_pool.as_ref().map_or_else(|| self.lab.get_membership(), Ok)?;
            let known = self.connect(known).await?.get_membership();
            let mut publisher = self.create_publisher(&known);
            if should_lock {
                publisher = self.lock.acquire(publisher).await?;
            }
            let survey = publisher.query_lab_membership(&known, false).await?;
            self.apply_survey(survey)?;
            self.unjoined_pool = None;
        }
        Ok(())
    }

    /// Fails unless enough labs and nodes respond to show every revocation and generation that a rotation must keep,
    /// and adopts those.
    pub async fn check_rotation_preconditions(&mut self) -> Result<()> {
        if !self.is_online {
            return Ok(());
        }
        let known = self.lab.get_membership()?;
        let survey =
            survey_for_rotation(&self.create_publisher(known), known, self.lab.list(), self.forces_rotation)
                .await?;
        self.apply_survey(survey)
    }

    /// Returns a client that the pool accepts and that has fetched the updates that `membership` lacks.
    pub async fn connect(&self, membership: &Membership) -> Result<RecordClient> {
        let mut last_error = None;
        for client in self.create_clients(membership) {
            let result = match &self.bootstrap {
                Some(address) => client.refresh_membership_from(address).await,
                None => client.refresh_membership().await,
            };
            match result {
                Ok(()) => return Ok(client),
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.context("root.toml holds no key")?.into())
    }

    /// Signs and publishes the node list. Prints `summary`, or `fields` with the list's version as JSON.
    pub async fn commit_list(&mut self, fields: Value, summary: String) -> Result<()> {
        self.save_and_publish_list().await?;
        self.print_change(fields, summary)
    }

    /// Prints the result of [`Self::commit_list`].
    pub fn print_change(&self, mut fields: Value, summary: String) -> Result<()> {
        self.warn_of_full_key_ring();
        let mut text = summary;
        if self.lab.get_membership().is_err() {
            text += "\nThis directory has not joined a pool, so nothing was published.";
        } else if !self.is_online {
            text += &format!(
                "\nIt takes effect after `jesper pool publish {}`.",
                self.lab.get_lab_file_path().display()
            );
        }
        fields["version"] = self.lab.list().version.into();
        fields["published"] = self.is_online.into();
        self.context.print_result(&fields, text)
    }

    /// Signs the node list, and unless the session is offline, does so under a reservation and publishes it.
    pub async fn save_and_publish_list(&mut self) -> Result<()> {
        if !self.is_online {
            return Ok(self.lab.save_list()?);
        }
        let known = self.lab.get_membership()?.clone();
        if !self.skips_retirement_quorum && !list_retired_directory_nodes(&known, self.lab.list()).is_empty()
        {
            check_retirement_quorum(&self.connect(&known).await?, self.lab.list()).await?;
        }
        let updates = self.create_publisher(&known).fetch_grantee_updates(&known, self.lab.list()).await;
        self.lab.apply_grantee_updates(&updates);
        let holders = match self.reserve_version().await {
            Ok(version) => {
                self.lab.save_list_as(version)?;
                Some(self.publish_signed_list().await.context(
                    "the change is signed and saved, but the pool has not confirmed it; retry with `jesper lab publish`",
                )?)
            }
            Err(error) => self.revoke_without_quorum(error).await.map(|()| None)?,
        };
        self.lab.distribute_pool_files()?;
        let Some((file, holders)) = self.lab.file().zip(holders) else { return Ok(()) };
        let publisher = self.create_publisher(self.lab.get_membership()?);
        confirm_revocations(&publisher, file, &known, holders, self.is_repetition).await
    }

    /// Returns a version above every one that another command can have signed, for a list that is derived from the
    /// last confirmed one.
    async fn reserve_version(&mut self) -> Result<u64> {
        let known = self.lab.get_membership()?.clone();
        require_lab_count(self.responding_lab_count, known.compute_lab_quorum(), "respond")?;
        let base_version = self.get_published_lab()?.get_current_list().version;
        let publisher = self.create_publisher(&self.lab.build_publication()?).with_voters(&known);
        // This extends the lock, whose release needs the new root key after a rotation.
        let publisher = self.lock.acquire(publisher).await?;
        let (holder, mut taken_version) = (rand::random(), base_version.max(self.lab.list().version));
        for attempt in 1.. {
            check_rotation(&publisher, &known, self.lab.list(), self.forces_rotation).await?;
            let version = compute_next_version(taken_version, RESERVED_VERSION_STEP);
            let root_keys = Vec::from_iter(self.lab.list().list_root_keys());
            let reservation = VersionReservation { version, holder, root_keys: root_keys.clone() };
            let claim = VersionClaim::Unsigned { reservation, discards_rotation: self.discards_rotation };
            let outcome = publisher.reserve_version(base_version, claim).await;
            let Err(error) = require_quorum(&outcome, "reserve a version") else { return Ok(version) };
            if outcome.conflicts.is_empty() || attempt == MAX_RESERVATION_ATTEMPTS {
                return Err(error);
            }
            // A lying lab can report a rotation that precedes the real one in `conflicts`.
            let rotations = Vec::from_iter(
                outcome.conflicts.iter().filter(|granted| !root_keys.starts_with(&granted.root_keys)),
            );
            if !rotations.is_empty()
                && !self.discards_rotation
                && !rotations.iter().any(|granted| self.lab.resume_rotation(&granted.root_keys))
                && attempt + 1 == MAX_RESERVATION_ATTEMPTS
            {
                return Err(error.context(
                    "another copy of the lab directory has begun a root key rotation; finish it there with `jesper lab publish`, or if that copy is lost, run `jesper lab publish --discard-rotation` while all nodes are up",
                ));
            }
            taken_version = outcome.find_taken_version(version).unwrap_or(version);
        }
        unreachable!("the last attempt returns")
    }

    /// Publishes `lab.toml`, and then a list whose key ring includes any other one that the nodes hold. Returns the
    /// nodes that confirm the last list.
    async fn publish_signed_list(&mut self) -> Result<BTreeSet<NodeId>> {
        for _ in 0..MAX_SIGNED_LISTS {
            let file = self.lab.file().context("lab.toml is missing")?.clone();
            let (known, publisher) =
                (self.lab.get_membership()?.clone(), self.create_publisher(&self.lab.build_publication()?));
            let publication = Publication::new(publisher.clone(), &file, &known)?;
            let mut is_ring_complete = true;
            if publication.is_rotation() {
                self.apply_survey(publication.publish_rotation().await?)?;
                is_ring_complete = !self.lab.has_outdated_file() && !self.lab.lacks_recovered_generation();
            }
            if is_ring_complete {
                let holders = publication.publish_file().await?;
                self.apply_survey(publisher.query_lab_membership(&known, false).await?)?;
                if !self.get_published_lab()?.needs_new_key_ring() {
                    return Ok(holders);
                }
            }
            let version = self.reserve_version().await?;
            self.lab.save_list_as(version)?;
        }
        bail!("another copy of the lab directory keeps publishing revocations")
    }

    /// Signs and publishes the node list if it only revokes keys. Otherwise it returns `quorum_error`.
    async fn revoke_without_quorum(&mut self, quorum_error: anyhow::Error) -> Result<()> {
        let (published, list) = (self.get_published_lab()?, self.lab.list());
        let current = published.get_current_list();
        let has_revocation = list.users != current.users || list.nodes != current.nodes;
        if !has_revocation || !list.only_revokes(current) || published.has_replaced_key_ring() {
            let has_other_change = self.lab.file().is_some_and(|file| {
                !self.lab.has_outdated_file() && list.only_revokes(&file.lab) && *list != file.lab
            });
            return Err(quorum_error.context(match has_other_change {
                true => "nothing was changed; a revocation needs no quorum once lab.toml, which has another unpublished change, is moved away",
                false => "nothing was changed",
            }));
        }
        self.lab.save_list_as(current.version + 1)?;
        let file = self.lab.file().context("lab.toml is missing")?.clone();
        let (known, publisher) =
            (self.lab.get_membership()?.clone(), self.create_publisher(&self.lab.build_publication()?));
        Publication::new(publisher, &file, &known)?.publish_without_quorum(quorum_error).await?;
        Ok(self.lab.set_membership(self.lab.build_publication()?)?)
    }

    fn get_published_lab(&self) -> Result<&Lab> {
        self.lab.find_published_lab().context("the pool does not list the lab")
    }

    fn apply_survey(&mut self, survey: LabSurvey) -> Result<()> {
        self.responding_lab_count = survey.count_responding_labs();
        self.lab.recover_generations(survey.list_unconfirmed_generations());
        Ok(self.lab.set_membership(survey.membership)?)
    }

    pub fn create_publisher(&self, membership: &Membership) -> Publisher {
        Publisher::new(self.create_clients(membership).collect(), self.lab.id())
    }

    fn warn_of_full_key_ring(&self) {
        if let Ok(membership) = self.lab.build_publication()
            && let Some(ring) = membership.get_lab(&self.lab.id()).and_then(|lab| lab.key_rings.iter().next())
            && let omitted_count @ 1.. = ring.count_omitted_generations()
        {
            eprintln!(
                "warning: the key ring is full, so users with --namespace cannot decrypt the values of its {omitted_count} oldest generations; remove namespaces from scopes to restore that"
            );
        }
    }

    fn create_clients(&self, membership: &Membership) -> impl Iterator<Item = RecordClient> {
        let timeout = self.context.timeout.unwrap_or(DEFAULT_TIMEOUT);
        self.lab.list_root_keys().map(move |key| {
            RecordClient::new_with_routing(membership.clone(), self.lab.id(), key, self.routing.clone())
                .with_timeout(timeout)
        })
    }
}
