//! Offline verification of exported proofs.

mod mutations;

use futures::TryStreamExt;
use jesper_client::*;
use jesper_types::*;

use crate::{driver::*, fake_pool::*};

/// Returns a description of everything that `bytes` proves.
fn verify_file(pool: &FakePool, bytes: &[u8]) -> Result<String, Violation> {
    let file = ProofFile::from_bytes(bytes)?;
    let verifier = ProofVerifier::for_file(pool.keys.membership.clone(), &file)?;
    match file.claim {
        ProofClaim::Record(proof) => verifier
            .verify_record(*proof)
            .map(|page| format!("{:?}", (page.owner(), &page.covered, &page.records))),
        ProofClaim::StorageReceipt(proof) => {
            verifier.verify_receipt(*proof).map(|write| format!("{:?}", write.header))
        }
        claim => panic!("unexpected claim {claim:?}"),
    }
}

#[test]
fn no_corrupted_byte_verifies_to_another_statement() {
    let mut pool = FakePool::new();
    pool.split("b");
    let client = create_client(&pool);
    let saved =
        run_operation(&client, client.put(create_key("a"), "new"), |_, request| pool.respond(request))
            .unwrap();
    let mut claims = vec![client.export_write(&saved)];
    for key in ["a", "missing"].map(create_key) {
        let page =
            run_operation(&client, client.get(pool.owner(), &key, ReadOptions::default()), |_, request| {
                pool.respond(request)
            });
        claims.push(ProofClaim::Record(Box::new(client.export_page(&page.unwrap()))));
    }
    for claim in claims {
        let mut bytes = client.create_proof_file(claim).to_bytes();
        let expected = verify_file(&pool, &bytes).unwrap();
        for index in 0..bytes.len() {
            assert!(matches!(verify_file(&pool, &bytes[..index]), Err(Violation::Malformed(_))));
            bytes[index] ^= 1;
            assert!(verify_file(&pool, &bytes).ok().is_none_or(|actual| actual == expected), "byte {index}");
            bytes[index] ^= 1;
        }
    }
}

#[test]
fn range_proof_must_tile_its_claim() {
    let mut pool = FakePool::new();
    ["b", "c"].iter().for_each(|name| pool.split(name));
    let (client, range) = (create_client(&pool), Key::get_namespace_range("data"));
    let pages = client
        .scan_range(pool.owner(), range.clone(), u64::MAX, ReadOptions::default())
        .map_ok(|page| client.export_page(&page));
    let pages = run_operation(&client, pages.try_collect(), |_, request| pool.respond(request)).unwrap();
    let (proof, verifier) =
        (RangeProof { range, limit: None, pages }, ProofVerifier::new(pool.keys.membership.clone()));
    let verify_edited = |edit: &dyn Fn(&mut RangeProof)| {
        let mut proof = proof.clone();
        edit(&mut proof);
        verifier.verify_range(proof).map(|range| range.pages.len())
    };
    assert_eq!(verify_edited(&|_| ()), Ok(3));
    for index in 0..3 {
        assert_eq!(verify_edited(&|proof| drop(proof.pages.remove(index))), Err(Violation::IncompleteRange));
    }
    assert_eq!(verify_edited(&|proof| proof.pages.clear()), Err(Violation::IncompleteRange));
    for (limit, expected) in [(2, Ok(2)), (3, Err(Violation::IncompleteRange))] {
        let actual = verify_edited(&|proof| {
            proof.pages.truncate(2);
            proof.limit = Some(limit);
        });
        assert_eq!(actual, expected);
    }
    // The first shard's tree holds no key of the later shards, but it must not prove their absence.
    let widened = verify_edited(&|proof| {
        proof.pages.truncate(1);
        proof.pages[0].query.range = proof.range.clone();
    });
    assert_eq!(widened, Err(VerifyError::WrongShard.into()));
}

#[test]
fn history_proof_must_reach_its_version_in_its_pool() {
    let mut pool = FakePool::new();
    pool.put("a", "second");
    let (client, key) = (create_client(&pool), create_key("a"));
    let history = run_operation(
        &client,
        client.get_history(pool.owner(), &key, 1, Consistency::Fresh),
        |_, request| pool.respond(request),
    );
    let mut proof = client.export_page(&history.unwrap());
    proof.records.pop();
    let file = client.create_proof_file(ProofClaim::Record(Box::new(proof)));
    assert_eq!(verify_file(&pool, &file.to_bytes()), Err(Violation::IncompleteHistory));
    let other_pool = GeneratedPool::new(2, &[1; 6], PoolSettings::default());
    assert_eq!(
        ProofVerifier::for_file(other_pool.membership, &file).err(),
        Some(Violation::WrongPool(pool.pool_id))
    );
}
