//! Prints the memory use and the CPU time of each operation of Jesper's tree.
//!
//! `cargo run --release --bin costs -- --leaves 30000000`; see `journal/tree.md`.

use clap::Parser;
use jesper_tree::log::MerkleLog;
use jesper_tree::{KeyRange, Query, verify_proof};
use tree_designs::*;

const QUERY_COUNT: usize = 10_000;
const LOG_SIZE: u64 = 1_000_000;

fn main() {
    let options = Options::parse();
    let keys = list_sorted_keys(options.leaves);
    let (initial_bytes, start) = (get_resident_bytes(), get_cpu_seconds());
    let get_bytes_per_leaf = || (get_resident_bytes() - initial_bytes) / options.leaves as f64;
    let mut tree = JesperTree::build(&keys);
    println!(
        "build: {:.2} s, {:.1} resident bytes per leaf",
        get_cpu_seconds() - start,
        get_bytes_per_leaf()
    );

    for batch_size in BATCH_SIZES {
        let rates =
            (0..options.runs).map(|_| pollster::block_on(measure_updates(&mut tree, options, batch_size)));
        let costs: Vec<_> = rates.map(|rate| 1e6 / rate.per_cpu_second).collect();
        println!("update in a batch of {batch_size}: {costs:.2?} µs");
    }
    println!("after updates: {:.1} resident bytes per leaf", get_bytes_per_leaf());

    measure_proofs("point", &tree, options, Query::point);
    let create_range_query = |key: Key| Query {
        range: KeyRange { start: key.into(), end: None },
        limit: 100,
        ..Query::point(key)
    };
    measure_proofs("100-key range", &tree, options, create_range_query);

    let mut log = MerkleLog::new();
    measure_calls("log push", 0..LOG_SIZE, |index| log.push(derive_key(index)));
    measure_calls("log root", LOG_SIZE / 2..LOG_SIZE, |size| log.get_root_at(size)[0]);
}

fn measure_proofs(name: &str, tree: &JesperTree, options: Options, create_query: impl Fn(Key) -> Query) {
    let keys = (0..QUERY_COUNT).map(|_| derive_key(rand::random_range(0..options.leaves)));
    let queries: Vec<_> = keys.map(create_query).collect();
    let create_proof = |query| tree.forest.prove(tree.root, query);
    let sizes =
        measure_calls(&format!("{name} prove"), &queries, |query| create_proof(query).as_bytes().len());
    let (mean_size, max_size) = (sizes.iter().sum::<usize>() / QUERY_COUNT, sizes.iter().max().unwrap());
    println!("{name} proof: mean {mean_size} bytes, maximum {max_size}");

    let root_hash = tree.forest.get_root_hash(tree.root);
    let proofs: Vec<_> = queries.iter().map(create_proof).collect();
    measure_calls(&format!("{name} verify"), queries.iter().zip(&proofs), |(query, proof)| {
        assert_eq!(verify_proof(&root_hash, query, proof).unwrap().entries()[0].key, query.range.start);
    });
}

fn get_resident_bytes() -> f64 {
    let statistics = std::fs::read_to_string("/proc/self/statm").unwrap();
    statistics.split(' ').nth(1).unwrap().parse::<f64>().unwrap() * rustix::param::page_size() as f64
}
