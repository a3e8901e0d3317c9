//! Exports of snapshots that a lying owner assembles from honest proofs, and signs.

use std::{collections::BTreeMap, sync::Arc};

use super::*;

#[derive(Clone)]
struct ForgedBlock {
    keys: KeyRange,
    cut_index: u32,
    page: PageProof,
    histories: Vec<PageProof>,
}

struct ForgedSnapshot {
    name: Vec<u8>,
    namespace: Option<String>,
    cuts: Vec<PageProof>,
    blocks: Vec<ForgedBlock>,
    /// The successions in the index. `None` selects the index of format version 3.
    successions: Option<Vec<Arc<Succession>>>,
    /// The size that each object declares, and the chunk that follows its entry.
    chunked: Option<(u64, Vec<u8>)>,
}

fn get_sequence(page: &PageProof) -> u64 {
    page.head.head.counter.sequence
}

impl ForgedSnapshot {
    /// Returns a snapshot of `data` with one cut and one block per page of `pages`.
    fn from_pages(pages: Vec<PageProof>) -> Self {
        let create_block = |(page, cut_index): (&PageProof, u32)| ForgedBlock {
            keys: page.query.range.clone(),
            cut_index,
            page: page.clone(),
            histories: Vec::new(),
        };
        let blocks = pages.iter().zip(0..).map(create_block).collect();
        Self {
            name: "s".into(),
            namespace: Some("data".into()),
            cuts: pages,
            blocks,
            successions: None,
            chunked: None,
        }
    }

    /// Moves the first `count` successions of each lineage into the index.
    fn share_successions(&mut self, count: usize) {
        let pages =
            self.blocks.iter_mut().flat_map(|block| block.histories.iter_mut().chain([&mut block.page]));
        let prefixes =
            pages.chain(&mut self.cuts).flat_map(|page| page.lineage.drain(..count.min(page.lineage.len())));
        self.successions.get_or_insert_default().extend(prefixes);
    }

    /// Returns the records that a verifier derives from `block`, if it accepts that.
    fn list_records<'a>(&self, block: &'a ForgedBlock) -> Vec<&'a Record> {
        let sequence = self.cuts.get(block.cut_index as usize).map_or(0, get_sequence);
        let precedes_cut = |record: &&Record| record.header.counter.commit.sequence <= sequence;
        let mut histories = block.histories.iter();
        let records = block.page.records.iter().filter_map(|record| {
            Some(record).filter(precedes_cut).or_else(|| histories.next()?.records.iter().find(precedes_cut))
        });
        records.filter(|record| record.header.is_live).collect()
    }

    /// Saves the snapshot in a copy of `pool`, and returns its export. `values` are by their hashes.
    fn export(&self, pool: &FakePool, values: &BTreeMap<Hash, Vec<u8>>) -> Vec<u8> {
        let (mut pool, client) = (pool.clone(), create_client(pool));
        let (mut frames, mut references, mut record_count, mut byte_count) = (Vec::new(), Vec::new(), 0, 0);
        for block in &self.blocks {
            let encoded = encode(&(&block.page, &block.histories));
            references.push((&block.keys, block.cut_index, 0u64, encoded.len() as u32, hash_value(&encoded)));
            frames.push(encoded);
            for Record { header, .. } in self.list_records(block) {
                frames.push(encode(&(
                    0u8,
                    values.get(&header.value_hash).unwrap_or(&Vec::new()),
                    None::<u8>,
                )));
                frames.extend(self.chunked.iter().map(|(_, chunk)| chunk.clone()));
                record_count += 1;
                byte_count += self.chunked.as_ref().map_or(header.value_size.into(), |(size, _)| *size);
            }
        }
        let fields = (pool.owner(), &self.namespace, &self.cuts, references);
        let (kind, payload) = match &self.successions {
            None => ("snapshot-index", encode(&fields)),
            Some(successions) => ("snapshot-index-with-successions", encode(&(fields, successions))),
        };
        let index = client.create_proof_file(ProofClaim::Extension { kind: kind.into(), payload }).to_bytes();
        let system = [
            ("root", hex::encode(hash_object("jesper.snapshot", &hash_value(&index)))),
            ("record-count", u64::to_string(&record_count)),
            ("byte-count", u64::to_string(&byte_count)),
            ("index-offset", "0".into()),
        ];
        let system = system.into_iter().chain(self.namespace.clone().map(|name| ("namespace", name)));
        let system = system.map(|(name, text)| (name.to_owned(), text)).collect();
        let metadata = encode(&Metadata { system, ..Metadata::default() });
        let metadata = encode(&(ENVELOPE_TAG, 0u64, None::<u8>, None::<u8>, metadata));
        let key = Key::new(SNAPSHOTS_NAMESPACE, &self.name).unwrap();
        pool.apply(key.clone(), Operation::Put { value: Default::default(), metadata }, RequestId::default());
        let record = client.create_proof_file(ProofClaim::Record(Box::new(read_record(&mut pool, &key))));
        let frames = [record.to_bytes(), index].into_iter().chain(frames).flat_map(|frame| encode(&frame));
        EXPORT_FORMAT.encode_header().into_iter().chain(frames).collect()
    }

    /// Verifies a snapshot whose pages hold their values.
    fn verify(&self, pool: &FakePool) -> ObjectResult<ExportSummary> {
        let values = collect_values(self.blocks.iter().map(|block| &block.page));
        ExportReader::open(&self.export(pool, &values)[..], pool.keys.membership.clone())?.finish()
    }

    fn assert_refused(&self, pool: &FakePool, expected_reason: &str) {
        let error = self.verify(pool).unwrap_err().to_string();
        assert!(error.contains(expected_reason), "{error}");
    }
}

