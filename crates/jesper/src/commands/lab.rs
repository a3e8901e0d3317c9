//! `jesper lab`: creates a lab, joins it to a pool and manages its root key.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use jesper_admin::{AdminError, LabDirectory};
use jesper_types::{Lab, Membership, PoolConfig, SecretKey};
use serde_json::json;

use super::lab_session::LabArguments;
use crate::context::{Context, block_on};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: LabCommand,
}

#[derive(clap::Subcommand)]
enum LabCommand {
    /// Create a lab's root key, admin user and public file
    Create {
        /// The OWNER in addresses: lowercase letters, digits and '-'
        name: String,
        #[command(flatten)]
        lab: LabArguments,
    },
    /// Join a pool that this lab founded or was admitted to
    Join {
        /// The pool config
        #[arg(long, value_name = "POOL_TOML")]
        pool: PathBuf,
        #[command(flatten)]
        lab: LabArguments,
    },
    /// Send the lab's node list to the pool, and restore any data key that its key ring has lost
    Publish(LabArguments),
    /// Replace the root key; nodes, users and data are not affected
    RotateKey(LabArguments),
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        match arguments.command {
            LabCommand::Create { name, lab } => create_lab(&name, &lab.lab_directory, context),
            LabCommand::Join { pool, lab } => join_pool(&pool, &lab, context).await,
            LabCommand::Publish(lab) => {
                let mut session = lab.open_session(context).await?;
                // It can repeat a revocation that has reached too few labs.
                session.needs_lab_quorum = true;
                session.commit_list(json!({}), "Signed the node list.".into()).await?;
                lab.recover_generations(session).await
            }
            LabCommand::RotateKey(lab) => {
                let mut session = lab.open_session(context).await?;
                session.check_rotation_preconditions().await.context("nothing was changed")?;
                session.lab.rotate_root_key(SecretKey::generate())?;
                let fields = json!({ "root_key": session.lab.list().get_root_key() });
                session.commit_list(fields, "Replaced the root key. Back up root.toml again.".into()).await
            }
        }
    })
}

fn create_lab(name: &str, directory: &Path, context: &Context) -> Result<()> {
    let lab = LabDirectory::create(directory, name, SecretKey::generate(), SecretKey::generate())?;
    let public_path = lab.get_lab_file_path();
    let text = format!(
        "Created lab {name} with id {}.\nBack up root.toml. Add nodes with `jesper node add`, then send {} to the other labs.",
        lab.id(),
        public_path.display()
    );
    context.print_result(&json!({ "lab": name, "id": lab.id(), "public_file": public_path }), text)
}

async fn join_pool(pool_path: &Path, lab: &LabArguments, context: &Context) -> Result<()> {
    let mut session = lab.open_unrefreshed_session(context)?;
    let (config, mut membership) = (PoolConfig::load(pool_path)?, Membership::load(pool_path)?);
    let name = session.lab.list().name.clone();
    // A founder joins before any node runs. An admitted lab fetches its certificate from the running pool.
    let is_pool_running = !membership.get_lab(&session.lab.id()).is_some_and(Lab::is_founder) && !lab.offline;
    if is_pool_running {
        let client = session.connect(&membership).await.context(AdminError::NotMember(name.clone()))?;
        // The lab's nodes would spread an unpublished change in the sponsor's `pool.updates`.
        let labs = Vec::from_iter(membership.list_all_labs().map(|lab| lab.id));
        membership = client.fetch_published_membership(&labs).await?;
    }
    session.lab.join_pool(&config, membership)?;
    if is_pool_running {
        session.publish_list().await?;
    }
    let text = format!(
        "Lab {name} joined pool {}.\nMove each directory in {} to its machine, and run `jesper node run --dir DIRECTORY` there.",
        config.id,
        lab.lab_directory.join("nodes").display()
    );
    context.print_result(&json!({ "lab": name, "pool": config.id }), text)
}
