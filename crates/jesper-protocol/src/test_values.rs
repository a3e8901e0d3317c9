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

/// A directory with one chain of unsigned seals.
pub struct TestLineage {
    pub directory: ShardRegistry,
    /// The newest shard of the chain.
    pub shard: std::sync::Arc<Shard>,
    seal_count: u64,
}

impl TestLineage {
    pub fn new() -> Self {
        let pool = GeneratedPool::new(1, &[1; 6], PoolSettings::default());
        let directory = ShardRegistry::new(&pool.membership);
        let shard = directory.find_shard(&pool.labs[0].id, &[]).unwrap();
        Self { directory, shard, seal_count: 0 }
    }

    pub fn add_seal(&mut self, change_descriptor: impl FnOnce(&mut Descriptor)) {
        let mut successor = self.shard.descriptor.clone();
        change_descriptor(&mut successor);
        self.add_successors(vec![successor]);
    }

    /// The chain continues with the right half.
    pub fn add_split(&mut self) {
        let mut halves = vec![self.shard.descriptor.clone(); 2];
        let key = self.seal_count.to_be_bytes().to_vec();
        (halves[0].range.end, halves[1].range.start) = (Some(key.clone()), key);
        self.add_successors(halves);
    }

    fn add_successors(&mut self, mut successors: Vec<Descriptor>) {
        self.seal_count += 1;
        let (parent, counter) = (self.shard.id, build_counter(1, self.seal_count));
        for successor in &mut successors {
            successor.origin = Some(Origin { parent, counter, tree_root: Hash::default() });
        }
        let mut head = build_head(self.shard.descriptor.replicas[0], counter);
        head.payload.shard = parent;
        let id = successors.last().unwrap().compute_id();
        let certified = CertifiedHead { head, receipts: Vec::new() };
        let succession = Succession {
            seal: Seal { successors, excluded: Vec::new(), approvals: Vec::new(), forced: None },
            certificate: Certificate { certified, ancestor: None },
            witnesses: Vec::new(),
        };
        self.directory.add_trusted_succession(&succession.into());
        self.shard = self.directory.get_shard(&id).unwrap();
    }
}
