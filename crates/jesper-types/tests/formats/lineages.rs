//! Seals that a dishonest owner or replica could present to a directory.

use std::sync::Arc;

use jesper_types::*;

use crate::fixture::Fixture;

/// Adds a split that `edit` altered before the members in `receipt_indexes` certified it.
fn add_split(receipt_indexes: &[u8], edit: impl FnOnce(&Fixture, &mut Seal)) -> Result<bool, VerifyError> {
    let fixture = Fixture::new();
    let (parent, (head, _)) = (&fixture.shard.descriptor, fixture.create_write(&[], ""));
    let origin = Some(Origin { parent: fixture.shard.id, counter: head.counter, tree_root: [0; 32] });
    let mut successors = parent.slot.split().map(|slot| Descriptor { slot, origin, ..parent.clone() });
    successors[0].range.end = Some(b"m".into());
    successors[1].range.start = b"m".into();
    let mut seal =
        Seal { successors: successors.into(), excluded: Vec::new(), approvals: Vec::new(), forced: None };
    edit(&fixture, &mut seal);
    let certificate = fixture
        .certify(&Head { kind: HeadKind::Seal, batch_root: seal.compute_hash(), ..head }, receipt_indexes);
    let membership = &fixture.pool.membership;
    Directory::new(membership).add_succession(
        &Arc::new(Succession { seal, certificate }),
        membership,
        &fixture.verifier,
    )
}

#[test]
fn seal_needs_a_quorum() {
    assert_eq!(add_split(&[0, 1, 2, 3], |_, _| ()), Ok(true));
    assert_eq!(
        add_split(&[0, 1, 2], |_, _| ()),
        Err(VerifyError::MissingReceipts { actual: 3, required: 4 })
    );
}

#[test]
fn successors_must_continue_the_parent_exactly() {
    let edits: [fn(&mut Vec<Descriptor>); 8] = [
        |halves| halves[1].range.start = b"n".into(),
        |halves| halves[1].range.start = b"l".into(),
        |halves| halves[1].range.end = Some(b"z".into()),
        |halves| halves[1].slot.id += 1,
        |halves| halves[1].replicas.reverse(),
        |halves| halves[1].owner = LabId::default(),
        |halves| halves[1].origin = None,
        |halves| halves.truncate(1),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let result = add_split(&[0, 1, 2, 3], |_, seal| edit(&mut seal.successors));
        assert!(matches!(result, Err(VerifyError::InvalidSeal(_))), "edit {index} gave {result:?}");
    }
}

#[test]
fn forced_seal_needs_each_missing_members_own_notice_and_all_other_receipts() {
    let add_forced_split = |receipt_indexes: &[u8], signer_indexes: [usize; 3]| {
        add_split(receipt_indexes, |fixture, seal| {
            let replicas = fixture.shard.descriptor.replicas;
            let notices = signer_indexes.into_iter().zip(replicas).map(|(signer_index, replica)| {
                fixture.sign(
                    replicas[signer_index],
                    Incarnation { member: Member { incarnation: 1, ..replica } },
                )
            });
            seal.forced = Some(ForcedStart { incarnations: notices.collect(), ..ForcedStart::default() });
        })
    };
    assert_eq!(add_forced_split(&[3, 4, WRITER_INDEX], [0, 1, 2]), Ok(true));
    assert!(matches!(add_forced_split(&[3, WRITER_INDEX], [0, 1, 2]), Err(VerifyError::InvalidSeal(_))));
    assert!(matches!(add_forced_split(&[3, 4, WRITER_INDEX], [0, 1, 1]), Err(VerifyError::InvalidSeal(_))));
}
