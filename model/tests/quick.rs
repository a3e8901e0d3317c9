//! The bounds that are small enough for CI. `journal/reconfiguration-model.md` lists the larger runs.

use clap::ValueEnum;
use jesper_model::{Config, Mutation, Reconfiguration, check_model};

#[test]
fn rules_hold_in_every_state() {
    for &reconfiguration in Reconfiguration::value_variants() {
        let failovers = u8::from(reconfiguration == Reconfiguration::MoveOne);
        let outcome = check_model(Config { reconfiguration, failovers, puts: 2 - failovers, mutation: None });
        assert_eq!(outcome.violation, None, "{reconfiguration:?}");
        assert!(outcome.has_overlap, "{reconfiguration:?} never ran a parent and a successor together");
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
        assert!(check_model(config).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
#[ignore = "explores over 3 million states"]
fn counting_receipts_across_terms_causes_a_violation_with_two_failovers() {
    let mutation = Some(Mutation::CountReceiptsAcrossTerms);
    let config = Config { reconfiguration: Reconfiguration::Split, failovers: 2, puts: 0, mutation };
    assert!(check_model(config).violation.is_some());
}
