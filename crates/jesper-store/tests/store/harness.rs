//! A ledger on a simulated disk with a minimal driver, and a checker of everything that it holds.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use jesper_store::{
    CommitError, Disk, ImportError, Ledger, MemoryDisk, StoreConfig, StoreError, TransferPage,
};
use jesper_tree::verify_proof;
use jesper_types::{
    CertifiedHead, Commit, CommitBody, Descriptor, Hash, Head, KeyRange, Mutation, Operation, Query,
    RecordHeader, RequestId, ShardId, Signed, Term, TrimPoint,
};

#[path = "fixtures.rs"]
mod fixtures;
pub use fixtures::*;

pub struct TestNode {
    pub disk: MemoryDisk,
    pub ledger: Ledger,
    pub now: u64,
    pub term: Term,
}

/// Everything that a ledger reports about one shard.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardContents {
    pub settled: Option<Arc<CertifiedHead>>,
    pub term_heads: Vec<Signed<Head>>,
    pub head_hashes: Vec<Hash>,
    pub tail: Vec<Arc<Commit>>,
    /// Each key's links, newest first.
    pub chains: Vec<Vec<RecordHeader>>,
}

impl TestNode {
    pub fn new(seed: u64) -> Self {
        Self::format(MemoryDisk::new(seed))
    }

    pub fn with_parity(seed: u64) -> Self {
        let disk = MemoryDisk::new(seed);
        disk.allow_parity_files();
        Self::format(disk)
    }

    fn format(disk: MemoryDisk) -> Self {
        Ledger::format(Arc::new(disk.clone()), StoreConfig::for_simulation(), 0).unwrap();
        Self::open(disk).unwrap()
    }

    pub fn open(disk: MemoryDisk) -> Result<Self, StoreError> {
        let ledger = Ledger::open(Arc::new(disk.clone()), StoreConfig::for_simulation())?;
        Ok(Self { disk, ledger, now: 0, term: Term::default() })
    }

    /// Returns a node that holds one empty shard of all keys.
    pub fn with_shard(keeps_values: bool) -> (Self, ShardId) {
        let mut node = Self::new(1);
        let shard_id = node.create_shard(0, keeps_values);
        (node, shard_id)
    }

    pub fn create_shard(&mut self, slot_id: u64, keeps_values: bool) -> ShardId {
        let descriptor = create_descriptor(slot_id, KeyRange::full());
        self.ledger.create_shard(&descriptor, keeps_values);
        descriptor.compute_id()
    }

    pub fn restart_after_power_loss(&mut self) {
        self.disk.crash();
        self.ledger = Self::open(self.disk.clone()).unwrap().ledger;
    }

    pub fn append(&mut self, shard_id: &ShardId, mutations: Vec<Mutation>) -> Result<Commit, CommitError> {
        write_commit(&mut self.ledger, shard_id, self.term, self.now, CommitBody::Write(mutations))
    }

    /// Appends and settles a commit.
    pub fn commit(&mut self, shard_id: &ShardId, mutations: Vec<Mutation>) -> Commit {
        let commit = self.append(shard_id, mutations).unwrap();
        self.ledger.settle(shard_id, certify_head(&commit.head));
        commit
    }

    /// Executes the next batch of each kind. Returns false if there was none.
    pub fn write_batch(&mut self) -> Result<bool, StoreError> {
        let batches = [self.ledger.take_write_batch(), self.ledger.take_background_batch()];
        let mut batches = batches.into_iter().flatten();
        batches.try_fold(false, |_, batch| self.ledger.finish_write_batch(batch.execute()).map(|()| true))
    }

    pub fn flush(&mut self) {
        while self.write_batch().unwrap() {}
    }

    pub fn run_for_seconds(&mut self, seconds: u64) {
        for _ in 0..seconds * 10 {
            self.now += 100_000;
            while self.ledger.run_background_step(self.now) {}
            self.flush();
        }
    }

    pub fn read_latest_value(&self, shard_id: &ShardId, name: &str) -> Option<Bytes> {
        let record = self.ledger.find_record(shard_id, &create_key(name)).unwrap()?;
        self.ledger.read_value(&record).ok().filter(|_| record.header.is_live)
    }

    /// Returns a trim of the versions of the key `name` below `first_version`, if their last link is held.
    pub fn create_trim(&self, shard_id: &ShardId, name: &str, first_version: u64) -> Option<Mutation> {
        let latest = self.ledger.find_record(shard_id, &create_key(name)).unwrap()?;
        let link = self.ledger.iterate_links(latest).find(|link| link.header.version < first_version)?;
        let request_id = RequestId { created_at: u64::MAX, nonce: 0 };
        Some(Mutation {
            request_id,
            ..create_mutation(name, Operation::Trim(TrimPoint::from_last_link(&link.header)))
        })
    }