fn collect_values<'a>(pages: impl Iterator<Item = &'a PageProof>) -> BTreeMap<Hash, Vec<u8>> {
    let values = pages.flat_map(|page| &page.records).filter_map(|record| record.value.as_ref());
    values.map(|value| (hash_value(value), value.to_vec())).collect()
}

impl Corpus {
    /// Returns `honest_index` in most calls, and otherwise any step's index.
    fn select_step_index(&mut self, honest_index: usize) -> usize {
        if self.rng.random_ratio(1, 8) { self.rng.random_range(0..STEP_COUNT) } else { honest_index }
    }

    fn generate_snapshot(&mut self) -> ForgedSnapshot {
        let cut_step_index = self.rng.random_range(0..STEP_COUNT);
        let page_step_index = self.rng.random_range(cut_step_index..STEP_COUNT);
        let mut snapshot = ForgedSnapshot::from_pages(Vec::new());
        for block_index in 0..3 {
            let [cut_step_index, page_step_index] =
                [cut_step_index, page_step_index].map(|index| self.select_step_index(index));
            let page = self.steps[page_step_index].blocks[block_index].clone();
            let mut cuts = self.steps[cut_step_index].shard_pages.iter();
            let cut = cuts.find(|cut| cut.query.range.covers(&page.query.range)).unwrap().clone();
            let mut histories = Vec::new();
            for record in page
                .records
                .iter()
                .filter(|record| record.header.counter.commit.sequence > get_sequence(&cut))
            {
                let name_index = NAMES.iter().position(|name| create_key(name) == record.header.key).unwrap();
                let step_index = self.select_step_index(page_step_index);
                histories.push(self.steps[step_index].histories[name_index].clone());
            }
            if snapshot.cuts.last().is_none_or(|last| encode(last) != encode(&cut)) {
                snapshot.cuts.push(cut);
            }
            let cut_index = snapshot.cuts.len() as u32 - 1;
            snapshot.blocks.push(ForgedBlock { keys: page.query.range.clone(), cut_index, page, histories });
        }
        let block_index = self.rng.random_range(0..3);
        let ForgedBlock { keys, cut_index, page, histories } = &mut snapshot.blocks[block_index];
        match self.rng.random_range(0..16) {
            0 => self.mutate_range(keys),
            1 => *cut_index = self.rng.random_range(0..3),
            2 => self.mutate_page(page),
            3 => histories.iter_mut().for_each(|history| self.mutate_page(history)),
            4 => drop(histories.pop()),
            5 => self.mutate_page(&mut snapshot.cuts[*cut_index as usize]),
            6 => drop(snapshot.blocks.remove(block_index)),
            7 => snapshot.namespace = None,
            _ => {}
        }
        snapshot
    }

    fn check_export(&self, export: &[u8]) -> ObjectResult<()> {
        let mut reader = ExportReader::open(export, self.pool.keys.membership.clone())?;
        let mut headers = Vec::new();
        while let Some(object) = reader.read_object()? {
            headers.push(object.info.header);
        }
        let cuts = reader.list_cuts()?;
        for key in NAMES.map(create_key) {
            assert!(cuts.iter().any(|cut| cut.shard.descriptor.range.contains(key.as_bytes())));
        }
        for cut in &cuts {
            let range = &cut.shard.descriptor.range;
            let actual =
                Vec::from_iter(headers.iter().filter(|header| range.contains(header.key.as_bytes())));
            assert_eq!(actual, self.list_live_headers(range, cut));
        }
        Ok(())
    }
}

#[test]
fn mutated_snapshots_are_refused_or_hold_one_state_of_each_shard() {
    for seed in 0..4 {
        let mut corpus = Corpus::generate(seed);
        let values = collect_values(corpus.steps.iter().flat_map(|step| &step.blocks));
        let mut accepted_count = 0;
        for _ in 0..200 {
            let export = corpus.generate_snapshot().export(&corpus.pool, &values);
            accepted_count += usize::from(corpus.check_export(&export).is_ok());
        }
        assert!((20..180).contains(&accepted_count), "seed {seed} accepts {accepted_count} exports");
    }
}

