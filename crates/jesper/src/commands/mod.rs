//! The subcommands. Each module has an `Arguments` type and `run(Arguments, &Context) -> anyhow::Result<()>`.

mod accept_loss;
mod completions;
mod copy;
mod demo;
mod dev;
mod du;
mod evidence;
mod find;
mod gc;
mod get;
mod history;
mod job;
mod lab;
mod lab_session;
mod locate;
mod ls;
mod membership_lock;
mod namespace;
mod namespace_grants;
mod node;
mod node_drain;
mod node_replace_disk;
mod node_run;
mod pool;
mod pool_activation;
mod pool_amendment;
mod pool_merge;
mod pool_publication;
mod pool_settings;
mod publication;
mod put;
mod repair;
mod restore;
mod revocation;
mod rm;
mod rotation_checks;
mod s3;
mod snapshot;
mod stat;
mod status;
mod sync;
mod tier;
mod user;
mod verify;
mod watch;

use crate::context::Context;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the five promises on a temporary pool
    Demo(demo::Arguments),
    /// Create, list and delete namespaces, set their retention, and share them with one lab
    Namespace(namespace::Arguments),
    /// Save a file or stdin under a key
    Put(put::Arguments),
    /// Print a proved value
    Get(get::Arguments),
    /// List the keys under a prefix, with a completeness proof
    Ls(ls::Arguments),
    /// List the keys under a prefix that match a name pattern or metadata
    Find(find::Arguments),
    /// Attribute the quota to namespaces or directories
    Du(du::Arguments),
    /// Print a key's size, version and metadata
    Stat(stat::Arguments),
    /// List every version of a key
    History(history::Arguments),
    /// Print each key under a prefix that changes or is deleted
    Watch(watch::Arguments),
    /// Save an earlier version as the newest
    Restore(restore::Arguments),
    /// Copy a key or a directory within the pool
    Cp(copy::Arguments),
    /// Copy a key or a directory within your lab, and delete each source once its copy is saved
    Mv(copy::Arguments),
    /// Delete or purge keys
    Rm(rm::Arguments),
    /// Copy a directory to or from the pool
    Sync(sync::Arguments),
    /// Serve the pool to S3 clients
    S3(Box<s3::Arguments>),
    /// Create, export and verify citable snapshots
    Snapshot(snapshot::Arguments),
    /// Remove expired versions and abandoned uploads now
    Gc(gc::Arguments),
    /// Accept that key ranges may have lost saved writes, so that they can be read again
    AcceptLoss(accept_loss::Arguments),
    /// Continue empty in the key ranges of which no copy remains
    Repair(repair::Arguments),
    /// Show the shard of a key, with its writer and replicas
    Locate(locate::Arguments),
    /// Check a proof, receipt or evidence file offline
    Verify(verify::Arguments),
    /// List and export evidence of forks, and resume a forked shard
    Evidence(evidence::Arguments),
    /// Run batch jobs on other labs' nodes
    Job(job::Arguments),
    /// Show each lab's accepted work and tier, or export a tier claim
    Tier(tier::Arguments),
    /// Run a pool for development on this machine
    Dev(dev::Arguments),
    /// Create a lab, join a pool and manage the root key
    Lab(lab::Arguments),
    /// Found a pool, and admit or remove labs
    Pool(pool::Arguments),
    /// Run, add, drain and retire nodes
    Node(node::Arguments),
    /// Issue, rotate and revoke user keys
    User(user::Arguments),
    /// Show the pool's health, with a next step for each problem
    Status(status::Arguments),
    /// Print a shell completion script
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, context: &Context) -> anyhow::Result<()> {
        match self {
            Self::Demo(arguments) => demo::run(arguments, context),
            Self::Namespace(arguments) => namespace::run(arguments, context),
            Self::Put(arguments) => put::run(arguments, context),
            Self::Get(arguments) => get::run(arguments, context),
            Self::Ls(arguments) => ls::run(arguments, context),
            Self::Find(arguments) => find::run(arguments, context),
            Self::Du(arguments) => du::run(arguments, context),
            Self::Cp(arguments) => copy::run(arguments, copy::Mode::Copy, context),
            Self::Mv(arguments) => copy::run(arguments, copy::Mode::Move, context),
            Self::Stat(arguments) => stat::run(arguments, context),
            Self::History(arguments) => history::run(arguments, context),
            Self::Watch(arguments) => watch::run(arguments, context),
            Self::Restore(arguments) => restore::run(arguments, context),
            Self::Rm(arguments) => rm::run(arguments, context),
            Self::Sync(arguments) => sync::run(arguments, context),
            Self::S3(arguments) => s3::run(*arguments, context),
            Self::Snapshot(arguments) => snapshot::run(arguments, context),
            Self::AcceptLoss(arguments) => accept_loss::run(arguments, context),
            Self::Repair(arguments) => repair::run(arguments, context),
            Self::Gc(arguments) => gc::run(arguments, context),
            Self::Locate(arguments) => locate::run(arguments, context),
            Self::Verify(arguments) => verify::run(arguments, context),
            Self::Evidence(arguments) => evidence::run(arguments, context),
            Self::Job(arguments) => job::run(arguments, context),
            Self::Tier(arguments) => tier::run(arguments, context),
            Self::Dev(arguments) => dev::run(arguments, context),
            Self::Lab(arguments) => lab::run(arguments, context),
            Self::Pool(arguments) => pool::run(arguments, context),
            Self::Node(arguments) => node::run(arguments, context),
            Self::User(arguments) => user::run(arguments, context),
            Self::Status(arguments) => status::run(arguments, context),
            Self::Completions(arguments) => completions::run(arguments, context),
        }
    }
}
