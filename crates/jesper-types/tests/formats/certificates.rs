//! Forged heads, receipts and saved records.

use jesper_types::*;

use crate::fixture::Fixture;

const QUORUM: [u8; 4] = [0, 2, 4, WRITER_INDEX];
const INVALID_RECEIPT: Result<(), VerifyError> = Err(VerifyError::InvalidSignature(ReceiptPayload::DOMAIN));

fn verify_edited(
    edit: impl FnOnce(&Fixture, &mut Certificate, &mut BatchedRecord),
) -> Result<(), VerifyError> {
    let fixture = Fixture::new();
    let (head, mut record) = fixture.create_write(&[], "value");
    let mut certificate = fixture.certify(&head, &QUORUM);
    let verify = |certificate: &Certificate, record: &BatchedRecord| {
        let saved = SavedRecord { record: record.clone(), certificate: certificate.clone().into() };
        fixture.shard.verify_saved(&saved, &fixture.pool.membership, &fixture.verifier)
    };
    // This also puts the genuine signatures in the verifier's cache.
    verify(&certificate, &record).unwrap();
    edit(&fixture, &mut certificate, &mut record);
    verify(&certificate, &record)
}

fn verify_recertified(edit: impl FnOnce(&Fixture, &mut Head)) -> Result<(), VerifyError> {
    verify_edited(|fixture, certificate, _| {
        edit(fixture, &mut certificate.certified.head.payload);
        *certificate = fixture.certify(&certificate.certified.head, &QUORUM);
    })
}

fn verify_edited_receipts(edit: impl FnOnce(&mut Vec<Receipt>)) -> Result<(), VerifyError> {
    verify_edited(|_, certificate, _| edit(&mut certificate.certified.receipts))
}

#[test]
fn consecutive_responses_share_only_equal_certificates() {
    let fixture = Fixture::new();
    let (head, record) = fixture.create_write(&[], "value");
    let expected = [QUORUM, QUORUM, [0, 1, 2, 3]].map(|indexes| SavedRecord {
        record: record.clone(),
        certificate: fixture.certify(&head, &indexes).into(),
    });
    let encodings = expected.clone().map(|saved| encode(&wire::Response::Saved(saved.into())));
    let actual = encodings.map(|bytes| match decode(&bytes).unwrap() {
        wire::Response::Saved(saved) => *saved,
        other => panic!("decoded {other:?}"),
    });
    assert_eq!(actual, expected);
    assert!(std::sync::Arc::ptr_eq(&actual[0].certificate, &actual[1].certificate));
}

#[test]
fn head_needs_the_signature_of_a_listed_node_of_the_owner() {
    let result = verify_edited(|_, certificate, _| certificate.certified.head.payload.tree_root[0] = 1);
    assert_eq!(result, Err(VerifyError::InvalidSignature(Head::DOMAIN)));
    let result = verify_recertified(|fixture, head| head.signer = fixture.shard.descriptor.replicas[1]);
    assert!(matches!(result, Err(VerifyError::WrongSigner(_))));
    let result = verify_edited(|fixture, certificate, _| {
        let (user_key, head) = (&fixture.pool.labs[0].user_key, &mut certificate.certified.head);
        head.payload.signer.node.key = user_key.public_key();
        *head = user_key.sign(&fixture.pool.config.id, head.payload.clone());
    });
    assert!(matches!(result, Err(VerifyError::UnknownSigner(_))));
    assert_eq!(verify_recertified(|_, head| head.shard = ShardId::default()), Err(VerifyError::WrongShard));
}

#[test]
fn certificate_needs_four_distinct_members() {
    assert_eq!(
        verify_edited_receipts(|receipts| receipts.truncate(3)),
        Err(VerifyError::MissingReceipts { actual: 3, required: 4 })
    );
    assert_eq!(
        verify_edited_receipts(|receipts| receipts[1] = receipts[0].clone()),
        Err(VerifyError::InvalidReceiptIndex)
    );
    assert_eq!(
        verify_edited_receipts(|receipts| receipts[3].member_index = 6),
        Err(VerifyError::InvalidReceiptIndex)
    );
    assert_eq!(verify_edited_receipts(|receipts| receipts[1].member_index = 1), INVALID_RECEIPT);
}

#[test]
fn receipt_is_bound_to_its_head_incarnation_and_pool() {
    let edits: [fn(&mut ReceiptPayload, &mut PoolId); 3] = [
        |payload, _| payload.head_hash[0] ^= 1,
        |payload, _| payload.member.incarnation = 1,
        |_, pool| pool.0[0] ^= 1,
    ];
    for edit in edits {
        let result = verify_edited(|fixture, Certificate { certified, .. }, _| {
            let (member, mut pool) = (fixture.shard.descriptor.replicas[0], fixture.pool.config.id);
            let mut payload = ReceiptPayload { head_hash: certified.head.compute_hash(), member };
            edit(&mut payload, &mut pool);
            certified.receipts[0].signature =
                fixture.pool.get_node_key(&member.node).sign(&pool, payload).signature;
        });
        assert_eq!(result, INVALID_RECEIPT);
    }
}

#[test]
fn record_must_be_in_the_certified_commit() {
    assert_eq!(
        verify_edited(|_, _, record| record.header.version = 2),
        Err(VerifyError::RootMismatch("batch path"))
    );
    let result = verify_edited(|_, _, record| record.header.counter.commit.sequence = 1);
    assert!(matches!(result, Err(VerifyError::InvalidRecord(_))));
}

#[test]
fn later_head_certifies_only_its_own_ancestors() {
    for (ancestor_value, expected) in
        [("value", Ok(())), ("other", Err(VerifyError::RootMismatch("log path")))]
    {
        let result = verify_edited(|fixture, certificate, _| {
            let (later_head, _) =
                fixture.create_write(&[&fixture.create_write(&[], ancestor_value).0], "later");
            let ancestor =
                Some(Box::new(Ancestor { head: certificate.certified.head.clone(), path: Vec::new() }));
            *certificate = Certificate { ancestor, ..fixture.certify(&later_head, &QUORUM) };
        });
        assert_eq!(result, expected);
    }
}

#[test]
fn small_order_key_verifies_nothing() {
    // With the identity as key and commitment, and a zero response, the Ed25519 equation always holds.
    let signature = Signature { path: Vec::new(), bytes: std::array::from_fn(|index| u8::from(index == 0)) };
    let identity = PublicKey(*signature.bytes.first_chunk().unwrap());
    let fixture = Fixture::new();
    assert!(
        fixture
            .verifier
            .verify_detached(&identity, &fixture.create_write(&[], "value").0, &signature)
            .is_err()
    );
}