    /// Returns the descriptors of the shard's two halves.
    pub fn plan_split(&self, shard_id: &ShardId) -> Option<[Descriptor; 2]> {
        let median = self.ledger.find_median_key(shard_id)?;
        let Descriptor { range, slot, .. } = self.ledger.get_shard(shard_id)?.descriptor().clone();
        let lower = KeyRange { start: range.start, end: Some(median.clone()) };
        Some(
            [lower, KeyRange { start: median, end: range.end }]
                .map(|range| create_descriptor(slot.id, range)),
        )
    }

    /// Returns the target and the pages that bring `receiver` up to this node's settled head.
    pub fn export_to(
        &mut self,
        receiver: &Self,
        shard_id: &ShardId,
    ) -> (Arc<CertifiedHead>, Vec<TransferPage>) {
        let shard = receiver.ledger.get_shard(shard_id).unwrap();
        let next_sequence = shard.settled().map_or(0, |settled| settled.head.counter.sequence + 1);
        let mut export = self.ledger.begin_export(shard_id, next_sequence, shard.keeps_values());
        let mut pages: Vec<TransferPage> = Vec::new();
        while pages.last().is_none_or(|page| !page.is_last) {
            pages.push(self.ledger.export_page(&mut export).unwrap());
        }
        self.ledger.end_export(export);
        (self.ledger.get_shard(shard_id).unwrap().settled().unwrap().clone(), pages)
    }

    pub fn import(
        &mut self,
        shard_id: &ShardId,
        target: &Arc<CertifiedHead>,
        pages: &[TransferPage],
    ) -> Result<bool, ImportError> {
        self.ledger.begin_import(shard_id, target.clone(), target.head.tree_root);
        pages.iter().try_fold(false, |_, page| self.ledger.import_page(shard_id, page.clone()))
    }

    /// Reads all shards, and asserts that every proof, chain link and retained value verifies.
    pub fn verify_contents(&mut self) -> BTreeMap<ShardId, ShardContents> {
        self.ledger
            .list_shards()
            .into_iter()
            .map(|shard_id| (shard_id, self.verify_shard(&shard_id)))
            .collect()
    }

    fn verify_shard(&mut self, shard_id: &ShardId) -> ShardContents {
        let tree_root = self.ledger.compute_restricted_root(shard_id, &KeyRange::full());
        let ledger = &self.ledger;
        let shard = ledger.get_shard(shard_id).unwrap();
        let sequences = 0..shard.next_sequence();
        let tail_sequences = sequences.clone().filter(|&sequence| shard.get_tail_head(sequence).is_some());
        let mut contents = ShardContents {
            settled: shard.settled().cloned(),
            term_heads: shard.term_heads().to_vec(),
            head_hashes: sequences
                .map(|sequence| ledger.get_head_hash(shard_id, sequence).unwrap())
                .collect(),
            tail: tail_sequences.map(|sequence| ledger.read_commit(shard_id, sequence).unwrap()).collect(),
            chains: Vec::new(),
        };
        let Some(head) = shard.last_head() else { return contents };
        assert!(head.shard != *shard_id || head.tree_root == tree_root);
        let query =
            Query { range: KeyRange::full(), changed_since: None, include_deleted: true, limit: u32::MAX };
        let (proof, locations) = ledger.prove(shard_id, head.counter.sequence, &query);
        let entries = verify_proof(&tree_root, &query, &proof).unwrap().into_entries();
        assert_eq!(entries.len(), locations.len());
        let mut reader = ledger.create_page_reader(locations.len());
        for (entry, location) in entries.iter().zip(locations) {
            if shard.keeps_values() {
                let record = ledger.read_record(location).unwrap();
                let value = record.header.is_live.then(|| ledger.read_value(&record).unwrap());
                assert_eq!(reader.read_with_value(location).unwrap(), (record, value));
            }
            contents.chains.push(self.verify_chain(entry.digest, location, shard.keeps_values()));
        }
        contents
    }

    fn verify_chain(&self, digest: Hash, location: u64, keeps_values: bool) -> Vec<RecordHeader> {
        let (mut next_digest, mut next_location) = (Some(digest), Some(location));
        let mut chain: Vec<RecordHeader> = Vec::new();
        while let Some(location) = next_location {
            let link = self.ledger.read_record(location).unwrap();
            assert_eq!(Some(link.header.compute_hash()), next_digest);
            if keeps_values && !chain.first().is_some_and(|latest| latest.is_removed(link.header.version)) {
                assert!(link.header.matches_value(&self.ledger.read_value(&link).unwrap()));
            }
            let is_first = chain.first().unwrap_or(&link.header).is_first_link(&link.header);
            (next_digest, next_location) =
                if is_first { (None, None) } else { (link.header.previous, link.previous) };
            chain.push(link.header);
        }
        assert!(next_digest.is_none() || !keeps_values, "a replica's chain is complete");
        chain
    }
}

/// Returns the size of all files except the reserve.
pub fn sum_data_bytes(disk: &dyn Disk) -> u64 {
    disk.list_files().unwrap().iter().filter(|file| file.name != "reserve").map(|file| file.length).sum()
}
