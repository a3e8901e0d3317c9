//! End-to-end tests of the `jesper` binary.

mod dev;
mod harness;
mod jobs;
mod proofs;
