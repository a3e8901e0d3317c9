//! Golden bytes of format version 1, written from `docs/reference/formats.md`. Changing one needs a new version.

use jesper_types::*;
use sha2::{Digest, Sha256};

const MEMBER: Member =
    Member { node: NodeId { lab: LabId([0xa1; 16]), key: PublicKey([0xa2; 32]) }, incarnation: 3 };
const MEMBER_BYTES: &str = "a1*16 a2*32 03 00*7";
const COUNTER: Counter = Counter { term: Term { number: 4, nonce: 5 }, sequence: 6 };
const TERM_BYTES: &str = "04 00*7 05 00*7";
const COUNTER_BYTES: &str = "04 00*7 05 00*7 06 00*7";
const SIGNATURE_BYTES: &str = "01000000 e1*32 e2*64";

/// Decodes hexadecimal groups. `ab*4` repeats `ab` four times.
fn parse_bytes(text: &str) -> Vec<u8> {
    let groups = text.split_whitespace().map(|group| group.split_once('*').unwrap_or((group, "1")));
    groups.flat_map(|(digits, count)| hex::decode(digits).unwrap().repeat(count.parse().unwrap())).collect()
}

fn build_preimage(domain: &str, text: &str) -> Vec<u8> {
    [domain.as_bytes(), &[0, 1], &parse_bytes(text)].concat()
}

fn compute_expected_hash(domain: &str, text: &str) -> Hash {
    blake3::hash(&build_preimage(domain, text)).into()
}

fn compute_expected_sha256(domain: &str, text: &str) -> Hash {
    Sha256::digest(build_preimage(domain, text)).into()
}

fn create_signature() -> Signature {
    Signature { path: vec![[0xe1; 32]], bytes: [0xe2; 64] }
}

fn create_head() -> (Signed<Head>, String) {
    let payload = Head {
        shard: ShardId([0xb1; 32]),
        counter: COUNTER,
        kind: HeadKind::Seal,
        signer: MEMBER,
        timestamp: 7,
        tree_root: [0xb2; 32],
        batch_root: [0xb3; 32],
        log_root: [0xb4; 32],
    };
    (
        Signed { payload, signature: create_signature() },
        format!("b1*32 {COUNTER_BYTES} 02 {MEMBER_BYTES} 07 00*7 b2*32 b3*32 b4*32"),
    )
}

fn create_descriptor() -> (Descriptor, String) {
    let descriptor = Descriptor {
        owner: LabId([0xc1; 16]),
        range: KeyRange { start: b"a".into(), end: Some(b"b".into()) },
        slot: ReplicaGroupId { id: 8, depth: 9 },
        replicas: [MEMBER; 5],
        origin: Some(Origin { parent: ShardId([0xc2; 32]), counter: COUNTER, tree_root: [0xc3; 32] }),
    };
    let replicas = [MEMBER_BYTES; 5].join(" ");
    (
        descriptor,
        format!(
            "c1*16 01000000 61 01 01000000 62 08 00*7 09000000 {replicas} 01 c2*32 {COUNTER_BYTES} c3*32"
        ),
    )
}

#[test]
fn record_hash_is_pinned() {
    let header = RecordHeader {
        key: Key::new("n", "k").unwrap(),
        counter: RecordCounter { commit: COUNTER, index: 1 },
        version: 9,
        previous: Some([0xd1; 32]),
        is_live: true,
        is_amendment: false,
        value_hash: [0xd2; 32],
        value_size: 10,
        metadata: vec![0xd3],
        author: PublicKey([0xd4; 32]),
        request_id: RequestId { created_at: 11, nonce: 12 },
        timestamp: 13,
        modified_at: 8,
        removed: vec![VersionRange { first: 1, last: 2 }],
        retained_bytes: 14,
        chain_bytes: 15,
        skip_hashes: Vec::new(),
        trim_point: None,
    };
    let text = format!(
        "03000000 6e006b {COUNTER_BYTES} 01000000 09 00*7 01 d1*32 01 00 d2*32 0a000000 01000000 d3 d4*32 \
         0b 00*7 0c 00*7 0d 00*7 08 00*7 01000000 01 00*7 02 00*7 0e 00*7 0f 00*7"
    );
    assert_eq!(header.compute_hash(), compute_expected_hash("jesper.record", &text));
    assert_eq!(decode::<RecordHeader>(&parse_bytes(&text)).unwrap(), header);
    for invalid_text in
        [format!("{text} 00"), text.replace("d1*32 01", "d1*32 02"), text.replace("6e006b", "6e6e6b")]
    {
        assert!(decode::<RecordHeader>(&parse_bytes(&invalid_text)).is_err());
    }
}

