//! Which forced seals count as a possible loss.

use jesper_tree::log::MerkleLog;
use jesper_types::*;

use crate::fixture::Fixture;

#[test]
fn three_agreeing_promises_exclude_a_loss_only_if_the_writer_is_the_liar() {
    assert!(may_lose_writes(&["adopted"; 3], 0));
    assert!(may_lose_writes(&["adopted"; 3], 1));
    assert!(!may_lose_writes(&["adopted"; 3], 2));
    assert!(may_lose_writes(&["adopted"; 2], 2));
}

#[test]
fn fork_is_lossless_only_if_no_other_branch_can_have_three_replicas() {
    assert!(!may_lose_writes(&["adopted", "adopted", "adopted", "b"], 4));
    assert!(!may_lose_writes(&["adopted", "adopted", "b", "c"], 4));
    assert!(may_lose_writes(&["adopted", "adopted", "b", "b"], 4));
    assert!(may_lose_writes(&["adopted", "b", "b", "c"], 4));
    assert!(may_lose_writes(&["adopted", "adopted", "b"], 3));
}

/// Each remaining replica reports the write of one of `values`, and the first `fork_report_count` also report a fork.
fn may_lose_writes(values: &[&'static str], fork_report_count: usize) -> bool {
    let fixture = Fixture::new();
    let adopted = fixture.create_write(&[], "adopted").0;
    let cite_promise = |(index, value): (usize, &&'static str)| {
        let (head, member) = (fixture.create_write(&[], value).0, fixture.shard.descriptor.replicas[index]);
        let promise = Promise {
            shard: head.shard,
            term: head.counter.term,
            candidate: head.signer,
            member,
            earlier_terms: Vec::new(),
            branch: Vec::from_iter((index < fork_report_count).then(|| head.compute_hash())),
            last_head: Some(fixture.sign(head.signer, head)),
        };
        CitedPromise { promise: fixture.sign(member, promise), path: Vec::new() }
    };
    let path = MerkleLog::from_iter([adopted.compute_hash()]).prove_inclusion(0, 1);
    let forced = Some(ForcedStart {
        adopted: Some(Box::new(Ancestor { head: fixture.sign(adopted.signer, adopted.clone()), path })),
        promises: values.iter().enumerate().map(cite_promise).collect(),
        incarnations: Vec::new(),
    });
    let seal = Seal { successors: Vec::new(), excluded: Vec::new(), approvals: Vec::new(), forced };
    let head = Head { kind: HeadKind::Seal, ..fixture.create_write(&[&adopted], "").0 };
    let member_indexes = Vec::from_iter((0..values.len() as u8).chain([WRITER_INDEX]));
    Succession { seal, certificate: fixture.certify(&head, &member_indexes), witnesses: Vec::new() }
        .may_lose_writes(None)
}
