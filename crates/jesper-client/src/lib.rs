//! The client library of a Jesper pool. It trusts no node: every result is verified first.
//!
//! [`RecordClient`] reads and writes single records. [`ProofFile`] carries its results to a verifier
//! that has only the pool config.

mod error;
mod proof_file;
mod records;
mod verified;

pub use error::{Answer, Answers, Error, Result, Violation};
pub use proof_file::*;
pub use records::*;
pub use verified::Verified;
