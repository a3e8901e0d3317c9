//! A node's state machines. Time, randomness, messages and finished fsyncs are inputs, so the
//! node process and the simulator drive the same [`Core`].

mod ages;
mod audit;
mod balancer;
mod clocks;
mod commit_clock;
mod context;
mod copy_window;
mod core;
mod damaged_store;
mod disk_stalls;
mod distribution;
mod distribution_message;
mod divergence;
pub mod gossip;
mod gossip_message;
mod import_credit;
mod lease;
mod lineage_pages;
mod link_repair;
mod liveness;
mod machine_load;
mod membership_check;
pub mod message;
mod owner_loads;
mod peer_latency;
mod record_cache;
mod request_pacing;
mod reservation_table;
mod rollback;
mod shard;
mod sync_schedule;
#[cfg(test)]
mod test_values;
mod timer;
mod transfer_budget;
mod unlogged_heads;
mod unsynced_commits;
mod withheld_values;
mod work_shares;
mod writer_assignments;

pub use self::core::Core;
pub use context::Output;
pub use distribution_message::{DistributionMessage, ValueReference};
pub use message::{AgeMessage, AgeSample, LinkMessage, PeerMessage, ShardMessage};
pub use timer::ClockReadings;

/// Durations are microseconds, like timestamps.
const MILLISECOND: u64 = 1000;
const SECOND: u64 = 1000 * MILLISECOND;
