//! `jesper namespace grant`, `revoke` and `grants`: share a private namespace with single labs.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use jesper_client::{Client, Visibility};
use jesper_types::{DataKeys, NamespaceGrant, get_parent_directory};
use serde::Serialize;
use serde_json::json;

use super::lab_session::{LabArguments, LabSession};
use super::user::parse_namespace;
use crate::context::Context;
use crate::exit::ExitCode;

#[derive(clap::Args)]
pub struct GrantArguments {
    /// A private namespace of your lab
    #[arg(value_parser = parse_namespace)]
    name: String,
    /// The other lab's name or id
    lab: String,
    /// Your lab's directory, which holds its root key [default: the directory of the client config]
    #[arg(long = "lab-dir", env = "JESPER_LAB_DIR", value_name = "DIRECTORY")]
    lab_directory: Option<PathBuf>,
    /// Do not contact the pool; publish the result later with `jesper pool publish`
    #[arg(long)]
    offline: bool,
}

#[derive(Serialize)]
struct GrantRow {
    lab: String,
    /// The lab's users who can decrypt the namespace, and those who can only after `namespace grant` is repeated.
    user_count: usize,
    missing_user_count: usize,
}

pub async fn grant_namespace(arguments: GrantArguments, context: &Context) -> Result<()> {
    let (mut session, grant) = arguments.open_session(context).await?;
    let GrantArguments { name, lab, .. } = arguments;
    let membership = session.lab.get_membership()?;
    let recipients = grant.list_recipients(membership);
    ensure!(
        !recipients.is_empty(),
        "lab {lab} is removed, or has no user with the read permission and without --namespace"
    );
    if session.is_online {
        let client = Client::new(session.connect(membership).await?, DataKeys::default());
        ensure!(
            client.read_visibility(client.lab(), &name).await? == Visibility::Private,
            ExitCode::Usage
                .with_message(format!("namespace {name} is shared, so every lab can already read it"))
        );
    }
    session.lab.grant_namespace(&grant)?;
    session.save_and_publish_list().await?;
    let ring = session.lab.file().and_then(|file| file.key_ring.as_ref());
    let user_count = ring.map_or(0, |ring| ring.list_grant_recipients(&grant).count());
    ensure!(
        user_count > 0,
        "the grant is listed but has no effect, because the key ring has no space for the {} users of lab {lab}; revoke it, or other grants",
        recipients.len()
    );
    session.print_change(
        json!({ "name": name, "lab": lab, "user_count": user_count }),
        format!("Lab {lab} can read namespace {name}, with its present users ({user_count}). Repeat this command after it adds or rotates one."),
    )
}

pub async fn revoke_namespace(arguments: GrantArguments, context: &Context) -> Result<()> {
    let (mut session, grant) = arguments.open_session(context).await?;
    let GrantArguments { name, lab, .. } = arguments;
    session.lab.revoke_namespace(&grant)?;
    let text = format!(
        "Lab {lab} cannot decrypt new values of namespace {name}. It can have kept the earlier ones, or their keys."
    );
    session.commit_list(json!({ "name": name, "lab": lab }), text).await
}

pub async fn list_grants(name: &str, client: &Client, context: &Context) -> Result<()> {
    client.records().refresh_membership().await?;
    let membership = client.records().get_membership();
    let mut rows = Vec::new();
    if let Some(owner) = membership.get_lab(&client.lab()) {
        let users = owner.get_current_list().users.iter().filter(|user| !owner.is_revoked(&user.key));
        for grant in users.filter_map(NamespaceGrant::from_user).filter(|grant| grant.namespace == name) {
            let (included, missing): (Vec<_>, Vec<_>) = grant
                .list_recipients(&membership)
                .into_iter()
                .partition(|key| owner.key_rings.iter().any(|ring| ring.has_grant_recipient(&grant, key)));
            let lab = membership.get_lab_name(&grant.lab);
            rows.push(GrantRow { lab, user_count: included.len(), missing_user_count: missing.len() });
        }
    }
    if rows.is_empty() {
        client.read_visibility(client.lab(), name).await?;
    }
    rows.sort_by(|first, second| first.lab.cmp(&second.lab));
    context.print_list(&rows, ["LAB", "USERS", "USERS ADDED SINCE"], |row| {
        [row.lab.clone(), row.user_count.to_string(), row.missing_user_count.to_string()]
    })
}

impl GrantArguments {
    async fn open_session<'a>(&self, context: &'a Context) -> Result<(LabSession<'a>, NamespaceGrant)> {
        let lab_directory = match &self.lab_directory {
            Some(directory) => directory.clone(),
            None => {
                let directory = context.config.as_deref().map(get_parent_directory);
                let directory =
                    directory.filter(|directory| directory.join(jesper_admin::ROOT_FILE_NAME).exists());
                let message =
                    "this command needs the lab's root key: pass --lab-dir, or ask the lab's administrator";
                directory.ok_or_else(|| ExitCode::Denied.with_message(message))?.into()
            }
        };
        let session = LabArguments { lab_directory, offline: self.offline, bootstrap: None }
            .open_session(context)
            .await?;
        let lab = session.lab.get_membership()?.find_lab(&self.lab).map(|lab| lab.id);
        let lab = lab.filter(|lab| *lab != session.lab.id()).ok_or_else(|| {
            ExitCode::Usage.with_message(format!("the pool has no other lab named {:?}", self.lab))
        })?;
        Ok((session, NamespaceGrant { namespace: self.name.clone(), lab }))
    }
}
