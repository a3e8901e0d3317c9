//! Values for the unit tests of the state machines, which verify no signatures.

use jesper_types::*;

/// Later than every timer that starts at 0.
pub const START_TIME: Timestamp = 1_000_000 * crate::SECOND;
pub const SIGNATURE: Signature = Signature { path: Vec::new(), bytes: [0; 64] };

/// Returns one member of each of `COUNT` labs.
pub fn build_members<const COUNT: usize>() -> [Member; COUNT] {
    let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
    std::array::from_fn(|index| Member { node: pool.labs[index].get_node(0), incarnation: 0 })
}

pub fn build_term(number: u64) -> Term {
    Term { number, nonce: 0 }
}

pub fn build_counter(term_number: u64, sequence: u64) -> Counter {
    Counter { term: build_term(term_number), sequence }
}

pub fn build_head(signer: Member, counter: Counter) -> Signed<Head> {
    let payload = Head {
        shard: ShardId::default(),
        counter,
        kind: HeadKind::Write,
        signer,
        timestamp: START_TIME,
        tree_root: Hash::default(),
        batch_root: Hash::default(),
        log_root: Hash::default(),
    };
    Signed { payload, signature: SIGNATURE }
}
