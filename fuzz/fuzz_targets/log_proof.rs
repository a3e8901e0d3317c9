//! The input is a leaf, an index, a size and a path. Only the log's own leaf and path may verify.

#![no_main]

use jesper_fuzz::{LOG, decode_canonical};
use jesper_tree::Hash;
use jesper_tree::log::verify_inclusion;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((leaf, index, size, path)) = decode_canonical::<(Hash, u64, u64, Vec<Hash>)>(input) else {
        return;
    };
    let is_valid = index < size
        && size <= LOG.len()
        && LOG.get_leaf(index) == Some(leaf)
        && path == LOG.prove_inclusion(index, size);
    let root = LOG.get_root_at(size.min(LOG.len()));
    assert_eq!(verify_inclusion(&leaf, index, size, &path, &root).is_ok(), is_valid);
});
