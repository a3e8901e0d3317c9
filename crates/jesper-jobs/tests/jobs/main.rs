//! Tests of the native sandbox and of work receipts. Tests that need the binary are in the `jesper` crate.

mod native_sandbox;
mod receipts;