#[test]
fn mutated_snapshots_with_shared_successions_are_refused_or_hold_one_state_of_each_shard() {
    for seed in 0..4 {
        let mut corpus = Corpus::generate(seed);
        let values = collect_values(corpus.steps.iter().flat_map(|step| &step.blocks));
        let mut accepted_count = 0;
        for _ in 0..400 {
            let mut snapshot = corpus.generate_snapshot();
            snapshot.share_successions(usize::MAX);
            let successions = snapshot.successions.as_mut().unwrap();
            successions.dedup();
            match corpus.rng.random_range(0..8) {
                0 => drop(successions.pop()),
                1 => successions.extend(corpus.select_page().lineage),
                2 | 3 => flip_bit(successions, &mut corpus.rng),
                4 => corpus.mutate_page(&mut snapshot.blocks[0].page),
                _ => {}
            }
            let has_succession = !successions.is_empty();
            let export = snapshot.export(&corpus.pool, &values);
            accepted_count += usize::from(corpus.check_export(&export).is_ok() && has_succession);
        }
        assert!((20..360).contains(&accepted_count), "seed {seed} accepts {accepted_count} exports");
    }
}

#[test]
fn shared_successions_are_verified_and_report_their_losses() {
    let mut pool = FakePool::new();
    pool.force_split("b");
    pool.put("c", "value");
    pool.split("d");
    pool.apply(Key::new(SNAPSHOTS_NAMESPACE, "other").unwrap(), create_put(""), RequestId::default());
    let mut snapshot = ForgedSnapshot::from_pages(read_pages(&mut pool, Key::get_namespace_range("data")));
    for _ in 0..2 {
        snapshot.share_successions(1);
        assert!(snapshot.verify(&pool).unwrap().follows_possible_loss);
    }
    let succession = Arc::make_mut(&mut snapshot.successions.as_mut().unwrap()[0]);
    succession.certificate.certified.receipts.clear();
    assert!(snapshot.verify(&pool).is_err());
    snapshot.successions = Some(Vec::new());
    assert!(snapshot.verify(&pool).is_err());
}

#[test]
fn two_states_on_both_sides_of_the_reserved_namespaces_are_reported() {
    let mut pool = FakePool::new();
    let low_range = KeyRange { start: Vec::new(), end: Some(b"_".into()) };
    let earlier_pages = read_pages(&mut pool, low_range.clone());
    pool.put("a", "second");
    let high_pages = read_pages(&mut pool, KeyRange { start: b"`".into(), end: None });
    for (low_pages, expected) in [(earlier_pages, true), (read_pages(&mut pool, low_range), false)] {
        let snapshot = ForgedSnapshot {
            namespace: None,
            ..ForgedSnapshot::from_pages([low_pages, high_pages.clone()].concat())
        };
        assert_eq!(snapshot.verify(&pool).unwrap().has_two_shard_states, expected);
    }
}

#[test]
fn possible_loss_is_reported_before_a_cut_and_refused_after_it() {
    let (mut pool, scope) = (FakePool::new(), Key::get_namespace_range("data"));
    let earlier_pages = read_pages(&mut pool, scope.clone());
    pool.force_split("b");
    pool.apply(Key::new(SNAPSHOTS_NAMESPACE, "other").unwrap(), create_put(""), RequestId::default());
    let mut snapshot = ForgedSnapshot::from_pages(read_pages(&mut pool, scope));
    assert!(snapshot.verify(&pool).unwrap().follows_possible_loss);
    snapshot.cuts = earlier_pages;
    snapshot.blocks[1].cut_index = 0;
    snapshot.assert_refused(&pool, "does not follow the cut");
    snapshot.share_successions(usize::MAX);
    snapshot.assert_refused(&pool, "does not follow the cut");
}

#[test]
fn name_and_namespace_must_be_valid() {
    let mut pool = FakePool::new();
    let pages = read_pages(&mut pool, Key::get_namespace_range("data"));
    for name in [&b"a\xff"[..], b"a\n"] {
        ForgedSnapshot { name: name.into(), ..ForgedSnapshot::from_pages(pages.clone()) }
            .assert_refused(&pool, "its name is invalid");
    }
    let pages = read_pages(&mut pool, Key::get_namespace_range("data "));
    let snapshot = ForgedSnapshot { namespace: Some("data ".into()), ..ForgedSnapshot::from_pages(pages) };
    snapshot.assert_refused(&pool, "its namespace is invalid");
}

#[test]
fn encrypted_chunk_must_have_its_declared_size() {
    for (size, is_valid) in [(5u64, true), (CHUNK_BYTES as u64, false)] {
        let (mut pool, chunk) = (FakePool::new(), vec![1; 33]);
        let manifest = encode(&vec![((0u8, 0u64, 0u32), hash_value(&chunk), size, false)]);
        let metadata =
            encode(&(ENVELOPE_TAG, size, Some([0u8; 16]), Some(([7u8; 16], [8u8; 32])), Vec::<u8>::new()));
        let operation = Operation::Put { value: manifest.into(), metadata };
        pool.apply(Key::new("scans", "a").unwrap(), operation, RequestId::default());
        let pages = read_pages(&mut pool, Key::get_namespace_range("scans"));
        let (namespace, chunked) = (Some("scans".into()), Some((size, chunk)));
        let snapshot = ForgedSnapshot { namespace, chunked, ..ForgedSnapshot::from_pages(pages) };
        assert_eq!(snapshot.verify(&pool).is_ok(), is_valid);
    }
}
