//! Signed formats, wire messages and their verification.

pub mod certificate;
pub mod commit;
pub mod data_keys;
pub mod descriptor;
pub mod directory;
pub mod encoding;
pub mod error;
pub mod evidence;
pub mod head;
pub mod ids;
pub mod key;
pub mod pool;
pub mod record;
pub mod sabotage;
pub mod signing;
pub mod status;
pub mod verifier;
pub mod wire;
pub mod work;

pub use certificate::*;
pub use commit::*;
pub use data_keys::*;
pub use descriptor::*;
pub use directory::*;
pub use encoding::*;
pub use error::*;
pub use evidence::*;
pub use head::*;
pub use ids::*;
pub use jesper_tree::{Hash, KeyRange, Proof, Query};
pub use key::*;
pub use pool::*;
pub use record::*;
pub use signing::*;
pub use verifier::*;
pub use work::{Acceptance, JobId, TaskId, WorkReceipt, WorkReceiptError, WorkResult, WorkerSettings};
