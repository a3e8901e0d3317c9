//! Tests of the tree and the log through their public API.

mod forest;
mod forged_proofs;
mod formats;
mod log;
mod properties;
mod reference;
mod reference_encoder;
mod support;
