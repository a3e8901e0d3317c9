//! Golden bytes of format 1. They are the test vectors of `docs/reference/proofs.md`.

use jesper_tree::log::MerkleLog;
use jesper_tree::{Leaf, Query, Root};

use crate::reference::Node;
use crate::support::{Model, build_forest};

#[test]
fn tree_format_is_stable() {
    let create_entry = |key: &str, number: u8, byte_count, is_live| {
        (key.into(), Leaf { digest: [number; 32], sequence: number.into(), byte_count, is_live, location: 0 })
    };
    let model = Model::from([
        create_entry("a", 1, 5, true),
        create_entry("ab", 2, 300, true),
        create_entry("c", 3, 0, false),
    ]);
    let (forest, root) = build_forest(&model);
    assert_eq!(
        hex::encode(Root::get_empty_hash()),
        "86b2236a3485ec8b5ce5c175411a4096754946369239e396338bb56d4d61d7f6"
    );
    assert_eq!(
        hex::encode(forest.get_root_hash(root)),
        "f8b3bff7152397225721432d1e75cf410d3cc7f73409b045e527185f256b254a"
    );
    let expected_parts = [
        "600000",
        "4010a299d3912a9c92edb779d8113e08d78acbab35939b6259cf77d719cccef2",
        "0202020202020202020202020202020202020202020202020202020202020202",
        "c053523c38eacfce656f3df669f3183af4c37e9f6aec3c1186be5303532a4a02",
        "0700342600000e00c0083b1bb44aba01",
    ];
    let query = Query::point("ab");
    let reference_proof = Node::from_model(&model).prune_paths(&["LL", "R"]).encode_proof(&query);
    for proof in [forest.prove(root, &query), reference_proof] {
        assert_eq!(hex::encode(proof.as_bytes()), expected_parts.concat());
    }
}

#[test]
fn log_format_is_stable() {
    let log = MerkleLog::from_iter([[1; 32], [2; 32], [3; 32]]);
    assert_eq!(
        hex::encode(log.get_root()),
        "02e4f1d2d374bb5772a2ece2e603a131ba3fdda344a5dc33c902898c74059450"
    );
}
