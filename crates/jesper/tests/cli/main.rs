//! End-to-end tests of the `jesper` binary.

mod dev;
mod administration;
mod founding;
mod harness;
mod status;
mod jobs;
mod proofs;
