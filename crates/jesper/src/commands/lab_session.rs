//! What the commands that use a lab's root key share: they lock the lab, fetch the membership, sign a change and publish it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use jesper_admin::LabDirectory;
use jesper_client::{Client, LabSurvey, Publisher, RecordClient, compute_lab_quorum};
use jesper_types::{DataKeys, Lab, Membership, NodeList};
use serde_json::Value;

use super::membership_lock::MembershipLock;
use super::publication::{Publication, check_unrecorded_revocations, require_lab_count, require_own_nodes};
use crate::context::Context;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// Two copies of a lab directory that merge each other's revocations agree in the third attempt.
const MAX_PUBLICATION_ATTEMPTS: usize = 8;

#[derive(clap::Args)]
pub struct LabArguments {
    /// The lab's directory, which holds its root key
    #[arg(long = "lab-dir", env = "JESPER_LAB_DIR", value_name = "DIRECTORY")]
    pub lab_directory: PathBuf,
    /// Do not contact the pool; publish the result later with `jesper pool publish`
    #[arg(long)]
    pub offline: bool,
}

/// An open, locked lab directory.
pub struct LabSession<'a> {
    /// Declared before `lab`, so that it is released before the next command in the directory starts.
    lock: MembershipLock,
    pub lab: LabDirectory,
    /// False with `--offline` and before the lab has joined a pool.
    pub is_online: bool,
    /// Requires a quorum of labs to hold the list, even if it has no change that the reachable ones lack.
    pub needs_lab_quorum: bool,
    /// The number of labs from which the session has fetched the membership.
    responding_lab_count: usize,
    /// The pool of a directory whose `lab.toml` is from before `lab join`.
    unjoined_pool: Option<Membership>,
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
            check_unrecorded_revocations(file, published)?;
        }
        if session.lab.has_outdated_file() {
            eprintln!(
                "warning: lab.toml lacks a published change, so the published node list replaces it; repeat any unpublished change other than a revocation or retirement"
            );
        } else if session.is_online && session.lab.has_unpublished_change() {
            eprintln!(
                "warning: lab.toml has an unpublished change, which the lab's next change without --offline also publishes"
            );
        }
        session.lab.merge_tied_users();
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
            needs_lab_quorum: false,
            responding_lab_count: 0,
            unjoined_pool,
            context,
        })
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
            let survey = publisher.survey_lab(&known, false).await?;
            self.responding_lab_count = survey.count_responding_labs();
            self.apply_survey(survey)?;
            self.unjoined_pool = None;
        }
        Ok(())
    }

    /// Fails unless the membership is from a quorum of labs, and so has every confirmed change to users.
    pub fn require_lab_quorum(&self) -> Result<()> {
        require_lab_count(
            self.responding_lab_count,
            compute_lab_quorum(self.lab.get_membership()?),
            "respond",
        )
    }

    /// Fails unless enough labs and nodes respond to show every revocation and generation that a rotation must keep.
    pub async fn check_rotation_preconditions(&self) -> Result<()> {
        if !self.is_online {
            return Ok(());
        }
        let known = self.lab.get_membership()?;
        let survey = self.create_publisher(known).survey_lab(known, true).await?;
        require_lab_count(survey.count_responding_labs(), compute_lab_quorum(known), "respond")?;
        require_own_nodes(&survey, self.lab.list())
    }

    /// Returns a client that the pool accepts and that has fetched the updates that `membership` lacks.
    pub async fn connect(&self, membership: &Membership) -> Result<RecordClient> {
        let mut last_error = None;
        for client in self.create_clients(membership) {
            match client.refresh_membership().await {
                Ok(()) => return Ok(client),
                Err(error) => last_error = Some(error),
            }
        }
        Err(last_error.context("root.toml holds no key")?.into())
    }

    /// Signs and publishes the node list. Prints `summary`, or `fields` with the list's version as JSON.
    pub async fn commit_list(&mut self, mut fields: Value, summary: String) -> Result<()> {
        self.save_and_publish_list().await?;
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

    /// Publishes `lab.toml`. What another copy of the lab directory publishes meanwhile is merged into a next version.
    pub async fn publish_list(&mut self) -> Result<()> {
        let base_list = self
            .lab
            .find_published_lab()
            .context("the pool does not list the lab")?
            .get_current_list()
            .clone();
        let signed_list = self.lab.list().clone();
        let is_published = self.publish_until_merged(&base_list)
            .await
            .context("the change is signed and saved, but the pool has not confirmed it; retry with `jesper lab publish`")?;
        self.lab.distribute_pool_files()?;
        ensure!(
            is_published
                && self.lab.find_published_lab().is_some_and(|lab| has_changes(
                    lab,
                    &base_list,
                    &signed_list
                )),
            "another copy of the lab directory has published a change at the same time, which replaced this one; repeat the command"
        );
        Ok(())
    }

    async fn save_and_publish_list(&mut self) -> Result<()> {
        // Fewer labs than a quorum can lack a confirmed list, which a higher version would replace.
        let is_minority_view = self.is_online && self.require_lab_quorum().is_err();
        if self.is_online && self.needs_lab_quorum && self.lab.is_adopted_list_unchanged() {
            self.require_lab_quorum().context("nothing was changed")?;
        }
        if !(is_minority_view && self.lab.is_list_unchanged()) {
            self.lab.save_list()?;
        }
        self.warn_of_full_key_ring();
        if self.is_online { self.publish_list().await } else { Ok(()) }
    }

    /// Returns false if `lab.toml` would undo a change that was published after this command had signed it.
    async fn publish_until_merged(&mut self, base_list: &NodeList) -> Result<bool> {
        let mut required_count =
            if self.needs_lab_quorum { compute_lab_quorum(self.lab.get_membership()?) } else { 0 };
        for _ in 0..MAX_PUBLICATION_ATTEMPTS {
            let file = self.lab.file().context("lab.toml is missing")?.clone();
            let (known, publisher) =
                (self.lab.get_membership()?.clone(), self.create_publisher(&self.lab.build_publication()?));
            let publisher = self.lock.acquire(publisher).await?;
            let survey = publisher.survey_lab(&known, false).await?;
            if survey.get_lab().is_some_and(|lab| file.is_outdated(lab)) {
                self.apply_survey(survey)?;
                return Ok(false);
            }
            survey.get_lab().map_or(Ok(()), |lab| check_unrecorded_revocations(&file, lab))?;
            let publication = Publication { publisher: &publisher, file: &file, known: &known };
            required_count = publication.count_required_labs()?.max(required_count);
            if publication.is_rotation()? {
                self.apply_survey(publication.publish_rotation().await?)?;
                if self.lab.has_outdated_file() || self.lab.lacks_recovered_generation() {
                    self.lab.save_list()?;
                    continue;
                }
            }
            self.apply_survey(publication.publish_file(required_count).await?)?;
            if !self.lab.merge_tied_lists(base_list)
                && !self.lab.find_published_lab().is_some_and(Lab::needs_new_key_ring)
            {
                return Ok(true);
            }
            self.lab.save_list()?;
        }
        bail!("another copy of the lab directory keeps publishing changes")
    }

    fn apply_survey(&mut self, survey: LabSurvey) -> Result<()> {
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
        self.lab
            .list_root_keys()
            .map(move |key| RecordClient::new(membership.clone(), self.lab.id(), key).with_timeout(timeout))
    }
}

/// Returns whether `published` has the users and node entries that `changed` adds to `base`. The key ring holds the rest.
fn has_changes(published: &Lab, base: &NodeList, changed: &NodeList) -> bool {
    let list = published.get_current_list();
    let mut nodes = changed.nodes.iter().filter(|node| !node.is_retired());
    changed.users.iter().all(|user| base.users.contains(user) || list.users.contains(user))
        && nodes.all(|node| base.nodes.contains(node) || list.nodes.contains(node))
}
