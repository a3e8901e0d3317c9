//! Tests of the store through its public API.

mod commits;
mod crashes;
mod disks;
mod harness;
mod reclaiming;
mod recovery;
mod transfers;
