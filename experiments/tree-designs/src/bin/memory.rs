//! The cost of random memory accesses over the size of a tree: the other half of the update roofline.
//!
//! `cargo run --release --bin memory`; see `journal/tree.md`.

use std::hint::black_box;

use clap::Parser;
use memmap2::{Advice, MmapMut};
use tree_designs::{Options, get_cpu_seconds};

const BYTES_PER_LEAF: usize = 152;
const ACCESS_COUNT: usize = 2_000_000;

fn main() {
    let options = Options::parse();
    let length = options.leaves as usize * BYTES_PER_LEAF;
    let mut memory = MmapMut::map_anon(length).unwrap();
    memory.advise(Advice::HugePage).unwrap();
    black_box(&mut memory).fill(black_box(0));
    for _ in 0..options.runs {
        let dependent = measure_accesses(length, |previous, offset| memory[offset + usize::from(previous)]);
        let overlapped = measure_accesses(length, |previous, offset| previous | memory[offset]);
        let written =
            measure_accesses(length, |previous, offset| previous | std::mem::take(&mut memory[offset]));
        println!(
            "dependent read {dependent:.0} ns, overlapped read {overlapped:.0} ns, overlapped write {written:.0} ns"
        );
    }
}

fn measure_accesses(length: usize, access: impl FnMut(u8, usize) -> u8) -> f64 {
    let offsets: Vec<_> = (0..ACCESS_COUNT).map(|_| rand::random_range(0..length)).collect();
    let start = get_cpu_seconds();
    black_box(offsets.iter().copied().fold(0, access));
    (get_cpu_seconds() - start) * 1e9 / ACCESS_COUNT as f64
}
