//! Who belongs to a pool: its static trust root, the signed updates that change it, and what follows
//! from both, namely permissions and placement.

mod access;
mod admission;
mod amendment;
mod client_config;
mod config;
mod config_cache;
mod decisions;
mod files;
mod generated;
mod key_ring;
mod lab;
mod lab_updates;
mod limits;
mod membership;
mod namespace_settings;
mod node_list;
mod node_proof;
mod ordering;
mod placement;
mod proposal;
#[cfg(test)]
mod proposal_tests;
mod rank_cache;
mod sites;
#[cfg(test)]
mod tests;
mod updates;

pub use access::*;
pub use admission::*;
pub use amendment::*;
pub use client_config::*;
pub use config::*;
pub use files::*;
pub use generated::*;
pub use key_ring::*;
pub use lab::*;
pub use lab_updates::*;
pub use limits::*;
pub use membership::*;
pub use namespace_settings::*;
pub use node_list::*;
pub use node_proof::*;
pub use ordering::*;
pub use proposal::*;
pub use sites::*;
pub use updates::*;
