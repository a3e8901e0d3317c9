//! Checks both designs for a lab's list with every selection of three commands.

use clap::ValueEnum;
use jesper_model::check_model;
use jesper_model::lab_lists::{fencing, operations};

/// Commands start in any order, so one permutation of each selection suffices.
fn list_selections<Kind: ValueEnum + Copy>() -> Vec<[Kind; 3]> {
    let kinds = Kind::value_variants();
    let indexes = (0..kinds.len()).flat_map(|first| {
        (0..=first).flat_map(move |second| (0..=second).map(move |third| [first, second, third]))
    });
    indexes.map(|indexes| indexes.map(|index| kinds[index])).collect()
}

#[test]
fn reserved_versions_undo_no_confirmed_change() {
    let mut state_count = 0;
    for kinds in list_selections() {
        // The next test covers the other case.
        let leaks_offline_files = kinds.iter().filter(|kind| **kind == fencing::Kind::Offline).count() < 2;
        let outcome = check_model(fencing::Config { kinds, leaks_offline_files, mutation: None }, false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{kinds:?}");
        state_count += outcome.state_count;
    }
    println!("{state_count} states");
}

/// A condition in `docs/reference/guarantees.md`: nothing orders two files that are signed offline from one list.
#[test]
fn a_lying_lab_can_replace_an_offline_file_by_another_one() {
    use fencing::{Config, Kind};
    let config = Config {
        kinds: [Kind::Offline, Kind::Offline, Kind::Online],
        leaks_offline_files: true,
        mutation: None,
    };
    assert!(check_model(config, true).violation.is_some());
}

#[test]
fn reservation_mutations_cause_violations() {
    use fencing::{Config, Kind, Mutation};
    for &mutation in Mutation::value_variants() {
        let kinds = match mutation {
            Mutation::IgnoreReservedRotation => [Kind::Rotation, Kind::Online, Kind::Revocation],
            _ => [Kind::Online, Kind::Offline, Kind::Revocation],
        };
        let config = Config { kinds, leaks_offline_files: false, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn operations_merge_without_loss_unless_two_replace_the_root_key() {
    let mut state_count = 0;
    for kinds in list_selections() {
        let has_two_rotations = kinds.iter().filter(|kind| **kind == operations::Kind::Rotation).count() >= 2;
        let outcome = check_model(operations::Config { kinds, mutation: None }, has_two_rotations);
        let property = outcome.violation.map(|(property, _)| property);
        assert_eq!(property, has_two_rotations.then_some(operations::ROTATION_PROPERTY), "{kinds:?}");
        assert!(outcome.has_coverage || has_two_rotations, "{kinds:?}");
        state_count += outcome.state_count;
    }
    println!("{state_count} states");
}

#[test]
fn operation_mutations_cause_violations() {
    use operations::{Config, Kind, Mutation};
    for &mutation in Mutation::value_variants() {
        let config =
            Config { kinds: [Kind::ChangeNode, Kind::IssueKey, Kind::RevokeUser], mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}
