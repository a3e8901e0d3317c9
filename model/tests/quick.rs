//! The bounds that are small enough for CI. `journal/reconfiguration-model.md` lists the larger runs.

use clap::ValueEnum;
use jesper_model::{
    Config, Mutation, Reconfiguration, check_model, forced_seals, full_replicas, late_promises, leases,
    old_disks, overdue_writers, possible_loss, two_liars,
};

#[test]
fn rules_hold_in_every_state() {
    for &reconfiguration in Reconfiguration::value_variants() {
        let failovers = u8::from(reconfiguration == Reconfiguration::MoveOne);
        let outcome =
            check_model(Config { reconfiguration, failovers, puts: 2 - failovers, mutation: None }, false);
        assert_eq!(outcome.violation, None, "{reconfiguration:?}");
        assert!(outcome.has_coverage, "{reconfiguration:?} never ran a parent and a successor together");
    }
}

#[test]
fn mutations_cause_violations_with_one_failover() {
    let mutations =
        Mutation::value_variants().iter().filter(|&&mutation| mutation != Mutation::CountReceiptsAcrossTerms);
    for &mutation in mutations {
        let config = Config {
            reconfiguration: Reconfiguration::MoveOne,
            failovers: 1,
            puts: 1,
            mutation: Some(mutation),
        };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
#[ignore = "explores over 3 million states"]
fn counting_receipts_across_terms_causes_a_violation_with_two_failovers() {
    let mutation = Some(Mutation::CountReceiptsAcrossTerms);
    let config = Config { reconfiguration: Reconfiguration::Split, failovers: 2, puts: 0, mutation };
    assert!(check_model(config, true).violation.is_some());
}

#[test]
fn forced_seal_rules_hold_in_every_state() {
    for (has_fork, accepts_loss) in [(false, false), (true, false), (true, true)] {
        let config = forced_seals::Config { failovers: 1, has_fork, accepts_loss, mutation: None };
        let outcome = check_model(config, false);
        assert_eq!(outcome.violation, None, "{config:?}");
        assert!(outcome.has_coverage, "{config:?} never abandoned a certified head");
    }
}

#[test]
fn forced_seal_mutations_cause_violations() {
    for &mutation in forced_seals::Mutation::value_variants() {
        let needs_two_terms = matches!(
            mutation,
            forced_seals::Mutation::AcceptTermOfRemovedReplicas
                | forced_seals::Mutation::SkipRemainingReceipt
        );
        let (failovers, has_fork) = if needs_two_terms { (2, false) } else { (1, true) };
        let config =
            forced_seals::Config { failovers, has_fork, accepts_loss: false, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn no_stale_state_is_served_after_a_possible_loss() {
    for &liar in possible_loss::Liar::value_variants() {
        let outcome = check_model(possible_loss::Config { liar, seal_count: 3, mutation: None }, false);
        assert_eq!(outcome.violation, None, "{liar:?}");
        assert!(outcome.has_coverage, "{liar:?} never had both a lossless forced seal and a lost write");
    }
}

#[test]
fn possible_loss_mutations_cause_violations() {
    for &mutation in possible_loss::Mutation::value_variants() {
        let liar = possible_loss::Liar::Replica;
        let config = possible_loss::Config { liar, seal_count: 2, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn votes_and_promises_of_restarted_full_replicas_hide_no_write() {
    use full_replicas::{Config, Faults, Mutation};
    for (faults, mutation) in [
        (Faults::Liar, Mutation::VoteOnlyTarget),
        (Faults::UnmarkedOldDisk, Mutation::VoteOnlyTarget),
        (Faults::TwoMarkedOldDisks, Mutation::VoteWhileUnverified),
        (Faults::LiarAndReportedOldDisk, Mutation::VoteOwnCounter),
        (Faults::LiarAndReportedOldDisk, Mutation::PromiseOwnHead),
    ] {
        let outcome = check_model(Config { faults, mutation: None }, false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{faults:?}");
        let config = Config { faults, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
    }
}

const OLD_DISKS_CONFIG: old_disks::Config = old_disks::Config {
    rollback_count: 2,
    marks_old_disks: true,
    unverified_peer_count: 4,
    has_failover: false,
    reads_former_writer_promise: true,
    restores_promises: true,
    full_replica_vote: None,
    learner_rule: None,
};

#[test]
fn only_three_verified_replicas_show_a_learner_that_no_seal_was_saved() {
    let create_config = |replica_count, counts_unverified_replicas| old_disks::Config {
        learner_rule: Some(old_disks::LearnerRule { replica_count, counts_unverified_replicas }),
        ..OLD_DISKS_CONFIG
    };
    let outcome = check_model(create_config(3, false), false);
    assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
    for config in [create_config(2, false), create_config(3, true)] {
        assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
    }
}

#[test]
fn fewer_peers_than_a_quorum_do_not_exclude_a_successor() {
    let create_config = |unverified_peer_count| old_disks::Config {
        rollback_count: 1,
        unverified_peer_count,
        ..OLD_DISKS_CONFIG
    };
    assert_eq!(check_model(create_config(4), false).violation, None);
    // With two replicas removed, two others remain.
    let violated_property = check_model(create_config(2), true).violation.map(|(property, _)| property);
    assert_eq!(violated_property, Some("no restored member excludes a saved seal"));
}

#[test]
fn votes_of_full_replicas_with_old_disks_hide_no_write_and_no_promise() {
    use old_disks::FullReplicaVote::*;
    let create_config = |vote, has_failover| old_disks::Config {
        full_replica_vote: Some(vote),
        has_failover,
        ..OLD_DISKS_CONFIG
    };
    for has_failover in [false, true] {
        let outcome = check_model(create_config(ComparedHeadsAndPromises, has_failover), false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
    }
    for vote in [OnlyComparedHeads, OnlyComparedPromises] {
        assert!(
            check_model(create_config(vote, true), true).violation.is_some(),
            "{vote:?} was not detected"
        );
    }
}

#[test]
fn two_old_disks_from_before_a_failover_lose_no_write_and_no_promise() {
    let config = old_disks::Config { has_failover: true, ..OLD_DISKS_CONFIG };
    let outcome = check_model(config, false);
    assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
    for config in [
        old_disks::Config { reads_former_writer_promise: false, ..config },
        old_disks::Config { restores_promises: false, ..config },
    ] {
        assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
    }
}

#[test]
fn two_old_disks_hide_no_write_if_they_are_marked_and_compared_with_four_peers() {
    let config = OLD_DISKS_CONFIG;
    let outcome = check_model(config, false);
    assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
    let unmarked = old_disks::Config { marks_old_disks: false, ..config };
    assert_eq!(check_model(old_disks::Config { rollback_count: 1, ..unmarked }, false).violation, None);
    for config in [unmarked, old_disks::Config { unverified_peer_count: 3, ..config }] {
        assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
    }
}

const TWO_LIARS: two_liars::Config = two_liars::Config {
    failover_count: 1,
    changes: &[two_liars::Kind::Write],
    fork_count: 0,
    unsynced_count: 0,
    removal_count: 0,
    mutation: None,
};

#[test]
fn owner_and_accomplice_serve_no_stale_read_without_a_fork() {
    use two_liars::{Config, Kind::*};
    for config in [
        Config { failover_count: 2, ..TWO_LIARS },
        Config { changes: &[Write, Write], ..TWO_LIARS },
        Config { changes: &[Write, Seal], ..TWO_LIARS },
        Config { fork_count: 1, ..TWO_LIARS },
        Config { unsynced_count: 2, ..TWO_LIARS },
        Config { removal_count: 2, ..TWO_LIARS },
    ] {
        let outcome = check_model(config, false);
        println!("{config:?}: {} states", outcome.state_count);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{config:?}");
    }
}

#[test]
#[ignore = "explores over 10 million states"]
fn owner_and_accomplice_serve_no_stale_read_with_combined_faults() {
    use two_liars::{Config, Kind::*};
    for config in [
        Config { failover_count: 2, changes: &[Write, Seal], ..TWO_LIARS },
        Config { failover_count: 2, unsynced_count: 1, ..TWO_LIARS },
        Config { failover_count: 2, removal_count: 2, ..TWO_LIARS },
        Config { changes: &[Write, Seal], fork_count: 1, unsynced_count: 1, ..TWO_LIARS },
    ] {
        let outcome = check_model(config, false);
        println!("{config:?}: {} states", outcome.state_count);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{config:?}");
    }
}

#[test]
fn read_barrier_mutations_cause_violations() {
    use two_liars::{Config, Kind::*, Mutation};
    for &mutation in Mutation::value_variants() {
        let config = match mutation {
            Mutation::BarrierAfterSeal => Config { changes: &[Seal], ..TWO_LIARS },
            Mutation::SignBeforeSync => Config { unsynced_count: 1, ..TWO_LIARS },
            Mutation::ThreePromisesAfterOneRemoval => Config { removal_count: 1, ..TWO_LIARS },
            Mutation::ExpectNoStaleRead => Config { fork_count: 1, ..TWO_LIARS },
            _ => TWO_LIARS,
        };
        let violation = check_model(Config { mutation: Some(mutation), ..config }, true).violation;
        println!("{mutation:?}: {violation:?}");
        assert!(violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn confirmed_promises_and_receipts_lose_no_write_with_two_restored_members() {
    for restores_writer in [false, true] {
        let outcome = check_model(late_promises::Config { restores_writer, mutation: None }, false);
        assert_eq!(
            (outcome.violation, outcome.has_coverage),
            (None, true),
            "restores_writer is {restores_writer}"
        );
    }
}

#[test]
fn confirmation_mutations_cause_violations() {
    use late_promises::{Config, Mutation};
    for &mutation in Mutation::value_variants() {
        let config = Config {
            restores_writer: mutation == Mutation::SkipWriterConfirmation,
            mutation: Some(mutation),
        };
        // A breadth-first search needs far longer to reach these traces.
        assert!(check_model(config, false).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn writer_is_overdue_only_if_all_three_replicas_find_it_down() {
    use overdue_writers::{Config, Mutation};
    for liar in [None, Some(0)] {
        let outcome = check_model(Config { liar, checks_progress: liar.is_none(), mutation: None }, false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{liar:?}");
        for &mutation in Mutation::value_variants() {
            let config = Config { liar, checks_progress: false, mutation: Some(mutation) };
            assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
        }
    }
}

/// An open bug: `journal/bugs/standby-forces-seal-beside-running-writer.md`.
#[test]
fn lying_replica_blocks_repair_without_writer() {
    let config = overdue_writers::Config { liar: Some(0), checks_progress: true, mutation: None };
    let property = check_model(config, true).violation.map(|(property, _)| property);
    assert_eq!(property, Some(overdue_writers::PROGRESS_PROPERTY));
}

#[test]
fn forced_seal_outlasts_the_lease_of_a_retired_replica() {
    use leases::{Config, Mutation};
    for directory_node_count in [2, 3] {
        let outcome = check_model(Config { directory_node_count, mutation: None }, false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "{directory_node_count}");
    }
    for &mutation in Mutation::value_variants() {
        let config = Config { directory_node_count: 3, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{config:?} was not detected");
    }
}