#[test]
fn object_hashes_are_pinned() {
    let ((head, head_text), (descriptor, descriptor_text)) = (create_head(), create_descriptor());
    assert_eq!(head.compute_hash(), compute_expected_sha256("jesper.head-hash", &head_text));
    assert_eq!(descriptor.compute_id().0, compute_expected_hash("jesper.descriptor", &descriptor_text));
    assert_eq!(LabId::from_root_key(&MEMBER.node.key).0, compute_expected_hash("jesper.lab", "a2*32")[..16]);
    let seal = Seal {
        successors: vec![descriptor],
        excluded: vec![(MEMBER.node, status::SuspicionReason::FailedAudit)],
        approvals: vec![Receipt { member_index: 2, signature: create_signature() }],
        forced: None,
    };
    let seal_text =
        format!("01000000 {descriptor_text} 01000000 a1*16 a2*32 01 01000000 02 {SIGNATURE_BYTES} 00");
    assert_eq!(seal.compute_hash(), compute_expected_hash("jesper.seal", &seal_text));
}

#[test]
fn signature_digests_are_pinned() {
    let (pool, (head, head_text)) = (PoolId([0xf0; 32]), create_head());
    let promise = Promise {
        shard: head.shard,
        term: COUNTER.term,
        candidate: Member { incarnation: 0, ..MEMBER },
        member: MEMBER,
        last_head: Some(head.clone()),
        earlier_terms: vec![(MEMBER, COUNTER.term)],
        branch: vec![[9; 32]],
    };
    let promise_text = format!(
        "b1*32 {TERM_BYTES} a1*16 a2*32 00*8 {MEMBER_BYTES} 01 {head_text} {SIGNATURE_BYTES} \
         01000000 {MEMBER_BYTES} {TERM_BYTES} 01000000 09*32"
    );
    let receipt = ReceiptPayload { head_hash: [0xf1; 32], member: MEMBER };
    let witness = Witness { node: MEMBER.node, shard: head.shard, remaining_count: 2, signed_at: 3 };
    for (digest, domain, text) in [
        (witness.compute_digest(&pool), "jesper.witness", "a1*16 a2*32 b1*32 02 03 00*7".into()),
        (head.compute_digest(&pool), "jesper.head", head_text),
        (receipt.compute_digest(&pool), "jesper.storage-receipt", format!("f1*32 {MEMBER_BYTES}")),
        (promise.compute_digest(&pool), "jesper.promise.2", promise_text.clone()),
        (LegacyPromise(&promise).compute_digest(&pool), "jesper.promise", promise_text),
        (Incarnation { member: MEMBER }.compute_digest(&pool), "jesper.incarnation", MEMBER_BYTES.into()),
    ] {
        assert_eq!(digest, compute_expected_sha256(domain, &format!("f0*32 {text}")), "{domain}");
    }
}

#[test]
fn batch_signature_is_plain_ed25519_over_the_documented_root() {
    let signatures = SecretKey::from_seed([1; 32]).sign_digests(&[[0x22; 32], [0x11; 32]]);
    let root = compute_expected_sha256("jesper.signature-batch", "11*32 22*32");
    let expected = hex::encode(ed25519_zebra::SigningKey::from([1; 32]).sign(&root).to_bytes());
    assert_eq!(encode(&signatures[0]), parse_bytes(&format!("01000000 11*32 {expected}")));
}

#[test]
fn certificate_and_evidence_bytes_are_pinned() {
    let ((head, head_text), (descriptor, descriptor_text)) = (create_head(), create_descriptor());
    let signed_text = format!("{head_text} {SIGNATURE_BYTES}");
    let certificate = Certificate {
        certified: CertifiedHead {
            head: head.clone(),
            receipts: vec![Receipt { member_index: 5, signature: create_signature() }],
        },
        ancestor: Some(Box::new(Ancestor { head: head.clone(), path: vec![[0xf2; 32]] })),
    };
    assert_eq!(
        encode(&certificate),
        parse_bytes(&format!("{signed_text} 01000000 05 {SIGNATURE_BYTES} 01 {signed_text} 01000000 f2*32"))
    );
    let branch = Branch { descriptor, head };
    let fork = Fork {
        branches: [branch.clone(), branch],
        conflict: Conflict::Log { head_hash: [0xf3; 32], path: Vec::new() },
        signer_proofs: [
            None,
            Some(NodeProof {
                first_root_key: MEMBER.node.key,
                rotations: Vec::new(),
                list_hash: [0xf4; 32],
                node_index: 1,
                node_count: 2,
                path: vec![[0xf5; 32]],
                signature: create_signature(),
            }),
        ],
    };
    let proof_text = format!("a2*32 00000000 f4*32 01000000 02000000 01000000 f5*32 {SIGNATURE_BYTES}");
    let branch_text = format!("{descriptor_text} {signed_text}");
    assert_eq!(
        encode(&Evidence::Fork(Box::new(fork))),
        parse_bytes(&format!("00 {branch_text} {branch_text} 02 f3*32 00000000 00 01 {proof_text}"))
    );
}

#[test]
fn padded_signatures_and_certificates_do_not_decode() {
    for (path_length, receipt_count, is_valid) in [(8, 6, true), (9, 6, false), (8, 7, false)] {
        let signature = Signature { path: vec![[0; 32]; path_length], bytes: [0; 64] };
        let receipts = vec![Receipt { member_index: 0, signature }; receipt_count];
        let bytes = encode(&CertifiedHead { head: create_head().0, receipts });
        assert_eq!(decode::<CertifiedHead>(&bytes).is_ok(), is_valid);
    }
}
