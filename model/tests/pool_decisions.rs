//! Checks the votes for the sponsors' decisions, and the approvals of an erasure.

use clap::ValueEnum;
use jesper_model::{check_model, erasures, pool_decisions};

#[test]
fn confirmed_decisions_have_one_order_and_meet_their_conditions() {
    use pool_decisions::{Config, Mutation};
    for removes_lab in [false, true] {
        let outcome = check_model(Config { removes_lab, mutation: None }, false);
        assert_eq!((outcome.violation, outcome.has_coverage), (None, true), "removes_lab={removes_lab}");
        println!("{} states", outcome.state_count);
    }
    for &mutation in Mutation::value_variants() {
        let config = Config { removes_lab: false, mutation: Some(mutation) };
        assert!(check_model(config, true).violation.is_some(), "{mutation:?} was not detected");
    }
}

#[test]
fn extension_excludes_an_earlier_erasure() {
    use erasures::{Config, Mutation};
    let outcome = check_model(Config { mutation: None }, false);
    assert_eq!((outcome.violation, outcome.has_coverage), (None, true));
    println!("{} states", outcome.state_count);
    for &mutation in Mutation::value_variants() {
        assert!(
            check_model(Config { mutation: Some(mutation) }, true).violation.is_some(),
            "{mutation:?} was not detected"
        );
    }
}
