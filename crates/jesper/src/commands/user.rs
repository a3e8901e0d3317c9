//! `jesper user`: issues, rotates and revokes a lab's scoped user keys.

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use jesper_types::{Key, NamespaceGrant, Permission, Scope, SecretKey};
use serde_json::json;
use strum::VariantNames;

use super::lab_session::{LabArguments, LabSession};
use crate::context::{Context, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: UserCommand,
}

#[derive(clap::Subcommand)]
enum UserCommand {
    /// Issue a key and write its client config
    Add {
        #[command(flatten)]
        user: UserArguments,
        /// Restrict the key to these namespaces [default: all]
        #[arg(long = "namespace", value_name = "NAME,...", value_delimiter = ',', value_parser = parse_namespace)]
        namespaces: Vec<String>,
        /// The permitted operations [default: read,write,delete, and without --namespace also manage,jobs]
        #[arg(long = "allow", value_name = "PERMISSION,...", value_delimiter = ',')]
        #[arg(value_parser = PossibleValuesParser::new(Permission::VARIANTS).try_map(|name| name.parse::<Permission>()))]
        permissions: Vec<Permission>,
    },
    /// Revoke a user's key and issue a new one with the same scope
    Rotate(UserArguments),
    /// Revoke a user's key; what it saved stays valid
    Revoke(UserArguments),
    /// List the lab's users
    List(LabArguments),
}

#[derive(clap::Args)]
struct UserArguments {
    /// The user's name: lowercase letters, digits and '-'
    name: String,
    #[command(flatten)]
    lab: LabArguments,
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        match arguments.command {
            UserCommand::Add { user, namespaces, permissions } => {
                let scope = build_scope(namespaces, permissions)?;
                issue_user(&mut user.lab.open_setup_session(context).await?, &user.name, scope).await
            }
            UserCommand::Rotate(UserArguments { name, lab }) => {
                let mut session = lab.open_session(context).await?;
                let is_recovery = session.lab.file().is_none();
                let scope = match session.lab.get_user(&name).map(|user| user.scope.clone()) {
                    Ok(scope) => session.lab.revoke_user(&name).map(|()| scope)?,
                    // An outdated `lab.toml` keeps only the revocation of an unpublished rotation.
                    Err(_) if name == jesper_admin::ADMIN_USER_NAME => Scope::new_unrestricted(),
                    Err(error) => return Err(error.into()),
                };
                issue_user(&mut session, &name, scope).await?;
                if is_recovery { lab.recover_generations(session).await } else { Ok(()) }
            }
            UserCommand::Revoke(UserArguments { name, lab }) => {
                let mut session = lab.open_session(context).await?;
                session.lab.revoke_user(&name)?;
                session.commit_list(json!({ "user": name }), format!("Revoked the key of user {name}.")).await
            }
            UserCommand::List(lab) => {
                let mut session = lab.open_unrefreshed_session(context)?;
                let is_refreshed = session.refresh_membership(false).await.is_ok();
                session.lab.require_list()?;
                let mut users = session.lab.list().users.clone();
                if !is_refreshed {
                    eprintln!("warning: cannot reach the pool; this list is from the lab directory");
                } else if let Some(published) = session.lab.find_published_lab().filter(|_| session.is_online)
                {
                    users.clone_from(&published.get_current_list().users);
                    users.retain(|user| !published.is_revoked(&user.key));
                    if session.lab.has_unpublished_change() {
                        eprintln!("warning: lab.toml has an unpublished change; --offline lists its users");
                    }
                }
                users.retain(|user| NamespaceGrant::from_user(user).is_none());
                context.print_list(&users, ["USER", "PERMISSIONS", "NAMESPACES"], |user| {
                    let namespaces = user.scope.namespaces.as_ref().map_or("all".into(), join_names);
                    [user.name.clone(), join_names(&user.scope.permissions), namespaces]
                })
            }
        }
    })
}

fn build_scope(namespaces: Vec<String>, mut permissions: Vec<Permission>) -> Result<Scope> {
    let namespaces = (!namespaces.is_empty()).then(|| namespaces.into_iter().collect());
    if permissions.is_empty() {
        permissions.extend([Permission::Read, Permission::Write, Permission::Delete]);
        permissions
            .extend([Permission::Manage, Permission::Jobs].into_iter().filter(|_| namespaces.is_none()));
    }
    if namespaces.is_some() && permissions.contains(&Permission::Jobs) {
        let message = "the jobs permission cannot be combined with --namespace: a lab's jobs hold keys to inputs from any namespace";
        return Err(crate::exit::ExitCode::Usage.with_message(message));
    }
    Ok(Scope { permissions: permissions.into_iter().collect(), namespaces })
}

async fn issue_user(session: &mut LabSession<'_>, name: &str, scope: Scope) -> Result<()> {
    let config_path = session.lab.issue_user(name, scope, SecretKey::generate())?;
    let text = format!(
        "Issued a key to user {name}. Their config is {}, with the pool files beside it.",
        config_path.display()
    );
    session.commit_list(json!({ "user": name, "config": config_path }), text).await
}

pub(super) fn parse_namespace(name: &str) -> Result<String> {
    anyhow::ensure!(!name.starts_with('_'), "namespaces that start with '_' are reserved");
    Key::new(name, [])?;
    Ok(name.into())
}

fn join_names(names: impl IntoIterator<Item = impl ToString>) -> String {
    names.into_iter().map(|name| name.to_string()).collect::<Vec<_>>().join(",")
}
