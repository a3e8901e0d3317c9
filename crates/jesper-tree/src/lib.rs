//! The namespaced Merkle tree, its proofs and their verifier, and an append-only Merkle log.
//!
//! The tree is a binary Patricia trie over byte-string keys in byte order. A [`Forest`] holds any
//! number of immutable versions that share structure. `docs/reference/proofs.md` specifies the formats.
//!
//! ```
//! use jesper_tree::{Forest, Leaf, Query, Root, verify_proof};
//!
//! let mut forest = Forest::new();
//! let leaf = Leaf { digest: [7; 32], sequence: 1, byte_count: 5, is_live: true, location: 0 };
//! let root = forest.update(Root::EMPTY, &[(b"key", leaf)])?;
//!
//! let query = Query::point(b"key");
//! let proved = verify_proof(&forest.get_root_hash(root), &query, &forest.prove(root, &query))?;
//! assert_eq!(proved.entries()[0].digest, [7; 32]);
//! forest.release(root);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

pub mod decoding;
pub mod log;

mod error;
mod forest;
mod hashing;
mod key_bits;
mod leaf;
mod proof;
mod query;
mod split;

pub use error::{ProofError, UpdateError};
pub use forest::{Forest, Iter, LeafTotals, Root};
pub use leaf::{Leaf, Summary};
pub use proof::{MAX_PAGE_BYTES, MAX_PROOF_BYTES, Proof, ProvedEntry, ProvedRange, verify_proof};
pub use query::{KeyRange, Query};
pub use split::SplitProof;

/// A BLAKE3 hash.
pub type Hash = [u8; 32];

/// The maximum length of a key in the tree. Range bounds may be longer.
pub const MAX_KEY_BYTES: usize = 1300;

/// The maximum number of inner nodes above a leaf.
pub const MAX_DEPTH: usize = 512;

/// The maximum `sequence` of a leaf.
pub const MAX_SEQUENCE: u64 = (1 << 48) - 1;

/// The maximum `byte_count` of a leaf. The sum in a [`Summary`] saturates at this value.
pub const MAX_BYTE_COUNT: u64 = (1 << 48) - 1;
