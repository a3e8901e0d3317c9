//! Pools for development, tests and benchmarks: all labs' directories under one directory, and a process per node.

mod layout;
mod pool;
mod process;
mod readiness;

pub use layout::{DevHosts, DevLayout, compute_uneven_node_counts, find_free_loopback_ports};
pub use pool::DevPool;
pub use process::{DevNode, attach_to_parent};
