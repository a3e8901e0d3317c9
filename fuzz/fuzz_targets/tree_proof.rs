//! The input is a query followed by proof bytes. Only the prover's own bytes may verify, and they
//! must yield what a scan of the tree yields.

#![no_main]

use borsh::BorshDeserialize;
use jesper_fuzz::TREE;
use jesper_tree::{Proof, Query, verify_proof};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut remaining = input;
    let Some(query) = Query::deserialize(&mut remaining).ok().filter(|query| query.limit > 0) else { return };
    let (forest, root) = &*TREE;
    let (root_hash, expected_proof) = (forest.get_root_hash(*root), forest.prove(*root, &query));
    let proof = Proof::from_bytes(remaining.to_vec());
    assert_eq!(verify_proof(&root_hash, &query, &proof).is_ok(), proof == expected_proof);

    let page = verify_proof(&root_hash, &query, &expected_proof).unwrap();
    let expected_entries = forest.iter_from(*root, b"", None).filter(|&(key, leaf)| {
        query.range.contains(key)
            && page.resume_key().is_none_or(|resume_key| key < resume_key)
            && (leaf.is_live || query.include_deleted)
            && Some(leaf.sequence) > query.changed_since
    });
    let entries = page.entries().iter().map(|entry| (entry.key.as_slice(), entry.digest));
    assert!(entries.eq(expected_entries.map(|(key, leaf)| (key, leaf.digest))));
    assert!(page.resume_key().is_none() || page.entries().len() == query.limit as usize);
});
