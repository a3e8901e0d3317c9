//! Administration: lab directories, node configs, founding a pool, and local pools of node
//! processes for development and tests.

mod certificate_file;
mod dev;
mod error;
mod key_rotation;
mod lab_directory;
mod lab_members;
mod namespace_grants;
mod node_config;
mod old_lab_files;
mod pending_files;
mod pool_files;
mod public_files;
mod root_key_file;
mod user_revocations;

pub use certificate_file::CertificateFile;
pub use dev::{
    DevHosts, DevLayout, DevNode, DevPool, attach_to_parent, compute_uneven_node_counts,
    find_free_loopback_ports,
};
pub use error::AdminError;
pub use lab_directory::{ADMIN_USER_NAME, LabDirectory, ROOT_FILE_NAME};
pub use lab_members::NodeOptions;
pub use node_config::NodeConfig;
pub use public_files::{LabFile, PublicFile, found_pool};
pub use root_key_file::RootKeyFile;

pub const POOL_FILE_NAME: &str = "pool.toml";
pub const CLIENT_FILE_NAME: &str = "client.toml";
pub const NODE_FILE_NAME: &str = "node.toml";
