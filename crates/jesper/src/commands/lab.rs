//! `jesper lab`: creates a lab, joins it to a pool and manages its root key.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use jesper_admin::{AdminError, LabDirectory};
use jesper_types::{Lab, Membership, OFFLINE_VERSION_STEP, PoolConfig, SecretKey, compute_next_version};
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
    Publish {
        #[command(flatten)]
        lab: LabArguments,
        /// Sign the list with a version above the one that `pool publish` has named
        #[arg(long, value_name = "VERSION", requires = "offline", value_parser = clap::value_parser!(u64).range(..1 << 62))]
        after_version: Option<u64>,
        /// Abandon an interrupted root key rotation whose lab directory is lost
        #[arg(long, conflicts_with = "offline")]
        discard_rotation: bool,
        /// Finish a root key rotation although nodes of other labs do not respond
        #[arg(long, conflicts_with = "offline")]
        force: bool,
    },
    /// Replace the root key; nodes, users and data are not affected
    RotateKey {
        #[command(flatten)]
        lab: LabArguments,
        /// Continue although nodes of other labs do not respond; that undoes a retirement which only they hold
        #[arg(long, conflicts_with = "offline")]
        force: bool,
    },
}

pub fn run(arguments: Arguments, context: &Context) -> Result<()> {
    block_on(async {
        match arguments.command {
            LabCommand::Create { name, lab } => create_lab(&name, &lab.lab_directory, context),
            LabCommand::Join { pool, lab } => join_pool(&pool, &lab, context).await,
            LabCommand::Publish { lab, after_version, discard_rotation, force } => {
                let mut session = lab.open_session(context).await?;
                session.forces_rotation = force;
                (session.discards_rotation, session.is_repetition) = (discard_rotation, true);
                match after_version.map(|version| version.max(session.lab.list().version)) {
                    Some(version) => {
                        session.lab.save_list_as(compute_next_version(version, OFFLINE_VERSION_STEP))?
                    }
                    None => session.save_and_publish_list().await?,
                }
                session.print_change(json!({}), "Signed the node list.".into())?;
                lab.recover_generations(session).await
            }
            LabCommand::RotateKey { lab, force } => {
                let mut session = lab.open_session(context).await?;
                session.forces_rotation = force;
                session.check_rotation_preconditions().await.context("nothing was changed")?;
                session.lab.rotate_root_key(SecretKey::generate())?;
                jesper_types::test_hooks::reach_pause_point("after-root-key-save");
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
        session.is_online = true;
        let failure =
            "the lab has joined, but its node list is not published; retry with `jesper lab publish`";
        session.refresh_membership(true).await.context(failure)?;
        session.save_and_publish_list().await.context(failure)?;
    }
    let text = format!(
        "Lab {name} joined pool {}.\nMove each directory in {} to its machine, and run `jesper node run --dir DIRECTORY` there.",
        config.id,
        lab.lab_directory.join("nodes").display()
    );
    context.print_result(&json!({ "lab": name, "pool": config.id }), text)
}
