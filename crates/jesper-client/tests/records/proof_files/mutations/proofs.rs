//! Records, ranges, storage receipts and evidence.

use std::sync::Arc;

use super::*;

impl Corpus {
    fn generate_claim(&mut self) -> ProofClaim {
        let (step_index, mut page) = (self.rng.random_range(0..STEP_COUNT), self.select_page());
        let mut pages = match self.rng.random_range(0..4) {
            0 => {
                (0..self.rng.random_range(0..3)).for_each(|_| self.mutate_page(&mut page));
                return ProofClaim::Record(Box::new(page));
            }
            1 => return self.generate_receipt_claim(step_index),
            2 => vec![page],
            _ => self.steps[step_index].blocks.clone(),
        };
        let index = self.rng.random_range(0..pages.len());
        (0..self.rng.random_range(0..3)).for_each(|_| self.mutate_page(&mut pages[index]));
        let end = pages[pages.len() - 1].query.range.end.clone();
        let (mut range, mut limit) = (KeyRange { start: pages[0].query.range.start.clone(), end }, None);
        match self.rng.random_range(0..6) {
            0 => self.mutate_range(&mut range),
            1 => limit = Some(self.rng.random_range(0..4)),
            2 => drop(pages.remove(index)),
            3 => pages.push(self.select_page()),
            _ => {}
        }
        ProofClaim::Range(RangeProof { range, limit, pages })
    }

    fn generate_receipt_claim(&mut self, step_index: usize) -> ProofClaim {
        let mut receipt = self.steps[step_index].receipt.clone();
        let ReceiptProof { lineage, saved: SavedRecord { record, certificate } } = &mut receipt;
        let donor = self.steps.choose(&mut self.rng).unwrap().receipt.clone();
        match self.rng.random_range(0..4) {
            0 => *lineage = donor.lineage,
            1 => *record = donor.saved.record,
            2 => *certificate = donor.saved.certificate,
            _ => flip_bit(&mut receipt, &mut self.rng),
        }
        ProofClaim::StorageReceipt(Box::new(receipt))
    }

    fn check_claim(&self, file: ProofFile) -> Result<(), Violation> {
        let verifier = ProofVerifier::for_file(self.pool.keys.membership.clone(), &file)?;
        match file.claim {
            ProofClaim::Record(proof) => {
                let page = verifier.verify_record(*proof)?;
                let key = Key::from_bytes(page.query.range.start.clone()).unwrap();
                let versions = self.list_versions(key.as_bytes(), page.head.head.counter.sequence);
                let headers = Vec::from_iter(page.records.iter().map(|record| &record.header));
                assert!(versions.starts_with(&headers) && versions.is_empty() == headers.is_empty());
                assert_true_values(&page);
            }
            ProofClaim::Range(proof) => {
                let range = verifier.verify_range(proof)?;
                for key in NAMES.map(create_key) {
                    let pages = range.pages.iter().filter(|page| page.covered.contains(key.as_bytes()));
                    assert_eq!(pages.count(), usize::from(range.covered.contains(key.as_bytes())));
                }
                for page in &range.pages {
                    let headers =
                        page.records.iter().map(|record| &record.header).filter(|header| header.is_live);
                    assert_eq!(Vec::from_iter(headers), self.list_live_headers(&page.covered, page));
                    assert_true_values(page);
                }
            }
            ProofClaim::StorageReceipt(proof) => {
                let header = &verifier.verify_receipt(*proof)?.header;
                assert!(self.list_versions(header.key.as_bytes(), u64::MAX).contains(&header));
            }
            ProofClaim::Version(_) | ProofClaim::Evidence(_) | ProofClaim::Extension { .. } => unreachable!(),
        }
        Ok(())
    }
}

fn assert_true_values(page: &ProvedPage) {
    let is_true =
        |record: &Record| record.value.as_ref().is_none_or(|value| record.header.matches_value(value));
    assert!(page.records.iter().all(is_true));
}

#[test]
fn mutated_proofs_are_refused_or_true() {
    for seed in 0..4 {
        let mut corpus = Corpus::generate(seed);
        let client = create_client(&corpus.pool);
        let mut accepted_count = 0;
        for _ in 0..1500 {
            let mut file = client.create_proof_file(corpus.generate_claim());
            if corpus.rng.random_ratio(1, 50) {
                flip_bit(&mut file.pool, &mut corpus.rng);
            }
            accepted_count += usize::from(corpus.check_claim(file).is_ok());
        }
        assert!((150..1350).contains(&accepted_count), "seed {seed} accepts {accepted_count} files");
    }
}

