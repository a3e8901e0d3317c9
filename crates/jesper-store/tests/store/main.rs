//! Tests of the store through its public API.

mod bad_blocks;
mod commits;
mod corrupt_records;
mod crashes;
mod deferred_reads;
mod disks;
mod failing_disk;
mod harness;
mod header_cache;
mod long_chains;
mod node_store;
mod parity;
mod quarantine;
mod reclaiming;
mod recovery;
mod space;
mod transfers;
mod transient_errors;
mod undecodable;
