//! The client library of a Jesper pool. It trusts no node: every result is verified first.
//!
//! Start with [`Client`], which stores objects of any size in shared and private namespaces. Below it,
//! [`RecordClient`] reads and writes single records. [`ProofFile`] carries its results to a verifier
//! that has only the pool config.

mod authors;
mod error;
mod maintenance;
mod objects;
mod proof_file;
mod range_marks;
mod records;
mod snapshots;
mod verified;
mod views;

pub use authors::AuthorNames;
pub use error::{Error, NodeOutcome, NodeOutcomes, Result, Violation};
pub use maintenance::*;
pub use objects::*;
pub use proof_file::*;
pub use records::*;
pub use snapshots::*;
pub use verified::Verified;
pub use views::*;