#[test]
fn mutated_evidence_convicts_only_for_the_real_fork() {
    let mut corpus = Corpus::generate(0);
    let mut copies = [FakePool::new(), FakePool::new()];
    copies[0].put("a", "first branch");
    copies[1].put("a", "second branch");
    let verifier = ProofVerifier::new(corpus.pool.keys.membership.clone());
    let descriptor = copies[0].shards[0].descriptor.clone();
    // These heads are all on the one honest history of the corpus.
    let select_branch = |corpus: &mut Corpus| Branch {
        descriptor: descriptor.clone(),
        head: corpus.select_page().head.head.clone(),
    };
    let original = create_fork_evidence([&copies[0], &copies[1]]);
    for _ in 0..1000 {
        let mut evidence = original.clone();
        flip_bit(&mut evidence, &mut corpus.rng);
        let result = verifier.verify_evidence(evidence);
        assert!(result.ok().is_none_or(|evidence| evidence.compute_id() == original.compute_id()));

        let branches = [select_branch(&mut corpus), select_branch(&mut corpus)];
        let records =
            [(); 2].map(|()| corpus.steps.choose(&mut corpus.rng).unwrap().receipt.saved.record.clone());
        let log = Conflict::Log { head_hash: branches[1].head.compute_hash(), path: Vec::new() };
        for conflict in [Conflict::SameCounter, Conflict::Records(Box::new(records)), log] {
            assert!(verifier.verify_evidence(Evidence::new_fork(branches.clone(), conflict)).is_err());
        }
    }
}

#[test]
fn base_of_a_forced_seal_needs_a_replica_and_reports_the_loss() {
    let (mut pool, key) = (FakePool::new(), create_key("a"));
    let verifier = ProofVerifier::new(pool.keys.membership.clone());
    let follows_loss =
        |page: &PageProof| verifier.follows_possible_loss(&ProofClaim::Record(Box::new(page.clone())));
    let earlier_page = read_record(&mut pool, &key);
    pool.force_split("b");
    let mut page = read_record(&mut pool, &key);
    verifier.verify_record(page.clone()).unwrap();
    assert_eq!(follows_loss(&page), Ok(true));
    assert_eq!(follows_loss(&PageProof { lineage: page.lineage.clone(), ..earlier_page }), Ok(false));

    // The owner signs the seal again, after the last two replicas have lost their disks too.
    let succession = Arc::make_mut(&mut page.lineage[0]);
    let incarnations = &mut succession.seal.forced.as_mut().unwrap().incarnations;
    incarnations.extend(pool.shards[0].descriptor.replicas[..2].iter().map(|replica| {
        let notice = Incarnation { member: Member { incarnation: 1, ..*replica } };
        pool.keys.get_node_key(&replica.node).sign(&pool.pool_id, notice)
    }));
    let owner_key = pool.keys.get_node_key(&pool.signer.node);
    let head = Head { batch_root: succession.seal.compute_hash(), ..page.head.head.payload.clone() };
    let payload = ReceiptPayload { head_hash: head.compute_hash(), member: pool.signer };
    let receipt =
        Receipt { member_index: WRITER_INDEX, signature: owner_key.sign(&pool.pool_id, payload).signature };
    let head = owner_key.sign(&pool.pool_id, head);
    succession.certificate.certified = CertifiedHead { head: head.clone(), receipts: vec![receipt] };
    succession.witnesses = pool.keys.sign_witnesses(succession.parent(), 0);
    page.head = Arc::new(CertifiedHead { head, receipts: Vec::new() });
    let error = verifier.verify_record(page).unwrap_err().to_string();
    assert!(error.contains("no replica has receipted"), "{error}");
}

#[test]
fn inline_size_follows_from_the_stored_size() {
    let (mut pool, encryption) = (FakePool::new(), Some(([7u8; 16], [8u8; 32])));
    for (encryption, expected_size) in [(None, 33), (encryption, 5)] {
        let metadata = encode(&(ENVELOPE_TAG, 1u64 << 40, None::<u8>, encryption, Vec::<u8>::new()));
        let operation = Operation::Put { value: vec![1; 33].into(), metadata };
        let header = pool.apply(create_key("a"), operation, RequestId::default()).record.header;
        assert_eq!(ObjectInfo::from_header(pool.owner(), header, |_, _| None).size, expected_size);
    }
}
