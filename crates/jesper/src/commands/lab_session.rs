//! What the commands that use a lab's root key share: they fetch the pool's membership, sign a change and publish it.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures::future::join_all;
use jesper_admin::LabDirectory;
use jesper_client::RecordClient;
use jesper_types::wire::Request;
use jesper_types::{Lab, Membership, MembershipDigest, NodeId};
use serde_json::Value;

use crate::context::Context;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// A change counts as published when this many labs hold it, so that one lying lab cannot suppress it.
const MIN_PUBLISHED_LAB_COUNT: usize = 2;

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
    pub lab: LabDirectory,
    /// False with `--offline` and before the lab has joined a pool.
    pub is_online: bool,
    context: &'a Context,
}

impl LabArguments {
    /// Opens the lab directory and brings its membership up to date.
    pub async fn open_session<'a>(&self, context: &'a Context) -> Result<LabSession<'a>> {
        let mut session = self.open_unrefreshed_session(context)?;
        let result = session.refresh_membership().await;
        result.context("cannot reach the pool, so nothing was changed; --offline works without it")?;
        if session.lab.has_outdated_file() {
            eprintln!(
                "warning: lab.toml lacks a published change, so the published node list replaces it; repeat any unpublished change other than a revocation or retirement"
            );
        }
        Ok(session)
    }

    pub fn open_unrefreshed_session<'a>(&self, context: &'a Context) -> Result<LabSession<'a>> {
        let lab = LabDirectory::open(&self.lab_directory)?;
        Ok(LabSession { is_online: !self.offline && lab.get_membership().is_ok(), lab, context })
    }
}

impl LabSession<'_> {
    /// Stores the pool's membership in the lab directory, unless the session is offline.
    pub async fn refresh_membership(&mut self) -> Result<()> {
        if self.is_online {
            let client = self.connect(self.lab.get_membership()?).await?;
            self.lab.set_membership(client.fetch_published_membership(&[self.lab.id()]).await?)?;
        }
        Ok(())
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
        self.lab.save_list()?;
        self.warn_of_full_key_ring();
        let path = self.lab.get_lab_file_path();
        let mut text = summary;
        if self.is_online {
            let retry_hint =
                "the change is signed and saved, but not published; retry with `jesper lab publish`";
            self.publish_membership().await.context(retry_hint)?;
        } else if self.lab.get_membership().is_ok() {
            text += &format!("\nIt takes effect after `jesper pool publish {}`.", path.display());
        }
        fields["version"] = self.lab.list().version.into();
        fields["published"] = self.is_online.into();
        self.context.print_result(&fields, text)
    }

    pub async fn publish_membership(&self) -> Result<()> {
        let membership = self.lab.build_publication()?;
        publish_membership(&membership, self.create_clients(&membership)).await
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

/// Sends the updates of `membership` to all directory nodes and to all nodes of the clients' lab, which enforce
/// its revocations. Each client is tried on the nodes that accepted none before it.
pub async fn publish_membership(
    membership: &Membership,
    clients: impl IntoIterator<Item = RecordClient>,
) -> Result<()> {
    let request = Request::PublishMembership(membership.list_missing_updates(&MembershipDigest::default()));
    let (mut updated_nodes, mut last_error) = (BTreeSet::<NodeId>::new(), None);
    for client in clients {
        let nodes = membership
            .list_labs()
            .flat_map(Lab::list_directory_nodes)
            .chain(membership.list_lab_nodes(&client.lab()));
        let nodes: BTreeSet<_> = nodes.filter(|node| !updated_nodes.contains(node)).collect();
        let results = join_all(nodes.iter().map(|&node| client.call_node(node, request.clone()))).await;
        for (node, result) in nodes.into_iter().zip(results) {
            match result {
                Ok(_) => updated_nodes.extend([node]),
                Err(error) => last_error = Some(error),
            }
        }
    }
    let lab_count = updated_nodes.iter().map(|node| node.lab).collect::<BTreeSet<_>>().len();
    match last_error {
        Some(error) if lab_count < MIN_PUBLISHED_LAB_COUNT => Err(error).context(format!(
            "{lab_count} labs accepted the change, but {MIN_PUBLISHED_LAB_COUNT} are required"
        )),
        _ => Ok(()),
    }
}
