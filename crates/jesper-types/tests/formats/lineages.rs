//! Seals that a dishonest owner or replica could present to a directory.

use std::sync::Arc;

use jesper_types::*;

use crate::fixture::Fixture;

/// Adds a split that `edit` altered before the members in `receipt_indexes` certified it.
fn add_split(receipt_indexes: &[u8], edit: impl FnOnce(&Fixture, &mut Seal)) -> Result<bool, VerifyError> {
    add_witnessed_split(receipt_indexes, edit, |_| ())
}

/// As [`add_split`]. A forced seal gets the least number of witnesses, which `edit_witnesses` alters before they sign.
fn add_witnessed_split(
    receipt_indexes: &[u8],
    edit: impl FnOnce(&Fixture, &mut Seal),
    edit_witnesses: fn(&mut Vec<Witness>),
) -> Result<bool, VerifyError> {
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
    let witness_count = if seal.forced.is_some() { membership.count_required_witnesses() } else { 0 };
    let witnesses = fixture.pool.sign_witnesses(fixture.shard.id, 2).into_iter().take(witness_count);
    let mut witnesses = Vec::from_iter(witnesses.map(|witness| witness.payload));
    edit_witnesses(&mut witnesses);
    let signers = fixture.pool.labs[1..].iter().map(|lab| &lab.node_keys[0]);
    let witnesses =
        signers.zip(witnesses).map(|(key, witness)| key.sign(&fixture.pool.config.id, witness)).collect();
    ShardRegistry::new(membership).add_succession(
        &Arc::new(Succession { seal, certificate, witnesses }),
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
        add_split(receipt_indexes, |fixture, seal| force_seal(fixture, seal, signer_indexes))
    };
    assert_eq!(add_forced_split(&[3, 4, WRITER_INDEX], [0, 1, 2]), Ok(true));
    assert!(matches!(add_forced_split(&[3, WRITER_INDEX], [0, 1, 2]), Err(VerifyError::InvalidSeal(_))));
    assert!(matches!(add_forced_split(&[3, 4, WRITER_INDEX], [0, 1, 1]), Err(VerifyError::InvalidSeal(_))));
}

#[test]
fn forced_seal_without_a_quorum_needs_simultaneous_witnesses_of_distinct_labs() {
    let add_forced_split = |edit| {
        add_witnessed_split(&[3, 4, WRITER_INDEX], |fixture, seal| force_seal(fixture, seal, [0, 1, 2]), edit)
    };
    assert_eq!(add_forced_split(|witnesses| witnesses[0].signed_at += MAX_WITNESS_SPREAD_US), Ok(true));
    let edits: [fn(&mut Vec<Witness>); 5] = [
        |witnesses| witnesses.truncate(2),
        |witnesses| witnesses[0].shard.0[0] ^= 1,
        |witnesses| witnesses[0].remaining_count = 3,
        |witnesses| witnesses[0].signed_at += MAX_WITNESS_SPREAD_US + 1,
        |witnesses| witnesses[1].node = witnesses[0].node,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let result = add_forced_split(edit);
        assert!(matches!(result, Err(VerifyError::InvalidSeal(_))), "edit {index} gave {result:?}");
    }
    assert!(matches!(
        add_forced_split(|witnesses| witnesses.swap(0, 1)),
        Err(VerifyError::InvalidSignature(_))
    ));
    let result = add_forced_split(|witnesses| witnesses[0].node.lab = LabId([1; 16]));
    assert!(matches!(result, Err(VerifyError::UnknownSigner(_))));
}

/// Adds notices that the first three replicas are permanently removed, signed by the replicas at `signer_indexes`.
fn force_seal(fixture: &Fixture, seal: &mut Seal, signer_indexes: [usize; 3]) {
    let replicas = fixture.shard.descriptor.replicas;
    let notices = signer_indexes.into_iter().zip(replicas).map(|(signer_index, replica)| {
        fixture.sign(replicas[signer_index], Incarnation { member: Member { incarnation: 1, ..replica } })
    });
    seal.forced = Some(ForcedStart { incarnations: notices.collect(), ..ForcedStart::default() });
}
