//! An S3 gateway that runs inside a lab and verifies every proof for its users.
//!
//! It keeps no state of its own, so any number of gateways can serve one lab. 404 always means proved
//! absence, and a refusal is 503.

mod access;
mod allowlist;
mod attributes;
mod binary_keys;
mod body;
mod buckets;
mod checksums;
mod conditions;
mod copy_source;
mod error;
mod gateway;
mod keep_alive;
mod listing;
mod multipart;
mod read;
mod server;
mod write;
mod xml_body;

pub use server::{Credentials, serve_requests};
