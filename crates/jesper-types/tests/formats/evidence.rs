//! Each form of evidence verifies, and nothing that an honest lab signs does.

use jesper_types::*;

use crate::fixture::Fixture;

/// Returns the evidence id if `heads` and `conflict` are evidence.
fn verify_fork(fixture: &Fixture, heads: [&Head; 2], conflict: Conflict) -> Result<Hash, VerifyError> {
    let branches = heads.map(|head| Branch {
        descriptor: fixture.shard.descriptor.clone(),
        head: fixture.sign(head.signer, head.clone()),
    });
    let evidence = Evidence::new_fork(branches, conflict);
    evidence.verify(&fixture.pool.membership, &fixture.verifier).map(|()| evidence.compute_id())
}

#[test]
fn all_forms_of_one_fork_have_one_id() {
    let fixture = Fixture::new();
    let [(left, left_record), (right, right_record)] =
        ["left", "right"].map(|value| fixture.create_write(&[], value));
    let (later, _) = fixture.create_write(&[&right], "later");
    let id = verify_fork(&fixture, [&left, &right], Conflict::SameCounter).unwrap();
    assert_eq!(
        verify_fork(&fixture, [&right, &left], Conflict::Records(Box::new([right_record, left_record]))),
        Ok(id)
    );
    assert_eq!(
        verify_fork(
            &fixture,
            [&left, &later],
            Conflict::Log { head_hash: right.compute_hash(), path: Vec::new() }
        ),
        Ok(id)
    );
}

#[test]
fn forks_that_stop_different_ranges_have_different_ids() {
    let fixture = Fixture::new();
    let create_branch = |range| {
        let descriptor = Descriptor { range, ..fixture.shard.descriptor.clone() };
        let head = Head { shard: descriptor.compute_id(), ..fixture.create_write(&[], "value").0 };
        Branch { descriptor, head: fixture.sign(head.signer, head) }
    };
    let [child_id, parent_id] = [KeyRange::prefix(b"a"), KeyRange::full()].map(|range| {
        let branches = [KeyRange::prefix(b"a"), range].map(create_branch);
        let conflict = Conflict::Log { head_hash: [1; 32], path: Vec::new() };
        Evidence::new_fork(branches, conflict).compute_id()
    });
    assert_ne!(child_id, parent_id);
}

#[test]
fn honest_heads_are_not_evidence() {
    let fixture = Fixture::new();
    let (first, _) = fixture.create_write(&[], "first");
    let (second, _) = fixture.create_write(&[&first], "second");
    let (mut after_restart, _) = fixture.create_write(&[], "retry");
    after_restart.counter.term.nonce += 1;
    let claim_log_entry = |head_hash| Conflict::Log { head_hash, path: Vec::new() };
    for (other, conflict, expected) in [
        (&first, Conflict::SameCounter, VerifyError::InvalidEvidence("the heads agree")),
        (&second, Conflict::SameCounter, VerifyError::InvalidEvidence("the counters differ")),
        (
            &after_restart,
            Conflict::SameCounter,
            VerifyError::InvalidEvidence("the heads have different terms"),
        ),
        (&second, claim_log_entry(first.compute_hash()), VerifyError::InvalidEvidence("the heads agree")),
        (&second, claim_log_entry([1; 32]), VerifyError::RootMismatch("log path")),
        (&second, claim_log_entry(second.log_root), VerifyError::RootMismatch("log path")),
        (&first, claim_log_entry(first.log_root), VerifyError::RootMismatch("log path")),
    ] {
        assert_eq!(verify_fork(&fixture, [&first, other], conflict), Err(expected));
    }
}

#[test]
fn sibling_shards_may_share_a_counter() {
    let fixture = Fixture::new();
    let branches = [b"a", b"b"].map(|prefix| {
        let descriptor = Descriptor { range: KeyRange::prefix(prefix), ..fixture.shard.descriptor.clone() };
        let head = Head { shard: descriptor.compute_id(), ..fixture.create_write(&[], "value").0 };
        Branch { descriptor, head: fixture.sign(head.signer, head) }
    });
    let with_parent_descriptor =
        verify_fork(&fixture, [&branches[0].head, &branches[1].head], Conflict::SameCounter);
    assert_eq!(with_parent_descriptor, Err(VerifyError::WrongShard));
    let evidence = Evidence::new_fork(branches, Conflict::SameCounter);
    assert_eq!(
        evidence.verify(&fixture.pool.membership, &fixture.verifier),
        Err(VerifyError::InvalidEvidence("the key ranges are disjoint"))
    );
}

#[test]
fn replica_cannot_sign_a_branch_for_the_owner() {
    let fixture = Fixture::new();
    let (genuine, _) = fixture.create_write(&[], "value");
    let forged = Head { signer: fixture.shard.descriptor.replicas[0], ..genuine.clone() };
    assert_eq!(
        verify_fork(&fixture, [&genuine, &forged], Conflict::SameCounter),
        Err(VerifyError::WrongSigner(forged.signer.node))
    );
}

#[test]
fn only_a_false_audit_statement_is_evidence() {
    let fixture = Fixture::new();
    let member = fixture.shard.descriptor.replicas[0];
    let create_header = |value| fixture.create_write(&[], value).1.header;
    for (stated_value, header_value, expected) in [
        ("wrong", "value", Ok(())),
        ("value", "value", Err(VerifyError::InvalidEvidence("the statement is true"))),
        ("value", "other", Err(VerifyError::InvalidEvidence("the statement is about another record"))),
    ] {
        let (record_hash, value_hash) =
            (create_header("value").compute_hash(), hash_value(stated_value.as_bytes()));
        let statement =
            fixture.sign(member, AuditStatement { node: member.node, nonce: 1, record_hash, value_hash });
        let evidence =
            Evidence::FalseAudit(Box::new(FalseAudit { statement, header: create_header(header_value) }));
        assert_eq!(evidence.verify(&fixture.pool.membership, &fixture.verifier), expected);
    }
}
