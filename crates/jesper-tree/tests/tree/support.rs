//! Fixtures that several test modules use.

use std::collections::BTreeMap;

use jesper_tree::{Forest, KeyRange, Leaf, ProvedEntry, Query, Root, verify_proof};

pub type Model = BTreeMap<Vec<u8>, Leaf>;
pub type Entries = Vec<(Vec<u8>, Leaf)>;

pub fn create_leaf(sequence: u64) -> Leaf {
    let digest = blake3::hash(&sequence.to_le_bytes()).into();
    Leaf { digest, sequence, byte_count: 10, is_live: true, location: 0 }
}

/// The leaves get the sequences 1, 2, 3 and so on.
pub fn create_model<K: AsRef<[u8]>>(keys: impl IntoIterator<Item = K>) -> Model {
    keys.into_iter().zip(1..).map(|(key, sequence)| (key.as_ref().to_vec(), create_leaf(sequence))).collect()
}

pub fn build_forest(model: &Model) -> (Forest, Root) {
    let mut forest = Forest::new();
    let root = forest.build(model.clone()).unwrap();
    (forest, root)
}

pub fn create_query(range: KeyRange) -> Query {
    Query { range, changed_since: None, include_deleted: true, limit: u32::MAX }
}

pub fn create_range(start: &str, end: &str) -> KeyRange {
    KeyRange { start: start.into(), end: Some(end.into()) }
}

pub fn convert_entry(entry: &ProvedEntry) -> (Vec<u8>, Leaf) {
    let ProvedEntry { digest, sequence, byte_count, is_live, .. } = *entry;
    (entry.key.clone(), Leaf { digest, sequence, byte_count, is_live, location: 0 })
}

/// Proves and verifies every page of `query`, and asserts that each page advances.
pub fn read_pages(forest: &Forest, root: Root, query: &Query) -> Vec<Entries> {
    let mut query = query.clone();
    let mut pages = Vec::new();
    loop {
        let page = verify_proof(&forest.get_root_hash(root), &query, &forest.prove(root, &query)).unwrap();
        assert_eq!(page.summary(), forest.get_summary(root));
        assert!(page.entries().len() <= query.limit as usize);
        pages.push(page.entries().iter().map(convert_entry).collect());
        let Some(resume_key) = page.resume_key() else { return pages };
        assert!(resume_key > query.range.start.as_slice() && query.range.contains(resume_key));
        query.range.start = resume_key.to_vec();
    }
}
