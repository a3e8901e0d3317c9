//! The decoding bounds of the lists and byte strings that a peer or a file supplies.
//!
//! A field names one of these decoders in `deserialize_with`, unless it is always inside a value with a byte limit.
//! The same decoders read stored data and forwarded items. A bound therefore admits everything that a node of any
//! release has accepted, also from a lying lab, and validation applies the exact limit later.

use std::io::{Read, Result};

use borsh::BorshDeserialize;
pub use jesper_tree::decoding::{decode_bounded_list, decode_bounded_value, decode_with_byte_limit};

use crate::MembershipUpdate;

/// Exceeds the size of all node lists and key rings that a node keeps of one lab.
pub const MAX_UPDATE_LIST_BYTES: usize = 10 << 20;

macro_rules! define_list_decoders {
    ($($(#[$doc:meta])* $name:ident: $max_length:expr;)*) => {$(
        $(#[$doc])*
        #[inline]
        pub fn $name<T: BorshDeserialize>(reader: &mut impl Read) -> Result<Vec<T>> {
            decode_bounded_list::<{ $max_length }, T, _>(reader)
        }
    )*};
}

macro_rules! define_value_decoders {
    ($($(#[$doc:meta])* $name:ident: $max_bytes:expr;)*) => {$(
        $(#[$doc])*
        #[inline]
        pub fn $name<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T> {
            decode_bounded_value::<{ $max_bytes }, T>(reader)
        }
    )*};
}

define_list_decoders! {
    /// A path in a Merkle log, which has at most 64 levels.
    decode_path: 256;
    /// The records, mutations, heads or routes of one page, commit or request. Their senders stop at 2,048.
    decode_page: 4096;
    /// A few items per lab, per node or per shard of one owner, or a batch of gossip.
    decode_batch: 1 << 16;
    /// The ids of all evidence that a node holds, the hashes of a page of heads, or a lineage in a proof file.
    decode_inventory: 1 << 20;
    /// The pages or records of a proof file, which take about as much memory as space in the file.
    decode_file_items: 1 << 24;
}

define_value_decoders! {
    /// A key, the metadata or the removed versions of a record, a name, or a short list of keys.
    decode_small: 64 << 10;
    /// An item of evidence, of which nodes store only those up to 64 KiB.
    decode_evidence: 128 << 10;
    /// An error message or a log, a membership update, a task definition, or a table with an entry per lab.
    decode_medium: 2 << 20;
    /// A record's value, a seal, or a tally.
    decode_large: 8 << 20;
    /// A value that takes about its size in memory and may fill a frame, such as a payload or a term start.
    decode_payload: 32 << 20;
}

/// Decodes the updates of a publication or a gossip message.
pub fn decode_updates(reader: &mut impl Read) -> Result<Vec<MembershipUpdate>> {
    decode_with_byte_limit(reader, MAX_UPDATE_LIST_BYTES, |mut reader| {
        decode_bounded_list::<{ 1 << 14 }, _, _>(&mut reader)
    })
}

/// Decodes the updates of a response, which a node ends at [`crate::MAX_MEMBERSHIP_RESPONSE_BYTES`].
pub fn decode_update_page(reader: &mut impl Read) -> Result<Vec<MembershipUpdate>> {
    decode_with_byte_limit(reader, 16 << 20, |mut reader| decode_batch(&mut reader))
}
