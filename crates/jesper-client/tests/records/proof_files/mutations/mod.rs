//! Seeded property tests: a file with mutated fields is refused, or its statement is true.

mod proofs;
mod snapshots;

use futures::TryStreamExt;
use jesper_client::*;
use jesper_types::{wire::Record, *};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{driver::*, fake_pool::*};

const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];
const STEP_COUNT: usize = 12;
const SPLIT_STEP_INDEX: usize = 8;

/// Honest proofs of one state of the namespace `data`.
struct Step {
    /// Per name in `NAMES`.
    records: Vec<PageProof>,
    histories: Vec<PageProof>,
    /// The namespace in three ranges. The split is between the last two.
    blocks: Vec<PageProof>,
    /// The namespace in one range per shard.
    shard_pages: Vec<PageProof>,
    receipt: ReceiptProof,
}

/// A random history of one lab with the proofs of each state.
struct Corpus {
    pool: FakePool,
    steps: Vec<Step>,
    rng: ChaCha8Rng,
}

fn read_record(pool: &mut FakePool, key: &Key) -> PageProof {
    let client = create_client(pool);
    let read = client.get(pool.owner(), key, ALLOW_STALE);
    client.export_page(&run_operation(&client, read, |_, request| pool.respond(request)).unwrap())
}

fn read_history(pool: &mut FakePool, key: &Key) -> PageProof {
    let client = create_client(pool);
    let read = client.get_history(pool.owner(), key, 1, Consistency::AllowStale);
    client.export_page(&run_operation(&client, read, |_, request| pool.respond(request)).unwrap())
}

fn read_pages(pool: &mut FakePool, range: KeyRange) -> Vec<PageProof> {
    let (client, options) = (create_client(pool), ReadOptions { include_deleted: true, ..ALLOW_STALE });
    let pages =
        client.scan_range(pool.owner(), range, u64::MAX, options).map_ok(|page| client.export_page(&page));
    run_operation(&client, pages.try_collect(), |_, request| pool.respond(request)).unwrap()
}

impl Step {
    fn read(pool: &mut FakePool, saved: SavedRecord) -> Self {
        let (keys, scope) = (NAMES.map(create_key), Key::get_namespace_range("data"));
        let bounds = [&scope.start, keys[1].as_bytes(), keys[3].as_bytes(), scope.end.as_ref().unwrap()];
        let ranges =
            bounds.windows(2).map(|pair| KeyRange { start: pair[0].into(), end: Some(pair[1].into()) });
        Self {
            records: keys.iter().map(|key| read_record(pool, key)).collect(),
            histories: keys.iter().map(|key| read_history(pool, key)).collect(),
            blocks: ranges.flat_map(|range| read_pages(pool, range)).collect(),
            shard_pages: read_pages(pool, scope),
            receipt: ReceiptProof { lineage: read_record(pool, &saved.record.header.key).lineage, saved },
        }
    }
}

impl Corpus {
    fn generate(seed: u64) -> Self {
        let (mut pool, mut rng) = (FakePool::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut generate_step = |index: usize| {
            if index == SPLIT_STEP_INDEX {
                pool.split("d");
            }
            let operation = match rng.random_range(0..6) {
                0 => Operation::Delete,
                1 => Operation::Purge,
                _ => create_put(&index.to_string()),
            };
            // The last name stays absent.
            let saved =
                pool.apply(create_key(NAMES[rng.random_range(0..4)]), operation, RequestId::default());
            Step::read(&mut pool, saved)
        };
        let steps = (0..STEP_COUNT).map(&mut generate_step).collect();
        Self { pool, steps, rng }
    }

    /// Returns the true headers of `key` up to `sequence`, newest first.
    fn list_versions(&self, key: &[u8], sequence: u64) -> Vec<&RecordHeader> {
        let links = self.steps[STEP_COUNT - 1].histories.iter().flat_map(|history| &history.records);
        let headers = links.map(|link| &link.header);
        headers
            .filter(|header| header.key.as_bytes() == key && header.counter.commit.sequence <= sequence)
            .collect()
    }

    /// Returns the true live headers of `range` at the head of `page`.
    fn list_live_headers(&self, range: &KeyRange, page: &ProvedPage) -> Vec<&RecordHeader> {
        let keys = NAMES.map(create_key).into_iter().filter(|key| range.contains(key.as_bytes()));
        let latest = keys.filter_map(|key| {
            self.list_versions(key.as_bytes(), page.head.head.counter.sequence).first().copied()
        });
        latest.filter(|header| header.is_live).collect()
    }

    fn select_page(&mut self) -> PageProof {
        let step = self.steps.choose(&mut self.rng).unwrap();
        let pages = [&step.records, &step.histories, &step.blocks, &step.shard_pages];
        pages.choose(&mut self.rng).unwrap().choose(&mut self.rng).unwrap().clone()
    }

    fn mutate_range(&mut self, range: &mut KeyRange) {
        let donor = self.select_page().query.range;
        match self.rng.random_range(0..5) {
            0 => *range = donor,
            1 => range.start = donor.start,
            2 => range.end = donor.end,
            3 => range.end = None,
            // These bytes are no key, and sort after all keys.
            _ => *range = KeyRange::point(b"data/a"),
        }
    }

    fn mutate_records(&mut self, records: &mut Vec<Record>) {
        let donors = self.select_page().records;
        match (self.rng.random_range(0..5), records.last_mut()) {
            (0, _) => drop(records.pop()),
            (1, _) => records.extend(donors),
            (2, Some(record)) => record.value = Some("forged".into()),
            (3, Some(record)) => flip_bit(&mut record.header, &mut self.rng),
            _ => *records = donors,
        }
    }

    /// Replaces one field by that of another honest page, or edits it. The pattern names every field.
    fn mutate_page(&mut self, page: &mut PageProof) {
        let PageProof { lineage, shard, head, query, proof, records, excess_records, min_version } = page;
        let Query { range, changed_since, include_deleted, limit } = query;
        let donor = self.select_page();
        match self.rng.random_range(0..14) {
            0 => *lineage = donor.lineage,
            1 => *shard = donor.shard,
            2 => *head = donor.head,
            3 => self.mutate_range(range),
            4 => *changed_since = Some(self.rng.random_range(0..20)),
            5 => *include_deleted ^= true,
            6 => *limit = self.rng.random_range(0..4),
            7 => *proof = donor.proof,
            8 => self.mutate_records(records),
            9 => self.mutate_records(excess_records),
            10 => excess_records.extend(records.pop()),
            11 => *min_version = *[None, Some(0), Some(2), Some(u64::MAX)].choose(&mut self.rng).unwrap(),
            12 => *page = donor,
            _ => flip_bit(page, &mut self.rng),
        }
    }
}

/// Flips one bit of the encoding, which reaches every nested field. It keeps `value` if the result does not decode.
fn flip_bit<T: borsh::BorshSerialize + borsh::BorshDeserialize>(value: &mut T, rng: &mut impl Rng) {
    let mut bytes = encode(value);
    let index = rng.random_range(0..bytes.len());
    bytes[index] ^= 1 << rng.random_range(0..8);
    if let Ok(mutated) = decode(&bytes) {
        *value = mutated;
    }
}
