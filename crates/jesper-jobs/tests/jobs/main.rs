//! Tests of the sandboxes and of work receipts. Tests on a running pool are in the `jesper` crate.

mod native_sandbox;
mod receipts;
mod wasi_sandbox;
