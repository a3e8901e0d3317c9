//! End-to-end tests of the `jesper` binary.

mod data;
mod demo;
mod dev;
mod administration;
mod founding;
mod harness;
mod status;
mod jobs;
mod library;
mod privacy;
mod proofs;
mod snapshots;
mod sync;
