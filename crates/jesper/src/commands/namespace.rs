//! `jesper namespace`: creates, lists and deletes namespaces, sets their retention periods, and grants them to other labs.

use std::time::Duration;

use anyhow::Result;
use jesper_client::{Namespace, Visibility};
use serde::Serialize;

use super::namespace_grants::{GrantArguments, grant_namespace, list_grants, revoke_namespace};
use crate::context::{Context, block_on_io};
use crate::rows::format_time;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    User(UserCommand),
    /// Let one other lab read a private namespace, and run jobs on it. Requires your lab's root key
    Grant(GrantArguments),
    /// End a grant: that lab can decrypt nothing that is written afterwards
    Revoke(GrantArguments),
}

/// The commands that need a client config.
#[derive(clap::Subcommand)]
enum UserCommand {
    /// Create a namespace in your lab
    Create {
        /// Up to 63 ASCII letters, digits, '-' and '_'
        name: String,
        /// Let every pool member read it. The default encrypts values for your lab, but not key names. This cannot be changed later
        #[arg(long)]
        shared: bool,
        /// Remove a version this long after it is replaced or deleted, such as 30d. Requires the purge permission
        #[arg(long, value_name = "DURATION", value_parser = parse_retention)]
        retention: Option<Retention>,
    },
    /// List the namespaces of a lab
    List {
        /// The default is your lab
        owner: Option<String>,
    },
    /// Set how long replaced and deleted versions are kept
    Retention {
        name: String,
        /// `forever`, or a duration such as 30d or 6months, which requires the purge permission
        #[arg(value_parser = parse_retention)]
        period: Retention,
    },
    /// Delete a namespace that has no live key
    Delete { name: String },
    /// List the labs to which a namespace of your lab is granted
    Grants { name: String },
}

#[derive(Clone, Copy)]
struct Retention(Option<Duration>);

#[derive(Serialize)]
struct NamespaceRow {
    name: String,
    visibility: String,
    retention: String,
    created: String,
}

pub fn run(Arguments { command }: Arguments, context: &Context) -> Result<()> {
    match command {
        Command::User(command) => block_on_io(run_user_command(command, context)),
        Command::Grant(arguments) => block_on_io(grant_namespace(arguments, context)),
        Command::Revoke(arguments) => block_on_io(revoke_namespace(arguments, context)),
    }
}

async fn run_user_command(command: UserCommand, context: &Context) -> Result<()> {
    let client = context.connect()?;
    let namespace = match command {
        UserCommand::Create { name, shared, retention } => {
            let visibility = if shared { Visibility::Shared } else { Visibility::Private };
            match retention {
                Some(Retention(period)) => {
                    client.create_namespace_with_retention(&name, visibility, period).await?
                }
                None => client.create_namespace(&name, visibility).await?,
            }
        }
        UserCommand::Retention { name, period } => client.set_retention(&name, period.0).await?,
        UserCommand::List { owner } => {
            let owner = crate::connection::resolve_owner(&client, owner.as_deref()).await?;
            let rows =
                Vec::from_iter(client.list_namespaces(owner).await?.into_iter().map(NamespaceRow::from));
            return context.print_list(&rows, ["NAME", "VISIBILITY", "RETENTION", "CREATED"], |row| {
                [&row.name, &row.visibility, &row.retention, &row.created].map(String::clone)
            });
        }
        UserCommand::Grants { name } => return list_grants(&name, &client, context).await,
        UserCommand::Delete { name } => {
            client.delete_namespace(&name).await?;
            return context
                .print_result(&serde_json::json!({ "name": name }), format!("deleted namespace {name}"));
        }
    };
    let row = NamespaceRow::from(namespace);
    let lab = client.records().get_membership().get_lab_name(&client.lab());
    context.print_result(
        &row,
        format!("namespace {lab}:{} is {} (retention: {})", row.name, row.visibility, row.retention),
    )
}

impl From<Namespace> for NamespaceRow {
    fn from(namespace: Namespace) -> Self {
        Self {
            name: namespace.name,
            visibility: namespace.visibility.to_string(),
            retention: namespace
                .retention
                .map_or("forever".into(), |period| humantime::format_duration(period).to_string()),
            created: format_time(namespace.created_at),
        }
    }
}

fn parse_retention(text: &str) -> Result<Retention> {
    Ok(Retention((text != "forever").then(|| parse_age(text)).transpose()?))
}

/// Parses an age of versions, for which both minutes and months are plausible.
pub(super) fn parse_age(text: &str) -> Result<Duration> {
    let has_ambiguous_unit = text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "m");
    anyhow::ensure!(!has_ambiguous_unit, "the unit `m` is ambiguous; use `min` or `months`");
    Ok(humantime::parse_duration(text)?)
}
